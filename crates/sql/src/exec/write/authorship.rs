//! Who wrote a row that a statement is about to change: the statement itself, or one nested in it.
//!
//! A statement changes a row once, however often a join or its several parts find it. But a row that
//! a trigger or a function got to first can be neither skipped, which loses the statement's change,
//! nor overwritten, which loses theirs. PostgreSQL tells the two cases by the command id in the row.
//! Here a statement keeps the stamps of its own writes, so any write that it did not note is an error.

use std::ops::Range;

use ledgerline_catalog::EngineResult;
use ledgerline_engine::TreeId;
use ledgerline_value::Result;
use smallvec::SmallVec;

use crate::exec::Run;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Author {
    Statement,
    Nested,
}

/// In order. A new range begins only after a nested statement's writes.
#[derive(Default)]
pub(in crate::exec) struct OwnStamps(SmallVec<[Range<u32>; 2]>);

impl Run<'_> {
    /// Takes the writes from the stamp `first` on for this statement's. No nested statement may have
    /// run since.
    #[inline]
    pub fn note_own_writes(&mut self, first: u32) {
        let (OwnStamps(ranges), end) = (&mut self.state.own_stamps, self.cx.txn.next_stamp());
        match ranges.last_mut() {
            Some(last) if last.end == first => last.end = end,
            _ if first < end => ranges.push(first..end),
            _ => {}
        }
    }

    /// Who was the first to write the key after the statement's snapshot, in this transaction.
    #[inline]
    pub fn first_author(&self, tree: TreeId, key: &[u8]) -> Result<Option<Author>> {
        let first = self.cx.txn.first_write_since(self.snapshot(), tree, key).sql()?;
        let Some(stamp) = first else { return Ok(None) };
        let OwnStamps(ranges) = &self.state.own_stamps;
        let range = ranges.get(ranges.partition_point(|range| range.end <= stamp));
        let is_own = range.is_some_and(|range| range.contains(&stamp));
        Ok(Some(if is_own { Author::Statement } else { Author::Nested }))
    }
}
