//! A proxy before each node's port, so that the network can be cut without privileges. Clients'
//! SQL connections do not pass through it: they reach every node, on whichever side it is.

mod sockets;
mod switch;

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, OnceCell, watch};
use tokio::task::JoinSet;

pub use switch::Switch;

const CHUNK_BYTES: usize = 64 << 10;
/// Finding a caller is slow. Left until a partition, it would hold up both sides as they part.
const IDENTIFY_AFTER: Duration = Duration::from_millis(300);

/// Nodes, by their position in the cluster.
pub type Nodes = BTreeSet<usize>;

/// The directions in which nothing passes, as sender and receiver.
pub type Cuts = BTreeSet<(usize, usize)>;

pub fn one_way(senders: &Nodes, receivers: &Nodes) -> Cuts {
    senders.iter().flat_map(|&from| receivers.iter().map(move |&to| (from, to))).collect()
}

pub fn between(side: &Nodes, others: &Nodes) -> Cuts {
    &one_way(side, others) | &one_way(others, side)
}

#[derive(Default)]
pub struct Network {
    cuts: watch::Sender<Cuts>,
    reset: Notify,
    /// The partition whose connections were last broken.
    severed: watch::Sender<Cuts>,
    processes: Mutex<HashMap<usize, u32>>,
    /// Whose each socket was when last looked up.
    callers: tokio::sync::Mutex<Option<(Instant, Callers)>>,
}

type Callers = HashMap<sockets::Inode, usize>;

struct Connection {
    ports: (u16, u16),
    opened: Instant,
    callee: usize,
    /// `status` is no node, and always gets through.
    caller: OnceCell<Option<usize>>,
}

impl Network {
    /// Replaces the last partition. Bytes are held and not dropped, so they arrive late when it
    /// heals, as TCP's do.
    pub fn partition(&self, cuts: Cuts) {
        self.cuts.send_replace(cuts);
    }

    pub fn heal(&self) {
        self.partition(Cuts::new());
    }

    /// Breaks every connection, and loses what was on its way.
    pub fn reset(&self) {
        self.reset.notify_waiters();
    }

    /// Breaks only the connections that cross the partition, as a firewall that rejects would.
    pub fn sever(&self) {
        self.severed.send_replace(self.cuts.borrow().clone());
    }

    pub fn started(&self, node: usize, process: u32) {
        self.processes.lock().insert(node, process);
    }

    pub async fn serve(self: Arc<Self>, listener: TcpListener, callee: usize, port: u16) {
        let mut connections = JoinSet::new();
        loop {
            let Ok((socket, _)) = listener.accept().await else { continue };
            connections.spawn(self.clone().connect(socket, callee, port));
            while connections.try_join_next().is_some() {}
        }
    }

    async fn connect(
        self: Arc<Self>,
        mut near: TcpStream,
        callee: usize,
        port: u16,
    ) -> io::Result<()> {
        let ports = (near.peer_addr()?.port(), near.local_addr()?.port());
        let connection =
            Connection { ports, opened: Instant::now(), callee, caller: OnceCell::new() };
        let mut far = TcpStream::connect(("127.0.0.1", port)).await?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        let ((requests, to_caller), (replies, to_callee)) = (near.split(), far.split());
        let identify = async {
            tokio::time::sleep(IDENTIFY_AFTER).await;
            connection.caller.get_or_init(|| self.caller(&connection)).await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = self.until_severed(&connection) => Ok(()),
            () = self.reset.notified() => Ok(()),
            never = identify => never,
            outcome = self.forward(&connection, true, requests, to_callee) => outcome,
            outcome = self.forward(&connection, false, replies, to_caller) => outcome,
        }
    }

    async fn until_severed(&self, connection: &Connection) {
        let mut severed = self.severed.subscribe();
        while severed.changed().await.is_ok() {
            let (caller, callee) = (connection.caller.get().copied().flatten(), connection.callee);
            if caller.is_some_and(|caller| severed.borrow().contains(&(caller, callee))) {
                return;
            }
        }
    }

    async fn forward(
        &self,
        connection: &Connection,
        from_caller: bool,
        mut input: ReadHalf<'_>,
        mut output: WriteHalf<'_>,
    ) -> io::Result<()> {
        let (mut chunk, mut cuts) = (vec![0; CHUNK_BYTES], self.cuts.subscribe());
        loop {
            // A connection's end is news too, and does not cross a partition.
            let length = input.read(&mut chunk).await.unwrap_or(0);
            if !cuts.borrow().is_empty()
                && let Some(caller) =
                    *connection.caller.get_or_init(|| self.caller(connection)).await
            {
                let callee = connection.callee;
                let direction = if from_caller { (caller, callee) } else { (callee, caller) };
                cuts.wait_for(|cuts| !cuts.contains(&direction)).await.ok();
            }
            if length == 0 {
                return Ok(());
            }
            output.write_all(&chunk[..length]).await?;
        }
    }

    /// On loopback every caller has the same address, so the kernel is asked who holds the socket.
    async fn caller(&self, connection: &Connection) -> Option<usize> {
        let socket = sockets::inode(connection.ports)?;
        let mut callers = self.callers.lock().await;
        if callers.as_ref().is_none_or(|(at, _)| *at < connection.opened) {
            let (now, processes) = (Instant::now(), self.processes.lock().clone());
            let held = |(node, process)| sockets::held_by(process).map(move |it| (it, node));
            let list = move || processes.into_iter().flat_map(held).collect();
            *callers = Some((now, tokio::task::spawn_blocking(list).await.ok()?));
        }
        callers.as_ref()?.1.get(&socket).copied()
    }
}
