//! Faults. Each is an async function that strikes, waits and undoes itself. A seed picks a few,
//! and runs several at once, some timed to land in the middle of recovery or repair.

mod archive;
mod clone;
mod disk;
mod harm;
mod lost_life;
mod network;
mod operator;
mod past;
mod process;
mod slow_voters;
mod stand_ins;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{LocalBoxFuture, join, join_all};
use ledgerline_simhost::{MachineId, Rng};
use tracing::Level;

pub use self::harm::Harm;
use self::harm::Loss;
use crate::cluster::{Kind, Node, World};
use crate::events::Moment;
use crate::plan::STAND_IN_SEEDS;

const MOMENTS: [Moment; 12] = [
    Moment::Claims,
    Moment::Fences,
    Moment::Reports,
    Moment::AsksToCatchUp,
    Moment::RecordsCut,
    Moment::RecordsLayout,
    Moment::RecordsLayout,
    Moment::Opens,
    Moment::Assigns,
    Moment::TalksToPeer,
    Moment::TakesRarePath,
    Moment::TakesRarePath,
];
/// A fault that has waited this long for its moment strikes anyway.
const MOMENT_PATIENCE: Duration = Duration::from_secs(3);
const LONGEST_BURST: Duration = Duration::from_millis(30);
const SUPERVISE_EVERY: Duration = Duration::from_millis(300);

type Fault = for<'a> fn(Strike<'a>) -> LocalBoxFuture<'a, ()>;

macro_rules! faults {
    ($($module:ident::$name:ident),* $(,)?) => {
        [$((stringify!($name), (|strike| Box::pin($module::$name(strike))) as Fault)),*]
    };
}

const FAULTS: &[(&str, Fault)] = &faults![
    process::kill,
    process::cut_power,
    process::pause,
    process::pause_with_clock,
    process::kill_leader,
    process::pause_leader,
    process::raise_false_alarm,
    process::stop_zone,
    process::stop_zone_and_later_a_node,
    process::stop_several,
    process::cut_all_power,
    process::stop_metadata,
    process::restart_store_and_claimant,
    process::jump_wall_clock,
    network::isolate,
    network::cut_some_links,
    network::strand_leader,
    network::split,
    network::silence_zone,
    network::degrade,
    network::slow_machine,
    network::reset_connections,
    network::obscure_metadata_writes,
    disk::slow,
    disk::fill,
    disk::fail_fsync,
    disk::flip_bits,
    disk::wipe,
    disk::roll_back,
    disk::hide_the_last_commits,
    disk::swap_and_put_back,
    disk::lose_zone_and_node,
    operator::switch_over,
    operator::drain,
    operator::add_node,
    operator::move_node,
    operator::replace_machine,
    clone::run_on_a_copy_of_the_store,
];

/// Each has many steps that must all come off, so some seeds are given over to them.
const FAULTS_OF_THE_PAST: &[(&str, Fault)] = &faults![
    past::put_back_disks,
    past::put_back_three_disks,
    past::put_back_machine,
    past::run_on_a_copy,
    past::put_back_metadata,
];
const PAST_CHANCE: f64 = 0.25;

/// It matters only beside other faults, so some seeds give it a lane of its own.
const SLOW_VOTERS: &[(&str, Fault)] = &faults![slow_voters::slow_a_voter_in_each_zone];
const SLOW_VOTERS_CHANCE: f64 = 0.25;

/// It lasts for the whole of the chaos, so it has both a lane and seeds of its own.
const STAND_INS: &[(&str, Fault)] = &faults![stand_ins::silence_voters_without_a_zone];

/// The faults that came after the first edition, each with the edition that brought it.
const LATER_FAULTS: &[(&str, u32)] = &[
    ("restart_store_and_claimant", 2),
    ("put_back_three_disks", 3),
    ("replace_machine", 3),
    ("run_on_a_copy_of_the_store", 3),
    ("stop_zone_and_later_a_node", 4),
];

/// What lasts from one fault to the next.
pub struct Chaos {
    pub world: Arc<World>,
    pub harm: RefCell<Harm>,
    /// The number of faults that keep each machine down.
    kept_down: RefCell<BTreeMap<MachineId, u32>>,
    /// The storage nodes that have changed machines, and whether an operator now approves of that.
    new_machines: RefCell<BTreeMap<MachineId, bool>>,
    /// An old copy of the metadata stands in for the current one.
    store_is_swapped: Cell<bool>,
    over: Cell<bool>,
}

