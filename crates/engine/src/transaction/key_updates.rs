//! Telling which of a transaction's writes are key updates, and whether a row has had one since a
//! snapshot. `commit/key_updates.rs` says what they are, and keeps the notes.

use rustc_hash::FxHashMap;

use super::Transaction;
use crate::commit::{Fate, KeyUpdated, RowKey};
use crate::{Result, RowLock, Snapshot, TreeId, Wait};

impl Transaction {
    /// For a row of `snapshot` that is locked, and at the same key. `None` if that has been forgotten.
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
