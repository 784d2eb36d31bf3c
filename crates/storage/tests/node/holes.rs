//! Filling holes, from slices that come late and from peers (R5).

use std::time::Duration;

use ledgerline_log::Lsn;
use ledgerline_protocol::JournalPosition;

use crate::fleet::{Fleet, simulate};

#[test]
fn slices_out_of_order_are_acknowledged_only_once_the_hole_is_filled() {
    simulate(1, 1, async |fleet| {
        let batches: Vec<_> = (0..20).map(|_| fleet.model.extend()).collect();
        for batch in batches[1..].iter().rev() {
            fleet.send(0, fleet.append(vec![batch.clone()]));
        }
        assert_eq!(fleet.fresh_ack(0).await.segments[0].complete, Lsn::ZERO);
        fleet.send(0, fleet.append(vec![batches[0].clone()]));
        fleet.until_it_has(0, fleet.model.head()).await;
    });
}

#[test]
fn a_gap_is_filled_from_a_peer_unasked_though_the_nearest_is_dead() {
    simulate(2, 3, async |fleet| {
        fleet.commit(5, &[0, 1, 2]).await;
        fleet.machines[0].power_off();
        // Not made durable, so that the peer cannot flush them and offer a copy instead.
        fleet.ship(3, &[1]).await;
        // Enough to touch every group, since only a later slice shows a gap.
        for _ in 0..40 {
            fleet.ship(1, &[1]).await;
            fleet.send(2, fleet.append(vec![fleet.model.batches.last().unwrap().shipment.clone()]));
        }
        fleet.until_it_has(2, fleet.model.head()).await;
        assert!(fleet.metric(2, "storage_pulled_slices") > 0);
    });
}

#[test]
fn a_gap_in_durable_slices_is_filled_unasked_though_the_peer_may_have_flushed_them() {
    simulate(2, 3, async |fleet| {
        fleet.commit(5, &[0, 1, 2]).await;
        fleet.machines[0].power_off();
        fleet.commit(3, &[1]).await;
        for _ in 0..40 {
            fleet.commit(1, &[1]).await;
            fleet.send(2, fleet.append(vec![fleet.model.batches.last().unwrap().shipment.clone()]));
        }
        fleet.until_it_has(2, fleet.durable).await;
        assert!(fleet.metric(2, "storage_pulled_slices") + fleet.metric(2, "storage_copies") > 0);
    });
}

#[test]
fn slices_pulled_in_recovery_come_with_their_headers() {
    simulate(3, 2, async |fleet| {
        fleet.commit(3, &[0, 1]).await;
        fleet.ship(8, &[0]).await;
        fleet.claim().await;
        let source = fleet.fence(0).await;
        fleet.until_caught_up(1, true).await;
        fleet.machines[1].power_off();
        fleet.start(1).await;
        assert_eq!(fleet.fence(1).await.batches, source.batches);
    });
}

#[test]
fn a_hole_below_all_that_peers_have_folded_is_copied_while_writes_go_on() {
    simulate(4, 3, async |fleet| {
        fleet.churn(40, &[0, 1, 2]).await;
        fleet.churn(800, &[0, 1]).await;
        let away_until = fleet.durable;
        while !fleet.has(2, away_until) {
            assert!(fleet.model.batches.len() < 3000, "the copy never catches up");
            fleet.churn(1, &[0, 1]).await;
            let batch = fleet.model.batches.last().unwrap().shipment.clone();
            fleet.send(2, fleet.append(vec![batch]));
        }
        assert!(fleet.metric(2, "storage_copies") > 0);
        fleet.churn(300, &[0, 1, 2]).await;
        fleet.machines[2].power_off();
        fleet.start(2).await;
        let head = fleet.durable;
        fleet.check_pages(2, head).await;
    });
}

#[test]
fn a_copy_is_acknowledged_with_a_new_position() {
    simulate(5, 2, async |fleet| {
        fleet.churn(200, &[0]).await;
        fleet.until_flushed(0).await;
        fleet.until_caught_up(1, false).await;
        assert_eq!(fleet.metric(1, "storage_slices"), 0);
        assert!(fleet.last_ack(1).position > JournalPosition(0));
    });
}

#[test]
fn only_an_urgent_copy_ignores_the_budget() {
    simulate(6, 2, async |fleet| {
        fleet.churn(300, &[0]).await;
        fleet.until_flushed(0).await;
        fleet.copy_budget = 0;
        fleet.catch_up(1, fleet.durable, false);
        fleet.sim.sleep(Duration::from_secs(2)).await;
        assert_eq!(fleet.fresh_ack(1).await.health.copied_bytes, 0);
        fleet.until_caught_up(1, true).await;
    });
}

/// Gives node 0 a far larger journal than node 1 has, so that it does not flush by itself.
async fn keep_all_in_memory(fleet: &mut Fleet) {
    fleet.limits.journal_bytes = 64 << 20;
    (fleet.limits.flush_bytes, fleet.limits.flush_age) = (32 << 20, Duration::from_secs(3600));
    fleet.machines[0].power_off();
    fleet.machines[0].drive().wipe();
    fleet.start_and_admit(0).await;
    fleet.assign(1).await;
}

#[test]
fn a_node_catches_up_past_its_journal_s_size_while_a_commit_waits_for_it() {
    simulate(7, 2, async |fleet| {
        keep_all_in_memory(fleet).await;
        fleet.commit(12_000, &[0]).await;
        fleet.ship(1, &[0]).await;

        fleet.until_caught_up(1, true).await;
        let head = fleet.model.head();
        fleet.check_pages(1, head).await;
    });
}

/// The writer's last word reached only the node that is behind, and a recovery waits for that node.
#[test]
fn a_node_with_a_pinned_journal_catches_up_from_a_peer_that_knows_less_to_be_durable() {
    simulate(8, 2, async |fleet| {
        keep_all_in_memory(fleet).await;
        fleet.commit(3000, &[0]).await;
        fleet.ship(20, &[0]).await;
        let durable = fleet.model.head();
        fleet.ship(20, &[0]).await;
        fleet.durable = durable;
        fleet.fresh_ack(1).await;

        let head = fleet.model.head();
        let has_all = || fleet.has(1, head).then_some(());
        fleet.until("catching up", || fleet.catch_up(1, head, true), has_all).await;
    });
}
