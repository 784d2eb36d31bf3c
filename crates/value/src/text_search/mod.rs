//! Text search: documents as `tsvector`, queries as `tsquery`, and how text becomes either.
//!
//! A value of either type is held as the text that it prints as, so rows, keys and sorts need not know it.

mod binary;
mod config;
mod headline;
mod markup;
mod matching;
mod query;
mod query_syntax;
mod rank;
mod reader;
mod tokens;
mod vector;

pub use config::Config;
pub(crate) use headline::Headline;
pub(crate) use matching::matches;
pub(crate) use query::{Item, Node, Operator, Query};
pub(crate) use rank::{DEFAULT_WEIGHTS, Weights, rank, rank_by_covers};
pub(crate) use tokens::Tokens;
pub use vector::VectorBuilder;
pub(crate) use vector::{Position, Vector, weight_named};
