//! The bytes of a parity file, which lets a node find and rebuild a bad block of a layer file by
//! itself. No peer can supply that block, because each copy of a group has layers of its own.
//!
//! A layer file is cut into *stripes*, and a stripe is a table of *extents*, filled row by row. For
//! each stripe the parity file has one record:
//!
//! ```text
//! | checksum of each extent, 4 each | checksum of those 4 | XOR of the rows |
//! ```
//!
//! So one bad extent in each column can be rebuilt, which covers any run of bad extents up to a row
//! long. Nothing here knows what a layer holds.

use std::ops::Range;

use serde::{Deserialize, Serialize};

const CHECKSUM_BYTES: usize = 4;
/// Bounds what is read into memory to check one stripe.
const MAX_STRIPE_BYTES: u64 = 64 << 20;

/// The shape of a stripe. It is fixed when a disk is formatted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StripeShape {
    pub extent_bytes: u32,
    pub columns: u32,
    pub rows: u32,
}

impl Default for StripeShape {
    /// An extent is a disk's block. Stripes are 4 MiB, and their records add 1.7% to a file.
    fn default() -> Self {
        Self { extent_bytes: 4 << 10, columns: 16, rows: 64 }
    }
}

impl StripeShape {
    pub fn is_sane(&self) -> bool {
        let bytes = u128::from(self.extent_bytes) * u128::from(self.columns);
        (1..=MAX_STRIPE_BYTES.into()).contains(&(bytes * u128::from(self.rows)))
    }

    pub fn stripe_bytes(&self) -> u64 {
        self.row_bytes() as u64 * u64::from(self.rows)
    }

    /// About what a layer file of this size takes together with its parity file.
    pub fn with_parity(&self, bytes: u64) -> u64 {
        let record_bytes = Stripe::whole(*self, 0, 0).record_bytes() as u64;
        let (whole, rest) = (bytes / self.stripe_bytes(), (bytes % self.stripe_bytes()) as usize);
        let last = Stripe { length: rest, ..Stripe::whole(*self, 0, 0) };
        let last_bytes = if rest == 0 { 0 } else { last.record_bytes() as u64 };
        bytes.saturating_add(whole.saturating_mul(record_bytes)).saturating_add(last_bytes)
    }

    pub fn row_bytes(&self) -> usize {
        self.extent_bytes as usize * self.columns as usize
    }

    /// Returns the numbers of the stripes that hold any of these bytes of a file.
    pub fn stripes_of(&self, bytes: Range<u64>) -> Range<u64> {
        bytes.start / self.stripe_bytes()..bytes.end.div_ceil(self.stripe_bytes())
    }
}

/// One stripe of one layer file.
#[derive(Clone, Copy, Debug)]
pub struct Stripe {
    pub shape: StripeShape,
    pub file: u64,
    pub number: u64,
    /// Only a file's last stripe is short.
    pub length: usize,
}

impl Stripe {
    pub fn whole(shape: StripeShape, file: u64, number: u64) -> Self {
        Self { shape, file, number, length: shape.stripe_bytes() as usize }
    }

    /// Returns where the stripe starts in the layer file.
    pub fn offset(&self) -> u64 {
        self.number * self.shape.stripe_bytes()
    }

    /// Returns where its record starts in the parity file.
    pub fn record_offset(&self) -> u64 {
        self.number * Self::whole(self.shape, self.file, 0).record_bytes() as u64
    }

    pub fn record_bytes(&self) -> usize {
        self.checksums_bytes() + self.length.min(self.shape.row_bytes())
    }

    /// Returns how many bytes of the record [`Self::checksums`] needs.
    pub fn checksums_bytes(&self) -> usize {
        (self.length.div_ceil(self.extent_bytes()) + 1) * CHECKSUM_BYTES
    }

    pub fn extent_bytes(&self) -> usize {
        self.shape.extent_bytes as usize
    }

    /// Returns where an extent lies in the stripe.
    pub fn extent(&self, index: usize) -> Range<usize> {
        let start = index * self.extent_bytes();
        start..self.length.min(start + self.extent_bytes())
    }

