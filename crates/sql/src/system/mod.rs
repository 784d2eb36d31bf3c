//! `pg_catalog` and `information_schema`: relations and functions computed from the catalog.

use std::sync::Arc;

use futures::future::BoxFuture;
use ledgerline_value::{Field, Result, Signature, Value, Volatility};

use crate::Context;
use crate::catalog::{Catalog, Relation};

/// A built-in function that needs the catalog, the session or the transaction.
pub struct Function {
    pub name: &'static str,
    /// For a set, `returns` is the type of one item: a composite if there are several columns.
    pub signature: Signature,
    /// The caller must not pass a null. Instead the result is null, or the set is empty.
    pub strict: bool,
    pub volatility: Volatility,
    pub returns_set: bool,
    /// A set's columns, where it names them; else empty.
    pub columns: Arc<[Field]>,
    /// Gives a set as an array of its items.
    pub body: for<'a> fn(&'a mut Context, &'a [Value]) -> BoxFuture<'a, Result<Value>>,
}

/// Every overload of this name; empty if there is none.
pub fn functions(_name: &str) -> &'static [Function] {
    &[]
}

/// The rows of a relation of kind [`crate::catalog::RelationKind::System`], or of a sequence.
pub async fn rows(_cx: &mut Context, _relation: &Relation) -> Result<Vec<Vec<Value>>> {
    Ok(Vec::new())
}

/// The objects that are part of the program and not of the volume.
pub(crate) fn catalog() -> Catalog {
    Catalog::default()
}

pub(crate) fn support_function_oid(_: &str) -> Option<u32> {
    None
}
pub(crate) fn support_function_name(_: u32) -> Option<&'static str> {
    None
}
