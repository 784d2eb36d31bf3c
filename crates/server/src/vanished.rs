//! Ending the sessions of clients that have vanished while others wait for their locks.
//!
//! An application's machine loses power between `UPDATE accounts` and `COMMIT`. It sends no reset, so
//! its row would stay locked until the keepalive gave up, over a minute later. So the machine of each
//! client that is in another's way is probed, and its session ends if nothing comes back.
//!
//! Probes are answered by the client's kernel, so a program that is idle, slow or stopped is safe.
//! Clients that wait for a lock are probed too. A dead machine may have fifty connections in one
//! row's queue, and they must be found together, not each in its turn.
//!
//! A session's advisory lock does not count. Programs elect a leader with one, and a leader that lost
//! it in a brief outage would go on working beside its successor.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_engine::{LockName, LockWait};
use ledgerline_host::real::client_socket::{Signs, SocketHandle};
use ledgerline_sql::session::{Interrupt, SESSION_LOG, SharedState};
use parking_lot::Mutex;

use crate::carried::Behind;

const ROUND: Duration = Duration::from_millis(200);
/// Silence is counted in rounds, so a pause of this node is not held against its clients.
const SILENT_ROUNDS: u32 = 12;
/// A kernel answers only two probes a second, so a lossy link soon fails all three of a silence. A
/// client that has missed probes and then answered is given this long, for as long as it is watched.
const SILENT_ROUNDS_IF_LOSSY: u32 = 50;
/// One unanswered probe may still be on its way, so it takes this many to show loss.
const MIN_LOST: u8 = 2;
/// Silence means nothing unless the peer was asked. One whose buffer is full is asked only rarely.
const MIN_UNANSWERED: u8 = 3;
/// Waiters with a `lock_timeout` come and go, so a client is still probed for this long after the last.
const REMEMBERED_ROUNDS: u32 = 10;

/// A machine on which a session depends. One that a gateway carries has two.
#[derive(Clone)]
pub enum Peer {
    Socket(SocketHandle),
    /// A gateway, which is sent heartbeats.
    Link(SocketHandle),
    Behind(Arc<Behind>),
}

impl Peer {
    fn signs(&self) -> Option<Signs> {
        match self {
            Peer::Socket(socket) => socket.signs(),
            Peer::Link(socket) => socket.signs_of_hearing(),
            Peer::Behind(client) => client.signs(),
        }
    }

    fn set_probing(&self, is_probing: bool) {
        match self {
            Peer::Socket(socket) if is_probing => socket.probe(),
            Peer::Socket(socket) => socket.stop_probing(),
            Peer::Link(_) => {}
            Peer::Behind(client) => client.set_probing(is_probing),
        }
    }
}

/// The peers of the clients that have logged in, by their sessions' pids.
#[derive(Clone, Default)]
pub struct ClientSockets(Arc<Mutex<HashMap<i32, Vec<Peer>>>>);

/// Keeps a socket among the [`ClientSockets`] until it is dropped.
pub struct Registration(ClientSockets, i32);

impl ClientSockets {
    pub fn register(&self, pid: i32, peers: Vec<Peer>) -> Registration {
        self.0.lock().insert(pid, peers);
        Registration(self.clone(), pid)
    }

