//! What the leader sends to storage nodes, and by which route.

use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::{Backoff, Instant, MAX_MESSAGE_BYTES};
use rustc_hash::FxHashSet;

use super::{Action, Leader, Phase, is_due};
use crate::archiving::Moment;
use crate::commit::relay::Frames;
use crate::commit::shipping::{Late, Parcels};
use crate::fleet::roster::JUST_NOW;
use crate::message::{Append, Fence, Request, RequestBody};
use crate::recovery::Facts;
use crate::recovery::failover;
use crate::recovery::failover::{STALL_NOTICE_EVERY, StallNotice};
use crate::{DurablePoint, NodeId, PointSet, codec};

/// The interval between heartbeats. It renews the lease ten times over, and bounds how long a
/// replica's probe waits for its round.
const HEARTBEAT: Duration = Duration::from_millis(50);
/// A full heartbeat mends lost acknowledgments, and looks for nodes that relays do not reach.
const FULL_HEARTBEAT: Duration = Duration::from_millis(250);
/// A batch does all that a heartbeat does, so a node that was sent one this recently is spared it.
const BATCH_SPARES_HEARTBEAT: Duration = Duration::from_millis(30);
/// An idle node of a large fleet gets only the full heartbeats, until it has been silent for this long.
const ANSWER_SPARES_HEARTBEAT: Duration = Duration::from_millis(240);
const FENCE_AGAIN: Duration = Duration::from_millis(100);
/// A shorter stall would lead no replica to take over, so it is not worth a message to every node.
const ANNOUNCED_STALL: Duration = Duration::from_secs(1);
/// A fence costs its node an fsync and a report. Heartbeats go on meanwhile, and find a node that is back.
pub(super) const FENCES: Backoff = Backoff::new(FENCE_AGAIN, Duration::from_millis(800));
/// A silent node still gets each full heartbeat through its relays.
pub(super) const BYPASSES: Backoff = Backoff::new(FULL_HEARTBEAT, Duration::from_secs(2));
/// How long a relay may be silent during recovery, when there are no commits to tell what is usual.
const RECOVERY_PATIENCE: Duration = Duration::from_millis(100);
/// Nodes that only relays reach count as up, so nothing replaces them, and every direct batch would wait to
/// be resent. Once one has waited this long, batches go through relays for [`DIRECT_AGAIN`].
const DIRECT_PATIENCE: Duration = Duration::from_millis(250);
const DIRECT_AGAIN: Duration = Duration::from_secs(10);
/// Each batch costs a message and an fsync on every node that it reaches, so wider batches are fewer.
const PACE_PER_NODE: Duration = Duration::from_micros(120);
/// A batch's width alone justifies no more than this.
const SLOWEST_PACE_BY_SIZE: Duration = Duration::from_millis(5);
/// Relays that are sent batches faster than they can pass them on queue them, and every commit waits
/// in that queue. Keeping about this many in flight makes batches fewer and larger instead.
const RELAYED_BATCHES_IN_FLIGHT: u32 = 2;
/// Bounds what the memory of a stall can add to the commits that follow it.
const SLOWEST_PACE: Duration = Duration::from_millis(50);

impl Leader {
    /// The shortest interval between batches that this fleet takes well under sustained load.
    /// It may change whenever a batch becomes durable.
    pub fn pace(&self) -> Duration {
        let by_size = SLOWEST_PACE_BY_SIZE.min(PACE_PER_NODE * self.recipients.width() as u32);
        match &self.phase {
            Phase::Open(shipping) if self.relays_batches() => {
                (shipping.usual_wait() / RELAYED_BATCHES_IN_FLIGHT).clamp(by_size, SLOWEST_PACE)
            }
            _ => by_size,
        }
    }

    /// Whether batches reach so many nodes that they go through relays, or do not arrive otherwise.
    pub(super) fn relays_batches(&self) -> bool {
        let is_wide = self.fan_out.relays_to(self.recipients.width());
        self.relays.is_some() && (is_wide || self.due.last_tick < self.due.direct_batches)
    }

    pub(super) fn ship_new(&mut self, now: Instant) {
        while let Phase::Open(shipping) = &mut self.phase
            && let Some(parcels) = shipping
                .poll_new(now, &self.state.layout, |node| self.roster.takes_slices(now, node))
        {
            self.recipients.handle_sent(now, &parcels);
            let frames = self.appends(now, parcels, false);
            self.send_slices(now, frames);
            self.time_last_batch(now);
        }
    }

    /// Sends what is repeated until it is answered, at most once in a round trip. Every one of these
    /// messages draws a reply. On timers alone, a leader that reads replies more slowly than it draws
    /// them would fall ever further behind, take ever more for lost, and never commit.
    pub(super) fn send_periodic(&mut self, now: Instant) {
        let round_trip = self.rounds.round_trip();
        if now.since(self.due.last_repeats) < round_trip {
            return;
        }
        self.due.last_repeats = now;
        // A node ignores a call to catch up a segment that it has not been assigned.
        self.assign(now);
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
        self.time_links(now);
        self.announce_stall(now);
    }

