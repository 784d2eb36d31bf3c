//! How full a bulk load leaves each of its leaves.
//!
//! Leaves that were equally full would all split at about the same time, under inserts that are spread evenly over
//! them. Each split reads a page from storage's disks and logs half of one, so such a wave doubles what the disks do.
//!
//! Random keys are sure to be spread so. Their leaves are therefore filled as years of inserts would have left them,
//! and split at an even rate from the start. That takes a quarter more pages, which other keys are spared.
//!
//! In `(account, id)` the ids of one account are far apart whether they are random or are times. Only random ones
//! begin with all sorts of bytes.

use std::ops::Range;

use ledgerline_log::page::CAPACITY;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::split::{FILL_BYTES, common_bytes};
use super::summary::FirstColumn;

/// Other keys fill each leaf to within this much of [`FILL_BYTES`], either way.
const FILL_SPREAD: usize = CAPACITY * 6 / 100;
/// By how many thousandths a loaded leaf of random keys can grow before it is full.
const RANDOM_GROWTH: Range<usize> = 40..800;
/// Neighbours are far apart if they differ so far before the end of a column, as UUIDs, hashes, names and random
/// numbers of 64 bits do, and numbers that were counted do not.
const RANDOM_KEY_BYTES: usize = 5;
/// A later column is random once it has begun with so many different pairs of bytes. Ids that are a millisecond
/// and 22 more bits take over ten years to do so.
const RANDOM_BEGINNINGS: usize = 24;
/// So many neighbours are looked at beforehand, if all of a load's keys are at hand.
const SAMPLES: usize = 64;

/// Serves one run of rising keys.
#[derive(Default)]
pub(super) struct LoadFill {
    /// The beginnings of the later columns in which neighbours were far apart, up to [`RANDOM_BEGINNINGS`].
    beginnings: SmallVec<[[u8; 2]; RANDOM_BEGINNINGS]>,
}

impl LoadFill {
    /// Makes one that knows from its first leaf on what kind of keys those at `positions` are.
    pub fn of<'k>(
        positions: Range<usize>,
        key: impl Fn(usize) -> &'k [u8],
        columns: FirstColumn,
    ) -> Self {
        let (mut fill, pairs) = (Self::default(), positions.len().saturating_sub(1));
        // Even steps could come to the same place in each account's history.
        for sample in 0..SAMPLES.min(pairs) {
            let at = positions.start + 1 + xxh3_64(&sample.to_le_bytes()) as usize % pairs;
            fill.seem_random(key(at - 1), key(at), columns);
        }
        fill
    }

    /// Returns the bytes for the leaf that starts with `key` and `next_key`.
    pub fn bytes(&mut self, key: &[u8], next_key: &[u8], columns: FirstColumn) -> usize {
        let draw = xxh3_64(key) as usize;
        match self.seem_random(key, next_key, columns) {
            true => CAPACITY * 1000 / (1000 + RANDOM_GROWTH.start + draw % RANDOM_GROWTH.len()),
            false => FILL_BYTES - FILL_SPREAD + draw % (2 * FILL_SPREAD),
        }
    }

    fn seem_random(&mut self, key: &[u8], next_key: &[u8], columns: FirstColumn) -> bool {
        // Find the column in which the two first differ.
        let (common, mut column) = (common_bytes(key, next_key), 0..0);
        while column.end <= common && column.end < key.len() {
            let rest = &key[column.end..];
            let length = columns(rest).unwrap_or(rest.len()).clamp(1, rest.len());
            column = column.end..column.end + length;
        }
        if column.end < common + RANDOM_KEY_BYTES {
            return false;
        }
        if column.start == 0 || self.beginnings.len() == RANDOM_BEGINNINGS {
            return true;
        }
        let beginning = [key[column.start], key[column.start + 1]];
        if !self.beginnings.contains(&beginning) {
            self.beginnings.push(beginning);
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of leaves, in percent, that are filled as for random keys. A column is a tag and eight bytes.
    fn loose_percent(key_of: fn(u64) -> Vec<u64>) -> usize {
        let column = |number: u64| [&[0xdf][..], &number.to_be_bytes()].concat();
        let encode = |row| key_of(row).into_iter().flat_map(column).collect::<Vec<u8>>();
        let mut keys: Vec<_> = (0..100_000).map(encode).collect();
        keys.sort_unstable();
        let columns: FirstColumn = |_| Some(9);
        let mut fill = LoadFill::of(0..keys.len(), |at| &keys[at], columns);
        let is_loose = |leaf: &&[Vec<u8>]| fill.seem_random(&leaf[0], &leaf[1], columns);
        keys.chunks(100).filter(is_loose).count() / 10
    }

    fn random(row: u64) -> u64 {
        xxh3_64(&row.to_le_bytes()) >> 1
    }

    #[test]
    fn only_random_numbers_leave_their_leaves_room_in_whichever_column_they_are() {
        const FIVE_YEARS_IN_MS: u64 = 5 * 365 * 86_400_000;
        let random_keys: [fn(u64) -> Vec<u64>; 3] = [
            |row| vec![random(row)],
            |row| vec![row / 600, random(row)],
            |row| vec![1, 7, random(row)],
        ];
        let rising_keys: [fn(u64) -> Vec<u64>; 4] = [
            |row| vec![row],
            |row| vec![row % 500, row],
            |row| vec![row / 600, random(row) % FIVE_YEARS_IN_MS * 1000],
            |row| vec![row / 600, (random(row) % FIVE_YEARS_IN_MS) << 22],
        ];
        let shares = random_keys.map(loose_percent);
        assert!(shares.iter().all(|&share| share > 95), "{shares:?}");
        assert_eq!(rising_keys.map(loose_percent), [0; 4]);
    }
}
