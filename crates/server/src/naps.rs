//! Letting requests gather in their sockets, so that a loop wakes once for many of them.
//!
//! A loop that gets 10,000 requests a second would sleep and wake for nearly each one, which costs about as much
//! as reading and answering it. So a loop sometimes *naps*: it leaves its sockets and timers alone, as a network
//! card coalesces its interrupts. It still runs the tasks that other threads wake, so a nap delays no reply.
//!
//! It naps until its lane's next group is due, since calls would only wait for that. It also naps while it has to
//! wait for a core, since a request's tail is then the sum of such waits. Both go only as far as its clients
//! hardly notice.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::cpu_time::CpuTime;
use crate::lanes::Load;

/// Bounds the naps of a loop that waits for a core.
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
/// A client whose request ran outside a group may send another, which has no group to wait for. So the loop
/// does not nap for its lane's sake during this time.
const ATTENTIVE_FOR: Duration = Duration::from_millis(8);

/// Delays one event loop's wake-ups, so that it serves several requests each time.
#[derive(Default)]
pub struct Naps {
    /// From one look at the sockets to the next, at least.
    micros: AtomicU32,
    /// The longest nap that the clients of the last review would hardly notice.
    bearable_micros: AtomicU32,
    lane: Mutex<LaneNaps>,
    /// Whether a request has run outside a group since the lane last started one.
    had_ordinary_request: AtomicBool,
    /// Since the last review: the connections that ran, and their requests.
    visitors: AtomicU32,
    requests: AtomicU32,
    /// Those of the requests that left a transaction open, and those that were pipelined.
    in_blocks: AtomicU32,
    pipelined: AtomicU32,
    /// A transaction that is waiting for its client may hold locks, which a nap would prolong.
    left_transaction_open: AtomicBool,
}

#[derive(Default)]
struct LaneNaps {
    /// When the next group is due, if the loop may nap until then and has not been told so yet.
    due: Option<Instant>,
    attentive_until: Option<Instant>,
}

impl Naps {
    /// Gives the end of the nap that may follow the look at the sockets which ended at `looked`.
    pub fn take(&self, looked: Instant) -> Option<Instant> {
        let period = Duration::from_micros(self.micros.load(Relaxed).into());
        let for_lane = self.lane.lock().due.take();
        for_lane.or_else(|| (period > SHORTEST).then(|| looked + period - SHORTEST))
    }

    /// Call as the lane starts a group, if its next is not due before a `gathering` has passed.
    pub fn note_gathering(&self, now: Instant, gathering: Duration) {
        let mut lane = self.lane.lock();
        if self.had_ordinary_request.swap(false, Relaxed) {
            lane.attentive_until = Some(now + ATTENTIVE_FOR);
        }
        // The gathering suits all the node's clients together, and one loop's differ from those by chance.
        let is_bearable = gathering.as_micros() <= 2 * self.bearable_micros.load(Relaxed) as u128;
        let is_attentive = lane.attentive_until.is_some_and(|until| now < until);
        lane.due = (is_bearable && !is_attentive).then_some(now + gathering);
    }

    pub fn is_quick(&self) -> bool {
        (1..400).contains(&self.bearable_micros.load(Relaxed))
    }

    #[inline]
    pub fn note_visitor(&self) {
        self.visitors.fetch_add(1, Relaxed);
    }

    #[inline]
    pub fn note_request(&self, left_transaction_open: bool) {
        self.requests.fetch_add(1, Relaxed);
        self.had_ordinary_request.store(true, Relaxed);
        if left_transaction_open {
            self.in_blocks.fetch_add(1, Relaxed);
            self.left_transaction_open.store(true, Relaxed);
            self.micros.store(0, Relaxed);
            self.bearable_micros.store(0, Relaxed);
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
        self.bearable_micros.store(bearable.as_micros() as u32, Relaxed);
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
    fn a_loop_naps_until_its_next_group_unless_a_request_would_wait_in_vain() {
        let (naps, gathering, start) = (Naps::default(), Duration::from_millis(1), Instant::now());
        let review = |visitors, calls| {
            (0..visitors).for_each(|_| naps.note_visitor());
            naps.note_grouped(calls);
            naps.review(Duration::ZERO, INTERVAL, &mut Load::default());
        };
        let naps_after_group_at = |now| {
            naps.note_gathering(now, gathering);
            naps.take(now).inspect(|&end| assert_eq!(end, now + gathering)).is_some()
        };
        // These clients pipeline, and so never pause.
        review(4, 400);
        assert!(!naps_after_group_at(start));
        review(300, 400);
        assert!(naps_after_group_at(start));
        assert_eq!(naps.take(start), None);
        naps.note_request(false);
        assert!(!naps_after_group_at(start) && !naps_after_group_at(start + gathering));
        assert!(naps_after_group_at(start + ATTENTIVE_FOR));
        naps.note_request(true);
        assert!(
            !naps_after_group_at(start + INTERVAL) && !naps_after_group_at(start + 2 * INTERVAL)
        );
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
