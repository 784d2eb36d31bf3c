//! Lends the seats of a zone that is out to the standbys of the other two, and gives them back.
//!
//! With zone a out, `a1 a2 b1 b2 c1 c2` commits only as fast as the slowest of four. Once standbys `b3` and
//! `c3` have caught up, they take the seats of `a1` and `a2`, and a commit needs two of three in each zone.
//!
//! Both steps are changes of voters (R8). The absent zone's segments stay in the layout as standbys, and take
//! their seats back as soon as their nodes answer, before they have caught up. Groups without pages lend
//! nothing, so that witnesses remain in all three zones if that zone returns and another fails (R13).

use std::collections::BTreeSet;

use ledgerline_host::Instant;
use ledgerline_log::GroupId;
use ledgerline_log::port::Tails;

use super::membership::Changes;
use super::placement::Placer;
use super::repair::Repair;
use super::roster::{Condition, Roster};
use crate::commit::quorum::Quorum;
use crate::layout::{COPIES, COPIES_PER_ZONE, Members, Segment};
use crate::{Layout, NodeId};

pub struct Lending<'a> {
    pub now: Instant,
    pub roster: &'a Roster,
    pub quorum: &'a Quorum,
    pub repair: &'a Repair,
}

impl Lending<'_> {
    /// Adds to `next` the learners that lend seats or take them back. `recent` is what a standby must have
    /// reached. Returns whether seats wait to be lent until the volume has groups without pages.
    pub fn plan(
        &self,
        next: &mut Layout,
        changes: &Changes,
        recent: &Tails,
        durable: &Tails,
    ) -> bool {
        let zones = BTreeSet::from_iter(next.nodes.values().map(|node| node.zone.clone()));
        let absent = zones.iter().find(|zone| self.is_out(next, zone));
        let absent = absent.filter(|_| self.repair.policy().lends_seats);
        let in_use = next.groups_in_use(durable);
        let has_witnesses = next.groups[in_use..].iter().any(|members| next.is_even(members));
        let mut lacks_witnesses = false;
        for group in (0..next.groups.len() as u32).map(GroupId).filter(|&it| !changes.contains(it))
        {
            let mut members = next.groups[group.index()];
            self.withdraw_silent_learners(next, &mut members);
            if !next.is_even(&members) {
                for zone in &zones {
                    self.take_back(next, &mut members, zone);
                }
            } else if let Some(zone) = absent.filter(|_| group.index() < in_use)
                && let Some(lent) = self.lend(next, members, zone, |standby| {
                    self.quorum.complete(standby.id) >= recent.of(group)
                })
            {
                lacks_witnesses |= !has_witnesses;
                members = if has_witnesses { lent } else { members };
            }
            next.groups[group.index()] = members;
        }
        lacks_witnesses
    }

    fn is_up(&self, node: NodeId) -> bool {
        self.roster.condition(self.now, node) == Condition::Up
    }

    fn is_out(&self, layout: &Layout, zone: &str) -> bool {
        let mut nodes = layout.nodes.iter().filter(|(_, node)| node.zone == zone);
        nodes.all(|(&node, _)| self.has_been_away(node))
    }

    fn has_been_away(&self, node: NodeId) -> bool {
        match self.roster.condition(self.now, node) {
            Condition::Up => false,
            Condition::Away(time) => time > self.repair.policy().away_grace,
            Condition::Gone => true,
        }
    }

    /// Returns the members with both seats of `zone` being lent, if each other zone has a standby that is ready.
    fn lend(
        &self,
        layout: &Layout,
        mut members: Members,
        zone: &str,
        is_current: impl Fn(Segment) -> bool,
    ) -> Option<Members> {
        let seats =
            Vec::from_iter((0..COPIES).filter(|&at| layout.zone(members[at].voter) == zone));
        let is_ready = |standby: Segment| self.is_up(standby.node) && is_current(standby);
        let ready =
            Vec::from_iter((0..COPIES).filter(|&at| members[at].standby.is_some_and(is_ready)));
        if ready.len() < seats.len() || members.iter().any(|member| member.learner.is_some()) {
            return None;
        }
        for (seat, holder) in seats.into_iter().zip(ready) {
            members[seat].learner = members[holder].standby.take();
        }
        Some(members)
    }

    /// Gives `zone` a learner for each seat that it lacks: its kept segment, or else a new one.
    fn take_back(&self, layout: &mut Layout, members: &mut Members, zone: &str) {
        for at in 0..COPIES {
            let heirs = members.map(|member| member.learner.unwrap_or(member.voter));
            let seats_of =
                |zone: &str| heirs.iter().filter(|&&heir| layout.zone(heir) == zone).count();
            let is_spare =
                members[at].learner.is_none() && seats_of(layout.zone(heirs[at])) > COPIES_PER_ZONE;
            let kept = members[at].standby.filter(|&it| layout.zone(it) != layout.zone(heirs[at]));
            let Some(kept) = kept.filter(|&kept| is_spare && layout.zone(kept) == zone) else {
                continue;
            };
            if self.is_up(kept.node) {
                members[at].learner = members[at].standby.take();
            } else if self.has_been_away(kept.node) {
                let placer =
                    Placer::new(layout, |node| self.repair.is_usable(self.now, self.roster, node));
                let others =
                    members.iter().flat_map(|member| member.segments()).filter(|&it| it != kept);
                let taken = Vec::from_iter(others.map(|segment| &layout.nodes[&segment.node].name));
                let is_free = |node| !taken.contains(&&layout.nodes[&node].name);
                if let Some(node) = placer.best(layout, zone, &[], is_free) {
                    members[at].standby = None;
                    members[at].learner = Some(layout.new_segment(node));
                }
            }
        }
    }

    /// A learner from another zone whose node has fallen silent is a standby again.
    fn withdraw_silent_learners(&self, layout: &Layout, members: &mut Members) {
        for at in 0..COPIES {
            if layout.changes_zone(&members[at])
                && let Some(learner) =
                    members[at].learner.take_if(|learner| !self.is_up(learner.node))
            {
                keep(layout, members, at, learner);
            }
        }
    }
}

/// Makes standbys of the voters of `recorded` whose seats have gone to another zone in `next`.
pub fn keep_unseated(recorded: &Layout, next: &mut Layout) {
    for (group, before) in recorded.iter() {
        let mut members = next.groups[group.index()];
        for (at, old) in before.iter().enumerate() {
            if recorded.changes_zone(old) && members[at].voter != old.voter {
                tracing::debug!(group = group.0, "a seat changes zone");
                keep(recorded, &mut members, at, old.voter);
            }
        }
        next.groups[group.index()] = members;
    }
}

/// Keeps a segment that has left seat `at`. If its zone is short of seats, it stays with that one, to take it
/// back. Otherwise it is an ordinary standby of its zone, unless that has one.
fn keep(layout: &Layout, members: &mut Members, at: usize, segment: Segment) {
    let zone = Vec::from_iter(
        (0..COPIES).filter(|&it| layout.zone(members[it].voter) == layout.zone(segment)),
    );
    if zone.len() < COPIES_PER_ZONE {
        members[at].standby = Some(segment);
    } else if zone.iter().all(|&it| members[it].standby.is_none()) {
        members[zone[0]].standby = Some(segment);
    }
}
