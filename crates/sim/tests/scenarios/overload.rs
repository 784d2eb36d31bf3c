//! Fleets on small machines, where messages, handshakes and the metadata store take time.

use std::time::Duration;

use ledgerline_sim::cluster::Kind;
use ledgerline_sim::costs::Costs;
use ledgerline_sim::plan::Plan;
use ledgerline_simhost::NetCosts;
use ledgerline_storage::Limits;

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

/// Commits one batch after another for `time`, with no pause between them.
async fn longest_of_unbroken_commits(stage: &Stage, time: Duration) -> Duration {
    let (end, mut longest) = (stage.sim.now() + time, Duration::ZERO);
    while stage.sim.now() < end {
        let start = stage.sim.now();
        stage.commit().await;
        longest = longest.max(stage.sim.now() - start);
    }
    longest
}

fn small_machines(plan: &mut Plan) {
    (plan.nodes_by_zone, plan.databases, plan.groups) = ([25; 3], 1, 400);
    plan.limits = Limits { journal_bytes: 16 << 20, ..Limits::default() };
    plan.costs = Some(Costs { storage_nodes_per_core: 1, ..Costs::SMALL_MACHINES });
}

/// Until the zone has caught up, every commit needs all the nodes from which it fetches.
#[test]
fn a_zone_that_returns_does_not_swamp_the_nodes_that_commits_need() {
    play_times(3, small_machines, async |stage| {
        let zone = stage.storage_in(0);
        zone.iter().for_each(|node| node.kill());
        let while_out = longest_of_unbroken_commits(stage, SECOND).await;
        stage.wait(SECOND).await;
        stage.restart(&zone);
        let on_return = longest_of_unbroken_commits(stage, 2 * SECOND).await;
        println!("the longest commit: {while_out:.1?} while out, {on_return:.1?} on its return");
        assert!(on_return < 20 * MILLISECOND);
        stage.demand_six_copies().await;
    });
}

/// A commit in the last story is late only if several handshakes happen to meet on one node, which few
/// timings show. So this one bounds their rate, at one in 25 ms for each node that commits need.
#[test]
fn a_zone_that_returns_spreads_its_handshakes_out() {
    play_times(1, small_machines, async |stage| {
        let (zone, net) = (stage.storage_in(0), stage.sim.net());
        zone.iter().for_each(|node| node.kill());
        longest_of_unbroken_commits(stage, SECOND).await;
        stage.restart(&zone);
        for _ in 0..20 {
            let before = net.dials();
            longest_of_unbroken_commits(stage, 100 * MILLISECOND).await;
            assert!(net.dials() - before < 4 * 2 * zone.len() as u64, "{}", net.dials() - before);
        }
        stage.demand_six_copies().await;
    });
}
