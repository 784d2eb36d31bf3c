//! The views of domains. Every role may use every domain.

use ledgerline_catalog::{Column, Domain};
use ledgerline_value::FullType;

use super::types::{
    IDENTIFIER, LENGTHS, PRECISIONS, collation, data_type, lengths, precisions, type_name,
};
use super::{is_table_or_view, name, owns, table_name, view};
use crate::Context;
use crate::pg_catalog::definitions;
use crate::pg_catalog::types::PG_TYPE;
use crate::system_object::relation::Row;
use crate::system_object::{SystemRelation, row};

pub(super) fn relations() -> Vec<SystemRelation> {
    let described = format!(
        "domain_*, data_type varchar, {LENGTHS}, character_set_*=null, collation_*, {PRECISIONS}, \
         domain_default varchar, udt_*, {IDENTIFIER}"
    );
    let constraint =
        "constraint_*, domain_*, is_deferrable varchar=NO, initially_deferred varchar=NO";
    vec![
        view(13320, "domains", &described, |cx| {
            cx.catalog.domains().map(|it| describe(cx, it)).collect()
        }),
        view(13310, "domain_constraints", constraint, constraints),
        view(13280, "column_domain_usage", "domain_*, table_*, column_name name", columns),
        view(13315, "domain_udt_usage", "udt_*, domain_*", |cx| {
            let owned = cx.catalog.domains().filter(|it| owns(cx, &***it));
            owned.map(|it| [type_name(cx, &it.under), domain_name(cx, it)].concat()).collect()
        }),
    ]
}

fn domain_name(cx: &Context, domain: &Domain) -> Row {
    name(cx, domain.schema, &domain.name)
}

fn describe(cx: &Context, domain: &Domain) -> Row {
    let (namer, Domain { under, typmod, .. }) = (cx.namer(), domain);
    let default = domain.default.as_ref().map(|it| cx.shown(domain.oid, it, &namer));
    [
        domain_name(cx, domain),
        row![data_type(under.element().unwrap_or(under)) + under.element().map_or("", |_| "[]")],
        lengths(under, *typmod),
        collation(
            cx,
            &Column::new("", FullType { typmod: *typmod, ..FullType::plain(domain.to_type()) }),
        ),
        precisions(&namer, under, *typmod),
        row![default.map(|sql| definitions::expression(cx, PG_TYPE, &sql, false))],
        type_name(cx, under),
        row!["1"],
    ]
    .concat()
}

fn constraints(cx: &Context) -> Vec<Row> {
    let checks = cx.catalog.domain_checks();
    checks
        .map(|(domain, it)| [name(cx, domain.schema, &it.name), domain_name(cx, domain)].concat())
        .collect()
}

fn columns(cx: &Context) -> Vec<Row> {
    let mut rows = Vec::new();
    for table in cx.catalog.user_relations().filter(|it| is_table_or_view(it)) {
        for (_, column) in table.live_columns() {
            let domain = cx.catalog.domains_of(&column.ty).next().filter(|it| owns(cx, &***it));
            rows.extend(domain.map(|it| {
                [domain_name(cx, it), table_name(cx, table), row![&*column.name]].concat()
            }));
        }
    }
    rows
}

/// The domains' rows of `check_constraints`.
pub(super) fn check_clauses(cx: &Context) -> impl Iterator<Item = Row> {
    cx.catalog.domain_checks().filter(|(domain, _)| owns(cx, *domain)).map(|(domain, check)| {
        let clause = definitions::domain_condition(cx, domain, check, false);
        let validity = if check.validated { "" } else { " NOT VALID" };
        [name(cx, domain.schema, &check.name), row![format!("({clause}){validity}")]].concat()
    })
}
