//! Giving way to commits.
//!
//! The workers' low priority leaves others the processor. But a commit's reads from storage would still queue
//! behind theirs, so on a busy writer few pieces are under way at a time.

use std::time::{Duration, Instant};

use crate::Context;

/// The writer is busy while it orders at least one small commit for each millisecond of this.
const PERIOD: Duration = Duration::from_millis(10);
/// It then has one piece under way for so many cores.
const CORES_PER_PIECE: usize = 4;

pub struct Neighbours {
    since: Instant,
    small_commits: u64,
    are_busy: bool,
}

impl Neighbours {
    pub fn new(cx: &Context) -> Neighbours {
        Neighbours { since: Instant::now(), small_commits: cx.txn.small_commits(), are_busy: false }
    }

    pub fn most_pieces(&mut self, cx: &Context) -> usize {
        let elapsed = self.since.elapsed();
        if elapsed >= PERIOD {
            let before = std::mem::replace(self, Neighbours::new(cx)).small_commits;
            self.are_busy =
                u128::from(self.small_commits.saturating_sub(before)) >= elapsed.as_millis();
        }
        let cores = cx.txn.client().engine().host().runtime.cores();
        if self.are_busy && cx.session.settings.parallel.for_queries != 1023 { (cores / CORES_PER_PIECE).max(2) } else { usize::MAX }
    }
}
