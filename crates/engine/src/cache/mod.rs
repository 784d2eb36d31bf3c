//! The page cache. A cached page has every applied batch in it; records change it in place.
//! Once it is full, the pages that were used least lately are packed or dropped.
//! [`Base`] reads pages as they were at some earlier point.

mod admission;
mod base;
mod behind;
mod chunks;
mod evict;
mod follow;
mod in_flight;
mod load;
mod packed;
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
use evict::SWEEP_BUCKETS;
use in_flight::MissSource;
use ledgerline_host::Host;
use ledgerline_log::page::starts_afresh;
use ledgerline_log::port::Pages;
use ledgerline_log::{Lsn, Malformed, PAGE_SIZE, Page, PageId, ReadPoint, Record, prefetch};
use load::Load;
use packed::Packed;
use parking_lot::{MappedRwLockReadGuard, Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};
use smallvec::SmallVec;
use tokio::sync::Notify;
use undo::{Link, Turn, Undo};
use usage::{Class, Usage};
use warm::{InnerMisses, Warming};

use crate::engine::Counters;
use crate::{Config, FirstColumn, Padded};

/// Enough for a few paths from root to leaf.
const MIN_PAGES: usize = 16;
/// A few seconds of changes at full load. Older snapshots read from storage.
const MAX_UNDO_BYTES: usize = 64 << 20;
/// Buckets are allocated this many at a time, so that a large empty cache costs nothing.
const SHELF_BUCKETS: usize = 512;
/// For each page that the cache has room for, since most may be packed.
const BUCKETS_PER_PAGE: usize = 2;
/// With its share of the room for those that hold several pages.
const BUCKET_BYTES: usize = size_of::<Bucket>() * 3 / 2;
/// Records whose memory is asked for together.
const APPLY_STRIDE: usize = 16;

/// Page ids are dense, so a bucket seldom has two pages, and its lock serves as the page's latch.
type Bucket = Padded<RwLock<SmallVec<[Entry; 1]>>>;

type Latch<'a> = RwLockReadGuard<'a, SmallVec<[Entry; 1]>>;
pub(crate) type Latched<'a> = MappedRwLockReadGuard<'a, Frame>;

struct Shelf {
    buckets: [Bucket; SHELF_BUCKETS],
    /// A bit for each bucket that may have a frame. The clock comes to the others less often.
    framed: [AtomicU64; SHELF_BUCKETS / SWEEP_BUCKETS],
}

struct Entry {
    id: PageId,
    state: State,
}

enum State {
    Loading(Box<Load>),
    Ready(Frame),
    Behind(Behind),
    Packed(Packed),
}

const _: () = assert!(size_of::<Bucket>() == 64, "a bucket is one cache line");

pub(crate) struct Frame {
    pub page: Page,
    /// The page has not been split, formatted or robbed of a cell after this batch.
    pub reshaped: Lsn,
    undo: Link,
    /// The last round of the applier that needed the page.
    pinned: AtomicU32,
    usage: Usage,
}

impl Frame {
    fn new(page: Page, leaf_class: Class) -> Self {
        let (reshaped, usage) = (page.lsn(), Usage::new(&page, leaf_class));
        Self { page, reshaped, undo: Link::NONE, pinned: AtomicU32::new(0), usage }
    }

    #[inline]
    pub fn touch(&self) {
        self.usage.touch();
    }
}

pub(crate) struct Cache {
    host: Host,
    pages: Arc<dyn Pages>,
    pub(crate) counters: Arc<Counters>,
    /// For the summaries in the pages. It is kept here since every reader of a tree has the cache.
    pub(crate) first_column: FirstColumn,
    shelves: Box<[OnceLock<Box<Shelf>>]>,
    /// A power of two.
    buckets: usize,
    /// In bytes.
    capacity: usize,
    undo: Undo,
    chunks: Chunks,
    admission: Admission,
    /// Set once the contents cannot be trusted. Old snapshots then read from storage.
    closed: AtomicBool,
    miss_source: Padded<Mutex<MissSource>>,
    /// Follows the durable point in `miss_source`, and never leads it.
    durable_lsn: AtomicU64,
    /// Notified when the durable point or `closed` changes.
    progress: Notify,
    /// Odd while the applier is at work.
    round: AtomicU32,
    tally: Padded<Tally>,
    /// How many frames have been packed or dropped.
    evictions: Padded<AtomicU64>,
    /// Locked before any bucket, and only by the task that follows the log.
    warming: Mutex<Warming>,
    inner_misses: Mutex<InnerMisses>,
    /// The LSN of each [`Base`] over this cache, and the lowest of them.
    bases: Mutex<Vec<Lsn>>,
    oldest_base: AtomicU64,
}

