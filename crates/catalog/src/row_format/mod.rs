//! How a table's definition decides the bytes of its rows, and the batches that they are decoded into.
//! Here a row is one value for each of the relation's columns, with null for those that were dropped.

mod commutative;
mod layout;
pub mod long_key;
mod rows;

pub use commutative::{CommutativeColumn, CommutativeFormat, integer_range};
pub use layout::{Decoder, Layout, split_leaf_key};
pub use rows::{Rows, row_bytes};
