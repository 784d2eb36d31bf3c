//! A group's calls, and one pass over them.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use ledgerline_catalog::row_format::Rows;
use ledgerline_engine::Readiness;
use ledgerline_value::Value;
use rustc_hash::FxHashMap;

use super::clock::Clock;
use super::compile::Compiled;
use super::limits::{Excess, MAX_PASS, Meter};
use super::machine::{Halt, MAX_BYTES, Machine, Mode, TOO_LARGE};
use crate::group::Reason;
use crate::monitor::GroupTally;
use crate::session::{Backend, Formats, write_row};

/// A connection's calls leave once it has so many bytes of replies in a group. By itself it would run no further request
/// with that much unsent, and with its outbox this fits the memory that any connection has.
const MAX_REPLY_BYTES: usize = 128 << 10;
/// About what a column's description takes in a reply, beside its name.
const COLUMN_BYTES: usize = 19;
/// Larger buffers are not kept for the next group.
const MAX_IDLE_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Calls {
    pub all: Vec<Call>,
    pub transactions: Vec<Transaction>,
    pub callers: Vec<Caller>,
    /// Each connection's place in `callers`, by its pid.
    caller_of: FxHashMap<i32, usize>,
    pub params: Vec<Value>,
    /// The calls' rows, as [`super::Answer`] has them.
    pub results: Vec<u8>,
    /// How often any transaction has been run since the group began, not counting rehearsals.
    pub runs: usize,
}

pub(super) struct Call {
    /// Its places among the group's statements and transactions.
    pub statement: usize,
    pub transaction: usize,
    pub params: Range<usize>,
    pub began: i64,
    pub result_formats: Formats,
    pub results: Range<usize>,
    pub count: u64,
}

/// The calls that a client sent before one Sync. They are kept or leave together.
pub(super) struct Transaction {
    pub caller: usize,
    pub calls: Range<usize>,
    pub state: State,
    pub has_written: bool,
    /// Its place among the rows that were rehearsed, if those can tell whether it has to wait.
    pub rehearsed: Option<Range<usize>>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum State {
    Waiting,
    /// It has run in this wave, which has not committed yet.
    Ran,
    Committed,
    Left(Reason),
}

pub(super) struct Caller {
    pub backend: Arc<Backend>,
    /// When the `statement_timeout` of its first call runs out.
    deadline: Option<Instant>,
    /// When its first call was added.
    pub arrived: Option<i64>,
    pub param_bytes: usize,
    committed_reply_bytes: usize,
    pass: Pass,
}

/// How far one connection has come in the present pass.
#[derive(Default)]
struct Pass {
    /// What has become of its first transaction that has not run.
    halt: Option<Halt>,
    /// Whether that transaction waits for the rows that it has rehearsed, and was not run.
    waits_as_foreseen: bool,
    /// Whether any of its calls has begun.
    has_begun: bool,
    excess: Excess,
    /// It includes the replies of the earlier waves.
    reply_bytes: usize,
}

impl Transaction {
    #[inline]
    fn readiness(&self, machine: &mut Machine<'_>) -> Readiness {
        match &self.rehearsed {
            Some(rows) if machine.group.has_found_cold_rows() => machine.readiness(rows.clone()),
            _ => Readiness::Unsure,
        }
    }
}

impl Caller {
    /// Nothing interrupts a pass for one call's sake, so a call leaves while there is still time for a whole one.
    #[inline]
    fn reason_to_leave(&self, now: Instant) -> Option<Reason> {
        if self.backend.check_interrupt().is_err() {
            return Some(Reason::Canceled);
        }
        self.deadline.is_some_and(|deadline| deadline <= now + MAX_PASS).then_some(Reason::Timeout)
    }
}

impl Calls {
    pub fn clear(&mut self) {
        let Calls { all, transactions, callers, caller_of, params, results, runs } = self;
        *runs = 0;
        all.clear();
        transactions.clear();
        callers.clear();
        caller_of.clear();
        params.clear();
        params.shrink_to(MAX_IDLE_BYTES / size_of::<Value>());
        results.clear();
        results.shrink_to(MAX_IDLE_BYTES);
    }

