//! A transaction's increments, which leave their rows open to other transactions' increments.
//!
//! An increment is not a buffered write, since the value that it will be added to is not known yet.
//! It is a reservation in the row's account (`escrow.rs`), which the transaction's own reads add to
//! whatever committed version they find. The commit *settles* it: under a short lock on the row, it
//! adds the amount to the newest value and makes an ordinary write of the sum. So the overlay, the
//! log and the replicas know nothing of increments.

use std::sync::Arc;

use ledgerline_log::Malformed;
use rustc_hash::{FxHashMap, FxHashSet};

use super::rows::{Newest, Source};
use super::{Isolation, Transaction};
use crate::commit::{CommitNumber, Handle, RowKey};
use crate::escrow::{self, Committed, Reservation, Reservations};
use crate::lock::HeldRow;
use crate::tree::Hint;
use crate::{
    Blob, Error, Increment, Incremented, Key, Result, RowFormat, RowLock, Snapshot, TreeId, Wait,
};

/// Bounds the memory of one transaction's increments. Beyond it, they lock their rows.
const MAX_BYTES: usize = 64 << 20;
/// What a row costs here and in its account, beyond its value, roughly.
const ROW_OVERHEAD: usize = 768;
/// The buffers are kept for the next transaction, unless they have grown beyond this many steps.
const MAX_IDLE_STEPS: usize = 32;

/// A request to increment one row.
pub struct Increments<'a> {
    pub tree: TreeId,
    pub key: &'a [u8],
    pub format: &'a Arc<dyn RowFormat>,
    /// The increments, at most one for each column.
    pub columns: &'a [Increment],
    /// What [`Transaction::read_to_increment`] gave, if the caller's decision or amounts rest on the
    /// row's other columns.
    pub basis: Option<&'a [u8]>,
}

/// The increments that a transaction has made and not undone.
#[derive(Default)]
pub(super) struct Pending {
    /// The rows, in the order of their first steps. The transaction is a member of each one's
    /// account.
    rows: Vec<Row>,
    /// Each row's position in `rows`, by its hash.
    by_hash: FxHashMap<u64, usize>,
    /// A set that includes the tree of every one of `rows`.
    trees: FxHashSet<TreeId>,
    /// The increments so far, in the order of their stamps.
    steps: Vec<Step>,
    /// The memory that the increments take. A rollback to a savepoint lowers it only if it undoes
    /// them all.
    pub bytes: usize,
}

struct Row {
    tree: TreeId,
    key: Key,
    hash: u64,
    format: Arc<dyn RowFormat>,
    /// The position of the row's newest step in [`Pending::steps`].
    last_step: usize,
    /// The value that the commit writes, once it has been settled.
    settled: Option<Blob>,
}

/// One statement's increments of one row.
struct Step {
    /// The step's stamp, which is from the same series as the stamps of buffered writes.
    stamp: u32,
    row: usize,
    /// The row's step before this one.
    previous: Option<usize>,
    /// What this step and the row's earlier steps have reserved together.
    reservations: Reservations,
}

/// A new membership of an account, which ends unless it comes to hold a reservation.
struct Joined {
    writer: Arc<Handle>,
    hash: Option<u64>,
}

impl Drop for Joined {
    fn drop(&mut self) {
        if let Some(hash) = self.hash {
            self.writer.escrow.leave(hash, &[], None);
        }
    }
}

impl Row {
    fn add(&self, mut value: Blob, reservations: &[Reservation]) -> Result<Blob> {
        for reservation in reservations {
            let sum = self.format.add(&value, reservation.total);
            value = sum.ok_or(Error::Corrupt(Malformed("row under an increment")))?;
        }
        Ok(value)
    }
}

impl Pending {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub fn has_any_in(&self, tree: TreeId) -> bool {
        self.trees.contains(&tree)
    }

