//! A routine made ready to run, and the cache that keeps it so.

use std::cell::{Cell, RefCell};
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use ledgerline_catalog::parse::parse;
use ledgerline_catalog::{Collation, Function, Language, Oid, ParameterMode, Relation};
use ledgerline_memory::meter::Footprint;
use ledgerline_planner::is_collatable;
use ledgerline_value::panics::metered;
use ledgerline_value::{Reason, Result, SqlError, Type, Value, Volatility, bail, state};
use pg_query::NodeEnum;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::fragment::{Conflict, Fragment, Namespace, Slot, Variable};
use super::plpgsql::{self, Returning};
use super::program::{Op, Program, Query, Step};
use super::step_history::StepHistory;
use crate::Context;
use crate::session::Scope;

/// For each thread. A cache that reaches either starts again.
const MAX_CACHED_ROUTINES: usize = 512;
const MAX_CACHED_BYTES: usize = 32 << 20;
/// A session can go on running a routine that the cache has dropped. So beyond this much, the parts
/// of a routine stay charged to the sessions that compiled them.
const FREE_BYTES_PER_ROUTINE: usize = 512 << 10;

/// A trigger function's variables between `old` and `tg_argv`, in the order in which
/// [`super::fire_trigger`] passes them.
const TRIGGER_VARIABLES: [(&str, Type); 9] = [
    ("tg_name", Type::Name),
    ("tg_when", Type::Text),
    ("tg_level", Type::Text),
    ("tg_op", Type::Text),
    ("tg_relid", Type::Oid),
    ("tg_relname", Type::Name),
    ("tg_table_name", Type::Name),
    ("tg_table_schema", Type::Name),
    ("tg_nargs", Type::Int4),
];

pub struct Routine {
    pub program: Program,
    pub language: Language,
    pub is_procedure: bool,
    /// The routine's name, in the words that an error's context uses for it.
    pub title: String,
    pub inputs: Vec<Slot>,
    pub outputs: Vec<Slot>,
    /// The type of the result or, for a set, of one item.
    pub result: Type,
    /// Of `tg_level`, in a trigger's function.
    pub trigger_level: Option<Slot>,
    /// Whether control may reach the end without `RETURN`.
    pub may_fall_off: bool,
    pub history: StepHistory,
    /// Where its variables' types are as they were declared. `None` if it was compiled from an
    /// outdated definition.
    pub scope: Option<Scope>,
    footprint: Footprint,
}

/// A trigger's function is compiled for each table, whose row type `new` and `old` then have.
/// A polymorphic function is compiled for each set of types.
type Key = (Oid, Option<Oid>, Option<Arc<str>>, Scope);

