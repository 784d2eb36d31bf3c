//! A node's watch excuses no value from before the layout that it rests on (R13).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_log::{Epoch, Lsn};
use ledgerline_protocol::codec;
use ledgerline_protocol::feed::Notice;
use ledgerline_protocol::message::ReplyBody;
use ledgerline_protocol::metadata::{
    CLUSTER_KEY, CONFIRMED_LAYOUT_KEY, DATABASE_PREFIX, STORAGE_PREFIX, VOLUME_KEY, VolumeState,
};
use ledgerline_sim::cluster::{Kind, Node};
use ledgerline_sim::referee::metadata::Unsure;
use ledgerline_sim::wire::Sent;
use ledgerline_simhost::Fate;
use ledgerline_volume::admin;
use ledgerline_volume::status::{Reason, Role};

use crate::rollback::{
    REPLACED, STAYED, replace_the_nodes_cut_off_with, restore_and_expect_refusal,
    restore_and_expect_wait, stored_volume,
};
use crate::stage::{
    MILLISECOND, SECOND, Stage, disjoint_groups, play, play_from_the_start, play_times, six_nodes,
};

/// Cuts three nodes off, with `bystanders`, and commits once they are replaced. Gives the storage nodes that know of it.
async fn replace_three_nodes(stage: &Stage, bystanders: &[Node]) -> Vec<Node> {
    let replaced = stage.nodes(REPLACED);
    let inside = Vec::from_iter(replaced.iter().chain(bystanders).map(|node| node.id()));
    stage.lose(move |sent| inside.contains(&sent.to) != inside.contains(&sent.from));
    let added = [1, 2, 2].map(|zone| stage.add(Kind::Storage, zone));
    let is_repaired = || replaced.iter().all(|node| stage.segments_on(node) == 0);
    stage.until("they are replaced", is_repaired).await;
    stage.commit().await;
    stage.wait(10 * SECOND).await;
    [&stage.nodes(STAYED)[..], &added].concat()
}

/// The replica had the writer's map, but the old copy no longer looks older than that (W572).
#[test]
fn old_metadata_is_refused_by_a_replica_that_has_watched_a_claimant_count_its_layout_up() {
    play(six_nodes, async |stage| {
        let (meta, kept) = (stage.named("meta"), stage.commit().await);
        stage.wait(2 * SECOND).await;
        let (old_image, learner) = (meta.drive().image(), stage.replicas().remove(0));
        learner.power_off();
        // A replica that had applied the commits would miss them.
        let replicas = Vec::from_iter(stage.replicas().iter().map(|node| node.id()));
        let no_log = stage.sim.net().tamper(stage.writer().unwrap().id(), move |it| {
            let is_log =
                matches!(codec::decode(it.message), Ok(Notice::Batches { .. } | Notice::Skip(_)));
            let is_to_replica = replicas.contains(&it.to);
            (!is_log || !is_to_replica).then(|| it.message.clone())
        });
        let witnesses = replace_three_nodes(stage, &[]).await;
        let witnessed = stage.recorded().unwrap().layout.version;

        stage.power_off(&[&witnesses[..], &[stage.writer().unwrap(), meta.clone()]].concat());
        drop(no_log);
        meta.drive().restore(&old_image);
        stage.referee().lose_commits_after(kept);
        stage.stop_steering();
        stage.restart(&[meta, learner.clone()]);
        // Each changes the layout, and none can be a fourth copy, as zone c has its two.
        while stored_volume(stage).await.layout.version <= witnessed {
            stage.add(Kind::Storage, 2);
            stage.wait(2 * SECOND).await;
        }
        learner.power_off();
        stage.add(Kind::Storage, 0);
        let opens = stage.within(40 * SECOND, || stage.writer().is_some()).await;
        assert!(!opens, "the volume opens without acknowledged commits");
        assert_eq!(stage.blockage().unwrap().reason, Reason::StoreRestarted);
    });
}

/// `claimant` counts the old copy's layout up past `witnessed` while `replica` is paused, and dies.
/// The replica wakes with the watch that it has had `since` then.
async fn wake_to_a_counted_up_copy(
    stage: &Stage,
    [replica, claimant]: [&Node; 2],
    witnessed: u64,
    since: Duration,
) {
    stage.boot(claimant);
    while stored_volume(stage).await.layout.version <= witnessed {
        stage.add(Kind::Storage, 2);
        stage.wait(SECOND / 4).await;
    }
    claimant.power_off();
    assert!(stage.sim.now() - since < 9 * SECOND, "its watch lapses, which alone makes it doubt");
    replica.resume();
    stage.add(Kind::Storage, 0);
    let opens = stage.within(40 * SECOND, || stage.writer().is_some()).await;
    assert!(!opens, "the volume opens without acknowledged commits");
    assert_eq!(stage.blockage().unwrap().reason, Reason::StoreRestarted);
}

