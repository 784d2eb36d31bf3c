//! One term as the writer: the order of its commits (R12), and the bound on those in flight (R3).

use std::collections::BTreeSet;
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
use super::growth::PromisedPages;
use super::lingering::Lingering;
use super::progress::Progress;
use super::room::{Crowd, Promised};
use super::spares::Spares;
use super::{Chunk, Commit, CommitNumber, Seen, Unsettled, Writes, reclaim};
use crate::cache::{Base, Cache, Claim};
use crate::counters::Counters;
use crate::escrow::Escrow;
use crate::spill::Spill;
use crate::spin::LockSpinning;
use crate::transaction::Sequences;
use crate::tree::{
    Backlog, ChangedPages, Extent, LeafNotes, Records, Reservation, Shadow, Shares, Vacancy, Watch,
};
use crate::view::{State, View, Views};
use crate::{Engine, Error, Padded, Result, TreeId};

/// Bounds the commits that are ordered and not durable. A unit of weight is a row, which may hold a
/// page in the cache, or [`BYTES_PER_WEIGHT`] of them.
const MAX_WEIGHT_IN_FLIGHT: u64 = 96 << 10;
const BYTES_PER_WEIGHT: usize = 512;
/// One large commit must not shut all others out.
const MAX_COMMIT_WEIGHT: u64 = MAX_WEIGHT_IN_FLIGHT / 3;
/// About what the commit in a spill's stand-in takes.
const STAND_IN_BYTES: usize = 1024;
/// How long a commit waits at the bound before it is refused.
const MAX_ADMISSION_WAIT: Duration = Duration::from_secs(2);
/// How long one step of a bulk load waits for storage. It is longer than a commit's wait, as a load
/// that is refused has much to do again.
const MAX_STEP_WAIT: Duration = Duration::from_secs(60);

pub(crate) struct Writer {
    /// Counts the times that this process has become the writer. Locks and tickets belong to one
    /// term.
    pub term: u64,
    pub epoch: Epoch,
    /// The epoch of the last batch before this term.
    pub previous_epoch: Epoch,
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
    pub notes: Arc<LeafNotes>,
    pub spares: Padded<Spares>,
    cache: Arc<Cache>,
    pub(super) counters: Arc<Counters>,
    pub(super) views: Arc<Views>,
    order: Padded<Mutex<Order>>,
    /// The weight ordered as of the last chunk's start or step of new pages. Changes seldom, so it is cheap to read.
    weight_ordered: AtomicU64,
    /// Wakes the applier.
    pub(super) work: Notify,
    pub(super) promised: Promised,
    pub(super) crowd: Crowd,
    pub(super) vacancy: Arc<Vacancy>,
    pub(super) promised_pages: PromisedPages,
    pub(super) unerased: Arc<Backlog>,
    /// Trees that may be doomed. `None` stops the task that frees them.
    suspects: mpsc::UnboundedSender<Option<Arc<OnceLock<TreeId>>>>,
    pub trees_in_use: reclaim::TreesInUse,
}

/// The order of this term's commits. A commit is ordered, and becomes visible, under this one lock
/// (R12). The crate's README gives its place in the lock order.
struct Order {
    /// The pages as of the last batch that the applier finished. Once the writer is deposed, this
    /// can read nothing.
    base: Arc<Base>,
    /// The commits after those in `base`, oldest first and without a gap. It is never empty, only
    /// the last chunk grows, and that one ends at `last_commit`.
    chunks: Vec<Arc<Chunk>>,
    /// Covers every commit in `base` that may not be durable yet.
    unsettled: Arc<Unsettled>,
    /// How many writes the last chunk holds.
    writes: usize,
    /// The newest commit. It never falls, and no number is skipped.
    last_commit: CommitNumber,
    /// How many of the commits so far were neither large nor tasks without writes.
    small_commits: u64,
    /// The sum of the weights of all the term's commits. What it exceeds the durable weight by is
    /// in flight (R3).
    weight: u64,
    /// How many transactions the term's commits stand for. A group of calls is one commit.
    transactions: u64,
    /// Rises by one with each commit that writes to the catalog. Such a commit starts a chunk, so
    /// that it appears in the same view as its version.
    catalog_version: u64,
    /// The commit that made `catalog_version`, or zero if that is from before this term.
    catalog_commit: CommitNumber,
    /// Whether the applier has taken every commit so far. The commit that clears this must wake it.
    idle: bool,
    /// Describes exactly the commits that were ordered since the applier last closed a batch.
    pending: Pending,
    /// When those commits make a batch.
    lingering: Lingering,
    /// Set for good once the term is draining or deposed. `last_commit` then stays as it is.
    refusing: bool,
    /// The trees whose commits are held back (`gate.rs`). `None` while the gate is open.
    gated: Option<BTreeSet<TreeId>>,
}

