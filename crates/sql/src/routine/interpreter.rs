//! Runs a program's steps.

use std::sync::Arc;

use ledgerline_catalog::{Catalog, Language, altered_concurrently};
use ledgerline_log::prefetch::WorkingSet;
use ledgerline_memory::Charge;
use ledgerline_value::{
    CompositeType, Field, Reason, Record, Result, SqlError, Type, Value, Volatility, bail,
    datetime, state,
};

use super::assign::{convert, is_same_row_type};
use super::compiled::{Routine, in_body};
use super::domains::{Untested, source_type};
use super::fragment::{Form, Fragment, Slot, VariantRef};
use super::iterations::{Callers, Iterating};
use super::program::{Handler, Iteration, Op, StepIndex};
use super::row_types::conform;
use super::sets::ReturnedSet;
use super::step_history::Steps;
use super::trigger_rows::fits_unchanged;
use crate::Context;
use crate::session::{Savepoint, Stream};

/// After a commit, a routine that goes round its loops this often has begun more work, even if it
/// only computes.
const PASSES_OF_WORK: u64 = 1 << 14;

/// The heap buffers that a call needs. The session keeps those of the last call, so that the next
/// need not allocate.
#[derive(Default)]
pub struct Buffers {
    values: Vec<Value>,
    stream: Stream,
}

impl Buffers {
    pub fn add_working_set(&self, set: &mut WorkingSet) {
        set.add_buffer(&self.values, self.values.capacity());
        self.stream.add_working_set(set);
    }
}

/// The state of one call of a routine.
pub struct Frame<'a> {
    pub routine: &'a Routine,
    /// The variables, by slot.
    pub values: Vec<Value>,
    /// The result of the SQL statement that is running.
    pub stream: Stream,
    /// The catalog that it was planned in, unless the variables' types are there as declared.
    pub planned_in: Option<Arc<Catalog>>,
    /// One place for each of the program's loops and cursors, which is filled while that is open.
    pub iterations: Vec<Option<Iterating>>,
    /// How many loops and cursors the call has started.
    pub started: u64,
    /// The cursors that it has opened at any time, which therefore have names.
    pub named: Vec<Iteration>,
    /// The open blocks that have an `EXCEPTION` section, innermost last.
    protected: Vec<Protected<'a>>,
    /// The errors whose handlers are running, innermost last.
    pub handling: Vec<(SqlError, Charge)>,
    /// What `GET DIAGNOSTICS` gives as `ROW_COUNT`.
    pub row_count: u64,
    /// Where a set-returning function puts its rows.
    pub set: Option<&'a mut ReturnedSet>,
    pub set_bytes: usize,
    /// `None` unless its callers let it commit.
    pub callers: Option<&'a mut Callers>,
    /// Noted at the call, since the function can assign to `tg_level`.
    is_statement_trigger: bool,
    /// What the running step has converted to domains.
    pub untested: Vec<Untested>,
    /// Whether the last step ran a statement or a volatile call, and so may have waited for a migration.
    pub may_have_waited: bool,
}

/// An open block that has an `EXCEPTION` section.
struct Protected<'a> {
    savepoint: Savepoint,
    /// The [`Context::cursor_mark`] at the block's start. An error closes the cursors left open
    /// since.
    cursors: u64,
    handlers: &'a [Handler],
    state: Slot,
    message: Slot,
    /// How many handlers were running at the block's start.
    handling: usize,
    /// Loops and cursors with this number or a higher one were started inside it.
    started: u64,
}

enum Flow {
    Next,
    Jump(StepIndex),
    Return(Value),
}

