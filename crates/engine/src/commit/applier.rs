//! What changes pages on the writer. Each round it takes every ordered commit, plans
//! their records, ships them, applies them, and publishes the new pages.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use ledgerline_host::{Instant, MAX_MESSAGE_BYTES};
use ledgerline_log::clock::{CLOCK_PAGE, clock_change};
use ledgerline_log::page::frees_page;
use ledgerline_log::port::{Load, Log};
use ledgerline_log::{Lsn, Malformed, PageId, ReadPoint, Record, prefetch};
use tokio::sync::Mutex;

use super::costs::Costs;
use super::fit::RECORD_HEADER_BYTES;
use super::history::History;
use super::inherited::Inherited;
use super::progress::Shipped;
use super::sharing::{Division, Grain, Sample};
use super::threads::{PlannedShares, Threads};
use super::worker::Round;
use super::writer::{Closed, Pending};
use super::{Chunk, Need, RowKey, Task, Writer, Writes};
use crate::cache::{Base, Cache};
use crate::changes::Appender;
use crate::tree::{
    CATALOG_STAMP, ChangedPages, Extent, Hint, LeafNotes, Merger, Plan, Records, Replaced, Shares,
    Space, Staged, Watch, most_splits_ahead, read_pinned,
};
use crate::{Config, Error, Result, TreeId};

/// How many batches of new pages that go ahead of a round's last may be in flight (R3).
const EARLY_BATCHES_IN_FLIGHT: usize = 8;
/// What one split ahead may log, with the splits above it.
const SPLIT_AHEAD_BYTES: usize = 16 << 10;
/// A message has this much for records. The rest is for the headers of the batch and of its slices.
const MAX_CARRIED_BYTES: usize = MAX_MESSAGE_BYTES - (4 << 20);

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
    costs: Costs,
    history: History,
    inherited: Inherited,
    /// One for each transaction that is staging leaves.
    watches: Vec<Weak<Watch>>,
    /// How many free pages the round may erase.
    to_erase: usize,
    /// One for each transaction that is making shadow leaves.
    shadowers: Vec<Weak<ChangedPages>>,
    /// Set if the round's new pages go ahead of its last batch: the records that go before even those.
    marks_ahead: Option<Records>,
    /// What the spilled commit of this round replaces, if it has one.
    replaced: Option<Arc<Replaced>>,
    /// The round's, which hold for each of its batches.
    loads: Vec<Load>,
    change_log: Appender,
}

