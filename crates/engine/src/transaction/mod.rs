//! A transaction: its snapshots, its locks, and its end.

mod cold_keys;
mod conflicts;
mod counters;
mod cursor;
mod dependence;
mod follow;
mod increments;
mod large;
mod read_ahead;
mod reused_keys;
mod rows;
mod runs;
mod seniority;
mod spilling;
mod sweep;
mod trees;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use conflicts::FixedSnapshot;
pub use counters::Counter;
pub(crate) use counters::Sequences;
pub use cursor::Cursor;
pub use follow::{Followed, LockMark};
pub use increments::Increments;
use large::Preparation;
use ledgerline_log::prefetch::WorkingSet;
use ledgerline_memory::Charge;
pub(crate) use rows::Source;
pub(crate) use seniority::Seniority;
use smallvec::SmallVec;
use trees::Trees;

use crate::commit::{Commit, CommitNumber, Departure, Gate, Handle, Ordered, Seen, Writes};
use crate::lock::{HeldRow, NAMED_LOCK_BYTES, ROW_LOCK_BYTES, TreeMask};
use crate::view::{Local, State};
use crate::{Client, Error, KeyPrefetch, LockMode, LockName, Result, Snapshot, Ticket, Wait};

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
    /// The last spill before the savepoint, if older trees could still spill afterwards.
    last_spill: Option<CommitNumber>,
}

/// Whether a commit has yet to wait for the retried transactions that have reserved what it writes.
#[derive(Clone, Copy, PartialEq)]
enum Seniors {
    Ahead,
    Passed,
}

