//! Ranges' constructors, operators and functions.

use super::args::Args;
use super::{Registry, ScalarFn};
use crate::range::{Bound, Cut};
use crate::{Range, Result, Type, Value, bail, error};

pub(super) fn register(r: &mut Registry) {
    let constructors: [(&str, &str, ScalarFn); 6] = [
        ("int4range", "int4", |_, a| construct(&Type::Int4, a)),
        ("int8range", "int8", |_, a| construct(&Type::Int8, a)),
        ("numrange", "numeric", |_, a| construct(&Type::Numeric, a)),
        ("daterange", "date", |_, a| construct(&Type::Date, a)),
        ("tsrange", "timestamp", |_, a| construct(&Type::Timestamp, a)),
        ("tstzrange", "timestamptz", |_, a| construct(&Type::TimestampTz, a)),
    ];
    let tests: [(&str, ScalarFn); 8] = [
        ("@>", |_, a| Ok(a.range(0)?.contains(a.range(1)?).into())),
        ("<@", |_, a| Ok(a.range(1)?.contains(a.range(0)?).into())),
        ("&&", |_, a| Ok(a.range(0)?.overlaps(a.range(1)?).into())),
        ("<<", |_, a| test(a, |a, b| a[1] <= b[0])),
        (">>", |_, a| test(a, |a, b| a[0] >= b[1])),
        ("&<", |_, a| test(a, |a, b| a[1] <= b[1])),
        ("&>", |_, a| test(a, |a, b| a[0] >= b[0])),
        ("-|-", |_, a| test(a, |a, b| a[1] == b[0] || a[0] == b[1])),
    ];
    let combinations: [(&str, ScalarFn); 4] = [
        ("+", |_, a| Ok(a.range(0)?.union(a.range(1)?)?.into())),
        ("-", |_, a| Ok(a.range(0)?.difference(a.range(1)?)?.into())),
        ("*", |_, a| Ok(a.range(0)?.intersection(a.range(1)?).into())),
        ("range_merge", |_, a| Ok(a.range(0)?.merge(a.range(1)?).into())),
    ];
    let properties: [(&str, ScalarFn); 5] = [
        ("isempty", |_, a| Ok(a.range(0)?.ends().is_none().into())),
        ("lower_inc", |_, a| Ok(bound(a, 0)?.is_some_and(|it| it.1).into())),
        ("upper_inc", |_, a| Ok(bound(a, 1)?.is_some_and(|it| it.1).into())),
        ("lower_inf", |_, a| Ok(bound(a, 0)?.is_some_and(|it| it.0.is_null()).into())),
        ("upper_inf", |_, a| Ok(bound(a, 1)?.is_some_and(|it| it.0.is_null()).into())),
    ];
    for (ty, sub, constructor) in constructors {
        r.scalar(format!("{ty}({sub}, {sub}, text?) {ty}"), constructor).takes_nulls();
        for (name, body) in tests {
            r.scalar(format!("{name}({ty}, {ty}) bool"), body);
        }
        for (name, body) in combinations {
            r.scalar(format!("{name}({ty}, {ty}) {ty}"), body);
        }
        for (name, body) in properties {
            r.scalar(format!("{name}({ty}) bool"), body);
        }
        r.scalar(format!("@>({ty}, {sub}) bool"), |_, a| Ok(a.range(0)?.has(&a[1]).into()));
        r.scalar(format!("<@({sub}, {ty}) bool"), |_, a| Ok(a.range(1)?.has(&a[0]).into()));
        r.scalar(format!("lower({ty}) {sub}"), |_, a| {
            Ok(bound(a, 0)?.map(|it| it.0.clone()).into())
        });
        r.scalar(format!("upper({ty}) {sub}"), |_, a| {
            Ok(bound(a, 1)?.map(|it| it.0.clone()).into())
        });
    }
}

fn construct(subtype: &Type, args: &[Value]) -> Result<Value> {
    if args.get(2).is_some_and(Value::is_null) {
        bail!(DATA_EXCEPTION, "range constructor flags argument must not be null");
    }
    let flags = args.optional_str(2).unwrap_or("[)");
    let &[open @ (b'[' | b'('), close @ (b']' | b')')] = flags.as_bytes() else {
        return Err(error!(SYNTAX_ERROR, "invalid range bound flags")
            .with_hint("Valid values are \"[]\", \"[)\", \"(]\", and \"()\"."));
    };
    let (lower, upper) = ((args[0].clone(), open == b'['), (args[1].clone(), close == b']'));
    Range::new(subtype, lower, upper).map(Value::from)
}

fn test(args: &[Value], test: fn(&[Cut; 2], &[Cut; 2]) -> bool) -> Result<Value> {
    Ok(args.range(0)?.test(args.range(1)?, test).into())
}

fn bound(args: &[Value], end: usize) -> Result<Option<Bound<&Value>>> {
    Ok(args.range(0)?.bounds().map(|bounds| bounds[end]))
}
