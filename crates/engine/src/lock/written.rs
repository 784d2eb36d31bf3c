//! Telling a holder that has written a row from one that has merely locked it.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;
use rustc_hash::FxHashSet;

use super::runs::Keyspace;
use super::{Locks, Owner};

/// With 4,096 bits, a transaction of 40 writes seems to have written one other row in a hundred.
const WORDS: usize = 64;
/// Bounds the rows that are known not to be written, to about a megabyte.
const MAX_EXCEPTIONS: usize = 100_000;
/// An idle owner keeps room for so many.
const MAX_IDLE_EXCEPTIONS: usize = 8;

/// A filter of the rows that an owner's transaction has written. It may have more, and never has
/// fewer. Only that transaction changes it.
pub(crate) struct Written {
    words: [AtomicU64; WORDS],
    is_used: AtomicBool,
    /// The rows that it has locked and not written since, whatever `words` say.
    exceptions: Mutex<FxHashSet<u64>>,
}

impl Default for Written {
    fn default() -> Self {
        Self {
            words: [const { AtomicU64::new(0) }; WORDS],
            is_used: AtomicBool::new(false),
            exceptions: Mutex::default(),
        }
    }
}

impl Written {
    #[inline]
    pub fn add(&self, hash: u64) {
        let (at, bit) = place(hash);
        self.words[at].store(self.words[at].load(Relaxed) | bit, Release);
        self.is_used.store(true, Relaxed);
        self.exceptions.lock().remove(&hash);
    }

    /// Makes every row seem written, for a transaction that holds its locks only for a moment.
    pub fn add_all(&self) {
        self.words.iter().for_each(|word| word.store(u64::MAX, Release));
        self.is_used.store(true, Relaxed);
    }

    /// Call for a row that the transaction has locked, and has not written.
    #[inline]
    pub fn except(&self, hash: u64) {
        let mut exceptions = self.exceptions.lock();
        if exceptions.len() < MAX_EXCEPTIONS {
            exceptions.insert(hash);
        }
    }

    /// Call once the transaction's row locks are released.
    #[inline]
    pub fn clear(&self) {
        if self.is_used.load(Relaxed) {
            self.words.iter().for_each(|word| word.store(0, Release));
            self.is_used.store(false, Relaxed);
        }
        let mut exceptions = self.exceptions.lock();
        exceptions.clear();
        exceptions.shrink_to(MAX_IDLE_EXCEPTIONS);
    }

    /// Keeps only these of the rows that it has. None of them is missing at any moment.
    pub fn retain(&self, hashes: impl Iterator<Item = u64>) {
        let mut kept = [0; WORDS];
        for hash in hashes {
            let (at, bit) = place(hash);
            kept[at] |= bit;
        }
        for (word, bits) in self.words.iter().zip(kept) {
            word.store(bits, Release);
        }
    }

    fn may_have(&self, hash: u64) -> bool {
        let (at, bit) = place(hash);
        self.words[at].load(Acquire) & bit != 0 && !self.exceptions.lock().contains(&hash)
    }
}

/// A row's word, and its bit in that.
#[inline]
fn place(hash: u64) -> (usize, u64) {
    ((hash / 64) as usize % WORDS, 1 << (hash % 64))
}

impl Locks {
    /// Whether another holder of a lock on the row may have written it. `None` if there is no other.
    pub fn may_be_written(
        &self,
        asker: &Owner,
        space: Keyspace,
        key: &[u8],
        hash: u64,
    ) -> Option<bool> {
        let (term, _) = space;
        let mut holders = self.table.other_holders(asker.id, hash ^ term);
        holders.extend(self.holder_in_run(space, key).filter(|holder| *holder != asker.id));
        holders.extend(self.holders_on_disk(asker.id, space, key, hash ^ term));
        (!holders.is_empty()).then(|| {
            let owners = self.owners.lock();
            holders.iter().any(|id| owners.get(id).is_none_or(|it| it.written.may_have(hash)))
        })
    }
}
