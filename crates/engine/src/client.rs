//! One connection's presence in the engine.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::Lsn;
use ledgerline_log::prefetch::WorkingSet;
use ledgerline_memory::{Account, Charge};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

use crate::commit::{Handle, Seen};
use crate::lock::{NAMED_LOCK_BYTES, Owner};
use crate::transaction::Seniority;
use crate::view::{Local, State, View};
use crate::{Engine, Error, Isolation, LockMode, LockName, Result, Transaction, Wait};

/// How much longer a transaction with a snapshot waits for a late replica. A refusal would end the snapshot,
/// and going on would miss revocations, so it waits out a failover.
pub const FAILOVER_WAIT: Duration = Duration::from_secs(10);
const CANCEL_CHECK_EVERY: Duration = Duration::from_millis(20);

/// One connection, with one transaction at a time. Dropping the last clone frees its session locks.
#[derive(Clone)]
pub struct Client(Arc<Connection>);

struct Connection {
    engine: Arc<Engine>,
    owner: Arc<Owner>,
    account: Arc<Account>,
    session_lock_memory: Mutex<Charge>,
    /// This client's reference to the writer of the last term that it met.
    handle: Mutex<Option<Arc<Handle>>>,
    /// Left by a transaction that failed over a conflict, for the next.
    seniority: Mutex<Option<Seniority>>,
    /// When its last request to a replica arrived, in nanoseconds.
    arrived: AtomicU64,
    /// Whether the wait to admit that request was given up, as at a timeout.
    is_unadmitted: AtomicBool,
    /// The counters that it has been shown on a replica, and so ahead of their positions.
    counters_seen_ahead: Mutex<FxHashSet<u64>>,
    /// Its transactions cannot write even on the writer.
    is_read_only: AtomicBool,
}

impl Client {
    pub(crate) fn new(engine: Arc<Engine>, label: i32) -> Self {
        let account = engine.memory().open_account();
        Self::with_account(engine, label, account)
    }

    /// Makes a client that has none of this one's locks, and only the memory that the node can spare.
    pub fn fork(&self) -> Self {
        Self::with_account(self.engine().clone(), 0, self.account().budget().open_spare_account())
    }

    fn with_account(engine: Arc<Engine>, label: i32, account: Arc<Account>) -> Self {
        let owner = engine.locks.add_owner(label);
        let session_lock_memory = Mutex::new(account.charge());
        let handle = Mutex::default();
        Self(Arc::new(Connection {
            seniority: Mutex::default(),
            arrived: AtomicU64::new(0),
            is_unadmitted: AtomicBool::new(false),
            counters_seen_ahead: Mutex::default(),
            is_read_only: AtomicBool::new(false),
            engine,
            owner,
            account,
            session_lock_memory,
            handle,
        }))
    }

    #[inline]
    pub fn engine(&self) -> &Arc<Engine> {
        &self.0.engine
    }

    /// Returns what all of this connection's memory is charged to.
    #[inline]
    pub fn account(&self) -> &Arc<Account> {
        &self.0.account
    }

    /// To be called when requests have arrived, before they run. A replica's clock may have stood
    /// still, so only a later word from the writer shows that it is fresh (R10). If none comes in
    /// time, or the future is dropped before it does, their statements fail with `Stale`.
    pub fn admit_requests(&self) -> impl Future<Output = ()> {
        self.admit_requests_waiting(Duration::ZERO)
    }

    /// The same, but it waits so much `longer` than until the replica counts as late.
    pub fn admit_requests_waiting(&self, longer: Duration) -> impl Future<Output = ()> {
        let now = self.engine().host.now();
        self.0.arrived.store(now.as_nanos(), Relaxed);
        async move {
            if !self.engine().is_writer() {
                self.0.is_unadmitted.store(true, Relaxed);
                self.engine().await_freshness(now, longer).await;
                self.0.is_unadmitted.store(false, Relaxed);
            }
        }
    }

    pub(crate) fn is_unadmitted(&self) -> bool {
        self.0.is_unadmitted.load(Relaxed)
    }

    #[inline]
    pub(crate) fn check_fresh(&self) -> Result<()> {
        self.engine().check_fresh(Instant::from_nanos(self.0.arrived.load(Relaxed)))
    }

