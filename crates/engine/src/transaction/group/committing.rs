//! Ordering a group's writes as one commit.

use futures::FutureExt;

use super::checking::Later;
use super::{Captured, ChangeKind, Checked, Group, Reliance, Row, Source, Span};
use crate::changes::{Change, Recorded};
use crate::commit::{Commit, CommitNumber, Departure, KeyUpdated, Need, Ordered, Writes};
use crate::transaction::Transaction;
use crate::{Error, Result, RowLock, Ticket};

impl Group {
    /// Commits the calls that were kept, and frees the row locks. It never waits. The replies of all those
    /// calls must wait for the ticket, which is for those that wrote: give [`Ticket::for_observer`] to the others.
    ///
    /// `None` says that the group is stale after all, as [`Checked::Stale`] does. After an
    /// error nothing is committed, and each call may run by itself. Otherwise the group can go on with other calls.
    pub fn commit(&mut self, txn: &mut Transaction) -> Result<Option<Ticket>> {
        if self.checked != Some(Checked::Current) {
            return Ok(None);
        }
        let ticket = if self.writing_calls == 0 {
            for row in self.rows.iter().filter(|row| row.used.rests_on > Reliance::Nothing) {
                txn.depend_on_columns(row.key(&self.keys), row.used.read, row.source);
            }
            // A page may have been ahead of every view that the transaction has had.
            txn.refresh()?;
            txn.ticket()
        } else {
            let number = match self.order(txn) {
                Err(Error::Serialization) => {
                    self.checked = Some(Checked::Stale);
                    self.failed_checks += 1;
                    self.catch_up(txn)?;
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

    fn order(&self, txn: &Transaction) -> Result<CommitNumber> {
        let commit = Commit::of_group(self.writes(), self.writing_calls, self.recordings());
        let mut need = Need::Upkeep(0);
        // Whatever would make a commit wait, the calls had better wait for one by one.
        let admission = txn.admit(&commit, &mut need).now_or_never().ok_or(Error::Overloaded)??;
        let handle = txn.writer()?;
        let offer = || handle.writer.offer(commit, || self.check_unguarded());
        let Ordered::As(number) = handle.offer_within_room(need, offer)? else {
            return Err(Error::Overloaded);
        };
        admission.fill(number);

        // Before the locks go, tell their next holders which rows were deleted or had a key update.
        let (mut departures, mut updated) = (Vec::new(), Vec::new());
        let is_key_write =
            |row: &&Row| row.used.is_written && row.used.lock == Some(RowLock::Update);
        for row in self.rows.iter().filter(is_key_write) {
            if row.used.is_deleted_once {
                departures.push(Departure::new(row.key(&self.keys), None));
            }
            if row.used.value.is_some() {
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
        for row in self.rows.iter().filter(|row| row.is_unguarded()) {
            let Some(written) = later.write_of(row.key(&self.keys))? else { continue };
            if row.used.rests_on == Reliance::Value
                || written.value.is_some() != row.committed.is_some()
            {
                return Err(Error::Serialization);
            }
        }
        Ok(())
    }

    /// The rows' last values, in order of tree and key.
    fn writes(&self) -> Writes {
        let written = || self.rows.iter().filter(|row| row.used.is_written);
        let bytes = |row: &Row| {
            row.key.length as usize + row.used.value.of(&self.values).map_or(0, <[u8]>::len)
        };
        let mut writes = Writes::for_sorted(written().count(), written().map(bytes).sum());
        for sorted in &self.sorted {
            let Row { used, hint, .. } = &self.rows[sorted.row as usize];
            if !used.is_written {
                continue;
            }
            let key = self.rows[sorted.row as usize].key(&self.keys);
            let hint = if used.is_unchecked { hint.unchecked() } else { *hint };
            // Those who follow a row must see that the one which has its key now is another.
            if used.is_deleted_once && used.value.is_some() {
                writes.push_sorted(key, None, hint);
            }
            writes.push_sorted(key, used.value.of(&self.values), hint);
            writes.narrow_newest(used.changed);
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
