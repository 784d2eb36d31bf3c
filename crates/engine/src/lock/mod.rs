//! Locks on rows and on names.
//!
//! Every statement locks its tables weakly, so those locks stay out of the shared table: an owner
//! just notes them, unless a strong request is about. A strong request announces itself, and then
//! moves everyone's notes for that name into the table. PostgreSQL does the same.

mod deadlock;
mod instant;
mod listing;
mod mode;
mod queue;
mod reservation;
mod rivals;
mod runs;
mod several;
mod spilled;
mod table;
#[cfg(test)]
mod tests;
mod wait;
mod waiters;
mod written;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU32, AtomicU64};
use std::time::Duration;

use instant::Instants;
use ledgerline_host::Host;
use ledgerline_log::prefetch::WorkingSet;
use parking_lot::Mutex;
use reservation::ReservedRanges;
use runs::Runs;
use spilled::Spillers;
use table::{Outcome, Request, Stance, Table};
use tokio::sync::Notify;
use wait::{Waiting, Wanted};
use written::Written;

use crate::counters::Counters;
use crate::{Error, Result, TreeId};

pub use listing::{LockInfo, LockWait};
pub use mode::{LockMode, LockName, RowLock, Wait};
pub(crate) use rivals::Rivals;
pub(crate) use runs::{Run, WEAKEST_RUN_LOCK};
pub(crate) use spilled::{LockFiles, SpilledLocks, TreeMask};
/// Roughly what one lock takes in the table, in its owner's list and in their spare room.
pub(crate) const ROW_LOCK_BYTES: usize = 96;
pub(crate) const NAMED_LOCK_BYTES: usize = 256;
const STRONG_SLOTS: usize = 1024;
/// Bounds the search through an owner's notes.
const MAX_NOTED_LOCKS: usize = 32;

type Owners = BTreeMap<u32, Arc<Owner>>;

/// Counts one look at an owner, a waiter or a holder, for the tests of what a long queue costs.
#[inline]
fn count_step() {
    #[cfg(test)]
    tests::STEPS.set(tests::STEPS.get() + 1);
}

pub(crate) struct Locks {
    host: Host,
    counters: Arc<Counters>,
    table: Table,
    pub reserved_ranges: ReservedRanges,
    pub group_turns: crate::Padded<crate::transaction::Turns>,
    instants: crate::Padded<Instants>,
    runs: Box<Runs>,
    spillers: Spillers,
    /// Counts the strong locks on objects that are held or wanted, by the hash of their names.
    strong: Box<[AtomicU32]>,
    /// Counts the strong locks that have been released. Each slot of `strong` has the count at its last release.
    strong_releases: crate::Padded<AtomicU64>,
    last_strong_release: Box<[AtomicU64]>,
    /// Every owner, by id. This is locked before any owner's state, which is locked before the
    /// table.
    owners: Mutex<Owners>,
    next_owner: AtomicU32,
    /// Until when, by the host's clock, a deadlock counts as recent.
    wary_until: AtomicU64,
    /// Whether a holder can run while someone spins.
    pub parallel: bool,
}

/// One client, as the holder of locks.
pub(crate) struct Owner {
    pub id: u32,
    label: i32,
    /// See [`crate::Client::set_lock_scope`].
    pub scope: AtomicU32,
    wake: Notify,
    cancelled: AtomicBool,
    /// Whether the owner held a session lock when this node stopped being the writer.
    pub revoked: AtomicBool,
    /// Whether the owner's transaction was granted a lock for which others were left waiting. This
    /// is only a hint: they may have given up since, and those who come later do not set it.
    pub blocks_others: AtomicBool,
    /// Set while its waits yield to others, as `several` explains.
    gives_way: AtomicBool,
    /// How many times in a row spinning for a lock has not got it, up to a bound.
    spins_in_vain: AtomicU8,
    /// When its reservations lapse, by the host's clock.
    lease_end: AtomicU64,
    state: Mutex<OwnerState>,
    pub written: Box<Written>,
}

impl Owner {
    /// Whether its transaction holds `name` in a mode that conflicts with `mode`.
    pub fn keeps_out(&self, name: LockName, mode: LockMode) -> bool {
        let conflicts = |held: &Named| mode.conflicts_with(held.request.mode.bit(false));
        self.state.lock().named.iter().any(|held| held.name == name && conflicts(held))
    }

