//! Which operators can run on other threads, over pieces of the table that drives them.
//!
//! A *pipeline* is a scan with filters, projections and joins above it, each of which has the one below
//! as its left side. Its rows over a range of keys are its rows over each piece of that range, in turn.

use ledgerline_catalog::Direction;
use ledgerline_value::Volatility;
use ledgerline_value::stack::with_stack;

use super::{Bounds, KeyTerm, Op, PlanNode, Scan};
use crate::expr::{Expr, Kind};
use crate::logical::JoinKind;

impl PlanNode {
    /// Whether it is the top of a pipeline that needs nothing but a snapshot. Ask only once the plan is
    /// complete, because the answer is kept.
    #[inline]
    pub fn is_divisible(&self) -> bool {
        *self.divisible.get_or_init(|| {
            let has_the_shape = with_stack(|| match &self.op {
                Op::Scan(scan) => {
                    scan.direction == Direction::Forward
                        && !scan.range.exact
                        && !scan.range.is_gin()
                        && !scan.range.skips()
                        && !scan.may_have_leftovers
                }
                Op::Filter(input, _) | Op::Project(input, _) => input.is_divisible(),
                Op::Join(join) => {
                    join.kind != JoinKind::Full
                        && join.left.is_divisible()
                        && self.inputs()[1..].iter().all(|right| right.needs_only_a_snapshot())
                }
                _ => false,
            });
            has_the_shape
                && self.own_exprs().is_some_and(|it| it.into_iter().all(needs_only_a_snapshot))
        })
    }

    /// The next operator down a pipeline.
    pub fn driver(&self) -> Option<&PlanNode> {
        match &self.op {
            Op::Filter(input, _) | Op::Project(input, _) => Some(input),
            Op::Join(join) => Some(&join.left),
            _ => None,
        }
    }

    /// Whether no row can make it fail, so that it does not matter which rows it is spared.
    pub fn cannot_fail(&self) -> bool {
        let may_fail = |expr: &Expr| {
            use Kind::*;
            let is_leaf = matches!(expr.kind, Const(_) | Param(_) | Slot(_) | Outer(_));
            !is_leaf && !matches!(expr.kind, And | Or | Not | Is(_) | Compare(_) | Among(_))
        };
        let is_safe = |expr: &Expr| expr.find(&may_fail).is_none();
        with_stack(|| match &self.op {
            Op::Scan(scan) => scan.filter.as_deref().is_none_or(is_safe),
            Op::Filter(input, condition) => is_safe(condition) && input.cannot_fail(),
            Op::Project(input, exprs) => exprs.iter().all(is_safe) && input.cannot_fail(),
            _ => false,
        })
    }

    /// Whether a pipeline's rows could change with a setting such as the time zone, once its scan has begun.
    pub fn follows_settings(&self) -> bool {
        let is_stable = |expr: &Expr| {
            !matches!(expr.kind, Kind::Subplan(_)) && expr.own_volatility() != Volatility::Immutable
        };
        let pipeline = std::iter::successors(Some(self), |node| node.inputs().first().copied());
        let begun = pipeline.last().map(PlanNode::address);
        self.operators_and_subqueries().any(|node| {
            let exprs = match &node.op {
                Op::Scan(scan) if Some(node.address()) == begun => {
                    Vec::from_iter(scan.filter.as_deref())
                }
                _ => node.own_exprs().unwrap_or_default(),
            };
            exprs.into_iter().any(|expr| expr.find(&is_stable).is_some())
        })
    }

    fn needs_only_a_snapshot(&self) -> bool {
        *self.self_contained.get_or_init(|| {
            self.own_exprs().is_some_and(|exprs| exprs.into_iter().all(needs_only_a_snapshot))
                && with_stack(|| self.inputs().into_iter().all(PlanNode::needs_only_a_snapshot))
        })
    }

    /// All that the operator itself evaluates, or `None` if it is of a kind that stays in its session.
    pub(super) fn own_exprs(&self) -> Option<Vec<&Expr>> {
        fn of_bounds(bounds: &Bounds) -> Vec<&Expr> {
            bounds.count.iter().chain(&bounds.offset).collect()
        }
        Some(match &self.op {
            Op::Scan(scan) => exprs_of_scan(scan),
            Op::Values(rows) => rows.iter().flatten().collect(),
            Op::Filter(_, condition) => vec![condition],
            Op::Project(_, exprs) => exprs.iter().collect(),
            Op::Join(join) => join.bulk.iter().flat_map(|bulk| &bulk.residual).collect(),
            Op::Sort { bound, .. } => bound.as_deref().map(of_bounds).unwrap_or_default(),
            Op::Limit { bounds, .. } => of_bounds(bounds),
            Op::Aggregate(it) if it.calls.iter().any(|call| call.function.user().is_some()) => {
                return None;
            }
            Op::Aggregate(_) | Op::FirstOfRun(..) | Op::Append(_) | Op::Merge { .. } => Vec::new(),
            Op::System(_)
            | Op::HashedScan(_)
            | Op::Cte(_)
            | Op::WorkTable(_)
            | Op::Expand { .. }
            | Op::Call(_)
            | Op::Window(_)
            | Op::Recursive { .. }
            | Op::Lock { .. } => return None,
        })
    }
}

/// The scans of a table's partitions share these.
fn exprs_of_scan(scan: &Scan) -> Vec<&Expr> {
    let equal = scan.range.equal.iter().filter_map(KeyTerm::expr);
    let bounds = scan.range.low.iter().chain(&scan.range.high).flat_map(|bound| &bound.values);
    let invariants = scan.invariants.iter().map(|(_, expr)| expr);
    let pruning = scan.partitions.iter().flat_map(|it| &it.pruning.operands);
    let gin = scan.range.gin.iter().map(|condition| &condition.operand);
    equal
        .chain(bounds)
        .chain(gin)
        .chain(invariants)
        .chain(pruning)
        .chain(scan.filter.as_deref())
        .collect()
}

/// A user's function is ruled out whatever it declares, since it may raise a notice or read a setting.
/// So is `random()`, whose values follow a seed.
fn needs_only_a_snapshot(expr: &Expr) -> bool {
    let needs_session = |expr: &Expr| match &expr.kind {
        Kind::Routine(_) | Kind::System(_) => true,
        Kind::Domain(rules) => rules.waits(),
        Kind::Subplan(subplan) => !subplan.node.needs_only_a_snapshot(),
        _ => false,
    };
    !expr.is_volatile() && expr.find(&needs_session).is_none()
}
