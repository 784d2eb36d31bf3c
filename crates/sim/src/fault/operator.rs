//! What operators do, at bad moments.

use std::time::Duration;

use ledgerline_protocol::metadata::{Registration, STORAGE_PREFIX};
use ledgerline_volume::admin;

use super::harm::Loss;
use super::{Chaos, Strike};
use crate::cluster::{Kind, Node, World};

/// Beyond the plan's, so that seeds stay small.
pub(super) const MAX_ADDED_NODES: usize = 4;
const RETRY_PAUSE: Duration = Duration::from_millis(200);
const ADOPT_EVERY: Duration = Duration::from_secs(1);

pub async fn switch_over(mut strike: Strike<'_>) {
    let to = strike.rng.chance(0.5).then(|| strike.any(Kind::Database).name().to_owned());
    if let Some(writer) = strike.holder().database() {
        strike.announce(&to);
        writer.host.spawn(async move { _ = writer.volume.hand_over(to).await });
    }
}

pub async fn drain(mut strike: Strike<'_>) {
    let (node, store) = (strike.any(Kind::Storage), &*strike.world.bystander);
    strike.announce(&node);
    _ = admin::drain(store, node.name()).await;
    strike.linger().await;
    while let Err(admin::Error::Meta(_)) = admin::undrain(store, node.name()).await {
        strike.world.sim.sleep(RETRY_PAUSE).await;
    }
}

pub async fn add_node(mut strike: Strike<'_>) {
    let world = strike.world;
    if world.of_kind(Kind::Storage).len() < world.plan.storage_nodes() + MAX_ADDED_NODES {
        let node = world.add(Kind::Storage, strike.rng.below(3));
        strike.announce(node);
    }
}

/// The node comes back, with its disk, at another address.
pub async fn move_node(mut strike: Strike<'_>) {
    let node = Some(strike.victim()).filter(|node| node.kind() != Kind::Meta);
    node.iter().for_each(|node| node.change_address());
    strike.take_down(node.as_slice(), |node| node.power_off()).await;
}

/// The node starts on another machine, with its disk or an empty one. That is adopted later, unless it was
/// a clone, which gives way to the original again.
pub async fn replace_machine(mut strike: Strike<'_>) {
    let (chaos, world, node) = (strike.chaos, strike.world, strike.any(Kind::Storage));
    let (old, new) = (node.machine_id(), strike.rng.next_u64());
    let is_bound = bound_machine(world, &node).await == Some(old);
    if !is_bound || chaos.new_machines.borrow_mut().insert(node.id(), false) == Some(false) {
        return;
    }
    strike.announce(&node);
    node.power_off();
    node.set_machine_id(new);
    if strike.rng.chance(0.5) {
        node.change_address();
    }
    if strike.rng.chance(0.3) && strike.may_harm(std::slice::from_ref(&node), Loss::Evident) {
        node.drive().wipe();
    }
    chaos.restart(&node);
    strike.linger().await;
    // An old copy of the metadata may be from before the name was bound.
    let has_moved = bound_machine(world, &node).await == Some(new);
    let is_excused = world.referee().metadata_is_old;
    ensure!(!has_moved || is_excused, OneMachine, "{node:?} has moved without `adopt`");
    if strike.rng.chance(0.3) {
        node.power_off();
        node.set_machine_id(old);
        chaos.restart(&node);
    }
    chaos.new_machines.borrow_mut().insert(node.id(), true);
}

/// Adopts each approved machine whenever it waits, as old metadata may forget that it was. Never returns.
pub async fn adopt_when_asked(chaos: &Chaos) {
    let world = &chaos.world;
    loop {
        world.sim.sleep(ADOPT_EVERY).await;
        let changed = Vec::from_iter(chaos.new_machines.borrow().keys().copied());
        for node in changed.into_iter().map(|id| world.node(id)) {
            let Some(entry) = registration(world, &node).await else { continue };
            let waits = entry.waiting_applicant().and_then(|it| it.machine.hardware);
            if waits == Some(node.machine_id()) && chaos.new_machines.borrow()[&node.id()] {
                world.events.count("an operator adopted a machine");
                _ = admin::adopt(&*world.bystander, node.name()).await;
            }
        }
    }
}

async fn bound_machine(world: &World, node: &Node) -> Option<u64> {
    registration(world, node).await?.machine.hardware
}

async fn registration(world: &World, node: &Node) -> Option<Registration> {
    let key = format!("{STORAGE_PREFIX}{}", node.name());
    Some(ledgerline_meta::read(&*world.bystander, &key).await.ok()??.value)
}
