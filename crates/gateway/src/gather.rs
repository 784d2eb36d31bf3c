//! Letting requests gather, so that many share a packet and a wake-up.
//!
//! A link that gets a request every 100 µs would send each in a packet of its own. So a busy thread
//! wakes only once in a while, and only as far as its clients hardly notice.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const REVIEW_EVERY: Duration = Duration::from_millis(20);
/// A pause is at most this fraction of the time from one of a session's requests to its next.
const TURNAROUND_SHARE: u32 = 16;
/// A pause that gathers fewer requests than this, on average, is not worth its delay.
const LEAST_GATHERED: f64 = 1.5;
/// An open transaction may hold locks, which a pause would prolong. So there is none while more than
/// one request in this many belongs to such a transaction.
const TRANSACTION_SHARE: u32 = 8;
/// A sleep ends about this much late.
const SLACK: Duration = Duration::from_micros(60);

/// Paces one thread. Only that thread takes the lock.
pub struct Gather {
    longest: Duration,
    pace: Mutex<Pace>,
    forwards: AtomicU64,
}

struct Pace {
    /// The least time from one wake-up to the next.
    period: Duration,
    woke: Instant,
    reviewed: Instant,
    /// Counts the reviews, so that a session is counted once between two of them.
    review: u32,
    traffic: Traffic,
}

/// What has been forwarded since the last review.
#[derive(Default)]
struct Traffic {
    sessions: u32,
    requests: u32,
    in_transactions: u32,
}

impl Traffic {
    fn bearable_period(&self, interval: Duration, longest: Duration) -> Duration {
        let turnaround = interval * self.sessions / self.requests.max(1);
        let period = longest.min(turnaround / TURNAROUND_SHARE);
        let gathered = f64::from(self.requests) * period.div_duration_f64(interval);
        let prolongs_locks = self.in_transactions * TRANSACTION_SHARE > self.requests;
        if gathered < LEAST_GATHERED || prolongs_locks { Duration::ZERO } else { period }
    }
}

impl Gather {
    pub fn new(longest: Duration) -> Self {
        let (now, traffic) = (Instant::now(), Traffic::default());
        let pace = Pace { period: Duration::ZERO, woke: now, reviewed: now, review: 1, traffic };
        Self { longest, pace: Mutex::new(pace), forwards: AtomicU64::new(0) }
    }

    pub fn forwards(&self) -> u64 {
        self.forwards.load(Relaxed)
    }

    /// `last_review` is the session's own, and starts at 0.
    #[inline]
    pub fn note_request(&self, last_review: &mut u32, is_in_transaction: bool) {
        let mut pace = self.pace.lock();
        pace.traffic.sessions +=
            u32::from(std::mem::replace(last_review, pace.review) != pace.review);
        pace.traffic.requests += 1;
        pace.traffic.in_transactions += u32::from(is_in_transaction);
        self.forwards.store(self.forwards() + 1, Relaxed);
    }

    /// Call when the thread has nothing left to run.
    pub fn before_wait(&self) {
        let pace = self.pace.lock();
        if let Some(left) = pace.period.checked_sub(pace.woke.elapsed() + SLACK) {
            std::thread::sleep(left);
        }
    }

    pub fn after_wait(&self) {
        let mut pace = self.pace.lock();
        pace.woke = Instant::now();
        let interval = pace.woke - pace.reviewed;
        if interval >= REVIEW_EVERY {
            pace.period = std::mem::take(&mut pace.traffic).bearable_period(interval, self.longest);
            (pace.reviewed, pace.review) = (pace.woke, pace.review.wrapping_add(1));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_clients_that_pause_between_whole_transactions_are_made_to_wait() {
        let longest = Duration::from_micros(500);
        let period = |sessions, requests, in_transactions| {
            Traffic { sessions, requests, in_transactions }.bearable_period(REVIEW_EVERY, longest)
        };
        assert_eq!(period(150, 150, 0), longest);
        assert_eq!(period(1, 200, 0), Duration::ZERO);
        assert_eq!(period(20, 20, 0), Duration::ZERO);
        assert_eq!(period(150, 150, 100), Duration::ZERO);
    }
}
