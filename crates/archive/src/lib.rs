//! The archive: a volume's log and pages in an object store, from which any batch can be restored.
//!
#![doc = include_str!("../README.md")]
// The simulator runs this crate, so nothing in it may reach around `Host` (clippy.toml).
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod ancestry;
mod backlog;
mod cache;
mod catalog;
mod chain;
mod collect;
mod error;
mod feed;
mod fetches;
mod gathering;
mod hold;
mod identity;
mod layer;
mod manifests;
mod merge;
mod mixture;
mod named;
mod names;
mod objects;
mod pack;
mod pause;
mod plan;
mod present;
mod replay;
mod scrub;
mod seal;
mod settings;
mod snapshot;
mod stored;
mod successors;
mod term;
mod timeline;
mod verify;
mod volume;
mod window;

pub use ancestry::{
    Ancestry, Locate, MOST_ANCESTORS, PARENT_PAGE, WholePages, first_pages_of_clone, parent_of,
};
pub use catalog::Catalog;
pub use chain::GroupLayers;
pub use error::Error;
pub use layer::{LayerId, LayerWriter};
pub use ledgerline_log::site::{Site, SiteId};
pub use manifests::Manifests;
pub use merge::MergeError;
pub use named::{NamedSnapshot, SnapshotRecord, check_snapshot_name};
pub use names::VolumeId;
pub use pack::PackWriter;
pub use plan::Merge;
pub use replay::{Position, Replay};
pub use scrub::Scrubber;
pub use seal::{ARCHIVE_VERSION, Key};
pub use settings::{DEFAULT_RETENTION, Location, Settings, Tuning};
pub use snapshot::{GroupPages, Snapshot};
pub use successors::{Handover, Handovers, claim, successors};
pub use term::Term;
pub use timeline::Owner;
pub use volume::{Archive, Marker, volumes};
pub use window::{Batch, Target, Window};
