//! Links from gateways: letting one in, running it, and telling it what this node can do.
//!
//! A link and all its sessions have one seat, and so share an event loop. A request then wakes no other
//! thread, and the replies that clear together leave in one write.

use std::collections::HashMap;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::task::{Poll, Waker};
use std::time::Duration;

use futures::future::BoxFuture;
use ledgerline_engine::{Isolation, Role};
use ledgerline_host::real::Credentials;
use ledgerline_host::real::client_socket::{Signs, SocketHandle};
use ledgerline_link::{ChannelId, Event, Link, Side, Signal, Standing};
use parking_lot::Mutex;
use pgwire::api::auth::sasl::scram::ScramServerAuth;
use slab::Slab;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::sleep;

use crate::balancer::{LoopAssignment, MovableStream};
use crate::socket::Stream;
use crate::{Shared, carried, login};

/// A gateway sends no new request to a node that has missed a few of these.
const HEARTBEAT: Duration = Duration::from_millis(100);
/// How often the node looks at its own role while it has links. A new writer is found this soon.
const REVIEW_EVERY: Duration = Duration::from_millis(4);
/// A handover waits this long for the transactions of gateways' sessions. All others wait meanwhile.
const YIELD_LIMIT: Duration = Duration::from_millis(200);
const YIELD_POLL: Duration = Duration::from_millis(2);
/// A session waits a few round trips to be taken up, so it takes this many at once to keep the loops busy.
const MAX_RESUMES: usize = 1024;
/// A session's state is read whole before its ticket is checked. So only a few at once may be larger than this.
pub const SMALL_STATE_BYTES: usize = 64 << 10;
const MAX_LARGE_RESUMES: usize = 16;
/// A link whose heartbeats go unacknowledged for as long as a client's keepalives may is closed.
const SILENCE_LIMIT: Duration = Duration::from_secs(75);

/// Holds what all of a node's links share.
#[derive(Default)]
pub struct Links {
    /// A link takes a seat that has been given up, so the live ones stay spread over the loops.
    seats: Mutex<Slab<()>>,
    standing: watch::Sender<Standing>,
    /// The node is closing, or cannot reach storage.
    is_sending_away: AtomicBool,
    /// As a replica, it would be slower than the others.
    pub is_sick: AtomicBool,
    /// How many [`Yield`]s there are.
    yields: AtomicUsize,
    /// The sessions that wait for a handover to end.
    held: Mutex<Vec<Waker>>,
    pub resumes: Resumes,
    pub resumed: AtomicU64,
    pub writes: AtomicU64,
}

/// Bounds the sessions that are being taken up at once. The rest wait, in order.
pub struct Resumes {
    pub all: Semaphore,
    pub large: Semaphore,
}

impl Default for Resumes {
    fn default() -> Self {
        Self { all: Semaphore::new(MAX_RESUMES), large: Semaphore::new(MAX_LARGE_RESUMES) }
    }
}

/// While this lasts, the sessions of gateways start no transaction on this writer.
pub struct Yield(Arc<Shared>);

/// A gateway that has proved itself, on a link that is not yet running.
pub struct Arrival {
    stream: Box<dyn Stream>,
    socket: SocketHandle,
    /// These are `None` on a node without TLS.
    identity: Option<(Vec<u8>, Credentials)>,
}

/// Holds what the sessions of one link share.
pub struct Gateway {
    pub link: Arc<Link>,
    pub address: SocketAddr,
    pub socket: SocketHandle,
    pub seat: usize,
    /// The certificate that it proved, which is empty without TLS.
    pub certificate: Vec<u8>,
    /// This is bound to that certificate, which the gateway shows its clients too.
    pub scram: ScramServerAuth,
    /// The latest signs of the clients that this node has asked about.
    pub signs: Mutex<HashMap<ChannelId, Option<Signs>>>,
}

impl Links {
    pub fn count(&self) -> usize {
        self.seats.lock().len()
    }

