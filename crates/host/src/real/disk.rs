//! A folder on a real disk. Every call blocks its thread.
//!
//! A path can come to name another folder, by a mount, a rename or a link. So files are reached only
//! through the handle that was locked.

use std::fs::TryLockError;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;
use std::{fs, io};

use futures::future::BoxFuture;
use rustix::fs::{Advice, AtFlags, Dir, FileType, Mode, OFlags};
use rustix::io::Errno;

use super::uncached::Uncached;
use super::vmclock::VmClock;
use super::{memo, random_reads, uncached};
use crate::{Birth, Disk, File, KernelCache, Memo, RandomReader};

/// A file system that reports no size is full only when it refuses a write.
const FREE_BYTES_IF_UNKNOWN: u64 = 1 << 50;

pub struct Folder {
    path: PathBuf,
    /// The lock is on the folder itself, so there is no lock file to delete, copy or restore.
    handle: fs::File,
    writable: bool,
    vmclock: Option<VmClock>,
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
            Ok(()) => Ok(Self {
                path: std::path::absolute(path)?,
                handle,
                writable: true,
                vmclock: VmClock::find(),
            }),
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
        Ok(Self {
            path: path.to_owned(),
            handle: fs::File::open(path)?,
            writable: false,
            vmclock: None,
        })
    }

    /// Whether the path by which the folder was opened now names another, or nothing. The next
    /// process would then not find what this one writes.
    pub fn is_displaced(&self) -> bool {
        match (fs::metadata(&self.path), self.handle.metadata()) {
            (Ok(named), Ok(held)) => (named.dev(), named.ino()) != (held.dev(), held.ino()),
            (Err(error), _) => {
                matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory)
            }
            (Ok(_), Err(_)) => false,
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    fn for_change(&self) -> io::Result<&fs::File> {
        if !self.writable {
            return Err(io::ErrorKind::ReadOnlyFilesystem.into());
        }
        Ok(&self.handle)
    }

    fn open_file(&self, name: &str, flags: OFlags) -> io::Result<fs::File> {
        let (flags, mode) = (flags | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR);
        Ok(rustix::fs::openat(&self.handle, name, flags, mode)?.into())
    }
}

/// No tool can set a time of birth. Whether one is shown depends on the kernel and on a container's
/// filter, and some file systems number their inodes anew at each mount, so the inode is no stand-in
/// for it. On NFS the server gives the number, and it is used always.
fn fingerprint(is_nfs: bool, born: Option<SystemTime>, inode: u64) -> Option<u64> {
    if is_nfs {
        return Some(inode);
    }
    let born = born?.duration_since(SystemTime::UNIX_EPOCH).ok()?;
    (!born.is_zero()).then_some(born.as_nanos() as u64)
}

fn fingerprint_of(file: &fs::File) -> Option<u64> {
    let status = file.metadata().ok()?;
    let is_nfs = rustix::fs::fstatfs(file).ok()?.f_type == libc::NFS_SUPER_MAGIC;
    fingerprint(is_nfs, status.created().ok(), status.ino())
}