/// One use of one fault. A fault chooses its victims and its times through this, so that the seed
/// decides them.
pub struct Strike<'a> {
    chaos: &'a Chaos,
    world: &'a Arc<World>,
    name: &'static str,
    rng: Rng,
    /// If the fault was timed to a [`Moment`], the machine on which that happened. It is the
    /// likeliest victim.
    actor: Option<Node>,
    /// The longest that the fault lasts.
    longest: Duration,
    /// Every fault undoes itself by then.
    end: Duration,
}

impl Chaos {
    pub fn new(world: &Arc<World>) -> Self {
        Self {
            world: world.clone(),
            harm: RefCell::default(),
            kept_down: RefCell::default(),
            new_machines: RefCell::default(),
            store_is_swapped: Cell::new(false),
            over: Cell::new(false),
        }
    }

    pub fn is_over(&self) -> bool {
        self.over.get()
    }

    pub async fn rage(&self) {
        let sim = &self.world.sim;
        let (mut rng, end) = (sim.rng(), sim.now() + self.world.plan.chaos);
        let (mut faults, mut past) =
            ([FAULTS, FAULTS_OF_THE_PAST].concat(), FAULTS_OF_THE_PAST.to_vec());
        for &(later, _) in LATER_FAULTS.iter().filter(|it| it.1 > self.world.plan.edition) {
            faults.retain(|&(name, _)| name != later);
            past.retain(|&(name, _)| name != later);
        }
        rng.shuffle(&mut faults);
        let lanes = if rng.chance(PAST_CHANCE) {
            faults.truncate(rng.below(3));
            faults.extend([(); 2].map(|()| *rng.pick(&past)));
            *rng.pick(&[1, 1, 2])
        } else {
            faults.truncate(*rng.pick(&[2, 3, 5, 8, faults.len()]));
            1 + rng.below(4)
        };
        let mut lanes = Vec::from_iter((0..lanes).map(|_| self.lane(&faults, rng.fork(), end)));
        if self.world.plan.edition >= 7 && rng.chance(SLOW_VOTERS_CHANCE) {
            lanes.push(self.lane(SLOW_VOTERS, rng.fork(), end));
        }
        if STAND_IN_SEEDS.contains(&self.world.plan.seed) {
            lanes.truncate(rng.below(3));
            lanes.push(self.lane(STAND_INS, rng.fork(), end));
        }
        join_all(lanes).await;
        self.over.set(true);
    }

