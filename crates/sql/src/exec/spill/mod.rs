//! Temporary files of records, each a key and a payload. The files have no names, so they are gone
//! however the process ends. In a file each record is followed by its checksum, as its bytes may reach a
//! table.

pub(super) mod memory;
pub(super) mod row_file;
pub(super) mod sorter;
pub(super) mod spool;

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use ledgerline_catalog::row_format::Rows;
use ledgerline_value::{MAX_VALUE_BYTES, Result, SqlError, Value, bail, row, state};

/// Large enough for sequential speed, and small enough that a transfer through the kernel's cache
/// holds up no other task for long.
pub const BLOCK_BYTES: usize = 64 << 10;
/// Marks a length that does not fit in its one byte, and follows in four.
const LONG: u8 = u8::MAX;
pub const CHECKSUM_BYTES: usize = 4;
/// Room for the largest value, or the largest stored row, and as much again.
const MAX_ROW_BYTES: usize = 2 * MAX_VALUE_BYTES;

pub fn temporary_file() -> Result<Arc<File>> {
    ledgerline_engine::usage::count_temporary_file();
    tempfile::tempfile().map(Arc::new).map_err(io_error)
}

pub fn io_error(cause: io::Error) -> SqlError {
    let full = cause.kind() == io::ErrorKind::StorageFull;
    let code = if full { state::DISK_FULL } else { state::IO_ERROR };
    SqlError::new(code, format!("could not use a temporary file: {cause}"))
}

/// Columns may share one large value, so a row can be far larger written out than in memory.
#[inline]
pub fn check_row_bytes(bytes: usize) -> Result<()> {
    if bytes > MAX_ROW_BYTES {
        bail!(
            PROGRAM_LIMIT_EXCEEDED,
            "a row to sort or to keep exceeds {} MB",
            MAX_ROW_BYTES >> 20
        );
    }
    Ok(())
}

#[inline]
pub fn encode_row(row: &[Value], out: &mut Vec<u8>) -> Result<()> {
    out.clear();
    for value in row {
        row::encode_untyped(out, value);
        check_row_bytes(out.len())?;
    }
    Ok(())
}

#[inline]
pub fn decode_row(mut payload: &[u8], out: &mut Rows) -> Result<()> {
    while !payload.is_empty() {
        out.push_value(row::decode_untyped(&mut payload)?);
    }
    out.end_row();
    Ok(())
}

#[inline]
pub fn append_record(out: &mut Vec<u8>, key: &[u8], payload: &[u8]) {
    for length in [key.len(), payload.len()] {
        if length < usize::from(LONG) {
            out.push(length as u8);
        } else {
            out.push(LONG);
            out.extend(u32::try_from(length).expect("a row is under 4 GiB").to_le_bytes());
        }
    }
    out.extend_from_slice(key);
    out.extend_from_slice(payload);
}

/// Ends the record that begins at `start`, in bytes that will go to a file.
#[inline]
pub fn append_checksum(out: &mut Vec<u8>, start: usize) {
    out.extend(checksum(&out[start..]));
}

/// Appends a record that has no key, with its checksum.
#[inline]
pub fn append_for_file(out: &mut Vec<u8>, payload: &[u8]) {
    let start = out.len();
    append_record(out, &[], payload);
    append_checksum(out, start);
}

#[inline]
fn checksum(record: &[u8]) -> [u8; CHECKSUM_BYTES] {
    (xxhash_rust::xxh3::xxh3_64(record) as u32).to_le_bytes()
}

pub fn damaged() -> SqlError {
    io_error(io::Error::other("it does not hold what was written to it"))
}

