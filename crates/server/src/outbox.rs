//! Replies that have been written and may not leave yet. This file is rule R2 at the socket.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::future::BoxFuture;
use ledgerline_catalog::engine_error;
use ledgerline_engine::Error;
use ledgerline_engine::usage::WaitEvent;
use ledgerline_log::prefetch::WorkingSet;
use ledgerline_sql::session::{Backend, Clearance, Interrupt};
use ledgerline_value::{Result, SqlError, error};
use tokio::time::{Instant, Sleep, sleep_until};

use crate::balancer::LoopAssignment;
use crate::replies::Replies;
use crate::stages::StageTimes;

/// A connection that holds this much runs no further request. It is some 1,500 short replies.
const MAX_HELD_BYTES: usize = 128 << 10;
/// An empty buffer that is larger is freed.
const MAX_IDLE_BYTES: usize = 16 << 10;
/// A cancel that finds a reply held lets it come if it soon will. Giving up costs the connection.
/// A shorter timeout gives a read this long too, since every read is held for a round trip (R11).
const CANCEL_GRACE: Duration = Duration::from_millis(500);

/// One connection's encoded replies, in order, from when they are written until the socket has
/// taken them.
pub struct Outbox {
    /// Invariant: `sent <= cleared <= bytes.len()`, and `holds` covers exactly what is past `cleared`.
    bytes: Vec<u8>,
    /// The bytes before this have been written to the socket.
    sent: usize,
    /// Only the bytes before this may be written to the socket.
    cleared: usize,
    /// The runs of replies that wait for a ticket, oldest first.
    holds: VecDeque<Hold>,
    /// The wait for the first hold's ticket. It is made only if that ticket is found not ready.
    waiting: Option<BoxFuture<'static, Result<(), Error>>>,
    /// Fires at the first hold's `give_up`.
    timer: Option<Pin<Box<Sleep>>>,
    /// Nothing more will be taken: the connection's last message is in `bytes`, or it is gone.
    is_sealed: bool,
    backend: Arc<Backend>,
    assignment: Arc<LoopAssignment>,
    stages: Arc<StageTimes>,
    /// This is when the running request began, if it is in the sample whose stages are timed.
    pub timed_request: Option<std::time::Instant>,
    /// This is when the reply to such a request's commit was cleared, until it has been written.
    timed_reply: Option<Instant>,
}

/// A run of `length` bytes of replies, which may leave once its clearance's ticket is ready.
struct Hold {
    length: usize,
    clearance: Clearance,
    /// How many commits the replies acknowledge.
    commits: u32,
    since: Instant,
    /// This is when a statement timeout or a cancel ends the wait, and with it the connection.
    give_up: Option<Instant>,
    /// This says whether the reply answers a commit that is in the sample whose stages are timed.
    is_timed: bool,
}

impl Hold {
    fn give_up_soon(&mut self) {
        let soon = Instant::now() + CANCEL_GRACE;
        self.give_up = Some(self.give_up.map_or(soon, |at| at.min(soon)));
    }
}

/// When the statement's timeout ends a wait that begins `now`. Only a commit that is found waiting at
/// its deadline is given up at once: storage has had no time at all for a reply that is already late.
fn give_up_time(clearance: &Clearance, now: Instant) -> Option<Instant> {
    let deadline = clearance.deadline?;
    let awaits_commit =
        || clearance.has_commit && clearance.ticket.for_durability().check().is_none();
    let is_firm = deadline >= now + CANCEL_GRACE || deadline > now && awaits_commit();
    Some(if is_firm { deadline } else { now + CANCEL_GRACE })
}

impl Outbox {
    pub fn new(
        backend: Arc<Backend>,
        assignment: Arc<LoopAssignment>,
        stages: Arc<StageTimes>,
    ) -> Self {
        let bytes = Vec::new();
        let holds = VecDeque::new();
        Self {
            bytes,
            sent: 0,
            cleared: 0,
            holds,
            waiting: None,
            timer: None,
            is_sealed: false,
            backend,
            assignment,
            stages,
            timed_request: None,
            timed_reply: None,
        }
    }

    /// Takes all of `replies`. They will leave after those before them, once `clearance`'s ticket
    /// is ready. If that takes the statement past its deadline, the connection is ended instead.
    #[inline]
    pub fn push(&mut self, replies: &mut Replies, clearance: Clearance) {
        let commits = clearance.has_commit.into();
        // A group's replies come here only once they are durable, so their time says nothing of execution.
        if let Some(began) = self.timed_request.filter(|_| clearance.has_commit) {
            self.stages.execution.observe(began.elapsed());
        }
        self.push_commits(replies, clearance, commits);
    }

    /// The same for the replies to several requests, of which so many have committed.
    pub fn push_commits(&mut self, replies: &mut Replies, clearance: Clearance, commits: u32) {
        let length = replies.0.len();
        if self.is_sealed {
            return replies.0.clear();
        } else if self.bytes.is_empty() {
            std::mem::swap(&mut self.bytes, &mut replies.0);
        } else {
            self.bytes.append(&mut replies.0);
        }
        if self.holds.is_empty()
            && !clearance.has_commit
            && clearance.ticket.check() == Some(Ok(()))
        {
            self.cleared += length;
        } else {
            let since = Instant::now();
            let began = self.timed_request.take_if(|_| clearance.has_commit);
            let (give_up, is_canceled) = (give_up_time(&clearance, since), clearance.is_canceled);
            self.holds.push_back(Hold {
                length,
                clearance,
                commits,
                since,
                give_up,
                is_timed: began.is_some(),
            });
            if is_canceled {
                for hold in &mut self.holds {
                    hold.give_up_soon();
                }
            }
        }
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.bytes.len() - self.sent >= MAX_HELD_BYTES
    }

