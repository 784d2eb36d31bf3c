//! `CREATE INDEX CONCURRENTLY`.

use ledgerline_engine::LockMode;
use ledgerline_value::Result;

use super::access::table_mut;
use super::syntax::required;
use crate::catalog::{Oid, Relation};
use crate::{Context, build_index};

pub(super) async fn build(cx: &mut Context, oid: Oid) -> Result<()> {
    let catalog = cx.catalog.clone();
    let (table, index) = *required(&catalog.index(oid))?;
    cx.lock_object(table.oid, LockMode::Share).await?;
    build_index(cx, table, index).await?;
    let mut table = Relation::clone(table);
    table_mut(&mut table)?.indexes.iter_mut().for_each(|index| index.valid |= index.oid == oid);
    cx.save(table).await
}
