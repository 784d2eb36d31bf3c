//! One page that is rewritten again and again while a snapshot keeps its history.

use std::time::Duration;

use ledgerline_log::Lsn;

use crate::fleet::{Fleet, simulate};
use crate::largest_allocation;
use crate::model::HOT_PAGE;

/// They make 4 MB of log, which does not compress.
const REWRITES: usize = 2500;
const MOST_BYTES: usize = 512 << 10;

/// Leaves the floor at the start, and gives some points of the history.
async fn rewrite(fleet: &mut Fleet) -> Vec<Lsn> {
    for _ in 0..REWRITES {
        let batch = fleet.model.rewrite_hot_page();
        fleet.send(0, fleet.append(vec![batch]));
        fleet.until_it_has(0, fleet.model.head()).await;
        fleet.durable = fleet.model.head();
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
