//! Dropping a left join, or making it after the inner joins that were written behind it.

use ledgerline_value::Result;
use ledgerline_value::stack::with_stack;

use super::equalities::fixed_by;
use super::{Need, PlanNode, Planner};
use crate::expr::{ColumnSet, Expr};
use crate::logical::{JoinKind, Logical};

/// Whether the right side of a left join gives at most one row for each left row, and nothing reads it.
pub(super) fn is_needless(right: &Logical, on: &[Expr], need: &Need) -> bool {
    let mut source = right;
    while let Logical::Compute { input, .. } | Logical::Filter { input, .. } = source {
        source = input;
    }
    let (Logical::Scan(table), made) = (source, right.made()) else { return false };
    let mut unique =
        table.indexes.iter().filter(|it| it.unique && !it.withheld && it.predicate.is_empty());
    let is_read = need.columns.and_read_by(&need.filters).intersects(&made)
        || need.order.iter().any(|(id, _)| made.contains(*id));
    let has_effects = right.may_write()
        || !right.is_repeatable()
        || on.iter().any(|it| it.is_volatile() || it.may_write());
    !is_read
        && !has_effects
        && unique.any(|index| {
            let key: Option<Vec<_>> = index.keys.iter().map(|(key, _)| key.as_column()).collect();
            key.and_then(|key| fixed_by(&key, on)).is_some_and(|read| !read.intersects(&made))
        })
}

/// Takes a left join out of a tree of inner joins, unless those or `read` need its right side. Returns
/// what is left of the tree, and that side with its conditions.
fn lifted<'q>(query: &'q Logical, read: &ColumnSet) -> Option<(Logical, &'q Logical, &'q [Expr])> {
    let Logical::Join { kind, left, right, on, is_subquery } = query else { return None };
    let rejoined = |left: Logical, right: Logical| Logical::Join {
        kind: *kind,
        left: Box::new(left),
        right: Box::new(right),
        on: on.clone(),
        is_subquery: *is_subquery,
    };
    match kind {
        _ if on.iter().any(Expr::is_volatile) => None,
        JoinKind::Left if !right.made().intersects(read) => Some(((**left).clone(), right, on)),
        JoinKind::Inner => with_stack(|| {
            let read = read.and_read_by(on).union(&right.free());
            match lifted(left, &read) {
                Some((rest, side, on)) => Some((rejoined(rest, (**right).clone()), side, on)),
                None => lifted(right, &read)
                    .map(|(rest, side, on)| (rejoined((**left).clone(), rest), side, on)),
            }
        }),
        _ => None,
    }
}

impl Planner<'_> {
    /// Plans a join as it was written, or with a left join last if that is cheaper.
    pub(super) fn plan_any_join(&mut self, query: &Logical, need: Need) -> Result<PlanNode> {
        let Logical::Join { kind, left, right, on, .. } = query else {
            unreachable!("it is a join")
        };
        if *kind == JoinKind::Semi {
            return self.plan_semi_join(left, right, on, need);
        }
        let may_lift = *kind == JoinKind::Inner && self.may_try_both() && query.is_repeatable();
        let Some((inner, side, own)) =
            may_lift.then(|| lifted(query, &ColumnSet::default())).flatten()
        else {
            return self.plan_join(*kind, left, right, on, need);
        };
        let last = self.plan_join(JoinKind::Left, &inner, side, own, need.clone())?;
        let written = self.plan_join(*kind, left, right, on, need.clone())?;
        Ok(if last.cost_for(&need) < written.cost_for(&need) { last } else { written })
    }
}
