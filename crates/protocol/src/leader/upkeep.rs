//! What the leader writes to the metadata store: the cut, membership and marks; and the review of
//! the fleet that leads to it. Commits wait for none of this.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::{Lsn, PAGE_SIZE};

use super::timing::AVOIDED_WHILE_SLOW;
use super::{Action, Leader, Phase, is_due};
use crate::commit::relay::Relays;
use crate::fleet::relief::Relief;
use crate::fleet::repair::UNTYING_GROUPS;
use crate::fleet::roster::{Condition, UP_WITHIN};
use crate::fleet::stand_ins::{StandIns, least_term};
use crate::fleet::standby::room::{Evictions, SpareRoom};
use crate::fleet::{catch_up, placement};
use crate::history::{Cut, KEPT_FOR_ABSENT_VOTERS};
use crate::layout::{COPIES_PER_ZONE, Member, Segment, WRITE_QUORUM};
use crate::message::{CatchUp, RequestBody, Want};
use crate::metadata::{Registration, VolumeState};
use crate::recovery::Facts;
use crate::trust::generation::Witnesses;
use crate::{DurablePoint, Geometry, History, Layout, NodeId};

const REVIEW: Duration = Duration::from_millis(100);
/// A segment counts as behind when it lacks what was durable this many reviews ago.
const REVIEWS_KEPT: usize = 4;
/// How often the marks are recorded. A disk rolled back by more than this is caught even if the
/// writer is lost too (R9).
const MARKS: Duration = Duration::from_secs(1);
/// A change of members has most nodes store new hard state at the same moment, and commits wait for
/// that. So unless commits are waiting already, learners that are ready are promoted together.
const PROMOTION_INTERVAL: Duration = Duration::from_secs(1);
/// A batch that has waited so long has been sent again several times.
const OVERDUE: Duration = Duration::from_secs(1);
/// A volume of small groups keeps this much room recorded, if so many stripes hold it.
const LEAST_HEADROOM_BYTES: u64 = 1 << 30;
const MOST_SPARE_STRIPES: u64 = 4;
/// A volume of many narrow stripes keeps this fraction of its groups ahead of its pages.
const SPARE_SHARE: u64 = 16;
/// Bounds the reserve. It is more than the writes that can be under way, unless one transaction has
/// buffered that much.
const MOST_RESERVE_BYTES: u64 = 2 << 30;

/// Returns how many unused pages the recorded groups should have. A commit that needs a group which
/// is not yet recorded holds up all later ones. So groups are recorded long before their first
/// page, while the metadata store can be reached.
fn wanted_headroom(geometry: Geometry) -> u64 {
    let stripe = geometry.stripe_pages();
    let least = LEAST_HEADROOM_BYTES / PAGE_SIZE as u64;
    least.min(stripe.saturating_mul(MOST_SPARE_STRIPES)).max(stripe / 2)
}

/// The pages that the recorded groups hold.
fn capacity(layout: &Layout) -> u64 {
    (layout.groups.len() as u64).saturating_mul(layout.geometry.group_pages)
}

/// The last of the recorded pages do not count as headroom. Once the headroom is gone and the store
/// does not answer, new writes are refused, and these pages are for those that were already admitted.
fn reserve(geometry: Geometry) -> u64 {
    (wanted_headroom(geometry) / 4).min(MOST_RESERVE_BYTES / PAGE_SIZE as u64)
}

/// The part of the reserve that is promised to no commit that adds rows.
fn slack(geometry: Geometry) -> u64 {
    reserve(geometry) / 2
}

