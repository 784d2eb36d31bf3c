//! Running one call against a group's rows, without ever waiting.
//!
//! Whatever is not the plain case ends in [`Halt`], and so does every error. The ordinary code then runs
//! the call, so nothing here needs to say what went wrong, or to notice errors in PostgreSQL's order.

mod draws;
mod locks;
mod queries;
mod routines;
mod rows;
mod writes;

use std::ops::Range;
use std::sync::Arc;

use futures::FutureExt;
use ledgerline_catalog::row_format::Rows;
use ledgerline_engine::{Group, GroupRow, Purpose, Readiness, RowLock, TreeId, Unavailable};
use ledgerline_planner::Body;
use ledgerline_planner::expr::{Expr, Kind, Scope};
use ledgerline_planner::logical::SubqueryTest;
use ledgerline_value::{SqlError, Value};
use smallvec::SmallVec;

pub(super) use self::draws::{ColdCounter, Draw, Entropy};
use self::writes::Amendment;
use super::compile::{Callees, Compiled, Entry, Sql};
use super::limits::{NoNames, PassTimer};
use crate::Context;
use crate::exec::{Run, RunState};
use crate::group::Reason;
use crate::routine::Buffers;
use crate::session::TreeEvent;

/// How many rows and passes of loops a call may have. One that has more would hold the others up.
pub(crate) const MAX_WORK: usize = 512;
/// The same for the bytes of its parameters, of its result, and of each value that it computes.
pub(super) const MAX_BYTES: usize = 32 << 10;

/// Why a call stops short.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Halt {
    /// It can run once the rows or the counter that it lacks have been fetched.
    Cold,
    Leave(Reason),
}

type Outcome<T> = Result<T, Halt>;

impl From<SqlError> for Halt {
    fn from(_: SqlError) -> Halt {
        Halt::Leave(Reason::Error)
    }
}

impl From<ledgerline_engine::Error> for Halt {
    fn from(_: ledgerline_engine::Error) -> Halt {
        Halt::Leave(Reason::Engine)
    }
}

impl From<Unavailable> for Halt {
    fn from(why: Unavailable) -> Halt {
        match why {
            Unavailable::Unread | Unavailable::Cold => Halt::Cold,
            Unavailable::Refused => Halt::Leave(Reason::Row),
        }
    }
}

const FAILS: Halt = Halt::Leave(Reason::Error);
pub(super) const TOO_LARGE: Halt = Halt::Leave(Reason::Size);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Mode {
    /// It only names the rows that the call will probably use, so that all can be read together.
    Rehearsal,
    Real,
    /// The call will be undone, and goes on only to find the cold rows that it is sure to need.
    Scouting,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Found {
    Present(GroupRow),
    Absent(GroupRow),
    Unknown,
}

/// Where an expression or a statement is run.
#[derive(Clone, Copy)]
struct Site<'c, 'p> {
    callees: &'c Callees,
    params: &'p [Value],
}

/// What a runner keeps for its machines from group to group.
#[derive(Default)]
pub(super) struct Spare {
    pub timer: Arc<PassTimer>,
    pub names: Arc<NoNames>,
    /// The locks that the next wave must have before it runs: see [`Machine::require_guards`].
    pub wanted_locks: Vec<(GroupRow, RowLock)>,
    /// The rows that rehearsals have named, one transaction after another.
    pub rehearsed: Vec<GroupRow>,
    frames: Vec<Buffers>,
    values: Vec<Vec<Value>>,
    rows: Vec<Rows>,
    key: Vec<u8>,
    value: Vec<u8>,
    entries: [Vec<u8>; 2],
}

/// What the calls since the last commit have done, beside their rows.
#[derive(Default)]
pub(super) struct Effects<'c> {
    pub counts: Vec<(TreeId, TreeEvent)>,
    pub draws: Vec<Draw<'c>>,
    amendments: Vec<Amendment<'c>>,
    /// The values that the amendments keep.
    kept: Vec<Value>,
    /// The earliest time that was given to a call which follows another of its connection.
    pub first_later_time: Option<i64>,
}

