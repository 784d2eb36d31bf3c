//! Rebuilding lost metadata from what the storage nodes' disks say of themselves.
//!
//! The result need not be the lost value, only one from which recovery is safe. Its marks vouch for
//! nothing, so every disk is doubtful and each group needs four replies (R9). This file decides whether
//! the disks that are left have every commit, `members` makes voters of those that have, and `evidence`
//! makes the first recovery hear them.
//!
//! Disks may be lost, up to three of each group (P1). A cut that only those knew of had opened no
//! epoch, since a commit or a lease takes four nodes that know it; so it can be forgotten, provided
//! that they never return. They are therefore condemned, and stay members until repair.

mod evidence;
mod members;

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_log::{Epoch, GroupId, Lsn};

use crate::fleet::placement;
use crate::layout::{COPIES, COPIES_PER_ZONE, WRITE_QUORUM};
use crate::message::{AssignmentId, Description};
use crate::metadata::{Claimant, Mark, Registration, VolumeState, boots_before};
use crate::{DurablePoint, Generation, History, JournalPosition, Layout, NodeId, SegmentId};

pub use self::evidence::{Account, Evidence};
/// Epochs, generations, layouts and segments may have been recorded that no node had yet heard of. Numbering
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
    /// Where its journal ends.
    pub position: JournalPosition,
    /// The highest durable point that it has been told.
    pub durable: DurablePoint,
}

impl Witness {
    fn assignment(&self) -> Option<AssignmentId> {
        self.description.assignment.as_ref().map(|assign| assign.id)
    }

    fn account(&self) -> Account {
        let Description { name, zone, .. } = &self.description;
        let layout_version = self.assignment().map(|id| id.layout_version);
        Account { name: name.clone(), zone: zone.clone(), layout_version, position: self.position }
    }
}

/// A node whose disk an operator declares gone for good.
#[derive(Clone, Debug)]
pub struct LostNode {
    pub name: String,
    pub zone: String,
    pub address: String,
}

impl LostNode {
    /// Describes a node by what the disks say of it. They know its zone only if one of them shared that
    /// and a group with it, since an assignment lists the peers of its own zone first.
    pub fn recall(name: &str, zone: Option<&str>, witnesses: &[Witness]) -> Option<Self> {
        let names = names(&Vec::from_iter(witnesses));
        let is_own = |id: &NodeId| names.get(id).is_some_and(|it| it == name);
        let descriptions = witnesses.iter().map(|it| &it.description);
        let mut accounts = descriptions.filter_map(|it| Some((&*it.zone, it.assignment.as_ref()?)));
        let mut addresses = accounts.clone().flat_map(|(_, assign)| &assign.addresses);
        let (_, address) = addresses.find(|(id, _)| is_own(id))?;
        let neighbour = accounts.find(|(_, assign)| {
            assign.segments.iter().any(|it| it.peers.first().is_some_and(is_own))
        });
        let zone = neighbour.map(|(zone, _)| zone).or(zone)?;
        Some(Self { name: name.to_owned(), zone: zone.to_owned(), address: address.clone() })
    }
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
    HistoriesDiffer(String, String),
    #[error("two disks are both called {0}")]
    Twins(String),
    #[error("the disk of {0} is missing; if it is gone for good, say so with --lost")]
    Missing(String),
    #[error(
        "group {} has lost more than three disks, and perhaps commits with them; see \
         --disks-suffice in docs/operate/disaster-recovery.md", .0.0
    )]
    TooManyLost(GroupId),
    #[error("fewer than three of the disks can vote in group {}", .0.0)]
    TooFewLeft(GroupId),
    #[error(
        "two disks or more are missing in every zone, and may have held all copies of a group; see \
         --disks-suffice in docs/operate/disaster-recovery.md"
    )]
    GroupMayBeLost,
    #[error(
        "the lost nodes are more than a zone and a node, and could have made commits that no other \
         disk knows of; see --stopped-together in docs/operate/disaster-recovery.md"
    )]
    MayHaveGoneOn,
    #[error("the nodes of group {} are not two in each of three zones", .0.0)]
    Misplaced(GroupId),
}

