//! What a node keeps of its layers in memory: index pages, and the records that follow pages' bases.
//!
//! Images are not kept. A node is asked for a page only after a far larger cache has dropped it, so
//! holding its image would seldom spare a read. Its later records are far smaller, and may lie in
//! every layer. They are cached in two forms:
//!
//! - By page, as a *delta*. A read makes it, each flush extends it, and no merge disturbs it. So a
//!   page that is read again costs only its image.
//! - By block, for pages that have no delta. A block of a new layer serves up to a hundred of them.

use std::collections::VecDeque;
use std::hash::{BuildHasher, Hash};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ledgerline_log::{GroupId, Lsn, PAGE_SIZE, PageId};
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use super::index::IndexPage;
use super::{Delta, Flushed};
use crate::changes::Changes;

/// Keeps reader threads from waiting for each other.
const SHARDS: usize = 16;
/// About what an entry takes beside its contents.
const ENTRY_OVERHEAD: usize = 128;
/// Index pages and blocks get these fractions of the fixed budget, and deltas the rest.
const INDEX_SHARE: usize = 16;
const BLOCK_SHARE: usize = 8;
/// A longer delta is not kept, since it would take the room of many. Its page is about to be folded.
const MAX_DELTA_BYTES: usize = 2 * PAGE_SIZE;
/// Index pages also get a byte for so many that the node holds, which is enough for all of them
/// unless pages pack to less than a third. With the directories that is under 1 GB for each TB.
const HELD_BYTES_PER_INDEX_BYTE: u64 = 1050;

/// A layer's file number and its offset there. No number is used twice in one boot.
pub type LayerId = (u64, u64);
/// A layer, and an offset in it.
type Place = (LayerId, u64);

pub struct Cache {
    fixed_bytes: usize,
    pub(super) index: Clock<Place, IndexPage>,
    /// The opened section of records of a block.
    pub(super) records: Clock<Place, [u8]>,
    deltas: Clock<PageId, Delta>,
}

impl Cache {
    pub fn new(fixed_bytes: usize) -> Self {
        let (index_bytes, block_bytes) = (fixed_bytes / INDEX_SHARE, fixed_bytes / BLOCK_SHARE);
        Self {
            fixed_bytes,
            index: Clock::new(index_bytes),
            records: Clock::new(block_bytes),
            deltas: Clock::new(fixed_bytes - index_bytes - block_bytes),
        }
    }

    pub fn delta(&self, page: PageId) -> Option<Arc<Delta>> {
        self.deltas.get(page)
    }

    pub fn keep_delta(&self, page: PageId, delta: Delta) {
        let bytes = delta.memory_bytes();
        if bytes <= MAX_DELTA_BYTES {
            self.deltas.insert(page, Arc::new(delta), bytes);
        }
    }

    /// Adds a page's records from a flush of `after < lsn <= upto` to its delta, if it has one.
    pub fn extend_delta(&self, page: PageId, (after, upto): (Lsn, Lsn), changes: &Changes) {
        if let Some(delta) = self.deltas.peek(page).filter(|it| it.is_continued_by(after, upto)) {
            self.keep_delta(page, delta.with(page, upto, changes));
        }
    }

    /// Brings up to date the deltas of the pages for which a flush had no records.
    pub fn pass_over(&self, flushed: &FxHashMap<GroupId, Flushed>) {
        self.deltas.for_each(|page, delta| {
            if let Some(flushed) = flushed.get(&delta.group()) {
                delta.pass_over(page, flushed);
            }
        });
    }

    /// Tells how many bytes of layers the node holds.
    pub fn set_held_bytes(&self, bytes: u64) {
        let growth = (bytes / HELD_BYTES_PER_INDEX_BYTE) as usize;
        self.index.capacity.store(self.fixed_bytes / INDEX_SHARE + growth, Relaxed);
    }

    /// Gives up the room of layers that have been merged away.
    pub fn keep_only(&self, live: &FxHashSet<LayerId>) {
        self.index.retain(|(layer, _)| live.contains(layer));
        self.records.retain(|(layer, _)| live.contains(layer));
    }

    /// The bytes in use for index pages, and for records.
    pub fn used_bytes(&self) -> (usize, usize) {
        (self.index.used_bytes(), self.records.used_bytes() + self.deltas.used_bytes())
    }
}

