//! The commit path: a transaction's [`Writes`] get their place in the order from the [`Writer`],
//! are read from the overlay until the applier has merged them into pages, and are acknowledged
//! when their [`Ticket`] is ready.

mod ahead;
mod applier;
mod costs;
mod departures;
mod fit;
mod gate;
mod growth;
mod history;
mod key_updates;
mod lingering;
mod loads;
mod number;
mod overlay;
mod progress;
pub(crate) mod race;
mod reclaim;
mod room;
mod sharing;
mod spares;
mod threads;
mod ticket;
mod unsettled;
mod worker;
mod writer;
mod writes;

pub(crate) use ahead::{PageSupply, Steps};
pub(crate) use departures::{Departure, Departures, Fate};
pub(crate) use gate::Gate;
pub(crate) use growth::Allowance;
pub(crate) use key_updates::{KeyUpdated, KeyUpdates};
use number::AtomicCommitNumber;
pub(crate) use number::CommitNumber;
pub(crate) use overlay::{Chunk, Commit, Large, Overlay, Written};
pub(crate) use progress::Seen;
pub(crate) use reclaim::TreeInUse;
pub(crate) use room::{Need, Place};
pub use ticket::Ticket;
pub(crate) use ticket::{MAX_LEASE_WAIT, confirm};
pub(crate) use unsettled::{RowRead, Unsettled};
pub(crate) use writer::{Handle, Ordered, Task, Writer};
pub(crate) use writes::{LoggedValues, RowKey, Write, Writes, keys_in};
