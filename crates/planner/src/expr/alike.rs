//! Whether two subqueries are written alike, as one that is repeated in `GROUP BY` must be.
//!
//! The binder gives out ids in order. So two such subqueries differ only in that all the ids which
//! were given out within one are a fixed distance from the other's.

use std::ops::RangeInclusive;

use rustc_hash::FxHashSet;

use super::{ColId, Expr, Kind};
use crate::logical::{Branch, Cte, Logical, SortKey, Subquery, SubqueryTest};
use ledgerline_value::stack::with_stack;

pub(super) fn subqueries(a: &Subquery, b: &Subquery) -> bool {
    // One that reads no outer column does not count as volatile, yet each copy has its own value.
    !(a.volatile && a.params.is_empty()) && as_written(a, b)
}

pub(super) fn as_written(a: &Subquery, b: &Subquery) -> bool {
    if a.id - a.first_id != b.id - b.first_id {
        return false;
    }
    Pairing { own: a.first_id..=a.id, first_of_other: b.first_id, seen: FxHashSet::default() }
        .subquery(a, b)
}

struct Pairing {
    /// The ids of the first subquery. Any other is an enclosing query's, and stands for itself.
    own: RangeInclusive<usize>,
    first_of_other: usize,
    /// The subqueries and CTEs that have been compared. Each may be shared by many expressions.
    seen: FxHashSet<usize>,
}

fn all<T>(a: &[T], b: &[T], mut alike: impl FnMut(&T, &T) -> bool) -> bool {
    a.len() == b.len() && a.iter().zip(b).all(|(a, b)| alike(a, b))
}

impl Pairing {
    fn id(&self, a: usize, b: usize) -> bool {
        b == if self.own.contains(&a) { a - self.own.start() + self.first_of_other } else { a }
    }

    fn columns(&self, a: &[ColId], b: &[ColId]) -> bool {
        all(a, b, |a, b| self.id(a.0, b.0))
    }

    fn keys(&self, a: &[SortKey], b: &[SortKey]) -> bool {
        all(a, b, |(a, x), (b, y)| self.id(a.0, b.0) && x == y)
    }

    fn exprs(&mut self, a: &[Expr], b: &[Expr]) -> bool {
        all(a, b, |a, b| self.expr(a, b))
    }

    fn computed(&mut self, a: &[(ColId, Expr)], b: &[(ColId, Expr)]) -> bool {
        all(a, b, |(a, x), (b, y)| self.id(a.0, b.0) && self.expr(x, y))
    }

    fn expr(&mut self, a: &Expr, b: &Expr) -> bool {
        let same_head = match (&a.kind, &b.kind) {
            (Kind::Column(a), Kind::Column(b)) => self.id(a.0, b.0),
            (Kind::Subquery(a), Kind::Subquery(b)) => self.subquery(a, b),
            _ => a.has_same_head(b),
        };
        same_head && a.ty == b.ty && with_stack(|| self.exprs(&a.args, &b.args))
    }

    fn subquery(&mut self, a: &Subquery, b: &Subquery) -> bool {
        use SubqueryTest::*;
        let same_test = match (&a.test, &b.test) {
            (Exists, Exists) | (Scalar, Scalar) | (Array, Array) => true,
            (Row(a), Row(b)) => a == b,
            (Quantified { operator: a, all: x }, Quantified { operator: b, all: y }) => {
                std::ptr::eq(*a, *b) && x == y
            }
            _ => false,
        };
        same_test
            && self.id(a.id, b.id)
            && self.columns(&a.params, &b.params)
            && (!self.seen.insert(a.id) || self.branch(&a.body, &b.body))
    }

    fn cte(&mut self, a: &Cte, b: &Cte) -> bool {
        self.id(a.id, b.id)
            && (a.id == b.id
                || !self.seen.insert(a.id)
                || a.materialized == b.materialized
                    && all(a.body.as_slice(), b.body.as_slice(), |a, b| self.branch(a, b)))
    }

