//! A group's calls, and one pass over them.

use std::ops::Range;
use std::sync::Arc;

use ledgerline_catalog::row_format::Rows;
use ledgerline_value::{Value, wire};
use rustc_hash::FxHashMap;

use super::compile::Compiled;
use super::machine::{Halt, MAX_BYTES, Machine, Mode, TOO_LARGE};
use crate::group::Reason;
use crate::monitor::GroupTally;
use crate::session::Backend;

#[derive(Default)]
pub(super) struct Calls {
    pub all: Vec<Call>,
    pub transactions: Vec<Transaction>,
    pub callers: Vec<Caller>,
    /// Each connection's place in `callers`, by its pid.
    caller_of: FxHashMap<i32, usize>,
    pub params: Vec<Value>,
    pub results: Vec<Value>,
}

pub(super) struct Call {
    /// Its places among the group's statements and transactions.
    pub statement: usize,
    pub transaction: usize,
    pub params: Range<usize>,
    pub began: i64,
    pub has_binary_result: bool,
    pub results: Range<usize>,
    pub rows: usize,
    pub count: u64,
}

/// The calls that a client sent before one Sync. They are kept or leave together.
pub(super) struct Transaction {
    pub caller: usize,
    pub calls: Range<usize>,
    pub state: State,
    pub has_written: bool,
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
    /// When its last call began.
    pub last_time: i64,
    /// What has become of its first transaction that has not run, in the present pass.
    halt: Option<Halt>,
}

impl Calls {
    pub fn clear(&mut self) {
        let Calls { all, transactions, callers, caller_of, params, results } = self;
        all.clear();
        transactions.clear();
        callers.clear();
        caller_of.clear();
        params.clear();
        results.clear();
    }

    /// Returns a connection's place in `callers`.
    #[inline]
    pub fn caller(&mut self, backend: &Arc<Backend>) -> usize {
        let place = *self.caller_of.entry(backend.pid).or_insert(self.callers.len());
        if place == self.callers.len() {
            self.callers.push(Caller { backend: backend.clone(), last_time: i64::MIN, halt: None });
        }
        place
    }

    pub fn has_waiting(&self) -> bool {
        self.transactions.iter().any(|transaction| transaction.state == State::Waiting)
    }

    pub fn has_interrupted_waiter(&self) -> bool {
        let mut waiting = self.transactions.iter().filter(|it| it.state == State::Waiting);
        waiting.any(|it| self.callers[it.caller].backend.check_interrupt().is_err())
    }

    pub fn replace_state(&mut self, from: State, to: State) {
        for transaction in self.transactions.iter_mut().filter(|it| it.state == from) {
            transaction.state = to;
        }
    }

    /// Runs the transactions that wait, in their order.
    pub fn run<'c>(
        &mut self,
        machine: &mut Machine<'c>,
        statements: &'c [Arc<Compiled>],
        mode: Mode,
    ) {
        for caller in &mut self.callers {
            let is_interrupted = caller.backend.check_interrupt().is_err();
            caller.halt = is_interrupted.then_some(Halt::Leave(Reason::Canceled));
        }
        let mut rows = Rows::default();
        for (number, transaction) in self.transactions.iter_mut().enumerate() {
            let halt = &mut self.callers[transaction.caller].halt;
            let mode = match (transaction.state, *halt) {
                (State::Committed, _) => continue,
                (State::Left(why), _) => {
                    *halt = Some(Halt::Leave(why));
                    continue;
                }
                (_, Some(Halt::Leave(why))) => {
                    let is_own = why == Reason::Canceled;
                    transaction.state = State::Left(if is_own { why } else { Reason::Follows });
                    continue;
                }
                (_, Some(Halt::Cold)) if mode == Mode::Real => Mode::Scouting,
                _ => mode,
            };
            let calls = &mut self.all[transaction.calls.clone()];
            machine.begin(number, calls[0].began, mode);
            let outcome = calls.iter_mut().try_for_each(|call| {
                let compiled = &*statements[call.statement];
                let given = (&self.params[call.params.clone()], call.began);
                call.count = machine.call(compiled, given, &mut rows)?;
                if mode != Mode::Real {
                    return Ok(());
                } else if !can_be_sent(compiled, &rows, call.has_binary_result) {
                    return Err(TOO_LARGE);
                }
                let start = self.results.len();
                (0..rows.len()).for_each(|row| self.results.extend(rows.take_row(row)));
                (call.results, call.rows) = (start..self.results.len(), rows.len());
                Ok(())
            });
            match machine.end(outcome) {
                Ok(has_written) => {
                    (transaction.state, transaction.has_written) = (State::Ran, has_written)
                }
                Err(Halt::Cold) => *halt = Some(Halt::Cold),
                Err(Halt::Leave(why)) => {
                    (*halt, transaction.state) = (Some(Halt::Leave(why)), State::Left(why))
                }
            }
        }
    }

    /// Takes the counts of a wave that has committed, and hands its draws to their sessions.
    pub fn keep_wave(&mut self, machine: &mut Machine<'_>, tally: &mut GroupTally) {
        for transaction in self.transactions.iter_mut().filter(|it| it.state == State::Ran) {
            transaction.state = State::Committed;
            tally.transactions += 1;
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

/// Whether a result is small, and writing it out cannot fail once it is too late for its call to.
#[inline]
fn can_be_sent(compiled: &Compiled, rows: &Rows, is_binary: bool) -> bool {
    let is_simple = |value: &Value| matches!(value, Value::Null | Value::Bool(_) | Value::Int(_));
    if rows.iter().flatten().all(is_simple) {
        return true;
    }
    let (columns, mut bytes) = (compiled.kind.columns().unwrap_or_default(), Vec::new());
    let mut values = rows.iter().flat_map(|row| row.iter().zip(columns));
    rows.bytes() <= MAX_BYTES
        && (!is_binary
            || values.all(|(value, it)| wire::write_binary(&it.ty, value, &mut bytes).is_ok()))
}
