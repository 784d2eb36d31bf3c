//! What the metadata remembers of an archive in a directory.
//!
//! A directory that is restored from an older copy has the archive's identity, and ends too early. It is
//! continued, but cannot tell a recovery where the archive ends (R22). This record shows such a copy.

use serde::{Deserialize, Serialize};

use super::ManifestId;
use crate::codec::is_default;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveProgress {
    pub timeline: u32,
    /// Only a release that wrote no identities set this, to the first manifest that it meant to publish.
    #[serde(default, skip_serializing_if = "is_default")]
    pub first: Option<ManifestId>,
    /// This is ignored. Stored values may have it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub inherited: Option<ManifestId>,
    /// A manifest that has been published, unless it is before `first`.
    pub reached: ManifestId,
}

impl ArchiveProgress {
    /// Says whether `reached` names a manifest, which only the directory that was then in use can have.
    pub fn has_published(self) -> bool {
        Some(self.reached) >= self.first
    }

    /// Returns the record as it is once `reached` has been published. It never goes back.
    pub fn with(recorded: Option<Self>, timeline: u32, reached: ManifestId) -> Self {
        match recorded {
            Some(later) if (later.timeline, later.reached) >= (timeline, reached) => later,
            Some(earlier) => Self { timeline, reached, ..earlier },
            None => Self { timeline, first: None, inherited: None, reached },
        }
    }
}
