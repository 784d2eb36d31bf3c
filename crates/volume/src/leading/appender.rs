//! Where a batch enters the volume. This runs on the engine's thread: it encodes the batch's slices
//! once, and queues them for the leader's task.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::port::{Load, Log, Room, Tails};
use ledgerline_log::{Epoch, Lsn, ReadPoint, Record};
use ledgerline_protocol::commit::batching::Batch;
use ledgerline_protocol::{Geometry, History};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::growth::SharedGrowth;
use super::room::SharedRoom;
use crate::confirmer::Confirmer;
use crate::node::VolumeNode;

/// A batch that is not yet durable.
pub(super) struct InFlight {
    pub point: ReadPoint,
    pub appended: Instant,
    /// When the leader first had the chance to send it, and had done so unless its window was full.
    pub sent: Option<Instant>,
}

/// The engine's end of the log. It cuts a batch into slices on the applier's thread, and queues it
/// for the leader's.
pub(super) struct Appender {
    pub node: Arc<VolumeNode>,
    pub cluster: Option<u64>,
    pub history: History,
    pub confirmer: Arc<Confirmer>,
    pub geometry: Geometry,
    pub tails: Mutex<Tails>,
    /// The queue to the leader's task. The engine bounds it (R3).
    pub batches: mpsc::UnboundedSender<(Batch, InFlight)>,
    pub pace: Arc<Mutex<Duration>>,
    pub batch_bytes: Arc<AtomicUsize>,
    pub room: Arc<SharedRoom>,
    pub growth: Arc<SharedGrowth>,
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

    fn note_loads(&self, lsn: Lsn, loads: &[Load]) {
        self.node.points.loads.note(lsn, loads);
    }

    fn pace(&self) -> Duration {
        *self.pace.lock()
    }

    fn batch_bytes(&self) -> usize {
        self.batch_bytes.load(Relaxed)
    }

    fn hasten_confirmation(&self, read_at: Instant) {
        self.confirmer.handle_read(read_at);
    }

    fn room(&self) -> Room {
        self.room.get()
    }

    fn ask_for_room(&self, bytes: u64) -> bool {
        self.room.ask_for(bytes)
    }

    fn has_outgrown_groups(&self) -> bool {
        self.growth.has_outgrown_groups()
    }

    fn has_ample_headroom(&self) -> bool {
        self.growth.has_ample_headroom()
    }

    fn usable_pages(&self) -> u64 {
        self.growth.usable_pages()
    }

    fn pages_for_upkeep(&self) -> u64 {
        self.growth.pages_for_upkeep()
    }

    fn ask_for_pages(&self, pages: u64) -> bool {
        self.growth.ask_for(pages)
    }

    fn cluster(&self) -> Option<u64> {
        self.cluster
    }

    fn is_annulled(&self, batch: Lsn) -> bool {
        self.history.is_annulled(batch) || self.history.is_skipped(batch)
    }

    fn may_have_gone_back(&self, earlier: Epoch, later: Epoch) -> bool {
        let mut unproven = self.history.cuts().iter().filter(|cut| cut.is_unproven);
        unproven.any(|cut| earlier < cut.epoch && cut.epoch <= later)
    }

    fn last_undoing(&self) -> Option<Epoch> {
        self.history.cuts().iter().rfind(|cut| cut.undoes_commits).map(|cut| cut.epoch)
    }
}
