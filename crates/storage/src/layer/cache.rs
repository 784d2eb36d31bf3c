//! What a node keeps of its layers in memory: index pages, and the records that follow pages' bases.
//!
//! Images are not kept. A node is asked for a page only after a far larger cache has dropped it, so
//! holding its image would seldom spare a read. Its later records are far smaller, and may lie in
//! every layer. They are cached in two forms:
//!
//! - By page, as a *delta*. A read makes it, each flush extends it, and no merge disturbs it. So a
//!   page that is read again costs only its image.
//! - By block, for pages that have no delta. A block of a new layer serves up to a hundred of them.
//!
//! The two share their room by how many disk reads each has spared. Leaves under random keys are read again and
//! again, and need deltas. Leaves that are read once, in order to be split, need blocks.
//!
//! The filters that answer probes (`segment/key_filter.rs`) take room that the records give up.

use std::collections::VecDeque;
use std::hash::{BuildHasher, Hash};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ledgerline_log::{GroupId, Lsn, PAGE_SIZE, PageId};
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use super::index::IndexPage;
use super::{Delta, Flushed};
use crate::layer::changes::Changes;

/// Keeps reader threads from waiting for each other.
const SHARDS: usize = 16;
/// About what an entry takes beside its contents.
const ENTRY_OVERHEAD: usize = 128;
/// Index pages get this fraction of the fixed budget, and records the rest.
const INDEX_SHARE: usize = 16;
/// Each form of records keeps this fraction of their room, so that it can show when it would be of use.
const LEAST_FORM_SHARE: usize = 8;
/// The counts of spared reads are halved whenever they add up to this.
const REMEMBERED_READS: usize = 1 << 14;
/// Filters may take so many eighths of the budget. A byte of theirs spares far more reads than one of records.
const FILTER_EIGHTHS: usize = 5;
/// A longer delta is not kept, since it would take the room of many. Its page is about to be folded.
const MAX_DELTA_BYTES: usize = 2 * PAGE_SIZE;
/// Index pages also get a byte for so many that the node holds, which is enough for all of them
/// unless pages pack to less than a third. With the directories, and what the allocator cannot fill,
/// that is under 1 GB for each TB.
const HELD_BYTES_PER_INDEX_BYTE: u64 = 1120;

/// A layer's file number and its offset there. No number is used twice in one boot.
pub type LayerId = (u64, u64);
/// A layer, and an offset in it.
type LayerOffset = (LayerId, u64);

pub struct Cache {
    fixed_bytes: usize,
    pub(super) index: Clock<LayerOffset, IndexPage>,
    /// The opened section of records of a block.
    pub(super) records: Clock<LayerOffset, [u8]>,
    deltas: Clock<PageId, Delta>,
    /// The disk reads that each [`Form`] has lately spared.
    spared: [AtomicUsize; 2],
}

/// One of the two forms in which records are cached.
#[derive(Clone, Copy)]
pub enum Form {
    Block,
    Delta,
}

impl Cache {
    pub fn new(fixed_bytes: usize) -> Self {
        let room = room_for_pages(fixed_bytes);
        Self {
            fixed_bytes,
            index: Clock::new(fixed_bytes / INDEX_SHARE),
            records: Clock::new(room / 2),
            deltas: Clock::new(room / 2),
            spared: Default::default(),
        }
    }

    /// The most that the node's key filters may take.
    pub fn room_for_filters(&self) -> usize {
        self.fixed_bytes / 8 * FILTER_EIGHTHS
    }

    pub fn room_for_blocks(&self) -> usize {
        self.records.capacity.load(Relaxed)
    }

    pub fn count_spared_read(&self, by: Form) {
        self.spared[by as usize].fetch_add(1, Relaxed);
    }

