//! The operators that the executor runs. Their expressions refer to positions in their input.

use std::sync::{Arc, OnceLock};

use ledgerline_catalog::row_format::{Decoder, Layout};
use ledgerline_catalog::{Direction, Relation, RowLock, TreeId};
use ledgerline_value::key::Order;
use ledgerline_value::stack::with_stack;
use ledgerline_value::{Type, Value};

use super::Recheck;
use crate::expr::{AggregateCall, ColId, Expr};
use crate::logical::{JoinKind, SetCall, SubqueryTest, Table, WhenBusy, WindowCall};

/// A position in the input row, and its order.
pub type SlotOrder = (usize, Order);

pub struct PlanNode {
    pub op: Op,
    /// The columns of each row that it gives.
    pub layout: Vec<ColId>,
    /// The estimated number of rows.
    pub rows: f64,
    /// The estimated cost, in units of the time to scan one row.
    pub cost: f64,
    /// Whether its rows come in the order that the planner asked of it.
    pub ordered: bool,
    /// Whether the operators beneath it meet rows that a policy hides, and so must not show their counts.
    pub(super) hides_rows: bool,
    /// The answer of [`PlanNode::has_effects`].
    pub(super) effects: OnceLock<bool>,
    /// The answer of [`PlanNode::is_divisible`].
    pub(super) divisible: OnceLock<bool>,
    /// Whether it, and all that it runs, needs nothing but a snapshot.
    pub(super) self_contained: OnceLock<bool>,
}

impl PlanNode {
    pub(super) fn new(op: Op, layout: Vec<ColId>, rows: f64, cost: f64, ordered: bool) -> PlanNode {
        let (effects, divisible, self_contained) = Default::default();
        PlanNode {
            op,
            layout,
            rows,
            cost,
            ordered,
            hides_rows: false,
            effects,
            divisible,
            self_contained,
        }
    }

    /// Returns a number that tells this node from the others of its plan.
    pub fn address(&self) -> usize {
        std::ptr::from_ref(self).addr()
    }

    /// Whether a condition that is `false` leaves it nothing to read. A scan with that filter is taken out.
    pub fn drop_futile_scan(&mut self) -> bool {
        match &mut self.op {
            Op::Project(input, _) | Op::Sort { input, .. } | Op::Limit { input, .. } => {
                with_stack(|| input.drop_futile_scan())
            }
            Op::Values(rows) => rows.is_empty(),
            Op::Scan(scan) if scan.filter.as_deref().is_some_and(Expr::is_false) => {
                self.op = Op::Values(Vec::new());
                true
            }
            _ => false,
        }
    }

    pub fn inputs(&self) -> Vec<&PlanNode> {
        match &self.op {
            Op::Scan(_) | Op::System(_) | Op::Values(_) | Op::WorkTable(_) => Vec::new(),
            Op::Cte(query) => query.node.iter().collect(),
            Op::Filter(input, _)
            | Op::Project(input, _)
            | Op::FirstOfRun(input, _)
            | Op::Expand { input, .. }
            | Op::Sort { input, .. }
            | Op::Limit { input, .. }
            | Op::Lock { input, .. } => vec![input],
            Op::Join(join) => {
                let lookup = join.lookup.iter().map(|lookup| &lookup.right);
                let bulk = join.bulk.iter().map(|bulk| &bulk.right);
                [&join.left].into_iter().chain(lookup).chain(bulk).collect()
            }
            Op::Call(call) => match &call.callee {
                Callee::Value(_) => vec![&call.input],
                Callee::Rows { node, .. } => vec![&call.input, node],
            },
            Op::Aggregate(aggregate) => vec![&aggregate.input],
            Op::HashedScan(scan) => vec![&scan.input],
            Op::Window(window) => vec![&window.input],
            Op::Append(branches) | Op::Merge { branches, .. } => branches.iter().collect(),
            Op::Recursive { first, repeated, .. } => vec![first, repeated],
        }
    }
}

pub enum Op {
    Scan(Box<Scan>),
    HashedScan(Box<HashedScan>),
    System(Box<SystemScan>),
    Values(Vec<Vec<Expr>>),
    Cte(Arc<StoredQuery>),
    WorkTable(usize),
    Filter(Box<PlanNode>, Expr),
    Project(Box<PlanNode>, Vec<Expr>),
    Expand {
        input: Box<PlanNode>,
        calls: Vec<SetCall>,
        ordinality: bool,
    },
    Join(Box<Join>),
    Call(Box<Call>),
    Aggregate(Box<Aggregate>),
    Window(Box<Window>),
    Sort {
        input: Box<PlanNode>,
        keys: Vec<SlotOrder>,
        /// The input is in the order of so many of the first keys.
        presorted: usize,
        bound: Option<Box<Bounds>>,
    },
    FirstOfRun(Box<PlanNode>, Vec<usize>),
    Limit {
        input: Box<PlanNode>,
        bounds: Box<Bounds>,
        ties: Vec<usize>,
    },
    Append(Vec<PlanNode>),
    Merge {
        branches: Vec<PlanNode>,
        keys: Vec<SlotOrder>,
    },
    Recursive {
        id: usize,
        first: Box<PlanNode>,
        repeated: Box<PlanNode>,
        distinct: bool,
    },
    Lock {
        input: Box<PlanNode>,
        targets: Vec<RowLocks>,
        recheck: Vec<Recheck>,
        follows_calls: bool,
    },
}

