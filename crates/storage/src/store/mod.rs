//! The state of one disk, which all the tasks of one boot share.
//!
//! The queues that bring work to the readers, donors and copier are not here, but in
//! `node::Queues`. Only the journal's task has its queue here, since it alone changes what the node
//! has promised, and every other task reports to it.

mod event;
mod install;
mod ring;
mod unfiltered;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::Duration;

use install::Installed;
use ledgerline_host::{BadFrames, Counter, Disk, Host, Instant, Link, Priority};
use ledgerline_log::{Epoch, GroupId, Lsn};
use ledgerline_protocol::message::{Reply, ReplyBody};
use ledgerline_protocol::{DurablePoint, Generation, History, PointSet, View, codec};
use parking_lot::Mutex;
use tokio::sync::Notify;
use unfiltered::Unfiltered;

use crate::Limits;
use crate::format::files::Identity;
use crate::format::manifest::Manifest;
use crate::layer::{Access, Cache, Destination, Layer, Output, RemovedFiles, remove_layer_file};
use crate::metrics::Metrics;
use crate::queue::Queue;
use crate::room::{Room, Space};
use crate::segment::Segment;
use crate::segment::key_filter::FilterRoom;
use crate::tasks::Tasks;
use crate::throughput::{Throughput, Trials};

pub use event::{CopyError, Event};
pub use install::Additions;
pub use ring::Ring;
pub use unfiltered::UnfilteredLeaf;

/// How soon a write that the disk refused is tried again.
pub const WRITE_RETRY: Duration = Duration::from_millis(100);
/// The disk is reported as full until no write has failed for this long.
const FULL_MEMORY: Duration = Duration::from_secs(1);
/// The budget for copies, until the epoch's leader gives one.
const DEFAULT_COPY_BYTES_PER_SECOND: u64 = 32 << 20;

/// Changed only by the journal's task. No segment holds a slice that `history` annuls, so any slice
/// at or below `durable` is there for good.
#[derive(Clone)]
pub struct Known {
    pub epoch: Epoch,
    pub claim: Option<u32>,
    pub generation: Generation,
    pub history: Arc<History>,
    pub durable: Lsn,
    /// That of `durable`. It goes wherever that goes: to the disk, to peers and into reports (R17).
    pub digest: u64,
    pub floor: Lsn,
}

impl Known {
    pub fn durable_point(&self) -> DurablePoint {
        DurablePoint { lsn: self.durable, digest: self.digest }
    }

    pub fn raise_durable(&mut self, point: DurablePoint) {
        let DurablePoint { lsn, digest } = self.durable_point().max(point);
        (self.durable, self.digest) = (lsn, digest);
    }

    /// Says whether a flush leaves nothing needed in a frame whose highest slice is `highest`. If
    /// that is annulled, each of the others is too, or is before the cut.
    pub fn is_settled(&self, highest: Lsn) -> bool {
        highest <= self.durable || self.history.is_annulled(highest)
    }
}

pub type Segments = Arc<BTreeMap<GroupId, Arc<Segment>>>;

pub struct Store {
    pub host: Host,
    pub disk: Arc<dyn Disk>,
    pub identity: Identity,
    pub limits: Limits,
    pub metrics: Metrics,
    pub bad_frames: BadFrames,
    pub cache: Cache,
    pub filter_room: Arc<FilterRoom>,
    pub unfiltered: Unfiltered,
    /// The bytes that merges may write for what page reads have cost since the start.
    pub read_credit: AtomicU64,
    /// The count of journaled bytes, when it was last seen to stand still. See [`Self::is_idle`].
    pub idle_at: AtomicU64,
    /// The layers whose records are to be brought into the cache.
    pub preloads: Queue<Weak<Layer>>,
    pub removed_files: Arc<RemovedFiles>,

