#![allow(unused)]
use crate::{Context, Result, Type, Value, Volatility};

/// How freely a cast is applied. Each allows all that those before it do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coercion {
    Implicit,
    Assignment,
    Explicit,
}

/// A conversion between two types, looked up once and applied to many values.
#[derive(Clone, Debug, PartialEq)]
pub struct Cast;

impl Cast {
    /// `unknown` casts implicitly to every type, by parsing.
    pub fn find(from: &Type, to: &Type, allowed: Coercion) -> Option<Cast> {
        todo!()
    }
    /// Whether values pass unchanged, as from `integer` to `bigint`.
    pub fn is_identity(&self) -> bool {
        todo!()
    }
    pub fn volatility(&self) -> Volatility {
        todo!()
    }
    /// Null stays null.
    pub fn apply(&self, context: &Context, value: Value) -> Result<Value> {
        todo!()
    }
}
