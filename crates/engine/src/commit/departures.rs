//! Which rows left their keys lately, in which commit, and where they went.
//!
//! A row is known by its key. Without these notes, a statement that waited for a row's lock could
//! not tell the row that it saw from another that has taken its key since, nor find a row whose key
//! was changed. A commit's notes are made before its locks are released, so the next holder of a
//! key's lock finds every note on that key. If a row was at a key after some commit, then the key's
//! first later note is about that row.

use std::sync::atomic::Ordering::{Acquire, Release};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{AtomicCommitNumber, CommitNumber, RowKey};
use crate::TreeId;

/// Two generations are kept, of some 15 MB each.
const NOTES_PER_GENERATION: usize = 200_000;
/// A note counts once more for each so many bytes of its new key.
const KEY_BYTES_PER_NOTE: usize = 64;
const TREE_SLOTS: usize = 256;

/// Wide enough that no two keys share one.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct RowName(TreeId, [u64; 2]);

impl RowName {
    fn of(tree: TreeId, key: &[u8]) -> Self {
        let digest = xxhash_rust::xxh3::xxh3_128(key);
        Self(tree, [digest as u64, (digest >> 64) as u64])
    }
}

/// A row's leaving its key.
pub(crate) struct Departure {
    from: RowName,
    /// Its new key in the same tree, or `None` if it was deleted. It is empty if the row went to
    /// another tree.
    to: Option<Box<[u8]>>,
}

impl Departure {
    pub fn new(from: RowKey<'_>, to: Option<&[u8]>) -> Self {
        Self { from: RowName::of(from.tree, from.key), to: to.map(Box::from) }
    }

    fn destination(&self) -> Option<RowName> {
        self.to.as_ref().map(|key| RowName::of(self.from.0, key))
    }

    fn weight(&self) -> usize {
        1 + self.to.as_ref().map_or(0, |key| key.len() / KEY_BYTES_PER_NOTE)
    }

    /// Whether a transaction that has made `earlier`, each with its stamp, must keep this step too.
    /// A commit of very many leaves no notes, but only a mark on each tree and whether any row moved.
    /// The first step of each kind says that much, and is the last that a rollback undoes.
    #[inline]
    pub fn adds_to(&self, earlier: &[(u32, Departure)]) -> bool {
        let kind = |step: &Departure| (step.from.0, step.to.is_some());
        let excess = earlier.get(NOTES_PER_GENERATION..).unwrap_or_default();
        excess.iter().all(|(_, step)| kind(step) != kind(self))
    }

    /// What others can see of one transaction's departures, given in the order it made them: for
    /// each key, where the row that first had it ended up, unless that is the same key.
    pub fn net(steps: Vec<Departure>) -> Vec<Departure> {
        // Deletions are their own net effect, and more steps than a generation holds are not kept.
        if steps.len() > NOTES_PER_GENERATION || steps.iter().all(|step| step.to.is_none()) {
            return steps;
        }
        let mut by_origin: FxHashMap<RowName, Departure> = FxHashMap::default();
        let mut origin_by_place: FxHashMap<RowName, RowName> = FxHashMap::default();
        for step in steps {
            let origin = match origin_by_place.remove(&step.from) {
                Some(origin) => origin,
                // The key's first row has left, so this one is the transaction's own.
                None if by_origin.contains_key(&step.from) => continue,
                None => step.from,
            };
            if let Some(place) = step.destination() {
                origin_by_place.insert(place, origin);
            }
            by_origin.insert(origin, Departure { from: origin, to: step.to });
        }
        by_origin.into_values().filter(|net| net.destination() != Some(net.from)).collect()
    }
}

/// What became of a row after some commit.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    Stayed,
    Deleted,
    Moved {
        commit: CommitNumber,
        to: Box<[u8]>,
    },
    /// Deletions have been forgotten, but no move has: it is here or nowhere.
    StayedOrDeleted,
    Unknown,
}

pub(crate) struct Departures {
    /// The last commit with a note on any of the slot's trees. Spares most checks the mutex.
    last_by_tree: [AtomicCommitNumber; TREE_SLOTS],
    notes: Mutex<Notes>,
}

#[derive(Default)]
struct Notes {
    newer: Generation,
    older: Generation,
    /// No later commit's notes are missing.
    forgotten: Horizon,
}

#[derive(Default)]
struct Generation {
    /// Each key's notes are in the order of their commits.
    by_key: FxHashMap<RowName, SmallVec<[Note; 1]>>,
    weight: usize,
    last: Horizon,
}

struct Note {
    commit: CommitNumber,
    to: Option<Box<[u8]>>,
}

/// The last commit that made a note of any kind, and the last that moved a row.
#[derive(Clone, Copy, Default)]
struct Horizon {
    any: CommitNumber,
    moves: CommitNumber,
}

impl Horizon {
    fn include(&mut self, other: Horizon) {
        self.any = self.any.max(other.any);
        self.moves = self.moves.max(other.moves);
    }
}

impl Departures {
    pub fn new() -> Self {
        Self { last_by_tree: [const { AtomicCommitNumber::new() }; _], notes: Mutex::default() }
    }

