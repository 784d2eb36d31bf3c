//! Calls of users' functions, procedures and triggers.

mod assign;
pub(crate) mod built_in;
pub(crate) mod compiled;
mod domains;
mod extra_checks;
pub(crate) mod fragment;
pub(crate) mod interpreter;
mod iterations;
mod plpgsql;
mod procedure;
pub(crate) mod program;
mod queries;
mod raise;
mod returned_rows;
mod row_types;
mod sets;
mod step_history;
mod trigger_rows;

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use ledgerline_catalog::built_in_oids::{
    SUPPRESS_REDUNDANT_UPDATES, TSVECTOR_UPDATE, TSVECTOR_UPDATE_BY_COLUMN,
};
use ledgerline_catalog::{Function, Language, Relation, Trigger};
use ledgerline_engine::Snapshot;
use ledgerline_planner::Command;
use ledgerline_value::{
    Array, Dimension, Result, SqlError, Type, TypeBindings, Value, Volatility, bail, error, stack,
};
use pg_query::NodeEnum;
use pg_query::protobuf::DoStmt;

use self::compiled::Routine;
use self::interpreter::Frame;
use crate::Context;
use crate::settings::ExtraCheck;

pub(crate) use self::assign::convert;
pub(crate) use self::interpreter::Buffers;
pub(crate) use self::iterations::{Callers, Items};
pub(crate) use self::procedure::ProcedureCall;
pub use self::sets::{PausedQueries, ReturnedSet};
/// About what PostgreSQL's default stack allows.
const MAX_CALL_DEPTH: usize = 1000;

/// Calls a function that returns one value. `args` must have a value for every input, defaults
/// included. They are moved out, which leaves nulls.
pub fn call<'a>(
    cx: &'a mut Context,
    function: &'a Function,
    args: &'a mut [Value],
) -> BoxFuture<'a, Result<Value>> {
    invoke(cx, Invocation { function, args, table: None, set: None, callers: None })
}

/// Gives the keys that a call with these arguments will probably touch, if the function has run lately.
pub(crate) fn usual_keys(
    cx: &Context,
    function: &Function,
    args: impl Iterator<Item = Value>,
) -> Option<crate::statement::KeysToPrefetch> {
    let routine = Routine::already_cached(cx, function)?;
    let mut frame = vec![Value::Null; routine.program.namespace.variables.len()];
    for (&slot, argument) in routine.inputs.iter().zip(args) {
        frame[slot] = argument;
    }
    routine.history.usual_keys(cx, &routine.program, &frame)
}

/// Calls a set-returning function, and appends its rows to `out`. If `out` holds a paused call,
/// this resumes that instead, and needs no `args`.
pub fn call_set<'a>(
    cx: &'a mut Context,
    function: &'a Function,
    args: &'a mut [Value],
    out: &'a mut ReturnedSet,
) -> BoxFuture<'a, Result<()>> {
    let invocation = Invocation { function, args, table: None, set: Some(out), callers: None };
    invoke(cx, invocation).map(|result| result.map(drop)).boxed()
}

/// Rows are by column id. Gives the row to go on with, or `None` to skip it. `snapshot` is that of
/// the statement that fires it, if that is still running.
pub async fn fire_trigger(
    cx: &mut Context,
    (table, row_type): (&Relation, &Type),
    trigger: &Trigger,
    event: Command,
    old: Option<&[Value]>,
    new: Option<&[Value]>,
    snapshot: Option<&Snapshot>,
) -> Result<Option<Vec<Value>>> {
    if trigger.function == SUPPRESS_REDUNDANT_UPDATES {
        return built_in::suppress_redundant_update(table, trigger, event, [old, new]);
    }
    if matches!(trigger.function, TSVECTOR_UPDATE | TSVECTOR_UPDATE_BY_COLUMN) {
        return built_in::update_tsvector(table, trigger, new).map(Some);
    }
    let Some(function) = cx.catalog.function(trigger.function).cloned() else {
        bail!(UNDEFINED_FUNCTION, "the function of trigger \"{}\" does not exist", trigger.name);
    };
    let args = &mut trigger_arguments(cx, (table, row_type), trigger, event, [old, new])?;
    let invocation =
        Invocation { function: &function, args, table: Some(table), set: None, callers: None };
    let _in_use = cx.exec.tables_in_use.hold(&[table.oid]);
    let (caller, _open) = cx.pin_for(&function, snapshot).await?;
    cx.calls.trigger_depth += 1;
    let returned = invoke(cx, invocation).await;
    cx.calls.pinned = caller;
    cx.calls.trigger_depth -= 1;
    row_from_trigger(table, returned?)
}

