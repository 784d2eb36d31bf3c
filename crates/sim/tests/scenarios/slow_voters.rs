//! Voters that answer late: when they lose their seats, and when they must not.

use std::time::Duration;

use ledgerline_protocol::layout::Member;
use ledgerline_protocol::status::StorageStatus;
use ledgerline_sim::cluster::{Kind, Node};
use ledgerline_sim::plan::Plan;
use ledgerline_simhost::{Direction, NetCosts};
use ledgerline_storage::Limits;
use ledgerline_volume::FanOut;

use crate::stage::{MILLISECOND, SECOND, Stage, play_times};
use crate::standbys::await_ready;
use crate::traffic::Traffic;

/// A healthy commit takes less than this, and one that waits for a slow voter takes more.
const PROMPT: Duration = Duration::from_millis(12);
const TEN_MINUTES: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Part {
    Disk,
    Link,
    Cpu,
}

/// Adds about `delay` to each of the node's acknowledgments.
pub fn slow_down(stage: &Stage, node: &Node, part: Part, delay: Duration) {
    match part {
        Part::Disk => {
            node.drive().change_conditions(|disk| disk.sync_latency = delay..delay + MILLISECOND);
        }
        Part::Link => stage.sim.net().set_extra_latency(node.id(), delay / 2),
        // A neighbour takes the node's core, for twice the delay at a time.
        Part::Cpu => {
            let (world, node) = ((*stage).clone(), node.clone());
            stage.sim.spawn(async move {
                loop {
                    node.pause();
                    world.sim.sleep(2 * delay).await;
                    node.resume();
                    world.sim.sleep(delay / 10).await;
                }
            });
        }
    }
}

pub fn fleet(zone_size: usize, groups: u32) -> impl Fn(&mut Plan) {
    move |plan| {
        (plan.nodes_by_zone, plan.groups) = ([zone_size; 3], groups);
        plan.limits = Limits { journal_bytes: 16 << 20, ..Limits::default() };
        plan.repair.away_grace = 3 * SECOND;
    }
}

pub fn members(stage: &Stage) -> Vec<[Member; 6]> {
    stage.recorded().unwrap().layout.groups.clone()
}

fn late_nodes(stage: &Stage) -> Vec<StorageStatus> {
    let fleet = stage.writer().unwrap().status().unwrap().fleet.unwrap();
    fleet.storage.into_iter().filter(|node| node.lateness.is_some()).collect()
}

/// Returns for how long commits were slow, of the next few seconds.
async fn time_to_relief(stage: &Stage) -> Duration {
    let waits = Traffic::over_all_groups(stage).run(stage, 4 * SECOND).await;
    waits.last_over(PROMPT)
}

pub async fn lose_a_zone_and_await_standbys(stage: &Stage) {
    Traffic::over_all_groups(stage).run(stage, SECOND).await;
    stage.power_off(&stage.storage_in(0));
    await_ready(stage, 2 * members(stage).len() as u32).await;
    Traffic::over_all_groups(stage).run(stage, SECOND).await;
}

#[test]
fn three_slow_voters_delay_commits_for_under_two_seconds_whatever_part_is_slow() {
    for part in [Part::Disk, Part::Link, Part::Cpu] {
        for delay in [15 * MILLISECOND, 100 * MILLISECOND] {
            play_times(2, fleet(3, 12), async |stage| {
                Traffic::over_all_groups(stage).run(stage, SECOND).await;
                let slow = Vec::from_iter(stage.voters(0).into_iter().step_by(2));
                slow.iter().for_each(|node| slow_down(stage, node, part, delay));
                let took = time_to_relief(stage).await;
                println!("three voters, {part:?}, {delay:?}: slow for {took:?}");
                assert!(Duration::ZERO < took && took < 2 * SECOND);
                for node in late_nodes(stage) {
                    assert!(slow.contains(&stage.named(&node.name)), "{node:?}");
                    assert!(!node.delays_commits(), "{node:?}");
                    assert_eq!(node.is_disk_slow(), part == Part::Disk, "{node:?}");
                }
            });
        }
    }
}

#[test]
fn a_standby_takes_a_slow_voters_seat_within_a_second_while_a_zone_is_out() {
    for part in [Part::Disk, Part::Link] {
        for delay in [15 * MILLISECOND, 100 * MILLISECOND] {
            play_times(2, fleet(3, 12), async |stage| {
                lose_a_zone_and_await_standbys(stage).await;
                let segments = |groups: &[[Member; 6]]| {
                    let segments = groups[..12].iter().flatten().flat_map(Member::segments);
                    std::collections::BTreeSet::from_iter(segments.map(|segment| segment.id))
                };
                let before = segments(&members(stage));
                slow_down(stage, &stage.named("b1"), part, delay);
                let took = time_to_relief(stage).await;
                println!("a zone and one voter, {part:?}, {delay:?}: slow for {took:?}");
                assert!(Duration::ZERO < took && took < SECOND);
                assert_eq!(segments(&members(stage)), before, "no copy is made or dropped");
                stage.heal_and_audit().await;
            });
        }
    }
}

