//! Sorting only within ties, for a page whose first keys an index gives.
//!
//! `ORDER BY p.id DESC, e.id LIMIT 25` over a join reads `p` backwards, and sorts the few rows of each `p.id`.

use ledgerline_value::Result;

use super::cost::SORT_COST;
use super::{MAX_EFFORT, Need, PlanNode, Planner};
use crate::expr::ColId;
use crate::logical::Logical;

/// The input is planned once more for each number of leading keys up to this.
const MAX_PRESORTED_KEYS: usize = 3;

impl Planner<'_> {
    /// Plans the input of a `DISTINCT ON`. Under a limit, only so many runs of equal `keys` are read.
    pub(super) fn plan_runs(
        &mut self,
        input: &Logical,
        keys: &[ColId],
        need: Need,
    ) -> Result<PlanNode> {
        let Some(runs) =
            need.limit.filter(|_| self.effort < MAX_EFFORT / 8 && input.is_repeatable())
        else {
            return self.plan(input, Need { limit: None, ..need });
        };
        let whole = self.plan(input, Need { limit: None, ..need.clone() })?;
        let rows = runs * whole.rows / self.estimator.groups(whole.rows, keys);
        let first = self.plan(input, Need { limit: Some(rows), ..need })?;
        let is_cheaper = first.cost_of_first(rows) < whole.cost_of_first(rows);
        // It takes statistics to tell how long the runs are.
        self.met_choice |= is_cheaper;
        Ok(if is_cheaper { first } else { whole })
    }

    /// Returns a plan that is in the order of the first keys of `need`, and how many those are, if sorting
    /// its ties up to the limit is cheaper than sorting all of `unsorted`.
    pub(super) fn plan_presorted(
        &mut self,
        query: &Logical,
        need: &Need,
        unsorted: &PlanNode,
    ) -> Result<Option<(PlanNode, usize)>> {
        // A query that locks rows or makes volatile calls would do so for fewer rows.
        let Some(limit) = need.limit.filter(|it| *it < unsorted.rows && query.is_repeatable())
        else {
            return Ok(None);
        };
        for given in (1..need.order.len().min(MAX_PRESORTED_KEYS + 1)).rev() {
            // Each try doubles the work of planning what is beneath it, so they get a part of the budget.
            if self.effort >= MAX_EFFORT / 8 {
                break;
            }
            let order = need.order[..given].to_vec();
            let columns: Vec<_> = order.iter().map(|(id, _)| *id).collect();
            let rows = limit + unsorted.rows / self.estimator.groups(unsorted.rows, &columns);
            let node = self.plan(query, Need { order, limit: Some(rows), ..need.clone() })?;
            if node.ordered && node.cost_of_first(rows) + rows * SORT_COST < unsorted.cost_for(need)
            {
                // It takes statistics to tell how many rows tie.
                self.met_choice = true;
                return Ok(Some((node, given)));
            }
        }
        Ok(None)
    }
}
