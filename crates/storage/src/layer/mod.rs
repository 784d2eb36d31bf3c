//! A layer: all that one segment's slices in a range of LSNs did, sorted by page, and immutable.
//!
//! For each page it has either every record of the range, or an image and every record after that.
//! Before that image it may have older versions, for the points that snapshots have pinned.
//! So a run of records and a file of folded pages are one format, and each page is folded when
//! that pays for it. A record that formats the page counts as an image. A layer holds only what is
//! durable, so no cut ever touches one (R4).

mod access;
mod arrival;
pub mod block;
mod builder;
mod cache;
pub mod changes;
mod check;
mod cursor;
mod delta;
mod file;
mod index;
mod output;
mod write_behind;

use std::ops::{Range, RangeInclusive};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

pub use access::Access;
pub use arrival::{Arrival, Boundaries};
use block::Extent;
pub use block::Key;
pub use builder::{Builder, Draft, Totals};
use bytes::Bytes;
pub use cache::{Cache, ClockMap, Form, allocated};
use changes::Version;
pub use cursor::{Cursor, PageInput};
pub use delta::{Delta, Flushed};
pub use file::{LayerFile, MAX_REMOVED_FILES, ReadFrom, RemovedFiles, Unsound};
pub use index::Run;
use index::{Directory, IndexPage};
use ledgerline_log::{Lsn, Malformed, PageId};
pub use output::{Destination, Output, remove_layer_file};

use crate::format::manifest::LayerInfo;

pub const ALL_PAGES: RangeInclusive<PageId> = PageId(0)..=PageId(u64::MAX);

pub struct Layer {
    pub info: LayerInfo,
    pub file: Arc<LayerFile>,
    pub offset: u64,
    directory: OnceLock<Directory>,
    damaged: AtomicBool,
    /// This is what page reads would have been spared, had this layer been merged with those above
    /// it. It is in bytes that can be merged for the same cost.
    read_debt: AtomicU64,
    /// So many page reads have had to fetch records of this layer from the disk.
    misses: AtomicU64,
}

/// A block could not be read, or failed its checks. Its layer is now marked as damaged.
#[derive(Clone, Copy, Debug)]
pub struct BadBlock;

/// An image as it is stored, so that a merge can move it without opening it.
pub struct SealedImage {
    pub lsn: Lsn,
    section: Bytes,
}

impl SealedImage {
    pub fn stored_bytes(&self) -> usize {
        self.section.len()
    }

    pub fn version(&self) -> Result<Version, Malformed> {
        Ok(Version { page: block::open_image(&self.section)?, lsn: self.lsn })
    }
}

impl Layer {
    /// Reads nothing, so any damage is found later.
    pub fn open(file: Arc<LayerFile>, offset: u64, info: LayerInfo) -> Self {
        let (directory, damaged, read_debt, misses) = Default::default();
        Self { info, file, offset, directory, damaged, read_debt, misses }
    }

    /// Opens a layer that is on disk. A layer whose directory is bad, and cannot be mended, comes
    /// back marked as damaged.
    pub async fn load(file: Arc<LayerFile>, offset: u64, info: LayerInfo) -> Self {
        let mut layer = Self::open(file, offset, info.clone());
        let mut directory = layer.read_directory().await;
        if directory.is_err() {
            let end = offset.saturating_add(info.bytes);
            layer.file.mend(end.saturating_sub(info.index_bytes.into())..end).await;
            directory = layer.read_directory().await;
        }
        layer.damaged = directory.is_err().into();
        layer.directory = directory.map_or_else(|_| OnceLock::new(), OnceLock::from);
        layer
    }

    async fn read_directory(&self) -> Result<Directory, BadBlock> {
        let extent = self.directory_extent()?;
        self.decode_directory(&self.read_plainly(extent, |bytes| self.is_directory(bytes)).await?)
    }

    pub fn id(&self) -> cache::LayerId {
        (self.file.number, self.offset)
    }

    /// Says whether the layer is marked as damaged. A damaged layer still serves its sound blocks,
    /// until it has been replaced from a peer.
    pub fn is_damaged(&self) -> bool {
        self.damaged.load(Relaxed)
    }

    pub fn mark_damaged(&self) {
        self.damaged.store(true, Relaxed);
    }

    /// Only once all of it has been checked again.
    pub fn mark_sound(&self) {
        self.damaged.store(false, Relaxed);
    }

    pub fn bad<E>(&self, _cause: E) -> BadBlock {
        self.mark_damaged();
        BadBlock
    }

    /// Says whether the layer has any of these bytes of its file.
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

    pub fn read_debt(&self) -> u64 {
        self.read_debt.load(Relaxed)
    }

    pub fn add_read_debt(&self, bytes: u64) {
        self.read_debt.fetch_add(bytes, Relaxed);
    }

    /// Returns the count so far.
    pub fn count_miss(&self) -> u64 {
        self.misses.fetch_add(1, Relaxed) + 1
    }

    pub async fn count_images(&self) -> Result<u64, BadBlock> {
        Ok(self.read_directory().await?.images)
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

    /// Checks the index and every block against the disk, and mends nothing. It awaits `pause` with
    /// the size of each step.
    pub async fn verify<Pause: Future<Output = ()>>(
        &self,
        step_bytes: usize,
        mut pause: impl FnMut(usize) -> Pause,
    ) -> Result<(), BadBlock> {
        let Directory { salt, pages, .. } = self.read_directory().await?;
        for place in &pages {
            let is_sound = |bytes: &[u8]| salt.is_sound(place.extent.offset, bytes);
            let stored = self.read_plainly(place.extent, is_sound).await?;
            let index = IndexPage::decode(place, block::body(&stored));
            let blocks = index.map_err(|error| self.bad(error))?.blocks(&ALL_PAGES);
            let step_of = |block: &Extent| block.offset / step_bytes as u64;
            for blocks in blocks.chunk_by(|one, next| step_of(one) == step_of(next)) {
                let offset = blocks[0].offset;
                let step = Extent { offset, length: blocks.iter().map(|it| it.length).sum() };
                let are_sound = |bytes: &[u8]| {
                    blocks.iter().all(|block| {
                        let stored = &bytes[(block.offset - offset) as usize..];
                        salt.is_sound(block.offset, &stored[..block.length as usize])
                    })
                };
                self.read_plainly(step, are_sound).await?;
                pause(step.length as usize).await;
            }
        }
        Ok(())
    }
}
