//! The storage node: it journals slices, acknowledges them, fills its holes from peers, and rebuilds
//! pages.
//!
//! A slice comes in at `dispatcher`, is journaled by `node`, waits in a `tail`, and is sorted into a
//! `layer` by `background`.
//!
#![doc = include_str!("../README.md")]
// The simulator runs this crate, so nothing in it may reach around `Host` (clippy.toml).
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod archiver;
mod background;
mod canvass;
mod condemn_guard;
mod config;
mod format;
mod holdings;
mod journal;
mod layer;
mod local_mark;
mod metrics;
mod namesake;
mod node;
mod peer;
mod queue;
mod read;
mod relay;
mod room;
mod segment;
mod startup;
mod store;
mod tasks;
mod throughput;

pub use config::{Config, Limits};
pub use format::files::LoadError;
pub use format::parity::StripeShape;
pub use metrics::{damaged_segments, set_aside_disks};
pub use startup::inspect::{Inspection, SegmentInspection, inspect};
pub use startup::restore::Origins;
pub use startup::{StartError, start};

/// Exposes what a node stores and says to its peers, for the tests that pin those formats and the
/// benchmarks that make up a folder.
pub mod formats {
    pub use ledgerline_protocol::trust::name::Surroundings;

    pub use crate::background::scrub::ScrubPlace;
    pub use crate::format::files::{DISK_VERSION, Identity, read_small, seal};
    pub use crate::format::filter_file::FilterChunk;
    pub use crate::format::hard_state::HardState;
    pub use crate::format::manifest::Manifest;
    pub use crate::peer::copy::CopyPlan;
    pub use crate::peer::{PeerReply, PeerRequest};
}