pub(super) struct Machine<'c> {
    pub cx: &'c mut Context,
    pub group: &'c mut Group,
    spare: &'c mut Spare,
    state: RunState,
    pub effects: Effects<'c>,
    /// The last value that was made up for each counter, since one was really drawn from it.
    foreseen: Vec<(u64, i64)>,
    /// A counter that a call could not draw from without waiting.
    pub cold_counter: Option<ColdCounter>,
    /// The rows that the running transaction has locked, and how many of them before it last drew a value.
    guards: Vec<(GroupRow, RowLock)>,
    required_guards: usize,
    /// Whether it has come to a lock only after a guess. Such a row is never locked, since no real run may come to it.
    has_guessed_guard: bool,
    /// Whether a call has gone on from such a lock to a draw, so that real runs will probably want guards.
    pub expects_guards: bool,
    /// Set while a statement names the rows that it would lock, which a rehearsal does not get to.
    rehearsed_lock: Option<RowLock>,
    /// How many rows the running routine's own queries have locked.
    locked_rows: usize,
    /// The addresses of the statements and sequences whose table locks the wave has taken.
    has_locks_of: SmallVec<[usize; 16]>,
    /// Whether storage took new rows when the pass began.
    has_free_space: bool,
    /// The running transaction's number, and how many counts and draws there were before it.
    number: usize,
    start: (usize, usize),
    /// The statement whose settings the context has.
    compiled: Option<&'c Compiled>,
    mode: Mode,
    /// Whether the call has gone on without a row, so that what it computes may be nonsense.
    has_guessed: bool,
    /// Whether that row seems to exist. The call is then probably a retry, and will not branch as others do.
    seems_to_repeat: bool,
    work: usize,
}

/// Gives the result of an ordinary function that would wait only for an expression that does.
#[inline]
fn at_once<T>(future: impl Future<Output = T>) -> T {
    future.now_or_never().expect("no expression of it waits")
}

impl<'c> Machine<'c> {
    pub fn new(cx: &'c mut Context, group: &'c mut Group, spare: &'c mut Spare) -> Self {
        Machine {
            cx,
            group,
            spare,
            state: RunState::default(),
            effects: Effects::default(),
            foreseen: Vec::new(),
            cold_counter: None,
            guards: Vec::new(),
            required_guards: 0,
            has_guessed_guard: false,
            expects_guards: false,
            rehearsed_lock: None,
            locked_rows: 0,
            has_locks_of: SmallVec::new(),
            has_free_space: false,
            number: 0,
            start: (0, 0),
            compiled: None,
            mode: Mode::Real,
            has_guessed: false,
            seems_to_repeat: false,
            work: 0,
        }
    }

    pub fn begin_pass(&mut self) {
        self.has_free_space = self.cx.txn.check_room().is_ok();
    }

    /// How many rows have been rehearsed so far.
    #[inline]
    pub fn rehearsed_rows(&self) -> usize {
        self.spare.rehearsed.len()
    }

    /// Says whether the transaction that has rehearsed these rows can run yet.
    #[inline]
    pub fn readiness(&mut self, rehearsed: Range<usize>) -> Readiness {
        self.group.readiness(&self.spare.rehearsed[rehearsed])
    }

    /// Begins one client's transaction, which has one call or several. `number` tells it from the others.
    #[inline]
    pub fn begin(&mut self, number: usize, time: i64, mode: Mode) {
        (self.mode, self.has_guessed, self.number) = (mode, false, number);
        self.start = (self.effects.counts.len(), self.effects.draws.len());
        self.cx.env.transaction_time = time;
        self.seems_to_repeat = false;
        self.guards.clear();
        (self.required_guards, self.has_guessed_guard) = (0, false);
        Entropy::start_transaction(number);
    }

    /// Runs a call, leaves its rows in `out`, and gives its count.
    pub fn call(
        &mut self,
        compiled: &'c Compiled,
        (params, time): (&[Value], i64),
        out: &mut Rows,
    ) -> Outcome<u64> {
        if self.compiled.replace(compiled).is_none_or(|last| last.scope != compiled.scope) {
            self.cx.env.take_settings_of(&compiled.env);
        }
        (self.cx.env.statement_time, self.work) = (time, 0);
        let site = Site { callees: &compiled.callees, params };
        out.clear();
        let count = match &compiled.entry {
            Entry::Plan(sql) => self.statement(sql, site, out),
            Entry::Procedure(call) => self.procedure(call, site).map(|result| {
                out.push(call.outputs_in(result));
                0
            }),
        };
        if compiled.needs.reads_clock {
            self.require_guards();
        }
        count
    }