    #[inline]
    pub fn is_sending_away(&self) -> bool {
        self.is_sending_away.load(Ordering::SeqCst)
    }

    #[inline]
    pub fn is_yielding(&self) -> bool {
        self.yields.load(Ordering::SeqCst) > 0
    }

    /// Has the task woken once the node yields no longer. Says whether it still does.
    pub fn wait_for_handover(&self, waker: &Waker) -> bool {
        let mut held = self.held.lock();
        let is_yielding = *self.standing.borrow() == Standing::Yielding;
        if is_yielding {
            held.push(waker.clone());
        }
        is_yielding
    }
}

impl Shared {
    pub(crate) fn send_gateways_away(&self, is_sending_away: bool) {
        let is_sending_away = is_sending_away || self.is_closing.load(Ordering::SeqCst);
        if self.links.is_sending_away.swap(is_sending_away, Ordering::SeqCst) != is_sending_away {
            self.review_standing();
        }
    }

    fn review_standing(&self) {
        let (links, engine) = (&self.links, &self.node.engine);
        let mut held = links.held.lock();
        let standing = match engine.role() {
            _ if links.is_sending_away() || self.tickets.edition() == 0 => Standing::Unavailable,
            Role::Writer if links.is_yielding() => Standing::Yielding,
            Role::Writer => match engine.connect(0).begin(Isolation::ReadCommitted).epoch() {
                Some(epoch) => Standing::Writer { epoch: epoch.0.into() },
                None => Standing::Unavailable,
            },
            Role::Replica if links.is_sick.load(Ordering::Relaxed) => Standing::Unavailable,
            // The flag is set before the engine becomes readable, so it is read second.
            Role::Replica
                if engine.check_readable().is_ok()
                    && !self.config.has_region_stopped.load(Ordering::SeqCst) =>
            {
                Standing::Replica
            }
            Role::Replica | Role::Starting => Standing::Unavailable,
        };
        if links.standing.send_if_modified(|old| std::mem::replace(old, standing) != standing) {
            let woken = std::mem::take(&mut *held);
            drop(held);
            woken.into_iter().for_each(Waker::wake);
        }
    }

    pub(crate) async fn keep_reviewing_standing(self: Arc<Self>) {
        loop {
            self.review_standing();
            sleep(if self.links.count() > 0 { REVIEW_EVERY } else { HEARTBEAT }).await;
        }
    }

    /// Holds gateways' new transactions back, and gives those under way a moment to end.
    pub(crate) async fn yield_role(self: &Arc<Self>) -> Yield {
        self.links.yields.fetch_add(1, Ordering::SeqCst);
        let held = Yield(self.clone());
        self.review_standing();
        let engine = &self.node.engine;
        let finished = async {
            // A request that has just been let through shows as work only a moment later.
            sleep(YIELD_POLL).await;
            while self.node.has_carried_work() {
                sleep(YIELD_POLL).await;
            }
            // The replies that are held wait for no more than these two do.
            _ = tokio::join!(engine.confirm_readable(), async {
                engine.connect(0).position().await
            });
        };
        if self.node.carried_sessions() > 0 && engine.is_writer() {
            tokio::time::timeout(YIELD_LIMIT, finished).await.ok();
        }
        held
    }
}

impl Drop for Yield {
    fn drop(&mut self) {
        self.0.links.yields.fetch_sub(1, Ordering::SeqCst);
        self.0.review_standing();
    }
}