/// It never finds the copy old, which would end its watch (W578), so only the layout that the watch rests on is left (W572).
#[test]
fn old_metadata_is_refused_by_a_replica_that_was_paused_while_its_layout_was_counted_up() {
    play(six_nodes, async |stage| {
        let (meta, kept) = (stage.named("meta"), stage.commit().await);
        stage.wait(2 * SECOND).await;
        let (old_image, writer) = (meta.drive().image(), stage.writer().unwrap());
        let (claimant, replica) = (stage.replicas().remove(0), stage.replicas().remove(1));
        claimant.power_off();
        let no_log = stage.sim.net().tamper(writer.id(), {
            let id = replica.id();
            move |it| {
                let is_log = matches!(
                    codec::decode(it.message),
                    Ok(Notice::Batches { .. } | Notice::Skip(_))
                );
                (!is_log || it.to != id).then(|| it.message.clone())
            }
        });
        let witnesses = replace_three_nodes(stage, &[]).await;
        let (witnessed, since) = (stage.recorded().unwrap().layout.version, stage.sim.now());

        replica.pause();
        stage.power_off(&[&witnesses[..], &[writer, meta.clone()]].concat());
        drop(no_log);
        meta.drive().restore(&old_image);
        stage.referee().lose_commits_after(kept);
        stage.stop_steering();
        stage.boot(&meta);
        wake_to_a_counted_up_copy(stage, [&replica, &claimant], witnessed, since).await;
    });
}

/// `absent` is cut off while three nodes are replaced. It then finds the store confirmed, which goes back
/// before it reads the volume again. Several of its tasks read that, and only the `chosen` read is answered at first.
async fn judge_the_store_just_before_it_goes_back(stage: &Stage, absent: Node, chosen: usize) {
    let kept = stage.commit().await;
    stage.wait(2 * SECOND).await;
    let meta = stage.named("meta");
    let (old_image, old) = (meta.drive().image(), stored_volume(stage).await);
    let witnesses = replace_three_nodes(stage, std::slice::from_ref(&absent)).await;
    let mut others = [stage.of_kind(Kind::Database), witnesses].concat();
    others.retain(|node| *node != absent);
    stage.power_off(&others);

    let store = meta.id();
    let (mut reads, mut lost, mut is_judging) = (0, BTreeSet::new(), false);
    let (judge, mut judged) = tokio::sync::mpsc::channel(1);
    let few_reads = stage.sim.net().tamper(absent.id(), move |it| {
        let has = |text: &str| it.message.windows(text.len()).any(|part| part == text.as_bytes());
        is_judging |= it.to == store && has(CONFIRMED_LAYOUT_KEY) && reads >= chosen;
        if it.to == store && has(VOLUME_KEY) && !lost.contains(it.message) {
            reads += 1;
            if std::mem::take(&mut is_judging) {
                _ = judge.try_send(());
            } else if reads != chosen {
                lost.insert(it.message.clone());
            }
        }
        (!lost.contains(it.message)).then(|| it.message.clone())
    });
    stage.stop_steering();
    stage.within(20 * SECOND, || judged.try_recv().is_ok()).await;
    stage.wait(SECOND / 5).await;
    meta.power_off();
    drop(few_reads);

    stage.referee().lose_commits_after(kept);
    stage.referee().log.forget_cuts_after(&old.history);
    meta.drive().restore(&old_image);
    stage.boot(&meta);
    stage.add(Kind::Storage, 0);
    stage.wait(60 * SECOND).await;
    let stored = stored_volume(stage).await;
    let voters = |state: &VolumeState| state.layout.groups[0].map(|member| member.voter);
    assert_eq!(voters(&stored), voters(&old), "the volume goes on without acknowledged commits");
    // If the chosen read gave it the true map, it does not even claim.
    assert!(
        stored.epoch == old.epoch || stage.blockage().unwrap().reason == Reason::StoreRestarted
    );
}

/// The confirmation spoke for the value that it was read with, and the replica's map is older (W573).
#[test]
fn old_metadata_is_refused_by_a_replica_that_has_just_found_a_later_value_confirmed() {
    for chosen in 1..=4 {
        play_times(3, six_nodes, async |stage| {
            let replica = stage.replicas().remove(0);
            judge_the_store_just_before_it_goes_back(stage, replica, chosen).await;
        });
    }
}

#[test]
fn old_metadata_is_refused_by_a_deposed_writer_that_has_just_found_a_later_value_confirmed() {
    for chosen in 1..=4 {
        play_times(3, six_nodes, async |stage| {
            judge_the_store_just_before_it_goes_back(stage, stage.writer().unwrap(), chosen).await;
        });
    }
}