impl Leader {
    pub(super) fn upkeep(&mut self, now: Instant) {
        if self.proposed.is_none()
            && self.is_entitled()
            && self.fence_check.has_passed()
            && let Phase::Recovering(recovery) = &mut self.phase
        {
            let layout = &self.state.layout;
            let history = &self.state.history;
            if let Some(at) = recovery.poll_record(Facts {
                layout,
                history,
                roster: &self.roster,
                quorum: &self.quorum,
            }) {
                let mut history = history.clone();
                let digest = DurablePoint::of(recovery.cut().expect("it is to be recorded")).digest;
                let (epoch, nonce) = (self.state.epoch, self.state.leader.nonce);
                let is_torn = recovery.is_torn();
                let is_unproven = recovery.is_unproven();
                // Release 0.3.0 cannot read this mark, so `overrule-archive` refuses while a node runs that.
                let undoes_commits = recovery.undoes_commits();
                let cut = Cut {
                    epoch,
                    at,
                    nonce,
                    digest,
                    is_torn,
                    is_unproven,
                    undoes_commits,
                    number: 0,
                };
                history.push_keeping(cut, self.kept_cuts);
                history.forget_old(self.cuts_to_keep(), []);
                self.roster.start_vouching();
                self.propose(now, history, self.state.layout.clone());
            }
        }
        if is_due(&mut self.due.review, now, REVIEW) {
            self.review(now);
        }
        // A successor would need the former voters for as long as they are recorded.
        let lists_former_voters = !self.state.former_voters.is_empty();
        if self.proposed.is_none() && self.is_entitled() && lists_former_voters {
            self.propose(now, self.state.history.clone(), self.state.layout.clone());
        }
    }

    /// A voter that has answered in this epoch has all the cuts before ours. Any other may have none of them.
    fn cuts_to_keep(&self) -> usize {
        let is_absent = |node| {
            !self.roster.is_lost(node) && self.roster.get(node).is_some_and(|it| it.heard.is_none())
        };
        match self.state.layout.groups.iter().flatten().any(|member| is_absent(member.voter.node)) {
            true => self.kept_cuts * KEPT_FOR_ABSENT_VOTERS,
            false => self.kept_cuts,
        }
    }

    fn review(&mut self, now: Instant) {
        self.roster.judge_speeds(now, |node| self.recipients.is_busy(now, node));
        self.judge_promptness(now);
        if let Phase::Open(shipping) = &mut self.phase {
            shipping.set_smallest_journal(self.roster.smallest_journal());
        }
        for &node in self.state.layout.nodes.keys() {
            if self.roster.condition(now, node) != Condition::Gone {
                self.forgotten.remove(&node);
            } else if self.forgotten.insert(node) {
                self.quorum.forget(node);
            }
        }
        if let Some(target) = self.phase.target() {
            if self.recent.len() == REVIEWS_KEPT {
                self.recent.pop_front();
            }
            self.recent.push_back(target.clone());
            self.due.catch_up = true;
            self.note_who_has_caught_up(now);
        }
        let needs_plan = self.needs_plan(now);
        if self.proposed.is_none() && (needs_plan || now >= self.due.marks) {
            let layout = self.next_layout(now);
            if layout != self.state.layout || now >= self.due.marks {
                self.propose(now, self.state.history.clone(), layout);
            }
        }
    }

    pub(super) fn ask_to_catch_up(&mut self, now: Instant) {
        // A segment that lacks only the last moment's slices is about to have them.
        let (Some(older), Some(newer)) = (self.recent.front(), self.recent.back()) else { return };
        let wants = catch_up::wants(now, self.facts(), newer, older);
        self.judge_progress(now, &wants);
        self.ferry(now, &wants);
        let longest_wait = match &mut self.phase {
            Phase::Open(shipping) => shipping.take_longest_wait(now),
            Phase::Recovering(_) => Duration::ZERO,
        };
        let bytes_per_second = self.budget.adjust(longest_wait, !wants.is_empty());
        let ask = |(node, wants)| (node, RequestBody::CatchUp(CatchUp { bytes_per_second, wants }));
        self.send_each(now, wants.into_iter().map(ask).collect());
    }

    fn judge_progress(&mut self, now: Instant, wants: &BTreeMap<NodeId, Vec<Want>>) {
        // Recovery has its own remedies to try first, since the cut may be what cannot be copied.
        let is_early = matches!(&self.phase, Phase::Recovering(it) if !it.needs_ferry());
        if is_early || !self.is_entitled() {
            return self.roster.excuse_lack_of_progress(now);
        }
        let (layout, holding_up) = (&self.state.layout, self.voters_that_hold_up_the_log(now));
        for (&id, node) in &layout.nodes {
            let groups = wants.get(&id).into_iter().flatten();
            let members = groups.flat_map(|want| &layout.groups[want.group.index()]);
            let own = members.flat_map(Member::segments).filter(|segment| segment.node == id);
            let own = own.chain(holding_up.iter().copied().filter(|segment| segment.node == id));
            let behind = Vec::from_iter(own.map(|segment| segment.id));
            if self.roster.judge_progress(now, id, &behind, &self.quorum) {
                tracing::warn!(
                    node = node.name,
                    "the node does not catch up; check that it can dial the other storage nodes, \
                     and that large packets reach it"
                );
            }
        }
    }

