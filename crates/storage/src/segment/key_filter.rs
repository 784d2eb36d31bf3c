//! Bloom filters of the keys in leaves, which answer probes without a disk read (R14).
//!
//! A leaf gets a filter when it is first probed, or when its neighbours are (`background/filters.rs`). The
//! filter then takes in the keys of each later record for the leaf.
//! Keys are never taken out, so it is true at every point from its start on. It is
//! made anew whenever the leaf is read, as it is for a false positive.
//!
//! A filter is a cache entry of about a twentieth of its page's size, and nothing relies on keeping it.
//! Each segment holds its own under its own lock, and all draw on one [`FilterRoom`].

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ledgerline_log::page::{CAPACITY, KeyHash, visit_added_keys};
use ledgerline_log::{Lsn, Page, PageId};

use crate::layer::changes::Changes;
use crate::layer::{ClockMap, allocated};
use crate::segment::Segment;
use crate::segment::tail::{self, Tail};

/// A filter has this many bits for each key that its leaf could hold. A full leaf's then gives one false positive
/// in a hundred, and that of a leaf which has just been split one in two thousand.
const BITS_PER_KEY: usize = 10;
const BITS_SET_PER_KEY: u32 = 5;
/// About what a filter takes beside its words, in a table that is two thirds full.
const ENTRY_BYTES: usize = 80;
/// A segment gives its filters up once it has had no probe for this many flushes, since keeping them
/// true costs a look-up for each of its records.
const MAX_IDLE_FLUSHES: u32 = 8;
/// Filters that were made in bulk are dropped if they are still unused this many flushes after the last.
const FLUSHES_ON_TRIAL: u32 = 16;
/// The segments' weights are halved once they add up to this.
const REMEMBERED_PROBES: usize = 1 << 16;
/// A segment with less than its part may overdraw the room by this fraction, until the others give way.
const OVERDRAFT_SHARE: usize = 16;

/// The memory that a node's filters share. While it is full, no segment keeps more than its part, which is
/// in proportion to its probes. So a copy that is asked only while another is late takes little.
pub struct FilterRoom {
    capacity: usize,
    used: AtomicUsize,
    /// The sum of the segments' weights.
    weight: AtomicUsize,
}

/// The part of a segment's state that keeps the filters of its pages true.
#[derive(Default)]
pub struct Filters(Option<Series>);

/// The filters that have been made since the segment last let records pass unseen.
struct Series {
    filters: ClockMap<PageId, Filter>,
    /// Each of them has the keys of its page's records up to this slice. It is durable, so no cut
    /// touches it, and it is never before the tail's base.
    covered: Lsn,
    /// Counts its recent probes, and is never zero.
    weight: usize,
    idle_flushes: u32,
    /// The flushes that are left until the unused filters are dropped, or zero if that is not due.
    trial_flushes: u32,
    room: Arc<FilterRoom>,
}

pub struct Filter {
    /// The filter may lack keys that the page lost up to this batch.
    since: Lsn,
    /// There is always at least one.
    words: Box<[u64]>,
}

impl FilterRoom {
    pub fn new(capacity: usize) -> Arc<Self> {
        Arc::new(Self { capacity, used: 0.into(), weight: 0.into() })
    }

    pub fn used_bytes(&self) -> usize {
        self.used.load(Relaxed)
    }

    /// Has each of the node's segments drop what is beyond its part, and forget some of its old probes.
    pub fn share_out<'a>(&self, segments: impl Iterator<Item = &'a Arc<Segment>>) {
        let forgets = self.weight.load(Relaxed) > REMEMBERED_PROBES;
        for segment in segments {
            if let Some(series) = &mut segment.contents.lock().filters.0 {
                series.give_way();
                series.set_weight(if forgets { series.weight.div_ceil(2) } else { series.weight });
            }
        }
    }

    /// Whether little is left. The rest is for the filters that probes ask for.
    pub fn is_full(&self) -> bool {
        self.used_bytes() > self.capacity - self.capacity / OVERDRAFT_SHARE
    }
}

impl Filter {
    /// Makes the filter of a page's keys. The page must have passed [`Page::check`].
    pub fn of(page: &Page) -> Self {
        let most_keys = page.len() * CAPACITY / page.used().max(CAPACITY / 2);
        // The allocator rounds a size up, and those bytes may as well be bits.
        let bytes = allocated((most_keys * BITS_PER_KEY).div_ceil(8));
        let words = vec![0; bytes.div_ceil(size_of::<u64>()).max(1)].into();
        let mut filter = Self { since: page.lsn(), words };
        page.key_hashes().for_each(|key| filter.add_key(key));
        filter
    }

