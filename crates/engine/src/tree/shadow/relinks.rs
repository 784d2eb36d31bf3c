//! When each tree last had shadow leaves linked into it.
//!
//! The batch that links them has no record for any leaf, old or new, or every other commit would wait
//! for hundreds of thousands of those. So a leaf cannot itself show that it has been replaced, nor
//! since when it is in its tree. That batch's LSN is kept here, and stands in for both:
//!
//! - A row that is read from the tree may be as new as that batch, whatever its leaf's LSN.
//! - A leaf that was found before that batch may no longer be in the tree.
//!
//! Only the writer that linked them needs to know. A replica and a later writer start from durable
//! pages, and neither has a hint, or a snapshot from which to write, that is older than its term.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use ledgerline_log::Lsn;

use crate::TreeId;

/// Trees that share a slot are only taken to have changed when they have not.
const SLOTS: usize = 4096;

pub(crate) struct Relinks(Box<[Slot]>);

#[derive(Default)]
struct Slot {
    last_batch: AtomicU64,
    /// Counts the commits that have begun to log shadow parents, and have not been linked.
    unlinked: AtomicU32,
}

impl Default for Relinks {
    fn default() -> Self {
        Self((0..SLOTS).map(|_| Slot::default()).collect())
    }
}

impl Relinks {
    /// A transaction calls this before it logs shadow parents for `tree`.
    pub fn begin(&self, tree: TreeId) {
        self.slot(tree).unlinked.fetch_add(1, Relaxed);
    }

    /// The applier calls this before it publishes the `batch` that links them.
    pub fn note(&self, tree: TreeId, batch: Lsn) {
        self.slot(tree).last_batch.store(batch.0, Relaxed);
        self.slot(tree).unlinked.fetch_sub(1, Relaxed);
    }

    /// No later batch of this term, among those published, has linked shadow leaves into `tree`.
    #[inline]
    pub fn last(&self, tree: TreeId) -> Lsn {
        Lsn(self.slot(tree).last_batch.load(Relaxed))
    }

    /// Whether a page may look like a parent of the tree's leaves, and not be in it. A commit that
    /// fails at the last moment leaves such pages, and an old hint may name one of them.
    #[inline]
    pub fn may_have_strays(&self, tree: TreeId) -> bool {
        self.slot(tree).unlinked.load(Relaxed) > 0
    }

    /// The trees' serial numbers are consecutive, so the few of one application seldom share a slot.
    #[inline]
    fn slot(&self, tree: TreeId) -> &Slot {
        &self.0[tree.serial() as usize % SLOTS]
    }
}