/// Pauses the first node that writes the volume's value from now on, once that has arrived but is not answered.
async fn pause_in_the_next_write(stage: &Stage) -> Node {
    let before = stage.bystander.get(VOLUME_KEY).await.unwrap().map(|it| it.version);
    let (propose, mut proposed) = tokio::sync::mpsc::channel(1);
    *stage.write_fault.lock() = Some(Box::new(move |machine, key| {
        if key == VOLUME_KEY {
            _ = propose.try_send(machine);
        }
        None
    }));
    let (node, store) = (stage.node(proposed.recv().await.unwrap()), stage.named("meta").id());
    let answer = [store, node.id()];
    stage.steer(
        move |sent| {
            if [sent.from, sent.to] == answer { Fate::Delay(SECOND / 5) } else { Fate::Pass }
        },
    );
    while stage.bystander.get(VOLUME_KEY).await.unwrap().map(|it| it.version) == before {
        stage.wait(MILLISECOND).await;
    }
    node.pause();
    stage.stop_steering();
    node
}

/// The word was for the store as it was when the claim began (W574).
#[test]
fn old_metadata_is_refused_by_a_claimant_that_read_an_operators_word_before_the_restore() {
    play(six_nodes, async |stage| {
        let kept = stage.commit().await;
        stage.wait(2 * SECOND).await;
        let (meta, databases) = (stage.named("meta"), stage.of_kind(Kind::Database));
        stage.power_off(&[&databases[..], std::slice::from_ref(&meta)].concat());
        stage.boot(&meta);
        stage.wait(SECOND).await;
        for node in stage.of_kind(Kind::Storage) {
            admin::vouch(&*stage.bystander, node.name()).await.unwrap();
        }
        stage.boot(&databases[0]);
        let claimant = pause_in_the_next_write(stage).await;
        stage.wait(SECOND).await;
        stage.boot(&databases[1]);
        let old_image = replace_the_nodes_cut_off_with(stage, &claimant, kept).await;
        restore_and_expect_refusal(stage, &old_image).await;
    });
}

/// It found the store empty, which begins no watch, so it had none that could lapse (W575).
#[test]
fn old_metadata_is_refused_by_the_node_that_made_the_volume_and_never_had_a_lease() {
    play_from_the_start(6, six_nodes, async |stage| {
        let rivals = stage.of_kind(Kind::Database).split_off(1);
        stage.power_off(&rivals);
        let maker = stage.of_kind(Kind::Database).remove(0);
        // It wakes to the reports of all six nodes.
        let (report, mut reported) = tokio::sync::mpsc::channel(1);
        stage.steer(move |sent| {
            if !matches!(sent.answer(), Some(ReplyBody::Report(_))) {
                return Fate::Pass;
            }
            _ = report.try_send(());
            Fate::Delay(20 * MILLISECOND)
        });
        reported.recv().await;
        stage.wait(15 * MILLISECOND).await;
        maker.pause();
        stage.stop_steering();
        // No boot has been checked yet, so three nodes are not enough for a rival.
        for node in stage.nodes(STAYED) {
            admin::vouch(&*stage.bystander, node.name()).await.unwrap();
        }
        stage.restart(&rivals);
        stage.wait(SECOND / 10).await;
        let old_image = replace_the_nodes_cut_off_with(stage, &maker, Lsn::default()).await;
        // It claims again, and the old copy knows of no checked boot.
        restore_and_expect_wait(stage, &old_image, Reason::DoubtfulDisks).await;
    });
}

/// Its first write landed late, and it was paused as it marked the store for a second. It began its
/// watch again when it woke, and then found the first write in the old copy (W577).
#[test]
fn old_metadata_is_refused_by_a_node_that_was_paused_in_its_second_attempt_to_make_the_volume() {
    play_from_the_start(6, six_nodes, async |stage| {
        let rivals = stage.of_kind(Kind::Database).split_off(1);
        stage.power_off(&rivals);
        let (maker, store) = (stage.of_kind(Kind::Database).remove(0), stage.named("meta").id());
        let (write, mut written) = tokio::sync::mpsc::channel(1);
        *stage.write_fault.lock() = Some(Box::new(move |_, key| {
            (key == VOLUME_KEY && write.try_send(()).is_ok())
                .then_some(Unsure::ArrivesAfter(SECOND))
        }));
        written.recv().await;
        *stage.write_fault.lock() = None;
        let (mark, mut marked) = tokio::sync::mpsc::channel(1);
        let listening = stage.sim.net().tamper(maker.id(), move |it| {
            let key = CONFIRMED_LAYOUT_KEY.as_bytes();
            if it.to == store && it.message.windows(key.len()).any(|part| part == key) {
                _ = mark.try_send(());
            }
            Some(it.message.clone())
        });
        marked.recv().await;
        maker.pause();
        drop(listening);
        stage.wait(2 * SECOND).await;
        for node in stage.of_kind(Kind::Storage) {
            admin::vouch(&*stage.bystander, node.name()).await.unwrap();
        }
        stage.restart(&rivals);
        stage.until("a rival reads the volume", || stage.recorded().is_some()).await;
        let old_image = replace_the_nodes_cut_off_with(stage, &maker, Lsn::default()).await;
        restore_and_expect_refusal(stage, &old_image).await;
    });
}

