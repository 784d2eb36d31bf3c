//! The one way to log a large transaction's new pages before it is ordered.
//!
//! Prebuilt runs, staged leaves, long values and shadow leaves all go through [`Steps::log`], in small
//! steps between other commits. So each of their pages passes the same guards:
//!
//! - **Checks.** Its record is tried before it is ordered. A bad one fails the transaction, where it
//!   would otherwise ruin a page on all six copies.
//! - **Shares.** One batch must be able to publish all the pages that the commit has logged.
//! - **Room.** The step fits what storage can still take (`room.rs`), and the volume's groups (`growth.rs`).
//! - **Marks.** The page is in a reservation. It counts as free in the log and is under a mark there, so
//!   after a crash or a rollback it is erased (`tree/unerased.rs`).
//! - **Pace.** Few steps are in flight, and fewer while other commits would wait behind them.
//!
//! A load into a new tree sends rows and not pages, by [`Steps::merge`]. It passes the same test of room,
//! and the applier checks, shares out and marks its pages as it does those of any commit.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::PageId;

use super::{Allowance, Commit, CommitNumber, Handle, Need, Task, Writer, Writes};
use crate::tree::{Extent, External, PAGES_PER_STEP, Records, Reservation, check_new_page};
use crate::{Client, Error, Result, TreeId};

/// Steps of new pages that may be on their way to storage. Any other commit waits behind these.
const STEPS_IN_FLIGHT: usize = 3;
/// Steps that may be in flight while nobody else is committing, so that storage's round trip does
/// not bound a load.
const STEPS_IN_FLIGHT_ALONE: usize = 16;
/// A load gives way while so many small commits are ordered beside each of its steps. Their rate would
/// be the wrong measure, since it falls when a few clients are being held up.
const BUSY_COMMITS_PER_STEP: u64 = 8;
/// Bounds a load's rest after one step, so that a stall does not delay it twice over, nor a cancel.
const LONGEST_REST: Duration = Duration::from_millis(50);
/// Each request for pages is for as many as there have been, within these bounds.
const MIN_RESERVED_AT_ONCE: usize = 4;
const MAX_RESERVED_AT_ONCE: usize = 512;

/// A step that may not be durable yet.
#[derive(Clone, Copy)]
struct Step {
    commit: CommitNumber,
    ordered: Instant,
    /// The writer's count of small commits at that time.
    small_commits: u64,
}

/// The steps in which one commit's new pages are logged.
///
/// A step weighs as much as hundreds of small commits, on the same way to storage. So on a busy writer
/// only one is in flight, and the next waits for as long again as that took. The longer commits
/// wait, the less the load adds, and at least half of the batches have none of it.
pub(crate) struct Steps {
    pub handle: Arc<Handle>,
    pub client: Client,
    /// Its kind says whether the pages grow the volume, or only take the place of leaves that lose rows.
    /// Its size counts only for [`Steps::merge`].
    need: Need,
    /// What each step takes its pages from.
    allowance: Allowance,
    /// Whether the pages go into the cache even if that evicts others.
    keeps_cached: bool,
    spilled_tree: Option<TreeId>,
    /// The bytes of all steps so far.
    bytes: usize,
    /// The last few steps, oldest first.
    in_flight: VecDeque<Step>,
    /// How many steps are known to be durable.
    durable: usize,
    /// The writer's count of small commits before the first step.
    small_commits: u64,
    /// Whether others wait for the last step in any case.
    is_hurried: bool,
    /// The small commits that were ordered beside a recent step. It rises at once and falls by a quarter
    /// with each step, so that one quick step does not let a burst through.
    commits_beside: u64,
}

impl Steps {
    pub fn new(handle: Arc<Handle>, client: Client, need: Need) -> Self {
        let small_commits = handle.small_commits();
        Self {
            allowance: Allowance::new(&handle.writer),
            handle,
            client,
            need,
            keeps_cached: false,
            bytes: 0,
            in_flight: VecDeque::new(),
            durable: 0,
            small_commits,
            spilled_tree: None,
            is_hurried: false,
            commits_beside: 0,
        }
    }

    /// Has pages promised for the steps to come. Those that cannot all be taken are then not begun.
    pub async fn expect_pages(&mut self, pages: u64) -> Result<()> {
        self.allowance.cover(pages, &self.client).await
    }

    pub fn hurry(&mut self) {
        self.is_hurried = true;
    }

    /// Has the pages from now on cached even if that evicts others. That is for inner pages, which the
    /// applier would otherwise have to wait for.
    pub fn keep_cached(&mut self) {
        self.keeps_cached = true;
    }

    /// Says that the pages fill a tree which nobody can read yet, so that they end no snapshot (R6).
    pub fn fill_new_tree(&mut self, tree: TreeId) {
        self.spilled_tree = Some(tree);
    }

    pub fn logged_bytes(&self) -> usize {
        self.bytes
    }

