//! A folder on a real disk. Every call blocks its thread.

use std::fs::{self, OpenOptions, TryLockError};
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::future::BoxFuture;
use rustix::fs::Advice;

use super::uncached::{self, Uncached};
use super::{random_reads, reclaim};
use crate::{Disk, File, KernelCache, RandomReader};

pub struct Folder {
    path: PathBuf,
    /// The lock is on the folder itself, so there is no lock file to delete, copy or restore.
    handle: fs::File,
    writable: bool,
}

impl Folder {
    /// Creates the folder if need be, and locks it until this value or the process ends.
    pub fn lock(path: &Path) -> io::Result<Self> {
        let described = |error: io::Error| {
            io::Error::new(error.kind(), format!("data folder {}: {error}", path.display()))
        };
        create_durably(path).map_err(described)?;
        let handle = fs::File::open(path).map_err(described)?;
        match handle.try_lock() {
            Ok(()) => Ok(Self { path: path.to_owned(), handle, writable: true }),
            Err(TryLockError::WouldBlock) => Err(io::Error::new(
                io::ErrorKind::ResourceBusy,
                format!("data folder {} is in use by another process", path.display()),
            )),
            Err(TryLockError::Error(error)) => Err(described(error)),
        }
    }

    /// Opens a node's folder in order to look at its files. The disk takes no lock, and refuses
    /// every change.
    pub fn read_only(path: &Path) -> io::Result<Self> {
        Ok(Self { path: path.to_owned(), handle: fs::File::open(path)?, writable: false })
    }

    fn for_change(&self, name: &str) -> io::Result<PathBuf> {
        if !self.writable {
            return Err(io::ErrorKind::ReadOnlyFilesystem.into());
        }
        Ok(self.path.join(name))
    }
}

/// Creates a folder, and makes its name durable. A folder whose own name is not durable would take
/// all its synced files with it.
fn create_durably(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
    fs::DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
    path.ancestors().skip(1).take(missing).try_for_each(|parent| fs::File::open(parent)?.sync_all())
}

impl Disk for Folder {
    fn create<'a>(&'a self, name: &'a str) -> BoxFuture<'a, io::Result<Arc<dyn File>>> {
        Box::pin(async move {
            let path = self.for_change(name)?;
            // Unlinked rather than truncated, so that handles on the old file stay readable.
            match fs::remove_file(&path) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
            let mut options = OpenOptions::new();
            let file = options.read(true).write(true).create_new(true).mode(0o600).open(path)?;
            reclaim::mark_in_use(&file);
            Ok(Arc::new(file) as Arc<dyn File>)
        })
    }

    fn open<'a>(&'a self, name: &'a str) -> BoxFuture<'a, io::Result<Arc<dyn File>>> {
        Box::pin(async move {
            let path = self.path.join(name);
            let file = OpenOptions::new().read(true).write(self.writable).open(path)?;
            reclaim::mark_in_use(&file);
            Ok(Arc::new(file) as Arc<dyn File>)
        })
    }

    fn open_uncached<'a>(&'a self, name: &'a str) -> BoxFuture<'a, io::Result<Arc<dyn File>>> {
        Box::pin(async move {
            let cached = self.open(name).await?;
            Ok(if self.writable { Uncached::over(cached, &self.path.join(name)) } else { cached })
        })
    }

    fn rename<'a>(&'a self, from: &'a str, to: &'a str) -> BoxFuture<'a, io::Result<()>> {
        Box::pin(async move { fs::rename(self.for_change(from)?, self.path.join(to)) })
    }

    fn remove<'a>(&'a self, name: &'a str) -> BoxFuture<'a, io::Result<()>> {
        Box::pin(async move {
            let path = self.for_change(name)?;
            let large = OpenOptions::new().write(true).open(&path).ok().filter(reclaim::is_large);
            fs::remove_file(path)?;
            // A crash must not bring the name back with part of the contents. The kernel reports a
            // failed write once to each handle, and `sync_names` must not miss it (R1), so this has its own.
            let sync_names = || fs::File::open(&self.path)?.sync_all();
            if let Some(file) = large.filter(|_| sync_names().is_ok()) {
                reclaim::free_gradually(file);
            }
            Ok(())
        })
    }

    fn list(&self) -> BoxFuture<'_, io::Result<Vec<String>>> {
        Box::pin(async move {
            let mut names = Vec::new();
            for entry in fs::read_dir(&self.path)? {
                let entry = entry?;
                if !entry.file_type()?.is_dir() {
                    names.extend(entry.file_name().into_string().ok());
                }
            }
            names.sort_unstable();
            Ok(names)
        })
    }

    fn sync_names(&self) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async move { self.handle.sync_all() })
    }

    fn free_bytes(&self) -> BoxFuture<'_, io::Result<u64>> {
        Box::pin(async move {
            let space = rustix::fs::fstatvfs(&self.handle)?;
            Ok(space.f_bavail.saturating_mul(space.f_frsize))
        })
    }
}

impl File for fs::File {
    fn read_at<'a>(&'a self, offset: u64, buffer: &'a mut [u8]) -> BoxFuture<'a, io::Result<()>> {
        Box::pin(async move { self.read_exact_at(buffer, offset) })
    }

    fn read_uncached<'a>(
        &'a self,
        offset: u64,
        buffer: &'a mut [u8],
    ) -> BoxFuture<'a, io::Result<()>> {
        Box::pin(async move { uncached::read(self, offset, buffer) })
    }

    fn write_back(&self, bytes: Range<u64>) {
        // This advice starts the writing of dirty pages without waiting for it, and keeps them.
        if let Some(length) = NonZeroU64::new(bytes.end - bytes.start) {
            rustix::fs::fadvise(self, bytes.start, Some(length), Advice::DontNeed).ok();
        }
    }

    fn write_at<'a>(&'a self, offset: u64, bytes: &'a [u8]) -> BoxFuture<'a, io::Result<()>> {
        Box::pin(async move { self.write_all_at(bytes, offset) })
    }

    fn size(&self) -> BoxFuture<'_, io::Result<u64>> {
        Box::pin(async move { Ok(self.metadata()?.len()) })
    }

    fn truncate(&self, size: u64) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async move { self.set_len(size) })
    }

    fn sync(&self) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async move { self.sync_data() })
    }

    fn random_reader(&self, cache: KernelCache) -> Option<Arc<dyn RandomReader>> {
        Some(Arc::new(random_reads::Reader::over(self, cache)?))
    }
}
