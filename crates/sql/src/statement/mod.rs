//! Compiling a statement once, so that it can be run many times.

pub(crate) mod explain;
mod grouped;
mod outdated_indexes;
pub(crate) mod plan_cache;
mod prefetch;
mod run;
pub(crate) mod scalar;
pub(crate) mod tokens;
mod tuning;

use std::sync::Arc;

use ledgerline_catalog::{Oid, SearchPath};
use ledgerline_engine::LockMode;
use ledgerline_memory::meter::Footprint;
use ledgerline_planner::bind::{Binder, Found, Parameterization};
use ledgerline_planner::plan::WritePlan;
use ledgerline_planner::{
    Body, Command, Definitions, PlannedStatement, ResultColumn, Variables, plan_statement,
};
use ledgerline_value::panics::Mutex;
use ledgerline_value::{Result, SqlError, Type, Value};
use pg_query::NodeEnum;
use pg_query::protobuf::TypeName;

use crate::Context;
use crate::exec::modify::InUse;

pub(crate) use prefetch::{KeysToPrefetch, MAX_KEY_TEMPLATES};
pub use run::{Outcome, Portal, execute};
pub(crate) use run::{execute_failing_late, execute_on_latest};

/// A compiled query or write. It is immutable, so all the sessions for which [`Plan::is_current`]
/// holds can share it.
pub struct Plan {
    pub command: Command,
    pub param_types: Vec<Type>,
    /// The result's columns, or `None` for a write without `RETURNING`.
    pub columns: Option<Vec<ResultColumn>>,
    /// The relations, functions and types that it names.
    pub uses: Vec<Oid>,
    definitions: Definitions,
    /// See [`Found::resolved`].
    resolved: Vec<Oid>,
    /// What the query's names refer to. The binder records this only for SQL that will be stored,
    /// as in [`compile_view`].
    pub(crate) references: Option<Box<ledgerline_planner::bind::References>>,
    pub(crate) choices: Option<Box<ledgerline_planner::bind::Choices>>,
    pub(crate) footprint: Footprint,
    generation: u64,
    path: SearchPath,
    locks: Vec<(Oid, LockMode)>,
    outdated: Vec<outdated_indexes::OutdatedIndex>,
    /// The tables that it reads or writes.
    tables: Vec<Oid>,
    /// Whether it names one table, and never looks at that. The session's DDL may then change it.
    spares_its_table: bool,
    /// Whether a function or a trigger, and so DDL, may run while it does.
    runs_routines: bool,
    needs_snapshot: bool,
    /// See [`Found::reads_views`].
    reads_views: bool,
    /// See [`Found::reads_catalog`].
    reads_catalog: bool,
    /// See [`Found::secured_table`].
    secured_table: Option<String>,
    /// See [`Found::denial`] and [`Found::failure`].
    failure: Option<SqlError>,
    /// How the statement is named when a read-only transaction refuses it.
    pub(crate) modifies: Option<&'static str>,
    /// The writes in `WITH`, each with its CTE's id, and each after those that it reads.
    writes: Vec<(usize, Arc<WritePlan>)>,
    body: Body,
    /// Set if statistics might lead to better operators than those in `writes` and `body`.
    tuning: Option<Box<tuning::Tuning>>,
    key_templates: Vec<prefetch::KeyTemplate>,
    range_starts: Vec<prefetch::KeyTemplate>,
    explain: Option<explain::Request>,
}

/// What the query of a `CREATE TABLE … AS` can refer to when a routine runs it.
#[derive(Clone, Copy, Default)]
pub struct Arguments<'a> {
    pub types: &'a [Option<Type>],
    pub values: &'a [Value],
    pub variables: Option<&'a dyn Variables>,
}

impl Plan {
    /// Whether [`compile`] takes this kind of statement.
    pub fn accepts(node: &NodeEnum) -> bool {
        match node {
            NodeEnum::SelectStmt(select) => select.into_clause.is_none(),
            NodeEnum::UpdateStmt(update) => crate::ddl::TemplateUpdate::of(update).is_none(),
            NodeEnum::InsertStmt(_) | NodeEnum::DeleteStmt(_) | NodeEnum::MergeStmt(_) => true,
            NodeEnum::ExplainStmt(statement) => explain::executed(statement).is_none(),
            _ => false,
        }
    }

