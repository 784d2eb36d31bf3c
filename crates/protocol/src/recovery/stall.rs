//! Noticing that recovery's cut cannot be copied, although its sources answer.
//!
//! A batch that was never acknowledged may be too large for the other copies' journals, or lie on a
//! node that its peers cannot reach. Recovery then fences afresh, and for a while takes no report from
//! the nodes that have that batch. To the rules for a cut they are just slow to reply, so whatever
//! reports would have sufficed without them suffice now, and no others. If they do not, the leader
//! carries the slices from node to node itself (`leader/ferry.rs`).

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::port::Tails;
use ledgerline_log::{GroupId, Lsn};

use crate::NodeId;
use crate::layout::{Member, Segment, WRITE_QUORUM};
use crate::recovery::{Facts, short_groups};

/// For how long no short group may gain a slice. Far longer than the largest batch takes to copy.
const PATIENCE: Duration = Duration::from_secs(5);
/// Once the other reports have brought no progress for this long, all are taken again.
const LEFT_OUT_FOR: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default)]
pub struct Stall {
    /// The sum of the short groups' complete points, and since when it has been that.
    progress: Option<(u128, Instant)>,
    /// The nodes whose reports are not taken, and until when.
    left_out: Option<(BTreeSet<NodeId>, Instant)>,
    has_happened: bool,
}

impl Stall {
    pub fn leaves_out(&self, node: NodeId) -> bool {
        self.left_out.as_ref().is_some_and(|(nodes, _)| nodes.contains(&node))
    }

    /// Whether copying has ever outlasted our patience in this recovery.
    pub fn has_happened(&self) -> bool {
        self.has_happened
    }

    pub fn advance(&mut self, now: Instant) {
        self.left_out.take_if(|(_, until)| now >= *until);
    }

    /// Whether to fence afresh. No cut can be below `durable`.
    pub fn gives_up(&mut self, now: Instant, cut: &Tails, durable: Lsn, facts: Facts<'_>) -> bool {
        let members = |group: GroupId| facts.layout.groups[group.index()].iter();
        let segments = short_groups(cut, facts).flat_map(members).flat_map(Member::segments);
        let sum = segments.map(|segment| u128::from(facts.quorum.complete(segment.id).0)).sum();
        if self.progress.take_if(|(known, _)| *known != sum).is_some()
            && let Some((_, until)) = &mut self.left_out
        {
            *until = now + LEFT_OUT_FOR;
        }
        if now.since(self.progress.get_or_insert((sum, now)).1) < PATIENCE {
            return false;
        }
        self.has_happened = true;
        let sources = |group| {
            let has_it = |it: &Segment| facts.quorum.complete(it.id) >= cut.of(group);
            let sources = Vec::from_iter(members(group).map(|it| it.voter).filter(has_it));
            let others = (members(group).map(|member| member.voter))
                .filter(|voter| !has_it(voter) && facts.roster.answers(now, voter.node));
            (cut.of(group) > durable && others.count() >= WRITE_QUORUM).then_some(sources)
        };
        let Some(sources) = short_groups(cut, facts).filter_map(sources).min_by_key(Vec::len)
        else {
            return false;
        };
        let nodes = sources.iter().map(|source| source.node).collect();
        (self.progress, self.left_out) = (None, Some((nodes, now + LEFT_OUT_FOR)));
        true
    }
}
