//! Reads a layer from end to end, a page at a time, in large steps.

use ledgerline_log::PageId;

use super::{BadBlock, Entry, Key, Layer, SealedImage, adjacent, block};
use crate::changes::Changes;

pub struct Cursor<'a> {
    layer: &'a Layer,
    images: Blocks<'a>,
    records: Blocks<'a>,
    /// The open block, and how much of it has been taken.
    plain: Vec<u8>,
    taken: usize,
    /// The key that the next record is encoded against.
    previous: Key,
    /// The page of the next record.
    next: Option<PageId>,
}

/// The blocks of one kind that are still to come, with some of them read ahead.
struct Blocks<'a> {
    entries: &'a [Entry],
    step_bytes: usize,
    window: Vec<u8>,
    window_start: u64,
}

impl Blocks<'_> {
    /// The next block, whose checksum holds.
    async fn take(&mut self, layer: &Layer) -> Result<(Key, &[u8]), BadBlock> {
        let entry = self.entries[0];
        if entry.end() > self.window_start + self.window.len() as u64 {
            let end = self.entries[adjacent(self.entries, self.step_bytes) - 1].end();
            self.window_start = entry.offset();
            layer.read(entry.offset(), (end - entry.offset()) as usize, &mut self.window).await?;
        }
        self.entries = &self.entries[1..];
        let start = (entry.offset() - self.window_start) as usize;
        let place = start..start + entry.length();
        if block::check(entry.key, &self.window[place.clone()]).is_err() {
            layer.mend(entry.offset(), entry.length()).await;
            layer.read(self.window_start, self.window.len(), &mut self.window).await?;
            block::check(entry.key, &self.window[place.clone()]).map_err(|it| layer.bad(it))?;
        }
        Ok((entry.key, &self.window[place]))
    }

    fn page(&self) -> Option<PageId> {
        self.entries.first().map(|entry| entry.key.page)
    }
}

impl<'a> Cursor<'a> {
    pub fn new(layer: &'a Layer, step_bytes: usize) -> Self {
        let blocks = |entries| Blocks { entries, step_bytes, window: Vec::new(), window_start: 0 };
        let (images, records) = (blocks(&layer.index.images), blocks(&layer.index.records));
        let next = records.page();
        Self { layer, images, records, plain: Vec::new(), taken: 0, previous: Key::default(), next }
    }

    /// The lowest page that has not been taken.
    pub fn page(&self) -> Option<PageId> {
        [self.images.page(), self.next].into_iter().flatten().min()
    }

    /// Adds what the layer has for `page`, which must be no later than [`Self::page`].
    pub async fn take(
        &mut self,
        page: PageId,
        images: &mut Vec<SealedImage>,
        changes: &mut Changes,
    ) -> Result<(), BadBlock> {
        let layer = self.layer;
        while self.images.page() == Some(page) {
            let (key, stored) = self.images.take(layer).await?;
            images.push(SealedImage { key, stored: stored.to_vec() });
        }
        while self.next == Some(page) {
            if self.taken == self.plain.len() {
                let (key, stored) = self.records.take(layer).await?;
                block::open(key, stored, &mut self.plain).map_err(|error| layer.bad(error))?;
                (self.previous, self.taken) = (key, 0);
            }
            self.take_from_block(page, changes)?;
        }
        if self.next.is_some_and(|next| next < page) { Err(layer.bad(())) } else { Ok(()) }
    }

    fn take_from_block(&mut self, page: PageId, changes: &mut Changes) -> Result<(), BadBlock> {
        let mut rest = &self.plain[self.taken..];
        while !rest.is_empty() {
            let (key, change) = block::take_record(&mut rest, self.previous)
                .map_err(|error| self.layer.bad(error))?;
            if key.page != page {
                self.next = Some(key.page);
                return Ok(());
            }
            changes.push(key.lsn, change);
            (self.previous, self.taken) = (key, self.plain.len() - rest.len());
        }
        self.next = self.records.page();
        Ok(())
    }
}
