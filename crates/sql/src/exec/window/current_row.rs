//! Computing a window function for one row of a partition that is in memory.

use std::cell::Cell;
use std::cmp::Ordering;
use std::ops::Range;

use ledgerline_planner::expr::{AggregateCall, Expr};
use ledgerline_planner::logical::{Exclude, FrameBound, FrameUnit, WindowCall, WindowFunction};
use ledgerline_value::panics::pure;
use ledgerline_value::{Accumulator, Result, Value, bail, state};

use super::sliding_frame::SlidingFrame;
use super::{Held, Running};
use crate::exec::Run;

/// All that is needed to compute one window function for one row.
pub(super) struct CurrentRow<'a, 'r> {
    pub run: &'a Run<'r>,
    pub held: &'a Held<'a>,
    pub call: &'a WindowCall,
    /// The column at which the call's inputs begin in each row.
    pub offset: usize,
    pub at: usize,
    pub group: usize,
    pub last_edges: &'a Cell<[usize; 2]>,
}

impl CurrentRow<'_, '_> {
    fn inputs(&self, row: usize) -> &[Value] {
        &self.held.rows.row(row)[self.offset..]
    }

    fn peers(&self) -> Range<usize> {
        self.held.groups[self.group]..self.held.groups[self.group + 1]
    }

    /// Returns the row that `lag` or `lead` asks for, which may lie outside the partition. `None` if the offset is null.
    fn neighbour(&self) -> Option<i64> {
        let step = if self.call.arguments > 1 { self.inputs(self.at)[1].as_int()? } else { 1 };
        Some(self.at as i64 + if self.call.function == WindowFunction::Lag { -step } else { step })
    }

    /// Returns a row beyond which the call does not look. If that is a held one, later rows cannot change its value.
    pub fn horizon(&self) -> Result<usize> {
        use WindowFunction::*;
        Ok(match self.call.function {
            RowNumber | Rank | DenseRank => self.at,
            Lag | Lead => self.neighbour().map_or(0, |row| row.max(0) as usize),
            PercentRank | CumeDist | Ntile => usize::MAX,
            FirstValue | NthValue => {
                let frame = self.frame()?;
                let nth = if self.call.function == NthValue {
                    self.inputs(self.at)[1].as_int()
                } else {
                    None
                };
                let skipped = nth.unwrap_or(1).max(1) as usize - 1;
                self.members(frame.clone()).nth(skipped).unwrap_or(frame.end)
            }
            LastValue | Aggregate(_) => self.frame()?.end,
        })
    }

    pub fn value(&self, running: &mut Option<Running>, work: &mut usize) -> Result<Value> {
        use WindowFunction::*;
        let held = self.held;
        let rows = self.held.rows.len();
        let number = |count: usize| Value::Int(count as i64 + 1);
        let argument =
            |row: Option<usize>| row.map_or(Value::Null, |row| self.inputs(row)[0].clone());
        let own = self.inputs(self.at);
        Ok(match &self.call.function {
            RowNumber => number(held.rows_before + self.at),
            Rank => number(held.rows_before + self.peers().start),
            DenseRank => number(held.groups_before + self.group),
            PercentRank => (self.peers().start as f64 / (rows - 1).max(1) as f64).into(),
            CumeDist => (self.peers().end as f64 / rows as f64).into(),
            Ntile => match self.inputs(0)[0].as_int() {
                None => Value::Null,
                Some(..=0) => bail!(
                    INVALID_ARGUMENT_FOR_NTILE_FUNCTION,
                    "argument of ntile must be greater than zero"
                ),
                Some(tiles) => {
                    let size = rows / tiles as usize;
                    let larger = rows % tiles as usize;
                    match self.at.checked_sub(larger * (size + 1)) {
                        Some(rest) => number(larger + rest / size),
                        None => number(self.at / (size + 1)),
                    }
                }
            },
            Lag | Lead => {
                let Some(row) = self.neighbour() else { return Ok(Value::Null) };
                match usize::try_from(row).ok().filter(|row| *row < rows) {
                    None if self.call.arguments > 2 => own[2].clone(),
                    row => argument(row),
                }
            }
            FirstValue => argument(self.members(self.frame()?).next()),
            LastValue => argument(self.members(self.frame()?).next_back()),
            NthValue => match own[1].as_int() {
                None => Value::Null,
                Some(..=0) => bail!(
                    INVALID_ARGUMENT_FOR_NTH_VALUE_FUNCTION,
                    "argument of nth_value must be greater than zero"
                ),
                Some(nth) => argument(self.members(self.frame()?).nth(nth as usize - 1)),
            },
            Aggregate(call) => self.aggregate(call, running, work)?,
        })
    }

