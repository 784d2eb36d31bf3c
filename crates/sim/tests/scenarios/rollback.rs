//! Old copies of the metadata, alone and together with old disks (R13).

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_log::Lsn;
use ledgerline_meta as meta;
use ledgerline_protocol::layout::Layout;
use ledgerline_protocol::message::ReplyBody;
use ledgerline_protocol::metadata::{
    CLUSTER_KEY, Registration, STORAGE_PREFIX, VOLUME_KEY, VolumeState,
};
use ledgerline_protocol::reads::feed::Notice;
use ledgerline_protocol::trust::rollback::{LostCommits, Revision};
use ledgerline_protocol::{BootNumber, codec};
use ledgerline_sim::cluster::{Kind, Node};
use ledgerline_sim::referee::metadata::Unsure;
use ledgerline_sim::wire::Sent;
use ledgerline_simhost::{DiskImage, Fate};
use ledgerline_volume::admin;
use ledgerline_volume::status::Reason;

use crate::stage::{
    MILLISECOND, SECOND, Stage, play, play_from_the_start, play_times, six_nodes, spare_nodes,
};

pub async fn registration(stage: &Stage, node: &Node) -> Registration {
    let key = format!("{STORAGE_PREFIX}{}", node.name());
    meta::read(&*stage.bystander, &key).await.unwrap().unwrap().value
}

pub async fn loss_reported_by(stage: &Stage, node: &Node) -> Option<LostCommits> {
    registration(stage, node).await.unacknowledged_loss()
}

pub async fn stored_volume(stage: &Stage) -> VolumeState {
    meta::read(&*stage.bystander, VOLUME_KEY).await.unwrap().unwrap().value
}

/// Zone c misses some commits, and zone b, with `bystanders`, is cut off. Then the metadata and zone
/// a go back to before those commits, and an operator wrongly has the volume open. Gives the cut, and
/// the last lost batch.
pub async fn lose_commits(stage: &Stage, batches: usize, bystanders: &[Node]) -> (Lsn, Lsn) {
    let kept = stage.commit().await;
    stage.wait(2 * SECOND).await;
    let restored = stage.nodes("meta a1 a2");
    let images: Vec<_> = restored.iter().map(|node| node.drive().image()).collect();
    stage.power_off(&stage.storage_in(2));
    stage.commit_many(batches - 1).await;
    let last = stage.commit().await;
    stage.wait(SECOND).await;

    let away = [&stage.storage_in(1), bystanders].concat();
    stage.set_partition(&away, true);
    let others: Vec<_> = stage.all().into_iter().filter(|node| !away.contains(node)).collect();
    stage.power_off(&others);
    restored.iter().zip(&images).for_each(|(node, image)| node.drive().restore(image));
    stage.referee().lose_commits_after(kept);
    stage.restart(&others);
    stage.vouch(&stage.nodes("a1 a2 c1 c2")).await;
    if stage.plan.archive.is_some() {
        admin::overrule_archive(&*stage.bystander, stage.await_veto().await).await.unwrap();
    }
    stage.commit().await;
    assert_eq!(stage.last_cut(), kept);
    (kept, last)
}

#[test]
fn a_returning_zone_that_holds_lost_commits_keeps_them_and_says_so_until_it_is_acknowledged() {
    // One batch is still in the journal, with no later one to say that it was durable. Many have
    // been flushed to layers.
    for (batches, restarts) in [(1, true), (1, false), (300, true), (300, false)] {
        play(six_nodes, async |stage| {
            let (kept, last) = lose_commits(stage, batches, &[]).await;
            let witnesses = stage.storage_in(1);
            let disks: Vec<_> = witnesses.iter().map(|node| stage.disk_of(node)).collect();
            if restarts {
                stage.power_off(&witnesses);
                stage.restart(&witnesses);
            }
            stage.set_partition(&witnesses, false);

            // The report outlasts a restart of the witnesses, and a failover.
            for _ in 0..2 {
                stage.longest_commit(3 * SECOND).await;
                for node in &witnesses {
                    let lost = loss_reported_by(stage, node).await.expect("a report");
                    assert_eq!((lost.cut.at, lost.durable), (kept, last));
                }
                stage.restart(&[&witnesses[..], &[stage.writer().unwrap()]].concat());
            }
            for node in stage.nodes("a1 a2 c1 c2") {
                assert_eq!(loss_reported_by(stage, &node).await, None);
            }
            for node in &witnesses {
                let disk = ledgerline_storage::inspect(&*node.start().disk(), true).await.unwrap();
                assert!(disk.segments.iter().all(|segment| segment.complete == last));
                stage.boot(node);
            }

            for node in &witnesses {
                admin::acknowledge_loss(&*stage.bystander, node.name()).await.unwrap();
            }
            stage.heal_and_audit().await;
            for (node, disk) in witnesses.iter().zip(disks) {
                assert_ne!(stage.disk_of(node), disk);
                assert_eq!(registration(stage, node).await.lost_commits, None);
            }
        });
    }
}

#[test]
fn emptying_the_disk_that_reported_a_loss_does_not_end_the_alarm() {
    play(six_nodes, async |stage| {
        lose_commits(stage, 1, &[]).await;
        let witnesses = stage.storage_in(1);
        stage.set_partition(&witnesses, false);
        stage.longest_commit(3 * SECOND).await;
        stage.wipe(&witnesses);
        stage.heal_and_audit().await;
        assert!(loss_reported_by(stage, &witnesses[0]).await.is_some());
        admin::acknowledge_loss(&*stage.bystander, witnesses[0].name()).await.unwrap();
        assert_eq!(loss_reported_by(stage, &witnesses[0]).await, None);
    });
}

#[test]
fn a_replica_that_has_shown_lost_commits_stops_rather_than_mix_them_with_later_ones() {
    play(six_nodes, async |stage| {
        let replica = stage.replicas().remove(0);
        lose_commits(stage, 5, std::slice::from_ref(&replica)).await;
        stage.set_partition(std::slice::from_ref(&replica), false);
        stage.until("the replica stops", || replica.halted().is_some()).await;
        assert!(replica.halted().unwrap().contains("COMMITS WERE LOST"));
    });
}

