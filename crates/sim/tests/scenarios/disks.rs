//! Disks that are empty, old, torn, damaged, full or failing (P6, R9).

use std::cell::Cell;
use std::time::Duration;

use ledgerline_log::{Lsn, PAGE_SIZE};
use ledgerline_protocol::NodeId;
use ledgerline_protocol::message::{ReplyBody, RequestBody};
use ledgerline_protocol::metadata::{Registration, STORAGE_PREFIX};
use ledgerline_sim::cluster::{Above, Kind, Node};
use ledgerline_sim::events::Moment;
use ledgerline_sim::plan::{Load, Plan};
use ledgerline_sim::rebuilding::lost_node;
use ledgerline_simhost::{DiskConditions, DiskImage, FailedSync};
use ledgerline_volume::admin::{self, Grounds};
use ledgerline_volume::status::{Reason, StorageState};

use crate::recovery::witnesses;
use crate::stage::{
    MILLISECOND, SECOND, Stage, play, play_from_the_start, play_times, six_nodes, spare_nodes,
};

#[test]
fn recovery_that_reaches_only_a_bad_disk_and_two_copies_that_missed_commits_waits() {
    #[derive(Clone, Copy, PartialEq)]
    enum Disk {
        Empty,
        OlderThanItsMark,
        WithinItsMarksAge,
    }
    for disk in [Disk::Empty, Disk::OlderThanItsMark, Disk::WithinItsMarksAge] {
        play(six_nodes, async |stage| {
            let (bad, away) = (stage.named("a1"), stage.nodes("a2 b1 b2"));
            let old = if disk == Disk::Empty { Default::default() } else { bad.drive().image() };
            let acknowledged = stage.commit_without(&stage.nodes("c1 c2")).await;
            if disk == Disk::OlderThanItsMark {
                stage.wait(2 * SECOND).await;
            }
            stage.writer().unwrap().kill();
            bad.power_off();
            bad.drive().restore(&old);
            stage.boot(&bad);
            // The good copies fall silent once a replica has decided to claim.
            stage.events.next(Moment::Claims).await.unwrap();
            away.iter().for_each(|node| node.pause());
            stage.stop_steering();

            stage.always("there is no writer", 20 * SECOND, || stage.writer().is_none()).await;
            let doubtful = stage.blockage().unwrap().reason == Reason::DoubtfulDisks;
            assert!(!doubtful || disk == Disk::WithinItsMarksAge);
            away.iter().for_each(|node| node.resume());
            stage.heal_and_audit().await;
            assert_eq!(stage.last_cut(), acknowledged);
        });
    }
}

#[test]
fn a_rolled_back_node_cannot_grow_past_its_mark_before_it_is_checked() {
    play(six_nodes, async |stage| {
        let node = stage.named("a1");
        let (disk, old) = (stage.disk_of(&node), node.drive().image());
        // With no new mark recorded, only the live writer knows what the node acknowledged.
        let (id, writer, meta) =
            (node.id(), stage.writer().unwrap().id(), stage.named("meta").id());
        stage.sim.net().cut(writer, meta);
        stage.commit_many(2).await;
        node.power_off();
        node.drive().restore(&old);
        stage.boot(&node);
        stage.lose(move |sent| sent.from == id && sent.to == writer);
        stage.longest_commit(800 * MILLISECOND).await;
        stage.stop_steering();
        stage.until("the disk is condemned", || stage.disk_of(&node) != disk).await;
        stage.sim.net().mend(writer, meta);
        stage.heal_and_audit().await;
    });
}

#[test]
fn power_lost_everywhere_under_load_costs_no_commit_and_no_vote() {
    let (torn, played) = (Cell::new(0), Cell::new(0));
    play_times(
        60,
        |plan| plan.load = Load::Transactions { connections: 4 },
        async |stage| {
            // Few timings tear a journal, so more than twelve are played until one has.
            if played.replace(played.get() + 1) >= 12 && torn.get() > 0 {
                return;
            }
            // Slow syncs, so that the power goes in the middle of them.
            for node in stage.all() {
                node.drive()
                    .change_conditions(|disk| disk.sync_latency = MILLISECOND..20 * MILLISECOND);
            }
            stage.workloads.burst(stage.sim.now() + SECOND);
            stage.wait(200 * MILLISECOND).await;
            stage.power_off(&stage.all());
            stage.restart(&stage.all());
            stage.demand_progress().await;
            stage.workloads.stop();
            stage.demand_six_copies().await;
            stage.demand_all_data().await;
            assert_eq!(stage.counter("storage_condemned"), 0);
            torn.set(torn.get() + stage.counter("storage_torn_tails"));
        },
    );
    assert!(torn.get() > 0, "no journal was torn");
}

#[test]
fn a_journal_damaged_in_the_middle_is_not_taken_for_a_torn_one() {
    play(
        |plan| plan.limits.flush_age = 600 * SECOND,
        async |stage| {
            let node = stage.named("a1");
            let disk = stage.disk_of(&node);
            stage.commit().await;
            stage.wait(10 * MILLISECOND).await;
            let image = node.drive().image();
            let journal = image.names().find(|name| name.ends_with("journal")).unwrap();
            let last_byte =
                image.read(journal).unwrap().iter().rposition(|&byte| byte != 0).unwrap();
            stage.commit().await;
            stage.wait(10 * MILLISECOND).await;
            stage.power_off(&[stage.writer().unwrap(), node.clone()]);
            node.drive().flip_bit(journal, last_byte as u64, 0);
            stage.heal_and_audit().await;
            assert_ne!(stage.disk_of(&node), disk);
        },
    );
}

#[test]
fn damage_that_parity_cannot_mend_is_repaired_from_a_peer_at_no_cost_of_a_vote() {
    play(six_nodes, async |stage| {
        let node = stage.named("a1");
        let (disk, drive) = (stage.disk_of(&node), node.drive());
        stage.commit_many(50).await;
        stage.wait(15 * SECOND).await;
        stage.referee().damaged.insert(node.id());
        for (name, size) in drive.files().into_iter().filter(|(name, _)| name.contains("layers")) {
            (0..size).step_by(64).for_each(|offset| drive.flip_bit(&name, offset, 3));
        }
        stage.until("the scrubber finds it", || stage.counter("storage_bad_layers") > 0).await;
        stage.heal_and_audit().await;
        assert_eq!(stage.disk_of(&node), disk);
    });
}

#[test]
fn the_scrubber_mends_a_flipped_bit_at_no_cost_of_a_vote() {
    play(six_nodes, async |stage| {
        let node = stage.named("a1");
        let disk = stage.disk_of(&node);
        stage.commit_many(50).await;
        stage.wait(15 * SECOND).await;
        stage.referee().damaged.insert(node.id());
        // One at a time, since parity mends only one extent of a column.
        for mended in 0..8 {
            node.drive().flip_some_bit(|name| name.contains("layers")).unwrap();
            let is_mended = || stage.counter("storage_mended_blocks") > mended;
            stage.until("the scrubber finds it", is_mended).await;
        }
        assert_eq!(stage.counter("storage_bad_layers"), 0);
        stage.heal_and_audit().await;
        assert_eq!(stage.disk_of(&node), disk);
    });
}

#[test]
fn three_full_or_failing_disks_acknowledge_nothing_and_recover_afterwards() {
    let faults: [fn(&mut DiskConditions); _] = [
        |disk| (disk.full, disk.copy_on_write) = (true, true),
        |disk| disk.failed_sync = Some(FailedSync::KeepsCache),
        |disk| disk.failed_sync = Some(FailedSync::DropsCache),
    ];
    for fault in faults {
        play(six_nodes, async |stage| {
            let nodes = stage.nodes("a1 b1 c1");
            nodes.iter().for_each(|node| node.drive().change_conditions(fault));
            let lsn = stage.append(0..3);
            stage.always("the commit waits", 5 * SECOND, || !stage.is_kept(lsn)).await;
            assert_eq!(stage.blockage().unwrap().nodes, ["a1", "b1", "c1"]);
            nodes.iter().for_each(|node| {
                node.drive().change_conditions(|disk| *disk = DiskConditions::default())
            });
            stage.heal_and_audit().await;
            stage.power_off(&stage.all());
            stage.heal_and_audit().await;
            assert!(stage.is_kept(lsn) && stage.counter("storage_condemned") == 0);
        });
    }
}