    /// The voters that answer, and yet lack an overdue batch that others of their group have taken. They
    /// are not behind the durable point, which cannot pass them.
    fn voters_that_hold_up_the_log(&self, now: Instant) -> Vec<Segment> {
        let Phase::Open(shipping) = &self.phase else { return Vec::new() };
        let Some(batch) = shipping.oldest().filter(|_| shipping.waited(now) > OVERDUE) else {
            return Vec::new();
        };
        let (lsn, mut holding_up) = (batch.header.lsn, Vec::new());
        for (group, _) in batch.slices().filter(|&(group, _)| !self.quorum.holds(group, lsn)) {
            let Some(members) = self.state.layout.groups.get(group.index()) else { continue };
            let (have, lack): (Vec<_>, Vec<_>) = members
                .iter()
                .map(|it| it.voter)
                .partition(|it| self.quorum.complete(it.id) >= lsn);
            if have.len() >= COPIES_PER_ZONE {
                let is_up = |it: &Segment| self.roster.condition(now, it.node) == Condition::Up;
                holding_up.extend(lack.into_iter().filter(is_up));
            }
        }
        holding_up
    }

    fn next_layout(&mut self, now: Instant) -> Layout {
        let mut next = self.state.layout.clone();
        self.repair.enrol(
            now,
            &mut next,
            &self.roster,
            &self.registrations,
            self.witnesses.former(),
        );
        let may_change_voters = self.may_change_voters(now);
        if !may_change_voters {
            self.changes.abandon(&mut self.quorum);
        }
        let mut has_relieved = false;
        // R7: no segment is replaced before there is a cut for its successor to reach.
        if let Some(target) = self.phase.target() {
            let pressing = !self.is_open()
                || self.waited(now) > REVIEW
                || !self.changes.is_empty()
                || self.promptness.are_commits_delayed();
            let recent = self.recent.front().unwrap_or(target);
            if may_change_voters && (pressing || now >= self.due.promotion) {
                // Any disk has all of an empty group, so a fleet that has started on the wrong folders
                // would take every seat of it, and the real disks could not open the volume again.
                // Its nodes need not all start at once, so groups with pages get their fourth copy first.
                let is_empty = |group| target.of(group) == Lsn::ZERO;
                let are_pages_away = next.iter().any(|(group, members)| {
                    let answering =
                        members.iter().filter(|member| self.roster.answers(now, member.voter.node));
                    !is_empty(group) && answering.count() < WRITE_QUORUM
                });
                let held_back = BTreeSet::from_iter(next.iter().filter_map(|(group, members)| {
                    let is_held_back = members.iter().any(|member| member.learner.is_some())
                        && (are_pages_away && is_empty(group) || !self.may_reseat(now, members));
                    is_held_back.then_some(group)
                }));
                let is_held_back = |group| held_back.contains(&group);
                self.changes.advance(
                    now,
                    &mut next,
                    &mut self.quorum,
                    target,
                    recent,
                    is_held_back,
                );
                if next.groups != self.state.layout.groups {
                    self.due.promotion = now + PROMOTION_INTERVAL;
                }
            }
            if let Some(patience) = self.patience_of_waiting_commits(now) {
                let (facts, repair) = (self.facts(), &self.repair);
                let stand_ins = StandIns { now, facts, repair, recent, patience };
                for node in stand_ins.plan(&mut next, &self.changes) {
                    // Repair then leaves these learners alone, and the node's segments become standbys.
                    self.roster.avoid_until(node, now + AVOIDED_WHILE_SLOW);
                }
            }
            let VolumeState { layout, history, .. } = &self.state;
            let facts = Facts { layout, history, roster: &self.roster, quorum: &self.quorum };
            let (lacked, mut evictions) = (self.lacked_room.bytes(now), Evictions::new());
            let mut room = SpareRoom::new(now, &next, facts, recent, lacked, &mut evictions);
            let (roster, promptness) = (&self.roster, &self.promptness);
            let relief = Relief { now, roster, promptness, repair: &self.repair };
            has_relieved = relief.keep_unseated(layout, &mut next);
            relief.plan(&mut next, &self.changes, &mut room);
            self.repair.plan(now, &mut next, &self.roster, &self.changes, target, &mut room);
            self.standbys.wanted_room = self.wanted_room.bytes(now);
            self.standbys.plan(now, &mut next, facts, &self.repair, &self.changes, recent);
        }
        let usurpers = self.roster.usurpers(now, &next);
        let lacks_witnesses = (self.phase.target())
            .is_some_and(|tails| self.repair.needs_empty_groups(now, &next, &self.roster, tails));
        if self.is_open()
            && may_change_voters
            && (self.lacks_groups() || lacks_witnesses)
            && let homes = self.homes_for_new_groups(now, &next, &usurpers)
            && placement::add_stripes(&mut next, 1, |node| homes.contains(&node))
        {
            tracing::info!(groups = next.groups.len(), "the volume gains groups");
        }
        if has_relieved {
            self.untie(now, &mut next, &usurpers);
        }
        if next != self.state.layout {
            next.version += 1;
        }
        next
    }

