//! The SQL standard's views. Each shows only objects on which the current role has some right.

use std::sync::Arc;

use ledgerline_value::{Type, Value};
use rustc_hash::FxHashMap;

use super::classes::{relkind, visible_default};
use super::constraints::{self, Constraint, Kind, spelling};
use super::relation::{Row, attnum};
use super::{SystemRelation, definitions, row};
use crate::Context;
use crate::catalog::{
    Column, ColumnId, Identity, Language, Namer, Oid, PG_CATALOG, PUBLIC, Privileges, Relation,
    Secured,
};

pub(super) fn relations() -> Vec<SystemRelation> {
    const CONSTRAINT: &str =
        "constraint_catalog name, constraint_schema name, constraint_name name";
    const TABLE: &str = "table_catalog name, table_schema name, table_name name";
    let view = |oid, name, columns: String, rows| SystemRelation::new(oid, name, &columns, rows);
    let grants = format!(
        "grantor name, grantee name, {TABLE}, privilege_type varchar, is_grantable varchar, \
         with_hierarchy varchar"
    );
    vec![
        SystemRelation::new(
            13382,
            "schemata",
            "catalog_name name, schema_name name, schema_owner name, \
             default_character_set_catalog name=null, default_character_set_schema name=null, \
             default_character_set_name name=null, sql_path varchar=null",
            schemata,
        ),
        view(
            13425,
            "tables",
            format!(
                "{TABLE}, table_type varchar, self_referencing_column_name name=null, \
             reference_generation varchar=null, user_defined_type_catalog name=null, \
             user_defined_type_schema name=null, user_defined_type_name name=null, \
             is_insertable_into varchar, is_typed varchar=NO, commit_action varchar=null"
            ),
            tables,
        ),
        view(
            13483,
            "views",
            format!(
                "{TABLE}, view_definition varchar, check_option varchar=NONE, is_updatable varchar=NO, \
             is_insertable_into varchar=NO, is_trigger_updatable varchar=NO, \
             is_trigger_deletable varchar=NO, is_trigger_insertable_into varchar=NO"
            ),
            views,
        ),
        view(
            13295,
            "columns",
            format!(
                "{TABLE}, column_name name, ordinal_position int4, column_default varchar, \
             is_nullable varchar, data_type varchar, character_maximum_length int4, \
             character_octet_length int4, numeric_precision int4, numeric_precision_radix int4, \
             numeric_scale int4, datetime_precision int4, interval_type varchar=null, \
             interval_precision int4=null, character_set_catalog name=null, \
             character_set_schema name=null, character_set_name name=null, \
             collation_catalog name, collation_schema name, collation_name name, \
             domain_catalog name=null, domain_schema name=null, domain_name name=null, \
             udt_catalog name, udt_schema name, udt_name name, scope_catalog name=null, \
             scope_schema name=null, scope_name name=null, maximum_cardinality int4=null, \
             dtd_identifier name, is_self_referencing varchar=NO, is_identity varchar, \
             identity_generation varchar, identity_start varchar, identity_increment varchar, \
             identity_maximum varchar, identity_minimum varchar, identity_cycle varchar, \
             is_generated varchar, generation_expression varchar, is_updatable varchar"
            ),
            columns,
        ),
        view(
            13411,
            "table_constraints",
            format!(
                "{CONSTRAINT}, {TABLE}, constraint_type varchar, is_deferrable varchar, \
             initially_deferred varchar, enforced varchar=YES, nulls_distinct varchar"
            ),
            table_constraints,
        ),
        view(
            13329,
            "key_column_usage",
            format!(
                "{CONSTRAINT}, {TABLE}, column_name name, ordinal_position int4, \
             position_in_unique_constraint int4"
            ),
            key_columns,
        ),
        view(
            13300,
            "constraint_column_usage",
            format!("{TABLE}, column_name name, {CONSTRAINT}"),
            used_columns,
        ),
        view(
            13339,
            "referential_constraints",
            format!(
                "{CONSTRAINT}, unique_constraint_catalog name, unique_constraint_schema name, \
             unique_constraint_name name, match_option varchar, update_rule varchar, \
             delete_rule varchar"
            ),
            references,
        ),
        view(13260, "check_constraints", format!("{CONSTRAINT}, check_clause varchar"), checks),
        view(13416, "table_privileges", grants.clone(), table_privileges),
        view(13421, "role_table_grants", grants, table_privileges),
        SystemRelation::new(
            13386,
            "sequences",
            "sequence_catalog name, sequence_schema name, sequence_name name, data_type varchar, \
             numeric_precision int4, numeric_precision_radix int4=2, numeric_scale int4=0, \
             start_value varchar, minimum_value varchar, maximum_value varchar, increment varchar, \
             cycle_option varchar",
            sequences,
        ),
        SystemRelation::new(
            13440,
            "triggers",
            "trigger_catalog name, trigger_schema name, trigger_name name, \
             event_manipulation varchar, event_object_catalog name, event_object_schema name, \
             event_object_table name, action_order int4, action_condition varchar, \
             action_statement varchar, action_orientation varchar, action_timing varchar, \
             action_reference_old_table name=null, action_reference_new_table name=null, \
             action_reference_old_row name=null, action_reference_new_row name=null, \
             created timestamptz=null",
            triggers,
        ),
        SystemRelation::new(
            13377,
            "routines",
            "specific_catalog name, specific_schema name, specific_name name, routine_catalog name, \
             routine_schema name, routine_name name, routine_type varchar, data_type varchar, \
             routine_definition varchar, external_language varchar, security_type varchar",
            routines,
        ),
    ]
}

