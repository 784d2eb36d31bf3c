//! What `EXCLUDE` and `USING gist` may say.

use ledgerline_catalog::{Exclusion, Index, IndexKey, IndexMethod, Relation};
use ledgerline_value::{Category, Result, SqlError, Type, bail};
use pg_query::protobuf::Constraint;

use super::constraint::{Contents, column_ids};
use super::syntax::{each, refuse, required, strings};
use super::{index, stored_sql};
use crate::Context;

pub(super) async fn add(
    cx: &mut Context,
    table: &mut Relation,
    constraint: &Constraint,
    contents: Contents,
) -> Result<()> {
    let method = match constraint.access_method.as_str() {
        "gist" => IndexMethod::Gist,
        "btree" => IndexMethod::BTree,
        name => return Err(SqlError::unsupported(format_args!("EXCLUDE USING {name}"))),
    };
    cx.require_create_in(table.schema)?;
    let (mut keys, mut range_position) = (Vec::new(), None);
    for pair in each!(constraint.exclusions, List) {
        let element = *required(&each!(pair.items, IndexElem).next())?;
        let operator = strings(&required(&each!(pair.items, List).next())?.items);
        let key = index::key(cx, table, method, element)?;
        refuse(key.descending || key.nulls_first, "an order in an exclusion constraint")?;
        let is_range = method == IndexMethod::Gist && key.ty.base().subtype().is_some();
        match operator.strip_prefix(&["pg_catalog"]).unwrap_or(&operator) {
            ["="] => {}
            ["&&"] if is_range => refuse(
                range_position.replace(keys.len()).is_some(),
                "an exclusion constraint with more than one &&",
            )?,
            other => {
                let (name, ty, method) = (other.join("."), &key.ty, method.name());
                let what = format_args!("{name} on {ty} in EXCLUDE USING {method}");
                return Err(SqlError::unsupported(what)
                    .with_hint("With gist, compare any keys with = and one range with &&."));
            }
        }
        keys.push(key);
    }
    if let Some(position) = range_position {
        keys[position..].rotate_left(1);
    }
    let mut index = Index {
        include: column_ids(table, &constraint.including, "named in key")?,
        constraint: Some(0),
        options: index::storage_options(method, &constraint.indexspace, &constraint.options)?,
        method,
        exclusion: Some(Exclusion {
            is_unique: false,
            range_position,
            deferrable: constraint.deferrable,
            initially_deferred: constraint.initdeferred,
        }),
        ..index::unbuilt(&constraint.conname, keys)
    };
    if let Some(node) = &constraint.where_clause {
        let (scalar, predicate) =
            stored_sql::condition(cx, node, table, "index predicate", "WHERE")?;
        index::require_immutable(&scalar, "predicate")?;
        index.predicate = Some(predicate);
    }
    index::add(cx, table, index, false, contents).await
}

/// A GiST index is an ordered tree here. That is of use for ranges and for the types of `btree_gist`, and
/// of none for text search or arrays.
pub(super) fn check_gist_index(index: &Index) -> Result<()> {
    if index.unique {
        bail!(FEATURE_NOT_SUPPORTED, "access method \"gist\" does not support unique indexes");
    }
    // A column's type may have been changed since the constraint was made.
    if index.exclusion.is_some_and(|it| it.range_position.is_some())
        && let ty = required(&index.keys.last())?.ty.base()
        && ty.subtype().is_none()
    {
        bail!(UNDEFINED_FUNCTION, "operator does not exist: {ty} && {ty}");
    }
    for IndexKey { ty, descending, nulls_first, .. } in &index.keys {
        refuse(*descending || *nulls_first, "an order in a GiST index")?;
        let is_scalar = matches!(ty.base(), Type::Uuid | Type::Bytea)
            || !matches!(ty.category(), Category::Array | Category::Composite | Category::User);
        refuse(!is_scalar, &format!("a GiST index on {ty}"))?;
    }
    Ok(())
}