#[test]
fn a_moment_of_load_on_every_node_gives_no_seat_back_to_the_slow_ones() {
    play_times(2, fleet(3, 24), async |stage| {
        let traffic = Traffic::over_all_groups(stage);
        traffic.run(stage, SECOND).await;
        let slow = Vec::from_iter(stage.voters(0).into_iter().step_by(2));
        slow.iter().for_each(|node| slow_down(stage, node, Part::Link, 15 * MILLISECOND));
        time_to_relief(stage).await;
        let (before, nodes) = (members(stage), stage.of_kind(Kind::Storage));
        nodes.iter().for_each(|node| slow_down(stage, node, Part::Disk, 30 * MILLISECOND));
        traffic.run(stage, 3 * SECOND).await;
        nodes.iter().for_each(|node| slow_down(stage, node, Part::Disk, MILLISECOND));
        traffic.run(stage, 3 * SECOND).await;
        assert!(members(stage) == before);
    });
}

#[test]
fn seating_standbys_never_leaves_a_node_whose_loss_would_need_an_operator() {
    play_times(3, fleet(3, 3), async |stage| {
        lose_a_zone_and_await_standbys(stage).await;
        let slow = stage.named("b1");
        slow_down(stage, &slow, Part::Disk, 100 * MILLISECOND);
        let is_untied = || stage.recorded().unwrap().layout.in_every_group().is_empty();
        futures::join!(time_to_relief(stage), stage.always("no tie", 4 * SECOND, is_untied));
        assert!((0..3).all(|group| !stage.voters(group).contains(&slow)));
        stage.named("b2").power_off();
        stage.commit().await;
        stage.heal_and_audit().await;
    });
}

#[test]
fn a_slow_relay_loses_its_duty_and_the_nodes_behind_it_keep_their_seats() {
    let relayed = |plan: &mut Plan| {
        fleet(8, 24)(plan);
        plan.fan_out = FanOut::Relays;
    };
    play_times(2, relayed, async |stage| {
        Traffic::over_all_groups(stage).run(stage, SECOND).await;
        let (layout, mut slow) = (stage.recorded().unwrap().layout.clone(), Vec::new());
        for zone in ["a", "b", "c"] {
            let mut lane =
                layout.nodes.iter().filter(|(_, it)| it.zone.ends_with(zone) && it.lane == 0);
            let (&relay, node) = lane.next().unwrap();
            slow_down(stage, &stage.named(&node.name), Part::Link, 15 * MILLISECOND);
            slow.push(relay);
        }
        assert!(time_to_relief(stage).await < 2 * SECOND);
        for (before, after) in layout.groups.iter().flatten().zip(members(stage).iter().flatten()) {
            assert!(before.voter == after.voter || slow.contains(&before.voter.node));
        }
    });
}

#[test]
fn slow_voters_with_no_copy_to_move_to_are_reported_as_delaying_commits() {
    play_times(1, fleet(2, 3), async |stage| {
        slow_down(stage, &stage.named("a1"), Part::Disk, 15 * MILLISECOND);
        slow_down(stage, &stage.named("b1"), Part::Link, 15 * MILLISECOND);
        let verdicts = || {
            let verdict =
                |node: StorageStatus| (node.is_disk_slow(), node.delays_commits(), node.name);
            Vec::from_iter(late_nodes(stage).into_iter().map(verdict))
        };
        time_to_relief(stage).await;
        assert_eq!(verdicts(), [(true, false, "a1".into()), (false, false, "b1".into())]);
        slow_down(stage, &stage.named("c1"), Part::Disk, 100 * MILLISECOND);
        time_to_relief(stage).await;
        let expected =
            [(true, true, "a1".into()), (false, true, "b1".into()), (true, true, "c1".into())];
        assert_eq!(verdicts(), expected);
    });
}

