//! Grouping and aggregates.
//!
//! Input whose groups come together is streamed. Other input is hashed until memory is full; from
//! then on the rows of new groups go to a sorter, and are streamed from there at the end. If the hashed
//! groups themselves grow too large, their later rows go there too, and the stream takes their accumulators
//! over. So accumulators never have to be written out.
//!
//! If the input is divided among workers, each aggregates its piece to *partial* rows, which have a group's
//! keys and the state of each accumulator. The leader reads those in place of the rest of its input.

use futures::future::Either;
use ledgerline_catalog::row_format::{Rows, row_bytes};
use ledgerline_planner::expr::AggregateCall;
use ledgerline_planner::plan::{Aggregate, Grouping, PlanNode};
use ledgerline_value::panics::pure;
use ledgerline_value::{Accumulator, MAX_VALUE_BYTES, Result, Value};

use super::key_table::KeyTable;
use super::spill::memory::Budget;
use super::user_aggregate::UserState;
use super::{BATCH_ROWS, Feed, Gather, Operator, Reader, Run, Sorter, Source, sort, spill};

pub(super) fn open<'p>(node: &'p PlanNode, plan: &'p Aggregate) -> Source<'p> {
    let input = match plan.input.is_divisible() && plan.calls.iter().all(AggregateCall::can_merge) {
        true => Input {
            node: Some(node),
            ..Input::new(Reader::over(Source::open_with(&plan.input, Feed::Divisible)))
        },
        false => Input::new(Reader::open(&plan.input)),
    };
    open_over(plan, input, false)
}

/// Opens an operator that gives partial rows. A group may have several.
pub(super) fn open_partial<'p>(plan: &'p Aggregate, feed: Feed<'_>) -> Source<'p> {
    open_over(plan, Input::new(Reader::over(Source::open_with(&plan.input, feed))), true)
}

fn open_over<'p>(plan: &'p Aggregate, input: Input<'p>, gives_partial: bool) -> Source<'p> {
    match plan.strategy {
        Grouping::Streaming => Source::of(Streaming {
            gives_partial,
            had_input: gives_partial,
            ..Streaming::new(plan, input)
        }),
        Grouping::Hashed { sort_groups } => {
            let sort_groups = sort_groups && !gives_partial;
            Source::of(Hashing { plan, input, sort_groups, gives_partial, output: None })
        }
    }
}

struct Input<'p> {
    rows: Reader<'p>,
    /// Whether the rows are partial ones. Once they are, all later ones are too.
    is_partial: bool,
    /// The aggregate's own node, if the input may end early.
    node: Option<&'p PlanNode>,
}

impl<'p> Input<'p> {
    fn new(rows: Reader<'p>) -> Self {
        Input { rows, is_partial: false, node: None }
    }

    #[inline]
    async fn has_row(&mut self, run: &mut Run<'_>) -> Result<bool> {
        while !self.rows.has_row(run, BATCH_ROWS).await? {
            let Some((node, rest)) = self.node.zip(self.rows.rest.take()) else { return Ok(false) };
            self.rows = Reader::over(Source::of(Gather::new(run, node, *rest)));
            self.is_partial = true;
        }
        Ok(true)
    }

    /// Keeps all later rows of the same kind as the present one.
    fn keep_kind(&mut self, plan: &'p Aggregate) {
        if let Some(source) = self.rows.source.as_mut().filter(|_| !self.is_partial) {
            source.top = Some(&plan.input);
        }
    }
}

/// Adds one call's part of a row to its accumulator, and returns the rest of the row.
#[inline]
fn add_to<'r>(
    state: &mut Accumulator,
    run: &Run<'_>,
    call: &AggregateCall,
    inputs: &'r [Value],
    is_partial: bool,
) -> Result<&'r [Value]> {
    if is_partial {
        pure(|| state.merge(inputs))?;
        return Ok(&inputs[Accumulator::PARTIAL_WIDTH..]);
    }
    if call.takes(inputs) {
        let is_trivial = state.is_trivial();
        let mut update = || state.update(&run.cx.env, &inputs[..call.arguments]);
        if is_trivial { update()? } else { pure(update)? }
    }
    Ok(&inputs[call.width()..])
}

