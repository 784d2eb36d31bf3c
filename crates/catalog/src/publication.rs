//! Publications and replica identities: which changes consumers get, and how they find a row.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::encoding::is_default;
use crate::{Acl, Catalog, ColumnId, FIRST_USER_OID, Index, Oid, Privileges, Relation, Secured};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Publication {
    pub oid: Oid,
    pub name: String,
    pub owner: Oid,
    /// Always `None`, as nothing can be granted on a publication.
    #[serde(skip)]
    pub acl: Acl,
    pub comment: Option<String>,
    pub actions: Actions,
    pub all_tables: bool,
    /// The tables and the schemas that it lists, each with the oid of its membership.
    pub members: BTreeMap<Oid, Oid>,
    /// `publish_via_partition_root`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_via_root: bool,
    /// For each member that has a column list, its columns in the table's order. Then no member is a schema.
    #[serde(default, skip_serializing_if = "is_default")]
    pub column_lists: BTreeMap<Oid, Vec<ColumnId>>,
}

impl Publication {
    pub fn remove(&mut self, member: Oid) {
        self.members.remove(&member);
        self.column_lists.remove(&member);
    }

    /// Returns the columns of `table` that it sends under the name of `sent_as`, which is that table or an ancestor.
    /// Returns `None` if it has no list.
    pub fn column_list(&self, table: &Relation, sent_as: &Relation) -> Option<Vec<ColumnId>> {
        // An old snapshot's table may lack a column.
        let listed =
            self.column_lists.get(&sent_as.oid)?.iter().filter_map(|&id| sent_as.columns.get(id));
        Some(listed.filter_map(|column| table.column_id(&column.name)).collect())
    }
}

/// A set of the kinds of change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Actions(u8);

impl Actions {
    pub const INSERT: Actions = Actions(1);
    pub const UPDATE: Actions = Actions(2);
    pub const DELETE: Actions = Actions(4);
    pub const TRUNCATE: Actions = Actions(8);
    pub const ALL: Actions = Actions(15);

    pub fn with(self, other: Actions) -> Actions {
        Actions(self.0 | other.0)
    }

    pub fn contains(self, other: Actions) -> bool {
        self.0 & other.0 == other.0
    }
}

/// Which tables' changes go to the change log. It is the most that any replication slot needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Captured {
    NoTables,
    PublishedTables,
    AllTables,
}

/// The columns by which a consumer finds the row that an update or a delete means.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaIdentity {
    #[default]
    PrimaryKey,
    Nothing,
    Full,
    /// It counts as `Nothing` once that index has been dropped.
    Index(Oid),
}

impl ReplicaIdentity {
    /// As in `pg_class.relreplident`.
    pub fn code(self) -> &'static str {
        match self {
            ReplicaIdentity::PrimaryKey => "d",
            ReplicaIdentity::Nothing => "n",
            ReplicaIdentity::Full => "f",
            ReplicaIdentity::Index(_) => "i",
        }
    }
}

impl Relation {
    pub fn replica_identity(&self) -> ReplicaIdentity {
        self.table().map_or(ReplicaIdentity::Nothing, |table| table.replica_identity)
    }

    pub fn identity_index(&self) -> Option<&Index> {
        match self.replica_identity() {
            ReplicaIdentity::PrimaryKey => self.table()?.primary_key.as_ref(),
            ReplicaIdentity::Index(oid) => self.indexes().find(|index| index.oid == oid),
            ReplicaIdentity::Nothing | ReplicaIdentity::Full => None,
        }
    }

    /// Returns `None` if the table has no replica identity.
    pub fn identity_columns(&self) -> Option<Vec<ColumnId>> {
        match self.replica_identity() {
            ReplicaIdentity::Full => Some(self.live_columns().map(|(id, _)| id).collect()),
            _ => self.identity_index()?.key_columns(),
        }
    }
}

impl Catalog {
    /// Whether it is a user's table that is not temporary, unlogged or a materialized view.
    pub fn is_publishable(&self, relation: &Relation) -> bool {
        relation.oid >= FIRST_USER_OID
            && relation.table().is_some_and(|table| table.materialized.is_none())
            && !self.is_temporary(relation.schema)
            && !relation.is_unlogged()
    }

    /// Returns the table under whose name the publication sends this one's changes, if it sends them. A partitioned
    /// table stands for its partitions. Its only changes of its own are truncations, which need `is_via_root`.
    pub fn published_as<'c>(
        &'c self,
        publication: &Publication,
        table: &'c Relation,
    ) -> Option<&'c Relation> {
        let lists = |it: &&Relation| {
            publication.all_tables
                || [it.oid, it.schema].iter().any(|oid| publication.members.contains_key(oid))
        };
        let upwards = std::iter::once(table).chain(self.ancestors(table.oid).map(|it| &**it));
        let highest = upwards.filter(lists).last().filter(|_| self.is_publishable(table))?;
        match publication.is_via_root {
            true => Some(highest),
            false => Some(table).filter(|it| !it.is_partitioned()),
        }
    }

    /// In the order of their names.
    pub fn publications_of(&self, table: &Relation) -> Vec<&Arc<Publication>> {
        self.publications().filter(|it| self.published_as(it, table).is_some()).collect()
    }

    /// Whether the table's changes go to the change log.
    pub fn is_captured(&self, table: &Relation) -> bool {
        match self.database_with(self.database).and_then(|it| it.captured) {
            None | Some(Captured::NoTables) => false,
            Some(Captured::PublishedTables) => !self.publications_of(table).is_empty(),
            Some(Captured::AllTables) => self.is_publishable(table),
        }
    }
}

impl Secured for Publication {
    fn owner(&self) -> Oid {
        self.owner
    }
    fn acl(&self) -> &Acl {
        &self.acl
    }
    fn all_privileges(&self) -> Privileges {
        Privileges::NONE
    }
    fn noun_and_name(&self) -> (&'static str, &str) {
        ("publication", &self.name)
    }
}
