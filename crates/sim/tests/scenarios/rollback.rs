//! Old copies of the metadata, alone and together with old disks (R13).

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::future::join;
use ledgerline_log::Lsn;
use ledgerline_meta as meta;
use ledgerline_protocol::BootNumber;
use ledgerline_protocol::codec;
use ledgerline_protocol::feed::Notice;
use ledgerline_protocol::layout::Layout;
use ledgerline_protocol::message::{ReplyBody, RequestBody};
use ledgerline_protocol::metadata::{
    CLUSTER_KEY, CONFIRMED_KEY, CONFIRMED_LAYOUT_KEY, Registration, STORAGE_PREFIX, VOLUME_KEY,
    VolumeState,
};
use ledgerline_protocol::rollback::{LostCommits, Revision};
use ledgerline_sim::cluster::{Kind, Node};
use ledgerline_sim::referee::metadata::Unsure;
use ledgerline_sim::wire::Sent;
use ledgerline_simhost::{DiskImage, Fate};
use ledgerline_volume::admin;
use ledgerline_volume::status::Reason;

use crate::stage::{MILLISECOND, SECOND, Stage, play, play_times, six_nodes, spare_nodes};
use crate::stewardship::empty_the_store;

async fn registration(stage: &Stage, node: &Node) -> Registration {
    let key = format!("{STORAGE_PREFIX}{}", node.name());
    meta::read(&*stage.bystander, &key).await.unwrap().unwrap().value
}

