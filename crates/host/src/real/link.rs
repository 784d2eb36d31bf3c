//! One link's queue, and the moving of its bytes while it has a connection.
//!
//! A sender writes to the socket itself when nothing is queued, so the usual message costs one
//! system call and wakes no task. Only when the socket is full do messages queue, and the link's
//! task then writes many of them in each call.
//!
//! The task also reads, unless the link's owner polls it. Then the socket's low-water mark keeps the
//! kernel from waking the task, except for a backlog that the owner needs help with. Nor does it read
//! a link that a dedicated thread has made its own (`own_links.rs`).

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{self, BufRead, IoSlice, Read, Write};
use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::{Notify, mpsc};

use super::frame::{self, HEADER_BYTES, Splitter};
use super::own_links::OwnLinks;
use super::tcp_info::TcpInfo;
use crate::{Counter, Inbox, Link, MAX_MESSAGE_BYTES, Metrics, Route, Transfer};

/// Past this a link drops what it is given, so a stuck peer cannot use up the sender's memory.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// A larger message is written by the link's task, so that its sender is not held up.
const MAX_DIRECT_BYTES: usize = 1 << 20;
const FRAMES_PER_WRITE: usize = 64;
const READ_BYTES: usize = 128 << 10;
/// While a link is polled, its task is woken once this much is waiting. That is enough to repay the
/// wake-up, and it shares the work out when one thread cannot keep up.
const POLLED_LOW_WATER_BYTES: libc::c_int = 32 << 10;

thread_local! {
    /// Shared by all the links that a thread reads, as a writer has thousands.
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES]);
}

#[derive(Clone)]
pub(super) struct Traffic {
    messages_sent: Counter,
    bytes_sent: Counter,
    bytes_received: Counter,
    dropped: Counter,
}

impl Traffic {
    pub(super) fn new(metrics: &Metrics) -> Self {
        Self {
            messages_sent: metrics.counter("net_sent_messages", "Messages sent to other nodes"),
            bytes_sent: metrics.counter("net_sent_bytes", "Bytes sent to other nodes"),
            bytes_received: metrics.counter("net_received_bytes", "Bytes from other nodes"),
            dropped: metrics.counter("net_dropped_messages", "Messages refused by a full link"),
        }
    }
}

/// Tokio watches a socket only for what the link's task does with it.
type Socket = AsyncFd<std::net::TcpStream>;

/// A greeted, and perhaps encrypted, socket.
pub(super) struct Connection {
    pub(super) socket: Arc<Socket>,
    tls: Option<Box<rustls::Connection>>,
    /// The thread that reads the socket, if that is not left to the link's task.
    reader: Option<Arc<OwnLinks>>,
    /// The reading at which the last [`Transfer`] ended.
    reported: TcpInfo,
}

impl Connection {
    #[expect(unsafe_code, reason = "tokio's own sockets wake a thread for all that arrives")]
    pub(super) fn new(
        socket: std::net::TcpStream,
        tls: Option<rustls::Connection>,
        reader: Option<Arc<OwnLinks>>,
    ) -> io::Result<Self> {
        let interest = match reader {
            Some(_) => Interest::WRITABLE,
            None => Interest::WRITABLE | Interest::READABLE,
        };
        // SAFETY: the stream owns its descriptor, and is never replaced, since it is shared from here on.
        let socket = Arc::new(unsafe { AsyncFd::register_with_interest(socket, interest) }?);
        Ok(Self { socket, tls: tls.map(Box::new), reader, reported: TcpInfo::default() })
    }
}

/// A link's users each hold a handle. Dropping the last one tells the link's task to end.
pub(super) struct Handle(pub(super) Arc<Channel>);

pub(super) struct Channel {
    outbox: Mutex<Outbox>,
    /// Present while there is a connection. Locked before `outbox`.
    intake: Mutex<Option<Intake>>,
    queued_bytes: AtomicUsize,
    broken: AtomicBool,
    /// The last attempt to connect was refused.
    pub(super) refused: AtomicBool,
    /// Signalled when a sender leaves bytes for the task to write.
    backlog: Notify,
    pub(super) abandoned: Notify,
    traffic: Traffic,
}

#[derive(Default)]
struct Outbox {
    connection: Option<Connection>,
    frames: VecDeque<([u8; HEADER_BYTES], Bytes)>,
    /// How much of the first frame this connection has taken.
    written: usize,
    /// The task has been told to write, so senders only queue.
    backlogged: bool,
}

