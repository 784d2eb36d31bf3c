//! An event loop that is not tied to one thread.
//!
//! A task may compute for a minute without yielding, and no thread can be interrupted safely. So
//! the loop's queue, sockets and timers belong to no thread, and none of them is locked while a task
//! is polled. If a poll lasts too long, the watchdog gives the loop to another thread. The first
//! finishes its poll, taking turns with its like (`crowd.rs`), and then waits as a spare.
//!
//! Tokio's schedulers cannot be taken from a thread in this way. Tokio therefore only watches the
//! sockets and timers, between polls, and the queue is ours.

use std::cell::Cell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use async_task::{ScheduleInfo, WithInfo};
use ledgerline_log::prefetch;
use ledgerline_value::pause::Pausable;
use ledgerline_value::stack::STACK_BYTES;
use parking_lot::{Condvar, Mutex};
use slab::Slab;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::cpu_time::CpuMeter;
use crate::naps::Naps;
use crate::prefetch::Footprint;
use crate::watchdog::Alarm;

/// A loop that always has tasks to run still looks at its sockets and timers after this many.
const POLLS_BETWEEN_EVENTS: usize = 61;
/// A task that another has just woken, as by granting it a lock, runs next. After this many in a
/// row it goes to the back, so that two tasks cannot keep the loop between them.
const MAX_QUEUE_JUMPS: u8 = 3;
/// Urgent tasks get so many turns in a row before another task gets one, so that they starve nobody.
const MAX_URGENT_IN_A_ROW: u8 = 3;
/// A spare thread keeps its compiled statements, so it is worth keeping for a while.
const SPARE_LIFETIME: Duration = Duration::from_secs(10);
/// For sorts and for hashing passwords. More of those wait, or they would crowd out the log's threads.
const MAX_BLOCKING_THREADS: usize = 4;

type Runnable = async_task::Runnable<Option<Arc<Footprint>>>;

thread_local! {
    /// While this thread polls a task: the address of its loop, and how many more tasks may jump.
    static POLLING: Cell<(usize, u8)> = const { Cell::new((0, 0)) };
    /// This is set while this thread is inside its reactor's wait for events.
    static IS_PARKED: Cell<bool> = const { Cell::new(false) };
    /// This is what to wake as that wait ends. Waking it sooner would cost a system call, since the
    /// reactor takes itself to be asleep while it hands out events.
    static WAKE_ON_UNPARK: Cell<Option<Waker>> = const { Cell::new(None) };
}

pub struct EventLoop {
    name: &'static str,
    /// What the loop's threads add to the process's niceness.
    niceness: i32,
    /// The reactor is `None` only while the loop is being dropped.
    reactor: Option<Runtime>,
    queue: Mutex<Queue>,
    /// Wakes the loop from a nap when the queue gets a task.
    scheduled: Condvar,
    /// Rises as each poll starts and as it ends, so it is odd during one. Whoever makes it even
    /// again, the polling thread or the watchdog, decides who runs the loop from then on.
    turn: AtomicU64,
    spares: Mutex<Spares>,
    vacancy: Condvar,
    /// Threads that have lost the loop and are still in their poll.
    overrunning: AtomicUsize,
    /// A waker for each task that has not ended, by which closing reaches them all.
    tasks: Mutex<Slab<Option<Waker>>>,
    alarm: Arc<Alarm>,
    pub cpu: CpuMeter,
    pub naps: Naps,
}

#[derive(Default)]
struct Queue {
    ready: VecDeque<Runnable>,
    /// These go ahead of `ready`, since others wait for them.
    urgent: VecDeque<Runnable>,
    urgent_in_a_row: u8,
    /// These wait until the sockets have been looked at, so that new requests go ahead of them.
    yielded: Vec<Runnable>,
    /// This is set while the loop waits for events with nothing to run.
    sleeper: Option<Waker>,
    is_closed: bool,
    /// How many threads have had the loop.
    holders: u64,
}

