//! Bloom filters that evicted leaves leave behind, to prove that a key is new (R14).
//!
//! A leaf's summary proves that only for keys that rise with time. But ids from many clients drift
//! apart, so a slow client inserts into leaves that the others left long ago. Without a proof it would
//! wait for a read each time, and fall further behind. A filter takes a thirtieth of its leaf's room.
//!
//! Filters are neither logged nor stored. A new writer reads each such leaf once, and makes its own.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering::Relaxed};

use ledgerline_log::page::{CAPACITY, visit_added_keys};
use ledgerline_log::{Lsn, Page, PageId};

use super::{Cache, Entry, State};

/// A filter has this many bits for each key that the leaf could hold. A full leaf's filter then
/// fails for about one new key in a hundred.
const BITS_PER_KEY: usize = 11;
/// All of a key's bits are in one word, so that a test is one read of memory.
const BITS_SET_PER_KEY: u32 = 6;
/// How many looks of the clock an unused filter survives. It is in proportion to a packed page's,
/// for the room that each takes.
const FULL_CREDIT: u8 = 160;
/// Filters age quickly while they take more than this fraction of the cache. That bounds the harm of
/// keys so random that no filter is used twice.
const MAX_SHARE: usize = 3;
/// While inner pages are short of room, filters have only this fraction. A key without a filter costs a
/// probe, but one without its parent costs a read and then a probe.
const CROWDED_SHARE: usize = 16;
/// A leaf that is read after its filter gave fewer proofs than this has been read early.
const LEAST_PROOFS_PER_READ: u8 = 4;
/// A leaf that is read early so many times in a row is wanted for more than inserts. Retries and false
/// positives make that happen once or twice to any leaf.
const MAX_EARLY_READS: u64 = 3;
/// A candidate's early reads are counted above its id, which has this many bits.
const ID_BITS: u32 = 32;

pub(super) struct KeyFilter {
    /// Has the bits of every key that the leaf had at `since`, or has gained since. None is ever cleared.
    words: Box<[u128]>,
    /// The leaf's LSN when it was evicted.
    since: Lsn,
    credit: AtomicU8,
    /// Counted up to [`LEAST_PROOFS_PER_READ`]. A race may lose one, which does no harm.
    proofs: AtomicU8,
}

/// The leaves that deserve a filter. Each id has one place, and holds it until another takes it.
pub(super) struct Candidates {
    /// Allocated when first needed, so that a cache in which all fits pays nothing.
    ids: OnceLock<Box<[AtomicU64]>>,
    places: usize,
}

impl KeyFilter {
    fn of(leaf: &Page) -> Self {
        let most_keys = (leaf.len() * CAPACITY).checked_div(leaf.used()).unwrap_or(1);
        let words = vec![0; (most_keys * BITS_PER_KEY).div_ceil(128)].into();
        let mut filter =
            Self { words, since: leaf.lsn(), credit: FULL_CREDIT.into(), proofs: 0.into() };
        for slot in 0..leaf.len() {
            filter.add(leaf.cell(slot).key);
        }
        filter
    }

    /// Returns the key's word, and its bits in that word.
    #[inline]
    fn bits_of(&self, key: &[u8]) -> (usize, u128) {
        let hash = xxhash_rust::xxh3::xxh3_64(key);
        let word = ((hash >> 48) * self.words.len() as u64) >> 16;
        let bits = (0..BITS_SET_PER_KEY).fold(0, |bits, nth| bits | 1 << (hash >> (7 * nth) & 127));
        (word as usize, bits)
    }

    #[inline]
    fn add(&mut self, key: &[u8]) {
        let (word, bits) = self.bits_of(key);
        self.words[word] |= bits;
    }

    #[inline]
    fn may_have(&self, key: &[u8]) -> bool {
        let (word, bits) = self.bits_of(key);
        self.words[word] & bits == bits
    }

    /// Takes in a record of the leaf. One that makes no sense may add any key, so the filter then
    /// admits every key until the clock drops it.
    pub fn follow(&mut self, change: &[u8]) {
        if visit_added_keys(change, |key| self.add(key)).is_err() {
            self.words.fill(u128::MAX);
            *self.credit.get_mut() = 0;
        }
    }

    /// Returns the bytes that the filter takes. They include its entry, since filters are many
    /// enough to overflow their buckets.
    pub fn bytes(&self) -> usize {
        size_of_val(&*self.words) + size_of::<Entry>()
    }

    /// Takes so much credit. False if there was none left.
    pub fn survive_look(&mut self, cost: u8) -> bool {
        let credit = self.credit.get_mut();
        let survives = *credit > 0;
        *credit = credit.saturating_sub(cost);
        survives
    }
}

impl Candidates {
    pub fn new(places: usize) -> Self {
        Self { ids: OnceLock::new(), places }
    }

    fn set(&self, leaf: PageId, early_reads: u64) {
        let ids = self.ids.get_or_init(|| (0..self.places).map(|_| 0.into()).collect());
        ids[leaf.0 as usize % self.places].store(early_reads << ID_BITS | leaf.0, Relaxed);
    }

    /// Returns how many times in a row the leaf has been read early, if it is a candidate.
    fn early_reads(&self, leaf: PageId) -> Option<u64> {
        let held = self.ids.get()?[leaf.0 as usize % self.places].load(Relaxed);
        (held % (1 << ID_BITS) == leaf.0).then_some(held >> ID_BITS)
    }

    pub fn has(&self, leaf: PageId) -> bool {
        self.early_reads(leaf).is_some()
    }

