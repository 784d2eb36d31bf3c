//! The bytes of a layer: checksummed blocks, the records inside them, and the index.

use ledgerline_log::{Lsn, Malformed, PageId, varint};

use crate::files::DISK_VERSION;

const PLAIN: u8 = DISK_VERSION << 1;
const COMPRESSED: u8 = PLAIN | 1;
const LENGTH_BITS: u32 = 27;
/// More than a block can be, since no record is larger than a message.
const MAX_BLOCK_BYTES: usize = (1 << LENGTH_BITS) - 1;
/// LZ4 cannot shrink its input by more than this.
const MAX_RATIO: usize = 256;
/// A block is kept compressed if that saves this fraction of it.
const LEAST_SAVING: usize = 5;
const BAD_BLOCK: Malformed = Malformed("block");
const BAD_INDEX: Malformed = Malformed("index");

/// Layers are sorted by this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    pub page: PageId,
    pub lsn: Lsn,
}

/// Where a block lies in its layer. Its key is that of its image, or of its first record.
#[derive(Clone, Copy, Debug)]
pub struct Entry {
    pub key: Key,
    /// Offset and length in one word, since an entry for every page is kept in memory.
    extent: u64,
}

impl Entry {
    pub fn new(key: Key, offset: u64, length: usize) -> Self {
        assert!(length <= MAX_BLOCK_BYTES && offset >> (64 - LENGTH_BITS) == 0);
        Self { key, extent: offset << LENGTH_BITS | length as u64 }
    }

    pub fn offset(&self) -> u64 {
        self.extent >> LENGTH_BITS
    }

    pub fn length(&self) -> usize {
        self.extent as usize & MAX_BLOCK_BYTES
    }

    pub fn end(&self) -> u64 {
        self.offset() + self.length() as u64
    }
}

/// Covers the key too, so that a sound block in the wrong place is a bad one.
fn checksum(key: Key, body: &[u8]) -> [u8; 4] {
    let mixed = key.page.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ key.lsn.0;
    crc32c::crc32c_append((mixed ^ mixed >> 32) as u32, body).to_le_bytes()
}

/// Appends `plain` as a block. It is compressed if `worth_trying` and that saves enough to pay for
/// opening it; says whether it was.
pub fn seal(key: Key, plain: &[u8], worth_trying: bool, out: &mut Vec<u8>) -> bool {
    let start = out.len();
    let compressed =
        worth_trying && compress(plain, out) < plain.len() - plain.len() / LEAST_SAVING;
    if !compressed {
        out.truncate(start);
        out.push(PLAIN);
        out.extend_from_slice(plain);
    }
    let sum = checksum(key, &out[start..]);
    out.extend(sum);
    compressed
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

/// The block without its checksum, if that holds.
pub fn check(key: Key, stored: &[u8]) -> Result<&[u8], Malformed> {
    let (body, sum) = stored.split_last_chunk().ok_or(BAD_BLOCK)?;
    if checksum(key, body) == *sum { Ok(body) } else { Err(BAD_BLOCK) }
}

/// Replaces `plain` with the block's contents.
pub fn open(key: Key, stored: &[u8], plain: &mut Vec<u8>) -> Result<(), Malformed> {
    match check(key, stored)?.split_first() {
        Some((&PLAIN, body)) => body.clone_into(plain),
        Some((&COMPRESSED, mut body)) => {
            let length = varint::take(&mut body)?;
            if length > MAX_BLOCK_BYTES.min(body.len() * MAX_RATIO) as u64 {
                return Err(BAD_BLOCK);
            }
            plain.resize(length as usize, 0);
            if lz4_flex::decompress_into(body, plain).ok() != Some(plain.len()) {
                return Err(BAD_BLOCK);
            }
        }
        _ => return Err(BAD_BLOCK),
    }
    Ok(())
}

#[inline]
fn put_key(out: &mut Vec<u8>, previous: Key, key: Key) {
    varint::put(out, key.page.0 - previous.page.0);
    let step = key.lsn.0.wrapping_sub(previous.lsn.0) as i64;
    varint::put(out, (step << 1 ^ step >> 63) as u64);
}

#[inline]
fn take_key(input: &mut &[u8], previous: Key) -> Result<Key, Malformed> {
    let page = previous.page.0.checked_add(varint::take(input)?).ok_or(BAD_BLOCK)?;
    let zigzag = varint::take(input)?;
    let step = zigzag >> 1 ^ (zigzag & 1).wrapping_neg();
    Ok(Key { page: PageId(page), lsn: Lsn(previous.lsn.0.wrapping_add(step)) })
}

/// The first record of a block follows the block's own key.
#[inline]
pub fn put_record(out: &mut Vec<u8>, previous: Key, key: Key, change: &[u8]) {
    put_key(out, previous, key);
    varint::put_bytes(out, change);
}

#[inline]
pub fn take_record<'a>(input: &mut &'a [u8], previous: Key) -> Result<(Key, &'a [u8]), Malformed> {
    Ok((take_key(input, previous)?, varint::take_bytes(input)?))
}

