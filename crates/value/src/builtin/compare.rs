//! The six comparisons, for every type that has them.

use super::{Comparison, Registry, ScalarFn};
use crate::Value;

/// The families of comparable types. Within a family, any two types compare without a cast.
const FAMILIES: &[&[&str]] = &[
    &["int2", "int4", "int8"],
    &["float4", "float8"],
    &["text", "name"],
    &["bool"],
    &["oid"],
    &["numeric"],
    &["char"],
    &["bpchar"],
    &["bytea"],
    &["bit"],
    &["varbit"],
    &["uuid"],
    &["inet"],
    &["pg_lsn"],
    &["xid8"],
    &["date"],
    &["time"],
    &["timestamp"],
    &["timestamptz"],
    &["interval"],
    &["jsonb"],
    &["tsvector"],
    &["tsquery"],
    &["int4range"],
    &["int8range"],
    &["numrange"],
    &["daterange"],
    &["tsrange"],
    &["tstzrange"],
    &["anyenum"],
    &["anyarray"],
    &["record"],
    &["oidvector"],
];

pub(super) fn register(r: &mut Registry) {
    let operators: [(&str, Comparison, ScalarFn); 6] = [
        ("=", Comparison::Eq, |_, a| Ok((a[0] == a[1]).into())),
        ("<>", Comparison::Ne, |_, a| Ok((a[0] != a[1]).into())),
        ("<", Comparison::Lt, |_, a| Ok((a[0] < a[1]).into())),
        ("<=", Comparison::Le, |_, a| Ok((a[0] <= a[1]).into())),
        (">", Comparison::Gt, |_, a| Ok((a[0] > a[1]).into())),
        (">=", Comparison::Ge, |_, a| Ok((a[0] >= a[1]).into())),
    ];
    for (name, comparison, body) in operators {
        let mut pairs: Vec<_> = FAMILIES.iter().flat_map(|family| pairs_of(family)).collect();
        if matches!(comparison, Comparison::Eq | Comparison::Ne) {
            pairs.extend([("xid", "xid"), ("xid", "int4"), ("aclitem", "aclitem")]);
        }
        for (left, right) in pairs {
            r.scalar(format!("{name}({left}, {right}) bool"), body)
                .with(|op| op.comparison = Some(comparison));
        }
    }

    fn nulls(args: &[Value]) -> i64 {
        args.iter().filter(|arg| arg.is_null()).count() as i64
    }
    r.scalar("num_nulls(any...) int4", |_, a| Ok(nulls(a).into())).takes_nulls();
    r.scalar("num_nonnulls(any...) int4", |_, a| Ok((a.len() as i64 - nulls(a)).into()))
        .takes_nulls();
}

pub(super) fn pairs_of<'a>(types: &'a [&'a str]) -> impl Iterator<Item = (&'a str, &'a str)> {
    types.iter().flat_map(move |&left| types.iter().map(move |&right| (left, right)))
}
