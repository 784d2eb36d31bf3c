//! What a node keeps of its layers in memory: index pages, and the records of recent blocks.
//!
//! Images are not kept. A node is asked for a page only after a far larger cache has dropped it, so
//! it is seldom asked twice. A block of records is different: it serves up to a hundred pages, and
//! each of them needs it on top of its image.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use super::index::IndexPage;

/// Keeps reader threads from waiting for each other.
const SHARDS: usize = 16;
/// About what an entry takes beside its contents.
const ENTRY_OVERHEAD: usize = 128;
/// Index pages get this fraction of the fixed budget, and records the rest.
const INDEX_SHARE: usize = 8;
/// Index pages also get a byte for so many that the node holds, which is enough for all of them
/// unless pages pack to less than a third. With the directories that is under 1 GB for each TB.
const HELD_BYTES_PER_INDEX_BYTE: u64 = 1050;

/// A layer's file number and its offset there. No number is used twice in one boot.
pub type LayerId = (u64, u64);
/// A layer, and an offset in it.
type Key = (LayerId, u64);

pub struct Cache {
    fixed_bytes: usize,
    pub(super) index: Clock<IndexPage>,
    /// The opened section of records of a block.
    pub(super) records: Clock<[u8]>,
}

impl Cache {
    pub fn new(fixed_bytes: usize) -> Self {
        let index_bytes = fixed_bytes / INDEX_SHARE;
        let (index, records) = (Clock::new(index_bytes), Clock::new(fixed_bytes - index_bytes));
        Self { fixed_bytes, index, records }
    }

    /// Tells how many bytes of layers the node holds.
    pub fn set_held_bytes(&self, bytes: u64) {
        let growth = (bytes / HELD_BYTES_PER_INDEX_BYTE) as usize;
        self.index.capacity.store(self.fixed_bytes / INDEX_SHARE + growth, Relaxed);
    }

    /// Gives up the room of layers that have been merged away.
    pub fn keep_only(&self, live: &FxHashSet<LayerId>) {
        self.index.keep_only(live);
        self.records.keep_only(live);
    }

    /// The bytes in use for index pages, and for records.
    pub fn used_bytes(&self) -> (usize, usize) {
        (self.index.used_bytes(), self.records.used_bytes())
    }
}

/// A map of bounded size that evicts by the clock algorithm.
pub(super) struct Clock<T: ?Sized> {
    capacity: AtomicUsize,
    shards: [Mutex<Shard<T>>; SHARDS],
}

struct Shard<T: ?Sized> {
    entries: FxHashMap<Key, Entry<T>>,
    /// Every entry's key, once. The clock's hand is at the front.
    order: VecDeque<Key>,
    bytes: usize,
}

struct Entry<T: ?Sized> {
    value: Arc<T>,
    bytes: usize,
    /// It has been used since the hand last passed it.
    referenced: bool,
}

impl<T: ?Sized> Clock<T> {
    fn new(capacity: usize) -> Self {
        let shard = |_| Shard { entries: FxHashMap::default(), order: VecDeque::new(), bytes: 0 };
        Self { capacity: capacity.into(), shards: std::array::from_fn(shard).map(Mutex::new) }
    }

    fn shard(&self, key: Key) -> &Mutex<Shard<T>> {
        // The map uses the hash's lowest and highest bits.
        &self.shards[(FxBuildHasher.hash_one(key) >> 32) as usize % SHARDS]
    }

    pub fn get(&self, key: Key) -> Option<Arc<T>> {
        let mut shard = self.shard(key).lock();
        let entry = shard.entries.get_mut(&key)?;
        entry.referenced = true;
        Some(entry.value.clone())
    }

    pub fn insert(&self, key: Key, value: Arc<T>, bytes: usize) {
        let (capacity, bytes) = (self.capacity.load(Relaxed) / SHARDS, bytes + ENTRY_OVERHEAD);
        let shard = &mut *self.shard(key).lock();
        if bytes > capacity || shard.entries.contains_key(&key) {
            return;
        }
        while shard.bytes + bytes > capacity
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
        shard.bytes += bytes;
        shard.order.push_back(key);
        shard.entries.insert(key, Entry { value, bytes, referenced: false });
    }

    fn keep_only(&self, live: &FxHashSet<LayerId>) {
        for shard in &self.shards {
            let mut dead = Vec::new();
            let mut shard = shard.lock();
            let Shard { entries, order, bytes } = &mut *shard;
            order.retain(|key| {
                let is_live = live.contains(&key.0);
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
        let clock = Clock::<u64>::new(100_000);
        let (hot, live, dead) = (((1, 0), 0), (1, 0), (2, 0));
        clock.insert(hot, Arc::new(7), 500);
        for offset in 0..5000 {
            assert_eq!(clock.get(hot).as_deref(), Some(&7));
            clock.insert((dead, offset), Arc::new(offset), 500);
            assert!(clock.used_bytes() <= 100_000);
        }
        clock.keep_only(&[live].into_iter().collect());
        assert_eq!(clock.used_bytes(), 500 + ENTRY_OVERHEAD);
    }
}
