//! Disks that restarted unseen, with their machines' local marks and without them (R9).

use ledgerline_log::Lsn;
use ledgerline_sim::cluster::{Kind, Node};
use ledgerline_volume::status::Reason;

use crate::namesakes::copy_of;
use crate::stage::{MILLISECOND, SECOND, Stage, play, six_nodes};

/// A kill leaves the machine's local mark, and a power cut does not.
type Stop = fn(&Node);
const KILL: Stop = |node| node.kill();
const POWER_CUT: Stop = |node| node.power_off();

/// Zone c misses a commit, everything stops at once, and `old` go back to before that commit. Then
/// all but `away` start. Gives the commit.
async fn put_back(stage: &Stage, stop: Stop, old: &str, away: &str) -> Lsn {
    stage.commit().await;
    stage.wait(2 * SECOND).await;
    stage.storage_in(2).iter().for_each(stop);
    // So that no later mark is recorded.
    stop(&stage.named("meta"));
    let (old, away) = (stage.nodes(old), stage.nodes(away));
    let images = Vec::from_iter(old.iter().map(|node| node.drive().image()));
    let acknowledged = stage.commit().await;
    stage.all().iter().for_each(stop);
    old.iter().zip(&images).for_each(|(node, image)| node.drive().restore(image));
    stage.restart(&Vec::from_iter(stage.all().into_iter().filter(|node| !away.contains(node))));
    acknowledged
}

#[test]
fn two_old_disks_and_two_that_missed_a_commit_wait_for_a_fifth() {
    for (stop, reason) in [(KILL, Reason::OldDisks), (POWER_CUT, Reason::DoubtfulDisks)] {
        for old in ["a1 a2", "meta a1 a2"] {
            play(six_nodes, async |stage| {
                let acknowledged = put_back(stage, stop, old, "b1 b2").await;
                stage.always("there is no writer", 20 * SECOND, || stage.writer().is_none()).await;
                let blockage = stage.blockage().unwrap();
                assert_eq!(
                    (blockage.reason, blockage.nodes),
                    (reason, vec!["b1".into(), "b2".into()])
                );
                stage.heal_and_audit().await;
                assert_eq!(stage.last_cut(), acknowledged);
                assert_eq!(stage.counter("storage_condemned"), 0);
            });
        }
    }
}

/// Two nodes run on empty folders for a while, and the metadata that says so is then put back.
#[test]
fn a_machine_does_not_speak_for_a_disk_that_another_has_stood_in_for() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        stage.all().iter().for_each(KILL);
        let unmounted = stage.nodes("meta a1 a2");
        let images = Vec::from_iter(unmounted.iter().map(|node| node.drive().image()));
        unmounted[1..].iter().for_each(|node| node.drive().restore(&Default::default()));
        stage.restart(&unmounted);
        stage.wait(2 * SECOND).await;
        unmounted.iter().for_each(KILL);
        unmounted.iter().zip(&images).for_each(|(node, image)| node.drive().restore(image));
        stage.referee().forget_metadata();
        stage.restart(&[unmounted, stage.storage_in(2), stage.of_kind(Kind::Database)].concat());
        stage.always("there is no writer", 20 * SECOND, || stage.writer().is_none()).await;
        assert_eq!(stage.blockage().unwrap().doubt.unwrap().doubtful, ["a1", "a2"]);
    });
}

#[test]
fn restarting_an_old_disk_again_does_not_clear_it() {
    for (first, again) in [(KILL, KILL), (POWER_CUT, KILL), (KILL, POWER_CUT)] {
        play(six_nodes, async |stage| {
            let acknowledged = put_back(stage, first, "a1 a2", "b1 b2").await;
            for _ in 0..3 {
                stage.always("there is no writer", 8 * SECOND, || stage.writer().is_none()).await;
                let running = Vec::from_iter(stage.all().into_iter().filter(|it| it.is_running()));
                running.iter().for_each(again);
                stage.restart(&running);
            }
            stage.heal_and_audit().await;
            assert_eq!(stage.last_cut(), acknowledged);
        });
    }
}

/// Gives the commit that only b2 has, which is running again.
async fn three_old_disks_wait_for_the_sixth(stage: &Stage, stop: Stop) -> Lsn {
    let acknowledged = put_back(stage, stop, "a1 a2 b1", "b2").await;
    stage.always("there is no writer", 60 * SECOND, || stage.writer().is_none()).await;
    assert_eq!(stage.blockage().unwrap().nodes, ["b2"]);
    stage.restart(&stage.nodes("b2"));
    acknowledged
}

