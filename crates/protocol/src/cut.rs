//! Step 3 of recovery: one cut across all groups, from the reports of three segments of each.
//!
//! An acknowledged batch is within the complete points of four segments of each group that it
//! touches, so some replier has each of its slices, and the same goes for every batch before it.
//! The walk below therefore cannot stop short of it (P1, P3).

use std::collections::BTreeMap;

use ledgerline_log::port::Tails;
use ledgerline_log::{BatchHeader, GroupId, Lsn};

use crate::message::Report;
use crate::{History, Layout, NodeId, SegmentId};

pub type Reports = BTreeMap<NodeId, Report>;

/// Finds the last batch that the reports show to be whole, with all before it, and each group's
/// last slice at that batch.
pub fn find_cut(layout: &Layout, history: &History, reports: &Reports) -> Tails {
    let voters: BTreeMap<(NodeId, SegmentId), GroupId> = layout
        .iter()
        .flat_map(|(group, members)| {
            members.iter().map(move |member| ((member.voter.node, member.voter.id), group))
        })
        .collect();

    let mut tails = Tails { lsn: history.last_cut(), groups: vec![Lsn::ZERO; layout.groups.len()] };
    // For each batch that some replier has not been told is durable, the groups that hold a slice.
    let mut found: BTreeMap<Lsn, Vec<GroupId>> = BTreeMap::new();
    let mut successors: BTreeMap<Lsn, BatchHeader> = BTreeMap::new();
    for (&node, report) in reports {
        tails.lsn = tails.lsn.max(report.durable);
        let live =
            |batch: &&BatchHeader| batch.previous < batch.lsn && !history.is_annulled(batch.lsn);
        successors.extend(report.batches.iter().filter(live).map(|batch| (batch.previous, *batch)));
        for segment in &report.segments {
            let Some(&group) = voters.get(&(node, segment.segment)) else { continue };
            tails.set(group, tails.of(group).max(segment.settled));
            for &lsn in segment.above.iter().filter(|&&lsn| !history.is_annulled(lsn)) {
                found.entry(lsn).or_default().push(group);
            }
        }
    }
    for groups in found.values_mut() {
        groups.sort_unstable();
        groups.dedup();
    }

    // Going by the link, not by the next LSN found, stops at a batch that is wholly lost.
    while let Some(next) = successors.get(&tails.lsn)
        && found.get(&next.lsn).is_some_and(|groups| groups.len() == next.groups as usize)
    {
        tails.lsn = next.lsn;
    }

    // Move each group's tail to its last slice at or before the cut.
    for (&lsn, groups) in found.range(..=tails.lsn) {
        for &group in groups {
            tails.set(group, tails.of(group).max(lsn));
        }
    }
    tails
}
