//! Commits that are ordered, and may not be in the pages yet.
//!
//! They lie in chunks that only grow, so readers take no lock and nothing is ever removed: a view
//! just stops listing a chunk once it is applied.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock, Weak};

use ledgerline_log::prefetch;
use ledgerline_memory::Charge;
use parking_lot::Mutex;

use super::CommitNumber;
use super::RowRead;
use super::writes::{RowKey, Write, Writes, keys_in};
use crate::changes::Recorded;
use crate::tree::{Direction, External, Hint, KeyRange, PrebuiltRun, Reservation, Staged};
use crate::{Key, Padded, Result, TreeId};

/// A commit with more writes or bytes has a chunk to itself, so that ordering it takes no longer
/// than ordering a small one.
const SMALL_COMMIT_WRITES: usize = 256;
const SMALL_COMMIT_BYTES: usize = 64 << 10;
const MIN_CHUNK_COMMITS: usize = 16;
const MAX_CHUNK_COMMITS: usize = 4096;
/// While a group's writes are linked, the buckets of so many more are prefetched.
const PUSHED_AHEAD: usize = 16;
const BUCKETS_PER_COMMIT: usize = 8;
/// Bounds the search of one chunk for a change to a busy row's columns. The next write counts as one.
const MAX_WRITES_PASSED_OVER: usize = 256;

pub(crate) struct Commit {
    pub writes: Writes,
    pub large: Option<Box<Large>>,
    pub changes_catalog: bool,
    /// Whether some value is too long for a leaf, and needs pages of its own.
    pub large_values: bool,
    /// Set for a spill: the tree that its rows are in, which no other transaction can read yet.
    pub spilled_tree: Option<TreeId>,
    /// What it adds to the change log.
    pub changes: Option<Box<Recorded>>,
    /// Set for a group of calls, which counts as small however many rows it has.
    pub group: Option<Box<Calls>>,
}

/// The transactions that a group's commit stands for.
pub(crate) struct Calls {
    count: u32,
    /// What each adds to the change log, if anything, in their order.
    changes: Vec<Recorded>,
    change_bytes: usize,
}

#[derive(Default)]
pub(crate) struct Large {
    /// The positions of the commit's writes, in order of tree and key.
    pub sorted: Vec<u32>,
    pub prebuilt_runs: Vec<PrebuiltRun>,
    pub staged: Option<Staged>,
    /// If the commit adds much, the leaves that the applier has to merge itself.
    pub leaves_that_may_split: usize,
    /// For the leaves that the applier has to merge itself, until it has.
    pub unstaged_memory: Mutex<Option<Charge>>,
}

impl Commit {
    pub fn new(writes: Writes) -> Box<Self> {
        Self::new_in(None, writes)
    }

    /// Uses the memory of `spare`, if there is one.
    pub fn new_in(spare: Option<Box<Self>>, mut writes: Writes) -> Box<Self> {
        let mut changes_catalog = false;
        let mut with_externals = BTreeSet::new();
        for write in writes.all() {
            let row = writes.row(write);
            changes_catalog |= row.tree == TreeId::CATALOG;
            if row.value.is_some_and(|value| External::is_needed(row.key, value)) {
                with_externals.insert(row.tree.key());
            }
        }
        if let Some(spill) = writes.spilled() {
            with_externals.extend(spill.trees_with_externals().map(TreeId::key));
        }
        for tree in &with_externals {
            writes.push(RowKey::new(TreeId::WITH_EXTERNALS, tree), Some(&[]), Hint::default());
        }
        let large = writes.all().len() > SMALL_COMMIT_WRITES
            || writes.memory() > SMALL_COMMIT_BYTES
            || writes.spilled().is_some();
        let large = large.then(|| Box::new(Large { sorted: writes.sort(), ..Large::default() }));
        let large_values = !with_externals.is_empty();
        let commit = Self {
            writes,
            large,
            changes_catalog,
            large_values,
            spilled_tree: None,
            changes: None,
            group: None,
        };
        let Some(mut spare) = spare else { return Box::new(commit) };
        *spare = commit;
        spare
    }

    /// For `count` calls, which write no long value and nothing of the catalog.
    pub fn of_group(writes: Writes, count: u32, changes: Vec<Recorded>) -> Box<Self> {
        let change_bytes = changes.iter().map(|call| size_of::<Recorded>() + call.changes.len());
        let descriptions = changes.iter().map(|call| call.description_bytes).max().unwrap_or(0);
        let change_bytes = change_bytes.sum::<usize>() + descriptions;
        let group = Some(Box::new(Calls { count, changes, change_bytes }));
        let (large, changes_catalog, large_values, spilled_tree, changes) = Default::default();
        Box::new(Self {
            writes,
            large,
            changes_catalog,
            large_values,
            spilled_tree,
            changes,
            group,
        })
    }

