//! What a source keeps for a copy by pages, and how it cuts pieces from that. The archiver reads a
//! segment in the same way.
//!
//! A snapshot holds a segment's layers and the durable part of its tail. So it can give any page as
//! of any LSN between its fold point and its end. Snapshots that the copies of a group take at about
//! the same time have such LSNs in common, though they share no layer.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use futures::future::try_join_all;
use ledgerline_log::page::{frees_page, starts_afresh};
use ledgerline_log::{Lsn, PageId};

use super::PagesOffer;
use crate::layer::changes::Changes;
use crate::layer::{
    BadBlock, BlockPacker, Cursor, Key, Layer, Piece, PieceSink, SealedImage, Totals,
};
use crate::segment::Segment;
use crate::segment::tail;
use crate::store::Store;

/// The places at which pieces should start are found from estimates of this many to a piece.
const SAMPLES_PER_PIECE: u64 = 4;
/// The estimates of where pieces start take pages to be spread evenly, so a piece can turn out
/// larger. It is cut short at this many times its intended size, and the rest is asked for again.
const MOST_OVERSHOOT: usize = 4;

pub struct Snapshot {
    pub segment: Arc<Segment>,
    /// Pieces have only what is later than this.
    pub after: Lsn,
    /// Pieces can be cut as of any slice in `folded <= lsn <= upto`.
    pub folded: Lsn,
    pub upto: Lsn,
    layers: Vec<Arc<Layer>>,
    /// The tail's records in key order, each with its place in `recent_bytes`.
    recent: Vec<(Key, Range<usize>)>,
    recent_bytes: Vec<u8>,
    piece_bytes: usize,
}

impl Snapshot {
    pub fn take(store: &Store, segment: Arc<Segment>, after: Lsn, piece_bytes: usize) -> Self {
        let durable = store.known().durable;
        let (slices, stack) = {
            let contents = segment.contents.lock();
            let upto = segment.complete().min(durable);
            (contents.tail.copy_between(after, upto), contents.stack.clone())
        };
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
        let folded = stack.folded();
        let upto = slices.end();
        Self { segment, after, folded, upto, layers, recent, recent_bytes, piece_bytes }
    }

    pub fn is_damaged(&self) -> bool {
        self.layers.iter().any(|layer| layer.is_damaged())
    }

    pub async fn offer(&self, store: &Store) -> Result<PagesOffer, BadBlock> {
        let piece_bytes = self.piece_bytes as u64;
        let mut samples: Vec<(PageId, u64)> = Vec::new();
        for layer in &self.layers {
            let every = piece_bytes.div_ceil(SAMPLES_PER_PIECE);
            samples.extend(layer.sample(store.background_access(), every).await?);
        }
        samples.extend(self.recent.iter().map(|(key, place)| (key.page, place.len() as u64)));
        samples.sort_unstable();

        let mut starts = Vec::new();
        let mut bytes = 0;
        let mut bytes_at_last_start = 0;
        // The first piece has the first page, so that no source is asked for an empty one.
        let first_page = samples.first().map(|&(page, _)| page);
        for (page, weight) in samples {
            let last_start = starts.last().copied().or(first_page);
            if bytes - bytes_at_last_start >= piece_bytes && last_start != Some(page) {
                starts.push(page);
                bytes_at_last_start = bytes;
            }
            bytes += weight;
        }
        Ok(PagesOffer { folded: self.folded, upto: self.upto, bytes, starts })
    }

    /// Says whether pieces can be cut for the slices in `after < lsn <= upto`.
    pub fn can_give(&self, (after, upto): (Lsn, Lsn)) -> bool {
        after == self.after && (self.folded..=self.upto).contains(&upto)
    }

    /// Merges what the layers and the tail have for `pages`. No page is folded, and every block is
    /// checked as it is read.
    pub async fn piece(
        &self,
        store: &Store,
        pages: RangeInclusive<PageId>,
        upto: Lsn,
    ) -> Result<Piece, BadBlock> {
        let mut scan = self.scan(store, pages.clone(), upto).await?;
        let sink = PieceSink::with_capacity(self.piece_bytes * 3 / 2);
        let mut packer = BlockPacker::new(sink, store.limits.block_bytes);
        let mut totals = Totals { folded: self.folded, ..Totals::default() };
        while let Some(page) = scan.next().await? {
            let Scan { images, changes, .. } = &scan;
            let kept = self.pack_page(&mut packer, Key { page, lsn: upto }, images, changes);
            totals.add(self.count(store, changes, kept));
            // End the piece early if it has grown too large.
            if packer.sink.bytes() >= MOST_OVERSHOOT * self.piece_bytes {
                return Ok(Piece::new(packer, page, totals));
            }
        }
        Ok(Piece::new(packer, *pages.end(), totals))
    }

