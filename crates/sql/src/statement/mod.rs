//! Compiling a statement once, so that it can be run many times.

mod explain;
mod foresight;
mod run;

use std::sync::Arc;

pub(crate) use foresight::Expectations;
use ledgerline_engine::LockMode;
use ledgerline_memory::meter::Footprint;
use ledgerline_value::{Result, SqlError, Type, Value};
use pg_query::NodeEnum;
use pg_query::protobuf::TypeName;
pub use run::{Outcome, Portal, execute};
pub(crate) use run::{execute_failing_late, execute_on_latest};

use crate::Context;
use crate::bind::{Binder, Found, Hoisting};
use crate::catalog::{Oid, SearchPath};
use crate::expr::Expr;
use crate::logical::{Branch, Write};
use crate::plan::{Company, Node, Planner, WritePlan};
use crate::table::InUse;

/// The names that a function's body can use beside columns.
pub trait Variables: Sync {
    /// `label` is the block or function name that qualified it, if any. A name that is both a
    /// variable and a column is ambiguous, unless [`Variables::yields_to_columns`].
    fn find(&self, label: Option<&str>, name: &str) -> Option<Variable>;
    /// Whether `first.second` is a variable with its label, even if there is a row named `first`.
    fn is_labelled(&self, first: &str, second: &str) -> bool {
        self.find(Some(first), second).is_some()
    }
    /// Whether the variable in this slot is a cursor's, which no expression can read.
    fn is_cursor(&self, _slot: usize) -> bool {
        false
    }
    /// The variable of which `name.field` is a field.
    fn find_row(&self, name: &str) -> Option<Variable> {
        self.find(None, name)
    }
    /// Whether the variable in this slot is a trigger's `new` or `old`, and holds a row that is unlike
    /// its table's.
    fn acts_as_record(&self, _slot: usize) -> bool {
        false
    }
    /// Whether it is such a one, and `ty` is the row type of the trigger's table.
    fn has_left_type(&self, _slot: usize, _ty: &Type) -> bool {
        false
    }
    /// Whether the statement has so far read a trigger's `new` or `old` of which it is not known what
    /// type it would have in PostgreSQL.
    fn has_read_untyped_row(&self) -> bool {
        false
    }
    /// Told of each variable that is used as one value, and not only for a field that is named.
    fn note_whole(&self, _slot: usize) {}
    /// True for SQL functions, and under `#variable_conflict use_column`.
    fn yields_to_columns(&self) -> bool {
        false
    }
    /// Whether the function is `IMMUTABLE`, so that an index may hold its results.
    fn is_immutable(&self) -> bool {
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
    /// Its value always fits this modifier.
    pub typmod: i32,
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
    /// Only as what fires a trigger.
    Truncate,
}

/// Immutable, and so fit to be shared by all sessions for which it [`Plan::is_current`].
pub struct Plan {
    pub command: Command,
    pub param_types: Vec<Type>,
    /// `None` for a write without `RETURNING`.
    pub columns: Option<Vec<ResultColumn>>,
    /// The relations, functions and types that it names.
    pub uses: Vec<Oid>,
    /// See [`Found::resolved`].
    resolved: Vec<Oid>,
    /// Only from [`compile_view`].
    pub(crate) references: Option<Box<crate::bind::References>>,
    pub(crate) choices: Option<Box<crate::bind::Choices>>,
    pub(crate) footprint: Footprint,
    generation: u64,
    path: SearchPath,
    locks: Vec<(Oid, LockMode)>,
    /// The tables that it reads or writes.
    tables: Vec<Oid>,
    /// Whether it names one table, and never looks at that. The session's DDL may then change it.
    spares_its_table: bool,
    /// Whether a function or a trigger, and so DDL, may run while it does.
    runs_routines: bool,
    needs_snapshot: bool,
    /// See [`Found::reads_views`].
    reads_views: bool,
    /// See [`Found::denial`] and [`Found::failure`].
    failure: Option<SqlError>,
    /// How the statement is named when a read-only transaction refuses it.
    modifies: Option<&'static str>,
    /// The writes in `WITH`, each with its CTE's id, and each after those that it reads.
    writes: Vec<(usize, Arc<WritePlan>)>,
    body: Body,
    recipes: Vec<foresight::Recipe>,
    explain: Option<explain::Request>,
}

enum Bound {
    Query(Box<Branch>),
    Write(Box<Write>),
}

enum Body {
    Query(Box<Node>),
    Write(Box<WritePlan>),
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

