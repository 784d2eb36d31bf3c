//! Bloom filters of the keys in leaves, which answer probes without a disk read (R14).
//!
//! A leaf gets a filter when it is first probed, or when its neighbours are (`background/filters.rs`), or when
//! a split makes it in a tree that is being probed. The filter then takes in the keys of each later record for the leaf.
//! Keys are never taken out, so it is true at every point from its start on. It is
//! made anew whenever a probe has the leaf read, as a false positive does, and when the leaf is split (`full_leaves.rs`).
//!
//! A filter is a cache entry of about a twentieth of its page's size, and nothing relies on keeping it.
//! Each segment holds its own under its own lock, and all draw on one [`FilterRoom`].

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ledgerline_log::page::{KeyHash, formatted_leaf_tree};
use ledgerline_log::{Lsn, Page, PageId};

use crate::layer::ClockMap;
use crate::layer::changes::{Changes, Version};
use crate::segment::Segment;
use crate::segment::bloom::Filter;
use crate::segment::full_leaves::FullLeaves;
use crate::segment::tail::{self, Tail};

/// About what a filter takes beside its words, in a table that is two thirds full.
const ENTRY_BYTES: usize = 80;
/// A segment gives its filters up once it has had no probe for this many flushes, since keeping them
/// true costs a look-up for each of its records.
const MAX_IDLE_FLUSHES: u32 = 8;
/// After so many flushes, the filters that have never been used are dropped, unless their kind is of use.
const FLUSHES_ON_TRIAL: u32 = 16;
/// Filters are worth making in bulk if more than one probe in this many finds none. Fewer are those that
/// come here only because another copy is late.
pub const PROBES_PER_UNFILTERED: u64 = 32;
/// Bounds the trees whose leaves get filters unasked.
const MAX_TREES: usize = 64;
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
    /// Each of them has the keys of its page's records up to this slice. It is durable, so only a cut that
    /// loses commits touches it, and it is never before the tail's base.
    covered: Lsn,
    /// No filter has seen a later slice than this.
    newest_seen: Lsn,
    /// Counts its recent probes, and is never zero.
    weight: usize,
    idle_flushes: u32,
    trial: Trial,
    /// The new leaves of these get filters.
    trees: Trees,
    /// These have taken their records up to `covered` too.
    full_leaves: FullLeaves,
    /// It has had all that the segment's saved filters can give it.
    is_restored: bool,
    room: Arc<FilterRoom>,
}

/// Counts, over some flushes, what the filters that no probe asked for have been good for.
#[derive(Default)]
struct Trial {
    flushes: u32,
    probes: u64,
    made: u64,
    /// Probes that would otherwise have found no filter.
    first_uses: u64,
}

/// The trees that have lately been probed. The one that came first makes way.
#[derive(Default)]
pub struct Trees(VecDeque<u64>);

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

impl Trees {
    /// Says whether the tree is new here.
    pub fn add(&mut self, tree: u64) -> bool {
        let is_new = !self.0.contains(&tree);
        if is_new {
            if self.is_full() {
                self.0.pop_front();
            }
            self.0.push_back(tree);
        }
        is_new
    }

    pub fn is_full(&self) -> bool {
        self.0.len() == MAX_TREES
    }

    /// Makes the page's filter, if it is a sound leaf of one of the trees.
    pub fn filter_of(&self, page: &Page) -> Option<Filter> {
        let is_wanted = page.level() == 0 && self.0.contains(&page.tree());
        (is_wanted && page.check().is_ok()).then(|| Filter::of(page))
    }

    /// Does the same for the page that a record formats, as a split does. Any other record gives `None`.
    #[inline]
    fn filter_of_record(&self, lsn: Lsn, change: &[u8]) -> Option<Filter> {
        formatted_leaf_tree(change).filter(|tree| self.0.contains(tree))?;
        let mut page = Page::zeroed();
        page.apply(lsn, change).ok()?;
        self.filter_of(&page)
    }
}

impl Trial {
    /// Just after they are made in bulk, most filters of a large tree have yet to be used, and yet they answer
    /// most probes. Later they answer few, but are used about as fast as splits make them.
    fn has_passed(&self) -> bool {
        self.first_uses * PROBES_PER_UNFILTERED > self.probes || self.first_uses * 2 > self.made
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
        series.trial.probes += 1;
        let (filter, is_first_use) = series.filters.get_noting_use(page)?;
        series.trial.first_uses += u64::from(is_first_use);
        (filter.since <= upto).then(|| filter.may_hold(key))
    }

    /// Says whether a probe as of `upto` would first have to take in more than so many slices.
    pub fn lags_by(&self, tail: &Tail, upto: Lsn, slices: usize) -> bool {
        let lagging = self.0.as_ref().filter(|series| series.covered < upto);
        lagging.is_some_and(|it| tail.between(it.covered, upto).nth(slices).is_some())
    }

    /// Counts the segment's recent probes.
    pub fn weight(&self) -> usize {
        self.0.as_ref().map_or(0, |series| series.weight)
    }

