//! All that binding and planning may know of the session that asked for them.

use std::sync::Arc;

use ledgerline_catalog::{Catalog, Namer, Oid, SearchPath};
use ledgerline_value::panics::Mutex;
use ledgerline_value::{self as value, Field, Result, Signature, SqlError, Volatility};

use crate::Definitions;
use crate::moment::Moments;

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
    /// The indexes that are newer than the snapshot which the statement will read.
    pub unreadable_indexes: &'a [ledgerline_catalog::TreeId],
    /// Gets all that is bound, even for SQL that then fails.
    pub relied_on: Option<&'a Mutex<Definitions>>,
    /// When the session first read the literals that depend on the clock or the time zone.
    pub moments: &'a Moments,
    /// Whether an immutable function is running, so that an index may hold the result.
    pub in_immutable: bool,
    /// Gives every overload of a name, or none.
    pub system_functions: fn(&str) -> &'static [SystemFunction],
}

impl PlanEnv<'_> {
    /// Whether a plan must not read this index, or rely on its being unique.
    pub(crate) fn withholds(&self, index: &ledgerline_catalog::Index) -> bool {
        self.catalog.is_withheld(index) || self.unreadable_indexes.contains(&index.tree)
    }

    /// Fails if `schema` holds another session's temporary objects.
    pub fn refuse_foreign_temporary(&self, schema: Oid) -> Result<()> {
        if self.catalog.is_foreign_temporary(schema, self.path.temporary) {
            return Err(SqlError::unsupported("access to the temporary tables of other sessions"));
        }
        Ok(())
    }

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
