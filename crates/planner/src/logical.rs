//! What a query means, with no choice yet made of how to run it.
//!
//! Columns have statement-wide [`ColId`]s. An operator passes on all the columns of its input,
//! unless it says otherwise; the planner drops those that nobody reads. A column that is read but
//! made by no operator beneath belongs to an enclosing query.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use ledgerline_catalog::{Relation, RowLock, TreeId};
use ledgerline_value::key::Order;
use ledgerline_value::{Builtin, Field};

use crate::Command;
use crate::expr::{AggregateCall, ColId, ColumnSet, Expr};

pub type SortKey = (ColId, Order);

#[derive(Clone)]
pub enum Logical {
    Scan(Arc<Table>),
    System {
        relation: Arc<Relation>,
        columns: Vec<ColId>,
    },
    Values {
        rows: Vec<Vec<Expr>>,
        columns: Vec<ColId>,
    },
    Cte {
        cte: Arc<Cte>,
        columns: Vec<ColId>,
    },
    /// The rows that the previous round of a [`Logical::Recursive`] made.
    WorkTable {
        id: usize,
        columns: Vec<ColId>,
    },
    Filter {
        input: Box<Logical>,
        terms: Vec<Expr>,
    },
    Compute {
        input: Box<Logical>,
        exprs: Vec<(ColId, Expr)>,
    },
    /// Pairs each input row with the rows of set-returning calls, run in step.
    Expand {
        input: Box<Logical>,
        calls: Vec<SetCall>,
        ordinality: Option<ColId>,
    },
    Join {
        kind: JoinKind,
        left: Box<Logical>,
        right: Box<Logical>,
        on: Vec<Expr>,
        /// Whether it is all that a view or a subquery in `FROM` does, apart from computing outputs.
        is_subquery: bool,
    },
    /// Groups rows and computes aggregates. Of its input's columns it passes on only its keys.
    Aggregate {
        input: Box<Logical>,
        keys: Vec<ColId>,
        calls: Vec<(ColId, Expr)>,
        /// The keys of the groups that exist even when there is no input.
        always: Vec<Vec<ledgerline_value::Value>>,
    },
    Window {
        input: Box<Logical>,
        partition: Vec<ColId>,
        order: Vec<SortKey>,
        calls: Vec<(ColId, Expr)>,
    },
    Sort {
        input: Box<Logical>,
        keys: Vec<SortKey>,
    },
    /// Keeps the first of each run of rows with equal keys.
    FirstOfRun {
        input: Box<Logical>,
        keys: Vec<ColId>,
    },
    Limit {
        input: Box<Logical>,
        count: Option<Expr>,
        offset: Option<Expr>,
        /// The sort keys, for `WITH TIES`.
        ties: Vec<ColId>,
        /// Whether the same query's outputs, which are computed above this, have effects.
        owes_calls: bool,
    },
    /// The top of a `security_barrier` view, of a table's policies, or of an `EXCEPT` whose equal values
    /// may differ. Only plain comparisons may be moved beneath it: they leak nothing, and cannot tell
    /// such values apart.
    Barrier {
        input: Box<Logical>,
    },
    /// Concatenates its branches, as `UNION ALL` does. It passes on no column of theirs: each
    /// branch's columns become `columns`, by position.
    Append {
        branches: Vec<Branch>,
        columns: Vec<ColId>,
    },
    Recursive {
        id: usize,
        /// The first term, and the one that is repeated.
        branches: Box<[Branch; 2]>,
        distinct: bool,
        columns: Vec<ColId>,
    },
    Lock {
        input: Box<Logical>,
        targets: Vec<LockTarget>,
        /// The computed sort keys beneath, if any is volatile, and the outputs that are computed with
        /// them. They are computed again for a changed row.
        sort_keys: Vec<(ColId, Expr)>,
        /// Whether only an enclosing query asks for it, which may then take the locks itself.
        is_inherited: bool,
    },
}

/// One mention of a table.
pub struct Table {
    pub relation: Arc<Relation>,
    pub alias: String,
    /// The ids that this mention gives the table's columns, indexed by
    /// [`ledgerline_catalog::ColumnId`].
    pub columns: Vec<ColId>,
    /// Holds the row's key in the table's tree, as a `bytea`. For a partitioned table it also says
    /// which leaf has the row, so no two rows of any table share one.
    pub key: ColId,
    /// The primary key first, if there is one.
    pub indexes: Vec<BoundIndex>,
    /// Set if the table is partitioned, and was named without `ONLY`.
    pub partitions: Option<Arc<crate::partitions::Partitions>>,
    /// Whether the table's policies limit this mention.
    pub has_row_security: bool,
}