#[test]
fn a_late_page_read_is_hedged_to_another_copy() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        let Above::Pages(client) = stage.writer().unwrap().database().unwrap().above else {
            unreachable!()
        };
        let mut first = None;
        stage.lose(move |sent| {
            if let Some(RequestBody::ReadPage(_)) = sent.ask() {
                first.get_or_insert(sent.to);
            }
            Some(sent.from) == first && matches!(sent.answer(), Some(ReplyBody::Page { .. }))
        });
        let read =
            stage.sim.timeout(20 * MILLISECOND, client.read(0, client.point().unwrap())).await;
        assert!(read.is_some_and(|page| page.is_ok()));
    });
}

#[test]
fn a_crash_before_the_disks_are_formatted_does_not_wedge_a_new_volume() {
    play_from_the_start(2, six_nodes, async |stage| {
        let nodes = stage.nodes("a1 a2 b1 b2");
        nodes.iter().for_each(|node| node.drive().change_conditions(|disk| disk.full = true));
        stage.wait(2 * SECOND).await;
        stage.power_off(&nodes);
        nodes.iter().for_each(|node| node.drive().change_conditions(|disk| disk.full = false));
        stage.heal_and_audit().await;
    });
}

#[test]
fn a_kill_while_a_disk_is_formatted_raises_no_alarm() {
    play_times(2, six_nodes, async |stage| {
        let node = stage.named("a1");
        stage.commit().await;
        node.kill();
        node.drive().wipe();
        stage.boot(&node);
        let has = |part| node.drive().files().iter().any(|(name, _)| name.contains(part));
        while !has("orders") {
            stage.wait(Duration::from_micros(10)).await;
        }
        node.kill();
        assert!(has("journal") && !has("manifest"));
        stage.boot(&node);
        let is_quiet = || stage.gauge("storage_set_aside_disks") == 0;
        stage.always("there is no alarm", 10 * SECOND, is_quiet).await;
        stage.heal_and_audit().await;
    });
}

#[test]
fn a_fleet_whose_disks_all_fail_their_check_condemns_none_of_them() {
    for unreadable in ["identity", "manifest"] {
        play_times(2, six_nodes, async |stage| {
            let (acknowledged, storage) = (stage.commit().await, stage.of_kind(Kind::Storage));
            stage.power_off(&stage.all());
            // As under a build that reads another format.
            let images: Vec<_> = storage.iter().map(|node| node.drive().image()).collect();
            for node in &storage {
                let disk = node.start().disk();
                let names = disk.list().await.unwrap();
                let name = names.iter().find(|name| name.ends_with(unreadable)).unwrap();
                disk.open(name).await.unwrap().write_at(0, b"other").await.unwrap();
            }
            stage.restart(&stage.all());
            let spared = || stage.counter("storage_condemned") == 0;
            stage.always("no disk is condemned", 10 * SECOND, spared).await;

            stage.power_off(&storage);
            storage.iter().zip(&images).for_each(|(node, image)| node.drive().restore(image));
            stage.heal_and_audit().await;
            assert!(stage.last_cut() >= acknowledged);
        });
    }
}

#[test]
fn a_fleet_that_ran_once_on_empty_folders_opens_again_on_its_disks() {
    play(six_nodes, async |stage| {
        // The other two groups have no page, so an empty disk has all that they hold.
        let acknowledged = stage.append([0]);
        stage.until("the batch is durable", || stage.is_kept(acknowledged)).await;
        stage.wait(2 * SECOND).await;
        let storage = stage.of_kind(Kind::Storage);
        stage.power_off(&storage);
        let disks = Vec::from_iter(storage.iter().map(|node| node.drive().image()));
        stage.wipe(&storage);
        stage.restart(&storage);
        stage.wait(8 * SECOND).await;

        stage.power_off(&stage.all());
        storage.iter().zip(&disks).for_each(|(node, disk)| node.drive().restore(disk));
        stage.heal_and_audit().await;
        assert!(stage.last_cut() >= acknowledged);
    });
}

#[test]
fn a_fleet_that_was_restarted_on_empty_folders_node_by_node_opens_again_on_its_disks() {
    play(six_nodes, async |stage| {
        let acknowledged = stage.append([0]);
        stage.until("the batch is durable", || stage.is_kept(acknowledged)).await;
        stage.wait(2 * SECOND).await;
        let (storage, mut disks) = (stage.of_kind(Kind::Storage), Vec::new());
        for node in &storage {
            node.power_off();
            disks.push(node.drive().image());
            node.drive().wipe();
            stage.boot(node);
            stage.wait(SECOND / 6).await;
        }
        stage.wait(8 * SECOND).await;

        stage.power_off(&stage.all());
        storage.iter().zip(&disks).for_each(|(node, disk)| node.drive().restore(disk));
        stage.heal_and_audit().await;
        assert!(stage.last_cut() >= acknowledged);
    });
}

/// Small groups move to the wrong folders while a large one stays on the real disks. Gives the last commit.
async fn restart_slowly_on_empty_folders_and_then_on_the_disks(stage: &Stage) -> Lsn {
    let mut acknowledged = stage.commit().await;
    for _ in 0..100 {
        acknowledged = stage.append((0..20).map(|page| page * u64::from(stage.plan.groups)));
        stage.until("the batch is durable", || stage.is_kept(acknowledged)).await;
    }
    stage.wait(2 * SECOND).await;
    // The large group stands for one that takes longer to copy than the restart does.
    stage.lose(|sent| matches!(sent.answer(), Some(ReplyBody::Peer(bytes)) if bytes.len() > 2000));
    let (storage, mut disks) = (stage.of_kind(Kind::Storage), Vec::new());
    for node in &storage {
        node.power_off();
        disks.push(node.drive().image());
        node.drive().wipe();
        stage.boot(node);
        stage.wait(SECOND).await;
    }
    stage.wait(8 * SECOND).await;

    stage.power_off(&stage.all());
    stage.stop_steering();
    storage.iter().zip(&disks).for_each(|(node, disk)| node.drive().restore(disk));
    stage.restart(&stage.all());
    acknowledged
}

/// A known limit: it reads the same as a fleet whose new disks have later commits, and are away.
#[test]
#[should_panic(expected = "the real disks do not open the volume")]
fn a_fleet_that_was_slowly_restarted_on_empty_folders_opens_again_on_its_disks() {
    play(six_nodes, async |stage| {
        let acknowledged = restart_slowly_on_empty_folders_and_then_on_the_disks(stage).await;
        let opens = stage.within(60 * SECOND, || stage.is_serving()).await;
        assert!(opens, "the real disks do not open the volume: {}", stage.describe());
        assert!(stage.last_cut() >= acknowledged);
    });
}

/// Only an operator can know that nothing was committed to those folders.
#[test]
fn a_fleet_that_was_slowly_restarted_on_empty_folders_opens_on_an_operators_word() {
    play(six_nodes, async |stage| {
        let acknowledged = restart_slowly_on_empty_folders_and_then_on_the_disks(stage).await;
        let storage = stage.of_kind(Kind::Storage);
        stage.always("recovery waits", 10 * SECOND, || stage.writer().is_none()).await;

        stage.power_off(&stage.all());
        let (witnesses, lost) =
            (witnesses(stage).await, Vec::from_iter(storage.iter().map(lost_node)));
        stage.wipe(&stage.nodes("meta"));
        stage.referee().forget_metadata();
        stage.restart(&stage.nodes("meta"));
        stage.wait(SECOND).await;
        let (store, addresses) = (&*stage.bystander, Default::default());
        admin::rebuild_metadata_on(Grounds::OperatorsWord, store, &witnesses, &lost, &addresses)
            .await
            .unwrap();
        stage.heal_and_audit().await;
        assert!(stage.last_cut() >= acknowledged);
    });
}

