//! What the tasks of one boot of one disk share, and the one way in which layers change.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use ledgerline_host::{BadFrames, Disk, Host, Instant, Link, Priority};
use ledgerline_log::{Epoch, GroupId, Lsn};
use ledgerline_protocol::message::{Answer, Reply};
use ledgerline_protocol::{DurablePoint, Generation, History, View, codec};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Limits;
use crate::background::room::Look;
use crate::claims::Claims;
use crate::files::{Identity, Manifest, StoredLayer, replace_small, synced};
use crate::journal::{Place, Ring};
use crate::layer::{Access, Cache, Layer};
use crate::metrics::Metrics;
use crate::node::Event;
use crate::peer::copy::Interrupted;
use crate::peer::{Calls, CopyJob, Donation};
use crate::queue::Queue;
use crate::read::Query;
use crate::segment::Segment;
use crate::stack::Stack;
use crate::tasks::Tasks;
use crate::throughput::Throughput;

/// How soon a write that the disk refused is tried again.
pub const WRITE_RETRY: Duration = Duration::from_millis(100);
/// The disk is reported as full until no write has failed for this long.
const FULL_MEMORY: Duration = Duration::from_secs(1);
/// For copies, until the epoch's holder gives a budget.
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

    /// Whether a flush leaves nothing needed in a frame whose highest slice is `highest`. If that is
    /// annulled, each of the others is too, or is before the cut.
    pub fn is_settled(&self, highest: Lsn) -> bool {
        highest <= self.durable || self.history.is_annulled(highest)
    }
}

pub type Segments = Arc<BTreeMap<GroupId, Arc<Segment>>>;
/// New layers, for each of some segments.
pub type Additions = Vec<(Arc<Segment>, Vec<Arc<Layer>>)>;

pub struct Store {
    pub host: Host,
    pub disk: Arc<dyn Disk>,
    pub identity: Identity,
    pub limits: Limits,
    pub metrics: Metrics,
    pub bad_frames: BadFrames,
    pub cache: Cache,
    /// The bytes that merges may write for what page reads have cost since the start.
    pub read_credit: AtomicU64,

    pub known: Mutex<Known>,
    pub segments: Mutex<Segments>,
    pub ring: Mutex<Ring>,
    /// Held while the manifest is replaced.
    installed: tokio::sync::Mutex<Installed>,
    manifest_generation: AtomicU64,
    manifest_bytes: AtomicU64,
    /// Raised once the orders are on disk, and before `segments` follows them.
    pub orders_generation: AtomicU64,
    next_file: AtomicU64,
    last_refusal: Mutex<Option<Instant>>,

