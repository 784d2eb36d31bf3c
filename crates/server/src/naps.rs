//! Letting requests gather, on a machine that is short of cores.
//!
//! Each wake-up of a loop interrupts some core, and on a crowded machine then waits in its queue; a
//! request's tail is the sum of such waits. So a loop that finds itself waiting for a core wakes less
//! often, as a network card coalesces its interrupts, but only as far as its clients hardly notice.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use crate::cpu_time::CpuTime;
use crate::lanes::Load;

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
    /// Those of the requests that left a transaction open, and those that were pipelined.
    in_blocks: AtomicU32,
    pipelined: AtomicU32,
    /// A transaction that is waiting for its client may hold locks, which a nap would prolong.
    left_transaction_open: AtomicBool,
}

impl Naps {
    /// Call when the loop has nothing left to run, with the time since it woke.
    pub fn take(&self, awake: Duration) {
        let period = Duration::from_micros(self.micros.load(Relaxed).into());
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
            self.in_blocks.fetch_add(1, Relaxed);
            self.left_transaction_open.store(true, Relaxed);
            self.micros.store(0, Relaxed);
        }
    }

    #[inline]
    pub fn note_grouped(&self, count: u32) {
        self.requests.fetch_add(count, Relaxed);
    }

    #[inline]
    pub fn note_pipelined(&self, count: u32) {
        self.pipelined.fetch_add(count, Relaxed);
    }

    /// Grants as much of `wanted` as the clients of the last `interval` can bear, and adds their requests to `load`.
    pub fn review(&self, wanted: Duration, interval: Duration, load: &mut Load) {
        let (visitors, requests) = (self.visitors.swap(0, Relaxed), self.requests.swap(0, Relaxed));
        load.visitors += visitors;
        load.requests += requests.saturating_sub(self.in_blocks.swap(0, Relaxed));
        load.pipelined += self.pipelined.swap(0, Relaxed);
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
        naps.review(LONGEST, INTERVAL, &mut Load::default());
        Duration::from_micros(naps.micros.load(Relaxed).into())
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
