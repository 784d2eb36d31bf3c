//! Standbys: when they are kept, how soon they are seated, and the room that they give up.

use std::time::Duration;

use ledgerline_protocol::layout::Segment;
use ledgerline_sim::cluster::Node;
use ledgerline_sim::plan::Plan;
use ledgerline_storage::Limits;
use ledgerline_volume::{StandbyPolicy, admin};

use crate::stage::{
    MILLISECOND, SECOND, Stage, carried, nine_nodes, play, play_times, spare_nodes,
};

/// Repair's grace of two seconds, a failover, and a few reviews.
const STALL: Duration = Duration::from_millis(2700);

fn permanent(plan: &mut Plan) {
    nine_nodes(plan);
    plan.repair.standbys = StandbyPolicy::Always;
}

pub fn one_group(plan: &mut Plan) {
    permanent(plan);
    spare_nodes(plan);
}

fn short_grace(plan: &mut Plan) {
    nine_nodes(plan);
    plan.repair.away_grace = 3 * SECOND;
}

pub fn standbys(stage: &Stage) -> Vec<Segment> {
    let layout = &stage.recorded().unwrap().layout;
    layout.groups.iter().flatten().filter_map(|member| member.standby).collect()
}

fn voters(stage: &Stage) -> Vec<Segment> {
    stage.recorded().unwrap().layout.groups.iter().flatten().map(|member| member.voter).collect()
}

pub async fn await_ready(stage: &Stage, count: u32) {
    let ready = || Some(stage.writer()?.status()?.fleet?.standbys().ready);
    stage.until("the standbys are ready", || ready() == Some(count)).await;
}

fn zone_and_node(stage: &Stage) -> Vec<Node> {
    [stage.storage_in(0), stage.nodes("b1")].concat()
}

/// Kills the nodes, and returns how long the next commit takes.
async fn stall_after(stage: &Stage, lost: &[Node]) -> Duration {
    let start = stage.sim.now();
    lost.iter().for_each(|node| node.kill());
    stage.commit().await;
    let stall = stage.sim.now() - start;
    println!("commits stopped for {stall:?}");
    stall
}

/// As [`stall_after`], and demands that every new voter was a standby before.
async fn demand_seats_for_standbys(stage: &Stage, lost: &[Node]) {
    let (before, ready) = (voters(stage), standbys(stage));
    assert!(stall_after(stage, lost).await < STALL);
    let seated = Vec::from_iter(voters(stage).into_iter().filter(|it| !before.contains(it)));
    assert!(!seated.is_empty() && seated.iter().all(|it| ready.contains(it)), "{seated:?}");
}

#[test]
fn a_small_volume_commits_soon_after_losing_a_zone_and_a_node_with_the_writer_or_without() {
    for (groups, zone_size, loses_writer) in
        [(3, 3, false), (3, 3, true), (400, 4, false), (400, 4, true), (400, 10, true)]
    {
        let fleet = |plan: &mut Plan| {
            (plan.groups, plan.nodes_by_zone) = (groups, [zone_size; 3]);
            plan.limits = Limits { journal_bytes: 16 << 20, ..Limits::default() };
        };
        play_times(1, fleet, async |stage| {
            stage.commit_many(10).await;
            let mut lost = zone_and_node(stage);
            lost.extend(stage.writer().filter(|_| loses_writer));
            assert!(stall_after(stage, &lost).await < STALL);
        });
    }
}

#[test]
fn a_successor_seats_permanent_standbys() {
    play(permanent, async |stage| {
        stage.commit_many(200).await;
        await_ready(stage, 9).await;
        let lost = [zone_and_node(stage), vec![stage.writer().unwrap()]].concat();
        demand_seats_for_standbys(stage, &lost).await;
        stage.heal_and_audit().await;
        await_ready(stage, 9).await;
    });
}

#[test]
fn standbys_start_when_a_zone_is_out_outlive_a_failover_and_go_when_it_is_back() {
    play(short_grace, async |stage| {
        stage.commit_many(200).await;
        stage.power_off(&stage.storage_in(0));
        stage.always("none within the grace", 2 * SECOND, || standbys(stage).is_empty()).await;
        await_ready(stage, 6).await;

        let kept = standbys(stage);
        stall_after(stage, &[stage.writer().unwrap()]).await;
        stage.always("they stay", 5 * SECOND, || standbys(stage) == kept).await;
        demand_seats_for_standbys(stage, &[stage.named("b1"), stage.writer().unwrap()]).await;

        stage.heal_and_audit().await;
        stage.until("they go", || standbys(stage).is_empty()).await;
    });
}

#[test]
fn a_standby_that_lacks_earlier_records_is_not_seated() {
    play(permanent, async |stage| {
        await_ready(stage, 9).await;
        let seated = stage.voters(0);
        let standby = stage.storage_in(1).into_iter().find(|it| !seated.contains(it)).unwrap();
        stage.commit_without(std::slice::from_ref(&standby)).await;
        stage.lose(|sent| sent.is_between_peers());
        stage.power_off(&[stage.storage_in(0), vec![seated[2].clone()]].concat());
        let lsn = stage.append([0]);
        let waits = || !stage.is_kept(lsn) && stage.voters(0) == seated;
        stage.always("the commit waits", 5 * SECOND, waits).await;
        stage.stop_steering();
        stage.until("it has caught up", || stage.is_kept(lsn)).await;
        stage.heal_and_audit().await;
    });
}

