//! When the durable point is worth a frame of its own. It is what shows, after a restart, that a later
//! cut lost the last commits (R13).

use std::time::Duration;

use ledgerline_host::{Instant, jitter};
use ledgerline_protocol::{DurablePoint, NodeId};

/// A durable point is journaled with the next slices, or after this long without any.
const STAMP_AFTER: Duration = Duration::from_millis(200);
/// A node that has saved no slice for this long is idle. While the durable point keeps rising, other
/// nodes journal it with their slices, and most of a large fleet need not sync for every heartbeat.
const IDLE_AFTER: Duration = Duration::from_secs(2);
/// An idle node journals a rising point about this often, and one that has stopped at once.
const IDLE_STAMP_EVERY: Duration = Duration::from_secs(5);

pub struct StampSchedule {
    /// The durable point in the last frame, or at boot.
    stamped: DurablePoint,
    /// The highest point that has been seen, and when it first was.
    latest: (DurablePoint, Instant),
    last_slices: Instant,
    /// This differs between nodes, so that they do not all sync together.
    idle_interval: Duration,
}

impl StampSchedule {
    pub fn new(now: Instant, disk: NodeId, stamped: DurablePoint) -> Self {
        let idle_interval = jitter(IDLE_STAMP_EVERY, disk.0);
        Self { stamped, latest: (stamped, now), last_slices: now, idle_interval }
    }

    pub fn is_due(&mut self, now: Instant, last_save: Instant, durable: DurablePoint) -> bool {
        if durable > self.latest.0 {
            self.latest = (durable, now);
        }
        let is_rising = now.since(self.latest.1) < STAMP_AFTER;
        let is_idle = now.since(self.last_slices) > IDLE_AFTER;
        let interval = if is_idle && is_rising { self.idle_interval } else { STAMP_AFTER };
        durable > self.stamped && now.since(last_save) > interval
    }

    pub fn handle_saved(&mut self, now: Instant, durable: DurablePoint, has_slices: bool) {
        self.stamped = durable;
        if has_slices {
            self.last_slices = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_log::Lsn;

    use super::*;

    #[test]
    fn an_idle_node_seldom_stamps_a_rising_point_and_soon_stamps_the_last() {
        let mut last_save = Instant::default();
        let mut schedule = StampSchedule::new(last_save, NodeId(1), DurablePoint::default());
        let mut stamps = Vec::new();
        for heartbeat in 1..=42 {
            let now = Instant::default() + Duration::from_millis(250 * heartbeat);
            let durable = DurablePoint { lsn: Lsn(heartbeat.min(41)), digest: 0 };
            if schedule.is_due(now, last_save, durable) {
                schedule.handle_saved(now, durable, false);
                last_save = now;
                stamps.push(durable.lsn.0);
            }
        }
        let (while_busy, while_idle) = stamps.split_at(8);
        assert_eq!(while_busy, [1, 2, 3, 4, 5, 6, 7, 8]);
        assert!((2..=4).contains(&while_idle.len()), "{while_idle:?}");
        assert_eq!(while_idle.last(), Some(&41));
    }
}
