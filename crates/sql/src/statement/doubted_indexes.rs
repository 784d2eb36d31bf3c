//! Keeping statements off the indexes that release 0.2.0 may have computed otherwise, until the writer
//! has compared them with their tables (`ddl/upgrades/outdated_indexes.rs`).
//!
//! A query is planned without such an index. If it is unique, a write waits, since it would miss duplicates.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_catalog::{Catalog, Doubts, EngineResult, Oid, TreeId};
use ledgerline_engine::{LockMode, LockName, Snapshot, Wait};
use ledgerline_log::Epoch;
use ledgerline_value::panics::Mutex;
use ledgerline_value::{Result, error};

use crate::Context;
use crate::ddl::upgrades::outdated_indexes::{REBUILD_LOCK, may_be_suspect, suspects};

const POLL: Duration = Duration::from_millis(10);
/// No search for deadlocks sees this wait, and the rebuild may wait for one who waits for the waiter.
const PATIENCE: Duration = Duration::from_secs(30);

/// What a node knows that the volume's [`Doubts`] do not say.
#[derive(Default)]
pub(crate) struct KnownIndexes {
    /// The term in which this node, as the writer, found no suspect in any database.
    pub clean_term: Mutex<Option<Epoch>>,
    /// A catalog's generation, and the trees of its suspects.
    suspects: Mutex<Option<(u64, Vec<u64>)>>,
}

/// An index that may be in doubt, on a table that a statement locks.
pub(crate) struct Candidate {
    oid: Oid,
    tree: TreeId,
    /// The locked table, which may be an ancestor of the index's.
    table: Oid,
    /// Whether it is unique, and the statement writes to that table.
    is_waited_for: bool,
}

/// Those that are waited for come first.
pub(super) fn candidates(catalog: &Catalog, locks: &[(Oid, LockMode)]) -> Vec<Candidate> {
    let mut found = Vec::new();
    for &(table, mode) in locks {
        for part in catalog.partition_tree(table) {
            let indexes = part.indexes().filter(|it| may_be_suspect(part, it));
            found.extend(indexes.map(|it| Candidate {
                oid: it.oid,
                tree: it.tree,
                table,
                is_waited_for: it.unique && mode >= LockMode::RowExclusive,
            }));
        }
    }
    found.sort_by_key(|it| !it.is_waited_for);
    found
}

impl Context {
    async fn doubts_in(&mut self, snapshot: &Snapshot) -> Result<Doubts> {
        let node = Arc::clone(&self.session.node);
        let mut doubts = Doubts::none(None);
        if self.txn.epoch().is_some() && self.txn.epoch() == *node.indexes.clean_term.lock() {
            return Ok(doubts);
        }
        if let Some(recorded) = Doubts::read(&mut self.txn, snapshot).await? {
            return Ok(recorded);
        }
        let generation = self.catalog.generation();
        let known = node.indexes.suspects.lock().clone().filter(|(of, _)| *of == generation);
        doubts.trees = match known {
            Some((_, trees)) => trees,
            None => suspects(self).iter().map(|it| it.tree.0).collect(),
        };
        *node.indexes.suspects.lock() = Some((generation, doubts.trees.clone()));
        Ok(doubts)
    }

    /// Has the transaction's plans made again, if they may read an index that is in doubt.
    pub(super) async fn avoid_doubted(
        &mut self,
        candidates: &[Candidate],
        snapshot: &Snapshot,
    ) -> Result<()> {
        let doubts = self.doubts_in(snapshot).await?;
        if !doubts.trees.is_empty() {
            let trees = candidates.iter().map(|it| it.tree);
            self.transaction
                .avoid_indexes(trees.filter(|it| doubts.trees.contains(&it.0)).collect());
        }
        Ok(())
    }

    /// Call before locking the tables, since the rebuild waits for those locks. Deletions are let through
    /// after a rebuild has failed, so that the duplicates can be removed.
    pub(super) async fn wait_for_doubted(
        &mut self,
        candidates: &[Candidate],
        only_deletes: bool,
    ) -> Result<()> {
        let guarded = || candidates.iter().take_while(|it| it.is_waited_for);
        if guarded().next().is_none() || self.txn.check_writable().is_err() {
            return Ok(());
        }
        let began = tokio::time::Instant::now();
        loop {
            let latest = self.txn.latest().sql()?;
            let Doubts { trees, failed, .. } = self.doubts_in(&latest).await?;
            let stands_in_the_way = |it: &&Candidate| {
                trees.contains(&it.tree.0) && !(only_deletes && failed.contains(&it.tree.0))
            };
            let Some(index) = guarded().find(stands_in_the_way) else { return Ok(()) };
            let name = self.catalog.index(index.oid).map(|(_, it)| it.name.clone());
            let name = name.unwrap_or_default();
            if failed.contains(&index.tree.0) {
                // The plan, or the session's catalog, may be from before the operator mended it.
                let newest = self.catalogs.newest(&mut self.txn).await?;
                let is_stored = |it: &&Candidate| {
                    newest.index(it.oid).is_some_and(|(_, now)| now.tree == it.tree)
                };
                if !guarded().filter(stands_in_the_way).any(|it| is_stored(&it)) {
                    return Ok(());
                }
                let error = error!(
                    OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "unique index \"{name}\" could not be rebuilt after the upgrade"
                );
                return Err(error.with_hint(
                    "Delete the rows that `ledgerline verify` names and REINDEX it, or drop it.",
                ));
            }
            let message =
                format!("unique index \"{name}\" is still being checked after the upgrade");
            if self.session.settings.lock_timeout.is_some_and(|limit| began.elapsed() > limit) {
                return Err(error!(LOCK_NOT_AVAILABLE, "{message}"));
            } else if began.elapsed() > PATIENCE
                || self.txn.keeps_out(LockName::Object(index.table.into()), REBUILD_LOCK)
            {
                let error = error!(SERIALIZATION_FAILURE, "{message}");
                return Err(error.with_hint("The transaction might succeed if retried."));
            }
            drop(latest);
            self.session.backend.interruptible(tokio::time::sleep(POLL)).await?;
        }
    }

    /// Locks a table for writes that have no plan.
    pub(crate) async fn lock_for_writes(&mut self, table: Oid) -> Result<()> {
        let mode = LockMode::RowExclusive;
        let candidates = candidates(&self.catalog, &[(table, mode)]);
        self.wait_for_doubted(&candidates, false).await?;
        self.txn.lock(LockName::Object(table.into()), mode, Wait::Block).await.sql()
    }
}
