//! Which rows had a key update lately, and in which commit.
//!
//! As in PostgreSQL, that is any write made under the row's `Update` lock, whether or not a key changes.
//! `KeyShare` conflicts with no other write, so its holder goes on with the newest version of such a row,
//! and with the snapshot's version of any other. A commit's notes are made before its locks are released,
//! so whoever holds `KeyShare` on a row finds every note on it. A new writer starts with no notes, since
//! no snapshot from before its term can lock a row.

use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{CommitNumber, RowKey};
use crate::TreeId;

/// Two generations are kept, of some 4 MB each.
const NOTES_PER_GENERATION: usize = 200_000;
const TREE_SLOTS: usize = 256;

/// One transaction's key updates.
pub(crate) enum KeyUpdated {
    /// At most [`KeyUpdated::MAX_ROWS`], each by the hash that names its lock.
    Rows(Vec<(TreeId, u64)>),
    /// Too many to list, in no other trees than these.
    Trees(FxHashSet<TreeId>),
}

impl KeyUpdated {
    pub const MAX_ROWS: usize = NOTES_PER_GENERATION;
}

#[derive(Default)]
pub(crate) struct KeyUpdates(Mutex<Notes>);

#[derive(Default)]
struct Notes {
    newer: Generation,
    older: Generation,
    /// No later commit's notes are missing.
    forgotten: LastCommits,
}

#[derive(Default)]
struct Generation {
    last_by_row: FxHashMap<u64, CommitNumber>,
    last: LastCommits,
}

/// Kept by tree, so that a busy table seldom costs the readers of another a retry.
struct LastCommits([CommitNumber; TREE_SLOTS]);

impl Default for LastCommits {
    fn default() -> Self {
        Self([CommitNumber::ZERO; _])
    }
}

impl LastCommits {
    fn of(&self, tree: TreeId) -> CommitNumber {
        self.0[tree.0 as usize % TREE_SLOTS]
    }

    fn add(&mut self, tree: TreeId, commit: CommitNumber) {
        self.0[tree.0 as usize % TREE_SLOTS] = self.of(tree).max(commit);
    }

    fn include(&mut self, other: &LastCommits) {
        for (own, other) in self.0.iter_mut().zip(other.0) {
            *own = other.max(*own);
        }
    }
}

impl KeyUpdates {
    /// Call while the commit still holds its locks, which puts each row's notes in order.
    pub fn note(&self, commit: CommitNumber, updated: KeyUpdated) {
        // Declared before the guard, so that it is freed after the mutex is released.
        let dropped;
        let notes = &mut *self.0.lock();
        match updated {
            KeyUpdated::Trees(trees) => {
                for tree in trees {
                    notes.forgotten.add(tree, commit);
                }
            }
            KeyUpdated::Rows(rows) => {
                if notes.newer.last_by_row.len() + rows.len() > NOTES_PER_GENERATION {
                    dropped = std::mem::replace(&mut notes.older, std::mem::take(&mut notes.newer));
                    notes.forgotten.include(&dropped.last);
                }
                for (tree, hash) in rows {
                    notes.newer.last.add(tree, commit);
                    notes.newer.last_by_row.insert(hash, commit);
                }
            }
        }
    }

    /// `None` if that has been forgotten.
    pub fn has_any_after(&self, commit: CommitNumber, row: RowKey<'_>) -> Option<bool> {
        let notes = self.0.lock();
        let last = [&notes.newer, &notes.older].iter().find_map(|it| it.last_by_row.get(&row.hash));
        let is_noted = last.is_some_and(|&last| last > commit);
        (is_noted || notes.forgotten.of(row.tree) <= commit).then_some(is_noted)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_forgotten_key_update_is_never_denied() {
        let (updates, tree) = (KeyUpdates::default(), TreeId(100));
        let update = |commit, hashes: std::ops::Range<u64>| {
            updates.note(
                CommitNumber(commit),
                KeyUpdated::Rows(hashes.map(|hash| (tree, hash)).collect()),
            );
        };
        let asked = |commit| {
            updates.has_any_after(CommitNumber(commit), RowKey { tree, key: &[], hash: 0 })
        };
        update(1, 0..1);
        update(2, 1..1 + NOTES_PER_GENERATION as u64);
        assert_eq!([asked(0), asked(1)], [Some(true), Some(false)]);
        update(3, 1..2);
        assert_eq!([asked(0), asked(1)], [None, Some(false)]);
        updates.note(CommitNumber(4), KeyUpdated::Trees([tree].into_iter().collect()));
        assert_eq!([asked(3), asked(4)], [None, Some(false)]);
        update(5, 0..1);
        assert_eq!([asked(0), asked(5)], [Some(true), Some(false)]);

        let elsewhere = RowKey { tree: TreeId(101), key: &[], hash: u64::MAX };
        assert_eq!(updates.has_any_after(CommitNumber::ZERO, elsewhere), Some(false));
    }
}
