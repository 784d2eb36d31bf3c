//! Running a wave's calls until all that they have read is current, and committing them.

use std::sync::Arc;
use std::time::Instant;

use futures::FutureExt;
use ledgerline_engine::{Checked, Ticket};
use ledgerline_value::datetime;

use super::Reason;
use super::calls::{Calls, State};
use super::compile::Compiled;
use super::limits::PassTimer;
use super::machine::{Entropy, Halt, Machine, Mode};
use super::turns::{TurnHistory, is_queue_slow};
use crate::Context;

/// The engine refuses the rows that keep changing, so this is only a safeguard.
const MAX_RUNS: usize = 6;

pub(super) struct Wave<'w, 'c> {
    pub machine: &'w mut Machine<'c>,
    pub calls: &'w mut Calls,
    pub statements: &'c [Arc<Compiled>],
    pub entropy: &'w Entropy,
    pub timer: Arc<PassTimer>,
    /// How many bytes of results the earlier waves have left.
    pub results: usize,
}

impl Wave<'_, '_> {
    pub async fn run_and_commit(&mut self, turns: &mut TurnHistory) -> Result<Ticket, Halt> {
        let (now, statements) = (datetime::now(), self.statements);
        let is_contended =
            turns.expects_staleness() | self.machine.wants_locks() | self.machine.expects_guards;
        // A time that is read under a lock cannot be guessed ahead, as a draw can.
        let suits = |it: &Arc<Compiled>| {
            !it.needs.reads_clock && !it.forecast_rests.is_resting(datetime::now)
        };
        if (is_contended || statements.iter().any(|it| it.contention.is_recent(now)))
            && statements.iter().any(|it| it.needs.modifies)
            && statements.iter().all(suits)
        {
            if let Some(ticket) = self.commit_on_forecast(now).await? {
                return Ok(ticket);
            }
            return self.commit_plainly(true, turns).await;
        }
        if self.machine.expects_guards {
            // The rehearsal has only guessed which locks must be held first, and this run finds out.
            self.run(Mode::Real);
            self.forget();
        }
        self.commit_plainly(is_contended, turns).await
    }

    /// Runs the calls beside the groups ahead, on what those are expected to leave. Gives `None` if that was
    /// wrong. The group then has its turn.
    async fn commit_on_forecast(&mut self, now: i64) -> Result<Option<Ticket>, Halt> {
        let mut wanted_locks = Vec::new();
        self.machine.swap_wanted_locks(&mut wanted_locks);
        self.machine.set_forecasting(true);
        let began = Instant::now();
        self.run(Mode::Real);
        let run = began.elapsed();
        let has_run = self.calls.transactions.iter().any(|it| it.state == State::Ran);
        if has_run && self.machine.join_queue().await? {
            self.statements.iter().for_each(|it| it.contention.note(now));
            let has_draws = !self.machine.effects.draws.is_empty();
            self.forget();
            if has_draws {
                // The calls now make other keys.
                self.run(Mode::Rehearsal);
                self.machine.swap_wanted_locks(&mut Vec::new());
                self.machine.group.read_cached()?;
            }
            self.run(Mode::Real);
        }
        let (ready, ahead) = (Instant::now(), self.machine.group.groups_ahead());
        let ticket = self.commit().await?;
        let is_bad = ticket.is_none() || is_queue_slow(ready.elapsed(), ahead, run);
        self.machine.set_forecasting(false);
        if ticket.is_none() {
            self.machine.swap_wanted_locks(&mut wanted_locks);
        }
        for compiled in self.statements {
            compiled.forecast_rests.note_group(is_bad, now);
        }
        Ok(ticket)
    }

    /// Runs the calls on the committed rows. If `is_in_turn`, no other group commits meanwhile.
    async fn commit_plainly(
        &mut self,
        is_in_turn: bool,
        turns: &mut TurnHistory,
    ) -> Result<Ticket, Halt> {
        let asked = Instant::now();
        if is_in_turn && !self.machine.take_wanted_locks().await? {
            self.machine.group.take_turn(&mut self.machine.cx.txn).await?;
        }
        let began = Instant::now();
        for reruns in 0..MAX_RUNS {
            self.run(Mode::Real);
            let Some(ticket) = self.commit().await? else { continue };
            if is_in_turn {
                turns.note_run_in_turn(began - asked, began.elapsed(), self.calls.all.len());
            } else {
                turns.note_run_outside(reruns > 0);
            }
            return Ok(ticket);
        }
        Err(Halt::Leave(Reason::Contention))
    }

    fn run(&mut self, mode: Mode) {
        self.entropy.resume();
        self.timer.time(|| self.calls.run(self.machine, self.statements, mode));
    }

    fn forget(&mut self) {
        self.machine.forget_calls();
        self.calls.results.truncate(self.results);
        self.calls.replace_state(State::Ran, State::Waiting);
    }

    /// Commits what the calls have done. Unless that gives a ticket, they are forgotten.
    async fn commit(&mut self) -> Result<Option<Ticket>, Halt> {
        let committed = self.try_to_commit().await;
        if !matches!(committed, Ok(Some(_))) {
            self.forget();
        }
        committed
    }

    async fn try_to_commit(&mut self) -> Result<Option<Ticket>, Halt> {
        let machine = &mut *self.machine;
        loop {
            let is_current = match machine.group.check(&mut machine.cx.txn).await? {
                Checked::Current => true,
                Checked::Repairable => self.timer.time(|| machine.repair()),
                Checked::Stale => false,
            };
            if !is_current {
                return Ok(None);
            }
            confirm_catalog(machine.cx, self.statements, self.calls)?;
            if !machine.make_draws() {
                return Ok(None);
            }
            let ticket = machine.group.commit(&mut machine.cx.txn)?;
            // A second check locks every row, so there is no third.
            if ticket.is_some() || !machine.group.needs_check() {
                return Ok(ticket);
            }
        }
    }
}

/// Makes the context's catalog the newest.
pub(super) fn refresh_catalog(cx: &mut Context) -> Result<(), Halt> {
    let refreshed = cx.catalogs.refresh(&mut cx.txn, &mut cx.catalog).now_or_never();
    refreshed.ok_or(Halt::Leave(Reason::Catalog))??;
    Ok(())
}

/// A group that writes takes up the rows of later commits. If one of those has also changed what a call may do, as a
/// `REVOKE` can without a table's lock, the call would stand after it by its rows and before it by its rights (R28).
fn confirm_catalog(
    cx: &mut Context,
    statements: &[Arc<Compiled>],
    calls: &Calls,
) -> Result<(), Halt> {
    if !statements.iter().any(|it| it.needs.modifies) {
        return Ok(());
    }
    refresh_catalog(cx)?;
    let has_run = |statement| {
        let mut own = calls.all.iter().filter(|call| call.statement == statement);
        own.any(|call| calls.transactions[call.transaction].state == State::Ran)
    };
    match statements.iter().enumerate().any(|(at, it)| !it.suits(&cx.catalog) && has_run(at)) {
        true => Err(Halt::Leave(Reason::Catalog)),
        false => Ok(()),
    }
}
