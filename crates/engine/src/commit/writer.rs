//! One term as the writer: the order of its commits (R12), and the bound on those in flight (R3).

use std::ops::Deref;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use ledgerline_host::{Host, Instant, Priority, STAGE_SAMPLE};
use ledgerline_log::port::Log;
use ledgerline_log::{Epoch, Lsn};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};

use super::applier::Applier;
use super::progress::Progress;
use super::room::{Crowd, Promised};
use super::{Chunk, Commit, Seen, Unsettled, Writes, reclaim};
use crate::cache::Base;
use crate::engine::Counters;
use crate::escrow::Escrow;
use crate::transaction::Sequences;
use crate::tree::{Backlog, Extent, Records, Reservation, Watch};
use crate::view::{State, View, Views};
use crate::{Error, Padded, Result, TreeId};

/// Bounds the commits that are ordered and not durable. A unit of weight is a row, which may hold a
/// page in the cache, or [`BYTES_PER_WEIGHT`] of them.
const MAX_WEIGHT_IN_FLIGHT: u64 = 96 << 10;
const BYTES_PER_WEIGHT: usize = 512;
/// One large commit must not shut all others out.
const MAX_COMMIT_WEIGHT: u64 = MAX_WEIGHT_IN_FLIGHT / 3;
/// About what the commit in a spill's stand-in takes.
const STAND_IN_BYTES: usize = 1024;
/// By this size a batch's fixed cost is a small part of its rows', and lingering only adds to their wait.
const FULL_BATCH_ROWS: usize = 700;
/// How long a commit waits at the bound before it is refused.
const MAX_ADMISSION_WAIT: Duration = Duration::from_secs(2);
/// Longer, as a load that is refused has much to do again.
const MAX_STEP_WAIT: Duration = Duration::from_secs(60);

pub(crate) struct Writer {
    /// Counts this process's terms.
    pub term: u64,
    pub epoch: Epoch,
    pub host: Host,
    /// Only the applier appends to it.
    pub log: Arc<dyn Log>,
    pub progress: Progress,
    pub sequences: Sequences,
    pub departures: Box<super::Departures>,
    pub key_updates: Box<super::KeyUpdates>,
    pub escrow: Escrow,
    /// Held by a commit of very many leaves from its last look at what it has staged until it is
    /// ordered, so that no other such commit spoils that in between.
    pub staging_turn: Arc<tokio::sync::Mutex<()>>,
    pub(super) counters: Arc<Counters>,
    pub(super) views: Arc<Views>,
    order: Padded<Mutex<Order>>,
    /// The weight ordered as of the last chunk's start or step of new pages. Changes seldom, so it is cheap to read.
    weight_ordered: AtomicU64,
    /// Wakes the applier.
    pub(super) work: Notify,
    pub(super) promised: Promised,
    pub(super) crowd: Crowd,
    pub(super) unerased: Arc<Backlog>,
    /// Trees that may be doomed. `None` stops the task that frees them.
    suspects: mpsc::UnboundedSender<Option<Arc<OnceLock<TreeId>>>>,
}

struct Order {
    base: Arc<Base>,
    /// The commits that are not in `base`. Never empty; only the last chunk grows.
    chunks: Vec<Arc<Chunk>>,
    unsettled: Arc<Unsettled>,
    /// In the last chunk.
    writes: usize,
    last_commit: u64,
    /// How many of the commits so far were neither large nor tasks without writes.
    small_commits: u64,
    weight: u64,
    catalog_version: u64,
    catalog_commit: u64,
    /// Whether the applier has taken every commit so far.
    idle: bool,
    pending: Pending,
    refusing: bool,
}

