//! The views of what uses what. A use is shown to the owner of the object that is used.

use std::collections::BTreeSet;

use ledgerline_catalog::{ColumnId, Function, Oid, Relation, View};
use ledgerline_value::Result;

use super::routines::{both_names, specific_name};
use super::{expand, is_table_or_view, name, owns, table_name, view};
use crate::Context;
use crate::ddl::definition::bound_body::columns_read;
use crate::pg_catalog::constraints::{self, Kind};
use crate::system_object::relation::Row;
use crate::system_object::{SystemRelation, row};

pub(super) fn relations() -> Vec<SystemRelation> {
    vec![
        view(
            13275,
            "column_column_usage",
            "table_*, column_name name, dependent_column name",
            of_generated_columns,
        ),
        view(13255, "check_constraint_routine_usage", "constraint_*, specific_*", of_checks),
        view(13478, "view_table_usage", "view_*, table_*", |cx| {
            of_views(cx, |view| tables(cx, &view.query.uses))
        }),
        view(13473, "view_routine_usage", "table_*, specific_*", |cx| {
            of_views(cx, |view| routines(cx, &view.query.uses))
        }),
        view(13468, "view_column_usage", "view_*, table_*, column_name name", |cx| {
            of_views(cx, |view| columns(cx, read_by(view)))
        }),
        view(13362, "routine_routine_usage", "specific_*, routine_*", |cx| {
            of_routines(cx, specific_name, routines)
        }),
        view(13372, "routine_table_usage", "specific_*, routine_*, table_*", |cx| {
            of_routines(cx, both_names, tables)
        }),
        view(13367, "routine_sequence_usage", "specific_*, routine_*, sequence_*", |cx| {
            of_routines(cx, both_names, sequences)
        }),
        SystemRelation::reading(
            13348,
            "routine_column_usage",
            &expand("specific_*, routine_*, table_*, column_name name"),
            |cx| Box::pin(async move { columns_of_routines(cx) }),
        ),
    ]
}

/// Puts the names of a user before each of the things that it uses.
fn pair(user: Row, used: Vec<Row>) -> impl Iterator<Item = Row> {
    used.into_iter().map(move |used| [user.clone(), used].concat())
}

fn owned_relations(cx: &Context, uses: &[Oid], is_wanted: fn(&Relation) -> bool) -> Vec<Row> {
    let used = uses.iter().filter_map(|oid| cx.catalog.relation(*oid));
    used.filter(|it| is_wanted(it) && owns(cx, &***it)).map(|it| table_name(cx, it)).collect()
}

fn tables(cx: &Context, uses: &[Oid]) -> Vec<Row> {
    owned_relations(cx, uses, is_table_or_view)
}

fn sequences(cx: &Context, uses: &[Oid]) -> Vec<Row> {
    owned_relations(cx, uses, |it| it.sequence().is_some())
}

fn routines(cx: &Context, uses: &[Oid]) -> Vec<Row> {
    let used = uses.iter().filter_map(|oid| cx.catalog.function(*oid));
    used.filter(|it| owns(cx, &***it)).map(|it| specific_name(cx, it)).collect()
}

fn read_by(view: &View) -> BTreeSet<(Oid, ColumnId)> {
    let sources = view.sources.iter().chain(&view.row_sources);
    sources.flat_map(|it| it.read.iter().map(|id| (it.relation, *id))).collect()
}

fn columns(cx: &Context, read: BTreeSet<(Oid, ColumnId)>) -> Vec<Row> {
    let describe = |(table, id): (Oid, ColumnId)| {
        let table =
            cx.catalog.relation(table).filter(|it| is_table_or_view(it) && owns(cx, &***it))?;
        Some([table_name(cx, table), row![&*table.columns[id].name]].concat())
    };
    read.into_iter().filter_map(describe).collect()
}

fn of_views(cx: &Context, used: impl Fn(&View) -> Vec<Row>) -> Vec<Row> {
    let views = cx.catalog.user_relations().filter_map(|it| Some((it, it.view()?)));
    views.flat_map(|(relation, view)| pair(table_name(cx, relation), used(view))).collect()
}

/// Only a routine's defaults, and a `RETURN …` or `BEGIN ATOMIC` body, are known to use anything.
fn of_routines(
    cx: &Context,
    names: fn(&Context, &Function) -> Row,
    used: fn(&Context, &[Oid]) -> Vec<Row>,
) -> Vec<Row> {
    let mut rows = Vec::new();
    for routine in cx.catalog.functions() {
        let defaults = routine.parameters.iter().flat_map(|it| &it.default).flat_map(|it| &it.uses);
        let uses: BTreeSet<_> =
            routine.bound.iter().flat_map(|it| &it.uses).chain(defaults).collect();
        let uses: Vec<_> = uses.into_iter().copied().collect();
        rows.extend(pair(names(cx, routine), used(cx, &uses)));
    }
    rows
}

fn columns_of_routines(cx: &Context) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    for routine in cx.catalog.functions() {
        if routine.bound.as_ref().is_some_and(|body| !tables(cx, &body.uses).is_empty()) {
            rows.extend(pair(both_names(cx, routine), columns(cx, columns_read(cx, routine)?)));
        }
    }
    Ok(rows)
}

fn of_checks(cx: &Context) -> Vec<Row> {
    let mut rows = Vec::new();
    for it in constraints::all(&cx.catalog) {
        if let Kind::Check(check) = it.kind {
            rows.extend(pair(
                name(cx, it.table.schema, it.name),
                routines(cx, &check.expression.uses),
            ));
        }
    }
    rows
}

fn of_generated_columns(cx: &Context) -> Vec<Row> {
    let mut rows = Vec::new();
    for table in cx.catalog.user_relations().filter(|it| owns(cx, &***it)) {
        for (_, column) in table.live_columns().filter(|(_, column)| column.generated) {
            let read = column.default.iter().flat_map(|expression| &expression.columns);
            let used = read.map(|id| row![&*table.columns[*id].name, &*column.name]);
            rows.extend(pair(table_name(cx, table), used.collect()));
        }
    }
    rows
}
