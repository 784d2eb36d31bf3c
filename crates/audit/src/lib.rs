//! Tools that judge a database from outside, through the PostgreSQL protocol alone. They share no
//! code with the engine, so that one mistake cannot sit on both sides of a check.
//!
#![doc = include_str!("../README.md")]

pub mod bench;
pub mod check;
pub mod client;
pub mod history;
pub mod record;
