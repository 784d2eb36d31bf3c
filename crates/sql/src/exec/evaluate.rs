//! Evaluating an expression that may wait: subqueries, and calls that need the transaction.

use std::sync::Arc;

use futures::future::BoxFuture;
use ledgerline_catalog::Function;
use ledgerline_catalog::row_format::{Rows, row_bytes};
use ledgerline_planner::expr::{ColId, Expr, Kind, Scope, call_scalar, compare_rows, identical};
use ledgerline_planner::logical::SubqueryTest;
use ledgerline_planner::plan::Subplan;
use ledgerline_value::{Array, Builtin, Comparison, Result, Value, bail};
use smallvec::SmallVec;

use super::key_table::KeyTable;
use super::spill::memory::Budget;
use super::{BATCH_ROWS, Reader, Role, Run};
use crate::routine;

pub(super) type Args = SmallVec<[Value; 8]>;

/// A correlated subquery's rows are kept once this many runs have read them all. Collecting them then meets no
/// error that those runs did not, and adds at most half to their cost.
const WHOLE_RUNS: u8 = 2;

/// The result of an uncorrelated subquery, which is kept for the rest of the statement.
#[derive(Clone)]
pub(super) enum Answer {
    Value(Value),
    Set(Arc<RowSet>),
}

/// The last run of a correlated subquery.
#[derive(Default)]
pub(super) struct LastRun {
    args: Vec<Value>,
    result: Value,
    rows: KnownRows,
}

/// What is known of a correlated subquery's rows under `ANY` or `ALL`, while its outer columns stay the same.
#[derive(Clone)]
enum KnownRows {
    /// So many runs have read them all.
    WhollyRead(u8),
    Kept(Arc<RowSet>),
    TooMany,
}

impl Default for KnownRows {
    fn default() -> Self {
        KnownRows::WhollyRead(0)
    }
}

/// The rows of a subquery under `ANY` or `ALL`.
pub(super) struct RowSet {
    /// The distinct rows that have no null, and so can be found by their hash.
    whole: KeyTable,
    /// The other distinct rows. A comparison with one of these may be null, so each has to be
    /// tested.
    with_nulls: KeyTable,
    budget: Budget,
}

