//! Long snapshots: their points are kept, and the log between them is not (R6).

use std::time::Duration;

use ledgerline_log::Lsn;
use ledgerline_protocol::message::Refusal;

use crate::fleet::{Fleet, simulate};
use crate::model::{HOT_PAGE, PAGES};

/// What the pages take once [`rewrite_all`] has filled them.
const DATA_BYTES: u64 = PAGES * 1600;

async fn rewrite_all(fleet: &mut Fleet, pins: &[Lsn]) -> Lsn {
    for page in (0..PAGES).map(ledgerline_log::PageId) {
        let batch = fleet.model.fill(page);
        fleet.send(0, fleet.append(vec![batch]));
        fleet.until_it_has(0, fleet.model.head()).await;
        fleet.durable = fleet.model.head();
        fleet.keep_only(pins);
    }
    fleet.durable
}

/// A version is counted only once a merge has met it together with a later one.
async fn until_it_holds(fleet: &mut Fleet, versions: u64) {
    let expected = versions.saturating_sub(1) * DATA_BYTES..=versions * DATA_BYTES * 11 / 10;
    let heartbeat = || fleet.send(0, fleet.append(Vec::new()));
    let is_told = || expected.contains(&fleet.last_ack(0).health.held_bytes).then_some(());
    fleet.until("the count of old versions", heartbeat, is_told).await;
}

#[test]
fn a_pin_costs_one_version_of_each_page_and_gives_it_back_with_no_further_log() {
    simulate(1, 1, async |fleet| {
        let first = rewrite_all(fleet, &[]).await;
        let second = rewrite_all(fleet, &[first]).await;
        for _ in 0..40 {
            rewrite_all(fleet, &[first, second]).await;
            assert!(fleet.metric(0, "storage_live_bytes") < 10 * DATA_BYTES);
        }
        until_it_holds(fleet, 2).await;
        for point in [first, second, fleet.durable] {
            fleet.check_pages(0, point).await;
        }

        fleet.keep_only(&[second]);
        until_it_holds(fleet, 1).await;
        fleet.check_pages(0, second).await;
        fleet.keep_only(&[]);
        until_it_holds(fleet, 0).await;
        let shrunk = || (fleet.metric(0, "storage_live_bytes") < 3 * DATA_BYTES).then_some(());
        fleet.until("the disk is given back", || {}, shrunk).await;
    });
}

#[test]
fn a_restarted_node_and_a_new_copy_serve_a_pin_and_refuse_the_gap_without_being_told_of_it() {
    simulate(2, 2, async |fleet| {
        fleet.churn(300, &[0]).await;
        let (pin, mut points) = (fleet.durable, Vec::new());
        for _ in 0..30 {
            fleet.commit(40, &[0]).await;
            fleet.keep_only(&[pin]);
            points.push(fleet.durable);
        }
        fleet.until_flushed(0).await;
        fleet.gaps.clear();
        fleet.machines[0].power_off();
        fleet.start_and_admit(0).await;
        fleet.until_caught_up(1, true).await;
        fleet.commit(1500, &[0, 1]).await;
        fleet.sim.sleep(Duration::from_secs(5)).await;
        for node in [0, 1] {
            fleet.check_pages(node, pin).await;
            fleet.check_pages(node, points[29]).await;
            assert_eq!(fleet.read(node, HOT_PAGE, points[2]).await, Err(Refusal::TooOld));
        }
    });
}
