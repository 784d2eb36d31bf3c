//! Lanes, which run many connections' calls as groups. The crate's README argues that they are right.
//!
//! Each event loop has a lane, which is one of its tasks. So a call's bytes and its reply stay on one
//! core, and there are as many lanes at work as the balancer has loops in use. Only a loop that has far more
//! than its share of the calls has others run its groups (`sharing.rs`).

mod batch;
mod caller;
mod load;
mod requests;
mod sharing;

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::task::{Poll, Waker};
use std::time::Duration;

use batch::{SharedBatch, Stage};
use futures::FutureExt;
use ledgerline_engine::Ticket;
use ledgerline_host::{Counter, Metrics};
use ledgerline_sql::group::GroupRunner;
use ledgerline_sql::session::SharedState;
use parking_lot::Mutex;
use sharing::Work;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until, timeout};

use crate::balancer::Balancer;
use crate::event_loop::EventLoop;

pub use caller::{Caller, Next};
pub use load::Load;

/// A group takes no further batch once it has so many calls. Its loop then does nothing else for about 1 ms.
const MAX_GROUP_CALLS: usize = 128;
/// Bounds the calls in a lane's groups that wait for storage. The calls that would be parked beyond it leave.
/// It counts calls, since a lane may start 2,000 small groups a second, and each waits for a whole round trip.
const MAX_PARKED_CALLS: usize = 64 * MAX_GROUP_CALLS;
/// A small group counts as so many calls, for the runner that it keeps.
const LEAST_PARKED_CALLS: usize = 16;
/// Parked groups end in bunches, as storage answers, and a new runner has to grow all its buffers again.
const MAX_IDLE_RUNNERS: usize = 16;
/// Calls leave their group if a replica has not heard from the writer within this time (R10).
const MAX_FRESHNESS_WAIT: Duration = Duration::from_millis(50);
/// While too much is in flight a group cannot commit (R3). Its calls then leave, and wait or are refused one
/// by one. A short stall of storage should not cost all that.
const MAX_ROOM_WAIT: Duration = Duration::from_millis(50);
/// If storage takes longer, each connection is woken to wait, and to time out, in its own outbox.
const MAX_QUIET_WAIT: Duration = Duration::from_millis(20);

pub struct GroupLane {
    queue: Mutex<Queue>,
    /// For how long calls are gathered, in microseconds. It is zero while the load is too light for groups.
    gathering: AtomicU32,
    work: Work,
    runners: Arc<Runners>,
}

#[derive(Default)]
struct Queue {
    /// A connection is here at most once.
    batches: VecDeque<SharedBatch>,
    /// About how many calls those have.
    calls: usize,
    /// No group starts before this, unless it is full.
    due: Option<Instant>,
    /// Set while the lane's task waits for calls.
    waker: Option<Waker>,
}

/// What the groups that run on one loop share.
struct Runners {
    events: Arc<EventLoop>,
    node: Arc<SharedState>,
    idle: Mutex<Vec<Box<GroupRunner>>>,
    /// Each group that has parked calls holds a permit for each of its calls.
    parking: Arc<Semaphore>,
    counters: Counters,
}

struct Counters {
    groups: Counter,
    answered: Counter,
    left: Counter,
    parked: Counter,
    shared: Counter,
}

/// Batches whose calls one runner has.
struct Group {
    runner: Box<GroupRunner>,
    /// Those that are not decided yet.
    batches: Vec<SharedBatch>,
    /// The loop of the batches' connections.
    home: Arc<EventLoop>,
}

/// The batches that a lane has taken for one group.
struct Taken {
    batches: Vec<SharedBatch>,
    calls: usize,
    modifies: bool,
    /// They had all arrived by this time.
    arrived: ledgerline_host::Instant,
}

impl GroupLane {
    pub fn new(events: Arc<EventLoop>, node: Arc<SharedState>) -> Self {
        let counters = Counters::new(&node.engine.host().metrics);
        let parking = Arc::new(Semaphore::new(MAX_PARKED_CALLS));
        let runners = Arc::new(Runners { events, node, idle: Mutex::default(), parking, counters });
        let (queue, gathering, work) = Default::default();
        Self { queue, gathering, work, runners }
    }

    /// Whether sessions that group their calls only under load should do so now.
    #[inline]
    pub fn is_open(&self) -> bool {
        self.gathering.load(Relaxed) > 0
    }

