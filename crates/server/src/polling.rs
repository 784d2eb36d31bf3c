//! Looking for events without sleeping, while the next one is known to be near.
//!
//! A client inside a transaction sends its next statement as soon as it has the last reply, and a read's
//! confirmation comes after one round trip. If the loop sleeps meanwhile, whoever sends that must wake it,
//! which on a virtual machine costs the sender and the loop more than a short statement does. So a loop that
//! expects either polls for a moment first. It stops doing so while that is mostly in vain, as with distant
//! clients, and while the machine is short of cores (`journal/ordinary-transactions.md`).

use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// A loop polls for no longer than this before it sleeps.
const LONGEST: Duration = Duration::from_micros(250);
/// Each poll that ends with work earns one credit, up to this many.
const MAX_CREDIT: u32 = 32;
/// One that ends in sleep costs so many, so the loop goes on polling only while most succeed.
const COST_OF_MISS: u32 = 4;
/// A loop without credit still polls once in so many times, to notice that it would pay again.
const TRIES_EVERY: u32 = 64;

/// Decides when one event loop polls. Only the thread that has the loop changes the credit.
#[derive(Default)]
pub struct Polling {
    is_allowed: AtomicBool,
    /// Something has been sent since the loop was last idle, and its answer should come soon.
    expects_event: AtomicBool,
    credit: AtomicU32,
    skipped: AtomicU32,
    polled_nanos: AtomicU64,
}

impl Polling {
    pub fn allow(&self, is_allowed: bool) {
        self.is_allowed.store(is_allowed, Relaxed);
    }

    #[inline]
    pub fn expect_event(&self) {
        self.expects_event.store(true, Relaxed);
    }

    /// Call when the loop has nothing to run. Gives the time from which it polls, if it is to.
    #[inline]
    pub fn begin(&self) -> Option<Instant> {
        if !self.expects_event.swap(false, Relaxed) || !self.is_allowed.load(Relaxed) {
            return None;
        }
        let is_worthwhile = self.credit.load(Relaxed) > 0
            || self.skipped.fetch_add(1, Relaxed).is_multiple_of(TRIES_EVERY);
        is_worthwhile.then(Instant::now)
    }

    #[inline]
    pub fn is_over(began: Instant) -> bool {
        began.elapsed() >= LONGEST
    }

    /// Call when the polling that `began` then has ended, with work or without. Returns how long it took.
    #[inline]
    pub fn end(&self, began: Instant, has_work: bool) -> Duration {
        let took = began.elapsed();
        self.polled_nanos.fetch_add(took.as_nanos() as u64, Relaxed);
        let credit = self.credit.load(Relaxed);
        let credit = match has_work {
            true => MAX_CREDIT.min(credit + 1),
            false => credit.saturating_sub(COST_OF_MISS),
        };
        self.credit.store(credit, Relaxed);
        took
    }

    /// How long the loop has polled since the last call. That is no load, though it takes a core.
    pub fn take_time(&self) -> Duration {
        Duration::from_nanos(self.polled_nanos.swap(0, Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of so many expected events the loop polls for.
    fn polls(polling: &Polling, events: u32, come_in_time: bool) -> usize {
        let polled = (0..events).filter_map(|_| {
            polling.expect_event();
            polling.begin().map(|began| polling.end(began, come_in_time))
        });
        polled.count()
    }

    #[test]
    fn a_loop_polls_only_while_that_is_allowed_expected_and_pays() {
        let polling = Polling::default();
        assert_eq!(polls(&polling, 100, true), 0);
        polling.allow(true);
        assert_eq!(polls(&polling, 100, true), 100);
        assert!(polling.begin().is_none());
        assert!(polls(&polling, 100 * TRIES_EVERY, false) < 110);
        assert!(polls(&polling, 100 + TRIES_EVERY, true) >= 100);
    }
}