    /// Returns the rows of the partition that are in the current frame, and the held ones that `running`
    /// lacks. Unless the frame only extends the last row's, `running` is dropped, to start again.
    pub fn resume<State>(
        &self,
        running: &mut Option<Running<State>>,
    ) -> Result<(Range<usize>, Range<usize>)> {
        let frame = self.frame()?;
        let before = self.held.rows_before;
        // Rows that are no longer held are in the frame, since it then starts with the partition.
        let whole = frame.start..before + frame.end;
        let extends = |running: &Running<State>| {
            self.call.frame.exclude == Exclude::Nothing
                && running.covered.start == whole.start
                && running.covered.end <= whole.end
        };
        *running = running.take().filter(extends);
        let done = running.as_ref().map_or(whole.start, |it| it.covered.end);
        Ok((whole, done - before..frame.end))
    }

    /// Computes an aggregate over the current row's frame.
    fn aggregate(
        &self,
        call: &AggregateCall,
        running: &mut Option<Running>,
        work: &mut usize,
    ) -> Result<Value> {
        let (whole, added) = self.resume(running)?;
        let mut state = running.take().map_or_else(|| call.start(), |it| it.state);
        for row in self.members(added) {
            if call.takes(self.inputs(row)) {
                pure(|| state.update(&self.run.cx.env, &self.inputs(row)[..call.arguments]))?;
            }
            *work += 1;
        }
        let state = &mut running.insert(Running { state, covered: whole }).state;
        pure(|| state.finish(&self.run.cx.env))
    }

    /// Does the same for a call that [`SlidingFrame::serves`].
    pub fn slide(
        &self,
        call: &AggregateCall,
        sliding: &mut SlidingFrame,
        work: &mut usize,
    ) -> Result<Value> {
        let (frame, env) = (self.frame()?, &self.run.cx.env);
        let add = |state: &mut Accumulator, row| {
            *work += 1;
            let inputs = self.inputs(row);
            if call.takes(inputs) { state.update(env, &inputs[..call.arguments]) } else { Ok(()) }
        };
        pure(|| sliding.over(call, frame, add)?.finish(env))
    }

    /// The rows of a range that the frame does not exclude.
    pub fn members(&self, range: Range<usize>) -> impl DoubleEndedIterator<Item = usize> + use<> {
        let at = self.at;
        let exclude = self.call.frame.exclude;
        let gap = match exclude {
            Exclude::Nothing => at..at,
            Exclude::CurrentRow => at..at + 1,
            Exclude::Group | Exclude::Ties => self.peers(),
        };
        let itself = (exclude == Exclude::Ties && range.contains(&at)).then_some(at);
        (range.start..range.end.min(gap.start))
            .chain(itself)
            .chain(range.start.max(gap.end)..range.end)
    }

    fn frame(&self) -> Result<Range<usize>> {
        let start = self.edge(&self.call.frame.start, false)?;
        Ok(start..self.edge(&self.call.frame.end, true)?.max(start))
    }

    /// The index among the held rows of the frame's first row or, if `is_end`, of the first row
    /// after the frame.
    fn edge(&self, bound: &FrameBound, is_end: bool) -> Result<usize> {
        let held = self.held;
        let unit = self.call.frame.unit;
        let past = usize::from(is_end);
        let (preceding, distance, edge) = match bound {
            FrameBound::Unbounded => return Ok(past * held.rows.len()),
            FrameBound::Current if unit == FrameUnit::Rows => return Ok(self.at + past),
            FrameBound::Current => return Ok(held.groups[self.group + past]),
            FrameBound::Offset { preceding, distance, edge } => (*preceding, distance, edge),
        };
        let distance = distance.eval(&self.run.scope(&[]))?;
        let which = if is_end { "ending" } else { "starting" };
        if distance.is_null() {
            bail!(NULL_VALUE_NOT_ALLOWED, "frame {which} offset must not be null");
        }
        if let Some(edge) = edge {
            return self.range_edge(edge, distance, preceding, is_end);
        }
        let Some(distance @ 0..) = distance.as_int() else {
            bail!(INVALID_PRECEDING_OR_FOLLOWING_SIZE, "frame {which} offset must not be negative");
        };
        let step = |from: usize, most: usize| match preceding {
            true => (from + past).saturating_sub(distance as usize),
            false => (from + past).saturating_add(distance as usize).min(most),
        };
        Ok(match unit {
            FrameUnit::Groups => held.groups[step(self.group, held.groups.len() - 1)],
            _ => step(self.at, held.rows.len()),
        })
    }

