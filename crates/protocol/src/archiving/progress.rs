//! What the metadata remembers of an archive in a folder.
//!
//! A mount point keeps whatever was archived while its mount was away, under the same names as the real
//! archive. Only how far each has come tells them apart.

use serde::{Deserialize, Serialize};

use super::{Manifest, ManifestId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveProgress {
    pub timeline: u32,
    /// The first manifest that was recorded here.
    pub first: ManifestId,
    /// The newest manifest from before that one which the volume has gone on from.
    pub inherited: Option<ManifestId>,
    /// A manifest that has been published.
    pub reached: ManifestId,
}

impl ArchiveProgress {
    /// Says whether a folder with this last manifest can tell where the archive ends (R22). One that the volume
    /// has left for another cannot. One that was further on when the record began can, as its mount was late.
    pub fn may_end_at(self, last: Option<ManifestId>) -> bool {
        last >= Some(self.reached) || self.inherited < last && last < Some(self.first)
    }

    /// Returns the record as it is once `manifest` has been published. It never goes back.
    pub fn with(recorded: Option<Self>, timeline: u32, manifest: &Manifest) -> Self {
        let Manifest { id, previous, .. } = *manifest;
        match recorded {
            Some(later) if later.timeline > timeline => later,
            Some(same) if same.timeline == timeline => Self {
                inherited: same.inherited.max(previous.filter(|it| *it < same.first)),
                reached: same.reached.max(id),
                ..same
            },
            _ => Self { timeline, first: id, inherited: previous, reached: id },
        }
    }
}