async fn loss_reported_by(stage: &Stage, node: &Node) -> Option<LostCommits> {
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

/// A known limit: a deposed claimant's cut lands on a copy of the store that still names it (W504).
#[test]
#[should_panic(expected = "NoFalseAlarm: a1 says that the log was durable")]
fn a_deposed_claimants_cut_on_old_metadata_raises_no_alarm() {
    play(six_nodes, async |stage| {
        let (meta, writer) = (stage.named("meta"), stage.writer().unwrap());
        let deposed = stage.replicas().remove(0);
        stage.commit().await;
        stage.power_off(&stage.replicas()[1..]);
        let (victim, mut writes) = (deposed.clone(), 0);
        *stage.write_fault.lock() = Some(Box::new(move |machine, key| {
            if machine != victim.id() || key != VOLUME_KEY {
                return None;
            }
            // The first is its claim, and the second its cut.
            writes += 1;
            (writes == 2).then(|| {
                victim.pause();
                Unsure::ArrivesAfter(15 * SECOND)
            })
        }));
        writer.power_off();
        stage.until("it is paused", || deposed.is_paused()).await;
        let old_image = meta.drive().image();
        *stage.write_fault.lock() = None;
        stage.restart(&stage.of_kind(Kind::Database));
        stage.heal_and_audit().await;

        meta.power_off();
        let current_image = meta.drive().image();
        meta.drive().restore(&old_image);
        stage.referee().metadata_is_old = true;
        stage.referee().forget_versions();
        stage.boot(&meta);
        stage.longest_commit(20 * SECOND).await;
        assert_eq!(stored_volume(stage).await.history.cuts().len(), 2, "the cut has landed");
        stage.restart(&stage.nodes("a1"));
        stage.wait(5 * SECOND).await;

        meta.power_off();
        meta.drive().restore(&current_image);
        stage.heal_and_audit().await;
    });
}

/// The witnesses find what those of the last test do: a fork with a lower epoch than theirs, and no commit on it.
/// But this one is open (W504).
#[test]
fn a_returning_zone_reports_its_loss_to_an_idle_volume_of_an_earlier_epoch() {
    play(six_nodes, async |stage| {
        let kept = stage.commit().await;
        stage.wait(2 * SECOND).await;
        let restored = stage.nodes("meta a1 a2");
        let images: Vec<_> = restored.iter().map(|node| node.drive().image()).collect();
        let history = stored_volume(stage).await.history;
        stage.power_off(&stage.storage_in(2));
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

        stage.restart(&witnesses);
        stage.wait(5 * SECOND).await;
        for node in &witnesses {
            assert!(loss_reported_by(stage, node).await.is_some(), "{node:?} reports no loss");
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
pub const STAYED: &str = "a1 a2 b2";

/// The replaced nodes are left paused. Their successors, the metadata store and the database nodes
/// are left off. Gives the database nodes.
async fn replace_three_nodes_and_commit(stage: &Stage) -> Vec<Node> {
    let replaced = stage.nodes(REPLACED);
    replaced.iter().for_each(|node| node.pause());
    let added = [1, 2, 2].map(|zone| stage.add(Kind::Storage, zone));
    let is_repaired = || replaced.iter().all(|node| stage.segments_on(node) == 0);
    stage.until("they are replaced", is_repaired).await;
    stage.commit_many(3).await;
    stage.wait(SECOND).await;
    let databases = stage.of_kind(Kind::Database);
    stage.power_off(&[&databases[..], &added, &stage.nodes("meta")].concat());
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
        // Their successors are not behind the partition, and would tell them of later commits.
        let replaced = Vec::from_iter(stage.nodes(REPLACED).iter().map(|node| node.id()));
        stage.lose(move |sent| replaced.contains(&sent.to));
        let databases = replace_three_nodes_and_commit(stage).await;
        stage.power_off(&stage.nodes(STAYED));
        stage.stop_steering();
        stage.set_partition(&stage.nodes(REPLACED), false);
        stage.referee().lose_commits_after(kept);
        stage.named("meta").drive().restore(&old_image);
        stage.nodes(REPLACED).iter().for_each(|node| node.resume());
        stage.restart(&[stage.named("meta"), databases[0].clone()]);
        stage.add(Kind::Storage, 0);
        let opens = stage.within(30 * SECOND, || stage.writer().is_some()).await;
        assert!(!opens, "the volume opens without acknowledged commits");
        assert_eq!(stage.blockage().unwrap().reason, Reason::StoreRestarted);
    });
}

/// When a new replica first hears the writer.
#[derive(Clone, Copy, PartialEq)]
enum Heard {
    BeforeClaiming,
    /// Its claim has begun to read the store, and has yet to judge it.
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
    let mut witnesses = [&stage.nodes(STAYED)[..], &added, &[writer]].concat();
    let ids = |nodes: &[Node]| Vec::from_iter(nodes.iter().map(|node| node.id()));
    let (inside, outside) = (ids(&witnesses), [ids(&replaced), vec![claimant_id]].concat());
    let is_parted = move |sent: &Sent| {
        let crosses = |from, to| inside.contains(from) && outside.contains(to);
        crosses(&sent.from, &sent.to) || crosses(&sent.to, &sent.from)
    };
    stage.lose(is_parted.clone());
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

    // The old copy does not name this one. It shows the claimant a clock, if that has the writer's map.
    witnesses.retain(|node| *node != added[0]);
    stage.power_off(&witnesses);
    drop(only_answers);
    stage.stop_steering();
    stage.add(Kind::Storage, 0);
    let opens = stage.within(40 * SECOND, || stage.writer().is_some()).await;
    assert!(!opens, "the volume opens without acknowledged commits");
    assert!(gets_map || stage.blockage().unwrap().reason == Reason::StoreRestarted);
}

/// The writer's lease shows that its own layout is current, and not that the store's is (W570).
#[test]
fn old_metadata_is_refused_by_a_replica_that_has_heard_the_writer_but_not_its_map() {
    for heard in [Heard::BeforeClaiming, Heard::WhileReading, Heard::WhileWriting] {
        play(six_nodes, async |stage| hear_a_writer_over_old_metadata(stage, heard, false).await);
    }
}

/// The claim must be held against the map that came with the watch, and not an earlier one (W571).
#[test]
fn old_metadata_is_refused_by_a_claimant_that_gets_the_writers_map_meanwhile() {
    for heard in [Heard::BeforeClaiming, Heard::WhileReading, Heard::WhileWriting] {
        play(six_nodes, async |stage| hear_a_writer_over_old_metadata(stage, heard, true).await);
    }
}

/// The old copy names that writer, which never heard that it was deposed.
#[test]
fn old_metadata_is_refused_by_a_writer_that_was_cut_off_with_the_replaced_nodes() {
    for is_paused in [false, true] {
        play(six_nodes, async |stage| {
            let kept = stage.commit().await;
            stage.wait(2 * SECOND).await;
            let (meta, deposed) = (stage.named("meta"), stage.writer().unwrap());
            let (old_image, replaced) = (meta.drive().image(), stage.nodes(REPLACED));
            let old_history = stored_volume(stage).await.history;
            let side = [&replaced[..], std::slice::from_ref(&deposed)].concat();
            if is_paused {
                deposed.pause();
            }
            let added = [1, 2, 2].map(|zone| stage.add(Kind::Storage, zone));
            stage.set_partition(&side, true);
            // A cut link only holds messages up.
            let inside = Vec::from_iter(side.iter().map(|node| node.id()));
            stage.lose(move |sent| inside.contains(&sent.to) && !inside.contains(&sent.from));
            let is_repaired = || replaced.iter().all(|node| stage.segments_on(node) == 0);
            stage.until("they are replaced", is_repaired).await;
            stage.commit().await;
            stage.wait(10 * SECOND).await;

            let mut others = [stage.of_kind(Kind::Database), stage.nodes(STAYED)].concat();
            others.retain(|node| *node != deposed);
            stage.power_off(&[&others[..], &added, &stage.nodes("meta")].concat());
            stage.referee().lose_commits_after(kept);
            stage.referee().log.forget_cuts_after(&old_history);
            meta.drive().restore(&old_image);
            stage.boot(&meta);
            stage.set_partition(&side, false);
            stage.stop_steering();
            deposed.resume();
            let fourth = stage.add(Kind::Storage, 0);
            stage.wait(60 * SECOND).await;
            let (layout, disk) =
                (stored_volume(stage).await.layout, registration(stage, &fourth).await.id);
            let is_seated = layout.groups.iter().flatten().any(|member| member.voter.node == disk);
            assert!(!is_seated, "the writer goes on without acknowledged commits");
            assert_eq!(stage.blockage().unwrap().reason, Reason::StoreRestarted);
        });
    }
}

/// `deposed` is cut off with three nodes, which its successor replaces before it commits. Then all who
/// know of that are switched off. Gives the store's disk from before.
pub async fn replace_the_nodes_cut_off_with(stage: &Stage, deposed: &Node, kept: Lsn) -> DiskImage {
    let (old_image, replaced) = (stage.named("meta").drive().image(), stage.nodes(REPLACED));
    let old_history = stored_volume(stage).await.history;
    let side = [&replaced[..], std::slice::from_ref(deposed)].concat();
    let added = [1, 2, 2].map(|zone| stage.add(Kind::Storage, zone));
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

pub async fn restore_and_expect_refusal(stage: &Stage, old_image: &DiskImage) {
    restore_and_expect_wait(stage, old_image, Reason::StoreRestarted).await;
}

/// Whichever database node is paused wakes to the old copy.
pub async fn restore_and_expect_wait(stage: &Stage, old_image: &DiskImage, reason: Reason) {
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
    assert_eq!(stage.blockage().unwrap().reason, reason);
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

/// It doubted the store when it claimed, and wakes to replies that would then have settled the doubt.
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
        let vouch = async {
            let reason = || Some(stage.leader()?.status()?.fleet?.blockage?.reason);
            stage.until("its successor asks", || reason() == Some(Reason::StoreRestarted)).await;
            for node in stage.nodes(STAYED) {
                admin::vouch(&*stage.bystander, node.name()).await.unwrap();
            }
        };
        let (old_image, ()) =
            join(replace_the_nodes_cut_off_with(stage, claimant, kept), vouch).await;
        restore_and_expect_refusal(stage, &old_image).await;
    });
}

/// Its machine's wall clock may be set right on waking, or only later.
#[test]
fn old_metadata_is_refused_by_a_writer_whose_clock_stood_still_while_it_was_deposed() {
    for wrong_clocks in ["", "its own", "storage's"] {
        play(six_nodes, async |stage| wake_to_old_metadata(stage, wrong_clocks).await);
    }
}

/// A known limit: to all of them it is as if the store had restarted just as three nodes were lost.
#[test]
#[should_panic(expected = "the volume goes on without acknowledged commits")]
fn old_metadata_is_refused_by_a_writer_though_no_clock_shows_that_it_was_suspended() {
    play(six_nodes, async |stage| wake_to_old_metadata(stage, "its own and storage's").await);
}

async fn wake_to_old_metadata(stage: &Stage, wrong_clocks: &str) {
    let kept = stage.commit().await;
    stage.wait(2 * SECOND).await;
    let (deposed, suspended) = (stage.writer().unwrap(), stage.sim.now());
    stage.referee().stopped_clocks.insert(deposed.id());
    deposed.pause_with_clock();
    let old_image = replace_the_nodes_cut_off_with(stage, &deposed, kept).await;
    let missed = (stage.sim.now() - suspended).as_micros() as i64;
    if wrong_clocks.contains("its own") {
        deposed.jump_wall_clock(-missed);
    }
    if wrong_clocks.contains("storage's") {
        stage.nodes(REPLACED).iter().for_each(|node| node.jump_wall_clock(-missed));
    }
    restore_and_expect_refusal(stage, &old_image).await;
}

/// The store keeps running, and the `chosen` keys are written back to what they were.
async fn put_keys_back_while_only_replaced_nodes_answer(stage: &Stage, chosen: fn(&str) -> bool) {
    put_keys_back_after(stage, chosen, async {}).await;
}

/// `last_event` comes between the last commit and the loss of all who know of it.
pub async fn put_keys_back_after(
    stage: &Stage,
    chosen: fn(&str) -> bool,
    last_event: impl Future<Output = ()>,
) {
    let (store, kept) = (&*stage.bystander, stage.commit().await);
    stage.wait(2 * SECOND).await;
    let (old_keys, replaced) = (store.list("").await.unwrap(), stage.nodes(REPLACED));
    stage.set_partition(&replaced, true);
    let inside = Vec::from_iter(replaced.iter().map(|node| node.id()));
    stage.lose(move |sent| inside.contains(&sent.to));
    let added = [1, 2, 2].map(|zone| stage.add(Kind::Storage, zone));
    let is_repaired = || replaced.iter().all(|node| stage.segments_on(node) == 0);
    stage.until("they are replaced", is_repaired).await;
    stage.commit().await;
    last_event.await;

    let databases = stage.of_kind(Kind::Database);
    stage.power_off(&[&databases[..], &added, &stage.nodes(STAYED)].concat());
    stage.wait(SECOND).await;
    stage.stop_steering();
    stage.set_partition(&replaced, false);
    stage.referee().lose_commits_after(kept);
    for (key, old) in old_keys.into_iter().filter(|(key, _)| chosen(key)) {
        let current = store.get(&key).await.unwrap().map(|it| it.version);
        let _ = store.put_if(&key, current, old.value).await.unwrap();
    }
    stage.boot(&databases[0]);
    stage.add(Kind::Storage, 0);
    let opens = stage.within(30 * SECOND, || stage.writer().is_some()).await;
    assert!(!opens, "the volume opens without acknowledged commits");
    assert_eq!(stage.blockage().unwrap().reason, Reason::StoreRestarted);
}

#[test]
fn old_metadata_is_refused_though_only_the_keys_were_put_back() {
    play(six_nodes, async |stage| {
        put_keys_back_while_only_replaced_nodes_answer(stage, |_| true).await
    });
}

#[test]
fn old_metadata_is_refused_though_only_the_volumes_key_was_put_back() {
    play(six_nodes, async |stage| {
        put_keys_back_while_only_replaced_nodes_answer(stage, |key| key == VOLUME_KEY).await;
    });
}

/// Every value is then what it was when the copy was made.
#[test]
fn old_metadata_is_refused_though_just_the_keys_that_change_were_put_back() {
    play(six_nodes, async |stage| {
        put_keys_back_while_only_replaced_nodes_answer(stage, |key| key != CLUSTER_KEY).await;
    });
}

/// The store has lost its disk, and is given a copy that leaves out the confirmation (W247).
#[test]
fn old_metadata_is_refused_though_an_emptied_store_was_given_it_without_its_confirmation() {
    let choices: [fn(&str) -> bool; 2] =
        [|key| key != CONFIRMED_KEY, |key| !key.starts_with(CONFIRMED_KEY)];
    for chosen in choices {
        play(six_nodes, async |stage| {
            let (store, kept) = (&*stage.bystander, stage.commit().await);
            stage.wait(2 * SECOND).await;
            let (old_keys, deposed) = (store.list("").await.unwrap(), stage.writer().unwrap());
            replace_the_nodes_cut_off_with(stage, &deposed, kept).await;
            deposed.power_off();
            stage.wipe(&stage.nodes("meta"));
            stage.restart(&stage.nodes("meta"));
            stage.wait(2 * SECOND).await;
            for (key, old) in old_keys.into_iter().filter(|(key, _)| chosen(key)) {
                while store.put_if(&key, None, old.value.clone()).await.is_err() {}
            }
            stage.boot(&deposed);
            stage.add(Kind::Storage, 0);
            let opens = stage.within(30 * SECOND, || stage.writer().is_some()).await;
            assert!(!opens, "the volume opens without acknowledged commits");
            assert_eq!(stage.blockage().unwrap().reason, Reason::StoreRestarted);
        });
    }
}

/// Empties the store, and waits until the writer, in putting it back, writes `fatal`. That never arrives.
async fn put_the_store_back_as_far_as(stage: &Stage, fatal: &'static str) {
    let (reach, mut reached) = tokio::sync::mpsc::channel(1);
    *stage.write_fault.lock() = Some(Box::new(move |_, key| {
        (key == fatal).then(|| {
            _ = reach.try_send(());
            Unsure::ArrivesAfter(3600 * SECOND)
        })
    }));
    empty_the_store(stage);
    reached.recv().await;
    stage.power_off(&stage.of_kind(Kind::Database));
    *stage.write_fault.lock() = None;
}

/// The writer dies after it has marked the store as new, before or after it writes the volume (W420).
#[test]
fn old_metadata_is_refused_though_the_store_was_marked_as_new_for_another_value() {
    let choices: [fn(&str) -> bool; 2] =
        [|key| key != CONFIRMED_KEY, |key| !key.starts_with(CONFIRMED_KEY)];
    for fatal in [VOLUME_KEY, CLUSTER_KEY] {
        for chosen in choices {
            play_times(2, six_nodes, async |stage| {
                let interrupted = async {
                    put_the_store_back_as_far_as(stage, fatal).await;
                    stage.referee().forget_metadata();
                };
                put_keys_back_after(stage, chosen, interrupted).await;
            });
        }
    }
}

/// The writer puts the store back, and dies, in the middle of a restore of old keys (W490).
#[test]
fn old_metadata_is_refused_though_the_store_was_marked_as_new_while_it_was_written() {
    play(six_nodes, async |stage| {
        stage.wait(2 * SECOND).await;
        let store = &*stage.bystander;
        let old = store.get(CONFIRMED_LAYOUT_KEY).await.unwrap().unwrap().value;
        let restore_begins = async {
            while store.put_if(CONFIRMED_LAYOUT_KEY, None, old.clone()).await.is_err() {}
            assert_eq!(store.get(CONFIRMED_LAYOUT_KEY).await.unwrap().unwrap().value, old);
        };
        let interrupted = async {
            futures::join!(put_the_store_back_as_far_as(stage, VOLUME_KEY), restore_begins);
            stage.referee().forget_metadata();
        };
        put_keys_back_after(stage, |key| !key.starts_with(CONFIRMED_KEY), interrupted).await;
    });
}

/// A database node starts when a restore has written the `chosen` keys but not yet the volume. It takes
/// the cluster for a new one, marks the store so, and dies.
async fn begin_a_volume_during_a_restore(stage: &Stage, chosen: fn(&str) -> bool) {
    stage.wait(2 * SECOND).await;
    let (store, databases) = (&*stage.bystander, stage.of_kind(Kind::Database));
    let old_keys = store.list("").await.unwrap();
    let restore_begins = async {
        for (key, old) in old_keys.iter().filter(|(key, _)| chosen(key) && *key != VOLUME_KEY) {
            while store.put_if(key, None, old.value.clone()).await.is_err() {}
        }
        stage.boot(&databases[0]);
    };
    let interrupted = async {
        stage.power_off(&databases);
        join(put_the_store_back_as_far_as(stage, VOLUME_KEY), restore_begins).await;
        stage.referee().forget_metadata();
    };
    put_keys_back_after(stage, |key| key == VOLUME_KEY, interrupted).await;
}

#[test]
fn old_metadata_of_a_later_layout_is_refused_though_a_new_volume_was_begun_meanwhile() {
    play(six_nodes, async |stage| {
        let moved = stage.named("a1");
        stage.commit().await;
        moved.power_off();
        moved.change_address();
        stage.boot(&moved);
        stage.wait(5 * SECOND).await;
        begin_a_volume_during_a_restore(stage, |key| key != CONFIRMED_KEY).await;
    });
}

/// The mark is then just what it is when a new cluster's first node has died (W473).
#[test]
fn old_metadata_without_its_layout_is_refused_though_a_new_volume_was_begun_meanwhile() {
    play(six_nodes, async |stage| {
        begin_a_volume_during_a_restore(stage, |key| !key.starts_with(CONFIRMED_KEY)).await;
    });
}

#[test]
fn old_metadata_of_the_first_layout_is_refused_though_a_new_volume_was_begun_meanwhile() {
    play(six_nodes, async |stage| {
        begin_a_volume_during_a_restore(stage, |key| key != CONFIRMED_KEY).await;
    });
}

/// No writer has confirmed the store yet, so only its mark speaks for it.
#[test]
fn three_copies_suffice_for_a_new_process_if_the_writer_has_just_put_the_store_back() {
    play(six_nodes, async |stage| {
        let acknowledged = stage.commit().await;
        put_the_store_back_as_far_as(stage, CLUSTER_KEY).await;
        stage.power_off(&stage.nodes(STAYED));
        stage.restart(&stage.of_kind(Kind::Database));
        stage.add(Kind::Storage, 0);
        stage.commit().await;
        assert_eq!(stage.last_cut(), acknowledged);
    });
}

/// A known limit: the store never restarts, but the last write of one confirmation lands after the layout
/// has changed again (W502).
#[test]
#[should_panic(expected = "recovery waits for an operator")]
fn three_copies_suffice_for_a_new_process_though_a_confirmation_landed_late() {
    play(six_nodes, async |stage| {
        stage.wait(2 * SECOND).await;
        let mut writes = 0;
        *stage.write_fault.lock() = Some(Box::new(move |_, key| {
            if key != CONFIRMED_KEY {
                return None;
            }
            writes += 1;
            (writes > 1).then(|| Unsure::ArrivesAfter(if writes == 2 { 8 } else { 3600 } * SECOND))
        }));
        stage.add(Kind::Storage, 0);
        stage.wait(3 * SECOND).await;
        stage.add(Kind::Storage, 1);
        stage.wait(10 * SECOND).await;

        stage.power_off(&[stage.nodes("c1 c2"), vec![stage.voters(0)[0].clone()]].concat());
        stage.restart(&stage.of_kind(Kind::Database));
        *stage.write_fault.lock() = None;
        let opens = stage.within(60 * SECOND, || stage.writer().is_some()).await;
        assert!(opens, "recovery waits for an operator: {}", stage.describe());
    });
}

/// Each write lands after its sender has stopped waiting, and a confirmation must finish all the same (W503).
#[test]
fn old_metadata_is_refused_though_every_write_of_the_writer_timed_out() {
    let choices: [fn(&str) -> bool; 2] = [|key| key == VOLUME_KEY, |key| key != CLUSTER_KEY];
    for chosen in choices {
        play(six_nodes, async |stage| {
            stage.wait(2 * SECOND).await;
            let writer = stage.writer().unwrap().id();
            *stage.write_fault.lock() =
                Some(Box::new(move |machine, _| (machine == writer).then_some(Unsure::Lands)));
            let ends = async {
                stage.wait(20 * SECOND).await;
                *stage.write_fault.lock() = None;
            };
            put_keys_back_after(stage, chosen, ends).await;
        });
    }
}

/// It was paused at one of the three writes that confirm a layout (W248).
#[test]
fn a_deposed_writer_leaves_its_successors_confirmation_alone() {
    for step in 0..3 {
        play(six_nodes, async |stage| {
            let (store, deposed) = (&*stage.bystander, stage.writer().unwrap());
            let (victim, mut writes) = (deposed.clone(), 0);
            *stage.write_fault.lock() = Some(Box::new(move |machine, key| {
                if machine == victim.id() && key.starts_with(CONFIRMED_KEY) {
                    if writes == step {
                        victim.pause_with_clock();
                    }
                    writes += 1;
                }
                None
            }));
            stage.referee().stopped_clocks.insert(deposed.id());
            stage.add(Kind::Storage, 0);
            stage.until("it is paused", || deposed.is_paused()).await;
            let is_succeeded = || stage.recorded().unwrap().leader.name != deposed.name();
            stage.until("it has a successor", is_succeeded).await;
            stage.add(Kind::Storage, 1);
            stage.wait(10 * SECOND).await;

            let confirmation = async || {
                let read = async |key| meta::read::<u64>(store, key).await.unwrap().unwrap().value;
                (read(CONFIRMED_KEY).await, read(CONFIRMED_LAYOUT_KEY).await)
            };
            let successors = confirmation().await;
            assert_eq!(successors.1, stored_volume(stage).await.settled_layout());
            deposed.resume();
            stage.wait(5 * SECOND).await;
            assert_eq!(confirmation().await, successors);
            *stage.write_fault.lock() = None;
        });
    }
}

/// The writer dies with a zone and a node, and the metadata store is off for so long.
async fn lose_three_nodes_and_restart_the_store(stage: &Stage, seconds: u32) -> Lsn {
    let (acknowledged, meta) = (stage.commit().await, stage.named("meta"));
    stage.power_off(&[stage.nodes(STAYED), vec![stage.writer().unwrap(), meta.clone()]].concat());
    stage.wait(seconds * SECOND).await;
    stage.boot(&meta);
    stage.add(Kind::Storage, 0);
    acknowledged
}

/// To the claimant this is the same as the test before.
#[test]
fn three_copies_need_an_operators_word_if_the_store_has_restarted_unseen() {
    play(six_nodes, async |stage| {
        let acknowledged = lose_three_nodes_and_restart_the_store(stage, 15).await;
        let reason = || stage.blockage().map(|it| it.reason);
        stage.until("it says why it waits", || reason() == Some(Reason::StoreRestarted)).await;
        for node in stage.nodes(REPLACED) {
            admin::vouch(&*stage.bystander, node.name()).await.unwrap();
        }
        stage.commit().await;
        assert_eq!(stage.last_cut(), acknowledged);
    });
}

#[test]
fn three_copies_suffice_for_a_replica_that_has_watched_the_store_restart() {
    play(six_nodes, async |stage| {
        lose_three_nodes_and_restart_the_store(stage, 4).await;
        stage.commit().await;
    });
}

/// Making a fourth copy takes long, and the node that began it may not last.
#[test]
fn three_copies_suffice_for_a_new_process_if_a_claimant_has_watched_the_store_restart() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        let (meta, epoch) = (stage.named("meta"), stage.epoch());
        stage.power_off(&[stage.nodes(STAYED), vec![stage.writer().unwrap()]].concat());
        stage.restart(&[meta]);
        stage.until("a replica claims", || stage.epoch() > epoch).await;
        stage.wait(2 * SECOND).await;
        stage.restart(&stage.of_kind(Kind::Database));
        stage.add(Kind::Storage, 0);
        stage.commit().await;
    });
}

