//! The migration that gives each index this release's version (`catalog/src/index_version.rs`).
//!
//! An outdated index is compared with its table, and rebuilt only if they differ. If it cannot be rebuilt,
//! it is marked as failed, and stays outdated until `REINDEX`. Statements keep off it all the while
//! (`statement/outdated_indexes.rs`).
//!
//! During a rolling upgrade the last release still reads the indexes, and may be the writer again. So a writer
//! checks them at once, to let writes to the sound ones go on, and leaves one that differs as it is until that
//! release is gone. Until then a verdict lasts for one term: each writer begins by dropping those that it finds.

use std::sync::Arc;

use ledgerline_catalog::{Catalog, DatabaseId, Index, Oid};
use ledgerline_engine::LockMode;
use ledgerline_value::{Result, SqlError, state};

use super::{find_work, newest_catalog};
use crate::ddl::access::table_mut;
use crate::ddl::definition::meaning;
use crate::ddl::dependency::Item;
use crate::ddl::{attempt, maintenance};
use crate::session::{Session, SharedState, StoredFor};
use crate::{Context, verify};

/// After this many failed runs, even an error that may pass counts as lasting.
const ATTEMPTS: u32 = 8;

/// It keeps out only writers. No foreign key refers to such an index, so their checks can go on.
pub(crate) const REBUILD_LOCK: LockMode = LockMode::ShareRowExclusive;

/// An index that still has an earlier version.
struct Pending {
    oid: Oid,
    name: String,
    is_outdated: bool,
    is_unique: bool,
}

fn pending(cx: &Context) -> Vec<Pending> {
    let (catalog, mut found) = (&cx.catalog, Vec::new());
    for table in catalog.user_relations().filter(|table| !catalog.is_temporary(table.schema)) {
        for index in table.indexes() {
            if index.has_earlier_version() && !index.has_failed_upgrade {
                found.push(Pending {
                    oid: index.oid,
                    name: index.name.clone(),
                    is_outdated: catalog.is_outdated(table, index),
                    is_unique: index.unique,
                });
            }
        }
    }
    found
}

/// Drops the verdicts of earlier terms.
pub(super) async fn forget_verdicts(node: &Arc<SharedState>) -> Result<()> {
    fn judged(cx: &Context) -> Vec<Oid> {
        let tables = cx.catalog.user_relations().filter(|it| !cx.catalog.is_temporary(it.schema));
        let indexes = tables.flat_map(|table| table.indexes());
        indexes.filter(|index| index.has_verdict()).map(|index| index.oid).collect()
    }
    loop {
        let work = find_work(node, judged).await?;
        if work.is_empty() {
            return Ok(());
        }
        for (database, index) in work {
            mark(node, database, index, Index::forget_verdict).await?;
        }
    }
}

pub(super) async fn migrate(
    node: &Arc<SharedState>,
    failures: u32,
    report: fn(&str, &SqlError),
) -> Result<()> {
    let may_rebuild = node.engine.host().wire.is_at_least(13);
    let mut put_off = Vec::new();
    loop {
        let mut work = find_work(node, pending).await?;
        work.retain(|(database, index)| !put_off.contains(&(*database, index.oid)));
        if work.is_empty() {
            return Ok(());
        }
        // Writes wait for the unique ones, and queries do without the other outdated ones.
        work.sort_by_key(|(_, index)| (!index.is_outdated, !index.is_unique));
        let mut outcome = Ok(());
        for (database, index) in work {
            if !index.is_outdated {
                mark(node, database, index.oid, Index::mark_current).await?;
                continue;
            }
            match check_or_rebuild(node, database, index.oid, may_rebuild).await {
                Ok(true) => {}
                Ok(false) => put_off.push((database, index.oid)),
                Err(error) if meaning::is_passing(&error) && failures < ATTEMPTS => {
                    outcome = Err(error);
                }
                Err(error) => {
                    mark(node, database, index.oid, |index| {
                        index.has_failed_upgrade = index.has_earlier_version();
                    })
                    .await?;
                    report(&index.name, &error);
                }
            }
        }
        outcome?;
    }
}

/// Returns the index's table, unless a client has dropped or rebuilt the index meanwhile.
fn table_if_earlier(catalog: &Catalog, index: Oid) -> Option<Oid> {
    let (table, index) = catalog.index(index)?;
    index.has_earlier_version().then_some(table.oid)
}

/// Commits a `change` to what the catalog says of the index's version.
async fn mark(
    node: &Arc<SharedState>,
    database: DatabaseId,
    index: Oid,
    change: fn(&mut Index),
) -> Result<()> {
    async fn save(cx: &mut Context, oid: Oid, change: fn(&mut Index)) -> Result<()> {
        let Some(table) = cx.catalog.index(oid).map(|(table, _)| table.oid) else { return Ok(()) };
        let mut table = cx.draft(table)?;
        if let Some(index) = table_mut(&mut table)?.indexes.iter_mut().find(|own| own.oid == oid) {
            change(index);
        }
        // The field adds a few bytes, which a full catalog must not refuse.
        cx.save_with_index_versions(table.into(), true).await
    }
    let cx = &mut Session::in_background(node, database).cx;
    cx.begin();
    attempt::run(cx, &(index, change), |cx, &(index, change)| Box::pin(save(cx, index, change)))
        .await?;
    cx.commit().await
}

/// A function that is declared immutable may still read a setting, and nothing says which its writers had.
/// So an index is left alone if it is right under any of the likely ones.
/// Returns false if it is left outdated, since it differs and it `may_rebuild` nothing yet.
async fn check_or_rebuild(
    node: &Arc<SharedState>,
    database: DatabaseId,
    index: Oid,
    may_rebuild: bool,
) -> Result<bool> {
    let mut sessions = Vec::new();
    for whose in [StoredFor::Database, StoredFor::Owner, StoredFor::Nobody] {
        let mut session = Session::in_background(node, database);
        let cx = &mut session.cx;
        let catalog = newest_catalog(cx).await?;
        let Some((table, _)) = catalog.index(index) else { return Ok(true) };
        cx.catalog = catalog.clone();
        cx.take_settings_for_rules(table, whose);
        match verify::finds_fault_in(cx, index).await {
            Ok(false) => {
                return mark(node, database, index, Index::mark_current).await.map(|()| true);
            }
            Err(error) if meaning::is_passing(&error) => return Err(error),
            _ => cx.roll_back(),
        }
        sessions.push(session);
    }
    if !may_rebuild {
        return Ok(false);
    }
    let mut outcome = Ok(());
    for mut session in sessions.into_iter().take(2) {
        let cx = &mut session.cx;
        cx.begin();
        outcome = attempt::run(cx, &index, |cx, &index| Box::pin(rebuild(cx, index))).await;
        match &outcome {
            Ok(()) => return cx.commit().await.map(|()| true),
            Err(error) if meaning::is_passing(error) || is_fault_of_rows(error) => break,
            Err(_) => cx.roll_back(),
        }
    }
    outcome.map(|()| true)
}

/// Whether the rebuild met duplicates, or a row that the index's function refuses.
fn is_fault_of_rows(error: &SqlError) -> bool {
    error.state == state::UNIQUE_VIOLATION || error.state.as_str().starts_with("22")
}

async fn rebuild(cx: &mut Context, index: Oid) -> Result<()> {
    let Some(table) = table_if_earlier(&cx.catalog, index) else { return Ok(()) };
    cx.lock_object(table, REBUILD_LOCK).await?;
    maintenance::rebuild(cx, Item::Index(table, index)).await
}
