//! Evaluating an expression that may wait: subqueries, and calls that need the transaction.

use std::sync::Arc;

use futures::future::BoxFuture;
use ledgerline_value::{Array, Builtin, Comparison, Result, Value, bail};
use smallvec::SmallVec;

use super::key_table::KeyTable;
use super::memory::Budget;
use super::{BATCH_ROWS, Reader, Run};
use crate::catalog::Function;
use crate::expr::{ColId, Expr, Kind, Scope, call_scalar, compare_rows};
use crate::logical::SubqueryTest;
use crate::plan::Subplan;
use crate::rows::row_bytes;
use crate::{Rows, routine};

pub(super) type Args = SmallVec<[Value; 8]>;

pub(super) enum Answer {
    Value(Value),
    Set(Box<RowSet>),
}

/// The rows of a subquery under `ANY` or `ALL`.
pub(super) struct RowSet {
    whole: KeyTable,
    with_nulls: KeyTable,
    budget: Budget,
}

impl Run<'_> {
    #[inline]
    pub fn scope<'a>(&'a self, row: &'a [Value]) -> Scope<'a> {
        let (params, outer) = (self.params, &self.state.outer);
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
            Some(filter) => self.holds_waiting(filter, row).await,
            None => Ok(true),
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

    pub(super) fn set_outer(&mut self, id: ColId, value: Value) {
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
                let (caller, _open) = self.pin_for(function)?;
                let was_unfenced = self.cx.exec.enter_call(expr.is_fenced);
                let result = routine::call(self.cx, function, &mut args).await;
                (self.cx.exec.pinned, self.cx.exec.is_unfenced) = (caller, was_unfenced);
                result
            }
            Kind::System(function) if function.strict && args.iter().any(Value::is_null) => {
                Ok(Value::Null)
            }
            Kind::System(function) => function.call(self.cx, &args).await,
            Kind::Subplan(subplan) => Box::pin(self.eval_subplan(subplan, &args)).await,
            _ => return expr.apply(&args, &self.cx.env),
        };
        self.cx.env.holdings.admit(value?)
    }

    /// See [`crate::Context::pin_for`].
    pub(super) fn pin_for(
        &mut self,
        function: &Function,
    ) -> Result<(Option<ledgerline_engine::Snapshot>, Option<std::sync::Arc<()>>)> {
        self.cx.pin_for(function, self.state.snapshot.as_ref())
    }

    async fn eval_subplan(&mut self, subplan: &Subplan, args: &[Value]) -> Result<Value> {
        let (left, outer) = args.split_at(args.len() - subplan.params.len());
        if !outer.is_empty() {
            for (id, value) in subplan.params.iter().zip(outer) {
                self.set_outer(*id, value.clone());
                self.state.restart_ctes_over(*id, subplan.first_id);
            }
            return self.run_subplan(subplan, left).await;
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

    /// The place in `answers` of a subquery that reads no outer column, which is run the first time.
    async fn answer_once(&mut self, subplan: &Subplan) -> Result<usize> {
        if let Some(at) = self.state.answers.iter().position(|(id, _)| *id == subplan.id) {
            return Ok(at);
        }
        let answer = match subplan.test {
            SubqueryTest::Quantified { .. } | SubqueryTest::Members => {
                Answer::Set(self.collect_set(subplan).await?)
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
                let (mut items, mut budget) = (Vec::new(), Budget::new(self.cx));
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
                let (mut result, mut want) = (Some(*all), 1);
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

    async fn collect_set(&mut self, subplan: &Subplan) -> Result<Box<RowSet>> {
        let budget = Budget::new(self.cx);
        let mut set =
            RowSet { whole: KeyTable::default(), with_nulls: KeyTable::default(), budget };
        let mut rows = Reader::open(&subplan.node);
        while rows.has_row(self, BATCH_ROWS).await? {
            let row = rows.row();
            let table =
                if row.iter().any(Value::is_null) { &mut set.with_nulls } else { &mut set.whole };
            if table.add(row.iter()).1 {
                set.budget.require(row_bytes(row) + KeyTable::ENTRY_BYTES)?;
            }
            rows.advance();
        }
        Ok(Box::new(set))
    }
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

    /// The result, and how many rows had to be looked at.
    fn test(
        &self,
        operator: &Builtin,
        all: bool,
        left: &[Value],
        env: &ledgerline_value::Context,
    ) -> Result<(Option<bool>, usize)> {
        let membership = if all { Comparison::Ne } else { Comparison::Eq };
        let mut unhashed = &self.whole.keys;
        let none = Rows::default();
        if operator.comparison == Some(membership) {
            if !left.iter().any(Value::is_null) {
                if self.whole.find(left.iter()).is_some() {
                    return Ok((Some(!all), 1));
                }
                unhashed = &none;
            } else if left.len() == 1 && !unhashed.is_empty() {
                return Ok((None, 1));
            }
        }
        let (mut result, mut tested) = (Some(all), 0);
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
