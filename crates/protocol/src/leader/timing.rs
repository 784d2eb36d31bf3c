//! Where the leader times its storage nodes, and what it does at once about the late ones.

use std::time::Duration;

use ledgerline_host::Instant;

use super::{Leader, Phase};
use crate::fleet::roster::Condition;
use crate::layout::Member;

/// A node that has lost all its busy seats is no longer timed. Were it given seats again at once, to even out
/// the load, commits would soon wait for it again.
const AVOIDED_AFTER_DELAYING: Duration = Duration::from_secs(300);
const AVOIDED_AFTER_LATENESS: Duration = Duration::from_secs(1);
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

    pub(super) fn judge_promptness(&mut self, now: Instant) {
        let Phase::Open(shipping) = &self.phase else { return };
        let layout = &self.state.layout;
        let is_up = |node| self.roster.condition(now, node) == Condition::Up;
        self.promptness.judge(now, layout, shipping.durable(), is_up);
        for &node in layout.nodes.keys() {
            match self.promptness.lateness(node) {
                Some(lateness) if lateness.delays_commits => {
                    self.roster.avoid_until(node, now + AVOIDED_AFTER_DELAYING);
                }
                Some(_) => self.roster.avoid_until(node, now + AVOIDED_AFTER_LATENESS),
                None if self.promptness.is_prompt(node) => self.roster.stop_avoiding(node),
                None => {}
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
            self.send_frames(self.echoes(now, self.promptness.late_nodes().take(MOST_ECHOES)));
        }
    }
}
