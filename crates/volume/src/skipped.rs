//! Bounds the log that a snapshot holds back, if this node has skipped some since it was taken.
//!
//! The node has not counted that log, and neither has a writer that started later. So it is measured
//! by the writers' tally in the volume, for as long as such a snapshot is open.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_log::port::{Pages, ReadError};
use ledgerline_log::tally;

use crate::node::VolumeNode;

const MEASURE_EVERY: Duration = Duration::from_millis(500);

pub async fn end_snapshots_over_the_limit(node: Arc<VolumeNode>) {
    loop {
        node.points.skipped.notified().await;
        // By then the points of ordinary statements are gone.
        node.host.sleep(MEASURE_EVERY).await;
        while let Some((oldest, durable)) = node.points.across_skip() {
            let (from, to) = (oldest.lsn(), durable.lsn());
            let read = |at| node.reader.read(tally::PAGE, at);
            let is_over = match tokio::try_join!(read(oldest), read(durable)) {
                Ok((old, new)) => {
                    tally::logged_between((from, &old), (to, &new)) > node.config.snapshot_log_bytes
                }
                // It has lost its lease, and would keep the floor from rising any further.
                Err(ReadError::TooOld) => true,
                Err(
                    ReadError::Unavailable(_) | ReadError::Abandoned | ReadError::BadArchive(_),
                ) => false,
            };
            match is_over {
                true => node.points.end_below(from.next()),
                false => node.host.sleep(MEASURE_EVERY).await,
            }
        }
    }
}
