//! The batches in flight: who is sent which slices, and when again.
//!
//! A slice is kept, and resent, until it is durable. After that a copy that lacks it is on its
//! own: it fills the hole from its peers, and no commit waits for it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::Instant;
use ledgerline_log::port::Tails;
use ledgerline_log::{GroupId, PageId};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::batching::Batch;
use super::quorum::Quorum;
use crate::layout::{COPIES, Segment};
use crate::message::Shipment;
use crate::{DurablePoint, Layout, NodeId};

/// Batches are sent together only up to this size, so that a message stays within bounds.
const PARCEL_BYTES: usize = 4 << 20;
const LEAST_PATIENCE: Duration = Duration::from_millis(30);
const MOST_PATIENCE: Duration = Duration::from_millis(400);
/// A large batch is given this long for each byte before it counts as late: 20 MB a second.
const NANOS_PER_BYTE: u64 = 50;
/// With more than this in flight, a late slice may be queued on a narrow link, where a repeat would only
/// lengthen the queue. So it is repeated once its link has drained, or failing that at 50 kB a second.
const BULKY_BYTES: u64 = 64 << 10;
const MOST_MICROS_PER_BYTE: u64 = 20;

/// A slice stays in a journal until it is durable, so a journal that filled up with later batches
/// could never take the one that they all wait for. Only this share of the smallest is sent ahead.
/// That leaves room for the same again to be wasted where the ring wraps, and for a flush.
const WINDOWS_PER_JOURNAL: u64 = 4;
/// What a journal may add, at most: an entry's header to each slice, and padding to each batch.
const JOURNAL_BYTES_PER_SLICE: u64 = 64;
const JOURNAL_BYTES_PER_BATCH: u64 = 4096;
/// A batch larger than the window goes alone, and may still fit. It is given this long to.
const OVERSIZE_PATIENCE: Duration = Duration::from_secs(10);

/// The waits of so many batches are remembered.
const RECENT_WAITS: usize = 4;

/// What each node is to be sent.
pub type Parcels = FxHashMap<NodeId, Vec<Shipment>>;

/// What late batches are waiting for.
#[derive(Default)]
pub struct Late {
    pub parcels: Parcels,
    /// Some batch has been resent before.
    pub again: bool,
    /// The nodes whose slices may still be on their way.
    pub queued: BTreeSet<NodeId>,
}

#[derive(Clone, Debug)]
struct InFlight {
    batch: Batch,
    appended: Instant,
    sent: Instant,
    /// When it was last sent, or found late.
    reviewed: Instant,
    resent: BTreeMap<NodeId, Instant>,
    resends: u32,
    /// The most that it takes of any one journal.
    weight: u64,
}

#[derive(Clone, Debug)]
pub struct Shipping {
    /// The batches that are not yet durable, in log order. The quorum expects exactly these.
    in_flight: VecDeque<InFlight>,
    /// How many of those, at the back, have not been sent yet.
    unsent: usize,
    /// The weight of the batches that have been sent. It is within `window`, unless there is only
    /// one.
    sent_weight: u64,
    /// Their size on the wire.
    sent_bytes: u64,
    window: u64,
    /// When the batch that is out alone, for being larger than the window, was sent.
    oversize_since: Option<Instant>,
    durable: Tails,
    /// That of `durable`, kept in step with it.
    point: DurablePoint,
    highest_page: PageId,
    mean_wait: Duration,
    longest_wait: Duration,
    /// The newest is first.
    recent_waits: VecDeque<Duration>,
}

impl Shipping {
    /// Begins to ship the batches after `cut`. `journal_bytes` is the size of the smallest journal.
    pub fn new(cut: Tails, journal_bytes: u64) -> Self {
        let (mean_wait, longest_wait) = Default::default();
        Self {
            in_flight: VecDeque::new(),
            unsent: 0,
            sent_weight: 0,
            sent_bytes: 0,
            window: journal_bytes / WINDOWS_PER_JOURNAL,
            oversize_since: None,
            point: DurablePoint::of(&cut),
            durable: cut,
            highest_page: PageId(0),
            mean_wait,
            longest_wait,
            recent_waits: VecDeque::new(),
        }
    }

    pub fn set_smallest_journal(&mut self, bytes: u64) {
        self.window = bytes / WINDOWS_PER_JOURNAL;
    }

    /// The most that is sent ahead, unless it is one batch.
    pub fn window(&self) -> u64 {
        self.window
    }