/// No count of replies can notice four old disks. Zone c was told that the batch is durable, but has
/// none of it, and no mark was recorded in time.
#[test]
fn the_volume_never_opens_on_a_durable_point_whose_slices_no_disk_has() {
    play(six_nodes, async |stage| {
        let (old, databases) = (stage.nodes("a1 a2 b1 b2"), stage.of_kind(Kind::Database));
        let (writer, meta) = (stage.writer().unwrap().id(), stage.named("meta").id());
        stage.sim.net().cut(writer, meta);
        let images: Vec<_> = old.iter().map(|node| node.drive().image()).collect();
        let durable = stage.commit_without(&stage.nodes("c1 c2")).await;
        stage.wait(100 * MILLISECOND).await;

        let (cuts, down) =
            (stage.recorded().unwrap().history.clone(), [&old[..], &databases].concat());
        stage.power_off(&down);
        old.iter().zip(&images).for_each(|(node, image)| node.drive().restore(image));
        stage.sim.net().mend(writer, meta);
        stage.stop_steering();
        stage.restart(&down);
        let is_uncut = || stage.recorded().unwrap().history == cuts;
        stage.always("no cut is recorded", 20 * SECOND, is_uncut).await;
        assert_eq!(stage.blockage().unwrap().reason.tear().map(|it| it.at), Some(durable));
    });
}

#[test]
fn the_right_disks_are_taken_back_after_recovery_has_waited_on_old_copies() {
    put_the_right_disks_back(false);
}

/// The copies raise the marks under a later boot than any that the right disks have seen.
#[test]
fn the_right_disks_are_taken_back_after_copies_that_were_newer_than_the_metadata() {
    put_the_right_disks_back(true);
}

/// The old copies are of an earlier boot than the one that wrote the right disks' last frames.
fn put_the_right_disks_back(are_copies_past_their_marks: bool) {
    play(six_nodes, async |stage| {
        let (old, databases) = (stage.nodes("a1 a2 b1 b2"), stage.of_kind(Kind::Database));
        stage.commit().await;
        stage.wait(2 * SECOND).await;
        let meta = stage.named("meta");
        let images = || Vec::from_iter(old.iter().map(|node| node.drive().image()));
        let old_metadata = meta.drive().image();
        if are_copies_past_their_marks {
            stage.commit().await;
        }
        let copies = images();
        for node in &old {
            node.kill();
            stage.boot(node);
            stage.wait(SECOND).await;
        }
        let acknowledged = stage.commit_without(&stage.nodes("c1 c2")).await;
        stage.wait(100 * MILLISECOND).await;

        let down = [&old[..], &databases, std::slice::from_ref(&meta)].concat();
        stage.power_off(&down);
        let right = images();
        old.iter().zip(&copies).for_each(|(node, image)| node.drive().restore(image));
        meta.drive().restore(&old_metadata);
        stage.referee().forget_metadata();
        stage.stop_steering();
        // An operator tries restarts before finding the mistake, at first with no database node.
        stage.restart(&[&old[..], std::slice::from_ref(&meta)].concat());
        stage.wait(SECOND).await;
        stage.power_off(&down);
        for _ in 0..2 {
            stage.restart(&down);
            stage.wait(10 * SECOND).await;
            assert!(stage.writer().is_none());
            stage.power_off(&down);
        }
        stage.restart(&[&databases[..], std::slice::from_ref(&meta)].concat());
        old.iter().zip(&right).for_each(|(node, image)| node.drive().restore(image));
        stage.restart(&old);
        stage.await_writer().await;
        assert!(stage.last_cut() >= acknowledged);
    });
}

/// The first right disk is back while the other old copies still run, and has the only copy of a commit.
#[test]
fn a_condemned_disk_is_kept_while_no_other_copy_has_its_commits() {
    for does_the_volume_open in [false, true] {
        play(six_nodes, async |stage| {
            let (old, right) = (stage.nodes("a1 a2 b1 b2"), stage.named("a1"));
            let (meta, databases) = (stage.named("meta"), stage.of_kind(Kind::Database));
            let (disk, unaware) = (stage.disk_of(&right), stage.nodes("c1 c2"));
            let kept = stage.commit().await;
            stage.wait(2 * SECOND).await;
            stage.power_off(&unaware);
            let copies = Vec::from_iter(old.iter().chain([&meta]).map(|it| it.drive().image()));
            stage.commit().await;
            stage.wait(3 * SECOND).await;

            let down = [&old[..], std::slice::from_ref(&meta), &databases].concat();
            stage.power_off(&down);
            let newest = right.drive().image();
            down.iter().zip(&copies).for_each(|(node, image)| node.drive().restore(image));
            stage.referee().forget_metadata();
            stage.referee().lose_commits_after(kept);
            stage.stop_steering();
            stage.restart(&[&down[1..=old.len()], &unaware].concat());
            stage.wait(SECOND).await;
            // The copy shares the disk's id, and so any verdict.
            let (store, key) = (&stage.bystander, format!("{STORAGE_PREFIX}a1"));
            let sentence = |entry: Option<Registration>| {
                Some(Registration { condemned: vec![disk], ..entry? })
            };
            ledgerline_meta::update(&**store, &key, sentence).await.unwrap();
            right.drive().restore(&newest);
            stage.restart(std::slice::from_ref(&right));
            if does_the_volume_open {
                stage.restart(&databases);
            }
            stage.wait(20 * SECOND).await;
            let entry = ledgerline_meta::read::<Registration>(&**store, &key).await;
            let entry = entry.unwrap().unwrap().value;
            assert_eq!(entry.id, disk, "the disk was given up");
            assert_eq!(entry.lost_commits.is_some(), does_the_volume_open);
        });
    }
}

/// The disk synced the commit, and stopped before it had written down that this was durable. An
/// ordinary failover leaves the same, so the loss is only a possible one, and the node is repaired.
#[test]
fn a_condemned_disk_is_kept_for_a_commit_that_it_does_not_know_to_be_durable() {
    play(six_nodes, async |stage| {
        let (disk, newest, commit) = return_the_only_copy(stage, Duration::ZERO, |_| {}).await;
        let (right, former) = (stage.named("a1"), format!("{:016x}-identity", disk.0));
        for _ in 0..2 {
            stage.heal_and_audit().await;
            stage.wait(20 * SECOND).await;
            let image = right.drive().image();
            for name in newest.names() {
                let kept = image.read(if name == "identity" { &former } else { name });
                assert!(kept == newest.read(name), "the only copy of a commit was given up");
            }
            right.power_off();
        }
        assert_eq!(stage.gauge("storage_set_aside_disks"), 2, "each process says so");

        // As the runbook has it.
        let elsewhere = stage.add(Kind::Storage, 0);
        elsewhere.kill();
        elsewhere.drive().restore(&right.drive().image());
        let folder = elsewhere.start().disk();
        folder.rename(&former, "identity").await.unwrap();
        let kept = ledgerline_storage::inspect(&*folder, true).await.unwrap();
        assert!(kept.id == disk && kept.segments.iter().all(|it| it.complete == commit));
    });
}

#[test]
fn only_the_layers_of_a_disk_that_is_set_aside_make_room() {
    play(six_nodes, async |stage| {
        stage.commit_many(50).await;
        stage.wait(15 * SECOND).await;
        let (disk, newest, _) = return_the_only_copy(stage, Duration::ZERO, |_| {}).await;
        let (right, prefix) = (stage.named("a1"), format!("{:016x}-", disk.0));
        let has = |kind: &str| {
            right.drive().files().iter().any(|it| it.0.starts_with(&format!("{prefix}{kind}")))
        };
        assert!(has("layers"));
        right.drive().change_conditions(|disk| disk.full = true);
        stage.until("the layers are removed", || !has("layers") && !has("parity")).await;
        right.drive().change_conditions(|disk| disk.full = false);
        stage.heal_and_audit().await;
        let journal = format!("{prefix}journal");
        assert!(right.drive().image().read(&journal) == newest.read(&journal));

        let folder = right.process().unwrap().disk();
        for (name, _) in right.drive().files().iter().filter(|it| it.0.starts_with(&prefix)) {
            folder.remove(name).await.unwrap();
        }
        stage.until("no disk is set aside", || stage.gauge("storage_set_aside_disks") == 0).await;
    });
}

