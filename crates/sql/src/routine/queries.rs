//! The steps that run SQL statements.

use std::iter::successors;
use std::sync::Arc;

use ledgerline_catalog::Language;
use ledgerline_catalog::parse::parse;
use ledgerline_planner::bind::partition_row_cast;
use ledgerline_planner::{Command, ResultColumn};
use ledgerline_value::{
    Cast, Coercion, Field, NO_TYPMOD, Result, SqlError, Type, Value, bail, error,
};
use pg_query::NodeEnum;
use pg_query::protobuf::SelectStmt;

use super::assign::{convert, record_of_row, reshape};
use super::fragment::{Form, Fragment};
use super::interpreter::Frame;
use super::program::{Into, Query, Target};
use super::sets::ReturnedSet;
use super::{ProcedureCall, extra_checks, returned_rows};
use crate::Context;
use crate::session::{Stream, Tag, check_held_bytes, run_utility};
use crate::settings::ExtraCheck;
use crate::statement::{Arguments, Plan, compile};

/// The text of an `EXECUTE`, with its `USING` values.
pub struct Dynamic {
    statements: Vec<NodeEnum>,
    pub params: Vec<Value>,
    types: Vec<Option<Type>>,
}

impl Dynamic {
    /// `None` unless it is one statement, of a kind that has a plan.
    pub async fn lone_plan(&self, cx: &mut Context) -> Result<Option<Plan>> {
        match &self.statements[..] {
            [node] if Plan::accepts(node) => {
                cx.refresh_catalog().await?;
                compile(cx, node, &self.types, None).map(Some)
            }
            _ => Ok(None),
        }
    }
}

/// In a set operation, the `INTO` is written in the first query.
fn has_into(select: &SelectStmt) -> bool {
    successors(Some(select), |it| it.larg.as_deref()).any(|it| it.into_clause.is_some())
}

/// Whether it is a write without `RETURNING`.
fn is_bare_write(node: &NodeEnum) -> bool {
    match node {
        NodeEnum::InsertStmt(it) => it.returning_clause.is_none(),
        NodeEnum::UpdateStmt(it) => it.returning_clause.is_none(),
        NodeEnum::DeleteStmt(it) => it.returning_clause.is_none(),
        NodeEnum::MergeStmt(it) => it.returning_clause.is_none(),
        _ => false,
    }
}