#[test]
fn three_old_disks_lose_no_commit_on_machines_that_stayed_up() {
    play(six_nodes, async |stage| {
        let acknowledged = three_old_disks_wait_for_the_sixth(stage, KILL).await;
        stage.vouch(&stage.nodes("b2 c1 c2")).await;
        stage.heal_and_audit().await;
        assert_eq!(stage.last_cut(), acknowledged);
    });
}

async fn put_back_and_start_all_six(stage: &Stage, old: &str) {
    stage.commit().await;
    stage.wait(2 * SECOND).await;
    KILL(&stage.named("meta"));
    let old = stage.nodes(old);
    let images = Vec::from_iter(old.iter().map(|node| node.drive().image()));
    stage.commit().await;
    let acknowledged = stage.commit().await;
    stage.wait(SECOND).await;
    stage.all().iter().for_each(KILL);
    old.iter().zip(&images).for_each(|(node, image)| node.drive().restore(image));
    stage.restart(&stage.all());
    stage.await_writer().await;
    assert_eq!(stage.last_cut(), acknowledged);
}

/// A known limit: under old metadata, three replaced nodes would give the same replies.
#[test]
#[should_panic(expected = "never happened: there is a writer")]
fn three_intact_disks_open_the_volume_when_the_other_three_are_known_to_be_old() {
    play(six_nodes, async |stage| put_back_and_start_all_six(stage, "a1 a2 b1").await);
}

/// The same limit.
#[test]
#[should_panic(expected = "never happened: there is a writer")]
fn three_intact_disks_open_the_volume_when_the_other_three_and_the_metadata_are_old() {
    play(six_nodes, async |stage| put_back_and_start_all_six(stage, "meta a1 a2 b1").await);
}

#[test]
fn three_old_disks_lose_no_commit_after_a_power_cut() {
    play(six_nodes, async |stage| {
        let acknowledged = three_old_disks_wait_for_the_sixth(stage, POWER_CUT).await;
        stage.heal_and_audit().await;
        assert_eq!(stage.last_cut(), acknowledged);
    });
}

/// Has the nodes' files be in folders with this fingerprint from their next start.
fn set_folders(nodes: &[Node], fingerprint: u64) {
    for node in nodes {
        node.drive().change_conditions(|disk| disk.fingerprint = Some(fingerprint));
    }
}

/// Cuts the power of all, and starts them with the storage nodes in these folders. The disk of `dead`
/// has been replaced by an empty one.
async fn start_in_folders(stage: &Stage, fingerprint: u64, dead: &str) {
    stage.power_off(&stage.all());
    set_folders(&stage.of_kind(Kind::Storage), fingerprint);
    let dead = if dead.is_empty() { Vec::new() } else { stage.nodes(dead) };
    stage.restart_with_dead_disks(&dead).await;
    stage.await_writer().await;
    if dead.iter().all(|node| node.is_running()) {
        stage.demand_six_copies().await;
    }
}

#[test]
fn three_old_disks_in_copied_folders_lose_no_commit_through_further_restarts() {
    for (old, copied) in
        [("a1 a2 b1", "a1 a2 b1"), ("meta a1 a2 b1", "a1 a2 b1"), ("a1 a2 b1", "a1 b1")]
    {
        play(six_nodes, async |stage| {
            start_in_folders(stage, 1, "").await;
            set_folders(&stage.nodes(copied), 2);
            let acknowledged = put_back(stage, POWER_CUT, old, "b2").await;
            wait_for_b2_through_restarts(stage, acknowledged).await;
        });
    }
}

async fn wait_for_b2_through_restarts(stage: &Stage, acknowledged: Lsn) {
    for again in [KILL, POWER_CUT, KILL] {
        stage.always("there is no writer", 15 * SECOND, || stage.writer().is_none()).await;
        let said = stage.blockage().unwrap().to_string();
        assert!(said.contains("every silent node") && said.contains("help: b2;"), "{said}");
        let running = Vec::from_iter(stage.all().into_iter().filter(|it| it.is_running()));
        running.iter().for_each(again);
        stage.restart(&running);
    }
    stage.heal_and_audit().await;
    assert_eq!(stage.last_cut(), acknowledged);
}

