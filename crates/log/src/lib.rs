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
    if knob.swap(default, Relaxed) == u64::MAX
        && let Ok(path) = std::env::var("KNOBS")
    {
        _ = std::thread::Builder::new().name("knob".into()).spawn(move || {
            loop {
                let text = std::fs::read_to_string(&path).unwrap_or_default();
                let value = text
                    .split(',')
                    .find_map(|it| it.strip_prefix(name)?.strip_prefix('=')?.parse().ok());
                knob.store(value.unwrap_or(default), Relaxed);
                std::thread::sleep(std::time::Duration::from_millis(50));
            }
        });
    }
    default
}