    /// Whether a batch seems not to fit the journals. Only a new epoch can drop it. The engine
    /// sizes its batches by the window, so this is for those that it sized before a small journal came.
    pub fn has_outgrown_journals(&self, now: Instant) -> bool {
        self.oversize_since.is_some_and(|since| now.since(since) > OVERSIZE_PATIENCE)
    }

    pub fn append(&mut self, now: Instant, batch: Batch, quorum: &mut Quorum) {
        let last = self.in_flight.back().map_or(self.durable.lsn, |last| last.batch.header.lsn);
        assert_eq!(batch.header.previous, last, "batches are appended in order");
        quorum.expect(batch.header.lsn, batch.slices().map(|(group, _)| group).collect());
        self.highest_page = self.highest_page.max(batch.highest_page);
        let weight = batch.encoded_len() as u64
            + u64::from(batch.header.groups) * JOURNAL_BYTES_PER_SLICE
            + JOURNAL_BYTES_PER_BATCH;
        self.in_flight.push_back(InFlight {
            batch,
            appended: now,
            sent: now,
            reviewed: now,
            resent: BTreeMap::new(),
            resends: 0,
            weight,
        });
        self.unsent += 1;
    }

    pub fn poll_durable(&mut self, now: Instant, quorum: &mut Quorum) -> Option<Batch> {
        let (lsn, groups) = quorum.poll_durable()?;
        let InFlight { batch, appended, weight, .. } =
            self.in_flight.pop_front().expect("it was expected");
        assert_eq!(batch.header.lsn, lsn);
        self.unsent = self.unsent.min(self.in_flight.len());
        self.sent_weight = self.sent_weight.saturating_sub(weight);
        self.sent_bytes = self.sent_bytes.saturating_sub(batch.encoded_len() as u64);
        self.oversize_since = None;
        (self.durable.lsn, self.point.lsn) = (lsn, lsn);
        for group in groups {
            self.point.move_tail(self.durable.of(group), lsn);
            self.durable.set(group, lsn);
        }
        let wait = now.since(appended);
        self.mean_wait = (self.mean_wait * 31 + wait.min(MOST_PATIENCE)) / 32;
        self.longest_wait = self.longest_wait.max(wait);
        self.recent_waits.truncate(RECENT_WAITS - 1);
        self.recent_waits.push_front(wait);
        Some(batch)
    }