/// Answers a request for a link, which is yet to be read. A node with TLS takes only a gateway that
/// has a certificate from its authority.
pub async fn admit(mut stream: MovableStream, shared: &Shared) -> io::Result<Arrival> {
    stream.read_exact(&mut [0; 8]).await?;
    let socket = stream.handle();
    socket.limit_silence(SILENCE_LIMIT);
    let Some(members) = &shared.config.members else {
        if shared.config.tls.is_some() {
            return Err(io::ErrorKind::Unsupported.into());
        }
        stream.write_all(b"N").await?;
        return Ok(Arrival { stream: Box::new(stream), socket, identity: None });
    };
    stream.write_all(b"S").await?;
    let (stream, credentials) = members.get().meet_gateway(stream).await?;
    let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
    let certificate = chain.first().ok_or(io::ErrorKind::InvalidData)?.to_vec();
    Ok(Arrival { stream: Box::new(stream), socket, identity: Some((certificate, credentials)) })
}

/// Runs a link until it fails or a certificate of its handshake is revoked.
pub fn start(
    Arrival { stream, socket, identity }: Arrival,
    address: SocketAddr,
    permit: OwnedSemaphorePermit,
    shared: Arc<Shared>,
    assignment: Arc<LoopAssignment>,
) {
    let (certificate, credentials) = identity.unzip();
    let (certificate, mut scram) = (certificate.unwrap_or_default(), ScramServerAuth::new());
    // A certificate that allows no channel binding leaves plain SCRAM.
    let pem = pem::encode(&pem::Pem::new("CERTIFICATE", &*certificate));
    scram.configure_certificate(pem.as_bytes()).ok();
    let seat = shared.links.seats.lock().insert(());
    assignment.take_seat(seat);
    let (link, signs) = (Link::new(Side::Node), Mutex::default());
    let gateway = Arc::new(Gateway { link, address, socket, seat, certificate, scram, signs });
    shared.review_standing();
    let run = async move {
        let revoked = async {
            match &credentials {
                Some(credentials) => credentials.until_revoked().await,
                None => std::future::pending().await,
            }
        };
        let why = tokio::select! {
            biased;
            error = gateway.link.drive(stream, |event| gateway.handle(event, &shared)) => error.to_string(),
            () = gateway.keep_informed(&shared) => unreachable!("it never ends"),
            () = revoked => "a certificate has been revoked".to_owned(),
        };
        tracing::debug!(gateway = %address, why, "a gateway's link ended");
        shared.links.seats.lock().remove(seat);
        drop(permit);
    };
    spawn_at_seat(Box::pin(run), assignment);
}

fn spawn_at_seat(mut link: BoxFuture<'static, ()>, assignment: Arc<LoopAssignment>) {
    assignment.events.clone().spawn(async move {
        let has_moved = poll_fn(|task| match assignment.moves() {
            true => Poll::Ready(true),
            false => link.as_mut().poll(task).map(|()| false),
        });
        if has_moved.await {
            spawn_at_seat(link, assignment);
        }
    });
}

impl Gateway {
    fn handle(self: &Arc<Self>, event: Event, shared: &Arc<Shared>) {
        match event {
            Event::Opened(id, opening) => {
                carried::start(self.link.accept(id), opening, self.clone(), shared.clone());
            }
            Event::Signal(_, Signal::Cancel(key, bytes)) => {
                login::cancel(shared, key.pid, key.secret, bytes)
            }
            Event::Signal(id, Signal::Signs(signs)) => {
                self.signs.lock().entry(id).and_modify(|latest| *latest = Some(signs));
            }
            Event::Signal(..) | Event::Ready(_) => {}
        }
    }

    async fn keep_informed(&self, shared: &Shared) {
        let (mut standing, mut edition) =
            (shared.links.standing.subscribe(), shared.tickets.edition());
        loop {
            let now = *standing.borrow_and_update();
            self.link.send_heartbeat(now, shared.tickets.cluster(), shared.tickets.lacks_store());
            shared.links.writes.fetch_add(self.link.take_write_count(), Ordering::Relaxed);
            // Idle sessions need new tickets too.
            if std::mem::replace(&mut edition, shared.tickets.edition()) != edition {
                self.link.wake_channels();
            }
            tokio::time::timeout(HEARTBEAT, standing.changed()).await.ok();
        }
    }
}