    /// Whether its parameters tell of any key that it will touch.
    pub(crate) fn has_keys_to_prefetch(&self) -> bool {
        !self.key_templates.is_empty()
    }

    /// Whether it is a query whose locks or calls depend on how many of its rows are read.
    pub(crate) fn has_effects_on_demand(&self) -> bool {
        self.writes.is_empty() && matches!(&self.body, Body::Query(node) if node.has_effects())
    }

    /// Finds an operator by its address, for a worker that cannot borrow it.
    pub(crate) fn find_node(&self, address: usize) -> Option<&ledgerline_planner::plan::PlanNode> {
        self.sources().find_map(|node| node.find(address))
    }

    /// Lists its query, and those that find the rows for its writes.
    fn sources(&self) -> impl Iterator<Item = &ledgerline_planner::plan::PlanNode> {
        self.body
            .source()
            .into_iter()
            .chain(self.writes.iter().filter_map(|(_, write)| write.source()))
    }

    pub(crate) fn has_objects_of(&self, other: &Plan) -> bool {
        self.tables == other.tables && self.resolved == other.resolved
    }

    pub(crate) fn hold_tables(&self, cx: &mut Context) -> InUse {
        cx.exec.tables_in_use.hold(if self.spares_its_table { &[] } else { &self.tables })
    }

    /// Returns a plan that runs this one's statement in another way, once this one has been admitted.
    fn with_operators(
        &self,
        writes: Vec<(usize, Arc<WritePlan>)>,
        body: Body,
        footprint: Footprint,
    ) -> Plan {
        Plan {
            writes,
            body,
            footprint,
            tables: self.tables.clone(),
            path: self.path.clone(),
            param_types: Vec::new(),
            columns: None,
            uses: Vec::new(),
            definitions: Definitions::default(),
            resolved: Vec::new(),
            references: None,
            choices: None,
            locks: Vec::new(),
            outdated: Vec::new(),
            failure: None,
            secured_table: None,
            tuning: None,
            key_templates: Vec::new(),
            range_starts: Vec::new(),
            explain: None,
            ..*self
        }
    }

    /// Whether it was compiled for this catalog, role and search path.
    #[inline]
    pub fn is_current(&self, cx: &Context) -> bool {
        self.generation == cx.plan_generation() && self.path == cx.path
    }
}

/// Binds and plans a statement. Parameters given as `None`, or beyond those given, have their types
/// inferred.
pub fn compile(
    cx: &Context,
    node: &NodeEnum,
    params: &[Option<Type>],
    variables: Option<&dyn Variables>,
) -> Result<Plan> {
    compile_statement(cx, Binder::new(cx.plan_env(), params, variables), node)
}

/// Compiles a client's statement. A missing privilege is reported when it runs: see
/// [`Binder::deferring_denials`].
pub(crate) fn compile_prepared(
    cx: &Context,
    node: &NodeEnum,
    params: &[Option<Type>],
) -> Result<Plan> {
    compile_statement(cx, Binder::new(cx.plan_env(), params, None).deferring_denials(), node)
}

fn compile_statement(cx: &Context, binder: Binder<'_>, node: &NodeEnum) -> Result<Plan> {
    match node {
        NodeEnum::ExplainStmt(statement) => explain::compile(cx, binder, statement),
        node => compile_with(cx, binder, node),
    }
}

/// Compiles a materialized view's query or an unquoted function body, with a binder from
/// [`Binder::for_stored_sql`].
pub(crate) fn compile_bound(cx: &Context, binder: Binder<'_>, node: &NodeEnum) -> Result<Plan> {
    compile_with(cx, binder, node)
}

