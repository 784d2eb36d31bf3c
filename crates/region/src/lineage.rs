//! The archives through which the right to take commits has come to a volume (R27). These rules do no I/O.
//!
//! Suppose that west hands over to east, and east to north. If west is then forced to write, it can say so only in its own
//! archive, since it has never heard of north. So north inherits east's place in that archive, and watches it as east did.
//!
//! Start at the first region's archive, and follow the last handover of each to the next. That path ends at one region.
//! A region takes commits only while every handover on its own path is the last, and `--force` renews those that are not.
//! So two regions that both write disagree on the last handover of some archive, and one stops when it reads that.

use ledgerline_archive::Handover;
use ledgerline_log::{Lsn, PageId};
use ledgerline_protocol::archiving::Successor;
use ledgerline_protocol::codec;
use serde::{Deserialize, Serialize};

use crate::{Duty, Source, Standing, Upstream};

/// One of the engine's reserved pages. Release 0.3.0 never reads it, and would refuse a new field on the standing's page.
pub const LINEAGE_PAGE: PageId = PageId(11);
/// The record must fit its page, so beyond this size the oldest predecessors are forgotten. That takes some thirty regions.
const MOST_BYTES: usize = 7000;

/// The part of a [`Standing`] that has a page of its own. Unless it is empty, each batch that writes the one writes the other.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Lineage {
    /// Oldest first, with one for each cluster, but none for the volume's own, or for the source that its duty names.
    pub predecessors: Vec<Predecessor>,
    /// The time from which a rival may have gone on from the same history, for a resumption or a takeover without `as_of`.
    pub parted_at: Option<i64>,
    /// The values that sequences have skipped in this history, at least, over all its promotions and resumptions.
    #[serde(default)]
    pub skipped: u64,
}

/// A cluster whose log this volume's goes on from, directly or through others.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Predecessor {
    pub source: Source,
    /// The takeover that must be the last handover in its archive. `None` means that nobody on this path has taken over yet.
    pub takeover: Option<Successor>,
    /// The time up to which that takeover had its commits.
    pub as_of: Option<i64>,
}

/// What a region that takes commits makes of a predecessor's handovers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Title {
    Holds,
    /// The takeover was made without a record, which the region is now to offer.
    Unrecorded,
    /// The region is to stop, since this cluster takes commits in its place.
    Lost(u64),
}

impl Upstream {
    /// Returns the source as the predecessor of a standby that takes over with the log that it has now.
    pub fn as_predecessor(&self, cluster: u64) -> Predecessor {
        let takeover = Some(self.takeover(cluster));
        Predecessor { source: self.source.clone(), takeover, as_of: self.as_of }
    }
}

impl Predecessor {
    /// Says whether the region may take commits, given all the handovers in this predecessor's archive.
    pub fn title(&self, decided: &[Handover]) -> Title {
        let lost_to_it = Title::Lost(self.source.cluster());
        let Some(own) = self.takeover else { return lost_to_it };
        let was_recorded = decided.contains(&Handover::Taken(own));
        match decided.last() {
            Some(&Handover::Taken(last)) if last == own => Title::Holds,
            Some(&Handover::Taken(last)) if was_recorded || !own.covers(last) => {
                Title::Lost(last.cluster)
            }
            Some(Handover::Kept { .. }) if was_recorded => lost_to_it,
            _ => Title::Unrecorded,
        }
    }

    /// Whether this predecessor's own record shows that it takes commits, and that the takeover will not stop it.
    /// Release 0.3.0 makes no handover when it is forced to write, so its log is the only sign.
    pub fn is_overruled_by(&self, theirs: &Standing) -> bool {
        matches!(theirs.duty, Duty::Writes(_) | Duty::Promotes(_))
            && self.takeover.is_some_and(|takeover| theirs.unanswered(&[takeover]).is_none())
    }

    /// Names a new takeover by `cluster`, which is forced to write at its own batch `position`. Nobody has answered that yet.
    pub fn renew(&mut self, cluster: u64, position: Lsn) {
        // Zero would read as a mere request, in the predecessor's list of answers.
        let taken = self.takeover.and_then(|takeover| takeover.taken).or(Some(Lsn(1)));
        self.takeover = Some(Successor { cluster, since: position, taken });
    }
}