    /// Takes a commit's [`Departure::net`] departures, while it still holds their keys' locks.
    pub fn note(&self, commit: CommitNumber, departures: Vec<Departure>) {
        for run in departures.chunk_by(|left, right| left.from.0 == right.from.0) {
            self.slot(run[0].from.0).fetch_max(commit, Release);
        }
        let has_moves = departures.iter().any(|departure| departure.to.is_some());
        let horizon =
            Horizon { any: commit, moves: if has_moves { commit } else { CommitNumber::ZERO } };
        let weight: usize = departures.iter().map(Departure::weight).sum();

        // Declared before the guard, so that it is freed after the mutex is released.
        let dropped;
        let notes = &mut *self.notes.lock();
        if weight > NOTES_PER_GENERATION {
            notes.forgotten.include(horizon);
            return;
        }
        if notes.newer.weight + weight > NOTES_PER_GENERATION {
            dropped = std::mem::replace(&mut notes.older, std::mem::take(&mut notes.newer));
            notes.forgotten.include(dropped.last);
        }
        notes.newer.weight += weight;
        notes.newer.last.include(horizon);
        for Departure { from, to } in departures {
            notes.newer.by_key.entry(from).or_default().push(Note { commit, to });
        }
    }

    #[inline]
    pub fn may_have_any_after(&self, commit: CommitNumber, tree: TreeId) -> bool {
        self.slot(tree).load(Acquire) > commit
    }

    /// What first became of the row that had this key after `commit`.
    pub fn fate_after(&self, commit: CommitNumber, row: RowKey<'_>) -> Fate {
        let (name, notes) = (RowName::of(row.tree, row.key), self.notes.lock());
        if notes.forgotten.moves > commit {
            return Fate::Unknown;
        }
        let first = [&notes.older, &notes.newer].into_iter().find_map(|generation| {
            let on_key = generation.by_key.get(&name)?;
            on_key.get(on_key.partition_point(|note| note.commit <= commit))
        });
        let may_miss_deletion = notes.forgotten.any > commit;
        match first {
            None if may_miss_deletion => Fate::StayedOrDeleted,
            None => Fate::Stayed,
            Some(Note { to: None, .. }) => Fate::Deleted,
            Some(_) if may_miss_deletion => Fate::Unknown,
            Some(Note { to: Some(to), .. }) if to.is_empty() => Fate::Unknown,
            Some(Note { commit, to: Some(to) }) => Fate::Moved { commit: *commit, to: to.clone() },
        }
    }

    #[inline]
    fn slot(&self, tree: TreeId) -> &AtomicCommitNumber {
        &self.last_by_tree[tree.0 as usize % TREE_SLOTS]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn step(from: usize, to: Option<usize>) -> Departure {
        let to = to.map(usize::to_le_bytes);
        let from = from.to_le_bytes();
        Departure::new(RowKey::new(TreeId::CATALOG, &from), to.as_ref().map(|key| &key[..]))
    }

    fn fate(departures: &Departures, commit: u64, key: usize) -> Fate {
        departures
            .fate_after(CommitNumber(commit), RowKey::new(TreeId::CATALOG, &key.to_le_bytes()))
    }

    fn moved(commit: u64, to: usize) -> Fate {
        Fate::Moved { commit: CommitNumber(commit), to: to.to_le_bytes().into() }
    }

    #[test]
    fn a_forgotten_departure_is_never_denied() {
        let departures = Departures::new();
        let delete = |commit, keys: std::ops::Range<usize>| {
            departures.note(CommitNumber(commit), keys.map(|key| step(key, None)).collect());
        };
        let asked = |commit| fate(&departures, commit, 0);
        delete(1, 0..1);
        assert_eq!([asked(0), asked(1)], [Fate::Deleted, Fate::Stayed]);
        delete(2, 1..1 + NOTES_PER_GENERATION);
        assert_eq!(asked(0), Fate::Deleted);
        delete(3, 1..2);
        assert_eq!([asked(0), asked(1)], [Fate::StayedOrDeleted, Fate::Stayed]);
        delete(4, 0..1 + NOTES_PER_GENERATION);
        assert_eq!([asked(3), asked(4)], [Fate::StayedOrDeleted, Fate::Stayed]);

        departures.note(CommitNumber(5), vec![step(0, Some(1))]);
        assert_eq!([asked(3), asked(4)], [Fate::Unknown, moved(5, 1)]);
        departures.note(
            CommitNumber(6),
            (0..1 + NOTES_PER_GENERATION).map(|key| step(key, Some(0))).collect(),
        );
        assert_eq!([asked(5), asked(6)], [Fate::Unknown, Fate::Stayed]);
    }

    #[test]
    fn each_row_that_leaves_one_key_has_its_own_note() {
        let departures = Departures::new();
        departures.note(CommitNumber(1), vec![step(1, Some(2))]);
        departures.note(CommitNumber(2), vec![step(1, None)]);
        departures.note(CommitNumber(3), vec![step(1, Some(3))]);
        let fates = [0, 1, 2, 3].map(|commit| fate(&departures, commit, 1));
        assert_eq!(fates, [moved(1, 2), Fate::Deleted, moved(3, 3), Fate::Stayed]);
    }

    #[test]
    fn only_where_a_row_ends_up_is_noted() {
        let departures = Departures::new();
        let steps =
            [(2, Some(3)), (1, Some(2)), (2, Some(1)), (4, None), (4, Some(5)), (3, Some(6))];
        departures
            .note(CommitNumber(1), Departure::net(steps.map(|(from, to)| step(from, to)).into()));
        let fates = [1, 2, 3, 4].map(|key| fate(&departures, 0, key));
        assert_eq!(fates, [Fate::Stayed, moved(1, 6), Fate::Stayed, Fate::Deleted]);
    }
}
