//! Rebuilding lost metadata from what the storage nodes' disks say of themselves.
//!
//! The result need not be the lost value, only one from which recovery is safe. It has no marks, so
//! every disk is doubtful and each group needs four replies (R9). Where the disks leave room for
//! doubt about history or membership, this refuses.
//!
//! Disks may be lost, up to three of each group (P1). A cut that only those knew of had opened no
//! epoch, since a commit or a lease takes four nodes that know it; so it can be forgotten, provided
//! that they never return. They are therefore condemned, and keep their seats until repair.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_log::{Epoch, GroupId, Lsn};

use crate::layout::{COPIES, COPIES_PER_ZONE, READ_QUORUM, Seat, Seats, Segment, WRITE_QUORUM};
use crate::message::{Assign, Description};
use crate::metadata::{Claimant, Registration, VolumeState, boots_before};
use crate::{Layout, NodeId, SegmentId, placement};

/// Epochs, layouts and segments may have been recorded that no node had yet heard of. Numbering
/// resumes this far above the highest seen, so that none is used twice.
const GAP: u32 = 10_000;
/// Nothing can listen here.
const NOWHERE: &str = "127.0.0.1:0";

/// One disk's account.
#[derive(Clone, Debug)]
pub struct Witness {
    pub id: NodeId,
    pub epoch: Epoch,
    pub description: Description,
    /// The complete point of each segment on the disk.
    pub complete: BTreeMap<SegmentId, Lsn>,
}

/// A node whose disk an operator declares gone for good. The disks know it only by its address.
#[derive(Clone, Debug)]
pub struct LostNode {
    pub name: String,
    pub zone: String,
    pub address: String,
}

#[derive(Clone, Debug)]
pub struct Rebuilt {
    pub cluster: u64,
    pub state: VolumeState,
    pub registrations: BTreeMap<String, Registration>,
}

