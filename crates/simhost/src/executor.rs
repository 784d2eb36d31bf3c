//! Tasks and timers in simulated time. Which ready task runs next is drawn from the seed.
//!
//! No future is polled or dropped, and no waker is called, while the state's lock is held.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::{MachineId, Rng, Scheduling};

/// Each poll takes this long, so that a task that never waits cannot stop the clock.
const POLL_NANOS: u64 = 200;

/// Events are ordered by their true time, and then by the order of their registration.
type EventKey = (u64, u64);

enum Event {
    Wake(Waker),
    Run(Arc<Task>),
    Call(Box<dyn FnOnce() + Send>),
}

pub(crate) struct Executor {
    now: AtomicU64,
    state: Mutex<State>,
}

struct State {
    rng: Rng,
    scheduling: Scheduling,
    /// Its tasks are never held up.
    spared: Option<MachineId>,
    ready: Vec<Arc<Task>>,
    events: BTreeMap<EventKey, Event>,
    next_id: u64,
    /// Futures of ended processes, to be dropped between polls.
    orphans: Vec<Arc<Task>>,
    running_on: Option<MachineId>,
    fingerprint: u64,
    polls: u64,
}

/// The tasks of one process, which stop and end together.
pub(crate) struct TaskSet {
    machine: Option<MachineId>,
    alive: AtomicBool,
    paused: AtomicBool,
    tasks: Mutex<BTreeMap<u64, Arc<Task>>>,
    /// Woken while paused.
    parked: Mutex<Vec<Arc<Task>>>,
}

struct Task {
    id: u64,
    executor: Weak<Executor>,
    set: Arc<TaskSet>,
    queued: AtomicBool,
    future: Mutex<Option<BoxFuture<'static, ()>>>,
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        if self.set.is_alive()
            && !self.queued.swap(true, Relaxed)
            && let Some(executor) = self.executor.upgrade()
        {
            executor.enqueue(self);
        }
    }
}

impl TaskSet {
    pub fn new(machine: Option<MachineId>) -> Arc<Self> {
        Arc::new(Self {
            machine,
            alive: AtomicBool::new(true),
            paused: AtomicBool::new(false),
            tasks: Mutex::default(),
            parked: Mutex::default(),
        })
    }

    pub fn is_alive(&self) -> bool {
        self.alive.load(Relaxed)
    }

    pub fn is_paused(&self) -> bool {
        self.paused.load(Relaxed)
    }
}

impl Executor {
    pub fn new(rng: Rng) -> Arc<Self> {
        let state = State {
            rng,
            scheduling: Scheduling::default(),
            spared: None,
            ready: Vec::new(),
            events: BTreeMap::new(),
            next_id: 0,
            orphans: Vec::new(),
            running_on: None,
            fingerprint: 0,
            polls: 0,
        };
        Arc::new(Self { now: AtomicU64::new(0), state: Mutex::new(state) })
    }

    pub fn now(&self) -> u64 {
        self.now.load(Relaxed)
    }

    pub fn set_scheduling(&self, scheduling: Scheduling) {
        self.state.lock().scheduling = scheduling;
    }

    pub fn spare(&self, machine: MachineId) {
        self.state.lock().spared = Some(machine);
    }

    pub fn running_on(&self) -> Option<MachineId> {
        self.state.lock().running_on
    }

    pub fn polls(&self) -> u64 {
        self.state.lock().polls
    }

    pub fn fingerprint(&self) -> u64 {
        self.state.lock().fingerprint
    }

    pub fn add_to_fingerprint(&self, value: u64) {
        self.state.lock().mix(value);
    }

    pub fn spawn(self: &Arc<Self>, set: &Arc<TaskSet>, future: BoxFuture<'static, ()>) {
        let task = self.new_task(set, Some(future));
        if set.is_alive() {
            set.tasks.lock().insert(task.id, task.clone());
            task.wake();
        } else {
            self.state.lock().orphans.push(task);
        }
    }

    pub fn call_at(&self, at: u64, call: impl FnOnce() + Send + 'static) {
        self.state.lock().schedule(at, Event::Call(Box::new(call)));
    }

