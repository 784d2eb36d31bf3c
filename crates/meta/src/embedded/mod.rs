//! A store in one process, for local clusters and the simulator. It survives crashes, but it has
//! one copy: while it is down, failover and repair wait.

mod client;
mod journal;
mod message;
mod server;
mod table;

pub use client::Client;
pub use server::serve;
