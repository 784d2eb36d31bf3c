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

/// TEMPORARY: a switch for racing designs.
#[macro_export]
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static KNOB: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(u64::MAX);
        match KNOB.load(std::sync::atomic::Ordering::Relaxed) {
            u64::MAX => $crate::follow_knob(&KNOB, $name, $default),
            value => value,
        }
    }};
}

/// TEMPORARY: keeps a switch as the file that `KNOBS` names has it.
#[cold]
pub fn follow_knob(
    knob: &'static std::sync::atomic::AtomicU64,
    name: &'static str,
    default: u64,
) -> u64 {
    use std::sync::atomic::Ordering::Relaxed;
    knob.store(default, Relaxed);
    KNOBS.lock().unwrap().push((knob, name, default));
    default
}

static KNOBS: std::sync::Mutex<Vec<(&std::sync::atomic::AtomicU64, &str, u64)>> =
    std::sync::Mutex::new(Vec::new());
/// TEMPORARY: nanoseconds of spinning for rows, and waits for them.
pub static RACE_COUNTS: [std::sync::atomic::AtomicU64; 2] =
    [const { std::sync::atomic::AtomicU64::new(0) }; 2];

/// TEMPORARY
pub fn set_knobs(text: &str) {
    for (knob, name, default) in KNOBS.lock().unwrap().iter() {
        let value =
            text.split(',').find_map(|it| it.strip_prefix(name)?.strip_prefix('=')?.parse().ok());
        knob.store(value.unwrap_or(*default), std::sync::atomic::Ordering::Relaxed);
    }
}
