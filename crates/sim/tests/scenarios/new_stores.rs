//! A metadata store that has been given a volume, and that no writer has confirmed yet (R13).

use std::cell::OnceCell;
use std::collections::BTreeSet;

use ledgerline_meta::{self as meta, Put};
use ledgerline_protocol::metadata::{
    CLUSTER_KEY, CONFIRMED_KEY, CONFIRMED_LAYOUT_KEY, STORAGE_PREFIX, VOLUME_KEY, VolumeState,
};
use ledgerline_sim::cluster::{Kind, Node};
use ledgerline_sim::referee::metadata::Unsure;
use ledgerline_volume::admin;
use ledgerline_volume::status::Reason;

use crate::recovery::witnesses;
use crate::rollback::{
    STAYED, put_keys_back_after, replace_the_nodes_cut_off_with, restore_and_expect_refusal,
    stored_volume,
};
use crate::stage::{SECOND, Stage, play, play_from_the_start, six_nodes};
use crate::stewardship::empty_the_store;

const NEVER: Unsure = Unsure::ArrivesAfter(SECOND.saturating_mul(3600));

/// Lets the store be marked as new, and loses every confirmation after that.
fn withhold_confirmations(stage: &Stage) {
    let mut has_volume = false;
    *stage.write_fault.lock() = Some(Box::new(move |_, key| {
        has_volume |= key == VOLUME_KEY;
        (has_volume && key == CONFIRMED_KEY).then_some(NEVER)
    }));
}

/// Waits for a database node to write `fatal`, which never arrives, and switches them all off.
async fn lose_the_database_nodes_at(stage: &Stage, fatal: &'static str) {
    let (reach, mut reached) = tokio::sync::mpsc::channel(1);
    *stage.write_fault.lock() = Some(Box::new(move |_, key| {
        (key == fatal).then(|| {
            _ = reach.try_send(());
            NEVER
        })
    }));
    reached.recv().await;
    stage.power_off(&stage.of_kind(Kind::Database));
    *stage.write_fault.lock() = None;
}

/// The store's disk is copied before its first confirmation, and put back after three nodes were replaced.
async fn restore_an_unconfirmed_copy(stage: &Stage) {
    let kept = stage.commit().await;
    // Until every node's mark is recorded.
    stage.wait(2 * SECOND).await;
    *stage.write_fault.lock() = None;
    let deposed = stage.writer().unwrap();
    let old_image = replace_the_nodes_cut_off_with(stage, &deposed, kept).await;
    stage.boot(&deposed);
    restore_and_expect_refusal(stage, &old_image).await;
}

async fn rebuild_the_store(stage: &Stage) {
    stage.power_off(&stage.all());
    empty_the_store(stage);
    let witnesses = witnesses(stage).await;
    stage.wait(SECOND).await;
    admin::rebuild_metadata(&*stage.bystander, &witnesses, &[], &Default::default()).await.unwrap();
}

#[test]
fn a_copy_of_a_new_store_is_refused_though_no_writer_had_confirmed_it() {
    play_from_the_start(6, six_nodes, async |stage| {
        withhold_confirmations(stage);
        restore_an_unconfirmed_copy(stage).await;
    });
}

#[test]
fn a_copy_of_a_store_that_its_writer_put_back_is_refused_though_none_had_confirmed_it() {
    play(six_nodes, async |stage| {
        lose_the_store_to_its_writer(stage).await;
        restore_an_unconfirmed_copy(stage).await;
    });
}

async fn lose_the_store_to_its_writer(stage: &Stage) {
    let epoch = stage.epoch();
    empty_the_store(stage);
    withhold_confirmations(stage);
    let has_cut = || stage.recorded()?.history.cuts().last().map(|cut| cut.epoch > epoch);
    stage.until("the volume is recovered", || has_cut() == Some(true)).await;
}

#[test]
fn a_copy_of_a_rebuilt_store_is_refused_though_no_writer_had_confirmed_it() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        rebuild_the_store(stage).await;
        withhold_confirmations(stage);
        stage.restart(&[stage.of_kind(Kind::Storage), stage.of_kind(Kind::Database)].concat());
        restore_an_unconfirmed_copy(stage).await;
    });
}

