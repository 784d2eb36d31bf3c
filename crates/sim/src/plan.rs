//! Each seed's own sizes, conditions and mix. A seed leaves most faults and workloads out, so that
//! those it has meet each other often.

use std::time::Duration;

use ledgerline_log::PAGE_SIZE;
use ledgerline_simhost::{Rng, Scheduling};
use ledgerline_storage::Limits;
use ledgerline_volume::{FanOut, RepairPolicy};

use crate::costs::Costs;

/// One seed in this many has 400 groups on a few dozen nodes, and is the last of its run of seeds.
pub const LARGE_EVERY: u64 = 200;
/// The same for 400 groups on 1,000 nodes.
pub const HUGE_EVERY: u64 = 5000;
/// R11 allows two clocks' rates to differ by a fifth.
pub const MAX_DRIFT_PPM: i64 = 80_000;
/// Raised by each change to the faults that would give a seed another story. A seed that is kept for
/// what it once found is run in the edition that found it.
pub const EDITION: u32 = 3;

/// What runs above the volume on the database nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Load {
    /// A client of the volume that appends only what a script tells it to.
    Scripted,
    /// The same client, writing and reading any of this many pages.
    Pages(u64),
    /// The engine, with this many connections on each node.
    Transactions { connections: usize },
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub seed: u64,
    /// See [`EDITION`].
    pub edition: u32,
    pub nodes_by_zone: [usize; 3],
    pub databases: usize,
    /// How many of those, from the first, are writers of last resort.
    pub last_resorts: usize,
    pub groups: u32,
    pub group_bytes: u64,
    pub fan_out: FanOut,
    pub repair: RepairPolicy,
    pub snapshot_log_bytes: u64,
    pub limits: Limits,
    /// Every third storage node has a journal of sixteen times the size.
    pub uneven_journals: bool,
    pub engine: ledgerline_engine::Config,
    pub load: Load,
    /// The longest pause between two of a client's requests, outside bursts.
    pub think_time: Duration,
    pub scheduling: Scheduling,
    pub clocks_drift: bool,
    pub chaos: Duration,
    /// Without them, work takes no time.
    pub costs: Option<Costs>,
}

impl Plan {
    /// Six nodes, so that each holds every group, and nothing left to chance but timing.
    pub fn scripted(seed: u64) -> Self {
        Self {
            seed,
            edition: EDITION,
            nodes_by_zone: [2; 3],
            databases: 3,
            last_resorts: 0,
            groups: 3,
            group_bytes: 10 << 30,
            fan_out: FanOut::Auto,
            repair: RepairPolicy::default(),
            snapshot_log_bytes: ledgerline_protocol::retention::DEFAULT_LIMIT_BYTES,
            limits: Limits::tiny(),
            uneven_journals: false,
            engine: ledgerline_engine::Config::default(),
            load: Load::Scripted,
            think_time: Duration::from_millis(200),
            scheduling: Scheduling::default(),
            clocks_drift: false,
            chaos: Duration::ZERO,
            costs: None,
        }
    }

    pub fn draw(seed: u64) -> Self {
        let rng = &mut Rng::new(!seed);
        let seconds = |rng: &mut Rng, choices: &[u64]| Duration::from_secs(*rng.pick(choices));
        let per_zone = *rng.pick(&[2, 2, 2, 3, 3, 4]);
        let mut plan = Self {
            nodes_by_zone: [(); 3].map(|()| per_zone + usize::from(rng.chance(0.1))),
            databases: *rng.pick(&[1, 2, 2, 3, 3, 3, 4]),
            groups: *rng.pick(&[1, 2, 2, 3, 3, 5, 8, 16]),
            fan_out: *rng.pick(&[FanOut::Direct, FanOut::Direct, FanOut::Relays]),
            repair: RepairPolicy {
                away_grace: seconds(rng, &[1, 3, 30]),
                slow_grace: seconds(rng, &[1, 120]),
            },
            limits: draw_limits(rng),
            engine: draw_engine(rng),
            load: if rng.chance(PAGES_CHANCE) {
                Load::Pages(*rng.pick(&[4, 32, 400]))
            } else {
                Load::Transactions { connections: *rng.pick(&[1, 2, 4, 8]) }
            },
            think_time: Duration::from_millis(*rng.pick(&[300, 1000, 3000])),
            scheduling: Scheduling {
                stall_chance: *rng.pick(&[0.0, 0.002, 0.05]),
                longest_stall: Duration::from_millis(*rng.pick(&[1, 20, 100])),
            },
            clocks_drift: rng.chance(0.5),
            chaos: seconds(rng, &[4, 8, 8, 16, 30]),
            ..Self::scripted(seed)
        };
        if let Load::Transactions { .. } = plan.load {
            // From the least that an operator can set, for which the engine has to split its commits.
            plan.limits.journal_bytes = [1, 16, 2][(seed % 3) as usize] << 20;
            plan.limits.queue_bytes = 16 << 20;
        }
        plan.uneven_journals = rng.chance(0.2);
        if seed % LARGE_EVERY == LARGE_EVERY - 1 {
            let huge = seed % HUGE_EVERY == HUGE_EVERY - 1;
            plan.nodes_by_zone = if huge { [334, 333, 333] } else { [*rng.pick(&[4, 9, 26]); 3] };
            plan.databases = *rng.pick(&[3, 16]);
            (plan.groups, plan.fan_out) = (400, FanOut::Auto);
            (plan.limits.journal_bytes, plan.limits.queue_bytes) = (16 << 20, 16 << 20);
            plan.chaos = plan.chaos.min(Duration::from_secs(8));
            if let Load::Pages(pages) = &mut plan.load {
                *pages = 1600;
            }
        } else if rng.chance(0.2) {
            // So small that the volume gains groups as it runs.
            plan.group_bytes = 192 / u64::from(plan.groups) * PAGE_SIZE as u64;
        }
        plan.last_resorts = *rng.pick(&[0, 0, 1, 2]);
        plan.costs = rng.chance(COSTS_CHANCE).then_some(Costs::SMALL_MACHINES);
        plan
    }

    pub fn storage_nodes(&self) -> usize {
        self.nodes_by_zone.iter().sum()
    }
}

const PAGES_CHANCE: f64 = 0.4;
const COSTS_CHANCE: f64 = 0.2;

fn draw_limits(rng: &mut Rng) -> Limits {
    let tiny = Limits::tiny();
    Limits {
        journal_bytes: tiny.journal_bytes >> rng.below(5),
        queue_bytes: tiny.queue_bytes >> (4 * rng.below(2)),
        flush_bytes: tiny.flush_bytes << rng.below(3),
        flush_age: tiny.flush_age * *rng.pick(&[1, 1, 10]),
        held_bytes: tiny.held_bytes >> (4 * rng.below(2)),
        fold_bytes: tiny.fold_bytes << (3 * rng.below(2)),
        step_bytes: tiny.step_bytes << (4 * rng.below(2)),
        ..tiny
    }
}

fn draw_engine(rng: &mut Rng) -> ledgerline_engine::Config {
    ledgerline_engine::Config {
        cache_bytes: *rng.pick(&[16, 64, 4096]) * PAGE_SIZE,
        // The workloads' keys are mostly numbers of eight bytes.
        first_column: |key| (key.len() >= 8).then_some(8),
    }
}
