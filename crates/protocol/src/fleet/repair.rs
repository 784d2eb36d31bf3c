//! Which members get a learner, and when: at once where commits are waiting, and otherwise only
//! after a grace, so that a node that is briefly away is caught up rather than replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::GroupId;
use ledgerline_log::port::Tails;
use rustc_hash::FxHashSet;

use super::membership::Changes;
use super::placement;
use super::placement::Placer;
use super::roster::{Condition, Roster};
use super::stand_ins::least_term;
use super::standby::StandbyPolicy;
use super::standby::room::SpareRoom;
use crate::layout::{COPIES_PER_ZONE, Member, WRITE_QUORUM};
use crate::metadata::Registration;
use crate::trust::generation::Voters;
use crate::{Layout, NodeId};

/// How long a group that cannot commit waits for its voters, and any group for a silent learner.
/// It is longer than a restart takes: a needless change of seats can leave a node in every group (R13).
/// Where it cannot, [standbys are seated sooner](super::stand_ins).
pub(crate) const URGENT_GRACE: Duration = Duration::from_secs(2);
/// Machines that replace a zone arrive one by one; the first must not be given everything.
const ARRIVALS_SETTLE: Duration = Duration::from_secs(1);
/// Evening out the load is never pressing, so it keeps few copies under way.
const MAX_BALANCING_MOVES: usize = 64;
/// So many groups, on as many nodes of each zone, can leave every node out of one.
pub const UNTYING_GROUPS: usize = COPIES_PER_ZONE + 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RepairPolicy {
    /// How long a node may be away before its segments are rebuilt elsewhere.
    pub away_grace: Duration,
    /// How long a node's disk may stay slow before it is drained.
    pub slow_grace: Duration,
    /// How long a node may be in every group before empty groups are added to end that.
    pub tie_grace: Duration,
    pub standbys: StandbyPolicy,
}

