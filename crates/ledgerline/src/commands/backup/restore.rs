//! `restore` and `clone`: choosing the batch to begin from, and the cluster that is to hold it.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use ledgerline_archive::{Ancestry, Archive, MOST_ANCESTORS};
use ledgerline_host::real;
use ledgerline_protocol::origin::{Origin, Sharing};
use ledgerline_region::MOST_SOURCE_BYTES;
use ledgerline_storage::Origins;
use ledgerline_volume::origin::Error::HasVolume;

use super::moment::{IfBehind, MomentFlags};
use super::rollout::Rollout;
use super::snapshots::OF_A_CLONE;
use super::{SourceFlags, the_only};
use crate::commands::local;
use crate::config::archive::{Moment, RealOrigins, checked_url, location};
use crate::config::{Cluster, LOCAL_FILE, Role};
use crate::status::Observer;

#[derive(clap::Args)]
pub struct Args {
    /// Copy nothing, and start one node that reads its pages straight from the archive
    #[arg(long, conflicts_with_all = ["config", "archive", "storage_nodes", "replicas", "etcd"])]
    read_only: bool,
    /// Make a standby region, which serves reads and keeps applying the archive's log until `promote`
    #[arg(long, conflicts_with_all = ["read_only", "snapshot"])]
    follow: bool,
    #[command(flatten)]
    flags: NewVolumeFlags,
}

#[derive(clap::Args)]
pub struct NewVolumeFlags {
    /// The archive: s3://BUCKET/PREFIX or file:///FOLDER
    #[arg(long, value_name = "URL", value_parser = checked_url)]
    from: String,
    #[command(flatten)]
    moment: MomentFlags,
    #[command(flatten)]
    source: SourceFlags,
    /// Make a cluster on this machine, in this new folder
    #[arg(long, required_unless_present = "config")]
    dir: Option<PathBuf>,
    /// Fill the cluster of this file instead. Its metadata store and its disks must be empty
    #[arg(long, value_name = "FILE", conflicts_with_all = ["dir", "Shape"])]
    config: Option<PathBuf>,
    #[command(flatten, next_help_heading = "The new cluster, as for `up`")]
    shape: local::Shape,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Copy,
    ReadOnly,
    Standby,
    Clone,
}

pub async fn restore(Args { read_only, follow, flags }: Args) -> anyhow::Result<()> {
    let kind = match (read_only, follow) {
        (true, _) => Kind::ReadOnly,
        (_, true) => Kind::Standby,
        _ => Kind::Copy,
    };
    flags.run(kind).await
}

pub async fn clone(flags: NewVolumeFlags) -> anyhow::Result<()> {
    flags.run(Kind::Clone).await
}

impl NewVolumeFlags {
    async fn run(&self, kind: Kind) -> anyhow::Result<()> {
        match (&self.dir, &self.config) {
            (Some(dir), _) => self.restore_here(dir, kind).await,
            (_, Some(file)) => self.restore_elsewhere(file, kind).await,
            _ => unreachable!("one of them is required"),
        }
    }

    /// The folder's file keeps the origin until the restore is finished. So a rerun goes on to the
    /// same batch, and `up` does not take the folder for a new, empty cluster.
    async fn restore_here(&self, dir: &Path, kind: Kind) -> anyhow::Result<()> {
        let (mut earlier, read_only) = (None, kind == Kind::ReadOnly);
        if dir.join(LOCAL_FILE).exists() {
            let cluster = Cluster::read_local(dir)?;
            earlier = cluster.origin.filter(|_| cluster.read_only == read_only);
            // A read-only node on "the latest" would be opened again on an older one.
            let is_open = cluster.read_only && self.moment.is_latest();
            ensure!(
                earlier.is_some() && !is_open,
                "{} already holds a cluster; restore into a new folder",
                dir.display()
            );
        }
        let (origin, ancestry) = self.choose(kind, earlier, self.shape.archive_key()).await?;
        let cluster = local::prepare_restore(dir, &self.shape, &origin, read_only).await?;
        keep_for_clone(&origin, &ancestry, dir).await?;
        if !read_only {
            let outcome = self.fill_here(dir, cluster, origin).await;
            if outcome.is_err() {
                local::down(dir).await?;
            }
            outcome?;
        }
        let cluster = local::up(dir, &local::Shape::default()).await?;
        let status = Observer::connect(cluster.clone(), Some(dir))?.observe(false).await;
        local::print_welcome(dir, &cluster, &status)?;
        warn_if_unarchived(&cluster);
        Ok(())
    }

    async fn fill_here(&self, dir: &Path, cluster: Cluster, origin: Origin) -> anyhow::Result<()> {
        let mut launch = local::Launch::new(dir, &cluster);
        let rollout = Rollout::new(Observer::connect(cluster.clone(), Some(dir))?, origin);
        launch.start_role(Role::Meta)?;
        launch.watching(rollout.begin_or_resume()).await?;
        launch.start_role(Role::Storage)?;
        launch.watching(rollout.fetch()).await?;
        launch.wait_until_open().await?;
        rollout.finish().await?;
        local::finish_restore(dir)
    }

    async fn restore_elsewhere(&self, file: &Path, kind: Kind) -> anyhow::Result<()> {
        let cluster = Cluster::read(file)?;
        let observer = Observer::connect(cluster.clone(), None)?;
        let earlier = Rollout::under_way(&observer).await?;
        // A run that was killed leaves its plan, though the volume may have served for long since.
        let is_restored = earlier.is_some() && Rollout::has_volume(&observer).await?;
        let chosen = self.choose(kind, earlier, cluster.archive_key.as_deref()).await;
        let (origin, ancestry) = if is_restored { chosen.context(HasVolume)? } else { chosen? };
        if is_restored {
            eprintln!(
                "warning: an earlier run has restored this volume, and this one only finishes it; \
                 commits that it has taken since are not undone"
            );
        }
        let rollout = Rollout::new(observer, origin.clone());
        rollout.begin().await?;
        keep_for_clone(&origin, &ancestry, file).await?;
        println!("Start the storage and database nodes now, if they are not running.");
        rollout.fetch().await?;
        rollout.finish().await?;
        let duty = if kind == Kind::Standby { "follows its source" } else { "takes commits" };
        println!("Ledgerline is up, and {duty}.");
        warn_if_unarchived(&cluster);
        Ok(())
    }

