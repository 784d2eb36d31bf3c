//! What a transaction learned about a key's leaf, which it hands on to the applier with its write.

use ledgerline_log::{Lsn, PAGE_SIZE, Page, PageId};

use super::summary::Summary;

const OFFSET_UNIT: usize = PAGE_SIZE / 256;

/// Where a key was or would have been, when a transaction looked. It saves the applier a search if
/// the leaf is unchanged, and often a descent if not.
#[derive(Clone, Copy, Default)]
pub(crate) struct Hint {
    /// The leaf's, when it was searched. Zero if it was not, which no later LSN equals.
    pub(super) lsn: Lsn,
    /// Zero if there is no hint.
    leaf: u32,
    /// The key's slot, or for a blind hint the leaf's room.
    slot_or_room: u16,
    /// Roughly where in the page the change will fall, or for a blind hint the leaf's cells.
    offset_or_cells: u8,
    flags: u8,
}

/// The leaf has the key.
const PRESENT: u8 = 1;
/// The leaf was not read: the rest is from its summary.
const BLIND: u8 = 2;
/// The writer did not ask whether the key was there.
const UNCHECKED: u8 = 4;

impl Hint {
    #[inline]
    pub(super) fn new(id: PageId, page: &Page, place: Result<usize, usize>) -> Self {
        let (Ok(slot) | Err(slot)) = place;
        Self {
            lsn: page.lsn(),
            leaf: id.0 as u32,
            slot_or_room: slot as u16,
            offset_or_cells: (page.heap_offset(place.ok()) / OFFSET_UNIT) as u8,
            flags: if place.is_ok() { PRESENT } else { 0 },
        }
    }

    #[inline]
    pub(super) fn blind(id: PageId, summary: &Summary<'_>) -> Self {
        let (slot_or_room, offset_or_cells) = (summary.room, summary.cells);
        Self { lsn: Lsn::ZERO, leaf: id.0 as u32, slot_or_room, offset_or_cells, flags: BLIND }
    }

    #[inline]
    pub fn unchecked(self) -> Self {
        Self { flags: self.flags | UNCHECKED, ..self }
    }

    #[inline]
    pub(super) fn is_checked(self) -> bool {
        self.flags & UNCHECKED == 0
    }

    #[inline]
    pub fn is_blind(self) -> bool {
        self.flags & BLIND != 0
    }

    #[inline]
    pub fn leaf(self) -> Option<PageId> {
        (self.leaf != 0).then_some(PageId(self.leaf.into()))
    }

    /// The leaf, if the transaction read it.
    #[inline]
    pub fn searched_leaf(self) -> Option<PageId> {
        self.leaf().filter(|_| !self.is_blind())
    }

    /// For a blind hint, whether the summary allowed for so many more bytes and so many fewer cells.
    #[inline]
    pub fn allows(self, bytes: usize, removals: usize) -> bool {
        bytes <= self.slot_or_room.into() && removals < self.offset_or_cells.into()
    }

    /// What the search of the leaf gave.
    #[inline]
    pub(super) fn place(self) -> Result<usize, usize> {
        let slot = self.slot_or_room.into();
        if self.flags & PRESENT != 0 { Ok(slot) } else { Err(slot) }
    }

    /// Prefetches the parts of the leaf that the change will touch.
    #[inline]
    pub fn expect_change(self, page: &Page) {
        if !self.is_blind() {
            let offset = usize::from(self.offset_or_cells) * OFFSET_UNIT + OFFSET_UNIT / 2;
            page.expect_change(self.slot_or_room.into(), offset, self.place().is_err());
        }
    }
}
