//! Generates schedules of concurrent sessions, runs them on a server through the PostgreSQL
//! protocol alone, checks what came back, and shrinks each failure.
//!
#![doc = include_str!("../README.md")]

mod action;
pub mod campaign;
mod check;
mod features;
mod generate;
mod history;
mod partitions;
mod run;
mod schedule;
pub mod servers;
mod shrink;
