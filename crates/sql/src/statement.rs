//! Compiling a statement once, and running it many times.
#![allow(unused)]

use std::sync::Arc;

use ledgerline_value::{Field, Result, Type, Value};
use pg_query::NodeEnum;
use pg_query::protobuf::TypeName;

use crate::catalog::Oid;
use crate::{Context, Rows};

/// The names that a function's body can use beside columns.
pub trait Variables: Sync {
    /// `label` is the block or function name that qualified it, if any. A name that is both a
    /// variable and a column is ambiguous, unless [`Variables::yields_to_columns`].
    fn find(&self, label: Option<&str>, name: &str) -> Option<Variable>;
    /// True for SQL functions, and under `#variable_conflict use_column`.
    fn yields_to_columns(&self) -> bool {
        false
    }
}

/// The binder takes `variable.field` and `variable.*` apart itself, so a record's type must be
/// the `Type::Composite` of its present shape, and its value a `Value::Record` or null.
#[derive(Clone, Debug)]
pub struct Variable {
    /// Its index in the parameters that the plan is run with, so a function can pass its frame.
    pub slot: usize,
    pub ty: Type,
}

#[derive(Clone, Debug, PartialEq)]
pub struct ResultColumn {
    pub name: String,
    pub ty: Type,
    pub typmod: i32,
    /// The table and `attnum` that it comes straight from, or zeros.
    pub origin: (Oid, i16),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    Select,
    Insert,
    Update,
    Delete,
    Merge,
    Explain,
}

/// Immutable, and so fit to be shared by all sessions for which it [`Plan::is_current`].
pub struct Plan {
    pub command: Command,
    pub param_types: Vec<Type>,
    /// `None` for a write without `RETURNING`.
    pub columns: Option<Vec<ResultColumn>>,
    /// The relations, functions and types that it names.
    pub uses: Vec<Oid>,
}

impl Plan {
    /// Whether [`compile`] takes this kind of statement.
    pub fn accepts(node: &NodeEnum) -> bool {
        match node {
            NodeEnum::SelectStmt(select) => select.into_clause.is_none(),
            NodeEnum::InsertStmt(_)
            | NodeEnum::UpdateStmt(_)
            | NodeEnum::DeleteStmt(_)
            | NodeEnum::MergeStmt(_)
            | NodeEnum::ExplainStmt(_) => true,
            _ => false,
        }
    }

    /// Whether it was compiled against this catalog, role and search path.
    pub fn is_current(&self, cx: &Context) -> bool {
        todo!()
    }
}

/// Parameters given as `None`, or beyond those given, have their types inferred.
pub fn compile(
    cx: &Context,
    node: &NodeEnum,
    params: &[Option<Type>],
    variables: Option<&dyn Variables>,
) -> Result<Plan> {
    todo!()
}

/// The type and modifier that a name means.
pub fn resolve_type(cx: &Context, name: &TypeName) -> Result<(Type, i32)> {
    todo!()
}

pub enum Outcome {
    /// With the number of rows returned or written.
    Done(u64),
    More(Portal),
    /// Nothing ran: `cx.catalog` has moved on. Compile the statement again.
    Stale,
}

/// Locks the plan's tables, takes the statement's snapshot, and runs it. `out` is cleared, and
/// gets at most `max_rows`, and at most one batch. Writes always run to their end in this call.
pub async fn execute(
    cx: &mut Context,
    plan: &Arc<Plan>,
    params: &[Value],
    out: &mut Rows,
    max_rows: usize,
) -> Result<Outcome> {
    todo!()
}

/// A suspended statement. It must be dropped when its transaction ends, or after an error.
pub struct Portal;

impl Portal {
    /// Clears `out` and fills it as [`execute`] does. Gives the statement's count at the end.
    pub async fn fetch(
        &mut self,
        cx: &mut Context,
        out: &mut Rows,
        max_rows: usize,
    ) -> Result<Option<u64>> {
        todo!()
    }
}
