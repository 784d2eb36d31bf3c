//! When groups are worth their wait, and how long a lane gathers calls for one.

use std::time::Duration;

/// A lane starts a group at most this often, unless it has a full one.
const USUAL_GATHERING: Duration = Duration::from_micros(500);
/// Clients that pause between their calls fill a group slowly, and can wait longer for it. A loop in use gets
/// 10,000 to 15,000 such calls a second, so its groups then have about twenty.
const LONGEST_GATHERING: Duration = Duration::from_micros(1500);
/// A gathering may have to be ended by a timer, which is up to a millisecond late. Clients that can bear less
/// than this would notice.
const SHORTEST_GATHERING: Duration = Duration::from_micros(250);
/// A client that waits for each reply is slowed by at most this fraction.
const TURNAROUND_SHARE: u32 = 8;
/// The same for a gathering that is longer than usual.
const LONG_TURNAROUND_SHARE: u32 = 16;
/// Lanes open once the node gets so many requests in the time of one gathering, and close below half.
const WORTHWHILE_CALLS: f64 = 8.0;
/// They also open on a node that is too small or too slow for that rate, if it is saturated by so many clients.
const CROWD: u32 = 32;
/// Fewer clients than this, which wait for each reply, are bound by its latency and not by the writer's CPU...
const FEW_CLIENTS: u32 = 512;
/// ...if they send their next request within this time. A group then slows them even if it gathers for no time
/// at all, so their lanes stay closed (journal/few-quick-clients.md).
const QUICK_TURNAROUND: Duration = Duration::from_millis(8);

/// What the event loops have counted since the last review, outside transaction blocks.
#[derive(Clone, Copy, Default)]
pub struct Load {
    /// The connections that sent any request.
    pub visitors: u32,
    pub requests: u32,
    /// The requests whose clients had not waited for the reply before.
    pub pipelined: u32,
    /// Whether every loop is in use and busy, so that more requests would have come had there been time.
    pub is_saturated: bool,
}

impl Load {
    /// Gives the time for which to gather, or `None` if calls are better run one by one.
    pub fn gathering(self, interval: Duration, is_open: bool) -> Option<Duration> {
        let awaited = self.requests.saturating_sub(self.pipelined).max(1);
        let turnaround = interval * self.visitors / awaited;
        if self.visitors < FEW_CLIENTS && awaited > self.pipelined && turnaround < QUICK_TURNAROUND
        {
            return None;
        }
        let between_calls = interval * self.visitors / self.requests.max(1);
        let longer = LONGEST_GATHERING.min(between_calls / LONG_TURNAROUND_SHARE);
        let gathering = USUAL_GATHERING.min(turnaround / TURNAROUND_SHARE).max(longer);
        let calls = f64::from(self.requests) * gathering.div_duration_f64(interval);
        let share = if is_open { 2 } else { 1 };
        let can_wait = gathering >= SHORTEST_GATHERING / share;
        if can_wait && calls >= WORTHWHILE_CALLS / f64::from(share) {
            return Some(gathering);
        }
        let is_crowded = self.is_saturated && self.visitors >= CROWD;
        is_crowded.then_some(if can_wait { gathering } else { Duration::ZERO })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gathering(visitors: u32, requests: u32, pipelined: u32, is_open: bool) -> Option<Duration> {
        Load { visitors, requests, pipelined, is_saturated: false }
            .gathering(Duration::from_millis(40), is_open)
    }

    #[test]
    fn lanes_open_on_a_slow_node_that_many_clients_saturate() {
        let is_open = |visitors| {
            let load = Load { visitors, requests: 200, pipelined: 0, is_saturated: true };
            load.gathering(Duration::from_millis(40), false).is_some()
        };
        assert!(is_open(200) && !is_open(4));
    }

    #[test]
    fn lanes_close_for_few_quick_clients_that_wait_for_each_reply() {
        for (is_open, is_saturated) in [(false, false), (false, true), (true, false), (true, true)]
        {
            let opens = |visitors, requests, pipelined| {
                let load = Load { visitors, requests, pipelined, is_saturated };
                load.gathering(Duration::from_millis(40), is_open).is_some()
            };
            assert!(!opens(256, 2200, 0) && !opens(128, 1300, 0));
            // These are many, or slow, or mostly not waiting.
            assert!(opens(1000, 8000, 0) && opens(256, 1000, 0) && opens(256, 8000, 6000));
        }
    }

    #[test]
    fn lanes_open_only_for_many_calls_whose_clients_can_wait() {
        assert_eq!(gathering(0, 0, 0, true), None);
        assert_eq!(gathering(100, 100, 0, false), None);
        // A few clients that each wait for every reply would be slowed, however fast they are.
        assert_eq!(gathering(8, 4000, 0, true), None);
        assert_eq!(gathering(8, 4000, 3990, false), Some(USUAL_GATHERING));
        assert_eq!(gathering(2000, 2400, 0, false), Some(LONGEST_GATHERING));
        assert_eq!(gathering(1000, 2500, 0, false), Some(Duration::from_millis(1)));
        assert_eq!(gathering(100, 5000, 0, true), None);
        assert_eq!(gathering(600, 10000, 0, false), Some(Duration::from_micros(300)));
        assert_eq!(gathering(150, 150, 0, false), None);
        assert_eq!(gathering(150, 150, 0, true), Some(LONGEST_GATHERING));
        // These wait 10 ms for each reply, and are too few to gain.
        assert_eq!(gathering(64, 256, 0, false), None);
    }

    #[test]
    fn lanes_open_for_a_crowd_that_a_cold_writer_serves_slowly() {
        assert_eq!(gathering(270, 270, 0, false), Some(LONGEST_GATHERING));
    }
}