    pub known: Mutex<Known>,
    /// Leaves out the gaps that leaders have told this boot of. See [`Self::needed`].
    outside_gaps: Mutex<PointSet>,
    /// The bytes that the layers keep only for old read points that are still needed.
    pub held_bytes: AtomicU64,
    pub segments: Mutex<Segments>,
    pub ring: Mutex<Ring>,
    /// Held while the manifest is replaced.
    installed: tokio::sync::Mutex<Installed>,
    manifest_generation: AtomicU64,
    /// Raised once the orders are on disk, and before `segments` follows them.
    pub orders_generation: AtomicU64,
    next_file: AtomicU64,
    last_refusal: Mutex<Option<Instant>>,
    last_refusal_for_room: Mutex<Option<Instant>>,

    /// This is what the journal's task has yet to handle.
    pub events: Queue<Event>,
    /// The budget for copies that no commit waits for.
    pub copy_bytes_per_second: AtomicU64,
    pub copied_bytes: AtomicU64,
    /// How fast the copies that commits waited for have been.
    pub urgent_copies: Throughput,
    pub link_trials: Trials,
    pub layer_writes: Throughput,
    /// A leader has given this boot an assignment.
    pub is_admitted: AtomicBool,
    /// How many groups are filled together. All count so until this boot has an assignment.
    pub stripe_groups: AtomicU32,
    /// Set by every request that arrives, for whichever disk.
    pub was_called: AtomicBool,
    /// The same for a message from the leader.
    pub was_led: AtomicBool,
    pub room: Room,
    /// That of the journal which this boot has open.
    pub journal_inode: Option<u64>,
    /// The journal or some tail has grown past its share.
    pub flush_wanted: Notify,
    pub journal_freed: Notify,
    /// Layers or segments have come or gone.
    pub stacks_changed: Notify,
    /// The same, for the task that looks at the disk's free space.
    pub files_changed: Notify,
    /// Some layer may have been marked as damaged, or as sound again.
    pub damage_changed: Notify,
    stopped: AtomicBool,
    tasks: Tasks,
}

impl Store {
    pub fn new(
        host: Host,
        disk: Arc<dyn Disk>,
        (identity, limits): (Identity, Limits),
        known: Known,
        manifest: &Manifest,
        ring: Ring,
    ) -> Self {
        let installed = Installed::of(manifest);
        let cache = Cache::new(limits.cache_bytes);
        Self {
            metrics: Metrics::new(&host.metrics),
            bad_frames: BadFrames::new(&host),
            filter_room: FilterRoom::new(cache.room_for_filters() + limits.filter_bytes),
            unfiltered: Unfiltered::new(limits.readers),
            cache,
            read_credit: AtomicU64::new(0),
            idle_at: AtomicU64::new(u64::MAX),
            preloads: Queue::default(),
            removed_files: Arc::default(),
            room: Room::new(identity.journal_bytes, identity.stripe),
            host,
            disk,
            identity,
            limits,
            known: Mutex::new(known),
            outside_gaps: Mutex::default(),
            held_bytes: AtomicU64::new(0),
            segments: Mutex::default(),
            ring: Mutex::new(ring),
            manifest_generation: AtomicU64::new(manifest.generation),
            orders_generation: AtomicU64::new(manifest.hard_state),
            next_file: AtomicU64::new(installed.first_unused_file()),
            installed: installed.into(),
            last_refusal: Mutex::default(),
            last_refusal_for_room: Mutex::default(),
            events: Queue::default(),
            copy_bytes_per_second: AtomicU64::new(DEFAULT_COPY_BYTES_PER_SECOND),
            copied_bytes: AtomicU64::new(0),
            link_trials: Trials::default(),
            urgent_copies: Throughput::default(),
            layer_writes: Throughput::default(),
            is_admitted: AtomicBool::new(false),
            stripe_groups: AtomicU32::new(u32::MAX),
            was_called: AtomicBool::new(false),
            was_led: AtomicBool::new(false),
            journal_inode: None,
            flush_wanted: Notify::new(),
            journal_freed: Notify::new(),
            stacks_changed: Notify::new(),
            files_changed: Notify::new(),
            damage_changed: Notify::new(),
            stopped: AtomicBool::new(false),
            tasks: Tasks::default(),
        }
    }

