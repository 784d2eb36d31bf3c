//! Each seed's own sizes, conditions and mix. A seed leaves most faults and workloads out, so that
//! those it has meet each other often.

use std::time::Duration;

use ledgerline_log::PAGE_SIZE;
use ledgerline_protocol::fleet::creation::USUAL_GROUP_BYTES;
use ledgerline_protocol::history::KEPT_CUTS;
use ledgerline_simhost::{Rng, Scheduling};
use ledgerline_storage::Limits;
use ledgerline_volume::{FanOut, RepairPolicy, StandbyPolicy};

use crate::costs::Costs;

/// One seed in this many has 400 groups on a few dozen nodes, and is the last of its run of seeds.
pub const LARGE_EVERY: u64 = 200;
/// One seed in this many has 400 groups on 1,000 nodes.
pub const HUGE_EVERY: u64 = 5000;
/// Seeds from this one on have an archive too. They are a range apart, so that every other seed is
/// still the run that it was.
pub const FIRST_ARCHIVE_SEED: u64 = 1_000_000_000;
/// These seeds also have a consumer of the change log.
pub const CHANGE_LOG_SEEDS: std::ops::Range<u64> = 900_000_000..FIRST_ARCHIVE_SEED;
/// In these seeds a zone is out for most of the chaos, and voters of the others fall silent beside their standbys.
pub const STAND_IN_SEEDS: std::ops::Range<u64> = 360_000_000..370_000_000;
/// These seeds also read and update single columns.
pub const COLUMN_SEEDS: std::ops::Range<u64> = 370_000_000..380_000_000;
/// In these seeds some transactions run in groups. `LEDGERLINE_GROUP_CALLS=always` does that to every seed.
pub const GROUP_SEEDS: std::ops::Range<u64> = 380_000_000..390_000_000;
/// In these seeds an old ledger takes random keys, from clients that have their later requests' keys probed.
pub const COLD_SEEDS: std::ops::Range<u64> = 390_000_000..400_000_000;
/// R11 allows two clocks' rates to differ by a fifth.
pub const MAX_DRIFT_PPM: i64 = 80_000;
/// Raised by each change to the faults that would give a seed another story. A seed that is kept for
/// what it once found is run in the edition that found it.
pub const EDITION: u32 = 7;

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

#[derive(Clone, Copy, Debug)]
pub struct ArchivePlan {
    pub retention: Duration,
    pub is_encrypted: bool,
    /// The nodes are given the archive one by one, when the volume already has data.
    pub begins_late: bool,
    /// The log that storage holds back for the archive, if that is so little that gaps are likely.
    pub little_held_bytes: Option<u64>,
    /// Objects and periods are as in production, and not so small that seconds of log make merges.
    pub is_full_size: bool,
    /// The store is a folder, which a machine can fail to mount.
    pub is_folder: bool,
    /// A lower limit for the backlog of merges. Overdue merges would hide from other tests that the usual ones fail.
    pub most_unmerged_rounds: Option<usize>,
}

impl ArchivePlan {
    /// Nothing expires in a run, even if clocks jump.
    pub const LASTING: Self = Self {
        retention: Duration::from_secs(365 * 24 * 60 * 60),
        is_encrypted: false,
        begins_late: false,
        little_held_bytes: None,
        is_full_size: false,
        is_folder: false,
        most_unmerged_rounds: None,
    };