/// The key and the payload of each record in some bytes.
pub fn records(bytes: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> + Send {
    let records = std::iter::successors(Record::at(bytes, 0), |last| Record::at(bytes, last.end));
    records.map(|record| (record.key(bytes), record.payload(bytes)))
}

/// Where the parts of a record are in some bytes.
#[derive(Clone, Copy, Default)]
pub struct Record {
    key: usize,
    payload: usize,
    pub end: usize,
}

impl Record {
    /// `None` if its lengths are cut off. Its `end` may lie beyond the bytes.
    #[inline]
    pub fn at(bytes: &[u8], mut at: usize) -> Option<Record> {
        let mut length = || {
            at += 1;
            match *bytes.get(at - 1)? {
                LONG => {
                    at += 4;
                    Some(u32::from_le_bytes(bytes.get(at - 4..at)?.try_into().ok()?) as usize)
                }
                short => Some(usize::from(short)),
            }
        };
        let key = length()?;
        let payload = length()?;
        Some(Record { key: at, payload: at + key, end: at + key + payload })
    }

    /// For bytes from a file. `None` unless the record and its checksum are all there.
    #[inline]
    pub fn checked_at(bytes: &[u8], at: usize) -> Result<Option<Record>> {
        let Some(record) = Record::at(bytes, at) else { return Ok(None) };
        match bytes.get(record.end..record.next_in_file()) {
            Some(stored) if *stored == checksum(&bytes[at..record.end]) => Ok(Some(record)),
            None if record.end - record.key <= 2 * MAX_ROW_BYTES => Ok(None),
            _ => Err(damaged()),
        }
    }

    /// Where the record after its checksum begins.
    #[inline]
    pub fn next_in_file(self) -> usize {
        self.end + CHECKSUM_BYTES
    }

    #[inline]
    pub fn key(self, bytes: &[u8]) -> &[u8] {
        &bytes[self.key..self.payload]
    }

    #[inline]
    pub fn payload(self, bytes: &[u8]) -> &[u8] {
        &bytes[self.payload..self.end]
    }
}

/// Reads the records in one part of a file.
pub struct RecordReader {
    file: Arc<File>,
    unread: Range<u64>,
    block: Vec<u8>,
    current: Record,
    /// Where in `block` the record after `current` begins.
    next: usize,
}

impl RecordReader {
    pub fn new(file: Arc<File>, part: Range<u64>) -> RecordReader {
        RecordReader { file, unread: part, block: Vec::new(), current: Record::default(), next: 0 }
    }

    /// Moves to the next record. Returns false at the end.
    #[inline]
    pub fn advance(&mut self) -> Result<bool> {
        loop {
            match Record::checked_at(&self.block, self.next)? {
                Some(record) => {
                    (self.current, self.next) = (record, record.next_in_file());
                    return Ok(true);
                }
                None if !self.unread.is_empty() => self.read_more()?,
                None if self.next == self.block.len() => return Ok(false),
                None => return Err(damaged()),
            }
        }
    }

    fn read_more(&mut self) -> Result<()> {
        self.block.drain(..std::mem::take(&mut self.next));
        let kept = self.block.len();
        let length = (self.unread.end - self.unread.start).min(BLOCK_BYTES.max(kept) as u64);
        self.block.reserve_exact(length as usize);
        self.block.resize(kept + length as usize, 0);
        self.file.read_exact_at(&mut self.block[kept..], self.unread.start).map_err(io_error)?;
        self.unread.start += length;
        Ok(())
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        self.current.key(&self.block)
    }

    #[inline]
    pub fn payload(&self) -> &[u8] {
        self.current.payload(&self.block)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_flipped_bit_is_an_error_before_it_reaches_a_record() {
        let payloads = [vec![1; 3], Vec::new(), vec![2; 300]];
        let mut sound = Vec::new();
        for payload in &payloads {
            append_for_file(&mut sound, payload);
        }
        let file = temporary_file().unwrap();
        let count = |bytes: &[u8]| -> Result<usize> {
            file.write_all_at(bytes, 0).unwrap();
            let (mut reader, mut count) =
                (RecordReader::new(file.clone(), 0..bytes.len() as u64), 0);
            while reader.advance()? {
                assert_eq!(reader.payload(), payloads[count]);
                count += 1;
            }
            Ok(count)
        };
        assert_eq!(count(&sound).unwrap(), payloads.len());
        for bit in 0..8 * sound.len() {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(count(&bytes).unwrap_err().state, state::IO_ERROR, "bit {bit}");
        }
    }

    #[test]
    fn a_file_that_would_take_the_disks_reserve_is_reported_as_a_full_disk() {
        assert_eq!(io_error(io::ErrorKind::StorageFull.into()).state, state::DISK_FULL);
    }
}
