//! The rules that carry Ledgerline's promises, as state machines without I/O, and the messages that
//! they exchange.
//!
#![doc = include_str!("../README.md")]
// The simulator runs this crate, so nothing in it may reach around `Host` (clippy.toml).
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

pub mod archiving;
pub mod asking;
pub mod assignment;
pub mod batching;
mod boot;
pub mod catch_up;
pub mod codec;
pub mod confirmation;
pub mod creation;
pub mod cut;
pub mod demand;
pub mod doubt;
pub mod durable;
pub mod failover;
pub mod feed;
pub mod freshness;
pub mod front;
pub mod history;
mod lateness;
pub mod layout;
pub mod leader;
pub mod lease;
pub mod membership;
pub mod message;
pub mod metadata;
pub mod origin;
pub mod outlook;
pub mod placement;
pub mod point_set;
pub mod progress;
pub mod quorum;
pub mod reads;
pub mod rebuild;
pub mod recovery;
pub mod relay;
pub mod repair;
pub mod retention;
pub mod rollback;
pub mod roster;
pub mod shipping;
mod stall;
pub mod standby;
pub mod status;
pub mod succession;
pub mod trust;

pub use boot::{BootNumber, JournalPosition};
pub use durable::DurablePoint;
pub use history::{History, View};
pub use layout::{Geometry, Layout, NodeId, SegmentId};
pub use point_set::PointSet;
pub use trust::generation::Generation;
