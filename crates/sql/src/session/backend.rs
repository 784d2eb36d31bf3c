//! What a node's sessions know of each other: who is there, doing what, and how to stop them.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU32, AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use futures::task::AtomicWaker;
use ledgerline_catalog::{CatalogCache, Database, DatabaseId, Oid, Role, TEMPORARY_PREFIX};
use ledgerline_engine::usage::WaitEvent;
use ledgerline_engine::{Client, Engine, Ticket};
use ledgerline_log::prefetch::WorkingSet;
use ledgerline_value::interrupt::Watch;
use ledgerline_value::panics::Mutex;
use ledgerline_value::{Result, SqlError, bail, datetime, error};

use super::census::Census;
use super::outcome::Request;
use super::pids::Pids;
use super::transaction::exported::Exports;
use crate::ddl::temporary::Tidying;
use crate::notify;

/// The last connections are kept for superusers, so that one can log in to end the others.
pub const SUPERUSER_RESERVED_CONNECTIONS: usize = 3;

/// The most sessions that gateways may carry to one node. They take no socket there, and do not count
/// towards `max_connections`.
pub const MAX_CARRIED_SESSIONS: usize = 60_000;

type Spawner = Box<dyn Fn(BoxFuture<'static, ()>) + Send + Sync>;

/// What all the sessions of one database node share.
pub struct SharedState {
    /// The node has been unable to serve for longer than a failover takes.
    pub is_stranded: std::sync::atomic::AtomicBool,
    pub engine: Arc<Engine>,
    /// The first database's. Like every other, it has the roles and the databases.
    pub catalogs: Arc<CatalogCache>,
    pub(super) other_catalogs: super::databases::OtherCatalogs,
    pub max_connections: usize,
    pub started: i64,
    /// Where the cluster runs. The server sets it before the first session.
    pub site: std::sync::OnceLock<ledgerline_log::site::Site>,
    /// The server sets it before the first session.
    pub home: std::sync::OnceLock<super::Home>,
    /// The server sets it before the first session.
    pub provenance: std::sync::OnceLock<super::Provenance>,
    /// Runs a task that may compute for long where it holds up no short statement. The server sets it before
    /// the first session.
    pub slow_spawner: std::sync::OnceLock<Spawner>,
    /// The term in which this node has dropped what earlier writers found of outdated indexes
    /// (`ddl/upgrades/outdated_indexes.rs`).
    pub(crate) term_of_verdicts: Mutex<Option<ledgerline_log::Epoch>>,
    pub(crate) tidying: Mutex<Tidying>,
    /// This is persistent, so that a walk over tens of thousands holds up no login.
    backends: Mutex<imbl::OrdMap<i32, Arc<Backend>>>,
    /// How many of `backends` are carried. It changes only under their lock.
    carried: AtomicUsize,
    /// Counts `backends`, and changes only under their lock.
    census: Mutex<Census>,
    pub pids: Pids,
    pub(crate) samples: crate::statistics::Samples,
    pub(super) exports: Exports,
    pub(crate) slot_holders: crate::replication::Holders,
    pub(crate) subscribers: crate::replication::subscriber::Registry,
    pub(crate) open_ids: super::transaction::transaction_ids::OpenIds,
    pub(crate) notifications: notify::Queue,
    pub(crate) monitor: crate::monitor::Monitor,
    pub(crate) grouped_statements: crate::group::Registry,
    pub(crate) group_timers: crate::group::PassTimers,
}

/// The side of a session that others can reach.
pub struct Backend {
    /// The session's number. It is no process's id, but clients and PostgreSQL's views call it
    /// that.
    pub pid: i32,
    /// Proves that a cancel request comes from this session's client.
    pub secret: u32,
    pub address: Option<SocketAddr>,
    /// Whether a gateway carries the session. It is set before the login.
    pub is_carried: AtomicBool,
    /// Whether it has ever changed another role without the right to manage roles (`ddl/rights/revocation.rs`).
    pub(crate) changes_roles_unprivileged: AtomicBool,
    /// The number by which a carried session's tickets are revoked, on whichever node. Any other has 0.
    pub serial: AtomicU64,
    /// How many channels a carried session has had before its present one.
    pub attempt: AtomicU32,
    /// Set when that session comes by a later channel, so that the end of this one revokes nothing.
    pub is_displaced: AtomicBool,
    /// How many of the channel's bytes a carried session's client had sent when it last cancelled.
    pub cancelled_bytes: AtomicU64,
    pub started: i64,
    pub client: Client,
    pub(crate) activity: Mutex<Activity>,
    pub(crate) progress: Mutex<Option<crate::monitor::progress::Progress>>,
    /// What its calls have drawn from sequences in groups, and the session has not noted yet.
    pub(crate) grouped_draws: Mutex<crate::group::Draws>,
    /// An [`Interrupt`], or 0.
    interrupt: Arc<AtomicU8>,
    /// When the running statement times out. A timeout is raised only under this lock, so that it
    /// cannot strike a later statement.
    pub(super) deadline: Mutex<Option<Instant>>,
    /// Interrupts are raised under this lock, which is taken after `deadline`.
    pub(crate) request: Mutex<Request>,
    /// The engine or a group has a commit, and may already have given it its place. Only the session's task uses this.
    pub(super) is_ordering: AtomicBool,
    /// Set when a request has run long, to make the connection check that its client is still
    /// there.
    doubts_client: AtomicBool,
    /// Set when the transaction has been open for a while, to make it give up its view if it is
    /// idle.
    has_old_transaction: AtomicBool,
    /// Set when a request begins work that is known to be costly, to move it off its event loop.
    wants_slow_pool: AtomicBool,
    /// A [`WaitEvent`], or 0.
    wait_event: AtomicU8,
    /// Woken on an interrupt, for waits that the engine does not know of.
    pub(crate) waker: AtomicWaker,
}

#[derive(Clone, Default)]
pub(crate) struct Activity {
    pub role: Oid,
    pub database: DatabaseId,
    pub application: ApplicationName,
    pub state: &'static str,
    pub query: Option<Arc<str>>,
    pub transaction_started: Option<i64>,
    pub query_started: Option<i64>,
    pub state_changed: Option<i64>,
    /// Whether `query` ended in an error.
    pub has_failed: bool,
    /// `deadlock_timeout`, if `log_lock_waits` is on.
    pub logs_waits_after: Option<Duration>,
}

/// A name may be made from rows, so others see the last one until those are durable (R2). They do
/// not wait for that, as `pg_stat_activity` is most needed while storage has stopped.
#[derive(Clone, Default)]
pub(crate) struct ApplicationName {
    pub newest: String,
    ticket: Ticket,
    earlier: String,
}

impl ApplicationName {
    pub fn set(&mut self, name: String, ticket: Ticket) {
        *self = ApplicationName { newest: name, ticket, earlier: self.for_others().to_owned() };
    }

    pub fn for_others(&self) -> &str {
        if self.ticket.check() == Some(Ok(())) { &self.newest } else { &self.earlier }
    }
}

/// Why a session is told to stop. If several are raised, the one with the highest number counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Interrupt {
    Cancel = 1,
    Timeout = 2,
    Terminate = 3,
    /// As `Terminate`, because this writer may have a successor.
    CutOff = 4,
    /// As `Terminate`, because the session listens, and its notifications have filled the queue.
    ListenerLags = 5,
    /// As `Terminate`, because the session listens, and its writer has been or may have been deposed.
    ListenerDeposed = 6,
    /// As `Terminate`, because the next writer will grant the session's advisory locks to others.
    LocksLost = 7,
}

