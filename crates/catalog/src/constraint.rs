//! What hangs on a table: indexes, constraints and triggers.

use ledgerline_value::key::Order;
use ledgerline_value::{Type, gin};
use serde::{Deserialize, Serialize};

use crate::encoding::is_default;
use crate::{ColumnId, Oid, StoredSql, TreeId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Index {
    pub oid: Oid,
    /// The index's name, which is also the name of its constraint, if it has one.
    pub name: String,
    #[serde(with = "crate::StoredTreeId")]
    pub tree: TreeId,
    pub keys: Vec<IndexKey>,
    /// `INCLUDE` columns. They change no answer, and need not be stored.
    #[serde(default, skip_serializing_if = "is_default")]
    pub include: Vec<ColumnId>,
    pub unique: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub nulls_not_distinct: bool,
    /// Whether reads may use the index. It is false while the index is built `CONCURRENTLY`, or if
    /// that failed, and writes keep the index up even then.
    pub valid: bool,
    /// With `valid`, the stored form of [`Index::state`].
    #[serde(default, skip_serializing_if = "is_default")]
    pub deletes_only: bool,
    /// The condition of a partial index. Only rows for which it is true are in the index.
    #[serde(default, skip_serializing_if = "is_default")]
    pub predicate: Option<StoredSql>,
    /// The PRIMARY KEY or UNIQUE constraint that it enforces.
    pub constraint: Option<Oid>,
    /// `WITH (fillfactor = …)` and the like, which are only kept for dumps.
    #[serde(default, skip_serializing_if = "is_default")]
    pub options: Vec<String>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub comment: Option<String>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub constraint_comment: Option<String>,
    /// The index of the partitioned table to which this one is attached.
    #[serde(default, skip_serializing_if = "is_default")]
    pub inherits: Option<Oid>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub method: IndexMethod,
    /// The version of the functions that computed its entries, if it has an expression (`index_version.rs`).
    #[serde(default, skip_serializing_if = "is_default")]
    pub functions_version: u8,
    /// Whether it is outdated, and the migration could not rebuild it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_failed_upgrade: bool,
}

/// How far an index has been built. A concurrent build passes through these in order, and a drop
/// in reverse. One that fails stays where it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IndexState {
    /// Writes remove entries, and add none.
    DeletesOnly,
    /// Writes keep it up, and refuse the duplicates that it shows. Older rows may have no entry.
    Enforced,
    /// Every row has its entry, so reads may use it.
    Valid,
}