/// The keys are deleted from a store that runs on, so its incarnation tells the two marks no more apart
/// than that of a new etcd with the old one's members does (W473).
#[test]
fn old_metadata_is_refused_though_a_new_volume_was_begun_in_the_same_incarnation() {
    play(six_nodes, async |stage| {
        let (store, databases) = (&*stage.bystander, stage.of_kind(Kind::Database));
        let interrupted = async {
            stage.power_off(&databases);
            stage.wait(SECOND).await;
            for key in [VOLUME_KEY, CONFIRMED_KEY, CONFIRMED_LAYOUT_KEY] {
                let version = store.get(key).await.unwrap().unwrap().version;
                let _ = store.delete_if(key, version).await.unwrap();
            }
            stage.referee().forget_metadata();
            stage.boot(&databases[0]);
            lose_the_database_nodes_at(stage, VOLUME_KEY).await;
        };
        put_keys_back_after(stage, |key| key == VOLUME_KEY, interrupted).await;
    });
}

/// Three nodes are replaced, and the store is lost. A restore of older keys, less the confirmation, has
/// written the `early` ones when a volume is made by `interlude`. It then writes the rest over that.
/// A `replica` is cut off with the three nodes, and runs on.
async fn restore_over_a_new_volume(
    stage: &Stage,
    replica: Option<&Node>,
    early: fn(&str) -> bool,
    interlude: impl Future<Output = ()>,
) {
    let (store, kept) = (&*stage.bystander, stage.commit().await);
    stage.wait(2 * SECOND).await;
    let (mut old_keys, deposed) = (store.list("").await.unwrap(), stage.writer().unwrap());
    old_keys.retain(|(key, _)| !key.starts_with(CONFIRMED_KEY));
    let restore = async |is_early| {
        for (key, old) in old_keys.iter().filter(|(key, _)| early(key) == is_early) {
            while store.get(key).await.is_err() {}
            let current = store.get(key).await.unwrap().map(|it| it.version);
            assert_ne!(store.put_if(key, current, old.value.clone()).await.unwrap(), Put::Conflict);
        }
    };
    let forget_the_volume = || {
        let mut referee = stage.referee();
        referee.forget_metadata();
        referee.lose_commits_after(Default::default());
        referee.log.forget_cuts_after(&Default::default());
    };
    replace_the_nodes_cut_off_with(stage, replica.unwrap_or(&deposed), kept).await;
    deposed.power_off();
    empty_the_store(stage);
    restore(true).await;
    forget_the_volume();
    interlude.await;
    restore(false).await;
    forget_the_volume();
}

async fn expect_refusal(stage: &Stage) {
    stage.add(Kind::Storage, 0);
    let opens = stage.within(30 * SECOND, || stage.writer().is_some()).await;
    assert!(!opens, "the volume opens without acknowledged commits");
    assert_eq!(stage.blockage().unwrap().reason, Reason::StoreRestarted);
}

/// The replaced nodes refuse the new volume, but its mark has begun a watch (W531).
#[test]
fn old_metadata_is_refused_by_nodes_that_have_watched_a_new_volume_in_its_place() {
    for running in [1, 2] {
        play(six_nodes, async |stage| {
            let interlude = async {
                stage.restart(&stage.of_kind(Kind::Database)[..running]);
                stage.wait(5 * SECOND).await;
                assert!(stored_volume(stage).await.history.cuts().is_empty());
            };
            restore_over_a_new_volume(stage, None, |key| key != VOLUME_KEY, interlude).await;
            expect_refusal(stage).await;
        });
    }
}