/// `absent` is paused as it looks at the store, and cut off with three nodes. The answer waits until it wakes.
/// The store goes back twelve seconds after that look. If `absent` `is_awaited`, the commit waits longer than
/// that for its watch, and the store goes back just after the commit.
async fn pause_during_a_look(stage: &Stage, absent: Node, is_awaited: bool) {
    let (meta, kept) = (stage.named("meta"), stage.commit().await);
    stage.wait(2 * SECOND).await;
    let (old_image, old) = (meta.drive().image(), stored_volume(stage).await);
    let (replaced, store, id) = (stage.nodes(REPLACED), meta.id(), absent.id());
    let inside = Vec::from_iter(replaced.iter().chain([&absent]).map(|node| node.id()));
    let is_parted = move |sent: &Sent| inside.contains(&sent.to) != inside.contains(&sent.from);
    let is_cut = is_parted.clone();
    stage.lose(move |sent| is_cut(sent) && ![sent.from, sent.to].contains(&store));
    let (look, mut looked) = tokio::sync::mpsc::channel(1);
    let listening = stage.sim.net().tamper(id, move |it| {
        let key = VOLUME_KEY.as_bytes();
        if it.to == store && it.message.windows(key.len()).any(|part| part == key) {
            _ = look.try_send(());
        }
        Some(it.message.clone())
    });
    looked.recv().await;
    absent.pause();
    drop(listening);
    let asked = stage.sim.now();
    stage.wait(SECOND / 20).await;
    stage.lose(is_parted);
    if !is_awaited {
        let key = format!("{DATABASE_PREFIX}{}", absent.name());
        let registered = stage.bystander.get(&key).await.unwrap().unwrap();
        _ = stage.bystander.delete_if(&key, registered.version).await.unwrap();
    }
    let added = [1, 2, 2].map(|zone| stage.add(Kind::Storage, zone));
    stage.wait(7 * SECOND).await;
    absent.resume();
    let is_repaired = || replaced.iter().all(|node| stage.segments_on(node) == 0);
    stage.until("they are replaced", is_repaired).await;
    stage.commit().await;
    if !is_awaited {
        stage.wait(asked + 12 * SECOND - stage.sim.now()).await;
    }

    let mut others = [stage.of_kind(Kind::Database), stage.nodes(STAYED)].concat();
    others.retain(|node| *node != absent);
    stage.power_off(&[&others[..], &added, &[meta]].concat());
    stage.referee().lose_commits_after(kept);
    stage.referee().log.forget_cuts_after(&old.history);
    stage.stop_steering();
    restore_and_expect_refusal(stage, &old_image).await;
}

/// An answer shows the store as it was when it was asked, however long it then waits to be read (W576).
#[test]
fn old_metadata_is_refused_by_a_replica_whose_last_look_waited_out_a_pause() {
    play(six_nodes, async |stage| {
        pause_during_a_look(stage, stage.replicas().remove(0), false).await
    });
}

#[test]
fn old_metadata_is_refused_by_a_writer_whose_last_look_waited_out_a_pause() {
    play(six_nodes, async |stage| pause_during_a_look(stage, stage.writer().unwrap(), false).await);
}

#[test]
fn old_metadata_is_refused_by_an_awaited_replica_whose_last_look_waited_out_a_pause() {
    play(six_nodes, async |stage| {
        pause_during_a_look(stage, stage.replicas().remove(0), true).await
    });
}

#[test]
fn old_metadata_is_refused_by_an_awaited_writer_whose_last_look_waited_out_a_pause() {
    play(six_nodes, async |stage| pause_during_a_look(stage, stage.writer().unwrap(), true).await);
}

/// Whatever the leader was recording, nobody has learnt of more than the store has.
#[test]
fn three_copies_suffice_for_a_watching_replica_whichever_write_a_holder_dies_in() {
    for (writes, is_recovering) in (1..=4).flat_map(|it| [(it, false), (it, true)]) {
        play_times(2, six_nodes, async |stage| {
            let kept = stage.commit().await;
            if is_recovering {
                stage.writer().unwrap().kill();
            }
            stage.add(Kind::Storage, 0);
            let mut leader = pause_in_the_next_write(stage).await;
            for _ in 1..writes {
                leader.resume();
                leader = pause_in_the_next_write(stage).await;
            }
            leader.power_off();
            let meta = stage.named("meta");
            stage.power_off(&[&stage.nodes(REPLACED)[..], std::slice::from_ref(&meta)].concat());
            stage.boot(&meta);
            stage.add(Kind::Storage, 1);
            stage.commit().await;
            assert!(stage.is_kept(kept));
        });
    }
}