impl Order {
    #[inline]
    fn holds_back(&self, writes: &Writes) -> bool {
        let Some(gated) = &self.gated else { return false };
        writes.all().iter().any(|write| gated.contains(&write.tree))
    }
}

pub(crate) enum Ordered {
    As(CommitNumber),
    /// It writes to a tree behind the gate, and must be offered again.
    HeldBack(Box<Commit>),
}

impl Ordered {
    /// The number of a commit that cannot have been held back, because it writes only to built-in
    /// trees or to its transaction's own.
    pub(super) fn number(self) -> CommitNumber {
        match self {
            Self::As(number) => number,
            Self::HeldBack(_) => unreachable!("its trees are never behind the gate"),
        }
    }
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
    /// Logs the image of a clone's page that has been changed without one.
    LogWhole(ledgerline_log::PageId),
    /// Adds extents of these lengths to a reservation, as far as the groups have them.
    Reserve { lengths: Vec<u32>, pages: Arc<Reservation> },
    /// Logs pages of a reservation, which a later commit will link. A record that names no page is
    /// given one. Only `ahead.rs` orders this.
    LogAhead {
        records: Records,
        pages: Arc<Reservation>,
        /// Whether they go into the cache even if it is full.
        keep_cached: bool,
        /// The new tree that they fill, if that commit is a spill.
        spilled_tree: Option<TreeId>,
    },
    /// From now on, notes the changes to leaves that a transaction is staging.
    Watch(Weak<Watch>),
    /// From now on, notes the changes to all pages, for a transaction that is making shadow leaves.
    WatchAll(Weak<ChangedPages>),
    /// Puts the rows that its commit has on disk into the trees.
    Link(Box<Shadow>),
}

/// Sums up the commits that the applier has not taken yet.
#[derive(Default)]
pub(super) struct Pending {
    pub tasks: Vec<Task>,
    pub transactions: usize,
    pub rows: usize,
    /// Those of the rows whose commits are in order of tree and key.
    pub sorted_rows: usize,
    /// What the applier's history will keep of them.
    pub bytes: usize,
    pub changes_catalog: bool,
    /// Whether any adds to the change log.
    pub has_changes: bool,
    /// The times at which a sample of those commits were ordered.
    pub sampled: Vec<Instant>,
    /// They keep the parents of those commits' blind writes cached until the round ends.
    claims: Vec<Claim>,
}

/// The commits that the applier takes in one round.
pub(super) struct Closed {
    pub chunks: Vec<Arc<Chunk>>,
    pub last_commit: CommitNumber,
    pub weight: u64,
    pub transactions: u64,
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
    /// Begins a term. The current view must be the volume's cut, and `first` is the LSN of the
    /// term's first batch.
    pub fn start(engine: &Engine, term: u64, log: Arc<dyn Log>, first: Lsn) -> Arc<Self> {
        let Engine { host, views, counters, config, .. } = engine;
        let cut = views.current();
        let mut chunk = Chunk::for_small(0);
        chunk.first = CommitNumber::ZERO.next();
        let order = Order {
            base: cut.base.clone(),
            chunks: vec![Arc::new(chunk)],
            unsettled: Arc::default(),
            writes: 0,
            last_commit: CommitNumber::ZERO,
            small_commits: 0,
            weight: 0,
            transactions: 0,
            catalog_version: cut.catalog_version,
            catalog_commit: CommitNumber::ZERO,
            idle: true,
            pending: Pending::default(),
            lingering: Lingering::new(Duration::ZERO, Duration::ZERO),
            refusing: false,
            gated: None,
        };
        let (suspects, suspected) = mpsc::unbounded_channel();
        let writer = Arc::new(Self {
            term,
            epoch: first.epoch(),
            previous_epoch: cut.base.lsn().epoch(),
            departures: Box::new(super::Departures::new()),
            key_updates: Box::default(),
            escrow: Escrow::new(),
            staging_turn: Arc::default(),
            notes: Arc::new(LeafNotes::new(cut.base.cache.capacity_in_pages())),
            spares: Padded::default(),
            host: host.clone(),
            log: log.clone(),
            progress: Progress::new(cut.base.lsn()),
            sequences: Sequences::default(),
            cache: cut.base.cache.clone(),
            counters: counters.clone(),
            views: views.clone(),
            order: Padded(Mutex::new(order)),
            weight_ordered: AtomicU64::new(0),
            work: Notify::new(),
            promised: Promised::default(),
            crowd: Crowd::default(),
            vacancy: Arc::default(),
            promised_pages: PromisedPages::default(),
            unerased: Arc::default(),
            suspects,
            trees_in_use: Default::default(),
        });
        writer.publish(&writer.order.lock());
        let applier = Applier::new(writer.clone(), &cut.base, log, first, config);
        host.runtime.spawn_dedicated("applier", Priority::Foreground, Box::pin(applier.run()));
        host.spawn(reclaim::run(writer.clone(), cut.base.clone(), suspected));
        host.spawn(reclaim::erase_in_background(writer.clone()));
        host.spawn(super::inherited::restore_missing_images(
            writer.clone(),
            cut.base.cache.clone(),
        ));
        writer
    }

