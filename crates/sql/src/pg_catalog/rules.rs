//! The catalogs of rules: the one that PostgreSQL makes for each view, and those of append-only tables.

use ledgerline_catalog::{Namer, Oid, Relation, Rule, RuleEvent};
use ledgerline_value::builtin::quote_ident;

use super::definitions::table_name;
use crate::Context;
use crate::system_object::relation::Row;
use crate::system_object::{SystemRelation, row};

pub(super) const PG_REWRITE: Oid = 2618;

pub(super) fn relations() -> Vec<SystemRelation> {
    vec![
        SystemRelation::new(
            PG_REWRITE,
            "pg_rewrite",
            "oid oid, rulename name, ev_class oid, ev_type char, ev_enabled char, \
             is_instead bool=t, ev_qual pg_node_tree=<>, ev_action pg_node_tree",
            rewrites,
        ),
        SystemRelation::new(
            12023,
            "pg_rules",
            "schemaname name, tablename name, rulename name, definition text",
            |cx| {
                let rows = of_tables(cx).map(|(table, rule)| {
                    let sql = definition(&cx.namer(), table, rule, false);
                    row![cx.catalog.schema_name(table.schema), &*table.name, &*rule.name, sql]
                });
                rows.collect()
            },
        ),
    ]
}

fn of_tables(cx: &Context) -> impl Iterator<Item = (&Relation, &Rule)> {
    cx.catalog.user_relations().flat_map(|table| table.rules().iter().map(|rule| (&**table, rule)))
}

/// A view's rule has the view's own oid.
fn rewrites(cx: &Context) -> Vec<Row> {
    let of_views = cx.catalog.relations().filter_map(|it| {
        Some(row![it.oid, "_RETURN", it.oid, "1", "O", &*it.definition()?.query.sql])
    });
    let others = of_tables(cx).map(|(table, rule)| {
        let event = if rule.event == RuleEvent::Update { "2" } else { "4" };
        row![rule.oid, &*rule.name, table.oid, event, if rule.enabled { "O" } else { "D" }, "<>"]
    });
    of_views.chain(others).collect()
}

pub(super) fn definition_with_oid(cx: &Context, oid: Oid, pretty: bool) -> Option<String> {
    let (table, rule) = of_tables(cx).find(|(_, rule)| rule.oid == oid)?;
    Some(definition(&cx.namer(), table, rule, pretty))
}

fn definition(namer: &Namer, table: &Relation, rule: &Rule, pretty: bool) -> String {
    format!(
        "CREATE RULE {} AS\n    ON {} TO {} DO INSTEAD NOTHING;",
        quote_ident(&rule.name),
        if rule.event == RuleEvent::Update { "UPDATE" } else { "DELETE" },
        table_name(namer, table, pretty),
    )
}
