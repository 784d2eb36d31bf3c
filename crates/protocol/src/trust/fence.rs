//! A recovery relies on its reports only once they have outlived the old writer's last chance (R9).
//!
//! A node may report, be put back to a copy from before the fence, and read the old epoch from a clone of
//! the metadata. The old writer then commits on it, if enough others still echo its rounds, and the report
//! lacks those commits. That chance ends when four voters of some group are fenced ([`super::restarts`]).
//! So the reporters must echo a round that begins after that, on the disks that they reported from.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_host::Instant;

use super::votes::{Tally, trust};
use crate::fleet::roster::{Condition, Roster};
use crate::layout::WRITE_QUORUM;
use crate::recovery::Recovery;
use crate::{BootNumber, Layout, NodeId};

#[derive(Clone, Debug, Default)]
pub struct FenceCheck {
    /// The nodes that were fenced or gone when some group had four such, and the latest round then.
    fenced: Option<(BTreeSet<NodeId>, u64)>,
    /// Each node's last boot that its machine could not speak for. Its reports from before that are void.
    unproven_boots: BTreeMap<NodeId, BootNumber>,
    has_passed: bool,
}

/// What the leader is to do for the check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    Round,
    /// Too few of the reporters are left to echo it.
    NewReports,
}

impl FenceCheck {
    pub fn handle_unproven_boot(&mut self, node: NodeId, boot: BootNumber) {
        self.unproven_boots.insert(node, boot);
    }

    /// Until then the leader neither records its cut nor changes voters.
    pub fn has_passed(&self) -> bool {
        self.has_passed
    }

    pub fn advance(
        &mut self,
        now: Instant,
        recovery: &Recovery,
        layout: &Layout,
        roster: &Roster,
        latest_round: u64,
    ) -> Option<Need> {
        self.has_passed &= recovery.cut().is_some();
        if self.has_passed {
            return None;
        }
        let groups = || layout.groups.iter().map(|members| members.map(|it| it.voter.node));
        let has_four = |counts: &dyn Fn(NodeId) -> bool| {
            groups().any(|group| group.into_iter().filter(|&it| counts(it)).count() >= WRITE_QUORUM)
        };
        let is_gone = |node| roster.condition(now, node) == Condition::Gone;
        let is_fenced = |node| roster.answers(now, node) || is_gone(node);

        self.fenced.take_if(|(nodes, _)| !has_four(&|it| nodes.contains(&it) && is_fenced(it)));
        let Some((fenced, round)) = &self.fenced else {
            let nodes = layout.nodes.keys().copied().filter(|&node| is_fenced(node));
            self.fenced = has_four(&is_fenced).then(|| (nodes.collect(), latest_round));
            return self.fenced.is_some().then_some(Need::Round);
        };
        recovery.cut()?;

        let have_votes = |counts: &dyn Fn(NodeId) -> bool| {
            let vote = |node| {
                let report = recovery.report(node).filter(|_| counts(node))?;
                let is_void = self.unproven_boots.get(&node) > Some(&report.boot.number);
                (!is_void).then(|| trust(node, report, roster))
            };
            groups().all(|it| Tally::by(&it, roster, vote).shortfall().is_none())
        };
        let has_echoed = |node| roster.get(node).is_some_and(|it| it.round > *round);
        self.has_passed = have_votes(&has_echoed)
            && has_four(&|it| fenced.contains(&it) && (has_echoed(it) || is_gone(it)));
        let may_pass = have_votes(&|node| has_echoed(node) || roster.answers(now, node));
        (!self.has_passed && !may_pass).then_some(Need::NewReports)
    }
}
