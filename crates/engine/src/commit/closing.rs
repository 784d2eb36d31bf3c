//! When the open batch closes. Each costs nearly every storage node a wake-up and an fsync, and
//! every commit in it waits for it to close.

use std::time::Duration;

/// How much longer a batch stays open for each commit that is waiting for storage.
const LINGER_PER_COMMIT: Duration = Duration::from_micros(10);
const LONGEST_LINGER: Duration = Duration::from_millis(3);
const CLOCK: Duration = Duration::from_micros(2500);
const LONGEST_FLIGHT: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
pub(super) enum Closing {
    /// At once if no batch is in flight, and otherwise at the fleet's pace.
    Eager,
    /// At a fixed interval.
    Clocked,
    /// When the batch before it is durable.
    OneInFlight,
    /// Like `Eager`, but the more commits are waiting the longer a batch stays open.
    ByLoad,
}

impl Closing {
    pub fn from_environment() -> Self {
        match std::env::var("LEDGERLINE_CLOSING").as_deref() {
            Ok("clocked") => Self::Clocked,
            Ok("one-in-flight") => Self::OneInFlight,
            Ok("by-load") => Self::ByLoad,
            _ => Self::Eager,
        }
    }

    /// The least time between two batches: if none is in flight, and if one is.
    pub fn intervals(self, pace: Duration, waiting: u64) -> (Duration, Duration) {
        match self {
            Self::Eager => (Duration::ZERO, pace),
            Self::Clocked => (CLOCK, CLOCK),
            Self::OneInFlight => (Duration::ZERO, LONGEST_FLIGHT),
            Self::ByLoad => {
                let waiting = u32::try_from(waiting).unwrap_or(u32::MAX);
                ((LINGER_PER_COMMIT * waiting).min(LONGEST_LINGER), pace)
            }
        }
    }
}
