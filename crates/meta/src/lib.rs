//! The metadata store: a few keys with compare-and-swap, off the commit path.

mod cluster_id;
pub mod embedded;
#[cfg(feature = "etcd")]
pub mod etcd;
mod patience;
mod store;
mod typed;

pub use cluster_id::cluster_id;
pub use patience::Patience;
pub use store::{CALL_TIMEOUT, Delete, Put, Store, Unavailable, Version, Versioned};
pub use typed::{Error, read, read_all, update, write_if};
