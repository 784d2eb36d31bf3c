//! A machine, which has clocks and a disk, and the one process that runs on it at a time.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::BoxFuture;
use ledgerline_host::{
    Disk, Host, Instant, Metrics, Priority, ProcessorTimes, Runtime, Slack, Wire,
};
use parking_lot::{Mutex, MutexGuard};

use crate::clock::Clock;
use crate::executor::{Executor, TaskSet};
use crate::meter::Meter;
use crate::net::Port;
use crate::{Drive, Net, Rng};

/// Machines are numbered in the order in which they were made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MachineId(pub usize);

#[derive(Clone)]
pub struct Machine(Arc<Hardware>);

struct Hardware {
    id: MachineId,
    name: String,
    executor: Arc<Executor>,
    net: Net,
    drive: Drive,
    clock: Arc<Mutex<Clock>>,
    state: Mutex<State>,
}

struct State {
    rng: Rng,
    cores: usize,
    is_upgrading: bool,
    process: Option<Process>,
    halted: Option<String>,
}

/// One start of a program. Once it has ended, nothing done through its handles has any effect.
#[derive(Clone)]
pub struct Process {
    runtime: Arc<ProcessRuntime>,
    port: Arc<Port>,
    disk: Arc<dyn Disk>,
    metrics: Metrics,
    wire: Wire,
}

struct ProcessRuntime {
    machine: Weak<Hardware>,
    executor: Arc<Executor>,
    tasks: Arc<TaskSet>,
    clock: Arc<Mutex<Clock>>,
    rng: Mutex<Rng>,
    cores: usize,
    meter: Mutex<Meter>,
}

impl Machine {
    pub(crate) fn new(
        id: MachineId,
        name: &str,
        executor: &Arc<Executor>,
        net: &Net,
        mut rng: Rng,
    ) -> Self {
        // Unrelated origins expose any comparison of two machines' readings.
        let uptime = rng.duration(Duration::from_secs(60)..Duration::from_secs(86_400));
        Self(Arc::new(Hardware {
            id,
            name: name.to_owned(),
            executor: executor.clone(),
            net: net.clone(),
            drive: Drive::new(executor.clone(), rng.fork()),
            clock: Arc::new(Mutex::new(Clock::new(uptime.as_nanos() as u64))),
            state: Mutex::new(State {
                rng,
                cores: 2,
                is_upgrading: false,
                process: None,
                halted: None,
            }),
        }))
    }

    pub fn id(&self) -> MachineId {
        self.0.id
    }

    pub fn name(&self) -> &str {
        &self.0.name
    }

    pub fn drive(&self) -> &Drive {
        &self.0.drive
    }

    /// Starts a process with no tasks, after killing any that still runs.
    pub fn start(&self) -> Process {
        self.kill();
        let Hardware { id, executor, net, drive, clock, state, .. } = &*self.0;
        let mut state = state.lock();
        let tasks = TaskSet::new(Some(*id));
        let process = Process {
            port: Port::open(net, *id, &tasks),
            disk: drive.mount(tasks.clone()),
            metrics: Metrics::default(),
            wire: if state.is_upgrading { Wire::mixed() } else { Wire::upgraded() },
            runtime: Arc::new(ProcessRuntime {
                machine: Arc::downgrade(&self.0),
                executor: executor.clone(),
                tasks,
                clock: clock.clone(),
                rng: Mutex::new(state.rng.fork()),
                cores: state.cores,
                meter: Mutex::new(Meter::new(state.cores)),
            }),
        };
        net.set_powered(*id, true);
        state.halted = None;
        state.process = Some(process.clone());
        process
    }

    pub fn process(&self) -> Option<Process> {
        self.0.state.lock().process.clone()
    }

    /// Returns whether the machine has a process, even a paused one.
    pub fn is_running(&self) -> bool {
        self.0.state.lock().process.is_some()
    }

    /// Why the last process ended itself, if it did.
    pub fn halted(&self) -> Option<String> {
        self.0.state.lock().halted.clone()
    }

    /// Ends the process as `kill -9` does: peers see their links break, and unsynced writes stay in
    /// the page cache, readable by the next process and still unsynced.
    pub fn kill(&self) {
        self.0.clock.lock().set_stopped(self.0.executor.now(), false);
        let process = self.0.state.lock().process.take();
        if let Some(process) = process {
            self.0.executor.end(&process.runtime.tasks);
            process.port.close();
        }
    }

