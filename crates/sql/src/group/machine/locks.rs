//! The locks that a call takes. Others can see them, by `NOWAIT` or `SKIP LOCKED`, so a call takes only those that it would by itself.

use ledgerline_catalog::Oid;
use ledgerline_catalog::row_format::split_leaf_key;
use ledgerline_engine::{GroupRow, LockMode, LockName, Purpose, RowLock, Unavailable};
use ledgerline_planner::logical::WhenBusy;
use ledgerline_planner::plan::RowLocks;
use ledgerline_value::Value;

use super::{Halt, Machine, Mode, Outcome};
use crate::group::Reason;
use crate::group::compile::address_of;

impl Machine<'_> {
    /// Takes the table locks of a statement or a sequence that a call has really come to. They last until the wave ends. A
    /// run that only guesses reads without them, since nothing comes of what it finds.
    #[inline]
    pub(super) fn lock_tables<T>(&mut self, user: &T, locks: &[(Oid, LockMode)]) -> Outcome<()> {
        if self.mode != Mode::Real || self.has_locks_of.contains(&address_of(user)) {
            return Ok(());
        }
        for &(oid, mode) in locks {
            if !self.group.lock_table(&mut self.cx.txn, LockName::Object(oid.into()), mode) {
                return Err(Halt::Leave(Reason::TableLock));
            }
        }
        self.has_locks_of.push(address_of(user));
        Ok(())
    }

    /// Locks a row that has been found.
    #[inline]
    pub(super) fn lock_row(&mut self, row: GroupRow, lock: RowLock) -> Outcome<()> {
        self.note_guard(row, lock);
        let locked = self.group.lock(row, lock);
        self.tolerate_cold(locked)
    }

    /// Locks the table rows from which one row of a query was made, as `FOR UPDATE` and its kin do.
    pub(super) fn lock_sources(&mut self, targets: &[RowLocks], row: &[Value]) -> Outcome<()> {
        self.locked_rows += 1;
        for target in targets {
            let RowLocks {
                tables,
                is_partitioned,
                mode,
                when_busy,
                key,
                // These are for a row that has changed since it was read, for which a group runs the call again.
                columns: _,
                unique_columns: _,
                notices_any_write: _,
            } = target;
            let Value::Bytea(key) = &row[*key] else { continue };
            let (leaf, key) = if *is_partitioned { split_leaf_key(key) } else { (0, &key[..]) };
            let row = self.group.row(tables[leaf].1.tree, key, Purpose::Read);
            self.note_guard(row, *mode);
            match (self.group.lock(row, *mode), when_busy) {
                (Err(Unavailable::Cold), WhenBusy::Skip | WhenBusy::Fail) => {
                    return Err(Halt::Leave(Reason::Row));
                }
                (locked, WhenBusy::Wait | WhenBusy::Skip | WhenBusy::Fail) => {
                    self.tolerate_cold(locked)?
                }
            }
        }
        Ok(())
    }

    /// Call after a query of which only the first `wanted` rows are read. The ordinary operators would have stopped there, so
    /// the call leaves if it may have locked a later row. `before` is what [`Machine::locked_rows`] was before the query.
    #[inline]
    pub(super) fn confirm_locks_were_due(
        &self,
        before: usize,
        found: usize,
        wanted: usize,
    ) -> Outcome<()> {
        let locked = self.locked_rows - before;
        let were_due = locked == 0 || found < wanted || found == wanted && locked <= wanted;
        if were_due { Ok(()) } else { Err(Halt::Leave(Reason::UnusedLock)) }
    }
}
