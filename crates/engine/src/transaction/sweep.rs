//! Updating row after row of one leaf, without a future for each step.
//!
//! These are shortcuts through `rows.rs` for a statement that changes many neighbouring rows. Each
//! does just what the general method would, or else nothing, and the caller then uses that method.

use super::{Isolation, Transaction};
use crate::commit::RowKey;
use crate::tree::lookup_near;
use crate::{Blob, Result, Snapshot, TreeId};

impl Transaction {
    /// [`Transaction::follow_and_lock`] in `NoKeyUpdate` mode, for a row that extends a run, lies in
    /// the leaf of the last one, and has no version in memory. The caller must let other tasks run.
    #[inline]
    pub fn lock_next_row(&mut self, snapshot: &Snapshot, tree: TreeId, key: &[u8]) -> Option<Blob> {
        if self.isolation != Isolation::ReadCommitted
            || !self.increments.is_empty()
            || !self.last_read.is_dwelling_in(tree)
            || self.may_have_moved_rows(snapshot, tree)
        {
            return None;
        }
        let (row, stamp) = (RowKey::new(tree, key), self.writes.stamp());
        if !self.extend_run(row) {
            return None;
        }
        self.hold_in_run(row);
        let value = self.read_next_row(snapshot, row);
        if value.is_none() {
            self.truncate_runs(stamp);
        }
        value
    }

    /// With the row locked, so that a fresh view has its last holder's commit (R12).
    #[inline]
    fn read_next_row(&mut self, snapshot: &Snapshot, row: RowKey<'_>) -> Option<Blob> {
        self.refresh().ok()?;
        self.charge_for_rows(0).ok()?;
        if self.may_have_moved_rows(snapshot, row.tree)
            || self.writes.find(row, u32::MAX).is_some()
            || self.view.newest_write(row).is_some()
        {
            return None;
        }
        let base = &self.view.base;
        let found = lookup_near(self.last_read.near(row.tree, base)?, base, row.key)?;
        self.last_read.set_from_pages(row, found.hint, base);
        self.depend_on_row(row, found.lsn);
        found.value
    }

    /// [`Transaction::put`], for the row that [`Transaction::lock_next_row`] has just given.
    #[inline]
    pub fn put_next_row(&mut self, tree: TreeId, key: &[u8], value: &[u8]) -> Result<()> {
        let row = RowKey::new(tree, key);
        assert!(self.newest_in_run == Some(row.hash), "the row was the last to be locked");
        self.buffer(row, Some(value), self.last_read.hint())
    }
}