/// A trigger function's variables are passed as its arguments: `NEW`, `OLD`, and then the `TG_` ones.
pub(crate) fn trigger_arguments(
    cx: &Context,
    (table, row_type): (&Relation, &Type),
    trigger: &Trigger,
    event: Command,
    [old, new]: [Option<&[Value]>; 2],
) -> Result<[Value; 12]> {
    let Type::Composite(shape) = row_type else { unreachable!("a row type is composite") };
    let record = |row: Option<&[Value]>, has_generated: bool| match row {
        Some(row) => {
            let values = table.live_columns().map(|(id, column)| {
                if column.generated && !has_generated { Value::Null } else { row[id].clone() }
            });
            Value::record(shape.fields.clone(), values.collect())
        }
        None => Value::Null,
    };
    let count = trigger.arguments.len() as i32;
    let arguments = trigger.arguments.iter().map(Value::text).collect();
    let arguments = Array::shaped(vec![Dimension { lower: 0, length: count }], arguments)?;
    Ok([
        // Generated columns are computed after the last BEFORE trigger. Until then an inserted row
        // has null there, or what an earlier trigger assigned, which PostgreSQL shows.
        record(new, !trigger.before || event == Command::Insert),
        record(old, true),
        Value::text(&trigger.name),
        Value::text(trigger.timing()),
        Value::text(if trigger.for_each_row { "ROW" } else { "STATEMENT" }),
        Value::text(crate::session::verb(event)),
        table.oid.into(),
        Value::text(&table.name),
        Value::text(&table.name),
        Value::text(cx.catalog.schema_name(table.schema)),
        count.into(),
        (count > 0).then_some(arguments).into(),
    ])
}

/// Numbers the row that a trigger's function has returned by column id.
pub(crate) fn row_from_trigger(table: &Relation, returned: Value) -> Result<Option<Vec<Value>>> {
    let Value::Record(returned) = returned else { return Ok(None) };
    let mut row = vec![Value::Null; table.columns.len()];
    for ((id, column), value) in table.live_columns().zip(&returned.values) {
        row[id] = ledgerline_value::apply_typmod(value.clone(), &column.ty, column.typmod, false)?;
    }
    Ok(Some(row))
}

/// Compiles and runs the body of a `DO` statement.
pub(crate) fn run_inline<'a>(
    cx: &'a mut Context,
    statement: &'a DoStmt,
    may_commit: bool,
) -> BoxFuture<'a, Result<()>> {
    Box::pin(async move {
        let mut body = String::new();
        for option in &statement.args {
            let Some(NodeEnum::DefElem(option)) = &option.node else { continue };
            let value = crate::session::option_text(option).unwrap_or_default();
            match option.defname.as_str() {
                "as" => body = value,
                _ if value == "plpgsql" => {}
                _ => return Err(SqlError::unsupported(format!("DO in language \"{value}\""))),
            }
        }
        let routine = Routine::inline(cx, &body)?;
        run(cx, &routine, &mut [], None, may_commit.then_some(&mut Callers::default()))
            .await
            .map(drop)
    })
}

/// Checks a body's syntax, for `CREATE FUNCTION`.
pub fn validate(cx: &mut Context, function: &Function) -> Result<()> {
    let is_trigger = function.returns == Type::Trigger;
    if is_trigger && function.language == Language::Sql {
        bail!(INVALID_FUNCTION_DEFINITION, "SQL functions cannot return type trigger");
    }
    if cx.session.settings.is_on("check_function_bodies") {
        // As in PostgreSQL, a polymorphic body is read as if for integers, and its statements are not bound.
        let integers = TypeBindings { element: Some(Type::Int4), compatible: Type::Int4 };
        let instance = Arc::new(function.clone()).instantiate(&integers)?;
        let routine = Routine::compile(cx, &instance, is_trigger.then_some(Type::Record))?;
        // A function's own settings could give its names another meaning than they have now.
        if function.language == Language::Sql
            && function.settings.is_empty()
            && !function.is_polymorphic()
        {
            routine.bind_statements(cx)?;
        }
        for name in &routine.program.shadowed {
            let finding = error!(
                DUPLICATE_ALIAS,
                "variable \"{name}\" shadows a previously defined variable"
            );
            extra_checks::report(cx, ExtraCheck::ShadowedVariables, finding)?;
        }
    }
    Ok(())
}

struct Invocation<'a> {
    function: &'a Function,
    args: &'a mut [Value],
    /// The table whose trigger makes the call, if one does.
    table: Option<&'a Relation>,
    set: Option<&'a mut ReturnedSet>,
    /// `None` if it must not commit.
    callers: Option<&'a mut Callers>,
}

