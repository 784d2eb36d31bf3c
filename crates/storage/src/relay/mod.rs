//! Passes frames on to other nodes, and their replies back, several to a message.
//!
//! A relay reads nothing that it passes on and vouches for none of it: each reply bears its own
//! node and view (R1). It keeps only connections, so losing it loses only messages.

mod owed;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::{BadFrames, Counter, Host, Instant, Link, Route};
use ledgerline_protocol::message::{Branch, Reply, ReplyBody};
use ledgerline_protocol::{NodeId, View, codec};
use parking_lot::Mutex;

use self::owed::{BranchId, Owed};

/// The branch that is the relay's own node.
const OWN: BranchId = 0;
const MAX_GATHERED_BYTES: usize = 1 << 20;
/// Connections that nothing has been sent on for this long are closed.
const IDLE: Duration = Duration::from_secs(30);
const MAX_UPSTREAMS: usize = 64;
const MAX_BRANCHES: usize = 1024;

pub struct Relay {
    host: Host,
    own_address: String,
    /// Each upstream link has links of its own to the branches, so a reply needs no address.
    sessions: Arc<Mutex<Vec<Session>>>,
    forwarded: Counter,
    bad_frames: Arc<BadFrames>,
}

struct Session {
    upstream: Arc<Upstream>,
    branches: BTreeMap<String, Downstream>,
    last_branch: BranchId,
    used: Instant,
}

struct Downstream {
    id: BranchId,
    link: Link,
    used: Instant,
}

/// The relay's way back to the sender of a request. To this node's own journal it looks like any
/// other link.
struct Upstream {
    this: Weak<Upstream>,
    host: Host,
    link: Link,
    gathered: Mutex<Gathered>,
    bad_frames: Arc<BadFrames>,
}

struct Gathered {
    sender: (NodeId, View),
    owed: Owed,
    replies: Vec<Bytes>,
    bytes: usize,
    /// This is when the earliest timer will send `replies`.
    due: Option<Instant>,
    /// Counts what has been sent, so that a timer can tell that it is no longer needed.
    window: u64,
}

impl Relay {
    pub fn new(host: Host, own_address: String) -> Self {
        let sessions = Arc::<Mutex<Vec<Session>>>::default();
        let forwarded = host.metrics.counter("storage_relayed", "Frames passed on as a relay");
        host.spawn(close_idle(host.clone(), sessions.clone()));
        let bad_frames = Arc::new(BadFrames::new(&host));
        Self { host, own_address, sessions, forwarded, bad_frames }
    }

    /// Frames for this node go to `deliver`, after the others are on their way.
    pub fn forward(
        &self,
        from: &Link,
        sender: (NodeId, View),
        branches: Vec<Branch>,
        deliver: impl Fn(&Link, &Bytes),
    ) {
        let now = self.host.now();
        let mut sessions = self.sessions.lock();
        let session = self.session(&mut sessions, from, sender);
        session.used = now;
        let upstream = session.upstream.clone();
        // Set this node's own frames aside, and find or dial a link for each other branch. A new
        // branch beyond the limit is dropped.
        let mut own = Vec::new();
        let mut asked = Vec::with_capacity(branches.len());
        let mut sends = Vec::with_capacity(branches.len());
        for Branch { address, frame } in branches {
            if address == self.own_address {
                own.push(frame);
                asked.push(OWN);
            } else if session.branches.len() < MAX_BRANCHES
                || session.branches.contains_key(&address)
            {
                let branch = session.branches.entry(address).or_insert_with_key(|address| {
                    session.last_branch += 1;
                    let id = session.last_branch;
                    Downstream { id, link: upstream.dial(address, id), used: now }
                });
                branch.used = now;
                sends.push((branch.link.clone(), frame));
                asked.push(branch.id);
            }
        }
        drop(sessions);
        // Record which replies are owed before anything is sent, so that none can come first.
        {
            let mut gathered = upstream.gathered.lock();
            gathered.sender = sender;
            gathered.owed.handle_request(now, &asked);
        }
        // Send to the other nodes first, and then deliver this node's own frames.
        self.forwarded.inc_by(sends.len() as u64);
        for (link, frame) in sends {
            link.send(frame);
        }
        let back: Link = upstream;
        own.iter().for_each(|frame| deliver(&back, frame));
    }