    pub fn keys_in(&self, tree: TreeId) -> impl Iterator<Item = &[u8]> {
        self.rows.iter().filter(move |row| row.tree == tree).map(|row| &row.key[..])
    }

    /// Each row's tree and hash, and the stamp of its last increment.
    pub fn last_steps(&self) -> impl ExactSizeIterator<Item = (TreeId, u64, u32)> {
        self.rows.iter().map(|row| (row.tree, row.hash, self.steps[row.last_step].stamp))
    }

    /// Whether the row has an increment with this stamp or a later one.
    #[inline]
    pub fn has_since(&self, row: RowKey<'_>, stamp: u32) -> bool {
        !self.is_empty() && self.find(row).is_some_and(|it| self.steps[it.last_step].stamp >= stamp)
    }

    /// The stamp of the row's first increment with this stamp or a later one.
    #[inline]
    pub fn first_since(&self, row: RowKey<'_>, stamp: u32) -> Option<u32> {
        let newest = self.find(row).map(|it| it.last_step);
        let steps = std::iter::successors(newest, |&at| self.steps[at].previous);
        steps.map(|at| self.steps[at].stamp).take_while(|&it| it >= stamp).last()
    }

    fn find(&self, row: RowKey<'_>) -> Option<&Row> {
        let found = &self.rows[*self.by_hash.get(&row.hash)?];
        (found.tree == row.tree && found.key[..] == *row.key).then_some(found)
    }

    fn reservations(&self, step: Option<usize>) -> &[Reservation] {
        step.map_or(&[], |step| &self.steps[step].reservations)
    }

    fn push(&mut self, request: &Increments<'_>, hash: u64, stamp: u32, totals: Reservations) {
        let last_step = self.steps.len();
        let row = *self.by_hash.entry(hash).or_insert(self.rows.len());
        let previous =
            self.rows.get_mut(row).map(|it| std::mem::replace(&mut it.last_step, last_step));
        if previous.is_none() {
            let tree = request.tree;
            let key = request.key.into();
            let format = request.format.clone();
            self.trees.insert(tree);
            self.rows.push(Row { tree, key, hash, format, last_step, settled: None });
        }
        self.steps.push(Step { stamp, row, previous, reservations: totals });
        self.bytes += size_of::<Step>();
    }
}

impl Transaction {
    /// Like [`Transaction::get`], for the basis of an increment. SERIALIZABLE counts it as a read
    /// only after a rollback to a savepoint, which is also the only way to go on after an error. So the
    /// caller must use none of the row's numbers, and must get or lock the row before it succeeds with
    /// anything but [`Incremented::Reserved`].
    pub async fn read_to_increment(
        &mut self,
        snapshot: &Snapshot,
        tree: TreeId,
        key: &[u8],
    ) -> Result<Option<Blob>> {
        let row = RowKey::new(tree, key);
        if self.owns(tree) || self.writes.has(row, u32::MAX)? {
            return Ok(None);
        }
        if snapshot.fixed {
            Box::pin(self.check_tree_is_in(snapshot, tree)).await?;
        }
        self.note_guarded_row(row);
        self.read_committed(snapshot, row).await
    }