impl SharedState {
    /// While this node serves another cluster's data: the role that logs in with this node's password.
    pub fn archive_superuser(&self) -> Option<&String> {
        self.provenance.get().filter(|it| it.is_foreign()).map(|it| &it.superuser)
    }

    pub fn new(engine: Arc<Engine>, max_connections: usize) -> Arc<SharedState> {
        Arc::new(SharedState {
            notifications: notify::Queue::new(engine.memory()),
            engine,
            catalogs: Arc::new(CatalogCache::new(crate::pg_catalog::catalog())),
            other_catalogs: Default::default(),
            max_connections,
            started: datetime::now(),
            is_stranded: Default::default(),
            site: Default::default(),
            home: Default::default(),
            provenance: Default::default(),
            slow_spawner: Default::default(),
            term_of_verdicts: Mutex::default(),
            tidying: Mutex::default(),
            backends: Mutex::default(),
            carried: AtomicUsize::new(0),
            census: Mutex::default(),
            pids: Pids::default(),
            samples: Default::default(),
            exports: Exports::default(),
            slot_holders: Default::default(),
            monitor: Default::default(),
            grouped_statements: Default::default(),
            group_timers: Default::default(),
            subscribers: Default::default(),
            open_ids: Default::default(),
        })
    }

    pub fn backends(&self) -> Vec<Arc<Backend>> {
        let backends = self.backends.lock().clone();
        backends.values().cloned().collect()
    }

