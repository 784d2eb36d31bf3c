//! `pg_depend`, from which `pg_dump` learns in what order to create things.

use ledgerline_catalog::{Catalog, Oid, RelationKind};

use super::classes::{DefaultOids, PG_ATTRDEF, PG_CLASS, default_oids};
use super::constraints::{self, Kind, PG_CONSTRAINT, PG_TRIGGER};
use super::objects::{PG_AUTHID, PG_DATABASE, PG_NAMESPACE, PG_PROC};
use super::policies::{self, PG_POLICY};
use super::routines::PG_EXTENSION;
use super::rules::PG_REWRITE;
use super::types::PG_TYPE;
use crate::Context;
use crate::ddl::dependency::{Edge, Item, Link, edges};
use crate::ddl::extension::AVAILABLE;
use crate::system_object::relation::{Row, attnum};
use crate::system_object::{SystemRelation, row};

pub(super) fn relations() -> Vec<SystemRelation> {
    let columns = "classid oid, objid oid, objsubid int4, refclassid oid, refobjid oid, \
                   refobjsubid int4, deptype char";
    vec![SystemRelation::new(2608, "pg_depend", columns, dependencies)]
}

/// A catalog, a row of it, and a column number or 0.
type Address = (Oid, Oid, i64);

fn address(defaults: &DefaultOids, item: Item) -> Address {
    match item {
        Item::Database(id) => (PG_DATABASE, id.0, 0),
        Item::Role(oid) => (PG_AUTHID, oid, 0),
        Item::Publication(oid) => (super::publications::PG_PUBLICATION, oid, 0),
        Item::Subscription(oid) => (crate::replication::subscriber::PG_SUBSCRIPTION, oid, 0),
        Item::Schema(oid) => (PG_NAMESPACE, oid, 0),
        Item::Enum(oid) | Item::Domain(oid) => (PG_TYPE, oid, 0),
        Item::Function(oid) => (PG_PROC, oid, 0),
        Item::Relation(oid) | Item::Index(_, oid) => (PG_CLASS, oid, 0),
        Item::Column(table, id) => (PG_CLASS, table, attnum(id)),
        Item::Default(table, id) => (PG_ATTRDEF, defaults[&(table, id)], 0),
        Item::Check(_, oid) | Item::DomainCheck(_, oid) | Item::ForeignKey(_, oid) => {
            (PG_CONSTRAINT, oid, 0)
        }
        Item::Policy(_, oid) => (PG_POLICY, oid, 0),
        Item::Rule(_, oid) => (PG_REWRITE, oid, 0),
        Item::Trigger(_, oid) => (PG_TRIGGER, oid, 0),
    }
}

/// Returns an edge as PostgreSQL records it, if it does.
fn translate(
    catalog: &Catalog,
    defaults: &DefaultOids,
    edge: Edge,
) -> Option<(Address, Address, &'static str)> {
    let is_on_own_key = edge.on.relation().map(Item::Relation) == Some(edge.dependent)
        && matches!(edge.on, Item::Column(..));
    if edge.link == Link::Inherited || is_on_own_key {
        return None;
    }
    let mut from = address(defaults, edge.dependent);
    let mut to = address(defaults, edge.on);
    let as_type = |it: Address| match catalog.relation(it.1) {
        Some(ty) if ty.kind == RelationKind::Composite && it == (PG_CLASS, ty.oid, 0) => {
            (PG_TYPE, ty.oid + 1, 0)
        }
        _ => it,
    };
    let mut kind = if edge.link == Link::Automatic { "a" } else { "n" };
    let relation = edge.dependent.relation().and_then(|oid| catalog.relation(oid));
    if let (Item::Relation(_) | Item::Function(_), Item::Index(_, key)) = (edge.dependent, edge.on)
    {
        to = catalog.index(key)?.1.constraint.map_or(to, |oid| (PG_CONSTRAINT, oid, 0));
    }
    match (edge.dependent, edge.on, relation) {
        (_, Item::Schema(_), _) | (_, _, None) => {}
        (Item::Relation(oid), _, Some(view)) if view.definition().is_some() => {
            from = (PG_REWRITE, oid, 0);
        }
        (Item::Relation(_), _, Some(it)) if catalog.is_identity_sequence(it) => kind = "i",
        (Item::Column(..), Item::Relation(_) | Item::Column(..), _) => return None,
        (Item::Index(_, oid), _, _) => {
            from = catalog.index(oid)?.1.constraint.map_or(from, |oid| (PG_CONSTRAINT, oid, 0));
        }
        _ => {}
    }
    Some((as_type(from), as_type(to), kind))
}