/// What each miss changes.
#[derive(Default)]
struct Tally {
    frames: AtomicUsize,
    /// For records that wait beside a frame.
    waiting_bytes: AtomicUsize,
    /// The clock's next bucket.
    hand: AtomicUsize,
    /// The frames that are inner pages or are held, as the clock's last whole pass counted them.
    sheltered: AtomicUsize,
    /// The same count, for the pass that is under way.
    sheltered_so_far: AtomicUsize,
}

impl Cache {
    pub fn new(
        host: Host,
        pages: Arc<dyn Pages>,
        counters: Arc<Counters>,
        config: &Config,
        durable: ReadPoint,
    ) -> Arc<Self> {
        let bytes = config.cache_bytes;
        let undo_bytes = (bytes / 16).clamp(2 * PAGE_SIZE, MAX_UNDO_BYTES);
        let buckets = (bytes / PAGE_SIZE * BUCKETS_PER_PAGE).max(SWEEP_BUCKETS).next_power_of_two();
        let capacity =
            bytes.saturating_sub(undo_bytes + buckets * BUCKET_BYTES).max(MIN_PAGES * PAGE_SIZE);
        Arc::new(Self {
            host,
            pages,
            counters,
            first_column: config.first_column,
            shelves: (0..buckets.div_ceil(SHELF_BUCKETS)).map(|_| OnceLock::new()).collect(),
            buckets,
            capacity,
            undo: Undo::new(undo_bytes),
            chunks: Chunks::new(capacity),
            admission: Admission::new(buckets),
            closed: AtomicBool::new(false),
            durable_lsn: AtomicU64::new(durable.lsn().0),
            miss_source: Padded(Mutex::new(MissSource::new(durable))),
            progress: Notify::new(),
            round: AtomicU32::new(0),
            tally: Padded::default(),
            evictions: Padded::default(),
            warming: Mutex::default(),
            inner_misses: Mutex::default(),
            bases: Mutex::default(),
            oldest_base: AtomicU64::new(0),
        })
    }

    pub fn cached_bytes(&self) -> usize {
        let Tally { frames, waiting_bytes, .. } = &*self.tally;
        frames.load(Relaxed) * PAGE_SIZE + waiting_bytes.load(Relaxed) + self.chunks.bytes()
    }

    /// How many whole pages there is room for.
    pub fn capacity_in_pages(&self) -> usize {
        self.capacity / PAGE_SIZE
    }

    pub fn durable(&self) -> Lsn {
        Lsn(self.durable_lsn.load(Acquire))
    }

    /// On a replica this comes before the batch is applied: see [`Load`].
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
                State::Loading(_) => return None,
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

    /// The last batch that changed the page, if it is cached. This does not count as a use.
    fn lsn_of(&self, id: PageId) -> Option<Lsn> {
        match &self.bucket(id).read().iter().find(|entry| entry.id == id)?.state {
            State::Loading(_) => None,
            State::Ready(frame) => Some(frame.page.lsn()),
            State::Behind(behind) => Some(behind.lsn),
            State::Packed(packed) => Some(packed.lsn),
        }
    }

    /// The page under its latch, if that takes no wait of any kind.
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

    /// Asks for the page's bucket.
    #[inline]
    pub fn expect(&self, id: PageId) {
        prefetch::for_writing(self.bucket(id));
    }

