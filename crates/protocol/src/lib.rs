//! The rules that carry Ledgerline's promises, as state machines without I/O, and the messages that
//! they exchange.
//!
#![doc = include_str!("../README.md")]
// The simulator runs this crate, so nothing in it may reach around `Host` (clippy.toml).
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

pub mod archiving;
pub mod codec;
pub mod commit;
pub mod durable;
pub mod fleet;
pub mod history;
pub mod layout;
pub mod leader;
pub mod message;
pub mod metadata;
pub mod origin;
pub mod reads;
pub mod recovery;
pub mod sickness;
pub mod status;
pub mod trust;

pub use crate::reads::point_set::PointSet;
pub use crate::trust::boot::{BootNumber, JournalPosition};
pub use durable::DurablePoint;
pub use history::{History, View};
pub use layout::{Geometry, Layout, NodeId, SegmentId};
pub use trust::generation::Generation;
