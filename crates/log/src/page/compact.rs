//! A page that is held without its free space, as a cache holds inner pages.
//!
//! A parent of 200 leaves may use 3 kB of its 8. Its *compact* form has the same header, slots and heap,
//! with a smaller gap between them. So it is searched and changed in place, by the code that serves any
//! page, and takes the same records: whether a cell fits is still judged by [`super::CAPACITY`].
//!
//! A change that overruns the gap first expands the page to its full size, and its holder then shrinks it
//! again. Only the cells' offsets differ from those in storage's copy, and no record names an offset.

use super::edit::slot_at;
use super::{DEAD, HEAP, PAGE_SIZE, Page, SLOTS};

/// A page is left with at least this gap, so that the next few cells need not move it.
const LEAST_GAP: usize = 64;
/// Sizes rise in so many steps from one power of two to the next. They are the allocator's own, so the
/// bytes that it would waste go to the gap.
const SIZES_PER_DOUBLING: usize = 4;

impl Page {
    #[inline]
    pub(super) fn is_compact(&self) -> bool {
        self.0.len() < PAGE_SIZE
    }

    /// Gives up the page's free and dead space. That costs nothing unless the page comes to a smaller size.
    /// The page must have passed [`Page::check`].
    #[inline]
    pub fn shrink(&mut self) {
        let least = SLOTS + self.used() + LEAST_GAP;
        let size = least.next_multiple_of((1 << least.ilog2()) / SIZES_PER_DOUBLING);
        if size < self.0.len()
            && self.check_header().is_ok()
            && (self.field(DEAD) == 0 || self.defragment().is_ok())
        {
            *self = self.resized(size);
        }
    }

    /// Brings the page back to its full size.
    #[inline]
    pub fn expand(&mut self) {
        if self.is_compact() {
            *self = self.resized(PAGE_SIZE);
        }
    }

    /// Copies a sound page into `size` bytes, which must hold its slots and heap.
    pub(super) fn resized(&self, size: usize) -> Self {
        let (slots_end, heap) = (slot_at(self.len()), self.field(HEAP));
        let mut bytes = Vec::with_capacity(size);
        bytes.extend_from_slice(&self.0[..slots_end]);
        let shift = size.wrapping_sub(self.0.len()) as u16;
        for slot in bytes[SLOTS..].as_chunks_mut().0 {
            *slot = u16::from_le_bytes(*slot).wrapping_add(shift).to_le_bytes();
        }
        bytes.resize(size - heap, 0);
        bytes.extend_from_slice(&self.0[self.0.len() - heap..]);
        Self(bytes.into())
    }
}
