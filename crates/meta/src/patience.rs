//! How long a client waits for a call.

use std::time::Duration;

use parking_lot::Mutex;

use crate::CALL_TIMEOUT;

pub(crate) const LONGEST_WAIT: Duration = Duration::from_secs(16);

/// A store answers a call that its client has given up, and is then asked again. With a thousand
/// clients queued it does nothing else. So every client waits longer while the store answers late.
/// Clients that are many and in no hurry also do so after silence. Those that a failover waits for do
/// not, as their call may have been lost.
#[derive(Debug)]
pub struct Patience {
    limit: Mutex<Duration>,
    grows_on_silence: bool,
}

/// A call may take several requests in a row.
fn limit_after(waited: Duration) -> Duration {
    (4 * waited).clamp(CALL_TIMEOUT, LONGEST_WAIT)
}

impl Patience {
    pub fn new(grows_on_silence: bool) -> Self {
        Self { limit: Mutex::new(CALL_TIMEOUT), grows_on_silence }
    }

    pub fn limit(&self) -> Duration {
        *self.limit.lock()
    }

    /// Whether only [`Self::note_answer`] can raise the limit.
    pub fn needs_late_answers(&self) -> bool {
        !self.grows_on_silence
    }

    /// Notes that the store answered after `waited`, even if the call had been given up by then.
    pub fn note_answer(&self, waited: Duration) {
        *self.limit.lock() = limit_after(waited);
    }

    /// Notes that a call ended, or was given up, after `waited`.
    pub fn note_wait(&self, waited: Duration) {
        let mut limit = self.limit.lock();
        if self.grows_on_silence {
            *limit = limit_after(waited);
        } else if waited >= *limit {
            *limit = CALL_TIMEOUT;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_in_a_hurry_waits_longer_only_while_the_store_answers_late() {
        let patience = Patience::new(false);
        patience.note_wait(CALL_TIMEOUT);
        assert_eq!(patience.limit(), CALL_TIMEOUT);
        patience.note_answer(2 * CALL_TIMEOUT);
        // This call began under the shorter limit.
        patience.note_wait(CALL_TIMEOUT);
        assert_eq!(patience.limit(), 8 * CALL_TIMEOUT);
        patience.note_wait(patience.limit());
        assert_eq!(patience.limit(), CALL_TIMEOUT);
    }
}
