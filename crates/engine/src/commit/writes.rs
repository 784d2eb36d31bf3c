//! One transaction's writes, in the order it made them. Nothing is overwritten, so a statement or a
//! savepoint is just a stamp.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;

use hashbrown::HashTable;
use ledgerline_log::page::compare_keys;
use ledgerline_log::prefetch;
use rustc_hash::FxHashMap;

use crate::spill::{FileWriter, Record, Spill, Value};
use crate::tree::{Direction, External, Hint, KeyRange, Reservation, Row};
use crate::{Client, Columns, Key, Result, TreeId};

/// Up to this many writes are searched one by one.
const UNINDEXED_WRITES: usize = 16;
/// A load may begin with this many writes out of order, such as a row that describes it.
const MAX_HEAD_WRITES: usize = 8;
/// Bounds the time for which sorting and writing one temporary file keeps a thread.
const WRITES_PER_FILE: usize = 64 << 10;
const BYTES_PER_FILE: u32 = 8 << 20;
/// The room with which a transaction starts.
const FIRST_WRITES: usize = 8;
const FIRST_BYTES: usize = 256;
const NONE: u32 = u32::MAX;

/// A key with its hash, which also names the row's lock.
#[derive(Clone, Copy)]
pub(crate) struct RowKey<'a> {
    pub tree: TreeId,
    pub key: &'a [u8],
    pub hash: u64,
}

impl<'a> RowKey<'a> {
    #[inline]
    pub fn new(tree: TreeId, key: &'a [u8]) -> Self {
        // The tree is mixed first: as a bare seed, near ids could cancel against near keys.
        let seed = xxhash_rust::xxh3::xxh3_64(&tree.0.to_le_bytes());
        Self { tree, key, hash: xxhash_rust::xxh3::xxh3_64_with_seed(key, seed) }
    }
}

pub(crate) struct Write {
    pub hash: u64,
    pub tree: TreeId,
    pub hint: Hint,
    pub stamp: u32,
    /// What may differ from the row as it was before the transaction.
    pub changed: Columns,
    /// The next write in the same bucket of the overlay.
    pub(super) next: AtomicU32,
    /// The write of this key before this one. Kept only once there is an index.
    older: u32,
    offset: u32,
    key_bytes: u32,
    /// `NONE` for a delete.
    value_bytes: u32,
}

/// One version of a row, from memory or from disk.
pub(crate) struct Version<'a> {
    pub hint: Hint,
    /// `None` for a delete.
    pub value: Option<Cow<'a, [u8]>>,
}

#[derive(Default)]
pub(crate) struct Writes {
    bytes: Vec<u8>,
    writes: Vec<Write>,
    /// Each key's newest write. Empty while there are few, or while their keys only rise, as a bulk
    /// load's do: a large index costs two waits for memory a row.
    index: HashTable<u32>,
    /// While there are many writes and no index: the keys rise after this many writes, and no key
    /// is written twice.
    head: u32,
    next_stamp: u32,
    /// Set for a group's, which are in order of tree and key. A key's deletion may precede its new value.
    pub is_sorted: bool,
    /// For trees that have been scanned: the written keys, some perhaps rolled back since, and how
    /// many writes that covers.
    ordered: FxHashMap<TreeId, (BTreeSet<Key>, usize)>,
    /// Set as the writes are about to be ordered.
    pub logged: Option<Box<LoggedValues>>,
    /// The writes that have moved to disk. It is not empty, and has nothing of the built-in trees. A
    /// key's versions there are older than those in memory.
    spilled: Option<Box<Spill>>,
}

/// Long values whose pages were logged ahead of their commit. Each is that of a key's last write.
#[derive(Default)]
pub(crate) struct LoggedValues {
    pub by_stamp: FxHashMap<u32, External>,
    pub pages: Arc<Reservation>,
}

/// The empty buffers of a small transaction.
pub(crate) struct Buffers {
    bytes: Vec<u8>,
    writes: Vec<Write>,
}

impl Buffers {
    #[inline]
    pub fn prefetch(&self) {
        prefetch::room_of(&self.writes, FIRST_WRITES);
        prefetch::room_of(&self.bytes, FIRST_BYTES);
    }
}

