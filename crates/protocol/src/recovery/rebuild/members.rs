//! Choosing each group's voters from accounts that may all be out of date.
//!
//! The disks cannot say who voted last: a seat can change hands without any of them hearing of it.
//! Nor need they. Every commit was on four voters, at most two in a zone, and a voter that holds
//! anything is named by every account from its own onwards. So the two fullest segments of each zone,
//! among those that the newest account names, hold each commit as often as the true voters that are left.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use ledgerline_log::{GroupId, Lsn};

use super::{Grounds, Unsafe, Witness, could_hide_a_commit};
use crate::layout::{COPIES_PER_ZONE, Member, Members, READ_QUORUM, Segment};
use crate::{History, Layout, NodeId, SegmentId};

/// What the disks say of one group.
#[derive(Clone, Default)]
pub struct Group {
    /// The voters and learners in the newest assignment that has the group.
    pub named: BTreeSet<NodeId>,
    held: BTreeMap<NodeId, Held>,
}

#[derive(Clone, Copy)]
struct Held {
    segment: SegmentId,
    /// The segment has every slice up to here that is not annulled.
    covers: Lsn,
    voting: bool,
}

/// A disk's claim to a seat. Later ones are stronger.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Claim {
    /// It has nothing, and its reply would only hide that the group is short of copies (R9).
    Empty,
    Lost,
    Holds {
        covers: Lsn,
        voting: bool,
    },
}

/// `witnesses` are in the order of their assignments, oldest first.
pub fn gather(witnesses: &[&Witness], history: &History) -> BTreeMap<GroupId, Group> {
    let mut groups: BTreeMap<GroupId, Group> = BTreeMap::new();
    for witness in witnesses {
        for assigned in witness.description.assignment.iter().flat_map(|it| &it.segments) {
            let (segment, voting) = (assigned.segment, assigned.voting);
            let complete = witness.complete.get(&segment).copied().unwrap_or(Lsn::ZERO);
            let covers = history.annulled_by(complete).map_or(complete, |cut| cut.at);
            let group = groups.entry(assigned.group).or_default();
            group.held.insert(witness.id, Held { segment, covers, voting });
            group.named = assigned.peers.iter().copied().chain([witness.id]).collect();
        }
    }
    groups
}

impl Group {
    /// A group without segments, on the same nodes.
    pub fn empty_twin(&self) -> Self {
        Self { named: self.named.clone(), held: BTreeMap::new() }
    }

    /// Whether no disk has any slice of it.
    pub fn is_empty(&self) -> bool {
        self.held.values().all(|held| held.covers == Lsn::ZERO)
    }

    /// `layout` has every named node. A lost disk keeps its seat until repair. A disk that has not
    /// heard of its segment has acknowledged nothing of it, and is given an empty one.
    pub fn member(
        &self,
        grounds: Grounds,
        id: GroupId,
        lost: &BTreeSet<NodeId>,
        layout: &mut Layout,
    ) -> Result<Members, Unsafe> {
        let lost_nodes = self.named.intersection(lost).map(|node| &layout.nodes[node]);
        if grounds == Grounds::Accounts
            && could_hide_a_commit(lost_nodes.map(|node| (&*node.name, &*node.zone)))
        {
            return Err(Unsafe::TooManyLost(id));
        }
        // If the disks suffice and a voter shows that there was nothing to copy, a learner has it all.
        let has_nothing_to_copy = grounds == Grounds::OperatorsWord
            && self.is_empty()
            && self.held.values().any(|held| held.voting);
        let claim = |node: &NodeId| match self.held.get(node) {
            Some(&Held { covers, voting, .. })
                if voting || covers > Lsn::ZERO || has_nothing_to_copy =>
            {
                Claim::Holds { covers, voting }
            }
            _ if lost.contains(node) => Claim::Lost,
            _ => Claim::Empty,
        };
        // The seats may have gone to disks that are missing, and those that gave them up be all there is.
        let former = self.held.keys().filter(|_| grounds == Grounds::OperatorsWord);
        let former = former.filter(|node| !self.named.contains(node));
        let mut candidates = Vec::from_iter(self.named.iter().chain(former).copied());
        candidates.sort_by_key(|node| (&layout.nodes[node].zone, Reverse(claim(node))));
        let zone_of = |node: &NodeId| &layout.nodes[node].zone;
        let mut voters = Vec::new();
        for zone in candidates.chunk_by(|a, b| zone_of(a) == zone_of(b)) {
            let mut machines = BTreeSet::new();
            let apart = zone.iter().filter(|node| machines.insert(&layout.nodes[node].name));
            voters.extend(apart.take(COPIES_PER_ZONE).copied());
        }
        let left = voters.iter().filter(|node| !lost.contains(node));
        if grounds == Grounds::OperatorsWord && left.count() < READ_QUORUM {
            return Err(Unsafe::TooFewLeft(id));
        }
        let member = |node| {
            let kept = self.held.get(&node).map(|held| Segment { id: held.segment, node });
            Member::new(kept.unwrap_or_else(|| layout.new_segment(node)))
        };
        Members::try_from(Vec::from_iter(voters.into_iter().map(member)))
            .map_err(|_| Unsafe::Misplaced(id))
    }
}