    /// What the filters take in memory.
    pub fn bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |series| series.filters.bytes())
    }

    /// Notes that a probe has had this leaf read. Its filter is then not among the unused.
    pub fn note_probed(&mut self, page: PageId, tree: u64) {
        if let Some(series) = &mut self.0 {
            series.filters.get(page);
            series.trees.add(tree);
        }
    }

    /// Has the leaves that splits add to this tree get filters, while the segment keeps any.
    pub fn follow_splits_of(&mut self, tree: u64) {
        if let Some(series) = &mut self.0 {
            series.trees.add(tree);
        }
    }

    pub fn trees(&self) -> Vec<u64> {
        self.0.iter().flat_map(|series| &series.trees.0).copied().collect()
    }

    pub fn is_restored(&self) -> bool {
        self.0.as_ref().is_some_and(|series| series.is_restored)
    }

    /// Begins to keep filters, if need be, and notes that they are restored. Says whether they already were.
    pub fn mark_restored(&mut self, room: &Arc<FilterRoom>, tail: &Tail) -> bool {
        let series = self.0.get_or_insert_with(|| Series::new(room.clone(), tail.base()));
        std::mem::replace(&mut series.is_restored, true)
    }

    /// Adds up to `count` more of the pages that have filters, and says whether it found any. If the filters
    /// change between two calls, some pages may be missed or repeated.
    pub fn list_more(&self, pages: &mut Vec<PageId>, count: usize) -> bool {
        let listed = pages.len();
        if let Some(series) = &self.0 {
            pages.extend(series.filters.keys().skip(listed).take(count));
        }
        pages.len() > listed
    }

    /// Returns the durable slice up to which the filters have taken in all records, or zero if there are none.
    pub fn covered(&self) -> Lsn {
        self.0.as_ref().map_or(Lsn::ZERO, |series| series.covered)
    }

    /// Returns the page's filter, if that has every key which the page had as of `upto`.
    pub fn true_at(&mut self, page: PageId, upto: Lsn) -> Option<&Filter> {
        let series = self.0.as_mut().filter(|series| upto <= series.covered)?;
        series.filters.peek(page).map(|filter| &*filter).filter(|filter| filter.since <= upto)
    }

    /// Says whether the page has a filter.
    pub fn has(&mut self, page: PageId) -> bool {
        self.0.as_mut().is_some_and(|series| series.filters.peek(page).is_some())
    }

    /// Keeps the filter of a page as of the durable slice `upto`, unless records that it would need
    /// have left the tail meanwhile, or the page has a filter of a later version.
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
        series.newest_seen = series.newest_seen.max(upto);
        if series.filters.peek(page).is_some_and(|kept| kept.since > upto) {
            return;
        }
        if upto < series.covered {
            let mut later = Changes::default();
            tail.read(page, upto, series.covered, &mut later);
            (0..later.len()).for_each(|index| filter.add_record(later.get(index).1));
        }
        series.insert(page, filter);
    }

    /// Takes a page that has been read as of the durable slice `upto`, in case that was in order to split it.
    pub fn expect_split(&mut self, tail: &mut Tail, id: PageId, page: &Page, upto: Lsn) {
        let is_wanted = upto >= tail.base() && FullLeaves::wants(page);
        let Some(series) = self.0.as_mut().filter(|_| is_wanted) else { return };
        if series.filters.peek(id).is_none() {
            return;
        }
        let (mut version, mut later) =
            (Version { page: page.clone(), lsn: upto }, Changes::default());
        if upto < series.covered {
            tail.read(id, upto, series.covered, &mut later);
        }
        if version.advance(&later, later.len()).is_ok() {
            series.newest_seen = series.newest_seen.max(upto);
            series.full_leaves.add(id, version);
        }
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
        series.trial.made += 1;
        self.keep((room, tail), page, filter, upto);
        true
    }

    /// Drops the filters if the tail has lost a slice that was probed, as it may when a recovery loses commits.
    /// They could lack keys which only that slice removed.
    pub fn after_cut(&mut self, tail: &Tail) {
        self.0.take_if(|series| series.newest_seen > tail.end());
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
            series.trial.flushes += 1;
            if series.trial.flushes == FLUSHES_ON_TRIAL {
                let trial = std::mem::take(&mut series.trial);
                if trial.made > 0 && !trial.has_passed() {
                    series.change(ClockMap::drop_unused);
                }
            }
        }
    }
}

impl Series {
    fn new(room: Arc<FilterRoom>, covered: Lsn) -> Self {
        room.weight.fetch_add(1, Relaxed);
        Self {
            filters: ClockMap::default(),
            covered,
            newest_seen: covered,
            weight: 1,
            idle_flushes: 0,
            trial: Trial::default(),
            trees: Trees::default(),
            full_leaves: FullLeaves::default(),
            is_restored: false,
            room,
        }
    }

    fn advance(&mut self, tail: &Tail, upto: Lsn) {
        if upto <= self.covered {
            return;
        }
        for (lsn, records) in tail.between(self.covered, upto) {
            for record in tail::records(records) {
                let after_split = self.full_leaves.apply(record.page, lsn, record.change);
                // A page that is formatted may have a filter already, which is far too small if it was empty.
                let new = after_split.or_else(|| self.trees.filter_of_record(lsn, record.change));
                if let Some(filter) = new {
                    self.trial.made += u64::from(self.filters.peek(record.page).is_none());
                    self.insert(record.page, filter);
                } else if let Some(filter) = self.filters.peek(record.page) {
                    filter.add_record(record.change);
                }
            }
        }
        (self.covered, self.newest_seen) = (upto, self.newest_seen.max(upto));
    }

    fn insert(&mut self, page: PageId, filter: Filter) {
        let bytes = filter.bytes() + ENTRY_BYTES;
        self.change(|filters| filters.insert(page, filter, bytes));
        self.give_way();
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
