//! Which event loop a connection runs on. Only as many loops are used as the load needs.
//!
//! A loop that is woken for a single request, on a core that has since run something else, takes
//! several times as long over it as a busy one. So a light load is packed onto few loops.

use std::io;
use std::ops::Deref;
use std::pin::Pin;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use ledgerline_host::Slack;
use ledgerline_host::real::client_socket::SocketHandle;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::cpu_time::CpuTime;
use crate::lanes::Load;
use crate::loops::Loop;
use crate::naps;

const REVIEW_EVERY: Duration = Duration::from_millis(40);
/// More loops are used once those in use run for this much of the time, on average.
const CROWDED: f64 = 0.7;
/// More loops are also used once those in use hardly sleep. Short of that, waiting for a core is no
/// reason for more threads.
const SATURATED: f64 = 0.95;
/// Fewer are used if they would have run for no more than this...
const COMFORTABLE: f64 = 0.5;
/// ...over this many reviews. Every change moves every active connection.
const CALM_REVIEWS: u32 = 25;

pub struct Balancer {
    pub loops: Vec<Loop>,
    /// How many of the first loops take connections.
    width: AtomicUsize,
    /// Rises when the width changes. A connection is then assigned anew the next time that it runs,
    /// so the active ones are spread evenly however many are idle.
    plan: AtomicU32,
    /// Counts the reviews, so that each connection is counted once between two of them.
    review: AtomicU32,
    turn: AtomicUsize,
    connections: AtomicUsize,
}

/// The event loop that one connection runs on. Only that connection's task changes it.
pub struct LoopAssignment {
    balancer: Arc<Balancer>,
    index: AtomicUsize,
    /// Connections with the same seat share a loop, whatever the width.
    seat: OnceLock<usize>,
    plan: AtomicU32,
    review: AtomicU32,
}

impl Balancer {
    pub fn new(loops: Vec<Loop>) -> Arc<Self> {
        let width = AtomicUsize::new(1);
        let plan = AtomicU32::new(1);
        let (review, turn, connections) = Default::default();
        Arc::new(Self { loops, width, plan, review, turn, connections })
    }

    /// Logins come in crowds, so all the loops watch their sockets. They run in a lane of their own.
    pub fn assign_for_login(self: &Arc<Self>) -> Arc<LoopAssignment> {
        let index = self.connections.fetch_add(1, Relaxed) % self.loops.len();
        let (seat, plan, review) = Default::default();
        Arc::new(LoopAssignment { balancer: self.clone(), index: index.into(), seat, plan, review })
    }

    pub fn connections(&self) -> usize {
        self.connections.load(Relaxed)
    }

    pub fn width(&self) -> usize {
        self.width.load(Relaxed)
    }

    pub fn loops_in_use(&self) -> &[Loop] {
        &self.loops[..self.width()]
    }

    /// Keeps the width and the node's slack in line with the load.
    pub async fn govern(self: Arc<Self>, slack: Slack) {
        let mut governor = Governor::new(self.loops.len());
        let mut nap = Duration::ZERO;
        loop {
            let in_use = self.loops_in_use();
            let started = Instant::now();
            let before = cpu_time_of(in_use);
            tokio::time::sleep(REVIEW_EVERY).await;
            let interval = started.elapsed();
            let used = cpu_time_of(in_use) - before;

            let [ran, waited] = [used.ran, used.waited].map(|time| time.div_duration_f64(interval));
            nap = naps::adjust(nap, used);
            let is_saturated = ran + waited > CROWDED * self.loops.len() as f64;
            let mut load = Load { is_saturated, ..Load::default() };
            self.loops.iter().for_each(|it| it.events.naps.review(nap, interval, &mut load));
            slack.note_load(load.visitors, load.requests, interval);
            let gathering = load.gathering(interval, self.loops[0].lane.is_open());
            self.loops.iter().for_each(|it| it.lane.set_gathering(gathering));
            self.review.fetch_add(1, Relaxed);
            let width = governor.review(ran, waited);
            if self.width.swap(width, Relaxed) != width {
                self.plan.fetch_add(1, Relaxed);
            }
        }
    }
}

fn cpu_time_of(loops: &[Loop]) -> CpuTime {
    loops.iter().fold(CpuTime::default(), |sum, it| sum + it.events.cpu.read())
}

struct Governor {
    most: usize,
    width: usize,
    /// Since the width was last in question: how many reviews, and the sum of their loads.
    reviews: u32,
    loads: f64,
}

impl Governor {
    fn new(most: usize) -> Self {
        Self { most, width: 1, reviews: 0, loads: 0.0 }
    }

    /// Takes how many loops have just been running, and waiting for a core. Gives the width.
    fn review(&mut self, load: f64, waiting: f64) -> usize {
        let enough = |load: f64| ((load / COMFORTABLE).ceil() as usize).clamp(1, self.most);
        self.reviews += 1;
        self.loads += load;
        if load > CROWDED * self.width as f64 {
            self.width = enough(load);
        } else if load + waiting > SATURATED * self.width as f64 {
            self.width = self.most.min(self.width + 1);
        } else if self.reviews == CALM_REVIEWS {
            self.width = self.width.min(enough(self.loads / f64::from(self.reviews)));
        } else {
            return self.width;
        }
        self.reviews = 0;
        self.loads = 0.0;
        self.width
    }
}