    /// Like `peek`, but unpacks nothing, and waits for none of the page's memory unless `read` does.
    #[inline]
    pub fn glance(&self, id: PageId, read: impl FnOnce(&Page)) -> bool {
        let bucket = self.bucket(id).read();
        let entry = bucket.iter().find(|entry| entry.id == id);
        let Some(Entry { state: State::Ready(frame), .. }) = entry else { return false };
        read(&frame.page);
        true
    }

    /// Like `peek`, and the page stays until the applier's round ends.
    #[inline]
    pub fn peek_and_pin<R>(&self, id: PageId, read: impl FnOnce(&Frame) -> R) -> Option<R> {
        self.peek(id, |frame| {
            frame.pinned.store(self.round.load(Relaxed), Relaxed);
            read(frame)
        })
    }

    /// Starts or ends a round of the applier.
    pub fn turn_round(&self) {
        self.round.fetch_add(1, Release);
    }

    /// Applies a batch on the writer, where each page is pinned or else starts afresh. Each record's
    /// bucket, page and cell are asked for in turn, some records ahead.
    pub fn apply(&self, lsn: Lsn, records: &[Record<'_>]) {
        let mut wishes = prefetch::Wishes::default();
        for records in records.chunks(APPLY_STRIDE) {
            records.iter().for_each(|record| self.expect(record.page));
            for record in records {
                self.glance(record.page, |page| page.expect_record(record.change, &mut wishes));
            }
            wishes.ask();
            for record in records {
                self.glance(record.page, |page| page.expect_cell(record.change, &mut wishes));
            }
            wishes.ask();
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
            let applied = self.apply_to(frame, (lsn, turn), record.change);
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

    /// The writer planned the record for this very page, so one of the two is damaged.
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
        let frame = Frame::new(page, Class::Probation);
        bucket.push(Entry { id: record.page, state: State::Ready(frame) });
        self.count_frame(record.page);
        Ok(())
    }

    pub fn forget(&self, id: PageId) {
        self.remove(&mut self.bucket(id).write(), id);
    }

    pub fn close(&self) {
        self.closed.store(true, Release);
        for bucket in self.shelves.iter().filter_map(OnceLock::get).flat_map(|shelf| &shelf.buckets)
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

    /// Like `apply_to`, for a record that has waited. No snapshot may be left that would undo it.
    #[inline]
    fn catch_up(&self, frame: &mut Frame, lsn: Lsn, change: &[u8]) -> Result<(), Malformed> {
        if lsn > self.oldest_base() || frame.page.lsn() >= lsn {
            return self.apply_to(frame, (lsn, self.undo.take_turn()), change);
        }
        (frame.reshaped, frame.undo) = (lsn, Link::NONE);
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
            State::Loading(_) | State::Ready(_) => {}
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
            State::Ready(_) => _ = self.tally.frames.fetch_sub(1, Relaxed),
            State::Behind(_) => {
                self.tally.frames.fetch_sub(1, Relaxed);
                self.tally.waiting_bytes.fetch_sub(Behind::BYTES, Relaxed);
            }
            State::Packed(packed) => self.chunks.free(&packed.chain),
        }
    }

    #[cold]
    fn remove_misfit(&self, bucket: &mut SmallVec<[Entry; 1]>, id: PageId, error: Malformed) {
        tracing::error!(page = id.0, %error, "dropping a cached page that a record does not fit");
        self.remove(bucket, id);
    }

    #[inline]
    fn bucket(&self, id: PageId) -> &Bucket {
        let (shelf, index) = self.shelf(id);
        &shelf.buckets[index]
    }

    /// With the place of the page's bucket on it.
    #[inline]
    fn shelf(&self, id: PageId) -> (&Shelf, usize) {
        let index = id.0 as usize & (self.buckets - 1);
        (self.shelves[index / SHELF_BUCKETS].get_or_init(new_shelf), index % SHELF_BUCKETS)
    }
}

#[cold]
fn new_shelf() -> Box<Shelf> {
    Box::new(Shelf {
        buckets: std::array::from_fn(|_| Bucket::default()),
        framed: Default::default(),
    })
}