/// What an open writer puts into an emptied store: its own state, under numbers that no claimant
/// can have used, and held by nobody.
pub fn succeed(state: &VolumeState) -> VolumeState {
    let mut next = state.clone();
    next.epoch = Epoch(state.epoch.0 + GAP);
    next.layout.version += u64::from(GAP);
    // Replicas ask at the old address, and so learn at once that the epoch has no leader.
    next.leader.nonce = !state.leader.nonce;
    next
}

/// The most seats of one group that these nodes, given by name and zone, can have (R8).
fn most_seats<'a>(nodes: impl Iterator<Item = (&'a str, &'a str)>) -> usize {
    let mut by_zone = BTreeMap::<&str, BTreeSet<&str>>::new();
    for (name, zone) in nodes {
        by_zone.entry(zone).or_default().insert(name);
    }
    by_zone.values().map(|names| names.len().min(COPIES_PER_ZONE)).sum()
}

/// Whether these nodes are more than P1 covers, so that a commit could be on them alone.
fn could_hide_a_commit<'a>(nodes: impl Iterator<Item = (&'a str, &'a str)>) -> bool {
    most_seats(nodes) >= WRITE_QUORUM
}

fn places(nodes: &[LostNode]) -> impl Iterator<Item = (&str, &str)> {
    nodes.iter().map(|node| (&*node.name, &*node.zone))
}

/// Refuses unless the witnesses must have every commit. Any node may have taken a seat while they
/// were away, so each `configured` one must testify or be declared lost, and the lost be few.
///
/// `stopped_together` is an operator's word that the lost nodes did not go on without the witnesses.
pub fn check_fleet<'a>(
    witnesses: &[Witness],
    lost: &[LostNode],
    configured: impl IntoIterator<Item = &'a String>,
    stopped_together: bool,
) -> Result<(), Unsafe> {
    // A disk that has no assignment and that nobody names may stand in for one that is not mounted.
    let named = addresses(&by_age(witnesses));
    let known =
        witnesses.iter().filter(|it| it.assignment().is_some() || named.contains_key(&it.id));
    let accounted: BTreeSet<&String> =
        known.map(|it| &it.description.name).chain(lost.iter().map(|it| &it.name)).collect();
    if let Some(name) = configured.into_iter().find(|name| !accounted.contains(name)) {
        return Err(Unsafe::Missing(name.clone()));
    }
    if could_hide_a_commit(places(lost)) && !stopped_together {
        return Err(Unsafe::MayHaveGoneOn);
    }
    Ok(())
}

/// The fleet must have passed [`check_fleet`].
pub fn rebuild(witnesses: &[Witness], lost_nodes: &[LostNode]) -> Result<Rebuilt, Unsafe> {
    rebuild_on(Grounds::Accounts, witnesses, lost_nodes)
}

/// Why the witnesses are taken to have every commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Grounds {
    /// Their accounts prove it.
    Accounts,
    /// An operator says so. No account shows whether a missing disk had given up its seat, or whether
    /// anything was committed after it took one. Each group still needs three disks (P5).
    OperatorsWord,
}

