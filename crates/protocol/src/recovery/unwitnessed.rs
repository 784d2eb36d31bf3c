//! Recovering from metadata that release 0.1.0 wrote (R13).
//!
//! That release replaced voters without witnesses. Say that it replaced three stopped nodes with new ones, and
//! that the metadata and the other three disks are then put back to older copies. All six voters of that
//! metadata agree with it, and only the new nodes, which it does not name, have the later commits.
//!
//! Nothing need name those nodes, since the cluster's file may have been restored too. So only `vouch` opens the volume.
//! The exception is a cluster on one machine, which is restored whole or not at all. That opens once every storage node
//! has reported: those in the layout, those that have registered, and those in its file.

use std::collections::BTreeSet;

use super::Facts;
use super::cut::Reports;
use crate::NodeId;

#[derive(Clone, Debug, Default)]
pub(super) struct RollCall {
    /// The storage nodes that have registered, or that the cluster's file lists.
    pub names: BTreeSet<String>,
    /// The cluster can have no storage node but these.
    pub is_closed: bool,
}

impl RollCall {
    /// Returns the disks that answer and lack an operator's word, or none if no node is missing.
    pub fn unvouched(&self, reports: &Reports, facts: Facts<'_>) -> Vec<NodeId> {
        if self.is_complete(reports, facts) {
            return Vec::new();
        }
        let vouched_boot = |node| facts.roster.get(node).and_then(|contact| contact.vouched_boot);
        let lacking = reports
            .iter()
            .filter(|(node, report)| vouched_boot(**node) != Some(report.boot.number));
        lacking.map(|(node, _)| *node).collect()
    }

    fn is_complete(&self, reports: &Reports, Facts { layout, roster, .. }: Facts<'_>) -> bool {
        let in_layout = BTreeSet::from_iter(layout.nodes.values().map(|node| &node.name));
        self.is_closed
            && self.names.iter().all(|name| in_layout.contains(name))
            && layout.nodes.keys().all(|&node| reports.contains_key(&node) || roster.is_lost(node))
    }
}
