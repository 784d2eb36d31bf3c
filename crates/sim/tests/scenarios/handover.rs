//! A hand-over that cannot succeed leaves the writer at work.

use ledgerline_log::Epoch;
use ledgerline_sim::cluster::{Kind, Node};
use ledgerline_sim::events::Moment;
use ledgerline_sim::plan::Plan;
use ledgerline_sim::referee::metadata::Unsure;

use crate::stage::{MILLISECOND, SECOND, Stage, play, play_from_the_start, six_nodes, spare_nodes};

/// Asks for a hand-over, and demands that it fails, and that no commit so much as waits.
async fn hand_over_in_vain(stage: &Stage, to: Option<&Node>) {
    let (writer, epoch) = (stage.writer().unwrap(), stage.epoch());
    let volume = writer.database().unwrap().volume;
    let (outcome, longest) = futures::join!(
        volume.hand_over(to.map(|node| node.name().into())),
        stage.longest_commit(10 * SECOND),
    );
    assert!(outcome.is_err() && longest < 100 * MILLISECOND, "{outcome:?} {longest:?}");
    assert_eq!((stage.writer(), stage.epoch()), (Some(writer), epoch));
}

#[test]
fn a_writer_stays_if_the_metadata_store_is_down() {
    for noticed in [0, 5] {
        play(six_nodes, async |stage| {
            stage.named("meta").power_off();
            stage.wait(noticed * SECOND).await;
            hand_over_in_vain(stage, None).await;

            stage.heal_and_audit().await;
            let volume = stage.writer().unwrap().database().unwrap().volume;
            let successor = stage.named(&volume.hand_over(None).await.unwrap());
            assert_eq!(stage.await_writer().await, successor);
        });
    }
}

#[test]
fn a_writer_stays_if_the_metadata_store_fails_just_as_the_successor_claims() {
    play(six_nodes, async |stage| {
        let fail = async {
            stage.events.next(Moment::Claims).await.unwrap();
            stage.named("meta").power_off();
        };
        futures::join!(fail, hand_over_in_vain(stage, None));
    });
}

#[test]
fn a_writer_stays_if_the_metadata_store_takes_no_writes() {
    play(six_nodes, async |stage| {
        *stage.write_fault.lock() =
            Some(Box::new(|_, _| Some(Unsure::ArrivesAfter(3600 * SECOND))));
        hand_over_in_vain(stage, None).await;
    });
}

#[test]
fn a_writer_stays_if_the_successor_has_just_lost_the_metadata_store_or_storage() {
    for lost in [Kind::Meta, Kind::Storage] {
        play(six_nodes, async |stage| {
            let successor = stage.replicas().remove(0);
            for node in stage.of_kind(lost) {
                stage.sim.net().cut(successor.id(), node.id());
            }
            hand_over_in_vain(stage, Some(&successor)).await;
        });
    }
}

#[test]
fn a_writer_stays_if_the_metadata_store_has_just_become_an_old_copy() {
    play(six_nodes, async |stage| {
        let meta = stage.named("meta");
        let old_image = meta.drive().image();
        let added = stage.add(Kind::Storage, 0);
        stage
            .until("the layout changes", || stage.recorded().unwrap().layout.nodes.len() == 7)
            .await;
        stage.wait(2 * SECOND).await;
        stage.power_off(&[meta.clone(), added]);
        meta.drive().restore(&old_image);
        stage.referee().metadata_is_old = true;
        stage.boot(&meta);
        hand_over_in_vain(stage, None).await;
    });
}

#[test]
fn a_writer_of_last_resort_stays_if_the_metadata_store_fails_as_it_hands_over_unasked() {
    let one_large_node = |plan: &mut Plan| plan.last_resorts = 2;
    play_from_the_start(3, one_large_node, async |stage| {
        let large = stage.named("db3");
        large.kill();
        stage.commit().await;
        stage.boot(&large);
        stage.events.next(Moment::Claims).await.unwrap();
        stage.named("meta").power_off();
        assert!(stage.longest_commit(10 * SECOND).await < 100 * MILLISECOND);
        assert_eq!(stage.epoch(), Epoch(1));
    });
}

#[test]
fn a_hand_over_ends_with_a_writer_whichever_side_dies_after_the_claim() {
    for successor_dies in [false, true] {
        play(six_nodes, async |stage| {
            let (old, successor) = (stage.writer().unwrap(), stage.replicas().remove(0));
            let (database, to) = (old.database().unwrap(), successor.name().to_owned());
            database.host.spawn(async move { _ = database.volume.hand_over(Some(to)).await });
            stage.events.next(Moment::Claims).await.unwrap();
            if successor_dies {
                successor.kill()
            } else {
                old.pause()
            }
            let is_replaced = || stage.epoch() > Epoch(1) && stage.writer().is_some();
            assert!(stage.within(3 * SECOND, is_replaced).await || stage.serves(&old));
            stage.commit().await;
        });
    }
}

#[test]
fn a_hand_over_to_any_replica_gets_past_those_that_have_just_died_or_restarted() {
    for restarts in [false, true] {
        play(six_nodes, async |stage| {
            let (old, mut replicas) = (stage.writer().unwrap(), stage.replicas());
            stage.sim.rng().shuffle(&mut replicas);
            replicas[0].kill();
            if restarts {
                stage.restart(&replicas);
            }
            let start = stage.sim.now();
            let successor = old.database().unwrap().volume.hand_over(None).await.unwrap();
            assert_eq!(stage.await_writer().await, stage.named(&successor));
            assert!(stage.sim.now() - start < 2 * SECOND);
        });
    }
}