/// Work that only the applier can do. It takes a place in the order like a commit.
pub(crate) enum Task {
    /// Makes an empty tree, doomed until its creator commits.
    CreateTree(Arc<OnceLock<TreeId>>),
    Free {
        tree: TreeId,
        /// What becomes of the tree's root, if anything.
        root: Records,
        extents: Vec<Extent>,
    },
    /// Empties up to so many free pages, so that storage can drop their contents.
    Erase(usize),
    /// Sets extents of these lengths aside, for values that a later commit will refer to.
    Reserve { lengths: Vec<u32>, pages: Arc<Reservation> },
    /// Logs new pages that a later commit will link. A record that names no page is given one.
    /// The tree is set if that commit is a spill.
    Prebuild { leaves: Records, pages: Arc<Reservation>, spilled_tree: Option<TreeId> },
    /// From now on, notes the changes to leaves that a transaction is staging.
    Watch(Weak<Watch>),
}

/// About the commits that the applier has not taken yet.
#[derive(Default)]
pub(super) struct Pending {
    pub tasks: Vec<Task>,
    pub rows: usize,
    /// What the applier's history will keep of them.
    pub bytes: usize,
    pub changes_catalog: bool,
    /// When a sample of them were ordered.
    pub sampled: Vec<Instant>,
}

/// The commits that the applier takes in one round.
pub(super) struct Closed {
    pub chunks: Vec<Arc<Chunk>>,
    pub last_commit: u64,
    pub weight: u64,
    pub pending: Pending,
}

/// One client's reference to the writer, so that tickets share no reference count across clients.
pub(crate) struct Handle {
    pub writer: Arc<Writer>,
    pub stripe: usize,
}

impl Deref for Handle {
    type Target = Writer;

    #[inline]
    fn deref(&self) -> &Writer {
        &self.writer
    }
}

impl Writer {
    /// Takes over from the current view, which is the cut.
    pub fn start(
        (host, views, counters): (Host, Arc<Views>, Arc<Counters>),
        term: u64,
        log: Arc<dyn Log>,
        first: Lsn,
    ) -> Arc<Self> {
        let cut = views.current();
        let mut chunk = Chunk::for_small(0);
        chunk.first = 1;
        let order = Order {
            base: cut.base.clone(),
            chunks: vec![Arc::new(chunk)],
            unsettled: Arc::default(),
            writes: 0,
            last_commit: 0,
            small_commits: 0,
            weight: 0,
            catalog_version: cut.catalog_version,
            catalog_commit: 0,
            idle: true,
            pending: Pending::default(),
            refusing: false,
        };
        let (suspects, suspected) = mpsc::unbounded_channel();
        let writer = Arc::new(Self {
            term,
            epoch: first.epoch(),
            departures: Box::new(super::Departures::new()),
            key_updates: Box::default(),
            escrow: Escrow::new(),
            staging_turn: Arc::default(),
            host: host.clone(),
            log: log.clone(),
            progress: Progress::new(cut.base.lsn()),
            sequences: Sequences::default(),
            counters,
            views,
            order: Padded(Mutex::new(order)),
            weight_ordered: AtomicU64::new(0),
            work: Notify::new(),
            promised: Promised::default(),
            crowd: Crowd::default(),
            unerased: Arc::default(),
            suspects,
        });
        writer.publish(&writer.order.lock());
        let applier = Applier::new(writer.clone(), &cut.base, log, first);
        host.runtime.spawn_dedicated("applier", Priority::Foreground, Box::pin(applier.run()));
        host.spawn(reclaim::run(writer.clone(), cut.base.clone(), suspected));
        host.spawn(reclaim::erase_in_background(writer.clone()));
        writer
    }

    /// How long ago the lease ran out. `None` before the first one.
    pub fn lag(&self) -> Option<Duration> {
        let end = self.progress.lease_end();
        (end.as_nanos() > 0).then(|| self.host.now().since(end))
    }

    pub fn last_commit(&self) -> u64 {
        self.order.lock().last_commit
    }

    /// Rises for as long as clients commit who would mind waiting behind a load.
    pub fn small_commits(&self) -> u64 {
        self.order.lock().small_commits
    }