/// A map of bounded size that evicts by the clock algorithm.
pub(super) struct Clock<K, T: ?Sized> {
    capacity: AtomicUsize,
    shards: [Mutex<Shard<K, T>>; SHARDS],
}

struct Shard<K, T: ?Sized> {
    entries: FxHashMap<K, Entry<T>>,
    /// Every entry's key, once. The clock's hand is at the front.
    order: VecDeque<K>,
    bytes: usize,
}

struct Entry<T: ?Sized> {
    value: Arc<T>,
    bytes: usize,
    /// It has been used since the hand last passed it.
    referenced: bool,
}

impl<K: Copy + Eq + Hash, T: ?Sized> Clock<K, T> {
    fn new(capacity: usize) -> Self {
        let shard = |_| Shard { entries: FxHashMap::default(), order: VecDeque::new(), bytes: 0 };
        Self { capacity: capacity.into(), shards: std::array::from_fn(shard).map(Mutex::new) }
    }

    fn shard(&self, key: K) -> &Mutex<Shard<K, T>> {
        // The map uses the hash's lowest and highest bits.
        &self.shards[(FxBuildHasher.hash_one(key) >> 32) as usize % SHARDS]
    }

    pub fn get(&self, key: K) -> Option<Arc<T>> {
        let mut shard = self.shard(key).lock();
        let entry = shard.entries.get_mut(&key)?;
        entry.referenced = true;
        Some(entry.value.clone())
    }

    /// Like [`Self::get`], but does not count as a use.
    fn peek(&self, key: K) -> Option<Arc<T>> {
        Some(self.shard(key).lock().entries.get(&key)?.value.clone())
    }

    /// Visits the entries in no particular order, and without a lock, since reads wait for those.
    fn for_each(&self, mut visit: impl FnMut(K, &T)) {
        for shard in &self.shards {
            let entries: Vec<_> =
                shard.lock().entries.iter().map(|(key, it)| (*key, it.value.clone())).collect();
            for (key, value) in entries {
                visit(key, &value);
            }
        }
    }

    /// Replaces any value that the key has.
    pub fn insert(&self, key: K, value: Arc<T>, bytes: usize) {
        let (capacity, bytes) = (self.capacity.load(Relaxed) / SHARDS, bytes + ENTRY_OVERHEAD);
        if bytes > capacity {
            return;
        }
        let shard = &mut *self.shard(key).lock();
        shard.bytes += bytes;
        if let Some(entry) = shard.entries.get_mut(&key) {
            shard.bytes -= std::mem::replace(&mut entry.bytes, bytes);
            entry.value = value;
        } else {
            shard.order.push_back(key);
            shard.entries.insert(key, Entry { value, bytes, referenced: false });
        }
        while shard.bytes > capacity
            && let Some(oldest) = shard.order.pop_front()
        {
            let entry = shard.entries.get_mut(&oldest).expect("the order names only entries");
            if std::mem::take(&mut entry.referenced) {
                shard.order.push_back(oldest);
            } else {
                shard.bytes -= entry.bytes;
                shard.entries.remove(&oldest);
            }
        }
    }

    fn retain(&self, is_live: impl Fn(&K) -> bool) {
        for shard in &self.shards {
            let mut dead = Vec::new();
            let mut shard = shard.lock();
            let Shard { entries, order, bytes } = &mut *shard;
            order.retain(|key| {
                let is_live = is_live(key);
                if !is_live {
                    dead.extend(entries.remove(key).inspect(|entry| *bytes -= entry.bytes));
                }
                is_live
            });
            // Reads wait for the lock, so the memory is freed without it.
            drop(shard);
        }
    }

    fn used_bytes(&self) -> usize {
        self.shards.iter().map(|shard| shard.lock().bytes).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_stays_within_its_size_and_keeps_what_is_used() {
        let clock = Clock::<Place, u64>::new(100_000);
        let (hot, live, dead) = (((1, 0), 0), (1, 0), (2, 0));
        clock.insert(hot, Arc::new(7), 500);
        for offset in 0..5000 {
            assert_eq!(clock.get(hot).as_deref(), Some(&7));
            clock.insert((dead, offset), Arc::new(offset), 500);
            assert!(clock.used_bytes() <= 100_000);
        }
        clock.retain(|&(layer, _)| layer == live);
        assert_eq!(clock.used_bytes(), 500 + ENTRY_OVERHEAD);
    }
}
