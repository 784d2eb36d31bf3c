//! `init-archive`: an operator's word that the directory which is at the archive's path now is the archive.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, ensure};
use ledgerline_archive::volumes;
use ledgerline_meta as meta;
use ledgerline_protocol::metadata::ARCHIVE_PROGRESS_PREFIX;

use super::METADATA_PATIENCE;
use crate::status::Observer;

/// A local cluster's directory has the URL of its archive in this file, once that has been initialized.
const INITIALIZED_FILE: &str = "archive-initialized";

/// Without `is_new` it needs no running node, and refuses an empty directory, as a bare mount point mostly is.
pub async fn run(observer: &Observer, is_new: bool) -> anyhow::Result<()> {
    let location = observer.cluster.archive_location()?;
    let location = location.context("the configuration has no archive; set `archive` first")?;
    let (host, url) = (&observer.host, &location.url);
    if !location.is_folder() {
        println!("{url} is a bucket, which needs no initialization.");
        return Ok(());
    }
    let clusters = if is_new {
        let cluster = meta::cluster_id(&*observer.meta).await?;
        BTreeSet::from([cluster.context("the metadata store has no cluster; start its nodes")?])
    } else {
        // Several clusters can share a directory. While this one is stopped, nothing says which it is.
        let own = host.timeout(METADATA_PATIENCE, meta::cluster_id(&*observer.meta)).await;
        let own = own.and_then(Result::ok).flatten();
        let found = volumes(host, &location).await?.into_iter().map(|volume| volume.cluster);
        found.filter(|cluster| own.is_none_or(|own| own == *cluster)).collect()
    };
    ensure!(
        !clusters.is_empty(),
        "{url} holds no backups of this cluster; mount the directory, or add --new to begin an archive there"
    );
    for cluster in clusters {
        location.initialize(host, cluster).await?;
        println!("{url} is the archive of cluster {cluster:016x}.");
    }
    Ok(())
}

/// Takes `up --archive URL` as the same word, but only once: a script that repeats the flag may later run before
/// the mount. Without the flag it adopts, also once, a directory that an earlier release has archived to.
/// Returns false while the metadata cannot be read.
pub async fn for_up(observer: &Observer, dir: &Path, is_named: bool) -> anyhow::Result<bool> {
    let (host, record) = (&observer.host, dir.join(INITIALIZED_FILE));
    let Some(location) = observer.cluster.archive_location()? else { return Ok(true) };
    if !location.is_folder()
        || std::fs::read_to_string(&record).is_ok_and(|url| url == location.url)
    {
        return Ok(true);
    }
    let Ok(Some(cluster)) = meta::cluster_id(&*observer.meta).await else { return Ok(false) };
    if is_named {
        location.initialize(host, cluster).await?;
    } else {
        let key = format!("{ARCHIVE_PROGRESS_PREFIX}{:016x}", location.fingerprint());
        let Ok(progress) = meta::read(&*observer.meta, &key).await else { return Ok(false) };
        location.adopt(host, cluster, progress.map(|recorded| recorded.value)).await?;
    }
    std::fs::write(&record, &location.url).with_context(|| record.display().to_string())?;
    Ok(true)
}
