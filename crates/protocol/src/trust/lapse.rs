//! Whether a leader has been out of touch for long enough to have been replaced unawares (R9).
//!
//! Such a leader doubts even a restart that the node's local mark proves. The mark is wrong only if the
//! node has meanwhile run on another machine, and the metadata has forgotten that. A clock cannot always
//! show a lapse, so this only adds doubt, and nothing within the failure model rests on it.

use std::time::Duration;

use ledgerline_host::Instant;

use crate::fleet::repair::URGENT_GRACE;

#[derive(Clone, Debug)]
pub struct Lapse {
    /// A successor replaces no silent voter sooner. Until it has, it needs four of every group, and one old
    /// disk cannot make up for them.
    limit: Duration,
    /// When storage or the metadata store last said that the epoch is ours.
    confirmed: Instant,
    /// Only storage ends a lapse, since the store may have gone back during it.
    has_lapsed: bool,
    /// The latest round when the wall clock last leapt. Its echoes may be from before a long sleep.
    round_before_sleep: u64,
}

impl Lapse {
    /// The epoch has been claimed at that time.
    pub fn new(confirmed: Instant) -> Self {
        Self { limit: URGENT_GRACE, confirmed, has_lapsed: false, round_before_sleep: 0 }
    }

    pub fn set_limit(&mut self, limit: Duration) {
        self.limit = limit;
    }

    pub fn handle_store_answer(&mut self, now: Instant) {
        (self.has_lapsed, self.confirmed) = (self.has_lapsed(now), now);
    }

    /// Storage has confirmed `round`, which gives a lease `until` then.
    pub fn handle_confirmed(&mut self, round: u64, until: Instant) {
        if round > self.round_before_sleep {
            *self = Self { limit: self.limit, ..Self::new(until) };
        }
    }

    /// The wall clock has moved on by `step` since the last tick. Unlike the other, it may show that the
    /// machine was suspended.
    pub fn handle_wall_step(&mut self, step: Duration, latest_round: u64) {
        if step > self.limit {
            (self.has_lapsed, self.round_before_sleep) = (true, latest_round);
        }
    }

    pub fn has_lapsed(&self, now: Instant) -> bool {
        self.has_lapsed || now.since(self.confirmed) > self.limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_round_from_after_a_sleep_ends_the_lapse() {
        for (confirmed_round, has_lapsed) in [(7, true), (8, false)] {
            let now = Instant::default();
            let mut lapse = Lapse::new(now);
            lapse.handle_wall_step(2 * URGENT_GRACE, 7);
            lapse.handle_confirmed(confirmed_round, now);
            assert_eq!(lapse.has_lapsed(now), has_lapsed);
        }
    }
}
