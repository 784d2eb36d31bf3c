//! Writes one layer, given its images and records in key order.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_log::page::starts_afresh;
use ledgerline_log::{Lsn, PageId, varint};

use super::block::{Compressor, ItemWriter, Salt};
use super::index::{Directory, IndexWriter, Run};
use super::{Key, Layer, LayerFile, LayerInfo, Output, SealedImage};
use crate::layer::changes::Version;

/// A page's run is cut at this many blocks' worth. That is more than an image and the records that
/// it takes to fold it, so only pages that a snapshot keeps from being folded have several runs.
const BLOCKS_PER_RUN: usize = 4;

pub struct Builder<'o, 's> {
    output: &'o mut Output<'s>,
    /// The offset at which the layer starts in its file.
    start: u64,
    salt: Salt,
    block_bytes: usize,
    index: IndexWriter,
    image_count: u64,
    image_compressor: Compressor,
    record_compressor: Compressor,

    /// The block that is being filled.
    images: ItemWriter,
    records: ItemWriter,
    runs: Vec<Run>,
    /// How full the block was when its last run began.
    last_run_start: usize,
}

/// What the caller has counted while it wrote a layer. [`LayerInfo`] has the meaning of each.
#[derive(Default)]
pub struct Totals {
    pub folded: Lsn,
    pub kept: Vec<Range<Lsn>>,
    pub pinned: Vec<(Lsn, u64)>,
    pub backlog: u64,
    pub freed_pages: u64,
}

/// A layer in a file that is still being written.
pub struct Draft {
    offset: u64,
    info: LayerInfo,
    directory: Directory,
}

impl Draft {
    /// Notes that the pages which no lower layer has begin at this offset of the layer.
    pub fn with_new_pages_from(self, offset: u64) -> Self {
        Self { info: LayerInfo { new_bytes: self.info.bytes - offset, ..self.info }, ..self }
    }

    pub fn flushed(self) -> Self {
        Self { info: LayerInfo { is_flushed: true, ..self.info }, ..self }
    }

    pub fn into_layer(self, file: Arc<LayerFile>) -> Arc<Layer> {
        let layer = Layer::open(file, self.offset, self.info);
        layer.directory.get_or_init(|| self.directory);
        Arc::new(layer)
    }
}

impl<'o, 's> Builder<'o, 's> {
    /// `salt` is a random number.
    pub fn new(output: &'o mut Output<'s>, salt: u64) -> Self {
        let block_bytes = output.limits().block_bytes;
        Self {
            start: output.position(),
            output,
            salt: Salt(salt),
            block_bytes,
            // An index page ends a few bytes past this. Just over a block's size, it would take a
            // quarter more of the allocator's memory than just under.
            index: IndexWriter::new(block_bytes * 63 / 64),
            image_count: 0,
            image_compressor: Compressor::default(),
            record_compressor: Compressor::default(),
            images: ItemWriter::default(),
            records: ItemWriter::default(),
            runs: Vec::new(),
            last_run_start: 0,
        }
    }

    pub fn seal_image(&mut self, version: &Version) -> SealedImage {
        let mut section = Vec::new();
        version.page.pack(|packed| self.image_compressor.put_section(packed, &mut section));
        SealedImage { lsn: version.lsn, section: Bytes::from(section) }
    }

    /// An image comes after the record whose LSN it bears, if that is kept too.
    pub fn add_image(&mut self, page: PageId, image: &SealedImage) {
        let key = Key { page, lsn: image.lsn };
        self.enter_run(key, true);
        self.images.put(key, &image.section);
        self.image_count += 1;
    }

    #[inline]
    pub fn add_record(&mut self, key: Key, change: &[u8]) {
        self.enter_run(key, starts_afresh(change));
        self.records.put(key, change);
    }

    /// Begins a run, and perhaps a block, if the next item calls for one.
    #[inline]
    fn enter_run(&mut self, key: Key, is_base: bool) {
        let filled = self.filled();
        // A read that starts from a base should not have to fetch much that precedes it.
        let longest_run = self.block_bytes * if is_base { 1 } else { BLOCKS_PER_RUN };
        let start = match self.runs.last_mut().filter(|run| run.page == key.page) {
            Some(run) if filled - self.last_run_start < longest_run => {
                return run.has_base |= is_base;
            }
            Some(_) => key.lsn,
            None => Lsn::ZERO,
        };
        if filled >= self.block_bytes {
            self.close_block();
        }
        self.last_run_start = self.filled();
        self.runs.push(Run { page: key.page, start, has_base: is_base, ..Run::default() });
    }

    #[inline]
    fn filled(&self) -> usize {
        self.images.bytes.len() + self.records.bytes.len()
    }

    fn close_block(&mut self) {
        let offset = self.position();
        let block = self.salt.seal(offset, self.output.buffer(), |out| {
            varint::put_bytes(out, &self.images.bytes);
            self.record_compressor.put_section(&self.records.bytes, out);
        });
        for run in self.runs.drain(..) {
            self.index.push(Run { block, ..run });
        }
        self.images.clear();
        self.records.clear();
    }

    /// Returns the size of the blocks that have been closed.
    pub fn position(&self) -> u64 {
        self.output.position() - self.start
    }

    /// Lets the file catch up.
    pub async fn spill(&mut self) -> io::Result<()> {
        self.output.spill().await
    }

    pub fn finish(mut self, (after, upto): (Lsn, Lsn), totals: Totals) -> Draft {
        let Totals { folded, kept, pinned, backlog, freed_pages } = totals;
        if !self.runs.is_empty() {
            self.close_block();
        }
        let index_start = self.position();
        let (directory, encoded) =
            self.index.finish((self.salt, self.image_count), index_start, self.output.buffer());
        self.output.buffer().extend_from_slice(&encoded);
        let info = LayerInfo {
            after,
            upto,
            folded,
            kept,
            pinned,
            bytes: self.output.position() - self.start,
            index_bytes: encoded.len() as u32,
            index_checksum: crc32c::crc32c(&encoded),
            backlog,
            freed_pages,
            is_flushed: false,
            new_bytes: 0,
        };
        Draft { offset: self.start, info, directory }
    }
}
