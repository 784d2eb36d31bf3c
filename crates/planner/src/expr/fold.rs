//! Computing the parts of an expression that are constant.

use ledgerline_value::interrupt::in_background;
use ledgerline_value::stack::STACK_BYTES;
use ledgerline_value::stack::with_stack;
use ledgerline_value::{Comparison, Value, Volatility};

use super::{Expr, Kind, Scope};
use crate::PlanEnv;

/// A shorter list is as quickly tested item by item.
pub(crate) const LEAST_SEARCHED_ITEMS: usize = 16;

/// Prepares an expression whose columns are numbered by their place in the row, and which holds no
/// subquery.
pub fn lower_over_table(env: PlanEnv<'_>, expr: &Expr) -> Expr {
    let kind = expr.as_column().map_or_else(|| expr.kind.clone(), |id| Kind::Slot(id.0));
    let args = with_stack(|| expr.args.iter().map(|arg| lower_over_table(env, arg)).collect());
    folded(env, expr.with_kind(kind, args))
}

/// Computes a node whose arguments are constants. One that fails is left to fail if it is reached.
pub(crate) fn folded(env: PlanEnv<'_>, mut expr: Expr) -> Expr {
    if let Some(search) = as_search(&expr) {
        expr = search;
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

/// Rewrites `IN` or `NOT IN` with a long list of constants as a binary search.
fn as_search(expr: &Expr) -> Option<Expr> {
    let Kind::Quantified { operator, all } = expr.kind else { return None };
    let list = expr.args[1].as_constant()?;
    let items = list.as_array()?.items();
    let membership = if all { Comparison::Ne } else { Comparison::Eq };
    if operator.comparison != Some(membership)
        || items.len() < LEAST_SEARCHED_ITEMS
        || items.contains(&Value::Null)
    {
        return None;
    }
    let is_large = super::large::any_is_large(std::slice::from_ref(list));
    let list = list.clone();
    let sorted = move || {
        let mut items = list.as_array().expect("it is an array").items().to_vec();
        items.sort_unstable();
        items.into()
    };
    let items = if is_large { in_background(STACK_BYTES, sorted) } else { sorted() };
    let search = Expr::test(Kind::Among(items), vec![expr.args[0].clone()]);
    Some(if all { search.negated() } else { search })
}
