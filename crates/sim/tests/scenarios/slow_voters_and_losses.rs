//! Losses that strike while seats are moving away from slow voters, and slowness that comes and goes.

use ledgerline_sim::cluster::{Kind, Node};
use ledgerline_sim::plan::Plan;
use ledgerline_volume::admin;

use crate::rebuilding::rebuild_from;
use crate::recovery::witnesses;
use crate::slow_voters::{Part, fleet, lose_a_zone_and_await_standbys, members, slow_down};
use crate::stage::{MILLISECOND, SECOND, Stage, play_times};
use crate::traffic::Traffic;

fn seeds() -> u64 {
    std::env::var("SLOW_VOTER_SEEDS").map_or(20, |seeds| seeds.parse().unwrap())
}

fn any_fleet(plan: &mut Plan) {
    let mut rng = ledgerline_simhost::Rng::new(plan.seed);
    fleet(*rng.pick(&[3, 3, 4]), *rng.pick(&[1, 3, 8]))(plan);
}

/// Writes until the first group's seats begin to move or have moved, as drawn, and for a moment longer.
async fn write_until_a_seat_moves(stage: &Stage) {
    let (mut rng, before) = (stage.sim.rng(), members(stage)[0]);
    let (awaits_seating, voters) = (rng.chance(0.6), stage.voters(0));
    let end = stage.sim.now() + 10 * SECOND;
    while stage.voters(0) == voters && (awaits_seating || members(stage)[0] == before) {
        assert!(stage.sim.now() < end, "no seat moves: {}", stage.describe());
        stage.append(0..u64::from(stage.plan.groups));
        stage.wait(10 * MILLISECOND).await;
    }
    stage.wait(rng.any_scale(200 * MILLISECOND)).await;
}

async fn slow_a_voter_in_each_zone(stage: &Stage) -> Vec<Node> {
    Traffic::over_all_groups(stage).run(stage, 4 * SECOND).await;
    let slow = Vec::from_iter(stage.voters(0).into_iter().step_by(2));
    slow.iter().for_each(|node| slow_down(stage, node, Part::Disk, 40 * MILLISECOND));
    slow
}

async fn slow_a_voter_while_a_zone_is_out(stage: &Stage) -> Node {
    Traffic::over_all_groups(stage).run(stage, 4 * SECOND).await;
    lose_a_zone_and_await_standbys(stage).await;
    let slow = stage.voters(0)[2].clone();
    slow_down(stage, &slow, Part::Disk, 40 * MILLISECOND);
    slow
}

#[test]
fn commits_go_on_unaided_if_a_zone_and_the_writer_are_lost_as_a_seat_moves() {
    play_times(seeds(), any_fleet, async |stage| {
        let mut rng = stage.sim.rng();
        slow_a_voter_in_each_zone(stage).await;
        write_until_a_seat_moves(stage).await;
        stage.power_off(&stage.storage_in(rng.below(3)));
        if rng.chance(0.6) {
            stage.writer().unwrap().kill();
        }
        stage.commit().await;
        stage.heal_and_audit().await;
    });
}

#[test]
fn commits_go_on_unaided_if_a_node_is_lost_as_a_seat_moves_while_a_zone_is_out() {
    play_times(seeds(), any_fleet, async |stage| {
        let mut rng = stage.sim.rng();
        slow_a_voter_while_a_zone_is_out(stage).await;
        write_until_a_seat_moves(stage).await;
        let left = [stage.storage_in(1), stage.storage_in(2)].concat();
        rng.pick(&left).power_off();
        if rng.chance(0.5) {
            stage.writer().unwrap().kill();
        }
        stage.commit().await;
        stage.heal_and_audit().await;
    });
}

#[test]
fn a_rebuild_keeps_every_commit_after_a_slow_voter_has_become_a_standby() {
    play_times(seeds(), any_fleet, async |stage| {
        let mut rng = stage.sim.rng();
        slow_a_voter_while_a_zone_is_out(stage).await;
        write_until_a_seat_moves(stage).await;
        let acknowledged = stage.commit().await;
        stage.power_off(&stage.all());
        let mut lost = stage.storage_in(0);
        if rng.chance(0.6) {
            lost.push(rng.pick(&stage.storage_in(1)).clone());
        }
        rebuild_from(stage, &witnesses(stage).await, &lost).await;
        stage.wipe(&lost);
        stage.restart(&Vec::from_iter(stage.all().into_iter().filter(|node| !node.is_running())));
        // Every disk has restarted unseen, so an operator gives each word that recovery asks for.
        for _ in 0..20 {
            stage.wait(SECOND).await;
            let doubt = stage.blockage().and_then(|blockage| blockage.doubt);
            for name in doubt.iter().flat_map(|doubt| &doubt.doubtful) {
                admin::vouch(&*stage.bystander, name).await.unwrap();
            }
        }
        stage.heal_and_audit().await;
        assert!(stage.last_cut() >= acknowledged);
    });
}

#[test]
fn a_disk_that_is_slow_every_few_seconds_loses_its_seats_once() {
    play_times(2, fleet(3, 8), async |stage| {
        let (slow, traffic) =
            (slow_a_voter_while_a_zone_is_out(stage).await, Traffic::over_all_groups(stage));
        traffic.run(stage, 3 * SECOND).await;
        let voters = || Vec::from_iter((0..8).map(|group| stage.voters(group)));
        let (before, groups) = (voters(), members(stage).len());
        assert!(before.iter().all(|voters| !voters.contains(&slow)));
        for turn in 0..10 {
            slow_down(stage, &slow, Part::Disk, [1, 40][turn % 2] * MILLISECOND);
            traffic.run(stage, 3 * SECOND).await;
            assert!(voters() == before && members(stage).len() == groups, "in turn {turn}");
        }
    });
}

#[test]
fn slowness_that_goes_round_the_nodes_adds_at_most_one_stripe() {
    play_times(2, fleet(3, 8), async |stage| {
        lose_a_zone_and_await_standbys(stage).await;
        let nodes = stage.of_kind(Kind::Storage);
        let left = Vec::from_iter(nodes.iter().filter(|node| node.is_running()));
        for node in left.iter().cycle().take(12) {
            slow_down(stage, node, Part::Disk, 40 * MILLISECOND);
            let waits = Traffic::over_all_groups(stage).run(stage, 3 * SECOND).await;
            slow_down(stage, node, Part::Disk, MILLISECOND);
            let (slow_for, groups) = (waits.last_over(12 * MILLISECOND), members(stage).len());
            println!("{}: slow for {slow_for:?}, {groups} groups", node.name());
            assert!(slow_for < 2 * SECOND && groups <= 16);
        }
        stage.heal_and_audit().await;
    });
}
