//! A segment as the archiver reads it: its layers, and the durable part of its tail. Flushes and
//! merges do not change a snapshot, so it can give any page as of any LSN between its fold point and
//! its end.

use std::sync::Arc;

use futures::future::try_join_all;
use ledgerline_log::{Lsn, PageId};

use crate::layer::{ALL_PAGES, BadBlock, Cursor, Layer, PageInput};
use crate::segment::Segment;
use crate::segment::tail::{SortedRecord, Tail};
use crate::store::Store;

pub struct Snapshot {
    pub segment: Arc<Segment>,
    /// The snapshot may lack whatever is no later than this.
    pub after: Lsn,
    /// Pages can be given as of any slice in `folded <= lsn <= upto`.
    pub folded: Lsn,
    pub upto: Lsn,
    layers: Vec<Arc<Layer>>,
    /// The copy of the tail, and its records in key order.
    slices: Tail,
    order: Vec<SortedRecord>,
}

impl Snapshot {
    pub fn take(store: &Store, segment: Arc<Segment>, after: Lsn) -> Self {
        let mut slices = Tail::default();
        let stack = segment.copy_tail(after, store.known().durable, &mut slices);
        let order = slices.sort_by_page();
        let layers = stack.layers().iter().filter(|it| it.info.upto > after).cloned().collect();
        let (folded, upto) = (stack.folded(), slices.end());
        Self { segment, after, folded, upto, layers, slices, order }
    }

    /// Begins to go through the pages, with a cursor in each layer that begins before `upto`.
    pub async fn scan<'a>(&'a self, store: &'a Store, upto: Lsn) -> Result<Scan<'a>, BadBlock> {
        let (access, step_bytes) = (store.background_access(), store.limits.step_bytes);
        let layers = self.layers.iter().filter(|layer| layer.info.after < upto);
        let opening = layers.map(|layer| Cursor::open(layer, access, step_bytes, ALL_PAGES));
        Ok(Scan {
            cursors: try_join_all(opening.collect::<Vec<_>>()).await?,
            recent: &self.order,
            slices: &self.slices,
            input: PageInput::default(),
            most_bytes: step_bytes,
        })
    }
}

/// Goes through a snapshot a page at a time, and through a page in pieces. While the log is held for
/// the archive, one page can have gigabytes of records.
pub struct Scan<'a> {
    cursors: Vec<Cursor<'a>>,
    recent: &'a [SortedRecord],
    slices: &'a Tail,
    input: PageInput,
    most_bytes: usize,
}

impl Scan<'_> {
    /// The lowest page of which something has not been taken.
    pub fn page(&self) -> Option<PageId> {
        let next_recent = self.recent.first().map(|record| record.page);
        self.cursors.iter().filter_map(Cursor::page).chain(next_recent).min()
    }

    /// Takes the next piece of `page`, if any is left. The oldest layer comes first and the tail last.
    /// Pieces overlap where their layers do.
    pub async fn take(&mut self, page: PageId) -> Result<Option<&PageInput>, BadBlock> {
        self.input.clear();
        for cursor in self.cursors.iter_mut().filter(|cursor| cursor.page() == Some(page)) {
            cursor.take(page, &mut self.input, self.most_bytes).await?;
        }
        while let [record, rest @ ..] = self.recent
            && record.page == page
            && self.input.bytes() < self.most_bytes
        {
            let (lsn, change) = self.slices.get(*record);
            self.input.changes.push(lsn, change);
            self.recent = rest;
        }
        Ok(Some(&self.input).filter(|input| !input.is_empty()))
    }
}
