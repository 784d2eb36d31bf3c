//! Computing the parts of an expression that are constant.

use ledgerline_value::stack::with_stack;
use ledgerline_value::{Comparison, Type, Value, Volatility};

use super::{Expr, Kind, Scope};
use crate::PlanEnv;

/// A shorter list is as quickly tested item by item.
pub(crate) const LEAST_SEARCHED_ITEMS: usize = 16;

/// Prepares an expression whose columns are numbered by their place in the row, and which holds no
/// subquery. It is computed once for each row, so its calls may write.
pub fn lower_over_table(env: PlanEnv<'_>, expr: &Expr) -> Expr {
    let kind = expr.as_column().map_or_else(|| expr.kind.clone(), |id| Kind::Slot(id.0));
    let args = with_stack(|| expr.args.iter().map(|arg| lower_over_table(env, arg)).collect());
    folded(env, expr.with_kind(kind, args).fenced(true))
}

/// Computes a node whose arguments are constants. One that fails is left to fail if it is reached.
pub(crate) fn folded(env: PlanEnv<'_>, mut expr: Expr) -> Expr {
    if let Some(search) = as_search(&expr) {
        expr = search;
    }
    if let Some(of_dates) = as_dates(&expr) {
        expr = of_dates;
    }
    if is_null_without_calls(&expr) {
        return expr.with_kind(Kind::Const(Value::Null), Vec::new());
    }
    if let Some(tests) = field_by_field(env, &expr) {
        expr = tests;
    }
    if let Some(decisive) = decided_without_calls(&expr) {
        return decisive.clone();
    }
    let foldable = !expr.args.is_empty()
        && !expr.waits
        && expr.args.iter().all(|arg| arg.as_constant().is_some())
        && expr.own_volatility() == Volatility::Immutable
        && !expr.returns_set();
    match foldable.then(|| expr.eval(&Scope::empty(env.eval))) {
        Some(Ok(value)) => expr.with_kind(Kind::Const(value), Vec::new()),
        _ => expr,
    }
}

/// Whether a constant null decides a strict operation, whose volatile operands PostgreSQL then skips.
/// It does not if the result is a set or a `record`.
fn is_null_without_calls(expr: &Expr) -> bool {
    let is_strict = match &expr.kind {
        Kind::Int(..) | Kind::Compare(_) => true,
        Kind::Call(function) => function.strict,
        Kind::System(function) => function.strict,
        Kind::Routine(function) => function.strict,
        _ => false,
    };
    is_strict
        && !expr.returns_set()
        && expr.ty.oid() != Type::Record.oid()
        && expr.args.iter().any(|arg| arg.as_constant().is_some_and(Value::is_null))
        && expr.args.iter().any(Expr::is_volatile)
}

/// `(f(), g()) IS NULL` as a test of each field, since PostgreSQL stops at the first that fails.
fn field_by_field(env: PlanEnv<'_>, expr: &Expr) -> Option<Expr> {
    let (Kind::AllFieldsNull(is_null), [row]) = (&expr.kind, &expr.args[..]) else { return None };
    if !(matches!(row.kind, Kind::Row(_)) && row.waits && row.is_volatile()) {
        return None;
    }
    let tests = row.args.iter().map(|field| {
        let test = folded(env, Expr::test(Kind::Is(None), vec![field.clone()]));
        if *is_null { test } else { folded(env, test.negated()) }
    });
    Some(Expr::test(Kind::And, tests.collect()))
}

/// The constant that decides an `AND` or an `OR`, whose volatile operands PostgreSQL then skips.
fn decided_without_calls(expr: &Expr) -> Option<&Expr> {
    let decisive = match expr.kind {
        Kind::And => false,
        Kind::Or => true,
        _ => return None,
    };
    let decides = |arg: &&Expr| arg.as_constant().and_then(Value::as_bool) == Some(decisive);
    expr.args.iter().find(decides).filter(|_| expr.waits && expr.is_volatile())
}

/// A comparison of a date with a constant midnight, such as `day < date '2024-01-01' + interval '1 year'`,
/// as one that converts nothing for each row.
fn as_dates(expr: &Expr) -> Option<Expr> {
    const MICROS_PER_DAY: i64 = 86_400_000_000;
    let (Kind::Compare(_), [left, right]) = (&expr.kind, &expr.args[..]) else { return None };
    let (Kind::Cast(_), [date], &Value::Timestamp(at)) =
        (&left.kind, &left.args[..], right.as_constant()?)
    else {
        return None;
    };
    (date.ty == Type::Date && at % MICROS_PER_DAY == 0).then(|| {
        let day = Expr::constant(Value::Date((at / MICROS_PER_DAY) as i32), Type::Date);
        expr.with_kind(expr.kind.clone(), vec![date.clone(), day])
    })
}

/// `IN` or `NOT IN` a long list of constants, as a binary search.
fn as_search(expr: &Expr) -> Option<Expr> {
    let Kind::Quantified { operator, all } = expr.kind else { return None };
    let items = expr.args[1].as_constant()?.as_array()?.items();
    let membership = if all { Comparison::Ne } else { Comparison::Eq };
    if operator.comparison != Some(membership)
        || items.len() < LEAST_SEARCHED_ITEMS
        || items.contains(&Value::Null)
        || expr.args.iter().any(|arg| arg.ty.has_unknown_fields())
    {
        return None;
    }
    let mut items = items.to_vec();
    items.sort_unstable();
    let search = Expr::test(Kind::Among(items.into()), vec![expr.args[0].clone()]);
    Some(if all { search.negated() } else { search })
}
