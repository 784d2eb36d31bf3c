//! A transaction: its snapshots, its locks, and its end.

mod change_log;
mod changes;
mod cold_keys;
mod confirmation;
mod conflicts;
mod counters;
mod cursor;
mod dependence;
mod follow;
mod fork;
mod group;
mod guarded;
mod increments;
mod key_updates;
mod large;
mod loader;
mod ordering;
mod read_ahead;
mod rows;
mod runs;
mod seniority;
mod spilling;
mod sweep;
mod trees;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use conflicts::FixedSnapshot;
use ledgerline_log::prefetch::WorkingSet;
use ledgerline_memory::Charge;
use smallvec::SmallVec;
use trees::Trees;

use crate::commit::{Commit, CommitNumber, Departure, Handle, Seen, Writes};
use crate::lock::{HeldRow, NAMED_LOCK_BYTES, ROW_LOCK_BYTES, TreeMask};
use crate::view::{Local, State};
use crate::{
    Client, Error, KeyPrefetch, LockMode, LockName, Result, RowLock, Snapshot, Ticket, Wait,
};

pub(crate) use counters::Sequences;
pub use counters::{Counter, StepMark};
pub use cursor::Cursor;
pub use follow::Followed;
pub use fork::ForkReads;
pub(crate) use group::Turns;
pub use group::{Checked, Group, GroupRow, Readiness, Unavailable};
pub use increments::Increments;
pub use loader::Loader;
pub(crate) use rows::Source;
pub(crate) use seniority::Seniority;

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
    recorded: changes::Mark,
    /// The last spill before the savepoint, if older trees could still spill afterwards.
    last_spill: Option<CommitNumber>,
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
    reach: confirmation::Reach,
    /// The transaction's one snapshot. It is set only above READ COMMITTED, from the first
    /// statement on.
    fixed: Option<Box<FixedSnapshot>>,
    /// `None` until its first savepoint, since no rollback can free an earlier lock.
    guarded: Option<Vec<guarded::GuardedRead>>,
    /// The transaction's seniority, which is set once it has a reservation or has lost a race.
    standing: Option<Box<seniority::Standing>>,
    writes: Writes,
    /// The memory that its commit will take, if it was given some with its buffers.
    spare_commit: Option<Box<Commit>>,
    /// The increments that are not settled yet. Each of their rows is locked, by a lock that was
    /// taken no later than its first increment.
    increments: increments::Pending,
    /// What its commit will add to the change log.
    recording: changes::Recording,
    /// The rows that it has deleted or moved, in order, each with its write's stamp.
    departed: Vec<(u32, Departure)>,
    row_locks: SmallVec<[HeldRow; 8]>,
    /// The `Update` locks among those, and among the ones on disk.
    update_locks: key_updates::UpdateLocks,
    /// The trees of every lock that has been in `row_locks`.
    locked_trees: TreeMask,
    /// Whether its next operation on a row must first move writes and row locks to disk.
    is_spill_due: bool,
    spilling: Option<spilling::Spilling>,
    /// The runs of rising keys in each tree, which hold row locks too. Only a large transaction has
    /// any.
    inserts: Vec<runs::Inserts>,
    /// The hash and mode of the last row that was locked in a run before it was read, while that is held.
    newest_in_run: Option<(u64, RowLock)>,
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
            reach: Default::default(),
            fixed: None,
            guarded: None,
            standing: None,
            writes: Writes::default(),
            increments: Default::default(),
            recording: Default::default(),
            departed: Vec::new(),
            row_locks: SmallVec::new(),
            update_locks: Default::default(),
            inserts: Vec::new(),
            newest_in_run: None,
            last_read: Default::default(),
            turnover: 0,
            rows_since_yield: 0,
            trees: None,
            spare_commit: None,
            locked_trees: TreeMask::default(),
            is_spill_due: false,
            spilling: None,
            walks: Vec::new(),
            key_prefetch: None,
            cold_keys: Default::default(),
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
        self.writable = self.writer.is_some() && !self.client.is_read_only();
        self.forget_reads();
        self.reach = Default::default();
        self.fixed = None;
        self.guarded = None;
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

    /// Fails with `ReadOnly` unless the transaction began on the writer, and with `Deposed` if that
    /// writer's term has ended.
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

    /// Returns the epoch of the writer to which the transaction is bound, even if that has been
    /// deposed.
    pub fn epoch(&self) -> Option<ledgerline_log::Epoch> {
        self.writer.as_ref().map(|writer| writer.epoch)
    }

    /// Returns the epoch of the last batch before that writer's term.
    pub fn previous_epoch(&self) -> Option<ledgerline_log::Epoch> {
        self.writer.as_ref().map(|writer| writer.previous_epoch)
    }

    pub fn has_writes(&self) -> bool {
        !self.writes.is_empty() || !self.increments.is_empty()
    }

    /// Returns the snapshot for a new statement, nested or not. It sees this transaction's writes
    /// so far, and no later ones. The call is cheap. Take table locks first.
    #[inline]
    pub fn statement(&mut self) -> Result<Snapshot> {
        let latest = self.snapshot_now()?;
        if self.isolation == Isolation::ReadCommitted {
            return Ok(latest);
        }
        let Snapshot { stamp, newest_catalog_version, .. } = latest;
        let fixed = self.fixed.get_or_insert_with(|| {
            FixedSnapshot::new(latest, self.isolation, self.client.engine().host.now())
        });
        Ok(Snapshot { stamp, newest_catalog_version, ..fixed.snapshot.clone() })
    }

    /// Returns a snapshot of the newest commits, whatever the isolation level. Foreign keys, the
    /// catalog and index builds need that.
    #[inline]
    pub fn latest(&mut self) -> Result<Snapshot> {
        self.reach.leave_snapshot();
        self.snapshot_now()
    }

    /// Whether it has one snapshot for all its statements, which a failure would lose.
    pub fn keeps_snapshot(&self) -> bool {
        self.fixed.is_some()
    }

    /// Call before a statement that comes in the middle of a request, as a routine's do. If the transaction
    /// keeps a snapshot on a replica that is falling behind, this waits for the writer as a request would,
    /// and for no longer than `limit`. A request that has given up its wait does not begin another.
    #[inline]
    pub async fn outwait_failover(&mut self, limit: Option<Duration>) -> Result<()> {
        if self.writer.is_none()
            && self.keeps_snapshot()
            && self.client.engine().is_falling_behind()
            && !self.client.is_unadmitted()
        {
            let wait = self.client.admit_requests_waiting(crate::FAILOVER_WAIT);
            let limit = limit.unwrap_or(2 * crate::FAILOVER_WAIT);
            let wait = self.client.engine().host.timeout(limit, wait);
            Box::pin(self.client.unless_cancelled(wait)).await?;
        }
        Ok(())
    }

    #[inline]
    fn snapshot_now(&mut self) -> Result<Snapshot> {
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
        self.cold_keys.forget_probes();
        if self.writer.is_none() && self.fixed.is_some() {
            // A writer's view would bind it to a term, which a replica's snapshot may outlive. The view
            // that it keeps instead is no older than that snapshot.
            let view = self.client.view();
            if matches!(view.state, State::Replica) {
                self.view = view;
            }
            return;
        }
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
        self.charge_for_names(1)?;
        let (locks, owner) = (&self.client.engine().locks, self.client.owner());
        Box::pin(locks.lock_name(owner, (term, name, mode), false, wait)).await
    }

    /// Whether it has neither written nor taken a lock that could keep a writer waiting.
    pub fn has_only_read(&self) -> bool {
        !self.has_writes() && self.client.owner().has_only_read_locks()
    }

    /// Whether it holds a lock under which no other transaction can have this one.
    pub fn keeps_out(&self, name: LockName, mode: LockMode) -> bool {
        self.client.owner().keeps_out(name, mode)
    }

    /// Takes several locks. Their order makes nobody the victim of a deadlock.
    pub async fn lock_all(&mut self, wanted: &[(LockName, LockMode)]) -> Result<()> {
        self.charge_for_names(wanted.len())?;
        self.client.engine().locks.lock_all(self.client.owner(), self.term(), wanted).await
    }

    /// The same, but it waits for their holders outside the queues, so others are held up only for moments.
    pub async fn lock_all_when_free(&mut self, wanted: &[(LockName, LockMode)]) -> Result<()> {
        self.charge_for_names(wanted.len())?;
        let locks = &self.client.engine().locks;
        locks.lock_all_when_free(self.client.owner(), self.term(), wanted).await
    }

    fn charge_for_names(&mut self, more: usize) -> Result<()> {
        let count = self.client.engine().locks.count_names(self.client.owner()) + more;
        self.named_lock_memory.cover(count * NAMED_LOCK_BYTES).map_err(Error::OutOfMemory)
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
            guarded_reads: self.guarded.get_or_insert_default().len(),
            recorded: self.recording.mark(),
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
        self.count_unguarded_reads(savepoint.stamp, savepoint.guarded_reads);
        self.note_unguarded_tables(savepoint.named_locks);
        let undoes_writes = self.writes.stamp() > savepoint.stamp;
        self.undo_recording(savepoint.recorded);
        self.writes.truncate(savepoint.stamp);
        self.undo_increments(savepoint.stamp);
        if undoes_writes {
            self.forget_undone_writes();
        }
        self.departed.truncate(self.departed.partition_point(|row| row.0 < savepoint.stamp));
        self.unlock_rows_since(savepoint.row_locks, savepoint.stamp);
        self.client.engine().locks.unlock_names(self.client.owner(), savepoint.named_locks);
        // The buffers of its writes and row locks keep their size, and so their charge.
        self.named_lock_memory.shrink_to(savepoint.named_locks * NAMED_LOCK_BYTES);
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
        self.client.owner().written.clear();
        self.walks.clear();
        self.recording.clear();
        if self.row_locks.spilled() {
            self.row_locks.shrink_to_fit();
        }
        self.update_locks = Default::default();
        self.client.engine().locks.unlock_names(self.client.owner(), 0);
        self.client.owner().blocks_others.store(false, Relaxed);
        if let (Some(trees), Some(writer)) = (self.trees.take(), &self.writer) {
            trees.reclaim(&writer.writer, &self.client);
        }
        (self.writes, self.departed, self.last_read, self.fixed) = Default::default();
        self.key_prefetch = None;
        self.cold_keys.forget_probes();
        self.guarded = None;
        self.view = self.blank.clone();
        self.row_memory.shrink_to(0);
        self.named_lock_memory.shrink_to(0);
    }

    /// Charges the client for the transaction's writes and row locks. Call it before locking a row,
    /// or before buffering a write of `more_bytes`.
    #[inline]
    fn charge_for_rows(&mut self, more_bytes: usize) -> Result<()> {
        let locks = self.row_locks.len() * ROW_LOCK_BYTES + self.run_memory();
        let bytes = self.writes.memory() + self.recording.memory() + locks + more_bytes;
        let is_small = bytes + self.increments.bytes
            <= UNCHARGED_BYTES.min(self.client.engine().spill_bytes());
        if is_small && self.spilling.is_none() { Ok(()) } else { self.charge_for_many_rows(bytes) }
    }

    /// Every write, row lock and draw from a counter begins here.
    #[inline]
    fn writer(&self) -> Result<&Arc<Handle>> {
        self.reach.leave_snapshot();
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
        self.reach.leave_query();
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

    #[inline]
    fn hold_row(&mut self, row: HeldRow) {
        if row.lock == RowLock::Update {
            self.update_locks.add(row.key, self.count_row_locks(), self.writes.stamp());
        }
        self.row_locks.push(row);
    }

    /// Changes the isolation level, which may be done only before the first statement.
    pub fn set_isolation(&mut self, isolation: Isolation) {
        self.isolation = isolation;
        self.fixed = None;
    }

    /// Makes the transaction's ticket wait for every commit that has been ordered so far. It fails
    /// as [`Transaction::check_writable`] does.
    pub fn depend_on_all_commits(&mut self) -> Result<()> {
        let last = self.writer()?.last_commit();
        self.seen.add_commit(last);
        Ok(())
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
        for row in self.row_locks.drain(keep..).rev() {
            locks.unlock_row(owner, row);
        }
        self.update_locks.truncate(self.count_row_locks());
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        self.end();
    }
}
