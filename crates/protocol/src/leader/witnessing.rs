//! What shows the leader that it has no rival: the witnesses to a change of voters (R13), and the echoes
//! that follow a fence or a restart (R9).

use std::collections::BTreeSet;

use ledgerline_host::Instant;

use super::{Leader, Phase};
use crate::fleet::roster::{Condition, Contact};
use crate::layout::{Member, Members, READ_QUORUM, Segment};
use crate::metadata::VolumeState;
use crate::status::{Blockage, Doubt, Reason};
use crate::trust::doubt::{OLD_DISKS, Trust};
use crate::trust::fence::Need;
use crate::trust::generation::{
    Testimony, missing_witnesses, suffice_for_writer, voters, would_know_a_rival,
};
use crate::trust::votes::{self, Shortfall, Tally};
use crate::{BootNumber, NodeId};

impl Leader {
    /// Takes note that the metadata store still names this leader.
    pub fn handle_store_answer(&mut self, now: Instant) {
        self.lapse.handle_store_answer(now);
    }

    /// Only a voter can stand in for one that a successor has fenced. Before the first cut, every boot is
    /// new, and no commit has been made.
    pub(super) fn doubt_restart(&mut self, now: Instant, node: NodeId, trust: Trust) {
        let VolumeState { layout, former_voters, history, .. } = &self.state;
        let is_voter = layout.groups.iter().flatten().any(|member| member.voter.node == node)
            || former_voters.iter().any(|group| group.contains(&node));
        let is_proven = trust == Trust::Restarted && !self.lapse.has_lapsed(now);
        if is_voter && !is_proven && !history.cuts().is_empty() {
            self.restarts.handle_boot(node, trust, self.rounds.latest());
            self.due.heartbeat = now;
        }
    }

    /// Names the restarted disks, if an operator's word for them would end the wait.
    pub(super) fn restart_blockage(&self) -> Option<Blockage> {
        if !self.restarts.is_in_doubt() {
            return None;
        }
        let (layout, roster) = (&self.state.layout, &self.roster);
        let trust = |node| self.restarts.trust(node, roster);
        let former = self.witnesses.former();
        let doubt = votes::doubt_by(layout, voters(layout).union(former), roster, trust)?;
        let shortfall = |group: &_| Tally::by(group, roster, trust).shortfall();
        if voters(layout).union(former).any(|it| shortfall(it) == Some(Shortfall::Unreachable)) {
            return None;
        }
        let waits = |members: &Members| {
            !former.is_empty() || shortfall(&members.map(|it| it.voter.node)).is_some()
        };
        let groups = layout.iter().filter(|(_, members)| waits(members)).map(|(id, _)| id);
        let reason = if doubt.old.is_empty() { Reason::DoubtfulDisks } else { Reason::OldDisks };
        let blockage =
            Blockage::new(reason, layout, groups.collect(), |_, it| trust(it.node).is_none())?;
        Some(Blockage { doubt: Some(doubt), ..blockage })
    }

    /// Whether the leader may record a cut, give an assignment, or change voters.
    pub(super) fn is_entitled(&self) -> bool {
        self.witnesses.is_settled() && !self.restarts.is_in_doubt()
    }

    pub(super) fn check_fence(&mut self, now: Instant) {
        let Phase::Recovering(recovery) = &mut self.phase else { return };
        let (layout, round) = (&self.state.layout, self.rounds.latest());
        match self.fence_check.advance(now, recovery, layout, &self.roster, round) {
            Some(Need::Round) => self.heartbeat(now),
            Some(Need::NewReports) => {
                tracing::info!("nodes have stopped since they reported; fencing afresh");
                recovery.fence_afresh();
            }
            None => {}
        }
    }

    /// Settles the recorded change of voters, if enough of the former ones have stored its generation.
    pub(super) fn count_witnesses(&mut self, now: Instant) {
        if self.restarts.is_in_doubt() {
            self.restarts.advance(&self.state.layout, self.witnesses.former(), &self.roster);
            // Until the marks say that those boots are checked, a successor would doubt them.
            if !self.restarts.is_in_doubt() {
                self.due.marks = now;
            }
        }
        if !self.witnesses.is_settled()
            && self
                .witnesses
                .missing(self.is_open(), |node, boot| self.testimony(now, node, boot))
                .is_none()
        {
            self.witnesses.settle();
            self.quorum.set_layout(&self.state.layout);
        }
    }

    /// A change that is recorded cannot be taken back, and a successor would wait for its witnesses.
    pub(super) fn may_change_voters(&self, now: Instant) -> bool {
        let one_group_suffices = || {
            let expected = |node| self.expected_testimony(now, node);
            self.is_open() && suffice_for_writer(&voters(&self.state.layout), expected)
        };
        self.is_entitled()
            && self.fence_check.has_passed()
            && (self.absent_witnesses(now).is_none() || one_group_suffices())
    }

    /// A group with too few voters to recover from keeps its seats, whatever other groups do.
    pub(super) fn may_reseat(&self, now: Instant, members: &Members) -> bool {
        let voters = members.map(|member| member.voter.node);
        would_know_a_rival(&voters, |node| self.expected_testimony(now, node))
    }

    /// The voters that the recorded change waits for, or else that the next one would.
    fn absent_witnesses(&self, now: Instant) -> Option<BTreeSet<NodeId>> {
        if !self.witnesses.is_settled() {
            let missing = self
                .witnesses
                .missing(self.is_open(), |node, boot| self.testimony(now, node, boot));
            return Some(missing.unwrap_or_default());
        }
        missing_witnesses(&voters(&self.state.layout), |node| self.expected_testimony(now, node))
    }

