//! Reads a layer, or a range of its pages, in large steps, and leaves nothing in the node's cache.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use ledgerline_log::page::starts_afresh;
use ledgerline_log::{Lsn, Malformed, PageId};

use super::block::{self, Extent, Items, Parts};
use super::index::{Directory, IndexPlace};
use super::{Access, BadBlock, Key, Layer, SealedImage};
use crate::layer::changes::{Changes, Version};

/// Some or all of what layers or slices have for one page.
#[derive(Default)]
pub struct PageInput {
    pub images: Vec<SealedImage>,
    pub changes: Changes,
}

impl PageInput {
    /// Of the records. A layer has one image of a page for each of its gaps and one more, unless it has far more records.
    pub fn bytes(&self) -> usize {
        self.changes.stored_bytes(0..self.changes.len())
    }

    pub fn is_empty(&self) -> bool {
        self.images.is_empty() && self.changes.len() == 0
    }

    /// Puts the images in order. Layers that overlap may each have given the same one.
    pub fn sort_images(&mut self) {
        self.images.sort_by_key(|image| image.lsn);
        self.images.dedup_by_key(|image| image.lsn);
    }

    /// Says whether there is an image, or a record that formats the page, no later than `upto`.
    pub fn has_base_upto(&self, upto: Lsn) -> bool {
        self.images.iter().any(|image| image.lsn <= upto)
            || (0..self.changes.count_upto(upto)).any(|at| starts_afresh(self.changes.get(at).1))
    }

    /// Brings the page forward as far as `upto`. It goes on from the newest image or formatting record,
    /// if there is one, since the records before that may have been folded away. Gives `None` if there
    /// is nothing to start from.
    pub fn advance(&self, from: Option<Version>, upto: Lsn) -> Result<Option<Version>, Malformed> {
        let Self { images, changes } = self;
        let known = from.as_ref().map_or(Lsn::ZERO, |version| version.lsn);
        let usable = images.iter().filter(|image| known < image.lsn && image.lsn <= upto);
        let image = usable.max_by_key(|image| image.lsn);
        let later = changes.count_upto(image.map_or(known, |it| it.lsn))..changes.count_upto(upto);
        let fresh = later.clone().rfind(|&at| starts_afresh(changes.get(at).1));
        let mut version = match (fresh, image, from) {
            (Some(at), ..) => Version { lsn: Lsn(changes.get(at).0.0 - 1), ..Version::unwritten() },
            (None, Some(image), _) => image.version()?,
            (None, None, Some(from)) => from,
            (None, None, None) => return Ok(None),
        };
        version.advance(changes, later.end)?;
        Ok(Some(version))
    }

    pub fn clear(&mut self) {
        self.images.clear();
        self.changes.clear();
    }
}

/// Goes through a layer a page at a time.
pub struct Cursor<'a> {
    layer: &'a Layer,
    access: Access<'a>,
    directory: &'a Directory,
    step_bytes: usize,
    pages: RangeInclusive<PageId>,
    /// This is what is still to come: index pages, and before them the blocks that the last one
    /// named.
    index_pages: &'a [IndexPlace],
    blocks: VecDeque<Extent>,
    /// Bytes of the layer that have been read ahead.
    window: Bytes,
    window_start: u64,

    /// These hold what has not been taken from the open block. Both are empty only at the layer's
    /// end.
    images: VecDeque<(PageId, SealedImage)>,
    records: VecDeque<(Key, Range<usize>)>,
    /// The open block's records, to which those ranges refer.
    plain: Vec<u8>,
    /// The lowest page in those two. A merge asks each of its cursors for this at every page.
    page: Option<PageId>,
}

impl<'a> Cursor<'a> {
    pub async fn open(
        layer: &'a Layer,
        access: Access<'a>,
        step_bytes: usize,
        pages: RangeInclusive<PageId>,
    ) -> Result<Self, BadBlock> {
        let directory = layer.directory(access).await?;
        let mut cursor = Self {
            layer,
            access,
            directory,
            step_bytes,
            index_pages: directory.covering(&pages),
            pages,
            blocks: VecDeque::new(),
            window: Bytes::new(),
            window_start: 0,
            images: VecDeque::new(),
            records: VecDeque::new(),
            plain: Vec::new(),
            page: None,
        };
        cursor.refill().await?;
        Ok(cursor)
    }

