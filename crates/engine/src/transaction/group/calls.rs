//! What a call does with a group's rows, and how it is kept or undone.

use std::sync::Arc;

use super::row::{Reliance, Span, Stage, Use};
use super::{Access, Checked, Group, GroupRow, MAX_BYTES, Unavailable};
use crate::changes::{Change, Description, StoredRow};
use crate::tree::External;
use crate::{Columns, Purpose, RowLock};

/// An update whose call uses the row's old value only to compute the new one.
pub(super) struct Amendment {
    pub row: u32,
    pub note: u64,
    /// Its place among the captured changes.
    pub change: Option<u32>,
}

/// A change for the change log. The keys are in `values` too.
pub(super) struct Captured {
    pub description: u32,
    pub kind: ChangeKind,
    pub old: [Span; 2],
    pub new: [Span; 2],
    /// Whether it is the last change of its call.
    pub ends_call: bool,
}

#[derive(Clone, Copy)]
pub(super) enum ChangeKind {
    Insert,
    Update,
    Delete,
}

impl Group {
    /// Returns the row's key and value as the calls so far have left it, or `None` if there is no row.
    #[inline]
    pub fn get(&mut self, row: GroupRow) -> Access<Option<StoredRow<'_>>> {
        self.get_columns(row, Columns::ALL)
    }

    /// The same for a caller that will use only `columns`, as in [`crate::Transaction::get_columns`].
    #[inline]
    pub fn get_columns(
        &mut self,
        row: GroupRow,
        columns: Columns,
    ) -> Access<Option<StoredRow<'_>>> {
        self.rely_on(row, Reliance::Value, columns)
    }

    /// Whether there is such a row. The call stays right if others update it.
    #[inline]
    pub fn exists(&mut self, row: GroupRow) -> Access<bool> {
        Ok(self.rely_on(row, Reliance::Presence, Columns::NONE)?.is_some())
    }

    /// Reads a row whose value will go nowhere but into [`Group::amend`].
    #[inline]
    pub fn get_to_amend(&mut self, row: GroupRow) -> Access<Option<StoredRow<'_>>> {
        self.rely_on(row, Reliance::Presence, Columns::ALL)
    }

    /// Has the commit made under this lock on the row, whether or not the row exists. A write takes its
    /// own lock. One that follows the same call's [`RowLock::Update`] counts as a key update.
    #[inline]
    pub fn lock(&mut self, row: GroupRow, lock: RowLock) -> Access<()> {
        if self.is_read_only || self.rows[row.0 as usize].stage == Stage::Refused {
            return Err(Unavailable::Refused);
        } else if self.rows[row.0 as usize].is_locked_out {
            return Err(Unavailable::Cold);
        }
        let lock = if lock == RowLock::Increment { RowLock::NoKeyUpdate } else { lock };
        let call = self.call;
        self.change_use(row).want_lock(lock, call);
        Ok(())
    }

    /// Takes [`RowLock::Update`] on a row that the call has just written, and makes a key update of that write.
    pub fn upgrade_to_key_update(&mut self, row: GroupRow) -> Access<()> {
        self.lock(row, RowLock::Update)?;
        self.rows[row.0 as usize].used.is_key_updated = true;
        Ok(())
    }

    /// Has the check refuse the row if another transaction is writing it, where a call by itself would
    /// [`crate::Transaction::wait_for_writer`]. It takes no lock.
    #[inline]
    pub fn await_writers(&mut self, row: GroupRow) -> Access<()> {
        if self.is_read_only || self.rows[row.0 as usize].stage == Stage::Refused {
            return Err(Unavailable::Refused);
        }
        self.change_use(row).awaits_writers = true;
        Ok(())
    }

    /// Whether no other transaction can take this lock before the group commits: an earlier check has taken it,
    /// or the row exists only in the group.
    #[inline]
    pub fn has_locked(&self, row: GroupRow, lock: RowLock) -> bool {
        let row = &self.rows[row.0 as usize];
        row.held >= Some(lock) || row.stage == Stage::Read && !row.committed.is_some()
    }

    /// Inserts or replaces a row that has been read.
    #[inline]
    pub fn put(&mut self, row: GroupRow, value: &[u8]) -> Access<()> {
        self.update(row, value, Columns::ALL)
    }

    /// The same, where only the `assigned` columns may differ, as in [`crate::Transaction::update`].
    #[inline]
    pub fn update(&mut self, row: GroupRow, value: &[u8], assigned: Columns) -> Access<()> {
        self.check_read(row)?;
        self.write(row, Some(value), assigned, Some(RowLock::NoKeyUpdate))?.is_replaced = true;
        Ok(())
    }

    /// Deletes a row that has been read.
    #[inline]
    pub fn delete(&mut self, row: GroupRow) -> Access<()> {
        self.check_read(row)?;
        let used = self.write(row, None, Columns::ALL, Some(RowLock::Update))?;
        (used.is_replaced, used.is_deleted_once) = (true, true);
        Ok(())
    }

    /// Puts or deletes a key that another row's lock guards, as [`crate::Transaction::write_unlocked`] does.
    /// The key need not have been read.
    #[inline]
    pub fn write_unlocked(&mut self, row: GroupRow, value: Option<&[u8]>) -> Access<()> {
        if matches!(self.rows[row.0 as usize].stage, Stage::Cold | Stage::Refused) {
            self.check_read(row)?;
        }
        let used = self.write(row, value, Columns::ALL, None)?;
        (used.is_replaced, used.is_unchecked) = (true, true);
        Ok(())
    }

    /// Updates a row that [`Group::get_to_amend`] has found. If others update the row meanwhile, as they
    /// do a fee account, [`Group::repair`] asks for the value again by `note`, and no call is run again.
    /// With `capture` the update is recorded for the change log, with the old row if the flag is set.
    #[inline]
    pub fn amend(
        &mut self,
        row: GroupRow,
        note: u64,
        (value, assigned): (&[u8], Columns),
        capture: Option<(&Description, bool)>,
    ) -> Access<()> {
        self.check_read(row)?;
        let old = self.rows[row.0 as usize].value();
        let new = self.write(row, Some(value), assigned, Some(RowLock::NoKeyUpdate))?.value;
        let change = capture.map(|(description, has_old)| {
            let key = self.rows[row.0 as usize].key(&self.keys).key;
            let key = Span::store(&mut self.values, Some(key));
            let old = if has_old { [key, old] } else { [Span::NONE; 2] };
            self.capture(description, ChangeKind::Update, old, [key, new]);
            self.captured.len() as u32 - 1
        });
        self.amendments.push(Amendment { row: row.0, note, change });
        Ok(())
    }

    /// Adds a change to the running call's transaction in the change log. It must not be a truncation.
    pub fn record(&mut self, description: &Description, change: Change<'_>) {
        let (kind, old, new) = match change {
            Change::Insert(new) => (ChangeKind::Insert, None, Some(new)),
            Change::Update { old, new } => (ChangeKind::Update, old, Some(new)),
            Change::Delete(old) => (ChangeKind::Delete, old, None),
            Change::Truncate(_) => unreachable!("no call empties a table"),
        };
        let [old, new] = [old, new].map(|row: Option<StoredRow<'_>>| {
            let (key, value) = row.unzip();
            [key, value].map(|bytes| Span::store(&mut self.values, bytes))
        });
        self.capture(description, kind, old, new);
    }

    /// Ends the running call, and either keeps what it did or undoes it. Nothing rests on the reads of a
    /// call that is undone, so its client must not be told what it found.
    #[inline]
    pub fn end_call(&mut self, keep: bool) {
        let (amendments, captured) = self.call_start;
        if keep {
            self.writing_calls += u32::from(self.call_writes);
            if let Some(last) = self.captured[captured..].last_mut() {
                last.ends_call = true;
            }
            self.undo.clear();
        } else {
            while let Some((at, used)) = self.undo.pop() {
                self.rows[at as usize].used = used;
            }
            self.amendments.truncate(amendments);
            self.captured.truncate(captured);
        }
        self.call_start = (self.amendments.len(), self.captured.len());
        self.call_writes = false;
        self.call += 1;
    }

    /// Undoes all the calls since the last commit, so that they can run again. The rows stay read.
    pub fn forget_calls(&mut self) {
        for row in &mut self.rows {
            (row.used, row.is_stale) = (Use::NONE, false);
        }
        self.undo.clear();
        self.amendments.clear();
        self.captured.clear();
        (self.call_start, self.writing_calls, self.call_writes) = ((0, 0), 0, false);
        (self.checked, self.writes) = (None, None);
        self.changed.clear();
    }

    #[inline]
    fn check_read(&mut self, row: GroupRow) -> Access<()> {
        let found = &mut self.rows[row.0 as usize];
        match found.stage {
            Stage::Read => Ok(()),
            Stage::Refused => Err(Unavailable::Refused),
            stage => {
                if found.purpose == Purpose::UncheckedWrite && stage != Stage::Cold {
                    found.purpose = Purpose::Read;
                }
                if stage == Stage::Located {
                    found.stage = Stage::Named;
                    self.named.push(row.0);
                }
                found.is_needed |= stage == Stage::Cold;
                Err(if stage == Stage::Cold { Unavailable::Cold } else { Unavailable::Unread })
            }
        }
    }

    #[inline]
    fn rely_on(
        &mut self,
        row: GroupRow,
        reliance: Reliance,
        columns: Columns,
    ) -> Access<Option<StoredRow<'_>>> {
        self.check_read(row)?;
        let used = self.change_use(row);
        used.rests_on = used.rests_on.max(reliance);
        used.read = used.read.union(columns);
        let row = &self.rows[row.0 as usize];
        Ok(row.value().of(&self.values).map(|value| (row.key(&self.keys).key, value)))
    }

    #[inline]
    fn write(
        &mut self,
        row: GroupRow,
        value: Option<&[u8]>,
        assigned: Columns,
        lock: Option<RowLock>,
    ) -> Access<&mut Use> {
        let found = &mut self.rows[row.0 as usize];
        let key = found.key(&self.keys).key;
        // Amendments that are repaired in the group's turn may take it somewhat past the bound.
        if self.is_read_only
            || self.values.len() + self.keys.len() > MAX_BYTES
            || value.is_some_and(|value| External::is_needed(key, value))
        {
            return Err(Unavailable::Refused);
        }
        if found.is_locked_out {
            return Err(Unavailable::Cold);
        }
        found.check_room(key, value)?;
        let call = self.call;
        let value = Span::store(&mut self.values, value);
        self.call_writes = true;
        let used = self.change_use(row);
        (used.value, used.is_written) = (value, true);
        used.changed = used.changed.union(assigned);
        if let Some(lock) = lock {
            used.want_lock(lock, call);
        }
        used.is_key_updated |= value.is_some() && used.update_locked_by == Some(call);
        Ok(used)
    }

    #[inline]
    fn change_use(&mut self, row: GroupRow) -> &mut Use {
        let used = &mut self.rows[row.0 as usize].used;
        self.undo.push((row.0, *used));
        if let Some(checked) = self.checked {
            self.checked = (checked != Checked::Current).then_some(Checked::Stale);
        }
        used
    }

    fn capture(&mut self, of: &Description, kind: ChangeKind, old: [Span; 2], new: [Span; 2]) {
        let known = self.descriptions.iter().rposition(|known| Arc::ptr_eq(known, of));
        let description = known.unwrap_or_else(|| {
            self.descriptions.push(of.clone());
            self.descriptions.len() - 1
        }) as u32;
        self.captured.push(Captured { description, kind, old, new, ends_call: false });
    }
}
