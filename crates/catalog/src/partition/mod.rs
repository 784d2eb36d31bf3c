//! Partitioned tables and their partitions.
//!
//! A partitioned table is a table whose own trees stay empty. A partition names its parent and its
//! bound, and all else is derived from that. Their columns correspond by name.

mod bounds;
mod columns;
mod former;

use std::sync::{Arc, OnceLock};

pub use bounds::PartitionMap;
pub use columns::ColumnMap;
use imbl::OrdSet;
use ledgerline_value::{Result, SqlError, Type, Value, row};
use serde::{Deserialize, Serialize};

use crate::{Catalog, ColumnId, ForeignKey, Index, IndexKey, KeySource, Oid, Relation, StoredSql};

/// What `PARTITION BY` says.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PartitionKey {
    pub strategy: Strategy,
    /// All are ascending, and none calls a user's function.
    pub parts: Vec<IndexKey>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Strategy {
    Range,
    List,
    Hash,
}

/// What `PARTITION OF` says.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PartitionOf {
    pub parent: Oid,
    pub bound: PartitionBound,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub enum PartitionBound {
    Default,
    Range { from: Vec<Datum>, to: Vec<Datum> },
    List(Vec<Datum>),
    Hash { modulus: u32, remainder: u32 },
}

/// One value of a bound. Only a range has the infinite ones, and only a list has a null.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Datum {
    MinValue,
    /// Encoded as in a row.
    Value(Vec<u8>),
    MaxValue,
}

impl Datum {
    pub fn of(value: &Value) -> Datum {
        let mut bytes = Vec::new();
        row::encode(&mut bytes, value);
        Datum::Value(bytes)
    }

    /// Returns `None` for `MINVALUE` and `MAXVALUE`.
    pub fn value(&self, ty: &Type) -> Result<Option<Value>> {
        let Datum::Value(bytes) = self else { return Ok(None) };
        row::decode(&mut &bytes[..], ty).map(Some)
    }
}

impl Strategy {
    pub fn name(self) -> &'static str {
        match self {
            Strategy::Range => "range",
            Strategy::List => "list",
            Strategy::Hash => "hash",
        }
    }
}

impl PartitionKey {
    pub fn expressions(&self) -> impl Iterator<Item = &StoredSql> {
        self.parts.iter().filter_map(|part| match &part.source {
            KeySource::Expression(expression) => Some(expression),
            KeySource::Column(_) => None,
        })
    }

    /// Returns the columns that the key reads.
    pub fn columns(&self) -> impl Iterator<Item = ColumnId> {
        let in_expressions = self.expressions().flat_map(|it| it.columns.iter().copied());
        self.parts.iter().filter_map(IndexKey::column).chain(in_expressions)
    }
}

impl Relation {
    pub fn partition_key(&self) -> Option<&PartitionKey> {
        self.table()?.partition_key.as_ref()
    }

    pub fn partition_of(&self) -> Option<&PartitionOf> {
        self.table()?.partition_of.as_ref()
    }

    pub fn is_partitioned(&self) -> bool {
        self.partition_key().is_some()
    }
}

/// The partitions of one table.
#[derive(Clone, Debug, Default)]
pub(crate) struct Siblings {
    oids: OrdSet<Oid>,
    /// Made when it is first needed, and shared by the catalogs in which none of them has changed.
    map: Arc<OnceLock<Result<Arc<PartitionMap>>>>,
}

impl Catalog {
    /// Notes that a relation has entered this catalog, or has left it.
    pub(crate) fn note_partition(&mut self, relation: &Relation, is_present: bool) {
        let Some(&PartitionOf { parent, .. }) = relation.partition_of() else { return };
        let oids = self.partitions.remove(&parent).unwrap_or_default().oids;
        let oids = if is_present { oids.update(relation.oid) } else { oids.without(&relation.oid) };
        if !oids.is_empty() {
            self.partitions.insert(parent, Siblings { oids, map: Arc::default() });
        }
    }

    /// Returns a table's own partitions, in the order of their oids.
    pub fn partitions(&self, table: Oid) -> impl Iterator<Item = &Arc<Relation>> {
        let oids = self.partitions.get(&table).into_iter().flat_map(|it| &it.oids);
        oids.filter_map(|&oid| self.relation(oid))
    }

