//! Locking a group's rows, and finding those that other commits have changed since they were read.
//!
//! A row was read from the group's snapshot, or from a page that is newer. So if no commit after the
//! snapshot has written it, it is current, and once it is locked it stays so. Groups take turns from
//! here to their commit, since nearly every two want the same busy rows.

use std::sync::Arc;

use smallvec::SmallVec;

use super::reading::AHEAD;
use super::turn::Holdings;
use super::{Group, Reliance, Row, Span, Stage};
use crate::commit::{Chunk, CommitNumber, RowKey, Written};
use crate::lock::HeldRow;
use crate::transaction::Transaction;
use crate::tree::External;
use crate::{Error, Purpose, Result, RowLock, Snapshot, Wait};

/// After so many checks that failed, a row that has changed again is refused. So a group always ends.
const MAX_FAILED_CHECKS: u32 = 3;
/// Calls that share a locked row wait for it so many times, and then leave.
const MAX_LOCK_WAITS: u32 = 4;

/// What [`Group::check`] found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Checked {
    /// The group can commit.
    Current,
    /// Only rows that were amended have changed, so [`Group::repair`] will do.
    Repairable,
    /// The calls must be forgotten and run again, and then checked again. The group keeps its turn
    /// and its locks, and its rows have their newest values or are unavailable.
    Stale,
}

/// The rows to lock.
#[derive(Clone, Copy, PartialEq)]
enum Rows {
    /// Those that calls insert, as far as they are free.
    New,
    All,
}

/// The commits after a snapshot.
pub(super) struct Later {
    /// The chunks that have any, newest first.
    chunks: SmallVec<[Arc<Chunk>; 4]>,
    after: CommitNumber,
}

