//! Updating, deleting or inserting row after row of one leaf, without a future for each step.
//!
//! These are shortcuts through `rows.rs` for a statement that changes many neighbouring rows. Each
//! does just what the general method would, or else nothing, and the caller then uses that method.

use super::{Isolation, Source, Transaction};
use crate::commit::RowKey;
use crate::tree::{Gap, Hint, lookup_near};
use crate::{Blob, Result, RowLock, Snapshot, TreeId};

impl Transaction {
    /// Does what [`Transaction::follow_and_lock`] does, for a row that
    /// extends a run, lies in the leaf of the last one, and has no version in memory. The caller
    /// must let other tasks run.
    #[inline]
    pub fn lock_next_row(
        &mut self,
        snapshot: &Snapshot,
        tree: TreeId,
        key: &[u8],
        mode: RowLock,
    ) -> Option<Blob> {
        if self.isolation != Isolation::ReadCommitted
            || self.is_spill_due
            || !self.increments.is_empty()
            || !self.last_read.is_dwelling_in(tree)
            || self.may_have_moved_rows(snapshot, tree)
        {
            return None;
        }
        let row = RowKey::new(tree, key);
        let stamp = self.writes.stamp();
        if !self.extend_run(row, mode) {
            return None;
        }
        self.hold_in_run(row, mode);
        let value = self.read_next_row(snapshot, row);
        if value.is_none() {
            self.truncate_runs(stamp);
        }
        value
    }

    /// Reads a row from the leaf of the last one. The row must be locked, so that a fresh view has
    /// its last holder's commit (R12).
    #[inline]
    fn read_next_row(&mut self, snapshot: &Snapshot, row: RowKey<'_>) -> Option<Blob> {
        self.refresh().ok()?;
        self.charge_for_rows(0).ok()?;
        if self.may_have_moved_rows(snapshot, row.tree)
            || self.writes.has(row, u32::MAX).ok()?
            || self.view.newest_write(row).ok()?.is_some()
        {
            return None;
        }
        let base = &self.view.base;
        let found = lookup_near(self.last_read.near(row.tree, base)?, base, row.key)?;
        self.last_read.set_from_pages(row, found.hint, base);
        self.depend_on(row, Source::Pages(found.lsn));
        found.value
    }

    /// Does what [`Transaction::put`] does, for the row that [`Transaction::lock_next_row`] has
    /// just given.
    #[inline]
    pub fn put_next_row(&mut self, tree: TreeId, key: &[u8], value: &[u8]) -> Result<()> {
        let row = RowKey::new(tree, key);
        let is_held = self.newest_in_run.is_some_and(|(hash, _)| hash == row.hash);
        assert!(is_held, "the row was the last to be locked");
        self.buffer(row, Some(value), self.last_read.hint())
    }

    /// Does what [`Transaction::delete`] does, for the row that [`Transaction::lock_next_row`] has
    /// just locked in `Update` mode.
    #[inline]
    pub fn delete_next_row(&mut self, tree: TreeId, key: &[u8]) -> Result<()> {
        let (row, stamp) = (RowKey::new(tree, key), self.writes.stamp());
        let is_held = self.newest_in_run == Some((row.hash, RowLock::Update));
        assert!(is_held, "the row was the last to be locked");
        self.buffer(row, None, self.last_read.hint())?;
        self.note_departure(stamp, row, None);
        Ok(())
    }

    /// Whether [`Transaction::insert_next_row`] is worth trying.
    #[inline]
    pub fn is_loading(&self, tree: TreeId) -> bool {
        self.last_read.is_dwelling_in(tree)
            && (self.has_run_in(tree) || self.owns(tree))
            && !self.last_read.hint().is_blind()
            && self.isolation == Isolation::ReadCommitted
            && !self.is_spill_due
            && self.increments.is_empty()
    }

    /// Does what [`Transaction::insert`] does, for a key that is free, extends a run and has its
    /// leaf cached. Says whether it inserted the row. The caller must let other tasks run.
    #[inline]
    pub fn insert_next_row(&mut self, tree: TreeId, key: &[u8], value: &[u8]) -> Result<bool> {
        let row = RowKey::new(tree, key);
        let stamp = self.writes.stamp();
        self.writer()?;
        if !self.is_loading(tree)
            || !(self.extend_run(row, RowLock::NoKeyUpdate) || self.owns(tree))
        {
            return Ok(false);
        }
        let Some(hint) = self.find_next_free(row) else {
            self.truncate_runs(stamp);
            return Ok(false);
        };
        self.buffer(row, Some(value), hint).map(|()| true)
    }

    /// Returns the hint for a key, if cached pages show that it is free. The key must be locked, so
    /// that a fresh view has its last holder's commit (R12).
    #[inline]
    fn find_next_free(&mut self, row: RowKey<'_>) -> Option<Hint> {
        self.refresh().ok()?;
        if self.writes.find(row, u32::MAX).ok()?.is_some()
            || self.view.newest_write(row).ok()?.is_some()
        {
            return None;
        }
        let base = &self.view.base;
        let gap = &mut self.last_read.gap;
        if !gap.as_ref().is_some_and(|gap| gap.contains(base, row.tree, row.key)) {
            *gap = Some(Box::new(Gap::starting_at(base, row.tree, row.key)?));
        }
        let Gap { hint, lsn, .. } = **gap.as_ref()?;
        self.depend_on(row, Source::Pages(lsn));
        Some(hint)
    }
}
