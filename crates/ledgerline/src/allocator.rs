//! The process's allocator. It keeps the memory that it has once been given.
//!
//! By default mimalloc returns free memory to the kernel in pieces of 64 KB. Each piece breaks up a
//! huge page for good, and the cache that moves in later then misses the TLB on nearly every page.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_long};
use std::time::Duration;

use ledgerline_memory::meter::Metered;
use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: Metered<MiMalloc> = Metered(MiMalloc);

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: c_int = 15;
const NEVER: c_long = -1;

unsafe extern "C" {
    fn mi_option_set_default(option: c_int, value: c_long);
}

/// Call before any other thread starts. `MIMALLOC_PURGE_DELAY` in the environment overrides this.
pub fn keep_memory() {
    // SAFETY: the signature is mimalloc's, and no other thread can be reading its options.
    unsafe { mi_option_set_default(PURGE_DELAY, NEVER) }
}

/// How much free memory is kept mapped. mimalloc gives each size of block whole chunks of 32 MB, and
/// only a block that is larger than one is sure to lie in the chunks that it will use next.
const HEADROOM_BYTES: usize = 60 << 20;
/// A smaller process keeps no headroom, which would be much of its size.
const LEAST_RESIDENT_BYTES: usize = 512 << 20;
/// The headroom outlasts this at a growth of 500 MB a second.
const PREFAULT_EVERY: Duration = Duration::from_millis(50);
const LOOK_AT_SIZE_EVERY: Duration = Duration::from_secs(1);

/// Starts a thread that has the kernel map the memory that the allocator will hand out next.
///
/// The first touch of a huge page takes milliseconds in a virtual machine whose host has yet to back
/// it. A growing cache would cost the applier that, and so every commit, many times a second.
pub fn prefault_in_background() -> std::io::Result<()> {
    let prefault = || {
        while resident_bytes() < LEAST_RESIDENT_BYTES && std::env::var("PF").is_err() {
            std::thread::sleep(LOOK_AT_SIZE_EVERY);
        }
        while ledgerline_log::race::on('f') || map_headroom() {
            std::thread::sleep(PREFAULT_EVERY);
        }
    };
    std::thread::Builder::new().name("prefault".into()).spawn(prefault).map(drop)
}

/// Returns false if the kernel cannot do it, as before Linux 5.14, or if memory is short.
fn map_headroom() -> bool {
    // The block is freed first, or other threads would meanwhile be given the memory beyond it.
    let mut block = Vec::<u8>::new();
    if block.try_reserve_exact(HEADROOM_BYTES).is_err() {
        return false;
    }
    let start = std::hint::black_box(block.as_mut_ptr());
    drop(block);
    let start = start.map_addr(|address| address - address % rustix::param::page_size());
    // SAFETY: this advice changes no byte that a program can see, whoever has the memory by now.
    unsafe { libc::madvise(start.cast(), HEADROOM_BYTES, libc::MADV_POPULATE_WRITE) == 0 }
}

pub fn resident_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap_or_default();
    line.trim_end_matches("kB").trim().parse().unwrap_or(0) << 10
}
