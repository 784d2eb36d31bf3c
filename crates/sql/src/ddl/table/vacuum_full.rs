//! `VACUUM FULL`, which gives back the room in sparse leaves by copying each table to new trees.

use ledgerline_catalog::{EngineResult, Oid, Relation};
use ledgerline_engine::LockMode;
use ledgerline_value::Result;
use pg_query::protobuf::VacuumStmt;

use super::rewrite;
use crate::Context;
use crate::ddl::attempt;
use crate::ddl::index::concurrently::next_transaction;
use crate::ddl::syntax::{Name, each, required};
use crate::monitor::progress;
use crate::monitor::progress::Task;

/// Each table has a transaction of its own, so only one at a time is locked, or stored twice.
pub(in crate::ddl) async fn run(cx: &mut Context, statement: &VacuumStmt) -> Result<()> {
    cx.txn.check_writable().sql()?;
    let mut tables = Vec::new();
    for target in each!(statement.rels, VacuumRelation) {
        let named = cx.find_relation(Name::of(cx, required(&target.relation)?)?)?;
        tables.extend(cx.catalog.partition_tree(named.oid).into_iter().map(|it| it.oid));
    }
    if statement.rels.is_empty() {
        tables.extend(cx.catalog.user_relations().map(|it| it.oid));
    }
    for oid in tables {
        if cx.catalog.relation(oid).is_some_and(|table| may_copy(cx, table)) {
            let _shown = progress::show(cx, Task::Rewrite, "VACUUM FULL", oid);
            attempt::run(cx, &oid, |cx, &oid| Box::pin(copy(cx, oid))).await?;
            next_transaction(cx).await?;
        }
    }
    Ok(())
}

fn may_copy(cx: &Context, table: &Relation) -> bool {
    let owns = |owner| cx.catalog.acts_as(cx.path.role, owner);
    table.table().is_some()
        && !table.is_partitioned()
        && cx.refuse_foreign_temporary(table.schema).is_ok()
        && (owns(table.owner) || owns(cx.catalog.database().owner))
}

async fn copy(cx: &mut Context, oid: Oid) -> Result<()> {
    // This is run again if the table was changed while it waited for the lock.
    if !cx.catalog.relation(oid).is_some_and(|table| may_copy(cx, table)) {
        return Ok(());
    }
    cx.lock_object(oid, LockMode::AccessExclusive).await?;
    cx.require_unused(&cx.draft(oid)?, "VACUUM")?;
    rewrite::compact(cx, oid, rewrite::needs_no_test).await
}
