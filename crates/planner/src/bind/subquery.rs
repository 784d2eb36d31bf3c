//! Binding subqueries in expressions.

use std::sync::Arc;

use ledgerline_value::{Field, FullType, Result, Type, bail};
use pg_query::NodeEnum;
use pg_query::protobuf::{SubLink, SubLinkType};

use super::{Binder, Query, malformed, required, strings};
use crate::expr::{Expr, Kind};
use crate::logical::{JoinKind, Logical, Subquery, SubqueryTest};

/// How many ids had been given out before a subquery, how many volatile calls bound, and its form.
struct Start {
    first_id: usize,
    calls: usize,
    has_having: bool,
}

impl Binder<'_> {
    pub(super) fn sublink(&mut self, link: &SubLink) -> Result<Expr> {
        let start = self.start(link);
        // A view within it has a text of its own, whose locations must not replace this one's.
        let names = std::mem::take(&mut self.subquery_names);
        let mut query = self.subquery(link)?;
        self.subquery_names = names;
        for (_, output) in &mut query.outputs {
            output.collation = self.column_collation([&*output]);
        }
        let collation = query.outputs.first().and_then(|(_, output)| output.collation);
        let mut left = Vec::new();
        let mut typmod = ledgerline_value::NO_TYPMOD;
        // The kind of subquery decides the test, the result's type and how many columns are
        // allowed.
        let (test, ty) = match (link.sub_link_type(), &query.outputs[..]) {
            (SubLinkType::ExistsSublink, _) => {
                query.outputs.clear();
                (SubqueryTest::Exists, Type::Bool)
            }
            (SubLinkType::ExprSublink, [(name, only)]) => {
                self.subquery_names.insert(link.location, name.clone());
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
                if converted.len() > 1
                    && !matches!(name, "=" | "<>")
                    && self.fields_in_locale(&converted, &right)? != Default::default()
                {
                    let what =
                        format!("comparing rows that hold text with {name} ANY or {name} ALL");
                    return Err(
                        ledgerline_value::SqlError::unsupported(what).with_hint("Use EXISTS.")
                    );
                }
                left = converted;
                query.outputs = names.into_iter().zip(right).collect();
                (
                    SubqueryTest::Quantified { operator, all: kind == SubLinkType::AllSublink },
                    Type::Bool,
                )
            }
            _ => return Err(malformed()),
        };
        Ok(self
            .as_expr(query, test, left, ty, start)?
            .with_typmod(typmod)
            .with_collation(collation))
    }

    /// Returns a subquery's one row, as a record.
    pub(super) fn row_subquery(&mut self, link: &SubLink) -> Result<Expr> {
        let start = self.start(link);
        let query = self.subquery(link)?;
        let field = |(name, expr): &(String, Expr)| {
            let collation = self.collation_to_declare(expr);
            Field::of(name, FullType { collation, ..expr.full_type() })
        };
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

/// Applies a `WHERE`. A correlated `EXISTS` or `NOT EXISTS` among its terms becomes a join, which
/// needs no index to be quick.
pub(super) fn filtered(mut query: Logical, terms: &[Expr]) -> Logical {
    /// Each join makes the tree a level deeper. Further terms stay subqueries, in one flat filter.
    const MAX_JOINS: usize = 100;
    let made = query.made();
    let mut plain = Vec::new();
    let mut joins = Vec::new();
    for term in terms {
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
