//! Noticing that a transaction inserts, updates, deletes or locks rising keys, so that it can lock them as runs
//! (`lock/runs.rs`) and not one by one.

use std::sync::Arc;

use super::Transaction;
use crate::commit::RowKey;
use crate::lock::Run;
use crate::{Key, Result, RowLock, TreeId};

/// A transaction with fewer row locks than this is not watched at all.
const MIN_ROW_LOCKS: usize = 128;
/// A tree's first run starts after this many rising keys in a row. Keys in random order never come
/// to so many.
const FIRST_STREAK: usize = 32;
/// Bounds the search for a tree's state, which every insert makes.
const MAX_WATCHED_TREES: usize = 16;

/// A large transaction's row locks of one mode in one tree.
pub(super) struct Inserts {
    tree: TreeId,
    lock: RowLock,
    /// The tree's runs, oldest first. Only the last one grows.
    runs: Vec<Arc<Run>>,
    /// The last key that no run took, and how many such keys have risen in a row.
    last_key: Key,
    streak: usize,
    /// The streak that starts a run. It doubles with each attempt, so that loads whose keys
    /// interleave soon stop cutting each other's runs short.
    needed_streak: usize,
}

impl Transaction {
    /// Tries to take a lock for writing as part of a run: a list of rising keys
    /// that are locked without entries in the lock table. Returns false if the lock must be taken
    /// in the usual way.
    #[inline]
    pub(super) async fn lock_in_run(&mut self, row: RowKey<'_>, lock: RowLock) -> Result<bool> {
        if self.row_locks.len() < MIN_ROW_LOCKS && self.inserts.is_empty() || self.owns(row.tree) {
            return Ok(false);
        }
        if self.has_run_long(1) {
            self.pause().await?;
        }
        Ok(self.extend_or_start_run(self.writer()?.term, row, lock))
    }

    /// Locks the row if it comes next in its tree's run, and nobody else holds or wants it.
    #[inline]
    pub(super) fn extend_run(&self, row: RowKey<'_>, lock: RowLock) -> bool {
        let locks = &self.client.engine().locks;
        let stamp = self.writes.stamp();
        let run =
            self.inserts.iter().find(|it| it.is_for(row.tree, lock)).and_then(|it| it.runs.last());
        run.is_some_and(|run| locks.extend_run(run, row.key, row.hash ^ self.term(), stamp))
    }

    #[inline]
    pub(super) fn has_run_in(&self, tree: TreeId) -> bool {
        self.inserts.iter().any(|it| it.tree == tree && !it.runs.is_empty())
    }

    /// Notes that a run has taken a row that may never be written. The lock gets a stamp of its
    /// own, for savepoints to go by.
    #[inline]
    pub(super) fn hold_in_run(&mut self, row: RowKey<'_>, lock: RowLock) {
        if lock == RowLock::Update {
            self.update_locks.add_in_run(row.hash, self.writes.stamp());
        }
        self.writes.take_stamp();
        self.newest_in_run = Some((row.hash, lock));
    }

    fn extend_or_start_run(&mut self, term: u64, row: RowKey<'_>, lock: RowLock) -> bool {
        let Some(inserts) = watch(&mut self.inserts, row.tree, lock) else { return false };
        let locks = &self.client.engine().locks;
        let stamp = self.writes.stamp();
        let extend = |run: &Run| locks.extend_run(run, row.key, row.hash ^ term, stamp);
        if inserts.runs.last().is_some_and(|run| extend(run)) {
            inserts.streak = 0;
            return true;
        }
        inserts.streak = if row.key > &inserts.last_key[..] { inserts.streak + 1 } else { 0 };
        inserts.last_key.clear();
        inserts.last_key.extend_from_slice(row.key);
        if inserts.streak < inserts.needed_streak {
            return false;
        }
        inserts.streak = 0;
        inserts.needed_streak *= 2;
        let Some(run) = locks.start_run(self.client.owner(), (term, row.tree), row.key, lock)
        else {
            return false;
        };
        let is_locked = extend(&run);
        inserts.runs.push(run);
        is_locked
    }

    #[inline]
    pub(super) fn run_memory(&self) -> usize {
        self.inserts.iter().flat_map(|inserts| &inserts.runs).map(|run| run.memory()).sum()
    }

    /// The transaction's runs, in order of tree and key.
    pub(super) fn runs_in_order(&self) -> Vec<Arc<Run>> {
        let mut runs: Vec<_> = self.inserts.iter().flat_map(|it| &it.runs).cloned().collect();
        runs.sort_by(|left, right| (left.tree(), left.start()).cmp(&(right.tree(), right.start())));
        runs
    }

    /// Releases the keys that runs took for the writes from `stamp` on.
    #[inline]
    pub(super) fn truncate_runs(&mut self, stamp: u32) {
        self.newest_in_run = None;
        self.update_locks.truncate_runs(stamp);
        for run in self.inserts.iter().flat_map(|inserts| &inserts.runs) {
            self.client.engine().locks.truncate_run(run, stamp);
        }
    }

    #[inline]
    pub(super) fn end_runs(&mut self) {
        if !self.inserts.is_empty() {
            self.newest_in_run = None;
            for run in self.inserts.drain(..).flat_map(|inserts| inserts.runs) {
                self.client.engine().locks.end_run(&run);
            }
        }
    }
}

impl Inserts {
    #[inline]
    fn is_for(&self, tree: TreeId, lock: RowLock) -> bool {
        self.tree == tree && self.lock == lock
    }
}

fn watch(watched: &mut Vec<Inserts>, tree: TreeId, lock: RowLock) -> Option<&mut Inserts> {
    let at = watched.iter().position(|inserts| inserts.is_for(tree, lock)).unwrap_or(watched.len());
    if at == watched.len() && at < MAX_WATCHED_TREES {
        let (runs, last_key) = Default::default();
        watched.push(Inserts {
            tree,
            lock,
            runs,
            last_key,
            streak: 0,
            needed_streak: FIRST_STREAK,
        });
    }
    watched.get_mut(at)
}
