//! A session that a gateway carries. It is an ordinary connection on a channel of a link, which also
//! does two things between its requests: it tells the gateway its state, and it leaves a node that
//! is no longer the right one.
//!
//! It leaves only between transactions, and then sends back every byte that it has not run. So the
//! gateway never has to guess what a node has done. crates/gateway/README.md has the argument.

use std::collections::HashMap;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::task::{Context, Poll, ready};

use bytes::BytesMut;
use ledgerline_host::real::PendingSlot;
use ledgerline_host::real::client_socket::Signs;
use ledgerline_link::{
    Channel, ChannelId, MAX_STATE_BYTES, MAX_UNRUN_BYTES, Note, Opening, Purpose, Signal, Tie,
    WITHDRAWN, state_cost,
};
use ledgerline_log::prefetch::WorkingSet;
use ledgerline_sql::session::{Backend, Clearance, Interrupt, Session, TICKET, Told, cannot_move};
use ledgerline_value::Result;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::balancer::LoopAssignment;
use crate::client::Client;
use crate::links::Gateway;
use crate::login::Handshake;
use crate::login_queue::LoginQueue;
use crate::login_record::Attempt;
use crate::replies::Replies;
use crate::requests::Frame;
use crate::socket::Socket;
use crate::tickets::Holder;
use crate::vanished::Peer;
use crate::{Shared, connection, login};

/// Bytes go back to the gateway in notes of at most this size.
const RETURN_BYTES: usize = 32 << 10;

pub struct Carried {
    shared: Arc<Shared>,
    purpose: Purpose,
    bearer: Arc<Bearer>,
    holder: Holder,
    /// The edition of the node's keys with which the last ticket was signed.
    edition: u64,
    /// How many of the client's bytes have been read from the channel.
    received: Arc<AtomicU64>,
    told: Told,
    /// How many of them the last note of rest said were answered.
    rested_at: Option<u64>,
    /// What each part of the state costs the gateway, and their sum.
    costs: HashMap<Box<[u8]>, usize>,
    total_cost: usize,
    /// A part has been left out, so the gateway's copy of the state is of no use any more.
    has_overflowed: bool,
    pub is_released: bool,
}

/// How a connection has ended.
pub enum Ending {
    /// The client has sent Terminate.
    Asked,
    /// The client has gone, the link has broken, or the session has been released.
    ChannelClosed,
    /// The node has sent a fatal error.
    Error,
}

/// A gateway's side of one session, to which that session's tickets are bound.
pub struct Bearer {
    pub opening: Opening,
    /// This is the same on every channel of the session, and has the gateway's certificate.
    pub name: Vec<u8>,
}

impl Bearer {
    fn new(opening: Opening, certificate: &[u8]) -> Self {
        let Opening { session, client, purpose, .. } = &opening;
        let name = postcard::to_stdvec(&(session, client, purpose, certificate));
        Self { name: name.expect("every field has a length"), opening }
    }

    /// Call before the session logs in or resumes.
    pub fn mark(&self, session: &Session) {
        let backend = session.backend();
        backend.is_carried.store(true, Relaxed);
        backend.attempt.store(self.opening.attempt, Relaxed);
        if self.opening.purpose == Purpose::Reads {
            backend.client.forbid_writes();
        }
    }
}

/// A channel that counts what is read from it.
struct Counted(Channel, Arc<AtomicU64>);

/// A client's machine, which only its gateway can probe.
pub struct Behind(Arc<Gateway>, ChannelId);

