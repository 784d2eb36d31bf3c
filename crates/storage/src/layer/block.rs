//! The blocks of a layer. A block holds the images and records of neighbouring pages, so that one
//! disk read gets all that the layer has for a page.
//!
//! ```text
//! block     | version 1 | length of the images | images | a section of records | checksum 4 |
//! image     | key | length | a section with the packed page |
//! record    | key | length | operations |
//! section   | 0 | bytes |   or   | 1 | length | LZ4 block |
//! ```
//!
//! Each image is compressed by itself, so that a merge can move it without opening it.

use std::borrow::Cow;
use std::ops::Range;

use ledgerline_log::{Lsn, Malformed, Page, PageId, varint};

use crate::files::DISK_VERSION;

const PLAIN: u8 = 0;
const COMPRESSED: u8 = 1;
/// More than a block can be, since no record is larger than a message.
pub const MAX_BLOCK_BYTES: u64 = 1 << 27;
/// LZ4 cannot shrink its input by more than this.
const MAX_RATIO: u64 = 256;
/// A section is kept compressed if that saves this fraction of it.
const LEAST_SAVING: usize = 5;
/// After a section that did not compress, so many of its kind are not tried.
const UNTRIED_SECTIONS: u8 = 15;
const BAD_BLOCK: Malformed = Malformed("block");

/// Layers are sorted by this. An image bears the LSN of the last record that is folded into it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    pub page: PageId,
    pub lsn: Lsn,
}

/// Where a block or a page of the index lies in its layer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Extent {
    pub offset: u64,
    pub length: u32,
}

impl Extent {
    pub fn end(self) -> u64 {
        self.offset + u64::from(self.length)
    }

    pub fn overlaps(self, bytes: &Range<u64>) -> bool {
        self.offset < bytes.end && bytes.start < self.end()
    }
}

/// A random number of each layer's own. With a block's offset it seeds the block's checksum, so
/// that a sound block in the wrong place, or of another layer, is a bad one.
#[derive(Clone, Copy, Debug)]
pub struct Salt(pub u64);

impl Salt {
    fn checksum(self, offset: u64, bytes: &[u8]) -> [u8; 4] {
        let mixed = offset.wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ self.0;
        crc32c::crc32c_append((mixed ^ mixed >> 32) as u32, bytes).to_le_bytes()
    }

    /// Appends what `write` does, between the version and a checksum, to lie at `offset`.
    pub fn seal(self, offset: u64, out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) -> Extent {
        let start = out.len();
        out.push(DISK_VERSION);
        write(out);
        let sum = self.checksum(offset, &out[start..]);
        out.extend(sum);
        Extent { offset, length: (out.len() - start) as u32 }
    }

    pub fn is_sound(self, offset: u64, stored: &[u8]) -> bool {
        stored.split_last_chunk().is_some_and(|(covered, sum)| {
            covered.first() == Some(&DISK_VERSION) && self.checksum(offset, covered) == *sum
        })
    }
}

/// What lies between the version and the checksum of sound bytes.
pub fn body(sound: &[u8]) -> &[u8] {
    &sound[1..sound.len() - 4]
}

/// Writes sections of one kind, which mostly compress as well or as badly as their neighbours.
#[derive(Default)]
pub struct Compressor {
    untried: u8,
}

impl Compressor {
    pub fn put_section(&mut self, plain: &[u8], out: &mut Vec<u8>) {
        let start = out.len();
        if !plain.is_empty() {
            if self.untried == 0 && compress(plain, out) < plain.len() - plain.len() / LEAST_SAVING
            {
                return;
            }
            self.untried = self.untried.checked_sub(1).unwrap_or(UNTRIED_SECTIONS);
        }
        out.truncate(start);
        out.push(PLAIN);
        out.extend_from_slice(plain);
    }
}

fn compress(plain: &[u8], out: &mut Vec<u8>) -> usize {
    out.push(COMPRESSED);
    varint::put(out, plain.len() as u64);
    let body = out.len();
    out.resize(body + lz4_flex::block::get_maximum_output_size(plain.len()), 0);
    let length = lz4_flex::compress_into(plain, &mut out[body..]).expect("room for any input");
    out.truncate(body + length);
    length
}

pub fn open_section(section: &[u8]) -> Result<Cow<'_, [u8]>, Malformed> {
    match section.split_first() {
        Some((&PLAIN, plain)) => Ok(Cow::Borrowed(plain)),
        Some((&COMPRESSED, mut compressed)) => {
            let length = varint::take(&mut compressed)?;
            if length > MAX_BLOCK_BYTES.min(compressed.len() as u64 * MAX_RATIO) {
                return Err(BAD_BLOCK);
            }
            let mut plain = vec![0; length as usize];
            match lz4_flex::decompress_into(compressed, &mut plain) {
                Ok(length) if length == plain.len() => Ok(Cow::Owned(plain)),
                _ => Err(BAD_BLOCK),
            }
        }
        _ => Err(BAD_BLOCK),
    }
}

