//! PL/pgSQL's grammar. The SQL inside it is left to PostgreSQL's parser.

mod compile;
mod loops;
mod statements;
mod tokens;
mod types;

pub use compile::{Returning, compile};