#[derive(Default)]
struct Spares {
    /// Threads that will take the loop if it is vacant, including those that are still starting.
    count: usize,
    /// The thread that has the loop.
    holder: Option<Arc<Pausable>>,
    is_vacant: bool,
    is_closed: bool,
}

/// Takes a task off its loop's list when the task is dropped.
struct Registration(Arc<EventLoop>, usize);

impl EventLoop {
    pub fn start(
        name: &'static str,
        niceness: i32,
        alarm: Arc<Alarm>,
    ) -> io::Result<Arc<EventLoop>> {
        let mut reactor = Builder::new_current_thread();
        reactor.thread_name(name).thread_stack_size(STACK_BYTES).enable_all();
        reactor.max_blocking_threads(MAX_BLOCKING_THREADS);
        reactor.on_thread_park(|| IS_PARKED.set(true)).on_thread_unpark(|| {
            IS_PARKED.set(false);
            if let Some(sleeper) = WAKE_ON_UNPARK.take() {
                sleeper.wake();
            }
        });
        let event_loop = Arc::new(EventLoop {
            name,
            niceness,
            reactor: Some(reactor.build()?),
            queue: Mutex::default(),
            scheduled: Condvar::new(),
            turn: AtomicU64::new(0),
            spares: Mutex::new(Spares { is_vacant: true, ..Spares::default() }),
            vacancy: Condvar::new(),
            overrunning: AtomicUsize::new(0),
            tasks: Mutex::default(),
            alarm,
            cpu: CpuMeter::default(),
            naps: Naps::default(),
        });
        event_loop.add_spare(&mut event_loop.spares.lock())?;
        Ok(event_loop)
    }

    /// Returns the runtime with which this loop's sockets must be registered.
    pub fn handle(&self) -> &Handle {
        self.reactor().handle()
    }

    pub fn task_count(&self) -> usize {
        self.tasks.lock().len()
    }

    pub fn spawn(self: &Arc<Self>, future: impl Future<Output = ()> + Send + 'static) {
        self.spawn_urgent_while(|| false, None, future);
    }

    /// Each time that the task is woken while `is_urgent` holds, it goes ahead of the others.
    pub fn spawn_urgent_while(
        self: &Arc<Self>,
        is_urgent: impl Fn() -> bool + Send + Sync + 'static,
        footprint: Option<Arc<Footprint>>,
        future: impl Future<Output = ()> + Send + 'static,
    ) {
        let key = self.tasks.lock().insert(None);
        let registration = Registration(self.clone(), key);
        let registered = async move {
            let _registration = registration;
            future.await;
        };
        let event_loop = self.clone();
        let schedule = move |task, info: ScheduleInfo| {
            event_loop.schedule(task, info.woken_while_running, is_urgent())
        };
        let builder = async_task::Builder::new().metadata(footprint);
        let (task, outcome) = builder.spawn(|_| registered, WithInfo(schedule));
        outcome.detach();
        self.tasks.lock()[key] = Some(task.waker());
        task.schedule();
    }

    /// Drops every task, and ends the threads.
    pub fn close(&self) {
        self.spares.lock().is_closed = true;
        self.vacancy.notify_all();
        let wakers: Vec<_> = self.tasks.lock().iter().filter_map(|(_, it)| it.clone()).collect();
        let sleeper = {
            let mut queue = self.queue.lock();
            queue.is_closed = true;
            queue.sleeper.take()
        };
        self.scheduled.notify_one();
        for waker in wakers.into_iter().chain(sleeper) {
            waker.wake();
        }
        self.drop_queued_tasks();
    }

    /// Returns the number of the present turn, which is odd while a task is being polled.
    pub fn turn(&self) -> u64 {
        self.turn.load(SeqCst)
    }

    /// Says whether some thread is in a poll that has cost it the loop.
    pub fn is_overrun(&self) -> bool {
        self.overrunning.load(SeqCst) > 0
    }

