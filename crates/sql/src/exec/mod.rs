//! Running a plan.
//!
//! Operators are pulled for a batch of rows at a time, and keep no borrow of the [`Context`] between
//! batches, so a portal is just an operator tree that nobody is pulling. The caller says how many rows
//! it wants. An operator that locks rows or calls functions gives one at a time whatever was asked, so
//! that it never works ahead of its consumer ([`PlanNode::has_effects`]).

/// [`Run::eval`] with no future unless the expression waits, for the paths of single-row statements.
macro_rules! eval {
    ($run:ident, $expr:expr, $row:expr) => {
        match $expr.waits {
            true => $run.eval_waiting($expr, $row, &ledgerline_value::Value::Null).await,
            false => $expr.eval(&$run.scope($row)),
        }
    };
}

mod aggregate;
mod call;
mod cte;
pub(crate) mod domain;
mod evaluate;
mod expand;
mod gather;
mod join;
mod key_table;
mod lock;
pub mod modify;
mod pipe;
mod recursive;
mod scan;
mod sort;
mod spill;
mod unfenced;
mod user_aggregate;
mod window;
mod write;

use std::sync::Arc;
use std::time::Instant;

pub use self::scan::foresight::ROWS_AHEAD;
pub use self::spill::memory::Budget;
pub(crate) use self::spill::row_file::{Packer, RowFile, Unpacker};
pub use self::spill::sorter::Sorter;
pub use self::spill::spool::{Spool, SpoolReader};
pub use self::write::write_parts::run_write_part;
pub(crate) use expand::{add_item, as_bound};
use futures::future::BoxFuture;
pub use gather::Role;
use gather::{Feed, Gather, Rest};
use ledgerline_catalog::row_format::Rows;
use ledgerline_engine::Snapshot;
use ledgerline_engine::usage::Usage;
use ledgerline_planner::plan::{Actual, Op, PlanNode};
use ledgerline_value::{Result, Value};
pub use lock::Locker;
use rustc_hash::FxHashMap;
pub(crate) use scan::key_prefixes::KeyPrefixes;
pub use scan::read_one;
pub use spill::records;
pub use write::{Scratch, finish_write, run_write};

use crate::Context;
use crate::exec::modify::AfterQueue;

/// Enough to spread the cost of a call thin, and few enough to stay in the processor's cache.
pub const BATCH_ROWS: usize = 256;

/// How many of a node's rows may be made before its consumer has dealt with the first.
fn batch_rows(node: &PlanNode) -> usize {
    if node.has_effects() { 1 } else { BATCH_ROWS }
}

/// One execution of a statement, as it is lent to an operator.
pub struct Run<'r> {
    pub cx: &'r mut Context,
    pub params: &'r [Value],
    pub state: &'r mut RunState,
}

/// What an execution keeps apart from its operators. Costs nothing until it is used.
#[derive(Default)]
pub struct RunState {
    /// `None` for an expression that is evaluated outside any statement.
    pub snapshot: Option<Snapshot>,
    /// The outer queries' columns that correlated subqueries read, indexed by
    /// [`ledgerline_planner::expr::ColId`].
    pub(crate) outer: Vec<Value>,
    /// The answers of subqueries that read no outer column.
    answers: Vec<(usize, evaluate::Answer)>,
    /// The last round of each recursion, by its id.
    stored: Vec<(usize, Arc<Spool>)>,
    ctes: Vec<cte::Started>,
    /// By [`ledgerline_planner::plan::HashedScan::id`].
    hashed_scans: FxHashMap<usize, scan::hashed_scan::Kept>,
    /// The catalog as of the snapshot, if the statement reads it. A cursor must not see DDL that runs before
    /// its first row, or between its rows.
    pub(crate) catalog: Option<Arc<ledgerline_catalog::Catalog>>,
    /// By the id of each correlated subquery.
    last_runs: FxHashMap<usize, evaluate::LastRun>,
    /// By [`ledgerline_planner::plan::Call::lasting`].
    calls: Vec<(usize, Box<call::Kept>)>,
    /// Set while a key's new value is computed to choose a lock. The update then computes it again.
    is_forecasting: bool,
    own_stamps: write::authorship::OwnStamps,
    /// The queue that all of a statement's writes share, while it is run in parts.
    pub after: Option<Box<AfterQueue>>,
    /// The foreign keys whose actions the statement may set off. Their checks keep their turns.
    pub keys_losing_parents: Vec<ledgerline_catalog::Oid>,
    /// What it has found in the indexes whose entries differ from what their expressions give.
    pub entries_by_row: FxHashMap<ledgerline_engine::TreeId, modify::EntriesByRow>,
    /// Whether the statement is a foreign key's action. Its caller puts the role back afterwards.
    pub is_key_action: bool,
    /// Whether the rows that a write returns before an error are wanted.
    pub fails_late: bool,
    /// For `EXPLAIN ANALYZE`, by the address of each node.
    pub actuals: Option<Box<FxHashMap<usize, Actual>>>,
    /// While this is held, the statement counts in [`crate::session::State::open_statements`].
    pub open: Option<Arc<()>>,
    /// Keeps the session's own DDL off the statement's tables.
    pub in_use: Option<crate::exec::modify::InUse>,
    pub role: Role,
}