/// A known limit: the new epoch opens by a write to the store, and the old one is fenced by then.
#[test]
#[should_panic(expected = "commits wait for the metadata store")]
fn commits_go_on_if_the_metadata_store_fails_between_the_successors_claim_and_its_cut() {
    play(six_nodes, async |stage| {
        let database = stage.writer().unwrap().database().unwrap();
        database.host.spawn(async move { _ = database.volume.hand_over(None).await });
        stage.events.next(Moment::Fences).await.unwrap();
        stage.named("meta").power_off();
        let has_writer = stage.within(10 * SECOND, || stage.writer().is_some()).await;
        assert!(has_writer, "commits wait for the metadata store");
    });
}

/// The fourth copy must be recorded, which this writer cannot do. No successor reaches four either.
#[test]
pub fn a_writer_with_three_copies_that_cannot_reach_the_metadata_store_hands_over() {
    play(spare_nodes, async |stage| {
        let (acknowledged, writer) = (stage.commit().await, stage.writer().unwrap());
        stage.sim.net().cut(writer.id(), stage.named("meta").id());
        stage.power_off(&[stage.storage_in(0), vec![stage.voters(0).remove(2)]].concat());
        stage.declare_lost(&stage.voters(0)[2]).await;
        stage.until("another node writes", || stage.writer().is_some_and(|it| it != writer)).await;
        assert_eq!(stage.last_cut(), acknowledged);
        stage.commit().await;
    });
}

/// An offer answers a probe, and no probe arrives.
#[test]
pub fn a_writer_with_three_copies_that_hears_neither_the_store_nor_a_replica_is_replaced() {
    play(spare_nodes, async |stage| {
        stage.commit().await;
        let writer = stage.writer().unwrap();
        for other in [stage.replicas(), stage.nodes("meta")].concat() {
            stage.sim.net().cut(other.id(), writer.id());
        }
        stage.power_off(&[stage.storage_in(0), vec![stage.voters(0).remove(2)]].concat());
        stage.declare_lost(&stage.voters(0)[2]).await;
        let is_replaced = || stage.writer().is_some_and(|it| it != writer);
        assert!(stage.within(90 * SECOND, is_replaced).await, "nobody repairs");
    });
}

/// Only the writer has checked the restarted disk, so any successor would wait for an operator.
#[test]
pub fn a_writer_with_three_copies_stays_if_it_alone_has_checked_one_of_them() {
    play(spare_nodes, async |stage| {
        stage.commit().await;
        let (writer, meta, voters) =
            (stage.writer().unwrap(), stage.named("meta"), stage.voters(0));
        stage.sim.net().cut(writer.id(), meta.id());
        stage.power_off(&[stage.storage_in(0), vec![voters[2].clone()]].concat());
        stage.declare_lost(&voters[2]).await;
        voters[4].kill();
        stage.boot(&voters[4]);
        stage.wait(30 * SECOND).await;
        stage.sim.net().mend(writer.id(), meta.id());
        stage.commit().await;
    });
}

/// Only three voters answer, so nobody could seat the spare (R13).
#[test]
fn a_writer_with_three_copies_stays_if_its_successor_would_lack_witnesses_too() {
    play(spare_nodes, async |stage| {
        stage.commit().await;
        let (writer, meta, epoch) = (stage.writer().unwrap(), stage.named("meta"), stage.epoch());
        stage.sim.net().cut(writer.id(), meta.id());
        stage.power_off(&[stage.storage_in(0), vec![stage.voters(0).remove(2)]].concat());
        stage.always("the writer stays", 30 * SECOND, || stage.epoch() == epoch).await;
    });
}

/// A successor could only wait, and would need the store where the writer needs just a fourth node.
#[test]
pub fn a_writer_with_three_copies_stays_until_there_is_a_disk_for_the_fourth() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        let (writer, epoch) = (stage.writer().unwrap(), stage.epoch());
        stage.sim.net().cut(writer.id(), stage.named("meta").id());
        stage.power_off(&[stage.storage_in(0), stage.nodes("b2")].concat());
        stage.declare_lost(&stage.named("b2")).await;
        stage.always("the writer stays", 20 * SECOND, || stage.epoch() == epoch).await;
        stage.add(Kind::Storage, 1);
        stage.until("another node writes", || stage.writer().is_some_and(|it| it != writer)).await;
        stage.commit().await;
    });
}

#[test]
fn a_replica_that_reaches_only_some_groups_is_passed_over() {
    for lame in 0..2 {
        play(crate::stage::disjoint_groups, async |stage| {
            let mut replicas = stage.replicas();
            let lame = replicas.remove(lame);
            for node in stage.voters(1) {
                stage.sim.net().cut(lame.id(), node.id());
            }
            hand_over_in_vain(stage, Some(&lame)).await;
            let volume = stage.writer().unwrap().database().unwrap().volume;
            assert_eq!(volume.hand_over(None).await.unwrap(), replicas[0].name());
        });
    }
}
