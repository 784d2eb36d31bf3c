//! The operators that the executor runs. Their expressions refer to positions in their input.

use std::sync::{Arc, OnceLock};

use ledgerline_engine::{Direction, RowLock, TreeId};
use ledgerline_value::key::Order;
use ledgerline_value::{Type, Value};

use super::Recheck;
use crate::catalog::Relation;
use crate::expr::{AggregateCall, ColId, Expr, Kind};
use crate::logical::{JoinKind, SetCall, SubqueryTest, Table, WhenBusy, WindowCall};
use crate::stack::with_stack;
use crate::table::{Decoder, Layout};

/// A position in the input row, and its order.
pub type SlotOrder = (usize, Order);

pub struct Node {
    pub op: Op,
    /// The columns of each row that it gives.
    pub layout: Vec<ColId>,
    /// Guesses, in rows and in the time to scan one row.
    pub rows: f64,
    pub cost: f64,
    /// Whether its rows come in the order that the planner asked of it.
    pub ordered: bool,
    /// The answer of [`Node::has_effects`].
    pub(super) effects: OnceLock<bool>,
}

impl Node {
    pub(super) fn new(op: Op, layout: Vec<ColId>, rows: f64, cost: f64, ordered: bool) -> Node {
        Node { op, layout, rows, cost, ordered, effects: OnceLock::new() }
    }

    /// Tells it from the other nodes of its plan.
    pub fn address(&self) -> usize {
        std::ptr::from_ref(self).addr()
    }

    /// If its rows come straight from a scan whose filter is `false`, takes that scan out, and says so.
    pub fn drop_futile_scan(&mut self) -> bool {
        let is_false = |filter: &Expr| matches!(filter.kind, Kind::Const(Value::Bool(false)));
        match &mut self.op {
            Op::Project(input, _) | Op::Sort { input, .. } | Op::Limit { input, .. } => {
                with_stack(|| input.drop_futile_scan())
            }
            Op::Scan(scan) if scan.filter.as_ref().is_some_and(is_false) => {
                self.op = Op::Values(Vec::new());
                true
            }
            _ => false,
        }
    }

    pub fn inputs(&self) -> Vec<&Node> {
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
            Op::Window(window) => vec![&window.input],
            Op::Append(branches) | Op::Merge { branches, .. } => branches.iter().collect(),
            Op::Recursive { first, repeated, .. } => vec![first, repeated],
        }
    }
}

pub enum Op {
    Scan(Box<Scan>),
    System(Arc<Relation>),
    Values(Vec<Vec<Expr>>),
    Cte(Arc<StoredQuery>),
    WorkTable(usize),
    Filter(Box<Node>, Expr),
    Project(Box<Node>, Vec<Expr>),
    Expand { input: Box<Node>, calls: Vec<SetCall>, ordinality: bool },
    Join(Box<Join>),
    Call(Box<Call>),
    Aggregate(Box<Aggregate>),
    Window(Box<Window>),
    Sort { input: Box<Node>, keys: Vec<SlotOrder>, bound: Option<Box<Bounds>> },
    FirstOfRun(Box<Node>, Vec<usize>),
    Limit { input: Box<Node>, bounds: Box<Bounds>, ties: Vec<usize> },
    Append(Vec<Node>),
    Merge { branches: Vec<Node>, keys: Vec<SlotOrder> },
    Recursive { id: usize, first: Box<Node>, repeated: Box<Node>, distinct: bool },
    Lock { input: Box<Node>, targets: Vec<RowLocks>, recheck: Vec<Recheck>, follows_calls: bool },
}

/// Reads ranges of one tree: the table's own, or an index and through it the table's.
pub struct Scan {
    pub table: Arc<Table>,
    /// `None` if no index narrows or orders the scan.
    pub index: Option<String>,
    pub tree: TreeId,
    pub range: KeyRange,
    pub direction: Direction,
    pub decoder: Decoder,
    /// The filter's operands that cannot change during a statement, such as `now() - $1`. They are
    /// computed once, and read as outer columns.
    pub invariants: Vec<(ColId, Expr)>,
    /// Never waits.
    pub filter: Option<Expr>,
}

impl Scan {
    /// Whether it reads at most one entry.
    pub fn is_one_key(&self) -> bool {
        self.range.exact && !self.range.equal.iter().any(|term| matches!(term, KeyTerm::Any(_)))
    }
}

