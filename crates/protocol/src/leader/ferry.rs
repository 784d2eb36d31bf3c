//! Carrying the slices that a cut or a commit waits for between nodes that reach the leader and not each other.
//!
//! A kept batch may be on one node, and may not be cut for being hard to copy. The leader then makes the
//! pull in the place of each voter that is behind, and passes the answer on unread. It does so only
//! within its own view, so the voter takes nothing that it would not have taken from its peer (R5).

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::{GroupId, Lsn};

use super::{Leader, Phase, is_due};
use crate::NodeId;
use crate::message::{RequestBody, Want};

/// An answer may be as large as a batch, so the next is not asked for at once.
const FETCH_EVERY: Duration = Duration::from_millis(250);

impl Leader {
    pub(super) fn ferry(&mut self, now: Instant, wants: &BTreeMap<NodeId, Vec<Want>>) {
        let needs_it = |node| match &self.phase {
            Phase::Recovering(recovery) => recovery.needs_ferry(),
            Phase::Open(_) => self.roster.was_stuck_lately(now, node),
        };
        let wants = Vec::from_iter(wants.iter().filter(|&(&node, _)| needs_it(node)));
        if wants.is_empty() || !is_due(&mut self.due.ferry, now, FETCH_EVERY) {
            return;
        }
        let mut fetches = BTreeMap::<(NodeId, NodeId), Vec<(GroupId, Lsn)>>::new();
        for (&asker, wants) in wants {
            for want in wants.iter().filter(|want| want.urgent) {
                let members = &self.state.layout.groups[want.group.index()];
                if let Some(member) = members.iter().find(|member| member.voter.node == asker) {
                    let after = self.quorum.complete(member.voter.id);
                    fetches.entry((want.sources[0], asker)).or_default().push((want.group, after));
                }
            }
        }
        for ((source, asker), groups) in fetches {
            self.send_direct(source, RequestBody::Fetch { asker, groups });
        }
    }
}
