//! A table's rules, compiled for one kind of write. `bind/write_rules.rs` makes them, and the
//! executor follows them for each row.

use std::sync::Arc;

use ledgerline_catalog::row_format::Layout;
use ledgerline_catalog::{ColumnId, ForeignKey, Relation, RowLock, TreeId, Trigger};
use ledgerline_value::Type;
use ledgerline_value::key::Order;

use crate::Command;
use crate::expr::Expr;

/// The rules that one write to a table must obey. It holds only what that write can affect: an
/// update of one column skips the checks, indexes and foreign keys of the others. Expressions are
/// over the table's row.
pub struct Target {
    pub relation: Arc<Relation>,
    pub layout: Layout,
    pub event: Command,
    /// The generated columns that this write computes. An update leaves the others as they were stored.
    pub generated: Vec<(ColumnId, Expr)>,
    pub not_null: Vec<ColumnId>,
    pub checks: Vec<(String, Expr)>,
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
}

/// A secondary index.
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
    pub keys: Vec<(Expr, Order)>,
    pub predicate: Option<Expr>,
}

pub struct TriggerRule {
    pub trigger: Trigger,
    pub relation: Arc<Relation>,
    pub row_type: Type,
    pub event: Command,
    /// The trigger's condition, over the old row followed by the new.
    pub condition: Option<Expr>,
}

impl Target {
    /// Whether writing a row involves more than the table's own tree.
    #[inline]
    pub fn has_dependents(&self) -> bool {
        self.indexes.len() + self.parents.len() + self.children.len() + self.after_row.len() > 0
    }
}
