//! Where the leader times its storage nodes, and what it does at once about the late ones.

use std::time::Duration;

use ledgerline_host::Instant;

use super::{Leader, Phase};
use crate::NodeId;
use crate::fleet::roster::Condition;
use crate::layout::Member;

/// A slow node looks prompt whenever load slows the others too, and is not timed once it has no busy seat. Were it
/// then given its seats back, to even out the load, commits would soon wait for it again.
const AVOIDED_AFTER_DELAYING: Duration = Duration::from_secs(300);
pub(super) const AVOIDED_WHILE_SLOW: Duration = Duration::from_secs(1);
/// Bounds the messages that a review adds, however many nodes of a large fleet are late.
const MOST_ECHOES: usize = 24;

impl Leader {
    /// Begins to time the batch that has just been sent, if one is due. A segment that is catching up
    /// is left out, since it cannot acknowledge the batch however quick its node is.
    pub(super) fn time_last_batch(&mut self, now: Instant) {
        let Phase::Open(shipping) = &self.phase else { return };
        let Some((batch, older)) = shipping.last_sent().zip(self.recent.front()) else { return };
        if !self.promptness.take_turn(now) {
            return;
        }
        let layout = &self.state.layout;
        let groups = batch.slices().filter_map(|(group, _)| layout.groups.get(group.index()));
        let voters = groups.flatten().map(|member| member.voter);
        self.traced_batch.handle_sent(now, batch.header.lsn, voters, layout);
        for (group, _) in batch.slices() {
            let members = self.state.layout.groups.get(group.index()).into_iter().flatten();
            for segment in members.flat_map(Member::segments) {
                if self.quorum.complete(segment.id) >= older.of(group)
                    && self.roster.takes_slices(now, segment.node)
                {
                    self.promptness.handle_sent(now, group, segment, batch.header.lsn);
                }
            }
        }
    }

    /// Whether commits have waited for the node, and it has not been prompt for long since.
    pub(super) fn has_delayed_commits(&self, now: Instant, node: NodeId) -> bool {
        self.roster.is_avoided(now + AVOIDED_WHILE_SLOW, node)
    }

    pub(super) fn judge_promptness(&mut self, now: Instant) {
        let Phase::Open(shipping) = &self.phase else { return };
        let layout = &self.state.layout;
        let is_up = |node| self.roster.condition(now, node) == Condition::Up;
        self.promptness.judge(now, layout, shipping.durable(), is_up);
        for &node in layout.nodes.keys() {
            let lateness = self.promptness.lateness(node);
            let has_delayed = self.has_delayed_commits(now, node);
            let syncs_slowly = self.roster.get(node).is_some_and(|it| it.slow_since.is_some());
            if lateness.is_some_and(|lateness| lateness.delays_commits || has_delayed) {
                self.roster.avoid_until(node, now + AVOIDED_AFTER_DELAYING);
            } else if lateness.is_some() || syncs_slowly {
                self.roster.avoid_until(node, now + AVOIDED_WHILE_SLOW);
            }
        }
        if self.relays_batches()
            && let Some(relays) = &mut self.relays
        {
            let is_lagging = |node| {
                self.promptness.is_lagging(node)
                    && self.promptness.has_prompt_neighbour(layout, node)
            };
            relays.replace_lagging(now, &self.roster, is_lagging);
        }
        // An echo tells a slow disk from a slow link or CPU. While leases are late, `slow_links` sends them.
        if !self.is_lease_late(now) {
            self.send_frames(self.echoes(now, self.promptness.suspects().take(MOST_ECHOES)));
        }
    }
}