#[derive(Clone)]
pub struct BoundIndex {
    pub name: String,
    pub tree: TreeId,
    pub primary: bool,
    pub unique: bool,
    pub nulls_not_distinct: bool,
    /// Whether it may only settle `ON CONFLICT`, as its rows may be newer than the snapshot's.
    pub withheld: bool,
    /// Whether DDL can change both its key and its predicate for a stored row. A write cannot find
    /// such a row's entry, so a scan must not trust an entry without its row.
    pub may_have_leftovers: bool,
    pub keys: Vec<(Expr, Order)>,
    /// One for each of `keys` if this is a GIN index, and otherwise none.
    pub gin_keys: Vec<ledgerline_value::gin::Key>,
    pub predicate: Vec<Expr>,
}

#[derive(Clone)]
pub struct Branch {
    pub query: Logical,
    pub columns: Vec<ColId>,
}

#[derive(Clone)]
pub struct SetCall {
    pub call: Expr,
    pub columns: Vec<ColId>,
    /// Whether each item is a record whose fields are the columns, and if so their types.
    pub fields: Option<Arc<[Field]>>,
    /// Whether it is in a select list. As in PostgreSQL, a function in `FROM` runs to its end.
    pub on_demand: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinKind {
    Inner,
    Left,
    Full,
    Semi,
    Anti,
}

#[derive(Clone)]
pub struct LockTarget {
    pub table: Arc<Table>,
    pub mode: RowLock,
    pub when_busy: WhenBusy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WhenBusy {
    Wait,
    Skip,
    Fail,
}

pub struct Cte {
    pub id: usize,
    pub name: String,
    /// The CTE's query. It is `None` for a write, whose rows are stored before the main query
    /// starts.
    pub body: Option<Branch>,
    /// The columns of enclosing queries that it reads.
    pub params: Vec<ColId>,
    /// `Some(false)` runs it in place at each mention; `None` does so if there is only one.
    pub materialized: Option<bool>,
    pub mentions: AtomicUsize,
    /// The [`Logical::depth`] of its body.
    pub depth: usize,
}

impl Cte {
    /// Whether its rows are stored for all its mentions, rather than computed in the place of each.
    pub fn is_stored(&self) -> bool {
        self.materialized.unwrap_or(self.mentions.load(Ordering::Relaxed) > 1)
    }

    /// Its body, if that is run in the place of its only mention. Then its own columns can be read there.
    pub fn sole_use_in_place(&self) -> Option<&Branch> {
        let once = self.mentions.load(Ordering::Relaxed) <= 1;
        self.body.as_ref().filter(|_| once && self.materialized != Some(true))
    }
}

pub struct Subquery {
    pub id: usize,
    /// The ids from this one to its own were given out within it.
    pub first_id: usize,
    pub body: Branch,
    pub test: SubqueryTest,
    /// The columns of enclosing queries that it reads.
    pub params: Vec<ColId>,
    pub volatile: bool,
    /// Whether it is a volatile `EXISTS` whose `FROM` PostgreSQL may compute once for all outer rows.
    /// That takes one without a `HAVING`, which reads only the query right around it.
    pub shares_tables: bool,
    /// The [`Logical::depth`] of its body.
    pub depth: usize,
}

#[derive(Clone)]
pub enum SubqueryTest {
    Exists,
    Scalar,
    /// All the columns of its one row, as a record.
    Row(Arc<[Field]>),
    Array,
    /// One column of the rows that the [`SubqueryTest::Quantified`] subquery with the same id can match, as an
    /// array for an index to look up. All these share one run, so the arrays of its columns are in step.
    Members(usize),
    /// The subquery is the right side of `op ANY` or `op ALL`. With several columns the operator is
    /// a plain comparison.
    Quantified {
        operator: &'static Builtin,
        all: bool,
    },
}

impl SubqueryTest {
    pub(crate) fn listed_column(&self) -> Option<usize> {
        if let SubqueryTest::Members(column) = self { Some(*column) } else { None }
    }
}

/// A call of a window function. Its expression's `args` are the function's own, then the window's
/// partition keys and sort keys, until the binder moves those to a [`Logical::Window`].
#[derive(Clone, PartialEq)]
pub struct WindowCall {
    pub function: WindowFunction,
    pub arguments: usize,
    pub partition: usize,
    pub order: Vec<Order>,
    pub frame: Frame,
}

impl WindowCall {
    /// Whether its value for any row depends on the partition's last.
    pub fn looks_to_the_end(&self) -> bool {
        use WindowFunction::*;
        match self.function {
            RowNumber | Rank | DenseRank | Lag | Lead => false,
            PercentRank | CumeDist | Ntile => true,
            FirstValue | LastValue | NthValue | Aggregate(_) => {
                self.frame.end == FrameBound::Unbounded
            }
        }
    }

