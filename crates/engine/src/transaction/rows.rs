//! Reading and writing single rows.

use std::borrow::Cow;

use ledgerline_log::page::Cell;
use ledgerline_log::{Lsn, PageId};

use super::trees::is_left_to_applier;
use super::{Isolation, Transaction};
use crate::cache::Base;
use crate::commit::{CommitNumber, Departure, RowKey, Writes};
use crate::escrow::Committed;
use crate::lock::{HeldRow, WEAKEST_RUN_LOCK};
use crate::spill::{Record, Spill};
use crate::tree::{External, Gap, HEADROOM, Hint, Need, lookup, lookup_locked, lookup_near};
use crate::{
    Blob, Columns, Error, KeyPrefetch, MAX_KEY_BYTES, MAX_VALUE_BYTES, Purpose, Result, RowLock,
    Snapshot, TreeId, Wait,
};

/// Bounds the writes that cannot spill, which are those to the catalog and of increments.
pub(super) const MAX_WRITE_BYTES: usize = 1 << 30;
/// The cache keeps the leaves of so many writes for the applier. A longer transaction would push other
/// clients' pages out, and lose its own before it commits all the same.
const MAX_HELD_LEAVES: usize = 1024;
/// Each rollback to a savepoint goes through the writes that are left, unless there are more than this.
const MAX_REFILTERED_WRITES: usize = 1024;
/// The leaves of so many writes are also retained, which keeps them even beyond the cache's bound.
const MAX_RETAINED_LEAVES: usize = 32;

/// The last key that was looked up for writing, and where it was.
#[derive(Default)]
pub(super) struct LastRead {
    tree: Option<TreeId>,
    key: crate::Key,
    hint: Hint,
    /// If the last two look-ups led to one leaf, the batch as of which the second was made. The next
    /// key is then looked for in that leaf first.
    same_leaf_as_of: Option<Lsn>,
    /// The leaf of the last blind write, and what the writes to it in a row have asked of it.
    blind_run: (Option<PageId>, Demand),
    /// Where a load last inserted.
    pub gap: Option<Box<Gap>>,
}

/// What some writes ask of a leaf's summary.
#[derive(Clone, Copy, Default)]
pub(super) struct Demand {
    bytes: usize,
    removals: usize,
}

impl Demand {
    pub fn add(&mut self, key: &[u8], value: Option<&[u8]>) {
        match value {
            Some(value) if External::is_needed(key, value) => {
                self.bytes += ledgerline_log::PAGE_SIZE
            }
            Some(value) => self.bytes += Cell::new(key, value).size(),
            None => self.removals += 1,
        }
    }

    pub fn is_met_by(self, blind: Hint) -> bool {
        blind.allows(if self.bytes > 0 { self.bytes + HEADROOM } else { 0 }, self.removals)
    }
}

impl LastRead {
    /// Whether the key's leaf must be read before this write, since it may need a split. The wait is
    /// then the transaction's and not the applier's.
    #[inline]
    fn lacks_room(&mut self, key: &[u8], value: Option<&[u8]>) -> bool {
        if !self.hint.is_blind() {
            return false;
        }
        if self.blind_run.0 != self.hint.leaf() {
            self.blind_run = (self.hint.leaf(), Demand::default());
        }
        self.blind_run.1.add(key, value);
        !self.blind_run.1.is_met_by(self.hint)
    }

    #[inline]
    pub fn hint(&self) -> Hint {
        self.hint
    }

    /// Whether the last two look-ups led to one leaf of this tree.
    #[inline]
    pub fn is_dwelling_in(&self, tree: TreeId) -> bool {
        self.same_leaf_as_of.is_some() && self.tree == Some(tree)
    }

    /// Returns the hint to give [`lookup_near`], if that shortcut is worth trying.
    #[inline]
    pub fn near(&self, tree: TreeId, base: &Base) -> Option<Hint> {
        (self.same_leaf_as_of == Some(base.lsn()) && self.tree == Some(tree)).then_some(self.hint)
    }

    #[inline]
    pub fn set_from_pages(&mut self, row: RowKey<'_>, hint: Hint, base: &Base) {
        let is_same_leaf = hint.leaf() == self.hint.leaf();
        self.set(row, hint);
        self.same_leaf_as_of = is_same_leaf.then(|| base.lsn());
    }

