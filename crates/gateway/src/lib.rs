//! `ledgerline gateway`: many clients' sessions over a few links.
//!
#![doc = include_str!("../README.md")]

mod cancels;
mod dial;
mod farewell;
mod gather;
mod greeting;
mod routes;
mod session;
mod stats;

use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use ledgerline_host::Metrics;
use ledgerline_host::real::{Current, PendingConnections, Tls, descriptors};
use ledgerline_link::Purpose;
use tokio::runtime::{Builder, Handle};
use tokio::sync::Semaphore;

use crate::gather::Gather;
use crate::routes::Routes;

/// Bounds the clients that have yet to log in.
const MAX_GREETINGS: usize = 10_000;
/// A node takes no more from all its gateways together.
const MAX_SESSIONS: usize = 60_000;
/// A thread takes so many idle sessions to a node at a time, so that those with work queue behind few.
const MAX_IDLE_RETURNS: usize = 4;
/// Open files that are not for clients: links, the metrics' port and the threads' own.
const SPARE_DESCRIPTORS: usize = 1024;
/// Out of file descriptors, say. Trying again at once would spin.
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
/// A pool may open all its connections at once.
const BACKLOG: i32 = 8192;

pub struct Config {
    /// The SQL addresses of the database nodes.
    pub nodes: Vec<String>,
    /// Without this, neither clients nor links have TLS.
    pub identity: Option<Current<Identity>>,
    /// Each thread has one link to every node.
    pub threads: usize,
    /// The longest that a busy thread lets requests gather for one packet.
    pub gather: Duration,
}

/// One certificate, as the gateway shows it to nodes and to clients.
pub struct Identity {
    /// This tells a renewal from a change to the trusted authorities alone, which voids no ticket.
    pub certificate: Arc<str>,
    pub links: Arc<Tls>,
    pub clients: Arc<rustls::ServerConfig>,
}

/// One of the two addresses to which clients come.
pub struct Port {
    pub listener: TcpListener,
    pub requires_tls: bool,
}

/// Holds what all threads share.
struct Shared {
    config: Config,
    cancels: cancels::Cancels,
    stats: stats::Stats,
    greetings: PendingConnections,
    sockets: Arc<Semaphore>,
    /// This leaves some sockets over, so that a client too many can be told so.
    max_sessions: usize,
    /// Counts the clients that have logged in. One that has not can be evicted, and takes no place from others.
    sessions: AtomicUsize,
}

impl Shared {
    fn identity(&self) -> Option<Arc<Identity>> {
        self.config.identity.as_ref().map(Current::get)
    }
}

/// One thread, whose sessions use only its own links.
struct Worker {
    shared: Arc<Shared>,
    routes: Routes,
    gather: Arc<Gather>,
    idle_returns: Semaphore,
}

/// Serves both ports until the process ends. Call it on a runtime, which is to accept the clients.
pub fn start(config: Config, writer: Port, replicas: Port, metrics: &Metrics) -> io::Result<()> {
    let sockets = descriptors::limit() - SPARE_DESCRIPTORS.min(descriptors::limit() / 2);
    let sessions = MAX_SESSIONS.min(sockets - sockets / 16);
    let shared = Arc::new(Shared {
        config,
        cancels: cancels::Cancels::default(),
        stats: stats::Stats::new(metrics, sessions),
        greetings: PendingConnections::new(MAX_GREETINGS),
        sockets: Arc::new(Semaphore::new(sockets.min(MAX_SESSIONS + MAX_GREETINGS))),
        max_sessions: sessions,
        sessions: AtomicUsize::new(0),
    });
    let workers = (0..shared.config.threads).map(|_| start_worker(&shared));
    let workers: Arc<[_]> = workers.collect::<io::Result<_>>()?;
    stats::watch(metrics, workers.iter().map(|(worker, _)| worker.clone()).collect());
    for (port, purpose) in [(writer, Purpose::Writes), (replicas, Purpose::Reads)] {
        socket2::SockRef::from(&port.listener).listen(BACKLOG)?;
        port.listener.set_nonblocking(true)?;
        let listener = tokio::net::TcpListener::from_std(port.listener)?;
        tokio::spawn(accept(listener, port.requires_tls, purpose, workers.clone()));
    }
    Ok(())
}

fn start_worker(shared: &Arc<Shared>) -> io::Result<(Arc<Worker>, Handle)> {
    let gather = Arc::new(Gather::new(shared.config.gather));
    let (parking, waking) = (gather.clone(), gather.clone());
    let mut builder = Builder::new_current_thread();
    builder
        .on_thread_park(move || parking.before_wait())
        .on_thread_unpark(move || waking.after_wait());
    let runtime = builder.enable_all().build()?;
    let worker = Arc::new(Worker {
        shared: shared.clone(),
        routes: Routes::default(),
        gather,
        idle_returns: Semaphore::new(MAX_IDLE_RETURNS),
    });
    for node in &shared.config.nodes {
        runtime.spawn(dial::keep_linked(worker.clone(), node.clone()));
    }
    let (handle, watched) = (runtime.handle().clone(), worker.clone());
    let run = move || runtime.block_on(watched.routes.keep_watch());
    std::thread::Builder::new().name("gateway".into()).spawn(run)?;
    Ok((worker, handle))
}

async fn accept(
    listener: tokio::net::TcpListener,
    requires_tls: bool,
    purpose: Purpose,
    workers: Arc<[(Arc<Worker>, Handle)]>,
) {
    for (worker, runtime) in workers.iter().cycle() {
        let accepted = listener.accept().await;
        let (stream, peer) =
            match accepted.and_then(|(stream, peer)| Ok((stream.into_std()?, peer))) {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "could not accept a client");
                    tokio::time::sleep(ACCEPT_RETRY).await;
                    continue;
                }
            };
        let (worker, shared) = (worker.clone(), &worker.shared);
        if shared.sockets.available_permits() == 0 {
            shared.greetings.evict();
        }
        let socket = shared.sockets.clone().acquire_owned().await.expect("it is never closed");
        let mut slot = shared.greetings.enter(peer.ip());
        runtime.spawn(async move {
            let greeted = Box::pin(greeting::greet(stream, requires_tls, &worker.shared));
            if let Some(client) = slot.unless_evicted(greeted).await.flatten() {
                session::serve(client, slot, peer, purpose, &worker).await;
            }
            drop(socket);
        });
    }
}