#[test]
fn metadata_from_an_earlier_epoch_stops_no_commit_and_is_never_claimed_on() {
    play(six_nodes, async |stage| {
        let meta = stage.named("meta");
        let (old_image, old_state) = (meta.drive().image(), stored_volume(stage).await);
        for _ in 0..2 {
            stage.restart(&[stage.writer().unwrap()]);
            stage.commit().await;
        }
        stage.wait(2 * SECOND).await;
        meta.power_off();
        let current_image = meta.drive().image();
        meta.drive().restore(&old_image);
        stage.referee().metadata_is_old = true;
        stage.boot(&meta);

        let knows = |node: &Node| node.status().is_some_and(|it| it.old_metadata.is_some());
        let (writer, epoch) = (stage.writer().unwrap(), stage.epoch());
        stage.longest_commit(5 * SECOND).await;
        assert!(knows(&writer) && stage.epoch() == epoch);

        let acknowledged = stage.commit().await;
        stage.restart(&[writer]);
        stage.wait(20 * SECOND).await;
        assert!(stage.of_kind(Kind::Database).iter().all(knows));
        assert_eq!(stored_volume(stage).await.epoch, old_state.epoch);

        let storage = stage.named("a1");
        stage.boot(&storage);
        stage.until("the storage node refuses to start", || storage.halted().is_some()).await;
        assert!(registration(stage, &storage).await.old_metadata.is_some());

        meta.power_off();
        meta.drive().restore(&current_image);
        stage.heal_and_audit().await;
        assert!(stage.last_cut() >= acknowledged);
        assert!(!stage.of_kind(Kind::Database).iter().any(knows));
    });
}

#[test]
fn no_volume_is_made_on_metadata_from_before_the_first() {
    play_from_the_start(3, six_nodes, async |stage| {
        let (meta, databases) = (stage.named("meta"), stage.of_kind(Kind::Database));
        stage.power_off(&databases);
        stage.wait(2 * SECOND).await;
        let old_image = meta.drive().image();
        stage.heal_and_audit().await;

        stage.power_off(&stage.all());
        meta.drive().restore(&old_image);
        stage.referee().forget_metadata();
        let storage = stage.of_kind(Kind::Storage);
        stage.restart(&[&storage[..], &[meta]].concat());
        stage.until("they refuse", || storage.iter().all(|it| it.halted().is_some())).await;
        stage.restart(&databases);
        stage.wait(5 * SECOND).await;
        assert!(databases.iter().all(|it| it.status().unwrap().old_metadata.is_some()));
        assert!(stage.bystander.get(VOLUME_KEY).await.unwrap().is_none());
    });
}

/// A copy from before a failover stands in for the store, and a late write of its leader changes the layout there.
fn change_the_layout_of_an_old_copy(change: impl Fn(&mut Layout)) {
    play(six_nodes, async |stage| {
        let meta = stage.named("meta");
        let (old_image, mut old) = (meta.drive().image(), stored_volume(stage).await);
        stage.restart(&[stage.writer().unwrap()]);
        stage
            .until("there is a failover", || stage.epoch() > old.epoch && stage.is_serving())
            .await;

        meta.power_off();
        let current_image = meta.drive().image();
        meta.drive().restore(&old_image);
        stage.referee().metadata_is_old = true;
        stage.referee().forget_versions();
        stage.referee().expect_old_copy(Revision::of(&old));
        stage.boot(&meta);
        stage.wait(2 * SECOND).await;
        old.layout.version += 1;
        change(&mut old.layout);
        meta::update(&*stage.bystander, VOLUME_KEY, |_| Some(old.clone())).await.unwrap();
        stage.longest_commit(2 * SECOND).await;

        meta.power_off();
        meta.drive().restore(&current_image);
        stage.heal_and_audit().await;
    });
}

/// W724.
#[test]
fn the_referee_passes_over_a_later_layout_with_the_same_voters_on_an_old_copy() {
    change_the_layout_of_an_old_copy(|_| {});
}

#[test]
#[should_panic(expected = "a cut was taken back")]
fn the_referee_objects_to_other_voters_on_an_old_copy() {
    change_the_layout_of_an_old_copy(|layout| layout.groups[0].swap(0, 1));
}

/// An old copy counts its versions again, so the one that the writer expects may come to name another value.
/// The referee passes over a learner that is named there (W724).
#[test]
fn a_writer_sends_no_layout_to_a_store_that_it_has_found_old() {
    play(spare_nodes, async |stage| {
        let meta = stage.named("meta");
        let (old_image, old) = (meta.drive().image(), stored_volume(stage).await);
        stage.restart(&[stage.writer().unwrap()]);
        stage
            .until("there is a failover", || stage.epoch() > old.epoch && stage.is_serving())
            .await;
        stage.wait(2 * SECOND).await;

        meta.power_off();
        let (current_image, writer) = (meta.drive().image(), stage.writer().unwrap());
        meta.drive().restore(&old_image);
        stage.referee().metadata_is_old = true;
        stage.boot(&meta);
        stage
            .until("it sees the restore", || writer.status().unwrap().old_metadata.is_some())
            .await;
        let writes = Arc::new(AtomicUsize::new(0));
        let counted = writes.clone();
        *stage.write_fault.lock() = Some(Box::new(move |_, key| {
            counted.fetch_add(usize::from(key == VOLUME_KEY), Relaxed);
            None
        }));
        let lost = stage.voters(0).remove(0);
        lost.power_off();
        stage.longest_commit(20 * SECOND).await;
        assert_eq!(writes.load(Relaxed), 0, "it writes to a copy that it knows to be old");

        // The repair was due, and waited only for the right store.
        meta.power_off();
        meta.drive().restore(&current_image);
        stage.boot(&meta);
        stage.until("the node is replaced", || stage.segments_on(&lost) == 0).await;
        assert!(writes.load(Relaxed) > 0 && stage.writer() == Some(writer));
        stage.heal_and_audit().await;
    });
}

