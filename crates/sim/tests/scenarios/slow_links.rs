//! Links that are narrow, late, or open in one direction only.

use std::time::Duration;

use ledgerline_sim::cluster::{Kind, Node};
use ledgerline_sim::plan::Plan;
use ledgerline_simhost::{Direction, Fate};
use ledgerline_storage::Limits;
use ledgerline_volume::FanOut;

use crate::stage::{MILLISECOND, SECOND, Stage, carried, nine_nodes, play_times, six_nodes};

const MB: u64 = 1 << 20;
/// A batch that changes so many pages has about a quarter of a megabyte.
const PAGES: u64 = 1200;

fn real_sizes(plan: &mut Plan) {
    plan.limits = Limits { journal_bytes: 64 * MB, ..Limits::default() };
}

fn twelve_nodes(plan: &mut Plan) {
    (plan.groups, plan.nodes_by_zone) = (4, [4; 3]);
}

async fn commit_megabytes(stage: &Stage, megabytes: u64) {
    let batches = (0..4 * megabytes).map(|at| stage.append(at * PAGES..(at + 1) * PAGES));
    let last = batches.max().unwrap();
    stage.until("the batches are durable", || stage.is_kept(last)).await;
}

/// They still answer whoever dials them.
fn forbid_dialling(stage: &Stage, nodes: &[Node]) {
    let nodes = Vec::from_iter(nodes.iter().map(|node| node.id()));
    stage.lose(move |sent| nodes.contains(&sent.from) && sent.ask().is_some());
}

/// A voter of the first group misses so many batches, and returns unable to fetch them.
async fn strand_a_voter(stage: &Stage, batches: usize) -> Node {
    let node = stage.voters(0)[0].clone();
    node.kill();
    stage.commit_many(batches).await;
    forbid_dialling(stage, std::slice::from_ref(&node));
    stage.boot(&node);
    node
}

#[test]
fn a_voter_that_cannot_catch_up_is_not_counted_and_is_replaced_when_commits_need_it() {
    for loses_writer in [false, true] {
        play_times(2, twelve_nodes, async |stage| {
            strand_a_voter(stage, 300).await;
            let copies = || Some(stage.writer()?.status()?.fleet?.copies[0]);
            stage.until("it answers", || copies() == Some(6)).await;
            stage.until("it is not counted", || copies() == Some(5)).await;
            stage.power_off(&stage.storage_in(2));
            stage.power_off(stage.writer().filter(|_| loses_writer).as_slice());
            assert!(stage.longest_commit(SECOND).await < 15 * SECOND);
            stage.heal_and_audit().await;
        });
    }
}

#[test]
fn a_voter_that_answers_and_gets_no_log_is_replaced_when_commits_need_it() {
    play_times(2, twelve_nodes, async |stage| {
        let deaf = stage.voters(0)[0].id();
        stage.power_off(&stage.storage_in(2));
        stage.commit().await;
        stage.lose(move |sent| sent.to == deaf && carried(sent).next().is_some());
        let lsn = stage.append([0]);
        assert!(stage.within(15 * SECOND, || stage.is_kept(lsn)).await, "the commit waits");
        stage.stop_steering();
        stage.heal_and_audit().await;
    });
}

#[test]
fn a_voter_that_cannot_catch_up_loses_its_seats_after_the_grace_and_regains_some_when_it_can() {
    play_times(1, twelve_nodes, async |stage| {
        let node = strand_a_voter(stage, 300).await;
        stage.always("it stays", 20 * SECOND, || stage.segments_on(&node) > 0).await;
        stage.until("it is replaced", || stage.segments_on(&node) == 0).await;
        stage.stop_steering();
        stage.until("it has seats again", || stage.segments_on(&node) > 0).await;
        stage.heal_and_audit().await;
    });
}

#[test]
fn a_learner_that_cannot_copy_makes_way_for_another() {
    play_times(2, twelve_nodes, async |stage| {
        stage.commit_many(300).await;
        stage.lose(|sent| sent.is_between_peers());
        stage.power_off(&[stage.storage_in(2), stage.voters(0)[..1].to_vec()].concat());
        stage.until("there is a learner", || !stage.learners().is_empty()).await;
        forbid_dialling(stage, &stage.learners()[..1]);
        assert!(stage.longest_commit(SECOND).await < 15 * SECOND);
        stage.heal_and_audit().await;
    });
}

#[test]
fn the_writer_carries_slices_to_a_fourth_voter_that_cannot_dial_and_has_no_spare() {
    play_times(2, real_sizes, async |stage| {
        strand_a_voter(stage, 10).await;
        stage.power_off(&stage.storage_in(2));
        let epoch = stage.epoch();
        stage.commit().await;
        assert_eq!(stage.epoch(), epoch);
        stage.heal_and_audit().await;
    });
}

#[test]
fn a_node_on_a_narrow_link_fetches_little_more_than_it_has_missed() {
    play_times(1, real_sizes, async |stage| {
        let (node, net) = (stage.named("c1"), stage.sim.net());
        node.kill();
        commit_megabytes(stage, 8).await;
        net.set_bandwidth(node.id(), Direction::Inward, MB);
        stage.boot(&node);
        stage.wait(10 * SECOND).await;
        stage.power_off(&stage.storage_in(1));
        stage.commit().await;
        let megabytes = net.carried_bytes(node.id(), Direction::Inward) / MB;
        assert!(megabytes < 16, "{megabytes} MB");
    });
}

