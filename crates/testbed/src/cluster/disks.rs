//! The data folders of a [`Cluster`]: faults for them, and a look at what they hold.

use std::path::PathBuf;

use crate::cluster::Cluster;
use crate::disk::{self, DiskFault};
use crate::program::{ledgerline, run};
use crate::site::Site;

impl Cluster {
    /// As [`Self::up`], but [`Self::inject_disk_fault`] works.
    pub async fn up_on_faulty_disks(flags: &str) -> Self {
        let site = Site::reserve().await;
        site.build_bad_disk_library().await;
        Self::up_at(site, flags).await
    }

    /// `fault` is `slow`, `full`, `failing` or `tearing`.
    pub fn inject_disk_fault(&self, name: &str, fault: &str) -> DiskFault {
        assert!(self.site.bad_disk_library().is_some(), "the cluster's disks cannot fail");
        DiskFault::begin(&self.data(name), fault)
    }

    pub fn data(&self, name: &str) -> PathBuf {
        self.dir.join("data").join(name)
    }

    /// Kills the node, and loses its disk.
    pub async fn wipe(&self, name: &str) {
        self.kill(&[name]).await;
        disk::wipe(&self.data(name)).await.unwrap();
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
        disk::back_up(&self.data(name), &self.site.path(name)).await.unwrap();
    }

    pub async fn restore(&self, name: &str) {
        disk::restore(&self.data(name), &self.site.path(name)).await.unwrap();
    }
}