    /// Adds to some of a row's numbers, without shutting other increments out, if that is within
    /// their bounds whatever those do. Waits only for holders and seekers of stronger locks.
    pub async fn increment(
        &mut self,
        snapshot: &Snapshot,
        mut request: Increments<'_>,
    ) -> Result<Incremented> {
        // Leave to an ordinary lock the rows that cannot take another increment.
        let row = RowKey::new(request.tree, request.key);
        if !self.may_increment(snapshot, row, &**request.format)
            || self.writes.has(row, u32::MAX)?
        {
            return Ok(Incremented::NeedsLock);
        }
        let known = self.increments.find(row).map(|row| row.last_step);
        // The outcome rests on the earlier amounts, which may come from any earlier read (R2).
        if known.is_some() {
            self.recall_deferred_reads();
        }
        let Some(wanted) = escrow::extended(self.increments.reservations(known), request.columns)
        else {
            return Ok(Incremented::NeedsLock);
        };

        // Above READ COMMITTED, later reads show the snapshot's version with the increments. So that
        // must be within bounds too, and the rest of the row must not have changed since.
        let in_snapshot;
        if self.isolation != Isolation::ReadCommitted {
            if request.basis.is_none() {
                in_snapshot = self.read_to_increment(snapshot, row.tree, row.key).await?;
                request.basis = in_snapshot.as_deref();
            }
            let outcome = try_on_basis(&request, &wanted);
            if outcome != Incremented::Reserved {
                return Ok(outcome);
            }
        }

        // Lock the row against all but other increments, and reserve the amounts in its account.
        self.charge_for_rows(ROW_OVERHEAD)?;
        let held = self.row_locks.len();
        if !self.take_lock(row, RowLock::Increment, Wait::Block, Some(snapshot)).await? {
            return Ok(Incremented::NeedsLock);
        }
        let outcome = self.reserve(snapshot, row, &request, (known, wanted)).await?;
        // Two that kept this lock while they waited for a stronger one would be in deadlock.
        if outcome != Incremented::Reserved {
            self.unlock_rows(held);
        }
        Ok(outcome)
    }

    fn may_increment(&self, snapshot: &Snapshot, row: RowKey<'_>, format: &dyn RowFormat) -> bool {
        let fits_earlier_ones = match self.increments.find(row) {
            Some(known) => known.format.fingerprint() == format.fingerprint(),
            None => !self.increments.by_hash.contains_key(&row.hash),
        };
        fits_earlier_ones
            && self.increments.bytes < MAX_BYTES
            && !self.increments.has_since(row, snapshot.stamp)
            && !self.owns(row.tree)
    }

    /// Reserves the request's amounts in the row's account. The row must be locked for increments,
    /// and `known` is the transaction's last step on it.
    async fn reserve(
        &mut self,
        snapshot: &Snapshot,
        row: RowKey<'_>,
        request: &Increments<'_>,
        (known, wanted): (Option<usize>, Reservations),
    ) -> Result<Incremented> {
        // Join the account, and give it the row's committed value if it has none yet.
        let (writer, format) = (self.writer()?.clone(), &**request.format);
        if known.is_none() && !writer.escrow.join(row) {
            return Ok(Incremented::NeedsLock);
        }
        let mut joined = Joined { writer, hash: known.is_none().then_some(row.hash) };
        let escrow = &joined.writer.escrow;

        let Committed { value, source, .. } = match escrow.committed(row.hash) {
            Some(committed) => committed,
            None => match self.read_to_settle(row).await? {
                Some(read) => escrow.offer(row.hash, read),
                None => return Ok(Incremented::NeedsLock),
            },
        };
        // Another member may have read the row in a view that is newer than this transaction's.
        self.refresh()?;
        // The row must still be the one on which the caller based its request.
        let (value_bytes, is_as_expected) = (
            value.len(),
            request.basis.is_none_or(|basis| format.differ_only_in_numbers(basis, &value)),
        );
        let newest = Newest { value: Some(value), source };
        if !is_as_expected || self.was_replaced(Some(snapshot), row, &newest)? {
            return Ok(Incremented::NeedsLock);
        }

        // Try to reserve the amounts.
        let attempt = |own: &Pending| {
            escrow.reserve(row.hash, format, request.columns, (own.reservations(known), &wanted))
        };
        let (mut outcome, mut source) = attempt(&self.increments);
        // A commit is visible a moment before the account has it. Waiting for that one commit is far
        // cheaper than locking the row, which waits for every open increment.
        if outcome == Incremented::NeedsLock {
            let held = self.row_locks.len();
            Box::pin(self.lock_to_settle(row.tree, row.hash)).await?;
            (outcome, source) = attempt(&self.increments);
            self.unlock_rows(held);
        }
        // Note what the outcome depends on, and record the step if it succeeded.
        self.depend_on(row, source);
        if outcome == Incremented::Reserved {
            if !self.has_writes() {
                self.turnover = self.view.base.cache.turnover();
            }
            if joined.hash.take().is_some() {
                self.increments.bytes += ROW_OVERHEAD + value_bytes;
            }
            self.client.owner().written.add(row.hash);
            self.increments.push(request, row.hash, self.writes.take_stamp(), wanted);
        }
        Ok(outcome)
    }

