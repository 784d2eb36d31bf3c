//! Noticing a metadata store that answers reads and takes no writes, as an etcd over its quota does.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_host::Instant;

/// Writes that fail for less long may have met an election in the store.
const LASTING: Duration = Duration::from_secs(3);

/// The two are judged apart, since a store may take small values and refuse the volume's.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Write {
    Volume,
    /// Of this node's own registration.
    Trial,
}

#[derive(Default)]
pub struct FailedWrites(BTreeMap<Write, Streak>);

struct Streak {
    since: Instant,
    /// The latest error, once the streak has lasted.
    error: Option<String>,
}

impl FailedWrites {
    /// A failure is to be noted only if the store answers reads.
    pub fn note(&mut self, now: Instant, write: Write, error: Option<String>) {
        if error.is_none() {
            self.0.remove(&write);
            return;
        }
        let streak = self.0.entry(write).or_insert(Streak { since: now, error: None });
        streak.error = error.filter(|_| now.since(streak.since) >= LASTING);
    }

    pub fn lasting_error(&self) -> Option<&String> {
        self.0.values().find_map(|streak| streak.error.as_ref())
    }
}
