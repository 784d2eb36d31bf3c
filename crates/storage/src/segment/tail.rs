//! A segment's slices after its last layer, in memory, with no hole among them.
//!
//! Adding a slice is a copy to the end of two vectors. The index by page is built only when a read
//! needs it, so a copy that serves no reads never pays for one.

use std::iter::successors;

use ledgerline_log::prefetch::{self, End};
use ledgerline_log::{Lsn, PageId, Record, Records, varint};

use crate::layer::changes::Changes;

/// A tail's vectors grow by at least this many items, so that a short tail is not moved for every
/// slice.
const LEAST_GROWTH: usize = 64;
/// A reader is seldom more than this many slices behind.
const RECENT_SLICES: usize = 32;
/// The journal's task waits while a tail is locked, and one busy segment's may have all of the journal.
/// So long work on a tail is done in steps of about this much, a fraction of a millisecond each.
const STEP_BYTES: usize = 128 << 10;
/// An index is made anew, with more chains, once the tail has this much for each.
const MOST_BYTES_PER_CHAIN: usize = 128;
/// A small record takes about this much.
const USUAL_RECORD_BYTES: usize = 12;
/// Records are sorted by so many bits of their pages at a time. Fewer records than those have values are compared.
const RADIX_BITS: u32 = 11;

#[derive(Default)]
pub struct Tail {
    /// The slice before the first.
    base: Lsn,
    /// The slices' records, all well formed.
    bytes: Vec<u8>,
    /// Each slice's LSN, and where it ends in `bytes`.
    slices: Vec<(Lsn, usize)>,
    index: PageIndex,
}

/// Says where each page's records are, in the first `slices`.
#[derive(Default)]
struct PageIndex {
    slices: usize,
    /// The last place of each chain. Pages with the same hash share one, so adding a record compares
    /// nothing, and need not wait for memory. Their number is zero or a power of two.
    newest: Vec<u32>,
    places: Vec<RecordPlace>,
    /// Kept only for its allocation.
    found: Vec<usize>,
}

