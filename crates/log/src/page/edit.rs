//! Changes to a page's cells. Each is a pure function of the page's bytes, and fails on a page or
//! an argument that makes no sense.

use std::ops::Range;

use super::{
    BAD_PAGE, CAPACITY, CELLS, CURRENT_FORMAT, CellBounds, DEAD, FORMAT, HEAP, LEVEL, PAGE_SIZE,
    Page, SLOT_BYTES, SLOTS, TREE, heap_bytes,
};
use crate::Malformed;

pub(super) const MISFIT: Malformed = Malformed("record for this page");

impl Page {
    pub(super) fn format(&mut self, tree: u64, level: u8) {
        if self.is_compact() {
            *self = Self::zeroed();
        } else {
            self.0.fill(0);
        }
        self.0[TREE..CELLS].copy_from_slice(&tree.to_le_bytes());
        self.0[LEVEL] = level;
        self.0[FORMAT] = CURRENT_FORMAT;
    }

    /// Adds a cell with the given lengths, for the caller to fill.
    pub(super) fn open_cell(
        &mut self,
        slot: usize,
        key: usize,
        value: usize,
        external: bool,
    ) -> Result<CellBounds, Malformed> {
        let count = self.len();
        let bytes = heap_bytes(key, value);
        if slot > count || self.used() + SLOT_BYTES + bytes > CAPACITY {
            return Err(MISFIT);
        }
        if SLOT_BYTES + bytes > self.gap() {
            self.expand();
            if SLOT_BYTES + bytes > self.gap() {
                self.defragment()?;
            }
        }
        let heap = self.field(HEAP) + bytes;
        let start = self.0.len() - heap;
        self.0.copy_within(slot_bytes(slot..count), slot_at(slot + 1));
        self.set_field(slot_at(slot), start);
        self.set_field(CELLS, count + 1);
        self.set_field(HEAP, heap);

        let mut at = start;
        for length in [key, value << 1 | usize::from(external)] {
            if length < 0x80 {
                self.0[at] = length as u8;
                at += 1;
            } else {
                self.0[at] = length as u8 | 0x80;
                self.0[at + 1] = (length >> 7) as u8;
                at += 2;
            }
        }
        Ok(CellBounds { start, key: at..at + key, value: at + key..at + key + value, external })
    }

    pub(super) fn remove(&mut self, slots: Range<usize>) -> Result<(), Malformed> {
        let count = self.len();
        if slots.end > count {
            return Err(MISFIT);
        }
        let mut dead = self.field(DEAD);
        for slot in slots.clone() {
            let place = self.heap_place(slot)?;
            self.0[place.start..place.value.end].fill(0);
            dead += place.value.end - place.start;
        }
        if dead > self.field(HEAP) {
            return Err(BAD_PAGE);
        }
        self.0.copy_within(slot_bytes(slots.end..count), slot_at(slots.start));
        self.0[slot_bytes(count - slots.len()..count)].fill(0);
        self.set_field(CELLS, count - slots.len());
        self.set_field(DEAD, dead);
        Ok(())
    }

    /// Replaces `old`, a range within the slot's value, by `new`.
    pub(super) fn splice(
        &mut self,
        slot: usize,
        old: Range<usize>,
        new: &[u8],
    ) -> Result<(), Malformed> {
        let place = self.heap_place(slot)?;
        if old.end > place.value.len() {
            return Err(MISFIT);
        }
        let old = place.value.start + old.start..place.value.start + old.end;
        if old.len() == new.len() {
            self.0[old].copy_from_slice(new);
            return Ok(());
        }
        let before = place.key.start..old.start;
        let after = old.end..place.value.end;
        let content = [&self.0[before], new, &self.0[after]].concat();
        self.remove(slot..slot + 1)?;
        let key = place.key.len();
        let moved = self.open_cell(slot, key, content.len() - key, place.external)?;
        self.0[moved.key.start..moved.value.end].copy_from_slice(&content);
        Ok(())
    }

    /// A cell that can be changed without harm to the header or the slots.
    pub(super) fn heap_place(&self, slot: usize) -> Result<CellBounds, Malformed> {
        self.place(slot)
            .filter(|place| place.start + self.field(HEAP) >= self.0.len())
            .ok_or(MISFIT)
    }

    /// The free bytes between the slots and the heap.
    #[inline]
    pub(super) fn gap(&self) -> usize {
        self.0.len() - slot_at(self.len()) - self.field(HEAP)
    }

    /// Squeezes out dead space. Cells keep their order in the heap, and so their ages.
    pub(super) fn defragment(&mut self) -> Result<(), Malformed> {
        // No two cells start within two bytes, so halves of offsets sort them without comparing.
        const HALVES: usize = PAGE_SIZE / 2;
        let mut starts = [0_u64; HALVES / 64];
        let mut cells = [(0_u16, 0_u16); HALVES];
        self.check_header()?;
        for slot in 0..self.len() {
            let place = self.heap_place(slot)?;
            let half = place.start / 2;
            let bit = 1 << (place.start / 2 % 64);
            if starts[half / 64] & bit != 0 {
                return Err(BAD_PAGE);
            }
            starts[half / 64] |= bit;
            cells[half] = (slot as u16, place.value.end as u16);
        }
        // Neighbours move together: `run` has yet to be moved to `top`.
        let size = self.0.len();
        let (mut run, mut top) = (size..size, size);
        for (word, mut bits) in starts.into_iter().enumerate().rev() {
            while let Some(bit) = bits.checked_ilog2() {
                bits ^= 1 << bit;
                let (slot, end) = cells[word * 64 + bit as usize];
                let slot = slot_at(slot.into());
                let end = usize::from(end);
                if end > run.start {
                    return Err(BAD_PAGE);
                }
                if end < run.start {
                    self.0.copy_within(run, top);
                    run = end..end;
                }
                run.start = self.field(slot);
                top -= end - run.start;
                self.set_field(slot, top);
            }
        }
        self.0.copy_within(run, top);
        if size - top + self.field(DEAD) != self.field(HEAP) {
            return Err(BAD_PAGE);
        }
        let slots_end = slot_at(self.len());
        self.0[slots_end..top].fill(0);
        self.set_field(HEAP, size - top);
        self.set_field(DEAD, 0);
        Ok(())
    }

    pub(super) fn set_field(&mut self, at: usize, value: usize) {
        self.0[at..at + 2].copy_from_slice(&(value as u16).to_le_bytes());
    }
}

pub(super) fn slot_at(slot: usize) -> usize {
    SLOTS + slot * SLOT_BYTES
}

fn slot_bytes(slots: Range<usize>) -> Range<usize> {
    slot_at(slots.start)..slot_at(slots.end)
}