    /// Adds the keys that a record adds. A record that makes no sense may add any key.
    fn add_record(&mut self, change: &[u8]) {
        if visit_added_keys(change, |key| self.add_key(KeyHash::of(key))).is_err() {
            self.words.fill(u64::MAX);
        }
    }

    #[inline]
    fn add_key(&mut self, key: KeyHash) {
        bits_of(key, self.words.len()).for_each(|(word, bit)| self.words[word] |= bit);
    }

    fn may_hold(&self, key: KeyHash) -> bool {
        bits_of(key, self.words.len()).all(|(word, bit)| self.words[word] & bit != 0)
    }
}

impl Filters {
    /// Says whether the page may hold the key as of the slice `upto`, which is durable and in the
    /// tail or before it. `None` if there is no filter to tell.
    pub fn may_hold(&mut self, tail: &Tail, page: PageId, key: KeyHash, upto: Lsn) -> Option<bool> {
        let series = self.0.as_mut()?;
        series.idle_flushes = 0;
        series.set_weight(series.weight + 1);
        series.advance(tail, upto);
        Some(series.filters.get(page).filter(|filter| filter.since <= upto)?.may_hold(key))
    }

    /// Says whether a probe as of `upto` would first have to take in more than so many slices.
    pub fn lags_by(&self, tail: &Tail, upto: Lsn, slices: usize) -> bool {
        self.0.as_ref().is_some_and(|it| tail.between(it.covered, upto).nth(slices).is_some())
    }

    /// Says whether the page has a filter.
    pub fn has(&mut self, page: PageId) -> bool {
        self.0.as_mut().is_some_and(|series| series.filters.peek(page).is_some())
    }

    /// Keeps the filter of a page as of the durable slice `upto`, unless records that it would need
    /// have left the tail meanwhile.
    pub fn keep(
        &mut self,
        (room, tail): (&Arc<FilterRoom>, &mut Tail),
        page: PageId,
        mut filter: Filter,
        upto: Lsn,
    ) {
        if upto < tail.base() {
            return;
        }
        let series = self.0.get_or_insert_with(|| Series::new(room.clone(), upto));
        if upto < series.covered {
            let mut later = Changes::default();
            tail.read(page, upto, series.covered, &mut later);
            (0..later.len()).for_each(|index| filter.add_record(later.get(index).1));
        }
        let bytes = size_of_val(&*filter.words) + ENTRY_BYTES;
        series.change(|filters| filters.insert(page, filter, bytes));
        series.give_way();
    }

    /// Keeps a filter that no probe has asked for yet, as [`Self::keep`] does, unless there is no room or
    /// it comes too late. Says whether it did.
    pub fn keep_unasked(
        &mut self,
        (room, tail): (&Arc<FilterRoom>, &mut Tail),
        page: PageId,
        filter: Filter,
        upto: Lsn,
    ) -> bool {
        let Some(series) = self.0.as_mut().filter(|_| upto >= tail.base() && !room.is_full())
        else {
            return false;
        };
        series.trial_flushes = FLUSHES_ON_TRIAL;
        self.keep((room, tail), page, filter, upto);
        true
    }

    /// Takes the filters a step towards the durable slice `upto`. Says whether that was the last.
    pub fn step(&mut self, tail: &Tail, upto: Lsn) -> bool {
        let Some(series) = self.0.as_mut().filter(|_| upto <= tail.end()) else { return true };
        series.advance(tail, tail.step_end(series.covered, upto));
        series.covered >= upto
    }

    /// Advances the filters to `base`, or drops them. It must be called before the slices up to
    /// `base` leave the tail.
    pub fn before_rebase(&mut self, tail: &Tail, base: Lsn) {
        let Some(series) = self.0.as_mut().filter(|_| base > tail.base()) else { return };
        series.idle_flushes += 1;
        // Layers that were copied from a peer have records that never were in the tail.
        if base > tail.end() || series.idle_flushes > MAX_IDLE_FLUSHES {
            self.0 = None;
        } else {
            series.advance(tail, base);
            if series.trial_flushes == 1 {
                series.change(ClockMap::drop_unused);
            }
            series.trial_flushes = series.trial_flushes.saturating_sub(1);
        }
    }
}