    /// Begins to go through `pages`, with a cursor in each layer that begins before `upto`.
    pub async fn scan<'a>(
        &'a self,
        store: &'a Store,
        pages: RangeInclusive<PageId>,
        upto: Lsn,
    ) -> Result<Scan<'a>, BadBlock> {
        let access = store.background_access();
        let step_bytes = 2 * self.piece_bytes;
        let layers = self.layers.iter().filter(|layer| layer.info.after < upto);
        let opening = layers.map(|layer| Cursor::open(layer, access, step_bytes, pages.clone()));
        Ok(Scan {
            cursors: try_join_all(opening.collect::<Vec<_>>()).await?,
            recent: &self.recent[self.recent.partition_point(|it| it.0.page < *pages.start())..],
            recent_bytes: &self.recent_bytes,
            last_page: *pages.end(),
            images: Vec::new(),
            changes: Changes::default(),
        })
    }

    /// Packs what is needed to rebuild the page at any LSN from the fold point to `last.lsn`, given
    /// the page as of `self.after`. Says which records those are.
    fn pack_page(
        &self,
        packer: &mut BlockPacker<PieceSink>,
        last: Key,
        images: &[SealedImage],
        changes: &Changes,
    ) -> Range<usize> {
        let newest_in = |after: Lsn, upto: Lsn| {
            images.iter().filter(|it| after < it.lsn && it.lsn <= upto).max_by_key(|it| it.lsn)
        };
        let mut base = newest_in(self.after, self.folded);
        let mut first = changes.count_upto(base.map_or(self.after, |image| image.lsn));
        let foldable = changes.count_upto(self.folded);
        if let Some(fresh) = (first..foldable).rfind(|&at| starts_afresh(changes.get(at).1)) {
            base = None;
            first = fresh;
        }
        let end = changes.count_upto(last.lsn).max(first);
        let head = newest_in(self.after.max(self.folded), last.lsn);
        let before_head = head.map_or(end, |image| changes.count_upto(image.lsn));

        for (image, records) in [(base, first..before_head), (head, before_head..end)] {
            if let Some(image) = image {
                packer.add_image(last.page, image);
            }
            for (lsn, change) in records.map(|at| changes.get(at)) {
                packer.add_record(Key { lsn, ..last }, change);
            }
        }
        first..end
    }

    /// Returns what the new layer's planner should know of a page that keeps these records.
    fn count(&self, store: &Store, changes: &Changes, kept: Range<usize>) -> Totals {
        // What a page held before the fold point is gone from the piece, but not from layers below it.
        let frees_room =
            |(lsn, change)| frees_page(change) && (lsn > self.folded || self.after > Lsn::ZERO);
        Totals {
            freed_pages: kept.clone().map(|at| changes.get(at)).any(frees_room).into(),
            backlog: changes.stored_bytes(kept).saturating_sub(store.limits.fold_bytes) as u64,
            ..Totals::default()
        }
    }
}

/// Goes through a snapshot a page at a time.
pub struct Scan<'a> {
    cursors: Vec<Cursor<'a>>,
    recent: &'a [(Key, Range<usize>)],
    recent_bytes: &'a [u8],
    last_page: PageId,
    /// These are all that the layers and the tail have for the page that was reached last.
    pub images: Vec<SealedImage>,
    pub changes: Changes,
}

impl Scan<'_> {
    /// Moves to the lowest page that is left.
    pub async fn next(&mut self) -> Result<Option<PageId>, BadBlock> {
        self.images.clear();
        self.changes.clear();
        let next_recent = self.recent.first().map(|(key, _)| key.page);
        let next = self.cursors.iter().filter_map(Cursor::page).chain(next_recent).min();
        let Some(page) = next.filter(|&page| page <= self.last_page) else { return Ok(None) };
        for cursor in self.cursors.iter_mut().filter(|cursor| cursor.page() == Some(page)) {
            cursor.take(page, &mut self.images, &mut self.changes).await?;
        }
        while let [(key, place), rest @ ..] = self.recent
            && key.page == page
        {
            self.changes.push(key.lsn, &self.recent_bytes[place.clone()]);
            self.recent = rest;
        }
        Ok(Some(page))
    }
}
