//! Tasks on tokio, and dedicated tasks on threads of their own.

use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle};

use super::{processor, timer};
use crate::{Instant, Priority, ProcessorTimes, Runtime};

/// Low enough to give way to commits, but not so low that a background thread which holds a lock
/// is starved while they wait for it.
const BACKGROUND_NICENESS: i32 = 10;

/// The target of the last line that a process logs before it halts.
pub const HALT_TARGET: &str = module_path!();

pub struct TokioRuntime {
    handle: Handle,
    cores: usize,
}

impl TokioRuntime {
    /// Wraps the current tokio runtime, and so must be called inside one.
    pub fn current() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self { handle: Handle::current(), cores }
    }
}

/// A runtime of one thread, for work that a stranger can cause. However much of that there is, it takes
/// one core at most, and no turn from the threads that carry the log and the lease.
pub fn strangers_thread(name: &str) -> std::io::Result<tokio::runtime::Runtime> {
    Builder::new_multi_thread().worker_threads(1).thread_name(name).enable_all().build()
}

/// A runtime with a thread for each core, which all run at [`Priority::Background`].
pub fn background_threads(
    name: &str,
    stack_bytes: usize,
) -> std::io::Result<tokio::runtime::Runtime> {
    let mut builder = Builder::new_multi_thread();
    builder.thread_name(name).thread_stack_size(stack_bytes).on_thread_start(lower_priority);
    builder.enable_time().build()
}

/// On Linux niceness belongs to the thread. A refusal costs only speed.
fn lower_priority() {
    rustix::process::setpriority_process(Some(rustix::thread::gettid()), BACKGROUND_NICENESS).ok();
}

/// Unlike `CLOCK_MONOTONIC` this counts through a suspend, as a lease must.
pub(super) fn now() -> Instant {
    let time = clock_gettime(ClockId::Boottime);
    Instant::from_nanos(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}

impl Runtime for TokioRuntime {
    fn now(&self) -> Instant {
        now()
    }

    fn wall_micros(&self) -> i64 {
        SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as i64)
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        Box::pin(timer::Sleep::new(self.handle.clone(), deadline))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.handle.spawn(task);
    }

    fn spawn_dedicated(&self, name: &str, priority: Priority, task: BoxFuture<'static, ()>) {
        let handle = self.handle.clone();
        let started = std::thread::Builder::new().name(name.to_owned()).spawn(move || {
            if priority == Priority::Background {
                lower_priority();
            }
            let _runtime = handle.enter();
            timer::block_on(task);
        });
        if let Err(error) = started {
            self.halt(&format!("cannot start thread {name}: {error}"));
        }
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn cores(&self) -> usize {
        self.cores
    }

    fn processor_times(&self) -> ProcessorTimes {
        processor::times()
    }

    fn keep_busy(&self, threads: usize, duration: Duration) {
        processor::keep_busy(threads, duration);
    }

    fn halt_for_good(&self, reason: &str) {
        tracing::error!(target: HALT_TARGET, "stopping: {reason}");
        std::process::exit(crate::EXIT_FOR_GOOD.into());
    }

    fn halt(&self, reason: &str) {
        tracing::error!(target: HALT_TARGET, "stopping: {reason}");
        std::process::exit(1);
    }
}