    pub fn backend(&self, pid: i32) -> Option<Arc<Backend>> {
        self.backends.lock().get(&pid).cloned()
    }

    pub fn connections(&self) -> usize {
        self.backends.lock().len()
    }

    /// Returns how many of the [connections](Self::connections) come through gateways.
    pub fn carried_sessions(&self) -> usize {
        self.carried.load(Ordering::Relaxed)
    }

    /// Says whether any session of a gateway's is running a request or has a transaction open.
    pub fn has_carried_work(&self) -> bool {
        let is_at_work = |backend: &Arc<Backend>| {
            backend.is_carried.load(Ordering::Relaxed) && backend.activity.lock().state != "idle"
        };
        self.backends().iter().any(is_at_work)
    }

    /// Interrupts every statement that is past its timeout. One that computes without yielding
    /// never polls its own timer, so another thread must call this.
    pub fn time_out_overdue_statements(&self) {
        let now = Instant::now();
        self.group_timers.end_overdue(now);
        for backend in self.backends() {
            backend.time_out_if_due(now);
            backend.raise_overdue();
        }
    }

    /// Brings the newest catalog into memory, if it can. The next session to need it meets any failure.
    pub async fn read_catalog(&self, database: DatabaseId) {
        let mut txn = self.engine.connect(0).begin(ledgerline_engine::Isolation::ReadCommitted);
        self.catalogs_of(database).refresh(&mut txn, &mut Arc::default()).await.ok();
    }

    /// Ends the sessions that listen to a writer whose term is over, or hold its advisory locks.
    /// Nothing else would tell their clients. Call it regularly.
    pub fn end_deposed_sessions(&self) {
        self.notifications.end_deposed_listeners();
        for backend in self.backends().iter().filter(|it| it.client.has_lost_advisory_lock()) {
            backend.interrupt(Interrupt::LocksLost);
        }
    }

    /// Ends the sessions that listen or hold an advisory lock, as the term may be over unnoticed.
    pub fn end_dependent_sessions(&self) {
        self.notifications.end_all_listeners();
        for backend in self.backends().iter().filter(|it| it.client.holds_advisory_lock()) {
            backend.interrupt(Interrupt::CutOff);
        }
    }

    /// Whether the volume has a catalog that this node can read.
    pub async fn has_catalog(&self) -> bool {
        let mut txn = self.engine.connect(0).begin(ledgerline_engine::Isolation::ReadCommitted);
        self.catalogs.refresh(&mut txn, &mut Arc::default()).await.is_ok()
            && txn.rollback().wait().await.is_ok()
    }

    /// Gives a session that has proved its role one of the `max_connections`, and shows it to others.
    pub(crate) fn admit(
        &self,
        backend: &Arc<Backend>,
        role: &Role,
        database: &Database,
    ) -> Result<()> {
        self.enter(backend, role, database, |census, free_slots| {
            if !role.superuser && free_slots <= SUPERUSER_RESERVED_CONNECTIONS {
                bail!(
                    TOO_MANY_CONNECTIONS,
                    "remaining connection slots are reserved for superusers"
                );
            }
            census.check_room(role, database)
        })
    }

    /// The same for a session that another node has admitted. It counts towards each limit on logins, and
    /// only the node's own capacity holds it back.
    pub(super) fn take_in(
        &self,
        backend: &Arc<Backend>,
        role: &Role,
        database: &Database,
    ) -> Result<()> {
        self.enter(backend, role, database, |_, _| Ok(()))
    }

