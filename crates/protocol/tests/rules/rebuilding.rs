//! Rebuilding lost metadata from the disks that are left (P5).

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_log::{Epoch, GroupId, Lsn};
use ledgerline_protocol::JournalPosition;
use ledgerline_protocol::fleet::placement;
use ledgerline_protocol::history::Cut;
use ledgerline_protocol::message::{Assign, Assigned, AssignmentId, Description};
use ledgerline_protocol::metadata::Registration;
use ledgerline_protocol::recovery::failover::could_repair_unaided;
use ledgerline_protocol::recovery::rebuild::{
    Grounds, LostNode, Rebuilt, Unsafe, Witness, check_fleet, rebuild, rebuild_on,
};
use ledgerline_protocol::{BootNumber, DurablePoint, History, Layout, NodeId};

use crate::{layout, lsn, registrations};

fn nodes_of(layout: &Layout, group: GroupId) -> Vec<NodeId> {
    layout.groups[group.index()].iter().map(|member| member.voter.node).collect()
}

/// What the node's disk says once it has been told of the layout.
fn witness(layout: &Layout, id: NodeId) -> Witness {
    let assigned = layout.iter().filter_map(|(group, members)| {
        let segment = members.iter().find(|member| member.voter.node == id)?.voter.id;
        let peers = nodes_of(layout, group).into_iter().filter(|peer| *peer != id).collect();
        Some(Assigned { group, segment, voting: true, is_standby: false, peers })
    });
    let segments: Vec<_> = assigned.collect();
    let peers = segments.iter().flat_map(|segment| &segment.peers);
    let addresses = peers.map(|peer| (*peer, layout.nodes[peer].address.clone())).collect();
    let assignment = Assign {
        names: Vec::new(),
        id: AssignmentId { epoch: Epoch(1), layout_version: layout.version },
        boot: BootNumber(1),
        history: History::default(),
        geometry: layout.geometry,
        segments,
        addresses,
    };
    let description = Description {
        generation: Default::default(),
        segments: Vec::new(),
        cluster: 1,
        name: layout.nodes[&id].name.clone(),
        zone: layout.nodes[&id].zone.clone(),
        history: History::default(),
        assignment: Some(assignment),
    };
    let durable = DurablePoint::default();
    Witness {
        id,
        epoch: Epoch(1),
        description,
        complete: BTreeMap::new(),
        position: JournalPosition(0),
        durable,
    }
}

fn declare(layout: &Layout, id: NodeId) -> LostNode {
    let node = layout.nodes[&id].clone();
    LostNode { name: node.name, zone: node.zone, address: node.address }
}

/// How many groups the rebuilt volume has, if these nodes are declared lost.
fn rebuild_without(layout: &Layout, lost: &[NodeId]) -> Result<usize, Unsafe> {
    let left = layout.nodes.keys().filter(|id| !lost.contains(id));
    let witnesses: Vec<_> = left.map(|&id| witness(layout, id)).collect();
    let lost: Vec<_> = lost.iter().map(|&id| declare(layout, id)).collect();
    rebuild(&witnesses, &lost).map(|rebuilt| rebuilt.state.layout.groups.len())
}

#[test]
fn a_group_that_has_lost_all_its_disks_is_not_taken_never_to_have_existed() {
    for (nodes, groups) in [(12, 2), (30, 8), (300, 400)] {
        let layout = layout(nodes, groups);
        let last = nodes_of(&layout, GroupId(groups - 1));
        assert_eq!(rebuild_without(&layout, &last[..3]), Ok(groups as usize));
        let outcome = rebuild_without(&layout, &last);
        assert!(outcome.is_err(), "{outcome:?} of {groups} groups on {nodes} nodes");

        let left = layout.nodes.keys().filter(|id| !last.contains(id));
        let witnesses: Vec<_> = left.map(|&id| witness(&layout, id)).collect();
        assert!(rebuild(&witnesses, &[]).is_err(), "nobody has said that they are lost");
    }
}

