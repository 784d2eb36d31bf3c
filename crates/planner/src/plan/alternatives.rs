//! Reading a table once for each side of an `OR`, and putting branches together.

use std::sync::Arc;

use ledgerline_value::Result;

use super::{MAX_EFFORT, Need, Op, PlanNode, Planner, passed_on};
use crate::expr::{Expr, Kind};
use crate::logical::Table;

/// The most alternatives into which an `OR` is split. Each alternative repeats those before it, so
/// the plan grows with the square of this.
pub(super) const MAX_ALTERNATIVES: usize = 48;
/// Limits the splitting of `OR`s. Each alternative of each `OR` has a copy of all the filters, so
/// their number and size are bounded.
const MAX_SPLITS: usize = 32;
const MAX_SPLIT_NODES: usize = 50_000;

/// Returns the arms of filter `at`, if it is an `OR` that may be split.
fn arms_to_split(need: &Need, at: usize) -> Option<&[Expr]> {
    let Expr { kind: Kind::Or, args: terms, waits: false, .. } = need.filters[at].untried() else {
        return None;
    };
    (terms.len() <= MAX_ALTERNATIVES && !need.filters.iter().any(Expr::is_volatile))
        .then_some(terms)
}

/// Needs that between them give the rows of `need`, each once, if filter `at` is an `OR`.
fn split(need: &Need, at: usize) -> Option<Vec<Need>> {
    let terms = arms_to_split(need, at)?;
    // The parts of a trial are trials.
    let part = |term| match need.filters[at].kind {
        Kind::Trial => Expr::test(Kind::Trial, vec![term]),
        _ => term,
    };
    let arm = |index: usize| terms[index].clone().into_conjuncts().into_iter().map(part);
    // A row is left to an earlier arm only if that arm's own tests pass it.
    let passes = |index| Expr::all_of(arm(index).collect()).unwrap_or_else(|| terms[index].clone());
    let alternative = |index: usize| {
        let earlier = Expr::test(Kind::Or, (0..index).map(passes).collect());
        let is_new = (index > 0).then(|| Expr::test(Kind::Is(Some(true)), vec![earlier]).negated());
        let mut need = need.clone();
        need.filters.splice(at..=at, is_new.into_iter().chain(arm(index)));
        need
    };
    Some((0..terms.len()).map(alternative).collect())
}

impl Planner<'_> {
    /// Returns a need for each arm of an `OR`, if indexes serve those better than they serve the whole.
    pub(super) fn split_by_or(&mut self, table: &Table, need: &Need) -> Option<Vec<Need>> {
        if self.effort >= MAX_EFFORT
            || need.filters.iter().map(Expr::size).sum::<usize>() > MAX_SPLIT_NODES
        {
            return None;
        }
        let mut ors =
            (0..need.filters.len()).filter(|&at| arms_to_split(need, at).is_some()).peekable();
        ors.peek()?;
        let mut whole = self.choose_access(table, need);
        // An `OR` whose arms are the whole keys of the range already has a seek for each.
        let ors: Vec<_> = ors
            .filter(|&at| !whole.range.exact || whole.rest.contains(&need.filters[at]))
            .collect();
        let splits = ors.into_iter().filter_map(|at| split(need, at)).take(MAX_SPLITS);
        self.met_choice |= !whole.range.exact;
        let mut best: Option<(f64, Vec<Need>)> = None;
        for parts in splits {
            self.effort += parts.len();
            let accesses: Vec<_> = parts.iter().map(|it| self.choose_access(table, it)).collect();
            if accesses.iter().all(|access| access.range.narrows()) {
                whole.rows = whole.rows.min(accesses.iter().map(|access| access.rows).sum());
                let score = accesses.iter().map(|access| access.score(need)).sum();
                best = best.filter(|best| best.0 <= score).or(Some((score, parts)));
            }
        }
        best.filter(|best| best.0 < whole.score(need)).map(|(_, parts)| parts)
    }

    pub(super) fn plan_table(&mut self, table: &Arc<Table>, need: &Need) -> Result<PlanNode> {
        let Some(parts) = self.split_by_or(table, need) else {
            return self.plan_scan(table, need);
        };
        let columns = table.columns.iter().chain([&table.key]).copied();
        let outputs: Vec<_> =
            columns.filter(|id| need.columns.contains(*id)).map(passed_on).collect();
        let mut branches = Vec::new();
        for part in &parts {
            let scan = self.plan_scan(table, part)?;
            branches.push(self.project(scan, outputs.clone())?);
        }
        Ok(PlanNode::append(branches, need))
    }
}

impl PlanNode {
    /// Combines branches that have one layout. The result is in the order that `need` asks for if
    /// they all are.
    pub(super) fn append(branches: Vec<PlanNode>, need: &Need) -> PlanNode {
        let (rows, cost) = branches.iter().fold((0.0, 0.0), |(r, c), n| (r + n.rows, c + n.cost));
        let layout = branches[0].layout.clone();
        let ordered = !need.order.is_empty()
            && need.order.iter().all(|(id, _)| layout.contains(id))
            && branches.iter().all(|branch| branch.ordered);
        let op = match ordered {
            true => Op::Merge { keys: branches[0].slot_orders(&need.order), branches },
            false => Op::Append(branches),
        };
        PlanNode::new(op, layout, rows, cost, ordered)
    }
}
