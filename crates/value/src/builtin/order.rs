//! The variants of the built-ins that order text, for a locale with an order of its own.

use std::cmp::Ordering;

use super::compare::pairs_of;
use super::{Comparison, Registry, ScalarFn, array};
use crate::Value;
use crate::collation::compare;

/// The families of types that hold text which a locale orders.
const FAMILIES: [&[&str]; 5] =
    [&["text", "name"], &["bpchar"], &["jsonb"], &["anyarray"], &["record"]];

pub(super) fn register(r: &mut Registry) {
    let operators: [(Comparison, ScalarFn); 4] = [
        (Comparison::Lt, |_, a| Ok(compare(&a[0], &a[1]).is_lt().into())),
        (Comparison::Le, |_, a| Ok(compare(&a[0], &a[1]).is_le().into())),
        (Comparison::Gt, |_, a| Ok(compare(&a[0], &a[1]).is_gt().into())),
        (Comparison::Ge, |_, a| Ok(compare(&a[0], &a[1]).is_ge().into())),
    ];
    for (comparison, body) in operators {
        for (left, right) in FAMILIES.iter().flat_map(|family| pairs_of(family)) {
            r.scalar(format!("{}({left}, {right}) bool", comparison.symbol()), body)
                .with(|operator| operator.locale_comparison = Some(comparison));
        }
    }
    r.scalar("GREATEST(anyelement...) anyelement", |_, a| Ok(extreme(a, Ordering::Greater)))
        .takes_nulls();
    r.scalar("LEAST(anyelement...) anyelement", |_, a| Ok(extreme(a, Ordering::Less)))
        .takes_nulls();
    r.scalar(array::WIDTH_BUCKET, |_, a| array::width_bucket(a, compare));
    crate::aggregate::register_in_locale_order(r);
}

fn extreme(values: &[Value], wanted: Ordering) -> Value {
    let known = values.iter().filter(|value| !value.is_null());
    let best = known.reduce(|best, next| if compare(next, best) == wanted { next } else { best });
    best.cloned().unwrap_or_default()
}
