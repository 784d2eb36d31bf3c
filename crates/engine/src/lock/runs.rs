//! Locks on runs of rising keys, which a bulk load, or a large update or delete, holds without entries in the lock table.
//!
//! A run lists its keys in order, and holds them all in one mode that shuts other writers out.
//! It locks those keys and not
//! the gaps between them, so nobody waits who would not have waited for a lock on each row. Whoever
//! wants one of the keys first enters its lock in the table on the run's behalf, and then waits there
//! as usual. So queues, timeouts and the search for deadlocks know nothing of runs. InnoDB makes its
//! implicit locks explicit in the same way.
//!
//! Two owners never both get a key, because each announces itself before it looks for the other:
//!
//! - A run takes a key only if the table has no entry for it, and looks under the run's mutex.
//! - Anyone else takes the lock in the table, and then looks in the run, under that mutex. If the key
//!   is there the run was first, and the lock is given back.
//! - The runs of one tree cover ranges that do not overlap, so they need not look at each other.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicUsize, fence};

use ledgerline_log::page::compare_keys;
use parking_lot::{Mutex, RwLock};

use super::{HeldRow, Locks, Owner, RowLock, Wait};
use crate::spill::{FileWriter, Record, Value};
use crate::{Key, Result, TreeId};

/// Runs have this mode or a stronger one. Their ranges cannot overlap, which would not suit a shared mode.
pub(crate) const WEAKEST_RUN_LOCK: RowLock = RowLock::NoKeyUpdate;
/// What a run keeps for each key, besides the key.
const RUN_ENTRY_BYTES: usize = size_of::<Entry>();
const TREE_SLOTS: usize = 256;
/// Keys are kept in blocks, so that a growing run never copies them all while others wait for it.
const KEYS_PER_BLOCK: usize = 4096;

/// A tree in one term. Runs belong to a term, as row locks do.
pub(crate) type Keyspace = (u64, TreeId);

/// All the runs that are held.
pub(super) struct Runs {
    /// Counts the runs by their tree's id. While a tree's count is zero, a row lock in it costs
    /// nothing more.
    counts: [AtomicU32; TREE_SLOTS],
    /// Each tree's runs, by their first keys. This is locked before a run's keys, which are locked
    /// before the table.
    by_start: RwLock<BTreeMap<Keyspace, BTreeMap<Key, Arc<Run>>>>,
}

/// The rising keys of one tree that one owner holds locked, without entries in the lock table.
pub(crate) struct Run {
    owner: u32,
    space: Keyspace,
    lock: RowLock,
    /// No key of the run is lower.
    start: Key,
    keys: Mutex<Keys>,
    /// A copy of [`Keys::bytes`], which the owner reads at each write without the mutex.
    bytes: AtomicUsize,
}

impl Run {
    #[inline]
    pub fn memory(&self) -> usize {
        self.bytes.load(Relaxed)
    }
}

#[derive(Default)]
struct Keys {
    /// The keys, in rising order of both key and stamp. No block is empty.
    blocks: Vec<Block>,
    /// What the blocks hold.
    bytes: usize,
    /// A bound that is above every key of the run, and not above the start of the tree's next run.
    limit: Option<Key>,
    /// The locks that others have entered in the table for this run, by stamp and hash.
    explicit: BTreeMap<(u32, u64), HeldRow>,
}

#[derive(Clone, Default)]
struct Block {
    bytes: Vec<u8>,
    entries: Vec<Entry>,
}

#[derive(Clone, Copy)]
struct Entry {
    start: u32,
    end: u32,
    /// The stamp of the write for which the key was locked.
    stamp: u32,
}

impl Default for Runs {
    fn default() -> Self {
        Self { counts: std::array::from_fn(|_| AtomicU32::new(0)), by_start: RwLock::default() }
    }
}

impl Runs {
    #[inline]
    fn count(&self, (_, tree): Keyspace) -> &AtomicU32 {
        &self.counts[tree.0 as usize % TREE_SLOTS]
    }

    /// The only run that may have this key.
    fn covering(&self, space: Keyspace, key: &[u8]) -> Option<Arc<Run>> {
        last_starting_by(self.by_start.read().get(&space)?, key).cloned()
    }
}

impl Run {
    pub fn tree(&self) -> TreeId {
        self.space.1
    }

    pub fn start(&self) -> &[u8] {
        &self.start
    }

