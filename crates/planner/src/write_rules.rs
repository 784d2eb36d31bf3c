//! A table's rules, compiled for one kind of write. `bind/write_rules.rs` makes them, and the
//! executor follows them for each row.

use std::borrow::Cow;
use std::sync::Arc;

use ledgerline_catalog::row_format::{Layout, split_leaf_key};
use ledgerline_catalog::{
    Catalog, Check, ColumnId, ColumnMap, Description, ForeignKey, Oid, Relation, RowLock, TreeId,
    Trigger,
};
use ledgerline_value::key::Order;
use ledgerline_value::{SqlError, Type, Value};

use crate::Command;
use crate::expr::Expr;
use crate::partitions::Partitions;

/// Whether another server's rows may break a check, given the names of those that it has not validated.
pub(crate) fn is_excused(check: &Check, names: &[String]) -> bool {
    !check.validated && names.contains(&check.name)
}

/// The name in [`Target::checks`] of the condition that a row belongs in its partition. No user's
/// constraint can have it.
pub const PARTITION_CHECK: &str = "";

/// The rules that one write to a table must obey. It holds only what that write can affect: an
/// update of one column skips the checks, indexes and foreign keys of the others. Expressions are
/// over the table's row.
#[derive(Clone)]
pub struct Target {
    pub relation: Arc<Relation>,
    /// The role that follows these rules in a write that no client makes, as a subscription's.
    pub runs_as: Oid,
    /// The same for the action of a foreign key of the table that the statement names.
    pub acts_as: Oid,
    pub layout: Layout,
    pub event: Command,
    /// False for a view, whose `INSTEAD OF` triggers are in `before_row`, and where a rule does nothing instead.
    pub stores_rows: bool,
    /// The generated columns that this write computes. An update leaves the others as they were stored.
    pub generated: Vec<(ColumnId, Expr)>,
    pub not_null: Vec<ColumnId>,
    pub checks: Vec<(String, Expr)>,
    /// Set if row security limits the write.
    pub policies: Option<Arc<PolicyChecks>>,
    pub indexes: Vec<IndexRule>,
    pub parents: Vec<ForeignKey>,
    pub children: Vec<ForeignKey>,
    pub before_row: Vec<Arc<TriggerRule>>,
    pub after_row: Vec<Arc<TriggerRule>>,
    pub per_statement: Vec<Arc<TriggerRule>>,
    /// Whether the table has statement triggers for this event, even if their `UPDATE OF` lists keep
    /// them out of `per_statement`. As in PostgreSQL, of a statement's several updates of one table
    /// the first decides which fire before, and the last which fire after.
    pub has_statement_triggers: bool,
    /// Whether an update may change the row's key.
    pub moves_rows: bool,
    /// Whether it assigns a column of a primary or unique key, or an input of one that is generated.
    pub assigns_key: bool,
    /// What to take on a row before changing it.
    pub lock: RowLock,
    /// Set if the rows go to the change log.
    pub capture: Option<Capture>,
    /// What the write of any row fails with. Only a leaf has one, since the statement may not reach it.
    pub refusal: Option<SqlError>,
    /// Set if the table is partitioned. No row is then written by these rules, and `parents` and
    /// `children` only tell which other tables the leaves' rules involve.
    pub routes: Option<Box<Routes>>,
    /// Its position in [`Routes::leaves`], if it is one of those.
    pub leaf: Option<usize>,
    /// Set if it is one of those, and this update may take a row to another.
    pub moves: Option<Box<Moves>>,
}

/// What a table's policies demand of one kind of write. They may have subqueries, so unlike the other
/// rules they are bound and planned with their statement.
#[derive(Clone, Default)]
pub struct PolicyChecks {
    /// The name of the table that the statement names, whose policies hold for its partitions too.
    pub table: String,
    /// That the views which an upsert goes through show the row in its way. Each is named for its view.
    pub shown_row: Vec<PolicyCheck>,
    /// That the row in an upsert's way may be read.
    pub conflicting_row: Vec<PolicyCheck>,
    /// That an upsert or a `MERGE` may change a row. Other statements never find one that they may not.
    pub old_row: Vec<PolicyCheck>,
    pub new_row: Vec<PolicyCheck>,
}

#[derive(Clone)]
pub struct PolicyCheck {
    /// The name of a restrictive policy, or `None` for all the permissive ones together.
    pub name: Option<String>,
    pub condition: Expr,
}

/// How a table's changes are recorded for replication slots.
#[derive(Clone)]
pub struct Capture {
    pub description: Description,
    /// The columns of the replica identity, if the table has one.
    pub identity: Option<Vec<ColumnId>>,
    /// Whether every update records the whole old row.
    pub is_full: bool,
}

#[derive(Clone)]
pub struct Routes {
    pub partitions: Arc<Partitions>,
    /// The rules of each of [`Partitions::leaves`], over the partitioned table's row.
    pub leaves: Vec<Target>,
}