    /// Call at each review of the load.
    pub fn set_gathering(&self, gathering: Option<Duration>) {
        self.work.reset();
        let micros = gathering.map_or(0, |time| time.as_micros().max(1) as u32);
        self.gathering.store(micros, Relaxed);
    }

    /// Notes more calls, and queues their batch if it is new. Timers are too coarse to end a gathering, so
    /// the first call that comes after it is due does that.
    #[inline]
    fn submit(&self, batch: Option<SharedBatch>, calls: usize, now: Instant) {
        let mut queue = self.queue.lock();
        let was_empty = queue.batches.is_empty();
        queue.batches.extend(batch);
        queue.calls += calls;
        if (was_empty || queue.is_due(now))
            && let Some(waker) = queue.waker.take()
        {
            drop(queue);
            waker.wake();
        }
    }

    /// Runs the lane's groups, for as long as its loop lasts.
    pub async fn run(self: Arc<Self>, balancer: Arc<Balancer>) {
        let client = self.runners.node.engine.connect(0);
        loop {
            self.gather().await;
            let Taken { batches, calls, modifies, arrived } = self.take_batches();
            if modifies {
                _ = timeout(MAX_ROOM_WAIT, client.wait_for_room()).await;
            }
            let loops = balancer.loops_in_use();
            let helper = self.work.share(calls, loops.iter().map(|it| &it.lane.work));
            let runners = helper.map_or(&self.runners, |place| &loops[place].lane.runners);
            self.runners.counters.shared.inc_by(helper.is_some().into());
            let home = self.runners.events.clone();
            if helper.is_none()
                && let Some(may_run) = client.engine().admit_arrivals(arrived).now_or_never()
            {
                Group::start(batches, may_run, runners, home).await;
                continue;
            }
            // The lane goes on meanwhile. A replica's could otherwise serve only one group for each round trip to
            // the writer.
            let own = runners.clone();
            runners.events.spawn(async move {
                let admitted = timeout(MAX_FRESHNESS_WAIT, own.node.engine.admit_arrivals(arrived));
                Group::start(batches, admitted.await == Ok(true), &own, home).await;
            });
        }
    }

    /// Waits until a group is due, and the loop's other connections have had the chance to join it.
    async fn gather(&self) {
        let mut timer = None;
        poll_fn(|task| {
            let mut queue = self.queue.lock();
            if !queue.batches.is_empty() {
                let Some(due) = queue.due.filter(|_| !queue.is_due(Instant::now())) else {
                    return Poll::Ready(());
                };
                let timer = timer.get_or_insert_with(|| Box::pin(sleep_until(due)));
                if timer.as_mut().poll(task).is_ready() {
                    return Poll::Ready(());
                }
            }
            queue.waker = Some(task.waker().clone());
            Poll::Pending
        })
        .await;
        tokio::task::yield_now().await;
    }

    /// Takes the oldest batch, and the others that can share its group.
    fn take_batches(&self) -> Taken {
        // A connection locks its batch before the queue, so the batches are looked at outside that.
        let mut waiting = std::mem::take(&mut self.queue.lock().batches);
        let (mut taken, mut kind, mut calls) = (Vec::with_capacity(waiting.len()), None, 0);
        let mut arrived = ledgerline_host::Instant::default();
        waiting.retain(|shared| {
            if calls >= MAX_GROUP_CALLS {
                return true;
            }
            let mut batch = shared.lock();
            let own = (batch.statements[batch.calls[0].statement].database(), batch.modifies);
            if *kind.get_or_insert(own) != own {
                return true;
            }
            batch.stage = Stage::Running;
            calls += batch.calls.len();
            arrived = arrived.max(batch.arrived);
            taken.push(shared.clone());
            false
        });
        let gathering = Duration::from_micros(self.gathering.load(Relaxed).into());
        let now = Instant::now();
        if waiting.is_empty() && calls < MAX_GROUP_CALLS {
            self.runners.events.naps.note_gathering(now.into_std(), gathering);
        }
        let mut queue = self.queue.lock();
        queue.due = waiting.is_empty().then_some(now + gathering);
        waiting.append(&mut queue.batches);
        queue.calls = if waiting.is_empty() { 0 } else { queue.calls.saturating_sub(calls) };
        queue.batches = waiting;
        Taken {
            batches: taken,
            calls,
            modifies: kind.is_some_and(|(_, modifies)| modifies),
            arrived,
        }
    }
}