    /// Whether a filter would serve the leaf's users as well as a packed copy, which takes several times
    /// the room and must be unpacked for each insert.
    pub fn is_only_inserted_into(&self, leaf: PageId) -> bool {
        self.early_reads(leaf).is_some_and(|reads| reads < MAX_EARLY_READS)
    }

    /// Notes that the leaf has to be read although it has this filter.
    pub fn note_read(&self, leaf: PageId, filter: &KeyFilter) {
        let is_early = filter.proofs.load(Relaxed) < LEAST_PROOFS_PER_READ;
        let one_more = MAX_EARLY_READS.min(self.early_reads(leaf).unwrap_or(0) + 1);
        self.set(leaf, if is_early { one_more } else { 0 });
    }
}

impl Cache {
    /// Notes that the leaf has gained a key that its summary could not prove new, and is likely to
    /// gain more.
    pub fn want_filter(&self, leaf: PageId) {
        if !self.filter_candidates.has(leaf) {
            self.filter_candidates.set(leaf, 0);
        }
    }

    /// Notes that `new` has been split off `old`, and so will take the same kind of keys.
    pub fn share_want_of_filter(&self, old: PageId, new: PageId) {
        if self.filter_candidates.has(old) {
            self.want_filter(new);
        }
    }

    /// Whether the leaf has a filter in its place. It waits for no latch, and may then say no.
    pub fn has_filter(&self, leaf: PageId) -> bool {
        let is_filter = |it: &Entry| it.id == leaf && matches!(it.state, State::Filtered(_));
        self.bucket(leaf).try_read().is_some_and(|bucket| bucket.iter().any(is_filter))
    }

    /// Asks the leaf's filter, if it has one, whether the leaf lacks the key as of the batch
    /// `as_of`. If that is proven, returns the last batch on which the answer depends. It waits for
    /// no latch, so its caller may hold others.
    #[inline]
    pub fn filter_proves_absent(&self, leaf: PageId, key: &[u8], as_of: Lsn) -> Option<Lsn> {
        let bucket = self.bucket(leaf).try_read().filter(|_| !self.is_closed())?;
        let State::Filtered(filter) = &bucket.iter().find(|entry| entry.id == leaf)?.state else {
            return None;
        };
        // A filter knows nothing of the keys that left its leaf before it was made.
        if filter.since > as_of || filter.may_have(key) {
            return None;
        }
        filter.credit.store(FULL_CREDIT, Relaxed);
        filter.proofs.store(LEAST_PROOFS_PER_READ.min(filter.proofs.load(Relaxed) + 1), Relaxed);
        Some(filter.since)
    }

    /// Returns the filter that is to take the place of a page that is being dropped, if it deserves
    /// one.
    pub(super) fn filter_for(&self, id: PageId, page: &Page) -> Option<KeyFilter> {
        if page.level() > 0 || !self.filter_candidates.has(id) {
            return None;
        }
        let filter = KeyFilter::of(page);
        self.tally.filter_bytes.fetch_add(filter.bytes(), Relaxed);
        self.counters.cache_filters.inc();
        Some(filter)
    }

    /// Accounts for a filter that is being dropped, and returns how many bytes that frees.
    pub(super) fn count_dropped_filter(&self, filter: &KeyFilter) -> usize {
        self.tally.filter_bytes.fetch_sub(filter.bytes(), Relaxed);
        filter.bytes()
    }

    /// Returns the credit that a look of the clock takes from each filter. It rises smoothly with
    /// their excess over their share, so that the least used go, and not all at once.
    pub(super) fn cost_of_filter_look(&self) -> u8 {
        let share = self.capacity / if self.is_crowded() { CROWDED_SHARE } else { MAX_SHARE };
        let bytes = self.tally.filter_bytes.load(Relaxed);
        (1 + bytes.saturating_sub(share) * usize::from(u8::MAX) / share)
            .try_into()
            .unwrap_or(u8::MAX)
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_log::page::{Cell, Change};

    use super::*;

    fn record(write: impl FnOnce(&mut Change<'_>)) -> Vec<u8> {
        let mut bytes = Vec::new();
        write(&mut Change(&mut bytes));
        bytes
    }

    fn filter_of_even_keys(count: u64) -> KeyFilter {
        let keys: Vec<_> = (0..count).map(|number| (2 * number).to_be_bytes()).collect();
        let mut leaf = Page::zeroed();
        let change = record(|change| {
            change.format(1, 0);
            change.insert(0, keys.iter().map(|key| Cell::new(key, &[0; 20])));
        });
        leaf.apply(Lsn(1), &change).unwrap();
        KeyFilter::of(&leaf)
    }

    #[test]
    fn a_filter_admits_its_leafs_keys_and_those_written_blind_and_few_others() {
        let mut filter = filter_of_even_keys(100);
        for number in 100..200_u64 {
            filter.follow(&record(|change| {
                change.delete(&(2 * number - 200).to_be_bytes());
                change.put(&(2 * number).to_be_bytes(), &[0; 20]);
            }));
        }
        assert!((0..200_u64).all(|number| filter.may_have(&(2 * number).to_be_bytes())));
        let odd_keys = (0..10_000_u64).map(|number| (2 * number + 1).to_be_bytes());
        assert!(odd_keys.filter(|key| filter.may_have(key)).count() < 150);
    }

    #[test]
    fn a_record_that_makes_no_sense_makes_a_filter_admit_every_key() {
        let mut filter = filter_of_even_keys(100);
        let whole = record(|change| change.put(b"key", b"value"));
        filter.follow(&whole[..whole.len() - 1]);
        assert!((0..1000_u64).all(|number| filter.may_have(&number.to_be_bytes())));
    }
}
