//! A compiled routine: numbered variables and a flat list of steps with jumps, so that
//! running it takes no recursion and no look-up by name.

use std::sync::Arc;

use ledgerline_planner::moment::Site;
use ledgerline_value::{SqlState, Type};

use crate::routine::fragment::{Fragment, Namespace, Slot};
use crate::session::Severity;

pub type StepIndex = usize;
/// Numbers the loops and cursors of one program, each of which has a place in the frame.
pub type Iteration = usize;

#[derive(Default)]
pub struct Program {
    pub namespace: Namespace,
    pub steps: Vec<Step>,
    /// How many loops and cursors it has.
    pub iterations: usize,
    /// The variable `FOUND`.
    pub found: Slot,
    /// The names of declarations that hide a parameter or an outer block's variable.
    pub shadowed: Vec<String>,
}

pub struct Step {
    pub op: Op,
    pub line: u32,
    /// The kind of statement, in the words that an error's context uses for it.
    pub what: &'static str,
}

pub enum Op {
    /// Assigns an expression's value, or null if there is no expression.
    Assign(Target, Option<Fragment>),
    /// Gives each target one field of a row constructor, whose parts read one snapshot.
    /// `may_lack_row` says that the last is a query's whole row, and is null if that gave none.
    AssignFields {
        targets: Vec<Target>,
        row: Fragment,
        may_lack_row: bool,
    },
    /// Keeps the subject of a `CASE` as a record with the one field `value`, and so with its type.
    AssignSubject(Slot, Fragment),
    Jump(StepIndex),
    JumpUnless(Fragment, StepIndex),
    /// Runs a SQL statement. With `discard`, its rows are dropped, as by `PERFORM`.
    Run {
        query: Query,
        into: Option<Into>,
        discard: bool,
    },
    /// `outputs` holds, for each argument, the variable that it is, if it is one.
    Call {
        statement: Fragment,
        outputs: Vec<Option<Target>>,
    },
    /// Opens a loop or a cursor.
    Start(Iteration, Source),
    /// Assigns the next item, or jumps if there is none.
    Next {
        iteration: Iteration,
        targets: Vec<Target>,
        done: StepIndex,
    },
    /// Ends a `FOR` or `FOREACH` loop, and sets `FOUND`.
    Finish(Iteration),
    Fetch(Iteration, Vec<Target>),
    Close(Iteration),
    Return(Option<Fragment>),
    ReturnNext(Option<Fragment>),
    ReturnQuery(Query),
    /// Returns the first row, as the last statement of a SQL function does.
    ReturnFirst(Fragment),
    /// Ends a `void` SQL function that PostgreSQL would replace by the one call in its body.
    ReturnVoid(Fragment),
    /// Control reached the end of the body.
    End,
    Raise(Box<Raise>),
    Reraise,
    Assert {
        condition: Fragment,
        message: Option<Fragment>,
    },
    Diagnostics(Target, Diagnostic),
    /// Begins a block that has an `EXCEPTION` section, by taking a savepoint. `state` and `message`
    /// are the variables `SQLSTATE` and `SQLERRM`.
    EnterProtected {
        handlers: Vec<Handler>,
        state: Slot,
        message: Slot,
    },
    /// Ends such a block without an error.
    LeaveProtected,
    /// Ends a handler, after which its error is no longer the current one.
    LeaveHandler,
    EndTransaction {
        commit: bool,
    },
}

#[derive(Clone)]
pub struct Target {
    pub slot: Slot,
    pub field: Option<String>,
    /// Variables that hold the subscripts.
    pub subscripts: Vec<Slot>,
    /// Set only for the `:=` statement. That reads a bare literal once, and by the target's modifier.
    pub reads_literals: Option<Site>,
}

pub struct Into {
    pub targets: Vec<Target>,
    pub strict: bool,
}

pub enum Query {
    Static(Fragment),
    Dynamic { text: Fragment, using: Vec<Fragment> },
}

pub enum Source {
    Range {
        from: Fragment,
        to: Fragment,
        by: Option<Fragment>,
        reverse: bool,
    },
    Array(Fragment),
    Query(Query),
    /// As `Query`, but it is an error if the cursor is open already.
    Cursor {
        variable: String,
        /// Holds the name by which the session will know it, if its declaration gave one.
        portal: Option<Slot>,
        query: Arc<Query>,
    },
}

pub struct Handler {
    /// The errors that it catches. `None` stands for `OTHERS`.
    pub conditions: Vec<Option<SqlState>>,
    pub start: StepIndex,
}

pub struct Raise {
    /// The level of the notice, or `None` for `RAISE EXCEPTION`.
    pub severity: Option<Severity>,
    pub condition: Option<(SqlState, String)>,
    pub format: Option<String>,
    pub arguments: Vec<Fragment>,
    pub options: Vec<(Diagnostic, Fragment)>,
}

/// What `GET DIAGNOSTICS` reads and `RAISE … USING` writes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Diagnostic {
    RowCount,
    State,
    Message,
    Detail,
    Hint,
    Context,
    Schema,
    Table,
    Column,
    Constraint,
}

impl Target {
    pub fn whole(slot: Slot) -> Target {
        Target { slot, field: None, subscripts: Vec::new(), reads_literals: None }
    }
}

/// Whether a variable of this type takes a whole row.
pub fn is_row(ty: &Type) -> bool {
    matches!(ty, Type::Record | Type::Composite(_))
}
