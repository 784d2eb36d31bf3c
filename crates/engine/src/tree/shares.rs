//! How the bytes of one batch are shared out, so that it fits a message and every journal.

use ledgerline_log::PAGE_SIZE;

use crate::{Error, Result};

/// What a page that is made, moved or changed ahead still costs the batch that publishes it.
const BYTES_PER_PUBLISHED_PAGE: usize = 16;

/// Holds what [`ledgerline_log::port::Log::batch_bytes`] gave.
#[derive(Clone, Copy)]
pub(crate) struct Shares(pub usize);

impl Shares {
    /// A batch has room for this many times [`Self::changes_of_worker`], beside the applier's own.
    pub const WHOLE: usize = 4;

    /// A round may be divided into so many shares, however small the batch.
    pub const USUAL: usize = 8;

    /// How many shares a round may have. Each may overrun its part of the batch by a page's record.
    pub fn most(self) -> usize {
        Self::USUAL.max(Self::WHOLE * self.changes_of_worker() / (8 * PAGE_SIZE))
    }

    /// When a round makes more new pages than this, they go ahead in batches of this size.
    pub fn early_batch(self) -> usize {
        (self.0 / 4).clamp(2 * PAGE_SIZE, 2 << 20)
    }

    /// Past this many bytes of changes in place by one worker, pages are moved instead, since new pages
    /// can go in earlier batches.
    #[inline]
    pub fn changes_of_worker(self) -> usize {
        self.0 / 10
    }

    /// What each of so many workers merges by, so that more workers make no larger a batch.
    pub fn among(self, workers: usize) -> Self {
        Self(self.0 * Self::WHOLE / workers.max(Self::WHOLE))
    }

    /// Bounds what the staged leaves of a round's commits add to its batch.
    pub fn staged_in_round(self) -> usize {
        self.0 / 3
    }

    /// Bounds the records that one commit stages for existing leaves. Leaves whose records would
    /// overrun their part of this are replaced instead.
    pub fn staged_records(self) -> usize {
        self.0 / 24
    }

    /// The same for leaves that only lose rows, while storage has no room for copies of them.
    pub fn staged_removals(self) -> usize {
        self.0 / 4
    }

    /// Checks the bytes that linking a spilled commit adds to its batch. A batch links at most one.
    pub fn check_link(self, bytes: usize) -> Result<()> {
        let limit = self.0 / 3;
        let what = "for the storage nodes' journal_mb, the log that publishes this transaction";
        if bytes > limit { Err(Error::TooLarge { what, limit }) } else { Ok(()) }
    }

    /// A commit is published by one batch, which cannot be split. That may take half a journal.
    pub fn check_commit(self, pages: usize) -> Result<()> {
        let most = 2 * self.0 / BYTES_PER_PUBLISHED_PAGE;
        let what = "for the storage nodes' journal_mb, the size of the pages that this transaction changes";
        if pages > most { Err(Error::TooLarge { what, limit: most * PAGE_SIZE }) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_log::port::MAX_BATCH_BYTES;

    use super::*;

    #[test]
    fn all_the_shares_fit_a_message_however_many_workers_there_are() {
        let all = Shares(MAX_BATCH_BYTES);
        let (link, upper_levels) = (MAX_BATCH_BYTES / 3, all.changes_of_worker());
        let others = all.staged_in_round() + link + upper_levels + all.early_batch();
        for workers in 1..=32 {
            let changes = workers * all.among(workers).changes_of_worker();
            assert!(changes + others < ledgerline_host::MAX_MESSAGE_BYTES, "{workers} workers");
        }
    }
}
