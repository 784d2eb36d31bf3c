//! Binding subqueries in expressions.

use std::sync::Arc;

use ledgerline_value::{Comparison, Field, Result, Type, bail};
use pg_query::NodeEnum;
use pg_query::protobuf::{SubLink, SubLinkType};

use super::{Binder, Query, malformed, required, strings};
use crate::expr::{ColumnSet, Expr, Kind};
use crate::logical::{JoinKind, Logical, Subquery, SubqueryTest};
use ledgerline_value::stack::with_stack;

/// How many ids had been given out before a subquery, how many volatile calls bound, and its form.
struct Start {
    first_id: usize,
    calls: usize,
    has_having: bool,
}

impl Binder<'_> {
    pub(super) fn sublink(&mut self, link: &SubLink) -> Result<Expr> {
        let start = self.start(link);
        let mut query = self.subquery(link)?;
        let mut left = Vec::new();
        let mut typmod = ledgerline_value::NO_TYPMOD;
        // The kind of subquery decides the test, the result's type and how many columns are
        // allowed.
        let (test, ty) = match (link.sub_link_type(), &query.outputs[..]) {
            (SubLinkType::ExistsSublink, _) => {
                query.outputs.clear();
                (SubqueryTest::Exists, Type::Bool)
            }
            (SubLinkType::ExprSublink, [(_, only)]) => {
                typmod = only.typmod;
                (SubqueryTest::Scalar, only.ty.clone())
            }
            (SubLinkType::ArraySublink, [(_, only)]) => {
                (SubqueryTest::Array, only.ty.clone().array())
            }
            (SubLinkType::ExprSublink | SubLinkType::ArraySublink, _) => {
                bail!(SYNTAX_ERROR, "subquery must return only one column")
            }
            (kind @ (SubLinkType::AnySublink | SubLinkType::AllSublink), outputs) => {
                // Pair the left operand's fields with the subquery's columns, and convert each
                // pair.
                let operand = required(&link.testexpr)?;
                left = match &operand.node {
                    Some(NodeEnum::RowExpr(row)) => self.expanded(&row.args)?,
                    _ => vec![self.expr(operand)?],
                };
                if left.len() != outputs.len() {
                    let amount = if left.len() < outputs.len() { "many" } else { "few" };
                    bail!(SYNTAX_ERROR, "subquery has too {amount} columns");
                }
                let name = strings(&link.oper_name).pop().unwrap_or("=");
                let (names, right): (Vec<_>, Vec<_>) = query.outputs.into_iter().unzip();
                let (operator, converted, right) = self.pair_up(name, left, right)?;
                super::coerce::require_known_fields(
                    converted.iter().chain(&right).map(|it| &it.ty),
                )?;
                left = converted;
                query.outputs = names.into_iter().zip(right).collect();
                (
                    SubqueryTest::Quantified { operator, all: kind == SubLinkType::AllSublink },
                    Type::Bool,
                )
            }
            _ => return Err(malformed()),
        };
        Ok(self.as_expr(query, test, left, ty, start)?.with_typmod(typmod))
    }

    /// Returns a subquery's one row, as a record.
    pub(super) fn row_subquery(&mut self, link: &SubLink) -> Result<Expr> {
        let start = self.start(link);
        let query = self.subquery(link)?;
        let field = |(name, expr): &(String, Expr)| Field::new(name, expr.ty.clone());
        let fields: Arc<[Field]> = query.outputs.iter().map(field).collect();
        self.as_expr(
            query,
            SubqueryTest::Row(fields.clone()),
            Vec::new(),
            Type::record_of(fields),
            start,
        )
    }

    fn subquery(&mut self, link: &SubLink) -> Result<Query> {
        if let Some(place) = self.forbids_subqueries {
            self.found.needs_plan = true;
            bail!(FEATURE_NOT_SUPPORTED, "cannot use subquery in {place}");
        }
        self.nesting.subqueries += 1;
        let query = self.select_node(required(&link.subselect)?, None)?;
        self.nesting.subqueries -= 1;
        self.settled(query)
    }

    fn start(&self, link: &SubLink) -> Start {
        let node = link.subselect.as_ref().and_then(|it| it.node.as_ref());
        let has_having =
            matches!(node, Some(NodeEnum::SelectStmt(it)) if it.having_clause.is_some());
        Start { first_id: self.found.names.len(), calls: self.volatile_calls, has_having }
    }

    fn as_expr(
        &mut self,
        query: Query,
        test: SubqueryTest,
        mut args: Vec<Expr>,
        ty: Type,
        Start { first_id, calls, has_having }: Start,
    ) -> Result<Expr> {
        let (body, _) = self.branch(query)?;
        let params: Vec<_> = body.query.free().iter().collect();
        args.extend(params.iter().map(|&id| {
            let aggregate = self
                .outer_aggregates
                .iter()
                .find(|(column, ..)| *column == id && self.is_local(id));
            aggregate.map_or_else(|| Expr::column(id, Type::Unknown), |(.., call)| call.clone())
        }));
        let id = self.new_id("subquery");
        let volatile = self.volatile_calls > calls;
        let depth = body.query.depth();
        let shares_tables = volatile
            && matches!(test, SubqueryTest::Exists)
            && !has_having
            && params.iter().all(|&id| self.is_local(id));
        Ok(Expr::new(
            Kind::Subquery(Arc::new(Subquery {
                id,
                first_id,
                body,
                test,
                params,
                volatile,
                shares_tables,
                depth,
            })),
            args,
            ty,
        ))
    }
}

