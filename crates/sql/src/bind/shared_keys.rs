//! A volatile key of a sort, a group or a window that is written like another expression of its query is
//! that expression, and is computed once. So `SELECT random() … ORDER BY random()` comes out sorted.

use std::convert::Infallible;

use ledgerline_value::Result;

use super::Binder;
use super::group::is_subquery;
use super::select::Targets;
use crate::expr::{ColId, Expr, Kind};

/// Whether two copies of it could have different values.
pub(crate) fn varies(value: &Expr) -> bool {
    let is_volatile = |it: &Expr| matches!(&it.kind, Kind::Subquery(query) if query.volatile);
    value.is_volatile() || value.find(&is_volatile).is_some()
}

/// Makes each copy of a volatile key in `expr` read the key's column. Each subquery runs by itself, so
/// a key that has one has no copies.
pub(super) fn read_key(expr: &mut Expr, (id, key): &(ColId, Expr)) {
    if key.find(&is_subquery).is_none() {
        let Ok(read) = expr.rewrite::<Infallible>(&mut |node| {
            Ok(node.is_written_like(key).then(|| node.stored_in(*id)))
        });
        *expr = read;
    } else if expr.location == key.location && *expr == *key {
        *expr = expr.stored_in(*id);
    }
}

impl Binder<'_> {
    /// A clause's key. If it is volatile and written like a target or an earlier key, it is that one.
    pub(super) fn shared_key(&self, targets: &mut Targets, key: Expr) -> Result<Expr> {
        if !varies(&key) {
            return Ok(key);
        }
        self.require_unhoisted(&key)?;
        let mut others = targets.exprs.iter().chain(&targets.volatile_keys);
        if let Some(other) = others.find(|other| other.is_written_like(&key)) {
            return Ok(other.clone());
        }
        targets.volatile_keys.push(key.clone());
        Ok(key)
    }
}