/// The receiving side of a connection, which the link's task and a polling owner share.
struct Intake {
    socket: Arc<Socket>,
    is_encrypted: bool,
    splitter: Splitter,
    /// The socket's low-water mark is raised.
    is_polled: bool,
}

impl Intake {
    fn set_polled(&mut self, is_polled: bool) {
        if std::mem::replace(&mut self.is_polled, is_polled) != is_polled {
            let bytes = if is_polled { POLLED_LOW_WATER_BYTES } else { 1 };
            if set_low_water_mark(&self.socket, bytes).is_err() && !is_polled {
                // Messages would otherwise be left waiting for ever.
                self.abort();
            }
        }
    }

    /// Shuts the socket down. The link's task then finds the connection closed, and deals with that
    /// as usual.
    fn abort(&self) {
        SockRef::from(&*self.socket).shutdown(Shutdown::Both).ok();
    }
}

impl Handle {
    /// Queues the messages, and writes them too if `directly`. False if any was dropped.
    #[inline]
    fn submit(&self, messages: impl Iterator<Item = Bytes>, directly: bool) -> bool {
        let channel = &self.0;
        if self.is_broken() {
            return false;
        }
        let mut outbox = None;
        let mut all_taken = true;
        for message in messages {
            let is_oversize = message.len() > MAX_MESSAGE_BYTES;
            if is_oversize {
                // Unlike a full queue, this does not pass, however often the message is sent again.
                tracing::error!(
                    bytes = message.len(),
                    "dropped a message that is too large to send"
                );
            }
            if is_oversize || self.queued_bytes() >= MAX_QUEUED_BYTES {
                channel.traffic.dropped.inc();
                all_taken = false;
                continue;
            }
            let header = frame::header(&message);
            let size = HEADER_BYTES + message.len();
            channel.traffic.messages_sent.inc();
            channel.traffic.bytes_sent.inc_by(size as u64);
            let outbox = outbox.get_or_insert_with(|| channel.outbox.lock());
            channel.queued_bytes.fetch_add(size, Relaxed);
            outbox.frames.push_back((header, message));
        }
        if let Some(mut outbox) = outbox.filter(|outbox| !outbox.backlogged) {
            let directly = directly && self.queued_bytes() <= MAX_DIRECT_BYTES;
            // Any error is left for the task, which meets it again and closes the connection.
            if !directly || outbox.write(&channel.queued_bytes).is_err() {
                outbox.backlogged = true;
                channel.backlog.notify_one();
            }
        }
        all_taken
    }
}

impl Route for Handle {
    fn send(&self, message: Bytes) -> bool {
        self.submit(std::iter::once(message), true)
    }

    fn send_soon(&self, message: Bytes) -> bool {
        self.submit(std::iter::once(message), false)
    }

    fn send_all(&self, messages: &mut Vec<Bytes>) {
        self.submit(messages.drain(..), true);
    }

    fn poll(&self, messages: &mut Vec<Bytes>) {
        let Some(mut intake) = self.0.intake.try_lock() else { return };
        let Some(connected) = intake.as_mut() else { return };
        connected.set_polled(true);
        if self.0.read_now(connected, messages).is_err() {
            connected.abort();
            *intake = None;
        }
    }

    fn stop_polling(&self) {
        if let Some(intake) = self.0.intake.lock().as_mut() {
            intake.set_polled(false);
        }
    }

    fn queued_bytes(&self) -> usize {
        self.0.queued_bytes.load(Relaxed)
    }

    fn is_broken(&self) -> bool {
        self.0.broken.load(Relaxed)
    }

    fn take_transfer(&self) -> Option<Transfer> {
        let mut outbox = self.0.outbox.lock();
        let connection = outbox.connection.as_mut()?;
        let info = TcpInfo::read(connection.socket.get_ref()).ok()?;
        let transfer = info.since(&connection.reported)?;
        connection.reported = info;
        Some(transfer)
    }

    fn is_refused(&self) -> bool {
        self.0.refused.load(Relaxed)
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.0.abandoned.notify_one();
    }
}

impl Channel {
    pub(super) fn new(traffic: Traffic) -> Arc<Self> {
        Arc::new(Self {
            outbox: Mutex::default(),
            intake: Mutex::default(),
            queued_bytes: AtomicUsize::new(0),
            broken: AtomicBool::new(false),
            refused: AtomicBool::new(false),
            backlog: Notify::new(),
            abandoned: Notify::new(),
            traffic,
        })
    }

