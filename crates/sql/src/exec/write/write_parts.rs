//! Statements that have several writes: those in `WITH`, and the main one.
//!
//! As in PostgreSQL, a write in `WITH` is an operator, which writes a row when one is asked of it.
//! Whatever it has left is done after the main statement. The writes thus take turns, and so they
//! share one queue of foreign keys and `AFTER` triggers, which is in the order of the rows written.

use ledgerline_catalog::row_format::Rows;
use ledgerline_planner::plan::{Victims, WriteAction, WritePlan};
use ledgerline_value::Result;

use super::{FoundRows, Scratch, Writer, begin_statement, end_statement, write_rows};
use crate::exec::modify::AfterQueue;
use crate::exec::{Operator, Reader, Run, Spool};

/// Writes the rows as the main part of a statement, and counts them.
pub async fn run_write_part(
    plan: &WritePlan,
    run: &mut Run<'_>,
    returned: Option<&mut Spool>,
) -> Result<u64> {
    let mut scratch = Scratch::take();
    begin_part(plan, run).await?;
    let count = write_rows(plan, run, &mut scratch, returned).await?;
    end_part(plan, run, &mut scratch).await?;
    scratch.put_back();
    Ok(count)
}

async fn begin_part(plan: &WritePlan, run: &mut Run<'_>) -> Result<()> {
    let mut after = take_queue(run);
    begin_statement(plan, run, &mut after).await?;
    run.state.after = Some(after);
    Ok(())
}

async fn end_part(plan: &WritePlan, run: &mut Run<'_>, scratch: &mut Scratch) -> Result<()> {
    let mut after = take_queue(run);
    after.take_steps(run.cx, &mut scratch.writing.after)?;
    end_statement(plan, run, &mut after).await?;
    run.state.after = Some(after);
    Ok(())
}

/// Takes the statement's shared queue out of `run`, for the caller to put back. No other part can
/// want it meanwhile, because a trigger's condition has no subquery.
fn take_queue(run: &mut Run<'_>) -> Box<AfterQueue> {
    run.state.after.take().expect("a statement that is run in parts has a queue")
}

/// The operator for a write in `WITH`, whose rows are those of its `RETURNING` list. It must not be
/// pulled after its end, because it would begin again.
pub(in crate::exec) struct WriteRows<'p> {
    plan: &'p WritePlan,
    /// `None` until it has begun.
    scratch: Option<Box<Scratch>>,
    /// The query that finds its rows, once that has been opened.
    source: Option<Reader<'p>>,
    found: Option<FoundRows<'p>>,
    /// How many rows of `VALUES`, or single keys, it has dealt with.
    given_rows_done: usize,
}

impl<'p> WriteRows<'p> {
    pub fn new(plan: &'p WritePlan) -> Self {
        WriteRows { plan, scratch: None, source: None, found: None, given_rows_done: 0 }
    }

    /// Goes on until it has written one row. False if it came to its end first.
    async fn write_one(&mut self, run: &mut Run<'_>, scratch: &mut Scratch) -> Result<bool> {
        let mut writer = Writer::new(self.plan, scratch, None).pausing();
        match &self.plan.action {
            WriteAction::Insert(insert) => match &insert.source {
                Some(source) => {
                    let source = self.source.get_or_insert_with(|| Reader::open(source));
                    writer.insert_all(run, insert, source).await?;
                }
                None => {
                    while !writer.is_paused()
                        && let Some(row) = insert.rows.get(self.given_rows_done)
                    {
                        self.given_rows_done += 1;
                        writer.insert(run, insert, row, &[], None).await?;
                        run.cx.maybe_yield().await?;
                    }
                }
            },
            WriteAction::Change(change) => match &change.victims {
                Victims::One(_) if self.given_rows_done > 0 => {}
                Victims::One(key) => {
                    self.given_rows_done += 1;
                    writer.change_one(run, change, key).await?;
                }
                Victims::Found(found) => {
                    let source = self.found.get_or_insert_with(|| FoundRows::open(found));
                    writer.change_all(run, change, found, source).await?;
                }
            },
            WriteAction::Merge(_) => unreachable!("the binder refuses MERGE in WITH"),
        }
        Ok(writer.is_paused())
    }
}

impl Operator for WriteRows<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, _want: usize) -> Result<()> {
        let mut scratch = match self.scratch.take() {
            Some(scratch) => scratch,
            None => {
                begin_part(self.plan, run).await?;
                Scratch::take()
            }
        };
        while self.write_one(run, &mut scratch).await? {
            if self.plan.returning.is_some() {
                out.push(scratch.rows.take_row(0));
                self.scratch = Some(scratch);
                return Ok(());
            }
        }
        end_part(self.plan, run, &mut scratch).await?;
        scratch.put_back();
        Ok(())
    }
}