    /// For a connection that begins a new session.
    pub fn forget_counters(&self) {
        self.0.counters_seen_ahead.lock().clear();
    }

    /// Returns the counters that it has been shown on a replica. A session that moves takes them along.
    #[inline]
    pub fn counters_seen_ahead(&self) -> &Mutex<FxHashSet<u64>> {
        &self.0.counters_seen_ahead
    }

    /// Makes every write of its later transactions fail, as it would on a replica.
    pub fn forbid_writes(&self) {
        self.0.is_read_only.store(true, Relaxed);
    }

    #[inline]
    pub fn is_read_only(&self) -> bool {
        self.0.is_read_only.load(Relaxed)
    }

    /// Begins a transaction. This is cheap, and takes no snapshot yet.
    pub fn begin(&self, isolation: Isolation) -> Transaction {
        Transaction::new(self.clone(), isolation)
    }

    /// Makes the client's lock waits, scans and long writes fail with `Cancelled` until
    /// `clear_cancel`. Any task may call it, on a clone.
    pub fn cancel(&self) {
        self.0.owner.set_cancelled(true);
    }

    /// Whether others probably wait for a lock of its open transaction.
    #[inline]
    pub fn blocks_others(&self) -> bool {
        self.0.owner.blocks_others.load(Relaxed)
    }

    /// Gives what [`Client::blocks_others`] does at each call, and keeps no lock of the client's alive.
    pub fn watch_blocking(&self) -> impl Fn() -> bool + Send + Sync + use<> {
        let owner = self.0.owner.clone();
        move || owner.blocks_others.load(Relaxed)
    }

    /// Whether `other` waits for one of this client's locks, so that waiting for it is a deadlock.
    pub fn holds_up(&self, other: &Client) -> bool {
        self.engine().locks.holds_up(self.owner(), other.owner())
    }

    /// Waits for the other transactions that now hold a lock in conflict with one of these, and for no
    /// later one. It takes none of them, so nobody waits behind it.
    pub async fn outwait(&self, locks: &[(LockName, LockMode)]) -> Result<()> {
        let term = self.handle(&self.view()).map_or(0, |writer| writer.term);
        let rivals = self.engine().locks.rivals(self.owner(), term, locks);
        self.engine().locks.outwait(self.owner(), rivals).await
    }

    /// How often it has had to wait for a lock.
    pub fn count_lock_waits(&self) -> u64 {
        self.owner().count_waits()
    }

    /// The labels of the clients that are in the way of the lock that this one waits for.
    pub fn blocking_clients(&self) -> Vec<i32> {
        self.engine().locks.blocking_clients(self.owner())
    }

    pub fn clear_cancel(&self) {
        self.0.owner.set_cancelled(false);
    }

    #[inline]
    pub fn check_cancelled(&self) -> Result<()> {
        self.0.owner.check_cancelled()
    }

    /// Lets other tasks run in the middle of long work.
    pub(crate) async fn pause(&self) -> Result<()> {
        tokio::task::yield_now().await;
        self.check_cancelled()
    }

    /// Waits for something that a cancel does not wake.
    pub(crate) async fn unless_cancelled<T>(&self, wait: impl Future<Output = T>) -> Result<T> {
        let mut wait = std::pin::pin!(wait);
        loop {
            match self.engine().host.timeout(CANCEL_CHECK_EVERY, &mut wait).await {
                Some(outcome) => return Ok(outcome),
                None => self.check_cancelled()?,
            }
        }
    }

    /// On the writer, waits until the commits in flight are within their bound (R3). It may be dropped.
    pub async fn wait_for_room(&self) {
        if let Some(writer) = self.handle(&self.view()).filter(|writer| !writer.has_room()) {
            _ = writer.room().await;
        }
    }

    pub fn set_lock_timeout(&self, limit: Option<Duration>) {
        self.0.owner.set_timeout(limit);
    }

