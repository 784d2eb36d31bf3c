//! Loading more rows into an existing table than a transaction can buffer, as `pg_restore` does.
//!
//! Only trees that nobody else can see take rows before the commit. So once a load has outgrown the
//! table that it goes into, or can buffer no more, the table is rewritten into new trees, and the rest of the load spills
//! there. Readers keep the old trees until the commit. Other writers must wait for it, which is why
//! this is put off for as long as it can be.

use std::sync::Arc;

use ledgerline_catalog::{Claim, EngineResult, RESHAPE, Relation};
use ledgerline_engine::{Isolation, LockMode, LockName};
use ledgerline_log::PAGE_SIZE;
use ledgerline_value::Result;

use super::rewrite;
use crate::Context;
use crate::ddl::access::table_of;
use crate::ddl::attempt;

/// A load moves once it has buffered this fraction of the node's memory for clients, so that several
/// can run at once...
const BUDGET_SHARE: usize = 16;
/// ...or this much, which leaves room below the bound on one transaction.
const MOST_BUFFERED_BYTES: usize = 256 << 20;
/// One that is about to fail moves its table whatever the size of that. It has then buffered this
/// fraction of the memory for clients...
const LAST_BUDGET_SHARE: usize = 2;
/// ...or this much. The rest of the bound on one transaction is for the rewrite, which buffers beside it.
const LAST_BUFFERED_BYTES: usize = 960 << 20;

/// How much a load has buffered when it first tries to move its table.
pub(crate) fn first_try(cx: &Context) -> usize {
    (cx.session.node.engine.memory().limit() / BUDGET_SHARE).min(MOST_BUFFERED_BYTES)
}

/// The same for the try after this one, if there is to be any. By then the load may have outgrown its
/// table, or another writer may have finished.
pub(crate) fn next_try(cx: &Context) -> Option<usize> {
    let last =
        (cx.session.node.engine.memory().limit() / LAST_BUDGET_SHARE).min(LAST_BUFFERED_BYTES);
    let buffered = cx.txn.buffered_bytes();
    (buffered < last).then(|| last.min(buffered + buffered / 4))
}

/// Takes the locks for [`move_table`], if the table can be moved and they are free.
/// `has_snapshot` says that the load's stable functions read with one.
pub(crate) async fn prepare(
    cx: &mut Context,
    table: &Relation,
    has_snapshot: bool,
) -> Result<bool> {
    let definition = table_of(table)?;
    // Triggers and foreign keys queue work for the end of the statement, which must not end early.
    let queues_work = !definition.triggers.is_empty()
        || !definition.foreign_keys.is_empty()
        || !cx.catalog.keys_into(table.oid).is_empty();
    // A rewrite would show an older snapshot newer rows, and a savepoint needs the old writes.
    let needs_old_trees =
        cx.txn.isolation() != Isolation::ReadCommitted || cx.transaction.has_savepoint;
    // A rewrite fills every index, and the old rows may be why one could not be built.
    let may_fail = definition.indexes.iter().any(|index| !index.valid);
    // Those functions keep their snapshot, in which they could not read the new trees.
    let is_read = has_snapshot && cx.transaction.unread_load != Some(table.oid);
    // Under a snapshot that could read them, even the transaction's own trees take no spills.
    let spills_already = cx.txn.owns(definition.tree) && !has_snapshot;
    if table.is_partitioned()
        || queues_work && !cx.session.is_subscriber
        || needs_old_trees
        || may_fail
        || is_read
        || spills_already
    {
        return Ok(false);
    }
    let pages = cx.txn.tree_size(definition.tree).await.sql()?.pages;
    if next_try(cx).is_some() && pages as usize * PAGE_SIZE > cx.txn.buffered_bytes() {
        return Ok(false);
    }

    // Waiting could end in a deadlock with another load, where buffering would have succeeded.
    let (start, claim) = (cx.txn.retry_point(), Claim::on(table.oid, RESHAPE));
    let tables = cx.catalog.ancestors(table.oid).map(|it| it.oid).chain([table.oid]);
    let rows: Vec<_> =
        tables.map(|oid| (LockName::Object(oid.into()), LockMode::Exclusive)).collect();
    for (name, mode) in [(claim.name, claim.mode)].into_iter().chain(rows) {
        if !cx.try_lock(name, mode).await? {
            // Nothing has been written since, so this only gives the first lock back.
            cx.txn.rollback_to(start);
            return Ok(false);
        }
    }
    Ok(true)
}

/// Returns the table as it is afterwards. It stays as it was if one of the session's cursors reads it.
pub(crate) async fn move_table(cx: &mut Context, table: Arc<Relation>) -> Result<Arc<Relation>> {
    if cx.require_idle(&table, "COPY").is_err() {
        return Ok(table);
    }
    attempt::run(cx, &table.oid, |cx, &oid| Box::pin(rewrite::compact(cx, oid, |_| true))).await?;
    cx.txn.discard_writes(&rewrite::trees(&table));
    cx.draft(table.oid).map(Arc::new)
}
