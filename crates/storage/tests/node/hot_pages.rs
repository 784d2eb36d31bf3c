//! One page that is rewritten again and again while a snapshot keeps its history.

use std::time::Duration;

use ledgerline_log::Lsn;

use crate::fleet::{Fleet, simulate};
use crate::largest_allocation;
use crate::model::HOT_PAGE;

/// They make 4 MB of log, which does not compress.
const REWRITES: usize = 2500;
const MOST_BYTES: usize = 512 << 10;

async fn rewrite_once(fleet: &mut Fleet, nodes: &[usize]) {
    let batch = fleet.model.rewrite_hot_page();
    for &node in nodes {
        fleet.send(node, fleet.append(vec![batch.clone()]));
        fleet.until_it_has(node, fleet.model.head()).await;
    }
    fleet.durable = fleet.model.head();
}

/// Leaves the floor at the start, and gives some points of the history.
async fn rewrite(fleet: &mut Fleet) -> Vec<Lsn> {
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
