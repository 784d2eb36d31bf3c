//! Gives a silent voter's seats to standbys before repair's grace is over, where that can do no harm.
//!
//! The grace keeps a node that only restarts from losing its seats, which costs copies and can leave its
//! neighbours in every group (R13). A ready standby needs no copy, and the unseated segment takes its place.
//! So if no node would be left in every group, commits need not wait. That holds for a leader that is still
//! recovering too, whose standbys begin to copy 0.3 s after its claim.

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::GroupId;
use ledgerline_log::port::Tails;

use super::membership::Changes;
use super::repair::{Repair, UNTYING_GROUPS, URGENT_GRACE};
use super::roster::UP_WITHIN;
use crate::layout::{COPIES, COPIES_PER_ZONE, Members, READ_QUORUM, WRITE_QUORUM};
use crate::recovery::Facts;
use crate::{Layout, NodeId};

/// Returns how long after its claim a leader of this fleet may first replace a voter. A predecessor that is
/// out of touch counts on that (R9), and would doubt restarts needlessly if it were shorter than it has to be.
/// So it is short only where zones are large enough for stand-ins to leave no tie.
pub fn least_term(layout: &Layout) -> Duration {
    let has_spares = layout.nodes.len() > COPIES / COPIES_PER_ZONE * UNTYING_GROUPS;
    if has_spares { UP_WITHIN } else { URGENT_GRACE }
}

pub struct StandIns<'a> {
    pub now: Instant,
    pub facts: Facts<'a>,
    pub repair: &'a Repair,
    /// A standby is ready if it has reached this.
    pub recent: &'a Tails,
    /// How long an answer may take before its relay is replaced. It grows with commits' waits.
    pub patience: Duration,
}

impl StandIns<'_> {
    /// Makes learners of standbys in `next`, one in each group that has three answering voters.
    /// Returns the nodes whose seats they are to take.
    pub fn plan(&self, next: &mut Layout, changes: &Changes) -> BTreeSet<NodeId> {
        // The change needs four witnesses in some group, and a silent node still counts as one elsewhere.
        let has_witnesses = next.groups.iter().any(|it| self.answering(it) >= WRITE_QUORUM);
        let is_old_enough = self.repair.has_outlasted_grace(self.now)
            || self.repair.has_outlasted_least_term(self.now);
        if !has_witnesses || !is_old_enough {
            return BTreeSet::new();
        }
        let short = next.iter().filter(|&(group, members)| {
            self.answering(members) == READ_QUORUM
                && !changes.contains(group)
                && members.iter().all(|member| member.learner.is_none())
        });
        let moves = Vec::from_iter(short.filter_map(|(group, _)| self.choose(next, group)));
        if moves.is_empty() || self.would_tie(next, &moves) {
            return BTreeSet::new();
        }
        tracing::info!(groups = moves.len(), "standbys take the seats of silent voters");
        let begin = |Move { group, seat, standby }| {
            let members = &mut next.groups[group.index()];
            members[seat].learner = members[standby].standby.take();
            members[seat].voter.node
        };
        moves.into_iter().map(begin).collect()
    }

    fn is_silent(&self, node: NodeId) -> bool {
        self.facts.roster.is_suspect(self.now, node)
    }

    fn answering(&self, members: &Members) -> usize {
        members.iter().filter(|member| !self.is_silent(member.voter.node)).count()
    }

    fn choose(&self, layout: &Layout, group: GroupId) -> Option<Move> {
        let members = &layout.groups[group.index()];
        let is_ready = |&at: &usize| {
            members[at].standby.is_some_and(|standby| {
                !self.is_silent(standby.node)
                    && self.repair.is_usable(self.now, self.facts.roster, standby.node)
                    && self.facts.quorum.complete(standby.id) >= self.recent.of(group)
            })
        };
        // A dead relay hides sound nodes for one patience, and their answers by the next may take another.
        let is_lost = |node| {
            self.is_silent(node)
                && self.facts.roster.is_absent_for(self.now, node, 2 * self.patience)
        };
        (0..COPIES).filter(|&seat| is_lost(members[seat].voter.node)).find_map(|seat| {
            let standby = [seat].into_iter().chain(layout.sibling(members, seat)).find(is_ready)?;
            Some(Move { group, seat, standby })
        })
    }

    /// Empty groups cannot end a tie while the silent node is needed for them, so none may arise or remain.
    fn would_tie(&self, layout: &Layout, moves: &[Move]) -> bool {
        let mut seated = layout.clone();
        for &Move { group, seat, standby } in moves {
            let members = &mut seated.groups[group.index()];
            members[seat].voter = members[standby].standby.expect("it was chosen as ready");
        }
        let before = layout.in_every_group();
        seated.in_every_group().iter().any(|node| !before.contains(node))
            || self.repair.is_tied(self.now, &seated, self.facts.roster)
    }
}

/// The places, among a group's members, of a silent voter and of the standby that replaces it.
struct Move {
    group: GroupId,
    seat: usize,
    standby: usize,
}
