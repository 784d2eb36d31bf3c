//! A page in a fraction of its size, for the network and for the colder part of a cache.
//!
//! Neighbouring cells are mostly alike. So each is cut into words of eight bytes, each word is
//! XORed with that of the cell before, and only the bytes from the first to the last that are not
//! zero are kept. A *mark* says which those are. Free space is zero, and is left out.
//!
//! ```text
//! | header 24 | count of marks 2 | kept bytes | marks: the slots', then the cells' | zeros 8 |
//! ```
//!
//! A page that would not shrink is left as it is, and is known by its length.

use super::{BAD_PAGE, PAGE_SIZE, Page, SLOT_BYTES, SLOTS, heap_bytes};
use crate::{Malformed, prefetch};

const WORD: usize = 8;
const MAX_CELL_WORDS: usize = PAGE_SIZE / WORD;
/// Bounds the marks of a page. It is more than a page of the smallest cells needs.
const MAX_MARKS: usize = PAGE_SIZE / 2;
const HEADER_BYTES: usize = SLOTS + 2;
/// The marks are written apart from the kept bytes at first.
const BUFFER_BYTES: usize = HEADER_BYTES + PAGE_SIZE + MAX_MARKS;
/// The masks that keep a word's lowest bytes, indexed by the low half of a mark, which is their
/// count.
const LOW_BYTES: [u64; 16] = {
    let (mut masks, mut count) = ([u64::MAX; 16], 0);
    while count < WORD {
        masks[count] = (1 << (8 * count)) - 1;
        count += 1;
    }
    masks
};

impl Page {
    /// Gives `take` at most [`PAGE_SIZE`] bytes, from which [`Page::unpack`] makes the same page,
    /// at its full size.
    pub fn pack<R>(&self, take: impl FnOnce(&[u8]) -> R) -> R {
        if self.is_compact() {
            return self.resized(PAGE_SIZE).pack(take);
        }
        // The page is likely to be cold, and its cells are not read in the order that they lie.
        prefetch::start_of(&self.0[..], PAGE_SIZE);
        let mut buffer = [0; BUFFER_BYTES];
        take(self.pack_into(&mut buffer).unwrap_or(self.as_bytes()))
    }

    fn pack_into<'a>(&self, buffer: &'a mut [u8; BUFFER_BYTES]) -> Option<&'a [u8]> {
        let (header, rest) = buffer.split_first_chunk_mut::<HEADER_BYTES>()?;
        let (bytes, marks) = rest.split_first_chunk_mut()?;
        let packer = Packer { bytes, marks: marks.first_chunk_mut()?, ends: (0, 0) };
        let (marks, kept) = self.put_words(packer)?;
        header[..SLOTS].copy_from_slice(&self.0[..SLOTS]);
        header[SLOTS..].copy_from_slice(&(marks as u16).to_le_bytes());
        rest.copy_within(PAGE_SIZE..PAGE_SIZE + marks, kept);
        let end = HEADER_BYTES + kept + marks;
        buffer.get_mut(end..end + WORD)?.fill(0);
        buffer.get(..end + WORD).filter(|packed| packed.len() < PAGE_SIZE)
    }

    /// Makes a page again from what [`Page::pack`] gave. The result is as sound as the page that
    /// was packed: see [`Page::check`].
    pub fn unpack(packed: &[u8]) -> Result<Self, Malformed> {
        match packed.len() {
            PAGE_SIZE => Self::from_bytes(packed),
            _ => Self::take_words(packed).ok_or(BAD_PAGE),
        }
    }

    /// Packs the slots and the cells, and says how many marks and bytes that took. Returns `None`
    /// if there is no room, or the page is damaged.
    fn put_words(&self, mut packer: Packer<'_>) -> Option<(usize, usize)> {
        // Cells that were added in order lie at even steps, and then each word's step is the last's.
        let (slots_end, mut last, mut last_step) = (self.slots_end()?, 0, 0);
        for at in (SLOTS..slots_end).step_by(WORD) {
            let word = self.word(at) & LOW_BYTES[(slots_end - at).min(WORD)];
            let step = word.wrapping_sub(last);
            packer.put(step ^ last_step)?;
            last = word;
            last_step = step;
        }
        let mut previous = [0; MAX_CELL_WORDS];
        for slot in 0..self.len() {
            let start = self.offset(slot);
            let cell = self.0.get(start..start + cell_bytes(self.word(start)))?;
            let (words, rest) = cell.as_chunks();
            for (index, word) in words.iter().enumerate() {
                let (word, previous) = (u64::from_le_bytes(*word), previous.get_mut(index)?);
                packer.put(word ^ std::mem::replace(previous, word))?;
            }
            if !rest.is_empty() {
                let word = self.word(start + words.len() * WORD) & LOW_BYTES[rest.len()];
                packer.put(word ^ std::mem::replace(previous.get_mut(words.len())?, word))?;
            }
        }
        Some(packer.ends)
    }

    fn take_words(packed: &[u8]) -> Option<Self> {
        let (header, rest) = packed.split_first_chunk::<SLOTS>()?;
        let (count, rest) = rest.split_first_chunk()?;
        let marks_end = rest.len().checked_sub(WORD)?;
        let kept = marks_end.checked_sub(u16::from_le_bytes(*count).into())?;
        let mut unpacker =
            Unpacker { marks: rest[kept..marks_end].iter(), bytes: &rest[..kept + WORD] };
        let mut page = Self::zeroed();
        page.0[..SLOTS].copy_from_slice(header);

        let (slots_end, mut word, mut step) = (page.slots_end()?, 0_u64, 0);
        for at in (SLOTS..slots_end).step_by(WORD) {
            step ^= unpacker.take()?;
            word = word.wrapping_add(step);
            *page.0[at..].first_chunk_mut()? = word.to_le_bytes();
        }
        let mut previous = [0; MAX_CELL_WORDS];
        for slot in 0..page.len() {
            previous[0] ^= unpacker.take()?;
            let mut word = previous[0];
            let start = page.offset(slot);
            let cell = page.0.get_mut(start..start + cell_bytes(word))?;
            if cell.len() < WORD {
                cell.copy_from_slice(&word.to_le_bytes()[..cell.len()]);
                continue;
            }
            *cell.first_chunk_mut()? = word.to_le_bytes();
            let mut at = WORD;
            let mut index = 1;
            while at < cell.len() {
                let next = &mut previous[index % MAX_CELL_WORDS];
                *next ^= unpacker.take()?;
                // A last word that is short is written with the end of the one before it.
                let taken = (cell.len() - at).min(WORD);
                word = ((u128::from(*next) << 64 | u128::from(word)) >> (8 * taken)) as u64;
                at += taken;
                index += 1;
                *cell[..at].last_chunk_mut()? = word.to_le_bytes();
            }
        }
        (unpacker.marks.len() == 0 && unpacker.bytes.len() == WORD).then_some(page)
    }

    fn slots_end(&self) -> Option<usize> {
        Some(SLOTS + self.len() * SLOT_BYTES).filter(|&end| end <= PAGE_SIZE)
    }

    /// Reads the word at an offset, as if zeros followed the page's end.
    #[inline(always)]
    fn word(&self, at: usize) -> u64 {
        match self.0.get(at..).and_then(<[u8]>::first_chunk) {
            Some(word) => u64::from_le_bytes(*word),
            None => self.0.iter().skip(at).rfold(0, |word, &byte| word << 8 | u64::from(byte)),
        }
    }
}