impl Writes {
    /// `None` unless they still have their first size. Only their contents are charged to a
    /// transaction, so it must not be given more room than it would have taken.
    pub(super) fn into_buffers(self) -> Option<Buffers> {
        let Self { mut bytes, mut writes, .. } = self;
        bytes.clear();
        writes.clear();
        let have_first_size = writes.capacity() == FIRST_WRITES && bytes.capacity() == FIRST_BYTES;
        have_first_size.then_some(Buffers { bytes, writes })
    }

    #[inline]
    pub fn has_buffers(&self) -> bool {
        self.writes.capacity() > 0
    }

    /// Takes over the buffers of an earlier transaction. There must be no writes yet.
    #[inline]
    pub fn use_buffers(&mut self, buffers: Buffers) {
        debug_assert!(!self.has_buffers());
        self.bytes = buffers.bytes;
        self.writes = buffers.writes;
    }

    /// The writes that are in memory, without those that have been spilled.
    #[inline]
    pub fn all(&self) -> &[Write] {
        &self.writes
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.writes.is_empty() && self.spilled.is_none()
    }

    #[inline]
    pub fn spilled(&self) -> Option<&Spill> {
        self.spilled.as_deref()
    }

    /// What the writes on disk take of memory.
    #[inline]
    pub fn spill_memory(&self) -> usize {
        self.spilled().map_or(0, Spill::memory)
    }

    #[inline]
    pub fn memory(&self) -> usize {
        self.bytes.len() + self.writes.len() * size_of::<Write>()
    }

    /// Prefetches the memory of the first writes.
    #[inline]
    pub fn prefetch(&self) {
        prefetch::start_of(&self.writes, 16);
        prefetch::start_of(&self.bytes, 8);
    }

    /// A stamp that is above those of all writes so far, and not above that of any later one.
    #[inline]
    pub fn stamp(&self) -> u32 {
        self.next_stamp
    }

    /// A stamp for a change that is kept elsewhere. Stamps stop at the last, and no write is accepted then.
    pub fn take_stamp(&mut self) -> u32 {
        self.next_stamp = self.next_stamp.saturating_add(1);
        self.next_stamp - 1
    }

