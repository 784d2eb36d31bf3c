//! Taking a group from its calls to its commit.
//!
//! The calls are rehearsed, so that their rows can be read together, and then run in their order. Those
//! that lack a row are parked, with their connections' later calls, and the rest commit. That is one
//! *wave*. The missing rows are then fetched, and the next wave runs the calls that were parked.
//! A call whose rehearsal shows that it lacks a row is parked without being run.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use ledgerline_catalog::DatabaseId;
use ledgerline_engine::usage::Usage;
use ledgerline_engine::{Group, Isolation, Ticket};
use ledgerline_value::panics::{Panic, contain};

use super::calls::{Calls, State};
use super::compile::{Compiled, Entry};
use super::machine::{ColdCounter, Entropy, Halt, Machine, Mode, Spare};
use super::registry::contained;
use super::turns::TurnHistory;
use super::wave::{Wave, refresh_catalog};
use super::{Answer, Cause, Fate, Intake};
use crate::group::Reason;
use crate::monitor::{GroupTally, StatementTally};
use crate::session::{Session, SharedState, Tag};

/// Parked calls keep the group's snapshot and memory, so they leave after so many waves, or so long in all. A shorter
/// wait would only add to the load of slow storage, since the calls then ask for their rows again.
const MAX_WAVES: usize = 8;
const MAX_PARKED: Duration = Duration::from_millis(400);
/// A cold row that no rehearsal has named costs its call a round trip, unless the call is run before it is parked. That
/// run is worth its cost once one call in so many has such a row.
const CALLS_PER_HIDDEN_KEY: usize = 4;
/// How soon the parked calls leave if one of them is canceled, or nears its timeout.
const INTERRUPT_POLL: Duration = Duration::from_millis(20);

/// Runs one group after another. Its futures must not be dropped before they are ready.
pub struct GroupRunner {
    node: Arc<SharedState>,
    /// It is no role and has no client. It holds the table locks, and lends the calls its context.
    session: Session,
    group: Group,
    spare: Spare,
    statements: Vec<Arc<Compiled>>,
    pub(super) calls: Calls,
    required: Vec<Ticket>,
    entropy: Entropy,
    /// How many waves the group has had.
    waves: usize,
    parked_for: Duration,
    /// That of the last wave, once it has committed.
    ticket: Ticket,
    cold_counter: Option<ColdCounter>,
    tally: GroupTally,
    /// When the group began, and what its thread had used by then.
    began: (Instant, Usage),
    pub(super) turns: TurnHistory,
}

impl GroupRunner {
    pub fn new(node: &Arc<SharedState>) -> GroupRunner {
        let mut session = Session::in_background(node, DatabaseId::FIRST);
        let mut spare = Spare::default();
        spare.timer = node.group_timers.add(session.cx.account().clone());
        session.cx.env.entropy = Entropy::next;
        session.cx.env.names = Some(spare.names.clone());
        GroupRunner {
            node: node.clone(),
            session,
            group: Group::default(),
            spare,
            statements: Vec::new(),
            calls: Calls::default(),
            required: Vec::new(),
            entropy: Entropy::new(),
            waves: 0,
            parked_for: Duration::ZERO,
            ticket: Ticket::default(),
            cold_counter: None,
            tally: GroupTally::default(),
            began: (Instant::now(), Usage::now()),
            turns: TurnHistory::default(),
        }
    }

    /// Starts the next group.
    pub fn clear(&mut self) {
        if self.waves > 0 && self.has_parked() {
            self.finish(Reason::GivenUp);
        }
        (self.waves, self.parked_for) = (0, Duration::ZERO);
        self.calls.clear();
        self.statements.clear();
        self.required.clear();
        self.session.cx.env.holdings.forget();
    }