    fn session<'a>(
        &self,
        sessions: &'a mut Vec<Session>,
        link: &Link,
        sender: (NodeId, View),
    ) -> &'a mut Session {
        if let Some(at) = sessions.iter().position(|it| Arc::ptr_eq(&it.upstream.link, link)) {
            return &mut sessions[at];
        }
        if sessions.len() >= MAX_UPSTREAMS {
            sessions.sort_by_key(|session| session.used);
            sessions.remove(0);
        }
        let (owed, replies) = Default::default();
        let gathered = Gathered { sender, owed, replies, bytes: 0, due: None, window: 0 };
        let upstream = Arc::new_cyclic(|this| Upstream {
            this: this.clone(),
            host: self.host.clone(),
            link: link.clone(),
            gathered: Mutex::new(gathered),
            bad_frames: self.bad_frames.clone(),
        });
        sessions.push(Session {
            upstream,
            branches: BTreeMap::new(),
            last_branch: OWN,
            used: self.host.now(),
        });
        sessions.last_mut().expect("just pushed")
    }
}

async fn close_idle(host: Host, sessions: Arc<Mutex<Vec<Session>>>) {
    loop {
        host.sleep(IDLE / 2).await;
        let now = host.now();
        sessions.lock().retain_mut(|session| {
            for (_, idle) in session.branches.extract_if(.., |_, it| now.since(it.used) >= IDLE) {
                session.upstream.gathered.lock().owed.forget(idle.id);
            }
            now.since(session.used) < IDLE
        });
    }
}

impl Upstream {
    fn dial(&self, address: &str, branch: BranchId) -> Link {
        let this = self.this.clone();
        let inbox = move |_: &Link, message| {
            if let Some(upstream) = this.upgrade() {
                upstream.gather(branch, message);
            }
        };
        self.host.network.dial(address, Arc::new(inbox))
    }

    /// Sends what has been gathered in `window`, unless that has gone already.
    fn close_window(&self, window: u64) {
        let mut gathered = self.gathered.lock();
        if gathered.window != window {
            return;
        }
        gathered.window = window + 1;
        gathered.due = None;
        gathered.bytes = 0;
        let (from, view) = gathered.sender;
        let body = ReplyBody::Relayed(std::mem::take(&mut gathered.replies));
        drop(gathered);
        self.link.send(codec::encode(&Reply { from, view, body }));
    }

    fn gather(&self, branch: BranchId, message: Bytes) -> bool {
        let Some(reply) = self.bad_frames.check(codec::decode::<Reply>(&message)) else {
            return false;
        };
        let (now, mut gathered) = (self.host.now(), self.gathered.lock());
        gathered.bytes += message.len();
        match reply.body {
            ReplyBody::Relayed(replies) => gathered.replies.extend(replies),
            _ => gathered.replies.push(message),
        }
        let window = gathered.window;
        let wait = gathered.owed.handle_reply(now, branch);
        if wait.is_zero() || gathered.bytes >= MAX_GATHERED_BYTES {
            drop(gathered);
            self.close_window(window);
        } else if gathered.due.is_none_or(|due| now + wait < due)
            && let Some(this) = self.this.upgrade()
        {
            gathered.due = Some(now + wait);
            drop(gathered);
            self.host.spawn(async move {
                this.host.runtime.sleep_until(now + wait).await;
                this.close_window(window);
            });
        }
        true
    }
}

impl Route for Upstream {
    fn send(&self, message: Bytes) -> bool {
        self.gather(OWN, message)
    }

    fn queued_bytes(&self) -> usize {
        self.link.queued_bytes()
    }

    fn is_broken(&self) -> bool {
        self.link.is_broken()
    }
}
