//! Making and accepting TCP connections, and making them again.

use std::io;
use std::net::{Shutdown, SocketAddr, ToSocketAddrs};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use super::lazy_runtime::LazyRuntime;
use super::link::{Channel, Connection, Handle, Traffic};
use super::own_links::OwnLinks;
use super::tls::Membership;
use super::{
    Current, PendingConnections, Tls, descriptors, greeting, runtime, strangers_thread, urgent,
};
use crate::{Counter, DialFailure, HANDSHAKE_LIMIT, Inbox, Link, Metrics, Network, Redials, Wire};

/// TCP retransmits after 0.2, 0.6, 1.4 and 3 s, and ever more rarely. Giving up between the third
/// and the fourth means that a link is never idle for long after a partition ends.
const SILENCE_LIMIT: Duration = Duration::from_millis(2100);
/// An idle link is probed, or it would never learn that the other end gave up.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The kernel repeats a lost SYN only after a second, so attempts overlap.
const CONNECT_INTERVAL: Duration = Duration::from_millis(400);
const CONNECT_LIMIT: Duration = Duration::from_secs(4);
/// A connection that ends sooner does not end its link's outage: a peer that refuses our certificate
/// does so just after the handshake.
const SETTLED_AFTER: Duration = Duration::from_millis(250);
const ACCEPT_PAUSE: Duration = Duration::from_millis(250);
const MAX_HANDSHAKES: usize = 2048;
const MAX_ACCEPTED_LINKS: usize = 16384;
const LISTEN_BACKLOG: u32 = 4096;
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(10);

/// Accepts connections, and keeps each until its peer has proved to be a member.
static HANDSHAKES: LazyRuntime = LazyRuntime::new(|| strangers_thread("handshakes"));

/// A socket whose handshake is done, and its TLS session if it has one. No runtime watches it yet.
type Greeted = (std::net::TcpStream, Option<Membership>);

pub struct TcpNetwork(Arc<Endpoint>, Readers);

/// Which threads read a link.
#[derive(Clone)]
enum Readers {
    Shared,
    Urgent(&'static tokio::runtime::Runtime),
    /// One dedicated thread reads the dialled links, and the shared threads read the accepted ones.
    Own(Arc<OwnLinks>),
}

struct Endpoint {
    runtime: tokio::runtime::Handle,
    tls: Option<Current<Tls>>,
    wire: Wire,
    traffic: Traffic,
    refused: Counter,
    redials: Redials,
    last_complaint: Mutex<Option<Instant>>,
}

impl TcpNetwork {
    /// Makes the network. It must be called inside a tokio runtime.
    pub fn new(tls: Option<Current<Tls>>, metrics: &Metrics, wire: Wire) -> Self {
        let endpoint = Endpoint {
            runtime: tokio::runtime::Handle::current(),
            tls,
            wire,
            traffic: Traffic::new(metrics),
            refused: metrics.counter(
                "net_refused_connections",
                "Connections closed for a bad greeting, certificate or frame",
            ),
            redials: Redials::default(),
            last_complaint: Mutex::new(None),
        };
        Self(Arc::new(endpoint), Readers::Shared)
    }
}

impl Network for TcpNetwork {
    fn listen(&self, address: &str, inbox: Inbox) -> io::Result<()> {
        let handshakes = HANDSHAKES.get()?;
        let _runtime = handshakes.enter();
        let accepting =
            handshakes.spawn(self.0.clone().accept_all(bind(address)?, self.1.clone(), inbox));
        // So the port is closed when the host's own runtime ends.
        let accepting = StopsTask(accepting);
        self.0.runtime.spawn(async move {
            let _accepting = accepting;
            std::future::pending::<()>().await;
        });
        Ok(())
    }

    fn dial(&self, address: &str, inbox: Inbox) -> Link {
        let channel = Channel::new(self.0.traffic.clone());
        let link = Arc::new(Handle(channel.clone()));
        let endpoint = self.0.clone();
        let address = address.to_owned();
        let handle = Arc::downgrade(&link);
        let (inbox, reader) = match &self.1 {
            Readers::Shared => (inbox, None),
            Readers::Urgent(_) => (urgent::expecting_more(inbox), None),
            Readers::Own(reader) => (inbox, Some(reader.clone())),
        };
        self.0.spawn(&self.1, async move {
            tokio::select! {
                biased;
                () = endpoint.stay_connected(&address, &channel, reader, &handle, &inbox) => {}
                () = channel.abandoned.notified() => {}
            }
        });
        link
    }

