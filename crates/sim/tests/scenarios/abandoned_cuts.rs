//! A deposed claimant's cut lands on a copy of the store that still names it, and so forks a history that
//! has lost nothing (R13). The referee fails any of these in which a node reports a loss unexcused.

use std::sync::Arc;

use ledgerline_protocol::codec;
use ledgerline_protocol::message::{Request, RequestBody};
use ledgerline_protocol::metadata::VOLUME_KEY;
use ledgerline_protocol::trust::rollback::Revision;
use ledgerline_sim::cluster::{Kind, Node};
use ledgerline_sim::referee::metadata::Unsure;
use ledgerline_simhost::DiskImage;
use ledgerline_volume::admin;

use crate::rollback::{loss_reported_by, registration, stored_volume};
use crate::stage::{SECOND, Stage, play, six_nodes, spare_nodes};

/// Leaves the copy in the store's place, and gives the current store. `lagging` are off from before the
/// successor's cut.
async fn land_a_cut_on_an_old_copy(stage: &Stage, lagging: &[Node]) -> DiskImage {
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
    stage.power_off(lagging);
    stage.restart(&stage.of_kind(Kind::Database));
    stage.until("every node serves", || stage.is_serving()).await;
    stage.commit().await;
    if lagging.is_empty() {
        stage.demand_six_copies().await;
    }

    stage.referee().metadata_is_old = true;
    stage.referee().forget_versions();
    let current_image = swap_store(stage, &old_image);
    stage.longest_commit(20 * SECOND).await;
    assert_eq!(stored_volume(stage).await.history.cuts().len(), 2, "the cut has landed");
    current_image
}

fn swap_store(stage: &Stage, image: &DiskImage) -> DiskImage {
    let meta = stage.named("meta");
    meta.power_off();
    let before = meta.drive().image();
    meta.drive().restore(image);
    stage.boot(&meta);
    before
}

async fn expect_refusals(stage: &Stage, nodes: &[Node]) {
    stage.until("they refuse to start", || nodes.iter().all(|it| it.halted().is_some())).await;
    for node in nodes {
        assert!(node.halted().unwrap().contains("is an old copy"));
        let entry = registration(stage, node).await;
        assert!(entry.old_metadata.is_some() && entry.lost_commits.is_none());
    }
}

#[test]
fn a_deposed_claimants_cut_on_old_metadata_raises_no_alarm() {
    for restarted in ["a1", "a1 a2 b1", "a1 a2 b1 b2 c1 c2"] {
        play(six_nodes, async |stage| {
            let current = land_a_cut_on_an_old_copy(stage, &[]).await;
            stage.restart(&stage.nodes(restarted));
            stage.wait(5 * SECOND).await;
            expect_refusals(stage, &stage.nodes(restarted)).await;
            swap_store(stage, &current);
            stage.heal_and_audit().await;
        });
    }
}

#[test]
fn a_replica_takes_an_abandoned_cut_for_old_metadata_and_takes_over_once_the_store_is_back() {
    play(six_nodes, async |stage| {
        let current = land_a_cut_on_an_old_copy(stage, &[]).await;
        let (acknowledged, replicas) = (stage.commit().await, stage.replicas());
        stage.writer().unwrap().power_off();
        stage.wait(10 * SECOND).await;
        for replica in &replicas {
            assert_eq!(replica.halted(), None);
            assert!(replica.status().unwrap().old_metadata.is_some());
        }
        swap_store(stage, &current);
        stage.commit().await;
        assert!(stage.last_cut() >= acknowledged);
    });
}

/// A node that starts alone sees just what the witness of a real loss would, so it reports one.
async fn report_alone(stage: &Stage, node: &Node) -> DiskImage {
    let current = land_a_cut_on_an_old_copy(stage, &[]).await;
    stage.power_off(&[stage.of_kind(Kind::Storage), stage.of_kind(Kind::Database)].concat());
    stage.referee().expect_reports_of_loss();
    stage.boot(node);
    stage.wait(SECOND).await;
    assert!(loss_reported_by(stage, node).await.is_some());
    current
}

#[test]
fn a_report_is_withdrawn_once_the_other_voters_show_that_the_cut_was_abandoned() {
    play(six_nodes, async |stage| {
        let nodes = stage.of_kind(Kind::Storage);
        let current = report_alone(stage, &nodes[0]).await;
        for node in &nodes[1..] {
            stage.boot(node);
            stage.wait(3 * SECOND).await;
        }
        expect_refusals(stage, &nodes).await;
        swap_store(stage, &current);
        stage.heal_and_audit().await;
    });
}

#[test]
fn acknowledging_the_loss_of_an_abandoned_cut_erases_no_disk() {
    for (is_acknowledged, votes) in [(true, true), (true, false), (false, true)] {
        play(spare_nodes, async |stage| {
            let mut zone = stage.storage_in(0).into_iter();
            let node = zone.find(|it| stage.voters(0).contains(it) == votes).unwrap();
            let disk = stage.disk_of(&node);
            let current = report_alone(stage, &node).await;
            if is_acknowledged {
                admin::acknowledge_loss(&*stage.bystander, node.name()).await.unwrap();
            }
            stage.wait(20 * SECOND).await;
            swap_store(stage, &current);
            stage.heal_and_audit().await;
            stage.wait(10 * SECOND).await;
            let entry = registration(stage, &node).await;
            assert_eq!((entry.id, entry.lost_commits, entry.old_metadata), (disk, None, None));
        });
    }
}