#[test]
fn a_rebuild_starts_above_the_generation_of_every_disk() {
    let layout = layout(6, 1);
    let mut witnesses = Vec::from_iter(layout.nodes.keys().map(|&id| witness(&layout, id)));
    witnesses[2].description.generation.number = 1_000_000;
    let rebuilt = rebuild(&witnesses, &[]).unwrap().state;
    assert!(!rebuilt.generation.misses(witnesses[2].description.generation));
}

#[test]
fn a_rebuild_keeps_the_warning_of_a_torn_volume_and_gives_no_other_one() {
    for is_torn in [true, false] {
        let (layout, mut history) = (layout(6, 1), History::default());
        history.push(Cut { epoch: Epoch(2), at: lsn("1/5"), is_torn, ..Cut::default() });
        history.push(Cut { epoch: Epoch(3), at: lsn("2/5"), ..Cut::default() });
        let mut witnesses = Vec::from_iter(layout.nodes.keys().map(|&id| witness(&layout, id)));
        for witness in &mut witnesses {
            (witness.epoch, witness.description.history) = (Epoch(3), history.clone());
        }
        let registrations = rebuild(&witnesses, &[]).unwrap().registrations;
        let tear = Registration::accepted_tear(registrations.values());
        assert_eq!(tear.map(|it| it.at), is_torn.then(|| lsn("1/5")));
    }
}

#[test]
fn a_stripe_that_lay_wholly_on_lost_disks_is_not_forgotten() {
    let mut layout = layout(6, 4);
    for (name, registration) in registrations(12) {
        placement::enrol(&mut layout, &name, &registration);
    }
    let newest: Vec<_> = (6..12).map(NodeId).collect();
    assert!(placement::add_stripes(&mut layout, 1, |node| newest.contains(&node)));
    assert_eq!(rebuild_without(&layout, &newest[..3]), Ok(8));
    let outcome = rebuild_without(&layout, &newest);
    assert!(outcome.is_err(), "{outcome:?} of 8 groups");
}

/// Zone 0 has nodes 0, 3 and 6, and so on.
fn check_without(absent: &[u64], declared: &[u64], stopped_together: bool) -> Result<(), Unsafe> {
    let layout = layout(9, 1);
    let left = layout.nodes.keys().filter(|id| !absent.contains(&id.0));
    let witnesses: Vec<_> = left.map(|&id| witness(&layout, id)).collect();
    let lost: Vec<_> = declared.iter().map(|&id| declare(&layout, NodeId(id))).collect();
    check_fleet(&witnesses, &lost, registrations(9).keys(), stopped_together)
}

#[test]
fn a_node_that_no_disk_names_is_missed_all_the_same() {
    for node in 0..9 {
        let missing = Err(Unsafe::Missing(format!("store-{node}")));
        assert_eq!(check_without(&[node], &[], false), missing);
        assert_eq!(check_without(&[node], &[node], false), Ok(()));
    }
}

#[test]
fn lost_nodes_that_could_have_committed_alone_need_an_operators_word() {
    assert_eq!(check_without(&[0, 3, 6, 1], &[0, 3, 6, 1], false), Ok(()));
    for lost in [[0, 3, 1, 4], [0, 3, 1, 2]] {
        assert_eq!(check_without(&lost, &lost, false), Err(Unsafe::MayHaveGoneOn));
        assert_eq!(check_without(&lost, &lost, true), Ok(()));
    }
}

#[test]
fn disks_that_missed_a_stripe_are_given_its_segments_empty() {
    let before = layout(6, 2);
    let mut after = Layout { version: 2, ..before.clone() };
    assert!(placement::add_stripes(&mut after, 1, |_| true));
    let witnesses =
        [(&before, 2), (&before, 5), (&after, 4)].map(|(it, id)| witness(it, NodeId(id)));
    let lost = [0, 3, 1].map(|id| declare(&after, NodeId(id)));
    let rebuilt = rebuild(&witnesses, &lost).unwrap().state.layout;
    assert_eq!(rebuilt.groups.len(), 4);
    assert!(rebuilt.iter().all(|(group, _)| nodes_of(&rebuilt, group).len() == 6));
}

