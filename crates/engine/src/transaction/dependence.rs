//! What a transaction's replies must wait for (R2).
//!
//! **Which commits a read depends on.** A row from the overlay depends on its commit. For a row from
//! a page, waiting for the page's batch would be safe, but under load the last leaf of a table and the
//! inner pages above it are never durable. So the rows and ranges are noted, and only if a reply is
//! due before that batch is, they are looked for among the commits in flight. What none of those
//! wrote, a row or a gap, is as it was at the durable point.
//!
//! **Which columns.** A read by key may say which columns it uses, and an update which it assigns. The
//! read then passes over the updates that changed none of those, and depends on the last write that did,
//! or that made or removed the row. It would have given the same at that commit.
//!
//! **Which reads a reply depends on.** All that its transaction has made. Even a row that a write left
//! alone shows what that write read. Only with early results does a reply with rows do without some,
//! which are *deferred* until an error or the transaction's end:
//!
//! - The reads of rows that the transaction has locked for writing.
//! - The reads of a statement that showed nothing, and left nothing behind but buffered writes.

use ledgerline_log::Lsn;
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::{Source, Transaction};
use crate::commit::{CommitNumber, RowKey, RowRead, Seen};
use crate::tree::KeyRange;
use crate::view::{State, View};
use crate::{Columns, RowLock, Ticket, TreeId};

/// These bound the rows and ranges that are noted. Beyond them, a read depends on its page's batch.
const MAX_ROWS: usize = 16;
const MAX_RANGES: usize = 8;
/// With early results, a statement's rows are told apart up to this many. It waits for the rest.
const MAX_EARLY_ROWS: usize = 256;
/// Bounds a statement's noted reads from the overlay. Any more depend on the commits that they found.
const MAX_OVERLAY_ROWS: usize = 256;
/// With early results, this many of the newest row locks are looked at. Older ones' rows are waited for.
const MAX_EARLY_LOCKS: usize = 4096;

/// The reads that are not in [`Transaction::seen`].
#[derive(Default)]
pub(super) struct Dependence {
    /// Whether rows that are locked for writing may be shown before they are durable. The setting
    /// outlasts the transaction.
    pub early_results: bool,
    /// What a reply with rows need not wait for.
    deferred: Seen,
    /// What may have left a trace outside the transaction's writes, and so is never deferred.
    kept: Seen,
    /// The newest of the pages from which `rows` and `ranges` were read.
    lsn: Lsn,
    rows: SmallVec<[RowRead; MAX_ROWS]>,
    ranges: Vec<(TreeId, KeyRange)>,
    /// Reads from the overlay, each with the newest commit that it can depend on. They are noted
    /// only if they are of some columns, or with early results.
    from_overlay: Vec<(RowRead, CommitNumber)>,
}

impl Transaction {
    /// Returns a ticket that covers all that this transaction has seen so far. Errors and its end
    /// wait for this (R2).
    #[inline]
    pub fn ticket(&mut self) -> Ticket {
        let mut ticket = self.ticket_for_rows();
        ticket.seen.add(self.dependence.deferred);
        ticket.read_at = self.writer.as_ref().map(|writer| writer.host.now());
        ticket
    }

    /// Returns a ticket that covers what the rows that are about to be sent may have been computed
    /// from.
    #[inline]
    pub fn ticket_for_rows(&mut self) -> Ticket {
        self.settle_reads();
        let mut seen = self.seen;
        seen.add(self.dependence.kept);
        let read_at = self.last_read_at();
        Ticket { writer: self.writer.clone(), seen, read_at, commits: false }
    }

    /// With early results, spares later rows from waiting for the reads so far. The caller vouches that
    /// those have gone nowhere but into this transaction's writes, or into replies that have taken their
    /// tickets.
    #[inline]
    pub fn defer_reads(&mut self) {
        // Writes to a tree that it created may be spilled, and are then not known for its own.
        if !self.dependence.early_results || self.trees.is_some() {
            return self.keep_reads();
        }
        self.settle_reads();
        self.dependence.deferred.add(std::mem::take(&mut self.seen));
    }

    /// Makes all later rows wait for the reads since the last [`Transaction::defer_reads`].
    pub fn keep_reads(&mut self) {
        self.settle_reads();
        self.dependence.kept.add(self.seen);
    }

    /// Makes later rows wait for the deferred reads again. Call on using something that an earlier
    /// statement may have computed from its reads.
    #[inline]
    pub fn recall_deferred_reads(&mut self) {
        self.seen.add(self.dependence.deferred);
    }

    /// Lets the rows that it has locked for writing be shown before they are durable. This holds for
    /// its later reads, and after [`Transaction::restart`].
    pub fn set_early_results(&mut self, on: bool) {
        if on != self.dependence.early_results {
            self.settle_reads();
            self.recall_deferred_reads();
            self.dependence.early_results = on;
        }
    }

