//! Standbys that take a silent voter's seats at once, while a zone is out, and what may strike as they do.

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_protocol::layout::Member;
use ledgerline_sim::plan::Plan;
use ledgerline_volume::FanOut;

use crate::slow_voters::{Part, fleet, lose_a_zone_and_await_standbys, members, slow_down};
use crate::stage::{MILLISECOND, SECOND, Stage, play_times};
use crate::traffic::Traffic;

/// A suspicion, and the reviews that record a learner and a voter.
const STALL: Duration = Duration::from_millis(800);

async fn lose_a_zone(stage: &Stage) {
    Traffic::over_all_groups(stage).run(stage, 2 * SECOND).await;
    lose_a_zone_and_await_standbys(stage).await;
}

async fn time_commits_stop(stage: &Stage) -> Duration {
    let start = stage.sim.now();
    stage.append(0..u64::from(stage.plan.groups));
    stage.commit().await;
    stage.sim.now() - start
}

#[test]
fn a_node_that_dies_while_a_zone_is_out_stops_commits_for_under_a_second() {
    for (zone_size, fan_out) in [(4, FanOut::Direct), (8, FanOut::Direct), (8, FanOut::Relays)] {
        let plan = |plan: &mut Plan| {
            fleet(zone_size, 24)(plan);
            plan.fan_out = fan_out;
        };
        play_times(3, plan, async |stage| {
            lose_a_zone(stage).await;
            stage.sim.rng().pick(&stage.storage_in(1)).power_off();
            let stall = time_commits_stop(stage).await;
            println!("zones of {zone_size}, {fan_out:?}: commits stopped for {stall:?}");
            assert!(stall < STALL);
            stage.heal_and_audit().await;
        });
    }
}

#[test]
fn a_node_that_only_paused_keeps_its_copies_as_standbys() {
    play_times(3, fleet(4, 24), async |stage| {
        lose_a_zone(stage).await;
        let segments = || {
            let groups = members(stage);
            BTreeSet::from_iter(groups.iter().flatten().flat_map(Member::segments).map(|it| it.id))
        };
        let (before, node) = (segments(), stage.named("b1"));
        node.pause();
        assert!(time_commits_stop(stage).await < STALL);
        stage.wait(SECOND).await;
        node.resume();
        Traffic::over_all_groups(stage).run(stage, 2 * SECOND).await;
        assert_eq!(segments(), before);
        stage.heal_and_audit().await;
    });
}

#[test]
fn a_brief_silence_never_makes_a_later_loss_need_an_operator() {
    let any_fleet = |plan: &mut Plan| {
        let mut rng = ledgerline_simhost::Rng::new(plan.seed);
        fleet(*rng.pick(&[3, 4, 4, 5]), *rng.pick(&[3, 4, 8]))(plan);
    };
    let seeds = std::env::var("STAND_IN_SEEDS").map_or(30, |seeds| seeds.parse().unwrap());
    play_times(seeds, any_fleet, async |stage| {
        let mut rng = stage.sim.rng();
        lose_a_zone(stage).await;
        let left = [stage.storage_in(1), stage.storage_in(2)].concat();
        let silent = rng.pick(&left);
        let shape = || (members(stage).len(), stage.recorded().unwrap().layout.in_every_group());
        let before = shape();
        silent.pause();
        stage.append(0..u64::from(stage.plan.groups));
        stage.wait((300 + rng.below(1200) as u32) * MILLISECOND).await;
        assert_eq!(shape(), before, "no tie arises, and no groups are added to end one");
        silent.resume();
        stage.wait(rng.any_scale(SECOND)).await;
        rng.pick(&left).power_off();
        stage.append(0..u64::from(stage.plan.groups));
        if rng.chance(0.5) {
            stage.writer().unwrap().kill();
        }
        stage.commit().await;
        stage.heal_and_audit().await;
    });
}

