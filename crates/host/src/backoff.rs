//! Pauses between retries, so that overload ends when its cause does.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

use crate::Instant;

/// A restart is noticed at once, and a peer that stays down costs little.
const MIN_REDIAL: Duration = Duration::from_millis(10);
const MAX_REDIAL: Duration = Duration::from_millis(250);
/// A process redials once in this time at most, however many of its links are down.
const REDIAL_BUDGET: Duration = Duration::from_millis(4);
/// Handshakes that time out mean that one end is overloaded. Each halves the budget, this often.
const MOST_HALVINGS: u32 = 3;

/// Returns between half of `pause` and all of it, so that nodes which failed together do not retry
/// together.
pub fn jitter(pause: Duration, random: u64) -> Duration {
    pause / 2 + pause / 2048 * (random % 1025) as u32
}

/// Exponential backoff with jitter.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    first: Duration,
    longest: Duration,
    next: Duration,
}

impl Backoff {
    pub const fn new(first: Duration, longest: Duration) -> Self {
        Self { first, longest, next: first }
    }

    /// Returns the pause after one more failure.
    pub fn pause(&mut self, random: u64) -> Duration {
        let pause = self.next;
        self.next = self.longest.min(pause * 2);
        jitter(pause, random)
    }

    pub fn reset(&mut self) {
        self.next = self.first;
    }
}

/// Shares one process's budget for redialling among its links that are down.
#[derive(Clone, Default)]
pub struct Redials {
    links_down: Arc<AtomicU32>,
    /// No further attempt is made before this.
    next_turn: Arc<Mutex<Instant>>,
}

/// Says why an attempt to connect failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DialFailure {
    /// The port is closed, or the peer closed the connection.
    Refused,
    /// Nothing answered. The attempt itself took seconds.
    Silent,
    HandshakeTimedOut,
}

/// One link's time without a connection. Dropped when it has one again.
pub struct Outage {
    links_down: Arc<AtomicU32>,
    halvings: u32,
}

impl Redials {
    pub fn begin_outage(&self) -> Outage {
        self.links_down.fetch_add(1, Relaxed);
        Outage { links_down: self.links_down.clone(), halvings: 0 }
    }

    /// Takes a turn for a link whose pause is over, and returns how long it must wait for that. Pauses
    /// are random, so several can end together, and commits would then wait for all their handshakes.
    pub fn take_turn(&self, now: Instant) -> Duration {
        let mut next_turn = self.next_turn.lock();
        let turn = now.max(*next_turn);
        *next_turn = turn + REDIAL_BUDGET;
        turn.since(now)
    }
}

impl Outage {
    /// Returns how long to wait before dialling again. `down_for` is the length of the outage so
    /// far.
    pub fn pause(&mut self, failure: DialFailure, down_for: Duration, random: u64) -> Duration {
        if failure == DialFailure::HandshakeTimedOut {
            self.halvings = MOST_HALVINGS.min(self.halvings + 1);
        }
        let share = REDIAL_BUDGET * (self.links_down.load(Relaxed) << self.halvings);
        let own = match failure {
            DialFailure::Refused => (down_for / 8).clamp(MIN_REDIAL, MAX_REDIAL),
            DialFailure::Silent | DialFailure::HandshakeTimedOut => Duration::ZERO,
        };
        jitter(own.max(share), random)
    }
}

impl Drop for Outage {
    fn drop(&mut self) {
        self.links_down.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_whose_pauses_end_together_dial_one_after_another() {
        let (redials, now) = (Redials::default(), Instant::default());
        let waits = [now, now, now + REDIAL_BUDGET / 2, now + 3 * REDIAL_BUDGET];
        let expected = [Duration::ZERO, REDIAL_BUDGET, REDIAL_BUDGET * 3 / 2, Duration::ZERO];
        assert_eq!(waits.map(|now| redials.take_turn(now)), expected);
    }

    #[test]
    fn one_link_is_redialled_promptly_and_a_thousand_share_the_budget() {
        let redials = Redials::default();
        let hour = Duration::from_secs(3600);
        let mut link = redials.begin_outage();
        assert!(link.pause(DialFailure::Refused, hour, 1024) <= MAX_REDIAL);
        let others: Vec<_> = (1..1000).map(|_| redials.begin_outage()).collect();
        assert!(link.pause(DialFailure::Refused, hour, 0) >= Duration::from_secs(2));
        drop(others);
        assert!(link.pause(DialFailure::Refused, hour, 1024) <= MAX_REDIAL);
    }
}
