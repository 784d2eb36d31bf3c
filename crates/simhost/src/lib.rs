//! Simulated machines: a [`Host`](ledgerline_host::Host) and a [`Disk`](ledgerline_host::Disk)
//! whose every choice comes from one seed, on one thread, in simulated time.
//!
//! ```
//! use std::time::Duration;
//!
//! let sim = ledgerline_simhost::Sim::new(7);
//! let machine = sim.machine("store-a1");
//! sim.run(async {
//!     let disk = machine.start().disk();
//!     disk.create("journal").await.unwrap();
//!     disk.sync_names().await.unwrap();
//!     machine.power_off();
//!     sim.sleep(Duration::from_secs(3600)).await;
//!     assert_eq!(machine.start().disk().list().await.unwrap(), ["journal"]);
//! });
//! ```
//!
#![doc = include_str!("../README.md")]
// The simulator runs this crate, so nothing in it may reach around `Host` (clippy.toml).
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod bucket;
mod clock;
mod disk;
mod executor;
mod machine;
mod meter;
mod net;
mod processor;
mod rng;
mod sim;

pub use bucket::{Bucket, BucketConditions};
pub use clock::WALL_START;
pub use disk::{DiskConditions, DiskImage, Drive, FailedSync};
pub use machine::{Machine, MachineId, Process};
pub use net::{Direction, Envelope, Fate, Net, NetConditions, NetCosts, Tampering};
pub use processor::Processor;
pub use rng::Rng;
pub use sim::{Scheduling, Sim};
