//! The page cache. A cached page has every applied batch in it; records change it in place.
//! Inner pages are held compact (`charge.rs`). Once the cache is full, the pages that were used least lately
//! are packed or dropped.
//! [`Base`] reads pages as they were at some earlier point.

mod admission;
mod base;
mod behind;
mod charge;
mod chunks;
mod claims;
mod deadlines;
mod evict;
mod filter;
mod follow;
mod in_flight;
mod inherited;
mod load;
mod pace;
mod packed;
mod probe;
mod undo;
mod usage;
mod warm;

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};

use admission::Admission;
pub(crate) use base::{Ahead, Base};
use behind::Behind;
use chunks::Chunks;
pub(crate) use claims::Claim;
use claims::Claims;
use deadlines::Deadlines;
use evict::SWEEP_BUCKETS;
use filter::{Candidates, KeyFilter};
use in_flight::MissSource;
use ledgerline_host::Host;
use ledgerline_log::page::starts_afresh;
use ledgerline_log::port::Pages;
use ledgerline_log::{Lsn, Malformed, PAGE_SIZE, Page, PageId, ReadPoint, Record, prefetch};
use load::Load;
use pace::Pace;
use packed::Packed;
use parking_lot::{MappedRwLockReadGuard, Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};
use probe::Probing;
pub(crate) use probe::{Coverage, Probe, Probes};
use smallvec::SmallVec;
use tokio::sync::Notify;
use undo::{Link, Turn, Undo};
use usage::{Class, Usage};
use warm::{Hurry, InnerMisses, Warming};

use crate::counters::Counters;
use crate::tree::SummaryFormat;
use crate::{Config, FirstColumn, Padded};

/// The least size of a cache, which is enough for a few paths from root to leaf.
const MIN_PAGES: usize = 16;
/// Bounds the undo records, which hold a few seconds of changes at full load. Older snapshots read
/// from storage.
const MAX_UNDO_BYTES: usize = 64 << 20;
/// Buckets are allocated this many at a time, so that a large empty cache costs nothing.
const BUCKETS_PER_BLOCK: usize = 512;
/// There are more buckets than the cache has room for whole pages, since most pages may be packed or compact.
const BUCKETS_PER_PAGE: usize = 2;
/// What one bucket is charged: its own size, and half as much again for the buckets that hold
/// several pages and so allocate.
const BUCKET_BYTES: usize = size_of::<Bucket>() * 3 / 2;
/// Records are applied this many at a time, after their memory has been prefetched together.
const APPLY_STRIDE: usize = 16;

/// Page ids are dense, so a bucket seldom has two pages, and its lock serves as the page's latch.
type Bucket = Padded<RwLock<SmallVec<[Entry; 1]>>>;

type Latch<'a> = RwLockReadGuard<'a, SmallVec<[Entry; 1]>>;
pub(crate) type Latched<'a> = MappedRwLockReadGuard<'a, Frame>;

struct BucketBlock {
    buckets: [Bucket; BUCKETS_PER_BLOCK],
    /// A bit for each bucket that may have a frame. The clock comes to the others less often.
    framed: [AtomicU64; BUCKETS_PER_BLOCK / SWEEP_BUCKETS],
}

struct Entry {
    id: PageId,
    state: State,
}

enum State {
    /// The page is being read from storage.
    Loading(Box<Load>),
    /// The page is whole, and has every applied record.
    Ready(Frame),
    /// The page is whole, but some records wait beside it until it is next read.
    Behind(Behind),
    /// The page is compressed, and is unpacked when it is next read.
    Packed(Packed),
    /// The page is not cached, but something is known of its keys.
    Filtered(KeyFilter),
}

const _: () = assert!(size_of::<Bucket>() == 64, "a bucket is one cache line");

/// One page in the cache that is ready to be searched. It is read and changed under its bucket's latch.
pub(crate) struct Frame {
    pub page: Page,
    /// The page has not been split, formatted or robbed of a cell after this batch.
    pub reshaped: Lsn,
    /// Where the reverse of the page's last record is, for readers with older snapshots.
    undo: Link,
    /// The last round of the applier that needed the page.
    pinned: AtomicU32,
    usage: Usage,
}

impl Frame {
    fn new(page: Page, leaf_class: Class) -> Self {
        let reshaped = page.lsn();
        let usage = Usage::new(&page, leaf_class);
        Self { page, reshaped, undo: Link::NONE, pinned: AtomicU32::new(0), usage }
    }

