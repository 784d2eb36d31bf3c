//! What the clock knows of a frame: how it has been used, and for how many passes it is kept.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use ledgerline_log::Page;

/// Passes for which a page is kept from storage, if it takes its full size, and in proportion more
/// if it takes less. About what a read from storage costs, in packings and unpackings.
pub(super) const STORAGE_PASSES: u8 = 48;
/// An inner page is kept for this many passes, unless the cache is short (`pace.rs`). Without it, every key
/// under it costs a second read, which cannot overlap the first.
const INNER_PASSES: u8 = u8::MAX;
/// A packed inner page is kept for this many passes, in place of [`STORAGE_PASSES`].
pub(super) const PACKED_INNER_PASSES: u8 = u8::MAX;
/// A leaf that has been used in [`HOT_USES`] passes or batches is kept for this many, and others for one.
const HOT_LEAF_PASSES: u8 = 3;
const HOT_USES: u8 = 2;
/// Set in [`Usage::uses`] while the page has come from storage, and the writer has not changed it since.
const FETCHED: u8 = 1 << 7;
/// Passes for which a page that has just arrived waits for its reader, who may be queued for a lock.
const UNREAD_PASSES: u8 = 8;
/// Passes for which a leaf waits for the applier. The bound frees the leaves of transactions that
/// roll back.
pub(super) const WRITTEN_PASSES: u8 = 24;

/// The values of [`Usage::hold`].
const NOT_HELD: u8 = 0;
const HELD_FOR_READER: u8 = 1;
const HELD_FOR_APPLIER: u8 = 2;

/// Decides what becomes of a frame when its credit runs out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Class {
    /// A leaf that is not known to be wanted more than once. It may be dropped without being packed.
    Probation,
    /// A leaf that has been wanted again. It is packed before it is dropped.
    Proven,
    /// A proven leaf that packing would not shrink enough. It keeps its frame for longer instead.
    Dense,
    Inner,
}

pub(super) struct Usage {
    pub class: Class,
    /// How many more passes of the clock the frame survives.
    credit: AtomicU8,
    /// Who is known to want the frame soon. While someone does, the credit is that of the hold.
    hold: AtomicU8,
    /// The passes that found the frame used, and the batches that changed it. A transaction looks at
    /// its leaf several times in quick succession, so the looks themselves are not counted.
    /// They are counted up to [`HOT_USES`], and share their byte with [`FETCHED`], as a bucket is full.
    uses: u8,
}

impl Usage {
    /// Starts the record of a page's use. `leaf_class` applies unless the page is an inner one.
    pub fn new(page: &Page, leaf_class: Class) -> Self {
        let class = if page.level() > 0 { Class::Inner } else { leaf_class };
        let mut usage = Self { class, credit: 0.into(), hold: NOT_HELD.into(), uses: 0 };
        *usage.credit.get_mut() = usage.full_credit();
        usage
    }

    #[inline]
    fn full_credit(&self) -> u8 {
        match self.class {
            Class::Inner => INNER_PASSES,
            Class::Dense => STORAGE_PASSES,
            Class::Probation | Class::Proven if self.uses() >= HOT_USES => HOT_LEAF_PASSES,
            Class::Probation | Class::Proven => 1,
        }
    }

    /// Writes nothing unless it must, since all cores share a hot page's bucket.
    #[inline]
    pub fn touch(&self) {
        let credit = self.full_credit();
        if self.hold.load(Relaxed) == HELD_FOR_READER {
            self.hold.store(NOT_HELD, Relaxed);
            self.credit.store(credit, Relaxed);
        } else if self.credit.load(Relaxed) < credit {
            self.credit.store(credit, Relaxed);
        }
    }

    /// Ends the hold of a page that has come from storage, and leaves it no credit.
    #[inline]
    pub fn release(&self) {
        if self.hold.load(Relaxed) == HELD_FOR_READER {
            self.hold.store(NOT_HELD, Relaxed);
            self.credit.store(0, Relaxed);
        }
    }

    /// Holds a page that has come from storage. The hold ends with the first touch.
    pub fn hold_for_reader(&mut self) {
        (*self.hold.get_mut(), *self.credit.get_mut()) = (HELD_FOR_READER, UNREAD_PASSES);
    }

    /// Holds a leaf that a transaction has written to. The hold ends when a batch changes it.
    #[inline]
    pub fn hold_for_applier(&self) {
        if self.hold.load(Relaxed) != HELD_FOR_APPLIER {
            self.hold.store(HELD_FOR_APPLIER, Relaxed);
        }
        if self.credit.load(Relaxed) < WRITTEN_PASSES {
            self.credit.store(WRITTEN_PASSES, Relaxed);
        }
    }

    /// Notes that the writer has applied a batch to the page. A leaf for which that is its first
    /// use has most likely done what it was fetched for.
    #[inline]
    pub fn note_write(&mut self) {
        let is_spent = self.uses() == 0 && matches!(self.class, Class::Probation | Class::Proven);
        self.count_use();
        self.uses &= !FETCHED;
        *self.hold.get_mut() = NOT_HELD;
        *self.credit.get_mut() = if is_spent { 0 } else { self.full_credit() };
    }

    /// Notes the page's level, since a record may have made the page an inner one, or a leaf again.
    #[inline]
    pub fn note_level(&mut self, page: &Page) {
        if (page.level() > 0) != (self.class == Class::Inner) {
            *self = Self::new(page, Class::Probation);
        }
    }

    /// Keeps a page in a replica's cache because the writer changes it often, though nobody reads
    /// it here.
    pub fn keep_warm(&mut self) {
        self.prove();
        if self.class != Class::Proven {
            self.touch();
        }
    }

    fn prove(&mut self) {
        if self.class == Class::Probation {
            self.class = Class::Proven;
        }
    }

    pub fn mark_dense(&mut self) {
        (self.class, *self.hold.get_mut()) = (Class::Dense, NOT_HELD);
        self.touch();
    }

    pub fn is_held(&self) -> bool {
        self.hold.load(Relaxed) != NOT_HELD
    }

    pub fn is_held_for_applier(&self) -> bool {
        self.hold.load(Relaxed) == HELD_FOR_APPLIER
    }

    /// Takes `toll` from the credit. False if there was none left.
    pub fn survive_pass(&mut self, toll: u8) -> bool {
        let credit = self.credit.get_mut();
        if *credit == 0 {
            return false;
        }
        *credit = credit.saturating_sub(toll);
        if !self.is_held() {
            self.count_use();
        }
        true
    }

    pub fn note_fetch(&mut self) {
        self.uses |= FETCHED;
    }

    #[inline]
    pub fn was_fetched(&self) -> bool {
        self.uses & FETCHED != 0
    }

    #[inline]
    fn uses(&self) -> u8 {
        self.uses & !FETCHED
    }

    #[inline]
    fn count_use(&mut self) {
        self.uses += u8::from(self.uses() < HOT_USES);
        if self.uses() >= HOT_USES {
            self.prove();
        }
    }
}
