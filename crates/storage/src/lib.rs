//! The storage node: it journals slices, acknowledges them, fills its holes from peers, and rebuilds
//! pages. `README.md` beside this crate argues why it is right.
//!
//! A slice comes in at `door`, is journaled by `node`, waits in a `tail`, and is sorted into a
//! `layer` by `background`.

mod background;
mod boot;
mod changes;
mod claims;
mod config;
mod door;
mod files;
mod holdings;
mod inspect;
mod journal;
mod layer;
mod listing;
mod load;
mod local_mark;
mod metrics;
mod namesake;
mod node;
mod orders;
mod peer;
mod quarantine;
mod queue;
mod read;
mod rebuild;
mod relay;
mod second_opinion;
mod segment;
mod stack;
mod store;
mod tail;
mod tasks;
mod throughput;

pub use boot::{StartError, start};
pub use config::{Config, Limits};
pub use files::LoadError;
pub use inspect::{Inspection, SegmentInspection, inspect};
pub use layer::StripeShape;
pub use metrics::{damaged_segments, set_aside_disks};

/// What a node stores and says to its peers, for the tests that pin those formats.
pub mod formats {
    pub use ledgerline_protocol::trust::name::Surroundings;

    pub use crate::background::scrub::ScrubPlace;
    pub use crate::files::{DISK_VERSION, Identity, Manifest};
    pub use crate::orders::Orders;
    pub use crate::peer::copy::CopyPlan;
    pub use crate::peer::{PeerAnswer, PeerAsk};
}