impl Closed {
    fn has_large_commit(&self) -> bool {
        self.chunks.iter().any(|chunk| chunk.is_large())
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
        let host = &writer.host.clone();
        let cache = &cut.cache;
        Self {
            notes: writer.notes.clone(),
            space: Arc::new(Mutex::new(Space::new(
                cache.clone(),
                writer.unerased.clone(),
                writer.vacancy.clone(),
            ))),
            writer,
            cache: cache.clone(),
            base: cut.clone(),
            log,
            next_lsn: first,
            point: cut.point.clone(),
            last_close: Instant::default(),
            last_commits: 0,
            samples: Vec::new(),
            costs: Costs::default(),
            history: History::default(),
            inherited: Inherited::default(),
            watches: Vec::new(),
            to_erase: 0,
            marks_ahead: None,
            loads: Vec::new(),
            change_log: Appender::default(),
            threads: Threads::start(host),
            grain: Grain::of(config),
            shadowers: Vec::new(),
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
        let earliest = self.last_close + self.writer.time_to_linger();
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
        self.last_commits = closed.pending.transactions;
        self.writer.counters.commits.inc_by(self.last_commits as u64);

        self.loads = super::loads::of_round(&closed);
        self.cache.turn_round();
        let own = self.rows_of_change_log(&mut closed).await?;
        let (shares, chores) = self.plan(&mut closed, own).await?;
        let Writer { host, counters, .. } = &*self.writer;
        counters.stages.record_round(&closed.pending.sampled, self.last_close, host.now());
        let Closed { last_commit, weight, transactions, .. } = closed;
        self.ship(&shares, &chores, |lsn| Shipped { lsn, last_commit, weight, transactions })
            .await?;
        self.cache.turn_round();
        self.note_changes(&shares, &chores);

        self.base = self.base.advance(self.point.clone());
        self.writer.finish_batch(&closed, self.base.clone());
        for commit in closed.chunks.iter().filter_map(|chunk| chunk.large_commit()) {
            drop(commit.large.as_ref().and_then(|large| large.unstaged_memory.lock().take()));
        }
        self.history.add(closed.chunks, closed.pending.bytes);
        // If the next round is due, this can wait until the workers are busy with that.
        if !self.writer.has_full_batch() {
            self.history.recycle(&self.writer.spares);
        }
        Ok(())
    }

    /// Returns what the round adds to the change log, and counts that among its rows.
    async fn rows_of_change_log(&mut self, closed: &mut Closed) -> Result<Writes> {
        let Closed { chunks, pending, .. } = closed;
        if !pending.has_changes {
            return Ok(Writes::default());
        }
        let commits = chunks.iter().flat_map(|chunk| chunk.commits(chunk.len())).collect();
        // Not the cut, in a term's first round: the positions just after it may have been used before.
        let when = (Lsn(self.next_lsn.0 - 1), self.writer.host.runtime.wall_micros());
        let rows = self.change_log.rows_for(commits, &self.cache, when).await?;
        pending.rows += rows.all().len();
        Ok(rows)
    }

    /// Returns the shares, and the plan for the applier's tasks and for the pages above the shares'
    /// ranges. The workers' threads may be applying the shares already.
    async fn plan(
        &mut self,
        closed: &mut Closed,
        mut own: Writes,
    ) -> Result<(PlannedShares, Plan)> {
        // What tasks and large commits log has no bound before it is planned.
        let is_bounded = closed.pending.tasks.is_empty() && !closed.has_large_commit();
        // Nor is it known how many batches of a clone's inherited pages will go ahead.
        let is_bounded = !self.inherited.is_clone(&self.cache).await? && is_bounded;
        let mut chores = Plan::default();
        // Tasks come first, since they may add rows of the applier's own to the round.
        for task in std::mem::take(&mut closed.pending.tasks) {
            self.plan_task(task, &mut chores, &mut own).await?;
        }
        if closed.pending.changes_catalog {
            chores.changes.disown(CATALOG_STAMP);
        }

        // The workers each merge one range of keys, and the levels above them are merged last.
        let (last_batch, limits) = (self.point.lsn(), self.writer.shares());
        let mut merger = Merger::new(&self.cache, &self.space, &self.notes, last_batch, limits);
        let Pending { rows, sorted_rows, .. } = closed.pending;
        // A large commit may fall to one share, and its need of room assumes that one is whole.
        let most_shares = if closed.has_large_commit() { Shares::WHOLE } else { limits.most() };
        let row_bytes = closed.pending.bytes + own.memory();
        // Bulky rounds keep their early batches, which are cheaper to queue and to resend.
        let is_light = row_bytes <= 2 * limits.early_batch();
        let room = if is_bounded && is_light { limits.0.saturating_sub(row_bytes) } else { 0 };
        let division = Division { rows, sorted_rows, threads: self.threads.len(), most_shares };
        let ranges = self.grain.divide(&mut merger, (&self.samples, &self.costs), division).await?;
        let splits_ahead_bytes =
            SPLIT_AHEAD_BYTES * most_splits_ahead(ranges.shares().max(Shares::USUAL), rows);
        let round = Arc::new(Round {
            runtime: self.writer.host.runtime.clone(),
            cache: self.cache.clone(),
            space: self.space.clone(),
            notes: self.notes.clone(),
            last_batch,
            shares: limits,
            may_split_ahead: self.writer.has_room_for(Need::Growth(splits_ahead_bytes as u64)),
            chunks: closed.chunks.clone(),
            own,
            rows,
            ranges,
            grain: self.grain,
        });
        let recycle = || self.history.recycle(&self.writer.spares);
        let shares = self.threads.plan(round, (self.next_lsn, room), recycle).await?;
        let plans = || shares.plans.iter();
        self.costs.learn(&Vec::from_iter(plans().map(|it| (it.samples.len(), it.took))));
        self.samples.clear();
        self.samples.extend(plans().flat_map(|planned| &planned.samples).cloned());
        let lifts: Vec<_> = plans().map(|planned| &planned.lifts).collect();
        let mut chores = merger.merge_upper_levels(chores, &lifts).await?;

        let mut space = self.space.lock().await;
        // The workers have freed the pages of whichever staged leaves and logged values they discarded.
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
        for prebuilt_run in closed.chunks.iter().flat_map(|chunk| chunk.prebuilt_runs()) {
            space.abandon(&prebuilt_run.pages);
        }
        // Nothing is allocated from here on.
        let all = || plans().map(|planned| &planned.plan).chain([&chores]);
        let new_bytes: usize = all().map(|plan| plan.fresh.bytes() + plan.prebuilt.bytes()).sum();
        self.marks_ahead = (!shares.are_being_applied() && new_bytes > limits.early_batch())
            .then(|| space.mark_taken());
        let mut emptied = Vec::new();
        if space.is_freeing() {
            let records = all().flat_map(Plan::records_of_old_pages);
            emptied.extend(records.filter(|it| frees_page(it.change)).map(|it| it.page));
        }
        if self.to_erase > 0 {
            space.erase(std::mem::take(&mut self.to_erase), &mut chores.unheld).await?;
        }
        space.finish(&emptied, &mut chores.changes).await?;
        Ok((shares, chores))
    }

    /// Tells those who keep notes on leaves which pages the last batch changed or unlinked.
    fn note_changes(&mut self, shares: &PlannedShares, chores: &Plan) {
        let (batch, replaced) = (self.point.lsn(), self.replaced.take());
        let plans = || shares.plans.iter().map(|it| &it.plan).chain([chores]);
        let pages = || {
            let records = plans().flat_map(Plan::records);
            let unlinked = replaced.iter().flat_map(|it| &it.leaves).map(|leaf| leaf.first);
            records.map(|record| record.page).chain(unlinked)
        };
        let balances = plans().flat_map(|plan| &plan.balances).copied();
        self.notes.prepaid.end_round(&self.cache, pages(), balances);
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
            Task::Free { tree, root, extents } => {
                plan.changes.append(root);
                if !space.free_if_sound(extents).await? {
                    tracing::warn!(
                        tree = tree.0,
                        "a dropped tree is damaged, and keeps some pages"
                    );
                }
            }
            Task::Erase(pages) => self.to_erase += pages,
            Task::LogWhole(id) => {
                let page = read_pinned(&self.cache, id, |page| page.clone()).await?;
                self.inherited.add_overdue(id, &page);
            }
            Task::LogAhead { records, pages, keep_cached, .. } => {
                // A load fills free room in the cache, and pushes no other client's pages out.
                let is_cached = keep_cached || self.cache.has_room();
                let target = if is_cached { &mut plan.fresh } else { &mut plan.prebuilt };
                for record in records.iter() {
                    let page = match record.page {
                        PageId(0) => space.reserve_page(&pages).await?,
                        reserved => reserved,
                    };
                    target.push(page, record.change);
                }
            }
            Task::Reserve { lengths, pages } => {
                space.reserve_extents(&pages, &lengths, self.log.usable_pages()).await?;
            }
            Task::Watch(watch) => self.watches.push(watch),
            Task::WatchAll(changed) => self.shadowers.push(changed),
            Task::Link(shadow) => {
                drop(space);
                self.writer.counters.spilled_commits.inc();
                self.replaced = Some(shadow.replaced.clone());
                let (last_batch, limits) = (self.point.lsn(), self.writer.shares());
                let merger = Merger::new(&self.cache, &self.space, &self.notes, last_batch, limits);
                *plan = Box::pin(merger.link_shadow(std::mem::take(plan), *shadow)).await?;
            }
        }
        Ok(())
    }

