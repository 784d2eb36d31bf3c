//! The commit path: a transaction's [`Writes`] get their place in the order from the [`Writer`],
//! are read from the overlay until the applier has merged them into pages, and are acknowledged
//! when their [`Ticket`] is ready.

mod applier;
mod departures;
mod key_updates;
mod lane;
mod loads;
mod overlay;
mod progress;
mod reclaim;
mod room;
mod sharing;
mod stages;
mod ticket;
mod unsettled;
mod writer;
mod writes;

pub(crate) use departures::{Departure, Departures, Fate};
pub(crate) use key_updates::{KeyUpdated, KeyUpdates};
pub(crate) use overlay::{Chunk, Commit, Large, Overlay, Written};
pub(crate) use progress::Seen;
pub(crate) use room::Need;
pub(crate) use stages::StageTimes;
pub(crate) use ticket::MAX_LEASE_WAIT;
pub use ticket::Ticket;
pub(crate) use unsettled::Unsettled;
pub(crate) use writer::{Handle, Task, Writer};
pub(crate) use writes::{LoggedValues, RowKey, Write, Writes, keys_in};
