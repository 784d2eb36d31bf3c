//! Everything that a node gets from the machine it runs on: time, tasks, randomness, the network
//! and a disk. Product code reaches these only through a [`Host`], so that the simulator can run
//! the shipped code from a seed.
//!
#![doc = include_str!("../README.md")]

mod ask;
mod backoff;
mod bad_frames;
mod disk;
mod metrics;
mod net;
mod objects;
pub mod real;
pub mod slack;
mod stages;
mod temporary;
mod time;
mod wire;

use std::sync::Arc;
use std::time::Duration;

pub use backoff::{Backoff, DialFailure, Outage, Redials, jitter};
pub use bad_frames::BadFrames;
pub use disk::{Birth, Disk, File, KernelCache, Memo, RandomReader};
pub use futures::future::BoxFuture;
pub use metrics::{Counter, Distribution, Gauge, Histogram, Metrics};
pub use net::{HANDSHAKE_LIMIT, Inbox, Link, MAX_MESSAGE_BYTES, Network, Route, Transfer};
pub use objects::{Listed, Listing, ObjectError, ObjectResult, ObjectStore};
pub use slack::Slack;
pub use stages::{STAGE_SAMPLE, Stage};
pub use temporary::write_temporary;
pub use time::Instant;
pub use wire::{WIRE_VERSION, Wire};

/// Clocks, tasks and randomness.
pub trait Runtime: Send + Sync {
    /// Monotonic, and keeps counting while the process is paused. Leases rest on this clock.
    fn now(&self) -> Instant;
    /// Returns the microseconds since 1970. This clock may jump, so no promise may rest on it.
    fn wall_micros(&self) -> i64;
    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()>;
    /// Runs a task that never blocks.
    fn spawn(&self, task: BoxFuture<'static, ()>);
    /// Runs a long-lived task on a thread of its own. Only such a task may use a [`Disk`] or
    /// compute for milliseconds at a time.
    fn spawn_dedicated(&self, name: &str, priority: Priority, task: BoxFuture<'static, ()>);
    fn random(&self) -> u64;
    /// Returns how many threads can usefully run at once.
    fn cores(&self) -> usize;
    /// Returns the process's times so far. Only the differences between two readings mean anything.
    fn processor_times(&self) -> ProcessorTimes {
        ProcessorTimes::default()
    }
    /// Keeps so many new threads computing for a while, to learn from [`Self::processor_times`] how
    /// much the machine would give.
    fn keep_busy(&self, _threads: usize, _duration: Duration) {}
    /// Ends the process, as after a failed fsync (R1). The caller must do nothing more: in the
    /// simulator this returns, and the node's tasks are never polled again.
    fn halt(&self, reason: &str);
    /// Like `halt`, but asks not to be started again.
    fn halt_for_good(&self, reason: &str) {
        self.halt(reason);
    }
}

/// What a process has had of its machine's processors, and what it has been denied.
#[derive(Clone, Copy, Debug, Default)]
pub struct ProcessorTimes {
    /// The time for which its threads have run, summed over all of them.
    pub used: Duration,
    /// The time for which one thread that needs almost no processor has been kept waiting for one.
    pub waited: Duration,
}

/// The exit status of a node that must not be restarted, as `deploy/` tells systemd. A copy that
/// kept trying would take its original's place as soon as that was restarted.
pub const EXIT_FOR_GOOD: u8 = 78;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// A client may be waiting for this work.
    Foreground,
    /// Yields the processor to everything else.
    Background,
}

/// One process's view of its machine.
#[derive(Clone)]
pub struct Host {
    pub runtime: Arc<dyn Runtime>,
    pub network: Arc<dyn Network>,
    pub wire: Wire,
    pub slack: Slack,
    pub metrics: Metrics,
}

impl Host {
    pub fn now(&self) -> Instant {
        self.runtime.now()
    }

    /// The same host, on [`Network::urgent`].
    pub fn urgent(&self) -> Host {
        let network = self.network.urgent().unwrap_or_else(|| self.network.clone());
        Host { network, ..self.clone() }
    }

    /// The same host, on [`Network::for_this_thread`].
    pub fn for_this_thread(&self) -> Host {
        let network = self.network.for_this_thread().unwrap_or_else(|| self.network.clone());
        Host { network, ..self.clone() }
    }

    pub fn random(&self) -> u64 {
        self.runtime.random()
    }

    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.runtime.sleep_until(self.now() + duration)
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(Box::pin(task));
    }

    /// Returns the future's output, or `None` if `limit` passes first.
    pub async fn timeout<T>(&self, limit: Duration, future: impl Future<Output = T>) -> Option<T> {
        let deadline = self.now() + limit;
        tokio::select! {
            biased;
            output = future => Some(output),
            () = async { self.runtime.sleep_until(deadline).await } => None,
        }
    }
}