/// Says whether the storage nodes' files show times of birth, and generations, from their next start.
fn show(stage: &Stage, shown: (bool, bool)) {
    for node in stage.of_kind(Kind::Storage) {
        node.drive().change_conditions(|disk| (disk.shows_births, disk.shows_generations) = shown);
    }
}

#[test]
fn three_old_disks_whose_files_were_copied_into_the_old_folders_lose_no_commit() {
    // As `rsync` does, the second leaves alone the files that have not changed.
    let cases = [("a1 a2 b1", "", (true, false)), ("meta a1 a2 b1", "-journal", (false, true))];
    for (old, ending, shown) in cases {
        play(six_nodes, async |stage| {
            show(stage, shown);
            start_in_folders(stage, 1, "").await;
            // A start at which nothing is shown must not forget what was.
            show(stage, (false, false));
            start_in_folders(stage, 1, "").await;
            show(stage, shown);
            let acknowledged = put_back(stage, POWER_CUT, old, "b2").await;
            // No time has passed, so the nodes have yet to look.
            for node in stage.nodes("a1 a2 b1") {
                let files = node.drive().files();
                for (name, _) in files.iter().filter(|(name, _)| name.ends_with(ending)) {
                    node.drive().replace_by_copy(name);
                }
            }
            wait_for_b2_through_restarts(stage, acknowledged).await;
        });
    }
}

#[test]
pub fn a_power_cut_and_a_dead_disk_need_only_declare_lost_whatever_the_files_show_of_their_births()
{
    play(six_nodes, async |stage| {
        start_in_folders(stage, 1, "").await;
        for shown in [(true, false), (false, true), (true, true), (false, false), (true, true)] {
            let acknowledged = stage.commit().await;
            stage.wait(2 * SECOND).await;
            show(stage, shown);
            stage.power_off(&stage.all());
            stage.of_kind(Kind::Storage).iter().for_each(|node| node.change_address());
            start_in_folders(stage, 1, "b1").await;
            assert_eq!(stage.last_cut(), acknowledged);
        }
    });
}

#[test]
pub fn a_power_cut_that_garbles_the_journals_times_of_birth_stops_no_node() {
    play(six_nodes, async |stage| {
        show(stage, (true, true));
        start_in_folders(stage, 1, "").await;
        let acknowledged = stage.commit().await;
        stage.wait(2 * SECOND).await;
        stage.power_off(&stage.all());
        for node in stage.of_kind(Kind::Storage) {
            node.drive().change_conditions(|disk| disk.birth_error = 7);
        }
        start_in_folders(stage, 1, "b1").await;
        assert_eq!(stage.last_cut(), acknowledged);
    });
}

#[test]
pub fn a_cluster_opens_from_a_cold_copy_and_then_survives_a_power_cut_and_a_dead_disk() {
    play(six_nodes, async |stage| {
        start_in_folders(stage, 1, "").await;
        for dead in ["", "b1"] {
            let acknowledged = stage.commit().await;
            stage.wait(2 * SECOND).await;
            start_in_folders(stage, 2, dead).await;
            assert_eq!(stage.last_cut(), acknowledged);
        }
    });
}

/// Any three of the four disks that had a commit are restored with no sign of it, and the fourth is not mounted.
#[test]
fn an_empty_directory_does_not_answer_for_the_disk_that_has_the_last_copy() {
    for metadata in [&[][..], &["meta"]] {
        play(six_nodes, async |stage| {
            let (mut rng, mut names) = (stage.sim.rng(), vec!["a1", "a2", "b1", "b2"]);
            rng.shuffle(&mut names);
            let name = names.pop().unwrap();
            let acknowledged =
                put_back(stage, POWER_CUT, &[&names, metadata].concat().join(" "), name).await;
            let unmounted = stage.nodes(name);
            let disk = unmounted[0].drive().image();
            stage.wipe(&unmounted);
            stage.restart(&unmounted);
            for _ in 0..3 {
                stage.always("there is no writer", 20 * SECOND, || stage.writer().is_none()).await;
                let said = stage.blockage().unwrap().to_string();
                assert!(said.contains(&format!("`ledgerline declare-lost {name}`")), "{said}");
                let some = Vec::from_iter(stage.all().into_iter().filter(|_| rng.chance(0.5)));
                some.iter().for_each(rng.pick(&[KILL, POWER_CUT]));
                stage.restart(&some);
            }
            stage.power_off(&unmounted);
            unmounted[0].drive().restore(&disk);
            stage.restart(&unmounted);
            stage.await_writer().await;
            assert_eq!(stage.last_cut(), acknowledged);
            stage.commit().await;
        });
    }
}