/// No other copy answers, so the node is still waiting to give its disk up when the store changes.
#[test]
fn an_acknowledged_disk_is_judged_again_as_soon_as_the_store_lacks_the_cut() {
    play(six_nodes, async |stage| {
        let (meta, witness) = (stage.named("meta"), stage.named("b1"));
        stage.commit().await;
        stage.wait(2 * SECOND).await;
        let (image, disk) = (meta.drive().image(), stage.disk_of(&witness));
        let history = stored_volume(stage).await.history;
        lose_commits(stage, 1, &[]).await;
        stage.power_off(&stage.all());
        stage.set_partition(&stage.storage_in(1), false);
        stage.restart(&[meta.clone(), witness.clone()]);
        stage.wait(5 * SECOND).await;
        admin::acknowledge_loss(&*stage.bystander, witness.name()).await.unwrap();
        stage.wait(10 * SECOND).await;
        let before = registration(stage, &witness).await.boot;

        meta.power_off();
        meta.drive().restore(&image);
        stage.referee().forget_metadata();
        stage.referee().log.forget_cuts_after(&history);
        stage.boot(&meta);
        stage.wait(20 * SECOND).await;
        let entry = registration(stage, &witness).await;
        assert!(entry.boot > before || entry.old_metadata.is_some(), "it still waits");
        assert_eq!((entry.id, entry.lost_commits), (disk, None));
    });
}

/// Returns the nodes that have the lost commits, which are off. If their history `skips_an_epoch`, they must
/// ask the voters whether the new cut has served.
async fn open_an_earlier_epoch_without_commits(stage: &Stage, skips_an_epoch: bool) -> Vec<Node> {
    let kept = stage.commit().await;
    stage.wait(2 * SECOND).await;
    let restored = stage.nodes("meta a1 a2");
    let images: Vec<_> = restored.iter().map(|node| node.drive().image()).collect();
    let history = stored_volume(stage).await.history;
    stage.power_off(&stage.storage_in(2));
    if skips_an_epoch {
        let claimed = stage.epoch().next();
        // The claim is the first write, and no cut follows it.
        let mut writes = 0;
        *stage.write_fault.lock() = Some(Box::new(move |_, key| {
            writes += u32::from(key == VOLUME_KEY);
            (key == VOLUME_KEY && writes > 1).then_some(Unsure::ArrivesAfter(1000 * SECOND))
        }));
        stage.restart(&[stage.writer().unwrap()]);
        stage.until("it is claimed", || stage.recorded().unwrap().epoch == claimed).await;
        stage.power_off(&stage.of_kind(Kind::Database));
        *stage.write_fault.lock() = None;
        stage.restart(&stage.of_kind(Kind::Database));
        stage.commit().await;
    }
    for _ in 0..3 {
        stage.restart(&[stage.writer().unwrap()]);
        stage.commit().await;
    }
    let witnessed = stage.epoch();
    stage.wait(SECOND).await;

    let witnesses = stage.storage_in(1);
    stage.power_off(&stage.all());
    restored.iter().zip(&images).for_each(|(node, image)| node.drive().restore(image));
    stage.referee().lose_commits_after(kept);
    stage.referee().log.forget_cuts_after(&history);
    let database = stage.of_kind(Kind::Database).remove(0);
    // The referee would hold its lease against the later epochs that the restore has undone.
    stage.referee().stopped_clocks.insert(database.id());
    stage.restart(&[&restored[..], &stage.storage_in(2), &[database]].concat());
    stage.vouch(&stage.nodes("a1 a2 c1 c2")).await;
    stage.await_writer().await;
    assert!(stage.epoch() < witnessed);
    witnesses
}

#[test]
fn a_witness_that_dies_as_it_asks_the_voters_still_raises_the_alarm() {
    play(six_nodes, async |stage| {
        let witness = open_an_earlier_epoch_without_commits(stage, true).await.remove(0);
        let voter = stage.named("a1");
        voter.pause();
        stage.boot(&witness);
        stage.wait(200 * MILLISECOND).await;
        witness.power_off();
        voter.resume();
        let entry = registration(stage, &witness).await;
        assert!(entry.old_metadata.is_some() && entry.lost_commits.is_none(), "{entry:?}");

        stage.commit().await;
        stage.until("the alarm is raised", || stage.gauge("loss_reports") == 1).await;
        admin::acknowledge_loss(&*stage.bystander, witness.name()).await.unwrap();
        stage.until("the alarm ends", || stage.gauge("loss_reports") == 0).await;
        assert_eq!(registration(stage, &witness).await.old_metadata, None);
    });
}

/// The witnesses find what those of an abandoned cut do: a fork with a lower epoch than theirs, and no commit on it.
/// But this one is open (W504).
#[test]
fn a_returning_zone_reports_its_loss_to_an_idle_volume_of_an_earlier_epoch() {
    play(six_nodes, async |stage| {
        let witnesses = open_an_earlier_epoch_without_commits(stage, false).await;
        stage.restart(&witnesses);
        stage.wait(200 * MILLISECOND).await;
        for node in &witnesses {
            assert!(loss_reported_by(stage, node).await.is_some(), "{node:?} reports no loss");
            assert_eq!(registration(stage, node).await.old_metadata, None);
            let disk = stage.disk_of(node);
            admin::acknowledge_loss(&*stage.bystander, node.name()).await.unwrap();
            stage.until("it starts afresh", || stage.disk_of(node) != disk).await;
        }
    });
}

#[test]
fn a_returning_zone_notices_an_epoch_that_was_used_twice_and_cut_at_the_same_point() {
    for restarts in [true, false] {
        play(six_nodes, async |stage| {
            let kept = stage.commit().await;
            stage.wait(2 * SECOND).await;
            let restored = stage.nodes("meta a1 a2");
            let images: Vec<_> = restored.iter().map(|node| node.drive().image()).collect();
            stage.power_off(&stage.storage_in(2));
            let (first, rivals) = (stage.writer().unwrap(), stage.replicas());
            stage.power_off(&[&rivals[1..], &[first]].concat());
            stage.commit_many(3).await;
            let used = stage.epoch();
            stage.wait(SECOND).await;

            let witnesses = stage.storage_in(1);
            stage.set_partition(&witnesses, true);
            let others = [&restored[..], &stage.storage_in(2), &rivals[..1]].concat();
            stage.power_off(&others);
            restored.iter().zip(&images).for_each(|(node, image)| node.drive().restore(image));
            stage.referee().lose_commits_after(kept);
            stage.referee().log.forget_last_cut();
            stage.restart(&others);
            stage.vouch(&stage.nodes("a1 a2 c1 c2")).await;
            stage.await_writer().await;
            assert_eq!((stage.epoch(), stage.last_cut()), (used, kept));

            if restarts {
                stage.restart(&witnesses);
            }
            stage.set_partition(&witnesses, false);
            stage.wait(5 * SECOND).await;
            for node in &witnesses {
                assert!(loss_reported_by(stage, node).await.is_some(), "{node:?} noticed nothing");
            }
        });
    }
}