    /// Drops the connection and all that waited for it. `broken` is for a peer that is known to be
    /// gone, rather than merely silent.
    pub(super) fn reset(&self, broken: bool) {
        *self.intake.lock() = None;
        let mut outbox = self.outbox.lock();
        self.broken.store(broken, Relaxed);
        *outbox = Outbox::default();
        self.queued_bytes.store(0, Relaxed);
    }

    /// Moves messages both ways until the connection fails, and returns why it did.
    pub(super) async fn serve(
        &self,
        connection: Connection,
        handle: &Weak<Handle>,
        inbox: &Inbox,
    ) -> io::Error {
        let (socket, reader) = (connection.socket.clone(), connection.reader.clone());
        let intake = Intake {
            socket: socket.clone(),
            is_encrypted: connection.tls.is_some(),
            splitter: Splitter::default(),
            is_polled: false,
        };
        self.outbox.lock().connection = Some(connection);
        *self.intake.lock() = Some(intake);
        self.broken.store(false, Relaxed);
        let Err(error) = tokio::select! {
            biased;
            ended = self.write_backlog(&socket) => ended,
            ended = self.read(&socket, reader.as_deref(), handle, inbox) => ended,
        };
        error
    }

    async fn write_backlog(&self, socket: &Socket) -> io::Result<std::convert::Infallible> {
        loop {
            let write = || {
                let mut outbox = self.outbox.lock();
                let result = outbox.write(&self.queued_bytes);
                outbox.backlogged = result.is_err();
                result
            };
            socket.async_io(Interest::WRITABLE, |_| write()).await?;
            self.backlog.notified().await;
        }
    }

    async fn read(
        &self,
        socket: &Arc<Socket>,
        reader: Option<&OwnLinks>,
        handle: &Weak<Handle>,
        inbox: &Inbox,
    ) -> io::Result<std::convert::Infallible> {
        let mut messages = Vec::new();
        if let Some(intake) = self.intake.lock().as_mut().filter(|intake| intake.is_encrypted) {
            // The handshake may have read past its own end.
            self.receive(intake, &[], &mut messages)?;
        }
        loop {
            if let Some(link) = handle.upgrade() {
                let link: Link = link;
                messages.drain(..).for_each(|message| inbox(&link, message));
            }
            if let Some(reader) = reader {
                return Err(leave_reading_to(reader, socket, handle, inbox).await?);
            }
            messages.shrink_to(FRAMES_PER_WRITE);
            tokio::task::consume_budget().await;
            drop(socket.readable().await?);
            READ_BUFFER.with_borrow_mut(|buffer| {
                let mut intake = self.intake.lock();
                let intake = intake.as_mut().ok_or(io::ErrorKind::ConnectionAborted)?;
                self.receive(intake, read_ready(socket, buffer)?, &mut messages)
            })?;
        }
    }

    /// Takes what the socket holds now, which may be nothing, on a thread other than the task's.
    fn read_now(&self, intake: &mut Intake, messages: &mut Vec<Bytes>) -> io::Result<()> {
        READ_BUFFER.with_borrow_mut(|buffer| match intake.socket.get_ref().read(buffer) {
            Ok(0) => Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(filled) => self.receive(intake, &buffer[..filled], messages),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(()),
            Err(error) => Err(error),
        })
    }

    fn receive(
        &self,
        intake: &mut Intake,
        bytes: &[u8],
        messages: &mut Vec<Bytes>,
    ) -> io::Result<()> {
        self.traffic.bytes_received.inc_by(bytes.len() as u64);
        if intake.is_encrypted {
            self.decrypt(bytes, &mut intake.splitter, messages)
        } else {
            intake.splitter.feed(bytes, messages)
        }
    }

