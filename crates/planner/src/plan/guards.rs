//! Keeping the promise that a row is dropped at its first condition that does not hold.
//!
//! A plan tests cheap conditions early, and computes an index's or a join's keys before any condition.
//! Neither may fail for a row that an earlier condition drops.

use std::convert::Infallible;

use ledgerline_value::stack::with_stack;
use ledgerline_value::{Comparison, Result, Volatility};
use rustc_hash::FxHashSet;

use super::{Need, Planner};
use crate::expr::{ColumnSet, Expr, Kind, cannot_fail};
use crate::logical::Logical;

impl Expr {
    /// Returns a copy of a condition that may be tested ahead of its guards, if there can be one.
    pub(super) fn trial(&self) -> Option<Expr> {
        let term = self.untried();
        (!term.waits && !term.is_volatile()).then(|| Expr::test(Kind::Trial, vec![term.clone()]))
    }

    /// Returns the condition of which this is a trial, or else itself.
    pub(super) fn untried(&self) -> &Expr {
        if let Kind::Trial = self.kind { &self.args[0] } else { self }
    }

    /// Returns a copy without the guards of its operands, which a trial can do without.
    fn unguarded(&self) -> Expr {
        let Ok(copy) = self.rewrite::<Infallible>(&mut |node| {
            Ok(node.args.last().filter(|_| matches!(node.kind, Kind::Guarded)).map(Expr::unguarded))
        });
        copy
    }

    /// Whether it calls a built-in that may leave something behind, as `nextval` does and `random` does not.
    pub(super) fn has_effects(&self) -> bool {
        self.has_effects_beyond(&mut FxHashSet::default())
    }

    /// `seen` has the subqueries that have been looked into, since many expressions may share one.
    fn has_effects_beyond(&self, seen: &mut FxHashSet<usize>) -> bool {
        let has_own = match &self.kind {
            _ if !self.waits => return false,
            Kind::System(function) => function.volatility == Volatility::Volatile,
            Kind::Subquery(query) => {
                query.volatile && seen.insert(query.id) && has_effects(&query.body.query, seen)
            }
            _ => false,
        };
        has_own || with_stack(|| self.args.iter().any(|arg| arg.has_effects_beyond(seen)))
    }
}

fn has_effects(query: &Logical, seen: &mut FxHashSet<usize>) -> bool {
    // A `WITH` query is not looked into, since it may have many mentions.
    let mut found = matches!(query, Logical::Cte { .. });
    query.for_each_expr(|expr| found = found || with_stack(|| expr.has_effects_beyond(seen)));
    found || with_stack(|| query.inputs().into_iter().any(|input| has_effects(input, seen)))
}

/// Splits terms, which are in their order, before the first that waits. The first part also gets trials of
/// the second's, so a row that a cheap term drops costs no call.
pub(super) fn split_at_wait(mut terms: Vec<Expr>) -> [Vec<Expr>; 2] {
    let mut later = terms.split_off(terms.iter().position(|it| it.waits).unwrap_or(terms.len()));
    terms.extend(later.iter().filter_map(|it| it.unguarded().trial()));
    later.retain(|it| !matches!(it.kind, Kind::Trial));
    [terms, later]
}