    /// How long ago the lease ran out. `None` before the first one.
    pub fn lag(&self) -> Option<Duration> {
        let end = self.progress.lease_end();
        (end.as_nanos() > 0).then(|| self.host.now().since(end))
    }

    /// How one batch may be shared out, given storage's journals.
    #[inline]
    pub fn shares(&self) -> Shares {
        Shares(self.log.batch_bytes())
    }

    pub fn last_commit(&self) -> CommitNumber {
        self.order.lock().last_commit
    }

    /// Counts the small commits so far. A bulk load watches it to learn whether other clients would
    /// have to wait behind its pages.
    pub fn small_commits(&self) -> u64 {
        self.order.lock().small_commits
    }

    /// Whether the commits in flight are within their bound, so that another may be ordered (R3).
    #[inline]
    pub fn has_room(&self) -> bool {
        self.weight_ordered.load(Relaxed) < self.progress.durable_weight() + MAX_WEIGHT_IN_FLIGHT
    }

    /// Waits until there is room in flight, however long that takes. Only background work may wait
    /// like this.
    pub async fn room(&self) -> Result<()> {
        self.progress.until(|| self.has_room()).await
    }

    /// Paces work that a client has asked for by its own earlier steps.
    pub async fn wait_for_durable(&self, commit: CommitNumber) -> Result<()> {
        let durable = self.progress.until(|| self.progress.durable_commit() >= commit);
        self.host.timeout(MAX_STEP_WAIT, durable).await.unwrap_or(Err(Error::Overloaded))
    }

    /// Admission control: waits for room in flight, and fails with `Overloaded` if none comes soon.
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
    #[inline]
    pub fn offer(
        self: &Arc<Self>,
        commit: Box<Commit>,
        validate: impl FnOnce() -> Result<()>,
    ) -> Result<Ordered> {
        self.order_with(commit, 0, |_| validate())
    }

    /// Orders a commit to built-in trees, or to trees that no other transaction can see.
    pub fn order(self: &Arc<Self>, commit: Box<Commit>) -> Result<CommitNumber> {
        self.offer(commit, || Ok(())).map(Ordered::number)
    }

    /// Orders a task, together with some writes to built-in trees.
    pub fn order_task(self: &Arc<Self>, task: Task, writes: Writes) -> Result<CommitNumber> {
        self.order_with_task(Commit::new(writes), task, || Ok(()))
    }

    pub(super) fn order_with_task(
        self: &Arc<Self>,
        commit: Box<Commit>,
        task: Task,
        validate: impl FnOnce() -> Result<()>,
    ) -> Result<CommitNumber> {
        let bytes = match &task {
            Task::LogAhead { records, .. } => records.bytes(),
            _ => 0,
        };
        let add_task = |pending: &mut Pending| validate().map(|()| pending.tasks.push(task));
        self.order_with(commit, bytes, add_task).map(Ordered::number)
    }

    /// Starts holding back commits to `trees`. Returns false, and does nothing, if the gate is
    /// closed already.
    pub(super) fn try_close_gate(&self, trees: &BTreeSet<TreeId>) -> bool {
        let gated = &mut self.order.lock().gated;
        let was_open = gated.is_none();
        gated.get_or_insert_with(|| trees.clone());
        was_open
    }

    pub(super) fn is_gate_open(&self) -> bool {
        self.order.lock().gated.is_none()
    }

    pub(super) fn is_held_back(&self, writes: &Writes) -> bool {
        self.order.lock().holds_back(writes)
    }

    pub(super) fn open_gate(&self) {
        self.order.lock().gated = None;
        self.progress.changed.notify_waiters();
    }

    /// The pages as of the last batch.
    pub fn newest_base(&self) -> Result<Arc<Base>> {
        let order = self.order.lock();
        if self.progress.is_deposed() { Err(Error::Deposed) } else { Ok(order.base.clone()) }
    }

