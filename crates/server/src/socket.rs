//! A client's socket, with or without TLS, and the outbox in front of it.

use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::{BufMut, BytesMut};
use ledgerline_log::prefetch::WorkingSet;
use ledgerline_memory::Charge;
use ledgerline_sql::session::Severity;
use ledgerline_value::{SqlError, state};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};

use crate::outbox::Outbox;
use crate::replies::Replies;

/// The end of the stream is looked for behind this much of the client's requests.
const UNCHARGED_READ_AHEAD: usize = 64 << 10;
/// The same, while the node has plenty of memory.
const MAX_READ_AHEAD: usize = 1 << 20;
/// A statement that computes is probably just slower than its client. That is probed only after so many checks.
const BUSY_STALLS: u32 = 60;

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// After login, [`Socket::send`] is the only way to write a reply, and it takes only what the outbox allows.
pub struct Socket {
    stream: Box<dyn Stream>,
    /// Read while looking for the end of the stream, and not yet asked for.
    ahead: BytesMut,
    ahead_memory: Charge,
    /// How often `ahead` has been found full since any of it was asked for.
    stalls: u32,
    /// The rest of a message that is partly sent, and so goes before any reply.
    probe: Vec<u8>,
    pub outbox: Outbox,
    /// TLS may hold bytes that it has accepted.
    needs_flush: bool,
    /// The requests have stopped until the outbox has room.
    pub wants_room: bool,
}

impl Socket {
    pub fn new(stream: Box<dyn Stream>, outbox: Outbox, ahead_memory: Charge) -> Self {
        Self {
            stream,
            ahead: BytesMut::new(),
            ahead_memory,
            stalls: 0,
            probe: Vec::new(),
            outbox,
            needs_flush: false,
            wants_room: false,
        }
    }

    /// Appends up to `most` bytes, and gives their number; 0 at the end.
    #[inline]
    pub fn poll_read(
        &mut self,
        task: &mut Context,
        input: &mut BytesMut,
        most: usize,
    ) -> Poll<io::Result<usize>> {
        if !self.ahead.is_empty() {
            let count = most.min(self.ahead.len());
            input.extend_from_slice(&self.ahead.split_to(count));
            self.stalls = 0;
            if self.ahead.is_empty() {
                self.ahead = BytesMut::new();
                self.ahead_memory.shrink_to(0);
            }
            return Poll::Ready(Ok(count));
        }
        input.reserve(most);
        pin!(self.stream.read_buf(&mut input.limit(most))).poll(task)
    }

    /// Says whether the client is known to have closed the connection. Call it once a second.
    #[cold]
    pub fn has_ended(&mut self, task: &mut Context, is_waiting: impl FnOnce() -> bool) -> bool {
        while self.ahead.len() < UNCHARGED_READ_AHEAD
            || self.ahead.len() < MAX_READ_AHEAD
                && self.ahead_memory.cover_if_plenty(2 * self.ahead.capacity())
        {
            match pin!(self.stream.read_buf(&mut self.ahead)).poll(task) {
                Poll::Ready(Ok(1..)) => {}
                ended => return ended.is_ready(),
            }
        }
        self.stalls = self.stalls.saturating_add(1);
        let is_due = self.stalls > BUSY_STALLS || self.stalls > 1 && is_waiting();
        is_due && self.refuses_probe(task)
    }

    /// The end of the stream may be stuck on the client's machine, behind requests that we have no room for.
    /// A closed socket answers any data with a reset, which fails the next write. So this sends a notice,
    /// which is allowed between any two replies. A byte at a time makes one last for minutes.
    fn refuses_probe(&mut self, task: &mut Context) -> bool {
        if !self.outbox.sendable(task).is_empty() {
            return false;
        }
        if self.probe.is_empty() {
            let message =
                "checking that the client is still connected, since its requests are piling up";
            let mut notice = Replies::default();
            notice.report(
                b'N',
                Severity::Debug.as_str(),
                &SqlError::new(state::SUCCESSFUL_COMPLETION, message),
            );
            self.probe = notice.0;
        }
        matches!(self.send_probe(task, 1), Poll::Ready(false))
    }

    /// Writes up to `most` bytes of the probe. Gives false if the socket has failed.
    #[cold]
    fn send_probe(&mut self, task: &mut Context, most: usize) -> Poll<bool> {
        let written = ready!(Pin::new(&mut self.stream).poll_write(task, &self.probe[..most]));
        let Ok(count @ 1..) = written else { return Poll::Ready(false) };
        self.probe.drain(..count);
        self.needs_flush = true;
        Poll::Ready(true)
    }

    /// Writes all that may be written now, usually in one system call. Says whether there was any.
    pub fn send(&mut self, task: &mut Context) -> bool {
        let mut has_sent = false;
        loop {
            let stream = Pin::new(&mut self.stream);
            let bytes = self.outbox.sendable(task);
            if bytes.is_empty() {
                break;
            }
            if !self.probe.is_empty() {
                match self.send_probe(task, self.probe.len()) {
                    Poll::Ready(true) => {}
                    Poll::Ready(false) => self.outbox.discard(),
                    Poll::Pending => break,
                }
                continue;
            }
            match stream.poll_write(task, bytes) {
                Poll::Ready(Ok(count @ 1..)) => {
                    self.outbox.mark_sent(count);
                    self.needs_flush = true;
                    has_sent = true;
                }
                Poll::Ready(_) => self.outbox.discard(),
                Poll::Pending => break,
            }
        }
        if self.needs_flush {
            self.needs_flush = Pin::new(&mut self.stream).poll_flush(task).is_pending();
        }
        if self.wants_room && !self.outbox.is_full() {
            self.wants_room = false;
            task.waker().wake_by_ref();
        }
        has_sent
    }

    pub fn add_working_set(&self, set: &mut WorkingSet) {
        set.add(self);
        set.add(&*self.stream);
        self.outbox.add_working_set(set);
    }

    pub fn bytes_read_ahead(&self) -> usize {
        self.ahead.len()
    }

    pub fn is_drained(&self) -> bool {
        self.outbox.is_empty() && !self.needs_flush
    }

    pub fn into_stream(self) -> Box<dyn Stream> {
        self.stream
    }
}
