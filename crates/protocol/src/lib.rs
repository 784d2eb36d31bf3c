//! The rules that carry Ledgerline's promises, as state machines without I/O, and the messages that
//! they exchange. `README.md` beside this crate argues why they are right.

pub mod codec;
pub mod history;
pub mod layout;
pub mod message;
pub mod metadata;

pub use history::{History, View};
pub use layout::{Geometry, Layout, NodeId, SegmentId};
