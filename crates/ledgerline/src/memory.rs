//! Keeping the process in huge pages, its heap and its code. In a virtual machine a miss of the TLB
//! costs about as much as a miss of the cache (`journal/engine-memory-latency.md`).

#![allow(unsafe_code)]

use std::ffi::{c_int, c_long, c_void};
use std::ops::Range;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: c_int = 15;
const NEVER: c_long = -1;
const MADV_COLLAPSE: c_int = 25;

unsafe extern "C" {
    fn mi_option_set_default(option: c_int, value: c_long);
    fn madvise(start: *mut c_void, length: usize, advice: c_int) -> c_int;
}

/// By default mimalloc returns free memory to the kernel in pieces of 64 KB, and each breaks up a
/// huge page for good.
///
/// Call before any other thread starts. `MIMALLOC_PURGE_DELAY` in the environment overrides this.
pub fn keep_freed_memory() {
    // SAFETY: the signature is mimalloc's, and no other thread can be reading its options.
    unsafe { mi_option_set_default(PURGE_DELAY, NEVER) }
}

/// A request runs through code on some hundreds of small pages. A kernel or file system that cannot
/// do this refuses, which costs only speed.
pub fn map_code_in_huge_pages() {
    if let Some(code) = mapping_of((map_code_in_huge_pages as fn()) as usize) {
        // SAFETY: this advice changes how the range is mapped, and never what it holds.
        unsafe { madvise(code.start as *mut c_void, code.len(), MADV_COLLAPSE) };
    }
}

fn mapping_of(address: usize) -> Option<Range<usize>> {
    let maps = std::fs::read_to_string("/proc/self/maps").ok()?;
    let ranges = maps.lines().filter_map(|line| {
        let (start, end) = line.split(' ').next()?.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    });
    ranges.into_iter().find(|range| range.contains(&address))
}