thread_local! {
    // Kept by thread so that reference counts, here and in the plans, stay in one core's cache.
    static CACHE: RefCell<FxHashMap<Key, Arc<Routine>>> = RefCell::default();
    /// An upper bound on the memory of what `CACHE` holds.
    static CACHED_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// How much of the cache one routine takes. It grows as each statement is first run.
#[derive(Default)]
pub struct CacheShare {
    is_cached: AtomicBool,
    bytes: AtomicUsize,
}

impl CacheShare {
    /// Takes note of a part of the routine that has just been compiled.
    pub(super) fn add(&self, part: &Footprint) {
        if !self.is_cached.load(Relaxed) {
            return;
        }
        if self.bytes.fetch_add(part.bytes(), Relaxed) + part.bytes() <= FREE_BYTES_PER_ROUTINE {
            part.release();
        }
        CACHED_BYTES.set(CACHED_BYTES.get() + part.bytes());
        if CACHED_BYTES.get() > MAX_CACHED_BYTES {
            CACHE.take();
            CACHED_BYTES.set(0);
        }
    }
}

impl Routine {
    /// Gives the function from this thread's cache, and compiles it if it is not there. `table` is
    /// the trigger's, for a trigger function.
    pub fn cached(
        cx: &Context,
        function: &Function,
        table: Option<&Relation>,
    ) -> Result<Arc<Routine>> {
        let types = function.instance.as_ref().map(|instance| instance.key.clone());
        let key = (function.oid, table.map(|table| table.oid), types, cx.scope());
        if let Some(routine) = CACHE.with_borrow(|cache| cache.get(&key).cloned()) {
            return Ok(routine);
        }
        // A statement that began before some DDL may hold an older definition than the key names.
        let is_current = cx.catalog.has_current(function)
            && table.is_none_or(|t| cx.catalog.relation(t.oid).is_some_and(|known| **known == *t));
        let mut routine = Routine::compile(cx, function, table.map(Relation::row_type))?;
        routine.scope.take_if(|_| !is_current);
        let routine = Arc::new(routine);
        if is_current {
            CACHE.with_borrow_mut(|cache| {
                if cache.len() >= MAX_CACHED_ROUTINES {
                    cache.clear();
                    CACHED_BYTES.set(0);
                }
                cache.insert(key, routine.clone());
            });
            let share = &routine.program.namespace.cache_share;
            share.is_cached.store(true, Relaxed);
            share.add(&routine.footprint);
        }
        Ok(routine)
    }

    /// Gives what [`Routine::cached`] would for a call, unless that would have to compile it.
    pub fn already_cached(cx: &Context, function: &Function) -> Option<Arc<Routine>> {
        let types = function.instance.as_ref().map(|instance| instance.key.clone());
        CACHE.with_borrow(|cache| cache.get(&(function.oid, None, types, cx.scope())).cloned())
    }

    /// Compiles a function's body. For a trigger function, `row` is the type of `new` and `old`.
    pub fn compile(cx: &Context, function: &Function, row: Option<Type>) -> Result<Routine> {
        let is_sql = function.language == Language::Sql;
        let mut namespace = Namespace::default();
        // Declare the parameters, each under its own name and as `$n`.
        let mut inputs = vec![];
        let mut outputs = vec![];
        for parameter in &function.parameters {
            let is_input = matches!(parameter.mode, ParameterMode::In | ParameterMode::InOut);
            if is_sql && !is_input {
                continue;
            }
            let variable = Variable::new(&parameter.name, parameter.ty.clone());
            let slot = namespace.declare(&function.name, &parameter.name, variable);
            namespace.name(&function.name, &format!("${}", slot + 1), slot);
            inputs.extend(is_input.then_some(slot));
            outputs.extend((parameter.mode != ParameterMode::In && !is_sql).then_some(slot));
        }
        namespace.parameters = namespace.variables.len();
        namespace.is_immutable = function.volatility == Volatility::Immutable;
        // PostgreSQL binds an unquoted body once, before any call.
        if function.bound.is_none() && function.inputs().any(|input| is_collatable(&input.ty)) {
            let of_call = function.instance.as_ref().map(|instance| instance.collation);
            namespace.collation = of_call.unwrap_or(Some(Collation::Default));
        }

        // Work out what it returns. A trigger function returns a row, and has variables of its own.
        let mut result = function.result_type();
        if function.is_procedure {
            result = super::procedure::output_type(function);
        }
        if !is_sql {
            let table = row.as_ref().map(Type::oid);
            let types = function.instance.as_ref().map(|instance| &instance.key);
            namespace.identity =
                Some(FxBuildHasher.hash_one((function.oid, table, types, &function.body)));
        }
        if !is_sql
            && outputs.is_empty()
            && function.instance.as_ref().is_some_and(|it| it.declared.returns.is_polymorphic())
        {
            namespace.declare(&function.name, "$0", Variable::new("$0", result.clone()));
        }
        let mut trigger_level = None;
        if let Some(row) = row {
            let rows = [("new", row.clone()), ("old", row.clone())];
            let arguments = [("tg_argv", Type::Text.array())];
            for (name, ty) in rows.into_iter().chain(TRIGGER_VARIABLES).chain(arguments) {
                let is_trigger_row = matches!(name, "new" | "old");
                let type_tag =
                    is_trigger_row.then(|| namespace.add(Variable::new("", Type::Record)));
                let variable = Variable { is_trigger_row, type_tag, ..Variable::new(name, ty) };
                let slot = namespace.declare(&function.name, name, variable);
                inputs.push(slot);
                if name == "tg_level" {
                    trigger_level = Some(slot);
                }
            }
            result = row;
        }
        let returning = match (function.returns_set, !outputs.is_empty()) {
            (true, of_outputs) => Returning::Set { of_outputs },
            (false, false) if result != Type::Void => Returning::Value,
            (false, _) => Returning::Nothing,
        };
        let (program, title) = if is_sql {
            let program = metered(|| compile_sql(function, namespace, returning));
            (program, format!("SQL function \"{}\"", function.name))
        } else {
            let types: Vec<_> = function.inputs().map(|input| input.ty.to_string()).collect();
            let program = metered(|| plpgsql::compile(cx, &function.body, namespace, returning));
            (program, format!("PL/pgSQL function {}({})", function.name, types.join(",")))
        };
        let (program, footprint) =
            program.map_err(|error| in_body(error, format!("compilation of {title}")))?;
        Ok(Routine {
            program,
            footprint,
            language: function.language,
            is_procedure: function.is_procedure,
            title,
            inputs,
            outputs,
            result,
            trigger_level,
            may_fall_off: returning != Returning::Value,
            history: StepHistory::default(),
            scope: Some(cx.scope()),
        })
    }

    /// Checks the names and types in a SQL function's statements. A missing privilege is no error
    /// here, since it is the caller who will need it.
    pub fn bind_statements(&self, cx: &Context) -> Result<()> {
        let Program { namespace, steps, .. } = &self.program;
        let mut frame = vec![Value::Null; namespace.variables.len()];
        for step in steps {
            if let Op::ReturnFirst(fragment)
            | Op::ReturnVoid(fragment)
            | Op::ReturnQuery(Query::Static(fragment))
            | Op::Run { query: Query::Static(fragment), .. } = &step.op
                && let Err(error) = fragment.variant(cx, namespace, &mut frame)
                && error.state != state::INSUFFICIENT_PRIVILEGE
                // PostgreSQL looks for an upsert's index only when the statement is to run.
                && error.reason != Some(Reason::NoArbiter)
            {
                return Err(in_body(error, self.title.clone()));
            }
            if let Op::ReturnFirst(last) | Op::ReturnQuery(Query::Static(last)) = &step.op
                && let Ok(variant) = last.variant(cx, namespace, &mut frame)
                && let Some(ty) = variant.form.lone_type()
            {
                super::returned_rows::confirm_width(ty, &self.result)?;
            }
        }
        Ok(())
    }

    /// Compiles the body of a `DO`.
    pub fn inline(cx: &Context, body: &str) -> Result<Routine> {
        let title = "PL/pgSQL function inline_code_block".to_owned();
        let mut namespace = Namespace::default();
        namespace.identity = Some(FxBuildHasher.hash_one((cx.env.entropy)()));
        let program = metered(|| plpgsql::compile(cx, body, namespace, Returning::Nothing));
        let (program, footprint) =
            program.map_err(|error| in_body(error, format!("compilation of {title}")))?;
        Ok(Routine {
            program,
            footprint,
            language: Language::PlPgSql,
            is_procedure: false,
            title,
            inputs: Vec::new(),
            outputs: Vec::new(),
            result: Type::Void,
            trigger_level: None,
            may_fall_off: true,
            history: StepHistory::default(),
            scope: Some(cx.scope()),
        })
    }
}

/// Adds `frame` to the context of an error from inside a routine. Its position is dropped, because
/// that would point at the wrong place in the client's statement.
pub fn in_body(mut error: SqlError, frame: String) -> SqlError {
    error.position = None;
    error.with_context(frame)
}

/// Whether PostgreSQL would put a function's only statement in place of its calls. A `void` SQL
/// function gives null, except that such a one gives what its body does.
fn is_inlined(function: &Function, statement: &NodeEnum) -> bool {
    let NodeEnum::SelectStmt(select) = statement else { return false };
    !function.is_procedure
        && !function.security_definer
        && function.settings.is_empty()
        && select.target_list.len() == 1
        && select.from_clause.is_empty()
        && select.where_clause.is_none()
}

/// A SQL function is a program without jumps, whose last statement gives its result.
fn compile_sql(
    function: &Function,
    mut namespace: Namespace,
    returning: Returning,
) -> Result<Program> {
    namespace.conflict = Conflict::UseColumn;
    namespace.bound_uses = function.bound.as_ref().map(|body| body.uses.clone());
    let statements = parse(&function.body)?;
    let count = statements.len();
    if count == 0 && returning != Returning::Nothing {
        bail!(
            INVALID_FUNCTION_DEFINITION,
            "return type mismatch in function declared to return {}",
            function.returns
        );
    }
    let is_inlined = count == 1 && is_inlined(function, &statements[0].node);
    let ops = statements.into_iter().enumerate().map(|(index, statement)| {
        let gives = if index + 1 == count { returning } else { Returning::Nothing };
        let fragment =
            Fragment::new(statement.node, gives == Returning::Value, &namespace, namespace.visible);
        match gives {
            Returning::Value => Op::ReturnFirst(fragment),
            Returning::Set { .. } => Op::ReturnQuery(Query::Static(fragment)),
            Returning::Nothing if is_inlined => Op::ReturnVoid(fragment),
            Returning::Nothing => {
                Op::Run { query: Query::Static(fragment), into: None, discard: true }
            }
        }
    });
    let steps =
        ops.chain([Op::End]).zip(1..).map(|(op, line)| Step { op, line, what: "" }).collect();
    let found = namespace.add(Variable::new("", Type::Bool));
    Ok(Program { namespace, steps, found, ..Program::default() })
}
