//! Refusing the grouping sets whose answer PostgreSQL changes by folding a cast of a cast.
//!
//! Its parser matches expressions to keys as they are written. Its planner then folds two casts
//! that only relabel a value into one, or none, and matches again. So `s::text::varchar` may read
//! the key `s`, or some row, where it was written from the key `s::text`.

use std::convert::Infallible;

use ledgerline_value::{Cast, Coercion, Result, SqlError, Type};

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

/// A form that is only compared, in which each run of such nodes is at most one.
fn folded(expr: &Expr) -> Expr {
    let Ok(expr) = expr.rewrite::<Infallible>(&mut |node| {
        if !relabels(node) {
            return Ok(None);
        }
        let mut operand = node;
        while relabels(operand) {
            operand = &operand.args[0];
        }
        let operand = folded(operand);
        Ok(Some(match Cast::find(&node.ty, &node.ty, Coercion::Explicit) {
            Some(cast) if (&operand.ty, operand.typmod) != (&node.ty, node.typmod) => {
                node.with_kind(Kind::Cast(cast), vec![operand])
            }
            _ => operand,
        }))
    });
    expr
}

/// The positions of the keys that it reads, in the order of reading.
fn keys_read(expr: &Expr, keys: &[Expr]) -> Vec<usize> {
    let (mut read, mut rest) = (Vec::new(), vec![expr]);
    while let Some(node) = rest.pop() {
        match keys.iter().position(|key| key == node) {
            Some(at) => read.push(at),
            None if matches!(node.kind, Kind::Aggregate(_) | Kind::Grouping) => {}
            None => rest.extend(&node.args),
        }
    }
    read
}

/// Fails if folding would make two keys one, or change which of those that some set lacks are read.
pub(super) fn check(keys: &[Expr], in_all: impl Fn(&usize) -> bool, exprs: &[Expr]) -> Result<()> {
    if (0..keys.len()).all(|at| in_all(&at))
        || keys.iter().chain(exprs).all(|expr| expr.find(&relabels_twice).is_none())
    {
        return Ok(());
    }
    let folded_keys: Vec<_> = keys.iter().map(folded).collect();
    let merges = |a: usize| {
        (0..a).any(|b| {
            folded_keys[a] == folded_keys[b] && keys[a] != keys[b] && !(in_all(&a) && in_all(&b))
        })
    };
    let nullable = |expr: &Expr, keys: &[Expr]| -> Vec<usize> {
        keys_read(expr, keys).into_iter().filter(|at| !in_all(at)).collect()
    };
    let changes = |expr: &Expr| nullable(expr, keys) != nullable(&folded(expr), &folded_keys);
    if (0..keys.len()).any(merges) || exprs.iter().any(changes) {
        let what = "a cast of a cast that decides which key of a grouping set is read";
        return Err(SqlError::unsupported(what).with_hint(
            "Compute the key in a subquery, and group by its column. One of the casts may be implicit.",
        ));
    }
    Ok(())
}