impl Later {
    /// Fails if some of those commits have been forgotten.
    pub fn than(snapshot: &Snapshot) -> Result<Self> {
        let (mut chunks, after) = (SmallVec::new(), snapshot.overlay().last_commit());
        let mut next = snapshot.view.chunks.last().cloned();
        while let Some(chunk) = next {
            // The successor is read before the length, since a chunk that has one grows no more.
            let successor = chunk.next.get().map(|next| next.upgrade());
            next = successor.map(|next| next.ok_or(Error::Serialization)).transpose()?;
            if chunk.len() > 0 && chunk.last() > after {
                chunks.insert(0, chunk);
            }
        }
        Ok(Self { chunks, after })
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    /// The newest of their writes to the row.
    #[inline]
    pub fn write_of(&self, row: RowKey<'_>) -> Result<Option<Written<'_>>> {
        let newest = self.chunks.iter().find_map(|chunk| chunk.find(row, usize::MAX).transpose());
        Ok(newest.transpose()?.filter(|written| written.commit > self.after))
    }
}

impl Group {
    /// Waits for the group's turn, and brings its rows up to date. Calls that run after this are seldom
    /// stale, which is worth the longer turn if they always would be otherwise.
    pub async fn take_turn(&mut self, txn: &mut Transaction) -> Result<()> {
        if !self.is_read_only {
            self.forget_calls();
            self.prepare_to_lock(txn)?.take_turn().await;
            self.catch_up(txn)?;
        }
        Ok(())
    }

    /// Locks the rows that the calls need locked, and checks all that they have used. It waits only for
    /// other groups' turns: a row that another transaction holds becomes unavailable. Until the group commits or
    /// ends, the caller must wait for nothing but this and [`Group::read_needed`].
    pub async fn check(&mut self, txn: &mut Transaction) -> Result<Checked> {
        assert!(self.undo.is_empty(), "a call is still running");
        let mut checked = self.checked.unwrap_or(Checked::Current);
        if !self.is_read_only {
            self.hold_leaves();
            if !self.prepare_to_lock(txn)?.try_turn() {
                // Other groups seldom want the same new keys, so the wait is spent on those.
                checked = checked.max(self.lock_rows(txn, Rows::New)?).max(self.catch_up(txn)?);
                self.prepare_to_lock(txn)?.take_turn().await;
            }
            checked = checked.max(self.lock_rows(txn, Rows::All)?).max(self.catch_up(txn)?);
        }
        self.failed_checks += u32::from(checked == Checked::Stale);
        self.checked = Some(checked);
        Ok(checked)
    }

    /// Makes the amendments of the rows that have changed again, in their order. `amend` is given an
    /// amendment's note and the row's key and value, and appends the new value to an empty buffer. If it
    /// gives false, so does this, and the group is stale.
    pub fn repair(
        &mut self,
        mut amend: impl FnMut(u64, (&[u8], &[u8]), &mut Vec<u8>) -> bool,
    ) -> bool {
        if self.checked.replace(Checked::Stale) != Some(Checked::Repairable) {
            return false;
        }
        let Self { rows, keys, values, amendments, captured, .. } = self;
        for row in rows.iter_mut().filter(|row| row.is_stale) {
            row.used.value = row.committed;
        }
        let mut value = Vec::new();
        for amendment in amendments.iter() {
            let row = &mut rows[amendment.row as usize];
            if !row.is_stale {
                continue;
            }
            let (key, old) = (row.key(keys).key, row.used.value);
            value.clear();
            if !old.of(values).is_some_and(|old| amend(amendment.note, (key, old), &mut value))
                || External::is_needed(key, &value)
            {
                self.failed_checks += 1;
                return false;
            }
            row.used.value = Span::store(values, Some(&value));
            if let Some(change) = amendment.change.map(|at| &mut captured[at as usize]) {
                change.new[1] = row.used.value;
                if change.old[1].is_some() {
                    change.old[1] = old;
                }
            }
        }
        rows.iter_mut().for_each(|row| row.is_stale = false);
        self.checked = Some(Checked::Current);
        true
    }

    /// Finishes the work that needs no lock.
    fn prepare_to_lock(&mut self, txn: &Transaction) -> Result<&mut Holdings> {
        self.read_cached()?;
        self.merge_runs();
        Ok(self.holdings.get_or_insert_with(|| Holdings::new(&txn.client)))
    }

    fn lock_rows(&mut self, txn: &Transaction, which: Rows) -> Result<Checked> {
        let (locks, owner) = (&txn.client.engine().locks, txn.client.owner());
        let (term, has_seniors) = (txn.writer()?.term, !locks.reserved_ranges.is_empty());
        let holdings = self.holdings.as_mut().expect("it is prepared to lock");
        let is_wanted = |row: &Row| {
            let is_new = || row.purpose == Purpose::Insert && !row.committed.is_some();
            row.held < row.used.lock && (which == Rows::All || is_new())
        };
        let mut checked = Checked::Current;
        for at in 0..self.rows.len() {
            if let Some(later) = self.rows.get(at + AHEAD).filter(|row| is_wanted(row)) {
                locks.prefetch_row(later.hash ^ term);
            }
            let row = &mut self.rows[at];
            let key = row.key(&self.keys);
            if row.used.is_written && which == Rows::All {
                // A retried transaction may have reserved a range, in which ordinary commits wait for it.
                let has_key = |tree, range: &crate::tree::KeyRange| {
                    tree == key.tree && range.contains(key.key)
                };
                if has_seniors && !locks.reserved_ranges.locks_of(has_key).is_empty() {
                    row.stage = Stage::Refused;
                }
                // An unlocked write may have been made before its leaf was looked for.
                let has_room = row.check_room(key.key, row.used.value.of(&self.values)).is_ok();
                row.is_needed |= row.stage == Stage::Cold;
                if !has_room || matches!(row.stage, Stage::Cold | Stage::Refused) {
                    checked = Checked::Stale;
                }
            }
            let Some(lock) = row.used.lock.filter(|_| is_wanted(row)) else { continue };
            let wanted = HeldRow { key: row.hash ^ term, lock };
            // Its holder is spun for only in the group's turn, when it cannot be a group that waits.
            let wait = if which == Rows::All { Wait::Block } else { Wait::No };
            match locks.try_lock_row(owner, wanted, wait) {
                Some(true)
                    if locks.confirm_row(owner, (term, row.tree), key.key, wanted, Wait::No)? =>
                {
                    holdings.add(wanted);
                    row.held = Some(lock);
                }
                // Another of its rows has the same hash.
                Some(false) => row.held = Some(lock),
                Some(true) | None if which == Rows::New => {}
                // If all the calls of a busy row left, their own queue would keep every later group out.
                Some(true) | None if row.used.is_shared && self.lock_waits < MAX_LOCK_WAITS => {
                    (row.is_locked_out, checked) = (true, Checked::Stale);
                }
                Some(true) | None => (row.stage, checked) = (Stage::Refused, Checked::Stale),
            }
        }
        Ok(checked)
    }

    /// Moves the snapshot on to the newest commit, and gives each row that has been written since its
    /// new value. Says what that means for the calls.
    pub(super) fn catch_up(&mut self, txn: &mut Transaction) -> Result<Checked> {
        let newest = txn.latest()?;
        let later = Later::than(self.snapshot.as_ref().expect("the group has begun"))?;
        let mut checked = Checked::Current;
        let Self { rows, keys, values, .. } = self;
        for at in 0..if later.is_empty() { 0 } else { rows.len() } {
            if let Some(ahead) = rows.get(at + AHEAD).filter(|row| !row.is_settled) {
                later.chunks.iter().for_each(|chunk| chunk.prefetch(ahead.hash));
            }
            let row = &mut rows[at];
            if row.is_settled || matches!(row.stage, Stage::Named | Stage::Refused) {
                continue;
            }
            row.is_settled = row.held >= Some(RowLock::Share);
            let key = row.key(keys);
            let Some(written) = later.write_of(key)? else { continue };
            let old = row.committed;
            row.take_written(key.key, &written, values);
            let is_amended = row.used.is_written && !row.used.is_replaced;
            let change = match row.used.rests_on {
                _ if row.stage == Stage::Refused => Checked::Stale,
                Reliance::Nothing => Checked::Current,
                _ if old.of(values) == row.committed.of(values) => Checked::Current,
                Reliance::Presence if old.is_some() == row.committed.is_some() => {
                    // An amendment may have come before a write that replaced the row.
                    match (is_amended, row.used.is_written) {
                        (true, _) => Checked::Repairable,
                        (false, true) => Checked::Stale,
                        (false, false) => Checked::Current,
                    }
                }
                Reliance::Presence | Reliance::Value => Checked::Stale,
            };
            row.is_stale |= change == Checked::Repairable;
            if change == Checked::Stale && self.failed_checks >= MAX_FAILED_CHECKS {
                row.stage = Stage::Refused;
            }
            checked = checked.max(change);
        }
        self.snapshot = Some(newest);
        Ok(checked)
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
    /// Whether another commit could make the calls wrong about the row, for all the group's lock.
    #[inline]
    pub(super) fn is_unguarded(&self) -> bool {
        match self.used.rests_on {
            Reliance::Nothing => false,
            Reliance::Presence => {
                self.held.is_none() || !self.committed.is_some() && self.held < Some(RowLock::Share)
            }
            Reliance::Value => self.held < Some(RowLock::Share),
        }
    }
}
