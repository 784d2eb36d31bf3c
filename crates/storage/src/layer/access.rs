//! How the parts of a layer are fetched: from the cache or the disk, checked, and mended if bad.

use std::io;
use std::sync::Arc;

use ledgerline_host::{Counter, KernelCache};
use ledgerline_log::PageId;

use super::block::{self, Extent};
use super::index::{Directory, IndexPage, IndexPlace, Run};
use super::{BadBlock, Cache, Key, Layer};

/// Bounds what a peer's description of a layer can make us allocate.
const MAX_DIRECTORY_BYTES: u32 = 16 << 20;

/// Holds what reading a layer needs of its node.
#[derive(Clone, Copy)]
pub struct Access<'a> {
    pub cache: &'a Cache,
    pub kernel_cache: KernelCache,
    pub disk_reads: &'a Counter,
    pub disk_bytes: &'a Counter,
}

impl Layer {
    /// Fills `out` with the page's runs, oldest first, from the last with a base that is wholly at
    /// or before `wanted`, to the first that is wholly after it.
    pub async fn find_runs(
        &self,
        access: Access<'_>,
        wanted: Key,
        out: &mut Vec<Run>,
    ) -> Result<(), BadBlock> {
        out.clear();
        let directory = self.directory(access).await?;
        let Some(place) = directory.find(wanted.page) else { return Ok(()) };
        let index = self.index_page(access, directory, place).await?;
        for run in index.runs_of(wanted.page) {
            if run.start > wanted.lsn {
                out.push(run);
                break;
            }
            if out.last().is_some_and(|previous| previous.has_base) {
                out.drain(..out.len() - 1);
            }
            out.push(run);
        }
        Ok(())
    }

    /// Returns a page of the index, by way of the cache.
    async fn index_page(
        &self,
        access: Access<'_>,
        directory: &Directory,
        place: &IndexPlace,
    ) -> Result<Arc<IndexPage>, BadBlock> {
        let key = (self.id(), place.extent.offset);
        if let Some(index) = access.cache.index.get(key) {
            return Ok(index);
        }
        let index = Arc::new(Box::pin(self.read_index_page(access, directory, place)).await?);
        access.cache.index.insert(key, index.clone(), index.memory_bytes());
        Ok(index)
    }

    /// Adds every page that the layer has, in order. It reads only the index.
    pub async fn list_pages(
        &self,
        access: Access<'_>,
        out: &mut Vec<PageId>,
    ) -> Result<(), BadBlock> {
        let directory = self.directory(access).await?;
        for place in &directory.pages {
            let index = self.read_index_page(access, directory, place).await?;
            out.extend(index.runs().map(|run| run.page));
        }
        Ok(())
    }

    /// Page zero if the layer is empty.
    pub async fn last_page(&self, access: Access<'_>) -> Result<PageId, BadBlock> {
        let directory = self.directory(access).await?;
        let Some(last_place) = directory.pages.last() else { return Ok(PageId(0)) };
        let index = self.read_index_page(access, directory, last_place).await?;
        index.runs().last().map(|run| run.page).ok_or_else(|| self.bad(()))
    }

    /// Returns the run's whole block.
    pub async fn read_run(&self, access: Access<'_>, run: Run) -> Result<Vec<u8>, BadBlock> {
        self.read_block(access, self.directory(access).await?, run.block).await
    }

    /// Returns the records of the run's block, if they are in memory.
    pub fn cached_records(&self, access: Access<'_>, run: Run) -> Option<Arc<[u8]>> {
        access.cache.records.get((self.id(), run.block.offset))
    }

    /// Reads the records of the run's block, and leaves them in the cache.
    pub async fn read_records(&self, access: Access<'_>, run: Run) -> Result<Arc<[u8]>, BadBlock> {
        self.keep_records(access, run.block, &self.read_run(access, run).await?)
    }

    /// Puts in the cache the records of every block that [`Self::read_records`] could be asked for. It reads
    /// about `step_bytes` at a time, and passes over blocks that it cannot read.
    pub async fn preload_records(
        &self,
        access: Access<'_>,
        step_bytes: usize,
    ) -> Result<(), BadBlock> {
        let directory = self.directory(access).await?;
        let mut blocks = Vec::new();
        for place in &directory.pages {
            let index = self.index_page(access, directory, place).await?;
            blocks.extend(index.runs().filter(|run| !run.has_base).map(|run| run.block));
            blocks.dedup();
        }
        let step_of = |block: &Extent| block.offset / step_bytes as u64;
        for blocks in blocks.chunk_by(|one, next| step_of(one) == step_of(next)) {
            let offset = blocks[0].offset;
            let length = blocks[blocks.len() - 1].end().saturating_sub(offset) as u32;
            let step = self.read_unchecked(access, Extent { offset, length }).await;
            let step = step.unwrap_or_default();
            for &block in blocks {
                let start = block.offset.wrapping_sub(offset) as usize;
                let stored = step.get(start..).and_then(|it| it.get(..block.length as usize));
                if let Some(stored) = stored.filter(|it| directory.salt.is_sound(block.offset, it))
                {
                    self.keep_records(access, block, stored)?;
                }
            }
        }
        Ok(())
    }

