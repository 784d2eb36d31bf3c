//! Ordering a group's writes as one commit.

use futures::FutureExt;

use super::calls::ChangeKind;
use super::checking::Later;
use super::reading::AHEAD;
use super::{Captured, Checked, Group, Reliance, Row, Source, Span};
use crate::changes::{Change, Recorded};
use crate::commit::{Commit, CommitNumber, Departure, KeyUpdated, Need, Ordered, Writes};
use crate::transaction::Transaction;
use crate::tree::Hint;
use crate::{Error, Result, RowLock, Ticket};

/// Spare capacity in a group's writes, for repaired values that have grown.
const SPARE_BYTES: usize = 256;

impl Group {
    /// Commits the calls that were kept, and frees the row locks. It never waits. The replies of all those
    /// calls must wait for the ticket, which is for those that wrote: give [`Ticket::for_observer`] to the others.
    ///
    /// `None` says that the group is stale after all, as [`Checked::Stale`] does, unless it [`Group::needs_check`]. After an
    /// error nothing is committed, and each call may run by itself. Otherwise the group can go on with other calls.
    pub fn commit(&mut self, txn: &mut Transaction) -> Result<Option<Ticket>> {
        if self.checked != Some(Checked::Current) {
            return Ok(None);
        }
        self.assert_one_snapshot();
        let ticket = if self.writing_calls == 0 {
            for row in self.rows.iter().filter(|row| row.used.rests_on > Reliance::Nothing) {
                txn.depend_on_columns(row.key(&self.keys), row.used.read, row.source);
            }
            // A page may have been ahead of every view that the transaction has had.
            txn.refresh()?;
            txn.ticket()
        } else {
            self.checked = Some(Checked::Stale);
            let number = match self.order(txn) {
                Err(Error::Serialization) => {
                    self.failed_checks += 1;
                    if self.has_instant_locks() {
                        // The next check locks all the rows, and then finds what has changed.
                        self.checked = None;
                        txn.client.engine().counters.group_rechecks.inc();
                    } else {
                        self.catch_up(txn)?;
                    }
                    return Ok(None);
                }
                ordered => ordered?,
            };
            txn.seen.add_commit(number);
            self.unlock();
            for row in self.rows.iter_mut().filter(|row| row.used.is_written) {
                (row.committed, row.source) = (row.used.value, Source::Commit(number));
            }
            Ticket { writer: txn.writer.clone(), seen: txn.seen, read_at: None, commits: true }
        };
        self.unlock();
        self.forget_calls();
        self.failed_checks = 0;
        Ok(Some(ticket))
    }

    /// Stops the process rather than answer from two states of the database (R28). No row that a call has used may
    /// come from a commit that the snapshot lacks. A group that writes is checked again as it is ordered. For one that
    /// does not, this is the last look, so its rows are also compared with the snapshot's own overlay.
    fn assert_one_snapshot(&self) {
        let overlay = self.snapshot.as_ref().expect("the group has begun").overlay();
        let last = overlay.last_commit();
        let has_moved_unchecked = !self.is_read_only && self.writing_calls == 0;
        for row in self.rows.iter().filter(|row| row.used.rests_on > Reliance::Nothing) {
            let is_ahead = matches!(row.source, Source::Commit(commit) if commit > last);
            assert!(!is_ahead, "a group has used a row that is newer than its snapshot");
            if has_moved_unchecked && let Ok(Some(written)) = overlay.find(row.key(&self.keys)) {
                let is_same = written.value.as_deref() == row.committed.of(&self.values);
                assert!(is_same, "a group has used a row that is older than its snapshot");
            }
        }
    }

    /// After a commit that gave `None`: whether the calls may stand, so that another check is worth trying.
    pub fn needs_check(&self) -> bool {
        self.checked.is_none()
    }

