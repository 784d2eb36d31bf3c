//! Asking the processor for memory ahead of its use. Searching and changing pages is mostly waiting
//! for memory, and these let the waits overlap (`journal/engine-memory-latency.md`).
#![allow(unsafe_code)]

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const LINE_BYTES: usize = 64;

#[inline(always)]
pub fn for_reading<T>(_place: &T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch has no effect that a program can see, and every x86-64 has SSE.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(_place).cast());
    }
}

#[inline(always)]
pub fn for_writing<T>(place: &T) {
    at_address(std::ptr::from_ref(place).addr());
}

/// Prefetches every cache line of a value, for writing.
#[inline(always)]
pub fn whole<T>(value: &T) {
    let start = std::ptr::from_ref(value).addr();
    (0..size_of::<T>().div_ceil(LINE_BYTES)).for_each(|line| at_address(start + line * LINE_BYTES));
    at_address(start + size_of::<T>() - 1);
}

/// Prefetches the memory where the first `count` items of a vector go, whether or not it holds them
/// yet.
#[inline(always)]
pub fn room_of<T>(items: &[T], count: usize) {
    let start = items.as_ptr().addr();
    (start..start + count * size_of::<T>()).step_by(LINE_BYTES).for_each(at_address);
}

#[inline(always)]
fn at_address(_address: usize) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: as above, whatever the address. Processors without this instruction ignore it.
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) _address, options(nostack, readonly, preserves_flags));
    }
}

/// Where a vector will next be added to, for asking later without its lock.
#[derive(Clone, Copy, Default)]
pub struct End(usize);

impl End {
    #[inline]
    pub fn of<T>(items: &[T]) -> Self {
        Self(items.as_ptr_range().end.addr())
    }

    /// Prefetches the last item, and so many bytes after it.
    #[inline]
    pub fn prefetch(self, bytes: usize) {
        at_address(self.0.wrapping_sub(1));
        at_address(self.0 + bytes.min(LINE_BYTES));
    }
}

/// Places to be written, which are noted under their latches and prefetched together afterwards.
/// Letting a latch go waits for the address of every earlier prefetch to be translated, which for a
/// cold page takes longer than the fetch itself.
#[derive(Default)]
pub struct PrefetchBatch(Vec<usize>);

impl PrefetchBatch {
    #[inline]
    pub fn add(&mut self, place: &u8) {
        self.0.push(std::ptr::from_ref(place).addr());
    }

    #[inline]
    pub fn add_end(&mut self, end: End) {
        self.0.push(end.0);
    }

    #[inline]
    pub fn issue(&mut self) {
        self.0.drain(..).for_each(at_address);
    }
}

/// The memory that a task touches each time it runs.
///
/// A connection's state is a few dozen small allocations, which leave the processor's caches between
/// its requests. Finding each through the last costs one wait for memory after another, whereas
/// addresses that were noted earlier can all be prefetched at once. They are never dereferenced, so
/// one that has gone stale does no harm.
#[derive(Default)]
pub struct WorkingSet(Vec<Range<usize>>);

impl WorkingSet {
    /// A short request uses no more than the start of each buffer.
    const BUFFER_BYTES: usize = 3 * LINE_BYTES;
    /// An `Arc` keeps its two counts just before its value.
    const COUNTS_BYTES: usize = 2 * size_of::<usize>();

    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// Adds a value. Use this only for what other threads seldom read, since it is taken from their
    /// caches.
    pub fn add<T: ?Sized>(&mut self, value: &T) {
        self.add_bytes(std::ptr::from_ref(value).addr(), size_of_val(value));
    }

    /// Adds the value and its reference counts.
    pub fn add_arc<T>(&mut self, value: &Arc<T>) {
        let counts = Arc::as_ptr(value).addr() - Self::COUNTS_BYTES;
        self.add_bytes(counts, Self::COUNTS_BYTES + size_of::<T>());
    }

    /// Adds the reference counts alone, of a value that other threads read.
    pub fn add_counts<T>(&mut self, value: &Arc<T>) {
        self.add_bytes(Arc::as_ptr(value).addr() - Self::COUNTS_BYTES, Self::COUNTS_BYTES);
    }

    /// Adds the start of a large value.
    pub fn add_start<T>(&mut self, value: &T) {
        self.add_bytes(std::ptr::from_ref(value).addr(), Self::BUFFER_BYTES.min(size_of::<T>()));
    }

    /// Adds the start of a buffer that has room for `capacity` items, however many it holds.
    pub fn add_buffer<T>(&mut self, items: &[T], capacity: usize) {
        self.add_bytes(items.as_ptr().addr(), Self::BUFFER_BYTES.min(capacity * size_of::<T>()));
    }

    fn add_bytes(&mut self, start: usize, length: usize) {
        if length > 0 {
            self.0.push(start - start % LINE_BYTES..start + length);
        }
    }

    #[inline]
    pub fn prefetch(&self) {
        for range in &self.0 {
            range.clone().step_by(LINE_BYTES).for_each(at_address);
        }
    }
}

/// A copy of a [`WorkingSet`] in one piece, which its task leaves for whoever is about to run it.
///
/// Each of the `RUNS` is the address of a cache line, plus the number of lines from there on. A zero ends them.
pub struct PostedSet<const RUNS: usize>([AtomicUsize; RUNS]);

impl<const RUNS: usize> Default for PostedSet<RUNS> {
    fn default() -> Self {
        Self([const { AtomicUsize::new(0) }; RUNS])
    }
}

impl<const RUNS: usize> PostedSet<RUNS> {
    /// Joins the ranges that touch, and leaves out whatever there is then no room for.
    pub fn post(&self, WorkingSet(mut ranges): WorkingSet) {
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|later, earlier| {
            let is_joined = later.start <= earlier.end.next_multiple_of(LINE_BYTES);
            if is_joined {
                earlier.end = earlier.end.max(later.end);
            }
            is_joined
        });
        let lines = |range: &Range<usize>| range.len().div_ceil(LINE_BYTES).min(LINE_BYTES - 1);
        for (at, run) in self.0.iter().enumerate() {
            run.store(ranges.get(at).map_or(0, |range| range.start + lines(range)), Relaxed);
        }
    }

    #[inline]
    pub fn prefetch(&self) {
        self.for_each_line(at_address);
    }

    #[inline]
    fn for_each_line(&self, mut visit: impl FnMut(usize)) {
        for run in self.0.iter().map(|run| run.load(Relaxed)).take_while(|&run| run != 0) {
            let lines = run % LINE_BYTES;
            (0..lines).for_each(|line| visit(run - lines + line * LINE_BYTES));
        }
    }
}

/// Prefetches the start of a slice, up to `lines` cache lines of it.
#[inline(always)]
pub fn start_of<T>(slice: &[T], lines: usize) {
    slice.iter().step_by((LINE_BYTES / size_of::<T>()).max(1)).take(lines).for_each(for_reading);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_posted_set_has_each_line_once_and_replaces_the_last() {
        let posted = PostedSet::<2>::default();
        let lines_after_posting = |places: &[(usize, usize)]| {
            let (mut set, mut lines) = (WorkingSet::default(), Vec::new());
            places.iter().for_each(|&(start, length)| set.add_bytes(start, length));
            posted.post(set);
            posted.for_each_line(|address| lines.push(address));
            lines
        };
        let places = [(640, 1), (130, 70), (64, 8), (140, 4), (6400, 1)];
        assert_eq!(lines_after_posting(&places), [64, 128, 192, 640]);
        assert_eq!(lines_after_posting(&[(700, 8)]), [640, 704]);
    }
}