impl Frame<'_> {
    /// Starts a statement in `self.stream`, and reads up to `first` of its rows ahead.
    pub async fn open(&mut self, cx: &mut Context, query: &Query, first: usize) -> Result<()> {
        self.may_have_waited = true;
        match query {
            Query::Static(fragment) => self.open_static(cx, fragment, first).await,
            Query::Dynamic { text, using } => {
                Box::pin(self.open_dynamic(cx, text, using, first)).await
            }
        }
    }

    #[inline]
    fn note_planned(&mut self, cx: &Context) {
        self.planned_in = (self.routine.scope != Some(cx.scope())).then(|| cx.catalog.clone());
    }

    /// `None` if the statement is of a kind that has no plan.
    pub async fn static_plan(
        &mut self,
        cx: &mut Context,
        fragment: &Fragment,
    ) -> Result<Option<Arc<Plan>>> {
        let variant = match fragment.variant(cx, &self.routine.program.namespace, &mut self.values)
        {
            Ok(variant) => variant,
            Err(error) => Box::pin(self.compile_again(cx, fragment, error)).await?,
        };
        Ok(if let Form::Plan(plan) = &variant.form { Some(plan.clone()) } else { None })
    }

    /// Starts a statement that is written in the routine's body, compiling it again for as long as
    /// its plan turns out to be stale.
    async fn open_static(
        &mut self,
        cx: &mut Context,
        fragment: &Fragment,
        first: usize,
    ) -> Result<()> {
        loop {
            let variant =
                match fragment.variant(cx, &self.routine.program.namespace, &mut self.values) {
                    Ok(variant) => variant,
                    Err(error) => Box::pin(self.compile_again(cx, fragment, error)).await?,
                };
            match &variant.form {
                Form::Plan(plan) => {
                    self.note_planned(cx);
                    if self.stream.start(cx, plan, &self.values, first).await? {
                        return Ok(());
                    }
                }
                Form::Call(call) => {
                    self.stream.close();
                    return Box::pin(call.run(cx, &self.values, None)).await.map(drop);
                }
                Form::Utility => {
                    self.stream.close();
                    let view = fragment.view(cx, &self.routine.program.namespace, &self.values);
                    let types = &view.parameter_types();
                    let arguments =
                        Arguments { types, values: &self.values, variables: Some(&view) };
                    self.stream = utility(cx, &fragment.node, arguments).await?;
                    return Ok(());
                }
                Form::Scalar(_) => return Err(SqlError::internal("an expression lost its plan")),
            }
        }
    }

    /// Runs the string of an `EXECUTE`. If it has several statements, the stream is left with the
    /// last.
    async fn open_dynamic(
        &mut self,
        cx: &mut Context,
        text: &Fragment,
        using: &[Fragment],
        first: usize,
    ) -> Result<()> {
        let dynamic = self.evaluate_dynamic(cx, text, using).await?;
        self.start_dynamic(cx, &dynamic, first).await
    }

    pub async fn evaluate_dynamic(
        &mut self,
        cx: &mut Context,
        text: &Fragment,
        using: &[Fragment],
    ) -> Result<Dynamic> {
        let text = self.evaluate_as(cx, text, &Type::Text).await?;
        let Some(text) = text.as_str() else {
            bail!(NULL_VALUE_NOT_ALLOWED, "query string argument of EXECUTE is null");
        };
        let mut params = Vec::new();
        let mut types = Vec::new();
        for argument in using {
            let (value, ty) = self.evaluate(cx, argument).await?;
            params.push(value);
            types.push(Some(if ty == Type::Unknown { Type::Text } else { ty }));
        }
        let statements: Vec<_> = parse(text)?.into_iter().map(|it| it.node).collect();
        // Its author meant to fill a variable, but it would make a table.
        if matches!(statements.last(), Some(NodeEnum::SelectStmt(it)) if has_into(it)) {
            return Err(SqlError::unsupported("EXECUTE of SELECT … INTO")
                .with_hint("Use EXECUTE … INTO, or EXECUTE CREATE TABLE … AS."));
        }
        Ok(Dynamic { statements, params, types })
    }

    pub async fn start_dynamic(
        &mut self,
        cx: &mut Context,
        Dynamic { statements, params, types }: &Dynamic,
        first: usize,
    ) -> Result<()> {
        self.stream.close();
        for statement in statements {
            self.stream.finish(cx).await?;
            match statement {
                NodeEnum::CallStmt(call) => {
                    let call = ProcedureCall::compile(cx, call, types, None)?;
                    if !call.output_positions.is_empty() {
                        return Err(SqlError::unsupported("EXECUTE of a CALL that has outputs"));
                    }
                    self.stream.close();
                    call.run(cx, params, None).await?;
                }
                node if Plan::accepts(node) => loop {
                    cx.refresh_catalog().await?;
                    let plan = Arc::new(compile(cx, node, types, None)?);
                    self.note_planned(cx);
                    if plan.param_types.len() > params.len() {
                        bail!(
                            UNDEFINED_PARAMETER,
                            "there is no parameter ${}",
                            plan.param_types.len()
                        );
                    } else if self.stream.start(cx, &plan, params, first).await? {
                        break;
                    }
                },
                node => {
                    self.stream.close();
                    self.stream =
                        utility(cx, node, Arguments { types, values: params, variables: None })
                            .await?;
                }
            }
        }
        Ok(())
    }

    /// Runs a SQL statement as a step, and sets `ROW_COUNT` and `FOUND`. Its first row goes to
    /// `into`. Without that, rows are an error unless `discard` is set, as for `PERFORM`.
    pub async fn run_query(
        &mut self,
        cx: &mut Context,
        query: &Query,
        into: Option<&Into>,
        discard: bool,
    ) -> Result<()> {
        let is_static = matches!(query, Query::Static(_));
        let checks_rows = is_static && extra_checks::is_on(cx, ExtraCheck::TooManyRows);
        // `INTO` needs one row, and a second only to find out whether there are too many.
        let first = into.map_or(usize::MAX, |into| 1 + usize::from(into.strict || checks_rows));
        self.open(cx, query, first).await?;
        let has_rows = self.stream.columns().is_some();
        let Some(into) = into.filter(|_| has_rows) else {
            let count = if has_rows {
                Box::pin(self.stream.finish(cx)).await?
            } else {
                self.stream.count()
            };
            // Like a `CALL`, a `DO` leaves the count alone.
            if !matches!(query, Query::Static(it) if matches!(*it.node, NodeEnum::DoStmt(_))) {
                self.note_count(count, query);
            }
            if into.is_some() {
                bail!(SYNTAX_ERROR, "INTO used with a command that cannot return data");
            } else if has_rows && !discard {
                return Err(error!(SYNTAX_ERROR, "query has no destination for result data")
                    .with_hint(
                        "If you want to discard the results of a SELECT, use PERFORM instead.",
                    ));
            }
            return Ok(());
        };
        let is_write = self.stream.command() != Some(Command::Select);
        let one_only = into.strict || is_static && is_write;
        let (columns_of, mut row) = Box::pin(self.first_row(cx)).await?;
        let count = if is_static {
            let has_more = (one_only || checks_rows)
                && row.is_some()
                && Box::pin(self.stream.advance(cx, 1)).await?;
            self.stream.abandon();
            u64::from(row.is_some()) + u64::from(has_more)
        } else {
            Box::pin(self.stream.finish(cx)).await?
        };
        // Before the errors below, since a handler may go on to read `FOUND`.
        self.note_count(count, query);
        if one_only && count > 1 {
            return Err(too_many_rows());
        }
        if checks_rows && count > 1 {
            extra_checks::report(cx, ExtraCheck::TooManyRows, too_many_rows())?;
        }
        if into.strict && row.is_none() {
            bail!(NO_DATA_FOUND, "query returned no rows");
        }
        let columns = columns_of.columns.as_deref().unwrap_or_default();
        let planned_in = self.planned_in.take();
        self.assign_row(cx, &into.targets, columns, row.as_deref_mut(), planned_in.as_deref())
    }

    /// Sets `ROW_COUNT` for the open stream, and `FOUND` unless that is an `EXECUTE` or a utility.
    #[inline]
    fn note_count(&mut self, count: u64, query: &Query) {
        self.row_count = count;
        let is_explain = |it: &Fragment| matches!(*it.node, NodeEnum::ExplainStmt(_));
        if matches!(query, Query::Static(it) if !is_explain(it)) && self.stream.command().is_some()
        {
            self.set_found(count > 0);
        }
    }

    /// Of the open stream, with the plan that describes it.
    async fn first_row(&mut self, cx: &mut Context) -> Result<(Arc<Plan>, Option<Vec<Value>>)> {
        let plan = self.stream.plan().cloned().filter(|plan| plan.columns.is_some());
        let plan = plan.ok_or_else(|| self.mismatch())?;
        self.stream.advance(cx, 1).await?;
        let row = self.stream.current().1.map(|row| row.iter_mut().map(std::mem::take).collect());
        Ok((plan, row))
    }

    /// Evaluates an expression that cannot do without a plan, by running it as a query of one
    /// column and at most one row.
    pub async fn evaluate_query(
        &mut self,
        cx: &mut Context,
        fragment: &Fragment,
    ) -> Result<(Value, Type)> {
        self.open_static(cx, fragment, 2).await?;
        let ty = match self.stream.columns().unwrap_or_default() {
            [only] => only.ty.clone(),
            columns => bail!(SYNTAX_ERROR, "query returned {} columns", columns.len()),
        };
        self.stream.advance(cx, 1).await?;
        let value = self.stream.current().1.map(|row| std::mem::take(&mut row[0]));
        let has_more = value.is_some() && self.stream.advance(cx, 1).await?;
        // As in PostgreSQL, `ROW_COUNT` takes this for a statement.
        self.row_count =
            if has_more { Box::pin(self.stream.finish(cx)).await? } else { value.is_some().into() };
        if has_more {
            bail!(CARDINALITY_VIOLATION, "query returned more than one row");
        }
        Ok((value.unwrap_or_default(), ty))
    }

    /// Runs a `CALL`, and assigns the procedure's outputs to the variables that were its arguments.
    pub async fn call(
        &mut self,
        cx: &mut Context,
        statement: &Fragment,
        targets: &[Option<Target>],
    ) -> Result<()> {
        let variant = match statement.variant(cx, &self.routine.program.namespace, &mut self.values)
        {
            Ok(variant) => variant,
            Err(error) => Box::pin(self.compile_again(cx, statement, error)).await?,
        };
        let Form::Call(call) = &variant.form else { return Err(SqlError::internal("not a CALL")) };
        let target = |position: &Option<usize>| targets.get((*position)?)?.as_ref();
        let Some(targets) = call.output_positions.iter().map(target).collect::<Option<Vec<_>>>()
        else {
            bail!(SYNTAX_ERROR, "an output parameter's argument is not writable");
        };
        for target in &targets {
            self.routine.program.namespace.variables[target.slot].require_writable()?;
        }
        self.stream.close();
        let may_commit = self.may_commit();
        let values = match self.callers.as_deref_mut().filter(|_| may_commit) {
            Some(callers) => {
                callers.0.push(std::mem::take(&mut self.iterations));
                let values = call.run(cx, &self.values, Some(callers)).await;
                self.iterations = callers.0.pop().expect("each call takes back what it lent");
                values?
            }
            None => call.run(cx, &self.values, None).await?,
        };
        for ((target, value), output) in
            targets.into_iter().zip(values).zip(call.procedure.outputs())
        {
            self.assign(cx, target, value, &output.ty)?;
        }
        Ok(())
    }

    pub async fn return_first(&mut self, cx: &mut Context, query: &Fragment) -> Result<Value> {
        let variant = query.variant(cx, &self.routine.program.namespace, &mut self.values)?;
        if let Form::Scalar(scalar) = &variant.form {
            let columns = [nameless_column(&scalar.ty)];
            self.check_shape(cx, &columns)?;
            let value = scalar.eval(cx, &self.values).await?;
            return self.item(cx, &columns, vec![value]);
        }
        self.open_static(cx, query, 1).await?;
        let (plan, row) = self.first_row(cx).await?;
        self.stream.abandon();
        let columns = plan.columns.as_deref().unwrap_or_default();
        self.check_shape(cx, columns)?;
        row.map_or(Ok(Value::Null), |row| self.item(cx, columns, row))
    }

    /// Does the same with a value that has been computed already.
    pub fn lone_item(&mut self, cx: &Context, value: Value, ty: &Type) -> Result<Value> {
        let columns = [nameless_column(ty)];
        self.check_shape(cx, &columns)?;
        self.item(cx, &columns, vec![value])
    }

    /// Runs the statement, and gives its value if that is one of type `void`, and otherwise null.
    pub async fn return_void(&mut self, cx: &mut Context, query: &Fragment) -> Result<Value> {
        self.open_static(cx, query, usize::MAX).await?;
        self.stream.advance(cx, usize::MAX).await?;
        let value = match self.stream.current() {
            ([column], Some([value])) if column.ty == Type::Void => std::mem::take(value),
            _ => Value::Null,
        };
        self.stream.finish(cx).await?;
        Ok(value)
    }

    pub async fn return_query(&mut self, cx: &mut Context, query: &Query) -> Result<()> {
        let may_pause = self.routine.language == Language::Sql
            && self.set.as_ref().is_some_and(|set| set.may_pause);
        // The rows that came before an error stay in the set if a handler catches it.
        let ahead = if self.has_handlers() { 1 } else { usize::MAX };
        let mut count = 0;
        match query {
            Query::Static(fragment) => {
                if self.routine.language == Language::PlPgSql && is_bare_write(&fragment.node) {
                    // An error in the statement itself comes first.
                    self.static_plan(cx, fragment).await?;
                    return Err(returns_no_rows());
                }
                self.stream.fails_late = self.has_handlers();
                let opened =
                    self.open_static(cx, fragment, if may_pause { 1 } else { ahead }).await;
                let stream = self.take_returned(cx, opened)?;
                if may_pause
                    && stream.plan().is_some_and(|plan| plan.has_effects_on_demand())
                    && let Some(set) = &mut self.set
                {
                    set.pause(cx, stream);
                    return self.return_one(cx).await;
                }
                count = self.return_rows(cx, stream, ahead).await?;
            }
            Query::Dynamic { text, using } => {
                let mut dynamic = self.evaluate_dynamic(cx, text, using).await?;
                if dynamic.statements.is_empty() {
                    return Err(self.mismatch());
                }
                // Each statement adds its rows.
                for statement in std::mem::take(&mut dynamic.statements) {
                    dynamic.statements = vec![statement];
                    if is_bare_write(&dynamic.statements[0]) {
                        dynamic.lone_plan(cx).await?;
                        return Err(returns_no_rows());
                    }
                    self.stream.fails_late = self.has_handlers();
                    let opened = self.start_dynamic(cx, &dynamic, ahead).await;
                    let stream = self.take_returned(cx, opened)?;
                    count += self.return_rows(cx, stream, ahead).await?;
                }
            }
        }
        self.row_count = count;
        self.set_found(count > 0);
        Ok(())
    }

    /// Takes the statement that a `RETURN QUERY` has opened, if its columns fit the result.
    fn take_returned(&mut self, cx: &Context, opened: Result<()>) -> Result<Stream> {
        let stream = std::mem::take(&mut self.stream);
        opened?;
        self.check_shape(cx, stream.columns().ok_or_else(|| self.mismatch())?)?;
        Ok(stream)
    }

    async fn return_rows(
        &mut self,
        cx: &mut Context,
        mut stream: Stream,
        ahead: usize,
    ) -> Result<u64> {
        let mut count = 0;
        while stream.advance(cx, ahead).await? {
            let (columns, row) = stream.current();
            let item =
                self.item(cx, columns, row.into_iter().flatten().map(std::mem::take).collect())?;
            self.return_next(item)?;
            count += 1;
        }
        Ok(count)
    }

    /// Returns the next row of the set's paused query, if it has one.
    pub async fn return_one(&mut self, cx: &mut Context) -> Result<()> {
        let Some(set) = self.set.take() else { return Ok(()) };
        let item = set.advance(cx).await?.map(|stream| {
            let (columns, row) = stream.current();
            self.item(cx, columns, row.into_iter().flatten().map(std::mem::take).collect())
        });
        self.set = Some(set);
        self.test_domains(cx).await?;
        item.map_or(Ok(()), |item| self.return_next(item?))
    }

    pub fn return_next(&mut self, item: Value) -> Result<()> {
        let Some(ReturnedSet { items, .. }) = &mut self.set else {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "set-valued function called in context that cannot accept a set"
            );
        };
        self.set_bytes += size_of::<Value>() + item.heap_bytes();
        check_held_bytes(self.set_bytes)?;
        items.push(match (item, &self.routine.result) {
            (Value::Record(record), Type::Composite(shape)) => {
                Value::record(shape.fields.clone(), Arc::unwrap_or_clone(record).values)
            }
            // As in PostgreSQL, only a SQL function can give a null in the place of a row.
            (_, Type::Composite(shape)) if self.routine.language == Language::PlPgSql => {
                Value::record(shape.fields.clone(), vec![Value::Null; shape.fields.len()])
            }
            (item, _) => item,
        });
        Ok(())
    }

    /// Checks that a query's columns fit the routine's result. A SQL function's may need an
    /// assignment cast, while PL/pgSQL's `RETURN QUERY` wants the exact types.
    pub fn check_shape(&self, cx: &Context, columns: &[ResultColumn]) -> Result<()> {
        let fits = |column: &ResultColumn, ty: &Type| match self.routine.language {
            _ if column.ty == *ty => true,
            Language::Sql => Cast::find(&column.ty, ty, Coercion::Assignment)
                .or_else(|| partition_row_cast(&cx.catalog, &column.ty, ty))
                .is_some(),
            Language::PlPgSql => false,
        };
        let has_modifier = |column: &ResultColumn, field: &Field| {
            self.routine.language == Language::Sql
                || field.typmod == NO_TYPMOD
                || field.typmod == column.typmod
        };
        let fits = match (&self.routine.result, columns) {
            (Type::Record, _) => true,
            (result, [only]) if self.is_whole(only) => match (&only.ty, result) {
                // Output parameters make a record, which a row of any type with their types fits.
                (Type::Composite(given), Type::Composite(outputs))
                    if outputs.oid == Type::Record.oid()
                        && given.oid != outputs.oid
                        && self.routine.language == Language::Sql =>
                {
                    given.fields.iter().map(|it| &it.ty).eq(outputs.fields.iter().map(|it| &it.ty))
                }
                _ => fits(only, result),
            },
            (Type::Composite(shape), _) => {
                columns.len() == shape.fields.len()
                    && columns.iter().zip(&*shape.fields).all(|(column, field)| {
                        fits(column, &field.ty) && has_modifier(column, field)
                    })
            }
            _ => false,
        };
        if fits { Ok(()) } else { Err(self.mismatch()) }
    }

    /// Whether a lone column is the result itself, and not its only field. A procedure's result is
    /// always a record of its outputs.
    fn is_whole(&self, column: &ResultColumn) -> bool {
        use super::program::is_row;
        let is_only_field = matches!(&self.routine.result, Type::Composite(row) if row.fields.iter().map(|it| it.ty.oid()).eq([column.ty.oid()]));
        !self.routine.is_procedure
            && !is_only_field
            && (!is_row(&self.routine.result) || is_row(&column.ty))
    }

    /// Converts one row to a value of the routine's result type.
    pub fn item(
        &mut self,
        cx: &Context,
        columns: &[ResultColumn],
        mut row: Vec<Value>,
    ) -> Result<Value> {
        let has_domain = self.routine.result.holds_domain();
        match (&self.routine.result, columns) {
            (result, [only]) if self.is_whole(only) => {
                returned_rows::fit(cx, &mut row[0], &only.ty, result)?;
                let value = convert(cx, row.swap_remove(0), &only.ty, result)?;
                Ok(self.note_result(value, has_domain.then(|| only.ty.clone())))
            }
            (Type::Composite(shape), _) => {
                for ((value, column), field) in row.iter_mut().zip(columns).zip(&*shape.fields) {
                    returned_rows::fit(cx, value, &column.ty, &field.ty)?;
                }
                let typed = row.into_iter().zip(columns.iter().map(|column| &column.ty));
                let value = Value::record(shape.fields.clone(), reshape(cx, typed, &shape.fields)?);
                let fields = columns.iter().map(|column| Field::new("", column.ty.clone()));
                let source = has_domain.then(|| Type::record_of(fields.collect::<Vec<_>>()));
                Ok(self.note_result(value, source))
            }
            _ => record_of_row(columns, row),
        }
    }

    fn mismatch(&self) -> SqlError {
        let result = &self.routine.result;
        match self.routine.language {
            Language::Sql => error!(
                INVALID_FUNCTION_DEFINITION,
                "return type mismatch in function declared to return {result}"
            ),
            Language::PlPgSql => {
                error!(DATATYPE_MISMATCH, "structure of query does not match function result type")
            }
        }
    }
}

async fn utility(cx: &mut Context, node: &NodeEnum, arguments: Arguments<'_>) -> Result<Stream> {
    if cx.calls.pinned.is_some() {
        bail!(FEATURE_NOT_SUPPORTED, "this statement is not allowed in a non-volatile function");
    }
    Ok(match run_utility(cx, node, arguments, false).await? {
        Tag::Counted(_, rows) => Stream::stored(rows),
        _ => Stream::default(),
    })
}

fn nameless_column(ty: &Type) -> ResultColumn {
    let (name, ty) = (String::new(), ty.clone());
    ResultColumn { name, ty, typmod: -1, origin: (0, 0), collation: None }
}

fn returns_no_rows() -> SqlError {
    error!(SYNTAX_ERROR, "a write without RETURNING does not return tuples")
}

fn too_many_rows() -> SqlError {
    error!(TOO_MANY_ROWS, "query returned more than one row")
}