    pub events: Queue<Event>,
    /// Each with the time at which it came.
    pub queries: Queue<(Query, Instant)>,
    pub donations: Queue<Donation>,
    pub copy_jobs: Queue<CopyJob>,
    /// Copies of an earlier boot, until the copier takes them over.
    pub interrupted_copies: Mutex<Vec<Interrupted>>,
    pub calls: Calls,
    pub copy_bytes_per_second: AtomicU64,
    pub copied_bytes: AtomicU64,
    /// Of copies that commits waited for, and of all writes to layer files.
    pub urgent_copies: Throughput,
    pub layer_writes: Throughput,
    /// A holder has given this boot an assignment.
    pub is_admitted: AtomicBool,
    /// Set by every request that arrives, for whichever disk.
    pub was_called: AtomicBool,
    /// `None` until the disk's free space is known.
    pub room: Mutex<Option<Look>>,
    pub journal_file_bytes: AtomicU64,
    /// That of the journal which this boot has open.
    pub journal_inode: Option<u64>,
    /// Of copies. Merges wait for these, and have their own, since no copy waits for a merge.
    pub claims: Claims,
    pub merge_claims: Claims,
    /// What the merges under way have written.
    pub merge_output: Claims,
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

/// What the manifest on disk says.
struct Installed {
    replay_from: Place,
    files: BTreeSet<u64>,
    /// Each damaged layer's file and offset.
    damaged: BTreeSet<(u64, u64)>,
}

impl Installed {
    fn of(manifest: &Manifest) -> Self {
        let layers = || manifest.segments.iter().flat_map(|(_, layers)| layers);
        Self {
            replay_from: manifest.replay_from,
            files: layers().map(|layer| layer.file).collect(),
            damaged: layers().filter(|it| it.damaged).map(|it| (it.file, it.offset)).collect(),
        }
    }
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
        Self {
            metrics: Metrics::new(&host.metrics),
            bad_frames: BadFrames::new(&host),
            cache: Cache::new(limits.cache_bytes),
            read_credit: AtomicU64::new(0),
            host,
            disk,
            identity,
            limits,
            known: Mutex::new(known),
            segments: Mutex::default(),
            ring: Mutex::new(ring),
            manifest_generation: AtomicU64::new(manifest.generation),
            manifest_bytes: AtomicU64::new(0),
            orders_generation: AtomicU64::new(manifest.orders),
            next_file: AtomicU64::new(installed.files.last().map_or(1, |last| last + 1)),
            installed: installed.into(),
            last_refusal: Mutex::default(),
            events: Queue::default(),
            queries: Queue::default(),
            donations: Queue::default(),
            copy_jobs: Queue::default(),
            interrupted_copies: Mutex::default(),
            calls: Calls::default(),
            copy_bytes_per_second: AtomicU64::new(DEFAULT_COPY_BYTES_PER_SECOND),
            copied_bytes: AtomicU64::new(0),
            urgent_copies: Throughput::default(),
            layer_writes: Throughput::default(),
            is_admitted: AtomicBool::new(false),
            was_called: AtomicBool::new(false),
            room: Mutex::default(),
            journal_file_bytes: AtomicU64::new(0),
            journal_inode: None,
            merge_claims: Claims::default(),
            merge_output: Claims::default(),
            claims: Claims::default(),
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

    /// For reading layers on behalf of a client.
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
        self.cache.keep_only(&layers().map(|layer| layer.id()).collect());
        let (index_bytes, record_bytes) = self.cache.used_bytes();
        self.metrics.cached_index_bytes.set(index_bytes as i64);
        self.metrics.cached_record_bytes.set(record_bytes as i64);
    }

    pub fn reply(&self, link: &Link, body: Answer) {
        link.send(self.encode_reply(body));
    }

    /// The view is read after the answer was made, so it is never older than what the answer holds.
    pub fn encode_reply(&self, body: Answer) -> bytes::Bytes {
        codec::encode(&Reply { from: self.identity.id, view: self.view(), body })
    }

    pub fn manifest_generation(&self) -> u64 {
        self.manifest_generation.load(SeqCst)
    }

    /// The size of the last manifest that this boot wrote. The next is written before that one goes.
    pub fn manifest_bytes(&self) -> u64 {
        self.manifest_bytes.load(SeqCst)
    }

    pub fn new_file_number(&self) -> u64 {
        self.next_file.fetch_add(1, SeqCst)
    }

    /// One that stays is removed at the next start.
    pub async fn remove_layer_file(&self, number: u64) {
        self.disk.remove(&self.identity.layer_file(number)).await.ok();
        self.disk.remove(&self.identity.parity_file(number)).await.ok();
    }

    pub async fn is_installed(&self, file: u64) -> bool {
        self.installed.lock().await.files.contains(&file)
    }

    /// Removes what a flush, merge or copy of an earlier boot left behind, except the files `kept`.
    /// Only at start.
    pub async fn remove_stray_files(&self, kept: &[u64]) -> io::Result<()> {
        let installed = self.installed.lock().await;
        self.next_file.fetch_max(kept.iter().max().map_or(0, |last| last + 1), SeqCst);
        for name in self.disk.list().await? {
            let number = self.identity.layer_file_number(&name);
            if number.is_some_and(|it| !installed.files.contains(&it) && !kept.contains(&it)) {
                self.disk.remove(&name).await?;
            }
        }
        self.measure();
        Ok(())
    }