/// Each seed draws the fleet, the route, a lost zone, the slow nodes and their parts, and a failover.
#[test]
fn any_mix_of_slow_voters_that_leaves_enough_prompt_nodes_is_relieved_and_then_left_alone() {
    let draw = |plan: &mut Plan| {
        let mut rng = ledgerline_simhost::Rng::new(plan.seed);
        fleet(*rng.pick(&[3, 4, 5]), *rng.pick(&[1, 3, 8, 20]))(plan);
        plan.fan_out = *rng.pick(&[FanOut::Direct, FanOut::Direct, FanOut::Relays]);
    };
    let seeds = std::env::var("SLOW_VOTER_SEEDS").map_or(12, |seeds| seeds.parse().unwrap());
    play_times(seeds, draw, async |stage| {
        let (mut rng, traffic) = (stage.sim.rng(), Traffic::over_all_groups(stage));
        traffic.run(stage, 4 * SECOND).await;
        let is_zone_out = rng.chance(0.5);
        if is_zone_out {
            stage.power_off(&stage.storage_in(0));
            traffic.run(stage, rng.any_scale(6 * SECOND)).await;
        }
        for zone in usize::from(is_zone_out)..3 {
            let (part, delay) = (*rng.pick(&[Part::Disk, Part::Link]), *rng.pick(&[15, 40, 100]));
            let node = &stage.voters(0)[2 * zone + rng.below(2)];
            slow_down(stage, node, part, delay * MILLISECOND);
        }
        if rng.chance(0.5) {
            traffic.run(stage, rng.any_scale(2 * SECOND)).await;
            stage.writer().unwrap().kill();
            stage.commit().await;
        }
        traffic.run(stage, 8 * SECOND).await;
        let voters =
            |stage| Vec::from_iter((0..traffic.pages as u32).map(|it| Stage::voters(stage, it)));
        let before = voters(stage);
        let p99 = traffic.run(stage, 3 * SECOND).await.p99();
        assert!(p99 < PROMPT, "{p99:?}, {:?}", stage.plan);
        assert!(voters(stage) == before);
        stage.heal_and_audit().await;
    });
}

/// Runs ten minutes of traffic, in which `upset` is called every ten seconds, and demands that no segment is added.
async fn demand_no_repair(stage: &Stage, traffic: Traffic, mut upset: impl FnMut(u32)) {
    let (before, mut slowest) = (stage.recorded().unwrap().layout.clone(), Duration::ZERO);
    for turn in 0..TEN_MINUTES.as_secs() as u32 / 10 {
        upset(turn);
        slowest = slowest.max(traffic.run(stage, 10 * SECOND).await.p99());
        assert_eq!(stage.recorded().unwrap().layout, before, "in turn {turn}");
    }
    assert!(slowest > 4 * PROMPT, "the load never showed: {slowest:?}");
}

fn light_traffic(stage: &Stage) -> Traffic {
    Traffic { interval: 50 * MILLISECOND, ..Traffic::over_all_groups(stage) }
}

/// The disks become slow together and recover together, and each sync's time varies tenfold.
#[test]
fn disks_that_are_all_slow_cause_no_repair_in_ten_minutes_even_while_a_zone_is_out() {
    play_times(1, fleet(3, 6), async |stage| {
        lose_a_zone_and_await_standbys(stage).await;
        let upset = |turn: u32| {
            let longest = [100, 2, 15, 200, 30][turn as usize % 5] * MILLISECOND;
            for node in stage.of_kind(Kind::Storage) {
                node.drive().change_conditions(|disk| disk.sync_latency = longest / 10..longest);
            }
        };
        demand_no_repair(stage, light_traffic(stage), upset).await;
    });
}

/// The writer's core and link serve the nodes one after another, always in the same order.
#[test]
fn an_overloaded_writer_causes_no_repair_in_ten_minutes() {
    let one_database = |plan: &mut Plan| {
        fleet(4, 6)(plan);
        plan.databases = 1;
    };
    play_times(1, one_database, async |stage| {
        let (net, writer) = (stage.sim.net(), stage.await_writer().await);
        net.set_processor(writer.id(), stage.sim.processor());
        let upset = |turn: u32| {
            let (micros, rate) = [(1500, 1 << 30), (0, 1 << 30), (0, 150_000)][turn as usize % 3];
            net.set_costs(NetCosts {
                message: Duration::from_micros(micros),
                ..NetCosts::default()
            });
            net.set_bandwidth(writer.id(), Direction::Outward, rate);
        };
        demand_no_repair(stage, light_traffic(stage), upset).await;
    });
}

/// One group's own load slows its six nodes, and would slow any node that took a seat of it.
#[test]
fn a_hot_group_causes_no_repair_in_ten_minutes() {
    play_times(1, fleet(6, 6), async |stage| {
        stage.commit().await;
        let upset = |turn: u32| {
            let time = [50, 1, 15][turn as usize % 3] * MILLISECOND;
            for node in stage.voters(0) {
                node.drive().change_conditions(|disk| disk.sync_latency = time / 2..time);
            }
        };
        demand_no_repair(stage, light_traffic(stage), upset).await;
    });
}

#[test]
fn a_distant_zone_or_a_single_stall_costs_no_seat() {
    play_times(2, fleet(3, 6), async |stage| {
        lose_a_zone_and_await_standbys(stage).await;
        let (before, traffic) = (members(stage), Traffic::over_all_groups(stage));
        let stall = async {
            stage.named("b1").pause();
            stage.wait(900 * MILLISECOND).await;
            stage.named("b1").resume();
        };
        futures::join!(traffic.run(stage, 3 * SECOND), stall);
        for node in stage.storage_in(2) {
            slow_down(stage, &node, Part::Link, 30 * MILLISECOND);
        }
        traffic.run(stage, 5 * SECOND).await;
        assert_eq!(members(stage), before);
    });
}
