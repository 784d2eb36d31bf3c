//! What changes pages on the writer. Each round it takes every ordered commit, plans
//! their records, ships them, applies them, and publishes the new pages.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::clock::{CLOCK_PAGE, clock_change};
use ledgerline_log::port::Log;
use ledgerline_log::{Lsn, PageId, ReadPoint, Record};
use tokio::sync::Mutex;

use super::progress::Shipped;
use super::sharing::{Grain, Sample};
use super::splits::SMALL_ROUND_ROWS;
use super::threads::{Share, Threads};
use super::worker::{Planned, Round};
use super::writer::{Closed, Pending};
use super::{Chunk, RowKey, Task, Writer, Writes, reclaim};
use crate::cache::{Base, Cache};
use crate::tree::{
    CATALOG_STAMP, ChangedPages, Hint, LeafNotes, Merger, Plan, Records, Replaced, Space, Watch,
};
use crate::{Config, Error, Result, TreeId};

/// A batch costs nearly every storage node a wake-up and an fsync. So the more commits are waiting
/// for storage the longer one stays open, while a few clients are not held up at all.
const LINGER_PER_COMMIT: Duration = Duration::from_micros(10);
const MAX_LINGERING_COMMITS: u64 = 200;
/// When a round makes more bytes of new pages than this, they are shipped first, in early batches
/// of this size.
const EARLY_BATCH_BYTES: usize = 2 << 20;
/// A round of no more bytes than this goes without early batches, if one batch is sure to hold its
/// splits. So its LSN is known before it is planned.
const SMALL_ROUND_BYTES: usize = EARLY_BATCH_BYTES / 2;
/// How many early batches may be in flight (R3).
const EARLY_BATCHES_IN_FLIGHT: usize = 8;
/// Bounds the applied commits that are kept for old snapshots to check for conflicts.
const MAX_HISTORY_BYTES: usize = 128 << 20;
/// How many old chunks one round may free. Freeing all that a long snapshot held at once would stop
/// commits for tens of milliseconds.
const BACKLOG_FREED_PER_ROUND: usize = 8;
/// The applier has one more apply worker for so many cores, up to a bound.
const CORES_PER_WORKER_THREAD: usize = 2;
const MAX_WORKER_THREADS: usize = 3;
const MIN_CORES_FOR_WORKER_THREADS: usize = 4;

pub(super) struct Applier {
    writer: Arc<Writer>,
    cache: Arc<Cache>,
    /// The pages as of the last batch, as readers have them.
    base: Arc<Base>,
    log: Arc<dyn Log>,
    space: Arc<Mutex<Space>>,
    notes: Arc<LeafNotes>,
    threads: Threads,
    grain: Grain,
    next_lsn: Lsn,
    /// The read point of the last batch that was shipped.
    point: ReadPoint,
    last_close: Instant,
    last_commits: usize,
    /// A sample of the last round's keys, which is the best guess at how to share out the next
    /// round.
    samples: Vec<Sample>,
    /// Applied chunks with their sizes, oldest first.
    history: VecDeque<(Arc<Chunk>, usize)>,
    history_bytes: usize,
    /// One for each transaction that is staging leaves.
    watches: Vec<Weak<Watch>>,
    /// One for each transaction that is making shadow leaves.
    shadowers: Vec<Weak<ChangedPages>>,
    /// Pages that this round erases, unless it puts them to use.
    to_erase: Vec<PageId>,
    /// What the spilled commit of this round replaces, if it has one.
    replaced: Option<Arc<Replaced>>,
}

impl Closed {
    fn is_small(&self, cache: &Cache) -> bool {
        let Pending { tasks, rows, rows_by_tree, bytes, .. } = &self.pending;
        let root_level = |tree: TreeId| {
            let mut level = None;
            cache.peek_if_ready(tree.root(), |root| level = Some(root.level()));
            level
        };
        tasks.is_empty()
            && *rows <= SMALL_ROUND_ROWS
            && *bytes <= SMALL_ROUND_BYTES
            && !self.chunks.iter().any(|chunk| chunk.is_large())
            && rows_by_tree.splits_fit_batch(root_level)
    }
}