#[test]
fn a_replica_on_a_narrow_link_is_sent_a_burst_only_once() {
    play_times(1, real_sizes, async |stage| {
        let (replica, net) = (stage.replicas()[0].clone(), stage.sim.net());
        net.set_bandwidth(replica.id(), Direction::Inward, MB);
        commit_megabytes(stage, 6).await;
        stage.longest_commit(15 * SECOND).await;
        let megabytes = net.carried_bytes(replica.id(), Direction::Inward) / MB;
        assert!(megabytes < 9 && stage.serves(&replica), "{megabytes} MB");
    });
}

#[test]
fn a_large_commit_on_a_narrow_link_is_sent_once_and_deposes_nobody() {
    play_times(2, real_sizes, async |stage| {
        let (writer, epoch, net) = (stage.writer().unwrap(), stage.epoch(), stage.sim.net());
        net.set_bandwidth(writer.id(), Direction::Outward, 2 * MB);
        let lsn = stage.append(0..4 * PAGES);
        stage.until("it ends", || stage.is_kept(lsn) || stage.epoch() > epoch).await;
        stage.longest_commit(5 * SECOND).await;
        assert_eq!(stage.epoch(), epoch);
        let megabytes = net.carried_bytes(writer.id(), Direction::Outward) / MB;
        assert!(megabytes < 11, "{megabytes} MB for six copies and two replicas");
    });
}

#[test]
fn a_copy_that_commits_wait_for_leaves_a_slow_source_for_a_fast_one() {
    let adjust = |plan: &mut Plan| {
        nine_nodes(plan);
        plan.limits = Limits { journal_bytes: 2 * MB, ..Limits::default() };
    };
    play_times(2, adjust, async |stage| {
        commit_megabytes(stage, 12).await;
        for node in stage.storage_in(1) {
            stage.sim.net().set_bandwidth(node.id(), Direction::Outward, MB / 4);
        }
        [stage.storage_in(2), stage.nodes("a1")].concat().iter().for_each(|node| node.kill());
        let waited = stage.longest_commit(MILLISECOND).await;
        assert!(waited < 6 * SECOND, "{waited:?}");
    });
}

fn delay_answers_to(stage: &Stage, nodes: &[Node], delay: Duration) {
    let nodes = Vec::from_iter(nodes.iter().map(|node| node.id()));
    stage.steer(move |sent| match nodes.contains(&sent.to) && sent.answer().is_some() {
        true => Fate::Delay(delay),
        false => Fate::Pass,
    });
}

#[test]
fn replicas_whose_links_are_as_late_as_the_writers_replace_it_only_when_it_dies() {
    for millis in [650, 1500] {
        play_times(2, six_nodes, async |stage| {
            delay_answers_to(stage, &stage.of_kind(Kind::Database), millis * MILLISECOND);
            for _ in 0..2 {
                let epoch = stage.epoch();
                stage.always("the writer stays", 15 * SECOND, || stage.epoch() == epoch).await;
                stage.writer().unwrap().kill();
                stage.commit().await;
            }
            stage.heal_and_audit().await;
        });
    }
}

#[test]
fn a_writer_whose_link_is_too_late_for_a_lease_is_replaced_by_a_replica_with_a_sound_one() {
    for millis in [350, 550, 850, 3000] {
        play_times(1, six_nodes, async |stage| {
            let late = stage.writer().unwrap();
            delay_answers_to(stage, std::slice::from_ref(&late), millis * MILLISECOND);
            stage.until("another writes", || stage.writer().is_some_and(|it| it != late)).await;
            let epoch = stage.epoch();
            stage.always("it stays", 10 * SECOND, || stage.epoch() == epoch).await;
            stage.heal_and_audit().await;
        });
    }
}

#[test]
fn a_delay_that_a_large_commit_causes_deposes_nobody() {
    play_times(1, real_sizes, async |stage| {
        let (writer, epoch) = (stage.writer().unwrap(), stage.epoch());
        stage.sim.net().set_bandwidth(writer.id(), Direction::Outward, MB / 2);
        delay_answers_to(stage, &[writer], 350 * MILLISECOND);
        let lsn = stage.append(0..4 * PAGES);
        stage.until("it ends", || stage.is_kept(lsn) || stage.epoch() > epoch).await;
        assert_eq!(stage.epoch(), epoch);
    });
}

#[test]
fn commits_go_around_relays_that_cannot_reach_their_lanes() {
    let adjust = |plan: &mut Plan| {
        twelve_nodes(plan);
        plan.fan_out = FanOut::Relays;
    };
    for cut_off in ["a1", "a2", "a3", "a1 a2 a3 a4"] {
        play_times(1, adjust, async |stage| {
            stage.power_off(&stage.storage_in(2));
            forbid_dialling(stage, &stage.nodes(cut_off));
            stage.longest_commit(3 * SECOND).await;
            let longest = stage.longest_commit(12 * SECOND).await;
            assert!(longest < 200 * MILLISECOND, "{longest:?}");
        });
    }
}