/// The writer is cut off while the store and a replica restart. The replica hears it again, before it
/// claims or while its claim is under way. Then the writer is lost with a zone and a node, and the
/// claimant restarts once it has had time to confirm the store.
async fn restart_a_claimant_that_heard_the_writer(stage: &Stage, while_claiming: bool) {
    stage.commit().await;
    let (writer, meta, epoch) = (stage.writer().unwrap(), stage.named("meta"), stage.epoch());
    let claimant = stage.replicas()[0].clone();
    let (writer_id, meta_id, claimant_id) = (writer.id(), meta.id(), claimant.id());
    stage.lose(move |sent| sent.from == writer_id);
    stage.power_off(&stage.replicas());
    stage.restart(&[meta, claimant.clone()]);
    if while_claiming {
        let (propose, mut proposed) = tokio::sync::mpsc::channel(1);
        *stage.write_fault.lock() = Some(Box::new(move |machine, key| {
            if machine == claimant_id && key == VOLUME_KEY {
                _ = propose.try_send(());
            }
            None
        }));
        proposed.recv().await;
    }
    stage.lose(move |sent| sent.from == meta_id && (sent.to == writer_id || while_claiming));
    stage.until("the replica hears the writer", || stage.serves(&claimant)).await;
    assert_eq!(stage.epoch(), epoch);

    stage.power_off(&[stage.nodes(STAYED), vec![writer]].concat());
    stage.stop_steering();
    stage.until("the replica claims", || stage.epoch() > epoch).await;
    stage.wait(3 * SECOND).await;
    stage.restart(&[claimant]);
    stage.add(Kind::Storage, 0);
    let opens = stage.within(60 * SECOND, || stage.writer().is_some()).await;
    let is_in_doubt = stage.blockage().is_some_and(|it| it.reason == Reason::StoreRestarted);
    assert!(!is_in_doubt, "the store is still in doubt: {}", stage.describe());
    assert!(opens);
}

