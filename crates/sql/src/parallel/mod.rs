//! Splitting work by key range.
//!
//! A [`Splitter`] cuts ranges of keys into pieces as it goes, has *workers* do some [`Work`] on each, and
//! gives the results to its session in the order of the keys. So the session sees what it would have
//! computed alone. Workers only read, and so a piece can always be done again. When one fails, the session
//! does that piece itself, and every error that a client sees is the session's own.

mod neighbours;
mod pass;
mod worker;

use std::collections::VecDeque;
use std::ops::Bound;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ledgerline_catalog::EngineResult;
use ledgerline_engine::{Cursor, Direction, Snapshot, Stride, TreeId};
use ledgerline_value::Result;
use tokio::sync::Semaphore;

use self::neighbours::Neighbours;
pub use self::pass::{Pass, Visit, Visitor, is_large, needs_session};
pub use self::worker::{Job, Running, Worker, spawn_in_background};
use crate::Context;

/// About the most that a piece's output may take. Each worker is charged for this much.
pub const PIECE_BYTES: usize = 2 << 20;
/// Pieces are made to take between this and four times this. That spreads the cost of starting one thin,
/// and leaves few workers idle at the end.
const PIECE_TIME: Duration = Duration::from_millis(2);
/// A piece's size is in keys below this, and from here on in leaves that count as so many keys each.
const KEYS_PER_LEAF: usize = 32;
const MAX_PIECE_SIZE: usize = 256 * KEYS_PER_LEAF;

/// The keys of a tree from `low` on, and below `high`.
#[derive(Clone)]
pub struct Span {
    pub tree: TreeId,
    pub low: Vec<u8>,
    pub high: Option<Vec<u8>>,
    /// Tells the work what the tree is, such as which of a table's partitions.
    pub label: usize,
}

impl Span {
    pub fn all(tree: TreeId) -> Span {
        Span { tree, low: Vec::new(), high: None, label: 0 }
    }

    pub fn scan(&self, cx: &mut Context, snapshot: &Snapshot) -> Cursor {
        let high = self.high.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
        let low = Bound::Included(&self.low[..]);
        let mut cursor = cx.txn.scan(snapshot, self.tree, low, high, Direction::Forward);
        cursor.expect_to_read_all();
        cursor
    }
}

/// What is done with each piece. On a worker it has a snapshot, the catalog and the settings.
pub trait Work: Send + Sync + 'static {
    type Output: Send + 'static;

    fn run(
        &self,
        cx: &mut Context,
        snapshot: &Snapshot,
        span: &Span,
    ) -> impl Future<Output = Result<Done<Self::Output>>> + Send;
}

struct PieceJob<W> {
    work: Arc<W>,
    snapshot: Snapshot,
    span: Span,
    turns: Arc<Semaphore>,
}

impl<W: Work> Job for PieceJob<W> {
    type Output = W::Output;

    async fn run(self, cx: &mut Context) -> Result<Done<W::Output>> {
        let _turn = self.turns.acquire().await;
        cx.txn.release_old_view();
        self.work.run(cx, &self.snapshot, &self.span).await
    }
}

pub struct Done<T> {
    pub output: T,
    /// The memory that the output takes, by which later pieces are sized.
    pub bytes: usize,
    /// The first key that was not dealt with, if the output reached [`PIECE_BYTES`] before the end.
    pub stopped_at: Option<Vec<u8>>,
}

pub enum Piece<T> {
    Done(Span, T),
    /// There was no worker for it.
    Untried(Span),
    Failed(Span),
}

pub struct Splitter<W: Work> {
    /// What has not been cut yet, in order.
    spans: VecDeque<Span>,
    /// The pieces before those, in order, with their sizes. Dropping one stops its worker.
    running: VecDeque<(Span, Running<W::Output>, usize)>,
    /// What is left of the piece before those, if the session has stopped early in it.
    begun_by_session: Option<Span>,
    idle: Vec<Worker>,
    /// How many pieces may be computed at once. As many again may wait for their turn or their reader.
    workers: usize,
    turns: Arc<Semaphore>,
    /// How many pieces may be under way. It starts low and grows as they are read, since a reader may
    /// want only a few.
    window: usize,
    neighbours: Neighbours,
    size: usize,
    is_forced: bool,
    /// The most workers that have had pieces at one time.
    pub launched: usize,
}

impl<W: Work> Splitter<W> {
    /// With no `workers`, the session does every piece.
    pub fn new(cx: &Context, spans: impl IntoIterator<Item = Span>, workers: usize) -> Self {
        let workers = workers.min(cx.txn.client().engine().host().runtime.cores());
        let is_forced = cx.session.settings.parallel.is_forced();
        Splitter {
            spans: spans.into_iter().collect(),
            running: VecDeque::new(),
            begun_by_session: None,
            idle: Vec::new(),
            workers,
            turns: Arc::new(Semaphore::new(workers)),
            window: 4,
            neighbours: Neighbours::new(cx),
            size: if is_forced { 1 } else { 2 * KEYS_PER_LEAF },
            is_forced,
            launched: 0,
        }
    }

    pub fn workers(&self) -> usize {
        self.workers
    }

