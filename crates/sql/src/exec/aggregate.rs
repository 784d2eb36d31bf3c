//! Grouping and aggregates.
//!
//! Input whose groups come together is streamed. Other input is hashed until memory is full; from
//! then on the rows of new groups go to a sorter, and are streamed from there at the end. No group
//! is in both places, so accumulators never have to be merged or written out.

use ledgerline_catalog::row_format::{Rows, row_bytes};
use ledgerline_planner::expr::AggregateCall;
use ledgerline_planner::plan::{Aggregate, Grouping};
use ledgerline_value::panics::pure;
use ledgerline_value::{Accumulator, MAX_VALUE_BYTES, Result, Value};

use super::key_table::KeyTable;
use super::memory::Budget;
use super::{BATCH_ROWS, Operator, Reader, Run, Sorter, Source, sort, spill};

pub(super) fn open(plan: &Aggregate) -> Source<'_> {
    let input = Reader::open(&plan.input);
    match plan.strategy {
        Grouping::Streaming => Source::of(Streaming::new(plan, input)),
        Grouping::Hashed { sort_groups } => {
            Source::of(Hashing { plan, input, sort_groups, output: None })
        }
    }
}

/// Gives the groups that exist even without input, such as the one row of a bare `count(*)`. `next`
/// counts those that have been given.
fn emit_empty_groups(
    run: &Run<'_>,
    plan: &Aggregate,
    next: &mut usize,
    out: &mut Rows,
    want: usize,
) -> Result<()> {
    for keys in plan.always.iter().skip(*next).take(want) {
        for key in keys.iter() {
            out.push_value(key.clone());
        }
        for call in &plan.calls {
            out.push_value(call.start().finish(&run.cx.env)?);
        }
        out.end_row();
        *next += 1;
    }
    Ok(())
}

/// Aggregates input in which each group's rows come together, one group at a time.
struct Streaming<'p> {
    plan: &'p Aggregate,
    input: Reader<'p>,
    had_input: bool,
    empty_groups: usize,
    keys: Vec<Value>,
    states: Vec<State>,
}

/// One aggregate's state for the current group.
enum State {
    Running(Accumulator),
    /// An aggregate with `DISTINCT` or `ORDER BY` collects its inputs, and runs when the group
    /// ends.
    Sorting(Box<(Sorter, Vec<ledgerline_planner::plan::SlotOrder>)>),
}

impl<'p> Streaming<'p> {
    fn new(plan: &'p Aggregate, input: Reader<'p>) -> Self {
        Streaming { plan, input, had_input: false, empty_groups: 0, keys: vec![], states: vec![] }
    }

    fn start_group(&mut self, run: &Run<'_>) {
        self.keys.clear();
        self.keys.extend_from_slice(&self.input.row()[..self.plan.keys]);
        self.states.extend(self.plan.calls.iter().map(|call| {
            if !call.sorts() {
                return State::Running(call.start());
            }
            let mut keys = call.order.clone();
            keys.extend(sort::ascending((0..call.arguments).filter(|_| call.distinct)));
            State::Sorting(Box::new((Sorter::new(run.cx), keys)))
        }));
    }

    /// Accumulates the batch's rows for as long as they belong to the current group. Returns false
    /// if it met a row of the next group, and true if the batch ran out.
    fn accumulate(&mut self, run: &Run<'_>) -> Result<bool> {
        // Many aggregates of one large value could fill the memory within a batch.
        let is_large = !self.input.batch.has_room(usize::MAX);
        while self.input.at < self.input.batch.len() {
            let (keys, mut inputs) = self.input.row().split_at(self.plan.keys);
            if *keys != self.keys {
                return Ok(false);
            }
            let mut held = 0;
            for (call, state) in self.plan.calls.iter().zip(&mut self.states) {
                match state {
                    _ if !call.takes(inputs) => {}
                    State::Running(state) => {
                        pure(|| state.update(&run.cx.env, &inputs[..call.arguments]))?;
                        held += if is_large { state.heap_bytes() } else { 0 };
                    }
                    State::Sorting(sorting) => {
                        sorting.0.push_row(&inputs[..call.width()], &sorting.1)?;
                        held += if is_large { row_bytes(&inputs[..call.width()]) } else { 0 };
                    }
                }
                if is_large {
                    Budget::new(run.cx).require(held)?;
                }
                inputs = &inputs[call.width()..];
            }
            self.input.advance();
        }
        Ok(true)
    }
}

async fn finish_sorted(run: &mut Run<'_>, call: &AggregateCall, sorter: Sorter) -> Result<Value> {
    let mut sorted = sorter.finish().await?;
    let mut state = call.start();
    let mut previous = Vec::new();
    let mut row = Rows::default();
    while let Some((key, payload)) = sorted.next()? {
        if !(call.distinct && key == previous) {
            key.clone_into(&mut previous);
            row.clear();
            spill::decode_row(payload, &mut row)?;
            pure(|| state.update(&run.cx.env, &row.last()[..call.arguments]))?;
        }
        run.cx.spend(1).await?;
    }
    pure(|| state.finish(&run.cx.env))
}

impl Operator for Streaming<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        while out.has_room(want) && self.input.has_row(run, BATCH_ROWS).await? {
            self.had_input = true;
            self.start_group(run);
            while self.accumulate(run)? && self.input.has_row(run, BATCH_ROWS).await? {
                let mut held = 0;
                for state in &mut self.states {
                    match state {
                        State::Sorting(sorting) => sorting.0.make_room().await?,
                        State::Running(state) => held += state.heap_bytes(),
                    }
                }
                Budget::new(run.cx).require(held)?;
            }
            for key in self.keys.drain(..) {
                out.push_value(key);
            }
            for (call, state) in self.plan.calls.iter().zip(self.states.drain(..)) {
                out.push_value(match state {
                    State::Running(state) => pure(|| state.finish(&run.cx.env))?,
                    State::Sorting(sorting) => {
                        Box::pin(finish_sorted(run, call, sorting.0)).await?
                    }
                });
            }
            out.end_row();
        }
        if !self.had_input {
            emit_empty_groups(run, self.plan, &mut self.empty_groups, out, want)?;
        }
        Ok(())
    }
}

