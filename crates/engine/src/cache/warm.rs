//! Reading pages that nobody has asked for yet, so that a node is fast when it has to take over.
//!
//! A replica fetches the pages that the writer is changing: any while it has room, and those that change
//! often even when it has none. With the summaries in them, those include the parents of cold leaves.
//! A node that is cold all the same fetches a busy tree's inner pages side by side.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::PageId;
use ledgerline_log::clock::CLOCK_PAGE;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::packed::Reason;
use super::{Cache, State};
use crate::TreeId;
use crate::tree::prefetch_inner_pages;

/// A replica reads at most this many pages, this often, that nobody has asked it for: 1,600 a
/// second, so that fifteen cold replicas together are no storm for storage.
const WARMING_PAGES: usize = 16;
const WARMING_EVERY: Duration = Duration::from_millis(10);
/// Counters for each page that the cache has room for. Each is halved once in as many changes as there are
/// counters. A page that keeps its count at [`HOT_COUNT`] needs half of that many changes in that time,
/// so however the changes are spread, the hot pages are few enough to fit when they are packed.
const COUNTERS_PER_PAGE: usize = 8;
const HOT_COUNT: u8 = 10;
const MAX_COUNT: u8 = 2 * HOT_COUNT;
/// A tree's inner pages are all fetched once this many have been missed. A tree that only grows at its
/// end, or that is looked at once, misses fewer.
const INNER_MISSES_FOR_PREFETCH: u8 = 12;
/// Bounds the trees whose misses are counted.
const MAX_COUNTED_TREES: usize = 4096;

/// A replica's record of what the writer is changing.
#[derive(Default)]
pub(super) struct Warming {
    /// Empty until first needed, so that a cache in which all fits pays nothing.
    counters: Vec<ChangeCount>,
    /// The next counter to be halved.
    hand: usize,
    /// Uncached pages of the current batch. Neither list exceeds [`WARMING_PAGES`].
    hot: SmallVec<[PageId; WARMING_PAGES]>,
    others: SmallVec<[PageId; WARMING_PAGES]>,
    next_fetch: Instant,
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
        if list.len() < WARMING_PAGES {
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
        let mut wanted = std::mem::take(&mut warming.hot);
        let others = std::mem::take(&mut warming.others);
        if self.has_room() {
            wanted.extend(others.into_iter().take(WARMING_PAGES - wanted.len()));
        }
        if wanted.is_empty() {
            return;
        }
        let now = self.host.now();
        if now >= warming.next_fetch {
            warming.next_fetch = now + WARMING_EVERY * wanted.len() as u32 / WARMING_PAGES as u32;
            for id in wanted {
                self.prefetch(id);
            }
        }
    }

    /// Notes that an inner page of the tree has come from storage.
    pub(super) fn note_inner_miss(self: &Arc<Self>, tree: TreeId) {
        if !self.has_room() {
            return;
        }
        let InnerMisses(trees) = &mut *self.inner_misses.lock();
        if trees.len() == MAX_COUNTED_TREES {
            trees.clear();
        }
        let misses = trees.entry(tree).or_default();
        *misses = misses.saturating_add(1);
        if *misses == INNER_MISSES_FOR_PREFETCH {
            self.host.spawn(prefetch_inner_pages(self.clone(), tree));
        }
    }
}
