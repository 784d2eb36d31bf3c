//! What a large transaction does before it is ordered, so that the applier has little left to do and
//! the commits behind it wait only briefly.

use std::sync::Arc;

use ledgerline_log::{PAGE_SIZE, PageId};
use rustc_hash::FxHashMap;

use super::Transaction;
use super::rows::{Demand, retained_leaves};
use crate::commit::{Commit, Large, Steps, Task, Writes};
use crate::tree::{MAX_STAGED_LEAVES, PAGES_PER_STEP, PrebuiltRun, Stager, Watch};
use crate::{Error, Result};

/// Bounds the leaves that one commit pins in the cache.
const MAX_PINNED_LEAVES: usize = 256 << 10;
/// A commit asks for this many evicted leaves at once.
const COMMIT_READS: usize = 64;
/// The applier merges a commit that is below all of these in a few milliseconds, so it is not staged.
const MIN_STAGED_ROWS: usize = 16 << 10;
const MIN_STAGED_BYTES: usize = 2 << 20;
const MIN_STAGED_LEAVES: usize = 1024;
/// A commit is also staged if its leaves would take this fraction of the cache.
const STAGED_CACHE_SHARE: usize = 4;

/// A commit that would leave the applier more than this to merge goes by way of shadow leaves instead.
/// Those also cover long values, and leaves that others keep changing.
const MAX_UNPREPARED_ROWS: usize = 64 << 10;
const MAX_UNPREPARED_BYTES: usize = 8 << 20;

#[derive(PartialEq, Eq)]
pub(super) enum Preparation {
    Done,
    /// The applier would still hold other commits up for long.
    Insufficient,
}

impl Transaction {
    /// Does as much of the applier's work as can be done ahead, and fetches the leaves for the rest.
    pub(super) async fn prepare(&mut self, commit: &mut Commit) -> Result<Preparation> {
        let mut leaves = needed_leaves(&commit.writes);
        if let Commit { writes, large: Some(large), .. } = commit {
            let mut steps = Steps::new(self.writer()?.clone(), self.client.clone());
            self.prebuild_leaves(writes, large, &mut steps).await?;
            if self.is_worth_staging(writes, large, leaves.len()) {
                let leaves = &leaves[..leaves.len().min(MAX_STAGED_LEAVES)];
                self.stage(writes, large, leaves, &mut steps).await?;
            }
            // The commit's batch stamps the new pages, so it must not be the one that makes them.
            steps.applied().await?;
            if leaves_much_to_merge(writes, large) {
                return Ok(Preparation::Insufficient);
            }
            let staged = large.staged.iter().flat_map(|staged| &staged.leaves);
            let mut staged: Vec<_> = staged.map(|leaf| leaf.id).collect();
            staged.sort_unstable();
            leaves.retain(|leaf| staged.binary_search(leaf).is_err());
        }
        if commit.large.is_none() {
            leaves.extend(commit.writes.all().iter().filter_map(|write| write.hint.parent_id()));
            leaves.dedup();
        }
        self.fetch_leaves(leaves, commit.large.is_some()).await?;
        // Another commit's batch may have ended a leaf's hold meanwhile.
        for leaf in retained_leaves(&commit.writes) {
            self.view.base.cache.hold(leaf);
            self.view.base.cache.retain(leaf);
        }
        Ok(Preparation::Done)
    }

    /// Has the leaves for long runs of new keys logged ahead.
    async fn prebuild_leaves(
        &mut self,
        writes: &Writes,
        large: &mut Large,
        steps: &mut Steps,
    ) -> Result<()> {
        let Large { sorted, prebuilt_runs, .. } = large;
        let row = |at: usize| writes.row(&writes.all()[sorted[at] as usize]);
        *prebuilt_runs = PrebuiltRun::find(sorted.len(), row);

        for prebuilt_run in prebuilt_runs {
            tracing::debug!("building leaves ahead of a commit");
            let mut rest = prebuilt_run.rows.clone();
            while !rest.is_empty() {
                let leaves = prebuilt_run.pack(
                    &mut rest,
                    PAGES_PER_STEP,
                    row,
                    self.view.base.cache.first_column,
                );
                steps.take(Task::Prebuild { leaves, pages: prebuilt_run.pages.clone() }).await?;
            }
        }
        Ok(())
    }

    fn is_worth_staging(&self, writes: &Writes, large: &Large, leaves: usize) -> bool {
        let prebuilt: usize =
            large.prebuilt_runs.iter().map(|prebuilt_run| prebuilt_run.rows.len()).sum();
        let rows = large.sorted.len() - prebuilt;
        let cache_share = self.view.base.cache.capacity_in_pages() / STAGED_CACHE_SHARE;
        rows >= MIN_STAGED_ROWS
            || rows * (writes.memory() / writes.all().len()) >= MIN_STAGED_BYTES
            || leaves >= MIN_STAGED_LEAVES.min(cache_share)
    }