struct Hashing<'p> {
    plan: &'p Aggregate,
    input: Reader<'p>,
    sort_groups: bool,
    output: Option<Source<'p>>,
}

/// The groups that fitted in memory.
struct Groups<'p> {
    plan: &'p Aggregate,
    table: KeyTable,
    /// One for each call of each group.
    states: Vec<Accumulator>,
    budget: Budget,
    /// How many groups have been started and not yet given out.
    held: usize,
}

impl<'p> Hashing<'p> {
    /// Consumes the whole input, and gives a source of the finished groups.
    async fn read_all(&mut self, run: &mut Run<'_>) -> Result<Source<'p>> {
        let plan = self.plan;
        if !self.input.has_row(run, BATCH_ROWS).await? {
            return Ok(Source::of(Streaming::new(plan, Reader::ended())));
        }
        let table = KeyTable::default();
        let budget = Budget::new(run.cx);
        let mut groups = Groups { plan, table, states: Vec::new(), budget, held: 0 };
        // Hash the rows. Once memory is full, those of groups that are not in the table go to a
        // sorter.
        let order = sort::ascending(0..plan.keys);
        let mut overflow = None::<Sorter>;
        while self.input.has_row(run, BATCH_ROWS).await? {
            for row in self.input.batch.iter() {
                let key = row[..plan.keys].iter();
                let group = match &mut overflow {
                    None => groups.table.add(key).0,
                    Some(sorter) => {
                        let Some(group) = groups.table.find(key) else {
                            sorter.push_row(row, &order)?;
                            continue;
                        };
                        group
                    }
                };
                if !groups.accumulate(run, group, row)? && overflow.is_none() {
                    overflow = Some(Sorter::new(run.cx));
                }
            }
            self.input.at = self.input.batch.len();
            if let Some(sorter) = &mut overflow {
                sorter.make_room().await?;
            }
        }

        // The result is the hashed groups together with those streamed from the sorter, merged in
        // order if the plan asks for that.
        let mut hashed = Source::of(groups);
        if self.sort_groups {
            hashed = sort::open(Reader::over(hashed), order, None);
        }
        let Some(sorter) = overflow else { return Ok(hashed) };
        let streamed = Source::of(Streaming {
            had_input: true,
            ..Streaming::new(plan, sort::read(sorter).await?)
        });
        let keys = if self.sort_groups { plan.keys } else { 0 };
        Ok(Source::of(Interleave { sides: [hashed, streamed].map(Reader::over), keys }))
    }
}

impl Operator for Hashing<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        let output = match &mut self.output {
            Some(output) => output,
            None => {
                let output = Box::pin(self.read_all(run)).await?;
                self.output.insert(output)
            }
        };
        output.pull(run, out, want).await.map(drop)
    }
}

impl Groups<'_> {
    /// Adds a row to its group, which is started if it is new. Returns false if there is no room
    /// for further groups.
    #[inline]
    fn accumulate(&mut self, run: &Run<'_>, group: usize, row: &[Value]) -> Result<bool> {
        let calls = &self.plan.calls;
        let (keys, mut inputs) = row.split_at(self.plan.keys);
        let is_new = group == self.held;
        let mut grown = 0;
        if is_new {
            self.held += 1;
            self.states.extend(calls.iter().map(AggregateCall::start));
            grown =
                row_bytes(keys) + KeyTable::ENTRY_BYTES + calls.len() * size_of::<Accumulator>();
        }
        for (call, state) in calls.iter().zip(&mut self.states[group * calls.len()..]) {
            if call.takes(inputs) {
                let before = state.heap_bytes();
                pure(|| state.update(&run.cx.env, &inputs[..call.arguments]))?;
                grown += state.heap_bytes().saturating_sub(before);
                if grown > MAX_VALUE_BYTES {
                    self.budget.require(std::mem::take(&mut grown))?;
                }
            }
            inputs = &inputs[call.width()..];
        }
        if is_new {
            return Ok(self.budget.admit(grown));
        }
        // The groups that are here must stay, however they grow.
        if grown > 0 {
            self.budget.require(grown)?;
        }
        Ok(true)
    }
}

impl Operator for Groups<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        let calls = self.plan.calls.len();
        while out.has_room(want) && self.held > 0 {
            let group = self.table.keys.len() - self.held;
            self.held -= 1;
            for key in self.table.keys.take_row(group) {
                out.push_value(key);
            }
            for state in &self.states[group * calls..][..calls] {
                out.push_value(pure(|| state.finish(&run.cx.env))?);
            }
            out.end_row();
        }
        run.cx.spend(out.len()).await
    }
}

/// Merges two sources that are in the order of their first `keys` columns.
struct Interleave<'p> {
    sides: [Reader<'p>; 2],
    keys: usize,
}

impl Operator for Interleave<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        let [a, b] = &mut self.sides;
        while out.has_room(want) {
            match (a.has_row(run, BATCH_ROWS).await?, b.has_row(run, BATCH_ROWS).await?) {
                (false, false) => break,
                (true, false) => out.push(a.take()),
                (true, true) if a.row()[..self.keys] <= b.row()[..self.keys] => out.push(a.take()),
                _ => out.push(b.take()),
            }
        }
        Ok(())
    }
}
