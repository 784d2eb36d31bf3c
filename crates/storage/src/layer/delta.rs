//! One page's recent records, as the cache holds them.

use std::iter::repeat_n;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ledgerline_log::{GroupId, Lsn, PageId};

use super::Key;
use super::block::ItemWriter;
use crate::layer::changes::Changes;

/// Every record of one page in `after < lsn <= upto`. They are durable, so this stays true whatever
/// happens to the layers that they came from.
pub struct Delta {
    group: GroupId,
    pub after: Lsn,
    /// Raised past slices that have no record for the page.
    upto: AtomicU64,
    /// Encoded as in a block, with the key of the last.
    pub records: Arc<[u8]>,
    last: Key,
}

/// Holds what one flush took from one segment.
pub struct Flushed {
    pub after: Lsn,
    pub upto: Lsn,
    /// These are the pages that the flush had records for, in order.
    pub pages: Vec<PageId>,
}

impl Delta {
    /// `changes` has every record of the page in that range.
    pub fn new(group: GroupId, page: PageId, (after, upto): (Lsn, Lsn), changes: &Changes) -> Self {
        let records = Arc::default();
        let last = Key::default();
        Self { group, after, upto: after.0.into(), records, last }.with(page, upto, changes)
    }

    pub fn group(&self) -> GroupId {
        self.group
    }

    pub fn upto(&self) -> Lsn {
        Lsn(self.upto.load(Relaxed))
    }

    pub fn covers(&self, after: Lsn, upto: Lsn) -> bool {
        self.after <= after && upto <= self.upto()
    }

    /// Says whether the slices in this range follow on from the delta, and go beyond it.
    pub fn is_continued_by(&self, after: Lsn, upto: Lsn) -> bool {
        (after..upto).contains(&self.upto())
    }

    /// Returns this delta extended to `upto`. `changes` must have every record from this delta's
    /// end to `upto`.
    pub fn with(&self, page: PageId, upto: Lsn, changes: &Changes) -> Self {
        let added = changes.count_upto(self.upto())..changes.count_upto(upto);
        let mut writer = ItemWriter::after(self.last);
        writer.bytes.reserve(2 * changes.stored_bytes(added.clone()));
        for (lsn, change) in added.map(|index| changes.get(index)) {
            writer.put(Key { page, lsn }, change);
        }
        // The old records are many and cold, so they are copied only once.
        let mut records: Arc<[u8]> = repeat_n(0, self.records.len() + writer.bytes.len()).collect();
        let (old, new) = Arc::make_mut(&mut records).split_at_mut(self.records.len());
        old.copy_from_slice(&self.records);
        new.copy_from_slice(&writer.bytes);
        let group = self.group;
        let after = self.after;
        let last = writer.last();
        Self { group, after, upto: upto.0.into(), records, last }
    }

    /// Takes in a flush of the page's group, if that had nothing for the page.
    pub fn pass_over(&self, page: PageId, flushed: &Flushed) {
        if self.is_continued_by(flushed.after, flushed.upto)
            && flushed.pages.binary_search(&page).is_err()
        {
            self.upto.fetch_max(flushed.upto.0, Relaxed);
        }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.records.len()
    }
}
