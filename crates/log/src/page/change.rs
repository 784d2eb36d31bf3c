//! What is inside a record. Most operations address cells by slot, so that applying one compares no
//! keys. The last two name a key instead, and are for a writer that has not read the page.
//!
//! Each starts with the varint `slot << 3 | kind`:
//!
//! | Kind | Then |
//! |---|---|
//! | format | tree (the level takes the slot's place) |
//! | insert one | key length, value length and flag, key, value |
//! | insert many | a count, one cell as above, and the others as differences from the one before |
//! | remove | a count |
//! | overwrite | an offset in the value, and as many new bytes as old |
//! | splice | an offset, the number of old bytes, and the new bytes |
//! | put | a cell as for "insert one", which replaces any that has its key (the slot is zero) |
//! | delete | a key, which need not be there (the slot is zero) |

use std::cmp::Ordering;
use std::ops::Range;

use super::edit::{MISFIT, slot_at};
use super::{CELLS, Cell, CellBounds, HEAP, PAGE_SIZE, Page, SLOT_BYTES, compare_keys};
use crate::prefetch::PrefetchBatch;
use crate::{Lsn, Malformed, prefetch, varint};

const FORMAT: usize = 0;
const INSERT_ONE: usize = 1;
const INSERT_MANY: usize = 2;
const REMOVE: usize = 3;
const OVERWRITE: usize = 4;
const SPLICE: usize = 5;
const PUT: usize = 6;
const DELETE: usize = 7;
const KIND_BITS: u32 = 3;
/// Between two changed stretches of a value, more equal bytes than this pay for a second operation.
const MOST_REPEATED_BYTES: usize = 8;

/// Appends operations to a record's change. Slots count as the earlier operations left them.
pub struct Change<'a>(pub &'a mut Vec<u8>);

impl Change<'_> {
    /// Empties the page, whatever it held.
    pub fn format(&mut self, tree: u64, level: u8) {
        self.start(FORMAT, level.into());
        varint::put(self.0, tree);
    }

    pub fn insert<'c>(&mut self, slot: usize, mut cells: impl ExactSizeIterator<Item = Cell<'c>>) {
        let count = cells.len();
        let Some(mut previous) = cells.next() else { return };
        if count == 1 {
            self.start(INSERT_ONE, slot);
        } else {
            self.start(INSERT_MANY, slot);
            self.number(count);
        }
        self.cell(previous);
        for cell in cells {
            let key = common_prefix(previous.key, cell.key);
            let value = common_prefix(previous.value, cell.value);
            self.number(key);
            self.number(value);
            self.cell(Cell { key: &cell.key[key..], value: &cell.value[value..], ..cell });
            previous = cell;
        }
    }

    /// Removes the cells in `slots`. Even an empty range is logged: it marks a page whose split
    /// moved only new cells.
    pub fn remove(&mut self, slots: Range<usize>) {
        self.start(REMOVE, slots.start);
        self.number(slots.len());
    }

    /// Turns the value `old` into `new`, logging only the part that differs.
    pub fn update(&mut self, slot: usize, old: &[u8], new: &[u8]) {
        let offset = common_prefix(old, new);
        let old = &old[offset..];
        let new = &new[offset..];
        let suffix = old.iter().rev().zip(new.iter().rev()).take_while(|(a, b)| a == b).count();
        if old.len() > suffix || new.len() > suffix {
            self.splice(slot, offset..offset + old.len() - suffix, &new[..new.len() - suffix]);
        }
    }

    /// Like [`Change::update`], for a value that changes in a few places far apart.
    pub fn patch(&mut self, slot: usize, old: &[u8], new: &[u8]) {
        if old.len() != new.len() {
            return self.update(slot, old, new);
        }
        let mut start = common_prefix(old, new);
        while start < new.len() {
            let mut end = start + 1;
            let mut equal = common_prefix(&old[end..], &new[end..]);
            while equal <= MOST_REPEATED_BYTES && end + equal < new.len() {
                end += equal + 1;
                equal = common_prefix(&old[end..], &new[end..]);
            }
            self.splice(slot, start..end, &new[start..end]);
            start = end + equal;
        }
    }

    /// Gives the key this value, whether or not the page has the key. There must be room for a new
    /// cell, and an old one must not be external.
    pub fn put(&mut self, key: &[u8], value: &[u8]) {
        self.start(PUT, 0);
        self.cell(Cell::new(key, value));
    }

    /// Removes the key's cell, if there is one. It must not be external.
    pub fn delete(&mut self, key: &[u8]) {
        self.start(DELETE, 0);
        varint::put_bytes(self.0, key);
    }

    /// Replaces the range `old` of the slot's value.
    pub fn splice(&mut self, slot: usize, old: Range<usize>, new: &[u8]) {
        self.start(if old.len() == new.len() { OVERWRITE } else { SPLICE }, slot);
        self.number(old.start);
        if old.len() != new.len() {
            self.number(old.len());
        }
        varint::put_bytes(self.0, new);
    }

    fn start(&mut self, kind: usize, slot: usize) {
        self.number(slot << KIND_BITS | kind);
    }

    fn cell(&mut self, cell: Cell<'_>) {
        self.number(cell.key.len());
        self.number(cell.value.len() << 1 | usize::from(cell.external));
        self.0.extend_from_slice(cell.key);
        self.0.extend_from_slice(cell.value);
    }

    fn number(&mut self, number: usize) {
        varint::put(self.0, number as u64);
    }
}