/// Whether the node removes the layers of its former `disk` when it has no room.
async fn makes_room(stage: &Stage, node: &Node, disk: NodeId) -> bool {
    let layers = format!("{:016x}-layers", disk.0);
    let has_layers = || node.drive().files().iter().any(|it| it.0.starts_with(&layers));
    assert!(has_layers() && stage.gauge("storage_set_aside_disks") == 1);
    node.drive().change_conditions(|disk| disk.full = true);
    stage.within(20 * SECOND, || !has_layers()).await
}

async fn lose_manifest_and_journal(node: &Node, disk: NodeId) {
    node.kill();
    let folder = node.start().disk();
    for kind in ["manifest", "journal"] {
        folder.remove(&format!("{:016x}-{kind}", disk.0)).await.unwrap();
    }
}

fn make_room_without_manifest_and_journal(fails_over: bool) {
    play(six_nodes, async |stage| {
        let node = stage.named("a1");
        let disk = stage.disk_of(&node);
        stage.commit_many(50).await;
        stage.wait(15 * SECOND).await;
        lose_manifest_and_journal(&node, disk).await;
        if fails_over {
            stage.writer().unwrap().kill();
            stage.commit().await;
        }
        stage.boot(&node);
        stage.wait(20 * SECOND).await;
        assert!(makes_room(stage, &node, disk).await, "repair waits for an operator");
    });
}

#[test]
fn a_disk_without_its_manifest_and_journal_makes_room_for_repair() {
    make_room_without_manifest_and_journal(false);
}

/// A known limit: nothing says whether these layers go beyond the cut.
#[test]
#[should_panic(expected = "repair waits for an operator")]
fn a_disk_without_its_manifest_and_journal_makes_room_after_a_failover() {
    make_room_without_manifest_and_journal(true);
}

/// Whether a disk that is full gives up its layers after a failover, with one bad file of this `kind`.
fn make_room_with_one_bad_file(kind: &str) {
    play_times(4, six_nodes, async |stage| {
        let node = stage.named("a1");
        let disk = stage.disk_of(&node);
        let layers = format!("{:016x}-layers", disk.0);
        let has_layers = || node.drive().files().iter().any(|it| it.0.starts_with(&layers));
        stage.writer().unwrap().kill();
        stage.commit_many(50).await;
        stage.wait(15 * SECOND).await;
        node.power_off();
        damage(&node, kind);
        stage.writer().unwrap().kill();
        stage.restart(&stage.of_kind(Kind::Database));
        stage.commit().await;
        stage.boot(&node);
        stage.wait(20 * SECOND).await;
        if stage.disk_of(&node) != disk && has_layers() {
            assert!(makes_room(stage, &node, disk).await, "repair waits for an operator: {kind}");
        }
    });
}

#[test]
fn one_bad_file_other_than_the_manifest_needs_no_operator_after_a_failover() {
    for kind in ["identity", "journal", "orders-0", "orders-1"] {
        make_room_with_one_bad_file(kind);
    }
}

/// A known limit: a journal that has lost its end looks the same as this one.
#[test]
#[should_panic(expected = "repair waits for an operator")]
fn a_disk_without_its_manifest_makes_room_after_a_failover() {
    make_room_with_one_bad_file("manifest");
}

#[test]
fn a_disk_without_its_manifest_and_journal_keeps_the_last_copy_of_a_commit() {
    play(six_nodes, async |stage| {
        let harm = |node: &Node| {
            damage(node, "manifest");
            damage_journal_from(node, 0);
        };
        let (disk, ..) = return_the_only_copy(stage, 15 * SECOND, harm).await;
        assert!(!makes_room(stage, &stage.named("a1"), disk).await);
    });
}

/// The frames that are left say nothing of how far the layers go.
fn lose_manifest_and_end_of_journal(node: &Node) {
    damage(node, "manifest");
    damage_journal_from(node, 1);
}

#[test]
fn layers_do_not_make_room_on_the_word_of_a_journal_that_has_lost_its_end() {
    play(six_nodes, async |stage| {
        let harm = lose_manifest_and_end_of_journal;
        let (disk, ..) = return_the_only_copy(stage, 15 * SECOND, harm).await;
        let is_erased = makes_room(stage, &stage.named("a1"), disk).await;
        assert!(!is_erased, "the only copy of a commit was given up");
    });
}

#[test]
fn layers_are_not_erased_on_the_word_of_a_journal_that_has_lost_its_end() {
    play(six_nodes, async |stage| {
        let harm = lose_manifest_and_end_of_journal;
        let (_, newest, _) = return_the_only_copy(stage, 15 * SECOND, harm).await;
        stage.heal_and_audit().await;
        let image = stage.named("a1").drive().image();
        let layers = Vec::from_iter(newest.names().filter(|name| name.contains("-layers-")));
        let are_kept = layers.iter().all(|name| image.read(name) == newest.read(name));
        assert!(!layers.is_empty() && are_kept, "the only copy of a commit was given up");
    });
}

/// Damages every frame that starts in this block or a later one.
fn damage_journal_from(node: &Node, first_block: u64) {
    let block = ledgerline_storage::Limits::tiny().journal_block;
    for (name, size) in node.drive().files().iter().filter(|it| it.0.ends_with("-journal")) {
        (first_block..size / block).for_each(|at| node.drive().flip_bit(name, at * block + 8, 0));
    }
}

#[test]
fn a_power_cut_at_any_step_of_erasing_a_damaged_disk_leaves_nothing_behind() {
    for left in 1..10 {
        play_times(2, six_nodes, async |stage| {
            let node = stage.named("a1");
            let old = format!("{:016x}", stage.disk_of(&node).0);
            let files = || node.drive().files().iter().filter(|it| it.0.starts_with(&old)).count();
            stage.commit_many(50).await;
            stage.wait(15 * SECOND).await;
            node.power_off();
            damage(&node, "manifest");
            node.drive().change_conditions(|disk| disk.latency = 2 * MILLISECOND..3 * MILLISECOND);
            stage.boot(&node);
            let end = stage.sim.now() + 60 * SECOND;
            while files() > left {
                assert!(stage.sim.now() < end, "the disk is not erased");
                stage.wait(MILLISECOND).await;
            }
            node.power_off();
            stage.heal_and_audit().await;
            stage.until("the rest is erased", || files() == 0).await;
        });
    }
}

/// A copy asks for all its room before it writes, so the room that is left does not shrink.
#[test]
fn layers_that_are_set_aside_make_way_for_a_copy_that_is_refused() {
    const JOURNAL_BYTES: u64 = 128 << 10;
    let one_group = |plan: &mut Plan| (plan.groups, plan.limits.journal_bytes) = (1, JOURNAL_BYTES);
    play_times(2, one_group, async |stage| {
        let (node, peer) = (stage.named("a1"), stage.named("a2"));
        let layers = format!("{:016x}-layers", stage.disk_of(&node).0);
        let bytes = |node: &Node, kind: &str| -> u64 {
            node.drive().files().iter().filter(|it| it.0.contains(kind)).map(|it| it.1).sum()
        };
        stage.commit_many(10).await;
        stage.wait(5 * SECOND).await;
        node.power_off();
        damage(&node, "manifest");
        damage_journal_from(&node, 0);
        let mut pages = 0..20;
        while bytes(&peer, "-layers") < 12 * JOURNAL_BYTES {
            let lsn = stage.append(pages.clone());
            stage.until("the batch is durable", || stage.is_kept(lsn)).await;
            pages = pages.end..pages.end + 20;
        }
        stage.wait(10 * SECOND).await;
        let capacity = bytes(&node, "") + 3 * JOURNAL_BYTES;
        node.drive().change_conditions(|disk| disk.capacity = Some(capacity));
        assert!(bytes(&node, &layers) > 0);
        stage.boot(&node);
        stage.until("the layers make way", || bytes(&node, &layers) == 0).await;
    });
}

