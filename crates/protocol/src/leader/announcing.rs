//! Which storage nodes could still agree with the metadata from before a change of seats (R13).

use std::collections::BTreeMap;

use ledgerline_host::Instant;
use ledgerline_log::GroupId;

use super::Leader;
use crate::NodeId;
use crate::layout::{COPIES, READ_QUORUM};
use crate::message::AssignmentId;
use crate::roster::Condition;

const COPIES_IN_A_ZONE: usize = COPIES / 3;

impl Leader {
    /// The recorded voters of each group in which the write that is under way seats a learner.
    pub fn outgoing_voters(&self) -> Vec<(GroupId, Vec<NodeId>)> {
        let groups = self.state.layout.iter().zip(&self.latest_state().layout.groups);
        groups
            .filter(|((_, old), new)| {
                old.map(|member| member.voter) != new.map(|member| member.voter)
            })
            .map(|((group, old), _)| (group, old.iter().map(|member| member.voter.node).collect()))
            .collect()
    }

    /// Leaves in `nodes` those that are not gone, and have stored no assignment of this epoch from
    /// `layout_version` on. Says whether three of them could be voters of one group.
    pub fn could_outvote(
        &self,
        now: Instant,
        nodes: &mut Vec<NodeId>,
        layout_version: u64,
    ) -> bool {
        let wanted = Some(AssignmentId { epoch: self.state.epoch, layout_version });
        nodes.retain(|&node| {
            self.roster.condition(now, node) != Condition::Gone
                && self.roster.get(node).is_some_and(|contact| contact.assignment < wanted)
        });
        let mut zones = BTreeMap::<_, usize>::new();
        for node in nodes.iter().filter_map(|node| self.state.layout.nodes.get(node)) {
            *zones.entry(&node.zone).or_default() += 1;
        }
        zones.values().map(|&count| count.min(COPIES_IN_A_ZONE)).sum::<usize>() >= READ_QUORUM
    }
}
