//! Whole clusters of the shipped code on simulated machines, under faults, with a referee that
//! checks every promise as they run. `README.md` beside this crate says what is checked and how.

#[macro_use]
mod violation;

pub mod cluster;
pub mod costs;
pub mod events;
mod fault;
pub mod healing;
pub mod plan;
pub mod rebuilding;
pub mod referee;
mod run;
pub mod wire;
pub mod workload;

pub use run::{Outcome, run_plan, run_seed};
pub use violation::{Check, Violation};
