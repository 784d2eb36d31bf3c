//! Letting requests gather, on a machine that is short of cores.
//!
//! Each wake-up of a loop interrupts some core, and on a crowded machine then waits in its queue; a
//! request's tail is the sum of such waits. So a loop that finds itself waiting for a core wakes less
//! often, as a network card coalesces its interrupts, but only as far as its clients hardly notice.
//!
//! A request that reaches a replica just after a question has left must wait for the next one (R10), so
//! it loses nothing by staying unread. A replica's only loop therefore naps until the answer comes. It
//! then runs the requests that were waiting, reads all the new ones, and asks once for them. Several loops
//! cannot do that, since each would just miss the question of another.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use crate::cpu_time::CpuTime;

const LONGEST: Duration = Duration::from_micros(600);
/// A sleep is no more exact than this.
const SHORTEST: Duration = Duration::from_micros(60);
/// A nap is at most this fraction of the time from one of a connection's requests to its next.
const TURNAROUND_SHARE: u32 = 8;
/// Naps grow while loops wait for a core this long for each second that they run...
const CROWDED: f64 = 0.15;
/// ...and shrink below this.
const ROOMY: f64 = 0.04;
const GROWTH: Duration = Duration::from_micros(100);
const DECAY: Duration = Duration::from_micros(20);

/// Delays one event loop's wake-ups, so that it serves several requests each time.
#[derive(Default)]
pub struct Naps {
    /// From one wake-up to the next, at least.
    micros: AtomicU32,
    /// Since the last review: the connections that ran, and their requests.
    visitors: AtomicU32,
    requests: AtomicU32,
    /// A transaction that is waiting for its client may hold locks, which a nap would prolong.
    left_transaction_open: AtomicBool,
    /// No other loop takes connections.
    is_alone: AtomicBool,
    awaiting_writer: AtomicU32,
}

/// Counts a request that waits for the writer's answer, until it is dropped.
pub struct AwaitingWriter<'a>(&'a Naps);

impl Drop for AwaitingWriter<'_> {
    fn drop(&mut self) {
        self.0.awaiting_writer.fetch_sub(1, Relaxed);
    }
}

impl Naps {
    /// Says whether the loop reads requests only between an answer and the next question.
    pub fn follow_questions(&self) -> bool {
        self.is_alone.load(Relaxed) && self.period() > SHORTEST
    }

    /// Says whether the next nap is to last until the writer answers.
    pub fn last_until_answer(&self) -> bool {
        self.awaiting_writer.load(Relaxed) > 0 && self.follow_questions()
    }

    pub fn note_awaiting_writer(&self) -> AwaitingWriter<'_> {
        self.awaiting_writer.fetch_add(1, Relaxed);
        AwaitingWriter(self)
    }

    fn period(&self) -> Duration {
        Duration::from_micros(self.micros.load(Relaxed).into())
    }

    /// Call when the loop has nothing left to run, with the time since it woke.
    pub fn take(&self, awake: Duration) {
        let period = self.period();
        if period > SHORTEST
            && let Some(left) = (period - SHORTEST).checked_sub(awake)
        {
            std::thread::sleep(left);
        }
    }

    #[inline]
    pub fn note_visitor(&self) {
        self.visitors.fetch_add(1, Relaxed);
    }

    #[inline]
    pub fn note_request(&self, left_transaction_open: bool) {
        self.requests.fetch_add(1, Relaxed);
        if left_transaction_open {
            self.left_transaction_open.store(true, Relaxed);
            self.micros.store(0, Relaxed);
        }
    }

    /// Grants as much of `wanted` as the clients of the last `interval` can bear.
    pub fn review(&self, wanted: Duration, interval: Duration, is_alone: bool) {
        self.is_alone.store(is_alone, Relaxed);
        let (visitors, requests) = (self.visitors.swap(0, Relaxed), self.requests.swap(0, Relaxed));
        let bearable = match self.left_transaction_open.swap(false, Relaxed) {
            true => Duration::ZERO,
            false => interval * visitors / requests.max(1) / TURNAROUND_SHARE,
        };
        self.micros.store(wanted.min(bearable).as_micros() as u32, Relaxed);
    }
}

/// How long naps should be next, given what the loops have just had of the machine.
pub fn adjust(wanted: Duration, CpuTime { ran, waited }: CpuTime) -> Duration {
    match waited.div_duration_f64(ran) {
        ratio if ratio > CROWDED => LONGEST.min(wanted + GROWTH),
        ratio if ratio > ROOMY => wanted,
        _ => wanted.saturating_sub(DECAY),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(40);

    fn granted(visitors: u32, requests: u32, in_transaction: bool) -> Duration {
        let naps = Naps::default();
        (0..visitors).for_each(|_| naps.note_visitor());
        (0..requests).for_each(|_| naps.note_request(in_transaction));
        naps.review(LONGEST, INTERVAL, true);
        naps.period()
    }

    #[test]
    fn only_a_lone_loop_that_naps_anyway_naps_until_the_writer_answers() {
        let naps = Naps::default();
        let lasts = |wanted, is_alone| {
            naps.note_visitor();
            naps.review(wanted, INTERVAL, is_alone);
            naps.last_until_answer()
        };
        let request = naps.note_awaiting_writer();
        assert!(lasts(LONGEST, true));
        assert!(!lasts(LONGEST, false));
        assert!(!lasts(Duration::ZERO, true));
        drop(request);
        assert!(!lasts(LONGEST, true));
    }

    #[test]
    fn only_clients_that_pause_between_transactions_are_made_to_wait() {
        assert_eq!(granted(100, 200, false), LONGEST);
        assert!(granted(1, 400, false) < SHORTEST);
        assert_eq!(granted(100, 200, true), Duration::ZERO);
    }

    #[test]
    fn naps_come_with_a_crowded_machine_and_go_with_it() {
        let after = |wanted, waited_ms| {
            let account = CpuTime { ran: INTERVAL, waited: Duration::from_millis(waited_ms) };
            (0..50).fold(wanted, |wanted, _| adjust(wanted, account))
        };
        assert_eq!(after(Duration::ZERO, 0), Duration::ZERO);
        assert_eq!(after(Duration::ZERO, 20), LONGEST);
        assert_eq!(after(LONGEST, 0), Duration::ZERO);
    }
}