    pub fn len(&self) -> usize {
        self.keys.lock().blocks.iter().map(|block| block.entries.len()).sum()
    }

    /// Writes out the keys of one block. False if there is no such block.
    pub fn copy_block(&self, index: usize, file: &mut FileWriter) -> Result<bool> {
        let Some(block) = self.keys.lock().blocks.get(index).cloned() else { return Ok(false) };
        for entry in &block.entries {
            let tree = self.tree();
            let key = block.key(entry);
            let stamp = entry.stamp;
            let mode = [self.lock as u8];
            let value = Some(Value::InMemory(&mode));
            file.push(Record { tree, key, stamp, value, is_checked: false })?;
        }
        Ok(true)
    }
}

impl Locks {
    /// Starts an empty run at `start`, unless that lies among the keys of another.
    pub fn start_run(
        &self,
        owner: &Owner,
        space: Keyspace,
        start: &[u8],
        lock: RowLock,
    ) -> Option<Arc<Run>> {
        let (mut by_start, start) = (self.runs.by_start.write(), Key::from_slice(start));
        let of_tree = by_start.entry(space).or_default();
        if let Some(below) = last_starting_by(of_tree, &start) {
            let mut keys = below.keys.lock();
            if keys.last().unwrap_or(&below.start) >= &start[..] {
                return None;
            }
            keys.limit = Some(start.clone());
        }
        let limit = of_tree.range(start.clone()..).next().map(|(above, _)| above.clone());
        let keys = Mutex::new(Keys { limit, ..Keys::default() });
        let bytes = AtomicUsize::new(0);
        let run = Arc::new(Run { owner: owner.id, space, lock, start: start.clone(), keys, bytes });
        of_tree.insert(start, run.clone());
        self.runs.count(space).fetch_add(1, Release);
        fence(SeqCst);
        self.instants.outwait();
        Some(run)
    }

    /// Locks `key`, whose [`HeldRow::key`] is `hash`, as part of the run. False if it does not come
    /// next in the run's range, or if anybody holds or wants its lock.
    #[inline]
    pub fn extend_run(&self, run: &Run, key: &[u8], hash: u64, stamp: u32) -> bool {
        let mut keys = run.keys.lock();
        let rises = match keys.last() {
            Some(last) => compare_keys(key, last).is_gt(),
            None => compare_keys(key, &run.start).is_ge(),
        };
        let is_free = rises
            && keys.limit.as_ref().is_none_or(|limit| compare_keys(key, limit).is_lt())
            && !self.table.has_entry(hash)
            && !(self.may_be_spilled(run.space)
                && self.is_spilled(
                    run.owner,
                    run.space,
                    key,
                    HeldRow { key: hash, lock: run.lock },
                ));
        if is_free {
            keys.push(key, stamp);
            run.bytes.store(keys.bytes, Relaxed);
        }
        is_free
    }

    /// Releases the keys that were locked from `stamp` on.
    pub fn truncate_run(&self, run: &Run, stamp: u32) {
        let mut keys = run.keys.lock();
        let _freed_after_unlocking = keys.truncate(stamp);
        run.bytes.store(keys.bytes, Relaxed);
        for row in keys.explicit.split_off(&(stamp, 0)).into_values() {
            self.table.release(run.owner, row.request());
        }
        drop(keys);
    }

    pub fn end_run(&self, run: &Run) {
        self.truncate_run(run, 0);
        let mut by_start = self.runs.by_start.write();
        let of_tree = by_start.get_mut(&run.space).expect("a run is listed until it ends");
        of_tree.remove(&run.start);
        if of_tree.is_empty() {
            by_start.remove(&run.space);
        }
        self.runs.count(run.space).fetch_sub(1, Release);
    }

    /// Checks a row lock against the locks that the table does not know of, and must follow each
    /// grant by the table. Returns false if another owner has the key in a run or on disk. The
    /// grant is then undone, and the next request finds that owner holding the lock. An error
    /// undoes it too.
    #[inline]
    pub fn confirm_row(
        &self,
        owner: &Owner,
        space: Keyspace,
        key: &[u8],
        row: HeldRow,
        wait: Wait,
    ) -> Result<bool> {
        // With the fence in `start_run`: either this sees a run's count, or that run sees the entry.
        fence(SeqCst);
        self.instants.outwait();
        if self.may_have_run(space) && self.yield_to_run(owner, space, key, row) {
            return Ok(false);
        }
        if !self.may_be_spilled(space) {
            return Ok(true);
        }
        let is_free =
            self.reveal_spilled(owner.id, space, key, row, wait).map(|is_taken| !is_taken);
        if is_free != Ok(true) {
            self.unlock_row(owner, row);
        }
        is_free
    }