    /// Ends the transaction, which leaves no trace unless all its calls have really run. Says whether it wrote.
    #[inline]
    pub fn end(&mut self, outcome: Outcome<()>) -> Outcome<bool> {
        use TreeEvent::{Delete, Insert, Update};
        let outcome = match (self.spare.names.take_was_asked(), self.mode) {
            (_, Mode::Rehearsal) if self.spare.timer.has_run_out() => {
                Err(Halt::Leave(Reason::Time))
            }
            (_, Mode::Rehearsal | Mode::Scouting) => Err(Halt::Cold),
            (true, Mode::Real) => Err(Halt::Leave(Reason::Names)),
            _ if outcome.is_err() && self.spare.timer.has_run_out() => {
                Err(Halt::Leave(Reason::Time))
            }
            _ => outcome,
        };
        let (counts, draws) = self.start;
        self.group.end_call(outcome.is_ok());
        if outcome == Err(Halt::Cold) {
            self.spare.wanted_locks.extend_from_slice(&self.guards[..self.required_guards]);
        }
        if outcome.is_err() {
            self.effects.counts.truncate(counts);
            self.give_back_draws(draws);
        }
        let mut events = self.effects.counts[counts..].iter();
        outcome.map(|()| events.any(|(_, event)| matches!(event, Insert | Update | Delete)))
    }

    /// Undoes all the calls since the last commit.
    pub fn forget_calls(&mut self) {
        self.group.forget_calls();
        self.give_back_draws(0);
        self.forget_effects();
    }

    pub fn forget_effects(&mut self) {
        let Effects { counts, draws, amendments, kept, first_later_time } = &mut self.effects;
        *first_later_time = None;
        counts.clear();
        draws.clear();
        amendments.clear();
        kept.clear();
        self.foreseen.clear();
    }

    /// Runs a statement, adds its rows to `out`, which is empty, and gives its count.
    #[inline]
    fn statement(&mut self, sql: &'c Sql, site: Site<'c, '_>, out: &mut Rows) -> Outcome<u64> {
        self.lock_tables(sql, sql.plan.locks())?;
        match sql.plan.body() {
            Body::Query(node) => self.query(node, site, out).map(|()| out.len() as u64),
            Body::Write(write) => self.write((sql, write), site, out),
        }
    }

    /// For the ordinary functions that follow a table's rules.
    #[inline]
    fn run<'r>(&'r mut self, params: &'r [Value]) -> Run<'r> {
        Run::new(self.cx, params, &mut self.state)
    }