#[test]
fn a_replaced_disk_neither_keeps_its_seat_nor_is_missed() {
    let (before, group) = (layout(9, 1), GroupId(0));
    let (mut after, voters) = (Layout { version: 2, ..before.clone() }, nodes_of(&before, group));
    let spare = [0, 3, 6].map(NodeId).into_iter().find(|id| !voters.contains(id)).unwrap();
    after.groups[0][0].voter = after.new_segment(spare);
    let is_outdated = |id: NodeId| id == voters[0] || id.0 % 3 == 1;
    let account = |id| witness(if is_outdated(id) { &before } else { &after }, id);
    let mut witnesses: Vec<_> = (0..9).map(NodeId).map(account).collect();
    for _ in 0..2 {
        let rebuilt = rebuild(&witnesses, &[]).unwrap().state.layout;
        assert!(after.groups[0].iter().all(|member| rebuilt.groups[0].contains(member)));
        witnesses.retain(|witness| witness.id != voters[0]);
    }
}

#[test]
fn a_lost_newcomer_is_no_fourth_lost_voter() {
    let layout = layout(9, 1);
    let voters = nodes_of(&layout, GroupId(0));
    let learner = [0, 3, 6].map(NodeId).into_iter().find(|id| !voters.contains(id)).unwrap();
    let account = |&id: &NodeId| {
        let mut witness = witness(&layout, id);
        let assign = witness.description.assignment.as_mut().unwrap();
        assign.segments[0].peers.push(learner);
        assign.addresses.push((learner, layout.nodes[&learner].address.clone()));
        witness
    };
    let witnesses: Vec<_> = voters[3..].iter().map(account).collect();
    let lost = [voters[0], voters[1], learner, voters[2]].map(|id| declare(&layout, id));
    let rebuilt = rebuild(&witnesses, &lost).unwrap().state.layout;
    assert!(layout.groups[0][3..].iter().all(|member| rebuilt.groups[0].contains(member)));
}

#[test]
fn a_group_that_only_lost_disks_had_heard_of_is_made_anew() {
    let before = layout(12, 2);
    let mut after = Layout { version: 2, ..before.clone() };
    assert!(placement::add_stripes(&mut after, 1, |_| true));
    let voters = nodes_of(&after, GroupId(3));
    let left = after.nodes.keys().filter(|id| !voters[..3].contains(id));
    let account = |&id| witness(if voters.contains(&id) { &before } else { &after }, id);
    let witnesses: Vec<_> = left.map(account).collect();
    let lost: Vec<_> = voters[..3].iter().map(|&id| declare(&after, id)).collect();
    assert_eq!(rebuild(&witnesses, &lost).unwrap().state.layout.groups.len(), 4);
}

#[test]
fn a_lost_disk_is_known_by_its_nodes_name_whoever_has_its_address_now() {
    let layout = layout(6, 1);
    let account = |id| {
        let mut witness = witness(&layout, NodeId(id));
        let assign = witness.description.assignment.as_mut().unwrap();
        let name = |(peer, _): &(NodeId, _)| (*peer, layout.nodes[peer].name.clone());
        assign.names = assign.addresses.iter().map(name).collect();
        witness
    };
    let witnesses = [1, 2, 3, 4, 5].map(account);
    let moved = LostNode { address: "elsewhere".into(), ..declare(&layout, NodeId(0)) };
    assert_eq!(
        rebuild(&witnesses, &[moved]).unwrap().registrations["store-0"].condemned,
        [NodeId(0)]
    );

    // Its disk would be erased on return, though nobody has said that it is lost.
    let heir = LostNode { name: "store-6".into(), ..declare(&layout, NodeId(0)) };
    assert_eq!(rebuild(&witnesses, &[heir]).err(), Some(Unsafe::Missing("store-0".into())));
}