impl Rebuilt {
    /// Puts each node at the address that is configured for its name, or else nowhere until it
    /// registers. The disks may be copies, and the addresses on them those of nodes that still run.
    pub fn relocate(&mut self, configured: &BTreeMap<String, String>) {
        let address = |name: &String| configured.get(name).map_or(NOWHERE, |it| it).to_owned();
        for (name, entry) in &mut self.registrations {
            entry.address = address(name);
        }
        for node in self.state.layout.nodes.values_mut() {
            node.address = address(&node.name);
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsafe {
    #[error("no disk holds any segment")]
    NoVolume,
    #[error("{0} and {1} belong to different clusters, or disagree on where an epoch was cut")]
    Strangers(String, String),
    #[error("two disks are both called {0}")]
    Twins(String),
    #[error("the disk of the node at {0} is missing; if it is gone for good, say so with --lost")]
    Missing(String),
    #[error("group {} has lost more than three disks, and perhaps commits with them", .0.0)]
    TooManyLost(GroupId),
    #[error("two disks or more are missing in every zone, and may have held all copies of a group")]
    GroupMayBeLost,
    #[error("a seat in group {} was changing hands, and the disks cannot say who has it", .0.0)]
    Changing(GroupId),
}

/// What an open writer puts into an emptied store: its own state, under numbers that no claimant
/// can have used, and held by nobody.
pub fn succeed(state: &VolumeState) -> VolumeState {
    let mut next = state.clone();
    next.epoch = Epoch(state.epoch.0 + GAP);
    next.layout.version += u64::from(GAP);
    // Replicas ask at the old address, and so learn at once that the epoch has no holder.
    next.holder.nonce = !state.holder.nonce;
    next
}

/// Refuses if the absent disks, given by their zones, could have held a whole group. Only a group's
/// own disks know of it, so the others would describe a volume that never had its pages.
pub fn check_absent<'a>(zones: impl Iterator<Item = &'a str>) -> Result<(), Unsafe> {
    let mut by_zone = BTreeMap::<&str, usize>::new();
    zones.for_each(|zone| *by_zone.entry(zone).or_default() += 1);
    let full_zones = by_zone.values().filter(|&&disks| disks >= COPIES_PER_ZONE).count();
    if full_zones * COPIES_PER_ZONE >= COPIES { Err(Unsafe::GroupMayBeLost) } else { Ok(()) }
}

pub fn rebuild(witnesses: &[Witness], lost_nodes: &[LostNode]) -> Result<Rebuilt, Unsafe> {
    let assigned =
        || witnesses.iter().filter_map(|it| Some((it, it.description.assignment.as_ref()?)));
    let (_, latest) = assigned().max_by_key(|(_, assign)| assign.id).ok_or(Unsafe::NoVolume)?;
    let mut descriptions = witnesses.iter().map(|witness| &witness.description);
    let longest =
        descriptions.clone().max_by_key(|it| it.history.cuts().len()).ok_or(Unsafe::NoVolume)?;
    let agrees = |it: &Description| {
        it.cluster == longest.cluster && longest.history.cuts().starts_with(it.history.cuts())
    };
    if let Some(stranger) = descriptions.find(|it| !agrees(it)) {
        return Err(Unsafe::Strangers(stranger.name.clone(), longest.name.clone()));
    }
    let addresses: BTreeMap<NodeId, String> =
        assigned().flat_map(|(_, assign)| assign.addresses.clone()).collect();
    check_absent(lost_nodes.iter().map(|node| &node.zone[..]))?;
    let mut lost = BTreeMap::new();
    for (id, address) in addresses.iter().filter(|(id, _)| witnesses.iter().all(|it| it.id != **id))
    {
        let node = lost_nodes.iter().find(|node| node.address == *address);
        lost.insert(*id, node.ok_or_else(|| Unsafe::Missing(address.clone()))?);
    }

    let epoch = Epoch(witnesses.iter().map(|witness| witness.epoch.0).max().unwrap_or(0) + GAP);
    let segments = assigned().flat_map(|(_, assign)| &assign.segments);
    let highest_segment = segments.map(|it| it.segment.0).max().ok_or(Unsafe::NoVolume)?;
    let mut layout = Layout {
        geometry: latest.geometry,
        version: latest.id.layout_version + u64::from(GAP),
        nodes: BTreeMap::new(),
        groups: Vec::new(),
        next_segment: SegmentId(highest_segment + GAP),
    };
    for (number, (group, claims)) in (0..).zip(gather_claims(assigned())) {
        if group != GroupId(number) {
            return Err(Unsafe::Changing(GroupId(number)));
        }
        let seats = claims.settle(group, &lost, &mut layout)?;
        layout.groups.push(seats);
    }
    // Groups are added a stripe at a time.
    let groups = layout.groups.len() as u32;
    if !groups.is_multiple_of(layout.geometry.stripe_groups) {
        return Err(Unsafe::TooManyLost(GroupId(groups)));
    }
    let mut registrations = BTreeMap::new();
    for Witness { id, description: Description { name, zone, .. }, .. } in witnesses {
        // A node that nobody names has no segments, and registers again when it starts.
        let Some(address) = addresses.get(id) else { continue };
        let entry = registration(*id, zone, address, &layout);
        placement::enrol(&mut layout, name, &entry);
        if registrations.insert(name.clone(), entry).is_some() {
            return Err(Unsafe::Twins(name.clone()));
        }
    }
    for (id, LostNode { name, zone, address }) in lost {
        let entry = registration(id, zone, address, &layout);
        placement::enrol(&mut layout, name, &entry);
        registrations.entry(name.clone()).or_insert(entry).condemned.push(id);
    }
    let (holder, history) = (Claimant::default(), longest.history.clone());
    let cluster = Some(longest.cluster);
    let state = VolumeState {
        epoch,
        holder,
        history,
        layout,
        marks: BTreeMap::new(),
        cluster,
        inherited_layout: None,
    };
    Ok(Rebuilt { cluster: longest.cluster, state, registrations })
}

fn registration(id: NodeId, zone: &str, address: &str, layout: &Layout) -> Registration {
    Registration {
        id,
        zone: zone.to_owned(),
        address: address.to_owned(),
        http_address: None,
        // Above any boot that the lost store can have counted.
        boot: boots_before(layout),
        condemned: Vec::new(),
        draining: false,
        vouched_boot: None,
        lost_commits: None,
        old_metadata: None,
    }
}

/// A segment that says that it votes.
struct Member<'a> {
    name: &'a str,
    zone: &'a str,
    voter: Segment,
    peers: &'a [NodeId],
    complete: Lsn,
}

/// What the disks say of one group.
#[derive(Default)]
struct Claims<'a> {
    members: Vec<Member<'a>>,
    /// The highest complete point of its newcomers.
    on_newcomers: Lsn,
    /// Every node that some segment takes for a voter or a newcomer.
    named: BTreeSet<NodeId>,
}