#[test]
fn three_copies_suffice_for_a_new_process_if_a_claimant_heard_the_writer_before_claiming() {
    play(six_nodes, async |stage| restart_a_claimant_that_heard_the_writer(stage, false).await);
}

/// A known limit: a claim that began in doubt discards the watch that has begun since (W506).
#[test]
#[should_panic(expected = "the store is still in doubt")]
fn three_copies_suffice_for_a_new_process_if_a_claimant_heard_the_writer_while_claiming() {
    play(six_nodes, async |stage| restart_a_claimant_that_heard_the_writer(stage, true).await);
}

/// A known limit: the zone has etcd's leader and the only replica, and an election looks like a restore.
#[test]
#[should_panic(expected = "it waits for an operator")]
fn three_copies_suffice_if_the_store_holds_an_election_as_every_database_node_is_lost() {
    for seconds in [0, 3, 8, 60] {
        play(six_nodes, async |stage| {
            let (acknowledged, databases) = (stage.commit().await, stage.of_kind(Kind::Database));
            stage.wait(2 * SECOND).await;
            stage
                .power_off(&[stage.nodes(STAYED), stage.nodes("meta"), databases.clone()].concat());
            stage.wait(2 * SECOND).await;
            stage.restart(&stage.nodes("meta"));
            stage.wait(seconds * SECOND).await;
            stage.restart(&databases[..1]);
            stage.add(Kind::Storage, 0);
            let opens = stage.within(60 * SECOND, || stage.writer().is_some()).await;
            assert!(opens, "it waits for an operator: {}", stage.describe());
            assert_eq!(stage.last_cut(), acknowledged);
        });
    }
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

#[test]
fn three_copies_suffice_for_a_new_process_if_a_writer_has_seen_the_store_restart() {
    play(six_nodes, async |stage| {
        stage.restart(&stage.nodes("meta"));
        stage.wait(5 * SECOND).await;
        stage.power_off(&stage.nodes(STAYED));
        stage.restart(&stage.of_kind(Kind::Database));
        stage.add(Kind::Storage, 0);
        stage.commit().await;
    });
}

/// The store never restarts. The writer is paused at each step of confirming it, and wakes up deposed (W440).
#[test]
fn three_copies_suffice_for_a_new_process_though_a_deposed_writer_confirmed_the_store_late() {
    for step in 0..16 {
        play_times(1, six_nodes, async |stage| {
            let (deposed, epoch) = (stage.writer().unwrap(), stage.epoch());
            let confirmation = async || stage.bystander.get(CONFIRMED_KEY).await.unwrap();
            let first = confirmation().await;
            stage.add(Kind::Storage, 0);
            while confirmation().await == first {}
            stage.wait(step * MILLISECOND / 2).await;
            deposed.pause();
            stage.until("a replica claims", || stage.epoch() > epoch).await;
            stage.add(Kind::Storage, 1);
            stage.wait(6 * SECOND).await;
            deposed.resume();
            stage.wait(2 * SECOND).await;

            let lost = stage.nodes("c1 c2");
            stage.power_off(&[lost, vec![stage.voters(0)[0].clone()]].concat());
            stage.restart(&stage.of_kind(Kind::Database));
            let opens = stage.within(60 * SECOND, || stage.writer().is_some()).await;
            assert!(opens, "step {step} waits for an operator: {}", stage.describe());
        });
    }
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
            stage.until("three are replaced", || are_replaced(&replaced[1..])).await;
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
        admin::accept_tear(store, ledgerline_protocol::cut::Tear { at, digest: 7 }).await.unwrap();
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
fn disks_that_are_known_to_be_old_do_not_confirm_old_metadata() {
    for old in ["a1", "a1 b2", STAYED] {
        play(six_nodes, async |stage| {
            old_metadata_and_old_disks(stage, old, |node| node.kill(), false).await;
            assert_eq!(stage.blockage().unwrap().reason, Reason::StoreRestarted);
        });
    }
}

#[test]
fn an_old_disk_on_a_machine_that_has_rebooted_does_not_confirm_old_metadata() {
    for restarts in [false, true] {
        play(six_nodes, async |stage| {
            old_metadata_and_old_disks(stage, "a1", |node| node.power_off(), restarts).await;
            assert_eq!(stage.blockage().unwrap().reason, Reason::StoreRestarted);
        });
    }
}

/// A known limit: five replies are enough, since a power cut that kills a disk must need no operator.
#[test]
#[should_panic(expected = "the volume opens without acknowledged commits")]
fn two_old_disks_on_machines_that_have_rebooted_do_not_confirm_old_metadata() {
    play(six_nodes, async |stage| {
        old_metadata_and_old_disks(stage, "a1 b2", |node| node.power_off(), true).await;
    });
}

#[test]
fn three_old_disks_and_three_replaced_nodes_that_restarted_do_not_confirm_old_metadata() {
    play(six_nodes, async |stage| {
        old_metadata_and_old_disks(stage, STAYED, |node| node.kill(), true).await;
        let said = stage.blockage().unwrap().to_string();
        assert!(said.contains("nor the metadata store to one from before"), "{said}");
    });
}

#[test]
fn a_writer_with_two_copies_replaces_the_rest_once_one_of_them_is_known_to_be_lost() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        let lost = stage.nodes("b1 b2 c1 c2");
        stage.power_off(&lost);
        let _added = [1, 1, 2, 2].map(|zone| stage.add(Kind::Storage, zone));
        let lsn = stage.append(0..3);
        stage.always("the commit waits", 20 * SECOND, || !stage.is_kept(lsn)).await;
        stage.wipe(&lost[..1]);
        stage.restart(&lost[..1]);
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
        assert!(blockage.doubt.unwrap().store_restarted);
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

/// The copy has the word, and nothing that came of it. A word that is given afresh still counts.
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
            let is_repaired = || replaced.iter().all(|node| stage.segments_on(node) == 0);
            stage.until("they are replaced", is_repaired).await;
            stage.commit_many(3).await;
            stage.wait(SECOND).await;

            stage.power_off(&[&databases[..], &added, &stage.nodes(STAYED)].concat());
            stage.wait(SECOND).await;
            stage.stop_steering();
            stage.set_partition(&replaced, false);
            stage.referee().lose_commits_after(kept);
            stage.referee().log.forget_cuts_after(&old_history);
            replaced.iter().for_each(|node| node.resume());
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
            stage.boot(&databases[0]);
            stage.add(Kind::Storage, 0);
            let opens = stage.within(30 * SECOND, || stage.writer().is_some()).await;
            assert!(!opens, "the volume opens without acknowledged commits");
            assert_eq!(stage.blockage().unwrap().reason, Reason::StoreRestarted);

            for node in &replaced {
                admin::vouch(store, node.name()).await.unwrap();
            }
            stage.await_writer().await;
        });
    }
}

