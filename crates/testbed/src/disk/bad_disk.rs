//! Disks that are slow, full or failing under a running node. `bad_disk.c` is preloaded into the
//! node, and misbehaves for as long as a flag file lies beside the node's data folder.

use std::path::{Path, PathBuf};

use tokio::process::Command;

use crate::program::succeed;
use crate::site::Site;

const SOURCE: &str = include_str!("bad_disk.c");
const LIBRARY: &str = "bad_disk.so";

/// A disk's fault, which lasts until this is dropped.
pub struct DiskFault {
    flag: PathBuf,
}

impl DiskFault {
    pub(crate) fn begin(data: &Path, fault: &str) -> Self {
        let flag = data.with_extension(fault);
        std::fs::write(&flag, "").unwrap();
        Self { flag }
    }
}

impl Drop for DiskFault {
    fn drop(&mut self) {
        std::fs::remove_file(&self.flag).ok();
    }
}

impl Site {
    /// Every node that is started on this site afterwards has the library.
    pub(crate) async fn build_bad_disk_library(&self) {
        let source = self.path("bad_disk.c");
        std::fs::write(&source, SOURCE).unwrap();
        let mut cc = Command::new("cc");
        cc.args(["-O2", "-shared", "-fPIC", "-o"]).arg(self.path(LIBRARY)).arg(source).arg("-ldl");
        succeed(&mut cc).await;
    }

    pub(crate) fn bad_disk_library(&self) -> Option<PathBuf> {
        Some(self.path(LIBRARY)).filter(|library| library.exists())
    }
}
