//! What a runner has learned of the turn that groups take to commit.
//!
//! Calls that use a busy row's value, as a running balance does, are stale by the time that they have the
//! turn. They had better run only then. But only one group at a time can, so that suits only short calls.

use std::time::Duration;

/// After so many waves in a row have had to run again, the next ones take their turn first.
const STALE_STREAK: u32 = 3;
const CAUTIOUS_WAVES: u32 = 64;
/// The ordinary path takes about three times as long for a call. So it is faster, on the cores that are
/// waiting, once a group waits for this many times its own turn.
const CROWDED_TURNS: u32 = 4;
/// Calls that are shorter than this are held up by the busy row's lock on the ordinary path too.
const LONG_CALL: Duration = Duration::from_micros(15);

#[derive(Default)]
pub(super) struct TurnHistory {
    stale_streak: u32,
    cautious_waves: u32,
    is_congested: bool,
}

impl TurnHistory {
    /// Whether the next wave should take its turn before it runs.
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
        self.is_congested |= waited > held * CROWDED_TURNS && held > LONG_CALL * calls as u32;
    }

    /// Whether the last group's calls would have been served sooner on the ordinary path.
    pub fn take_congestion(&mut self) -> bool {
        std::mem::take(&mut self.is_congested)
    }
}