impl Run<'_> {
    #[inline]
    pub fn scope<'a>(&'a self, row: &'a [Value]) -> Scope<'a> {
        let params = self.params;
        let outer = &self.state.outer;
        Scope { row, params, outer, operand: &Value::Null, env: &self.cx.env }
    }

    #[inline]
    pub async fn eval(&mut self, expr: &Expr, row: &[Value]) -> Result<Value> {
        eval!(self, expr, row)
    }

    #[inline]
    pub async fn truth(&mut self, expr: &Expr, row: &[Value]) -> Result<Option<bool>> {
        if expr.waits {
            return Ok(self.eval_waiting(expr, row, &Value::Null).await?.as_bool());
        }
        expr.truth(&self.scope(row))
    }

    /// Whether a row passes a filter, if there is one. See [`Expr::holds`].
    #[inline]
    pub async fn passes(&mut self, filter: Option<&Expr>, row: &[Value]) -> Result<bool> {
        match filter {
            Some(filter) if !filter.waits => filter.holds(&self.scope(row)),
            Some(filter) if self.is_answered(filter) => {
                Ok(self.eval_answered(filter, row)?.is_true())
            }
            Some(filter) => self.holds_waiting(filter, row).await,
            None => Ok(true),
        }
    }

    fn answer(&self, subplan: &Subplan) -> Option<&Answer> {
        self.state.answers.iter().find(|(id, _)| *id == subplan.id).map(|(_, answer)| answer)
    }

    /// Whether a condition only compares values with subqueries that have been run already. It then
    /// needs no future, and making those would take most of its time.
    fn is_answered(&self, expr: &Expr) -> bool {
        let is_ready = match &expr.kind {
            _ if !expr.waits => return true,
            Kind::Not | Kind::Compare(_) => true,
            Kind::Subplan(subplan) => match (self.answer(subplan), &subplan.test) {
                (Some(Answer::Value(_)), _) => true,
                (Some(Answer::Set(_)), SubqueryTest::Quantified { operator, all }) => {
                    expr.args.len() == 1 && is_membership(operator, *all)
                }
                _ => false,
            },
            _ => false,
        };
        is_ready && expr.args.iter().all(|arg| self.is_answered(arg))
    }

    fn eval_answered(&self, expr: &Expr, row: &[Value]) -> Result<Value> {
        if !expr.waits {
            return expr.eval(&self.scope(row));
        }
        let mut args = [Value::Null, Value::Null];
        for (value, arg) in args.iter_mut().zip(&expr.args) {
            *value = self.eval_answered(arg, row)?;
        }
        let Kind::Subplan(subplan) = &expr.kind else { return expr.apply(&args, &self.cx.env) };
        match (self.answer(subplan), &subplan.test) {
            (Some(Answer::Value(value)), _) => Ok(value.clone()),
            (Some(Answer::Set(set)), SubqueryTest::Quantified { operator, all }) => {
                Ok(set.test(operator, *all, &args[..1], &self.cx.env)?.0.into())
            }
            _ => unreachable!("it is answered"),
        }
    }

    fn holds_waiting<'a>(
        &'a mut self,
        filter: &'a Expr,
        row: &'a [Value],
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            if !matches!(filter.kind, Kind::And) {
                return Ok(self.truth(filter, row).await? == Some(true));
            }
            for term in &filter.args {
                if !self.passes(Some(term), row).await? {
                    return Ok(false);
                }
            }
            Ok(true)
        })
    }

    /// Adds a row of the expressions' values to `out`.
    #[inline]
    pub async fn project(&mut self, exprs: &[Expr], row: &[Value], out: &mut Rows) -> Result<()> {
        for expr in exprs {
            out.push_value(eval!(self, expr, row)?);
        }
        out.end_row();
        Ok(())
    }

    pub(crate) fn set_outer(&mut self, id: ColId, value: Value) {
        if self.state.outer.len() <= id.0 {
            self.state.outer.resize(id.0 + 1, Value::Null);
        }
        self.state.outer[id.0] = value;
    }

    #[inline]
    async fn eval_in(&mut self, expr: &Expr, row: &[Value], operand: &Value) -> Result<Value> {
        if expr.waits {
            return self.eval_waiting(expr, row, operand).await;
        }
        expr.eval(&Scope { operand, ..self.scope(row) })
    }

    /// Evaluates an expression that has a subquery or a call which needs the transaction. `operand`
    /// is the value that an enclosing [`Kind::Let`] has bound.
    pub fn eval_waiting<'a>(
        &'a mut self,
        expr: &'a Expr,
        row: &'a [Value],
        operand: &'a Value,
    ) -> BoxFuture<'a, Result<Value>> {
        match expr.kind {
            Kind::And | Kind::Or | Kind::Case | Kind::Coalesce | Kind::Let => {
                Box::pin(self.eval_lazily(expr, row, operand))
            }
            _ => Box::pin(self.eval_eagerly(expr, row, operand)),
        }
    }

    /// Evaluates the kinds of expression that decide for themselves which arguments to evaluate.
    async fn eval_lazily(&mut self, expr: &Expr, row: &[Value], operand: &Value) -> Result<Value> {
        let args = &expr.args[..];
        match expr.kind {
            Kind::Let => {
                let value = self.eval_in(&args[0], row, operand).await?;
                self.eval_in(&args[1], row, &value).await
            }
            Kind::Case => {
                for branch in args.chunks_exact(2) {
                    if self.eval_in(&branch[0], row, operand).await?.is_true() {
                        return self.eval_in(&branch[1], row, operand).await;
                    }
                }
                self.eval_in(&args[args.len() - 1], row, operand).await
            }
            Kind::Coalesce => {
                for arg in args {
                    let value = self.eval_in(arg, row, operand).await?;
                    if !value.is_null() {
                        return Ok(value);
                    }
                }
                Ok(Value::Null)
            }
            _ => {
                // This is `AND` or `OR`. One false or one true decides it, and otherwise any null
                // makes it null.
                let decisive = matches!(expr.kind, Kind::Or);
                let mut result = Some(!decisive);
                for arg in args {
                    match self.eval_in(arg, row, operand).await?.as_bool() {
                        Some(truth) if truth == decisive => return Ok(decisive.into()),
                        Some(_) => {}
                        None => result = None,
                    }
                }
                Ok(result.into())
            }
        }
    }

    /// Evaluates all the arguments, and then applies the function, operator or subquery to them.
    async fn eval_eagerly(&mut self, expr: &Expr, row: &[Value], operand: &Value) -> Result<Value> {
        // As in PostgreSQL, `f() IN (…)` does not call `f` if there is nothing to compare it with.
        if let Kind::Subplan(subplan) = &expr.kind
            && let SubqueryTest::Quantified { all, .. } = subplan.test
            && subplan.params.is_empty()
            && expr.args.iter().any(|arg| arg.waits)
        {
            let at = Box::pin(self.answer_once(subplan)).await?;
            if matches!(&self.state.answers[at].1, Answer::Set(set) if set.is_empty()) {
                return Ok(all.into());
            }
        }
        let mut args = Args::new();
        for arg in &expr.args {
            args.push(match arg.waits {
                true => self.eval_waiting(arg, row, operand).await?,
                false => arg.eval(&Scope { operand, ..self.scope(row) })?,
            });
        }
        let value = match &expr.kind {
            Kind::Routine(function) => {
                let (caller, _open) = self.pin_for(function).await?;
                let was_unfenced = self.enter_routine(function, expr);
                let result = routine::call(self.cx, function, &mut args).await;
                (self.cx.calls.pinned, self.cx.calls.is_unfenced) = (caller, was_unfenced);
                result
            }
            Kind::System(function) if function.strict && args.iter().any(Value::is_null) => {
                Ok(Value::Null)
            }
            Kind::System(function) if function.takes_snapshot => {
                let own = self.state.snapshot.clone().or_else(|| self.cx.calls.pinned.clone());
                let caller = std::mem::replace(&mut self.cx.calls.pinned, own);
                let result = crate::pg_catalog::call(function, self.cx, &args).await;
                self.cx.calls.pinned = caller;
                result
            }
            Kind::System(function) => crate::pg_catalog::call(function, self.cx, &args).await,
            Kind::Subplan(subplan) => Box::pin(self.eval_subplan(subplan, &args)).await,
            Kind::Domain(rules) => {
                Box::pin(self.test_waiting(rules, &args[0])).await.map(|()| args[0].clone())
            }
            _ => return expr.apply(&args, &self.cx.env),
        };
        self.cx.env.holdings.admit(value?)
    }

    /// See [`crate::Context::pin_for`].
    pub(super) async fn pin_for(
        &mut self,
        function: &Function,
    ) -> Result<(Option<ledgerline_engine::Snapshot>, Option<std::sync::Arc<()>>)> {
        self.cx.pin_for(function, self.state.snapshot.as_ref()).await
    }

    /// Evaluates a subquery. `args` has the left operands of `ANY` or `ALL`, and then the outer
    /// columns that it reads. A correlated subquery is run whenever those change, and any other only once.
    async fn eval_subplan(&mut self, subplan: &Subplan, args: &[Value]) -> Result<Value> {
        let (left, outer) = args.split_at(args.len() - subplan.params.len());
        if !outer.is_empty() {
            return self.eval_correlated(subplan, args).await;
        }
        let at = self.answer_once(subplan).await?;
        match (&self.state.answers[at].1, &subplan.test) {
            (Answer::Set(set), SubqueryTest::Quantified { operator, all }) => {
                let (result, rows_tested) = set.test(operator, *all, left, &self.cx.env)?;
                self.cx.spend(rows_tested).await?;
                Ok(result.into())
            }
            (Answer::Set(set), SubqueryTest::Members) => {
                Value::array(set.whole.keys.iter().map(|row| row[0].clone())).bounded()
            }
            (Answer::Value(value), _) => Ok(value.clone()),
            (Answer::Set(_), _) => unreachable!("only a quantified subquery collects a set"),
        }
    }

    async fn eval_correlated(&mut self, subplan: &Subplan, args: &[Value]) -> Result<Value> {
        let (left, outer) = args.split_at(args.len() - subplan.params.len());
        let are_same = |a: &[Value], b: &[Value]| a.iter().zip(b).all(|(a, b)| identical(a, b));
        // A join, or a subquery around this one, gives one outer row to many rows in turn.
        let mut known = match self.state.last_runs.get(&subplan.id) {
            Some(last) if are_same(&last.args, args) => return Ok(last.result.clone()),
            Some(last) if are_same(&last.args[left.len()..], outer) => last.rows.clone(),
            _ => KnownRows::default(),
        };
        if !matches!(known, KnownRows::Kept(_)) {
            for (id, value) in subplan.params.iter().zip(outer) {
                self.set_outer(*id, value.clone());
                self.state.restart_ctes_over(*id, subplan.first_id);
            }
        }
        if let KnownRows::WhollyRead(WHOLE_RUNS..) = known {
            let set = Box::pin(self.collect_set(subplan)).await?;
            known = set.map_or(KnownRows::TooMany, KnownRows::Kept);
        }
        let result = match (&known, &subplan.test) {
            (KnownRows::Kept(set), SubqueryTest::Quantified { operator, all }) => {
                let (result, rows_tested) = set.test(operator, *all, left, &self.cx.env)?;
                self.cx.spend(rows_tested).await?;
                result.into()
            }
            _ => self.run_subplan(subplan, left).await?,
        };
        if let KnownRows::WhollyRead(times) = &mut known
            && let SubqueryTest::Quantified { all, .. } = subplan.test
            && result.as_bool() != Some(!all)
        {
            *times += 1;
        }
        if subplan.is_repeatable && !subplan.node.has_effects() {
            let last = self.state.last_runs.entry(subplan.id).or_default();
            args.clone_into(&mut last.args);
            (last.result, last.rows) = (result.clone(), known);
        }
        Ok(result)
    }

    /// The place in `answers` of a subquery that reads no outer column, which is run the first time.
    async fn answer_once(&mut self, subplan: &Subplan) -> Result<usize> {
        if let Some(at) = self.state.answers.iter().position(|(id, _)| *id == subplan.id) {
            return Ok(at);
        }
        if let Role::Worker { lacks_answer } = &mut self.state.role {
            *lacks_answer = true;
            bail!(INTERNAL_ERROR, "a worker lacks the answer of a subquery");
        }
        let answer = match subplan.test {
            SubqueryTest::Quantified { .. } | SubqueryTest::Members => {
                Answer::Set(self.collect_set(subplan).await?.expect("it is not correlated"))
            }
            _ => Answer::Value(self.run_subplan(subplan, &[]).await?),
        };
        self.state.answers.push((subplan.id, answer));
        Ok(self.state.answers.len() - 1)
    }

    async fn run_subplan(&mut self, subplan: &Subplan, left: &[Value]) -> Result<Value> {
        let mut rows = Reader::open(&subplan.node);
        match &subplan.test {
            SubqueryTest::Exists => Ok(rows.has_row(self, 1).await?.into()),
            SubqueryTest::Scalar | SubqueryTest::Row(_) => {
                if !rows.has_row(self, 2).await? {
                    return Ok(Value::Null);
                }
                let value = match &subplan.test {
                    SubqueryTest::Row(fields) => {
                        Value::record(fields.clone(), rows.take().collect()).bounded()?
                    }
                    _ => rows.take().next().unwrap_or_default(),
                };
                if rows.has_row(self, 1).await? {
                    bail!(
                        CARDINALITY_VIOLATION,
                        "more than one row returned by a subquery used as an expression"
                    );
                }
                Ok(value)
            }
            SubqueryTest::Array | SubqueryTest::Members => {
                let mut items = Vec::new();
                let mut budget = Budget::new(self.cx);
                while rows.has_row(self, BATCH_ROWS).await? {
                    budget.require(row_bytes(rows.row()))?;
                    items.extend(rows.take());
                }
                if items.iter().any(|item| item.as_array().is_some_and(|it| !it.is_vector())) {
                    return Ok(Value::Array(Arc::new(Array::stack(&items)?)));
                }
                Value::array(items).bounded()
            }
            SubqueryTest::Quantified { operator, all } => {
                let mut result = Some(*all);
                let mut want = 1;
                while rows.has_row(self, want).await? {
                    match test_row(operator, left, rows.row(), &self.cx.env)? {
                        Some(truth) if truth != *all => return Ok(truth.into()),
                        Some(_) => {}
                        None => result = None,
                    }
                    rows.advance();
                    want += 1;
                }
                Ok(result.into())
            }
        }
    }

    /// Returns `None` if the subquery is correlated, and its rows do not fit in `work_mem`.
    async fn collect_set(&mut self, subplan: &Subplan) -> Result<Option<Arc<RowSet>>> {
        let budget = Budget::new(self.cx);
        let mut set =
            RowSet { whole: KeyTable::default(), with_nulls: KeyTable::default(), budget };
        let mut rows = Reader::open(&subplan.node);
        while rows.has_row(self, BATCH_ROWS).await? {
            let row = rows.row();
            let table =
                if row.iter().any(Value::is_null) { &mut set.with_nulls } else { &mut set.whole };
            if table.add(row.iter()).1 {
                let bytes = row_bytes(row) + KeyTable::ENTRY_BYTES;
                if subplan.params.is_empty() {
                    set.budget.require(bytes)?;
                } else if !set.budget.admit(bytes) {
                    return Ok(None);
                }
            }
            rows.advance();
        }
        Ok(Some(Arc::new(set)))
    }
}

