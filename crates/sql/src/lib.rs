#![doc = include_str!("../README.md")]

mod context;
mod copy;
mod ddl;
mod exec;
mod parallel;
mod pg_catalog;
mod progress;
mod routine;
mod scalar;
mod sequence;
pub mod session;
mod statement;
mod statistics;
mod system_object;
#[cfg(feature = "testing")]
pub mod testing;
mod verify;

pub use ddl::outdated_indexes::IndexUpkeep;
pub use ddl::system_shapes::DefinitionUpkeep;
pub use ledgerline_planner::ResultColumn;
pub use pg_catalog::catalog as system_catalog;

use context::Context;
