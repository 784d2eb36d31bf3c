//! The threads of the apply workers, and how they and the applier divide a round's shares.
//!
//! Every commit waits for the last share. Shares differ in cost, and a thread may have to wait for a core.
//! So no share belongs to a thread: each takes the dearest that nobody has begun. It then applies the
//! shares that it planned, whose pages are in its processor's cache, and after those any that are left.

use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};

use ledgerline_host::{Host, Priority};
use ledgerline_log::Lsn;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};

use super::fit::Fit;
use super::worker::{Planned, Round};
use crate::cache::Cache;
use crate::{Result, wait_until};

const CORES_PER_THREAD: usize = 4;
/// Each thread costs two wake-ups a round, so more would cost more than they save.
const MAX_THREADS: usize = 7;

/// An apply worker on a thread of its own. The thread ends when this is dropped.
struct WorkerThread {
    /// A job that has not been begun.
    offered: Arc<Mutex<Option<Job>>>,
    wake: mpsc::Sender<()>,
}

/// The round is apart from the board, so that its commits are let go as soon as they are planned.
type Job = (Arc<Round>, Arc<Board>);

/// How far a round's shares have come.
struct Board {
    cache: Arc<Cache>,
    /// In order of their keys.
    shares: Box<[Share]>,
    /// Indexes of `shares`, the dearest first. Those before `next_to_plan` have been begun.
    order: Vec<usize>,
    next_to_plan: AtomicUsize,
    unplanned: Countdown,
    unapplied: Countdown,
    /// The LSN of the next batch.
    next_lsn: Lsn,
    fit: Fit,
    /// The LSN with which the shares are applied. It is `None` if the round has failed or has early
    /// batches, and the threads must then apply nothing.
    lsn: OnceLock<Option<Lsn>>,
    lsn_decided: Notify,
}

#[derive(Default)]
struct Share {
    planned: OnceLock<Result<Arc<Planned>>>,
    /// Whoever sets this applies the share. It is set only once the share is planned.
    is_taken_to_apply: AtomicBool,
}

struct Countdown {
    left: AtomicUsize,
    ended: Notify,
}

/// The applier's end of a round whose shares are all planned. If it is dropped before
/// [`Self::start_applying`], the threads apply nothing more.
pub(super) struct PlannedShares {
    /// In order of their keys.
    pub plans: Vec<Arc<Planned>>,
    board: Arc<Board>,
    /// The shares that the applier planned itself.
    own: Vec<usize>,
}

/// The workers' threads. The applier works beside them, and is not among them.
pub(super) struct Threads(Vec<WorkerThread>);

impl Threads {
    pub fn start(host: &Host) -> Self {
        let count = match host.runtime.cores() {
            ..4 => 0,
            4..6 => 2,
            cores => (cores / CORES_PER_THREAD).clamp(3, MAX_THREADS),
        };
        Self((0..count).map(|_| WorkerThread::start(host)).collect())
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Plans all of a round's shares. The threads begin to apply them once they are sure to add less than
    /// `room` to the batch `next_lsn`. `meanwhile` is called once the threads have been woken.
    pub async fn plan(
        &self,
        round: Arc<Round>,
        (next_lsn, room): (Lsn, usize),
        meanwhile: impl FnOnce(),
    ) -> Result<PlannedShares> {
        let board = Arc::new(Board::new(&round, next_lsn, room));
        let mut shares = PlannedShares { plans: Vec::new(), board: board.clone(), own: Vec::new() };
        let threads = &self.0[..round.ranges.threads()];
        threads.iter().for_each(|thread| thread.offer((round.clone(), board.clone())));
        if !threads.is_empty() {
            tracing::debug!("sharing a round among the workers");
        }
        meanwhile();
        while let Some(share) = board.plan_next(&round).await {
            shares.own.push(share);
            board.let_others_take_a_share().await;
        }
        board.unplanned.end().await;
        for share in &board.shares {
            shares.plans.push(share.planned.get().expect("none is unplanned").clone()?);
        }
        // A thread that has not woken by now would only hold on to the round's commits.
        threads.iter().for_each(|thread| drop(thread.offered.lock().take()));
        Ok(shares)
    }
}

impl PlannedShares {
    /// Whether the round has been proven to fit the next batch. It must then have no early batches.
    pub fn are_being_applied(&self) -> bool {
        self.board.lsn.get().is_some()
    }

    /// Has the threads apply the shares, unless they have been doing so already.
    pub fn start_applying(&self, lsn: Lsn) {
        let decided = self.board.decide(Some(lsn));
        assert_eq!(decided, Some(lsn), "the shares are applied with their batch's LSN");
    }

    /// Applies the shares that no thread has begun to, and waits for the others.
    pub async fn finish_applying(&self, lsn: Lsn) {
        self.board.apply_all(&self.own, lsn);
        self.board.unapplied.end().await;
    }
}

impl Drop for PlannedShares {
    fn drop(&mut self) {
        self.board.decide(None);
    }
}

impl Board {
    fn new(round: &Round, next_lsn: Lsn, room: usize) -> Self {
        let order = round.ranges.dearest_first();
        Self {
            cache: round.cache.clone(),
            shares: order.iter().map(|_| Share::default()).collect(),
            next_to_plan: AtomicUsize::new(0),
            unplanned: Countdown::new(order.len()),
            unapplied: Countdown::new(order.len()),
            next_lsn,
            fit: Fit::new(room, order.len()),
            order,
            lsn: OnceLock::new(),
            lsn_decided: Notify::new(),
        }
    }

