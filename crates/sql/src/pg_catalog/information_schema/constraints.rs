//! The views of constraints.

use ledgerline_catalog::{Column, Privileges, Relation};
use ledgerline_value::Value;

use super::{
    BEYOND_READING, ON_COLUMNS, has_any, is_column_visible, name, owns, table_name, tables_with,
    view, yes,
};
use crate::Context;
use crate::pg_catalog::constraints::{self, Constraint, Kind, spelling};
use crate::pg_catalog::definitions;
use crate::system_object::relation::{Row, attnum};
use crate::system_object::{SystemRelation, row};

pub(super) fn relations() -> Vec<SystemRelation> {
    vec![
        view(
            13411,
            "table_constraints",
            "constraint_*, table_*, constraint_type varchar, is_deferrable varchar, \
             initially_deferred varchar, enforced varchar=YES, nulls_distinct varchar",
            table_constraints,
        ),
        view(
            13329,
            "key_column_usage",
            "constraint_*, table_*, column_name name, ordinal_position int4, \
             position_in_unique_constraint int4",
            key_columns,
        ),
        view(
            13300,
            "constraint_column_usage",
            "table_*, column_name name, constraint_*",
            used_columns,
        ),
        view(13305, "constraint_table_usage", "table_*, constraint_*", used_tables),
        view(
            13339,
            "referential_constraints",
            "constraint_*, unique_constraint_*, match_option varchar, update_rule varchar, \
             delete_rule varchar",
            references,
        ),
        view(13260, "check_constraints", "constraint_*, check_clause varchar", checks),
    ]
}

fn named(cx: &Context) -> impl Iterator<Item = (Row, Constraint<'_>)> {
    let all = constraints::all(&cx.catalog).into_iter();
    all.map(|constraint| (name(cx, constraint.table.schema, constraint.name), constraint))
}

/// Lists the constraints of the tables that the current role owns, or on which it has any of
/// `privileges`.
fn declared(cx: &Context, privileges: Privileges) -> impl Iterator<Item = (Row, Constraint<'_>)> {
    named(cx).filter(move |(_, it)| has_any(cx, it.table, privileges))
}

/// Lists the NOT NULL constraints. The standard counts NOT NULL as a check constraint, for which
/// PostgreSQL makes up a name.
fn not_null_constraints(
    cx: &Context,
    privileges: Privileges,
) -> impl Iterator<Item = (Row, &Relation, &Column)> {
    tables_with(cx, privileges).flat_map(move |table| {
        table.live_columns().filter(|(_, column)| column.not_null).map(move |(id, column)| {
            let made_up = format!("{}_{}_{}_not_null", table.schema, table.oid, attnum(id));
            (name(cx, table.schema, &made_up), &**table, column)
        })
    })
}

fn table_constraints(cx: &Context) -> Vec<Row> {
    let declared = declared(cx, BEYOND_READING).map(|(name, constraint)| {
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
    let implied = not_null_constraints(cx, BEYOND_READING).map(|(name, table, _)| {
        [name, table_name(cx, table), row!["CHECK", "NO", "NO", Value::Null]].concat()
    });
    declared.chain(implied).collect()
}

fn key_columns(cx: &Context) -> Vec<Row> {
    let mut rows = Vec::new();
    for (name, it) in declared(cx, ON_COLUMNS).filter(|(_, it)| !matches!(it.kind, Kind::Check(_)))
    {
        let is_visible = |&(_, id): &(usize, usize)| is_column_visible(cx, it.table, id);
        for (position, id) in it.columns().into_iter().enumerate().filter(is_visible) {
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

/// Lists the columns that each constraint uses. For a foreign key, these are the parent's columns.
fn used_columns(cx: &Context) -> Vec<Row> {
    let mut rows = Vec::new();
    for (name, constraint) in named(cx) {
        let key = constraint.foreign_key();
        let parent = key.and_then(|key| {
            Some((&**cx.catalog.relation(key.parent)?, key.parent_columns.clone()))
        });
        let (table, columns) = parent.unwrap_or((constraint.table, constraint.columns()));
        rows.extend(columns.into_iter().filter(|_| owns(cx, table)).map(|id| {
            [table_name(cx, table), row![&*table.columns[id].name], name.clone()].concat()
        }));
    }
    rows
}

/// Lists the table that each key uses. For a foreign key, this is the parent.
fn used_tables(cx: &Context) -> Vec<Row> {
    let describe = |(name, constraint): (Row, Constraint)| {
        let table = match constraint.kind {
            Kind::Check(_) => return None,
            Kind::Foreign(key) => cx.catalog.relation(key.parent)?,
            Kind::Primary(_) | Kind::Unique(_) => constraint.table,
        };
        owns(cx, table).then(|| [table_name(cx, table), name].concat())
    };
    named(cx).filter_map(describe).collect()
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
    declared(cx, BEYOND_READING).filter_map(describe).collect()
}

fn checks(cx: &Context) -> Vec<Row> {
    let declared = declared(cx, Privileges::NONE).filter_map(|(name, constraint)| {
        let Kind::Check(check) = constraint.kind else { return None };
        let clause = definitions::expression(
            cx,
            constraint.table.oid,
            &cx.shown(constraint.table.oid, &check.expression, &cx.namer()),
            false,
        );
        let validity = if check.validated { "" } else { " NOT VALID" };
        Some([name, row![format!("({clause}){validity}")]].concat())
    });
    let implied = not_null_constraints(cx, Privileges::NONE)
        .map(|(name, _, column)| [name, row![format!("{} IS NOT NULL", column.name)]].concat());
    declared.chain(implied).chain(super::domains::check_clauses(cx)).collect()
}
