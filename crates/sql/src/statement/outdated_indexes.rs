//! Holding up the writes that an outdated index could not check (`catalog/src/index_version.rs`).
//!
//! A unique index with an earlier release's entries would miss duplicates. So a write to its table waits for
//! the migration (`ddl/upgrades/outdated_indexes.rs`), and is refused if that could not rebuild the index.
//! A write to any other outdated index waits too while an earlier release may read it, since that would miss its
//! entries.

use std::time::Duration;

use ledgerline_catalog::migrations::SHUTS_OUT_LAST_RELEASE;
use ledgerline_catalog::{Catalog, EngineResult, Index, Oid, TreeId};
use ledgerline_engine::{LockMode, LockName, Wait};
use ledgerline_value::{Result, SqlError, error};

use crate::Context;
use crate::ddl::upgrades::outdated_indexes::REBUILD_LOCK;

const POLL: Duration = Duration::from_millis(10);
/// No search for deadlocks sees this wait, and the rebuild may wait for one who waits for the waiter.
const PATIENCE: Duration = Duration::from_secs(30);

/// An outdated index of a table that a statement writes to.
pub(crate) struct OutdatedIndex {
    oid: Oid,
    tree: TreeId,
    /// The locked table, which may be an ancestor of the index's.
    table: Oid,
}

pub(super) fn written_with(catalog: &Catalog, locks: &[(Oid, LockMode)]) -> Vec<OutdatedIndex> {
    let mut found = Vec::new();
    for &(table, _) in locks.iter().filter(|(_, mode)| *mode >= LockMode::RowExclusive) {
        for part in catalog.partition_tree(table) {
            for index in part.indexes().filter(|index| catalog.is_outdated(part, index)) {
                found.push(OutdatedIndex { oid: index.oid, tree: index.tree, table });
            }
        }
    }
    found
}

/// How far the upgrade has come.
#[derive(Clone, Copy)]
struct Upgrade {
    /// Whether the catalog's verdicts on indexes are known to stand.
    believes_verdicts: bool,
    /// Whether some node may run the last release.
    is_mixed: bool,
}

impl OutdatedIndex {
    /// Returns the index as `catalog` has it, unless it has been dropped or rebuilt there.
    fn find_in<'c>(&self, catalog: &'c Catalog) -> Option<&'c Index> {
        let (_, index) = catalog.index(self.oid)?;
        (index.tree == self.tree).then_some(index)
    }

    /// Returns the index as the `newest` catalog has it, if it still holds the write up. Deletions are let
    /// through after a rebuild has failed, so that the duplicates can be removed.
    fn obstacle<'c>(
        &self,
        newest: &'c Catalog,
        Upgrade { believes_verdicts, is_mixed }: Upgrade,
        only_deletes: bool,
    ) -> Option<&'c Index> {
        let index = self.find_in(newest)?;
        let is_let_through =
            !index.has_earlier_version() || only_deletes && index.has_failed_upgrade;
        let needs_check = (index.unique || is_mixed) && !(believes_verdicts && is_let_through);
        (needs_check || index.has_earlier_version() && !newest.has_migration(1)).then_some(index)
    }
}

fn not_rebuilt(index: &Index) -> SqlError {
    let name = &index.name;
    error!(
        OBJECT_NOT_IN_PREREQUISITE_STATE,
        "unique index \"{name}\" could not be rebuilt after the upgrade"
    )
    .with_hint("REINDEX it, or drop it. First delete any rows that `ledgerline verify` names.")
}

impl Context {
    /// Call before locking the tables, since the rebuild waits for those locks.
    pub(super) async fn wait_for_outdated(
        &mut self,
        outdated: &[OutdatedIndex],
        only_deletes: bool,
    ) -> Result<()> {
        let began = tokio::time::Instant::now();
        while !outdated.is_empty() && self.txn.check_writable().is_ok() {
            // This is read first, so that the catalog is from after the old verdicts were dropped.
            let are_own = *self.session.node.term_of_verdicts.lock() == self.txn.epoch();
            let newest = self.catalogs.newest(&mut self.txn).await?;
            let is_over = newest.has_migration(SHUTS_OUT_LAST_RELEASE);
            let is_mixed = !is_over && !self.session.node.engine.host().wire.is_at_least(13);
            let upgrade = Upgrade { believes_verdicts: are_own || is_over, is_mixed };
            // The plan may be from before this transaction rebuilt or dropped the index.
            let Some((table, index)) = outdated.iter().find_map(|written| {
                written.find_in(&self.catalog)?;
                Some((written.table, written.obstacle(&newest, upgrade, only_deletes)?))
            }) else {
                break;
            };
            if upgrade.believes_verdicts && index.has_failed_upgrade {
                return Err(not_rebuilt(index));
            }
            let message =
                format!("index \"{}\" is still being checked after the upgrade", index.name);
            if self.session.settings.lock_timeout.is_some_and(|limit| began.elapsed() > limit) {
                return Err(error!(LOCK_NOT_AVAILABLE, "{message}"));
            } else if began.elapsed() > PATIENCE
                || index.unique && self.txn.keeps_out(LockName::Object(table.into()), REBUILD_LOCK)
            {
                let error = error!(SERIALIZATION_FAILURE, "{message}");
                return Err(error.with_hint("The transaction might succeed if retried."));
            }
            self.session.backend.interruptible(tokio::time::sleep(POLL)).await?;
        }
        Ok(())
    }

    /// Locks a table for writes that have no plan.
    pub(crate) async fn lock_for_writes(&mut self, table: Oid) -> Result<()> {
        let mode = LockMode::RowExclusive;
        let outdated = written_with(&self.catalog, &[(table, mode)]);
        self.wait_for_outdated(&outdated, false).await?;
        self.txn.lock(LockName::Object(table.into()), mode, Wait::Block).await.sql()
    }
}
