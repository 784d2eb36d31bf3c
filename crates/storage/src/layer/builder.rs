//! Writes one layer, given its images and records in key order.

use std::io;
use std::sync::Arc;

use ledgerline_log::{Lsn, Page};

use super::{Entry, Index, Key, Layer, LayerFile, LayerInfo, Output, SealedImage, block};

/// After a block that did not compress, so many of its kind are not tried.
const UNTRIED_BLOCKS: u8 = 15;

/// Seals blocks of one kind, which mostly compress as well or as badly as their neighbours.
#[derive(Default)]
struct Sealer {
    untried: u8,
}

impl Sealer {
    fn seal(&mut self, key: Key, plain: &[u8], out: &mut Vec<u8>) {
        if !block::seal(key, plain, self.untried == 0, out) {
            self.untried = self.untried.checked_sub(1).unwrap_or(UNTRIED_BLOCKS);
        }
    }
}

pub struct Builder<'o, 's> {
    output: &'o mut Output<'s>,
    start: u64,
    images: Vec<Entry>,
    records: Vec<Entry>,
    /// The block being filled, with its first and last keys.
    plain: Vec<u8>,
    first: Key,
    last: Key,
    /// Sealed blocks of records wait here, so that each kind lies in long stretches.
    waiting: Vec<u8>,
    waiting_blocks: Vec<(Key, usize)>,
    block_bytes: usize,
    image_sealer: Sealer,
    record_sealer: Sealer,
}

/// A layer in a file that is still being written.
pub struct Draft {
    offset: u64,
    info: LayerInfo,
    index: Index,
}

impl Draft {
    pub fn into_layer(self, file: Arc<LayerFile>) -> Arc<Layer> {
        Arc::new(Layer::new(file, self.offset, self.info, Some(self.index)))
    }
}

impl<'o, 's> Builder<'o, 's> {
    pub fn new(output: &'o mut Output<'s>) -> Self {
        Self {
            start: output.position(),
            block_bytes: output.limits().block_bytes,
            output,
            images: Vec::new(),
            records: Vec::new(),
            plain: Vec::new(),
            first: Key::default(),
            last: Key::default(),
            waiting: Vec::new(),
            waiting_blocks: Vec::new(),
            image_sealer: Sealer::default(),
            record_sealer: Sealer::default(),
        }
    }

    pub fn add_image(&mut self, key: Key, page: &Page) {
        let position = self.output.position();
        page.pack(|packed| self.image_sealer.seal(key, packed, self.output.buffer()));
        self.note_image(key, position);
    }

    pub fn add_sealed(&mut self, image: &SealedImage) {
        let position = self.output.position();
        self.output.buffer().extend_from_slice(&image.stored);
        self.note_image(image.key, position);
    }

    fn note_image(&mut self, key: Key, position: u64) {
        let length = (self.output.position() - position) as usize;
        self.images.push(Entry::new(key, position - self.start, length));
    }

    #[inline]
    pub fn add_record(&mut self, key: Key, change: &[u8]) {
        if self.plain.is_empty() {
            (self.first, self.last) = (key, key);
        }
        block::put_record(&mut self.plain, self.last, key, change);
        self.last = key;
        if self.plain.len() >= self.block_bytes {
            self.seal_records();
        }
    }

    fn seal_records(&mut self) {
        let before = self.waiting.len();
        self.record_sealer.seal(self.first, &self.plain, &mut self.waiting);
        self.waiting_blocks.push((self.first, self.waiting.len() - before));
        self.plain.clear();
        if self.waiting.len() >= self.output.limits().step_bytes {
            self.place_records();
        }
    }

    fn place_records(&mut self) {
        let mut offset = self.output.position() - self.start;
        for (key, length) in self.waiting_blocks.drain(..) {
            self.records.push(Entry::new(key, offset, length));
            offset += length as u64;
        }
        self.output.buffer().append(&mut self.waiting);
    }

    /// Lets the file catch up; to be called between pages.
    pub async fn spill(&mut self) -> io::Result<()> {
        self.output.spill().await
    }

    pub fn finish(
        mut self,
        (after, upto): (Lsn, Lsn),
        folded: Lsn,
        backlog: u64,
        freed_pages: u64,
    ) -> Draft {
        if !self.plain.is_empty() {
            self.seal_records();
        }
        self.place_records();
        let buffer = self.output.buffer();
        let index_start = buffer.len();
        block::put_index(buffer, &self.images);
        block::put_index(buffer, &self.records);
        let index_bytes = (buffer.len() - index_start) as u32;
        let index_checksum = crc32c::crc32c(&buffer[index_start..]);
        let bytes = self.output.position() - self.start;
        Draft {
            offset: self.start,
            info: LayerInfo {
                after,
                upto,
                folded,
                bytes,
                index_bytes,
                index_checksum,
                backlog,
                freed_pages,
            },
            index: Index { images: self.images.into(), records: self.records.into() },
        }
    }
}
