//! Times the stages of a commit that belong to the applier.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ledgerline_host::{Histogram, Instant, Metrics, Stage};

pub(crate) struct StageTimes {
    batching: Histogram,
    planning: Histogram,
    page_wait: Histogram,
    /// How long the apply workers have waited for pages, added up, in the round that is being
    /// planned.
    page_wait_micros: AtomicU64,
}

impl StageTimes {
    pub fn new(metrics: &Metrics) -> Self {
        Self {
            batching: Stage::Batching.histogram(metrics),
            planning: Stage::Planning.histogram(metrics),
            page_wait: Stage::PageWait.histogram(metrics),
            page_wait_micros: AtomicU64::new(0),
        }
    }

    pub fn add_page_wait(&self, wait: Duration) {
        self.page_wait_micros.fetch_add(wait.as_micros() as u64, Relaxed);
    }

    /// Records how long a round's stages took. `ordered` is when a sample of the round's commits
    /// got their places.
    pub fn record_round(&self, ordered: &[Instant], closed: Instant, planned: Instant) {
        for &at in ordered {
            self.batching.observe(closed.since(at));
        }
        self.planning.observe(planned.since(closed));
        self.page_wait.observe(Duration::from_micros(self.page_wait_micros.swap(0, Relaxed)));
    }
}
