//! The threads that run connections: one event loop each, and a slow lane for long statements.

use std::future::poll_fn;
use std::io;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::stats::Counters;

/// A request that has had this much of its loop's time moves to the slow lane. It takes several
/// turns, since one long turn may only mean that the thread was preempted.
const LONG_REQUEST: Duration = Duration::from_millis(1);
/// Only address space, until deeply nested SQL needs it.
const STACK_BYTES: usize = 16 << 20;

/// Ends the threads when dropped.
pub struct Threads(Vec<Runtime>);

pub struct Loops {
    pub each: Vec<Arc<Loop>>,
    pub slow_lane: Handle,
}

pub struct Loop {
    pub handle: Handle,
    pub counters: Counters,
    connections: AtomicUsize,
}

/// One connection's place on a loop.
pub struct Seat(Arc<Loop>);

/// Counts a connection's finished requests, for whoever polls it.
#[derive(Default)]
pub struct Odometer(AtomicU32);

pub fn start(count: usize) -> io::Result<(Threads, Loops)> {
    let mut threads = Threads(Vec::new());
    // Unlike the single-threaded runtime, this one takes no system call to wake while it is busy.
    let mut spawn = |name: &str, workers| -> io::Result<Handle> {
        let mut builder = Builder::new_multi_thread();
        builder
            .worker_threads(workers)
            .thread_name(name)
            .thread_stack_size(STACK_BYTES)
            .enable_all();
        let runtime = builder.build()?;
        let handle = runtime.handle().clone();
        threads.0.push(runtime);
        Ok(handle)
    };
    let slow_lane = spawn("sql-slow", count)?;
    let mut each = Vec::new();
    for _ in 0..count {
        let handle = spawn("sql", 1)?;
        each.push(Arc::new(Loop {
            handle,
            counters: Counters::default(),
            connections: AtomicUsize::new(0),
        }));
    }
    Ok((threads, Loops { each, slow_lane }))
}

impl Loops {
    /// On the loop with the fewest connections.
    pub fn seat(&self) -> Seat {
        let emptiest = self.each.iter().min_by_key(|each| each.connections.load(Relaxed));
        let emptiest = emptiest.expect("there is at least one loop");
        emptiest.connections.fetch_add(1, Relaxed);
        Seat(emptiest.clone())
    }

    pub fn connections(&self) -> usize {
        self.each.iter().map(|each| each.connections.load(Relaxed)).sum()
    }

    /// Polls a connection here, but lends it to the slow lane for the rest of any long request.
    /// Its socket stays with this loop, which goes on passing it readiness.
    pub async fn run(&self, mut connection: BoxFuture<'static, ()>, odometer: Arc<Odometer>) {
        loop {
            let (mut request, mut spent) = (odometer.read(), Duration::ZERO);
            let is_long = poll_fn(|task| {
                let started = Instant::now();
                if connection.as_mut().poll(task).is_ready() {
                    return Poll::Ready(false);
                }
                let same = std::mem::replace(&mut request, odometer.read()) == request;
                spent = if same {
                    spent + started.elapsed().min(LONG_REQUEST / 3)
                } else {
                    Duration::ZERO
                };
                if spent > LONG_REQUEST { Poll::Ready(true) } else { Poll::Pending }
            });
            if !is_long.await {
                return;
            }
            let odometer = odometer.clone();
            let lent = self.slow_lane.spawn(async move {
                let finishing = poll_fn(|task| match connection.as_mut().poll(task) {
                    Poll::Pending if odometer.read() == request => Poll::Pending,
                    polled => Poll::Ready(polled.is_pending()),
                });
                finishing.await.then_some(connection)
            });
            let Ok(Some(returned)) = lent.await else { return };
            connection = returned;
        }
    }
}

impl Odometer {
    #[inline]
    pub fn advance(&self) {
        self.0.store(self.read().wrapping_add(1), Relaxed);
    }

    #[inline]
    pub fn read(&self) -> u32 {
        self.0.load(Relaxed)
    }
}

impl Deref for Seat {
    type Target = Arc<Loop>;

    fn deref(&self) -> &Arc<Loop> {
        &self.0
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.0.connections.fetch_sub(1, Relaxed);
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.0.drain(..).for_each(Runtime::shutdown_background);
    }
}