    fn announce_stall(&mut self, now: Instant) {
        let stalled_for = self.stalled_for(now).max(self.hindered_for(now));
        if stalled_for > ANNOUNCED_STALL
            && is_due(&mut self.due.stall_notice, now, STALL_NOTICE_EVERY)
        {
            let notice = |node| StallNotice {
                stalled_for,
                lacks_store: self.lacks_store,
                is_link_late: self.links.get(&node).is_some_and(|link| link.is_late),
            };
            let nodes = self.state.layout.nodes.keys();
            let hearers = nodes.filter(|&&node| self.roster.answers(now, node));
            self.send_each(
                now,
                hearers.map(|&node| (node, RequestBody::Stalled(notice(node)))).collect(),
            );
        }
    }

    fn fence(&mut self, now: Instant) {
        let Phase::Recovering(recovery) = &self.phase else { return };
        if is_due(&mut self.due.fence, now, FENCE_AGAIN) {
            let fence = |&node: &NodeId| {
                let attempt = recovery.wants_report(node)?;
                let news = (attempt, self.roster.answers(now, node));
                self.fences.take_turn(now, node, news).then_some(())?;
                let history = self.state.history.clone();
                let layout_version = self.state.layout.version;
                Some((node, RequestBody::Fence(Fence { attempt, history, layout_version })))
            };
            let fences = self.state.layout.nodes.keys().filter_map(fence).collect();
            self.send_each(now, fences);
        }
    }

    fn ship_late(&mut self, now: Instant) {
        // The acknowledgments may be among the replies that this node has yet to read. A resend would
        // then draw as many again, and make the next batch late too.
        if self.waited(now) < 2 * self.rounds.round_trip() {
            return;
        }
        let Phase::Open(shipping) = &mut self.phase else { return };
        let takes = |node| self.roster.takes_slices(now, node);
        let patience = shipping.patience();
        self.links.values_mut().for_each(|link| link.advance(now, patience / 2));
        let drained_until = |node| self.links.get(&node).map(|link| link.drained_until);
        let Late { parcels, again, queued } =
            shipping.poll_late(now, &self.state.layout, &self.quorum, takes, drained_until);
        let is_overdue = self.waited(now) > DIRECT_PATIENCE;
        let failed = parcels.keys().filter(|_| again).chain(queued.iter().filter(|_| is_overdue));
        self.change_routes(now, failed.copied().collect(), patience);
        if !queued.is_empty() {
            self.send_slices(now, self.echoes(now, queued));
        }
        if parcels.is_empty() {
            return;
        }
        tracing::debug!(nodes = parcels.len(), again, "resending slices");
        let frames = self.appends(now, parcels, false);
        if again { self.send_or_bypass(now, frames) } else { self.send_slices(now, frames) }
    }

    /// Tries the other route to nodes that slices have failed to reach.
    fn change_routes(&mut self, now: Instant, failed: Vec<NodeId>, patience: Duration) {
        if !self.relays_batches() {
            if !failed.is_empty() && self.waited(now) > DIRECT_PATIENCE {
                self.due.direct_batches = now + DIRECT_AGAIN;
            }
        } else if let Some(relays) = &mut self.relays {
            let patience = patience.max(2 * self.rounds.round_trip());
            for node in failed.into_iter().filter(|&node| self.roster.answers(now, node)) {
                relays.change_route(now, node, patience);
            }
        }
    }

    pub(super) fn heartbeat(&mut self, now: Instant) {
        let full = is_due(&mut self.due.full_heartbeat, now, FULL_HEARTBEAT);
        let nodes = match full {
            true => self.state.layout.nodes.keys().copied().collect(),
            false => self.awaiting_heartbeat(now),
        };
        let parcels = nodes.into_iter().map(|node| (node, Vec::new())).collect();
        let mut frames = self.appends(now, parcels, full);
        self.send_around_slices(now, &frames);
        // A node answers by the route of its last message, and a relay would hold its acknowledgments up.
        if self.relays.is_some() && !self.relays_batches() {
            let direct = frames.extract_if(|&node, _| {
                self.recipients.is_busy(now, node) && self.roster.has_just_answered(now, node)
            });
            self.actions.extend(direct.map(|(to, frame)| Action::Send { to, frame }));
        }
        if let Some(relays) = &self.relays {
            let answers = |node| self.roster.answers(now, node);
            self.bypasses
                .retain(|node| self.state.layout.nodes.contains_key(&node) && !answers(node));
            let unreached = frames.iter().filter(|&(&node, _)| {
                full && relays.should_bypass(now, node)
                    && (answers(node) || self.bypasses.take_turn(now, node, ()))
            });
            self.actions
                .extend(unreached.map(|(&to, frame)| Action::Send { to, frame: frame.clone() }));
            frames.retain(|&node, _| full || self.roster.takes_slices(now, node));
        }
        self.send_by_relays(frames, Some(now));
    }

