//! Sorts records, which layers give in the order of their pages, into the order of their batches.
//!
//! A run may hold hours of log, so what outgrows memory goes to a temporary file in sorted stretches, which
//! are merged as they are read back. If that file is full too, the latest batches are let go, and the caller
//! reads their layers again later. So a full disk costs time, and never a record.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use ledgerline_host::write_temporary;
use ledgerline_log::{Lsn, Record};
use xxhash_rust::xxh3::xxh3_64;

/// The temporary file holds at most this many times the bound on memory.
pub const MOST_STRETCHES: usize = 128;
/// About what a batch takes beside its records.
const BATCH_BYTES: usize = 64;
/// In the file, a batch's records follow its LSN, their length and their checksum.
const HEADER_BYTES: usize = 24;
const WRITE_BYTES: usize = 1 << 20;

pub struct Gathering {
    in_memory: BTreeMap<Lsn, Vec<u8>>,
    /// Every record that was offered, up to this LSN, is kept.
    pub upto: Lsn,
    bytes: usize,
    most_bytes: usize,
    file: Option<File>,
    /// What is left to read of each stretch of the file.
    stretches: Vec<Range<u64>>,
    may_spill: bool,
    /// The stretches that have been begun, by the LSN of their next batch, with its length and checksum.
    next: BTreeMap<(Lsn, usize), (u64, u64)>,
    begun: usize,
}

impl Gathering {
    pub fn new(upto: Lsn, most_bytes: usize) -> Self {
        Self {
            in_memory: BTreeMap::new(),
            upto,
            bytes: 0,
            most_bytes,
            file: None,
            stretches: Vec::new(),
            may_spill: true,
            next: BTreeMap::new(),
            begun: 0,
        }
    }

    pub fn add(&mut self, lsn: Lsn, record: Record<'_>) {
        if lsn > self.upto {
            return;
        }
        let records = self.in_memory.entry(lsn).or_default();
        let before = records.len();
        record.encode(records);
        self.bytes += records.len() - before + if before == 0 { BATCH_BYTES } else { 0 };
        if self.bytes > self.most_bytes && self.may_spill {
            let outcome = self.spill().inspect_err(|error| {
                tracing::warn!("the archive's log cannot be sorted in a temporary file: {error}");
            });
            self.may_spill = outcome.is_ok() && self.stretches.len() < MOST_STRETCHES;
        }
        while self.bytes > self.most_bytes
            && self.in_memory.len() > 1
            && let Some((lsn, dropped)) = self.in_memory.pop_last()
        {
            self.bytes -= dropped.len() + BATCH_BYTES;
            self.upto = Lsn(lsn.0 - 1);
        }
    }

    fn spill(&mut self) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(tempfile::tempfile()?),
        };
        let start = self.stretches.last().map_or(0, |stretch| stretch.end);
        let (mut end, mut unwritten) = (start, Vec::new());
        for (number, (lsn, records)) in self.in_memory.iter().enumerate() {
            let header = [lsn.0, records.len() as u64, xxh3_64(records) ^ lsn.0];
            unwritten.extend(header.into_iter().flat_map(u64::to_le_bytes));
            unwritten.extend_from_slice(records);
            if unwritten.len() >= WRITE_BYTES || number + 1 == self.in_memory.len() {
                write_temporary(file, &unwritten, end)?;
                end += unwritten.len() as u64;
                unwritten.clear();
            }
        }
        self.stretches.push(start..end);
        (self.in_memory, self.bytes) = (BTreeMap::new(), 0);
        Ok(())
    }

    /// Takes the earliest batch, with all its records. Nothing may be added from then on, and nothing be
    /// taken after an error.
    pub fn take(&mut self) -> io::Result<Option<(Lsn, Vec<u8>)>> {
        while self.begun < self.stretches.len() {
            self.read_header(self.begun)?;
            self.begun += 1;
        }
        let on_file = self.next.keys().next().map(|&(lsn, _)| lsn);
        let earliest = on_file.into_iter().chain(self.in_memory.keys().next().copied()).min();
        let Some(lsn) = earliest.filter(|&lsn| lsn <= self.upto) else { return Ok(None) };
        let mut records = self.in_memory.remove(&lsn).unwrap_or_default();
        while let Some(next) = self.next.first_entry().filter(|next| next.key().0 == lsn) {
            let ((_, stretch), (length, checksum)) = next.remove_entry();
            let part = self.read(stretch, length)?;
            if xxh3_64(&part) ^ lsn.0 != checksum {
                return Err(io::ErrorKind::InvalidData.into());
            }
            records.extend_from_slice(&part);
            self.read_header(stretch)?;
        }
        Ok(Some((lsn, records)))
    }

    fn read_header(&mut self, stretch: usize) -> io::Result<()> {
        if !self.stretches[stretch].is_empty() {
            let header = self.read(stretch, HEADER_BYTES as u64)?;
            let field = |at: usize| u64::from_le_bytes(header.as_chunks().0[at]);
            self.next.insert((Lsn(field(0)), stretch), (field(1), field(2)));
        }
        Ok(())
    }

    fn read(&mut self, stretch: usize, length: u64) -> io::Result<Vec<u8>> {
        let left = &mut self.stretches[stretch];
        if length > left.end - left.start {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let mut bytes = vec![0; length as usize];
        self.file
            .as_ref()
            .expect("a stretch is in the file")
            .read_exact_at(&mut bytes, left.start)?;
        left.start += length;
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_log::{PageId, Records};

    use super::*;

    #[test]
    fn batches_come_back_whole_and_in_order_from_memory_from_the_file_and_when_both_are_full() {
        for (most_bytes, wanted) in [(1 << 20, 50..=50), (4000, 50..=50), (100, 1..=49)] {
            let mut gathering = Gathering::new(Lsn(50), most_bytes);
            for (page, lsn) in (0..40).flat_map(|page| (1..=60).map(move |lsn| (page, lsn))) {
                gathering.add(Lsn(lsn), Record { page: PageId(page), change: &[lsn as u8; 9] });
            }
            let mut last = 0;
            while let Some((lsn, records)) = gathering.take().unwrap() {
                last += 1;
                let mut records = Vec::from_iter(Records(&records).map(Result::unwrap));
                records.sort_by_key(|record| record.page);
                let change = &[last as u8; 9];
                let whole =
                    Vec::from_iter((0..40).map(|page| Record { page: PageId(page), change }));
                assert_eq!((lsn, records), (Lsn(last), whole));
            }
            assert!(wanted.contains(&last), "{last} batches with {most_bytes} bytes");
        }
    }
}