    /// Returns a connection's place in `callers`.
    #[inline]
    pub fn caller(&mut self, backend: &Arc<Backend>, deadline: Option<Instant>) -> usize {
        let place = *self.caller_of.entry(backend.pid).or_insert(self.callers.len());
        if place == self.callers.len() {
            self.callers.push(Caller {
                backend: backend.clone(),
                deadline,
                arrived: None,
                param_bytes: 0,
                committed_reply_bytes: 0,
                pass: Pass::default(),
            });
        }
        place
    }

    pub fn has_waiting(&self) -> bool {
        self.transactions.iter().any(|transaction| transaction.state == State::Waiting)
    }

    pub fn reason_to_stop_waiting(&self) -> Option<Reason> {
        let (now, all) = (Instant::now(), self.transactions.iter());
        let mut waiting = all.filter(|transaction| transaction.state == State::Waiting);
        waiting.find_map(|transaction| self.callers[transaction.caller].reason_to_leave(now))
    }

    pub fn replace_state(&mut self, from: State, to: State) {
        for transaction in self.transactions.iter_mut().filter(|it| it.state == from) {
            transaction.state = to;
        }
    }

    /// Whether every transaction that has not run is known to lack rows, so that a pass would run none.
    pub fn are_all_waiting(&self, machine: &mut Machine<'_>) -> bool {
        let mut unrun = self.transactions.iter().filter(|it| it.state == State::Waiting).peekable();
        unrun.peek().is_some() && unrun.all(|it| it.readiness(machine) == Readiness::Waiting)
    }

    /// Runs the transactions that wait, in their order.
    pub fn run<'c>(
        &mut self,
        machine: &mut Machine<'c>,
        statements: &'c [Arc<Compiled>],
        mode: Mode,
    ) {
        let now = Instant::now();
        for caller in &mut self.callers {
            let halt = caller.reason_to_leave(now).map(Halt::Leave);
            caller.pass =
                Pass { halt, reply_bytes: caller.committed_reply_bytes, ..Pass::default() };
        }
        machine.begin_pass();
        let (mut rows, mut clock) = (Rows::default(), Clock::new());
        let has_pipelines = self.transactions.len() > self.callers.len();
        let mut meter = has_pipelines.then(|| Meter::new(now));
        for number in 0..self.transactions.len() {
            let transaction = &mut self.transactions[number];
            let caller = transaction.caller;
            let halt = &mut self.callers[caller].pass.halt;
            let mode = match (transaction.state, *halt) {
                (State::Committed, _) => continue,
                (State::Left(why), _) => {
                    *halt = Some(Halt::Leave(why));
                    continue;
                }
                (_, Some(Halt::Leave(why))) => {
                    let is_own =
                        matches!(why, Reason::Canceled | Reason::Timeout | Reason::SlowCalls);
                    transaction.state = State::Left(if is_own { why } else { Reason::Follows });
                    continue;
                }
                (_, Some(Halt::Cold)) if mode == Mode::Real => Mode::Scouting,
                _ => mode,
            };
            let pass = &mut self.callers[caller].pass;
            if mode != Mode::Rehearsal {
                match transaction.readiness(machine) {
                    Readiness::Waiting => {
                        pass.waits_as_foreseen |= pass.halt.replace(Halt::Cold).is_none();
                        continue;
                    }
                    // If a run has found what no rehearsal did, the calls that follow may lack such rows too.
                    Readiness::Ready if pass.waits_as_foreseen => continue,
                    Readiness::Ready | Readiness::Unsure => self.runs += 1,
                }
            }
            let (before, first_row) =
                ((self.results.len(), pass.reply_bytes), machine.rehearsed_rows());
            let outcome =
                self.run_transaction(number, mode, machine, statements, &mut clock, &mut rows);
            let (transaction, pass) =
                (&mut self.transactions[number], &mut self.callers[caller].pass);
            if mode == Mode::Rehearsal {
                let is_known =
                    |call: &Call| !statements[call.statement].has_hidden_keys.load(Relaxed);
                let are_known = self.all[transaction.calls.clone()].iter().all(is_known);
                transaction.rehearsed = are_known.then(|| first_row..machine.rehearsed_rows());
            }
            match machine.end(outcome) {
                Ok(has_written) => {
                    (transaction.state, transaction.has_written) = (State::Ran, has_written)
                }
                Err(halt) => {
                    self.results.truncate(before.0);
                    (pass.halt, pass.reply_bytes) = (Some(halt), before.1);
                    if let Halt::Leave(why) = halt {
                        transaction.state = State::Left(why);
                    }
                }
            }
            if meter.as_mut().is_some_and(|it| it.charge(transaction.calls.len(), &mut pass.excess))
                && !matches!(pass.halt, Some(Halt::Leave(_)))
            {
                pass.halt = Some(Halt::Leave(Reason::SlowCalls));
            }
            // The call that has used up a rehearsal's time has left, and the others get a pass without it.
            if mode == Mode::Rehearsal && transaction.state == State::Left(Reason::Time) {
                break;
            }
        }
    }