    /// Adds to a committed version of a row the transaction's increments with stamps below `before`.
    /// A buffered write of the row needs none, since it was made from a value that had them.
    #[inline]
    pub(super) fn with_own_increments(
        &mut self,
        row: RowKey<'_>,
        value: Option<Blob>,
        before: u32,
    ) -> Result<Option<Blob>> {
        if self.increments.is_empty() {
            return Ok(value);
        }
        let Some(own) = self.increments.find(row) else { return Ok(value) };
        if self.writes.has(row, before)? {
            return Ok(value);
        }
        let steps = &self.increments.steps;
        let mut newest_first = std::iter::successors(Some(own.last_step), |&at| steps[at].previous);
        let visible =
            self.increments.reservations(newest_first.find(|&at| steps[at].stamp < before));
        let sum = value.map(|value| own.add(value, visible)).transpose();
        // An amount may have been computed from any earlier read (R2).
        self.recall_deferred_reads();
        sum
    }

    /// Turns the increments into buffered writes. Until the commit is ordered, it keeps other
    /// commits from settling the same rows, so each sum is made from the value that precedes it in
    /// the order.
    pub(super) async fn settle_increments(&mut self) -> Result<()> {
        let writer = self.writer()?.clone();
        // A holder of these locks waits only for others of them, so taking them in one order rules
        // deadlock out.
        let mut order: smallvec::SmallVec<[usize; 8]> = (0..self.increments.rows.len()).collect();
        order.sort_unstable_by_key(|&at| self.increments.rows[at].hash);
        for at in order {
            let Row { tree, ref key, hash, last_step, .. } = self.increments.rows[at];
            let key = key.clone();
            let row = RowKey { tree, key: &key, hash };
            if self.writes.has(row, u32::MAX)? {
                continue;
            }
            self.lock_to_settle(tree, hash).await?;
            let newest = writer.escrow.committed(hash).expect("a reservation was made in it");
            let reservations = self.increments.reservations(Some(last_step));
            let sum = self.increments.rows[at].add(newest.value, reservations)?;
            self.buffer(row, Some(&sum), newest.hint)?;
            self.record_sum(row, &sum).await?;
            self.increments.rows[at].settled = Some(sum);
        }
        Ok(())
    }

    /// Locks the rows that have increments in `tree`, which makes their sums final, and writes and records those.
    pub async fn record_increments_now(&mut self, tree: TreeId) -> Result<()> {
        let rows = self.increments.rows.iter().filter(|row| row.tree == tree);
        for key in rows.map(|row| row.key.clone()).collect::<Vec<_>>() {
            let row = RowKey::new(tree, &key);
            if !self.writes.has(row, u32::MAX)?
                && let Some(sum) =
                    self.lock_row(tree, &key, RowLock::NoKeyUpdate, Wait::Block).await?
            {
                self.put(tree, &key, &sum).await?;
                self.record_sum(row, &sum).await?;
            }
        }
        Ok(())
    }