/// The size of the cell that starts with this word.
#[inline(always)]
fn cell_bytes(mut word: u64) -> usize {
    if word & 0x8080 == 0 {
        return 2 + (word & 0xff) as usize + (word >> 9 & 0x7f) as usize;
    }
    let mut length = || {
        let low = word as usize & 0xff;
        let high = word as usize >> 8 & 0xff;
        word >>= if low < 0x80 { 8 } else { 16 };
        if low < 0x80 { low } else { low & 0x7f | high << 7 }
    };
    heap_bytes(length(), length() >> 1)
}

struct Packer<'a> {
    marks: &'a mut [u8; MAX_MARKS],
    bytes: &'a mut [u8; PAGE_SIZE],
    /// How much of each is filled.
    ends: (usize, usize),
}

impl Packer<'_> {
    /// Adds a word's mark and its kept bytes. The mark has the count of bytes skipped in its high
    /// half, and of those kept in its low.
    #[inline(always)]
    fn put(&mut self, word: u64) -> Option<()> {
        let skipped_bits = word.trailing_zeros() & 0x38;
        let kept = word >> skipped_bits;
        // Counting leading zeros is slow without instructions that not every x86-64 has.
        let count = WORD as u32 - kept.swap_bytes().trailing_zeros() / 8;
        *self.marks.get_mut(self.ends.0)? = (skipped_bits << 1 | count) as u8;
        *self.bytes.get_mut(self.ends.1..)?.first_chunk_mut()? = kept.to_le_bytes();
        self.ends = (self.ends.0 + 1, self.ends.1 + count as usize);
        Some(())
    }
}

struct Unpacker<'a> {
    marks: std::slice::Iter<'a, u8>,
    /// The kept bytes, with a word to spare, so that whole ones can be read.
    bytes: &'a [u8],
}

impl Unpacker<'_> {
    #[inline(always)]
    fn take(&mut self) -> Option<u64> {
        let mark = usize::from(*self.marks.next()?);
        let kept = u64::from_le_bytes(*self.bytes.first_chunk()?) & LOW_BYTES[mark & 0xf];
        self.bytes = self.bytes.get(mark & 0xf..)?;
        Some(kept << (mark >> 1 & 0x38))
    }
}
