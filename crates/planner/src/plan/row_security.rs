//! Planning reads and writes of a table whose policies hide some of its rows.
//!
//! Only leakproof conditions are tested on a row before the policies have passed it. But any condition
//! may give an index its range, since a range's ends are computed before the scan, from no row.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use ledgerline_value::Result;
use ledgerline_value::stack::with_stack;

use super::{Need, PlanNode, Planner};
use crate::expr::{ColId, ColumnSet, Expr, Kind, is_leakproof};
use crate::logical::{Branch, Logical, Table};
use crate::write_rules::{PolicyChecks, Target};

impl Logical {
    /// Returns the table and its policies' conditions, if this is one mention of a table.
    pub(super) fn as_table(&self) -> Option<(&Arc<Table>, &[Expr])> {
        if let Logical::Barrier { input } = self
            && let Logical::Filter { input, terms } = &**input
            && let Logical::Scan(table) = &**input
            && table.has_row_security
        {
            return Some((table, terms));
        }
        if let Logical::Scan(table) = self { Some((table, &[])) } else { None }
    }

    /// Returns the policies' conditions on the table from which a write's source starts.
    pub(super) fn policies_of_victims(&self) -> &[Expr] {
        let mut first = self;
        while let Logical::Filter { input, .. }
        | Logical::Join { left: input, .. }
        | Logical::Barrier { input } = first
            && first.as_table().is_none()
        {
            first = input;
        }
        first.as_table().map_or(&[], |(_, policies)| policies)
    }
}

/// The columns of a query that are computed in a way which is not leakproof. A condition on one would take
/// that computation with it, ahead of the query's own conditions.
pub(super) fn leaky_outputs(query: &Logical) -> ColumnSet {
    let inputs = query.inputs().into_iter().map(|input| with_stack(|| leaky_outputs(input)));
    let mut leaky = inputs.fold(ColumnSet::default(), |all, more| all.union(&more));
    let renamed = |names: &[ColId], branch: &Branch, leaky: &ColumnSet| -> Vec<ColId> {
        names
            .iter()
            .zip(&branch.columns)
            .filter(|it| leaky.contains(*it.1))
            .map(|it| *it.0)
            .collect()
    };
    let more: Vec<_> = match query {
        Logical::Compute { exprs, .. } => {
            let leaks = |it: &Expr| !is_leakproof(it) || it.columns().intersects(&leaky);
            exprs.iter().filter(|it| leaks(&it.1)).map(|it| it.0).collect()
        }
        Logical::Append { branches, columns } => {
            branches.iter().flat_map(|branch| renamed(columns, branch, &leaky)).collect()
        }
        // Looking into each mention could take time that doubles with each `WITH` query.
        Logical::Cte { cte, columns } => match &cte.body {
            Some(body) if cte.mentions.load(Ordering::Relaxed) <= 1 => {
                renamed(columns, body, &with_stack(|| leaky_outputs(&body.query)))
            }
            _ => columns.clone(),
        },
        _ => Vec::new(),
    };
    leaky.extend(more);
    leaky
}

/// A null hides a row as false does, but would not end an `AND`.
fn is_true(condition: Expr) -> Expr {
    Expr::test(Kind::Is(Some(true)), vec![condition])
}

impl Planner<'_> {
    /// Scans a table by a range that needs some of the filters which are held `above` its policies, and
    /// removes those that the range implies. Returns `None` if they make no access better.
    pub(super) fn plan_secured_range(
        &mut self,
        barrier: &Logical,
        need: &Need,
        above: &mut Vec<Expr>,
    ) -> Result<Option<PlanNode>> {
        let Some((table, policies)) = barrier.as_table().filter(|_| !above.is_empty()) else {
            return Ok(None);
        };
        let is_plain = |it: &&Expr| !it.is_volatile() && !it.may_write();
        let policies = self.conditions(policies, &barrier.made())?;
        let mut need = need.clone();
        need.filters.splice(0..0, policies.iter().cloned());
        let without = self.choose_access(table, &need).score(&need);
        need.filters.extend(above.iter().filter(is_plain).cloned());
        let mut access = self.choose_access(table, &need);
        // They may also spare it some partitions.
        if access.score(&need) >= without && table.partitions.is_none() {
            return Ok(None);
        }
        above.retain(|it| !is_plain(&it) || access.rest.contains(it));
        access.rest.retain(|it| is_leakproof(it) || policies.contains(it));
        self.plan_access(table, access, &need).map(Some)
    }

    /// Lowers the test of a row that is to be changed. Its `terms` see only a row that the policies pass.
    pub(super) fn lower_guarded(
        &mut self,
        policies: &[Expr],
        terms: &[Expr],
        layout: &[ColId],
    ) -> Result<Option<Expr>> {
        let guard = self.lower_condition(policies, layout)?.map(is_true);
        let rest = self.lower_condition(terms, layout)?;
        Ok(Expr::all_of(guard.into_iter().chain(rest).collect()))
    }

    /// Lowers a write's checks over the table's row, and gives them to its partitions too.
    pub(super) fn lower_policy_checks(&mut self, table: &Table, target: &mut Target) -> Result<()> {
        let Some(bound) = target.policies.take() else { return Ok(()) };
        let mut checks = Arc::unwrap_or_clone(bound);
        let PolicyChecks { shown_row, conflicting_row, old_row, new_row, .. } = &mut checks;
        for check in shown_row.iter_mut().chain(conflicting_row).chain(old_row).chain(new_row) {
            let condition = [is_true(check.condition.clone())];
            check.condition = self.lower_once(&condition, &table.columns)?.remove(0);
        }
        set_checks(target, &Arc::new(checks));
        Ok(())
    }
}

fn set_checks(target: &mut Target, checks: &Arc<PolicyChecks>) {
    target.policies = Some(checks.clone());
    let mut arrivals = None;
    for leaf in target.routes.iter_mut().flat_map(|routes| &mut routes.leaves) {
        leaf.policies = Some(checks.clone());
        // A row that moves to another partition is still an update's.
        if let Some(moves) = &mut leaf.moves {
            let shared = arrivals.get_or_insert_with(|| {
                let mut copy = Target::clone(&moves.arrivals);
                set_checks(&mut copy, checks);
                Arc::new(copy)
            });
            moves.arrivals = shared.clone();
        }
    }
}
