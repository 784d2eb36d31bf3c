//! One client's task: it passes bytes on in both directions, and finds the session a node when it
//! needs one. What is safe to do is for [`Conversation::position`] to say.

use std::future::poll_fn;
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::{Buf, BytesMut};
use ledgerline_host::real::PendingSlot;
use ledgerline_link::{Channel, Conversation, Opening, Outcome, Position, Purpose, Signal};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, Sleep, sleep};

use crate::Worker;
use crate::cancels::Registration;
use crate::farewell::{self, Farewell};
use crate::greeting::Client;
use crate::routes::{Choice, Need, Route};

/// Nothing more is read from one side while this much waits for the other.
const BUFFER_BYTES: usize = 32 << 10;
/// An empty buffer that has held more is freed.
const MAX_IDLE_BYTES: usize = 2 << 10;
/// A request or a login waits this long for a node.
const HOLD_LIMIT: Duration = Duration::from_secs(30);
/// A node that could not take a session just now is asked again after this long.
const RETRY_AFTER: Duration = Duration::from_millis(20);
/// A session that has lost its node gets another with its next request, or else tries at some time in this
/// range of seconds. Thousands of idle ones then do not crowd out those that have work.
const IDLE_RETURN_SECONDS: std::ops::Range<f64> = 5.0..30.0;
const TERMINATE: &[u8] = b"X\0\0\0\x04";

struct Session<'a> {
    worker: &'a Worker,
    client: Client,
    opening: Opening,
    conversation: Conversation,
    node: Option<Attachment>,
    has_client_finished: bool,
    /// TLS may hold bytes that it has accepted.
    needs_flush: bool,
    /// One of the conversation's buffers has been large.
    has_grown: bool,
    /// This is set once the client has its key.
    cancels: Option<Registration<'a>>,
    /// This is set while the client's bytes wait for a node.
    hold: Option<Hold>,
    /// The cluster in which the session has logged in, if its node has named one.
    cluster: Option<u64>,
    /// A session without a node looks for one when this ends.
    pause: Option<Pause>,
    /// This is held while a node takes up a session that has no request.
    idle_return: Option<SemaphorePermit<'a>>,
    last_review: u32,
}

/// A session's channel to its present node.
struct Attachment {
    route: Arc<Route>,
    channel: Channel,
}

struct Hold {
    since: Instant,
    /// The client is probed once a second while its bytes are too many to read to their end.
    probes: u64,
    /// A cancel has gone to the present node, so the bytes must go to no other.
    is_cancelled: bool,
}

struct Pause {
    timer: Pin<Box<Sleep>>,
    ends_with_request: bool,
}

impl Pause {
    fn while_idle() -> Self {
        let length = Duration::from_secs_f64(rand::random_range(IDLE_RETURN_SECONDS));
        Self { timer: Box::pin(sleep(length)), ends_with_request: true }
    }
}

enum End {
    ClientGone,
    /// The node has ended the session, or the client has asked for that.
    Finished,
    /// The client has given up a request that no node had.
    GivenUp(Farewell),
    Failed(Farewell),
}

/// The client keeps `slot` until it has logged in.
pub async fn serve(
    mut client: Client,
    slot: PendingSlot,
    peer: SocketAddr,
    purpose: Purpose,
    worker: &Worker,
) {
    let (shared, is_secure) = (&worker.shared, client.is_secure);
    if shared.sessions.load(Relaxed) >= shared.max_sessions {
        let refusal = Farewell::TooManyClients.encode();
        Box::pin(slot.during(farewell::close(&mut client.stream, &refusal))).await;
        return;
    }
    let mut conversation = Conversation::default();
    conversation.requests.extend_from_slice(&std::mem::take(&mut client.startup));
    let mut session = Session {
        worker,
        client,
        opening: Opening {
            session: rand::random(),
            client: peer,
            is_secure,
            purpose,
            resumes: false,
            attempt: 0,
        },
        conversation,
        node: None,
        has_client_finished: false,
        needs_flush: false,
        has_grown: false,
        cancels: None,
        hold: None,
        cluster: None,
        pause: None,
        idle_return: None,
        last_review: 0,
    };
    shared.stats.sessions.inc();
    let login = poll_fn(|task| match session.advance(task) {
        Ok(()) if session.conversation.key.is_none() && session.opening.attempt <= 1 => {
            Poll::Pending
        }
        outcome => Poll::Ready(outcome),
    });
    let end = match slot.during(login).await {
        None => End::ClientGone,
        Some(Err(end)) => end,
        Some(Ok(())) => {
            shared.sessions.fetch_add(1, Relaxed);
            let end =
                poll_fn(|task| session.advance(task).err().map_or(Poll::Pending, Poll::Ready))
                    .await;
            shared.sessions.fetch_sub(1, Relaxed);
            end
        }
    };
    shared.stats.sessions.dec();
    (session.node, session.idle_return) = (None, None);
    let mut last = std::mem::take(&mut session.conversation.replies);
    match end {
        End::ClientGone => return,
        End::Finished => {}
        End::GivenUp(farewell) => last.extend(farewell.encode()),
        End::Failed(farewell) => {
            shared.stats.lost_sessions.inc();
            shared
                .stats
                .unknown_outcomes
                .inc_by(matches!(farewell, Farewell::OutcomeUnknown).into());
            // In the middle of a message, the connection's end has to say it all.
            if session.conversation.is_between_messages() {
                last.extend(farewell.encode());
            }
        }
    }
    Box::pin(farewell::close(&mut session.client.stream, &last)).await;
}

