//! The protocol between a gateway and a database node.
//!
#![doc = include_str!("../README.md")]

mod conversation;
mod driver;
mod message;
mod mux;
mod note;
mod requests;
pub mod startup;

pub use conversation::{Conversation, MAX_UNRUN_BYTES, Outcome, Position};
pub use driver::{Channel, Link};
pub use message::{
    CancelKey, LINK_REQUEST, Opening, Purpose, SILENCE_LIMIT, Signal, Standing, VERSION,
};
pub use mux::{ChannelId, Event, Mux, Side};
pub use note::{MAX_STATE_BYTES, NOTE, Note, Tie, WITHDRAWN, decode_state, state_cost};

/// The peer has broken the protocol, so nothing more that it sends can be trusted.
#[derive(Debug, PartialEq, thiserror::Error)]
#[error("the link's protocol was broken: {0}")]
pub struct Violation(pub &'static str);

impl From<Violation> for std::io::Error {
    fn from(violation: Violation) -> Self {
        Self::new(std::io::ErrorKind::InvalidData, violation)
    }
}