    #[inline]
    pub fn row(&self, write: &Write) -> Row<'_> {
        let (key, rest) = self.bytes[write.offset as usize..].split_at(write.key_bytes as usize);
        let value = (write.value_bytes != NONE).then(|| &rest[..write.value_bytes as usize]);
        Row { tree: write.tree, key, value, hint: write.hint }
    }

    /// Where the write's value lies, if it was logged ahead.
    #[inline]
    pub fn logged_value(&self, write: &Write) -> Option<External> {
        self.logged.as_ref()?.by_stamp.get(&write.stamp).copied()
    }

    #[inline]
    pub fn key(&self, write: &Write) -> &[u8] {
        &self.bytes[write.offset as usize..][..write.key_bytes as usize]
    }

    #[inline]
    pub fn is_of(&self, write: &Write, row: RowKey<'_>) -> bool {
        write.hash == row.hash && write.tree == row.tree && self.key(write) == row.key
    }

    /// The key's newest write with a stamp below `before`.
    #[inline]
    pub fn find(&self, row: RowKey<'_>, before: u32) -> Result<Option<Version<'_>>> {
        let Some(write) = self.find_in_memory(row, before) else {
            return self.spilled().map_or(Ok(None), |spill| Self::find_on_disk(spill, row, before));
        };
        Ok(Some(Version { hint: write.hint, value: self.row(write).value.map(Cow::Borrowed) }))
    }

    /// That write's stamp. This spares reading a long value from disk.
    #[inline]
    pub fn stamp_of(&self, row: RowKey<'_>, before: u32) -> Result<Option<u32>> {
        match (self.find_in_memory(row, before), self.spilled()) {
            (None, Some(spill)) => spill.find(row, before, |record| Some(record.stamp)),
            (write, _) => Ok(write.map(|write| write.stamp)),
        }
    }

    /// Whether the key has a write with a stamp below `before`.
    #[inline]
    pub fn has(&self, row: RowKey<'_>, before: u32) -> Result<bool> {
        Ok(self.stamp_of(row, before)?.is_some())
    }

    /// Returns what all the writes so far may have changed in the row.
    #[inline]
    pub fn changed_in(&self, row: RowKey<'_>) -> Columns {
        match self.find_in_memory(row, u32::MAX) {
            Some(write) => write.changed,
            None if self.spilled.is_some() => Columns::ALL,
            None => Columns::NONE,
        }
    }

    /// Says that the newest write, with those of its key before it, has changed no more than this.
    #[inline]
    pub fn narrow_newest(&mut self, changed: Columns) {
        self.writes.last_mut().expect("a write has just been pushed").changed = changed;
    }

    #[cold]
    fn find_on_disk(
        spill: &Spill,
        row: RowKey<'_>,
        before: u32,
    ) -> Result<Option<Version<'static>>> {
        let read = |Record { value, .. }: Record<'_>| {
            let value = value.map(Value::read).transpose()?;
            let value = value.map(|value| Cow::Owned(value.into_owned()));
            Ok(Version { hint: Hint::default(), value })
        };
        spill.find(row, before, |record| Some(read(record)))?.transpose()
    }

    #[inline]
    pub fn find_in_memory(&self, row: RowKey<'_>, before: u32) -> Option<&Write> {
        if self.writes.len() <= UNINDEXED_WRITES {
            let mut writes = self.writes.iter().rev();
            return writes.find(|write| self.is_of(write, row) && write.stamp < before);
        }
        if self.index.is_empty() {
            return self.find_ascending(row).filter(|write| write.stamp < before);
        }
        let newest = self.index.find(row.hash, |&at| self.is_of(&self.writes[at as usize], row))?;
        let mut write = &self.writes[*newest as usize];
        while write.stamp >= before {
            write = self.writes.get(write.older as usize)?;
        }
        Some(write)
    }

    /// The lowest stamp of the key's writes that is at least `since`.
    #[inline]
    pub fn first_stamp(&self, row: RowKey<'_>, since: u32) -> Result<Option<u32>> {
        let mut first = self.first_in_memory(row, since).map(|write| write.stamp);
        if let Some(spill) = self.spilled() {
            spill.find(row, u32::MAX, |Record { stamp, .. }| {
                first = Some(stamp).filter(|&stamp| stamp >= since).or(first);
                (stamp <= since).then_some(())
            })?;
        }
        Ok(first)
    }

    #[inline]
    fn first_in_memory(&self, row: RowKey<'_>, since: u32) -> Option<&Write> {
        let is_since = |write: &&Write| write.stamp >= since;
        if self.writes.len() <= UNINDEXED_WRITES {
            return self.writes.iter().filter(is_since).find(|write| self.is_of(write, row));
        }
        let older = |write: &&Write| self.writes.get(write.older as usize);
        std::iter::successors(self.find_in_memory(row, u32::MAX), older).take_while(is_since).last()
    }

    #[inline]
    pub fn push(&mut self, row: RowKey<'_>, value: Option<&[u8]>, hint: Hint) {
        if !self.has_buffers() {
            self.writes.reserve(FIRST_WRITES);
            self.bytes.reserve(FIRST_BYTES);
        }
        self.push_sorted(row, value, hint);
        if !self.index.is_empty() {
            self.add_to_index(self.writes.len() - 1);
        } else if self.writes.len() > UNINDEXED_WRITES && !self.still_ascends() {
            (0..self.writes.len()).for_each(|at| self.add_to_index(at));
        }
    }

    /// Makes room for a group's writes, which are all added by [`Self::push_sorted`].
    pub fn for_sorted(writes: usize, bytes: usize) -> Self {
        let (writes, bytes) = (Vec::with_capacity(writes), Vec::with_capacity(bytes));
        Self { writes, bytes, is_sorted: true, ..Self::default() }
    }

    /// Adds a write that needs no index. A group's come in order, and are found only through the overlay.
    #[inline]
    pub fn push_sorted(&mut self, row: RowKey<'_>, value: Option<&[u8]>, hint: Hint) {
        self.writes.push(Write {
            hash: row.hash,
            tree: row.tree,
            hint,
            stamp: self.next_stamp,
            changed: Columns::ALL,
            next: AtomicU32::new(0),
            older: NONE,
            offset: self.bytes.len() as u32,
            key_bytes: row.key.len() as u32,
            value_bytes: value.map_or(NONE, |value| value.len() as u32),
        });
        self.next_stamp += 1;
        self.bytes.extend_from_slice(row.key);
        self.bytes.extend_from_slice(value.unwrap_or_default());
    }

    /// Gives one of a group's writes another value and hint.
    #[inline]
    pub fn replace_sorted(&mut self, at: usize, value: Option<&[u8]>, hint: Hint) {
        let (Self { writes, bytes, .. }, length) = (self, value.map(|value| value.len() as u32));
        let write = &mut writes[at];
        let key = write.offset as usize..(write.offset + write.key_bytes) as usize;
        if write.value_bytes != NONE && length <= Some(write.value_bytes) {
            let value = value.unwrap_or_default();
            bytes[key.end..][..value.len()].copy_from_slice(value);
        } else {
            write.offset = bytes.len() as u32;
            bytes.extend_from_within(key);
            bytes.extend_from_slice(value.unwrap_or_default());
        }
        (write.value_bytes, write.hint) = (length.unwrap_or(NONE), hint);
    }

    /// Forgets the writes from `stamp` on.
    pub fn truncate(&mut self, stamp: u32) {
        while let Some(write) = self.writes.pop_if(|write| write.stamp >= stamp) {
            let at = self.writes.len() as u32;
            if let Ok(mut entry) = self.index.find_entry(write.hash, |&newest| newest == at) {
                match write.older {
                    NONE => _ = entry.remove(),
                    older => *entry.get_mut() = older,
                }
            }
            self.bytes.truncate(write.offset as usize);
        }
        for (_, covered) in self.ordered.values_mut() {
            *covered = self.writes.len().min(*covered);
        }
        if let Some(spill) = &mut self.spilled {
            spill.truncate(stamp);
            self.spilled.take_if(|spill| spill.is_empty());
        }
    }

    /// Takes out the writes of one tree that are in memory. The others keep their stamps.
    pub fn extract(&mut self, tree: TreeId) -> Self {
        let (mut taken, next_stamp) = (Self::default(), self.next_stamp);
        let spilled = self.spilled.take();
        let first = self.writes.iter().position(|write| write.tree == tree);
        let all = self.take_from(first.unwrap_or(self.writes.len()));
        self.ordered.remove(&tree);
        for write in &all.writes {
            let target = if write.tree == tree { &mut taken } else { &mut *self };
            let Row { tree, key, value, hint } = all.row(write);
            target.next_stamp = write.stamp;
            target.push(RowKey { tree, key, hash: write.hash }, value, hint);
        }
        (self.next_stamp, self.spilled) = (next_stamp, spilled);
        taken
    }

    /// A copy of the writes at these rising positions, with their stamps.
    pub fn copy(&self, positions: impl IntoIterator<Item = usize>) -> Self {
        let mut copy = Self::default();
        for write in positions.into_iter().map(|at| &self.writes[at]) {
            let Row { tree, key, value, hint } = self.row(write);
            copy.next_stamp = write.stamp;
            copy.push(RowKey { tree, key, hash: write.hash }, value, hint);
        }
        copy
    }

    /// A copy of all the writes, which shares their files.
    pub fn copy_for_reading(&self) -> Self {
        let in_memory = self.copy(0..self.writes.len());
        Self { next_stamp: self.next_stamp, spilled: self.spilled.clone(), ..in_memory }
    }

    /// Takes out at least the writes from position `first` on. A table that is rewritten beside a
    /// large buffer spills often, and must not copy that buffer each time.
    fn take_from(&mut self, first: usize) -> Self {
        if first <= self.writes.len() / 2 {
            return std::mem::take(self);
        }
        let tail = self.copy(first..self.writes.len());
        self.truncate(tail.writes.first().map_or(self.next_stamp, |write| write.stamp));
        tail
    }

    /// Forgets the writes of these trees. Those in a file that has other trees' too stay.
    pub fn discard(&mut self, trees: &[TreeId]) {
        trees.iter().for_each(|&tree| drop(self.extract(tree)));
        if let Some(spill) = &mut self.spilled {
            spill.discard(trees);
            self.spilled.take_if(|spill| spill.is_empty());
        }
    }

    /// Moves all writes to disk, but for those of the trees that `stay`, which must have none there.
    /// If it fails or is dropped, nothing has changed.
    pub async fn spill(&mut self, client: &Client, stay: impl Fn(TreeId) -> bool) -> Result<()> {
        let mut spill = self.spilled().cloned().unwrap_or_default();
        let mut rest = &self.writes[..];
        while let Some(first) = rest.first() {
            let within_bytes = rest.partition_point(|it| it.offset - first.offset < BYTES_PER_FILE);
            let (writes, later) = rest.split_at(within_bytes.min(WRITES_PER_FILE));
            let mut sorted: Vec<_> = writes.iter().filter(|it| !stay(it.tree)).collect();
            sorted.sort_by(|left, right| {
                self.compare(left, right).then(right.stamp.cmp(&left.stamp))
            });
            let mut file = FileWriter::new(client.engine().host(), sorted.len())?;
            for (count, write) in sorted.into_iter().enumerate() {
                let Row { tree, key, value, hint } = self.row(write);
                file.push(Record {
                    tree,
                    key,
                    stamp: write.stamp,
                    value: value.map(Value::InMemory),
                    is_checked: hint.is_checked(),
                })?;
                if count % 1024 == 1023 {
                    client.pause().await?;
                }
            }
            spill.add(file)?;
            spill.compact(client).await?;
            rest = later;
        }
        let spilled = (!spill.is_empty()).then(|| Box::new(spill));
        *self = Self { spilled, ..self.copy_where(stay) };
        Ok(())
    }

    /// The writes in memory to some trees, with their stamps.
    fn copy_where(&self, wanted: impl Fn(TreeId) -> bool) -> Self {
        let positions = (0..self.writes.len()).filter(|&at| wanted(self.writes[at].tree));
        Self { next_stamp: self.next_stamp, ..self.copy(positions) }
    }

    /// At least the keys of `tree` in memory that were written with stamps below `before`, in order. So a
    /// statement that updates the rows that it scans does not index its own writes as it goes.
    pub fn ordered_keys(&mut self, tree: TreeId, before: u32) -> &BTreeSet<Key> {
        let (keys, covered) = self.ordered.entry(tree).or_default();
        let end = *covered + self.writes[*covered..].partition_point(|write| write.stamp < before);
        for write in self.writes[*covered..end].iter().filter(|write| write.tree == tree) {
            let key = &self.bytes[write.offset as usize..][..write.key_bytes as usize];
            keys.insert(Key::from_slice(key));
        }
        *covered = end;
        keys
    }

    /// The position of each key's last write, in order of tree and key.
    pub fn sort(&mut self) -> Vec<u32> {
        self.ordered = FxHashMap::default();
        self.last_in_order((0..self.writes.len() as u32).collect())
    }

    /// The same for some of the writes.
    pub fn last_in_order(&self, mut positions: Vec<u32>) -> Vec<u32> {
        let compare = |left: u32, right: u32| {
            self.compare(&self.writes[left as usize], &self.writes[right as usize])
        };
        // A key's last write comes first, and so is the one that stays.
        positions.sort_by(|&left, &right| compare(left, right).then(right.cmp(&left)));
        positions.dedup_by(|left, right| compare(*left, *right).is_eq());
        positions
    }

    fn find_ascending(&self, row: RowKey<'_>) -> Option<&Write> {
        let (head, rising) = self.writes.split_at(self.head as usize);
        if let Some(write) = head.iter().find(|write| self.is_of(write, row)) {
            return Some(write);
        }
        let compare = |write: &Write| {
            write.tree.cmp(&row.tree).then_with(|| compare_keys(self.key(write), row.key))
        };
        rising.last().filter(|last| compare(last).is_ge())?;
        rising.binary_search_by(compare).ok().map(|at| &rising[at])
    }

    /// Whether the invariant of `head` holds with the newest write. The first call sets `head`.
    fn still_ascends(&mut self) -> bool {
        let newest = self.writes.len() - 1;
        let rises = |at: usize| self.compare(&self.writes[at - 1], &self.writes[at]).is_lt();
        let repeats_head = |at: usize, head: usize| {
            self.writes[..head.min(at)].iter().any(|write| write.hash == self.writes[at].hash)
        };
        if newest > UNINDEXED_WRITES {
            return rises(newest) && !repeats_head(newest, self.head as usize);
        }
        let head = (1..=newest).rfind(|&at| !rises(at)).unwrap_or(0);
        let ascends = head <= MAX_HEAD_WRITES && !(1..=newest).any(|at| repeats_head(at, head));
        self.head = head as u32;
        ascends
    }

    #[inline]
    fn compare(&self, left: &Write, right: &Write) -> Ordering {
        left.tree.cmp(&right.tree).then_with(|| compare_keys(self.key(left), self.key(right)))
    }

    fn add_to_index(&mut self, at: usize) {
        let mut index = std::mem::take(&mut self.index);
        let write = &self.writes[at];
        let row = RowKey { tree: write.tree, key: self.key(write), hash: write.hash };
        let same = |&other: &u32| self.is_of(&self.writes[other as usize], row);
        let entry = index.entry(row.hash, same, |&other| self.writes[other as usize].hash);
        self.writes[at].older = std::mem::replace(entry.or_insert(NONE).into_mut(), at as u32);
        self.index = index;
    }
}

