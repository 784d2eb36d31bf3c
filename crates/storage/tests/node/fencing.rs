//! Epochs, reports and cuts (R1, R4, R5).

use ledgerline_log::{Epoch, Lsn};
use ledgerline_protocol::message::{Answer, Ask, Assign, Fence, Request};
use ledgerline_protocol::{Generation, NodeId, View};

use crate::fleet::simulate;
use crate::holder::segment_of;
use crate::model::{HOT_PAGE, group_of, groups};

fn is(wanted: Answer) -> impl Fn(&Answer) -> Option<()> {
    move |answer| (*answer == wanted).then_some(())
}

#[test]
fn a_fenced_node_takes_nothing_from_the_old_writer_even_after_a_restart() {
    simulate(1, 1, async |fleet| {
        fleet.commit(3, &[0]).await;
        let batch = fleet.model.extend();
        let late = fleet.request(0, fleet.append(vec![batch]));
        // Not recorded, so that the node has only its own disk to remember it by.
        fleet.epoch = Epoch(2);
        let before = fleet.fence(0).await;
        fleet.call(0, late.clone(), is(Answer::Fenced)).await;
        fleet.machines[0].power_off();
        let stored = ledgerline_storage::inspect(&*fleet.machines[0].start().disk(), false).await;
        assert_eq!(stored.unwrap().epoch, Epoch(2));
        fleet.machines[0].kill();
        fleet.record().await;
        fleet.start_and_admit(0).await;
        fleet.call(0, late, is(Answer::Fenced)).await;
        assert_eq!(fleet.fence(0).await.position, before.position);
    });
}

#[test]
fn a_node_keeps_the_generation_and_takes_not_even_an_epoch_from_a_holder_that_has_missed_it() {
    simulate(1, 1, async |fleet| {
        let history = fleet.history.clone();
        let fence = Ask::Fence(Fence { attempt: 1, history, layout_version: u32::MAX.into() });
        let fence = fleet.request(0, fence);
        let by = |claim: u32, number, maker| {
            let generation = Generation { number, claim: maker };
            Request {
                view: View { epoch: Epoch(claim), claim, generation, ..fence.view },
                ..fence.clone()
            }
        };
        let is_report = |answer: &Answer| matches!(answer, Answer::Report(_)).then_some(());
        fleet.call(0, by(2, 3, 2), is_report).await;
        fleet.call(0, by(8, 2, 1), is(Answer::Fenced)).await;
        fleet.call(0, by(9, 3, 9), is(Answer::Fenced)).await;
        fleet.call(0, by(3, 3, 2), is_report).await;
        fleet.machines[0].power_off();
        let stored = ledgerline_storage::inspect(&*fleet.machines[0].start().disk(), false).await;
        let stored = stored.unwrap();
        assert_eq!(
            (stored.epoch, stored.generation),
            (Epoch(3), Generation { number: 3, claim: 2 })
        );
    });
}

#[test]
fn a_report_lists_every_slice_above_the_durable_point_with_its_header() {
    simulate(2, 1, async |fleet| {
        fleet.churn(100, &[0]).await;
        let durable = fleet.durable;
        fleet.ship(60, &[0]).await;
        fleet.machines[0].power_off();
        fleet.claim().await;
        fleet.start(0).await;
        let report = fleet.fence(0).await;
        assert_eq!(report.durable, durable);
        let above = || fleet.model.batches[100..].iter();
        assert_eq!(report.batches, above().map(|it| it.shipment.header).collect::<Vec<_>>());
        for (group, segment) in groups().zip(report.segments) {
            assert_eq!(segment.segment, segment_of(0, group));
            assert_eq!(segment.settled, fleet.model.tail(group, durable));
            let slices =
                above().map(|it| it.lsn()).filter(|&lsn| fleet.model.tail(group, lsn) == lsn);
            assert_eq!(segment.above, slices.collect::<Vec<_>>());
        }
    });
}

#[test]
fn a_node_behind_on_history_or_at_anothers_address_does_nothing() {
    simulate(3, 1, async |fleet| {
        fleet.claim().await;
        fleet.cut(Lsn::ZERO).await;
        let batch = fleet.model.extend();
        let append = fleet.request(0, fleet.append(vec![batch]));
        fleet.call(0, append.clone(), is(Answer::Behind)).await;
        let wanted = NodeId(7);
        fleet.call(0, Request { to: wanted, ..append }, is(Answer::WrongNode { wanted })).await;
        assert_eq!(fleet.fence(0).await.position, 0);
    });
}

