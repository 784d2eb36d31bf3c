//! Spares a healthy fleet's commits the planning of a layout at every review.
//!
//! Planning passes over every segment several times, and batches wait meanwhile. So once nothing has been
//! amiss for a while, a layout is planned only with the marks, about once a second. No promise rests on this
//! file: whatever it overlooks is planned for that much later.

use std::time::Duration;

use ledgerline_host::Instant;

use super::Leader;
use crate::fleet::standby::StandbyPolicy;
use crate::layout::Member;

/// This outlasts the graces that begin when the fleet changes, such as those for arrivals and for ties.
const CALM_AFTER: Duration = Duration::from_secs(5);

impl Leader {
    /// Whether this review should plan a layout, even though no marks are due.
    pub(super) fn needs_plan(&mut self, now: Instant) -> bool {
        if self.is_anything_amiss(now) {
            self.keep_planning(now);
        }
        now < self.due.calm
    }

    pub(super) fn keep_planning(&mut self, now: Instant) {
        self.due.calm = self.due.calm.max(now + CALM_AFTER);
    }

    fn is_anything_amiss(&self, now: Instant) -> bool {
        let (layout, roster) = (&self.state.layout, &self.roster);
        let is_well = |&node| {
            self.repair.is_usable(now, roster, node)
                && !roster.is_suspect(now, node)
                && roster.has_room_to_spare(node)
        };
        let wants_standbys = self.repair.policy().standbys == StandbyPolicy::Always;
        let is_moving =
            |it: &Member| it.learner.is_some() || it.standby.is_some() && !wants_standbys;
        !self.is_open()
            || !self.is_entitled()
            || self.promptness.are_commits_delayed()
            || self.lacks_groups()
            || self.wanted_room.bytes(now).max(self.lacked_room.bytes(now)) > 0
            || !layout.nodes.keys().all(is_well)
            || layout.groups.iter().flatten().any(is_moving)
    }
}
