//! What a runner has learned of the turn that groups take to commit.
//!
//! Calls that use a busy row's value, as a running balance does, are stale by the time that they have the
//! turn. They had better run on a forecast. If forecasts fail, they run only in the turn. But only one group at a
//! time can, so that suits only short calls.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// After so many waves in a row have had to run again, the next ones expect the same.
const STALE_STREAK: u32 = 3;
const CAUTIOUS_WAVES: u32 = 64;
/// Most groups wait for this part of their own turn once the turn is taken for about 70% of the time. It then
/// bounds the rate, while the ordinary path could use the cores that are waiting.
const CROWDED_DIVISOR: u32 = 2;
/// Calls that are shorter than this are held up by the busy row's lock on the ordinary path too.
const LONG_CALL: Duration = Duration::from_micros(15);

/// More than it takes to wake a thread that has a core.
const WAKING: Duration = Duration::from_micros(200);
/// A statement counts as contended for so long after one of its groups has needed a forecast.
const CONTENDED_MICROS: i64 = 100_000;

/// Whether the groups ahead took longer to pass than if each had run in the turn, as this one's calls did in `run`.
/// That is so when threads wait for cores, since the queue then waits for each of them to be woken.
pub(super) fn is_queue_slow(waited: Duration, ahead: usize, run: Duration) -> bool {
    ahead > 0 && waited > (2 * run + WAKING) * (ahead as u32 + 1)
}

/// Tells all the runners that a statement needs forecasts, since a group that commits without one spoils the others'.
#[derive(Default)]
pub(super) struct Contention {
    noted_at: AtomicI64,
}

impl Contention {
    pub fn note(&self, now: i64) {
        self.noted_at.store(now, Relaxed);
    }

    pub fn is_recent(&self, now: i64) -> bool {
        (now - self.noted_at.load(Relaxed)).abs() < CONTENDED_MICROS
    }
}

#[derive(Default)]
pub(super) struct TurnHistory {
    stale_streak: u32,
    cautious_waves: u32,
    is_congested: bool,
}

impl TurnHistory {
    /// Whether the next wave would probably be stale if it ran on the committed rows, outside its turn.
    pub fn expects_staleness(&mut self) -> bool {
        let left = self.cautious_waves.checked_sub(1);
        left.inspect(|&left| self.cautious_waves = left).is_some()
    }

    pub fn note_run_outside(&mut self, was_stale: bool) {
        self.stale_streak = if was_stale { self.stale_streak.saturating_add(1) } else { 0 };
        if self.stale_streak >= STALE_STREAK {
            self.cautious_waves = CAUTIOUS_WAVES;
        }
    }

    pub fn note_run_in_turn(&mut self, waited: Duration, held: Duration, calls: usize) {
        self.is_congested |= waited > held / CROWDED_DIVISOR && held > LONG_CALL * calls as u32;
    }

    /// Whether the last group's calls would have been served sooner on the ordinary path.
    pub fn take_congestion(&mut self) -> bool {
        std::mem::take(&mut self.is_congested)
    }
}
