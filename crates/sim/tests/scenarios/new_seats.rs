//! The wait of commits after a change of seats: whom it holds up, for how long, and what may end it (V2).

use std::time::Duration;

use ledgerline_log::Lsn;
use ledgerline_protocol::metadata::DATABASE_PREFIX;
use ledgerline_sim::cluster::{Above, Kind, Node};
use ledgerline_simhost::{DiskImage, Fate};

use crate::rollback::{REPLACED, STAYED, stored_volume};
use crate::stage::{MILLISECOND, SECOND, Stage, disjoint_groups, play, six_nodes, spare_nodes};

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

/// Cuts a replica off with three nodes, and returns once a batch rests on their successors.
/// Gives that replica, the storage nodes that know better, and a copy of the store from before.
async fn seat_newcomers_unseen(stage: &Stage) -> (Node, Vec<Node>, DiskImage) {
    let (replaced, replica) = (stage.nodes(REPLACED), stage.replicas().remove(0));
    stage.wait(12 * SECOND).await;
    let old_image = stage.named("meta").drive().image();
    let added = [1, 2, 2].map(|zone| stage.add(Kind::Storage, zone));
    part(stage, &[&replaced[..], std::slice::from_ref(&replica)].concat());
    stage.append(0..3);
    let is_seated = |group| stage.voters(group).iter().any(|node| added.contains(node));
    stage.until("newcomers are seated", || (0..3).all(is_seated)).await;
    stage.wait(SECOND / 2).await;
    (replica, [&stage.nodes(STAYED)[..], &added].concat(), old_image)
}

fn part(stage: &Stage, side: &[Node]) {
    let inside = Vec::from_iter(side.iter().map(|node| node.id()));
    stage.steer(move |sent| match inside.contains(&sent.to) == inside.contains(&sent.from) {
        true => Fate::Pass,
        false => Fate::Lose,
    });
}

/// The batch that this node's engine knows to be durable.
fn durable_on(node: &Node) -> Lsn {
    let Above::Pages(client) = node.database().unwrap().above else { panic!("not scripted") };
    client.point().unwrap().lsn()
}

/// The replica's looks at the old copy keep its watch for ever, so time alone must not end the wait (W722).
#[test]
fn a_commit_is_not_released_once_the_store_has_gone_back_during_its_wait() {
    play(six_nodes, async |stage| {
        let (meta, kept) = (stage.named("meta"), stage.commit().await);
        let (replica, knowing, old_image) = seat_newcomers_unseen(stage).await;
        let writer = stage.writer().unwrap();
        meta.power_off();
        stage.referee().lose_commits_after(kept);
        meta.drive().restore(&old_image);
        stage.boot(&meta);
        part(stage, &[stage.nodes(REPLACED), vec![replica.clone(), meta]].concat());
        stage.always("the commit waits", 20 * SECOND, || durable_on(&writer) == kept).await;

        let mut others = [stage.of_kind(Kind::Database), knowing].concat();
        others.retain(|node| *node != replica);
        stage.power_off(&others);
        stage.stop_steering();
        stage.add(Kind::Storage, 0);
        stage.until("the replica opens the volume", || stage.writer().is_some()).await;
        assert_eq!(stage.last_cut(), kept);
    });
}

#[test]
fn a_withheld_commit_is_released_when_the_store_returns() {
    play(six_nodes, async |stage| {
        let (meta, kept) = (stage.named("meta"), stage.commit().await);
        seat_newcomers_unseen(stage).await;
        meta.power_off();
        stage.wait(15 * SECOND).await;
        assert!(stage.writer().unwrap().status().unwrap().fleet.unwrap().is_withholding);
        stage.boot(&meta);
        assert!(stage.within(3 * SECOND, || stage.is_kept(kept.next())).await);
    });
}

