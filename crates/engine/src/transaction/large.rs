//! What a large transaction does before it is ordered, so that the applier has little left to do and
//! the commits behind it wait only briefly.

use std::collections::VecDeque;
use std::sync::Arc;

use ledgerline_log::{PAGE_SIZE, PageId};
use rustc_hash::FxHashMap;

use super::Transaction;
use super::rows::Demand;
use crate::commit::{Commit, Large, Task, Writes};
use crate::tree::{
    Graft, MAX_STAGED_LEAVES, PAGES_PER_STEP, Records, Reservation, Shares, Stager, Watch,
};
use crate::{Error, Result};

/// Bounds the leaves that one commit pins in the cache.
const MAX_PINNED_LEAVES: usize = 256 << 10;
/// Evicted leaves that a commit asks for at once.
const COMMIT_READS: usize = 64;
/// Steps of new pages that may be on their way to storage. Any other commit waits behind these.
const STEPS_IN_FLIGHT: usize = 3;
/// The same while there are no others to wait, so that storage's round trip does not bound a load.
const STEPS_IN_FLIGHT_ALONE: usize = 16;
/// The applier merges a commit that is below all of these in a few milliseconds, so it is not staged.
const MIN_STAGED_ROWS: usize = 16 << 10;
const MIN_STAGED_BYTES: usize = 2 << 20;
const MIN_STAGED_LEAVES: usize = 1024;
/// A commit is also staged if its leaves would take this fraction of the cache.
const STAGED_CACHE_SHARE: usize = 4;

/// Paces the steps in which one commit's new pages are logged.
struct Steps {
    /// The commits of the last few steps, oldest first.
    in_flight: VecDeque<u64>,
    /// How many are known to be durable.
    durable: usize,
    /// The writer's count before the first step.
    small_commits: u64,
}

impl Steps {
    /// How many may be in flight. That grows by one for each that became durable, as long as nobody
    /// else has committed since the first.
    fn window(&self, small_commits: u64) -> usize {
        let growth = if small_commits == self.small_commits { self.durable } else { 0 };
        (STEPS_IN_FLIGHT + growth).min(STEPS_IN_FLIGHT_ALONE)
    }
}

impl Transaction {
    /// Does as much of the applier's work as can be done ahead, and fetches the leaves for the rest.
    pub(super) async fn prepare(&mut self, commit: &mut Commit) -> Result<()> {
        let mut leaves = needed_leaves(&commit.writes);
        if let Commit { writes, large: Some(large), .. } = commit {
            let pages = leaves.len().max(writes.memory() / PAGE_SIZE);
            Shares(self.writer()?.log.batch_bytes()).check_commit(pages)?;
            let small_commits = self.writer()?.small_commits();
            let mut steps = Steps { in_flight: VecDeque::new(), durable: 0, small_commits };
            self.build_grafts(writes, large, &mut steps).await?;
            if self.is_worth_staging(writes, large, leaves.len()) {
                let leaves = &leaves[..leaves.len().min(MAX_STAGED_LEAVES)];
                self.stage(writes, large, leaves, &mut steps).await?;
            }
            // The commit's batch stamps the new pages, so it must not be the one that makes them.
            self.writer()?.progress.applied(steps.in_flight.back().copied().unwrap_or(0)).await?;
            let staged = large.staged.iter().flat_map(|staged| &staged.leaves);
            let mut staged: Vec<_> = staged.map(|leaf| leaf.id).collect();
            staged.sort_unstable();
            leaves.retain(|leaf| staged.binary_search(leaf).is_err());
        }
        self.fetch_leaves(leaves, commit.large.is_some()).await
    }

    /// Has the leaves for long runs of new keys logged ahead.
    async fn build_grafts(
        &mut self,
        writes: &Writes,
        large: &mut Large,
        steps: &mut Steps,
    ) -> Result<()> {
        let Large { sorted, grafts, .. } = large;
        let row = |at: usize| writes.row(&writes.all()[sorted[at] as usize]);
        *grafts = Graft::find(sorted.len(), row);

        for graft in grafts {
            tracing::debug!("building leaves ahead of a commit");
            let mut rest = graft.rows.clone();
            while !rest.is_empty() {
                let leaves =
                    graft.pack(&mut rest, PAGES_PER_STEP, row, self.view.base.cache.first_column);
                self.log_ahead(leaves, graft.pages.clone(), steps).await?;
            }
        }
        Ok(())
    }

    fn is_worth_staging(&self, writes: &Writes, large: &Large, leaves: usize) -> bool {
        let grafted: usize = large.grafts.iter().map(|graft| graft.rows.len()).sum();
        let rows = large.sorted.len() - grafted;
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
        let grafted = large.grafts.iter().map(Graft::rows_with_ends).collect();
        let mut stager =
            Stager::new(watch, large.sorted.len(), row, grafted, Shares(handle.log.batch_bytes()));
        while !stager.is_done() {
            self.pause().await?;
            self.refresh()?;
            stager.advance(&self.view.base).await?;
            while let Some(pages) = stager.take_step() {
                self.log_ahead(pages, stager.reservation(), steps).await?;
            }
        }
        large.staged = Some(stager.finish());
        Ok(())
    }

    /// Logs some new pages between other commits, no faster than storage takes them.
    async fn log_ahead(
        &mut self,
        leaves: Records,
        pages: Arc<Reservation>,
        steps: &mut Steps,
    ) -> Result<()> {
        let handle = self.writer()?.clone();
        self.pause().await?;
        while steps.in_flight.len() >= steps.window(handle.small_commits())
            && let Some(oldest) = steps.in_flight.pop_front()
        {
            handle.wait_for_durable(oldest).await?;
            steps.durable += 1;
        }
        handle.admit().await?;
        let task = Task::Prebuild { leaves, pages };
        steps.in_flight.push_back(handle.writer.order_task(task, Writes::default())?);
        Ok(())
    }

    /// Brings back the leaves that were evicted since they were written, so that the wait is this
    /// transaction's and not the applier's.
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
            leaves.drain(..).for_each(|leaf| cache.prefetch(leaf));
        }
        for leaves in leaves.chunks(COMMIT_READS) {
            self.client.check_cancelled()?;
            futures::future::try_join_all(leaves.iter().map(|&leaf| cache.load(leaf, false)))
                .await?;
        }
        Ok(())
    }
}

/// The leaves that the writes go to, each once and sorted. Those that can be written blind are left out,
/// unless the writes are so many that even that would hold the applier up.
fn needed_leaves(writes: &Writes) -> Vec<PageId> {
    let spares_blind = writes.all().len() < MIN_STAGED_ROWS;
    let (mut leaves, mut demands) = (Vec::new(), FxHashMap::<PageId, Demand>::default());
    for write in writes.all() {
        let Some(leaf) = write.hint.leaf().filter(|leaf| leaves.last() != Some(leaf)) else {
            continue;
        };
        if spares_blind && write.hint.is_blind() {
            let (row, demand) = (writes.row(write), demands.entry(leaf).or_default());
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
