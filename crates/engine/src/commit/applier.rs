//! What changes pages on the writer. Each round it takes every ordered commit, plans
//! their records, ships them, applies them, and publishes the new pages.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use ledgerline_host::{Instant, MAX_MESSAGE_BYTES};
use ledgerline_log::page::frees_page;
use ledgerline_log::port::{Load, Log};
use ledgerline_log::tally::{self, Tally};
use ledgerline_log::{Lsn, Malformed, PageId, ReadPoint, Record};
use tokio::sync::Mutex;

use super::lane::{Helper, Planned, Round};
use super::progress::Shipped;
use super::sharing::{Ranges, Sample};
use super::writer::Closed;
use super::{Chunk, RowKey, Task, Writer, Writes};
use crate::cache::{Base, Cache};
use crate::tree::{
    CATALOG_STAMP, EMPTY_STAMP, Extent, Hint, LeafNotes, Merger, Plan, Records, Shares, Space,
    Staged, Watch,
};
use crate::{Error, Result, TreeId};

/// A batch costs nearly every storage node a wake-up and an fsync. So the more commits are waiting
/// for storage the longer one stays open, while a few clients are not held up at all.
const LINGER_PER_COMMIT: Duration = Duration::from_micros(10);
const MAX_LINGERING_COMMITS: u64 = 200;
/// How many batches of new pages that go ahead of a round's last may be in flight (R3).
const PRELUDES_IN_FLIGHT: usize = 8;
/// A message has this much for records. The rest is for the headers of the batch and of its slices.
const MAX_CARRIED_BYTES: usize = MAX_MESSAGE_BYTES - (4 << 20);
/// A record's page and length, at most.
const RECORD_HEADER_BYTES: usize = 8;
/// Bounds the applied commits that are kept for old snapshots to check for conflicts.
const MAX_HISTORY_BYTES: usize = 128 << 20;
/// Chunks. Freeing all that a long snapshot held at once would stop commits for tens of milliseconds.
const BACKLOG_FREED_PER_ROUND: usize = 8;
/// Lanes beside the applier's own: one for so many cores, up to a bound.
const CORES_PER_HELPER: usize = 2;
const MAX_HELPERS: usize = 3;
const MIN_CORES_FOR_HELPERS: usize = 4;

pub(super) struct Applier {
    writer: Arc<Writer>,
    cache: Arc<Cache>,
    /// The last one published.
    base: Arc<Base>,
    log: Arc<dyn Log>,
    space: Arc<Mutex<Space>>,
    notes: Arc<LeafNotes>,
    helpers: Vec<Helper>,
    next_lsn: Lsn,
    tally: Tally,
    /// The last batch shipped.
    point: ReadPoint,
    last_close: Instant,
    last_commits: usize,
    /// The last round's, which is the best guess for the next.
    samples: Vec<Sample>,
    /// Applied chunks with their sizes, oldest first.
    history: VecDeque<(Arc<Chunk>, usize)>,
    history_bytes: usize,
    /// One for each transaction that is staging leaves.
    watches: Vec<Weak<Watch>>,
    /// How many free pages the round may erase.
    to_erase: usize,
    /// Set if the round's new pages go ahead of its last batch: the records that go before even those.
    marks_ahead: Option<Records>,
    /// The round's, which hold for each of its batches.
    loads: Vec<Load>,
}

