//! Reading pages that nobody has asked for yet, so that a node is fast when it has to take over.
//!
//! A replica fetches the pages that the writer is changing: any while it has room, and those that change
//! often even when it has none. With the summaries in them, those include the parents of cold leaves.
//! A node that is cold all the same fetches a busy tree's inner pages side by side.
//!
//! A new cache is in a hurry for as long as it has room and falls behind the usual pace: it fetches as fast
//! as storage answers, the inner pages of the changing trees first. Until that ends it is not *warm*.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::clock::CLOCK_PAGE;
use ledgerline_log::{Page, PageId};
use rustc_hash::FxHashMap;

use super::packed::Reason;
use super::{Cache, State};
use crate::TreeId;
use crate::tree::prefetch_inner_pages;

/// A warm replica reads at most this many pages, this often, that nobody has asked it for: 1,600 a
/// second, so that fifteen replicas together are no storm for storage.
const WARMING_PAGES: usize = 16;
const WARMING_EVERY: Duration = Duration::from_millis(10);
/// A cache in a hurry keeps this many reads under way, so storage's own speed sets its pace.
const HURRIED_READS: usize = 256;
/// The hurry is over for good once the usual pace has been enough for this long.
const SETTLING: Duration = Duration::from_secs(1);
/// Counters for each page that the cache has room for. Each is halved once in as many changes as there are
/// counters. A page that keeps its count at [`HOT_COUNT`] needs half of that many changes in that time,
/// so however the changes are spread, the hot pages are few enough to fit when they are packed.
const COUNTERS_PER_PAGE: usize = 8;
const HOT_COUNT: u8 = 10;
const MAX_COUNT: u8 = 2 * HOT_COUNT;
/// A tree's inner pages are all fetched once this many have been missed. A tree that only grows at its
/// end, or that is looked at once, misses fewer.
const INNER_MISSES_FOR_PREFETCH: u8 = 12;
/// One such miss marks a full cache as short for so many starts and ends of rounds.
const SHORT_TURNS: u32 = 8;
/// Bounds the trees whose misses are counted.
const MAX_COUNTED_TREES: usize = 4096;

/// A replica's record of what the writer is changing.
#[derive(Default)]
pub(super) struct Warming {
    /// Empty until first needed, so that a cache in which all fits pays nothing.
    counters: Vec<ChangeCount>,
    /// The next counter to be halved.
    hand: usize,
    /// Uncached pages of the current batch. Neither list exceeds [`HURRIED_READS`].
    hot: Vec<PageId>,
    others: Vec<PageId>,
    next_fetch: Instant,
}

/// How far a new cache is from being warm. It has no lock, as a read may end inside [`Cache::warm`].
pub(super) struct Hurry {
    created: Instant,
    /// When the usual pace last fell short during the hurry, in nanoseconds. Zero if it never has.
    fell_behind: AtomicU64,
    /// The trees whose inner pages are being fetched.
    walks: AtomicUsize,
}

impl Hurry {
    pub fn new(now: Instant) -> Self {
        Self { created: now, fell_behind: AtomicU64::new(0), walks: AtomicUsize::new(0) }
    }

    fn is_on(&self, now: Instant) -> bool {
        now < self.created.max(Instant::from_nanos(self.fell_behind.load(Relaxed))) + SETTLING
    }
}

/// Recent changes to the page that has had most, of those that share this counter.
#[derive(Clone, Copy, Default)]
struct ChangeCount {
    tag: u8,
    count: u8,
}

/// Counts each tree's misses of inner pages, for as long as the cache has room.
#[derive(Default)]
pub(super) struct InnerMisses(FxHashMap<TreeId, u8>);

impl Warming {
    /// Counts a change, and says whether the page is hot.
    #[inline]
    fn count_change(&mut self, id: PageId, cache_pages: usize) -> bool {
        if self.counters.is_empty() {
            let counters = (cache_pages * COUNTERS_PER_PAGE).next_power_of_two();
            self.counters = vec![ChangeCount::default(); counters];
        }
        let mask = self.counters.len() - 1;
        let bits = self.counters.len().ilog2();
        self.hand = (self.hand + 1) & mask;
        self.counters[self.hand].count /= 2;

        let counter = &mut self.counters[id.0 as usize & mask];
        let tag = (id.0 >> bits) as u8;
        if counter.tag != tag && counter.count > 0 {
            counter.count -= 1;
            return false;
        }
        *counter = ChangeCount { tag, count: MAX_COUNT.min(counter.count + 1) };
        counter.count >= HOT_COUNT
    }
}