    fn keep_records(
        &self,
        access: Access<'_>,
        place: Extent,
        block: &[u8],
    ) -> Result<Arc<[u8]>, BadBlock> {
        let opened = block::parts(block).and_then(|parts| block::open_section(parts.records));
        let records = Arc::<[u8]>::from(opened.map_err(|error| self.bad(error))?);
        access.cache.records.insert((self.id(), place.offset), records.clone(), records.len());
        Ok(records)
    }

    pub fn has_directory(&self) -> bool {
        self.directory.get().is_some()
    }

    /// Read when it is first needed, so that a node starts without reading any layer.
    pub(super) async fn directory(&self, access: Access<'_>) -> Result<&Directory, BadBlock> {
        if let Some(directory) = self.directory.get() {
            return Ok(directory);
        }
        let extent = self.directory_extent()?;
        let read = self.read_sound(access, extent, |bytes| self.is_directory(bytes));
        let directory = self.decode_directory(&Box::pin(read).await?)?;
        Ok(self.directory.get_or_init(|| directory))
    }

    pub(super) fn directory_extent(&self) -> Result<Extent, BadBlock> {
        let length = self.info.index_bytes;
        let fits =
            length <= MAX_DIRECTORY_BYTES && self.offset.checked_add(self.info.bytes).is_some();
        let offset = self.info.bytes.checked_sub(length.into()).filter(|_| fits);
        Ok(Extent { offset: offset.ok_or_else(|| self.bad(()))?, length })
    }

    pub(super) fn is_directory(&self, bytes: &[u8]) -> bool {
        crc32c::crc32c(bytes) == self.info.index_checksum
    }

    pub(super) fn decode_directory(&self, bytes: &[u8]) -> Result<Directory, BadBlock> {
        Directory::decode(bytes, self.directory_extent()?.offset).map_err(|error| self.bad(error))
    }

    pub(super) async fn read_index_page(
        &self,
        access: Access<'_>,
        directory: &Directory,
        place: &IndexPlace,
    ) -> Result<IndexPage, BadBlock> {
        let stored = self.read_block(access, directory, place.extent).await?;
        IndexPage::decode(place, block::body(&stored)).map_err(|error| self.bad(error))
    }

    pub(super) async fn read_block(
        &self,
        access: Access<'_>,
        directory: &Directory,
        extent: Extent,
    ) -> Result<Vec<u8>, BadBlock> {
        self.read_sound(access, extent, |bytes| directory.salt.is_sound(extent.offset, bytes)).await
    }

    async fn read_sound(
        &self,
        access: Access<'_>,
        extent: Extent,
        is_sound: impl Fn(&[u8]) -> bool,
    ) -> Result<Vec<u8>, BadBlock> {
        match self.read_unchecked(access, extent).await {
            Ok(bytes) if is_sound(&bytes) => Ok(bytes),
            _ => {
                self.mend(extent.offset, extent.length as usize).await;
                self.read_plainly(extent, is_sound).await
            }
        }
    }

    /// Blocks the thread, and mends nothing. The layer is damaged if the bytes are not sound.
    pub(super) async fn read_plainly(
        &self,
        extent: Extent,
        is_sound: impl Fn(&[u8]) -> bool,
    ) -> Result<Vec<u8>, BadBlock> {
        let mut bytes = vec![0; extent.length as usize];
        let read = self.file.handle.read_at(self.offset + extent.offset, &mut bytes).await;
        if read.is_ok() && is_sound(&bytes) { Ok(bytes) } else { Err(self.bad(())) }
    }

    pub(super) async fn read_unchecked(
        &self,
        access: Access<'_>,
        extent: Extent,
    ) -> io::Result<Vec<u8>> {
        access.disk_reads.inc();
        access.disk_bytes.inc_by(extent.length.into());
        let offset = self.offset + extent.offset;
        let length = extent.length as usize;
        if let Some(reader) = self.file.random_reader(access.kernel_cache) {
            return reader.read(offset, length).await;
        }
        let mut bytes = vec![0; length];
        self.file.handle.read_at(offset, &mut bytes).await?;
        Ok(bytes)
    }
}