/// Follows the runbook: declares lost each node that is missed, and gives `--stopped-together`.
/// Gives the first group's voters.
fn rebuild_as_told(
    grounds: Grounds,
    configured: &Layout,
    witnesses: &[Witness],
) -> Result<Vec<NodeId>, Unsafe> {
    let mut unnamed = Vec::from_iter(configured.nodes.keys().map(|&id| declare(configured, id)));
    let names = Vec::from_iter(unnamed.iter().map(|node| node.name.clone()));
    let mut lost = Vec::new();
    loop {
        let checked = check_fleet(witnesses, &lost, &names, true);
        let outcome = checked.and_then(|()| rebuild_on(grounds, witnesses, &lost));
        let outcome = outcome.map(|rebuilt| nodes_of(&rebuilt.state.layout, GroupId(0)));
        let Err(Unsafe::Missing(missed)) = &outcome else { return outcome };
        let is_missed =
            |it: &LostNode| *missed == it.name || *missed == format!("the node at {}", it.address);
        let Some(index) = unnamed.iter().position(is_missed) else { return outcome };
        lost.push(unnamed.remove(index));
    }
}

/// The configured fleet, and the disks that are left of it, each complete up to `complete`.
fn just_after_a_repair(complete: Lsn) -> (Layout, [Witness; 3]) {
    // Nodes 1 and 4 have started on empty folders, and their new disks have caught up.
    let configured = layout(6, 1);
    let (mut layout, new_disks) = (configured.clone(), [NodeId(11), NodeId(14)]);
    for (old, new) in [NodeId(1), NodeId(4)].into_iter().zip(new_disks) {
        layout.nodes.insert(new, configured.nodes[&old].clone());
    }
    let learner = layout.new_segment(new_disks[0]);
    let named = Vec::from_iter(layout.nodes.keys().copied());
    let account = |id: NodeId| {
        let mut witness = witness(&layout, id);
        let voter = layout.groups[0].iter().map(|member| member.voter).find(|it| it.node == id);
        let (segment, voting) = (voter.unwrap_or(learner).id, voter.is_some());
        let peers = Vec::from_iter(named.iter().copied().filter(|peer| *peer != id));
        let assign = witness.description.assignment.as_mut().unwrap();
        assign.addresses = peers.iter().map(|it| (*it, layout.nodes[it].address.clone())).collect();
        assign.segments =
            vec![Assigned { group: GroupId(0), segment, voting, is_standby: false, peers }];
        witness.complete.insert(segment, complete);
        witness
    };

    // They are seated, and before any disk is told, zone 2 and node 4 are lost.
    let witnesses = [NodeId(0), NodeId(3), new_disks[0]].map(account);
    (configured, witnesses)
}

/// No disk that is left has heard that the emptied disks gave up their seats, so it takes an operator.
#[test]
fn a_zone_and_a_node_may_be_lost_just_after_another_zone_was_repaired() {
    let (configured, witnesses) = just_after_a_repair(lsn("1/100"));
    let unproven = rebuild_as_told(Grounds::Accounts, &configured, &witnesses);
    assert_eq!(unproven, Err(Unsafe::TooManyLost(GroupId(0))));
    let voters = rebuild_as_told(Grounds::OperatorsWord, &configured, &witnesses).unwrap();
    assert!(witnesses.iter().all(|witness| voters.contains(&witness.id)));

    let too_few = rebuild_as_told(Grounds::OperatorsWord, &configured, &witnesses[..2]);
    assert_eq!(too_few, Err(Unsafe::TooFewLeft(GroupId(0))));
}