pub fn put_index(out: &mut Vec<u8>, entries: &[Entry]) {
    varint::put(out, entries.len() as u64);
    let (mut key, mut end) = (Key::default(), 0);
    for entry in entries {
        put_key(out, key, entry.key);
        varint::put(out, entry.offset() - end);
        varint::put(out, entry.length() as u64);
        (key, end) = (entry.key, entry.end());
    }
}

/// The entries are in order, by key and by offset, and lie within the first `bytes` of the layer.
pub fn take_index(input: &mut &[u8], bytes: u64) -> Result<Box<[Entry]>, Malformed> {
    let count = varint::take(input)?;
    if count > input.len() as u64 / 4 || bytes >> (64 - LENGTH_BITS) != 0 {
        return Err(BAD_INDEX);
    }
    let mut entries = Vec::with_capacity(count as usize);
    let (mut previous, mut end) = (Key::default(), 0_u64);
    for _ in 0..count {
        let key = take_key(input, previous)?;
        let offset = end.saturating_add(varint::take(input)?);
        let length = varint::take(input)?;
        end = offset.saturating_add(length);
        if key <= previous || end > bytes || length > MAX_BLOCK_BYTES as u64 {
            return Err(BAD_INDEX);
        }
        entries.push(Entry::new(key, offset, length as usize));
        previous = key;
    }
    Ok(entries.into())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Mostly small numbers and continuation bytes, which get furthest into a parser.
    fn bytes() -> impl Strategy<Value = Vec<u8>> {
        prop::collection::vec(prop_oneof![0..6_u8, Just(0xff), any::<u8>()], 0..80)
    }

    proptest! {
        #[test]
        fn nonsense_behind_a_good_checksum_is_an_error_and_no_panic(
            kind in PLAIN..=COMPRESSED,
            body in bytes(),
        ) {
            let mut stored = [&[kind][..], &body].concat();
            stored.extend(checksum(Key::default(), &stored));
            let mut plain = Vec::new();
            open(Key::default(), &stored, &mut plain).ok();
            prop_assert!(plain.len() <= body.len() * MAX_RATIO);

            let (mut input, mut key) = (&body[..], Key::default());
            while let Ok((next, _)) = take_record(&mut input, key) {
                key = next;
            }
            if let Ok(entries) = take_index(&mut &body[..], 1000) {
                prop_assert!(entries.iter().all(|entry| entry.end() <= 1000));
            }
        }

        #[test]
        fn a_block_opens_only_under_its_own_key(plain in bytes(), page in 1..u64::MAX) {
            let (key, mut stored, mut opened) = (Key::default(), Vec::new(), Vec::new());
            seal(key, &plain, true, &mut stored);
            prop_assert_eq!(open(key, &stored, &mut opened), Ok(()));
            prop_assert_eq!(&opened, &plain);
            let other = Key { page: PageId(page), ..key };
            prop_assert!(open(other, &stored, &mut opened).is_err());
        }
    }
}
