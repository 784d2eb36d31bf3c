//! Planning and applying a round's commits, for some of the trees. Trees share no page, so in a
//! large round several lanes work side by side.

use std::cmp::Ordering;
use std::sync::Arc;

use ledgerline_host::{Host, Priority};
use ledgerline_log::page::compare_keys;
use ledgerline_log::{Lsn, Record, prefetch};
use smallvec::SmallVec;
use tokio::sync::{Mutex, mpsc, oneshot};

use super::writes::Write;
use super::{Chunk, Commit, Writes};
use crate::cache::Cache;
use crate::tree::{Anchored, AsRow, Merger, Records, Row, Space};
use crate::{Error, Result, TreeId};

/// How many commits early their memory is asked for.
const LOOK_AHEAD: usize = 3;

pub(super) struct Round {
    pub cache: Arc<Cache>,
    pub space: Arc<Mutex<Space>>,
    pub chunks: Vec<Arc<Chunk>>,
    /// The applier's own rows.
    pub own: Writes,
    /// The lane of each busy tree. All others go to lane zero.
    pub lanes: SmallVec<[(TreeId, usize); 8]>,
}

#[derive(Default)]
pub(super) struct Plan {
    /// For pages that nothing refers to until `changes` are applied.
    pub fresh: Records,
    pub changes: Records,
    pub rows_by_tree: Vec<(TreeId, usize)>,
}

impl Plan {
    /// New pages come first, so that a reader that is led to one finds it.
    pub fn records(&self) -> impl Iterator<Item = Record<'_>> {
        self.fresh.iter().chain(self.changes.iter())
    }

    pub fn apply(&self, cache: &Cache, lsn: Lsn) {
        cache.apply(lsn, &self.records().collect::<Vec<_>>());
    }
}

impl Round {
    pub async fn plan(&self, lane: usize) -> Result<Plan> {
        let chunks = self.chunks.iter();
        let commits: Vec<&Commit> = chunks.flat_map(|chunk| chunk.commits(chunk.len())).collect();
        let merger = Merger::new(&self.cache, &self.space);
        let mut spoiled = Vec::new();
        loop {
            let (rows, mut grafts, large_values) = self.gather(lane, &commits, &spoiled);
            let known = spoiled.len();
            for &anchored in &grafts {
                if !ends_are_adjacent(&rows, anchored) || !merger.is_gap(anchored).await? {
                    spoiled.push(anchored);
                }
            }
            if spoiled.len() > known {
                tracing::debug!("a key came between the ends of a graft");
                continue;
            }
            grafts.sort_by_key(|anchored| (anchored.tree, anchored.ends[0]));
            let (fresh, changes) = merger.merge(&rows, grafts, large_values).await?;
            let trees = rows.chunk_by(|a, b| a.tree() == b.tree());
            let rows_by_tree = trees.map(|rows| (rows[0].tree(), rows.len())).collect();
            return Ok(Plan { fresh, changes, rows_by_tree });
        }
    }

    /// The lane's final rows in order, its grafts, and whether any value may be external.
    fn gather<'a>(
        &'a self,
        lane: usize,
        commits: &[&'a Commit],
        spoiled: &[Anchored<'a>],
    ) -> (Vec<Sortable<'a>>, Vec<Anchored<'a>>, bool) {
        let lane_of = |tree| self.lanes.iter().find(|busy| busy.0 == tree).map_or(0, |busy| busy.1);
        let (mut rows, mut grafts) = (Vec::with_capacity(commits.len() * 8), Vec::new());
        let mut add = |writes: &'a Writes, write: &'a Write| {
            if lane_of(write.tree) == lane {
                rows.push(Sortable::new(writes, write));
            }
        };
        let mut large_values = false;
        for (index, commit) in commits.iter().enumerate() {
            commits.get(index + 2 * LOOK_AHEAD).into_iter().for_each(|commit| commit.expect());
            commits.get(index + LOOK_AHEAD).into_iter().for_each(|commit| commit.writes.expect());
            large_values |= commit.large_values;
            let writes = &commit.writes;
            let Some(large) = &commit.large else {
                writes.all().iter().for_each(|write| add(writes, write));
                continue;
            };
            let write = |at: usize| &writes.all()[large.sorted[at] as usize];
            let mut start = 0;
            for graft in &large.grafts {
                let ends = [write(graft.rows.start - 1), write(graft.rows.end)];
                let tree = ends[0].tree;
                if lane_of(tree) == lane && !spoiled.iter().any(|it| std::ptr::eq(it.graft, graft))
                {
                    (start..graft.rows.start).for_each(|at| add(writes, write(at)));
                    start = graft.rows.end;
                    grafts.push(Anchored { graft, tree, ends: ends.map(|end| writes.key(end)) });
                }
            }
            (start..large.sorted.len()).for_each(|at| add(writes, write(at)));
        }
        self.own.all().iter().for_each(|write| add(&self.own, write));

        // The sort is stable, so of the writes to one key the last comes last.
        rows.sort_by(Sortable::compare);
        rows.dedup_by(|later, earlier| {
            let same = later.compare(earlier).is_eq();
            if same {
                *earlier = *later;
            }
            same
        });
        (rows, grafts, large_values)
    }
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
    fn expect(&self) {
        prefetch::for_reading(self.write);
        prefetch::for_reading(self.writes);
    }
}

/// A task that works a lane other than the applier's own. It ends when this is dropped.
pub(super) struct Helper(mpsc::UnboundedSender<Job>);

enum Job {
    Plan(Arc<Round>, oneshot::Sender<Result<Arc<Plan>>>),
    Apply(Arc<Plan>, Lsn, oneshot::Sender<()>),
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
                    Job::Apply(plan, lsn, done) => {
                        plan.apply(&cache, lsn);
                        _ = done.send(());
                    }
                }
            }
        };
        host.runtime.spawn_dedicated("applier", Priority::Foreground, Box::pin(work));
        Self(sender)
    }

    /// The work starts at once, as with `apply`.
    pub fn plan(&self, round: Arc<Round>) -> impl Future<Output = Result<Arc<Plan>>> + use<> {
        let (done, plan) = oneshot::channel();
        _ = self.0.send(Job::Plan(round, done));
        async { plan.await.unwrap_or(Err(Error::Deposed)) }
    }

    pub fn apply(&self, plan: Arc<Plan>, lsn: Lsn) -> impl Future<Output = Result<()>> + use<> {
        let (done, applied) = oneshot::channel();
        _ = self.0.send(Job::Apply(plan, lsn, done));
        async { applied.await.map_err(|_| Error::Deposed) }
    }
}