/// The leader heard the others before they were lost. Its successor would wait for them (W367).
#[test]
fn no_successor_takes_over_for_a_repair_if_it_would_await_the_witnesses_of_a_rebuild() {
    let layout = layout(9, 1);
    let witnesses = Vec::from_iter(layout.nodes.keys().map(|&id| witness(&layout, id)));
    let Rebuilt { mut state, mut registrations, .. } = rebuild(&witnesses, &[]).unwrap();
    registrations.values_mut().for_each(|entry| entry.vouched_boot = Some(entry.boot));
    let voters = nodes_of(&state.layout, GroupId(0));
    let is_left = |id: &NodeId| layout.nodes[id].zone != "zone-0" && *id != voters[2];
    let answering = BTreeSet::from_iter(layout.nodes.keys().copied().filter(is_left));
    let three_witnesses = registrations.clone();
    registrations.get_mut(&layout.nodes[&voters[2]].name).unwrap().condemned.push(voters[2]);
    assert!(!could_repair_unaided(&state, &registrations, &answering));
    state.rebuilt_from = None;
    assert!(could_repair_unaided(&state, &registrations, &answering));
    assert!(!could_repair_unaided(&state, &three_witnesses, &answering));
}

/// A known limit: no account shows that the lost disks had given their seats up.
#[test]
#[should_panic(expected = "the rebuild needs an operator's word")]
fn a_zone_and_a_node_that_are_lost_just_after_a_repair_need_no_operators_word() {
    let (configured, witnesses) = just_after_a_repair(lsn("1/100"));
    let rebuilt = rebuild_as_told(Grounds::Accounts, &configured, &witnesses);
    assert!(rebuilt.is_ok(), "the rebuild needs an operator's word");
}

#[test]
fn an_operators_word_seats_the_newcomers_of_an_empty_group() {
    let (configured, mut witnesses) = just_after_a_repair(Lsn::ZERO);
    let voters = rebuild_as_told(Grounds::OperatorsWord, &configured, &witnesses).unwrap();
    assert!(witnesses.iter().all(|witness| voters.contains(&witness.id)));

    // An empty learner is no copy of a group that has slices, or of which no voter is left.
    let (too_few, mut unvoted) = (Err(Unsafe::TooFewLeft(GroupId(0))), witnesses.clone());
    witnesses[0].complete.values_mut().for_each(|it| *it = lsn("1/100"));
    assert_eq!(rebuild_as_told(Grounds::OperatorsWord, &configured, &witnesses), too_few);
    for witness in &mut unvoted {
        witness.description.assignment.as_mut().unwrap().segments[0].voting = false;
    }
    assert_eq!(rebuild_as_told(Grounds::OperatorsWord, &configured, &unvoted), too_few);
}

/// A disk without an assignment may stand in for one that is not mounted, so its
/// node counts as lost.
#[test]
fn a_zone_and_a_node_may_be_lost_just_after_three_nodes_have_joined() {
    let (mut layout, joined) = (layout(6, 1), [7, 8, 11].map(NodeId));
    for (name, entry) in registrations(12).iter().filter(|(_, it)| joined.contains(&it.id)) {
        placement::enrol(&mut layout, name, entry);
    }
    let unassigned = |id| {
        let mut witness = witness(&layout, id);
        witness.description.assignment = None;
        witness
    };

    // Zone 0 and node 1 are lost.
    let voters = [2, 4, 5].map(|id| witness(&layout, NodeId(id)));
    let witnesses = [voters, joined.map(unassigned)].concat();
    assert_eq!(
        rebuild_as_told(Grounds::Accounts, &layout, &witnesses),
        Err(Unsafe::GroupMayBeLost)
    );
    let voters = rebuild_as_told(Grounds::OperatorsWord, &layout, &witnesses).unwrap();
    assert_eq!(voters.len(), 6);
    assert!(nodes_of(&layout, GroupId(0)).iter().all(|node| voters.contains(node)));
}