    /// Logs up to [`PAGES_PER_STEP`] new pages of a reservation, which gains a page for each record
    /// that names none.
    pub async fn log(&mut self, records: Records, pages: &Arc<Reservation>) -> Result<()> {
        records.iter().try_for_each(|record| check_new_page(record.change))?;
        self.handle.shares().check_commit(pages.0.lock().len())?;
        self.bytes += records.bytes();
        let need = self.need.for_bytes(records.bytes());
        self.handle.make_room(need, &self.client).await?;
        // Nobody knows yet how many steps there will be. So a deletion that cannot finish leaves others
        // at least as much of the reserve as it has taken.
        if !self.handle.has_room_for(Need::Growth(records.bytes() as u64))
            && !self.handle.has_room_for(self.need.for_bytes(self.bytes))
        {
            return Err(Error::DiskFull);
        }
        let (keep_cached, spilled_tree) = (self.keeps_cached, self.spilled_tree);
        let unnamed = records.iter().filter(|record| record.page == PageId(0)).count() as u64;
        let task = Task::LogAhead { records, pages: pages.clone(), keep_cached, spilled_tree };
        self.take(task, need, unnamed).await
    }

    /// Adds the pages of a long value to `step`, and logs that whenever it is full.
    pub async fn log_value(
        &mut self,
        (external, value): (External, &[u8]),
        step: &mut Records,
        pages: &Arc<Reservation>,
    ) -> Result<()> {
        for page in 0..external.extent().pages {
            external.write_page(page, value, step);
            if step.len() >= PAGES_PER_STEP {
                self.log(std::mem::take(step), pages).await?;
            }
        }
        Ok(())
    }

    /// Adds extents of these lengths to a reservation, and returns their pages.
    pub async fn reserve(
        &mut self,
        mut lengths: Vec<u32>,
        pages: &Arc<Reservation>,
    ) -> Result<Vec<PageId>> {
        let sum = |lengths: &[u32]| lengths.iter().copied().map(u64::from).sum::<u64>();
        let (before, began) = (pages.0.lock().len(), self.handle.host.now());
        loop {
            let (had, end) = (pages.0.lock().len(), self.handle.log.usable_pages());
            let task = Task::Reserve { lengths: lengths.clone(), pages: pages.clone() };
            self.take(task, Need::Nothing, sum(&lengths)).await?;
            self.applied().await?;
            let mut gained = pages.0.lock().len() - had;
            while gained > 0 {
                gained -= lengths.remove(0) as usize;
            }
            if lengths.is_empty() {
                return Ok(pages.0.lock()[before..].to_vec());
            }
            // Enough pages are free, but they are scattered.
            while self.handle.log.usable_pages() == end {
                self.handle
                    .await_groups(end.saturating_add(sum(&lengths)), began, &self.client)
                    .await?;
            }
        }
    }

    /// Orders a step that takes so many free pages, no faster than storage takes them.
    async fn take(&mut self, task: Task, need: Need, pages: u64) -> Result<()> {
        self.client.pause().await?;
        while self.in_flight.len() >= self.window()
            && let Some(oldest) = self.in_flight.pop_front()
        {
            self.finish(oldest).await?;
        }
        self.client.unless_cancelled(self.handle.admit()).await??;
        let commit =
            self.order(need, pages, |writer| writer.order_task(task, Writes::default())).await?;
        let (ordered, small_commits) = (self.handle.host.now(), self.handle.small_commits());
        self.in_flight.push_back(Step { commit, ordered, small_commits });
        Ok(())
    }

    /// Orders some rows of a tree that only this transaction can see, which the applier merges as it does
    /// any commit's. `take_rows` is called only if they are accepted.
    pub async fn merge(mut self, take_rows: impl FnOnce() -> Box<Commit>) -> Result<CommitNumber> {
        // The rows refer to the values that were logged, which must therefore be in earlier batches.
        self.applied().await?;
        self.client.unless_cancelled(self.handle.room()).await??;
        self.order(self.need, self.need.pages(), |writer| writer.order(take_rows())).await
    }

    /// Calls `order` if storage can take what it will log, and the groups its pages.
    async fn order(
        &mut self,
        need: Need,
        pages: u64,
        order: impl FnOnce(&Arc<Writer>) -> Result<CommitNumber>,
    ) -> Result<CommitNumber> {
        let Self { handle, client, allowance, .. } = self;
        if handle.log.has_outgrown_groups() {
            return Err(Error::CannotGrow);
        }
        allowance.cover(pages, client).await?;
        handle.make_room(need, client).await?;
        let place = match handle.needs_place(need) {
            true => Some(client.unless_cancelled(handle.place_for_step(need)).await??),
            false => None,
        };
        let commit = handle.within_room(need, || order(&handle.writer))?;
        allowance.spend(pages, commit);
        if let Some(place) = place {
            place.fill(commit);
        }
        Ok(commit)
    }

