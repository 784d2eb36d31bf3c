//! Reads, and a file whose whole-block writes, go around the kernel's cache.
//!
//! The cache keeps a file in pieces of up to megabytes, and each small overwrite makes it walk, and
//! count as written, a whole piece.

use std::fs::{self, OpenOptions};
use std::io;
use std::io::ErrorKind::{InvalidInput, NotFound, PermissionDenied};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustix::fs::OFlags;

use crate::File;

/// Offsets, lengths and addresses that are multiples of this suit nearly every device.
const BLOCK: usize = 4096;
/// Bounds the aligned buffer; a longer read or write is made in parts.
const MAX_PART: usize = 1 << 20;
/// Only one write of a file is under way at a time, so it takes larger parts to keep a device busy.
const MAX_WRITTEN_PART: usize = 8 << 20;

/// Fills `buffer` from the medium, or through the cache if the file system has no direct reads.
pub(super) fn read(file: &fs::File, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    // The flag belongs to the open file, which other threads read through the cache.
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    let direct =
        OpenOptions::new().read(true).custom_flags(OFlags::DIRECT.bits() as i32).open(path);
    match direct.and_then(|direct| read_direct(&direct, offset, buffer)) {
        Err(error) if matches!(error.kind(), InvalidInput | NotFound | PermissionDenied) => {
            file.read_exact_at(buffer, offset)
        }
        outcome => outcome,
    }
}

fn read_direct(direct: &fs::File, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    let mut blocks = vec![0; buffer.len().min(MAX_PART) + 3 * BLOCK];
    let start = blocks.as_ptr().addr().wrapping_neg() % BLOCK;
    for (offset, part) in (offset..).step_by(MAX_PART).zip(buffer.chunks_mut(MAX_PART)) {
        let skipped = offset as usize % BLOCK;
        let aligned = &mut blocks[start..][..(skipped + part.len()).next_multiple_of(BLOCK)];
        if FileExt::read_at(direct, aligned, offset - skipped as u64)? < skipped + part.len() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        part.copy_from_slice(&aligned[skipped..][..part.len()]);
    }
    Ok(())
}

pub(super) struct Uncached {
    cached: Arc<dyn File>,
    direct: fs::File,
    buffer: Mutex<Vec<u8>>,
}

impl Uncached {
    /// Both are the same file, and `direct` has been opened for direct writes.
    pub fn over(cached: Arc<dyn File>, direct: fs::File) -> Arc<dyn File> {
        Arc::new(Self { cached, direct, buffer: Mutex::default() })
    }

    fn write_direct(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut buffer = self.buffer.lock();
        let needed = buffer.len().max(bytes.len().min(MAX_WRITTEN_PART) + BLOCK);
        buffer.resize(needed, 0);
        let start = buffer.as_ptr().addr().wrapping_neg() % BLOCK;
        for (offset, part) in
            (offset..).step_by(MAX_WRITTEN_PART).zip(bytes.chunks(MAX_WRITTEN_PART))
        {
            let aligned = &mut buffer[start..][..part.len()];
            aligned.copy_from_slice(part);
            self.direct.write_all_at(aligned, offset)?;
        }
        Ok(())
    }
}

impl File for Uncached {
    fn read_at<'a>(&'a self, offset: u64, buffer: &'a mut [u8]) -> BoxFuture<'a, io::Result<()>> {
        self.cached.read_at(offset, buffer)
    }

    fn write_at<'a>(&'a self, offset: u64, bytes: &'a [u8]) -> BoxFuture<'a, io::Result<()>> {
        Box::pin(async move {
            if offset.is_multiple_of(BLOCK as u64) && bytes.len().is_multiple_of(BLOCK) {
                match self.write_direct(offset, bytes) {
                    // The device has larger blocks.
                    Err(error) if error.kind() == io::ErrorKind::InvalidInput => {}
                    outcome => return outcome,
                }
            }
            self.cached.write_at(offset, bytes).await
        })
    }

    fn size(&self) -> BoxFuture<'_, io::Result<u64>> {
        self.cached.size()
    }

    fn truncate(&self, size: u64) -> BoxFuture<'_, io::Result<()>> {
        self.cached.truncate(size)
    }

    /// Syncs through the cached handle. A sync is of the file, whichever handle wrote to it.
    fn sync(&self) -> BoxFuture<'_, io::Result<()>> {
        self.cached.sync()
    }

    fn inode(&self) -> Option<u64> {
        self.cached.inode()
    }
}

#[cfg(test)]
mod tests {
    use crate::Disk;
    use crate::real::Folder;

    #[tokio::test]
    async fn reads_see_every_write_whether_or_not_it_was_in_whole_blocks() {
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::lock(root.path()).unwrap();
        folder.create("file").await.unwrap();
        let file = folder.open_uncached("file").await.unwrap();
        let mut expected = vec![0; 3 << 20];
        for (fill, (offset, length)) in (1..).zip([(0, 3 << 20), (100, 5000), (4096, 8192)]) {
            expected[offset..][..length].fill(fill);
            file.write_at(offset as u64, &expected[offset..][..length]).await.unwrap();
            let mut read = vec![0; expected.len()];
            file.read_at(0, &mut read).await.unwrap();
            assert!(read == expected);
            read.fill(0);
            let plain = folder.open("file").await.unwrap();
            plain.read_uncached(7, &mut read[7..]).await.unwrap();
            assert!(read[7..] == expected[7..]);
            assert!(plain.read_uncached(8, &mut read[7..]).await.is_err());
        }
    }
}