    /// Peers hear only silence, and unsynced writes are kept, dropped or torn.
    pub fn power_off(&self) {
        self.0.net.set_powered(self.0.id, false);
        self.kill();
        self.0.drive.lose_power();
    }

    /// Pauses the process as `SIGSTOP` does. The clock runs on, and messages pile up.
    pub fn pause(&self) {
        if let Some(process) = self.process() {
            process.runtime.meter().is_paused = true;
            self.0.executor.pause(&process.runtime.tasks);
        }
    }

    /// As a hypervisor may pause its guest: the monotonic clock stands still too.
    pub fn pause_with_clock(&self) {
        if self.is_running() {
            self.pause();
            self.0.clock.lock().set_stopped(self.0.executor.now(), true);
        }
    }

    pub fn resume(&self) {
        self.0.clock.lock().set_stopped(self.0.executor.now(), false);
        if let Some(process) = self.process() {
            process.runtime.meter().is_paused = false;
            self.0.executor.resume(&process.runtime.tasks);
        }
    }

    pub fn is_paused(&self) -> bool {
        self.process().is_some_and(|process| process.runtime.tasks.is_paused())
    }

    /// What later processes are told by [`Runtime::cores`].
    pub fn set_cores(&self, cores: usize) {
        self.0.state.lock().cores = cores;
    }

    /// Has later processes behave as if some node still ran the last release.
    pub fn start_upgrading(&self) {
        self.0.state.lock().is_upgrading = true;
    }

    /// Has the running process seem to use so many cores, and to be allowed `quota` at most. Neither slows it.
    pub fn set_processor_use(&self, used: f64, quota: f64) {
        if let Some(process) = self.process() {
            let mut meter = process.runtime.meter();
            (meter.used_cores, meter.quota) = (used, quota);
        }
    }

    /// How many millionths the monotonic clock gains on true time, from now on.
    pub fn set_clock_drift(&self, ppm: i64) {
        self.0.clock.lock().set_drift(self.0.executor.now(), ppm);
    }

    /// The true time at which the monotonic clock shows `reading`, at its present rate.
    pub fn true_time(&self, reading: Instant) -> Duration {
        Duration::from_nanos(self.0.clock.lock().true_time(reading))
    }

    pub fn jump_wall_clock(&self, micros: i64) {
        self.0.clock.lock().wall_offset_micros += micros;
    }
}

impl Process {
    pub fn host(&self) -> Host {
        let metrics = self.metrics.clone();
        Host {
            runtime: self.runtime.clone(),
            network: self.port.network(),
            wire: self.wire.clone(),
            slack: Slack::default(),
            metrics,
        }
    }

    pub fn disk(&self) -> Arc<dyn Disk> {
        self.disk.clone()
    }

    pub fn is_alive(&self) -> bool {
        self.runtime.tasks.is_alive()
    }
}

impl ProcessRuntime {
    /// The meter, brought up to the present.
    fn meter(&self) -> MutexGuard<'_, Meter> {
        let mut meter = self.meter.lock();
        meter.advance(self.now());
        meter
    }
}

impl Runtime for ProcessRuntime {
    fn now(&self) -> Instant {
        self.clock.lock().read(self.executor.now())
    }

    fn wall_micros(&self) -> i64 {
        self.clock.lock().wall_micros(self.executor.now())
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        let (executor, clock) = (self.executor.clone(), self.clock.clone());
        Box::pin(async move {
            // The clock's rate may change during the sleep.
            loop {
                let left = deadline.since(clock.lock().read(executor.now()));
                if left.is_zero() {
                    return;
                }
                let span = clock.lock().true_span(left.as_nanos() as u64);
                executor.sleep(Duration::from_nanos(span)).await;
            }
        })
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.executor.spawn(&self.tasks, task);
    }

    fn spawn_dedicated(&self, _name: &str, _priority: Priority, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }

    fn random(&self) -> u64 {
        self.rng.lock().next_u64()
    }

    fn cores(&self) -> usize {
        self.cores
    }

    fn processor_times(&self) -> ProcessorTimes {
        self.meter().times
    }

    fn keep_busy(&self, threads: usize, duration: Duration) {
        self.meter().busy = (threads, self.now() + duration);
    }

    fn halt(&self, reason: &str) {
        if self.tasks.is_alive()
            && let Some(machine) = self.machine.upgrade().map(Machine)
        {
            machine.kill();
            machine.0.state.lock().halted = Some(reason.to_owned());
        }
    }
}
