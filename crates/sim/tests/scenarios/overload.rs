//! Starting a large fleet on small machines, where handshakes and the metadata store take time.

use ledgerline_sim::cluster::Kind;
use ledgerline_sim::costs::Costs;
use ledgerline_sim::plan::Plan;
use ledgerline_simhost::NetCosts;

use crate::stage::{MILLISECOND, SECOND, Stage, play_from_the_start, play_times};

fn thousand_nodes(plan: &mut Plan) {
    (plan.nodes_by_zone, plan.databases, plan.groups) = ([334, 333, 333], 16, 400);
    plan.costs = Some(Costs::SMALL_MACHINES);
}

async fn demand_a_commit_within_30_seconds(stage: &Stage, of_what: &str) {
    let (start, dials) = (stage.sim.now(), stage.sim.net().dials());
    let opened = stage.within(30 * SECOND, || stage.writer().is_some()).await;
    let (took, dials) = (stage.sim.now() - start, stage.sim.net().dials() - dials);
    println!("{of_what}: writer {opened} after {took:.1?}, with {dials} attempts to connect");
    assert!(opened, "no writer");
    stage.commit().await;
    println!("{of_what}: a commit after {:.1?}", stage.sim.now() - start);
    assert!(stage.sim.now() - start < 30 * SECOND);
}

#[test]
fn a_thousand_storage_nodes_and_sixteen_database_nodes_start_cold_within_30_seconds() {
    play_from_the_start(1, thousand_nodes, async |stage| {
        demand_a_commit_within_30_seconds(stage, "the first start").await;

        // Now the volume exists, so the database nodes look for its writer and its copies while the
        // storage nodes are still asking the store for leave to start.
        let nodes = [stage.of_kind(Kind::Database), stage.of_kind(Kind::Storage)].concat();
        nodes.iter().for_each(|node| node.kill());
        stage.wait(SECOND).await;
        stage.restart(&nodes);
        demand_a_commit_within_30_seconds(stage, "a restart").await;
    });
}

/// At these prices, a heartbeat every 50 ms and its replies are more than the writer's one core can
/// handle. The first fleet is sent to directly, and the second through relays.
#[test]
fn a_writer_that_is_too_slow_for_its_own_heartbeats_still_commits() {
    for (zone_size, message) in [(8, 3 * MILLISECOND / 2), (20, 5 * MILLISECOND)] {
        let fleet = |plan: &mut Plan| {
            (plan.nodes_by_zone, plan.databases, plan.groups) = ([zone_size; 3], 1, 40);
        };
        play_times(2, fleet, async |stage| {
            let (net, writer) = (stage.sim.net(), stage.await_writer().await);
            net.set_costs(NetCosts { message, ..NetCosts::default() });
            net.set_processor(writer.id(), stage.sim.processor());
            stage.wait(10 * SECOND).await;
            let longest = stage.longest_commit(5 * SECOND).await;
            assert!(longest < SECOND, "{zone_size} nodes a zone: a commit took {longest:?}");
        });
    }
}
