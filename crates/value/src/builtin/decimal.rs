//! Operators and functions on `numeric`.

use super::{Args, Registry, ScalarFn, out_of_range};
use crate::{Numeric, Result, Value, bail};

pub(super) fn register(r: &mut Registry) {
    // Register the operators and functions of two numbers.
    let mut binary = |names: &str, body: ScalarFn| {
        r.scalar(format!("{names}(numeric, numeric) numeric"), body);
    };
    binary("+", |_, a| a.numeric(0)?.add(a.numeric(1)?).map(Value::from));
    binary("-", |_, a| a.numeric(0)?.sub(a.numeric(1)?).map(Value::from));
    binary("*", |_, a| a.numeric(0)?.mul(a.numeric(1)?).map(Value::from));
    binary("/", |_, a| a.numeric(0)?.div(a.numeric(1)?).map(Value::from));
    binary("%,mod", |_, a| a.numeric(0)?.rem(a.numeric(1)?).map(Value::from));
    binary("div", |_, a| a.numeric(0)?.div_whole(a.numeric(1)?).map(Value::from));
    binary("^,pow,power", |_, a| a.numeric(0)?.pow(a.numeric(1)?).map(Value::from));
    binary("gcd", |_, a| gcd(a.numeric(0)?, a.numeric(1)?).map(Value::from));
    binary("lcm", |_, a| {
        let x = a.numeric(0)?;
        let y = a.numeric(1)?;
        let divisor = gcd(x, y)?;
        let multiple = if divisor.signum() == 0 {
            divisor.clone()
        } else {
            x.div_whole(&divisor)?.mul(y)?.abs()
        };
        multiple.round(divisor.scale().unwrap_or(0)).map(Value::from)
    });
    binary("log", |_, a| a.numeric(1)?.log(a.numeric(0)?).map(Value::from));

    // Register the operators and functions of one number.
    let mut unary = |names: &str, body: ScalarFn| {
        r.scalar(format!("{names}(numeric) numeric"), body);
    };
    unary("+", |_, a| Ok(a[0].clone()));
    unary("-", |_, a| Ok(a.numeric(0)?.negate().into()));
    unary("@,abs", |_, a| Ok(a.numeric(0)?.abs().into()));
    unary("ceil,ceiling", |_, a| a.numeric(0)?.ceil().map(Value::from));
    unary("floor", |_, a| a.numeric(0)?.floor().map(Value::from));
    unary("sqrt", |_, a| a.numeric(0)?.sqrt().map(Value::from));
    unary("exp", |_, a| a.numeric(0)?.exp().map(Value::from));
    unary("ln", |_, a| a.numeric(0)?.ln().map(Value::from));
    unary("log,log10", |_, a| a.numeric(0)?.log(&10.into()).map(Value::from));
    unary("trim_scale", |_, a| Ok(a.numeric(0)?.trim_scale().into()));
    unary("sign", |_, a| {
        let number = a.numeric(0)?;
        Ok(if number.is_nan() { Numeric::NAN } else { number.signum().into() }.into())
    });

    // Register the functions that take or return other types too.
    r.scalar("round(numeric, int4?) numeric", |_, a| {
        a.numeric(0)?.round(digits(a)).map(Value::from)
    });
    r.scalar("trunc(numeric, int4?) numeric", |_, a| {
        a.numeric(0)?.trunc(digits(a)).map(Value::from)
    });
    r.scalar("scale(numeric) int4", |_, a| Ok(a.numeric(0)?.scale().into()));
    r.scalar("min_scale(numeric) int4", |_, a| Ok(a.numeric(0)?.trim_scale().scale().into()));
    r.scalar("factorial(int8) numeric", |_, a| match a.int(0)? {
        n @ 0..=32_177 => {
            (2..=n).try_fold(Numeric::ONE, |product, n| product.mul(&n.into())).map(Value::from)
        }
        _ => Err(out_of_range("the argument of factorial is")),
    });
    r.scalar("width_bucket(float8, float8, float8, int4) int4", |_, a| {
        let exact = |index| Numeric::parse(&format!("{:e}", a.float(index)?));
        width_bucket([&exact(0)?, &exact(1)?, &exact(2)?], a.int(3)?)
    });
    r.scalar("width_bucket(numeric, numeric, numeric, int4) int4", |_, a| {
        width_bucket([a.numeric(0)?, a.numeric(1)?, a.numeric(2)?], a.int(3)?)
    });
}

fn digits(args: &[Value]) -> i32 {
    args.get(1).and_then(Value::as_int).unwrap_or(0) as i32
}

fn gcd(a: &Numeric, b: &Numeric) -> Result<Numeric> {
    let (Some(a_scale), Some(b_scale)) = (a.scale(), b.scale()) else { return Ok(Numeric::NAN) };
    let mut a = a.abs();
    let mut b = b.abs();
    while b.signum() != 0 {
        (b, a) = (a.rem(&b)?, b);
    }
    a.round(a_scale.max(b_scale))
}

fn width_bucket([value, from, to]: [&Numeric; 3], count: i64) -> Result<Value> {
    if count <= 0 || value.is_nan() || !from.is_finite() || !to.is_finite() || from == to {
        bail!(
            INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION,
            "width_bucket needs a number, two different finite bounds and a count above zero"
        );
    }
    let direction = from.cmp(to);
    let bucket = if value.cmp(from) == direction {
        Numeric::ZERO
    } else if value.cmp(to) != direction {
        Numeric::from(count + 1)
    } else {
        value.sub(from)?.mul(&count.into())?.div_whole(&to.sub(from)?)?.add(&Numeric::ONE)?
    };
    bucket.to_int::<i32>("integer").map(Value::from)
}