/// Reads ranges of one tree: the table's own, or an index and through it the table's. The scans of a
/// table's partitions share their expressions.
pub struct Scan {
    pub table: Arc<Table>,
    /// The index's name, or `None` if no index narrows or orders the scan.
    pub index: Option<String>,
    pub tree: TreeId,
    pub range: Arc<KeyRange>,
    pub direction: Direction,
    pub decoder: Decoder,
    /// Whether the index may have entries that rows have left behind. An entry then gives only a
    /// row's key, and the row may be gone or have another entry.
    pub may_have_leftovers: bool,
    /// The filter's operands that cannot change during a statement, such as `now() - $1`. They are
    /// computed once, and read as outer columns.
    pub invariants: Arc<[(ColId, Expr)]>,
    /// The condition that each row must pass. It never has to wait ([`Expr::waits`]).
    pub filter: Option<Arc<Expr>>,
    pub partitions: Option<Box<super::PartitionScans>>,
}

impl Scan {
    /// Whether it reads at most one entry, of its own tree.
    pub fn is_one_key(&self) -> bool {
        self.range.is_single_key() && self.partitions.is_none()
    }
}

/// Computes the rows of a system relation.
pub struct SystemScan {
    pub relation: Arc<Relation>,
    /// A column, and the oid or the name that it must equal. The scan may leave out the rows of other objects.
    pub key: Option<(ledgerline_catalog::ColumnId, Expr)>,
}

/// Gives the rows of `input` whose `keys` equal `values`, in their order. `input` reads no outer column,
/// so the statement may keep its rows in a hash table, under `id`.
pub struct HashedScan {
    pub id: usize,
    pub input: PlanNode,
    pub keys: Vec<usize>,
    /// These read only outer columns, and never wait.
    pub values: Vec<Expr>,
}

/// The part of a tree that a scan reads: equalities on its leading columns, and then bounds.
#[derive(Clone, Default)]
pub struct KeyRange {
    /// The sort order of each of the index's key columns.
    pub orders: Vec<Order>,
    /// What each of the leading key columns must equal.
    pub equal: Vec<KeyTerm>,
    /// `low` and `high` bound the key columns that follow the ones above. They are low and high by
    /// value, so for a descending column `low` is where the tree's range ends.
    pub low: Option<KeyBound>,
    pub high: Option<KeyBound>,
    /// Whether `equal` gives the tree's whole key.
    pub exact: bool,
    /// The conditions, if the tree is that of a GIN index. The fields above are then empty.
    pub gin: Vec<super::GinCondition>,
}

impl KeyRange {
    pub fn narrows(&self) -> bool {
        !self.equal.is_empty() || self.low.is_some() || self.high.is_some() || self.is_gin()
    }

    pub fn is_gin(&self) -> bool {
        !self.gin.is_empty()
    }

    pub fn has_list(&self) -> bool {
        self.equal.iter().any(|term| matches!(term, KeyTerm::Any(_) | KeyTerm::Every))
    }

    pub fn skips(&self) -> bool {
        matches!(self.equal.first(), Some(KeyTerm::Every))
    }

    pub fn is_single_key(&self) -> bool {
        self.exact && !self.has_list()
    }
}

#[derive(Clone)]
pub enum KeyTerm {
    Value(Expr),
    Null,
    /// The key may equal any element of an array.
    Any(Expr),
    /// The key equals the element of an array that is at the same position as the one that the last
    /// [`KeyTerm::Any`] gives, as in `(a, b) IN ((1, 2), (3, 4))`.
    Beside(Expr),
    /// The key may have any value, so the scan skips from each that the tree has to the next. Only a
    /// range's first term may be this.
    Every,
}

impl KeyTerm {
    pub fn expr(&self) -> Option<&Expr> {
        match self {
            KeyTerm::Value(expr) | KeyTerm::Any(expr) | KeyTerm::Beside(expr) => Some(expr),
            KeyTerm::Null | KeyTerm::Every => None,
        }
    }

    /// Returns the key's one value, if it has just one and that is not null.
    pub fn value(&self) -> Option<&Expr> {
        if let KeyTerm::Value(expr) = self { Some(expr) } else { None }
    }
}

#[derive(Clone)]
pub struct KeyBound {
    /// The bound's value. There are several only for a comparison of rows.
    pub values: Vec<Expr>,
    pub inclusive: bool,
    /// Set if the value is a timestamp of another kind than the key, which has this type.
    pub local: Option<Type>,
}