#[test]
fn a_sixth_copy_that_is_two_seconds_late_is_heard() {
    play(six_nodes, async |stage| {
        let acknowledged = put_back(stage, POWER_CUT, "a1 a2 b1", "b2").await;
        let epoch = stage.epoch();
        stage.until("there is a claim", || stage.epoch() > epoch).await;
        stage.wait(2 * SECOND).await;
        stage.heal_and_audit().await;
        assert_eq!(stage.last_cut(), acknowledged);
    });
}

#[test]
fn killing_every_process_needs_no_operator_though_a_zone_stays_away() {
    play(
        |plan| plan.load = ledgerline_sim::plan::Load::Transactions { connections: 4 },
        async |stage| {
            let zone = stage.storage_in(1);
            let rest = Vec::from_iter(stage.all().into_iter().filter(|it| !zone.contains(it)));
            for _ in 0..3 {
                stage.workloads.burst(stage.sim.now() + SECOND);
                stage.wait(SECOND / 5).await;
                stage.all().iter().for_each(KILL);
                stage.restart(&rest);
                stage.await_writer().await;
            }
            stage.restart(&zone);
            stage.demand_progress().await;
            stage.workloads.stop();
            stage.demand_all_data().await;
        },
    );
}

#[test]
fn killing_processes_while_they_register_needs_no_operator_though_a_zone_stays_away() {
    for victims in ["a1 a2 c1 c2", "meta"] {
        play(six_nodes, async |stage| {
            let acknowledged = stage.commit().await;
            stage.all().iter().for_each(KILL);
            let (starting, meta) = (stage.nodes("a1 a2 c1 c2"), stage.nodes("meta"));
            stage.restart(&meta);
            for step in 0..100 {
                stage.wait(SECOND).await;
                stage.restart(&starting);
                stage.wait(step * MILLISECOND / 2).await;
                stage.nodes(victims).iter().for_each(KILL);
                if victims == "meta" {
                    stage.restart(&meta);
                    stage.wait(10 * SECOND).await;
                }
            }
            stage.restart(&[starting, stage.of_kind(Kind::Database)].concat());
            stage.await_writer().await;
            assert_eq!(stage.last_cut(), acknowledged);
        });
    }
}

#[test]
fn a_power_cut_needs_declare_lost_with_one_dead_disk_and_vouch_too_with_two() {
    for (dead, asks) in [("b1", false), ("b1 b2", true)] {
        play(six_nodes, async |stage| {
            let acknowledged = stage.commit().await;
            stage.power_off(&stage.all());
            stage.wipe(&stage.nodes(dead));
            stage.restart(&stage.all());
            stage.always("there is no writer", 20 * SECOND, || stage.writer().is_none()).await;
            stage.declare_former_lost(&stage.nodes(dead)).await;
            assert_eq!(stage.within(20 * SECOND, || stage.writer().is_some()).await, !asks);
            if asks {
                let said = stage.blockage().unwrap().to_string();
                assert!(
                    said.contains("a fifth copy") && said.ends_with("vouch a1 a2 c1 c2`"),
                    "{said}"
                );
                stage.vouch(&stage.nodes("a1 a2 c1 c2")).await;
            }
            stage.heal_and_audit().await;
            assert_eq!(stage.last_cut(), acknowledged);
        });
    }
}

#[test]
fn a_machine_that_stays_off_after_three_have_rebooted_is_awaited_until_an_operators_word() {
    for rebooted in ["a1 a2 b1", "a1 a2 b1 c1 c2"] {
        play(six_nodes, async |stage| {
            let acknowledged = stage.commit().await;
            let (rebooted, databases) = (stage.nodes(rebooted), stage.of_kind(Kind::Database));
            stage.power_off(&[&rebooted[..], &databases, &stage.nodes("b2")].concat());
            stage.restart(&[&rebooted[..], &databases].concat());
            stage.always("there is no writer", 60 * SECOND, || stage.writer().is_none()).await;
            let said = stage.blockage().unwrap().to_string();
            assert!(said.contains("every silent node") && said.contains("help: b2;"), "{said}");
            stage.vouch(&rebooted).await;
            stage.await_writer().await;
            assert_eq!(stage.last_cut(), acknowledged);
        });
    }
}

