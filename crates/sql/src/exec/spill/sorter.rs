//! A stable external sort of records by their key bytes. Sorting, grouping, joining and index builds
//! all spill through this.
//!
//! A full buffer is sorted and written by another thread while the next one fills, so a large sort
//! never holds up the tasks that share its thread.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Weak};

use ledgerline_host::write_temporary;
use ledgerline_memory::Charge;
use ledgerline_planner::plan::SlotOrder;
use ledgerline_value::panics::spawn_pure;
use ledgerline_value::{Result, SqlError, Value, key};
use tokio::task::JoinHandle;

use super::memory::Budget;
use super::{BLOCK_BYTES, Record, RecordReader, io_error};
use crate::Context;
use crate::exec::spill;
use crate::parallel::spawn_in_background;
use crate::session::Backend;

/// Sorting more records than this takes too long to do between two yields.
const INLINE_RECORDS: usize = 4096;
/// However short memory is, a run has this much: each one costs a block of memory in the merge.
const LEAST_RUN_BYTES: usize = 4 * BLOCK_BYTES;
/// However short memory is, one merge reads runs whose blocks add up to this.
const LEAST_MERGE_BYTES: usize = 8 * BLOCK_BYTES;
/// Sorting a run takes about this many times as long as filling it with records that are ready made.
const MAX_RUNS_AT_ONCE: usize = 8;
/// How many of a key's bytes fit in its [`tag`].
const PREFIX_BYTES: usize = 12;

/// Packs a key's first 12 bytes and a 32-bit number into one integer, so that most comparisons need
/// not read the keys. The number finds the record, and breaks ties in order of arrival.
#[inline]
fn tag(key: &[u8], number: usize) -> u128 {
    let mut bytes = [0; 16];
    let length = key.len().min(PREFIX_BYTES);
    bytes[..length].copy_from_slice(&key[..length]);
    u128::from_be_bytes(bytes) | number as u128
}

#[inline]
fn number(tag: u128) -> usize {
    tag as u32 as usize
}

/// The records of one run, while they are in memory.
#[derive(Default)]
pub struct Buffer {
    bytes: Vec<u8>,
    /// One [`tag`] for each record, whose number is the record's offset in `bytes`.
    tags: Vec<u128>,
    /// Whether some key is longer than a tag's prefix, so that equal prefixes need a second sort.
    has_long_keys: bool,
    longest_record_bytes: usize,
}

impl Buffer {
    #[inline]
    fn record(bytes: &[u8], tag: u128) -> Record {
        Record::at(bytes, number(tag)).expect("a tag points at a record")
    }

    #[inline]
    fn push(&mut self, key: &[u8], payload: &[u8]) {
        self.has_long_keys |= key.len() > PREFIX_BYTES;
        self.longest_record_bytes = self.longest_record_bytes.max(key.len() + payload.len());
        self.tags.push(tag(key, self.bytes.len()));
        spill::append_record(&mut self.bytes, key, payload);
    }

    fn sort(&mut self) {
        self.tags.sort_unstable();
        if self.has_long_keys {
            let key = |tag: &u128| Buffer::record(&self.bytes, *tag).key(&self.bytes);
            for tied in self.tags.chunk_by_mut(|a, b| a >> 32 == b >> 32) {
                tied.sort_by(|a, b| key(a).cmp(key(b)));
            }
        }
    }

    fn write_sorted(mut self, file: &File, mut offset: u64) -> io::Result<Buffer> {
        self.sort();
        let mut block = Vec::with_capacity(4 * BLOCK_BYTES);
        for (at, &tag) in self.tags.iter().enumerate() {
            let start = block.len();
            block.extend_from_slice(&self.bytes[number(tag)..Buffer::record(&self.bytes, tag).end]);
            spill::append_checksum(&mut block, start);
            if block.len() >= 3 * BLOCK_BYTES || at + 1 == self.tags.len() {
                write_temporary(file, &block, offset)?;
                offset += block.len() as u64;
                block.clear();
            }
        }
        self.bytes.clear();
        self.tags.clear();
        self.longest_record_bytes = 0;
        Ok(self)
    }
}

/// Sorted records in a file.
struct SortedRun {
    part: Range<u64>,
    /// The memory that it takes to read them: a block, or the longest record.
    reader_bytes: usize,
}

