//! Rebuilding the indexes whose entries an earlier release computed in another way.
//!
//! The catalog does not say which release wrote an entry, and an earlier one may be the writer again
//! during an upgrade. So each new writer compares the few indexes that could be affected with their tables.

use std::sync::Arc;

use ledgerline_catalog::{Catalog, DatabaseId, EngineResult, Oid};
use ledgerline_engine::LockMode;
use ledgerline_value::{Result, SqlError};

use super::dependency::Item;
use super::{attempt, maintenance, meaning};
use crate::session::{Session, SharedState};
use crate::{Context, verify};

impl SharedState {
    /// Call on the writer, and again if it fails. It `report`s each index that cannot be rebuilt.
    pub async fn rebuild_outdated_indexes(
        self: &Arc<Self>,
        report: fn(&str, &SqlError),
    ) -> Result<()> {
        let first = newest_catalog(&mut Session::in_background(self, DatabaseId::FIRST).cx).await?;
        for database in first.databases().map(|it| it.id).collect::<Vec<_>>() {
            let cx = &mut Session::in_background(self, database).cx;
            for (oid, name) in suspects(&*newest_catalog(cx).await?) {
                match mend(cx, oid).await {
                    Err(error) if !meaning::is_passing(&error) => report(&name, &error),
                    outcome => outcome?,
                }
                cx.roll_back();
            }
        }
        Ok(())
    }
}

async fn newest_catalog(cx: &mut Context) -> Result<Arc<Catalog>> {
    cx.begin();
    cx.txn.check_writable().sql()?;
    cx.refresh_catalog().await?;
    let catalog = cx.catalog.clone();
    cx.roll_back();
    Ok(catalog)
}

fn suspects(catalog: &Catalog) -> Vec<(Oid, String)> {
    let tables = catalog.user_relations().filter(|it| !catalog.is_temporary(it.schema));
    let indexes = tables.flat_map(|it| it.indexes()).filter(|it| catalog.may_hold_json_of_ids(it));
    indexes.map(|it| (it.oid, it.name.clone())).collect()
}

async fn mend(cx: &mut Context, index: Oid) -> Result<()> {
    if !verify::finds_fault_in(cx, index).await? {
        return Ok(());
    }
    cx.begin();
    attempt::run(cx, &index, |cx, &index| Box::pin(rebuild(cx, index))).await?;
    cx.commit().await
}

async fn rebuild(cx: &mut Context, index: Oid) -> Result<()> {
    let Some(table) = cx.catalog.index(index).map(|(table, _)| table.oid) else { return Ok(()) };
    cx.lock_object(table, LockMode::Exclusive).await?;
    maintenance::rebuild(cx, Item::Index(table, index)).await
}
