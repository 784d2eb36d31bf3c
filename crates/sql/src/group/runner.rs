//! Taking a group from its calls to its commit.
//!
//! The calls are rehearsed, so that their rows can be read together, and then run in their order. Those
//! that lack a row wait, with their connections' later calls. The rest commit, the missing rows are
//! fetched, and the next *wave* runs the calls that waited.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use ledgerline_catalog::DatabaseId;
use ledgerline_catalog::row_format::Rows;
use ledgerline_engine::usage::Usage;
use ledgerline_engine::{Checked, Group, Isolation, LockName, Ticket, Wait};
use ledgerline_value::panics::contain;
use ledgerline_value::{Value, datetime, wire};
use rustc_hash::FxHashMap;

use super::compile::{Compiled, Entry};
use super::machine::{Entropy, Halt, MAX_BYTES, Machine, Mode, Spare, take_settings};
use super::{Answer, GroupCall};
use crate::monitor::{GroupTally, StatementTally};
use crate::session::requests::decode_parameter;
use crate::session::{Backend, Formats, Session, SharedState, Tag};

/// A call that still lacks rows after so many fetches leaves, since it holds up the answers of the others.
const MAX_WAVES: usize = 8;
/// The engine refuses the rows that keep changing, so this is only a safeguard.
const MAX_RUNS_OF_WAVE: usize = 8;
/// After a group has had to run again, so many take their turn before they run.
const CAUTIOUS_GROUPS: u32 = 64;

const FOLLOWS: &str = "an earlier call of its connection left";

/// Runs one group after another.
pub struct GroupRunner {
    node: Arc<SharedState>,
    /// It is no role and has no client. It holds the table locks, and lends the calls its context.
    session: Session,
    group: Group,
    spare: Spare,
    statements: Vec<Arc<Compiled>>,
    calls: Calls,
    cautious_groups: u32,
}

/// A group's calls, and what has become of them.
#[derive(Default)]
struct Calls {
    all: Vec<Call>,
    callers: Vec<Caller>,
    /// Each connection's place in `callers`, by its pid.
    caller_of: FxHashMap<i32, usize>,
    params: Vec<Value>,
    results: Vec<Value>,
    /// Covers the waves that have committed.
    ticket: Ticket,
    tally: GroupTally,
}

struct Call {
    statement: usize,
    caller: usize,
    params: Range<usize>,
    /// What `now()` gives.
    time: i64,
    has_binary_result: bool,
    state: State,
    results: Range<usize>,
    rows: usize,
    count: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Waiting,
    /// It has run in this wave, which has not committed yet.
    Ran,
    Committed,
    Left(&'static str),
}

struct Caller {
    /// Kept only if one of its calls may draw from a sequence.
    backend: Option<Arc<Backend>>,
    last_time: i64,
    /// What has become of its first call that has not run, in the present pass over the calls.
    halt: Option<Halt>,
}

impl GroupRunner {
    pub fn new(node: &Arc<SharedState>) -> GroupRunner {
        let mut session = Session::in_background(node, DatabaseId::FIRST);
        session.cx.env.entropy = Entropy::next;
        GroupRunner {
            node: node.clone(),
            session,
            group: Group::default(),
            spare: Spare::default(),
            statements: Vec::new(),
            calls: Calls::default(),
            cautious_groups: 0,
        }
    }

    /// Starts the next group.
    pub fn clear(&mut self) {
        let Calls { all, callers, caller_of, params, results, .. } = &mut self.calls;
        all.clear();
        callers.clear();
        caller_of.clear();
        params.clear();
        results.clear();
        self.statements.clear();
        self.session.cx.env.holdings.forget();
    }

