//! The commands for an archive: `init-archive`, `backups` and `restore`.

pub mod init;
pub mod listing;
mod progress;
pub mod restore;
mod rollout;

use std::path::{Path, PathBuf};

use anyhow::ensure;
use ledgerline_archive::{Location, VolumeId};
use ledgerline_host::Host;

use crate::config::archive::absolute;

/// Which archive at a URL is meant, and how to read it.
#[derive(clap::Args)]
struct SourceFlags {
    /// Needed only if the URL holds several volumes, as `backups` lists them
    #[arg(long, value_name = "ID", value_parser = volume_id)]
    volume: Option<VolumeId>,
    /// The key with which the archive is encrypted [default: the cluster's archive key]
    #[arg(long, value_name = "FILE", value_parser = absolute)]
    key: Option<PathBuf>,
    /// The archive is not encrypted, although the cluster has an archive key
    #[arg(long, conflicts_with = "key")]
    no_key: bool,
}

fn volume_id(text: &str) -> Result<VolumeId, &'static str> {
    text.parse().map_err(|_| "`ledgerline backups` lists the volumes")
}

impl SourceFlags {
    /// An archive in the clear must be asked for, since anyone who can write to the store could have
    /// put it in place of an encrypted one.
    fn key_or<'a>(&'a self, clusters: Option<&'a Path>) -> Option<&'a Path> {
        self.key.as_deref().or(clusters).filter(|_| !self.no_key)
    }

    /// Returns the volumes at the location that the flags allow, of which there is at least one.
    async fn volumes(&self, host: &Host, location: &Location) -> anyhow::Result<Vec<VolumeId>> {
        let found = ledgerline_archive::volumes(host, location).await?;
        ensure!(!found.is_empty(), "there is no archive at {}", location.url);
        let Some(wanted) = self.volume else { return Ok(found) };
        ensure!(found.contains(&wanted), "{} has only {}", location.url, list(&found));
        Ok(vec![wanted])
    }
}

fn list(volumes: &[VolumeId]) -> String {
    volumes.iter().map(VolumeId::to_string).collect::<Vec<_>>().join(", ")
}
