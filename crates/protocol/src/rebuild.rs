//! Rebuilding lost metadata from what the storage nodes' disks say of themselves.
//!
//! The result need not be the lost value, only one from which recovery is safe. It has no marks, so
//! every disk is doubtful and each group needs four replies (R9). Where the disks leave room for
//! doubt about history or membership, this refuses.

use std::collections::BTreeMap;

use ledgerline_log::{Epoch, GroupId, Lsn};

use crate::layout::{Seat, Seats, Segment, WRITE_QUORUM};
use crate::message::{Assign, Description};
use crate::metadata::{Claimant, Registration, VolumeState, boots_before};
use crate::{Layout, NodeId, SegmentId, placement};

/// Epochs, layouts and segments may have been recorded that no node had yet heard of. Numbering
/// resumes this far above the highest seen, so that none is used twice.
const GAP: u32 = 10_000;

/// One disk's account.
#[derive(Clone, Debug)]
pub struct Witness {
    pub id: NodeId,
    pub epoch: Epoch,
    pub description: Description,
    /// The complete point of each segment on the disk.
    pub complete: BTreeMap<SegmentId, Lsn>,
}

#[derive(Clone, Debug)]
pub struct Rebuilt {
    pub cluster: u64,
    pub state: VolumeState,
    pub registrations: BTreeMap<String, Registration>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsafe {
    #[error("no disk holds any segment")]
    NoVolume,
    #[error("{0} and {1} belong to different clusters, or disagree on where an epoch was cut")]
    Strangers(String, String),
    #[error("two disks are both called {0}")]
    Twins(String),
    #[error(
        "the disk of the node at {0} is missing, and it may know of a later cut than the others"
    )]
    Missing(String),
    #[error("a seat in group {} was changing hands, and the disks cannot say who has it", .0.0)]
    Changing(GroupId),
}

pub fn rebuild(witnesses: &[Witness]) -> Result<Rebuilt, Unsafe> {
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
    if let Some((_, address)) =
        addresses.iter().find(|(id, _)| witnesses.iter().all(|it| it.id != **id))
    {
        return Err(Unsafe::Missing(address.clone()));
    }

    let epoch = Epoch(witnesses.iter().map(|witness| witness.epoch.0).max().unwrap_or(0) + GAP);
    let groups = seats(assigned())?;
    let highest_segment =
        groups.iter().flatten().map(|seat| seat.voter.id.0).max().ok_or(Unsafe::NoVolume)?;
    let mut layout = Layout {
        geometry: latest.geometry,
        version: latest.id.layout_version + u64::from(GAP),
        nodes: BTreeMap::new(),
        groups,
        next_segment: SegmentId(highest_segment + GAP),
    };
    let mut registrations = BTreeMap::new();
    for Witness { id, description: Description { name, zone, .. }, .. } in witnesses {
        // A node that nobody names has no segments, and registers again when it starts.
        let Some(address) = addresses.get(id).cloned() else { continue };
        let registration = Registration {
            id: *id,
            zone: zone.clone(),
            address,
            http_address: None,
            // Above any boot that the lost store can have counted.
            boot: boots_before(&layout),
            condemned: Vec::new(),
            draining: false,
            vouched_boot: None,
            lost_commits: None,
            old_metadata: None,
        };
        placement::enrol(&mut layout, name, &registration);
        if registrations.insert(name.clone(), registration).is_some() {
            return Err(Unsafe::Twins(name.clone()));
        }
    }
    let (holder, history) = (Claimant::default(), longest.history.clone());
    let state = VolumeState { epoch, holder, history, layout, marks: BTreeMap::new() };
    Ok(Rebuilt { cluster: longest.cluster, state, registrations })
}

/// A segment that says that it votes.
#[derive(Clone)]
struct Member<'a> {
    zone: &'a str,
    voter: Segment,
    peers: &'a [NodeId],
    complete: Lsn,
}

/// Each group's seats, if exactly six segments say that they vote in it and each names the others.
///
/// Newcomers are dropped. One may have been seated without any node hearing of it, and then counted
/// for commits; so four of the six must hold all that it holds, which keeps every durable point on
/// four of them. A change needs its newcomer to have been assigned, so there is no other kind.
fn seats<'a>(
    assigned: impl Iterator<Item = (&'a Witness, &'a Assign)>,
) -> Result<Vec<Seats>, Unsafe> {
    let mut groups: BTreeMap<GroupId, Vec<Member<'_>>> = BTreeMap::new();
    let mut on_newcomers: BTreeMap<GroupId, Lsn> = BTreeMap::new();
    for (witness, assign) in assigned {
        for segment in &assign.segments {
            let complete = witness.complete.get(&segment.segment).copied().unwrap_or(Lsn::ZERO);
            let members = groups.entry(segment.group).or_default();
            if segment.voting {
                let voter = Segment { id: segment.segment, node: witness.id };
                let (zone, peers) = (&witness.description.zone, &segment.peers);
                members.push(Member { zone, voter, peers, complete });
            } else {
                let highest = on_newcomers.entry(segment.group).or_insert(complete);
                *highest = complete.max(*highest);
            }
        }
    }
    let settle = |group: GroupId| {
        let mut members = groups.get(&group).cloned().unwrap_or_default();
        members.sort_by_key(|it| (it.zone, it.voter.id));
        let names_the_others = |member: &Member<'_>| {
            members
                .iter()
                .all(|it| it.voter == member.voter || member.peers.contains(&it.voter.node))
        };
        let needed = on_newcomers.get(&group).copied().unwrap_or(Lsn::ZERO);
        let agreed = members.iter().all(names_the_others)
            && members.iter().filter(|it| it.complete >= needed).count() >= WRITE_QUORUM;
        let seats: Vec<Seat> =
            members.iter().map(|it| Seat { voter: it.voter, newcomer: None }).collect();
        Seats::try_from(seats).ok().filter(|_| agreed).ok_or(Unsafe::Changing(group))
    };
    (0..groups.len() as u32).map(GroupId).map(settle).collect()
}