/// The replica has learnt of a layout that is lost for good, and must not hold that against the volume for ever.
#[test]
fn three_copies_suffice_for_a_replica_that_has_outlived_a_restore_and_an_operators_word() {
    play(six_nodes, async |stage| {
        let (meta, kept) = (stage.named("meta"), stage.commit().await);
        stage.wait(2 * SECOND).await;
        let (old_image, survivor) = (meta.drive().image(), stage.replicas().remove(0));
        let storage = stage.of_kind(Kind::Storage);
        let images = Vec::from_iter(storage.iter().map(|node| node.drive().image()));
        let spares = [0, 1, 2].map(|zone| stage.add(Kind::Storage, zone));
        stage.wait(3 * SECOND).await;
        let mut others = stage.all();
        others.retain(|node| *node != survivor);
        survivor.pause();
        stage.power_off(&others);
        meta.drive().restore(&old_image);
        storage.iter().zip(&images).for_each(|(node, image)| node.drive().restore(image));
        stage.referee().lose_commits_after(kept);
        others.retain(|node| !spares.contains(node) && *node != storage[0] && *node != storage[1]);
        stage.restart(&others);
        stage.vouch(&storage[2..]).await;
        stage.commit().await;
        stage.restart(&storage[..2]);
        survivor.resume();
        stage.until("the replica serves", || stage.serves(&survivor)).await;
        stage.wait(10 * SECOND).await;

        let mut lost =
            [stage.of_kind(Kind::Database), stage.nodes(REPLACED), vec![meta.clone()]].concat();
        lost.retain(|node| *node != survivor);
        stage.power_off(&lost);
        stage.boot(&meta);
        stage.add(Kind::Storage, 1);
        stage.commit().await;
    });
}

/// The store goes back within ten seconds, so the replica's looks kept its watch, which did not know
/// the later layout that storage nodes had told it of (W578).
#[test]
fn old_metadata_is_refused_by_a_replica_that_has_heard_of_a_later_layout_only_from_storage() {
    for is_awaited in [true, false] {
        play(six_nodes, async |stage| {
            count_up_a_copy_that_a_replica_found_old(stage, true, is_awaited).await;
        });
    }
}

/// No claim of the replica reads the old copy, so a look alone must end its watch (W578, W730).
#[test]
fn old_metadata_is_refused_by_a_replica_that_found_it_old_only_in_a_look() {
    for is_awaited in [true, false] {
        play(six_nodes, async |stage| {
            count_up_a_copy_that_a_replica_found_old(stage, false, is_awaited).await;
        });
    }
}

/// If the replica `is_awaited`, the commit waits until its watch has lapsed, which alone makes it doubt.
async fn count_up_a_copy_that_a_replica_found_old(
    stage: &Stage,
    may_claim: bool,
    is_awaited: bool,
) {
    let (meta, kept) = (stage.named("meta"), stage.commit().await);
    let (replaced, replica) = (stage.nodes(REPLACED), stage.replicas().remove(0));
    stage.wait(2 * SECOND).await;
    let old_image = meta.drive().image();
    let inside = Vec::from_iter(replaced.iter().chain([&replica]).map(|node| node.id()));
    stage.lose(move |sent| inside.contains(&sent.to) != inside.contains(&sent.from));
    if !is_awaited {
        let key = format!("{DATABASE_PREFIX}{}", replica.name());
        let registered = stage.bystander.get(&key).await.unwrap().unwrap();
        _ = stage.bystander.delete_if(&key, registered.version).await.unwrap();
    }
    let added = [1, 2, 2].map(|zone| stage.add(Kind::Storage, zone));
    stage.commit().await;
    let witnessed = stage.recorded().unwrap().layout.version;

    // A claim begins by reading the cluster's id.
    let store = meta.id();
    let no_claims = stage.sim.net().tamper(replica.id(), move |it| {
        let key = CLUSTER_KEY.as_bytes();
        let is_claim = it.to == store && it.message.windows(key.len()).any(|part| part == key);
        (may_claim || !is_claim).then(|| it.message.clone())
    });
    let mut others = stage.of_kind(Kind::Database);
    others.retain(|node| *node != replica);
    stage.power_off(&[&others[..], &added, std::slice::from_ref(&meta)].concat());
    stage.stop_steering();
    stage.wait(2 * SECOND).await;
    stage.power_off(&stage.nodes(STAYED));
    stage.referee().lose_commits_after(kept);
    meta.drive().restore(&old_image);
    stage.boot(&meta);
    stage.until("it sees the restore", || replica.status().unwrap().old_metadata.is_some()).await;
    stage.boot(&others[0]);
    while stored_volume(stage).await.layout.version <= witnessed {
        stage.add(Kind::Storage, 2);
        stage.wait(2 * SECOND).await;
    }
    drop(no_claims);
    others[0].power_off();
    stage.add(Kind::Storage, 0);
    let opens = stage.within(40 * SECOND, || stage.writer().is_some()).await;
    assert!(!opens, "the volume opens without acknowledged commits");
}

