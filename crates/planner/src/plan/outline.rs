//! Telling whether two plans of one statement made the same choices.

use std::hash::{Hash, Hasher};
use std::mem::discriminant;

use rustc_hash::FxHasher;

use super::{Op, PlanNode, Planner};

/// Returns a hash of the operators, the indexes and the shapes of their ranges, in subqueries too.
pub fn outline(roots: &[&PlanNode]) -> u64 {
    let mut hasher = FxHasher::default();
    for node in roots.iter().flat_map(|root| root.operators_and_subqueries()) {
        discriminant(&node.op).hash(&mut hasher);
        if let Op::Scan(scan) = &node.op {
            let range = &scan.range;
            (scan.tree, range.equal.len(), range.low.is_some(), range.high.is_some())
                .hash(&mut hasher);
        }
    }
    hasher.finish()
}

impl Planner<'_> {
    pub fn outline_of_subqueries(&self) -> u64 {
        self.subplans.values().fold(0, |sum, subplan| sum.wrapping_add(outline(&[&subplan.node])))
    }
}
