//! The writer's zone and one more node fall silent together, and the metadata store has to elect a leader.

use std::time::Duration;

use ledgerline_sim::cluster::{Kind, Node};
use ledgerline_sim::costs::Costs;
use ledgerline_sim::plan::Plan;
use ledgerline_simhost::Rng;
use ledgerline_volume::FanOut;

use crate::slow_voters::{fleet, members};
use crate::stage::{MILLISECOND, SECOND, Stage, play_times};
use crate::traffic::Traffic;

const STALL: Duration = Duration::from_secs(3);

/// Three large database nodes, and six of last resort.
fn small_and_large(zone_size: usize, groups: u32) -> impl Fn(&mut Plan) {
    move |plan| {
        fleet(zone_size, groups)(plan);
        (plan.databases, plan.last_resorts, plan.fan_out) = (9, 6, FanOut::Auto);
        plan.costs = Some(Costs { storage_nodes_per_core: 1, ..Costs::SMALL_MACHINES });
    }
}

fn is_large(node: &Node) -> bool {
    node.status().is_some_and(|status| !status.last_resort)
}

/// Returns for how long commits stop, and for how long the last replica does not serve.
async fn lose_writers_zone_and_a_node(stage: &Stage, election: Duration) -> (Duration, Duration) {
    stage.until("a large node writes", || stage.writer().is_some_and(|it| is_large(&it))).await;
    Traffic::over_all_groups(stage).run(stage, SECOND).await;
    let (zone, store) = (stage.writer().unwrap().zone(), stage.named("meta"));
    let (mut lost, left): (Vec<_>, Vec<_>) =
        stage.of_kind(Kind::Database).into_iter().partition(|node| node.zone() == zone);
    lost.extend(stage.storage_in(zone));
    lost.push(stage.sim.rng().pick(&stage.storage_in((zone + 1) % 3)).clone());

    let began = stage.sim.now();
    stage.power_off(&lost);
    store.pause();
    stage.wait(election).await;
    store.resume();
    stage.commit().await;
    let commits = stage.sim.now() - began;
    stage.until("every replica serves", || left.iter().all(|node| stage.serves(node))).await;
    let reads = stage.sim.now() - began;
    println!("the store was away for {election:?}: commits {commits:?}, look-ups {reads:?}");
    (commits, reads)
}

#[test]
fn commits_and_look_ups_are_back_within_three_seconds() {
    for (zone_size, groups, timings) in [(4, 24, 6), (8, 48, 3), (100, 400, 2)] {
        println!("zones of {zone_size}, {groups} groups");
        play_times(timings, small_and_large(zone_size, groups), async |stage| {
            // With the settings in `deploy/`, etcd has a new leader within a second.
            let election = (1000 - 100 * stage.plan.seed as u32) * MILLISECOND;
            let (commits, reads) = lose_writers_zone_and_a_node(stage, election).await;
            assert!(commits < STALL && reads < STALL);
            assert!(is_large(&stage.writer().unwrap()));
        });
    }
}

#[test]
fn a_large_node_takes_over_soon_after_the_store_is_back_however_long_it_was_away() {
    for (zone_size, groups, timings) in [(4, 8, 24), (100, 100, 4)] {
        println!("zones of {zone_size}, {groups} groups");
        play_times(timings, small_and_large(zone_size, groups), async |stage| {
            let election = (1500 + stage.sim.rng().below(4000) as u32) * MILLISECOND;
            let (commits, reads) = lose_writers_zone_and_a_node(stage, election).await;
            assert!(is_large(&stage.writer().unwrap()));
            assert!(commits.max(reads) < election + 2 * SECOND);
        });
    }
}

/// The successor may seat standbys before the node is back, and may itself die as it does so.
#[test]
fn a_node_that_is_briefly_silent_during_a_failover_is_left_in_no_tie() {
    let any_fleet = |plan: &mut Plan| {
        let mut rng = Rng::new(plan.seed);
        fleet(*rng.pick(&[3, 4, 4, 5]), *rng.pick(&[3, 4, 8]))(plan);
        (plan.databases, plan.fan_out) = (4, *rng.pick(&[FanOut::Direct, FanOut::Relays]));
    };
    let seeds = std::env::var("STAND_IN_SEEDS").map_or(30, |seeds| seeds.parse().unwrap());
    play_times(seeds, any_fleet, async |stage| {
        let mut rng = stage.sim.rng();
        Traffic::over_all_groups(stage).run(stage, SECOND).await;
        let left = [stage.storage_in(1), stage.storage_in(2)].concat();
        let shape = || (members(stage).len(), stage.recorded().unwrap().layout.in_every_group());
        let (silent, before, epoch) = (rng.pick(&left), shape(), stage.epoch());
        stage.append(0..u64::from(stage.plan.groups));
        stage.wait(rng.any_scale(10 * MILLISECOND)).await;
        stage.writer().unwrap().power_off();
        stage.power_off(&stage.storage_in(0));
        silent.pause();
        stage.until("a replica claims", || stage.epoch() > epoch).await;
        stage.wait((900 + rng.below(900) as u32) * MILLISECOND).await;
        assert_eq!(shape(), before, "no tie arises, and no groups are added to end one");
        if rng.chance(0.5) {
            stage.leader().unwrap().kill();
        }
        silent.resume();
        stage.commit().await;
        stage.wait(rng.any_scale(SECOND)).await;
        rng.pick(&left).power_off();
        stage.commit().await;
        stage.heal_and_audit().await;
    });
}

/// A predecessor that is out of touch counts on these waits (R9).
#[test]
fn a_successor_replaces_no_voter_sooner_than_its_predecessor_expects() {
    for (zone_size, least) in [(3, 2), (6, 1)] {
        play_times(2, fleet(zone_size, 12), async |stage| {
            stage.until("every node serves", || stage.is_serving()).await;
            stage.commit().await;
            let (epoch, generation) = (stage.epoch(), stage.recorded().unwrap().generation);
            stage.power_off(&[stage.storage_in(0), stage.nodes("b1")].concat());
            stage.writer().unwrap().kill();
            stage.until("a replica claims", || stage.epoch() > epoch).await;
            let are_voters_kept = || stage.recorded().unwrap().generation == generation;
            stage.always("the voters are the same", least * SECOND, are_voters_kept).await;
            stage.commit().await;
        });
    }
}