    fn order(&mut self, txn: &Transaction) -> Result<CommitNumber> {
        let commit = Commit::of_group(self.take_writes(), self.writing_calls, self.recordings());
        if commit.stores_rows() {
            txn.check_room()?;
        }
        if !txn.writer()?.has_room_for(Need::at_worst(&commit)) {
            return Err(Error::DiskFull);
        }
        let mut need = Need::Upkeep(0);
        // Whatever would make a commit wait, the calls had better wait for one by one.
        let admission = txn.admit(&commit, &mut need).now_or_never().ok_or(Error::Overloaded)??;
        let handle = txn.writer()?;
        let _instant = txn.client.engine().locks.begin_instant();
        // A holder that has let go by now has been ordered, so the look at the later commits must come second.
        if !self.are_instant_locks_free(txn, handle.term) {
            return Err(Error::Serialization);
        }
        let offer = || handle.writer.offer(commit, || self.check_unguarded());
        let Ordered::As(number) = handle.offer_within_room(need, offer)? else {
            return Err(Error::Overloaded);
        };
        admission.fill(number);

        // Before the locks go, tell their next holders which rows were deleted or had a key update.
        let (mut departures, mut updated) = (Vec::new(), Vec::new());
        for row in &self.rows {
            if row.used.is_deleted_once {
                departures.push(Departure::new(row.key(&self.keys), None));
            }
            if row.used.is_key_updated && row.used.value.is_some() {
                updated.push((row.tree, row.hash));
            }
        }
        if !departures.is_empty() {
            handle.writer.departures.note(number, departures);
        }
        if !updated.is_empty() {
            handle.writer.key_updates.note(number, KeyUpdated::Rows(updated));
        }
        Ok(number)
    }

    /// Runs under the lock on the order. Fails if a row that no lock guards has been written since the check.
    fn check_unguarded(&self) -> Result<()> {
        let later = Later::than(self.snapshot.as_ref().expect("the group has begun"))?;
        if later.is_empty() {
            return Ok(());
        }
        for (at, row) in self.rows.iter().enumerate().filter(|(_, row)| row.is_unguarded()) {
            if let Some(ahead) = self.rows.get(at + AHEAD) {
                later.prefetch(ahead.hash);
            }
            let Some(written) = later.write_of(row.key(&self.keys))? else { continue };
            if row.used.rests_on == Reliance::Value
                || row.lacks_lock() && row.used.lock > Some(RowLock::KeyShare)
                || written.value.is_some() != row.committed.is_some()
            {
                return Err(Error::Serialization);
            }
        }
        Ok(())
    }

    /// Lists the rows' last values, in order of tree and key.
    pub(super) fn make_writes(&mut self) {
        let Self { rows, keys, values, sorted, .. } = self;
        let (mut count, mut bytes) = (0, SPARE_BYTES);
        for row in rows.iter().filter(|row| row.used.is_written) {
            count += 1;
            bytes += row.key.length as usize + row.used.value.of(values).map_or(0, <[u8]>::len);
        }
        let mut writes = Writes::for_sorted(count, bytes);
        for sorted in sorted {
            let row = &mut rows[sorted.row as usize];
            if !row.used.is_written {
                continue;
            }
            let (key, hint) = (row.key(keys), row.hint_to_write());
            if row.is_written_twice() {
                writes.push_sorted(key, None, hint);
            }
            row.place = writes.all().len() as u32;
            writes.push_sorted(key, row.used.value.of(values), hint);
            writes.narrow_newest(row.used.changed);
        }
        self.writes = Some(writes);
    }

    /// Takes that list, with the values that have been repaired since.
    fn take_writes(&mut self) -> Writes {
        let mut writes = self.writes.take().expect("a check has made them");
        for at in self.changed.drain(..) {
            let row = &self.rows[at as usize];
            if row.used.is_written {
                let (place, hint) = (row.place as usize, row.hint_to_write());
                writes.replace_sorted(place, row.used.value.of(&self.values), hint);
                if row.is_written_twice() {
                    writes.replace_sorted(place - 1, None, hint);
                }
            }
        }
        writes
    }

    /// Each call's changes, as a transaction of its own.
    fn recordings(&self) -> Vec<Recorded> {
        let row = |[key, value]: [Span; 2]| key.of(&self.values).zip(value.of(&self.values));
        let calls = self.captured.split_inclusive(|change| change.ends_call);
        let record = |changes: &[Captured]| {
            let mut recorded = Recorded::default();
            for &Captured { description, kind, old, new, .. } in changes {
                let (old, new) = (row(old), row(new).unwrap_or_default());
                let change = match kind {
                    ChangeKind::Insert => Change::Insert(new),
                    ChangeKind::Update => Change::Update { old, new },
                    ChangeKind::Delete => Change::Delete(old),
                };
                recorded.push(&self.descriptions[description as usize], change);
            }
            recorded
        };
        calls.map(record).collect()
    }
}

impl Row {
    #[inline]
    fn hint_to_write(&self) -> Hint {
        if self.used.is_unchecked { self.hint.unchecked() } else { self.hint }
    }

    /// Those who follow a row must see that the one which has its key now is another.
    #[inline]
    fn is_written_twice(&self) -> bool {
        self.used.is_deleted_once && self.used.value.is_some()
    }
}