/// How an update takes a row out of one leaf and into another.
#[derive(Clone)]
pub struct Moves {
    /// The leaf's `BEFORE UPDATE` triggers, which fire before it is known where the row belongs.
    pub before_row: Vec<Arc<TriggerRule>>,
    /// The rules for a delete from the leaf, without the `followers`.
    pub departure: Target,
    /// The foreign keys that refer to a table above the leaf.
    pub followers: Vec<ForeignKey>,
    /// The rules for an insert into the partitioned table.
    pub arrivals: Arc<Target>,
}

/// A secondary index.
#[derive(Clone)]
pub struct IndexRule {
    pub name: String,
    pub tree: TreeId,
    pub unique: bool,
    pub nulls_not_distinct: bool,
    /// Whether a foreign key could refer to it. `FOR KEY SHARE` keeps such an index's columns as
    /// they are.
    pub is_candidate_key: bool,
    /// Whether it was made after the table's primary key. False if there is none.
    pub follows_primary_key: bool,
    /// Whether the index has been built in full. If not, some rows may have no entry yet.
    pub complete: bool,
    /// Whether entries are added. If not, they are only removed, as at the start of a concurrent build.
    pub takes_entries: bool,
    /// Whether it calls a user's function or casts to a domain. DDL can change what those give, so a
    /// row's stored entry need not be the one that it would get now.
    pub may_drift: bool,
    /// The same for its predicate alone.
    pub predicate_may_drift: bool,
    /// Whether an entry can outlive its row, since both its key and the predicate may have drifted.
    pub may_have_leftovers: bool,
    pub keys: Vec<(Expr, Order)>,
    /// One for each of `keys` if this is a GIN index, and otherwise none.
    pub gin_keys: Vec<ledgerline_value::gin::Key>,
    pub predicate: Option<Expr>,
}

impl IndexRule {
    #[inline]
    pub fn is_gin(&self) -> bool {
        !self.gin_keys.is_empty()
    }
}

pub struct TriggerRule {
    pub trigger: Trigger,
    pub relation: Arc<Relation>,
    pub row_type: Type,
    pub event: Command,
    /// The trigger's condition, over the old row followed by the new.
    pub condition: Option<Expr>,
    /// Where the relation's columns are in the written row, if that is a partitioned table's.
    pub columns: Option<ColumnMap>,
}

impl TriggerRule {
    /// Returns a written row as the trigger's function takes it.
    pub fn own_row<'a>(&self, row: &'a [Value]) -> Cow<'a, [Value]> {
        self.columns.as_ref().map_or(row.into(), |columns| columns.gather(row).into())
    }
}

impl Target {
    pub fn leaves(&self) -> &[Target] {
        self.routes.as_ref().map_or(&[], |routes| &routes.leaves)
    }

    /// Fails if the transaction's own DDL has changed how the table, or a leaf of it, is stored.
    #[inline]
    pub fn confirm_in_place(&self, catalog: &Catalog) -> Result<(), SqlError> {
        if !catalog.is_changed() {
            return Ok(());
        }
        catalog.confirm_in_place(&self.relation)?;
        self.leaves().iter().try_for_each(|it| catalog.confirm_leaf_in_place(&it.relation))
    }

    /// Returns the rules for the row to which a scan gave this key, and the row's key in its tree.
    #[inline]
    pub fn of_row<'k>(&self, key: &'k [u8]) -> (&Target, &'k [u8]) {
        let Some(routes) = &self.routes else { return (self, key) };
        let (leaf, key) = split_leaf_key(key);
        (&routes.leaves[leaf], key)
    }

    /// Returns these rules for the table that `other` writes, which is another kind of write of the
    /// same statement.
    #[inline]
    pub fn beside(&self, other: &Target) -> &Target {
        other.leaf.map_or(self, |leaf| &self.leaves()[leaf])
    }

    /// For rows that come from another server. Its triggers and foreign keys have acted already, and
    /// what they wrote comes too.
    pub fn drop_triggers_and_foreign_keys(&mut self) {
        (self.parents, self.children) = Default::default();
        (self.before_row, self.after_row, self.per_statement) = Default::default();
        self.has_statement_triggers = false;
        for leaf in self.routes.iter_mut().flat_map(|routes| &mut routes.leaves) {
            leaf.drop_triggers_and_foreign_keys();
        }
    }

    /// Leaves out the checks for which `is_excused` holds.
    pub fn excuse_checks(&mut self, names: &[String]) {
        let checks = self.relation.table().into_iter().flat_map(|table| &table.checks);
        for check in checks.filter(|it| is_excused(it, names)) {
            self.checks.retain(|(name, _)| *name != check.name);
        }
        for leaf in self.routes.iter_mut().flat_map(|routes| &mut routes.leaves) {
            leaf.excuse_checks(names);
        }
    }

    /// Whether every row goes to the table's own tree, and nothing follows from it.
    pub fn writes_one_tree(&self) -> bool {
        self.routes.is_none() && !self.has_dependents()
    }

    /// Whether writing a row involves more than the table's own tree.
    #[inline]
    pub fn has_dependents(&self) -> bool {
        self.indexes.len() + self.parents.len() + self.children.len() + self.after_row.len() > 0
            || self.capture.is_some()
            || self.refusal.is_some()
    }
}
