//! Keeping one link open to one node.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use ledgerline_host::real::Credentials;
use ledgerline_host::real::client_socket::SocketHandle;
use ledgerline_link::{Event, LINK_REQUEST, SILENCE_LIMIT, Signal};
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::greeting::Stream;
use crate::routes::Route;
use crate::{Identity, Worker};

/// A packet that is lost is sent again after a second, so a node that returns is found sooner by a new try.
const CONNECT_LIMIT: Duration = Duration::from_secs(1);
/// The handshake waits its turn among the node's logins.
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
const RETRY_EVERY: Duration = Duration::from_millis(100);
/// Each refusal leaves a line in the node's log.
const RETRY_AFTER_REFUSAL: Duration = Duration::from_secs(2);

pub async fn keep_linked(worker: Arc<Worker>, node: String) {
    let identity = || worker.shared.identity();
    let mut last_failure = None;
    loop {
        let shown = identity();
        let (linked, pause) = match connect(&node).await {
            Ok(socket) => {
                let linked = timeout(HANDSHAKE_LIMIT, shake_hands(socket, shown.as_deref())).await;
                (linked.unwrap_or_else(|late| Err(late.into())), RETRY_AFTER_REFUSAL)
            }
            Err(error) => (Err(error), RETRY_EVERY),
        };
        let (stream, credentials) = match linked {
            Ok(linked) => linked,
            Err(error) => {
                if last_failure.replace(error.kind()) != Some(error.kind()) {
                    tracing::warn!(node, %error, "could not open a link");
                }
                sleep(pause).await;
                continue;
            }
        };
        last_failure = None;
        let route = Route::new(&node, shown.as_ref());
        drop(shown);
        let running =
            tokio::spawn(run(worker.clone(), node.clone(), route.clone(), stream, credentials));
        // After a renewal the old link stays, for the sessions that are bound to the old certificate.
        while !running.is_finished() && route.shows(identity().as_ref()) {
            sleep(RETRY_EVERY).await;
            worker.shared.stats.link_writes.inc_by(route.link.take_write_count());
        }
    }
}

/// The look-up takes as long as the resolver does, which is seconds while its first name server is down.
async fn connect(node: &str) -> io::Result<TcpStream> {
    let mut failure = io::ErrorKind::AddrNotAvailable.into();
    for address in tokio::net::lookup_host(node).await? {
        match timeout(CONNECT_LIMIT, TcpStream::connect(address)).await {
            Ok(Ok(socket)) => return Ok(socket),
            Ok(Err(error)) => failure = error,
            Err(late) => failure = late.into(),
        }
    }
    Err(failure)
}

async fn shake_hands(
    mut socket: TcpStream,
    identity: Option<&Identity>,
) -> io::Result<(Box<dyn Stream>, Option<Credentials>)> {
    socket.set_nodelay(true)?;
    // The kernel must not go on sending requests whose clients have been told that the link is lost.
    SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
    // Heartbeats show only that the way from the node works.
    SockRef::from(&socket).set_tcp_user_timeout(Some(SILENCE_LIMIT))?;
    socket.write_all(&[8, LINK_REQUEST].map(i32::to_be_bytes).concat()).await?;
    match (socket.read_u8().await?, identity) {
        (b'S', Some(identity)) => {
            let (mut stream, credentials) = identity.links.meet_node(socket).await?;
            stream.flush().await?;
            Ok((Box::new(stream), Some(credentials)))
        }
        (b'N', None) => Ok((Box::new(socket), None)),
        (b'S', None) => Err(io::Error::other("the node requires a certificate; give --secrets")),
        (b'N', Some(_)) => Err(io::Error::other("the node has no TLS, so it cannot prove itself")),
        _ => Err(io::Error::other("that is no SQL port of a node that takes this release's links")),
    }
}

async fn run(
    worker: Arc<Worker>,
    node: String,
    route: Arc<Route>,
    stream: Box<dyn Stream>,
    credentials: Option<Credentials>,
) {
    let on_event = |event| {
        let Event::Signal(id, signal) = event else { return };
        let client = || route.clients.lock().get(&id).cloned();
        match signal {
            Signal::Heartbeat { standing, cluster, lacks_store, .. } => {
                route.lacks_store.store(lacks_store, Ordering::Relaxed);
                worker.routes.hear(&route, standing, cluster);
            }
            Signal::Look => {
                if let Some(signs) = client().as_ref().and_then(SocketHandle::signs) {
                    route.link.signal(id, Signal::Signs(signs));
                }
            }
            Signal::Probe(is_probing) => {
                let step =
                    if is_probing { SocketHandle::probe } else { SocketHandle::stop_probing };
                client().inspect(step);
            }
            Signal::Cancel(..) | Signal::Signs(_) | Signal::Echo(_) => {}
        }
    };
    let revoked = async {
        match &credentials {
            Some(credentials) => credentials.until_revoked().await,
            None => std::future::pending().await,
        }
    };
    worker.routes.add(route.clone());
    tracing::info!(node, "opened a link");
    let why = tokio::select! {
        biased;
        error = route.link.drive(stream, on_event) => error.to_string(),
        () = route.given_up.notified() => "the node is silent, or the link's certificate is unused".into(),
        () = revoked => "a certificate has been revoked".into(),
    };
    worker.routes.remove(&route);
    tracing::warn!(node, why, "a link ended");
}
