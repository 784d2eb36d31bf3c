//! Logs when each storage node acknowledged one batch, to show which machines a commit waits for.
//!
//! `LEDGERLINE_LOG=warn,ledgerline=info,acknowledgments=debug` turns it on. Twice a second the writer then logs
//! `acknowledged after store-a1=2210 store-b1=2480 store-c1=never`, in microseconds from the batch's sending.

use std::fmt::Write;
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::Lsn;
use rustc_hash::FxHashMap;
use tracing::Level;

use crate::commit::quorum::Quorum;
use crate::layout::Segment;
use crate::{Layout, NodeId, SegmentId};

const TARGET: &str = "acknowledgments";
/// One batch is traced in this time, and a node that takes longer is logged as `never`.
const INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Default)]
pub(super) struct TracedBatch {
    lsn: Lsn,
    sent: Instant,
    /// One of each node's segments stands for the node, which syncs all its slices together.
    awaited: FxHashMap<NodeId, SegmentId>,
    acknowledged: Vec<(NodeId, Duration)>,
}

impl TracedBatch {
    pub(super) fn handle_sent(
        &mut self,
        now: Instant,
        lsn: Lsn,
        voters: impl Iterator<Item = Segment>,
        layout: &Layout,
    ) {
        if now.since(self.sent) < INTERVAL || !tracing::enabled!(target: TARGET, Level::DEBUG) {
            return;
        }
        let answered = self.acknowledged.iter().map(|&(node, took)| (node, Some(took)));
        let mut line = String::new();
        for (node, took) in answered.chain(self.awaited.keys().map(|&node| (node, None))) {
            let Some(node) = layout.nodes.get(&node) else { continue };
            _ = match took {
                Some(took) => write!(line, " {}={}", node.name, took.as_micros()),
                None => write!(line, " {}=never", node.name),
            };
        }
        tracing::debug!(target: TARGET, "acknowledged after{line}");
        let awaited = voters.map(|segment| (segment.node, segment.id)).collect();
        *self = Self { lsn, sent: now, awaited, acknowledged: Vec::new() };
    }

    /// Takes note of an acknowledgment that `quorum` has already been given.
    pub(super) fn handle_acknowledged(&mut self, now: Instant, node: NodeId, quorum: &Quorum) {
        if self.awaited.get(&node).is_some_and(|&segment| quorum.complete(segment) >= self.lsn) {
            self.awaited.remove(&node);
            self.acknowledged.push((node, now.since(self.sent)));
        }
    }
}
