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
    /// The start of the key, as from [`head_of`].
    head: u64,
    /// The slot beside which the first round looks, if there is a guess.
    guess: Option<usize>,
}

impl Search {
    #[inline]
    pub fn new(page: &Page, first: usize, key: &[u8]) -> Self {
        Self { low: first, high: page.len().max(first), head: head_of(key), guess: None }
    }

    /// Guesses the key's slot, supposing that the page's keys are spread evenly between these heads.
    #[inline]
    pub fn guess(&mut self, (low, high): (u64, u64)) {
        if (low..high).contains(&self.head) && self.high - self.low > WAYS {
            let share =
                if high == u64::MAX { 1.0 } else { (self.head - low) as f32 / (high - low) as f32 };
            let slot = (share * self.high as f32) as usize;
            self.guess = Some(slot.clamp(self.low, self.high - 2));
        }
    }

    /// The heads between which the keys of the child in `slot` lie, given those for its parent.
    #[inline]
    pub fn heads_below(page: &Page, slot: usize, (low, high): (u64, u64)) -> (u64, u64) {
        (
            if slot > 0 { head_in(page, slot) } else { low },
            if slot + 1 < page.len() { head_in(page, slot + 1) } else { high },
        )
    }

    /// How many cells the next round may look at, and the slot of each.
    #[inline(always)]
    fn pivots(self) -> (usize, impl Fn(usize) -> usize) {
        let step = (self.high - self.low).div_ceil(WAYS + 1).max(1);
        let (count, first, step) = match self.guess {
            Some(slot) => (2, slot, 1),
            None => (((self.high - self.low) / step).min(WAYS), self.low + step - 1, step),
        };
        (count, move |index| first + index * step)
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
        self.guess = None;
        let mode = crate::knob!("SRCH", 1);
        if mode == 2 {
            let (mut below, mut above) = (0, 0);
            for index in 0..right {
                let head = head_in(page, pivot(index));
                below += usize::from(head < self.head);
                above += usize::from(head > self.head);
            }
            (left, right) = (below, right - above);
            self.low =
                std::hint::select_unpredictable(below > 0, pivot(below.max(1) - 1) + 1, self.low);
            self.high = std::hint::select_unpredictable(above > 0, pivot(right), self.high);
        }
        while left < right {
            let middle = (left + right) / 2;
            let slot = pivot(middle);
            let by_heads =
                if mode == 1 { head_in(page, slot).cmp(&self.head) } else { Ordering::Equal };
            match by_heads.then_with(|| compare_keys(page.key(slot), key)) {
                Ordering::Less => (left, self.low) = (middle + 1, slot + 1),
                Ordering::Equal => return Some(Ok(slot)),
                Ordering::Greater => (right, self.high) = (middle, slot),
            }
        }
        (self.low == self.high).then_some(Err(self.low))
    }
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
