//! Rounds of confirmation, on which the writer's lease (R11) and replicas' freshness (R10) rest.

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_host::Instant;
pub use ledgerline_log::port::LEASE;

#[derive(Clone, Debug, Default)]
pub struct Rounds {
    latest: u64,
    confirmed: u64,
    /// When the round that gave the last lease was begun.
    confirmed_at: Instant,
    /// The highest round that any node has echoed.
    echoed: u64,
    /// How long the first echo of that round took, or [`LEASE`] if that is less.
    round_trip: Duration,
    /// When each round was begun, for those that could still extend the lease.
    begun: VecDeque<(u64, Instant)>,
}

impl Rounds {
    /// Begins a round, and returns its number. `now` must have been read before anything of this
    /// round is sent.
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

    pub fn confirmed_at(&self) -> Instant {
        self.confirmed_at
    }

    /// Times the first echo of each round.
    pub fn handle_echo(&mut self, now: Instant, round: u64) {
        if round <= self.echoed || round > self.latest {
            return;
        }
        self.echoed = round;
        let begun = self.begun.iter().rev().find(|(begun, _)| *begun == round);
        self.round_trip = begun.map_or(LEASE, |&(_, at)| now.since(at).min(LEASE));
    }

    /// How long the fastest node lately took to be heard. No slow node can lengthen this, so it is
    /// the network's delay plus the time that messages wait in the leader's own queues.
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// Notes that `round` is confirmed. Returns the new end of the lease, if that moves it.
    pub fn confirm(&mut self, round: u64) -> Option<Instant> {
        self.confirmed = self.confirmed.max(round.min(self.latest));
        let mut end = None;
        while let Some((_, at)) = self.begun.pop_front_if(|(begun, _)| *begun <= self.confirmed) {
            (self.confirmed_at, end) = (at, Some(at + LEASE));
        }
        end
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_echo_lengthens_no_lease_and_the_next_prompt_one_restores_the_pace() {
        let (mut rounds, start) = (Rounds::default(), Instant::default());
        let (late, prompt) = (10 * LEASE, Duration::from_millis(1));
        let first = rounds.begin(start);
        rounds.handle_echo(start + late, first);
        assert_eq!(rounds.round_trip(), LEASE);
        assert_eq!(rounds.confirm(first), Some(start + LEASE));
        assert_eq!(rounds.confirmed_at(), start);

        let second = rounds.begin(start + late);
        rounds.handle_echo(start + late + prompt, second);
        // These are a slow node's echoes, and that of a round which was never begun.
        for round in [first, second, second + 1] {
            rounds.handle_echo(start + 2 * late, round);
        }
        assert_eq!(rounds.round_trip(), prompt);
    }
}
