//! Policies, as psql and `pg_dump` ask about them.

use ledgerline_catalog::{Catalog, Oid, PUBLIC, Policy, PolicyCommand, Relation};
use ledgerline_value::Value;

use super::definitions;
use super::info_functions::class_oid;
use crate::Context;
use crate::system_object::relation::Row;
use crate::system_object::{Function, SystemRelation, builtins, row};

pub(super) const PG_POLICY: Oid = 3256;

pub(super) fn relations() -> Vec<SystemRelation> {
    vec![
        SystemRelation::new(
            PG_POLICY,
            "pg_policy",
            "oid oid, polname name, polrelid oid, polcmd char, polpermissive bool, \
             polroles _oid, polqual pg_node_tree, polwithcheck pg_node_tree",
            |cx| all(&cx.catalog).map(|(table, it)| catalog_row(cx, table, it)).collect(),
        ),
        SystemRelation::new(
            12018,
            "pg_policies",
            "schemaname name, tablename name, policyname name, permissive text, roles _name, \
             cmd text, qual text, with_check text",
            |cx| all(&cx.catalog).map(|(table, it)| view_row(cx, table, it)).collect(),
        ),
    ]
}

pub(super) fn functions() -> Vec<Function> {
    builtins! { |cx, args|
        Stable "row_security_active" [(Oid) (Text)] -> Bool =
            match cx.catalog.relation(class_oid(cx, &args[0])?) {
                Some(table) => cx.catalog.has_row_security(cx.path.role, table)?,
                None => false,
            };
    }
}

pub(super) fn all(catalog: &Catalog) -> impl Iterator<Item = (&Relation, &Policy)> {
    catalog.relations().flat_map(|table| table.policies().iter().map(move |it| (&**table, it)))
}

/// Returns a command's letter and its keyword.
fn spellings(command: PolicyCommand) -> (&'static str, &'static str) {
    match command {
        PolicyCommand::All => ("*", "ALL"),
        PolicyCommand::Select => ("r", "SELECT"),
        PolicyCommand::Insert => ("a", "INSERT"),
        PolicyCommand::Update => ("w", "UPDATE"),
        PolicyCommand::Delete => ("d", "DELETE"),
    }
}

fn texts(cx: &Context, table: Oid, policy: &Policy) -> [Option<String>; 2] {
    [&policy.using, &policy.check].map(|it| Some(cx.shown(table, &it.as_ref()?.text, &cx.namer())))
}

fn catalog_row(cx: &Context, table: &Relation, policy: &Policy) -> Row {
    let [using, check] = texts(cx, table.oid, policy);
    let roles = Value::array(policy.roles.iter().map(|&role| role.into()));
    let (letter, _) = spellings(policy.command);
    row![policy.oid, &*policy.name, table.oid, letter, policy.permissive, roles, using, check]
}

fn view_row(cx: &Context, table: &Relation, policy: &Policy) -> Row {
    let [using, check] = texts(cx, table.oid, policy)
        .map(|text| text.map(|text| definitions::expression(cx, table.oid, &text, false)));
    let name = |&role: &Oid| if role == PUBLIC { "public" } else { cx.catalog.role_name(role) };
    let roles: std::collections::BTreeSet<_> = policy.roles.iter().map(name).collect();
    row![
        cx.catalog.schema_name(table.schema),
        &*table.name,
        &*policy.name,
        if policy.permissive { "PERMISSIVE" } else { "RESTRICTIVE" },
        Value::array(roles.into_iter().map(Value::from)),
        spellings(policy.command).1,
        using,
        check
    ]
}
