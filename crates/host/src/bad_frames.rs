//! Makes messages that do not decode visible to operators.
//!
//! A node drops such a message, and its sender repeats it. The frame has passed its checksum, so the
//! cause is a bug or a peer of another build, and would otherwise look like a lossy network.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::{Counter, Host, Instant, Runtime};

/// Keeps a peer that sends nothing else from filling the log.
const LOG_INTERVAL: Duration = Duration::from_secs(10);

/// All of a node's instances add to one counter, and each limits its own logging.
pub struct BadFrames {
    runtime: Arc<dyn Runtime>,
    count: Counter,
    last_logged: Mutex<Option<Instant>>,
}

impl BadFrames {
    pub fn new(host: &Host) -> Self {
        let count = host.metrics.counter("undecodable_frames", "Messages that did not decode");
        Self { runtime: host.runtime.clone(), count, last_logged: Mutex::new(None) }
    }

    /// Returns the message if it decoded, and records the failure if not.
    #[inline]
    pub fn check<T>(&self, decoded: Result<T, impl Display>) -> Option<T> {
        decoded.inspect_err(|cause| self.record::<T>(cause)).ok()
    }

    /// Records that a message of type `T` did not decode.
    #[cold]
    pub fn record<T>(&self, cause: &dyn Display) {
        self.count.inc();
        let now = self.runtime.now();
        let mut last_logged = self.last_logged.lock();
        if last_logged.is_none_or(|last| now.since(last) >= LOG_INTERVAL) {
            *last_logged = Some(now);
            // The cause may quote the peer's bytes, so it is logged as an escaped field.
            tracing::warn!(
                expected = std::any::type_name::<T>(),
                cause = ?cause.to_string(),
                total = self.count.get(),
                "dropped a message that does not decode; is its sender of another build?"
            );
        }
    }
}