/// The replica's claim judges the new volume, and the old value is back before its next read (W533).
#[test]
fn old_metadata_is_refused_by_a_claimant_that_has_just_judged_a_new_volume() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        let (replica, store) = (stage.replicas().remove(0), stage.named("meta").id());
        let (maker, few_reads) = (stage.writer().unwrap(), OnceCell::new());
        let interlude = async {
            // Only the two reads of the judgment are answered, each known by the request before it.
            let (judge, mut judged) = tokio::sync::mpsc::channel(1);
            let (mut lost, mut is_due, mut is_last) = (BTreeSet::new(), false, false);
            _ = few_reads.set(stage.sim.net().tamper(replica.id(), move |it| {
                let has = |key: &str| {
                    it.to == store && it.message.windows(key.len()).any(|at| at == key.as_bytes())
                };
                is_due |= has(STORAGE_PREFIX) || has(CONFIRMED_LAYOUT_KEY);
                is_last |= has(CONFIRMED_LAYOUT_KEY);
                if has(VOLUME_KEY) && !lost.contains(it.message) {
                    if !std::mem::take(&mut is_due) {
                        lost.insert(it.message.clone());
                    } else if std::mem::take(&mut is_last) {
                        _ = judge.try_send(());
                    }
                }
                (!lost.contains(it.message)).then(|| it.message.clone())
            }));
            stage.boot(&maker);
            stage.until("a volume is made", || stage.recorded().is_some()).await;
            maker.power_off();
            stage.until("the replica judges it", || judged.try_recv().is_ok()).await;
            stage.wait(SECOND / 10).await;
        };
        restore_over_a_new_volume(stage, Some(&replica), |key| key != VOLUME_KEY, interlude).await;
        drop(few_reads);
        expect_refusal(stage).await;
    });
}

/// The replica finds the new volume before it has a cut, and keeps its own map, which looks later (W534).
#[test]
fn old_metadata_is_refused_by_a_replica_that_has_heard_the_writer_of_a_new_volume() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        let (replica, store) = (stage.replicas().remove(0), stage.named("meta").id());
        let (maker, no_looks) = (stage.writer().unwrap(), OnceCell::new());
        let interlude = async {
            // The referee knows of only one volume, and would hold this lease against its epochs.
            stage.referee().stopped_clocks.insert(maker.id());
            let added = [0, 0, 1, 1, 2, 2].map(|zone| stage.add(Kind::Storage, zone));
            let net = stage.sim.net();
            let disks = Vec::from_iter(added.iter().map(|node| node.id()));
            let no_cut = net.tamper(maker.id(), move |it| {
                (!disks.contains(&it.to)).then(|| it.message.clone())
            });
            stage.boot(&maker);
            stage.until("a volume is made", || stage.recorded().is_some()).await;
            stage.wait(3 * SECOND).await;
            // Another look would show the fork.
            _ = no_looks.set(
                net.tamper(replica.id(), move |it| (it.to != store).then(|| it.message.clone())),
            );
            drop(no_cut);
            stage.await_writer().await;
            stage.wait(2 * SECOND).await;
            stage.power_off(&[std::slice::from_ref(&maker), &added].concat());
            stage.wait(SECOND).await;
        };
        restore_over_a_new_volume(stage, Some(&replica), |key| key == CLUSTER_KEY, interlude).await;
        drop(no_looks);
        expect_refusal(stage).await;
    });
}

/// A new volume opens on six empty nodes, and its writer confirms it. Then all of those are lost.
async fn confirm_a_new_volume(stage: &Stage) {
    let databases = stage.of_kind(Kind::Database);
    // The referee knows of only one volume, and would hold these leases against its epochs.
    stage.referee().stopped_clocks.extend(databases.iter().map(|node| node.id()));
    let added = [0, 0, 1, 1, 2, 2].map(|zone| stage.add(Kind::Storage, zone));
    stage.restart(&databases);
    stage.await_writer().await;
    stage.wait(2 * SECOND).await;
    stage.power_off(&[&databases[..], &added].concat());
    stage.wait(SECOND).await;
}

/// The new volume is made on empty nodes, which registered before the old ones' entries were back (W531).
#[test]
fn old_metadata_is_refused_though_a_writer_has_confirmed_a_new_volume_in_its_place() {
    play(six_nodes, async |stage| {
        let interlude = confirm_a_new_volume(stage);
        restore_over_a_new_volume(stage, None, |key| key == CLUSTER_KEY, interlude).await;
        stage.restart(&stage.of_kind(Kind::Database));
        expect_refusal(stage).await;
    });
}