pub fn rebuild_on(
    grounds: Grounds,
    witnesses: &[Witness],
    lost_nodes: &[LostNode],
) -> Result<Rebuilt, Unsafe> {
    let witnesses = by_age(witnesses);
    let Description { cluster, history, .. } = longest_history(&witnesses)?;
    // Only a group's own disks know of it, so the others would describe a volume without its pages.
    if grounds == Grounds::Accounts && most_seats(places(lost_nodes)) >= COPIES {
        return Err(Unsafe::GroupMayBeLost);
    }
    let mut layout = empty_layout(&witnesses).ok_or(Unsafe::NoVolume)?;
    let (groups, addresses) = (members::gather(&witnesses, history), addresses(&witnesses));

    let mut registrations = BTreeMap::new();
    for Witness { id, description: Description { name, zone, .. }, .. } in &witnesses {
        let entry = registration(*id, zone, addresses.get(id).map_or(NOWHERE, |it| it), &layout);
        placement::enrol(&mut layout, name, &entry);
        if registrations.insert(name.clone(), entry).is_some() {
            return Err(Unsafe::Twins(name.clone()));
        }
    }
    // A disk that only outdated accounts name has been replaced, and is not missed.
    let named: BTreeSet<NodeId> = groups.values().flat_map(|it| &it.named).copied().collect();
    let lost: BTreeSet<NodeId> =
        named.into_iter().filter(|id| !layout.nodes.contains_key(id)).collect();
    let names = names(&witnesses);
    for (&id, address) in
        addresses.iter().filter(|(id, _)| witnesses.iter().all(|it| it.id != **id))
    {
        // An address may have passed to another node, but is all that an older build's disks know.
        let is_owner =
            |it: &&LostNode| names.get(&id).map_or(it.address == *address, |name| it.name == *name);
        if let Some(LostNode { name, zone, .. }) = lost_nodes.iter().find(is_owner) {
            let entry = registration(id, zone, address, &layout);
            placement::enrol(&mut layout, name, &entry);
            registrations.entry(name.clone()).or_insert(entry).condemned.push(id);
        }
    }
    if let Some(id) = lost.iter().find(|id| !layout.nodes.contains_key(id)) {
        let address = addresses.get(id).map_or(NOWHERE, |it| it);
        let name = names.get(id).cloned().unwrap_or_else(|| format!("the node at {address}"));
        return Err(Unsafe::Missing(name));
    }

    // The warning of a tear is for good (R17), and the disks have it in the cut that accepted it.
    if let Some(torn) = history.cuts().iter().rfind(|cut| cut.is_torn) {
        for entry in registrations.values_mut() {
            (entry.accepted_tear, entry.accepted_digest) = (Some(torn.at), torn.digest);
        }
    }

    // Groups are added a stripe at a time.
    let (last, any) = groups.last_key_value().ok_or(Unsafe::NoVolume)?;
    let stripe = layout.geometry.stripe_groups;
    // A stripe is recorded well before its first page. Only that long can a group be new to every disk.
    let is_in_unused_stripe = |id: GroupId| {
        let first = GroupId(id.0 / stripe * stripe);
        first.0 > 0 && groups.range(first..).all(|(_, group)| group.is_empty())
    };
    for id in (0..(last.0 + 1).next_multiple_of(stripe)).map(GroupId) {
        let members = match groups.get(&id) {
            Some(group) => group.member(grounds, id, &lost, &mut layout)?,
            None if grounds == Grounds::OperatorsWord && is_in_unused_stripe(id)
                || unknown_groups_are_empty(&witnesses, lost_nodes) =>
            {
                any.empty_twin().member(grounds, id, &lost, &mut layout)?
            }
            None if grounds == Grounds::OperatorsWord => return Err(Unsafe::TooFewLeft(id)),
            None => return Err(Unsafe::TooManyLost(id)),
        };
        layout.groups.push(members);
    }

    let epoch = Epoch(witnesses.iter().map(|witness| witness.epoch.0).max().unwrap_or(0) + GAP);
    let generations = witnesses.iter().map(|witness| witness.description.generation.number);
    let number = generations.max().unwrap_or(0) + u64::from(GAP);
    let evidence = Evidence {
        epoch,
        accounts: witnesses.iter().map(|witness| (witness.id, witness.account())).collect(),
        lost: lost_nodes.iter().map(|node| (node.name.clone(), node.zone.clone())).collect(),
    };
    // A node that is still running has not been held against its account, so its boot is outdated.
    let mark = Mark { boot: boots_before(&layout), ..Mark::default() };
    let state = VolumeState {
        epoch,
        leader: Claimant::default(),
        history: history.clone(),
        marks: witnesses.iter().map(|witness| (witness.id, mark)).collect(),
        layout,
        durable: highest_durable_point(&witnesses, history),
        cluster: Some(*cluster),
        inherited_layout: None,
        rebuilt_from: Some(evidence),
        generation: Generation { number, claim: 0 },
        former_voters: BTreeSet::new(),
        store_mark: None,
        sealed: false,
    };
    Ok(Rebuilt { cluster: *cluster, state, registrations })
}

