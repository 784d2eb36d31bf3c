//! PostgreSQL's logical replication, as a subscriber (R24). The crate's README argues why each of the
//! source's transactions is applied exactly once.

mod applier;
mod continuity;
mod first_copy;
mod launcher;
pub(crate) mod progress;
pub(crate) mod publisher;
mod receiver;
pub(crate) mod site;
mod views;
mod worker;

pub use launcher::Launcher;
pub(crate) use launcher::Registry;
pub(crate) use views::{PG_SUBSCRIPTION, relations};