    /// Adds a call, and returns its number, which counts from zero. One connection's calls must be added in
    /// their order. A call leaves if its parameters or formats are wrong, or if the first is of another database.
    pub fn add(
        &mut self,
        call: &GroupCall,
        backend: &Arc<Backend>,
        params: &[Option<&[u8]>],
        [param_formats, result_formats]: [&Formats; 2],
    ) -> usize {
        let GroupCall { statement, compiled } = call;
        let calls = &mut self.calls;
        if calls.all.is_empty() && self.session.cx.session.tally.database != compiled.database {
            self.session.enter_database(compiled.database);
        }
        let cx = &mut self.session.cx;
        let known = self.statements.iter().position(|known| Arc::ptr_eq(known, compiled));
        let index = known.unwrap_or_else(|| {
            self.statements.push(compiled.clone());
            self.statements.len() - 1
        });
        if calls.all.last().is_none_or(|last| self.statements[last.statement].scope != compiled.scope) {
            take_settings(cx, compiled);
        }
        let place = *calls.caller_of.entry(backend.pid).or_insert(calls.callers.len());
        if place == calls.callers.len() {
            calls.callers.push(Caller { backend: None, last_time: i64::MIN, halt: None });
        }
        let caller = &mut calls.callers[place];
        if compiled.needs.draws {
            caller.backend.get_or_insert_with(|| backend.clone());
        }
        // One connection's transactions never begin at the same time.
        let time = datetime::now().max(caller.last_time + 1);
        (caller.last_time, cx.env.transaction_time, cx.env.statement_time) = (time, time, time);

        let start = calls.params.len();
        let mut decode = |(index, (bytes, ty)): (usize, (&Option<&[u8]>, _))| {
            let value = decode_parameter(&cx.env, ty, *bytes, param_formats.is_binary(index));
            value.map(|value| calls.params.push(value)).is_ok()
        };
        let is_valid = compiled.database == cx.session.tally.database
            && params.len() == statement.param_types.len()
            && param_formats.suits(params.len())
            && call.columns().is_none_or(|columns| result_formats.suits(columns.len()))
            && params.iter().flatten().map(|bytes| bytes.len()).sum::<usize>() <= MAX_BYTES
            && params.iter().zip(&statement.param_types).enumerate().all(&mut decode);
        calls.params.extend_from_slice(&statement.literals);
        calls.all.push(Call {
            statement: index,
            caller: place,
            params: start..calls.params.len(),
            time,
            has_binary_result: result_formats.0.contains(&true),
            state: if is_valid { State::Waiting } else { State::Left("a parameter was bad or long") },
            results: 0..0,
            rows: 0,
            count: 0,
        });
        calls.all.len() - 1
    }

    /// Runs the calls, and orders their commit. It cannot fail: a call that has any trouble leaves. The
    /// future must not be dropped before it is ready.
    pub async fn run(&mut self) -> Ticket {
        let began = (Instant::now(), Usage::now());
        self.session.cx.txn.restart(Isolation::ReadCommitted);
        let outcome = contain(pin!(self.run_waves())).await;
        self.group.end(&self.session.cx.txn);
        self.session.cx.txn.rollback_in_place();
        let why = match &outcome {
            Ok(Err(Halt::Leave(why))) => why,
            Ok(_) => "its rows took too many fetches",
            Err(_) => "it met an internal error",
        };
        for call in &mut self.calls.all {
            if matches!(call.state, State::Waiting | State::Ran) {
                call.state = State::Left(why);
            }
        }
        self.publish_counts(began);
        if let Err(panic) = outcome {
            tracing::error!(message = panic.message, location = panic.location, "a group panicked");
            let fresh = GroupRunner::new(&self.node);
            (self.session, self.group, self.spare) = (fresh.session, fresh.group, fresh.spare);
        }
        std::mem::take(&mut self.calls.ticket)
    }