#[derive(Default)]
pub struct KeyRange {
    /// Of each of the index's keys.
    pub orders: Vec<Order>,
    /// For its leading keys.
    pub equal: Vec<KeyTerm>,
    /// For the keys after those, in the order of values and not of the tree.
    pub low: Option<KeyBound>,
    pub high: Option<KeyBound>,
    /// Whether `equal` gives the tree's whole key.
    pub exact: bool,
}

impl KeyRange {
    pub fn narrows(&self) -> bool {
        !self.equal.is_empty() || self.low.is_some() || self.high.is_some()
    }
}

pub enum KeyTerm {
    Value(Expr),
    Null,
    /// Each element of an array.
    Any(Expr),
}

pub struct KeyBound {
    /// Several only for a comparison of rows.
    pub values: Vec<Expr>,
    pub inclusive: bool,
    /// Set if the value is a timestamp of another kind than the key, which has this type.
    pub local: Option<Type>,
}

pub struct Bounds {
    pub count: Option<Expr>,
    pub offset: Option<Expr>,
}

/// Has a `lookup`, a `bulk` or both. With both it starts by looking rows up, and changes over
/// once it has seen that the left side is large: no statistics are needed to avoid either disaster.
pub struct Join {
    pub kind: JoinKind,
    pub left: Node,
    pub right_width: usize,
    pub lookup: Option<Lookup>,
    pub bulk: Option<Bulk>,
}

/// Runs the right side again for each left row.
pub struct Lookup {
    pub right: Node,
    /// The left row's values that it reads.
    pub params: Vec<(usize, ColId)>,
}

/// Runs the right side once. Merges if both sides are in key order; else hashes the right side,
/// and sorts and merges after all if that outgrows its memory.
pub struct Bulk {
    pub right: Node,
    pub left_keys: Vec<usize>,
    pub right_keys: Vec<usize>,
    pub left_sorted: bool,
    pub right_sorted: bool,
    /// Over a left row followed by a right row.
    pub residual: Option<Expr>,
    /// The tables that the right side reads.
    pub trees: Vec<TreeId>,
}

/// Adds a volatile value or a lateral item's columns to each row.
pub struct Call {
    pub input: Node,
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
        node: Node,
        /// The input row's values that it reads.
        params: Vec<(usize, ColId)>,
        /// A left join's conditions on the input row, which come before the call, and on the pair.
        guard: Option<Expr>,
        on: Option<Expr>,
        is_left: bool,
    },
}

/// Its input has the keys, then the inputs of each call. It gives the keys, then the results.
pub struct Aggregate {
    pub input: Node,
    pub keys: usize,
    pub calls: Vec<AggregateCall>,
    pub always: Vec<Vec<Value>>,
    pub strategy: Grouping,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Grouping {
    /// Each group's rows come together.
    Streaming,
    Hashed {
        sort_groups: bool,
    },
}

/// Its input is sorted. It adds one column for each call, whose arguments it finds at the offset.
pub struct Window {
    pub input: Node,
    pub partition: Vec<usize>,
    pub order: Vec<SlotOrder>,
    pub calls: Vec<(WindowCall, usize)>,
}

pub struct RowLocks {
    pub table: String,
    pub layout: Layout,
    pub mode: RowLock,
    pub when_busy: WhenBusy,
    pub key: usize,
    /// Each of the table's columns that is in the row, and where.
    pub columns: Vec<(crate::catalog::ColumnId, usize)>,
    /// For `FOR KEY SHARE`, the columns of the table's other candidate keys than its primary key.
    pub unique_columns: Vec<crate::catalog::ColumnId>,
    /// Whether a write that changed none of `columns` counts too, as a volatile key may see it.
    pub notices_any_write: bool,
}

/// A CTE that is run once and stored, or once for each outer row that gives `params` their values.
pub struct StoredQuery {
    pub id: usize,
    pub name: String,
    /// `None` for a write.
    pub node: Option<Node>,
    pub params: Vec<ColId>,
}

pub struct Subplan {
    pub id: usize,
    /// Lower ids were given out before it, as those of the enclosing queries' CTEs were.
    pub first_id: usize,
    pub node: Node,
    pub test: SubqueryTest,
    pub params: Vec<ColId>,
    pub volatile: bool,
}
