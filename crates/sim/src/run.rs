//! One seed, from start to finish: chaos, then just enough healing, then all of it.

use std::time::Duration;

use futures::future::select;
use ledgerline_simhost::Rng;
use ledgerline_volume::admin;
use ledgerline_volume::status::Reason;
use serde::{Deserialize, Serialize};
use tracing::Level;

use crate::cluster::{Cluster, Kind, Node, World};
use crate::events::Counts;
use crate::fault::Chaos;
use crate::healing::PATIENCE;
use crate::old_site::OldSite;
use crate::plan::Plan;

pub(crate) const OPENINGS: &str = "epochs opened";
const LASTING_CUTS_CHANCE: f64 = 0.4;
/// The product's own counters of paths that are worth reaching.
const COUNTED_METRICS: &[&str] = &[
    "archive_bases",
    "archive_failed_requests",
    "archive_failed_upkeep",
    "archive_gaps",
    "archive_merges",
    "cache_misses",
    "cache_unpacks",
    "cache_filters",
    "engine_probes",
    "lock_waits",
    "page_read_hedges",
    "storage_annulled_tails",
    "storage_mended_blocks",
    "storage_bad_layers",
    "storage_condemned",
    "storage_copies",
    "storage_copies_resumed",
    "storage_dropped",
    "storage_filters_loaded",
    "storage_pages_folded",
    "storage_pulled_slices",
    "storage_reads_refused",
    "storage_torn_tails",
];
/// How long the operator lets recovery wait for a fourth copy before vouching for the disks.
const OPERATOR_DELAY: Duration = Duration::from_secs(3);

/// The summary of a run that passed. A run that fails panics instead.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    pub fingerprint: u64,
    pub simulated: Duration,
    pub failovers: u64,
    pub counts: Counts,
}

/// Log events at the level `shown` or above are printed.
pub fn run_seed(seed: u64, shown: Option<Level>) -> Outcome {
    run_plan(Plan::draw(seed), shown)
}

pub fn run_plan(plan: Plan, shown: Option<Level>) -> Outcome {
    let cluster = Cluster::start(plan, shown);
    cluster.events.show(Level::INFO, format_args!("{:?}", cluster.plan));
    let chaos = Chaos::new(&cluster);
    let background = select(Box::pin(chaos.supervise()), Box::pin(vouch_when_asked(&chaos)));
    let background = select(background, Box::pin(cluster.keep_checking_archive()));
    cluster.sim.run(select(Box::pin(phases(&chaos)), background));

    let (referee, mut counts) = (cluster.referee(), cluster.events.counts());
    counts.insert("batches kept".into(), referee.log.settled_batches() as u64);
    counts.insert("batches annulled".into(), referee.log.annulled_batches() as u64);
    counts.insert("messages".into(), cluster.sim.net().messages());
    counts.insert("polls".into(), cluster.sim.polls());
    counts.extend(
        COUNTED_METRICS.iter().map(|name| (format!("metric: {name}"), cluster.counter(name))),
    );
    counts.retain(|_, count| *count > 0);
    let failovers = counts.get(OPENINGS).map_or(0, |openings| openings - 1);
    Outcome {
        fingerprint: cluster.sim.fingerprint(),
        simulated: cluster.sim.now(),
        failovers,
        counts,
    }
}

async fn phases(chaos: &Chaos) {
    let world = &chaos.world;
    let (mut rng, say) =
        (world.sim.rng(), |text: &str| world.events.show(Level::WARN, format_args!("{text}")));
    // Most runs let the cluster start in peace before the faults begin.
    if rng.chance(0.9) {
        ensure!(
            world.within(PATIENCE, || world.is_serving()).await,
            Progress,
            "no start: {}",
            world.describe()
        );
    }
    futures::join!(chaos.rage(), chaos.trouble_archive());

    // Heal all but a few nodes. The cluster must make progress without them.
    let (mut absent, absence) = (choose_absentees(chaos, &mut rng), *rng.pick(&Absence::ALL));
    // Disks that have missed every kept cut are about to be condemned, which is loss enough.
    if world.referee().has_forgotten_cuts() {
        absent.retain(|node| node.kind() == Kind::Database);
    }
    say(&format!("HEALED, but for {absent:?}: {absence:?}"));
    world.excuse(&absent);
    absent.iter().for_each(|node| absence.begin(chaos, node));
    world.demand_progress().await;
    if rng.chance(LASTING_CUTS_CHANCE) {
        demand_commits_despite_cuts(chaos, &absent, &mut rng).await;
    }

    // Heal the rest. Every group must get back to six copies.
    say("HEALED entirely");
    absent.iter().for_each(|node| absence.end(chaos, node));
    world.excuse(&[]);
    world.demand_progress().await;
    let old_site = OldSite::maybe_copy(world, &mut rng).await;
    world.workloads.stop();
    end_restored_drains(world).await;
    world.demand_six_copies().await;

    // Sometimes cut the power of every machine, and in any case check that no data is lost.
    if rng.chance(0.2) {
        say("POWER CUT, to see what the disks alone hold");
        world.all().iter().for_each(|node| node.power_off());
        world.all().iter().for_each(|node| world.boot(node));
        ensure!(
            world.within(PATIENCE, || world.is_serving()).await,
            Progress,
            "no restart: {}",
            world.describe()
        );
        world.demand_six_copies().await;
    }
    world.demand_all_data().await;
    world.demand_whole_archive().await;
    let findings = world.counter("old_metadata_findings");
    let is_true = world.referee().metadata_is_old;
    ensure!(
        findings == 0 || is_true,
        NoFalseAlarm,
        "database nodes took the metadata for an old copy"
    );
    if let Some(old_site) = old_site {
        say("THE WHOLE SITE IS PUT BACK");
        old_site.demand_veto(world).await;
    }
}