/// No look of the replica reads the copy while that looks old, so a claim alone must end its watch (W578).
#[test]
fn old_metadata_is_refused_by_a_replica_that_found_it_old_only_in_a_claim() {
    play(six_nodes, async |stage| {
        let (meta, kept) = (stage.named("meta"), stage.commit().await);
        let (replaced, replica) = (stage.nodes(REPLACED), stage.replicas().remove(0));
        stage.wait(2 * SECOND).await;
        let (old_image, since) = (meta.drive().image(), stage.sim.now());
        let inside = Vec::from_iter(replaced.iter().chain([&replica]).map(|node| node.id()));
        stage.lose(move |sent| inside.contains(&sent.to) != inside.contains(&sent.from));
        let key = format!("{DATABASE_PREFIX}{}", replica.name());
        let registered = stage.bystander.get(&key).await.unwrap().unwrap();
        _ = stage.bystander.delete_if(&key, registered.version).await.unwrap();
        let added = [1, 2, 2].map(|zone| stage.add(Kind::Storage, zone));
        stage.commit().await;
        let witnessed = stage.recorded().unwrap().layout.version;

        // A claim reads the volume just after it has listed the registrations.
        let (store, mut lost, mut is_due) = (meta.id(), BTreeSet::new(), false);
        let no_looks = stage.sim.net().tamper(replica.id(), move |it| {
            let has = |key: &str| {
                it.to == store && it.message.windows(key.len()).any(|part| part == key.as_bytes())
            };
            is_due |= has(STORAGE_PREFIX);
            if has(VOLUME_KEY) && !lost.contains(it.message) && !std::mem::take(&mut is_due) {
                lost.insert(it.message.clone());
            }
            (!lost.contains(it.message)).then(|| it.message.clone())
        });
        let mut others = stage.of_kind(Kind::Database);
        others.retain(|node| *node != replica);
        stage.power_off(&[&others[..], &added, std::slice::from_ref(&meta)].concat());
        stage.referee().lose_commits_after(kept);
        meta.drive().restore(&old_image);
        stage.boot(&meta);
        stage.stop_steering();
        let finds_it_old = || replica.status().unwrap().old_metadata.is_some();
        stage.until("it sees the restore", finds_it_old).await;
        replica.pause();
        drop(no_looks);
        stage.power_off(&stage.nodes(STAYED));
        wake_to_a_counted_up_copy(stage, [&replica, &others[0]], witnessed, since).await;
    });
}

/// The writer's answers renew the replica's watch, though the two do not read the same store (W579).
#[test]
#[should_panic(expected = "OneHistory: 2/1 is to follow")]
fn old_metadata_is_refused_by_a_replica_that_reads_a_clone_of_the_store() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        let replica = stage.replicas().remove(0);
        let clone = stage.split_store(&replica).await;
        stage.boot(&replica);
        stage.until("it follows", || stage.serves(&replica)).await;
        stage.wait(20 * SECOND).await;

        let (replaced, fourth) = (stage.nodes(REPLACED), stage.add(Kind::Storage, 0));
        let key = format!("{STORAGE_PREFIX}{}", fourth.name());
        let inside = replaced.iter().chain([&replica, &fourth]).map(|node| node.id());
        let (inside, world) = (Vec::from_iter(inside), Arc::clone(stage));
        stage.lose(move |sent| {
            let is_store = |id| matches!(world.kind(id), Kind::Meta | Kind::Bystander);
            inside.contains(&sent.to) != inside.contains(&sent.from)
                && !is_store(sent.to)
                && !is_store(sent.from)
        });
        _ = [1, 2, 2].map(|zone| stage.add(Kind::Storage, zone));
        stage.commit().await;
        stage.wait(20 * SECOND).await;
        assert!(stage.writer().is_some() && replaced.iter().all(|it| stage.segments_on(it) == 0));

        let role = || replica.status().unwrap().role;
        assert_ne!(role(), Role::Writer);
        let entry = stage.bystander.get(&key).await.unwrap().unwrap();
        _ = clone.put_if(&key, None, entry.value).await.unwrap();
        let opens = stage.within(40 * SECOND, || role() == Role::Writer).await;
        assert!(!opens, "a second volume goes on without acknowledged commits");
    });
}

/// Every answer of the store to a database node takes so long.
fn slow_the_store(stage: &Stage, delay: Duration) {
    let store = stage.named("meta").id();
    let databases = Vec::from_iter(stage.of_kind(Kind::Database).iter().map(|node| node.id()));
    stage.steer(move |sent| {
        let is_late = sent.from == store && databases.contains(&sent.to);
        if is_late { Fate::Delay(delay) } else { Fate::Pass }
    });
}