    /// What the node would count for in a change that was recorded now.
    fn expected_testimony(&self, now: Instant, node: NodeId) -> Testimony {
        // Most full disks can still overwrite their hard state, and show it with their assignment.
        let can_store =
            |it: &&Contact| !it.health.disk_full || self.assignments.is_stored(node, it);
        let contact =
            self.roster.get(node).filter(|_| self.roster.answers(now, node)).filter(can_store);
        self.testimony(now, node, contact.map(|it| it.mark.boot))
    }

    /// `boot` is the one that has stored the generation, if any has.
    fn testimony(&self, now: Instant, node: NodeId, boot: Option<BootNumber>) -> Testimony {
        match boot.filter(|&boot| self.roster.is_current(node, boot) && !self.restarts.doubts(node))
        {
            // Our cut has allowed for old disks among our own voters, but not among a predecessor's.
            Some(_) if !self.is_change_inherited() => Testimony::Proven,
            Some(boot) => {
                let report = match &self.phase {
                    Phase::Recovering(recovery) => recovery.report(node),
                    Phase::Open(_) => None,
                };
                // A boot since the report has been held against all that the node told us before.
                let reported =
                    report.map(|it| self.roster.trust(node, it.boot.number, it.continuity));
                let is_proven = matches!(reported, Some(Trust::Whole | Trust::Restarted))
                    || !self.roster.is_doubtful(node, boot);
                if is_proven { Testimony::Proven } else { Testimony::Doubtful }
            }
            None if self.is_lost_witness(now, node) => Testimony::Gone,
            None => Testimony::Silent,
        }
    }

    /// A replaced disk must still be away once the others are fenced, or a rival could check it again.
    /// Its replacement shows that by storing the generation. Before a change, its answers foretell it.
    fn is_lost_witness(&self, now: Instant, node: NodeId) -> bool {
        let stands_in = |new| match self.witnesses.is_settled() {
            true => self.roster.answers(now, new),
            false => self.witnesses.stored_by(new).is_some(),
        };
        let is_replaced = || {
            let entry = self.registrations.get(&self.state.layout.nodes[&node].name);
            entry.is_some_and(|it| it.has_lost(node, stands_in))
        };
        self.roster.condition(now, node) == Condition::Gone
            && self.roster.get(node).is_some_and(|it| it.condemned || is_replaced())
    }

    fn is_change_inherited(&self) -> bool {
        !self.witnesses.is_settled() && self.state.generation.claim != self.view().claim
    }

    /// Names the former voters, if the wait for a fourth copy is one for them.
    pub(super) fn witness_blockage(&self, now: Instant) -> Option<Blockage> {
        let layout = &self.state.layout;
        let is_ready = |group, member: &Member| {
            let target = self.phase.target().map(|it| it.of(group));
            member.learner.zip(target).is_some_and(|(new, lsn)| {
                self.roster.answers(now, new.node) && self.quorum.complete(new.id) >= lsn
            })
        };
        let waiting = layout.iter().filter(|(group, members)| {
            !self.witnesses.is_settled() || members.iter().any(|member| is_ready(*group, member))
        });
        let groups = Vec::from_iter(waiting.map(|(group, _)| group));
        let absent =
            self.absent_witnesses(now).filter(|it| !it.is_empty() && !groups.is_empty())?;
        let names = absent.iter().filter_map(|node| Some(layout.nodes.get(node)?.name.clone()));
        let nodes = Vec::from_iter(BTreeSet::from_iter(names));
        let doubt = self.doubt_of_witnesses(now);
        let reason =
            if doubt.is_some() { Reason::DoubtfulDisks } else { Reason::FormerVotersMissing };
        let is_copying = |group, member: &Member| {
            let is_moving = |new: Segment| {
                self.roster.answers(now, new.node) && self.roster.stuck_for(now, new).is_none()
            };
            member.learner.is_some_and(is_moving) && !is_ready(group, member)
        };
        let is_progressing = self.expects_witnesses(now)
            || (layout.iter())
                .any(|(group, members)| members.iter().any(|member| is_copying(group, member)));
        Some(Blockage { reason, groups, nodes, doubt, is_progressing })
    }

    /// Whether the nodes that answer are enough for the recorded change, or else for the next one.
    fn expects_witnesses(&self, now: Instant) -> bool {
        if self.witnesses.is_settled() {
            return self.may_change_voters(now);
        }
        let expected = |node, stored: Option<BootNumber>| match stored {
            Some(_) => self.testimony(now, node, stored),
            None => self.expected_testimony(now, node),
        };
        self.witnesses.missing(self.is_open(), expected).is_none()
    }

    /// Names the doubtful witnesses, if an operator's word for them would settle the change.
    fn doubt_of_witnesses(&self, now: Instant) -> Option<Doubt> {
        let believed = |node, boot| match self.testimony(now, node, boot) {
            Testimony::Doubtful => Testimony::Proven,
            other => other,
        };
        if self.witnesses.is_settled() || self.witnesses.missing(self.is_open(), believed).is_some()
        {
            return None;
        }
        let doubtful = self.state.layout.nodes.iter().filter(|&(&id, _)| {
            self.testimony(now, id, self.witnesses.stored_by(id)) == Testimony::Doubtful
        });
        let doubtful = BTreeSet::from_iter(doubtful.map(|(_, node)| node.name.clone()));
        Some(Doubt {
            replies: READ_QUORUM,
            needed: READ_QUORUM + OLD_DISKS,
            doubtful: Vec::from_iter(doubtful),
            old: Vec::new(),
            emptied: Vec::new(),
        })
    }
}
