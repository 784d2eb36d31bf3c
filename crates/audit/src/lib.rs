//! Tools that judge a database from outside, through the PostgreSQL protocol alone. They share no
//! code with the engine, so that one mistake cannot sit on both sides of a check.
//!
#![doc = include_str!("../README.md")]

// Its printing macros ignore a closed pipe, where the standard ones of the same names panic.
#[macro_use(eprintln)]
extern crate anstream;

pub mod bench;
pub mod check;
pub mod client;
pub mod history;
pub mod record;
