//! Packs images and records, given in key order, into blocks.

use ledgerline_log::page::starts_afresh;
use ledgerline_log::{Lsn, PageId, varint};

use super::block::{Compressor, Extent, ItemWriter};
use super::index::Run;
use super::{Key, SealedImage};

/// A page's run is cut at this many blocks' worth. That is more than an image and the records that
/// it takes to fold it, so only pages that a snapshot keeps from being folded have several runs.
const BLOCKS_PER_RUN: usize = 4;

/// A sink takes finished blocks: into a layer's file, or into a message for a peer.
pub trait BlockSink {
    /// Seals the body that `write` appends, and says where the block lies.
    fn add_block(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> Extent;

    /// Called for each of a block's runs, after that block has been added.
    fn add_run(&mut self, run: Run);
}

pub struct BlockPacker<S> {
    pub sink: S,
    block_bytes: usize,
    image_count: u64,
    record_compressor: Compressor,

    /// The block that is being filled.
    images: ItemWriter,
    records: ItemWriter,
    runs: Vec<Run>,
    /// How full the block was when its last run began.
    last_run_start: usize,
}

impl<S: BlockSink> BlockPacker<S> {
    pub fn new(sink: S, block_bytes: usize) -> Self {
        Self {
            sink,
            block_bytes,
            image_count: 0,
            record_compressor: Compressor::default(),
            images: ItemWriter::default(),
            records: ItemWriter::default(),
            runs: Vec::new(),
            last_run_start: 0,
        }
    }

    /// Adds an image of the page. An image comes after the record whose LSN it bears, if that is
    /// kept too.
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

    /// Closes the last block. Gives the sink back, with the number of images that went into it.
    pub fn finish(mut self) -> (S, u64) {
        if !self.runs.is_empty() {
            self.close_block();
        }
        (self.sink, self.image_count)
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
        let block = self.sink.add_block(|out| {
            varint::put_bytes(out, &self.images.bytes);
            self.record_compressor.put_section(&self.records.bytes, out);
        });
        for run in self.runs.drain(..) {
            self.sink.add_run(Run { block, ..run });
        }
        self.images.clear();
        self.records.clear();
    }
}
