//! Whether a filter shows that a row is in a partial index.

use ledgerline_value::{Comparison, Value};

use super::lower_over_table;
use crate::Context;
use crate::expr::{Expr, Kind};

/// `subject comparison value`, for any or for all of some constants, none of them null.
struct Test<'e> {
    subject: &'e Expr,
    comparison: Comparison,
    values: Vec<Value>,
    all: bool,
}

impl<'e> Test<'e> {
    fn of(cx: &Context, expr: &'e Expr) -> Option<Test<'e>> {
        let constant = |expr: &Expr| match expr.waits {
            true => None,
            false => lower_over_table(cx, expr).as_constant().cloned(),
        };
        let (subject, comparison, values, all) = match (&expr.kind, &expr.args[..]) {
            (Kind::Compare(comparison), [left, right]) => match constant(right) {
                Some(value) => (left, *comparison, vec![value], false),
                None => (right, comparison.commuted(), vec![constant(left)?], false),
            },
            (Kind::Quantified { operator, all }, [left, array]) => {
                (left, operator.comparison?, constant(array)?.as_array()?.items().to_vec(), *all)
            }
            _ => return None,
        };
        let is_plain = !values.is_empty() && !values.contains(&Value::Null);
        is_plain.then_some(Test { subject, comparison, values, all })
    }

    fn holds(&self, of_value: impl FnMut(&Value) -> bool) -> bool {
        if self.all { self.values.iter().all(of_value) } else { self.values.iter().any(of_value) }
    }
}

/// Whether `x known a` makes `x wanted b` true.
fn follows(known: Comparison, a: &Value, wanted: Comparison, b: &Value) -> bool {
    use Comparison::*;
    match (known, wanted) {
        (Eq, _) => wanted.holds(a.cmp(b)),
        (Ne, Ne) => a == b,
        (Gt, Gt | Ge | Ne) | (Ge, Ge) => a >= b,
        (Ge, Gt | Ne) => a > b,
        (Lt, Lt | Le | Ne) | (Le, Le) => a <= b,
        (Le, Lt | Ne) => a < b,
        _ => false,
    }
}

/// Whether `term` is true of every row that `filter` is true of. False if in doubt.
pub(super) fn implies(cx: &Context, filter: &Expr, term: &Expr) -> bool {
    match (&filter.kind, &term.kind) {
        _ if filter == term => true,
        (Kind::Or, _) => filter.args.iter().all(|filter| implies(cx, filter, term)),
        (_, Kind::Or) => term.args.iter().any(|term| implies(cx, filter, term)),
        _ => Test::of(cx, term).zip(Test::of(cx, filter)).is_some_and(|(wanted, known)| {
            let suffices =
                |a: &Value| wanted.holds(|b| follows(known.comparison, a, wanted.comparison, b));
            // One of several things known is enough; of several that may be the case, none is.
            let mut values = known.values.iter();
            known.subject == wanted.subject
                && if known.all { values.any(suffices) } else { values.all(suffices) }
        }),
    }
}