#[test]
fn a_repair_that_waits_for_the_room_of_kept_layers_shows_until_they_are_removed() {
    const JOURNAL_BYTES: u64 = 128 << 10;
    let one_group = |plan: &mut Plan| (plan.groups, plan.limits.journal_bytes) = (1, JOURNAL_BYTES);
    play_times(2, one_group, async |stage| {
        let node = stage.named("a1");
        let (disk, mut pages) = (stage.disk_of(&node), 0..20);
        let used = || node.drive().files().iter().map(|it| it.1).sum::<u64>();
        while used() < 14 * JOURNAL_BYTES {
            let lsn = stage.append(pages.clone());
            stage.until("the batch is durable", || stage.is_kept(lsn)).await;
            pages = pages.end..pages.end + 20;
        }
        stage.wait(10 * SECOND).await;
        node.power_off();
        damage(&node, "manifest");
        stage.writer().unwrap().kill();
        stage.commit().await;
        let capacity = used() + 3 * JOURNAL_BYTES;
        node.drive().change_conditions(|disk| disk.capacity = Some(capacity));
        stage.boot(&node);
        stage.wait(20 * SECOND).await;
        let is_shown = || {
            let disks = stage.writer().unwrap().status().unwrap().fleet.unwrap().storage;
            disks.iter().any(|it| it.state == StorageState::DiskLost && it.segments > 0)
                && stage.gauge("storage_set_aside_disks") == 1
        };
        stage.always("the wait shows", 60 * SECOND, is_shown).await;
        stage.commit().await;

        let (folder, former) = (node.process().unwrap().disk(), format!("{:016x}-", disk.0));
        for (name, _) in node.drive().files().iter().filter(|it| it.0.starts_with(&former)) {
            folder.remove(name).await.unwrap();
        }
        let is_seated = |disk| {
            stage.recorded().unwrap().layout.groups[0].iter().any(|it| it.voter.node == disk)
        };
        stage.until("it is repaired", || !is_seated(disk)).await;
        stage.heal_and_audit().await;
    });
}

/// The volume opens on copies from before a failover, and so uses that epoch's number again. The right
/// disk of a1 then returns with `harm` done. Gives its id.
async fn return_from_a_reused_epoch(stage: &Stage, kept: Lsn, harm: impl Fn(&Node)) -> NodeId {
    let (right, old) = (stage.named("a1"), stage.all());
    let disk = stage.disk_of(&right);
    stage.wait(2 * SECOND).await;
    let copies = Vec::from_iter(old.iter().map(|it| it.drive().image()));
    stage.writer().unwrap().kill();
    let lost = stage.commit().await;
    stage.wait(15 * SECOND).await;

    stage.power_off(&old);
    let newest = right.drive().image();
    old.iter().zip(&copies).for_each(|(node, image)| node.drive().restore(image));
    stage.referee().lose_commits_after(kept);
    stage.referee().log.forget_last_cut();
    stage.referee().log.forget_batches_after(kept);
    stage.restart(&old);
    let again = stage.commit().await;
    assert_eq!(again.epoch(), lost.epoch());
    assert_eq!(again == lost, kept == Lsn::ZERO, "only an empty volume repeats the LSN too");
    right.power_off();
    right.drive().restore(&newest);
    harm(&right);
    stage.boot(&right);
    stage.wait(20 * SECOND).await;
    disk
}

/// Only the orders tell two uses of an epoch's number apart.
#[test]
fn a_disk_without_its_orders_reports_and_keeps_an_epoch_whose_number_was_used_again() {
    for is_empty in [false, true] {
        play(six_nodes, async |stage| {
            let kept = if is_empty { Lsn::ZERO } else { stage.commit().await };
            let disk = return_from_a_reused_epoch(stage, kept, |node| damage(node, "orders")).await;
            assert_eq!(stage.gauge("storage_set_aside_disks"), 1, "there is no alarm");
            let is_erased = makes_room(stage, &stage.named("a1"), disk).await;
            assert!(!is_erased, "the only copy of a commit was given up");
        });
    }
}

#[test]
fn lost_orders_are_not_reported_as_a_certain_loss_after_failovers() {
    for kind in ["orders", "orders-0", "orders-1"] {
        play(six_nodes, async |stage| {
            let node = stage.named("a1");
            for is_last in [false, true] {
                stage.commit_many(20).await;
                stage.wait(15 * SECOND).await;
                if is_last {
                    node.power_off();
                    damage(&node, kind);
                }
                stage.writer().unwrap().kill();
                stage.restart(&stage.of_kind(Kind::Database));
            }
            stage.commit().await;
            stage.heal_and_audit().await;
            assert!(registration_of_a1(stage).await.lost_commits.is_none(), "{kind}");
        });
    }
}

/// Flips a bit near the start of each file with `kind` in its name.
fn damage(node: &Node, kind: &str) {
    for (name, _) in node.drive().files().iter().filter(|it| it.0.contains(kind)) {
        node.drive().flip_bit(name, 8, 0);
    }
}

#[test]
fn a_damaged_disk_is_kept_while_no_other_copy_has_its_commits() {
    for kind in ["identity", "manifest", "orders", "journal"] {
        reports_the_only_copy(|node| damage(node, kind));
    }
}

#[test]
fn a_node_that_waits_with_a_damaged_disk_goes_on_once_its_files_are_moved_away() {
    play_times(2, six_nodes, async |stage| {
        let (node, dead) = (stage.named("a1"), ["b1", "c1", "c2"].map(|it| stage.named(it)));
        stage.commit_many(50).await;
        stage.wait(15 * SECOND).await;
        stage.power_off(&dead);
        node.power_off();
        damage(&node, "manifest");
        stage.restart(std::slice::from_ref(&node));
        stage.wait(10 * SECOND).await;
        node.drive().wipe();
        stage.until("the node makes a new disk", || !node.drive().files().is_empty()).await;
    });
}

#[test]
fn a_damaged_disk_is_erased_only_if_what_is_whole_shows_that_the_others_have_it_all() {
    let cases: [(&[&str], _); _] = [
        (&["identity"], false),
        (&["manifest"], false),
        (&["identity", "journal"], false),
        (&["orders"], true),
    ];
    for (kinds, is_kept) in cases {
        play(six_nodes, async |stage| {
            let node = stage.named("a1");
            let old = format!("{:016x}", stage.disk_of(&node).0);
            stage.commit_many(50).await;
            stage.wait(15 * SECOND).await;
            node.power_off();
            kinds.iter().for_each(|kind| damage(&node, kind));
            stage.heal_and_audit().await;
            stage.wait(10 * SECOND).await;
            assert_eq!(node.drive().files().iter().any(|it| it.0.starts_with(&old)), is_kept);
            assert_eq!(stage.gauge("storage_set_aside_disks"), i64::from(is_kept));
        });
    }
}

async fn registration_of_a1(stage: &Stage) -> Registration {
    let key = format!("{STORAGE_PREFIX}a1");
    ledgerline_meta::read(&*stage.bystander, &key).await.unwrap().unwrap().value
}

/// Nothing that can be read shows the commit.
#[test]
fn a_disk_without_its_manifest_and_the_end_of_its_journal_reports_the_only_copy() {
    for first_block in [0, 1] {
        play(six_nodes, async |stage| {
            let harm = |node: &Node| {
                damage(node, "manifest");
                damage_journal_from(node, first_block);
            };
            return_the_only_copy(stage, 15 * SECOND, harm).await;
            assert_eq!(stage.gauge("storage_set_aside_disks"), 1, "there is no alarm");
        });
    }
}