impl Session<'_> {
    /// Does all that can be done without waiting.
    fn advance(&mut self, task: &mut Context) -> Result<(), End> {
        let mut scratch = [MaybeUninit::uninit(); BUFFER_BYTES];
        let mut scratch = ReadBuf::uninit(&mut scratch);
        loop {
            let has_received = self.receive(task, &mut scratch)?;
            let has_written = self.write_to_client(task)?;
            let has_read = self.read_from_client(task, &mut scratch)?;
            let has_sent = self.send(task)?;
            if !(has_received || has_written || has_read || has_sent) {
                break;
            }
        }
        self.pass_cancel_on(task)?;
        let Conversation { requests, replies, .. } = &mut self.conversation;
        if self.has_grown && requests.is_empty() && replies.is_empty() {
            (*requests, *replies, self.has_grown) = (BytesMut::new(), BytesMut::new(), false);
        }
        Ok(())
    }

    fn read_from_client(&mut self, task: &mut Context, scratch: &mut ReadBuf) -> Result<bool, End> {
        if self.has_client_finished || self.conversation.requests.len() >= BUFFER_BYTES {
            return Ok(false);
        }
        scratch.clear();
        let Poll::Ready(read) = Pin::new(&mut self.client.stream).poll_read(task, scratch) else {
            return Ok(false);
        };
        // A client sends its next request only once its cancel has been taken, which must not strike that.
        self.pass_cancel_on(task)?;
        // What a client sent before it left still runs, as it would without a gateway, unless it has to wait.
        self.has_client_finished = read.is_err() || scratch.filled().is_empty();
        self.conversation.requests.extend_from_slice(scratch.filled());
        self.has_grown |= self.conversation.requests.len() > MAX_IDLE_BYTES;
        Ok(true)
    }

    fn write_to_client(&mut self, task: &mut Context) -> Result<bool, End> {
        let (replies, mut has_written) = (&mut self.conversation.replies, false);
        while !replies.is_empty()
            && let Poll::Ready(written) =
                Pin::new(&mut self.client.stream).poll_write(task, replies)
        {
            replies.advance(written.ok().filter(|&count| count > 0).ok_or(End::ClientGone)?);
            (has_written, self.needs_flush) = (true, true);
        }
        if self.needs_flush {
            self.needs_flush = Pin::new(&mut self.client.stream).poll_flush(task).is_pending();
        }
        Ok(has_written)
    }

    fn receive(&mut self, task: &mut Context, scratch: &mut ReadBuf) -> Result<bool, End> {
        let has_room = self.conversation.replies.len() < BUFFER_BYTES;
        let Some(node) = self.node.as_ref().filter(|_| has_room) else { return Ok(false) };
        scratch.clear();
        let Poll::Ready(received) = node.channel.poll_receive(task, scratch) else {
            return Ok(false);
        };
        let outcome = match received {
            Ok(0) if self.conversation.position() == Position::Busy => return Err(End::Finished),
            Ok(0) | Err(_) => return self.lose_node().map(|()| true),
            Ok(_) => self.conversation.handle_replies(scratch.filled()),
        };
        self.has_grown |= self.conversation.replies.len() > MAX_IDLE_BYTES;
        if let (None, Some(key)) = (&self.cancels, self.conversation.key) {
            self.cancels = self.worker.shared.cancels.register(key, task.waker());
        }
        match outcome {
            Ok(None) => {}
            Ok(Some(Outcome::Resumed)) => {
                self.idle_return = None;
                self.worker.shared.stats.moves.inc();
            }
            Ok(Some(Outcome::Refused(error))) if !farewell::is_passing(&error) => {
                return Err(End::Failed(Farewell::Refused(error)));
            }
            Ok(Some(Outcome::Released { is_cancelled: true })) => {
                if !self.withdraw()? {
                    return Err(End::GivenUp(Farewell::Cancelled));
                }
            }
            Ok(Some(Outcome::Released { .. } | Outcome::Refused(_))) => self.lose_node()?,
            Err(violation) => {
                tracing::warn!(%violation, "ending a session");
                return Err(End::Failed(Farewell::OutcomeUnknown));
            }
        }
        Ok(true)
    }

    /// Goes on without a node, if the client need not notice.
    #[cold]
    fn lose_node(&mut self) -> Result<(), End> {
        (self.node, self.idle_return) = (None, None);
        let pause = match self.conversation.position() {
            Position::Resuming if !self.conversation.requests.is_empty() => {
                Pause { timer: Box::pin(sleep(RETRY_AFTER)), ends_with_request: false }
            }
            Position::Free | Position::Resuming => Pause::while_idle(),
            Position::Busy if self.conversation.has_only_begun_login() => {
                return Err(End::Failed(Farewell::LoginInterrupted));
            }
            Position::Busy => return Err(End::Failed(Farewell::OutcomeUnknown)),
            Position::InTransaction => return Err(End::Failed(Farewell::RolledBack)),
            Position::Tied(reason) => return Err(End::Failed(Farewell::CannotMove(reason.into()))),
            Position::Returning => {
                let reason = "its node was lost while it sent requests back";
                return Err(End::Failed(Farewell::CannotMove(reason.into())));
            }
        };
        self.pause = Some(pause);
        Ok(())
    }

    /// Says whether the session has no node that would run a request.
    fn is_nowhere(&self) -> bool {
        self.node.is_none() || self.conversation.position() == Position::Resuming
    }

    fn send(&mut self, task: &mut Context) -> Result<bool, End> {
        let (is_nowhere, requests) = (self.is_nowhere(), &self.conversation.requests);
        let is_leaving = requests == TERMINATE || requests.is_empty() && self.has_client_finished;
        if is_leaving && is_nowhere {
            return Err(End::Finished);
        } else if let Some(node) = self.node.as_ref().filter(|_| is_leaving)
            && self.conversation.position() == Position::Free
        {
            // A channel that only closes leaves the session's ticket good for another.
            _ = node.channel.poll_send(task, TERMINATE);
            return Err(End::Finished);
        } else if (is_nowhere || self.hold.is_some())
            && !requests.is_empty()
            && self.review_hold(task)?
        {
            return Ok(true);
        }
        let (position, requests) = (self.conversation.position(), &self.conversation.requests);
        let is_idle = matches!(position, Position::Free | Position::Tied(_));
        let Some(node) = &self.node else { return self.find_node(task) };
        let bytes = self.conversation.sendable();
        if bytes.is_empty() {
            if requests.is_empty() && self.has_client_finished {
                node.channel.finish();
            }
            return Ok(false);
        }
        // A replica's session that cannot move stays for as long as its node will have it.
        let would_move = position == Position::Free || self.opening.purpose == Purpose::Writes;
        if is_idle && would_move && !node.route.suits(self.opening.purpose) && !self.must_stay(node)
        {
            return self.find_node(task);
        }
        // If the channel has ended, `receive` will find out how.
        let Poll::Ready(Ok(count @ 1..)) = node.channel.poll_send(task, bytes) else {
            return Ok(false);
        };
        if !is_nowhere {
            self.hold = None;
            self.worker
                .gather
                .note_request(&mut self.last_review, position == Position::InTransaction);
        }
        self.conversation.mark_sent(count);
        Ok(true)
    }

    /// Makes sure that requests which wait for a node are still wanted. One that ran late could overwrite
    /// what its application has written since. Says whether there is now something to tell the client.
    #[cold]
    fn review_hold(&mut self, task: &mut Context) -> Result<bool, End> {
        self.hold.get_or_insert_with(|| Hold {
            since: Instant::now(),
            probes: 0,
            is_cancelled: false,
        });
        self.pass_cancel_on(task)?;
        let Some(hold) = &mut self.hold else { return Ok(true) };
        let has_unread = self.conversation.requests.len() >= BUFFER_BYTES;
        if self.has_client_finished || has_unread && self.client.socket.has_peer_left() {
            return Err(End::GivenUp(Farewell::Abandoned));
        }
        // The end of the stream may be stuck on the client's machine, behind the rest of its request.
        let is_probe_due = has_unread && hold.probes <= hold.since.elapsed().as_secs();
        if is_probe_due {
            hold.probes += 1;
            self.conversation.replies.extend(farewell::probe());
        }
        Ok(is_probe_due)
    }

    /// Answers a cancel for the requests that wait for a node. Says whether that was possible.
    #[cold]
    fn withdraw(&mut self) -> Result<bool, End> {
        if !self.conversation.withdraw_requests(&farewell::cancelled()) {
            return Ok(false);
        }
        self.hold = None;
        self.lose_node().map(|()| true)
    }

    /// A reader keeps the node that it has, rather than leave it for one that cannot take it up.
    fn choose(&self) -> Choice {
        let could_stay = self.opening.purpose == Purpose::Reads && !self.is_nowhere();
        match self.worker.routes.choose(&self.need()) {
            Choice::Take(route, _) if could_stay && route.lacks_store.load(Relaxed) => Choice::Wait,
            choice => choice,
        }
    }

    fn need(&self) -> Need<'_> {
        let (Opening { purpose, resumes, .. }, cluster) = (self.opening.clone(), self.cluster);
        Need { purpose, identity: self.client.identity.as_ref(), resumes, cluster }
    }

    /// Says whether this is a reader on the writer, which no replica could take.
    #[cold]
    fn must_stay(&self, node: &Attachment) -> bool {
        node.route.suits(Purpose::Writes) && !matches!(self.choose(), Choice::Take(..))
    }

    /// Opens a channel to a node that suits the session, or waits for one. No request is under way.
    #[cold]
    fn find_node(&mut self, task: &mut Context) -> Result<bool, End> {
        let has_request = !self.conversation.requests.is_empty();
        if has_request && self.hold.is_none() {
            return self.review_hold(task).map(|_| true);
        } else if self.hold.as_ref().is_some_and(|hold| hold.since.elapsed() > HOLD_LIMIT) {
            return Err(End::Failed(Farewell::NoNode));
        }
        if let Some(pause) = &mut self.pause
            && !(has_request && pause.ends_with_request)
            && pause.timer.as_mut().poll(task).is_pending()
        {
            return Ok(false);
        }
        self.pause = None;
        let (route, cluster) = match self.choose() {
            Choice::Take(..) if self.hold.as_ref().is_some_and(|hold| hold.is_cancelled) => {
                return Err(End::GivenUp(Farewell::Cancelled));
            }
            Choice::Take(route, cluster) => (route, cluster),
            Choice::Wait => {
                self.worker.routes.wait(task.waker());
                return Ok(false);
            }
            Choice::Never(reason) => return Err(End::Failed(Farewell::CannotMove(reason.into()))),
        };
        if !has_request {
            self.idle_return = self.worker.idle_returns.try_acquire().ok();
            if self.idle_return.is_none() {
                self.pause = Some(Pause::while_idle());
                return Ok(true);
            }
        }
        match self.conversation.position() {
            Position::Tied(reason) => return Err(End::Failed(Farewell::CannotMove(reason.into()))),
            _ if self.opening.resumes => self.conversation.resume(),
            _ => {}
        }
        let channel = route.link.open(&self.opening);
        route.clients.lock().insert(channel.id(), self.client.socket.clone());
        self.node = Some(Attachment { route, channel });
        self.cluster = self.cluster.or(cluster);
        (self.opening.resumes, self.opening.attempt) =
            (true, self.opening.attempt.saturating_add(1));
        Ok(true)
    }

    #[inline]
    fn pass_cancel_on(&mut self, task: &mut Context) -> Result<(), End> {
        if self.cancels.as_ref().is_some_and(Registration::take) {
            self.handle_cancel(task)?;
        }
        Ok(())
    }

    #[cold]
    fn handle_cancel(&mut self, task: &mut Context) -> Result<(), End> {
        let has_requests = !self.conversation.requests.is_empty();
        if has_requests && (self.hold.is_some() || self.is_nowhere()) {
            // The answer is written in the task's next turn.
            task.waker().wake_by_ref();
            if self.withdraw()? {
                return Ok(());
            }
            // A node that is only slow keeps the cancel for these bytes, and the session need not end.
            // One of release 0.3.0, which names no cluster, would not.
            let may_wait = !self.is_nowhere() && self.cluster.is_some();
            match &mut self.hold {
                Some(hold) if may_wait => hold.is_cancelled = true,
                _ => return Err(End::GivenUp(Farewell::Cancelled)),
            }
        }
        let bytes = self.conversation.note_cancel();
        if let (Some(node), Some(key)) = (&self.node, self.conversation.key)
            && (has_requests || self.conversation.position() == Position::Busy)
        {
            node.route.link.signal(node.channel.id(), Signal::Cancel(key, bytes));
        }
        Ok(())
    }
}

/// This runs before the client's socket is closed, whose number another may then get.
impl Drop for Session<'_> {
    fn drop(&mut self) {
        *self.client.socket.lock() = None;
    }
}

impl Drop for Attachment {
    fn drop(&mut self) {
        self.route.clients.lock().remove(&self.channel.id());
    }
}