    fn enter(
        &self,
        backend: &Arc<Backend>,
        role: &Role,
        database: &Database,
        check_limits: impl FnOnce(&Census, usize) -> Result<()>,
    ) -> Result<()> {
        backend.activity.lock().role = role.oid;
        let mut backends = self.backends.lock();
        let is_carried = backend.is_carried.load(Ordering::Relaxed);
        let (count, limit) = match is_carried {
            true => (self.carried_sessions(), MAX_CARRIED_SESSIONS),
            false => (backends.len() - self.carried_sessions(), self.max_connections),
        };
        if count >= limit {
            bail!(TOO_MANY_CONNECTIONS, "sorry, too many clients already");
        } else if backends.get(&backend.pid).is_some_and(|other| !Arc::ptr_eq(other, backend)) {
            bail!(CANNOT_CONNECT_NOW, "another session has just taken this one's process ID");
        }
        let mut census = self.census.lock();
        check_limits(&census, limit - count)?;
        census.enter(backend.pid, role, database);
        backends.insert(backend.pid, backend.clone());
        self.carried.fetch_add(is_carried.into(), Ordering::Relaxed);
        Ok(())
    }

    /// Gives it the pid `wanted` unless another session here has that.
    pub(super) fn new_backend(
        &self,
        wanted: Option<i32>,
        address: Option<SocketAddr>,
    ) -> Arc<Backend> {
        let mut pid = wanted.unwrap_or_else(|| self.pids.draw());
        while self.backend(pid).is_some() {
            pid = self.pids.draw();
        }
        Backend::new(pid, address, self.engine.connect(pid))
    }

    pub(crate) fn forget(&self, backend: &Arc<Backend>) {
        let mut backends = self.backends.lock();
        if backends.get(&backend.pid).is_some_and(|known| Arc::ptr_eq(known, backend)) {
            backends.remove(&backend.pid);
            self.census.lock().leave(backend.pid);
            self.carried
                .fetch_sub(backend.is_carried.load(Ordering::Relaxed).into(), Ordering::Relaxed);
        }
    }
}

impl Backend {
    pub(crate) fn new(pid: i32, address: Option<SocketAddr>, client: Client) -> Arc<Backend> {
        Arc::new(Backend {
            pid,
            secret: rand::random(),
            address,
            is_carried: AtomicBool::new(false),
            changes_roles_unprivileged: AtomicBool::new(false),
            serial: AtomicU64::new(0),
            attempt: AtomicU32::new(0),
            is_displaced: AtomicBool::new(false),
            cancelled_bytes: AtomicU64::new(0),
            started: datetime::now(),
            client,
            activity: Mutex::new(Activity { state: "idle", ..Activity::default() }),
            progress: Mutex::default(),
            grouped_draws: Mutex::default(),
            interrupt: Arc::default(),
            deadline: Mutex::default(),
            request: Mutex::default(),
            is_ordering: AtomicBool::new(false),
            doubts_client: AtomicBool::new(false),
            has_old_transaction: AtomicBool::new(false),
            wants_slow_pool: AtomicBool::new(false),
            wait_event: AtomicU8::new(0),
            waker: AtomicWaker::new(),
        })
    }

    pub fn database(&self) -> DatabaseId {
        self.activity.lock().database
    }

    /// Only [`Backend::interrupt`] and its file may call this.
    pub(crate) fn raise(&self, why: Interrupt) {
        // In this order, so that whoever clears the reason also clears the engine's flag.
        self.client.cancel();
        self.interrupt.fetch_max(why as u8, Ordering::SeqCst);
        self.waker.wake();
    }

    /// Adds what every poll of the session touches, even one that only sends a reply.
    pub fn add_working_set(self: &Arc<Self>, set: &mut WorkingSet) {
        set.add_arc(self);
        set.add_arc(&self.interrupt);
    }

    pub(super) fn time_out_if_due(&self, now: Instant) {
        let mut deadline = self.deadline.lock();
        if deadline.take_if(|at| *at <= now).is_some() {
            self.interrupt(Interrupt::Timeout);
        }
    }

    /// Gives the guard under which the session must be polled. It lets long computations see an
    /// interrupt, and charges their memory to this session.
    pub fn interrupt_watch(&self) -> Watch {
        Watch::new(self.interrupt.clone()).charging(self.client.account().clone())
    }

    #[inline]
    pub fn check_interrupt(&self) -> Result<()> {
        match self.interrupt.load(Ordering::SeqCst) {
            0 => Ok(()),
            why => Err(interrupted(why)),
        }
    }

    /// Clears a cancel or a timeout, which concerns one statement only, and returns it. An order to
    /// terminate stays.
    #[inline]
    pub(crate) fn forget_cancel(&self) -> Option<Interrupt> {
        [Interrupt::Cancel, Interrupt::Timeout].into_iter().find(|&why| self.forget(why))
    }

