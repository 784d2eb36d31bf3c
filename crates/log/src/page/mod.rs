//! The page format, and the one `apply` that writer, replicas and storage nodes all use.
//!
//! ```text
//! | lsn 8 | tree 8 | cells 2 | heap 2 | dead 2 | level 1 | format 1 | slots → … zeros … ← heap |
//! ```
//!
//! A slot is the offset of a cell in the heap; slots are in key order. A cell is two lengths, a key
//! and a value. Every byte that is not in use is zero, so that images compress.
//!
//! In memory a page may be held without its free space (`compact.rs`). Its heap then ends sooner.

mod change;
mod compact;
mod edit;
mod keys;
mod packed;
mod search;
#[cfg(test)]
mod tests;

use std::cmp::Ordering;
use std::ops::Range;

pub use change::{
    Change, formatted_leaf_tree, frees_page, sample_change, starts_afresh, visit_added_keys,
};
pub use keys::KeyHash;
pub use search::{Bounds, Search};

use crate::prefetch::PrefetchBatch;
use crate::{Lsn, Malformed, prefetch};

pub const PAGE_SIZE: usize = 8192;
/// Room for cells and their slots.
pub const CAPACITY: usize = PAGE_SIZE - SLOTS;

const TREE: usize = 8;
const CELLS: usize = 16;
const HEAP: usize = 18;
const DEAD: usize = 20;
const LEVEL: usize = 22;
const FORMAT: usize = 23;
const SLOTS: usize = 24;
const SLOT_BYTES: usize = 2;
/// How far the slots of a page of short rows reach.
const USUAL_SLOT_BYTES: usize = 640;
const CURRENT_FORMAT: u8 = 1;

const BAD_PAGE: Malformed = Malformed("page");

#[derive(Clone, PartialEq, Eq)]
pub struct Page(Box<[u8]>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cell<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
    /// Whether the real value is in other pages, so that `value` only says where it is.
    pub external: bool,
}

impl<'a> Cell<'a> {
    pub fn new(key: &'a [u8], value: &'a [u8]) -> Self {
        Self { key, value, external: false }
    }

    /// How much of [`CAPACITY`] the cell takes.
    #[inline]
    pub fn size(&self) -> usize {
        SLOT_BYTES + heap_bytes(self.key.len(), self.value.len())
    }
}

#[inline]
fn heap_bytes(key: usize, value: usize) -> usize {
    2 + usize::from(key >= 0x80) + usize::from(value >= 0x40) + key + value
}

/// Where a cell lies in its page. The ranges are in bounds.
struct CellBounds {
    start: usize,
    key: Range<usize>,
    value: Range<usize>,
    external: bool,
}

