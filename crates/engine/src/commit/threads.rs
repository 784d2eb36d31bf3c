//! The threads of the apply workers, and how the applier hands them their shares of a round.
//!
//! Every commit waits for the slowest share. A thread may have to wait for a core, so a share that
//! its thread has not begun goes back to the applier.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::{Host, Priority};
use ledgerline_log::Lsn;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use super::worker::{Planned, Round};
use crate::{Error, Result};

/// A thread that has a core to run on has begun its share by then.
const TIME_TO_WAKE: Duration = Duration::from_micros(150);

/// An apply worker on a thread of its own. The thread ends when this is dropped.
struct WorkerThread {
    /// A job that has not been begun. Whoever takes it out does it.
    offered: Arc<Mutex<Option<Job>>>,
    wake: mpsc::Sender<()>,
}

struct Job {
    round: Arc<Round>,
    planned: oneshot::Sender<Result<Arc<Planned>>>,
    /// The LSN with which to apply the plan. None comes if the applier applies it itself.
    lsn: oneshot::Receiver<Lsn>,
    applied: oneshot::Sender<()>,
}

/// The applier's end of a [`Job`], once it is planned.
struct Applying {
    /// It is `None` once the LSN has been sent.
    lsn: Option<oneshot::Sender<Lsn>>,
    applied: oneshot::Receiver<()>,
}

/// One planned share of a round.
pub(super) struct Share {
    pub planned: Arc<Planned>,
    /// It is `None` unless a worker's thread made the plan.
    thread: Option<Applying>,
}

/// The workers' threads. The applier itself is worker zero, and is not among them.
pub(super) struct Threads(Vec<WorkerThread>);

impl Threads {
    pub fn start(host: &Host, count: usize) -> Self {
        Self((1..=count).map(|worker| WorkerThread::start(host, worker)).collect())
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Plans all of a round's shares, and returns them in order of their keys. If the batch's `lsn`
    /// is known already, each thread goes straight on to apply its share. `meanwhile` is called
    /// once the threads have been woken.
    pub async fn plan(&self, round: Arc<Round>, lsn: Option<Lsn>, meanwhile: impl FnOnce()) -> Result<Vec<Share>> {
        let threads = &self.0[..round.ranges.threads()];
        let jobs: Vec<_> = threads.iter().map(|thread| thread.offer(round.clone(), lsn)).collect();
        let woken_by = round.runtime.now() + TIME_TO_WAKE;
        meanwhile();
        let mut shares = Vec::new();
        if !round.ranges.spares_applier() {
            shares.push(Share::of_applier(round.plan(0).await?));
        } else if threads.iter().any(|thread| thread.offered.lock().is_some()) {
            round.runtime.sleep_until(woken_by).await;
        }
        if threads.is_empty() {
            return Ok(shares);
        }
        tracing::debug!("sharing a round among the workers");
        // Where the workers are only tasks, this gives them their turn.
        tokio::task::yield_now().await;
        let mut taken_back = Vec::new();
        for (worker, thread) in (1..).zip(threads) {
            let is_unbegun = thread.offered.lock().take().is_some();
            ledgerline_log::race::add(48, is_unbegun as u64);
            taken_back.push(if is_unbegun { Some(round.plan(worker).await?) } else { None });
        }
        for (taken_back, (planned, applying)) in taken_back.into_iter().zip(jobs) {
            shares.push(match taken_back {
                Some(planned) => Share::of_applier(planned),
                None => {
                    let planned = planned.await.unwrap_or(Err(Error::Deposed))?;
                    Share { planned, thread: Some(applying) }
                }
            });
        }
        Ok(shares)
    }
}

impl Share {
    pub fn of_applier(planned: Planned) -> Self {
        Self { planned: Arc::new(planned), thread: None }
    }

    /// Whether the applier has to apply it.
    pub fn is_own(&self) -> bool {
        self.thread.is_none()
    }

    /// Has the share's thread apply it, if it has a thread and that has not been told to already.
    pub fn start_applying(&mut self, lsn: Lsn) {
        if let Some(thread) = &mut self.thread {
            thread.start(lsn);
        }
    }

    /// Waits until the share's thread has applied it, if it has a thread.
    pub async fn applied(&mut self) -> Result<()> {
        let Some(thread) = self.thread.take() else { return Ok(()) };
        thread.applied.await.map_err(|_| Error::Deposed)
    }
}

impl Applying {
    fn start(&mut self, lsn: Lsn) {
        if let Some(sender) = self.lsn.take() {
            _ = sender.send(lsn);
        }
    }
}

impl WorkerThread {
    fn start(host: &Host, worker: usize) -> Self {
        let (wake, mut woken) = mpsc::channel(1);
        let thread = Self { offered: Arc::default(), wake };
        let offered = thread.offered.clone();
        let work = async move {
            // A plan's memory is cheapest to free, and to use again, on the thread that allocated it.
            let mut last_plan = None;
            while woken.recv().await.is_some() {
                drop(last_plan.take());
                let job = offered.lock().take();
                if let Some(job) = job {
                    last_plan = job.run(worker).await.filter(|planned| planned.plan.is_small());
                }
            }
        };
        host.runtime.spawn_dedicated("apply-worker", Priority::Foreground, Box::pin(work));
        thread
    }

    fn offer(
        &self,
        round: Arc<Round>,
        known_lsn: Option<Lsn>,
    ) -> (oneshot::Receiver<Result<Arc<Planned>>>, Applying) {
        let (planned, plan) = oneshot::channel();
        let (lsn_sender, lsn) = oneshot::channel();
        let (applied, is_applied) = oneshot::channel();
        let mut applying = Applying { lsn: Some(lsn_sender), applied: is_applied };
        if let Some(lsn) = known_lsn {
            applying.start(lsn);
        }
        *self.offered.lock() = Some(Job { round, planned, lsn, applied });
        // If the channel is full, the thread has yet to wake for an earlier job, and will find this one.
        _ = self.wake.try_send(());
        (plan, applying)
    }
}

impl Job {
    /// Plans the worker's share and applies it. Returns the plan if it did both.
    async fn run(mut self, worker: usize) -> Option<Arc<Planned>> {
        let cache = self.round.cache.clone();
        let planned = self.round.plan(worker).await.map(Arc::new);
        drop(self.round);
        _ = self.planned.send(planned.clone());
        let planned = planned.ok()?;
        let mut lsn = None;
        for _ in 0..ledgerline_log::race::knob('z') * 1000 {
            lsn = self.lsn.try_recv().ok();
            if lsn.is_some() { break; }
            std::hint::spin_loop();
        }
        planned.plan.apply(&cache, match lsn { Some(lsn) => lsn, None => self.lsn.await.ok()? });
        _ = self.applied.send(());
        Some(planned)
    }
}
