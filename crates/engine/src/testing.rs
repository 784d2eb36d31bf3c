//! A volume in memory, for tests of the engine and of the layers above it. Needs a tokio runtime.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::{Arc, Weak};
use std::time::Duration;

use ledgerline_host::{BoxFuture, Host, Instant};
use ledgerline_log::page::starts_afresh;
use ledgerline_log::page::{Cell, KeyHash};
use ledgerline_log::port::{
    Compute, Doubt, Log, MAX_BATCH_BYTES, Pages, ProbeDepth, ProbeHit, ProbedPages, ReadError,
    Room, Tails,
};
use ledgerline_log::{Epoch, Lsn, Page, PageId, ReadPoint, Record};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::tree::Records;
use crate::{Config, Engine};

const FOREVER: Instant = Instant::from_nanos(u64::MAX - 1);
const DEFAULT_PACE: Duration = Duration::from_micros(200);
const DEFAULT_CACHE_BYTES: usize = 256 << 20;

/// Panics at a line of this crate, as a failed assertion of the engine would.
pub fn break_invariant() {
    panic!("a broken invariant of the engine");
}

/// Returns a ready writer on a new volume.
pub fn writer() -> Arc<Engine> {
    MemoryVolume::new().writer()
}

type Change = Vec<u8>;

pub struct MemoryVolume {
    host: Host,
    /// Held while calling an engine, as such calls must not overlap.
    nodes: Mutex<Nodes>,
    store: Arc<Store>,
}

#[derive(Default)]
struct Nodes {
    epoch: Epoch,
    writer: Weak<Engine>,
    replicas: Vec<Weak<Engine>>,
    durable: Lsn,
    stalled: bool,
    holds_applier: bool,
    /// It stalls once so many more batches are durable.
    batches_until_stall: Option<usize>,
    batch_bytes: Option<usize>,
    snapshot_batches: Option<u64>,
    room: Option<Room>,
    has_standbys: bool,
    largest_batch_bytes: usize,
    outgrown: bool,
    /// Stands in for the pages that a volume of the greatest size has.
    most_pages: Option<u64>,
    /// `None` for [`DEFAULT_PACE`].
    pace: Option<Duration>,
    /// Appended, and not yet durable.
    in_flight: VecDeque<(Lsn, Vec<(PageId, Change)>)>,
}

#[derive(Default)]
struct Store {
    /// Every durable record, by page.
    pages: Mutex<BTreeMap<PageId, Stored>>,
    /// No read is answered while this is true. Each unanswered one has a receiver.
    holds_reads: watch::Sender<bool>,
    /// The same for all but the probes that filters answer.
    holds_disk: watch::Sender<bool>,
    /// How many pages have been read from that disk.
    disk_reads: AtomicU64,
    /// Unless it is zero, one key in so many finds no filter, and as many get a false positive.
    doubts_one_in: AtomicU64,
    /// Reads before this LSN are too old.
    floor: AtomicU64,
    /// In a clone, its parent and the batch at which it left that.
    parent: Option<(Arc<Store>, Lsn)>,
    /// Storage says that it cannot rebuild these, until they are formatted.
    unbuildable: Mutex<BTreeSet<PageId>>,
}

struct SlowStore {
    host: Host,
    store: Arc<Store>,
    delay: Duration,
    turn: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Clone)]
struct Stored {
    newest: Page,
    records: Vec<(Lsn, Change)>,
}

/// What some pages hold, and how many records they have ever had.
#[derive(Debug, Default)]
pub struct Census {
    pub cells: usize,
    pub bytes: usize,
    pub records: usize,
}

struct EpochLog(Arc<MemoryVolume>);

fn point(lsn: Lsn) -> ReadPoint {
    ReadPoint(Arc::new(Tails { lsn, groups: Vec::new() }))
}

impl MemoryVolume {
    pub fn new() -> Arc<Self> {
        Self::on(ledgerline_host::real::host(None))
    }

    /// Returns an empty volume whose engines run on `host`.
    pub fn on(host: Host) -> Arc<Self> {
        Arc::new(Self { host, nodes: Mutex::default(), store: Arc::default() })
    }

    /// Returns a volume of its own with what is durable here, whose engines run on `host`.
    pub fn copy_on(&self, host: Host) -> Arc<Self> {
        let nodes = self.nodes.lock();
        let pages = Mutex::new(self.store.pages.lock().clone());
        let store = Arc::new(Store { pages, ..Store::default() });
        let nodes = Nodes { epoch: nodes.epoch, durable: nodes.durable, ..Nodes::default() };
        Arc::new(Self { host, nodes: Mutex::new(nodes), store })
    }

