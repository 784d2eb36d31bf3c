//! The wait of commits after a change of seats: whom it holds up, for how long, and what may end it (V2).

use std::time::Duration;

use ledgerline_sim::cluster::Kind;

use crate::stage::{MILLISECOND, SECOND, Stage, disjoint_groups, play, spare_nodes};

/// Commits to the first group alone for `time`, and returns the longest wait.
async fn longest_commit_to_the_first_group(stage: &Stage, time: Duration) -> Duration {
    let (end, mut longest) = (stage.sim.now() + time, Duration::ZERO);
    while stage.sim.now() < end {
        let (start, lsn) = (stage.sim.now(), stage.append([0]));
        stage.until("the batch is durable", || stage.is_kept(lsn)).await;
        longest = longest.max(stage.sim.now() - start);
        stage.wait(40 * MILLISECOND).await;
    }
    longest
}

/// Two groups lose three voters each, six seconds apart, and a replica is dead.
async fn lose_two_other_groups_in_turn(stage: &Stage) {
    stage.commit().await;
    stage.replicas()[0].power_off();
    stage.power_off(&stage.voters(1)[..3]);
    let (later, sim) = (stage.voters(2), stage.sim.clone());
    stage.sim.spawn(async move {
        sim.sleep(6 * SECOND).await;
        later[..3].iter().for_each(|node| node.power_off());
    });
}

#[test]
fn the_repair_of_other_groups_holds_no_commit_up() {
    play(disjoint_groups, async |stage| {
        lose_two_other_groups_in_turn(stage).await;
        let longest = longest_commit_to_the_first_group(stage, 25 * SECOND).await;
        assert!(longest < SECOND, "a commit waited {longest:?}");
    });
}

#[test]
fn a_commit_does_not_wait_for_later_changes_of_seats() {
    play(disjoint_groups, async |stage| {
        lose_two_other_groups_in_turn(stage).await;
        let (start, lsn) = (stage.sim.now(), stage.append([1]));
        stage.until("the batch is durable", || stage.is_kept(lsn)).await;
        let waited = stage.sim.now() - start;
        assert!(waited < 15 * SECOND, "a commit waited {waited:?}");
    });
}

#[test]
fn a_dead_replica_holds_no_commit_up_while_a_zone_is_replaced() {
    play(spare_nodes, async |stage| {
        stage.commit().await;
        stage.replicas()[0].power_off();
        let lost = stage.voters(0)[..2].to_vec();
        stage.power_off(&lost);
        stage.add(Kind::Storage, 0);
        let longest = stage.longest_commit(45 * SECOND).await;
        assert!(lost.iter().all(|node| stage.segments_on(node) == 0));
        assert!(longest < SECOND, "a commit waited {longest:?}");
    });
}