/// One client's transaction. Its writes stay in its own buffer until it commits, and dropping it
/// rolls it back. Every future but `commit`'s may be dropped at any point.
pub struct Transaction {
    client: Client,
    isolation: Isolation,
    /// The newest view of the database that the transaction has needed.
    view: Arc<Local>,
    /// An empty view, which takes the place of `view` between transactions.
    blank: Arc<Local>,
    /// The writer that the transaction has read from, if any. It stays bound to that writer's term.
    writer: Option<Arc<Handle>>,
    /// Whether it began on that writer.
    writable: bool,
    /// What its next reply must wait for. `dependence` has the rest of what it has read.
    seen: Seen,
    dependence: dependence::Dependence,
    /// The transaction's one snapshot. It is set only above READ COMMITTED, from the first
    /// statement on.
    fixed: Option<Box<FixedSnapshot>>,
    /// The transaction's seniority, which is set once it has a reservation or has lost a race.
    standing: Option<Box<seniority::Standing>>,
    writes: Writes,
    /// The memory that its commit will take, if it was given some with its buffers.
    spare_commit: Option<Box<Commit>>,
    /// The increments that are not settled yet. Each of their rows is locked, by a lock that was
    /// taken no later than its first increment.
    increments: increments::Pending,
    /// The rows that it has deleted or moved, in order, each with its write's stamp.
    departed: Vec<(u32, Departure)>,
    row_locks: SmallVec<[HeldRow; 8]>,
    /// The trees of every lock that has been in `row_locks`.
    locked_trees: TreeMask,
    /// Whether its next operation on a row must first move writes and row locks to disk.
    is_spill_due: bool,
    spilling: Option<spilling::Spilling>,
    /// The runs of rising keys in each tree, which hold row locks too. Only a large transaction has
    /// any.
    inserts: Vec<runs::Inserts>,
    /// The hash of the last row that was locked in a run before it was read, while that is held.
    newest_in_run: Option<u64>,
    last_read: rows::LastRead,
    /// The state of read-ahead in each tree. Only a large transaction has any.
    walks: Vec<read_ahead::Walk>,
    key_prefetch: Option<Box<KeyPrefetch>>,
    cold_keys: cold_keys::ColdKeys,
    /// The cache's turnover at the first write.
    turnover: u64,
    rows_since_yield: u32,
    trees: Option<Box<Trees>>,
    /// The memory that is charged for its writes and its row locks.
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
            standing: None,
            writes: Writes::default(),
            spare_commit: None,
            increments: Default::default(),
            departed: Vec::new(),
            row_locks: SmallVec::new(),
            locked_trees: TreeMask::default(),
            is_spill_due: false,
            spilling: None,
            inserts: Vec::new(),
            newest_in_run: None,
            last_read: Default::default(),
            walks: Vec::new(),
            key_prefetch: None,
            cold_keys: Default::default(),
            turnover: 0,
            rows_since_yield: 0,
            trees: None,
        };
        transaction.restart(isolation);
        transaction
    }

    /// Begins anew, after `commit_in_place` or `rollback_in_place`. Cheaper than [`Client::begin`].
    pub fn restart(&mut self, isolation: Isolation) {
        let has_locks =
            !self.row_locks.is_empty() || !self.inserts.is_empty() || self.spilling.is_some();
        if self.has_writes() || has_locks || self.trees.is_some() || self.standing.is_some() {
            self.end();
        }
        self.view = self.client.view();
        if !matches!(&self.view.state, State::Writer(writer) if writer.term == self.term()) {
            self.writer = self.client.handle(&self.view);
        }
        self.isolation = isolation;
        self.writable = self.writer.is_some();
        self.forget_reads();
        self.fixed = None;
        self.rows_since_yield = 0;
        self.key_prefetch = None;
        self.cold_keys.forget_probes();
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

    /// Changes the isolation level, which may be done only before the first statement.
    pub fn set_isolation(&mut self, isolation: Isolation) {
        self.isolation = isolation;
        self.fixed = None;
    }

    /// Fails with `ReadOnly` unless the transaction began on the writer, and with `Deposed` if that
    /// writer's term has ended.
    #[inline]
    pub fn check_writable(&self) -> Result<()> {
        self.writer().map(|_| ())
    }

    /// Makes the transaction's ticket wait for every commit that has been ordered so far. It fails
    /// as [`Transaction::check_writable`] does.
    pub fn depend_on_all_commits(&mut self) -> Result<()> {
        let last = self.writer()?.last_commit();
        self.seen.add_commit(last);
        Ok(())
    }

    /// Fails if the volume has no room to grow. Call before each write that may grow the volume.
    /// The engine itself refuses none, because dropping a tree has to write too.
    #[inline]
    pub fn check_room(&self) -> Result<()> {
        match &self.writer {
            Some(writer) if writer.log.is_short_of_room() => Err(Error::DiskFull),
            Some(writer) if writer.log.has_outgrown_groups() => Err(Error::CannotGrow),
            _ => Ok(()),
        }
    }

    /// Returns the epoch of the writer to which the transaction is bound, even if that has been
    /// deposed.
    pub fn epoch(&self) -> Option<ledgerline_log::Epoch> {
        self.writer.as_ref().map(|writer| writer.epoch)
    }

    pub fn has_writes(&self) -> bool {
        !self.writes.is_empty() || !self.increments.is_empty()
    }

    /// Returns the snapshot for a new statement, nested or not. It sees this transaction's writes
    /// so far, and no later ones. The call is cheap. Take table locks first.
    #[inline]
    pub fn statement(&mut self) -> Result<Snapshot> {
        let latest = self.latest()?;
        if self.isolation == Isolation::ReadCommitted {
            return Ok(latest);
        }
        let Snapshot { stamp, newest_catalog_version, .. } = latest;
        let fixed = self.fixed.get_or_insert_with(|| {
            FixedSnapshot::new(latest, self.isolation, self.client.engine().host.now())
        });
        Ok(Snapshot { stamp, newest_catalog_version, ..fixed.snapshot.clone() })
    }

    /// Makes another transaction's snapshot its own, less that one's writes. Call it above READ
    /// COMMITTED, before the first statement. Returns false if the snapshot is of another term, whose
    /// commits a cut may have taken back, and after which conflicts could not be found.
    pub fn adopt_snapshot(&mut self, snapshot: Snapshot) -> Result<bool> {
        // A view that is no older than the snapshot's knows which of its commits are in flight (R2).
        self.latest()?;
        let term = if let State::Writer(writer) = &snapshot.view.state { writer.term } else { 0 };
        if term != self.term() {
            return Ok(false);
        }
        let now = self.client.engine().host.now();
        self.fixed = Some(FixedSnapshot::new(snapshot.without_own_writes(), self.isolation, now));
        Ok(true)
    }

    /// Returns a snapshot of the newest commits, whatever the isolation level. Foreign keys, the
    /// catalog and index builds need that.
    #[inline]
    pub fn latest(&mut self) -> Result<Snapshot> {
        let fresh = if self.writer.is_none() { self.client.engine().check_fresh() } else { Ok(()) };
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
        self.cold_keys.forget_probes();
        // If this fails, so does the next statement.
        _ = self.refresh();
    }

    /// Locks a table or another named object until the transaction ends. This works on replicas
    /// too.
    #[inline]
    pub async fn lock(&mut self, name: LockName, mode: LockMode, wait: Wait) -> Result<()> {
        let locks = &self.client.engine().locks;
        let owner = self.client.owner();
        let term = self.term();
        if locks.note(owner, term, name, mode) {
            return Ok(());
        }
        let needed = (locks.count_names(owner) + 1) * NAMED_LOCK_BYTES;
        self.named_lock_memory.cover(needed).map_err(Error::OutOfMemory)?;
        Box::pin(locks.lock_name(owner, (term, name, mode), false, wait)).await
    }

    /// Marks a point to which the transaction can roll back. A savepoint need not be released.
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
            row_locks: self.count_row_locks(),
            named_locks: self.client.engine().locks.count_names(self.client.owner()),
            last_spill: self.trees.as_ref().and_then(|trees| trees.last_spill_if_spilling()),
        }
    }

    /// Returns the savepoint that undoes the writes since `point` and keeps the named locks, or
    /// `None` if rows that cannot be undone may have spilled since.
    pub fn prepare_retry(&mut self, point: Savepoint) -> Option<Savepoint> {
        let last_spill = self.trees.as_ref().map(|trees| trees.last_spill());
        let named_locks = self.client.engine().locks.count_names(self.client.owner());
        (point.last_spill.is_none() || point.last_spill == last_spill)
            .then_some(Savepoint { named_locks, ..point })
    }

    /// Undoes the writes and frees the locks that came after `savepoint`, which can then be used
    /// again.
    pub fn rollback_to(&mut self, savepoint: Savepoint) {
        self.writes.truncate(savepoint.stamp);
        self.undo_increments(savepoint.stamp);
        if let Some(fixed) = &mut self.fixed {
            fixed.reused_keys.truncate(savepoint.stamp);
        }
        self.departed.truncate(self.departed.partition_point(|row| row.0 < savepoint.stamp));
        self.unlock_rows_since(savepoint.row_locks, savepoint.stamp);
        self.client.engine().locks.unlock_names(self.client.owner(), savepoint.named_locks);
        // The buffers of its writes and row locks keep their size, and so their charge.
        self.named_lock_memory.shrink_to(savepoint.named_locks * NAMED_LOCK_BYTES);
    }

    /// Commits, and returns once the commit is ordered and its locks are released. The client's
    /// reply must wait for the ticket, as the commit may not be durable yet. An error means that
    /// the transaction was rolled back, and its reply too waits for a `ticket`. Do not drop this
    /// future: use `Client::cancel`.
    pub async fn commit(mut self) -> Result<Ticket> {
        self.commit_in_place().await
    }

    /// Like `commit`, but leaves this idle, holding nothing, until `restart`.
    pub async fn commit_in_place(&mut self) -> Result<Ticket> {
        let outcome = self.order(Seniors::Ahead).await;
        self.end();
        outcome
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
    pub async fn commit_past_seniors(&mut self) -> Result<Ticket> {
        let outcome = self.order(Seniors::Passed).await;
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

    /// Releases all that the transaction still holds, and discards the writes that it has not
    /// committed.
    fn end(&mut self) {
        self.settle_reads_broadly();
        self.end_increments(None);
        self.end_standing(false);
        self.unlock_rows(0);
        // A commit has taken its writes along, so any that are left are being rolled back.
        rows::retained_leaves(&self.writes)
            .for_each(|leaf| self.view.base.cache.stop_retaining(leaf));
        self.end_runs();
        self.end_spilling();
        self.walks.clear();
        if self.row_locks.spilled() {
            self.row_locks.shrink_to_fit();
        }
        self.client.engine().locks.unlock_names(self.client.owner(), 0);
        self.client.owner().blocks_others.store(false, Relaxed);
        if let (Some(trees), Some(writer)) = (self.trees.take(), &self.writer) {
            trees.into_suspects().for_each(|tree| writer.suspect(tree));
        }
        (self.writes, self.departed, self.last_read, self.fixed) = Default::default();
        self.key_prefetch = None;
        self.cold_keys.forget_probes();
        self.view = self.blank.clone();
        self.row_memory.shrink_to(0);
        self.named_lock_memory.shrink_to(0);
    }

    /// Charges the client for the transaction's writes and row locks. Call it before locking a row,
    /// or before buffering a write of `more_bytes`.
    #[inline]
    fn charge_for_rows(&mut self, more_bytes: usize) -> Result<()> {
        let locks = self.row_locks.len() * ROW_LOCK_BYTES + self.run_memory();
        let bytes = self.writes.memory() + locks + more_bytes;
        let is_small = bytes + self.increments.bytes
            <= UNCHARGED_BYTES.min(self.client.engine().spill_bytes());
        if is_small && self.spilling.is_none() { Ok(()) } else { self.charge_for_many_rows(bytes) }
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
        // Turn the increments into ordinary writes. The locks that this adds are not for a retry to
        // reserve, so the others are counted first.
        let row_locks = self.row_locks.len();
        if !self.increments.is_empty() {
            Box::pin(self.settle_increments()).await?;
        }
        // A transaction that wrote nothing needs no place in the order.
        if self.writes.is_empty() {
            if let Some(fixed) = self.fixed.as_mut().filter(|it| it.reused_keys.were_seen) {
                fixed.validate()?;
            }
            return Ok(self.ticket());
        }
        // Take a commit number. Once that succeeds, the commit can no longer be refused.
        let ordered = match self.writes.spilled() {
            Some(_) => Box::pin(self.order_spilled()).await,
            None => self.order_buffered().await,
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
        self.end_increments(Some(number));
        self.end_standing(true);

        // Release the row locks. A large transaction lets other tasks run in between.
        while let Some(keep) = self.row_locks.len().checked_sub(ROWS_BETWEEN_YIELDS as usize * 4) {
            self.unlock_rows(keep);
            tokio::task::yield_now().await;
        }
        self.unlock_rows(0);
        Ok(Ticket { writer: self.writer.clone(), seen: self.seen, reads: false, commits: true })
    }

    /// Orders a commit whose rows are all in memory.
    #[inline]
    async fn order_buffered(&mut self) -> Result<CommitNumber> {
        let mut commit = Commit::new_in(self.spare_commit.take(), std::mem::take(&mut self.writes));
        if (commit.large.is_some() || self.view.base.cache.turnover() > self.turnover + 1)
            && Box::pin(self.prepare(&mut commit)).await? == Preparation::Insufficient
        {
            self.writes = std::mem::take(&mut commit.writes);
            drop(commit);
            return Box::pin(self.order_spilled()).await;
        }
        self.writer()?;
        let handle = self.writer.as_ref().expect("just checked");
        if !handle.has_room() {
            Box::pin(handle.admit()).await?;
            self.client.check_cancelled()?;
        }
        let mut validate = || self.fixed.as_mut().map_or(Ok(()), |fixed| fixed.validate());
        loop {
            // Most of the checking is done before the order is locked.
            validate()?;
            match handle.writer.offer(commit, &mut validate)? {
                Ordered::As(number) => return Ok(number),
                Ordered::HeldBack(held) => commit = held,
            }
            Box::pin(Gate::wait(handle, &self.client)).await?;
        }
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

    /// Makes a snapshot of all that `view` has, and of the transaction's own writes before `stamp`.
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
        self.client.pause().await
    }

    /// Releases all but the first `keep` row locks. The newest goes first, since the row that was
    /// locked last is likely the one that others wait for.
    #[inline]
    fn unlock_rows(&mut self, keep: usize) {
        let locks = &self.client.engine().locks;
        let owner = self.client.owner();
        let keep = keep.min(self.row_locks.len());
        self.row_locks.drain(keep..).rev().for_each(|row| locks.unlock_row(owner, row));
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        self.end();
    }
}
