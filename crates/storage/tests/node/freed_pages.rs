//! Freed pages give their disk back, but not while a snapshot may still read them.

use std::time::Duration;

use ledgerline_log::PageId;

use crate::fleet::{Fleet, simulate};
use crate::model::PAGES;

/// Frees every page, and leaves the floor before that.
async fn fill_and_free(fleet: &mut Fleet) {
    fleet.churn(3000, &[0]).await;
    fleet.floor = fleet.durable;
    let batch = fleet.model.free((0..PAGES).map(PageId));
    fleet.send(0, fleet.append(vec![batch]));
    fleet.until_it_has(0, fleet.model.head()).await;
    fleet.durable = fleet.model.head();
    fleet.until_flushed(0).await;
}

#[test]
fn freed_pages_are_kept_for_an_old_snapshot_and_dropped_after_it() {
    simulate(1, 1, async |fleet| {
        fill_and_free(fleet).await;
        fleet.sim.sleep(Duration::from_secs(5)).await;
        let (snapshot, head) = (fleet.floor, fleet.durable);
        fleet.check_pages(0, snapshot).await;
        let before = fleet.metric(0, "storage_layer_file_bytes");

        fleet.floor = head;
        fleet.fresh_ack(0).await;
        let shrunk = || (fleet.metric(0, "storage_layer_file_bytes") < before / 20).then_some(());
        fleet.until("the disk is given back", || {}, shrunk).await;
        fleet.check_pages(0, head).await;
        assert!(fleet.read(0, PageId(1), snapshot).await.is_err());
    });
}

#[test]
fn a_freed_page_that_is_used_again_is_right_at_every_point_above_the_floor() {
    simulate(2, 1, async |fleet| {
        fill_and_free(fleet).await;
        let mut points = vec![fleet.floor, fleet.durable];
        for _ in 0..4 {
            fleet.commit(200, &[0]).await;
            points.push(fleet.durable);
        }
        while let Some(&floor) = points.first() {
            fleet.floor = floor;
            fleet.commit(100, &[0]).await;
            fleet.until_flushed(0).await;
            for &point in &points {
                fleet.check_pages(0, point).await;
            }
            points.remove(0);
        }
    });
}
