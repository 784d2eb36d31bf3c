//! One simulated world.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Either, select};
use parking_lot::Mutex;

use crate::executor::{Executor, TaskSet};
use crate::{Bucket, Machine, MachineId, Net, Rng};

/// How an operating system keeps threads waiting for a processor.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scheduling {
    /// The chance that a woken task is held up before it runs, while the rest of its process goes
    /// on.
    pub stall_chance: f64,
    pub longest_stall: Duration,
}

/// A handle on the world. Tasks spawned here are outside every machine, and no fault touches them.
#[derive(Clone)]
pub struct Sim(Arc<World>);

struct World {
    executor: Arc<Executor>,
    net: Net,
    rng: Mutex<Rng>,
    machines: Mutex<Vec<Machine>>,
    outside: Arc<TaskSet>,
}

impl Sim {
    pub fn new(seed: u64) -> Self {
        let mut rng = Rng::new(seed);
        let executor = Executor::new(rng.fork());
        Self(Arc::new(World {
            net: Net::new(executor.clone(), rng.fork()),
            executor,
            rng: Mutex::new(rng),
            machines: Mutex::default(),
            outside: TaskSet::new(None),
        }))
    }

    /// Runs the world until `main` is done. A panic in any task comes out of this call.
    pub fn run<T>(&self, main: impl Future<Output = T>) -> T {
        self.0.executor.block_on(main)
    }

    /// A new machine with an empty disk, on which nothing runs yet.
    pub fn machine(&self, name: &str) -> Machine {
        let mut machines = self.0.machines.lock();
        let id = MachineId(machines.len());
        let machine = Machine::new(id, name, &self.0.executor, &self.0.net, self.rng());
        machines.push(machine.clone());
        machine
    }

    /// A new, empty object store, which answers at once until it is given conditions.
    pub fn bucket(&self) -> Bucket {
        Bucket::new(self.0.executor.clone(), self.rng())
    }

    pub fn machines(&self) -> Vec<Machine> {
        self.0.machines.lock().clone()
    }

    /// The machine whose task is being polled.
    pub fn running_on(&self) -> Option<Machine> {
        let id = self.0.executor.running_on()?;
        Some(self.0.machines.lock()[id.0].clone())
    }

    pub fn processor(&self) -> crate::Processor {
        crate::Processor::new(self.0.executor.clone())
    }

    pub fn net(&self) -> &Net {
        &self.0.net
    }

    pub fn set_scheduling(&self, scheduling: Scheduling) {
        self.0.executor.set_scheduling(scheduling);
    }

    /// Exempts one machine from the stalls of [`Scheduling`], for a test's own observer.
    pub fn spare_from_stalls(&self, machine: MachineId) {
        self.0.executor.spare(machine);
    }

    /// A new stream of random numbers.
    pub fn rng(&self) -> Rng {
        self.0.rng.lock().fork()
    }

    /// Returns the true time since the world began, which no machine can read.
    pub fn now(&self) -> Duration {
        Duration::from_nanos(self.0.executor.now())
    }

    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(self.0.executor.sleep(duration))
    }

    /// The future's output, or `None` if `limit` passes first.
    pub async fn timeout<T>(&self, limit: Duration, future: impl Future<Output = T>) -> Option<T> {
        match select(std::pin::pin!(future), self.0.executor.sleep(limit)).await {
            Either::Left((output, _)) => Some(output),
            Either::Right(_) => None,
        }
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.0.executor.spawn(&self.0.outside, Box::pin(task));
    }

    /// A digest of every poll and every message so far. Two runs of one seed give the same.
    pub fn fingerprint(&self) -> u64 {
        self.0.executor.fingerprint()
    }

    pub fn polls(&self) -> u64 {
        self.0.executor.polls()
    }

    /// Ends every process and task. Without this, a world whose tasks hold a handle is never freed.
    pub fn shut_down(&self) {
        self.0.shut_down();
    }
}

impl World {
    fn shut_down(&self) {
        let machines = self.machines.lock().clone();
        machines.iter().for_each(Machine::kill);
        self.executor.end(&self.outside);
        self.net.clear();
        self.executor.clear();
    }
}

impl Drop for World {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.shut_down();
        }
    }
}
