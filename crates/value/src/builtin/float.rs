//! Floating-point arithmetic, where a finite input never gives an infinite result in silence.

use super::{Args, Registry, ScalarFn, division_by_zero, out_of_range};
use crate::{Result, Value, bail};

/// Fails if the result is infinite or zero when its inputs could not exactly make it so.
fn checked(result: f64, may_be_infinite: bool, may_be_zero: bool) -> Result<f64> {
    if result.is_infinite() && !may_be_infinite {
        bail!(NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
    } else if result == 0.0 && !may_be_zero {
        bail!(NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: underflow");
    }
    Ok(result)
}

pub(crate) fn narrow_float(value: f64) -> Result<f32> {
    checked(f64::from(value as f32), value.is_infinite(), value == 0.0).map(|value| value as f32)
}

pub(crate) fn add_floats(x: f64, y: f64) -> Result<f64> {
    checked(x + y, x.is_infinite() || y.is_infinite(), true)
}

pub(crate) fn check_root(x: f64) -> Result<()> {
    if x < 0.0 {
        bail!(INVALID_ARGUMENT_FOR_POWER_FUNCTION, "cannot take square root of a negative number");
    }
    Ok(())
}

pub(crate) fn check_logarithm(x: f64) -> Result<()> {
    if x <= 0.0 {
        let what = if x == 0.0 { "zero" } else { "a negative number" };
        bail!(INVALID_ARGUMENT_FOR_LOGARITHM, "cannot take logarithm of {what}");
    }
    Ok(())
}

pub(crate) fn check_power(base: f64, exponent: f64, exponent_is_whole: bool) -> Result<()> {
    if base == 0.0 && exponent < 0.0 {
        bail!(INVALID_ARGUMENT_FOR_POWER_FUNCTION, "zero raised to a negative power is undefined");
    } else if base < 0.0 && !exponent_is_whole {
        bail!(
            INVALID_ARGUMENT_FOR_POWER_FUNCTION,
            "a negative number raised to a non-integer power yields a complex result"
        );
    }
    Ok(())
}

/// Gives a result its width, which is `real` if every argument's is. Rounding twice does no harm at
/// these two widths.
fn sized(args: &[Value], result: f64) -> Result<Value> {
    match args.iter().all(|arg| matches!(arg, Value::Float4(_))) {
        true => narrow_float(result).map(Value::Float4),
        false => Ok(Value::Float8(result)),
    }
}

fn multiply(x: f64, y: f64) -> Result<f64> {
    checked(x * y, x.is_infinite() || y.is_infinite(), x == 0.0 || y == 0.0)
}

fn divide(x: f64, y: f64) -> Result<f64> {
    if y == 0.0 && !x.is_nan() {
        return Err(division_by_zero());
    }
    checked(x / y, x.is_infinite(), x == 0.0 || y.is_infinite())
}

fn logarithm(x: f64, function: fn(f64) -> f64) -> Result<Value> {
    check_logarithm(x).map(|()| function(x).into())
}

/// Applies a function that is defined only for arguments of magnitude up to `limit`.
fn within(x: f64, limit: f64, function: fn(f64) -> f64) -> Result<Value> {
    if x.abs() > limit { Err(out_of_range("input is")) } else { Ok(function(x).into()) }
}

pub(super) fn register(r: &mut Registry) {
    // Register arithmetic for both widths. Mixed operands give the wider type.
    let arithmetic: [(&str, ScalarFn); 4] = [
        ("+", |_, a| sized(a, add_floats(a.float(0)?, a.float(1)?)?)),
        ("-", |_, a| sized(a, add_floats(a.float(0)?, -a.float(1)?)?)),
        ("*", |_, a| sized(a, multiply(a.float(0)?, a.float(1)?)?)),
        ("/", |_, a| sized(a, divide(a.float(0)?, a.float(1)?)?)),
    ];
    for (name, body) in arithmetic {
        for (left, right) in super::compare::pairs_of(&["float4", "float8"]) {
            r.scalar(format!("{name}({left}, {right}) {}", left.max(right)), body);
        }
    }
    for ty in ["float4", "float8"] {
        r.scalar(format!("+({ty}) {ty}"), |_, a| Ok(a[0].clone()));
        r.scalar(format!("-({ty}) {ty}"), |_, a| sized(a, -a.float(0)?));
        r.scalar(format!("@,abs({ty}) {ty}"), |_, a| sized(a, a.float(0)?.abs()));
    }

    // Register the functions of one `float8`.
    let mut unary = |names: &str, body: ScalarFn| {
        r.scalar(format!("{names}(float8) float8"), body);
    };
    unary("ceil,ceiling", |_, a| Ok(a.float(0)?.ceil().into()));
    unary("floor", |_, a| Ok(a.float(0)?.floor().into()));
    unary("round", |_, a| Ok(a.float(0)?.round_ties_even().into()));
    unary("trunc", |_, a| Ok(a.float(0)?.trunc().into()));
    unary("sign", |_, a| {
        Ok(f64::from(a.float(0)?.partial_cmp(&0.0).map_or(0, |order| order as i8)).into())
    });
    unary("|/,sqrt", |_, a| check_root(a.float(0)?).and(Ok(a.float(0)?.sqrt().into())));
    unary("||/,cbrt", |_, a| Ok(a.float(0)?.cbrt().into()));
    unary("ln", |_, a| logarithm(a.float(0)?, f64::ln));
    unary("log,log10", |_, a| logarithm(a.float(0)?, f64::log10));
    unary("exp", |_, a| {
        let x = a.float(0)?;
        checked(x.exp(), x.is_infinite(), x.is_infinite()).map(Value::from)
    });
    unary("sin", |_, a| within(a.float(0)?, f64::MAX, f64::sin));
    unary("cos", |_, a| within(a.float(0)?, f64::MAX, f64::cos));
    unary("tan", |_, a| within(a.float(0)?, f64::MAX, f64::tan));
    unary("cot", |_, a| within(a.float(0)?, f64::MAX, |x| 1.0 / x.tan()));
    unary("asin", |_, a| within(a.float(0)?, 1.0, f64::asin));
    unary("acos", |_, a| within(a.float(0)?, 1.0, f64::acos));
    unary("atan", |_, a| Ok(a.float(0)?.atan().into()));
    unary("sinh", |_, a| Ok(a.float(0)?.sinh().into()));
    unary("cosh", |_, a| Ok(a.float(0)?.cosh().into()));
    unary("tanh", |_, a| Ok(a.float(0)?.tanh().into()));
    unary("degrees", |_, a| divide(a.float(0)?, 1f64.to_radians()).map(Value::from));
    unary("radians", |_, a| multiply(a.float(0)?, 1f64.to_radians()).map(Value::from));

    // Register the remaining functions, of which only the random ones are volatile.
    r.scalar("pi() float8", |_, _| Ok(std::f64::consts::PI.into()));
    r.scalar("atan2(float8, float8) float8", |_, a| Ok(a.float(0)?.atan2(a.float(1)?).into()));
    r.scalar("^,pow,power(float8, float8) float8", |_, a| {
        let x = a.float(0)?;
        let y = a.float(1)?;
        check_power(x, y, y.is_nan() || y.floor() == y)?;
        let infinite = x.is_infinite() || y.is_infinite();
        checked(x.powf(y), infinite, infinite || x == 0.0).map(Value::from)
    });
    r.scalar("random() float8", |cx, _| Ok(cx.random().into())).volatile();
    r.scalar("setseed(float8) void", |cx, a| {
        let seed = a.float(0)?;
        if !(-1.0..=1.0).contains(&seed) {
            bail!(
                INVALID_PARAMETER_VALUE,
                "setseed parameter {seed} is out of allowed range [-1,1]"
            );
        }
        cx.set_seed(seed.to_bits());
        Ok(Value::VOID)
    })
    .volatile();
}