/// The runbook's other remedy for old metadata.
#[test]
fn the_writer_refills_a_store_that_was_emptied_of_an_abandoned_cut() {
    play(six_nodes, async |stage| {
        land_a_cut_on_an_old_copy(stage, &[]).await;
        let (node, disk) = (stage.nodes("a1"), stage.disk_of(&stage.named("a1")));
        stage.restart(&node);
        expect_refusals(stage, &node).await;
        stage.referee().forget_metadata();
        swap_store(stage, &DiskImage::default());
        stage.wait(10 * SECOND).await;
        stage.heal_and_audit().await;
        assert_eq!(stage.disk_of(&node[0]), disk);
    });
}

#[test]
fn nodes_that_took_up_an_abandoned_cut_report_no_loss_when_the_store_is_back() {
    play(six_nodes, async |stage| {
        let lagging = stage.nodes("c1 c2");
        let current = land_a_cut_on_an_old_copy(stage, &lagging).await;
        let replica = stage.replicas().remove(0);
        stage.restart(&[&lagging[..], std::slice::from_ref(&replica)].concat());
        stage.longest_commit(5 * SECOND).await;
        swap_store(stage, &current);
        stage.longest_commit(5 * SECOND).await;
        assert!(replica.halted().is_none_or(|why| !why.contains("LOST")));
        stage.heal_and_audit().await;
    });
}

/// The claimant tells a node of its cut, and so the node stores it.
#[test]
fn a_disk_that_has_stored_an_abandoned_cut_is_set_aside_and_repaired() {
    play(six_nodes, async |stage| {
        let (node, disk) = (stage.named("c1"), stage.disk_of(&stage.named("c1")));
        let current = land_a_cut_on_an_old_copy(stage, std::slice::from_ref(&node)).await;
        stage.boot(&node);
        stage.wait(3 * SECOND).await;
        let copy = stored_volume(stage).await;
        // A later epoch makes it write its hard state, which has the history that it started with.
        let view = copy.history.view(stage.epoch());
        let request = Request { to: disk, view, body: RequestBody::Learn(copy.history.clone()) };
        let address = &copy.layout.nodes[&disk].address;
        let link = stage.bystander_host.network.dial(address, Arc::new(|_, _| {}));
        link.send(codec::encode(&request));
        stage.wait(SECOND).await;

        swap_store(stage, &current);
        stage.heal_and_audit().await;
        assert_ne!(stage.disk_of(&node), disk);
        stage.until("its files are kept", || stage.gauge("storage_set_aside_disks") == 1).await;
    });
}

/// The store goes back to between a claim and its cut, while a rival's claim is on its way. No node can
/// call that back.
#[test]
fn nothing_comes_of_a_claim_that_was_on_its_way_and_lands_on_an_old_copy() {
    for claimant_wakes in [false, true] {
        land_a_claim_on_an_old_copy(claimant_wakes);
    }
}

fn land_a_claim_on_an_old_copy(claimant_wakes: bool) {
    play(six_nodes, async |stage| {
        let (writer, rivals) = (stage.writer().unwrap(), stage.replicas());
        stage.commit().await;
        let (victims, mut writes) = (rivals.clone(), 0);
        *stage.write_fault.lock() = Some(Box::new(move |machine, key| {
            let victim = victims.iter().find(|it| it.id() == machine && key == VOLUME_KEY)?;
            // The first rival claims and cuts, and sends the cut again when it wakes. The second claims.
            writes += 1;
            (writes > 1).then(|| {
                victim.pause();
                Unsure::ArrivesAfter(SECOND * if writes == 3 { 8 } else { 1000 })
            })
        }));
        stage.power_off(&[writer, rivals[1].clone()]);
        stage.until("the cut is on its way", || rivals[0].is_paused()).await;
        stage.boot(&rivals[1]);
        stage.until("the claim is on its way", || rivals[1].is_paused()).await;
        let (old_image, old) = (stage.named("meta").drive().image(), stored_volume(stage).await);
        *stage.write_fault.lock() = None;
        rivals[0].resume();
        stage.commit().await;

        stage.referee().metadata_is_old = true;
        stage.referee().forget_versions();
        stage.referee().expect_old_copy(Revision::of(&old));
        let current_image = swap_store(stage, &old_image);
        stage.longest_commit(10 * SECOND).await;
        let claimed = stored_volume(stage).await;
        assert_eq!((claimed.epoch, &claimed.history), (old.epoch.next(), &old.history));
        if claimant_wakes {
            rivals[1].resume();
            stage.wait(30 * SECOND).await;
            assert_eq!(stored_volume(stage).await, claimed);
        }
        swap_store(stage, &current_image);
        stage.restart(&rivals[1..]);
        stage.heal_and_audit().await;
    });
}