    /// Shares between blocks and deltas the room that filters leave.
    pub fn share_room(&self, filter_bytes: usize) {
        let room = room_for_pages(self.fixed_bytes).saturating_sub(filter_bytes);
        let spared = self.spared.each_ref().map(|count| count.load(Relaxed));
        if spared.iter().sum::<usize>() >= REMEMBERED_READS {
            self.spared.iter().for_each(|count| count.store(count.load(Relaxed) / 2, Relaxed));
        }
        let used = [self.records.used_bytes(), self.deltas.used_bytes()];
        let for_blocks = divide_room(room, spared, used);
        self.records.shrink_to(for_blocks);
        self.deltas.shrink_to(room - for_blocks);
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

    /// Returns the bytes in use for index pages, and for records.
    pub fn used_bytes(&self) -> (usize, usize) {
        (self.index.used_bytes(), self.records.used_bytes() + self.deltas.used_bytes())
    }
}

/// Returns what the allocator takes for so many bytes. It has four sizes between two powers of two.
pub fn allocated(bytes: usize) -> usize {
    bytes.next_multiple_of((bytes.next_power_of_two() / 8).max(1))
}

/// Returns the bytes that blocks, deltas and filters share.
fn room_for_pages(fixed_bytes: usize) -> usize {
    fixed_bytes - fixed_bytes / INDEX_SHARE
}

/// Returns the blocks' part of `room`. It is in proportion to the reads that each [`Form`] has spared, which settles
/// where a byte of either spares as many. But a form that is far from filling its part leaves the rest to the other.
fn divide_room(room: usize, spared: [usize; 2], used: [usize; 2]) -> usize {
    let [by_blocks, by_deltas] = spared.map(|count| count as f64 + 1.0);
    let earned = (room as f64 * by_blocks / (by_blocks + by_deltas)) as usize;
    let [blocks_can_use, deltas_can_use] = used.map(|bytes| bytes + bytes / 2);
    let left_by_deltas = room.saturating_sub(deltas_can_use);
    let least = room / LEAST_FORM_SHARE;
    let (low, high) = (blocks_can_use.min(left_by_deltas), blocks_can_use.max(left_by_deltas));
    earned.clamp(low, high).clamp(least, room - least)
}

/// A [`ClockMap`] of bounded size, for many threads.
pub(super) struct Clock<K, T: ?Sized> {
    capacity: AtomicUsize,
    shards: [Mutex<ClockMap<K, Arc<T>>>; SHARDS],
}

/// A map that counts its entries' bytes, and evicts by the clock algorithm.
pub struct ClockMap<K, V> {
    entries: FxHashMap<K, Entry<V>>,
    /// Every entry's key, once. The clock's hand is at the front.
    order: VecDeque<K>,
    bytes: usize,
}

struct Entry<V> {
    value: V,
    bytes: u32,
    /// This is true if the entry has been used since the clock's hand last passed it.
    referenced: bool,
    was_ever_used: bool,
}

impl<K, V> Default for ClockMap<K, V> {
    fn default() -> Self {
        Self { entries: FxHashMap::default(), order: VecDeque::new(), bytes: 0 }
    }
}

impl<K: Copy + Eq + Hash, V> ClockMap<K, V> {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn get(&mut self, key: K) -> Option<&V> {
        Some(self.get_noting_use(key)?.0)
    }

    /// Also says whether this is the entry's first use.
    #[inline]
    pub fn get_noting_use(&mut self, key: K) -> Option<(&V, bool)> {
        let entry = self.entries.get_mut(&key)?;
        entry.referenced = true;
        Some((&entry.value, !std::mem::replace(&mut entry.was_ever_used, true)))
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.order.iter()
    }

    /// Looks up an entry as [`Self::get`] does, but does not count as a use.
    #[inline]
    pub fn peek(&mut self, key: K) -> Option<&mut V> {
        Some(&mut self.entries.get_mut(&key)?.value)
    }

    /// Replaces any value that the key has.
    pub fn insert(&mut self, key: K, value: V, bytes: usize) {
        let bytes = u32::try_from(bytes).unwrap_or(u32::MAX);
        self.bytes += bytes as usize;
        if let Some(entry) = self.entries.get_mut(&key) {
            self.bytes -= std::mem::replace(&mut entry.bytes, bytes) as usize;
            entry.value = value;
        } else {
            self.order.push_back(key);
            self.entries
                .insert(key, Entry { value, bytes, referenced: false, was_ever_used: false });
        }
    }

