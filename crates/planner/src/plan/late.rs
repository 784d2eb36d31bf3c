//! Computing a view's or a subquery's columns only for the rows that need them.
//!
//! PostgreSQL puts such a column's expression in the places that read it. So `amount / qty` fails
//! neither for a row that joins nothing, nor for one that a `CASE` keeps it from. Here the operator
//! that would compute the column stays where it is, and skips it when nothing above asks for it.

use std::sync::Arc;

use ledgerline_value::{Comparison, Type};

use super::recheck::presence;
use super::{MAX_COPIED_NODES, Planner};
use crate::expr::is_leakproof;
use crate::expr::{ColId, ColumnSet, Expr, Kind};
use crate::logical::{JoinKind, Logical, Subquery};
use ledgerline_value::stack::with_stack;

/// Computed columns, each with an expression that gives its value further up.
pub(super) type Definitions = Vec<(ColId, Expr)>;

/// Those of the columns that could fail, and that may as well be computed above `query`.
pub(super) fn definitions(query: &Logical, wanted: &ColumnSet) -> Definitions {
    let mut found = movable(query, wanted);
    found.retain(|(_, value)| !is_leakproof(value));
    found
}

/// The same for a join's two sides.
pub(super) fn of_join(kind: JoinKind, sides: [&Logical; 2], wanted: &ColumnSet) -> Definitions {
    let mut found = movable_from_sides(kind, sides, wanted);
    found.retain(|(_, value)| !is_leakproof(value));
    found
}

/// Puts the definitions of `input`'s columns in those parts of `expr` that may not be evaluated.
pub(super) fn within_branches(expr: &Expr, input: &Logical) -> Expr {
    let Ok(replaced) = expr.rewrite::<std::convert::Infallible>(&mut |node| {
        Ok(match &node.kind {
            Kind::Case | Kind::Guarded | Kind::Coalesce | Kind::And | Kind::Or => {
                Some(within(node, input))
            }
            Kind::Subquery(query) => {
                let (left, outer) = node.args.split_at(node.args.len() - query.params.len());
                let mut found = movable_from_side(input, &ColumnSet::read_by(outer));
                found.retain(|(_, value)| !is_leakproof(value));
                let left = left.iter().map(|it| within_branches(it, input));
                let args = left.chain(outer.iter().map(|it| substituted(it, &found)));
                Some(node.with_kind(node.kind.clone(), args.collect()))
            }
            _ => None,
        })
    });
    replaced
}

/// A subquery that computes some of its outer values itself.
pub(super) struct Inlined {
    /// The outer values that the original had.
    given: Vec<Expr>,
    query: Arc<Subquery>,
    outer: Vec<Expr>,
}

impl Planner<'_> {
    /// A subquery's outer values are computed before it runs. This puts those that could fail in the
    /// places that read them instead. `None` if there are none, or `expr` is no subquery.
    pub(super) fn within_subquery(&mut self, expr: &Expr) -> Option<(Arc<Subquery>, Vec<Expr>)> {
        let Kind::Subquery(query) = &expr.kind else { return None };
        let (left, given) = expr.args.split_at(expr.args.len() - query.params.len());
        if !given.iter().any(is_worth_inlining) {
            return None;
        }
        // An expression is planned many times, and its subquery must be planned only once.
        let key = (query.id, query.test.listed_column());
        let mut known = self.inlined.remove(&key).unwrap_or_default();
        let at = known.iter().position(|it| it.given == given).unwrap_or_else(|| {
            known.push(self.inline(query, given));
            known.len() - 1
        });
        let found = (known[at].query.clone(), [left, &known[at].outer].concat());
        self.inlined.insert(key, known);
        Some(found)
    }

    fn inline(&mut self, query: &Subquery, given: &[Expr]) -> Inlined {
        let mut params: Definitions = query.params.iter().copied().zip(given.to_vec()).collect();
        let mut moved = params.clone();
        moved.retain(|(_, value)| is_worth_inlining(value));
        // New ids, since the body may make columns with the same ones, as by mentioning the same CTE.
        let read = ColumnSet::read_by(moved.iter().map(|(_, value)| value));
        let names: Vec<_> = read.iter().map(|id| (id, ColId(self.fresh_id()))).collect();
        let name_of = |id| names.iter().find(|(old, _)| *old == id).map(|(_, new)| *new);
        for (_, value) in &mut moved {
            let Ok(renamed) = value.rewrite::<std::convert::Infallible>(&mut |node| {
                Ok(node.as_column().and_then(name_of).map(|id| node.stored_in(id)))
            });
            *value = renamed;
        }
        params.extend(names.iter().map(|&(old, new)| (new, Expr::column(old, Type::Unknown))));

        let mut body = query.body.clone();
        body.query.substitute(&|id| Some(moved.iter().find(|(it, _)| *it == id)?.1.clone()));
        let free = body.query.free();
        let (params, outer) = params.into_iter().filter(|(id, _)| free.contains(*id)).unzip();
        let (id, test, depth) = (self.fresh_id(), query.test.clone(), body.query.depth());
        let query = Arc::new(Subquery { id, body, test, params, depth, ..*query });
        Inlined { given: given.to_vec(), query, outer }
    }
}

