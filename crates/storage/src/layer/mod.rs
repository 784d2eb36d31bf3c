//! A layer: all that one segment's slices in a range of LSNs did, sorted by page, and immutable.
//!
//! For each page it has either every record of the range, or an image and every record after that.
//! So a run of records and a file of folded pages are one format, and each page is folded when
//! that pays for it. A record that formats the page counts as an image. A layer holds only what is
//! durable, so no cut ever touches one (R4).

mod block;
mod builder;
mod cursor;
mod file;
mod output;
mod parity;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

pub use block::{Entry, Key};
pub use builder::{Builder, Draft};
pub use cursor::Cursor;
pub use file::{LayerFile, ReadFrom, Unsound};
use ledgerline_host::File;
use ledgerline_log::{Lsn, Malformed, Page, PageId};
use ledgerline_protocol::codec::is_default;
pub use output::Output;
pub use parity::StripeShape;
use serde::{Deserialize, Serialize};

use crate::changes::Changes;

/// Bounds what a peer's description of a layer can make us allocate.
const MAX_INDEX_BYTES: u32 = 256 << 20;

/// Says nothing of where the layer lies, so it means the same to a peer that copies it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LayerInfo {
    /// Covers the slices in `after < lsn <= upto`.
    pub after: Lsn,
    pub upto: Lsn,
    /// Pages cannot be rebuilt as they were before this slice.
    pub folded: Lsn,
    /// The blocks, and then the index.
    pub bytes: u64,
    pub index_bytes: u32,
    pub index_checksum: u32,
    /// Bytes of records that would have been folded, had the floor allowed it.
    pub backlog: u64,
    /// Pages that this layer frees, while it or the layers below may still hold their contents.
    #[serde(default, skip_serializing_if = "is_default")]
    pub freed_pages: u64,
}

pub struct Layer {
    pub info: LayerInfo,
    pub file: Arc<LayerFile>,
    pub offset: u64,
    index: Index,
    damaged: AtomicBool,
    /// How many blocks have been opened to rebuild pages.
    reads: AtomicU64,
}

#[derive(Default)]
pub struct Index {
    images: Box<[Entry]>,
    records: Box<[Entry]>,
}

/// A block could not be read, or failed its checks. Its layer is now marked as damaged.
#[derive(Clone, Copy, Debug)]
pub struct BadBlock;

/// Buffers that are kept from one read to the next.
#[derive(Default)]
pub struct Scratch {
    stored: Vec<u8>,
    plain: Vec<u8>,
    /// Counts those opened to rebuild pages.
    pub blocks_read: u64,
}

impl Index {
    async fn load(file: &dyn File, offset: u64, info: &LayerInfo) -> Option<Self> {
        let blocks = info.bytes.checked_sub(info.index_bytes.into())?;
        if info.index_bytes > MAX_INDEX_BYTES {
            return None;
        }
        let mut bytes = vec![0; info.index_bytes as usize];
        file.read_at(offset.checked_add(blocks)?, &mut bytes).await.ok()?;
        let input = &mut (crc32c::crc32c(&bytes) == info.index_checksum).then_some(&bytes[..])?;
        let images = block::take_index(input, blocks).ok()?;
        Some(Self { images, records: block::take_index(input, blocks).ok()? })
    }
}

impl Layer {
    fn new(file: Arc<LayerFile>, offset: u64, info: LayerInfo, index: Option<Index>) -> Self {
        let damaged = AtomicBool::new(index.is_none());
        Self {
            info,
            file,
            offset,
            index: index.unwrap_or_default(),
            damaged,
            reads: AtomicU64::new(0),
        }
    }

    /// A layer whose index is bad, and cannot be mended, comes back marked as damaged.
    pub async fn load(file: Arc<LayerFile>, offset: u64, info: LayerInfo) -> Self {
        let mut index = Index::load(&*file.handle, offset, &info).await;
        if index.is_none() {
            let end = offset.saturating_add(info.bytes);
            file.mend(end.saturating_sub(info.index_bytes.into())..end).await;
            index = Index::load(&*file.handle, offset, &info).await;
        }
        Self::new(file, offset, info, index)
    }

    /// A damaged layer serves nothing, and is replaced from a peer.
    pub fn is_damaged(&self) -> bool {
        self.damaged.load(Relaxed)
    }

    pub fn mark_damaged(&self) {
        self.damaged.store(true, Relaxed);
    }

    fn bad<E>(&self, _cause: E) -> BadBlock {
        self.mark_damaged();
        BadBlock
    }

    /// Whether the layer has any of these bytes of its file.
    pub fn overlaps(&self, range: &Range<u64>) -> bool {
        range.start < self.offset + self.info.bytes && self.offset < range.end
    }

    /// Rebuilds, if the file's parity can, bytes of the layer that could not be read or failed
    /// their checksum. The caller then reads them once more, before it calls the layer damaged.
    async fn mend(&self, offset: u64, length: usize) {
        if !self.is_damaged() {
            let start = self.offset + offset;
            Box::pin(self.file.mend(start..start + length as u64)).await;
        }
    }

    pub fn reads(&self) -> u64 {
        self.reads.load(Relaxed)
    }

    pub fn images(&self) -> &[Entry] {
        &self.index.images
    }