    /// Returns how long a node's answer may take, if commits are waiting. They all wait for a recovery, which
    /// has no commits to time, and so leaves a node its seats for as long as it counts as up.
    fn patience_of_waiting_commits(&self, now: Instant) -> Option<Duration> {
        match &self.phase {
            Phase::Open(shipping) => (shipping.waited(now) > REVIEW).then(|| shipping.patience()),
            Phase::Recovering(_) => Some(UP_WITHIN / 2),
        }
    }

    /// Whether the volume should grow, to keep its headroom or for commits that wait.
    pub(super) fn lacks_groups(&self) -> bool {
        let layout = &self.state.layout;
        self.headroom() < wanted_headroom(layout.geometry).max(capacity(layout) / SPARE_SHARE)
            || capacity(layout) < self.wanted_capacity
    }

    /// Taking a late node's seats can leave its neighbours in every group, and the loss of one of those would
    /// need an operator while a zone is out (R13). So the empty groups that prevent it go in the same record.
    /// Placement counts a learner as seated, so the first new group may be on the tied node too. Groups
    /// are therefore added until the voters are untied, and kept only if they free some node.
    fn untie(&self, now: Instant, next: &mut Layout, usurpers: &BTreeSet<NodeId>) {
        if !self.is_open() {
            return;
        }
        let (homes, mut grown) = (self.homes_for_new_groups(now, next, usurpers), next.clone());
        for _ in 0..UNTYING_GROUPS {
            if !self.repair.is_tied(now, next, &self.roster)
                || !placement::add_stripes(&mut grown, 1, |node| homes.contains(&node))
            {
                return;
            }
            if grown.in_every_group().len() < next.in_every_group().len() {
                next.clone_from(&grown);
                tracing::info!(groups = next.groups.len(), "the volume gains groups");
            }
        }
    }

    /// The usable nodes, less those with little room in a zone that has enough others. Room is judged by the
    /// fullest group, so one new group on such nodes would have every write refused.
    fn homes_for_new_groups(
        &self,
        now: Instant,
        layout: &Layout,
        usurpers: &BTreeSet<NodeId>,
    ) -> BTreeSet<NodeId> {
        let mut by_zone = BTreeMap::<&str, Vec<NodeId>>::new();
        for (&id, node) in &layout.nodes {
            if self.repair.is_usable(now, &self.roster, id) && !usurpers.contains(&id) {
                by_zone.entry(&node.zone).or_default().push(id);
            }
        }
        let has_room = |&node: &NodeId| self.roster.has_room_to_spare(node);
        for nodes in by_zone.values_mut() {
            if nodes.iter().copied().filter(has_room).count() >= COPIES_PER_ZONE {
                nodes.retain(has_room);
            }
        }
        by_zone.into_values().flatten().collect()
    }

    /// The pages that the recorded groups have room for, beyond the highest written in this epoch
    /// and the reserve.
    pub fn headroom(&self) -> u64 {
        self.unused_pages().saturating_sub(reserve(self.state.layout.geometry))
    }

    /// The pages that may be promised to commits. The rest is for deletions, and for estimates that were too low.
    pub fn usable_pages(&self) -> u64 {
        capacity(&self.state.layout).saturating_sub(slack(self.state.layout.geometry))
    }

    /// So many more may be promised to work that adds no rows.
    pub fn pages_for_upkeep(&self) -> u64 {
        slack(self.state.layout.geometry) / 4
    }

    /// Has the volume grow until so many pages are usable.
    pub fn want_usable_pages(&mut self, pages: u64) {
        self.wanted_capacity = pages.saturating_add(slack(self.state.layout.geometry));
    }

