//! A metadata store that has been split in two, so that each half grants the same epoch (R13).

use std::sync::Arc;

use ledgerline_log::Epoch;
use ledgerline_meta::{self as meta, Store};
use ledgerline_protocol::message::{ReplyBody, RequestBody};
use ledgerline_protocol::metadata::{VOLUME_KEY, VolumeState};
use ledgerline_sim::cluster::Node;
use ledgerline_volume::status::Role;

use crate::stage::{MILLISECOND, SECOND, Stage, play};

async fn stored(store: &dyn Store) -> VolumeState {
    meta::read(store, VOLUME_KEY).await.unwrap().unwrap().value
}

fn is_recovering(node: &Node) -> bool {
    node.status().is_some_and(|status| status.role == Role::Recovering)
}

/// Kills the writer. Its two replicas each claim the next epoch in a store of their own, and the rival
/// is the first to reach `taken`. Gives the rival and its store.
async fn claim_twice(stage: &Stage, taken: &str) -> (Node, Arc<dyn Store>) {
    let (writer, replicas) = (stage.writer().unwrap(), stage.replicas());
    let (heir, rival) = (replicas[0].clone(), replicas[1].clone());
    let second = stage.split_store(&rival).await;
    stage.boot(&rival);
    stage.until("the rival follows", || stage.serves(&rival)).await;

    let is_decree = |ask: &RequestBody| !matches!(ask, RequestBody::Inquire { .. });
    stage.lose(move |sent| sent.ask().is_some_and(is_decree));
    writer.power_off();
    stage.until("both claim", || is_recovering(&heir) && is_recovering(&rival)).await;
    assert_eq!((stage.epoch(), stored(&*second).await.epoch), (Epoch(2), Epoch(2)));

    let (rival_id, taken) =
        (rival.id(), Vec::from_iter(stage.nodes(taken).iter().map(|it| it.id())));
    stage.lose(move |sent| {
        sent.ask().is_some() && (sent.from == rival_id) != taken.contains(&sent.to)
            || matches!(sent.answer(), Some(ReplyBody::Report(_) | ReplyBody::Ack(_)))
    });
    stage.wait(300 * MILLISECOND).await;
    stage.stop_steering();
    (rival, second)
}

#[test]
fn of_two_claimants_of_one_epoch_only_one_cuts_and_commits_go_on() {
    for taken in ["a1", "a1 b1", "a1 b1 c1", "a1 a2 b1"] {
        play(
            |plan| plan.databases = 3,
            async |stage| {
                let acknowledged = stage.commit().await;
                stage.wait(SECOND).await;
                let (rival, second) = claim_twice(stage, taken).await;
                stage.until("the rival gives up", || !is_recovering(&rival)).await;
                assert_eq!(stored(&*second).await.history.cuts().len(), 1);

                // Either could win the next epoch, but the referee knows only the first store.
                rival.pause();
                stage.commit().await;
                rival.resume();
                assert_eq!(stage.last_cut(), acknowledged);
                let epoch = stage.epoch();
                assert!(stage.longest_commit(10 * SECOND).await < SECOND);
                assert_eq!(stage.epoch(), epoch);
                assert!(rival.status().unwrap().old_metadata.is_some());
                stage.demand_six_copies().await;
            },
        );
    }
}

#[test]
fn a_claimant_that_has_missed_a_cut_does_not_depose_the_writer_with_a_higher_epoch() {
    play(
        |plan| plan.databases = 3,
        async |stage| {
            stage.commit().await;
            let (writer, rival) = (stage.writer().unwrap(), stage.replicas().remove(1));
            let second = stage.split_store(&rival).await;
            // As if it had claimed in vain a few times.
            let count_up = |state| Some(VolumeState { epoch: Epoch(5), ..state? });
            meta::update::<VolumeState>(&*second, VOLUME_KEY, count_up).await.unwrap();
            rival.power_off();
            writer.power_off();
            stage.commit().await;
            stage.wait(SECOND).await;

            stage.boot(&rival);
            assert!(stage.longest_commit(10 * SECOND).await < SECOND);
            assert_eq!(stage.epoch(), Epoch(2));
        },
    );
}
