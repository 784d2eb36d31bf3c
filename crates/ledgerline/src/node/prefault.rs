//! A thread that has the kernel map the memory that the allocator will hand out next.
//!
//! The first touch of a huge page takes milliseconds in a virtual machine whose host has yet to back
//! it. A growing cache would cost the applier that, and so every commit, many times a second.

use std::time::{Duration, Instant};

/// How much free memory is kept mapped. mimalloc gives each size of block whole chunks of 32 MB, and
/// only a block that is larger than one is sure to lie in the chunks that it will use next.
const HEADROOM_BYTES: usize = 60 << 20;
/// A smaller process keeps no headroom, which would be much of its size.
const LEAST_RESIDENT_BYTES: usize = 512 << 20;
/// The headroom outlasts this at a growth of 500 MB a second.
const PREFAULT_EVERY: Duration = Duration::from_millis(50);
/// One huge page.
const STEP_BYTES: usize = 2 << 20;
/// New headroom is mapped within this long, however slowly the process grows.
const LONGEST_MAPPING: Duration = Duration::from_secs(1);
const LOOK_AT_SIZE_EVERY: Duration = Duration::from_secs(1);

pub fn start() -> std::io::Result<()> {
    let prefault = || {
        while resident_bytes() < LEAST_RESIDENT_BYTES {
            std::thread::sleep(LOOK_AT_SIZE_EVERY);
        }
        let (mut mapped, mut moved) = (None, Instant::now() - LOOK_AT_SIZE_EVERY);
        while let Some(start) = find_headroom() {
            // Without huge pages, mapping the same memory again would cost an idle node a walk over all of it.
            if mapped.replace(start) != Some(start) {
                let lasted = std::mem::replace(&mut moved, Instant::now()).elapsed();
                if !map_headroom(start, lasted.min(LONGEST_MAPPING), std::thread::sleep) {
                    return;
                }
            }
            std::thread::sleep(PREFAULT_EVERY);
        }
    };
    std::thread::Builder::new().name("prefault".into()).spawn(prefault).map(drop)
}

/// Returns `None` if memory is short. The block is freed at once, or other threads would be given
/// the memory beyond it.
fn find_headroom() -> Option<*mut u8> {
    let mut block = Vec::<u8>::new();
    block.try_reserve_exact(HEADROOM_BYTES).ok()?;
    Some(std::hint::black_box(block.as_mut_ptr()))
}

/// Maps a step at a time, with pauses that add up to less than `within`. Replicas all grow at the same
/// moments, so those that share a machine would otherwise take all its cores at once.
///
/// Returns false if the kernel cannot do it, as before Linux 5.14, or if memory is short.
fn map_headroom(start: *mut u8, within: Duration, mut pause: impl FnMut(Duration)) -> bool {
    let longest_pause = within / (HEADROOM_BYTES / STEP_BYTES) as u32;
    (0..HEADROOM_BYTES).step_by(STEP_BYTES).all(|offset| {
        let is_mapped = map_step(start.wrapping_add(offset));
        pause(longest_pause.mul_f64(rand::random()));
        is_mapped
    })
}

#[expect(unsafe_code, reason = "no safe call maps memory that the caller does not own")]
fn map_step(start: *mut u8) -> bool {
    let start = start.map_addr(|address| address - address % rustix::param::page_size());
    // SAFETY: this advice changes no byte that a program can see, whoever has the memory by now.
    unsafe { libc::madvise(start.cast(), STEP_BYTES, libc::MADV_POPULATE_WRITE) == 0 }
}

pub fn resident_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap_or_default();
    line.trim_end_matches("kB").trim().parse().unwrap_or(0) << 10
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_headroom_becomes_resident_and_whoever_has_it_keeps_their_bytes() {
        // The block is held, since under test the allocator gives free memory back to the kernel.
        let mut block = vec![0_u8; HEADROOM_BYTES];
        block[..1 << 20].fill(7);
        let mut pauses = Vec::new();
        let is_supported = map_headroom(block.as_mut_ptr(), LONGEST_MAPPING, |it| pauses.push(it));
        assert!(!is_supported || pauses.len() == HEADROOM_BYTES / STEP_BYTES);
        assert!(pauses.iter().sum::<Duration>() <= LONGEST_MAPPING);
        assert!(!is_supported || resident_bytes() >= HEADROOM_BYTES * 3 / 4);
        let (written, rest) = block.split_at(1 << 20);
        assert!(written.iter().all(|&it| it == 7) && rest.iter().all(|&it| it == 0));
    }
}
