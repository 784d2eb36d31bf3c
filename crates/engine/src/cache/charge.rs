//! What a frame is charged. A leaf takes a whole page, but an inner page only what its cells need.
//!
//! Random keys use all the leaves' parents alike, so none is cold enough to be packed, and each that is
//! missing costs a read. So an inner page is held *compact* ([`ledgerline_log::Page::shrink`]) from the moment
//! that it arrives, and is searched and changed in that form (`journal/compact-parents.md`).

use std::sync::atomic::Ordering::Relaxed;

use ledgerline_log::{PAGE_SIZE, PageId};

use super::evict::SWEEP_BUCKETS;
use super::usage::Class;
use super::{Cache, Frame};

/// What a frame adds to the cache's tally.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Charge {
    Leaf,
    Inner { bytes: usize },
}

impl Charge {
    pub fn bytes(self) -> usize {
        match self {
            Self::Leaf => PAGE_SIZE,
            Self::Inner { bytes } => bytes,
        }
    }
}

impl Frame {
    #[inline]
    pub(super) fn charge(&self) -> Charge {
        match self.usage.class {
            Class::Inner => Charge::Inner { bytes: self.page.as_bytes().len() },
            Class::Probation | Class::Proven | Class::Dense => Charge::Leaf,
        }
    }

    /// Makes an inner page compact. A page becomes a leaf only by being formatted, which makes it whole.
    #[inline]
    fn fit(&mut self) {
        if self.usage.class == Class::Inner {
            self.page.shrink();
        }
    }
}

impl Cache {
    /// Takes in a frame that is about to be put in its bucket, under that bucket's latch.
    pub(super) fn count_frame(&self, id: PageId, frame: &mut Frame) {
        frame.fit();
        self.charge(frame.charge());
        let (bucket_block, index) = self.bucket_block(id);
        bucket_block.framed[index / SWEEP_BUCKETS].fetch_or(1 << (index % SWEEP_BUCKETS), Relaxed);
    }

    /// Lets `change` apply records to a frame that is in the cache. They may change its size or its level.
    #[inline]
    pub(super) fn change_frame<R>(
        &self,
        frame: &mut Frame,
        change: impl FnOnce(&mut Frame) -> R,
    ) -> R {
        let before = frame.charge();
        let outcome = change(frame);
        frame.fit();
        if frame.charge() != before {
            self.charge(frame.charge());
            self.refund(before);
        }
        outcome
    }

    fn charge(&self, charge: Charge) {
        match charge {
            Charge::Leaf => self.tally.leaf_frames.fetch_add(1, Relaxed),
            Charge::Inner { bytes } => self.tally.inner_bytes.fetch_add(bytes, Relaxed),
        };
    }

    pub(super) fn refund(&self, charge: Charge) {
        match charge {
            Charge::Leaf => self.tally.leaf_frames.fetch_sub(1, Relaxed),
            Charge::Inner { bytes } => self.tally.inner_bytes.fetch_sub(bytes, Relaxed),
        };
    }
}