    /// The headroom with the reserve.
    fn unused_pages(&self) -> u64 {
        let capacity = capacity(&self.state.layout);
        match &self.phase {
            Phase::Open(shipping) => capacity.saturating_sub(shipping.highest_page().0),
            Phase::Recovering(_) => capacity,
        }
    }

    /// What the metadata store holds, or would if the write that is under way had landed. Commits
    /// have been counted so that a recovery may start from it (R8).
    pub fn latest_state(&self) -> &VolumeState {
        self.proposed.as_ref().unwrap_or(&self.state)
    }

    pub fn registrations(&self) -> &BTreeMap<String, Registration> {
        &self.registrations
    }

    /// Asks for a new state to be recorded, if it differs from the last. Every write carries the
    /// marks, so they cover whatever the write relies on (R9).
    fn propose(&mut self, now: Instant, history: History, layout: Layout) {
        self.due.marks = now + MARKS;
        let mut marks = self.roster.marks();
        marks.retain(|node, _| layout.nodes.contains_key(node));
        // A successor must doubt the boots that we still do.
        for (node, mark) in marks.iter_mut().filter(|(node, _)| self.restarts.doubts(**node)) {
            let last_checked = self.state.marks.get(node).and_then(|it| it.latest_checked());
            (mark.checked, mark.last_checked) = (false, last_checked);
        }
        let inherited_layout =
            self.state.inherited_layout.filter(|_| history == self.state.history);
        let rebuilt_from =
            self.state.rebuilt_from.clone().filter(|_| history == self.state.history);
        let store_mark = self.state.store_mark.filter(|_| history == self.state.history);
        let durable = match &self.phase {
            Phase::Open(shipping) => shipping.durable_point(),
            Phase::Recovering(_) => self.state.durable,
        };
        let (generation, former_voters) =
            self.witnesses.propose(self.view().claim, &self.state.layout, &layout);
        let next = VolumeState {
            epoch: self.state.epoch,
            leader: self.state.leader.clone(),
            history,
            layout,
            marks,
            durable,
            cluster: self.state.cluster,
            inherited_layout,
            rebuilt_from,
            generation,
            former_voters,
            store_mark,
            sealed: false,
        };
        if next != self.state {
            // A successor may find either layout, since the write can land without our hearing of it.
            self.lapse.set_limit(least_term(&self.state.layout).min(least_term(&next.layout)));
            self.actions.push_back(Action::Record(Box::new(next.clone())));
            self.proposed = Some(next);
        }
    }

    /// Adopts the proposed state, once the last [`Action::Record`] has landed.
    pub fn handle_recorded(&mut self, now: Instant) {
        let recorded = self.proposed.take().expect("something was proposed");
        let before = std::mem::replace(&mut self.state, recorded);
        let is_new_generation = before.generation != self.state.generation;
        if is_new_generation {
            self.witnesses =
                Witnesses::new(self.state.generation, self.state.former_voters.clone());
        }
        if before.layout.version != self.state.layout.version {
            self.keep_planning(now);
            if before.layout.nodes != self.state.layout.nodes {
                self.relays = Relays::plan(now, self.fan_out, &self.state.layout);
            }
            self.adopt_layout();
        }
        if is_new_generation {
            self.heartbeat(now);
        }
        if before.history != self.state.history {
            let Phase::Recovering(recovery) = &mut self.phase else {
                unreachable!("only recovery records a cut")
            };
            recovery.handle_recorded();
            let learn = |&node| (node, RequestBody::Learn(self.state.history.clone()));
            self.send_each(now, self.state.layout.nodes.keys().map(learn).collect());
            self.actions.push_back(Action::Adopted);
        }
    }

    pub(super) fn adopt_layout(&mut self) {
        let layout = &self.state.layout;
        self.lapse.set_limit(least_term(layout));
        self.roster.set_layout(layout);
        self.roster.handle_registrations(layout, &self.registrations);
        // Until a change of voters is witnessed, both sets are counted, and no new group is (R13).
        if self.witnesses.is_settled() {
            self.quorum.set_layout(layout);
        }
        self.forgotten.retain(|node| layout.nodes.contains_key(node));
        self.assignments.set_layout(&self.state);
        self.configure_archiving();
        self.actions.push_back(Action::Adopted);
    }
}
