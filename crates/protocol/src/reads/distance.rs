//! Whether storage is so far from the writer that every replica should send echoes of its own (R10).
//!
//! A replica that shares the writer's echoes waits for two round trips. One that sends its own waits for one,
//! and makes twelve more messages for each question. Where a round trip is long, the wait matters, and the
//! messages are few, because questions are seldom. Both ways are safe, so a wrong verdict costs only time.

use std::time::Duration;

use ledgerline_host::Instant;

/// A replica with answers this slow asks no more than about 700 times a second.
const SLOW_ROUND: Duration = Duration::from_micros(1500);
/// Storage counts as far once slow rounds have gained this lead, and until they have lost all of it.
const DECISIVE_LEAD: u32 = 48;
/// A quick round cancels this many slow ones, so that the pauses of a crowded machine do not pass for distance.
const QUICK_ROUND_WEIGHT: u32 = 3;
/// While replicas need none of the writer's rounds, it makes one this often, to see whether they are still slow.
const TIME_EVERY: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Default)]
pub struct Distance {
    /// At most [`DECISIVE_LEAD`].
    lead: u32,
    is_far: bool,
}

impl Distance {
    /// Takes the time that a round of the writer's echoes took.
    pub fn handle_round(&mut self, took: Duration) {
        if took >= *super::trial::SLOW {
            self.lead = DECISIVE_LEAD.min(self.lead + 1);
            self.is_far |= self.lead == DECISIVE_LEAD;
        } else {
            self.lead = self.lead.saturating_sub(QUICK_ROUND_WEIGHT);
            self.is_far &= self.lead > 0;
        }
    }

    pub fn is_far(&self) -> bool {
        self.is_far
    }

    /// Whether to make a round only to time it. The writer's last began at `asked`.
    pub fn is_timing_due(&self, now: Instant, asked: Instant) -> bool {
        self.is_far && now.since(asked) >= TIME_EVERY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_far_after(distance: &mut Distance, micros: &[u64], times: usize) -> bool {
        for &took in micros.repeat(times).iter() {
            distance.handle_round(Duration::from_micros(took));
        }
        distance.is_far()
    }

    #[test]
    fn pauses_are_not_distance_and_one_quick_round_is_not_nearness() {
        let distance = &mut Distance::default();
        assert!(!is_far_after(distance, &[50_000, 9000, 400], 1000));
        assert!(is_far_after(distance, &[3000], 50));
        assert!(is_far_after(distance, &[400], 5));
        assert!(!is_far_after(distance, &[400], 20));
    }
}
