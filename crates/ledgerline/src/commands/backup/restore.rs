//! `restore`: choosing the batch to go back to, and the cluster that is to hold it.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use ledgerline_archive::{Archive, Catalog, Error, Snapshot, Target};
use ledgerline_host::real;
use ledgerline_log::Lsn;
use ledgerline_protocol::origin::Origin;
use ledgerline_region::MOST_SOURCE_BYTES;
use ledgerline_volume::origin::Error::HasVolume;
use tokio::time::sleep;

use super::rollout::Rollout;
use super::{SourceFlags, list};
use crate::commands::local;
use crate::config::archive::{Moment, checked_url, location};
use crate::config::{Cluster, LOCAL_FILE, Role};
use crate::status::Observer;

/// A target that was a moment ago may still be on its way to the archive, for this long.
const ARCHIVE_LAG: Duration = Duration::from_secs(10);
/// A running cluster adds to its archive at least this often, unless the store holds it up.
const NEXT_ROUND: Duration = Duration::from_secs(5);
const ARCHIVE_POLL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Args {
    /// The archive: s3://BUCKET/PREFIX or file:///FOLDER
    #[arg(long, value_name = "URL", value_parser = checked_url)]
    from: String,
    /// Keep every commit that was acknowledged by this time, and none that began later. Without an
    /// offset it is UTC [default: the end of the archive]
    #[arg(long, value_name = "TIMESTAMP", conflicts_with = "to_lsn")]
    to_time: Option<Moment>,
    /// Keep the log up to this position, as `SHOW ledgerline.lsn` gives it
    #[arg(long, value_name = "LSN")]
    to_lsn: Option<Lsn>,
    #[command(flatten)]
    source: SourceFlags,
    /// Make a cluster on this machine, in this new folder
    #[arg(long, required_unless_present = "config")]
    dir: Option<PathBuf>,
    /// Fill the cluster of this file instead. Its metadata store and its disks must be empty
    #[arg(long, value_name = "FILE", conflicts_with_all = ["dir", "Shape"])]
    config: Option<PathBuf>,
    /// Copy nothing, and start one node that reads its pages straight from the archive
    #[arg(long, conflicts_with_all = ["config", "archive", "storage_nodes", "replicas", "etcd"])]
    read_only: bool,
    /// Make a standby region, which serves reads and keeps applying the archive's log until `promote`
    #[arg(long, conflicts_with = "read_only")]
    follow: bool,
    #[command(flatten, next_help_heading = "The new cluster, as for `up`")]
    shape: local::Shape,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    match (&args.dir, &args.config) {
        (Some(dir), _) => args.restore_here(dir).await,
        (_, Some(file)) => args.restore_elsewhere(file).await,
        _ => unreachable!("one of them is required"),
    }
}