impl Queue {
    #[inline]
    fn is_due(&self, now: Instant) -> bool {
        self.calls >= MAX_GROUP_CALLS || self.due.is_none_or(|due| due <= now)
    }
}

impl Group {
    /// Runs the batches' calls, and leaves those that are parked to another task. Unless they `may_run`, all leave.
    async fn start(
        batches: Vec<SharedBatch>,
        may_run: bool,
        runners: &Arc<Runners>,
        home: Arc<EventLoop>,
    ) {
        let mut group = Group { runner: runners.take(), batches, home };
        if may_run {
            let Group { runner, batches, .. } = &mut group;
            runner.take_calls(|intake| batches.iter().for_each(|it| it.lock().add_to(intake)));
        }
        let ticket = group.runner.run().await;
        runners.counters.groups.inc();
        let permit = group.permit_to_park(runners);
        if let Some(group) = group.deliver(ticket, permit.is_some(), runners) {
            runners.counters.parked.inc();
            runners.events.spawn(group.finish(runners.clone(), permit));
        }
    }

    /// Gives `None` if no call has to be parked, or if too many are already.
    fn permit_to_park(&self, runners: &Runners) -> Option<OwnedSemaphorePermit> {
        if !self.runner.has_parked() {
            return None;
        }
        let calls: usize = self.batches.iter().map(|batch| batch.lock().added).sum();
        let permits = calls.clamp(LEAST_PARKED_CALLS, MAX_GROUP_CALLS) as u32;
        runners.parking.clone().try_acquire_many_owned(permits).ok()
    }

    /// Runs the parked calls as their rows come. `_permit` counts them among those that wait.
    async fn finish(mut self, runners: Arc<Runners>, _permit: Option<OwnedSemaphorePermit>) {
        loop {
            let ticket = self.runner.resume().await;
            match self.deliver(ticket, true, &runners) {
                Some(group) => self = group,
                None => return,
            }
        }
    }

    /// Writes the replies of the calls that a run has answered, and hands back the batches that are decided.
    /// Returns the group if some calls are parked.
    fn deliver(mut self, ticket: Ticket, may_park: bool, runners: &Runners) -> Option<Self> {
        let (mut urgent, mut sleepers, mut answered, mut left) = (Vec::new(), Vec::new(), 0, 0);
        self.batches.retain(|shared| {
            let mut batch = shared.lock();
            if !batch.take_answers(&self.runner, &ticket) && may_park {
                return true;
            }
            answered += batch.answered;
            left += batch.calls.len() - batch.answered;
            batch.decide(&mut urgent, &mut sleepers);
            false
        });
        runners.counters.answered.inc_by(answered as u64);
        runners.counters.left.inc_by(left as u64);
        urgent.into_iter().for_each(Waker::wake);
        if !sleepers.is_empty() {
            // Its sleepers queue behind the loop's other tasks, and should not have to do so twice.
            self.home.spawn_urgent_while(|| true, None, wake_when_settled(ticket, sleepers));
        }
        if !self.batches.is_empty() {
            return Some(self);
        }
        runners.put_back(self.runner);
        None
    }
}

/// Spares each connection a wake-up that could only put its replies in its outbox. Nothing here lets a reply
/// leave: the outbox asks the ticket itself.
async fn wake_when_settled(ticket: Ticket, sleepers: Vec<Waker>) {
    _ = timeout(MAX_QUIET_WAIT, ticket.wait()).await;
    sleepers.into_iter().for_each(Waker::wake);
}

impl Runners {
    fn take(&self) -> Box<GroupRunner> {
        self.idle.lock().pop().unwrap_or_else(|| Box::new(GroupRunner::new(&self.node)))
    }

    fn put_back(&self, mut runner: Box<GroupRunner>) {
        runner.clear();
        let mut idle = self.idle.lock();
        if idle.len() < MAX_IDLE_RUNNERS {
            idle.push(runner);
        }
    }
}

impl Counters {
    fn new(metrics: &Metrics) -> Self {
        Self {
            groups: metrics.counter("call_groups", "Groups of calls that were run."),
            answered: metrics.counter("grouped_calls", "Calls that a group answered."),
            left: metrics.counter(
                "calls_left_group",
                "Calls that left their group, or followed one of their connection that did.",
            ),
            parked: metrics.counter(
                "parked_groups",
                "Groups in which some calls waited for pages from storage.",
            ),
            shared: metrics
                .counter("shared_groups", "Groups that a busy event loop had another one run."),
        }
    }
}