/// Gives a new channel its session, and then a connection.
pub fn start(channel: Channel, opening: Opening, gateway: Arc<Gateway>, shared: Arc<Shared>) {
    // A client on the gateway's own machine is known by that machine's address.
    let is_beside = opening.client.ip().to_canonical().is_loopback();
    let machine = if is_beside { gateway.address.ip() } else { opening.client.ip() };
    let attempt = Attempt::new(SocketAddr::new(machine, opening.client.port()));
    let assignment = shared.loops.balancer.assign_for_login();
    assignment.take_seat(gateway.seat);
    let newcomer = Newcomer { channel, opening, attempt, gateway, shared, assignment };
    if newcomer.opening.resumes {
        // No stranger can cause this, and a request is waiting for it. So it runs where that will.
        newcomer.assignment.events.clone().spawn(async move {
            let shared = newcomer.shared.clone();
            let _turn = shared.links.resumes.all.acquire().await;
            Box::pin(newcomer.admit(None)).await;
        });
    } else {
        // A login runs in the lane, and within the limits, of any other.
        newcomer.shared.loops.chores.clone().spawn(async move {
            let (slot, queue) = newcomer.shared.logins.enter_in_turn(machine).await;
            queue.events().clone().spawn(Box::pin(newcomer.admit(Some((slot, queue)))));
        });
    }
}

/// A channel that has no session yet.
struct Newcomer {
    channel: Channel,
    opening: Opening,
    attempt: Attempt,
    gateway: Arc<Gateway>,
    shared: Arc<Shared>,
    assignment: Arc<LoopAssignment>,
}

impl Newcomer {
    /// `place` is its place among the logins, which a session that resumes does not have.
    async fn admit(self, place: Option<(PendingSlot, Arc<LoginQueue>)>) {
        let Newcomer { channel, opening, mut attempt, gateway, shared, assignment } = self;
        let received = Arc::<AtomicU64>::default();
        let behind = Peer::Behind(Arc::new(Behind(gateway.clone(), channel.id())));
        let Opening { purpose, resumes, is_secure, .. } = opening;
        let bearer = Arc::new(Bearer::new(opening, &gateway.certificate));
        let handshake = Handshake::carried(
            Box::new(Counted(channel, received.clone())),
            vec![Peer::Link(gateway.socket.clone()), behind],
            is_secure.then(|| gateway.scram.clone()),
            bearer.clone(),
        );
        let limit = shared.config.login_timeout;
        let steps = Box::pin(login::admit_carried(handshake, &mut attempt, &shared, &assignment));
        let outcome = match place {
            Some((slot, queue)) => {
                let arrival = slot.arrival();
                slot.during(queue.run(arrival, limit, steps)).await
            }
            None => Some(tokio::time::timeout(limit, steps).await.ok()),
        };
        let (mut handshake, mut session) = match outcome {
            None => return attempt.record("too many clients are logging in"),
            Some(None) => return attempt.record("the client took too long"),
            Some(Some(None)) => return,
            Some(Some(Some(admitted))) => admitted,
        };
        if resumes {
            // The state is none of the client's bytes, and the gateway sends those only from now on.
            received.store(0, Relaxed);
            shared.links.resumed.fetch_add(1, Relaxed);
        } else {
            session.backend().serial.store(shared.tickets.draw_serial(), Relaxed);
        }
        let Backend { serial, pid, .. } = &**session.backend();
        let holder =
            Holder { serial: serial.load(Relaxed), pid: *pid, stay: shared.tickets.draw_stay() };
        let costs = std::mem::take(&mut handshake.state_costs);
        handshake.carried = Some(Box::new(Carried {
            shared: shared.clone(),
            purpose,
            bearer,
            holder,
            edition: 0,
            received,
            told: session.begin_telling(),
            rested_at: None,
            total_cost: costs.values().sum(),
            costs,
            has_overflowed: false,
            is_released: false,
        }));
        connection::start(handshake, session, None, &shared, &assignment);
    }
}

impl Carried {
    /// Call between requests, before reading the next. Gives `None` if that may run here, and otherwise
    /// what the wait for it comes to.
    #[inline]
    pub fn poll_hold(
        &mut self,
        task: &mut Context,
        session: &mut Session,
        client: &mut Client,
    ) -> Option<Poll<Result<Option<Frame>>>> {
        if self.is_usual() || session.in_transaction() {
            return None;
        }
        self.hold_or_release(task, session, client)
    }