    #[inline]
    fn scope<'s>(&'s self, params: &'s [Value], row: &'s [Value]) -> Scope<'s> {
        Scope { row, params, outer: &self.state.outer, ..Scope::empty(&self.cx.env) }
    }

    #[inline]
    fn eval(&mut self, expr: &'c Expr, site: Site<'c, '_>, row: &[Value]) -> Outcome<Value> {
        match expr.waits {
            true => self.eval_with_rows(expr, site, row),
            false => Ok(expr.eval(&self.scope(site.params, row))?),
        }
    }

    /// Does the same, but a result that goes straight to its place is not first copied into an [`Outcome`].
    #[inline(always)]
    fn eval_into(
        &mut self,
        expr: &'c Expr,
        site: Site<'c, '_>,
        row: &[Value],
        place: &mut Value,
    ) -> Outcome<()> {
        match &expr.kind {
            Kind::Param(slot) if let Value::Int(number) = site.params[*slot] => {
                *place = Value::Int(number)
            }
            _ if expr.waits => *place = self.eval_with_rows(expr, site, row)?,
            _ => *place = expr.eval(&self.scope(site.params, row))?,
        }
        Ok(())
    }

    #[inline]
    fn passes(&mut self, condition: &'c Expr, site: Site<'c, '_>, row: &[Value]) -> Outcome<bool> {
        match condition.waits {
            true => Ok(self.eval_with_rows(condition, site, row)?.is_true()),
            false => Ok(condition.holds(&self.scope(site.params, row))?),
        }
    }

    /// Evaluates an expression that has a subquery, a user's function or `nextval`.
    fn eval_with_rows(
        &mut self,
        expr: &'c Expr,
        site: Site<'c, '_>,
        row: &[Value],
    ) -> Outcome<Value> {
        let mut args = self.take_values(expr.args.len());
        for (arg, value) in expr.args.iter().zip(&mut args) {
            self.eval_into(arg, site, row, value)?;
            if expr.is_decided_by(value) {
                return Ok(std::mem::take(value));
            }
        }
        let result = self.apply(expr, site, &mut args);
        self.put_values(args);
        result
    }

    #[inline]
    fn apply(&mut self, expr: &'c Expr, site: Site<'c, '_>, args: &mut [Value]) -> Outcome<Value> {
        match &expr.kind {
            Kind::And | Kind::Or | Kind::Coalesce => Ok(if args.iter().any(Value::is_null) {
                Value::Null
            } else {
                std::mem::take(&mut args[0])
            }),
            Kind::Routine(_) => self.routine(site.callees.routine(expr), args),
            Kind::System(function) if function.name == "current_user" => {
                Ok(site.callees.user.clone())
            }
            Kind::System(_) => {
                let oid = crate::system_object::function::oid(&args[0]);
                self.draw(Some((oid, site.callees.sequence(oid)))).map(Value::Int)
            }
            Kind::Subplan(subplan) => {
                let mut rows = self.take_rows();
                let locked = self.locked_rows;
                self.query(&subplan.node, site, &mut rows)?;
                if matches!(subplan.test, SubqueryTest::Exists) {
                    self.confirm_locks_were_due(locked, rows.len(), 1)?;
                }
                let value = match (&subplan.test, rows.len()) {
                    (SubqueryTest::Exists, count) => Value::Bool(count > 0),
                    (_, 0) => Value::Null,
                    (_, 1) => rows.take_row(0).next().unwrap_or_default(),
                    _ => return Err(FAILS),
                };
                self.put_rows(rows);
                Ok(value)
            }
            _ => Ok(expr.apply(args, &self.cx.env)?),
        }
    }

    #[inline]
    fn spend(&mut self) -> Outcome<()> {
        self.work += 1;
        if self.work > MAX_WORK || self.spare.timer.has_run_out() { Err(TOO_LARGE) } else { Ok(()) }
    }

    #[inline]
    fn count(&mut self, tree: TreeId, event: TreeEvent) {
        if self.mode == Mode::Real {
            self.effects.counts.push((tree, event));
        }
    }

    /// Names a row, and reads it if it can. If not, the call goes on with a guess, and is undone.
    #[inline]
    fn find(&mut self, tree: TreeId, key: &[u8], purpose: Purpose) -> Outcome<Found> {
        self.spend()?;
        let row = self.group.row(tree, key, purpose);
        if self.mode == Mode::Rehearsal {
            self.has_guessed = true;
            self.spare.rehearsed.push(row);
            if let Some(lock) = self.rehearsed_lock {
                self.note_guard(row, lock);
            }
            return Ok(Found::Unknown);
        }
        let mut exists = self.group.exists(row);
        if exists == Err(Unavailable::Unread) {
            self.group.read_cached()?;
            exists = self.group.exists(row);
        }
        match exists {
            Ok(true) => Ok(Found::Present(row)),
            Ok(false) => Ok(Found::Absent(row)),
            Err(why) => {
                self.has_guessed = true;
                self.seems_to_repeat |= self.group.seems_present(row);
                self.tolerate_cold(Err(why)).map(|()| Found::Unknown)
            }
        }
    }

    #[inline]
    fn tolerate_cold(&mut self, access: Result<(), Unavailable>) -> Outcome<()> {
        if access == Err(Unavailable::Cold) {
            self.mode = Mode::Scouting;
            return Ok(());
        }
        Ok(access?)
    }

    #[inline]
    fn take_values(&mut self, width: usize) -> Vec<Value> {
        let mut values = self.spare.values.pop().unwrap_or_default();
        values.resize_with(width, Value::default);
        values
    }

    #[inline]
    fn put_values(&mut self, mut values: Vec<Value>) {
        values.clear();
        self.spare.values.push(values);
    }

    #[inline]
    fn take_rows(&mut self) -> Rows {
        self.spare.rows.pop().unwrap_or_default()
    }

    #[inline]
    fn put_rows(&mut self, mut rows: Rows) {
        rows.clear();
        self.spare.rows.push(rows);
    }
}

/// Stops a call whose values grow, as they can from step to step.
#[inline]
fn bounded(value: Value) -> Outcome<Value> {
    match value {
        Value::Int(_) | Value::Bool(_) | Value::Null => Ok(value),
        _ if value.heap_bytes() > MAX_BYTES => Err(TOO_LARGE),
        _ => Ok(value),
    }
}
