//! Rows that are stored to be read again: CTEs, the rounds of a recursion, and `RETURNING`.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use ledgerline_value::{Result, SqlError, Value};

use super::key_table::KeyTable;
use super::memory::Budget;
use super::spill::{self, BLOCK_BYTES, RecordReader, io_error};
use super::{BATCH_ROWS, Operator, Reader, Run, RunState, Source};
use crate::expr::identical;
use crate::plan::{Node, StoredQuery};
use crate::rows::row_bytes;
use crate::{Context, Rows};

/// Rows in the order of their arrival: the first in memory, and the rest in a file.
pub struct Spool {
    rows: Rows,
    budget: Budget,
    file: Option<Arc<File>>,
    written: u64,
    block: Vec<u8>,
    payload: Vec<u8>,
}

impl Spool {
    pub fn new(cx: &Context) -> Spool {
        let (block, payload) = (Vec::new(), Vec::new());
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
        spill::encode_row(row, &mut self.payload);
        spill::append_record(&mut self.block, &[], &self.payload);
        if self.block.len() >= BLOCK_BYTES { self.flush() } else { Ok(()) }
    }

    fn flush(&mut self) -> Result<()> {
        if let Some(file) = &self.file {
            file.write_all_at(&self.block, self.written).map_err(io_error)?;
            self.written += self.block.len() as u64;
            self.block.clear();
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<Arc<Spool>> {
        self.flush()?;
        Ok(Arc::new(self))
    }

    fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.file.is_none()
    }
}

pub struct SpoolReader {
    spool: Arc<Spool>,
    next: usize,
    rest: Option<RecordReader>,
}

impl SpoolReader {
    pub fn new(spool: Arc<Spool>) -> SpoolReader {
        let rest = spool.file.clone().map(|file| RecordReader::new(file, 0..spool.written));
        SpoolReader { spool, next: 0, rest }
    }

    /// Adds rows until `out` has `want`, or there are no more.
    pub fn read(&mut self, out: &mut Rows, want: usize) -> Result<()> {
        while out.has_room(want) && self.next < self.spool.rows.len() {
            out.push(self.spool.rows.row(self.next).iter().cloned());
            self.next += 1;
        }
        while let Some(rest) = &mut self.rest
            && out.has_room(want)
            && rest.advance()?
        {
            spill::decode_row(rest.payload(), out)?;
        }
        Ok(())
    }
}

pub(super) struct Stored {
    id: usize,
    /// The outer values that the rows were made for.
    params: Vec<Value>,
    rows: Arc<Spool>,
}

impl RunState {
    pub fn store(&mut self, id: usize, params: Vec<Value>, rows: Arc<Spool>) {
        self.stored.retain(|stored| stored.id != id);
        self.stored.push(Stored { id, params, rows });
    }

    fn stored(&self, id: usize, params: &[Value]) -> Option<Arc<Spool>> {
        let same = |stored: &Stored| stored.params.iter().zip(params).all(|(a, b)| identical(a, b));
        let found = self.stored.iter().find(|stored| stored.id == id && same(stored));
        found.map(|stored| stored.rows.clone())
    }
}

fn not_stored() -> SqlError {
    SqlError::internal("a WITH query was read before it was run")
}

pub(super) struct CteRows<'p> {
    query: &'p StoredQuery,
    reader: Option<SpoolReader>,
}

impl<'p> CteRows<'p> {
    pub fn new(query: &'p StoredQuery) -> Self {
        CteRows { query, reader: None }
    }

    async fn rows(&mut self, run: &mut Run<'_>) -> Result<Arc<Spool>> {
        let StoredQuery { id, node, params, .. } = self.query;
        let params: Vec<_> = params.iter().map(|id| run.state.outer[id.0].clone()).collect();
        if let Some(rows) = run.state.stored(*id, &params) {
            return Ok(rows);
        }
        let (mut input, mut spool) =
            (Reader::open(node.as_ref().ok_or_else(not_stored)?), Spool::new(run.cx));
        while input.has_row(run, BATCH_ROWS).await? {
            spool.push(input.row())?;
            input.advance();
        }
        let rows = spool.finish()?;
        run.state.store(*id, params, rows.clone());
        Ok(rows)
    }
}

impl Operator for CteRows<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        if self.reader.is_none() {
            self.reader = Some(SpoolReader::new(self.rows(run).await?));
        }
        self.reader.as_mut().map_or(Ok(()), |reader| reader.read(out, want))?;
        run.cx.spend(out.len()).await
    }
}

pub(super) struct WorkTableRows {
    id: usize,
    reader: Option<SpoolReader>,
}

impl WorkTableRows {
    pub fn new(id: usize) -> Self {
        WorkTableRows { id, reader: None }
    }
}

impl Operator for WorkTableRows {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        if self.reader.is_none() {
            let rows = run.state.stored(self.id, &[]).ok_or_else(not_stored)?;
            self.reader = Some(SpoolReader::new(rows));
        }
        self.reader.as_mut().map_or(Ok(()), |reader| reader.read(out, want))?;
        run.cx.spend(out.len()).await
    }
}

/// Gives rows as it makes them, so that a `LIMIT` can end an endless recursion.
pub(super) struct Recursive<'p> {
    id: usize,
    repeated: &'p Node,
    round: Source<'p>,
    previous: Option<Arc<Spool>>,
    current: Option<Spool>,
    distinct: bool,
    seen: Option<(KeyTable, Budget)>,
}

impl<'p> Recursive<'p> {
    pub fn new(id: usize, first: &'p Node, repeated: &'p Node, distinct: bool) -> Self {
        let round = Source::open(first);
        Recursive { id, repeated, round, previous: None, current: None, distinct, seen: None }
    }
}

impl Operator for Recursive<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        while out.is_empty() {
            if let Some(previous) = &self.previous {
                run.state.store(self.id, Vec::new(), previous.clone());
            }
            if !self.round.pull(run, out, want).await? {
                let Some(made) = self.current.take().filter(|made| !made.is_empty()) else { break };
                self.previous = Some(made.finish()?);
                self.round = Source::open(self.repeated);
                run.cx.breathe().await?;
                continue;
            }
            let current = self.current.get_or_insert_with(|| Spool::new(run.cx));
            let mut kept = 0;
            for at in 0..out.len() {
                if self.distinct {
                    let (seen, budget) =
                        self.seen.get_or_insert_with(|| (KeyTable::default(), Budget::new(run.cx)));
                    if !seen.add(out.row(at).iter()).1 {
                        continue;
                    }
                    budget.require(row_bytes(out.row(at)) + KeyTable::ENTRY_BYTES)?;
                }
                current.push(out.row(at))?;
                out.move_row(at, kept);
                kept += 1;
            }
            out.truncate(kept);
        }
        Ok(())
    }
}