    /// Settles which batch of which volume is meant. If an `earlier` run was asked for the same, its
    /// choice stands, although the archive may have gone on since.
    async fn choose(
        &self,
        kind: Kind,
        earlier: Option<Origin>,
        key: Option<&Path>,
    ) -> anyhow::Result<(Origin, Ancestry)> {
        let mut asked = match kind {
            Kind::Standby => self.moment.asked() + ", with --follow,",
            Kind::Clone => self.moment.asked() + ", by `clone`,",
            Kind::Copy | Kind::ReadOnly => self.moment.asked(),
        };
        let key_file = self.source.key_or(key);
        let source_bytes = self.from.len() + key_file.map_or(0, |path| path.as_os_str().len());
        let is_recorded = matches!(kind, Kind::Standby | Kind::Clone);
        ensure!(!is_recorded || source_bytes <= MOST_SOURCE_BYTES, "the archive's URL is too long");
        let (host, location) = (real::host(None), location(&self.from, key_file)?);
        let mut volumes = self.source.volumes(&host, &location).await?;
        if let Some(earlier) = &earlier {
            volumes.retain(|id| id.to_string() == earlier.volume);
            let is_of_kind = (earlier.follows, earlier.clone.is_some())
                == (kind == Kind::Standby, kind == Kind::Clone);
            if is_of_kind && self.moment.is_lsn(earlier.lsn) {
                asked.clone_from(&earlier.asked);
            }
            ensure!(
                earlier.url == self.from && earlier.asked == asked && !volumes.is_empty(),
                "a restore from {} to {} was begun here; run that again to finish it, or restore into a new cluster",
                earlier.url,
                earlier.asked
            );
        }
        let volume = the_only(&self.from, &volumes)?;
        let archive = Archive::open(&host, &location, volume).await?;
        let snapshot = match (&earlier, kind) {
            (Some(it), _) => self.moment.reopen(&archive, it.lsn, kind != Kind::ReadOnly).await?,
            (_, Kind::Clone) => self.moment.open(&archive, IfBehind::Refuse).await?,
            (_, Kind::Standby) => self.moment.open(&archive, IfBehind::Follow).await?,
            (_, Kind::Copy | Kind::ReadOnly) => self.moment.open(&archive, IfBehind::Warn).await?,
        };
        let batch = snapshot.batch();
        if kind != Kind::Clone
            && let Err(error) = snapshot.hold().await
        {
            eprintln!("warning: cannot keep that moment from expiring meanwhile, since {error}");
        }
        let time =
            batch.time.map(|time| format!(", logged at {}", Moment(time))).unwrap_or_default();
        match kind {
            Kind::Clone => println!("Cloning volume {volume} at LSN {}{time}.", batch.lsn),
            _ => println!("Restoring volume {volume} to LSN {}{time}.", batch.lsn),
        }
        let key_file = key_file.map(|path| path.to_str().context("the key's path is not UTF-8"));
        let new_sharing = || Sharing {
            snapshot: format!("{OF_A_CLONE}{:012x}", rand::random::<u64>() >> 16),
            time: batch.time,
        };
        let origin = Origin {
            url: self.from.clone(),
            key_file: key_file.transpose()?.map(str::to_owned),
            volume: volume.to_string(),
            asked,
            lsn: batch.lsn,
            geometry: archive.geometry(),
            groups: snapshot.groups(),
            follows: kind == Kind::Standby,
            clone: (kind == Kind::Clone)
                .then(|| earlier.and_then(|it| it.clone).unwrap_or_else(new_sharing)),
        };
        let locate = |origin: &Origin| RealOrigins.locate(origin);
        let ancestry = Ancestry::above(&host, &locate, origin.clone(), snapshot).await?;
        if kind == Kind::Clone {
            ancestry.check_snapshots_are_kept().await?;
        }
        for (ancestor, _) in &ancestry.generations()[1..] {
            println!("It has pages of volume {}, at {}.", ancestor.volume, ancestor.url);
        }
        ensure!(
            kind != Kind::Clone || ancestry.generations().len() <= MOST_ANCESTORS,
            "a clone may have {MOST_ANCESTORS} ancestors; restore this volume, and clone that"
        );
        Ok((Origin { groups: ancestry.groups(), ..origin }, ancestry))
    }
}

/// Keeps what a clone needs. This comes once its name is recorded, so that a rerun leaves no second snapshot.
async fn keep_for_clone(origin: &Origin, ancestry: &Ancestry, place: &Path) -> anyhow::Result<()> {
    let Some(Sharing { snapshot, .. }) = &origin.clone else { return Ok(()) };
    let note = format!("the clone of {}", std::path::absolute(place)?.display());
    let kept = ancestry.keep_as(snapshot, &note).await;
    kept.context("cannot keep the parent's pages from expiring")?;
    println!("Snapshot {snapshot} keeps its parent's pages. Drop that once the clone is gone.");
    Ok(())
}

fn warn_if_unarchived(cluster: &Cluster) {
    if cluster.archive.is_none() && !cluster.read_only {
        println!("\nThe new volume is not being backed up, since it was given no archive.");
    }
}