    /// Covers the stripe's place too, so that a sound record in the wrong place is a bad one.
    fn checksum_of(&self, checksums: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let place = [self.file, self.number, self.length as u64].map(u64::to_le_bytes);
        crc32c::crc32c_append(crc32c::crc32c(place.as_flattened()), checksums).to_le_bytes()
    }

    /// Returns the extents' checksums, unless that part of the record is damaged.
    pub fn checksums<'r>(&self, record: &'r [u8]) -> Option<Checksums<'r>> {
        let (checksums, own) = record.get(..self.checksums_bytes())?.split_last_chunk()?;
        let extent_bytes = self.extent_bytes();
        (self.checksum_of(checksums) == *own)
            .then_some(Checksums { extent_bytes, checksums: checksums.as_chunks().0 })
    }

    /// Says whether all of a whole stripe's record is as it was written, judged without the stripe.
    ///
    /// A CRC is linear but for a constant, which is the CRC of zeros. So the checksum of a column's
    /// parity follows from those of its extents.
    pub fn is_intact(&self, record: &[u8]) -> bool {
        let Some(Checksums { checksums, .. }) = self.checksums(record) else { return false };
        let zeros = crc32c::crc32c(&vec![0; self.extent_bytes()]);
        let parities = record[self.checksums_bytes()..].chunks(self.extent_bytes());
        parities.enumerate().all(|(column, parity)| {
            let extents = checksums.iter().skip(column).step_by(self.shape.columns as usize);
            let expected = extents.fold(zeros, |sum, it| sum ^ u32::from_le_bytes(*it) ^ zeros);
            crc32c::crc32c(parity) == expected
        })
    }

    /// Returns the record for a stripe that holds `data`.
    pub fn encode(&self, data: &[u8]) -> Vec<u8> {
        let mut encoder = Encoder::new(self.shape, self.file, self.number);
        encoder.add(data);
        encoder.finish();
        encoder.take_records()
    }

    /// Rebuilds an extent of `data` from the rest of its column. The result is right only if the
    /// rest of the column and its parity are, so the caller checks it.
    pub fn rebuild(&self, index: usize, data: &mut [u8], record: &[u8]) {
        let columns = self.shape.columns as usize;
        let column = index % columns;
        let place = self.extent(index);
        let parity = &record[self.checksums_bytes() + column * self.extent_bytes()..];
        let mut rebuilt = parity[..place.len()].to_vec();
        let extents = self.length.div_ceil(self.extent_bytes());
        for other in (column..extents).step_by(columns).filter(|&other| other != index) {
            xor(&mut rebuilt, &data[self.extent(other)]);
        }
        data[place].copy_from_slice(&rebuilt);
    }
}

pub struct Checksums<'r> {
    extent_bytes: usize,
    checksums: &'r [[u8; CHECKSUM_BYTES]],
}

impl Checksums<'_> {
    /// Returns the indexes of the extents that are wrong in `data`, which starts with extent
    /// `first`.
    pub fn mismatches(&self, first: usize, data: &[u8]) -> Vec<usize> {
        let extents = (first..).zip(data.chunks(self.extent_bytes));
        extents
            .filter(|(index, extent)| {
                crc32c::crc32c(extent).to_le_bytes() != self.checksums[*index]
            })
            .map(|(index, _)| index)
            .collect()
    }
}

/// Makes the records of a file as its bytes go by.
pub struct Encoder {
    /// The one being filled, with its length so far.
    stripe: Stripe,
    /// The checksums of the stripe's finished extents.
    checksums: Vec<u8>,
    /// The checksum of as much of the next extent as there is so far.
    checksum: u32,
    parity: Vec<u8>,
    /// Finished, and not yet taken.
    records: Vec<u8>,
}

impl Encoder {
    pub fn new(shape: StripeShape, file: u64, first_stripe: u64) -> Self {
        let stripe = Stripe { shape, file, number: first_stripe, length: 0 };
        Self { stripe, checksums: Vec::new(), checksum: 0, parity: Vec::new(), records: Vec::new() }
    }

