//! Another ending for a seed: all stops at once, and the metadata is lost with a zone and a node.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::select;
use ledgerline_log::Lsn;
use ledgerline_protocol::recovery::rebuild::{LostNode, Unsafe, Witness, check_fleet, rebuild};
use ledgerline_storage::Inspection;
use ledgerline_volume::admin;
use tracing::Level;

use crate::cluster::{Cluster, Kind, Node, World, ZONES};
use crate::fault::Chaos;
use crate::healing::PATIENCE;
use crate::plan::Plan;
use crate::run::{choose_absentees, vouch_when_asked};

/// Long enough for some repairs to finish, and for others to be under way.
const LONGEST_ABSENCE: Duration = Duration::from_secs(6);

/// Rebuilds the metadata from every set of disks that P1 covers, and starts the cluster on one.
pub fn run_and_rebuild(plan: Plan, shown: Option<Level>) {
    let cluster = Cluster::start(plan, shown);
    let chaos = Chaos::new(&cluster);
    let background = select(Box::pin(chaos.supervise()), Box::pin(vouch_when_asked(&chaos)));
    cluster.sim.run(select(Box::pin(phases(&chaos)), background));
}

pub fn testimony(disk: &Inspection) -> Witness {
    Witness {
        id: disk.id,
        epoch: disk.epoch,
        description: disk.description(),
        complete: disk.segments.iter().map(|it| (it.segment, it.complete)).collect(),
        position: disk.journal_position,
        durable: disk.durable_point(),
    }
}

pub fn lost_node(node: &Node) -> LostNode {
    let (name, zone) = (node.name().to_owned(), ZONES[node.zone()].to_owned());
    LostNode { name, zone, address: node.address() }
}

async fn phases(chaos: &Chaos) {
    let (world, mut rng) = (&chaos.world, chaos.world.sim.rng());
    let has_started = world.within(PATIENCE, || world.is_serving()).await;
    ensure!(has_started, Progress, "no start: {}", world.describe());
    chaos.rage().await;
    let absent = choose_absentees(chaos, &mut rng);
    stop(chaos, &absent);
    world.sim.sleep(rng.duration(Duration::ZERO..LONGEST_ABSENCE)).await;
    stop(chaos, &Vec::from_iter(world.all().into_iter().filter(|node| !absent.contains(node))));
    // A write to the metadata store may still be on its way.
    world.sim.sleep(PATIENCE).await;

    let mut witnesses = Vec::new();
    for node in world.of_kind(Kind::Storage) {
        if !chaos.harm.borrow().is_harmed(world, &node) {
            let disk = ledgerline_storage::inspect(&*node.start().disk(), false).await;
            witnesses.extend(disk.as_ref().map(testimony));
            node.kill();
        }
    }
    let mut fleets = Vec::new();
    for gone in losses(world).iter().filter(|gone| chaos.harm.borrow().tolerates(world, gone)) {
        let is_left = |it: &&Witness| gone.iter().all(|node| node.name() != it.description.name);
        let left = Vec::from_iter(witnesses.iter().filter(is_left).cloned());
        let lost = declare_lost(world, &left);
        check_no_word_is_needed(world, &left, &lost);
        check_commits_are_seated(world, &left, &lost);
        fleets.push((left, lost));
    }
    let (left, lost) = rng.pick(&fleets);
    start_on(chaos, left, lost).await;
    world.demand_progress().await;
    world.workloads.stop();
    world.demand_six_copies().await;
    world.demand_all_data().await;
}

fn stop(chaos: &Chaos, nodes: &[Node]) {
    for node in nodes {
        chaos.keep_down(node);
        node.power_off();
    }
}

/// Nothing, each node, each zone, and each zone with each other node.
fn losses(world: &World) -> Vec<Vec<Node>> {
    let zones = (0..ZONES.len()).map(|zone| world.storage_in(zone)).chain([Vec::new()]);
    let with_one_more = |zone: Vec<Node>| {
        let others = world.of_kind(Kind::Storage).into_iter().filter(|node| !zone.contains(node));
        let mut sets = Vec::from_iter(others.map(|node| [zone.clone(), vec![node]].concat()));
        sets.push(zone);
        sets
    };
    zones.flat_map(with_one_more).collect()
}

