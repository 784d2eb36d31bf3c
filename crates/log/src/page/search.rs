//! Searching a page in rounds. Each round asks for several cells at once, so a cold page costs three
//! waits for memory instead of eight; and searches of several pages can share those waits.
//!
//! Searches that share their waits are bound by how many cache lines they ask for. So one that knows the
//! keys around its page, from the parent, first guesses. Between 1,000 and 1,300, the key 1,100 is
//! probably a third of the way through the page, and one cell then shows it, in place of twenty.

use std::cmp::Ordering;

use super::{Page, SLOT_BYTES, SLOTS, compare_keys};
use crate::prefetch;

/// The most cells that a round looks at.
const WAYS: usize = 8;
/// A guess looks at one cell. Keys that are spread unevenly therefore cost at most so many more.
const MAX_GUESSES: u8 = 3;

/// The heads of the keys just below and just above some slots, as from `head_of`. They only guide
/// guesses, so wrong ones cost time and never change an answer.
#[derive(Clone, Copy, Default)]
pub struct Bounds {
    below: u64,
    above: u64,
}

/// The slots that the key may yet be in, or at the end of.
#[derive(Clone, Copy, Default)]
pub struct Search {
    low: usize,
    high: usize,
    /// The start of the key, as from [`head_of`].
    head: u64,
    bounds: Bounds,
    guesses: u8,
    /// The one slot that the next round looks at, if it is a guess.
    guess: Option<u16>,
}

impl Search {
    #[inline]
    pub fn new(page: &Page, first: usize, key: &[u8]) -> Self {
        Self { low: first, high: page.len().max(first), head: head_of(key), ..Self::default() }
    }

    /// Makes a search that guesses first. `bounds` are from [`Page::bounds_of_child`] of the page's parent.
    #[inline]
    pub fn within(page: &Page, first: usize, key: &[u8], bounds: Bounds) -> Self {
        let mut search = Self { bounds, ..Self::new(page, first, key) };
        search.guess = search.next_guess();
        search
    }

    #[inline]
    fn next_guess(self) -> Option<u16> {
        let (Bounds { below, above }, count) = (self.bounds, self.high - self.low);
        // Where most keys share their head with a neighbour, heads say little about slots.
        let is_telling = (below..above).contains(&self.head) && above - below >= count as u64 / 8;
        if !is_telling || count == 0 || self.guesses == MAX_GUESSES {
            return None;
        }
        let step = (self.head - below) as f64 * count as f64 / (above - below) as f64;
        Some((self.low + (step as usize).min(count - 1)) as u16)
    }

    /// How many cells the next round may look at, and the slot of each.
    #[inline(always)]
    fn pivots(self) -> (usize, impl Fn(usize) -> usize) {
        let step = (self.high - self.low).div_ceil(WAYS + 1).max(1);
        (((self.high - self.low) / step).min(WAYS), move |index| self.low + index * step + step - 1)
    }

    /// Prefetches the slots that [`Self::prefetch`] will read. A caller with dozens of searches at
    /// hand may use this in place of [`Page::prefetch_search`].
    #[inline]
    pub fn prefetch_slots(self, page: &Page) {
        match self.guess {
            Some(slot) => prefetch::for_reading(page.byte(SLOTS + usize::from(slot) * SLOT_BYTES)),
            None if self.guesses == 0 => page.prefetch_search(),
            None => {}
        }
    }

    /// Prefetches the cells of the next round.
    #[inline]
    pub fn prefetch(self, page: &Page) {
        if let Some(slot) = self.guess {
            return prefetch::for_reading(page.byte(page.offset(slot.into())));
        }
        let (count, pivot) = self.pivots();
        (0..count).for_each(|index| prefetch::for_reading(page.byte(page.offset(pivot(index)))));
    }

    /// Makes one round. The answer, once there is one, is as from [`slice::binary_search`].
    #[inline]
    pub fn narrow(&mut self, page: &Page, key: &[u8]) -> Option<Result<usize, usize>> {
        if let Some(slot) = self.guess {
            return self.try_guess(page, key, slot.into());
        }
        let (mut left, (mut right, pivot)) = (0, self.pivots());
        while left < right {
            let middle = (left + right) / 2;
            let slot = pivot(middle);
            match compare(page, slot, (self.head, key)) {
                Ordering::Less => (left, self.low) = (middle + 1, slot + 1),
                Ordering::Equal => return Some(Ok(slot)),
                Ordering::Greater => (right, self.high) = (middle, slot),
            }
        }
        (self.low == self.high).then_some(Err(self.low))
    }

    #[inline]
    fn try_guess(&mut self, page: &Page, key: &[u8], slot: usize) -> Option<Result<usize, usize>> {
        let head = head_in(page, slot);
        match compare(page, slot, (self.head, key)) {
            Ordering::Less => (self.low, self.bounds.below) = (slot + 1, head),
            Ordering::Equal => return Some(Ok(slot)),
            Ordering::Greater => (self.high, self.bounds.above) = (slot, head),
        }
        self.guesses += 1;
        self.guess = self.next_guess();
        (self.low == self.high).then_some(Err(self.low))
    }
}

impl Page {
    /// The bounds of the child in `slot` of this inner page, given the page's own. A root's are the default.
    #[inline]
    pub fn bounds_of_child(&self, slot: usize, own: Bounds) -> Bounds {
        Bounds {
            below: if slot > 0 { head_in(self, slot) } else { own.below },
            above: if slot + 1 < self.len() { head_in(self, slot + 1) } else { own.above },
        }
    }

