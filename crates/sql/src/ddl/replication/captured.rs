//! Changing which tables' changes go to the change log.
//!
//! That is kept in the catalog, so plans follow it, and a new writer knows it from its first statement.

use std::ops::RangeInclusive;

use ledgerline_catalog::encoding::decode;
use ledgerline_catalog::{Captured, Database, EngineResult, TableDescription};
use ledgerline_value::Result;

use crate::Context;
use crate::ddl::attempt;

/// Captures more or less, but only as far as it takes to be within `bounds`.
pub(crate) async fn keep_within(cx: &mut Context, bounds: RangeInclusive<Captured>) -> Result<()> {
    attempt::run(cx, &bounds, |cx, bounds| Box::pin(clamp(cx, bounds))).await
}

/// Call after DDL. An increment is otherwise recorded at the commit, as of the table that it was made in.
/// If that has changed, it would then follow the changes of a table or a column that has taken its name.
pub(in crate::ddl) async fn record_outdated_increments(cx: &mut Context) -> Result<()> {
    for (tree, then) in cx.txn.incremented_trees() {
        let table = cx.catalog.relation(decode::<TableDescription>(&then)?.oid);
        // Those in a tree that was dropped have been recorded.
        let table = table.filter(|it| it.table().is_some_and(|it| it.tree == tree));
        if table.is_some_and(|it| cx.catalog.describe_if_captured(it) != Some(then)) {
            cx.txn.record_increments_now(tree).await.sql()?;
        }
    }
    Ok(())
}

async fn clamp(cx: &mut Context, bounds: &RangeInclusive<Captured>) -> Result<()> {
    let database = cx.catalog.database();
    let now = database.captured.unwrap_or(Captured::NoTables);
    if bounds.contains(&now) {
        return Ok(());
    }
    let captured = Some(now.clamp(*bounds.start(), *bounds.end()));
    cx.save(Database { captured, ..Database::clone(database) }).await
}