/// Names as lost each node whose disk the rebuild misses, as an operator would.
fn declare_lost(world: &World, left: &[Witness]) -> Vec<LostNode> {
    let (nodes, mut lost) = (world.of_kind(Kind::Storage), Vec::new());
    let names = Vec::from_iter(nodes.iter().map(|node| node.name().to_owned()));
    loop {
        let outcome = check_fleet(left, &lost, &names, true).and_then(|()| rebuild(left, &lost));
        let Err(Unsafe::Missing(missed)) = outcome else { return lost };
        // A node that has moved is configured at the address by which the disks know it.
        let address = missed.strip_prefix("the node at ");
        let peers = left.iter().flat_map(|it| &it.description.assignment);
        let disks = Vec::from_iter(
            peers.flat_map(|it| &it.addresses).filter(|it| Some(&*it.1) == address).map(|it| it.0),
        );
        let is_missed = |node: &&Node| {
            node.name() == missed
                || world.referee().disks_of(node.name()).iter().any(|id| disks.contains(id))
        };
        let mut node = lost_node(nodes.iter().find(is_missed).expect("it is some node's disk"));
        node.address = address.map_or(node.address, str::to_owned);
        lost.push(node);
    }
}

/// The rebuild may ask for an operator's word only about a node that it cannot tell from a lost one:
/// it has yet to be given a disk or an assignment, or an earlier disk of its own may have had a seat.
fn check_no_word_is_needed(world: &World, left: &[Witness], lost: &[LostNode]) {
    let looks_lost = |node: &LostNode| {
        let disks = world.referee().disks_of(&node.name).len();
        let witness = left.iter().find(|it| it.description.name == node.name);
        disks == 0 || witness.is_some_and(|it| it.description.assignment.is_none() || disks > 1)
    };
    if let Err(refusal) = check_fleet(left, lost, [], false) {
        let is_excused = lost.iter().any(looks_lost);
        ensure!(is_excused, Progress, "no rebuild without {lost:?}: {refusal}");
    }
}

fn check_commits_are_seated(world: &World, left: &[Witness], lost: &[LostNode]) {
    let layout = match rebuild(left, lost) {
        Ok(rebuilt) => rebuilt.state.layout,
        Err(refusal) => violation!(Progress, "no rebuild without {lost:?}: {refusal}"),
    };
    let complete: BTreeMap<_, _> = left.iter().flat_map(|it| &it.complete).collect();
    let referee = world.referee();
    for (group, tail) in referee.log.tails_at(referee.log.acknowledged_before(Duration::MAX)).iter()
    {
        let members = layout.groups.get(group.index()).into_iter().flatten();
        let fullest = members.filter_map(|member| complete.get(&member.voter.id)).max();
        let fullest = fullest.map_or(Lsn::ZERO, |&&lsn| lsn);
        ensure!(fullest >= tail, CutKeepsCommits, "without {lost:?}, {group:?} lacks {tail}");
    }
}

async fn start_on(chaos: &Chaos, left: &[Witness], lost: &[LostNode]) {
    let world = &chaos.world;
    let is_left = |node: &Node| left.iter().any(|it| it.description.name == node.name());
    for node in world.all().iter().filter(|node| node.kind() != Kind::Database && !is_left(node)) {
        node.drive().wipe();
    }
    let history = rebuild(left, lost).expect("it has been tried").state.history;
    world.referee().forget_metadata();
    world.referee().log.forget_cuts_after(&history);
    chaos.let_up(&world.named("meta"));
    let addresses =
        world.of_kind(Kind::Storage).into_iter().map(|it| (it.name().into(), it.address()));
    let addresses = addresses.collect();
    while let Err(error) = admin::rebuild_metadata(&*world.bystander, left, lost, &addresses).await
    {
        ensure!(matches!(error, admin::Error::Meta(_)), Progress, "no rebuild: {error}");
        world.sim.sleep(Duration::from_secs(1)).await;
    }
    world.all().iter().filter(|node| node.name() != "meta").for_each(|node| chaos.let_up(node));
}