    fn branch(&mut self, a: &Branch, b: &Branch) -> bool {
        self.columns(&a.columns, &b.columns) && self.query(&a.query, &b.query)
    }

    fn query(&mut self, a: &Logical, b: &Logical) -> bool {
        with_stack(|| self.operator(a, b) && all(&a.inputs(), &b.inputs(), |a, b| self.query(a, b)))
    }

    /// Leaves out the operators' inputs.
    fn operator(&mut self, a: &Logical, b: &Logical) -> bool {
        use Logical::*;
        let outputs = |this: &Self, a: &[Branch], b: &[Branch]| {
            all(a, b, |a, b| this.columns(&a.columns, &b.columns))
        };
        match (a, b) {
            (Scan(a), Scan(b)) => {
                a.relation.oid == b.relation.oid && self.columns(&a.columns, &b.columns)
            }
            (System { relation: a, columns: x }, System { relation: b, columns: y }) => {
                a.oid == b.oid && self.columns(x, y)
            }
            (Values { rows: a, columns: x }, Values { rows: b, columns: y }) => {
                self.columns(x, y) && all(a, b, |a, b| self.exprs(a, b))
            }
            (Cte { cte: a, columns: x }, Cte { cte: b, columns: y }) => {
                self.columns(x, y) && self.cte(a, b)
            }
            (WorkTable { id: a, columns: x }, WorkTable { id: b, columns: y }) => {
                self.id(*a, *b) && self.columns(x, y)
            }
            (Filter { terms: a, .. }, Filter { terms: b, .. }) => self.exprs(a, b),
            (Compute { exprs: a, .. }, Compute { exprs: b, .. }) => self.computed(a, b),
            (Expand { calls: a, ordinality: x, .. }, Expand { calls: b, ordinality: y, .. }) => {
                self.columns(x.as_slice(), y.as_slice())
                    && all(a, b, |a, b| {
                        (&a.fields, a.on_demand) == (&b.fields, b.on_demand)
                            && self.columns(&a.columns, &b.columns)
                            && self.expr(&a.call, &b.call)
                    })
            }
            (Join { kind: a, on: x, .. }, Join { kind: b, on: y, .. }) => {
                a == b && self.exprs(x, y)
            }
            (
                Aggregate { keys: a, calls: x, always: p, .. },
                Aggregate { keys: b, calls: y, always: q, .. },
            ) => p == q && self.columns(a, b) && self.computed(x, y),
            (
                Window { partition: a, order: x, calls: p, .. },
                Window { partition: b, order: y, calls: q, .. },
            ) => self.columns(a, b) && self.keys(x, y) && self.computed(p, q),
            (Sort { keys: a, .. }, Sort { keys: b, .. }) => self.keys(a, b),
            (FirstOfRun { keys: a, .. }, FirstOfRun { keys: b, .. }) => self.columns(a, b),
            (
                Limit { count: a, offset: x, ties: p, .. },
                Limit { count: b, offset: y, ties: q, .. },
            ) => {
                self.exprs(a.as_slice(), b.as_slice())
                    && self.exprs(x.as_slice(), y.as_slice())
                    && self.columns(p, q)
            }
            (Barrier { .. }, Barrier { .. }) => true,
            (Append { branches: a, columns: x }, Append { branches: b, columns: y }) => {
                self.columns(x, y) && outputs(self, a, b)
            }
            (
                Recursive { id: a, branches: x, distinct: p, columns: u },
                Recursive { id: b, branches: y, distinct: q, columns: v },
            ) => self.id(*a, *b) && p == q && self.columns(u, v) && outputs(self, &**x, &**y),
            (Lock { targets: a, .. }, Lock { targets: b, .. }) => all(a, b, |a, b| {
                (a.mode, a.when_busy) == (b.mode, b.when_busy)
                    && self.id(a.table.key.0, b.table.key.0)
            }),
            _ => false,
        }
    }
}