    /// The next batches that have never been sent, for every segment whose node `takes` slices.
    pub fn poll_new(
        &mut self,
        now: Instant,
        layout: &Layout,
        takes: impl Fn(NodeId) -> bool,
    ) -> Option<Parcels> {
        let mut parcels = Parcels::default();
        let mut bytes = 0;
        for flight in self.in_flight.range_mut(self.in_flight.len() - self.unsent..) {
            let parcel_is_full = bytes > 0 && bytes + flight.batch.encoded_len() > PARCEL_BYTES;
            let window_is_full =
                self.sent_weight > 0 && self.sent_weight + flight.weight > self.window;
            if parcel_is_full || window_is_full {
                break;
            }
            (flight.sent, flight.reviewed) = (now, now);
            self.sent_bytes += flight.batch.encoded_len() as u64;
            self.sent_weight += flight.weight;
            self.oversize_since = (flight.weight > self.window).then_some(now);
            bytes += flight.batch.encoded_len();
            self.unsent -= 1;
            pack(&flight.batch, layout, &mut parcels, |_, _| true);
        }
        parcels.retain(|&node, _| takes(node));
        (bytes > 0).then_some(parcels)
    }

    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes
    }

    pub fn is_bulky(&self) -> bool {
        self.sent_bytes > BULKY_BYTES
    }

    /// Nothing that was sent to a node before it is `drained_until` is still on its way.
    pub fn poll_late(
        &mut self,
        now: Instant,
        layout: &Layout,
        quorum: &Quorum,
        takes: impl Fn(NodeId) -> bool,
        drained_until: impl Fn(NodeId) -> Option<Instant>,
    ) -> Late {
        let (patience, is_bulky) = (self.patience(), self.is_bulky());
        let longest_queue = Duration::from_micros(self.sent_bytes * MOST_MICROS_PER_BYTE);
        let sent = self.in_flight.len() - self.unsent;
        let mut late = Late::default();
        let mut bytes = 0;
        let mut ahead = 0;
        for flight in self.in_flight.range_mut(..sent) {
            let lsn = flight.batch.header.lsn;
            let length = flight.batch.encoded_len();
            ahead += length as u64;
            let allowed = MOST_PATIENCE.min(patience * (1 << flight.resends.min(4)));
            if now.since(flight.reviewed) < allowed + Duration::from_nanos(ahead * NANOS_PER_BYTE) {
                continue;
            }
            if bytes > 0 && bytes + length > PARCEL_BYTES {
                break;
            }
            bytes += length;
            let (mut is_queued, mut is_resent) = (false, false);
            pack(&flight.batch, layout, &mut late.parcels, |group, Segment { id, node }| {
                if quorum.complete(id) >= lsn || quorum.holds(group, lsn) || !takes(node) {
                    return false;
                }
                let last = flight.resent.get(&node).copied().unwrap_or(flight.sent);
                let may_be_queued = is_bulky
                    && last < now
                    && drained_until(node) <= Some(last)
                    && now.since(last) < longest_queue;
                if may_be_queued {
                    is_queued = true;
                    late.queued.insert(node);
                } else {
                    is_resent = true;
                    flight.resent.insert(node, now);
                }
                !may_be_queued
            });
            late.again |= flight.resends > 0;
            flight.reviewed = now;
            flight.resends += u32::from(is_resent || !is_queued);
        }
        late
    }

    /// How long batches are taking to become durable. The mean alone would remember a stall for a hundred
    /// batches, so it counts only as far as one of the last few bears it out.
    pub fn usual_wait(&self) -> Duration {
        self.mean_wait.min(self.recent_waits.iter().copied().max().unwrap_or_default())
    }

    /// How long an answer may take before something is taken to be wrong with its route.
    pub fn patience(&self) -> Duration {
        (self.mean_wait * 4).clamp(LEAST_PATIENCE, MOST_PATIENCE)
    }

    pub fn durable(&self) -> &Tails {
        &self.durable
    }

    pub fn durable_point(&self) -> DurablePoint {
        self.point
    }

    pub fn highest_page(&self) -> PageId {
        self.highest_page
    }

    pub fn oldest(&self) -> Option<&Batch> {
        self.in_flight.front().map(|oldest| &oldest.batch)
    }

    /// The newest batch that has been sent and is not yet durable.
    pub fn last_sent(&self) -> Option<&Batch> {
        self.in_flight.iter().nth_back(self.unsent).map(|flight| &flight.batch)
    }

    /// How long the oldest batch in flight has waited.
    pub fn waited(&self, now: Instant) -> Duration {
        self.in_flight.front().map_or(Duration::ZERO, |oldest| now.since(oldest.appended))
    }

    /// The longest wait since the last call.
    pub fn take_longest_wait(&mut self, now: Instant) -> Duration {
        std::mem::take(&mut self.longest_wait).max(self.waited(now))
    }
}

/// Adds a batch's slices to the parcels of the segments that are `wanted`. A slice of a group that
/// the layout does not have yet waits, and goes out as a late one.
fn pack(
    batch: &Batch,
    layout: &Layout,
    parcels: &mut Parcels,
    mut wanted: impl FnMut(GroupId, Segment) -> bool,
) {
    // All nodes' shares lie in one buffer, since a large fleet has hundreds with a slice or two each.
    let mut copies = Vec::with_capacity(COPIES * batch.header.groups as usize);
    let most_nodes = layout.nodes.len().min(copies.capacity());
    let mut share_of = FxHashMap::with_capacity_and_hasher(most_nodes, FxBuildHasher);
    let mut shares: Vec<(NodeId, Range<usize>)> = Vec::with_capacity(most_nodes);
    for (group, slice) in batch.slices() {
        for member in layout.groups.get(group.index()).into_iter().flatten() {
            for segment in member.segments().filter(|&segment| wanted(group, segment)) {
                let share = *share_of.entry(segment.node).or_insert_with(|| {
                    shares.push((segment.node, 0..0));
                    shares.len() - 1
                });
                shares[share].1.end += slice.len();
                copies.push((share, slice));
            }
        }
    }
    let mut length = 0;
    for (_, range) in &mut shares {
        (*range, length) = (length..length, length + range.end);
    }
    let mut buffer = vec![0; length];
    for (share, slice) in copies {
        let range = &mut shares[share].1;
        buffer[range.end..][..slice.len()].copy_from_slice(slice);
        range.end += slice.len();
    }
    let buffer = Bytes::from(buffer);
    parcels.reserve(shares.len().saturating_sub(parcels.len()));
    for (node, range) in shares {
        let shipment = Shipment { header: batch.header, slices: buffer.slice(range) };
        parcels.entry(node).or_insert_with(|| Vec::with_capacity(1)).push(shipment);
    }
}
