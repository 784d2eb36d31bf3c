//! The leader of an epoch, from its claim until it is deposed: first recovering, then the writer.
//!
//! This file routes events to the rules' own state machines. `sending` has what goes out to storage
//! nodes, and `upkeep` what goes to the metadata store.

mod calm;
mod ferry;
mod panel;
mod recipients;
mod repeats;
mod sending;
mod slow_links;
mod status;
mod timing;
mod traced_batch;
mod upkeep;
mod wanted_room;
mod witnessing;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::Instant;
use ledgerline_log::port::{MAX_BATCH_BYTES, Tails};
use ledgerline_log::{GroupId, Lsn};
use recipients::Recipients;
use repeats::Repeats;
use slow_links::LinkState;

use crate::archiving::{ArchiveOutcome, Archiving, Successor};
use crate::commit::batching::Batch;
use crate::commit::quorum::Quorum;
use crate::commit::relay::{FanOut, Relays};
use crate::commit::shipping::Shipping;
use crate::fleet::assignment::Assignments;
use crate::fleet::catch_up::Budget;
use crate::fleet::membership::Changes;
use crate::fleet::promptness::Promptness;
use crate::fleet::repair::{Repair, RepairPolicy};
use crate::fleet::roster::{Roster, SLOW_FSYNC, Verdict};
use crate::fleet::standby::Standbys;
use crate::history::KEPT_CUTS;
use crate::message::{AssignmentId, Boot, Fence, Progress, Reply, ReplyBody, RequestBody};
use crate::metadata::{Registration, VolumeState};
use crate::reads::lease::Rounds;
use crate::recovery::{Facts, Recovery};
use crate::trust::doubt::{Continuity, Trust};
use crate::trust::fence::FenceCheck;
use crate::trust::generation::Witnesses;
use crate::trust::lapse::Lapse;
use crate::trust::restarts::Restarts;
use crate::trust::rollback::{OldMetadata, Revision};
use crate::{BootNumber, JournalPosition, NodeId, PointSet, View, codec};

/// How often [`Leader::tick`] is to be called.
pub const TICK: Duration = Duration::from_millis(10);
/// A longer gap between ticks means that we were paused, and that the nodes' silence proves nothing.
const PAUSE: Duration = Duration::from_millis(500);
/// A claimant that meets another of its own epoch goes on for one to three times this, in case it has
/// nodes enough. That is too short for repair to replace the other's nodes.
const RIVAL_PATIENCE: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
pub enum Action {
    Send {
        to: NodeId,
        frame: Bytes,
    },
    /// Send this on a second connection, so that it does not wait behind slices.
    SendAside {
        to: NodeId,
        frame: Bytes,
    },
    /// Write this in place of [`Leader::state`], conditionally, until it is known to have landed;
    /// then call [`Leader::handle_recorded`]. There is one at a time.
    Record(Box<VolumeState>),
    /// The recorded layout or history has changed.
    Adopted,
    /// Recovery is over: batches may follow the cut.
    Open {
        cut: Tails,
    },
    Durable(Batch),
    /// The epoch is confirmed as of `round`, and reads may be answered until `until`.
    Confirmed {
        round: u64,
        until: Instant,
    },
    /// A later epoch exists. Drop this leader.
    Deposed,
    /// The claim was made on an old copy of the metadata (R13). Drop this leader.
    Refuted(OldMetadata),
    /// Some nodes serve another claim of this epoch, and no cut came of the rest (R13). Drop this leader.
    Rivalled,
}

#[derive(Clone, Debug)]
enum Phase {
    Recovering(Box<Recovery>),
    Open(Shipping),
}

