//! Which storage nodes the last batches went to. Their number, and not the fleet's, decides how often
//! batches go and by which route.

use std::time::Duration;

use ledgerline_host::Instant;
use rustc_hash::FxHashMap;

use crate::NodeId;
use crate::commit::shipping::Parcels;
use crate::layout::COPIES;

/// A batch is remembered for one to two times this. If small batches took another route than the large
/// ones between them, they would overtake those, and nodes would see holes.
const WINDOW: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub(super) struct Recipients {
    last_sent: FxHashMap<NodeId, Instant>,
    /// The most voters' nodes that were sent to at once, in the window before this one and in this.
    widths: [usize; 2],
    window_began: Instant,
}

impl Recipients {
    pub fn handle_sent(&mut self, now: Instant, parcels: &Parcels) {
        if now.since(self.window_began) >= WINDOW {
            (self.widths, self.window_began) = ([self.widths[1], 0], now);
            self.last_sent.retain(|_, sent| now.since(*sent) < WINDOW);
        }
        self.last_sent.extend(parcels.keys().map(|&node| (node, now)));
        // Learners and standbys are left out, so that a repair does not lengthen the route of commits.
        let groups = parcels.values().flatten().map(|shipment| shipment.header.groups).max();
        let width = parcels.len().min(COPIES * groups.unwrap_or(0) as usize);
        self.widths[1] = self.widths[1].max(width);
    }

    /// How many nodes the widest of the last batches went to, and at least one group's.
    pub fn width(&self) -> usize {
        self.widths[0].max(self.widths[1]).max(COPIES)
    }

    pub fn was_sent_within(&self, now: Instant, node: NodeId, time: Duration) -> bool {
        self.last_sent.get(&node).is_some_and(|&sent| now.since(sent) < time)
    }

    pub fn is_busy(&self, now: Instant, node: NodeId) -> bool {
        self.was_sent_within(now, node, WINDOW)
    }
}