    #[inline]
    fn set(&mut self, row: RowKey<'_>, hint: Hint) {
        self.tree = Some(row.tree);
        self.hint = hint;
        self.same_leaf_as_of = None;
        self.key.clear();
        self.key.extend_from_slice(row.key);
    }
}

/// A key's newest value, and where that came from.
pub(super) struct Newest {
    pub value: Option<Blob>,
    pub source: Source,
}

/// Where a row's value was found: in the transaction's own writes, in a commit of the overlay, or
/// in pages as of some batch.
#[derive(Clone, Copy)]
pub(crate) enum Source {
    Own,
    Commit(CommitNumber),
    Pages(ledgerline_log::Lsn),
}

#[inline]
pub(super) fn to_blob(value: Cow<'_, [u8]>) -> Blob {
    Blob::from_slice(&value)
}

/// Lists the leaves that a transaction retains for these writes, once the cache has begun to evict.
#[inline]
pub(super) fn retained_leaves(writes: &Writes) -> impl Iterator<Item = PageId> {
    writes.all().iter().take(MAX_RETAINED_LEAVES).filter_map(|write| write.hint.searched_leaf())
}

impl Transaction {
    /// Starts on keys that will probably be wanted soon, all at once. It waits for nothing, and
    /// changes no answer.
    pub fn prefetch_keys(&mut self, mut key_prefetch: Box<KeyPrefetch>) {
        if self.refresh().is_err() {
            return;
        }
        self.send_for(&mut key_prefetch, false);
        let Some(writer) = &self.writer else { return };
        for (tree, key) in key_prefetch.keys() {
            let hash = RowKey::new(tree, key).hash;
            self.client.engine().locks.prefetch_row(hash ^ writer.term);
            self.view.chunks.iter().for_each(|chunk| chunk.prefetch(hash));
        }
        self.key_prefetch = Some(key_prefetch);
    }

    /// Reads a row as `snapshot` sees it, with the transaction's own earlier writes. It takes no
    /// lock.
    pub fn get(
        &mut self,
        snapshot: &Snapshot,
        tree: TreeId,
        key: &[u8],
    ) -> impl Future<Output = Result<Option<Blob>>> {
        self.get_columns(snapshot, tree, key, Columns::ALL)
    }

    /// Does what [`Transaction::get`] does, for a caller that will use only `columns` of the value.
    /// No reply then waits for a commit that changed only others (R2).
    pub async fn get_columns(
        &mut self,
        snapshot: &Snapshot,
        tree: TreeId,
        key: &[u8],
        columns: Columns,
    ) -> Result<Option<Blob>> {
        if self.has_run_long(1) {
            self.pause().await?;
        }
        let row = RowKey::new(tree, key);
        self.check_not_newer(snapshot, tree)?;
        if let Some(write) = self.writes.find(row, snapshot.stamp)? {
            let value = write.value.map(to_blob);
            self.depend_on_columns(row, columns, Source::Own);
            return Ok(value);
        }
        if self.owns(tree) {
            self.refresh()?;
            return self.read_committed(&self.newest(0), row).await;
        }
        if snapshot.fixed {
            Box::pin(self.check_tree_is_in(snapshot, tree)).await?;
            self.note_read(row);
        } else {
            self.note_guarded_row(row);
        }
        let committed = self.read_committed_columns(snapshot, row, columns).await?;
        self.with_own_increments(row, committed, snapshot.stamp)
    }

    /// Locks a row and returns its newest value, own writes included. If there is no such row, it
    /// returns `None` and keeps no lock. Above READ COMMITTED, it fails if the row was written
    /// since the snapshot, even if that created it. An UPDATE by primary key needs no `get` first.
    pub fn lock_row(
        &mut self,
        tree: TreeId,
        key: &[u8],
        mode: RowLock,
        wait: Wait,
    ) -> impl Future<Output = Result<Option<Blob>>> {
        self.lock_row_of(None, tree, key, mode, wait)
    }

