//! Committing: from a transaction's last write to its place in the order.

use super::{ROWS_BETWEEN_YIELDS, Transaction};
use crate::commit::{Allowance, Commit, CommitNumber, Departure, Gate, Need, Ordered, Place};
use crate::{Error, Result, Ticket};

/// Whether a commit has yet to wait for the retried transactions that have reserved what it writes.
#[derive(Clone, Copy, PartialEq)]
enum Seniors {
    Ahead,
    Passed,
}

/// What a commit holds from when it is admitted until it is ordered.
pub(super) struct Admission {
    place: Option<Place>,
    allowance: Option<Allowance>,
}

impl Admission {
    #[inline]
    pub fn fill(self, commit: CommitNumber) {
        if let Some(place) = self.place {
            place.fill(commit);
        }
        if let Some(allowance) = self.allowance {
            allowance.spend_all(commit);
        }
    }
}

impl Transaction {
    /// Commits, and returns once the commit is ordered and its locks are released. The client's
    /// reply must wait for the ticket, as the commit may not be durable yet. An error means that
    /// the transaction was rolled back, and its reply too waits for a `ticket`. Do not drop this
    /// future: use `Client::cancel`.
    pub async fn commit(mut self) -> Result<Ticket> {
        self.commit_in_place().await
    }

    /// Like `commit`, but leaves this idle, holding nothing, until `restart`.
    pub fn commit_in_place(&mut self) -> impl Future<Output = Result<Ticket>> {
        self.commit_and_end(Seniors::Ahead)
    }

    /// Takes the first step of a commit, for a caller who is about to take a lock that the retried
    /// transactions may need for their own commits. Follow it with `commit_past_seniors`.
    pub async fn let_seniors_pass(&mut self) -> Result<()> {
        if !self.may_have_seniors() {
            return Ok(());
        }
        self.note_end_of_work();
        self.yield_to_seniors().await
    }

    #[inline]
    fn may_have_seniors(&self) -> bool {
        self.has_writes() && !self.client.engine().locks.reserved_ranges.is_empty()
    }

    /// Like `commit_in_place`, but waits for no retry that has come since `let_seniors_pass`. That
    /// may cost the retry another attempt, and no more.
    pub fn commit_past_seniors(&mut self) -> impl Future<Output = Result<Ticket>> {
        self.commit_and_end(Seniors::Passed)
    }

    async fn commit_and_end(&mut self, seniors: Seniors) -> Result<Ticket> {
        let outcome = self.order(seniors).await;
        if outcome.is_err() {
            self.depend_on_overwriter();
        }
        self.end();
        outcome
    }

    /// Gives the transaction its place in the commit order, and releases its row locks without
    /// waiting for the commit to be durable (early lock release). That is safe because the reply
    /// waits for the returned ticket, and whoever reads these rows comes to depend on this commit
    /// too (R2).
    #[inline]
    async fn order(&mut self, seniors: Seniors) -> Result<Ticket> {
        // Wait for any retried transactions that have reserved ranges in which this one writes.
        if self.may_have_seniors() && seniors == Seniors::Ahead {
            Box::pin(self.let_seniors_pass()).await?;
        }
        let key_updated = match self.update_locks.is_empty() {
            true => None,
            false => Box::pin(self.key_updated()).await?,
        };
        // Turn the increments into ordinary writes. The locks that this adds are not for a retry to
        // reserve, so the others are counted first.
        let row_locks = self.row_locks.len();
        if !self.increments.is_empty() {
            Box::pin(self.settle_increments()).await?;
        }
        // A transaction that wrote nothing needs no place in the order.
        if self.writes.is_empty() {
            self.fixed.as_mut().map_or(Ok(()), |fixed| fixed.validate_without_writes())?;
            return Ok(Ticket { read_at: self.ended_at(), ..self.ticket() });
        }
        // Take a commit number. Once that succeeds, the commit can no longer be refused.
        let ordered = match self.writes.spilled().is_some() || self.has_too_many_leaves_to_stage() {
            true => Box::pin(self.order_spilled()).await,
            false => self.order_buffered().await,
        };
        if matches!(ordered, Err(Error::Serialization)) {
            self.note_lost_reads(row_locks);
        }
        let number = ordered?;
        // Before the locks go, tell their next holders where rows went and what the sums came to.
        let departures = Departure::net(self.departed.drain(..).map(|(_, step)| step).collect());
        let handle = self.writer.as_ref().expect("it has been ordered");
        self.seen.add_commit(number);
        if !departures.is_empty() {
            handle.writer.departures.note(number, departures);
        }
        if let Some(updated) = key_updated {
            handle.writer.key_updates.note(number, updated);
        }
        self.end_increments(Some(number));
        self.end_standing(true);

        // Release the row locks. A large transaction lets other tasks run in between.
        while let Some(keep) = self.row_locks.len().checked_sub(ROWS_BETWEEN_YIELDS as usize * 4) {
            self.unlock_rows(keep);
            tokio::task::yield_now().await;
        }
        self.unlock_rows(0);
        Ok(Ticket { writer: self.writer.clone(), seen: self.seen, read_at: None, commits: true })
    }

    /// Orders a commit whose rows are all in memory.
    #[inline]
    async fn order_buffered(&mut self) -> Result<CommitNumber> {
        let mut commit = Commit::new_in(self.spare_commit.take(), std::mem::take(&mut self.writes));
        commit.changes = self.recording.finish()?;
        loop {
            let (mut need, mut _turn) = (Need::Upkeep(0), None);
            if commit.large.is_some() || self.view.base.cache.turnover() > self.turnover + 1 {
                (need, _turn) = Box::pin(self.prepare(&mut commit)).await?;
            }
            let admission = self.admit(&commit, &mut need).await?;
            let handle = self.writer.as_ref().expect("it has been admitted");
            // Most of the checking is done before the order is locked.
            let mut validate = || self.fixed.as_mut().map_or(Ok(()), |fixed| fixed.validate());
            validate()?;
            match handle.offer_within_room(need, || handle.writer.offer(commit, validate))? {
                Ordered::As(number) => {
                    admission.fill(number);
                    return Ok(number);
                }
                // The spilled commit behind the gate may spoil all that was prepared.
                Ordered::HeldBack(held) => commit = held.unprepared(),
            }
            drop((admission, _turn));
            Box::pin(Gate::wait_to_pass(handle, &commit.writes, &self.client)).await?;
        }
    }

    /// Waits until the commit may join those in flight (R3) and, while storage is short of room, those
    /// that use its reserve, and until the groups have pages for it. It lowers `need` if the commit is a drop.
    #[inline]
    pub(super) async fn admit(&self, commit: &Commit, need: &mut Need) -> Result<Admission> {
        let handle = self.writer()?;
        let mut allowance = None;
        if handle.needs_allowance(commit) {
            allowance =
                Some(Box::pin(Allowance::for_commit(&handle.writer, commit, &self.client)).await?);
        }
        if !handle.has_room() {
            Box::pin(self.client.unless_cancelled(handle.admit())).await??;
            self.client.check_cancelled()?;
        }
        let mut place = None;
        if handle.needs_place(*need) {
            let wait = self.client.unless_cancelled(handle.place_for(commit, *need));
            place = Some(Box::pin(wait).await??);
        }
        if commit.large.is_some() || !handle.has_room_for(*need) {
            *need = need.unless_dropping(commit);
            Box::pin(handle.make_room(*need, &self.client)).await?;
        }
        Ok(Admission { place, allowance })
    }
}
