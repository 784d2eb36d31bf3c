//! The times at which a group's calls begin, which `now()` gives them.
//!
//! A connection's next call begins after its last has ended. So if one call stores `clock_timestamp()`, or reads a time
//! that another connection has stored, the `now()` of the next must be later. A connection's first call in a pass keeps the time
//! at which it arrived, as if it had waited since. Each later one reads the clock whenever it is run.

use ledgerline_value::{Value, datetime};

/// Bounds the wait for the next microsecond, should the clock stand still.
const MAX_READINGS: usize = 1000;

/// Whether `value` may be a reading of the clock from `time` or later.
pub(super) fn may_be_as_late(value: &Value, time: i64) -> bool {
    match *value {
        Value::TimestampTz(stored) => stored >= time,
        // No zone's clocks are a whole day behind.
        Value::Timestamp(local) => local >= time - datetime::MICROS_PER_DAY,
        _ => false,
    }
}

/// The clock of one pass.
pub(super) struct Clock {
    /// No call so far has seen a later time than this.
    last: i64,
}

impl Clock {
    pub fn new() -> Clock {
        Clock { last: datetime::now() }
    }

    /// Gives the present, once that differs from every time so far. It is never ahead of the system's clock.
    #[inline]
    pub fn next(&mut self) -> i64 {
        let mut readings = std::iter::repeat_with(datetime::now).take(MAX_READINGS);
        self.last = readings.find(|now| *now != self.last).unwrap_or(self.last);
        self.last
    }

    /// Call after a call that may have read the system's clock itself.
    pub fn catch_up(&mut self) {
        self.last = datetime::now();
    }
}
