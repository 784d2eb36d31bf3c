//! Choosing which side of an `IN` or an `EXISTS` is read first.
//!
//! A semi-join starts from the outer rows, and looks for a partner of each. An `IN` starts from the
//! subquery, whose values can then be looked up in an index of the outer table. As a term of `WHERE`
//! the two pass the same rows, so each is planned from both sides. Their negations differ over nulls,
//! and are left alone.

use std::sync::Arc;

use ledgerline_value::{Comparison, Result, Type};

use super::estimate::is_membership;
use super::join::as_keys;
use super::{MAX_EFFORT, Need, PlanNode, Planner};
use crate::expr::{Expr, Kind, cannot_fail};
use crate::logical::{Branch, JoinKind, Logical, Subquery, SubqueryTest};

impl Planner<'_> {
    /// Each choice doubles the work of planning what is beneath it, so they get a part of the budget.
    pub(super) fn may_try_both(&self) -> bool {
        self.estimator.has_statistics() && self.effort < MAX_EFFORT / 8
    }

    /// Plans the subquery of an `IN`, so that its rows are known to the estimates. Returns the cost of
    /// one run, which no operator's cost includes.
    fn plan_members(&mut self, query: &Subquery) -> Result<f64> {
        let subplan = self.subplan(query)?;
        self.estimator.subquery_rows.insert(query.id, subplan.node.rows);
        Ok(subplan.node.cost + subplan.node.rows)
    }

    /// Plans `input` under its own `terms`, and under the filters of `need`.
    pub(super) fn plan_filtered(
        &mut self,
        input: &Logical,
        terms: Vec<Expr>,
        mut need: Need,
    ) -> Result<PlanNode> {
        let mut dearest = None;
        for (at, term) in terms.iter().enumerate() {
            self.met_choice |= term.waits && is_membership(term);
            if self.estimator.has_statistics()
                && let Kind::Subquery(query) = &term.kind
                && is_membership(term)
                && query.params.is_empty()
                && let cost = self.plan_members(query)?
                && dearest.is_none_or(|(_, most)| cost > most)
            {
                dearest = Some((at, cost));
            }
        }
        let other = dearest
            .filter(|_| self.may_try_both() && !terms.iter().any(Expr::is_volatile))
            .and_then(|(at, cost)| {
                Some((self.as_semi_join(input, &terms, at)?, cost, need.clone()))
            });
        need.filters.splice(0..0, terms);
        let node = self.plan(input, need)?;
        let Some(((left, right, on), once, need)) = other else { return Ok(node) };
        let joined = self.plan_join(JoinKind::Semi, &left, &right, &on, need.clone())?;
        Ok(cheaper(joined, node, once, &need))
    }

    /// Returns the sides and the conditions of a semi-join that stands for the `IN` at `terms[at]`.
    fn as_semi_join(
        &self,
        input: &Logical,
        terms: &[Expr],
        at: usize,
    ) -> Option<(Logical, Logical, Vec<Expr>)> {
        let Expr { kind: Kind::Subquery(query), args, .. } = &terms[at] else { return None };
        let equal = |(value, id): (&Expr, _)| {
            Expr::test(Kind::Compare(Comparison::Eq), vec![value.clone(), value.stored_in(id)])
        };
        let on: Vec<_> = args.iter().zip(query.body.columns.iter().copied()).map(equal).collect();
        let rest = [&terms[..at], &terms[at + 1..]].concat();
        (!query.volatile && on.iter().all(|it| cannot_fail(self.env, it)))
            .then(|| (input.clone().filter(rest), query.body.query.clone(), on))
    }

    pub(super) fn plan_semi_join(
        &mut self,
        left: &Logical,
        right: &Logical,
        on: &[Expr],
        need: Need,
    ) -> Result<PlanNode> {
        let joined = self.plan_join(JoinKind::Semi, left, right, on, need.clone())?;
        if !self.may_try_both() || need.filters.iter().any(Expr::is_volatile) {
            return Ok(joined);
        }
        let Some((members, link)) = distinct_members(left, right, on) else { return Ok(joined) };
        let other = self.plan_join(JoinKind::Inner, &members, left, &[link], need.clone())?;
        Ok(if other.cost_for(&need) < joined.cost_for(&need) { other } else { joined })
    }

    /// Makes a condition of a query that is not volatile. `args` has the left operands of the test.
    pub(super) fn test_of(
        &mut self,
        body: Branch,
        test: SubqueryTest,
        mut args: Vec<Expr>,
    ) -> Expr {
        let (params, depth): (Vec<_>, _) = (body.query.free().iter().collect(), body.query.depth());
        args.extend(params.iter().map(|&id| Expr::column(id, Type::Unknown)));
        let id = self.fresh_id();
        let query = Subquery {
            id,
            first_id: id,
            body,
            test,
            params,
            volatile: false,
            shares_tables: false,
            depth,
        };
        Expr::test(Kind::Subquery(Arc::new(query)), args)
    }
}

/// Returns the distinct keys of a semi-join's right side, and the condition by which an inner join with them
/// stands for it, if one equality is all that links its sides. Unlike the set under an `IN` they can be
/// spilled, so too low an estimate costs only time.
fn distinct_members(left: &Logical, right: &Logical, on: &[Expr]) -> Option<(Logical, Expr)> {
    let (outer, inner) = (left.made(), right.made());
    let (own, links): (Vec<_>, Vec<_>) =
        on.iter().cloned().partition(|term| !term.columns().intersects(&outer));
    let [link] = &links[..] else { return None };
    let (key, member) = as_keys(link, &outer, &inner)?;
    let keys = vec![key.as_column().and(member.as_column())?];
    if right.free().intersects(&outer) {
        return None;
    }
    let input = Box::new(right.clone().filter(own));
    Some((Logical::Aggregate { input, keys, calls: Vec::new(), always: Vec::new() }, link.clone()))
}

/// Chooses between a semi-join and a plan with an `IN`, whose subquery costs `once`.
fn cheaper(joined: PlanNode, filtered: PlanNode, once: f64, need: &Need) -> PlanNode {
    match joined.cost_for(need) < filtered.cost_for(need) + once {
        true => joined,
        false => PlanNode { cost: filtered.cost + once, ..filtered },
    }
}
