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
    /// The last batch that it has of the volume's log, once it has been promoted. In a volume's list of the claims
    /// that it has answered, zero says that the standby had taken none by then.
    pub taken: Option<Lsn>,
}

impl Successor {
    /// Names a region that takes commits in a volume's place, although it has never followed that volume.
    pub fn outsider(cluster: u64) -> Self {
        Self { cluster, since: Lsn::ZERO, taken: None }
    }

    pub fn is_outsider(self) -> bool {
        self.since == Lsn::ZERO
    }

    /// Whether this region is known to have begun to take commits, and has not only asked to.
    pub fn has_taken_over(self) -> bool {
        self.taken.is_some() || self.is_outsider()
    }

    /// Returns what a volume records once it has answered this claim.
    pub fn as_answer(self) -> Self {
        Self { taken: Some(self.taken.unwrap_or(Lsn::ZERO)), ..self }
    }

    /// Whether this answer settles `claim`. The answer to a request does not settle the news that its maker has taken over.
    pub fn answers(self, claim: Self) -> bool {
        let is_news =
            self.since == claim.since && self.taken == Some(Lsn::ZERO) && claim.taken.is_some();
        self.covers(claim) && !is_news
    }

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
            Self::Published { successors, .. } | Self::ClaimsSoFar(successors) => {
                std::mem::take(successors)
            }
            Self::ClaimedEnd { newest, successors } => {
                let successors = std::mem::take(successors);
                *self = Self::End(newest.take());
                successors
            }
            _ => Vec::new(),
        }
    }
}