    /// `None` if the call has left the group, as have its connection's later calls. Nothing of them remains,
    /// and they must be run in the ordinary way.
    #[inline]
    pub fn answer(&self, number: usize) -> Option<Answer<'_>> {
        let call = Some(&self.calls.all[number]).filter(|call| call.state == State::Committed)?;
        let compiled = &self.statements[call.statement];
        let columns = compiled.kind.columns();
        Some(Answer {
            env: &compiled.env,
            columns,
            values: &self.calls.results[call.results.clone()],
            rows: if columns.is_some() { call.rows } else { 0 },
            tag: match &compiled.entry {
                Entry::Plan(sql) => Tag::of(sql.plan.command, call.count),
                Entry::Procedure(_) => Tag::Plain("CALL"),
            },
        })
    }

    async fn run_waves(&mut self) -> Result<(), Halt> {
        self.admit().await?;
        let Self { session, group, spare, statements, calls, cautious_groups, .. } = self;
        let mut machine = Machine::new(&mut session.cx, group, spare);
        let entropy = Entropy::new();
        calls.run(&mut machine, (statements, &entropy), Mode::Rehearsal);
        machine.group.read_cached()?;
        for _ in 0..MAX_WAVES {
            // A rerun draws its values again, and those of the first run would often be lost.
            if *cautious_groups > 0 || statements.iter().any(|compiled| compiled.needs.draws) {
                *cautious_groups = cautious_groups.saturating_sub(1);
                machine.group.take_turn(&mut machine.cx.txn).await?;
            }
            let runs = calls.commit_wave(&mut machine, (statements, &entropy)).await;
            if runs.inspect_err(|_| machine.forget_calls())? > 1 {
                *cautious_groups = CAUTIOUS_GROUPS;
            }
            if calls.all.iter().all(|call| call.state != State::Waiting) {
                break;
            }
            machine.group.read_needed(&mut machine.cx.txn).await?;
            machine.warm_counter().await?;
        }
        Ok(())
    }

    /// Takes the table locks and then the snapshot, and has the calls leave that are not compiled for its catalog.
    async fn admit(&mut self) -> Result<(), Halt> {
        let cx = &mut self.session.cx;
        let is_writer = cx.txn.check_writable().is_ok();
        let mut refusals = vec![None; self.statements.len()];
        for (compiled, refusal) in self.statements.iter().zip(&mut refusals) {
            if compiled.needs.modifies && !is_writer {
                *refusal = Some("the node is not the writer");
            }
            for &(oid, mode) in &compiled.needs.locks {
                let name = LockName::Object(oid.into());
                if refusal.is_none() && cx.txn.lock(name, mode, Wait::No).await.is_err() {
                    *refusal = Some("a table was locked");
                }
            }
        }
        let is_read_only = !is_writer || self.statements.iter().all(|it| !it.needs.modifies);
        self.group.begin(&mut cx.txn, is_read_only)?;
        // This is as new as the group's snapshot, and the statements are older.
        cx.catalogs.refresh(&mut cx.txn, &mut cx.catalog).await?;
        for (compiled, refusal) in self.statements.iter().zip(&mut refusals) {
            if cx.catalog.plan_generation(&compiled.path) != compiled.generation {
                *refusal = Some("the catalog had changed");
            }
        }
        for call in &mut self.calls.all {
            if let Some(why) = refusals[call.statement] {
                call.state = State::Left(why);
            }
        }
        Ok(())
    }

    fn publish_counts(&mut self, (began, usage): (Instant, Usage)) {
        let mut statements = Vec::from_iter(
            self.statements.iter().map(|it| StatementTally::new(&it.label, it.path.role)),
        );
        let mut troubles = vec![0; statements.len()];
        for call in &self.calls.all {
            match call.state {
                State::Left(why) => {
                    statements[call.statement].add_left(Some(why).filter(|why| *why != FOLLOWS));
                    troubles[call.statement] += u32::from(why != FOLLOWS);
                }
                _ => statements[call.statement].add_grouped(call.count, call.time),
            }
        }
        let now = self.calls.all.last().map_or(0, |call| call.time);
        for ((compiled, tally), left) in self.statements.iter().zip(&statements).zip(troubles) {
            compiled.note_outcomes(tally.grouped() as u32, left, now);
        }
        let cost = (began.elapsed(), usage.elapsed());
        self.calls.tally.publish(&mut self.session.cx.session, &statements, cost);
    }
}

