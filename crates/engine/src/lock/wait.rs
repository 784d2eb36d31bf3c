//! Waiting for a lock: a short spin, then the queue, with checks for deadlock.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_host::Instant;

use super::table::{Outcome, Request, Stance};
use super::{LockName, Locks, Owner};
use crate::{Error, Result, TreeId};

/// Bounds the spinning while one owner holds the lock. A holder that is running is soon done, and a
/// sleep costs it a wake-up too.
const SPINS_PER_HOLDER: usize = 2048;
/// Bounds the spinning over all holders, since every other thread may get the row first.
const MAX_SPINS: usize = 4096;
const PAUSES_PER_SPIN: usize = 4;
/// A thread that waits for its turn to watch a lock still looks this often, as the watcher may have lost its core.
const SPINS_PER_GLANCE: usize = 512;
/// Bounds how often an owner's spin is halved. The shortest spin must still outlast a running
/// holder, or a queue once formed never clears.
const MAX_HALVINGS: u8 = 3;
/// How often a row's waiter is woken in vain before it lets nobody overtake it. That is a last
/// resort: while it wakes the row stands idle, and everyone else joins the queue.
const MAX_SETBACKS: usize = 8;
/// Checks are spaced out up to the second figure. A cycle is usually found by the waiter that closed
/// it, as the others have backed off.
pub(super) const DEADLOCK_CHECKS: [Duration; 2] =
    [Duration::from_millis(50), Duration::from_secs(1)];
/// The wait for a reservation is given up once the same holders have been in its way for this long.
/// It outlasts a lease, so that one idle retry does not cost all the others their seniority.
const RESERVER_PATIENCE: Duration = Duration::from_millis(600);

#[derive(Clone, Copy)]
pub(super) enum Wanted {
    Name(LockName),
    Row(TreeId),
    Reservation,
}

#[derive(Clone, Copy)]
pub(super) struct Waiting {
    pub request: Request,
    pub name: Option<LockName>,
    /// The tree of the row whose lock is wanted.
    pub tree: Option<TreeId>,
    pub since: Instant,
    /// Tells this wait from the owner's others.
    pub serial: u64,
}

impl Waiting {
    pub fn is_for_reservation(&self) -> bool {
        self.name.is_none() && self.request.session
    }
}

/// Leaves the queue when a wait ends without the lock, however it ends.
struct Queued<'a> {
    locks: &'a Locks,
    owner: &'a Owner,
    key: Option<u64>,
}

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        self.owner.state.lock().waiting = None;
        if let Some(key) = self.key {
            self.locks.table.leave_queue(self.owner.id, key);
        }
    }
}

impl Locks {
    /// Tries for as long as only holders are in the way, up to a bound.
    #[inline]
    pub(super) fn spin(&self, owner: &Arc<Owner>, request: Request, queued: bool) -> Outcome {
        match self.table.attempt(owner, request, Stance::Leave, queued) {
            Outcome::Busy if self.parallel => self.keep_spinning(owner, request, queued),
            outcome => outcome,
        }
    }

    /// Spins for as long as the lock changes hands, up to a bound. Spinning is no use against
    /// holders that are waiting for their clients, so an owner that has outwaited one gives the
    /// next less time. Nor is it any use against a holder that has lost its core, so only the first
    /// to find that out pays for it.
    fn keep_spinning(&self, owner: &Arc<Owner>, request: Request, queued: bool) -> Outcome {
        let in_vain = owner.spins_in_vain.load(Relaxed);
        let mut tried_at = None;
        let mut patience = 0;
        let (mut watch, mut looked_at) = (None, 0);
        for spins in 1..=MAX_SPINS {
            (0..PAUSES_PER_SPIN).for_each(|_| std::hint::spin_loop());
            watch = watch.or_else(|| self.table.try_watch(request.key));
            if watch.is_none() && spins % SPINS_PER_GLANCE != 0 {
                continue;
            }
            let waited = spins - std::mem::replace(&mut looked_at, spins);
            let releases = self.table.releases(request.key);
            if self.table.is_stalled(request.key, releases) {
                break;
            }
            if tried_at.replace(releases) != Some(releases) {
                let outcome = self.table.attempt(owner, request, Stance::Leave, queued);
                if outcome != Outcome::Busy {
                    owner.spins_in_vain.store(0, Relaxed);
                    return outcome;
                }
                patience = SPINS_PER_HOLDER >> in_vain;
            } else if waited < patience {
                patience -= waited;
            } else {
                owner.spins_in_vain.store(MAX_HALVINGS.min(in_vain + 1), Relaxed);
                self.table.note_stall(request.key, releases);
                break;
            }
        }
        Outcome::Busy
    }

