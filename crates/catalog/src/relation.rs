//! Tables, views and sequences: whatever a query can name in `FROM`.

use ledgerline_value::{FullType, Result, Type, bail, wire};
use serde::{Deserialize, Serialize};

use crate::encoding::is_default;
use crate::{
    Acl, Check, ForeignKey, Index, IndexKey, KeySource, Oid, PartitionKey, PartitionOf, TreeId,
    Trigger,
};

/// A column's position in [`Relation::columns`]. It never changes and is never reused, because a
/// dropped column keeps its place. PostgreSQL's `attnum` is one more.
pub type ColumnId = usize;

/// SQL text that the catalog keeps valid: the names of user objects in it are schema-qualified,
/// and DDL rewrites it when something that it names is renamed. So whoever binds it needs no
/// search path and no name history.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoredSql {
    pub sql: String,
    /// The relations, functions and types that the text names.
    pub uses: Vec<Oid>,
    /// For an expression on a table, the columns of that table that it reads.
    pub columns: Vec<ColumnId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Relation {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub owner: Oid,
    pub acl: Acl,
    pub comment: Option<String>,
    /// The relation's columns, including dropped ones. A stored row may be shorter than this list:
    /// see [`Column::missing`].
    pub columns: Vec<Column>,
    pub kind: RelationKind,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "most relations are tables, and each is in an Arc")]
pub enum RelationKind {
    Table(Table),
    View(View),
    Sequence(Sequence),
    /// `CREATE TYPE … AS (…)`, which is only its row type.
    Composite,
    /// Computed from the catalog or the node's state; see `ledgerline_sql::pg_catalog`.
    System,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Column {
    pub name: String,
    #[serde(with = "crate::types")]
    pub ty: Type,
    /// PostgreSQL's `atttypmod`; -1 for none.
    pub typmod: i32,
    /// The column's collation, if one was named.
    #[serde(default, skip_serializing_if = "is_default")]
    pub collation: Option<crate::Collation>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub not_null: bool,
    /// The column's default. Serial and identity columns have a call of `nextval` here.
    #[serde(default, skip_serializing_if = "is_default")]
    pub default: Option<StoredSql>,
    /// The column's value in the rows that were stored before it was added, encoded as in a row.
    #[serde(default, skip_serializing_if = "is_default")]
    pub missing: Option<Vec<u8>>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub identity: Option<Identity>,
    /// `default` is a `GENERATED ALWAYS AS (…) STORED` expression over the row's other columns.
    #[serde(default, skip_serializing_if = "is_default")]
    pub generated: bool,
    /// The types and modifiers that a generated column has had before, oldest first. Its old rows were
    /// converted from those, and not computed again.
    #[serde(default, skip_serializing_if = "is_default")]
    pub former_types: Vec<(Oid, i32)>,
    /// Whether `former_types` has them all. Release 0.3.0 kept none.
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_all_former_types: bool,
    /// The target from `SET STATISTICS`, or -1 if there is none.
    pub statistics: i32,
    /// Whether increments of the column may run side by side, as chosen by `SET (commutative = …)`.
    /// Only a column of an integer type or `numeric` has `Some(true)`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub commutative: Option<bool>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub dropped: bool,
    /// What has been granted on this column alone.
    #[serde(default, skip_serializing_if = "is_default")]
    pub grants: Vec<crate::Grant>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub comment: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Identity {
    Always,
    ByDefault,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Table {
    /// The rows, keyed by the primary key, or by a hidden row id if there is none.
    #[serde(with = "crate::StoredTreeId")]
    pub tree: TreeId,
    /// The order of the rows in `tree`; its own `tree` is the same one. Its keys are plain
    /// ascending columns, all NOT NULL.
    pub primary_key: Option<Index>,
    /// Every other index, each in a tree of its own.
    pub indexes: Vec<Index>,
    /// The `CHECK` constraints, in name order, which is the order in which PostgreSQL checks them.
    pub checks: Vec<Check>,
    /// The foreign keys of which this table is the child. [`crate::Catalog::references_to`] has
    /// those of which it is the parent.
    pub foreign_keys: Vec<ForeignKey>,
    /// The table's triggers, in name order, which is the order in which they fire.
    pub triggers: Vec<Trigger>,
    /// `WITH (fillfactor = …)` and the like: they tune PostgreSQL's heap and change no answer, so
    /// they are only kept for dumps.
    pub options: Vec<String>,
    pub on_commit: OnCommit,
    pub materialized: Option<Materialized>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub replica_identity: crate::ReplicaIdentity,
    /// Set if the table is partitioned. Its trees and those of its indexes are then empty.
    #[serde(default, skip_serializing_if = "is_default")]
    pub partition_key: Option<PartitionKey>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub partition_of: Option<PartitionOf>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub row_security: crate::RowSecurity,
    /// Whether it was declared `UNLOGGED`. It is as durable as any table, but no slot sees its changes.
    #[serde(default, skip_serializing_if = "is_default")]
    pub unlogged: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub rules: Vec<crate::Rule>,
    /// The foreign keys, from this table or to it, that `DISABLE TRIGGER ALL` found. Writes to this table
    /// neither check them nor carry out their actions.
    #[serde(default, skip_serializing_if = "is_default")]
    pub disabled_keys: Vec<Oid>,
    /// The former ancestors whose columns are in another order (`partition/former.rs`).
    #[serde(default, skip_serializing_if = "is_default")]
    pub detached_from: Vec<Oid>,
}

/// A materialized view is a table that only its query may fill.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Materialized {
    pub view: View,
    pub populated: bool,
}

/// What becomes of a temporary table at the end of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OnCommit {
    Preserve,
    DeleteRows,
    Drop,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct View {
    /// The view's one `SELECT`. Its outputs are the relation's columns, by position. It reads with
    /// the rights of the view's owner, unless [`View::is_security_invoker`] is true.
    pub query: StoredSql,
    /// The query as it was created, from which `query` is derived again when a source changes.
    pub original: String,
    /// What the relation names in `original` meant.
    pub sources: Vec<ViewSource>,
    /// The relations whose columns it reads as fields of their row types, as from a function's result.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub row_sources: Vec<ViewSource>,
    /// The view's options. Each is `name=value`, as `pg_class.reloptions` shows it.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub options: Vec<String>,
    /// The view's triggers, in name order. Those for each row are its `INSTEAD OF` triggers.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub triggers: Vec<Trigger>,
}

/// Whose conditions a row that is written through a view must pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CheckOption {
    Local,
    /// Those of the views beneath it too.
    Cascaded,
}

impl CheckOption {
    pub fn parse(value: &str) -> Option<CheckOption> {
        match value.to_ascii_lowercase().as_str() {
            "local" => Some(CheckOption::Local),
            "cascaded" => Some(CheckOption::Cascaded),
            _ => None,
        }
    }
}

impl View {
    pub const CHECK_OPTION: &str = "check_option";
    pub const SECURITY_BARRIER: &str = "security_barrier";
    pub const SECURITY_INVOKER: &str = "security_invoker";

