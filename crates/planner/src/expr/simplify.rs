//! Rewriting conditions into the forms that indexes and joins can use.
//!
//! A condition only has to be true for the same rows, so null and false are alike here. Nothing that
//! could fail is moved ahead of what guards it, and a condition that is volatile or may write stays
//! as it was written.

use ledgerline_value::stack::with_stack;
use ledgerline_value::{Type, Value};

use super::{ColumnSet, Expr, Kind, lower_over_table};
use crate::PlanEnv;

/// Finding what the arms of an `OR` share takes time that grows with the square of their size.
const MAX_FACTORED_TERMS: usize = 64;

/// Returns terms that pass the same rows. `values` has the parameters' values, or is empty. If no row
/// can pass, the one term is the constant `false`.
pub(crate) fn simplified(env: PlanEnv<'_>, terms: &[Expr], values: &[Value]) -> Vec<Expr> {
    if terms.iter().any(|term| term.is_volatile() || term.may_write()) {
        return terms.to_vec();
    }
    let mut all = Vec::with_capacity(terms.len());
    for term in terms {
        let term = if values.is_empty() { term.clone() } else { term.with_values(values) };
        match condition(env, term, false) {
            term if term.is_false() => return vec![term],
            term @ Expr { kind: Kind::And | Kind::Const(_), .. } => {
                all.extend(term.into_conjuncts())
            }
            term => all.push(term),
        }
    }
    all
}

/// Simplifies `expr`, or `NOT expr` if it `is_negated`.
fn condition(env: PlanEnv<'_>, mut expr: Expr, is_negated: bool) -> Expr {
    if matches!(expr.kind, Kind::Compare(_)) && expr.args.iter().any(|it| decided(it).is_some()) {
        let args = expr.args.iter().map(|arg| decided(arg).unwrap_or_else(|| arg.clone()));
        expr = expr.with_kind(expr.kind.clone(), args.collect());
    }
    match expr.kind {
        Kind::Not => with_stack(|| condition(env, expr.args.remove(0), !is_negated)),
        Kind::And | Kind::Or => {
            let is_or = matches!(expr.kind, Kind::Or) != is_negated;
            let mut parts = Vec::new();
            for arg in expr.args {
                let part = with_stack(|| condition(env, arg, is_negated));
                match part.kind {
                    Kind::Const(Value::Bool(truth)) if truth == is_or => return part,
                    Kind::Const(_) => {}
                    Kind::Or if is_or => parts.extend(part.args),
                    Kind::And if !is_or => parts.extend(part.args),
                    _ => parts.push(part),
                }
            }
            if is_or { factored(env, parts) } else { all_of(parts) }
        }
        _ if let Some(value) = constant(env, &expr) => {
            Expr::constant(value.as_bool() == Some(!is_negated), Type::Bool)
        }
        Kind::Compare(_) if expr.args.iter().any(|it| it.as_constant() == Some(&Value::Null)) => {
            Expr::constant(false, Type::Bool)
        }
        Kind::Compare(comparison) if is_negated => {
            Expr { kind: Kind::Compare(comparison.negated()), ..expr }
        }
        _ if is_negated => expr.negated(),
        _ => expr,
    }
}

/// Returns the value of a `coalesce` that begins with a constant, as in `payer = coalesce($1, payer)`.
fn decided(operand: &Expr) -> Option<Expr> {
    let Kind::Coalesce = operand.kind else { return None };
    let value = operand.args.first()?.as_constant().filter(|it| !it.is_null())?;
    Some(operand.with_kind(Kind::Const(value.clone()), Vec::new()))
}

fn constant(env: PlanEnv<'_>, expr: &Expr) -> Option<Value> {
    let varies = |it: &Expr| matches!(it.kind, Kind::Column(_) | Kind::Param(_));
    if expr.waits || expr.find(&varies).is_some() {
        return None;
    }
    lower_over_table(env, expr).as_constant().cloned()
}

fn all_of(terms: Vec<Expr>) -> Expr {
    Expr::all_of(terms).unwrap_or_else(|| Expr::constant(true, Type::Bool))
}

fn any_of(mut arms: Vec<Expr>) -> Expr {
    match arms.len() {
        0 => Expr::constant(false, Type::Bool),
        1 => arms.remove(0),
        _ => Expr::test(Kind::Or, arms),
    }
}

