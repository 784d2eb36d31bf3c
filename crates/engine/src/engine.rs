//! One process's engine, which lives on through every change of role.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use ledgerline_host::{Host, Instant};
use ledgerline_log::port::Pages;
use ledgerline_log::{Lsn, ReadPoint};
use ledgerline_memory::Budget;
use tokio::sync::Notify;

use crate::cache::{Base, Cache};
use crate::commit::{CommitNumber, Handle, MAX_LEASE_WAIT, Ticket};
use crate::counters::Counters;
use crate::lock::Locks;
use crate::view::{State, View, Views};
use crate::{Client, Error, FirstColumn, LockInfo, LockWait, Result, wait_until};

/// P4: beyond this a replica refuses reads.
const MAX_LAG: Duration = Duration::from_secs(1);
const DEFAULT_SPILL_BYTES: usize = 256 << 20;
/// `fresh_as_of` when nothing is known.
pub(crate) const NEVER: u64 = u64::MAX;

#[derive(Clone, Debug)]
pub struct Config {
    pub cache_bytes: usize,
    /// How keys divide into columns. By default each key is one column.
    pub first_column: FirstColumn,
    /// Inserts probe storage even where reading their leaves would serve better, so that tests with
    /// little data reach that path.
    pub always_probes: bool,
    /// Even the lightest round is shared among the apply workers, for the same reason.
    pub always_shares: bool,
    /// Every late key that is written blind widens its leaf's window, for the same reason.
    pub always_widens: bool,
}

impl Default for Config {
    fn default() -> Self {
        Self::with_cache(1 << 30)
    }
}

