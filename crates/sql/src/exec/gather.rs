//! Running a pipeline on workers ([`PlanNode::is_divisible`]).
//!
//! Every pipeline starts in its session, so a short one pays nothing and no estimate is needed. Once it has
//! worked for long enough, its scan ends early. The operators above finish with the rows that they have, and
//! each adds what workers will need to the scan's [`Rest`]. Whoever reads the top then goes on with a
//! [`Gather`].

use std::collections::VecDeque;
use std::sync::Arc;

use ledgerline_catalog::row_format::Rows;
use ledgerline_engine::Snapshot;
use ledgerline_planner::plan::{Actual, Grouping, Op, PlanNode};
use ledgerline_value::{Result, SqlError, Value};
use rustc_hash::FxHashMap;

use super::evaluate::Answer;
use super::join::shared_join::SharedJoin;
use super::{BATCH_ROWS, Operator, Run, RunState, Source, aggregate};
use crate::Context;
use crate::context::TURN_ROWS;
use crate::parallel::{Done, PIECE_BYTES, Piece, Span, Splitter, Work};
use crate::statement::Plan;

/// What a pipeline has left undone.
#[derive(Default)]
pub(super) struct Rest {
    pub spans: Vec<Span>,
    /// One for each of its joins, from the lowest up.
    pub joins: Vec<SharedJoin>,
}

/// Which keys the scan at the bottom of a pipeline reads.
#[derive(Clone, Copy)]
pub(super) enum Feed<'f> {
    Whole,
    /// It may end early, and the reader of the pipeline must then take its [`Rest`].
    Divisible,
    /// Only these. A join that has no [`SharedJoin`] chooses its way as usual.
    Spans(&'f [Span], &'f [SharedJoin]),
}

impl<'f> Feed<'f> {
    pub fn spans(self) -> &'f [Span] {
        if let Feed::Spans(spans, _) = self { spans } else { &[] }
    }
}

/// How long a scan goes on in its session. All the session's work counts, so a small table is divided too
/// if each of its rows costs much.
#[derive(Clone, Copy)]
pub(super) enum Patience {
    Endless,
    Unstarted,
    /// A value of [`crate::context::ExecState::turns`].
    Until(u64),
}

impl Patience {
    pub fn of(feed: Feed<'_>) -> Patience {
        if matches!(feed, Feed::Divisible) { Patience::Unstarted } else { Patience::Endless }
    }

    #[inline]
    pub fn has_run_out(&mut self, run: &Run<'_>) -> bool {
        /// What a row is taken to weigh, since the setting is in bytes and work is counted in rows.
        const ROW_BYTES: u64 = 64;
        if let Patience::Unstarted = self {
            let settings = &run.cx.session.settings.parallel;
            let turns = settings.least_bytes.div_ceil(ROW_BYTES * TURN_ROWS as u64);
            *self = match run.state.role {
                // Part of the present turn has passed already.
                Role::Leader(_) if settings.for_queries > 0 => {
                    Patience::Until(run.cx.exec.turns + turns + turns.min(1))
                }
                _ => Patience::Endless,
            };
        }
        matches!(*self, Patience::Until(turns) if run.cx.exec.turns >= turns)
    }
}

/// A statement's part in parallel work.
#[derive(Default)]
pub enum Role {
    /// Its scans never end early.
    #[default]
    Alone,
    Leader(Arc<Plan>),
    Worker {
        /// Set as it fails for want of a subquery's answer, which only the leader computes.
        lacks_answer: bool,
    },
}

/// All that a worker needs to run a piece. It holds the plan, as a worker may outlast its statement.
struct Pipeline {
    plan: Arc<Plan>,
    /// The address of the pipeline's top, or of the aggregate above it.
    top: usize,
    params: Vec<Value>,
    outer: Vec<Value>,
    answers: Vec<(usize, Answer)>,
    joins: Vec<SharedJoin>,
    is_analyzed: bool,
}

struct Output {
    batches: VecDeque<Rows>,
    actuals: Option<Box<FxHashMap<usize, Actual>>>,
}

