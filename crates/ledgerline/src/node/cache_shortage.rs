//! Telling a cache that is too small for the inner pages from one that is only changing its contents.

/// A cache that holds the inner pages in use misses far fewer than this in a second.
const MISSES_PER_SECOND: u64 = 100;
/// A scan, or a change of workload, is mostly over sooner.
const SECONDS: u32 = 10;

#[derive(Default)]
pub struct CacheShortage {
    total: u64,
    in_last_second: u64,
    /// How many seconds in a row have had too many misses.
    seconds: u32,
}

impl CacheShortage {
    /// Takes, once a second, the count of inner pages that were read into a full cache.
    pub fn record(&mut self, total: u64) {
        self.in_last_second = total - std::mem::replace(&mut self.total, total);
        self.seconds = if self.in_last_second < MISSES_PER_SECOND { 0 } else { self.seconds + 1 };
    }

    /// The last second's misses, if the cache is too small.
    pub fn misses_per_second(&self) -> Option<u64> {
        (self.seconds >= SECONDS).then_some(self.in_last_second)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_misses_that_go_on_are_reported() {
        let mut shortage = CacheShortage::default();
        for second in 1..=12 {
            shortage.record(second * 500);
            assert_eq!(shortage.misses_per_second(), (second >= 10).then_some(500));
        }
        shortage.record(6010);
        assert_eq!(shortage.misses_per_second(), None);
    }
}
