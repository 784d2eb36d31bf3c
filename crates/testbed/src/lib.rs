//! Starts, loads and breaks clusters of real processes, for the tests, the audit and the published
//! measurements. The `ledgerline` binary does not link it.
//!
#![doc = include_str!("../README.md")]

pub mod audit;
mod client;
mod cluster;
mod disk;
mod etcd;
mod load;
mod network;
mod postgres;
mod program;
mod runtime;
mod s3;
pub mod scripted;
mod site;
mod status;
mod supervised;

pub use client::{connect, http, metric, query};
pub use cluster::{Cluster, Store};
pub use etcd::Etcd;
pub use load::{Load, workload};
pub use postgres::Postgres;
pub use program::{PATIENCE, complaint, ledgerline, run, succeed, until, use_binary};
pub use runtime::block_on;
pub use rustix::process::Signal;
pub use s3::S3;
pub use site::Site;
pub use status::{Gateway, Node, Status};
