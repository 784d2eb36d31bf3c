//! An aggregate over a window's frame whose start moves, in constant time for each row.
//!
//! The frame is cut in two at some row. For each row before the cut we keep the aggregate from that row up to the cut, and
//! the rows after it go into one running aggregate. A frame's value is one of the former merged with the latter. When the
//! start passes the cut, the cut moves to the frame's end. So each row is added twice, and nothing is ever subtracted:
//! `min` works as `sum` does, and a sum of decimals keeps no digits of a row that has left.

use std::ops::Range;

use ledgerline_planner::expr::AggregateCall;
use ledgerline_planner::logical::{Exclude, FrameBound, WindowCall, WindowFunction};
use ledgerline_value::{Accumulator, Result, Value};

type Partial = [Value; Accumulator::PARTIAL_WIDTH];

#[derive(Default)]
pub(super) struct SlidingFrame {
    cut: usize,
    /// Item `n` has the aggregate of the last `n + 1` rows before the cut.
    before: Vec<Partial>,
    /// The aggregate of the rows from the cut to `end`.
    after: Option<Accumulator>,
    end: usize,
}

impl SlidingFrame {
    /// What it keeps for each row of a frame, apart from values that are no larger than the row's own.
    pub const ROW_BYTES: usize = size_of::<Partial>();

    pub fn serves(call: &WindowCall) -> bool {
        matches!(&call.function, WindowFunction::Aggregate(aggregate) if aggregate.can_merge())
            && call.frame.start != FrameBound::Unbounded
            && call.frame.exclude == Exclude::Nothing
    }

    /// Returns the aggregate of the rows of `frame`. `add` adds one row to an aggregate.
    pub fn over(
        &mut self,
        call: &AggregateCall,
        frame: Range<usize>,
        mut add: impl FnMut(&mut Accumulator, usize) -> Result<()>,
    ) -> Result<Accumulator> {
        let kept = self.cut - self.before.len()..=self.cut;
        if !kept.contains(&frame.start) || frame.end < self.end {
            self.before.clear();
            for row in frame.clone().rev() {
                let mut state = call.start();
                add(&mut state, row)?;
                if let Some(later) = self.before.last() {
                    state.merge(later)?;
                }
                self.before.push(state.partial());
            }
            (self.cut, self.end, self.after) = (frame.end, frame.end, None);
        }
        for row in self.end..frame.end {
            add(self.after.get_or_insert_with(|| call.start()), row)?;
        }
        self.end = frame.end;

        let mut state = call.start();
        if frame.start < self.cut {
            state.merge(&self.before[self.cut - frame.start - 1])?;
        }
        if let Some(after) = &self.after {
            state.merge(&after.partial())?;
        }
        Ok(state)
    }
}
