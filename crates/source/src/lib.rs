#![doc = include_str!("../README.md")]

mod connection;
mod conninfo;
mod login;
pub mod pgoutput;
mod tls;

pub use connection::{Connection, Copied, Row, is_passing};
pub use conninfo::ConnInfo;
pub use login::Mode;
