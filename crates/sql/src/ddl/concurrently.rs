//! `CREATE INDEX CONCURRENTLY`, as a series of transactions that never keep writers out for long.
//!
//! The first puts the index in the catalog as not valid, so later writes keep it up and no read uses
//! it. The second waits for the writers that were under way before that, and empties the index. Then
//! each enters a batch of rows, and the last marks the index valid. After a failure it stays, not
//! valid, as in PostgreSQL.

use std::time::Duration;

use ledgerline_catalog::{EngineResult, Index, Oid, Relation};
use ledgerline_engine::{Isolation, LockMode, TreeId, Wait};
use ledgerline_value::{Result, bail, state};

use super::access::{table_mut, table_of};
use super::constraint::Contents;
use super::dependency::Item;
use super::syntax::required;
use super::{attempt, index};
use crate::Context;
use crate::exec::modify::backfill_index;

/// New writers queue behind the wait for old ones, so it is given up and tried again, each time for
/// twice as long, between these bounds.
const SHORTEST_WAIT: Duration = Duration::from_millis(5);
const LONGEST_WAIT: Duration = Duration::from_millis(500);

/// Fills an index while writes go on. The current transaction must have added the index, and the
/// one that is left open has made it valid.
pub(super) async fn build(cx: &mut Context, table: Oid, oid: Oid) -> Result<()> {
    let tree = start_empty(cx, table, oid).await?;
    let mut after = Vec::new();
    loop {
        next_transaction(cx).await?;
        cx.lock_rows(table, LockMode::RowExclusive).await?;
        cx.refresh_catalog().await?;
        let catalog = cx.catalog.clone();
        // A new tree means that the table was rewritten or truncated, which filled the index.
        let Some((table, index)) = catalog.index(oid).filter(|(_, index)| Some(index.tree) == tree)
        else {
            break;
        };
        let start = cx.savepoint();
        let before = after.clone();
        let batch = async |cx: &mut Context| backfill_index(cx, table, index, &mut after).await;
        match cx.as_owner(table.owner, batch).await {
            Ok(true) => {}
            Ok(false) => break,
            Err(error) if error.state == state::DEADLOCK_DETECTED => {
                cx.return_to(&start);
                after = before;
            }
            Err(error) => return Err(error),
        }
    }

    next_transaction(cx).await?;
    cx.resume_attempt(table, Wait::Block).await?;
    let Some((table, _)) = cx.catalog.index(oid) else {
        bail!(UNDEFINED_OBJECT, "the index was dropped while it was being built");
    };
    let mut table = Relation::clone(table);
    for index in table_mut(&mut table)?.indexes.iter_mut() {
        index.valid |= index.oid == oid;
    }
    cx.save(table).await
}

/// Gives the index a new tree at a moment when nobody is writing the table, and returns that tree.
/// `None` if the index has been dropped, or filled by a rewrite.
///
/// The first tree cannot be trusted. A statement that was planned before the index existed may have
/// changed a row after a later statement entered it, and so left that entry behind.
async fn start_empty(cx: &mut Context, table: Oid, oid: Oid) -> Result<Option<TreeId>> {
    let first_tree = cx.catalog.index(oid).map(|(_, index)| index.tree);
    loop {
        outwait_writers(cx, table).await?;
        if cx.resume_attempt(table, Wait::No).await? {
            break;
        }
        // Writers must not be kept out while this waits for another transaction's DDL to end.
        next_transaction(cx).await?;
        cx.resume_attempt(table, Wait::Block).await?;
    }
    let unfilled = cx.catalog.index(oid).filter(|(_, index)| Some(index.tree) == first_tree);
    let Some((table, _)) = unfilled else { return Ok(None) };
    let mut table = Relation::clone(table);
    let tree = cx.txn.create_tree().await.sql()?;
    for index in table_mut(&mut table)?.indexes.iter_mut().filter(|index| index.oid == oid) {
        cx.txn.drop_tree(std::mem::replace(&mut index.tree, tree)).await.sql()?;
    }
    cx.save(table).await?;
    Ok(Some(tree))
}

/// Runs `REINDEX CONCURRENTLY`: each index takes over the tree of a twin that is built beside it.
/// The primary key is the rows themselves, so it has nothing to be rebuilt from.
///
/// Other DDL may commit between the transactions, so only oids are carried from one to the next.
/// The steps before and after a build are attempts of their own, which are made again if they wait
/// for such DDL, as the whole statement cannot be.
pub(super) async fn rebuild(cx: &mut Context, item: Item) -> Result<()> {
    let table = *required(&item.relation())?;
    let mut indexes = table_of(&cx.draft(table)?)?.indexes.clone();
    indexes.retain(|it| {
        item == Item::Index(table, it.oid) || item == Item::Relation(table) && it.valid
    });
    for original in indexes.into_iter().map(|index| index.oid) {
        let twin = attempt::run(cx, &original, |cx, &oid| Box::pin(add_twin(cx, oid))).await?;
        let Some(twin) = twin else { continue };
        build(cx, table, twin).await?;
        attempt::run(cx, &(table, original, twin), |cx, &(table, original, twin)| {
            Box::pin(take_over_tree(cx, table, original, twin))
        })
        .await?;
    }
    Ok(())
}

/// Adds an empty index with the definition that `original` has now. `None` if that has been dropped.
async fn add_twin(cx: &mut Context, original: Oid) -> Result<Option<Oid>> {
    let catalog = cx.catalog.clone();
    let Some((table, original)) = catalog.index(original) else { return Ok(None) };
    let mut table = Relation::clone(table);
    let name =
        cx.choose_name(&Relation { name: original.name.clone(), ..table.clone() }, &[], "ccnew");
    let twin = Index { name, valid: false, constraint: None, ..original.clone() };
    index::add(cx, &mut table, twin, false, Contents::Empty).await?;
    Ok(Some(required(&table_of(&table)?.indexes.last())?.oid))
}

/// Drops the twin, and gives its tree to `original` if that still exists.
async fn take_over_tree(cx: &mut Context, table: Oid, original: Oid, twin: Oid) -> Result<()> {
    cx.lock_object(table, LockMode::AccessExclusive).await?;
    let mut draft = cx.draft(table)?;
    let indexes = &mut table_mut(&mut draft)?.indexes;
    let mut spare = required(&indexes.extract_if(.., |it| it.oid == twin).next())?.tree;
    if let Some(index) = indexes.iter_mut().find(|it| it.oid == original) {
        spare = std::mem::replace(&mut index.tree, spare);
        index.valid = true;
    }
    cx.txn.drop_tree(spare).await.sql()?;
    cx.save(draft).await
}

/// Waits for each commit to be durable, which paces the build, and ends it if the writer is deposed.
async fn next_transaction(cx: &mut Context) -> Result<()> {
    cx.forbid_repeating();
    cx.commit().await?;
    cx.begin();
    cx.txn.set_isolation(Isolation::ReadCommitted);
    cx.session.owed.ticket.wait().await.sql()
}

async fn outwait_writers(cx: &mut Context, table: Oid) -> Result<()> {
    let mut patience = SHORTEST_WAIT;
    loop {
        next_transaction(cx).await?;
        if let Ok(locked) =
            tokio::time::timeout(patience, cx.lock_rows(table, LockMode::Share)).await
        {
            return locked;
        }
        tokio::time::sleep(patience).await;
        patience = LONGEST_WAIT.min(patience * 2);
    }
}
