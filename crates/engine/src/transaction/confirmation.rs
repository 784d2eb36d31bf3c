//! Which confirmation of the writer's epoch a reply waits for (R11).
//!
//! As a rule, it is one that is asked for after the reply was made. But a transaction that has done nothing
//! but read its one snapshot shows the state as of that snapshot, whatever a successor has committed since.
//! So one confirmation after the snapshot serves for all of it, short of an error, a rollback or a side effect.
//!
//! The same holds for one query of any transaction, from its snapshot until the next snapshot, lock or write.
//! Its confirmation is therefore asked for before the query runs, and the two overlap.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use ledgerline_host::Instant;

use super::Transaction;
use crate::commit::confirm;

const NO_QUERY: u64 = u64::MAX;

/// How far beyond its snapshot a transaction has reached.
pub(super) struct Reach {
    /// It has written, tried to lock a row, or read newer commits. A successor could contradict any of those.
    has_left_snapshot: AtomicBool,
    has_side_effects: bool,
    /// A time after the latest query took its snapshot, in nanoseconds. It is [`NO_QUERY`] once the
    /// transaction has looked at anything newer, or has tried to lock or write.
    query_began: AtomicU64,
}

impl Default for Reach {
    fn default() -> Self {
        let has_left_snapshot = AtomicBool::new(false);
        Self { has_left_snapshot, has_side_effects: false, query_began: NO_QUERY.into() }
    }
}

impl Reach {
    #[inline]
    pub fn leave_snapshot(&self) {
        self.has_left_snapshot.store(true, Relaxed);
        self.leave_query();
    }

    #[inline]
    pub fn leave_query(&self) {
        self.query_began.store(NO_QUERY, Relaxed);
    }
}

impl Transaction {
    /// Call before doing what may outlast the transaction or show something outside the tables, such as
    /// taking an advisory lock. Each later reply then waits for a confirmation of its own.
    pub fn note_side_effect(&mut self) {
        self.reach.has_side_effects = true;
    }

    /// Call between a query's snapshot and its first read, if the client will be sent its rows. This asks
    /// for their confirmation, which holds for as long as the transaction only reads what it has now.
    #[inline]
    pub fn confirm_ahead(&mut self) { if ledgerline_host::knob(2) == 0 { return; }
        let Some(writer) = self.writer.as_ref().filter(|_| !self.reach.has_side_effects) else {
            return;
        };
        let began = self.fixed_snapshot_began().unwrap_or_else(|| writer.host.now());
        self.reach.query_began.store(began.as_nanos(), Relaxed);
        confirm(writer, began);
    }

    /// A successful reply waits for a confirmation that is asked for after this time.
    #[inline]
    pub(super) fn last_read_at(&self) -> Option<Instant> {
        let writer = self.writer.as_ref()?;
        let query_began = Some(self.reach.query_began.load(Relaxed)).filter(|&at| at != NO_QUERY);
        let began = self.fixed_snapshot_began().or(query_began.map(Instant::from_nanos));
        Some(began.filter(|_| !self.reach.has_side_effects).unwrap_or_else(|| writer.host.now()))
    }

    /// The same for the commit of a transaction with no writes. Its success also says that the
    /// transaction's locks held until now.
    #[inline]
    pub(super) fn ended_at(&self) -> Option<Instant> {
        if self.reach.has_left_snapshot.load(Relaxed) || !self.has_only_read() {
            self.reach.leave_query();
        }
        self.last_read_at()
    }

    /// When it took its one snapshot, if it has one and has kept within that.
    #[inline]
    fn fixed_snapshot_began(&self) -> Option<Instant> {
        let is_within = !self.reach.has_left_snapshot.load(Relaxed);
        self.fixed.as_ref().filter(|_| is_within).map(|fixed| fixed.began)
    }
}
