//! Creating, filling and dropping trees.

use std::sync::{Arc, OnceLock};

use ledgerline_log::Page;
use rustc_hash::FxHashMap;

use super::Transaction;
use super::rows::MAX_WRITE_BYTES;
use crate::commit::{
    Allowance, Commit, CommitNumber, Need, RowKey, Task, TreeInUse, Writer, Writes,
};
use crate::tree::{Hint, check_stretch, estimate_size, sample_leaves};
use crate::{Client, Error, LockMode, LockName, Result, Snapshot, Stretch, TreeId, TreeSize};

/// A new tree's rows go to its pages once this much is buffered. It is small, so that one spill
/// keeps the applier from other commits for under a millisecond.
pub(super) const SPILL_BYTES: usize = 192 << 10;
/// A spill copies the other trees' writes, so it waits until it has this fraction of all that is buffered.
const SPILL_SHARE: usize = 8;
/// What a buffered write costs beyond its key and value, roughly.
pub(super) const WRITE_OVERHEAD: usize = 64;
/// Follows a tree's key in the deletion by which a commit says that the tree is no longer kept up.
/// No such row is ever stored.
pub(super) const NEGLECTED: &[u8] = b"neglected";

#[derive(Default)]
pub(super) struct Trees {
    /// The trees that this transaction created, which nobody else can see. Each has the bytes
    /// buffered for it, for as long as it may spill.
    own: FxHashMap<TreeId, Option<usize>>,
    /// How many of those have [`SPILL_BYTES`] or more.
    waiting_to_spill: usize,
    /// The trees that may be doomed when the transaction ends.
    suspects: Vec<Arc<OnceLock<TreeId>>>,
    /// More of those, which the holders of some locks may still use.
    in_use: Vec<(TreeInUse, Vec<(LockName, LockMode)>)>,
    /// The commits of the last two spills.
    spills: [CommitNumber; 2],
}

impl Trees {
    /// Keeps the rows of the trees created so far from going to their pages before the commit.
    /// Spilled rows could not be rolled back to a savepoint, short of dropping the tree.
    pub fn stop_spilling(&mut self) {
        self.own.values_mut().for_each(|buffered| *buffered = None);
        self.waiting_to_spill = 0;
    }

    /// Returns a copy that knows which trees are the transaction's, and neither spills nor frees them.
    pub fn fork(&self) -> Box<Self> {
        let own = self.own.keys().map(|&tree| (tree, None)).collect();
        Box::new(Self { own, ..Self::default() })
    }

    /// What is buffered for the trees that may still spill.
    pub fn loaded_bytes(&self) -> usize {
        self.own.values().flatten().sum()
    }

    #[inline]
    pub fn may_spill(&self, tree: TreeId) -> bool {
        matches!(self.own.get(&tree), Some(Some(_)))
    }

    pub fn last_spill(&self) -> CommitNumber {
        self.spills[1]
    }

    pub fn last_spill_if_spilling(&self) -> Option<CommitNumber> {
        self.own.values().any(Option::is_some).then(|| self.last_spill())
    }

    pub fn count_write(&mut self, tree: TreeId, bytes: usize) {
        if let Some(Some(buffered)) = self.own.get_mut(&tree) {
            let was_small = *buffered < SPILL_BYTES;
            *buffered += bytes + WRITE_OVERHEAD;
            self.waiting_to_spill += usize::from(was_small && *buffered >= SPILL_BYTES);
        }
    }

    /// Among many trees of one size none would ever have [`SPILL_SHARE`], so less is asked of them. The
    /// largest qualifies whenever those that are waiting hold half of `all_bytes` between them. Near the
    /// bound on a transaction, the share is of the room that is left.
    #[inline]
    fn should_spill(&self, tree: TreeId, all_bytes: usize) -> bool {
        let whole = all_bytes.min(MAX_WRITE_BYTES.saturating_sub(all_bytes));
        let least = SPILL_BYTES.max(whole / SPILL_SHARE.max(2 * self.waiting_to_spill));
        matches!(self.own.get(&tree), Some(&Some(bytes)) if bytes >= least)
    }

    /// Has the trees freed that the transaction's end leaves doomed.
    pub fn reclaim(self, writer: &Arc<Writer>, client: &Client) {
        self.suspects.into_iter().for_each(|tree| writer.suspect(tree));
        for (tree, locks) in self.in_use {
            let users = client.engine().locks.rivals(client.owner(), writer.term, &locks);
            tree.free_after(writer.clone(), users);
        }
    }
}

/// Whether the applier merges the tree's rows even if the transaction has others in temporary files.
/// Every commit may write to the built-in trees, and a tree that is being loaded takes its rows early.
#[inline]
pub(super) fn is_left_to_applier(trees: Option<&Trees>, tree: TreeId) -> bool {
    tree.is_built_in() || trees.is_some_and(|trees| trees.may_spill(tree))
}

