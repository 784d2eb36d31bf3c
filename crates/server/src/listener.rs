//! Accepting connections, and giving each to an event loop for its login.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::real::{PendingConnections, PendingSlot, client_socket};
use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

use crate::login_queue::LoginQueue;
use crate::loops::Lane;
use crate::{Shared, connection};

/// The queue of connections to accept is long, because after a failover every client of the old
/// writer arrives at once.
const BACKLOG: i32 = 8192;
/// Bounds what unauthenticated clients can make us hold, and leaves room for all of those clients.
const MAX_LOGINS: usize = 10_000;
/// Out of file descriptors, say. Trying again at once would spin.
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
/// How often a full port looks whether its logins have made room.
const ROOM_POLL: Duration = Duration::from_millis(5);

/// The clients that are logging in, whether they came to the port or through a gateway.
pub struct Logins {
    pending: PendingConnections,
    queues: Vec<Arc<LoginQueue>>,
    /// Gateways' clients wait here for room, in order, as others do in the kernel's queue.
    line: tokio::sync::Mutex<()>,
}

impl Logins {
    pub fn start(lane: &Lane) -> Self {
        let queues = lane.loops().iter().map(LoginQueue::start).collect();
        Self { pending: PendingConnections::new(MAX_LOGINS), queues, line: Default::default() }
    }

    /// Does what [`Self::enter`] does, but pushes out no login that the node is working through.
    pub async fn enter_in_turn(&self, client: IpAddr) -> (PendingSlot, Arc<LoginQueue>) {
        let _turn = self.line.lock().await;
        while self.pending.is_full() && self.queues.iter().any(|queue| queue.is_behind()) {
            tokio::time::sleep(ROOM_POLL).await;
        }
        self.enter(client)
    }

    /// Gives a client its slot, and the queue in which its login must run.
    fn enter(&self, client: IpAddr) -> (PendingSlot, Arc<LoginQueue>) {
        let slot = self.pending.enter(client);
        let queue = self.queues[slot.arrival() as usize % self.queues.len()].clone();
        (slot, queue)
    }
}

pub fn bind(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}

pub async fn accept(listener: TcpListener, shared: Arc<Shared>) {
    let Logins { pending, queues, .. } = &shared.logins;
    let sockets = Arc::new(Semaphore::new(shared.config.max_sockets.min(Semaphore::MAX_PERMITS)));
    loop {
        // A newcomer to a full port pushes out an old login. While the node is behind, those are the
        // ones that it is serving, so newcomers wait in the kernel's queue.
        while (pending.is_full() || sockets.available_permits() == 0)
            && queues.iter().any(|queue| queue.is_behind())
        {
            tokio::time::sleep(ROOM_POLL).await;
        }
        let accepted =
            listener.accept().await.and_then(|(stream, peer)| Ok((stream.into_std()?, peer)));
        let (stream, peer) = match accepted {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "could not accept a client");
                tokio::time::sleep(ACCEPT_RETRY).await;
                continue;
            }
        };
        if sockets.available_permits() == 0 {
            pending.evict();
        }
        let socket = sockets.clone().acquire_owned().await.expect("it is never closed");
        let (slot, queue) = shared.logins.enter(peer.ip());
        let assignment = shared.loops.balancer.assign_for_login();
        let shared = shared.clone();
        queue.events().clone().spawn(async move {
            let tuned = client_socket::tune(SockRef::from(&stream));
            let watched_by_its_seat = |()| {
                let _inside = assignment.events.handle().enter();
                TcpStream::from_std(stream)
            };
            if let Ok(stream) = tuned.and_then(watched_by_its_seat) {
                connection::serve(stream, peer, slot, socket, &queue, &shared, &assignment).await;
            }
        });
    }
}
