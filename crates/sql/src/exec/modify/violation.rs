//! The errors for broken constraints, in PostgreSQL's words.

use ledgerline_catalog::{ColumnId, ForeignKey, Index, IndexKey, KeySource, Privileges, Relation};
use ledgerline_planner::Command;
use ledgerline_planner::write_rules::PARTITION_CHECK;
use ledgerline_value::builtin::quote_ident;
use ledgerline_value::{SqlError, Value, error, wire};

use crate::Context;

/// PostgreSQL cuts each value of a failing row to this many bytes.
const SHOWN_BYTES: usize = 64;
/// It shows keys whole. No key of an index is this long, unless its text is far larger than its value.
const SHOWN_KEY_BYTES: usize = 1 << 20;

fn about(cx: &Context, table: &Relation, error: SqlError) -> SqlError {
    error.with_table(cx.catalog.schema_name(table.schema), &table.name)
}

/// An error's detail quotes values of a row, which a role must not learn unless it could read them.
fn may_read(cx: &Context, table: &Relation, columns: impl IntoIterator<Item = ColumnId>) -> bool {
    let columns = Vec::from_iter(columns);
    [cx.path.role].into_iter().chain(cx.role_behind_key_action()).all(|role| {
        let columns = columns.iter().copied();
        cx.catalog.shows_every_row(role, table)
            && cx.catalog.require_on_columns(role, table, Privileges::SELECT, columns).is_ok()
    })
}

/// An expression is taken to read every column.
fn may_read_key(cx: &Context, table: &Relation, keys: &[IndexKey]) -> bool {
    let columns: Option<Vec<_>> = keys.iter().map(IndexKey::column).collect();
    may_read(cx, table, columns.unwrap_or_else(|| table.live_columns().map(|it| it.0).collect()))
}

fn with_failing_row(cx: &Context, table: &Relation, row: &[Value], error: SqlError) -> SqlError {
    let error = about(cx, table, error);
    let readable: Vec<_> =
        table.live_columns().filter(|(id, _)| may_read(cx, table, [*id])).collect();
    if readable.is_empty() {
        return error;
    }
    let names: Vec<_> = readable.iter().map(|(_, column)| column.name.as_str()).collect();
    let names = match cx.catalog.privileges(cx.path.role, table).contains(Privileges::SELECT) {
        true => String::new(),
        false => format!("({}) = ", names.join(", ")),
    };
    let values = readable.iter().map(|&(id, _)| wire::excerpt(&cx.env, &row[id], SHOWN_BYTES));
    let values = values.collect::<Vec<_>>().join(", ");
    error.with_detail(format!("Failing row contains {names}({values})."))
}

fn key_text(cx: &Context, names: impl Iterator<Item = String>, values: &[Value]) -> String {
    let values: Vec<_> =
        values.iter().map(|value| wire::excerpt(&cx.env, value, SHOWN_KEY_BYTES)).collect();
    format!("Key ({})=({})", names.collect::<Vec<_>>().join(", "), values.join(", "))
}

fn index_key(cx: &Context, table: &Relation, keys: &[IndexKey], values: &[Value]) -> String {
    let names = keys.iter().map(|key| match &key.source {
        KeySource::Column(id) => quote_ident(&table.columns[*id].name),
        KeySource::Expression(expression) => expression.sql.clone(),
    });
    key_text(cx, names, values)
}

fn column_key(cx: &Context, table: &Relation, columns: &[ColumnId], values: &[Value]) -> String {
    if !may_read(cx, table, columns.iter().copied()) {
        return "Key".to_owned();
    }
    key_text(cx, columns.iter().map(|&id| table.columns[id].name.clone()), values)
}

#[cold]
pub fn not_null(cx: &Context, table: &Relation, column: ColumnId, row: &[Value]) -> SqlError {
    let (name, column) = (&table.name, &table.columns[column].name);
    let error = error!(
        NOT_NULL_VIOLATION,
        "null value in column \"{column}\" of relation \"{name}\" violates not-null constraint"
    );
    with_failing_row(cx, table, row, error).with_column(column)
}

#[cold]
pub fn check(cx: &Context, table: &Relation, name: &str, row: &[Value]) -> SqlError {
    if name == PARTITION_CHECK {
        let error = error!(
            CHECK_VIOLATION,
            "new row for relation \"{}\" violates partition constraint", table.name
        );
        return with_failing_row(cx, table, row, error);
    }
    let error = error!(
        CHECK_VIOLATION,
        "new row for relation \"{}\" violates check constraint \"{name}\"", table.name
    );
    with_failing_row(cx, table, row, error).with_constraint(name)
}

#[cold]
pub fn outside_view(cx: &Context, table: &Relation, view: &str, row: &[Value]) -> SqlError {
    let error =
        error!(WITH_CHECK_OPTION_VIOLATION, "new row violates check option for view \"{view}\"");
    with_failing_row(cx, table, row, error)
}