#[test]
fn a_disk_that_is_set_aside_raises_the_alarm_though_its_node_gets_no_segment() {
    play(spare_nodes, async |stage| {
        let node = stage.voters(0)[0].clone();
        stage.commit_many(50).await;
        stage.wait(15 * SECOND).await;
        node.power_off();
        damage(&node, "orders");
        admin::drain(&*stage.bystander, node.name()).await.unwrap();
        stage.until("it is replaced", || stage.segments_on(&node) == 0).await;
        stage.boot(&node);
        stage.until("there is an alarm", || stage.gauge("storage_set_aside_disks") == 1).await;
        assert!(stage.segments_on(&node) == 0 && stage.learners().is_empty());
    });
}

#[test]
fn a_disk_that_is_set_aside_raises_the_alarm_though_the_metadata_has_forgotten_its_verdict() {
    play(six_nodes, async |stage| {
        return_the_only_copy(stage, Duration::ZERO, |_| {}).await;
        let forget = |entry: Option<_>| Some(Registration { condemned: Vec::new(), ..entry? });
        let key = format!("{STORAGE_PREFIX}a1");
        ledgerline_meta::update(&*stage.bystander, &key, forget).await.unwrap();
        stage.restart(&stage.nodes("a1"));
        // The gauge of the process that has ended still counts.
        stage.until("there is an alarm", || stage.gauge("storage_set_aside_disks") == 2).await;
    });
}

#[test]
fn a_loss_that_a_damaged_disk_showed_is_not_reported_again_once_acknowledged() {
    play_times(4, six_nodes, async |stage| {
        let harm = |node: &Node| damage(node, "journal");
        let (disk, ..) = return_the_only_copy(stage, 15 * SECOND, harm).await;
        ledgerline_volume::admin::acknowledge_loss(&*stage.bystander, "a1").await.unwrap();
        stage.wait(20 * SECOND).await;
        let old = format!("{:016x}", disk.0);
        assert!(stage.named("a1").drive().files().iter().all(|it| !it.0.starts_with(&old)));

        let damaged = stage.nodes("a1 c1");
        stage.power_off(&damaged);
        damaged.iter().for_each(|node| damage(node, "manifest"));
        stage.restart(&damaged);
        stage.wait(20 * SECOND).await;
        assert_eq!(stage.gauge("storage_quarantined"), 0);
        stage.heal_and_audit().await;
    });
}

#[test]
fn a_disk_is_kept_for_its_commits_after_recovery_has_counted_on_an_old_copy_of_it() {
    reports_the_only_copy(|_| {});
}

/// The disk stopped just after the commit, so only its journal knew of it.
fn keeps_and_reports_a_disk_with_a_bad_journal(harm: impl Fn(&Node)) {
    play(six_nodes, async |stage| {
        let (disk, ..) = return_the_only_copy(stage, Duration::ZERO, &harm).await;
        let alarms = stage.gauge("storage_set_aside_disks") + stage.gauge("storage_quarantined");
        assert_eq!(alarms, 1, "there is no alarm");
        let journal = format!("{:016x}-journal", disk.0);
        assert!(stage.named("a1").drive().files().iter().any(|it| it.0 == journal));
    });
}

#[test]
fn a_disk_whose_whole_journal_is_damaged_raises_the_alarm_though_its_manifest_is_whole() {
    keeps_and_reports_a_disk_with_a_bad_journal(|node| damage_journal_from(node, 0));
}

#[test]
fn a_disk_whose_journal_has_lost_only_its_end_raises_the_alarm() {
    keeps_and_reports_a_disk_with_a_bad_journal(|node| {
        damage_journal_from(node, *frame_blocks(node).last().unwrap())
    });
}

/// A disk is restored to a copy from before the whole cluster restarted. No commit is lost either way.
#[test]
fn an_old_copy_raises_the_alarm_only_if_it_has_missed_a_cut_that_counted_rebooted_machines() {
    for is_power_cut in [false, true] {
        play(six_nodes, async |stage| {
            stage.commit().await;
            let node = stage.sim.rng().pick(&stage.of_kind(Kind::Storage)).clone();
            let copy = node.drive().image();
            for node in stage.all() {
                if is_power_cut { node.power_off() } else { node.kill() }
            }
            stage.heal_and_audit().await;
            stage.wait(2 * SECOND).await;
            assert_eq!(
                stage.recorded().unwrap().history.cuts().last().unwrap().is_unproven,
                is_power_cut
            );

            node.power_off();
            node.drive().restore(&copy);
            stage.restart(&[node]);
            stage.wait(20 * SECOND).await;
            stage.heal_and_audit().await;
            assert_eq!(stage.gauge("storage_set_aside_disks"), i64::from(is_power_cut));
        });
    }
}

/// The blocks in which frames start, in a journal that has not wrapped.
fn frame_blocks(node: &Node) -> Vec<u64> {
    let (image, mut starts) = (node.drive().image(), Vec::new());
    let journal = image.read(image.names().find(|it| it.ends_with("-journal")).unwrap()).unwrap();
    let blocks = journal.chunks(ledgerline_storage::Limits::tiny().journal_block as usize);
    for (at, block) in (0..).zip(blocks) {
        if block[8..16] == (starts.len() as u64 + 1).to_le_bytes() {
            starts.push(at);
        }
    }
    starts
}

#[test]
fn a_journal_with_a_hole_raises_the_alarm_only_after_a_failover() {
    for fails_over in [false, true] {
        let rare_flushes = |plan: &mut Plan| plan.limits.flush_age = 600 * SECOND;
        play(rare_flushes, async |stage| {
            let node = stage.named("a1");
            let journal = format!("{:016x}-journal", stage.disk_of(&node).0);
            for _ in 0..4 {
                stage.commit().await;
                stage.wait(100 * MILLISECOND).await;
            }
            node.power_off();
            let block = frame_blocks(&node)[1] * ledgerline_storage::Limits::tiny().journal_block;
            node.drive().flip_bit(&journal, block + 8, 0);
            if fails_over {
                stage.writer().unwrap().kill();
                stage.commit().await;
            }
            stage.heal_and_audit().await;
            stage.wait(10 * SECOND).await;
            assert_eq!(node.drive().files().iter().any(|it| it.0 == journal), fails_over);
            assert_eq!(stage.gauge("storage_set_aside_disks"), i64::from(fails_over));
        });
    }
}

/// A limit of the failure model: only the journal knew of the commit, so the disk is merely set aside.
#[test]
#[should_panic(expected = "no loss is reported")]
fn a_disk_whose_whole_journal_is_damaged_reports_the_loss_of_its_last_commit() {
    play(six_nodes, async |stage| {
        return_the_only_copy(stage, SECOND / 2, |node| damage_journal_from(node, 0)).await;
        assert!(registration_of_a1(stage).await.lost_commits.is_some(), "no loss is reported");
    });
}

fn reports_the_only_copy(harm: impl Fn(&Node)) {
    play(six_nodes, async |stage| {
        let (disk, ..) = return_the_only_copy(stage, 3 * SECOND, &harm).await;
        let key = format!("{STORAGE_PREFIX}a1");
        let entry = ledgerline_meta::read::<Registration>(&*stage.bystander, &key).await;
        let entry = entry.unwrap().unwrap().value;
        assert_eq!(entry.id, disk, "the only copy of a commit was given up");
        assert!(entry.lost_commits.is_some());
    });
}