/// The maker's watch began before it marked the store, and had lapsed by its first look (W577).
#[test]
fn a_volume_is_made_on_a_slow_store() {
    for delay in [1100, 1400, 1800] {
        play_from_the_start(3, six_nodes, async |stage| {
            slow_the_store(stage, delay * MILLISECOND);
            let opens = stage.within(120 * SECOND, || stage.writer().is_some()).await;
            assert!(opens && stage.epoch() == Epoch(1), "the maker does not open the volume");
        });
    }
}

/// The leader's other calls came between its looks, and its watch lapsed (W577).
#[test]
fn three_copies_suffice_on_a_slow_store() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        slow_the_store(stage, 1800 * MILLISECOND);
        stage.wait(20 * SECOND).await;
        stage.power_off(&[stage.nodes(STAYED), vec![stage.writer().unwrap()]].concat());
        stage.add(Kind::Storage, 0);
        let opens = stage.within(300 * SECOND, || stage.writer().is_some()).await;
        assert!(opens, "no recovery ends");
    });
}

/// A copy from before a failover stands in for the store, until the only replica has found it old. The right
/// store comes back, and the writer is lost with a zone and a node. Gives whether the replica opens the volume.
async fn undo_a_restore_and_lose_the_writer(stage: &Stage, is_heard_again: bool) -> bool {
    let meta = stage.named("meta");
    let old_image = meta.drive().image();
    let epoch = stage.epoch();
    stage.restart(&[stage.writer().unwrap()]);
    stage.until("there is a failover", || stage.epoch() > epoch && stage.is_serving()).await;
    let kept = stage.commit().await;
    stage.wait(2 * SECOND).await;
    let (writer, replica) = (stage.writer().unwrap(), stage.replicas().remove(0));
    stage.power_off(&[&stage.replicas()[1..], std::slice::from_ref(&meta)].concat());

    // A replica looks at the store only while it misses the writer.
    let feed = [writer.id(), replica.id()];
    stage.lose(move |sent| [sent.from, sent.to] == feed);
    let current_image = meta.drive().image();
    stage.referee().metadata_is_old = true;
    meta.drive().restore(&old_image);
    stage.boot(&meta);
    let finds_it_old = || replica.status().unwrap().old_metadata.is_some();
    stage.until("it sees the restore", finds_it_old).await;
    meta.power_off();
    if is_heard_again {
        stage.stop_steering();
        stage.wait(2 * SECOND).await;
    }
    stage.power_off(&[stage.nodes(STAYED), vec![writer]].concat());
    stage.stop_steering();
    meta.drive().restore(&current_image);
    stage.boot(&meta);
    stage.add(Kind::Storage, 0);

    let opens = stage.within(120 * SECOND, || stage.writer().is_some()).await;
    if !opens {
        assert_eq!(stage.blockage().unwrap().reason, Reason::StoreRestarted);
        for node in stage.nodes(REPLACED) {
            admin::vouch(&*stage.bystander, node.name()).await.unwrap();
        }
    }
    stage.commit().await;
    assert_eq!(stage.last_cut(), kept);
    opens
}

#[test]
fn three_copies_suffice_for_a_replica_that_has_heard_the_writer_since_it_found_the_store_old() {
    play(six_nodes, async |stage| assert!(undo_a_restore_and_lose_the_writer(stage, true).await));
}

#[test]
fn no_commit_is_lost_if_a_restore_is_undone_as_the_writer_is_lost() {
    play(six_nodes, async |stage| _ = undo_a_restore_and_lose_the_writer(stage, false).await);
}

/// A known limit: the replica gave its watch up when it found the store old (W730).
#[test]
#[should_panic(expected = "recovery waits for an operator")]
fn three_copies_suffice_for_a_replica_that_has_seen_a_restore_undone() {
    play(six_nodes, async |stage| {
        let opens = undo_a_restore_and_lose_the_writer(stage, false).await;
        assert!(opens, "recovery waits for an operator");
    });
}

/// A known limit: the store answers later than its clients wait (W577).
#[test]
#[should_panic(expected = "no recovery ends")]
fn a_failover_ends_on_a_very_slow_store() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        slow_the_store(stage, 3 * SECOND);
        stage.wait(20 * SECOND).await;
        stage.writer().unwrap().power_off();
        let opens = stage.within(300 * SECOND, || stage.writer().is_some()).await;
        assert!(opens, "no recovery ends");
    });
}