impl<'a> Frame<'a> {
    pub fn new(
        routine: &'a Routine,
        Buffers { mut values, stream }: Buffers,
        args: &mut [Value],
        set: Option<&'a mut ReturnedSet>,
        callers: Option<&'a mut Callers>,
    ) -> Frame<'a> {
        let program = &routine.program;
        values.resize(program.namespace.variables.len(), Value::Null);
        for (&slot, argument) in routine.inputs.iter().zip(args) {
            values[slot] = std::mem::take(argument);
        }
        values[program.found] = Value::Bool(false);
        let is_statement_trigger =
            routine.trigger_level.is_some_and(|slot| values[slot].as_str() == Some("STATEMENT"));
        Frame {
            routine,
            values,
            stream,
            planned_in: None,
            iterations: (0..program.iterations).map(|_| None).collect(),
            started: 0,
            named: Vec::new(),
            protected: Vec::new(),
            handling: Vec::new(),
            row_count: 0,
            set,
            set_bytes: 0,
            callers,
            is_statement_trigger,
            untested: Vec::new(),
            may_have_waited: false,
        }
    }

    pub fn into_buffers(mut self) -> Buffers {
        self.values.clear();
        self.stream.close();
        Buffers { values: self.values, stream: self.stream }
    }

    /// Runs the routine's steps until one returns, or fails with an error that no handler catches.
    pub async fn run(&mut self, cx: &mut Context) -> Result<Value> {
        if self.set.as_ref().is_some_and(|set| set.is_paused()) {
            let returned = Box::pin(self.return_one(cx)).await;
            return returned
                .map(|()| Value::Null)
                .map_err(|e| in_body(e, self.routine.title.clone()));
        }
        let routine = self.routine;
        let (mut at, mut passes) = (0, 0u64);
        let mut ran = Steps::default();
        routine.history.announce(cx, &routine.program, &self.values);
        loop {
            ran.add(at);
            let step = &routine.program.steps[at];
            // An expression reads labels and finds functions in the catalog at hand, and runs no query.
            if std::mem::take(&mut self.may_have_waited)
                && cx.transaction.has_queried
                && cx.catalog.is_overtaken(&mut cx.txn)
                && let Err(error) = Box::pin(cx.refresh_catalog()).await
            {
                at = self.catch(cx, in_body(error, routine.title.clone()))?;
                continue;
            }
            let mut flow = match self.step_now(cx, &step.op) {
                Some(flow) => flow,
                None => self.step(cx, &step.op).await,
            };
            if !self.untested.is_empty() {
                flow = Box::pin(self.test_domains(cx)).await.and(flow);
            }
            at = match flow {
                Ok(Flow::Next) => at + 1,
                Ok(Flow::Jump(to)) if to > at => to,
                // A jump backwards is a loop, which must let other sessions run and notice a
                // cancel.
                Ok(Flow::Jump(to)) => match cx.maybe_yield().await {
                    Ok(()) => {
                        passes += 1;
                        if passes.is_multiple_of(PASSES_OF_WORK) {
                            cx.session.backend.note_work();
                        }
                        to
                    }
                    Err(error) => self.catch(cx, error)?,
                },
                Ok(Flow::Return(value)) => {
                    self.leave_blocks(cx);
                    routine.history.note(ran);
                    if !self.iterations.is_empty() {
                        self.hand_over_cursors(cx)?;
                    }
                    return Ok(value);
                }
                Err(error) => {
                    let frame = match (routine.language, &step.op) {
                        (Language::Sql, _) => format!("{} statement {}", routine.title, step.line),
                        (_, Op::End) => routine.title.clone(),
                        _ => format!("{} line {} at {}", routine.title, step.line, step.what),
                    };
                    self.catch(cx, in_body(error, frame))?
                }
            };
        }
    }

    /// Runs a step that only computes, with no future, since making one would take most of its time.
    /// Returns `None`, having done nothing, for any other.
    #[inline]
    fn step_now(&mut self, cx: &mut Context, op: &'a Op) -> Option<Result<Flow>> {
        let scalar = |fragment: &'a Fragment| match fragment.compiled(cx, &self.values)? {
            Form::Scalar(scalar) if cx.transaction.has_queried => Some(scalar),
            _ => None,
        };
        let unless = |holds: bool, to: &StepIndex| if holds { Flow::Next } else { Flow::Jump(*to) };
        Some(match op {
            Op::Jump(to) => Ok(Flow::Jump(*to)),
            Op::JumpUnless(condition, to) => {
                let condition = scalar(condition).filter(|it| matches!(it.ty, Type::Bool))?;
                condition.eval_now(cx, &self.values)?.map(|it| unless(it.is_true(), to))
            }
            Op::Assign(target, Some(value)) if target.subscripts.is_empty() => {
                let scalar = scalar(value)?;
                scalar.eval_now(cx, &self.values)?.and_then(|value| {
                    self.check_width(cx, target, &value)?;
                    self.assign(cx, target, value, &scalar.ty).map(|()| Flow::Next)
                })
            }
            Op::Next { iteration, targets, done } => {
                let (number, found) = self.iterations[*iteration].as_mut()?.next_number()?;
                self.values[targets[0].slot] = Value::Int(number);
                Ok(unless(found, done))
            }
            _ => return None,
        })
    }

    /// Runs one step. Only those that a short transaction uses are handled here. The rest are in
    /// [`Frame::rarer_step`], which is boxed to keep every call's future small.
    async fn step(&mut self, cx: &mut Context, op: &'a Op) -> Result<Flow> {
        match op {
            Op::Assign(target, None) => self.assign(cx, target, Value::Null, &Type::Unknown)?,
            Op::Assign(target, Some(fragment)) => {
                let earlier_count = self.row_count;
                let (value, ty) = self.evaluate(cx, fragment).await?;
                if value.is_null() && !target.subscripts.is_empty() {
                    self.require_row(cx, fragment)?;
                }
                self.check_width(cx, target, &value)?;
                let is_converted = !value.is_null();
                if let Err(error) = self.assign(cx, target, value, &ty) {
                    // PostgreSQL converts within the expression's query, which then counts no row.
                    if is_converted {
                        self.row_count = earlier_count;
                    }
                    return Err(error);
                }
            }
            Op::AssignFields { targets, row, may_lack_row } => {
                Box::pin(self.assign_fields(cx, targets, row, *may_lack_row)).await?
            }
            Op::JumpUnless(condition, to) => {
                if !self.evaluate_as(cx, condition, &Type::Bool).await?.is_true() {
                    return Ok(Flow::Jump(*to));
                }
            }
            Op::Run { query, into, discard } => {
                self.may_have_waited = true;
                self.run_query(cx, query, into.as_ref(), *discard).await?
            }
            Op::Return(Some(value)) => {
                let (value, ty) = self.evaluate(cx, value).await?;
                // The routine's own handlers catch no value that does not fit, but for one that
                // should be a row and is none, as in PostgreSQL.
                let wants_row = matches!(self.routine.result, Type::Composite(_) | Type::Record);
                if !wants_row || matches!(value, Value::Record(_) | Value::Null) {
                    self.leave_blocks(cx);
                }
                return self.result(cx, value, &ty).map(Flow::Return);
            }
            Op::End if !self.routine.may_fall_off => {
                bail!(
                    FUNCTION_EXECUTED_NO_RETURN_STATEMENT,
                    "control reached end of function without RETURN"
                )
            }
            Op::Return(None) | Op::End => return self.outputs(cx).map(Flow::Return),
            Op::EnterProtected { handlers, state, message } => {
                let savepoint = cx.savepoint();
                let handling = self.handling.len();
                self.protected.push(Protected {
                    savepoint,
                    cursors: cx.cursor_mark(),
                    handlers,
                    state: *state,
                    message: *message,
                    handling,
                    started: self.started,
                });
            }
            Op::LeaveProtected => {
                if let Some(block) = self.protected.pop() {
                    cx.leave(&block.savepoint);
                }
            }
            Op::LeaveHandler => drop(self.handling.pop()),
            _ => return Box::pin(self.rarer_step(cx, op)).await,
        }
        Ok(Flow::Next)
    }

    async fn rarer_step(&mut self, cx: &mut Context, op: &'a Op) -> Result<Flow> {
        match op {
            Op::Call { statement, outputs } => {
                self.may_have_waited = true;
                self.call(cx, statement, outputs).await?
            }
            Op::Start(iteration, source) => self.start_iteration(cx, *iteration, source).await?,
            Op::Next { iteration, targets, done } => {
                if !self.advance(cx, *iteration, targets, false).await? {
                    return Ok(Flow::Jump(*done));
                }
            }
            Op::Finish(iteration) => self.finish_loop(*iteration),
            Op::Fetch(iteration, targets) => {
                let found = self.advance(cx, *iteration, targets, true).await?;
                self.row_count = found.into();
                self.set_found(found);
            }
            Op::AssignSubject(slot, subject) => {
                let (value, ty) = self.evaluate(cx, subject).await?;
                self.assign_subject(*slot, value, ty)?;
            }
            Op::Close(iteration) => drop(self.take_open(cx, *iteration)?),
            Op::ReturnNext(None) => self.return_next(self.outputs(cx)?)?,
            Op::ReturnNext(Some(value)) => {
                let (value, ty) = self.evaluate(cx, value).await?;
                let item = self.result(cx, value, &ty)?;
                self.test_domains(cx).await?;
                self.return_next(item)?;
            }
            Op::ReturnQuery(query) => {
                self.may_have_waited = true;
                self.return_query(cx, query).await?
            }
            Op::ReturnFirst(query) => return self.return_first(cx, query).await.map(Flow::Return),
            Op::ReturnVoid(query) => return self.return_void(cx, query).await.map(Flow::Return),
            Op::Raise(raise) => self.raise(cx, raise).await?,
            Op::Reraise => return Err(self.reraise()),
            Op::Assert { condition, message } => {
                self.assert(cx, condition, message.as_ref()).await?
            }
            Op::Diagnostics(target, item) => {
                let (value, ty) = self.diagnostic(*item);
                self.assign(cx, target, value, &ty)?;
            }
            Op::EndTransaction { commit } => self.end_transaction(cx, *commit).await?,
            _ => unreachable!("`step` runs the others"),
        }
        Ok(Flow::Next)
    }

    /// See [`Op::AssignSubject`].
    pub fn assign_subject(&mut self, slot: Slot, value: Value, ty: Type) -> Result<()> {
        let ty = if ty == Type::Unknown { Type::Text } else { ty };
        let fields = [Field::new("value", ty)].into();
        self.values[slot] = Value::record(fields, vec![value]).bounded()?;
        Ok(())
    }

    fn leave_blocks(&mut self, cx: &mut Context) {
        if let Some(outermost) = self.protected.drain(..).next() {
            cx.leave(&outermost.savepoint);
        }
    }

    pub fn set_found(&mut self, found: bool) {
        self.values[self.routine.program.found] = Value::Bool(found);
    }

    pub async fn evaluate(
        &mut self,
        cx: &mut Context,
        fragment: &Fragment,
    ) -> Result<(Value, Type)> {
        // After a `COMMIT`, any expression counts as the first query, as in PostgreSQL.
        if !cx.transaction.has_queried {
            Box::pin(cx.refresh_catalog()).await?;
        }
        let variant = match fragment.variant(cx, &self.routine.program.namespace, &mut self.values)
        {
            Ok(variant) => variant,
            Err(error) => Box::pin(self.compile_again(cx, fragment, error)).await?,
        };
        let Form::Scalar(scalar) = &variant.form else {
            self.may_have_waited = true;
            return Box::pin(self.evaluate_query(cx, fragment)).await;
        };
        let value = match scalar.eval_now(cx, &self.values) {
            Some(value) => value,
            None => {
                self.may_have_waited |= scalar.volatility == Volatility::Volatile;
                Box::pin(scalar.eval(cx, &self.values)).await
            }
        };
        Ok((value?, scalar.ty.clone()))
    }

    /// Retries a fragment that failed to compile with `error`, since it may name something that
    /// another session has created since the routine's last statement. If it would compile but for
    /// the transaction's old snapshot, the error is one that tells the client to retry.
    pub async fn compile_again<'f>(
        &mut self,
        cx: &mut Context,
        fragment: &'f Fragment,
        error: SqlError,
    ) -> Result<VariantRef<'f>> {
        let generation = cx.catalog.generation();
        cx.refresh_catalog().await?;
        let names = &self.routine.program.namespace;
        let compiled = match cx.catalog.generation() == generation {
            true => Err(error),
            false => fragment.variant(cx, names, &mut self.values),
        };
        if compiled.is_err()
            && let Some(newest) = cx.catalog.superseded_by().cloned()
        {
            let amended = std::mem::replace(&mut cx.catalog, newest);
            cx.resolve_path();
            let would_compile = fragment.variant(cx, names, &mut self.values.clone()).is_ok();
            cx.catalog = amended;
            cx.resolve_path();
            if would_compile {
                return Err(altered_concurrently());
            }
        }
        compiled
    }

    pub async fn evaluate_as(
        &mut self,
        cx: &mut Context,
        fragment: &Fragment,
        ty: &Type,
    ) -> Result<Value> {
        let (value, from) = self.evaluate(cx, fragment).await?;
        convert(cx, value, &from, ty)
    }

    /// Converts the value that `RETURN` was given to the routine's result type.
    pub fn result(&mut self, cx: &Context, value: Value, from: &Type) -> Result<Value> {
        // Unlike an assignment, this converts no field, so as not to round one that is out of place.
        let fits = |record: &Record, shape: &CompositeType| {
            let mut pairs = record.fields.iter().zip(&*shape.fields);
            record.values.len() == shape.fields.len()
                && match self.routine.trigger_level {
                    _ if is_same_row_type(from, &self.routine.result) => true,
                    Some(_) => fits_unchanged(record, shape),
                    None => pairs.all(|(given, wanted)| given.ty.oid() == wanted.ty.oid()),
                }
        };
        if let Type::Composite(shape) = &self.routine.result {
            match &value {
                // Nothing reads the row of a statement's trigger.
                Value::Record(_) if self.is_statement_trigger => return Ok(Value::Null),
                Value::Record(record) if !fits(record, shape) => {
                    bail!(
                        DATATYPE_MISMATCH,
                        "returned record type does not match expected record type"
                    )
                }
                Value::Record(_) | Value::Null => {}
                _ => bail!(
                    DATATYPE_MISMATCH,
                    "cannot return non-composite value from function returning composite type"
                ),
            }
        }
        let source = self.routine.result.holds_domain().then(|| source_type(&value, from));
        let value = convert(cx, value, from, &self.routine.result)?;
        Ok(self.note_result(value, source))
    }

    pub fn outputs(&self, cx: &Context) -> Result<Value> {
        let Routine { outputs, result, is_procedure, program, .. } = self.routine;
        // The statement that called a function reads its result by the declared types. A procedure's
        // caller takes any fields, and must not be told to retry what may have committed.
        let output = |&slot: &Slot| {
            let (value, ty) = (&self.values[slot], &program.namespace.variables[slot].ty);
            match is_procedure {
                false => conform(&cx.catalog, value.clone(), ty),
                true => conform(&cx.catalog, value.clone(), &self.type_of(cx, slot))
                    .or_else(|_| Ok(value.clone())),
            }
        };
        Ok(match (&outputs[..], result) {
            ([], _) if self.routine.language == Language::Sql => Value::Null,
            ([], _) => Value::VOID,
            ([only], _) if !is_procedure => output(only)?,
            (_, Type::Composite(shape)) => Value::record(
                shape.fields.clone(),
                outputs.iter().map(output).collect::<Result<_>>()?,
            ),
            _ => Value::Null,
        })
    }

    /// Finds the innermost handler for an error, undoes the work of its block, and gives the
    /// handler's first step. Gives the error back if nothing handles it.
    #[cold]
    fn catch(&mut self, cx: &mut Context, error: SqlError) -> Result<StepIndex> {
        // After that refusal, a handler's result would be another key than the one that an index holds.
        let spoils_key = cx.calls.in_immutable && error.reason == Some(Reason::MixedNullIf);
        if spoils_key || error.escapes_handlers {
            self.protected.clear();
        }
        // As in PostgreSQL, `WHEN OTHERS` catches neither a cancel nor a failed assertion.
        let by_others =
            error.state != state::QUERY_CANCELED && error.state != state::ASSERT_FAILURE;
        let matches = |handler: &&Handler| {
            let mut conditions = handler.conditions.iter();
            conditions
                .any(|condition| condition.map_or(by_others, |state| error.state.is_within(state)))
        };
        while let Some(block) = self.protected.pop() {
            if let Some(handler) = block.handlers.iter().find(matches) {
                // Only a handler that names it catches a cancel, and that ends the cancel.
                if error.state == state::QUERY_CANCELED {
                    cx.session.backend.forget_cancel();
                }
                // The error is caught, so an interrupt strikes as if in the handler's first step.
                if let Err(interrupt) = cx.session.check_interrupt() {
                    return self.catch(cx, interrupt);
                }
                self.stream.close();
                cx.close_adopted_cursors(block.cursors);
                for iteration in &mut self.iterations {
                    iteration.take_if(|open| open.number >= block.started);
                }
                cx.return_to(&block.savepoint);
                self.values[block.state] = Value::text(error.state.as_str());
                self.values[block.message] = Value::text(&error.message);
                self.handling.truncate(block.handling);
                let memory = cx.account().charge_for(error.bytes())?;
                self.handling.push((error, memory));
                return Ok(handler.start);
            }
        }
        Err(error)
    }

    pub fn has_handlers(&self) -> bool {
        !self.protected.is_empty()
    }

    /// Whether a `COMMIT` here, or in what this calls, would break no one's expectations.
    pub fn may_commit(&self) -> bool {
        self.callers.is_some() && !self.has_handlers() && self.routine.language == Language::PlPgSql
    }

    async fn end_transaction(&mut self, cx: &mut Context, commit: bool) -> Result<()> {
        if !self.may_commit() {
            bail!(INVALID_TRANSACTION_TERMINATION, "invalid transaction termination");
        }
        self.detach_iterations(cx).await?;
        if commit {
            Box::pin(cx.read_held_cursors()).await?;
        }
        cx.close_adopted_cursors(0);
        cx.close_unstarted_portals();
        if commit {
            cx.commit().await?;
        } else {
            cx.roll_back();
        }
        cx.settle_held_cursors(commit);
        cx.begin();
        cx.confirm_nothing_lost()?;
        cx.env.transaction_time = datetime::now();
        // The snapshot is left to the first query, which may come after a `LOCK`.
        cx.peek_at_catalog().await
    }
}
