//! What the holder knows of the witnesses to a change of voters (R13).

use std::collections::BTreeSet;

use ledgerline_host::Instant;

use super::{Holder, Phase};
use crate::NodeId;
use crate::doubt::Trust;
use crate::layout::{Seat, Seats, WRITE_QUORUM};
use crate::roster::{Condition, Contact};
use crate::status::{Blockage, Reason};
use crate::trust::generation::{Testimony, missing_witnesses, voters};
use crate::trust::lapse::Lapse;

impl Holder {
    /// The metadata store has just been found to name this claim.
    pub fn handle_store_answer(&mut self, now: Instant) {
        self.lapse.handle_store_answer(now);
    }

    /// If so, the epoch is to be given up, as only a recovery can judge the disks that answer.
    pub fn is_out_of_touch(&self, now: Instant) -> bool {
        self.lapse.is_overdue(now)
    }

    /// Whether the holder may make a batch durable, confirm a read, record a cut, or give an assignment.
    pub(super) fn is_entitled(&self) -> bool {
        self.witnesses.is_settled() && self.lapse.doubted_round().is_none()
    }

    /// Settles the recorded change of voters, if enough of the former ones have stored its generation.
    pub(super) fn count_witnesses(&mut self, now: Instant) {
        let mut witnesses = std::mem::take(&mut self.witnesses);
        witnesses.advance(|node, boot| self.testimony(now, node, boot));
        self.witnesses = witnesses;
        if let Some(round) = self.lapse.doubted_round() {
            let has_echoed =
                |seat: &&Seat| self.roster.get(seat.voter.node).is_some_and(|it| it.round > round);
            let has_four = |seats: &Seats| seats.iter().filter(has_echoed).count() >= WRITE_QUORUM;
            if self.state.layout.groups.iter().all(has_four) {
                self.lapse = Lapse::new(now);
            }
        }
    }

    /// A change that is recorded holds commits up until it is witnessed, so none is made in vain.
    pub(super) fn may_change_voters(&self, now: Instant) -> bool {
        self.is_entitled() && self.absent_witnesses(now).is_none()
    }

    /// The voters that the recorded change waits for, or else that the next one would.
    fn absent_witnesses(&self, now: Instant) -> Option<BTreeSet<NodeId>> {
        if !self.witnesses.is_settled() {
            let missing = self.witnesses.missing(|node, boot| self.testimony(now, node, boot));
            return Some(missing.unwrap_or_default());
        }
        missing_witnesses(&voters(&self.state.layout), |node| {
            // Most full disks can still overwrite their orders, and show it with their assignment.
            let can_store =
                |it: &&Contact| !it.health.disk_full || self.assignments.is_stored(node, it);
            let contact =
                self.roster.get(node).filter(|_| self.roster.answers(now, node)).filter(can_store);
            self.testimony(now, node, contact.map(|it| it.mark.boot))
        })
    }

    /// `boot` is the one that has stored the generation, if any has.
    fn testimony(&self, now: Instant, node: NodeId, boot: Option<u64>) -> Testimony {
        match boot.filter(|&boot| self.roster.is_current(node, boot)) {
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
            None if self.roster.condition(now, node) == Condition::Gone => Testimony::Gone,
            None => Testimony::Silent,
        }
    }

    /// Names the former voters, if the wait for a fourth copy is one for them.
    pub(super) fn witness_blockage(&self, now: Instant) -> Option<Blockage> {
        let layout = &self.state.layout;
        let is_ready = |group, seat: &Seat| {
            let target = self.phase.target().map(|it| it.of(group));
            seat.newcomer.zip(target).is_some_and(|(new, lsn)| {
                self.roster.answers(now, new.node) && self.quorum.complete(new.id) >= lsn
            })
        };
        let waiting = layout.iter().filter(|(group, seats)| {
            !self.witnesses.is_settled() || seats.iter().any(|seat| is_ready(*group, seat))
        });
        let groups = Vec::from_iter(waiting.map(|(group, _)| group));
        let absent =
            self.absent_witnesses(now).filter(|it| !it.is_empty() && !groups.is_empty())?;
        let names = absent.iter().filter_map(|node| Some(layout.nodes.get(node)?.name.clone()));
        let nodes = Vec::from_iter(BTreeSet::from_iter(names));
        Some(Blockage { reason: Reason::FormerVotersMissing, groups, nodes, doubt: None })
    }
}
