//! The views of schemas, tables, their columns and triggers, and sequences.

use std::sync::Arc;

use ledgerline_catalog::{
    CheckOption, ColumnId, Identity, Namer, Privileges, Relation, Trigger, View,
};
use ledgerline_planner::bind::updatable_columns;
use rustc_hash::FxHashMap;

use super::types::{LENGTHS, PRECISIONS, collation, data_type, lengths, precisions, type_name};
use super::{
    BEYOND_READING, ON_COLUMNS, expand, has_any, is_column_visible, is_visible, name, owns,
    table_name, tables_named, tables_with, view, yes,
};
use crate::Context;
use crate::pg_catalog::classes::{relkind, visible_default};
use crate::pg_catalog::{constraints, definitions};
use crate::system_object::relation::{Row, attnum};
use crate::system_object::{Key, SystemRelation, row};

pub(super) fn relations() -> Vec<SystemRelation> {
    vec![
        view(
            13382,
            "schemata",
            "catalog_name name, schema_name name, schema_owner name, \
             default_character_set_*=null, sql_path varchar=null",
            schemata,
        ),
        SystemRelation::by_key(
            13425,
            "tables",
            &expand(
                "table_*, table_type varchar, self_referencing_column_name name=null, \
             reference_generation varchar=null, user_defined_type_*=null, \
             is_insertable_into varchar, is_typed varchar=NO, commit_action varchar=null",
            ),
            tables,
        ),
        view(
            13483,
            "views",
            "table_*, view_definition varchar, check_option varchar, is_updatable varchar, \
             is_insertable_into varchar, is_trigger_updatable varchar, \
             is_trigger_deletable varchar, is_trigger_insertable_into varchar",
            views,
        ),
        SystemRelation::by_key(
            13295,
            "columns",
            &expand(&format!(
                "table_*, column_name name, ordinal_position int4, column_default varchar, \
                 is_nullable varchar, data_type varchar, {LENGTHS}, {PRECISIONS}, \
                 character_set_*=null, collation_*, domain_*, udt_*, scope_*=null, \
                 maximum_cardinality int4=null, dtd_identifier name, \
                 is_self_referencing varchar=NO, is_identity varchar, \
                 identity_generation varchar, identity_start varchar, identity_increment varchar, \
                 identity_maximum varchar, identity_minimum varchar, identity_cycle varchar, \
                 is_generated varchar, generation_expression varchar, is_updatable varchar"
            )),
            columns,
        ),
        view(
            13386,
            "sequences",
            "sequence_*, data_type varchar, numeric_precision int4, \
             numeric_precision_radix int4=2, numeric_scale int4=0, start_value varchar, \
             minimum_value varchar, maximum_value varchar, increment varchar, cycle_option varchar",
            sequences,
        ),
        view(
            13440,
            "triggers",
            "trigger_*, event_manipulation varchar, event_object_catalog name, \
             event_object_schema name, event_object_table name, action_order int4, \
             action_condition varchar, action_statement varchar, action_orientation varchar, \
             action_timing varchar, action_reference_old_table name=null, \
             action_reference_new_table name=null, action_reference_old_row name=null, \
             action_reference_new_row name=null, created timestamptz=null",
            triggers,
        ),
        view(
            13435,
            "triggered_update_columns",
            "trigger_*, event_object_catalog name, event_object_schema name, \
             event_object_table name, event_object_column name",
            triggered_columns,
        ),
    ]
}

fn schemata(cx: &Context) -> Vec<Row> {
    let schemas = cx.catalog.schemas().filter(|schema| is_visible(cx, &***schema));
    schemas.map(|schema| name(cx, schema.oid, cx.catalog.role_name(schema.owner))).collect()
}

/// [`updatable_columns`] for any relation.
fn view_columns(cx: &Context, relation: &Relation) -> Option<Vec<bool>> {
    relation.view().and_then(|_| updatable_columns(cx.plan_env(), relation))
}

fn tables(cx: &Context, key: Key<'_>) -> Vec<Row> {
    let describe = |table: &Arc<Relation>| {
        let base = matches!(relkind(table), "r" | "p");
        let kind = match cx.catalog.is_temporary(table.schema) {
            true => "LOCAL TEMPORARY",
            false if base => "BASE TABLE",
            false => "VIEW",
        };
        [table_name(cx, table), row![kind, yes(base || view_columns(cx, table).is_some())]].concat()
    };
    tables_named(cx, key, Privileges::ALL_ON_TABLE).map(describe).collect()
}

fn views(cx: &Context) -> Vec<Row> {
    let describe = |view: &Arc<Relation>| {
        let definition = definitions::view(cx, view.oid);
        let definition = definition.filter(|_| owns(cx, &**view));
        let check_option = match view.view().and_then(View::check_option) {
            Some(CheckOption::Local) => "LOCAL",
            Some(CheckOption::Cascaded) => "CASCADED",
            None => "NONE",
        };
        let is_writable = yes(view_columns(cx, view).is_some());
        let has_trigger =
            |on: fn(&Trigger) -> bool| yes(view.triggers().iter().any(|it| it.instead && on(it)));
        let rest = row![
            definition,
            check_option,
            is_writable,
            is_writable,
            has_trigger(|it| it.on_update),
            has_trigger(|it| it.on_delete),
            has_trigger(|it| it.on_insert),
        ];
        [table_name(cx, view), rest].concat()
    };
    tables_with(cx, Privileges::ALL_ON_TABLE)
        .filter(|relation| relkind(relation) == "v")
        .map(describe)
        .collect()
}