    /// Returns a position that covers all that this client has seen or committed.
    pub async fn position(&self) -> Result<Lsn> {
        let view = self.engine().views.current();
        match &view.state {
            State::Starting => Err(Error::Stale { lag: None }),
            State::Replica => Ok(view.base.lsn()),
            State::Writer(writer) => {
                let seen = Seen { commit: writer.last_commit(), lsn: Lsn::ZERO };
                writer.progress.settled(seen, self.stripe()).await;
                let durable = writer.progress.is_durable(seen);
                durable.then(|| writer.progress.durable_lsn()).ok_or(Error::Deposed)
            }
        }
    }

    /// Keeps its named locks apart from those of clients in other scopes, but for
    /// [`LockName::Shared`]. The scope is 0 at first. Call this while it holds none.
    pub fn set_lock_scope(&self, scope: u32) {
        self.owner().scope.store(scope, Relaxed);
    }

    /// Takes a lock that is held until unlocked as many times, whatever becomes of transactions.
    pub async fn lock_for_session(&self, name: LockName, mode: LockMode, wait: Wait) -> Result<()> {
        let needed = self.session_lock_bytes() + NAMED_LOCK_BYTES;
        self.0.session_lock_memory.lock().cover(needed).map_err(Error::OutOfMemory)?;
        let term = self.handle(&self.view()).map_or(0, |writer| writer.term);
        self.engine().locks.lock_name(self.owner(), (term, name, mode), true, wait).await
    }

    /// Whether it held one when this node was deposed. Only the end of its connection tells a
    /// client that others can now have that lock.
    #[inline]
    pub fn has_lost_session_lock(&self) -> bool {
        self.owner().revoked.load(Relaxed)
    }

    /// The same, or its open transaction held an advisory lock then.
    pub fn has_lost_advisory_lock(&self) -> bool {
        self.has_lost_session_lock() || self.owner().has_lost_transaction_lock()
    }

    pub fn holds_advisory_lock(&self) -> bool {
        self.owner().holds_advisory_lock()
    }

    /// Whether it holds this lock, in any mode, in a way that outlasts its transaction.
    pub fn holds_for_session(&self, name: LockName) -> bool {
        self.owner().holds_for_session(name)
    }

    /// Releases a session-level lock once. Returns false if the session did not hold it.
    pub fn unlock_for_session(&self, name: LockName, mode: LockMode) -> bool {
        let was_held = self.engine().locks.unlock_session_name(self.owner(), name, mode);
        self.0.session_lock_memory.lock().shrink_to(self.session_lock_bytes());
        was_held
    }

    pub fn unlock_all_for_session(&self) {
        self.engine().locks.unlock_session(self.owner());
        self.0.session_lock_memory.lock().shrink_to(0);
    }

    fn session_lock_bytes(&self) -> usize {
        self.engine().locks.count_session_names(self.owner()) * NAMED_LOCK_BYTES
    }

    #[inline]
    pub(crate) fn owner(&self) -> &Arc<Owner> {
        &self.0.owner
    }

    #[inline]
    pub(crate) fn view(&self) -> Arc<Local> {
        self.engine().views.local()
    }

    pub(crate) fn take_seniority(&self) -> Option<Seniority> {
        self.0.seniority.lock().take()
    }

    pub(crate) fn leave_seniority(&self, seniority: Seniority) {
        *self.0.seniority.lock() = Some(seniority);
    }

    /// Returns the view's writer, if it has one.
    #[inline]
    pub(crate) fn handle(&self, view: &View) -> Option<Arc<Handle>> {
        let State::Writer(writer) = &view.state else { return None };
        let mut handle = self.0.handle.lock();
        handle.take_if(|handle| handle.term != writer.term);
        let new = || Arc::new(Handle { writer: writer.clone(), stripe: self.stripe() });
        Some(handle.get_or_insert_with(new).clone())
    }

    /// Spreads clients over the lists in which they wait for their commits.
    #[inline]
    fn stripe(&self) -> usize {
        self.0.owner.id as usize
    }

    /// Lists what is read of a client that has no transaction.
    pub fn add_idle_working_set(&self, set: &mut WorkingSet) {
        set.add(&*self.0);
        set.add(&*self.0.owner);
    }

    pub(crate) fn add_working_set(&self, set: &mut WorkingSet) {
        set.add_arc(&self.0);
        self.owner().add_working_set(set);
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.engine.locks.remove_owner(&self.owner);
    }
}