    /// Locks the row that `snapshot` has at `key`, and returns its newest value as
    /// [`Transaction::lock_row`] does. A row that left its key after `snapshot` counts as gone,
    /// even if another has that key now, and a row that `snapshot` lacks is not waited for.
    pub async fn lock_row_of(
        &mut self,
        snapshot: Option<&Snapshot>,
        tree: TreeId,
        key: &[u8],
        mode: RowLock,
        wait: Wait,
    ) -> Result<Option<Blob>> {
        if self.is_spill_due {
            Box::pin(self.spill_to_disk()).await?;
        }
        // Above READ COMMITTED, fix the transaction's snapshot and check that it can show this row.
        if self.isolation != Isolation::ReadCommitted && self.fixed.is_none() {
            self.statement()?;
        }
        if let Some(fixed) = &self.fixed {
            self.check_not_newer(snapshot.unwrap_or(&fixed.snapshot), tree)?;
        }
        let row = RowKey::new(tree, key);
        let held = self.row_locks.len();
        let stamp = self.writes.stamp();
        // Take the lock, as part of a run if possible. Without a snapshot the caller may be
        // following a row, and may want to free this lock alone.
        let in_run =
            mode >= WEAKEST_RUN_LOCK && snapshot.is_some() && self.lock_in_run(row, mode).await?;
        if in_run {
            self.hold_in_run(row, mode);
            self.charge_for_rows(0)?;
        } else if !self.take_lock(row, mode, wait, snapshot).await? {
            return Ok(None);
        }
        // Read the newest version under the lock, and note what the reply now depends on (R2).
        let newest = self.read_newest(row, Need::Value).await?;
        match newest.source {
            // This lock lets others write, so a page that is ahead of the view may have their value.
            Source::Pages(lsn) if mode == RowLock::KeyShare && lsn > self.view.base.lsn() => {
                self.seen.add_lsn(lsn);
            }
            source => self.depend_on(row, source),
        }
        let is_unwritten =
            !matches!(newest.source, Source::Own) && !self.increments.has_since(row, 0);
        // Check that version against the snapshot, as the row may have been changed or replaced.
        let value = match self.fixed.is_some() && !tree.is_built_in() && !self.owns(tree) {
            true => Box::pin(self.check_unchanged(row, mode, newest, snapshot)).await?,
            false if self.was_replaced(snapshot, row, &newest)? => None,
            false => newest.value,
        };
        // A row that is not there keeps no lock.
        if value.is_none() {
            self.unlock_rows(held);
            if in_run {
                self.truncate_runs(stamp);
            }
        } else if is_unwritten {
            self.client.owner().written.except(row.hash);
        }
        self.with_own_increments(row, value, u32::MAX)
    }

    /// Returns the newest value of a row that is locked with `KeyShare`. Above READ COMMITTED, that
    /// lock gives the snapshot's value, and only the caller can tell whether the two have the same
    /// unique keys.
    pub async fn newest_of_locked(&mut self, tree: TreeId, key: &[u8]) -> Result<Option<Blob>> {
        Ok(self.read_newest(RowKey::new(tree, key), Need::Value).await?.value)
    }

    /// Whether this transaction wrote the key after `snapshot` was taken.
    #[inline]
    pub fn wrote_since(&self, snapshot: &Snapshot, tree: TreeId, key: &[u8]) -> Result<bool> {
        if self.writes.stamp() <= snapshot.stamp {
            return Ok(false);
        }
        let row = RowKey::new(tree, key);
        Ok(self.writes.stamp_of(row, u32::MAX)?.is_some_and(|stamp| stamp >= snapshot.stamp)
            || self.increments.has_since(row, snapshot.stamp))
    }

    /// The stamp of the first such write or increment.
    #[inline]
    pub fn first_write_since(
        &self,
        snapshot: &Snapshot,
        tree: TreeId,
        key: &[u8],
    ) -> Result<Option<u32>> {
        if self.writes.stamp() <= snapshot.stamp {
            return Ok(None);
        }
        let row = RowKey::new(tree, key);
        // A row that has a buffered write takes no more increments.
        match self.increments.first_since(row, snapshot.stamp) {
            None => self.writes.first_stamp(row, snapshot.stamp),
            first => Ok(first),
        }
    }

    /// The stamp that its next write or increment will have. Stamps only rise.
    #[inline]
    pub fn next_stamp(&self) -> u32 {
        self.writes.stamp()
    }

