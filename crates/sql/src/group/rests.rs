//! Giving up for a while on a way of running a statement that has served it badly.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU32};

/// A statement rests once the groups that served it badly outnumber the others by so many.
/// One bad moment must not do that: under a load that needs groups, even a short rest leaves a long queue.
const MAX_BAD_GROUPS: u32 = 32;
const REST_MICROS: [i64; 2] = [1_000_000, 32_000_000];

#[derive(Default)]
pub(crate) struct Rests {
    bad_groups: AtomicU32,
    rests_until: AtomicI64,
    rest_micros: AtomicI64,
}

impl Rests {
    /// Takes whether a group has served its calls badly. A rest that did not help is followed by a longer one.
    pub(super) fn note_group(&self, is_bad: bool, now: i64) {
        if !is_bad {
            _ = self.bad_groups.fetch_update(Relaxed, Relaxed, |bad| bad.checked_sub(1));
        } else if self.bad_groups.fetch_add(1, Relaxed) == MAX_BAD_GROUPS {
            let (last, ended) = (self.rest_micros.load(Relaxed), self.rests_until.load(Relaxed));
            let [least, most] = REST_MICROS;
            let rest = if now - ended < least { (2 * last).clamp(least, most) } else { least };
            self.rest_micros.store(rest, Relaxed);
            self.rests_until.store(now + rest, Relaxed);
            self.bad_groups.store(0, Relaxed);
        }
    }

    /// Whether groups have served it badly of late.
    #[inline]
    pub(crate) fn is_resting(&self, now: fn() -> i64) -> bool {
        let until = self.rests_until.load(Relaxed);
        until != 0 && (1..=REST_MICROS[1]).contains(&(until - now()))
    }
}
