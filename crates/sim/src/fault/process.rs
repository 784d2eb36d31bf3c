//! Processes and machines that stop.

use std::time::Duration;

use super::{LONGEST_BURST, MOMENT_PATIENCE, Strike, network};
use crate::cluster::{Kind, Node};
use crate::events::Moment;
use crate::run::is_operator_asked;

/// Long enough for a replica to replace a writer that is silent.
const FAILOVER_PATIENCE: Duration = Duration::from_secs(4);
/// Long enough for a leader to fence the fleet, and too short for much else.
const RECOVERY_TIME: Duration = Duration::from_millis(2600);

pub async fn kill(mut strike: Strike<'_>) {
    let node = strike.victim();
    strike.take_down(&[node], |node| node.kill()).await;
}

pub async fn cut_power(mut strike: Strike<'_>) {
    let node = strike.victim();
    strike.take_down(&[node], |node| node.power_off()).await;
}

pub async fn kill_leader(mut strike: Strike<'_>) {
    let node = strike.leader();
    strike.take_down(&[node], |node| node.kill()).await;
}

pub async fn pause(mut strike: Strike<'_>) {
    let node = strike.victim();
    freeze(strike, &[node]).await;
}

/// A database node wakes with no sign that time has passed, and often hears nothing at first.
pub async fn pause_with_clock(mut strike: Strike<'_>) {
    let node = if strike.rng.chance(0.5) { strike.leader() } else { strike.any(Kind::Database) };
    let world = strike.world;
    strike.announce(&node);
    world.referee().stopped_clocks.insert(node.id());
    let silence = strike.rng.chance(0.7).then(|| world.sim.net().tamper(node.id(), |_| None));
    node.pause_with_clock();
    if world.plan.edition >= 2 && strike.rng.chance(0.7) {
        // Its reads can be stale only once another has committed, and a write of its own would hold them up.
        world.within(FAILOVER_PATIENCE, || world.writer().is_some_and(|it| it != node)).await;
        world.workloads.burst(world.sim.now() + 3 * LONGEST_BURST);
        world.sim.sleep(4 * LONGEST_BURST).await;
        world.workloads.only_read(world.sim.now() + LONGEST_BURST);
    } else {
        strike.linger().await;
    }
    node.resume();
    world.workloads.burst(world.sim.now() + LONGEST_BURST);
    world.sim.sleep(LONGEST_BURST).await;
    drop(silence);
}

pub async fn pause_leader(mut strike: Strike<'_>) {
    let node = strike.leader();
    freeze(strike, &[node]).await;
}

/// The leader wakes just as a replica decides to replace it, and so is fenced while hard at work.
pub async fn raise_false_alarm(mut strike: Strike<'_>) {
    let (leader, world) = (strike.leader(), strike.world);
    strike.announce(&leader);
    leader.pause();
    let claim = world.sim.timeout(MOMENT_PATIENCE, world.events.next(Moment::Claims)).await;
    leader.resume();
    let Some(Ok(claimant)) = claim else { return };
    let (claimant, delay) = (world.node(claimant), strike.rng.any_scale(Duration::from_secs(1)));
    claimant.pause();
    world.sim.sleep(delay).await;
    world.workloads.burst(world.sim.now() + 3 * LONGEST_BURST);
    world.sim.sleep(LONGEST_BURST).await;
    claimant.resume();
    if strike.rng.chance(0.5) {
        world.sim.sleep(strike.rng.any_scale(LONGEST_BURST)).await;
        network::cut_off(strike, vec![leader]).await;
    }
}

/// A zone, and perhaps one more node, and perhaps the leader.
pub async fn stop_zone(mut strike: Strike<'_>) {
    let mut nodes = strike.zone();
    let more = [strike.any(Kind::Storage), strike.leader()];
    nodes.extend(more.into_iter().filter(|_| strike.rng.chance(0.4)));
    stop_somehow(strike, &nodes).await;
}

/// The node stops while the standbys that the zone's absence calls for are being made, or after that.
pub async fn stop_zone_and_later_a_node(mut strike: Strike<'_>) {
    let (zone, sim) = (strike.zone(), &strike.world.sim);
    strike.announce(&zone);
    for node in &zone {
        strike.chaos.keep_down(node);
        node.kill();
    }
    let head_start =
        strike.world.plan.repair.away_grace + strike.rng.any_scale(Duration::from_secs(2));
    sim.sleep(head_start.min(strike.end.saturating_sub(sim.now()) / 2)).await;
    let mut nodes = vec![strike.any(Kind::Storage)];
    if strike.rng.chance(0.5) {
        nodes.push(strike.leader());
    }
    strike.take_down(&nodes, |node| node.kill()).await;
    for node in &zone {
        strike.chaos.let_up(node);
    }
}

/// Often so many that recovery must wait (P5).
pub async fn stop_several(mut strike: Strike<'_>) {
    let nodes = strike.some(strike.world.all());
    stop_somehow(strike, &nodes).await;
}

pub async fn cut_all_power(mut strike: Strike<'_>) {
    let mut nodes = strike.world.all();
    strike.rng.shuffle(&mut nodes);
    strike.take_down(&nodes, |node| node.power_off()).await;
}

pub async fn stop_metadata(mut strike: Strike<'_>) {
    let node = strike.any(Kind::Meta);
    stop_somehow(strike, &[node]).await;
}

/// The store restarts as the leader and three copies are lost. The claimant is restarted in turn before
/// it has a fourth copy, so no process is left that knew the store from before (R13).
pub async fn restart_store_and_claimant(mut strike: Strike<'_>) {
    let (chaos, world) = (strike.chaos, strike.world);
    let (leader, zone) = (strike.leader(), strike.rng.below(3));
    let mut lost = world.storage_in(zone);
    lost.extend(world.storage_in((zone + 1) % 3).into_iter().skip(1));
    lost.push(leader.clone());
    strike.announce(&lost);
    for node in &lost {
        chaos.keep_down(node);
        node.kill();
    }
    chaos.restart(&world.named("meta"));
    world.within(FAILOVER_PATIENCE, || world.leader().is_some_and(|it| it != leader)).await;
    world.sim.sleep(RECOVERY_TIME).await;
    world.of_kind(Kind::Database).iter().for_each(|node| chaos.restart(node));
    world.within(RECOVERY_TIME, || is_operator_asked(world)).await;
    lost.iter().for_each(|node| chaos.let_up(node));
}

pub async fn jump_wall_clock(mut strike: Strike<'_>) {
    const DAY_MICROS: u64 = 86_400_000_000;
    let node = strike.victim();
    strike.announce(&node);
    let step = strike.rng.range(0..2 * DAY_MICROS);
    node.jump_wall_clock(step as i64 - DAY_MICROS as i64);
}

async fn stop_somehow(mut strike: Strike<'_>, nodes: &[Node]) {
    match strike.rng.below(3) {
        0 => strike.take_down(nodes, |node| node.kill()).await,
        1 => strike.take_down(nodes, |node| node.power_off()).await,
        _ => freeze(strike, nodes).await,
    }
}

async fn freeze(mut strike: Strike<'_>, nodes: &[Node]) {
    strike.announce(("paused", nodes));
    nodes.iter().for_each(|node| node.pause());
    strike.linger().await;
    nodes.iter().for_each(|node| node.resume());
}
