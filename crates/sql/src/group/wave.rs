//! Running a wave's calls until all that they have read is current, and committing them.

use std::sync::Arc;
use std::time::Instant;

use futures::FutureExt;
use ledgerline_engine::{Checked, Ticket};

use super::Reason;
use super::calls::{Calls, State};
use super::compile::Compiled;
use super::limits::PassTimer;
use super::machine::{Entropy, Halt, Machine, Mode};
use super::turns::TurnHistory;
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
        let is_contended =
            turns.expects_staleness() | self.machine.wants_locks() | self.machine.expects_guards;
        if self.machine.expects_guards {
            // The rehearsal has only guessed which locks must be held first, and this run finds out.
            self.run(Mode::Real);
            self.forget();
        }
        self.commit_plainly(is_contended, turns).await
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