    #[inline]
    pub fn touch(&self) {
        self.usage.touch();
    }

    /// Whether the page has been read from storage since the writer last changed it.
    #[inline]
    pub fn was_fetched(&self) -> bool {
        self.usage.was_fetched()
    }
}

pub(crate) struct Cache {
    host: Host,
    pages: Arc<dyn Pages>,
    pub(crate) counters: Arc<Counters>,
    /// How the summaries in the pages find a key's first column. It is kept here since every reader
    /// of a tree has the cache.
    pub(crate) first_column: FirstColumn,
    pub(crate) always_widens: bool,
    bucket_blocks: Box<[OnceLock<Box<BucketBlock>>]>,
    /// The number of buckets, which is a power of two.
    buckets: usize,
    /// The bytes that pages and filters may take, after the undo records and buckets have had
    /// theirs.
    capacity: usize,
    undo: Undo,
    chunks: Chunks,
    admission: Admission,
    deadlines: Padded<Deadlines>,
    claims: Arc<Claims>,
    filter_candidates: Candidates,
    probing: Probing,
    /// Set once the contents cannot be trusted. Old snapshots then read from storage.
    closed: AtomicBool,
    miss_source: Padded<Mutex<MissSource>>,
    /// Follows the durable point in `miss_source`, and never leads it.
    durable_lsn: AtomicU64,
    /// Notified when the durable point or `closed` changes.
    progress: Notify,
    /// Counts the starts and ends of the applier's rounds, so it is odd during one. Frames are
    /// pinned to a value of this.
    round: AtomicU32,
    tally: Padded<Tally>,
    pace: Padded<Pace>,
    /// How many frames have been packed or dropped.
    evictions: Padded<AtomicU64>,
    /// Locked before any bucket, and only by the task that follows the log.
    warming: Mutex<Warming>,
    hurry: Hurry,
    inner_misses: Mutex<InnerMisses>,
    /// The LSN of each [`Base`] over this cache, and the lowest of them.
    bases: Mutex<Vec<Lsn>>,
    oldest_base: AtomicU64,
}

/// The counts that every miss changes, kept apart from the fields that every reader needs.
#[derive(Default)]
struct Tally {
    leaf_frames: AtomicUsize,
    /// What the frames of inner pages take.
    inner_bytes: AtomicUsize,
    /// The bytes of the records that wait beside frames.
    waiting_bytes: AtomicUsize,
    filter_bytes: AtomicUsize,
    noted_bytes: AtomicUsize,
    packed_inner_pages: AtomicUsize,
    /// The old versions that all bases keep.
    kept_pages: AtomicUsize,
    /// The requests for pages that storage has yet to answer.
    requests: AtomicUsize,
    /// The value of `round` until which inner pages count as not fitting.
    short_until_round: AtomicU32,
    /// The clock's next bucket.
    hand: AtomicUsize,
    /// The leaves that are held, as the clock's last whole pass counted them, and so far in this one.
    held: AtomicUsize,
    held_so_far: AtomicUsize,
}

impl Cache {
    pub fn new(
        host: Host,
        pages: Arc<dyn Pages>,
        counters: Arc<Counters>,
        config: &Config,
        durable: ReadPoint,
    ) -> Arc<Self> {
        // The undo records and the buckets are paid for first, and pages get the rest of the
        // memory.
        let bytes = config.cache_bytes;
        let undo_bytes = (bytes / 16).clamp(2 * PAGE_SIZE, MAX_UNDO_BYTES);
        let buckets = (bytes / PAGE_SIZE * BUCKETS_PER_PAGE).max(SWEEP_BUCKETS).next_power_of_two();
        let capacity =
            bytes.saturating_sub(undo_bytes + buckets * BUCKET_BYTES).max(MIN_PAGES * PAGE_SIZE);
        Arc::new(Self {
            hurry: Hurry::new(host.now()),
            host,
            pages,
            counters,
            first_column: config.first_column,
            always_widens: config.always_widens,
            bucket_blocks: (0..buckets.div_ceil(BUCKETS_PER_BLOCK))
                .map(|_| OnceLock::new())
                .collect(),
            buckets,
            capacity,
            undo: Undo::new(undo_bytes),
            chunks: Chunks::new(capacity),
            admission: Admission::new(buckets),
            deadlines: Padded::default(),
            claims: Arc::default(),
            filter_candidates: Candidates::new(buckets),
            probing: Probing::new(config),
            closed: AtomicBool::new(false),
            durable_lsn: AtomicU64::new(durable.lsn().0),
            miss_source: Padded(Mutex::new(MissSource::new(durable))),
            progress: Notify::new(),
            round: AtomicU32::new(0),
            tally: Padded::default(),
            pace: Padded::default(),
            evictions: Padded::default(),
            warming: Mutex::default(),
            inner_misses: Mutex::default(),
            bases: Mutex::default(),
            oldest_base: AtomicU64::new(0),
        })
    }