    /// Logs the plans and applies them.
    async fn ship(
        &mut self,
        shares: &PlannedShares,
        chores: &Plan,
        shipped: impl Fn(Lsn) -> Shipped,
    ) -> Result<()> {
        let all = || shares.plans.iter().map(|planned| &planned.plan).chain([chores]);
        self.inherited.note_round(self.marks_ahead.as_ref(), all().flat_map(Plan::records));
        while let Some(images) =
            self.inherited.next_images((&self.writer, &self.cache), self.point.lsn()).await?
        {
            self.ship_early_batches(&images, |_, _, _| {}).await?;
        }
        let has_early_batches = self.marks_ahead.is_some();
        match self.marks_ahead.take() {
            Some(marks) => self.ship_early_batches(&marks, Cache::apply).await?,
            None => shares.start_applying(self.next_lsn),
        }
        let mut records = Vec::with_capacity(2 + all().map(Plan::len).sum::<usize>());
        let mut stamps = Records::default();
        for plan in all() {
            if has_early_batches {
                self.ship_early_batches(&plan.fresh, Cache::apply).await?;
                self.ship_early_batches(&plan.prebuilt, Cache::apply_unheld).await?;
                plan.fresh.iter().for_each(|record| stamps.stamp(record.page));
            } else {
                records.extend(plan.records_of_new_pages());
            }
            records.extend(plan.records_of_old_pages());
        }
        let (lsn, stamps) = (self.next_lsn, Vec::from_iter(stamps.iter()));
        records.splice(0..0, stamps.iter().copied());
        self.writer.progress.ship(shipped(lsn), self.writer.host.now());
        if has_early_batches {
            self.append(records)?;
            self.cache.apply_unheld(lsn, &stamps);
            all().for_each(|plan| plan.apply_to_old_pages(&self.cache, lsn));
            return Ok(());
        }
        self.append(records)?;
        shares.finish_applying(lsn).await;
        // This may lead readers to the workers' new pages, so it comes last.
        chores.apply(&self.cache, lsn);
        Ok(())
    }