/// Whether it joins a lateral item that may write.
fn joins_writing_call(query: &Logical) -> bool {
    let Logical::Join { kind: JoinKind::Inner | JoinKind::Left, left, right, .. } = query else {
        return false;
    };
    (right.may_write() && right.free().intersects(&left.made()))
        || with_stack(|| joins_writing_call(left) || joins_writing_call(right))
}

/// Whether the planner might test it after a lateral call.
fn is_guard(term: &Expr) -> bool {
    term.waits || term.is_volatile()
}

fn has_subquery(term: &Expr) -> bool {
    term.find(&|it| matches!(it.kind, Kind::Subquery(_))).is_some()
}

/// Whether a guard reads the last item of a join, and that item is lateral.
fn guards_last(query: &Logical, terms: &[Expr]) -> bool {
    let Logical::Join { left, right, .. } = query else { return false };
    let made = right.made();
    right.free().intersects(&left.made())
        && terms.iter().any(|term| is_guard(term) && term.columns().intersects(&made))
}

/// Takes the terms that read only what comes before such an item, and applies them there. The planner
/// does so for most, but it would test an `EXISTS` or a volatile term after the call.
fn guard_calls(query: Logical, terms: &mut Vec<Expr>) -> Logical {
    if !(terms.iter().any(is_guard) && joins_writing_call(&query)) {
        return query;
    }
    let (all, results) = (query.made(), lateral_results(&query));
    guard_sides(query, terms, &all, &results, false)
}

/// The columns that its lateral items make.
fn lateral_results(query: &Logical) -> ColumnSet {
    let Logical::Join { left, right, .. } = query else { return ColumnSet::default() };
    let is_lateral = right.free().intersects(&left.made());
    with_stack(|| {
        lateral_results(left).union(&if is_lateral { right.made() } else { lateral_results(right) })
    })
}

/// Whether it reads some of both, and is neither volatile nor has a subquery.
fn links(term: &Expr, a: &ColumnSet, b: &ColumnSet) -> bool {
    let read = term.columns();
    read.intersects(a) && read.intersects(b) && !(term.is_volatile() || has_subquery(term))
}

/// `all` is what the whole of `FROM` makes, and `results` what its lateral items do. `is_inside` says
/// that this is only a part of it.
fn guard_sides(
    query: Logical,
    terms: &mut Vec<Expr>,
    all: &ColumnSet,
    results: &ColumnSet,
    is_inside: bool,
) -> Logical {
    let Logical::Join { kind, left, right, mut on } = query else { return query };
    if kind == JoinKind::Inner {
        // These stay ahead of the `WHERE`, whose casts and divisions they may guard.
        let stays = |term: &Expr| term.is_volatile() || has_subquery(term);
        terms.splice(0..0, on.extract_if(.., |term| !stays(term)));
    }
    let calls_next = right.may_write();
    let mut apply = |side: Logical| {
        let own = side.made();
        let others = all.without(&own);
        // A filter over unrelated items would make the planner pair all their rows, and call for each pair.
        let pairs_rows = has_cross_join(&side, terms) || is_linked_through(&side, terms, &others);
        // One over the call itself could make it come before a later join that drops most rows.
        let hides_call = joins_writing_call(&side) && !(calls_next && guards_last(&side, terms));
        if pairs_rows || hides_call {
            return Box::new(with_stack(|| guard_sides(side, terms, all, results, true)));
        }
        let is_own = |read: ColumnSet| read.intersects(&own) && !read.intersects(&others);
        let tables = others.without(results);
        // An `EXISTS` raises the side's estimate. A table that is found only by the call's result
        // would then be joined first, and the call made for each pair.
        let call_finds_table = terms.iter().any(|term| links(term, results, &tables))
            && !terms.iter().any(|term| links(term, &own, &tables));
        let stays = |term: &Expr| call_finds_table && has_subquery(term) && !term.is_volatile();
        let taken: Vec<_> =
            terms.extract_if(.., |term| is_own(term.columns()) && !stays(term)).collect();
        Box::new(with_stack(|| filtered(side, &taken)))
    };
    let left = apply(*left);
    let is_guarded = joins_writing_call(&right) || (is_inside && !right.free().intersects(all));
    let right = if kind == JoinKind::Inner && is_guarded { apply(*right) } else { right };
    Logical::Join { kind, left, right, on }
}

