//! What the metadata remembers of an archive in a folder.
//!
//! A mount point keeps whatever was archived while its mount was away, under the same names as the real
//! archive. Only where each ends tells them apart.
//!
//! **The archive is the first folder that the volume found an archive in,** since this record began. Until there
//! is one, it is the empty folder that the volume began in.

use ledgerline_log::{Epoch, Lsn};
use serde::{Deserialize, Serialize};

use super::{Manifest, ManifestId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveProgress {
    pub timeline: u32,
    /// The first manifest that was recorded in the folder. No other folder has been published to since.
    pub first: ManifestId,
    /// Where the folder ended before that, unless it was empty.
    pub inherited: Option<ManifestId>,
    /// A manifest that has been published. It is before `first` while that may not have been.
    pub reached: ManifestId,
}

/// What a folder is to the volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// The archive, with all that is recorded.
    Current,
    /// An older copy of the archive.
    PutBack,
    /// An archive from before the volume began in an empty folder. Its mount was late, so it takes over.
    Found,
    /// It ends before the record began, as a still older copy does, and leftovers may.
    Earlier,
    /// Some other folder.
    Stray,
}

impl ArchiveProgress {
    /// Judges a folder by its last manifest.
    pub fn standing(self, last: Option<ManifestId>) -> Standing {
        let is_as_found = last == self.inherited;
        if last >= Some(self.reached.max(self.first)) || is_as_found && self.reached < self.first {
            Standing::Current
        } else if last >= Some(self.first) || is_as_found {
            Standing::PutBack
        } else if self.inherited.is_none() {
            Standing::Found
        } else if last < self.inherited {
            Standing::Earlier
        } else {
            Standing::Stray
        }
    }

    /// Returns what to record before `manifest` is published, if it is a folder's first. Afterwards the folder no
    /// longer shows where it ended, and a crash may come between the two.
    pub fn before(recorded: Option<Self>, timeline: u32, manifest: &Manifest) -> Option<Self> {
        let next = Self::with(recorded, timeline, manifest);
        let none = ManifestId { lsn: Lsn::ZERO, epoch: Epoch::default(), round: 0 };
        let is_first =
            recorded.is_none_or(|it| (it.timeline, it.first) != (next.timeline, next.first));
        is_first.then_some(Self { reached: none, ..next })
    }

    /// Returns the record as it is once `manifest` has been published. It never goes back.
    pub fn with(recorded: Option<Self>, timeline: u32, manifest: &Manifest) -> Self {
        let Manifest { id, previous, .. } = *manifest;
        match recorded {
            Some(later) if (later.timeline, later.reached) >= (timeline, id) => later,
            Some(same)
                if same.timeline == timeline && same.standing(previous) != Standing::Found =>
            {
                Self { reached: id, ..same }
            }
            _ => Self { timeline, first: id, inherited: previous, reached: id },
        }
    }
}