/// The copy names the learners. They are seated, and take a commit that no old voter among those
/// that later answer has. But they hear neither of their seats, nor that the commit is durable.
#[test]
fn old_metadata_from_during_a_repair_keeps_a_commit_that_only_the_newcomers_can_show() {
    play(six_nodes, async |stage| {
        let earlier = stage.commit().await;
        stage.wait(2 * SECOND).await;
        let (meta, replaced, behind) =
            (stage.named("meta"), stage.nodes(REPLACED), stage.named("a1"));
        let added = [1, 2, 2].map(|zone| stage.add(Kind::Storage, zone));
        stage.set_partition(&replaced, true);
        let away = Vec::from_iter(replaced.iter().map(|node| node.id()));
        let (unreached, behind) = (away.clone(), behind.id());
        // Without a third witness none is seated, so all three become ready and are seated together.
        stage.lose(move |sent| {
            unreached.contains(&sent.to)
                || sent.to == behind && matches!(sent.ask(), Some(RequestBody::Assign(_)))
        });
        let members = || stage.recorded().unwrap().layout.groups.concat();
        let learners = || members().iter().filter(|member| member.learner.is_some()).count();
        stage.until("half of the seats have newcomers", || 2 * learners() == members().len()).await;
        stage.wait(3 * SECOND).await;
        let (old_image, copied) = (meta.drive().image(), stage.recorded().unwrap().layout.version);

        stage.stop_steering();
        let unaware = Vec::from_iter(added.iter().map(|node| node.id()).chain([behind]));
        stage.lose(move |sent| {
            let is_news = match sent.ask() {
                Some(RequestBody::Assign(assign)) => assign.id.layout_version > copied,
                Some(RequestBody::Append(append)) => {
                    append.durable > earlier || sent.to == behind && !append.batches.is_empty()
                }
                Some(RequestBody::CatchUp(_) | RequestBody::Deliver { .. }) => true,
                _ => false,
            };
            away.contains(&sent.to) || unaware.contains(&sent.to) && is_news
        });
        stage.until("they are seated", || learners() == 0).await;
        let acknowledged = stage.commit().await;

        let databases = stage.of_kind(Kind::Database);
        stage.power_off(&[&databases[..], &stage.nodes("meta a2 b2")].concat());
        stage.wait(SECOND).await;
        stage.stop_steering();
        stage.set_partition(&replaced, false);
        stage.referee().forget_metadata();
        meta.drive().restore(&old_image);
        stage.restart(&[meta, databases[0].clone()]);
        stage.commit().await;
        assert_eq!(stage.last_cut(), acknowledged);
    });
}