fn yes(condition: bool) -> &'static str {
    if condition { "YES" } else { "NO" }
}

/// The three columns that name an object.
fn name(cx: &Context, schema: Oid, name: &str) -> Row {
    row![&*cx.catalog.database().name, cx.catalog.schema_name(schema), name]
}

fn table_name(cx: &Context, table: &Relation) -> Row {
    name(cx, table.schema, &table.name)
}

fn is_visible(cx: &Context, object: &dyn Secured) -> bool {
    cx.catalog.acts_as(cx.path.role, object.owner())
        || cx.catalog.privileges(cx.path.role, object) != Privileges::NONE
}

fn visible_tables(cx: &Context) -> impl Iterator<Item = &Arc<Relation>> {
    cx.catalog.relations().filter(|it| matches!(relkind(it), "r" | "v") && is_visible(cx, &***it))
}

fn visible_constraints(cx: &Context) -> impl Iterator<Item = (Row, Constraint<'_>)> {
    let visible = constraints::all(&cx.catalog).into_iter().filter(|it| is_visible(cx, it.table));
    visible.map(|constraint| (name(cx, constraint.table.schema, constraint.name), constraint))
}

/// The standard counts NOT NULL as a check constraint, for which PostgreSQL makes up a name.
fn not_null_constraints(cx: &Context) -> impl Iterator<Item = (Row, &Relation, &Column)> {
    visible_tables(cx).flat_map(move |table| {
        table.live_columns().filter(|(_, column)| column.not_null).map(move |(id, column)| {
            let made_up = format!("{}_{}_{}_not_null", table.schema, table.oid, attnum(id));
            (name(cx, table.schema, &made_up), &**table, column)
        })
    })
}

fn schemata(cx: &Context) -> Vec<Row> {
    let schemas = cx.catalog.schemas().filter(|schema| is_visible(cx, &***schema));
    schemas.map(|schema| name(cx, schema.oid, cx.catalog.role_name(schema.owner))).collect()
}

fn tables(cx: &Context) -> Vec<Row> {
    let describe = |table: &Arc<Relation>| {
        let base = relkind(table) == "r";
        let kind = match cx.catalog.is_temporary(table.schema) {
            true => "LOCAL TEMPORARY",
            false if base => "BASE TABLE",
            false => "VIEW",
        };
        [table_name(cx, table), row![kind, yes(base)]].concat()
    };
    visible_tables(cx).map(describe).collect()
}

fn views(cx: &Context) -> Vec<Row> {
    let describe = |view: &Arc<Relation>| {
        let definition = definitions::view(&cx.namer(), view.oid);
        let definition = definition.filter(|_| cx.catalog.acts_as(cx.path.role, view.owner));
        [table_name(cx, view), row![definition]].concat()
    };
    visible_tables(cx).filter(|relation| relkind(relation) == "v").map(describe).collect()
}

fn data_type(ty: &Type) -> String {
    match ty {
        Type::Array(_) => "ARRAY".into(),
        Type::Enum(_) | Type::Composite(_) => "USER-DEFINED".into(),
        _ => ty.to_string(),
    }
}

