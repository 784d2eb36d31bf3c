//! Which confirmation of the writer's epoch a reply waits for (R11).
//!
//! As a rule, it is one that is asked for after the reply was made. But a transaction that has done nothing
//! but read its one snapshot shows the state as of that snapshot, whatever a successor has committed since.
//! So one confirmation after the snapshot serves for all of it, short of an error, a rollback or a side effect.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use ledgerline_host::Instant;

use super::Transaction;

/// How far beyond its snapshot a transaction has reached.
#[derive(Default)]
pub(super) struct Reach {
    /// It has written, tried to lock a row, or read newer commits. A successor could contradict any of those.
    has_left_snapshot: AtomicBool,
    has_side_effects: bool,
}

impl Reach {
    #[inline]
    pub fn leave_snapshot(&self) {
        self.has_left_snapshot.store(true, Relaxed);
    }
}

impl Transaction {
    /// Call before doing what may outlast the transaction or show something outside the tables, such as
    /// taking an advisory lock. Each later reply then waits for a confirmation of its own.
    pub fn note_side_effect(&mut self) {
        self.reach.has_side_effects = true;
    }

    /// A successful reply waits for a confirmation that is asked for after this time.
    #[inline]
    pub(super) fn last_read_at(&self) -> Option<Instant> {
        let writer = self.writer.as_ref()?;
        let is_within = !self.reach.has_left_snapshot.load(Relaxed) && !self.reach.has_side_effects;
        let snapshot = self.fixed.as_ref().filter(|_| is_within);
        Some(snapshot.map_or_else(|| writer.host.now(), |fixed| fixed.began))
    }
}
