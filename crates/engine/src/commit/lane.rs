//! Planning and applying a round's commits, for one range of keys. The ranges share no page
//! (`sharing.rs`), so in a large round several lanes work side by side.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use ledgerline_host::{Host, Priority};
use ledgerline_log::page::compare_keys;
use ledgerline_log::{Lsn, PageId, prefetch};
use rustc_hash::FxHashSet;
use tokio::sync::{Mutex, mpsc, oneshot};

use super::sharing::{Ranges, Sample, sample};
use super::writes::Write;
use super::{Chunk, Commit, Large, Writes};
use crate::cache::Cache;
use crate::tree::{
    Anchored, AsRow, Candidate, External, LeafNotes, Lifts, Merger, Plan, Row, Shares, Space,
    Staged, Work,
};
use crate::{Error, Result, TreeId};

/// How many commits early their memory is asked for.
const LOOK_AHEAD: usize = 3;

pub(super) struct Round {
    pub cache: Arc<Cache>,
    pub space: Arc<Mutex<Space>>,
    pub notes: Arc<LeafNotes>,
    /// The batch before this round's.
    pub last_batch: Lsn,
    pub shares: Shares,
    pub chunks: Vec<Arc<Chunk>>,
    /// The applier's own rows.
    pub own: Writes,
    pub ranges: Ranges,
}

/// What one lane made of a round.
pub(super) struct Planned {
    pub plan: Plan,
    /// What its parents of leaves ask of the pages above them.
    pub lifts: Lifts,
    pub samples: Vec<Sample>,
}

/// What was prepared ahead and has turned out to be of no use.
#[derive(Default)]
struct Spoiled<'a> {
    grafts: Vec<Anchored<'a>>,
    /// Staged leaves that another row of the round goes to.
    leaves: FxHashSet<PageId>,
    /// Trees with staged leaves that have been freed.
    trees: FxHashSet<TreeId>,
}

impl Spoiled<'_> {
    fn len(&self) -> usize {
        self.grafts.len() + self.leaves.len() + self.trees.len()
    }
}

impl Round {
    pub async fn plan(&self, lane: usize) -> Result<Planned> {
        let chunks = self.chunks.iter();
        let commits: Vec<&Commit> = chunks.flat_map(|chunk| chunk.commits(chunk.len())).collect();
        let merger =
            Merger::new(&self.cache, &self.space, &self.notes, self.last_batch, self.shares);
        let mut spoiled = Spoiled::default();
        // The rows of whatever is spoiled join the others, and may spoil something else in turn.
        loop {
            let mut work = self.gather(lane, &commits, &spoiled);
            let known = spoiled.len();
            for &anchored in &work.grafts {
                if !ends_are_adjacent(&work.rows, anchored) || !merger.is_gap(anchored).await? {
                    tracing::debug!("a key came between the ends of a graft");
                    spoiled.grafts.push(anchored);
                }
            }
            if !work.staged.is_empty() {
                Box::pin(spoil_shared_leaves(&merger, &work, &mut spoiled)).await?;
            }
            if spoiled.len() > known {
                continue;
            }
            work.grafts.sort_by_key(|anchored| (anchored.tree, anchored.ends[0]));
            let samples = sample(&work.rows);
            let (plan, lifts) = merger.merge(work).await?;
            return Ok(Planned { plan, lifts, samples });
        }
    }

    #[inline]
    fn lane_of(&self, writes: &Writes, write: &Write) -> usize {
        self.ranges.lane_of(write.tree, || writes.key(write))
    }

