//! The metadata store: a few keys with compare-and-swap, off the commit path.

mod store;
mod typed;

pub use store::{CALL_TIMEOUT, Delete, Put, Store, Unavailable, Version, Versioned};
pub use typed::{Error, read, read_all, update, write_if};
