//! Step 3 of recovery: one cut across all groups, from the reports of three segments of each.
//!
//! An acknowledged batch is within the complete points of four segments of each group that it
//! touches, so some replier has each of its slices, and the same goes for every batch before it.
//! The walk below therefore cannot stop short of it (P1, P3).
//!
//! Old disks break that argument. The walk takes only whole batches, and says so if the point that it starts
//! from lacks slices. So even then no cut holds part of a transaction unnoticed (R17).

use std::collections::BTreeMap;

use ledgerline_log::port::Tails;
use ledgerline_log::{BatchHeader, GroupId, Lsn};
use serde::{Deserialize, Serialize};

use crate::message::Report;
use crate::{DurablePoint, History, Layout, NodeId, SegmentId};

pub type Reports = BTreeMap<NodeId, Report>;

/// A durable point that lacks slices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tear {
    pub at: Lsn,
    /// That of the cut which the disks would give. Other disks may lack more of the same point.
    pub digest: u64,
}

pub struct Finding {
    pub cut: Tails,
    /// The durable point that the cut starts from, if the repliers lack some of its slices.
    pub torn_at: Option<Lsn>,
}

/// Starts from the highest durable point, which is `recorded` at least.
pub fn find_cut(
    layout: &Layout,
    history: &History,
    recorded: DurablePoint,
    reports: &Reports,
) -> Finding {
    let last_cut = history.durable_point();
    let highest = reports.values().map(Report::durable_point).fold(recorded, Ord::max);
    // A cut that an operator has accepted as torn has a smaller digest than the nodes were told.
    // A restore's cut is made before its digest is known, which is then only in `recorded`.
    let start = if highest.lsn > last_cut.lsn {
        highest
    } else if last_cut.digest == 0 && recorded.lsn == last_cut.lsn {
        recorded
    } else {
        last_cut
    };
    let found = Found::gather(layout, history, reports);
    let tails = found.advance(Tails { lsn: Lsn::ZERO, groups: found.settled.clone() }, start.lsn);
    let torn_at = start.contradicts(&tails).then_some(start.lsn);
    Finding { cut: found.walk(tails), torn_at }
}

/// Takes `cut` on over the whole batches that `reports` have after it.
pub fn extend_cut(layout: &Layout, history: &History, cut: &Tails, reports: &Reports) -> Tails {
    Found::gather(layout, history, reports).walk(cut.clone())
}

/// Whether the batch after `cut` could be whole, if only the `short` groups' silent nodes answered.
pub fn may_go_on(
    layout: &Layout,
    history: &History,
    cut: &Tails,
    reports: &Reports,
    short: &[GroupId],
) -> bool {
    let found = Found::gather(layout, history, reports);
    let Some(next) = found.successors.get(&cut.lsn) else { return false };
    let has = found.slices.get(&next.lsn).cloned().unwrap_or_default();
    if *crate::trial::RULE == "count" {
        let hidden = short.iter().filter(|it| !has.contains(it)).count();
        let has_clock = has.contains(&crate::trial::CLOCK_GROUP.get());
        return has_clock && has.len() + hidden >= next.groups as usize;
    }
    let listed = crate::trial::GROUPS.with_borrow(|it| it.get(&next.lsn).cloned());
    listed.is_none_or(|groups| groups.iter().all(|it| has.contains(it) || short.contains(it)))
}

/// What the reports hold between them.
struct Found {
    /// By group, the last slice that some replier has and knows to be durable.
    settled: Vec<Lsn>,
    /// For each batch that some replier has not been told is durable, the groups that hold a slice.
    slices: BTreeMap<Lsn, Vec<GroupId>>,
    successors: BTreeMap<Lsn, BatchHeader>,
}

impl Found {
    fn gather(layout: &Layout, history: &History, reports: &Reports) -> Self {
        let mut counted: BTreeMap<(NodeId, SegmentId), GroupId> = BTreeMap::new();
        for (group, members) in layout.iter() {
            counted.extend(members.map(|member| ((member.voter.node, member.voter.id), group)));
        }

        let mut settled = vec![Lsn::ZERO; layout.groups.len()];
        let mut slices: BTreeMap<Lsn, Vec<GroupId>> = BTreeMap::new();
        let mut successors = BTreeMap::new();
        for (&node, report) in reports {
            let live = |batch: &&BatchHeader| {
                batch.previous < batch.lsn && !history.is_annulled(batch.lsn)
            };
            successors
                .extend(report.batches.iter().filter(live).map(|batch| (batch.previous, *batch)));
            for segment in &report.segments {
                let Some(&group) = counted.get(&(node, segment.segment)) else { continue };
                settled[group.index()] = settled[group.index()].max(segment.settled);
                for &lsn in segment.above.iter().filter(|&&lsn| !history.is_annulled(lsn)) {
                    slices.entry(lsn).or_default().push(group);
                }
            }
        }
        for groups in slices.values_mut() {
            groups.sort_unstable();
            groups.dedup();
        }
        Self { settled, slices, successors }
    }

    /// Takes the batches that follow `tails`, for as long as they are whole.
    fn walk(&self, tails: Tails) -> Tails {
        let mut end = tails.lsn;
        // Going by the link, not by the next LSN found, stops at a batch that is wholly lost.
        while let Some(next) = self.successors.get(&end)
            && self.slices.get(&next.lsn).is_some_and(|groups| groups.len() == next.groups as usize)
        {
            end = next.lsn;
        }
        self.advance(tails, end)
    }

    /// Moves `tails` on to `end`, with the slices that were found up to there.
    fn advance(&self, mut tails: Tails, end: Lsn) -> Tails {
        for (&lsn, groups) in self.slices.range(..=end) {
            for &group in groups {
                tails.set(group, tails.of(group).max(lsn));
            }
        }
        Tails { lsn: end, ..tails }
    }
}