/// The lengths, precisions and scale of a type.
fn measures(ty: &Type, typmod: i32) -> Row {
    // Modifiers of text and numeric types count the four bytes of PostgreSQL's value header.
    let modifier = (typmod >= 4).then(|| typmod - 4);
    let is_text = matches!(ty, Type::Text | Type::Varchar | Type::BpChar);
    let length = modifier.filter(|_| is_text);
    let octets = is_text.then(|| length.map_or(1 << 30, |characters| characters * 4));
    let (precision, radix, scale) = match ty {
        Type::Int2 | Type::Int4 | Type::Int8 => {
            (Some(i32::from(ty.length()) * 8), Some(2), Some(0))
        }
        Type::Float4 => (Some(24), Some(2), None),
        Type::Float8 => (Some(53), Some(2), None),
        Type::Numeric => (modifier.map(|m| m >> 16), Some(10), modifier.map(|m| m & 0xffff)),
        _ => (None, None, None),
    };
    let fraction = match ty {
        Type::Date => Some(0),
        Type::Time | Type::Timestamp | Type::TimestampTz | Type::Interval => {
            Some((typmod & 0xffff).min(6))
        }
        _ => None,
    };
    row![length, octets, precision, radix, scale, fraction]
}

fn columns(cx: &Context) -> Vec<Row> {
    let namer = cx.namer();
    let mut rows = Vec::new();
    for table in visible_tables(cx) {
        rows.extend(table.live_columns().map(|(id, _)| column(cx, &namer, table, id)));
    }
    rows
}

fn column(cx: &Context, namer: &Namer, table: &Relation, id: ColumnId) -> Row {
    let column = &table.columns[id];
    let expression = visible_default(column)
        .map(|it| definitions::expression(cx, table.oid, &it.shown(namer), false));
    let (default, generation) =
        if column.generated { (None, expression) } else { (expression, None) };
    let type_schema = cx.catalog.type_definition(column.ty.oid()).and_then(|it| it.schema());
    let sequence = column.identity.and_then(|_| cx.catalog.sequence_of(table.oid, id)?.sequence());
    let bound =
        |pick: fn(&crate::catalog::Sequence) -> i64| sequence.map(|it| pick(it).to_string());
    [
        table_name(cx, table),
        row![&*column.name, attnum(id), default, yes(!column.not_null), data_type(&column.ty)],
        measures(&column.ty, column.typmod),
        match column.collation.filter(|it| *it != crate::catalog::Collation::Default) {
            Some(collation) => name(cx, PG_CATALOG, collation.name()),
            None => vec![Value::Null; 3],
        },
        name(cx, type_schema.unwrap_or(PG_CATALOG), &column.ty.name()),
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
            yes(table.table().is_some()),
        ],
    ]
    .concat()
}

fn table_constraints(cx: &Context) -> Vec<Row> {
    let declared = visible_constraints(cx).map(|(name, constraint)| {
        let (kind, nulls_distinct) = match constraint.kind {
            Kind::Primary(_) => ("PRIMARY KEY", None),
            Kind::Unique(index) => ("UNIQUE", Some(yes(!index.nulls_not_distinct))),
            Kind::Check(_) => ("CHECK", None),
            Kind::Foreign(_) => ("FOREIGN KEY", None),
        };
        let key = constraint.foreign_key();
        let deferrable = yes(key.is_some_and(|key| key.deferrable));
        let deferred = yes(key.is_some_and(|key| key.initially_deferred));
        [name, table_name(cx, constraint.table), row![kind, deferrable, deferred, nulls_distinct]]
            .concat()
    });
    let implied = not_null_constraints(cx).map(|(name, table, _)| {
        [name, table_name(cx, table), row!["CHECK", "NO", "NO", Value::Null]].concat()
    });
    declared.chain(implied).collect()
}

fn key_columns(cx: &Context) -> Vec<Row> {
    let mut rows = Vec::new();
    for (name, it) in visible_constraints(cx).filter(|(_, it)| !matches!(it.kind, Kind::Check(_))) {
        for (position, id) in it.columns().into_iter().enumerate() {
            let in_parent = it.foreign_key().and_then(|key| {
                let keys = &cx.catalog.index(key.parent_index)?.1.keys;
                keys.iter().position(|part| part.column() == Some(key.parent_columns[position]))
            });
            let rest = row![&*it.table.columns[id].name, attnum(position), in_parent.map(attnum)];
            rows.push([name.clone(), table_name(cx, it.table), rest].concat());
        }
    }
    rows
}