#[derive(Clone, Debug)]
pub struct Leader {
    /// How many cuts the history keeps.
    pub kept_cuts: usize,
    /// The pages that the groups must hold for the commits that have waited to be ordered.
    wanted_capacity: u64,
    /// Exactly what the metadata store has, unless `proposed` has landed.
    state: VolumeState,
    proposed: Option<VolumeState>,
    /// That of the layout which the claim found. No earlier epoch can have assigned a later one.
    claimed_layout_version: u64,
    registrations: BTreeMap<String, Registration>,
    phase: Phase,
    roster: Roster,
    quorum: Quorum,
    rounds: Rounds,
    /// The group whose voters confirm the epoch for reads that wait.
    panel_group: GroupId,
    changes: Changes,
    /// To the generation of `state`.
    witnesses: Witnesses,
    restarts: Restarts,
    lapse: Lapse,
    fence_check: FenceCheck,
    repair: Repair,
    promptness: Promptness,
    traced_batch: traced_batch::TracedBatch,
    standbys: Standbys,
    wanted_room: wanted_room::WantedRoom,
    /// The same for any write, even one that no standby is in the way of.
    lacked_room: wanted_room::WantedRoom,
    budget: Budget,
    assignments: Assignments,
    fan_out: FanOut,
    relays: Option<Relays>,
    recipients: Recipients,
    links: BTreeMap<NodeId, LinkState>,
    /// The durable point at each of the last few reviews, oldest first.
    recent: VecDeque<Tails>,
    /// Nodes whose acknowledgments were struck out when their disks went.
    forgotten: BTreeSet<NodeId>,
    /// The boots that have lacked nothing at some review since they were last away.
    caught_up: BTreeMap<NodeId, BootNumber>,
    needed: PointSet,
    /// This is present while any storage node has an archive.
    archiving: Option<Archiving>,
    /// The standby regions' claims that storage nodes have found in the archive (R27).
    pub successors: Vec<Successor>,
    /// The wall clock at the last tick, in microseconds since 1970.
    wall_micros: i64,
    /// The end of the last lease; before the first, when the volume opened or the epoch was claimed.
    working_until: Instant,
    /// When to give up without a cut, once a node has said that it serves another claim of this epoch.
    yields_at: Option<Instant>,
    lacks_store: bool,
    due: Due,
    /// A fence is sent afresh for each attempt, and to a node that begins to answer.
    fences: Repeats<(u32, bool)>,
    /// The direct heartbeats to nodes that have fallen silent behind their relays.
    bypasses: Repeats<()>,
    actions: VecDeque<Action>,
}

/// When each periodic duty is next to be done.
#[derive(Clone, Debug, Default)]
struct Due {
    last_tick: Instant,
    /// When the leader last looked for messages to repeat.
    last_repeats: Instant,
    /// A review has been made since lagging segments were last asked to catch up.
    catch_up: bool,
    heartbeat: Instant,
    full_heartbeat: Instant,
    fence: Instant,
    ferry: Instant,
    stall_notice: Instant,
    link_timing: Instant,
    review: Instant,
    marks: Instant,
    promotion: Instant,
    /// Until then every review plans a layout.
    calm: Instant,
    /// Until then even narrow batches go through relays.
    direct_batches: Instant,
}

impl Leader {
    /// Begins to recover the volume. `state` is what the claim wrote. See [`Recovery::new`] for
    /// `is_orderly`.
    pub fn new(
        now: Instant,
        state: VolumeState,
        registrations: BTreeMap<String, Registration>,
        fan_out: FanOut,
        policy: RepairPolicy,
        is_orderly: bool,
    ) -> Self {
        let mut recovery = Recovery::new(now, is_orderly || state.history.cuts().is_empty());
        recovery.set_recorded(state.durable);
        if state.store_mark.is_some() {
            recovery.start_roll_call();
        }
        recovery.expect_nodes(registrations.keys());
        recovery.set_evidence(state.rebuilt_from.clone());
        let mut leader = Self {
            kept_cuts: KEPT_CUTS,
            wanted_capacity: 0,
            phase: Phase::Recovering(Box::new(recovery)),
            roster: Roster::new(now, &state.marks),
            relays: Relays::plan(now, fan_out, &state.layout),
            claimed_layout_version: state.layout.version,
            witnesses: Witnesses::new(state.generation, state.former_voters.clone()),
            repair: Repair::new(now, policy).inheriting(&state.layout),
            state,
            proposed: None,
            registrations,
            quorum: Quorum::default(),
            rounds: Rounds::default(),
            panel_group: GroupId(0),
            changes: Changes::default(),
            restarts: Restarts::default(),
            lapse: Lapse::new(now),
            fence_check: FenceCheck::default(),
            promptness: Promptness::default(),
            traced_batch: Default::default(),
            standbys: Standbys::default(),
            wanted_room: Default::default(),
            lacked_room: Default::default(),
            budget: Budget::default(),
            assignments: Assignments::default(),
            fan_out,
            recipients: Recipients::default(),
            links: BTreeMap::new(),
            recent: VecDeque::new(),
            forgotten: BTreeSet::new(),
            caught_up: BTreeMap::new(),
            needed: PointSet::default(),
            working_until: now,
            yields_at: None,
            lacks_store: false,
            archiving: None,
            successors: Vec::new(),
            wall_micros: 0,
            due: Due { last_tick: now, ..Due::default() },
            fences: Repeats::new(sending::FENCES),
            bypasses: Repeats::new(sending::BYPASSES),
            actions: VecDeque::new(),
        };
        leader.quorum.set_layout(&leader.state.layout);
        leader.adopt_layout();
        if !leader.state.history.cuts().is_empty() {
            leader.roster.start_looking();
        }
        leader.tick(now);
        leader
    }

