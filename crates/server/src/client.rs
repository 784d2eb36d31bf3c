//! The client, as the requests of its connection see it: messages from it, and replies for it.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use bytes::BytesMut;
use ledgerline_log::prefetch::WorkingSet;
use ledgerline_memory::{Account, Charge};
use ledgerline_sql::ResultColumn;
use ledgerline_sql::session::{Clearance, Formats, Notice, Output, Tag};
use ledgerline_value::{self as value, Result, Value, error, state};
use parking_lot::Mutex;

use crate::overload::Backlog;
use crate::replies::Replies;
use crate::requests::{Fields, Frame, kind, take_frame, violation};
use crate::socket::Socket;

/// A read asks for more each time that one was filled, so only busy connections have big buffers.
const SMALLEST_READ: usize = 1 << 10;
const LARGEST_READ: usize = 64 << 10;
/// A long result goes to the outbox in pieces of about this size.
const PIECE_BYTES: usize = 32 << 10;

pub struct Client<'a> {
    socket: &'a Mutex<Socket>,
    pub input: BytesMut,
    /// How many bytes have been added to `input` in all.
    pub bytes_read: u64,
    /// This charge covers the largest message since the input buffer was last freed.
    input_memory: Charge,
    read_size: usize,
    /// The input buffer has been grown, and is freed once the client falls silent.
    has_grown: bool,
    pub backlog: Backlog<'a>,
    /// Written, and not yet in the outbox.
    pub replies: Replies,
    /// This charge covers the largest piece of a result since the client last fell silent. The
    /// outbox holds no more than one, for as long as the client does not read it.
    output_memory: Charge,
    /// This counts the requests since the task last had to wait for the client.
    pub requests_this_turn: u32,
    /// Bytes have been read that the engine has yet to admit.
    pub has_new_input: bool,
    /// This is true once the client has gone, or has sent something after which none of its bytes
    /// can be trusted.
    pub is_broken: bool,
}

impl<'a> Client<'a> {
    pub fn new(
        socket: &'a Mutex<Socket>,
        input: BytesMut,
        account: &Arc<Account>,
        replies: Replies,
        backlog: Backlog<'a>,
    ) -> Self {
        Self {
            socket,
            bytes_read: input.len() as u64,
            input,
            input_memory: account.charge(),
            output_memory: account.charge(),
            read_size: SMALLEST_READ,
            has_grown: false,
            backlog,
            replies,
            requests_this_turn: 0,
            has_new_input: true,
            is_broken: false,
        }
    }

    /// Polls for the client's next message. Gives `None` once the client has gone.
    #[inline]
    pub fn poll_frame(&mut self, task: &mut Context) -> Poll<Result<Option<Frame>>> {
        loop {
            match take_frame(&mut self.input, true) {
                Ok(None) => {}
                frame => return Poll::Ready(self.decoded(frame)),
            }
            if let Err(exhausted) = self.input_memory.cover(self.input.len()) {
                // The rest of the message will not be read, so no later one can be found.
                self.is_broken = true;
                return Poll::Ready(Err(exhausted.into()));
            }
            if !ready!(self.poll_input(task)) {
                self.is_broken = true;
                return Poll::Ready(Ok(None));
            }
        }
    }

    /// Reads more input. Gives false once the client has gone.
    #[inline]
    pub fn poll_input(&mut self, task: &mut Context) -> Poll<bool> {
        let read = self.socket.lock().poll_read(task, &mut self.input, self.read_size);
        self.has_new_input |= read.is_ready();
        if let Poll::Ready(Ok(count)) = read {
            self.bytes_read += count as u64;
        }
        match read {
            Poll::Ready(Ok(count)) if count == self.read_size => {
                self.read_size = LARGEST_READ.min(count * 4);
                self.has_grown = true;
                self.backlog.grew(Instant::now());
            }
            Poll::Ready(Ok(1..)) => self.backlog.emptied(),
            Poll::Ready(_) => return Poll::Ready(false),
            Poll::Pending => {
                self.fall_silent();
                return Poll::Pending;
            }
        }
        Poll::Ready(true)
    }

    #[inline]
    fn fall_silent(&mut self) {
        self.backlog.emptied();
        self.requests_this_turn = 0;
        self.output_memory.shrink_to(0);
        if self.has_grown && self.input.is_empty() {
            self.input = BytesMut::new();
            self.input_memory.shrink_to(0);
            self.read_size = SMALLEST_READ.max(self.read_size - self.read_size / 4);
            self.has_grown = self.read_size > SMALLEST_READ;
        }
    }

    /// Returns how many bytes have been read from the stream, and are in no message that was taken.
    #[inline]
    pub fn unread_bytes(&self) -> usize {
        self.input.len() + self.socket.lock().bytes_read_ahead()
    }

    /// Says whether the client is known to have closed the connection. If not, the task is woken when it does.
    pub fn has_left(&self, task: &mut Context) -> bool {
        self.socket.lock().has_ended(task, || false)
    }

    /// Says whether the outbox has dropped replies, and so the session is ending for a reason that is not its own.
    pub fn is_cut_off(&self) -> bool {
        self.socket.lock().outbox.is_sealed()
    }

    /// Takes those of them that the socket does not hold.
    pub fn take_input(&mut self) -> BytesMut {
        std::mem::take(&mut self.input)
    }

    /// Notes whether a message was malformed.
    #[inline]
    pub fn decoded<T>(&mut self, decoded: Result<T>) -> Result<T> {
        decoded.inspect_err(|error| self.is_broken |= error.state == state::PROTOCOL_VIOLATION)
    }