impl Series {
    fn new(room: Arc<FilterRoom>, covered: Lsn) -> Self {
        room.weight.fetch_add(1, Relaxed);
        Self {
            filters: ClockMap::default(),
            covered,
            weight: 1,
            idle_flushes: 0,
            trial_flushes: 0,
            room,
        }
    }

    fn advance(&mut self, tail: &Tail, upto: Lsn) {
        if upto <= self.covered {
            return;
        }
        for record in tail.between(self.covered, upto).flat_map(|(_, it)| tail::records(it)) {
            if let Some(filter) = self.filters.peek(record.page) {
                filter.add_record(record.change);
            }
        }
        self.covered = upto;
    }

    /// Drops the least used filters if the room is overdrawn, and this segment has more than its part.
    fn give_way(&mut self) {
        let FilterRoom { capacity, used, weight } = &*self.room;
        let (own, used) = (self.filters.bytes(), used.load(Relaxed));
        let part = *capacity as u128 * self.weight as u128 / weight.load(Relaxed) as u128;
        let beyond_part = own.saturating_sub(part as usize);
        let beyond_overdraft = used.saturating_sub(capacity + capacity / OVERDRAFT_SHARE);
        let excess = used.saturating_sub(*capacity).min(beyond_part).max(beyond_overdraft);
        self.change(|filters| filters.evict_down_to(own.saturating_sub(excess)));
    }

    fn set_weight(&mut self, weight: usize) {
        self.room.weight.fetch_add(weight.wrapping_sub(self.weight), Relaxed);
        self.weight = weight;
    }

    /// Changes the filters, and accounts for the bytes that they come to take or give up.
    fn change(&mut self, change: impl FnOnce(&mut ClockMap<PageId, Filter>)) {
        let before = self.filters.bytes();
        change(&mut self.filters);
        self.room.used.fetch_add(self.filters.bytes().wrapping_sub(before), Relaxed);
    }
}

impl Drop for Series {
    fn drop(&mut self) {
        self.room.used.fetch_sub(self.filters.bytes(), Relaxed);
        self.set_weight(0);
    }
}

/// The key's bits in a filter of so many words, each as a word's index and a mask.
#[inline]
fn bits_of(KeyHash(hash): KeyHash, words: usize) -> impl Iterator<Item = (usize, u64)> {
    let first = hash as u32;
    let step = (hash >> 32) as u32;
    (0..BITS_SET_PER_KEY).map(move |turn| {
        let fraction = u64::from(first.wrapping_add(step.wrapping_mul(turn)));
        let place = (fraction * 64 * words as u64) >> 32;
        (place as usize / 64, 1 << (place % 64))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY: usize = 100_000;

    fn fill(filters: &mut Filters, room: &Arc<FilterRoom>, pages: u64) {
        for page in (0..pages).map(PageId) {
            let filter = Filter::of(&Page::zeroed());
            filters.may_hold(&Tail::default(), page, KeyHash(0), Lsn::ZERO);
            filters.keep((room, &mut Tail::default()), page, filter, Lsn::ZERO);
            assert!(room.used_bytes() <= CAPACITY + CAPACITY / OVERDRAFT_SHARE);
        }
    }

    fn bytes(filters: &Filters) -> usize {
        filters.0.as_ref().unwrap().filters.bytes()
    }

    #[test]
    fn a_segment_may_fill_the_room_and_gives_way_to_another_as_that_is_probed() {
        let room = FilterRoom::new(CAPACITY);
        let (mut first, mut second) = (Filters::default(), Filters::default());
        fill(&mut first, &room, 5000);
        assert!(bytes(&first) > CAPACITY * 99 / 100);
        for _ in 0..OVERDRAFT_SHARE {
            fill(&mut second, &room, 100);
            first.0.as_mut().unwrap().give_way();
        }
        assert!(bytes(&second) < CAPACITY / 8);
        for _ in 0..OVERDRAFT_SHARE {
            fill(&mut second, &room, 5000);
            first.0.as_mut().unwrap().give_way();
        }
        assert!(bytes(&second) > CAPACITY * 3 / 4);
        drop((first, second));
        assert_eq!(room.used_bytes(), 0);
    }
}