    #[inline]
    pub fn has_room(&self) -> bool {
        self.weight_ordered.load(Relaxed) < self.progress.durable_weight() + MAX_WEIGHT_IN_FLIGHT
    }

    /// For background work, which is never refused.
    pub async fn room(&self) -> Result<()> {
        self.progress.until(|| self.has_room()).await
    }

    /// Paces work that a client has asked for by its own earlier steps.
    pub async fn wait_for_durable(&self, commit: u64) -> Result<()> {
        let durable = self.progress.until(|| self.progress.durable_commit() >= commit);
        self.host.timeout(MAX_STEP_WAIT, durable).await.unwrap_or(Err(Error::Overloaded))
    }

    /// For a client's commit, once `has_room` has said no.
    pub async fn admit(&self) -> Result<()> {
        self.refuse_after(MAX_ADMISSION_WAIT, self.room()).await
    }

    /// Bounds a wait of a commit that is not ordered yet (R3).
    pub(super) async fn refuse_after<T>(
        &self,
        limit: Duration,
        wait: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.host.timeout(limit, wait).await.unwrap_or_else(|| {
            self.counters.refused_commits.inc();
            Err(Error::Overloaded)
        })
    }

    /// Gives a commit its number and makes it visible, unless `validate`, which sees every earlier
    /// commit, objects.
    pub fn order(
        self: &Arc<Self>,
        commit: Box<Commit>,
        validate: impl FnOnce() -> Result<()>,
    ) -> Result<u64> {
        self.order_with(commit, 0, |_| validate())
    }

    /// Orders a task, together with some writes.
    pub fn order_task(self: &Arc<Self>, task: Task, writes: Writes) -> Result<u64> {
        let bytes = if let Task::Prebuild { leaves, .. } = &task { leaves.bytes() } else { 0 };
        self.order_with(Commit::new(writes), bytes, |pending| {
            pending.tasks.push(task);
            Ok(())
        })
    }

    #[inline]
    fn order_with(
        self: &Arc<Self>,
        commit: Box<Commit>,
        task_bytes: usize,
        first: impl FnOnce(&mut Pending) -> Result<()>,
    ) -> Result<u64> {
        let bytes = size_of::<Commit>() + commit.writes.memory();
        let writes = commit.writes.all().len();
        let weight = (1 + writes + (bytes + task_bytes) / BYTES_PER_WEIGHT) as u64;
        let (large, changes_catalog) = (commit.large.is_some(), commit.changes_catalog);
        let has_stand_in = commit.spilled_tree.is_some();

        let mut order = self.order.lock();
        if order.refusing {
            return Err(Error::Deposed);
        }
        first(&mut order.pending)?;
        let fills =
            (order.pending.rows..order.pending.rows + writes).contains(&(FULL_BATCH_ROWS - 1));
        order.pending.rows += writes;
        order.pending.bytes += if has_stand_in { STAND_IN_BYTES } else { bytes };
        order.pending.changes_catalog |= changes_catalog;
        let number = order.last_commit + 1;
        if number.is_multiple_of(STAGE_SAMPLE) {
            order.pending.sampled.push(self.host.now());
        }
        order.weight += weight.min(MAX_COMMIT_WEIGHT);
        if task_bytes > 0 {
            self.weight_ordered.store(order.weight, Relaxed);
        }
        let open = order.chunks.last().expect("there is always a chunk");
        if !large && !changes_catalog && open.has_room(order.writes) {
            open.push(commit);
        } else {
            // The commit appears together with the view, and so with the catalog's version.
            let chunk =
                if large { Chunk::for_large() } else { Chunk::for_small(open.capacity() * 2) };
            chunk.push(commit);
            if changes_catalog {
                order.catalog_version += 1;
                order.catalog_commit = number;
            }
            self.start_chunk(&mut order, chunk);
        }
        order.writes += writes;
        order.last_commit = number;
        order.small_commits += u64::from(!large && writes > 0);
        let idle = std::mem::take(&mut order.idle);
        drop(order);
        if idle || fills {
            self.work.notify_one();
        }
        Ok(number)
    }

