//! Window functions. A partition is held in memory, unless no call looks beyond the current row's
//! peers or back before them: then only those are. Under a limit, a partition is read only as far as the calls look.

mod current_row;
mod sliding_frame;

use std::cell::Cell;
use std::ops::Range;

use ledgerline_catalog::row_format::{Rows, row_bytes};
use ledgerline_planner::expr::{AggregateCall, UserAggregate};
use ledgerline_planner::logical::WindowFunction;
use ledgerline_planner::plan::{Op, PlanNode, Window};
use ledgerline_value::key::Order;
use ledgerline_value::stack::with_stack;
use ledgerline_value::{Accumulator, Result, Value, error};

use self::current_row::CurrentRow;
use self::sliding_frame::SlidingFrame;
use super::pipe::{has_keys, keys_of};
use super::spill::memory::Budget;
use super::user_aggregate::UserState;
use super::{BATCH_ROWS, Operator, Reader, Run, batch_rows};

pub(super) struct Windowing<'p> {
    plan: &'p Window,
    input: Reader<'p>,
    /// The `PARTITION BY` values of the current partition.
    keys: Option<Vec<Value>>,
    held: Held<'p>,
    /// Whether the partition has rows after the held ones.
    has_more: bool,
    /// Whether all the calls look only at the current row's peers.
    is_piecemeal: bool,
    /// Whether no row is read before a call needs it, so that the last group of peers may be incomplete.
    /// Reading a row may lock it, and `ROLLBACK TO` would free that lock before a cursor gave the row.
    is_row_by_row: bool,
    /// Whether reading a row locks it.
    locks: bool,
    /// If so, where the transaction stood when the last row was read.
    read_at: u64,
    budget: Option<Budget>,
    /// The next of the held rows to give, and its peer group.
    at: usize,
    group: usize,
    /// For each call that is an aggregate, its state as of the last row's frame.
    running: Vec<Option<Running>>,
    /// The same for users' aggregates.
    running_users: Vec<Option<Running<UserState>>>,
    /// For each call, what takes the place of `running` if its frame slides.
    sliding: Vec<Option<SlidingFrame>>,
    /// For each call, where the last row's `RANGE` frame started and ended.
    last_edges: Vec<Cell<[usize; 2]>>,
}

/// The rows of a partition that are in memory.
struct Held<'p> {
    order: &'p [(usize, Order)],
    rows: Rows,
    /// The index in `rows` at which each group of peers starts, followed by the end of the last.
    groups: Vec<usize>,
    /// How many of the partition's rows and groups came before these.
    rows_before: usize,
    groups_before: usize,
}

/// An aggregate over some rows of the partition, which the next row's frame may extend.
struct Running<State = Accumulator> {
    state: State,
    covered: Range<usize>,
}

impl<'p> Windowing<'p> {
    pub fn new(plan: &'p Window) -> Self {
        let (rows, groups) = Default::default();
        Windowing {
            plan,
            input: Reader::open(&plan.input),
            keys: None,
            held: Held { order: &plan.order, rows, groups, rows_before: 0, groups_before: 0 },
            has_more: false,
            is_piecemeal: plan.calls.iter().all(|(call, _)| call.looks_only_at_peers()),
            is_row_by_row: plan.input.has_effects()
                && plan.calls.iter().all(|(call, _)| {
                    use WindowFunction::*;
                    matches!(
                        call.function,
                        RowNumber | Rank | DenseRank | Lag | Lead | FirstValue | NthValue
                    )
                }),
            locks: locks_rows(&plan.input),
            read_at: 0,
            budget: None,
            at: 0,
            group: 0,
            running: plan.calls.iter().map(|_| None).collect(),
            running_users: plan.calls.iter().map(|_| None).collect(),
            sliding: (plan.calls.iter())
                .map(|(call, _)| SlidingFrame::serves(call).then(SlidingFrame::default))
                .collect(),
            last_edges: vec![Cell::default(); plan.calls.len()],
        }
    }