    fn draw(rng: &mut Rng) -> Self {
        let lasting = Self::LASTING.retention;
        Self {
            retention: *rng.pick(&[
                Duration::from_secs(3),
                Duration::from_secs(8),
                lasting,
                lasting,
            ]),
            is_encrypted: rng.chance(0.3),
            begins_late: rng.chance(0.2),
            little_held_bytes: rng.chance(0.3).then(|| *rng.pick(&[16 << 10, 128 << 10])),
            is_full_size: false,
            is_folder: false,
            most_unmerged_rounds: None,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub seed: u64,
    /// See [`EDITION`].
    pub edition: u32,
    /// The run makes no allowance for forgotten cuts, or for a repair that lacks its witnesses. It is off,
    /// as a few seeds then fail for known reasons. Turn it on to work on those (`journal/stricter-simulator.md`).
    pub is_strict: bool,
    /// The whole run is within a rolling upgrade, so nodes may send only what the last release reads.
    pub is_mixed: bool,
    pub nodes_by_zone: [usize; 3],
    pub databases: usize,
    /// How many of those, from the first, are writers of last resort.
    pub last_resorts: usize,
    pub groups: u32,
    /// How many groups are filled at a time. Most plans fill them all, whatever the fleet's size.
    pub stripe_groups: Option<u32>,
    pub group_bytes: u64,
    pub fan_out: FanOut,
    pub repair: RepairPolicy,
    pub snapshot_log_bytes: u64,
    pub kept_cuts: usize,
    pub limits: Limits,
    /// Every third storage node has a journal of sixteen times the size.
    pub uneven_journals: bool,
    pub engine: ledgerline_engine::Config,
    /// The size at which transactions move to temporary files, if it is not the engine's default.
    pub spill_bytes: Option<usize>,
    pub load: Load,
    /// Whether some of the workloads' transactions run in groups.
    pub has_groups: bool,
    /// The database nodes take their clients for a crowd that can wait, so batches and probes leave in long rounds.
    pub has_slack: bool,
    /// The longest pause between two of a client's requests, outside bursts.
    pub think_time: Duration,
    pub scheduling: Scheduling,
    pub clocks_drift: bool,
    pub chaos: Duration,
    /// The time that each kind of work takes. Without costs, work takes no time.
    pub costs: Option<Costs>,
    pub archive: Option<ArchivePlan>,
}

impl Plan {
    /// Six nodes, so that each holds every group, and nothing left to chance but timing.
    pub fn scripted(seed: u64) -> Self {
        Self {
            seed,
            edition: EDITION,
            is_strict: false,
            is_mixed: false,
            nodes_by_zone: [2; 3],
            databases: 3,
            last_resorts: 0,
            groups: 3,
            stripe_groups: Some(u32::MAX),
            group_bytes: USUAL_GROUP_BYTES,
            fan_out: FanOut::Auto,
            repair: RepairPolicy::default(),
            snapshot_log_bytes: ledgerline_protocol::reads::retention::DEFAULT_LIMIT_BYTES,
            kept_cuts: KEPT_CUTS,
            limits: Limits::tiny(),
            uneven_journals: false,
            engine: ledgerline_engine::Config::default(),
            spill_bytes: std::env::var("LEDGERLINE_SPILL_BYTES")
                .map(|bytes| bytes.parse().expect("LEDGERLINE_SPILL_BYTES is a number"))
                .ok(),
            load: Load::Scripted,
            has_groups: GROUP_SEEDS.contains(&seed)
                || COLD_SEEDS.contains(&seed) && seed.is_multiple_of(4)
                || std::env::var("LEDGERLINE_GROUP_CALLS").is_ok_and(|mode| mode == "always"),
            has_slack: (GROUP_SEEDS.contains(&seed) || COLD_SEEDS.contains(&seed))
                && seed.is_multiple_of(5),
            think_time: Duration::from_millis(200),
            scheduling: Scheduling::default(),
            clocks_drift: false,
            chaos: Duration::ZERO,
            costs: None,
            archive: None,
        }
    }

    pub fn draw(seed: u64) -> Self {
        Self::draw_in(EDITION, seed)
    }

    pub fn draw_in(edition: u32, seed: u64) -> Self {
        let rng = &mut Rng::new(!seed);
        let seconds = |rng: &mut Rng, choices: &[u64]| Duration::from_secs(*rng.pick(choices));
        let per_zone = *rng.pick(&[2, 2, 2, 3, 3, 4]);
        let mut plan = Self {
            edition,
            nodes_by_zone: [(); 3].map(|()| per_zone + usize::from(rng.chance(0.1))),
            databases: *rng.pick(&[1, 2, 2, 3, 3, 3, 4]),
            groups: *rng.pick(&[1, 2, 2, 3, 3, 5, 8, 16]),
            fan_out: *rng.pick(&[FanOut::Direct, FanOut::Direct, FanOut::Relays]),
            repair: RepairPolicy {
                tie_grace: RepairPolicy::default().tie_grace,
                away_grace: seconds(rng, &[1, 3, 30]),
                slow_grace: seconds(rng, &[1, 120]),
                ..RepairPolicy::default()
            },
            limits: draw_limits(rng),
            engine: draw_engine(seed, rng),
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
        plan.archive = (seed >= FIRST_ARCHIVE_SEED).then(|| ArchivePlan::draw(rng));
        // So few that a node, a replica or the archive can miss them all in one fault.
        if edition >= 4 && rng.chance(FEW_CUTS_CHANCE) {
            plan.kept_cuts = 2;
        }
        if edition >= 4 && rng.chance(PERMANENT_STANDBYS_CHANCE) {
            plan.repair.standbys = StandbyPolicy::Always;
        }
        if edition >= 6 && rng.chance(NARROW_STRIPES_CHANCE) {
            plan.narrow_stripes(rng);
        }
        if STAND_IN_SEEDS.contains(&seed) {
            plan.nodes_by_zone = plan.nodes_by_zone.map(|nodes| nodes.max(3 + rng.below(3)));
            plan.groups = plan.groups.max(4);
            plan.repair.away_grace = seconds(rng, &[1, 1, 3]);
            plan.chaos = plan.chaos.max(Duration::from_secs(12));
        }
        plan
    }

    /// Leaves most groups idle. Some of these seeds have a fleet so large that its idle nodes get fewer
    /// heartbeats, and that batches go through relays only when they are wide.
    fn narrow_stripes(&mut self, rng: &mut Rng) {
        let width = *rng.pick(&[1, 2, 4]);
        self.stripe_groups = Some(width);
        self.groups = self.groups.max(8).next_multiple_of(width);
        if rng.chance(0.5) {
            self.group_bytes = *rng.pick(&[48, 192]) / u64::from(width) * PAGE_SIZE as u64;
        }
        if self.storage_nodes() < 48 && rng.chance(IDLE_NODES_CHANCE) {
            // Two whole groups are then on nodes that replicas do not sample.
            self.nodes_by_zone = [16; 3];
            self.groups = 16;
            self.fan_out = *rng.pick(&[FanOut::Auto, FanOut::RelaysAbove(12)]);
        }
    }

    pub fn storage_nodes(&self) -> usize {
        self.nodes_by_zone.iter().sum()
    }
}

const PAGES_CHANCE: f64 = 0.4;
const PERMANENT_STANDBYS_CHANCE: f64 = 0.35;
const COSTS_CHANCE: f64 = 0.2;
const FEW_CUTS_CHANCE: f64 = 0.25;
/// The other seeds spread their batches over all groups, which is harder for recovery.
const NARROW_STRIPES_CHANCE: f64 = 0.35;
const IDLE_NODES_CHANCE: f64 = 0.15;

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

fn draw_engine(seed: u64, rng: &mut Rng) -> ledgerline_engine::Config {
    let most_pages = if COLD_SEEDS.contains(&seed) { 32 } else { 4096 };
    let cache_bytes = *rng.pick(&[16, 64, most_pages]) * PAGE_SIZE;
    // This has a generator of its own, so that a kept seed keeps the rest of its plan.
    let always_probes = Rng::new(seed).chance(0.5);
    // Some seeds force nothing, and so run the engine as a real node does.
    let is_forced = always_probes || !seed.is_multiple_of(3);
    ledgerline_engine::Config {
        cache_bytes,
        // The workloads' keys are mostly numbers of eight bytes.
        first_column: |key| (key.len() >= 8).then_some(8),
        always_probes,
        // A node with few cores has no workers, and so shares nothing.
        always_shares: is_forced,
        // Wide windows would leave few keys to be probed.
        always_widens: is_forced && !always_probes,
    }
}