/// The replica sees just what it does when the store restarts as three nodes and the writer are lost.
/// So it is the commit that must wait.
#[test]
fn old_metadata_is_refused_by_a_replica_that_was_cut_off_for_under_ten_seconds() {
    play(six_nodes, async |stage| {
        let (meta, kept) = (stage.named("meta"), stage.commit().await);
        let (replaced, replica) = (stage.nodes(REPLACED), stage.replicas().remove(0));
        stage.wait(2 * SECOND).await;
        let old_image = meta.drive().image();
        let added = [1, 2, 2].map(|zone| stage.add(Kind::Storage, zone));
        let side = [&replaced[..], std::slice::from_ref(&replica)].concat();
        stage.set_partition(&side, true);
        let inside = Vec::from_iter(side.iter().map(|node| node.id()));
        stage.lose(move |sent| inside.contains(&sent.to) != inside.contains(&sent.from));
        // A cut link would deliver the writer's feed once it is mended.
        let writer = stage.writer().unwrap().id();
        let _deaf = (stage.sim.net())
            .tamper(replica.id(), move |it| (it.from != writer).then(|| it.message.clone()));
        stage.commit().await;

        let mut others = [stage.of_kind(Kind::Database), stage.nodes(STAYED)].concat();
        others.retain(|node| *node != replica);
        stage.power_off(&[&others[..], &added, &stage.nodes("meta")].concat());
        stage.referee().lose_commits_after(kept);
        meta.drive().restore(&old_image);
        stage.boot(&meta);
        stage.set_partition(&side, false);
        stage.stop_steering();
        stage.add(Kind::Storage, 0);
        let opens = stage.within(30 * SECOND, || stage.writer().is_some()).await;
        assert!(!opens, "the volume opens without acknowledged commits");
    });
}

