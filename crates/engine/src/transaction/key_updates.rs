//! Telling which of a transaction's writes are key updates, and whether a row has had one since a
//! snapshot. `commit/key_updates.rs` says what they are, and keeps the notes.

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::{ROWS_BETWEEN_YIELDS, Transaction};
use crate::commit::{Fate, KeyUpdated, RowKey};
use crate::spill::Merged;
use crate::{Error, Followed, Result, RowLock, Snapshot, TreeId, Wait};

/// A transaction's `Update` locks, whether they are in memory or on disk. Each list has the oldest
/// first. It takes one more than can be noted, and then no later ones.
#[derive(Default)]
pub(super) struct UpdateLocks {
    listed: SmallVec<[UpdateLock; 2]>,
    /// The rows' hashes, each with the stamp that its run has for it.
    in_runs: Vec<(u64, u32)>,
}

struct UpdateLock {
    /// The lock's key in the table.
    key: u64,
    /// How many row locks the transaction had before it.
    position: u32,
    /// The row's writes from this stamp on are key updates.
    stamp: u32,
}

impl UpdateLocks {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.listed.is_empty() && self.in_runs.is_empty()
    }

    fn are_too_many(&self) -> bool {
        self.listed.len() + self.in_runs.len() > KeyUpdated::MAX_ROWS
    }

    pub fn add(&mut self, key: u64, position: usize, stamp: u32) {
        if self.listed.len() <= KeyUpdated::MAX_ROWS {
            self.listed.push(UpdateLock { key, position: position as u32, stamp });
        }
    }

    #[inline]
    pub fn add_in_run(&mut self, hash: u64, stamp: u32) {
        if self.in_runs.len() <= KeyUpdated::MAX_ROWS {
            self.in_runs.push((hash, stamp));
        }
    }

    /// What the list of those in runs takes. The others are charged for with their locks.
    pub fn run_bytes(&self) -> usize {
        size_of_val(&self.in_runs[..])
    }

    /// Forgets those that runs took from `stamp` on.
    #[inline]
    pub fn truncate_runs(&mut self, stamp: u32) {
        self.in_runs.truncate(self.in_runs.partition_point(|&(_, locked)| locked < stamp));
    }

    /// Keeps those among the transaction's first `row_locks`.
    #[inline]
    pub fn truncate(&mut self, row_locks: usize) {
        while self.listed.last().is_some_and(|last| last.position as usize >= row_locks) {
            self.listed.pop();
        }
    }
}

impl Transaction {
    /// For the row that `snapshot` has at `key`. `None` if that has been forgotten. Until the row is
    /// locked, one that is committing may be missed.
    pub fn has_key_update_since(
        &self,
        snapshot: &Snapshot,
        tree: TreeId,
        key: &[u8],
    ) -> Result<Option<bool>> {
        let (writer, row) = (self.writer()?, RowKey::new(tree, key));
        let since = snapshot.overlay().last_commit();
        let has_left_and_returned = writer.departures.may_have_any_after(since, tree)
            && matches!(writer.departures.fate_after(since, row), Fate::Moved { .. });
        Ok(if has_left_and_returned {
            Some(true)
        } else {
            writer.key_updates.has_any_after(since, row)
        })
    }

    /// Locks a row for `FOR KEY SHARE` at READ COMMITTED. After a key update the newest version counts,
    /// so this first waits for whoever may be writing a newer one. It holds no lock on the row
    /// meanwhile, since that writer may go on to delete it.
    pub async fn follow_and_share_key(
        &mut self,
        snapshot: &Snapshot,
        tree: TreeId,
        key: &mut Vec<u8>,
        wait: Wait,
    ) -> Result<Followed> {
        let mut may_be_written = false;
        if self.has_key_update_since(snapshot, tree, key)? == Some(true) {
            let (mark, mut key) = (self.lock_mark(), key.clone());
            match self.follow_and_lock(snapshot, tree, &mut key, RowLock::Share, wait).await {
                Err(Error::LockNotAvailable) if wait == Wait::No => may_be_written = true,
                waited => _ = waited?,
            }
            self.unlock_since(mark);
        }
        match self.follow_and_lock(snapshot, tree, key, RowLock::KeyShare, wait).await? {
            // The row is busy if that lock's holder has written it, and free if not. Nothing here tells which.
            Followed::Locked(_) if may_be_written => Err(Error::ConcurrentUpdate),
            found => Ok(found),
        }
    }