    /// Gives the loop to another thread, if the poll of that turn is still going on.
    pub fn hand_over(self: &Arc<Self>, turn: u64) -> io::Result<()> {
        let mut spares = self.spares.lock();
        if spares.count == 0 {
            self.add_spare(&mut spares)?;
        }
        self.overrunning.fetch_add(1, SeqCst);
        if self.turn.compare_exchange(turn, turn + 1, SeqCst, Relaxed).is_ok() {
            let holder = spares.holder.take().expect("a thread was polling");
            self.alarm.crowd.lock().enter(holder);
            spares.is_vacant = true;
            self.vacancy.notify_one();
        } else {
            self.overrunning.fetch_sub(1, SeqCst);
        }
        Ok(())
    }

    fn reactor(&self) -> &Runtime {
        self.reactor.as_ref().expect("the reactor lives as long as its loop")
    }

    fn address(&self) -> usize {
        std::ptr::from_ref(self).addr()
    }

    fn schedule(&self, task: Runnable, has_yielded: bool, is_urgent: bool) {
        let (polling, jumps) = POLLING.get();
        let mut queue = self.queue.lock();
        if has_yielded {
            queue.yielded.push(task);
        } else if is_urgent {
            queue.urgent.push_back(task);
        } else if polling == self.address() && jumps > 0 {
            POLLING.set((0, jumps - 1));
            queue.ready.push_front(task);
        } else {
            queue.ready.push_back(task);
        }
        let sleeper = queue.sleeper.take();
        drop(queue);
        self.scheduled.notify_one();
        let Some(sleeper) = sleeper else { return };
        // Events may wake several loops, as a slow task's socket stays with its first. One can wait.
        let due_now =
            if IS_PARKED.get() { WAKE_ON_UNPARK.replace(Some(sleeper)) } else { Some(sleeper) };
        if let Some(sleeper) = due_now {
            sleeper.wake();
        }
    }

    fn add_spare(self: &Arc<Self>, spares: &mut Spares) -> io::Result<()> {
        let event_loop = self.clone();
        let thread = std::thread::Builder::new().name(self.name.into()).stack_size(STACK_BYTES);
        thread.spawn(move || {
            let _inside = event_loop.handle().enter();
            if event_loop.niceness > 0 {
                // On Linux niceness belongs to the thread. A refusal costs only speed.
                rustix::process::nice(event_loop.niceness).ok();
            }
            event_loop.cpu.add_this_thread();
            while event_loop.wait_for_vacancy() {
                event_loop.run();
                // A hand-over holds this lock until it has put the thread in the crowd.
                event_loop.spares.lock().count += 1;
                event_loop.alarm.crowd.lock().leave(&Pausable::this_thread());
            }
        })?;
        spares.count += 1;
        Ok(())
    }

    /// Waits, on a spare thread, for the loop to need a thread. Returns true once this one has the
    /// loop, and false if it should end.
    fn wait_for_vacancy(&self) -> bool {
        let mut spares = self.spares.lock();
        let is_idle = |spares: &mut Spares| !spares.is_vacant && !spares.is_closed;
        self.vacancy.wait_while_for(&mut spares, is_idle, SPARE_LIFETIME);
        spares.count -= 1;
        if spares.is_closed {
            drop(spares);
            self.drop_queued_tasks();
            return false;
        }
        if spares.is_vacant {
            spares.holder = Some(Pausable::this_thread());
        }
        std::mem::take(&mut spares.is_vacant)
    }