pub const REPLACED: &str = "b1 c1 c2";
/// Too few to witness a change of seats, so the first of those is declared lost.
pub const STAYED: &str = "a1 a2 b2";

/// The replaced nodes are left paused. Their successors, the metadata store and the database nodes
/// are left off. Gives the database nodes.
async fn replace_three_nodes_and_commit(stage: &Stage) -> Vec<Node> {
    let replaced = stage.nodes(REPLACED);
    replaced.iter().for_each(|node| node.pause());
    // They would otherwise wake to messages that tell of the change.
    let inside = Vec::from_iter(replaced.iter().map(|node| node.id()));
    stage.lose(move |sent| inside.contains(&sent.to));
    let added = [1, 2, 2].map(|zone| stage.add(Kind::Storage, zone));
    stage.declare_lost(&replaced[0]).await;
    let is_repaired = || replaced.iter().all(|node| stage.segments_on(node) == 0);
    stage.until("they are replaced", is_repaired).await;
    stage.commit_many(3).await;
    stage.wait(SECOND).await;
    let databases = stage.of_kind(Kind::Database);
    stage.power_off(&[&databases[..], &added, &stage.nodes("meta")].concat());
    stage.stop_steering();
    databases
}

#[test]
fn metadata_from_before_three_nodes_were_replaced_is_refused_though_its_witnesses_are_late() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        stage.wait(2 * SECOND).await;
        let (meta, replaced, stayed) =
            (stage.named("meta"), stage.nodes(REPLACED), stage.nodes(STAYED));
        let (old_image, old_history) = (meta.drive().image(), stored_volume(stage).await.history);
        let databases = replace_three_nodes_and_commit(stage).await;
        meta.drive().restore(&old_image);
        stage.referee().forget_metadata();
        stayed.iter().for_each(|node| node.pause());
        replaced.iter().for_each(|node| node.resume());
        stage.restart(&[meta, databases[0].clone()]);
        stage.wait(4 * SECOND).await;
        stayed.iter().for_each(|node| node.resume());
        stage.wait(20 * SECOND).await;
        assert_eq!(stored_volume(stage).await.history, old_history);
        assert!(databases[0].status().unwrap().old_metadata.is_some());
    });
}

#[test]
fn old_metadata_is_refused_though_a_claimant_has_counted_its_layout_past_the_witnesses() {
    for witnesses_restart in [false, true] {
        play(six_nodes, async |stage| {
            stage.commit().await;
            stage.wait(2 * SECOND).await;
            let (meta, stayed) = (stage.named("meta"), stage.nodes(STAYED));
            let (old_image, old_history) =
                (meta.drive().image(), stored_volume(stage).await.history);
            let databases = replace_three_nodes_and_commit(stage).await;
            let witnessed = stage.recorded().unwrap().layout.version;
            meta.drive().restore(&old_image);
            stage.referee().forget_metadata();
            stage.set_partition(&stayed, true);
            stage.nodes(REPLACED).iter().for_each(|node| node.resume());
            stage.restart(&[meta, databases[0].clone()]);
            // Each changes the layout, and none can be a fourth copy, as zone c has its two.
            while stored_volume(stage).await.layout.version <= witnessed {
                stage.add(Kind::Storage, 2);
                stage.wait(2 * SECOND).await;
            }
            databases[0].power_off();
            stage.boot(&databases[1]);
            stage.wait(6 * SECOND).await;
            if witnesses_restart {
                stage.restart(&stayed);
            }
            stage.set_partition(&stayed, false);
            stage.wait(20 * SECOND).await;
            assert_eq!(stored_volume(stage).await.history, old_history);
            if witnesses_restart {
                assert!(registration(stage, &stayed[0]).await.old_metadata.is_some());
            } else {
                assert!(databases[1].status().unwrap().old_metadata.is_some());
            }
        });
    }
}

/// Every node that answers agrees with the old copy.
#[test]
fn old_metadata_is_refused_though_only_replaced_nodes_and_a_new_one_answer() {
    play(six_nodes, async |stage| {
        let kept = stage.commit().await;
        stage.wait(2 * SECOND).await;
        let old_image = stage.named("meta").drive().image();
        stage.set_partition(&stage.nodes(REPLACED), true);
        let databases = replace_three_nodes_and_commit(stage).await;
        stage.power_off(&stage.nodes(STAYED));
        stage.set_partition(&stage.nodes(REPLACED), false);
        stage.referee().lose_commits_after(kept);
        stage.named("meta").drive().restore(&old_image);
        stage.nodes(REPLACED).iter().for_each(|node| node.resume());
        stage.restart(&[stage.named("meta"), databases[0].clone()]);
        stage.add(Kind::Storage, 0);
        let opens = stage.within(30 * SECOND, || stage.writer().is_some()).await;
        assert!(!opens, "the volume opens without acknowledged commits");
        assert_eq!(stage.blockage().unwrap().reason, Reason::FormerVotersMissing);
    });
}

/// When a new replica first hears the writer.
#[derive(Clone, Copy, PartialEq)]
enum Heard {
    BeforeClaiming,
    /// Its claim has begun to read the store.
    WhileReading,
    WhileWriting,
}

