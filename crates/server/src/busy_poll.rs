//! Staying awake for a client whose transaction holds a contended lock.
//!
//! Such a lock passes through one transaction at a time, so whatever its holder waits for, all the
//! waiters wait for too. On a fast network much of a round trip is the time that a sleeping thread
//! takes to wake. So the holder's loop polls its sockets for a moment instead of sleeping.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// How long a loop polls after a reply. A client that takes longer gains too little from it.
const LIMIT: Duration = Duration::from_micros(400);

/// One event loop's reason to poll rather than sleep.
#[derive(Default)]
pub struct BusyPoll {
    /// The loop polls until this time. It is `None` while no request is expected.
    until: Mutex<Option<Instant>>,
    /// Polling would take a core from a thread that has work to do.
    is_crowded: AtomicBool,
}

impl BusyPoll {
    /// Says whether the loop should look at its sockets again at once, though it has nothing to
    /// run.
    pub fn is_due(&self) -> bool {
        let mut until = self.until.lock();
        until.take_if(|until| *until <= Instant::now());
        until.is_some()
    }

    pub fn set_crowded(&self, is_crowded: bool) {
        self.is_crowded.store(is_crowded, Relaxed);
    }
}

/// Learns whether one connection's client answers soon enough to be polled for.
#[derive(Default)]
pub struct Promptness {
    /// This is set from a reply to a lock's holder until its connection next runs.
    replied: Option<Instant>,
    was_slow: bool,
}

impl Promptness {
    /// Call when a reply has been sent to a client that blocks others.
    pub fn expect_request(&mut self, busy_poll: &BusyPoll) {
        let now = Instant::now();
        self.replied = Some(now);
        if !self.was_slow && !busy_poll.is_crowded.load(Relaxed) {
            *busy_poll.until.lock() = Some(now + LIMIT);
        }
    }

    /// Call each time that the connection runs.
    #[inline]
    pub fn note_wake_up(&mut self) {
        if let Some(replied) = self.replied.take() {
            self.was_slow = replied.elapsed() > LIMIT;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_polled_for(client: &mut Promptness, is_crowded: bool) -> bool {
        let busy_poll = BusyPoll::default();
        busy_poll.set_crowded(is_crowded);
        client.expect_request(&busy_poll);
        busy_poll.until.lock().is_some()
    }

    #[test]
    fn a_loop_polls_neither_for_a_slow_client_nor_on_a_crowded_machine() {
        let mut client = Promptness::default();
        assert!(is_polled_for(&mut client, false));
        assert!(!is_polled_for(&mut client, true));

        client.replied = Some(Instant::now() - 2 * LIMIT);
        client.note_wake_up();
        assert!(!is_polled_for(&mut client, false));
    }

    #[test]
    fn polling_ends_by_itself() {
        let busy_poll = BusyPoll::default();
        *busy_poll.until.lock() = Some(Instant::now());
        assert!(!busy_poll.is_due());
    }
}
