//! Which conditions may be tested on the rows that a `security_barrier` view hides.
//!
//! A condition that is pushed into a view may run before the view's own. A function could then
//! report a hidden row in a notice, and even a division or a cast could quote it in an error. Plain
//! comparisons can do neither, and they are what lets an index serve a query on the view.

use ledgerline_value::stack::with_stack;

use crate::expr::{Expr, Kind};

/// Whether evaluating `expr` can neither fail nor have an effect.
///
/// Operands that read no column of the view must pass too: in `secret > 5 OR 1 / $1 = 0`, the
/// error tells of a hidden row as well as any message could.
pub(crate) fn is_leakproof(expr: &Expr) -> bool {
    let is_harmless = matches!(
        expr.kind,
        Kind::Const(_)
            | Kind::Param(_)
            | Kind::Column(_)
            | Kind::And
            | Kind::Or
            | Kind::Not
            | Kind::Is(_)
            | Kind::Compare(_)
            | Kind::Among(_)
    ) || matches!(expr.kind, Kind::Call(operator) if operator.locale_comparison.is_some());
    is_harmless && with_stack(|| expr.args.iter().all(is_leakproof))
}
