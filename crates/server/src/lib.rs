//! The port for PostgreSQL clients: sockets, login and the wire protocol.
//!
#![doc = include_str!("../README.md")]
// Proving that a moved session's login is `Send` passes through a commit, and all the DDL that one may run.
#![recursion_limit = "256"]

mod balancer;
mod carried;
mod catalog_reader;
mod client;
mod config;
mod connection;
mod cpu_time;
mod crowd;
mod event_loop;
mod foresight;
mod gate;
mod lanes;
mod links;
mod listener;
mod login;
mod login_queue;
mod login_record;
mod loops;
mod naps;
mod outbox;
mod overload;
mod own_verifier;
mod prefetch;
mod read_waiters;
mod replies;
mod requests;
mod resuming;
mod socket;
mod stages;
mod stats;
mod tickets;
mod vanished;
mod watchdog;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use ledgerline_catalog as catalog;
use ledgerline_catalog::migrations::{MIGRATIONS, SHUTS_OUT_LAST_RELEASE};
use ledgerline_engine::{Engine, Role};
use ledgerline_sql::session::{HorizonUpkeep, Interrupt, Launcher, SharedState, SlotUpkeep};
use tokio::task::JoinHandle;

pub use config::{Certificate, Config, Superuser, Tls};
pub use ledgerline_sql::session::{Blocker, Home, Overview, SESSION_LOG, TableSize, TopStatement};
pub use ledgerline_sql::{PROMOTION_MARGIN, skip_sequences, suspend_subscriptions};
pub use ledgerline_value::panics::install_hook as install_panic_hook;
pub use links::Yield;
pub use login_record::LOGIN_LOG;
pub use stats::{Stats, WAIT_BOUNDS_MICROS};
pub use tickets::Register as SessionRegister;
/// Returns the settings for an engine whose keys are SQL's.
pub fn engine_config(cache_bytes: usize) -> ledgerline_engine::Config {
    let first_column = ledgerline_value::key::first_column;
    ledgerline_engine::Config { first_column, ..ledgerline_engine::Config::with_cache(cache_bytes) }
}

/// How long a shutdown waits for statements to stop and for their replies to be sent.
const SHUTDOWN_GRACE: Duration = Duration::from_secs(3);
const SHUTDOWN_POLL: Duration = Duration::from_millis(5);
/// How often a node that has not yet seen a catalog looks whether it is the one to make it.
const BOOTSTRAP_POLL: Duration = Duration::from_millis(50);

/// A listening server, on threads of its own. Dropping it cuts every connection.
pub struct Server {
    shared: Arc<Shared>,
    address: SocketAddr,
    accepting: JoinHandle<()>,
    _threads: loops::Threads,
}

/// Holds what every connection of one server can reach.
struct Shared {
    config: Config,
    node: Arc<SharedState>,
    loops: loops::Loops,
    authenticator: login::Authenticator,
    logins: listener::Logins,
    links: links::Links,
    tickets: tickets::Tickets,
    sockets: vanished::ClientSockets,
    gate: gate::Gate,
    catalog_reader: Arc<catalog_reader::CatalogReader>,
    pressure: overload::Pressure,
    stages: Arc<stages::StageTimes>,
    password_requests: AtomicU64,
    has_catalog: AtomicBool,
    has_migrated: AtomicBool,
    is_closing: AtomicBool,
}