impl<'r> Run<'r> {
    #[inline]
    pub fn new(cx: &'r mut Context, params: &'r [Value], state: &'r mut RunState) -> Run<'r> {
        Run { cx, params, state }
    }

    pub fn snapshot(&self) -> &Snapshot {
        self.state.snapshot()
    }

    /// Call before following `target`'s rules. In a foreign key's action, each partition's have their own role.
    #[inline]
    pub(crate) fn take_role_for(&mut self, target: &ledgerline_planner::write_rules::Target) {
        if self.state.is_key_action {
            self.cx.set_definer(Some(target.acts_as));
        }
    }
}

impl RunState {
    pub fn snapshot(&self) -> &Snapshot {
        self.snapshot.as_ref().expect("only statements read tables")
    }
}

trait Operator: Send {
    /// Adds between one and `want` rows to `out`, which is empty. Adding none means that the rows
    /// have run out, and every later call must add none too.
    fn next(
        &mut self,
        run: &mut Run<'_>,
        out: &mut Rows,
        want: usize,
    ) -> impl Future<Output = Result<()>> + Send;

    /// Once the rows have run out, takes what is left if its scan has ended early ([`Feed::Divisible`]).
    fn take_rest(&mut self) -> Option<Box<Rest>> {
        None
    }
}

/// [`Operator`] as a trait object.
trait ErasedOperator: Send {
    fn next_boxed<'a>(
        &'a mut self,
        run: &'a mut Run<'_>,
        out: &'a mut Rows,
        want: usize,
    ) -> BoxFuture<'a, Result<()>>;

    fn rest(&mut self) -> Option<Box<Rest>>;
}

impl<T: Operator> ErasedOperator for T {
    fn next_boxed<'a>(
        &'a mut self,
        run: &'a mut Run<'_>,
        out: &'a mut Rows,
        want: usize,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(self.next(run, out, want))
    }

    fn rest(&mut self) -> Option<Box<Rest>> {
        self.take_rest()
    }
}

/// A running operator. It does no work until it is first pulled.
pub struct Source<'p> {
    operator: Box<dyn ErasedOperator + 'p>,
    /// Its key in [`RunState::actuals`].
    node: usize,
    started: bool,
    /// The most rows that one pull gives.
    batch_rows: usize,
    /// Its node, if it is the top of a pipeline that may end early. It then goes on with a [`Gather`].
    top: Option<&'p PlanNode>,
}

impl<'p> Source<'p> {
    pub fn open(node: &'p PlanNode) -> Source<'p> {
        match node.is_divisible() {
            true => Source { top: Some(node), ..Source::open_with(node, Feed::Divisible) },
            false => Source::open_with(node, Feed::Whole),
        }
    }

    /// Opens the next operator down a pipeline that has this feed.
    fn open_below(node: &'p PlanNode, feed: Feed<'_>) -> Source<'p> {
        match feed {
            Feed::Whole => Source::open(node),
            _ => Source::open_with(node, feed),
        }
    }