/// A known limit: the store's machine is put back with its memory, or etcd comes to the same id and term
/// and refuses its status (W241). Here the confirmation is made to fit the new incarnation instead.
#[test]
#[should_panic(expected = "the volume opens without acknowledged commits")]
fn old_metadata_is_refused_though_the_restore_left_the_incarnation_as_it_was() {
    play(six_nodes, async |stage| {
        let (store, kept) = (&*stage.bystander, stage.commit().await);
        stage.wait(2 * SECOND).await;
        let (meta, deposed) = (stage.named("meta"), stage.writer().unwrap());
        let incarnation = async || {
            let written = store.get(CLUSTER_KEY).await.unwrap().unwrap().version;
            store.incarnation().await.unwrap().wrapping_add(written.0.rotate_left(32))
        };
        let before = incarnation().await;
        let old_image = replace_the_nodes_cut_off_with(stage, &deposed, kept).await;
        deposed.power_off();
        meta.drive().restore(&old_image);
        stage.boot(&meta);
        while store.incarnation().await.is_err() {}
        let change = before ^ incarnation().await;
        meta::update(store, CONFIRMED_KEY, |it: Option<u64>| Some(it? ^ change)).await.unwrap();
        stage.boot(&deposed);
        stage.add(Kind::Storage, 0);
        let opens = stage.within(30 * SECOND, || stage.writer().is_some()).await;
        assert!(!opens, "the volume opens without acknowledged commits");
    });
}