pub struct Sorter {
    buffer: Buffer,
    budget: Budget,
    /// Whether the buffer must be written out as a run by the next [`Sorter::make_room`].
    full: bool,
    key: Vec<u8>,
    payload: Vec<u8>,
    /// How many of the first records will be read, if that is few enough to discard the others
    /// early.
    bound: Option<usize>,
    /// The key of the last record that was kept within `bound`. No later row with this key or a
    /// higher one can be among the first.
    cutoff: Option<Vec<u8>>,
    file: Option<Arc<File>>,
    /// The runs in `file`. The last ones may still be being written.
    runs: Vec<SortedRun>,
    writing: VecDeque<JoinHandle<io::Result<Buffer>>>,
    /// Set if several runs may be sorted at once. It is for the buffers of all but one of them.
    more_buffers: Option<Charge>,
    /// Lets a cancel end the wait for another thread's sort, which then runs on by itself.
    backend: Arc<Backend>,
}

impl Sorter {
    pub fn new(cx: &Context) -> Sorter {
        Sorter {
            buffer: Buffer::default(),
            budget: Budget::new(cx),
            full: false,
            key: Vec::new(),
            payload: Vec::new(),
            bound: None,
            cutoff: None,
            file: None,
            runs: Vec::new(),
            writing: VecDeque::new(),
            more_buffers: None,
            backend: cx.session.backend.clone(),
        }
    }

    /// Lets it sort several runs at once, at a low priority, while there is plenty of memory.
    pub fn on_several_threads(self) -> Sorter {
        Sorter { more_buffers: Some(self.backend.client.account().charge()), ..self }
    }

    /// Tells the sorter that only the first `count` records will be read, as under a `LIMIT`.
    pub fn keep_only(&mut self, count: u64) {
        self.bound =
            usize::try_from(count).ok().filter(|count| (1..INLINE_RECORDS).contains(count));
    }

    #[inline]
    pub fn push_row(&mut self, row: &[Value], keys: &[SlotOrder]) -> Result<()> {
        self.key.clear();
        for &(at, order) in keys {
            key::encode(&mut self.key, &row[at], order);
            spill::check_row_bytes(self.key.len())?;
        }
        if self.cutoff.as_ref().is_some_and(|cutoff| self.key >= *cutoff) {
            return Ok(());
        }
        spill::encode_row(row, &mut self.payload)?;
        self.buffer.push(&self.key, &self.payload);
        self.count(self.key.len() + self.payload.len());
        if let Some(bound) = self.bound
            && self.buffer.tags.len() > 2 * bound + 64
        {
            self.discard_after(bound);
        }
        Ok(())
    }

    pub fn push_bytes(&mut self, key: &[u8], payload: &[u8]) {
        self.buffer.push(key, payload);
        self.count(key.len() + payload.len());
    }

    /// Pushes all the records of a piece, and returns how many they are.
    pub async fn push_records(&mut self, cx: &mut Context, piece: &[u8]) -> Result<u64> {
        let mut count = 0;
        for (key, payload) in spill::records(piece) {
            self.push_bytes(key, payload);
            self.make_room().await?;
            count += 1;
            cx.spend(1).await?;
        }
        Ok(count)
    }

    /// Charges for a record. Each byte counts twice, because a second buffer may be being written
    /// while this one fills.
    #[inline]
    fn count(&mut self, bytes: usize) {
        self.full = !self.budget.admit(2 * (bytes + size_of::<u128>()))
            && self.buffer.bytes.len() >= LEAST_RUN_BYTES;
    }

    fn discard_after(&mut self, bound: usize) {
        let mut all = std::mem::take(&mut self.buffer);
        all.sort();
        self.budget.reset();
        for &tag in &all.tags[..bound] {
            let record = Buffer::record(&all.bytes, tag);
            self.push_bytes(record.key(&all.bytes), record.payload(&all.bytes));
        }
        self.cutoff =
            Some(Buffer::record(&all.bytes, all.tags[bound - 1]).key(&all.bytes).to_vec());
    }

    /// Starts writing the buffer out as a run, if it is full. Call it after each push.
    #[inline]
    pub async fn make_room(&mut self) -> Result<()> {
        if self.full { self.write_run().await } else { Ok(()) }
    }