    /// Waits until a step is durable, and then rests if the writer is busy.
    async fn finish(&mut self, step: Step) -> Result<()> {
        let handle = &self.handle;
        self.client.unless_cancelled(handle.wait_for_durable(step.commit)).await??;
        self.durable += 1;
        let now = handle.host.now();
        let others = handle.small_commits() - step.small_commits;
        self.commits_beside = others.max(self.commits_beside * 3 / 4);
        if self.gives_way() && self.in_flight.is_empty() {
            let durable = handle.progress.durable_time(step.commit).unwrap_or(now);
            let rested = durable + durable.since(step.ordered).min(LONGEST_REST);
            if rested > now {
                handle.host.sleep(rested.since(now)).await;
            }
        }
        Ok(())
    }

    /// Waits until all steps so far are in batches.
    pub async fn applied(&self) -> Result<()> {
        let last = self.in_flight.back().map(|step| step.commit);
        self.client.unless_cancelled(self.handle.progress.applied(last.unwrap_or_default())).await?
    }

    fn gives_way(&self) -> bool {
        self.commits_beside >= BUSY_COMMITS_PER_STEP && !self.is_hurried
    }

    /// How many steps may be in flight. That grows by one for each that has become durable, as long
    /// as the load is hurried or nobody else has committed since its first step.
    fn window(&self) -> usize {
        if self.gives_way() {
            return 1;
        }
        let is_alone = self.handle.small_commits() == self.small_commits;
        let growth = if is_alone || self.is_hurried { self.durable } else { 0 };
        (STEPS_IN_FLIGHT + growth).min(STEPS_IN_FLIGHT_ALONE)
    }
}

/// Pages for a transaction that must know their ids before it fills them, and the logging of those.
pub(crate) struct PageSupply {
    pub steps: Steps,
    /// Every page that it has been given.
    reservation: Arc<Reservation>,
    /// Pages that may be handed out, last first. None has a record that is not in a batch yet.
    singles: Vec<PageId>,
    /// More such pages, which are consecutive.
    stretch: Range<u64>,
    /// Pages that were handed out and given back since the last `flush`.
    returned: Vec<PageId>,
    /// The records that are still to be logged.
    pub records: Records,
}

impl PageSupply {
    pub fn new(steps: Steps) -> Self {
        let (reservation, singles, stretch, returned, records) = Default::default();
        Self { steps, reservation, singles, stretch, returned, records }
    }

    /// Takes so many consecutive pages, and returns the first.
    pub async fn take(&mut self, pages: u32) -> Result<PageId> {
        let reserved = self.reservation.0.lock().len();
        let more = reserved.clamp(MIN_RESERVED_AT_ONCE, MAX_RESERVED_AT_ONCE) as u32;
        if pages == 1 {
            if self.singles.is_empty() {
                self.singles = self.reserve(more, 1).await?;
                self.singles.reverse();
            }
            return Ok(self.singles.pop().expect("it has just been refilled"));
        }
        if self.stretch.end - self.stretch.start < pages.into() {
            let fresh = self.reserve(1, pages * (more / pages).max(1)).await?;
            let fresh = fresh[0].0..fresh[0].0 + fresh.len() as u64;
            self.singles.extend(std::mem::replace(&mut self.stretch, fresh).map(PageId));
        }
        self.stretch.start += u64::from(pages);
        Ok(PageId(self.stretch.start - u64::from(pages)))
    }

    /// Takes pages for a long value, and logs them.
    pub async fn log_value(&mut self, value: &[u8]) -> Result<External> {
        let external = External::new(self.take(External::pages_for(value.len())).await?, value);
        self.steps.log_value((external, value), &mut self.records, &self.reservation).await?;
        Ok(external)
    }

    pub fn give_back(&mut self, extent: Extent) {
        self.returned.extend(extent.ids());
    }

    /// Call after adding a record.
    pub async fn log_if_full(&mut self) -> Result<()> {
        if self.records.len() >= PAGES_PER_STEP { self.log().await } else { Ok(()) }
    }

    /// Waits until every record is in a batch. A page may have only one record in a batch, so only
    /// now can those that were given back be handed out again.
    pub async fn flush(&mut self) -> Result<()> {
        if self.records.len() > 0 {
            self.log().await?;
        }
        self.steps.applied().await?;
        self.singles.append(&mut self.returned);
        Ok(())
    }

    /// After `flush`: all of its pages, and those of them that are not in use.
    pub fn finish(mut self) -> (Arc<Reservation>, Vec<PageId>) {
        self.singles.extend(self.stretch.map(PageId));
        (self.reservation, self.singles)
    }

    async fn log(&mut self) -> Result<()> {
        self.steps.log(std::mem::take(&mut self.records), &self.reservation).await
    }

    async fn reserve(&mut self, extents: u32, length: u32) -> Result<Vec<PageId>> {
        self.steps.reserve(vec![length; extents as usize], &self.reservation).await
    }
}
