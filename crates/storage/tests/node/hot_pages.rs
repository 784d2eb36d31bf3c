//! One page that is rewritten again and again while a snapshot keeps its history.

use std::time::Duration;

use ledgerline_log::{Lsn, PageId};
use ledgerline_protocol::message::Refusal;

use crate::fleet::{Fleet, simulate};
use crate::largest_allocation;
use crate::model::{GROUPS, HOT_PAGE};

/// They make 4 MB of log, which does not compress.
const REWRITES: usize = 2500;
pub const MOST_BYTES: usize = 512 << 10;

async fn rewrite_once(fleet: &mut Fleet, nodes: &[usize]) {
    let batch = fleet.model.rewrite_hot_page();
    for &node in nodes {
        fleet.send(node, fleet.append(vec![batch.clone()]));
        fleet.until_it_has(node, fleet.model.head()).await;
    }
    fleet.durable = fleet.model.head();
}

/// Leaves the floor at the start, and gives some points of the history.
pub async fn rewrite(fleet: &mut Fleet) -> Vec<Lsn> {
    for _ in 0..REWRITES {
        rewrite_once(fleet, &[0]).await;
    }
    fleet.until_flushed(0).await;
    fleet.sim.sleep(Duration::from_secs(20)).await;
    fleet.model.batches.iter().map(|batch| batch.lsn()).step_by(61).collect()
}

#[test]
fn a_long_history_is_merged_and_folded_in_little_memory() {
    simulate(1, 1, async |fleet| {
        largest_allocation::take();
        let points = rewrite(fleet).await;
        for floor in [points[points.len() / 2], fleet.durable] {
            fleet.floor = floor;
            fleet.until_flushed(0).await;
            fleet.sim.sleep(Duration::from_secs(20)).await;
            for &point in points.iter().rev().filter(|&&point| point >= floor).chain([&floor]) {
                assert_eq!(fleet.read(0, HOT_PAGE, point).await, Ok(()));
            }
        }
        assert!(fleet.metric(0, "storage_layers") <= 6);
        let largest = largest_allocation::take();
        assert!(largest < MOST_BYTES, "{largest} bytes were allocated at once");
    });
}

#[test]
fn a_read_anywhere_in_a_long_history_takes_little_of_it() {
    simulate(2, 1, async |fleet| {
        // Newest first, so that no read can start from the one before.
        for point in rewrite(fleet).await.into_iter().rev() {
            let before = fleet.metric(0, "storage_blocks_read");
            assert_eq!(fleet.read(0, HOT_PAGE, point).await, Ok(()));
            let blocks = fleet.metric(0, "storage_blocks_read") - before;
            assert!(blocks < 50, "the read at {point} took {blocks} blocks");
        }
    });
}

#[test]
fn a_history_that_does_not_compress_is_folded_away_when_its_snapshot_ends() {
    simulate(3, 1, async |fleet| {
        rewrite(fleet).await;
        fleet.floor = fleet.durable;
        fleet.fresh_ack(0).await;
        let shrunk = || (fleet.metric(0, "storage_layer_file_bytes") < 100_000).then_some(());
        fleet.until("the disk is given back", || {}, shrunk).await;
        let head = fleet.durable;
        assert_eq!(fleet.read(0, HOT_PAGE, head).await, Ok(()));
    });
}

/// The merges cannot read the page, so they must pass its records on as they are.
#[test]
fn a_long_history_above_a_damaged_layer_is_merged_and_is_right_after_the_repair() {
    simulate(4, 2, async |fleet| {
        for _ in 0..100 {
            rewrite_once(fleet, &[0, 1]).await;
        }
        for node in [0, 1] {
            fleet.until_flushed(node).await;
        }
        fleet.sim.sleep(Duration::from_secs(5)).await;
        fleet.machines[1].pause();
        let drive = fleet.machines[0].drive();
        for (name, size) in drive.files().into_iter().filter(|(name, _)| name.contains("layers")) {
            (0..size).step_by(64).for_each(|offset| drive.flip_bit(&name, offset, 3));
        }
        let points = rewrite(fleet).await;
        assert!(fleet.metric(0, "storage_layers") <= 12);

        fleet.machines[1].resume();
        fleet
            .until("a repair", || {}, || (fleet.metric(0, "storage_holes") == 0).then_some(()))
            .await;
        for point in points.into_iter().rev() {
            assert_eq!(fleet.read(0, HOT_PAGE, point).await, Ok(()));
        }
    });
}

/// The merge cannot read the page at the floor, and starts it from an image that a flush made.
#[test]
fn a_read_before_the_image_that_a_merge_kept_above_a_damaged_layer_is_too_old() {
    simulate(5, 2, async |fleet| {
        // Only their number has layers merged, so the repair leaves the merge's layer as it is.
        fleet.limits.merge_bytes = 1 << 30;
        fleet.machines[0].kill();
        fleet.start_and_admit(0).await;
        rewrite_once(fleet, &[0, 1]).await;
        for node in [0, 1] {
            fleet.until_flushed(node).await;
        }
        let bottom = fleet.files(0, "layers").pop().unwrap();

        // This layer ends after its image, so a read at the image looks at the layer below too.
        let mut batches: Vec<_> = (0..5).map(|_| fleet.model.rewrite_hot_page()).collect();
        let (old_point, image) = (batches[3].header.lsn, fleet.model.head());
        batches.push(fleet.model.free([PageId(GROUPS.into())].into_iter()));
        fleet.send(0, fleet.append(batches));
        fleet.until_it_has(0, fleet.model.head()).await;
        fleet.durable = fleet.model.head();
        fleet.until_flushed(0).await;

        fleet.machines[1].pause();
        let drive = fleet.machines[0].drive();
        let (_, size) = drive.files().into_iter().find(|(name, _)| *name == bottom).unwrap();
        (0..size).step_by(64).for_each(|offset| drive.flip_bit(&bottom, offset, 3));
        let found = || (fleet.metric(0, "storage_bad_layers") > 0).then_some(());
        fleet.until("the scrubber", || {}, found).await;
        fleet.floor = image;
        while fleet.metric(0, r#"storage_written_bytes_total{by="merge"}"#) == 0 {
            rewrite_once(fleet, &[0]).await;
            fleet.until_flushed(0).await;
            fleet.sim.sleep(Duration::from_secs(2)).await;
        }

        fleet.machines[1].resume();
        let repaired = || (fleet.metric(0, "storage_holes") == 0).then_some(());
        fleet.until("a repair", || {}, repaired).await;
        assert_eq!(fleet.read(0, HOT_PAGE, old_point).await, Err(Refusal::TooOld));
        for point in [image, fleet.durable] {
            assert_eq!(fleet.read(0, HOT_PAGE, point).await, Ok(()));
        }
    });
}