    async fn write_run(&mut self) -> Result<()> {
        let bytes =
            self.writing.len() * (self.buffer.bytes.len() + size_of_val(&self.buffer.tags[..]));
        let may_add_buffer = self.writing.len() < MAX_RUNS_AT_ONCE
            && self.writing.front().is_some_and(|oldest| !oldest.is_finished())
            && self.more_buffers.as_mut().is_some_and(|memory| memory.cover_if_plenty(bytes));
        let spare = if may_add_buffer { Buffer::default() } else { self.written().await? };
        let buffer = std::mem::replace(&mut self.buffer, spare);
        let file = match &self.file {
            Some(file) => file.clone(),
            None => self.file.insert(spill::temporary_file()?).clone(),
        };
        let start = self.runs.last().map_or(0, |run| run.part.end);
        let length = buffer.bytes.len() + buffer.tags.len() * spill::CHECKSUM_BYTES;
        let reader_bytes = buffer.longest_record_bytes.max(BLOCK_BYTES);
        self.runs.push(SortedRun { part: start..start + length as u64, reader_bytes });
        ledgerline_engine::usage::count_temporary_bytes(length);
        let write = move || buffer.write_sorted(&file, start);
        self.writing.push_back(match self.more_buffers {
            Some(_) => spawn_in_background(write),
            None => spawn_pure(write),
        });
        self.budget.reset();
        self.full = false;
        Ok(())
    }

    /// Waits for the oldest run that is being written, and gives its emptied buffer.
    async fn written(&mut self) -> Result<Buffer> {
        match self.writing.pop_front() {
            Some(writing) => {
                self.backend.interruptible(writing).await?.map_err(stopped)?.map_err(io_error)
            }
            None => Ok(Buffer::default()),
        }
    }

    pub async fn finish(mut self) -> Result<Sorted> {
        let Some(mut file) = self.file.clone() else {
            let inline = self.buffer.tags.len() <= INLINE_RECORDS;
            let mut buffer = self.buffer;
            let sort = move || {
                buffer.sort();
                buffer
            };
            let buffer = if inline {
                sort()
            } else {
                self.backend.interruptible(spawn_pure(sort)).await?.map_err(stopped)?
            };
            return Ok(Sorted { order: Order::Memory { buffer, next: 0 }, _budget: self.budget });
        };
        self.write_run().await?;
        while !self.writing.is_empty() {
            self.written().await?;
        }
        (self.file, self.buffer, self.more_buffers) = Default::default();
        let mut runs = std::mem::take(&mut self.runs);
        while self.runs_to_merge(&runs)? < runs.len() {
            (file, runs) = Box::pin(self.merge_pass(file, &runs)).await?;
        }
        Ok(Sorted { order: Order::Merge(Merge::new(readers(&file, &runs))?), _budget: self.budget })
    }

    /// Takes the memory to merge as many of the first runs as it can, and says how many those are.
    fn runs_to_merge(&mut self, runs: &[SortedRun]) -> Result<usize> {
        self.budget.reset();
        let mut bytes = 0;
        for (at, run) in runs.iter().enumerate() {
            bytes += run.reader_bytes;
            if bytes <= LEAST_MERGE_BYTES {
                self.budget.require(run.reader_bytes)?;
            } else if !self.budget.stretch(run.reader_bytes) && at >= 2 {
                return Ok(at);
            }
        }
        Ok(runs.len())
    }

    /// Merges neighbouring runs into fewer, in a new file.
    async fn merge_pass(
        &mut self,
        from: Arc<File>,
        mut runs: &[SortedRun],
    ) -> Result<(Arc<File>, Vec<SortedRun>)> {
        let (file, mut merged) = (spill::temporary_file()?, Vec::<SortedRun>::new());
        while !runs.is_empty() {
            let (group, rest) = runs.split_at(self.runs_to_merge(runs)?);
            // The same records take the same part of the new file.
            let part = group[0].part.start..group[group.len() - 1].part.end;
            ledgerline_engine::usage::count_temporary_bytes((part.end - part.start) as usize);
            let (readers, to, start) = (readers(&from, group), Arc::downgrade(&file), part.start);
            let merging = spawn_pure(move || Merge::new(readers)?.write(&to, start));
            self.backend.interruptible(merging).await?.map_err(stopped)??;
            let reader_bytes = group.iter().map(|run| run.reader_bytes).fold(0, usize::max);
            merged.push(SortedRun { part, reader_bytes });
            runs = rest;
        }
        Ok((file, merged))
    }
}

fn readers(file: &Arc<File>, runs: &[SortedRun]) -> Vec<RecordReader> {
    runs.iter().map(|run| RecordReader::new(file.clone(), run.part.clone())).collect()
}

fn stopped(cause: tokio::task::JoinError) -> SqlError {
    SqlError::internal(format!("a sort was stopped: {cause}"))
}

pub struct Sorted {
    order: Order,
    _budget: Budget,
}

