//! Writes one layer, given its images and records in key order.

use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::Instant;
use ledgerline_log::items::{ItemWriter, Key};
use ledgerline_log::{GroupId, Lsn, Page, PageId};
use ledgerline_protocol::archiving::Stretch;

use super::piece::{Directory, IMAGE, Place, RECORD, seal_of};
use super::{Entry, Kind, LayerId};
use crate::{Archive, Error, Tuning};

pub struct LayerWriter {
    archive: Archive,
    pub(crate) id: LayerId,
    tuning: Tuning,
    /// When the writing began, if it is held to the rate for long jobs.
    paced_from: Option<Instant>,
    /// The pieces that have been put.
    pieces: Vec<Place>,
    /// The closed blocks of the next piece. They are sealed once it is known whether that is the head.
    blocks: Vec<(Key, Vec<u8>)>,
    block_bytes: usize,
    /// The block that is being filled, and its first key.
    items: ItemWriter,
    first: Key,
    /// Kept only for its allocation.
    item: Vec<u8>,
}

impl Archive {
    /// Begins a base, which takes an image of each of the group's pages as of the slice `upto`. That
    /// must be within some manifest, or a volume that lost commits could not tell that it had (R13).
    pub fn begin_base(&self, group: GroupId, upto: Lsn, tuning: Tuning) -> LayerWriter {
        let stretch = Stretch { group, after: Lsn::ZERO, upto };
        LayerWriter::new(self, stretch, Kind::Base, tuning).paced()
    }

    /// Records that a part or a run cannot be read. That turns it into a gap which everyone sees.
    pub async fn declare_lost(&self, layer: LayerId, tuning: Tuning) -> Result<(), Error> {
        LayerWriter::new(self, layer.stretch, Kind::Lost, tuning).commit().await
    }
}

impl LayerWriter {
    pub(crate) fn new(archive: &Archive, stretch: Stretch, kind: Kind, tuning: Tuning) -> Self {
        Self {
            archive: archive.clone(),
            id: LayerId { stretch, kind, nonce: archive.host().random() },
            tuning,
            paced_from: None,
            pieces: Vec::new(),
            blocks: Vec::new(),
            block_bytes: 0,
            items: ItemWriter::default(),
            first: Key::default(),
            item: Vec::new(),
        }
    }

    /// Makes every reader and collector prefer this layer to another of the same stretch (R20).
    pub fn outrank(&mut self, other: LayerId) {
        assert!(self.pieces.is_empty(), "pieces are named by the nonce");
        self.id.nonce = other.nonce.wrapping_sub(1 + (self.id.nonce >> 24));
    }

    pub(crate) fn paced(self) -> Self {
        Self { paced_from: Some(self.archive.host().now()), ..self }
    }

    pub fn add_record(&mut self, key: Key, change: &[u8]) {
        self.add(key, RECORD, change);
    }

    pub fn add_image(&mut self, id: PageId, page: &Page) {
        page.pack(|packed| self.add(Key { page: id, lsn: page.lsn() }, IMAGE, packed));
    }

    pub(crate) fn add_entry(&mut self, entry: &Entry) {
        self.add(entry.key, if entry.is_image { IMAGE } else { RECORD }, &entry.bytes);
    }

    fn add(&mut self, key: Key, kind: u8, bytes: &[u8]) {
        assert!(self.items.last() <= key, "a layer is written in key order");
        assert!(key.lsn <= self.id.stretch.upto, "a layer has nothing after its stretch");
        if self.items.bytes.len() >= self.tuning.block_bytes {
            self.close_block();
        }
        if self.items.bytes.is_empty() {
            self.first = key;
        }
        self.item.clear();
        self.item.push(kind);
        self.item.extend_from_slice(bytes);
        self.items.put(key, &self.item);
    }

    fn close_block(&mut self) {
        let block = std::mem::take(&mut self.items).bytes;
        self.block_bytes += block.len();
        self.blocks.push((self.first, block));
    }

    /// Puts a piece if there is enough for one. The caller does this often, to bound the memory.
    pub async fn spill(&mut self) -> Result<(), Error> {
        let factor = if self.id.kind == Kind::Part { 1 } else { self.tuning.run_piece_factor };
        if self.block_bytes < self.tuning.object_bytes * factor {
            return Ok(());
        }
        let (first, number) = (self.blocks[0].0, self.pieces.len());
        let piece = self.seal_piece(Some(number));
        self.pieces.push(Place { first, length: piece.len() as u64 });
        self.archive.put(&self.archive.id().piece(self.id, number), piece).await?;
        self.rest_after(0).await;
        Ok(())
    }

    fn put_bytes(&self) -> u64 {
        self.pieces.iter().map(|piece| piece.length).sum()
    }

    /// Waits until the rate allows for the pieces that have been put, and `more` bytes.
    async fn rest_after(&self, more: u64) {
        if let Some(began) = self.paced_from {
            let rate = self.tuning.long_job_bytes_per_second as f64;
            let allowed = Duration::from_secs_f64((self.put_bytes() + more) as f64 / rate);
            self.archive.host().runtime.sleep_until(began + allowed).await;
        }
    }

    /// Makes a piece of the closed blocks: the one of this number, or else the head.
    fn seal_piece(&mut self, number: Option<usize>) -> Bytes {
        let seal = seal_of(&self.archive, self.id, number);
        let pieces = if number.is_none() { self.pieces.clone() } else { Vec::new() };
        let mut directory = Directory { pieces, blocks: Vec::new() };
        let mut sealed = Vec::with_capacity(std::mem::take(&mut self.block_bytes));
        for (at, (first, block)) in self.blocks.drain(..).enumerate() {
            let start = sealed.len();
            seal.put(self.archive.host(), at as u64, &block, &mut sealed);
            directory.blocks.push(Place { first, length: (sealed.len() - start) as u64 });
        }
        directory.assemble(&self.archive, &seal, &sealed).into()
    }

    pub(crate) fn seal_head(&mut self) -> Bytes {
        if !self.items.bytes.is_empty() {
            self.close_block();
        }
        self.seal_piece(None)
    }

    /// Puts the head in an object of its own, and with that the layer exists.
    pub async fn commit(mut self) -> Result<(), Error> {
        let head = self.seal_head();
        let head_bytes = head.len() as u64;
        let seconds = u64::try_from(self.archive.host().runtime.wall_micros() / 1_000_000);
        let name =
            self.archive.id().head(self.id, self.put_bytes() + head_bytes, seconds.unwrap_or(0));
        self.archive.put(&name, head).await?;
        self.rest_after(head_bytes).await;
        Ok(())
    }
}
