//! The moves of slots that SQL functions have asked for, and that are not stored yet.
//!
//! A function's rows may never reach anyone: its query may fail, or be undone and run again. So a move
//! belongs to the queries that are giving out its changes, each of which has a [`Delivery`]. Once all of
//! those have ended it is *due*, and whichever of these comes first decides:
//!
//! - A commit stores the moves that are due. So does each step of a block that succeeds, since a later
//!   rollback does not undo them.
//! - An error that reaches the client, or the client's rollback, closes its portals and then forgets the
//!   moves that are due. A routine's own rollback does not, as its variables keep what it has read.

use std::sync::{Arc, Weak};

use ledgerline_catalog::{EngineResult, Slot};
use ledgerline_engine::Transaction;
use ledgerline_log::Epoch;
use ledgerline_memory::Charge;
use ledgerline_value::Result;
use rustc_hash::FxHashMap;

use super::slots::{Hold, Locked, begin_aside};
use crate::Context;
use crate::session::outcome::unknown_outcome;

#[derive(Default)]
pub(crate) struct Moves {
    /// Each slot's moves by its id, oldest first. Each goes further than the one before. No list is empty.
    by_slot: FxHashMap<u64, Vec<Move>>,
    /// How many the session has asked for.
    count: u64,
}

struct Move {
    number: u64,
    /// No other session can use the slot meanwhile, for as long as `epoch` lasts.
    hold: Arc<Hold>,
    epoch: Option<Epoch>,
    target: u64,
    deliveries: Vec<Weak<()>>,
    _memory: Charge,
}

/// Keeps the moves that a query has made from being due, until it is dropped.
#[derive(Default)]
pub(crate) struct Delivery(Arc<()>);

impl Move {
    fn is_due(&self) -> bool {
        self.deliveries.iter().all(|it| it.strong_count() == 0)
    }
}

impl Moves {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.by_slot.is_empty()
    }

    #[inline]
    pub fn mark(&self) -> u64 {
        self.count
    }

    /// Gives the moves since `mark` to the query that has this delivery, or is to get one.
    #[inline]
    pub fn entrust(&mut self, mark: u64, delivery: &mut Option<Delivery>) {
        for moves in self.by_slot.values_mut() {
            for made in moves.iter_mut().rev().take_while(|it| it.number >= mark) {
                made.deliveries.push(Arc::downgrade(&delivery.get_or_insert_default().0));
            }
        }
    }

    /// For a statement that is to be run again.
    pub fn forget_since(&mut self, mark: u64) {
        self.forget_from(|it| it.number >= mark);
    }

    #[inline]
    pub fn forget_due(&mut self) {
        self.forget_from(Move::is_due);
    }

    /// A slot's later moves go too, or they would skip the changes of the first that `is_lost`.
    fn forget_from(&mut self, is_lost: impl Fn(&Move) -> bool) {
        self.by_slot.retain(|_, moves| {
            moves.truncate(moves.iter().take_while(|it| !is_lost(it)).count());
            !moves.is_empty()
        });
    }

    /// Takes each slot's furthest move that can be stored. One that is due, but behind one that is not,
    /// becomes part of that.
    fn take_due(&mut self) -> Vec<Move> {
        let mut due = Vec::new();
        self.by_slot.retain(|_, moves| {
            moves.dedup_by(|later, earlier| {
                if later.is_due() {
                    earlier.target = later.target;
                }
                later.is_due()
            });
            due.extend(moves.extract_if(..1, |first| first.is_due()));
            !moves.is_empty()
        });
        due
    }

    fn last_of(&self, slot: &Slot) -> Option<&Move> {
        self.by_slot.get(&slot.id)?.last()
    }

    pub(super) fn hold_of(&self, slot: &Slot) -> Option<&Arc<Hold>> {
        self.last_of(slot).map(|last| &last.hold)
    }

    /// Where the slot stands for this session.
    pub(super) fn position_of(&self, slot: &Slot) -> u64 {
        self.last_of(slot).map_or(0, |last| last.target).max(slot.confirmed)
    }
}

impl Context {
    /// Gives up the changes that `target` includes, if the statement succeeds.
    pub(super) fn move_slot(&mut self, hold: Arc<Hold>, slot: &Slot, target: u64) -> Result<()> {
        if target > slot.confirmed {
            // The list may have twice the room that it needs.
            let _memory = self.account().charge_for(2 * size_of::<Move>())?;
            let moves = &mut self.session.replication.moves;
            let (number, epoch) = (moves.count, self.txn.epoch());
            let made = Move { number, hold, epoch, target, deliveries: Vec::new(), _memory };
            moves.by_slot.entry(slot.id).or_default().push(made);
            moves.count += 1;
        }
        Ok(())
    }

    /// Stores the moves that are due, as a commit of the request. Says whether there were any.
    pub(crate) async fn commit_slot_moves(&mut self) -> Result<bool> {
        let due = self.session.replication.moves.take_due();
        if !due.is_empty() {
            let txn = self.write_moves(&due).await?;
            self.commit_aside(txn).await?;
        }
        Ok(!due.is_empty())
    }

    /// Stores them after a transaction whose own commit is ordered, so that nothing can deny it now.
    /// If a crash keeps only that commit, the changes come again and none is skipped.
    pub(crate) async fn follow_commit_with_slot_moves(&mut self) -> Result<()> {
        let due = self.session.replication.moves.take_due();
        if !due.is_empty() {
            let committed = async { self.write_moves(&due).await?.commit().await.sql() }.await;
            self.session.owed.ticket.merge(committed.map_err(|cause| unknown_outcome(&cause))?);
        }
        Ok(())
    }

    async fn write_moves(&mut self, moves: &[Move]) -> Result<Transaction> {
        let mut txn = begin_aside(&self.session.node);
        // In a term between, another session may have used the slot.
        if moves.iter().any(|it| it.epoch != txn.epoch()) {
            return Err(ledgerline_engine::Error::Deposed).sql();
        }
        let mut locked = Locked::take(&self.session.node, &mut txn).await?;
        for slot in &mut locked.slots {
            if let Some(due) = moves.iter().find(|it| it.hold.id == slot.id) {
                slot.confirmed = slot.confirmed.max(due.target);
            }
        }
        locked.save(&mut txn).await?;
        Ok(txn)
    }
}