    /// Whether nothing keeps the session's next transaction from running here.
    #[inline]
    pub fn is_usual(&self) -> bool {
        let links = &self.shared.links;
        let is_misplaced = self.purpose == Purpose::Writes && !self.shared.node.engine.is_writer();
        !(is_misplaced || links.is_sending_away() || links.is_yielding())
    }

    /// Says whether a cancel has yet to strike, and was sent after the bytes that are next to be run. Those
    /// begin with the last `taken` bytes that have been taken from `client`.
    #[inline]
    pub fn is_cancelled(&self, session: &Session, client: &Client, taken: usize) -> bool {
        let backend = session.backend();
        let answered = || self.received.load(Relaxed) - (client.unread_bytes() + taken) as u64;
        backend.check_interrupt().is_err() && backend.cancelled_bytes.load(SeqCst) > answered()
    }

    #[cold]
    fn hold_or_release(
        &mut self,
        task: &mut Context,
        session: &mut Session,
        client: &mut Client,
    ) -> Option<Poll<Result<Option<Frame>>>> {
        let links = &self.shared.links;
        let (is_ended, is_sent_away) = (session.backend().is_terminated(), links.is_sending_away());
        // Only the gateway can answer a cancel for a request that has not begun, so the session goes back to it.
        let is_cancelled = self.is_cancelled(session, client, 0);
        let is_held = !is_sent_away && links.wait_for_handover(task.waker());
        if is_ended && !is_sent_away {
            return None;
        } else if is_held && client.has_left(task) {
            return Some(Poll::Ready(Ok(None)));
        } else if is_held && !is_cancelled {
            // The wait is no sign of overload.
            client.backlog.emptied();
            self.rest(session, client);
            return Some(Poll::Pending);
        }
        let is_misplaced =
            is_held || self.purpose == Purpose::Writes && !self.shared.node.engine.is_writer();
        if !is_misplaced && !is_sent_away {
            return None;
        }
        self.rest(session, client);
        let too_long = (client.unread_bytes() > MAX_UNRUN_BYTES)
            .then_some("it has begun to send a request of over 8 MB");
        if let Some(reason) = self.tie(session).or(too_long) {
            // It goes on for as long as a connection without a gateway could, unless it is there to write.
            return (is_misplaced && !is_ended).then(|| Poll::Ready(Err(cannot_move(reason))));
        }
        Note::Released.put(&mut client.replies.0);
        for piece in client.take_input().chunks(RETURN_BYTES) {
            Note::Returned(piece).put(&mut client.replies.0);
        }
        client.queue_replies(Clearance::default());
        if is_sent_away {
            // The node's own interrupt will not find the session any more, and held replies must not wait for good.
            session.backend().interrupt(Interrupt::Terminate);
        }
        self.is_released = true;
        Some(Poll::Ready(Ok(None)))
    }

    /// Call between requests, when the connection has to wait. The notes follow all replies so far,
    /// whose clearances cover whatever the state was made from (R2).
    #[inline]
    pub fn rest(&mut self, session: &mut Session, client: &mut Client) {
        let taken = self.received.load(Relaxed) - client.unread_bytes() as u64;
        let notes = &mut client.replies.0;
        debug_assert!(notes.is_empty());
        if self.rested_at.is_none() {
            Note::State { key: WITHDRAWN, value: None }.put(notes);
        }
        let is_in_transaction = session.in_transaction();
        if !is_in_transaction && !self.has_overflowed {
            let tickets = &self.shared.tickets;
            if std::mem::replace(&mut self.edition, tickets.edition()) != self.edition {
                self.told.forget_ticket();
            }
            session.tell(&mut self.told, |key, value| {
                let ticket = value.filter(|_| key == TICKET);
                let signed =
                    ticket.map(|ticket| tickets.sign(self.holder, &self.bearer.name, ticket));
                let value = signed.as_ref().map_or(value, Option::as_deref);
                self.total_cost -= self.costs.remove(key).unwrap_or(0);
                if let Some(cost) = value.map(|value| state_cost(key, value)) {
                    self.total_cost += cost;
                    self.costs.insert(key.into(), cost);
                }
                self.has_overflowed |= self.total_cost > MAX_STATE_BYTES;
                if !self.has_overflowed {
                    Note::State { key, value }.put(notes);
                }
            });
        }
        if self.rested_at.replace(taken) != Some(taken) || self.has_overflowed && !notes.is_empty()
        {
            let tie = match is_in_transaction {
                true => Some(Tie::Transaction),
                false => self.tie(session).map(Tie::Lasting),
            };
            Note::Rest { taken, tie }.put(notes);
        }
        if !notes.is_empty() {
            client.queue_replies(Clearance::default());
        }
    }