    /// How many of its clients' transactions it commits.
    #[inline]
    pub fn transactions(&self) -> usize {
        self.group.as_ref().map_or(1, |calls| calls.count as usize)
    }

    /// Whether it does more than delete.
    pub fn stores_rows(&self) -> bool {
        self.stored_rows().next().is_some()
    }

    pub(super) fn stored_rows(&self) -> impl Iterator<Item = &Write> {
        self.writes.all().iter().filter(|write| self.writes.row(write).value.is_some())
    }

    /// What each of those adds to the change log.
    #[inline]
    pub fn recordings(&self) -> &[Recorded] {
        self.group
            .as_ref()
            .map_or(self.changes.as_deref().map_or(&[], std::slice::from_ref), |calls| {
                &calls.changes
            })
    }

    /// It counts as large whatever its size, so that a stand-in takes its place in the history.
    pub fn spill(tree: TreeId, writes: Writes) -> Box<Self> {
        let mut commit = Self::new(writes);
        let Self { writes, large, .. } = &mut *commit;
        large.get_or_insert_with(|| Box::new(Large { sorted: writes.sort(), ..Large::default() }));
        commit.spilled_tree = Some(tree);
        commit
    }

    /// Gives up all that was prepared for it, and the pages that were logged ahead.
    pub fn unprepared(mut self: Box<Self>) -> Box<Self> {
        self.writes.logged = None;
        if let Some(large) = &mut self.large {
            **large = Large { sorted: std::mem::take(&mut large.sorted), ..Large::default() };
        }
        self
    }

    #[inline]
    pub fn change_bytes(&self) -> usize {
        self.changes.as_ref().map_or(0, |changes| size_of::<Recorded>() + changes.bytes())
            + self.group.as_ref().map_or(0, |calls| calls.change_bytes)
    }

    /// The pages that were logged ahead, other than those of prebuilt runs.
    pub fn reservations(&self) -> impl Iterator<Item = &Arc<Reservation>> {
        let staged = self.large.iter().flat_map(|large| &large.staged).map(|staged| &staged.pages);
        staged.chain(self.writes.logged.iter().map(|logged| &logged.pages))
    }

    #[inline]
    pub fn prefetch(&self) {
        prefetch::for_reading(&self.writes);
        prefetch::for_reading(&self.large);
        prefetch::for_reading(&self.large_values);
    }
}

pub(crate) struct Chunk {
    /// The number of the first commit.
    pub first: CommitNumber,
    commits: Box<[OnceLock<Box<Commit>>]>,
    /// The newest write's link in the low half; a filter of the chain's hashes in the high half. A
    /// link is one more than `commit << 16 | write`. No buckets if the chunk is for a large commit.
    buckets: Box<[AtomicU64]>,
    len: Padded<AtomicUsize>,
    /// Weak, so that an old snapshot does not keep all later commits alive.
    pub next: OnceLock<Weak<Chunk>>,
    /// For a spill, what takes its place in the chain of `next` and in the applier's history. Its rows
    /// would otherwise push out the commits that open transactions are still to be checked against.
    stand_in: Option<Arc<Chunk>>,
    /// Set in a stand-in, which counts as having written every key of this tree.
    whole_tree: Option<TreeId>,
}

impl Chunk {
    /// A chunk with room for about `commits`. It gets its number when it joins the order.
    pub fn for_small(commits: usize) -> Self {
        let commits = commits.next_power_of_two().clamp(MIN_CHUNK_COMMITS, MAX_CHUNK_COMMITS);
        Self::with_room(commits, commits * BUCKETS_PER_COMMIT)
    }

    pub fn for_large() -> Self {
        Self::with_room(1, 0)
    }

    /// Gives it the number of its first commit.
    pub fn join_order(mut self, first: CommitNumber) -> Arc<Self> {
        self.first = first;
        let spilled_tree = self.commits(self.len()).next().and_then(|commit| commit.spilled_tree);
        if let Some(tree) = spilled_tree {
            // One write is enough for those who ask whether anything in the tree has changed.
            let mut writes = Writes::default();
            writes.push(RowKey::new(tree, &[]), None, Hint::default());
            let stand_in = Self { first, whole_tree: Some(tree), ..Self::for_large() };
            stand_in.push(Commit::new(writes));
            self.stand_in = Some(Arc::new(stand_in));
        }
        Arc::new(self)
    }

