//! A numbered list of rows of any widths in a temporary file, for the checks and triggers that a large
//! statement or transaction has queued.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use ledgerline_value::{Result, Value, row};

use super::{BLOCK_BYTES, Record, io_error};
use crate::Context;
use crate::exec::spill;

/// A queue moves to disk at this size. Keeping more of it in memory gains nothing.
const MAX_QUEUED_BYTES: usize = 1 << 20;

pub struct RowFile {
    file: Arc<File>,
    written: u64,
    /// Each block's first row and its place in the file. The rows after those are in `unwritten`.
    blocks: Vec<(usize, Range<u64>)>,
    /// How many rows the blocks have. After a truncation, the last block's later rows do not count.
    in_blocks: usize,
    unwritten: Vec<u8>,
    len: usize,
    /// The block that was read last: the numbers of its rows, its bytes, and where each row is in
    /// those.
    loaded: (Range<usize>, Vec<u8>, Vec<Record>),
    payload: Vec<u8>,
}

impl RowFile {
    /// Whether a queue that has so many bytes in memory should move them here.
    #[inline]
    pub fn is_due(cx: &Context, bytes: usize) -> bool {
        bytes > MAX_QUEUED_BYTES.min(cx.session.node.engine.spill_bytes())
    }

    /// The list in `slot`, which is made if there is none.
    pub fn get_or_create(slot: &mut Option<Box<Self>>) -> Result<&mut Self> {
        if slot.is_none() {
            let (written, blocks, in_blocks, unwritten, len, loaded, payload) = Default::default();
            let file = spill::temporary_file()?;
            let rows = Self { file, written, blocks, in_blocks, unwritten, len, loaded, payload };
            *slot = Some(Box::new(rows));
        }
        Ok(slot.as_mut().expect("it has just been made"))
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// Appends a row. If this fails, the row has not been added.
    pub fn push(&mut self, row: &[Value]) -> Result<()> {
        if self.unwritten.len() >= BLOCK_BYTES {
            self.flush()?;
        }
        spill::encode_row(row, &mut self.payload)?;
        spill::append_for_file(&mut self.unwritten, &self.payload);
        self.len += 1;
        Ok(())
    }

    /// Reads the row with this number. It is quick if rows are asked for in order, as one block is
    /// kept in memory.
    pub fn get(&mut self, index: usize) -> Result<Vec<Value>> {
        if !self.loaded.0.contains(&index) {
            self.load_block_of(index)?;
        }
        let (numbers, bytes, records) = &self.loaded;
        let mut payload = records[index - numbers.start].payload(bytes);
        let mut row = Vec::new();
        while !payload.is_empty() {
            row.push(row::decode_untyped(&mut payload)?);
        }
        Ok(row)
    }

    pub fn truncate(&mut self, len: usize) {
        if len >= self.len {
            return;
        }
        let last_kept = records_in(&self.unwritten).take(len.saturating_sub(self.in_blocks)).last();
        self.unwritten.truncate(last_kept.map_or(0, Record::next_in_file));
        self.blocks.truncate(self.blocks.partition_point(|(first, _)| *first < len));
        self.len = len;
        self.in_blocks = self.in_blocks.min(len);
        self.loaded = Default::default();
    }

    fn load_block_of(&mut self, index: usize) -> Result<()> {
        assert!(index < self.len, "there is such a row");
        if index >= self.in_blocks {
            self.flush()?;
        }
        let next = self.blocks.partition_point(|(first, _)| *first <= index);
        let (first, place) = &self.blocks[next - 1];
        let end = self.blocks.get(next).map_or(self.in_blocks, |(first, _)| *first);
        let mut bytes = vec![0; (place.end - place.start) as usize];
        self.file.read_exact_at(&mut bytes, place.start).map_err(io_error)?;
        let mut records = Vec::with_capacity(end - first);
        for _ in *first..end {
            let at = records.last().copied().map_or(0, Record::next_in_file);
            records.push(Record::checked_at(&bytes, at)?.ok_or_else(spill::damaged)?);
        }
        self.loaded = (*first..end, bytes, records);
        Ok(())
    }

    fn flush(&mut self) -> Result<()> {
        ledgerline_engine::usage::count_temporary_bytes(self.unwritten.len());
        ledgerline_host::write_temporary(&self.file, &self.unwritten, self.written)
            .map_err(io_error)?;
        let end = self.written + self.unwritten.len() as u64;
        self.blocks.push((self.in_blocks, self.written..end));
        self.written = end;
        self.in_blocks = self.len;
        self.unwritten.clear();
        Ok(())
    }
}

fn records_in(bytes: &[u8]) -> impl Iterator<Item = Record> {
    std::iter::successors(Record::at(bytes, 0), |record| Record::at(bytes, record.next_in_file()))
}

/// Writes numbers and lists of values one after another into a row, for [`Unpacker`] to read.
#[derive(Default)]
pub struct Packer(pub Vec<Value>);

impl Packer {
    pub fn number(&mut self, number: u64) {
        self.0.push(Value::Int(number as i64));
    }

    pub fn list(&mut self, values: Option<&[Value]>) {
        self.number(values.map_or(0, |values| values.len() as u64 + 1));
        self.0.extend_from_slice(values.unwrap_or_default());
    }
}

pub struct Unpacker(std::vec::IntoIter<Value>);

impl Unpacker {
    pub fn new(row: Vec<Value>) -> Self {
        Self(row.into_iter())
    }

    pub fn number(&mut self) -> Result<u64> {
        match self.0.next() {
            Some(Value::Int(number)) => Ok(number as u64),
            _ => Err(ledgerline_value::SqlError::internal("a temporary file is damaged")),
        }
    }

    pub fn list(&mut self) -> Result<Option<Vec<Value>>> {
        let length = self.number()?.checked_sub(1);
        Ok(length.map(|length| self.0.by_ref().take(length as usize).collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_row_is_an_error() {
        let mut slot = None;
        let rows = RowFile::get_or_create(&mut slot).unwrap();
        rows.push(&[Value::text("pay 1000 cents")]).unwrap();
        rows.flush().unwrap();
        rows.file.write_all_at(b"9", 9).unwrap();
        assert_eq!(rows.get(0).unwrap_err().state, ledgerline_value::state::IO_ERROR);
    }

    #[test]
    fn rows_are_found_again_across_blocks_and_truncations() {
        let mut slot = None;
        let mut model = Vec::new();
        let rows = RowFile::get_or_create(&mut slot).unwrap();
        for (round, kept) in [20_000, 39_999, 12_345, 12_345, 0, 5].into_iter().enumerate() {
            for number in 0..20_000 {
                model.push(vec![Value::Int(number * round as i64); number as usize % 4]);
                rows.push(model.last().unwrap()).unwrap();
            }
            rows.truncate(kept);
            model.truncate(kept);
            assert_eq!(rows.len(), kept);
            for (index, row) in model.iter().enumerate() {
                assert_eq!(format!("{:?}", rows.get(index).unwrap()), format!("{row:?}"));
            }
        }
    }
}