    fn open_with(node: &'p PlanNode, feed: Feed<'_>) -> Source<'p> {
        let mut source = ledgerline_value::stack::with_stack(|| match &node.op {
            Op::Scan(scan) => match &scan.partitions {
                Some(plan) => {
                    Source::of(scan::partitions::ScanningPartitions::new(scan, plan, feed))
                }
                None => Source::of(scan::Scanning::new(scan, feed)),
            },
            Op::HashedScan(plan) => Source::of(scan::hashed_scan::Searching::new(plan)),
            Op::System(scan) => Source::of(pipe::SystemRows::new(scan)),
            Op::Values(rows) => Source::of(pipe::Values(rows.iter())),
            Op::Cte(query) => Source::of(cte::CteRows::new(query)),
            Op::WorkTable(id) => Source::of(recursive::WorkTableRows::new(*id)),
            Op::Filter(input, condition) => {
                Source::of(pipe::Filter(Source::open_below(input, feed), condition))
            }
            Op::Project(input, exprs) => {
                Source::of(pipe::Project::new(Source::open_below(input, feed), exprs))
            }
            Op::Expand { input, calls, ordinality } => {
                Source::of(expand::Expand::new(input, calls, *ordinality))
            }
            Op::Join(join) => Source::of(join::Joining::new(join, feed)),
            Op::Call(call) => Source::of(call::Calling::new(call)),
            Op::Aggregate(plan) => aggregate::open(node, plan),
            Op::Window(plan) => Source::of(window::Windowing::new(plan)),
            Op::Sort { input, keys, presorted: 0, bound } => {
                sort::open(Reader::open(input), keys.clone(), bound.as_deref())
            }
            Op::Sort { input, keys, presorted, bound } => {
                Source::of(sort::SortOfTies::new(input, keys, *presorted, bound.as_deref()))
            }
            Op::FirstOfRun(input, keys) => Source::of(pipe::FirstOfRun::new(input, keys)),
            Op::Limit { input, bounds, ties } => Source::of(pipe::Limit::new(input, bounds, ties)),
            Op::Merge { branches, keys } => Source::of(sort::Merging::new(branches, keys)),
            Op::Append(branches) => Source::of(pipe::Append::new(branches)),
            Op::Recursive { id, first, repeated, distinct } => {
                Source::of(recursive::Recursive::new(*id, first, repeated, *distinct))
            }
            Op::Lock { input, targets, recheck, follows_calls } => {
                Source::of(lock::Locking::new(input, targets, recheck, *follows_calls))
            }
        });
        source.node = node.address();
        source.batch_rows = batch_rows(node);
        source.started = matches!(feed, Feed::Spans(..));
        source
    }

    fn of(operator: impl Operator + 'p) -> Source<'p> {
        Source {
            operator: Box::new(operator),
            node: 0,
            started: false,
            batch_rows: BATCH_ROWS,
            top: None,
        }
    }

    /// Replaces `out` with up to `want` rows; false at the end.
    pub async fn pull(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<bool> {
        out.clear();
        let began = run.state.actuals.is_some().then(|| (Instant::now(), Usage::now()));
        loop {
            let mut next = self.operator.next_boxed(run, out, want.min(self.batch_rows));
            // Polls nest as deeply as the plan does.
            std::future::poll_fn(|task| {
                ledgerline_value::stack::with_stack(|| next.as_mut().poll(task))
            })
            .await?;
            drop(next);
            let Some(top) = self.top.take_if(|_| out.is_empty()) else { break };
            let Some(rest) = self.operator.rest() else { break };
            self.operator = Box::new(Gather::new(run, top, *rest));
        }
        if let (Some(began), Some(actuals)) = (began, &mut run.state.actuals) {
            let is_first = !std::mem::replace(&mut self.started, true);
            add_cost(actuals.entry(self.node).or_default(), began, is_first, out.len() as u64);
        }
        Ok(!out.is_empty())
    }
}

/// Adds a batch of `rows`, and all that has been spent since its work began, to an operator's figures.
pub fn add_cost(actual: &mut Actual, began: (Instant, Usage), starts_loop: bool, rows: u64) {
    let (time, usage) = (began.0.elapsed(), began.1.elapsed());
    if starts_loop {
        actual.loops += 1;
        actual.startup_time += time;
    }
    actual.rows += rows;
    actual.time += time;
    actual.page_uses += usage.page_uses;
    actual.page_reads += usage.page_reads;
    actual.temporary_bytes += usage.temporary_bytes;
}

/// A source, read one row at a time.
struct Reader<'p> {
    source: Option<Source<'p>>,
    batch: Rows,
    at: usize,
    /// What the source left undone at its end.
    rest: Option<Box<Rest>>,
}

impl<'p> Reader<'p> {
    fn open(node: &'p PlanNode) -> Reader<'p> {
        Reader::over(Source::open(node))
    }

    fn over(source: Source<'p>) -> Reader<'p> {
        Reader { source: Some(source), batch: Rows::default(), at: 0, rest: None }
    }

    fn ended() -> Reader<'p> {
        Reader { source: None, batch: Rows::default(), at: 0, rest: None }
    }

    /// Whether there is a current row. Reads up to `want` ahead if it must read.
    #[inline]
    async fn has_row(&mut self, run: &mut Run<'_>, want: usize) -> Result<bool> {
        if self.at < self.batch.len() {
            return Ok(true);
        }
        self.at = 0;
        if let Some(source) = &mut self.source
            && !source.pull(run, &mut self.batch, want).await?
        {
            self.rest = source.operator.rest();
            self.source = None;
        }
        run.cx.spend(self.batch.len()).await?;
        Ok(!self.batch.is_empty())
    }

    #[inline]
    fn row(&self) -> &[Value] {
        self.batch.row(self.at)
    }

    /// How many rows are at hand, with the current one.
    #[inline]
    fn remaining(&self) -> usize {
        self.batch.len() - self.at
    }

    /// The row that is so far after the current one.
    fn row_ahead(&self, distance: usize) -> &[Value] {
        self.batch.row(self.at + distance)
    }

    #[inline]
    fn advance(&mut self) {
        self.at += 1;
    }

    /// Moves the current row out, and advances.
    #[inline]
    fn take(&mut self) -> impl Iterator<Item = Value> {
        self.at += 1;
        self.batch.take_row(self.at - 1)
    }
}
