//! What tells a cluster's archive in a directory from the bare mount point under it (R18, R22).
//!
//! If `/mnt/backup` is not mounted, it is an empty directory, or holds what an earlier release wrote while the
//! mount was away. Nothing in those files shows which directory the operator means.
//!
//! So the archive is the directory that has the cluster's *identity*, a blank object. It is made once, as the
//! cluster is created or on an operator's word. No other directory is written to, or answers a recovery.
//! A bucket needs none, since it is either there or gives an error.

use ledgerline_host::Host;

use crate::objects::{BLANK, Objects};
use crate::{Error, Location, names};

impl Location {
    /// Makes the directory that is at this location now the cluster's archive.
    pub async fn initialize(&self, host: &Host, cluster: u64) -> Result<(), Error> {
        if !self.is_folder() {
            return Ok(());
        }
        Objects::new(host, self.store.clone()).put(&names::identity(cluster), BLANK).await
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