    /// Frees the tree in the background if, with all commits so far applied, it is doomed.
    pub fn suspect(&self, tree: Arc<OnceLock<TreeId>>) {
        _ = self.suspects.send(Some(tree));
    }

    /// Refuses new commits, and waits for the others to be durable and in the pages.
    pub fn drain(self: Arc<Self>) -> impl Future<Output = ()> {
        self.return_unused_steps();
        let seen = Seen { commit: self.refuse(), lsn: Lsn::ZERO };
        async move {
            self.progress.settled(seen, 0).await;
            _ = self.progress.applied(seen.commit).await;
        }
    }

    /// The pages, if they hold every commit of this term, all are durable, and no more can come.
    pub fn drained(&self) -> Option<Arc<Base>> {
        let order = self.order.lock();
        let all = Seen { commit: order.last_commit, lsn: order.base.lsn() };
        let applied = order.chunks.iter().all(|chunk| chunk.len() == 0);
        (order.refusing && applied && self.progress.is_durable(all)).then(|| order.base.clone())
    }

    /// No view is published from now on.
    pub fn depose(&self) {
        let mut order = self.order.lock();
        order.refusing = true;
        order.base = Base::nowhere(order.base.cache.clone());
        self.progress.set_deposed();
        drop(order);
        self.work.notify_one();
        self.unerased.grown.notify_one();
        _ = self.suspects.send(None);
    }

    pub fn wake_applier(&self) {
        self.work.notify_one();
    }

    pub(super) fn has_full_batch(&self) -> bool {
        self.order.lock().pending.rows >= FULL_BATCH_ROWS
    }

    pub(super) fn is_idle(&self) -> bool {
        self.order.lock().idle
    }

    /// Hands the applier every commit so far. Later ones go to `next`.
    pub(super) fn close_batch(self: &Arc<Self>, next: Chunk) -> Closed {
        let mut order = self.order.lock();
        let chunks = order.chunks.clone();
        self.start_chunk(&mut order, next);
        order.idle = true;
        let pending = std::mem::take(&mut order.pending);
        Closed { chunks, last_commit: order.last_commit, weight: order.weight, pending }
    }

    /// `base` has the commits of `closed`.
    pub(super) fn finish_batch(self: &Arc<Self>, closed: &Closed, base: Arc<Base>) {
        let mut order = self.order.lock();
        if self.progress.is_deposed() {
            return;
        }
        let _old = std::mem::replace(&mut order.base, base);
        order.unsettled =
            Arc::new(order.unsettled.and(&closed.chunks, self.progress.durable_commit()));
        order.chunks.drain(..closed.chunks.len());
        self.publish(&order);
        drop(order);
        self.views.release_old();
        self.progress.set_applied(closed.last_commit);
    }

    fn refuse(&self) -> u64 {
        let mut order = self.order.lock();
        order.refusing = true;
        order.last_commit
    }

    fn start_chunk(self: &Arc<Self>, order: &mut Order, chunk: Chunk) {
        let chunk = chunk.join_order(order.last_commit + 1);
        order.chunks.last().expect("there is always a chunk").set_next(&chunk);
        order.chunks.push(chunk);
        order.writes = 0;
        self.weight_ordered.store(order.weight, Relaxed);
        self.publish(order);
    }

    fn publish(self: &Arc<Self>, order: &Order) {
        if !self.progress.is_deposed() {
            self.views.publish(View {
                state: State::Writer(self.clone()),
                base: order.base.clone(),
                chunks: order.chunks.clone(),
                unsettled: order.unsettled.clone(),
                catalog_version: order.catalog_version,
                catalog_commit: order.catalog_commit,
            });
        }
    }
}