    /// Ships a plan's new pages ahead. Until the round's last batch nothing refers to them and they
    /// count as free, so a cut in between loses nothing.
    async fn ship_early_batches(
        &mut self,
        new_pages: &Records,
        apply: fn(&Cache, Lsn, &[Record<'_>]),
    ) -> Result<()> {
        let mut fresh = new_pages.iter().peekable();
        let most_bytes = self.writer.shares().early_batch();
        let mut in_flight = VecDeque::new();
        while fresh.peek().is_some() {
            let mut bytes = 0;
            let mut fits = |record: &Record<'_>| {
                bytes += record.change.len();
                bytes <= most_bytes
            };
            let records: Vec<_> = std::iter::from_fn(|| fresh.next_if(&mut fits)).collect();
            in_flight.push_back(self.append(records.clone())?);
            apply(&self.cache, self.point.lsn(), &records);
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
    fn append(&mut self, records: Vec<Record<'_>>) -> Result<Lsn> {
        let time = clock_change(self.writer.host.runtime.wall_micros());
        // The new binding may borrow for a shorter time than the caller's records do.
        let mut records = records;
        records.push(Record { page: CLOCK_PAGE, change: &time });
        let lsn = self.next_lsn;
        self.next_lsn = lsn.next();
        if !self.loads.is_empty() {
            self.log.note_loads(lsn, &self.loads);
        }
        let bytes: usize = records.iter().map(|record| record.change.len()).sum();
        // The workers wrote these on other cores, and the log reads them in the order of their groups.
        records.iter().for_each(|record| prefetch::start_of(record.change, 1));
        check_batch(&records)?;
        self.inherited.check(&records)?;
        self.point = self.log.append(lsn, &records);
        let counters = &self.writer.counters;
        counters.batches.inc();
        counters.log_bytes.inc_by(bytes as u64);
        Ok(lsn)
    }
}

/// Keeps out of the log a batch that would never become durable, or that would ruin a page. Planning
/// makes neither. If it did, the writer would stop, and a replica would take over at once.
fn check_batch(records: &[Record<'_>]) -> Result<()> {
    let bytes: usize = records.iter().map(|it| RECORD_HEADER_BYTES + it.change.len()).sum();
    if bytes > MAX_CARRIED_BYTES {
        return Err(Error::TooLarge { what: "a batch", limit: MAX_CARRIED_BYTES });
    }
    // Only pages that agree with another in their low bits can be repeated, so few need to be sorted.
    let mut counts = vec![0_u8; (8 * records.len()).next_power_of_two()];
    let mask = counts.len() - 1;
    let pages = || records.iter().map(|record| record.page);
    for page in pages() {
        let count = &mut counts[page.0 as usize & mask];
        *count = count.saturating_add(1);
    }
    let mut pages: Vec<_> = pages().filter(|page| counts[page.0 as usize & mask] > 1).collect();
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