/// The volume opens on old copies of the metadata and of all four disks that had a commit. The right
/// disk of a1 then returns. It ran for `lived` after that commit. Gives its id, its files and the commit.
async fn return_the_only_copy(
    stage: &Stage,
    lived: Duration,
    harm: impl Fn(&Node),
) -> (NodeId, DiskImage, Lsn) {
    let (right, unaware) = (stage.named("a1"), stage.nodes("c1 c2"));
    let (old, disk) = (stage.nodes("a1 a2 b1 b2 meta"), stage.disk_of(&right));
    let kept = stage.commit().await;
    stage.wait(2 * SECOND).await;
    stage.power_off(&unaware);
    let copies = Vec::from_iter(old.iter().map(|it| it.drive().image()));
    let lost = stage.commit().await;
    stage.wait(lived).await;

    stage.power_off(&stage.all());
    let newest = right.drive().image();
    old.iter().zip(&copies).for_each(|(node, image)| node.drive().restore(image));
    stage.referee().forget_metadata();
    stage.referee().lose_commits_after(kept);
    stage.restart(&stage.all());
    stage.await_writer().await;
    stage.commit().await;
    stage.wait(3 * SECOND).await;

    right.power_off();
    right.drive().restore(&newest);
    harm(&right);
    stage.restart(std::slice::from_ref(&right));
    stage.wait(20 * SECOND).await;
    (disk, newest, lost)
}

/// Recovery has three copies, and the fourth can only be made on the condemned disk's node.
#[test]
fn a_condemned_disk_is_given_up_when_recovery_needs_its_successor() {
    for (behind, away) in [("c1 c2", "a2 b1"), ("b1 b2", "a2 c1"), ("a2 c2", "b1 b2")] {
        play(six_nodes, async |stage| {
            let (node, databases) = (stage.named("a1"), stage.of_kind(Kind::Database));
            let (disk, behind) = (stage.disk_of(&node), stage.nodes(behind));
            stage.power_off(&behind);
            let acknowledged = stage.commit().await;
            stage.wait(2 * SECOND).await;
            stage.stop_steering();
            stage.power_off(&[stage.nodes(away), databases.clone(), vec![node.clone()]].concat());
            let sentence = |entry: Option<Registration>| {
                Some(Registration { condemned: vec![disk], ..entry? })
            };
            let (store, key) = (&*stage.bystander, format!("{STORAGE_PREFIX}a1"));
            ledgerline_meta::update(store, &key, sentence).await.unwrap();
            stage.restart(&behind);
            stage.wait(SECOND).await;
            for node in &behind {
                admin::vouch(store, node.name()).await.unwrap();
            }
            stage.restart(&[databases, vec![node.clone()]].concat());
            stage.await_writer().await;
            assert!(stage.last_cut() >= acknowledged);
            assert_ne!(stage.disk_of(&node), disk);
        });
    }
}

/// Four disks fill to the last block, and new nodes are added.
async fn replace_four_full_disks(stage: &Stage, copy_on_write: bool) {
    for node in stage.nodes("a1 a2 b1 c1") {
        node.drive().change_conditions(|it| (it.full, it.copy_on_write) = (true, copy_on_write));
    }
    let _spares = [0, 0, 1, 2].map(|zone| stage.add(Kind::Storage, zone));
    for _ in 0..10 {
        stage.commit().await;
        stage.wait(SECOND).await;
    }
}

#[test]
fn four_full_disks_are_replaced() {
    play(six_nodes, async |stage| replace_four_full_disks(stage, false).await);
}

/// A known limit (W245): four voters must store the new generation before any learner votes.
#[test]
#[should_panic(expected = "never happened: the batch is durable")]
fn four_full_disks_are_replaced_though_they_have_no_room_to_overwrite() {
    play(six_nodes, async |stage| replace_four_full_disks(stage, true).await);
}

/// The disk took its seats after the copies were made, and recovery would use its node for a fourth copy.
#[test]
fn a_damaged_disk_keeps_its_layers_though_old_metadata_does_not_know_its_seats() {
    play(six_nodes, async |stage| {
        let (right, old) = (stage.named("a1"), stage.nodes("meta a2 b1 b2 c1 c2"));
        let kept = stage.commit().await;
        stage.wait(2 * SECOND).await;
        let copies = Vec::from_iter(old.iter().map(|it| it.drive().image()));
        stage.wipe(std::slice::from_ref(&right));
        stage.boot(&right);
        stage.wait(20 * SECOND).await;
        stage.commit_many(50).await;
        stage.wait(15 * SECOND).await;

        let disk = stage.disk_of(&right);
        let layers = format!("{:016x}-layers", disk.0);
        let has_layers = || right.drive().files().iter().any(|it| it.0.starts_with(&layers));
        stage.power_off(&stage.all());
        old.iter().zip(&copies).for_each(|(node, image)| node.drive().restore(image));
        right.start().disk().remove(&format!("{:016x}-journal", disk.0)).await.unwrap();
        right.kill();
        stage.referee().forget_metadata();
        stage.referee().lose_commits_after(kept);
        stage.stop_steering();
        stage.restart(&[&old[..4], std::slice::from_ref(&right)].concat());
        stage.wait(5 * SECOND).await;
        for node in &old[1..4] {
            admin::vouch(&*stage.bystander, node.name()).await.unwrap();
        }
        let used: u64 = right.drive().files().iter().map(|it| it.1).sum();
        let room = stage.plan.limits.journal_bytes;
        right.drive().change_conditions(|disk| disk.capacity = Some(used + room));
        stage.restart(&stage.of_kind(Kind::Database));
        stage.always("the only copy of a commit is kept", 30 * SECOND, has_layers).await;

        stage.restart(&old[4..]);
        stage.await_writer().await;
        stage.wait(10 * SECOND).await;
        let key = format!("{STORAGE_PREFIX}a1");
        let entry = ledgerline_meta::read::<Registration>(&*stage.bystander, &key).await;
        assert!(entry.unwrap().unwrap().value.lost_commits.is_some_and(|it| it.disk == disk));
    });
}

/// The other copies are past the commit, by a cut that this metadata does not have.
#[test]
fn files_that_are_set_aside_are_not_erased_when_old_metadata_is_put_back() {
    play(six_nodes, async |stage| {
        let (right, meta) = (stage.named("a1"), stage.named("meta"));
        let old_metadata = meta.drive().image();
        let (disk, ..) = return_the_only_copy(stage, Duration::ZERO, |_| {}).await;
        let journal = format!("{:016x}-journal", disk.0);
        let has_journal = || right.drive().files().iter().any(|it| it.0 == journal);
        let (store, key) = (&*stage.bystander, format!("{STORAGE_PREFIX}a1"));
        let entry = ledgerline_meta::read::<Registration>(store, &key).await.unwrap().unwrap();

        // The node has started, and has yet to look at its former disk.
        stage.stop_steering();
        stage.power_off(&stage.of_kind(Kind::Database));
        right.kill();
        right.drive().change_conditions(|disk| disk.latency = SECOND / 10..SECOND / 9);
        stage.boot(&right);
        let boot = async || {
            ledgerline_meta::read::<Registration>(store, &key).await.unwrap().unwrap().value.boot
        };
        while boot().await == entry.value.boot {
            stage.wait(MILLISECOND).await;
        }
        right.pause();
        meta.power_off();
        meta.drive().restore(&old_metadata);
        stage.referee().forget_metadata();
        stage.referee().log.forget_last_cut();
        stage.boot(&meta);
        stage.wait(SECOND).await;
        ledgerline_meta::update(store, &key, |_| Some(entry.value.clone())).await.unwrap();
        right.resume();
        stage.always("the only copy of a commit is kept", 30 * SECOND, has_journal).await;
    });
}

/// Starts a node whose disk is damaged, and demands that it is not given up.
async fn boot_and_keep(stage: &Stage, node: &Node) {
    let key = format!("{STORAGE_PREFIX}{}", node.name());
    stage.boot(node);
    stage.wait(30 * SECOND).await;
    let entry = ledgerline_meta::read::<Registration>(&*stage.bystander, &key).await;
    assert!(entry.unwrap().unwrap().value.condemned.is_empty(), "the disk was given up");
}