/// The store is restored between any two of the reads by which a node judges it.
#[test]
fn old_metadata_is_refused_by_a_node_that_began_to_read_the_store_while_it_was_empty() {
    for (is_new_process, replies) in
        [true, false].into_iter().flat_map(|it| (1..16).map(move |n| (it, n)))
    {
        play_times(1, six_nodes, async |stage| {
            let (meta, kept) = (stage.named("meta"), stage.commit().await);
            stage.wait(2 * SECOND).await;
            let deposed = stage.writer().unwrap();
            let old_image = replace_the_nodes_cut_off_with(stage, &deposed, kept).await;
            if is_new_process {
                // It learns whom to suspect, and cannot ask storage about that yet.
                stage.lose(|sent| sent.ask().is_some());
                meta.drive().restore(&old_image);
                stage.restart(&[meta.clone(), deposed.clone()]);
                stage.wait(SECOND).await;
                meta.power_off();
                stage.stop_steering();
            }
            meta.drive().wipe();
            stage.boot(&meta);
            stage.wait(3 * SECOND).await;
            let (link, seen) = ((meta.id(), deposed.id()), Arc::new(AtomicUsize::new(0)));
            let counted = seen.clone();
            stage.lose(move |it| {
                (it.from, it.to) == link && counted.fetch_add(1, Relaxed) >= replies
            });
            stage.until("a reply is lost", || seen.load(Relaxed) > replies).await;
            stage.stop_steering();
            restore_and_expect_refusal(stage, &old_image).await;
        });
    }
}