impl Applier {
    pub fn new(
        writer: Arc<Writer>,
        cut: &Arc<Base>,
        log: Arc<dyn Log>,
        first: Lsn,
        config: &Config,
    ) -> Self {
        let host = &writer.host;
        let cache = &cut.cache;
        let threads = match host.runtime.cores() {
            ..MIN_CORES_FOR_WORKER_THREADS => 0,
            cores => (cores / CORES_PER_WORKER_THREAD).min(MAX_WORKER_THREADS),
        };
        Self {
            threads: Threads::start(host, threads),
            grain: Grain::of(config),
            notes: writer.notes.clone(),
            writer,
            cache: cache.clone(),
            base: cut.clone(),
            log,
            space: Arc::new(Mutex::new(Space::new(cache.clone()))),
            next_lsn: first,
            point: cut.point.clone(),
            last_close: Instant::default(),
            last_commits: 0,
            samples: Vec::new(),
            history: VecDeque::new(),
            history_bytes: 0,
            watches: Vec::new(),
            shadowers: Vec::new(),
            to_erase: Vec::new(),
            replaced: None,
        }
    }

    pub async fn run(mut self) {
        while !self.writer.progress.is_deposed() {
            self.cache.trim();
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
                    let reason = format!("cannot apply commits: {error}");
                    return self.writer.host.runtime.halt(&reason);
                }
            }
        }
    }

    /// Group commit: waits until the open batch should close. Once it has lingered or is full, it
    /// closes at once if no batch is in flight, and otherwise at the fleet's pace. One with an
    /// urgent commit closes as soon as no more than one batch is in flight.
    async fn keep_pace(&mut self) {
        let Writer { host, progress, .. } = &*self.writer;
        let waiting = self.writer.last_commit().since(progress.durable_commit());
        let earliest =
            self.last_close + LINGER_PER_COMMIT * waiting.min(MAX_LINGERING_COMMITS) as u32;
        while earliest > host.now()
            && !self.writer.has_full_batch()
            && !progress.has_urgent_commit()
        {
            host.timeout(earliest.since(host.now()), self.writer.work.notified()).await;
        }
        let caught_up = || {
            let durable = progress.durable_lsn();
            durable >= self.point.lsn()
                || progress.has_urgent_commit() && durable.next() >= self.point.lsn()
        };
        let wait = (self.last_close + self.log.pace()).since(host.now());
        if !wait.is_zero() && !caught_up() {
            host.timeout(wait, progress.until(caught_up)).await;
        }
        self.last_close = host.now();
    }

    /// Turns all the commits that have been ordered into one batch of the log, and into new pages
    /// for readers.
    async fn round(&mut self) -> Result<()> {
        let mut closed = self.writer.close_batch(Chunk::for_small(self.last_commits * 2));
        self.last_commits = closed.chunks.iter().map(|chunk| chunk.len()).sum();
        self.writer.counters.commits.inc_by(self.last_commits as u64);

        self.cache.turn_round();
        let is_small = closed.is_small(&self.cache);
        let mut shares = self.plan(&mut closed, is_small).await?;
        let Writer { host, counters, .. } = &*self.writer;
        counters.stages.record_round(&closed.pending.sampled, self.last_close, host.now());
        let last_commit = closed.last_commit;
        let weight = closed.weight;
        self.ship(&mut shares, is_small, |lsn| Shipped { lsn, last_commit, weight }).await?;
        self.cache.turn_round();
        self.note_changes(&shares);

        self.base = self.base.advance(self.point.clone());
        self.writer.finish_batch(&closed, self.base.clone());
        self.remember(closed.chunks, closed.pending.bytes);
        Ok(())
    }

    /// Returns the workers' shares, and last that for the applier's tasks and for the pages above the
    /// workers' ranges. In a small round the workers' threads are applying theirs already.
    async fn plan(&mut self, closed: &mut Closed, is_small: bool) -> Result<Vec<Share>> {
        let mut chores = Plan::default();
        let mut own = Writes::default();
        // Tasks come first, since they may add rows of the applier's own to the round.
        for task in std::mem::take(&mut closed.pending.tasks) {
            self.plan_task(task, &mut chores, &mut own).await?;
        }
        if closed.pending.changes_catalog {
            chores.changes.disown(CATALOG_STAMP);
        }

        // The workers each merge one range of keys, and the levels above them are merged last.
        let mut merger = Merger::new(&self.cache, &self.space, &self.notes, self.point.lsn());
        let rows = closed.pending.rows;
        let threads = self.threads.len();
        let ranges = self.grain.divide(&mut merger, &self.samples, rows, threads).await?;
        let round = Arc::new(Round {
            cache: self.cache.clone(),
            space: self.space.clone(),
            notes: self.notes.clone(),
            last_batch: self.point.lsn(),
            chunks: closed.chunks.clone(),
            own,
            ranges,
            grain: self.grain,
        });
        let mut shares = self.threads.plan(round, is_small.then_some(self.next_lsn)).await?;
        let plans = || shares.iter().map(|share| &*share.planned);
        self.samples.clear();
        self.samples.extend(plans().flat_map(|planned| &planned.samples).cloned());
        let lifts: Vec<_> = plans().map(|planned| &planned.lifts).collect();
        let mut chores = merger.merge_upper_levels(chores, &lifts).await?;

        let mut space = self.space.lock().await;
        // The workers have freed the pages of whichever staged leaves they discarded.
        for staged in closed.chunks.iter().filter_map(|chunk| chunk.staged()) {
            space.claim(&staged.pages).await?;
        }
        // Nothing is allocated from here on, so a page that is free has no other record.
        self.to_erase.sort_unstable();
        self.to_erase.dedup();
        for page in self.to_erase.drain(..) {
            if space.is_free(page).await? {
                chores.unheld.disown(page);
            }
        }
        space.finish(&mut chores.changes).await?;
        let (lifts, samples) = Default::default();
        shares.push(Share::of_applier(Planned { plan: chores, lifts, samples }));
        Ok(shares)
    }

    /// Tells the transactions that are staging leaves which pages the last batch changed or unlinked.
    fn note_changes(&mut self, shares: &[Share]) {
        let (batch, replaced) = (self.point.lsn(), self.replaced.take());
        let pages = || {
            let records = shares.iter().flat_map(|share| share.planned.plan.records());
            let unlinked = replaced.iter().flat_map(|it| &it.leaves).map(|leaf| leaf.first);
            records.map(|record| record.page).chain(unlinked)
        };
        self.watches.retain(|watch| {
            let Some(watch) = watch.upgrade() else { return false };
            pages().for_each(|page| watch.note(page, batch));
            true
        });
        self.shadowers.retain(|changed| {
            let Some(changed) = changed.upgrade() else { return false };
            changed.note(batch, pages());
            true
        });
        if let Some(replaced) = replaced {
            replaced.trees.iter().for_each(|&tree| self.notes.relinks.note(tree, batch));
            self.writer.host.spawn(reclaim::erase_replaced(self.writer.clone(), replaced));
        }
    }

    async fn plan_task(&mut self, task: Task, plan: &mut Plan, own: &mut Writes) -> Result<()> {
        let mut space = self.space.lock().await;
        match task {
            Task::CreateTree(slot) => {
                let tree = space.allocate_tree().await?;
                plan.fresh.format(tree.root(), tree.0, 0, &[]);
                own.push(RowKey::new(TreeId::DOOMED, &tree.key()), Some(&[]), Hint::default());
                _ = slot.set(tree);
            }
            Task::Free { tree, extents } => {
                if let Some(tree) = tree {
                    plan.changes.disown(tree.root());
                }
                for extent in extents {
                    space.free(extent);
                }
            }
            Task::Erase(pages) => self.to_erase.extend(pages),
            Task::Prebuild { leaves, pages } => {
                let records = self.records_for_load(plan);
                for leaf in leaves.iter() {
                    records.push(space.reserve(&pages, 1).await?, leaf.change);
                }
            }
            Task::Watch(watch) => self.watches.push(watch),
            Task::WatchAll(changed) => self.shadowers.push(changed),
            Task::Reserve { extents, length, pages } => {
                for _ in 0..extents {
                    space.reserve(&pages, length).await?;
                }
            }
            Task::Fill { records, pages: _reserved_until_now, keep_cached } => {
                let target =
                    if keep_cached { &mut plan.fresh } else { self.records_for_load(plan) };
                records.iter().for_each(|record| target.push(record.page, record.change));
            }
            Task::Link(shadow) => {
                drop(space);
                self.writer.counters.spilled_commits.inc();
                self.replaced = Some(shadow.replaced.clone());
                let merger = Merger::new(&self.cache, &self.space, &self.notes, self.point.lsn());
                *plan = Box::pin(merger.link_shadow(std::mem::take(plan), *shadow)).await?;
            }
        }
        Ok(())
    }

    /// A load fills free room in the cache, and pushes no other client's pages out.
    fn records_for_load<'p>(&self, plan: &'p mut Plan) -> &'p mut Records {
        if self.cache.has_room() { &mut plan.fresh } else { &mut plan.unheld }
    }

    /// Logs the plans and applies them.
    async fn ship(
        &mut self,
        shares: &mut [Share],
        is_small: bool,
        shipped: impl Fn(Lsn) -> Shipped,
    ) -> Result<()> {
        let plans: Vec<_> = shares.iter().map(|share| share.planned.clone()).collect();
        let all = || plans.iter().map(|planned| &planned.plan);
        let has_early_batches =
            !is_small && all().map(|plan| plan.fresh.bytes()).sum::<usize>() > EARLY_BATCH_BYTES;
        let mut records = Vec::with_capacity(1 + all().map(Plan::len).sum::<usize>());
        let mut stamps = Records::default();
        for plan in all() {
            if has_early_batches {
                self.ship_early_batches(plan).await?;
                plan.fresh.iter().for_each(|record| stamps.stamp(record.page));
            } else {
                records.extend(plan.fresh.iter());
            }
            records.extend(plan.records_of_old_pages());
        }
        let lsn = self.next_lsn;
        self.writer.progress.ship(shipped(lsn));
        if has_early_batches {
            let stamps: Vec<_> = stamps.iter().collect();
            self.append([&stamps[..], &records].concat());
            self.cache.apply_unheld(lsn, &stamps);
            all().for_each(|plan| plan.apply_to_old_pages(&self.cache, lsn));
            return Ok(());
        }
        let (upper, shares) = shares.split_last_mut().expect("the applier has a share");
        shares.iter_mut().for_each(|share| share.start_applying(lsn));
        self.append(records);
        for share in shares.iter().filter(|share| share.is_own()) {
            share.planned.plan.apply(&self.cache, lsn);
        }
        for share in shares {
            share.applied().await?;
        }
        // This may lead readers to the workers' new pages, so it comes last.
        upper.planned.plan.apply(&self.cache, lsn);
        Ok(())
    }

    /// Ships a plan's new pages ahead. Until the round's last batch nothing refers to them and they
    /// count as free, so a cut in between loses nothing.
    async fn ship_early_batches(&mut self, plan: &Plan) -> Result<()> {
        let mut fresh = plan.fresh.iter().peekable();
        let mut in_flight = VecDeque::new();
        while fresh.peek().is_some() {
            let mut bytes = 0;
            let mut fits = |record: &Record<'_>| {
                bytes += record.change.len();
                bytes <= EARLY_BATCH_BYTES
            };
            let records: Vec<_> = std::iter::from_fn(|| fresh.next_if(&mut fits)).collect();
            in_flight.push_back(self.append(records.clone()));
            self.cache.apply(self.point.lsn(), &records);
            if in_flight.len() == EARLY_BATCHES_IN_FLIGHT {
                let oldest = in_flight.pop_front();
                let progress = &self.writer.progress;
                progress.until(|| Some(progress.durable_lsn()) >= oldest).await?;
                self.cache.trim();
            }
        }
        Ok(())
    }

    /// Hands one batch to the log with its time, and returns its LSN.
    ///
    /// So even a round that changes nothing makes a batch. It must: a commit that changes nothing
    /// here may change much after a failover, and only a batch that follows it can show that there
    /// has been none (P3).
    fn append(&mut self, records: Vec<Record<'_>>) -> Lsn {
        let time = clock_change(self.writer.host.runtime.wall_micros());
        // The new binding may borrow for a shorter time than the caller's records do.
        let mut records = records;
        records.push(Record { page: CLOCK_PAGE, change: &time });
        let lsn = self.next_lsn;
        self.next_lsn = lsn.next();
        self.point = self.log.append(lsn, &records);
        let counters = &self.writer.counters;
        counters.batches.inc();
        counters.log_bytes.inc_by(records.iter().map(|record| record.change.len() as u64).sum());
        lsn
    }

    /// Keeps each chunk while a snapshot holds it or an earlier one, within the bound.
    fn remember(&mut self, chunks: Vec<Arc<Chunk>>, mut commit_bytes: usize) {
        // The round's commits are charged to its last chunk, which is the last to go.
        let start = self.history.len();
        for chunk in chunks.into_iter().rev() {
            let bytes = chunk.memory() + std::mem::take(&mut commit_bytes);
            self.history_bytes += bytes;
            self.history.insert(start, (chunk, bytes));
        }
        let keep = start.saturating_sub(BACKLOG_FREED_PER_ROUND);
        while let Some((oldest, bytes)) = self.history.front()
            && (Arc::strong_count(oldest) == 1 && self.history.len() > keep
                || self.history_bytes > MAX_HISTORY_BYTES)
        {
            self.history_bytes -= bytes;
            if let Some(chunk) = self.history.pop_front().and_then(|it| Arc::into_inner(it.0)) {
                self.writer.spares.recycle(chunk.into_commits());
            }
        }
    }
}