    /// Lists what [`Self::rest`] touches.
    pub fn add_working_set(&self, session: &Session, set: &mut WorkingSet) {
        set.add(self);
        set.add(&*self.received);
        session.add_told_working_set(set);
    }

    /// Call when the connection ends. The session's tickets die with it,
    /// unless it is only losing this node: its gateway may not hear of the end, and would open it again.
    #[cold]
    pub fn end(&self, ending: Ending, session: &Session, client: &Client) {
        let tickets = &self.shared.tickets;
        let is_losing_node = || {
            self.shared.links.is_sending_away()
                || client.is_cut_off()
                || session.backend().is_displaced.load(SeqCst)
        };
        match ending {
            Ending::Asked => tickets.note_end(self.holder.serial),
            Ending::ChannelClosed if session.in_transaction() => {
                tickets.note_end(self.holder.serial)
            }
            Ending::ChannelClosed => {}
            Ending::Error if is_losing_node() => {}
            Ending::Error => drop(tickets.revoke(&[self.holder.stay])),
        }
    }

    fn tie(&self, session: &Session) -> Option<&'static str> {
        let too_large = "its prepared statements and settings have taken over 8 MB";
        session.tie().or(self.has_overflowed.then_some(too_large))
    }
}

/// Sends a released session's replies, and then all that still arrives, until the gateway closes the channel.
pub async fn return_unread(socket: &mut Socket) {
    let (mut input, mut notes) = (BytesMut::new(), Replies::default());
    poll_fn(|task| {
        loop {
            socket.send(task);
            // An outbox that has given up on a reply has dropped the note of release with it.
            if socket.outbox.is_sealed() {
                return Poll::Ready(());
            } else if !socket.is_drained() {
                return Poll::Pending;
            }
            if !matches!(ready!(socket.poll_read(task, &mut input, RETURN_BYTES)), Ok(1..)) {
                return Poll::Ready(());
            }
            Note::Returned(&input.split()).put(&mut notes.0);
            socket.outbox.push(&mut notes, Clearance::default());
        }
    })
    .await;
}

impl Behind {
    /// Gives the signs that the last call asked for.
    pub fn signs(&self) -> Option<Signs> {
        let latest = *self.0.signs.lock().entry(self.1).or_default();
        self.0.link.signal(self.1, Signal::Look);
        latest
    }

    pub fn set_probing(&self, is_probing: bool) {
        self.0.link.signal(self.1, Signal::Probe(is_probing));
    }
}

impl Drop for Behind {
    fn drop(&mut self) {
        self.0.signs.lock().remove(&self.1);
    }
}

impl AsyncRead for Counted {
    #[inline]
    fn poll_read(
        self: Pin<&mut Self>,
        task: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let count = ready!(self.0.poll_receive(task, buffer))?;
        self.1.store(self.1.load(Relaxed) + count as u64, Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Counted {
    #[inline]
    fn poll_write(
        self: Pin<&mut Self>,
        task: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.0.poll_send(task, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.0.finish();
        Poll::Ready(Ok(()))
    }
}
