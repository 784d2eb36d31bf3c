//! The process's allocator. It keeps the memory that it has once been given, unless the process archives.
//!
//! By default mimalloc returns free memory to the kernel in pieces of 64 KB. Each piece breaks up a
//! huge page for good, and the cache that moves in later then misses the TLB on nearly every page.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_long};

use ledgerline_memory::meter::Metered;
use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: Metered<MiMalloc> = Metered(MiMalloc);

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: c_int = 15;
const NEVER: c_long = -1;
const SECOND: c_long = 1000;

unsafe extern "C" {
    fn mi_option_set_default(option: c_int, value: c_long);
}

/// Call before any other thread starts. `MIMALLOC_PURGE_DELAY` in the environment overrides this.
pub fn keep_memory() {
    set_purge_delay(NEVER);
}

/// Undoes [`keep_memory`], on the same terms. An archive's packs and merges take large buffers of
/// ever different sizes, which seldom fit in the memory that earlier ones have freed. A node that kept
/// it all would grow to several times what it uses.
pub fn return_memory() {
    set_purge_delay(SECOND);
}

fn set_purge_delay(milliseconds: c_long) {
    // SAFETY: the signature is mimalloc's, and no other thread can be reading its options.
    unsafe { mi_option_set_default(PURGE_DELAY, milliseconds) }
}
