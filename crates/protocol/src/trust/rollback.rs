//! Noticing that the metadata store, perhaps with some disks, has been put back to an old copy (R13).
//!
//! The signs rest on what never happens otherwise: the store never goes backwards, a cut is never below a
//! durable point, and histories never fork. [`crate::trust::dispute`] has the one fork that need be no loss.

use std::fmt;

use ledgerline_log::{Epoch, Lsn};
use serde::{Deserialize, Serialize};

use crate::history::Cut;
use crate::message::AssignmentId;
use crate::metadata::VolumeState;
use crate::{Generation, History, NodeId};

/// How far the metadata had come at some time. Nodes hear only of what has been recorded, so no part
/// of what a node has seen is above what a later read of the store returns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Revision {
    pub epoch: Epoch,
    pub cuts: u32,
    pub layout_version: u64,
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub generation: Generation,
}

/// The store holds less than it once did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OldMetadata {
    pub stored: Revision,
    pub seen: Revision,
}

/// A disk holds a durable log that the volume has gone on without.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LostCommits {
    pub disk: NodeId,
    /// The highest durable point that the disk was told. Later batches may have been durable too.
    pub durable: Lsn,
    /// Where the volume parted from the disk's log.
    pub cut: Cut,
    /// An operator knows, and lets the disk go.
    pub acknowledged: bool,
}

impl Revision {
    pub fn new(epoch: Epoch, history: &History, layout_version: u64) -> Self {
        Self { epoch, cuts: history.length(), layout_version, ..Self::default() }
    }

    pub fn of(state: &VolumeState) -> Self {
        let generation = state.generation;
        Self { generation, ..Self::new(state.epoch, &state.history, state.layout.version) }
    }

    /// The higher of each part. Of two generations with one number, it has that of `other`.
    pub fn join(self, other: Self) -> Self {
        let is_behind = self.generation.misses(other.generation);
        Self {
            epoch: self.epoch.max(other.epoch),
            cuts: self.cuts.max(other.cuts),
            layout_version: self.layout_version.max(other.layout_version),
            generation: if is_behind { other.generation } else { self.generation },
        }
    }
}

impl OldMetadata {
    /// Says whether `stored` holds less than was `seen`, which must have been known before the read
    /// of `stored` began.
    pub fn find(seen: Revision, stored: &VolumeState) -> Option<Self> {
        let stored = Revision::of(stored);
        (stored.join(seen) != stored).then_some(Self { stored, seen })
    }

    /// Says whether a store without a volume is from before the one in which a disk has served. Until there
    /// is a volume, only a restore gives a disk a cut: one, at the origin's batch, and no later epoch.
    pub fn find_without_volume(seen: Revision, history: &History) -> Option<Self> {
        let has_served = match history.cuts() {
            [] => false,
            [cut] => cut.at == Lsn::ZERO || seen.epoch > cut.epoch,
            _ => true,
        };
        has_served.then_some(Self { stored: Revision::default(), seen })
    }

    /// Whether a node was assigned a layout that the store has forgotten, however far recoveries
    /// have counted the version up since.
    pub fn find_forgotten(assigned: AssignmentId, stored: &VolumeState) -> Option<Self> {
        let is_inherited = assigned.epoch <= stored.history.cuts().last()?.epoch;
        (is_inherited && assigned.layout_version > stored.inherited_layout?)
            .then(|| Self::forgetting(assigned, stored))
    }

    /// Changes that were made to an old copy bring it no nearer, so `seen` is put above them.
    pub(crate) fn forgetting(assigned: AssignmentId, stored: &VolumeState) -> Self {
        let stored = Revision::of(stored);
        let layout_version = assigned.layout_version.max(stored.layout_version + 1);
        Self { stored, seen: Revision { layout_version, ..stored } }
    }
}

impl LostCommits {
    /// Holds a disk's own history, and the durable point that it was told under that history,
    /// against the volume's history.
    pub fn find(disk: NodeId, durable: Lsn, own: &History, volume: &History) -> Option<Self> {
        let cut = own.fork(volume).or(volume.annulled_by(durable))?;
        Some(Self { disk, durable, cut, acknowledged: false })
    }
}

impl fmt::Display for Revision {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "epoch {}, cut {}, layout {}", self.epoch.0, self.cuts, self.layout_version)?;
        match self.generation {
            Generation { number: 0, .. } => Ok(()),
            Generation { number, claim } => write!(f, ", generation {number} ({claim:08x})"),
        }
    }
}

impl fmt::Display for OldMetadata {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { stored, seen } = self;
        write!(f, "the metadata store is an old copy: it is at {stored}, but once reached {seen}")
    }
}

impl fmt::Display for LostCommits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (durable, Cut { epoch, at, .. }) = (self.durable, self.cut);
        if durable == Lsn::ZERO {
            return write!(
                f,
                "a disk has a later epoch's log, but epoch {} went on from {at}",
                epoch.0
            );
        }
        write!(f, "the log was durable up to {durable}, but epoch {} went on from {at}", epoch.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn history(cuts: &[(u32, &str)]) -> History {
        let mut history = History::default();
        for (epoch, at) in cuts {
            history.push(Cut { epoch: Epoch(*epoch), at: at.parse().unwrap(), ..Cut::default() });
        }
        history
    }

    #[test]
    fn commits_are_lost_if_a_cut_is_below_a_durable_point_or_the_histories_fork() {
        let lost_at = |durable: &str, own: &History, volume: &History| {
            let lost = LostCommits::find(NodeId(1), durable.parse().unwrap(), own, volume);
            lost.map(|lost| lost.cut.at.to_string())
        };
        let (first, second) = (history(&[(1, "0/0")]), history(&[(1, "0/0"), (2, "1/7")]));
        assert_eq!(lost_at("1/7", &first, &second), None);
        assert_eq!(lost_at("1/8", &first, &second).as_deref(), Some("1/7"));
        assert_eq!(lost_at("2/5", &second, &first), None);
        let forked = history(&[(1, "0/0"), (2, "1/9")]);
        assert_eq!(lost_at("2/5", &forked, &second).as_deref(), Some("1/7"));
    }
}
