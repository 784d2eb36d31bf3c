//! Sets that are made as they are read: `generate_series` and `unnest`.

use std::cmp::Ordering;

use super::{Args, Registry, Rows};
use crate::{Context, Numeric, Result, Value, bail};

pub(super) fn register(r: &mut Registry) {
    for ty in ["int4", "int8"] {
        r.set(format!("generate_series({ty}, {ty}, {ty}?) {ty}"), |_, a| {
            integers(a.int(0)?, a.int(1)?, a.get(2).and_then(Value::as_int).unwrap_or(1))
        });
    }
    r.set("generate_series(numeric, numeric, numeric?) numeric", |_, a| {
        let step = if a.len() > 2 { a.numeric(2)?.clone() } else { Numeric::ONE };
        if !(a.numeric(0)?.is_finite() && a.numeric(1)?.is_finite() && step.is_finite()) {
            bail!(
                INVALID_PARAMETER_VALUE,
                "a series cannot have NaN or infinity for a bound or a step"
            );
        }
        steps(a, step.signum().cmp(&0), move |value| {
            std::slice::from_ref(value).numeric(0)?.add(&step).map(Value::from)
        })
    });
    r.set("generate_series(timestamp, timestamp, interval) timestamp", times);
    r.set("generate_series(timestamptz, timestamptz, interval) timestamptz", times).stable();

    r.set("unnest(anyarray) anyelement", |_, a| {
        let Value::Array(array) = a[0].clone() else { return Err(a[0].mistyped()) };
        Ok(Box::new((0..array.items().len()).map(move |index| Ok(array.items()[index].clone()))))
    });
    r.set("generate_subscripts(anyarray, int4, bool?) int4", |_, a| {
        let (first, last) =
            super::array::dimension(a)?.map_or((1, 0), |d| (d.lower.into(), d.upper().into()));
        if a.flag(2, false) { integers(last, first, -1) } else { integers(first, last, 1) }
    });
}

fn check_step(direction: Ordering) -> Result<()> {
    if direction.is_eq() {
        bail!(INVALID_PARAMETER_VALUE, "step size cannot equal zero");
    }
    Ok(())
}

fn integers(first: i64, last: i64, step: i64) -> Result<Rows> {
    let direction = step.cmp(&0);
    check_step(direction)?;
    let all = std::iter::successors(Some(first), move |value| value.checked_add(step));
    Ok(Box::new(
        all.take_while(move |value| value.cmp(&last) != direction)
            .map(|value| Ok(Value::Int(value))),
    ))
}

fn times(context: &Context, args: &[Value]) -> Result<Rows> {
    let zone = context.time_zone.clone();
    let step = args.interval(2)?;
    steps(args, step.span().cmp(&0), move |value| super::time::shift(&zone, value, step))
}

/// Generates a series that starts at the first argument and ends when the second is passed.
fn steps(
    args: &[Value],
    direction: Ordering,
    next: impl Fn(&Value) -> Result<Value> + Send + Sync + 'static,
) -> Result<Rows> {
    check_step(direction)?;
    let last = args[1].clone();
    let all = std::iter::successors(Some(Ok(args[0].clone())), move |value| {
        value.as_ref().ok().map(&next)
    });
    Ok(Box::new(
        all.take_while(move |value| {
            !value.as_ref().is_ok_and(|value| value.cmp(&last) == direction)
        }),
    ))
}
