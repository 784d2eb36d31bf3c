//! Finding calls of a user's volatile function, which may write.
//!
//! How often such a call is made shows in the tables afterwards. So the conditions that guard it must be
//! tested first, and it must be neither dropped nor repeated. Other queries keep their plans.

use ledgerline_value::Volatility;
use rustc_hash::FxHashSet;

use crate::expr::{Expr, Kind};
use crate::logical::Logical;
use ledgerline_value::stack::with_stack;

/// The subqueries and CTEs that have been searched, since each may be mentioned many times.
#[derive(Default)]
struct Search {
    subqueries: FxHashSet<usize>,
    ctes: FxHashSet<usize>,
}

impl Search {
    fn expr(&mut self, expr: &Expr) -> bool {
        let is_found = match &expr.kind {
            _ if !expr.waits => return false,
            Kind::Routine(function) => function.volatility == Volatility::Volatile,
            Kind::Subquery(sub) => self.subqueries.insert(sub.id) && self.query(&sub.body.query),
            _ => false,
        };
        is_found || with_stack(|| expr.args.iter().any(|arg| self.expr(arg)))
    }

    fn query(&mut self, query: &Logical) -> bool {
        let (mut is_found, mut pending) = (false, vec![query]);
        while !is_found && let Some(node) = pending.pop() {
            pending.extend(node.inputs());
            if let Logical::Cte { cte, .. } = node
                && self.ctes.insert(cte.id)
            {
                pending.extend(cte.body.iter().map(|body| &body.query));
            }
            node.for_each_expr(|expr| is_found = is_found || with_stack(|| self.expr(expr)));
        }
        is_found
    }
}

impl Expr {
    /// Whether it has such a call, if only in a subquery or in a CTE that one reads.
    pub fn may_write(&self) -> bool {
        Search::default().expr(self)
    }

    /// Whether it has such a call that PostgreSQL's planner sees, as it does none in an outer CTE.
    pub fn visibly_writes(&self) -> bool {
        let is_volatile = |it: &Expr| matches!(&it.kind, Kind::Subquery(query) if query.volatile);
        self.waits && (self.is_volatile() || self.find(&is_volatile).is_some()) && self.may_write()
    }
}

impl Logical {
    /// As [`Expr::may_write`]. A write in `WITH` does not count, since it runs whether it is read or not.
    pub fn may_write(&self) -> bool {
        Search::default().query(self)
    }
}