    /// Whether its transaction has no named lock but those of a plain query.
    pub fn has_only_read_locks(&self) -> bool {
        self.state.lock().named.iter().all(|held| held.request.mode == LockMode::AccessShare)
    }

    pub fn holds_advisory_lock(&self) -> bool {
        let state = self.state.lock();
        !state.session.is_empty() || state.has_advisory_transaction_lock()
    }

    pub fn holds_for_session(&self, name: LockName) -> bool {
        self.state.lock().session.keys().any(|&(held, _)| held == name)
    }

    /// Whether its open transaction held an advisory lock when this node stopped being the writer.
    pub fn has_lost_transaction_lock(&self) -> bool {
        let state = self.state.lock();
        state.revoked_in == Some(state.clearings)
    }

    pub fn add_working_set(self: &Arc<Self>, set: &mut WorkingSet) {
        set.add_arc(self);
        // Each write sets a bit at random in it, and the transaction's end clears all of it.
        set.add(&*self.written);
        let named = &self.state.lock().named;
        set.add_buffer(named, named.capacity());
    }
}

impl OwnerState {
    fn has_advisory_transaction_lock(&self) -> bool {
        self.named.iter().any(|it| matches!(it.name, LockName::Advisory { .. }))
    }
}

#[derive(Default)]
struct OwnerState {
    /// The transaction's named locks, oldest first.
    named: Vec<Named>,
    /// The places in `named` that others outwait, each with the key that they queue for.
    awaited: Vec<(usize, u64)>,
    /// How often it has freed them all, which tells one transaction from the next.
    clearings: u64,
    /// What `clearings` was when a term last ended while `named` had an advisory lock.
    revoked_in: Option<u64>,
    /// The session-level locks, each with the number of times that it was taken.
    session: BTreeMap<(LockName, LockMode), (Named, usize)>,
    /// The owner's reservations, some of which may have been revoked.
    reservations: Vec<Request>,
    /// The owner's present wait. Whoever finds the owner on a cycle takes this away, to make it
    /// give up.
    waiting: Option<Waiting>,
    waits: u64,
    timeout: Option<Duration>,
}

#[derive(Clone, Copy)]
struct Named {
    name: LockName,
    request: Request,
    /// Whether the lock is only noted here, and has not been entered in the lock table.
    noted: bool,
}

/// A row lock that a transaction must release.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct HeldRow {
    pub key: u64,
    pub lock: RowLock,
}

impl HeldRow {
    #[inline]
    fn request(self) -> Request {
        Request { key: self.key, mode: self.lock.mode(), session: false }
    }
}

/// Withdraws the announcement of a strong request, unless it led to a new lock.
struct Announcement<'a>(Option<&'a AtomicU32>);

impl Drop for Announcement<'_> {
    fn drop(&mut self) {
        if let Some(count) = self.0 {
            count.fetch_sub(1, SeqCst);
        }
    }
}

impl Locks {
    pub fn new(host: Host, counters: Arc<Counters>) -> Self {
        Self {
            parallel: host.runtime.cores() > 1,
            host,
            counters,
            table: Table::new(),
            reserved_ranges: ReservedRanges::default(),
            group_turns: Default::default(),
            instants: Default::default(),
            runs: Box::default(),
            spillers: Spillers::default(),
            strong: (0..STRONG_SLOTS).map(|_| AtomicU32::new(0)).collect(),
            strong_releases: Default::default(),
            last_strong_release: (0..STRONG_SLOTS).map(|_| AtomicU64::new(0)).collect(),
            owners: Mutex::default(),
            next_owner: AtomicU32::new(0),
            wary_until: AtomicU64::new(0),
        }
    }

    pub fn add_owner(&self, label: i32) -> Arc<Owner> {
        let mut owners = self.owners.lock();
        let mut ids = std::iter::repeat_with(|| self.next_owner.fetch_add(1, Relaxed));
        let id = ids.find(|id| !owners.contains_key(id)).expect("the iterator is endless");
        let (wake, cancelled, revoked, spins_in_vain, lease_end, state) = Default::default();
        owners
            .entry(id)
            .or_insert(Arc::new(Owner {
                id,
                label,
                scope: AtomicU32::new(0),
                wake,
                cancelled,
                revoked,
                blocks_others: AtomicBool::new(false),
                gives_way: AtomicBool::new(false),
                spins_in_vain,
                lease_end,
                state,
                written: Box::default(),
            }))
            .clone()
    }

