//! Recursive queries. The rows of each round are stored, and are the next round's work table.

use std::sync::Arc;

use ledgerline_catalog::row_format::{Rows, row_bytes};
use ledgerline_planner::plan::PlanNode;
use ledgerline_value::{Result, SqlError};

use super::key_table::KeyTable;
use super::spill::memory::Budget;
use super::{Operator, Run, RunState, Source, Spool, SpoolReader};

impl RunState {
    fn store(&mut self, id: usize, rows: Arc<Spool>) {
        self.stored.retain(|(other, _)| *other != id);
        self.stored.push((id, rows));
    }

    fn stored(&self, id: usize) -> Result<Arc<Spool>> {
        match self.stored.iter().find(|(other, _)| *other == id) {
            Some((_, rows)) => Ok(rows.clone()),
            None => Err(SqlError::internal("a work table was read before its first round")),
        }
    }
}

/// A recursive query's mention of itself, which reads the rows of the previous round.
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
        let reader = match &mut self.reader {
            Some(reader) => reader,
            None => self.reader.insert(SpoolReader::new(run.state.stored(self.id)?)),
        };
        reader.read(out, want)?;
        run.cx.spend(out.len()).await
    }
}

/// Runs a `WITH RECURSIVE` query. It gives rows as it makes them, so that a `LIMIT` can end an
/// endless recursion.
pub(super) struct Recursive<'p> {
    id: usize,
    repeated: &'p PlanNode,
    round: Source<'p>,
    /// The last round's rows, which are the work table. It is `None` during the first round.
    previous: Option<Arc<Spool>>,
    /// The rows that this round has made so far.
    current: Option<Spool>,
    distinct: bool,
    /// Every row given so far, if the query has `UNION` and not `UNION ALL`.
    seen: Option<(KeyTable, Budget)>,
}

impl<'p> Recursive<'p> {
    pub fn new(id: usize, first: &'p PlanNode, repeated: &'p PlanNode, distinct: bool) -> Self {
        let round = Source::open(first);
        Recursive { id, repeated, round, previous: None, current: None, distinct, seen: None }
    }
}

impl Operator for Recursive<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        while out.is_empty() {
            if let Some(previous) = &self.previous {
                run.state.store(self.id, previous.clone());
            }
            if !self.round.pull(run, out, want).await? {
                let Some(made) = self.current.take().filter(|made| !made.is_empty()) else { break };
                self.previous = Some(made.finish()?);
                self.round = Source::open(self.repeated);
                run.cx.maybe_yield().await?;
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