    /// Inserts a row and returns `None`. If the key is taken, it returns the value that is there,
    /// and keeps no new lock on it. It waits for other writers of the key, and not for those that have
    /// merely locked its row. Above READ COMMITTED, it fails if the snapshot has a row there that has
    /// been deleted since.
    pub fn insert(
        &mut self,
        tree: TreeId,
        key: &[u8],
        value: &[u8],
    ) -> impl Future<Output = Result<Option<Blob>>> {
        self.insert_with(tree, key, value, Wait::Block)
    }

    /// Does what [`Transaction::insert`] does, for a caller that may not want to wait.
    pub async fn insert_with(
        &mut self,
        tree: TreeId,
        key: &[u8],
        value: &[u8],
        wait: Wait,
    ) -> Result<Option<Blob>> {
        if self.is_spill_due {
            Box::pin(self.spill_to_disk()).await?;
        }
        let row = RowKey::new(tree, key);
        let held = self.row_locks.len();
        let in_run = self.lock_in_run(row, RowLock::NoKeyUpdate).await?;
        if !in_run && !self.lock_at_once(row, RowLock::NoKeyUpdate, Wait::Block).await? {
            if self.is_merely_locked(tree, key)
                && let Some(duplicate) = Box::pin(self.find_duplicate(tree, key)).await?
            {
                return Ok(Some(duplicate));
            }
            Box::pin(self.lock_key(tree, key, wait)).await?;
        }
        let newest = self.read_newest_for(row, Need::Value, Some(value)).await?;
        self.depend_on(row, newest.source);
        if newest.value.is_some() {
            self.unlock_rows(held);
            if in_run {
                self.truncate_runs(self.writes.stamp());
            }
            self.note_duplicate(row, newest.source)?;
            return self.with_own_increments(row, newest.value, u32::MAX);
        }
        if self.fixed.is_some() {
            Box::pin(self.check_free_in_snapshot(row, newest.source)).await?;
        }
        if self.last_read.lacks_room(key, Some(value)) {
            Box::pin(self.read_newest(row, Need::Leaf)).await?;
        }
        self.buffer(row, Some(value), self.last_read.hint)?;
        Ok(None)
    }

    /// Takes the lock that an insert of this key will need, whether or not a row has the key. Even
    /// with [`Wait::No`] it passes no retry's reservation.
    pub async fn lock_key(&mut self, tree: TreeId, key: &[u8], wait: Wait) -> Result<()> {
        let (row, lock) = (RowKey::new(tree, key), RowLock::NoKeyUpdate);
        let is_locked = match wait {
            Wait::Block => self.take_lock(row, lock, Wait::Block, None).await?,
            Wait::No => self.lock_at_once(row, lock, Wait::Block).await?,
        };
        if is_locked { Ok(()) } else { Err(Error::LockNotAvailable) }
    }

    /// Whether other transactions have locked the row, and none, this one included, has written it.
    /// It errs only towards false.
    pub fn is_merely_locked(&self, tree: TreeId, key: &[u8]) -> bool {
        let row = RowKey::new(tree, key);
        self.may_be_written_by_holder(row) == Some(false)
            && self.writes.has(row, u32::MAX) == Ok(false)
    }

    fn may_be_written_by_holder(&self, row: RowKey<'_>) -> Option<bool> {
        let (locks, space) = (&self.client.engine().locks, (self.term(), row.tree));
        locks.may_be_written(self.client.owner(), space, row.key, row.hash)
    }

    /// Waits for any transaction that has an open write of the row, and now and then for one that has
    /// merely locked it. It keeps no lock. False if it is certain that there was none to wait for.
    pub async fn wait_for_writer(&mut self, tree: TreeId, key: &[u8]) -> Result<bool> {
        let (row, held) = (RowKey::new(tree, key), self.row_locks.len());
        if !self.has_writer_to_wait_for(tree, key) {
            return Ok(false);
        }
        self.take_lock(row, RowLock::Share, Wait::Block, None).await?;
        self.unlock_rows(held);
        Ok(true)
    }