/// Opens a pipeline, or the first half of the aggregate above one, over some keys.
fn open<'p>(top: &'p PlanNode, spans: &[Span], joins: &[SharedJoin]) -> Source<'p> {
    let feed = Feed::Spans(spans, joins);
    match &top.op {
        Op::Aggregate(plan) => aggregate::open_partial(plan, feed),
        // The rows are counted as they leave the gather.
        _ => Source { node: 0, ..Source::open_with(top, feed) },
    }
}

/// Lists a pipeline's operators, from the top down.
fn operators(top: &PlanNode) -> impl Iterator<Item = &PlanNode> + Send {
    let first = if let Op::Aggregate(plan) = &top.op { &plan.input } else { top };
    std::iter::successors(Some(first), |node| node.driver())
}

impl Work for Pipeline {
    /// `None` if the leader must run the piece.
    type Output = Option<Output>;

    async fn run(
        &self,
        cx: &mut Context,
        snapshot: &Snapshot,
        span: &Span,
    ) -> Result<Done<Self::Output>> {
        let lost = || SqlError::internal("a worker cannot find its operators");
        let top = self.plan.find_node(self.top).ok_or_else(lost)?;
        let mut state = RunState {
            snapshot: Some(snapshot.clone()),
            outer: self.outer.clone(),
            answers: self.answers.clone(),
            actuals: self.is_analyzed.then(Box::default),
            role: Role::Worker { lacks_answer: false },
            ..RunState::default()
        };
        let run = &mut Run::new(cx, &self.params, &mut state);
        let mut source = open(top, std::slice::from_ref(span), &self.joins);
        let (mut batches, mut bytes) = (VecDeque::new(), 0);
        while bytes <= PIECE_BYTES {
            let mut batch = Rows::default();
            match source.pull(run, &mut batch, BATCH_ROWS).await {
                Ok(true) => bytes += batch.bytes() + size_of::<Rows>(),
                Ok(false) => {
                    let output = Some(Output { batches, actuals: run.state.actuals.take() });
                    return Ok(Done { output, bytes, stopped_at: None });
                }
                Err(_) if matches!(run.state.role, Role::Worker { lacks_answer: true }) => break,
                Err(error) => return Err(error),
            }
            batches.push_back(batch);
        }
        Ok(Done { output: None, bytes, stopped_at: None })
    }
}

/// Gives the rows of a pipeline's [`Rest`], in the order of the scan.
pub(super) struct Gather<'p> {
    top: &'p PlanNode,
    splitter: Splitter<Pipeline>,
    joins: Vec<SharedJoin>,
    /// The outer columns as they were when the scan ended.
    outer: Vec<Value>,
    /// `None` once the leader has learnt something that workers could use.
    pipeline: Option<Arc<Pipeline>>,
    /// A worker's rows, and how many of the first batch have been given.
    batches: VecDeque<Rows>,
    given: usize,
    /// What the leader is running itself.
    own: Option<Source<'p>>,
    is_abandoned: bool,
}

impl<'p> Gather<'p> {
    /// If `top` is an aggregate, the rows are its partial results.
    pub fn new(run: &Run<'_>, top: &'p PlanNode, rest: Rest) -> Self {
        let mut gather = Gather {
            top,
            splitter: Splitter::new(
                run.cx,
                rest.spans,
                run.cx.session.settings.parallel.for_queries,
            ),
            joins: rest.joins,
            outer: run.state.outer.clone(),
            pipeline: None,
            batches: VecDeque::new(),
            given: 0,
            own: None,
            is_abandoned: false,
        };
        // A cursor's client may change the time zone between two rows, which workers would have made already.
        let is_read_at_once = matches!(&top.op, Op::Aggregate(it) if it.keys == 0 || it.strategy != Grouping::Streaming);
        if !is_read_at_once && top.follows_settings() {
            gather.abandon(None);
        }
        gather
    }

