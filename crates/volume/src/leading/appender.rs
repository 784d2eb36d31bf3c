//! Where a batch enters the volume. This runs on the engine's thread: it encodes the batch's slices
//! once, and queues them for the leader's task.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::port::{Log, Tails};
use ledgerline_log::{Lsn, ReadPoint, Record};
use ledgerline_protocol::Geometry;
use ledgerline_protocol::batching::Batch;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::node::VolumeNode;

/// A batch that is not yet durable.
pub(super) struct InFlight {
    pub point: ReadPoint,
    pub appended: Instant,
    /// When the leader first had the chance to send it, and had done so unless its window was full.
    pub sent: Option<Instant>,
}

/// The reasons for which the engine is to refuse writes that could grow the volume.
#[derive(Default)]
pub(super) struct Shortages {
    pub of_disk: AtomicBool,
    pub of_groups: AtomicBool,
}

/// The engine's end of the log. It cuts a batch into slices on the applier's thread, and queues it
/// for the leader's.
pub(super) struct Appender {
    pub node: Arc<VolumeNode>,
    pub geometry: Geometry,
    pub tails: Mutex<Tails>,
    /// The queue to the leader's task. The engine bounds it (R3).
    pub batches: mpsc::UnboundedSender<(Batch, InFlight)>,
    pub pace: Arc<Mutex<Duration>>,
    pub shortages: Arc<Shortages>,
}

impl Log for Appender {
    fn append(&self, lsn: Lsn, records: &[Record<'_>]) -> ReadPoint {
        let appended = self.node.host.now();
        let mut tails = self.tails.lock();
        let batch = Batch::new(self.geometry, &mut tails, lsn, records);
        let point = self.node.points.issue(tails.clone());
        let _ = self.batches.send((batch, InFlight { point: point.clone(), appended, sent: None }));
        point
    }

    fn pace(&self) -> Duration {
        *self.pace.lock()
    }

    fn is_short_of_room(&self) -> bool {
        self.shortages.of_disk.load(Relaxed)
    }

    fn has_outgrown_groups(&self) -> bool {
        self.shortages.of_groups.load(Relaxed)
    }
}