    /// Whether the rows that it leaves out must stay hidden from a query's functions and errors.
    pub fn is_security_barrier(&self) -> bool {
        self.is_on(View::SECURITY_BARRIER)
    }

    /// Whether it reads with the rights of the current role, and not of its owner.
    pub fn is_security_invoker(&self) -> bool {
        self.is_on(View::SECURITY_INVOKER)
    }

    pub fn check_option(&self) -> Option<CheckOption> {
        self.option(View::CHECK_OPTION).and_then(CheckOption::parse)
    }

    fn is_on(&self, name: &str) -> bool {
        self.option(name).and_then(View::parse_flag) == Some(true)
    }

    fn option(&self, name: &str) -> Option<&str> {
        self.options.iter().find_map(|option| option.strip_prefix(name)?.strip_prefix('='))
    }

    /// Reads an option's value in any of PostgreSQL's spellings of a boolean.
    pub fn parse_flag(value: &str) -> Option<bool> {
        wire::parse_text(&ledgerline_value::Context::new(), &Type::Bool, value).ok()?.as_bool()
    }
}

/// A relation as a view saw it at creation. The view keeps seeing these names and columns.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ViewSource {
    pub relation: Oid,
    pub schema: String,
    pub name: String,
    pub columns: Vec<(ColumnId, String)>,
    /// The columns that the view may read, which therefore cannot be dropped or retyped.
    pub read: Vec<ColumnId>,
}