    /// Returns the next piece, or `None` at the end. Pieces that are started by this call use `snapshot`
    /// and `work`, and the one that is returned may have used those of an earlier call.
    pub async fn next(
        &mut self,
        cx: &mut Context,
        snapshot: &Snapshot,
        work: &Arc<W>,
    ) -> Result<Option<Piece<W::Output>>> {
        let turns = self.turns.clone();
        let job = |span| PieceJob {
            work: work.clone(),
            snapshot: snapshot.clone(),
            span,
            turns: turns.clone(),
        };
        let most = self.window.min(2 * self.workers).min(self.neighbours.most_pieces(cx));
        while self.running.len() < most.max(1)
            && let Some(span) = self.cut(cx, snapshot).await?
        {
            let is_alone = self.running.is_empty() && self.spans.is_empty() && !self.is_forced;
            match if is_alone { None } else { self.worker(cx, snapshot) } {
                Some(worker) => {
                    self.running.push_back((span.clone(), worker.start(job(span)), self.size));
                    self.launched = self.launched.max(self.running.len().min(self.workers));
                }
                None if self.running.is_empty() => {
                    self.resize(self.size, Duration::ZERO, 0);
                    return Ok(Some(Piece::Untried(span)));
                }
                None => {
                    self.spans.push_front(span);
                    break;
                }
            }
        }
        let Some((_, running, _)) = self.running.front_mut() else { return Ok(None) };
        let finished = cx.session.backend.interruptible(running.finish()).await?;
        let (span, _, size) = self.running.pop_front().expect("it was just awaited");
        let Some((mut worker, done, time)) = finished else { return Ok(Some(Piece::Failed(span))) };
        cx.txn.add_reads(worker.take_reads());
        worker.hand_over_counts();
        self.window += 2;
        self.resize(size, time, done.bytes);
        match done.stopped_at {
            Some(low) => {
                let rest = Span { low, ..span.clone() };
                self.running.push_front((rest.clone(), worker.start(job(rest)), size));
            }
            None => self.idle.push(worker),
        }
        Ok(Some(Piece::Done(span, done.output)))
    }

    /// The same, but the session does any piece that no worker has done.
    pub async fn next_output(
        &mut self,
        cx: &mut Context,
        snapshot: &Snapshot,
        work: &Arc<W>,
    ) -> Result<Option<W::Output>> {
        let span = match self.begun_by_session.take() {
            Some(span) => span,
            None => match self.next(cx, snapshot, work).await? {
                Some(Piece::Untried(span) | Piece::Failed(span)) => span,
                Some(Piece::Done(_, output)) => return Ok(Some(output)),
                None => return Ok(None),
            },
        };
        let done = work.run(cx, snapshot, &span).await?;
        self.begun_by_session = done.stopped_at.map(|low| Span { low, ..span });
        Ok(Some(done.output))
    }

    /// Takes out all that no piece has yet, so that the end comes after the pieces that are under way.
    pub fn wind_down(&mut self) -> impl Iterator<Item = Span> {
        self.spans.drain(..)
    }

    /// Stops the workers, and returns all that has not been given out.
    pub fn abandon(&mut self) -> impl Iterator<Item = Span> {
        self.idle.clear();
        self.running.drain(..).map(|(span, ..)| span).chain(self.spans.drain(..))
    }

    async fn cut(&mut self, cx: &mut Context, snapshot: &Snapshot) -> Result<Option<Span>> {
        let Some(rest) = self.spans.front_mut() else { return Ok(None) };
        let stride = match self.size / KEYS_PER_LEAF {
            0 => Stride::Keys(self.size),
            leaves => Stride::Leaves(leaves),
        };
        let end = cx.txn.key_after(snapshot, rest.tree, &rest.low, stride).await.sql()?;
        Ok(match end.filter(|end| rest.high.as_ref().is_none_or(|high| end < high)) {
            Some(end) => {
                let low = std::mem::replace(&mut rest.low, end.clone());
                Some(Span { low, high: Some(end), ..*rest })
            }
            None => self.spans.pop_front(),
        })
    }

    fn worker(&mut self, cx: &Context, snapshot: &Snapshot) -> Option<Worker> {
        if self.workers == 0 || !cx.txn.may_fork_for(snapshot) {
            return None;
        }
        self.idle.pop().or_else(|| Worker::new(cx))
    }

    /// Sizes the next pieces by one of `size` that computed for `time` and gave `bytes`.
    fn resize(&mut self, size: usize, time: Duration, bytes: usize) {
        if time > 4 * PIECE_TIME || bytes > PIECE_BYTES / 2 {
            self.size = self.size.min(size.div_ceil(2));
        } else if time < PIECE_TIME && bytes < PIECE_BYTES / 8 {
            let growth = if self.is_forced || time > PIECE_TIME / 2 { 2 } else { 4 };
            self.size = self.size.max(MAX_PIECE_SIZE.min(growth * size));
        }
    }
}

/// Also returns how long the future was being polled. Its waits for storage say nothing of its size.
async fn timed<T>(future: impl Future<Output = T>) -> (T, Duration) {
    let (mut future, mut time) = (std::pin::pin!(future), Duration::ZERO);
    std::future::poll_fn(|task| {
        let began = Instant::now();
        let polled = future.as_mut().poll(task);
        time += began.elapsed();
        polled.map(|output| (output, time))
    })
    .await
}
