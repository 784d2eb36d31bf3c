//! Functions on `inet`.

use std::cmp::Ordering;

use super::{Args, Registry};
use crate::{Result, Value};

pub(super) fn register(r: &mut Registry) {
    r.scalar("<<(inet, inet) bool", |_, a| nests(a, Ordering::is_lt));
    r.scalar("<<=(inet, inet) bool", |_, a| nests(a, Ordering::is_le));
    r.scalar(">>(inet, inet) bool", |_, a| nests(a, Ordering::is_gt));
    r.scalar(">>=(inet, inet) bool", |_, a| nests(a, Ordering::is_ge));
    r.scalar("&&(inet, inet) bool", |_, a| nests(a, |_| true));
    r.scalar("host(inet) text", |_, a| Ok(a.inet(0)?.host().into()));
    r.scalar("masklen(inet) int4", |_, a| Ok(i32::from(a.inet(0)?.bits).into()));
    r.scalar("family(inet) int4", |_, a| {
        Ok(Value::Int(if a.inet(0)?.address.is_ipv4() { 4 } else { 6 }))
    });
}

fn nests(args: &[Value], test: fn(Ordering) -> bool) -> Result<Value> {
    Ok(args.inet(0)?.nesting(args.inet(1)?).is_some_and(test).into())
}