    /// Adds layers to their segments, and moves the journal's start to `replay_from`, in one atomic
    /// step. Files that no segment needs any more are removed; after an error, the new ones.
    pub async fn install(
        &self,
        additions: Additions,
        replay_from: Option<Place>,
    ) -> io::Result<()> {
        let mut installed = self.installed.lock().await;
        let new_layers = additions.iter().flat_map(|(_, layers)| layers);
        let mut files: BTreeSet<u64> = new_layers.map(|layer| layer.file.number).collect();
        if !files.is_empty() {
            synced(&self.host, self.disk.sync_names().await).await;
        }
        let changed: BTreeMap<_, _> = (additions.iter())
            .filter_map(|(it, new)| Some((it.id, (it, Arc::new(it.stack().with(new)?)))))
            .collect();
        let stored = |segment: &Arc<Segment>| match changed.get(&segment.id) {
            Some((_, stack)) => (segment.id, stored_layers(stack)),
            None => (segment.id, stored_layers(&segment.stack())),
        };
        let Known { durable, digest, floor, .. } = self.known();
        let position = self.ring.lock().position();
        // In this order, so that the orders are no older than the segments.
        let segments = self.segments().values().map(stored).collect();
        let orders = self.orders_generation.load(SeqCst);
        let manifest = Manifest {
            generation: self.manifest_generation() + 1,
            durable,
            digest,
            floor,
            replay_from: replay_from.unwrap_or(installed.replay_from),
            position,
            orders,
            segments,
        };
        let name = self.identity.manifest_file();
        let outcome = replace_small(&self.host, &*self.disk, &name, &manifest).await;

        if let Ok(&bytes) = outcome.as_ref() {
            self.manifest_generation.store(manifest.generation, SeqCst);
            self.manifest_bytes.store(bytes, SeqCst);
            changed.into_values().for_each(|(segment, stack)| segment.set_stack(stack));
            self.ring.lock().release_before(manifest.replay_from);
            files.append(&mut installed.files);
            *installed = Installed::of(&manifest);
            self.metrics.manifest_written.inc_by(bytes);
            self.measure();
            self.journal_freed.notify_one();
            self.stacks_changed.notify_one();
        } else {
            // A segment that is no longer assigned is not loaded, whatever the manifest says. So a
            // full disk can be drained, though it has no room for a new manifest.
            files.append(&mut installed.files);
            let stacks: Vec<_> = self.segments().values().map(|it| it.stack()).collect();
            let layers = stacks.iter().flat_map(|stack| stack.layers());
            installed.files = layers.map(|layer| layer.file.number).collect();
        }
        files.retain(|number| !installed.files.contains(number));
        drop(installed);
        for number in files {
            self.remove_layer_file(number).await;
        }
        self.files_changed.notify_one();
        outcome.map(drop)
    }

    /// Writes the manifest again, unless it already says which layers are damaged.
    pub async fn record_damage(&self) -> io::Result<()> {
        let is_recorded = {
            let installed = self.installed.lock().await;
            let stacks = Vec::from_iter(self.segments().values().map(|it| it.stack()));
            let mut layers = stacks.iter().flat_map(|stack| stack.layers());
            layers.all(|layer| layer.is_damaged() == installed.damaged.contains(&layer.id()))
        };
        if is_recorded { Ok(()) } else { self.install(Vec::new(), None).await }
    }

    fn measure(&self) {
        let (mut files, mut layers) = (BTreeMap::new(), 0);
        for segment in self.segments().values() {
            let stack = segment.stack();
            layers += stack.layers().len();
            files.extend(stack.layers().iter().map(|layer| (layer.file.number, layer.file.bytes)));
        }
        let live: u64 = self.segments().values().map(|segment| segment.stack().bytes()).sum();
        self.metrics.live_bytes.set(live as i64);
        self.metrics.layers.set(layers as i64);
        self.metrics.layer_file_bytes.set(files.values().sum::<u64>() as i64);
        self.metrics.journal_used_bytes.set(self.ring.lock().used() as i64);
    }

    /// Whatever the cause, a refused write leaves nothing in doubt, so the caller can try again.
    pub fn write_refused(&self, error: &io::Error) {
        if !self.disk_full() {
            tracing::warn!(
                "the disk refuses writes, and will be tried until it takes them: {error}"
            );
        }
        *self.last_refusal.lock() = Some(self.host.now());
    }

    pub fn disk_full(&self) -> bool {
        let last = *self.last_refusal.lock();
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
        self.queries.close();
        self.donations.close();
        self.copy_jobs.close();
        self.flush_wanted.notify_one();
        self.stacks_changed.notify_one();
        self.tasks.end().await;
    }

    pub fn is_stopped(&self) -> bool {
        self.stopped.load(SeqCst)
    }
}

fn stored_layers(stack: &Stack) -> Vec<StoredLayer> {
    let stored = |it: &Arc<Layer>| StoredLayer {
        file: it.file.number,
        offset: it.offset,
        info: it.info,
        damaged: it.is_damaged(),
    };
    stack.layers().iter().map(stored).collect()
}