    /// The nodes that cannot wait for the next full heartbeat. Those that replicas ask about us always
    /// hear from us this often, and their echoes renew the lease.
    fn awaiting_heartbeat(&mut self, now: Instant) -> Vec<NodeId> {
        let layout = &self.state.layout;
        let needs_every_echo = !self.is_open() || !self.is_entitled();
        let sampled: Option<FxHashSet<NodeId>> = failover::sample(layout)
            .filter(|_| !needs_every_echo)
            .map(|groups| groups.iter().flatten().map(|member| member.voter.node).collect());
        let is_idle = |node| {
            sampled.as_ref().is_some_and(|sampled| !sampled.contains(&node))
                && !self.recipients.is_busy(now, node)
                && self.roster.has_answered_within(now, node, ANSWER_SPARES_HEARTBEAT)
        };
        let (idle, mut others): (Vec<_>, Vec<_>) =
            layout.nodes.keys().copied().partition(|&node| is_idle(node));
        for node in idle {
            self.roster.handle_spared(now, node);
        }
        others.retain(|&node| !self.recipients.was_sent_within(now, node, BATCH_SPARES_HEARTBEAT));
        others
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
            asks.extend(assign.map(|assign| (node, RequestBody::Assign(assign))));
        }
        self.send_each(now, asks);
    }

    pub(super) fn order_archiving(&mut self, now: Instant) {
        if let Phase::Recovering(recovery) = &mut self.phase
            && let Some((node, order)) = recovery.veto.poll(now, |it| self.roster.answers(now, it))
        {
            self.send_direct(node, RequestBody::Archive(Box::new(order)));
        }
        let (Phase::Open(shipping), Some(archiving)) = (&self.phase, &mut self.archiving) else {
            return;
        };
        let moment = Moment {
            now,
            wall_micros: self.wall_micros,
            epoch: self.state.epoch,
            durable: shipping.durable(),
            confirmed_at: (now < self.working_until).then(|| self.rounds.confirmed_at()),
        };
        let (layout, history) = (&self.state.layout, &self.state.history);
        let facts = Facts { layout, history, roster: &self.roster, quorum: &self.quorum };
        for (node, order) in archiving.poll(&moment, facts) {
            self.send_direct(node, RequestBody::Archive(Box::new(order)));
        }
    }

    /// Begins a round of confirmation, and encodes an append of that round for each node.
    fn appends(&mut self, now: Instant, parcels: Parcels, ack_all: bool) -> Frames {
        let round = self.rounds.begin(now);
        let DurablePoint { lsn: durable, digest } = match &self.phase {
            Phase::Open(shipping) => shipping.durable_point(),
            // R7: until it is recorded, the cut is no durable point.
            Phase::Recovering(_) => DurablePoint::default(),
        };
        let floor = self.needed.floor().min(durable);
        // Gaps matter only once they are seconds wide, so they do not lengthen every batch's message.
        let needed = if ack_all { self.needed.and_all_from(durable) } else { PointSet::default() };
        let append = |(node, batches)| {
            // Heartbeats are a round trip apart, and so are their answers.
            let hears_you =
                self.roster.has_answered_within(now, node, JUST_NOW + self.rounds.round_trip());
            let gaps = needed.gaps_above_floor().to_vec();
            let append =
                Append { round, durable, digest, floor, gaps, hears_you, ack_all, batches };
            (node, self.frame(node, RequestBody::Append(append)))
        };
        parcels.into_iter().map(append).collect()
    }

    /// Sends each node its request through relays, except to nodes that they do not seem to reach.
    pub(super) fn send_each(&mut self, now: Instant, asks: Vec<(NodeId, RequestBody)>) {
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

    pub(super) fn send_direct(&mut self, to: NodeId, ask: RequestBody) {
        self.send_frames([(to, self.frame(to, ask))]);
    }

    fn send_slices(&mut self, now: Instant, mut frames: Frames) {
        if let Some(relays) = &self.relays {
            let direct = relays.detoured().filter_map(|node| frames.remove_entry(&node));
            self.actions.extend(direct.map(|(to, frame)| Action::Send { to, frame }));
        }
        match self.relays_batches() {
            true => self.send_by_relays(frames, Some(now)),
            false => self.send_lane_by_lane(frames),
        }
    }

    /// Frames leave one after another, and each lane has one copy of every group. So a batch can be durable
    /// once four lanes have been sent it. In any other order nearly all its frames would have to leave first.
    fn send_lane_by_lane(&mut self, frames: Frames) {
        let (nodes, mut frames) = (&self.state.layout.nodes, Vec::from_iter(frames));
        frames.sort_unstable_by_key(|(id, _)| (nodes.get(id).map(|it| (&it.zone, it.lane)), *id));
        self.send_frames(frames);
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

    pub(super) fn send_frames(&mut self, frames: impl IntoIterator<Item = (NodeId, Bytes)>) {
        self.actions.extend(frames.into_iter().map(|(to, frame)| Action::Send { to, frame }));
    }

    pub(super) fn frame(&self, to: NodeId, body: RequestBody) -> Bytes {
        codec::encode(&Request { to, view: self.view(), body })
    }
}