/// No seat changes and every group keeps five copies, but the successor has only just started (W725).
async fn fail_over_to_a_new_process_while_three_nodes_are_silent(stage: &Stage) -> Lsn {
    stage.commit().await;
    stage.power_off(&[0, 1, 2].map(|group| stage.voters(group).remove(2 * group as usize)));
    let writer = stage.writer().unwrap();
    stage.restart(&stage.replicas());
    stage.wait(SECOND).await;
    writer.power_off();
    stage.until("there is a successor", || stage.writer().is_some_and(|it| it != writer)).await;
    stage.append([0])
}

#[test]
fn a_successor_that_has_just_started_waits_no_longer_than_a_watch_lasts() {
    play(disjoint_groups, async |stage| {
        let lsn = fail_over_to_a_new_process_while_three_nodes_are_silent(stage).await;
        assert!(stage.within(11 * SECOND, || stage.is_kept(lsn)).await);
    });
}

/// A known limit: it cannot tell that its predecessor was not waiting (W725).
#[test]
#[should_panic(expected = "commits wait for the store")]
fn a_successor_that_has_just_started_commits_without_the_store() {
    play(disjoint_groups, async |stage| {
        let lsn = fail_over_to_a_new_process_while_three_nodes_are_silent(stage).await;
        stage.named("meta").power_off();
        assert!(
            stage.within(60 * SECOND, || stage.is_kept(lsn)).await,
            "commits wait for the store"
        );
    });
}

/// A known limit: the withheld batch is in the successor's cut, where a read or a retry by its key finds it (W723).
#[test]
#[should_panic(expected = "the volume opens without commits that were shown")]
fn a_successor_shows_no_commit_that_was_withheld() {
    play(six_nodes, async |stage| {
        let (meta, kept) = (stage.named("meta"), stage.commit().await);
        let old = stored_volume(stage).await;
        let (replica, knowing, old_image) = seat_newcomers_unseen(stage).await;
        let writer = stage.writer().unwrap();
        writer.kill();
        stage.until("there is a successor", || stage.writer().is_some_and(|it| it != writer)).await;
        let shown = durable_on(&stage.writer().unwrap());

        let mut others = [stage.of_kind(Kind::Database), knowing, vec![meta.clone()]].concat();
        others.retain(|node| *node != replica);
        stage.power_off(&others);
        stage.referee().lose_commits_after(kept);
        stage.referee().log.forget_cuts_after(&old.history);
        meta.drive().restore(&old_image);
        stage.boot(&meta);
        stage.stop_steering();
        stage.add(Kind::Storage, 0);
        let opens = stage.within(60 * SECOND, || stage.writer().is_some()).await;
        assert!(!opens || shown == kept, "the volume opens without commits that were shown");
    });
}

/// A known limit: the writer waits only for the database nodes that are registered.
#[test]
#[should_panic(expected = "the volume opens without acknowledged commits")]
fn old_metadata_is_refused_by_a_replica_that_was_removed_as_it_was_cut_off() {
    play(six_nodes, async |stage| {
        let (meta, kept) = (stage.named("meta"), stage.commit().await);
        let key = format!("{DATABASE_PREFIX}{}", stage.replicas()[0].name());
        let store = stage.bystander.clone();
        let sim = stage.sim.clone();
        stage.sim.spawn(async move {
            // Just after the replica has been cut off.
            sim.sleep(12 * SECOND + SECOND / 2).await;
            let registered = store.get(&key).await.unwrap().unwrap();
            _ = store.delete_if(&key, registered.version).await.unwrap();
        });
        let (replica, knowing, old_image) = seat_newcomers_unseen(stage).await;
        stage.commit().await;

        let mut others = [stage.of_kind(Kind::Database), knowing, vec![meta.clone()]].concat();
        others.retain(|node| *node != replica);
        stage.power_off(&others);
        stage.referee().lose_commits_after(kept);
        meta.drive().restore(&old_image);
        stage.boot(&meta);
        stage.stop_steering();
        stage.add(Kind::Storage, 0);
        let opens = stage.within(60 * SECOND, || stage.writer().is_some()).await;
        assert!(!opens, "the volume opens without acknowledged commits");
    });
}