    /// Notes that these columns of the row were read from `source`.
    #[inline]
    pub(super) fn depend_on_columns(&mut self, row: RowKey<'_>, columns: Columns, source: Source) {
        let early_results = self.dependence.early_results;
        let read = RowRead { hash: row.hash, columns };
        let commit = match source {
            Source::Pages(lsn) => {
                let most = if early_results { MAX_EARLY_ROWS } else { MAX_ROWS };
                if self.is_unsure(row.tree, lsn, self.dependence.rows.len() < most) {
                    self.dependence.rows.push(read);
                }
                return;
            }
            Source::Commit(commit) => commit,
            // Whatever the write was made from has been noted as it was read.
            Source::Own => return,
        };
        let may_narrow = (early_results || columns != Columns::ALL) && !row.tree.is_built_in();
        if may_narrow && self.dependence.from_overlay.len() < MAX_OVERLAY_ROWS {
            self.dependence.from_overlay.push((read, commit));
        } else {
            self.seen.add_commit(commit);
        }
    }

    /// Notes that the whole row was read from `source`. Pages must have been read as of a view that this
    /// transaction has had.
    #[inline]
    pub(super) fn depend_on(&mut self, row: RowKey<'_>, source: Source) {
        self.depend_on_columns(row, Columns::ALL, source);
    }

    pub(super) fn depend_on_range(&mut self, tree: TreeId, range: &KeyRange, lsn: Lsn) {
        if self.is_unsure(tree, lsn, self.dependence.ranges.len() < MAX_RANGES) {
            self.dependence.ranges.push((tree, range.clone()));
        }
    }

    /// The rows of `tree` may be as new as this batch, even in a leaf that is older. Ask after taking
    /// the view in which they are read.
    #[inline]
    pub(super) fn relinked(&self, tree: TreeId) -> Lsn {
        self.writer.as_ref().map_or(Lsn::ZERO, |writer| writer.notes.relinks.last(tree))
    }

    /// Says whether a read from pages of batch `lsn` must be noted, to be looked for later among
    /// the commits in flight. If not, the read is accounted for here, by a dependence on that
    /// batch.
    #[inline]
    fn is_unsure(&mut self, tree: TreeId, lsn: Lsn, has_room: bool) -> bool {
        let lsn = lsn.max(self.relinked(tree));
        // The applier writes to built-in trees outside any commit.
        let unsure = has_room
            && !tree.is_built_in()
            && self.writer.as_ref().is_some_and(|writer| lsn > writer.progress.durable_lsn());
        match unsure {
            true => self.dependence.lsn = self.dependence.lsn.max(lsn),
            false => self.seen.add_lsn(lsn),
        }
        unsure
    }

    /// Brings `seen` up to date as narrowly as can be.
    #[inline]
    fn settle_reads(&mut self) {
        let locked = self.rows_shown_early();
        let Dependence { deferred, lsn, rows, ranges, from_overlay, .. } = &mut self.dependence;
        if let (State::Writer(current), Some(own)) = (&self.view.state, &self.writer)
            && current.term == own.term
        {
            let View { chunks, unsettled, .. } = &**self.view;
            for (read, commit) in from_overlay.drain(..) {
                if locked.contains(&read.hash) {
                    deferred.add_commit(commit);
                } else {
                    let durable = own.progress.durable_commit();
                    self.seen.add_commit(unsettled.last_change(chunks, read, commit, durable));
                }
            }
            if *lsn > own.progress.durable_lsn() {
                let durable = own.progress.durable_commit();
                if !locked.is_empty() {
                    deferred.add_commit(unsettled.last_write(rows, ranges, |_| true, durable));
                }
                let is_unlocked = |hash| !locked.contains(&hash);
                self.seen.add_commit(unsettled.last_write(rows, ranges, is_unlocked, durable));
                *lsn = Lsn::ZERO;
            }
        }
        self.settle_reads_broadly();
    }

    /// The hashes of the rows that it has locked for writing, if they matter to the unsettled reads.
    #[inline]
    fn rows_shown_early(&self) -> FxHashSet<u64> {
        let Dependence { early_results, lsn, from_overlay, .. } = &self.dependence;
        if !early_results || *lsn == Lsn::ZERO && from_overlay.is_empty() {
            return FxHashSet::default();
        }
        let newest = self.row_locks.iter().rev().take(MAX_EARLY_LOCKS);
        let for_writing = newest.filter(|row| row.lock >= RowLock::NoKeyUpdate);
        for_writing.map(|row| row.key ^ self.term()).collect()
    }

    #[inline]
    pub(super) fn settle_reads_broadly(&mut self) {
        let Dependence { lsn, rows, ranges, from_overlay, .. } = &mut self.dependence;
        self.seen.add_lsn(std::mem::take(lsn));
        rows.clear();
        ranges.clear();
        for (_, commit) in from_overlay.drain(..) {
            self.seen.add_commit(commit);
        }
    }

    /// Starts afresh for a new transaction, which has seen nothing.
    pub(super) fn forget_reads(&mut self) {
        self.settle_reads_broadly();
        (self.seen, self.dependence.deferred, self.dependence.kept) = Default::default();
    }
}