impl Lineage {
    fn put(&mut self, predecessor: Predecessor) {
        let cluster = predecessor.source.cluster();
        match self.predecessors.iter_mut().find(|it| it.source.cluster() == cluster) {
            Some(known) if *known == predecessor => return,
            Some(known) => *known = predecessor,
            None => self.predecessors.push(predecessor),
        }
        while self.bytes() > MOST_BYTES {
            self.predecessors.remove(0);
        }
    }

    fn bytes(&self) -> usize {
        let mut value = Vec::new();
        codec::write_tagged(&mut value, self);
        value.len()
    }
}

impl Standing {
    /// Returns every archive in which a later handover would replace this volume, if it took commits.
    pub fn predecessors(&self) -> Vec<Predecessor> {
        let mut lineage = self.lineage.clone();
        match (&self.duty, self.duty.upstream()) {
            (Duty::Follows(Upstream { source, .. }), _) => {
                lineage.put(Predecessor { source: source.clone(), takeover: None, as_of: None });
            }
            (_, Some(upstream)) => lineage.put(upstream.as_predecessor(self.cluster)),
            (_, None) => {}
        }
        lineage.predecessors
    }

    /// Moves to the next duty. A volume that stops keeps its promotion, since it may be forced to write again.
    pub fn assume(&mut self, duty: Duty) {
        if matches!(duty, Duty::Stopped(_)) {
            self.lineage.predecessors = self.predecessors();
        }
        self.duty = duty;
        self.prune_lineage();
    }

    /// Leaves this volume out of its lineage, and the source that its duty names.
    pub(crate) fn prune_lineage(&mut self) {
        let source = self.duty.upstream().map(|upstream| upstream.source.cluster());
        let is_other = |cluster| cluster != self.cluster && Some(cluster) != source;
        self.lineage.predecessors.retain(|it| is_other(it.source.cluster()));
    }

    /// Whether a source's record names an archive that this standby of it would not watch.
    pub(crate) fn lacks_a_predecessor_of(&self, theirs: &Standing) -> bool {
        let known = self.lineage.predecessors.iter().map(|it| it.source.cluster());
        let known = Vec::from_iter(known.chain([self.cluster]));
        theirs.predecessors().iter().any(|it| !known.contains(&it.source.cluster()))
    }

    /// Takes over what a source's record says of its predecessors, for a standby of that source.
    pub fn inherit(&mut self, source: &Source, theirs: &Standing) {
        if theirs.cluster != source.cluster() {
            return;
        }
        self.lineage.skipped = self.lineage.skipped.max(theirs.lineage.skipped);
        for predecessor in theirs.predecessors() {
            if predecessor.source.cluster() == self.cluster {
                // This volume follows that takeover, which must not stop it once it has been promoted in turn.
                self.answer(predecessor.takeover);
            } else {
                self.lineage.put(predecessor);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_standby_lacks_its_sources_predecessors_until_it_inherits_but_never_lacks_itself() {
        let source =
            |cluster| Source { url: "x".into(), key_file: None, volume: format!("{cluster:x}-1") };
        let mut theirs = Standing::ordinary(2);
        theirs.lineage.put(Predecessor { source: source(1_u64), takeover: None, as_of: None });
        assert!(!Standing::ordinary(1).lacks_a_predecessor_of(&theirs));
        let mut standby = Standing::ordinary(3);
        assert!(standby.lacks_a_predecessor_of(&theirs));
        standby.inherit(&source(2), &theirs);
        assert!(!standby.lacks_a_predecessor_of(&theirs));
    }

    #[test]
    fn a_lineage_of_any_length_fits_its_page_and_keeps_the_latest_predecessors() {
        let mut lineage = Lineage::default();
        for cluster in 1..=20 {
            let volume = format!("{cluster:x}-1");
            let source =
                Source { url: "x".repeat(crate::MOST_SOURCE_BYTES), key_file: None, volume };
            lineage.put(Predecessor { source, takeover: None, as_of: None });
        }
        assert_eq!(lineage.predecessors.last().unwrap().source.cluster(), 20);
        let standing = Standing { lineage, ..Standing::ordinary(99) };
        let changes = standing.to_changes();
        let records =
            changes.iter().map(|(page, change)| ledgerline_log::Record { page: *page, change });
        assert_eq!(Standing::of_records(&Vec::from_iter(records)), Some(Ok(Some(standing))));
    }
}
