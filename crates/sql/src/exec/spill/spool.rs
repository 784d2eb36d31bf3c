//! Rows that are kept to be read later, by any number of readers.

use std::fs::File;
use std::sync::Arc;

use ledgerline_catalog::row_format::{Rows, row_bytes};
use ledgerline_host::write_temporary;
use ledgerline_value::{Result, Value};

use super::memory::Budget;
use super::{BLOCK_BYTES, RecordReader, io_error};
use crate::Context;
use crate::exec::spill;

/// Rows in the order of their arrival: the first in memory, and the rest in a file.
pub struct Spool {
    rows: Rows,
    budget: Budget,
    file: Option<Arc<File>>,
    /// How many bytes the file has.
    written: u64,
    /// Encoded rows that follow those in the file, and have yet to be written to it.
    block: Vec<u8>,
    payload: Vec<u8>,
}

impl Spool {
    pub fn new(cx: &Context) -> Spool {
        let block = Vec::new();
        let payload = Vec::new();
        Spool {
            rows: Rows::default(),
            budget: Budget::new(cx),
            file: None,
            written: 0,
            block,
            payload,
        }
    }

    pub fn push(&mut self, row: &[Value]) -> Result<()> {
        if self.file.is_none() {
            if self.budget.admit(row_bytes(row)) {
                self.rows.push(row.iter().cloned());
                return Ok(());
            }
            self.file = Some(spill::temporary_file()?);
        }
        spill::encode_row(row, &mut self.payload)?;
        spill::append_for_file(&mut self.block, &self.payload);
        if self.block.len() >= BLOCK_BYTES { self.flush() } else { Ok(()) }
    }

    fn flush(&mut self) -> Result<()> {
        if let Some(file) = &self.file {
            ledgerline_engine::usage::count_temporary_bytes(self.block.len());
            write_temporary(file, &self.block, self.written).map_err(io_error)?;
            self.written += self.block.len() as u64;
            self.block.clear();
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<Arc<Spool>> {
        self.flush()?;
        Ok(Arc::new(self))
    }

    pub(in crate::exec) fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.file.is_none()
    }

    /// The position of a reader that has seen every row pushed so far.
    pub(in crate::exec) fn end(&self) -> Position {
        let offset = self.written + self.block.len() as u64;
        Position { in_memory: self.rows.len(), offset, records: None }
    }

    /// Like [`SpoolReader::read`], for a spool that may still grow.
    pub(in crate::exec) fn read_so_far(
        &mut self,
        at: &mut Position,
        out: &mut Rows,
        want: usize,
    ) -> Result<()> {
        self.read(at, out, want)?;
        if out.is_empty() && at.offset < self.end().offset {
            self.flush()?;
            self.read(at, out, want)?;
        }
        Ok(())
    }

    /// Adds rows from `at` on, until `out` has `want`. It does not see those that are still in
    /// `block`.
    fn read(&self, at: &mut Position, out: &mut Rows, want: usize) -> Result<()> {
        while out.has_room(want) && at.in_memory < self.rows.len() {
            out.push(self.rows.row(at.in_memory).iter().cloned());
            at.in_memory += 1;
        }
        while let Some(file) = &self.file
            && out.has_room(want)
        {
            if let Some(records) = &mut at.records
                && records.advance()?
            {
                spill::decode_row(records.payload(), out)?;
            } else if at.offset < self.written {
                at.records = Some(RecordReader::new(file.clone(), at.offset..self.written));
                at.offset = self.written;
            } else {
                break;
            }
        }
        Ok(())
    }
}

/// How far one reader has come in a spool.
#[derive(Default)]
pub(in crate::exec) struct Position {
    /// How many of the rows in memory it has read.
    in_memory: usize,
    /// The part of the file that it is reading, which ends at `offset`.
    records: Option<RecordReader>,
    /// Where in the file to go on once `records` has run out. It is always the start of a record.
    offset: u64,
}

/// Reads a finished spool.
pub struct SpoolReader {
    spool: Arc<Spool>,
    position: Position,
}

impl SpoolReader {
    pub fn new(spool: Arc<Spool>) -> SpoolReader {
        SpoolReader { spool, position: Position::default() }
    }

    /// Adds rows until `out` has `want`, or there are no more.
    pub fn read(&mut self, out: &mut Rows, want: usize) -> Result<()> {
        self.spool.read(&mut self.position, out, want)
    }
}