    pub fn sleep(self: &Arc<Self>, duration: Duration) -> Sleep {
        let nanos = u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX);
        Sleep { executor: self.clone(), until: self.now().saturating_add(nanos), key: None }
    }

    pub fn pause(&self, set: &TaskSet) {
        set.paused.store(true, Relaxed);
    }

    pub fn resume(&self, set: &TaskSet) {
        set.paused.store(false, Relaxed);
        self.state.lock().ready.append(&mut set.parked.lock());
    }

    /// Ends a set of tasks, so that none of them is polled again. One of them may call this.
    pub fn end(&self, set: &TaskSet) {
        set.alive.store(false, Relaxed);
        set.parked.lock().clear();
        let tasks = std::mem::take(&mut *set.tasks.lock());
        self.state.lock().orphans.extend(tasks.into_values());
    }

    /// Runs every task until `main` is done.
    pub fn block_on<T>(self: &Arc<Self>, main: impl Future<Output = T>) -> T {
        let mut main = std::pin::pin!(main);
        let main_task = self.new_task(&TaskSet::new(None), None);
        let main_waker = Waker::from(main_task.clone());
        main_waker.wake_by_ref();
        loop {
            let task = self.next_task();
            if task.id != main_task.id {
                Self::poll(task);
            } else if let Poll::Ready(output) =
                main.as_mut().poll(&mut Context::from_waker(&main_waker))
            {
                return output;
            }
        }
    }

    /// Drops all that is pending, which breaks the cycles between tasks and the executor.
    pub fn clear(&self) {
        loop {
            let mut state = self.state.lock();
            let orphans = std::mem::take(&mut state.orphans);
            let pending = (std::mem::take(&mut state.ready), std::mem::take(&mut state.events));
            drop(state);
            if orphans.is_empty() && pending.0.is_empty() && pending.1.is_empty() {
                return;
            }
            drop_futures(orphans);
        }
    }

    fn new_task(
        self: &Arc<Self>,
        set: &Arc<TaskSet>,
        future: Option<BoxFuture<'static, ()>>,
    ) -> Arc<Task> {
        Arc::new(Task {
            id: self.state.lock().take_id(),
            executor: Arc::downgrade(self),
            set: set.clone(),
            queued: AtomicBool::new(false),
            future: Mutex::new(future),
        })
    }

    fn enqueue(&self, task: Arc<Task>) {
        let mut state = self.state.lock();
        let Scheduling { stall_chance, longest_stall } = state.scheduling;
        let may_stall = task.set.machine.is_some() && task.set.machine != state.spared;
        if may_stall && state.rng.chance(stall_chance) {
            let stall = state.rng.any_scale(longest_stall);
            state.schedule(self.now() + stall.as_nanos() as u64, Event::Run(task));
        } else {
            state.ready.push(task);
        }
    }

    /// Fires due events, and moves the clock on, until some task can run.
    fn next_task(&self) -> Arc<Task> {
        loop {
            let mut state = self.state.lock();
            // Drop orphaned futures first, without the lock, since their destructors may need it.
            if !state.orphans.is_empty() {
                let orphans = std::mem::take(&mut state.orphans);
                drop(state);
                drop_futures(orphans);
                continue;
            }
            // Fire the next event if it is due. If no task is ready, the clock jumps to it.
            let idle = state.ready.is_empty();
            if let Some(first) = state.events.first_entry()
                && (idle || first.key().0 <= self.now())
            {
                self.now.fetch_max(first.key().0, Relaxed);
                match first.remove() {
                    Event::Run(task) => state.ready.push(task),
                    Event::Wake(waker) => {
                        drop(state);
                        waker.wake();
                    }
                    Event::Call(call) => {
                        drop(state);
                        call();
                    }
                }
                continue;
            }
            assert!(!idle, "deadlock: every task waits, and no timer or message is pending");
            // Pick a ready task at random. That of an ended process is dropped, and that of a
            // paused one is parked.
            let choices = state.ready.len();
            let choice = state.rng.below(choices);
            let task = state.ready.swap_remove(choice);
            if !task.set.is_alive() {
                continue;
            }
            if task.set.is_paused() {
                task.set.parked.lock().push(task.clone());
                continue;
            }
            let now = self.now.fetch_add(POLL_NANOS, Relaxed);
            state.mix(now ^ task.id.rotate_left(40));
            state.polls += 1;
            state.running_on = task.set.machine;
            task.queued.store(false, Relaxed);
            return task;
        }
    }

    fn poll(task: Arc<Task>) {
        let Some(mut future) = task.future.lock().take() else { return };
        let waker = Waker::from(task.clone());
        if future.as_mut().poll(&mut Context::from_waker(&waker)).is_pending() {
            *task.future.lock() = Some(future);
        } else {
            task.set.tasks.lock().remove(&task.id);
        }
    }
}

fn drop_futures(tasks: Vec<Arc<Task>>) {
    for task in tasks {
        let future = task.future.lock().take();
        drop(future);
    }
}

impl State {
    fn take_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }

    fn schedule(&mut self, at: u64, event: Event) -> EventKey {
        let key = (at, self.take_id());
        self.events.insert(key, event);
        key
    }

    fn mix(&mut self, value: u64) {
        self.fingerprint = Rng::new(self.fingerprint ^ value).next_u64();
    }
}

/// Ends at a true time.
pub(crate) struct Sleep {
    executor: Arc<Executor>,
    until: u64,
    key: Option<(EventKey, Waker)>,
}

impl Sleep {
    fn cancel(&mut self) {
        if let Some((key, _)) = self.key.take() {
            let event = self.executor.state.lock().events.remove(&key);
            drop(event);
        }
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if self.executor.now() >= self.until {
            return Poll::Ready(());
        }
        let waker = context.waker();
        if !self.key.as_ref().is_some_and(|(_, registered)| registered.will_wake(waker)) {
            self.cancel();
            let key = self.executor.state.lock().schedule(self.until, Event::Wake(waker.clone()));
            self.key = Some((key, waker.clone()));
        }
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.cancel();
    }
}