    /// Moves on to the next piece. Returns false at the end.
    async fn advance(&mut self, run: &mut Run<'_>) -> Result<bool> {
        if self.is_abandoned {
            return Ok(false);
        }
        let Some(pipeline) = self.prepare(run).await? else {
            self.abandon(None);
            return Ok(true);
        };
        let piece = self.splitter.next(run.cx, run.state.snapshot(), &pipeline).await?;
        if let Some(all) = run.state.actuals.as_mut().filter(|_| self.splitter.launched > 0) {
            let scan = operators(self.top).last().unwrap_or(self.top);
            all.entry(scan.address()).or_default().workers = self.splitter.launched;
        }
        match piece {
            None => return Ok(false),
            Some(Piece::Done(_, Some(Output { batches, actuals }))) => {
                self.batches = batches;
                if let (Some(all), Some(actuals)) = (&mut run.state.actuals, actuals) {
                    self.add_actuals(all, *actuals);
                }
            }
            Some(Piece::Untried(span)) if self.splitter.launched == 0 => self.abandon(Some(span)),
            Some(Piece::Done(span, None) | Piece::Untried(span)) => {
                self.own = Some(open(self.top, &[span], &self.joins));
                self.pipeline = None;
            }
            // The row at fault may be one that the reader never asks for.
            Some(Piece::Failed(span)) => self.abandon(Some(span)),
        }
        Ok(true)
    }

    /// Returns what the next workers are given, or `None` if some join cannot be shared.
    async fn prepare(&mut self, run: &mut Run<'_>) -> Result<Option<Arc<Pipeline>>> {
        let mut shared = self.joins.iter_mut().rev();
        for node in operators(self.top) {
            if let Op::Join(join) = &node.op
                && let Some(shared) = shared.next()
                && shared.must_decide(run, join, self.splitter.workers()).await?
            {
                self.pipeline = None;
                if !shared.decide(run, join).await? {
                    return Ok(None);
                }
            }
        }
        let Role::Leader(plan) = &run.state.role else { return Ok(None) };
        let describe = || Pipeline {
            plan: plan.clone(),
            top: self.top.address(),
            params: run.params.to_vec(),
            outer: self.outer.clone(),
            answers: run.state.answers.clone(),
            joins: self.joins.clone(),
            is_analyzed: run.state.actuals.is_some(),
        };
        Ok(Some(self.pipeline.get_or_insert_with(|| Arc::new(describe())).clone()))
    }

    /// Leaves all that remains to the leader.
    fn abandon(&mut self, first: Option<Span>) {
        let spans: Vec<_> = first.into_iter().chain(self.splitter.abandon()).collect();
        self.joins.retain(|join| join.table.is_some());
        self.own = Some(open(self.top, &spans, &self.joins));
        self.is_abandoned = true;
    }

    fn add_actuals(&self, all: &mut FxHashMap<usize, Actual>, piece: FxHashMap<usize, Actual>) {
        let workers = self.splitter.launched;
        for (node, part @ Actual { loops, rows, time, .. }) in piece {
            let sum = all.entry(node).or_default();
            sum.loops += loops;
            sum.rows += rows;
            sum.page_uses += part.page_uses;
            sum.page_reads += part.page_reads;
            sum.temporary_bytes += part.temporary_bytes;
            // The pieces of the pipeline itself are parts of one loop, and run side by side.
            sum.time += if loops == 0 { time / workers as u32 } else { time };
        }
    }
}

impl Operator for Gather<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        loop {
            if let Some(batch) = self.batches.front_mut() {
                let end = batch.len().min(self.given + want);
                if end - self.given == batch.len() {
                    out.append(batch);
                } else {
                    (self.given..end).for_each(|at| out.push(batch.take_row(at)));
                }
                self.given = end;
                if end >= batch.len() {
                    self.batches.pop_front();
                    self.given = 0;
                }
                return run.cx.spend(out.len()).await;
            }
            if let Some(own) = &mut self.own
                && own.pull(run, out, want).await?
            {
                return Ok(());
            }
            self.own = None;
            if !Box::pin(self.advance(run)).await? {
                return Ok(());
            }
        }
    }
}
