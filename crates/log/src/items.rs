//! Images and records in the order of their pages, as storage's layers and the archive's keep them.
//!
//! ```text
//! item      | distance from the last page | distance from the last LSN | length | bytes |
//! section   | 0 | bytes |   or   | 1 | length | LZ4 block |
//! ```

use std::borrow::Cow;

use crate::{Lsn, Malformed, PageId, varint};

const PLAIN: u8 = 0;
const COMPRESSED: u8 = 1;
/// No block can be this large, since no record is larger than a message.
pub const MAX_BLOCK_BYTES: u64 = 1 << 27;
/// LZ4 cannot shrink its input by more than this.
pub const MAX_RATIO: u64 = 256;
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

/// Images or records in key order. Each key is written as its distance from the one before.
#[derive(Default)]
pub struct ItemWriter {
    pub bytes: Vec<u8>,
    previous: Key,
}

impl ItemWriter {
    /// Writes what follows some items whose last key is `last`.
    pub fn after(last: Key) -> Self {
        Self { bytes: Vec::new(), previous: last }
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