    /// Returns a relation and its partitions at every level, each after its parent.
    pub fn partition_tree(&self, table: Oid) -> Vec<&Arc<Relation>> {
        let mut all = Vec::from_iter(self.relation(table));
        let mut next = 0;
        while let Some(parent) = all.get(next) {
            all.extend(self.partitions(parent.oid));
            next += 1;
        }
        all
    }

    /// Returns the oids of a table's partitions at every level, each after its parent.
    pub fn descendants(&self, table: Oid) -> Vec<Oid> {
        self.partition_tree(table).iter().skip(1).map(|it| it.oid).collect()
    }

    pub fn parent_of(&self, partition: &Relation) -> Option<&Arc<Relation>> {
        self.relation(partition.partition_of()?.parent)
    }

    /// Returns the tables of which this one is a partition, the nearest first.
    pub fn ancestors(&self, table: Oid) -> impl Iterator<Item = &Arc<Relation>> {
        let parent = self.relation(table).and_then(|it| self.parent_of(it));
        std::iter::successors(parent, |it| self.parent_of(it))
    }

    /// Whether a row can be in both tables: they are the same, or one is above the other.
    pub fn share_rows(&self, a: Oid, b: Oid) -> bool {
        a == b || self.is_above(a, b) || self.is_above(b, a)
    }

    pub fn is_above(&self, table: Oid, partition: Oid) -> bool {
        self.ancestors(partition).any(|it| it.oid == table)
    }

    pub fn partition_map(&self, table: &Relation) -> Result<Arc<PartitionMap>> {
        let key = table.partition_key().ok_or_else(|| SqlError::internal("not partitioned"))?;
        let make = || PartitionMap::new(key, self.partitions(table.oid)).map(Arc::new);
        self.partitions.get(&table.oid).map_or_else(make, |it| it.map.get_or_init(make).clone())
    }

    /// Returns the index of `partition` that is attached to `index`, directly or through others.
    pub fn attached_index<'a>(&self, partition: &'a Relation, index: Oid) -> Option<&'a Index> {
        partition.indexes().find(|own| {
            let mut above = std::iter::successors(Some(own.oid), |&it| self.index(it)?.1.inherits);
            above.any(|oid| oid == index)
        })
    }

    /// Returns the foreign keys that may refer to a table's rows: those to it, and those to its
    /// ancestors. A key of a partitioned table stands for its partitions' copies.
    pub fn keys_into(&self, table: Oid) -> Vec<&ForeignKey> {
        let mut keys = self.references_to(table);
        keys.extend(self.ancestors(table).flat_map(|it| self.references_to(it.oid)));
        keys.retain(|key| key.inherits.is_none());
        keys
    }

    /// Returns the table in which a foreign key's parent row with these values would be. If no
    /// partition would take it, that is a partitioned table, whose trees are empty.
    pub fn home_of_parent<'a>(
        &'a self,
        parent: &'a Relation,
        key: &ForeignKey,
        values: &[Value],
    ) -> Result<&'a Relation> {
        let mut table = parent;
        while let Some(partition_key) = table.partition_key() {
            // A unique key has the columns of the partition key at every level.
            let value_of = |part: &IndexKey| {
                let name = &table.columns[part.column()?].name;
                let at = key.parent_columns.iter().position(|&id| parent.columns[id].name == *name);
                Some(values[at?].clone())
            };
            let parts: Option<Vec<_>> = partition_key.parts.iter().map(value_of).collect();
            let parts =
                parts.ok_or_else(|| SqlError::internal("a key lacks a partition column"))?;
            let Some(partition) = self.relation(self.partition_map(table)?.oid_for(&parts)) else {
                break;
            };
            table = partition;
        }
        Ok(table)
    }

    /// Whether a write to `table` would find the same ancestors and partitions in both catalogs.
    pub(crate) fn has_same_partitions(&self, other: &Catalog, table: Oid) -> bool {
        // A table gets a new tree whenever a partition comes or goes beneath it.
        self.ancestors(table).chain(self.partition_tree(table).into_iter().skip(1)).all(|it| {
            other.relation(it.oid) == Some(it)
                && other.references_to(it.oid) == self.references_to(it.oid)
        })
    }
}
