//! Writing to clients' temporary files without filling the disk.
//!
//! One sort can be as large as its client likes. Were it to take the last byte, every other client's
//! spills would fail with it, and so would whatever shares the disk, such as a storage node.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

/// A file looks at the disk each time that it has grown by this much. So small ones never do, and
/// may use the reserve.
const CHECK_EVERY_BYTES: u64 = 16 << 20;
/// Large files leave a twentieth of the disk free, or this much if that is less.
const MOST_RESERVE_BYTES: u64 = 4 << 30;
const RESERVE_SHARE: u64 = 20;

/// Fails with `StorageFull` if a large file would take the disk's reserve.
pub fn write_temporary(file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
    let length = bytes.len() as u64;
    if offset / CHECK_EVERY_BYTES != (offset + length) / CHECK_EVERY_BYTES {
        let disk = rustix::fs::fstatvfs(file)?;
        if !leaves_reserve(disk.f_blocks * disk.f_frsize, disk.f_bavail * disk.f_frsize, length) {
            return Err(io::ErrorKind::StorageFull.into());
        }
    }
    file.write_all_at(bytes, offset)
}

fn leaves_reserve(size: u64, free: u64, wanted: u64) -> bool {
    // A file system with no bound, such as an unlimited tmpfs, gives its size as zero.
    size == 0 || free >= wanted + MOST_RESERVE_BYTES.min(size / RESERVE_SHARE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_reserve_is_a_share_of_a_small_disk_and_fixed_on_a_large_one() {
        assert!(leaves_reserve(2000, 110, 10) && !leaves_reserve(2000, 109, 10));
        assert!(leaves_reserve(1 << 40, 5 << 30, 10) && !leaves_reserve(1 << 40, 4 << 30, 10));
        assert!(leaves_reserve(0, 0, 10));
    }
}