fn empty_if_gone<T: Default>(size: Result<T>) -> Result<T> {
    match size {
        Err(Error::ConcurrentUpdate) => Ok(T::default()),
        size => size,
    }
}

impl Transaction {
    /// Creates an empty tree, which nobody else sees until the commit. TRUNCATE is `create_tree`
    /// and `drop_tree`.
    pub async fn create_tree(&mut self) -> Result<TreeId> {
        let handle = self.writer()?.clone();
        let mut root = Allowance::for_upkeep(&handle.writer);
        Box::pin(root.cover(1, &self.client)).await?;
        self.client.unless_cancelled(handle.admit()).await??;
        let slot = Arc::new(OnceLock::new());
        let number = handle.writer.order_task(Task::CreateTree(slot.clone()), Writes::default())?;
        root.spend_all(number);
        self.trees.get_or_insert_default().suspects.push(slot.clone());
        self.client.unless_cancelled(handle.progress.applied(number)).await??;

        let tree = *slot.get().expect("the applier names the tree");
        self.buffer(RowKey::new(TreeId::DOOMED, &tree.key()), None, Hint::default())?;
        self.trees.get_or_insert_default().own.insert(tree, Some(0));
        Ok(tree)
    }

    /// Creates a tree whose rows never go to its pages before the commit, so that a rollback to any
    /// savepoint can undo them.
    pub(super) async fn create_buffered_tree(&mut self) -> Result<TreeId> {
        let tree = self.create_tree().await?;
        self.trees.get_or_insert_default().own.insert(tree, None);
        Ok(tree)
    }

    /// Drops a tree, whose pages are freed after the commit. The caller's locks must keep other
    /// writers out.
    pub async fn drop_tree(&mut self, tree: TreeId) -> Result<()> {
        assert!(!tree.is_built_in(), "a built-in tree cannot be dropped");
        Box::pin(self.record_increments_before_drop(tree)).await?;
        self.write_unlocked(TreeId::DOOMED, &tree.key(), Some(&[])).await?;
        self.trees.get_or_insert_default().suspects.push(Arc::new(tree.into()));
        Ok(())
    }

    /// Says that later commits will leave the tree out. To SERIALIZABLE that is a write of all of it, as
    /// a drop is, since its readers could not tell what those commits add.
    pub async fn neglect_tree(&mut self, tree: TreeId) -> Result<()> {
        self.write_unlocked(TreeId::DOOMED, &[&tree.key(), NEGLECTED].concat(), None).await
    }

    /// Drops a tree that others may be writing to. Its pages are freed once the transactions have ended
    /// that are in conflict with `locks` at the commit. No later one may use it.
    pub async fn drop_tree_in_use(
        &mut self,
        tree: TreeId,
        locks: Vec<(LockName, LockMode)>,
    ) -> Result<()> {
        let in_use = self.writer()?.trees_in_use.add(tree);
        self.trees.get_or_insert_default().in_use.push((in_use, locks));
        self.drop_tree(tree).await
    }

    /// Frees what is buffered for trees that it has dropped. No savepoint may be open.
    pub fn discard_writes(&mut self, trees: &[TreeId]) {
        self.writes.discard(trees);
    }

    /// What its writes take, in memory and in temporary files.
    #[inline]
    pub fn buffered_bytes(&self) -> usize {
        self.writes.memory() + self.writes.spilled().map_or(0, |spill| spill.bytes() as usize)
    }

    /// Moves the buffered rows of `tree` to unpublished pages, where no size limit applies, if the
    /// tree was created since the last savepoint and much is buffered. Otherwise it does nothing,
    /// so call it after each row of a bulk load. Snapshots that are already open must not read
    /// `tree` afterwards.
    #[inline]
    pub async fn spill(&mut self, tree: TreeId) -> Result<()> {
        if self.trees.as_ref().is_some_and(|trees| trees.should_spill(tree, self.writes.memory())) {
            Box::pin(self.spill_now(tree)).await?;
        }
        Ok(())
    }

    /// A guess from one path through the tree's newest pages. The caller's snapshot may have a tree that
    /// those lack. That counts as empty, since a guess must not fail a query.
    pub async fn tree_size(&mut self, tree: TreeId) -> Result<TreeSize> {
        self.refresh()?;
        empty_if_gone(estimate_size(&self.view.base, tree, true).await).map(|(size, _)| size)
    }

    /// As [`Transaction::tree_size`], but it waits for no leaf. Gives the pages, and the rows if it can.
    pub async fn quick_tree_size(&mut self, tree: TreeId) -> Result<(u64, Option<u64>)> {
        self.refresh_pages().await?;
        let (size, has_rows) = empty_if_gone(estimate_size(&self.view.base, tree, false).await)?;
        Ok((size.pages, has_rows.then_some(size.rows)))
    }