    /// Gives a commit the next number, and adds it to the overlay. `first` runs under the lock
    /// before anything has changed, and can refuse the commit.
    #[inline]
    fn order_with(
        self: &Arc<Self>,
        commit: Box<Commit>,
        task_bytes: usize,
        first: impl FnOnce(&mut Pending) -> Result<()>,
    ) -> Result<Ordered> {
        let bytes = size_of::<Commit>() + commit.writes.memory() + commit.change_bytes();
        let writes = commit.writes.all().len();
        let in_flight_bytes = bytes + commit.writes.spill_memory() + task_bytes;
        let weight = (1 + writes + in_flight_bytes / BYTES_PER_WEIGHT) as u64;
        let large = commit.large.is_some();
        let history_bytes = match commit.spilled_tree {
            Some(_) => STAND_IN_BYTES,
            None => bytes + commit.writes.spilled().map_or(0, Spill::history_bytes),
        };
        let (changes_catalog, transactions) = (commit.changes_catalog, commit.transactions());
        let mut claim = None;
        if !large && self.cache.lacks_inner_pages() {
            let parents = commit.writes.all().iter().filter_map(|write| write.hint.parent_id());
            claim = self.cache.claim(parents);
        }

        let mut order = self.order.lock_spinning();
        if order.refusing {
            return Err(Error::Deposed);
        }
        if order.holds_back(&commit.writes) {
            return Ok(Ordered::HeldBack(commit));
        }
        first(&mut order.pending)?;

        // The commit can no longer fail. It is counted towards the next batch.
        let last_row = order.lingering.full_rows - 1;
        let fills = (order.pending.rows..order.pending.rows + writes).contains(&last_row);
        order.pending.rows += writes;
        order.pending.claims.extend(claim);
        order.pending.sorted_rows += if commit.writes.is_sorted { writes } else { 0 };
        order.pending.transactions += transactions;
        order.transactions += transactions as u64;
        order.pending.bytes += history_bytes;
        order.pending.changes_catalog |= changes_catalog;
        order.pending.has_changes |= !commit.recordings().is_empty();
        let number = order.last_commit.next();
        if number.0.is_multiple_of(STAGE_SAMPLE) {
            order.pending.sampled.push(self.host.now());
        }
        order.weight += weight.min(MAX_COMMIT_WEIGHT);
        if task_bytes > 0 {
            self.weight_ordered.store(order.weight, Relaxed);
        }
        // Other transactions can read it as soon as it is in a chunk.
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
        order.small_commits += if !large && writes > 0 { transactions as u64 } else { 0 };

        // The applier is woken by a batch's first commit, and again by the one that fills it.
        let idle = std::mem::take(&mut order.idle);
        drop(order);
        if idle || fills {
            self.work.notify_one();
        }
        Ok(Ordered::As(number))
    }

    /// Frees the tree in the background if, with all commits so far applied, it is doomed.
    pub fn suspect(&self, tree: Arc<OnceLock<TreeId>>) {
        _ = self.suspects.send(Some(tree));
    }

    /// Refuses new commits, and waits for the others to be durable and in the pages.
    pub fn drain(self: Arc<Self>) -> impl Future<Output = ()> {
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

    /// Ends the term at once. No commit is ordered and no view is published from now on.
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

    /// How many transactions have been ordered, and how many of those are not durable. Each call of a
    /// group counts.
    pub fn count_transactions(&self) -> (u64, u64) {
        let durable = self.progress.durable_transactions();
        let ordered = self.order.lock().transactions;
        (ordered, ordered - durable)
    }

    pub(super) fn time_to_linger(&self) -> Duration {
        let (durable, order) = (self.progress.durable_transactions(), self.order.lock());
        order.lingering.time(order.transactions - durable)
    }

    pub(super) fn has_full_batch(&self) -> bool {
        let order = self.order.lock();
        order.pending.rows >= order.lingering.full_rows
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
        order.lingering = Lingering::new(self.progress.storage_wait(), self.host.slack.get());
        let pending = std::mem::take(&mut order.pending);
        let Order { last_commit, weight, transactions, .. } = *order;
        Closed { chunks, last_commit, weight, transactions, pending }
    }

    /// Publishes `base`, in whose pages the applier has put the commits of `closed`.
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

    fn refuse(&self) -> CommitNumber {
        let mut order = self.order.lock();
        order.refusing = true;
        order.last_commit
    }

    fn start_chunk(self: &Arc<Self>, order: &mut Order, chunk: Chunk) {
        let chunk = chunk.join_order(order.last_commit.next());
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