/// The store goes back to before three nodes were replaced, under a writer that goes on. A new replica gets
/// the writer's answers to its probes, but not its log. Then the writer is lost, with five of its copies.
async fn hear_a_writer_over_old_metadata(stage: &Stage, heard: Heard, gets_map: bool) {
    let kept = stage.commit().await;
    stage.wait(2 * SECOND).await;
    let (meta, replaced) = (stage.named("meta"), stage.nodes(REPLACED));
    let (writer, claimant) = (stage.writer().unwrap(), stage.replicas()[0].clone());
    let (writer_id, meta_id, claimant_id) = (writer.id(), meta.id(), claimant.id());
    let old_image = meta.drive().image();
    stage.power_off(&stage.replicas());
    let added = [1, 2, 2].map(|zone| stage.add(Kind::Storage, zone));
    stage.declare_lost(&replaced[0]).await;
    let mut witnesses = [&stage.nodes(STAYED)[..], &added, &[writer]].concat();
    let ids = |nodes: &[Node]| Vec::from_iter(nodes.iter().map(|node| node.id()));
    let (inside, outside) = (ids(&witnesses), [ids(&replaced), vec![claimant_id]].concat());
    let is_parted = move |sent: &Sent| {
        let crosses = |from, to| inside.contains(from) && outside.contains(to);
        crosses(&sent.from, &sent.to) || crosses(&sent.to, &sent.from)
    };
    // A node that read of the word against it would keep the volume closed by itself.
    let (is_lost, declared) = (is_parted.clone(), replaced[0].id());
    stage.lose(move |sent| is_lost(sent) || (sent.from, sent.to) == (meta_id, declared));
    let is_repaired = || replaced.iter().all(|node| stage.segments_on(node) == 0);
    stage.until("they are replaced", is_repaired).await;
    stage.commit_many(3).await;

    meta.power_off();
    meta.drive().restore(&old_image);
    stage.referee().lose_commits_after(kept);
    stage.restart(&[meta, claimant]);
    let (reach, mut reached) = tokio::sync::mpsc::channel(1);
    let listening = stage.sim.net().tamper(claimant_id, move |it| {
        let has = |text: &str| it.message.windows(text.len()).any(|part| part == text.as_bytes());
        if it.to == meta_id && has(STORAGE_PREFIX) {
            _ = reach.try_send(());
        }
        Some(it.message.clone())
    });
    if heard == Heard::WhileReading {
        reached.recv().await;
    } else if heard == Heard::WhileWriting {
        let (propose, mut proposed) = tokio::sync::mpsc::channel(1);
        *stage.write_fault.lock() = Some(Box::new(move |machine, key| {
            if machine == claimant_id && key == VOLUME_KEY {
                _ = propose.try_send(());
            }
            None
        }));
        proposed.recv().await;
    }
    drop(listening);
    let answers = Arc::new(AtomicUsize::new(0));
    let counted = answers.clone();
    let only_answers = stage.sim.net().tamper(writer_id, move |it| {
        let passes = match codec::decode(it.message) {
            _ if it.to != claimant_id => true,
            Ok(Notice::Fresh { .. }) => {
                counted.fetch_add(1, Relaxed);
                true
            }
            Ok(Notice::Map(_)) => gets_map,
            _ => false,
        };
        passes.then(|| it.message.clone())
    });
    stage.steer(move |sent| match [sent.from, sent.to] {
        ends if ends.contains(&writer_id) && ends.contains(&claimant_id) => Fate::Pass,
        _ if is_parted(sent) => Fate::Lose,
        ends if ends == [meta_id, claimant_id] => Fate::Delay(400 * MILLISECOND),
        _ => Fate::Pass,
    });
    stage.until("the replica hears the writer", || answers.load(Relaxed) > 2).await;

    // The old copy does not name this one. It answers a claimant that has the writer's map.
    witnesses.retain(|node| *node != added[0]);
    stage.power_off(&witnesses);
    drop(only_answers);
    stage.stop_steering();
    stage.add(Kind::Storage, 0);
    let opens = stage.within(40 * SECOND, || stage.writer().is_some()).await;
    assert!(!opens, "the volume opens without acknowledged commits");
    assert!(gets_map || stage.blockage().unwrap().reason == Reason::FormerVotersMissing);
}

/// The writer's lease shows that its own layout is current, and not that the store's is.
#[test]
fn old_metadata_is_refused_by_a_replica_that_has_heard_the_writer_but_not_its_map() {
    for heard in [Heard::BeforeClaiming, Heard::WhileReading, Heard::WhileWriting] {
        play(six_nodes, async |stage| hear_a_writer_over_old_metadata(stage, heard, false).await);
    }
}

#[test]
fn old_metadata_is_refused_by_a_claimant_that_gets_the_writers_map_meanwhile() {
    for heard in [Heard::BeforeClaiming, Heard::WhileReading, Heard::WhileWriting] {
        play(six_nodes, async |stage| hear_a_writer_over_old_metadata(stage, heard, true).await);
    }
}

/// `deposed` is cut off with three nodes, which its successor replaces before it commits. Then all who
/// know of that are switched off. Gives the store's disk from before.
pub async fn replace_the_nodes_cut_off_with(stage: &Stage, deposed: &Node, kept: Lsn) -> DiskImage {
    let (old_image, replaced) = (stage.named("meta").drive().image(), stage.nodes(REPLACED));
    let old_history = stored_volume(stage).await.history;
    let side = [&replaced[..], std::slice::from_ref(deposed)].concat();
    let added = [1, 2, 2].map(|zone| stage.add(Kind::Storage, zone));
    stage.declare_lost(&replaced[0]).await;
    stage.set_partition(&side, true);
    let inside = Vec::from_iter(side.iter().map(|node| node.id()));
    stage.lose(move |sent| inside.contains(&sent.to) != inside.contains(&sent.from));
    let is_repaired = || replaced.iter().all(|node| stage.segments_on(node) == 0);
    stage.until("they are replaced", is_repaired).await;
    stage.commit().await;
    stage.wait(10 * SECOND).await;

    let mut others = [stage.of_kind(Kind::Database), stage.nodes(STAYED)].concat();
    others.retain(|node| node != deposed);
    stage.power_off(&[&others[..], &added, &stage.nodes("meta")].concat());
    stage.referee().lose_commits_after(kept);
    stage.referee().log.forget_cuts_after(&old_history);
    stage.set_partition(&side, false);
    stage.stop_steering();
    old_image
}

/// Whichever database node is paused wakes to the old copy.
pub async fn restore_and_expect_refusal(stage: &Stage, old_image: &DiskImage) {
    let meta = stage.named("meta");
    meta.power_off();
    meta.drive().restore(old_image);
    stage.boot(&meta);
    stage.of_kind(Kind::Database).iter().filter(|it| it.is_paused()).for_each(|it| it.resume());
    let fourth = stage.add(Kind::Storage, 0);
    stage.wait(60 * SECOND).await;
    let (layout, disk) = (stored_volume(stage).await.layout, registration(stage, &fourth).await.id);
    let is_seated = layout.groups.iter().flatten().any(|member| member.voter.node == disk);
    assert!(!is_seated, "the volume goes on without acknowledged commits");
    assert!(stage.learners().contains(&fourth), "nothing but witnesses is lacking");
}