#[inline]
fn chain_of(page: PageId, chains: usize) -> usize {
    (page.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize & (chains - 1)
}

/// There is one for each record, and many records are not much larger, so it leaves out the LSN.
#[derive(Clone, Copy)]
struct RecordPlace {
    /// Of the encoded record. A tail is in the journal too, which has 2 GiB at most.
    offset: u32,
    /// The place of the chain's record before this one; out of range if there is none.
    previous: u32,
}

/// One record of a tail that is being flushed.
#[derive(Clone, Copy)]
pub struct SortedRecord {
    pub page: PageId,
    slice: u32,
    /// Of the encoded record.
    offset: u32,
}

/// Says where a tail's next slice will go, unless a flush has moved that.
#[derive(Clone, Copy, Default)]
pub struct Ends {
    bytes: End,
    slices: End,
}

impl Ends {
    /// Prefetches the memory that adding `records` will touch.
    #[inline]
    pub fn prefetch(self, records: &[u8]) {
        self.bytes.prefetch(records.len());
        self.slices.prefetch(0);
    }
}

impl Tail {
    pub fn new(base: Lsn) -> Self {
        Self { base, ..Self::default() }
    }

    pub fn base(&self) -> Lsn {
        self.base
    }

    #[inline]
    pub fn end(&self) -> Lsn {
        self.slices.last().map_or(self.base, |&(lsn, _)| lsn)
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// About what it has allocated, with its index.
    pub fn memory_bytes(&self) -> usize {
        let PageIndex { newest, places, .. } = &self.index;
        self.bytes.capacity()
            + self.slices.capacity() * size_of::<(Lsn, usize)>()
            + places.capacity() * size_of::<RecordPlace>()
            + newest.capacity() * size_of::<u32>()
    }

    #[inline]
    pub fn ends(&self) -> Ends {
        Ends { bytes: End::of(&self.bytes), slices: End::of(&self.slices) }
    }

    #[inline]
    pub fn push(&mut self, lsn: Lsn, records: &[u8]) {
        debug_assert!(lsn > self.end());
        make_room(&mut self.bytes, records.len());
        make_room(&mut self.slices, 1);
        self.bytes.extend_from_slice(records);
        self.slices.push((lsn, self.bytes.len()));
    }

    /// Each step of a search is a wait for memory, and most reads want all of the tail or nearly all. So
    /// the search is kept to the last slices if it can be.
    fn count_upto(&self, lsn: Lsn) -> usize {
        if lsn <= self.base {
            return 0;
        }
        let older = self.slices.len().saturating_sub(RECENT_SLICES);
        let is_recent = self.slices.get(older).is_some_and(|&(at, _)| at <= lsn);
        let skipped = if is_recent { older } else { 0 };
        skipped + self.slices[skipped..].partition_point(|&(at, _)| at <= lsn)
    }

    fn start(&self, slice: usize) -> usize {
        slice.checked_sub(1).map_or(0, |before| self.slices[before].1)
    }

    /// Returns the last slice at or before `lsn`, or the base.
    pub fn last_upto(&self, lsn: Lsn) -> Lsn {
        self.slices[..self.count_upto(lsn)].last().map_or(self.base, |&(lsn, _)| lsn)
    }

    /// Returns the slices in `after < lsn <= upto`, each with its encoded records.
    pub fn between(&self, after: Lsn, upto: Lsn) -> impl Iterator<Item = (Lsn, &[u8])> {
        (self.count_upto(after)..self.count_upto(upto)).map(|slice| {
            let (lsn, end) = self.slices[slice];
            (lsn, &self.bytes[self.start(slice)..end])
        })
    }

    /// Returns the last slice of a step that begins after `after`, and goes no further than `upto`.
    pub fn step_end(&self, after: Lsn, upto: Lsn) -> Lsn {
        let first = self.count_upto(after);
        let limit = self.start(first) + STEP_BYTES;
        if self.bytes.len() <= limit {
            return upto;
        }
        let rest = &self.slices[first..];
        upto.min(rest[rest.partition_point(|&(_, end)| end < limit)].0)
    }

    /// Empties the tail, and gives it room for so many bytes after the slice `base`.
    pub fn restart(&mut self, base: Lsn, bytes: usize) {
        (self.base, self.index) = (base, PageIndex::default());
        self.slices.clear();
        self.bytes.clear();
        if self.bytes.capacity() < bytes {
            // Growing it would copy the old allocation.
            self.bytes = Vec::with_capacity(bytes);
        }
    }

    /// Returns the size of the slices in `after < lsn <= upto`.
    pub fn bytes_between(&self, after: Lsn, upto: Lsn) -> usize {
        self.start(self.count_upto(upto)).saturating_sub(self.start(self.count_upto(after)))
    }

    /// Takes the index a step towards `upto`. Says whether it has come that far.
    pub fn index_step(&mut self, upto: Lsn) -> bool {
        self.fit_index();
        let indexed = self.slices[..self.index.slices].last().map_or(self.base, |&(lsn, _)| lsn);
        let end = self.step_end(indexed, upto);
        self.extend_index(end);
        end == upto
    }

    /// Lists the records by page, and each page's in the order of the log.
    pub fn sort_by_page(&self) -> Vec<SortedRecord> {
        let mut sorted = Vec::with_capacity(self.bytes.len() / USUAL_RECORD_BYTES);
        for (slice, &(_, end)) in (0..).zip(&self.slices) {
            let mut rest = Records(&self.bytes[self.start(slice as usize)..end]);
            let mut start = end - rest.0.len();
            while let Some(Ok(Record { page, .. })) = rest.next() {
                let offset = u32::try_from(start).expect("a tail is no larger than the journal");
                sorted.push(SortedRecord { page, slice, offset });
                start = end - rest.0.len();
            }
        }
        sort_by_page(sorted)
    }

    #[inline]
    pub fn prefetch(&self, record: SortedRecord) {
        prefetch::for_reading(&self.bytes[record.offset as usize]);
    }

    /// Returns the record's LSN and change.
    #[inline]
    pub fn get(&self, SortedRecord { slice, offset, .. }: SortedRecord) -> (Lsn, &[u8]) {
        let record = records(&self.bytes[offset as usize..]).next().expect("it was listed");
        (self.slices[slice as usize].0, record.change)
    }

    /// Drops the slices from the first annulled one on. True if there was one.
    pub fn annul(&mut self, is_annulled: impl Fn(Lsn) -> bool) -> bool {
        // What follows an annulled slice links to it, and so is annulled too.
        let live = self.slices.partition_point(|&(lsn, _)| !is_annulled(lsn));
        if live == self.slices.len() {
            return false;
        }
        self.bytes.truncate(self.start(live));
        self.slices.truncate(live);
        self.index = PageIndex::default();
        true
    }

    /// Layers now cover everything up to the slice `base`, which may lie past the end.
    pub fn rebase(&mut self, base: Lsn) {
        if base <= self.base {
            return;
        }
        give_up_room(&mut self.bytes);
        give_up_room(&mut self.slices);
        let count = self.count_upto(base);
        let dropped = self.start(count);
        self.bytes.drain(..dropped);
        self.slices.drain(..count);
        self.slices.iter_mut().for_each(|(_, end)| *end -= dropped);
        self.base = base;
        self.index = PageIndex::default();
    }

    /// Adds the page's records in `after < lsn <= upto`.
    pub fn read(&mut self, page: PageId, after: Lsn, upto: Lsn, out: &mut Changes) {
        self.extend_index(upto);
        let last = self.index.newest[chain_of(page, self.index.newest.len())];
        let wanted = self.start(self.count_upto(after))..self.start(self.count_upto(upto));
        let PageIndex { places, found, .. } = &mut self.index;
        let at = |place: u32| places.get(place as usize).copied();
        let offsets = successors(at(last), |place| at(place.previous)).map(|it| it.offset as usize);
        found.clear();
        for offset in offsets.take_while(|&it| it >= wanted.start).filter(|&it| it < wanted.end) {
            prefetch::for_reading(&self.bytes[offset]);
            found.push(offset);
        }
        let mut slices = &self.slices[..];
        for &offset in found.iter().rev() {
            slices = from_offset(slices, offset);
            if let Some(record) = records(&self.bytes[offset..]).next().filter(|it| it.page == page)
            {
                out.push(slices[0].0, record.change);
            }
        }
    }

    /// Begins the index anew if it has too few chains.
    fn fit_index(&mut self) {
        if self.bytes.len() >= self.index.newest.len() * MOST_BYTES_PER_CHAIN {
            let chains = (4 * self.bytes.len() / MOST_BYTES_PER_CHAIN).next_power_of_two();
            self.index = PageIndex { newest: vec![u32::MAX; chains], ..PageIndex::default() };
        }
    }

    fn extend_index(&mut self, upto: Lsn) {
        self.fit_index();
        while let Some(&(_, end)) = self.slices.get(self.index.slices).filter(|it| it.0 <= upto) {
            let mut rest = Records(&self.bytes[self.start(self.index.slices)..end]);
            let mut offset = end - rest.0.len();
            let PageIndex { newest, places, .. } = &mut self.index;
            while let Some(Ok(record)) = rest.next() {
                let chain = chain_of(record.page, newest.len());
                let previous = std::mem::replace(&mut newest[chain], places.len() as u32);
                make_room(places, 1);
                let start = u32::try_from(offset).expect("a tail is no larger than the journal");
                places.push(RecordPlace { offset: start, previous });
                offset = end - rest.0.len();
            }
            self.index.slices += 1;
        }
    }

    /// Encodes the slices after `after` for a peer, until `out` holds `limit` bytes. Returns the
    /// last of them, or `after` if there is none.
    pub fn encode_after(&self, after: Lsn, limit: usize, out: &mut Vec<u8>) -> Lsn {
        let mut previous = after;
        for (lsn, records) in self.between(after, Lsn::MAX) {
            if out.len() >= limit {
                break;
            }
            varint::put(out, lsn.0 - previous.0);
            varint::put_bytes(out, records);
            previous = lsn;
        }
        previous
    }
}

/// A stable radix sort. A segment's pages differ in some twenty bits, so it takes two passes where comparing
/// takes sixteen, and every copy sorts every record.
fn sort_by_page(mut records: Vec<SortedRecord>) -> Vec<SortedRecord> {
    const VALUES: usize = 1 << RADIX_BITS;
    if records.len() < VALUES {
        records.sort_by_key(|record| record.page);
        return records;
    }
    let mut differing = records.iter().fold(0, |bits, it| bits | (it.page.0 ^ records[0].page.0));
    let mut moved = records.clone();
    while differing != 0 {
        let shift = differing.trailing_zeros();
        differing &= !((VALUES as u64 - 1) << shift);
        let digit = |record: &SortedRecord| (record.page.0 >> shift) as usize % VALUES;
        let (mut places, mut next) = ([0; VALUES], 0);
        for record in &records {
            places[digit(record)] += 1;
        }
        for place in &mut places {
            next += std::mem::replace(place, next);
        }
        for record in &records {
            let place = &mut places[digit(record)];
            moved[*place] = *record;
            *place += 1;
        }
        std::mem::swap(&mut records, &mut moved);
    }
    records
}

/// The slices from the one that holds the byte at `offset`. The records of a busy page lie close
/// together, so the search starts at the front and doubles its steps.
#[inline]
fn from_offset(slices: &[(Lsn, usize)], offset: usize) -> &[(Lsn, usize)] {
    let mut reach = 1;
    while reach < slices.len() && slices[reach - 1].1 <= offset {
        reach *= 2;
    }
    let candidates = &slices[reach / 2..reach.min(slices.len())];
    &slices[reach / 2 + candidates.partition_point(|&(_, end)| end <= offset)..]
}

/// Tails are most of a node's memory, so they grow by a quarter and not by doubling.
#[inline]
fn make_room<T>(items: &mut Vec<T>, more: usize) {
    if items.capacity() - items.len() < more {
        items.reserve_exact(more.max(items.len() / 4).max(LEAST_GROWTH));
    }
}

/// Gives up what a past burst needed. Under a steady load a tail stays where it is.
fn give_up_room<T>(items: &mut Vec<T>) {
    if items.capacity() > 2 * items.len() {
        items.shrink_to(items.len() * 5 / 4);
    }
}

/// The records of slices that have been let into a tail.
#[inline]
pub fn records(encoded: &[u8]) -> impl Iterator<Item = Record<'_>> {
    Records(encoded).map_while(Result::ok)
}

#[inline]
pub fn well_formed(encoded: &[u8]) -> bool {
    Records(encoded).all(|record| record.is_ok())
}

#[cfg(test)]
mod tests {
    use ledgerline_simhost::Rng;

    use super::*;

    #[test]
    fn records_are_sorted_by_page_and_then_as_in_the_log_whichever_bits_differ() {
        let mut rng = Rng::new(1);
        for mask in [0, 1, 0xff, 0xf_ffff, 0x3_0000_0f00, 1 << 63 | 7, u64::MAX] {
            for count in [0, 100, 5000] {
                let page = |_| PageId(rng.next_u64() & mask | 1 << 40);
                let numbered = (0..count).map(page).zip(0..);
                let records =
                    numbered.map(|(page, offset)| SortedRecord { page, slice: 0, offset });
                let sorted = sort_by_page(records.collect());
                assert_eq!(sorted.len(), count);
                assert!(sorted.is_sorted_by(|a, b| (a.page, a.offset) < (b.page, b.offset)));
            }
        }
    }
}
