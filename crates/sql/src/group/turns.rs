//! What a runner has learned of the turn that groups take to commit.
//!
//! Calls that use a busy row's value, as a running balance does, are stale by the time that they have the
//! turn. They had better run only in the turn. But only one group at a
//! time can, so that suits only short calls.

use std::time::Duration;

/// After so many waves in a row have had to run again, the next ones expect the same.
const STALE_STREAK: u32 = 3;
const CAUTIOUS_WAVES: u32 = 64;
/// Most groups wait for this part of their own turn once the turn is taken for about 70% of the time. It then
/// bounds the rate, while the ordinary path could use the cores that are waiting.
const CROWDED_DIVISOR: u32 = 2;
/// Calls that are shorter than this are held up by the busy row's lock on the ordinary path too.
const LONG_CALL: Duration = Duration::from_micros(15);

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