/// A store that has lost its disk comes up empty, until an operator restores it.
#[test]
fn old_metadata_is_refused_by_a_node_that_has_just_seen_the_store_empty() {
    for is_new_process in [true, false] {
        play(six_nodes, async |stage| {
            let (meta, kept) = (stage.named("meta"), stage.commit().await);
            stage.wait(2 * SECOND).await;
            let deposed = stage.writer().unwrap();
            let old_image = replace_the_nodes_cut_off_with(stage, &deposed, kept).await;
            meta.drive().wipe();
            stage.boot(&meta);
            if is_new_process {
                stage.boot(&deposed);
            }
            stage.wait(3 * SECOND).await;
            restore_and_expect_refusal(stage, &old_image).await;
        });
    }
}

/// It wakes to the reports of all six nodes.
#[test]
fn old_metadata_is_refused_by_a_claimant_that_was_cut_off_before_it_opened() {
    play(six_nodes, async |stage| {
        let (kept, databases) = (stage.commit().await, stage.of_kind(Kind::Database));
        stage.wait(2 * SECOND).await;
        stage.power_off(&databases);
        stage.restart(&stage.nodes("meta"));
        let (claimant, reports) = (&databases[0], Arc::new(AtomicUsize::new(0)));
        let counted = reports.clone();
        stage.steer(move |sent| match sent.answer() {
            Some(ReplyBody::Report(_)) => {
                counted.fetch_add(1, Relaxed);
                Fate::Delay(SECOND / 5)
            }
            _ => Fate::Pass,
        });
        stage.boot(claimant);
        stage.until("all six report", || reports.load(Relaxed) >= 6).await;
        claimant.pause();
        stage.wait(SECOND).await;
        stage.restart(&databases[1..]);
        let old_image = replace_the_nodes_cut_off_with(stage, claimant, kept).await;
        restore_and_expect_refusal(stage, &old_image).await;
    });
}

#[test]
fn a_writer_keeps_its_epoch_through_a_long_loss_of_the_store_and_of_storage() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        let (epoch, away) = (stage.epoch(), [stage.nodes(STAYED), stage.nodes("meta")].concat());
        stage.power_off(&[away.clone(), stage.replicas()].concat());
        stage.wait(30 * SECOND).await;
        stage.restart(&away);
        stage.commit().await;
        stage.wait(10 * SECOND).await;
        assert_eq!(stage.epoch(), epoch);
    });
}

/// Four replies are enough, since the loss of a zone must need no operator. So one of them must know.
#[test]
fn old_metadata_is_refused_though_four_replaced_nodes_answer() {
    play(six_nodes, async |stage| {
        let kept = stage.commit().await;
        stage.wait(2 * SECOND).await;
        let (meta, replaced) = (stage.named("meta"), stage.nodes("b1 b2 c1 c2"));
        let old_image = meta.drive().image();
        let added = [1, 1, 2, 2].map(|zone| stage.add(Kind::Storage, zone));
        stage.set_partition(&replaced, true);
        let are_replaced = |nodes: &[Node]| nodes.iter().all(|node| stage.segments_on(node) == 0);
        if !stage.within(60 * SECOND, || are_replaced(&replaced)).await {
            stage.set_partition(&replaced[..1], false);
            stage.declare_lost(&replaced[1]).await;
            stage.until("three are replaced", || are_replaced(&replaced[1..])).await;
            stage.wait(SECOND).await;
            stage.set_partition(&replaced[..1], true);
            stage.until("the fourth is replaced", || are_replaced(&replaced)).await;
        }
        stage.commit().await;

        let databases = stage.of_kind(Kind::Database);
        stage.power_off(&[&databases[..], &added, &stage.nodes("meta a1 a2")].concat());
        stage.wait(20 * SECOND).await;
        stage.set_partition(&replaced, false);
        stage.referee().lose_commits_after(kept);
        meta.drive().restore(&old_image);
        stage.restart(&[meta, databases[0].clone()]);
        let opens = stage.within(30 * SECOND, || stage.writer().is_some()).await;
        assert!(!opens, "the volume opens without acknowledged commits");
    });
}

/// Epoch 2 commits without zone c. Then zone b is cut off, with that epoch's writer or with its
/// replica, and the rest go back to epoch 1 and open another epoch 2. Gives that database node.
async fn use_an_epoch_twice(stage: &Stage, writer_is_away: bool) -> Node {
    let kept = stage.commit().await;
    stage.wait(2 * SECOND).await;
    let restored = stage.nodes("meta a1 a2");
    let images: Vec<_> = restored.iter().map(|node| node.drive().image()).collect();
    stage.power_off(&stage.storage_in(2));
    let first = stage.writer().unwrap();
    first.power_off();
    stage.commit_many(3).await;
    stage.wait(SECOND).await;

    let (writer, used) = (stage.writer().unwrap(), stage.epoch());
    let replica = stage.replicas().into_iter().find(|node| *node != first).unwrap();
    let (away, gone) = if writer_is_away { (writer, replica) } else { (replica, writer) };
    stage.set_partition(&[stage.storage_in(1), vec![away.clone()]].concat(), true);
    stage.power_off(&[&restored[..], &[gone]].concat());
    restored.iter().zip(&images).for_each(|(node, image)| node.drive().restore(image));
    stage.referee().lose_commits_after(kept);
    stage.referee().log.forget_last_cut();
    stage.restart(&[restored, stage.storage_in(2), vec![first]].concat());
    stage.vouch(&stage.nodes("a1 a2 c1 c2")).await;
    stage.await_writer().await;
    assert_eq!((stage.epoch(), stage.last_cut()), (used, kept));
    away
}

#[test]
fn a_replica_of_an_epoch_that_was_used_twice_stops() {
    play(six_nodes, async |stage| {
        let replica = use_an_epoch_twice(stage, false).await;
        stage.set_partition(&[stage.storage_in(1), vec![replica.clone()]].concat(), false);
        stage.until("the replica stops", || replica.halted().is_some()).await;
        assert!(replica.halted().unwrap().contains("COMMITS WERE LOST"));
    });
}