    /// Records the sums in a tree now, so that they precede the changes to whichever tree takes its
    /// place. No other transaction can write to a tree that is being dropped, so they are final.
    pub(super) async fn record_increments_before_drop(&mut self, dropped: TreeId) -> Result<()> {
        if self.recording.description_of_increments(dropped).is_none() {
            return Ok(());
        }
        for at in 0..self.increments.rows.len() {
            let Row { tree, ref key, hash, .. } = self.increments.rows[at];
            let key = key.clone();
            let row = RowKey { tree, key: &key, hash };
            if tree == dropped && !self.writes.has(row, u32::MAX)? {
                let newest = self.writer()?.escrow.committed(hash).map(|it| it.value);
                let sum = self.with_own_increments(row, newest, u32::MAX)?;
                self.record_sum(row, &sum.expect("a reservation was made in it")).await?;
            }
        }
        Ok(())
    }

    /// Takes the lock under which a row's increments are settled. It is not the row's own, so no run
    /// of keys can stand for it.
    async fn lock_to_settle(&mut self, tree: TreeId, hash: u64) -> Result<()> {
        let lock = HeldRow { key: !hash ^ self.term(), lock: RowLock::Update };
        if self.has_run_long(1) {
            self.pause().await?;
        }
        let locks = &self.client.engine().locks;
        let owner = self.client.owner();
        let is_new = match locks.try_lock_row(owner, lock, Wait::Block) {
            Some(is_new) => is_new,
            None => Box::pin(locks.wait_for_row(owner, tree, lock, Wait::Block)).await?,
        };
        if is_new {
            self.hold_row(lock);
        }
        Ok(())
    }

    /// Leaves every account, before the locks go. `commit` is the transaction's number, if it has one.
    pub(super) fn end_increments(&mut self, commit: Option<CommitNumber>) {
        let Some(writer) = self.writer.as_ref().filter(|_| !self.increments.is_empty()) else {
            return;
        };
        let Pending { rows, by_hash, trees, steps, bytes } = &mut self.increments;
        for row in rows.drain(..).rev() {
            let settled = row.settled.zip(commit).map(|(value, commit)| Committed {
                value,
                source: Source::Commit(commit),
                hint: Hint::default(),
            });
            writer.escrow.leave(row.hash, &steps[row.last_step].reservations, settled);
        }
        by_hash.clear();
        trees.clear();
        steps.clear();
        *bytes = 0;
        if steps.capacity() > MAX_IDLE_STEPS {
            self.increments = Pending::default();
        }
    }

    /// Undoes the increments from `stamp` on, before their locks go.
    pub(super) fn undo_increments(&mut self, stamp: u32) {
        while let Some(step) = self.increments.steps.pop_if(|step| step.stamp >= stamp) {
            let escrow = &self.writer.as_ref().expect("it has made an increment").escrow;
            let row = &self.increments.rows[step.row];
            let tree = row.tree;
            let key = row.key.clone();
            let hash = row.hash;
            if let Some(previous) = step.previous {
                let kept = self.increments.reservations(step.previous);
                escrow.release(hash, &step.reservations, kept);
                self.increments.rows[step.row].last_step = previous;
            } else {
                escrow.leave(hash, &step.reservations, None);
                self.increments.rows.pop();
                self.increments.by_hash.remove(&hash);
            }
            // The client has learnt that the increment was possible, and nothing keeps that true now.
            self.note_read(RowKey { tree, key: &key, hash });
            self.note_read_beyond_snapshot(tree);
        }
        if self.increments.is_empty() && self.increments.bytes > 0 {
            self.increments = Pending::default();
        }
    }
}

/// Works out what the request would come to if its basis were the newest version, and nobody else
/// incremented it.
fn try_on_basis(request: &Increments<'_>, wanted: &[Reservation]) -> Incremented {
    for Increment { amount, bounds } in request.columns {
        let number = |basis| escrow::number_in(&**request.format, basis, amount.column);
        let Some(number) = request.basis.and_then(number) else { return Incremented::NeedsLock };
        if !bounds.contains(&(number + escrow::reservation_in(wanted, amount.column).total.units)) {
            return Incremented::OutOfBounds;
        }
    }
    Incremented::Reserved
}
