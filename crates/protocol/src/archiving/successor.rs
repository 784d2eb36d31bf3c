//! A standby region's claim to succeed a volume, which it leaves in that volume's archive (R27).

use ledgerline_log::Lsn;
use serde::{Deserialize, Serialize};

use super::ArchiveOutcome;

/// Bounds the claims that a leader keeps, and that a volume records as answered.
pub const MOST_SUCCESSORS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Successor {
    pub cluster: u64,
    /// The standby's own LSN at which it began to follow. It tells two claims of one cluster apart.
    pub since: Lsn,
    /// The last batch that it has of the volume's log, once it has been promoted.
    pub taken: Option<Lsn>,
}

impl Successor {
    /// Whether this is the same claim as `other`, or a later one of the same cluster.
    pub fn covers(self, other: Self) -> bool {
        self.cluster == other.cluster && self.since >= other.since
    }

    /// Adds claims to a list, which keeps the latest word of each cluster.
    pub fn merge(known: &mut Vec<Self>, news: impl IntoIterator<Item = Self>) {
        for claim in news {
            match known.iter_mut().find(|it| it.cluster == claim.cluster) {
                Some(same) => *same = claim.max(*same),
                None => known.push(claim),
            }
        }
        known.drain(..known.len().saturating_sub(MOST_SUCCESSORS));
    }
}

impl ArchiveOutcome {
    /// Takes the claims out, and leaves the outcome as it would have been without any.
    pub fn take_successors(&mut self) -> Vec<Successor> {
        match self {
            Self::Published { successors, .. } => std::mem::take(successors),
            Self::ClaimedEnd { newest, successors } => {
                let successors = std::mem::take(successors);
                *self = Self::End(newest.take());
                successors
            }
            _ => Vec::new(),
        }
    }
}
