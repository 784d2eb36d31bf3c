//! The door that PostgreSQL clients come through: sockets, login and the wire protocol.
//!
//! README.md argues why no reply can leave too early.

mod catalog_reader;
mod client;
mod config;
mod connection;
mod cpu_time;
mod crowd;
mod event_loop;
mod gate;
mod listener;
mod login;
mod loops;
mod naps;
mod outbox;
mod overload;
mod prefetch;
mod replies;
mod requests;
mod seating;
mod socket;
mod stages;
mod stats;
mod watchdog;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

pub use config::{Config, Superuser, Tls};
use ledgerline_engine::{Engine, Role};
use ledgerline_sql::catalog;
pub use ledgerline_sql::panics::install_hook as install_panic_hook;
use ledgerline_sql::session::{Interrupt, Node, Session};
pub use stats::{Stats, WAIT_BOUNDS_MICROS};
use tokio::task::JoinHandle;

/// The settings for an engine whose keys are SQL's.
pub fn engine_config(cache_bytes: usize) -> ledgerline_engine::Config {
    ledgerline_engine::Config { cache_bytes, first_column: ledgerline_value::key::first_column }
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

/// What every connection of one server can reach.
struct Shared {
    config: Config,
    node: Arc<Node>,
    loops: loops::Loops,
    door: login::Door,
    gate: gate::Gate,
    catalog_reader: Arc<catalog_reader::CatalogReader>,
    pressure: overload::Pressure,
    stages: Arc<stages::StageTimes>,
    has_catalog: AtomicBool,
    is_closing: AtomicBool,
}

impl Server {
    /// Binds and starts to serve. Fails at once if the address is taken.
    pub fn start(engine: Arc<Engine>, config: Config) -> io::Result<Self> {
        let stages = Arc::new(stages::StageTimes::new(&engine.host().metrics));
        let listener = listener::bind(config.listen)?;
        let address = listener.local_addr()?;
        let door = login::Door::new(config.tls.as_ref());
        let node = Node::new(engine, config.max_connections);
        let (threads, loops) = loops::start(config.threads.max(1), node.clone())?;
        let shared = Arc::new(Shared {
            node,
            pressure: overload::Pressure::new(config.threads),
            config,
            loops,
            door,
            gate: gate::Gate::default(),
            catalog_reader: Arc::default(),
            stages,
            has_catalog: AtomicBool::new(false),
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
        let accepting = chores.spawn(listener::accept(listener, shared.clone()));
        Ok(Self { shared, address, accepting, _threads: threads })
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    pub fn stats(&self) -> Stats {
        self.shared.stats()
    }

    /// Closes every connection of a writer that is cut off. A commit that is waiting gets 08007, and
    /// nobody can log in again without the lease.
    pub fn send_clients_away(&self) {
        self.shared.node.backends().iter().for_each(|it| it.interrupt(Interrupt::CutOff));
    }

    /// While there is a `reason`, logins fail at once, in the way that sends libpq to its next host.
    pub fn refuse_logins(&self, reason: Option<&'static str>) {
        self.shared.gate.set(reason);
    }

    /// Stops accepting, sends the replies already earned, and closes every connection.
    pub async fn shutdown(&self) {
        self.accepting.abort();
        self.shared.is_closing.store(true, Ordering::SeqCst);
        for backend in self.shared.node.backends() {
            backend.interrupt(Interrupt::Terminate);
        }
        let closed = async {
            while self.shared.loops.seating.connections() > 0 {
                tokio::time::sleep(SHUTDOWN_POLL).await;
            }
        };
        _ = tokio::time::timeout(SHUTDOWN_GRACE, closed).await;
    }
}

impl Shared {
    fn stats(&self) -> Stats {
        let (connections, loops) = (self.node.connections() as u64, self.loops.seating.width());
        let mut stats = Stats { connections, loops_in_use: loops as u64, ..Stats::default() };
        self.loops.seating.loops.iter().for_each(|each| each.counters.add_to(&mut stats));
        stats
    }

    /// A busy connection does not read its socket, so it would run, and keep its locks, for a
    /// client that has gone. And an idle one does not run, so it would hold storage's floor down.
    async fn remind_old_sessions(self: Arc<Self>) {
        const INTERVAL: Duration = Duration::from_secs(1);
        loop {
            let earlier = ledgerline_value::datetime::now();
            tokio::time::sleep(INTERVAL).await;
            self.node.backends().iter().for_each(|it| it.remind_if_older_than(earlier));
        }
    }

    /// Gives a new volume its first role, if this node is the writer.
    async fn bootstrap(&self) {
        let engine = &self.node.engine;
        if self.has_catalog.load(Ordering::Acquire) || engine.role() != Role::Writer {
            return;
        }
        let Superuser { name, password } = &self.config.superuser;
        match catalog::bootstrap(engine, name, password).await {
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
        // A replica goes on trying, since it may become the writer before any other has done this.
        while Session::new(&self.node, None).ensure_decoy_key().await.is_err() {
            tokio::time::sleep(BOOTSTRAP_POLL).await;
        }
    }
}
