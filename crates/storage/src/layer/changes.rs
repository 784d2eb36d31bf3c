//! One page's records, gathered from wherever they lie, and a page that is being brought forward.

use std::ops::Range;

use ledgerline_log::{Lsn, Malformed, Page};

/// Some of one page's records, in LSN order and without repeats.
#[derive(Default)]
pub struct Changes {
    bytes: Vec<u8>,
    /// Each record's LSN, and where it ends in `bytes`.
    records: Vec<(Lsn, usize)>,
}

impl Changes {
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.records.clear();
    }

    /// Ignores a record that is not later than the last: layers copied from a peer may overlap ours.
    #[inline]
    pub fn push(&mut self, lsn: Lsn, change: &[u8]) {
        if self.records.last().is_none_or(|&(last, _)| last < lsn) {
            self.bytes.extend_from_slice(change);
            self.records.push((lsn, self.bytes.len()));
        }
    }

    pub fn len(&self) -> usize {
        self.records.len()
    }

    /// Returns how many records are no later than `lsn`.
    pub fn count_upto(&self, lsn: Lsn) -> usize {
        self.records.partition_point(|&(at, _)| at <= lsn)
    }

    pub fn count_before(&self, lsn: Lsn) -> usize {
        self.records.partition_point(|&(at, _)| at < lsn)
    }

    #[inline]
    fn start(&self, index: usize) -> usize {
        index.checked_sub(1).map_or(0, |before| self.records[before].1)
    }

    #[inline]
    pub fn get(&self, index: usize) -> (Lsn, &[u8]) {
        let (lsn, end) = self.records[index];
        (lsn, &self.bytes[self.start(index)..end])
    }

    /// About what these records take in a layer.
    pub fn stored_bytes(&self, range: Range<usize>) -> usize {
        const KEY_BYTES: usize = 4;
        self.start(range.end) - self.start(range.start) + range.len() * KEY_BYTES
    }
}

/// A page with every record up to `lsn` applied.
#[derive(Clone)]
pub struct Version {
    pub page: Page,
    pub lsn: Lsn,
}

impl Version {
    pub fn unwritten() -> Self {
        Self { page: Page::zeroed(), lsn: Lsn::ZERO }
    }

    /// Applies those of the first `end` records that the page lacks, and says what they weighed.
    pub fn advance(&mut self, changes: &Changes, end: usize) -> Result<usize, Malformed> {
        let missing = changes.count_upto(self.lsn)..end;
        for index in missing.clone() {
            let (lsn, change) = changes.get(index);
            self.page.apply(lsn, change)?;
            self.lsn = lsn;
        }
        Ok(if missing.is_empty() { 0 } else { changes.stored_bytes(missing) })
    }
}
