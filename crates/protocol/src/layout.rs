//! Which group a page belongs to, and which nodes hold each group.

use std::collections::BTreeMap;
use std::fmt;

use ledgerline_log::port::Tails;
use ledgerline_log::{GroupId, Lsn, PageId};
use serde::{Deserialize, Serialize};

use crate::codec::{decode_only_if_sound, is_default};

pub const COPIES: usize = 6;
/// The copies that a write needs. This many survive the loss of a zone, and meet every read quorum
/// (P2).
pub const WRITE_QUORUM: usize = 4;
/// The copies that recovery needs. This many are left after a zone and a node are lost (P1), and
/// deny an old writer its four (P3).
pub const READ_QUORUM: usize = 3;
pub const ZONES: usize = 3;
/// The copies in each zone. With three in a zone, a zone and a node could hold all four copies of a
/// commit (R8).
pub const COPIES_PER_ZONE: usize = COPIES / ZONES;
/// Bounds what a group number from a peer can make us allocate.
pub const MAX_GROUPS: u32 = 1 << 20;

/// Names a storage node's *disk*: drawn at random when an empty or condemned one is formatted. So
/// a wiped node is a new node at a known address, and cannot vote for what it once held (R9).
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u64);

/// Names one copy of a group. An id is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId(pub u32);

impl fmt::Debug for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "node {:x}", self.0)
    }
}

/// How pages map to groups, which is fixed when the volume is made. Pages are striped over
/// `stripe_groups` groups; when those are full, the next pages are striped over as many new ones.
/// Pages are allocated from the lowest number up, so with narrow stripes those of like age share groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct Geometry {
    pub stripe_groups: u32,
    pub group_pages: u64,
    /// A page that no group has is the parent's (R29). An earlier release would take it for empty. It does not
    /// know this field, so it refuses the clone's metadata, its disks and its archive, each of which has a geometry.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_clone: bool,
}

decode_only_if_sound!(Geometry);

impl Geometry {
    fn is_sound(&self) -> bool {
        (1..=MAX_GROUPS).contains(&self.stripe_groups)
            && self.group_pages.checked_mul(self.stripe_groups.into()).is_some_and(|all| all > 0)
    }

    pub fn stripe_pages(&self) -> u64 {
        u64::from(self.stripe_groups) * self.group_pages
    }

    pub fn group_of(&self, page: PageId) -> GroupId {
        let groups = u64::from(self.stripe_groups);
        GroupId((page.0 / self.stripe_pages() * groups + page.0 % groups) as u32)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Segment {
    pub id: SegmentId,
    pub node: NodeId,
}

/// One of a group's six members: the segment that votes, and perhaps a learner that will replace
/// it, or a standby. All are in the same zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub voter: Segment,
    /// A segment that is copying, in order to replace the voter. It has no vote until that is
    /// recorded (R8).
    #[serde(rename = "newcomer", default, skip_serializing_if = "is_default")]
    pub learner: Option<Segment>,
    /// A segment that is kept caught up, to become the learner of either member of its zone. It is
    /// never counted. A group has at most one in each zone.
    #[serde(default, skip_serializing_if = "is_default")]
    pub standby: Option<Segment>,
}

impl Member {
    pub fn new(voter: Segment) -> Self {
        Self { voter, learner: None, standby: None }
    }

    pub fn segments(&self) -> impl Iterator<Item = Segment> + use<> {
        [Some(self.voter), self.learner, self.standby].into_iter().flatten()
    }
}

/// A group's members, two in each zone. No node holds two segments of a group, of whatever kind.
pub type Members = [Member; COPIES];

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Node {
    pub name: String,
    pub zone: String,
    pub address: String,
    /// Which half of its zone the node is in. Where it can, a group has one copy in each half, so
    /// that a slow relay delays only one.
    pub lane: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct Layout {
    pub geometry: Geometry,
    /// The layout's version, which rises with every change.
    pub version: u64,
    /// Every node that has a segment, and those that could be given one.
    pub nodes: BTreeMap<NodeId, Node>,
    pub groups: Vec<Members>,
    pub next_segment: SegmentId,
}

decode_only_if_sound!(Layout);

impl Layout {
    fn is_sound(&self) -> bool {
        let segments = || self.groups.iter().flatten().flat_map(Member::segments);
        let mut ids: Vec<_> = segments().map(|segment| segment.id).collect();
        ids.sort_unstable();
        ids.is_sorted_by(|a, b| a < b)
            && segments().all(|segment| self.nodes.contains_key(&segment.node))
    }

    pub fn iter(&self) -> impl Iterator<Item = (GroupId, &Members)> {
        (0..).map(GroupId).zip(&self.groups)
    }

    /// The number of groups up to the end of the last stripe that has been written, or of the first.
    pub fn groups_in_use(&self, tails: &Tails) -> usize {
        let last = tails.groups.iter().rposition(|&lsn| lsn > Lsn::ZERO).unwrap_or(0);
        (last + 1).next_multiple_of(self.geometry.stripe_groups as usize).min(self.groups.len())
    }

    /// The nodes that vote in every group. Without one of them and a zone, no repair has its witnesses (R13).
    pub fn in_every_group(&self) -> Vec<NodeId> {
        let votes_in = |node, members: &Members| members.iter().any(|it| it.voter.node == node);
        let first = self.groups.first().into_iter().flatten().map(|member| member.voter.node);
        first.filter(|&node| self.groups.iter().all(|members| votes_in(node, members))).collect()
    }

    /// The place of the other member in the zone of member `index`.
    pub fn sibling(&self, members: &Members, index: usize) -> Option<usize> {
        let zone = |at: usize| &self.nodes[&members[at].voter.node].zone;
        // Members are laid out zone by zone, so the first guess is usually right.
        [index ^ 1].into_iter().chain(0..COPIES).find(|&at| at != index && zone(at) == zone(index))
    }

    pub fn new_segment(&mut self, node: NodeId) -> Segment {
        let id = self.next_segment;
        self.next_segment = SegmentId(id.0 + 1);
        Segment { id, node }
    }
}
