//! Records for pages that the writer does not hold.
//!
//! A miss reads its page from storage at the durable point. That is the whole page only if nothing has
//! changed it since, which the cache usually ensures by keeping each changed page until its batch is
//! durable (R6). A record that was logged without its page is kept in the page's place, for just as
//! long, and a miss applies it to what storage returns.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use ledgerline_log::{Lsn, PageId, ReadPoint, Record};

use super::{APPLY_STRIDE, Cache, State};

/// Marks are so sparse that at most one search in sixteen is in vain.
const RECORDS_PER_WORD: usize = 4;

/// A record's batch and its change.
pub(super) type LateRecord = (Lsn, Vec<u8>);

/// Where a miss finds its page. The two fields change together, under one lock.
#[derive(Clone)]
pub(super) struct MissSource {
    pub durable: ReadPoint,
    /// Every record after `durable` whose page may be uncached, oldest first.
    in_flight: VecDeque<Arc<UnheldRecords>>,
}

/// Some of one batch's records.
struct UnheldRecords {
    lsn: Lsn,
    /// Sorted by page. The ranges are in `changes`.
    index: Vec<(PageId, Range<u32>)>,
    changes: Vec<u8>,
    /// A bit for each of the pages, at the place that its id selects. It spares most searches of `index`.
    marks: Box<[u64]>,
}

impl UnheldRecords {
    fn new(lsn: Lsn, records: &[Record<'_>]) -> Self {
        let mut changes = Vec::with_capacity(records.iter().map(|it| it.change.len()).sum());
        let mut index = Vec::with_capacity(records.len());
        for record in records {
            let start = changes.len() as u32;
            changes.extend_from_slice(record.change);
            index.push((record.page, start..changes.len() as u32));
        }
        index.sort_unstable_by_key(|(page, _)| *page);
        let marks = vec![0; records.len().div_ceil(RECORDS_PER_WORD).next_power_of_two()].into();
        let mut listed = Self { lsn, index, changes, marks };
        for record in records {
            let (word, bit) = listed.mark_of(record.page);
            listed.marks[word] |= bit;
        }
        listed
    }

    #[inline]
    fn mark_of(&self, page: PageId) -> (usize, u64) {
        ((page.0 as usize / 64) & (self.marks.len() - 1), 1 << (page.0 % 64))
    }

    #[inline]
    fn find(&self, page: PageId) -> Option<(Lsn, &[u8])> {
        let (word, bit) = self.mark_of(page);
        if self.marks[word] & bit == 0 {
            return None;
        }
        let at = self.index.binary_search_by_key(&page, |(page, _)| *page).ok()?;
        let Range { start, end } = self.index[at].1;
        Some((self.lsn, &self.changes[start as usize..end as usize]))
    }
}

impl MissSource {
    pub fn new(durable: ReadPoint) -> Self {
        Self { durable, in_flight: VecDeque::new() }
    }

    /// Returns the old point, so that the caller can drop it outside the lock.
    pub fn advance(&mut self, durable: ReadPoint) -> ReadPoint {
        let settled = self.in_flight.partition_point(|records| records.lsn <= durable.lsn());
        self.in_flight.drain(..settled);
        std::mem::replace(&mut self.durable, durable)
    }

    /// Returns the point at which to read the page, and the records to apply to it afterwards.
    pub fn plan_read(&self, page: PageId) -> (ReadPoint, Vec<LateRecord>) {
        let later = self.records_of(page).map(|(lsn, change)| (lsn, change.to_vec()));
        (self.durable.clone(), later.collect())
    }

    /// The page's records that are in flight, oldest first.
    #[inline]
    pub fn records_of(&self, page: PageId) -> impl Iterator<Item = (Lsn, &[u8])> {
        self.in_flight.iter().filter_map(move |records| records.find(page))
    }
}

impl Cache {
    /// Applies records on the writer to those of their pages that are cached, and reads no other.
    ///
    /// The records are listed as in flight first. A load that began earlier has its placeholder in
    /// the cache by then, and collects them there; one that begins later finds them in the list.
    pub fn apply_unheld(&self, lsn: Lsn, records: &[Record<'_>]) {
        if records.is_empty() {
            return;
        }
        let listed = Arc::new(UnheldRecords::new(lsn, records));
        let mut source = self.miss_source.lock();
        if lsn > source.durable.lsn() {
            source.in_flight.push_back(listed);
        }
        drop(source);

        let mut scratch = Vec::new();
        for records in records.chunks(APPLY_STRIDE) {
            records.iter().for_each(|record| self.prefetch_bucket(record.page));
            records.iter().for_each(|&record| self.apply_if_cached(lsn, record, &mut scratch));
        }
    }

    fn apply_if_cached(&self, lsn: Lsn, record: Record<'_>, scratch: &mut Vec<u8>) {
        let mut bucket = self.bucket(record.page).write();
        let Some(entry) = bucket.iter_mut().find(|entry| entry.id == record.page) else { return };
        let applied = match &mut entry.state {
            State::Ready(frame) => {
                frame.usage.note_write();
                let turn = self.undo.take_turn();
                self.change_frame(frame, |frame| self.apply_to(frame, (lsn, turn), record.change))
            }
            _ => self.add_record(entry, (lsn, record.change), scratch),
        };
        drop(bucket);
        if let Err(error) = applied {
            self.halt_on_misfit(record.page, error);
        }
    }
}