/// Whether the change gives the same page whatever it is applied to.
#[inline]
pub fn starts_afresh(change: &[u8]) -> bool {
    change.first().is_some_and(|&byte| usize::from(byte) % (1 << KIND_BITS) == FORMAT)
}

/// Returns the tree, if the change begins by formatting the page as a leaf.
#[inline]
pub fn formatted_leaf_tree(change: &[u8]) -> Option<u64> {
    varint::take(&mut change.strip_prefix(&[FORMAT as u8])?).ok()
}

/// Whether the change leaves the page empty and in no tree, as the writer leaves one that it frees.
#[inline]
pub fn frees_page(change: &[u8]) -> bool {
    change == [FORMAT as u8, 0]
}

/// Visits each key that the change may add to a page.
pub fn visit_added_keys(mut change: &[u8], mut visit: impl FnMut(&[u8])) -> Result<(), Malformed> {
    let input = &mut change;
    while !input.is_empty() {
        match number(input)? % (1 << KIND_BITS) {
            INSERT_ONE | PUT => visit(take_cell(input)?.key),
            INSERT_MANY => {
                let count = number(input)?;
                let mut key = take_cell(input)?.key.to_vec();
                visit(&key);
                for _ in 1..count {
                    let (shared_key, _shared_value) = (number(input)?, number(input)?);
                    key.truncate(shared_key);
                    key.extend_from_slice(take_cell(input)?.key);
                    visit(&key);
                }
            }
            FORMAT | REMOVE => _ = varint::take(input)?,
            DELETE => _ = varint::take_bytes(input)?,
            kind => {
                let _offset = number(input)?;
                if kind == SPLICE {
                    let _old_length = number(input)?;
                }
                varint::take_bytes(input)?;
            }
        }
    }
    Ok(())
}

#[inline]
fn take_cell<'a>(input: &mut &'a [u8]) -> Result<Cell<'a>, Malformed> {
    let (key_length, tagged) = (number(input)?, number(input)?);
    let key = input.split_off(..key_length).ok_or(MISFIT)?;
    let value = input.split_off(..tagged >> 1).ok_or(MISFIT)?;
    Ok(Cell { key, value, external: tagged & 1 == 1 })
}

/// For tests of the layers that carry records: a change that adds `payload` as the page's first
/// cell. If `afresh` it empties the page first; otherwise it is valid for any page with room.
pub fn sample_change(afresh: bool, payload: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    if afresh {
        Change(&mut bytes).format(1, 0);
    }
    Change(&mut bytes).insert(0, [Cell::new(&[], payload)].into_iter());
    bytes
}

impl Page {
    /// Prefetches the header and the slot that `change` starts at.
    #[inline]
    pub fn prefetch_record(&self, mut change: &[u8], prefetches: &mut PrefetchBatch) {
        let head = number(&mut change).unwrap_or(0);
        let inserts = head % (1 << KIND_BITS) == INSERT_ONE;
        self.visit_slots(head >> KIND_BITS, inserts, |byte| prefetches.add(byte));
    }

    /// Prefetches the part of the heap that `change` starts at. It is best called some time after
    /// `prefetch_record`.
    #[inline]
    pub fn prefetch_cell(&self, change: &[u8], prefetches: &mut PrefetchBatch) {
        self.visit_cell(self.heap_offset(self.old_slot(change)), |byte| prefetches.add(byte));
    }

