//! Searching by a key that no index has, in a subquery that runs many times.
//!
//! Scanning a table for each outer row takes time that grows with the product of their sizes. Instead
//! the scan's rows are put in a hash table that lasts for the statement. The subquery itself is not
//! rewritten, so this serves `EXISTS`, `IN`, aggregates and lateral subqueries alike, wherever they stand.

use ledgerline_value::Result;

use super::cost::MAX_HASHED_ROWS;
use super::join::as_keys;
use super::{HashedScan, Need, Op, PlanNode, Planner};
use crate::expr::{Expr, cannot_fail};
use crate::logical::Logical;

/// The cost of filling the hash table is taken to be shared by this many runs.
const EXPECTED_RUNS: f64 = 50.0;
/// The filters are compared with one another, so their number is bounded.
const MAX_FILTERS: usize = 64;

impl Planner<'_> {
    /// Returns `None` unless `source` gives the same rows each time, and is searched by outer values
    /// that no index takes.
    pub(super) fn plan_hashed_scan(
        &mut self,
        source: &Logical,
        need: &Need,
    ) -> Result<Option<PlanNode>> {
        let is_constant = match source {
            Logical::Scan(table) => table.partitions.is_none(),
            Logical::System { relation, columns } => {
                super::system::system_key(relation, columns, &need.filters).is_none()
            }
            // A stored CTE is computed only as far as it is read, which must not show.
            Logical::Cte { cte, .. } if cte.params.is_empty() && cte.is_stored() => {
                let is_plain =
                    |it: &Logical| it.is_repeatable() && !it.reads_work_table() && !it.may_write();
                !self.is_in_recursion && cte.body.as_ref().is_some_and(|it| is_plain(&it.query))
            }
            _ => false,
        };
        if !is_constant
            || need.filters.len() > MAX_FILTERS
            || need.filters.iter().any(|it| it.is_volatile() || it.may_write())
        {
            return Ok(None);
        }
        let own = source.made();
        let outer = crate::expr::ColumnSet::read_by(&need.filters).without(&own);
        if outer.is_empty() {
            return Ok(None);
        }
        let unindexed = match source {
            Logical::Scan(table) => match self.choose_access(table, need) {
                access if access.range.exact => return Ok(None),
                access => access.rest,
            },
            _ => need.filters.clone(),
        };

        // A filter that could fail is never moved ahead of one that was written before it.
        let (mut beneath, mut keys, mut above) = (Vec::new(), Vec::new(), Vec::new());
        for filter in &need.filters {
            let is_own = !filter.waits && !filter.columns().intersects(&outer);
            let (is_safe, is_indexed) =
                (cannot_fail(self.env, filter), !unindexed.contains(filter));
            if is_indexed && !is_own {
                return Ok(None);
            } else if is_own && (is_safe || is_indexed || keys.is_empty() && above.is_empty()) {
                beneath.push(filter.clone());
            } else if let Some((value, key)) = as_keys(filter, &outer, &own)
                && (is_safe || !filter.waits && keys.is_empty() && above.is_empty())
            {
                keys.push((filter, key, value.clone()));
            } else {
                above.push(filter.clone());
            }
        }
        // An `OR` may be served by several indexes (`alternatives.rs`).
        if keys.is_empty()
            || matches!(source, Logical::Scan(table) if self.split_by_or(table, need).is_some())
        {
            return Ok(None);
        }

        let columns = need.columns.and_read_by(&above).and_read_by(keys.iter().map(|it| it.1));
        let whole = Need { filters: beneath, columns: columns.clone(), ..need.clone() };
        let input = self.plan(source, whole)?;
        let (key_columns, added) = self.as_columns(keys.iter().map(|it| it.1));
        let input = self.reshape(input, &columns, added)?;
        let terms: Vec<Expr> = keys.iter().map(|it| it.0.clone()).collect();
        let rows = self.estimator.after_filters(input.rows, &terms);
        // Rows that do not fit in memory are scanned for each run after all.
        let surely_fits = matches!(source, Logical::System { .. })
            || self.estimator.has_statistics()
                && input.cost < MAX_HASHED_ROWS / 4.0
                && matches!(source, Logical::Scan(_));
        let cost = if surely_fits { input.cost / EXPECTED_RUNS + rows } else { input.cost };
        let values = keys.iter().map(|it| self.lower(&it.2, &[])).collect::<Result<_>>()?;
        let (id, keys) = (self.fresh_id(), input.slots(&key_columns));
        let node = input
            .wrap(|input| Op::HashedScan(Box::new(HashedScan { id, input: *input, keys, values })));
        self.filter(PlanNode { rows, cost, ..node }, &above).map(Some)
    }
}
