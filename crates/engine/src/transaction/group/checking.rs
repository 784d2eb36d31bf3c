//! Finding the rows that other commits have changed since a group read them.
//!
//! A row was read from the group's snapshot, or from a page that is newer. So if no commit after the
//! snapshot has written it, it is current. A check moves the snapshot on, and leaves every row exactly as that has it,
//! which is all that a group needs if it turns out to write nothing. Groups take turns from here to their commit, since nearly
//! every two write the same busy rows. All that does not depend on the groups ahead is done before the turn.

use std::sync::Arc;

use smallvec::SmallVec;

use super::reading::AHEAD;
use super::turn::Holdings;
use super::{Group, Reliance, Row, Span, Stage};
use crate::commit::{Chunk, CommitNumber, RowKey, Written};
use crate::transaction::Transaction;
use crate::tree::{External, KeyRange};
use crate::{Error, Result, RowLock, Snapshot};

/// After so many checks that failed, a row that has changed again is refused. So a group always ends.
const MAX_FAILED_CHECKS: u32 = 3;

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

/// The commits after a snapshot, up to a last one. Each of them is whole.
pub(super) struct Later {
    /// The chunks that have any, newest first.
    chunks: SmallVec<[Arc<Chunk>; 4]>,
    after: CommitNumber,
    last: CommitNumber,
}

impl Later {
    /// Gives all that are whole by now. Fails if some of them have been forgotten.
    pub fn than(snapshot: &Snapshot) -> Result<Self> {
        let (mut chunks, after) = (SmallVec::new(), snapshot.overlay().last_commit());
        let (mut next, mut last) = (snapshot.view.chunks.last().cloned(), after);
        while let Some(chunk) = next {
            // The successor is read before the length, since a chunk that has one grows no more.
            let successor = chunk.next.get().map(|next| next.upgrade());
            next = successor.map(|next| next.ok_or(Error::Serialization)).transpose()?;
            let end = chunk.last();
            if end > last {
                chunks.insert(0, chunk);
                last = end;
            }
        }
        Ok(Self { chunks, after, last })
    }

    /// Gives exactly those that `newer` has and `older` lacks.
    fn between(older: &Snapshot, newer: &Snapshot) -> Result<Self> {
        let (mut later, last) = (Self::than(older)?, newer.overlay().last_commit());
        assert!(last <= later.last, "a snapshot has a commit that is not whole");
        later.chunks.retain(|chunk| later.after < last && chunk.first <= last);
        Ok(Self { last, ..later })
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    /// The newest of their writes to the row.
    #[inline]
    pub fn write_of<'a>(&'a self, row: RowKey<'_>) -> Result<Option<Written<'a>>> {
        let find = |chunk: &'a Arc<Chunk>| chunk.find_between(row, self.after, self.last);
        let written = self.chunks.iter().find_map(|chunk| find(chunk).transpose()).transpose()?;
        let is_whole = written.as_ref().is_none_or(|written| written.commit <= self.last);
        assert!(is_whole, "a write was taken from a commit that may not be whole");
        Ok(written)
    }

    #[inline]
    pub fn prefetch(&self, hash: u64) {
        self.chunks.iter().for_each(|chunk| chunk.prefetch(hash));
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

    /// Makes sure that the calls can have their locks, and checks all that they have used. It waits only for
    /// other groups' turns: a row that another transaction holds becomes unavailable. Until the group commits or
    /// ends, the caller must wait for nothing but this and [`Group::read_needed`].
    pub async fn check(&mut self, txn: &mut Transaction) -> Result<Checked> {
        assert!(self.undo.is_empty(), "a call is still running");
        let mut checked = self.checked.unwrap_or(Checked::Current);
        if !self.is_read_only {
            self.hold_leaves();
            self.prepare_to_lock(txn)?;
            checked = checked.max(self.check_writes(txn));
            self.choose_locks(txn)?;
            self.make_writes();
            if !self.prepare_to_lock(txn)?.try_turn() {
                // The wait is spent on the commits so far, which leaves the turn only those that come meanwhile.
                checked = checked.max(self.catch_up(txn)?);
                self.prepare_to_lock(txn)?.take_turn().await;
            }
            checked = checked.max(self.lock_in_table(txn)?).max(self.catch_up(txn)?);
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
        let Self { rows, keys, values, amendments, captured, changed, .. } = self;
        for &at in changed.iter() {
            let row = &mut rows[at as usize];
            if row.is_stale {
                row.used.value = row.committed;
            }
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
        changed.iter().for_each(|&at| rows[at as usize].is_stale = false);
        self.checked = Some(Checked::Current);
        true
    }

    /// Finishes the work that needs no lock.
    pub(super) fn prepare_to_lock(&mut self, txn: &Transaction) -> Result<&mut Holdings> {
        self.read_cached()?;
        self.merge_runs();
        Ok(self.holdings.get_or_insert_with(|| Holdings::new(&txn.client)))
    }

    /// Finds the writes that cannot be committed as they are.
    fn check_writes(&mut self, txn: &Transaction) -> Checked {
        let reserved = &txn.client.engine().locks.reserved_ranges;
        let (has_seniors, mut checked) = (!reserved.is_empty(), Checked::Current);
        for row in self.rows.iter_mut().filter(|row| row.used.is_written) {
            let key = row.key(&self.keys);
            // A retried transaction may have reserved a range, in which ordinary commits wait for it.
            let has_key = |tree, range: &KeyRange| tree == key.tree && range.contains(key.key);
            if has_seniors && !reserved.locks_of(has_key).is_empty() {
                row.stage = Stage::Refused;
            }
            // An unlocked write may have been made before its leaf was looked for.
            let has_room = row.check_room(key.key, row.used.value.of(&self.values)).is_ok();
            row.is_needed |= row.stage == Stage::Cold;
            if !has_room || matches!(row.stage, Stage::Cold | Stage::Refused) {
                checked = Checked::Stale;
            }
        }
        checked
    }

    /// Moves the snapshot on to the newest commit, and gives each row that has been written since the value
    /// that it has there. Says what that means for the calls.
    pub(super) fn catch_up(&mut self, txn: &mut Transaction) -> Result<Checked> {
        assert!(!self.is_read_only, "a replica has no overlay to tell which rows have changed");
        let newest = txn.latest()?;
        let later = Later::between(self.snapshot.as_ref().expect("the group has begun"), &newest)?;
        let mut checked = Checked::Current;
        let Self { rows, keys, values, changed, .. } = self;
        for at in 0..if later.is_empty() { 0 } else { rows.len() } {
            if let Some(ahead) = rows.get(at + AHEAD).filter(|row| !row.is_settled) {
                later.prefetch(ahead.hash);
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
            changed.push(at as u32);
            let is_amended = row.used.is_written && !row.used.is_replaced;
            let change = match row.used.rests_on {
                _ if row.stage == Stage::Refused => Checked::Stale,
                Reliance::Nothing => Checked::Current,
                // Even if the key has come and gone, its holder may have drawn ids after the call that inserts it.
                _ if !old.is_some() && row.used.is_replaced => Checked::Stale,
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
}

impl Row {
    /// Whether another commit could make the calls wrong about the row, for all the group's lock in the table.
    #[inline]
    pub(super) fn is_unguarded(&self) -> bool {
        match self.used.rests_on {
            _ if self.lacks_lock() => true,
            Reliance::Nothing => false,
            Reliance::Presence => {
                self.held.is_none() || !self.committed.is_some() && self.held < Some(RowLock::Share)
            }
            Reliance::Value => self.held < Some(RowLock::Share),
        }
    }
}
