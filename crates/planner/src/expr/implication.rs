//! Whether some conditions show that a row is in a partial index: a query's filters, or the `WHERE`
//! of an `ON CONFLICT`.

use ledgerline_value::stack::with_stack;
use ledgerline_value::{Comparison, Value};

use super::{Expr, Kind, lower_over_table};
use crate::PlanEnv;

/// `subject comparison value`, for any or for all of some constants, none of them null.
struct Test<'e> {
    subject: &'e Expr,
    comparison: Comparison,
    values: Vec<Value>,
    all: bool,
}

impl<'e> Test<'e> {
    fn of(env: PlanEnv<'_>, expr: &'e Expr) -> Option<Test<'e>> {
        let constant = |expr: &Expr| match expr.waits {
            true => None,
            false => lower_over_table(env, expr).as_constant().cloned(),
        };
        let (subject, comparison, values, all) = match (&expr.kind, &expr.args[..]) {
            (Kind::Compare(comparison), [left, right]) => match constant(right) {
                Some(value) => (left, *comparison, vec![value], false),
                None => (right, comparison.commuted(), vec![constant(left)?], false),
            },
            (Kind::Quantified { operator, all }, [left, array]) => {
                (left, operator.comparison?, constant(array)?.as_array()?.items().to_vec(), *all)
            }
            (Kind::Not, [inner]) => return Test::of(env, inner).map(Test::negated),
            _ => (expr, Comparison::Eq, vec![Value::Bool(true)], false),
        };
        let is_plain = !values.is_empty() && !values.contains(&Value::Null);
        is_plain.then(|| Test { subject, comparison, values, all }.normalized())
    }

    fn negated(self) -> Test<'e> {
        let comparison = self.comparison.negated();
        Test { comparison, all: !self.all, ..self }.normalized()
    }

    /// Writes a test of a boolean as an equality, so that `NOT flag` and `flag = false` are alike.
    fn normalized(self) -> Test<'e> {
        match (self.comparison, &self.values[..]) {
            (Comparison::Ne, &[Value::Bool(truth)]) => {
                Test { comparison: Comparison::Eq, values: vec![Value::Bool(!truth)], ..self }
            }
            _ => self,
        }
    }

    /// Whether this is true wherever `subject known value` is.
    fn follows_from(&self, subject: &Expr, known: Comparison, value: &Value) -> bool {
        self.subject == subject && self.holds(|own| follows(known, value, self.comparison, own))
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

/// Whether `term` is true of every row that all the `filters` are true of. False if in doubt.
pub(crate) fn implies(env: PlanEnv<'_>, filters: &[Expr], term: &Expr) -> bool {
    with_stack(|| match term.kind {
        Kind::And => term.args.iter().all(|term| implies(env, filters, term)),
        Kind::Or if term.args.iter().any(|term| implies(env, filters, term)) => true,
        _ if filters.iter().any(|filter| implies_alone(env, filter, term)) => true,
        _ => as_comparisons(env, term).is_some_and(|each| implies(env, filters, &each)),
    })
}

/// Rewrites `NOT IN` with a list, or the like, as an `AND`, since a different filter may imply each
/// of its terms.
fn as_comparisons(env: PlanEnv<'_>, term: &Expr) -> Option<Expr> {
    /// PostgreSQL takes no longer lists apart either.
    const MAX_VALUES: usize = 100;
    let Test { subject, comparison, values, all } = Test::of(env, term)?;
    if !all || !(2..=MAX_VALUES).contains(&values.len()) {
        return None;
    }
    let compare = |value| {
        let value = Expr::constant(value, subject.ty.clone());
        Expr::test(Kind::Compare(comparison), vec![subject.clone(), value])
    };
    Expr::all_of(values.into_iter().map(compare).collect())
}

fn implies_alone(env: PlanEnv<'_>, filter: &Expr, term: &Expr) -> bool {
    match (&filter.kind, &term.kind, &term.args[..]) {
        _ if filter == term => true,
        (Kind::And | Kind::Trial, ..) => implies(env, &filter.args, term),
        (Kind::Or, ..) => {
            filter.args.iter().all(|arm| implies(env, std::slice::from_ref(arm), term))
        }
        (_, Kind::Not, [test]) if matches!(test.kind, Kind::Is(None)) => {
            rejects_null(filter, &|operand| *operand == test.args[0])
        }
        (_, Kind::Or, arms) => implies_one_of(env, filter, arms),
        _ => implies_one_of(env, filter, std::slice::from_ref(term)),
    }
}

/// Compares the constants of a filter with those of some alternatives.
fn implies_one_of(env: PlanEnv<'_>, filter: &Expr, alternatives: &[Expr]) -> bool {
    let Some(known) = Test::of(env, filter) else { return false };
    let wanted: Vec<_> = alternatives.iter().filter_map(|term| Test::of(env, term)).collect();
    let suffices = |value: &Value| {
        wanted.iter().any(|test| test.follows_from(known.subject, known.comparison, value))
    };
    // One of several things known is enough; of several that may be the case, none is.
    let mut values = known.values.iter();
    if known.all { values.any(suffices) } else { values.all(suffices) }
}

/// Whether a filter cannot be true when one of the chosen expressions is null.
pub(crate) fn rejects_null(filter: &Expr, chosen: &dyn Fn(&Expr) -> bool) -> bool {
    match (&filter.kind, &filter.args[..]) {
        (Kind::Compare(_), args) => args.iter().any(chosen),
        (Kind::Trial, [tried]) => rejects_null(tried, chosen),
        (Kind::Not, [test]) => matches!(test.kind, Kind::Is(None)) && chosen(&test.args[0]),
        (Kind::Quantified { operator, all: false }, [left, _]) => operator.strict && chosen(left),
        _ => chosen(filter),
    }
}
