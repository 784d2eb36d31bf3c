//! Planning and applying a round's commits, for one range of keys. The ranges share no page
//! (`sharing.rs`), so in a large round several apply workers run side by side.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::Runtime;
use ledgerline_log::page::compare_keys;
use ledgerline_log::{Lsn, PageId, prefetch};
use rustc_hash::FxHashSet;
use tokio::sync::Mutex;

use super::fit::WorstCase;
use super::sharing::{Grain, Ranges, Sample, ShareRange};
use super::writes::Write;
use super::{Chunk, Commit, Large, Writes};
use crate::cache::Cache;
use crate::tree::{
    Anchored, AsRow, Candidate, External, LeafNotes, Lifts, Merger, Plan, Row, Shares, Space,
    Staged, Work,
};
use crate::{Result, TreeId};

/// How many commits early their memory is prefetched.
const LOOK_AHEAD: usize = 6;

pub(super) struct Round {
    pub runtime: Arc<dyn Runtime>,
    pub cache: Arc<Cache>,
    pub space: Arc<Mutex<Space>>,
    pub notes: Arc<LeafNotes>,
    /// The batch before this round's.
    pub last_batch: Lsn,
    pub shares: Shares,
    /// No commit has counted a split ahead in its need, so none is made while storage is short of room.
    pub may_split_ahead: bool,
    pub chunks: Vec<Arc<Chunk>>,
    /// The applier's own rows.
    pub own: Writes,
    /// How many rows there are in all.
    pub rows: usize,
    pub ranges: Ranges,
    pub grain: Grain,
}

/// What one worker made of a round.
#[derive(Default)]
pub(super) struct Planned {
    pub plan: Plan,
    /// What its parents of leaves ask of the pages above them.
    pub lifts: Lifts,
    pub samples: Vec<Sample>,
    pub took: Duration,
}

/// What was prepared ahead and has turned out to be of no use.
#[derive(Default)]
struct Spoiled<'a> {
    prebuilt_runs: Vec<Anchored<'a>>,
    /// Staged leaves that another row of the round goes to.
    leaves: FxHashSet<PageId>,
    /// Trees with staged leaves that have been freed.
    trees: FxHashSet<TreeId>,
}

impl Spoiled<'_> {
    fn len(&self) -> usize {
        self.prebuilt_runs.len() + self.leaves.len() + self.trees.len()
    }
}

impl Round {
    /// Plans one share. `bound` is told the most that it can add to the batch, whenever more is known.
    pub async fn plan(&self, share: usize, bound: impl Fn(usize)) -> Result<Planned> {
        let t0 = super::race::at();
        let began = self.runtime.now();
        let (chunks, range) = (self.chunks.iter(), self.ranges.of(share));
        let commits: Vec<&Commit> = chunks.flat_map(|chunk| chunk.commits(chunk.len())).collect();
        let shares = self.shares.among(self.ranges.shares());
        let merger = Merger::new(&self.cache, &self.space, &self.notes, self.last_batch, shares);
        let mut spoiled = Spoiled::default();
        // The rows of whatever is spoiled join the others, and may spoil something else in turn.
        loop {
            let mut work = self.gather(range, &commits, &spoiled);
            let known = spoiled.len();
            for &anchored in &work.prebuilt_runs {
                if !ends_are_adjacent(&work.rows, anchored) || !merger.is_gap(anchored).await? {
                    tracing::debug!("a key came between the ends of a prebuilt run");
                    spoiled.prebuilt_runs.push(anchored);
                }
            }
            if !work.staged.is_empty() {
                Box::pin(spoil_shared_leaves(&merger, &work, &mut spoiled)).await?;
            }
            if spoiled.len() > known {
                continue;
            }
            work.prebuilt_runs.sort_by_key(|anchored| (anchored.tree, anchored.ends[0]));
            work.full_leaves = self.notes.full_leaves.take(self.last_batch, |tree, key| {
                self.may_split_ahead
                    && range.has(tree, || key)
                    && work.rows.binary_search_by_key(&tree, Sortable::tree).is_ok()
            });
            let samples = self.grain.sample(&work.rows);
            let worst = self.worst_case(&work);
            bound(worst.before_planning());
            self.grain.let_others_gather().await;
            let (t1, n, tree) = (super::race::at(), work.rows.len(), work.rows.first().map_or(0, |it| it.tree.0));
            let (plan, lifts) = merger.merge(work).await?;
            super::race::share(tree, n, [t0, t1, super::race::at()], plan.len());
            bound(worst.after_planning(&plan, &lifts));
            return Ok(Planned { plan, lifts, samples, took: self.runtime.now().since(began) });
        }
    }