    /// Has `add` put calls into the group. If it panics, all leave, and the one that caused that then fails by itself.
    pub fn take_calls(&mut self, add: impl FnOnce(&mut Intake<'_>)) {
        let Self { session, spare, statements, calls, required, .. } = self;
        let names = &spare.names;
        let intake = &mut Intake { session, names, statements, calls, required, caller: None };
        if let Err(panic) = contained(|| spare.timer.time(|| add(intake))) {
            log_panic(&panic);
            self.calls.replace_state(State::Waiting, State::Left(Reason::Bug));
        }
    }

    /// Runs the calls whose rows are in memory, and orders their commit. It waits only for other groups'
    /// turns, and cannot fail: a call that has any trouble leaves.
    pub async fn run(&mut self) -> Ticket {
        (self.began, self.entropy, self.waves) =
            ((Instant::now(), Usage::now()), Entropy::new(), 0);
        self.session.cx.txn.restart(Isolation::ReadCommitted);
        let wave = async {
            self.admit()?;
            self.wave().await
        };
        let outcome = contain(pin!(wave)).await;
        self.end_wave(outcome)
    }

    /// Fetches the rows that the parked calls lack, and runs those calls. Call it for as long as any is parked.
    pub async fn resume(&mut self) -> Ticket {
        let wave = async {
            self.fetch().await?;
            self.wave().await
        };
        let outcome = contain(pin!(wave)).await;
        self.end_wave(outcome)
    }

    pub fn has_parked(&self) -> bool {
        self.calls.has_waiting()
    }

    #[inline]
    pub fn fate(&self, number: usize) -> Fate<'_> {
        let call = &self.calls.all[number];
        let transaction = &self.calls.transactions[call.transaction];
        match transaction.state {
            State::Committed => {}
            State::Waiting | State::Ran => return Fate::Parked,
            State::Left(why) => return Fate::Left(why.cause()),
        }
        let compiled = &self.statements[call.statement];
        Fate::Answered(Answer {
            columns: compiled.kind.columns(),
            rows: &self.calls.results[call.results.clone()],
            tag: match &compiled.entry {
                Entry::Plan(sql) => Tag::of(sql.plan.command, call.count),
                Entry::Procedure(_) => Tag::Plain("CALL"),
            },
            has_written: transaction.has_written,
        })
    }

    /// Takes the snapshot, and has the calls leave that are not compiled for its catalog.
    fn admit(&mut self) -> Result<(), Halt> {
        if self.required.iter().any(|ticket| matches!(ticket.check(), Some(Err(_)))) {
            return Err(Halt::Leave(Reason::NewTerm));
        }
        let cx = &mut self.session.cx;
        let is_writer = cx.txn.check_writable().is_ok();
        let mut refusals = vec![None; self.statements.len()];
        for (compiled, refusal) in self.statements.iter().zip(&mut refusals) {
            if compiled.needs.modifies && !is_writer {
                *refusal = Some(Reason::NotWriter);
            }
        }
        let is_read_only = !is_writer || self.statements.iter().all(|it| !it.needs.modifies);
        self.group.begin(&mut cx.txn, is_read_only)?;
        // One connection's calls wait for each other anyway, and a second round trip would halve its rate.
        if self.calls.callers.len() > 1 {
            self.group.let_calls_overtake();
        }
        // This catalog is no older than the group's snapshot, and those of the statements are no newer.
        refresh_catalog(cx)?;
        for (compiled, refusal) in self.statements.iter().zip(&mut refusals) {
            if !compiled.suits(&cx.catalog) {
                *refusal = Some(Reason::Catalog);
            }
        }
        for call in &self.calls.all {
            if let Some(why) = refusals[call.statement] {
                self.calls.transactions[call.transaction].state = State::Left(why);
            }
        }
        Ok(())
    }

    async fn fetch(&mut self) -> Result<(), Halt> {
        let Self { session, group, cold_counter, calls, parked_for, .. } = self;
        let mut fetching = pin!(async {
            group.read_needed(&mut session.cx.txn).await?;
            match cold_counter.take() {
                Some(counter) => counter.warm(group, &mut session.cx.txn).await,
                None => Ok(()),
            }
        });
        loop {
            let began = tokio::time::Instant::now();
            let fetched = tokio::time::timeout(INTERRUPT_POLL, fetching.as_mut()).await;
            *parked_for += began.elapsed();
            match fetched {
                Ok(outcome) => return outcome,
                Err(_) if let Some(why) = calls.reason_to_stop_waiting() => {
                    return Err(Halt::Leave(why));
                }
                Err(_) if *parked_for >= MAX_PARKED => {
                    return Err(Halt::Leave(Reason::SlowStorage));
                }
                Err(_) => {}
            }
        }
    }