    /// Whether its parameters tell of any key that it will touch.
    pub(crate) fn is_foreseeable(&self) -> bool {
        !self.recipes.is_empty()
    }

    /// Whether it is a query whose locks or calls depend on how many of its rows are read.
    pub(crate) fn has_effects_on_demand(&self) -> bool {
        self.writes.is_empty() && matches!(&self.body, Body::Query(node) if node.has_effects())
    }

    pub(crate) fn has_objects_of(&self, other: &Plan) -> bool {
        self.tables == other.tables && self.resolved == other.resolved
    }

    pub(crate) fn hold_tables(&self, cx: &mut Context) -> InUse {
        cx.exec.tables_in_use.hold(if self.spares_its_table { &[] } else { &self.tables })
    }

    /// Whether it was compiled against this catalog, role and search path.
    #[inline]
    pub fn is_current(&self, cx: &Context) -> bool {
        self.generation == cx.catalog.plan_generation(&cx.path) && self.path == cx.path
    }
}

/// Parameters given as `None`, or beyond those given, have their types inferred.
pub fn compile(
    cx: &Context,
    node: &NodeEnum,
    params: &[Option<Type>],
    variables: Option<&dyn Variables>,
) -> Result<Plan> {
    compile_statement(cx, Binder::new(cx, params, variables), node)
}

/// For a client's statement: see [`Binder::deferring_denials`].
pub(crate) fn compile_prepared(
    cx: &Context,
    node: &NodeEnum,
    params: &[Option<Type>],
) -> Result<Plan> {
    compile_statement(cx, Binder::new(cx, params, None).deferring_denials(), node)
}

fn compile_statement(cx: &Context, binder: Binder<'_>, node: &NodeEnum) -> Result<Plan> {
    match node {
        NodeEnum::ExplainStmt(statement) => explain::compile(cx, binder, statement),
        node => Ok(compile_with(cx, binder, node)?.0),
    }
}

/// For a materialized view's query or an unquoted function body: see [`Binder::for_stored_sql`].
pub(crate) fn compile_bound(cx: &Context, binder: Binder<'_>, node: &NodeEnum) -> Result<Plan> {
    Ok(compile_with(cx, binder, node)?.0)
}

/// Binds literals as further parameters. Also gives [`Found::hoisted`] and [`Found::index_constants`].
pub(crate) fn compile_hoisting(
    cx: &Context,
    node: &NodeEnum,
    params: &[Option<Type>],
    hoisting: Hoisting<'_>,
) -> Result<(Plan, Vec<usize>, Vec<Value>)> {
    if matches!(node, NodeEnum::ExplainStmt(_)) {
        return Err(SqlError::internal("EXPLAIN shows its literals"));
    }
    let (plan, found) = compile_with(cx, Binder::new(cx, params, None).hoisting(hoisting), node)?;
    let constants = found.index_constants();
    Ok((plan, found.hoisted, constants))
}

/// For `CREATE VIEW`: privileges are checked when a view is read, and not before.
pub(crate) fn compile_view(cx: &Context, node: &NodeEnum) -> Result<Plan> {
    Ok(compile_with(cx, Binder::new(cx, &[], None).describing(), node)?.0)
}

/// The same for a statement in a function's body.
pub(crate) fn compile_stored(
    cx: &Context,
    node: &NodeEnum,
    params: &[Option<Type>],
    variables: &dyn Variables,
) -> Result<Plan> {
    Ok(compile_with(cx, Binder::new(cx, params, Some(variables)).describing(), node)?.0)
}

/// Like [`compile`], but checks no privileges.
pub(crate) fn compile_trusted(
    cx: &Context,
    node: &NodeEnum,
    params: &[Option<Type>],
) -> Result<Plan> {
    Ok(compile_with(cx, Binder::new(cx, params, None).trusted(), node)?.0)
}

/// Also gives what the plan does not keep of the binder's findings.
fn compile_with(cx: &Context, binder: Binder<'_>, node: &NodeEnum) -> Result<(Plan, Found)> {
    let ((plan, found), footprint) = crate::panics::metered(|| bind_and_plan(cx, binder, node))?;
    Ok((Plan { footprint, ..plan }, found))
}

fn bind_and_plan(cx: &Context, mut binder: Binder<'_>, node: &NodeEnum) -> Result<(Plan, Found)> {
    let (bound, outputs) = match node {
        NodeEnum::SelectStmt(select) => {
            let query = binder.select(select)?;
            let (branch, outputs) = binder.branch(query)?;
            (Bound::Query(Box::new(branch)), Some(outputs))
        }
        statement => {
            let (write, outputs) = binder.write(statement)?;
            (Bound::Write(Box::new(write)), outputs)
        }
    };
    let mut found = binder.found;
    let param_types = found.param_types()?;
    let columns =
        outputs.map(|all| all.into_iter().map(|output| describe(&found, output)).collect());

    let mut planner = Planner::new(cx, found.names.len());
    let side_writes = std::mem::take(&mut found.writes);
    let (other_writes, routines) = (!side_writes.is_empty(), found.calls_routines);
    let plan_write = |planner: &mut Planner<'_>, write: Write| {
        let mentions =
            found.tables.iter().filter(|table| table.relation.oid == write.table.relation.oid);
        let other_mentions = mentions.count() > 1;
        let other_reads = found.tables.len() > 1;
        planner.plan_write(write, Company { other_writes, routines, other_reads, other_mentions })
    };
    let mut writes = Vec::new();
    for (id, write) in side_writes {
        writes.push((id, Arc::new(plan_write(&mut planner, write)?)));
    }
    let mut spares_its_table = false;
    let (command, body) = match bound {
        Bound::Query(query) => {
            let mut node = Box::new(planner.plan_branch(&query)?);
            spares_its_table = found.tables.len() == 1 && !other_writes && node.drop_futile_scan();
            (Command::Select, Body::Query(node))
        }
        Bound::Write(write) => {
            (write.target.event, Body::Write(Box::new(plan_write(&mut planner, *write)?)))
        }
    };
    let main_write = match &body {
        Body::Write(write) => Some(&**write),
        Body::Query(_) => None,
    };
    let mut all_writes = writes.iter().map(|(_, write)| &**write).chain(main_write);
    let runs_routines = routines || all_writes.any(WritePlan::may_fire_triggers);
    let plan = Plan {
        tables: found.tables.iter().map(|table| table.relation.oid).collect(),
        spares_its_table,
        runs_routines,
        footprint: Footprint::default(),
        command,
        param_types,
        columns,
        uses: std::mem::take(&mut found.uses),
        resolved: std::mem::take(&mut found.resolved),
        choices: found.choices.take(),
        references: found.references.take(),
        generation: cx.catalog.plan_generation(&cx.path),
        path: cx.path.clone(),
        needs_snapshot: !found.locks.is_empty() || found.calls_stable_routines,
        locks: std::mem::take(&mut found.locks),
        reads_views: found.reads_views,
        failure: found.denial.take().or(found.failure.take()),
        modifies: found.modifies,
        recipes: foresight::recipes(&writes, &body),
        writes,
        body,
        explain: None,
    };
    Ok((plan, found))
}

fn describe(found: &Found, (name, expr): (String, Expr)) -> ResultColumn {
    let origin = found.tables.iter().find_map(|table| {
        let at = table.columns.iter().position(|id| Some(*id) == expr.as_column())?;
        (table.relation.columns[at].ty == expr.ty).then_some((table.relation.oid, at as i16 + 1))
    });
    ResultColumn { name, ty: expr.ty, typmod: expr.typmod, origin: origin.unwrap_or_default() }
}

/// The type and modifier that a name means.
pub fn resolve_type(cx: &Context, name: &TypeName) -> Result<(Type, i32)> {
    cx.catalog.resolve_type(&cx.path, name)
}