    #[inline]
    pub fn has_much_to_say(&self) -> bool {
        self.replies.0.len() >= PIECE_BYTES
    }

    #[inline]
    pub fn queue_replies(&mut self, clearance: Clearance) {
        self.socket.lock().outbox.push(&mut self.replies, clearance);
    }

    /// The same for the replies that a group has written, which are for so many `commits`.
    #[inline]
    pub fn queue_group_replies(
        &mut self,
        replies: &mut Replies,
        clearance: Clearance,
        commits: u32,
    ) {
        self.socket.lock().outbox.push_commits(replies, clearance, commits);
    }

    /// Says whether the request is pipelined behind a reply that has not been sent.
    #[inline]
    pub fn begin_request(&mut self) -> bool {
        let outbox = &mut self.socket.lock().outbox;
        outbox.timed_request = crate::stages::sample_request();
        !outbox.is_empty()
    }

    /// Call as calls go to a group. Gives what [`Self::begin_request`] does.
    #[inline]
    pub fn begin_calls(&mut self, may_commit: bool) -> bool {
        let outbox = &mut self.socket.lock().outbox;
        if may_commit {
            outbox.timed_request = crate::stages::sample_request();
        }
        !outbox.is_empty()
    }

    /// Says whether the outbox has room for more replies. If not, the task is woken once it has.
    #[inline]
    pub fn has_room(&mut self) -> bool {
        let mut socket = self.socket.lock();
        socket.wants_room = socket.outbox.is_full();
        !socket.wants_room
    }

    /// Charges the replies to the memory budget. If there is no memory for them, takes back what
    /// was written from `start` on.
    #[inline]
    fn charge_for_replies(&mut self, start: usize) -> Result<()> {
        let beyond_a_piece = self.replies.0.len().saturating_sub(2 * PIECE_BYTES);
        self.output_memory.cover(beyond_a_piece).map_err(|exhausted| {
            self.replies.0.truncate(start);
            self.replies.0.shrink_to_fit();
            exhausted.into()
        })
    }

    pub fn add_working_set(&self, set: &mut WorkingSet) {
        set.add(self);
        self.socket.lock().add_working_set(set);
        set.add_buffer(&self.input, self.input.capacity());
        set.add_buffer(&self.replies.0, self.replies.0.capacity());
    }

    /// Says whether the oldest reply in the outbox has yet to become durable.
    #[inline]
    pub fn has_held_reply(&self) -> bool {
        self.socket.lock().outbox.is_blocked()
    }

    pub fn awaits_reply(&self) -> bool {
        !self.socket.lock().outbox.is_empty()
    }
}

impl Output for Client<'_> {
    fn describe(&mut self, columns: &[ResultColumn], formats: &Formats) {
        self.replies.columns(Some((columns, formats)));
    }

    #[inline]
    fn row(
        &mut self,
        env: &value::Context,
        columns: &[ResultColumn],
        formats: &Formats,
        row: &[Value],
    ) -> Result<()> {
        let before = self.replies.0.len();
        self.replies.row(env, columns, formats, row)?;
        self.charge_for_replies(before)
    }

    fn complete(&mut self, tag: &Tag) {
        self.replies.complete(tag);
    }

    fn notice(&mut self, notice: &Notice) {
        self.replies.report(b'N', notice.severity.as_str(), &notice.fields);
    }

    fn notification(&mut self, sender: i32, channel: &str, payload: &str) {
        self.replies.notification(sender, channel, payload);
    }

    #[inline]
    fn is_full(&self) -> bool {
        self.has_much_to_say()
    }

    fn release(&mut self, clearance: Clearance) -> impl Future<Output = Result<()>> {
        // Before the future is first polled, since it may be dropped, and the clearance must not be.
        self.queue_replies(clearance);
        poll_fn(|_| if self.has_room() { Poll::Ready(Ok(())) } else { Poll::Pending })
    }

    fn start_copy(&mut self, from_client: bool, binary: bool, columns: usize) {
        self.replies.start_copy(from_client, binary, columns);
    }

    fn start_copy_both(&mut self) {
        self.replies.message(b'W', |body| body.extend([0; 3]));
    }

    fn copy_out(&mut self, data: &[u8]) -> Result<()> {
        let before = self.replies.0.len();
        self.replies.message(b'd', |body| body.extend_from_slice(data));
        self.charge_for_replies(before)
    }

    fn end_copy_out(&mut self) {
        self.replies.bare(b'c');
    }

    async fn copy_in(&mut self, data: &mut Vec<u8>) -> Result<bool> {
        loop {
            let frame = poll_fn(|task| self.poll_frame(task)).await?;
            // A long COPY is one request, and no sign of overload.
            self.backlog.emptied();
            let Some(Frame { kind, body }) = frame else {
                return Err(error!(
                    CONNECTION_FAILURE,
                    "unexpected EOF on client connection during COPY"
                ));
            };
            match kind {
                kind::COPY_DATA => {
                    data.extend_from_slice(&body);
                    return Ok(true);
                }
                kind::COPY_DONE => return Ok(false),
                kind::COPY_FAIL => {
                    let reason = self.decoded(Fields(&body).string())?;
                    return Err(error!(QUERY_CANCELED, "COPY from stdin failed: {reason}"));
                }
                // Drivers send these after every Execute, before they know that it is a COPY.
                kind::FLUSH | kind::SYNC => {}
                _ => {
                    return self.decoded(Err(violation(format_args!(
                        "unexpected message type {kind} during COPY"
                    ))));
                }
            }
        }
    }
}