    /// Sorts what a large commit has prepared for this lane into `work`. Returns the ranges of its
    /// sorted rows that are thereby dealt with, in order.
    fn take_prepared<'a>(
        &self,
        lane: usize,
        (writes, large): (&'a Writes, &'a Large),
        (spoiled, fits_batch): (&Spoiled<'a>, bool),
        work: &mut Work<'a, Sortable<'a>>,
    ) -> Vec<Range<usize>> {
        let write = |at: usize| &writes.all()[large.sorted[at] as usize];
        let mut taken = Vec::new();
        for graft in &large.grafts {
            let ends = [write(graft.rows.start - 1), write(graft.rows.end)];
            let tree = ends[0].tree;
            assert_eq!(ends[1].tree, tree, "a graft lies in one tree");
            let is_spoiled = spoiled.grafts.iter().any(|it| std::ptr::eq(it.graft, graft));
            if self.lane_of(writes, ends[0]) == lane && !is_spoiled {
                taken.push(graft.rows.clone());
                work.grafts.push(Anchored { graft, tree, ends: ends.map(|end| writes.key(end)) });
            }
        }
        let Some(staged) = &large.staged else { return taken };
        let is_own = |first_row| self.lane_of(writes, write(first_row)) == lane;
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

    /// The lane's share of the round.
    fn gather<'a>(
        &'a self,
        lane: usize,
        commits: &[&'a Commit],
        spoiled: &Spoiled<'a>,
    ) -> Work<'a, Sortable<'a>> {
        let mut work = Work::default();
        let (mut rows, mut has_blind_hints) = (Vec::with_capacity(commits.len() * 8), false);
        let mut add = |writes: &'a Writes, write: &'a Write| {
            if self.lane_of(writes, write) == lane {
                rows.push(Sortable::new(writes, write));
                has_blind_hints |= write.hint.is_blind();
            }
        };
        let mut staged_bytes = 0;
        for (index, commit) in commits.iter().enumerate() {
            commits.get(index + 2 * LOOK_AHEAD).into_iter().for_each(|commit| commit.expect());
            commits.get(index + LOOK_AHEAD).into_iter().for_each(|commit| commit.writes.expect());
            work.large_values |= commit.large_values;
            let writes = &commit.writes;
            let Some(large) = &commit.large else {
                writes.all().iter().for_each(|write| add(writes, write));
                continue;
            };
            // One commit's always fit, or it would have been refused.
            let is_first = staged_bytes == 0;
            staged_bytes += large.staged.as_ref().map_or(0, Staged::batch_bytes);
            let usable = (spoiled, is_first || staged_bytes <= self.shares.staged_in_round());
            let taken = self.take_prepared(lane, (writes, large), usable, &mut work);
            let (mut start, all) = (0, large.sorted.len());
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
    let (mut leaves, mut trees) = (FxHashSet::default(), FxHashSet::default());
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

/// Whether nothing else in the round touches the graft's run, its ends included.
fn ends_are_adjacent(rows: &[Sortable<'_>], anchored: Anchored<'_>) -> bool {
    let Anchored { tree, ends, .. } = anchored;
    let first = rows.partition_point(|row| (row.tree(), row.as_row().key) < (tree, ends[0]));
    let own = |row: &Sortable<'_>, end: &[u8]| std::ptr::eq(row.as_row().key, end);
    matches!(&rows[first..], [low, high, ..] if own(low, ends[0]) && own(high, ends[1]))
}

/// One write, with what most comparisons need at hand.
#[derive(Clone, Copy)]
struct Sortable<'a> {
    /// The tree, and the key's first bytes.
    prefix: u128,
    writes: &'a Writes,
    write: &'a Write,
}

impl<'a> Sortable<'a> {
    #[inline]
    fn new(writes: &'a Writes, write: &'a Write) -> Self {
        let key = writes.key(write);
        let padded = || std::array::from_fn(|index| key.get(index).copied().unwrap_or(0));
        let start = key.first_chunk().copied().unwrap_or_else(padded);
        let prefix = u128::from(write.tree.0) << 64 | u128::from(u64::from_be_bytes(start));
        Self { prefix, writes, write }
    }

    #[inline]
    fn tree(&self) -> TreeId {
        TreeId((self.prefix >> 64) as u64)
    }

    #[inline]
    fn compare(&self, other: &Self) -> Ordering {
        let keys = || compare_keys(self.writes.key(self.write), other.writes.key(other.write));
        self.prefix.cmp(&other.prefix).then_with(keys)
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
    fn expect(&self) {
        prefetch::for_reading(self.write);
        prefetch::for_reading(self.writes);
    }
}

/// A task that works a lane other than the applier's own. It ends when this is dropped.
pub(super) struct Helper(mpsc::UnboundedSender<Job>);

enum Job {
    Plan(Arc<Round>, oneshot::Sender<Result<Arc<Planned>>>),
    Apply(Arc<Planned>, Lsn, oneshot::Sender<()>),
}

impl Helper {
    pub fn start(host: &Host, cache: Arc<Cache>, lane: usize) -> Self {
        let (sender, mut jobs) = mpsc::unbounded_channel();
        let work = async move {
            while let Some(job) = jobs.recv().await {
                match job {
                    Job::Plan(round, done) => {
                        let plan = round.plan(lane).await.map(Arc::new);
                        drop(round);
                        _ = done.send(plan);
                    }
                    Job::Apply(planned, lsn, done) => {
                        planned.plan.apply(&cache, lsn);
                        _ = done.send(());
                    }
                }
            }
        };
        host.runtime.spawn_dedicated("applier", Priority::Foreground, Box::pin(work));
        Self(sender)
    }

    /// The work starts at once, as with `apply`.
    pub fn plan(&self, round: Arc<Round>) -> impl Future<Output = Result<Arc<Planned>>> + use<> {
        let (done, plan) = oneshot::channel();
        _ = self.0.send(Job::Plan(round, done));
        async { plan.await.unwrap_or(Err(Error::Deposed)) }
    }

    pub fn apply(&self, plan: Arc<Planned>, lsn: Lsn) -> impl Future<Output = Result<()>> + use<> {
        let (done, applied) = oneshot::channel();
        _ = self.0.send(Job::Apply(plan, lsn, done));
        async { applied.await.map_err(|_| Error::Deposed) }
    }
}