#[cold]
pub fn duplicate(cx: &Context, table: &Relation, name: &str, key: &[Value]) -> SqlError {
    let error =
        error!(UNIQUE_VIOLATION, "duplicate key value violates unique constraint \"{name}\"");
    let mut error = about(cx, table, error).with_constraint(name);
    error.detail = (table.indexes().find(|index| index.name == name))
        .filter(|index| may_read_key(cx, table, &index.keys))
        .map(|index| format!("{} already exists.", index_key(cx, table, &index.keys, key)));
    error
}

/// The error for a row whose primary key is already taken.
#[cold]
pub fn duplicate_row(cx: &Context, table: &Relation, row: &[Value]) -> SqlError {
    let Some(index) = table.table().and_then(|table| table.primary_key.as_ref()) else {
        return error!(DATA_CORRUPTED, "a row id of \"{}\" was given out twice", table.name);
    };
    let key: Vec<_> =
        index.keys.iter().filter_map(|key| Some(row[key.column()?].clone())).collect();
    duplicate(cx, table, &index.name, &key)
}

#[cold]
pub fn not_unique(cx: &Context, table: &Relation, index: &Index, key: &[Value]) -> SqlError {
    let error = error!(UNIQUE_VIOLATION, "could not create unique index \"{}\"", index.name);
    let detail = match may_read_key(cx, table, &index.keys) {
        true => format!("{} is duplicated.", index_key(cx, table, &index.keys, key)),
        false => "Duplicate keys exist.".to_owned(),
    };
    about(cx, table, error).with_constraint(&index.name).with_detail(detail)
}

#[cold]
pub fn changed_by_trigger(event: Command) -> SqlError {
    let verb = if event == Command::Delete { "deleted" } else { "updated" };
    error!(
        TRIGGERED_DATA_CHANGE_VIOLATION,
        "tuple to be {verb} was already modified by an operation triggered by the current command"
    )
    .with_hint("Consider using an AFTER trigger instead of a BEFORE trigger to propagate changes to other rows.")
}

fn in_child(cx: &Context, child: &Relation, key: &ForeignKey, detail: String) -> SqlError {
    let error = error!(
        FOREIGN_KEY_VIOLATION,
        "insert or update on table \"{}\" violates foreign key constraint \"{}\"",
        child.name,
        key.name
    );
    about(cx, child, error).with_constraint(&key.name).with_detail(detail)
}

#[cold]
pub fn partly_null(cx: &Context, child: &Relation, key: &ForeignKey) -> SqlError {
    in_child(
        cx,
        child,
        key,
        "MATCH FULL does not allow mixing of null and nonnull key values.".into(),
    )
}

#[cold]
pub fn no_parent(
    cx: &Context,
    [child, parent]: [&Relation; 2],
    key: &ForeignKey,
    values: &[Value],
) -> SqlError {
    let shown = column_key(cx, child, &key.columns, values);
    in_child(cx, child, key, format!("{shown} is not present in table \"{}\".", parent.name))
}

#[cold]
pub fn still_referenced(
    cx: &Context,
    [child, parent]: [&Relation; 2],
    key: &ForeignKey,
    values: &[Value],
) -> SqlError {
    let error = error!(
        FOREIGN_KEY_VIOLATION,
        "update or delete on table \"{}\" violates foreign key constraint \"{}\" on table \"{}\"",
        parent.name,
        key.name,
        child.name
    );
    let shown = column_key(cx, parent, &key.parent_columns, values);
    let detail = format!("{shown} is still referenced from table \"{}\".", child.name);
    about(cx, child, error).with_constraint(&key.name).with_detail(detail)
}

#[cold]
pub fn no_partition(cx: &Context, table: &Relation, values: &[Value]) -> SqlError {
    let error =
        error!(CHECK_VIOLATION, "no partition of relation \"{}\" found for row", table.name);
    let mut error = about(cx, table, error);
    error.detail =
        table.partition_key().filter(|key| may_read_key(cx, table, &key.parts)).map(|key| {
            let key = index_key(cx, table, &key.parts, values).replacen(")=(", ") = (", 1);
            format!("Partition key of the failing row contains{}.", key.trim_start_matches("Key"))
        });
    error
}

#[cold]
pub fn partition_referenced(
    cx: &Context,
    [child, partition]: [&Relation; 2],
    key: &ForeignKey,
    values: &[Value],
) -> SqlError {
    let error = error!(
        FOREIGN_KEY_VIOLATION,
        "removing partition \"{}\" violates foreign key constraint \"{}\"",
        partition.name,
        key.name
    );
    let shown = column_key(cx, child, &key.columns, values);
    let detail = format!("{shown} is still referenced from table \"{}\".", child.name);
    about(cx, child, error).with_constraint(&key.name).with_detail(detail)
}
