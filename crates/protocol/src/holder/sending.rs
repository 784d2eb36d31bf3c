//! What the holder sends to storage nodes, and by which route.

use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::{Instant, MAX_MESSAGE_BYTES};

use super::{Action, Holder, Phase, is_due};
use crate::failover::STALL_NOTICE_EVERY;
use crate::layout::{COPIES, Seat, Seats};
use crate::message::{Append, Ask, Fence, Request};
use crate::relay::Frames;
use crate::shipping::Parcels;
use crate::{DurablePoint, NodeId, codec};

/// Renews the lease ten times over, and bounds how long a replica's probe waits for its round.
const HEARTBEAT: Duration = Duration::from_millis(50);
/// A full heartbeat mends lost acknowledgments, and looks for nodes that relays do not reach.
const FULL_HEARTBEAT: Duration = Duration::from_millis(250);
const FENCE_AGAIN: Duration = Duration::from_millis(100);
/// A shorter stall would lead no replica to take over, so it is not worth a message to every node.
const ANNOUNCED_STALL: Duration = Duration::from_secs(1);
/// For relays during recovery, when there are no commits to tell what is usual.
const RECOVERY_PATIENCE: Duration = Duration::from_millis(100);
/// Each batch costs a message and an fsync on nearly every node, so larger fleets get fewer.
const PACE_PER_NODE: Duration = Duration::from_micros(120);
/// A fleet's size alone justifies no more than this.
const SLOWEST_PACE_BY_SIZE: Duration = Duration::from_millis(5);
/// Relays that are sent batches faster than they can pass them on queue them, and every commit waits
/// in that queue. Keeping about this many in flight makes batches fewer and larger instead.
const RELAYED_BATCHES_IN_FLIGHT: u32 = 2;
/// Bounds what the memory of a stall can add to the commits that follow it.
const SLOWEST_PACE: Duration = Duration::from_millis(50);

impl Holder {
    /// The shortest interval between batches that this fleet takes well under sustained load.
    /// It may change whenever a batch becomes durable.
    pub fn pace(&self) -> Duration {
        let by_size =
            SLOWEST_PACE_BY_SIZE.min(PACE_PER_NODE * self.state.layout.nodes.len() as u32);
        match &self.phase {
            Phase::Open(shipping) if self.relays.is_some() => {
                (shipping.mean_wait() / RELAYED_BATCHES_IN_FLIGHT).clamp(by_size, SLOWEST_PACE)
            }
            _ => by_size,
        }
    }

    pub(super) fn ship_new(&mut self, now: Instant) {
        while let Phase::Open(shipping) = &mut self.phase
            && let Some(parcels) = shipping
                .poll_new(now, &self.state.layout, |node| self.roster.takes_slices(now, node))
        {
            let frames = self.appends(now, parcels, false);
            self.send_by_relays(frames, Some(now));
        }
    }

    /// Sends what is repeated until it is answered, at most once in a round trip. Every one of these
    /// messages draws a reply. On timers alone, a holder that reads replies more slowly than it draws
    /// them would fall ever further behind, take ever more for lost, and never commit.
    pub(super) fn send_periodic(&mut self, now: Instant) {
        let round_trip = self.rounds.round_trip();
        if now.since(self.due.last_repeats) < round_trip {
            return;
        }
        self.due.last_repeats = now;
        if std::mem::take(&mut self.due.catch_up) {
            self.ask_to_catch_up(now);
        }
        if let Some(relays) = &mut self.relays {
            let patience = match &self.phase {
                Phase::Open(shipping) => shipping.patience(),
                Phase::Recovering(_) => RECOVERY_PATIENCE,
            };
            relays.replace_slow(now, patience.max(2 * round_trip), &self.roster);
        }
        self.fence(now);
        self.ship_late(now);
        if is_due(&mut self.due.heartbeat, now, HEARTBEAT) {
            self.heartbeat(now);
        }
        self.assign(now);
        self.announce_stall(now);
    }

    fn announce_stall(&mut self, now: Instant) {
        let stalled_for = now.since(self.working_until).max(self.waited(now));
        if stalled_for > ANNOUNCED_STALL
            && is_due(&mut self.due.stall_notice, now, STALL_NOTICE_EVERY)
        {
            let nodes = self.state.layout.nodes.keys();
            let hearers = nodes.filter(|&&node| self.roster.answers(now, node));
            self.send_each(now, hearers.map(|&node| (node, Ask::Stalled(stalled_for))).collect());
        }
    }

    fn fence(&mut self, now: Instant) {
        let Phase::Recovering(recovery) = &self.phase else { return };
        if is_due(&mut self.due.fence, now, FENCE_AGAIN) {
            let fence = |&node: &NodeId| {
                let attempt = recovery.wants_report(node)?;
                let (history, layout_version) =
                    (self.state.history.clone(), self.state.layout.version);
                Some((node, Ask::Fence(Fence { attempt, history, layout_version })))
            };
            self.send_each(now, self.state.layout.nodes.keys().filter_map(fence).collect());
        }
    }

