//! The commands for an archive: `init-archive`, `backups`, `snapshot`, `restore` and `clone`.

pub mod init;
pub mod listing;
mod moment;
mod progress;
pub mod restore;
mod rollout;
pub mod snapshots;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use ledgerline_archive::{Location, VolumeId};
use ledgerline_host::Host;

use crate::config::archive::{absolute, checked_url, location};
use crate::config::{Cluster, LOCAL_FILE};
use crate::status::Observer;

/// A metadata store that has not answered within this time is taken to be stopped.
const METADATA_PATIENCE: Duration = Duration::from_secs(5);

/// An archive, by its URL or by the cluster that writes it.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("which").required(true).multiple(true))]
struct WhichArchive {
    /// The archive [default: the cluster's]
    #[arg(long, alias = "archive", value_name = "URL", value_parser = checked_url, group = "which")]
    from: Option<String>,
    /// The folder of a cluster made by `up`
    #[arg(long, group = "which", conflicts_with = "config")]
    dir: Option<PathBuf>,
    /// The cluster's configuration file
    #[arg(long, value_name = "FILE", group = "which")]
    config: Option<PathBuf>,
    #[command(flatten)]
    source: SourceFlags,
}

impl WhichArchive {
    fn cluster(&self) -> anyhow::Result<Option<Cluster>> {
        let file = self.dir.as_ref().map(|dir| dir.join(LOCAL_FILE)).or(self.config.clone());
        file.as_deref().map(Cluster::read).transpose()
    }

    /// Returns the volumes that a command may change. Clusters can share a URL, so if one was named, and no
    /// volume was, those are its own timelines.
    async fn own_volumes(&self, host: &Host, location: &Location) -> anyhow::Result<Vec<VolumeId>> {
        let mut volumes = self.source.volumes(host, location).await?;
        let is_its = |cluster: &Cluster| self.from.is_none() || self.from == cluster.archive;
        let Some(cluster) = self.cluster()?.filter(|it| is_its(it) && self.source.volume.is_none())
        else {
            return Ok(volumes);
        };
        let ask = async {
            let observer = Observer::connect(cluster, self.dir.as_deref()).ok()?;
            ledgerline_meta::cluster_id(&*observer.meta).await.ok()?
        };
        let Some(own) = host.timeout(METADATA_PATIENCE, ask).await.flatten() else {
            // While the cluster is stopped, nothing says which volume is its own.
            return Ok(vec![the_only(&location.url, &volumes)?]);
        };
        let all = list(&volumes);
        volumes.retain(|volume| volume.cluster == own);
        ensure!(
            !volumes.is_empty(),
            "{} has no backup of this cluster yet; for another's, add --volume and one of {all}",
            location.url
        );
        Ok(volumes)
    }

    fn location(&self) -> anyhow::Result<Location> {
        let cluster = self.cluster()?.unwrap_or_default();
        let url = self.from.clone().or(cluster.archive);
        let url =
            url.context("this cluster has no archive; give it one with `up --archive URL`")?;
        location(&url, self.source.key_or(cluster.archive_key.as_deref()))
    }
}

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

fn the_only(url: &str, volumes: &[VolumeId]) -> anyhow::Result<VolumeId> {
    let [volume] = volumes[..] else {
        bail!("{url} holds several volumes; add --volume and one of {}", list(volumes))
    };
    Ok(volume)
}

fn list(volumes: &[VolumeId]) -> String {
    volumes.iter().map(VolumeId::to_string).collect::<Vec<_>>().join(", ")
}