fn columns(cx: &Context, key: Key<'_>) -> Vec<Row> {
    let namer = cx.namer();
    let mut rows = Vec::new();
    for table in tables_named(cx, key, ON_COLUMNS) {
        let visible = table.live_columns().filter(|(id, _)| is_column_visible(cx, table, *id));
        let of_view = view_columns(cx, table);
        rows.extend(visible.map(|(id, _)| {
            let is_updatable = of_view.as_ref().map_or(table.table().is_some(), |it| it[id]);
            [column(cx, &namer, table, id), row![yes(is_updatable)]].concat()
        }));
    }
    rows
}

fn column(cx: &Context, namer: &Namer, table: &Relation, id: ColumnId) -> Row {
    let column = &table.columns[id];
    let expression = visible_default(column)
        .map(|it| definitions::expression(cx, table.oid, &cx.shown(table.oid, it, namer), false));
    let (default, generation) =
        if column.generated { (None, expression) } else { (expression, None) };
    let sequence = column.identity.and_then(|_| cx.catalog.sequence_of(table.oid, id)?.sequence());
    let bound =
        |pick: fn(&ledgerline_catalog::Sequence) -> i64| sequence.map(|it| pick(it).to_string());
    let domain = cx.catalog.domains_of(&column.ty).next();
    let (ty, typmod) = domain.map_or((&column.ty, column.typmod), |it| (&it.under, it.typmod));
    let not_null = column.not_null || domain.is_some_and(|it| it.not_null);
    [
        table_name(cx, table),
        row![&*column.name, attnum(id), default, yes(!not_null), data_type(ty)],
        lengths(ty, typmod),
        precisions(namer, ty, typmod),
        collation(cx, column),
        domain.map_or(vec![ledgerline_value::Value::Null; 3], |it| name(cx, it.schema, &it.name)),
        type_name(cx, ty),
        row![
            attnum(id).to_string(),
            yes(column.identity.is_some()),
            column.identity.map(|kind| if kind == Identity::Always {
                "ALWAYS"
            } else {
                "BY DEFAULT"
            }),
            bound(|it| it.start),
            bound(|it| it.increment),
            bound(|it| it.max),
            bound(|it| it.min),
            yes(sequence.is_some_and(|it| it.cycle)),
            if column.generated { "ALWAYS" } else { "NEVER" },
            generation,
        ],
    ]
    .concat()
}

fn sequences(cx: &Context) -> Vec<Row> {
    let describe = |relation: &Arc<Relation>| {
        let it = relation.sequence().filter(|_| !cx.catalog.is_identity_sequence(relation))?;
        let [start, min, max, increment] =
            [it.start, it.min, it.max, it.increment].map(|n| n.to_string());
        let rest =
            row![it.ty.to_string(), it.ty.length() * 8, start, min, max, increment, yes(it.cycle)];
        Some([table_name(cx, relation), rest].concat())
    };
    cx.catalog.relations().filter(|it| is_visible(cx, &***it)).filter_map(describe).collect()
}

/// Lists the triggers. Only the owner is shown their conditions.
fn triggers(cx: &Context) -> Vec<Row> {
    let namer = cx.namer();
    let mut rows = Vec::new();
    // A table's triggers come in name order, which is the order in which those of one kind fire.
    let mut last_order = FxHashMap::default();
    for (table, trigger) in constraints::triggers(&cx.catalog) {
        if !has_any(cx, table, BEYOND_READING) {
            continue;
        }
        let condition = trigger.when.as_ref().filter(|_| owns(cx, table));
        let action = row![
            condition
                .map(|when| definitions::as_written(&cx.shown(table.oid, when, &namer), false)),
            definitions::trigger_action(&namer, trigger),
            if trigger.for_each_row { "ROW" } else { "STATEMENT" },
            trigger.timing(),
        ];
        for event in definitions::trigger_events(trigger) {
            let kind = (table.oid, event, trigger.for_each_row, trigger.before);
            let order = last_order.entry(kind).or_insert(0);
            *order += 1;
            let heading = [name(cx, table.schema, &trigger.name), row![event]].concat();
            rows.push([heading, table_name(cx, table), row![*order], action.clone()].concat());
        }
    }
    rows
}

fn triggered_columns(cx: &Context) -> Vec<Row> {
    let mut rows = Vec::new();
    for (table, trigger) in constraints::triggers(&cx.catalog) {
        if has_any(cx, table, ON_COLUMNS.common(BEYOND_READING)) {
            let names = [name(cx, table.schema, &trigger.name), table_name(cx, table)].concat();
            let columns = trigger.update_columns.iter().map(|id| row![&*table.columns[*id].name]);
            rows.extend(columns.map(|column| [names.clone(), column].concat()));
        }
    }
    rows
}
