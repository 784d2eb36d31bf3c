//! What clients do. Each workload also judges the replies that its clients get.
//!
//! Clients run inside the database processes, where connections would; what they remember is kept
//! outside, so it outlives any crash.

mod cards;
mod chains;
mod counters;
mod entries;
mod groups;
mod lists;
mod loads;
mod mirror;
mod pages;
mod purses;
mod rota;
mod runs;
mod session;
mod transfers;

use std::sync::Arc;
use std::time::Duration;

use futures::future::select;
use ledgerline_engine::{Engine, Error, Result};
use ledgerline_host::BoxFuture;
use ledgerline_simhost::Rng;
use parking_lot::Mutex;
use tokio::sync::Notify;

pub use self::pages::PageClient;
pub use self::session::COMMITS;
use self::session::Session;
use crate::cluster::World;
use crate::plan::{CHANGE_LOG_SEEDS, COLD_SEEDS, COLUMN_SEEDS, GROUP_SEEDS};

/// The longest pause between requests in a burst.
const BURST_THINK_TIME: Duration = Duration::from_millis(8);

trait Workload: Send + Sync {
    /// Runs one transaction that writes.
    fn write<'a>(&'a self, session: &'a mut Session) -> BoxFuture<'a, Result<()>>;
    /// Runs one transaction that only reads. If `everything`, it checks all that the workload
    /// stored.
    fn read<'a>(&'a self, session: &'a mut Session, everything: bool) -> BoxFuture<'a, Result<()>>;
}

pub struct Workloads {
    chosen: Vec<Box<dyn Workload>>,
    pace: Mutex<Pace>,
    pace_changed: Notify,
}

#[derive(Default)]
struct Pace {
    burst_until: Duration,
    only_read_until: Duration,
    stopped: bool,
}

impl Workloads {
    pub(crate) fn draw(rng: &mut Rng, seed: u64) -> Self {
        let all: [(f64, Box<dyn Workload>); _] = [
            (0.7, Box::new(lists::Lists::draw(rng))),
            (0.5, Box::new(transfers::Transfers::draw(rng))),
            (0.2, Box::new(rota::Rota::draw(rng))),
            (0.2, Box::new(counters::Counters::default())),
            (0.2, Box::new(loads::Loads::draw(rng))),
            (0.3, Box::new(entries::Entries::draw(rng))),
            (0.15, Box::new(runs::Runs::default())),
            (0.3, Box::new(purses::Purses::draw(rng))),
            (0.3, Box::new(chains::Chains::default())),
        ];
        let mut chosen: Vec<_> =
            all.into_iter().filter(|(odds, _)| rng.chance(*odds)).map(|(_, it)| it).collect();
        if COLD_SEEDS.contains(&seed) {
            chosen = vec![Box::new(entries::Entries::draw(rng).with_random_keys())];
        }
        if GROUP_SEEDS.contains(&seed) {
            chosen.push(Box::new(transfers::Transfers::draw(rng).named(["wallets", "fares"])));
        }
        if CHANGE_LOG_SEEDS.contains(&seed) || GROUP_SEEDS.contains(&seed) && rng.chance(0.3) {
            chosen.push(Box::new(mirror::Mirror::new()));
        }
        if COLUMN_SEEDS.contains(&seed) {
            chosen.push(Box::new(cards::Cards::default()));
        }
        if chosen.is_empty() {
            chosen.push(Box::new(lists::Lists::draw(rng)));
        }
        Self { chosen, pace: Mutex::default(), pace_changed: Notify::new() }
    }

    /// Has every client work flat out until `until`, so that a fault finds commits in flight.
    pub fn burst(&self, until: Duration) {
        self.pace.lock().burst_until = until;
        self.pace_changed.notify_waiters();
    }

    /// No client of the engine begins a write before `until`.
    pub fn only_read(&self, until: Duration) {
        self.pace.lock().only_read_until = until;
    }

    /// Stops the clients from beginning any more requests.
    pub fn stop(&self) {
        self.pace.lock().stopped = true;
    }

    /// A client's pause between requests. It stands for `clients` of them.
    async fn think(&self, world: &World, rng: &mut Rng, clients: u32) {
        let bursting = world.sim.now() < self.pace.lock().burst_until;
        let longest = if bursting { BURST_THINK_TIME } else { world.plan.think_time };
        let pause = rng.duration(Duration::ZERO..longest / clients);
        world.sim.timeout(pause, self.pace_changed.notified()).await;
        if self.pace.lock().stopped {
            std::future::pending::<()>().await;
        }
    }

    /// Starts a client that runs for the life of the engine's process.
    pub(crate) fn connect(world: &Arc<World>, engine: &Arc<Engine>) {
        let mut session = Session::new(world, engine);
        let world = world.clone();
        engine.host().spawn(async move {
            let workloads = &world.workloads;
            loop {
                workloads.think(&world, &mut session.rng, 2).await;
                session.arrive().await;
                let workload = session.rng.pick(&workloads.chosen);
                let interruption = session.interruption();
                let may_write = world.sim.now() >= workloads.pace.lock().only_read_until;
                let request = if may_write && session.wants_to_write() {
                    workload.write(&mut session)
                } else {
                    let everything = session.rng.chance(0.03);
                    workload.read(&mut session, everything)
                };
                let outcome = select(request, interruption).await.factor_first().0;
                outcome.unwrap_or_else(|error| note_error(&world, error));
            }
        });
    }

    /// Reads and checks all that every workload has stored, trying until that works.
    pub(crate) async fn read_everything(world: Arc<World>, engine: Arc<Engine>) {
        let mut session = Session::new(&world, &engine);
        for workload in &world.workloads.chosen {
            loop {
                session.arrive().await;
                let Err(error) = workload.read(&mut session, true).await else { break };
                note_error(&world, error);
                world.sim.sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

fn note_error(world: &World, error: Error) {
    let name = format!("{error:?}");
    let name = name.split([' ', '(']).next().unwrap_or_default();
    world.events.count(&format!("client error: {name}"));
    ensure!(!matches!(error, Error::Corrupt(_)), PageBytes, "a client was told: {error}");
}