fn gather_claims<'a>(
    assigned: impl Iterator<Item = (&'a Witness, &'a Assign)>,
) -> BTreeMap<GroupId, Claims<'a>> {
    let mut groups: BTreeMap<GroupId, Claims<'_>> = BTreeMap::new();
    for (witness, assign) in assigned {
        for segment in &assign.segments {
            let complete = witness.complete.get(&segment.segment).copied().unwrap_or(Lsn::ZERO);
            let claims = groups.entry(segment.group).or_default();
            claims.named.extend(&segment.peers);
            if segment.voting {
                let voter = Segment { id: segment.segment, node: witness.id };
                let Description { name, zone, .. } = &witness.description;
                claims.members.push(Member { name, zone, voter, peers: &segment.peers, complete });
            } else {
                claims.on_newcomers = claims.on_newcomers.max(complete);
            }
        }
    }
    groups
}

impl Claims<'_> {
    /// The group's seats: the segments that say that they vote, if each names the others, and lost
    /// disks in the seats that remain.
    ///
    /// Newcomers are dropped. One may have been seated without any node hearing of it, and then
    /// counted for commits; so at most two voters may lack anything that it holds, and any three
    /// replies then show all of that. What a lost newcomer held is unknown, but every commit is on
    /// some disk that is left, so the fullest of those stands in for it. A change needs its newcomer
    /// to have been assigned, so there is no other kind.
    fn settle(
        &self,
        group: GroupId,
        lost: &BTreeMap<NodeId, &LostNode>,
        layout: &mut Layout,
    ) -> Result<Seats, Unsafe> {
        let members = &self.members;
        let lost_peers: Vec<_> = lost.iter().filter(|(id, _)| self.named.contains(id)).collect();
        if lost_peers.len() > COPIES - READ_QUORUM {
            return Err(Unsafe::TooManyLost(group));
        }
        let mut needed = self.on_newcomers;
        if members.len() + lost_peers.len() > COPIES {
            needed = members.iter().map(|it| it.complete).fold(needed, Lsn::max);
        }
        let names_the_others = |member: &Member<'_>| {
            members
                .iter()
                .all(|it| it.voter == member.voter || member.peers.contains(&it.voter.node))
        };
        let lacking = members.iter().filter(|it| it.complete < needed).count();
        if !members.iter().all(names_the_others) || lacking > COPIES - WRITE_QUORUM {
            return Err(Unsafe::Changing(group));
        }

        let mut voters: Vec<_> = members.iter().map(|it| (it.zone, it.voter, it.name)).collect();
        for (&id, node) in lost_peers {
            let in_zone = voters.iter().filter(|(zone, ..)| *zone == node.zone).count();
            if in_zone < COPIES_PER_ZONE && voters.iter().all(|(.., name)| *name != node.name) {
                voters.push((&node.zone, layout.new_segment(id), &node.name));
            }
        }
        voters.sort_by_key(|&(zone, voter, _)| (zone, voter.id));
        let is_even = voters.chunk_by(|a, b| a.0 == b.0).all(|zone| zone.len() == COPIES_PER_ZONE);
        let seats: Vec<_> =
            voters.iter().map(|&(_, voter, _)| Seat { voter, newcomer: None }).collect();
        Seats::try_from(seats).ok().filter(|_| is_even).ok_or(Unsafe::Changing(group))
    }
}