    /// Inflicts one fault after another, until `end`.
    async fn lane(&self, faults: &[(&'static str, Fault)], mut rng: Rng, end: Duration) {
        let World { sim, events, workloads, .. } = &*self.world;
        let longest_gap = Duration::from_millis(*rng.pick(&[500, 2000, 6000]));
        let longest = Duration::from_millis(*rng.pick(&[1000, 4000, 4000, 15_000]));
        let timed_chance = *rng.pick(&[0.0, 0.3, 0.9]);
        while let Some(left) = end.checked_sub(sim.now()) {
            let mut actor = None;
            if rng.chance(timed_chance) {
                let moment = *rng.pick(&MOMENTS);
                if let Some(Ok(machine)) =
                    sim.timeout(MOMENT_PATIENCE.min(left), events.next(moment)).await
                {
                    events.count(&format!("fault timed: {moment:?}"));
                    actor = Some(self.world.node(machine));
                    sim.sleep(rng.any_scale(Duration::from_millis(4))).await;
                }
            } else {
                sim.sleep(rng.duration(Duration::ZERO..longest_gap).min(left)).await;
                if rng.chance(0.6) {
                    workloads.burst(sim.now() + LONGEST_BURST);
                    sim.sleep(rng.duration(Duration::ZERO..LONGEST_BURST)).await;
                }
            }
            let &(name, fault) = rng.pick(faults);
            fault(Strike {
                chaos: self,
                world: &self.world,
                name,
                rng: rng.fork(),
                actor,
                longest,
                end,
            })
            .await;
        }
    }

    /// Does what an init system and an operator's routine would. Never returns.
    pub async fn supervise(&self) {
        match self.world.plan.edition {
            ..3 => self.restart_halted().await,
            _ => _ = join(self.restart_halted(), operator::adopt_when_asked(self)).await,
        }
    }

    async fn restart_halted(&self) {
        loop {
            self.world.sim.sleep(SUPERVISE_EVERY).await;
            for node in self.world.all() {
                if let Some(reason) = node.halted().filter(|_| !self.is_kept_down(&node)) {
                    // No fault gets a wrong page past the checksums.
                    ensure!(!reason.starts_with("cannot apply"), PageBytes, "{node:?}: {reason}");
                    ensure!(!reason.contains("WERE LOST"), NoFalseAlarm, "{node:?}: {reason}");
                    self.world.events.count("a node halted itself");
                    self.world.events.show(Level::INFO, format_args!("{node:?} halted: {reason}"));
                    self.world.boot(&node);
                }
            }
        }
    }

    /// The caller stops the node; nothing starts it until [`Self::let_up`].
    pub fn keep_down(&self, node: &Node) {
        *self.kept_down.borrow_mut().entry(node.id()).or_default() += 1;
    }

    pub fn let_up(&self, node: &Node) {
        *self.kept_down.borrow_mut().get_mut(&node.id()).expect("it was kept down") -= 1;
        if !self.is_kept_down(node) {
            self.world.boot(node);
        }
    }

    fn restart(&self, node: &Node) {
        self.keep_down(node);
        self.let_up(node);
    }

    fn is_kept_down(&self, node: &Node) -> bool {
        self.kept_down.borrow().get(&node.id()).is_some_and(|&faults| faults > 0)
    }
}

impl Strike<'_> {
    /// Counts the fault for `run --counts`, and logs it. Call it as the fault begins.
    fn announce(&self, target: impl std::fmt::Debug) {
        self.world.events.count(&format!("fault: {}", self.name));
        self.world.events.show(Level::WARN, format_args!("FAULT {} {target:?}", self.name));
    }

    fn may_harm(&self, nodes: &[Node], loss: Loss) -> bool {
        self.chaos.harm.borrow_mut().allow(self.world, nodes, loss)
    }

    /// Waits for as long as the fault is to last, which is drawn from the seed.
    async fn linger(&mut self) {
        let time = if self.rng.chance(0.7) {
            self.rng.duration(Duration::ZERO..self.longest)
        } else {
            self.rng.any_scale(self.longest)
        };
        self.world.sim.sleep(time.min(self.end.saturating_sub(self.world.sim.now()))).await;
        self.world.events.show(Level::WARN, format_args!("END {}", self.name));
    }

    fn any(&mut self, kind: Kind) -> Node {
        let actor = self.actor.clone().filter(|actor| actor.kind() == kind && self.rng.chance(0.8));
        actor.unwrap_or_else(|| self.rng.pick(&self.world.of_kind(kind)).clone())
    }

    fn leader(&mut self) -> Node {
        self.world.leader().unwrap_or_else(|| self.any(Kind::Database))
    }

    /// Draws a machine of any kind, with a bias towards the actor and the leader.
    fn victim(&mut self) -> Node {
        if let Some(actor) = self.actor.clone().filter(|_| self.rng.chance(0.6)) {
            return actor;
        }
        match self.rng.below(10) {
            0..3 => self.leader(),
            3 => self.any(Kind::Database),
            4 => self.any(Kind::Meta),
            _ => self.any(Kind::Storage),
        }
    }

    /// A zone's storage nodes, and half the time its database nodes too.
    fn zone(&mut self) -> Vec<Node> {
        let (zone, with_databases) = (self.rng.below(3), self.rng.chance(0.5));
        let struck = |node: &Node| {
            node.kind() == Kind::Storage || with_databases && node.kind() == Kind::Database
        };
        self.world.all().into_iter().filter(|node| node.zone() == zone && struck(node)).collect()
    }

    /// Picks a subset of `nodes`. Each has the same chance, which is itself drawn at random.
    fn some(&mut self, nodes: Vec<Node>) -> Vec<Node> {
        let chance = *self.rng.pick(&[0.2, 0.4, 0.6, 0.8]);
        nodes.into_iter().filter(|_| self.rng.chance(chance)).collect()
    }

    /// Stops the nodes by `stop`, and starts them again later.
    async fn take_down(&mut self, nodes: &[Node], stop: impl Fn(&Node)) {
        self.announce(nodes);
        for node in nodes {
            self.chaos.keep_down(node);
            stop(node);
        }
        self.linger().await;
        let spread = self.rng.any_scale(Duration::from_secs(1)) / nodes.len().max(1) as u32;
        for node in nodes {
            self.chaos.let_up(node);
            self.world.sim.sleep(spread).await;
        }
    }
}
