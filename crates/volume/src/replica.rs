//! Moving the engine from one durable point to the next.

use std::sync::Arc;

use ledgerline_log::port::{Compute, Tails};
use ledgerline_log::{Malformed, PageId, ReadPoint, Records, Slices};
use ledgerline_protocol::message::Shipment;
use ledgerline_protocol::reads::confirmation::Answer;
use ledgerline_protocol::reads::freshness::Freshness;
use ledgerline_protocol::reads::retention::Retention;
use ledgerline_protocol::recovery::succession::Succession;

use crate::listing;
use crate::node::VolumeNode;

pub struct Replica {
    node: Arc<VolumeNode>,
    pub compute: Arc<dyn Compute>,
    /// The engine's read point, which `freshness` also names.
    point: Option<ReadPoint>,
    pub freshness: Freshness,
    pub succession: Succession,
    /// Counts the log that this node follows or writes, in every role and epoch, since a snapshot can
    /// outlive any writer.
    pub retention: Retention,
}

impl Replica {
    pub fn new(node: Arc<VolumeNode>, compute: Arc<dyn Compute>) -> Self {
        Self {
            retention: Retention::new(node.config.snapshot_log_bytes),
            node,
            compute,
            point: None,
            freshness: Freshness::default(),
            succession: Succession::default(),
        }
    }

    pub fn applied(&self) -> Option<&Tails> {
        self.point.as_ref().map(|point| &*point.0)
    }

    /// Applies durable batches. The requests that wait for one do not wait for those after it.
    pub fn follow_all(&mut self, batches: &[Shipment]) -> Result<(), Malformed> {
        batches.iter().try_for_each(|batch| self.follow(batch).map(|()| self.refresh()))
    }

    /// Takes an answer of the writer's that is known to hold (R10).
    pub fn handle_confirmed(&mut self, answer: &Answer) {
        self.freshness.handle_answer(self.node.host.now(), answer.sent, answer.durable);
        self.refresh();
    }

    /// Applies a durable batch, whole, if it is the next one.
    fn follow(&mut self, batch: &Shipment) -> Result<(), Malformed> {
        let (true, Some(point)) = (self.freshness.is_next(&batch.header), &self.point) else {
            return Ok(());
        };
        let mut tails = Tails { lsn: batch.header.lsn, groups: point.0.groups.clone() };
        let mut records = Vec::with_capacity(2 * batch.header.groups.min(1024) as usize);
        let mut slices = 0;
        for slice in Slices::new(tails.lsn, &batch.slices) {
            let slice = slice?;
            if slice.previous != tails.of(slice.group)
                || slice.group.0 >= ledgerline_protocol::layout::MAX_GROUPS
            {
                return Err(Malformed("link to the previous slice"));
            }
            tails.set(slice.group, tails.lsn);
            slices += 1;
            for record in Records(slice.records) {
                records.push(record?);
            }
        }
        if slices != batch.header.groups {
            return Err(Malformed("batch"));
        }
        let point = self.move_to(tails);
        self.compute.follow(point, &records);
        let bytes = batch.slices.len() as u64;
        self.retention.handle_durable(self.node.host.now(), batch.header.lsn, bytes, &[]);
        Ok(())
    }

    /// The pages that `to` changes, for [`Self::skip`]. It borrows nothing, so it can run beside
    /// other work; the read point must not move meanwhile.
    pub fn changes_until(&self, to: Tails) -> impl Future<Output = Option<Vec<PageId>>> + use<> {
        let node = self.node.clone();
        let from = self.point.clone();
        async move { listing::changed_pages(&node.host, &node.reader, &from?.0, &to).await }
    }

    /// Moves to a durable point without the batches before it, if that is a step forward.
    pub fn skip(&mut self, to: Tails, changed: Option<&[PageId]>) {
        if self.freshness.is_ahead(to.lsn) {
            tracing::debug!(to = %to.lsn, cache_kept = changed.is_some(), "skipping ahead");
            let point = self.move_to(to);
            self.retention.handle_skip(point.lsn());
            self.compute.skip(point, changed);
        }
    }

    /// Hands the read point to the writer's role, which must end with `Compute::depose` or
    /// [`Self::retire`].
    pub fn promote(&mut self) -> ReadPoint {
        self.freshness = Freshness::default();
        self.node.shared_status.lock().fresh_as_of = None;
        self.point.take().expect("the engine has been brought to the cut")
    }

    /// Takes the read point back from a writer that has drained, so that its cache stays good.
    /// False if it had not drained.
    pub fn retire(&mut self) -> bool {
        let Some(point) = self.compute.retire() else { return false };
        self.freshness.handle_applied(self.node.host.now(), point.lsn());
        self.point = Some(point);
        true
    }

    pub fn refresh(&mut self) {
        if let Some(as_of) = self.freshness.poll_fresh() {
            self.compute.fresh(as_of);
            self.node.shared_status.lock().fresh_as_of = Some(as_of);
        }
    }

    fn move_to(&mut self, tails: Tails) -> ReadPoint {
        self.freshness.handle_applied(self.node.host.now(), tails.lsn);
        let point = self.node.points.issue(tails);
        self.point.insert(point).clone()
    }
}