    pub fn known(&self) -> Known {
        self.known.lock().clone()
    }

    /// The points at which a reader may still ask for a page (R6).
    pub fn needed(&self) -> PointSet {
        let floor = self.known.lock().floor;
        self.outside_gaps.lock().at_or_above(floor)
    }

    /// A point that nobody needs is never needed again, so gaps add up, whoever told of them and when.
    pub fn learn_gaps(&self, gaps: Vec<Range<Lsn>>) {
        let told = PointSet::without(gaps).and_all_from(self.known.lock().durable);
        let needed = self.needed().intersection(&told).bounded();
        *self.outside_gaps.lock() = needed;
    }

    pub fn view(&self) -> View {
        let known = self.known.lock();
        let (claim, generation) = (known.claim.unwrap_or(0), known.generation);
        View { claim, generation, ..known.history.view(known.epoch) }
    }

    pub fn segments(&self) -> Segments {
        self.segments.lock().clone()
    }

    pub fn segment(&self, group: GroupId) -> Option<Arc<Segment>> {
        self.segments.lock().get(&group).cloned()
    }

    /// Returns the settings with which layers are read on behalf of a client.
    pub fn page_access(&self) -> Access<'_> {
        Access {
            cache: &self.cache,
            kernel_cache: self.limits.kernel_cache,
            disk_reads: &self.metrics.page_disk_reads,
            disk_bytes: &self.metrics.page_disk_bytes,
        }
    }

    pub fn background_access(&self) -> Access<'_> {
        Access {
            disk_reads: &self.metrics.background_disk_reads,
            disk_bytes: &self.metrics.background_disk_bytes,
            ..self.page_access()
        }
    }

    /// Drops from the cache what is of layers that are gone, and sizes it for those that are left.
    pub fn tidy_cache(&self) {
        let stacks: Vec<_> = self.segments().values().map(|segment| segment.stack()).collect();
        let layers = || stacks.iter().flat_map(|stack| stack.layers());
        self.cache.set_held_bytes(layers().map(|layer| layer.info.bytes).sum());
        self.filter_room.share_out(self.segments().values());
        self.cache
            .share_room(self.filter_room.used_bytes().saturating_sub(self.limits.filter_bytes));
        self.cache.keep_only(&layers().map(|layer| layer.id()).collect());
    }

    /// Sets the gauges of what takes the node's memory.
    pub fn measure_memory(&self) {
        let segments = self.segments();
        let tails = segments.values().map(|segment| segment.contents.lock().tail.memory_bytes());
        self.metrics.tail_memory_bytes.set(tails.sum::<usize>() as i64);
        let (index_bytes, record_bytes) = self.cache.used_bytes();
        self.metrics.cached_index_bytes.set(index_bytes as i64);
        self.metrics.cached_record_bytes.set(record_bytes as i64);
        self.metrics.cached_filter_bytes.set(self.filter_room.used_bytes() as i64);
    }

    pub fn reply(&self, link: &Link, body: ReplyBody) {
        link.send(self.encode_reply(body));
    }

    /// Encodes a reply with this node's view. The view is read after the answer was made, so it is
    /// never older than what the answer holds.
    pub fn encode_reply(&self, body: ReplyBody) -> bytes::Bytes {
        codec::encode(&Reply { from: self.identity.id, view: self.view(), body })
    }

    /// Says whether no log has come for a while. It stops saying so with the next frame.
    pub fn is_idle(&self) -> bool {
        self.room.journaled() == self.idle_at.load(SeqCst)
    }

    pub fn manifest_generation(&self) -> u64 {
        self.manifest_generation.load(SeqCst)
    }

    /// Asks the file system what is free, for a decision of [`Self::room`].
    pub async fn space(&self) -> io::Result<Space> {
        let unflushed = self.ring.lock().used();
        let look = self.room.look(unflushed);
        Ok(look.found(self.disk.free_bytes().await?))
    }

    /// Like [`Self::space`], for work that commits may be waiting for. If the file system cannot say,
    /// the write itself will show.
    pub async fn space_or_plenty(&self) -> Space {
        self.space().await.unwrap_or_else(|_| self.room.look(0).found(u64::MAX))
    }

    /// Begins a layer file with a new number. Its bytes are counted in `written_metric`, and it is
    /// written without rests for as long as `hurried` says so.
    pub fn new_output<'s>(
        &'s self,
        written_metric: &'s Counter,
        hurried: impl Fn() -> bool + Send + Sync + 's,
    ) -> Output<'s> {
        let Self { host, disk, identity, limits, tasks, layer_writes, .. } = self;
        let to = Destination { host, disk: &**disk, identity, limits, tasks, layer_writes };
        Output::new(to, self.next_file.fetch_add(1, SeqCst), written_metric, hurried)
    }

    pub async fn remove_layer_file(&self, number: u64) {
        remove_layer_file(&*self.disk, &self.identity, number).await;
    }

    /// Whatever the cause, a refused write leaves nothing in doubt, so the caller can try again.
    pub fn write_refused(&self, error: &io::Error) {
        if !self.disk_full() {
            tracing::warn!(
                "the disk refuses writes, and will be tried until it takes them: {error}"
            );
        }
        let now = Some(self.host.now());
        if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) {
            *self.last_refusal_for_room.lock() = now;
        }
        *self.last_refusal.lock() = now;
    }

    /// Whether the disk has just refused a write, for whatever reason.
    pub fn disk_full(&self) -> bool {
        self.is_recent(*self.last_refusal.lock())
    }

    /// A disk may refuse for lack of room although it shows free space, as under a quota.
    pub fn is_short_of_room(&self) -> bool {
        self.room.is_short() || self.is_recent(*self.last_refusal_for_room.lock())
    }

    fn is_recent(&self, last: Option<Instant>) -> bool {
        last.is_some_and(|last| self.host.now().since(last) < FULL_MEMORY)
    }

    /// Counts the blocks that have been mended in the segment's files, and has it repaired from a
    /// peer if one of its layers has been marked as damaged.
    pub fn check_for_damage(&self, segment: &Segment) {
        let stack = segment.stack();
        let mended = stack.layers().iter().map(|layer| layer.file.take_mended()).sum();
        self.metrics.mended_blocks.inc_by(mended);
        if stack.damaged().is_some() {
            self.damage_changed.notify_one();
            self.events.offer(Event::Damaged(segment.group), 1, self.limits.queue_bytes).ok();
        }
    }

    pub fn count_damaged_segments(&self) {
        let segments = self.segments();
        let damaged = segments.values().filter(|it| it.stack().damaged().is_some());
        self.metrics.damaged_segments.set(damaged.count() as i64);
    }

    /// Starts a task that does not outlive this boot.
    pub fn spawn(
        &self,
        name: &str,
        priority: Priority,
        task: impl Future<Output = ()> + Send + 'static,
    ) {
        self.tasks.spawn(&self.host, (name, priority), task);
    }

    /// Ends this boot's tasks. Once it resolves, none of them touches the disk again.
    pub async fn stop(&self) {
        self.stopped.store(true, SeqCst);
        self.events.close();
        self.preloads.close();
        self.removed_files.close();
        self.unfiltered.leaves.iter().for_each(Queue::close);
        self.flush_wanted.notify_one();
        self.stacks_changed.notify_one();
        self.tasks.end().await;
    }

    pub fn is_stopped(&self) -> bool {
        self.stopped.load(SeqCst)
    }
}