#[test]
fn a_replica_that_reaches_the_sixth_copy_takes_over_from_a_claimant_that_does_not() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        stage.power_off(&stage.all());
        let databases = stage.of_kind(Kind::Database);
        stage.sim.net().cut(databases[0].id(), stage.named("b2").id());
        stage.restart(&[stage.nodes("meta"), stage.of_kind(Kind::Storage)].concat());
        stage.boot(&databases[0]);
        let reason = || stage.blockage().map(|blockage| blockage.reason);
        stage.until("it asks for the sixth copy", || reason() == Some(Reason::DoubtfulDisks)).await;
        stage.boot(&databases[1]);
        assert_eq!(stage.await_writer().await, databases[1]);
    });
}

#[test]
fn a_replica_that_reaches_a_fifth_copy_takes_over_from_a_claimant_that_does_not() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        stage.power_off(&stage.all());
        let (databases, net) = (stage.of_kind(Kind::Database), stage.sim.net());
        for node in stage.storage_in(1) {
            net.cut(databases[0].id(), node.id());
        }
        stage.restart(&[stage.nodes("meta"), stage.of_kind(Kind::Storage)].concat());
        stage.boot(&databases[0]);
        let reason = || stage.blockage().map(|blockage| blockage.reason);
        stage.until("it asks for a fifth copy", || reason() == Some(Reason::DoubtfulDisks)).await;
        stage.boot(&databases[1]);
        assert_eq!(stage.await_writer().await, databases[1]);
    });
}

/// Stops commits for long enough that the recorded marks cover them all.
async fn stall(stage: &Stage) -> Vec<Node> {
    let lost = stage.nodes("b1 c1 c2");
    stage.power_off(&lost);
    stage.wait(5 * SECOND).await;
    lost
}

/// Three disks are lost, which stops commits. Some seconds later everything else stops too.
fn stop_during_a_stall(stop: Stop, is_vouched_for: bool) {
    for is_idle in [true, false] {
        play(six_nodes, async |stage| {
            let acknowledged = stage.commit().await;
            stage.power_off(&stage.nodes("b1 c1 c2"));
            if !is_idle {
                stage.append(0..3);
            }
            let lost = stall(stage).await;
            stage.wipe(&lost);
            stage.all().iter().for_each(stop);
            stage.restart(&Vec::from_iter(stage.all().into_iter().filter(|it| !lost.contains(it))));
            stage.always("there is no writer", 8 * SECOND, || stage.writer().is_none()).await;
            stage.all().iter().for_each(stop);
            if is_vouched_for {
                stage.restart(&stage.all());
                stage.vouch(&stage.nodes("a1 a2 b2")).await;
            }
            stage.heal_and_audit().await;
            assert!(stage.last_cut() >= acknowledged);
        });
    }
}

/// A known limit: recovery hears just what it would if a clone had stood in for one disk, and the
/// metadata had been put back.
#[test]
#[should_panic(expected = "never happened: every node serves")]
fn a_restart_needs_no_operator_when_three_lost_disks_had_stopped_commits_before_it() {
    stop_during_a_stall(KILL, false);
}

#[test]
fn a_restart_during_a_stall_loses_nothing_on_an_operators_word() {
    stop_during_a_stall(KILL, true);
}

#[test]
fn a_power_cut_during_a_stall_loses_nothing_on_an_operators_word() {
    stop_during_a_stall(POWER_CUT, true);
}

/// A known limit: recovery hears just what it would if the metadata and one disk were old copies.
#[test]
#[should_panic(expected = "never happened: every node serves")]
fn a_power_cut_needs_no_operator_when_three_lost_disks_had_stopped_commits_before_it() {
    stop_during_a_stall(POWER_CUT, false);
}

#[test]
fn a_long_stall_ends_without_the_store_when_the_nodes_return() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        let (lost, meta) = (stall(stage).await, stage.nodes("meta"));
        let writer = stage.writer().unwrap();
        stage.replicas().iter().for_each(KILL);
        stage.sim.net().cut(writer.id(), meta[0].id());
        stage.restart(&lost);
        let lsn = stage.append(0..3);
        stage.until("the commit is durable", || stage.is_kept(lsn)).await;
    });
}