    /// Whether it can be computed with only the current row's peers in memory, given the counts and
    /// the running aggregate of the rows before them.
    pub fn looks_only_at_peers(&self) -> bool {
        use WindowFunction::*;
        let frame = &self.frame;
        match self.function {
            RowNumber | Rank | DenseRank => true,
            Aggregate(_) => {
                (&frame.start, &frame.end, frame.exclude)
                    == (&FrameBound::Unbounded, &FrameBound::Current, Exclude::Nothing)
            }
            _ => false,
        }
    }

    pub fn user_aggregate(&self) -> Option<(&AggregateCall, &crate::expr::UserAggregate)> {
        let WindowFunction::Aggregate(call) = &self.function else { return None };
        Some((call, call.function.user()?))
    }
}

#[derive(Clone, PartialEq)]
pub enum WindowFunction {
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumeDist,
    Ntile,
    Lag,
    Lead,
    FirstValue,
    LastValue,
    NthValue,
    Aggregate(AggregateCall),
}

#[derive(Clone, PartialEq)]
pub struct Frame {
    pub unit: FrameUnit,
    pub start: FrameBound,
    pub end: FrameBound,
    pub exclude: Exclude,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FrameUnit {
    Rows,
    Range,
    Groups,
}

#[derive(Clone, PartialEq)]
pub enum FrameBound {
    Unbounded,
    Current,
    Offset {
        preceding: bool,
        distance: Expr,
        /// A `RANGE` frame has two expressions here, over a row of the sort key and the distance.
        /// They give the key at the frame's edge, and any sort key converted to compare with that.
        edge: Option<Box<(Expr, Expr)>>,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Exclude {
    Nothing,
    CurrentRow,
    Group,
    Ties,
}

impl Logical {
    /// Makes a query that gives one row with no columns.
    pub fn unit() -> Logical {
        Logical::Values { rows: vec![Vec::new()], columns: Vec::new() }
    }

    pub(crate) fn is_unit(&self) -> bool {
        matches!(self, Logical::Values { rows, columns } if rows.len() == 1 && columns.is_empty())
    }

    pub fn filter(self, terms: Vec<Expr>) -> Logical {
        if terms.is_empty() { self } else { Logical::Filter { input: Box::new(self), terms } }
    }

    pub fn compute(self, exprs: Vec<(ColId, Expr)>) -> Logical {
        if exprs.is_empty() { self } else { Logical::Compute { input: Box::new(self), exprs } }
    }

    pub fn join(self, kind: JoinKind, right: Logical, on: Vec<Expr>) -> Logical {
        if kind == JoinKind::Inner && self.is_unit() {
            return right.filter(on);
        }
        Logical::Join { kind, left: Box::new(self), right: Box::new(right), on, is_subquery: false }
    }

    /// Notes that this is all of a view or a subquery in `FROM`, where its shape would not show that.
    pub(crate) fn mark_as_subquery(&mut self) {
        match self {
            Logical::Compute { input, .. } => input.mark_as_subquery(),
            Logical::Join { is_subquery, .. } => *is_subquery = true,
            _ => {}
        }
    }

    pub fn inputs(&self) -> Vec<&Logical> {
        use Logical::*;
        match self {
            Scan(_) | System { .. } | Values { .. } | Cte { .. } | WorkTable { .. } => Vec::new(),
            Filter { input, .. }
            | Compute { input, .. }
            | Expand { input, .. }
            | Aggregate { input, .. }
            | Window { input, .. }
            | Sort { input, .. }
            | FirstOfRun { input, .. }
            | Limit { input, .. }
            | Barrier { input }
            | Lock { input, .. } => vec![input],
            Join { left, right, .. } => vec![left, right],
            Append { branches, .. } => branches.iter().map(|branch| &branch.query).collect(),
            Recursive { branches, .. } => branches.iter().map(|branch| &branch.query).collect(),
        }
    }

    /// Returns the levels of the tree that it heads, through its expressions, subqueries and CTEs.
    pub fn depth(&self) -> usize {
        let mut deepest = 0;
        let mut pending = vec![(self, 1)];
        while let Some((node, level)) = pending.pop() {
            pending.extend(node.inputs().into_iter().map(|input| (input, level + 1)));
            let mut beneath = if let Logical::Cte { cte, .. } = node { cte.depth } else { 0 };
            node.for_each_expr(|expr| beneath = beneath.max(expr.depth()));
            deepest = deepest.max(level + beneath);
        }
        deepest
    }

    /// Visits this operator's own expressions, and not those of its inputs.
    pub fn for_each_expr(&self, mut visit: impl FnMut(&Expr)) {
        use Logical::*;
        match self {
            Values { rows, .. } => rows.iter().flatten().for_each(visit),
            Filter { terms, .. } | Join { on: terms, .. } => terms.iter().for_each(visit),
            Compute { exprs, .. }
            | Aggregate { calls: exprs, .. }
            | Window { calls: exprs, .. } => exprs.iter().for_each(|(_, expr)| visit(expr)),
            Expand { calls, .. } => calls.iter().for_each(|call| visit(&call.call)),
            Limit { count, offset, .. } => count.iter().chain(offset).for_each(visit),
            Scan(_)
            | System { .. }
            | Cte { .. }
            | WorkTable { .. }
            | Append { .. }
            | Recursive { .. }
            | Sort { .. }
            | FirstOfRun { .. }
            | Barrier { .. }
            | Lock { .. } => {}
        }
    }

    /// Replaces columns in the expressions of the whole tree. The bodies of CTEs, which are shared,
    /// stay as they are.
    pub fn substitute(&mut self, value_of: &impl Fn(ColId) -> Option<Expr>) {
        use Logical::*;
        let mut pending = vec![self];
        while let Some(node) = pending.pop() {
            let replace = |expr: &mut Expr| *expr = expr.substitute(value_of);
            match node {
                Scan(_) | System { .. } | Cte { .. } | WorkTable { .. } => {}
                Values { rows, .. } => rows.iter_mut().flatten().for_each(replace),
                Filter { input, terms } => {
                    terms.iter_mut().for_each(replace);
                    pending.push(input);
                }
                Join { left, right, on, .. } => {
                    on.iter_mut().for_each(replace);
                    pending.extend([&mut **left, &mut **right]);
                }
                Compute { input, exprs }
                | Aggregate { input, calls: exprs, .. }
                | Window { input, calls: exprs, .. }
                | Lock { input, sort_keys: exprs, .. } => {
                    exprs.iter_mut().map(|(_, expr)| expr).for_each(replace);
                    pending.push(input);
                }
                Expand { input, calls, .. } => {
                    calls.iter_mut().map(|it| &mut it.call).for_each(replace);
                    pending.push(input);
                }
                Limit { input, count, offset, .. } => {
                    count.iter_mut().chain(offset).for_each(replace);
                    pending.push(input);
                }
                Sort { input, .. } | FirstOfRun { input, .. } | Barrier { input } => {
                    pending.push(input)
                }
                Append { branches, .. } => {
                    pending.extend(branches.iter_mut().map(|branch| &mut branch.query))
                }
                Recursive { branches, .. } => {
                    pending.extend(branches.iter_mut().map(|branch| &mut branch.query))
                }
            }
        }
    }

    /// Whether running it again could give a row other values, or have an effect again.
    pub fn has_volatile_columns(&self) -> bool {
        let (mut is_volatile, mut pending) = (false, vec![self]);
        while let Some(node) = pending.pop() {
            pending.extend(node.inputs());
            if !matches!(node, Logical::Filter { .. } | Logical::Join { .. }) {
                node.for_each_expr(|expr| is_volatile |= expr.is_volatile());
            }
        }
        is_volatile
    }

    /// Whether it is volatile, but only in the outputs of subqueries that read no outer column and are
    /// no batches. PostgreSQL may compute those once for all the rows around an `EXISTS`.
    pub fn has_volatile_tables(&self) -> bool {
        let mut pending = vec![self];
        while let Some(node) = pending.pop() {
            pending.extend(node.inputs());
            let mut is_volatile = false;
            node.for_each_expr(|expr| is_volatile |= expr.is_volatile());
            let is_output = match node {
                // The planner stores a batch, so that a recheck finds the same rows in it.
                Logical::Limit { .. } | Logical::Lock { .. } => return false,
                Logical::Filter { .. } | Logical::Join { .. } => false,
                Logical::Expand { calls, .. } => calls.iter().all(|call| call.on_demand),
                _ => true,
            };
            if is_volatile && !(is_output && node.free().is_empty()) {
                return false;
            }
        }
        self.has_volatile_columns() && self.free().is_empty()
    }

    /// For the body of an `EXISTS`, which some ORMs end with `LIMIT 1`.
    pub fn without_needless_limit(&self) -> &Logical {
        match self {
            Logical::Limit { input, count: Some(count), offset: None, .. }
                if count.as_constant().and_then(|it| it.as_int()).is_some_and(|it| it > 0) =>
            {
                input
            }
            _ => self,
        }
    }

    /// Whether it picks some rows and reads no outer column, yet could pick others if run again.
    pub fn is_varying_batch(&self) -> bool {
        // Plain outputs are no part of the batch, since a condition may have to guard them.
        if let Logical::Compute { exprs, .. } = self
            && !exprs.iter().any(|(_, expr)| expr.is_volatile())
        {
            return false;
        }
        let mut top = self;
        while let Logical::Compute { input, .. } = top {
            top = input;
        }
        if !top.picks_rows() {
            return false;
        }
        let (mut is_volatile, mut pending) = (false, vec![self]);
        while let Some(node) = pending.pop() {
            pending.extend(node.inputs());
            node.for_each_expr(|expr| is_volatile |= expr.is_volatile());
        }
        let is_sample = is_volatile && matches!(top, Logical::Limit { .. });
        (is_sample || self.claims_rows()) && self.free().is_empty()
    }

    /// Whether it picks among rows that it locks. A lock passes over the rows that its statement has
    /// written, so a second run would pick the next ones.
    pub fn claims_rows(&self) -> bool {
        let mut pending = vec![(self, false)];
        while let Some((node, is_picked)) = pending.pop() {
            let mut inputs = node.inputs();
            match node {
                Logical::Lock { .. } if is_picked => return true,
                Logical::Cte { cte, .. }
                    if !cte.params.is_empty() && cte.mentions.load(Ordering::Relaxed) <= 1 =>
                {
                    inputs.extend(cte.body.as_ref().map(|body| &body.query));
                }
                _ => {}
            }
            pending.extend(inputs.into_iter().map(|input| (input, is_picked || node.picks_rows())));
        }
        false
    }

    /// Whether what this operator gives for a row depends on the other rows.
    fn picks_rows(&self) -> bool {
        use Logical::*;
        matches!(self, Limit { .. } | FirstOfRun { .. } | Window { .. } | Aggregate { .. })
    }

    /// Returns every column that is made here or beneath, whether or not it is passed on.
    pub fn made(&self) -> ColumnSet {
        self.made_and_read().0
    }

    /// Returns the columns of enclosing queries that it reads.
    pub fn free(&self) -> ColumnSet {
        let (made, read) = self.made_and_read();
        read.without(&made)
    }

    fn made_and_read(&self) -> (ColumnSet, ColumnSet) {
        use Logical::*;
        let mut made = ColumnSet::default();
        let mut read = ColumnSet::default();
        let mut pending = vec![self];
        while let Some(node) = pending.pop() {
            pending.extend(node.inputs());
            node.for_each_expr(|expr| expr.add_columns_to(&mut read));
            match node {
                Scan(table) => made.extend(table.columns.iter().copied().chain([table.key])),
                Cte { cte, columns } => {
                    made.extend(columns.iter().copied());
                    read.extend(cte.params.iter().copied());
                    pending.extend(cte.sole_use_in_place().map(|body| &body.query));
                }
                System { columns, .. }
                | Values { columns, .. }
                | WorkTable { columns, .. }
                | Append { columns, .. }
                | Recursive { columns, .. } => made.extend(columns.iter().copied()),
                Compute { exprs, .. }
                | Aggregate { calls: exprs, .. }
                | Window { calls: exprs, .. } => {
                    made.extend(exprs.iter().map(|(id, _)| *id));
                }
                Expand { calls, ordinality, .. } => {
                    made.extend(calls.iter().flat_map(|call| &call.columns).copied());
                    made.extend(*ordinality);
                }
                Filter { .. }
                | Join { .. }
                | Limit { .. }
                | Sort { .. }
                | FirstOfRun { .. }
                | Barrier { .. }
                | Lock { .. } => {}
            }
        }
        (made, read)
    }
}

/// An `INSERT`, `UPDATE`, `DELETE` or `MERGE`.
#[derive(Clone)]
pub struct Write {
    pub table: Arc<Table>,
    pub target: crate::write_rules::Target,
    pub action: Action,
    /// The `RETURNING` list, over the table's columns and those of `FROM` or `USING`.
    pub returning: Option<Vec<Expr>>,
    /// The column for `xmax`, which is set if `returning` reads it.
    pub xmax: Option<ColId>,
    pub view_checks: Vec<ViewCheck>,
}

/// A view's condition over the written row, which `CHECK OPTION` demands to be true.
#[derive(Clone)]
pub struct ViewCheck {
    pub view: String,
    pub condition: Expr,
}

#[derive(Clone)]
pub enum Action {
    /// Inserts rows. Each row has one expression for each of the table's columns, over a row of
    /// `source`.
    Insert {
        source: Logical,
        rows: Vec<Vec<Expr>>,
        /// All of the columns, in the order in which their values are computed.
        order: Vec<ledgerline_catalog::ColumnId>,
        on_conflict: Option<Box<OnConflict>>,
    },
    Change {
        /// The table, joined to `FROM` or `USING`, and filtered.
        source: Logical,
        /// The statement's filter again, to test a row that changed before it could be locked.
        recheck: Vec<Expr>,
        /// The new values of the columns, or `None` to delete the row.
        assignments: Option<Assignments>,
    },
    Merge(Box<Merge<Logical>>),
}

/// A `MERGE` statement. `Source` lets the one type serve both as it is bound and as it is planned.
#[derive(Clone)]
pub struct Merge<Source> {
    /// The rows of `USING`, each joined to the table's rows that match it, if any do.
    pub source: Source,
    pub on: Vec<Expr>,
    pub clauses: Vec<MergeClause>,
    /// There is one target for each kind of write that the clauses make.
    pub targets: Vec<crate::write_rules::Target>,
}

#[derive(Clone)]
pub struct MergeClause {
    pub matched: bool,
    /// Whether the clause was written without a condition. `AND true` counts as a condition.
    pub is_unconditional: bool,
    pub condition: Option<Expr>,
    pub step: MergeStep,
}

#[derive(Clone)]
pub enum MergeStep {
    /// Inserts a row, which has one expression for each of the table's columns.
    Insert(Vec<Expr>),
    Update(Assignments),
    Delete,
    Nothing,
}

impl MergeClause {
    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        let (row, assignments) = match &self.step {
            MergeStep::Insert(row) => (&row[..], &[][..]),
            MergeStep::Update(assignments) => (&[][..], &assignments[..]),
            MergeStep::Delete | MergeStep::Nothing => (&[][..], &[][..]),
        };
        self.condition.iter().chain(row).chain(assignments.iter().map(|(_, value)| value))
    }
}

impl MergeStep {
    pub fn event(&self) -> Option<Command> {
        match self {
            MergeStep::Insert(_) => Some(Command::Insert),
            MergeStep::Update(_) => Some(Command::Update),
            MergeStep::Delete => Some(Command::Delete),
            MergeStep::Nothing => None,
        }
    }
}

pub type Assignments = Vec<(ledgerline_catalog::ColumnId, Expr)>;

#[derive(Clone)]
pub struct OnConflict {
    /// The trees of the unique indexes whose conflicts it takes.
    pub arbiters: Vec<TreeId>,
    /// Whether it names no index, and so takes the conflicts in a partition's own indexes too.
    pub takes_any: bool,
    pub update: Option<ConflictUpdate>,
}

#[derive(Clone)]
pub struct ConflictUpdate {
    pub target: crate::write_rules::Target,
    /// The columns of the proposed row.
    pub excluded: Vec<ColId>,
    pub assignments: Assignments,
    pub condition: Option<Expr>,
}