/// The old confirmation is back first, so no mark is made. An earlier build's value names none either (W532).
#[test]
fn an_earlier_builds_metadata_is_refused_though_a_writer_has_confirmed_an_unmarked_volume() {
    play(six_nodes, async |stage| {
        let (store, databases) = (&*stage.bystander, stage.of_kind(Kind::Database));
        stage.commit().await;
        stage.power_off(&databases);
        stage.wait(SECOND).await;
        let unmark = |state: Option<VolumeState>| Some(VolumeState { store_mark: None, ..state? });
        meta::update(store, VOLUME_KEY, unmark).await.unwrap();
        stage.referee().forget_metadata();
        stage.restart(&databases);
        stage.commit().await;
        stage.wait(2 * SECOND).await;

        let confirmation = store.list(CONFIRMED_KEY).await.unwrap();
        let interlude = async {
            for (key, old) in confirmation {
                assert_ne!(store.put_if(&key, None, old.value).await.unwrap(), Put::Conflict);
            }
            confirm_a_new_volume(stage).await;
        };
        restore_over_a_new_volume(stage, None, |key| key == CLUSTER_KEY, interlude).await;
        stage.restart(&databases);
        expect_refusal(stage).await;
    });
}

/// Whoever makes the volume takes over the mark that it finds, and later claims inherit it.
#[test]
fn three_copies_suffice_in_an_unconfirmed_store_though_the_first_nodes_died_making_the_volume() {
    for fatal in [CONFIRMED_LAYOUT_KEY, CONFIRMED_KEY, VOLUME_KEY] {
        for store_restarts in [false, true] {
            play_from_the_start(3, six_nodes, async |stage| {
                let databases = stage.of_kind(Kind::Database);
                lose_the_database_nodes_at(stage, fatal).await;
                if store_restarts {
                    stage.restart(&stage.nodes("meta"));
                }
                withhold_confirmations(stage);
                for _ in 0..2 {
                    stage.restart(&databases);
                    stage.commit().await;
                    stage.wait(2 * SECOND).await;
                }
                let acknowledged = stage.commit().await;
                stage.power_off(&stage.nodes(STAYED));
                stage.restart(&databases);
                stage.add(Kind::Storage, 0);
                stage.commit().await;
                assert_eq!(stage.last_cut(), acknowledged);
            });
        }
    }
}

#[test]
fn a_power_cut_before_the_first_confirmation_needs_no_operator_with_one_dead_disk() {
    play_from_the_start(6, six_nodes, async |stage| {
        withhold_confirmations(stage);
        let acknowledged = stage.commit().await;
        stage.power_off(&stage.all());
        stage.wipe(&stage.nodes("a1"));
        stage.restart(&stage.all());
        stage.commit().await;
        assert_eq!(stage.last_cut(), acknowledged);
    });
}

/// The store is then in doubt, but a rebuilt volume needs five replies in any case.
#[test]
fn a_rebuilt_store_may_restart_before_the_cluster_starts_with_one_dead_disk() {
    play(six_nodes, async |stage| {
        let acknowledged = stage.commit().await;
        rebuild_the_store(stage).await;
        stage.wipe(&stage.nodes("a1"));
        stage.restart(&stage.all());
        stage.commit().await;
        assert_eq!(stage.last_cut(), acknowledged);
    });
}

#[test]
fn a_rebuild_that_has_written_the_volume_can_be_run_again_after_a_restart_of_the_store() {
    play(six_nodes, async |stage| {
        let store = &*stage.bystander;
        stage.commit().await;
        rebuild_the_store(stage).await;
        let (first, cluster) = (stored_volume(stage).await, store.get(CLUSTER_KEY).await.unwrap());
        let _ = store.delete_if(CLUSTER_KEY, cluster.unwrap().version).await.unwrap();
        stage.restart(&stage.nodes("meta"));
        let witnesses = witnesses(stage).await;
        stage.wait(SECOND).await;
        admin::rebuild_metadata(store, &witnesses, &[], &Default::default()).await.unwrap();
        assert_eq!(stored_volume(stage).await, first);
        stage.heal_and_audit().await;
    });
}

