//! How long a client waits for a call.

use std::time::Duration;

use parking_lot::Mutex;

use crate::CALL_TIMEOUT;

const LONGEST_WAIT: Duration = Duration::from_secs(16);

/// A store answers a call that its client has given up, and is then asked again. With a thousand
/// clients queued it does nothing else. So clients that are many and in no hurry wait longer while
/// the store is slow. Those that a failover waits for never do, as their call may have been lost.
#[derive(Debug)]
pub struct Patience {
    limit: Mutex<Duration>,
    longest: Duration,
}

impl Patience {
    pub fn new(grows: bool) -> Self {
        let longest = if grows { LONGEST_WAIT } else { CALL_TIMEOUT };
        Self { limit: Mutex::new(CALL_TIMEOUT), longest }
    }

    pub fn limit(&self) -> Duration {
        *self.limit.lock()
    }

    /// Notes that a call was answered, or given up, after `waited`.
    pub fn note_wait(&self, waited: Duration) {
        *self.limit.lock() = (4 * waited).clamp(CALL_TIMEOUT, self.longest);
    }
}
