//! Telling a member that is gone from one that waits for an election.
//!
//! No member answers a read while etcd has no leader, so the wait before a hedge grows, and a call that then
//! began with the lost member would spend most of its time there. But a member gives its list of members
//! without asking a leader, and every read asks for that. So one that has not given it is not waited for.

use parking_lot::Mutex;
use tokio::time::Instant;

use super::HEDGE_AFTER;

/// Holds the time of a member's oldest question since it last gave its list.
#[derive(Default)]
pub struct Silence(Mutex<Option<Instant>>);

impl Silence {
    pub fn note_question(&self, now: Instant) {
        self.0.lock().get_or_insert(now);
    }

    pub fn note_answer(&self) {
        *self.0.lock() = None;
    }

    pub fn has_lasted(&self, now: Instant) -> bool {
        self.0.lock().is_some_and(|since| now - since >= HEDGE_AFTER)
    }
}
