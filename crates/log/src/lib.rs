//! The change log and the pages that it describes: the vocabulary that every role shares.
//!
#![doc = include_str!("../README.md")]
// The simulator runs this crate, so nothing in it may reach around `Host` (clippy.toml).
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod batch;
pub mod clock;
pub mod items;
mod lsn;
pub mod page;
pub mod port;
pub mod prefetch;
pub mod tally;
pub mod varint;

pub use batch::{BatchHeader, Record, Records, Slice, Slices};
pub use lsn::{Epoch, GroupId, Lsn, PageId};
pub use page::{PAGE_SIZE, Page};
pub use port::ReadPoint;

/// Bytes from a peer or a disk that do not mean what they should.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed {0}")]
pub struct Malformed(pub &'static str);

/// Whether the change with this number is switched off, for a race.
#[inline]
pub fn off(bit: u32) -> bool {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
    static OFF: AtomicU32 = AtomicU32::new(0);
    static START: std::sync::Once = std::sync::Once::new();
    START.call_once(|| {
        let Ok(path) = std::env::var("SWITCHES") else { return };
        std::thread::spawn(move || loop {
            if let Some(bits) = std::fs::read_to_string(&path).ok().and_then(|it| it.trim().parse().ok()) {
                OFF.store(bits, Relaxed);
            }
            std::thread::sleep(std::time::Duration::from_millis(100));
        });
    });
    OFF.load(Relaxed) & bit != 0
}
