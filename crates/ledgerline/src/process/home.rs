//! Which folder a local cluster's process was started from. A copy of the folder has the same process
//! ids, addresses and secrets, and must not take the original's processes for its own.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use serde::{Deserialize, Serialize};

/// Tells a node its [`Home`], which it repeats in its reports.
pub(super) const VARIABLE: &str = "LEDGERLINE_STARTED_FROM";

#[derive(Clone, Serialize, Deserialize)]
pub struct Home {
    pub path: String,
    device: u64,
    inode: u64,
}

impl Home {
    pub fn of(dir: &Path) -> std::io::Result<Self> {
        let (path, folder) = (dir.canonicalize()?.display().to_string(), dir.metadata()?);
        Ok(Self { path, device: folder.dev(), inode: folder.ino() })
    }

    /// `None` for a node that was not started as part of a local cluster.
    pub fn of_this_process() -> Option<Self> {
        serde_json::from_str(&std::env::var(VARIABLE).ok()?).ok()
    }

    /// Either sign will do: a folder can be renamed, and an overlay file system renumbers its folders.
    pub fn is(&self, dir: &Path) -> bool {
        Self::of(dir).is_ok_and(|it| {
            it.path == self.path || (it.device, it.inode) == (self.device, self.inode)
        })
    }
}
