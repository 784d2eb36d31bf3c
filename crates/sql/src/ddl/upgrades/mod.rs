//! The numbered migrations that bring an earlier release's volume up to this one.
//!
//! The writer runs them in order, beside its clients, and counts each in the catalog's header once all its
//! commits are made. A writer may die at any point, so each finds its work from what the catalog has, and
//! does no harm if it is run again. One that has been counted never runs again.

pub(crate) mod outdated_indexes;
mod standard_objects;
mod system_shapes;

use std::sync::Arc;
use std::time::Duration;

use ledgerline_catalog::migrations::{self, SHUTS_OUT_LAST_RELEASE};
use ledgerline_catalog::{Catalog, DatabaseId, EngineResult, TreeId};
use ledgerline_engine::Isolation;
use ledgerline_log::Epoch;
use ledgerline_value::{Result, SqlError};

use crate::Context;
use crate::session::{Session, SharedState};

/// Format 9 had a record of unchecked indexes under this key, among the slots.
const UNCHECKED_INDEXES_KEY: &[u8] = &[0, 1];
const UPGRADE_POLL: Duration = Duration::from_millis(100);

/// Runs the migrations up to `last` that the volume lacks, and succeeds once it durably has them all. Call it on the
/// writer, with the number of calls that have failed there. It `report`s each index that cannot be rebuilt.
pub async fn migrate(
    node: &Arc<SharedState>,
    last: u32,
    failures: u32,
    report: fn(&str, &SqlError),
) -> Result<()> {
    let mut txn = node.engine.connect(0).begin(Isolation::ReadCommitted);
    txn.check_writable().sql()?;
    let (epoch, finished) = (txn.epoch(), node.catalogs.newest(&mut txn).await?.migrations());
    txn.rollback().wait().await.sql()?;
    if finished < SHUTS_OUT_LAST_RELEASE && *node.term_of_verdicts.lock() != epoch {
        outdated_indexes::forget_verdicts(node).await?;
        *node.term_of_verdicts.lock() = epoch;
    }
    for number in finished + 1..=last {
        match number {
            // Its record raises the catalog's version, before anything is stored that would mislead an
            // earlier release.
            1 => {}
            2 => standard_objects::add(node).await?,
            3 => system_shapes::migrate(node).await?,
            4 => outdated_indexes::migrate(node, failures, report).await?,
            5 => {
                outdated_indexes::migrate(node, failures, report).await?;
                until_cluster_is_upgraded(node, epoch).await?;
                // Those that differ can now be rebuilt.
                outdated_indexes::migrate(node, failures, report).await?;
            }
            _ => unreachable!("migration {number} is counted, and does not exist"),
        }
        let mut txn = node.engine.connect(0).begin(Isolation::ReadCommitted);
        // A failover may have undone the migration's last commits, even if this node leads again.
        if txn.epoch() != epoch {
            return Err(ledgerline_engine::Error::Deposed).sql();
        }
        if number == 1 {
            txn.delete(TreeId::SLOTS, UNCHECKED_INDEXES_KEY).await.sql()?;
        }
        migrations::record(&mut txn, number).await?;
        txn.commit().await.sql()?.wait().await.sql()?;
    }
    Ok(())
}

/// Waits until every node runs this release, or fails once the term of `epoch` has ended.
async fn until_cluster_is_upgraded(node: &SharedState, epoch: Option<Epoch>) -> Result<()> {
    while !node.engine.host().wire.is_at_least(13) {
        if node.engine.connect(0).begin(Isolation::ReadCommitted).epoch() != epoch {
            return Err(ledgerline_engine::Error::Deposed).sql();
        }
        tokio::time::sleep(UPGRADE_POLL).await;
    }
    Ok(())
}

async fn newest_catalog(cx: &mut Context) -> Result<Arc<Catalog>> {
    cx.begin();
    cx.txn.check_writable().sql()?;
    cx.refresh_catalog().await?;
    let catalog = cx.catalog.clone();
    cx.roll_back();
    Ok(catalog)
}

/// Lists what `find` finds in each database. A template's copy inherits its work, so the databases are
/// listed again until there is no new one. A migration has finished once this finds nothing.
async fn find_work<T>(
    node: &Arc<SharedState>,
    find: fn(&Context) -> Vec<T>,
) -> Result<Vec<(DatabaseId, T)>> {
    let (mut visited, mut found) = (Vec::new(), Vec::new());
    loop {
        let first = newest_catalog(&mut Session::in_background(node, DatabaseId::FIRST).cx).await?;
        let all = first.databases().map(|database| database.id);
        let unvisited: Vec<_> = all.filter(|id| !visited.contains(id)).collect();
        if unvisited.is_empty() {
            return Ok(found);
        }
        for database in unvisited {
            let cx = &mut Session::in_background(node, database).cx;
            let catalog = newest_catalog(cx).await?;
            found.extend(cx.with_catalog(catalog, find).into_iter().map(|work| (database, work)));
            visited.push(database);
        }
    }
}