/// Recovery makes no cut below this, even if the disk that knew of it is silent by then. A point
/// without a digest is left out, as recovery would start from it whether or not it had the slices (R17).
fn highest_durable_point(witnesses: &[&Witness], history: &History) -> DurablePoint {
    let points = witnesses.iter().map(|witness| witness.durable);
    points.filter(|it| it.digest != 0 && !history.is_annulled(it.lsn)).max().unwrap_or_default()
}

/// Whether a group that no witness has heard of can only be new. Its first commit would be on some
/// witness, if the lost nodes are few, and if its six seats can be on them and on outdated witnesses.
fn unknown_groups_are_empty(by_age: &[&Witness], lost: &[LostNode]) -> bool {
    let latest = by_age.last().and_then(|witness| witness.assignment());
    let outdated = by_age.iter().filter(|witness| witness.assignment() < latest);
    let outdated = outdated.map(|it| (&*it.description.name, &*it.description.zone));
    !could_hide_a_commit(places(lost)) && most_seats(outdated.chain(places(lost))) >= COPIES
}

/// In the order of their assignments, oldest first.
fn by_age(witnesses: &[Witness]) -> Vec<&Witness> {
    let mut sorted = Vec::from_iter(witnesses);
    sorted.sort_by_key(|witness| (witness.assignment(), witness.id));
    sorted
}

/// The last known address of each disk that some witness takes for a peer.
fn addresses(by_age: &[&Witness]) -> BTreeMap<NodeId, String> {
    let assignments = by_age.iter().flat_map(|witness| &witness.description.assignment);
    assignments.flat_map(|assign| assign.addresses.clone()).collect()
}

fn names(witnesses: &[&Witness]) -> BTreeMap<NodeId, String> {
    let assignments = witnesses.iter().flat_map(|witness| &witness.description.assignment);
    assignments.flat_map(|assign| assign.names.clone()).collect()
}

/// The description whose history all the others begin.
fn longest_history<'a>(witnesses: &[&'a Witness]) -> Result<&'a Description, Unsafe> {
    let mut descriptions = witnesses.iter().map(|witness| &witness.description);
    let longest =
        descriptions.clone().max_by_key(|it| it.history.length()).ok_or(Unsafe::NoVolume)?;
    let agrees =
        |it: &Description| it.cluster == longest.cluster && longest.history.extends(&it.history);
    match descriptions.find(|it| !agrees(it)) {
        Some(stranger) => Err(Unsafe::HistoriesDiffer(stranger.name.clone(), longest.name.clone())),
        None => Ok(longest),
    }
}

/// Without nodes or groups, and numbered above all that the witnesses have seen.
fn empty_layout(by_age: &[&Witness]) -> Option<Layout> {
    let assignments = || by_age.iter().flat_map(|witness| &witness.description.assignment);
    let latest = assignments().next_back()?;
    let highest_segment = assignments().flat_map(|it| &it.segments).map(|it| it.segment.0).max()?;
    Some(Layout {
        geometry: latest.geometry,
        version: latest.id.layout_version + u64::from(GAP),
        nodes: BTreeMap::new(),
        groups: Vec::new(),
        next_segment: SegmentId(highest_segment + GAP),
    })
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
        vouched_store: None,
        lost_commits: None,
        old_metadata: None,
        accepted_tear: None,
        accepted_digest: 0,
        machine: Default::default(),
        applicant: None,
        archive: None,
        overruled_archive: None,
        room_bytes: 0,
    }
}