    /// It leaves out what large commits have prepared, as no round with one is proven to fit.
    fn worst_case(&self, work: &Work<'_, Sortable<'_>>) -> WorstCase {
        let (mut worst, mut rows) = (WorstCase::default(), &work.rows[..]);
        while let Some(&Sortable { tree, .. }) = rows.first() {
            let count = rows.partition_point(|row| row.tree == tree);
            let splits_ahead = work.full_leaves.iter().filter(|leaf| leaf.tree() == tree).count();
            let mut root_level = None;
            self.cache.peek_if_ready(tree.root(), |root| root_level = Some(root.level()));
            worst.add(count + splits_ahead, root_level);
            rows = &rows[count..];
        }
        worst
    }

    /// Sorts what a large commit has prepared for this worker into `work`. Returns the ranges of its
    /// sorted rows that are thereby dealt with, in order.
    fn take_prepared<'a>(
        &self,
        range: ShareRange<'_>,
        (writes, large): (&'a Writes, &'a Large),
        (spoiled, fits_batch): (&Spoiled<'a>, bool),
        work: &mut Work<'a, Sortable<'a>>,
    ) -> Vec<Range<usize>> {
        let write = |at: usize| &writes.all()[large.sorted[at] as usize];
        let mut taken = Vec::new();
        for prebuilt_run in &large.prebuilt_runs {
            let ends = [write(prebuilt_run.rows.start - 1), write(prebuilt_run.rows.end)];
            let tree = ends[0].tree;
            assert_eq!(ends[1].tree, tree, "a prebuilt run lies in one tree");
            let is_spoiled =
                spoiled.prebuilt_runs.iter().any(|it| std::ptr::eq(it.prebuilt_run, prebuilt_run));
            if range.has(tree, || writes.key(ends[0])) && !is_spoiled {
                taken.push(prebuilt_run.rows.clone());
                work.prebuilt_runs.push(Anchored {
                    prebuilt_run,
                    tree,
                    ends: ends.map(|end| writes.key(end)),
                });
            }
        }
        let Some(staged) = &large.staged else { return taken };
        let is_own = |first| range.has(write(first).tree, || writes.key(write(first)));
        for leaf in staged.leaves.iter().filter(|leaf| is_own(leaf.rows.start)) {
            let candidate = Candidate { staged, leaf, key: writes.key(write(leaf.rows.start)) };
            let is_spoiled =
                spoiled.leaves.contains(&leaf.id) || spoiled.trees.contains(&leaf.tree);
            if fits_batch && !is_spoiled && staged.is_unchanged(leaf) {
                taken.push(leaf.rows.clone());
                work.staged.push(candidate);
            } else {
                work.discarded.push(candidate);
            }
        }
        taken.sort_by_key(|rows| rows.start);
        taken
    }

    /// The worker's share of the round.
    fn gather<'a>(
        &'a self,
        range: ShareRange<'_>,
        commits: &[&'a Commit],
        spoiled: &Spoiled<'a>,
    ) -> Work<'a, Sortable<'a>> {
        let mut work = Work::default();
        let mut rows = Vec::with_capacity(2 * self.rows / self.ranges.shares());
        let mut has_blind_hints = false;
        let mut add = |writes: &'a Writes, write: &'a Write| {
            if range.has(write.tree, || writes.key(write)) {
                rows.push(Sortable::new(writes, write));
                has_blind_hints |= write.hint.is_blind();
            } else {
                // No other share would look at this row, so it would be lost.
                assert!(!writes.is_sorted, "a sorted commit's rows are in order");
            }
        };
        let mut staged_bytes = 0;
        commits.iter().take(2 * LOOK_AHEAD).for_each(|commit| commit.prefetch());
        commits.iter().take(LOOK_AHEAD).for_each(|commit| commit.writes.prefetch());
        for (index, commit) in commits.iter().enumerate() {
            if let Some(commit) = commits.get(index + 2 * LOOK_AHEAD) {
                commit.prefetch();
            }
            if let Some(commit) = commits.get(index + LOOK_AHEAD) {
                commit.writes.prefetch();
            }
            work.large_values |= commit.large_values;
            let writes = &commit.writes;
            let Some(large) = &commit.large else {
                let part = if writes.is_sorted { range.part_of(writes) } else { writes.all() };
                part.iter().for_each(|write| add(writes, write));
                continue;
            };
            // One commit's always fit, or it would have been refused.
            let is_first = staged_bytes == 0;
            staged_bytes += large.staged.as_ref().map_or(0, Staged::batch_bytes);
            let usable = (spoiled, is_first || staged_bytes <= self.shares.staged_in_round());
            let taken = self.take_prepared(range, (writes, large), usable, &mut work);
            let mut start = 0;
            let all = large.sorted.len();
            for skipped in taken.into_iter().chain(std::iter::once(all..all)) {
                for &position in &large.sorted[start..skipped.start] {
                    add(writes, &writes.all()[position as usize]);
                }
                start = skipped.end;
            }
        }
        self.own.all().iter().for_each(|write| add(&self.own, write));

        // The sort is stable, so of the writes to one key the last comes last.
        rows.sort_by(Sortable::compare);
        rows.dedup_by(|later, earlier| {
            let same = later.compare(earlier).is_eq();
            if same {
                work.superseded.extend(earlier.logged_value().map(External::extent));
                *earlier = *later;
            }
            same
        });
        Work { rows, has_blind_hints, ..work }
    }
}