    fn urgent(&self) -> Option<Arc<dyn Network>> {
        Some(Arc::new(Self(self.0.clone(), Readers::Urgent(urgent::THREAD.get().ok()?))))
    }

    fn for_this_thread(&self) -> Option<Arc<dyn Network>> {
        Some(Arc::new(Self(self.0.clone(), Readers::Own(OwnLinks::of_this_thread()?))))
    }

    fn receive_now(&self) {
        if let Readers::Own(links) = &self.1 {
            links.wait_and_read(Some(Duration::ZERO), || {});
        }
    }
}

struct StopsTask(JoinHandle<()>);

impl StopsTask {
    async fn join(mut self) {
        _ = (&mut self.0).await;
    }
}

impl Drop for StopsTask {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// Returns a listener that can take a whole fleet's connections at once, or an error that names the
/// address.
pub fn bind(address: &str) -> io::Result<TcpListener> {
    let listen = || {
        let address = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    listen().map_err(|error| {
        io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
    })
}

impl Endpoint {
    /// Starts a link's task, which ends with the host's own runtime at the latest.
    fn spawn(&self, readers: &Readers, task: impl Future<Output = ()> + Send + 'static) {
        match readers {
            Readers::Shared | Readers::Own(_) => self.runtime.spawn(task),
            Readers::Urgent(thread) => self.runtime.spawn(StopsTask(thread.spawn(task)).join()),
        };
    }

    async fn accept_all(self: Arc<Self>, listener: TcpListener, readers: Readers, inbox: Inbox) {
        let pending = PendingConnections::new(descriptors::for_strangers(MAX_HANDSHAKES));
        let links = Arc::new(Semaphore::new(MAX_ACCEPTED_LINKS));
        loop {
            let (socket, peer) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    // Most likely out of file descriptors, which closing links will free.
                    self.complain("a new peer", &error);
                    sleep(ACCEPT_PAUSE).await;
                    continue;
                }
            };
            let Ok(link) = links.clone().try_acquire_owned() else {
                self.complain(&peer.to_string(), &io::Error::other("too many connections"));
                continue;
            };
            let endpoint = self.clone();
            let (inbox, readers) = (inbox.clone(), readers.clone());
            let slot = pending.enter(peer.ip());
            tokio::spawn(async move {
                match slot.during(endpoint.handshake(socket, Side::Listener)).await {
                    Some(Ok(member)) => {
                        endpoint.clone().spawn(&readers, async move {
                            endpoint.serve_accepted(member, peer, &inbox).await;
                            drop(link);
                        });
                    }
                    Some(Err(error)) if error.kind() == io::ErrorKind::InvalidData => {
                        endpoint.complain(&peer.to_string(), &error);
                    }
                    Some(Err(_)) => {}
                    None => endpoint
                        .complain(&peer.to_string(), &io::Error::other("too many handshakes")),
                }
            });
        }
    }

    async fn serve_accepted(&self, member: Greeted, peer: SocketAddr, inbox: &Inbox) {
        let channel = Channel::new(self.traffic.clone());
        let link = Arc::new(Handle(channel.clone()));
        let error = serve(&channel, member, None, &Arc::downgrade(&link), inbox).await;
        channel.reset(true);
        if error.kind() == io::ErrorKind::InvalidData {
            self.complain(&peer.to_string(), &error);
        }
    }

