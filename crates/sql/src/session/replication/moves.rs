//! The moves of slots that SQL functions have asked for, and that are not stored yet.
//!
//! A function's rows may never reach anyone: its statement may fail, or be undone and run again. So the
//! slot moves only once the client is to be told of success. In a block that is when the statement ends,
//! since a later rollback does not undo it. Otherwise it is when the transaction has committed.

use std::sync::Arc;

use ledgerline_catalog::{EngineResult, Slot};
use ledgerline_engine::Transaction;
use ledgerline_memory::Charge;
use ledgerline_value::Result;
use rustc_hash::FxHashMap;

use super::slots::{Hold, Locked, begin_aside};
use crate::Context;
use crate::session::outcome::unknown_outcome;

#[derive(Default)]
pub(in crate::session) struct Moves {
    /// Where each slot is to stand, by its id. No other session can use it meanwhile.
    targets: FxHashMap<u64, (Arc<Hold>, u64)>,
    /// For each move, oldest first, the slot's id and its target before that.
    undo: Vec<(u64, Option<u64>, Charge)>,
}

impl Moves {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.undo.is_empty()
    }

    #[inline]
    pub fn mark(&self) -> usize {
        self.undo.len()
    }

    /// Forgets the moves since `mark`.
    #[inline]
    pub fn return_to(&mut self, mark: usize) {
        for (id, before, _) in self.undo.drain(mark.min(self.undo.len())..).rev() {
            if let (Some((hold, _)), Some(before)) = (self.targets.remove(&id), before) {
                self.targets.insert(id, (hold, before));
            }
        }
    }

    pub(super) fn hold_of(&self, slot: &Slot) -> Option<&Arc<Hold>> {
        self.targets.get(&slot.id).map(|(hold, _)| hold)
    }

    /// Where the slot stands for this session.
    pub(super) fn position_of(&self, slot: &Slot) -> u64 {
        self.targets.get(&slot.id).map_or(0, |(_, target)| *target).max(slot.confirmed)
    }
}

impl Context {
    /// Gives up the changes that `target` includes, if the statement succeeds.
    pub(super) fn move_slot(&mut self, hold: Arc<Hold>, slot: &Slot, target: u64) -> Result<()> {
        if target > slot.confirmed {
            // The list may have twice the room that it needs.
            let memory = self.account().charge_for(2 * size_of::<(u64, Option<u64>, Charge)>())?;
            let moves = &mut self.session.replication.moves;
            let before = moves.targets.insert(slot.id, (hold, target));
            moves.undo.push((slot.id, before.map(|(_, target)| target), memory));
        }
        Ok(())
    }

    /// Runs a routine's own rollback, which its variables and cursors outlive with the changes in them.
    pub(crate) fn keeping_slot_moves(&mut self, undo: impl FnOnce(&mut Context)) {
        let moves = std::mem::take(&mut self.session.replication.moves);
        undo(self);
        self.session.replication.moves = moves;
    }

    /// Stores the moves as the one thing that the statement commits.
    pub(in crate::session) async fn commit_slot_moves(&mut self) -> Result<()> {
        let moves = std::mem::take(&mut self.session.replication.moves);
        let txn = self.write_moves(&moves).await?;
        self.commit_aside(txn).await
    }

    /// Stores the moves of a transaction whose own commit is ordered, so that nothing can deny it now.
    /// If a crash keeps only that commit, the changes come again and none is skipped.
    pub(in crate::session) async fn follow_commit_with_slot_moves(&mut self) -> Result<()> {
        let moves = std::mem::take(&mut self.session.replication.moves);
        let committed = async { self.write_moves(&moves).await?.commit().await.sql() }.await;
        self.session.owed.ticket.merge(committed.map_err(|cause| unknown_outcome(&cause))?);
        Ok(())
    }

    async fn write_moves(&mut self, moves: &Moves) -> Result<Transaction> {
        let mut txn = begin_aside(&self.session.node);
        // In a term between, another session may have used the slot.
        if txn.epoch() != self.txn.epoch() {
            return Err(ledgerline_engine::Error::Deposed).sql();
        }
        let mut locked = Locked::take(&self.session.node, &mut txn).await?;
        for slot in &mut locked.slots {
            slot.confirmed = moves.position_of(slot);
        }
        locked.save(&mut txn).await?;
        Ok(txn)
    }
}