impl Server {
    /// Binds and starts to serve. Fails at once if the address is taken.
    pub fn start(engine: Arc<Engine>, config: Config) -> io::Result<Self> {
        ledgerline_sql::group::GroupCalls::check_environment().map_err(io::Error::other)?;
        let stages = Arc::new(stages::StageTimes::new(&engine.host().metrics));
        let listener = listener::bind(config.listen)?;
        let address = listener.local_addr()?;
        let authenticator = login::Authenticator::new(&config);
        let node = SharedState::new(engine, config.max_connections);
        node.site.get_or_init(|| config.site.clone());
        let (directory, fingerprint) = config.directory.clone().unzip();
        let places = config.metadata_addresses.iter().cloned().chain(directory).collect();
        node.home.get_or_init(|| Home { places, fingerprint: fingerprint.flatten() });
        node.provenance.get_or_init(|| config.provenance());
        if config.superuser_password_overrides {
            node.catalogs.hide_temporaries();
        }
        let (threads, loops) = loops::start(config.threads.max(1), node.clone())?;
        let shared = Arc::new(Shared {
            node,
            pressure: overload::Pressure::new(config.threads),
            config,
            logins: listener::Logins::start(&loops.logins),
            links: links::Links::default(),
            tickets: tickets::Tickets::default(),
            loops,
            authenticator,
            sockets: vanished::ClientSockets::default(),
            gate: gate::Gate::default(),
            catalog_reader: Arc::default(),
            stages,
            password_requests: AtomicU64::new(0),
            has_catalog: AtomicBool::new(false),
            has_migrated: AtomicBool::new(false),
            is_closing: AtomicBool::new(false),
        });
        shared
            .loops
            .logins
            .emptiest()
            .spawn(shared.catalog_reader.clone().run(shared.node.clone()));
        let chores = &shared.loops.chores;
        let listener = {
            let _inside = chores.enter();
            tokio::net::TcpListener::from_std(listener)?
        };
        chores.spawn(shared.clone().bootstrap_when_writer());
        chores.spawn(shared.clone().remind_old_sessions());
        chores.spawn(shared.clone().keep_reviewing_standing());
        chores.spawn(tickets::keep(shared.clone()));
        chores.spawn(vanished::keep_watch(shared.node.clone(), shared.sockets.clone()));
        chores.spawn(shared.node.clone().keep_sampling());
        chores.spawn(shared.node.clone().keep_sizing());
        chores.spawn(keep_up_slots(SlotUpkeep::new(shared.node.clone())));
        chores.spawn(keep_up_horizon(HorizonUpkeep::new(shared.node.clone())));
        chores.spawn(run_subscriptions(shared.node.clone(), shared.loops.slow_pool.clone()));
        let accepting = chores.spawn(listener::accept(listener, shared.clone()));
        Ok(Self { shared, address, accepting, _threads: threads })
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// Whether this node, as the writer, has seen that the volume durably has every migration.
    pub fn has_migrated(&self) -> bool {
        self.shared.has_migrated.load(Ordering::Acquire)
    }

    /// See [`Config::connection_limit`].
    pub fn connection_limit(&self) -> usize {
        self.shared.config.connection_limit()
    }

    pub fn stats(&self) -> Stats {
        self.shared.stats()
    }

    /// How many logins have got as far as the request for a password.
    pub fn password_requests(&self) -> u64 {
        self.shared.password_requests.load(Ordering::Relaxed)
    }

    /// How many requests and subscriptions' workers are in the slow pool.
    pub fn slow_tasks(&self) -> usize {
        self.shared.loops.slow_pool.task_count()
    }

    /// The sessions that others have been waiting behind, worst first.
    pub fn blockers(&self) -> Vec<Blocker> {
        self.shared.node.blockers()
    }

    pub fn overview(&self) -> Overview {
        self.shared.node.overview()
    }

    /// Closes every connection of a writer that is cut off. A commit that is waiting gets 08007, and
    /// nobody can log in again without the lease.
    pub fn send_clients_away(&self) {
        self.shared.send_gateways_away(true);
        self.shared.node.backends().iter().for_each(|it| it.interrupt(Interrupt::CutOff));
    }

    /// Closes the connections that a writer which may have a successor misleads even while they are idle.
    pub fn send_dependants_away(&self) {
        self.shared.node.end_dependent_sessions();
    }

    /// Says whether this node has been unable to serve for some time. A client that may take it for the
    /// writer then loses its connection with the next refusal, or it would retry here without end.
    pub fn set_stranded(&self, is_stranded: bool) {
        self.shared.node.is_stranded.store(is_stranded, Ordering::Relaxed);
    }

    /// Says whether this node is a sick replica, from which gateways then take their sessions.
    pub fn set_sick(&self, is_sick: bool) {
        self.shared.links.is_sick.store(is_sick, Ordering::Relaxed);
    }

    /// While there is a `reason`, logins fail at once, in the way that sends libpq to its next host.
    pub fn refuse_logins(&self, reason: Option<&'static str>) {
        self.shared.gate.set(reason);
        self.shared.send_gateways_away(reason.is_some());
    }

    /// Call before a handover, and keep the result until that has ended. The sessions of gateways then
    /// finish their transactions here, and begin their next on whichever node is the writer afterwards.
    pub async fn yield_role(&self) -> Yield {
        self.shared.yield_role().await
    }

    /// Gives the superuser of a restored volume the password of this node's configuration.
    pub async fn adopt_superuser(&self) -> ledgerline_value::Result<()> {
        let Superuser { name, password } = &self.shared.config.superuser;
        catalog::adopt_superuser(&self.shared.node.engine, name, &password.get()).await
    }

    /// Stops accepting, sends the replies already earned, and closes every connection.
    pub async fn shutdown(&self) {
        self.accepting.abort();
        self.shared.is_closing.store(true, Ordering::SeqCst);
        self.shared.send_gateways_away(true);
        for backend in self.shared.node.backends() {
            backend.interrupt(Interrupt::Terminate);
        }
        let closed = async {
            while self.shared.loops.balancer.connections() > self.shared.links.count() {
                tokio::time::sleep(SHUTDOWN_POLL).await;
            }
        };
        _ = tokio::time::timeout(SHUTDOWN_GRACE, closed).await;
    }
}

async fn keep_up_slots(upkeep: SlotUpkeep) {
    const INTERVAL: Duration = Duration::from_secs(1);
    let report =
        |slot: &str| tracing::error!(slot, "a replication slot held back too much, and is lost");
    loop {
        tokio::time::sleep(INTERVAL).await;
        if let Err(error) = upkeep.run(report).await {
            tracing::debug!(%error, "replication slots could not be kept up this time");
        }
    }
}

async fn keep_up_horizon(mut upkeep: HorizonUpkeep) {
    const INTERVAL: Duration = Duration::from_millis(100);
    loop {
        tokio::time::sleep(INTERVAL).await;
        if let Err(error) = upkeep.run().await {
            tracing::debug!(%error, "the open transactions' ids could not be stored this time");
        }
    }
}

async fn run_subscriptions(node: Arc<SharedState>, lane: loops::Lane) {
    const INTERVAL: Duration = Duration::from_millis(100);
    let report = |subscription: &str, error: &str| {
        tracing::warn!(subscription, error, "an error has stopped a subscription");
    };
    let launcher = Launcher::new(node, move |worker| lane.emptiest().spawn(worker), report);
    loop {
        tokio::time::sleep(INTERVAL).await;
        if let Err(error) = launcher.run().await {
            tracing::debug!(%error, "subscriptions could not be started this time");
        }
    }
}

impl Shared {
    fn stats(&self) -> Stats {
        let carried_sessions = self.node.carried_sessions() as u64;
        let connections = (self.node.connections() as u64).saturating_sub(carried_sessions);
        let loops = self.loops.balancer.width();
        let mut stats = Stats {
            connections,
            carried_sessions,
            links: self.links.count() as u64,
            loops_in_use: loops as u64,
            resumed_sessions: self.links.resumed.load(Ordering::Relaxed),
            link_writes: self.links.writes.load(Ordering::Relaxed),
            ..Stats::default()
        };
        self.loops.balancer.loops.iter().for_each(|each| each.counters.add_to(&mut stats));
        stats
    }