fn dependencies(cx: &Context) -> Vec<Row> {
    let catalog = &*cx.catalog;
    let default_oids = default_oids(catalog);
    let address = |item| address(&default_oids, item);
    // Start with the dependencies that `DROP` follows.
    let mut all: Vec<_> =
        edges(catalog).into_iter().filter_map(|e| translate(catalog, &default_oids, e)).collect();
    // Add those on which PostgreSQL's catalogs rely as well: of array types, row types, views'
    // rules, defaults, the indexes of keys, extensions and triggers.
    for domain in catalog.domains() {
        all.push(((PG_TYPE, domain.oid + 1, 0), (PG_TYPE, domain.oid, 0), "i"));
    }
    for ty in catalog.enum_types() {
        all.push(((PG_TYPE, ty.array_oid, 0), (PG_TYPE, ty.oid, 0), "i"));
    }
    for relation in catalog.user_relations().filter(|relation| relation.sequence().is_none()) {
        let oid = relation.oid;
        let row_type = (PG_TYPE, relation.oid + 1, 0);
        let class = (PG_CLASS, oid, 0);
        let is_type = relation.kind == RelationKind::Composite;
        all.push(if is_type { (class, row_type, "i") } else { (row_type, class, "i") });
        all.push(((PG_TYPE, oid + 2, 0), row_type, "i"));
        for (id, column) in relation.live_columns() {
            if let ledgerline_value::Type::Composite(_) = column.ty.innermost() {
                all.push((address(Item::Column(oid, id)), (PG_TYPE, column.ty.oid(), 0), "n"));
            }
        }
        all.extend(relation.definition().map(|_| ((PG_REWRITE, oid, 0), (PG_CLASS, oid, 0), "i")));
        all.extend(relation.rules().iter().map(|rule| ((PG_REWRITE, rule.oid, 0), class, "a")));
        let defaults =
            relation.live_columns().filter(|(_, c)| c.default.is_some() && c.identity.is_none());
        all.extend(
            defaults.map(|(id, _)| {
                (address(Item::Default(oid, id)), address(Item::Column(oid, id)), "a")
            }),
        );
    }
    for constraint in constraints::all(catalog) {
        if let Kind::Primary(index) | Kind::Unique(index) = constraint.kind {
            all.push(((PG_CLASS, index.oid, 0), (PG_CONSTRAINT, constraint.oid, 0), "i"));
        }
    }
    for extension in &AVAILABLE {
        let Some((oid, schema)) = extension.installed(catalog) else { continue };
        let members =
            catalog.functions().filter(|it| it.extension.as_deref() == Some(extension.name));
        all.extend(members.map(|it| ((PG_PROC, it.oid, 0), (PG_EXTENSION, oid, 0), "e")));
        all.push(((PG_EXTENSION, oid, 0), (PG_NAMESPACE, schema, 0), "n"));
    }
    for (table, trigger) in constraints::triggers(catalog) {
        all.push(((PG_TRIGGER, trigger.oid, 0), (PG_CLASS, table.oid, 0), "a"));
        if let Some(original) = trigger.inherits {
            all.push(((PG_TRIGGER, trigger.oid, 0), (PG_TRIGGER, original, 0), "P"));
            all.push(((PG_TRIGGER, trigger.oid, 0), (PG_CLASS, table.oid, 0), "S"));
        }
    }
    for (table, policy) in policies::all(catalog) {
        all.push(((PG_POLICY, policy.oid, 0), (PG_CLASS, table.oid, 0), "a"));
    }
    all.sort_unstable();
    all.dedup();
    all.into_iter()
        .map(|(from, to, kind)| row![from.0, from.1, from.2, to.0, to.1, to.2, kind])
        .collect()
}
