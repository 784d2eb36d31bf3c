//! Aggregates, and the running state of one over a group.

mod list;
mod moments;
mod partial;
mod regression;

use self::regression::{Estimate, Pairs};
use std::cmp::Ordering;

use crate::builtin::{Args, Registry, add_floats, narrow_float, out_of_range};
use crate::collation;
use crate::{Context, Numeric, Result, Value};
use list::{Gather, List};
use moments::{Moments, Statistic};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Aggregate(Kind);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Count,
    /// A sum or a mean of integers. 128 bits cannot overflow, so only the result is checked.
    Integers(Total),
    Fold(Fold),
    Moments(Statistic),
    Regression(Estimate),
    List(Gather),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Total {
    BigInt,
    Numeric,
    Mean,
}

/// Combines the values two at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fold {
    Sum,
    Mean,
    Min,
    Max,
    MinInLocale,
    MaxInLocale,
    BitAnd,
    BitOr,
    BitXor,
}

/// One group's running state. Count, sum, min and max allocate nothing.
#[derive(Clone, Debug)]
pub struct Accumulator {
    rows: i64,
    state: State,
}

#[derive(Clone, Debug)]
enum State {
    Count,
    /// The sum is kept as bytes, since an `i128` would pad every group's state.
    Integers(Total, [u8; 16]),
    Fold(Fold, Value),
    Moments(Box<Moments>),
    Regression(Estimate, Box<Pairs>),
    List(Box<List>),
}

impl Aggregate {
    pub fn start(self) -> Accumulator {
        let state = match self.0 {
            Kind::Count => State::Count,
            Kind::Integers(total) => State::Integers(total, [0; 16]),
            Kind::Fold(fold) => State::Fold(fold, Value::Null),
            Kind::Moments(statistic) => State::Moments(Box::new(Moments::new(statistic))),
            Kind::Regression(estimate) => State::Regression(estimate, Box::default()),
            Kind::List(gather) => State::List(Box::new(List::new(gather))),
        };
        Accumulator { rows: 0, state }
    }
}

impl Accumulator {
    /// Adds one row's arguments to the aggregate. `count(*)` is the `count` with no parameters.
    /// `percentile_cont`, `percentile_disc` and `mode` take each value in sorted order, followed by
    /// the direct argument if there is one.
    #[inline]
    pub fn update(&mut self, _context: &Context, args: &[Value]) -> Result<()> {
        self.rows += 1;
        match &mut self.state {
            State::Count => {}
            State::Integers(_, sum) => {
                *sum = (i128::from_ne_bytes(*sum) + i128::from(args.int(0)?)).to_ne_bytes()
            }
            State::Fold(fold, so_far) => fold.combine(so_far, &args[0])?,
            State::Moments(moments) => moments.add(&args[0], self.rows)?,
            State::Regression(_, pairs) => pairs.add(args.float(0)?, args.float(1)?, self.rows)?,
            State::List(list) => list.add(args)?,
        }
        Ok(())
    }

    /// Whether an update only adds integers, and so can neither take long nor enter a library.
    #[inline]
    pub fn is_trivial(&self) -> bool {
        matches!(self.state, State::Count | State::Integers(..))
    }

    /// Returns the aggregate of the rows so far. It may be called between updates, as a window
    /// does.
    pub fn finish(&self, context: &Context) -> Result<Value> {
        let rows = self.rows;
        Ok(match &self.state {
            State::Count => Value::Int(rows),
            _ if rows == 0 => Value::Null,
            State::Integers(total, sum) => {
                let sum = i128::from_ne_bytes(*sum);
                match total {
                    Total::BigInt => {
                        Value::Int(sum.try_into().map_err(|_| out_of_range("bigint"))?)
                    }
                    Total::Numeric => Numeric::scaled(sum, 0).into(),
                    Total::Mean => Numeric::scaled(sum, 0).div(&rows.into())?.into(),
                }
            }
            State::Fold(Fold::Mean, Value::Numeric(sum)) => sum.div(&rows.into())?.into(),
            State::Fold(Fold::Mean, Value::Interval(sum)) => {
                sum.scale(|part| part / rows as f64)?.into()
            }
            State::Fold(_, result) => result.clone(),
            State::Moments(moments) => moments.finish(rows)?,
            State::Regression(estimate, pairs) => pairs.finish(*estimate, rows),
            State::List(list) => list.finish(context)?,
        })
    }

