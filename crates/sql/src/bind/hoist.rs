//! Binding a statement's literals as parameters, so that its plan serves other values too.
//!
//! A literal is hoisted only where nothing but its type bears on the meaning. That leaves out the
//! clauses whose expressions are matched against each other, such as `GROUP BY` and `ORDER BY`, and
//! the places where the planner makes good use of a constant.

use ledgerline_value::{Result, SqlError, Type, Value};
use pg_query::NodeEnum;
use pg_query::protobuf::{AExpr, AExprKind};

use super::shared_keys::varies;
use super::{Binder, Found, Place, strings};
use crate::expr::{Expr, Kind, identical};
use crate::plan::LEAST_SEARCHED_ITEMS;

/// A literal that the caller would like to supply at each run.
pub struct Candidate {
    /// In the statement's text.
    pub location: i32,
    pub value: Value,
    /// `Unknown` for a string.
    pub ty: Type,
}

#[derive(Default)]
pub struct Hoisting<'a> {
    /// In order of location.
    pub candidates: &'a [Candidate],
    /// The statement's own parameters come before this one.
    pub first_param: usize,
}

/// Whether an operator is planned better with constants: a pattern's prefix narrows a scan, and a
/// long list is searched by halves.
pub(super) fn wants_constants(operation: &AExpr) -> bool {
    match (operation.kind(), operation.rexpr.as_ref().and_then(|right| right.node.as_ref())) {
        (AExprKind::AexprIn, Some(NodeEnum::List(list))) => {
            list.items.len() >= LEAST_SEARCHED_ITEMS
        }
        (AExprKind::AexprOpAny | AExprKind::AexprOpAll, _) => true,
        _ => strings(&operation.name).last() == Some(&"~~"),
    }
}

impl<'a> Binder<'a> {
    pub fn hoisting(mut self, hoisting: Hoisting<'a>) -> Binder<'a> {
        self.found.params.resize(hoisting.first_param, None);
        self.hoisting = hoisting;
        self
    }

    /// A new parameter for the literal, or else the literal.
    pub(super) fn hoist(&mut self, location: i32, constant: Expr) -> Expr {
        // A subquery may be matched against the keys of an enclosing query's grouping sets.
        let allowed = !self.in_stored_sql
            && self.levels.last().is_some_and(|it| it.place.hoists)
            && !self.levels.iter().any(|it| it.keeps_casts);
        let candidates = self.hoisting.candidates;
        let found =
            candidates.binary_search_by_key(&location, |it| it.location).ok().filter(|&at| {
                // The parser must have read it as the caller did.
                let Candidate { value, ty, .. } = &candidates[at];
                constant.ty == *ty && constant.as_constant().is_some_and(|it| identical(it, value))
            });
        let Some(candidate) = found.filter(|_| allowed) else { return constant };
        self.found.hoisted.push(candidate);
        self.found.params.push(Some(constant.ty.clone()).filter(|ty| *ty != Type::Unknown));
        Expr::new(Kind::Param(self.found.params.len() - 1), Vec::new(), constant.ty)
    }

    /// Gives up a plan with hoisted literals, which would keep this volatile key from matching an output.
    pub(super) fn require_unhoisted(&self, key: &Expr) -> Result<()> {
        let has_literals = |it: &Expr| matches!(it.kind, Kind::Const(_) | Kind::Subquery(_));
        if !self.found.hoisted.is_empty() && varies(key) && key.find(&has_literals).is_some() {
            return Err(SqlError::internal("a volatile key is matched by its literals"));
        }
        Ok(())
    }

    pub(super) fn is_hoisted(&self, param: usize) -> bool {
        !self.found.hoisted.is_empty() && param >= self.hoisting.first_param
    }

    pub(super) fn without_hoisting<T>(&mut self, bind: impl FnOnce(&mut Self) -> T) -> T {
        match self.levels.last() {
            Some(level) => self.in_place(Place { hoists: false, ..level.place }, bind),
            None => bind(self),
        }
    }

    /// As [`Binder::without_hoisting`], but in subqueries too.
    pub(super) fn without_any_hoisting<T>(&mut self, bind: impl FnOnce(&mut Self) -> T) -> T {
        let candidates = std::mem::take(&mut self.hoisting.candidates);
        let bound = bind(self);
        self.hoisting.candidates = candidates;
        bound
    }
}

impl Found {
    /// The constants in the expressions and predicates of its tables' indexes. A statement with one
    /// of these for a literal may be able to use an index that it could not with a parameter.
    pub fn index_constants(&self) -> Vec<Value> {
        fn collect(expr: &Expr, constants: &mut Vec<Value>) {
            constants.extend(expr.as_constant().cloned());
            expr.args.iter().for_each(|arg| collect(arg, constants));
        }
        let mut constants = Vec::new();
        for index in self.tables.iter().flat_map(|table| &table.indexes) {
            let exprs = index.keys.iter().map(|(key, _)| key).chain(&index.predicate);
            exprs.for_each(|expr| collect(expr, &mut constants));
        }
        constants
    }
}