/// A sequence's definition. Its position is kept apart, so that `nextval` leaves the catalog alone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sequence {
    #[serde(with = "crate::types")]
    pub ty: Type,
    pub start: i64,
    pub increment: i64,
    pub min: i64,
    pub max: i64,
    pub cache: i64,
    pub cycle: bool,
    /// The table and column with which it is dropped.
    pub owned_by: Option<(Oid, ColumnId)>,
    /// Names the engine's counter, which no rollback undoes. So every change takes a new counter,
    /// drawn at random: an oid that was never committed may be given out again after a failover.
    pub counter: u64,
    /// The first value that `counter` hands out.
    pub first: i64,
    /// The lap in which its oid was drawn. It tells the sequence from a dropped one that `currval` remembers.
    #[serde(default, skip_serializing_if = "super::encoding::is_default")]
    pub lap: u32,
    /// Whether it was declared `UNLOGGED`, which only the catalogs show.
    #[serde(default, skip_serializing_if = "is_default")]
    pub unlogged: bool,
}

impl Column {
    pub fn full_type(&self) -> FullType {
        FullType { ty: self.ty.clone(), typmod: self.typmod, collation: self.collation }
    }

    pub fn new(name: impl Into<String>, FullType { ty, typmod, collation }: FullType) -> Column {
        Column {
            name: name.into(),
            ty,
            typmod,
            collation,
            not_null: false,
            default: None,
            missing: None,
            identity: None,
            generated: false,
            former_types: Vec::new(),
            has_all_former_types: false,
            statistics: -1,
            commutative: None,
            dropped: false,
            grants: Vec::new(),
            comment: None,
        }
    }
}

impl Relation {
    /// Returns the columns that have not been dropped, in order.
    pub fn live_columns(&self) -> impl Iterator<Item = (ColumnId, &Column)> {
        self.columns.iter().enumerate().filter(|(_, column)| !column.dropped)
    }

    /// Whether the type of a column, or any that it is made of, passes the test.
    pub fn stores(&self, mut test: impl FnMut(&Type) -> bool) -> bool {
        self.columns.iter().any(|column| column.ty.any_part(&mut test))
    }

    pub fn column_id(&self, name: &str) -> Option<ColumnId> {
        self.live_columns().find(|(_, column)| column.name == name).map(|(id, _)| id)
    }

    pub fn table(&self) -> Option<&Table> {
        match &self.kind {
            RelationKind::Table(table) => Some(table),
            _ => None,
        }
    }

    pub fn table_mut(&mut self) -> Option<&mut Table> {
        match &mut self.kind {
            RelationKind::Table(table) => Some(table),
            _ => None,
        }
    }

    pub fn view(&self) -> Option<&View> {
        match &self.kind {
            RelationKind::View(view) => Some(view),
            _ => None,
        }
    }

    /// Returns the triggers of a table or a view.
    pub fn triggers(&self) -> &[Trigger] {
        match &self.kind {
            RelationKind::Table(table) => &table.triggers,
            RelationKind::View(view) => &view.triggers,
            _ => &[],
        }
    }

    pub fn triggers_mut(&mut self) -> Option<&mut Vec<Trigger>> {
        match &mut self.kind {
            RelationKind::Table(table) => Some(&mut table.triggers),
            RelationKind::View(view) => Some(&mut view.triggers),
            _ => None,
        }
    }

    /// Whether it is of a kind that `INSERT`, `UPDATE` and `DELETE` may name.
    pub fn takes_writes(&self) -> bool {
        self.view().is_some() || self.table().is_some() && self.materialized().is_none()
    }

    pub fn materialized(&self) -> Option<&Materialized> {
        self.table()?.materialized.as_ref()
    }

    /// Returns the query of a view, materialized or not.
    pub fn definition(&self) -> Option<&View> {
        self.view().or(self.materialized().map(|it| &it.view))
    }

    pub fn definition_mut(&mut self) -> Option<&mut View> {
        match &mut self.kind {
            RelationKind::View(view) => Some(view),
            RelationKind::Table(table) => table.materialized.as_mut().map(|it| &mut it.view),
            _ => None,
        }
    }

    /// Whether writes to this table, which is the key's child or its parent, must keep the key.
    pub fn enforces(&self, key: &ForeignKey) -> bool {
        self.table().is_some_and(|table| !table.disabled_keys.contains(&key.oid))
    }

    pub fn is_unlogged(&self) -> bool {
        self.table().is_some_and(|it| it.unlogged) || self.sequence().is_some_and(|it| it.unlogged)
    }

