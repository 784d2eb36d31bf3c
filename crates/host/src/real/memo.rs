//! Memos, as small files in a private directory of a file system that is held in memory.
//!
//! A memo that is missing costs only trust, while a forged or an old one could cost a commit. So
//! whatever is unusual about the directory or the file means that there is no memo.

use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::{AtFlags, Dir, Mode, OFlags};

use crate::Memo;

/// Names the directory, or is `none`.
const VARIABLE: &str = "LEDGERLINE_MEMORY_DIR";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// `| checksum 4 | length 1 | bytes | zeros |`. It is within one page, so no write needs more room.
const FILE_BYTES: usize = 128;
const HEADER_BYTES: usize = 5;
/// A memo that no process holds, and that is this old, is taken for that of a folder which is gone.
const ABANDONED_AFTER: Duration = Duration::from_secs(7 * 24 * 60 * 60);

pub struct MemoFile {
    /// Locked, so that no process sweeps it away. Only one at a time holds that of a folder.
    file: File,
    /// Of the machine's boot id and the folder's path, so that no other boot or folder reads the memo.
    seed: u32,
}

/// Without a folder, the memo is the whole machine's.
pub fn open(folder: Option<&Path>, name: &str) -> io::Result<MemoFile> {
    let directory = match std::env::var_os(VARIABLE) {
        Some(value) if value == "none" => {
            return Err(io::Error::other(format!("{VARIABLE} is none")));
        }
        Some(value) => PathBuf::from(value),
        None => format!("/dev/shm/ledgerline-{}", rustix::process::geteuid().as_raw()).into(),
    };
    fs::read(BOOT_ID)
        .and_then(|boot_id| open_in(&directory, &boot_id, folder, name))
        .map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", directory.display())))
}

fn open_in(
    directory: &Path,
    boot_id: &[u8],
    folder: Option<&Path>,
    name: &str,
) -> io::Result<MemoFile> {
    let directory = private_directory(directory)?;
    let path = folder.map(fs::canonicalize).transpose()?.unwrap_or_default();
    let path = crc32c::crc32c(path.as_os_str().as_bytes());
    let flags = OFlags::RDWR | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let name = format!("{name}-{path:08x}.memo");
    let file = File::from(rustix::fs::openat(&directory, name, flags, Mode::RUSR | Mode::WUSR)?);
    match folder {
        Some(_) => file.try_lock()?,
        None => file.try_lock_shared()?,
    }
    sweep(&directory).ok();
    Ok(MemoFile { file, seed: crc32c::crc32c_append(path, boot_id) })
}

/// Anyone can make a name in `/dev/shm`, so it is the open directory that is examined.
fn private_directory(path: &Path) -> io::Result<File> {
    match fs::DirBuilder::new().mode(0o700).create(path) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
        _ => {}
    }
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let directory = File::from(rustix::fs::open(path, flags, Mode::empty())?);
    let status = directory.metadata()?;
    if status.uid() != rustix::process::geteuid().as_raw() || status.mode() & 0o077 != 0 {
        return Err(io::Error::other("it is not private to this user"));
    }
    // A disk could be put back together with the data.
    if rustix::fs::fstatfs(&directory)?.f_type != libc::TMPFS_MAGIC {
        return Err(io::Error::other("it is not on a tmpfs"));
    }
    Ok(directory)
}

fn sweep(directory: &File) -> io::Result<()> {
    for entry in Dir::read_from(directory)? {
        let entry = entry?;
        let (name, flags) = (entry.file_name(), OFlags::RDWR | OFlags::NOFOLLOW | OFlags::CLOEXEC);
        if name.to_bytes().ends_with(b".memo")
            && let Ok(file) = rustix::fs::openat(directory, name, flags, Mode::empty())
            && let file = File::from(file)
            && file.metadata()?.modified()?.elapsed().is_ok_and(|age| age > ABANDONED_AFTER)
            && file.try_lock().is_ok()
        {
            rustix::fs::unlinkat(directory, name, AtFlags::empty())?;
        }
    }
    Ok(())
}

