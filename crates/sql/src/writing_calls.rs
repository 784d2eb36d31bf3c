//! Finding calls of a user's volatile function, which may write.
//!
//! How often such a call is made shows in the tables afterwards, so `plan/fence.rs` plans the queries
//! that have one. Other queries keep their plans.

use ledgerline_value::Volatility;
use rustc_hash::FxHashSet;

use crate::expr::{ColId, ColumnSet, Expr, Kind};
use crate::logical::{JoinKind, Logical};
use crate::stack::with_stack;

/// The subqueries and CTEs that have been searched, since each may be mentioned many times.
#[derive(Default)]
struct Search {
    subqueries: FxHashSet<usize>,
    ctes: FxHashSet<usize>,
    /// Whether to pass over those that read no outer column, and so run once for the statement.
    skips_stored: bool,
}

impl Search {
    fn for_each_run() -> Search {
        Search { skips_stored: true, ..Search::default() }
    }

    fn enters(&self, params: &[ColId]) -> bool {
        !(self.skips_stored && params.is_empty())
    }

    fn expr(&mut self, expr: &Expr) -> bool {
        let is_found = match &expr.kind {
            _ if !expr.waits => return false,
            Kind::Routine(function) => function.volatility == Volatility::Volatile,
            Kind::Subquery(sub) if self.enters(&sub.params) => {
                self.subqueries.insert(sub.id) && self.query(&sub.body.query)
            }
            _ => false,
        };
        is_found || with_stack(|| expr.args.iter().any(|arg| self.expr(arg)))
    }

    fn query(&mut self, query: &Logical) -> bool {
        let (mut is_found, mut pending) = (false, vec![query]);
        while !is_found && let Some(node) = pending.pop() {
            pending.extend(node.inputs());
            if let Logical::Cte { cte, .. } = node
                && self.enters(&cte.params)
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

    /// Whether computing it again would make such a call again.
    pub fn has_calls(&self) -> bool {
        Search::for_each_run().expr(self)
    }

    /// Whether it must be computed even as an output that nobody reads.
    pub fn must_run(&self) -> bool {
        let is_volatile = |it: &Expr| matches!(&it.kind, Kind::Subquery(query) if query.volatile);
        self.is_volatile() || self.find(&is_volatile).is_some() && self.may_write()
    }
}

impl Logical {
    /// As [`Expr::may_write`]. A write in `WITH` does not count, since it runs whether it is read or not.
    pub fn may_write(&self) -> bool {
        Search::default().query(self)
    }

    /// As [`Expr::has_calls`].
    pub fn has_calls(&self) -> bool {
        Search::for_each_run().query(self)
    }

    /// For each of those calls, the columns that depend on it. They include those that are known only
    /// once the call has been made for other rows, as a group's sum or a limited query's outputs are.
    pub fn call_results(&self) -> Vec<ColumnSet> {
        use Logical::*;
        let inputs = self.inputs().into_iter();
        let mut results: Vec<_> = inputs.flat_map(|it| with_stack(|| it.call_results())).collect();
        let mut own = matches!(self, Cte { .. }) && self.has_calls();
        self.for_each_expr(|expr| own |= expr.has_calls());
        let all_but = |keys: &[ColId]| self.made().without(&keys.iter().copied().collect());
        let later = match self {
            Compute { .. } if crate::plan::is_limited(self) => all_but(&[]),
            Compute { exprs, .. } => {
                for result in &mut results {
                    let follows = |it: &Expr| it.is_volatile() || it.columns().intersects(result);
                    let ids = exprs.iter().filter(|(_, it)| follows(it)).map(|(id, _)| *id);
                    *result = result.union(&ids.collect());
                }
                let calls = exprs.iter().filter(|(_, it)| it.has_calls());
                results.extend(calls.map(|(id, _)| [*id].into_iter().collect()));
                return results;
            }
            Values { rows, columns } => {
                let calls =
                    (0..columns.len()).filter(|&at| rows.iter().any(|it| it[at].has_calls()));
                return calls.map(|at| [columns[at]].into_iter().collect()).collect();
            }
            Append { branches, columns } => {
                for result in &mut results {
                    let depends =
                        |at: &usize| branches.iter().any(|it| result.contains(it.columns[*at]));
                    *result = (0..columns.len()).filter(depends).map(|at| columns[at]).collect();
                }
                return results;
            }
            Expand { calls, ordinality, .. } => {
                calls.iter().flat_map(|it| &it.columns).chain(ordinality).copied().collect()
            }
            Aggregate { keys, always, .. } if always.is_empty() => all_but(keys),
            Window { partition, .. } => all_but(partition),
            Aggregate { .. } | FirstOfRun { .. } | Limit { .. } | Recursive { .. } | Cte { .. } => {
                all_but(&[])
            }
            _ => ColumnSet::default(),
        };
        results.extend(own.then(ColumnSet::default));
        results.iter().map(|result| result.union(&later)).collect()
    }

    /// Whether it surely gives exactly one row.
    pub fn is_one_row(&self) -> bool {
        use Logical::*;
        with_stack(|| match self {
            Values { rows, .. } => rows.len() == 1,
            Aggregate { keys, always, .. } => keys.is_empty() && always.len() == 1,
            Compute { input, .. } => input.is_one_row(),
            Expand { input, calls, .. } => {
                input.is_one_row() && !calls.iter().any(|it| it.call.returns_set())
            }
            Join { kind: JoinKind::Inner, left, right, on } => {
                on.is_empty() && left.is_one_row() && right.is_one_row()
            }
            _ => false,
        })
    }

    /// Whether a second run would give the same rows, and have no effect.
    pub fn is_repeatable(&self) -> bool {
        !self.has_operator(|node| {
            let mut varies = matches!(node, Logical::Lock { .. });
            node.for_each_expr(|expr| varies |= expr.is_volatile());
            varies
        })
    }

    pub fn reads_work_table(&self) -> bool {
        self.has_operator(|node| matches!(node, Logical::WorkTable { .. }))
    }

    fn has_operator(&self, test: impl Fn(&Logical) -> bool) -> bool {
        let mut pending = vec![self];
        while let Some(node) = pending.pop() {
            if test(node) {
                return true;
            }
            pending.extend(node.inputs());
        }
        false
    }
}
