//! What can go wrong, sorted by what the caller does next.

use std::time::Duration;

use ledgerline_log::Malformed;
use ledgerline_log::port::ReadError;
use ledgerline_memory::Exhausted;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    // Go to another node.
    /// 25006
    #[error("this node is not the writer")]
    ReadOnly,
    /// 57P03. `lag` is `None` if this node has not yet heard from a writer.
    #[error("this replica is too far behind the writer")]
    Stale { lag: Option<Duration> },
    /// 57P03. The writer's lease has run out (R11).
    #[error("too few storage nodes answer to confirm that this node is still the writer")]
    Unconfirmed,
    /// 40001. The transaction has not committed, and never will.
    #[error("this node stopped being the writer")]
    Deposed,

    // Find out what happened.
    /// 08007
    #[error("this node stopped being the writer before the commit was known to be durable")]
    OutcomeUnknown,

    // Run the transaction again.
    /// 40001
    #[error("could not serialize access due to concurrent update")]
    ConcurrentUpdate,
    /// 40001
    #[error("could not serialize access due to read/write dependencies among transactions")]
    Serialization,
    /// 40P01
    #[error("deadlock detected")]
    Deadlock,
    /// 53000. Refused before it had a place in the order (R3).
    #[error("too many commits are waiting for storage")]
    Overloaded,
    /// 53000
    #[error("the volume cannot grow while the metadata store is unreachable")]
    CannotGrow,
    /// 54000
    #[error("the volume has no room for this write, and cannot grow beyond 32 TiB")]
    VolumeFull,
    /// 53200
    #[error("the node's {} MB of memory for clients are used up", .0.limit_bytes >> 20)]
    OutOfMemory(Exhausted),
    /// 72000
    #[error("snapshot too old")]
    SnapshotTooOld,
    /// 58030. Without a group, the page is one that only an archive has.
    #[error("{}", match group {
        Some(group) => format!("no copy of group {group} can be reached"),
        None => "a page is only in an archive that cannot be read; the node's log says why".into(),
    })]
    Unavailable { group: Option<u32> },

    // The client asked for this.
    /// 55P03
    #[error("could not obtain lock")]
    LockNotAvailable,
    /// 55P03
    #[error("canceling statement due to lock timeout")]
    LockTimeout,
    /// 57014
    #[error("canceling statement due to user request")]
    Cancelled,

    // Do not try again.
    /// 53100
    #[error("the storage nodes' disks are nearly full")]
    DiskFull,
    /// 53100 if the writer's own disk is full, and otherwise 58030
    #[error("could not write or read a transaction's temporary file: {0}")]
    TemporaryFile(std::io::ErrorKind),
    /// 54000
    #[error("{what} exceeds the limit of {limit} bytes")]
    TooLarge { what: &'static str, limit: usize },
    /// XX001
    #[error("the volume is damaged: {0}")]
    Corrupt(#[from] Malformed),
    /// XX001
    #[error(
        "page {page} needs a missing or damaged object of the archive; the node's log names it"
    )]
    BadArchive { page: u64 },
}

impl From<ReadError> for Error {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::TooOld => Self::SnapshotTooOld,
            ReadError::Unavailable(group) => Self::Unavailable { group: Some(group.0) },
            ReadError::NoArchive => Self::Unavailable { group: None },
            ReadError::Abandoned => Self::Cancelled,
            ReadError::BadArchive(page) => Self::BadArchive { page: page.0 },
            ReadError::Unbuildable(_) => {
                Self::Corrupt(ledgerline_log::Malformed("page, which storage cannot rebuild"))
            }
        }
    }
}
