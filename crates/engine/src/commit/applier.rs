//! The one task that changes pages on the writer. Each round it takes every ordered commit, plans
//! their records, ships them, applies them, and publishes the new pages.

use std::collections::VecDeque;
use std::sync::Arc;

use ledgerline_host::Instant;
use ledgerline_log::page::compare_keys;
use ledgerline_log::port::Log;
use ledgerline_log::{Lsn, ReadPoint, Record, prefetch};

use super::progress::Shipped;
use super::writer::Closed;
use super::writes::Write;
use super::{Chunk, Commit, RowKey, Task, Writer, Writes};
use crate::cache::{Base, Cache};
use crate::tree::{AsRow, CATALOG_STAMP, External, Hint, Merger, Records, Row, Space};
use crate::{Error, Result, TreeId};

/// When a round makes more new pages than this, they go ahead in batches of this size.
const PRELUDE_BYTES: usize = 2 << 20;
/// How many of those may be in flight (R3).
const PRELUDES_IN_FLIGHT: usize = 8;
/// Bounds the applied commits that are kept for old snapshots to check for conflicts.
const MAX_HISTORY_BYTES: usize = 128 << 20;
/// Buckets looked at for each page that the cache is over its bound.
const EVICTION_EFFORT: usize = 32;
/// How many commits early their memory is asked for.
const LOOK_AHEAD: usize = 3;

