//! Moves the seats that commits wait for from late nodes to prompt ones.
//!
//! For example, a group with three late voters gets one learner, which gives it four prompt ones again. Its
//! other late voters stay, and so does every seat of a group that commits do not wait for. The learner is a
//! standby if the zone has one, and is seated as any other is (R8), so a wrong choice costs only time.

use std::collections::BTreeSet;

use ledgerline_host::Instant;
use ledgerline_log::GroupId;

use super::membership::Changes;
use super::placement::Placer;
use super::promptness::Promptness;
use super::repair::Repair;
use super::roster::{Condition, Roster};
use super::standby::room::SpareRoom;
use crate::layout::{COPIES, Member, WRITE_QUORUM};
use crate::{Layout, NodeId};

pub struct Relief<'a> {
    pub now: Instant,
    pub roster: &'a Roster,
    pub promptness: &'a Promptness,
    pub repair: &'a Repair,
}

impl Relief<'_> {
    /// Adds to `next` the fewest learners that give each group in use four prompt voters.
    pub fn plan(&self, next: &mut Layout, changes: &Changes, room: &mut SpareRoom<'_>) {
        let Self { now, roster, promptness, repair } = *self;
        if !promptness.are_commits_delayed() || !repair.has_outlasted_grace(now) {
            return;
        }
        let is_up = |node| roster.condition(now, node) == Condition::Up;
        let is_late = |node| promptness.lateness(node).is_some();
        let usurpers = roster.usurpers(now, next);
        let is_target = |node| {
            repair.is_usable(now, roster, node)
                && !roster.is_avoided(now, node)
                && !roster.is_suspect(now, node)
                && !usurpers.contains(&node)
        };
        let mut placer = Placer::new(next, is_target);
        // A node may be late because it is copying, and to move its seats would spread that to others.
        let learners = next.groups.iter().flatten().filter_map(|member| member.learner);
        let copying = BTreeSet::from_iter(learners.map(|learner| learner.node));

        for group in (0..next.groups.len() as u32).map(GroupId) {
            let mut members = next.groups[group.index()];
            if changes.contains(group)
                || !next.is_even(&members)
                || members.iter().any(|member| next.changes_zone(member))
                || !promptness.waits_for_late_voters(now, group, &members, is_up)
            {
                continue;
            }
            let will_be_prompt = |member: &Member| {
                let heir = member.learner.unwrap_or(member.voter).node;
                is_up(heir) && (member.learner.is_some() || !is_late(heir))
            };
            let standby_beside = |members: &[Member; COPIES], index| {
                let mut zone = [index].into_iter().chain(next.sibling(members, index));
                zone.find_map(|at| Some((at, members[at].standby?)))
            };
            let mut seats = Vec::from_iter((0..COPIES).filter(|&index| {
                let Member { voter, learner, .. } = members[index];
                learner.is_none()
                    && is_late(voter.node)
                    && !copying.contains(&voter.node)
                    && promptness.has_prompt_neighbour(next, voter.node)
            }));
            // A standby has nothing to copy. Otherwise the node with the most seats goes first, which
            // shares the copying among the zones.
            seats.sort_by_key(|&index| {
                let standby = standby_beside(&members, index);
                let is_ready = standby.is_some_and(|(_, standby)| is_target(standby.node));
                std::cmp::Reverse((is_ready, placer.load(members[index].voter.node)))
            });
            let seats = Vec::from_iter(
                seats.into_iter().map(|index| (index, standby_beside(&members, index))),
            );
            for (index, standby) in seats {
                if members.iter().filter(|member| will_be_prompt(member)).count() >= WRITE_QUORUM {
                    break;
                }
                let standby = standby.filter(|&(at, _)| members[at].standby.is_some());
                let learner = match standby {
                    Some((at, standby)) if is_target(standby.node) => members[at].standby.take(),
                    _ => {
                        // A machine has one segment of a group, on whichever of its disks.
                        let name = |node: NodeId| &next.nodes[&node].name;
                        let fits = |node| {
                            room.fits_seat(node, group)
                                && standby.is_none_or(|(_, it)| name(it.node) != name(node))
                        };
                        let node = placer.successor_that(next, &members, index, fits);
                        node.map(|node| {
                            room.claim(node, group);
                            next.new_segment(node)
                        })
                    }
                };
                if let Some(learner) = learner {
                    tracing::debug!(group = group.0, "moving a seat that commits wait for");
                    placer.shift(Some(members[index].voter.node), learner.node);
                    members[index].learner = Some(learner);
                }
            }
            next.groups[group.index()] = members;
        }
    }

    /// Makes standbys of the late voters of `recorded` that `next` replaces, and says whether there were any.
    /// A group that wants a standby then needs no new copy, and the node goes on being timed.
    pub fn keep_unseated(&self, recorded: &Layout, next: &mut Layout) -> bool {
        let mut has_unseated = false;
        for (group, before) in recorded.iter() {
            for (index, Member { voter, .. }) in before.iter().enumerate() {
                let members = &next.groups[group.index()];
                if members[index].voter == *voter
                    || !next.is_even(members)
                    || !recorded.is_even(before)
                    || !self.roster.is_avoided(self.now, voter.node)
                    || !self.repair.is_usable(self.now, self.roster, voter.node)
                {
                    continue;
                }
                has_unseated = true;
                let mut zone = [index].into_iter().chain(next.sibling(members, index));
                if zone.all(|at| members[at].standby.is_none() && members[at].learner.is_none()) {
                    next.groups[group.index()][index].standby = Some(*voter);
                }
            }
        }
        has_unseated
    }
}