    /// The lowest page that has not been taken.
    #[inline]
    pub fn page(&self) -> Option<PageId> {
        self.page
    }

    #[inline]
    fn find_page(&mut self) {
        self.page = match (self.images.front(), self.records.front()) {
            (Some((page, _)), Some((key, _))) => Some(key.page.min(*page)),
            (Some((page, _)), None) => Some(*page),
            (None, record) => record.map(|(key, _)| key.page),
        };
    }

    /// Adds what the layer has for `page`, which must be no later than [`Self::page`]. It stops
    /// early, between two blocks, once `input` has `most_bytes`. The page is then still the next.
    pub async fn take(
        &mut self,
        page: PageId,
        input: &mut PageInput,
        most_bytes: usize,
    ) -> Result<(), BadBlock> {
        while self.page() == Some(page) && input.bytes() < most_bytes {
            while let Some((_, image)) = self.images.pop_front_if(|(it, _)| *it == page) {
                input.images.push(image);
            }
            while let Some((key, place)) = self.records.pop_front_if(|(key, _)| key.page == page) {
                input.changes.push(key.lsn, &self.plain[place]);
            }
            self.find_page();
            if self.page().is_none() {
                self.refill().await?;
            }
        }
        if self.page().is_some_and(|next| next < page) { Err(self.layer.bad(())) } else { Ok(()) }
    }

    async fn refill(&mut self) -> Result<(), BadBlock> {
        while self.page().is_none()
            && let Some(extent) = self.next_extent().await?
        {
            let block = self.read(extent).await?;
            self.open_block(&block).map_err(|error| self.layer.bad(error))?;
            self.find_page();
        }
        Ok(())
    }

    async fn next_extent(&mut self) -> Result<Option<Extent>, BadBlock> {
        while self.blocks.is_empty()
            && let Some(place) = self.index_pages.split_off_first()
        {
            let index = self.layer.read_index_page(self.access, self.directory, place).await?;
            self.blocks = index.blocks(&self.pages).into();
        }
        Ok(self.blocks.pop_front())
    }

    /// Reads a block, and verifies its checksum.
    async fn read(&mut self, extent: Extent) -> Result<Bytes, BadBlock> {
        let Self { layer, access, directory, .. } = *self;
        if extent.offset < self.window_start
            || extent.end() > self.window_start + self.window.len() as u64
        {
            let last_wanted = self.blocks.back().unwrap_or(&extent);
            let ahead = (last_wanted.end() - extent.offset).min(self.step_bytes as u64);
            let step = Extent { length: extent.length.max(ahead as u32), ..extent };
            self.window = layer.read_unchecked(access, step).await.unwrap_or_default().into();
            self.window_start = extent.offset;
        }
        let start = (extent.offset - self.window_start) as usize;
        match self.window.get(start..start + extent.length as usize) {
            Some(block) if directory.salt.is_sound(extent.offset, block) => {
                Ok(self.window.slice_ref(block))
            }
            _ => Ok(layer.read_block(access, directory, extent).await?.into()),
        }
    }

    fn open_block(&mut self, block: &Bytes) -> Result<(), Malformed> {
        let Parts { mut images, records } = block::parts(block)?;
        while let Some((Key { page, lsn }, section)) = images.take()? {
            if self.pages.contains(&page) {
                let image = SealedImage { lsn, section: block.slice_ref(section) };
                self.images.push_back((page, image));
            }
        }
        self.plain = block::open_section(records)?.into_owned();
        let mut records = Items::new(&self.plain);
        while let Some((key, change)) = records.take()? {
            let end = self.plain.len() - records.bytes_left();
            if self.pages.contains(&key.page) {
                self.records.push_back((key, end - change.len()..end));
            }
        }
        Ok(())
    }
}
