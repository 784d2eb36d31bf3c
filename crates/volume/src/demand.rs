//! Reads that wait for the epoch to be confirmed (R10, R11), as the running role hears of them.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ledgerline_host::Instant;
use tokio::sync::Notify;

/// One confirmation serves all the reads that came before it was asked for, so only the last counts.
/// This only hastens what heartbeats and probes do anyway.
#[derive(Default)]
pub struct Demand {
    latest: AtomicU64,
    raised: Notify,
}

impl Demand {
    pub fn raise(&self, at: Instant) {
        if self.latest() < at && self.latest.fetch_max(at.as_nanos(), Relaxed) < at.as_nanos() {
            self.raised.notify_one();
        }
    }

    pub fn latest(&self) -> Instant {
        Instant::from_nanos(self.latest.load(Relaxed))
    }

    pub async fn raised(&self) {
        self.raised.notified().await;
    }
}
