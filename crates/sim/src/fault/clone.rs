//! Half of a group runs on with a copy of the metadata, and all that it needs to open but witnesses (R13).

use std::time::Duration;

use ledgerline_meta::Versioned;
use ledgerline_protocol::codec;
use ledgerline_protocol::metadata::{VOLUME_KEY, VolumeState};
use ledgerline_simhost::{MachineId, Tampering};
use ledgerline_volume::admin;

use super::Strike;
use super::harm::Loss;
use super::operator::MAX_ADDED_NODES;
use crate::cluster::{Kind, Node};

/// Long enough for a failover, repair's grace and a copy.
const REPAIR_TIME: Duration = Duration::from_secs(6);

/// A database node is cut off with a zone and a node, and is given a spare and a copy of the store. It
/// has that copy at once, as a clone, or once the others have repaired, as a restore.
///
/// The referee knows only the original store. So the disks that have heard the copy are emptied afterwards.
pub async fn run_on_a_copy_of_the_store(mut strike: Strike<'_>) {
    let (chaos, world) = (strike.chaos, strike.world);
    let Ok(keys) = world.bystander.list("").await else { return };
    let Some(half) = strike.pick_half(&keys) else { return };
    let is_crowded =
        world.of_kind(Kind::Storage).len() >= world.plan.storage_nodes() + MAX_ADDED_NODES;
    if is_crowded || chaos.store_is_swapped.get() || !strike.may_harm(&half, Loss::Evident) {
        return;
    }
    chaos.store_is_swapped.set(true);
    world.referee().metadata_is_old = true;
    strike.announce(&half);

    let zone = (0..3).find(|&zone| half.iter().all(|node| node.zone() != zone));
    let (spare, database) =
        (world.add(Kind::Storage, zone.unwrap_or(0)), strike.any(Kind::Database));
    let guests = [spare.clone(), database];
    for node in &guests {
        chaos.keep_down(node);
        node.power_off();
    }
    let side = [&half[..], &guests].concat();
    let partition = strike.part(&side);
    if strike.rng.chance(0.5) {
        _ = admin::declare_lost(&*world.bystander, half[0].name()).await;
    }
    if strike.rng.chance(0.5) {
        world.sim.sleep(REPAIR_TIME).await;
    }
    world.fill_second_store(keys).await;
    for node in &guests {
        node.use_second_store(true);
        chaos.let_up(node);
    }
    world.sim.sleep(REPAIR_TIME).await;
    strike.linger().await;

    side.iter().for_each(|node| node.power_off());
    half.iter().chain([&spare]).for_each(|node| node.drive().wipe());
    guests.iter().for_each(|node| node.use_second_store(false));
    drop(partition);
    side.iter().for_each(|node| chaos.restart(node));
    chaos.store_is_swapped.set(false);
}

impl Strike<'_> {
    /// A zone's two voters of some group, and one more. No other voter has lost its disk, so these three
    /// have no fourth witness.
    fn pick_half(&mut self, keys: &[(String, Versioned)]) -> Option<Vec<Node>> {
        let (_, stored) = keys.iter().find(|(key, _)| key == VOLUME_KEY)?;
        let VolumeState { layout, .. } = codec::decode_metadata(&stored.value).ok()?;
        let name = |disk| &layout.nodes[&disk].name;
        let is_current = |disk| self.world.referee().disks_of(name(disk)).last() == Some(&disk);
        layout.groups.iter().flatten().all(|seat| is_current(seat.voter.node)).then_some(())?;
        let seats = self.rng.pick(&layout.groups);
        let mut voters = Vec::from(seats.map(|seat| self.world.named(name(seat.voter.node))));
        voters.rotate_left(2 * self.rng.below(3));
        voters.truncate(3);
        Some(voters)
    }

    /// Nothing passes between `side` and the rest, now or later, but for the second store.
    fn part(&self, side: &[Node]) -> Vec<Tampering> {
        let inside = Vec::from_iter(side.iter().map(|node| node.id()));
        let tamper = |node: &Node| {
            let (inside, world) = (inside.clone(), self.world.clone());
            let is_inside =
                move |id: MachineId| inside.contains(&id) || world.kind(id) == Kind::Bystander;
            (self.world.sim.net()).tamper(node.id(), move |it| {
                (is_inside(it.from) && is_inside(it.to)).then(|| it.message.clone())
            })
        };
        side.iter().map(tamper).collect()
    }
}
