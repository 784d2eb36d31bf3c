//! Disks that misbehave, by way of `scripts/bad_disk.c`, and a look at what they hold.

use std::path::PathBuf;

use tokio::process::Command;

use super::{Cluster, Site, ledgerline, run, succeed};

const LIBRARY: &str = "bad_disk.so";

/// A disk's fault, which lasts until this is dropped.
pub struct DiskFault(PathBuf);

impl Drop for DiskFault {
    fn drop(&mut self) {
        std::fs::remove_file(&self.0).ok();
    }
}

impl Site {
    pub(super) fn bad_disk_library(&self) -> Option<PathBuf> {
        Some(self.path(LIBRARY)).filter(|library| library.exists())
    }
}

impl Cluster {
    /// As [`Self::up`], but [`Self::afflict`] works.
    pub async fn up_on_frail_disks(flags: &str) -> Self {
        let site = Site::reserve().await;
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/bad_disk.c");
        let mut cc = Command::new("cc");
        succeed(cc.args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(site.path(LIBRARY))).await;
        Self::up_at(site, flags).await
    }

    /// `fault` is `slow`, `full`, `failing` or `tearing`.
    pub fn afflict(&self, name: &str, fault: &str) -> DiskFault {
        assert!(self.site.bad_disk_library().is_some());
        let flag = self.data(name).with_extension(fault);
        std::fs::write(&flag, "").unwrap();
        DiskFault(flag)
    }

    /// The node's files whose names contain `kind`.
    pub fn files(&self, name: &str, kind: &str) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(self.data(name)).unwrap().flatten();
        let wanted = entries.filter(|entry| entry.file_name().to_string_lossy().contains(kind));
        wanted.map(|entry| entry.path()).collect()
    }

    /// `inspect --json`, unless it finds damage.
    pub async fn inspect(&self, name: &str) -> Option<serde_json::Value> {
        let output = run(ledgerline("inspect --json --verify").arg(self.data(name))).await;
        output.status.success().then(|| serde_json::from_slice(&output.stdout).unwrap())
    }

    /// Copies a stopped node's folder. [`Self::restore`] puts the copy in its place.
    pub async fn back_up(&self, name: &str) {
        succeed(Command::new("cp").arg("-a").arg(self.data(name)).arg(self.site.path(name))).await;
    }

    pub fn restore(&self, name: &str) {
        std::fs::remove_dir_all(self.data(name)).unwrap();
        std::fs::rename(self.site.path(name), self.data(name)).unwrap();
    }
}