    async fn stay_connected(
        &self,
        address: &str,
        channel: &Channel,
        reader: Option<Arc<OwnLinks>>,
        handle: &Weak<Handle>,
        inbox: &Inbox,
    ) {
        let mut down_since = Instant::now();
        let mut outage = None;
        loop {
            // Connect, and serve the connection until it fails.
            let (mut reached, mut greeted) = (false, false);
            let connected = async {
                let socket = connect(address).await?;
                reached = true;
                self.handshake(socket, Side::Dialler).await
            };
            let (error, in_handshake) = match Box::pin(connected).await {
                Ok(member) => {
                    (outage, greeted) = (None, true);
                    channel.refused.store(false, Relaxed);
                    let since = Instant::now();
                    let error = serve(channel, member, reader.clone(), handle, inbox).await;
                    if since.elapsed() > SETTLED_AFTER {
                        down_since = Instant::now();
                    }
                    (error, false)
                }
                Err(error) => (error, reached),
            };
            if error.kind() == io::ErrorKind::InvalidData {
                self.complain(address, &error);
            }
            // Classify the failure, and pause for as long as that kind calls for before redialling.
            let failure = match error.kind() {
                io::ErrorKind::TimedOut if in_handshake => DialFailure::HandshakeTimedOut,
                io::ErrorKind::TimedOut => DialFailure::Silent,
                _ => DialFailure::Refused,
            };
            channel.refused.store(failure == DialFailure::Refused && !greeted, Relaxed);
            channel.reset(failure == DialFailure::Refused);
            let outage = outage.get_or_insert_with(|| self.redials.begin_outage());
            sleep(outage.pause(failure, down_since.elapsed(), rand::random())).await;
            sleep(self.redials.take_turn(runtime::now())).await;
        }
    }

    async fn handshake(&self, mut socket: TcpStream, side: Side) -> io::Result<Greeted> {
        socket.set_nodelay(true)?;
        let probes = TcpKeepalive::new().with_time(PROBE_INTERVAL).with_interval(PROBE_INTERVAL);
        SockRef::from(&socket).set_tcp_keepalive(&probes)?;
        SockRef::from(&socket).set_tcp_user_timeout(Some(SILENCE_LIMIT))?;
        let handshake = async {
            greeting::exchange(&mut socket, self.tls.is_some(), self.wire.in_force()).await?;
            let (socket, session) = match (&self.tls, side) {
                (None, _) => return Ok((socket.into_std()?, None)),
                (Some(tls), Side::Dialler) => tls.get().connect(socket).await?,
                (Some(tls), Side::Listener) => tls.get().accept(socket).await?,
            };
            Ok((socket.into_std()?, Some(session)))
        };
        // Boxed, or every link's task would keep room for a TLS handshake all its life.
        timeout(HANDSHAKE_LIMIT, Box::pin(handshake)).await?
    }

    /// Counted always but logged rarely, so that an outsider cannot fill the log.
    fn complain(&self, peer: &str, error: &io::Error) {
        self.refused.inc();
        let mut last = self.last_complaint.lock();
        if last.is_none_or(|last| last.elapsed() >= COMPLAINT_INTERVAL) {
            *last = Some(Instant::now());
            tracing::warn!(peer, "connection refused: {error}");
        }
    }
}

/// Serves a connection until it fails, or one of its certificates is revoked.
async fn serve(
    channel: &Channel,
    (socket, membership): Greeted,
    reader: Option<Arc<OwnLinks>>,
    handle: &Weak<Handle>,
    inbox: &Inbox,
) -> io::Error {
    let (session, credentials) =
        membership.map(|member| (member.session, member.credentials)).unzip();
    let connection = match Connection::new(socket, session, reader) {
        Ok(connection) => connection,
        Err(error) => return error,
    };
    // The wait has a task of its own, so that it adds nothing to the handling of a message.
    let _watching = credentials.map(|credentials| {
        let socket = Arc::downgrade(&connection.socket);
        StopsTask(tokio::spawn(async move {
            credentials.until_revoked().await;
            if let Some(socket) = socket.upgrade() {
                // This fails only if the connection has ended already.
                SockRef::from(&*socket).shutdown(Shutdown::Both).ok();
            }
        }))
    });
    channel.serve(connection, handle, inbox).await
}

#[derive(Clone, Copy)]
enum Side {
    Dialler,
    Listener,
}

async fn connect(address: &str) -> io::Result<TcpStream> {
    let attempts = async {
        let mut attempts = FuturesUnordered::new();
        loop {
            attempts.push(TcpStream::connect(address));
            if let Ok(Some(outcome)) = timeout(CONNECT_INTERVAL, attempts.next()).await {
                return outcome;
            }
        }
    };
    let socket = timeout(CONNECT_LIMIT, attempts).await??;
    // Dialling a closed local port can connect a socket to itself, and keep its owner out.
    if socket.local_addr()? == socket.peer_addr()? {
        SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    Ok(socket)
}
