//! The counter by which a hypervisor says that it has loaded this machine from a snapshot.
//!
//! It is in a page that the hypervisor changes before the machine runs again, so no read after the
//! load gives the old value. The layout is that of Linux's `vmclock-abi.h`. Whatever is unusual means
//! that there is no counter. This has not been tried on a hypervisor.

use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

/// Names the device, or is `none`.
const VARIABLE: &str = "LEDGERLINE_VMCLOCK";
const DEVICE: &str = "/dev/vmclock0";
const MAGIC: &[u8] = b"VCLK";
const VERSION_AT: usize = 0x08;
const FLAGS_AT: usize = 0x18;
const HAS_GENERATION: u64 = 1 << 8;
/// The marker of disruptions is not used, as a live migration changes that too.
const GENERATION_AT: usize = 0x68;

pub struct VmClock(File);

impl VmClock {
    pub fn find() -> Option<Self> {
        let path = std::env::var_os(VARIABLE).map_or(DEVICE.into(), PathBuf::from);
        if path == Path::new("none") { None } else { Self::open(&path) }
    }

    fn open(path: &Path) -> Option<Self> {
        let file = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path);
        file.ok().map(Self).filter(|it| it.generation().is_some())
    }

    /// The driver repeats a read that an update has overlapped, and fails if that goes on.
    pub fn generation(&self) -> Option<u64> {
        let mut page = [0; GENERATION_AT + 8];
        self.0.read_exact_at(&mut page, 0).ok()?;
        let number = |at: usize| page[at..].first_chunk().copied().map(u64::from_le_bytes);
        let is_known = page.starts_with(MAGIC) && page[VERSION_AT..].starts_with(&[1, 0]);
        let has_generation = number(FLAGS_AT)? & HAS_GENERATION != 0;
        number(GENERATION_AT).filter(|_| is_known && has_generation)
    }
}

#[cfg(test)]
mod tests {
    use tempfile::NamedTempFile;

    use super::*;

    fn device() -> NamedTempFile {
        let device = NamedTempFile::new().unwrap();
        let mut page = [0; 4096];
        page[..12].copy_from_slice(b"VCLK\0\x10\0\0\x01\0\xff\0");
        (page[25], page[104]) = (3, 7);
        device.as_file().write_all_at(&page, 0).unwrap();
        device
    }

    #[test]
    fn a_snapshot_shows_at_once_and_a_migration_does_not() {
        let device = device();
        let clock = VmClock::open(device.path()).unwrap();
        device.as_file().write_all_at(&[0xff; 12], 12).unwrap();
        device.as_file().write_all_at(&[0xff; 72], 32).unwrap();
        assert_eq!(clock.generation(), Some(7));
        device.as_file().write_all_at(&[8], 104).unwrap();
        assert_eq!(clock.generation(), Some(8));
    }

    #[test]
    fn another_magic_or_version_no_flag_or_a_short_read_gives_no_counter() {
        for at in [0, 8, 25] {
            let device = device();
            device.as_file().write_all_at(&[2], at).unwrap();
            assert!(VmClock::open(device.path()).is_none(), "byte {at}");
        }
        let device = device();
        device.as_file().set_len(104).unwrap();
        assert!(VmClock::open(device.path()).is_none());
    }

    #[test]
    fn a_pipe_gives_no_counter_and_is_not_waited_for() {
        let folder = tempfile::tempdir().unwrap();
        let pipe = folder.path().join("pipe");
        rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, rustix::fs::Mode::RUSR).unwrap();
        assert!(VmClock::open(&pipe).is_none());
    }
}
