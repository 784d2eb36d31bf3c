//! The faults that only show at scale, on 400 groups: commits must hardly notice.

use std::time::Duration;

use ledgerline_sim::cluster::Node;
use ledgerline_sim::plan::Plan;
use ledgerline_storage::Limits;

use crate::stage::{MILLISECOND, SECOND, Stage, play_times};

/// Twelve nodes are sent to directly, and thirty through relays.
const ZONE_SIZES: [usize; 2] = [4, 10];

fn play_large(script: impl AsyncFn(&Stage)) {
    for zone_size in ZONE_SIZES {
        let large = |plan: &mut Plan| {
            (plan.groups, plan.nodes_by_zone) = (400, [zone_size; 3]);
            plan.limits =
                Limits { journal_bytes: 16 << 20, flush_bytes: 1 << 20, ..Limits::default() };
        };
        play_times(1, large, async |stage| {
            stage.commit_many(10).await;
            script(stage).await;
        });
    }
}

fn zone_and_node(stage: &Stage) -> Vec<Node> {
    [stage.storage_in(0), stage.nodes("b1")].concat()
}

async fn replicas_serve_for(stage: &Stage, time: Duration) {
    stage
        .always("replicas serve", time, || stage.replicas().iter().all(|node| stage.serves(node)))
        .await;
}

#[test]
fn no_commit_waits_for_two_slow_disks() {
    play_large(async |stage| {
        for node in stage.nodes("a1 b1") {
            node.drive()
                .change_conditions(|disk| disk.sync_latency = 100 * MILLISECOND..101 * MILLISECOND);
        }
        assert!(stage.longest_commit(2 * SECOND).await < 20 * MILLISECOND);
    });
}

#[test]
fn no_commit_stalls_when_a_zone_dies_or_goes_silent() {
    let stops: [fn(&Node); _] = [|node| node.kill(), |node| node.pause()];
    for stop in stops {
        play_large(async |stage| {
            stage.storage_in(0).iter().for_each(stop);
            assert!(stage.longest_commit(2 * SECOND).await < 100 * MILLISECOND);
        });
    }
}

#[test]
fn after_a_zone_and_a_node_commits_resume_and_replicas_never_stop() {
    play_large(async |stage| {
        stage.wipe(&zone_and_node(stage));
        let lsn = stage.append(0..400);
        stage.lose(|sent| sent.is_between_peers());
        stage.always("the commit waits for a fourth copy", SECOND, || !stage.is_kept(lsn)).await;
        stage.stop_steering();
        let (resumed, ()) = futures::join!(
            stage.within(9 * SECOND, || stage.is_kept(lsn)),
            replicas_serve_for(stage, 4 * SECOND)
        );
        assert!(resumed);
    });
}

#[test]
fn after_a_zone_a_node_and_the_writer_nothing_is_lost_and_commits_resume() {
    play_large(async |stage| {
        let (acknowledged, start) = (stage.commit().await, stage.sim.now());
        stage.writer().unwrap().power_off();
        stage.wipe(&zone_and_node(stage));
        stage.commit().await;
        assert!(stage.last_cut() == acknowledged && stage.sim.now() - start < 15 * SECOND);
    });
}

#[test]
fn a_zone_that_returns_empty_is_rebuilt_without_holding_up_commits_or_replicas() {
    play_large(async |stage| {
        stage.wipe(&zone_and_node(stage));
        stage.commit().await;
        stage.restart(&zone_and_node(stage));
        let (longest, ()) =
            futures::join!(stage.longest_commit(4 * SECOND), replicas_serve_for(stage, 4 * SECOND));
        assert!(longest < 100 * MILLISECOND, "{longest:?}");
        stage.demand_six_copies().await;
    });
}
