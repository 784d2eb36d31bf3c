//! All that binding and planning may know of the session that asked for them.

use std::sync::Arc;

use ledgerline_catalog::{Catalog, Namer, Oid, SearchPath};
use ledgerline_value::{self as value, Field, Signature, Volatility};

/// What the binder and the planner may consult. It is read-only and has no transaction, so planning
/// can neither read a row nor wait.
#[derive(Clone, Copy)]
pub struct PlanEnv<'a> {
    pub catalog: &'a Arc<Catalog>,
    /// The current role and its schemas.
    pub path: &'a SearchPath,
    /// The time zone and the clocks, for reading literals and computing constants.
    pub eval: &'a value::Context,
    /// The enum labels that the transaction has added and may not use yet: their types and ranks.
    pub uncommitted_labels: &'a [(Oid, Vec<u8>)],
    /// Gives every overload of a name, or none.
    pub system_functions: fn(&str) -> &'static [SystemFunction],
}

impl PlanEnv<'_> {
    /// Names objects as this session would.
    pub fn namer(&self) -> Namer {
        Namer { catalog: self.catalog.clone(), path: self.path.clone() }
    }
}

/// The declaration of a built-in function that needs the catalog, the session or the transaction.
/// Its body belongs to the executor.
pub struct SystemFunction {
    /// The id by which the executor finds the function's body.
    pub id: usize,
    pub name: &'static str,
    /// The function's parameter and result types. For a set, `returns` is the type of one item: a
    /// composite if there are several columns.
    pub signature: Signature,
    /// The caller must not pass a null. Instead the result is null, or the set is empty.
    pub strict: bool,
    pub volatility: Volatility,
    pub returns_set: bool,
    /// Whether it needs the snapshot of the statement that calls it.
    pub takes_snapshot: bool,
    /// A set's columns, where it names them; else empty.
    pub columns: Arc<[Field]>,
}