    /// The chunk as checks for conflicts see it.
    pub fn in_history(self: &Arc<Self>) -> &Arc<Self> {
        self.stand_in.as_ref().unwrap_or(self)
    }

    pub fn set_next(&self, next: &Arc<Self>) {
        for chunk in std::iter::once(self).chain(self.stand_in.as_deref()) {
            _ = chunk.next.set(Arc::downgrade(next.in_history()));
        }
    }

    fn with_room(commits: usize, buckets: usize) -> Self {
        Self {
            first: CommitNumber::ZERO,
            commits: (0..commits).map(|_| OnceLock::new()).collect(),
            buckets: (0..buckets).map(|_| AtomicU64::new(0)).collect(),
            len: Padded::default(),
            next: OnceLock::new(),
            stand_in: None,
            whole_tree: None,
        }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.len.load(Acquire)
    }

    /// The number of its last commit so far.
    pub fn last(&self) -> CommitNumber {
        self.last_of(self.len())
    }

    /// The number of the last of its first `count` commits. With none, that is the commit before it.
    fn last_of(&self, count: usize) -> CommitNumber {
        CommitNumber(self.first.0 + count as u64 - 1)
    }

    pub fn large_commit(&self) -> Option<&Commit> {
        self.commits(self.len()).next().filter(|_| self.is_large())
    }

    /// The prebuilt runs of its commit, if that is a large one.
    pub fn prebuilt_runs(&self) -> &[PrebuiltRun] {
        let large = self.large_commit().and_then(|commit| commit.large.as_ref());
        large.map_or(&[], |large| &large.prebuilt_runs)
    }

    pub fn is_large(&self) -> bool {
        self.buckets.is_empty()
    }

    pub fn capacity(&self) -> usize {
        self.commits.len()
    }