    pub fn heap_bytes(&self) -> usize {
        match &self.state {
            State::Count | State::Integers(..) => 0,
            State::Fold(_, value) => value.heap_bytes(),
            State::Moments(_) => size_of::<Moments>(),
            State::Regression(..) => size_of::<Pairs>(),
            State::List(list) => list.heap_bytes(),
        }
    }
}

impl Fold {
    #[inline]
    fn combine(self, so_far: &mut Value, next: &Value) -> Result<()> {
        use Value::{Float4, Float8, Int, Interval, Null, Numeric};
        *so_far = match (self, &*so_far, next) {
            (_, Null, _) => next.clone(),
            (Fold::Min, ..) if next > so_far => return Ok(()),
            (Fold::Max, ..) if next < so_far => return Ok(()),
            // Of two equal values PostgreSQL keeps the later, except for padded text.
            (Fold::Min | Fold::Max, Value::BpChar(_), _) if next == so_far => return Ok(()),
            (Fold::Min | Fold::Max, ..) => next.clone(),
            (Fold::MinInLocale | Fold::MaxInLocale, ..) => {
                match (self, collation::compare(next, so_far)) {
                    (Fold::MinInLocale, Ordering::Greater)
                    | (Fold::MaxInLocale, Ordering::Less) => return Ok(()),
                    (_, Ordering::Equal) if matches!(next, Value::BpChar(_)) => return Ok(()),
                    _ => next.clone(),
                }
            }
            (Fold::BitAnd, Int(a), Int(b)) => Int(a & b),
            (Fold::BitOr, Int(a), Int(b)) => Int(a | b),
            (Fold::BitXor, Int(a), Int(b)) => Int(a ^ b),
            (Fold::BitAnd, Value::Text(a), Value::Text(b)) => {
                crate::bits::combine(a, b, |a, b| a & b)?
            }
            (Fold::BitOr, Value::Text(a), Value::Text(b)) => {
                crate::bits::combine(a, b, |a, b| a | b)?
            }
            (Fold::BitXor, Value::Text(a), Value::Text(b)) => {
                crate::bits::combine(a, b, |a, b| a ^ b)?
            }
            (_, Numeric(a), Numeric(b)) => Numeric(a.add(b)?),
            (_, Float4(a), Float4(b)) => Float4(narrow_float(f64::from(*a) + f64::from(*b))?),
            (_, Float8(a), Float8(b)) => Float8(add_floats(*a, *b)?),
            (_, Interval(a), Interval(b)) => Interval(a.plus(*b)?),
            _ => return Err(next.mistyped()),
        };
        Ok(())
    }
}

pub(crate) fn register_in_locale_order(r: &mut Registry) {
    use crate::Comparison::{Gt, Lt};
    for (name, fold, comparison) in [("min", Fold::MinInLocale, Lt), ("max", Fold::MaxInLocale, Gt)]
    {
        for ty in ["text", "bpchar", "anyarray"] {
            r.aggregate(format!("{name}({ty}) {ty}"), Aggregate(Kind::Fold(fold)))
                .with(|it| it.locale_comparison = Some(comparison));
        }
    }
}