impl Args {
    /// The folder's file keeps the origin until the restore is finished. So a rerun goes on to the
    /// same batch, and `up` does not take the folder for a new, empty cluster.
    async fn restore_here(&self, dir: &Path) -> anyhow::Result<()> {
        let mut earlier = None;
        if dir.join(LOCAL_FILE).exists() {
            let cluster = Cluster::read_local(dir)?;
            earlier = cluster.origin.filter(|_| cluster.read_only == self.read_only);
            // A read-only node on "the latest" would be opened again on an older one.
            let is_open = cluster.read_only && self.target() == Target::Latest;
            ensure!(
                earlier.is_some() && !is_open,
                "{} already holds a cluster; restore into a new folder",
                dir.display()
            );
        }
        let origin = self.choose(earlier, self.shape.archive_key()).await?;
        let cluster = local::prepare_restore(dir, &self.shape, &origin, self.read_only).await?;
        if !self.read_only {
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

    async fn restore_elsewhere(&self, file: &Path) -> anyhow::Result<()> {
        let cluster = Cluster::read(file)?;
        let observer = Observer::connect(cluster.clone(), None)?;
        let earlier = Rollout::under_way(&observer).await?;
        // A run that was killed leaves its plan, though the volume may have served for long since.
        let is_restored = earlier.is_some() && Rollout::has_volume(&observer).await?;
        let origin = self.choose(earlier, cluster.archive_key.as_deref()).await;
        let origin = if is_restored { origin.context(HasVolume)? } else { origin? };
        if is_restored {
            eprintln!(
                "warning: an earlier run has restored this volume, and this one only finishes it; \
                 commits that it has taken since are not undone"
            );
        }
        let rollout = Rollout::new(observer, origin);
        rollout.begin().await?;
        println!("Start the storage and database nodes now, if they are not running.");
        rollout.fetch().await?;
        rollout.finish().await?;
        let duty = if self.follow { "follows its source" } else { "takes commits" };
        println!("Ledgerline is up, and {duty}.");
        warn_if_unarchived(&cluster);
        Ok(())
    }

    fn target(&self) -> Target {
        let time = self.to_time.map(|Moment(time)| Target::Time(time));
        time.or(self.to_lsn.map(Target::Lsn)).unwrap_or(Target::Latest)
    }

    /// Settles which batch of which volume is meant. If an `earlier` run was asked for the same, its
    /// choice stands, although the archive may have gone on since.
    async fn choose(&self, earlier: Option<Origin>, key: Option<&Path>) -> anyhow::Result<Origin> {
        let asked = match self.target() {
            Target::Latest => "the end".to_owned(),
            Target::Time(time) => Moment(time).to_string(),
            Target::Lsn(lsn) => format!("LSN {lsn}"),
        };
        let asked = if self.follow { asked + ", with --follow," } else { asked };
        let key_file = self.source.key_or(key);
        let source_bytes = self.from.len() + key_file.map_or(0, |path| path.as_os_str().len());
        ensure!(!self.follow || source_bytes <= MOST_SOURCE_BYTES, "the archive's URL is too long");
        let (host, location) = (real::host(None), location(&self.from, key_file)?);
        let mut volumes = self.source.volumes(&host, &location).await?;
        if let Some(earlier) = &earlier {
            volumes.retain(|id| id.to_string() == earlier.volume);
            ensure!(
                earlier.url == self.from && earlier.asked == asked && !volumes.is_empty(),
                "a restore from {} to {} was begun here; run that again to finish it, or restore into a new cluster",
                earlier.url,
                earlier.asked
            );
        }
        let [volume] = volumes[..] else {
            bail!("{} holds several volumes; add --volume and one of {}", self.from, list(&volumes))
        };
        let archive = Archive::open(&host, &location, volume).await?;
        let target = earlier.map_or(self.target(), |earlier| Target::Lsn(earlier.lsn));
        let snapshot = find(&archive, target).await?;
        let batch = snapshot.batch();
        if let Err(error) = archive.hold(batch.lsn).await {
            eprintln!("warning: cannot keep that moment from expiring meanwhile, since {error}");
        }
        let time = batch.time.map(|time| format!(", logged at {}", Moment(time)));
        println!("Restoring volume {volume} to LSN {}{}.", batch.lsn, time.unwrap_or_default());
        let key_file = key_file.map(|path| path.to_str().context("the key's path is not UTF-8"));
        Ok(Origin {
            url: self.from.clone(),
            key_file: key_file.transpose()?.map(str::to_owned),
            volume: volume.to_string(),
            asked,
            lsn: batch.lsn,
            geometry: archive.geometry(),
            groups: snapshot.groups(),
            follows: self.follow,
        })
    }
}

/// Finds the target, and waits for it if a live archive may be about to reach it.
async fn find(archive: &Archive, target: Target) -> anyhow::Result<Snapshot> {
    let (began, asked_at) = (Instant::now(), jiff::Timestamp::now().as_microsecond());
    loop {
        let catalog = archive.catalog().await?;
        match catalog.snapshot(target).await {
            Ok(_)
                if target == Target::Latest
                    && may_yet_reach(&catalog, asked_at)
                    && began.elapsed() < NEXT_ROUND =>
            {
                sleep(ARCHIVE_POLL).await;
            }
            Ok(snapshot) => {
                catalog.check_one_history(snapshot.batch().lsn).await?;
                return Ok(snapshot);
            }
            Err(Error::NotRestorable(_))
                if is_on_its_way(&catalog, target) && began.elapsed() < ARCHIVE_LAG =>
            {
                sleep(ARCHIVE_POLL).await;
            }
            // A live archive may have merged an object away since it was listed.
            Err(Error::Missing(_)) if began.elapsed() < ARCHIVE_POLL * 4 => {}
            Err(Error::NotRestorable(why)) => bail!("{why}{}", times_on_offer(&catalog).await),
            Err(error) => return Err(error.into()),
        }
    }
}

/// Says whether the archive ends before `time`, and so recently that its cluster may be running. A
/// clone waits for that, so that it has every commit that was acknowledged before it was asked for.
fn may_yet_reach(catalog: &Catalog, time: i64) -> bool {
    let heard = catalog.newest().and_then(|newest| newest.time).unwrap_or_default();
    let silence = jiff::Timestamp::now().as_microsecond().saturating_sub(heard);
    heard < time && silence < NEXT_ROUND.as_micros() as i64
}

fn is_on_its_way(catalog: &Catalog, target: Target) -> bool {
    let Some(newest) = catalog.newest() else { return true };
    let now = jiff::Timestamp::now().as_microsecond();
    let heard = newest.time.unwrap_or_default();
    let is_live = now.saturating_sub(heard) < ARCHIVE_LAG.as_micros() as i64;
    match target {
        Target::Latest => false,
        Target::Time(time) => is_live && (heard..=now).contains(&time),
        Target::Lsn(lsn) => is_live && lsn > newest.lsn,
    }
}

async fn times_on_offer(catalog: &Catalog) -> String {
    let windows = catalog.windows().await.unwrap_or_default();
    let times = windows.iter().filter_map(|window| window.first.time.zip(window.last.time));
    let times: Vec<_> = times.map(|(a, b)| format!("{} to {}", Moment(a), Moment(b))).collect();
    if times.is_empty() { String::new() } else { format!(" (logged {})", times.join(", and ")) }
}

fn warn_if_unarchived(cluster: &Cluster) {
    if cluster.archive.is_none() && !cluster.read_only {
        println!("\nThe new volume is not being backed up, since it was given no archive.");
    }
}
