//! How many pages are free, for those who must know before they order anything.

use std::collections::BTreeSet;

use parking_lot::Mutex;

use super::space::REGION_PAGES;

/// Counts the pages that are neither used nor reserved, in the regions whose bitmaps this term has read.
///
/// The applier counts a region before it changes it. So the bitmap of one that is not counted is as the
/// term found it, and anyone may count that, from any of the term's snapshots.
#[derive(Default)]
pub(crate) struct Vacancy(Mutex<Counted>);

#[derive(Default)]
struct Counted {
    regions: BTreeSet<usize>,
    free: u64,
}

impl Vacancy {
    /// At least so many of the first `end` pages are free.
    pub fn below(&self, end: u64) -> u64 {
        let (counted, size) = (self.0.lock(), REGION_PAGES as u64);
        let last_regions = counted.regions.range((end / size) as usize..);
        let beyond = last_regions.map(|&region| ((region as u64 + 1) * size - end).min(size));
        counted.free.saturating_sub(beyond.sum())
    }

    pub fn has_counted(&self, region: usize) -> bool {
        self.0.lock().regions.contains(&region)
    }

    /// Does nothing, and returns false, if the region has been counted.
    pub(super) fn count(&self, region: usize, bitmap: &[u8]) -> bool {
        let mut counted = self.0.lock();
        let is_new = counted.regions.insert(region);
        if is_new {
            counted.free += bitmap.iter().map(|byte| u64::from(byte.count_zeros())).sum::<u64>();
        }
        is_new
    }

    pub(super) fn take(&self, pages: u64) {
        let free = &mut self.0.lock().free;
        *free = free.saturating_sub(pages);
    }

    pub(super) fn give_back(&self, pages: u64) {
        self.0.lock().free += pages;
    }
}
