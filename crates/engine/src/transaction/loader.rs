//! Filling a new tree with rows whose keys rise.

use super::Transaction;
use crate::{Result, TreeId};

pub struct Loader {
    tree: TreeId,
    is_unique: bool,
}

impl Loader {
    /// The transaction must have created `tree`, and must neither read nor write it until
    /// [`Loader::finish`]. `is_unique` says that later writers will ask whether their keys are new, and so
    /// need summaries that can tell (R14).
    pub fn new(transaction: &Transaction, tree: TreeId, is_unique: bool) -> Loader {
        assert!(transaction.owns(tree), "only a new tree is loaded");
        Loader { tree, is_unique }
    }

    /// Adds a row whose key is above all the earlier ones.
    #[inline]
    pub async fn push(
        &mut self,
        transaction: &mut Transaction,
        key: &[u8],
        value: &[u8],
    ) -> Result<()> {
        transaction.check_room()?;
        if !self.is_unique {
            transaction.write_unlocked(self.tree, key, Some(value)).await?;
        } else if !transaction.insert_next_row(self.tree, key, value)? {
            transaction.put(self.tree, key, value).await?;
        }
        transaction.spill(self.tree).await
    }

    pub async fn finish(self, transaction: &mut Transaction) -> Result<()> {
        transaction.spill(self.tree).await
    }
}