#[test]
fn annulled_slices_never_reach_a_page() {
    for restart in [false, true] {
        simulate(4, 2, async |fleet| {
            fleet.churn(50, &[0, 1]).await;
            let cut = fleet.durable;
            fleet.ship(40, &[1]).await;
            // Node 1 hears nothing of several epochs, each of which loses its end.
            let mut at = cut;
            for _ in 0..3 {
                fleet.claim().await;
                fleet.cut(at).await;
                fleet.assign(0).await;
                fleet.commit(10, &[0]).await;
                at = fleet.durable;
                fleet.ship(3, &[0]).await;
            }
            if restart {
                fleet.machines[1].power_off();
                fleet.start(1).await;
            }
            fleet.assign(1).await;
            let hot = fleet.last_ack(1).segments[group_of(HOT_PAGE).index()];
            assert_eq!(hot.complete, cut);
            fleet.until_caught_up(1, false).await;
            fleet.churn(100, &[0, 1]).await;
            fleet.machines[1].kill();
            fleet.start(1).await;
            let head = fleet.durable;
            fleet.check_pages(1, head).await;
        });
    }
}

#[test]
fn a_peer_that_missed_a_cut_learns_it_before_it_gives_slices() {
    simulate(5, 2, async |fleet| {
        fleet.commit(5, &[0]).await;
        let cut = fleet.durable;
        fleet.ship(5, &[0]).await;
        fleet.claim().await;
        fleet.cut(cut).await;
        fleet.assign(1).await;
        fleet.until_caught_up(1, true).await;
        assert!(fleet.metric(0, "storage_annulled_tails") > 0);
        assert!(fleet.fence(1).await.segments.iter().all(|segment| segment.above.is_empty()));
    });
}

#[test]
fn a_journal_full_of_annulled_slices_makes_room_for_the_next_epoch() {
    simulate(6, 1, async |fleet| {
        while fleet.metric(0, "storage_dropped") == 0 {
            let batch = fleet.model.extend();
            fleet.send(0, fleet.append(vec![batch]));
            fleet.fresh_ack(0).await;
        }
        fleet.claim().await;
        fleet.cut(Lsn::ZERO).await;
        fleet.assign(0).await;
        fleet.commit(10, &[0]).await;
    });
}

#[test]
fn a_durable_point_keeps_its_digest_through_the_journal_and_through_a_flush() {
    for is_flushed in [false, true] {
        simulate(20, 1, async |fleet| {
            fleet.commit(5, &[0]).await;
            if is_flushed {
                fleet.fresh_ack(0).await;
                fleet.until_flushed(0).await;
            } else {
                fleet.ship(1, &[0]).await;
            }
            fleet.machines[0].power_off();
            fleet.start(0).await;
            assert_eq!(fleet.fence(0).await.durable_point(), fleet.durable_point());
        });
    }
}

#[test]
fn a_durable_point_that_comes_from_a_peer_brings_its_digest() {
    for is_flushed in [false, true] {
        simulate(21, 2, async |fleet| {
            fleet.commit(5, &[0]).await;
            fleet.fresh_ack(0).await;
            if is_flushed {
                fleet.until_flushed(0).await;
            }
            // A holder in recovery names no durable point.
            let (point, head) = (fleet.durable_point(), std::mem::take(&mut fleet.durable));
            fleet.claim().await;
            fleet.until_caught_up(1, true).await;
            assert_eq!(point.lsn, head);
            assert_eq!(fleet.fence(1).await.durable_point(), point);
        });
    }
}

#[test]
fn a_node_serves_one_claim_of_an_epoch_even_after_a_restart() {
    simulate(7, 1, async |fleet| {
        fleet.commit(3, &[0]).await;
        fleet.claim().await;
        let before = fleet.fence(0).await;
        let fence = Fence { attempt: 0, history: fleet.history.clone(), layout_version: u64::MAX };
        let assign = Assign { segments: Vec::new(), ..fleet.assignment(0) };
        for _ in 0..2 {
            for ask in
                [Ask::Fence(fence.clone()), Ask::Assign(assign.clone()), fleet.append(vec![])]
            {
                let mut request = fleet.request(0, ask);
                request.view.claim += 1;
                fleet.call(0, request, is(Answer::Fenced)).await;
            }
            fleet.machines[0].power_off();
            fleet.start(0).await;
        }
        assert_eq!(fleet.fence(0).await.segments, before.segments);
    });
}