    /// Returns a clone, which stores only the pages that it changes (R29).
    pub fn new_clone(&self) -> Arc<Self> {
        let nodes = self.nodes.lock();
        let parent = Some((self.store.clone(), nodes.durable));
        let store = Arc::new(Store { parent, ..Store::default() });
        let nodes = Nodes { epoch: nodes.epoch, durable: nodes.durable, ..Nodes::default() };
        Arc::new(Self { host: self.host.clone(), nodes: Mutex::new(nodes), store })
    }

    /// Leaves the page as release 0.3.0 could leave a clone's: readable only with its parent's help.
    pub fn lose_image(&self, id: PageId) {
        self.store.unbuildable.lock().insert(id);
    }

    pub fn lacks_images(&self) -> bool {
        !self.store.unbuildable.lock().is_empty()
    }

    /// Leaves the map of free pages as a build that knew no marks wrote it. No engine may be running.
    pub fn remove_marks(&self) {
        let has_marks =
            |page: &Page| page.tree() == 0 && page.len() == 2 && page.cell(1).key == [1];
        for (&id, stored) in
            self.store.pages.lock().iter_mut().filter(|(_, it)| has_marks(&it.newest))
        {
            stored.rewrite(id, |cells| cells.truncate(1));
        }
    }

    /// Edits the cells of one of a tree's pages at `level`. Only engines that start later see that.
    pub fn damage(&self, tree: crate::TreeId, level: u8, edit: fn(&mut Vec<Cell<'_>>)) {
        let mut pages = self.store.pages.lock();
        let fits = |page: &Page| page.tree() == tree.0 && page.level() == level && page.len() > 2;
        let mut found: Vec<_> = pages.iter_mut().filter(|(_, it)| fits(&it.newest)).collect();
        found.sort_by_cached_key(|(_, it)| it.newest.cell(1).key.to_vec());
        let (&id, stored) = found.swap_remove(found.len() / 2);
        stored.rewrite(id, edit);
    }

    /// Returns a ready writer, which deposes the one before it.
    pub fn writer(self: &Arc<Self>) -> Arc<Engine> {
        let engine = self.replica();
        self.promote(&engine);
        engine
    }

    /// Returns a replica that has applied each commit by the time it is acknowledged.
    pub fn replica(self: &Arc<Self>) -> Arc<Engine> {
        self.replica_with(Config::with_cache(DEFAULT_CACHE_BYTES))
    }

    pub fn replica_with(self: &Arc<Self>, config: Config) -> Arc<Engine> {
        self.replica_reading(self.store.clone(), config)
    }

    /// A replica whose storage reads one page at a time, and takes `delay` over each.
    pub fn slow_replica(self: &Arc<Self>, config: Config, delay: Duration) -> Arc<Engine> {
        let store = SlowStore {
            host: self.host.clone(),
            store: self.store.clone(),
            delay,
            turn: Arc::default(),
        };
        self.replica_reading(Arc::new(store), config)
    }

    fn replica_reading(self: &Arc<Self>, pages: Arc<dyn Pages>, config: Config) -> Arc<Engine> {
        let host = Host { metrics: Default::default(), ..self.host.clone() };
        let engine = Engine::new(host, config, pages);
        // This lets any suite be run again with transactions that spill to disk at once.
        if let Ok(bytes) = std::env::var("LEDGERLINE_SPILL_BYTES") {
            engine.set_spill_bytes(bytes.parse().expect("LEDGERLINE_SPILL_BYTES is a number"));
        }
        self.nodes.lock().add_replica(&engine);
        engine
    }

    /// Makes a replica the writer. Batches in flight are lost, and the old writer becomes a replica.
    pub fn promote(self: &Arc<Self>, engine: &Arc<Engine>) {
        let mut nodes = self.nodes.lock();
        nodes.in_flight.clear();
        nodes.epoch = nodes.epoch.next();
        if let Some(old) = nodes.writer.upgrade() {
            old.depose();
            nodes.add_replica(&old);
        }
        nodes.writer = Arc::downgrade(engine);
        nodes.replicas.retain(|replica| !replica.ptr_eq(&Arc::downgrade(engine)));
        engine.lead(Arc::new(EpochLog(self.clone())), Lsn::first(nodes.epoch));
        engine.leased(FOREVER);
    }

    /// While it is withheld, the writer's reads wait for their confirmation.
    pub fn withhold_confirmation(&self, is_withheld: bool) {
        if let Some(writer) = self.nodes.lock().writer.upgrade() {
            writer.leased(if is_withheld { Instant::default() } else { FOREVER });
        }
    }

    /// Confirms the writer as of now and no later, so its lease runs on as if it had just been cut off.
    pub fn stop_confirming(&self) {
        if let Some(writer) = self.nodes.lock().writer.upgrade() {
            writer.leased(self.host.now() + ledgerline_log::port::LEASE);
        }
    }

    /// Makes a replica fresh as of now and no later, as if its writer had just fallen silent.
    pub fn leave_unanswered(&self, replica: &Engine) {
        replica.fresh_as_of.store(self.host.now().as_nanos(), Release);
    }

    /// Stalls or resumes the storage. While it is stalled, no batch becomes durable.
    pub fn set_stalled(&self, stalled: bool) {
        self.nodes.lock().stalled = stalled;
        self.settle();
    }

    /// Stops the applier just after it appends a batch, which still becomes durable, or lets it go.
    pub fn hold_applier(&self, holds: bool) {
        self.nodes.lock().holds_applier = holds;
    }

    /// Holds back the answers to page reads and probes, or lets them go.
    pub fn hold_reads(&self, holds: bool) {
        self.store.holds_reads.send_replace(holds);
    }

    /// Does the same, except for the probes that stop at filters.
    pub fn hold_disk(&self, holds: bool) {
        self.store.holds_disk.send_replace(holds);
    }

    /// Returns how many pages storage has read, for page reads and for probes.
    pub fn disk_reads(&self) -> u64 {
        self.store.disk_reads.load(Relaxed)
    }

    /// Has one key in so many find no filter, and as many get a false positive.
    pub fn spoil_filters(&self, one_in: u64) {
        self.store.doubts_one_in.store(one_in, Relaxed);
    }

    /// Has the page reads and probes that begin from now on fail, or succeed again.
    pub fn fail_reads(&self, fails: bool) {
        self.store.floor.store(if fails { u64::MAX } else { 0 }, Release);
    }

    /// Returns how many page reads and probes have not been answered.
    pub fn reads_held(&self) -> usize {
        self.store.holds_reads.receiver_count()
    }

    /// Sets how long a batch stays open while another is in flight.
    pub fn set_pace(&self, pace: Duration) {
        self.nodes.lock().pace = Some(pace);
    }

    pub fn batches_in_flight(&self) -> usize {
        self.nodes.lock().in_flight.len()
    }

    /// Stalls once so many more batches are durable, which must be at least one.
    pub fn stall_after(&self, batches: usize) {
        self.nodes.lock().batches_until_stall = Some(batches);
    }

    pub fn is_stalled(&self) -> bool {
        self.nodes.lock().stalled
    }

    pub fn set_short_of_room(&self, short: bool) {
        self.nodes.lock().room = short.then_some(Room { for_growth: 0, ..Room::UNLIMITED });
    }

    /// Each batch that becomes durable takes its bytes off this.
    pub fn set_room(&self, room: Room) {
        self.nodes.lock().room = Some(room);
    }

    /// Has storage promise the room of standbys, which it never frees.
    pub fn keep_standbys(&self) {
        self.nodes.lock().has_standbys = true;
    }

    pub fn room(&self) -> Room {
        self.nodes.lock().room.unwrap_or(Room::UNLIMITED)
    }

    /// As small journals would.
    pub fn set_batch_bytes(&self, bytes: usize) {
        self.nodes.lock().batch_bytes = Some(bytes);
    }

    /// Refuses reads that are more than so many batches behind the durable point (R6).
    pub fn set_snapshot_batches(&self, batches: u64) {
        self.nodes.lock().snapshot_batches = Some(batches);
    }

    pub fn largest_batch_bytes(&self) -> usize {
        self.nodes.lock().largest_batch_bytes
    }

    pub fn set_outgrown(&self, outgrown: bool) {
        self.nodes.lock().outgrown = outgrown;
    }

    /// Has the volume end for good after so many usable pages.
    pub fn set_most_pages(&self, pages: u64) {
        self.nodes.lock().most_pages = Some(pages);
    }

    /// Returns how many pages have cells or are in a tree, and so take room in storage.
    pub fn pages_with_contents(&self) -> usize {
        let store = self.store.pages.lock();
        store.values().filter(|it| !it.newest.is_empty() || it.newest.tree() != 0).count()
    }

    /// Returns the totals over the pages of one level of a tree.
    pub fn census(&self, tree: crate::TreeId, level: u8) -> Census {
        let mut census = Census::default();
        for Stored { newest, records } in self.store.pages.lock().values() {
            if newest.tree() == tree.0 && newest.level() == level {
                census.cells += newest.len();
                census.bytes += newest.used();
                census.records += records.len();
            }
        }
        census
    }

    /// Returns how many pages have ever been written.
    pub fn pages(&self) -> usize {
        self.store.pages.lock().len()
    }

    fn settle(&self) {
        let mut nodes = self.nodes.lock();
        while !nodes.stalled
            && let Some((lsn, records)) = nodes.in_flight.pop_front()
        {
            for (page, change) in &records {
                let mut store = self.store.pages.lock();
                if starts_afresh(change) {
                    self.store.unbuildable.lock().remove(page);
                } else if !store.contains_key(page) && self.store.parent.is_some() {
                    self.lose_image(*page);
                    continue;
                }
                let new = || Stored { newest: Page::zeroed(), records: Vec::new() };
                let stored = store.entry(*page).or_insert_with(new);
                stored.newest.apply(lsn, change).expect("the writer's records are sound");
                stored.records.push((lsn, change.clone()));
            }
            nodes.durable = lsn;
            if let Some(batches) = nodes.snapshot_batches {
                self.store.floor.store(lsn.0.saturating_sub(batches), Release);
            }
            if let Some(Room { for_growth, for_upkeep }) = &mut nodes.room {
                let bytes = records.iter().map(|(_, change)| change.len() as u64).sum();
                *for_growth = for_growth.saturating_sub(bytes);
                *for_upkeep = for_upkeep.saturating_sub(bytes);
            }
            nodes.stalled = nodes.batches_until_stall == Some(1);
            nodes.batches_until_stall = nodes.batches_until_stall.and_then(|it| it.checked_sub(1));
            let records: Vec<_> =
                records.iter().map(|(page, change)| Record { page: *page, change }).collect();
            for replica in nodes.replicas.iter().filter_map(Weak::upgrade) {
                replica.follow(point(lsn), &records);
            }
            if let Some(writer) = nodes.writer.upgrade() {
                writer.durable(point(lsn));
            }
        }
    }
}

impl Nodes {
    fn add_replica(&mut self, engine: &Arc<Engine>) {
        engine.skip(point(self.durable), None);
        engine.fresh(FOREVER);
        self.replicas.push(Arc::downgrade(engine));
    }
}

impl Log for EpochLog {
    fn append(&self, lsn: Lsn, records: &[Record<'_>]) -> ReadPoint {
        let by_page: BTreeMap<_, _> =
            records.iter().map(|record| (record.page, record.change.to_vec())).collect();
        assert!(!records.is_empty() && by_page.len() == records.len(), "one record for a page");
        let bytes = by_page.values().map(Vec::len).sum::<usize>();
        assert!(bytes <= MAX_BATCH_BYTES);
        let mut nodes = self.0.nodes.lock();
        nodes.largest_batch_bytes = nodes.largest_batch_bytes.max(bytes);
        if lsn.epoch() == nodes.epoch {
            nodes.in_flight.push_back((lsn, by_page.into_iter().collect()));
            let volume = self.0.clone();
            self.0.host.spawn(async move { volume.settle() });
        }
        while nodes.holds_applier {
            parking_lot::MutexGuard::unlocked(&mut nodes, std::thread::yield_now);
        }
        point(lsn)
    }

    fn pace(&self) -> Duration {
        self.0.nodes.lock().pace.unwrap_or(DEFAULT_PACE)
    }

    fn batch_bytes(&self) -> usize {
        self.0.nodes.lock().batch_bytes.unwrap_or(MAX_BATCH_BYTES)
    }

    fn room(&self) -> Room {
        self.0.room()
    }

    fn ask_for_room(&self, _: u64) -> bool {
        self.0.nodes.lock().has_standbys
    }

    fn has_outgrown_groups(&self) -> bool {
        self.0.nodes.lock().outgrown
    }

    fn has_ample_headroom(&self) -> bool {
        self.0.nodes.lock().most_pages.is_none()
    }

    fn usable_pages(&self) -> u64 {
        self.0.nodes.lock().most_pages.unwrap_or(u64::MAX)
    }

    fn most_usable_pages(&self) -> u64 {
        self.usable_pages()
    }

    fn pages_for_upkeep(&self) -> u64 {
        self.0.nodes.lock().most_pages.map_or(0, |pages| pages / 4)
    }
}

impl Stored {
    fn rewrite(&mut self, id: PageId, edit: fn(&mut Vec<Cell<'_>>)) {
        let old = std::mem::replace(&mut self.newest, Page::zeroed());
        let mut cells = (0..old.len()).map(|slot| old.cell(slot)).collect();
        edit(&mut cells);
        let mut records = Records::default();
        records.format(id, old.tree(), old.level(), &cells);
        let change = records.iter().next().expect("just made").change.to_vec();
        self.newest.apply(old.lsn(), &change).expect("the record is sound");
        self.records = vec![(old.lsn(), change)];
    }

    fn at(&self, point: Lsn) -> Page {
        if self.newest.lsn() <= point {
            return self.newest.clone();
        }
        let records = &self.records[..self.records.partition_point(|(lsn, _)| *lsn <= point)];
        let start = records.iter().rposition(|(_, change)| starts_afresh(change)).unwrap_or(0);
        let mut page = Page::zeroed();
        for (lsn, change) in &records[start..] {
            page.apply(*lsn, change).expect("the writer's records are sound");
        }
        page
    }
}

impl Store {
    fn page(&self, id: PageId, at: ReadPoint) -> BoxFuture<'static, Result<Page, ReadError>> {
        if at.lsn().0 < self.floor.load(Acquire) {
            return Box::pin(async { Err(ReadError::TooOld) });
        }
        let page =
            self.pages.lock().get(&id).map_or_else(Page::zeroed, |stored| stored.at(at.lsn()));
        if let Some((parent, upto)) = self.parent.as_ref().filter(|_| page.lsn() == Lsn::ZERO) {
            return parent.page(id, point(*upto));
        }
        let mut holds = self.holds_reads.subscribe();
        Box::pin(async move {
            _ = holds.wait_for(|holds| !holds).await;
            // Lets batches overtake the read.
            tokio::task::yield_now().await;
            Ok(page)
        })
    }

