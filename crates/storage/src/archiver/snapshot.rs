//! A segment as the archiver reads it: its layers, and the durable part of its tail. Flushes and
//! merges do not change a snapshot, so it can give any page as of any LSN between its fold point and
//! its end.

use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use ledgerline_log::{Lsn, PageId};

use crate::layer::{ALL_PAGES, BadBlock, Cursor, Key, Layer, PageInput};
use crate::segment::{Segment, tail};
use crate::store::Store;

pub struct Snapshot {
    pub segment: Arc<Segment>,
    /// The snapshot may lack whatever is no later than this.
    pub after: Lsn,
    /// Pages can be given as of any slice in `folded <= lsn <= upto`.
    pub folded: Lsn,
    pub upto: Lsn,
    layers: Vec<Arc<Layer>>,
    /// The tail's records in key order, each with its place in `recent_bytes`.
    recent: Vec<(Key, Range<usize>)>,
    recent_bytes: Vec<u8>,
}

impl Snapshot {
    pub fn take(store: &Store, segment: Arc<Segment>, after: Lsn) -> Self {
        let mut slices = tail::Tail::default();
        let stack = segment.copy_tail(after, store.known().durable, &mut slices);
        let mut recent = Vec::new();
        let mut recent_bytes = Vec::new();
        for (lsn, encoded) in slices.between(after, Lsn::MAX) {
            for record in tail::records(encoded) {
                let start = recent_bytes.len();
                recent_bytes.extend_from_slice(record.change);
                recent.push((Key { page: record.page, lsn }, start..recent_bytes.len()));
            }
        }
        recent.sort_unstable_by_key(|(key, _)| *key);
        let layers = stack.layers().iter().filter(|it| it.info.upto > after).cloned().collect();
        let (folded, upto) = (stack.folded(), slices.end());
        Self { segment, after, folded, upto, layers, recent, recent_bytes }
    }

    /// Begins to go through the pages, with a cursor in each layer that begins before `upto`.
    pub async fn scan<'a>(&'a self, store: &'a Store, upto: Lsn) -> Result<Scan<'a>, BadBlock> {
        let (access, step_bytes) = (store.background_access(), store.limits.step_bytes);
        let layers = self.layers.iter().filter(|layer| layer.info.after < upto);
        let opening = layers.map(|layer| Cursor::open(layer, access, step_bytes, ALL_PAGES));
        Ok(Scan {
            cursors: try_join_all(opening.collect::<Vec<_>>()).await?,
            recent: &self.recent,
            recent_bytes: &self.recent_bytes,
            input: PageInput::default(),
            most_bytes: step_bytes,
        })
    }
}

/// Goes through a snapshot a page at a time, and through a page in pieces. While the log is held for
/// the archive, one page can have gigabytes of records.
pub struct Scan<'a> {
    cursors: Vec<Cursor<'a>>,
    recent: &'a [(Key, Range<usize>)],
    recent_bytes: &'a [u8],
    input: PageInput,
    most_bytes: usize,
}

impl Scan<'_> {
    /// The lowest page of which something has not been taken.
    pub fn page(&self) -> Option<PageId> {
        let next_recent = self.recent.first().map(|(key, _)| key.page);
        self.cursors.iter().filter_map(Cursor::page).chain(next_recent).min()
    }

    /// Takes the next piece of `page`, if any is left. The oldest layer comes first and the tail last.
    /// Pieces overlap where their layers do.
    pub async fn take(&mut self, page: PageId) -> Result<Option<&PageInput>, BadBlock> {
        self.input.clear();
        for cursor in self.cursors.iter_mut().filter(|cursor| cursor.page() == Some(page)) {
            cursor.take(page, &mut self.input, self.most_bytes).await?;
        }
        while let [(key, place), rest @ ..] = self.recent
            && key.page == page
            && self.input.bytes() < self.most_bytes
        {
            self.input.changes.push(key.lsn, &self.recent_bytes[place.clone()]);
            self.recent = rest;
        }
        Ok(Some(&self.input).filter(|input| !input.is_empty()))
    }
}
