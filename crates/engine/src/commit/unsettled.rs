//! Commits that are in the pages and may not be durable yet.
//!
//! A page's LSN says that *something* on it has changed. These say whether a given row has, and in
//! which columns.

use std::sync::Arc;

use super::{Chunk, CommitNumber};
use crate::tree::KeyRange;
use crate::{Columns, TreeId};

/// Bounds the search while storage is slow.
const MAX_CHUNKS: usize = 16;

/// A read of some columns of one row. A collision of hashes would only cause a needless wait.
#[derive(Clone, Copy)]
pub(crate) struct RowRead {
    pub hash: u64,
    pub columns: Columns,
}

/// Invariant: every commit in a view's pages is durable, or in `chunks`, or no later than `floor`.
#[derive(Default)]
pub(crate) struct Unsettled {
    /// The chunks of small commits that may not be durable, oldest first.
    chunks: Vec<Arc<Chunk>>,
    /// Any row may have been written by a commit up to this one. Large commits only raise this, so
    /// that an idle writer does not keep one in memory.
    floor: CommitNumber,
}

impl Unsettled {
    /// What is unsettled once the `applied` chunks are in the pages as well, given that all up to
    /// `durable` is durable.
    pub fn and(&self, applied: &[Arc<Chunk>], durable: CommitNumber) -> Self {
        let mut next = Self { chunks: Vec::new(), floor: self.floor };
        for chunk in self.chunks.iter().chain(applied).rev() {
            if chunk.len() == 0 || chunk.last() <= durable {
                continue;
            } else if chunk.is_large() || next.chunks.len() == MAX_CHUNKS {
                next.floor = next.floor.max(chunk.last());
            } else {
                next.chunks.push(chunk.clone());
            }
        }
        next.chunks.reverse();
        next
    }

    /// No commit in the pages that altered one of these reads is later than both this and `durable`.
    /// Only the rows whose hashes pass `counts` are considered.
    pub fn last_write(
        &self,
        rows: &[RowRead],
        ranges: &[(TreeId, KeyRange)],
        counts: impl Fn(u64) -> bool,
        durable: CommitNumber,
    ) -> CommitNumber {
        let mut newest_first = self.chunks.iter().rev().take_while(|chunk| chunk.last() > durable);
        let last = newest_first.find_map(|chunk| chunk.last_write(rows, ranges, &counts));
        last.unwrap_or_default().max(self.floor)
    }

    /// No commit up to `newest` that altered the read is later than both this and `durable`.
    /// `overlay` has the commits that follow those in the pages.
    pub fn last_change(
        &self,
        overlay: &[Arc<Chunk>],
        read: RowRead,
        newest: CommitNumber,
        durable: CommitNumber,
    ) -> CommitNumber {
        let chunks = self.chunks.iter().chain(overlay);
        let mut newest_first = chunks.rev().take_while(|chunk| chunk.last() > durable);
        let last = newest_first.find_map(|chunk| chunk.last_change(read, newest));
        last.unwrap_or_default().max(self.floor).min(newest)
    }
}