/// Whether it joins two sides that neither an equality nor a lateral reference ties together.
fn has_cross_join(query: &Logical, terms: &[Expr]) -> bool {
    let Logical::Join { kind: JoinKind::Inner, left, right, on } = query else { return false };
    let (of_left, of_right) = (left.made(), right.made());
    let ties = |term: &Expr| {
        matches!(term.kind, Kind::Compare(Comparison::Eq))
            && term.columns().intersects(&of_left)
            && term.columns().intersects(&of_right)
    };
    !(right.free().intersects(&of_left) || on.iter().chain(terms).any(ties))
        || with_stack(|| has_cross_join(left, terms) || has_cross_join(right, terms))
}

/// Whether it joins two sides that are each joined to `others`, and that no guard reads together.
/// An equality between them may then be as loose as a shared tenant.
fn is_linked_through(query: &Logical, terms: &[Expr], others: &ColumnSet) -> bool {
    let Logical::Join { kind: JoinKind::Inner, left, right, .. } = query else { return false };
    let (of_left, of_right) = (left.made(), right.made());
    let reads = |term: &Expr, a, b| term.columns().intersects(a) && term.columns().intersects(b);
    let is_linked = |side| terms.iter().any(|term| reads(term, side, others));
    let mut guards = terms.iter().filter(|term| is_guard(term));
    !guards.any(|term| reads(term, &of_left, &of_right))
        && (is_linked(&of_left) && is_linked(&of_right)
            || with_stack(|| [left, right].iter().any(|it| is_linked_through(it, terms, others))))
}

/// Applies an inner join's `ON`, whose terms guard a lateral call as those of a `WHERE` do.
pub(super) fn inner_join(left: Logical, right: Logical, mut on: Vec<Expr>) -> Logical {
    if left.is_unit() {
        return right.filter(on);
    }
    let mut join = guard_calls(left.join(JoinKind::Inner, right, Vec::new()), &mut on);
    if let Logical::Join { on: rest, .. } = &mut join {
        *rest = on;
    }
    join
}

/// Applies a `WHERE`. A correlated `EXISTS` or `NOT EXISTS` among its terms becomes a join, which
/// needs no index to be quick.
pub(super) fn filtered(mut query: Logical, terms: &[Expr]) -> Logical {
    /// Each join makes the tree a level deeper. Further terms stay subqueries, in one flat filter.
    const MAX_JOINS: usize = 100;
    let mut terms = terms.to_vec();
    query = guard_calls(query, &mut terms);
    let made = query.made();
    let mut plain = Vec::new();
    let mut joins = Vec::new();
    for term in &terms {
        let (kind, test) = match term.kind {
            Kind::Not => (JoinKind::Anti, &term.args[0]),
            _ => (JoinKind::Semi, term),
        };
        match &test.kind {
            _ if joins.len() == MAX_JOINS => plain.push(term.clone()),
            Kind::Subquery(sub) if matches!(sub.test, SubqueryTest::Exists) && !sub.volatile => {
                match sub.body.query.without_needless_limit() {
                    Logical::Filter { input, terms } if test.columns().intersects(&made) => {
                        joins.push((kind, (**input).clone(), terms.clone()));
                    }
                    _ => plain.push(term.clone()),
                }
            }
            _ => plain.push(term.clone()),
        }
    }
    query = query.filter(plain);
    joins.into_iter().fold(query, |left, (kind, right, on)| left.join(kind, right, on))
}
