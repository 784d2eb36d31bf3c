//! Whole clusters of the shipped code on simulated machines, under faults, with a referee that
//! checks every promise as they run.
//!
#![doc = include_str!("../README.md")]
// The simulator runs this crate, so nothing in it may reach around `Host` (clippy.toml).
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

#[macro_use]
mod violation;

pub mod archive;
pub mod cluster;
pub mod costs;
pub mod events;
mod fault;
pub mod healing;
mod mount;
mod old_site;
mod only_region;
pub mod plan;
pub mod rebuilding;
pub mod referee;
mod run;
pub mod wire;
pub mod workload;

pub use run::{Outcome, run_plan, run_seed};
pub use violation::{Check, Violation};