    /// Finds the same for a `RANGE` bound with an offset, by a search for the current row's
    /// sort key plus or minus `distance`.
    fn range_edge(
        &self,
        (edge, comparable): &(Expr, Expr),
        distance: Value,
        preceding: bool,
        is_end: bool,
    ) -> Result<usize> {
        let (slot, order) = self.held.order[0];
        let key = |row: usize| &self.held.rows.row(row)[slot];
        if key(self.at).is_null() {
            return Ok(self.held.groups[self.group + usize::from(is_end)]);
        }
        if is_negative_or_nan(&distance) {
            bail!(
                INVALID_PRECEDING_OR_FOLLOWING_SIZE,
                "invalid preceding or following size in window function"
            );
        }
        let eval =
            |expr: &Expr, row| expr.eval(&self.run.scope(&[key(row).clone(), distance.clone()]));
        // An edge that overflows is infinite if it is a float, and otherwise beyond every key.
        let edge = match eval(edge, self.at) {
            Err(error) if error.state == state::NUMERIC_VALUE_OUT_OF_RANGE => {
                let sign = if preceding == order.descending { 1.0 } else { -1.0 };
                distance.as_float().map(|_| Value::Float8(sign * f64::INFINITY))
            }
            other => Some(other?),
        };
        // Infinity less infinity has no value. PostgreSQL takes every number to be on that edge.
        let is_everywhere = edge.as_ref().is_some_and(is_nan) && !is_nan(key(self.at));
        let place = |row: usize| -> Result<Ordering> {
            let first = |is_first: bool| if is_first { Ordering::Less } else { Ordering::Greater };
            Ok(match &edge {
                _ if key(row).is_null() => first(order.nulls_first),
                _ if is_everywhere && is_nan(key(row)) => first(order.descending),
                _ if is_everywhere => Ordering::Equal,
                None => first(!preceding),
                Some(edge) if order.descending => edge.cmp(&eval(comparable, row)?),
                Some(edge) => eval(comparable, row)?.cmp(edge),
            })
        };
        let is_before =
            |row| Ok(place(row)? < if is_end { Ordering::Greater } else { Ordering::Equal });
        let mut edges = self.last_edges.get();
        let edge = &mut edges[usize::from(is_end)];
        *edge = search_from(*edge, self.held.rows.len(), is_before)?;
        self.last_edges.set(edges);
        Ok(edges[usize::from(is_end)])
    }
}

/// Returns how many of so many rows are before an edge. That is mostly `guess` or a little more, so the
/// search takes steps from there that double.
fn search_from(
    guess: usize,
    rows: usize,
    is_before: impl Fn(usize) -> Result<bool>,
) -> Result<usize> {
    let (mut low, mut high, mut step) = (guess, rows, 1);
    if guess > 0 && !is_before(guess - 1)? {
        (low, high) = (0, guess - 1);
    }
    while low < high {
        let probe = (low + step / 2).min(low.midpoint(high));
        if is_before(probe)? {
            low = probe + 1;
        } else {
            high = probe;
        }
        step = (step * 2).min(rows);
    }
    Ok(low)
}

fn is_nan(value: &Value) -> bool {
    match value {
        Value::Numeric(number) => number.is_nan(),
        other => other.as_float().is_some_and(f64::is_nan),
    }
}

fn is_negative_or_nan(distance: &Value) -> bool {
    is_nan(distance)
        || match distance {
            Value::Int(number) => *number < 0,
            Value::Numeric(number) => number.signum() < 0,
            Value::Interval(_) => *distance < Value::Interval(Default::default()),
            other => other.as_float().is_some_and(|number| number < 0.0),
        }
}