#[test]
fn the_first_writer_of_an_epoch_that_was_used_twice_steps_down_and_upsets_nobody_meanwhile() {
    play(six_nodes, async |stage| {
        let stale = use_an_epoch_twice(stage, true).await;
        let (sound, meta) = (stage.named("a1"), stage.named("meta"));
        let boot = registration(stage, &sound).await.boot;
        stage.sim.net().cut(stale.id(), meta.id());
        stage.set_partition(&[stage.storage_in(1), vec![stale.clone()]].concat(), false);
        stage.wait(10 * SECOND).await;
        let boots = registration(stage, &sound).await.boot.0 - boot.0;

        stage.sim.net().mend(stale.id(), meta.id());
        stage.until("it stops", || stale.halted().is_some()).await;
        assert!(boots <= 1, "a sound node started again {boots} times");
    });
}

#[test]
fn a_replica_that_takes_over_records_no_cut_below_what_it_has_shown() {
    play(
        |plan| plan.databases = 2,
        async |stage| {
            stage.commit().await;
            stage.wait(2 * SECOND).await;
            let (writer, old, late) =
                (stage.writer().unwrap(), stage.storage_in(0), stage.storage_in(1));
            let behind = stage.nodes("meta c1 c2");
            stage.power_off(&behind);
            let images: Vec<_> = old.iter().map(|node| node.drive().image()).collect();
            let shown = stage.commit().await;
            stage.wait(SECOND).await;

            stage.power_off(&[&old[..], &[writer]].concat());
            late.iter().for_each(|node| node.pause());
            old.iter().zip(&images).for_each(|(node, image)| node.drive().restore(image));
            stage.restart(&[behind, old].concat());
            stage.vouch(&stage.nodes("a1 a2 c1 c2")).await;
            stage.always("it waits", 15 * SECOND, || stage.last_cut() == Lsn::ZERO).await;
            assert!(stage.blockage().unwrap().nodes.contains(&"b1".to_owned()));
            late.iter().for_each(|node| node.resume());
            stage.commit().await;
            assert_eq!(stage.last_cut(), shown);
        },
    );
}

/// Only the writer remembers the boot before, whose number is the higher in about half of the timings (W505).
#[test]
fn a_node_that_draws_a_lower_number_than_a_forgotten_boot_is_not_ignored_for_good() {
    play_times(10, six_nodes, async |stage| {
        let (old, databases) = (stage.nodes("meta a1"), stage.of_kind(Kind::Database));
        let images = Vec::from_iter(old.iter().map(|node| node.drive().image()));
        let silence = stage.sim.net().tamper(old[0].id(), move |it| {
            let is_theirs = databases.iter().any(|node| node.id() == it.from);
            (!is_theirs).then(|| it.message.clone())
        });
        for _ in 0..2 {
            stage.power_off(&old);
            old.iter().zip(&images).for_each(|(node, image)| node.drive().restore(image));
            stage.referee().forget_metadata();
            stage.restart(&old);
            stage.wait(2 * SECOND).await;
        }
        drop(silence);
        stage.commit().await;
        stage.heal_and_audit().await;
    });
}

#[test]
fn a_node_whose_start_the_store_has_forgotten_registers_again() {
    for (is_wiped, has_moved) in [(true, false), (false, true), (false, false)] {
        play(six_nodes, async |stage| {
            let (meta, node) = (stage.named("meta"), stage.named("a1"));
            let old_image = meta.drive().image();
            for _ in 0..3 {
                stage.boot(&node);
                stage.wait(2 * SECOND).await;
            }
            let earlier = registration(stage, &node).await.boot;
            meta.power_off();
            let current_image = meta.drive().image();
            meta.drive().restore(&old_image);
            let databases = stage.of_kind(Kind::Database);
            let silence = stage.sim.net().tamper(meta.id(), move |it| {
                let is_theirs = databases.iter().any(|node| node.id() == it.from);
                (!is_theirs).then(|| it.message.clone())
            });
            if is_wiped {
                stage.wipe(std::slice::from_ref(&node));
            }
            if has_moved {
                node.change_address();
            }
            stage.restart(&[meta.clone(), node.clone()]);
            stage.wait(2 * SECOND).await;

            meta.power_off();
            meta.drive().restore(&current_image);
            drop(silence);
            stage.heal_and_audit().await;
            stage.wait(40 * SECOND).await;
            assert!(registration(stage, &node).await.boot > earlier, "`vouch` would name it");
        });
    }
}

#[test]
fn a_node_that_registers_again_keeps_an_accepted_tear() {
    play(six_nodes, async |stage| {
        let (store, node) = (&*stage.bystander, stage.named("a1"));
        let (at, boot) = (stage.commit().await, registration(stage, &node).await.boot);
        admin::accept_tear(store, ledgerline_protocol::recovery::cut::Tear { at, digest: 7 })
            .await
            .unwrap();
        // So that only the node writes its entry.
        stage.stop_steering();
        stage.power_off(&stage.of_kind(Kind::Database));
        let forget =
            |entry: Option<_>| Some(Registration { boot: BootNumber(boot.0 - 1), ..entry? });
        meta::update(store, &format!("{STORAGE_PREFIX}a1"), forget).await.unwrap();
        stage.wait(60 * SECOND).await;
        let entry = registration(stage, &node).await;
        assert_eq!((entry.boot, entry.accepted_tear, entry.accepted_digest), (boot, Some(at), 7));
    });
}

/// The metadata and the disks of `old` go back to before three nodes were replaced. The local marks of
/// `old` give them away, unless `stop` cuts the power. The other nodes that saw the change are off.
async fn old_metadata_and_old_disks(stage: &Stage, old: &str, stop: fn(&Node), restarts: bool) {
    let kept = stage.commit().await;
    stage.wait(2 * SECOND).await;
    let (meta, old, replaced) = (stage.named("meta"), stage.nodes(old), stage.nodes(REPLACED));
    let (old_image, old_history) = (meta.drive().image(), stored_volume(stage).await.history);
    let images = Vec::from_iter(old.iter().map(|node| node.drive().image()));
    stage.set_partition(&replaced, true);
    let inside = Vec::from_iter(replaced.iter().map(|node| node.id()));
    stage.lose(move |sent| inside.contains(&sent.to));
    let databases = replace_three_nodes_and_commit(stage).await;
    stage.nodes(STAYED).iter().for_each(stop);
    stage.stop_steering();
    stage.set_partition(&replaced, false);
    stage.referee().lose_commits_after(kept);
    stage.referee().log.forget_cuts_after(&old_history);
    meta.drive().restore(&old_image);
    old.iter().zip(&images).for_each(|(node, image)| node.drive().restore(image));
    replaced.iter().for_each(|node| node.resume());
    if restarts {
        replaced.iter().for_each(|node| node.kill());
        stage.restart(&replaced);
    }
    stage.restart(&[&old[..], &[meta, databases[0].clone()]].concat());
    let opens = stage.within(30 * SECOND, || stage.writer().is_some()).await;
    assert!(!opens, "the volume opens without acknowledged commits");
}

