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
pub mod race;
pub mod site;
pub mod varint;

pub use batch::{BatchHeader, Record, Records, Slice, Slices};
pub use lsn::{Epoch, GroupId, Lsn, PageId};
pub use page::{PAGE_SIZE, Page};
pub use port::ReadPoint;

/// Bytes from a peer or a disk that do not mean what they should.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed {0}")]
pub struct Malformed(pub &'static str);
