#![doc = include_str!("../README.md")]

mod closed;
mod context;
mod copy;
mod ddl;
mod exec;
pub mod group;
mod monitor;
mod notify;
mod parallel;
mod pg_catalog;
mod promotion;
pub(crate) mod replication;
mod routine;
mod sequence;
pub mod session;
pub mod settings;
mod statement;
mod statistics;
mod system_object;
#[cfg(feature = "testing")]
pub mod testing;
mod verify;

pub use crate::ddl::upgrades::migrate;
pub use ledgerline_planner::ResultColumn;
pub use pg_catalog::catalog as system_catalog;
pub use promotion::{PROMOTION_MARGIN, skip_sequences, suspend_subscriptions};

use context::Context;