/// Runs a function under its own `SECURITY DEFINER` role and `SET` clauses, and puts the caller's
/// back afterwards, whether or not it succeeded.
fn invoke<'a>(cx: &'a mut Context, invocation: Invocation<'a>) -> BoxFuture<'a, Result<Value>> {
    Box::pin(async move {
        let Invocation { function, args, table, set, callers } = invocation;
        if cx.txn.isolation() == ledgerline_engine::Isolation::Serializable {
            cx.catalog.note_read(&mut cx.txn, function.oid);
            cx.catalog.confirm_same_function(function.oid)?;
            cx.rely_on_types(function.types());
        }
        if table.is_none() && function.returns == Type::Trigger {
            bail!(FEATURE_NOT_SUPPORTED, "trigger functions can only be called as triggers");
        } else if table.is_none() && function.strict && args.iter().any(Value::is_null) {
            return Ok(Value::Null);
        }
        let plain = !function.security_definer && function.settings.is_empty();
        let settings = (!plain).then(|| cx.session.settings.mark());
        let outer = function.security_definer.then(|| cx.set_definer(Some(function.owner)));
        let was_in_immutable = cx.calls.in_immutable;
        cx.calls.in_immutable |= function.volatility == Volatility::Immutable;
        let result = async {
            for (name, value) in &function.settings {
                Box::pin(cx.set_setting(name, Some(value), true)).await?;
            }
            let routine = Routine::cached(cx, function, table)?;
            let result = run(cx, &routine, args, set, callers.filter(|_| plain)).await;
            // This comes after the function's own handlers, and in place of any error that the change
            // caused. A PL/pgSQL procedure may have committed, and its caller takes any fields.
            if !function.is_procedure || function.language == Language::Sql {
                row_types::confirm_result(&cx.catalog, function)
                    .map_err(|error| cx.session.check_interrupt().err().unwrap_or(error))?;
            }
            result
        };
        let result = result.await;
        cx.calls.in_immutable = was_in_immutable;
        // The role goes back first, so that no failure below can leave the caller with the owner's.
        if let Some(outer) = outer {
            cx.set_definer(outer);
        }
        if let Some(mark) = settings {
            let names = function.settings.iter().map(|(name, _)| name.as_str());
            let restored = cx.session.settings.restore(&mark, names);
            cx.apply_settings();
            restored?;
        }
        result
    })
}

async fn run(
    cx: &mut Context,
    routine: &Routine,
    args: &mut [Value],
    set: Option<&mut ReturnedSet>,
    callers: Option<&mut Callers>,
) -> Result<Value> {
    if cx.session.request.call_depth >= MAX_CALL_DEPTH || stack::is_exhausted() {
        return Err(ledgerline_catalog::parse::too_deep());
    }
    cx.rely_on_types(routine.program.namespace.variables.iter().map(|it| &it.ty));
    cx.session.request.call_depth += 1;
    let buffers = cx.exec.spare_buffers.take().unwrap_or_default();
    let mut frame = Frame::new(routine, buffers, args, set, callers);
    let result = {
        // Each level of calls is polled from the one outside it, on the same stack.
        let mut body = pin!(frame.run(cx));
        poll_fn(|task| stack::with_stack(|| body.as_mut().poll(task))).await
    };
    cx.exec.spare_buffers = Some(frame.into_buffers());
    cx.session.request.call_depth -= 1;
    result
}

#[cfg(test)]
mod tests {
    use ledgerline_value::state;

    use super::*;
    use crate::session::{Interrupt, Session, SharedState};

    /// Runs a block whose timeout has come, and is first noticed once it has raised an error.
    async fn run_overdue(body: &str) -> Result<()> {
        let node = SharedState::new(ledgerline_engine::testing::writer(), 10);
        let mut session = Session::new(&node, None);
        let parsed = ledgerline_catalog::parse::parse(&format!("DO $$ {body} $$")).unwrap();
        let NodeEnum::DoStmt(block) = &parsed[0].node else { unreachable!() };
        session.cx.begin();
        session.backend().interrupt(Interrupt::Timeout);
        run_inline(&mut session.cx, block, false).await
    }

    #[tokio::test]
    async fn a_timeout_between_an_error_and_its_handler_takes_the_errors_place() {
        let block = "BEGIN RAISE division_by_zero; EXCEPTION WHEN division_by_zero THEN END";
        assert_eq!(run_overdue(block).await.unwrap_err().state, state::QUERY_CANCELED);
        run_overdue(&format!("BEGIN {block}; EXCEPTION WHEN query_canceled THEN END"))
            .await
            .unwrap();
    }
}
