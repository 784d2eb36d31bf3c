//! A [`Mux`] on a socket, with each channel as a stream of its own.
//!
//! One task drives the socket. Before it writes, it lets every other task that is ready run once, so
//! all that they have to say leaves in one write.
//!
//! A gateway that gives a link up tells its clients to look whether their requests have committed. A request
//! that was still on its way must not run after that look. So a node reads its channels only under a *lease*,
//! which each echo of a heartbeat extends, and which ends before the gateway can have given up.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::{Buf, BufMut, BytesMut};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::time::Instant;

use crate::{ChannelId, Event, Mux, Opening, SILENCE_LIMIT, Side, Signal, Standing};

const READ_BYTES: usize = 32 << 10;
/// After this many reads in a row, the channels get their turn.
const READS_PER_TURN: usize = 16;
/// This leaves time for a request that has just been let in to commit before the gateway gives up.
const LEASE: Duration = SILENCE_LIMIT.saturating_sub(Duration::from_secs(2));

pub struct Link {
    /// Heartbeats' stamps count the milliseconds since this, from 1.
    made: Instant,
    shared: Mutex<Shared>,
    /// How often the driver has written to its socket.
    writes: AtomicU64,
}

struct Shared {
    mux: Mux,
    /// A channel has one task, whichever way it waits.
    waiters: FxHashMap<ChannelId, Waker>,
    /// This is set while the driver has nothing to write.
    driver: Option<Waker>,
    is_broken: bool,
    /// When the lease ends. There is none before the first echo, which a gateway of release 0.3.0 never sends.
    lease: Option<Instant>,
    /// Bytes have come since the lease ended, so no channel may be read until it has been extended.
    has_lapsed: bool,
}

/// One session's stream. It ends cleanly only if the peer ended it, and fails if the link did.
pub struct Channel {
    link: Arc<Link>,
    id: ChannelId,
}

/// The state of the task that drives a link. Dropping it breaks the link.
struct Driver<'a, S, F> {
    link: &'a Link,
    stream: S,
    on_event: F,
    input: BytesMut,
    output: Vec<u8>,
    written: usize,
    has_yielded: bool,
    /// These are handled once the lock is released.
    woken: Vec<Waker>,
    events: Vec<Event>,
}

impl Link {
    pub fn new(side: Side) -> Arc<Self> {
        let waiters = FxHashMap::default();
        let shared = Shared {
            mux: Mux::new(side),
            waiters,
            driver: None,
            is_broken: false,
            lease: None,
            has_lapsed: false,
        };
        Arc::new(Self {
            made: Instant::now(),
            shared: Mutex::new(shared),
            writes: AtomicU64::new(0),
        })
    }

    /// Carries the channels over `stream` until that fails. `on_event` gets each new channel, which
    /// it must [accept](Self::accept), and each signal.
    pub async fn drive(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        on_event: impl FnMut(Event),
    ) -> io::Error {
        let (input, output, written, has_yielded, woken, events) = Default::default();
        let mut driver = Driver {
            link: self,
            stream,
            on_event,
            input,
            output,
            written,
            has_yielded,
            woken,
            events,
        };
        poll_fn(|task| match driver.receive(task).and_then(|()| driver.send(task)) {
            Ok(()) => Poll::Pending,
            Err(error) => Poll::Ready(error),
        })
        .await
    }

    pub fn open(self: &Arc<Self>, opening: &Opening) -> Channel {
        self.accept(self.with(|shared| shared.mux.open(opening)))
    }

    pub fn accept(self: &Arc<Self>, id: ChannelId) -> Channel {
        Channel { link: self.clone(), id }
    }

    pub fn signal(&self, id: ChannelId, signal: Signal) {
        self.with(|shared| {
            if !shared.is_broken {
                shared.mux.signal(id, signal);
            }
        });
    }

    pub fn send_heartbeat(&self, standing: Standing, cluster: Option<u64>, lacks_store: bool) {
        let stamp = self.made.elapsed().as_millis() as u64 + 1;
        self.signal(
            ChannelId::default(),
            Signal::Heartbeat { standing, cluster, stamp, lacks_store },
        );
    }

    /// Wakes the task of every channel that waits.
    pub fn wake_channels(&self) {
        let waiters = std::mem::take(&mut self.shared.lock().waiters);
        waiters.into_values().for_each(Waker::wake);
    }