    pub fn remove_owner(&self, owner: &Owner) {
        self.unlock_session(owner);
        self.owners.lock().remove(&owner.id);
    }

    /// Prefetches the memory that locking the row with this [`HeldRow::key`] will touch.
    #[inline]
    pub fn prefetch_row(&self, key: u64) {
        self.table.prefetch(key);
    }

    /// Tries to lock a row without sleeping. Says whether the lock is new to its owner, or returns
    /// `None` if it must be waited for.
    #[inline]
    pub fn try_lock_row(&self, owner: &Arc<Owner>, row: HeldRow, wait: Wait) -> Option<bool> {
        self.try_acquire(owner, row.request(), wait)
    }

    /// Queues for a row lock that `try_lock_row` could not grant at once.
    pub async fn wait_for_row(
        &self,
        owner: &Arc<Owner>,
        tree: TreeId,
        row: HeldRow,
        wait: Wait,
    ) -> Result<bool> {
        if wait == Wait::No
            && self.revoke_all(owner, row.request())
            && let Some(is_new) = self.try_lock_row(owner, row, wait)
        {
            return Ok(is_new);
        }
        if wait == Wait::No
            && let Some(outcome) = self.table.pass_yielders(owner.id, row.request(), true)
        {
            return Ok(outcome == Outcome::Granted);
        }
        self.queue(owner, row.request(), Wanted::Row(tree), wait).await
    }

    #[inline]
    pub fn unlock_row(&self, owner: &Owner, row: HeldRow) {
        self.table.release(owner.id, row.request());
    }

    pub fn is_awaited(&self, row: HeldRow) -> bool {
        self.table.count_waiters(row.key) > 0
    }

    /// Takes a lock for the transaction, if that needs neither the table nor a wait.
    #[inline]
    pub fn note(&self, owner: &Owner, term: u64, name: LockName, mode: LockMode) -> bool {
        let mut state = owner.state.lock();
        let mut notes = state.named.iter().take(MAX_NOTED_LOCKS);
        if notes.any(|held| held.name == name && held.request.mode == mode) {
            return true;
        }
        let key = name.key(term, owner.scope.load(Relaxed));
        let noted = name.can_be_noted()
            && mode.is_weak()
            && state.named.len() < MAX_NOTED_LOCKS
            && self.strong[key as usize % STRONG_SLOTS].load(SeqCst) == 0;
        if noted {
            state.named.push(Named { name, request: Request { key, mode, session: false }, noted });
        }
        noted
    }

    pub async fn lock_name(
        &self,
        owner: &Arc<Owner>,
        (term, name, mode): (u64, LockName, LockMode),
        session: bool,
        wait: Wait,
    ) -> Result<()> {
        if session && let Some((_, times)) = owner.state.lock().session.get_mut(&(name, mode)) {
            *times += 1;
            return Ok(());
        }
        let request = Request { key: name.key(term, owner.scope.load(Relaxed)), mode, session };
        let named = Named { name, request, noted: false };
        let mut announcement = Announcement(self.strong_count(named));
        if let Some(count) = announcement.0 {
            count.fetch_add(1, SeqCst);
            // A strong waiter has moved the notes already, and its announcement has kept new ones away.
            if !self.table.has_strong_waiter(request.key) {
                self.adopt_notes(request.key);
            }
        }
        let is_new = match self.try_acquire(owner, request, wait) {
            Some(is_new) => is_new,
            None if wait == Wait::No => {
                let passed = self.table.pass_yielders(owner.id, request, false);
                passed.ok_or(Error::LockNotAvailable)? == Outcome::Granted
            }
            None => Box::pin(self.queue(owner, request, Wanted::Name(name), wait)).await?,
        };
        if is_new {
            announcement.0 = None;
            let mut state = owner.state.lock();
            match session {
                true => _ = state.session.insert((name, mode), (named, 1)),
                false => state.named.push(named),
            }
        }
        Ok(())
    }

    pub fn count_names(&self, owner: &Owner) -> usize {
        owner.state.lock().named.len()
    }

    /// Lists the transaction's named locks, but for the first `skip`.
    pub fn names_after(&self, owner: &Owner, skip: usize) -> Vec<(LockName, LockMode)> {
        owner.state.lock().named.iter().skip(skip).map(|it| (it.name, it.request.mode)).collect()
    }

