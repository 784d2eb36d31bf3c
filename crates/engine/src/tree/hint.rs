//! What a transaction learned about a key's leaf, which it hands on to the applier with its write.

use ledgerline_log::prefetch::PrefetchBatch;
use ledgerline_log::{Lsn, PAGE_SIZE, Page, PageId};

use super::summary::Summary;

const OFFSET_UNIT: usize = PAGE_SIZE / 256;
/// How far past its rough offset a parent's cell usually reaches, and how far its key does.
const SUMMARY_REACH: usize = OFFSET_UNIT + 80;
const KEY_REACH: usize = OFFSET_UNIT + 16;

/// Where a key was or would have been, when a transaction looked. It saves the applier a search if
/// the leaf is unchanged, and often a descent if not.
#[derive(Clone, Copy, Default)]
pub(crate) struct Hint {
    /// The leaf's LSN when it was searched, or for a blind hint its [`ParentHint`].
    lsn_or_parent: [u8; 8],
    /// The leaf's page id, or zero if there is no hint.
    leaf: u32,
    /// The key's slot, or for a blind hint the leaf's room.
    slot_or_room: u16,
    /// Roughly where in the page the change will fall, or for a blind hint the leaf's cells.
    offset_or_cells: u8,
    flags: u8,
}

/// Where the summary of a leaf was, when a transaction consulted it. The applier checks it against
/// the page, and it then saves a descent and a search.
#[derive(Clone, Copy)]
pub(super) struct ParentHint {
    pub id: PageId,
    pub slot: usize,
    /// Roughly where in the page the leaf's cell is, and the next one, whose key ends the leaf's.
    offsets: [u8; 2],
}

impl ParentHint {
    /// Notes the parts of the parent that a blind write will touch.
    #[inline]
    pub fn prefetch(self, parent: &Page, prefetches: &mut PrefetchBatch) {
        let [own, next] = self.offsets.map(|offset| usize::from(offset) * OFFSET_UNIT);
        parent.prefetch_ranges(
            self.slot,
            [own..own + SUMMARY_REACH, next..next + KEY_REACH],
            prefetches,
        );
    }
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
            lsn_or_parent: page.lsn().0.to_le_bytes(),
            leaf: id.0 as u32,
            slot_or_room: slot as u16,
            offset_or_cells: (page.heap_offset(place.ok()) / OFFSET_UNIT) as u8,
            flags: if place.is_ok() { PRESENT } else { 0 },
        }
    }

    /// Makes the hint for a leaf whose `summary` is in `slot` of the page `parent`.
    #[inline]
    pub(super) fn blind(
        leaf: PageId,
        summary: &Summary<'_>,
        (id, parent, slot): (PageId, &Page, usize),
    ) -> Self {
        let offset = |slot| (parent.heap_offset(Some(slot)) / OFFSET_UNIT) as u64;
        let offsets = offset(slot) | offset((slot + 1).min(parent.len() - 1)) << 8;
        Self {
            lsn_or_parent: (id.0 | (slot as u64) << 32 | offsets << 48).to_le_bytes(),
            leaf: leaf.0 as u32,
            slot_or_room: summary.room,
            offset_or_cells: summary.cells,
            flags: BLIND,
        }
    }

    /// Returns the leaf's LSN when it was searched. It is zero if the leaf was not searched, which
    /// no later LSN equals.
    #[inline]
    pub(super) fn lsn(self) -> Lsn {
        if self.is_blind() { Lsn::ZERO } else { Lsn(u64::from_le_bytes(self.lsn_or_parent)) }
    }

    /// For a blind hint, where the leaf's summary was.
    #[inline]
    pub(super) fn parent(self) -> Option<ParentHint> {
        let [id @ .., slot_low, slot_high, own, next] = self.lsn_or_parent;
        self.is_blind().then(|| ParentHint {
            id: PageId(u32::from_le_bytes(id).into()),
            slot: u16::from_le_bytes([slot_low, slot_high]).into(),
            offsets: [own, next],
        })
    }

    /// For a blind hint, the page that the applier will need in place of the leaf.
    pub fn parent_id(self) -> Option<PageId> {
        self.parent().map(|parent| parent.id)
    }

    #[inline]
    pub fn unchecked(self) -> Self {
        Self { flags: self.flags | UNCHECKED, ..self }
    }

    #[inline]
    pub fn is_checked(self) -> bool {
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

    /// Returns what the search of the leaf gave: the key's slot, or the slot where it would go.
    #[inline]
    pub(super) fn place(self) -> Result<usize, usize> {
        let slot = self.slot_or_room.into();
        if self.flags & PRESENT != 0 { Ok(slot) } else { Err(slot) }
    }

    /// Notes the parts of the leaf that the change will touch.
    #[inline]
    pub fn prefetch_change(self, page: &Page, prefetches: &mut PrefetchBatch) {
        if !self.is_blind() {
            let offset = usize::from(self.offset_or_cells) * OFFSET_UNIT + OFFSET_UNIT / 2;
            page.prefetch_change(
                self.slot_or_room.into(),
                offset,
                self.place().is_err(),
                prefetches,
            );
        }
    }
}