    /// Returns the number of writes to the socket since the last call.
    pub fn take_write_count(&self) -> u64 {
        self.writes.swap(0, Relaxed)
    }

    /// Runs `step`, and wakes the driver if that has left something to send.
    #[inline]
    fn with<T>(&self, step: impl FnOnce(&mut Shared) -> T) -> T {
        let mut shared = self.shared.lock();
        let outcome = step(&mut shared);
        let driver = if shared.mux.has_output() { shared.driver.take() } else { None };
        drop(shared);
        if let Some(driver) = driver {
            driver.wake();
        }
        outcome
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin, F: FnMut(Event)> Driver<'_, S, F> {
    fn receive(&mut self, task: &mut Context) -> io::Result<()> {
        for _ in 0..READS_PER_TURN {
            self.input.reserve(READ_BYTES);
            match pin!(self.stream.read_buf(&mut self.input)).poll(task)? {
                Poll::Pending => return Ok(()),
                Poll::Ready(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Poll::Ready(_) => {}
            }
            let mut shared = self.link.shared.lock();
            shared.has_lapsed |= shared.lease.is_some_and(|end| end <= Instant::now());
            let taken = shared.mux.handle_input(&self.input)?;
            drop(shared);
            self.input.advance(taken);
            self.dispatch();
        }
        task.waker().wake_by_ref();
        Ok(())
    }

    fn dispatch(&mut self) {
        let mut shared = self.link.shared.lock();
        while let Some(event) = shared.mux.poll_event() {
            match event {
                Event::Ready(id) => self.woken.extend(shared.waiters.remove(&id)),
                Event::Signal(_, Signal::Echo(stamp)) => {
                    let now = Instant::now();
                    let sent =
                        self.link.made + Duration::from_millis(stamp).min(now - self.link.made);
                    shared.lease = Some(sent + LEASE);
                    if now < sent + LEASE && std::mem::take(&mut shared.has_lapsed) {
                        self.woken.extend(shared.waiters.drain().map(|(_, waiter)| waiter));
                    }
                }
                Event::Signal(id, Signal::Heartbeat { stamp: stamp @ 1.., .. }) => {
                    shared.mux.signal(id, Signal::Echo(stamp));
                    self.events.push(event);
                }
                other => self.events.push(other),
            }
        }
        drop(shared);
        // A cancel must not strike the request that follows it.
        self.events.drain(..).for_each(&mut self.on_event);
        self.woken.drain(..).for_each(Waker::wake);
    }

    fn send(&mut self, task: &mut Context) -> io::Result<()> {
        loop {
            if self.write_out(task)?.is_pending() {
                return Ok(self.link.shared.lock().mux.check_output()?);
            }
            let mut shared = self.link.shared.lock();
            if !shared.mux.has_output() {
                shared.driver = Some(task.waker().clone());
                return Ok(());
            }
            self.has_yielded = !self.has_yielded;
            if self.has_yielded {
                task.waker().wake_by_ref();
                return Ok(());
            }
            shared.mux.take_output(&mut self.output);
            drop(shared);
            self.link.writes.fetch_add(1, Relaxed);
            self.dispatch();
        }
    }

    fn write_out(&mut self, task: &mut Context) -> Poll<io::Result<()>> {
        while let unsent @ [_, ..] = &self.output[self.written..] {
            match ready!(Pin::new(&mut self.stream).poll_write(task, unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => self.written += count,
            }
        }
        self.output.clear();
        self.written = 0;
        Pin::new(&mut self.stream).poll_flush(task)
    }
}

impl<S, F> Drop for Driver<'_, S, F> {
    fn drop(&mut self) {
        self.link.shared.lock().is_broken = true;
        self.link.wake_channels();
    }
}

impl Shared {
    /// Turns what the mux has done for a channel into a poll's outcome, with 0 for the end.
    #[inline]
    fn settle(
        &mut self,
        id: ChannelId,
        count: Option<usize>,
        task: &Context,
    ) -> Poll<io::Result<usize>> {
        match count {
            Some(0) if self.is_broken => Poll::Ready(Err(io::ErrorKind::ConnectionReset.into())),
            Some(0) => {
                let waiter = self.waiters.entry(id).or_insert_with(|| task.waker().clone());
                waiter.clone_from(task.waker());
                Poll::Pending
            }
            count => Poll::Ready(Ok(count.unwrap_or(0))),
        }
    }
}

impl Channel {
    pub fn id(&self) -> ChannelId {
        self.id
    }

    /// Appends what has arrived, and gives its length, which is 0 at the end.
    #[inline]
    pub fn poll_receive(&self, task: &Context, into: &mut impl BufMut) -> Poll<io::Result<usize>> {
        self.link.with(|shared| {
            let is_too_late = shared.has_lapsed || shared.is_broken;
            let may_read = !is_too_late || shared.mux.side() == Side::Gateway;
            let count = if may_read { shared.mux.read(self.id, into) } else { Some(0) };
            shared.settle(self.id, count, task)
        })
    }

    /// Sends the start of `bytes`, and gives its length, which is 0 if the peer has closed the channel.
    #[inline]
    pub fn poll_send(&self, task: &Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.link.with(|shared| {
            let count = if shared.is_broken { Some(0) } else { shared.mux.write(self.id, bytes) };
            shared.settle(self.id, count, task)
        })
    }

    /// Tells the peer that no more will be sent.
    pub fn finish(&self) {
        self.link.with(|shared| shared.mux.finish(self.id));
    }
}

impl Drop for Channel {
    fn drop(&mut self) {
        // The waker may be a task's last, so it is dropped after the lock.
        let _waiter = self.link.with(|shared| {
            shared.mux.close(self.id);
            shared.waiters.remove(&self.id)
        });
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncWriteExt, DuplexStream};

    use super::*;
    use crate::Purpose;

    /// A node's link with one channel, and a gateway whose frames the test delivers when it likes.
    struct Ends {
        node: Arc<Link>,
        channel: Channel,
        gateway: Mux,
        wire: DuplexStream,
    }

    impl Ends {
        /// The link's first heartbeat was sent `SILENCE_LIMIT` ago.
        fn new() -> Self {
            let ((wire, socket), mut node) = (tokio::io::duplex(1 << 16), Link::new(Side::Node));
            Arc::get_mut(&mut node).unwrap().made -= SILENCE_LIMIT;
            let driven = node.clone();
            tokio::spawn(async move { driven.drive(socket, drop).await });
            let (mut gateway, client) = (Mux::new(Side::Gateway), ([127, 0, 0, 1], 1).into());
            let purpose = Purpose::Writes;
            let id = gateway.open(&Opening {
                session: 1,
                client,
                is_secure: false,
                purpose,
                resumes: false,
                attempt: 0,
            });
            Self { channel: node.accept(id), node, gateway, wire }
        }

        async fn deliver_until(&mut self, has_arrived: fn(&Shared) -> bool) {
            let mut bytes = Vec::new();
            self.gateway.take_output(&mut bytes);
            self.wire.write_all(&bytes).await.unwrap();
            while !has_arrived(&self.node.shared.lock()) {
                tokio::task::yield_now().await;
            }
        }

        fn receive(&self) -> Poll<Option<usize>> {
            let task = Context::from_waker(Waker::noop());
            self.channel.poll_receive(&task, &mut Vec::new()).map(Result::ok)
        }
    }

    #[tokio::test]
    async fn a_request_that_its_gateway_may_have_given_up_waits_for_a_fresh_echo() {
        let mut ends = Ends::new();
        ends.gateway.signal(ChannelId::default(), Signal::Echo(1));
        ends.deliver_until(|node| node.lease.is_some()).await;
        ends.gateway.signal(ChannelId::default(), Signal::Echo(2));
        ends.gateway.write(ends.channel.id, b"late");
        ends.deliver_until(|node| node.has_lapsed).await;
        assert_eq!(ends.receive(), Poll::Pending);
        ends.gateway.signal(ChannelId::default(), Signal::Echo(u64::MAX));
        ends.deliver_until(|node| !node.has_lapsed).await;
        assert_eq!(ends.receive(), Poll::Ready(Some(4)));
    }

    #[tokio::test]
    async fn a_node_reads_no_request_from_a_link_that_has_ended() {
        let mut ends = Ends::new();
        ends.gateway.write(ends.channel.id, b"late");
        ends.deliver_until(|_| true).await;
        ends.wire.shutdown().await.unwrap();
        while !ends.node.shared.lock().is_broken {
            tokio::task::yield_now().await;
        }
        assert_eq!(ends.receive(), Poll::Ready(None));
    }
}