/// Appends the first `limit` keys of `window`, out of `count` keys in order.
pub(crate) fn keys_in<'k>(
    (count, key): (usize, impl Fn(usize) -> &'k [u8]),
    window: &KeyRange,
    direction: Direction,
    limit: usize,
    keys: &mut Vec<Key>,
) {
    let partition = |is_before: &dyn Fn(&[u8]) -> bool| {
        let mut low = 0;
        let mut high = count;
        while low < high {
            let middle = (low + high) / 2;
            if is_before(key(middle)) { low = middle + 1 } else { high = middle }
        }
        low
    };
    let range = partition(&|key| window.is_above(key))..partition(&|key| !window.is_below(key));
    let copy = |at| Key::from_slice(key(at));
    match direction {
        Direction::Forward => keys.extend(range.take(limit).map(copy)),
        Direction::Backward => keys.extend(range.rev().take(limit).map(copy)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stamps_do_not_wrap() {
        let mut writes = Writes { next_stamp: u32::MAX - 1, ..Writes::default() };
        let stamps = [(); 3].map(|()| writes.take_stamp());
        assert_eq!((stamps, writes.stamp()), ([u32::MAX - 1; 3], u32::MAX));
    }

    #[test]
    fn extracting_a_tree_leaves_the_other_writes_as_they_were() {
        let (own, other) = (TreeId(20), TreeId(21));
        for (before, modulus) in [(0, 7), (10, 1000), (100, 7), (100, 1000)] {
            let tree_of = |at: u32| if at >= before && at.is_multiple_of(3) { own } else { other };
            let key_of = |at: u32| (at % modulus).to_be_bytes();
            let mut writes = Writes::default();
            for at in 0..120 {
                writes.push(
                    RowKey::new(tree_of(at), &key_of(at)),
                    Some(&[at as u8]),
                    Hint::default(),
                );
            }
            let taken = writes.extract(own);
            assert_eq!((writes.stamp(), writes.all().len() + taken.all().len()), (120, 120));
            for at in 0..120 {
                let (key, holder) = (key_of(at), if tree_of(at) == own { &taken } else { &writes });
                let write = holder.find_in_memory(RowKey::new(tree_of(at), &key), at + 1).unwrap();
                assert_eq!((write.stamp, holder.row(write).value), (at, Some(&[at as u8][..])));
                assert_eq!(writes.has(RowKey::new(own, &key), u32::MAX), Ok(false));
            }
        }
    }

    #[test]
    fn a_write_is_found_whether_or_not_the_keys_went_on_rising() {
        fn row(key: &[u8; 4]) -> RowKey<'_> {
            RowKey::new(TreeId::CATALOG, key)
        }
        let sizes = [(3, 3), (16, 16), (17, 17), (100, 100), (100, 16), (100, 40)];
        let heads: [&[u32]; 6] = [&[], &[501, 7], &[7, 7], &[4], &[60], &[500]];
        for (head, (rising, kept)) in heads.into_iter().flat_map(|it| sizes.map(|size| (it, size)))
        {
            let mut writes = Writes::default();
            let numbers = head.iter().copied().chain((0..rising).map(|at| 2 * at));
            let mut keys: Vec<_> = numbers.map(u32::to_be_bytes).collect();
            keys.iter().for_each(|key| writes.push(row(key), None, Hint::default()));
            writes.truncate(kept);
            keys.truncate(kept as usize);
            for next in [500, 502, 2, 3, 502].map(u32::to_be_bytes) {
                for probe in (0..510).map(u32::to_be_bytes) {
                    let found = writes.stamp_of(row(&probe), u32::MAX).unwrap();
                    let newest = keys.iter().rposition(|key| *key == probe);
                    assert_eq!(found, newest.map(|at| writes.all()[at].stamp));
                    assert!(writes.find(row(&probe), 0).unwrap().is_none());
                }
                writes.push(row(&next), None, Hint::default());
                keys.push(next);
            }
        }
    }
}