    /// Merges the other rows into copies of `leaves`, or plans their records.
    async fn stage(
        &mut self,
        writes: &Writes,
        large: &mut Large,
        leaves: &[PageId],
        steps: &mut Steps,
    ) -> Result<()> {
        tracing::debug!("staging leaves ahead of a commit");
        let (handle, watch) = (self.writer()?.clone(), Watch::new(leaves));
        // Every batch after the views that are taken below is then noted in the watch.
        let watching = Task::Watch(Arc::downgrade(&watch));
        handle.progress.applied(handle.writer.order_task(watching, Writes::default())?).await?;

        let row = |at: usize| writes.row(&writes.all()[large.sorted[at] as usize]);
        let prebuilt = large.prebuilt_runs.iter().map(PrebuiltRun::rows_with_ends).collect();
        let mut stager = Stager::new(watch, large.sorted.len(), row, prebuilt);
        while !stager.is_done() {
            self.pause().await?;
            self.refresh()?;
            stager.advance(&self.view.base).await?;
            while let Some(leaves) = stager.take_step() {
                steps.take(Task::Prebuild { leaves, pages: stager.reservation() }).await?;
            }
        }
        large.staged = Some(stager.finish());
        Ok(())
    }

    /// Brings back the leaves that were evicted since they were written, and the parents of those
    /// that were written blind, so that the wait is this transaction's and not the applier's.
    ///
    /// A small one that others are queued behind does not wait. The queue would move at one read from
    /// storage a commit, and so keep everyone in it for long enough to lose their leaves too.
    async fn fetch_leaves(&self, mut leaves: Vec<PageId>, is_large: bool) -> Result<()> {
        if leaves.len() > MAX_PINNED_LEAVES {
            let limit = MAX_PINNED_LEAVES * PAGE_SIZE;
            let what = "the size of the pages that this transaction changes";
            return Err(Error::TooLarge { what, limit });
        }
        let cache = &self.view.base.cache;
        leaves.retain(|&leaf| cache.peek(leaf, |_| ()).is_none());
        let locks = &self.client.engine().locks;
        if !is_large && self.row_locks.iter().any(|&row| locks.is_awaited(row)) {
            leaves.drain(..).for_each(|leaf| _ = cache.prefetch(leaf));
        }
        for leaves in leaves.chunks(COMMIT_READS) {
            self.client.check_cancelled()?;
            futures::future::try_join_all(leaves.iter().map(|&leaf| cache.load(leaf, false)))
                .await?;
        }
        Ok(())
    }
}

/// Whether many rows that could spill are neither prebuilt nor in a staged leaf that is still good.
fn leaves_much_to_merge(writes: &Writes, large: &Large) -> bool {
    let mut prepared: Vec<_> =
        large.prebuilt_runs.iter().map(|prebuilt_run| prebuilt_run.rows.clone()).collect();
    if let Some(staged) = &large.staged {
        let good = staged.leaves.iter().filter(|leaf| staged.is_unchanged(leaf));
        prepared.extend(good.map(|leaf| leaf.rows.clone()));
    }
    prepared.sort_unstable_by_key(|rows| rows.start);
    prepared.push(large.sorted.len()..large.sorted.len());

    let mut start = 0;
    let mut rows = 0;
    let mut bytes = 0;
    for skipped in prepared {
        for &position in &large.sorted[start..skipped.start] {
            let row = writes.row(&writes.all()[position as usize]);
            if !row.tree.is_built_in() {
                rows += 1;
                bytes += row.key.len() + row.value.map_or(0, <[u8]>::len);
            }
            if rows > MAX_UNPREPARED_ROWS || bytes > MAX_UNPREPARED_BYTES {
                return true;
            }
        }
        start = skipped.end;
    }
    false
}

/// Lists the leaves that the writes go to, each once and sorted. Those that can be written blind
/// are left out, unless the writes are so many that even that would hold the applier up.
fn needed_leaves(writes: &Writes) -> Vec<PageId> {
    let spares_blind = writes.all().len() < MIN_STAGED_ROWS;
    let (mut leaves, mut demands) = (Vec::new(), FxHashMap::<PageId, Demand>::default());
    for write in writes.all() {
        let Some(leaf) = write.hint.leaf().filter(|leaf| leaves.last() != Some(leaf)) else {
            continue;
        };
        if spares_blind && write.hint.is_blind() {
            let row = writes.row(write);
            let demand = demands.entry(leaf).or_default();
            demand.add(row.key, row.value);
            if demand.is_met_by(write.hint) {
                continue;
            }
        }
        leaves.push(leaf);
    }
    leaves.sort_unstable();
    leaves.dedup();
    leaves
}