impl Memo for MemoFile {
    fn read(&self) -> Option<Vec<u8>> {
        let mut stored = [0; FILE_BYTES];
        self.file.read_exact_at(&mut stored, 0).ok()?;
        let checksum = crc32c::crc32c_append(self.seed, &stored[4..]);
        let bytes = stored[HEADER_BYTES..].get(..stored[4].into())?;
        (stored[..4] == checksum.to_le_bytes()).then(|| bytes.to_vec())
    }

    fn write(&self, bytes: &[u8]) -> io::Result<()> {
        let mut stored = [0; FILE_BYTES];
        stored[HEADER_BYTES..][..bytes.len()].copy_from_slice(bytes);
        stored[4] = bytes.len() as u8;
        let checksum = crc32c::crc32c_append(self.seed, &stored[4..]);
        stored[..4].copy_from_slice(&checksum.to_le_bytes());
        self.file.write_all_at(&stored, 0)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;
    use std::time::SystemTime;

    use tempfile::TempDir;

    use super::*;

    /// A place in memory, the memos' directory in it, and a data folder.
    fn places() -> (TempDir, PathBuf, TempDir) {
        let memory = tempfile::tempdir_in("/dev/shm").unwrap();
        let directory = memory.path().join("memos");
        (memory, directory, tempfile::tempdir().unwrap())
    }

    #[test]
    fn a_memo_is_read_only_for_its_own_folder_name_and_boot() {
        let (memory, directory, folder) = places();
        let open = |boot: &[u8], folder: &Path, name| open_in(&directory, boot, Some(folder), name);
        let first = open(b"boot", folder.path(), "disk").unwrap();
        assert_eq!(first.read(), None);
        first.write(b"a longer one").unwrap();
        first.write(b"mark").unwrap();
        assert!(open(b"boot", folder.path(), "disk").is_err(), "two processes share a memo");
        drop(first);

        assert_eq!(open(b"boot", folder.path(), "disk").unwrap().read().unwrap(), b"mark");
        assert_eq!(open(b"next boot", folder.path(), "disk").unwrap().read(), None);
        assert_eq!(open(b"boot", folder.path(), "other").unwrap().read(), None);
        assert_eq!(open(b"boot", memory.path(), "disk").unwrap().read(), None);
    }

    #[test]
    fn a_memo_without_a_folder_shows_each_holder_what_another_wrote() {
        let (_memory, directory, _) = places();
        let [one, other] = [(); 2].map(|()| open_in(&directory, b"boot", None, "disk").unwrap());
        one.write(b"first").unwrap();
        other.write(b"second").unwrap();
        assert_eq!(one.read().unwrap(), b"second");
    }

    #[test]
    fn a_directory_that_another_user_could_have_prepared_is_refused() {
        let (memory, directory, _) = places();
        private_directory(&directory).unwrap();
        let link = memory.path().join("link");
        std::os::unix::fs::symlink(&directory, &link).unwrap();
        assert!(private_directory(&link).is_err());
        fs::set_permissions(&directory, fs::Permissions::from_mode(0o770)).unwrap();
        assert!(private_directory(&directory).is_err());
    }

    #[test]
    fn only_old_memos_that_nobody_holds_are_swept_away() {
        let (_memory, directory, folder) = places();
        let open = |name| open_in(&directory, b"boot", Some(folder.path()), name).unwrap();
        let [held, abandoned, recent] = ["held", "abandoned", "recent"].map(open);
        for memo in [&held, &abandoned, &recent] {
            memo.write(b"mark").unwrap();
        }
        for memo in [&held, &abandoned] {
            memo.file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        }
        drop((abandoned, recent));
        open("sweeper");
        drop(held);
        let kept = ["held", "abandoned", "recent"].map(|name| open(name).read().is_some());
        assert_eq!(kept, [true, false, true]);
    }
}
