#![doc = include_str!("../README.md")]

mod aggregate;
mod amend;
pub mod built_in_oids;
mod cache;
mod changes;
mod collation;
mod column_privilege;
mod conflicts;
mod constraint;
mod database;
mod default_grants;
mod description;
mod domain;
pub mod encoding;
mod engine_error;
mod extension_views;
mod function;
mod grant_option;
mod index_version;
mod load;
pub mod mentions;
pub mod migrations;
mod names;
mod object;
mod oids;
pub mod parse;
mod partition;
mod password;
mod polymorphic;
pub mod predefined;
mod privilege;
mod publication;
mod relation;
pub mod row_format;
mod row_security;
mod rule;
mod size;
mod slot;
mod snapshot;
mod store;
mod subscription;
mod system_sources;
mod transaction_ids;
mod types;

pub use aggregate::{Aggregate, SupportFunction};
pub use cache::CatalogCache;
pub use conflicts::{AMEND, Claim, REFER, RESHAPE};
pub use constraint::{
    Check, ForeignKey, Index, IndexKey, IndexMethod, IndexState, KeySource, ReferentialAction,
    Trigger, TriggerConstraint,
};
pub use database::{Database, DatabaseId, LoginSettings};
pub use default_grants::{DefaultGrants, ObjectClass};
pub use description::{ColumnDescription, TableDescription};
pub use domain::Domain;
pub use engine_error::{EngineResult, engine_error};
pub use function::{Advice, BoundBody, Function, Language, Parallel, Parameter, ParameterMode};
pub use index_version::FUNCTIONS_VERSION;
pub use ledgerline_value::Collation;
pub use names::Namer;
pub use names::schema_and_name;
pub use object::{EnumLabel, EnumType, Object, Schema};
pub use oids::Position;
pub use partition::{
    ColumnMap, Datum, PartitionBound, PartitionKey, PartitionMap, PartitionOf, Strategy,
};
pub use password::ScramVerifier;
pub use polymorphic::Instance;
pub use privilege::{Acl, Grant, Membership, PUBLIC, Privileges, Role, Secured, denied};
pub use publication::{Actions, Captured, Publication, ReplicaIdentity};
pub use relation::{
    CheckOption, Column, ColumnId, Identity, Materialized, OnCommit, Relation, RelationKind,
    Sequence, StoredSql, Table, View, ViewSource,
};
pub use row_security::{Policy, PolicyCommand, PolicyCondition, RowSecurity};
pub use rule::{Rule, RuleEvent};
pub use size::check_object_bytes;
pub use slot::{OutputPlugin, Slot, SlotState};
pub use snapshot::{Catalog, SearchPath};
#[cfg(feature = "testing")]
pub use store::set_oid_counter;
pub use store::{adopt_superuser, altered_concurrently, bootstrap};
pub use subscription::{
    Landmark, Secret, SourceHistory, SourcePosition, SubscribedTable, Subscription, Timeline,
};
pub use transaction_ids::IdHorizon;

// A plan names trees, locks and directions, but the planner has no other business with the engine.
pub use ledgerline_engine::{Description, Direction, LockMode, RowFormat, RowLock, TreeId};
/// Names one object for as long as it exists. Objects of all kinds draw from one counter (`oids.rs`).
pub use ledgerline_value::Oid;

// Tools know these by number, so they are PostgreSQL's.
pub const BOOTSTRAP_SUPERUSER: Oid = 10;
/// `pg_database_owner`, whose one member is whoever owns the database.
pub const DATABASE_OWNER: Oid = 6171;
pub const PG_CATALOG: Oid = 11;
pub const PUBLIC_SCHEMA: Oid = 2200;
pub const INFORMATION_SCHEMA: Oid = 13000;
pub const FIRST_USER_OID: Oid = 16384;

/// The first database's.
pub const DATABASE_NAME: &str = "ledgerline";
/// Begins the name of each session's schema of temporary objects.
pub const TEMPORARY_PREFIX: &str = "pg_temp_";

#[derive(serde::Serialize, serde::Deserialize)]
#[serde(remote = "TreeId")]
struct StoredTreeId(u64);
