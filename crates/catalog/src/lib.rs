#![doc = include_str!("../README.md")]

mod amend;
pub mod built_in_oids;
mod cache;
mod changes;
mod collation;
mod conflicts;
mod constraint;
mod default_grants;
pub mod encoding;
mod engine_error;
mod function;
mod load;
mod lookups;
mod memory;
pub mod mentions;
mod names;
mod object;
mod overlay;
pub mod parse;
mod password;
pub mod predefined;
mod privilege;
mod relation;
pub mod row_format;
mod snapshot;
mod store;
mod temporaries;
mod types;

pub use cache::CatalogCache;
pub use collation::Collation;
pub use conflicts::{AMEND, Claim, REFER, RESHAPE};
pub use constraint::{
    Check, ForeignKey, Index, IndexKey, KeySource, ReferentialAction, Trigger, TriggerConstraint,
};
pub use default_grants::{DefaultGrants, ObjectClass};
pub use engine_error::{EngineResult, engine_error};
pub use function::{Advice, BoundBody, Function, Language, Parallel, Parameter, ParameterMode};
pub use lookups::Dependencies;
pub use names::Namer;
pub use names::schema_and_name;
pub use object::{Database, EnumLabel, EnumType, Object, Schema};
pub use overlay::{Layer, NextVersion, TemporarySchema};
pub use password::ScramVerifier;
pub use privilege::{Acl, Grant, Membership, PUBLIC, Privileges, Role, Secured, denied};
pub use relation::{
    Column, ColumnId, Identity, Materialized, OnCommit, Relation, RelationKind, Sequence,
    StoredSql, Table, View, ViewSource,
};
pub use snapshot::{Catalog, SearchPath};
pub use store::altered_concurrently;
pub use store::{adopt_superuser, bootstrap};
pub use temporaries::Registration;

// A plan names trees, locks and directions, but the planner has no other business with the engine.
pub use ledgerline_engine::{Direction, LockMode, RowFormat, RowLock, TreeId};
/// Names one object for good. Permanent objects of all kinds draw from one counter.
pub use ledgerline_value::Oid;

// Tools know these by number, so they are PostgreSQL's.
pub const BOOTSTRAP_SUPERUSER: Oid = 10;
/// `pg_database_owner`, whose one member is whoever owns the database.
pub const DATABASE_OWNER: Oid = 6171;
pub const PG_CATALOG: Oid = 11;
pub const PUBLIC_SCHEMA: Oid = 2200;
pub const INFORMATION_SCHEMA: Oid = 13000;
pub const FIRST_USER_OID: Oid = 16384;
/// Temporary schemas, their objects and those objects' parts have the oids from here on.
pub(crate) const FIRST_TEMPORARY_OID: Oid =
    ledgerline_engine::LockName::FIRST_PRIVATE_OBJECT as Oid;

pub const DATABASE: Oid = 5;
pub const DATABASE_NAME: &str = "ledgerline";
/// Begins the name of each session's schema of temporary objects.
pub const TEMPORARY_PREFIX: &str = "pg_temp_";

#[inline]
pub fn is_temporary(oid: Oid) -> bool {
    oid >= FIRST_TEMPORARY_OID
}

/// Whether this role, which every temporary schema names, can never be dropped.
pub fn is_pinned(oid: Oid) -> bool {
    matches!(oid, PUBLIC | BOOTSTRAP_SUPERUSER)
}

#[derive(serde::Serialize, serde::Deserialize)]
#[serde(remote = "TreeId")]
struct StoredTreeId(u64);