enum Order {
    Memory { buffer: Buffer, next: usize },
    Merge(Merge),
}

impl Sorted {
    /// The next key and payload.
    #[inline]
    pub fn next(&mut self) -> Result<Option<(&[u8], &[u8])>> {
        match &mut self.order {
            Order::Memory { buffer, next } => Ok(buffer.tags.get(*next).map(|&tag| {
                *next += 1;
                let record = Buffer::record(&buffer.bytes, tag);
                (record.key(&buffer.bytes), record.payload(&buffer.bytes))
            })),
            Order::Merge(merge) => Ok(merge.next()?.map(|run| (run.key(), run.payload()))),
        }
    }
}

struct Merge {
    runs: Vec<RecordReader>,
    /// A min-heap with the [`tag`] of each unfinished run's current key, whose number is the run's
    /// index.
    heap: Vec<u128>,
    /// Whether the top of the heap has been given out.
    started: bool,
}

impl Merge {
    fn new(mut runs: Vec<RecordReader>) -> Result<Merge> {
        let mut heap = Vec::new();
        for (at, run) in runs.iter_mut().enumerate() {
            if run.advance()? {
                heap.push(tag(run.key(), at));
            }
        }
        heap.sort_by_key(|&tag| (runs[number(tag)].key(), tag));
        Ok(Merge { runs, heap, started: false })
    }

    /// Writes all the records as one run. It gives up once nobody else has the file, as after a cancel.
    fn write(mut self, file: &Weak<File>, mut offset: u64) -> Result<()> {
        let mut block = Vec::new();
        while let Some(file) = file.upgrade() {
            while block.len() < 3 * BLOCK_BYTES
                && let Some(run) = self.next()?
            {
                let start = block.len();
                spill::append_record(&mut block, run.key(), run.payload());
                spill::append_checksum(&mut block, start);
            }
            if block.is_empty() {
                break;
            }
            write_temporary(&file, &block, offset).map_err(io_error)?;
            offset += block.len() as u64;
            block.clear();
        }
        Ok(())
    }

    #[inline]
    fn precedes(&self, a: u128, b: u128) -> bool {
        if a >> 32 != b >> 32 {
            return a < b;
        }
        let key = |tag| self.runs[number(tag)].key();
        if key(a).len() <= PREFIX_BYTES { a < b } else { (key(a), a) < (key(b), b) }
    }

    #[inline]
    fn next(&mut self) -> Result<Option<&RecordReader>> {
        if std::mem::replace(&mut self.started, true)
            && let Some(&top) = self.heap.first()
        {
            let run = &mut self.runs[number(top)];
            if run.advance()? {
                self.heap[0] = tag(run.key(), number(top));
            } else {
                self.heap.swap_remove(0);
            }
            self.sift_down();
        }
        Ok(self.heap.first().map(|&top| &self.runs[number(top)]))
    }

    #[inline]
    fn sift_down(&mut self) {
        let mut at = 0;
        while 2 * at + 1 < self.heap.len() {
            let mut child = 2 * at + 1;
            if let Some(&right) = self.heap.get(child + 1) {
                child += usize::from(self.precedes(right, self.heap[child]));
            }
            if !self.precedes(self.heap[child], self.heap[at]) {
                break;
            }
            self.heap.swap(at, child);
            at = child;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;
    use ledgerline_engine::testing::MemoryVolume;
    use ledgerline_value::state;

    use super::*;
    use crate::session::{Interrupt, Session, SharedState};

    #[test]
    fn a_cancel_does_not_wait_for_the_thread_that_sorts() {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.max_blocking_threads(1).enable_all().build().unwrap();
        let _inside = runtime.enter();
        let node = SharedState::new(MemoryVolume::new().writer(), 1);
        // No sort can start while the only thread for it waits here.
        let (_hold, held) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || held.recv());

        for spills in [false, true] {
            let session = Session::new(&node, None);
            let mut sorter = Sorter::new(&session.cx);
            (0..=INLINE_RECORDS).for_each(|key| sorter.push_bytes(&key.to_le_bytes(), &[]));
            if spills {
                sorter.write_run().now_or_never().unwrap().unwrap();
            }
            let mut sorting = pin!(sorter.finish());
            assert!(sorting.as_mut().now_or_never().is_none());
            session.backend().interrupt(Interrupt::Cancel);
            let outcome = sorting.now_or_never().expect("it went on waiting");
            assert_eq!(outcome.err().unwrap().state, state::QUERY_CANCELED);
        }
    }
}