    /// Plans a share that nobody has begun, if there is one, and says which.
    async fn plan_next(&self, round: &Round) -> Option<usize> {
        let share = *self.order.get(self.next_to_plan.fetch_add(1, Relaxed))?;
        let bound = |bytes| {
            if self.lsn.get().is_none() && self.fit.is_proven_by(share, bytes) {
                self.decide(Some(self.next_lsn));
            }
        };
        let planned = round.plan(share, bound).await.map(Arc::new);
        assert!(self.shares[share].planned.set(planned).is_ok(), "a share is planned once");
        self.unplanned.count_one();
        Some(share)
    }

    /// Where the workers are only tasks, this gives them their turn.
    async fn let_others_take_a_share(&self) {
        if self.next_to_plan.load(Relaxed) < self.order.len() {
            tokio::task::yield_now().await;
        }
    }

    /// The first decision stands, and is returned.
    fn decide(&self, lsn: Option<Lsn>) -> Option<Lsn> {
        let decided = *self.lsn.get_or_init(|| lsn);
        self.lsn_decided.notify_waiters();
        decided
    }

    /// Applies a share if it is planned, and nobody else has begun to.
    fn apply(&self, share: usize, lsn: Lsn) {
        let Share { planned, is_taken_to_apply } = &self.shares[share];
        if let Some(Ok(planned)) = planned.get()
            && !is_taken_to_apply.swap(true, Relaxed)
        {
            let (began, cpu) = (std::time::Instant::now(), thread_micros());
            planned.plan.apply(&self.cache, lsn);
            let (wall, cpu) = (began.elapsed().as_micros() as u64, thread_micros() - cpu);
            let plan = &planned.plan;
            let row = [wall, cpu, plan.fresh.len() as u64, plan.changes.len() as u64, plan.bytes() as u64, planned.took.as_micros() as u64];
            note_applied(lsn, row);
            self.unapplied.count_one();
        }
    }

    /// Others' shares are taken from the end that their planners come to last.
    fn apply_all(&self, own: &[usize], lsn: Lsn) {
        own.iter().chain(self.order.iter().rev()).for_each(|&share| self.apply(share, lsn));
    }
}

impl Countdown {
    fn new(left: usize) -> Self {
        Self { left: AtomicUsize::new(left), ended: Notify::new() }
    }

    fn count_one(&self) {
        if self.left.fetch_sub(1, AcqRel) == 1 {
            self.ended.notify_waiters();
        }
    }

    async fn end(&self) {
        wait_until(&self.ended, || (self.left.load(Acquire) == 0).then_some(())).await;
    }
}

impl WorkerThread {
    fn start(host: &Host) -> Self {
        let (wake, mut woken) = mpsc::channel(1);
        let thread = Self { offered: Arc::default(), wake };
        let offered = thread.offered.clone();
        let work = async move {
            // A plan's memory is cheapest to free, and to use again, on the thread that allocated it.
            let mut last_plans = Vec::new();
            while woken.recv().await.is_some() {
                last_plans.clear();
                let job = offered.lock().take();
                if let Some(job) = job {
                    last_plans = work_on(job).await;
                }
            }
        };
        host.runtime.spawn_dedicated("apply-worker", Priority::Foreground, Box::pin(work));
        thread
    }

    fn offer(&self, job: Job) {
        *self.offered.lock() = Some(job);
        // If the channel is full, the thread has yet to wake for an earlier job, and will find this one.
        _ = self.wake.try_send(());
    }
}

/// A thread's part in one round. Returns those of its plans that are small enough to keep.
async fn work_on((round, board): Job) -> Vec<Arc<Planned>> {
    let mut own = Vec::new();
    while let Some(share) = board.plan_next(&round).await {
        own.push(share);
        board.let_others_take_a_share().await;
    }
    drop(round);
    if let Some(lsn) = wait_until(&board.lsn_decided, || board.lsn.get().copied()).await {
        if board.unplanned.left.load(Relaxed) > 0 && !own.is_empty() {
            tracing::debug!("applying a share while others are planned");
        }
        board.apply_all(&own, lsn);
    }
    let plans = own.iter().filter_map(|&share| board.shares[share].planned.get()?.as_ref().ok());
    plans.filter(|planned| planned.plan.is_small()).cloned().collect()
}

#[allow(unsafe_code)]
fn thread_micros() -> u64 {
    unsafe extern "C" {
        fn clock_gettime(clock: i32, time: *mut [i64; 2]) -> i32;
    }
    let mut time = [0_i64; 2];
    unsafe { clock_gettime(3, &mut time) };
    (time[0] * 1_000_000 + time[1] / 1000) as u64
}

/// Writes each share's figures to /tmp/shares, many at a time.
fn note_applied(lsn: Lsn, row: [u64; 6]) {
    use std::io::Write;
    static ROWS: std::sync::Mutex<Vec<(u32, u64, [u64; 6])>> = std::sync::Mutex::new(Vec::new());
    let mut rows = ROWS.lock().unwrap();
    rows.push((crate::KNOBS[2].load(Relaxed), lsn.0, row));
    if rows.len() >= 2048 {
        let all = std::mem::take(&mut *rows);
        drop(rows);
        std::thread::spawn(move || {
            let text: String = all.iter().map(|it| format!("{it:?}\n")).collect();
            let mut file = std::fs::OpenOptions::new().append(true).create(true).open("/tmp/shares").unwrap();
            file.write_all(text.as_bytes()).unwrap();
        });
    }
}
