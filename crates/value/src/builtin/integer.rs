//! Integer arithmetic. All widths are computed in 64 bits, then checked against the result's type.

use std::fmt::Display;

use super::{Args, Registry, ScalarFn};
use crate::{Result, SqlError, Value, error};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Operation {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
}

/// An arithmetic operator on integers, with the width of its result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IntOp {
    operation: Operation,
    bits: u8,
}

impl IntOp {
    /// Fails on overflow of the operator's result type, and on division by zero.
    #[inline]
    pub fn apply(self, left: i64, right: i64) -> Result<i64> {
        let result = match self.operation {
            Operation::Add => left.checked_add(right),
            Operation::Subtract => left.checked_sub(right),
            Operation::Multiply => left.checked_mul(right),
            _ if right == 0 => return Err(division_by_zero()),
            Operation::Divide => left.checked_div(right),
            Operation::Remainder => Some(left.wrapping_rem(right)),
        };
        fit(result, self.bits)
    }
}

#[inline]
fn wrap(value: i64, bits: u8) -> i64 {
    value << (64 - bits) >> (64 - bits)
}

#[inline]
fn fit(result: Option<i64>, bits: u8) -> Result<i64> {
    match result {
        Some(value) if wrap(value, bits) == value => Ok(value),
        _ if bits == 16 => Err(out_of_range("smallint")),
        _ if bits == 32 => Err(out_of_range("integer")),
        _ => Err(out_of_range("bigint")),
    }
}

#[cold]
pub(crate) fn out_of_range(ty: impl Display) -> SqlError {
    error!(NUMERIC_VALUE_OUT_OF_RANGE, "{ty} out of range")
}

#[cold]
pub(crate) fn division_by_zero() -> SqlError {
    error!(DIVISION_BY_ZERO, "division by zero")
}

pub(super) fn register(r: &mut Registry) {
    register_width::<16>(r, "int2", &[]);
    register_width::<32>(r, "int4", &["int2"]);
    register_width::<64>(r, "int8", &["int2", "int4"]);
    r.scalar("pg_size_pretty(int8) text", |_, a| Ok(pretty_size(a.int(0)?).into()));
    r.scalar("pg_size_pretty(numeric) text", |_, a| match a.numeric(0)?.as_small() {
        Some((bytes, 0)) => Ok(pretty_size(bytes).into()),
        _ => Err(SqlError::unsupported("pg_size_pretty of a fraction or of more than a bigint")),
    });
    r.scalar("to_hex(int4) text", |_, a| Ok(format!("{:x}", a.int(0)? as u32).into()));
    r.scalar("to_hex(int8) text", |_, a| Ok(format!("{:x}", a.int(0)?).into()));
}

fn register_width<const BITS: u8>(r: &mut Registry, ty: &str, narrower: &[&str]) {
    use Operation::*;
    #[inline]
    fn call(operation: Operation, bits: u8, a: &[Value]) -> Result<Value> {
        IntOp { operation, bits }.apply(a.int(0)?, a.int(1)?).map(Value::Int)
    }
    let arithmetic: [(&str, Operation, ScalarFn); 5] = [
        ("+", Add, |_, a| call(Add, BITS, a)),
        ("-", Subtract, |_, a| call(Subtract, BITS, a)),
        ("*", Multiply, |_, a| call(Multiply, BITS, a)),
        ("/", Divide, |_, a| call(Divide, BITS, a)),
        ("%,mod", Remainder, |_, a| call(Remainder, BITS, a)),
    ];
    for (name, operation, body) in arithmetic {
        let mixed = narrower
            .iter()
            .filter(|_| operation != Remainder)
            .flat_map(|&other| [(ty, other), (other, ty)]);
        for (left, right) in mixed.chain([(ty, ty)]) {
            r.scalar(format!("{name}({left}, {right}) {ty}"), body)
                .with(|op| op.int_op = Some(IntOp { operation, bits: BITS }));
        }
    }

    let unary = format!("({ty}) {ty}");
    let binary = format!("({ty}, {ty}) {ty}");
    let shift = format!("({ty}, int4) {ty}");
    r.scalar(format!("+{unary}"), |_, a| Ok(a[0].clone()));
    r.scalar(format!("-{unary}"), |_, a| fit(a.int(0)?.checked_neg(), BITS).map(Value::Int));
    r.scalar(format!("@,abs{unary}"), |_, a| fit(a.int(0)?.checked_abs(), BITS).map(Value::Int));
    r.scalar(format!("~{unary}"), |_, a| Ok((!a.int(0)?).into()));
    r.scalar(format!("&{binary}"), |_, a| Ok((a.int(0)? & a.int(1)?).into()));
    r.scalar(format!("|{binary}"), |_, a| Ok((a.int(0)? | a.int(1)?).into()));
    r.scalar(format!("#{binary}"), |_, a| Ok((a.int(0)? ^ a.int(1)?).into()));
    // The distance wraps as it does in C, where a smallint is shifted as an int.
    r.scalar(format!("<<{shift}"), |_, a| {
        Ok(wrap(a.int(0)? << (a.int(1)? as u8 % BITS.max(32)), BITS).into())
    });
    r.scalar(format!(">>{shift}"), |_, a| {
        Ok((a.int(0)? >> (a.int(1)? as u8 % BITS.max(32))).into())
    });
    if BITS > 16 {
        r.scalar(format!("gcd{binary}"), |_, a| {
            fit(gcd(a.int(0)?, a.int(1)?).try_into().ok(), BITS).map(Value::Int)
        });
        r.scalar(format!("lcm{binary}"), |_, a| {
            let x = a.int(0)?;
            let y = a.int(1)?;
            let multiple = (x.unsigned_abs() / gcd(x, y).max(1)).checked_mul(y.unsigned_abs());
            fit(multiple.and_then(|multiple| multiple.try_into().ok()), BITS).map(Value::Int)
        });
    }
}

/// Writes a size in the smallest unit that keeps the number under 10,240.
fn pretty_size(bytes: i64) -> String {
    let mut size = bytes;
    let mut unit = "bytes";
    for (power, larger) in (1..).zip(["kB", "MB", "GB", "TB", "PB"]) {
        if size.unsigned_abs() >= 10_240 {
            size = (bytes / (1 << (10 * power - 1)) + bytes.signum()) / 2;
            unit = larger;
        }
    }
    format!("{size} {unit}")
}

fn gcd(a: i64, b: i64) -> u64 {
    let mut a = a.unsigned_abs();
    let mut b = b.unsigned_abs();
    while b != 0 {
        (a, b) = (b, a % b);
    }
    a
}