    /// Reminds each session that has grown old, once a second. A busy connection does not read its
    /// socket, so it would run, and keep its locks, for a client that has gone. And an idle one
    /// does not run, so it would hold storage's floor down, or go on relying on a deposed writer.
    async fn remind_old_sessions(self: Arc<Self>) {
        const INTERVAL: Duration = Duration::from_secs(1);
        loop {
            let earlier = ledgerline_value::datetime::now();
            tokio::time::sleep(INTERVAL).await;
            self.node.backends().iter().for_each(|it| it.remind_if_older_than(earlier));
            self.node.end_deposed_sessions();
        }
    }

    /// Gives a new volume its first role, if this node is the writer.
    async fn bootstrap(&self) {
        let engine = &self.node.engine;
        if self.has_catalog.load(Ordering::Acquire) || engine.role() != Role::Writer {
            return;
        }
        let Superuser { name, password } = &self.config.superuser;
        match catalog::bootstrap(engine, name, &password.get()).await {
            Ok(()) => self.has_catalog.store(true, Ordering::Release),
            Err(error) => tracing::debug!(%error, "the catalog could not be made yet"),
        }
    }

    /// Replicas can let nobody in until this is done, so it does not wait for the first login.
    async fn bootstrap_when_writer(self: Arc<Self>) {
        while !self.node.has_catalog().await {
            self.bootstrap().await;
            tokio::time::sleep(BOOTSTRAP_POLL).await;
        }
        self.has_catalog.store(true, Ordering::Release);
        // The cluster moves to this release's messages on this word, and the later migrations wait for that.
        self.migrate_when_writer(SHUTS_OUT_LAST_RELEASE - 1).await;
        self.has_migrated.store(true, Ordering::Release);
        self.migrate_when_writer(MIGRATIONS).await;
    }

    /// A replica goes on waiting, since it may become the writer before any other has finished.
    async fn migrate_when_writer(&self, last: u32) {
        const LONGEST_PAUSE: Duration = Duration::from_secs(60);
        let report = |index: &str, error: &ledgerline_value::SqlError| {
            let state = error.state.as_str();
            tracing::warn!(
                ?index,
                state,
                "an outdated index could not be rebuilt; run `ledgerline verify`, and REINDEX it"
            );
        };
        let (mut failures, mut pause) = (0, BOOTSTRAP_POLL);
        loop {
            if self.node.engine.role() != Role::Writer {
                (failures, pause) = (0, BOOTSTRAP_POLL);
            } else if let Err(error) =
                ledgerline_sql::migrate(&self.node, last, failures, report).await
            {
                tracing::debug!(%error, "the volume's migrations have not finished");
                (failures, pause) = (failures + 1, LONGEST_PAUSE.min(pause * 2));
            } else {
                return;
            }
            tokio::time::sleep(pause).await;
        }
    }
}