impl Default for RepairPolicy {
    fn default() -> Self {
        Self {
            away_grace: Duration::from_secs(30),
            slow_grace: Duration::from_secs(120),
            tie_grace: Duration::from_secs(2),
            standbys: StandbyPolicy::default(),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Repair {
    policy: RepairPolicy,
    began: Instant,
    /// That of the layout which the claim found, since the predecessor knows no later one.
    least_term: Duration,
    last_arrival: Instant,
    /// Since when some node has been in every group, although its zone has others enough.
    tied_since: Option<Instant>,
}

impl Repair {
    pub fn new(now: Instant, policy: RepairPolicy) -> Self {
        Self { policy, began: now, least_term: URGENT_GRACE, last_arrival: now, tied_since: None }
    }

    /// For a leader whose claim has found `layout`.
    pub fn inheriting(self, layout: &Layout) -> Self {
        Self { least_term: least_term(layout), ..self }
    }

    pub fn policy(&self) -> RepairPolicy {
        self.policy
    }

    /// Whether this leader is old enough to replace a voter that answers. A predecessor that is out of
    /// touch counts on none being replaced sooner (R9).
    pub fn has_outlasted_grace(&self, now: Instant) -> bool {
        now.since(self.began) > URGENT_GRACE
    }

    /// Whether this leader is old enough to seat stand-ins. See [`least_term`].
    pub fn has_outlasted_least_term(&self, now: Instant) -> bool {
        now.since(self.began) > self.least_term
    }

    pub fn have_arrivals_settled(&self, now: Instant) -> bool {
        now.since(self.last_arrival) > ARRIVALS_SETTLE
    }

    /// Brings `next`'s list of nodes into line with the registrations. The `former` voters stay, as a
    /// change that is not yet witnessed must still tell a lost one from a silent one (R13).
    pub fn enrol(
        &mut self,
        now: Instant,
        next: &mut Layout,
        roster: &Roster,
        registrations: &BTreeMap<String, Registration>,
        former: &Voters,
    ) {
        let zones: FxHashSet<&String> = next.nodes.values().map(|node| &node.zone).collect();
        let zones: FxHashSet<String> = zones.into_iter().cloned().collect();
        for (name, entry) in registrations.iter().filter(|(_, entry)| zones.contains(&entry.zone)) {
            match next.nodes.get_mut(&entry.id) {
                Some(_) if roster.outlives(now, entry.id, entry.boot) => {}
                Some(node) => node.address.clone_from(&entry.address),
                None => {
                    tracing::info!(node = name, zone = entry.zone, "a new disk joins the fleet");
                    placement::enrol(next, name, entry);
                    self.last_arrival = now;
                }
            }
        }
        let placed: FxHashSet<NodeId> = next
            .groups
            .iter()
            .flatten()
            .flat_map(Member::segments)
            .map(|segment| segment.node)
            .chain(former.iter().flatten().copied())
            .collect();
        next.nodes.retain(|id, node| {
            placed.contains(id)
                || registrations.get(&node.name).is_some_and(|entry| entry.id == *id)
        });
    }

    /// Whether the node is to be emptied although it works.
    pub fn is_leaving(&self, now: Instant, roster: &Roster, node: NodeId) -> bool {
        roster.get(node).is_some_and(|contact| {
            contact.draining
                || contact.slow_since.is_some_and(|since| now.since(since) > self.policy.slow_grace)
        })
    }

    pub fn is_usable(&self, now: Instant, roster: &Roster, node: NodeId) -> bool {
        roster.condition(now, node) == Condition::Up
            && !self.is_leaving(now, roster, node)
            && !roster.was_stuck_lately(now, node)
    }

    /// Whether the volume should grow so that no node is in every group. An empty group witnesses a repair
    /// as well as any other (R13), and its seats move without a copy.
    pub fn needs_empty_groups(
        &mut self,
        now: Instant,
        layout: &Layout,
        roster: &Roster,
        tails: &Tails,
    ) -> bool {
        let is_tied = self.is_tied(now, layout, roster);
        self.tied_since = is_tied.then(|| self.tied_since.unwrap_or(now));
        self.tied_since.is_some_and(|since| now.since(since) > self.policy.tie_grace)
            && layout.groups.len() - layout.groups_in_use(tails) < UNTYING_GROUPS
    }

    /// Whether some node is in every group, although its zone has others enough.
    pub fn is_tied(&self, now: Instant, layout: &Layout, roster: &Roster) -> bool {
        let has_spare = |tied: &NodeId| {
            let usable = layout.nodes.iter().filter(|&(&id, node)| {
                node.zone == layout.nodes[tied].zone && self.is_usable(now, roster, id)
            });
            BTreeSet::from_iter(usable.map(|(_, node)| &node.name)).len() >= UNTYING_GROUPS
        };
        layout.in_every_group().iter().any(has_spare)
    }

    /// Adds learners to `next` where they are needed, and withdraws those that no longer are.
    ///
    /// The groups that have pages, by `tails`, are spread evenly by themselves, or one node could get
    /// all the data and another only empty segments. The empty groups then even out the totals.
    pub fn plan(
        &self,
        now: Instant,
        next: &mut Layout,
        roster: &Roster,
        changes: &Changes,
        tails: &Tails,
        room: &mut SpareRoom<'_>,
    ) {
        let in_use = next.groups_in_use(tails);
        for groups in [0..in_use, in_use..next.groups.len()] {
            if !groups.is_empty() {
                self.plan_groups(now, next, roster, changes, groups, room);
            }
        }
    }

    /// Plans for whole stripes. A node's load is its segments of these groups and of all before them.
    fn plan_groups(
        &self,
        now: Instant,
        next: &mut Layout,
        roster: &Roster,
        changes: &Changes,
        groups: Range<usize>,
        room: &mut SpareRoom<'_>,
    ) {
        let usurpers = roster.usurpers(now, next);
        let usable = |node| self.is_usable(now, roster, node) && !usurpers.contains(&node);
        let mut placer = Placer::of_first(groups.end, next, usable);
        // Where commits are waiting, a slow or draining node is better than none.
        let last_resort = Placer::of_first(groups.end, next, |node| {
            roster.condition(now, node) == Condition::Up && !usurpers.contains(&node)
        });
        let settled = self.have_arrivals_settled(now);
        let overloaded = if settled { placer.overloaded() } else { Vec::new() };
        let mut moves =
            next.groups.iter().flatten().filter(|member| member.learner.is_some()).count();

        // An empty group's seat moves at once, so one that ends a tie waits for no other move.
        let mut tied = if groups.start > 0 { next.in_every_group() } else { Vec::new() };
        let moving =
            || next.groups[groups.clone()].iter().flatten().filter(|it| it.learner.is_some());
        tied.retain(|&node| moving().all(|member| member.voter.node != node));

        // A stripe's groups are busy at the same time, so a new node gets one of each stripe before two of any.
        let width = next.geometry.stripe_groups as usize;
        let across_stripes = (0..width).flat_map(|at| groups.clone().skip(at).step_by(width));
        // Go through the members of each group that is not in the middle of a change.
        for group in across_stripes.filter(|&group| !changes.contains(GroupId(group as u32))) {
            let conditions =
                next.groups[group].map(|member| roster.condition_of_copy(now, member.voter));
            let up = conditions.iter().filter(|&&condition| condition == Condition::Up).count();
            let stalled = up < WRITE_QUORUM;
            let id = GroupId(group as u32);
            let seats = next.groups[group].iter().zip(conditions);
            let with_room =
                seats.filter(|&(it, is)| is == Condition::Up && !room.is_crowded(it.voter.node));
            let refuses_writes = with_room.count() < WRITE_QUORUM;
            for (index, condition) in conditions.into_iter().enumerate() {
                let Member { voter, learner, .. } = next.groups[group][index];
                // Such a voter never refuses a write itself, since the writer does so first.
                let is_crowded_out =
                    refuses_writes && condition == Condition::Up && room.is_crowded(voter.node);
                if let Some(new) = learner {
                    let lost = match roster.condition(now, new.node) {
                        // The fault may be its sources', so it stays unless another node can try.
                        Condition::Up if roster.stuck_for(now, new).is_some() => {
                            usable(voter.node)
                                || usurpers.contains(&new.node)
                                || placer.successor(next, &next.groups[group], index).is_some()
                        }
                        Condition::Up => usurpers.contains(&new.node),
                        Condition::Away(time) => time > URGENT_GRACE,
                        Condition::Gone => true,
                    };
                    let needless = !is_crowded_out
                        && usable(voter.node)
                        && !roster.is_avoided(now, voter.node)
                        && placer.load(new.node) >= placer.load(voter.node) + 2;
                    if lost || needless {
                        placer.shift(Some(new.node), voter.node);
                        next.groups[group][index].learner = None;
                    }
                    continue;
                }

                let must_go = match condition {
                    Condition::Gone => stalled || settled,
                    Condition::Away(time) if stalled => time > URGENT_GRACE,
                    Condition::Away(time) => settled && time > self.policy.away_grace,
                    Condition::Up => self.is_leaving(now, roster, voter.node),
                };
                // While a zone is out, only an operator could replace a node that is in every group (R13).
                let is_in_every_group = placer.load(voter.node) as usize == next.groups.len();
                let may_go = (up == conditions.len() || !stalled && is_in_every_group)
                    && moves < MAX_BALANCING_MOVES
                    && overloaded.contains(&voter.node);
                let ends_tie = settled && !stalled && tied.contains(&voter.node);
                if !must_go && !is_crowded_out && !may_go && !ends_tie {
                    continue;
                }
                let members = &next.groups[group];
                let needed = stalled && condition != Condition::Up;
                let standby = [Some(index), next.sibling(members, index)]
                    .into_iter()
                    .find_map(|at| Some((at?, members[at?].standby?)));
                let evens_out = |it| may_go && placer.load(voter.node) >= placer.load(it) + 2;
                let fits = |it| {
                    let has_room = room.fits_seat(it, id)
                        || evens_out(it) && room.is_roomier(it, voter.node, id);
                    has_room && (is_crowded_out || !roster.is_avoided(now, it))
                };
                // A standby has nothing to copy, but only the emptiest node evens out the load.
                let successor = (standby.map(|(_, it)| it.node))
                    .filter(|&node| {
                        usable(node) && (must_go || is_crowded_out && !room.is_crowded(node))
                    })
                    .or_else(|| placer.successor_that(next, members, index, fits))
                    .or_else(|| {
                        let has_room = |it| must_go && room.fits_seat(it, id);
                        placer.successor_that(next, members, index, has_room)
                    })
                    // A tie may end on a node that is only not nearly full, and a lost seat go to any.
                    .or_else(|| {
                        let will_do = |it| must_go || ends_tie && roster.has_room_to_spare(it);
                        placer.successor_that(next, members, index, will_do)
                    })
                    .or_else(|| {
                        needed.then(|| last_resort.successor(next, members, index)).flatten()
                    })
                    .filter(|&node| {
                        must_go
                            || is_crowded_out
                            || placer.load(voter.node) >= placer.load(node) + 2
                    });
                if let Some(node) = successor {
                    placer.shift(Some(voter.node), node);
                    // A machine has one segment of a group, so a standby on its other disk goes.
                    let name = |node| &next.nodes[&node].name;
                    let ready = (standby.filter(|(_, it)| name(it.node) == name(node)))
                        .and_then(|(at, _)| next.groups[group][at].standby.take())
                        .filter(|it| it.node == node);
                    if ready.is_none() {
                        room.claim(node, id);
                    }
                    let learner = ready.unwrap_or_else(|| next.new_segment(node));
                    next.groups[group][index].learner = Some(learner);
                    moves += 1;
                    tied.retain(|&it| it != voter.node);
                }
            }
        }
    }
}
