//! Counting acknowledgments: the durable point (P2), and the two sets of a membership change (R8).

use std::collections::VecDeque;

use ledgerline_log::{GroupId, Lsn};
use rustc_hash::FxHashMap;

use super::durability::{ZoneNumber, durable_level};
use crate::layout::{COPIES, Members, WRITE_QUORUM};
use crate::message::Progress;
use crate::{Layout, NodeId, SegmentId};

/// Which of a group's members are being replaced.
pub type MemberSet = [bool; COPIES];

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Group {
    members: Members,
    /// Complete points by member, as acknowledged in this epoch.
    voters: [Lsn; COPIES],
    learners: [Lsn; COPIES],
    /// These are only remembered. No quorum counts them.
    standbys: [Lsn; COPIES],
    /// The zones of the voters, and then those of the learners.
    zones: [ZoneNumber; 2 * COPIES],
    /// While set, a quorum is four of the old set *and* four of the new. Every member named has a
    /// learner.
    change: Option<MemberSet>,
}

impl Group {
    /// The highest value that any four have reached, given each member's voter's and learner's.
    fn agreed<T: Ord + Copy>(&self, voters: [T; COPIES], learner: impl Fn(usize) -> T) -> T {
        let fourth = |mut values: [T; COPIES]| {
            values.sort_unstable();
            values[COPIES - WRITE_QUORUM]
        };
        let old = fourth(voters);
        self.change.map_or(old, |changing| {
            old.min(fourth(std::array::from_fn(
                |i| if changing[i] { learner(i) } else { voters[i] },
            )))
        })
    }

    /// The last slice that a write quorum of this group has on disk.
    fn held(&self) -> Lsn {
        let old = self.held_by(MemberSet::default());
        self.change.map_or(old, |changing| old.min(self.held_by(changing)))
    }

    /// The same for the one set in which the learners of `changing` have replaced their voters.
    fn held_by(&self, changing: MemberSet) -> Lsn {
        durable_level(std::array::from_fn(|index| match changing[index] {
            true => (self.learners[index], self.zones[COPIES + index]),
            false => (self.voters[index], self.zones[index]),
        }))
    }
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    Voter,
    Learner,
    Standby,
}

#[derive(Clone, Copy, Debug)]
struct SegmentPlace {
    group: GroupId,
    index: u8,
    kind: Kind,
    node: NodeId,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Pending {
    lsn: Lsn,
    groups: Vec<GroupId>,
}

/// Every segment's complete point, and the batches that are waiting for them.
#[derive(Clone, Debug, Default)]
pub struct Quorum {
    groups: Vec<Group>,
    places: FxHashMap<SegmentId, SegmentPlace>,
    pending: VecDeque<Pending>,
    /// How many groups of the oldest pending batch are known to hold it. Reset whenever the way of
    /// counting changes, so that a batch becomes durable under one rule.
    counted: usize,
}

impl Quorum {
    /// Counts by a *recorded* layout from now on. A change ends when its group's members differ.
    pub fn set_layout(&mut self, layout: &Layout) {
        let known = |segment: SegmentId| self.complete(segment);
        let groups: Vec<Group> = layout
            .iter()
            .map(|(id, members)| Group {
                members: *members,
                voters: members.map(|member| known(member.voter.id)),
                learners: members
                    .map(|member| member.learner.map_or(Lsn::ZERO, |new| known(new.id))),
                standbys: members.map(|member| member.standby.map_or(Lsn::ZERO, |it| known(it.id))),
                zones: layout.zone_numbers(std::array::from_fn(|at| {
                    let member = members[at % COPIES];
                    member.learner.filter(|_| at >= COPIES).unwrap_or(member.voter)
                })),
                change: self
                    .groups
                    .get(id.index())
                    .filter(|old| old.members == *members)
                    .and_then(|old| old.change),
            })
            .collect();
        self.groups = groups;
        self.counted = 0;
        self.places.clear();
        for (group, members) in layout.iter() {
            for (index, member) in (0..).zip(members) {
                for segment in member.segments() {
                    let kind = match Some(segment) {
                        it if it == member.learner => Kind::Learner,
                        it if it == member.standby => Kind::Standby,
                        _ => Kind::Voter,
                    };
                    self.places.insert(
                        segment.id,
                        SegmentPlace { group, index, kind, node: segment.node },
                    );
                }
            }
        }
    }

