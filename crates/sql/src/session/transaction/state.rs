//! What a session keeps for the length of one transaction.
//!
//! A deferred check or a queued notification must never reach the next transaction. So each such
//! field is in [`TransactionState`], which `begin` makes and the transaction's end drops whole. A new
//! field needs no code to reset it. If a savepoint must restore it, add it to [`TransactionMark`].

use ledgerline_catalog::Oid;
use ledgerline_engine::TreeId;
use ledgerline_memory::Charge;
use ledgerline_planner::Definitions;
use ledgerline_value as value;
use ledgerline_value::panics::Mutex;
use rustc_hash::FxHashSet;

use crate::exec::modify::{Deferred, DeferredMark};
use crate::notify::Pending;
use crate::settings::Modes;

/// It is made twice for each transaction, so no field may allocate until it is used.
#[derive(Default)]
pub(crate) struct TransactionState {
    /// False between transactions, and in a failed block that has no savepoint.
    pub(crate) is_open: bool,
    /// The isolation level, which the engine's transaction also has, and whether it is read-only.
    /// They alone outlast the transaction, for `ROLLBACK AND CHAIN` in a failed block.
    pub(crate) modes: Modes,
    /// Whether the transaction has taken a snapshot, after which its isolation is fixed.
    pub(crate) has_queried: bool,
    /// Whether the client has a savepoint open.
    pub(crate) has_savepoint: bool,
    /// Whether the unnamed statement was parsed in this transaction.
    pub(in crate::session) has_fresh_unnamed: bool,
    /// Where the counter stood when the current transaction first drew an oid.
    pub(crate) first_draw: Option<ledgerline_catalog::Position>,
    /// What the transaction has asked of `LISTEN`, `UNLISTEN` and `NOTIFY`.
    pub(crate) pending_notify: Option<Box<Pending>>,
    /// The transaction's id, once it has asked for one.
    pub(crate) transaction_id: Option<crate::session::OpenId>,
    /// The last result of `pg_current_snapshot`, with the identity of its snapshot.
    pub(crate) id_snapshot: Option<Box<((u64, usize), value::Value)>>,
    /// The enum labels that the transaction has added and may not use yet: their types and ranks.
    pub(crate) new_labels: Vec<(Oid, Vec<u8>)>,
    /// The trees that the transaction's `TRUNCATE`s have made. Its older snapshots rightly find them empty.
    pub(crate) emptied_trees: FxHashSet<TreeId>,
    /// What statements that read with a pinned snapshot are planned without: the indexes that such a
    /// snapshot was found to lack.
    pub(crate) newer_indexes: AvoidedIndexes,
    /// The types and functions that a `SERIALIZABLE` transaction has used.
    pub(crate) relied_on: Mutex<Definitions>,
    /// The snapshots that the transaction has exported.
    pub(crate) exports: Vec<crate::session::Export>,
    /// The table of the last `COPY`, until a stable function reads it.
    pub(crate) unread_load: Option<Oid>,
    /// The checks that wait for the commit, and what `SET CONSTRAINTS` has said.
    pub(crate) deferred: Deferred,
    /// The memory charged for what the transaction has added to the catalog, if it has added any.
    pub(crate) catalog_memory: Option<Charge>,
    pub(crate) rollbacks: Rollbacks,
    /// The work done since the task last yielded or the transaction began, counted in rows scanned.
    pub(crate) work: usize,
}

/// Tells a cursor whether a rollback to a savepoint has undone what it did earlier, such as locking rows ahead.
#[derive(Default)]
pub(crate) struct Rollbacks {
    /// How many moments have been asked for. A savepoint notes it.
    moments: u64,
    /// The ranges of moments that have been undone, in their order.
    undone: Vec<std::ops::Range<u64>>,
}

impl Rollbacks {
    /// Returns the present moment.
    pub(crate) fn watch(&mut self) -> u64 {
        self.moments += 1;
        self.moments - 1
    }

    pub(crate) fn has_undone(&self, moment: u64) -> bool {
        let after = self.undone.partition_point(|range| range.end <= moment);
        self.undone.get(after).is_some_and(|range| range.contains(&moment))
    }

    fn undo_since(&mut self, moment: u64) {
        if moment < self.moments {
            self.undone.truncate(self.undone.partition_point(|range| range.start < moment));
            self.undone.push(moment..self.moments);
        }
    }
}

/// The part of a [`TransactionState`] that a rollback to a savepoint restores.
pub(super) struct TransactionMark {
    read_only: bool,
    /// How many enum labels the transaction had added.
    new_labels: usize,
    deferred: DeferredMark,
    /// How many times the transaction had asked to listen, to stop or to notify.
    pending_notify: usize,
    moment: u64,
}

impl TransactionState {
    #[inline]
    pub(super) fn open(modes: Modes) -> TransactionState {
        TransactionState { is_open: true, modes, ..TransactionState::default() }
    }

    /// The state between transactions. `modes` are those of the last one.
    #[inline]
    pub(crate) fn ended(modes: Modes) -> TransactionState {
        TransactionState { modes, ..TransactionState::default() }
    }

    pub(super) fn mark(&self) -> TransactionMark {
        TransactionMark {
            read_only: self.modes.read_only,
            new_labels: self.new_labels.len(),
            deferred: self.deferred.mark(),
            pending_notify: self.pending_notify.as_ref().map_or(0, |pending| pending.mark()),
            moment: self.rollbacks.moments,
        }
    }

    pub(super) fn return_to(&mut self, mark: &TransactionMark) {
        let TransactionMark { read_only: _, new_labels, deferred, pending_notify, moment } = mark;
        self.rollbacks.undo_since(*moment);
        self.new_labels.truncate(*new_labels);
        self.deferred.return_to(deferred);
        if let Some(pending) = &mut self.pending_notify {
            pending.return_to(*pending_notify);
        }
        self.leave(mark);
    }

    /// Ends what lasts only as long as a savepoint, whether that is released or rolled back to.
    pub(super) fn leave(&mut self, mark: &TransactionMark) {
        self.modes.read_only = mark.read_only;
    }
}

/// Indexes without which some of this transaction's statements are planned.
#[derive(Default)]
pub(crate) struct AvoidedIndexes {
    pub trees: Vec<TreeId>,
    /// Tells those statements' plans from any others. It is 0 while there are no `trees`.
    pub variant: u64,
}

impl AvoidedIndexes {
    pub fn add(&mut self, trees: Vec<TreeId>) {
        for tree in trees {
            if let Err(at) = self.trees.binary_search(&tree) {
                self.trees.insert(at, tree);
                self.variant = rand::random();
            }
        }
    }
}