impl Cache {
    #[inline]
    pub(super) fn note_uncached_change(&self, warming: &mut Warming, id: PageId) {
        // Every batch changes it, and no engine reads it.
        if id == CLOCK_PAGE {
            return;
        }
        let is_hot = warming.count_change(id, self.capacity_in_pages());
        let list = if is_hot { &mut warming.hot } else { &mut warming.others };
        if list.len() < HURRIED_READS {
            list.push(id);
        }
    }

    /// Keeps a hot page in a full cache. A leaf may be packed, which costs it little at a takeover.
    #[inline]
    pub(super) fn note_cached_change(&self, warming: &mut Warming, id: PageId, state: &mut State) {
        if !warming.count_change(id, self.capacity_in_pages()) {
            return;
        }
        match state {
            State::Loading(_) | State::Filtered(_) => {}
            State::Ready(frame) => frame.usage.keep_warm(),
            State::Behind(behind) => behind.frame().usage.keep_warm(),
            State::Packed(packed) => {
                if packed.reason != Reason::Inner {
                    packed.reason = Reason::Proven;
                }
                packed.renew_credit();
            }
        }
    }

    /// Ends a batch by sending for some of its uncached pages.
    pub(super) fn warm(self: &Arc<Self>, warming: &mut Warming) {
        let Warming { hot: wanted, others, next_fetch, .. } = warming;
        let has_room = self.has_room();
        wanted.extend(others.drain(..).filter(|_| has_room));
        if wanted.is_empty() {
            return;
        }
        let now = self.host.now();
        let mut pages = 0;
        if now >= *next_fetch {
            pages = wanted.len().min(WARMING_PAGES);
            *next_fetch = now + WARMING_EVERY * pages as u32 / WARMING_PAGES as u32;
        }
        if pages < wanted.len() && has_room && self.hurry.is_on(now) {
            self.hurry.fell_behind.store(now.as_nanos(), Relaxed);
            // Leaves would take the room that the inner pages need.
            if self.hurry.walks.load(Relaxed) == 0 {
                let most = HURRIED_READS.min(self.capacity_in_pages() / 16);
                pages = pages.max(most.saturating_sub(self.tally.requests.load(Relaxed)));
            }
        }
        for id in wanted.drain(..).take(pages) {
            self.prefetch(id);
        }
    }

    /// Whether an inner page was read into a full cache within the applier's last few rounds.
    pub fn lacks_inner_pages(&self) -> bool {
        let left =
            self.tally.short_until_round.load(Relaxed).wrapping_sub(self.round.load(Relaxed));
        (1..=SHORT_TURNS).contains(&left)
    }

    /// Whether the cache has what the writer is using, as far as that fits.
    pub fn is_warm(&self) -> bool {
        !self.hurry.is_on(self.host.now()) && self.hurry.walks.load(Relaxed) == 0
    }

    /// Notes that a page has come from storage. In a hurry a leaf counts as an inner page does, since
    /// the writer has read its parents, though it may never change them.
    pub(super) fn note_miss(self: &Arc<Self>, page: &Page) {
        // A small cache that is full seems to have room just after each eviction.
        if page.level() > 0 && (!self.has_room() || self.turnover() > 0) {
            self.counters.inner_page_misses.inc();
            let until = self.round.load(Relaxed).wrapping_add(SHORT_TURNS);
            self.tally.short_until_round.store(until, Relaxed);
        }
        if !self.has_room() {
            return;
        }
        let is_hurried =
            || self.hurry.fell_behind.load(Relaxed) > 0 && self.hurry.is_on(self.host.now());
        if page.level() == 0 && !is_hurried() {
            return;
        }
        let tree = TreeId(page.tree());
        let InnerMisses(trees) = &mut *self.inner_misses.lock();
        if trees.len() == MAX_COUNTED_TREES {
            trees.clear();
        }
        let misses = trees.entry(tree).or_default();
        *misses = misses.saturating_add(1);
        if *misses == INNER_MISSES_FOR_PREFETCH {
            self.hurry.walks.fetch_add(1, Relaxed);
            let cache = self.clone();
            self.host.spawn(async move {
                prefetch_inner_pages(cache.clone(), tree).await;
                cache.hurry.walks.fetch_sub(1, Relaxed);
            });
        }
    }
}