impl Calls {
    /// Runs the calls that wait until what they have read is current, and commits them. Returns how often they ran.
    async fn commit_wave<'c>(
        &mut self,
        machine: &mut Machine<'c>,
        known: (&'c [Arc<Compiled>], &Entropy),
    ) -> Result<usize, Halt> {
        let results = self.results.len();
        for runs in 1..=MAX_RUNS_OF_WAVE {
            self.run(machine, known, Mode::Real);
            let is_current = match machine.group.check(&mut machine.cx.txn).await? {
                Checked::Current => true,
                Checked::Repairable => machine.repair(),
                Checked::Stale => false,
            };
            if is_current && let Some(ticket) = machine.group.commit(&mut machine.cx.txn)? {
                self.ticket.merge(ticket);
                self.replace_state(State::Ran, State::Committed);
                self.keep_effects(machine);
                return Ok(runs);
            }
            machine.forget_calls();
            self.results.truncate(results);
            self.replace_state(State::Ran, State::Waiting);
        }
        Err(Halt::Leave("its rows kept changing"))
    }

    fn replace_state(&mut self, from: State, to: State) {
        self.all.iter_mut().filter(|call| call.state == from).for_each(|call| call.state = to);
    }

    /// Makes one pass over the calls that wait.
    fn run<'c>(
        &mut self,
        machine: &mut Machine<'c>,
        (statements, entropy): (&'c [Arc<Compiled>], &Entropy),
        mode: Mode,
    ) {
        entropy.resume();
        self.callers.iter_mut().for_each(|caller| caller.halt = None);
        let mut rows = Rows::default();
        for (number, call) in self.all.iter_mut().enumerate() {
            let halt = &mut self.callers[call.caller].halt;
            let mode = match (call.state, *halt) {
                (State::Committed, _) => continue,
                (State::Left(why), _) => {
                    *halt = Some(Halt::Leave(why));
                    continue;
                }
                (_, Some(Halt::Leave(_))) => {
                    call.state = State::Left(FOLLOWS);
                    continue;
                }
                (_, Some(Halt::Cold)) if mode == Mode::Real => Mode::Scouting,
                _ => mode,
            };
            let compiled = &*statements[call.statement];
            let given = (&self.params[call.params.clone()], call.time);
            let keeps = |rows: &Rows| can_be_sent(compiled, rows, call.has_binary_result);
            match machine.call((number, compiled), given, mode, (&mut rows, keeps)) {
                Ok(count) => {
                    let start = self.results.len();
                    (0..rows.len()).for_each(|row| self.results.extend(rows.take_row(row)));
                    (call.results, call.rows) = (start..self.results.len(), rows.len());
                    (call.state, call.count) = (State::Ran, count);
                }
                Err(why) => {
                    *halt = Some(why);
                    if let Halt::Leave(why) = why {
                        call.state = State::Left(why);
                    }
                }
            }
        }
    }

    /// Takes the counts of a wave that has committed, and hands its calls' draws to their sessions.
    fn keep_effects(&mut self, machine: &mut Machine<'_>) {
        machine.effects.counts.iter().for_each(|&(tree, event)| self.tally.count(tree, event));
        for draw in &machine.effects.draws {
            let backend = &self.callers[self.all[draw.call].caller].backend;
            if let Some(((oid, sequence), backend)) = draw.sequence.zip(backend.as_ref()) {
                let (mut draws, name) = (backend.grouped_draws.lock(), (oid, sequence.lap));
                draws.retain(|(known, _)| *known != name);
                draws.push((name, draw.value));
            }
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
        && (!is_binary || values.all(|(value, it)| wire::write_binary(&it.ty, value, &mut bytes).is_ok()))
}
