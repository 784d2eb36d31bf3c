//! Where segments go, at first and in repair.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_log::port::Tails;
use ledgerline_log::{Lsn, PAGE_SIZE};
use ledgerline_protocol::commit::quorum::Quorum;
use ledgerline_protocol::fleet::creation::Creation;
use ledgerline_protocol::fleet::membership::Changes;
use ledgerline_protocol::fleet::placement;
use ledgerline_protocol::fleet::placement::Placer;
use ledgerline_protocol::fleet::repair::{Repair, RepairPolicy};
use ledgerline_protocol::fleet::roster::Roster;
use ledgerline_protocol::fleet::standby::room::{Evictions, SpareRoom};
use ledgerline_protocol::message::Boot;
use ledgerline_protocol::recovery::Facts;
use ledgerline_protocol::{BootNumber, Geometry, History, JournalPosition, Layout, NodeId};

use crate::fleet::registrations;
use crate::{at, layout};

/// The layout that repair plans at `millis`, when the `silent` nodes have never answered.
fn planned(layout: &Layout, millis: u64, silent: impl Fn(u64) -> bool) -> Layout {
    planned_with(layout, &Tails::default(), millis, silent)
}

fn planned_with(
    layout: &Layout,
    tails: &Tails,
    millis: u64,
    silent: impl Fn(u64) -> bool,
) -> Layout {
    let mut roster = Roster::new(at(0), &BTreeMap::new());
    roster.set_layout(layout);
    for &node in layout.nodes.keys().filter(|node| !silent(node.0)) {
        roster.check(
            at(millis),
            node,
            Boot { number: BootNumber(1), position: JournalPosition(0), author: BootNumber(0) },
            JournalPosition(0),
        );
    }
    let (mut next, mut evictions) = (layout.clone(), Evictions::new());
    let (history, quorum) = (&History::default(), &Quorum::default());
    let facts = Facts { layout, history, roster: &roster, quorum };
    Repair::new(at(0), RepairPolicy::default()).plan(
        at(millis),
        &mut next,
        &roster,
        &Changes::default(),
        tails,
        &mut SpareRoom::new(at(millis), layout, facts, tails, 0, &mut evictions),
    );
    next
}

/// Each member that is being replaced, as (from, to).
fn moves(layout: &Layout) -> Vec<(NodeId, NodeId)> {
    layout
        .groups
        .iter()
        .flatten()
        .filter_map(|member| Some((member.voter.node, member.learner?.node)))
        .collect()
}

#[test]
fn every_group_has_two_copies_in_each_zone_and_the_load_is_even() {
    for nodes in [6, 7, 9, 12, 26, 100, 999] {
        let layout = layout(nodes, 400);
        for members in &layout.groups {
            assert_eq!(members.map(|member| member.voter.node.0 % 3), [0, 0, 1, 1, 2, 2]);
            assert_eq!(
                members.iter().map(|member| member.voter.node).collect::<BTreeSet<_>>().len(),
                6
            );
        }
        assert_eq!(Placer::new(&layout, |_| true).overloaded(), [], "{nodes} nodes");
        assert_eq!(moves(&planned(&layout, 5000, |_| false)), [], "{nodes} nodes");
    }
}

#[test]
fn a_large_fleet_has_one_copy_of_each_group_in_each_lane() {
    let layout = layout(48, 400);
    for members in &layout.groups {
        let lanes = members
            .iter()
            .map(|member| &layout.nodes[&member.voter.node])
            .map(|node| (&node.zone, node.lane));
        assert_eq!(lanes.collect::<BTreeSet<_>>().len(), 6);
    }
}

#[test]
fn a_node_is_given_a_grace_and_then_rebuilt_on_many_others_in_its_zone() {
    let layout = layout(48, 400);
    assert_eq!(moves(&planned(&layout, 20_000, |node| node == 4)), []);
    let moves = moves(&planned(&layout, 40_000, |node| node == 4));
    assert_eq!(moves.len(), 50);
    assert!(moves.iter().all(|&(from, to)| from == NodeId(4) && to.0 % 3 == 1));
    assert!(moves.iter().map(|(_, to)| to).collect::<BTreeSet<_>>().len() >= 7);
}

#[test]
fn after_a_zone_and_a_node_only_the_groups_that_cannot_commit_are_repaired_at_once() {
    let layout = layout(12, 400);
    let moves = moves(&planned(&layout, 2500, |node| node % 3 == 0 || node == 1));
    assert_eq!(moves.len(), 200);
    assert!(moves.iter().all(|&(from, to)| from == NodeId(1) && to.0 % 3 == 1), "never 3+3");
}

#[test]
fn a_fleet_that_grows_spreads_the_groups_in_use_evenly_and_then_moves_nothing() {
    let geometry = Geometry { stripe_groups: 4, group_pages: 1000, is_clone: false };
    for (before, after, in_use) in [(6, 12, 4), (12, 15, 20), (24, 48, 40), (300, 303, 400)] {
        let mut layout = placement::first_layout(geometry, 400, &registrations(before)).unwrap();
        let tails = Tails { lsn: Lsn(1), groups: vec![Lsn(1); in_use] };
        assert_eq!(moves(&planned_with(&layout, &tails, 5000, |_| false)), []);
        for (name, entry) in registrations(after).iter().filter(|(_, it)| it.id.0 >= before) {
            placement::enrol(&mut layout, name, entry);
        }
        let has_settled = (0..100).any(|_| {
            layout = planned_with(&layout, &tails, 5000, |_| false);
            let is_settled = moves(&layout).is_empty();
            for member in layout.groups.iter_mut().flatten() {
                member.voter = member.learner.take().unwrap_or(member.voter);
            }
            is_settled
        });
        assert!(has_settled, "{after} nodes");
        for groups in [in_use, 400] {
            assert_eq!(
                Placer::of_first(groups, &layout, |_| true).overloaded(),
                [],
                "{after} nodes"
            );
        }
    }
}

#[test]
fn stripes_are_narrow_by_default_only_if_whole_groups_fit_every_disk() {
    // Each case has the nodes, their room and the two settings, and then the stripe and the groups' size, in MB.
    for (nodes, room, stripe_groups, group_mb, wanted) in [
        (24, 1_000_000, None, None, (400, 10_240)),
        (27, 1_000_000, None, None, (4, 10_240)),
        (999, 80_000, None, None, (4, 10_240)),
        (300, 8_000, None, None, (4, 500)),
        (300, 2_000, None, None, (400, 10_240)),
        (300, 0, None, None, (400, 10_240)),
        (300, 8_000, None, Some(4_096), (400, 4_096)),
        (300, 8_000, None, Some(64), (4, 64)),
        (12, 8_000, Some(4), None, (4, 500)),
        (300, 8_000, Some(400), None, (400, 10_240)),
        (300, 8_000, Some(4), Some(4_096), (4, 4_096)),
    ] {
        let mut fleet = registrations(nodes);
        for entry in fleet.values_mut() {
            entry.room_bytes = room << 20;
        }
        let group_bytes = group_mb.map(|megabytes: u64| megabytes << 20);
        let creation = Creation { groups: 400, stripe_groups, group_bytes, storage_nodes: 6 };
        let geometry = creation.first_layout(&fleet).unwrap().geometry;
        let found = (geometry.stripe_groups, (geometry.group_pages * PAGE_SIZE as u64) >> 20);
        assert_eq!(found, wanted, "{nodes} nodes of {room} MB, {creation:?}");
    }
}
