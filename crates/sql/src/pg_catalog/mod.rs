//! `pg_catalog` and `information_schema`: relations and functions computed from the catalog.
//!
//! Nothing here is stored. Each scan builds its rows from the statement's catalog, in the shape of
//! PostgreSQL 15's, so they cannot disagree with it.

mod aggregates;
mod classes;
mod constraints;
mod definitions;
mod depend;
mod empty;
mod index_properties;
mod info_functions;
mod information_schema;
mod objects;
pub(crate) mod partitions;
mod policies;
mod publications;
mod rights;
mod routines;
mod rules;
mod sets;
mod summaries;
mod support_functions;
mod text_search;
mod types;

use std::sync::{Arc, LazyLock};

use futures::future::BoxFuture;
use ledgerline_catalog::{
    BOOTSTRAP_SUPERUSER, Catalog, Grant, INFORMATION_SCHEMA, Oid, PG_CATALOG, PUBLIC, Privileges,
    Relation, Schema, predefined,
};
use ledgerline_memory::meter::Footprint;
use ledgerline_planner::SystemFunction;
use ledgerline_value::{Result, SqlError, Value};
use rustc_hash::FxHashMap;

use crate::Context;
use crate::system_object::function::FunctionTable;
use crate::system_object::{Key, SystemRelation, row};

static RELATIONS: LazyLock<FxHashMap<Oid, SystemRelation>> = LazyLock::new(|| {
    let of_catalog = [
        empty::relations(),
        aggregates::relations(),
        classes::relations(),
        constraints::relations(),
        depend::relations(),
        information_schema::relations(),
        objects::relations(),
        partitions::relations(),
        policies::relations(),
        publications::relations(),
        text_search::relations(),
        routines::relations(),
        rules::relations(),
        summaries::relations(),
        types::relations(),
    ];
    let of_node = [
        crate::monitor::progress::relations(),
        crate::session::relations(),
        crate::replication::relations(),
        crate::statistics::relations(),
        crate::replication::subscriber::relations(),
    ];
    let metered = of_catalog.into_iter().flatten().map(SystemRelation::metered);
    metered.chain(of_node.into_iter().flatten()).map(|relation| (relation.oid, relation)).collect()
});

static FUNCTIONS: LazyLock<FunctionTable> = LazyLock::new(|| {
    let mut table = FunctionTable::default();
    let all = [
        definitions::functions(),
        index_properties::functions(),
        info_functions::functions(),
        information_schema::functions(),
        partitions::functions(),
        policies::functions(),
        publications::functions(),
        rights::functions(),
        sets::functions(),
        crate::session::functions(),
        #[cfg(feature = "testing")]
        crate::testing::functions(),
        crate::statistics::functions(),
        crate::verify::functions(),
    ];
    for function in all.into_iter().flatten() {
        table.add(function);
    }
    table
});

static CATALOG: LazyLock<Catalog> = LazyLock::new(|| {
    let mut catalog = Catalog::default();
    let owner = BOOTSTRAP_SUPERUSER;
    let acl = Some(vec![
        Grant::new(owner, Privileges::ALL_ON_SCHEMA),
        Grant::new(PUBLIC, Privileges::USAGE),
    ]);
    for (oid, name) in [(PG_CATALOG, "pg_catalog"), (INFORMATION_SCHEMA, "information_schema")] {
        let schema = Schema { oid, name: name.into(), owner, acl: acl.clone(), comment: None };
        catalog.insert(schema.into());
    }
    for role in predefined::roles() {
        catalog.insert(role.into());
    }
    for relation in RELATIONS.values() {
        catalog.insert(relation.describe().into());
    }
    catalog
});

/// Returns every overload of this name, of which there may be none.
pub fn functions(name: &str) -> &'static [SystemFunction] {
    FUNCTIONS.declarations.get(name).map_or(&[], Vec::as_slice)
}

/// Calls one of [`functions`]. A set comes back as an array of its items.
#[inline]
pub fn call<'a>(
    function: &SystemFunction,
    cx: &'a mut Context,
    args: &'a [Value],
) -> BoxFuture<'a, Result<Value>> {
    FUNCTIONS.call(function, cx, args)
}

/// Returns the rows of a relation of kind [`ledgerline_catalog::RelationKind::System`], or of a
/// sequence, with the charge for their memory. `at_start` is the catalog in the statement's snapshot.
pub(crate) async fn rows(
    cx: &mut Context,
    relation: &Relation,
    key: Key<'_>,
    at_start: Option<&Arc<Catalog>>,
) -> Result<(Vec<Vec<Value>>, Footprint)> {
    if relation.sequence().is_some() {
        let position = crate::sequence::shown_position(cx, relation.oid).await?;
        let position = position.ok_or_else(ledgerline_catalog::altered_concurrently)?;
        return Ok((vec![row![position.last, 0, position.called]], Footprint::default()));
    }
    let system = RELATIONS.get(&relation.oid);
    let system = system.ok_or_else(|| SqlError::internal("not a system relation"))?;
    // Like any table, a system catalog shows what the snapshot has. A dump relies on that.
    let shown = at_start.or(cx.catalog.unamended()).filter(|_| !system.is_live).cloned();
    let Some(shown) = shown else { return system.rows(cx, key).await };
    let current = std::mem::replace(&mut cx.catalog, shown);
    let rows = system.rows(cx, key).await;
    cx.catalog = current;
    rows
}

/// Returns the objects that are part of the program and not of the volume.
pub fn catalog() -> &'static Catalog {
    &CATALOG
}