pub(crate) fn register(r: &mut Registry) {
    let mut add = |declaration: &str, kind| {
        r.aggregate(declaration, Aggregate(kind));
    };
    // Register counts, sums, means and bitwise folds.
    add("count() int8", Kind::Count);
    add("count(any) int8", Kind::Count);
    add("sum(int2) int8", Kind::Integers(Total::BigInt));
    add("sum(int4) int8", Kind::Integers(Total::BigInt));
    add("sum(int8) numeric", Kind::Integers(Total::Numeric));
    for ty in ["int2", "int4", "int8"] {
        add(&format!("avg({ty}) numeric"), Kind::Integers(Total::Mean));
    }
    for ty in ["int2", "int4", "int8", "bit"] {
        for (name, fold) in
            [("bit_and", Fold::BitAnd), ("bit_or", Fold::BitOr), ("bit_xor", Fold::BitXor)]
        {
            add(&format!("{name}({ty}) {ty}"), Kind::Fold(fold));
        }
    }
    for ty in ["numeric", "interval", "float4", "float8"] {
        add(&format!("sum({ty}) {ty}"), Kind::Fold(Fold::Sum));
        match ty {
            "float4" | "float8" => {
                add(&format!("avg({ty}) float8"), Kind::Moments(Statistic::Mean))
            }
            _ => add(&format!("avg({ty}) {ty}"), Kind::Fold(Fold::Mean)),
        }
    }
    // Register the extremes. The boolean aggregates are the extremes of `bool`.
    let ordered = "int2 int4 int8 oid numeric float4 float8 text bpchar date time timestamp timestamptz interval inet pg_lsn xid8 anyarray anyenum";
    for ty in ordered.split(' ') {
        add(&format!("min({ty}) {ty}"), Kind::Fold(Fold::Min));
        add(&format!("max({ty}) {ty}"), Kind::Fold(Fold::Max));
    }
    add("bool_and,every(bool) bool", Kind::Fold(Fold::Min));
    add("bool_or(bool) bool", Kind::Fold(Fold::Max));

    // Register the statistical aggregates.
    for ty in ["int2", "int4", "int8", "numeric", "float4", "float8"] {
        let result = if ty.starts_with("float") { "float8" } else { "numeric" };
        for (names, sample, root) in [
            ("variance,var_samp", true, false),
            ("var_pop", false, false),
            ("stddev,stddev_samp", true, true),
            ("stddev_pop", false, true),
        ] {
            add(
                &format!("{names}({ty}) {result}"),
                Kind::Moments(Statistic::Spread { sample, root }),
            );
        }
    }
    add("regr_count(float8, float8) int8", Kind::Count);
    for (name, estimate) in regression::NAMED {
        add(&format!("{name}(float8, float8) float8"), Kind::Regression(estimate));
    }
    // Register the aggregates that collect their inputs in a list.
    add("mode(anyelement) anyelement", Kind::List(Gather::Mode));
    let percentile = |continuous| Kind::List(Gather::Percentile { continuous });
    add("percentile_disc(anyelement, float8) anyelement", percentile(false));
    add("percentile_disc(anyelement, float8[]) anyarray", percentile(false));
    for ty in ["float8", "interval"] {
        add(&format!("percentile_cont({ty}, float8) {ty}"), percentile(true));
        add(&format!("percentile_cont({ty}, float8[]) {ty}[]"), percentile(true));
    }

    for (declaration, gather) in [
        ("string_agg(text, text) text", Gather::Joined),
        ("string_agg(bytea, bytea) bytea", Gather::Joined),
        ("array_agg(anynonarray) anyarray", Gather::Array),
        ("array_agg(anyarray) anyarray", Gather::Arrays),
        ("json_agg(anyelement) json", Gather::Json),
        ("jsonb_agg(anyelement) jsonb", Gather::Jsonb),
        ("json_object_agg(any, any) json", Gather::JsonObject),
        ("jsonb_object_agg(any, any) jsonb", Gather::JsonbObject),
    ] {
        r.aggregate(declaration, Aggregate(Kind::List(gather))).takes_nulls();
    }
}
