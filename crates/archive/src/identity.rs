//! What tells a cluster's archive in a directory from the bare mount point under it (R18, R22).
//!
//! If `/mnt/backup` is not mounted, it is an empty directory, or holds what an earlier release wrote while the
//! mount was away. Nothing in those files shows which directory the operator means.
//!
//! So the archive is the directory that has the cluster's *identity*, a blank object. It is made once, as the
//! cluster is created or on an operator's word. No other directory is written to, or answers a recovery.
//! A bucket needs none, since it is either there or gives an error.
//!
//! Earlier releases wrote no identity. Their directory is *adopted* if it has the manifest that the metadata
//! records, since that shows that the backup was going there.

use ledgerline_host::Host;
use ledgerline_protocol::archiving::ArchiveProgress;

use crate::objects::{BLANK, Objects};
use crate::timeline::has_reached;
use crate::{Error, Location, names, volumes};

impl Location {
    /// Makes the directory that is at this location now the cluster's archive.
    pub async fn initialize(&self, host: &Host, cluster: u64) -> Result<(), Error> {
        if !self.is_folder() {
            return Ok(());
        }
        if let Some(point) = self.store.missing_mount().await {
            return Err(Error::Unavailable(format!(
                "{point} is in /etc/fstab, and is not mounted"
            )));
        }
        self.put_identity(host, cluster).await
    }

    async fn put_identity(&self, host: &Host, cluster: u64) -> Result<(), Error> {
        Objects::new(host, self.store.clone()).put(&names::identity(cluster), BLANK).await
    }

    /// Initializes a directory that holds the cluster's backups, as far as `progress` says that they have come.
    /// Without a record leftovers pass too, so the caller must have some other reason to trust the directory.
    pub async fn adopt(
        &self,
        host: &Host,
        cluster: u64,
        progress: Option<ArchiveProgress>,
    ) -> Result<(), Error> {
        let refusal = match self.check_identity(host, cluster).await {
            Err(refusal @ Error::Uninitialized(_)) => refusal,
            outcome => return outcome,
        };
        let is_in_use = match progress.filter(|progress| progress.has_published()) {
            Some(progress) => {
                has_reached(&Objects::new(host, self.store.clone()), cluster, progress).await?
            }
            None => volumes(host, self).await?.iter().any(|volume| volume.cluster == cluster),
        };
        if !is_in_use {
            return Err(refusal);
        }
        tracing::info!(url = self.url, "the archive of an earlier release is adopted");
        self.put_identity(host, cluster).await
    }

    /// Fails if this is a directory that has not been made the cluster's archive.
    pub async fn check_identity(&self, host: &Host, cluster: u64) -> Result<(), Error> {
        if !self.is_folder() {
            return Ok(());
        }
        match Objects::new(host, self.store.clone()).get(&names::identity(cluster)).await {
            Err(Error::Missing(_)) => Err(Error::Uninitialized(self.url.clone())),
            outcome => outcome.map(drop),
        }
    }
}
