//! The operators that hold no more than a batch.

use ledgerline_catalog::row_format::Rows;
use ledgerline_memory::meter::Footprint;
use ledgerline_planner::expr::Expr;
use ledgerline_planner::plan::{Bounds, PlanNode, SystemScan};
use ledgerline_value::{Result, Value, bail};

use super::{BATCH_ROWS, Operator, Reader, Rest, Run, Source};
use crate::pg_catalog;
use crate::system_object::Key;

pub(super) struct Values<'p>(pub std::slice::Iter<'p, Vec<Expr>>);

impl Operator for Values<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        while out.has_room(want)
            && let Some(row) = self.0.next()
        {
            run.project(row, &[], out).await?;
        }
        Ok(())
    }
}

pub(super) struct SystemRows<'p> {
    scan: &'p SystemScan,
    rows: Option<std::vec::IntoIter<Vec<Value>>>,
    footprint: Footprint,
}

impl<'p> SystemRows<'p> {
    pub fn new(scan: &'p SystemScan) -> Self {
        SystemRows { scan, rows: None, footprint: Footprint::default() }
    }
}

impl Operator for SystemRows<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        if self.rows.is_none() {
            let value = match &self.scan.key {
                // The scan's filter raises an error in the key, unless an earlier condition guards against it.
                Some((_, value)) => eval!(run, value, &[]).ok(),
                None => None,
            };
            if value.as_ref().is_some_and(Value::is_null) {
                return Ok(());
            }
            let (key, at_start) =
                (value.as_ref().map_or(Key::Any, Key::of), run.state.catalog.as_ref());
            let (rows, footprint) =
                pg_catalog::rows(run.cx, &self.scan.relation, key, at_start).await?;
            self.footprint = footprint;
            self.rows = Some(rows.into_iter());
        }
        for mut row in self.rows.iter_mut().flatten().take(want) {
            row.resize(self.scan.relation.columns.len(), Value::Null);
            out.push(row);
        }
        run.cx.spend(out.len()).await
    }
}

pub(super) struct Filter<'p>(pub Source<'p>, pub &'p Expr);

impl Operator for Filter<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        while out.is_empty() && self.0.pull(run, out, want).await? {
            let mut kept = 0;
            for at in 0..out.len() {
                if run.passes(Some(self.1), out.row(at)).await? {
                    out.move_row(at, kept);
                    kept += 1;
                }
            }
            out.truncate(kept);
        }
        Ok(())
    }

    fn take_rest(&mut self) -> Option<Box<Rest>> {
        self.0.operator.rest()
    }
}

pub(super) struct Project<'p> {
    input: Reader<'p>,
    exprs: &'p [Expr],
}

impl<'p> Project<'p> {
    pub fn new(input: Source<'p>, exprs: &'p [Expr]) -> Self {
        Project { input: Reader::over(input), exprs }
    }
}

impl Operator for Project<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        let Project { input, exprs } = self;
        input.has_row(run, want).await?;
        let waits = exprs.iter().any(|expr| expr.waits);
        while input.at < input.batch.len() && out.has_room(want) {
            if waits {
                run.project(exprs, input.row(), out).await?;
                run.cx.maybe_yield().await?;
            } else {
                let scope = run.scope(input.row());
                for expr in *exprs {
                    out.push_value(expr.eval(&scope)?);
                }
                out.end_row();
            }
            input.advance();
        }
        Ok(())
    }

    fn take_rest(&mut self) -> Option<Box<Rest>> {
        self.input.rest.take()
    }
}

pub(super) fn has_keys(row: &[Value], slots: &[usize], keys: &[Value]) -> bool {
    slots.iter().zip(keys).all(|(&at, key)| row[at] == *key)
}

pub(super) fn keys_of(row: &[Value], slots: &[usize]) -> Vec<Value> {
    slots.iter().map(|&at| row[at].clone()).collect()
}

