//! A metadata store that has been given a volume: a new one, a rebuilt one, or its writer's (R13).

use std::cell::OnceCell;

use ledgerline_host::WIRE_VERSION;
use ledgerline_meta::{self as meta, Put};
use ledgerline_protocol::metadata::{CLUSTER_KEY, VOLUME_KEY, WIRE_VERSION_KEY};
use ledgerline_sim::cluster::{Kind, Node};
use ledgerline_volume::admin;
use ledgerline_volume::status::Reason;

use crate::recovery::witnesses;
use crate::rollback::{replace_the_nodes_cut_off_with, restore_and_expect_refusal, stored_volume};
use crate::stage::{SECOND, Stage, nine_nodes, play, play_from_the_start, six_nodes};
use crate::stewardship::empty_the_store;

/// The store's disk is copied soon after it has its volume, and put back after three nodes were replaced.
async fn restore_an_early_copy(stage: &Stage) {
    let kept = stage.commit().await;
    // Until every node's mark is recorded.
    stage.wait(2 * SECOND).await;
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

/// A node that starts later would otherwise do without the safeguards of the newest version.
#[test]
fn a_store_that_has_lost_its_data_gets_the_wire_version_back() {
    for is_rebuilt in [false, true] {
        play(six_nodes, async |stage| {
            stage.commit().await;
            if is_rebuilt {
                rebuild_the_store(stage).await;
            } else {
                empty_the_store(stage);
                stage.until("the store is put back", || stage.recorded().is_some()).await;
            }
            let recorded = meta::read::<u16>(&*stage.bystander, WIRE_VERSION_KEY).await.unwrap();
            assert_eq!(recorded.map(|it| it.value), Some(WIRE_VERSION));
        });
    }
}

#[test]
fn a_copy_of_a_new_store_is_refused_once_voters_have_changed() {
    play_from_the_start(6, six_nodes, async |stage| {
        restore_an_early_copy(stage).await;
    });
}

#[test]
fn a_copy_of_a_store_that_its_writer_put_back_is_refused_once_voters_have_changed() {
    play(six_nodes, async |stage| {
        lose_the_store_to_its_writer(stage).await;
        restore_an_early_copy(stage).await;
    });
}

async fn lose_the_store_to_its_writer(stage: &Stage) {
    let epoch = stage.epoch();
    empty_the_store(stage);
    let has_cut = || stage.recorded()?.history.cuts().last().map(|cut| cut.epoch > epoch);
    stage.until("the volume is recovered", || has_cut() == Some(true)).await;
}

#[test]
fn a_copy_of_a_rebuilt_store_is_refused_once_voters_have_changed() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        rebuild_the_store(stage).await;
        stage.restart(&[stage.of_kind(Kind::Storage), stage.of_kind(Kind::Database)].concat());
        restore_an_early_copy(stage).await;
    });
}

/// Three nodes are replaced, and the store is lost. A restore of older keys has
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
    let (old_keys, deposed) = (store.list("").await.unwrap(), stage.writer().unwrap());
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
    assert_eq!(stage.blockage().unwrap().reason, Reason::FormerVotersMissing);
}

/// The replaced nodes refuse the new volume.
#[test]
fn old_metadata_is_refused_by_nodes_that_have_followed_a_new_volume_in_its_place() {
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

/// A new volume opens on six empty nodes. Then all of those are lost.
async fn open_a_new_volume(stage: &Stage) {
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
fn old_metadata_is_refused_though_a_writer_has_opened_a_new_volume_in_its_place() {
    play(six_nodes, async |stage| {
        let interlude = open_a_new_volume(stage);
        restore_over_a_new_volume(stage, None, |key| key == CLUSTER_KEY, interlude).await;
        stage.restart(&stage.of_kind(Kind::Database));
        expect_refusal(stage).await;
    });
}

#[test]
pub fn a_power_cut_just_after_the_first_commit_needs_only_declare_lost_with_one_dead_disk() {
    play_from_the_start(6, six_nodes, async |stage| {
        let acknowledged = stage.commit().await;
        stage.power_off(&stage.all());
        stage.restart_with_dead_disks(&stage.nodes("a1")).await;
        stage.commit().await;
        assert_eq!(stage.last_cut(), acknowledged);
    });
}

#[test]
pub fn a_rebuilt_store_may_restart_before_the_cluster_starts_with_one_dead_disk() {
    play(six_nodes, async |stage| {
        let acknowledged = stage.commit().await;
        rebuild_the_store(stage).await;
        stage.restart_with_dead_disks(&stage.nodes("a1")).await;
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

#[test]
fn three_copies_suffice_for_a_new_process_if_the_writer_has_put_back_only_the_volumes_key() {
    play(nine_nodes, async |stage| {
        let (store, acknowledged) = (&*stage.bystander, stage.commit().await);
        stage.wait(2 * SECOND).await;
        while let Some(stored) = store.get(VOLUME_KEY).await.unwrap() {
            let _ = store.delete_if(VOLUME_KEY, stored.version).await.unwrap();
        }
        stage.referee().forget_metadata();
        stage.until("the volume is put back", || stage.recorded().is_some()).await;
        stage.power_off(&stage.nodes("b1 c1 c2 c3"));
        stage.restart(&stage.of_kind(Kind::Database));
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
