//! Which leaves on probation are worth packing.
//!
//! When the data is a few times the cache, most leaves are wanted again before a packed copy would
//! be dropped, and all should be packed. When it is far larger, hardly any is. Packing them would then
//! cost more than their misses do, and would push out the leaves that are wanted again.
//!
//! So the cache keeps a score of how leaves on probation fare, and packs them only while enough come
//! back. It also remembers the ids of those that it drops, as the *ghost list* of 2Q and ARC does. One
//! that is missed while it is still remembered counts as having come back. While packing pays, that
//! proves it. Otherwise it must come back twice, since among so many leaves some do once by chance.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicIsize, AtomicU16, Ordering::Relaxed};

use ledgerline_log::PageId;

use crate::Padded;

/// Packing pays if one leaf comes back for this many that do not.
const LOSSES_PER_RETURN: isize = 3;
/// The score stays within the count of ghosts over this, so that it soon follows a new workload.
const SCORE_SHARE: usize = 16;
const NO_GHOST: u16 = 0;
/// A ghost's top bits count how often its page has come back, in this unit. The other bits are the page's tag.
const ONE_RETURN: u16 = 1 << 14;
const TAG_BITS: u16 = ONE_RETURN - 1;
/// A leaf is read in place of its next probe once it has come back so many times. A read costs as much as some
/// tens of probes, and in an index of a few dozen times the cache one leaf in five comes back by chance.
const RETURNS_TO_BE_READ: u16 = 3;

pub(super) struct Admission {
    /// A dropped page's tag, at the place that its id selects, until another page takes the place.
    /// Allocated when first needed, so that a cache in which all fits pays nothing.
    ghosts: OnceLock<Box<[AtomicU16]>>,
    /// The number of places for ghosts, which is a power of two.
    places: usize,
    /// A running score that is not negative while packing pays. Updates may be lost in a race,
    /// which only slows it.
    score: Padded<AtomicIsize>,
    is_volume_large: AtomicBool,
}

impl Admission {
    /// `places` should be about the number of packed pages that the cache could hold.
    pub fn new(places: usize) -> Self {
        Self {
            ghosts: OnceLock::new(),
            places,
            score: Padded::default(),
            is_volume_large: false.into(),
        }
    }

    pub fn packing_pays(&self) -> bool {
        self.score.load(Relaxed) >= 0
    }

    /// Notes that the volume is many times the cache. Until leaves have shown otherwise, few will come back.
    pub fn note_large_volume(&self) {
        if !self.is_volume_large() {
            self.is_volume_large.store(true, Relaxed);
        }
        if self.ghosts.get().is_none() {
            self.score.store(-1, Relaxed);
        }
    }

    #[inline]
    pub fn is_volume_large(&self) -> bool {
        self.is_volume_large.load(Relaxed)
    }

    /// Notes that a leaf on probation has been dropped without being packed.
    pub fn remember(&self, id: PageId) {
        self.set_returns(id, self.returns_of(id).unwrap_or(0));
        self.count_loss();
    }

    /// Notes a miss, and says whether it proves the page.
    pub fn recall(&self, id: PageId) -> bool {
        let Some(returns) = self.returns_of(id) else { return false };
        let is_proven = returns > 0 || self.packing_pays();
        if is_proven {
            self.ghosts()[self.ghost_of(id).0].store(NO_GHOST, Relaxed);
        } else {
            self.set_returns(id, 1);
        }
        // It was counted as lost when it was dropped.
        self.add_to_score(LOSSES_PER_RETURN + 1);
        is_proven
    }

    /// Whether the leaf has been wanted so often that it is better cached than probed.
    #[inline]
    pub fn would_prove(&self, id: PageId) -> bool {
        self.returns_of(id) == Some(RETURNS_TO_BE_READ)
    }

    /// Notes that a leaf is wanted but will not be read, as if it had been read and dropped.
    pub fn pass_over(&self, id: PageId) {
        let returns = self.returns_of(id);
        self.set_returns(id, returns.map_or(0, |returns| RETURNS_TO_BE_READ.min(returns + 1)));
        self.add_to_score(if returns.is_some() { LOSSES_PER_RETURN } else { -1 });
    }

    /// How often the leaf has come back, if it has a ghost.
    #[inline]
    fn returns_of(&self, id: PageId) -> Option<u16> {
        let (place, tag) = self.ghost_of(id);
        let ghost = self.ghosts.get()?[place].load(Relaxed);
        (ghost & TAG_BITS == tag).then_some(ghost / ONE_RETURN)
    }

    fn set_returns(&self, id: PageId, returns: u16) {
        let (place, tag) = self.ghost_of(id);
        self.ghosts()[place].store(returns * ONE_RETURN + tag, Relaxed);
    }

    fn ghosts(&self) -> &[AtomicU16] {
        self.ghosts.get_or_init(|| (0..self.places).map(|_| NO_GHOST.into()).collect())
    }

    /// Notes that a leaf that was packed while on probation has been wanted again.
    pub fn count_return(&self) {
        self.add_to_score(LOSSES_PER_RETURN);
    }

    /// Notes that a leaf has left the cache while still on probation.
    pub fn count_loss(&self) {
        self.add_to_score(-1);
    }

    fn add_to_score(&self, points: isize) {
        let bound = (self.places / SCORE_SHARE) as isize;
        let old = self.score.load(Relaxed);
        let new = (old + points).clamp(-bound, bound);
        // Every probe reads the score, which mostly rests at its bound.
        if new != old {
            self.score.store(new, Relaxed);
        }
    }

    fn ghost_of(&self, id: PageId) -> (usize, u16) {
        let lap = id.0 as usize / self.places;
        let place = id.0 as usize % self.places;
        (place, (lap % usize::from(TAG_BITS)) as u16 + 1)
    }
}
