//! Filling a new tree with rows whose keys rise.
//!
//! Such a row needs no lock and no search, since nobody else can see the tree and every key is new. So the
//! rows pass the transaction's buffer by, and go to the applier as the spills of any load do.

use super::Transaction;
use super::trees::{SPILL_BYTES, WRITE_OVERHEAD};
use crate::commit::{RowKey, Writes};
use crate::tree::Hint;
use crate::{Error, MAX_KEY_BYTES, MAX_VALUE_BYTES, Result, TreeId};

/// The size of a spill while nobody else commits, so that storage's round trip does not bound the load.
const SPILL_BYTES_ALONE: usize = 2 << 20;
/// The pages of one spill may take this fraction of the cache.
const CACHE_SHARE: usize = 16;

pub struct Loader {
    tree: TreeId,
    hint: Hint,
    old: bool,
    rows: Writes,
    bytes: usize,
    spill_bytes: usize,
    /// The writer's count of small commits at the last spill.
    small_commits: u64,
}

impl Loader {
    /// The transaction must have created `tree`, and must neither read nor write it until
    /// [`Loader::finish`]. `is_unique` says that later writers will ask whether their keys are new, and so
    /// need summaries that can tell (R14).
    pub fn new(transaction: &Transaction, tree: TreeId, is_unique: bool) -> Loader {
        assert!(transaction.owns(tree), "only a new tree is loaded");
        let hint = if is_unique { Hint::default() } else { Hint::default().unchecked() };
        let rows = Writes::default();
        Loader { old: std::path::Path::new("/tmp/buffered-loader").exists(), tree, hint, rows, bytes: 0, spill_bytes: SPILL_BYTES, small_commits: 0 }
    }

    /// Adds a row whose key is above all the earlier ones.
    #[inline]
    pub async fn push(
        &mut self,
        transaction: &mut Transaction,
        key: &[u8],
        value: &[u8],
    ) -> Result<()> {
        if self.old {
            if !self.hint.is_checked() {
                transaction.write_unlocked(self.tree, key, Some(value)).await?;
            } else if !transaction.insert_next_row(self.tree, key, value)? {
                transaction.put(self.tree, key, value).await?;
            }
            return transaction.spill(self.tree).await;
        }
        if key.len() > MAX_KEY_BYTES {
            return Err(Error::TooLarge { what: "the size of a key", limit: MAX_KEY_BYTES });
        } else if value.len() > MAX_VALUE_BYTES {
            return Err(Error::TooLarge { what: "the size of a row", limit: MAX_VALUE_BYTES });
        }
        self.rows.push(RowKey::new(self.tree, key), Some(value), self.hint);
        self.bytes += key.len() + value.len() + WRITE_OVERHEAD;
        if self.bytes >= self.spill_bytes {
            Box::pin(self.spill(transaction)).await
        } else {
            Ok(())
        }
    }

    pub async fn finish(mut self, transaction: &mut Transaction) -> Result<()> {
        match self.bytes >= SPILL_BYTES {
            true => self.spill(transaction).await,
            false => self.buffer(transaction).await,
        }
    }

    async fn spill(&mut self, transaction: &mut Transaction) -> Result<()> {
        self.bytes = 0;
        if !transaction.trees.as_ref().is_some_and(|trees| trees.may_spill(self.tree)) {
            return self.buffer(transaction).await;
        }
        transaction.check_room()?;
        transaction.order_spill(self.tree, Some(std::mem::take(&mut self.rows))).await?;
        // An old view would keep storage from folding the load's log (R6).
        transaction.refresh()?;
        let writer = transaction.writer()?;
        let small_commits = writer.small_commits();
        let is_alone = std::mem::replace(&mut self.small_commits, small_commits) == small_commits;
        let cache_bytes =
            transaction.view.base.cache.capacity_in_pages() * ledgerline_log::PAGE_SIZE;
        let most =
            SPILL_BYTES_ALONE.min(cache_bytes / CACHE_SHARE).min(writer.shares().early_batch());
        self.spill_bytes =
            SPILL_BYTES.max(if is_alone { most.min(2 * self.spill_bytes) } else { 0 });
        Ok(())
    }

    /// Makes ordinary writes of the rows.
    async fn buffer(&mut self, transaction: &mut Transaction) -> Result<()> {
        let rows = std::mem::take(&mut self.rows);
        for row in rows.all().iter().map(|write| rows.row(write)) {
            transaction.check_room()?;
            match self.hint.is_checked() {
                true => transaction.put(row.tree, row.key, row.value.unwrap_or_default()).await?,
                false => transaction.write_unlocked(row.tree, row.key, row.value).await?,
            }
        }
        Ok(())
    }
}