    /// Whether [`Transaction::wait_for_writer`] would ask for the row's lock.
    pub fn has_writer_to_wait_for(&self, tree: TreeId, key: &[u8]) -> bool {
        let row = RowKey::new(tree, key);
        // Two that increment one row would wait for each other.
        self.may_be_written_by_holder(row) == Some(true) && !self.increments.has_since(row, 0)
    }

    /// Lets others pass the locks of rows whose writes a rollback to a savepoint has undone.
    pub(super) fn forget_undone_writes(&self) {
        let (writes, increments) = (self.writes.all(), self.increments.last_steps());
        let spill = self.writes.spilled();
        if writes.len() + increments.len() + spill.map_or(0, Spill::records) > MAX_REFILTERED_WRITES
        {
            return;
        }
        let mut written: Vec<_> = increments.map(|(_, hash, _)| hash).collect();
        written.extend(writes.iter().map(|write| write.hash));
        let add = |record: Record<'_>| written.push(RowKey::new(record.tree, record.key).hash);
        if spill.is_none_or(|spill| spill.for_each(add).is_ok()) {
            self.client.owner().written.retain(written.into_iter());
        }
    }

    /// The value that [`Transaction::insert`] would find in its way, if no other has an open write there.
    /// It takes no lock, so it reads as a new snapshot does. `None` does not say that the key is free.
    pub async fn find_duplicate(&mut self, tree: TreeId, key: &[u8]) -> Result<Option<Blob>> {
        self.writer()?;
        let (row, latest) = (RowKey::new(tree, key), self.latest()?);
        let (value, source) = if let Some(write) = self.writes.find(row, u32::MAX)? {
            (write.value.map(to_blob), Source::Own)
        } else if let Some(written) = latest.overlay().find(row)? {
            (written.value.map(to_blob), Source::Commit(written.commit))
        } else {
            let found = lookup(&latest.view.base, tree, key, true).await?;
            (found.value, Source::Pages(found.lsn.max(self.relinked(tree))))
        };
        if value.is_none() {
            return Ok(None);
        }
        self.depend_on(row, source);
        self.note_duplicate(row, source)?;
        self.with_own_increments(row, value, u32::MAX)
    }

    /// Writes a row, whether or not its key has one already. It first locks the row in
    /// `NoKeyUpdate` mode, which costs nothing just after `lock_row` has taken that lock.
    pub fn put(
        &mut self,
        tree: TreeId,
        key: &[u8],
        value: &[u8],
    ) -> impl Future<Output = Result<()>> {
        self.update(tree, key, value, Columns::ALL)
    }

    /// Does what [`Transaction::put`] does, for a row that the caller has locked and read whole.
    /// Outside `assigned`, the value must be a copy of what was read, and not merely turn out equal.
    pub async fn update(
        &mut self,
        tree: TreeId,
        key: &[u8],
        value: &[u8],
        assigned: Columns,
    ) -> Result<()> {
        if self.is_spill_due {
            Box::pin(self.spill_to_disk()).await?;
        }
        let row = RowKey::new(tree, key);
        self.take_lock(row, RowLock::NoKeyUpdate, Wait::Block, None).await?;
        // The value that was read had the transaction's own increments in it.
        let is_whole = assigned == Columns::ALL || self.increments.has_since(row, 0);
        let changed =
            if is_whole { Columns::ALL } else { assigned.union(self.writes.changed_in(row)) };
        self.write(row, Some(value)).await?;
        self.writes.narrow_newest(changed);
        Ok(())
    }

    /// Deletes a row, after locking it in `Update` mode.
    pub fn delete(&mut self, tree: TreeId, key: &[u8]) -> impl Future<Output = Result<()>> {
        self.vacate(tree, key, None)
    }

    /// Gives a row another key, to which [`Transaction::follow_and_lock`] will follow it. If that key
    /// is taken, returns what is there, and the caller must roll back.
    pub async fn move_row(
        &mut self,
        tree: TreeId,
        from: &[u8],
        to: &[u8],
        value: &[u8],
    ) -> Result<Option<Blob>> {
        self.vacate(tree, from, Some(to)).await?;
        self.insert(tree, to, value).await
    }

    /// Deletes a row that goes on in another tree. Nobody can follow it there, so a transaction that
    /// tries gets [`Error::ConcurrentUpdate`], and does not take the row for deleted.
    pub async fn move_row_out(&mut self, tree: TreeId, key: &[u8]) -> Result<()> {
        self.vacate(tree, key, Some(&[])).await
    }