    /// Works like [`Self::search`], for a key that is probably just after `first`, as the next of many
    /// sorted keys is.
    #[inline]
    pub fn search_onwards(&self, first: usize, key: &[u8]) -> Result<usize, usize> {
        let (mut low, mut high, mut step) = (first, self.len().max(first), 0);
        let (head, mut is_bounded) = (head_of(key), false);
        while low < high {
            let slot = if is_bounded { (low + high) / 2 } else { (low + step).min(high - 1) };
            match compare(self, slot, (head, key)) {
                Ordering::Less => (low, step) = (slot + 1, step * 2 + 1),
                Ordering::Equal => return Ok(slot),
                Ordering::Greater => (high, is_bounded) = (slot, true),
            }
        }
        Err(low)
    }
}

/// Compares the key in `slot` with a key whose head is known.
#[inline(always)]
fn compare(page: &Page, slot: usize, (head, key): (u64, &[u8])) -> Ordering {
    head_in(page, slot).cmp(&head).then_with(|| compare_keys(page.key(slot), key))
}

/// A key's first eight bytes as a number, with zeros for any that it lacks. Keys whose heads differ
/// are in the order of their heads.
#[inline]
fn head_of(key: &[u8]) -> u64 {
    match key.first_chunk() {
        Some(head) => u64::from_be_bytes(*head),
        None => key.iter().rfold(0, |head, &byte| head >> 8 | u64::from(byte) << 56),
    }
}

/// The head of the key in `slot`. For the usual lengths that is one load, however short the key is.
#[inline(always)]
fn head_in(page: &Page, slot: usize) -> u64 {
    match page.0.get(page.offset(slot)..).and_then(<[u8]>::first_chunk::<10>) {
        Some(&[length @ ..0x80, ..0x80, ref bytes @ ..]) => {
            u64::from_be_bytes(*bytes) & !u64::MAX.unbounded_shr(u32::from(length) * 8)
        }
        _ => head_of(page.cell(slot).key),
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Cell, Change};
    use super::*;
    use crate::Lsn;

    const CELLS: u64 = 200;

    fn page_of(keys: &[Vec<u8>]) -> Page {
        let (mut bytes, mut page) = (Vec::new(), Page::zeroed());
        let mut change = Change(&mut bytes);
        change.format(1, 0);
        change.insert(0, keys.iter().map(|key| Cell::new(key, b"")));
        page.apply(Lsn(1), &bytes).unwrap();
        page
    }

    /// Returns the answer, and how many cells were asked for.
    fn run(mut search: Search, page: &Page, key: &[u8]) -> (Result<usize, usize>, usize) {
        let mut cells = 0;
        loop {
            cells += if search.guess.is_some() { 1 } else { search.pivots().0 };
            if let Some(place) = search.narrow(page, key) {
                return (place, cells);
            }
        }
    }

    /// Searches for each key and for a neighbour of it. Returns the mean number of cells asked for,
    /// without guesses and with them.
    fn cells_asked_for(key_of: impl Fn(u64) -> Vec<u8>) -> [f64; 2] {
        let mut all = Vec::from_iter((0..=CELLS).map(key_of));
        all.sort();
        all.dedup();
        let (last, keys) = all.split_last().unwrap();
        let (page, mut sums) = (page_of(keys), [0, 0]);
        let bounds = Bounds { below: head_of(&keys[0]), above: head_of(last) };
        let wrong = [Bounds { below: 0, above: u64::MAX }, Bounds { below: 9, above: 3 }];
        for key in all.iter().flat_map(|key| [key.clone(), [&key[..], &[0]].concat()]) {
            let wanted = keys.binary_search(&key);
            let plain = run(Search::new(&page, 0, &key), &page, &key);
            let guessing = run(Search::within(&page, 0, &key, bounds), &page, &key);
            assert_eq!((plain.0, guessing.0), (wanted, wanted));
            sums = [sums[0] + plain.1, sums[1] + guessing.1];
            assert_eq!(page.search_onwards(0, &key), wanted);
            for bounds in wrong {
                assert_eq!(run(Search::within(&page, 0, &key, bounds), &page, &key).0, wanted);
            }
        }
        let means = sums.map(|sum| sum as f64 / (2 * all.len()) as f64);
        println!("{means:.1?}");
        means
    }

    fn scrambled(number: u64) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes())
    }

    #[test]
    fn guesses_spare_most_cells_where_keys_are_spread_evenly() {
        let keys: [fn(u64) -> Vec<u8>; 3] = [
            |at| (1000 + at).to_be_bytes().into(),
            |at| scrambled(at).to_be_bytes().into(),
            |at| [at / 3, scrambled(at)].map(u64::to_be_bytes).concat(),
        ];
        for [plain, guessing] in keys.map(cells_asked_for) {
            assert!(guessing < plain * 0.6, "{guessing} against {plain}");
        }
    }

    #[test]
    fn guesses_cost_few_cells_where_keys_are_skewed_or_text() {
        let keys: [fn(u64) -> Vec<u8>; 5] = [
            |at| (1.2_f64.powi(at as i32) as u64 + at).to_be_bytes().into(),
            |at| (at + (at / CELLS) * (1 << 60)).to_be_bytes().into(),
            |at| format!("{}", scrambled(at) % 100_000).into(),
            |at| format!("customer-{at}").into(),
            |at| [at / 100, at].map(u64::to_be_bytes).concat(),
        ];
        for [plain, guessing] in keys.map(cells_asked_for) {
            assert!(guessing < plain + f64::from(MAX_GUESSES) + 1.0, "{guessing} against {plain}");
        }
    }
}
