//! Whose echoes the leader would count as a confirmation of its epoch (R11).

use ledgerline_host::Instant;
use ledgerline_log::GroupId;

use super::Leader;
use crate::NodeId;
use crate::layout::COPIES;
use crate::reads::confirmation::{Panel, Panelist};

impl Leader {
    /// The panel as of now. It may change with any reply or tick, and must be put to use before the
    /// actions that came of those are carried out.
    pub fn panel(&self, now: Instant) -> Panel {
        let sets: Vec<_> = self.quorum.voter_sets(self.panel_group).collect();
        let mut panelists: Vec<_> =
            sets.iter().flatten().filter_map(|&node| self.panelist(now, node)).collect();
        panelists.sort_unstable_by_key(|it| it.node);
        panelists.dedup();
        Panel { view: self.view(), sets, panelists }
    }

    /// R9: only a boot that has passed this leader's check, and that it does not doubt, is asked.
    fn panelist(&self, now: Instant, node: NodeId) -> Option<Panelist> {
        let is_trusted = self.roster.answers(now, node) && !self.restarts.doubts(node);
        let mark = self.roster.get(node).filter(|_| is_trusted)?.mark;
        Some(Panelist { node, boot: mark.boot, position: mark.position })
    }

    /// Any group can confirm the epoch. The choice stays while no other answers better, as a new one
    /// needs new connections.
    pub(super) fn choose_panel(&mut self, now: Instant) {
        let is_heard = |node: &NodeId| {
            self.roster.has_just_answered(now, *node) && !self.restarts.doubts(*node)
        };
        let heard = |group: &GroupId| {
            self.quorum.voter_sets(*group).map(|set| set.into_iter().filter(is_heard).count()).min()
        };
        if heard(&self.panel_group) < Some(COPIES) {
            let groups = self.state.layout.iter().map(|(group, _)| group);
            let best = groups.chain([self.panel_group]).max_by_key(heard);
            self.panel_group = best.expect("the present choice is among them");
        }
    }
}