    /// The bytes that the chunk takes, not counting its commits.
    pub fn memory(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.commits) + size_of_val(&*self.buckets)
    }

    /// Whether another small commit is welcome, given the writes that the chunk has.
    #[inline]
    pub fn has_room(&self, writes: usize) -> bool {
        self.len() < self.commits.len() && writes < self.buckets.len()
    }

    /// Appends a commit, and makes it visible to readers. The caller must hold the writer's lock on
    /// the order.
    #[inline]
    pub fn push(&self, commit: Box<Commit>) {
        let index = self.len.load(Relaxed);
        let commit = self.commits[index].get_or_init(|| commit);
        if !self.buckets.is_empty() {
            let writes = commit.writes.all();
            for (at, write) in writes.iter().enumerate() {
                if let Some(ahead) = writes.get(at + PUSHED_AHEAD) {
                    prefetch::for_writing(self.bucket(ahead.hash));
                }
                let bucket = self.bucket(write.hash);
                let old = bucket.load(Relaxed);
                write.next.store(old as u32, Relaxed);
                let link = (index << 16 | at) as u64 + 1;
                bucket.store(old >> 32 << 32 | filter_bits(write.hash) | link, Release);
            }
        }
        self.len.store(index + 1, Release);
    }

    #[inline]
    pub fn commit(&self, index: usize) -> &Commit {
        self.commits[index].get().expect("a commit is stored before it is counted or linked")
    }

    pub fn commits(&self, count: usize) -> impl Iterator<Item = &Commit> {
        (0..count).map(|index| self.commit(index))
    }

    pub(super) fn into_commits(self) -> impl Iterator<Item = Box<Commit>> {
        self.commits.into_iter().map_while(OnceLock::into_inner)
    }

    /// Prefetches the memory that `find` needs first.
    #[inline]
    pub fn prefetch(&self, hash: u64) {
        if !self.buckets.is_empty() {
            prefetch::for_reading(self.bucket(hash));
        }
    }

    /// The key's newest write in the first `count` commits, which must be at most [`Self::len`].
    #[inline]
    pub fn find(&self, row: RowKey<'_>, count: usize) -> Result<Option<Written<'_>>> {
        self.find_among(row, 0, |index| index < count)
    }

    /// The key's newest write in the commits that are whole by now. It reads their count, which every commit
    /// changes, only if it finds a write.
    #[inline]
    pub fn find_newest(&self, row: RowKey<'_>) -> Result<Option<Written<'_>>> {
        self.find_among(row, 0, |index| index < self.len())
    }

    /// The key's newest write by the commits after `after` and up to `last`, which must be whole. It reads none of
    /// the earlier commits, whose memory other cores wrote.
    #[inline]
    pub fn find_between(
        &self,
        row: RowKey<'_>,
        after: CommitNumber,
        last: CommitNumber,
    ) -> Result<Option<Written<'_>>> {
        let first = (after.0 + 1).saturating_sub(self.first.0) as usize;
        self.find_among(row, first, |index| self.first.plus(index) <= last)
    }

    /// Searches the commits from the index `first` on. [`Self::push`] links a commit's writes one by one before it
    /// counts the commit, so a chain may have part of one. `is_visible` must keep that out.
    #[inline]
    fn find_among(
        &self,
        row: RowKey<'_>,
        first: usize,
        is_visible: impl Fn(usize) -> bool,
    ) -> Result<Option<Written<'_>>> {
        if self.is_large() {
            if first > 0 || !is_visible(0) {
                return Ok(None);
            }
            if self.whole_tree == Some(row.tree) {
                return Ok(Some(Written { commit: self.first, value: None }));
            }
            let newest = self.commit(0).writes.find(row, u32::MAX)?;
            return Ok(newest.map(|newest| Written { commit: self.first, value: newest.value }));
        }
        let mut chain = self.chain_from(row.hash, first);
        let found = chain.find(|&(index, of, write)| of.is_of(write, row) && is_visible(index));
        Ok(found.map(|(index, writes, write)| Written {
            commit: self.first.plus(index),
            value: writes.row(write).value.map(Cow::Borrowed),
        }))
    }

    /// Finds a commit after `commit`, in this chunk or a later one, that has written the key. Returns
    /// `None` if some of those commits are forgotten, or cannot be read.
    pub fn write_after(
        self: &Arc<Self>,
        row: RowKey<'_>,
        commit: CommitNumber,
    ) -> Option<Option<CommitNumber>> {
        let mut chunk = self.clone();
        loop {
            // The successor is read before the length, since a chunk that has one grows no more.
            let next = chunk.next.get().map(Weak::upgrade);
            let newest = chunk.find(row, chunk.len()).ok()?.map(|written| written.commit);
            if newest > Some(commit) {
                return Some(newest);
            }
            let Some(next) = next else { return Some(None) };
            chunk = next?;
        }
    }

    /// Whether it is certain that no commit after `commit`, in this chunk or a later one, has deleted the
    /// key, even to insert it again.
    pub fn keeps_key_after(self: &Arc<Self>, row: RowKey<'_>, commit: CommitNumber) -> bool {
        let mut next = Some(Some(self.clone()));
        while let Some(link) = next {
            let Some(chunk) = link else { return false };
            // The successor is read before the length, since a chunk that has one grows no more.
            next = chunk.next.get().map(Weak::upgrade);
            if chunk.may_delete_after(row, commit) {
                return false;
            }
        }
        true
    }

    fn may_delete_after(&self, row: RowKey<'_>, commit: CommitNumber) -> bool {
        if self.is_large() {
            // Only a row that was updated throughout has some columns that are known to be unchanged.
            return self.first > commit
                && !matches!(self.find(row, self.len()), Ok(None))
                && (self.whole_tree.is_some()
                    || self.commit(0).writes.changed_in(row) == crate::Columns::ALL);
        }
        self.chain(row.hash).any(|(index, writes, write)| {
            self.first.plus(index) > commit
                && writes.is_of(write, row)
                && writes.row(write).value.is_none()
        })
    }

    /// The writes in this hash's bucket, newest first, each with its commit's index and writes.
    /// They include all that have this hash.
    #[inline]
    fn chain(&self, hash: u64) -> impl Iterator<Item = (usize, &Writes, &Write)> {
        self.chain_from(hash, 0)
    }

    /// Those of them whose commit has at least the index `first`.
    #[inline]
    fn chain_from(
        &self,
        hash: u64,
        first: usize,
    ) -> impl Iterator<Item = (usize, &Writes, &Write)> {
        let bucket = self.bucket(hash).load(Acquire);
        let bits = filter_bits(hash);
        let mut link = if bucket & bits == bits { bucket as u32 } else { 0 };
        std::iter::from_fn(move || {
            let place = link.checked_sub(1)? as usize;
            if place >> 16 < first {
                return None;
            }
            let writes = &self.commit(place >> 16).writes;
            let write = &writes.all()[place & 0xffff];
            link = write.next.load(Relaxed);
            Some((place >> 16, writes, write))
        })
    }

    /// The last commit that altered one of these reads of rows, or wrote into one of these ranges, in a
    /// row whose hash passes `counts`. Only for a chunk of small commits that grows no more.
    pub fn last_write(
        &self,
        rows: &[RowRead],
        ranges: &[(TreeId, KeyRange)],
        counts: impl Fn(u64) -> bool,
    ) -> Option<CommitNumber> {
        let in_range = |&index: &usize| {
            let writes = &self.commit(index).writes;
            writes.all().iter().any(|write| {
                let holds = |(tree, range): &(_, KeyRange)| {
                    *tree == write.tree && range.contains(writes.key(write))
                };
                ranges.iter().any(holds) && counts(write.hash)
            })
        };
        let of_ranges = if ranges.is_empty() { None } else { (0..self.len()).rfind(in_range) };
        let rows = rows.iter().filter(|row| counts(row.hash));
        let of_rows = rows.filter_map(|&row| self.last_change(row, self.last()));
        of_rows.chain(of_ranges.map(|index| self.first.plus(index))).max()
    }

    /// The last commit up to `newest` that may have altered what the read gives.
    pub fn last_change(&self, read: RowRead, newest: CommitNumber) -> Option<CommitNumber> {
        if self.is_large() {
            return (self.first <= newest).then_some(self.first);
        }
        let mut passed_over = 0;
        self.chain(read.hash).find_map(|(index, _, write)| {
            let commit = self.first.plus(index);
            if write.hash != read.hash || commit > newest {
                return None;
            }
            passed_over += 1;
            let counts = read.columns.are_altered_by(write.changed);
            (counts || passed_over > MAX_WRITES_PASSED_OVER).then_some(commit)
        })
    }

    #[inline]
    fn bucket(&self, hash: u64) -> &AtomicU64 {
        &self.buckets[hash as usize & (self.buckets.len() - 1)]
    }
}

