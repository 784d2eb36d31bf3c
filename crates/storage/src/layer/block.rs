//! The blocks of a layer. A block holds the images and records of neighbouring pages, so that one
//! disk read gets all that the layer has for a page.
//!
//! ```text
//! block     | version 1 | length of the images | images | a section of records | checksum 4 |
//! image     | key | length | a section with the packed page |
//! record    | key | length | operations |
//! ```
//!
//! [`ledgerline_log::items`] has the keys and the sections. Each image is compressed by itself,
//! so that a merge can move it without opening it.

pub use ledgerline_log::items::{
    Compressor, ItemWriter, Items, Key, MAX_BLOCK_BYTES, open_section,
};
use std::ops::Range;

use ledgerline_log::{Malformed, Page, varint};

use crate::format::files::DISK_VERSION;

/// Says where a block or a page of the index lies in its layer.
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

/// Returns what lies between the version and the checksum of sound bytes.
pub fn body(sound: &[u8]) -> &[u8] {
    &sound[1..sound.len() - 4]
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

#[cfg(test)]
pub(super) mod tests {
    use ledgerline_log::items::MAX_RATIO;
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
