//! Switches for a race, in a file that every process maps.
#![allow(unsafe_code, clippy::all)]
use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
static NONE: [AtomicU32; 26] = [const { AtomicU32::new(0) }; 26];
static SWITCHES: LazyLock<&'static [AtomicU32; 26]> = LazyLock::new(|| {
    let Some(file) = std::env::var("SWITCHES").ok().and_then(|it| std::fs::File::open(it).ok()) else { return &NONE };
    unsafe { &*libc::mmap(std::ptr::null_mut(), 104, libc::PROT_READ, libc::MAP_SHARED, file.as_raw_fd(), 0).cast() }
});
pub static HAS_WAITED: AtomicBool = AtomicBool::new(false);
pub fn knob(name: char) -> u32 {
    SWITCHES[name as usize - 97].load(Relaxed)
}
pub fn micros(name: char, default: std::time::Duration) -> std::time::Duration {
    match knob(name) { 0 => default, it => std::time::Duration::from_micros(it.into()) }
}
thread_local! {
    pub static DEFERRED: std::cell::RefCell<Vec<Box<dyn FnOnce()>>> = Default::default();
    pub static SILENT: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}
pub fn flush() {
    DEFERRED.with_borrow_mut(|all| {
        let last = all.len();
        for (at, it) in all.drain(..).enumerate() { SILENT.set(at + 1 < last); it() }
    })
}
