//! Making expressions ready to run: columns become positions, subqueries are planned, and what is
//! constant is computed (`expr/fold.rs`).

use std::sync::Arc;

use ledgerline_value::stack::with_stack;
use ledgerline_value::{Comparison, Result, Value, Volatility};

use super::{Planner, Subplan};
use crate::expr::{ColId, ColumnSet, Expr, Kind, folded};
use crate::logical::{Logical, Subquery, SubqueryTest};

/// A volatile subquery without its outer columns, if only unread outputs have them. It then runs once.
fn uncorrelated(expr: &Expr) -> Option<(Arc<Subquery>, Vec<Expr>)> {
    let Kind::Subquery(query) = &expr.kind else { return None };
    if !query.volatile || query.params.is_empty() {
        return None;
    }
    let mut body = query.body.clone();
    drop_unread(&mut body.query, body.columns.iter().copied().collect());
    body.query.free().is_empty().then(|| {
        let left = expr.args[..expr.args.len() - query.params.len()].to_vec();
        (Arc::new(Subquery { body, test: query.test.clone(), params: Vec::new(), ..**query }), left)
    })
}

/// An `EXISTS` that PostgreSQL would hash, and so compute once, and that is searched only by volatile outputs.
struct Hashed {
    table: Logical,
    /// The equalities with the outer row.
    keys: Vec<Expr>,
}

fn as_hashed(query: &Subquery) -> Option<Hashed> {
    let Logical::Filter { input, terms } = query.body.query.without_needless_limit() else {
        return None;
    };
    if !query.shares_tables || !input.has_volatile_tables() || terms.iter().any(Expr::is_volatile) {
        return None;
    }
    let (inner, outer) = (input.made(), query.params.iter().copied().collect());
    let reads = |expr: &Expr, columns: &ColumnSet| expr.columns().intersects(columns);
    let is_key = |term: &Expr| match (&term.kind, &term.args[..]) {
        (Kind::Compare(Comparison::Eq), [a, b]) => {
            [(a, b), (b, a)].iter().any(|(a, b)| !reads(a, &inner) && !reads(b, &outer))
        }
        _ => false,
    };
    let (keys, rest): (Vec<_>, Vec<_>) = terms.iter().cloned().partition(|it| reads(it, &outer));
    let volatile = volatile_outputs(input);
    if !keys.iter().all(is_key) || !keys.iter().any(|key| reads(key, &volatile)) {
        return None;
    }
    // An index may serve a plain column, and spare the other rows their calls.
    let has_plain_key = keys.iter().any(|key| reads(key, &inner) && !reads(key, &volatile));
    (!has_plain_key).then(|| Hashed { table: (**input).clone().filter(rest), keys })
}

/// The columns that a volatile call gives, and those that are computed from them.
fn volatile_outputs(query: &Logical) -> ColumnSet {
    use Logical::*;
    let inputs = query.inputs().into_iter().map(|input| with_stack(|| volatile_outputs(input)));
    let beneath = inputs.fold(ColumnSet::default(), |all, more| all.union(&more));
    match query {
        Compute { exprs, .. } | Aggregate { calls: exprs, .. } | Window { calls: exprs, .. } => {
            let varies = |value: &Expr| value.is_volatile() || value.columns().intersects(&beneath);
            beneath.union(&exprs.iter().filter(|it| varies(&it.1)).map(|it| it.0).collect())
        }
        Append { branches, columns } => {
            let varies = |at: &usize| branches.iter().any(|it| beneath.contains(it.columns[*at]));
            (0..columns.len()).filter(varies).map(|at| columns[at]).collect()
        }
        Values { columns, .. } if query.has_volatile_columns() => columns.iter().copied().collect(),
        _ => beneath,
    }
}

fn drop_unread(query: &mut Logical, read: ColumnSet) {
    with_stack(|| match query {
        Logical::Compute { input, exprs } => {
            // A constant may mark a side of an outer join, and the planner has yet to read that.
            exprs.retain(|(id, value)| {
                read.contains(*id) || value.is_volatile() || value.columns().is_empty()
            });
            drop_unread(input, read.and_read_by(exprs.iter().map(|(_, value)| value)));
        }
        Logical::Filter { input, terms } => drop_unread(input, read.and_read_by(&*terms)),
        Logical::Join { left, right, on, .. } => {
            let read = read.and_read_by(&*on);
            drop_unread(right, read.clone());
            drop_unread(left, read.union(&right.free()));
        }
        Logical::Limit { input, ties: keys, .. } | Logical::FirstOfRun { input, keys } => {
            drop_unread(input, read.union(&keys.iter().copied().collect()));
        }
        Logical::Sort { input, keys } => {
            drop_unread(input, read.union(&keys.iter().map(|(id, _)| *id).collect()));
        }
        Logical::Aggregate { input, keys, calls, .. } => {
            let keys: ColumnSet = keys.iter().copied().collect();
            drop_unread(input, keys.and_read_by(calls.iter().map(|(_, call)| call)));
        }
        Logical::Window { input, partition, order, calls } => {
            let keys = partition.iter().chain(order.iter().map(|(id, _)| id)).copied().collect();
            drop_unread(input, read.union(&keys).and_read_by(calls.iter().map(|(_, call)| call)));
        }
        Logical::Expand { input, calls, .. } => {
            drop_unread(input, read.and_read_by(calls.iter().map(|it| &it.call)));
        }
        // PostgreSQL keeps all of a longer list, and of a volatile one.
        Logical::Values { rows, columns }
            if rows.len() == 1 && !rows[0].iter().any(Expr::is_volatile) =>
        {
            for (value, _) in rows[0].iter_mut().zip(columns).filter(|(_, id)| !read.contains(**id))
            {
                *value = Expr::null(value.ty.clone());
            }
        }
        _ => {}
    })
}

