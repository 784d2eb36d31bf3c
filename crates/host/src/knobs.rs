//! For experiments only: switches and timers in a file that every process maps.
#![allow(unsafe_code, missing_docs)]
use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::Instant;

const WORDS: usize = 128 * 65;
static MAP: LazyLock<&'static [AtomicU64]> = LazyLock::new(|| {
    let Ok(path) = std::env::var("LL_KNOBS") else {
        return Vec::leak((0..WORDS).map(|_| AtomicU64::new(0)).collect());
    };
    let file = std::fs::OpenOptions::new().read(true).write(true).open(path).unwrap();
    // SAFETY: the driver has made the file this long, and it is never unmapped.
    unsafe {
        let at = libc::mmap(std::ptr::null_mut(), WORDS * 8, 3, libc::MAP_SHARED, file.as_raw_fd(), 0);
        std::slice::from_raw_parts(at.cast(), WORDS)
    }
});
static SLOT: LazyLock<usize> = LazyLock::new(|| 128 * (1 + MAP[127].fetch_add(1, Relaxed) as usize % 64));

#[derive(Clone, Copy)]
pub enum K { Four, AskFirst, Poll, Inline, OverlapR, OverlapW, NoGather, Echoers, NoNaps, NoConfirm, LoopPoll, Cols, NoBatch }
#[derive(Clone, Copy)]
pub enum T { ToAsk, QSent, QGot, Confirmed, Sending, Sent, AGot, Fresh, Resumed, Total, ESent, EGot, EFourth, EWoken, Apply, Follower }

pub fn get(knob: K) -> u64 {
    MAP[knob as usize].load(Relaxed)
}
pub fn on(knob: K) -> bool {
    get(knob) != 0
}
pub fn now() -> Instant {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
    Instant::from_nanos(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}
pub fn add(timer: T, took: std::time::Duration) {
    MAP[*SLOT + 2 * timer as usize].fetch_add(took.as_nanos().min(20_000_000) as u64, Relaxed);
    MAP[*SLOT + 2 * timer as usize + 1].fetch_add(1, Relaxed);
}
pub fn since(timer: T, then: Instant) {
    add(timer, now().since(then));
}