    pub fn is_sealed(&self) -> bool {
        self.is_sealed
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Says whether the first of the held replies must go on waiting.
    #[inline]
    pub fn is_blocked(&self) -> bool {
        self.holds.front().is_some_and(|hold| hold.clearance.ticket.check().is_none())
    }

    /// What keeps the replies that are still here after an attempt to send them.
    #[inline]
    pub fn wait_event(&self) -> Option<WaitEvent> {
        if self.sent < self.cleared {
            return Some(WaitEvent::ClientWrite);
        }
        (!self.holds.is_empty()).then_some(WaitEvent::Quorum)
    }

    /// Has the commits that the held replies depend on shipped ahead of the usual batching.
    pub fn hurry(&self) {
        if let Some(last) = self.holds.back() {
            last.clearance.ticket.hurry();
        }
    }

    pub fn add_working_set(&self, set: &mut WorkingSet) {
        set.add_buffer(&self.bytes, self.bytes.capacity());
        set.add_buffer(self.holds.as_slices().0, self.holds.capacity());
        set.add_arc(&self.assignment);
    }

    /// The bytes that may be sent now. The task is woken when there may be more.
    #[inline]
    pub fn sendable(&mut self, task: &mut Context) -> &[u8] {
        while let Some(Poll::Ready(verdict)) =
            (!self.holds.is_empty()).then(|| self.poll_first(task))
        {
            self.waiting = None;
            self.timer = None;
            match verdict {
                Ok(()) => self.clear_first(),
                Err(error) => self.abandon(error),
            }
        }
        &self.bytes[self.sent..self.cleared]
    }

    /// Polls the oldest hold. It is ready with `Ok` when its replies may leave, and with an error
    /// when they never will: the ticket failed, or a timeout or an interrupt ended the wait.
    fn poll_first(&mut self, task: &mut Context) -> Poll<Result<()>> {
        let first = &mut self.holds[0];
        let ticket = &first.clearance.ticket;
        let verdict = ticket.check().map(Poll::Ready).unwrap_or_else(|| {
            let waiting = self
                .waiting
                .get_or_insert_with(|| Box::pin(self.assignment.read_waiters.wait(ticket.clone())));
            waiting.as_mut().poll(task)
        });
        if verdict.is_ready() {
            return verdict.map_err(|error| match error {
                Error::Deposed => self.unless_terminated(engine_error(error)),
                _ => engine_error(error),
            });
        }
        if self.backend.check_interrupt().is_err() {
            first.give_up_soon();
        }
        let Some(at) = first.give_up else { return Poll::Pending };
        self.timer.take_if(|timer| timer.deadline() != at);
        ready!(self.timer.get_or_insert_with(|| Box::pin(sleep_until(at))).as_mut().poll(task));
        let canceled = error!(QUERY_CANCELED, "canceled while waiting for storage");
        Poll::Ready(Err(self.unless_terminated(canceled)))
    }

    /// Gives the reason why the session is being ended, if it is, and otherwise `error`. A client
    /// that is told of a cancel or a conflict would not think to connect to another node.
    #[cold]
    fn unless_terminated(&self, error: SqlError) -> SqlError {
        self.backend
            .check_interrupt()
            .err()
            .filter(|_| self.backend.is_terminated())
            .unwrap_or(error)
    }

    /// Lets the oldest hold's bytes be sent, and records how long they waited.
    fn clear_first(&mut self) {
        let Some(hold) = self.holds.pop_front() else { return };
        self.cleared += hold.length;
        if hold.clearance.has_commit {
            self.assignment.counters.record_commits(hold.commits, hold.since.elapsed());
        }
        if hold.is_timed
            && let Some(durable_for) = hold.clearance.ticket.durable_for()
        {
            self.stages.waking.observe(durable_for);
            self.timed_reply.get_or_insert_with(Instant::now);
        }
    }

    /// The held replies can never be sent. Later requests have run on the strength of them, so the
    /// session no longer matches what its client knows, and the connection must end.
    #[cold]
    fn abandon(&mut self, cause: SqlError) {
        let drops_commit = self.holds.iter().any(|hold| hold.clearance.follows_commit);
        let error = self.backend.last_error(cause, drops_commit);
        let mut last = Replies::default();
        last.error(&error, true);
        self.bytes.truncate(self.cleared);
        self.bytes.extend(last.0);
        self.seal();
    }

    /// Drops every reply and ends the session, because the socket has failed.
    #[cold]
    pub fn discard(&mut self) {
        self.bytes.clear();
        self.sent = 0;
        self.seal();
    }

    fn seal(&mut self) {
        self.holds.clear();
        self.cleared = self.bytes.len();
        self.is_sealed = true;
        self.backend.interrupt(Interrupt::Terminate);
    }

    /// Records that the socket took `count` of the bytes from [`Outbox::sendable`].
    #[inline]
    pub fn mark_sent(&mut self, count: usize) {
        self.sent += count;
        if let Some(cleared) = self.timed_reply.take_if(|_| self.sent == self.cleared) {
            self.stages.reply.observe(cleared.elapsed());
        }
        // Moving the rest down costs no more than what was sent since the last time.
        if self.sent * 2 >= self.bytes.len() {
            self.bytes.drain(..self.sent);
            self.cleared -= std::mem::take(&mut self.sent);
        }
        if self.bytes.is_empty() && self.bytes.capacity() > MAX_IDLE_BYTES {
            self.bytes = Vec::new();
            self.holds.shrink_to_fit();
        }
    }
}
