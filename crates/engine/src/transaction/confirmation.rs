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
    pub fn confirm_ahead(&mut self) {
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

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use crate::{Isolation, RowLock, Wait, testing};

    #[tokio::test]
    async fn a_reply_is_confirmed_after_all_that_it_shows_and_a_query_after_no_more() {
        let engine = testing::writer();
        let mut creator = engine.connect(0).begin(Isolation::ReadCommitted);
        let tree = creator.create_tree().await.unwrap();
        creator.put(tree, b"a", b"").await.unwrap();
        creator.commit().await.unwrap().wait().await.unwrap();
        let now = || engine.host.now();

        for seed in 0..500 {
            let mut rng = StdRng::seed_from_u64(seed);
            let mut transaction = engine.connect(0).begin(Isolation::ReadCommitted);
            let mut snapshot = transaction.statement().unwrap();
            // When the latest query began, if the transaction has only read that one's snapshot since.
            let mut query = None;
            let (mut has_left, mut has_side_effects) = (false, false);
            for _ in 0..rng.random_range(1..8) {
                let step = rng.random_range(0..10);
                match step {
                    0 => snapshot = transaction.statement().unwrap(),
                    1 => snapshot = transaction.latest().unwrap(),
                    2 => transaction.put(tree, b"b", b"").await.unwrap(),
                    3 => {
                        let lock = transaction.lock_row(tree, b"a", RowLock::Share, Wait::Block);
                        lock.await.unwrap().unwrap();
                    }
                    4 => transaction.note_side_effect(),
                    5..8 => {
                        snapshot = transaction.statement().unwrap();
                        let before = now();
                        transaction.confirm_ahead();
                        query = Some(before..=now());
                    }
                    _ => _ = transaction.get(&snapshot, tree, b"a").await.unwrap().unwrap(),
                }
                has_left |= (1..=3).contains(&step);
                has_side_effects |= step == 4;
                query.take_if(|_| step < 5 || has_side_effects);

                let asked = now();
                let read_at = transaction.ticket_for_rows().read_at.unwrap();
                let expected = query.clone().unwrap_or(asked..=now());
                assert!(expected.contains(&read_at), "seed {seed}");
                assert!(transaction.ticket().read_at >= Some(asked), "seed {seed}");
            }
            let asked = now();
            if let Some(read_at) = transaction.commit().await.unwrap().read_at {
                let expected = query.filter(|_| !has_left).unwrap_or(asked..=now());
                assert!(expected.contains(&read_at), "seed {seed}");
            }
        }
    }
}
