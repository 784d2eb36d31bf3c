//! What keeps the clock from spinning.
//!
//! An inner page outlasts hundreds of passes, so that leaves which are read once cannot push it out. But if
//! the inner pages are all in use and do not fit, the hand would have to turn hundreds of times for each
//! that it drops, and would run every hot leaf out on its way.
//!
//! So a look costs an inner page a *toll* of credit. It doubles after each pass that finds few leaves to
//! drop, and halves after any other. At its highest, inner pages last about as long as hot leaves do, and
//! whichever are used most stay. Packed pages pay it too, or they would outlast the inner ones.
//!
//! No toll frees a page that is pinned or claimed (`claims.rs`). So while such pages take most of the cache,
//! the others keep a share of it beyond the bound, which they give back afterwards.

use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU32, AtomicUsize, Ordering::Relaxed};

/// A pass has found few leaves if those that it dropped took less than this fraction of the cache.
const FEW_LEAVES_SHARE: usize = 32;
/// Inner pages that take less than this fraction of the cache are not what it is short of.
const FEW_INNER_SHARE: usize = 4;
/// The pages that are not pinned may always take this fraction of the cache.
const UNPINNED_SHARE: usize = 8;
/// With this toll, an inner page goes at the third look that finds it unused.
const MAX_DOUBLINGS: u8 = 7;

#[derive(Default)]
pub(super) struct Pace {
    /// How often the toll has doubled.
    doublings: AtomicU8,
    /// Whether the last pass had to take more of its room from inner pages than from leaves.
    is_dropping_inner_pages: AtomicBool,
    /// The applier's round when this pass began.
    round: AtomicU32,
    /// What that round had pinned in the last pass.
    pinned_in_round: AtomicUsize,
    /// The sums of this pass's [`Findings`].
    dropped_leaf_bytes: AtomicUsize,
    dropped_inner_bytes: AtomicUsize,
    pinned_bytes: AtomicUsize,
}

/// What one sweep has met.
#[derive(Default)]
pub(super) struct Findings {
    pub dropped_leaf_bytes: usize,
    pub dropped_inner_bytes: usize,
    /// Claimed pages are left out, since the claims keep their own sum.
    pub pinned_bytes: usize,
}

impl Pace {
    pub fn toll(&self) -> u8 {
        1 << self.doublings.load(Relaxed)
    }

    #[inline]
    pub fn is_dropping_inner_pages(&self) -> bool {
        self.is_dropping_inner_pages.load(Relaxed)
    }

    /// Returns the size below which it is not worth evicting in this round of the applier.
    #[inline]
    pub fn least_bound(&self, capacity: usize, round: u32) -> usize {
        let is_known = self.round.load(Relaxed) == round;
        let pinned = if is_known { self.pinned_in_round.load(Relaxed) } else { 0 };
        pinned + capacity / UNPINNED_SHARE
    }

    pub fn count(&self, found: &Findings) {
        self.dropped_leaf_bytes.fetch_add(found.dropped_leaf_bytes, Relaxed);
        self.dropped_inner_bytes.fetch_add(found.dropped_inner_bytes, Relaxed);
        self.pinned_bytes.fetch_add(found.pinned_bytes, Relaxed);
    }

    /// Sets the pace by how the last pass went, and by what the inner and the packed pages take.
    pub fn begin_pass(
        &self,
        (inner_bytes, packed_bytes): (usize, usize),
        capacity: usize,
        round: u32,
    ) {
        let [leaves, inner, pinned] =
            [&self.dropped_leaf_bytes, &self.dropped_inner_bytes, &self.pinned_bytes]
                .map(|sum| sum.swap(0, Relaxed));
        // A pass that spans several rounds has counted pins that are gone.
        let is_in_one_round = self.round.swap(round, Relaxed) == round;
        self.pinned_in_round.store(if is_in_one_round { pinned } else { 0 }, Relaxed);

        // Many packed pages give way at their own pace, and passes that only swap them drop nothing.
        let is_short = leaves < capacity / FEW_LEAVES_SHARE
            && inner_bytes > (capacity / FEW_INNER_SHARE).max(2 * packed_bytes);
        let old = self.doublings.load(Relaxed);
        let new = if is_short { MAX_DOUBLINGS.min(old + 1) } else { old.saturating_sub(1) };
        self.doublings.store(new, Relaxed);
        self.is_dropping_inner_pages.store(old > 0 && inner > leaves, Relaxed);
    }
}