#[test]
fn no_commit_is_lost_if_the_writer_dies_as_the_seats_move() {
    play_times(20, fleet(4, 8), async |stage| {
        let mut rng = stage.sim.rng();
        lose_a_zone(stage).await;
        rng.pick(&stage.storage_in(2)).power_off();
        stage.append(0..u64::from(stage.plan.groups));
        stage.wait((300 + rng.below(400) as u32) * MILLISECOND).await;
        stage.writer().unwrap().kill();
        stage.commit().await;
        stage.heal_and_audit().await;
    });
}

/// Nodes lag as well as pause, so the standbys of one silent voter become ready at different reviews.
#[test]
fn no_run_of_brief_silences_leaves_a_node_in_every_group() {
    let any_fleet = |plan: &mut Plan| {
        let mut rng = ledgerline_simhost::Rng::new(plan.seed);
        fleet(*rng.pick(&[3, 4, 4, 5]), *rng.pick(&[3, 4, 6, 8]))(plan);
        plan.fan_out = *rng.pick(&[FanOut::Direct, FanOut::Relays]);
    };
    let seeds = std::env::var("STAND_IN_SEEDS").map_or(20, |seeds| seeds.parse().unwrap());
    play_times(seeds, any_fleet, async |stage| {
        let mut rng = stage.sim.rng();
        lose_a_zone(stage).await;
        let left = [stage.storage_in(1), stage.storage_in(2)].concat();
        let tied = || stage.recorded().unwrap().layout.in_every_group();
        let before = tied();
        let write_for = async |time: Duration| {
            for _ in 0..time.as_millis() / 20 {
                stage.append([stage.sim.rng().below(stage.plan.groups as usize) as u64]);
                stage.wait(20 * MILLISECOND).await;
                assert!(tied().iter().all(|it| before.contains(it)), "{}", stage.describe());
            }
        };
        for _ in 0..12 {
            let zone = stage.storage_in(1 + rng.below(2));
            let (lagging, silent) = (rng.pick(&zone), rng.pick(&zone));
            lagging.pause();
            write_for(rng.below(700) as u32 * MILLISECOND).await;
            silent.pause();
            write_for(rng.below(500) as u32 * MILLISECOND).await;
            lagging.resume();
            write_for(rng.below(600) as u32 * MILLISECOND).await;
            silent.resume();
            write_for(rng.any_scale(SECOND)).await;
        }
        rng.pick(&left).power_off();
        stage.commit().await;
        stage.heal_and_audit().await;
    });
}

#[test]
fn a_relay_that_falls_silent_costs_no_other_node_a_seat_however_slow_commits_are() {
    for (zone_size, fsync) in [(8, 1), (8, 120), (44, 120)] {
        let plan = |plan: &mut Plan| {
            fleet(zone_size, 48)(plan);
            plan.fan_out = FanOut::Relays;
        };
        play_times(2, plan, async |stage| {
            lose_a_zone(stage).await;
            for node in [stage.storage_in(1), stage.storage_in(2)].concat() {
                slow_down(stage, &node, Part::Disk, fsync * MILLISECOND);
            }
            Traffic::over_all_groups(stage).run(stage, 3 * SECOND).await;
            // The duty passes round the first nodes of each lane.
            let layout = stage.recorded().unwrap().layout.clone();
            let nodes = layout.nodes.iter().map(|(&id, it)| (id, stage.named(&it.name)));
            for (id, relay) in nodes.filter(|(_, node)| node.zone() == 1).take(3) {
                let before = members(stage).concat();
                relay.pause();
                Traffic::over_all_groups(stage).run(stage, SECOND).await;
                relay.resume();
                let seats = before.into_iter().zip(members(stage).concat());
                let lost =
                    seats.filter(|(old, new)| old.voter != new.voter && old.voter.node != id);
                assert_eq!(lost.count(), 0, "zones of {zone_size}, fsyncs of {fsync} ms");
                Traffic::over_all_groups(stage).run(stage, 2 * SECOND).await;
            }
            stage.heal_and_audit().await;
        });
    }
}