impl Applier {
    pub fn new(writer: Arc<Writer>, cut: &Arc<Base>, log: Arc<dyn Log>, first: Lsn) -> Self {
        let (host, cache) = (&writer.host, &cut.cache);
        let helpers = match host.runtime.cores() {
            ..MIN_CORES_FOR_HELPERS => 0,
            cores => (cores / CORES_PER_HELPER).min(MAX_HELPERS),
        };
        Self {
            helpers: (1..=helpers).map(|lane| Helper::start(host, cache.clone(), lane)).collect(),
            space: Arc::new(Mutex::new(Space::new(cache.clone(), writer.unerased.clone()))),
            writer,
            cache: cache.clone(),
            base: cut.clone(),
            log,
            notes: Arc::default(),
            next_lsn: first,
            tally: Tally::default(),
            point: cut.point.clone(),
            last_close: Instant::default(),
            last_commits: 0,
            samples: Vec::new(),
            history: VecDeque::new(),
            history_bytes: 0,
            watches: Vec::new(),
            to_erase: 0,
            marks_ahead: None,
            loads: Vec::new(),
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

    /// Once it has lingered or is full, a batch closes if none is in flight, and otherwise at the fleet's pace.
    async fn keep_pace(&mut self) {
        let Writer { host, progress, .. } = &*self.writer;
        let waiting = self.writer.last_commit() - progress.durable_commit();
        let earliest =
            self.last_close + LINGER_PER_COMMIT * waiting.min(MAX_LINGERING_COMMITS) as u32;
        while earliest > host.now() && !self.writer.has_full_batch() {
            host.timeout(earliest.since(host.now()), self.writer.work.notified()).await;
        }
        let caught_up = || progress.durable_lsn() >= self.point.lsn();
        let wait = (self.last_close + self.log.pace()).since(host.now());
        if !wait.is_zero() && !caught_up() {
            host.timeout(wait, progress.until(caught_up)).await;
        }
        self.last_close = host.now();
    }

    async fn round(&mut self) -> Result<()> {
        let mut closed = self.writer.close_batch(Chunk::for_small(self.last_commits * 2));
        self.last_commits = closed.chunks.iter().map(|chunk| chunk.len()).sum();
        self.writer.counters.commits.inc_by(self.last_commits as u64);

        self.loads = super::loads::of_round(&closed);
        self.cache.turn_round();
        let plans = self.plan(&mut closed).await?;
        let Writer { host, counters, .. } = &*self.writer;
        counters.stages.record_round(&closed.pending.sampled, self.last_close, host.now());
        let (last_commit, weight) = (closed.last_commit, closed.weight);
        self.ship(&plans, |lsn| Shipped { lsn, last_commit, weight }).await?;
        self.cache.turn_round();
        self.note_changes(&plans);

        self.base = self.base.advance(self.point.clone());
        self.writer.finish_batch(&closed, self.base.clone());
        for commit in closed.chunks.iter().filter_map(|chunk| chunk.large_commit()) {
            drop(commit.large.as_ref().and_then(|large| large.unstaged_memory.lock().take()));
        }
        self.remember(closed.chunks, closed.pending.bytes);
        Ok(())
    }

    /// The plans of the helpers that took part, then that of the applier's own lane, and last that for
    /// its tasks and for the pages above the lanes' ranges.
    async fn plan(&mut self, closed: &mut Closed) -> Result<Vec<Arc<Planned>>> {
        let (mut chores, mut own) = (Plan::default(), Writes::default());
        for task in std::mem::take(&mut closed.pending.tasks) {
            self.plan_task(task, &mut chores, &mut own).await?;
        }
        if closed.pending.changes_catalog {
            chores.changes.disown(CATALOG_STAMP);
        }

        let (last_batch, shares) = (self.point.lsn(), Shares(self.log.batch_bytes()));
        let mut merger = Merger::new(&self.cache, &self.space, &self.notes, last_batch, shares);
        let (rows, helpers) = (closed.pending.rows, self.helpers.len());
        let ranges = Ranges::choose(&mut merger, &self.samples, rows, helpers).await?;
        let helpers = ranges.helpers();
        if helpers > 0 {
            tracing::debug!("sharing a round among the lanes");
        }
        let round = Arc::new(Round {
            cache: self.cache.clone(),
            space: self.space.clone(),
            notes: self.notes.clone(),
            last_batch,
            shares,
            chunks: closed.chunks.clone(),
            own,
            ranges,
        });
        let helping: Vec<_> =
            self.helpers[..helpers].iter().map(|it| it.plan(round.clone())).collect();
        let own = round.plan(0).await?;
        let mut plans = futures::future::try_join_all(helping).await?;
        let in_key_order = || std::iter::once(&own).chain(plans.iter().map(|planned| &**planned));
        self.samples = in_key_order().flat_map(|planned| &planned.samples).cloned().collect();
        let lifts: Vec<_> = in_key_order().map(|planned| &planned.lifts).collect();
        let mut chores = merger.merge_upper_levels(chores, &lifts).await?;
        plans.push(Arc::new(own));

        let mut space = self.space.lock().await;
        // The lanes have freed the pages of whichever staged leaves and logged values they discarded.
        for commit in closed.chunks.iter().filter_map(|chunk| chunk.large_commit()) {
            for pages in commit.reservations() {
                space.claim(pages).await?;
            }
            let staged = commit.large.iter().flat_map(|large| &large.staged);
            for page in staged.flat_map(Staged::abandoned_pages) {
                space.free(Extent::single(page));
            }
        }
        // Those that were linked have been claimed.
        for graft in closed.chunks.iter().flat_map(|chunk| chunk.grafts()) {
            space.abandon(&graft.pages);
        }
        // Nothing is allocated from here on.
        let all = || plans.iter().map(|planned| &planned.plan).chain([&chores]);
        let new_bytes: usize = all().map(|plan| plan.fresh.bytes() + plan.prebuilt.bytes()).sum();
        self.marks_ahead = (new_bytes > shares.prelude()).then(|| space.mark_taken());
        let mut emptied = Vec::new();
        if space.is_freeing() {
            let records = all().flat_map(Plan::records_of_old_pages);
            emptied.extend(records.filter(|it| frees_page(it.change)).map(|it| it.page));
        }
        if self.to_erase > 0 {
            space.erase(std::mem::take(&mut self.to_erase), &mut chores.unheld).await?;
        }
        space.finish(&emptied, &mut chores.changes).await?;
        // A commit that changes nothing here may change much after a failover. Only a batch that
        // follows it can show that there has been none (P3).
        let is_idle = |plan: &Plan| plan.records_of_old_pages().next().is_none();
        if is_idle(&chores) && plans.iter().all(|planned| is_idle(&planned.plan)) {
            chores.changes.disown(EMPTY_STAMP);
        }
        plans.push(Arc::new(Planned {
            plan: chores,
            lifts: Default::default(),
            samples: Vec::new(),
        }));
        Ok(plans)
    }

    /// Tells the transactions that are staging leaves which pages the last batch changed.
    fn note_changes(&mut self, plans: &[Arc<Planned>]) {
        self.watches.retain(|watch| {
            let Some(watch) = watch.upgrade() else { return false };
            for record in plans.iter().flat_map(|planned| planned.plan.records()) {
                watch.note(record.page, self.point.lsn());
            }
            true
        });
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
            Task::Free { root, extents, .. } => {
                root.iter().for_each(|record| plan.changes.push(record.page, record.change));
                extents.into_iter().for_each(|extent| space.free(extent));
            }
            Task::Erase(pages) => self.to_erase += pages,
            Task::Prebuild { leaves, pages, .. } => {
                // A load fills free room in the cache, and pushes no other client's pages out.
                let records =
                    if self.cache.has_room() { &mut plan.fresh } else { &mut plan.prebuilt };
                for leaf in leaves.iter() {
                    let page = match leaf.page {
                        PageId(0) => space.reserve(&pages, 1).await?,
                        reserved => reserved,
                    };
                    records.push(page, leaf.change);
                }
            }
            Task::Reserve { lengths, pages } => {
                for length in lengths {
                    space.reserve(&pages, length).await?;
                }
            }
            Task::Watch(watch) => self.watches.push(watch),
        }
        Ok(())
    }

    /// Logs the plans and applies them.
    async fn ship(
        &mut self,
        plans: &[Arc<Planned>],
        shipped: impl Fn(Lsn) -> Shipped,
    ) -> Result<()> {
        let all = || plans.iter().map(|planned| &planned.plan);
        let preluded = self.marks_ahead.is_some();
        if let Some(marks) = self.marks_ahead.take() {
            self.ship_preludes(&marks, Cache::apply).await?;
        }
        let (mut records, mut stamps) = (Vec::new(), Records::default());
        for plan in all() {
            if preluded {
                self.ship_preludes(&plan.fresh, Cache::apply).await?;
                self.ship_preludes(&plan.prebuilt, Cache::apply_unheld).await?;
                plan.fresh.iter().for_each(|record| stamps.stamp(record.page));
            } else {
                records.extend(plan.records_of_new_pages());
            }
            records.extend(plan.records_of_old_pages());
        }
        let (lsn, stamps) = (self.next_lsn, Vec::from_iter(stamps.iter()));
        records.splice(0..0, stamps.iter().copied());
        check_batch(&records)?;
        self.writer.progress.ship(shipped(lsn));
        if preluded {
            self.append(&records);
            self.cache.apply_unheld(lsn, &stamps);
            all().for_each(|plan| plan.apply_to_old_pages(&self.cache, lsn));
            return Ok(());
        }
        let [helped @ .., own, upper] = plans else { unreachable!("the applier has two plans") };
        let helping = self.helpers.iter().zip(helped).map(|(it, plan)| it.apply(plan.clone(), lsn));
        let helping: Vec<_> = helping.collect();
        self.append(&records);
        own.plan.apply(&self.cache, lsn);
        futures::future::try_join_all(helping).await?;
        // This may lead readers to the lanes' new pages, so it comes last.
        upper.plan.apply(&self.cache, lsn);
        Ok(())
    }

    /// Ships a plan's new pages ahead. Until the round's last batch nothing refers to them and they
    /// count as free, so a cut in between loses nothing.
    async fn ship_preludes(
        &mut self,
        new_pages: &Records,
        apply: fn(&Cache, Lsn, &[Record<'_>]),
    ) -> Result<()> {
        let (mut fresh, mut in_flight) = (new_pages.iter().peekable(), VecDeque::new());
        let most_bytes = Shares(self.log.batch_bytes()).prelude();
        while fresh.peek().is_some() {
            let mut bytes = 0;
            let mut fits = |record: &Record<'_>| {
                bytes += record.change.len();
                bytes <= most_bytes
            };
            let records: Vec<_> = std::iter::from_fn(|| fresh.next_if(&mut fits)).collect();
            in_flight.push_back(self.append(&records));
            apply(&self.cache, self.point.lsn(), &records);
            if in_flight.len() == PRELUDES_IN_FLIGHT {
                let (oldest, progress) = (in_flight.pop_front(), &self.writer.progress);
                progress.until(|| Some(progress.durable_lsn()) >= oldest).await?;
                self.cache.trim();
            }
        }
        Ok(())
    }

    fn append(&mut self, records: &[Record<'_>]) -> Lsn {
        let lsn = self.next_lsn;
        self.next_lsn = lsn.next();
        if !self.loads.is_empty() {
            self.log.note_loads(lsn, &self.loads);
        }
        let bytes: usize = records.iter().map(|record| record.change.len()).sum();
        let with_headers = bytes + records.len() * RECORD_HEADER_BYTES;
        match self.tally.add(lsn.epoch(), with_headers as u64) {
            None => self.point = self.log.append(lsn, records),
            Some(change) => {
                let note = [Record { page: tally::PAGE, change: &change }];
                self.point = self.log.append(lsn, &[records, &note].concat());
                self.cache.apply_unheld(lsn, &note);
            }
        }
        let counters = &self.writer.counters;
        counters.batches.inc();
        counters.log_bytes.inc_by(bytes as u64);
        lsn
    }

    /// Keeps each chunk while a snapshot holds it or an earlier one, within the bound.
    fn remember(&mut self, chunks: Vec<Arc<Chunk>>, mut commit_bytes: usize) {
        // The round's commits are charged to its last chunk, which is the last to go.
        let start = self.history.len();
        for chunk in chunks.iter().rev().map(|chunk| chunk.in_history().clone()) {
            let bytes = chunk.memory() + std::mem::take(&mut commit_bytes);
            self.history_bytes += bytes;
            self.history.insert(start, (chunk, bytes));
        }
        drop(chunks);
        let keep = start.saturating_sub(BACKLOG_FREED_PER_ROUND);
        while let Some((oldest, bytes)) = self.history.front()
            && (Arc::strong_count(oldest) == 1 && self.history.len() > keep
                || self.history_bytes > MAX_HISTORY_BYTES)
        {
            self.history_bytes -= bytes;
            self.history.pop_front();
        }
    }
}

/// Keeps out of the log a batch that would never become durable, or that would ruin a page. Planning
/// makes neither. If it did, the writer would stop, and a replica would take over at once.
fn check_batch(records: &[Record<'_>]) -> Result<()> {
    let bytes: usize = records.iter().map(|it| RECORD_HEADER_BYTES + it.change.len()).sum();
    if bytes > MAX_CARRIED_BYTES {
        return Err(Error::TooLarge { what: "a batch", limit: MAX_CARRIED_BYTES });
    }
    let mut pages: Vec<_> = records.iter().map(|record| record.page).collect();
    pages.sort_unstable();
    if !pages.is_sorted_by(|left, right| left < right) {
        return Err(Malformed("batch, which has two records for one page").into());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_that_no_message_carries_or_that_repeats_a_page_is_refused() {
        let change = [0; 8000];
        let record = |page| Record { page: PageId(page), change: &change };
        assert!(check_batch(&Vec::from_iter((0..6_000).map(record))).is_ok());
        assert!(check_batch(&Vec::from_iter((0..8_400).map(record))).is_err());
        assert!(check_batch(&[2, 1, 2].map(record)).is_err());
    }
}