/// For a foreign key, these are the parent's columns.
fn used_columns(cx: &Context) -> Vec<Row> {
    let mut rows = Vec::new();
    for (name, constraint) in visible_constraints(cx) {
        let key = constraint.foreign_key();
        let parent = key.and_then(|key| {
            Some((&**cx.catalog.relation(key.parent)?, key.parent_columns.clone()))
        });
        let (table, columns) = parent.unwrap_or((constraint.table, constraint.columns()));
        rows.extend(columns.into_iter().map(|id| {
            [table_name(cx, table), row![&*table.columns[id].name], name.clone()].concat()
        }));
    }
    rows
}

fn references(cx: &Context) -> Vec<Row> {
    let describe = |(own_name, constraint): (Row, Constraint)| {
        let key = constraint.foreign_key()?;
        let (parent, index) = cx.catalog.index(key.parent_index)?;
        let unique =
            index.constraint.map_or(vec![Value::Null; 3], |_| name(cx, parent.schema, &index.name));
        let matching = if key.match_full { "FULL" } else { "NONE" };
        let rules = row![matching, spelling(key.on_update).1, spelling(key.on_delete).1];
        Some([own_name, unique, rules].concat())
    };
    visible_constraints(cx).filter_map(describe).collect()
}

fn checks(cx: &Context) -> Vec<Row> {
    let declared = visible_constraints(cx).filter_map(|(name, constraint)| {
        let Kind::Check(check) = constraint.kind else { return None };
        let clause = definitions::expression(
            cx,
            constraint.table.oid,
            &check.expression.shown(&cx.namer()),
            false,
        );
        Some([name, row![format!("({clause})")]].concat())
    });
    let implied = not_null_constraints(cx)
        .map(|(name, _, column)| [name, row![format!("{} IS NOT NULL", column.name)]].concat());
    declared.chain(implied).collect()
}

fn table_privileges(cx: &Context) -> Vec<Row> {
    let (catalog, mut rows) = (&cx.catalog, Vec::new());
    for table in visible_tables(cx) {
        for grant in table.grants() {
            let is_party = |role| role == PUBLIC || catalog.acts_as(cx.path.role, role);
            let grantee =
                if grant.grantee == PUBLIC { "PUBLIC" } else { catalog.role_name(grant.grantee) };
            let keywords = grant.privileges.keywords();
            rows.extend(keywords.filter(|_| is_party(grant.grantee) || is_party(table.owner)).map(
                |keyword| {
                    let rest =
                        row![keyword, yes(grant.grantee == table.owner), yes(keyword == "SELECT")];
                    [row![catalog.role_name(table.owner), grantee], table_name(cx, table), rest]
                        .concat()
                },
            ));
        }
    }
    rows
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

/// As the standard asks, a role that may only read a table is not shown its triggers, and only the
/// owner is shown their conditions.
fn triggers(cx: &Context) -> Vec<Row> {
    let (namer, mut rows) = (cx.namer(), Vec::new());
    // A table's triggers come in name order, which is the order in which those of one kind fire.
    let mut last_order = FxHashMap::default();
    for (table, trigger) in constraints::triggers(&cx.catalog) {
        let is_owner = cx.catalog.acts_as(cx.path.role, table.owner);
        let held = cx.catalog.privileges(cx.path.role, table).without(Privileges::SELECT);
        if !is_owner && held == Privileges::NONE {
            continue;
        }
        let condition = trigger.when.as_ref().filter(|_| is_owner);
        let action = row![
            condition.map(|when| definitions::as_written(&when.shown(&namer), false)),
            definitions::trigger_action(&namer, trigger),
            if trigger.for_each_row { "ROW" } else { "STATEMENT" },
            if trigger.before { "BEFORE" } else { "AFTER" },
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

fn routines(cx: &Context) -> Vec<Row> {
    let functions = cx.catalog.functions().filter(|function| is_visible(cx, &***function));
    let describe = |it: &Arc<crate::catalog::Function>| {
        let rest = row![
            it.noun().to_uppercase(),
            (!it.is_procedure).then(|| data_type(&it.returns)),
            cx.catalog.acts_as(cx.path.role, it.owner).then_some(&*it.body),
            if it.language == Language::Sql { "SQL" } else { "PLPGSQL" },
            if it.security_definer { "DEFINER" } else { "INVOKER" },
        ];
        let specific = format!("{}_{}", it.name, it.oid);
        [name(cx, it.schema, &specific), name(cx, it.schema, &it.name), rest].concat()
    };
    functions.map(describe).collect()
}
