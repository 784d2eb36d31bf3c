//! Searching a page in rounds. Each round asks for several cells at once, so a cold page costs three
//! waits for memory instead of eight; and searches of several pages can share those waits.

use std::cmp::Ordering;

use super::{Page, compare_keys};
use crate::prefetch;

/// The most cells that a round looks at.
const WAYS: usize = 8;

/// The slots that the key may yet be in, or at the end of.
#[derive(Clone, Copy, Default)]
pub struct Search {
    low: usize,
    high: usize,
}

impl Search {
    #[inline]
    pub fn new(page: &Page, first: usize) -> Self {
        Self { low: first, high: page.len().max(first) }
    }

    /// How many cells the next round may look at, and the slot of each.
    #[inline(always)]
    fn pivots(self) -> (usize, impl Fn(usize) -> usize) {
        let step = (self.high - self.low).div_ceil(WAYS + 1).max(1);
        (((self.high - self.low) / step).min(WAYS), move |index| self.low + index * step + step - 1)
    }

    /// Prefetches the cells of the next round.
    #[inline]
    pub fn prefetch(self, page: &Page) {
        let (count, pivot) = self.pivots();
        (0..count).for_each(|index| prefetch::for_reading(page.byte(page.offset(pivot(index)))));
    }

    /// Makes one round. The answer, once there is one, is as from [`slice::binary_search`].
    #[inline]
    pub fn narrow(&mut self, page: &Page, key: &[u8]) -> Option<Result<usize, usize>> {
        let (mut left, (mut right, pivot)) = (0, self.pivots());
        while left < right {
            let middle = (left + right) / 2;
            let slot = pivot(middle);
            match compare_keys(page.key(slot), key) {
                Ordering::Less => (left, self.low) = (middle + 1, slot + 1),
                Ordering::Equal => return Some(Ok(slot)),
                Ordering::Greater => (right, self.high) = (middle, slot),
            }
        }
        (self.low == self.high).then_some(Err(self.low))
    }
}