    fn wait_for_disk(&self) -> impl Future<Output = ()> + use<> {
        self.disk_reads.fetch_add(1, Relaxed);
        let mut holds = self.holds_disk.subscribe();
        async move { _ = holds.wait_for(|holds| !holds).await }
    }
}

impl Pages for Store {
    fn read(&self, id: PageId, at: ReadPoint) -> BoxFuture<'static, Result<Page, ReadError>> {
        let (disk, page) = (self.wait_for_disk(), self.page(id, at));
        Box::pin(async move {
            disk.await;
            page.await
        })
    }

    fn probe_all(
        &self,
        keys: Vec<(PageId, KeyHash)>,
        at: ReadPoint,
        depth: ProbeDepth,
    ) -> BoxFuture<'static, Result<ProbedPages, ReadError>> {
        let read = |&(id, _): &(PageId, KeyHash)| match depth {
            ProbeDepth::Leaf => self.read(id, at.clone()),
            ProbeDepth::Filter => self.page(id, at.clone()),
        };
        let pages = futures::future::try_join_all(keys.iter().map(read));
        let one_in = self.doubts_one_in.load(Relaxed);
        let answer = move |page: Page, key: KeyHash| {
            let may_hold = page.check().is_err() || page.key_hashes().any(|held| held == key);
            match (depth, key.0.checked_rem(one_in)) {
                (ProbeDepth::Leaf, _) => may_hold.then_some(ProbeHit::Leaf(page)),
                (ProbeDepth::Filter, Some(0)) => Some(ProbeHit::Maybe(Doubt::NoFilter)),
                (ProbeDepth::Filter, rest) => {
                    (may_hold || rest == Some(1)).then_some(ProbeHit::Maybe(Doubt::FilterMatches))
                }
            }
        };
        Box::pin(async move {
            let answers =
                pages.await?.into_iter().zip(keys).map(|(page, (_, key))| answer(page, key));
            Ok(answers.enumerate().filter_map(|(place, hit)| Some((place, hit?))).collect())
        })
    }

    fn check_stored(&self, id: PageId, _: ReadPoint) -> BoxFuture<'static, Result<(), ReadError>> {
        let is_stored = !self.unbuildable.lock().contains(&id);
        Box::pin(async move { is_stored.then_some(()).ok_or(ReadError::Unbuildable(id)) })
    }

    fn inherited_upto(&self, _: ReadPoint) -> BoxFuture<'static, Result<Lsn, ReadError>> {
        let upto = self.parent.as_ref().map_or(Lsn::ZERO, |&(_, upto)| upto);
        Box::pin(async move { Ok(upto) })
    }
}

impl Pages for SlowStore {
    fn read(&self, id: PageId, at: ReadPoint) -> BoxFuture<'static, Result<Page, ReadError>> {
        let (read, delay, turn) = (self.store.read(id, at), self.delay, self.turn.clone());
        let host = self.host.clone();
        Box::pin(async move {
            let _turn = turn.lock().await;
            host.sleep(delay).await;
            read.await
        })
    }
}
