//! Choosing nodes for segments: two in each zone, balanced, and mixed, so that a lost node's
//! groups have their other copies, and find their new homes, all over the fleet.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use crate::layout::{COPIES_PER_ZONE, MAX_GROUPS, Member, Members, Node, ZONES};
use crate::metadata::Registration;
use crate::{Geometry, Layout, NodeId, SegmentId};

/// A zone keeps to lanes only if it has this many nodes. In a smaller zone, keeping to lanes would
/// leave too little choice to balance the load.
const LANES_FROM_NODES: usize = 8;

/// Makes a new volume's layout, of as many stripes as hold `groups`. Returns `None` unless there are
/// three zones of at least two nodes.
pub fn first_layout(
    geometry: Geometry,
    groups: u32,
    registrations: &BTreeMap<String, Registration>,
) -> Option<Layout> {
    let mut layout = Layout {
        geometry,
        version: 1,
        nodes: BTreeMap::new(),
        groups: Vec::new(),
        next_segment: SegmentId(0),
    };
    for (name, entry) in registrations.iter().filter(|(_, entry)| !entry.draining) {
        enrol(&mut layout, name, entry);
    }
    let stripes = groups.div_ceil(geometry.stripe_groups);
    let stripes = stripes.min(MAX_GROUPS / geometry.stripe_groups).max(1);
    add_stripes(&mut layout, stripes, |_| true).then_some(layout)
}

/// Adds a node to the emptier lane of its zone.
pub fn enrol(layout: &mut Layout, name: &str, entry: &Registration) {
    let zone = || layout.nodes.values().filter(|node| node.zone == entry.zone);
    let in_lane = |lane| zone().filter(|node| node.lane == lane).count();
    let lane = zone()
        .find(|node| node.name == name)
        .map_or(u8::from(in_lane(1) < in_lane(0)), |old| old.lane);
    let node = Node {
        name: name.to_owned(),
        zone: entry.zone.clone(),
        address: entry.address.clone(),
        lane,
    };
    layout.nodes.insert(entry.id, node);
}

/// Adds stripes of empty groups, on `preferred` nodes where a zone has enough of them.
pub fn add_stripes(layout: &mut Layout, stripes: u32, preferred: impl Fn(NodeId) -> bool) -> bool {
    let everyone = Placer::new(layout, |_| true);
    let mut placer = Placer::new(layout, preferred);
    for (zone, mut spares) in everyone.zones {
        // Of a machine's disks, the one with the most segments is the likeliest to be seen again.
        spares.sort_by_key(|&(node, _)| Reverse(placer.load(node)));
        let mut chosen = placer.zones.remove(&zone).unwrap_or_default();
        let machines = |nodes: &[(NodeId, u8)]| {
            nodes.iter().map(|(node, _)| &layout.nodes[node].name).collect::<BTreeSet<_>>().len()
        };
        while machines(&chosen) < COPIES_PER_ZONE {
            let Some(spare) = spares
                .iter()
                .find(|&&spare| machines(&[&chosen[..], &[spare]].concat()) > machines(&chosen))
            else {
                return false;
            };
            chosen.push(*spare);
        }
        placer.zones.insert(zone, chosen);
    }
    if placer.zones.len() != ZONES {
        return false;
    }
    let zones: Vec<String> = placer.zones.keys().cloned().collect();
    for _ in 0..stripes * layout.geometry.stripe_groups {
        let mut members: Vec<Member> = Vec::new();
        for zone in zones.iter().flat_map(|zone| [zone; COPIES_PER_ZONE]) {
            let node =
                placer.best(layout, zone, &members, |_| true).expect("each zone has two nodes");
            placer.shift(None, node);
            members.push(Member::new(layout.new_segment(node)));
        }
        layout.groups.push(members.try_into().expect("three zones of two members"));
    }
    true
}

/// The nodes that can be given segments, and how many each node is to end up with.
pub struct Placer {
    /// Each node with its lane.
    zones: BTreeMap<String, Vec<(NodeId, u8)>>,
    loads: FxHashMap<NodeId, u32>,
}

fn heir(member: &Member) -> NodeId {
    member.learner.unwrap_or(member.voter).node
}

impl Placer {
    pub fn new(layout: &Layout, usable: impl Fn(NodeId) -> bool) -> Self {
        Self::of_first(layout.groups.len(), layout, usable)
    }