impl IndexState {
    pub fn takes_entries(self) -> bool {
        self != IndexState::DeletesOnly
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexMethod {
    /// A row has one entry, under the values of the keys.
    #[default]
    BTree,
    /// A row has an entry for each of its keys' [terms](gin::Term).
    Gin,
}

impl IndexMethod {
    pub const ALL: [IndexMethod; 2] = [IndexMethod::BTree, IndexMethod::Gin];

    pub fn name(self) -> &'static str {
        match self {
            IndexMethod::BTree => "btree",
            IndexMethod::Gin => "gin",
        }
    }

    pub const fn oid(self) -> Oid {
        match self {
            IndexMethod::BTree => 403,
            IndexMethod::Gin => 2742,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IndexKey {
    pub source: KeySource,
    #[serde(with = "crate::types")]
    pub ty: Type,
    #[serde(default, skip_serializing_if = "is_default")]
    pub descending: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub nulls_first: bool,
    /// The operator class, unless it is the default. `text_pattern_ops` and its kin sort text by its bytes.
    #[serde(default, skip_serializing_if = "is_default")]
    pub operator_class: Option<String>,
    /// The key's collation, if one was named that is not its column's.
    #[serde(default, skip_serializing_if = "is_default")]
    pub collation: Option<crate::Collation>,
    /// The version of the locale's order that its text is stored in, or `None` for the order of bytes.
    #[serde(default, skip_serializing_if = "is_default")]
    pub order_version: Option<OrderVersion>,
}

/// A release that lacks an order refuses the catalog, and so never searches a tree by other keys than it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OrderVersion {
    /// That of [`ledgerline_value::collation`].
    First,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum KeySource {
    Column(ColumnId),
    Expression(StoredSql),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Check {
    pub oid: Oid,
    pub name: String,
    pub expression: StoredSql,
    /// Whether all rows are known to pass the check. After `NOT VALID` new rows are checked, but
    /// old ones may break it.
    pub validated: bool,
    pub comment: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ForeignKey {
    pub oid: Oid,
    pub name: String,
    pub child: Oid,
    pub columns: Vec<ColumnId>,
    pub parent: Oid,
    /// Pairs with `columns` by position, which may differ from the order in `parent_index`.
    pub parent_columns: Vec<ColumnId>,
    /// The parent's primary key or a unique index, on exactly `parent_columns`.
    pub parent_index: Oid,
    pub on_delete: ReferentialAction,
    pub on_update: ReferentialAction,
    pub match_full: bool,
    pub deferrable: bool,
    pub initially_deferred: bool,
    pub validated: bool,
    pub comment: Option<String>,
    /// The foreign key of the partitioned table, if this is a partition's copy of that.
    #[serde(default, skip_serializing_if = "is_default")]
    pub inherits: Option<Oid>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReferentialAction {
    NoAction,
    Restrict,
    Cascade,
    SetNull,
    SetDefault,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Trigger {
    pub oid: Oid,
    pub name: String,
    pub function: Oid,
    pub arguments: Vec<String>,
    pub before: bool,
    /// Whether it is an `INSTEAD OF` trigger, which is not `before`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub instead: bool,
    pub for_each_row: bool,
    pub on_insert: bool,
    pub on_update: bool,
    pub on_delete: bool,
    pub on_truncate: bool,
    pub constraint: Option<TriggerConstraint>,
    /// The columns named in `UPDATE OF`. If there are none, an update of any column counts.
    pub update_columns: Vec<ColumnId>,
    /// The trigger's `WHEN` condition, which reads the rows `old` and `new`.
    pub when: Option<StoredSql>,
    pub enabled: bool,
    pub comment: Option<String>,
    /// The trigger of the partitioned table, if this is a partition's copy of that.
    #[serde(default, skip_serializing_if = "is_default")]
    pub inherits: Option<Oid>,
}

/// What `CREATE CONSTRAINT TRIGGER` adds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TriggerConstraint {
    pub oid: Oid,
    pub deferrable: bool,
    pub initially_deferred: bool,
}

impl Trigger {
    /// Returns the keywords for when it fires.
    pub fn timing(&self) -> &'static str {
        match (self.instead, self.before) {
            (true, _) => "INSTEAD OF",
            (_, true) => "BEFORE",
            _ => "AFTER",
        }
    }
}

impl IndexKey {
    pub fn order(&self) -> Order {
        let IndexKey { descending, nulls_first, .. } = *self;
        Order { descending, nulls_first, is_in_locale: self.order_version.is_some() }
    }

    pub fn set_in_locale(&mut self, is_in_locale: bool) {
        self.order_version = is_in_locale.then_some(OrderVersion::First);
    }

    /// Returns its operator class, as a key of a GIN index.
    pub fn gin_class(&self) -> Option<gin::Class> {
        match &self.operator_class {
            Some(name) => gin::Class::named(name),
            None => gin::Class::default_for(&self.ty),
        }
    }

    pub fn column(&self) -> Option<ColumnId> {
        match self.source {
            KeySource::Column(id) => Some(id),
            KeySource::Expression(_) => None,
        }
    }
}

impl Index {
    pub fn is_gin(&self) -> bool {
        self.method == IndexMethod::Gin
    }

    /// Returns how each key is taken apart into terms; nothing unless this is a GIN index.
    pub fn gin_keys(&self) -> Vec<gin::Key> {
        let keys = self.keys.iter().filter(|_| self.is_gin());
        let classes = keys.map(|key| key.gin_class().expect("DDL has checked the key's type"));
        (0..).zip(classes).map(|(position, class)| gin::Key { position, class }).collect()
    }

    pub fn state(&self) -> IndexState {
        match (self.valid, self.deletes_only) {
            (true, _) => IndexState::Valid,
            (false, false) => IndexState::Enforced,
            (false, true) => IndexState::DeletesOnly,
        }
    }

    pub fn set_state(&mut self, state: IndexState) {
        self.valid = state == IndexState::Valid;
        self.deletes_only = state == IndexState::DeletesOnly;
    }

    /// Call if the index has an entry for every row, or is about to be filled.
    pub fn mark_valid(&mut self) {
        self.set_state(IndexState::Valid);
    }

    pub fn refuses_duplicates(&self) -> bool {
        self.unique && self.state().takes_entries()
    }

    /// Returns the index's columns, if a foreign key could refer to them.
    pub fn candidate_key(&self) -> Option<Vec<ColumnId>> {
        if !self.unique || self.predicate.is_some() {
            return None;
        }
        let column = |key: &IndexKey| match key.source {
            KeySource::Column(id) => Some(id),
            _ => None,
        };
        self.keys.iter().map(column).collect()
    }

    /// Returns the key's columns, unless some part of it is an expression.
    pub fn key_columns(&self) -> Option<Vec<ColumnId>> {
        self.keys.iter().map(IndexKey::column).collect()
    }

    pub fn expressions(&self) -> impl Iterator<Item = &StoredSql> {
        let keys = self.keys.iter().filter_map(|key| match &key.source {
            KeySource::Expression(expression) => Some(expression),
            KeySource::Column(_) => None,
        });
        keys.chain(&self.predicate)
    }

    /// Whether a change to this column can change the index.
    pub fn reads(&self, column: ColumnId) -> bool {
        self.keys.iter().any(|key| key.column() == Some(column))
            || self.include.contains(&column)
            || self.expressions().any(|expression| expression.columns.contains(&column))
    }
}
