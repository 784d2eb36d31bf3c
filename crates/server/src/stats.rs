//! Counters for metrics. Each event loop has its own, so that no cache line is fought over.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// Upper bounds of the commit-wait histogram's buckets, in microseconds. One more holds the rest.
pub const WAIT_BOUNDS_MICROS: [u64; 20] = [
    250, 500, 750, 1_000, 1_500, 2_000, 3_000, 5_000, 7_500, 10_000, 15_000, 20_000, 30_000,
    50_000, 100_000, 250_000, 500_000, 1_000_000, 2_500_000, 10_000_000,
];

/// Totals since the server started, except the first four.
#[derive(Clone, Debug, Default)]
pub struct Stats {
    /// This many connections are open now, besides the sessions that gateways carry.
    pub connections: u64,
    pub carried_sessions: u64,
    pub links: u64,
    pub loops_in_use: u64,
    /// Sessions that a gateway has brought from another node.
    pub resumed_sessions: u64,
    pub link_writes: u64,
    pub failed_logins: u64,
    pub statements: u64,
    /// Transactions that wrote, and were acknowledged.
    pub commits: u64,
    pub errors: u64,
    /// Statements that failed because of a bug of ours.
    pub panics: u64,
    /// Statements turned away with a retryable error: overload, or a stale replica.
    pub refusals: u64,
    /// Commits by their wait from ordering to acknowledgment. Not cumulative.
    pub commit_waits: [u64; WAIT_BOUNDS_MICROS.len() + 1],
    pub commit_wait_micros: u64,
}

#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Counters {
    pub failed_logins: AtomicU64,
    pub statements: AtomicU64,
    pub errors: AtomicU64,
    pub panics: AtomicU64,
    pub refusals: AtomicU64,
    commit_waits: [AtomicU64; WAIT_BOUNDS_MICROS.len() + 1],
    commit_wait_micros: AtomicU64,
}

impl Counters {
    pub fn record_commits(&self, count: u32, wait: Duration) {
        let micros = wait.as_micros() as u64;
        let bucket = WAIT_BOUNDS_MICROS.partition_point(|&bound| bound < micros);
        self.commit_waits[bucket].fetch_add(count.into(), Relaxed);
        self.commit_wait_micros.fetch_add(micros * u64::from(count), Relaxed);
    }

    pub fn add_to(&self, stats: &mut Stats) {
        stats.failed_logins += self.failed_logins.load(Relaxed);
        stats.statements += self.statements.load(Relaxed);
        stats.errors += self.errors.load(Relaxed);
        stats.panics += self.panics.load(Relaxed);
        stats.refusals += self.refusals.load(Relaxed);
        stats.commit_wait_micros += self.commit_wait_micros.load(Relaxed);
        for (total, bucket) in stats.commit_waits.iter_mut().zip(&self.commit_waits) {
            let count = bucket.load(Relaxed);
            *total += count;
            stats.commits += count;
        }
    }
}
