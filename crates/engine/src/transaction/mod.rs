//! A transaction: its snapshots, its locks, and its end.

mod conflicts;
mod counters;
mod cursor;
mod dependence;
mod follow;
mod guarded;
mod increments;
mod key_updates;
mod large;
mod rows;
mod runs;
mod seniority;
mod sweep;
mod trees;

use std::sync::Arc;

use conflicts::Fixed;
pub use counters::Counter;
pub(crate) use counters::Sequences;
pub use cursor::Cursor;
pub use follow::Followed;
pub use increments::Increments;
use ledgerline_log::prefetch::WorkingSet;
use ledgerline_memory::Charge;
pub(crate) use rows::Source;
pub(crate) use seniority::Seniority;
use smallvec::SmallVec;
use trees::Trees;

use crate::commit::{Commit, Departure, Handle, Need, Seen, Writes};
use crate::lock::{HeldRow, NAMED_LOCK_BYTES, ROW_LOCK_BYTES};
use crate::view::{Local, State};
use crate::{
    Client, Error, Foresight, LockMode, LockName, Result, RowLock, Snapshot, Ticket, Wait,
};

/// A long transaction lets other tasks run after this many rows.
const ROWS_BETWEEN_YIELDS: u32 = 256;
/// A transaction is charged only for what it holds beyond this, so a short one keeps no account.
const UNCHARGED_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Isolation {
    #[default]
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

#[derive(Clone, Copy, Debug)]
pub struct Savepoint {
    stamp: u32,
    row_locks: usize,
    named_locks: usize,
    guarded_reads: usize,
    /// The last spill before it, if older trees could still spill afterwards.
    last_spill: Option<u64>,
}

/// Dropping it rolls it back. Every future but `commit`'s may be dropped at any point.
pub struct Transaction {
    client: Client,
    isolation: Isolation,
    /// The newest view that it has needed.
    view: Arc<Local>,
    /// Takes that one's place between transactions.
    blank: Arc<Local>,
    /// Once it has read from a writer it is bound to that term.
    writer: Option<Arc<Handle>>,
    /// Whether it began on that writer.
    writable: bool,
    /// What its next reply must wait for. `dependence` has the rest of what it has read.
    seen: Seen,
    dependence: dependence::Dependence,
    /// Above READ COMMITTED, from the first statement on.
    fixed: Option<Box<Fixed>>,
    /// `None` until its first savepoint, since no rollback can free an earlier lock.
    guarded: Option<Vec<guarded::GuardedRead>>,
    /// Set once it has a reservation, or has lost a race.
    standing: Option<Box<seniority::Standing>>,
    writes: Writes,
    /// Each of their rows is locked, by a lock that was taken no later than its first increment.
    increments: increments::Pending,
    /// The rows that it has deleted or moved, in order, each with its write's stamp.
    departed: Vec<(u32, Departure)>,
    row_locks: SmallVec<[HeldRow; 8]>,
    /// For each `Update` among those, in order: the row's writes from this stamp on are key updates.
    update_stamps: SmallVec<[u32; 4]>,
    /// Empty unless it is large. These hold row locks too.
    inserts: Vec<runs::Inserts>,
    /// The hash of the last row that was locked in a run before it was read, while that is held.
    newest_in_run: Option<u64>,
    last_read: rows::LastRead,
    foresight: Option<Box<Foresight>>,
    /// The cache's turnover at the first write.
    turnover: u64,
    rows_since_yield: u32,
    trees: Option<Box<Trees>>,
    /// For its writes and its row locks.
    row_memory: Charge,
    named_lock_memory: Charge,
}

impl Transaction {
    pub(crate) fn new(client: Client, isolation: Isolation) -> Self {
        let blank = client.engine().views.blank();
        let mut transaction = Self {
            row_memory: client.account().charge(),
            named_lock_memory: client.account().charge(),
            client,
            isolation,
            view: blank.clone(),
            blank,
            writable: false,
            writer: None,
            seen: Seen::default(),
            dependence: Default::default(),
            fixed: None,
            guarded: None,
            standing: None,
            writes: Writes::default(),
            increments: Default::default(),
            departed: Vec::new(),
            row_locks: SmallVec::new(),
            update_stamps: SmallVec::new(),
            inserts: Vec::new(),
            newest_in_run: None,
            last_read: Default::default(),
            foresight: None,
            turnover: 0,
            rows_since_yield: 0,
            trees: None,
        };
        transaction.restart(isolation);
        transaction
    }

    /// Begins anew, after `commit_in_place` or `rollback_in_place`. Cheaper than [`Client::begin`].
    pub fn restart(&mut self, isolation: Isolation) {
        let has_locks = !self.row_locks.is_empty() || !self.inserts.is_empty();
        if self.has_writes() || has_locks || self.trees.is_some() || self.standing.is_some() {
            self.end();
        }
        self.view = self.client.view();
        if !matches!(&self.view.state, State::Writer(writer) if writer.term == self.term()) {
            self.writer = self.client.handle(&self.view);
        }
        (self.isolation, self.writable) = (isolation, self.writer.is_some());
        self.forget_reads();
        (self.fixed, self.guarded, self.rows_since_yield) = (None, None, 0);
        self.foresight = None;
    }

    #[inline]
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Adds what each of this client's transactions touches, beyond this struct.
    pub fn add_working_set(&self, set: &mut WorkingSet) {
        self.client.add_working_set(set);
        set.add_counts(&self.blank);
        if let Some(writer) = &self.writer {
            set.add_arc(writer);
        }
    }

    pub fn isolation(&self) -> Isolation {
        self.isolation
    }

    /// Only before the first statement.
    pub fn set_isolation(&mut self, isolation: Isolation) {
        (self.isolation, self.fixed) = (isolation, None);
    }

    /// `ReadOnly` unless the transaction began on the writer.
    #[inline]
    pub fn check_writable(&self) -> Result<()> {
        self.writer().map(|_| ())
    }

    /// Call before each write that may grow the volume. The engine itself goes by a commit's size, and
    /// takes a small one for as long as it takes deletions.
    #[inline]
    pub fn check_room(&self) -> Result<()> {
        match &self.writer {
            Some(writer) if writer.log.room().for_growth == 0 => Err(Error::DiskFull),
            Some(writer) if writer.log.has_outgrown_groups() => Err(Error::CannotGrow),
            _ => Ok(()),
        }
    }

    /// That of the writer to which it is bound, even if that has been deposed.
    pub fn epoch(&self) -> Option<ledgerline_log::Epoch> {
        self.writer.as_ref().map(|writer| writer.epoch)
    }

    pub fn has_writes(&self) -> bool {
        !self.writes.is_empty() || !self.increments.is_empty()
    }

    /// The snapshot for a new statement, nested or not. It sees this transaction's writes so far,
    /// and no later ones. Cheap. Take table locks first.
    #[inline]
    pub fn statement(&mut self) -> Result<Snapshot> {
        let latest = self.latest()?;
        if self.isolation == Isolation::ReadCommitted {
            return Ok(latest);
        }
        let Snapshot { stamp, newest_catalog_version, .. } = latest;
        let fixed = self.fixed.get_or_insert_with(|| {
            Fixed::new(latest, self.isolation, self.client.engine().host.now())
        });
        Ok(Snapshot { stamp, newest_catalog_version, ..fixed.snapshot.clone() })
    }

    /// The newest commits at any isolation level: for foreign keys, the catalog and index builds.
    #[inline]
    pub fn latest(&mut self) -> Result<Snapshot> {
        let fresh = if self.writer.is_none() { self.client.check_fresh() } else { Ok(()) };
        self.refresh()?;
        if self.writer.is_none() {
            fresh?;
        }
        self.seen.add_commit(self.view.catalog_commit);
        Ok(self.newest(self.writes.stamp()))
    }

    /// What [`Snapshot::catalog_version`] would be for `latest`.
    #[inline]
    pub fn catalog_version(&mut self) -> u64 {
        // If this fails, so does the statement's snapshot.
        _ = self.refresh();
        self.seen.add_commit(self.view.catalog_commit);
        self.view.catalog_version
    }

    /// Lets go of the state that its last statement saw, which keeps storage from folding any later
    /// log (R6). Call now and then while it is idle. Snapshots that are still open keep theirs.
    pub fn release_old_view(&mut self) {
        // If this fails, so does the next statement.
        _ = self.refresh();
    }

    /// Held to the end of the transaction. Works on replicas too.
    #[inline]
    pub async fn lock(&mut self, name: LockName, mode: LockMode, wait: Wait) -> Result<()> {
        let (locks, owner, term) = (&self.client.engine().locks, self.client.owner(), self.term());
        if locks.note(owner, term, name, mode) {
            return Ok(());
        }
        let needed = (locks.count_names(owner) + 1) * NAMED_LOCK_BYTES;
        self.named_lock_memory.cover(needed).map_err(Error::OutOfMemory)?;
        Box::pin(locks.lock_name(owner, (term, name, mode), false, wait)).await
    }

    /// Whether it holds a lock under which no other transaction can have this one.
    pub fn keeps_out(&self, name: LockName, mode: LockMode) -> bool {
        self.client.owner().keeps_out(name, mode)
    }

    /// The other transactions that [`Transaction::lock`] would now have to wait for.
    pub fn rivals(&self, name: LockName, mode: LockMode) -> crate::Rivals {
        self.client.engine().locks.rivals(self.client.owner(), name, mode)
    }

    /// Needs no release.
    pub fn savepoint(&mut self) -> Savepoint {
        if let Some(trees) = &mut self.trees {
            trees.stop_spilling();
        }
        self.retry_point()
    }

    /// A savepoint that lets bulk loads go on spilling, and so may turn out to be of no use. It must
    /// pass through [`Transaction::prepare_retry`].
    pub fn retry_point(&mut self) -> Savepoint {
        Savepoint {
            stamp: self.writes.stamp(),
            row_locks: self.row_locks.len(),
            named_locks: self.client.engine().locks.count_names(self.client.owner()),
            guarded_reads: self.guarded.get_or_insert_default().len(),
            last_spill: self.trees.as_ref().and_then(|trees| trees.last_spill_if_spilling()),
        }
    }

    /// What to roll back to, so as to undo the writes since `point` and keep the named locks. `None`
    /// if rows that cannot be undone may have spilled since.
    pub fn prepare_retry(&mut self, point: Savepoint) -> Option<Savepoint> {
        let last_spill = self.trees.as_ref().map(|trees| trees.last_spill());
        let named_locks = self.client.engine().locks.count_names(self.client.owner());
        (point.last_spill.is_none() || point.last_spill == last_spill)
            .then_some(Savepoint { named_locks, ..point })
    }

    /// Undoes later writes and frees later locks. May be repeated.
    pub fn rollback_to(&mut self, savepoint: Savepoint) {
        self.count_unguarded_reads(savepoint.stamp, savepoint.guarded_reads);
        let undoes_writes = self.writes.stamp() > savepoint.stamp;
        self.writes.truncate(savepoint.stamp);
        self.undo_increments(savepoint.stamp);
        if undoes_writes {
            self.forget_undone_writes();
        }
        self.departed.truncate(self.departed.partition_point(|row| row.0 < savepoint.stamp));
        self.unlock_rows(savepoint.row_locks);
        self.truncate_runs(savepoint.stamp);
        self.client.engine().locks.unlock_names(self.client.owner(), savepoint.named_locks);
        // The buffers of its writes and row locks keep their size, and so their charge.
        self.named_lock_memory.shrink_to(savepoint.named_locks * NAMED_LOCK_BYTES);
    }

    /// Returns once ordered, with the locks released. An error means rolled back; its reply waits
    /// for a `ticket`. Do not drop this future: use `Client::cancel`.
    pub async fn commit(mut self) -> Result<Ticket> {
        self.commit_in_place().await
    }

    /// Like `commit`, but leaves this idle, holding nothing, until `restart`.
    pub async fn commit_in_place(&mut self) -> Result<Ticket> {
        let outcome = self.order().await;
        if outcome.is_err() {
            self.depend_on_overwriter();
        }
        self.end();
        outcome
    }

    pub fn rollback(mut self) -> Ticket {
        self.ticket()
    }

    /// Like `rollback`, but leaves this idle, holding nothing, until `restart`.
    pub fn rollback_in_place(&mut self) -> Ticket {
        let ticket = self.ticket();
        self.end();
        ticket
    }

    fn end(&mut self) {
        self.settle_reads_broadly();
        self.end_increments(None);
        self.end_standing(false);
        self.unlock_rows(0);
        self.end_runs();
        self.client.owner().written.clear();
        if self.row_locks.spilled() {
            self.row_locks.shrink_to_fit();
        }
        if self.update_stamps.spilled() {
            self.update_stamps.shrink_to_fit();
        }
        self.client.engine().locks.unlock_names(self.client.owner(), 0);
        if let (Some(trees), Some(writer)) = (self.trees.take(), &self.writer) {
            trees.into_suspects().for_each(|tree| writer.suspect(tree));
        }
        (self.writes, self.departed, self.last_read, self.fixed) = Default::default();
        (self.foresight, self.guarded, self.view) = (None, None, self.blank.clone());
        self.row_memory.shrink_to(0);
        self.named_lock_memory.shrink_to(0);
    }

    /// Call before buffering a write of so many bytes, or locking a row.
    #[inline]
    fn charge_for_rows(&mut self, more_bytes: usize) -> Result<()> {
        let locks = self.row_locks.len() * ROW_LOCK_BYTES + self.run_memory();
        let departures = self.departed.len() * size_of::<Departure>();
        let bytes = self.writes.memory() + self.increments.bytes + locks + departures + more_bytes;
        self.row_memory.cover(bytes.saturating_sub(UNCHARGED_BYTES)).map_err(Error::OutOfMemory)
    }

    #[inline]
    async fn order(&mut self) -> Result<Ticket> {
        if self.has_writes() && !self.client.engine().locks.reserved_ranges.is_empty() {
            self.note_end_of_work();
            Box::pin(self.yield_to_seniors()).await?;
        }
        let key_updated = if self.update_stamps.is_empty() { None } else { self.key_updated() };
        // The locks that settling adds are not for a retry to reserve.
        let row_locks = self.row_locks.len();
        if !self.increments.is_empty() {
            Box::pin(self.settle_increments()).await?;
        }
        if self.writes.is_empty() {
            self.fixed.as_mut().map_or(Ok(()), |fixed| fixed.validate_without_writes())?;
            return Ok(self.ticket());
        }
        let mut commit = Commit::new(std::mem::take(&mut self.writes));
        let (mut need, mut turn) = (Need::Upkeep(0), None);
        if commit.large.is_some() || self.view.base.cache.turnover() > self.turnover + 1 {
            (need, turn) = Box::pin(self.prepare(&mut commit)).await?;
        }
        let departures = Departure::net(self.departed.drain(..).map(|(_, step)| step).collect());
        self.writer()?;
        let handle = self.writer.as_ref().expect("just checked");
        if !handle.has_room() {
            Box::pin(handle.admit()).await?;
            self.client.check_cancelled()?;
        }
        let mut place = None;
        if handle.needs_place(need) {
            place = Some(Box::pin(self.unless_cancelled(handle.place_for(&commit, need))).await??);
        }
        if commit.large.is_some() || !handle.has_room_for(need) {
            need = need.unless_dropping(&commit);
        }
        // Most of the checking is done before the order is locked.
        let mut validate = || self.fixed.as_mut().map_or(Ok(()), |fixed| fixed.validate());
        let ordered = validate()
            .and_then(|()| handle.within_room(need, || handle.writer.order(commit, validate)));
        let number = match ordered {
            Ok(number) => number,
            Err(Error::DiskFull) => return Err(Error::DiskFull),
            Err(error) => {
                self.note_lost_reads(row_locks);
                return Err(error);
            }
        };
        drop(turn);
        if let Some(place) = place {
            place.fill(number);
        }
        self.seen.add_commit(number);
        if !departures.is_empty() {
            handle.writer.departures.note(number, departures);
        }
        if let Some(updated) = key_updated {
            handle.writer.key_updates.note(number, updated);
        }
        self.end_increments(Some(number));
        self.end_standing(true);

        while let Some(keep) = self.row_locks.len().checked_sub(ROWS_BETWEEN_YIELDS as usize * 4) {
            self.unlock_rows(keep);
            tokio::task::yield_now().await;
        }
        self.unlock_rows(0);
        Ok(Ticket { writer: self.writer.clone(), seen: self.seen, read_at: None, commits: true })
    }

    #[inline]
    fn writer(&self) -> Result<&Arc<Handle>> {
        let writer = self.writer.as_ref().filter(|_| self.writable).ok_or(Error::ReadOnly)?;
        if writer.progress.is_deposed() { Err(Error::Deposed) } else { Ok(writer) }
    }

    #[inline]
    fn term(&self) -> u64 {
        self.writer.as_ref().map_or(0, |writer| writer.term)
    }

    /// Moves `view` to the newest one. A lock's last holder was ordered before it let go, so a view
    /// taken under the lock has its commit (R12).
    #[inline]
    fn refresh(&mut self) -> Result<()> {
        if !self.client.engine().views.is_current(&self.view) {
            self.view = self.client.view();
            if self.writer.is_none() {
                self.writer = self.client.handle(&self.view);
            }
        }
        match (&self.view.state, &self.writer) {
            (State::Writer(current), Some(own)) if current.term == own.term => Ok(()),
            (_, Some(_)) => Err(Error::Deposed),
            (State::Replica, None) => Ok(()),
            (_, None) => Err(Error::Stale { lag: None }),
        }
    }

    #[inline]
    fn newest(&self, stamp: u32) -> Snapshot {
        let visible = self.view.overlay().visible;
        let newest_catalog_version = self.view.catalog_version;
        Snapshot { view: self.view.clone(), visible, stamp, fixed: false, newest_catalog_version }
    }

    /// Counts work done, and says when it is time to call `pause`.
    #[inline]
    fn has_run_long(&mut self, rows: u32) -> bool {
        self.rows_since_yield += rows;
        self.rows_since_yield >= ROWS_BETWEEN_YIELDS
    }

    async fn pause(&mut self) -> Result<()> {
        self.rows_since_yield = 0;
        tokio::task::yield_now().await;
        self.client.check_cancelled()
    }

    #[inline]
    fn hold_row(&mut self, row: HeldRow) {
        if row.lock == RowLock::Update {
            self.update_stamps.push(self.writes.stamp());
        }
        self.row_locks.push(row);
    }

    /// Newest first: the row that was locked last is likely the one that others wait for.
    #[inline]
    fn unlock_rows(&mut self, keep: usize) {
        let (locks, owner) = (&self.client.engine().locks, self.client.owner());
        let keep = keep.min(self.row_locks.len());
        for row in self.row_locks.drain(keep..).rev() {
            if row.lock == RowLock::Update {
                self.update_stamps.pop();
            }
            locks.unlock_row(owner, row);
        }
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        self.end();
    }
}
