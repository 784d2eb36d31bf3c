//! Telling whether two plans of one statement made the same choices.

use std::hash::{Hash, Hasher};
use std::mem::discriminant;

use rustc_hash::{FxHashSet, FxHasher};

use super::{Op, PlanNode};
use crate::expr::{Expr, Kind};

/// Returns a hash of the operators, the indexes and the shapes of their ranges, in subqueries too.
pub fn outline(roots: &[&PlanNode]) -> u64 {
    let (mut hasher, mut pending) = (FxHasher::default(), roots.to_vec());
    // A subquery or a CTE may be mentioned many times over.
    let mut seen = FxHashSet::default();
    while let Some(node) = pending.pop() {
        if !seen.insert(node.address()) {
            continue;
        }
        discriminant(&node.op).hash(&mut hasher);
        pending.extend(node.inputs());
        let mut exprs: Vec<&Expr> = Vec::new();
        match &node.op {
            Op::Scan(scan) => {
                let range = &scan.range;
                (scan.tree, range.equal.len(), range.low.is_some(), range.high.is_some())
                    .hash(&mut hasher);
            }
            Op::Filter(_, condition) => exprs.push(condition),
            Op::Project(_, outputs) => exprs.extend(outputs),
            Op::Values(rows) => exprs.extend(rows.iter().flatten()),
            _ => {}
        }
        while let Some(expr) = exprs.pop() {
            if let Kind::Subplan(subplan) = &expr.kind {
                pending.push(&subplan.node);
            }
            exprs.extend(expr.args.iter().filter(|arg| arg.waits));
        }
    }
    hasher.finish()
}