    fn get(&self, pid: i32) -> Vec<Peer> {
        self.0.lock().get(&pid).cloned().unwrap_or_default()
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

/// Judges a client by its signs of life in each round.
#[derive(Default)]
struct Silence {
    last: Option<Signs>,
    rounds: u32,
    is_link_lossy: bool,
}

impl Silence {
    /// Takes one round's signs, and says whether the client has vanished.
    fn observe(&mut self, signs: Signs) -> bool {
        match self.last.replace(signs) {
            Some(last) if last.packets == signs.packets => self.rounds += 1,
            last => {
                self.is_link_lossy |= last.is_some_and(|last| last.unanswered >= MIN_LOST);
                self.rounds = 0;
            }
        }
        let limit = if self.is_link_lossy { SILENT_ROUNDS_IF_LOSSY } else { SILENT_ROUNDS };
        self.rounds >= limit && signs.unanswered >= MIN_UNANSWERED
    }
}

/// A client that is being watched.
struct Suspect {
    socket: Peer,
    silence: Silence,
    /// How many more rounds it is watched for, unless it is involved in a wait again.
    rounds_left: u32,
    is_probed: bool,
}

impl Suspect {
    fn new(socket: Peer) -> Self {
        Self { socket, silence: Silence::default(), rounds_left: 0, is_probed: false }
    }

    /// Takes one round's look, and says whether the client has vanished.
    fn look(&mut self) -> bool {
        let Some(signs) = self.socket.signs() else { return false };
        let has_vanished = self.silence.observe(signs);
        if self.silence.rounds == 0 {
            return false;
        }
        self.is_probed = true;
        // One that is in nobody's way is now probed rarely, or the kernel would give up on it early.
        if !has_vanished || self.silence.rounds.is_multiple_of(SILENT_ROUNDS) {
            self.socket.set_probing(true);
        }
        has_vanished
    }
}

impl Drop for Suspect {
    fn drop(&mut self) {
        if self.is_probed {
            self.socket.set_probing(false);
        }
    }
}

pub async fn keep_watch(node: Arc<SharedState>, sockets: ClientSockets) {
    let mut suspects = HashMap::<(i32, usize), Suspect>::new();
    loop {
        tokio::time::sleep(ROUND).await;
        let waits = node.engine.lock_waits();
        let in_the_way = in_the_way(&node, &waits);
        let waiters = waits.iter().filter(|wait| wait.waited >= ROUND / 2 && !wait.is_for_session);
        for pid in waiters.map(|wait| wait.client).chain(in_the_way.iter().copied()) {
            for (index, socket) in sockets.get(pid).into_iter().enumerate() {
                let suspect = suspects.entry((pid, index)).or_insert_with(|| Suspect::new(socket));
                suspect.rounds_left = REMEMBERED_ROUNDS;
            }
        }
        suspects.retain(|&(pid, _), suspect| {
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
/// Those that hold or want that lock for their whole session are left out.
fn in_the_way(node: &SharedState, waits: &[LockWait]) -> HashSet<i32> {
    let waiters: HashMap<i32, &LockWait> = waits.iter().map(|wait| (wait.client, wait)).collect();
    let is_for_session = |pid: i32, name: LockName| {
        waiters.get(&pid).is_some_and(|wait| wait.name == Some(name) && wait.is_for_session)
            || node.backend(pid).is_some_and(|backend| backend.client.holds_for_session(name))
    };
    let mut queues = HashMap::<_, Vec<&LockWait>>::new();
    for wait in waits {
        queues.entry((wait.blocker, wait.name, wait.tree)).or_default().push(wait);
    }
    let mut found = HashSet::new();
    for ((blocker, name, _), mut queue) in queues {
        let mut ahead = vec![blocker];
        queue.sort_by_key(|wait| wait.waited);
        ahead.extend(queue[1..].iter().map(|wait| wait.client));
        // A wait names one blocker, and a lock that is shared may have more.
        if !waiters.contains_key(&blocker)
            && let Some(first) = queue.last().and_then(|wait| node.backend(wait.client))
        {
            ahead.extend(first.client.blocking_clients());
        }
        ahead.retain(|&pid| !name.is_some_and(|name| is_for_session(pid, name)));
        found.extend(ahead);
    }
    found
}

fn end_session(node: &SharedState, pid: i32) {
    if let Some(backend) = node.backend(pid) {
        tracing::warn!(target: SESSION_LOG, pid, "ending the session of a client that has vanished, since others wait for it");
        backend.interrupt(Interrupt::Terminate);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays a packet and then `rounds` of silence, in which each round from the fifth sends a probe.
    /// Returns the round in which the client is taken to have vanished.
    fn fall_silent(silence: &mut Silence, rounds: u8) -> Option<u32> {
        let packets = silence.last.map_or(0, |last| last.packets + 1);
        let signs = |round: u8| Signs { packets, unanswered: round.saturating_sub(4) };
        (0..=rounds).find(|&round| silence.observe(signs(round))).map(u32::from)
    }

    #[test]
    fn a_client_that_has_answered_after_lost_probes_is_given_longer() {
        for (earlier_silence, limit) in [(4, 12), (5, 12), (6, 50), (11, 50)] {
            let mut silence = Silence::default();
            for rounds in [earlier_silence, 4, 4] {
                assert_eq!(fall_silent(&mut silence, rounds), None);
            }
            assert_eq!(fall_silent(&mut silence, 100), Some(limit));
        }
    }
}
