//! Taking a `pg_snapshot` or a `txid_snapshot` apart.

use super::{Args, Registry};
use crate::{Result, Value, XidSnapshot};

pub(super) fn register(r: &mut Registry) {
    for (prefix, id) in [("pg", "xid8"), ("txid", "int8")] {
        let ty = format!("{prefix}_snapshot");
        r.scalar(format!("{ty}_xmin({ty}) {id}"), |_, a| Ok(snapshot(&a[0])?.xmin.into()));
        r.scalar(format!("{ty}_xmax({ty}) {id}"), |_, a| Ok(snapshot(&a[0])?.xmax.into()));
        r.set(format!("{ty}_xip({ty}) {id}"), |_, a| {
            Ok(Box::new(snapshot(&a[0])?.open.into_iter().map(|id| Ok(id.into()))))
        });
        r.scalar(format!("{prefix}_visible_in_snapshot({id}, {ty}) bool"), |_, a| {
            Ok(snapshot(&a[1])?.has_ended(a.int(0)?).into())
        });
    }
}

fn snapshot(value: &Value) -> Result<XidSnapshot> {
    value.as_str().and_then(XidSnapshot::parse).ok_or_else(|| value.mistyped())
}