    /// Replaces the held rows with the next partition or, if the calls allow it, with the next few
    /// groups of peers. Returns false at the end of the input.
    async fn load(&mut self, run: &mut Run<'_>) -> Result<bool> {
        let Windowing { plan, input, held, .. } = self;
        if !input.has_row(run, BATCH_ROWS).await? {
            return Ok(false);
        }
        // Carry the counts over if the partition goes on, and otherwise start afresh.
        if self.keys.as_ref().is_some_and(|keys| has_keys(input.row(), &plan.partition, keys)) {
            held.rows_before += held.rows.len();
            held.groups_before += held.groups.len() - 1;
        } else {
            held.rows_before = 0;
            held.groups_before = 0;
            self.running.fill_with(|| None);
            self.running_users.fill_with(|| None);
            self.last_edges.fill(Cell::default());
            for frame in self.sliding.iter_mut().flatten() {
                *frame = SlidingFrame::default();
            }
        }
        self.keys = Some(keys_of(input.row(), &plan.partition));
        self.budget.get_or_insert_with(|| Budget::new(run.cx)).reset();
        held.rows.clear();
        held.groups.clear();
        self.at = 0;
        self.group = 0;
        let is_partial = plan.stops_early || self.is_piecemeal;
        let enough = if is_partial { batch_rows(&plan.input) } else { usize::MAX };
        self.read_on(run, enough).await?;
        Ok(true)
    }

    /// Reads to the partition's end, or to the end of a group of peers once `enough` rows are held.
    async fn read_on(&mut self, run: &mut Run<'_>, enough: usize) -> Result<()> {
        let Windowing { plan, input, held, keys: Some(keys), budget: Some(budget), .. } = self
        else {
            unreachable!("a partition has been started");
        };
        held.groups.pop();
        self.has_more = false;
        // Note where each group of peers starts. `row_number` does not care about peers, so if it is
        // the only function, each row is a group.
        let extra_bytes =
            size_of::<usize>() + self.sliding.iter().flatten().count() * SlidingFrame::ROW_BYTES;
        let counts_only = counts_only(plan);
        while input.has_row(run, BATCH_ROWS).await? && has_keys(input.row(), &plan.partition, keys)
        {
            let row = input.row();
            if held.rows.is_empty()
                || counts_only
                || plan.order.iter().any(|&(at, _)| row[at] != held.rows.last()[at])
            {
                if held.rows.len() >= enough {
                    self.has_more = true;
                    break;
                }
                held.groups.push(held.rows.len());
            }
            budget.require(row_bytes(row) + extra_bytes)?;
            held.rows.push(input.take());
            if self.is_row_by_row {
                break;
            }
        }
        held.groups.push(held.rows.len());
        Ok(())
    }

    /// Adds one row to the held ones. Returns false if there is none, or if it is for [`Self::load`] to take.
    async fn read_one(&mut self, run: &mut Run<'_>) -> Result<bool> {
        let Windowing { plan, input, held, keys: Some(keys), budget: Some(budget), .. } = self
        else {
            return Ok(false);
        };
        if !input.has_row(run, BATCH_ROWS).await? || !has_keys(input.row(), &plan.partition, keys) {
            return Ok(false);
        }
        let row = input.row();
        let is_peer = plan.order.iter().all(|&(at, _)| row[at] == held.rows.last()[at]);
        if self.is_piecemeal && (!is_peer || counts_only(plan)) {
            return Ok(false);
        }
        budget.require(row_bytes(row) + size_of::<usize>())?;
        if is_peer {
            held.groups.pop();
        }
        held.rows.push(input.take());
        held.groups.push(held.rows.len());
        Ok(true)
    }

    /// Whether a row that the current row's calls look at may be after the held ones.
    fn lacks_rows(&self, run: &Run<'_>) -> Result<bool> {
        let Windowing { ref held, at, group, .. } = *self;
        let mut lacks = false;
        for ((call, offset), last_edges) in self.plan.calls.iter().zip(&self.last_edges) {
            let place = CurrentRow { run, held, call, offset: *offset, at, group, last_edges };
            lacks |= place.horizon()? >= held.rows.len();
        }
        Ok(lacks)
    }