/// The extra looks keep its watch until it is cut off, as its successor claims, and no longer (W577).
#[test]
fn old_metadata_is_refused_by_a_deposed_writer_whose_store_is_slow() {
    for delay in [1000, 1800] {
        play(six_nodes, async |stage| {
            let (meta, kept) = (stage.named("meta"), stage.commit().await);
            let (deposed, replaced) = (stage.writer().unwrap(), stage.nodes(REPLACED));
            let (old_image, old) = (meta.drive().image(), stored_volume(stage).await);
            let (store, id) = (meta.id(), deposed.id());
            let inside = Vec::from_iter(replaced.iter().map(|node| node.id()).chain([id]));
            let part = |lets_in: bool| {
                let inside = inside.clone();
                stage.steer(move |sent| match [sent.from, sent.to] {
                    ends if lets_in && ends == [store, id] => Fate::Delay(delay * MILLISECOND),
                    ends if lets_in && ends == [id, store] => Fate::Pass,
                    [from, to] if inside.contains(&from) != inside.contains(&to) => Fate::Lose,
                    _ => Fate::Pass,
                });
            };
            let mut others = [stage.replicas(), stage.nodes(STAYED)].concat();
            stage.power_off(&stage.replicas());
            part(true);
            stage.wait(20 * SECOND).await;
            stage.restart(&others[..others.len() - 3]);
            stage.until("a successor claims", || stage.epoch() > old.epoch).await;
            part(false);
            others.extend([1, 2, 2].map(|zone| stage.add(Kind::Storage, zone)));
            stage.wait(10 * SECOND).await;
            stage.commit().await;

            stage.power_off(&[&others[..], &[meta]].concat());
            stage.referee().lose_commits_after(kept);
            stage.referee().log.forget_cuts_after(&old.history);
            stage.stop_steering();
            restore_and_expect_refusal(stage, &old_image).await;
        });
    }
}

/// A replica hears the writer until three nodes are about to be replaced. The store is put back to that
/// moment as soon as a commit has been made on the new seats, by the writer or by its successor (V2).
async fn cut_a_replica_off_just_before_the_seating(stage: &Stage, fails_over: bool) {
    let (meta, kept) = (stage.named("meta"), stage.commit().await);
    let (replaced, replica) = (stage.nodes(REPLACED), stage.replicas().remove(0));
    stage.wait(12 * SECOND).await;
    let added = [1, 2, 2].map(|zone| stage.add(Kind::Storage, zone));
    let part = |nodes: &[Node]| {
        let inside = Vec::from_iter(nodes.iter().map(|node| node.id()));
        stage.lose(move |sent| inside.contains(&sent.to) != inside.contains(&sent.from));
    };
    part(&replaced);
    stage.append(0..3);
    while stage.learners().is_empty() {
        stage.wait(MILLISECOND).await;
    }
    let old_image = meta.drive().image();
    part(&[&replaced[..], std::slice::from_ref(&replica)].concat());
    let mut others = stage.of_kind(Kind::Database);
    others.retain(|node| *node != replica);
    let ids = Vec::from_iter(others.iter().map(|node| node.id()));
    let _deaf = (stage.sim.net())
        .tamper(replica.id(), move |it| (!ids.contains(&it.from)).then(|| it.message.clone()));
    let (writer, old) = (stage.writer().unwrap(), stored_volume(stage).await);
    let is_seated = |group| stage.voters(group).iter().any(|node| added.contains(node));
    stage.until("newcomers are seated", || (0..3).all(is_seated)).await;
    if fails_over {
        writer.kill();
        stage.until("there is a successor", || stage.writer().is_some_and(|it| it != writer)).await;
    }
    stage.commit().await;

    stage.power_off(&[&others[..], &stage.nodes(STAYED), &added, &stage.nodes("meta")].concat());
    stage.referee().lose_commits_after(kept);
    stage.referee().log.forget_cuts_after(&old.history);
    meta.drive().restore(&old_image);
    stage.boot(&meta);
    stage.stop_steering();
    stage.add(Kind::Storage, 0);
    let opens = stage.within(60 * SECOND, || stage.writer().is_some()).await;
    assert!(!opens, "the volume opens without acknowledged commits");
}

#[test]
fn old_metadata_is_refused_by_a_replica_that_was_cut_off_just_before_the_seating() {
    play(six_nodes, async |stage| cut_a_replica_off_just_before_the_seating(stage, false).await);
}

#[test]
fn old_metadata_is_refused_by_such_a_replica_though_the_writer_was_lost_just_after_it() {
    play(six_nodes, async |stage| cut_a_replica_off_just_before_the_seating(stage, true).await);
}

/// Three nodes that no group has together are silent, but the seats are old, so nobody has missed a change.
#[test]
fn a_failover_waits_for_no_watch_if_the_seats_are_old() {
    play(disjoint_groups, async |stage| {
        let lost = [0, 1, 2].map(|group| stage.voters(group)[2 * group as usize].clone());
        stage.wait(10 * SECOND).await;
        stage.power_off(&[&lost[..], &[stage.writer().unwrap()]].concat());
        let began = stage.sim.now();
        stage.commit().await;
        assert!(stage.sim.now() - began < 5 * SECOND);
    });
}
