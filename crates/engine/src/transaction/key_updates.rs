//! Telling which of a transaction's writes are key updates, and whether a row has had one since a
//! snapshot. `commit/key_updates.rs` says what they are, and keeps the notes.

use rustc_hash::FxHashMap;

use super::Transaction;
use crate::commit::{Fate, KeyUpdated, RowKey};
use crate::{Error, Followed, Result, RowLock, Snapshot, TreeId, Wait};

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
            let (held, mut key) = (self.row_locks.len(), key.clone());
            match self.follow_and_lock(snapshot, tree, &mut key, RowLock::Share, wait).await {
                Err(Error::LockNotAvailable) if wait == Wait::No => may_be_written = true,
                waited => _ = waited?,
            }
            self.unlock_rows(held);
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
        if updated == Some(false) || self.owns(tree) || self.writes.find(row, u32::MAX).is_some() {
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
        let held = self.update_stamps.len();
        self.lock_row(tree, key, RowLock::Update, Wait::Block).await?;
        if let Some(stamp) = self.update_stamps.get_mut(held) {
            *stamp = 0;
        }
        Ok(())
    }

    /// Call before increments are settled. Deletions are left out, since departures tell of those.
    pub(super) fn key_updated(&self) -> Option<KeyUpdated> {
        let puts = self.writes.all().iter().filter(|write| self.writes.row(write).value.is_some());
        let puts = puts.map(|write| (write.tree, write.hash, write.stamp));
        let mut changes = puts.chain(self.increments.last_steps()).peekable();
        changes.peek()?;
        if self.update_stamps.len() > KeyUpdated::MAX_ROWS {
            return Some(KeyUpdated::Trees(changes.map(|(tree, ..)| tree).collect()));
        }
        let locks = self.row_locks.iter().filter(|held| held.lock == RowLock::Update);
        let mut locked_at: FxHashMap<u64, u32> = locks
            .map(|held| held.key ^ self.term())
            .zip(self.update_stamps.iter().copied())
            .collect();
        let mut rows = Vec::new();
        for (tree, hash, stamp) in changes {
            if locked_at.get(&hash).is_some_and(|&locked| locked <= stamp) {
                locked_at.remove(&hash);
                rows.push((tree, hash));
            }
        }
        (!rows.is_empty()).then_some(KeyUpdated::Rows(rows))
    }
}