    /// Does what `CurrentRow::aggregate` does for the call at `index`, whose steps may wait.
    async fn user_aggregate(
        &mut self,
        run: &mut Run<'_>,
        index: usize,
        (aggregate, steps): (&AggregateCall, &UserAggregate),
    ) -> Result<Value> {
        let (call, offset) = &self.plan.calls[index];
        let running = &mut self.running_users[index];
        let (covered, members) = {
            let Windowing { ref held, at, group, .. } = *self;
            let last_edges = &self.last_edges[index];
            let place = CurrentRow { run, held, call, offset: *offset, at, group, last_edges };
            let (covered, added) = place.resume(running)?;
            (covered, place.members(added))
        };
        let mut state = match running.take() {
            Some(it) => it.state,
            None => UserState::start(run, steps).await?,
        };
        for row in members {
            let inputs = &self.held.rows.row(row)[*offset..];
            if aggregate.takes(inputs) {
                state.update(run, steps, &inputs[..aggregate.arguments]).await?;
            }
            run.cx.spend(1).await?;
        }
        running.insert(Running { state, covered }).state.finish(run, steps).await
    }
}

fn locks_rows(node: &PlanNode) -> bool {
    node.has_effects()
        && (matches!(node.op, Op::Lock { .. })
            || with_stack(|| node.inputs().into_iter().any(locks_rows)))
}

fn counts_only(plan: &Window) -> bool {
    plan.calls.iter().all(|(call, _)| call.function == WindowFunction::RowNumber)
}

impl Operator for Windowing<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        let ahead = |it: &Self| it.held.rows.len() - it.at + it.input.remaining();
        let (was_ahead, given) = (ahead(self), out.len());
        if self.locks && was_ahead > 0 && run.cx.transaction.rollbacks.has_undone(self.read_at) {
            return Err(error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "the cursor's window has read rows ahead, and a rollback has freed their locks"
            )
            .with_hint("Declare the cursor again."));
        }
        self.compute(run, out, want).await?;
        if self.locks && ahead(self) > 0 && ahead(self) + (out.len() - given) > was_ahead {
            self.read_at = run.cx.transaction.rollbacks.watch();
        }
        Ok(())
    }
}

impl Windowing<'_> {
    async fn compute(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        while out.has_room(want)
            && (self.at < self.held.rows.len()
                || self.is_row_by_row && self.read_one(run).await?
                || self.load(run).await?)
        {
            if self.at == self.held.groups[self.group + 1] {
                self.group += 1;
            }
            while self.is_row_by_row && self.lacks_rows(run)? && self.read_one(run).await? {}
            while self.has_more
                && !self.is_piecemeal
                && (self.at + 1 == self.held.rows.len() || self.lacks_rows(run)?)
            {
                self.read_on(run, self.held.rows.len() + BATCH_ROWS).await?;
            }
            for value in self.held.rows.row(self.at).iter() {
                out.push_value(value.clone());
            }
            let mut work = 1;
            for (index, (call, offset)) in self.plan.calls.iter().enumerate() {
                if let Some(aggregate) = call.user_aggregate() {
                    out.push_value(Box::pin(self.user_aggregate(run, index, aggregate)).await?);
                    continue;
                }
                let held = &self.held;
                let at = self.at;
                let group = self.group;
                let last_edges = &self.last_edges[index];
                let place = CurrentRow { run, held, call, offset: *offset, at, group, last_edges };
                out.push_value(match (&mut self.sliding[index], &call.function) {
                    (Some(frame), WindowFunction::Aggregate(call)) => {
                        place.slide(call, frame, &mut work)?
                    }
                    _ => place.value(&mut self.running[index], &mut work)?,
                });
            }
            out.end_row();
            self.at += 1;
            if let Some(condition) = &self.plan.goes_on
                && !condition.holds(&run.scope(out.last()))?
            {
                out.pop();
                (self.input, self.at) = (Reader::ended(), self.held.rows.len());
            }
            run.cx.spend(work).await?;
        }
        Ok(())
    }
}