/// One that reads no column stays, since a subquery with no outer value is run only once.
fn is_worth_inlining(value: &Expr) -> bool {
    !is_leakproof(value) && !value.is_volatile() && !value.columns().is_empty()
}

/// Puts them anywhere in it.
pub(super) fn within(expr: &Expr, input: &Logical) -> Expr {
    substituted(expr, &definitions(input, &expr.columns()))
}

/// Puts the definitions of a side's columns in a condition that is tested on joined rows.
pub(super) fn within_condition(term: &mut Expr, side: &Logical, made: &ColumnSet) {
    let read = term.columns();
    // An equality may be a key of the join, which every row needs.
    if read.intersects(made) && !matches!(term.kind, Kind::Compare(Comparison::Eq)) {
        let mut found = movable_from_side(side, &read);
        // A condition is placed by the columns that it reads, which must so be known as the side's.
        found.retain(|(_, it)| !is_leakproof(it) && it.columns().without(made).is_empty());
        *term = substituted(term, &found);
    }
}

/// The same for a condition on the result of an outer join.
pub(super) fn after_join(term: &Expr, kind: JoinKind, sides: [&Logical; 2]) -> Expr {
    substituted(term, &of_join(kind, sides, &term.columns()))
}

fn substituted(expr: &Expr, definitions: &Definitions) -> Expr {
    expr.substitute(&|column| Some(definitions.iter().find(|(id, _)| *id == column)?.1.clone()))
}

fn movable(query: &Logical, wanted: &ColumnSet) -> Definitions {
    if wanted.is_empty() {
        return Vec::new();
    }
    with_stack(|| match query {
        Logical::Filter { input, .. }
        | Logical::Expand { input, .. }
        | Logical::Window { input, .. }
        | Logical::Sort { input, .. }
        | Logical::FirstOfRun { input, .. }
        | Logical::Limit { input, .. }
        | Logical::Lock { input, .. } => movable(input, wanted),
        Logical::Join { kind, left, right, .. } => movable_from_sides(*kind, [left, right], wanted),
        Logical::Compute { input, exprs } => {
            let is_small = |value: &Expr| value.size() < MAX_COPIED_NODES;
            let own = exprs.iter().filter(|(id, value)| {
                wanted.contains(*id) && is_small(value) && !value.is_volatile()
            });
            // A constant must be computed beneath an outer join, and costs least there.
            let own: Vec<_> = own.filter(|(_, value)| !value.columns().is_empty()).collect();
            let mut found = movable(input, &wanted.and_read_by(own.iter().map(|(_, it)| it)));
            let own = own.into_iter().map(|(id, value)| {
                let whole = Some(substituted(value, &found)).filter(is_small);
                (*id, whole.unwrap_or_else(|| value.clone()))
            });
            let own: Definitions = own.collect();
            found.retain(|(id, _)| wanted.contains(*id));
            found.extend(own);
            found
        }
        Logical::Cte { cte, columns } => {
            let Some(body) = cte.sole_use_in_place() else { return Vec::new() };
            let pairs = columns.iter().zip(&body.columns).filter(|(it, _)| wanted.contains(**it));
            let found = movable(&body.query, &pairs.clone().map(|(_, inner)| *inner).collect());
            let value_of = |inner| Some(found.iter().find(|(id, _)| *id == inner)?.1.clone());
            pairs.filter_map(|(name, inner)| Some((*name, value_of(*inner)?))).collect()
        }
        _ => Vec::new(),
    })
}

/// A join may multiply rows. PostgreSQL calls no function again for that, unless the side is plain.
fn movable_from_side(side: &Logical, wanted: &ColumnSet) -> Definitions {
    let mut found = movable(side, wanted);
    found.retain(|(_, value)| !value.waits || is_plain(side));
    found
}

fn movable_from_sides(
    kind: JoinKind,
    [left, right]: [&Logical; 2],
    wanted: &ColumnSet,
) -> Definitions {
    let of = |side: &Logical| movable_from_side(side, wanted);
    let unless_absent = |side: &Logical| -> Definitions {
        let Some(present) = presence(side) else { return Vec::new() };
        let guarded = |(id, value): (ColId, Expr)| {
            let branches = vec![present.clone(), value.clone(), Expr::null(value.ty.clone())];
            (id, value.with_kind(Kind::Case, branches))
        };
        of(side).into_iter().map(guarded).collect()
    };
    match kind {
        JoinKind::Inner => [of(left), of(right)].concat(),
        JoinKind::Left => [of(left), unless_absent(right)].concat(),
        JoinKind::Full => [unless_absent(left), unless_absent(right)].concat(),
        JoinKind::Semi | JoinKind::Anti => of(left),
    }
}

/// Whether it only filters and computes over a table or a join.
fn is_plain(mut query: &Logical) -> bool {
    loop {
        query = match query {
            Logical::Filter { input, .. } | Logical::Compute { input, .. } => input,
            Logical::Cte { cte, .. } => match cte.sole_use_in_place() {
                Some(body) => &body.query,
                None => return true,
            },
            other => return other.as_table().is_some() || matches!(other, Logical::Join { .. }),
        };
    }
}
