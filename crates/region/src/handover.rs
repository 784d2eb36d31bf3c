//! The rules by which at most one region takes commits (R27). They do no I/O, and `tests/handovers.rs` checks them on a model.
//!
//! Suppose that west is lost, and east and north both follow it. Each is told to take over, and each offers the next
//! [`Handover`] of west's archive. East's is created, so north reads it and stays a standby. West, when it returns,
//! reads the same record and stops. If an operator later forces west to write, west adds a record, and east stops.
//!
//! So a region begins to take commits only once the last record names it, and it stops once it sees a later one.
//! `--force` may go on while the archive is out of reach. That region then offers its record later, and yields to any
//! takeover that the operator could not have known of. `lineage.rs` carries these rules over several moves.

use std::time::Duration;

use ledgerline_archive::Handover;
use ledgerline_log::Lsn;
use ledgerline_protocol::archiving::Successor;

use crate::{Manner, Standing, Upstream};

/// Why a standby may not take over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Objection {
    /// The source has stopped for this other cluster, or that has taken over.
    Rival(u64),
    /// The source takes no commits, so a claim on it would stop no writer.
    SourceFollows,
    /// The source has been told to write again, since the stop that the standby has.
    CalledOff,
}

/// Whether a source that is forced to write must first wait for the standbys' lease on its stop to end, given the
/// handovers in its archive, if it could add its own. A standby whose record came first may be just about to take over.
pub fn must_outwait(before: Option<&[Handover]>) -> bool {
    before.is_none_or(|decided| decided.iter().any(|handover| handover.successor().is_some()))
}

/// Returns the values that sequences skip besides their margins, if a rival may have drawn from them for this long.
pub(crate) fn drawn_in(time: Duration) -> u64 {
    /// More than the busiest sequence hands out.
    const VALUES_A_MILLISECOND: u64 = 100;
    u64::try_from(time.as_millis()).unwrap_or(u64::MAX).saturating_mul(VALUES_A_MILLISECOND)
}

/// Returns how many margins the sequences must skip, in a standby that takes over from a batch, or else in its source.
///
/// Every other region that went on from the same history, as `decided` shows, has skipped margins and drawn values beyond
/// them. A source that resumes allows for one such region even if it knows of none.
pub(crate) fn margins(standby: Option<(u64, Lsn)>, decided: &[Handover]) -> usize {
    let maker = |handover: &Handover| handover.successor().map(|it| it.cluster);
    let own = standby.map(|(cluster, _)| cluster);
    let others = decided.iter().rposition(|it| maker(it) != own).map_or(0, |last| last + 1);
    let is_in_history = |handover: &Handover| matches!(handover, Handover::Kept { after } if standby.is_none_or(|(_, from)| *after < from));
    let rivals = decided[..others].rsplit(is_in_history).next().unwrap_or_default();
    let beyond = |most: usize, maker: Option<u64>| most.max(maker.is_none().into()) + 1;
    beyond(rivals.iter().map(maker).fold(0, beyond), own)
}

impl Upstream {
    /// Returns what forbids this standby to take over, given the handovers in its source's archive.
    pub fn objection(
        &self,
        cluster: u64,
        manner: Manner,
        decided: &[Handover],
    ) -> Option<Objection> {
        let rival = |successor: Successor| (successor.cluster != cluster).then_some(successor);
        if manner.is_forced() {
            return None;
        } else if let Some(other) = self.stopped_for.and_then(rival) {
            return Some(Objection::Rival(other.cluster));
        } else if self.source_follows {
            return Some(Objection::SourceFollows);
        }
        if let Some(other) = decided.last().and_then(|last| last.successor()).and_then(rival) {
            return Some(Objection::Rival(other.cluster));
        }
        let is_called_off = manner != Manner::Disaster && self.is_called_off(cluster, decided);
        is_called_off.then_some(Objection::CalledOff)
    }

    /// Whether the source has gone back on the stop that this standby has.
    pub fn is_called_off(&self, cluster: u64, decided: &[Handover]) -> bool {
        let is_later =
            |it: &Handover| matches!(it, Handover::Kept { after } if *after >= self.position.lsn);
        self.is_handed_to(cluster) && decided.iter().any(is_later)
    }

    /// Whether the source stopped because of the standby's request, and so after that was made. It also stops for a record.
    pub fn has_stopped_on_request(&self) -> bool {
        self.stopped_for.is_some_and(|claim| claim.taken.is_none())
    }

    /// Returns the claim of a standby that takes over with the log that it has now.
    pub fn takeover(&self, cluster: u64) -> Successor {
        Successor { taken: Some(self.position.lsn), ..self.claim(cluster) }
    }
}

impl Standing {
    fn has_answered(&self, claim: Successor) -> bool {
        self.answered.iter().any(|answer| answer.answers(claim))
    }

    /// Returns a claim that obliges the volume to stop writing. One whose maker has taken over comes first.
    pub fn unanswered(&self, claims: &[Successor]) -> Option<Successor> {
        let open = claims.iter().copied().filter(|&claim| !self.has_answered(claim));
        open.min_by_key(|claim| claim.taken.is_none())
    }

    /// Notes that these claims, as far as they have come, are to stop the volume no more.
    pub fn answer(&mut self, claims: impl IntoIterator<Item = Successor>) {
        let open = Vec::from_iter(claims.into_iter().filter(|&claim| !self.has_answered(claim)));
        Successor::merge(&mut self.answered, open.into_iter().map(Successor::as_answer));
    }

    /// Notes that an operator has the volume write again, in spite of the claims and the handovers that it knows of.
    pub fn overrule(&mut self, claims: &[Successor], decided: &[Handover]) {
        self.answer(claims.iter().copied());
        self.answer(decided.iter().filter_map(|handover| handover.successor()));
    }

    /// Returns the record that a volume which takes commits, at this batch, owes its archive.
    pub fn owed(&self, position: Lsn, last: Option<Handover>) -> Option<Handover> {
        let is_over = matches!(last, Some(Handover::Taken(former)) if self.has_answered(former));
        is_over.then_some(Handover::Kept { after: position })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_region_skips_beyond_all_that_went_on_from_the_same_history() {
        let taken =
            |cluster| Handover::Taken(Successor { cluster, since: Lsn(1), taken: Some(Lsn(5)) });
        let (east, north, kept) = (taken(1), taken(2), Handover::Kept { after: Lsn(6) });
        assert_eq!(margins(Some((1, Lsn(5))), &[east, east]), 1);
        assert_eq!(margins(Some((2, Lsn(5))), &[east, north]), 2);
        assert_eq!(margins(Some((2, Lsn(5))), &[east, east, north]), 3);
        assert_eq!(margins(None, &[]), 2);
        assert_eq!(margins(None, &[east, north, kept]), 3);
        assert_eq!(margins(Some((1, Lsn(5))), &[kept, east]), 3);
        assert_eq!(margins(Some((2, Lsn(9))), &[east, kept, north]), 1);
    }
}