    pub fn complete(&self, segment: SegmentId) -> Lsn {
        self.places.get(&segment).map_or(Lsn::ZERO, |place| {
            let group = &self.groups[place.group.index()];
            let points = match place.kind {
                Kind::Voter => &group.voters,
                Kind::Learner => &group.learners,
                Kind::Standby => &group.standbys,
            };
            points[usize::from(place.index)]
        })
    }

    /// Notes a segment's complete point. The caller has checked that the acknowledgment is of this
    /// view and of a sound boot.
    pub fn handle_progress(&mut self, from: NodeId, progress: Progress) {
        if let Some(place) = self.places.get(&progress.segment).filter(|place| place.node == from) {
            let group = &mut self.groups[place.group.index()];
            let points = match place.kind {
                Kind::Voter => &mut group.voters,
                Kind::Learner => &mut group.learners,
                Kind::Standby => &mut group.standbys,
            };
            let point = &mut points[usize::from(place.index)];
            *point = progress.complete.max(*point);
        }
    }

    /// Forgets all that a node acknowledged, because its disk is gone.
    pub fn forget(&mut self, node: NodeId) {
        for group in &mut self.groups {
            for (index, member) in group.members.iter().enumerate() {
                if member.voter.node == node {
                    group.voters[index] = Lsn::ZERO;
                }
                if member.learner.is_some_and(|new| new.node == node) {
                    group.learners[index] = Lsn::ZERO;
                }
            }
        }
        self.counted = 0;
    }

    /// Starts counting both sets, or, given `None`, goes back to the old one. Going back is only
    /// sound if the new set was never sent to the metadata store.
    pub fn set_change(&mut self, group: GroupId, change: Option<MemberSet>) {
        let group = &mut self.groups[group.index()];
        let named = change.unwrap_or_default();
        assert!(
            group
                .members
                .iter()
                .zip(named)
                .all(|(member, named)| !named || member.learner.is_some())
        );
        group.change = change;
        self.counted = 0;
    }

    /// Whether four copies of the group are complete up to `lsn`.
    pub fn holds(&self, group: GroupId, lsn: Lsn) -> bool {
        self.groups.get(group.index()).is_some_and(|group| group.held() >= lsn)
    }

    /// Whether the group would hold `lsn` once the learners of `changing` had their seats.
    pub fn would_hold(&self, group: GroupId, changing: MemberSet, lsn: Lsn) -> bool {
        self.groups.get(group.index()).is_some_and(|group| group.held_by(changing) >= lsn)
    }

    pub fn expect(&mut self, lsn: Lsn, groups: Vec<GroupId>) {
        assert!(self.pending.back().is_none_or(|last| last.lsn < lsn));
        self.pending.push_back(Pending { lsn, groups });
    }

    /// The next batch that, with all before it, is on four of six in each group that it touches.
    pub fn poll_durable(&mut self) -> Option<(Lsn, Vec<GroupId>)> {
        let oldest = self.pending.front()?;
        let rest = &oldest.groups[self.counted..];
        if let Some(short) = rest.iter().position(|&group| !self.holds(group, oldest.lsn)) {
            self.counted += short;
            return None;
        }
        self.counted = 0;
        self.pending.pop_front().map(|batch| (batch.lsn, batch.groups))
    }

    /// The groups that keep the oldest pending batch from being durable, and that batch.
    pub fn blockers(&self) -> Option<(Lsn, impl Iterator<Item = GroupId>)> {
        let oldest = self.pending.front()?;
        Some((
            oldest.lsn,
            oldest.groups.iter().copied().filter(|&group| !self.holds(group, oldest.lsn)),
        ))
    }

    /// The sets of nodes of which a quorum needs four: the group's voters, and during a change
    /// the new ones too.
    pub fn voter_sets(&self, group: GroupId) -> impl Iterator<Item = [NodeId; COPIES]> {
        self.groups.get(group.index()).into_iter().flat_map(|group| {
            [Some(MemberSet::default()), group.change].into_iter().flatten().map(|changing| {
                std::array::from_fn(|index| {
                    let member = group.members[index];
                    member.learner.filter(|_| changing[index]).unwrap_or(member.voter).node
                })
            })
        })
    }

    /// The highest round that four segments of some group have echoed. A successor fences three of
    /// every group, so none had finished fencing when that round was sent (R10).
    pub fn confirmed_round(&self, round_of: impl Fn(NodeId) -> u64) -> u64 {
        let confirmed = |group: &Group| {
            let learner =
                |index: usize| group.members[index].learner.map_or(0, |new| round_of(new.node));
            group.agreed(group.members.map(|member| round_of(member.voter.node)), learner)
        };
        self.groups.iter().map(confirmed).max().unwrap_or(0)
    }
}
