//! Asking for the memory of the rows that the applier comes to next, so that their waits overlap.
//!
//! A row leads to a bucket, and the bucket to a page. So each stride of rows has its own memory
//! prefetched two strides early, its buckets one stride early, and its pages just before its turn.

use ledgerline_log::prefetch::{self, PrefetchBatch};
use smallvec::SmallVec;

use super::{AsRow, Hint, Row};
use crate::cache::Cache;

const STRIDE: usize = 16;

/// The pages that a pass over the rows is going to change.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Target {
    /// The parents of the leaves that are written blind.
    Parents,
    Leaves,
}

/// Serves one pass over a worker's rows.
pub(super) struct LookAhead {
    target: Target,
    /// The rows before these positions have had their pages prefetched, and their buckets.
    pages_done: usize,
    buckets_done: usize,
    batch: PrefetchBatch,
}

impl LookAhead {
    pub fn new(target: Target) -> Self {
        Self { target, pages_done: 0, buckets_done: 0, batch: PrefetchBatch::default() }
    }

    /// Call before working on the row at `next`. Returns false if it meets a page that is not cached.
    #[inline]
    pub fn reach(&mut self, cache: &Cache, rows: &[impl AsRow], next: usize) -> bool {
        next < self.pages_done || self.prefetch_stride(cache, rows, next)
    }

    fn prefetch_stride(&mut self, cache: &Cache, rows: &[impl AsRow], next: usize) -> bool {
        let [first, second, third] = [1, 2, 3].map(|nth| rows.len().min(next + nth * STRIDE));
        rows[second..third].iter().for_each(AsRow::prefetch);
        for Row { key, hint, .. } in rows[self.buckets_done.max(next)..second].iter().map(AsRow::as_row) {
            if ledgerline_log::race::on('k') { prefetch::start_of(key, 1); }
            let pages = [hint.leaf(), hint.parent().map(|parent| parent.id)];
            pages.into_iter().flatten().for_each(|page| cache.prefetch_bucket(page));
        }
        (self.pages_done, self.buckets_done) = (first, second);

        let mut are_cached = true;
        let mut last_leaf = None;
        let mut inserts = SmallVec::<[_; STRIDE]>::new();
        for hint in rows[next..first].iter().map(|row| row.as_row().hint) {
            if std::mem::replace(&mut last_leaf, hint.leaf()) != hint.leaf() {
                are_cached &= self.note_page(cache, hint);
                if self.target == Target::Leaves {
                    inserts.extend(hint.searched_leaf().zip(hint.place().err()));
                }
            }
        }
        self.batch.issue();
        // An insert is checked against the keys beside it, whose places the slots have to tell first.
        for (leaf, slot) in inserts {
            cache.peek_if_ready(leaf, |page| page.prefetch_neighbours(slot, &mut self.batch));
        }
        self.batch.issue();
        are_cached
    }

    /// Notes the parts of the hint's page that will be touched. Returns false if it is not cached.
    #[inline]
    fn note_page(&mut self, cache: &Cache, hint: Hint) -> bool {
        let batch = &mut self.batch;
        match (self.target, hint.parent(), hint.leaf()) {
            (Target::Parents, Some(parent), _) => {
                cache.peek_if_ready(parent.id, |page| parent.prefetch(page, batch))
            }
            (Target::Leaves, _, Some(leaf)) => {
                cache.peek_if_ready(leaf, |page| hint.prefetch_change(page, batch))
            }
            _ => true,
        }
    }
}