#[test]
fn three_voters_and_three_standbys_make_no_quorum() {
    play(one_group, async |stage| {
        await_ready(stage, 3).await;
        let deprived = Vec::from_iter(stage.voters(0).iter().step_by(2).map(|node| node.id()));
        stage.lose(move |sent| {
            sent.is_between_peers() || deprived.contains(&sent.to) && carried(sent).count() > 0
        });
        let lsn = stage.append([0]);
        stage.always("the commit waits", SECOND, || !stage.is_kept(lsn)).await;
        stage.heal_and_audit().await;
    });
}

#[test]
fn a_copy_that_was_begun_on_a_false_suspicion_is_dropped_and_no_seat_changes() {
    play(nine_nodes, async |stage| {
        stage.commit_many(20).await;
        let (before, paused) = (voters(stage), zone_and_node(stage));
        paused.iter().for_each(|node| node.pause());
        assert!(stage.within(1300 * MILLISECOND, || !standbys(stage).is_empty()).await);
        stage.wait(500 * MILLISECOND).await;
        paused.iter().for_each(|node| node.resume());
        stage.until("it is dropped", || standbys(stage).is_empty()).await;
        stage.heal_and_audit().await;
        assert_eq!(voters(stage), before);
    });
}

#[test]
fn a_short_silence_begins_a_copy_only_once_some_node_is_away() {
    play(nine_nodes, async |stage| {
        stage.commit_many(20).await;
        let (silent, has_begun) = (zone_and_node(stage), || !standbys(stage).is_empty());
        silent.iter().for_each(|node| node.pause());
        assert!(!stage.within(700 * MILLISECOND, has_begun).await);
        silent.iter().for_each(|node| node.resume());

        stage.power_off(&stage.storage_in(0));
        assert!(!stage.within(2 * SECOND, has_begun).await);
        stage.named("b1").pause();
        assert!(stage.within(700 * MILLISECOND, has_begun).await);
    });
}

#[test]
fn a_writer_that_pauses_does_not_take_its_own_silence_for_the_voters() {
    play(permanent, async |stage| {
        await_ready(stage, 9).await;
        let (before, writer) = (voters(stage), stage.writer().unwrap());
        stage.power_off(&stage.storage_in(0));
        let slow = 30 * MILLISECOND..31 * MILLISECOND;
        let node = stage.named("b1");
        for _ in 0..5 {
            // The node is the last to be heard after each pause. Were it slow for good, it would rightly lose its seats.
            node.drive().change_conditions(|disk| disk.sync_latency = slow.clone());
            stage.append(0..3);
            writer.pause();
            stage.wait(450 * MILLISECOND).await;
            writer.resume();
            stage.longest_commit(200 * MILLISECOND).await;
            node.drive().change_conditions(|disk| *disk = Default::default());
            stage.longest_commit(SECOND).await;
        }
        assert_eq!(voters(stage), before);
    });
}

#[test]
fn a_drained_node_gives_its_seats_to_standbys_and_keeps_none_itself() {
    let roomy = |plan: &mut Plan| {
        permanent(plan);
        (plan.groups, plan.nodes_by_zone) = (8, [4; 3]);
    };
    play(roomy, async |stage| {
        stage.commit_many(20).await;
        await_ready(stage, 24).await;
        let (known, disk) =
            ([voters(stage), standbys(stage)].concat(), stage.disk_of(&stage.named("a1")));
        admin::drain(&*stage.bystander, "a1").await.unwrap();
        stage.until("it has no vote", || voters(stage).iter().all(|it| it.node != disk)).await;
        assert!(voters(stage).iter().all(|it| known.contains(it)));
        assert!(standbys(stage).iter().all(|it| it.node != disk));
        stage.heal_and_audit().await;
    });
}

#[test]
fn a_node_that_lost_its_seats_by_a_pause_regains_some_while_the_zone_is_still_out() {
    play(nine_nodes, async |stage| {
        stage.commit_many(20).await;
        stage.power_off(&stage.storage_in(0));
        let paused = stage.named("b1");
        paused.pause();
        stage.commit().await;
        assert_eq!(stage.segments_on(&paused), 0);
        paused.resume();
        stage.until("no node is in every group", || stage.segments_on(&paused) == 2).await;
        stage.commit_many(20).await;
        assert!(stall_after(stage, &stage.nodes("b2")).await < STALL);
    });
}

#[test]
fn a_short_pause_or_a_restart_costs_no_seat_and_needs_no_operator_while_a_zone_is_out() {
    play(permanent, async |stage| {
        stage.commit_many(20).await;
        await_ready(stage, 9).await;
        let (before, node) = (voters(stage), stage.named("b1"));
        stage.power_off(&stage.storage_in(0));
        stage.wait(3 * SECOND).await;
        node.pause();
        stage.wait(1500 * MILLISECOND).await;
        node.resume();
        stage.commit().await;

        let writer = stage.writer().unwrap();
        node.kill();
        writer.pause();
        stage.wait(450 * MILLISECOND).await;
        writer.resume();
        stage.wait(500 * MILLISECOND).await;
        stage.boot(&node);
        stage.commit().await;
        stage.always("the seats stay", 3 * SECOND, || voters(stage) == before).await;
    });
}