/// Whether it is `= ANY` or `<> ALL`.
fn is_membership(operator: &Builtin, all: bool) -> bool {
    operator.comparison == Some(if all { Comparison::Ne } else { Comparison::Eq })
}

fn test_row(
    operator: &Builtin,
    left: &[Value],
    right: &[Value],
    env: &ledgerline_value::Context,
) -> Result<Option<bool>> {
    match operator.comparison {
        Some(comparison) => Ok(compare_rows(comparison, left, right)),
        None => Ok(call_scalar(operator, &[left[0].clone(), right[0].clone()], env)?.as_bool()),
    }
}

impl RowSet {
    fn is_empty(&self) -> bool {
        self.whole.keys.is_empty() && self.with_nulls.keys.is_empty()
    }

    /// Evaluates `left operator ANY` or `ALL` over the set. Gives the result, and how many rows had
    /// to be looked at.
    fn test(
        &self,
        operator: &Builtin,
        all: bool,
        left: &[Value],
        env: &ledgerline_value::Context,
    ) -> Result<(Option<bool>, usize)> {
        // `= ANY` and `<> ALL` are answered from the hash table. Only rows with nulls, on either
        // side, are then left to compare one by one.
        let mut unhashed = &self.whole.keys;
        let none = Rows::default();
        if is_membership(operator, all) {
            if !left.iter().any(Value::is_null) {
                if self.whole.find(left.iter()).is_some() {
                    return Ok((Some(!all), 1));
                }
                unhashed = &none;
            } else if left.len() == 1 && !unhashed.is_empty() {
                return Ok((None, 1));
            }
        }
        let mut result = Some(all);
        let mut tested = 0;
        for row in unhashed.iter().chain(self.with_nulls.keys.iter()) {
            tested += 1;
            match test_row(operator, left, row, env)? {
                Some(truth) if truth != all => return Ok((Some(truth), tested)),
                Some(_) => {}
                None => result = None,
            }
        }
        Ok((result, tested))
    }
}
