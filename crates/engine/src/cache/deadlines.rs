//! Holds that last for a time, however fast the clock turns.
//!
//! A hold (`usage.rs`) is counted in the clock's passes. Under overload those get shorter while statements
//! take longer. Pages would then be lost between their read and their commit, and the applier would wait
//! for them. So a page that has just arrived, or that a small transaction has written to, also gets a
//! deadline, until which its hold does not run down.
//!
//! Such *retained* pages are the working set of the open transactions, and may be more than a small cache
//! has room for. So most of them are not charged to it, or they would push out the inner pages, which the
//! applier needs as well. No answer depends on any of this.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use ledgerline_log::{PAGE_SIZE, PageId};

use super::Cache;

/// Bounds how long a transaction that has gone idle keeps its pages.
const RETAINED_MILLIS: u64 = 1000;
/// Bounds the retained pages, as the cache's own size does. Further holds run down as usual.
const MAX_RETAINED_PAGES: usize = 1 << 15;
/// Retained pages are charged to the cache up to this fraction of it, so only overload exceeds its bound, or a
/// cache that its inner pages nearly fill.
const CHARGED_SHARE: usize = 8;

#[derive(Default)]
pub(super) struct Deadlines {
    /// Each page's deadline, at the place that its id selects. Pages that share a place share a deadline.
    /// Allocated when first needed, so that a cache in which all fits pays nothing.
    millis: OnceLock<Box<[AtomicU64]>>,
    /// The pages that were retained in the clock's last whole pass, and so far in this one.
    retained: AtomicUsize,
    retained_so_far: AtomicUsize,
}

impl Deadlines {
    pub fn begin_pass(&self) {
        self.retained.store(self.retained_so_far.swap(0, Relaxed), Relaxed);
    }

    pub fn retained_pages(&self) -> usize {
        self.retained.load(Relaxed)
    }

    fn of(&self, id: PageId) -> Option<&AtomicU64> {
        Some(&self.millis.get()?[id.0 as usize % MAX_RETAINED_PAGES])
    }
}

impl Cache {
    /// Gives a page's hold a deadline, which means nothing once the hold has ended.
    #[inline]
    pub fn retain(&self, id: PageId) {
        let zeros = || (0..MAX_RETAINED_PAGES).map(|_| 0.into()).collect();
        let deadlines = self.deadlines.millis.get_or_init(zeros);
        deadlines[id.0 as usize % MAX_RETAINED_PAGES]
            .store(self.millis() + RETAINED_MILLIS, Relaxed);
    }

    /// Lets the hold of a write that will never reach the applier run down.
    pub fn stop_retaining(&self, id: PageId) {
        self.deadlines.of(id).inspect(|deadline| deadline.store(0, Relaxed));
    }

    /// Says whether the clock must pass over a page that is held, and if so counts it.
    pub(super) fn count_if_retained(&self, id: PageId) -> bool {
        let most = self.capacity_in_pages().min(MAX_RETAINED_PAGES);
        let one_more = |pages: usize| (pages < most).then(|| pages + 1);
        self.deadlines.of(id).is_some_and(|deadline| self.millis() < deadline.load(Relaxed))
            && self.deadlines.retained_so_far.fetch_update(Relaxed, Relaxed, one_more).is_ok()
    }

    /// Returns the bytes that count against the cache's bound.
    pub(super) fn charged_bytes(&self) -> usize {
        let retained = self.deadlines.retained_pages() * PAGE_SIZE;
        // A crowded cache has nothing that could give way to them, and the clock would turn in vain.
        let charged =
            if retained == 0 || self.is_crowded() { 0 } else { self.capacity / CHARGED_SHARE };
        self.cached_bytes().saturating_sub(retained.saturating_sub(charged))
    }

    #[inline]
    fn millis(&self) -> u64 {
        self.host.now().as_nanos() / 1_000_000
    }
}