impl Page {
    /// A page that was never written.
    pub fn zeroed() -> Self {
        Self(vec![0; PAGE_SIZE].into())
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Malformed> {
        if bytes.len() == PAGE_SIZE { Ok(Self(bytes.into())) } else { Err(BAD_PAGE) }
    }

    /// The bytes that the page is held in. A compact page has too few for [`Page::from_bytes`].
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// The last batch that changed this page.
    #[inline]
    pub fn lsn(&self) -> Lsn {
        Lsn(u64::from_le_bytes(*self.0.first_chunk().expect("a page holds its LSN")))
    }

    /// The tree that the page was last formatted for.
    #[inline]
    pub fn tree(&self) -> u64 {
        u64::from_le_bytes(*self.0[TREE..].first_chunk().expect("a page holds its tree"))
    }

    /// Returns the page's level in its tree, which is zero for a leaf.
    #[inline]
    pub fn level(&self) -> u8 {
        self.0[LEVEL]
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.field(CELLS)
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The sum of the cells' sizes.
    #[inline]
    pub fn used(&self) -> usize {
        (self.len() * SLOT_BYTES + self.field(HEAP)).saturating_sub(self.field(DEAD))
    }

    /// The cell in `slot`, which must exist in a page that passed [`Page::check`].
    #[inline]
    pub fn cell(&self, slot: usize) -> Cell<'_> {
        let CellBounds { key, value, external, .. } =
            self.place(slot).expect("a checked page's slot");
        Cell { key: &self.0[key], value: &self.0[value], external }
    }

    /// Counts the bytes added to the heap since this cell was, which tells ascending inserts from
    /// random ones.
    pub fn age(&self, slot: usize) -> usize {
        (self.offset(slot) + self.field(HEAP)).saturating_sub(self.0.len())
    }

    /// Searches the slots from `first` on, answering as [`slice::binary_search`] does.
    pub fn search(&self, first: usize, key: &[u8]) -> Result<usize, usize> {
        let mut search = Search::new(self, first, key);
        loop {
            search.prefetch(self);
            if let Some(place) = search.narrow(self, key) {
                return place;
            }
        }
    }

    /// Prefetches the header and the slots that most pages have.
    #[inline]
    pub fn prefetch_search(&self) {
        prefetch::start_of(&self.0[..], USUAL_SLOT_BYTES / 64);
    }

    /// Where a change to the cell in `slot`, or else a new cell, would be in the heap.
    #[inline]
    pub fn heap_offset(&self, slot: Option<usize>) -> usize {
        slot.map_or(self.0.len().saturating_sub(self.field(HEAP) + 32), |slot| self.offset(slot))
    }

    /// Notes for prefetching what a change at `slot` and near `offset` will touch.
    #[inline]
    pub fn prefetch_change(
        &self,
        slot: usize,
        offset: usize,
        inserts: bool,
        prefetches: &mut PrefetchBatch,
    ) {
        self.visit_slots(slot, inserts, |byte| prefetches.add(byte));
        self.visit_cell(offset, |byte| prefetches.add(byte));
    }

    /// Notes for prefetching the cells on both sides of a new one in `slot`. This reads the slots, so
    /// it is best called some time after [`Page::prefetch_change`].
    #[inline]
    pub fn prefetch_neighbours(&self, slot: usize, prefetches: &mut PrefetchBatch) {
        for slot in slot.saturating_sub(1)..self.len().min(slot + 1) {
            prefetches.add(self.byte(self.offset(slot)));
        }
    }

    /// Notes for prefetching the header, the slots from `slot` to the next, and ranges of the heap.
    #[inline]
    pub fn prefetch_ranges(
        &self,
        slot: usize,
        ranges: impl IntoIterator<Item = Range<usize>>,
        prefetches: &mut PrefetchBatch,
    ) {
        let slots = SLOTS + slot * SLOT_BYTES..SLOTS + (slot + 2) * SLOT_BYTES;
        for range in [0..SLOTS, slots].into_iter().chain(ranges) {
            let lines = range.start / 64..range.end.min(self.0.len()).div_ceil(64);
            lines.for_each(|line| prefetches.add(self.byte(line * 64)));
        }
    }

    /// The header and the slots that a change at `slot` touches, a byte for each cache line.
    #[inline]
    fn visit_slots(&self, slot: usize, inserts: bool, mut visit: impl FnMut(&u8)) {
        let slot = SLOTS + slot * SLOT_BYTES;
        let last = if inserts { slot.max(USUAL_SLOT_BYTES) } else { slot };
        visit(self.byte(0));
        (slot / 64..last / 64 + 1).for_each(|line| visit(self.byte(line * 64)));
    }

    #[inline]
    fn visit_cell(&self, offset: usize, mut visit: impl FnMut(&u8)) {
        visit(self.byte(offset));
        visit(self.byte(offset + 31));
    }

    /// Verifies that the header adds up and that every slot holds a cell.
    pub fn check(&self) -> Result<(), Malformed> {
        self.check_header()?;
        let heap_start = self.0.len() - self.field(HEAP);
        let mut live = 0;
        let slots = self.0[SLOTS..].as_chunks().0[..self.len()].iter();
        for (slot, start) in slots.map(|&it| usize::from(u16::from_le_bytes(it))).enumerate() {
            let end = match self.0.get(start..) {
                Some(&[key, tagged, ..]) if (key | tagged) < 0x80 => {
                    start + 2 + usize::from(key) + usize::from(tagged >> 1)
                }
                _ => self.place(slot).ok_or(BAD_PAGE)?.value.end,
            };
            if start < heap_start || end > self.0.len() {
                return Err(BAD_PAGE);
            }
            live += end - start;
        }
        if live + self.field(DEAD) == self.field(HEAP) { Ok(()) } else { Err(BAD_PAGE) }
    }

    #[inline]
    fn check_header(&self) -> Result<(), Malformed> {
        let sound = self.0[FORMAT] <= CURRENT_FORMAT
            && self.len() * SLOT_BYTES + self.field(HEAP) <= self.0.len() - SLOTS
            && self.field(DEAD) <= self.field(HEAP);
        if sound { Ok(()) } else { Err(BAD_PAGE) }
    }

    /// Returns the key in `slot`. This is cheaper than `cell`, for the usual lengths.
    #[inline(always)]
    fn key(&self, slot: usize) -> &[u8] {
        match self.0.get(self.offset(slot)..) {
            Some(&[key @ ..0x80, ..0x80, ref rest @ ..]) => &rest[..key.into()],
            _ => self.cell(slot).key,
        }
    }

    #[inline(always)]
    fn offset(&self, slot: usize) -> usize {
        self.field(SLOTS + slot * SLOT_BYTES)
    }

    #[inline(always)]
    fn byte(&self, at: usize) -> &u8 {
        self.0.get(at).unwrap_or(&0)
    }

    #[inline]
    fn field(&self, at: usize) -> usize {
        usize::from(u16::from_le_bytes(self.0[at..at + 2].try_into().expect("two bytes")))
    }

    #[inline(always)]
    fn place(&self, slot: usize) -> Option<CellBounds> {
        if slot >= self.len().min((self.0.len() - SLOTS) / SLOT_BYTES) {
            return None;
        }
        let start = self.offset(slot);
        let mut at = start;
        let mut length = || {
            let low = usize::from(*self.0.get(at)?);
            at += 1;
            if low < 0x80 {
                return Some(low);
            }
            at += 1;
            Some(low & 0x7f | usize::from(*self.0.get(at - 1)?) << 7)
        };
        let (key, tagged) = (length()?, length()?);
        let (key, value) = (at..at + key, at + key..at + key + (tagged >> 1));
        (value.end <= self.0.len()).then_some(CellBounds {
            start,
            key,
            value,
            external: tagged & 1 == 1,
        })
    }
}

/// The order of byte strings. For short keys whole words beat a call of `memcmp`.
#[inline(always)]
pub fn compare_keys(mut left: &[u8], mut right: &[u8]) -> Ordering {
    if left.len() > 32 {
        return left.cmp(right);
    }
    while let (Some((a, left_rest)), Some((b, right_rest))) =
        (left.split_first_chunk(), right.split_first_chunk())
    {
        if a != b {
            return u64::from_be_bytes(*a).cmp(&u64::from_be_bytes(*b));
        }
        left = left_rest;
        right = right_rest;
    }
    left.iter().cmp(right)
}