#[test]
fn three_old_disks_and_three_replaced_nodes_that_restarted_do_not_confirm_old_metadata() {
    play(six_nodes, async |stage| {
        old_metadata_and_old_disks(stage, STAYED, |node| node.kill(), true).await;
    });
}

#[test]
fn a_writer_with_two_copies_replaces_the_rest_once_they_are_known_to_be_lost() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        let lost = stage.nodes("b1 b2 c1 c2");
        stage.power_off(&lost);
        let _added = [1, 1, 2, 2].map(|zone| stage.add(Kind::Storage, zone));
        let lsn = stage.append(0..3);
        for node in lost.chunks(1) {
            stage.always("the commit waits", 10 * SECOND, || !stage.is_kept(lsn)).await;
            stage.wipe(node);
            stage.restart(node);
        }
        stage.until("the commit is durable", || stage.is_kept(lsn)).await;
    });
}

/// All six answer, so there is no silent disk to wait for.
#[test]
fn metadata_copied_during_a_stall_does_not_make_up_for_three_old_disks() {
    play(six_nodes, async |stage| {
        let (kept, replaced) = (stage.commit().await, stage.nodes(REPLACED));
        stage.wait(2 * SECOND).await;
        replaced.iter().for_each(|node| node.kill());
        stage.wait(5 * SECOND).await;
        let (old, old_history) = (stage.nodes("meta a1 a2 b2"), stored_volume(stage).await.history);
        let images = Vec::from_iter(old.iter().map(|node| node.drive().image()));
        let databases = replace_three_nodes_and_commit(stage).await;
        old.iter().for_each(|node| node.kill());
        stage.referee().lose_commits_after(kept);
        stage.referee().log.forget_cuts_after(&old_history);
        old.iter().zip(&images).for_each(|(node, image)| node.drive().restore(image));
        stage.restart(&[&old[..], &replaced, &databases[..1]].concat());
        let opens = stage.within(30 * SECOND, || stage.writer().is_some()).await;
        assert!(!opens, "the volume opens without acknowledged commits");
        let blockage = stage.blockage().unwrap();
        assert_eq!(blockage.reason, Reason::DoubtfulDisks);
    });
}

/// The copy is from after a power cut, when an operator spoke for the very nodes that are later replaced.
#[test]
fn an_operators_word_for_an_earlier_recovery_does_not_confirm_old_metadata() {
    play(six_nodes, async |stage| {
        stage.power_off(&stage.all());
        let (replaced, databases) = (stage.nodes(REPLACED), stage.of_kind(Kind::Database));
        stage.restart(&[&stage.nodes("meta")[..], &replaced, &databases].concat());
        stage.vouch(&replaced).await;
        stage.restart(&stage.nodes(STAYED));
        let kept = stage.commit().await;
        stage.wait(5 * SECOND).await;
        let deposed = stage.writer().unwrap();
        let old_image = replace_the_nodes_cut_off_with(stage, &deposed, kept).await;
        stage.boot(&deposed);
        restore_and_expect_refusal(stage, &old_image).await;
    });
}

/// The copy has the word, and nothing that came of it.
#[test]
fn old_metadata_is_refused_though_it_was_copied_just_after_an_operators_word() {
    for is_written_back in [false, true] {
        play(six_nodes, async |stage| {
            let (meta, kept) = (stage.named("meta"), stage.commit().await);
            let (replaced, databases) = (stage.nodes(REPLACED), stage.of_kind(Kind::Database));
            stage.wait(2 * SECOND).await;
            stage.power_off(&stage.all());
            stage.restart(&[&stage.nodes("meta")[..], &replaced, &databases].concat());
            stage.vouch(&replaced).await;
            let (old_image, old_history) =
                (meta.drive().image(), stored_volume(stage).await.history);
            stage.power_off(&databases);
            let (store, old_keys) = (&*stage.bystander, stage.bystander.list("").await.unwrap());
            stage.set_partition(&replaced, true);
            let inside = Vec::from_iter(replaced.iter().map(|node| node.id()));
            stage.lose(move |sent| inside.contains(&sent.to));
            stage.restart(&[stage.nodes(STAYED), databases.clone()].concat());
            stage.vouch(&stage.nodes(STAYED)).await;
            replaced.iter().for_each(|node| node.pause());
            let added = [1, 2, 2].map(|zone| stage.add(Kind::Storage, zone));
            stage.declare_lost(&replaced[0]).await;
            let is_repaired = || replaced.iter().all(|node| stage.segments_on(node) == 0);
            stage.until("they are replaced", is_repaired).await;
            stage.commit_many(3).await;
            stage.wait(SECOND).await;

            stage.power_off(&[&databases[..], &added, &stage.nodes(STAYED)].concat());
            stage.wait(SECOND).await;
            stage.referee().lose_commits_after(kept);
            stage.referee().log.forget_cuts_after(&old_history);
            if is_written_back {
                for (key, old) in old_keys.into_iter().filter(|(key, _)| key != CLUSTER_KEY) {
                    let current = store.get(&key).await.unwrap().map(|it| it.version);
                    let _ = store.put_if(&key, current, old.value).await.unwrap();
                }
            } else {
                meta.power_off();
                meta.drive().restore(&old_image);
                stage.boot(&meta);
            }
            stage.stop_steering();
            stage.set_partition(&replaced, false);
            replaced.iter().for_each(|node| node.resume());
            stage.boot(&databases[0]);
            stage.add(Kind::Storage, 0);
            let opens = stage.within(30 * SECOND, || stage.writer().is_some()).await;
            assert!(!opens, "the volume opens without acknowledged commits");
            assert_eq!(stage.blockage().unwrap().reason, Reason::FormerVotersMissing);
        });
    }
}