    pub fn add(&mut self, mut bytes: &[u8]) {
        let shape = self.stripe.shape;
        let extent_bytes = self.stripe.extent_bytes();
        while !bytes.is_empty() {
            let room = extent_bytes - self.stripe.length % extent_bytes;
            let (part, rest) = bytes.split_at(room.min(bytes.len()));
            self.checksum = crc32c::crc32c_append(self.checksum, part);
            if self.stripe.length < shape.row_bytes() {
                self.parity.extend_from_slice(part);
            } else {
                xor(&mut self.parity[self.stripe.length % shape.row_bytes()..], part);
            }
            self.stripe.length += part.len();
            if part.len() == room {
                self.end_extent();
            }
            if self.stripe.length as u64 == shape.stripe_bytes() {
                self.finish();
            }
            bytes = rest;
        }
    }

    fn end_extent(&mut self) {
        self.checksums.extend(std::mem::take(&mut self.checksum).to_le_bytes());
    }

    /// Ends the stripe where it is. Nothing may be added after a short one.
    pub fn finish(&mut self) {
        if self.stripe.length == 0 {
            return;
        }
        if !self.stripe.length.is_multiple_of(self.stripe.extent_bytes()) {
            self.end_extent();
        }
        let own = self.stripe.checksum_of(&self.checksums);
        self.records.append(&mut self.checksums);
        self.records.extend(own);
        self.records.append(&mut self.parity);
        self.stripe.number += 1;
        self.stripe.length = 0;
    }

    pub fn take_records(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.records)
    }
}

/// XORs `source` into `target`, as far as the shorter of the two goes.
fn xor(target: &mut [u8], source: &[u8]) {
    target.iter_mut().zip(source).for_each(|(target, source)| *target ^= source);
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const SHAPE: StripeShape = StripeShape { extent_bytes: 8, columns: 3, rows: 4 };

    proptest! {
        #[test]
        fn a_run_of_bad_extents_up_to_a_row_long_is_found_and_rebuilt(
            data in prop::collection::vec(any::<u8>(), 1..=96),
            start in any::<prop::sample::Index>(),
            length in 1..=17_usize,
        ) {
            let stripe = Stripe { shape: SHAPE, file: 7, number: 2, length: data.len() };
            let record = stripe.encode(&data);
            prop_assert_eq!(record.len(), stripe.record_bytes());
            let mut damaged = data.clone();
            damaged[start.index(data.len())..].iter_mut().take(length).for_each(|it| *it ^= 0x5a);
            for index in stripe.checksums(&record).unwrap().mismatches(0, &damaged) {
                stripe.rebuild(index, &mut damaged, &record);
            }
            prop_assert_eq!(damaged, data);
        }

        #[test]
        fn damage_anywhere_in_a_record_shows_without_its_stripe(
            data in prop::collection::vec(any::<u8>(), 96),
            place in any::<prop::sample::Index>(),
        ) {
            let stripe = Stripe::whole(SHAPE, 7, 2);
            let mut record = stripe.encode(&data);
            prop_assert!(stripe.is_intact(&record));
            *place.get_mut(&mut record) ^= 4;
            prop_assert!(!stripe.is_intact(&record));
        }

        #[test]
        fn records_do_not_depend_on_the_pieces_that_a_file_was_written_in(
            data in prop::collection::vec(any::<u8>(), 0..400),
            piece in 1..50_usize,
        ) {
            let mut encoder = Encoder::new(SHAPE, 7, 0);
            data.chunks(piece).for_each(|piece| encoder.add(piece));
            encoder.finish();
            let records = encoder.take_records();
            for (number, data) in (0..).zip(data.chunks(SHAPE.stripe_bytes() as usize)) {
                let stripe = Stripe { shape: SHAPE, file: 7, number, length: data.len() };
                let record = &records[stripe.record_offset() as usize..][..stripe.record_bytes()];
                prop_assert_eq!(record, stripe.encode(data));
                let elsewhere = Stripe { file: 8, ..stripe };
                prop_assert!(elsewhere.checksums(record).is_none());
            }
        }
    }
}
