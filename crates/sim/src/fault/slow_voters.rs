//! Voters that answer late under steady writes, so that the writer moves seats while other faults strike.

use std::time::Duration;

use ledgerline_simhost::DiskConditions;

use super::{LONGEST_BURST, Strike};

/// Slows one voter in each zone of some group, by its disk or its link.
pub async fn slow_a_voter_in_each_zone(mut strike: Strike<'_>) {
    let (world, net) = (strike.world, strike.world.sim.net());
    let Some(state) = world.recorded() else { return };
    let members = state.layout.groups[0];
    let voters = members.chunks(2).map(|zone| strike.rng.pick(zone).voter.node);
    let nodes = Vec::from_iter(voters.map(|id| world.named(&state.layout.nodes[&id].name)));
    strike.announce(&nodes);
    for node in &nodes {
        let delay = Duration::from_millis(*strike.rng.pick(&[15, 40, 100]));
        if strike.rng.chance(0.5) {
            node.drive().change_conditions(|disk| disk.sync_latency = delay..delay * 2);
        } else {
            net.set_extra_latency(node.id(), delay);
        }
    }
    // Only acknowledgments are timed, so the clients must keep writing.
    let end = strike.end.min(world.sim.now() + Duration::from_secs(2));
    while world.sim.now() < end {
        world.workloads.burst(world.sim.now() + LONGEST_BURST);
        world.sim.sleep(LONGEST_BURST).await;
    }
    strike.linger().await;
    for node in &nodes {
        let usual = DiskConditions::default().sync_latency;
        node.drive().change_conditions(|disk| disk.sync_latency = usual);
        net.set_extra_latency(node.id(), Duration::ZERO);
    }
}
