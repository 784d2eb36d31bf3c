#![allow(unused)]
use crate::{Result, Type};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signature {
    pub params: Vec<Type>,
    pub returns: Type,
    /// The last parameter stands for one or more arguments, and is given as their (element) type.
    pub variadic: bool,
    /// How many trailing parameters a call may leave out.
    pub defaults: usize,
}

impl Signature {
    pub fn new(params: impl Into<Vec<Type>>, returns: Type) -> Signature {
        Signature { params: params.into(), returns, variadic: false, defaults: 0 }
    }
}

#[derive(Clone, Debug)]
pub struct Resolved<T> {
    pub target: T,
    /// What to cast each given argument to, implicitly. Never polymorphic, and never `unknown`.
    pub args: Vec<Type>,
    pub returns: Type,
}

/// Chooses as PostgreSQL does, or fails with 42883 or 42725. Of two candidates with the same
/// parameters the earlier wins, so give them in search-path order.
pub fn resolve_function<'a, T>(
    name: &str,
    candidates: impl IntoIterator<Item = (T, &'a Signature)>,
    args: &[Type],
) -> Result<Resolved<T>> {
    todo!()
}

/// `args` has one type for a prefix operator, and two otherwise.
pub fn resolve_operator<'a, T>(
    name: &str,
    candidates: impl IntoIterator<Item = (T, &'a Signature)>,
    args: &[Type],
) -> Result<Resolved<T>> {
    todo!()
}

/// The type of a `UNION`, `CASE`, `COALESCE`, `VALUES` or `ARRAY`, which `construct` names.
pub fn common_type(construct: &str, types: &[Type]) -> Result<Type> {
    todo!()
}
