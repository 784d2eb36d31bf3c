//! Where a transaction keeps the writes and row locks that have outgrown memory: sorted files on the
//! writer's own disk, merged in tiers as in a log-structured merge tree.
//!
//! Every version of a key is kept with its stamp, as in memory, so a statement's snapshot is still
//! just a stamp. A rollback to a savepoint rewrites nothing: it lowers the stamp below which each file
//! counts. Nothing here is durable, or needs to be, since a commit is in the log before it is
//! acknowledged. A file that cannot be written or read fails the statement that needs it, and no other.

mod file;
mod merged;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use file::{FileCursor, SortedFile};
pub(crate) use file::{FileWriter, Record, Value, start_of};
pub(crate) use merged::Merged;

use crate::commit::RowKey;
use crate::tree::{Direction, KeyRange};
use crate::{Client, Key, Result, TreeId};

/// So many files of one tier are merged into one of the next.
const FAN_IN: usize = 8;
/// A merge lets other tasks run, and looks for a cancel, after so many bytes.
const BYTES_BETWEEN_YIELDS: u64 = 64 << 10;

/// What a commit's files count for in the history, which an old snapshot keeps up to a bound in bytes of
/// memory. With these it keeps at most 8 GB of the writer's disk, and 512 files open.
const DISK_BYTES_PER_HISTORY_BYTE: u64 = 64;
const MIN_HISTORY_BYTES_PER_FILE: usize = 256 << 10;

/// Cheap to clone, as the files are shared and never change.
#[derive(Clone, Default)]
pub(crate) struct Spill {
    /// Oldest first. Of two versions of a key that count, the newer is never in an earlier file.
    parts: Vec<Part>,
}

#[derive(Clone)]
struct Part {
    file: Arc<SortedFile>,
    /// Records from this stamp on have been rolled back. It is above the file's lowest.
    cutoff: u32,
    /// How many merges its records have been through.
    tier: u8,
}

impl Spill {
    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    pub fn memory(&self) -> usize {
        self.parts.iter().map(|part| part.file.memory).sum()
    }

    /// Its memory, or more if its files are many or have long values, which take next to none.
    pub fn history_bytes(&self) -> usize {
        let for_disk = (self.bytes() / DISK_BYTES_PER_HISTORY_BYTE) as usize;
        self.memory().max(for_disk).max(self.parts.len() * MIN_HISTORY_BYTES_PER_FILE)
    }

