//! Rounds of confirmation, on which the writer's lease (R11) and replicas' freshness (R10) rest.

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_host::Instant;

/// How long after asking for a confirmation the writer may answer reads. Failover takes at least
/// this long; a writer that is held up for longer makes its readers wait.
pub const LEASE: Duration = Duration::from_millis(500);
/// The lease, with room for two clocks whose rates differ by a fifth.
pub const SUCCESSOR_WAIT: Duration = Duration::from_millis(600);

#[derive(Clone, Debug, Default)]
pub struct Rounds {
    latest: u64,
    confirmed: u64,
    /// When each round was begun, for those that could still extend the lease.
    begun: VecDeque<(u64, Instant)>,
}

impl Rounds {
    /// `now` must have been read before anything of this round is sent.
    pub fn begin(&mut self, now: Instant) -> u64 {
        while self.begun.pop_front_if(|(_, at)| now.since(*at) > LEASE).is_some() {}
        self.latest += 1;
        self.begun.push_back((self.latest, now));
        self.latest
    }

    pub fn latest(&self) -> u64 {
        self.latest
    }

    pub fn confirmed(&self) -> u64 {
        self.confirmed
    }

    /// The new end of the lease, if `round` moves it.
    pub fn confirm(&mut self, round: u64) -> Option<Instant> {
        self.confirmed = self.confirmed.max(round.min(self.latest));
        let mut end = None;
        while let Some((_, at)) = self.begun.pop_front_if(|(begun, _)| *begun <= self.confirmed) {
            end = Some(at + LEASE);
        }
        end
    }
}
