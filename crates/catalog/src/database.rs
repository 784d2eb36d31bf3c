//! Databases, and where their objects lie in the catalog's one tree.
//!
//! Roles and databases are shared. Any other object belongs to one database, and is in that one's
//! [`Catalog`] alone. A copy of a template has the template's oids, so an oid that is not shared means
//! nothing without its database.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_engine::{Transaction, TreeId};
use ledgerline_value::{Locale, Result, error};
use serde::{Deserialize, Serialize};

use crate::encoding::{encode, is_default};
use crate::{
    Acl, BOOTSTRAP_SUPERUSER, Captured, Catalog, DefaultGrants, EngineResult, Grant, Object, Oid,
    PUBLIC, Privileges, Schema,
};

/// A database's oid. The default is the first database's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct DatabaseId(pub Oid);

/// Settings that are applied at login, by name.
pub type LoginSettings = Vec<(String, String)>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Database {
    #[serde(default, skip_serializing_if = "is_default")]
    pub id: DatabaseId,
    pub default_grants: Vec<DefaultGrants>,
    /// From `ALTER DATABASE … SET`. A role's own come after these.
    pub settings: LoginSettings,
    /// From `ALTER ROLE … IN DATABASE … SET`, by role. These come last. No list is empty.
    #[serde(default, skip_serializing_if = "is_default")]
    pub role_settings: BTreeMap<Oid, LoginSettings>,
    pub name: String,
    pub owner: Oid,
    pub acl: Acl,
    pub comment: Option<String>,
    /// Whether any role with `CREATEDB` may copy it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_template: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub refuses_connections: bool,
    /// On each node. Superusers are counted, but not refused.
    #[serde(default, skip_serializing_if = "is_default")]
    pub connection_limit: Option<u32>,
    /// The secret from which every node makes up the same salt for a name that has no password.
    /// Only the first database has it. The first writer of a volume that has none adds it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub decoy_key: Option<[u8; 32]>,
    /// `None` until the database has had a replication slot.
    #[serde(default, skip_serializing_if = "is_default")]
    pub captured: Option<Captured>,
    /// Whether it has ever had a subscription. The writer need not read the other databases' catalogs.
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_subscribed: bool,
    /// Its `LC_COLLATE`, which never changes either. If that has an order of its own, `ctype` is not C.
    #[serde(default, skip_serializing_if = "is_default")]
    pub collate: Locale,
    /// Its `LC_CTYPE`. It never changes, since the keys of indexes depend on it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub ctype: Locale,
}

impl DatabaseId {
    /// Every volume has it, under one name, since the command line's tools connect to it.
    pub const FIRST: DatabaseId = DatabaseId(5);
    /// It can be neither changed nor dropped, so a volume without it has never had the standard ones.
    pub const TEMPLATE0: DatabaseId = DatabaseId(4);
    const TEMPLATE1: DatabaseId = DatabaseId(1);
    const POSTGRES: DatabaseId = DatabaseId(6);

    /// Sets apart what is kept by oid or by generation for all databases together, such as locks.
    #[inline]
    pub fn scope(self) -> u32 {
        self.0 ^ DatabaseId::FIRST.0
    }

    /// The key of one of this database's own objects. The first database's are beside the shared ones.
    pub(crate) fn key(self, oid: Oid) -> Vec<u8> {
        let database = (self != DatabaseId::FIRST).then_some(self.0);
        database.into_iter().chain([oid]).flat_map(Oid::to_be_bytes).collect()
    }

    pub(crate) fn key_of(self, object: &Object) -> Vec<u8> {
        if object.is_shared() { DatabaseId::FIRST } else { self }.key(object.oid())
    }

    /// Stores an object in a database that this transaction is making, and so nobody has yet read.
    pub async fn furnish(self, txn: &mut Transaction, object: &Object) -> Result<()> {
        txn.put(TreeId::CATALOG, &self.key(object.oid()), &encode(object)).await.sql()
    }

    /// Erases an object of a database that this transaction is dropping.
    pub async fn discard(self, txn: &mut Transaction, object: Oid) -> Result<()> {
        txn.delete(TreeId::CATALOG, &self.key(object)).await.sql()
    }
}

impl Default for DatabaseId {
    fn default() -> DatabaseId {
        DatabaseId::FIRST
    }
}

impl Database {
    pub fn new(id: DatabaseId, name: &str, owner: Oid) -> Database {
        Database {
            id,
            name: name.into(),
            owner,
            acl: None,
            comment: None,
            default_grants: Vec::new(),
            settings: Vec::new(),
            role_settings: BTreeMap::new(),
            is_template: false,
            refuses_connections: false,
            connection_limit: None,
            decoy_key: None,
            captured: None,
            has_subscribed: false,
            collate: Locale::C,
            ctype: Locale::C,
        }
    }

    /// Makes the first database, as a new volume has it.
    pub fn first(owner: Oid) -> Database {
        Database::new(DatabaseId::FIRST, crate::DATABASE_NAME, owner)
    }

    /// Furnishes the three that PostgreSQL's tools expect, and returns them for the caller to save.
    /// Unless they are `open`, only superusers may connect.
    pub async fn furnish_standard(txn: &mut Transaction, open: bool) -> Result<[Database; 3]> {
        let owner = BOOTSTRAP_SUPERUSER;
        let mut acl = vec![Grant::new(owner, Privileges::ALL_ON_DATABASE)];
        let postgres = Database {
            acl: (!open).then(|| acl.clone()),
            ..Database::new(DatabaseId::POSTGRES, "postgres", owner)
        };
        if open {
            acl.insert(0, Grant::new(PUBLIC, Privileges::CONNECT));
        }
        let template = |id, name| Database {
            acl: Some(acl.clone()),
            is_template: true,
            refuses_connections: id == DatabaseId::TEMPLATE0,
            ..Database::new(id, name, owner)
        };
        let all = [
            template(DatabaseId::TEMPLATE1, "template1"),
            template(DatabaseId::TEMPLATE0, "template0"),
            postgres,
        ];
        for database in &all {
            database.id.furnish(txn, &Schema::public().into()).await?;
        }
        Ok(all)
    }
}

impl Catalog {
    #[inline]
    pub fn database_id(&self) -> DatabaseId {
        self.database
    }

    /// The database whose objects this has.
    pub fn database(&self) -> &Arc<Database> {
        self.database_with(self.database).expect("a catalog is loaded only if its database exists")
    }

    /// It holds what concerns the whole volume.
    pub fn first_database(&self) -> &Arc<Database> {
        self.database_with(DatabaseId::FIRST).expect("the first database cannot be dropped")
    }

    pub fn database_with(&self, id: DatabaseId) -> Option<&Arc<Database>> {
        if let Object::Database(it) = self.object(id.0)? { Some(it) } else { None }
    }

    /// In the order of their names.
    pub fn databases(&self) -> impl Iterator<Item = &Arc<Database>> {
        self.databases.values()
    }

    pub fn find_database(&self, name: &str) -> Result<&Arc<Database>> {
        let missing = || error!(INVALID_CATALOG_NAME, "database \"{name}\" does not exist");
        self.databases.get(name).ok_or_else(missing)
    }

    /// The stored objects that belong to this database alone. It must be a committed catalog.
    pub fn own_objects(&self) -> impl Iterator<Item = &Object> {
        self.stored.iter().filter_map(|(oid, _)| self.object(*oid)).filter(|it| !it.is_shared())
    }
}