fn emit(state: &Accumulator, run: &Run<'_>, is_partial: bool, out: &mut Rows) -> Result<()> {
    if !is_partial {
        out.push_value(pure(|| state.finish(&run.cx.env))?);
        return Ok(());
    }
    for value in state.partial() {
        out.push_value(value);
    }
    Ok(())
}

/// Gives the groups that exist even without input, such as the one row of a bare `count(*)`. `next`
/// counts those that have been given.
async fn emit_empty_groups(
    run: &mut Run<'_>,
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
            out.push_value(match call.function.user() {
                Some(it) => UserState::start(run, it).await?.finish(run, it).await?,
                None => call.start().finish(&run.cx.env)?,
            });
        }
        out.end_row();
        *next += 1;
    }
    Ok(())
}

/// Aggregates input in which each group's rows come together, one group at a time.
struct Streaming<'p> {
    plan: &'p Aggregate,
    input: Input<'p>,
    gives_partial: bool,
    had_input: bool,
    empty_groups: usize,
    keys: Vec<Value>,
    states: Vec<State>,
    begun: Option<Box<Begun>>,
}

/// One aggregate's state for the current group.
enum State {
    Running(Accumulator),
    /// A user's aggregate, or one with `DISTINCT` or `ORDER BY`, collects its inputs, and runs when
    /// the group ends.
    Sorting(Box<(Sorter, Vec<ledgerline_planner::plan::SlotOrder>)>),
}

impl<'p> Streaming<'p> {
    fn new(plan: &'p Aggregate, input: Input<'p>) -> Self {
        let (keys, states) = Default::default();
        Streaming {
            plan,
            input,
            gives_partial: false,
            had_input: false,
            empty_groups: 0,
            keys,
            states,
            begun: None,
        }
    }

    fn start_group(&mut self, run: &Run<'_>) {
        self.keys.clear();
        self.keys.extend_from_slice(&self.input.rows.row()[..self.plan.keys]);
        if let Some(begun) = &mut self.begun
            && begun.resume(self.plan, &mut self.keys, &mut self.states)
        {
            return;
        }
        self.states.extend(self.plan.calls.iter().map(|call| {
            if !call.sorts() {
                return State::Running(call.start());
            }
            let mut keys = call.order.clone();
            keys.extend(&call.distinct_order);
            State::Sorting(Box::new((Sorter::new(run.cx), keys)))
        }));
    }

    /// Accumulates the batch's rows for as long as they belong to the current group. Returns false
    /// if it met a row of the next group, and true if the batch ran out.
    fn accumulate(&mut self, run: &Run<'_>) -> Result<bool> {
        // Many aggregates of one large value could fill the memory within a batch.
        let is_large = !self.input.rows.batch.has_room(usize::MAX);
        while self.input.rows.at < self.input.rows.batch.len() {
            let (keys, mut inputs) = self.input.rows.row().split_at(self.plan.keys);
            if *keys != self.keys {
                return Ok(false);
            }
            let mut held = 0;
            for (call, state) in self.plan.calls.iter().zip(&mut self.states) {
                match state {
                    State::Running(state) => {
                        inputs = add_to(state, run, call, inputs, self.input.is_partial)?;
                        held += if is_large { state.heap_bytes() } else { 0 };
                    }
                    State::Sorting(sorting) => {
                        if call.takes(inputs) {
                            sorting.0.push_row(&inputs[..call.width()], &sorting.1)?;
                            held += if is_large { row_bytes(&inputs[..call.width()]) } else { 0 };
                        }
                        inputs = &inputs[call.width()..];
                    }
                }
                if is_large {
                    Budget::new(run.cx).require(held)?;
                }
            }
            self.input.rows.advance();
        }
        Ok(true)
    }
}

