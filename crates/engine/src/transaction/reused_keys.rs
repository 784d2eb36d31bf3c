//! Keys that stand for two rows at once.
//!
//! Above READ COMMITTED a transaction may insert a key that is free now, but that its snapshot gives
//! to a row which others have since deleted or moved. PostgreSQL then shows both rows. A tree has
//! only one value for a key, so here the insert succeeds, and whatever later asks for that key fails
//! with 40001. Only an entry of a secondary index can tell which of the two rows is meant.

use std::collections::BTreeMap;

use super::Transaction;
use super::rows::{Source, to_blob};
use crate::commit::RowKey;
use crate::{Blob, Columns, Error, Key, Result, Snapshot, TreeId};

/// Bounds the memory of a transaction's reused keys. An insert that would add another fails with
/// 40001.
const MAX_REUSED_KEYS: usize = 1024;

#[derive(Default)]
pub(super) struct ReusedKeys {
    /// Each key is in the snapshot, and has a buffered write with the given stamp.
    keys: BTreeMap<(TreeId, Key), u32>,
    /// Whether the transaction has ever reused a key. The client then knows of a commit that its
    /// snapshot lacks, even if the insert is undone, so a SERIALIZABLE transaction cannot be
    /// ordered at its snapshot.
    pub were_seen: bool,
}

impl ReusedKeys {
    /// Forgets the keys whose inserts have been undone, which are the ones from `stamp` on.
    pub fn truncate(&mut self, stamp: u32) {
        self.keys.retain(|_, inserted| *inserted < stamp);
    }
}

impl Transaction {
    /// Notes a key that an insert has found free, if the snapshot still has a row there.
    pub(super) async fn note_if_reused(&mut self, row: RowKey<'_>, source: Source) -> Result<()> {
        let fixed = self.fixed.as_ref().expect("only called with a fixed snapshot");
        if row.tree.is_built_in()
            || self.owns(row.tree)
            || fixed.was_written(row, source) == Some(false)
        {
            return Ok(());
        }
        let snapshot = fixed.snapshot.clone();
        if self.read_committed(&snapshot, row).await?.is_none() {
            return Ok(());
        }
        let reused = &mut self.fixed.as_mut().expect("it was just used").reused_keys;
        if reused.keys.len() >= MAX_REUSED_KEYS {
            return Err(Error::ConcurrentUpdate);
        }
        reused.were_seen = true;
        reused.keys.insert((row.tree, Key::from_slice(row.key)), self.writes.stamp());
        Ok(())
    }

    /// Whether the key stands both for a row of the snapshot and for one of this transaction's.
    #[inline]
    pub fn is_reused(&self, tree: TreeId, key: &[u8]) -> bool {
        self.fixed.as_ref().is_some_and(|fixed| {
            let reused = &fixed.reused_keys.keys;
            !reused.is_empty() && reused.contains_key(&(tree, Key::from_slice(key)))
        })
    }

    #[inline]
    pub fn check_not_reused(&self, tree: TreeId, key: &[u8]) -> Result<()> {
        if self.is_reused(tree, key) { Err(Error::ConcurrentUpdate) } else { Ok(()) }
    }

    /// Of the two rows that have a reused key, reads the one that an index's entry belongs to. Fails
    /// if both have that entry.
    pub async fn get_reused(
        &mut self,
        snapshot: &Snapshot,
        (index, entry): (TreeId, &[u8]),
        (table, key): (TreeId, &[u8]),
    ) -> Result<Option<Blob>> {
        let entry = RowKey::new(index, entry);
        let row = RowKey::new(table, key);
        // An index that was built in this transaction has only the newer row.
        if !snapshot.fixed || self.owns(index) {
            return self.get(snapshot, table, key).await;
        }
        if !self.writes.has(entry, snapshot.stamp)? {
            self.note_read(row);
            return self.read_committed(snapshot, row).await;
        }
        if self.read_committed(snapshot, entry).await?.is_some() {
            return Err(Error::ConcurrentUpdate);
        }
        self.depend_on_own_write(row, Columns::ALL);
        let write = self.writes.find(row, snapshot.stamp)?;
        Ok(write.and_then(|write| write.value).map(to_blob))
    }
}