/// No mark is made, as the last confirmation is still there.
#[test]
fn three_copies_suffice_for_a_new_process_if_the_writer_has_put_back_only_the_volumes_key() {
    play(six_nodes, async |stage| {
        let (store, acknowledged) = (&*stage.bystander, stage.commit().await);
        stage.wait(2 * SECOND).await;
        withhold_confirmations(stage);
        while let Some(stored) = store.get(VOLUME_KEY).await.unwrap() {
            let _ = store.delete_if(VOLUME_KEY, stored.version).await.unwrap();
        }
        stage.referee().forget_metadata();
        stage.until("the volume is put back", || stage.recorded().is_some()).await;
        stage.power_off(&stage.nodes(STAYED));
        stage.restart(&stage.of_kind(Kind::Database));
        stage.add(Kind::Storage, 0);
        stage.commit().await;
        assert_eq!(stage.last_cut(), acknowledged);
    });
}

/// Every database node serves throughout, and none claims.
async fn expect_calm(stage: &Stage) {
    stage.until("every node serves", || stage.is_serving()).await;
    let (epoch, nodes) = (stage.epoch(), stage.of_kind(Kind::Database));
    stage.commit().await;
    let is_calm = || stage.epoch() == epoch && nodes.iter().all(|node| stage.serves(node));
    stage.always("the replicas hear the writer", 12 * SECOND, is_calm).await;
}

/// Its map lacks several cuts, and the epochs between them have none (W534).
#[test]
fn a_replica_that_has_missed_epochs_with_and_without_cuts_hears_the_writer() {
    for store_is_lost in [false, true] {
        play(six_nodes, async |stage| {
            stage.commit().await;
            let away = vec![stage.replicas().remove(0)];
            let mut others = stage.of_kind(Kind::Database);
            others.retain(|node| !away.contains(node));
            stage.set_partition(&away, true);
            for _ in 0..2 {
                let epoch = stage.epoch();
                stage.restart(&others);
                stage.until("an epoch is claimed", || stage.epoch() > epoch).await;
                stage.restart(&others);
                stage.commit().await;
            }
            if store_is_lost {
                stage.wait(2 * SECOND).await;
                lose_the_store_to_its_writer(stage).await;
                *stage.write_fault.lock() = None;
            }
            stage.set_partition(&away, false);
            expect_calm(stage).await;
            stage.restart(&[stage.writer().unwrap()]);
            expect_calm(stage).await;
        });
    }
}

#[test]
fn a_replica_that_runs_through_two_rebuilds_hears_the_writer() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        let away = vec![stage.replicas().remove(0)];
        let mut others = [stage.of_kind(Kind::Storage), stage.of_kind(Kind::Database)].concat();
        others.retain(|node| !away.contains(node));
        for _ in 0..2 {
            stage.set_partition(&away, true);
            stage.power_off(&others);
            empty_the_store(stage);
            let (store, witnesses) = (&*stage.bystander, witnesses(stage).await);
            stage.wait(SECOND).await;
            for _ in 0..2 {
                admin::rebuild_metadata(store, &witnesses, &[], &Default::default()).await.unwrap();
            }
            stage.restart(&others);
            stage.commit().await;
            stage.set_partition(&away, false);
            expect_calm(stage).await;
        }
    });
}

/// A stray confirmation keeps the rivals from making a mark, so the winner's nonce names the volume (W532).
#[test]
fn three_copies_suffice_for_a_new_process_in_a_volume_that_was_made_without_a_mark() {
    play_from_the_start(12, six_nodes, async |stage| {
        let databases = stage.of_kind(Kind::Database);
        stage.power_off(&databases);
        while meta::write_if(&*stage.bystander, CONFIRMED_KEY, None, &u64::MAX).await.is_err() {}
        stage.wait(2 * SECOND).await;
        stage.restart(&databases);
        expect_calm(stage).await;
        assert!(stored_volume(stage).await.store_mark.is_some());
        let acknowledged = stage.commit().await;
        stage.power_off(&stage.nodes(STAYED));
        stage.restart(&databases);
        stage.add(Kind::Storage, 0);
        stage.commit().await;
        assert_eq!(stage.last_cut(), acknowledged);
    });
}