#[test]
fn a_damaged_disk_waits_while_the_metadata_is_from_before_the_volume_was_made() {
    play_from_the_start(2, six_nodes, async |stage| {
        let (node, meta) = (stage.named("a1"), stage.named("meta"));
        stage.power_off(&stage.of_kind(Kind::Database));
        stage.wait(2 * SECOND).await;
        let early = meta.drive().image();
        stage.restart(&stage.of_kind(Kind::Database));
        stage.commit_many(50).await;
        stage.wait(15 * SECOND).await;

        stage.power_off(&stage.all());
        let newest = meta.drive().image();
        meta.drive().restore(&early);
        stage.referee().forget_metadata();
        stage.boot(&meta);
        damage(&node, "manifest");
        boot_and_keep(stage, &node).await;

        meta.power_off();
        meta.drive().restore(&newest);
        stage.referee().forget_metadata();
        stage.heal_and_audit().await;
    });
}

const GROUP_PAGES: u64 = 8;

fn small_groups(plan: &mut Plan) {
    plan.group_bytes = GROUP_PAGES * PAGE_SIZE as u64;
}

/// Commits to a stripe that is not yet recorded, and to no other.
async fn commit_to_a_new_stripe(stage: &Stage) -> Lsn {
    let page = GROUP_PAGES * stage.recorded().unwrap().layout.groups.len() as u64;
    let mut lsn = Lsn::ZERO;
    for _ in 0..50 {
        lsn = stage.append([page]);
        stage.until("the batch is durable", || stage.is_kept(lsn)).await;
    }
    stage.wait(15 * SECOND).await;
    lsn
}

/// The old copies have all that the disk has of the groups that they know.
#[test]
fn a_damaged_disk_waits_while_the_metadata_lacks_a_stripe_that_it_has_commits_of() {
    play_times(2, small_groups, async |stage| {
        let (node, old) = (stage.named("a1"), stage.nodes("meta a2 b1 b2 c1 c2"));
        let (disk, kept) = (stage.disk_of(&node), stage.commit().await);
        stage.wait(2 * SECOND).await;
        let copies = Vec::from_iter(old.iter().map(|it| it.drive().image()));
        commit_to_a_new_stripe(stage).await;

        stage.power_off(&stage.all());
        old.iter().zip(&copies).for_each(|(node, image)| node.drive().restore(image));
        stage.referee().forget_metadata();
        stage.referee().lose_commits_after(kept);
        stage.restart(&old);
        damage(&node, "manifest");
        boot_and_keep(stage, &node).await;

        // Recovery waits for the node that keeps its disk, until an operator gives a false word.
        stage.restart(&stage.of_kind(Kind::Database));
        stage.always("there is no writer", 20 * SECOND, || stage.writer().is_none()).await;
        stage.vouch(&old[1..]).await;
        stage.await_writer().await;
        stage.wait(10 * SECOND).await;
        let key = format!("{STORAGE_PREFIX}a1");
        let entry = ledgerline_meta::read::<Registration>(&*stage.bystander, &key).await;
        assert!(entry.unwrap().unwrap().value.lost_commits.is_some_and(|it| it.disk == disk));
    });
}

/// The volume has grown since, and a zone and a node are lost.
#[test]
pub fn a_damaged_disk_that_was_replaced_is_given_up_when_recovery_has_no_other_spare() {
    let adjust = |plan: &mut Plan| {
        spare_nodes(plan);
        small_groups(plan);
        plan.repair.away_grace = SECOND;
    };
    for kind in ["identity", "manifest", "orders"] {
        play_times(2, adjust, async |stage| {
            let (node, databases) = (stage.voters(0)[0].clone(), stage.of_kind(Kind::Database));
            stage.commit_many(50).await;
            stage.wait(15 * SECOND).await;
            node.power_off();
            damage(&node, kind);
            stage.until("it is replaced", || stage.segments_on(&node) == 0).await;
            let acknowledged = commit_to_a_new_stripe(stage).await;

            let lost = [stage.nodes("b1 b2 b3"), vec![stage.voters(0)[0].clone()]].concat();
            stage.power_off(&[lost, databases.clone()].concat());
            stage.declare_lost(&stage.voters(0)[2]).await;
            stage.restart(&databases);
            stage.always("there is no writer", 5 * SECOND, || stage.writer().is_none()).await;
            stage.boot(&node);
            stage.commit().await;
            assert!(stage.last_cut() >= acknowledged);
        });
    }
}

/// The volume has grown since they stopped, and a third node is lost.
#[test]
fn two_damaged_disks_of_six_are_given_up_when_recovery_needs_one_of_their_nodes() {
    play_times(2, small_groups, async |stage| {
        let (damaged, databases) = (stage.nodes("a1 b1"), stage.of_kind(Kind::Database));
        stage.commit_many(50).await;
        stage.wait(15 * SECOND).await;
        stage.power_off(&damaged);
        damaged.iter().for_each(|node| damage(node, "manifest"));
        let acknowledged = commit_to_a_new_stripe(stage).await;

        stage.power_off(&[stage.nodes("c1"), databases.clone()].concat());
        stage.restart(&[databases, damaged].concat());
        stage.commit().await;
        assert!(stage.last_cut() >= acknowledged);
        stage.heal_and_audit().await;
    });
}

/// Only a1, a learner, keeps the last commits. It has `harm` done, and starts with three old disks.
/// Gives its id.
async fn return_a_newcomer_to_old_copies(stage: &Stage, harm: impl Fn(&Node)) -> NodeId {
    let (right, old) = (stage.named("a1"), stage.nodes("meta a2 b1 b2 c1 c2"));
    let kept = stage.commit().await;
    stage.wait(2 * SECOND).await;
    let copies = Vec::from_iter(old.iter().map(|it| it.drive().image()));
    stage.wipe(std::slice::from_ref(&right));
    stage.boot(&right);
    stage.until("it is a newcomer", || !stage.learners().is_empty()).await;
    old[0].power_off();
    stage.commit_many(50).await;
    stage.wait(15 * SECOND).await;
    assert!(!stage.learners().is_empty());

    let disk = stage.disk_of(&right);
    stage.power_off(&stage.all());
    old.iter().zip(&copies).for_each(|(node, image)| node.drive().restore(image));
    harm(&right);
    stage.referee().forget_metadata();
    stage.referee().lose_commits_after(kept);
    stage.restart(&[&old[..4], std::slice::from_ref(&right)].concat());
    stage.wait(5 * SECOND).await;
    for node in &old[1..4] {
        admin::vouch(&*stage.bystander, node.name()).await.unwrap();
    }
    disk
}

/// Only its last orders said which groups its segments are of.
#[test]
fn a_newcomer_without_its_newer_orders_keeps_its_layers_though_the_metadata_is_old() {
    for kind in ["orders-0", "orders-1"] {
        play_times(3, six_nodes, async |stage| {
            let disk = return_a_newcomer_to_old_copies(stage, |node| damage(node, kind)).await;
            let (right, layers) = (stage.named("a1"), format!("{:016x}-layers", disk.0));
            let has_layers = || right.drive().files().iter().any(|it| it.0.starts_with(&layers));
            let used: u64 = right.drive().files().iter().map(|it| it.1).sum();
            let room = stage.plan.limits.journal_bytes;
            right.drive().change_conditions(|disk| disk.capacity = Some(used + room));
            stage.restart(&stage.of_kind(Kind::Database));
            stage.always("the only copy of a commit is kept", 30 * SECOND, has_layers).await;
        });
    }
}

#[test]
fn a_newcomer_without_its_newer_orders_reports_the_loss_once_the_volume_opens() {
    for kind in ["orders-0", "orders-1"] {
        play_times(3, six_nodes, async |stage| {
            let disk = return_a_newcomer_to_old_copies(stage, |node| damage(node, kind)).await;
            stage.restart(&[stage.nodes("c1 c2"), stage.of_kind(Kind::Database)].concat());
            stage.await_writer().await;
            stage.wait(20 * SECOND).await;
            let entry = registration_of_a1(stage).await;
            // With only its older orders damaged the disk is sound, and refuses the metadata.
            let has_lost = entry.lost_commits.is_some_and(|it| it.disk == disk);
            let may_have_lost = stage.gauge("storage_set_aside_disks") > 0;
            let is_reported = has_lost || may_have_lost || entry.old_metadata.is_some();
            assert!(is_reported, "there is no alarm: {kind}");
        });
    }
}
