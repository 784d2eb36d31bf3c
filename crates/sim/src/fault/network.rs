//! Partitions, and networks that mistreat messages.

use std::time::Duration;

use ledgerline_simhost::{MachineId, NetConditions};

use super::Strike;
use crate::cluster::{Kind, Node};
use crate::referee::metadata::Unsure;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Direction {
    Both,
    Outward,
    Inward,
}

pub async fn isolate(mut strike: Strike<'_>) {
    let node = strike.victim();
    cut_off(strike, vec![node]).await;
}

pub async fn cut_some_links(mut strike: Strike<'_>) {
    let (node, others) = (strike.victim(), strike.some(strike.world.all()));
    partition(strike, &[node], &others).await;
}

/// The leader keeps some replicas and some storage nodes, which may go on believing in it.
pub async fn strand_leader(mut strike: Strike<'_>) {
    let mut side = vec![strike.leader(), strike.any(Kind::Database)];
    if strike.rng.chance(0.7) {
        side.extend(strike.zone());
    }
    if strike.rng.chance(0.3) {
        side.push(strike.any(Kind::Storage));
    }
    cut_off(strike, side).await;
}

pub async fn split(mut strike: Strike<'_>) {
    let side = strike.some(strike.world.all());
    cut_off(strike, side).await;
}

pub async fn silence_zone(mut strike: Strike<'_>) {
    let zone = strike.zone();
    cut_off(strike, zone).await;
}

pub async fn degrade(mut strike: Strike<'_>) {
    let mut chance = || *strike.rng.pick(&[0.0, 0.01, 0.1, 0.3]);
    let conditions = NetConditions {
        loss_chance: chance(),
        repeat_chance: chance(),
        late_chance: chance(),
        longest_delay: Duration::from_millis(*strike.rng.pick(&[20, 500, 8000])),
        queue_bytes: *strike.rng.pick(&[0, 16 << 20]),
        ..NetConditions::default()
    };
    strike.announce(&conditions);
    strike.world.sim.net().set_conditions(conditions);
    strike.linger().await;
    strike.world.sim.net().set_conditions(NetConditions::default());
}

pub async fn slow_machine(mut strike: Strike<'_>) {
    let (node, latency) = (strike.victim(), strike.rng.any_scale(Duration::from_secs(2)));
    strike.announce((&node, latency));
    strike.world.sim.net().set_extra_latency(node.id(), latency);
    strike.linger().await;
    strike.world.sim.net().set_extra_latency(node.id(), Duration::ZERO);
}

pub async fn reset_connections(mut strike: Strike<'_>) {
    let node = strike.victim();
    strike.announce(&node);
    strike.world.sim.net().reset_connections(node.id());
}

pub async fn obscure_metadata_writes(mut strike: Strike<'_>) {
    let (mut rng, chance) = (strike.rng.fork(), *strike.rng.pick(&[0.3, 0.7, 1.0]));
    strike.announce(chance);
    *strike.world.write_fault.lock() = Some(Box::new(move |_, _| {
        let late = Unsure::ArrivesAfter(rng.any_scale(Duration::from_secs(5)));
        rng.chance(chance).then(|| *rng.pick(&[Unsure::Lands, late, late]))
    }));
    strike.linger().await;
    *strike.world.write_fault.lock() = None;
}

pub async fn cut_off(strike: Strike<'_>, side: Vec<Node>) {
    let rest: Vec<Node> =
        strike.world.all().into_iter().filter(|node| !side.contains(node)).collect();
    partition(strike, &side, &rest).await;
}

async fn partition(mut strike: Strike<'_>, side: &[Node], others: &[Node]) {
    let direction = *strike.rng.pick(&[
        Direction::Both,
        Direction::Both,
        Direction::Outward,
        Direction::Inward,
    ]);
    strike.announce((side, direction, others));
    let mut paths: Vec<(MachineId, MachineId)> = Vec::new();
    for (inside, outside) in
        side.iter().flat_map(|inside| others.iter().map(move |outside| (inside, outside)))
    {
        paths.extend((direction != Direction::Inward).then(|| (inside.id(), outside.id())));
        paths.extend((direction != Direction::Outward).then(|| (outside.id(), inside.id())));
    }
    paths.retain(|(from, to)| from != to);
    let net = strike.world.sim.net();
    paths.iter().for_each(|&(from, to)| net.cut(from, to));
    strike.linger().await;
    paths.iter().for_each(|&(from, to)| net.mend(from, to));
}