impl Planner<'_> {
    pub(super) fn lower(&mut self, expr: &Expr, layout: &[ColId]) -> Result<Expr> {
        self.count_nodes(1)?;
        self.shuns_statistics |= match &expr.kind {
            Kind::Routine(function) => function.volatility == Volatility::Volatile,
            Kind::Subquery(query) => query.volatile,
            _ => false,
        };
        if let Some((query, args)) = uncorrelated(expr).or_else(|| self.within_subquery(expr)) {
            let args = with_stack(|| self.lower_all(&args, layout))?;
            return Ok(expr.with_kind(Kind::Subplan(self.subplan(&query)?), args));
        }
        let kind = match &expr.kind {
            Kind::Column(id) => {
                layout.iter().position(|other| other == id).map_or(Kind::Outer(*id), Kind::Slot)
            }
            Kind::Subquery(query) => Kind::Subplan(self.subplan(query)?),
            // A column in it has been replaced by a call or a subquery, whose error could not be undone.
            Kind::Trial if expr.waits => return Ok(Expr::constant(true, expr.ty.clone())),
            Kind::Guarded => Kind::Case,
            other => other.clone(),
        };
        let args = with_stack(|| self.lower_all(&expr.args, layout))?;
        Ok(folded(self.env, expr.with_kind(kind, args).fenced(self.fences_calls)))
    }

    pub(super) fn lower_all(&mut self, exprs: &[Expr], layout: &[ColId]) -> Result<Vec<Expr>> {
        exprs.iter().map(|expr| self.lower(expr, layout)).collect()
    }

    pub(super) fn lower_condition(
        &mut self,
        terms: &[Expr],
        layout: &[ColId],
    ) -> Result<Option<Expr>> {
        self.lower_in_turn(&self.in_order(terms.to_vec()).concat(), layout)
    }

    /// For terms that [`Planner::in_order`] has given.
    pub(super) fn lower_in_turn(
        &mut self,
        terms: &[Expr],
        layout: &[ColId],
    ) -> Result<Option<Expr>> {
        let mut terms = self.lower_all(terms, layout)?;
        terms.retain(|term| !term.as_constant().is_some_and(Value::is_true));
        Ok(Expr::all_of(terms))
    }

    pub(super) fn subplan(&mut self, query: &Subquery) -> Result<Arc<Subplan>> {
        // One that reads no outer column runs once, wherever it stands.
        let runs_again = !query.params.is_empty();
        let is_fenced = self.fences_calls || !runs_again;
        let key = (query.id, query.test.listed_column(), is_fenced);
        if let Some(subplan) = self.subplans.get(&key) {
            return Ok(subplan.clone());
        }
        self.depth += 1;
        let is_exists = matches!(query.test, SubqueryTest::Exists);
        let stores_batches = std::mem::replace(&mut self.stores_batches, is_exists);
        let node = self.with_runs(is_fenced, runs_again, |planner| match as_hashed(query) {
            Some(Hashed { table, keys }) => {
                let read = ColumnSet::read_by(&keys).without(&query.body.query.free());
                let is_fenced = is_fenced && !super::fence::has_guard(&table, &keys);
                let node = planner.with_fence(is_fenced, |it| it.plan_batch(&table, read))?;
                let node = planner.filter(node, &keys)?;
                planner.project(node, Vec::new())
            }
            None => planner.plan_branch(&query.body),
        })?;
        self.stores_batches = stores_batches;
        self.depth -= 1;
        // A correlated CTE may be volatile, and is computed anew for each outer row.
        let is_repeatable = !query.volatile
            && !self.is_in_recursion
            && self.ctes.values().all(|it| it.params.is_empty());
        let id = query.id;
        let test = query.test.clone();
        let params = query.params.clone();
        let subplan = Subplan {
            id,
            first_id: query.first_id,
            node,
            test,
            params,
            volatile: query.volatile,
            is_repeatable,
        };
        Ok(self.subplans.entry(key).or_insert(Arc::new(subplan)).clone())
    }
}
