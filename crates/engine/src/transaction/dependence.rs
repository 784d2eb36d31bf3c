//! What a transaction's replies must wait for (R2), when it has read pages that are not durable.
//!
//! Waiting for the page's batch would be safe, but under load the last leaf of a table and the
//! inner pages above it are never durable. So the rows and ranges are noted, and only if a reply is
//! due before that batch is, they are looked for among the commits in flight. What none of those
//! wrote, a row or a gap, is as it was at the durable point.

use ledgerline_log::Lsn;
use smallvec::SmallVec;

use super::Transaction;
use crate::TreeId;
use crate::commit::RowKey;
use crate::tree::KeyRange;
use crate::view::State;

/// Beyond these, a read depends on its page's batch.
const MAX_ROWS: usize = 16;
const MAX_RANGES: usize = 8;

/// Reads that are not yet in [`Transaction::seen`].
#[derive(Default)]
pub(super) struct Unsure {
    /// The newest of their pages.
    lsn: Lsn,
    /// A collision would cause a needless wait.
    hashes: SmallVec<[u64; MAX_ROWS]>,
    ranges: Vec<(TreeId, KeyRange)>,
}

impl Transaction {
    /// The row was read as of a view that this transaction has had, from pages of batch `lsn`.
    #[inline]
    pub(super) fn depend_on_row(&mut self, row: RowKey<'_>, lsn: Lsn) {
        if self.is_unsure(row.tree, lsn, self.unsure.hashes.len() < MAX_ROWS) {
            self.unsure.hashes.push(row.hash);
        }
    }

    pub(super) fn depend_on_range(&mut self, tree: TreeId, range: &KeyRange, lsn: Lsn) {
        if self.is_unsure(tree, lsn, self.unsure.ranges.len() < MAX_RANGES) {
            self.unsure.ranges.push((tree, range.clone()));
        }
    }

    /// If not, the read has been accounted for.
    #[inline]
    fn is_unsure(&mut self, tree: TreeId, lsn: Lsn, has_room: bool) -> bool {
        // The applier writes to built-in trees outside any commit.
        let unsure = has_room
            && !tree.is_built_in()
            && self.writer.as_ref().is_some_and(|writer| lsn > writer.progress.durable_lsn());
        match unsure {
            true => self.unsure.lsn = self.unsure.lsn.max(lsn),
            false => self.seen.add_lsn(lsn),
        }
        unsure
    }

    /// Brings `seen` up to date as narrowly as can be.
    #[inline]
    pub(super) fn settle_reads(&mut self) {
        let Unsure { lsn, hashes, ranges } = &mut self.unsure;
        if let (State::Writer(current), Some(own)) = (&self.view.state, &self.writer)
            && current.term == own.term
            && *lsn > own.progress.durable_lsn()
        {
            let durable = own.progress.durable_commit();
            self.seen.add_commit(self.view.unsettled.last_write(hashes, ranges, durable));
            *lsn = Lsn::ZERO;
        }
        self.settle_reads_broadly();
    }

    #[inline]
    pub(super) fn settle_reads_broadly(&mut self) {
        self.seen.add_lsn(std::mem::take(&mut self.unsure.lsn));
        self.unsure.hashes.clear();
        self.unsure.ranges.clear();
    }
}