    fn decrypt(
        &self,
        mut bytes: &[u8],
        splitter: &mut Splitter,
        messages: &mut Vec<Bytes>,
    ) -> io::Result<()> {
        loop {
            // Locked for one record at a time, as senders need the same session.
            let mut outbox = self.outbox.lock();
            let tls = outbox.connection.as_mut().and_then(|connection| connection.tls.as_mut());
            let tls = tls.ok_or(io::ErrorKind::NotConnected)?;
            let state = tls.process_new_packets();
            let state = state.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
            let mut plain = state.plaintext_bytes_to_read();
            while plain > 0 {
                let mut reader = tls.reader();
                let chunk = reader.fill_buf()?;
                splitter.feed(chunk, messages)?;
                let taken = chunk.len();
                reader.consume(taken);
                plain -= taken;
            }
            if bytes.is_empty() {
                return Ok(());
            }
            if tls.read_tls(&mut bytes)? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
    }
}

/// Has `reader`'s thread read the socket and call the inbox, and gives the error at which that stopped.
async fn leave_reading_to(
    reader: &OwnLinks,
    socket: &Arc<Socket>,
    handle: &Weak<Handle>,
    inbox: &Inbox,
) -> io::Result<io::Error> {
    let ((failure, mut failed), handle, inbox) = (mpsc::channel(1), handle.clone(), inbox.clone());
    let read = move || {
        let Some(handle) = handle.upgrade() else { return false };
        let mut messages = Vec::new();
        let outcome = match handle.0.intake.lock().as_mut() {
            Some(intake) => handle.0.read_now(intake, &mut messages),
            None => Err(io::ErrorKind::ConnectionAborted.into()),
        };
        let link: Link = handle;
        for message in messages {
            inbox(&link, message);
        }
        outcome.map_err(|error| failure.try_send(error)).is_ok()
    };
    let _watch = reader.watch(socket.clone(), read)?;
    Ok(failed.recv().await.unwrap_or_else(|| io::ErrorKind::ConnectionAborted.into()))
}

/// Returns what the socket holds now, which may be nothing.
fn read_ready<'a>(socket: &Socket, buffer: &'a mut [u8]) -> io::Result<&'a [u8]> {
    let mut filled = 0;
    let result = socket.try_io(Interest::READABLE, |mut socket| {
        filled = socket.read(buffer)?;
        match filled {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            // A short read emptied the socket. Saying so saves the call that would find that out.
            short if short < buffer.len() => Err(io::ErrorKind::WouldBlock.into()),
            _ => Ok(()),
        }
    });
    match result {
        Err(error) if error.kind() != io::ErrorKind::WouldBlock => Err(error),
        _ => Ok(&buffer[..filled]),
    }
}

/// The socket counts as readable only once it holds this much. A read still takes whatever is there.
#[expect(unsafe_code, reason = "neither socket2 nor rustix has SO_RCVLOWAT")]
fn set_low_water_mark(socket: &Socket, bytes: libc::c_int) -> io::Result<()> {
    let value = std::ptr::from_ref(&bytes).cast();
    let size = size_of_val(&bytes) as libc::socklen_t;
    // SAFETY: the descriptor is open while `socket` is borrowed, and `value` points to `size` bytes.
    let result = unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, size)
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

impl Outbox {
    /// Writes all that is queued, or fails with `WouldBlock` having written what it could.
    fn write(&mut self, queued_bytes: &AtomicUsize) -> io::Result<()> {
        let connection = self.connection.as_mut().ok_or(io::ErrorKind::NotConnected)?;
        let mut socket = &*SockRef::from(&*connection.socket);
        loop {
            while let Some(tls) = connection.tls.as_mut().filter(|tls| tls.wants_write()) {
                tls.write_tls(&mut socket)?;
            }
            if self.frames.is_empty() {
                self.frames.shrink_to(FRAMES_PER_WRITE);
                return Ok(());
            }
            let mut slices = [IoSlice::new(&[]); 2 * FRAMES_PER_WRITE];
            for (pair, (header, message)) in slices.chunks_mut(2).zip(&self.frames) {
                pair.copy_from_slice(&[IoSlice::new(header), IoSlice::new(message)]);
            }
            let mut slices = &mut slices[..2 * self.frames.len().min(FRAMES_PER_WRITE)];
            IoSlice::advance_slices(&mut slices, self.written);
            let taken = match &mut connection.tls {
                Some(tls) => tls.writer().write_vectored(slices)?,
                None => socket.write_vectored(slices)?,
            };
            if taken == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            queued_bytes.fetch_sub(taken, Relaxed);
            self.written += taken;
            while let Some((_, message)) = self.frames.front()
                && self.written >= HEADER_BYTES + message.len()
            {
                self.written -= HEADER_BYTES + message.len();
                self.frames.pop_front();
            }
        }
    }
}