    /// Queues for a lock until it is granted, or until a timeout, a cancel or a deadlock ends the
    /// wait. Named locks are granted in order of arrival, and those of rows roughly so.
    pub(super) async fn wait(
        &self,
        owner: &Arc<Owner>,
        request: Request,
        wanted: Wanted,
    ) -> Result<Outcome> {
        self.counters.lock_waits.inc();
        let started = self.host.now();
        let (name, tree) = match wanted {
            Wanted::Name(name) => (Some(name), None),
            Wanted::Row(tree) => (None, Some(tree)),
            Wanted::Reservation => (None, None),
        };
        let waiting = Waiting { request, name, tree, since: started, serial: 0 };
        if !waiting.is_for_reservation() {
            self.drop_reservations(owner);
        }
        // Publish the wait, so that searches for deadlocks can see it.
        let deadline = {
            let mut state = owner.state.lock();
            state.waits += 1;
            state.waiting = Some(Waiting { serial: state.waits, ..waiting });
            state.timeout.map(|timeout| started + timeout)
        };
        // Join the queue.
        let mut last_holders = (Vec::new(), started);
        let mut queued = Queued { locks: self, owner, key: Some(request.key) };
        let mut stance = if name.is_some() { Stance::Insist } else { Stance::Queue };
        let mut interval = DEADLOCK_CHECKS[0];
        let mut next_check = started + DEADLOCK_CHECKS[0];
        let mut setbacks = 0;
        let mut outcome = self.table.attempt(owner, request, stance, false);
        let joined = self.host.now();
        let is_queued = matches!(outcome, Outcome::Busy | Outcome::Behind);
        if is_queued && started.as_nanos() < self.wary_until.load(Relaxed) {
            self.check_holders(&self.owners.lock(), owner);
        }
        while matches!(outcome, Outcome::Busy | Outcome::Behind) {
            owner.check_cancelled()?;
            self.check_not_victim(owner, waiting)?;
            // Sleep until woken or until the next deadline. A waiter that is woken tries for the
            // lock.
            let alarm = deadline.map_or(next_check, |deadline| deadline.min(next_check));
            let nap = alarm.since(self.host.now());
            if self.host.timeout(nap, owner.wake.notified()).await.is_some() {
                self.check_not_victim(owner, waiting)?;
                outcome = self.spin(owner, request, true);
                if matches!(outcome, Outcome::Granted | Outcome::AlreadyHeld) {
                    break;
                }
                setbacks += 1;
                if stance == Stance::Queue && setbacks >= MAX_SETBACKS {
                    stance = Stance::InsistIfFirst;
                }
            }
            let now = self.host.now();
            // At the timeout, fail unless there were reservations in the way to revoke.
            if deadline.is_some_and(|deadline| now >= deadline) {
                // A reservation, whether held or only wanted, fails nobody.
                let is_for_row = name.is_none() && !waiting.is_for_reservation();
                let was_reserved = is_for_row && self.revoke_all(owner, request);
                if !waiting.is_for_reservation()
                    && let Some(granted) = self.table.pass_yielders(owner.id, request, is_for_row)
                {
                    outcome = granted;
                    break;
                }
                if !was_reserved {
                    return Err(Error::LockTimeout);
                }
            }
            // Now and then, end lapsed reservations and look for a deadlock.
            if now >= next_check {
                if name.is_none() {
                    self.revoke_lapsed(owner, request);
                }
                if waiting.is_for_reservation() {
                    self.check_worth_reserving(owner, request, &mut last_holders)?;
                }
                if self.check_for_deadlock(owner, request, joined) {
                    stance = Stance::Jump;
                }
                interval = (interval * 2).min(DEADLOCK_CHECKS[1]);
                next_check = now + interval;
            }
            outcome = self.table.attempt(owner, request, stance, true);
        }
        queued.key = None;
        Ok(outcome)
    }

    /// Fails if a wait for a reservation should be given up. `last_holders` are those that were in
    /// its way at the last check, and since when.
    fn check_worth_reserving(
        &self,
        owner: &Owner,
        request: Request,
        last_holders: &mut (Vec<u32>, Instant),
    ) -> Result<()> {
        let holders = self.table.blockers(owner.id, request, false);
        let now = self.host.now();
        if holders != last_holders.0 || holders.is_empty() {
            *last_holders = (holders, now);
        }
        let is_stuck = now.since(last_holders.1) >= RESERVER_PATIENCE;
        if is_stuck || now.as_nanos() >= owner.lease_end.load(Relaxed) {
            return Err(Error::LockTimeout);
        }
        Ok(())
    }

    fn check_not_victim(&self, owner: &Owner, waiting: Waiting) -> Result<()> {
        if owner.state.lock().waiting.is_some() {
            return Ok(());
        }
        if !waiting.is_for_reservation() && !owner.gives_way.load(Relaxed) {
            self.counters.deadlocks.inc();
        }
        Err(Error::Deadlock)
    }
}

impl Owner {
    #[inline]
    pub fn check_cancelled(&self) -> Result<()> {
        if self.cancelled.load(Relaxed) { Err(Error::Cancelled) } else { Ok(()) }
    }

    pub fn set_cancelled(&self, cancelled: bool) {
        self.cancelled.store(cancelled, Relaxed);
        if cancelled {
            self.wake.notify_one();
        }
    }

    pub fn count_waits(&self) -> u64 {
        self.state.lock().waits
    }

    pub fn set_timeout(&self, timeout: Option<Duration>) {
        self.state.lock().timeout = timeout;
    }
}