/// A hash sets three bits, since a false match costs several reads of memory that other cores wrote.
#[inline]
fn filter_bits(hash: u64) -> u64 {
    let bit = |shift: u32| 1 << (32 + (hash >> shift) % 32);
    bit(59) | bit(54) | bit(49)
}

pub(crate) struct Written<'a> {
    pub commit: CommitNumber,
    /// `None` for a delete.
    pub value: Option<Cow<'a, [u8]>>,
}

/// The commits that one snapshot sees above its pages.
#[derive(Clone, Copy)]
pub(crate) struct Overlay<'a> {
    /// Oldest first.
    pub chunks: &'a [Arc<Chunk>],
    /// How many commits of the last chunk are in. The others are in whole.
    pub visible: usize,
}

impl<'a> Overlay<'a> {
    #[inline]
    pub fn find(self, row: RowKey<'_>) -> Result<Option<Written<'a>>> {
        self.newest_first()
            .find_map(|(chunk, count)| chunk.find(row, count).transpose())
            .transpose()
    }

    /// The number of the last commit that is in, here or in the pages.
    pub fn last_commit(self) -> CommitNumber {
        self.chunks.last().map_or(CommitNumber::ZERO, |chunk| chunk.last_of(self.visible))
    }

    /// The keys in `range` that small commits wrote, in order.
    pub fn small_keys(self, tree: TreeId, range: &KeyRange) -> Vec<Key> {
        let mut keys = Vec::new();
        for (chunk, count) in self.newest_first().filter(|(chunk, _)| !chunk.is_large()) {
            for Commit { writes, .. } in chunk.commits(count) {
                let written = writes.all().iter().filter(|write| write.tree == tree);
                let written = written.map(|write| writes.key(write));
                keys.extend(written.filter(|key| range.contains(key)).map(Key::from_slice));
            }
        }
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    /// Appends the first `limit` keys in `window` of each large commit.
    pub fn large_keys(
        self,
        tree: TreeId,
        window: &KeyRange,
        direction: Direction,
        limit: usize,
        keys: &mut Vec<Key>,
    ) -> Result<()> {
        for (chunk, count) in self.newest_first().filter(|(chunk, _)| chunk.is_large()) {
            for Commit { writes, large, .. } in chunk.commits(count) {
                if let Some(spill) = writes.spilled() {
                    spill.keys((tree, u32::MAX), window, direction, limit, keys)?;
                }
                let write = |at: u32| &writes.all()[at as usize];
                let sorted = large.as_ref().map_or(&[][..], |large| &large.sorted);
                let sorted = &sorted[sorted.partition_point(|&at| write(at).tree < tree)..];
                let count = sorted.partition_point(|&at| write(at).tree == tree);
                keys_in(
                    (count, |at| writes.key(write(sorted[at]))),
                    window,
                    direction,
                    limit,
                    keys,
                );
            }
        }
        Ok(())
    }

    #[inline]
    fn newest_first(self) -> impl Iterator<Item = (&'a Chunk, usize)> {
        let chunks = self.chunks.iter().rev().enumerate();
        chunks
            .map(move |(age, chunk)| (&**chunk, if age == 0 { self.visible } else { chunk.len() }))
    }
}