pub fn open_image(section: &[u8]) -> Result<Page, Malformed> {
    Page::unpack(&open_section(section)?)
}

/// The two parts of a block.
pub struct Parts<'a> {
    pub images: Items<'a>,
    /// A section whose contents are [`Items`].
    pub records: &'a [u8],
}

pub fn parts(sound: &[u8]) -> Result<Parts<'_>, Malformed> {
    let mut rest = body(sound);
    Ok(Parts { images: Items::new(varint::take_bytes(&mut rest)?), records: rest })
}

/// Images or records in key order. Each key is written as its distance from the one before.
#[derive(Default)]
pub struct ItemWriter {
    pub bytes: Vec<u8>,
    previous: Key,
}

impl ItemWriter {
    /// Goes on from `written`, whose last key is `last`.
    pub fn resume(written: &[u8], last: Key) -> Self {
        Self { bytes: written.to_vec(), previous: last }
    }

    pub fn last(&self) -> Key {
        self.previous
    }

    #[inline]
    pub fn put(&mut self, key: Key, item: &[u8]) {
        varint::put(&mut self.bytes, key.page.0 - self.previous.page.0);
        let step = key.lsn.0.wrapping_sub(self.previous.lsn.0) as i64;
        varint::put(&mut self.bytes, (step << 1 ^ step >> 63) as u64);
        varint::put_bytes(&mut self.bytes, item);
        self.previous = key;
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.previous = Key::default();
    }
}

/// Reads what an [`ItemWriter`] wrote.
pub struct Items<'a> {
    rest: &'a [u8],
    previous: Key,
}

impl<'a> Items<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { rest: bytes, previous: Key::default() }
    }

    pub fn bytes_left(&self) -> usize {
        self.rest.len()
    }

    #[inline]
    pub fn take(&mut self) -> Result<Option<(Key, &'a [u8])>, Malformed> {
        if self.rest.is_empty() {
            return Ok(None);
        }
        let page = self.previous.page.0.checked_add(varint::take(&mut self.rest)?);
        let zigzag = varint::take(&mut self.rest)?;
        let lsn = self.previous.lsn.0.wrapping_add(zigzag >> 1 ^ (zigzag & 1).wrapping_neg());
        self.previous = Key { page: PageId(page.ok_or(BAD_BLOCK)?), lsn: Lsn(lsn) };
        Ok(Some((self.previous, varint::take_bytes(&mut self.rest)?)))
    }

    /// Visits the page's items that are no later than `last`.
    #[inline]
    pub fn visit_upto(
        mut self,
        last: Key,
        mut visit: impl FnMut(Lsn, &'a [u8]),
    ) -> Result<(), Malformed> {
        while let Some((key, item)) = self.take()?.filter(|(key, _)| *key <= last) {
            if key.page == last.page {
                visit(key.lsn, item);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
pub(super) mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Mostly small numbers and continuation bytes, which get furthest into a parser.
    pub fn bytes() -> impl Strategy<Value = Vec<u8>> {
        prop::collection::vec(prop_oneof![0..6_u8, Just(0xff), any::<u8>()], 0..80)
    }

    proptest! {
        #[test]
        fn nonsense_behind_a_good_checksum_is_an_error_and_no_panic(nonsense in bytes()) {
            let mut stored = Vec::new();
            Salt(1).seal(0, &mut stored, |out| out.extend(&nonsense));
            if let Ok(Parts { mut images, records }) = parts(&stored) {
                while let Ok(Some((_, image))) = images.take() {
                    open_image(image).ok();
                }
                open_section(records).ok();
            }
            if let Ok(plain) = open_section(&nonsense) {
                prop_assert!(plain.len() <= nonsense.len() * MAX_RATIO as usize);
            }
            let mut records = Items::new(&nonsense);
            while let Ok(Some(_)) = records.take() {}
        }

        #[test]
        fn a_block_opens_only_in_its_own_place(plain in bytes(), other in 1..u64::from(u32::MAX)) {
            let mut stored = Vec::new();
            Salt(0).seal(0, &mut stored, |out| Compressor::default().put_section(&plain, out));
            prop_assert!(Salt(0).is_sound(0, &stored));
            prop_assert_eq!(&*open_section(body(&stored)).unwrap(), &plain[..]);
            prop_assert!(!Salt(0).is_sound(other, &stored));
            prop_assert!(!Salt(other).is_sound(0, &stored));
        }
    }
}
