//! When the node times its links.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::{Backoff, Instant, Priority, jitter};

use super::holes::Holes;
use crate::peer::copy::trial;
use crate::store::Store;
use crate::throughput::LEAST_BYTES;

/// A link seldom changes, so trials soon become rare.
const PAUSES: Backoff = Backoff::new(Duration::from_secs(4), Duration::from_secs(3600));
/// How soon a trial that had to be put off is considered again.
const RETRY: Duration = Duration::from_secs(2);

pub struct TrialSchedule {
    due: Instant,
    pauses: Backoff,
}

impl TrialSchedule {
    pub fn new(now: Instant) -> Self {
        Self { due: now + RETRY, pauses: PAUSES }
    }

    pub fn start_if_due(&mut self, now: Instant, store: &Arc<Store>, holes: &mut Holes) {
        // Any link would soon have carried so few bytes.
        if now < self.due || store.room.layers().live_bytes < LEAST_BYTES {
            return;
        }
        let (segments, draw) = (store.segments(), store.host.random());
        let group = segments.keys().nth(draw as usize % segments.len().max(1));
        let Some(&group) = group.filter(|_| holes.groups().is_empty()) else {
            self.due = now + jitter(RETRY, draw);
            return;
        };
        self.due = now + self.pauses.pause(draw);
        // Most of a copy's sources are in other zones, and those peers are listed last.
        let mut peers = holes.peers_of(group);
        peers.reverse();
        store.spawn("trial", Priority::Foreground, trial::run(store.clone(), peers));
    }
}