    #[inline]
    fn run_transaction<'c>(
        &mut self,
        number: usize,
        mode: Mode,
        machine: &mut Machine<'c>,
        statements: &'c [Arc<Compiled>],
        clock: &mut Clock,
        rows: &mut Rows,
    ) -> Result<(), Halt> {
        let transaction = &self.transactions[number];
        let pass = &mut self.callers[transaction.caller].pass;
        let calls = &mut self.all[transaction.calls.clone()];
        let is_timed = mode != Mode::Rehearsal
            && calls.iter().any(|call| statements[call.statement].needs.reads_time);
        for (at, call) in calls.iter_mut().enumerate() {
            if std::mem::replace(&mut pass.has_begun, true) && is_timed {
                call.began = clock.next();
                machine.effects.first_later_time.get_or_insert(call.began);
            }
            if at == 0 {
                machine.begin(number, call.began, mode);
            }
            let compiled = &*statements[call.statement];
            let given = (&self.params[call.params.clone()], call.began);
            call.count = machine.call(compiled, given, rows)?;
            if compiled.needs.reads_clock {
                clock.catch_up();
            }
            if mode == Mode::Real {
                pass.reply_bytes += write_result(machine, compiled, call, rows, &mut self.results)?;
                if pass.reply_bytes > MAX_REPLY_BYTES {
                    return Err(Halt::Leave(Reason::Replies));
                }
            }
        }
        Ok(())
    }

    /// Takes the counts of a wave that has committed, and hands its draws to their sessions.
    pub fn keep_wave(&mut self, machine: &mut Machine<'_>, tally: &mut GroupTally) {
        for transaction in self.transactions.iter_mut().filter(|it| it.state == State::Ran) {
            transaction.state = State::Committed;
            tally.transactions += 1;
        }
        for caller in &mut self.callers {
            caller.committed_reply_bytes = caller.pass.reply_bytes;
        }
        machine.effects.counts.iter().for_each(|&(tree, event)| tally.count(tree, event));
        for draw in &machine.effects.draws {
            let Some((oid, sequence)) = draw.sequence else { continue };
            let backend = &self.callers[self.transactions[draw.number].caller].backend;
            let (mut draws, name) = (backend.grouped_draws.lock(), (oid, sequence.lap));
            draws.retain(|(known, _)| *known != name);
            draws.push((name, draw.value));
        }
        machine.forget_effects();
    }
}

/// Writes a call's rows as its client will get them, and says about how long its reply will be. That is done within the
/// pass, since it can fail, panic or take long, and after the commit it would be too late for the call to leave.
#[inline]
fn write_result(
    machine: &Machine<'_>,
    compiled: &Compiled,
    call: &mut Call,
    rows: &Rows,
    out: &mut Vec<u8>,
) -> Result<usize, Halt> {
    let (start, columns) = (out.len(), compiled.kind.columns());
    call.results = start..start;
    let Some(columns) = columns else { return Ok(0) };
    if rows.bytes() > MAX_BYTES {
        return Err(TOO_LARGE);
    }
    for row in rows.iter() {
        let body = out.len() + size_of::<u32>();
        out.resize(body, 0);
        write_row(out, &machine.cx.env, columns, &call.result_formats, row)?;
        if out.len() - start > MAX_BYTES {
            return Err(TOO_LARGE);
        }
        let length = (out.len() - body) as u32;
        out[body - size_of::<u32>()..body].copy_from_slice(&length.to_ne_bytes());
    }
    call.results.end = out.len();
    Ok(call.results.len() + columns.iter().map(|it| COLUMN_BYTES + it.name.len()).sum::<usize>())
}
