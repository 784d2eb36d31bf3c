//! A client's socket, with or without TLS, and the outbox in front of it.

use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};

use bytes::{BufMut, BytesMut};
use ledgerline_log::prefetch::WorkingSet;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};

use crate::outbox::Outbox;

/// The end of the stream is not looked for behind more requests than this.
const MAX_READ_AHEAD: usize = 64 << 10;

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// After login, [`Socket::send`] is the only way to write, and it takes only what the outbox allows.
pub struct Socket {
    stream: Box<dyn Stream>,
    /// Read while looking for the end of the stream, and not yet asked for.
    ahead: BytesMut,
    pub outbox: Outbox,
    /// TLS may hold bytes that it has accepted.
    needs_flush: bool,
    /// The requests have stopped until the outbox has room.
    pub wants_room: bool,
}

impl Socket {
    pub fn new(stream: Box<dyn Stream>, outbox: Outbox) -> Self {
        Self { stream, ahead: BytesMut::new(), outbox, needs_flush: false, wants_room: false }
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
            return Poll::Ready(Ok(count));
        }
        input.reserve(most);
        pin!(self.stream.read_buf(&mut input.limit(most))).poll(task)
    }

    /// Says whether the client has closed the connection.
    #[cold]
    pub fn has_ended(&mut self, task: &mut Context) -> bool {
        while self.ahead.len() < MAX_READ_AHEAD {
            match pin!(self.stream.read_buf(&mut self.ahead)).poll(task) {
                Poll::Ready(Ok(1..)) => {}
                ended => return ended.is_ready(),
            }
        }
        false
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

    pub fn is_drained(&self) -> bool {
        self.outbox.is_empty() && !self.needs_flush
    }

    pub fn into_stream(self) -> Box<dyn Stream> {
        self.stream
    }
}