    /// Returns when the loop is closed, or has been given to another thread.
    fn run(&self) {
        // Each task that will not yield costs those behind it a hand-over, and there may be hundreds
        // in the queue. So every other holder begins with the newest tasks, and the rest with the oldest.
        let mut newest_first = self.queue.lock().count_holder().is_multiple_of(2);
        let (mut nap_end, mut looked) = (None, Instant::now());
        loop {
            let is_napping = nap_end.is_some_and(|end| self.wait_for_tasks(end));
            if !is_napping && !self.wait_for_events() {
                return;
            }
            let woke = Instant::now();
            if !is_napping {
                (nap_end, looked) = (None, woke);
            }
            let (mut jumps, mut prefetched) = (MAX_QUEUE_JUMPS, None);
            for _ in 0..POLLS_BETWEEN_EVENTS {
                let mut queue = self.queue.lock();
                let Some(task) = queue.take_ready(newest_first) else { break };
                queue.prefetch_from(&task, &mut prefetched);
                drop(queue);
                if !self.poll(task, &mut jumps) {
                    return;
                }
            }
            newest_first = false;
            self.cpu.note_awake(woke.elapsed());
            // A nap is never prolonged, so busy tasks cannot keep the loop from its sockets.
            if nap_end.is_none() && self.queue.lock().is_idle() {
                nap_end = self.naps.take(looked);
            }
        }
    }

    /// Sleeps until there is a task to run, whatever happens to sockets and timers. False once the nap has
    /// come to its `end`, or the loop is closed.
    fn wait_for_tasks(&self, end: Instant) -> bool {
        let mut queue = self.queue.lock();
        self.scheduled.wait_while_until(&mut queue, |queue| queue.is_idle(), end);
        if queue.is_closed || Instant::now() >= end {
            return false;
        }
        let Queue { ready, yielded, .. } = &mut *queue;
        ready.extend(yielded.drain(..));
        true
    }

    /// Says whether this thread still has the loop.
    fn poll(&self, task: Runnable, jumps: &mut u8) -> bool {
        let turn = self.turn.fetch_add(1, SeqCst) + 1;
        self.alarm.wake_watchdog();
        POLLING.set((self.address(), *jumps));
        task.run();
        let (_, left) = POLLING.take();
        *jumps = if left < *jumps { left } else { MAX_QUEUE_JUMPS };
        let is_ours = self.turn.compare_exchange(turn, turn + 1, SeqCst, Acquire).is_ok();
        if !is_ours {
            self.overrunning.fetch_sub(1, SeqCst);
        }
        is_ours
    }

    /// Lets sockets and timers wake their tasks, and sleeps while there is none to run. False once
    /// the loop is closed.
    fn wait_for_events(&self) -> bool {
        let mut has_looked = false;
        // A trial: a program whose name has "spin" keeps its loops awake for so long after their last task.
        static SPINS: std::sync::LazyLock<bool> =
            std::sync::LazyLock::new(|| std::env::args().next().is_some_and(|it| it.contains("spin")));
        let has_commits = self.name == "sql" && self.naps.is_quick();
        let awake_until = (*SPINS && has_commits).then(|| Instant::now() + Duration::from_micros(1500));
        self.reactor().block_on(poll_fn(|task| {
            let mut queue = self.queue.lock();
            let Queue { ready, urgent, yielded, is_closed, .. } = &mut *queue;
            if std::mem::replace(&mut has_looked, true) {
                ready.extend(yielded.drain(..));
                if !ready.is_empty() || !urgent.is_empty() || *is_closed {
                    return Poll::Ready(!*is_closed);
                }
            }
            if queue.is_idle() && awake_until.is_none_or(|until| Instant::now() > until) {
                queue.sleeper = Some(task.waker().clone());
            } else {
                // The reactor then looks for events without waiting for any.
                task.waker().wake_by_ref();
            }
            Poll::Pending
        }))
    }

    /// Dropping a task may wake others, so the queue is not locked meanwhile.
    fn drop_queued_tasks(&self) {
        let next = || {
            let mut queue = self.queue.lock();
            queue.take_ready(false).or_else(|| queue.yielded.pop())
        };
        while let Some(task) = next() {
            drop(task);
        }
    }
}

impl Queue {
    fn count_holder(&mut self) -> u64 {
        self.holders += 1;
        self.holders
    }

    #[inline]
    fn take_ready(&mut self, newest: bool) -> Option<Runnable> {
        let has_turn = self.urgent_in_a_row < MAX_URGENT_IN_A_ROW || self.ready.is_empty();
        if has_turn && let Some(task) = self.urgent.pop_front() {
            self.urgent_in_a_row = self.urgent_in_a_row.saturating_add(1);
            return Some(task);
        }
        self.urgent_in_a_row = 0;
        if newest { self.ready.pop_back() } else { self.ready.pop_front() }
    }

