//! What operators do, at bad moments.

use std::time::Duration;

use ledgerline_volume::admin;

use super::Strike;
use crate::cluster::Kind;

/// Beyond the plan's, so that seeds stay small.
const MAX_ADDED_NODES: usize = 4;
const RETRY_PAUSE: Duration = Duration::from_millis(200);

pub async fn switch_over(mut strike: Strike<'_>) {
    let to = strike.rng.chance(0.5).then(|| strike.any(Kind::Database).name().to_owned());
    if let Some(writer) = strike.leader().database() {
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