fn conjuncts(arm: &Expr) -> &[Expr] {
    if matches!(arm.kind, Kind::And) { &arm.args } else { std::slice::from_ref(arm) }
}

/// Joins arms with `OR`, and takes out what they share: `a AND b OR a AND c` is `a AND (b OR c)`.
fn factored(env: PlanEnv<'_>, arms: Vec<Expr>) -> Expr {
    let [first, _, ..] = &arms[..] else { return any_of(arms) };
    let is_in = |terms: &[Expr], term: &Expr| terms.iter().any(|it| it.is_written_like(term));
    let mut shared = Vec::new();
    for (at, term) in conjuncts(first).iter().enumerate().take(MAX_FACTORED_TERMS) {
        let is_unguarded = at == shared.len();
        if arms.iter().all(|arm| is_in(conjuncts(arm), term))
            && !term.waits
            && (is_unguarded || cannot_fail(env, term))
        {
            shared.push(term.clone());
        }
    }
    if shared.is_empty() {
        return any_of(arms);
    }
    let rest = |arm: Expr| {
        Expr::all_of(arm.into_conjuncts().into_iter().filter(|it| !is_in(&shared, it)).collect())
    };
    // An arm that has nothing else makes the `OR` true.
    let rests: Option<Vec<_>> = arms.into_iter().map(rest).collect();
    shared.extend(rests.map(any_of));
    all_of(shared)
}

/// Returns what an `OR` over several sides of a join demands of the side that makes `own`, if each of
/// its arms demands something.
pub(crate) fn demanded_of(env: PlanEnv<'_>, term: &Expr, own: &ColumnSet) -> Option<Expr> {
    let Kind::Or = term.kind else { return None };
    let is_own = |it: &&Expr| {
        let read = it.columns();
        read.intersects(own) && read.without(own).is_empty() && cannot_fail(env, it)
    };
    let part = |arm| Expr::all_of(conjuncts(arm).iter().filter(is_own).cloned().collect());
    term.args.iter().map(part).collect::<Option<_>>().map(any_of)
}

/// Whether an expression may be computed for any row at all, with no error and no effect.
pub(crate) fn cannot_fail(env: PlanEnv<'_>, expr: &Expr) -> bool {
    use Kind::*;
    let is_harmless = match expr.kind {
        Const(_) | Param(_) | Column(_) | And | Or | Not | Is(_) | Coalesce => true,
        Compare(_) => !expr.args.iter().any(|it| it.ty.has_unknown_fields()),
        Call(operator) if operator.locale_comparison.is_some() => true,
        Quantified { operator, .. } => {
            operator.comparison.is_some() && !expr.args[0].ty.has_unknown_fields()
        }
        Array => expr.args.iter().all(|it| it.ty.element().is_none()),
        _ => return constant(env, expr).is_some(),
    };
    is_harmless && with_stack(|| expr.args.iter().all(|arg| cannot_fail(env, arg)))
}

impl Expr {
    pub(crate) fn is_false(&self) -> bool {
        matches!(self.kind, Kind::Const(Value::Bool(false)))
    }

    /// Whether it compares with a `coalesce` that a parameter's value may decide.
    pub(crate) fn has_optional_operand(&self) -> bool {
        let is_optional = |it: &Expr| {
            matches!(it.kind, Kind::Coalesce)
                && it.args.first().is_some_and(|first| matches!(first.kind, Kind::Param(_)))
        };
        matches!(self.kind, Kind::Compare(_)) && self.args.iter().any(is_optional)
    }

    pub(crate) fn has_params(&self) -> bool {
        self.find(&|it| matches!(it.kind, Kind::Param(_))).is_some()
    }

    /// Returns a copy that has these values in the places of its parameters.
    pub(crate) fn with_values(&self, values: &[Value]) -> Expr {
        let Ok(copy) = self.rewrite::<std::convert::Infallible>(&mut |node| {
            let value = if let Kind::Param(at) = node.kind { values.get(at) } else { None };
            Ok(value.map(|value| node.with_kind(Kind::Const(value.clone()), Vec::new())))
        });
        copy
    }
}