/// Gives only the first of each run of rows that are equal in `slots`, as `DISTINCT ON` does.
pub(super) struct FirstOfRun<'p> {
    input: Reader<'p>,
    slots: &'p [usize],
    last: Option<Vec<Value>>,
}

impl<'p> FirstOfRun<'p> {
    pub fn new(input: &'p PlanNode, slots: &'p [usize]) -> Self {
        FirstOfRun { input: Reader::open(input), slots, last: None }
    }
}

impl Operator for FirstOfRun<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        while out.has_room(want) && self.input.has_row(run, BATCH_ROWS).await? {
            let row = self.input.row();
            if self.last.as_ref().is_some_and(|last| has_keys(row, self.slots, last)) {
                self.input.advance();
            } else {
                self.last = Some(keys_of(row, self.slots));
                out.push(self.input.take());
            }
        }
        Ok(())
    }
}

/// Evaluates `OFFSET` and `LIMIT`, in that order. A null means no offset, or no limit.
pub(super) async fn eval_bounds(bounds: &Bounds, run: &mut Run<'_>) -> Result<(u64, Option<u64>)> {
    let mut numbers = [None; 2];
    for (number, expr) in numbers.iter_mut().zip([&bounds.offset, &bounds.count]) {
        if let Some(expr) = expr {
            *number = run.eval(expr, &[]).await?.as_int();
        }
    }
    match numbers {
        [Some(..0), _] => {
            bail!(INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE, "OFFSET must not be negative")
        }
        [_, Some(..0)] => {
            bail!(INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, "LIMIT must not be negative")
        }
        [offset, count] => Ok((offset.unwrap_or(0) as u64, count.map(|count| count as u64))),
    }
}

pub(super) struct Limit<'p> {
    input: Source<'p>,
    /// The expressions for `OFFSET` and `LIMIT`, until the first pull evaluates them.
    bounds: Option<&'p Bounds>,
    /// How many more rows the limit allows.
    left: u64,
    /// The sort columns that decide `WITH TIES`. It is empty without that clause.
    ties: &'p [usize],
    /// The last row's sort keys, while rows that tie with it may follow.
    last: Option<Vec<Value>>,
}

impl<'p> Limit<'p> {
    pub fn new(input: &'p PlanNode, bounds: &'p Bounds, ties: &'p [usize]) -> Self {
        Limit { input: Source::open(input), bounds: Some(bounds), left: 0, ties, last: None }
    }
}

impl Operator for Limit<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        let at_most = |count: u64, limit: usize| count.min(limit as u64) as usize;
        if let Some(bounds) = self.bounds.take() {
            let (mut offset, count) = eval_bounds(bounds, run).await?;
            self.left = count.unwrap_or(u64::MAX);
            while offset > 0
                && self.left > 0
                && self.input.pull(run, out, at_most(offset, BATCH_ROWS)).await?
            {
                offset -= out.len() as u64;
            }
            out.clear();
        }
        if self.left > 0 {
            self.input.pull(run, out, at_most(self.left, want)).await?;
            self.left -= out.len() as u64;
            if self.left == 0 && !self.ties.is_empty() {
                self.last = Some(keys_of(out.last(), self.ties));
            }
        } else if let Some(last) = &self.last
            && self.input.pull(run, out, 1).await?
            && !has_keys(out.last(), self.ties, last)
        {
            out.clear();
            self.last = None;
        }
        Ok(())
    }
}

pub(super) struct Append<'p> {
    rest: std::slice::Iter<'p, PlanNode>,
    current: Option<Source<'p>>,
}

impl<'p> Append<'p> {
    pub fn new(branches: &'p [PlanNode]) -> Self {
        let mut rest = branches.iter();
        Append { current: rest.next().map(Source::open), rest }
    }
}

impl Operator for Append<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        while let Some(current) = &mut self.current
            && !current.pull(run, out, want).await?
        {
            self.current = self.rest.next().map(Source::open);
        }
        Ok(())
    }
}
