//! Following the log, on a replica. A record is applied to a cached inner page. It is set aside for any
//! other page that is cached or on its way, and is otherwise dropped.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_log::page::{formatted_leaf_tree, frees_page, starts_afresh};
use ledgerline_log::{Lsn, Malformed, Record, prefetch};

use super::behind::Behind;
use super::usage::Class;
use super::warm::Warming;
use super::{APPLY_STRIDE, Cache, Entry, State};

impl Cache {
    pub fn follow(self: &Arc<Self>, lsn: Lsn, records: &[Record<'_>]) {
        let (warming, is_full) = (&mut *self.warming.lock(), !self.has_room());
        let mut prefetches = prefetch::PrefetchBatch::default();
        let mut scratch = Vec::new();
        let mut strides = records.chunks(APPLY_STRIDE).peekable();
        records.iter().take(APPLY_STRIDE).for_each(|record| self.prefetch_bucket(record.page));
        while let Some(records) = strides.next() {
            records.iter().for_each(|record| self.prefetch_room(record, &mut prefetches));
            prefetches.issue();
            strides
                .peek()
                .into_iter()
                .copied()
                .flatten()
                .for_each(|it| self.prefetch_bucket(it.page));
            for &record in records {
                let full = is_full.then_some(&mut *warming);
                if !self.follow_record(lsn, record, full, &mut scratch) {
                    self.note_uncached_change(warming, record.page);
                }
            }
        }
        self.warm(warming);
        self.trim();
    }

    #[inline]
    fn prefetch_room(&self, record: &Record<'_>, prefetches: &mut prefetch::PrefetchBatch) {
        let bucket = self.bucket(record.page).read();
        match bucket.iter().find(|entry| entry.id == record.page).map(|entry| &entry.state) {
            Some(State::Behind(behind)) => behind.prefetch(record.change, prefetches),
            Some(State::Packed(packed)) => prefetches.add_end(packed.chain.end),
            _ => {}
        }
    }

    /// Applies one record of the log to the cache. Returns false if the page is neither cached nor
    /// on its way. `warming` is given while the cache is full.
    #[inline]
    fn follow_record(
        &self,
        lsn: Lsn,
        record: Record<'_>,
        warming: Option<&mut Warming>,
        scratch: &mut Vec<u8>,
    ) -> bool {
        let mut bucket = self.bucket(record.page).write();
        let Some(entry) = bucket.iter_mut().find(|entry| entry.id == record.page) else {
            // Free room is better used to be warm for readers, and for taking over. A new
            // inner page is worth a leaf's room too.
            let wanted = starts_afresh(record.change)
                && !frees_page(record.change)
                && (self.has_room() || formatted_leaf_tree(record.change).is_none())
                && !self.is_closed();
            return wanted && self.add_afresh(&mut bucket, lsn, record).is_ok();
        };
        if let Some(warming) = warming {
            self.note_cached_change(warming, record.page, &mut entry.state);
        }
        if let Err(error) = self.add_record(entry, (lsn, record.change), scratch) {
            self.remove_misfit(&mut bucket, record.page, error);
        }
        true
    }

    #[inline]
    pub(super) fn add_record(
        &self,
        Entry { id, state }: &mut Entry,
        (lsn, change): (Lsn, &[u8]),
        scratch: &mut Vec<u8>,
    ) -> Result<(), Malformed> {
        if let State::Ready(frame) = state {
            // The room for waiting records would add a sixth to each parent. And one that the writer
            // changes at all is one that this node would need in its place.
            if frame.usage.class == Class::Inner {
                frame.touch();
                return self.change_frame(frame, |frame| self.catch_up(frame, lsn, change));
            }
            self.tally.waiting_bytes.fetch_add(Behind::BYTES, Relaxed);
            replace_with::replace_with_or_abort(state, |state| match state {
                State::Ready(frame) => State::Behind(Behind::new(frame)),
                state => state,
            });
        }
        match state {
            State::Loading(load) => load.missed.push((lsn, change.to_vec())),
            State::Ready(_) => unreachable!("it has just fallen behind"),
            State::Behind(behind) => self.add_to_behind(behind, (lsn, change), scratch)?,
            State::Packed(packed) => self.add_to_packed((*id, packed), (lsn, change), scratch)?,
            State::Filtered(filter) => filter.follow(change),
        }
        Ok(())
    }
}
