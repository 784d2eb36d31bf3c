//! A literal divided by a literal zero, which PostgreSQL reports even if no row reaches it.
//!
//! Its planner computes constants, except in the branches that a constant condition rules out and in
//! the parts of subqueries that nothing reads. To fail where it does not would be worse than the
//! reverse, so this looks only at the outermost query, and only behind conditions that surely vary.

use ledgerline_value::SqlError;
use ledgerline_value::stack::with_stack;
use pg_query::NodeEnum;
use pg_query::protobuf::{AExpr, Node};

use super::{Binder, strings};
use crate::expr::{Expr, Kind, Scope, lower_over_table};

pub(super) fn divides_literals(operation: &AExpr) -> bool {
    let is_literal = |side: &Option<Box<Node>>| {
        matches!(side.as_ref().and_then(|it| it.node.as_ref()), Some(NodeEnum::AConst(_)))
    };
    is_literal(&operation.lexpr)
        && is_literal(&operation.rexpr)
        && matches!(strings(&operation.name).last(), Some(&("/" | "%")))
}

impl Binder<'_> {
    pub(super) fn note_division(&mut self, division: &Expr) {
        if !division.waits
            && let Err(error) =
                lower_over_table(self.env, division).eval(&Scope::empty(self.env.eval))
        {
            self.failing.push((division.clone(), error));
        }
    }

    /// Call with each expression that is not part of another.
    pub(super) fn note_failure(&mut self, expr: &Expr) {
        if self.levels.len() == 1 && !self.in_stored_sql && self.found.failure.is_none() {
            self.found.failure = self.first_failure(expr).cloned();
        }
        self.failing.clear();
    }

    fn first_failure(&self, expr: &Expr) -> Option<&SqlError> {
        if let Some((_, error)) = self.failing.iter().find(|(division, _)| division == expr) {
            return Some(error);
        }
        for (at, arg) in expr.args.iter().enumerate() {
            if let Some(error) = with_stack(|| self.first_failure(arg)) {
                return Some(error);
            }
            let guards_the_rest = match expr.kind {
                Kind::And | Kind::Or | Kind::Coalesce | Kind::CompareRows(..) => true,
                Kind::Case => at % 2 == 0,
                _ => false,
            };
            if guards_the_rest && !self.surely_varies(arg) {
                break;
            }
        }
        None
    }

    fn surely_varies(&self, expr: &Expr) -> bool {
        let varies = |arg: &Expr| with_stack(|| self.surely_varies(arg));
        match &expr.kind {
            Kind::Column(id) => self.found.tables.iter().any(|table| table.columns.contains(id)),
            Kind::And | Kind::Or | Kind::Not | Kind::Is(_) | Kind::Cast(_) => {
                expr.args.iter().all(varies)
            }
            Kind::Compare(_) | Kind::Int(..) => match &expr.args[..] {
                [a, b] if self.is_given(a) => varies(b),
                [a, b] => varies(a) && (self.is_given(b) || varies(b)),
                _ => false,
            },
            _ => false,
        }
    }

    /// Whether it is a literal, and not a null, which would make a comparison with it constant.
    fn is_given(&self, expr: &Expr) -> bool {
        match &expr.kind {
            Kind::Const(value) => !value.is_null(),
            Kind::Param(param) => self.is_parameterized(*param),
            Kind::Cast(_) => with_stack(|| expr.args.iter().all(|arg| self.is_given(arg))),
            _ => false,
        }
    }
}