    pub fn summary_format(&self) -> SummaryFormat {
        SummaryFormat { columns: self.first_column, may_be_short: self.host.wire.is_at_least(13) }
    }

    pub fn cached_bytes(&self) -> usize {
        let Tally { leaf_frames, inner_bytes, waiting_bytes, filter_bytes, .. } = &*self.tally;
        leaf_frames.load(Relaxed) * PAGE_SIZE
            + inner_bytes.load(Relaxed)
            + waiting_bytes.load(Relaxed)
            + filter_bytes.load(Relaxed)
            + self.tally.noted_bytes.load(Relaxed)
            + self.chunks.bytes()
    }

    /// Counts memory that the writer keeps about leaves until its term ends, which also ends this cache.
    pub fn charge_for_notes(&self, bytes: usize) {
        self.tally.noted_bytes.fetch_add(bytes, Relaxed);
    }

    /// Returns how many whole pages there is room for.
    pub fn capacity_in_pages(&self) -> usize {
        self.capacity / PAGE_SIZE
    }

    pub fn durable(&self) -> Lsn {
        Lsn(self.durable_lsn.load(Acquire))
    }

    /// Moves the point at which misses are read. A replica must do this before it applies the
    /// batch: see [`Load`].
    pub fn set_durable(&self, point: ReadPoint) {
        let lsn = point.lsn();
        let _old = self.miss_source.lock().advance(point);
        self.durable_lsn.store(lsn.0, Release);
        self.progress.notify_waiters();
    }

    /// Calls `read` under the page's latch, if the page is cached. It is first made ready.
    #[inline]
    pub fn peek<R>(&self, id: PageId, read: impl FnOnce(&Frame) -> R) -> Option<R> {
        let mut bucket = self.bucket(id).read();
        let frame = loop {
            match &bucket.iter().find(|entry| entry.id == id)?.state {
                State::Ready(frame) => break frame,
                State::Loading(_) | State::Filtered(_) => return None,
                State::Behind(_) | State::Packed(_) => bucket = self.make_ready(id, bucket),
            }
        };
        if self.is_closed() {
            return None;
        }
        let answer = read(frame);
        frame.touch();
        Some(answer)
    }

    /// Returns the last batch that changed the page, if it is cached. This does not count as a use.
    pub fn lsn_of(&self, id: PageId) -> Option<Lsn> {
        match &self.bucket(id).read().iter().find(|entry| entry.id == id)?.state {
            State::Loading(_) | State::Filtered(_) => None,
            State::Ready(frame) => Some(frame.page.lsn()),
            State::Behind(behind) => Some(behind.lsn),
            State::Packed(packed) => Some(packed.lsn),
        }
    }