    /// Deletes the row at `key`, and records for other transactions that it is gone or has moved
    /// `to` another key.
    async fn vacate(&mut self, tree: TreeId, key: &[u8], to: Option<&[u8]>) -> Result<()> {
        if self.is_spill_due {
            Box::pin(self.spill_to_disk()).await?;
        }
        let row = RowKey::new(tree, key);
        self.take_lock(row, RowLock::Update, Wait::Block, None).await?;
        let stamp = self.writes.stamp();
        self.write(row, None).await?;
        self.note_departure(stamp, row, to);
        Ok(())
    }

    #[inline]
    pub(super) fn note_departure(&mut self, stamp: u32, row: RowKey<'_>, to: Option<&[u8]>) {
        let departure = Departure::new(row, to);
        if !self.owns(row.tree) && departure.adds_to(&self.departed) {
            self.departed.push((stamp, departure));
        }
    }

    /// Puts or deletes a key that some other lock guards, such as an entry of a non-unique index.
    pub async fn write_unlocked(
        &mut self,
        tree: TreeId,
        key: &[u8],
        value: Option<&[u8]>,
    ) -> Result<()> {
        self.writer()?;
        if self.is_spill_due {
            Box::pin(self.spill_to_disk()).await?;
        }
        if self.has_run_long(1) {
            self.pause().await?;
        }
        let row = RowKey::new(tree, key);
        let hint = self.hint_for(row, value).await?;
        self.buffer(row, value, hint.unchecked())
    }

    /// Reads a row's committed value in `snapshot`, from the overlay or else from the pages.
    #[inline]
    pub(super) fn read_committed(
        &mut self,
        snapshot: &Snapshot,
        row: RowKey<'_>,
    ) -> impl Future<Output = Result<Option<Blob>>> {
        self.read_committed_columns(snapshot, row, Columns::ALL)
    }

    #[inline]
    async fn read_committed_columns(
        &mut self,
        snapshot: &Snapshot,
        row: RowKey<'_>,
        columns: Columns,
    ) -> Result<Option<Blob>> {
        if let Some(written) = snapshot.overlay().find(row)? {
            self.depend_on_columns(row, columns, Source::Commit(written.commit));
            return Ok(written.value.map(to_blob));
        }
        let found = self.cold_keys.look_up(&snapshot.view, row).await?;
        self.depend_on_columns(row, columns, Source::Pages(found.lsn));
        Ok(found.value)
    }

    /// Locks a row. It returns false, and takes no lock, if it would have to wait for a row that is
    /// not in `snapshot`.
    #[inline]
    pub(super) async fn take_lock(
        &mut self,
        row: RowKey<'_>,
        lock: RowLock,
        wait: Wait,
        snapshot: Option<&Snapshot>,
    ) -> Result<bool> {
        if self.lock_at_once(row, lock, wait).await? {
            return Ok(true);
        }
        let wanted = HeldRow { key: row.hash ^ self.term(), lock };
        Box::pin(self.wait_for_lock(row, wanted, wait, snapshot)).await
    }

    /// Locks a row, unless that takes a place in a queue.
    #[inline]
    async fn lock_at_once(&mut self, row: RowKey<'_>, lock: RowLock, wait: Wait) -> Result<bool> {
        // Locks belong to one term, so that a deposed writer's idle transactions block nobody.
        let wanted = HeldRow { key: row.hash ^ self.writer()?.term, lock };
        if self
            .row_locks
            .last()
            .is_some_and(|last| last.key == wanted.key && last.lock.covers(lock))
        {
            return Ok(true);
        }
        if self.newest_in_run.is_some_and(|(hash, held)| hash == row.hash && held.covers(lock)) {
            return Ok(true);
        }
        if self.has_run_long(1) {
            self.pause().await?;
        }
        self.charge_for_rows(0)?;
        self.view.chunks.iter().for_each(|chunk| chunk.prefetch(row.hash));
        if !self.owns(row.tree) {
            match self.client.engine().locks.try_lock_row(self.client.owner(), wanted, wait) {
                Some(true) if self.keep_granted(row, wanted, wait)? => {}
                Some(false) => {}
                Some(true) | None => return self.holds_outside_table(row, wanted),
            }
        }
        Ok(true)
    }