    fn ship_late(&mut self, now: Instant) {
        let Phase::Open(shipping) = &mut self.phase else { return };
        let takes = |node| self.roster.takes_slices(now, node);
        let (parcels, again) = shipping.poll_late(now, &self.state.layout, &self.quorum, takes);
        if parcels.is_empty() {
            return;
        }
        tracing::debug!(nodes = parcels.len(), again, "resending slices");
        let frames = self.appends(now, parcels, false);
        if again {
            self.send_or_bypass(now, frames)
        } else {
            self.send_by_relays(frames, Some(now))
        }
    }

    pub(super) fn heartbeat(&mut self, now: Instant) {
        let full = is_due(&mut self.due.full_heartbeat, now, FULL_HEARTBEAT);
        let everyone = self.state.layout.nodes.keys().map(|&node| (node, Vec::new())).collect();
        let mut frames = self.appends(now, everyone, full);
        if let Some(relays) = &self.relays {
            let unreached =
                frames.iter().filter(|(node, _)| full && relays.should_bypass(now, **node));
            self.actions
                .extend(unreached.map(|(&to, frame)| Action::Send { to, frame: frame.clone() }));
            frames.retain(|&node, _| full || self.roster.takes_slices(now, node));
        }
        self.send_by_relays(frames, Some(now));
    }

    /// A heartbeat for the group that answers best, since any one can confirm the epoch.
    pub(super) fn poll_one_group(&mut self, now: Instant) {
        let is_heard = |seat: &&Seat| self.roster.has_just_answered(now, seat.voter.node);
        let heard = |seats: &&Seats| seats.iter().filter(is_heard).count();
        let groups = || self.state.layout.groups.iter();
        let best =
            groups().find(|seats| heard(seats) == COPIES).or_else(|| groups().max_by_key(heard));
        let segments = best.into_iter().flatten().flat_map(|seat| seat.segments());
        let nodes = segments.map(|it| it.node).filter(|&node| self.roster.takes_slices(now, node));
        let frames = self.appends(now, nodes.map(|node| (node, Vec::new())).collect(), false);
        self.send_or_bypass(now, frames);
    }

    fn assign(&mut self, now: Instant) {
        // A node deletes what its assignment leaves out. A layout that was rebuilt, or lacks its
        // witnesses, may yet prove wrong.
        let is_unproven = self.state.rebuilt_from.is_some() && self.phase.target().is_none();
        if is_unproven || !self.is_entitled() {
            return;
        }
        let mut asks = Vec::new();
        let is_ready = |node| self.roster.answers(now, node) && !self.roster.is_kept_waiting(node);
        for &node in self.state.layout.nodes.keys().filter(|&&node| is_ready(node)) {
            let assign = self
                .roster
                .get(node)
                .and_then(|contact| self.assignments.poll(now, &self.state, node, contact));
            asks.extend(assign.map(|assign| (node, Ask::Assign(assign))));
        }
        self.send_each(now, asks);
    }

    /// One round of appends.
    fn appends(&mut self, now: Instant, parcels: Parcels, ack_all: bool) -> Frames {
        let round = self.rounds.begin(now);
        let DurablePoint { lsn: durable, digest } = match &self.phase {
            Phase::Open(shipping) => shipping.durable_point(),
            // R7: until it is recorded, the cut is no durable point.
            Phase::Recovering(_) => DurablePoint::default(),
        };
        let floor = self.floor.min(durable);
        let append = |(node, batches)| {
            let hears_you = self.roster.has_just_answered(now, node);
            let append = Append { round, durable, digest, floor, hears_you, ack_all, batches };
            (node, self.frame(node, Ask::Append(append)))
        };
        parcels.into_iter().map(append).collect()
    }

    /// Through relays, except to nodes that they do not seem to reach.
    pub(super) fn send_each(&mut self, now: Instant, asks: Vec<(NodeId, Ask)>) {
        // A long history in each of a lane's frames would be more than a link can carry at once.
        let share = MAX_MESSAGE_BYTES / 2 / self.state.layout.nodes.len().max(1);
        let frames = asks.into_iter().map(|(node, ask)| (node, self.frame(node, ask)));
        let (large, small): (Frames, Frames) = frames.partition(|(_, frame)| frame.len() > share);
        self.send_frames(large);
        self.send_or_bypass(now, small);
    }

    fn send_or_bypass(&mut self, now: Instant, frames: Frames) {
        let bypass =
            |node| self.relays.as_ref().is_none_or(|relays| relays.should_bypass(now, node));
        let (direct, relayed): (Frames, Frames) =
            frames.into_iter().partition(|&(node, _)| bypass(node));
        self.send_frames(direct);
        self.send_by_relays(relayed, None);
    }

    pub(super) fn send_direct(&mut self, to: NodeId, ask: Ask) {
        self.send_frames([(to, self.frame(to, ask))]);
    }

    fn send_by_relays(&mut self, frames: Frames, expecting: Option<Instant>) {
        match &mut self.relays {
            Some(relays) if !frames.is_empty() => {
                let packed = relays.route(&self.state.layout, frames, expecting);
                self.send_frames(packed);
            }
            _ => self.send_frames(frames),
        }
    }

    fn send_frames(&mut self, frames: impl IntoIterator<Item = (NodeId, Bytes)>) {
        self.actions.extend(frames.into_iter().map(|(to, frame)| Action::Send { to, frame }));
    }

    fn frame(&self, to: NodeId, body: Ask) -> Bytes {
        codec::encode(&Request { to, view: self.view(), body })
    }
}
