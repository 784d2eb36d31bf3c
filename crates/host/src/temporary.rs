//! Writing to clients' temporary files without filling the disk.
//!
//! One sort can be as large as its client likes. Were it to take the last byte, every other client's
//! spills would fail with it, and so would whatever shares the disk, such as a storage node.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

/// A file is held against the reserve each time that it has grown by this much, so small ones may use it.
const CHECK_EVERY_BYTES: u64 = 16 << 20;
/// Large files leave a twentieth of the disk free, or this much if that is less.
const MOST_RESERVE_BYTES: u64 = 4 << 30;
const RESERVE_SHARE: u64 = 20;
/// No file takes the last of the reserve, this fraction of it, since small ones may be many.
const LAST_SHARE: u64 = 8;

/// Fails with `StorageFull` if the file would take more of the disk's reserve than it may.
pub fn write_temporary(file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
    write_above(|size| reserve(size) / LAST_SHARE, file, bytes, offset)
}

/// `floor` is given the disk's size, and says what even the smallest file must leave free.
fn write_above(floor: fn(u64) -> u64, file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
    check_disk(floor, file, bytes.len() as u64)?;
    write_leaving(reserve, file, bytes, offset)
}

/// `reserve` is given the disk's size.
fn write_leaving(
    reserve: fn(u64) -> u64,
    file: &File,
    bytes: &[u8],
    offset: u64,
) -> io::Result<()> {
    let length = bytes.len() as u64;
    if offset / CHECK_EVERY_BYTES != (offset + length) / CHECK_EVERY_BYTES {
        check_disk(reserve, file, length)?;
    }
    file.write_all_at(bytes, offset)
}

fn check_disk(reserve: fn(u64) -> u64, file: &File, wanted: u64) -> io::Result<()> {
    let disk = rustix::fs::fstatvfs(file)?;
    let (size, free) = (disk.f_blocks * disk.f_frsize, disk.f_bavail * disk.f_frsize);
    match leaves_reserve(reserve, size, free, wanted) {
        true => Ok(()),
        false => Err(io::ErrorKind::StorageFull.into()),
    }
}

fn reserve(size: u64) -> u64 {
    MOST_RESERVE_BYTES.min(size / RESERVE_SHARE)
}

fn leaves_reserve(reserve: fn(u64) -> u64, size: u64, free: u64, wanted: u64) -> bool {
    // A file system with no bound, such as an unlimited tmpfs, gives its size as zero.
    size == 0 || free >= wanted + reserve(size)
}

#[cfg(test)]
mod tests {
    use tempfile::tempfile;

    use super::*;

    #[test]
    fn the_reserve_is_a_share_of_a_small_disk_and_fixed_on_a_large_one() {
        let fits = |size, free, wanted| leaves_reserve(reserve, size, free, wanted);
        assert!(fits(2000, 110, 10) && !fits(2000, 109, 10));
        assert!(fits(1 << 40, 5 << 30, 10) && !fits(1 << 40, 4 << 30, 10));
        assert!(fits(0, 0, 10));
    }

    #[test]
    fn even_a_small_file_leaves_the_last_of_the_disk() {
        let file = tempfile().unwrap();
        let refusal = write_above(|size| size, &file, b"a", 0).unwrap_err();
        assert_eq!(refusal.kind(), io::ErrorKind::StorageFull);
        write_above(|_| 0, &file, b"a", 0).unwrap();
    }

    #[test]
    fn only_a_small_file_may_use_the_reserve() {
        let (file, whole_disk) = (tempfile().unwrap(), |size| size);
        write_leaving(whole_disk, &file, b"a", CHECK_EVERY_BYTES - 2).unwrap();
        let refusal = write_leaving(whole_disk, &file, b"b", CHECK_EVERY_BYTES - 1).unwrap_err();
        assert_eq!(refusal.kind(), io::ErrorKind::StorageFull);
        assert_eq!(file.metadata().unwrap().len(), CHECK_EVERY_BYTES - 1);

        write_leaving(|_| 0, &file, b"b", CHECK_EVERY_BYTES - 1).unwrap();
    }
}
