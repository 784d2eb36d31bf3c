//! One machine's clocks, as functions of true time in nanoseconds.

use ledgerline_host::Instant;

const MILLION: i128 = 1_000_000;
/// 2027-01-01, in microseconds since 1970.
pub const WALL_START: i64 = 1_798_761_600_000_000;

pub(crate) struct Clock {
    /// The clock read `reading` at true time `since`.
    since: u64,
    reading: u64,
    drift_ppm: i64,
    is_stopped: bool,
    pub wall_offset_micros: i64,
}

impl Clock {
    pub fn new(reading: u64) -> Self {
        Self { since: 0, reading, drift_ppm: 0, is_stopped: false, wall_offset_micros: 0 }
    }

    pub fn read(&self, now: u64) -> Instant {
        let elapsed = if self.is_stopped { 0 } else { now - self.since };
        let gain = i128::from(elapsed) * i128::from(self.drift_ppm) / MILLION;
        Instant::from_nanos((self.reading + elapsed).saturating_add_signed(gain as i64))
    }

    pub fn wall_micros(&self, now: u64) -> i64 {
        WALL_START + (now / 1000) as i64 + self.wall_offset_micros
    }

    /// Returns the true nanoseconds that this clock takes to advance by `nanos`, rounded up.
    pub fn true_span(&self, nanos: u64) -> u64 {
        let span = i128::from(nanos) * MILLION / (MILLION + i128::from(self.drift_ppm));
        u64::try_from(span + 1).unwrap_or(u64::MAX)
    }

    /// Returns the true time at which the clock shows `reading`, had it always run at its present
    /// rate.
    pub fn true_time(&self, reading: Instant) -> u64 {
        match reading.as_nanos().checked_sub(self.reading) {
            Some(ahead) => self.since.saturating_add(self.true_span(ahead)),
            None => self.since.saturating_sub(self.true_span(self.reading - reading.as_nanos())),
        }
    }

    pub fn set_stopped(&mut self, now: u64, is_stopped: bool) {
        if self.is_stopped != is_stopped {
            self.set_drift(now, self.drift_ppm);
            self.is_stopped = is_stopped;
        }
    }

    pub fn set_drift(&mut self, now: u64, drift_ppm: i64) {
        self.reading = self.read(now).as_nanos();
        self.since = now;
        self.drift_ppm = drift_ppm;
    }
}
