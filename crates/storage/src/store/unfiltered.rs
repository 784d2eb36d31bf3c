//! The leaves from which key filters are to be made in bulk (`background/filters.rs`).

use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::GroupId;
use ledgerline_protocol::SegmentId;
use parking_lot::Mutex;

use super::Store;
use crate::queue::Queue;
use crate::segment::key_filter::PROBES_PER_UNFILTERED;

/// Probes that found no filter are counted over this long.
const WINDOW: Duration = Duration::from_millis(500);
/// The leaves that wait are soon out of date, since each walk makes many filters.
const MAX_WAITING: usize = 1;

/// A leaf that was read because a probe found no filter for it.
#[derive(Clone, Copy)]
pub struct UnfilteredLeaf {
    pub group: GroupId,
    pub tree: u64,
}

pub struct Unfiltered {
    /// There is one for each task that makes filters.
    pub leaves: Vec<Queue<UnfilteredLeaf>>,
    window: Mutex<Window>,
}

impl Unfiltered {
    pub fn new(tasks: usize) -> Self {
        Self { leaves: (0..tasks).map(|_| Queue::default()).collect(), window: Mutex::default() }
    }

    /// Returns the number of the one task that makes, saves and restores the segment's filters.
    pub fn task_of(&self, segment: SegmentId) -> usize {
        // A node's segments may be numbered in steps of any size.
        (u64::from(segment.0).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize
            % self.leaves.len()
    }
}

#[derive(Default)]
struct Window {
    began: Instant,
    /// How many probes filters had answered by then.
    filtered_before: u64,
    unfiltered: u64,
}

impl Store {
    /// Counts the leaf, and queues it if such leaves are coming fast. A few cost the disk little, and are
    /// more likely the busy leaves of a large tree than a sample of them all.
    pub fn note_unfiltered(&self, segment: SegmentId, leaf: UnfilteredLeaf) {
        let (now, filtered) = (self.host.now(), self.metrics.probes_by_filter.get());
        let window = &mut *self.unfiltered.window.lock();
        if now.since(window.began) >= WINDOW {
            *window = Window { began: now, filtered_before: filtered, unfiltered: 0 };
        }
        window.unfiltered += 1;
        let probes = filtered.saturating_sub(window.filtered_before) + window.unfiltered;
        if window.unfiltered > self.limits.unfiltered_probes.max(probes / PROBES_PER_UNFILTERED) {
            self.unfiltered.leaves[self.unfiltered.task_of(segment)]
                .offer(leaf, 1, MAX_WAITING)
                .ok();
        }
    }
}