    /// Runs the calls that wait until all that they have read is current, and commits them.
    async fn wave(&mut self) -> Result<(), Halt> {
        let Self { session, group, spare, statements, calls, entropy, turns, .. } = self;
        let timer = spare.timer.clone();
        let machine = &mut Machine::new(&mut session.cx, group, spare);
        if self.waves == 0 {
            entropy.resume();
            timer.time(|| calls.run(machine, statements, Mode::Rehearsal));
            machine.group.read_cached()?;
        }
        if calls.are_all_waiting(machine) {
            return Ok(());
        }
        let results = calls.results.len();
        let mut wave = Wave { machine, calls, statements, entropy, timer, results };
        self.ticket = wave.run_and_commit(turns).await?;
        calls.keep_wave(machine, &mut self.tally);
        self.cold_counter = machine.cold_counter.take();
        Ok(())
    }

    fn end_wave(&mut self, outcome: Result<Result<(), Halt>, Box<Panic>>) -> Ticket {
        self.waves += 1;
        match outcome {
            // The calls that have committed are about to be answered, and must hold nothing by then.
            Ok(Ok(())) if self.waves < MAX_WAVES && self.has_parked() => {
                self.group.unlock_tables(&self.session.cx.txn)
            }
            Ok(Ok(()) | Err(Halt::Cold)) => self.finish(Reason::Fetches),
            Ok(Err(Halt::Leave(why))) => self.finish(why),
            Err(panic) => {
                log_panic(&panic);
                self.finish(Reason::Bug);
                let fresh = GroupRunner::new(&self.node);
                (self.session, self.group, self.spare) = (fresh.session, fresh.group, fresh.spare);
            }
        }
        std::mem::take(&mut self.ticket)
    }

    /// Ends the group. The calls that have not committed leave, for the reason `why`.
    fn finish(&mut self, why: Reason) {
        if self.group.has_found_cold_rows() {
            let are_hidden =
                self.group.late_cold_rows() * CALLS_PER_HIDDEN_KEY > self.calls.all.len();
            for flag in self.statements.iter().map(|compiled| &compiled.has_hidden_keys) {
                if flag.load(Relaxed) != are_hidden {
                    flag.store(are_hidden, Relaxed);
                }
            }
        }
        let cx = &mut self.session.cx;
        self.group.end(&cx.txn);
        cx.txn.rollback_in_place();
        self.cold_counter = None;
        self.spare.wanted_locks.clear();
        self.spare.rehearsed.clear();
        self.calls.replace_state(State::Waiting, State::Left(why));
        self.calls.replace_state(State::Ran, State::Left(why));

        let tallies = self.statements.iter().map(|it| StatementTally::new(&it.label, it.path.role));
        let mut tallies = Vec::from_iter(tallies);
        let mut troubles = vec![0; tallies.len()];
        for call in &self.calls.all {
            match self.calls.transactions[call.transaction].state {
                State::Left(why) => {
                    tallies[call.statement]
                        .add_left(Some(why).filter(|why| *why != Reason::Follows));
                    let is_trouble = why != Reason::Follows && why.cause() != Cause::Backlog;
                    troubles[call.statement] += u64::from(is_trouble);
                }
                _ => tallies[call.statement].add_grouped(call.count, call.began),
            }
        }
        let is_congested = self.turns.take_congestion();
        let now = self.calls.all.last().map_or(0, |call| call.began);
        for ((compiled, tally), left) in self.statements.iter().zip(&tallies).zip(troubles) {
            if left + tally.grouped() > 0 {
                compiled.rests.note_group(left > tally.grouped() || is_congested, now);
            }
        }
        let cost = (self.began.0.elapsed(), self.began.1.elapsed());
        self.tally.publish(&mut cx.session, &tallies, cost);
    }
}

#[cold]
fn log_panic(panic: &Panic) {
    tracing::error!(message = panic.message, location = panic.location, "a group panicked");
}
