//! The threads that run connections: one event loop each, a slow lane for long statements, and a lane
//! for logins.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use ledgerline_sql::session::{Backend, SharedState};
use ledgerline_value::stack::STACK_BYTES;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::balancer::{Balancer, LoopAssignment};
use crate::event_loop::EventLoop;
use crate::lanes::GroupLane;
use crate::read_waiters::ReadWaiters;
use crate::stats::Counters;
use crate::watchdog::{self, Alarm};

/// A request that has had this much of its loop's time moves to the slow pool. It takes several
/// turns, since one long turn may only mean that the thread was preempted.
const LONG_REQUEST: Duration = Duration::from_millis(1);

/// Where they share a core, a loop of logins gets a third as much of it as a loop of statements.
/// Any less, and a login that holds a lock of the catalog would keep statements waiting for long.
const LOGIN_NICENESS: i32 = 5;

/// Ends the threads when dropped.
#[derive(Default)]
pub struct Threads {
    loops: Vec<Arc<EventLoop>>,
    alarm: Arc<Alarm>,
    chores: Option<Runtime>,
}

pub struct Loops {
    pub balancer: Arc<Balancer>,
    pub slow_pool: Lane,
    /// For all that a stranger can cause, so that no statement queues behind a flood of handshakes.
    pub logins: Lane,
    /// This runtime accepts connections, and does other chores that no request may hold up.
    pub chores: Handle,
}

/// Threads that steal no work from each other: a request that yields would otherwise go on, nearly
/// every time, on a core whose caches know nothing of it.
#[derive(Clone)]
pub struct Lane(Arc<[Arc<EventLoop>]>);

impl Lane {
    pub fn loops(&self) -> &[Arc<EventLoop>] {
        &self.0
    }

    pub fn task_count(&self) -> usize {
        self.0.iter().map(|event_loop| event_loop.task_count()).sum()
    }

    pub fn emptiest(&self) -> Arc<EventLoop> {
        let emptiest = self.0.iter().min_by_key(|event_loop| event_loop.task_count());
        emptiest.expect("there is at least one loop").clone()
    }
}

pub struct Loop {
    pub events: Arc<EventLoop>,
    pub counters: Counters,
    pub read_waiters: Arc<ReadWaiters>,
    pub lane: Arc<GroupLane>,
}

impl Loop {
    fn new(events: &Arc<EventLoop>, node: &Arc<SharedState>) -> Self {
        let read_waiters = Arc::<ReadWaiters>::default();
        events.spawn_urgent_while(|| true, read_waiters.clone().run());
        let lane = Arc::new(GroupLane::new(events.clone(), node.clone()));
        Self { events: events.clone(), counters: Counters::default(), read_waiters, lane }
    }
}

/// Counts a connection's finished requests, for whoever polls it.
#[derive(Default)]
pub struct RequestCount(AtomicU32);

pub fn start(count: usize, node: Arc<SharedState>) -> io::Result<(Threads, Loops)> {
    let mut threads = Threads::default();
    let logins = ("sql-login", count.div_ceil(2), LOGIN_NICENESS);
    for (name, count, niceness) in [("sql", count, 0), ("sql-slow", count, 0), logins] {
        for _ in 0..count {
            threads.loops.push(EventLoop::start(name, niceness, threads.alarm.clone())?);
        }
    }
    watchdog::start(threads.loops.clone(), threads.alarm.clone(), node.clone(), count)?;
    let (fast, lanes) = threads.loops.split_at(count);
    let (slow, logins) = lanes.split_at(count);
    let balancer = Balancer::new(fast.iter().map(|events| Loop::new(events, &node)).collect());
    for Loop { events, lane, .. } in &balancer.loops {
        events.spawn(lane.clone().run(balancer.clone()));
    }
    let (slow_pool, logins) = (Lane(slow.into()), Lane(logins.into()));
    // Weak, since the pool's tasks hold the node.
    let pool = Arc::downgrade(&slow_pool.0);
    node.slow_spawner.get_or_init(|| {
        Box::new(move |task| {
            if let Some(pool) = pool.upgrade() {
                Lane(pool).emptiest().spawn(task);
            }
        })
    });

    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("sql-accept").thread_stack_size(STACK_BYTES).enable_all();
    let chores = threads.chores.insert(builder.build()?).handle().clone();
    chores.spawn(balancer.clone().govern(node.engine.host().slack.clone()));
    Ok((threads, Loops { balancer, slow_pool, logins, chores }))
}

/// A connection, with what it takes to poll it in the right place.
pub struct ConnectionTask {
    pub connection: BoxFuture<'static, ()>,
    pub backend: Arc<Backend>,
    pub request_count: Arc<RequestCount>,
    pub assignment: Arc<LoopAssignment>,
    pub slow_pool: Lane,
}

enum Leave {
    Closed,
    Moved,
    Slow,
}

impl ConnectionTask {
    /// Runs the connection on its assigned loop, but lends it to the slow pool for the rest of any
    /// long request. Its socket stays with the loop, which goes on passing it readiness.
    pub fn spawn(mut self) {
        // Whatever delays the holder of a busy row delays all who wait for it.
        let is_urgent = self.backend.client.watch_blocking();
        self.assignment.events.clone().spawn_urgent_while(is_urgent, async move {
            match self.run_on_loop().await {
                Leave::Closed => {}
                Leave::Moved => self.spawn(),
                Leave::Slow => self.spawn_in_slow_pool(),
            }
        });
    }

    fn spawn_in_slow_pool(self) {
        self.slow_pool.emptiest().spawn(self.finish_request());
    }

    async fn run_on_loop(&mut self) -> Leave {
        let (mut request, mut spent) = (self.request_count.read(), Duration::ZERO);
        poll_fn(|task| {
            if self.assignment.moves() {
                return Poll::Ready(Leave::Moved);
            }
            let started = Instant::now();
            if self.connection.as_mut().poll(task).is_ready() {
                return Poll::Ready(Leave::Closed);
            }
            let same = std::mem::replace(&mut request, self.request_count.read()) == request;
            spent =
                if same { spent + started.elapsed().min(LONG_REQUEST / 3) } else { Duration::ZERO };
            if self.backend.take_slow_pool_wish() || spent > LONG_REQUEST {
                Poll::Ready(Leave::Slow)
            } else {
                Poll::Pending
            }
        })
        .await
    }

    async fn finish_request(mut self) {
        let request = self.request_count.read();
        let finishing = poll_fn(|task| {
            // Any wish so far has been granted.
            self.backend.take_slow_pool_wish();
            match self.connection.as_mut().poll(task) {
                Poll::Pending if self.request_count.read() == request => Poll::Pending,
                polled => Poll::Ready(polled.is_pending()),
            }
        });
        match finishing.await {
            false => {}
            // A pipeline's next request may have begun, and asked, in the same poll.
            true if self.backend.take_slow_pool_wish() => self.spawn_in_slow_pool(),
            true => self.spawn(),
        }
    }
}

impl RequestCount {
    #[inline]
    pub fn increment(&self) {
        self.0.store(self.read().wrapping_add(1), Relaxed);
    }

    #[inline]
    pub fn read(&self) -> u32 {
        self.0.load(Relaxed)
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        if let Some(chores) = self.chores.take() {
            chores.shutdown_background();
        }
        self.loops.iter().for_each(|event_loop| event_loop.close());
        self.alarm.close();
    }
}