impl LoopAssignment {
    /// Call before the connection has a task on its loop.
    pub fn take_seat(&self, seat: usize) {
        self.seat.get_or_init(|| seat);
        self.moves();
    }

    /// Takes a new loop if the plan has changed. Says whether the connection has to move.
    #[inline]
    pub fn moves(&self) -> bool {
        let plan = self.balancer.plan.load(Relaxed);
        if self.plan.load(Relaxed) == plan {
            return false;
        }
        self.plan.store(plan, Relaxed);
        let turn = self.seat.get().copied();
        let index = turn.unwrap_or_else(|| self.balancer.turn.fetch_add(1, Relaxed))
            % self.balancer.width();
        self.index.swap(index, Relaxed) != index
    }

    #[inline]
    pub fn note_request(&self, left_transaction_open: bool) {
        self.note_visit();
        self.events.naps.note_request(left_transaction_open);
    }

    /// Counts calls that go to a group, of which some are `pipelined`.
    #[inline]
    pub fn note_requests(&self, count: u32, pipelined: u32) {
        self.note_visit();
        self.events.naps.note_grouped(count);
        self.events.naps.note_pipelined(pipelined);
    }

    #[inline]
    fn note_visit(&self) {
        let review = self.balancer.review.load(Relaxed);
        if self.review.load(Relaxed) != review {
            self.review.store(review, Relaxed);
            self.events.naps.note_visitor();
        }
    }
}

impl Deref for LoopAssignment {
    type Target = Loop;

    #[inline]
    fn deref(&self) -> &Loop {
        &self.balancer.loops[self.index.load(Relaxed)]
    }
}

impl Drop for LoopAssignment {
    fn drop(&mut self) {
        self.balancer.connections.fetch_sub(1, Relaxed);
    }
}

/// A socket that is watched by whichever loop its connection runs on.
///
/// Moving it forgets who waited for it. That loses nothing: a connection moves only between polls of
/// the connection's one task, and each poll asks again for all that it waits for.
pub struct MovableStream {
    /// The stream is `None` after a failed move.
    stream: Option<TcpStream>,
    handle: SocketHandle,
    watcher: usize,
    assignment: Arc<LoopAssignment>,
}

impl MovableStream {
    /// `stream` is watched by the loop that is now assigned.
    pub fn new(stream: TcpStream, assignment: Arc<LoopAssignment>) -> Self {
        let (handle, watcher) = (SocketHandle::new(&stream), assignment.index.load(Relaxed));
        Self { stream: Some(stream), handle, watcher, assignment }
    }

    pub fn handle(&self) -> SocketHandle {
        self.handle.clone()
    }

    #[inline]
    fn stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        let index = self.assignment.index.load(Relaxed);
        if std::mem::replace(&mut self.watcher, index) != index
            && let Some(stream) = self.stream.take()
        {
            let _inside = self.assignment.events.handle().enter();
            // A move that fails closes the socket, and so must leave the handle empty.
            let mut handle = self.handle.lock();
            let descriptor = handle.take();
            self.stream = Some(TcpStream::from_std(stream.into_std()?)?);
            *handle = descriptor;
        }
        self.stream.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::NotConnected.into())
    }
}

impl Drop for MovableStream {
    fn drop(&mut self) {
        *self.handle.lock() = None;
    }
}

impl AsyncRead for MovableStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        task: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.stream()?.poll_read(task, buffer)
    }
}

impl AsyncWrite for MovableStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        task: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.stream()?.poll_write(task, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        task: &mut Context,
        parts: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        match parts {
            // TLS writes even one record this way, and `send` is cheaper than `writev`.
            [only] => self.stream()?.poll_write(task, only),
            _ => self.stream()?.poll_write_vectored(task, parts),
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context) -> Poll<io::Result<()>> {
        self.stream()?.poll_shutdown(task)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the widths chosen while `demand` loops' worth of work is offered.
    fn widths(governor: &mut Governor, demand: f64, reviews: u32) -> Vec<usize> {
        let review = |_| governor.review(demand.min(governor.width as f64), 0.0);
        let mut widths: Vec<_> = (0..reviews).map(review).collect();
        widths.dedup();
        widths
    }

    #[test]
    fn the_width_rises_at_once_falls_at_leisure_and_holds_under_a_steady_load() {
        let mut governor = Governor::new(16);
        assert_eq!(widths(&mut governor, 0.3, 100), [1]);
        assert_eq!(widths(&mut governor, 12.0, 4), [2, 4, 8, 16]);
        assert_eq!(widths(&mut governor, 1.0, CALM_REVIEWS - 1), [16]);
        assert_eq!(widths(&mut governor, 1.0, 100), [2]);
        assert_eq!(widths(&mut governor, 1.3, 100), [2]);
    }
}