    /// Asks for the state of the task that comes after `taken`, and for the footprint of the one after that.
    /// `prefetched` is the address of the footprint whose state was last asked for.
    #[inline]
    fn prefetch_from(&self, taken: &Runnable, prefetched: &mut Option<usize>) {
        for footprint in [taken].into_iter().chain(self.ready.front()).flat_map(Runnable::metadata)
        {
            let address = Some(Arc::as_ptr(footprint).addr());
            if std::mem::replace(prefetched, address) != address {
                footprint.prefetch();
            }
        }
        if let Some(Some(footprint)) = self.ready.get(1).map(Runnable::metadata) {
            prefetch::whole(&**footprint);
        }
    }

    fn is_idle(&self) -> bool {
        self.ready.is_empty()
            && self.urgent.is_empty()
            && self.yielded.is_empty()
            && !self.is_closed
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        // The waker may be the task's last, so it is dropped after the lock.
        let _waker = self.0.tasks.lock().remove(self.1);
    }
}

impl Drop for EventLoop {
    fn drop(&mut self) {
        if let Some(reactor) = self.reactor.take() {
            reactor.shutdown_background();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use parking_lot::RwLock;

    use super::*;

    #[test]
    fn a_task_behind_many_that_do_not_yield_waits_for_few_of_them_and_starves_none() {
        const STUCK: usize = 8;
        let event_loop = EventLoop::start("test", 0, Arc::default()).unwrap();
        let (gate, (sender, started)) = (Arc::new(RwLock::new(())), mpsc::channel());
        let closed = gate.write();
        let spawn_stuck = |number| {
            let (gate, sender) = (gate.clone(), sender.clone());
            event_loop.spawn(async move {
                sender.send(number).unwrap();
                drop(gate.read());
            });
        };
        spawn_stuck(0);
        started.recv().unwrap();
        (1..=STUCK).for_each(spawn_stuck);
        let next = |_| {
            event_loop.hand_over(event_loop.turn()).unwrap();
            started.recv().unwrap()
        };
        let order: Vec<_> = (0..STUCK).map(next).collect();
        drop(closed);
        event_loop.close();
        assert_eq!(order, [8, 1, 7, 2, 6, 3, 5, 4]);
    }

    #[test]
    fn a_napping_loop_runs_the_tasks_that_other_threads_wake() {
        let event_loop = EventLoop::start("test", 0, Arc::default()).unwrap();
        let (hour, (sender, ran)) = (Duration::from_secs(3600), mpsc::channel());
        event_loop.naps.note_visitor();
        event_loop.naps.review(Duration::ZERO, 8 * hour, &mut Default::default());
        event_loop.naps.note_gathering(Instant::now(), hour);
        for number in 0..100 {
            let sender = sender.clone();
            event_loop.spawn(async move {
                tokio::task::yield_now().await;
                sender.send(number).unwrap()
            });
            assert_eq!(ran.recv(), Ok(number));
        }
        event_loop.close();
    }

    #[test]
    fn urgent_tasks_go_first_and_starve_no_other() {
        let event_loop = EventLoop::start("test", 0, Arc::default()).unwrap();
        let ((open, gate), (sender, started)) = (mpsc::channel(), mpsc::channel());
        let first = sender.clone();
        event_loop.spawn(async move {
            first.send(0).unwrap();
            gate.recv().unwrap()
        });
        started.recv().unwrap();
        for number in [1, 2, 11, 12, 13, 14, 15] {
            let sender = sender.clone();
            let task = async move { sender.send(number).unwrap() };
            event_loop.spawn_urgent_while(move || number > 10, None, task);
        }
        open.send(()).unwrap();
        let order: Vec<_> = started.iter().take(7).collect();
        event_loop.close();
        assert_eq!(order, [11, 12, 13, 1, 14, 15, 2]);
    }
}