    #[inline]
    pub(super) fn may_have_run(&self, space: Keyspace) -> bool {
        self.runs.count(space).load(Acquire) > 0
    }

    /// Whether one of this owner's runs has the key, in a mode that covers `lock`.
    pub fn holds_in_run(&self, owner: &Owner, space: Keyspace, key: &[u8], lock: RowLock) -> bool {
        self.runs.count(space).load(Acquire) > 0
            && (self.runs.covering(space, key))
                .filter(|run| run.owner == owner.id && run.lock.covers(lock))
                .is_some_and(|run| run.keys.lock().find(key).is_some())
    }

    /// The owner of the run that has the key.
    pub(super) fn holder_in_run(&self, space: Keyspace, key: &[u8]) -> Option<u32> {
        if self.runs.count(space).load(Acquire) == 0 {
            return None;
        }
        let run = self.runs.covering(space, key)?;
        run.keys.lock().find(key).map(|_| run.owner)
    }

    fn yield_to_run(&self, owner: &Owner, space: Keyspace, key: &[u8], row: HeldRow) -> bool {
        let Some(run) = self.runs.covering(space, key) else { return false };
        if run.owner == owner.id || !row.lock.mode().conflicts_with(run.lock.mode().bit(false)) {
            return false;
        }
        let mut keys = run.keys.lock();
        let Some(stamp) = keys.find(key) else { return false };
        keys.explicit.insert((stamp, row.key), HeldRow { key: row.key, lock: run.lock });
        self.table.adopt(run.owner, row.key, run.lock.mode());
        self.unlock_row(owner, row);
        true
    }
}

fn last_starting_by<'a>(runs: &'a BTreeMap<Key, Arc<Run>>, key: &[u8]) -> Option<&'a Arc<Run>> {
    use std::ops::Bound::{Included, Unbounded};
    runs.range::<[u8], _>((Unbounded, Included(key))).next_back().map(|(_, run)| run)
}

impl Keys {
    #[inline]
    fn last(&self) -> Option<&[u8]> {
        let block = self.blocks.last()?;
        block.entries.last().map(|entry| block.key(entry))
    }

    #[inline]
    fn push(&mut self, key: &[u8], stamp: u32) {
        if self.blocks.last().is_none_or(|block| block.entries.len() == KEYS_PER_BLOCK) {
            self.blocks.push(Block::default());
        }
        let block = self.blocks.last_mut().expect("there is a block with room");
        let start = block.bytes.len() as u32;
        block.bytes.extend_from_slice(key);
        block.entries.push(Entry { start, end: block.bytes.len() as u32, stamp });
        self.bytes += key.len() + RUN_ENTRY_BYTES;
    }

    /// The key's stamp, if it is here.
    fn find(&self, key: &[u8]) -> Option<u32> {
        self.last().filter(|last| key <= *last)?;
        let after = self.blocks.partition_point(|block| block.key(&block.entries[0]) <= key);
        let block = &self.blocks[after.checked_sub(1)?];
        let at = block.entries.binary_search_by(|entry| block.key(entry).cmp(key)).ok()?;
        Some(block.entries[at].stamp)
    }

    /// Forgets the keys from `stamp` on, and returns the blocks that held no others.
    fn truncate(&mut self, stamp: u32) -> Vec<Block> {
        let kept = self.blocks.partition_point(|block| block.entries[0].stamp < stamp);
        let emptied = self.blocks.split_off(kept);
        self.bytes -= emptied.iter().map(Block::memory).sum::<usize>();
        if let Some(last) = self.blocks.last_mut() {
            self.bytes -= last.memory();
            let Block { bytes, entries } = last;
            entries.truncate(entries.partition_point(|entry| entry.stamp < stamp));
            bytes.truncate(entries.last().map_or(0, |entry| entry.end as usize));
            self.bytes += last.memory();
        }
        emptied
    }
}

impl Block {
    fn memory(&self) -> usize {
        self.bytes.len() + self.entries.len() * RUN_ENTRY_BYTES
    }

    #[inline]
    fn key(&self, entry: &Entry) -> &[u8] {
        &self.bytes[entry.start as usize..entry.end as usize]
    }
}