    pub fn require_populated(&self) -> Result<()> {
        if self.materialized().is_some_and(|it| !it.populated) {
            bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "materialized view \"{}\" has not been populated",
                self.name
            );
        }
        Ok(())
    }

    pub fn sequence(&self) -> Option<&Sequence> {
        match &self.kind {
            RelationKind::Sequence(sequence) => Some(sequence),
            _ => None,
        }
    }

    /// Returns the table and column that own it, if it is a sequence.
    pub(crate) fn owning_column(&self) -> Option<(Oid, ColumnId)> {
        self.sequence()?.owned_by
    }

    /// Returns the primary key, then the other indexes; nothing unless this is a table.
    pub fn indexes(&self) -> impl Iterator<Item = &Index> {
        self.table().into_iter().flat_map(Table::all_indexes)
    }

    /// Returns every expression on its columns, indexes, constraints and triggers.
    pub fn expressions_mut(&mut self) -> Vec<&mut StoredSql> {
        let mut all: Vec<_> = self.columns.iter_mut().filter_map(|c| c.default.as_mut()).collect();
        match &mut self.kind {
            RelationKind::Table(table) => {
                all.extend(table.checks.iter_mut().map(|check| &mut check.expression));
                all.extend(table.triggers.iter_mut().filter_map(|trigger| trigger.when.as_mut()));
                let mut keys: Vec<_> =
                    table.partition_key.iter_mut().flat_map(|it| &mut it.parts).collect();
                for index in table.primary_key.iter_mut().chain(&mut table.indexes) {
                    all.extend(&mut index.predicate);
                    keys.extend(&mut index.keys);
                }
                all.extend(keys.into_iter().filter_map(|key| match &mut key.source {
                    KeySource::Expression(expression) => Some(expression),
                    KeySource::Column(_) => None,
                }));
            }
            RelationKind::View(view) => {
                all.extend(view.triggers.iter_mut().filter_map(|trigger| trigger.when.as_mut()))
            }
            _ => {}
        }
        all
    }

    /// Returns the word that PostgreSQL's messages use for this kind of relation.
    pub fn noun(&self) -> &'static str {
        match self.kind {
            _ if self.materialized().is_some() => "materialized view",
            RelationKind::Table(_) | RelationKind::System => "table",
            RelationKind::Composite => "type",
            RelationKind::View(_) => "view",
            RelationKind::Sequence(_) => "sequence",
        }
    }
}

impl Table {
    pub fn new(tree: TreeId) -> Table {
        Table {
            tree,
            primary_key: None,
            indexes: Vec::new(),
            checks: Vec::new(),
            foreign_keys: Vec::new(),
            triggers: Vec::new(),
            options: Vec::new(),
            on_commit: OnCommit::Preserve,
            materialized: None,
            replica_identity: Default::default(),
            partition_key: None,
            partition_of: None,
            row_security: Default::default(),
            unlogged: false,
            rules: Vec::new(),
            disabled_keys: Vec::new(),
            detached_from: Vec::new(),
        }
    }

    /// Returns the names of its constraints, which share one name space.
    pub fn constraint_names(&self) -> impl Iterator<Item = &str> {
        let keys = self.all_indexes().filter(|index| index.constraint.is_some());
        (keys.map(|index| index.name.as_str()))
            .chain(self.checks.iter().map(|check| check.name.as_str()))
            .chain(self.foreign_keys.iter().map(|key| key.name.as_str()))
    }

    pub(crate) fn constraint_oids(&self) -> impl Iterator<Item = Oid> {
        (self.all_indexes().filter_map(|index| index.constraint))
            .chain(self.checks.iter().map(|check| check.oid))
            .chain(self.foreign_keys.iter().map(|key| key.oid))
    }

    /// Returns the primary key, then the other indexes.
    pub fn all_indexes(&self) -> impl Iterator<Item = &Index> {
        self.primary_key.iter().chain(&self.indexes)
    }

    pub fn all_indexes_mut(&mut self) -> impl Iterator<Item = &mut Index> {
        self.primary_key.iter_mut().chain(&mut self.indexes)
    }

    /// Returns the keys of its indexes, and the parts of its partition key.
    pub(crate) fn keys_mut(&mut self) -> impl Iterator<Item = &mut IndexKey> {
        let indexes = self.primary_key.iter_mut().chain(&mut self.indexes);
        let parts = self.partition_key.iter_mut().flat_map(|key| &mut key.parts);
        indexes.flat_map(|index| &mut index.keys).chain(parts)
    }
}
