//! SQL over the engine's transactions: parser, binder, planner, executor, catalog, PL/pgSQL and
//! sessions. README.md follows a statement through them.

mod bind;
pub mod catalog;
mod context;
mod copy;
pub mod ddl;
mod exec;
mod expr;
mod logical;
mod moment;
pub mod panics;
pub mod parse;
mod plan;
mod routine;
mod rows;
mod scalar;
pub mod session;
mod stack;
mod statement;
pub mod system;
mod table;
#[cfg(feature = "testing")]
pub mod testing;
mod writing_calls;

pub use context::{Context, EngineResult, engine_error};
pub use rows::Rows;
pub use scalar::Scalar;
pub use stack::STACK_BYTES;
pub use statement::{
    Command, Outcome, Plan, Portal, ResultColumn, Variable, Variables, compile, execute,
    resolve_type,
};
pub use table::{TableReader, TableWriter, build_index, validate_foreign_key};
