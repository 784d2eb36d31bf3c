//! Freed pages give their disk back, but not while a snapshot may still read them.

use std::time::Duration;

use ledgerline_log::PageId;
use ledgerline_protocol::message::Shipment;

use crate::fleet::{Fleet, simulate};
use crate::model::{GROUPS, PAGES};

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
fn replaced_files_are_freed_in_steps_unless_room_is_scarce() {
    simulate(3, 1, async |fleet| {
        const FREED: &str = "storage_gradually_freed_bytes";
        fleet.churn(1500, &[0]).await;
        fleet.until("a file is freed", || {}, || (fleet.metric(0, FREED) > 0).then_some(())).await;
        let head = fleet.durable;
        fleet.check_pages(0, head).await;

        // This leaves less than the journal's worth that is kept for deletions.
        let drive = fleet.machines[0].drive();
        let others = drive.files().into_iter().filter(|(name, _)| !name.contains("journal"));
        let capacity =
            others.map(|(_, size)| size).sum::<u64>() + fleet.limits.journal_bytes * 3 / 2;
        drive.change_conditions(|it| it.capacity = Some(capacity));
        fleet.sim.sleep(Duration::from_secs(5)).await;
        let before = (fleet.metric(0, FREED), fleet.files(0, "layers"));
        fleet.churn(500, &[0]).await;
        assert!(before.1.iter().any(|name| !fleet.files(0, "layers").contains(name)));
        assert_eq!(fleet.metric(0, FREED), before.0);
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

fn pages_of(group: u64, count: u64) -> impl Iterator<Item = PageId> {
    (0..count).map(move |index| PageId(index * u64::from(GROUPS) + group))
}

async fn commit(fleet: &mut Fleet, batch: Shipment) {
    fleet.send(0, fleet.append(vec![batch]));
    fleet.until_it_has(0, fleet.model.head()).await;
    fleet.durable = fleet.model.head();
}

/// Fills and then frees the first pages of some groups, so many of each, and leaves the floor between.
async fn fill_and_free_groups(fleet: &mut Fleet, counts: &[(u64, u64)]) {
    for (group, &(filled, _)) in (0..).zip(counts) {
        for page in pages_of(group, filled) {
            let batch = fleet.model.fill(page);
            commit(fleet, batch).await;
        }
        fleet.until_flushed(0).await;
    }
    fleet.floor = fleet.durable;
    let freed = (0..).zip(counts).flat_map(|(group, &(_, freed))| pages_of(group, freed));
    let batch = fleet.model.free(freed);
    commit(fleet, batch).await;
    fleet.until_flushed(0).await;
    fleet.sim.sleep(Duration::from_secs(5)).await;
}

fn leave_free(fleet: &Fleet, bytes: u64) {
    let drive = fleet.machines[0].drive();
    let used: u64 = drive.files().iter().map(|(_, size)| size).sum();
    drive.change_conditions(|disk| disk.capacity = Some(used + bytes));
}

async fn until_live_bytes_fall(fleet: &mut Fleet, from: u64, by: u64) {
    fleet.floor = fleet.durable;
    fleet.fresh_ack(0).await;
    let shrunk = || (fleet.metric(0, "storage_live_bytes") < from - by).then_some(());
    fleet.until("freed pages are dropped", || {}, shrunk).await;
}

#[test]
fn a_few_freed_pages_are_dropped_once_the_disk_is_short_of_room_and_not_before() {
    simulate(3, 1, async |fleet| {
        fill_and_free_groups(fleet, &[(60, 2)]).await;
        let before = fleet.metric(0, "storage_live_bytes");
        fleet.floor = fleet.durable;
        fleet.fresh_ack(0).await;
        fleet.sim.sleep(Duration::from_secs(5)).await;
        assert_eq!(fleet.metric(0, "storage_live_bytes"), before);
        leave_free(fleet, 200 << 10);
        until_live_bytes_fall(fleet, before, 2_000).await;
    });
}

/// The second does not fit either by what it reads, but it writes next to nothing.
#[test]
fn a_merge_that_never_fits_does_not_keep_out_one_that_gives_room() {
    for (seed, counts) in [(4, [(60, 5), (30, 30)]), (5, [(30, 30), (60, 5)])] {
        simulate(seed, 1, async |fleet| {
            fill_and_free_groups(fleet, &counts).await;
            let before = fleet.metric(0, "storage_live_bytes");
            leave_free(fleet, 30 << 10);
            until_live_bytes_fall(fleet, before, 40_000).await;
        });
    }
}

#[test]
fn a_merge_that_never_fits_does_not_make_the_node_count_as_full() {
    simulate(6, 1, async |fleet| {
        fill_and_free_groups(fleet, &[(60, 5)]).await;
        leave_free(fleet, 60 << 10);
        let merged = |fleet: &Fleet| fleet.metric(0, r#"storage_written_bytes_total{by="merge"}"#);
        let before = merged(fleet);
        fleet.floor = fleet.durable;
        for _ in 0..50 {
            assert!(!fleet.fresh_ack(0).await.health.disk_full);
            fleet.sim.sleep(Duration::from_millis(100)).await;
        }
        assert!(merged(fleet) > before + (60 << 10), "the merge was not tried again and again");
    });
}

/// A small merge and one of several journals' worth go into one file.
#[test]
fn a_large_segment_that_shares_its_file_is_not_reserved_for_twice() {
    simulate(7, 1, async |fleet| {
        (fleet.limits.layers, fleet.limits.merge_bytes) = (1, 256 << 10);
        fleet.machines[0].kill();
        fleet.start_and_admit(0).await;
        fill_and_free_groups(fleet, &[(8, 4), (2000, 150)]).await;
        let live = fleet.metric(0, "storage_live_bytes");
        until_live_bytes_fall(fleet, live, 60_000).await;
        fleet.sim.sleep(Duration::from_secs(5)).await;
        assert_eq!((fleet.files(0, "layers").len(), fleet.metric(0, "storage_layers")), (1, 2));

        let for_merge = fleet.limits.stripe.with_parity(live);
        leave_free(fleet, for_merge + 3 * fleet.limits.journal_bytes);
        fleet.sim.sleep(Duration::from_secs(5)).await;
        let health = fleet.fresh_ack(0).await.health;
        assert!(!health.short_of_room, "only {} bytes are usable", health.usable_bytes);
    });
}