/// Only file systems that are known to store the number are asked: another might draw it at each mount.
#[expect(unsafe_code, reason = "rustix has no safe FS_IOC_GETVERSION")]
fn generation_of(file: &fs::File) -> Option<u64> {
    let kind = rustix::fs::fstatfs(file).ok()?.f_type;
    if ![libc::EXT4_SUPER_MAGIC, libc::XFS_SUPER_MAGIC, libc::BTRFS_SUPER_MAGIC].contains(&kind) {
        return None;
    }
    // The request is declared with a `long`, but these file systems write an `int`.
    let mut words = [0_u32; 2];
    // SAFETY: the descriptor is open, and the kernel writes at most a `long`, which `words` has room for.
    let outcome =
        unsafe { libc::ioctl(file.as_raw_fd(), libc::FS_IOC_GETVERSION, words.as_mut_ptr()) };
    (outcome == 0).then_some(words[0].into())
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
            // Unlinked rather than truncated, so that handles on the old file stay readable.
            match self.remove(name).await {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
            let file = self.open_file(name, OFlags::RDWR | OFlags::CREATE | OFlags::EXCL)?;
            Ok(Arc::new(file) as Arc<dyn File>)
        })
    }

    fn open<'a>(&'a self, name: &'a str) -> BoxFuture<'a, io::Result<Arc<dyn File>>> {
        Box::pin(async move {
            let access = if self.writable { OFlags::RDWR } else { OFlags::RDONLY };
            let file = self.open_file(name, access)?;
            if !self.writable {
                // The lock keeps the folder's owner from claiming the file, unless it already has.
                file.try_lock_shared().ok();
                if file.metadata()?.nlink() == 0 {
                    return Err(io::ErrorKind::NotFound.into());
                }
            }
            Ok(Arc::new(file) as Arc<dyn File>)
        })
    }

    fn open_uncached<'a>(&'a self, name: &'a str) -> BoxFuture<'a, io::Result<Arc<dyn File>>> {
        Box::pin(async move {
            let cached = self.open(name).await?;
            // The file system may have no direct writes.
            let direct =
                self.writable.then(|| self.open_file(name, OFlags::WRONLY | OFlags::DIRECT));
            Ok(match direct {
                Some(Ok(direct)) => Uncached::over(cached, direct),
                _ => cached,
            })
        })
    }

    fn rename<'a>(&'a self, from: &'a str, to: &'a str) -> BoxFuture<'a, io::Result<()>> {
        Box::pin(async move {
            let folder = self.for_change()?;
            Ok(rustix::fs::renameat(folder, from, folder, to)?)
        })
    }

    fn remove<'a>(&'a self, name: &'a str) -> BoxFuture<'a, io::Result<()>> {
        Box::pin(
            async move { Ok(rustix::fs::unlinkat(self.for_change()?, name, AtFlags::empty())?) },
        )
    }

    fn list(&self) -> BoxFuture<'_, io::Result<Vec<String>>> {
        Box::pin(async move {
            let mut names = Vec::new();
            for entry in Dir::read_from(&self.handle)? {
                let entry = entry?;
                let Ok(name) = entry.file_name().to_str() else { continue };
                let kind = match entry.file_type() {
                    // Some file systems do not say in their listings.
                    FileType::Unknown => {
                        match rustix::fs::statat(&self.handle, name, AtFlags::SYMLINK_NOFOLLOW) {
                            Err(Errno::NOENT) => continue,
                            status => FileType::from_raw_mode(status?.st_mode),
                        }
                    }
                    kind => kind,
                };
                if kind != FileType::Directory {
                    names.push(name.to_owned());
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
            if space.f_blocks == 0 {
                return Ok(FREE_BYTES_IF_UNKNOWN);
            }
            Ok(space.f_bavail.saturating_mul(space.f_frsize))
        })
    }

    fn fingerprint(&self) -> Option<u64> {
        fingerprint_of(&self.handle)
    }

    fn serial(&self, name: &str) -> Option<u64> {
        self.open_file(name, OFlags::RDONLY).ok()?.inode()
    }

    fn birth(&self, name: &str) -> Birth {
        let Ok(file) = self.open_file(name, OFlags::RDONLY) else { return Birth::default() };
        Birth { fingerprint: fingerprint_of(&file), generation: generation_of(&file) }
    }

    fn memo(&self, name: &str) -> io::Result<Box<dyn Memo>> {
        self.for_change()?;
        Ok(Box::new(memo::open(Some(&self.path), name)?))
    }

    fn shared_memo(&self, name: &str) -> io::Result<Box<dyn Memo>> {
        self.for_change()?;
        Ok(Box::new(memo::open(None, name)?))
    }

    fn vm_generation(&self) -> Option<u64> {
        self.vmclock.as_ref()?.generation()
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

    fn inode(&self) -> Option<u64> {
        self.metadata().ok().map(|it| it.ino())
    }

    fn claim_if_removed(&self) -> bool {
        self.metadata().is_ok_and(|it| it.nlink() == 0) && self.try_lock().is_ok()
    }

    fn random_reader(&self, cache: KernelCache) -> Option<Arc<dyn RandomReader>> {
        Some(Arc::new(random_reads::Reader::over(self, cache)?))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// `/proc` reports no blocks at all, as do ramfs and some file systems in user space (W249).
    #[test]
    fn a_file_system_that_reports_no_size_is_not_full() {
        let folder = Folder::read_only(Path::new("/proc")).unwrap();
        assert!(futures::FutureExt::now_or_never(folder.free_bytes()).unwrap().unwrap() > 1 << 40);
    }

    #[tokio::test]
    async fn a_file_is_claimed_only_once_it_has_no_name_and_no_inspector() {
        let home = tempfile::tempdir().unwrap();
        let folder = Folder::lock(home.path()).unwrap();
        let file = folder.create("file").await.unwrap();
        fs::hard_link(home.path().join("file"), home.path().join("link")).unwrap();
        folder.remove("file").await.unwrap();
        assert!(!file.claim_if_removed());
        let inspected = Folder::read_only(home.path()).unwrap().open("link").await.unwrap();
        folder.remove("link").await.unwrap();
        assert!(!file.claim_if_removed());
        drop(inspected);
        assert!(file.claim_if_removed());
    }

    #[test]
    fn a_file_keeps_its_birth_until_a_copy_takes_its_name() {
        let home = tempfile::tempdir().unwrap();
        let (folder, path) = (Folder::lock(home.path()).unwrap(), home.path().join("file"));
        assert_eq!(folder.birth("file"), Birth::default());
        fs::write(&path, "first").unwrap();
        let (first, made) = (folder.birth("file"), fs::metadata(&path).unwrap());

        // A file system's clock moves in ticks.
        let changed = |status: &fs::Metadata| (status.ctime(), status.ctime_nsec());
        while changed(&fs::metadata(&path).unwrap()) == changed(&made) {
            fs::write(&path, "second").unwrap();
        }
        std::os::unix::fs::chown(&path, Some(made.uid()), Some(made.gid())).unwrap();
        assert_eq!(folder.birth("file"), first);

        // On ext4 the new file is likely to get the same inode number.
        fs::remove_file(&path).unwrap();
        fs::write(&path, "first").unwrap();
        let second = folder.birth("file");
        assert!(first.fingerprint.is_none() || first.fingerprint != second.fingerprint);
        if rustix::fs::fstatfs(&folder.handle).unwrap().f_type == libc::EXT4_SUPER_MAGIC {
            assert_ne!(first.generation.unwrap(), second.generation.unwrap());
        }
    }

    #[test]
    fn a_folder_has_no_other_fingerprint_where_its_time_of_birth_is_not_shown() {
        let born = Some(SystemTime::UNIX_EPOCH + Duration::from_secs(1));
        for is_nfs in [false, true] {
            let usual = fingerprint(is_nfs, born, 7).unwrap();
            for hidden in [None, Some(SystemTime::UNIX_EPOCH)] {
                assert!(fingerprint(is_nfs, hidden, 7).is_none_or(|it| it == usual));
            }
        }
    }
}