impl Planner<'_> {
    /// Puts terms in the order of their tests, as [`split_at_wait`] gives them. Those that cannot fail come
    /// first, so that they guard the others whether or not an index is used. Those that may write come last.
    pub(super) fn in_order(&self, mut terms: Vec<Expr>) -> [Vec<Expr>; 2] {
        terms.sort_by_cached_key(|term| (term.may_write(), !cannot_fail(self.env, term)));
        split_at_wait(terms)
    }

    /// Returns what to plan in the place of `term`, beneath its guard, if that is not the term itself. An
    /// equality that may join two tables stays, since a trial is no join's key.
    pub(super) fn trial_of(&self, term: &Expr) -> Option<Expr> {
        let may_join = matches!(term.kind, Kind::Compare(Comparison::Eq))
            && term.args.iter().all(|it| !it.columns().is_empty());
        if may_join { None } else { self.trial_unless_safe(term) }
    }

    pub(super) fn trial_unless_safe(&self, term: &Expr) -> Option<Expr> {
        if cannot_fail(self.env, term) { None } else { term.trial() }
    }

    /// As [`Need::hold_back`], but of a filter that follows a held one, only a trial is passed on.
    pub(super) fn hold_back_in_order(
        &self,
        need: &mut Need,
        passes: impl Fn(&Expr) -> bool,
    ) -> Vec<Expr> {
        let mut held = Vec::new();
        for filter in std::mem::take(&mut need.filters) {
            if filter.is_volatile() || !passes(&filter) {
                held.push(filter);
            } else if !held.is_empty()
                && let Some(trial) = self.trial_of(&filter)
            {
                need.filters.push(trial);
                held.push(filter);
            } else {
                need.filters.push(filter);
            }
        }
        need.columns = need.columns.and_read_by(&held);
        held
    }

    /// Simplifies the conditions on the rows that have the columns `own`, and guards their operands.
    pub(super) fn conditions(&mut self, terms: &[Expr], own: &ColumnSet) -> Result<Vec<Expr>> {
        self.with_guarded_operands(&self.simplified(terms), own)
    }

    /// An operand that reads none of `own` may be computed before any of those rows is read. So one that
    /// would fail is made null, unless the earlier terms that read none of them either all hold.
    pub(super) fn with_guarded_operands(
        &mut self,
        terms: &[Expr],
        own: &ColumnSet,
    ) -> Result<Vec<Expr>> {
        self.guard_terms(terms, own, &mut Vec::new())
    }

    fn guard_terms<'e>(
        &mut self,
        terms: &'e [Expr],
        own: &ColumnSet,
        guards: &mut Vec<&'e Expr>,
    ) -> Result<Vec<Expr>> {
        let (outer, mut guarded) = (guards.len(), Vec::with_capacity(terms.len()));
        for term in terms {
            guarded.push(with_stack(|| self.guard_term(term, own, guards))?);
            guards.extend(is_known(term, own).then_some(term));
        }
        guards.truncate(outer);
        Ok(guarded)
    }

    fn guard_term<'e>(
        &mut self,
        term: &'e Expr,
        own: &ColumnSet,
        guards: &mut Vec<&'e Expr>,
    ) -> Result<Expr> {
        if is_known(term, own) || term.may_write() {
            return Ok(term.clone());
        }
        let args = term.args.iter();
        let args = match term.kind {
            Kind::And => self.guard_terms(&term.args, own, guards),
            Kind::Or | Kind::Trial => {
                args.map(|arm| with_stack(|| self.guard_term(arm, own, guards))).collect()
            }
            Kind::Compare(_) | Kind::CompareRows(..) | Kind::Quantified { .. } | Kind::Call(_) => {
                args.map(|operand| self.guard_operand(operand, own, guards)).collect()
            }
            _ => return Ok(term.clone()),
        };
        Ok(term.with_kind(term.kind.clone(), args?))
    }

    fn guard_operand(&mut self, operand: &Expr, own: &ColumnSet, guards: &[&Expr]) -> Result<Expr> {
        if guards.is_empty() || !is_known(operand, own) || cannot_fail(self.env, operand) {
            return Ok(operand.clone());
        }
        self.count_nodes(guards.iter().map(|it| it.size()).sum())?;
        // A guard may itself follow a condition on the rows, and must not fail ahead of that. So it is
        // only tried. One that cannot be is left out for as long as the operand does not fail.
        let mut args = Vec::new();
        let is_null = |it| Expr::test(Kind::Is(None), vec![it]);
        if guards.iter().any(|it| it.waits)
            && let Some(fails) = is_null(is_null(operand.clone())).trial()
        {
            args.extend([fails.negated(), operand.clone()]);
        }
        let unless = |guard: &&Expr| {
            let guard = guard.trial().unwrap_or_else(|| Expr::clone(guard));
            let holds = Expr::test(Kind::Is(Some(true)), vec![guard]);
            [holds.negated(), Expr::null(operand.ty.clone())]
        };
        args.extend(guards.iter().flat_map(unless).chain([operand.clone()]));
        Ok(operand.with_kind(Kind::Guarded, args))
    }
}

/// Whether a value is the same for all the rows that have the columns `own`, however often it is computed.
fn is_known(value: &Expr, own: &ColumnSet) -> bool {
    !value.columns().intersects(own) && !value.is_volatile() && !value.may_write()
}
