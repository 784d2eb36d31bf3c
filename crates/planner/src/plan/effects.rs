//! Which operators could be caught running ahead of their consumer.
//!
//! Reading a snapshot early changes nothing, so most operators work a batch at a time. Locking a row,
//! writing one or calling a function is different: the lock stays, the sequence has moved, and the
//! function has seen the tables before the consumer wrote to them. Such operators, and all those above
//! them, give one row at a time, as all of PostgreSQL's do.

use ledgerline_value::Volatility;
use ledgerline_value::stack::with_stack;

use super::{Op, PlanNode};
use crate::expr::{Expr, Kind};

impl PlanNode {
    /// Whether making a row may have an effect, or see one, here or in any operator beneath. Ask only
    /// once the plan is complete, because the answer is kept.
    #[inline]
    pub fn has_effects(&self) -> bool {
        *self.effects.get_or_init(|| {
            self.has_own_effects()
                || with_stack(|| self.inputs().into_iter().any(PlanNode::has_effects))
        })
    }

    fn has_own_effects(&self) -> bool {
        match &self.op {
            Op::Lock { .. } | Op::Call(_) => true,
            Op::Cte(query) => query.node.is_none(),
            Op::Values(rows) => rows.iter().flatten().any(has_effects),
            Op::Filter(_, condition) => has_effects(condition),
            Op::Project(_, exprs) => exprs.iter().any(has_effects),
            Op::Expand { calls, .. } => calls.iter().any(|call| has_effects(&call.call)),
            Op::Join(join) => join.bulk.iter().flat_map(|bulk| &bulk.residual).any(has_effects),
            Op::Aggregate(it) => it.calls.iter().any(|call| call.function.user().is_some()),
            Op::Window(it) => it.calls.iter().any(|(call, _)| call.user_aggregate().is_some()),
            // These evaluate nothing that waits, or do so once, before their first row.
            Op::Scan(_)
            | Op::HashedScan(_)
            | Op::System(_)
            | Op::WorkTable(_)
            | Op::Sort { .. }
            | Op::FirstOfRun(..)
            | Op::Limit { .. }
            | Op::Append(_)
            | Op::Merge { .. }
            | Op::Recursive { .. } => false,
        }
    }
}

/// Tells whether evaluating an expression may have effects. A user's function counts whatever its
/// declared volatility, since a stable one may still raise a notice, read a setting or call a
/// volatile one. `random()` and the clock do not count: no order of calls gives them an answer that
/// another could not.
fn has_effects(expr: &Expr) -> bool {
    expr.waits
        && match &expr.kind {
            Kind::Routine(_) => true,
            Kind::Domain(rules) if rules.waits() => true,
            Kind::System(function) if function.volatility != Volatility::Immutable => true,
            Kind::Subplan(subplan) if subplan.node.has_effects() => true,
            _ => with_stack(|| expr.args.iter().any(has_effects)),
        }
}
