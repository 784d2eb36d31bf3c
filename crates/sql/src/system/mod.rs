//! `pg_catalog` and `information_schema`: relations and functions computed from the catalog.
//!
//! Nothing here is stored. Each scan builds its rows from the statement's catalog, in the shape of
//! PostgreSQL 15's, so they cannot disagree with it.

mod absent;
mod classes;
mod constraints;
mod definitions;
mod depend;
mod function;
mod information_schema;
mod inquiry;
mod objects;
mod relation;
mod rights;
mod routines;
mod sets;
mod summaries;
mod support_functions;
mod types;

use std::sync::LazyLock;

use ledgerline_value::{Result, SqlError, Value};
use rustc_hash::FxHashMap;

pub use self::function::Function;
pub(crate) use self::function::builtins;
pub(crate) use self::relation::{SystemRelation, row};
pub(crate) use self::types::{support_function_name, support_function_oid};
use crate::Context;
use crate::catalog::{
    BOOTSTRAP_SUPERUSER, Catalog, Grant, INFORMATION_SCHEMA, Oid, PG_CATALOG, PUBLIC, Privileges,
    Relation, Schema, predefined,
};

static RELATIONS: LazyLock<FxHashMap<Oid, SystemRelation>> = LazyLock::new(|| {
    let all = [
        absent::relations(),
        classes::relations(),
        constraints::relations(),
        depend::relations(),
        information_schema::relations(),
        objects::relations(),
        crate::session::relations(),
        routines::relations(),
        summaries::relations(),
        types::relations(),
    ];
    all.into_iter().flatten().map(|relation| (relation.oid, relation)).collect()
});

static FUNCTIONS: LazyLock<FxHashMap<&str, Vec<Function>>> = LazyLock::new(|| {
    let mut by_name: FxHashMap<_, Vec<_>> = FxHashMap::default();
    let all = [
        definitions::functions(),
        inquiry::functions(),
        rights::functions(),
        sets::functions(),
        crate::session::functions(),
        #[cfg(feature = "testing")]
        crate::testing::functions(),
        crate::table::verify::functions(),
    ];
    for function in all.into_iter().flatten() {
        by_name.entry(function.name).or_default().push(function);
    }
    by_name
});

static CATALOG: LazyLock<Catalog> = LazyLock::new(|| {
    let mut catalog = Catalog::default();
    let owner = BOOTSTRAP_SUPERUSER;
    let acl = Some(vec![
        Grant { grantee: owner, privileges: Privileges::ALL_ON_SCHEMA },
        Grant { grantee: PUBLIC, privileges: Privileges::USAGE },
    ]);
    for (oid, name) in [(PG_CATALOG, "pg_catalog"), (INFORMATION_SCHEMA, "information_schema")] {
        let schema = Schema { oid, name: name.into(), owner, acl: acl.clone(), comment: None };
        catalog.insert(schema.into());
    }
    for role in predefined::roles() {
        catalog.insert(role.into());
    }
    RELATIONS.values().for_each(|relation| catalog.insert(relation.describe().into()));
    catalog
});

/// Every overload of this name; empty if there is none.
pub fn functions(name: &str) -> &'static [Function] {
    FUNCTIONS.get(name).map_or(&[], Vec::as_slice)
}

/// The rows of a relation of kind [`crate::catalog::RelationKind::System`], or of a sequence.
pub async fn rows(cx: &mut Context, relation: &Relation) -> Result<Vec<Vec<Value>>> {
    if relation.sequence().is_some() {
        let position = crate::catalog::sequence::position(cx, relation.oid).await?;
        let position = position.ok_or_else(crate::catalog::altered_concurrently)?;
        return Ok(vec![row![position.last, 0, position.called]]);
    }
    let system = RELATIONS.get(&relation.oid);
    let system = system.ok_or_else(|| SqlError::internal("not a system relation"))?;
    // Like any table, a system catalog shows what the snapshot has. A dump relies on that.
    let Some(in_snapshot) = cx.catalog.unamended().filter(|_| !system.is_live).cloned() else {
        return system.rows(cx).await;
    };
    let amended = std::mem::replace(&mut cx.catalog, in_snapshot);
    let rows = system.rows(cx).await;
    cx.catalog = amended;
    rows
}

/// The objects that are part of the program and not of the volume.
pub(crate) fn catalog() -> &'static Catalog {
    &CATALOG
}