#[test]
fn a_stall_that_begins_while_the_store_is_down_ends_without_it() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        stage.wait(2 * SECOND).await;
        stage.power_off(&stage.nodes("meta"));
        let paused = stage.nodes("b1 c1 c2");
        paused.iter().for_each(|node| node.pause());
        stage.wait(10 * SECOND).await;
        paused.iter().for_each(|node| node.resume());
        stage.commit().await;
    });
}

#[test]
fn metadata_copied_during_a_stall_does_not_clear_old_disks() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        stall(stage).await;
        let old = stage.nodes("meta a1 a2");
        let images = Vec::from_iter(old.iter().map(|node| node.drive().image()));
        stage.restart(&stage.nodes("b1"));
        let acknowledged = stage.commit().await;
        stage.power_off(&stage.all());
        old.iter().zip(&images).for_each(|(node, image)| node.drive().restore(image));
        stage.referee().forget_metadata();
        stage.restart(&[old, stage.storage_in(2), stage.of_kind(Kind::Database)].concat());
        stage.always("there is no writer", 20 * SECOND, || stage.writer().is_none()).await;
        stage.heal_and_audit().await;
        assert_eq!(stage.last_cut(), acknowledged);
    });
}

#[test]
pub fn metadata_copied_during_a_stall_does_not_clear_an_old_disk_when_the_rest_are_lost() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        let lost = stall(stage).await;
        let old = stage.nodes("meta a1");
        let images = Vec::from_iter(old.iter().map(|node| node.drive().image()));
        stage.power_off(&stage.nodes("a2 b2"));
        stage.restart(&lost);
        stage.vouch(&lost).await;
        let acknowledged = stage.commit().await;
        stage.power_off(&stage.all());
        stage.wipe(&lost);
        old.iter().zip(&images).for_each(|(node, image)| node.drive().restore(image));
        stage.referee().forget_metadata();
        // The assertion below is to speak first.
        stage.referee().lose_commits_after(Lsn(acknowledged.0 - 1));
        stage.restart(&stage.all());
        let opens = stage.within(30 * SECOND, || stage.writer().is_some()).await;
        assert!(!opens, "the volume opens without an acknowledged commit");

        // The machines now have local marks again, which the disks fit.
        stage.all().iter().for_each(KILL);
        stage.restart(&stage.all());
        stage.always("there is no writer", 30 * SECOND, || stage.writer().is_none()).await;
    });
}

/// Recovery hears just what it would if every process had been killed during the stall.
#[test]
pub fn metadata_copied_during_a_stall_does_not_clear_a_disk_that_a_clone_has_stood_in_for() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        let lost = stall(stage).await;
        let (original, meta) = (stage.named("a1"), stage.named("meta"));
        let old_metadata = meta.drive().image();
        stage.nodes("a1 a2 b2").iter().for_each(KILL);
        let clone = copy_of(stage, &original);
        stage.boot(&clone);
        stage.restart(&lost);
        stage.vouch(&lost).await;
        let acknowledged = stage.commit().await;
        stage.all().iter().for_each(KILL);
        stage.wipe(&lost);
        meta.drive().restore(&old_metadata);
        stage.referee().forget_metadata();
        // The assertion below is to speak first.
        stage.referee().lose_commits_after(Lsn(acknowledged.0 - 1));
        stage.restart(&Vec::from_iter(stage.all().into_iter().filter(|node| *node != clone)));
        let opens = stage.within(30 * SECOND, || stage.writer().is_some()).await;
        assert!(!opens, "the volume opens without an acknowledged commit");
    });
}

/// A known limit: the same three replies would follow if one of those disks had been put back, and the
/// last commit had been on it and on the three that are lost.
#[test]
#[should_panic(expected = "recovery waits for an operator")]
fn a_power_cut_that_destroys_a_zone_and_a_node_needs_no_operator() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        stage.power_off(&stage.all());
        stage.wipe(&stage.nodes("b1 c1 c2"));
        stage.restart(&stage.all());
        let opens = stage.within(30 * SECOND, || stage.writer().is_some()).await;
        assert!(opens, "recovery waits for an operator");
    });
}
