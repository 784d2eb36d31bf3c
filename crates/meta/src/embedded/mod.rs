//! A store in one process, for local clusters and the simulator. It survives crashes, but it has
//! one copy: while it is down, failover and repair wait.

mod client;
mod journal;
mod message;
mod server;
mod table;

pub use client::Client;
pub use server::serve;

/// Exposes what the store saves and says, for the tests that pin those formats.
pub mod formats {
    pub use super::message::{Reply, Request};
    pub use super::table::Entry;
}