pub struct Bounds {
    pub count: Option<Expr>,
    pub offset: Option<Expr>,
}

/// A join, which has a `lookup` plan, a `bulk` plan or both. With both it starts by looking rows
/// up, and changes over once it has seen that the left side is large. So a wrong estimate does not
/// lead to the worst case of either.
pub struct Join {
    pub kind: JoinKind,
    pub left: PlanNode,
    pub right_width: usize,
    pub lookup: Option<Lookup>,
    pub bulk: Option<Bulk>,
}

/// Runs the right side again for each left row.
pub struct Lookup {
    pub right: PlanNode,
    /// The left row's values that it reads.
    pub params: Vec<(usize, ColId)>,
}

/// Runs the right side once. Merges if both sides are in key order; else hashes the right side,
/// and sorts and merges after all if that outgrows its memory.
pub struct Bulk {
    pub right: PlanNode,
    pub left_keys: Vec<usize>,
    pub right_keys: Vec<usize>,
    pub left_sorted: bool,
    pub right_sorted: bool,
    /// The rest of the join's condition, over a left row followed by a right row.
    pub residual: Option<Expr>,
    /// The part of that by which a hash join searches the right rows of a key.
    pub band: Option<Box<super::Band>>,
    /// The tables that the right side reads.
    pub trees: Vec<TreeId>,
    /// How many look-ups come first. Without statistics it is `None`, and the sizes of `trees` decide.
    pub after_lookups: Option<u64>,
}

/// Adds a volatile value or a lateral item's columns to each row.
pub struct Call {
    pub input: PlanNode,
    pub callee: Callee,
    /// Input rows that are equal in these share one call. With `None` each has its own.
    pub keys: Option<Vec<usize>>,
    /// Set if all its runs share those calls. The statement keeps the results under this id.
    pub lasting: Option<usize>,
}

#[allow(clippy::large_enum_variant, reason = "a plan has few, and each is in a box")]
pub enum Callee {
    Value(Expr),
    Rows {
        node: PlanNode,
        /// The input row's values that it reads.
        params: Vec<(usize, ColId)>,
        /// A left join's conditions on the input row, which come before the call, and on the pair.
        guard: Option<Expr>,
        on: Option<Expr>,
        is_left: bool,
    },
}

/// Grouping. Each input row has the keys and then the inputs of each call, and each output row the
/// keys and then the results.
pub struct Aggregate {
    pub input: PlanNode,
    pub keys: usize,
    pub calls: Vec<AggregateCall>,
    /// The keys of the groups that are given even if there is no input.
    pub always: Vec<Vec<Value>>,
    pub strategy: Grouping,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Grouping {
    /// Each group's rows arrive together, so one group is computed at a time.
    Streaming,
    Hashed {
        sort_groups: bool,
    },
}

/// Window functions over sorted input. It adds one column for each of `calls`, which are paired
/// with the position at which their arguments begin.
pub struct Window {
    pub input: PlanNode,
    pub partition: Vec<usize>,
    pub order: Vec<SlotOrder>,
    pub calls: Vec<(WindowCall, usize)>,
    /// The window ends before the first of its rows that fails this. It never has to wait.
    pub goes_on: Option<Expr>,
    /// Whether only its first rows are likely to be read. No call then [`WindowCall::looks_to_the_end`].
    pub stops_early: bool,
}

pub struct RowLocks {
    /// The name and the layout of the table or, if it `is_partitioned`, of each of its leaves.
    pub tables: Vec<(String, Layout)>,
    pub is_partitioned: bool,
    pub mode: RowLock,
    pub when_busy: WhenBusy,
    pub key: usize,
    /// Each of the table's columns that is in the row, and where.
    pub columns: Vec<(ledgerline_catalog::ColumnId, usize)>,
    /// For `FOR KEY SHARE`, the columns of the table's other candidate keys than its primary key.
    pub unique_columns: Vec<ledgerline_catalog::ColumnId>,
    /// Whether a write that changed none of `columns` counts too, as a volatile key may see it.
    pub notices_any_write: bool,
}

/// A CTE that is run once and stored, or once for each outer row that gives `params` their values.
pub struct StoredQuery {
    pub id: usize,
    pub name: String,
    /// The query's plan, or `None` if it is a write, which the statement keeps elsewhere.
    pub node: Option<PlanNode>,
    pub params: Vec<ColId>,
}

pub struct Subplan {
    pub id: usize,
    /// Lower ids were given out before it, as those of the enclosing queries' CTEs were.
    pub first_id: usize,
    pub node: PlanNode,
    pub test: SubqueryTest,
    pub params: Vec<ColId>,
    pub volatile: bool,
    /// Whether the same outer values always give the same rows.
    pub is_repeatable: bool,
}