    /// Clears this interrupt if it is the one that has been raised, and says whether it was.
    #[inline]
    pub(crate) fn forget(&self, why: Interrupt) -> bool {
        let clear = |raised| (raised == why as u8).then_some(0);
        let was_raised =
            self.interrupt.fetch_update(Ordering::SeqCst, Ordering::SeqCst, clear).is_ok();
        if was_raised {
            self.client.clear_cancel();
        }
        was_raised
    }

    /// The name of this session's temporary schema. No other session's has it, on any node at any
    /// time.
    pub(crate) fn temporary_schema(&self) -> String {
        format!("{TEMPORARY_PREFIX}{}{:010}", self.started, self.pid)
    }

    pub fn is_terminated(&self) -> bool {
        self.interrupt.load(Ordering::SeqCst) >= Interrupt::Terminate as u8
    }

    /// Wakes the session if its statement started before `time`, so that it checks for a client
    /// that has gone; or if its transaction did, so that it gives up its view when idle.
    pub fn remind_if_older_than(&self, time: i64) {
        let activity = self.activity.lock();
        if activity.state == "active" && activity.query_started < Some(time) {
            self.doubts_client.store(true, Ordering::Relaxed);
            self.waker.wake();
        }
        if activity.transaction_started.is_some_and(|started| started < time) {
            self.has_old_transaction.store(true, Ordering::Relaxed);
            self.waker.wake();
        }
    }

    #[inline]
    pub(super) fn take_old_transaction(&self) -> bool {
        self.has_old_transaction.load(Ordering::Relaxed)
            && self.has_old_transaction.swap(false, Ordering::Relaxed)
    }

    /// Whether the connection has been asked, since the last call, to check that its client is
    /// still there.
    #[inline]
    pub fn take_doubt(&self) -> bool {
        self.doubts_client.load(Ordering::Relaxed)
            && self.doubts_client.swap(false, Ordering::Relaxed)
    }

    /// Has the rest of the request run beside the long statements, so that no short one queues behind it.
    pub(crate) async fn move_to_slow_pool(&self) {
        self.wants_slow_pool.store(true, Ordering::Relaxed);
        tokio::task::yield_now().await;
    }

    /// Whether the session has asked for the slow pool since the last call.
    #[inline]
    pub fn take_slow_pool_wish(&self) -> bool {
        self.wants_slow_pool.load(Ordering::Relaxed)
            && self.wants_slow_pool.swap(false, Ordering::Relaxed)
    }

    /// Shows what the session's task is waiting for, until the next call.
    #[inline]
    pub fn show_wait(&self, event: Option<WaitEvent>) {
        self.wait_event.store(event.map_or(0, |event| event as u8), Ordering::Relaxed);
    }

    pub(crate) fn wait_event(&self) -> Option<WaitEvent> {
        let shown = self.wait_event.load(Ordering::Relaxed);
        WaitEvent::ALL.into_iter().find(|event| *event as u8 == shown)
    }

    /// Has the next interrupt wake `waker`'s task.
    pub fn watch(&self, waker: &std::task::Waker) {
        self.waker.register(waker);
    }
}

#[cold]
pub(super) fn interrupted(why: u8) -> SqlError {
    if why == Interrupt::LocksLost as u8 {
        error!(ADMIN_SHUTDOWN, "terminating connection because a failover ended its advisory locks")
    } else if why == Interrupt::ListenerDeposed as u8 {
        error!(
            ADMIN_SHUTDOWN,
            "terminating connection because the writer that it listens to has lost its role"
        )
        .with_hint("Connect to the writer, LISTEN again, and then look for what was missed.")
    } else if why == Interrupt::ListenerLags as u8 {
        error!(
            PROGRAM_LIMIT_EXCEEDED,
            "terminating connection because it is too far behind with its notifications"
        )
        .with_hint("A listener must keep reading, and must not stay in a transaction.")
    } else if why == Interrupt::CutOff as u8 {
        error!(ADMIN_SHUTDOWN, "terminating connection because this writer is cut off from storage")
            .with_hint("Connect again: another node may have taken over.")
    } else if why == Interrupt::Terminate as u8 {
        error!(ADMIN_SHUTDOWN, "terminating connection due to administrator command")
    } else if why == Interrupt::Timeout as u8 {
        error!(QUERY_CANCELED, "canceling statement due to statement timeout")
    } else {
        error!(QUERY_CANCELED, "canceling statement due to user request")
    }
}
