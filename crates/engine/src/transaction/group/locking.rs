//! The locks of a group's rows and tables.
//!
//! A group enters in the lock table only the rows that others are likely to want, so that it competes for
//! those as any transaction does. It holds the rest just for the instant in which it is ordered
//! (`lock/instant.rs`). If that fails, it enters them all the next time.

use futures::FutureExt;

use super::reading::AHEAD;
use super::{Checked, Group, Row, Stage};
use crate::lock::HeldRow;
use crate::transaction::Transaction;
use crate::{LockMode, LockName, Result, RowLock, TreeId, Wait};

/// Calls that share a locked row wait for it so many times, and then leave.
const MAX_LOCK_WAITS: u32 = 4;

/// The locks that the calls want, and that the group has not got in the table.
#[derive(Default)]
pub(super) struct Wanted {
    /// The numbers of the rows that it is about to lock there.
    in_table: Vec<u32>,
    for_instant: Vec<(TreeId, HeldRow)>,
    /// The numbers of the rows that need no lock, but must have no other writer.
    unwritten: Vec<u32>,
}

impl Group {
    /// Locks a table that a call has come to, and says whether the call may use it. A transaction takes its snapshot
    /// under that lock, and the group's is older. So the answer is also no if a holder has come between the two.
    pub fn lock_table(&self, txn: &mut Transaction, name: LockName, mode: LockMode) -> bool {
        let is_granted = txn.lock(name, mode, Wait::No).now_or_never() == Some(Ok(()));
        let (locks, owner) = (&txn.client.engine().locks, txn.client.owner());
        is_granted && !locks.has_strong_release_since(owner, txn.term(), name, self.strong_releases)
    }

    /// Call after a commit, if the group is to go on with other calls.
    pub fn unlock_tables(&self, txn: &Transaction) {
        txn.client.engine().locks.unlock_names(txn.client.owner(), 0);
    }

    /// Sorts the locks that the group lacks by how it will take them.
    pub(super) fn choose_locks(&mut self, txn: &Transaction) -> Result<()> {
        let (locks, owner) = (&txn.client.engine().locks, txn.client.owner());
        let term = txn.writer()?.term;
        // A group that writes nothing is not ordered, and so has no instant.
        let enters_all = self.writing_calls == 0 || self.failed_checks > 0;
        let Wanted { in_table, for_instant, unwritten } = &mut self.wanted;
        in_table.clear();
        for_instant.clear();
        unwritten.clear();
        for (at, row) in self.rows.iter().enumerate() {
            if let Some(later) = self.rows.get(at + AHEAD).filter(|row| row.lacks_lock()) {
                locks.prefetch_look(later.hash ^ term);
            }
            if row.used.awaits_writers && row.used.lock < Some(RowLock::Share) {
                unwritten.push(at as u32);
            }
            let Some(wanted) = row.lacking_lock(term) else { continue };
            if enters_all || row.used.is_shared || !locks.is_free(owner, (term, row.tree), wanted) {
                in_table.push(at as u32);
            } else {
                for_instant.push((row.tree, wanted));
            }
        }
        Ok(())
    }

    /// Takes the locks that were chosen for the table. The group must have its turn, so a holder that it spins
    /// for is no group that waits.
    pub(super) fn lock_in_table(&mut self, txn: &Transaction) -> Result<Checked> {
        let (locks, owner) = (&txn.client.engine().locks, txn.client.owner());
        let (term, in_table) = (txn.writer()?.term, &self.wanted.in_table);
        let holdings = self.holdings.as_mut().expect("it has its turn");
        let prefetch = |rows: &[Row], &at: &u32| locks.prefetch_row(rows[at as usize].hash ^ term);
        in_table.iter().take(AHEAD).for_each(|at| prefetch(&self.rows, at));
        let mut checked = Checked::Current;
        for (place, &at) in in_table.iter().enumerate() {
            if let Some(later) = in_table.get(place + AHEAD) {
                prefetch(&self.rows, later);
            }
            let row = &mut self.rows[at as usize];
            let Some(wanted) = row.lacking_lock(term) else { continue };
            let key = row.key(&self.keys).key;
            match locks.try_lock_row(owner, wanted, Wait::Block) {
                Some(true)
                    if locks.confirm_row(owner, (term, row.tree), key, wanted, Wait::No)? =>
                {
                    holdings.add(wanted);
                    row.held = Some(wanted.lock);
                }
                // Another of its rows has the same hash.
                Some(false) => row.held = Some(wanted.lock),
                // If all the calls of a busy row left, their own queue would keep every later group out.
                Some(true) | None if row.used.is_shared && self.lock_waits < MAX_LOCK_WAITS => {
                    (row.is_locked_out, checked) = (true, Checked::Stale);
                }
                Some(true) | None => (row.stage, checked) = (Stage::Refused, Checked::Stale),
            }
        }
        for &at in &self.wanted.unwritten {
            let row = &mut self.rows[at as usize];
            if txn.has_writer_to_wait_for(row.tree, row.key(&self.keys).key) {
                (row.stage, checked) = (Stage::Refused, Checked::Stale);
            }
        }
        Ok(checked)
    }

    /// Whether the group has locks that it takes only as it is ordered.
    pub(super) fn has_instant_locks(&self) -> bool {
        !self.wanted.for_instant.is_empty()
    }

    /// Whether all of those are free. Call it within the instant.
    pub(super) fn are_instant_locks_free(&self, txn: &Transaction, term: u64) -> bool {
        let (locks, owner) = (&txn.client.engine().locks, txn.client.owner());
        let wanted = &self.wanted.for_instant;
        wanted.iter().enumerate().all(|(at, &(tree, row))| {
            if let Some((_, later)) = wanted.get(at + AHEAD) {
                locks.prefetch_look(later.key);
            }
            locks.is_free(owner, (term, tree), row)
        })
    }

    /// Frees the group's row locks and its turn.
    pub(super) fn unlock(&mut self) {
        if self.holdings.take().is_some() {
            self.rows.iter_mut().for_each(|row| (row.held, row.is_settled) = (None, false));
            self.checked = Some(Checked::Stale);
        }
    }
}

impl Row {
    #[inline]
    pub(super) fn lacks_lock(&self) -> bool {
        self.held < self.used.lock
    }

    #[inline]
    fn lacking_lock(&self, term: u64) -> Option<HeldRow> {
        let lock = self.used.lock.filter(|_| self.lacks_lock())?;
        Some(HeldRow { key: self.hash ^ term, lock })
    }
}