    /// For a parent that a foreign key has locked above READ COMMITTED. Fails if it has had a key update
    /// since `snapshot` or, once that has been forgotten, if it has changed at all.
    pub async fn confirm_parent(
        &mut self,
        snapshot: &Snapshot,
        tree: TreeId,
        key: &[u8],
    ) -> Result<()> {
        let (row, updated) =
            (RowKey::new(tree, key), self.has_key_update_since(snapshot, tree, key)?);
        if updated == Some(false) || self.owns(tree) || self.writes.has(row, u32::MAX)? {
            return Ok(());
        }
        if updated.is_none() {
            let newest = self.newest_of_locked(tree, key).await?;
            if self.read_committed(snapshot, row).await?.as_deref() == newest.as_deref() {
                return Ok(());
            }
        }
        Err(self.lose_row(row, RowLock::KeyShare))
    }

    /// Takes `Update` on a row that has just been written, and makes a key update of that write.
    pub async fn upgrade_to_key_update(&mut self, tree: TreeId, key: &[u8]) -> Result<()> {
        let held = self.update_locks.listed.len();
        self.lock_row(tree, key, RowLock::Update, Wait::Block).await?;
        if let Some(lock) = self.update_locks.listed.get_mut(held) {
            lock.stamp = 0;
        }
        Ok(())
    }

    /// Call before increments are settled. Deletions are left out, since departures tell of those.
    pub(super) async fn key_updated(&self) -> Result<Option<KeyUpdated>> {
        if self.update_locks.are_too_many() {
            let mut trees = FxHashSet::default();
            self.visit_puts(|tree, _, _| _ = trees.insert(tree)).await?;
            return Ok((!trees.is_empty()).then_some(KeyUpdated::Trees(trees)));
        }
        // A lock that is on disk may be taken again, so the oldest entry for a row must win.
        let locks = self.update_locks.listed.iter().rev();
        let mut locked_at: FxHashMap<u64, u32> =
            locks.map(|lock| (lock.key ^ self.term(), lock.stamp)).collect();
        for &(hash, stamp) in &self.update_locks.in_runs {
            let locked = locked_at.entry(hash).or_insert(stamp);
            *locked = stamp.min(*locked);
        }
        let mut rows = Vec::new();
        let note = |tree, hash, stamp| {
            if locked_at.get(&hash).is_some_and(|&locked| locked <= stamp) {
                locked_at.remove(&hash);
                rows.push((tree, hash));
            }
        };
        self.visit_puts(note).await?;
        Ok((!rows.is_empty()).then_some(KeyUpdated::Rows(rows)))
    }

    /// Calls `visit` with the tree, the hash and the stamp of each write of a value, and of each row's
    /// last increment.
    async fn visit_puts(&self, mut visit: impl FnMut(TreeId, u64, u32)) -> Result<()> {
        let puts = self.writes.all().iter().filter(|write| self.writes.row(write).value.is_some());
        puts.for_each(|write| visit(write.tree, write.hash, write.stamp));
        self.increments.last_steps().for_each(|(tree, hash, stamp)| visit(tree, hash, stamp));
        let Some(spill) = self.writes.spilled().filter(|it| it.has_puts()) else { return Ok(()) };
        let mut records = Merged::new(spill)?;
        for count in 1u64.. {
            let Some(record) = records.record() else { break };
            if record.value.is_some() {
                visit(record.tree, RowKey::new(record.tree, record.key).hash, record.stamp);
            }
            records.advance()?;
            if count % u64::from(16 * ROWS_BETWEEN_YIELDS) == 0 {
                self.client.pause().await?;
            }
        }
        Ok(())
    }
}