impl Config {
    pub const fn with_cache(cache_bytes: usize) -> Self {
        let first_column: FirstColumn = |key| Some(key.len());
        Self {
            cache_bytes,
            first_column,
            always_probes: false,
            always_shares: false,
            always_widens: false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Has no read point yet, or was deposed.
    Starting,
    Replica,
    Writer,
}

/// Counters run from the start of the process.
#[derive(Clone, Debug, Default)]
pub struct Stats {
    pub commits: u64,
    pub batches: u64,
    pub log_bytes: u64,
    /// Rows that were logged without their leaf.
    pub blind_writes: u64,
    /// Leaves that were read and split before a commit had to wait for that.
    pub splits_ahead: u64,
    pub pages_taken: u64,
    pub pages_freed: u64,
    /// Times that storage was asked whether a leaf may hold a key.
    pub probes: u64,
    pub cache_misses: u64,
    /// The misses of inner pages while the cache was full.
    pub inner_page_misses: u64,
    pub cache_unpacks: u64,
    /// How often the cache's clock has gone round.
    pub clock_passes: u64,
    pub cached_bytes: u64,
    /// The old versions of pages that snapshots keep, beside the cache.
    pub old_version_bytes: u64,
    pub lock_waits: u64,
    pub deadlocks: u64,
    pub refused_commits: u64,
    /// Commits whose rows were in temporary files.
    pub spilled_commits: u64,
    /// Ordered, and not yet durable.
    pub commits_in_flight: u64,
    /// The commits that this term has ordered, whether or not they are durable yet.
    pub commits_ordered: u64,
}

pub struct Engine {
    pub(crate) host: Host,
    pub(crate) config: Config,
    pages: Arc<dyn Pages>,
    pub(crate) counters: Arc<Counters>,
    pub(crate) views: Arc<Views>,
    pub(crate) locks: Locks,
    memory: Arc<Budget>,
    spill_bytes: AtomicUsize,
    /// R10, in nanoseconds.
    pub(crate) fresh_as_of: AtomicU64,
    /// The highest position that this process has had. No read is served below it (P4).
    pub(crate) high_water: AtomicU64,
    pub(crate) terms: AtomicU64,
    /// Notified when the position moves.
    pub(crate) moved: Notify,
    /// Notified when `fresh_as_of` or the role changes.
    pub(crate) refreshed: Notify,
    /// A writer that has handed over, until its last reads are settled.
    pub(crate) retired: parking_lot::Mutex<Option<Arc<crate::commit::Writer>>>,
}

impl Engine {
    pub fn new(host: Host, config: Config, pages: Arc<dyn Pages>) -> Arc<Self> {
        let counters = Arc::new(Counters::new(&host.metrics));
        let nowhere = ReadPoint(Arc::default());
        let cache = Cache::new(
            host.clone(),
            pages.clone(),
            counters.clone(),
            &Config::with_cache(0),
            nowhere.clone(),
        );
        cache.close();
        let view = View {
            state: State::Starting,
            base: Base::new(cache, nowhere),
            chunks: Vec::new(),
            unsettled: Arc::default(),
            catalog_version: 0,
            catalog_commit: CommitNumber::ZERO,
        };
        Arc::new(Self {
            locks: Locks::new(host.clone(), counters.clone()),
            memory: Arc::default(),
            spill_bytes: DEFAULT_SPILL_BYTES.into(),
            views: Arc::new(Views::new(view)),
            fresh_as_of: AtomicU64::new(NEVER),
            high_water: AtomicU64::new(0),
            terms: AtomicU64::new(0),
            moved: Notify::new(),
            refreshed: Notify::new(),
            retired: Default::default(),
            host,
            config,
            pages,
            counters,
        })
    }

    /// Makes the client for one connection. `label` names it in [`Engine::locks`].
    pub fn connect(self: &Arc<Self>, label: i32) -> Client {
        Client::new(self.clone(), label)
    }

    /// Returns the budget for all that this node's clients make it hold, here and in the layers
    /// above.
    pub fn memory(&self) -> &Arc<Budget> {
        &self.memory
    }

    /// Returns the threshold for spilling. A transaction moves its writes and row locks to
    /// temporary files once they take this much memory, or sooner if the node has little.
    #[inline]
    pub fn spill_bytes(&self) -> usize {
        self.spill_bytes.load(Relaxed)
    }

    pub fn set_spill_bytes(&self, bytes: usize) {
        self.spill_bytes.store(bytes, Relaxed);
    }

    /// Returns how many pages the cache can hold.
    pub fn cache_pages(&self) -> usize {
        self.views.current().base.cache.capacity_in_pages()
    }

    pub fn host(&self) -> &Host {
        &self.host
    }

    pub fn role(&self) -> Role {
        match self.views.current().state {
            State::Starting => Role::Starting,
            State::Replica => Role::Replica,
            State::Writer(_) => Role::Writer,
        }
    }

    /// Call before a writer stops with no hand-over, so that its counters skip nothing.
    pub async fn return_unused_steps(&self) {
        let writer = match &self.views.current().state {
            State::Writer(writer) => writer.clone(),
            _ => return,
        };
        if let Some(commit) = writer.return_unused_steps() {
            _ = writer.wait_for_durable(commit).await;
        }
    }

    /// Returns whether this node is the writer. It is cheaper than [`Self::role`].
    #[inline]
    pub fn is_writer(&self) -> bool {
        self.views.is_writer()
    }

    /// Returns how stale reads may be: zero on a writer within its lease, `None` if unknown.
    pub fn lag(&self) -> Option<Duration> {
        match &self.views.current().state {
            State::Starting => None,
            State::Replica => self.replica_lag(),
            State::Writer(writer) => writer.lag(),
        }
    }

    /// Drains the writer as for a handover, but logs nothing of its own: the counters' unused steps stay spent.
    pub fn drain_as_is(&self) -> ledgerline_host::BoxFuture<'static, ()> {
        match &self.views.current().state {
            State::Writer(writer) => Box::pin(writer.clone().drain()),
            State::Starting | State::Replica => Box::pin(async {}),
        }
    }

    /// Whether a read would be answered now.
    pub fn check_readable(&self) -> Result<()> {
        match self.role() {
            Role::Writer => within(self.lag(), Duration::ZERO).or(Err(Error::Unconfirmed)),
            _ => within(self.lag(), MAX_LAG),
        }
    }

    /// Like [`Self::check_readable`], but a writer whose lease has only just run out waits for the
    /// next, as its reads do. One slow fsync in storage is enough to delay a renewal.
    pub async fn wait_until_readable(&self) -> Result<()> {
        let writer = match &self.views.current().state {
            State::Writer(writer) => writer.clone(),
            State::Starting | State::Replica => return self.check_readable(),
        };
        let lapsed_for = || writer.lag().filter(|lag| !lag.is_zero());
        if let Some(patience) = lapsed_for().and_then(|lag| MAX_LEASE_WAIT.checked_sub(lag)) {
            let settled = || lapsed_for().is_none().then_some(());
            self.host.timeout(patience, wait_until(&writer.progress.changed, settled)).await;
        }
        self.check_readable()
    }

    /// Like [`Self::check_readable`], but a writer first waits for a confirmation, as a read does. Its
    /// lease alone does not show that it has no successor (R11).
    pub async fn confirm_readable(&self) -> Result<()> {
        let writer = match &self.views.current().state {
            State::Writer(writer) => Some(Arc::new(Handle { writer: writer.clone(), stripe: 0 })),
            State::Starting | State::Replica => return self.check_readable(),
        };
        let ticket = Ticket { writer, read_at: Some(self.host.now()), ..Ticket::default() };
        ticket.wait().await.or_else(|_| self.check_readable())
    }

    /// Returns the newest durable batch that reads here include.
    pub fn position(&self) -> Lsn {
        let view = self.views.current();
        match &view.state {
            State::Starting | State::Replica => view.base.lsn(),
            State::Writer(writer) => writer.progress.durable_lsn(),
        }
    }

    /// Waits until reads include `lsn`; `Stale` after `limit`.
    pub async fn wait_for(&self, lsn: Lsn, limit: Duration) -> Result<()> {
        let reached = wait_until(&self.moved, || (self.position() >= lsn).then_some(()));
        self.host.timeout(limit, reached).await.ok_or_else(|| Error::Stale { lag: self.lag() })
    }

    pub fn stats(&self) -> Stats {
        let view = self.views.current();
        let counters = &self.counters;
        let (commits_ordered, commits_in_flight) = match &view.state {
            State::Writer(writer) => writer.count_transactions(),
            _ => (0, 0),
        };
        Stats {
            commits: counters.commits.get(),
            batches: counters.batches.get(),
            log_bytes: counters.log_bytes.get(),
            blind_writes: counters.blind_writes.get(),
            splits_ahead: counters.splits_ahead.get(),
            pages_taken: counters.pages_taken.get(),
            pages_freed: counters.pages_freed.get(),
            probes: counters.probes.get(),
            cache_misses: counters.cache_misses.get(),
            inner_page_misses: counters.inner_page_misses.get(),
            cache_unpacks: counters.cache_unpacks.get(),
            clock_passes: view.base.cache.clock_passes() as u64,
            cached_bytes: view.base.cache.cached_bytes() as u64,
            old_version_bytes: view.base.cache.kept_bytes() as u64,
            lock_waits: counters.lock_waits.get(),
            deadlocks: counters.deadlocks.get(),
            refused_commits: counters.refused_commits.get(),
            spilled_commits: counters.spilled_commits.get(),
            commits_in_flight,
            commits_ordered,
        }
    }

    /// Lists the named locks, and row locks that somebody waits for.
    pub fn locks(&self) -> Vec<LockInfo> {
        self.locks.list()
    }

    pub fn lock_waits(&self) -> Vec<LockWait> {
        self.locks.waits()
    }

    /// Checks that this node is fresh enough to read from (R10). The view must be taken after this,
    /// so that it is at least as new as the claim.
    #[inline]
    pub(crate) fn check_fresh(&self, arrived: Instant) -> Result<()> {
        let (is_confirmed, lag) = (self.is_fresh_since(arrived), self.replica_lag());
        within(lag.filter(|&lag| is_confirmed || lag > MAX_LAG), MAX_LAG)
    }

    /// Returns once [`Self::check_fresh`] would pass, or the replica is too stale to be waited for.
    pub(crate) async fn await_freshness(&self, arrived: Instant, longer: std::time::Duration) {
        self.pages.hasten_freshness(arrived);
        let is_settled = || (self.is_fresh_since(arrived) || self.is_writer()).then_some(());
        while let Some(patience) =
            self.replica_lag().and_then(|lag| (MAX_LAG + longer).checked_sub(lag))
            && !patience.is_zero()
            && self.host.timeout(patience, wait_until(&self.refreshed, is_settled)).await.is_none()
        {
        }
        self.counters.freshness_waits.observe(self.host.now().since(arrived));
    }

    /// Says whether requests that had all arrived by then may read here. A replica first waits for a later word
    /// from the writer, unless it has one (R10). Their snapshot must be taken afterwards.
    pub async fn admit_arrivals(&self, arrived: Instant) -> bool {
        if !self.is_writer() && !self.is_fresh_since(arrived) {
            self.await_freshness(arrived, Duration::ZERO).await;
        }
        self.is_writer() || self.check_fresh(arrived).is_ok()
    }

    /// Whether this is a replica that may soon be too stale to read from.
    #[inline]
    pub(crate) fn is_falling_behind(&self) -> bool {
        self.replica_lag().is_some_and(|lag| lag > MAX_LAG / 2)
    }

    fn is_fresh_since(&self, time: Instant) -> bool {
        let as_of = self.fresh_as_of.load(Acquire);
        as_of != NEVER && as_of > time.as_nanos()
    }

    pub(crate) fn new_cache(&self, durable: ReadPoint) -> Arc<Cache> {
        let host = self.host.clone();
        let pages = self.pages.clone();
        let counters = self.counters.clone();
        Cache::new(host, pages, counters, &self.config, durable)
    }

    #[inline]
    fn replica_lag(&self) -> Option<Duration> {
        let as_of = self.fresh_as_of.load(Acquire);
        (as_of != NEVER).then(|| self.host.now().since(Instant::from_nanos(as_of)))
    }
}

fn within(lag: Option<Duration>, limit: Duration) -> Result<()> {
    if lag.is_some_and(|lag| lag <= limit) { Ok(()) } else { Err(Error::Stale { lag }) }
}

impl Drop for Engine {
    /// Stops the writer's tasks, and breaks the cycle between it and its view.
    fn drop(&mut self) {
        ledgerline_log::port::Compute::depose(self);
    }
}
