//! Making a volatile call once for each row of the tables that it reads, after a join that may have
//! repeated those rows (`plan/fence.rs`).

use std::ops::Range;

use ledgerline_catalog::row_format::{Rows, row_bytes};
use ledgerline_planner::plan::{Call, Callee};
use ledgerline_value::{Result, Value};

use super::key_table::KeyTable;
use super::spill::memory::Budget;
use super::{BATCH_ROWS, Operator, Reader, Run};

/// Past this, further results are not kept. A function that only reads then runs again for a repeated
/// row, and one that writes is refused.
const MOST_KEPT_BYTES: usize = 256 << 20;

pub(super) struct Calling<'p> {
    plan: &'p Call,
    input: Reader<'p>,
    /// What is left of the results for the current input row, once that has been started.
    results: Option<Results<'p>>,
    is_matched: bool,
    kept: Option<Box<Kept>>,
}

enum Results<'p> {
    Running(Reader<'p>),
    Kept(Range<usize>),
}

/// The results of the calls so far.
pub(super) struct Kept {
    keys: KeyTable,
    /// Where each key's rows end. Any rows after the last end are for the current input row alone.
    ends: Vec<usize>,
    rows: Rows,
    bytes: usize,
    budget: Budget,
}

impl<'p> Calling<'p> {
    pub fn new(plan: &'p Call) -> Self {
        let input = Reader::open(&plan.input);
        Calling { plan, input, results: None, is_matched: false, kept: None }
    }

    async fn start(&mut self, run: &mut Run<'_>) -> Result<Results<'p>> {
        let (Call { callee, keys, .. }, row) = (self.plan, self.input.row());
        if let Callee::Rows { guard, .. } = callee
            && !run.passes(guard.as_ref(), row).await?
        {
            return Ok(Results::Running(Reader::ended()));
        }
        let Some(keys) = keys else { return Ok(Results::Running(open(run, callee, row))) };
        let kept = self.kept.get_or_insert_with(|| {
            let (keys, ends, rows) = Default::default();
            Box::new(Kept { keys, ends, rows, bytes: 0, budget: Budget::new(run.cx) })
        });
        let key = keys.iter().map(|&at| &row[at]);
        if let Some(number) = kept.keys.find(key.clone()) {
            let start = number.checked_sub(1).map_or(0, |before| kept.ends[before]);
            return Ok(Results::Kept(start..kept.ends[number]));
        }
        let (start, is_full) =
            (kept.ends.last().map_or(0, |end| *end), kept.bytes > MOST_KEPT_BYTES);
        kept.rows.truncate(start);
        let was_unfenced = run.cx.calls.enter_call(!is_full);
        let made = kept.make(run, callee, row).await;
        run.cx.calls.is_unfenced = was_unfenced;
        let bytes = made?;
        if !is_full {
            kept.keys.add(key);
            kept.ends.push(kept.rows.len());
            let bytes = bytes + row_bytes(kept.keys.keys.last()) + KeyTable::ENTRY_BYTES;
            kept.budget.require(bytes)?;
            kept.bytes += bytes;
        }
        Ok(Results::Kept(start..kept.rows.len()))
    }

    /// Adds the current input row with its next result to `out`. False if there is none.
    async fn pair(&mut self, run: &mut Run<'_>, out: &mut Rows) -> Result<bool> {
        let row = self.input.row();
        match (&mut self.results, &self.kept) {
            (Some(Results::Running(rows)), _) => {
                set_params(run, &self.plan.callee, row);
                if !rows.has_row(run, 1).await? {
                    return Ok(false);
                }
                out.push(row.iter().cloned().chain(rows.take()));
            }
            (Some(Results::Kept(range)), Some(kept)) => {
                let Some(at) = range.next() else { return Ok(false) };
                out.push(row.iter().chain(kept.rows.row(at)).cloned());
            }
            _ => unreachable!("the row has been started"),
        }
        Ok(true)
    }
}

impl Kept {
    /// Adds the results for a row, and gives their size.
    async fn make(&mut self, run: &mut Run<'_>, callee: &Callee, row: &[Value]) -> Result<usize> {
        if let Callee::Value(value) = callee {
            self.rows.push([run.eval(value, row).await?]);
            return Ok(row_bytes(self.rows.last()));
        }
        let (mut rows, mut budget, mut bytes) = (open(run, callee, row), Budget::new(run.cx), 0);
        while rows.has_row(run, BATCH_ROWS).await? {
            budget.require(row_bytes(rows.row()))?;
            bytes += row_bytes(rows.row());
            self.rows.push(rows.take());
        }
        Ok(bytes)
    }
}

fn set_params(run: &mut Run<'_>, callee: &Callee, row: &[Value]) {
    let Callee::Rows { params, .. } = callee else { return };
    for &(at, id) in params {
        run.set_outer(id, row[at].clone());
    }
}

fn open<'p>(run: &mut Run<'_>, callee: &'p Callee, row: &[Value]) -> Reader<'p> {
    let Callee::Rows { node, params, .. } = callee else { unreachable!("a value has no rows") };
    set_params(run, callee, row);
    for &(_, id) in params {
        run.state.restart_ctes_over(id, 0);
    }
    Reader::open(node)
}

impl Operator for Calling<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, _want: usize) -> Result<()> {
        let Some(id) = self.plan.lasting else { return self.next_row(run, out).await };
        let at = run.state.calls.iter().position(|(other, _)| *other == id);
        self.kept = at.map(|at| run.state.calls.swap_remove(at).1);
        self.next_row(run, out).await?;
        run.state.calls.extend(self.kept.take().map(|kept| (id, kept)));
        Ok(())
    }
}

impl Calling<'_> {
    async fn next_row(&mut self, run: &mut Run<'_>, out: &mut Rows) -> Result<()> {
        while out.is_empty() && self.input.has_row(run, BATCH_ROWS).await? {
            run.cx.maybe_yield().await?;
            if let Call { callee: Callee::Value(value), keys: None, .. } = self.plan {
                let value = run.eval(value, self.input.row()).await?;
                out.push(self.input.take().chain([value]));
                break;
            }
            if self.results.is_none() {
                (self.results, self.is_matched) = (Some(self.start(run).await?), false);
            }
            let (on, missing) = match &self.plan.callee {
                Callee::Rows { on, is_left, node, .. } => (on.as_ref(), is_left.then_some(node)),
                Callee::Value(_) => (None, None),
            };
            if self.pair(run, out).await? {
                if run.passes(on, out.last()).await? {
                    self.is_matched = true;
                } else {
                    out.pop();
                }
                continue;
            }
            self.results = None;
            match missing.filter(|_| !self.is_matched) {
                Some(node) => {
                    out.push(self.input.take().chain(node.layout.iter().map(|_| Value::Null)))
                }
                None => self.input.advance(),
            }
        }
        Ok(())
    }
}
