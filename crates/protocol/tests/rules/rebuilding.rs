//! Rebuilding lost metadata from the disks that are left (P5).

use std::collections::BTreeMap;

use ledgerline_log::{Epoch, GroupId};
use ledgerline_protocol::message::{Assign, Assigned, AssignmentId, Description};
use ledgerline_protocol::rebuild::{LostNode, Unsafe, Witness, rebuild};
use ledgerline_protocol::{BootNumber, History, Layout, NodeId, placement};

use crate::{layout, registrations};

fn nodes_of(layout: &Layout, group: GroupId) -> Vec<NodeId> {
    layout.groups[group.index()].iter().map(|member| member.voter.node).collect()
}

/// What the node's disk says once it has been told of the layout.
fn witness(layout: &Layout, id: NodeId) -> Witness {
    let assigned = layout.iter().filter_map(|(group, members)| {
        let segment = members.iter().find(|member| member.voter.node == id)?.voter.id;
        let peers = nodes_of(layout, group).into_iter().filter(|peer| *peer != id).collect();
        Some(Assigned { group, segment, voting: true, peers })
    });
    let segments: Vec<_> = assigned.collect();
    let peers = segments.iter().flat_map(|segment| &segment.peers);
    let addresses = peers.map(|peer| (*peer, layout.nodes[peer].address.clone())).collect();
    let assignment = Assign {
        id: AssignmentId { epoch: Epoch(1), layout_version: layout.version },
        boot: BootNumber(1),
        history: History::default(),
        geometry: layout.geometry,
        segments,
        addresses,
    };
    let description = Description {
        cluster: 1,
        name: layout.nodes[&id].name.clone(),
        zone: layout.nodes[&id].zone.clone(),
        history: History::default(),
        assignment: Some(assignment),
    };
    Witness { id, epoch: Epoch(1), description, complete: BTreeMap::new() }
}

/// How many groups the rebuilt volume has, if these nodes are declared lost.
fn rebuild_without(layout: &Layout, lost: &[NodeId]) -> Result<usize, Unsafe> {
    let left = layout.nodes.keys().filter(|id| !lost.contains(id));
    let witnesses: Vec<_> = left.map(|&id| witness(layout, id)).collect();
    let declare = |id: &NodeId| {
        let node = layout.nodes[id].clone();
        LostNode { name: node.name, zone: node.zone, address: node.address }
    };
    let lost: Vec<_> = lost.iter().map(declare).collect();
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
fn a_stripe_that_lay_wholly_on_lost_disks_is_not_forgotten() {
    let mut layout = layout(6, 4);
    for (name, registration) in registrations(12) {
        placement::enrol(&mut layout, &name, &registration);
    }
    let newest: Vec<_> = (6..12).map(NodeId).collect();
    assert!(placement::add_stripe(&mut layout, |node| newest.contains(&node)));
    assert_eq!(rebuild_without(&layout, &newest[..3]), Ok(8));
    let outcome = rebuild_without(&layout, &newest);
    assert!(outcome.is_err(), "{outcome:?} of 8 groups");
}