    /// Replaces `buffer` with the layer's bytes from `offset`.
    pub async fn read(
        &self,
        offset: u64,
        length: usize,
        buffer: &mut Vec<u8>,
    ) -> Result<(), BadBlock> {
        buffer.resize(length, 0);
        if self.file.handle.read_at(self.offset + offset, buffer).await.is_ok() {
            return Ok(());
        }
        self.mend(offset, length).await;
        let read = self.file.handle.read_at(self.offset + offset, buffer).await;
        read.map_err(|error| self.bad(error))
    }

    async fn open_block(&self, entry: Entry, scratch: &mut Scratch) -> Result<(), BadBlock> {
        self.read(entry.offset(), entry.length(), &mut scratch.stored).await?;
        if block::open(entry.key, &scratch.stored, &mut scratch.plain).is_ok() {
            return Ok(());
        }
        self.mend(entry.offset(), entry.length()).await;
        self.read(entry.offset(), entry.length(), &mut scratch.stored).await?;
        block::open(entry.key, &scratch.stored, &mut scratch.plain).map_err(|error| self.bad(error))
    }

    fn count_read(&self, scratch: &mut Scratch) {
        self.reads.fetch_add(1, Relaxed);
        scratch.blocks_read += 1;
    }

    /// The page's newest image that is no later than `upto`.
    pub fn find_image(&self, page: PageId, upto: Lsn) -> Option<Entry> {
        let images = self.images();
        let end = images.partition_point(|entry| entry.key <= Key { page, lsn: upto });
        images[..end].last().filter(|entry| entry.key.page == page).copied()
    }

    pub async fn read_image(&self, entry: Entry, scratch: &mut Scratch) -> Result<Page, BadBlock> {
        self.count_read(scratch);
        self.open_block(entry, scratch).await?;
        Page::unpack(&scratch.plain).map_err(|error| self.bad(error))
    }

    /// Adds the page's records in `after < lsn <= upto`.
    pub async fn read_records(
        &self,
        page: PageId,
        (after, upto): (Lsn, Lsn),
        scratch: &mut Scratch,
        out: &mut Changes,
    ) -> Result<(), BadBlock> {
        let (low, high) = (Key { page, lsn: after }, Key { page, lsn: upto });
        let blocks = &self.index.records;
        let first = blocks.partition_point(|entry| entry.key <= low).saturating_sub(1);
        for &entry in blocks[first..].iter().take_while(|entry| entry.key <= high) {
            self.count_read(scratch);
            self.open_block(entry, scratch).await?;
            let scanned = scan(entry.key, &scratch.plain, |key, change| {
                if low < key && key <= high {
                    out.push(key.lsn, change);
                }
                key < high
            });
            scanned.map_err(|error| self.bad(error))?;
        }
        Ok(())
    }

    /// Calls `visit` with the key of every image and record.
    pub async fn read_keys(
        &self,
        scratch: &mut Scratch,
        mut visit: impl FnMut(Key),
    ) -> Result<(), BadBlock> {
        self.images().iter().for_each(|entry| visit(entry.key));
        for &entry in &self.index.records {
            self.open_block(entry, scratch).await?;
            let scanned = scan(entry.key, &scratch.plain, |key, _| {
                visit(key);
                true
            });
            scanned.map_err(|error| self.bad(error))?;
        }
        Ok(())
    }

    pub fn record_bytes(&self) -> u64 {
        self.index.records.iter().map(|entry| entry.length() as u64).sum()
    }

    /// Checks the index and every block against the disk, awaiting `pause` with the size of each
    /// step.
    pub async fn verify<Pause: Future<Output = ()>>(
        &self,
        step_bytes: usize,
        mut pause: impl FnMut(usize) -> Pause,
    ) -> Result<(), BadBlock> {
        let index = Index::load(&*self.file.handle, self.offset, &self.info).await;
        let index = index.ok_or_else(|| self.bad(()))?;
        let mut buffer = Vec::new();
        for mut entries in [&index.images[..], &index.records[..]] {
            while !entries.is_empty() {
                let (step, rest) = entries.split_at(adjacent(entries, step_bytes));
                let start = step[0].offset();
                let length = step.iter().map(Entry::length).sum();
                self.read(start, length, &mut buffer).await?;
                for entry in step {
                    let stored = &buffer[(entry.offset() - start) as usize..][..entry.length()];
                    block::check(entry.key, stored).map_err(|error| self.bad(error))?;
                }
                pause(length).await;
                entries = rest;
            }
        }
        Ok(())
    }
}

/// How many of the first entries can be read as one piece of about `bytes`: at least one.
fn adjacent(entries: &[Entry], bytes: usize) -> usize {
    let limit = entries[0].offset() + bytes as u64;
    let joins = |pair: &&[Entry]| pair[0].end() == pair[1].offset() && pair[1].end() <= limit;
    1 + entries.windows(2).take_while(joins).count()
}

/// Visits a block's records for as long as `visit` says so.
#[inline]
fn scan(
    mut key: Key,
    mut plain: &[u8],
    mut visit: impl FnMut(Key, &[u8]) -> bool,
) -> Result<(), Malformed> {
    while !plain.is_empty() {
        let change;
        (key, change) = block::take_record(&mut plain, key)?;
        if !visit(key, change) {
            break;
        }
    }
    Ok(())
}

/// An image as it is stored, so that a merge can move it without opening it.
pub struct SealedImage {
    pub key: Key,
    stored: Vec<u8>,
}

impl SealedImage {
    pub fn open(&self, scratch: &mut Scratch) -> Result<Page, Malformed> {
        block::open(self.key, &self.stored, &mut scratch.plain)?;
        Page::unpack(&scratch.plain)
    }
}