    pub fn count_session_names(&self, owner: &Owner) -> usize {
        owner.state.lock().session.len()
    }

    /// Releases the transaction's named locks, but for the first `keep`.
    #[inline]
    pub fn unlock_names(&self, owner: &Owner, keep: usize) {
        let mut state = owner.state.lock();
        let keep = keep.min(state.named.len());
        state.named.drain(keep..).for_each(|named| self.release(owner, named));
        if !state.awaited.is_empty() {
            self.release_awaited(owner, &mut state, keep);
        }
        if keep == 0 {
            state.clearings += 1;
            state.named.shrink_to(MAX_NOTED_LOCKS);
        }
    }

    /// Releases a session-level lock once. Returns false if the owner did not hold it.
    pub fn unlock_session_name(&self, owner: &Owner, name: LockName, mode: LockMode) -> bool {
        let mut state = owner.state.lock();
        let Some((named, times)) = state.session.get_mut(&(name, mode)) else { return false };
        *times -= 1;
        if *times == 0 {
            self.release(owner, *named);
            state.session.remove(&(name, mode));
        }
        true
    }

    /// Marks the owners of session locks and advisory ones as having lost them. This is for the end of a
    /// term: the next writer knows nothing of these locks, and will grant them.
    pub fn revoke_session_locks(&self) {
        for owner in self.owners.lock().values() {
            let mut state = owner.state.lock();
            // Its transaction can commit nothing now.
            self.release_awaited(owner, &mut state, 0);
            owner.revoked.fetch_or(!state.session.is_empty(), Relaxed);
            if state.has_advisory_transaction_lock() {
                state.revoked_in = Some(state.clearings);
            }
        }
    }

    pub fn unlock_session(&self, owner: &Owner) {
        let held = std::mem::take(&mut owner.state.lock().session);
        held.into_values().for_each(|(named, _)| self.release(owner, named));
    }

    #[inline]
    fn try_acquire(&self, owner: &Arc<Owner>, request: Request, wait: Wait) -> Option<bool> {
        let outcome = match wait {
            Wait::Block => self.spin(owner, request, false),
            Wait::No => self.table.attempt(owner, request, Stance::Leave, false),
        };
        (!matches!(outcome, Outcome::Busy | Outcome::Behind)).then_some(outcome == Outcome::Granted)
    }

    async fn queue(
        &self,
        owner: &Arc<Owner>,
        request: Request,
        wanted: Wanted,
        wait: Wait,
    ) -> Result<bool> {
        match wait {
            Wait::Block => Ok(self.wait(owner, request, wanted).await? == Outcome::Granted),
            Wait::No => Err(Error::LockNotAvailable),
        }
    }

    #[inline]
    fn release(&self, owner: &Owner, named: Named) {
        if !named.noted {
            let announcement = Announcement(self.strong_count(named));
            if announcement.0.is_some() {
                // This comes first, so that the lock's next holder finds it.
                let count = self.strong_releases.fetch_add(1, SeqCst) + 1;
                self.last_strong_release[named.request.key as usize % STRONG_SLOTS]
                    .fetch_max(count, SeqCst);
            }
            self.table.release(owner.id, named.request);
        }
    }

    pub fn count_strong_releases(&self) -> u64 {
        self.strong_releases.load(SeqCst)
    }

    /// Whether a strong lock on `name` may have been released since that count was `count`.
    pub fn has_strong_release_since(
        &self,
        owner: &Owner,
        term: u64,
        name: LockName,
        count: u64,
    ) -> bool {
        let key = name.key(term, owner.scope.load(Relaxed));
        self.last_strong_release[key as usize % STRONG_SLOTS].load(SeqCst) > count
    }

    fn strong_count(&self, named: Named) -> Option<&AtomicU32> {
        let strong = named.name.can_be_noted() && named.request.mode.is_strong();
        strong.then(|| &self.strong[named.request.key as usize % STRONG_SLOTS])
    }

    fn adopt_notes(&self, key: u64) {
        for owner in self.owners.lock().values() {
            count_step();
            let mut state = owner.state.lock();
            for named in state.named.iter_mut().take(MAX_NOTED_LOCKS) {
                if named.noted && named.request.key == key {
                    self.table.adopt(owner.id, key, named.request.mode);
                    named.noted = false;
                }
            }
        }
    }
}