    /// Drops the entries that have not been used since they were added.
    pub fn drop_unused(&mut self) {
        for (_, entry) in self.entries.extract_if(|_, entry| !entry.was_ever_used) {
            self.bytes -= entry.bytes as usize;
        }
        self.order.retain(|key| self.entries.contains_key(key));
    }

    pub fn evict_down_to(&mut self, capacity: usize) {
        while self.bytes > capacity
            && let Some(oldest) = self.order.pop_front()
        {
            let entry = self.entries.get_mut(&oldest).expect("the order names only entries");
            if std::mem::take(&mut entry.referenced) {
                self.order.push_back(oldest);
            } else {
                self.bytes -= entry.bytes as usize;
                self.entries.remove(&oldest);
            }
        }
    }
}

impl<K: Copy + Eq + Hash, T: ?Sized> Clock<K, T> {
    fn new(capacity: usize) -> Self {
        Self { capacity: capacity.into(), shards: Default::default() }
    }

    fn shard(&self, key: K) -> &Mutex<ClockMap<K, Arc<T>>> {
        // The map uses the hash's lowest and highest bits.
        &self.shards[(FxBuildHasher.hash_one(key) >> 32) as usize % SHARDS]
    }

    pub fn get(&self, key: K) -> Option<Arc<T>> {
        self.shard(key).lock().get(key).cloned()
    }

    /// Looks up an entry as [`Self::get`] does, but does not count as a use.
    fn peek(&self, key: K) -> Option<Arc<T>> {
        self.shard(key).lock().peek(key).cloned()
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
        let capacity = self.capacity.load(Relaxed) / SHARDS;
        let bytes = allocated(bytes) + ENTRY_OVERHEAD;
        if bytes > capacity {
            return;
        }
        let shard = &mut *self.shard(key).lock();
        shard.insert(key, value, bytes);
        shard.evict_down_to(capacity);
    }

    fn shrink_to(&self, capacity: usize) {
        self.capacity.store(capacity, Relaxed);
        self.shards.iter().for_each(|shard| shard.lock().evict_down_to(capacity / SHARDS));
    }

    fn retain(&self, is_live: impl Fn(&K) -> bool) {
        for shard in &self.shards {
            let mut dead = Vec::new();
            let mut shard = shard.lock();
            let ClockMap { entries, order, bytes } = &mut *shard;
            order.retain(|key| {
                let is_live = is_live(key);
                if !is_live {
                    dead.extend(
                        entries.remove(key).inspect(|entry| *bytes -= entry.bytes as usize),
                    );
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
    fn room_goes_to_the_form_that_spares_reads_and_can_use_it() {
        assert_eq!(divide_room(800, [9999, 0], [400, 400]), 600);
        assert_eq!(divide_room(800, [9999, 0], [600, 200]), 700);
        assert_eq!(divide_room(800, [0, 9999], [200, 600]), 100);
        assert_eq!(divide_room(800, [299, 499], [400, 400]), 300);
        assert_eq!(divide_room(800, [0, 9999], [600, 100]), 650);
    }

    #[test]
    fn the_cache_stays_within_its_size_and_keeps_what_is_used() {
        let clock = Clock::<LayerOffset, u64>::new(100_000);
        let hot = ((1, 0), 0);
        let live = (1, 0);
        let dead = (2, 0);
        clock.insert(hot, Arc::new(7), 500);
        for offset in 0..5000 {
            assert_eq!(clock.get(hot).as_deref(), Some(&7));
            clock.insert((dead, offset), Arc::new(offset), 500);
            assert!(clock.used_bytes() <= 100_000);
        }
        clock.retain(|&(layer, _)| layer == live);
        assert_eq!(clock.used_bytes(), allocated(500) + ENTRY_OVERHEAD);
    }
}