    /// What this node has applied as a replica, if anything. To be called before any reply is handled.
    pub fn set_applied(&mut self, applied: Tails) {
        if let Phase::Recovering(recovery) = &mut self.phase {
            recovery.set_applied(applied);
        }
    }

    /// Names every storage node that the cluster can have had. Call it before any reply is handled.
    pub fn list_all_nodes<'a>(&mut self, names: impl IntoIterator<Item = &'a String>) {
        if let Phase::Recovering(recovery) = &mut self.phase {
            recovery.expect_nodes(names);
            recovery.close_roll_call();
        }
    }

    /// Names storage nodes that the layout may lack.
    fn expect_nodes<'a>(&mut self, names: impl IntoIterator<Item = &'a String>) {
        if let Phase::Recovering(recovery) = &mut self.phase {
            recovery.expect_nodes(names);
        }
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub fn state(&self) -> &VolumeState {
        &self.state
    }

    pub fn view(&self) -> View {
        let (claim, generation) = (self.state.leader.nonce as u32, self.state.generation);
        View { claim, generation, ..self.state.history.view(self.state.epoch) }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.phase, Phase::Open(_))
    }

    /// Returns the last round of confirmation that was begun. Any higher round begins after this
    /// call.
    pub fn latest_round(&self) -> u64 {
        self.rounds.latest()
    }

    /// How long the oldest batch that is not yet durable has waited.
    pub fn waited(&self, now: Instant) -> Duration {
        match &self.phase {
            Phase::Open(shipping) => shipping.waited(now),
            Phase::Recovering(_) => Duration::ZERO,
        }
    }

    /// For how long this leader has been unable to commit.
    fn stalled_for(&self, now: Instant) -> Duration {
        now.since(self.working_until).max(self.waited(now))
    }

    /// The size up to which a batch fits every journal that has been heard of.
    pub fn batch_bytes(&self) -> usize {
        match &self.phase {
            Phase::Open(shipping) => shipping.window().min(MAX_BATCH_BYTES as u64) as usize,
            Phase::Recovering(_) => MAX_BATCH_BYTES,
        }
    }

    /// Says whether a batch seems not to fit the storage nodes' journals. If so, the epoch is to be
    /// given up, or commits could wait for ever.
    pub fn has_outgrown_journals(&self, now: Instant) -> bool {
        matches!(&self.phase, Phase::Open(shipping) if shipping.has_outgrown_journals(now))
    }

    /// Sets the points that storage is told to keep, which must include every reader's (R6).
    pub fn set_needed(&mut self, needed: &PointSet) {
        self.needed = needed.bounded();
    }

    /// Says whether the metadata store is out of this node's reach, which a stall's notice passes on.
    pub fn set_lacks_store(&mut self, lacks_store: bool) {
        self.lacks_store = lacks_store;
    }

    /// Returns the point above which storage should not fold, because the archive lacks it (R21).
    pub fn archive_floor(&self) -> Lsn {
        self.archiving.as_ref().map_or(Lsn::MAX, Archiving::floor)
    }

    /// Returns the share of the disks' room that has gone since the archive was last added to.
    pub fn room_taken_unarchived(&self) -> f64 {
        self.archiving.as_ref().map_or(0.0, Archiving::room_taken)
    }

    /// Whether a standby region has lately said that it follows the archive.
    pub fn is_followed(&self) -> bool {
        self.archiving.as_ref().is_some_and(Archiving::is_followed)
    }

    pub fn is_archive_late(&self, now: Instant) -> bool {
        self.archiving.as_ref().is_some_and(|archiving| archiving.is_late(now))
    }

    pub fn handle_room(&mut self, bytes: u64) {
        if let Some(archiving) = &mut self.archiving {
            archiving.handle_room(bytes);
        }
    }

    /// Takes note that the disks have so little room that writes may be refused.
    pub fn handle_shortage(&mut self, now: Instant) {
        self.archiving.iter_mut().for_each(|archiving| archiving.handle_shortage(now));
    }

    /// Sets the time that goes into the archive's manifests, and that may show a sleep (R9). It must
    /// have been read before the `now` of the next tick, so that no manifest is dated too late.
    pub fn set_wall_clock(&mut self, wall_micros: i64) {
        let last = std::mem::replace(&mut self.wall_micros, wall_micros);
        if let (true, Ok(step)) = (last != 0, wall_micros.saturating_sub(last).try_into()) {
            self.lapse.handle_wall_step(Duration::from_micros(step), self.rounds.latest());
        }
    }

    /// Queues a batch. [`Self::flush`] sends it.
    pub fn append(&mut self, now: Instant, batch: Batch) {
        let Phase::Open(shipping) = &mut self.phase else {
            unreachable!("no batch comes before the cut")
        };
        assert_eq!(batch.header.lsn.epoch(), self.state.epoch);
        shipping.append(now, batch, &mut self.quorum);
    }

    pub fn handle_registrations(&mut self, registrations: BTreeMap<String, Registration>) {
        self.roster.handle_registrations(&self.state.layout, &registrations);
        self.expect_nodes(registrations.keys());
        if self.registrations != registrations {
            self.keep_planning(self.due.last_tick);
        }
        self.registrations = registrations;
        self.configure_archiving();
    }

    fn configure_archiving(&mut self) {
        let now = self.due.last_tick;
        Archiving::configure(&mut self.archiving, now, &self.state.layout, &self.registrations);
        if let Phase::Recovering(recovery) = &mut self.phase {
            let nodes = self.archiving.iter().flat_map(Archiving::nodes).copied();
            let overruled = self.registrations.values().filter_map(|it| it.overruled_archive);
            recovery.veto.configure(self.state.epoch, nodes.collect(), overruled.collect());
            recovery.veto.listed_boots =
                self.registrations.values().map(|it| (it.id, it.boot)).collect();
        }
    }

    /// Takes a reply. [`Self::flush`] draws the consequences. Returns an error for each reply
    /// that a relay passed on and that does not decode, for the caller to report.
    pub fn handle_reply(&mut self, now: Instant, reply: Reply) -> Vec<codec::DecodeError> {
        let ReplyBody::Relayed(frames) = reply.body else {
            self.handle_answer(now, reply);
            return Vec::new();
        };
        let mut undecodable = Vec::new();
        for frame in frames {
            match codec::decode::<Reply>(&frame) {
                Ok(reply) => {
                    if let Some(relays) = &mut self.relays {
                        relays.handle_relayed(now, reply.from);
                    }
                    self.handle_answer(now, reply);
                }
                Err(cause) => undecodable.push(cause),
            }
        }
        undecodable
    }

    /// Takes in one storage node's own reply.
    fn handle_answer(&mut self, now: Instant, Reply { from, view, body }: Reply) {
        // Whatever else listens at an old address may belong to another volume.
        if self.roster.get(from).is_none() {
            return;
        }
        // What a node acknowledged before it heard of our latest change of voters still holds.
        let (stored, view) = (view.generation, View { generation: self.state.generation, ..view });
        if let ReplyBody::Ack(ack) = &body
            && view == self.view()
        {
            self.roster.check_order(from, ack);
        }
        // A node takes only the leader's word that its history has been abandoned, as a fence gives it.
        let history = &self.state.history;
        if view.epoch <= self.state.epoch
            && (history.contradicts(view) || history.has_outrun(view.history_len))
        {
            let history = history.clone();
            let layout_version = self.state.layout.version;
            return self.send_direct(
                from,
                RequestBody::Fence(Fence { attempt: 0, history, layout_version }),
            );
        }
        if view.epoch > self.state.epoch {
            return self.actions.push_back(Action::Deposed);
        }
        // R13: one node that knows of other voters ends the claim, however many agree with it.
        if !self.is_open()
            && let Some(old) = OldMetadata::find(
                Revision { generation: stored, ..Revision::of(&self.state) },
                &self.state,
            )
        {
            return self.actions.push_back(Action::Refuted(old));
        }
        match body {
            ReplyBody::Behind => {
                self.send_direct(from, RequestBody::Learn(self.state.history.clone()))
            }
            ReplyBody::Fenced if view.epoch == self.state.epoch => {
                // Two that gave up together would claim the next epoch together too.
                let share = 1.0 + f64::from(self.view().claim % 1024) / 512.0;
                self.yields_at.get_or_insert(now + RIVAL_PATIENCE.mul_f64(share));
            }
            // R1: only what a node said while in our epoch, and knowing our history, counts.
            _ if view != self.view() => {}
            ReplyBody::Ack(ack)
                if self.is_sound(now, from, ack.boot, ack.position, ack.continuity) =>
            {
                if let Some(old) = ack.assignment.and_then(|id| self.refutation(id)) {
                    return self.actions.push_back(Action::Refuted(old));
                }
                self.note_durable(ack.durable);
                self.roster.note(now, from, &ack);
                if let Some(relays) = &mut self.relays
                    && u128::from(ack.health.fsync_micros) > SLOW_FSYNC.as_micros()
                {
                    relays.handle_slow_disk(from);
                }
                self.witnesses.handle_reply(from, ack.boot.number, stored);
                self.rounds.handle_echo(now, ack.round);
                // The next full heartbeat asks for whatever is left out here.
                if !self.restarts.doubts(from) {
                    for progress in ack.segments {
                        self.quorum.handle_progress(from, progress);
                    }
                    self.promptness.handle_acknowledged(now, from, &self.quorum);
                    self.traced_batch.handle_acknowledged(now, from, &self.quorum);
                }
            }
            // The cut lies in an earlier epoch, and only once it is open has this one any batch.
            ReplyBody::Report(report) if report.highest().epoch() >= self.state.epoch => {}
            ReplyBody::Report(report)
                if self.is_sound(now, from, report.boot, report.position, report.continuity) =>
            {
                if let Some(old) = report.assignment.and_then(|id| self.refutation(id)) {
                    return self.actions.push_back(Action::Refuted(old));
                }
                self.note_durable(report.durable);
                self.witnesses.handle_reply(from, report.boot.number, stored);
                for segment in &report.segments {
                    let complete = segment.above.last().copied().unwrap_or(segment.settled);
                    self.quorum
                        .handle_progress(from, Progress { segment: segment.segment, complete });
                }
                if let Phase::Recovering(recovery) = &mut self.phase {
                    recovery.handle_report(from, report);
                }
            }
            ReplyBody::Fetched { asker, slices }
                if self.roster.answers(now, from) && self.roster.answers(now, asker) =>
            {
                self.send_direct(asker, RequestBody::Deliver { source: from, slices });
            }
            ReplyBody::Echoed { sent, .. } if sent <= now => {
                self.links.entry(from).or_default().handle_echo(now, sent);
                self.promptness.handle_echo(from, now.since(sent));
            }
            ReplyBody::Archived { call, mut outcome } => {
                Successor::merge(&mut self.successors, outcome.take_successors());
                if matches!(*outcome, ArchiveOutcome::ClaimsSoFar(_)) {
                    // It ends no call.
                } else if let Phase::Recovering(recovery) = &mut self.phase {
                    recovery.veto.handle_outcome(from, *outcome);
                } else if let Some(archiving) = &mut self.archiving {
                    archiving.handle_outcome((now, self.wall_micros), (from, call), *outcome);
                }
            }
            _ => {}
        }
    }

    /// R9: an old disk can pass its checks and vote. The node that would be the fourth copy of the
    /// cut then knows better.
    fn note_durable(&mut self, durable: Lsn) {
        if let Phase::Recovering(recovery) = &mut self.phase
            && durable.epoch() < self.state.epoch
        {
            recovery.handle_durable(durable);
        }
    }

    /// R13: a node that works under a layout which the store has forgotten must give the cut neither
    /// its report nor its copies.
    fn refutation(&self, assigned: AssignmentId) -> Option<OldMetadata> {
        let is_forgotten = assigned.epoch < self.state.epoch
            && assigned.layout_version > self.claimed_layout_version
            || OldMetadata::find_forgotten(assigned, &self.state).is_some();
        (is_forgotten && !self.is_open())
            .then(|| OldMetadata::forgetting(assigned, self.latest_state()))
    }

    /// R9: nothing that a boot says is believed until it has been held against the mark.
    fn is_sound(
        &mut self,
        now: Instant,
        node: NodeId,
        boot: Boot,
        position: JournalPosition,
        continuity: Continuity,
    ) -> bool {
        let known_boot = self.roster.get(node).map(|contact| contact.mark.boot);
        let verdict = self.roster.check(now, node, boot, position);
        match verdict {
            Verdict::Sound if known_boot != Some(boot.number) => {
                self.due.marks = now;
                let trust = match known_boot {
                    Some(known) if continuity.spans(known, boot.number) => Trust::Restarted,
                    _ if continuity.began_old => Trust::Old,
                    _ => Trust::Doubtful,
                };
                if trust != Trust::Restarted {
                    self.fence_check.handle_unproven_boot(node, boot.number);
                }
                self.doubt_restart(now, node, trust);
            }
            Verdict::Sound | Verdict::Outdated => {}
            Verdict::Condemned => {
                if self.forgotten.insert(node) {
                    let name = &self.state.layout.nodes[&node].name;
                    tracing::warn!(
                        node = name,
                        "the disk lacks what it acknowledged; its segments will be replaced"
                    );
                }
                self.quorum.forget(node);
                self.send_direct(node, RequestBody::Condemn { boot: boot.number });
            }
        }
        verdict == Verdict::Sound
    }

    /// Acts on all that was appended or heard since the last call.
    pub fn flush(&mut self, now: Instant) {
        self.check_fence(now);
        self.count_witnesses(now);
        if let Phase::Open(shipping) = &mut self.phase {
            while let Some(batch) = shipping.poll_durable(now, &mut self.quorum) {
                self.actions.push_back(Action::Durable(batch));
            }
        }
        self.ship_new(now);
    }

    pub fn tick(&mut self, now: Instant) {
        if now.since(std::mem::replace(&mut self.due.last_tick, now)) > PAUSE {
            self.roster.resume_after_pause(now);
        }
        if self.yields_at.is_some_and(|at| now >= at)
            && self.latest_state().history.opener(self.state.epoch).is_none()
        {
            return self.actions.push_back(Action::Rivalled);
        }
        self.recover(now);
        self.check_fence(now);
        self.upkeep(now);
        self.send_periodic(now);
        self.confirm();
        self.choose_panel(now);
        self.order_archiving(now);
        self.flush(now);
    }

    fn recover(&mut self, now: Instant) {
        let Phase::Recovering(recovery) = &mut self.phase else { return };
        let layout = &self.state.layout;
        let history = &self.state.history;
        recovery.set_accepted_tear(Registration::accepted_tear(self.registrations.values()));
        let last_cut = recovery.cut().map(|cut| cut.lsn);
        recovery
            .advance(now, Facts { layout, history, roster: &self.roster, quorum: &self.quorum });
        if recovery.cut().map(|cut| cut.lsn) != last_cut {
            self.roster.start_counting();
            self.changes.abandon(&mut self.quorum);
            self.recent.clear();
            self.due.review = now;
        }
        if let Some(cut) = recovery.poll_open().cloned() {
            self.phase = Phase::Open(Shipping::new(cut.clone(), self.roster.smallest_journal()));
            self.actions.push_back(Action::Open { cut });
            (self.due.heartbeat, self.working_until) = (now, now);
        }
    }

    fn confirm(&mut self) {
        if !self.is_open() || self.rounds.confirmed() == self.rounds.latest() {
            return;
        }
        let counted = |node| self.roster.get(node).filter(|_| !self.restarts.doubts(node));
        let round = self.quorum.confirmed_round(|node| counted(node).map_or(0, |it| it.round));
        if let Some(until) = self.rounds.confirm(round) {
            self.working_until = until;
            self.lapse.handle_confirmed(round, until);
            self.actions.push_back(Action::Confirmed { round: self.rounds.confirmed(), until });
        }
    }

    fn facts(&self) -> Facts<'_> {
        Facts {
            layout: &self.state.layout,
            history: &self.state.history,
            roster: &self.roster,
            quorum: &self.quorum,
        }
    }
}

impl Phase {
    /// What every segment should reach: the durable point, or recovery's cut once there is one.
    fn target(&self) -> Option<&Tails> {
        match self {
            Self::Recovering(recovery) => recovery.cut(),
            Self::Open(shipping) => Some(shipping.durable()),
        }
    }
}

/// Says whether a duty is due, and if so sets when it is next.
fn is_due(next: &mut Instant, now: Instant, period: Duration) -> bool {
    let due = now >= *next;
    if due {
        *next = now + period;
    }
    due
}
