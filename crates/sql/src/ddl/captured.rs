//! Changing which tables' changes go to the change log.
//!
//! That is kept in the catalog, so plans follow it, and a new writer knows it from its first statement.

use std::ops::RangeInclusive;

use ledgerline_catalog::{Captured, Database};
use ledgerline_value::Result;

use super::attempt;
use crate::Context;

/// Captures more or less, but only as far as it takes to be within `bounds`.
pub(crate) async fn keep_within(cx: &mut Context, bounds: RangeInclusive<Captured>) -> Result<()> {
    attempt::run(cx, &bounds, |cx, bounds| Box::pin(clamp(cx, bounds))).await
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