/// Cuts single links of all database nodes but one, to storage and to each other, for as long as it
/// takes. That one could be the writer, so commits must go on, whoever makes them.
async fn demand_commits_despite_cuts(chaos: &Chaos, absent: &[Node], rng: &mut Rng) {
    let world = &chaos.world;
    let mut databases = world.of_kind(Kind::Database);
    databases.retain(|node| !absent.contains(node));
    rng.shuffle(&mut databases);
    let others = [world.of_kind(Kind::Storage), databases.clone()].concat();
    let (chance, mut cuts) = (*rng.pick(&[0.15, 0.3, 0.5]), Vec::new());
    for node in &databases[1..] {
        for other in others.iter().filter(|other| *other != node) {
            if rng.chance(chance) {
                cuts.push(if rng.chance(0.5) { (node, other) } else { (other, node) });
            }
        }
    }
    world.events.count("fault: lasting cuts of single links");
    world.events.show(Level::WARN, format_args!("LASTING CUTS {cuts:?}"));
    cuts.iter().for_each(|(from, to)| world.sim.net().cut(from.id(), to.id()));
    // What was under way when the links were cut proves nothing.
    world.sim.sleep(Duration::from_secs(1)).await;
    world.demand_commits().await;
    cuts.iter().for_each(|(from, to)| world.sim.net().mend(from.id(), to.id()));
}

/// Each drain has been called off, but a copy of the metadata that was put back may predate that.
async fn end_restored_drains(world: &World) {
    if !world.referee().metadata_is_old {
        return;
    }
    let fleet = world.writer().and_then(|writer| writer.status()?.fleet);
    for node in fleet.into_iter().flat_map(|it| it.storage).filter(|it| it.draining) {
        admin::undrain(&*world.bystander, &node.name).await.expect("all is healed");
    }
}

/// How the nodes that are not healed at first stay away.
#[derive(Clone, Copy, Debug)]
enum Absence {
    PoweredOff,
    Paused,
    /// The absent nodes go on talking, and hear nothing.
    Deaf,
    Mute,
}

impl Absence {
    const ALL: [Self; 4] = [Self::PoweredOff, Self::Paused, Self::Deaf, Self::Mute];

    fn begin(self, chaos: &Chaos, node: &Node) {
        let (net, others) = (chaos.world.sim.net(), chaos.world.all());
        match self {
            Self::PoweredOff => {
                chaos.keep_down(node);
                node.power_off();
            }
            Self::Paused => node.pause(),
            Self::Deaf => others.iter().for_each(|other| net.cut(other.id(), node.id())),
            Self::Mute => others.iter().for_each(|other| net.cut(node.id(), other.id())),
        }
    }

    fn end(self, chaos: &Chaos, node: &Node) {
        let (net, others) = (chaos.world.sim.net(), chaos.world.all());
        match self {
            Self::PoweredOff => chaos.let_up(node),
            Self::Paused => node.resume(),
            Self::Deaf => others.iter().for_each(|other| net.mend(other.id(), node.id())),
            Self::Mute => others.iter().for_each(|other| net.mend(node.id(), other.id())),
        }
    }
}

/// Nodes without which commits must still go on: a zone or two storage nodes, as far as the disks
/// already lost allow, and all database nodes but one.
pub(crate) fn choose_absentees(chaos: &Chaos, rng: &mut Rng) -> Vec<Node> {
    let world = &chaos.world;
    if world.recorded().is_none() {
        // The volume is not made until every node has registered.
        return Vec::new();
    }
    let mut absent = world.of_kind(Kind::Storage);
    rng.shuffle(&mut absent);
    match rng.below(4) {
        0 => absent.clear(),
        1 => absent.truncate(2),
        _ => absent = world.storage_in(rng.below(3)),
    }
    while !absent.is_empty() && !chaos.harm.borrow().tolerates(world, &absent) {
        absent.pop();
    }
    let mut databases = world.of_kind(Kind::Database);
    rng.shuffle(&mut databases);
    databases.truncate(rng.below(databases.len()));
    [absent, databases].concat()
}

/// Whether recovery says that it needs an operator's word.
pub(crate) fn is_operator_asked(world: &World) -> bool {
    let Some(leader) = world.leader() else { return false };
    let Some(status) = leader.status() else { return false };
    let reason = status.fleet.and_then(|fleet| Some(fleet.blockage?.reason));
    matches!(reason, Some(Reason::DoubtfulDisks | Reason::OldDisks))
}

/// When recovery says that it needs an operator's word (R9), gives it for the disks that have
/// truly lost nothing. Some operators do not wait for the faults to end. Never returns.
pub(crate) async fn vouch_when_asked(chaos: &Chaos) {
    let world = &chaos.world;
    let is_eager = world.sim.rng().chance(0.3);
    let is_asked = || is_operator_asked(world);
    loop {
        let was_asked = is_asked();
        let is_hasty = is_eager && !chaos.is_over();
        world.sim.sleep(if is_hasty { OPERATOR_DELAY / 10 } else { OPERATOR_DELAY }).await;
        if was_asked && is_asked() && (is_eager || chaos.is_over()) {
            world.events.count("an operator vouched for disks");
            for node in world.of_kind(Kind::Storage) {
                if !chaos.harm.borrow().is_harmed(world, &node) {
                    chaos.harm.borrow_mut().vouching_for = Some(node.clone());
                    _ = admin::vouch(&*world.bystander, node.name()).await;
                    chaos.harm.borrow_mut().vouching_for = None;
                }
            }
        }
    }
}