    /// Prefetches the parts of the heap that several consecutive changes start at.
    #[inline]
    pub fn prefetch_cells<'a>(&self, changes: impl Iterator<Item = &'a [u8]>) {
        let mut added = 0;
        for change in changes {
            let old = self.old_slot(change);
            let offset = self.heap_offset(old).saturating_sub(old.map_or(added, |_| 0));
            self.visit_cell(offset, prefetch::for_writing);
            added += old.map_or(change.len(), |_| 0);
        }
    }

    /// The cell that `change` starts at, unless that is a new one.
    #[inline]
    fn old_slot(&self, mut change: &[u8]) -> Option<usize> {
        let head = number(&mut change).ok()?;
        let slot = head >> KIND_BITS;
        let kind = head % (1 << KIND_BITS);
        ((REMOVE..=SPLICE).contains(&kind) && slot < self.len()).then_some(slot)
    }

    /// Applies one record of the batch `lsn`. After an error the page is of no use.
    pub fn apply(&mut self, lsn: Lsn, mut change: &[u8]) -> Result<(), Malformed> {
        while !change.is_empty() {
            self.apply_operation(&mut change, None)?;
        }
        self.0[..8].copy_from_slice(&lsn.0.to_le_bytes());
        Ok(())
    }

    /// Like [`Page::apply`], and appends to `undo` a change that brings the old cells back. Says
    /// whether it formats the page or has a removal.
    pub fn apply_reversibly(
        &mut self,
        lsn: Lsn,
        mut change: &[u8],
        undo: &mut Vec<u8>,
    ) -> Result<bool, Malformed> {
        let start = undo.len();
        let mut shrank = false;
        while !change.is_empty() {
            let earlier = undo.len() - start;
            let kind = self.apply_operation(&mut change, Some(Change(undo)))?;
            shrank |= matches!(kind, FORMAT | REMOVE | DELETE);
            // The last operation is undone first.
            undo[start..].rotate_left(earlier);
        }
        self.0[..8].copy_from_slice(&lsn.0.to_le_bytes());
        Ok(shrank)
    }

    /// Applies the next operation of `input`, writes its reverse to `undo` if that is given, and
    /// returns its kind.
    fn apply_operation(
        &mut self,
        input: &mut &[u8],
        undo: Option<Change<'_>>,
    ) -> Result<usize, Malformed> {
        let head = number(input)?;
        let slot = head >> KIND_BITS;
        let kind = head % (1 << KIND_BITS);
        if kind != FORMAT {
            self.check_header()?;
        }
        match kind {
            FORMAT => {
                let level = u8::try_from(slot).map_err(|_| MISFIT)?;
                let tree = varint::take(input)?;
                if let Some(mut undo) = undo {
                    undo.format(self.tree(), self.level());
                    self.save_cells(0..self.len(), undo)?;
                }
                self.format(tree, level);
            }
            INSERT_ONE | INSERT_MANY => {
                let count = if kind == INSERT_ONE { 1 } else { number(input)? };
                // Nothing would check the slot, and the undo would not apply.
                if count == 0 {
                    return Err(MISFIT);
                }
                let mut slots = slot..slot + count;
                while let Some(next) = slots.next() {
                    let new = self.insert_encoded(next, next > slot, input)?;
                    if !slots.is_empty() && next + 1 == self.len() {
                        slots.start += self.append_lookalikes(&new, slots.len(), input);
                    }
                }
                if let Some(mut undo) = undo {
                    undo.remove(slot..slot + count);
                }
            }
            REMOVE => {
                let slots = slot..slot + number(input)?;
                if let Some(undo) = undo {
                    self.save_cells(slots.clone(), undo)?;
                }
                self.remove(slots)?;
            }
            OVERWRITE | SPLICE => {
                let offset = number(input)?;
                let old_length = if kind == SPLICE { Some(number(input)?) } else { None };
                let new = varint::take_bytes(input)?;
                let old = offset..offset + old_length.unwrap_or(new.len());
                if let Some(mut undo) = undo {
                    let value = &self.0[self.heap_place(slot)?.value];
                    let saved = value.get(old.clone()).ok_or(MISFIT)?;
                    undo.splice(slot, offset..offset + new.len(), saved);
                }
                self.splice(slot, old, new)?;
            }
            PUT => self.put_encoded(input, undo)?,
            _ => {
                if let Ok(slot) = self.find_inline(varint::take_bytes(input)?)? {
                    if let Some(undo) = undo {
                        self.save_cells(slot..slot + 1, undo)?;
                    }
                    self.remove(slot..slot + 1)?;
                }
            }
        }
        Ok(kind)
    }

    fn put_encoded(
        &mut self,
        input: &mut &[u8],
        undo: Option<Change<'_>>,
    ) -> Result<(), Malformed> {
        let Cell { key, value, external: false } = take_cell(input)? else { return Err(MISFIT) };
        match self.find_inline(key)? {
            Ok(slot) => {
                let old = self.heap_place(slot)?.value;
                if let Some(mut undo) = undo {
                    undo.splice(slot, 0..value.len(), &self.0[old.clone()]);
                }
                self.splice(slot, 0..old.len(), value)
            }
            Err(slot) => {
                let new = self.open_cell(slot, key.len(), value.len(), false)?;
                self.0[new.key].copy_from_slice(key);
                self.0[new.value].copy_from_slice(value);
                if let Some(mut undo) = undo {
                    undo.remove(slot..slot + 1);
                }
                Ok(())
            }
        }
    }

    /// Searches a leaf that may be damaged, answering as [`slice::binary_search`] does. An external
    /// cell is an error: the writer would have had to free its value's pages.
    fn find_inline(&self, key: &[u8]) -> Result<Result<usize, usize>, Malformed> {
        if self.level() > 0 {
            return Err(MISFIT);
        }
        let mut low = 0;
        let mut high = self.len();
        while low < high {
            let middle = (low + high) / 2;
            let place = self.place(middle).ok_or(MISFIT)?;
            match compare_keys(&self.0[place.key], key) {
                Ordering::Less => low = middle + 1,
                Ordering::Greater => high = middle,
                Ordering::Equal if place.external => return Err(MISFIT),
                Ordering::Equal => return Ok(Ok(middle)),
            }
        }
        Ok(Err(low))
    }

    fn insert_encoded(
        &mut self,
        slot: usize,
        relative: bool,
        input: &mut &[u8],
    ) -> Result<CellBounds, Malformed> {
        let shared = if relative { [number(input)?, number(input)?] } else { [0, 0] };
        let Cell { key, value, external } = take_cell(input)?;
        let new = self.open_cell(slot, shared[0] + key.len(), shared[1] + value.len(), external)?;
        if relative {
            let previous = self.heap_place(slot - 1)?;
            let parts = [(previous.key, new.key.start), (previous.value, new.value.start)];
            for ((source, target), length) in parts.into_iter().zip(shared) {
                if length > source.len() {
                    return Err(MISFIT);
                }
                self.0.copy_within(source.start..source.start + length, target);
            }
        }
        self.0[new.key.start + shared[0]..new.key.end].copy_from_slice(key);
        self.0[new.value.start + shared[1]..new.value.end].copy_from_slice(value);
        Ok(new)
    }

    /// A shortcut for filling a new page, which every replica does and storage does for many reads.
    /// Appends up to `most` cells for as long as they have the lengths of `last`, the cell just
    /// added at the end, and fit the gap. Each is a copy of the one before, with new endings.
    #[inline]
    fn append_lookalikes(&mut self, last: &CellBounds, most: usize, input: &mut &[u8]) -> usize {
        let bytes = last.value.end - last.start;
        let cells = self.len();
        let heap = self.field(HEAP);
        let most = most.min(self.gap() / (SLOT_BYTES + bytes));
        let mut added = 0;
        while added < most
            && let [shared_key, shared_value, key, tagged, ref rest @ ..] = **input
            && (shared_key | shared_value | key | tagged) < 0x80
            && usize::from(shared_key + key) == last.key.len()
            && usize::from(shared_value + (tagged >> 1)) == last.value.len()
            && (tagged & 1 == 1) == last.external
            && let Some((key, rest)) = rest.split_at_checked(key.into())
            && let Some((value, rest)) = rest.split_at_checked((tagged >> 1).into())
        {
            let start = last.start - (added + 1) * bytes;
            let (cell, before) = self.0[start..].split_at_mut(bytes);
            cell.copy_from_slice(&before[..bytes]);
            for (ending, end) in [(key, last.key.end - last.start), (value, bytes)] {
                match *ending {
                    [] => {}
                    [byte] => cell[end - 1] = byte,
                    _ => cell[end - ending.len()..end].copy_from_slice(ending),
                }
            }
            self.set_field(slot_at(cells + added), start);
            *input = rest;
            added += 1;
        }
        self.set_field(CELLS, cells + added);
        self.set_field(HEAP, heap + added * bytes);
        added
    }

    fn save_cells(&self, slots: Range<usize>, mut undo: Change<'_>) -> Result<(), Malformed> {
        if slots.clone().any(|slot| self.place(slot).is_none()) {
            return Err(MISFIT);
        }
        undo.insert(slots.start, slots.map(|slot| self.cell(slot)));
        Ok(())
    }
}

/// Reads a slot, count or length, and refuses one so large that sums of a few could overflow.
#[inline]
fn number(input: &mut &[u8]) -> Result<usize, Malformed> {
    let number = varint::take(input)?;
    if number < (PAGE_SIZE as u64) << KIND_BITS { Ok(number as usize) } else { Err(MISFIT) }
}

fn common_prefix(left: &[u8], right: &[u8]) -> usize {
    let (left_words, right_words) = (left.as_chunks::<8>().0, right.as_chunks::<8>().0);
    let whole = 8 * left_words.iter().zip(right_words).take_while(|(a, b)| a == b).count();
    whole + left[whole..].iter().zip(&right[whole..]).take_while(|(a, b)| a == b).count()
}