    /// Bounds the bytes of the rows that it puts. A key counts once for each file that has it.
    pub fn added_bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.file.added_bytes).sum()
    }

    /// What its files take on disk.
    pub fn bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.file.bytes).sum()
    }

    /// The files that may have a record which counts, and whose stamp is at least `stamp`.
    pub fn since(&self, stamp: u32) -> Self {
        let is_late = |part: &&Part| part.file.highest_stamp >= stamp && part.cutoff > stamp;
        Self { parts: self.parts.iter().filter(is_late).cloned().collect() }
    }

    /// Counts the records in its files, with those that have been rolled back.
    pub fn records(&self) -> usize {
        self.parts.iter().map(|part| part.file.records).sum()
    }

    /// Calls `visit` for each record that counts. It lets no other task run, so they must be few.
    pub fn for_each(&self, mut visit: impl FnMut(Record<'_>)) -> Result<()> {
        let mut records = Merged::new(self)?;
        while let Some(record) = records.record() {
            visit(record);
            records.advance()?;
        }
        Ok(())
    }

    /// Drops the files that have no records of other trees than these.
    pub fn discard(&mut self, trees: &[TreeId]) {
        self.parts.retain(|part| part.file.spans.iter().any(|span| !trees.contains(&span.tree)));
    }

    /// False if it has nothing but deletes.
    pub fn has_puts(&self) -> bool {
        self.parts.iter().any(|part| part.file.has_puts)
    }

    /// Returns the trees of which it may have records. It has none of any other.
    pub fn trees(&self) -> BTreeSet<TreeId> {
        self.parts.iter().flat_map(|part| &part.file.spans).map(|span| span.tree).collect()
    }

    /// Lists at least the trees in which a spilled value is too long for a leaf.
    pub fn trees_with_externals(&self) -> impl Iterator<Item = TreeId> {
        let spans = self.parts.iter().flat_map(|part| &part.file.spans);
        spans.filter(|span| span.has_externals).map(|span| span.tree)
    }

    /// Finishes a file and adds it. The file's records must be newer than all that count here.
    pub fn add(&mut self, writer: FileWriter) -> Result<()> {
        self.add_in_tier(writer, 0)
    }

    /// Merges files for as long as a tier is full. If it fails or is dropped, no record is lost.
    pub async fn compact(&mut self, client: &Client) -> Result<()> {
        while let Some(first) = self.parts.len().checked_sub(FAN_IN)
            && self.parts[first].tier == self.parts[first + FAN_IN - 1].tier
        {
            self.merge_from(first, client).await?;
        }
        Ok(())
    }

    /// Leaves one file, in which a seek reads one block and not one for each file.
    pub async fn compact_fully(&mut self, client: &Client) -> Result<()> {
        if self.parts.len() > 1 { self.merge_from(0, client).await } else { Ok(()) }
    }

    /// Merges the files from the one at `first` on.
    async fn merge_from(&mut self, first: usize, client: &Client) -> Result<()> {
        let inputs = Self { parts: self.parts[first..].to_vec() };
        let records = inputs.records();
        let mut writer = FileWriter::like(&inputs.parts[0].file, records)?;
        let (mut merged, mut next_yield) = (Merged::new(&inputs)?, BYTES_BETWEEN_YIELDS);
        while let Some(record) = merged.record() {
            writer.push(record)?;
            merged.advance()?;
            if writer.bytes() >= next_yield {
                next_yield = writer.bytes() + BYTES_BETWEEN_YIELDS;
                client.pause().await?;
            }
        }
        self.add_in_tier(writer, inputs.parts[0].tier + 1)?;
        self.parts.drain(first..first + inputs.parts.len());
        Ok(())
    }

    fn add_in_tier(&mut self, writer: FileWriter, tier: u8) -> Result<()> {
        let file = Arc::new(writer.finish()?);
        if file.records > 0 {
            self.parts.push(Part { file, cutoff: u32::MAX, tier });
        }
        Ok(())
    }

    /// Forgets the records from `stamp` on.
    pub fn truncate(&mut self, stamp: u32) {
        self.parts.retain_mut(|part| {
            part.cutoff = part.cutoff.min(stamp);
            part.file.lowest_stamp < stamp
        });
    }

    /// Offers the key's versions with stamps below `before`, newest first, until `take` takes one.
    pub fn find<T>(
        &self,
        row: RowKey<'_>,
        before: u32,
        mut take: impl FnMut(Record<'_>) -> Option<T>,
    ) -> Result<Option<T>> {
        for Part { file, cutoff, .. } in self.parts.iter().rev() {
            if file.lowest_stamp >= before || !file.may_have(row) {
                continue;
            }
            let newest = before.min(*cutoff) - 1;
            let mut cursor = FileCursor::at(file, (row.tree, row.key, Reverse(newest)))?;
            while let Some(record) =
                cursor.record().filter(|record| record.tree == row.tree && record.key == row.key)
            {
                if let Some(taken) = take(record) {
                    return Ok(Some(taken));
                }
                cursor.advance()?;
            }
        }
        Ok(None)
    }

    /// Whether it may have a key with this hash. False is certain, and true is not.
    pub fn may_have_hash(&self, hash: u64) -> bool {
        self.parts.iter().any(|part| part.file.may_have_hash(hash))
    }

    /// Whether it may have a key in the range. False is certain, and true is not.
    pub fn may_have_any_in(&self, tree: TreeId, range: &KeyRange) -> bool {
        let mut keys = Vec::new();
        let search = self.keys((tree, u32::MAX), range, Direction::Forward, 1, &mut keys);
        search.is_err() || !keys.is_empty()
    }

    /// Appends at least the first `limit` keys in `window` that have a version below `before`, in no
    /// order. If it gives keys that have none, it still leaves no gap among the first `limit` it gives.
    pub fn keys(
        &self,
        (tree, before): (TreeId, u32),
        window: &KeyRange,
        direction: Direction,
        limit: usize,
        keys: &mut Vec<Key>,
    ) -> Result<()> {
        let mut window = window.clone();
        for Part { file, .. } in &self.parts {
            if file.lowest_stamp >= before || file.spans.iter().all(|span| span.tree != tree) {
                continue;
            }
            let found = match direction {
                Direction::Forward => first_keys(file, tree, &window, limit)?,
                Direction::Backward => last_keys(file, tree, &window, limit)?,
            };
            if let Some(last) = found.get(limit - 1) {
                *window.far_end(direction) = Included(last.clone());
            }
            keys.extend(found);
        }
        Ok(())
    }

    #[cfg(test)]
    pub fn is_shared(&self) -> bool {
        self.parts.iter().any(|part| Arc::strong_count(&part.file) > 1)
    }

    #[cfg(test)]
    pub fn lose_contents(&self) {
        self.parts.iter().for_each(|part| part.file.lose_contents());
    }
}

/// The lowest key above `key`.
pub(crate) fn successor(key: &[u8]) -> Key {
    let mut next = Key::from_slice(key);
    next.push(0);
    next
}

fn key_in(cursor: &FileCursor<'_>, tree: TreeId, window: &KeyRange) -> Option<Key> {
    let record = cursor.record().filter(|it| it.tree == tree && window.contains(it.key))?;
    Some(Key::from_slice(record.key))
}

fn first_keys(
    file: &SortedFile,
    tree: TreeId,
    window: &KeyRange,
    limit: usize,
) -> Result<Vec<Key>> {
    let start = match &window.low {
        Included(key) => key.clone(),
        Excluded(key) => successor(key),
        Unbounded => Key::new(),
    };
    let (mut cursor, mut keys) = (FileCursor::at(file, start_of(tree, &start))?, Vec::new());
    while keys.len() < limit
        && let Some(key) = key_in(&cursor, tree, window)
    {
        // A key may have millions of versions, so they are not stepped through.
        if keys.last() == Some(&key) {
            cursor.seek(start_of(tree, &successor(&key)))?;
        } else {
            keys.push(key);
            cursor.advance()?;
        }
    }
    Ok(keys)
}

fn last_keys(file: &SortedFile, tree: TreeId, window: &KeyRange, limit: usize) -> Result<Vec<Key>> {
    let (end_tree, end) = match &window.high {
        Included(key) => (tree, successor(key)),
        Excluded(key) => (tree, key.clone()),
        Unbounded => (TreeId(tree.0 + 1), Key::new()),
    };
    let (mut cursor, mut keys) = (FileCursor::at(file, start_of(end_tree, &end))?, Vec::new());
    while keys.len() < limit
        && cursor.retreat()?
        && let Some(key) = key_in(&cursor, tree, window)
    {
        if keys.last() == Some(&key) {
            cursor.seek(start_of(tree, &key))?;
        } else {
            keys.push(key);
        }
    }
    Ok(keys)
}
