//! What a large transaction does before it is ordered, so that the applier has little left to do and
//! the commits behind it wait only briefly.

use std::sync::Arc;

use ledgerline_log::{PAGE_SIZE, PageId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Transaction;
use super::rows::{Demand, retained_leaves};
use crate::commit::{Commit, Large, LoggedValues, Need, RowKey, Steps, Task, Write, Writes};
use crate::tree::{
    External, MAX_STAGED_LEAVES, MIN_STAGED_ROWS, PAGES_PER_STEP, PrebuiltRun, Records, Shares,
    Sorted, Staged, Stager, Watch,
};
use crate::{Error, Result, TreeId};

/// Bounds the leaves that one commit pins in the cache.
const MAX_PINNED_LEAVES: usize = 256 << 10;
/// A commit asks for this many evicted leaves at once.
const COMMIT_READS: usize = 64;
/// The applier merges a commit that is below these and [`MIN_STAGED_ROWS`] in a few milliseconds, so it
/// is not staged.
const MIN_STAGED_BYTES: usize = 2 << 20;
const MIN_STAGED_LEAVES: usize = 1024;
/// A commit stages one leaf for so many of the bytes at which it would spill. By default that comes to
/// [`MAX_STAGED_LEAVES`].
const SPILL_BYTES_PER_STAGED_LEAF: usize = 512;
/// A commit is also staged if its leaves would take this fraction of the cache.
const STAGED_CACHE_SHARE: usize = 4;
/// The leaves of a spill may take this fraction of the cache. Each may split, and two spills are in flight.
const SPILL_CACHE_SHARE: usize = 8;
const MIN_LEAVES_PER_SPILL: usize = 8;
/// A commit gives up staging again once a pass has spared the applier less than this fraction of its work.
const GAIN_SHARE: usize = 4;
/// The page, and its record or the page that takes its place.
const BYTES_PER_UNSTAGED_LEAF: usize = 2 * PAGE_SIZE;
/// Long values for which the applier finds pages at a time, while other commits wait.
const VALUES_PER_RESERVATION: usize = 256;

/// See [`crate::commit::Writer::staging_turn`].
type Turn = tokio::sync::OwnedMutexGuard<()>;

impl Transaction {
    /// Does as much of the applier's work as can be done ahead, and fetches the leaves for the rest.
    /// Returns the room in storage that the commit still needs, and what to hold until it is ordered.
    pub(super) async fn prepare(&mut self, commit: &mut Commit) -> Result<(Need, Option<Turn>)> {
        let least = Need::of(commit, 0, 0).unless_dropping(commit);
        self.writer()?.make_room(least, &self.client).await?;
        if !self.writer()?.has_room_for(least) {
            return Err(Error::DiskFull);
        }
        let shares = self.writer()?.shares();
        let (mut leaves, blind) = needed_leaves(&commit.writes, shares);
        // A drop may log ahead what it is let off.
        let for_steps =
            least.and(Need::Growth((leaves.len() * PAGE_SIZE) as u64)).unless_dropping(commit);
        let Commit { writes, large: Some(large), .. } = commit else {
            leaves.extend(commit.writes.all().iter().filter_map(|write| write.hint.parent_id()));
            leaves.dedup();
            self.fetch_leaves(leaves, false).await?;
            self.retain_leaves_again(&commit.writes);
            return Ok((Need::Upkeep(0), None));
        };
        let for_images = self.view.base.cache.room_for_images(leaves.len() + blind).await?;
        let pages = leaves.len().max(writes.memory() / PAGE_SIZE);
        shares.check_commit(pages)?;
        let (mut steps, mut turn) = (self.steps(for_steps)?, None);
        steps.expect_pages(least.pages()).await?;
        self.prebuild_leaves(writes, large, &mut steps).await?;
        if self.is_worth_staging(writes, large, leaves.len()) {
            let last_writes = large.sorted.iter().map(|&at| &writes.all()[at as usize]);
            writes.logged = self.log_values(long_writes(writes, last_writes), &mut steps).await?;
            self.stage(writes, large, &leaves, &mut steps).await?;
            turn = self.stage_again_if_spoiled(writes, large, &mut leaves, &mut steps).await?;
        }
        // The commit's batch stamps the new pages, so it must not be the one that makes them.
        steps.applied().await?;
        let left = large.staged.as_ref().map_or(0, Staged::left_to_applier);
        if let Some(staged) = &large.staged {
            // Spoiled leaves are fetched too, unless they would only push each other out.
            let are_few = left <= self.view.base.cache.capacity_in_pages().min(MAX_PINNED_LEAVES);
            let spared = staged.leaves.iter().filter(|leaf| !are_few || staged.is_unchanged(leaf));
            let mut spared: Vec<_> = spared.map(|leaf| leaf.id).collect();
            spared.sort_unstable();
            leaves.retain(|leaf| spared.binary_search(leaf).is_err());
        }
        let unstaged = leaves.len().max(left);
        large.leaves_that_may_split = if least.pages() > 0 { unstaged + blind } else { 0 };
        self.fetch_leaves(leaves, true).await?;
        self.retain_leaves_again(writes);
        self.charge_for_unstaged(large)?;
        let need = Need::of(commit, unstaged, steps.logged_bytes()).with_blind(blind);
        Ok((need.and(Need::Upkeep(for_images)), turn))
    }

    /// Whether the rows go to so many leaves that they must commit from disk, though they fit in memory.
    #[inline]
    pub(super) fn has_too_many_leaves_to_stage(&self) -> bool {
        let writes = self.writes.all();
        writes.len() > MIN_STAGED_LEAVES && {
            let most = self.client.engine().spill_bytes() / SPILL_BYTES_PER_STAGED_LEAF;
            let most = most.clamp(MIN_STAGED_LEAVES, MAX_STAGED_LEAVES);
            writes.len() > most && count_leaves_that_can_be_shadowed(writes) > most
        }
    }

    /// Another commit's batch may have ended a leaf's hold since it was written.
    fn retain_leaves_again(&self, writes: &Writes) {
        for leaf in retained_leaves(writes) {
            self.view.base.cache.hold(leaf);
            self.view.base.cache.retain(leaf);
        }
    }

    /// Begins to log pages ahead. `need` says which kind of room they may take.
    pub(super) fn steps(&self, need: Need) -> Result<Steps> {
        Ok(Steps::new(self.writer()?.clone(), self.client.clone(), need))
    }

    /// Divides a tree's writes so that the applier holds only a share of the cache for each part. A part has
    /// the rising positions of its keys' last writes. There are none if the writes need no dividing.
    pub(super) async fn divide_spill(&mut self, tree: TreeId) -> Result<Vec<Vec<usize>>> {
        let share = self.view.base.cache.capacity_in_pages() / SPILL_CACHE_SHARE;
        let most_leaves = share.max(MIN_LEAVES_PER_SPILL);
        let all = (0..).zip(self.writes.all());
        let positions: Vec<u32> = all.filter(|(_, it)| it.tree == tree).map(|(at, _)| at).collect();
        if positions.len() <= most_leaves {
            return Ok(Vec::new());
        }
        // The leaves that the last spill makes count too.
        let last_spill = self.trees.as_ref().map(|trees| trees.last_spill()).unwrap_or_default();
        self.client.unless_cancelled(self.writer()?.progress.applied(last_spill)).await??;
        let positions = self.writes.last_in_order(positions);
        let (mut parts, mut start) = (Vec::new(), 0);
        while start < positions.len() {
            self.pause().await?;
            self.refresh()?;
            let (sorted, mut end) = (Sorted { writes: &self.writes, positions: &positions }, start);
            for _ in 0..most_leaves {
                if end < positions.len() {
                    end = sorted.leaf_at(end, &self.view.base).await?.1.end;
                }
            }
            if end - start == positions.len() {
                break;
            }
            let mut part = Vec::from_iter(positions[start..end].iter().map(|&at| at as usize));
            part.sort_unstable();
            parts.push(part);
            start = end;
        }
        Ok(parts)
    }

    /// Logs the long values of a spill of `tree` ahead, if they are large.
    pub(super) async fn prepare_spill(
        &self,
        writes: &Writes,
        tree: TreeId,
        steps: &mut Steps,
    ) -> Result<Option<Box<LoggedValues>>> {
        let mut long = long_writes(writes, writes.all().iter().filter(|write| write.tree == tree));
        long.retain(|(write, _)| {
            let row = RowKey { tree, key: writes.key(write), hash: write.hash };
            writes.find_in_memory(row, u32::MAX).is_some_and(|last| last.stamp == write.stamp)
        });
        if long.iter().map(|(_, value)| value.len()).sum::<usize>() < MIN_STAGED_BYTES {
            return Ok(None);
        }
        self.log_values(long, steps).await
    }

    /// Logs the pages of long values ahead, so that the commit has only to refer to them.
    async fn log_values(
        &self,
        long: Vec<(&Write, &[u8])>,
        steps: &mut Steps,
    ) -> Result<Option<Box<LoggedValues>>> {
        let mut logged = Box::<LoggedValues>::default();
        let (pages, mut step) = (logged.pages.clone(), Records::default());
        for values in long.chunks(VALUES_PER_RESERVATION) {
            let lengths = values.iter().map(|(_, value)| External::pages_for(value.len()));
            let (reserved, mut next) = (steps.reserve(lengths.collect(), &pages).await?, 0);
            for (write, value) in values {
                let external = External::new(reserved[next], value);
                next += external.extent().pages as usize;
                logged.by_stamp.insert(write.stamp, external);
                steps.log_value((external, value), &mut step, &pages).await?;
            }
        }
        if step.len() > 0 {
            steps.log(step, &pages).await?;
        }
        Ok((!long.is_empty()).then_some(logged))
    }

    /// Other commits may have changed or replaced many of the leaves, since the writes or since they were
    /// staged. Large ones take turns from here on, and small ones spoil less during each shorter pass. A
    /// pass is for the leaves that the rows go to now, which take the place of `leaves`.
    async fn stage_again_if_spoiled(
        &mut self,
        writes: &Writes,
        large: &mut Large,
        leaves: &mut Vec<PageId>,
        steps: &mut Steps,
    ) -> Result<Option<Turn>> {
        let staged = large.staged.as_ref().expect("it has been staged once");
        let (many, all) = (self.many_leaves(), staged.leaves.len() + staged.left_to_applier());
        if all < many {
            return Ok(None);
        }
        let handle = self.writer()?.clone();
        let turn = self.client.unless_cancelled(handle.staging_turn.clone().lock_owned()).await?;
        let mut worth_a_pass = many..usize::MAX;
        loop {
            self.client.unless_cancelled(handle.progress.applied(handle.last_commit())).await??;
            let left = large.staged.as_ref().map_or(0, Staged::left_to_applier);
            if !worth_a_pass.contains(&left) {
                return Ok(Some(turn));
            }
            worth_a_pass.end = left - left / GAIN_SHARE;
            tracing::debug!("staging a commit's leaves again");
            leaves.clear();
            let (sorted, mut next) = (Sorted { writes, positions: &large.sorted }, 0);
            while next < large.sorted.len() {
                if self.has_run_long(1) {
                    self.pause().await?;
                }
                self.refresh()?;
                let (leaf, rows) = sorted.leaf_at(next, &self.view.base).await?;
                leaves.extend(leaf);
                next = rows.end;
            }
            self.stage(writes, large, leaves, steps).await?;
        }
    }

    /// The applier pins all the leaves that it merges in a round. Those that the cache cannot spare
    /// room for are memory that this client causes.
    fn charge_for_unstaged(&self, large: &mut Large) -> Result<()> {
        let unstaged = large.staged.as_ref().map_or(0, Staged::left_to_applier);
        let spare = self.view.base.cache.capacity_in_pages() / STAGED_CACHE_SHARE;
        let bytes = unstaged.saturating_sub(spare) * BYTES_PER_UNSTAGED_LEAF;
        let charge = self.client.account().charge_for(bytes).map_err(Error::OutOfMemory)?;
        *large.unstaged_memory.get_mut() = Some(charge);
        Ok(())
    }

    /// The fewest leaves that are worth staging for their number alone.
    fn many_leaves(&self) -> usize {
        MIN_STAGED_LEAVES.min(self.view.base.cache.capacity_in_pages() / STAGED_CACHE_SHARE)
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
                    self.view.base.cache.summary_format(),
                );
                steps.log(leaves, &prebuilt_run.pages).await?;
            }
        }
        Ok(())
    }

    fn is_worth_staging(&self, writes: &Writes, large: &Large, leaves: usize) -> bool {
        let prebuilt: usize =
            large.prebuilt_runs.iter().map(|prebuilt_run| prebuilt_run.rows.len()).sum();
        let rows = large.sorted.len() - prebuilt;
        rows >= MIN_STAGED_ROWS
            || rows * (writes.memory() / writes.all().len()) >= MIN_STAGED_BYTES
            || leaves >= self.many_leaves()
    }

    /// Merges the other rows into copies of `leaves`, or plans their records. Keeps what is still good of
    /// an earlier pass.
    async fn stage(
        &mut self,
        writes: &Writes,
        large: &mut Large,
        leaves: &[PageId],
        steps: &mut Steps,
    ) -> Result<()> {
        tracing::debug!("staging leaves ahead of a commit");
        let leaves = &leaves[..leaves.len().min(MAX_STAGED_LEAVES)];
        let (handle, watch) = (self.writer()?.clone(), Watch::new(leaves));
        // Every batch after the views that are taken below is then noted in the watch.
        let watching = Task::Watch(Arc::downgrade(&watch));
        let watched = handle.writer.order_task(watching, Writes::default())?;
        self.client.unless_cancelled(handle.progress.applied(watched)).await??;

        let sorted = Sorted { writes, positions: &large.sorted };
        let prebuilt = large.prebuilt_runs.iter().map(PrebuiltRun::rows_with_ends).collect();
        // What is logged ahead counts again at the commit.
        let has_room = handle.has_room_for(Need::Growth(2 * (leaves.len() * PAGE_SIZE) as u64));
        let shares = handle.shares();
        let mut stager = Stager::new(watch, sorted, prebuilt, shares, has_room);
        if let Some(earlier) = large.staged.take() {
            stager.resume(earlier);
        }
        while !stager.is_done() {
            self.pause().await?;
            self.refresh()?;
            stager.advance(&self.view.base).await?;
            while let Some(leaves) = stager.take_step() {
                steps.log(leaves, &stager.reservation()).await?;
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

/// Those of `some` writes whose values must be external, with the values.
fn long_writes<'w>(
    writes: &'w Writes,
    some: impl Iterator<Item = &'w Write>,
) -> Vec<(&'w Write, &'w [u8])> {
    let if_long = |write| {
        let row = writes.row(write);
        Some((write, row.value.filter(|value| External::is_needed(row.key, value))?))
    };
    some.filter_map(if_long).collect()
}

fn count_leaves_that_can_be_shadowed(writes: &[Write]) -> usize {
    let movable = writes.iter().filter(|write| !write.tree.is_built_in());
    FxHashSet::from_iter(movable.filter_map(|write| write.hint.leaf())).len()
}

/// The leaves that the writes go to, each once and sorted. Those that can be written blind are left out,
/// unless the writes are so many that even that would hold the applier up, or so large that it would run
/// out of room in the batch, and read and move their leaves after all. Also says how many are left out.
fn needed_leaves(writes: &Writes, shares: Shares) -> (Vec<PageId>, usize) {
    let spares_blind =
        writes.all().len() < MIN_STAGED_ROWS && writes.memory() < shares.changes_of_worker();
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
    let blind = demands.keys().filter(|leaf| leaves.binary_search(leaf).is_err()).count();
    (leaves, blind)
}
