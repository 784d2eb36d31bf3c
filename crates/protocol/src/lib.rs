//! The rules that carry Ledgerline's promises, as state machines without I/O, and the messages that
//! they exchange. `README.md` beside this crate argues why they are right.

pub mod assignment;
pub mod batching;
pub mod catch_up;
pub mod codec;
pub mod cut;
pub mod doubt;
pub mod durable;
pub mod failover;
pub mod feed;
pub mod freshness;
pub mod history;
pub mod holder;
pub mod layout;
pub mod lease;
pub mod membership;
pub mod message;
pub mod metadata;
pub mod outlook;
pub mod placement;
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
pub mod status;
pub mod succession;
pub mod trust;

pub use durable::DurablePoint;
pub use history::{History, View};
pub use layout::{Geometry, Layout, NodeId, SegmentId};
pub use trust::generation::Generation;
