//! The SQL standard's views. Each shows only objects on which the current role has some right, and
//! the views differ in which rights count.

mod constraints;
mod domains;
mod fixed;
mod grants;
mod routines;
mod tables;
mod types;
mod usage;

use std::sync::Arc;

use ledgerline_catalog::{ColumnId, Oid, Privileges, Relation, Secured};
use ledgerline_value::interrupt::checkpoint;
pub(super) use types::functions;

use super::classes::relkind;
use crate::Context;
use crate::system_object::relation::Row;
use crate::system_object::{Key, SystemRelation, row};

/// What a role may be allowed on a column.
const ON_COLUMNS: Privileges = Privileges::ALL_ON_COLUMN;
/// The standard hides a table's constraints and triggers from a role that may only read it.
const BEYOND_READING: Privileges = Privileges::ALL_ON_TABLE.without(Privileges::SELECT);

pub(super) fn relations() -> Vec<SystemRelation> {
    let all = [
        constraints::relations(),
        domains::relations(),
        fixed::relations(),
        grants::relations(),
        routines::relations(),
        tables::relations(),
        types::relations(),
        usage::relations(),
    ];
    all.into_iter().flatten().collect()
}

/// Declares a view as [`SystemRelation::new`] does, with the columns that [`expand`] reads.
fn view(
    oid: Oid,
    name: &'static str,
    columns: &str,
    rows: fn(&Context) -> Vec<Row>,
) -> SystemRelation {
    SystemRelation::new(oid, name, &expand(columns), rows)
}

/// Writes out each `x_*`, which stands for `x_catalog`, `x_schema` and `x_name`. As with any other
/// column, `=null` may follow.
fn expand(columns: &str) -> String {
    let expanded = columns.split(',').map(|column| match column.split_once('*') {
        Some((x, constant)) => {
            format!("{x}catalog name{constant},{x}schema name{constant},{x}name name{constant}")
        }
        None => column.to_owned(),
    });
    expanded.collect::<Vec<_>>().join(",")
}

fn yes(condition: bool) -> &'static str {
    if condition { "YES" } else { "NO" }
}

/// Returns the three columns that name an object. Nearly every row has some, so this is where a
/// view notices a cancel and pays for its memory.
fn name(cx: &Context, schema: Oid, name: &str) -> Row {
    checkpoint();
    row![&*cx.catalog.database().name, cx.catalog.schema_name(schema), name]
}

fn table_name(cx: &Context, table: &Relation) -> Row {
    name(cx, table.schema, &table.name)
}

fn owns(cx: &Context, object: &dyn Secured) -> bool {
    cx.catalog.acts_as(cx.path.role, object.owner())
}

/// Whether the current role owns the relation, or has any of `privileges` on it or on a column.
fn has_any(cx: &Context, table: &Relation, privileges: Privileges) -> bool {
    owns(cx, table) || cx.catalog.any_column_privileges(cx.path.role, table).intersects(privileges)
}

fn is_column_visible(cx: &Context, table: &Relation, id: ColumnId) -> bool {
    owns(cx, table) || cx.catalog.column_privileges(cx.path.role, table, id) != Privileges::NONE
}

fn is_visible(cx: &Context, object: &dyn Secured) -> bool {
    owns(cx, object) || cx.catalog.privileges(cx.path.role, object) != Privileges::NONE
}

/// The standard knows no materialized views, and counts sequences and row types apart.
fn is_table_or_view(relation: &Relation) -> bool {
    matches!(relkind(relation), "r" | "p" | "v")
}

/// Lists the tables and views that the current role owns, or on which it has any of `privileges`.
fn tables_with(cx: &Context, privileges: Privileges) -> impl Iterator<Item = &Arc<Relation>> {
    tables_named(cx, Key::Any, privileges)
}

/// The same, but it may leave out those that lack the key.
fn tables_named<'c>(
    cx: &'c Context,
    key: Key<'_>,
    privileges: Privileges,
) -> impl Iterator<Item = &'c Arc<Relation>> + use<'c> {
    key.relations(&cx.catalog).filter(move |it| {
        is_table_or_view(it)
            && cx.refuse_foreign_temporary(it.schema).is_ok()
            && has_any(cx, it, privileges)
    })
}
