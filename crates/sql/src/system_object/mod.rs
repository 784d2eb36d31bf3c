//! How a built-in function or relation that needs the session is declared.
//!
//! Any module may declare some, close to the state that they show. `pg_catalog/mod.rs` lists them all.

pub(crate) mod function;
mod key;
pub(crate) mod relation;

pub(crate) use function::{Function, builtins};
pub(crate) use key::Key;
pub(crate) use relation::{SystemRelation, row};
