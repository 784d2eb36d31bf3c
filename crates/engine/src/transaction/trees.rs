//! Creating, filling and dropping trees.

use std::sync::{Arc, OnceLock};

use rustc_hash::FxHashMap;

use super::Transaction;
use crate::commit::{Commit, CommitNumber, RowKey, Task, Writes};
use crate::tree::{Hint, TEMPORARY, check_stretch, estimate_size};
use crate::{Result, Snapshot, Stretch, TreeId, TreeSize};

/// A new tree's rows go to its pages once this much is buffered. It is small, so that one spill
/// keeps the applier from other commits for under a millisecond.
const SPILL_BYTES: usize = 192 << 10;
/// The applier would hold up every commit while it wrote a longer value to its pages. A tree that
/// gets one keeps its rows for the commit, which writes long values ahead in steps.
const MAX_SPILLED_WRITE_BYTES: usize = 8 << 20;
/// What a buffered write costs beyond its key and value, roughly.
const WRITE_OVERHEAD: usize = 64;

#[derive(Default)]
pub(super) struct Trees {
    /// The trees that this transaction created, which nobody else can see. Each has the bytes
    /// buffered for it, for as long as it may spill.
    own: FxHashMap<TreeId, Option<usize>>,
    /// The trees that may be doomed when the transaction ends.
    suspects: Vec<Arc<OnceLock<TreeId>>>,
    /// The commits of the last two spills.
    spills: [CommitNumber; 2],
}

impl Trees {
    /// Keeps the rows of the trees created so far from going to their pages before the commit.
    /// Spilled rows could not be rolled back to a savepoint, short of dropping the tree.
    pub fn stop_spilling(&mut self) {
        self.own.values_mut().for_each(|buffered| *buffered = None);
    }

    pub fn last_spill(&self) -> CommitNumber {
        self.spills[1]
    }

    pub fn last_spill_if_spilling(&self) -> Option<CommitNumber> {
        self.own.values().any(Option::is_some).then(|| self.last_spill())
    }

    pub fn count_write(&mut self, tree: TreeId, bytes: usize) {
        if let Some(buffered) = self.own.get_mut(&tree) {
            let may_spill = buffered.filter(|_| bytes <= MAX_SPILLED_WRITE_BYTES);
            *buffered = may_spill.map(|before| before + bytes + WRITE_OVERHEAD);
        }
    }

    pub fn into_suspects(self) -> impl Iterator<Item = Arc<OnceLock<TreeId>>> {
        self.suspects.into_iter()
    }
}

impl Transaction {
    /// Creates an empty tree, which nobody else sees until the commit. TRUNCATE is `create_tree`
    /// and `drop_tree`.
    pub async fn create_tree(&mut self) -> Result<TreeId> {
        let handle = self.writer()?.clone();
        handle.admit().await?;
        let slot = Arc::new(OnceLock::new());
        let number = handle.writer.order_task(Task::CreateTree(slot.clone()), Writes::default())?;
        self.trees.get_or_insert_default().suspects.push(slot.clone());
        handle.progress.applied(number).await?;

        let tree = *slot.get().expect("the applier names the tree");
        self.buffer(RowKey::new(TreeId::DOOMED, &tree.key()), None, Hint::default())?;
        self.trees.get_or_insert_default().own.insert(tree, Some(0));
        Ok(tree)
    }

    /// Has the next writer free a tree that this transaction created, unless it is dropped before.
    pub async fn make_temporary(&mut self, tree: TreeId) -> Result<()> {
        self.write_unlocked(TreeId::DOOMED, &tree.key(), Some(TEMPORARY)).await
    }

    /// Whether the tree had been made temporary in `snapshot`, and not dropped.
    pub async fn has_temporary_tree(&mut self, snapshot: &Snapshot, tree: TreeId) -> Result<bool> {
        let listed = self.get(snapshot, TreeId::DOOMED, &tree.key()).await?;
        Ok(listed.as_deref() == Some(TEMPORARY))
    }

    /// Drops a tree, whose pages are freed after the commit. The caller's locks must keep other
    /// writers out.
    pub async fn drop_tree(&mut self, tree: TreeId) -> Result<()> {
        assert!(!tree.is_built_in(), "a built-in tree cannot be dropped");
        self.write_unlocked(TreeId::DOOMED, &tree.key(), Some(&[])).await?;
        self.trees.get_or_insert_default().suspects.push(Arc::new(tree.into()));
        Ok(())
    }

    /// Moves the buffered rows of `tree` to unpublished pages, where no size limit applies, if the
    /// tree was created since the last savepoint and much is buffered. Otherwise it does nothing,
    /// so call it after each row of a bulk load. Snapshots that are already open must not read
    /// `tree` afterwards.
    #[inline]
    pub async fn spill(&mut self, tree: TreeId) -> Result<()> {
        let buffered = self.trees.as_ref().and_then(|trees| *trees.own.get(&tree)?);
        // A spill copies the other trees' writes, so it must be worth that.
        if buffered.is_some_and(|bytes| bytes >= SPILL_BYTES.max(self.writes.memory() / 8)) {
            Box::pin(self.spill_now(tree)).await?;
        }
        Ok(())
    }

    /// Estimates a tree's size from one path through it.
    pub async fn tree_size(&mut self, tree: TreeId) -> Result<TreeSize> {
        self.refresh()?;
        estimate_size(&self.view.base, tree).await
    }

    /// Checks the order of the pages that hold about `entries` keys, from `from` on.
    pub async fn check_pages(
        &mut self,
        snapshot: &Snapshot,
        tree: TreeId,
        from: &[u8],
        entries: usize,
    ) -> Result<Stretch> {
        self.pause().await?;
        // A tree that this transaction made is in commits that the snapshot may not have.
        if self.owns(tree) {
            self.refresh()?;
            return check_stretch(&self.view.base, tree, from, entries).await;
        }
        check_stretch(&snapshot.view.base, tree, from, entries).await
    }

    /// Says whether this transaction created the tree.
    #[inline]
    pub fn owns(&self, tree: TreeId) -> bool {
        self.trees.as_ref().is_some_and(|trees| trees.own.contains_key(&tree))
    }

    async fn spill_now(&mut self, tree: TreeId) -> Result<()> {
        let handle = self.writer()?.clone();
        // Two spills at a time, so that a load cannot use up the room of other commits.
        let trees = self.trees.as_mut().expect("the tree is its own");
        handle.wait_for_durable(trees.spills[0]).await?;
        handle.room().await?;
        let number = handle.writer.order(Commit::new(self.writes.extract(tree)))?;
        trees.spills = [trees.spills[1], number];
        trees.own.insert(tree, Some(0));
        Ok(())
    }
}
