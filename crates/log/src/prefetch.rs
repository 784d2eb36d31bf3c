//! Asking the processor for memory ahead of its use. Searching and changing pages is mostly waiting
//! for memory, and these let the waits overlap (`journal/engine-memory-latency.md`).
#![allow(unsafe_code)]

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

/// Every line of a value, for writing.
#[inline(always)]
pub fn whole<T>(value: &T) {
    let start = std::ptr::from_ref(value).addr();
    (0..size_of::<T>().div_ceil(LINE_BYTES)).for_each(|line| at_address(start + line * LINE_BYTES));
    at_address(start + size_of::<T>() - 1);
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

    /// The last item, and so many bytes after it.
    #[inline]
    pub fn expect(self, bytes: usize) {
        at_address(self.0.wrapping_sub(1));
        at_address(self.0 + bytes.min(LINE_BYTES));
    }
}

/// Places to be written, which are noted under their latches and asked for together afterwards.
/// Letting a latch go waits for the address of every earlier prefetch to be translated, which for a
/// cold page takes longer than the fetch itself.
#[derive(Default)]
pub struct Wishes(Vec<usize>);

impl Wishes {
    #[inline]
    pub fn add(&mut self, place: &u8) {
        self.0.push(std::ptr::from_ref(place).addr());
    }

    #[inline]
    pub fn add_end(&mut self, end: End) {
        self.0.push(end.0);
    }

    #[inline]
    pub fn ask(&mut self) {
        self.0.drain(..).for_each(at_address);
    }
}

/// The start of a slice, up to `lines` cache lines of it.
#[inline(always)]
pub fn start_of<T>(slice: &[T], lines: usize) {
    slice.iter().step_by((LINE_BYTES / size_of::<T>()).max(1)).take(lines).for_each(for_reading);
}
