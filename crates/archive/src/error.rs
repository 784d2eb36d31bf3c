//! Why the archive could not do what was asked, sorted by what the caller does next.

use ledgerline_log::Lsn;

use crate::VolumeId;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The store failed several times, or refuses. The same call may succeed later.
    #[error("the archive cannot be reached: {0}")]
    Unavailable(String),
    /// The object is not there. If it was merged or has expired, a new catalog does without it.
    #[error("the archive's object {0} is missing")]
    Missing(String),
    /// The object, and what is wrong with it.
    #[error("the archive's object {0} is damaged: {1}")]
    Damaged(String, String),
    /// The operator has to give another key, or none.
    #[error("{0}")]
    Key(String),
    /// The archive does not hold what was asked for.
    #[error("{0}")]
    NotRestorable(String),
    /// The store lacks the timeline that the volume has recorded.
    #[error(
        "{0} lacks this volume's archive, {1}; mount the folder, or set `archive` to a new URL if it \
         is gone for good"
    )]
    Absent(String, VolumeId),
    /// The directory lacks the cluster's identity, so it may be a bare mount point.
    #[error(
        "{0} is not known as this cluster's archive; mount the directory, and if it is new, or was \
         written by an earlier release, run `ledgerline init-archive`"
    )]
    Uninitialized(String),
    /// The store has let a put replace an object.
    #[error(
        "the archive's store ignores `If-None-Match`, so two writers could mix their histories \
         there; set `archive` to a store that has conditional writes"
    )]
    Unconditional,
    /// The timeline's last term or manifest is not the writer's, so the writer has to resume again.
    #[error("the archive {0} has another writer, or has been emptied, put back or unmounted")]
    Displaced(VolumeId),
    /// Maintenance has to catch up before more log is published.
    #[error(
        "the archive's last {0} rounds have yet to be merged, and it takes no more until they are"
    )]
    Unmerged(usize),
    /// Nothing after this LSN can be trusted.
    #[error(
        "two histories of the volume have been written to this timeline, so nothing after LSN {0} \
         can be restored from it"
    )]
    Mixed(Lsn),
}

impl Error {
    /// Says whether one object is missing or damaged, which need not stop work on the others.
    pub(crate) fn is_of_an_object(&self) -> bool {
        matches!(self, Self::Missing(_) | Self::Damaged(..))
    }

    pub(crate) fn damaged(name: &str, why: impl ToString) -> Self {
        Self::Damaged(name.to_owned(), why.to_string())
    }
}