    /// Whether it has the lock in a run or on disk. Another owner may have the table's entry for a
    /// moment, until it finds the key there.
    fn holds_outside_table(&self, row: RowKey<'_>, wanted: HeldRow) -> Result<bool> {
        let (locks, owner) = (&self.client.engine().locks, self.client.owner());
        if locks.holds_in_run(owner, (self.term(), row.tree), row.key, wanted.lock) {
            return Ok(true);
        }
        self.spilling.as_ref().map_or(Ok(false), |it| it.locks.covers(row.tree, row.key, wanted))
    }

    /// Does the slow part of `take_lock`, for a lock that could not be had at once.
    async fn wait_for_lock(
        &mut self,
        row: RowKey<'_>,
        wanted: HeldRow,
        wait: Wait,
        snapshot: Option<&Snapshot>,
    ) -> Result<bool> {
        // A row that many wait for is in the overlay, so this seldom reads a page.
        if let Some(snapshot) = snapshot
            && !self.writes.has(row, u32::MAX)?
            && self.view.newest_write(row)?.is_none_or(|newest| newest.value.is_none())
            && self.read_committed(snapshot, row).await?.is_none()
        {
            self.note_read(row);
            return Ok(false);
        }
        loop {
            let locks = &self.client.engine().locks;
            let owner = self.client.owner();
            if !locks.wait_for_row(owner, row.tree, wanted, wait).await?
                || self.keep_granted(row, wanted, wait)?
            {
                return Ok(true);
            }
            if wait == Wait::No {
                return Err(Error::LockNotAvailable);
            }
        }
    }

    /// Takes note of a lock that the table has just granted. Returns false if it was taken back,
    /// because another transaction holds the key in a run or on disk.
    #[inline]
    fn keep_granted(&mut self, row: RowKey<'_>, granted: HeldRow, wait: Wait) -> Result<bool> {
        let locks = &self.client.engine().locks;
        let owner = self.client.owner();
        let is_kept = locks.confirm_row(owner, (self.term(), row.tree), row.key, granted, wait)?;
        if is_kept {
            self.hold_row(granted);
            self.locked_trees.add(row.tree);
        }
        Ok(is_kept)
    }

    /// Finds a key's newest version, whatever the snapshot, and leaves the key's place in
    /// `last_read`. The value that it returns means nothing unless `need` is `Need::Value`.
    #[inline]
    pub(super) fn read_newest(
        &mut self,
        row: RowKey<'_>,
        need: Need,
    ) -> impl Future<Output = Result<Newest>> {
        self.read_newest_for(row, need, None)
    }

    /// Does the work of `read_newest`. An insert passes the value that the key will get as
    /// `inserted`, so that storage can be probed for the key in place of reading its leaf (R14).
    #[inline]
    async fn read_newest_for(
        &mut self,
        row: RowKey<'_>,
        need: Need,
        inserted: Option<&[u8]>,
    ) -> Result<Newest> {
        let whole = need == Need::Value;
        // The transaction's own write is newer than any commit.
        if let Some(write) = self.writes.find(row, u32::MAX)? {
            self.last_read.set(row, write.hint);
            let value = write.value.filter(|_| whole).map(to_blob);
            return Ok(Newest { value, source: Source::Own });
        }
        // Next come the commits in the overlay of the newest view.
        self.refresh()?;
        if let Some(written) = self.view.newest_write(row)? {
            self.last_read.set(row, Hint::default());
            let value = written.value.filter(|_| whole).map(to_blob);
            return Ok(Newest { value, source: Source::Commit(written.commit) });
        }
        // Otherwise the pages have the answer. Try the shortcuts that never wait, and then a full
        // descent, which may read from storage.
        let (base, relinked) = (&self.view.base, self.relinked(row.tree));
        let at_hand = (self.last_read.near(row.tree, base))
            .and_then(|earlier| lookup_near(earlier, base, row.key))
            .or_else(|| {
                self.key_prefetch.as_ref()?.resume(need, (base, relinked), row.tree, row.key)
            })
            .or_else(|| lookup_locked(need, base, row.tree, row.key));
        let found = match at_hand {
            Some(found) => found,
            None => {
                if self.may_read_ahead() {
                    Box::pin(self.read_ahead_of(row)).await?;
                }
                let (view, cold_keys) = (&self.view, &mut self.cold_keys);
                match whole {
                    true => Box::pin(cold_keys.probe_or_read(view, row, inserted)).await?,
                    false => Box::pin(cold_keys.read(&view.base, row, Purpose::Read, need)).await?,
                }
            }
        };
        self.last_read.set_from_pages(row, found.hint, &self.view.base);
        Ok(Newest { value: found.value, source: Source::Pages(found.lsn.max(relinked)) })
    }