async fn finish_sorted(run: &mut Run<'_>, call: &AggregateCall, sorter: Sorter) -> Result<Value> {
    let mut sorted = sorter.finish().await?;
    let mut state = match call.function.user() {
        Some(it) => Either::Left((UserState::start(run, it).await?, it)),
        None => Either::Right(call.start()),
    };
    let mut previous = Vec::new();
    let mut row = Rows::default();
    while let Some((key, payload)) = sorted.next()? {
        if !(call.distinct && key == previous) {
            key.clone_into(&mut previous);
            row.clear();
            spill::decode_row(payload, &mut row)?;
            let args = &row.last()[..call.arguments];
            match &mut state {
                Either::Left((state, it)) => state.update(run, it, args).await?,
                Either::Right(state) => pure(|| state.update(&run.cx.env, args))?,
            }
        }
        run.cx.spend(1).await?;
    }
    match state {
        Either::Left((mut state, it)) => state.finish(run, it).await,
        Either::Right(state) => pure(|| state.finish(&run.cx.env)),
    }
}

impl Operator for Streaming<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        while out.has_room(want) && self.input.has_row(run).await? {
            self.had_input = true;
            self.start_group(run);
            while self.accumulate(run)? && !self.gives_partial && self.input.has_row(run).await? {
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
                match state {
                    State::Running(state) => emit(&state, run, self.gives_partial, out)?,
                    State::Sorting(sorting) => {
                        out.push_value(Box::pin(finish_sorted(run, call, sorting.0)).await?)
                    }
                }
            }
            out.end_row();
            // Partial rows stop at a batch's end, so that no more is read than the leader's groups need.
            if self.gives_partial && self.input.rows.remaining() == 0 {
                break;
            }
        }
        if !self.had_input {
            Box::pin(emit_empty_groups(run, self.plan, &mut self.empty_groups, out, want)).await?;
        }
        Ok(())
    }
}

struct Hashing<'p> {
    plan: &'p Aggregate,
    input: Input<'p>,
    sort_groups: bool,
    gives_partial: bool,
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
    gives_partial: bool,
    /// Empty until the groups may grow no more. Then it tells of each whether the sorter has rows of it.
    is_unfinished: Vec<bool>,
}

/// The hashed groups whose later rows went to the sorter.
struct Begun {
    table: KeyTable,
    states: Vec<Accumulator>,
    budget: Budget,
}

impl Begun {
    /// Moves a group's accumulators to `states`. Returns false if the group is not here.
    fn resume(&mut self, plan: &Aggregate, keys: &mut [Value], states: &mut Vec<State>) -> bool {
        let Some(group) = self.table.find(keys.iter()) else { return false };
        // Equal keys may be written differently, and a group shows those of its first row.
        keys.clone_from_slice(self.table.keys.row(group));
        for state in take_states(plan, &mut self.states, group) {
            self.budget.release(state.heap_bytes());
            states.push(State::Running(state));
        }
        true
    }
}

/// Leaves a group with accumulators that have seen no row.
fn take_states(
    plan: &Aggregate,
    all: &mut [Accumulator],
    group: usize,
) -> impl Iterator<Item = Accumulator> {
    let own = plan.calls.iter().zip(&mut all[group * plan.calls.len()..]);
    own.map(|(call, state)| std::mem::replace(state, call.start()))
}