pub(super) struct Applier {
    writer: Arc<Writer>,
    cache: Arc<Cache>,
    /// The last one published.
    base: Arc<Base>,
    log: Arc<dyn Log>,
    space: Space,
    next_lsn: Lsn,
    /// The last batch shipped.
    point: ReadPoint,
    last_close: Instant,
    last_commits: usize,
    /// Applied chunks with their sizes, oldest first.
    history: VecDeque<(Arc<Chunk>, usize)>,
    history_bytes: usize,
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
        let start = key
            .first_chunk()
            .copied()
            .unwrap_or_else(|| std::array::from_fn(|index| key.get(index).copied().unwrap_or(0)));
        let prefix = u128::from(write.tree.0) << 64 | u128::from(u64::from_be_bytes(start));
        Self { prefix, writes, write }
    }

    #[inline]
    fn compare(&self, other: &Self) -> std::cmp::Ordering {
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

impl Applier {
    pub fn new(writer: Arc<Writer>, cut: &Arc<Base>, log: Arc<dyn Log>, first: Lsn) -> Self {
        Self {
            writer,
            cache: cut.cache.clone(),
            base: cut.clone(),
            log,
            space: Space::new(cut.cache.clone()),
            next_lsn: first,
            point: cut.point.clone(),
            last_close: Instant::default(),
            last_commits: 0,
            history: VecDeque::new(),
            history_bytes: 0,
        }
    }

    pub async fn run(mut self) {
        while !self.writer.progress.is_deposed() {
            self.cache.trim(self.cache.excess() * EVICTION_EFFORT);
            if self.writer.is_idle() {
                self.writer.work.notified().await;
                continue;
            }
            self.keep_pace().await;
            match self.round().await {
                Ok(()) => {}
                Err(Error::Deposed) => return,
                // Later commits may have read these, so there is no going on without them.
                Err(error) => {
                    return self
                        .writer
                        .host
                        .runtime
                        .halt(&format!("cannot apply commits: {error}"));
                }
            }
        }
    }

    /// A batch closes at once if none is in flight, and otherwise at the fleet's pace.
    async fn keep_pace(&mut self) {
        let Writer { host, progress, .. } = &*self.writer;
        let caught_up = || progress.durable_lsn() >= self.point.lsn();
        let wait = (self.last_close + self.log.pace()).since(host.now());
        if !wait.is_zero() && !caught_up() {
            host.timeout(wait, progress.until(caught_up)).await;
        }
        self.last_close = host.now();
    }

    async fn round(&mut self) -> Result<()> {
        let closed = self.writer.close_batch(Chunk::for_small(self.last_commits * 2));
        let commits: Vec<&Commit> =
            closed.chunks.iter().flat_map(|chunk| chunk.commits(chunk.len())).collect();
        self.last_commits = commits.len();

        self.cache.turn_round();
        let (fresh, changes) = self.plan(&commits).await?;
        let mut records = self.ship_preludes(&fresh).await?;
        records.extend(changes.iter());
        let lsn = if records.is_empty() { self.point.lsn() } else { self.next_lsn };
        let Closed { last_commit, weight, .. } = closed;
        self.writer.counters.commits.inc_by(commits.len() as u64);
        self.writer.progress.ship(Shipped { lsn, last_commit, weight });
        if !records.is_empty() {
            self.ship(&records);
        }
        self.cache.turn_round();

        self.base = self.base.advance(self.point.clone());
        self.writer.finish_batch(&closed, self.base.clone());
        self.remember(closed.chunks);
        Ok(())
    }

    /// The records for new pages, and the others.
    async fn plan(&mut self, commits: &[&Commit]) -> Result<(Records, Records)> {
        let mut merger = Merger::new(&self.cache, &mut self.space);
        let (mut own, mut large_values) = (Writes::default(), false);
        let mut rows = Vec::with_capacity(commits.len() * 8);
        let mut enlist = |list: TreeId, tree: TreeId| {
            own.push(RowKey::new(list, &tree.key()), Some(&[]), Hint::default());
        };
        for (index, commit) in commits.iter().enumerate() {
            commits.get(index + 2 * LOOK_AHEAD).into_iter().for_each(|commit| commit.expect());
            commits.get(index + LOOK_AHEAD).into_iter().for_each(|commit| commit.writes.expect());
            match &commit.task {
                None => {}
                Some(Task::CreateTree(slot)) => {
                    let tree = merger.create_tree().await?;
                    enlist(TreeId::DOOMED, *slot.get_or_init(|| tree));
                }
                Some(Task::Free { root, extents }) => {
                    root.iter().for_each(|tree| merger.disown(tree.root()));
                    extents.iter().for_each(|&extent| merger.space.free(extent));
                }
            }
            for write in commit.effective() {
                let row = commit.writes.row(write);
                if row.value.is_some_and(|value| External::is_needed(row.key, value)) {
                    enlist(TreeId::WITH_EXTERNALS, row.tree);
                    large_values = true;
                }
                rows.push(Sortable::new(&commit.writes, write));
            }
        }
        rows.extend(own.all().iter().map(|write| Sortable::new(&own, write)));
        rows.sort_by(Sortable::compare);
        rows.dedup_by(|later, earlier| {
            let same = later.compare(earlier).is_eq();
            if same {
                *earlier = *later;
            }
            same
        });

        merger.merge(&rows, large_values).await?;
        if commits.iter().any(|commit| commit.changes_catalog) {
            merger.disown(CATALOG_STAMP);
        }
        let Merger { fresh, mut changes, .. } = merger;
        self.space.finish(&mut changes).await?;
        Ok((fresh, changes))
    }

    /// Ships new pages ahead, and returns those that are left. Until the round's last batch nothing
    /// refers to them and they count as free, so a cut in between loses nothing.
    async fn ship_preludes<'r>(&mut self, fresh: &'r Records) -> Result<Vec<Record<'r>>> {
        let (mut records, mut bytes, mut in_flight) = (Vec::new(), 0, VecDeque::new());
        for record in fresh.iter() {
            records.push(record);
            bytes += record.change.len();
            if bytes >= PRELUDE_BYTES {
                in_flight.push_back(self.next_lsn);
                self.ship(&records);
                (records, bytes) = (Vec::new(), 0);
                if in_flight.len() == PRELUDES_IN_FLIGHT {
                    let (oldest, progress) = (in_flight.pop_front(), &self.writer.progress);
                    progress.until(|| Some(progress.durable_lsn()) >= oldest).await?;
                    self.cache.trim(self.cache.excess() * EVICTION_EFFORT);
                }
            }
        }
        Ok(records)
    }

    fn ship(&mut self, records: &[Record<'_>]) {
        let lsn = self.next_lsn;
        self.next_lsn = lsn.next();
        self.point = self.log.append(lsn, records);
        self.cache.apply(lsn, records);
        let counters = &self.writer.counters;
        counters.batches.inc();
        counters.log_bytes.inc_by(records.iter().map(|record| record.change.len() as u64).sum());
    }

    /// Keeps each chunk while a snapshot holds it or an earlier one, within the bound.
    fn remember(&mut self, chunks: Vec<Arc<Chunk>>) {
        for chunk in chunks {
            let commits = chunk.commits(chunk.len());
            let bytes = commits.map(|commit| size_of::<Commit>() + commit.writes.memory());
            let bytes = bytes.sum::<usize>() + chunk.memory();
            self.history_bytes += bytes;
            self.history.push_back((chunk, bytes));
        }
        while let Some((oldest, bytes)) = self.history.front()
            && (Arc::strong_count(oldest) == 1 || self.history_bytes > MAX_HISTORY_BYTES)
        {
            self.history_bytes -= bytes;
            self.history.pop_front();
        }
    }
}