/// A page has one record in a batch. So a staged leaf is spoiled if any other row of the round goes
/// to it, or if two commits have staged it.
async fn spoil_shared_leaves<'a>(
    merger: &Merger<'a>,
    work: &Work<'a, Sortable<'a>>,
    spoiled: &mut Spoiled<'a>,
) -> Result<()> {
    let mut leaves = FxHashSet::default();
    let mut trees = FxHashSet::default();
    for Candidate { leaf, .. } in &work.staged {
        if !leaves.insert(leaf.id) {
            spoiled.leaves.insert(leaf.id);
        }
        if trees.insert(leaf.tree) && !merger.has_tree(leaf.tree).await? {
            spoiled.trees.insert(leaf.tree);
        }
    }
    let rows = work.rows.iter().filter(|row| trees.contains(&row.tree()));
    for leaf in merger.leaves_of(rows.map(AsRow::as_row)).await? {
        if leaves.contains(&leaf) {
            tracing::debug!("another row of the round goes to a staged leaf");
            spoiled.leaves.insert(leaf);
        }
    }
    Ok(())
}

/// Whether nothing else in the round touches the prebuilt run, its ends included.
fn ends_are_adjacent(rows: &[Sortable<'_>], anchored: Anchored<'_>) -> bool {
    let Anchored { tree, ends, .. } = anchored;
    let first = rows.partition_point(|row| (row.tree(), row.as_row().key) < (tree, ends[0]));
    let own = |row: &Sortable<'_>, end: &[u8]| std::ptr::eq(row.as_row().key, end);
    matches!(&rows[first..], [low, high, ..] if own(low, ends[0]) && own(high, ends[1]))
}

/// One write, with what most comparisons need at hand.
#[derive(Clone, Copy)]
struct Sortable<'a> {
    tree: TreeId,
    prefix: Prefix,
    writes: &'a Writes,
    write: &'a Write,
}

impl<'a> Sortable<'a> {
    #[inline]
    fn new(writes: &'a Writes, write: &'a Write) -> Self {
        Self { tree: write.tree, prefix: Prefix::of(writes.key(write)), writes, write }
    }

    #[inline]
    fn tree(&self) -> TreeId {
        self.tree
    }

    #[inline]
    fn compare(&self, other: &Self) -> Ordering {
        let keys = || match self.prefix.is_whole_key() {
            true => Ordering::Equal,
            false => compare_keys(self.writes.key(self.write), other.writes.key(other.write)),
        };
        (self.tree, self.prefix.number()).cmp(&(other.tree, other.prefix.number())).then_with(keys)
    }
}

/// A key's first 15 bytes, padded with zeros, and then its length up to 16. Keys whose prefixes differ
/// are in the order of those. It is two words so that it needs no more than their alignment.
#[derive(Clone, Copy)]
struct Prefix([u64; 2]);

impl Prefix {
    const BYTES: usize = size_of::<Self>();

    #[inline]
    fn of(key: &[u8]) -> Self {
        let word = |bytes: &[u8]| match bytes.first_chunk() {
            Some(word) => u64::from_be_bytes(*word),
            None => {
                (bytes.iter().enumerate()).map(|(at, &byte)| u64::from(byte) << (56 - 8 * at)).sum()
            }
        };
        let second = word(key.get(8..).unwrap_or_default());
        Self([word(key), second & !0xff | key.len().min(Self::BYTES) as u64])
    }

    #[inline]
    fn number(self) -> u128 {
        u128::from(self.0[0]) << 64 | u128::from(self.0[1])
    }

    #[inline]
    fn is_whole_key(self) -> bool {
        usize::from(self.0[1] as u8) < Self::BYTES
    }
}

impl AsRow for Sortable<'_> {
    #[inline]
    fn as_row(&self) -> Row<'_> {
        self.writes.row(self.write)
    }

    #[inline]
    fn logged_value(&self) -> Option<External> {
        self.writes.logged_value(self.write)
    }

    #[inline]
    fn prefetch(&self) {
        prefetch::for_reading(self.write);
        prefetch::for_reading(self.writes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefixes_order_keys_as_their_bytes_do() {
        let mut keys = vec![Vec::new()];
        for length in 0..18 {
            for (filler, last) in [(0, 0), (0, 1), (255, 0), (255, 255)] {
                keys.push([vec![filler; length], vec![last]].concat());
            }
        }
        for (left, right) in keys.iter().flat_map(|left| keys.iter().map(move |it| (left, it))) {
            let order = Prefix::of(left).number().cmp(&Prefix::of(right).number());
            let is_undecided = order.is_eq() && !Prefix::of(left).is_whole_key();
            assert!(is_undecided || order == left.cmp(right), "{left:?} and {right:?}");
        }
    }
}
