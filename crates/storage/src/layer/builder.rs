//! Writes one layer, given its images and records in key order.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_log::{Lsn, PageId};
use serde::{Deserialize, Serialize};

use super::block::{Compressor, Extent, Salt};
use super::index::{Directory, IndexWriter, Run};
use super::packer::{BlockPacker, BlockSink};
use super::{Key, Layer, LayerFile, LayerInfo, Output, SealedImage};
use crate::layer::changes::Version;

pub struct Builder<'o, 's> {
    packer: BlockPacker<LayerSink<'o, 's>>,
    image_compressor: Compressor,
}

/// Puts blocks in a layer's file, and their runs in its index.
pub(super) struct LayerSink<'o, 's> {
    output: &'o mut Output<'s>,
    /// The offset at which the layer starts in its file.
    start: u64,
    salt: Salt,
    index: IndexWriter,
}

/// Holds what is counted while a layer is written. [`LayerInfo`] has the meaning of the last three.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Totals {
    pub images: u64,
    pub folded: Lsn,
    pub backlog: u64,
    pub freed_pages: u64,
}

impl Totals {
    pub fn add(&mut self, other: Self) {
        self.images = self.images.saturating_add(other.images);
        self.folded = self.folded.max(other.folded);
        self.backlog = self.backlog.saturating_add(other.backlog);
        self.freed_pages = self.freed_pages.saturating_add(other.freed_pages);
    }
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
        let start = output.position();
        let block_bytes = output.limits().block_bytes;
        let packer = BlockPacker::new(LayerSink::new(output, start, Salt(salt)), block_bytes);
        Self { packer, image_compressor: Compressor::default() }
    }

    pub fn seal_image(&mut self, version: &Version) -> SealedImage {
        let mut section = Vec::new();
        version.page.pack(|packed| self.image_compressor.put_section(packed, &mut section));
        SealedImage { lsn: version.lsn, section: Bytes::from(section) }
    }

    /// Adds an image of the page. An image comes after the record whose LSN it bears, if that is
    /// kept too.
    pub fn add_image(&mut self, page: PageId, image: &SealedImage) {
        self.packer.add_image(page, image);
    }

    #[inline]
    pub fn add_record(&mut self, key: Key, change: &[u8]) {
        self.packer.add_record(key, change);
    }

    /// Returns the size of the blocks that have been closed.
    pub fn position(&self) -> u64 {
        self.packer.sink.output.position() - self.packer.sink.start
    }

    /// Lets the file catch up; to be called between pages.
    pub async fn spill(&mut self) -> io::Result<()> {
        self.packer.sink.output.spill().await
    }

    /// Finishes the layer. The count of images in `totals` is replaced by the builder's own.
    pub fn finish(self, range: (Lsn, Lsn), totals: Totals) -> Draft {
        let (sink, images) = self.packer.finish();
        sink.finish(range, Totals { images, ..totals })
    }
}

impl<'o, 's> LayerSink<'o, 's> {
    pub fn new(output: &'o mut Output<'s>, start: u64, salt: Salt) -> Self {
        // An index page ends a few bytes past this. Just over a block's size, it would take a quarter
        // more of the allocator's memory than just under.
        let index = IndexWriter::new(output.limits().block_bytes * 63 / 64);
        Self { output, start, salt, index }
    }

    /// Ends the layer with its index.
    pub fn finish(self, (after, upto): (Lsn, Lsn), totals: Totals) -> Draft {
        let Totals { images, folded, backlog, freed_pages } = totals;
        let index_start = self.output.position() - self.start;
        let (directory, encoded) =
            self.index.finish((self.salt, images), index_start, self.output.buffer());
        self.output.buffer().extend_from_slice(&encoded);
        let info = LayerInfo {
            after,
            upto,
            folded,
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

impl BlockSink for LayerSink<'_, '_> {
    fn add_block(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> Extent {
        let offset = self.output.position() - self.start;
        self.salt.seal(offset, self.output.buffer(), write)
    }

    fn add_run(&mut self, run: Run) {
        self.index.push(run);
    }
}