    /// Reads the newest version of a row that is locked for increments, and that has no buffered
    /// write.
    pub(super) async fn read_to_settle(&mut self, row: RowKey<'_>) -> Result<Option<Committed>> {
        let Newest { value, source } = self.read_newest(row, Need::Value).await?;
        Ok(value.map(|value| Committed { value, source, hint: self.last_read.hint }))
    }

    #[inline]
    async fn write(&mut self, row: RowKey<'_>, value: Option<&[u8]>) -> Result<()> {
        let hint = self.hint_for(row, value).await?;
        self.buffer(row, value, hint)
    }

    /// Finds the hint that tells the applier where a write goes. What is read here goes no further,
    /// so no reply need wait for it.
    #[inline]
    async fn hint_for(&mut self, row: RowKey<'_>, value: Option<&[u8]>) -> Result<Hint> {
        // The applier will never see this row.
        if self.writes.spilled().is_some() && !is_left_to_applier(self.trees.as_deref(), row.tree) {
            return Ok(Hint::default());
        }
        if self.last_read.tree != Some(row.tree) || self.last_read.key[..] != *row.key {
            self.read_newest(row, Need::Hint).await?;
        }
        if self.last_read.lacks_room(row.key, value) {
            Box::pin(self.read_newest(row, Need::Leaf)).await?;
        }
        Ok(self.last_read.hint)
    }

    /// Adds a write, or a delete if `value` is `None`, to the transaction's buffer. No page changes
    /// until the commit is applied. The caller must hold whatever lock guards the key.
    #[inline]
    pub(super) fn buffer(
        &mut self,
        row: RowKey<'_>,
        value: Option<&[u8]>,
        hint: Hint,
    ) -> Result<()> {
        // Check the limits on size, and charge the client for the memory.
        let value_bytes = value.map_or(0, <[u8]>::len);
        let limits = [
            ("the size of a key", row.key.len(), MAX_KEY_BYTES),
            ("the size of a row", value_bytes, MAX_VALUE_BYTES),
            ("the size of this transaction", self.writes.memory() + value_bytes, MAX_WRITE_BYTES),
            ("the size of this transaction", self.writes.stamp() as usize, u32::MAX as usize - 2),
        ];
        if let Some((what, _, limit)) = limits.into_iter().find(|(_, size, limit)| size > limit) {
            return Err(Error::TooLarge { what, limit });
        }
        self.charge_for_rows(row.key.len() + value_bytes)?;
        // If the cache has begun to evict, ask it to keep the leaf, which the applier will need.
        if !self.has_writes() {
            self.turnover = self.view.base.cache.turnover();
        }
        let holds = self.turnover > 0 && self.writes.all().len() < MAX_HELD_LEAVES;
        if let Some(leaf) = hint.searched_leaf().filter(|_| holds) {
            self.view.base.cache.hold(leaf);
            if self.writes.all().len() < MAX_RETAINED_LEAVES {
                self.view.base.cache.retain(leaf);
            }
        }
        if let Some(trees) = &mut self.trees {
            trees.count_write(row.tree, row.key.len() + value_bytes);
        }
        // Reuse the buffers of an earlier commit, if there are any to spare.
        if !self.writes.has_buffers()
            && let Some(spare) = self.writer.as_ref().and_then(|writer| writer.spares.take())
        {
            self.writes.use_buffers(spare.buffers);
            self.spare_commit = Some(spare.commit);
        }
        self.client.owner().written.add(row.hash);
        self.writes.push(row, value, hint);
        Ok(())
    }
}
