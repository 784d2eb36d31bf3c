//! Visiting the operators of a plan.
//!
//! A plan is no tree: all mentions of a CTE or a subquery share its operators, so the paths to one may double
//! at each level. A pass over a plan must use this walk, or keep its answer in each node.

use ledgerline_value::interrupt::checkpoint;
use rustc_hash::FxHashSet;

use super::{Op, PlanNode};
use crate::expr::Kind;

impl PlanNode {
    /// This operator and those beneath it, each once and before its inputs, from left to right.
    pub fn operators(&self) -> impl Iterator<Item = &PlanNode> {
        Walk { pending: vec![self], shared: FxHashSet::default(), enters_subqueries: false }
    }

    /// The same with the subqueries of those operators that a worker could run.
    pub(super) fn operators_and_subqueries(&self) -> impl Iterator<Item = &PlanNode> {
        Walk { pending: vec![self], shared: FxHashSet::default(), enters_subqueries: true }
    }

    /// Finds the operator that has this [`PlanNode::address`], here or beneath, or in a subquery.
    pub fn find(&self, address: usize) -> Option<&PlanNode> {
        self.operators_and_subqueries().find(|node| node.address() == address)
    }
}

struct Walk<'p> {
    pending: Vec<&'p PlanNode>,
    /// The top operators of the CTEs and subqueries that have been met.
    shared: FxHashSet<usize>,
    enters_subqueries: bool,
}

impl<'p> Iterator for Walk<'p> {
    type Item = &'p PlanNode;

    fn next(&mut self) -> Option<&'p PlanNode> {
        checkpoint();
        let node = self.pending.pop()?;
        if self.enters_subqueries {
            let mut exprs = node.own_exprs().unwrap_or_default();
            while let Some(expr) = exprs.pop() {
                exprs.extend(expr.args.iter().filter(|arg| arg.waits));
                if let Kind::Subplan(subplan) = &expr.kind
                    && self.shared.insert(subplan.node.address())
                {
                    self.pending.push(&subplan.node);
                }
            }
        }
        for input in node.inputs().into_iter().rev() {
            if !matches!(node.op, Op::Cte(_)) || self.shared.insert(input.address()) {
                self.pending.push(input);
            }
        }
        Some(node)
    }
}
