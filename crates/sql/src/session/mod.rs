//! One client's conversation: transactions, settings, prepared statements and portals.
#![allow(unused)]

mod backend;
mod notice;
pub mod settings;
mod state;

pub use backend::{Backend, Interrupt, Node};
pub use notice::{Notice, Severity};
pub use state::State;
