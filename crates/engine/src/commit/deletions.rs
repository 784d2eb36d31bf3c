//! Which rows were deleted lately, and by which commit.
//!
//! A row is known by its key. Without these notes, a statement could not tell the row that it saw
//! from another that has taken its key since. A note is made before the row's lock is released, so
//! the lock's next holder finds it.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::RowKey;
use crate::TreeId;

/// Two generations are kept, of some 8 MB each.
const NOTES_PER_GENERATION: usize = 200_000;
const TREE_SLOTS: usize = 256;

/// Wide enough that no two rows share one.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct RowName(TreeId, [u64; 2]);

impl RowName {
    pub fn of(row: RowKey<'_>) -> Self {
        let digest = xxhash_rust::xxh3::xxh3_128(row.key);
        Self(row.tree, [digest as u64, (digest >> 64) as u64])
    }
}

pub(crate) struct Deletions {
    /// The last commit that deleted from any of the slot's trees. Spares most checks the mutex.
    last_by_tree: [AtomicU64; TREE_SLOTS],
    notes: Mutex<Notes>,
}

#[derive(Default)]
struct Notes {
    newer: FxHashMap<RowName, u64>,
    older: FxHashMap<RowName, u64>,
    /// No later commit's notes are missing.
    forgotten: u64,
}

impl Deletions {
    pub fn new() -> Self {
        Self { last_by_tree: [const { AtomicU64::new(0) }; _], notes: Mutex::default() }
    }

    pub fn note(&self, commit: u64, rows: impl ExactSizeIterator<Item = RowName> + Clone) {
        let mut previous = None;
        for RowName(tree, _) in rows.clone().filter(|row| previous.replace(row.0) != Some(row.0)) {
            self.slot(tree).fetch_max(commit, Release);
        }
        let notes = &mut *self.notes.lock();
        if rows.len() > NOTES_PER_GENERATION {
            notes.forgotten = notes.forgotten.max(commit);
            return;
        }
        if notes.newer.len() + rows.len() > NOTES_PER_GENERATION {
            notes.forgotten =
                notes.older.drain().map(|note| note.1).fold(notes.forgotten, u64::max);
            std::mem::swap(&mut notes.newer, &mut notes.older);
        }
        notes.newer.extend(rows.map(|row| (row, commit)));
    }

    #[inline]
    pub fn may_have_any_after(&self, commit: u64, tree: TreeId) -> bool {
        self.slot(tree).load(Acquire) > commit
    }

    /// Whether a later commit deleted the row. `None` if that is forgotten.
    pub fn has_after(&self, commit: u64, row: RowKey<'_>) -> Option<bool> {
        let (name, notes) = (RowName::of(row), self.notes.lock());
        match notes.newer.get(&name).or_else(|| notes.older.get(&name)) {
            Some(&deleter) if deleter > commit => Some(true),
            _ => (notes.forgotten <= commit).then_some(false),
        }
    }

    #[inline]
    fn slot(&self, tree: TreeId) -> &AtomicU64 {
        &self.last_by_tree[tree.0 as usize % TREE_SLOTS]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_forgotten_deletion_is_never_denied() {
        let (deletions, tree) = (Deletions::new(), TreeId::CATALOG);
        let name = |key: usize| RowName::of(RowKey::new(tree, &key.to_le_bytes()));
        let asked = |commit| deletions.has_after(commit, RowKey::new(tree, &0usize.to_le_bytes()));
        deletions.note(1, (0..1).map(name));
        assert_eq!([asked(0), asked(1)], [Some(true), Some(false)]);
        deletions.note(2, (1..1 + NOTES_PER_GENERATION).map(name));
        assert_eq!(asked(0), Some(true));
        deletions.note(3, (1..2).map(name));
        assert_eq!([asked(0), asked(1)], [None, Some(false)]);
        deletions.note(4, (0..1 + NOTES_PER_GENERATION).map(name));
        assert_eq!([asked(3), asked(4)], [None, Some(false)]);
    }
}
