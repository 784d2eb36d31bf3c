//! Dropping etcd's old values, and noticing when nobody does.
//!
//! An etcd with roles may let only root compact. That does no harm if it compacts by itself, so a
//! refusal counts only while the revision that was first refused can still be read.

use std::sync::Arc;
use std::time::Duration;

use etcd_client::{GetOptions, KvClient};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::{CONNECTION_TIMEOUT, gist};

/// etcd keeps every old value until told otherwise, and the marks alone would fill its default
/// 2 GB in half a day. Each time a client has written this much, it drops the revisions from
/// before the previous time.
const COMPACT_EVERY_BYTES: usize = 16 << 20;
/// About what etcd stores for a write besides its value.
const WRITE_OVERHEAD_BYTES: usize = 256;
/// Fewer failures in a row may be elections, or may have come between two of etcd's own compactions.
const LASTING_FAILURES: u32 = 3;
/// A lasting failure is tried again this often, so that its report ends soon after its cause.
const RETRY_EVERY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Compactor(Arc<Mutex<Garbage>>);

#[derive(Default)]
struct Garbage {
    /// Written since `compact_to` was chosen.
    bytes: usize,
    compact_to: Option<i64>,
    failure: Option<Failure>,
}

struct Failure {
    /// The first of a run of compactions that failed was to go up to here.
    revision: i64,
    times: u32,
    error: String,
    next_retry: Instant,
}

impl Compactor {
    /// Counts a write of `bytes` to `key`, and compacts in the background if that is due.
    pub fn note_write(&self, mut member: KvClient, key: String, bytes: usize, revision: i64) {
        let Some(target) = self.0.lock().handle_write(Instant::now(), bytes, revision) else {
            return;
        };
        let garbage = self.0.clone();
        tokio::spawn(async move {
            let error = match timeout(CONNECTION_TIMEOUT, member.compact(target, None)).await {
                Ok(Err(error)) if !is_compacted(&error) => gist(&error),
                Ok(_) => return garbage.lock().failure = None,
                Err(_) => "etcd does not answer".to_owned(),
            };
            let oldest = garbage.lock().failure.as_ref().map_or(target, |it| it.revision);
            let at_oldest = GetOptions::new().with_revision(oldest).with_count_only();
            match timeout(CONNECTION_TIMEOUT, member.get(key, Some(at_oldest))).await {
                Ok(Err(error)) if is_compacted(&error) => garbage.lock().failure = None,
                _ => garbage.lock().handle_failure(Instant::now(), target, error),
            }
        });
    }

    pub fn lasting_error(&self) -> Option<String> {
        self.0.lock().lasting_failure().map(|failure| failure.error.clone())
    }
}

impl Garbage {
    /// Returns the revision to compact to, if it is time.
    fn handle_write(&mut self, now: Instant, bytes: usize, revision: i64) -> Option<i64> {
        self.bytes += bytes + WRITE_OVERHEAD_BYTES;
        // An etcd that has been emptied counts its revisions again.
        let target = *self.compact_to.insert(self.compact_to.unwrap_or(revision).min(revision));
        if self.bytes >= COMPACT_EVERY_BYTES {
            (self.bytes, self.compact_to) = (0, Some(revision));
            return Some(target);
        }
        self.lasting_failure().filter(|it| now >= it.next_retry)?.next_retry = now + RETRY_EVERY;
        Some(target)
    }

    fn handle_failure(&mut self, now: Instant, revision: i64, error: String) {
        let (revision, times) =
            self.failure.as_ref().map_or((revision, 1), |it| (it.revision, it.times + 1));
        if times == LASTING_FAILURES {
            tracing::error!(
                "etcd is not being compacted ({error}), so it will fill; see MetadataFilling in the runbook"
            );
        }
        self.failure = Some(Failure { revision, times, error, next_retry: now + RETRY_EVERY });
    }

    fn lasting_failure(&mut self) -> Option<&mut Failure> {
        self.failure.as_mut().filter(|failure| failure.times >= LASTING_FAILURES)
    }
}

/// etcd gives a future revision the same code, so only the text tells the two apart.
fn is_compacted(error: &etcd_client::Error) -> bool {
    gist(error).contains("has been compacted")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusals_are_reported_once_they_last_and_are_then_tried_again_without_more_garbage() {
        let (compactor, now) = (Compactor::default(), Instant::now());
        let write = |now, bytes, revision| compactor.0.lock().handle_write(now, bytes, revision);
        assert_eq!(write(now, 1, 1), None);
        for round in 1..=i64::from(LASTING_FAILURES) {
            assert_eq!(compactor.lasting_error(), None);
            assert_eq!(write(now, COMPACT_EVERY_BYTES, round + 1), Some(round));
            compactor.0.lock().handle_failure(now, round, "permission denied".to_owned());
        }
        assert_eq!(compactor.lasting_error().as_deref(), Some("permission denied"));
        let retries = [now, now + RETRY_EVERY, now + RETRY_EVERY].map(|at| write(at, 1, 9));
        assert_eq!(retries, [None, Some(4), None]);
    }
}
