//! Ending the sessions of clients that have vanished while others wait for their locks.
//!
//! An application's machine loses power between `UPDATE accounts` and `COMMIT`. It sends no reset, so
//! its row would stay locked until the keepalive gave up, over a minute later. So the machine of each
//! client that is in another's way is probed, and its session ends if nothing comes back.
//!
//! Probes are answered by the client's kernel, so a program that is idle, slow or stopped is safe.
//! Clients that wait for a lock are probed too. A dead machine may have fifty connections in one
//! row's queue, and they must be found together, not each in its turn.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_engine::LockWait;
use ledgerline_sql::session::{Interrupt, SESSION_LOG, SharedState};
use parking_lot::Mutex;

use crate::tcp::SocketHandle;

const ROUND: Duration = Duration::from_millis(200);
/// Silence is counted in rounds, so a pause of this node is not held against its clients.
const SILENT_ROUNDS: u32 = 12;
/// Silence means nothing unless the peer was asked. One whose buffer is full is asked only rarely.
const MIN_UNANSWERED: u8 = 3;
/// Waiters with a `lock_timeout` come and go, so a client is still probed for this long after the last.
const REMEMBERED_ROUNDS: u32 = 10;

/// The sockets of the clients that have logged in, by their sessions' pids.
#[derive(Clone, Default)]
pub struct ClientSockets(Arc<Mutex<HashMap<i32, SocketHandle>>>);

/// Keeps a socket among the [`ClientSockets`] until it is dropped.
pub struct Registration(ClientSockets, i32);

impl ClientSockets {
    pub fn register(&self, pid: i32, socket: SocketHandle) -> Registration {
        self.0.lock().insert(pid, socket);
        Registration(self.clone(), pid)
    }

    fn get(&self, pid: i32) -> Option<SocketHandle> {
        self.0.lock().get(&pid).cloned()
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

/// A client that is being watched.
struct Suspect {
    socket: SocketHandle,
    /// Its count of packets at the last round.
    packets: Option<u32>,
    silent_rounds: u32,
    /// How many more rounds it is watched for, unless it is involved in a wait again.
    rounds_left: u32,
    is_probed: bool,
}

impl Suspect {
    fn new(socket: SocketHandle) -> Self {
        Self { socket, packets: None, silent_rounds: 0, rounds_left: 0, is_probed: false }
    }

    /// Takes one round's look, and says whether the client has vanished.
    fn look(&mut self) -> bool {
        let Some(signs) = self.socket.signs() else { return false };
        if self.packets.replace(signs.packets) != Some(signs.packets) {
            self.silent_rounds = 0;
            return false;
        }
        self.silent_rounds += 1;
        self.is_probed = true;
        let has_vanished =
            self.silent_rounds >= SILENT_ROUNDS && signs.unanswered >= MIN_UNANSWERED;
        // One that is in nobody's way is now probed rarely, or the kernel would give up on it early.
        if !has_vanished || self.silent_rounds.is_multiple_of(SILENT_ROUNDS) {
            self.socket.probe();
        }
        has_vanished
    }
}

impl Drop for Suspect {
    fn drop(&mut self) {
        if self.is_probed {
            self.socket.stop_probing();
        }
    }
}

pub async fn keep_watch(node: Arc<SharedState>, sockets: ClientSockets) {
    let mut suspects = HashMap::<i32, Suspect>::new();
    loop {
        tokio::time::sleep(ROUND).await;
        let waits = node.engine.lock_waits();
        let in_the_way = in_the_way(&node, &waits);
        let waiters = waits.iter().filter(|wait| wait.waited >= ROUND / 2).map(|wait| wait.client);
        for pid in waiters.chain(in_the_way.iter().copied()) {
            if let Some(socket) = sockets.get(pid) {
                let suspect = suspects.entry(pid).or_insert_with(|| Suspect::new(socket));
                suspect.rounds_left = REMEMBERED_ROUNDS;
            }
        }
        suspects.retain(|&pid, suspect| {
            if suspect.look() && in_the_way.contains(&pid) {
                end_session(&node, pid);
                return false;
            }
            suspect.rounds_left -= 1;
            suspect.rounds_left > 0
        });
    }
}

/// Returns the clients that hold a lock for which another waits, or that are ahead of another in a queue.
fn in_the_way(node: &SharedState, waits: &[LockWait]) -> HashSet<i32> {
    let waiters: HashSet<i32> = waits.iter().map(|wait| wait.client).collect();
    let mut queues = HashMap::<_, Vec<&LockWait>>::new();
    for wait in waits {
        queues.entry((wait.blocker, wait.name, wait.tree)).or_default().push(wait);
    }
    let mut found = HashSet::new();
    for ((blocker, ..), mut queue) in queues {
        found.insert(blocker);
        queue.sort_by_key(|wait| wait.waited);
        found.extend(queue[1..].iter().map(|wait| wait.client));
        // A wait names one blocker, and a lock that is shared may have more.
        if !waiters.contains(&blocker)
            && let Some(first) = queue.last().and_then(|wait| node.backend(wait.client))
        {
            found.extend(first.client.blocking_clients());
        }
    }
    found
}

fn end_session(node: &SharedState, pid: i32) {
    if let Some(backend) = node.backend(pid) {
        tracing::warn!(target: SESSION_LOG, pid, "ending the session of a client that has vanished, since others wait for it");
        backend.interrupt(Interrupt::Terminate);
    }
}
