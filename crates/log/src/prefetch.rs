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
pub fn for_writing<T>(_place: &T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: as above. Processors without this instruction treat it as doing nothing.
    unsafe {
        let address = std::ptr::from_ref(_place);
        std::arch::asm!("prefetchw [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
}

/// The start of a slice, up to `lines` cache lines of it.
#[inline(always)]
pub fn start_of<T>(slice: &[T], lines: usize) {
    slice.iter().step_by((LINE_BYTES / size_of::<T>()).max(1)).take(lines).for_each(for_reading);
}
