//! Refusing the grouping sets whose answer PostgreSQL changes by simplifying an expression.
//!
//! Its parser matches expressions to keys as they are written. Its planner then folds two casts
//! that only relabel a value into one, or none, drops the branches of a `CASE` that cannot be taken, and
//! matches again. So `s::text::varchar` may read the key `s`, where it was written from the key `s::text`.
//!
//! If it then matches no key, PostgreSQL reads some row of the group. Ordinary reports do that with
//! implicit casts, and often discard the value, so it is refused only where two written casts show it.

use std::convert::Infallible;

use ledgerline_value::{Cast, Coercion, Result, SqlError, Type, Value};

use super::group::reads_merged_cast;
use crate::expr::{Expr, Kind};

/// The digits of a second that every time has room for.
const MAX_PRECISION: i32 = 6;

/// Whether PostgreSQL may compute nothing for this node, and only give its operand another type.
fn relabels(expr: &Expr) -> bool {
    let is_oid = |ty: &Type| matches!(ty, Type::Int4 | Type::Oid) || ty.is_reg();
    let widens = |fit: &Expr| (0..fit.typmod).contains(&fit.args[0].typmod);
    match (&expr.kind, &expr.ty) {
        (Kind::Cast(_), to) => match (&expr.args[0].ty, to) {
            (Type::Text | Type::Varchar, Type::Text | Type::Varchar | Type::BpChar) => true,
            (from, to) => from == to || is_oid(from) && is_oid(to),
        },
        (Kind::Fit { .. }, Type::Varchar | Type::Numeric) => widens(expr),
        (Kind::Fit { .. }, Type::Time | Type::Timestamp | Type::TimestampTz) => {
            expr.typmod == MAX_PRECISION || widens(expr)
        }
        (Kind::Fit { .. }, Type::Interval) => true,
        _ => false,
    }
}

fn relabels_twice(expr: &Expr) -> bool {
    relabels(expr) && relabels(&expr.args[0])
}

/// Whether a condition holds, if a literal decides that.
fn is_met(test: &Expr) -> Option<bool> {
    let is_null = |it: &Expr| it.as_constant().is_some_and(Value::is_null);
    match &test.kind {
        Kind::Const(value) => Some(*value == Value::Bool(true)),
        Kind::Compare(_) if test.args.iter().any(is_null) => Some(false),
        _ => None,
    }
}

/// The operand that literals reduce a `CASE`, a `NULLIF` or a `COALESCE` to.
fn decided(expr: &Expr) -> Option<&Expr> {
    match (&expr.kind, &expr.args[..]) {
        (Kind::Let, [value, body]) => {
            decided(body).map(|it| if matches!(it.kind, Kind::Operand) { value } else { it })
        }
        (Kind::Case, [branches @ .., otherwise]) => {
            match branches.chunks(2).find(|branch| is_met(&branch[0]) != Some(false)) {
                Some(branch) => is_met(&branch[0]).map(|_| &branch[1]),
                None => Some(otherwise),
            }
        }
        (Kind::Coalesce, operands) => operands
            .iter()
            .find(|it| !it.as_constant().is_some_and(Value::is_null))
            .filter(|it| it.as_constant().is_some()),
        _ => None,
    }
}

/// The literal that a `CASE` or its kin is reduced to, as when a report switches one of its keys off.
pub(super) fn decided_literal(expr: &Expr) -> Option<Expr> {
    let operand = std::iter::successors(decided(expr), |it| decided(it)).last()?;
    Some(expr.with_kind(Kind::Const(operand.as_constant()?.clone()), Vec::new()))
}

/// A form that is only compared, in which each run of relabelling nodes is at most one.
fn folded(expr: &Expr) -> Expr {
    let Ok(expr) = expr.rewrite::<Infallible>(&mut |node| {
        if let Some(operand) = decided(node) {
            return Ok(Some(folded(operand)));
        }
        if !relabels(node) {
            return Ok(None);
        }
        let mut operand = folded(&node.args[0]);
        if relabels(&operand) {
            operand = operand.args.swap_remove(0);
        }
        Ok(Some(match Cast::find(&node.ty, &node.ty, Coercion::Explicit) {
            Some(cast) if (&operand.ty, operand.typmod) != (&node.ty, node.typmod) => {
                node.with_kind(Kind::Cast(cast), vec![operand])
            }
            _ => operand,
        }))
    });
    expr
}

/// The positions of the keys that it may read. Where several are alike, PostgreSQL could take any.
fn keys_read(expr: &Expr, keys: &[Expr]) -> Vec<usize> {
    let (mut read, mut rest) = (Vec::new(), vec![expr]);
    while let Some(node) = rest.pop() {
        let is_never_read =
            matches!(node.kind, Kind::Aggregate(_) | Kind::Grouping | Kind::Const(_));
        if keys.contains(node) && !is_never_read {
            read.extend((0..keys.len()).filter(|&at| keys[at] == *node));
        } else if !is_never_read {
            rest.extend(&node.args);
        }
    }
    read
}

/// Fails if folding would make an expression read a key in the place of one that is in other sets.
/// `exprs` lacks the outputs that are keys, since PostgreSQL finds those by their numbers.
pub(super) fn check(keys: &[Expr], sets: &[Vec<usize>], exprs: &[&Expr]) -> Result<()> {
    let in_all = |at: &usize| sets.iter().all(|set| set.contains(at));
    let folds = |expr: &Expr| relabels_twice(expr) || decided(expr).is_some();
    if (0..keys.len()).all(|at| in_all(&at))
        || keys.iter().chain(exprs.iter().copied()).all(|expr| expr.find(&folds).is_none())
    {
        return Ok(());
    }
    let folded_keys: Vec<_> = keys.iter().map(folded).collect();
    let go_together =
        |a: &usize, b: &usize| a == b || sets.iter().all(|set| set.contains(a) == set.contains(b));
    let changes = |expr: &&Expr| {
        let (before, after) = (keys_read(expr, keys), keys_read(&folded(expr), &folded_keys));
        let may_be_null = !before.iter().chain(&after).all(in_all);
        let shows_some_row = after.is_empty() && relabels_twice(expr) && !reads_merged_cast(expr);
        let is_new = |at: &usize| !before.iter().any(|other| go_together(at, other));
        let are_confused = |a: &usize, b: &usize| {
            folded_keys[*a] == folded_keys[*b] && keys[*a] != keys[*b] && !go_together(a, b)
        };
        let reads_other = |at: &usize| is_new(at) || before.iter().any(|it| are_confused(at, it));
        may_be_null && (shows_some_row || after.iter().any(reads_other))
    };
    if exprs.iter().any(changes) {
        let what = "a cast of a cast, or a constant condition, that decides which key of a grouping set is read";
        return Err(SqlError::unsupported(what).with_hint(
            "Compute the key in a subquery, and group by its column. One of the casts may be implicit.",
        ));
    }
    Ok(())
}
