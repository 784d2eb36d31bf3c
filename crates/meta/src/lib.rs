//! The metadata store: a few keys with compare-and-swap, off the commit path.
//!
#![doc = include_str!("../README.md")]
// The simulator runs this crate, so nothing in it may reach around `Host` (clippy.toml).
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod cluster_id;
pub mod embedded;
#[cfg(feature = "etcd")]
#[allow(clippy::disallowed_methods, reason = "the simulator runs only the embedded store")]
pub mod etcd;
mod patience;
mod store;
mod typed;

pub use cluster_id::cluster_id;
pub use patience::Patience;
pub use store::{CALL_TIMEOUT, Delete, Put, Store, Unavailable, Version, Versioned};
pub use typed::{Error, read, read_all, update, write_if};
