//! The workers, and the threads that all sessions' workers share.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use ledgerline_engine::usage::Usage;
use ledgerline_engine::{ForkReads, Transaction};
use ledgerline_host::real::background_threads;
use ledgerline_memory::Charge;
use ledgerline_value::Result;
use ledgerline_value::panics::{contain, spawn_pure};
use ledgerline_value::stack::STACK_BYTES;
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use super::{Done, PIECE_BYTES, timed};
use crate::Context;
use crate::session::{Backend, Interrupt};

/// No worker is added once this fraction of the node's memory for clients is in use, so that workers make
/// no other statement spill or fail.
const MEMORY_SHARE: usize = 4;

/// One for each core, at a low priority, so that the kernel runs commits and short statements first.
static THREADS: LazyLock<Option<Runtime>> =
    LazyLock::new(|| background_threads("sql-worker", STACK_BYTES).ok());

/// Like [`spawn_pure`], at the workers' priority.
pub fn spawn_in_background<T: Send + 'static>(
    compute: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    let _inside = THREADS.as_ref().map(Runtime::enter);
    spawn_pure(compute)
}

/// What a worker is given to do. It may call no function of a user's or of the system catalog.
pub trait Job: Send + 'static {
    type Output: Send + 'static;

    fn run(self, cx: &mut Context) -> impl Future<Output = Result<Done<Self::Output>>> + Send;
}

pub struct Worker {
    cx: Box<Context>,
    threads: &'static Runtime,
    /// What its last piece used.
    usage: Usage,
    _output_memory: Charge,
}

type Finished<T> = Option<(Worker, Done<T>, Duration)>;

/// A piece that a worker has.
pub struct Running<T> {
    task: JoinHandle<Finished<T>>,
    /// The worker's, until it has finished.
    backend: Option<Arc<Backend>>,
}

impl Worker {
    /// `None` if there are no threads or memory for one, or the transaction cannot be forked.
    pub(super) fn new(cx: &Context) -> Option<Worker> {
        Worker::with(cx, Transaction::fork)
    }

    pub fn that_reads_no_table(cx: &Context) -> Option<Worker> {
        Worker::with(cx, |txn| {
            // One that has ended holds no view, which would keep storage from folding later log (R6).
            let mut idle = txn.client().fork().begin(txn.isolation());
            drop(idle.rollback_in_place());
            Some(idle)
        })
    }

    fn with(cx: &Context, fork: fn(&Transaction) -> Option<Transaction>) -> Option<Worker> {
        let budget = cx.account().budget();
        if budget.used() > budget.limit() / MEMORY_SHARE {
            return None;
        }
        let _output_memory = cx.account().charge_for(PIECE_BYTES).ok()?;
        Some(Worker {
            threads: THREADS.as_ref()?,
            cx: Box::new(cx.fork(fork(&cx.txn)?)),
            usage: Usage::default(),
            _output_memory,
        })
    }

    pub fn take_reads(&mut self) -> ForkReads {
        self.cx.txn.take_reads()
    }

    /// Counts what its last piece did as the work of the calling task's statement.
    pub fn hand_over_counts(&mut self) {
        std::mem::take(&mut self.usage).add_to_running_task();
        self.cx.session.publish_tally();
    }

    pub fn start<J: Job>(mut self, job: J) -> Running<J::Output> {
        let (threads, backend) = (self.threads, self.cx.session.backend.clone());
        let mut watch = backend.interrupt_watch();
        let task = threads.spawn(async move {
            let (done, time) = {
                let piece = pin!(timed(job.run(&mut self.cx)));
                let mut piece = pin!(contain(piece));
                poll_fn(|task| self.usage.during(|| watch.during(|| piece.as_mut().poll(task))).0)
                    .await
                    .ok()?
            };
            self.cx.env.holdings.forget();
            Some((self, done.ok()?, time))
        });
        Running { task, backend: Some(backend) }
    }
}

impl<T> Running<T> {
    /// `None` if the piece failed.
    pub async fn finish(&mut self) -> Finished<T> {
        let finished = (&mut self.task).await;
        self.backend = None;
        finished.ok()?
    }
}

impl<T> Drop for Running<T> {
    fn drop(&mut self) {
        // The interrupt ends a function that computes, and the abort a wait for storage.
        if let Some(backend) = &self.backend {
            backend.interrupt(Interrupt::Cancel);
            self.task.abort();
        }
    }
}
