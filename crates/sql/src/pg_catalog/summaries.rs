//! The views that summarise the catalogs by name: `pg_tables` and its kin.

use std::sync::Arc;

use ledgerline_catalog::{Privileges, Relation};
use ledgerline_value::{Result, Value};

use super::classes::{has_triggers, relkind};
use super::definitions;
use crate::Context;
use crate::system_object::relation::Row;
use crate::system_object::{Key, SystemRelation, row};

pub(super) fn relations() -> Vec<SystemRelation> {
    vec![
        SystemRelation::by_key(
            12033,
            "pg_tables",
            "schemaname name, tablename name, tableowner name, tablespace name=null, \
             hasindexes bool, hasrules bool, hastriggers bool, rowsecurity bool",
            |cx, key| {
                let tables = key
                    .relations(&cx.catalog)
                    .filter(|relation| matches!(relkind(relation), "r" | "p"));
                let flags = |it: &Relation| {
                    row![
                        it.indexes().next().is_some(),
                        !it.rules().is_empty(),
                        has_triggers(cx, it),
                        it.row_security().enabled
                    ]
                };
                tables.map(|table| [heading(cx, table), flags(table)].concat()).collect()
            },
        ),
        SystemRelation::new(
            12028,
            "pg_views",
            "schemaname name, viewname name, viewowner name, definition text",
            |cx| {
                let views = cx.catalog.relations().filter(|relation| relkind(relation) == "v");
                let definition = |view: &Relation| row![definitions::view(cx, view.oid)];
                views.map(|view| [heading(cx, view), definition(view)].concat()).collect()
            },
        ),
        SystemRelation::new(
            12038,
            "pg_matviews",
            "schemaname name, matviewname name, matviewowner name, tablespace name=null, \
             hasindexes bool, ispopulated bool, definition text",
            |cx| {
                let rows = cx.catalog.relations().filter_map(|it| {
                    let flags = row![it.indexes().next().is_some(), it.materialized()?.populated];
                    Some([heading(cx, it), flags, row![definitions::view(cx, it.oid)]].concat())
                });
                rows.collect()
            },
        ),
        SystemRelation::by_key(
            12043,
            "pg_indexes",
            "schemaname name, tablename name, indexname name, tablespace name=null, indexdef text",
            indexes,
        ),
        SystemRelation::reading(
            12048,
            "pg_sequences",
            "schemaname name, sequencename name, sequenceowner name, data_type regtype, \
             start_value int8, min_value int8, max_value int8, increment_by int8, cycle bool, \
             cache_size int8, last_value int8",
            |cx| Box::pin(sequences(cx)),
        )
        .live(),
    ]
}

fn heading(cx: &Context, relation: &Relation) -> Row {
    row![
        cx.catalog.schema_name(relation.schema),
        &*relation.name,
        cx.catalog.role_name(relation.owner)
    ]
}

fn indexes(cx: &Context, key: Key<'_>) -> Vec<Row> {
    let mut rows = Vec::new();
    for table in key.user_relations(&cx.catalog) {
        rows.extend(table.indexes().map(|index| {
            let definition = definitions::index(cx, table, index, false);
            row![cx.catalog.schema_name(table.schema), &*table.name, &*index.name, definition]
        }));
    }
    rows
}

async fn sequences(cx: &mut Context) -> Result<Vec<Row>> {
    let catalog = cx.catalog.clone();
    let mut rows = Vec::new();
    for relation in catalog.relations() {
        let Some(it) = relation.sequence() else { continue };
        let Some(position) = crate::sequence::shown_position(cx, relation.oid).await? else {
            continue;
        };
        let readable = Privileges::SELECT.with(Privileges::USAGE);
        let shown =
            position.called && catalog.privileges(cx.path.role, &**relation).intersects(readable);
        let ty = Value::Reg(it.ty.oid(), Arc::new(it.ty.to_string()));
        let last = position.last;
        let rest = row![
            ty,
            it.start,
            it.min,
            it.max,
            it.increment,
            it.cycle,
            it.cache,
            shown.then_some(last)
        ];
        rows.push([heading(cx, relation), rest].concat());
    }
    Ok(rows)
}