    /// As [`Self::new`], but a node's load counts only its segments of the first so many groups.
    pub fn of_first(groups: usize, layout: &Layout, usable: impl Fn(NodeId) -> bool) -> Self {
        let mut placer = Self { zones: BTreeMap::new(), loads: FxHashMap::default() };
        placer.loads.reserve(layout.nodes.len());
        for (&id, node) in layout.nodes.iter().filter(|(id, _)| usable(**id)) {
            match placer.zones.get_mut(&node.zone) {
                Some(zone) => zone.push((id, node.lane)),
                None => _ = placer.zones.insert(node.zone.clone(), vec![(id, node.lane)]),
            }
        }
        for member in layout.groups.iter().take(groups).flatten() {
            placer.shift(None, heir(member));
        }
        placer
    }

    /// As [`Self::new`], but a node's load is its number of standbys. The copies that commits wait for
    /// are then spread evenly, whatever else the nodes hold.
    pub fn for_standbys(layout: &Layout, usable: impl Fn(NodeId) -> bool) -> Self {
        let mut placer = Self::of_first(0, layout, usable);
        for standby in layout.groups.iter().flatten().filter_map(|member| member.standby) {
            placer.shift(None, standby.node);
        }
        placer
    }

    pub fn load(&self, node: NodeId) -> u32 {
        self.loads.get(&node).copied().unwrap_or(0)
    }

    pub fn shift(&mut self, from: Option<NodeId>, to: NodeId) {
        if let Some(load) = from.and_then(|from| self.loads.get_mut(&from)) {
            *load -= 1;
        }
        *self.loads.entry(to).or_default() += 1;
    }

    /// The nodes that hold at least two segments more than another that could take them.
    pub fn overloaded(&self) -> Vec<NodeId> {
        let mut overloaded = Vec::new();
        for nodes in self.zones.values() {
            let laned = nodes.len() >= LANES_FROM_NODES;
            let least = [0, 1].map(|lane| {
                nodes
                    .iter()
                    .filter(|node| !laned || node.1 == lane)
                    .map(|node| self.load(node.0))
                    .min()
            });
            let heavy = |node: &&(NodeId, u8)| {
                least[usize::from(node.1 & 1)].is_some_and(|n| self.load(node.0) >= n + 2)
            };
            overloaded.extend(nodes.iter().filter(heavy).map(|node| node.0));
        }
        overloaded
    }

    /// The best node to replace a member: in the same zone, so that the group stays at 2+2+2 (R8).
    /// It may be one that has a standby of the group.
    pub fn successor(&self, layout: &Layout, members: &Members, index: usize) -> Option<NodeId> {
        self.successor_that(layout, members, index, |_| true)
    }

    /// The best of those that `fits`.
    pub fn successor_that(
        &self,
        layout: &Layout,
        members: &Members,
        index: usize,
        fits: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let mut others = members.to_vec();
        let leaving = others.remove(index).voter.node;
        self.best(layout, &layout.nodes[&leaving].zone, &others, |node| {
            node != leaving && fits(node)
        })
    }

    /// The best node that `fits` for a standby in the zone of member `index`.
    pub fn standby(
        &self,
        layout: &Layout,
        members: &Members,
        index: usize,
        fits: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        self.best(layout, &layout.nodes[&members[index].voter.node].zone, members, fits)
    }

    /// Chooses a node that `is_allowed`, on a machine that has no voter or learner, on any of its
    /// disks, in the other members.
    fn best(
        &self,
        layout: &Layout,
        zone: &str,
        others: &[Member],
        is_allowed: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let nodes = self.zones.get(zone)?;
        let mut siblings =
            others.iter().map(|member| &layout.nodes[&heir(member)]).filter(|it| it.zone == zone);
        // A standby is beside both members, so either lane will do.
        let sibling = siblings.next().filter(|_| siblings.next().is_none());
        let crowded_lane =
            sibling.filter(|_| nodes.len() >= LANES_FROM_NODES).map(|node| node.lane);
        let draw = u64::from(layout.next_segment.0);
        let placed = others.iter().flat_map(|it| [it.voter.node, heir(it)]);
        let placed = placed.map(|node| &layout.nodes[&node]);
        let taken: Vec<&str> =
            placed.filter(|node| node.zone == zone).map(|node| &*node.name).collect();
        let free = nodes
            .iter()
            .filter(|(node, _)| is_allowed(*node) && !taken.contains(&&*layout.nodes[node].name));
        free.min_by_key(|&&(node, lane)| {
            (Some(lane) == crowded_lane, self.load(node), scramble(node, draw))
        })
        .map(|&(node, _)| node)
    }
}

/// Orders nodes differently for each `draw`, with no state.
pub fn scramble(node: NodeId, draw: u64) -> u64 {
    let mixed =
        (node.0 ^ draw.wrapping_mul(0x9e37_79b9_7f4a_7c15)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    (mixed ^ mixed >> 31).wrapping_mul(0x94d0_49bb_1331_11eb)
}