/// Binds literals as further parameters. Also gives [`Found::parameterized`] and [`Found::index_constants`].
pub(crate) fn compile_parameterizing(
    cx: &Context,
    node: &NodeEnum,
    params: &[Option<Type>],
    parameterizing: Parameterization<'_>,
) -> Result<(Plan, Vec<usize>, Vec<Value>)> {
    if matches!(node, NodeEnum::ExplainStmt(_)) {
        return Err(SqlError::internal("EXPLAIN shows its literals"));
    }
    let binder = Binder::new(cx.plan_env(), params, None).parameterizing(parameterizing);
    let findings = |found: Found| (found.index_constants(), found.parameterized);
    let (plan, (constants, parameterized)) = compile_finding(cx, binder, node, findings)?;
    Ok((plan, parameterized, constants))
}

/// Compiles the query of a `CREATE VIEW`. Privileges are checked when a view is read, and not now.
pub(crate) fn compile_view(cx: &Context, node: &NodeEnum) -> Result<Plan> {
    compile_with(cx, Binder::new(cx.plan_env(), &[], None).describing(), node)
}

/// Compiles a statement in a function's body as [`compile_view`] does a view's query.
pub(crate) fn compile_stored(
    cx: &Context,
    node: &NodeEnum,
    params: &[Option<Type>],
    variables: &dyn Variables,
) -> Result<Plan> {
    compile_with(cx, Binder::new(cx.plan_env(), params, Some(variables)).describing(), node)
}

/// Like [`compile`], but checks no privileges.
pub(crate) fn compile_trusted(
    cx: &Context,
    node: &NodeEnum,
    params: &[Option<Type>],
) -> Result<Plan> {
    compile_with(cx, Binder::new(cx.plan_env(), params, None).trusted(), node)
}

fn compile_with(cx: &Context, binder: Binder<'_>, node: &NodeEnum) -> Result<Plan> {
    Ok(compile_finding(cx, binder, node, drop)?.0)
}

/// Compiles a statement, and measures its memory. `select` may take what else the caller wants of
/// the binder's findings.
fn compile_finding<T>(
    cx: &Context,
    binder: Binder<'_>,
    node: &NodeEnum,
    select: impl FnOnce(Found) -> T,
) -> Result<(Plan, T)> {
    let ((plan, selected), footprint) = ledgerline_value::panics::metered(|| {
        bind_and_plan(cx, binder, node).map(|(plan, found)| (plan, select(found)))
    })?;
    Ok((Plan { footprint, ..plan }, selected))
}

fn bind_and_plan(cx: &Context, binder: Binder<'_>, node: &NodeEnum) -> Result<(Plan, Found)> {
    let relied_on = Mutex::default();
    let planned = plan_statement(binder.noting_in(&relied_on), node);
    let definitions = relied_on.into_inner();
    cx.rely_on(&definitions);
    let PlannedStatement {
        command,
        param_types,
        columns,
        writes,
        body,
        runs_routines,
        spares_its_table,
        mut found,
        bound,
    } = planned?;
    let plan = Plan {
        tables: found.tables.iter().map(|table| table.relation.oid).collect(),
        spares_its_table,
        runs_routines,
        footprint: Footprint::default(),
        command,
        param_types,
        columns,
        uses: std::mem::take(&mut found.uses),
        definitions,
        resolved: std::mem::take(&mut found.resolved),
        choices: found.choices.take(),
        references: found.references.take(),
        generation: cx.plan_generation(),
        path: cx.path.clone(),
        needs_snapshot: !found.locks.is_empty() || found.calls_stable_routines,
        outdated: outdated_indexes::written_with(&cx.catalog, &found.locks),
        locks: std::mem::take(&mut found.locks),
        reads_views: found.reads_views,
        reads_catalog: found.reads_catalog,
        secured_table: found.secured_table.take(),
        failure: found.denial.take().or(found.failure.take()),
        modifies: found.modifies,
        key_templates: prefetch::key_templates(&writes, &body),
        range_starts: prefetch::range_starts(&body),
        writes,
        body,
        tuning: bound.map(tuning::Tuning::new),
        explain: None,
    };
    Ok((plan, found))
}

/// The type and modifier that a name means.
pub fn resolve_type(cx: &Context, name: &TypeName) -> Result<(Type, i32)> {
    cx.catalog.resolve_type(&cx.path, name)
}