impl<'p> Hashing<'p> {
    /// Consumes the whole input, and gives a source of the finished groups.
    async fn read_all(&mut self, run: &mut Run<'_>) -> Result<Source<'p>> {
        let Hashing { plan, gives_partial, .. } = *self;
        if !self.input.has_row(run).await? {
            let nothing = Streaming::new(plan, Input::new(Reader::ended()));
            return Ok(Source::of(Streaming { had_input: gives_partial, ..nothing }));
        }
        let table = KeyTable::default();
        let budget = Budget::new(run.cx);
        let (states, is_unfinished) = Default::default();
        let mut groups =
            Groups { plan, table, states, budget, held: 0, gives_partial, is_unfinished };
        // Hash the rows. Once memory is full, those of groups that are not in the table go to a
        // sorter.
        let order = sort::ascending(0..plan.keys);
        let mut overflow = None::<Sorter>;
        while self.input.has_row(run).await? {
            for row in self.input.rows.batch.iter() {
                let key = row[..plan.keys].iter();
                let group = match &mut overflow {
                    None => groups.table.add(key).0,
                    Some(sorter) => {
                        let Some(group) = groups.table.find(key).filter(|&it| groups.takes_row(it))
                        else {
                            sorter.push_row(row, &order)?;
                            continue;
                        };
                        group
                    }
                };
                if !groups.accumulate(run, group, row, self.input.is_partial)? && overflow.is_none()
                {
                    overflow = Some(Sorter::new(run.cx));
                }
            }
            self.input.rows.at = self.input.rows.batch.len();
            if let Some(sorter) = &mut overflow {
                self.input.keep_kind(plan);
                sorter.make_room().await?;
            }
        }

        // The result is the hashed groups together with those streamed from the sorter, merged in
        // order if the plan asks for that.
        let begun = groups.take_unfinished(run).await?;
        let mut hashed = Source::of(groups);
        if self.sort_groups {
            hashed = sort::open(Reader::over(hashed), order, None);
        }
        let Some(sorter) = overflow else { return Ok(hashed) };
        let sorted =
            Input { is_partial: self.input.is_partial, ..Input::new(sort::read(sorter).await?) };
        let streamed = Source::of(Streaming {
            had_input: true,
            begun,
            gives_partial,
            ..Streaming::new(plan, sorted)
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
    /// Whether a group may have one more row. If not, the caller must give that row to the sorter.
    #[inline]
    fn takes_row(&mut self, group: usize) -> bool {
        let Some(is_unfinished) = self.is_unfinished.get_mut(group) else { return true };
        *is_unfinished = true;
        false
    }

    async fn take_unfinished(&mut self, run: &mut Run<'_>) -> Result<Option<Box<Begun>>> {
        if !self.is_unfinished.contains(&true) {
            return Ok(None);
        }
        let (mut table, mut states) = (KeyTable::default(), Vec::new());
        for group in (0..self.held).filter(|&group| self.is_unfinished[group]) {
            table.add(self.table.keys.row(group).iter());
            states.extend(take_states(self.plan, &mut self.states, group));
            run.cx.spend(1).await?;
        }
        let budget = std::mem::replace(&mut self.budget, Budget::new(run.cx));
        Ok(Some(Box::new(Begun { table, states, budget })))
    }

    /// Adds a row to its group, which is started if it is new. Returns false if there is no room
    /// for further groups.
    #[inline]
    fn accumulate(
        &mut self,
        run: &Run<'_>,
        group: usize,
        row: &[Value],
        is_partial: bool,
    ) -> Result<bool> {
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
            let before = state.heap_bytes();
            inputs = add_to(state, run, call, inputs, is_partial)?;
            grown += state.heap_bytes().saturating_sub(before);
            if grown > MAX_VALUE_BYTES {
                self.budget.require(std::mem::take(&mut grown))?;
            }
        }
        if is_new {
            return Ok(self.budget.admit(grown));
        }
        if grown > 0 && !self.budget.stretch(grown) {
            self.is_unfinished = vec![false; self.held];
            return Ok(false);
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
            if self.is_unfinished.get(group) == Some(&true) {
                continue;
            }
            for key in self.table.keys.take_row(group) {
                out.push_value(key);
            }
            for state in &self.states[group * calls..][..calls] {
                emit(state, run, self.gives_partial, out)?;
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
