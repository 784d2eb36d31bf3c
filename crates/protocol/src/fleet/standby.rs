//! Standbys: copies that stay caught up and have no vote, so that a group which is left with three
//! voters need not wait for a fourth to be copied.
//!
//! A standby is never counted. Repair makes it the learner of a member in its zone, and it is then seated
//! as any learner is (R8). So all that this file decides can be wrong, and cost only time or room.

pub mod room;

use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::port::Tails;
use ledgerline_log::{GroupId, Lsn};

use self::room::{Evictions, REMOVAL, SpareRoom};
use super::membership::Changes;
use super::placement::Placer;
use super::repair::Repair;
use super::roster::Condition;
use crate::layout::{COPIES, Member, Members, READ_QUORUM, Segment, WRITE_QUORUM};
use crate::recovery::Facts;
use crate::{Layout, NodeId};

/// When groups have standbys. A group that cannot commit gets one in any case.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum StandbyPolicy {
    /// One in each other zone, once a zone has been away for longer than the grace.
    #[default]
    ZoneOut,
    /// One in every zone, so that commits wait for no copy even if a zone and a node fail together.
    /// It is off since it takes half as much disk, log traffic and merging again. Turn it on if the
    /// wait that `status` forecasts is too long. See `journal/standbys.md`.
    Always,
}

/// How much a group needs a standby in one zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    None,
    /// One that is there stays, as the group has no voter to spare.
    Keep,
    /// One is made, if a node has room to spare.
    Wanted,
}

#[derive(Clone, Debug, Default)]
pub struct Standbys {
    evictions: Evictions,
    /// The bytes that standbys must leave free for a write that has lacked them.
    pub wanted_room: u64,
}

impl Standbys {
    /// Returns the nodes that have given up a standby so lately that its room may not show yet.
    pub fn nodes_making_room(&self, now: Instant) -> impl Iterator<Item = NodeId> {
        let lately = self.evictions.iter().filter(move |(_, at)| now.since(**at) < 2 * REMOVAL);
        lately.map(|(&node, _)| node)
    }

    /// Adds standbys to `next` and removes them. A copy that has reached `recent` has caught up.
    pub fn plan(
        &mut self,
        now: Instant,
        next: &mut Layout,
        facts: Facts<'_>,
        repair: &Repair,
        changes: &Changes,
        recent: &Tails,
    ) {
        let roster = facts.roster;
        let is_up = |node| roster.condition(now, node) == Condition::Up;
        // Suspicion alone begins no copy in a fleet that is whole, or any hiccup of the network would.
        let is_healthy = |it: &Member| it.standby.is_none() && is_up(it.voter.node);
        if repair.policy().standbys != StandbyPolicy::Always
            && next.groups.iter().flatten().all(is_healthy)
        {
            return;
        }
        let usurpers = roster.usurpers(now, next);
        let may_hold = |node| !repair.is_leaving(now, roster, node) && !usurpers.contains(&node);
        let mut placer = Placer::for_standbys(next, |node| {
            may_hold(node) && repair.is_usable(now, roster, node) && !roster.is_suspect(now, node)
        });
        let mut room =
            SpareRoom::new(now, next, facts, recent, self.wanted_room, &mut self.evictions);

        for group in (0..next.groups.len() as u32).map(GroupId).filter(|&it| !changes.contains(it))
        {
            let mut members = next.groups[group.index()];
            if !next.is_even(&members) || members.iter().any(|member| next.changes_zone(member)) {
                continue;
            }
            let upto = recent.of(group);
            let judge = Judge { now, facts, repair, upto };
            let zones = zones(next, &members);
            for &zone in &zones {
                let need = judge.need(&members, &zones, zone);
                let Some((at, standby)) =
                    zone.into_iter().find_map(|at| Some((at, members[at].standby?)))
                else {
                    let fits = |node| room.fits(node, group);
                    if need == Need::Wanted
                        && let Some(node) = placer.standby(next, &members, zone[0], fits)
                    {
                        placer.shift(None, node);
                        room.claim(node, group);
                        members[zone[0]].standby = Some(next.new_segment(node));
                    }
                    continue;
                };
                let is_lost = judge.has_been_away(standby.node, repair.policy().away_grace);
                let is_outdone = roster.stuck_for(now, standby).is_some()
                    && placer.standby(next, &members, at, |it| room.fits(it, group)).is_some();
                if need == Need::None
                    || is_lost
                    || is_outdone
                    || !may_hold(standby.node)
                    || room.evicts(standby.node, group)
                {
                    members[at].standby = None;
                }
            }
            next.groups[group.index()] = members;
        }
    }
}

/// The places of a group's two members in one zone.
type Zone = [usize; 2];

fn zones(layout: &Layout, members: &Members) -> Vec<Zone> {
    let pairs = (0..COPIES).filter_map(|at| Some([at, layout.sibling(members, at)?]));
    pairs.filter(|[first, second]| first < second).collect()
}

/// Judges one group, whose copies should have reached `upto`.
struct Judge<'a> {
    now: Instant,
    facts: Facts<'a>,
    repair: &'a Repair,
    upto: Lsn,
}

impl Judge<'_> {
    fn need(&self, members: &Members, zones: &[Zone], zone: Zone) -> Need {
        let (roster, policy) = (self.facts.roster, self.repair.policy());
        let voters = || members.iter().map(|member| member.voter);
        let is_up = |voter: &Segment| roster.condition(self.now, voter.node) == Condition::Up;
        let is_current = |voter: &Segment| self.facts.quorum.complete(voter.id) >= self.upto;
        let has_learner = |zone: Zone| zone.iter().any(|&at| members[at].learner.is_some());
        let is_out = |&other: &Zone| {
            let is_away =
                |&at: &usize| self.has_been_away(members[at].voter.node, policy.away_grace);
            other != zone && !has_learner(other) && other.iter().all(is_away)
        };
        // The copy begins before repair's grace is over. With fewer voters no seat can change (R13).
        let is_suspect = |voter: Segment| roster.is_suspect(self.now, voter.node);
        let is_awaited = voters().filter(is_up).filter(|&it| !is_suspect(it)).count()
            == READ_QUORUM
            && zone.iter().any(|&at| is_suspect(members[at].voter));
        let need = if is_awaited
            || policy.standbys == StandbyPolicy::Always
            || self.repair.have_arrivals_settled(self.now) && zones.iter().any(is_out)
        {
            Need::Wanted
        } else if voters().filter(is_up).filter(is_current).count() <= WRITE_QUORUM {
            Need::Keep
        } else {
            Need::None
        };
        // A learner is already the zone's next copy.
        if has_learner(zone) { need.min(Need::Keep) } else { need }
    }

    fn has_been_away(&self, node: NodeId, grace: Duration) -> bool {
        match self.facts.roster.condition(self.now, node) {
            Condition::Up => false,
            Condition::Away(time) => time > grace,
            Condition::Gone => true,
        }
    }
}