    /// A better estimate than [`Transaction::tree_size`], from at most `most` leaves, which `visit` sees
    /// in order. It is no read of the transaction's, so it conflicts with nothing, and no reply waits
    /// for those leaves to be durable.
    pub async fn sample_leaves(
        &mut self,
        tree: TreeId,
        most: usize,
        visit: impl FnMut(&Page),
    ) -> Result<TreeSize> {
        self.refresh_pages().await?;
        empty_if_gone(sample_leaves(&self.view.base, tree, most, visit).await)
    }

    /// Makes its replies wait for all that any sample on this node may hold (R2).
    pub fn depend_on_samples(&mut self) {
        if let Some(writer) = &self.writer {
            self.seen.add_commit(writer.last_commit());
        }
    }

    /// Takes a view whose pages have every acknowledged commit. A batch can be durable a moment before
    /// the applier publishes its pages.
    async fn refresh_pages(&mut self) -> Result<()> {
        self.refresh()?;
        if let Some(writer) = &self.writer {
            writer.progress.applied(writer.progress.durable_commit()).await?;
        }
        self.refresh()
    }

    /// Checks the order of the pages that hold about `entries` keys, from `from` on.
    pub async fn check_pages(
        &mut self,
        snapshot: &Snapshot,
        tree: TreeId,
        from: &[u8],
        entries: usize,
    ) -> Result<Stretch> {
        self.check_pages_within(snapshot, tree, (from, None), entries).await
    }

    /// The same for a range of keys. It also ends with the leaf that reaches the range's end.
    pub async fn check_pages_within(
        &mut self,
        snapshot: &Snapshot,
        tree: TreeId,
        keys: (&[u8], Option<&[u8]>),
        entries: usize,
    ) -> Result<Stretch> {
        self.pause().await?;
        // A tree that this transaction made is in commits that the snapshot may not have.
        if self.owns(tree) {
            self.refresh()?;
            return check_stretch(&self.view.base, tree, keys, entries).await;
        }
        check_stretch(&snapshot.view.base, tree, keys, entries).await
    }

    /// Says whether this transaction created the tree.
    #[inline]
    pub fn owns(&self, tree: TreeId) -> bool {
        self.trees.as_ref().is_some_and(|trees| trees.own.contains_key(&tree))
    }

    /// If this fails, all the rows stay buffered, and hide whichever of them have spilled.
    async fn spill_now(&mut self, tree: TreeId) -> Result<()> {
        let parts = self.divide_spill(tree).await?;
        if parts.is_empty() {
            self.order_spill(tree, None).await?;
        } else {
            for part in parts {
                self.client.check_cancelled()?;
                self.order_spill(tree, Some(self.writes.copy(part))).await?;
            }
            drop(self.writes.extract(tree));
        }
        let trees = self.trees.as_mut().expect("the tree is its own");
        trees.own.insert(tree, Some(0));
        trees.waiting_to_spill -= 1;
        Ok(())
    }

    /// Spills a copy of some of the tree's writes, or else takes them all out of the buffer.
    pub(super) async fn order_spill(&mut self, tree: TreeId, part: Option<Writes>) -> Result<()> {
        let handle = self.writer()?.clone();
        let trees = self.trees.as_ref().expect("the tree is its own");
        let bytes = part.as_ref().map_or(trees.own[&tree].unwrap_or(0), Writes::memory);
        // Two spills at a time, so that a load cannot use up the room of other commits.
        self.client.unless_cancelled(handle.wait_for_durable(trees.spills[0])).await??;
        let writes = part.as_ref().unwrap_or(&self.writes);
        let need = Need::of_spill(writes, tree, bytes);
        let mut steps = self.steps(need)?;
        steps.fill_new_tree(tree);
        let logged = self.prepare_spill(writes, tree, &mut steps).await?;
        let take_rows = || {
            let mut spill = Commit::spill(tree, part.unwrap_or_else(|| self.writes.extract(tree)));
            spill.writes.logged = logged;
            spill
        };
        let number = steps.merge(take_rows).await?;
        let trees = self.trees.as_mut().expect("the tree is its own");
        trees.spills = [trees.spills[1], number];
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trees_spill_before_they_fill_what_other_writes_have_left_of_the_bound() {
        const STEP_BYTES: usize = 64 << 10;
        for count in [1, 4, 30] {
            let ids = (1..=count).map(TreeId);
            let own = ids.clone().map(|tree| (tree, Some(0))).collect();
            let (mut trees, mut all_bytes) = (Trees { own, ..Trees::default() }, 900 << 20);
            for tree in ids.cycle() {
                trees.count_write(tree, STEP_BYTES);
                all_bytes += STEP_BYTES;
                assert!(all_bytes < MAX_WRITE_BYTES, "none of {count} trees spilled");
                if trees.should_spill(tree, all_bytes) {
                    break;
                }
            }
        }
    }
}
