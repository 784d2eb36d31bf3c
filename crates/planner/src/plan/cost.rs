//! What operators cost, in units of the time that it takes to scan one row.

use super::{Grouping, Need, Op, PlanNode};

/// The cost of passing a row through one more operator.
pub(super) const WRAP_COST: f64 = 0.2;
/// The cost of sorting a row.
pub(super) const SORT_COST: f64 = 8.0;
/// The cost of finding a key from the root of its tree.
pub(super) const SEEK_COST: f64 = 16.0;
/// The cost of starting a join's right side or a subquery once more.
pub(super) const RESTART_COST: f64 = 6.0;
/// The costs of adding a row to a hash table, and of searching one.
const BUILD_COST: f64 = 3.0;
const PROBE_COST: f64 = 0.7;
/// About this many rows fit in a hash table of the default `work_mem`. A larger join sorts both sides.
pub(super) const MAX_HASHED_ROWS: f64 = 400_000.0;

/// The cost of putting two rows together, and testing the conditions that are not a join's keys.
pub(super) const PAIR_COST: f64 = 1.5;

/// Returns the cost of a join that holds `held` rows, and passes `streamed` rows by them.
pub(super) fn bulk_cost(held: f64, streamed: f64, has_keys: bool) -> f64 {
    match has_keys {
        false => held * BUILD_COST + held * streamed,
        true if held > MAX_HASHED_ROWS => held * BUILD_COST + (held + streamed) * SORT_COST,
        true => held * BUILD_COST + streamed * PROBE_COST,
    }
}

impl PlanNode {
    /// Returns what it costs a parent with this need, which may have to sort it, or may stop early.
    pub(super) fn cost_for(&self, need: &Need) -> f64 {
        if need.insists && !self.ordered && !need.order.is_empty() {
            return self.cost + self.rows * SORT_COST;
        }
        self.cost_of_first(need.limit.unwrap_or(self.rows))
    }

    pub(super) fn cost_of_first(&self, rows: f64) -> f64 {
        let start = self.start_cost().min(self.cost);
        start + (self.cost - start) * (rows / self.rows).min(1.0)
    }

    /// Returns the part of its cost that comes before its first row.
    fn start_cost(&self) -> f64 {
        let (mut node, mut cost) = (self, 0.0);
        loop {
            node = match &node.op {
                Op::Sort { presorted: 0, .. } => return cost + node.cost,
                Op::Aggregate(it) if it.strategy != Grouping::Streaming => return cost + node.cost,
                Op::Join(join) => {
                    let held = join.bulk.as_ref().filter(|_| join.lookup.is_none());
                    cost += held.map_or(0.0, |bulk| bulk.right.cost);
                    &join.left
                }
                _ => match node.inputs().first() {
                    Some(input) => input,
                    None => return cost,
                },
            }
        }
    }
}