    /// Returns the page under its latch, if that takes no wait of any kind.
    #[inline]
    pub fn try_latch(&self, id: PageId) -> Option<Latched<'_>> {
        let bucket = self.bucket(id).try_read().filter(|_| !self.is_closed())?;
        let frame = RwLockReadGuard::try_map(bucket, |bucket| {
            match &bucket.iter().find(|entry| entry.id == id)?.state {
                State::Ready(frame) => Some(frame),
                _ => None,
            }
        });
        frame.ok()
    }

    /// Prefetches the page's bucket.
    #[inline]
    pub fn prefetch_bucket(&self, id: PageId) {
        prefetch::for_writing(self.bucket(id));
    }

    /// Works like `peek`, but unpacks nothing, and waits for none of the page's memory unless
    /// `read` does.
    #[inline]
    pub fn peek_if_ready(&self, id: PageId, read: impl FnOnce(&Page)) -> bool {
        let bucket = self.bucket(id).read();
        let entry = bucket.iter().find(|entry| entry.id == id);
        let Some(Entry { state: State::Ready(frame), .. }) = entry else { return false };
        read(&frame.page);
        true
    }

    /// Works like `peek`, and keeps the page cached until the applier's round ends.
    #[inline]
    pub fn peek_and_pin<R>(&self, id: PageId, read: impl FnOnce(&Frame) -> R) -> Option<R> {
        self.peek(id, |frame| {
            frame.pinned.store(self.round.load(Relaxed), Relaxed);
            read(frame)
        })
    }

    /// Keeps the page until the applier's round ends, if it is ready and has lost no cell after the
    /// batch `since`. Says whether that is so.
    #[inline]
    pub fn pin_if_whole(&self, id: PageId, since: Lsn) -> bool {
        let bucket = self.bucket(id).read();
        match bucket.iter().find(|entry| entry.id == id) {
            Some(Entry { state: State::Ready(frame), .. }) if frame.reshaped <= since => {
                frame.pinned.store(self.round.load(Relaxed), Relaxed);
                true
            }
            _ => false,
        }
    }

    /// Starts or ends a round of the applier.
    pub fn turn_round(&self) {
        self.round.fetch_add(1, Release);
    }

    /// Applies a batch on the writer, where each page is pinned or else starts afresh. Each record's
    /// bucket, page and cell are prefetched in turn, some records ahead.
    pub fn apply(&self, lsn: Lsn, records: &[Record<'_>]) {
        let mut prefetches = prefetch::PrefetchBatch::default();
        for records in records.chunks(APPLY_STRIDE) {
            records.iter().for_each(|record| self.prefetch_bucket(record.page));
            for record in records {
                self.peek_if_ready(record.page, |page| {
                    page.prefetch_record(record.change, &mut prefetches)
                });
            }
            prefetches.issue();
            for record in records {
                self.peek_if_ready(record.page, |page| {
                    page.prefetch_cell(record.change, &mut prefetches)
                });
            }
            prefetches.issue();
            let turn = self.undo.take_turn();
            records.iter().for_each(|&record| self.apply_own(lsn, turn, record));
        }
    }

    fn apply_own(&self, lsn: Lsn, turn: Turn, record: Record<'_>) {
        let mut bucket = self.bucket(record.page).write();
        if self.is_closed() {
            return;
        }
        if let Some(Entry { state: State::Ready(frame), .. }) =
            bucket.iter_mut().find(|entry| entry.id == record.page)
        {
            let applied =
                self.change_frame(frame, |frame| self.apply_to(frame, (lsn, turn), record.change));
            frame.usage.note_write();
            drop(bucket);
            if let Err(error) = applied {
                self.halt_on_misfit(record.page, error);
            }
            return;
        }
        assert!(starts_afresh(record.change), "a page was evicted while pinned");
        self.remove(&mut bucket, record.page);
        self.add_afresh(&mut bucket, lsn, record).expect("a new page's cells fit");
    }

    /// Halts because a record does not fit its page. The writer planned the record for this very
    /// page, so one of the two is damaged.
    #[cold]
    fn halt_on_misfit(&self, page: PageId, error: Malformed) {
        self.host.runtime.halt(&format!("cannot apply commits to page {}: {error}", page.0));
    }

    fn add_afresh(
        &self,
        bucket: &mut SmallVec<[Entry; 1]>,
        lsn: Lsn,
        record: Record<'_>,
    ) -> Result<(), Malformed> {
        let mut page = Page::zeroed();
        page.apply(lsn, record.change)?;
        let mut frame = Frame::new(page, Class::Probation);
        self.count_frame(record.page, &mut frame);
        bucket.push(Entry { id: record.page, state: State::Ready(frame) });
        Ok(())
    }

    pub fn forget(&self, id: PageId) {
        self.remove(&mut self.bucket(id).write(), id);
    }

    pub fn close(&self) {
        self.closed.store(true, Release);
        for bucket in self
            .bucket_blocks
            .iter()
            .filter_map(OnceLock::get)
            .flat_map(|bucket_block| &bucket_block.buckets)
        {
            bucket.write().clear();
        }
        self.chunks.clear();
        // Idle clients may keep this cache alive, and must not hold storage's floor down.
        *self.miss_source.lock() = MissSource::new(ReadPoint(Arc::default()));
        self.progress.notify_waiters();
    }

    #[inline]
    pub fn is_closed(&self) -> bool {
        self.closed.load(Acquire)
    }

    /// Applies a record. A frame that is in the cache must be given by way of [`Cache::change_frame`].
    #[inline]
    fn apply_to(
        &self,
        frame: &mut Frame,
        (lsn, turn): (Lsn, Turn),
        change: &[u8],
    ) -> Result<(), Malformed> {
        // A page that has just come from storage may have this batch already.
        if frame.page.lsn() < lsn {
            let target = (turn, &mut frame.page, &mut frame.undo);
            if self.undo.apply(target, lsn, change)? {
                frame.reshaped = lsn;
                frame.usage.note_level(&frame.page);
            }
        }
        Ok(())
    }

    /// Works like `apply_to`, for a record that has waited. No snapshot may be left that would undo
    /// it.
    #[inline]
    fn catch_up(&self, frame: &mut Frame, lsn: Lsn, change: &[u8]) -> Result<(), Malformed> {
        if lsn > self.oldest_base() || frame.page.lsn() >= lsn {
            return self.apply_to(frame, (lsn, self.undo.take_turn()), change);
        }
        frame.reshaped = lsn;
        frame.undo = Link::NONE;
        frame.page.apply(lsn, change)?;
        frame.usage.note_level(&frame.page);
        Ok(())
    }

    /// Gives the bucket's latch back with the page neither packed nor behind.
    #[inline(never)]
    fn make_ready<'a>(&'a self, id: PageId, latch: Latch<'a>) -> Latch<'a> {
        drop(latch);
        self.make_room(1);
        let mut bucket = self.bucket(id).write();
        let entry = bucket.iter_mut().find(|entry| entry.id == id);
        if let Some(Err(error)) = entry.map(|entry| self.bring_up(entry)) {
            self.remove_misfit(&mut bucket, id, error);
        }
        RwLockWriteGuard::downgrade(bucket)
    }

    fn bring_up(&self, Entry { id, state }: &mut Entry) -> Result<(), Malformed> {
        match state {
            State::Loading(_) | State::Ready(_) | State::Filtered(_) => {}
            State::Packed(packed) => *state = State::Ready(self.unpack(*id, packed)?),
            State::Behind(behind) => {
                self.settle(behind)?;
                self.tally.waiting_bytes.fetch_sub(Behind::BYTES, Relaxed);
                replace_with::replace_with_or_abort(state, |state| match state {
                    State::Behind(behind) => State::Ready(behind.into_frame()),
                    state => state,
                });
            }
        }
        Ok(())
    }

    fn remove(&self, bucket: &mut SmallVec<[Entry; 1]>, id: PageId) {
        let Some(index) = bucket.iter().position(|entry| entry.id == id) else { return };
        match bucket.swap_remove(index).state {
            State::Loading(_) => {}
            State::Ready(frame) => self.refund(frame.charge()),
            State::Behind(mut behind) => {
                self.refund(behind.frame().charge());
                self.tally.waiting_bytes.fetch_sub(Behind::BYTES, Relaxed);
            }
            State::Packed(packed) => self.free_packed(&packed),
            State::Filtered(filter) => _ = self.count_dropped_filter(&filter),
        }
    }

    #[cold]
    fn remove_misfit(&self, bucket: &mut SmallVec<[Entry; 1]>, id: PageId, error: Malformed) {
        tracing::error!(page = id.0, %error, "dropping a cached page that a record does not fit");
        self.remove(bucket, id);
    }

    #[inline]
    fn bucket(&self, id: PageId) -> &Bucket {
        let (bucket_block, index) = self.bucket_block(id);
        &bucket_block.buckets[index]
    }

    /// Returns the block that has the page's bucket, and that bucket's index in it.
    #[inline]
    fn bucket_block(&self, id: PageId) -> (&BucketBlock, usize) {
        let index = id.0 as usize & (self.buckets - 1);
        (
            self.bucket_blocks[index / BUCKETS_PER_BLOCK].get_or_init(new_bucket_block),
            index % BUCKETS_PER_BLOCK,
        )
    }
}

#[cold]
fn new_bucket_block() -> Box<BucketBlock> {
    Box::new(BucketBlock {
        buckets: std::array::from_fn(|_| Bucket::default()),
        framed: Default::default(),
    })
}
