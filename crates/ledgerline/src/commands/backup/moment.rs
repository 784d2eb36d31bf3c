//! Which batch of an archive a command means, and the wait for one that is on its way there.

use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use ledgerline_archive::{Archive, Catalog, Error, Snapshot, Target};
use ledgerline_log::Lsn;
use tokio::time::sleep;

use crate::config::archive::Moment;

/// A target that was a moment ago may still be on its way to the archive, for this long.
const ARCHIVE_LAG: Duration = Duration::from_secs(10);
/// A running cluster adds to its archive at least this often, unless the store holds it up.
const NEXT_ROUND: Duration = Duration::from_secs(6);
/// A command that would otherwise be refused also outlasts a failover, or a slow store.
const LATE_ROUND: Duration = Duration::from_secs(15);
const ARCHIVE_POLL: Duration = Duration::from_millis(100);

/// A live archive may merge an object away just after it has been listed, so one is missed for this long.
const MISSING_PATIENCE: Duration = Duration::from_secs(1);

/// What a command does if no moment is named, and nothing shows that the archive has every commit.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum IfBehind {
    Refuse,
    /// The source of a restore may be dead, and the archive all that there is.
    Warn,
    /// A standby will apply whatever comes later.
    Follow,
}

#[derive(clap::Args)]
pub struct MomentFlags {
    /// Keep every commit that was acknowledged by this time, and none that began later. Without an
    /// offset it is UTC [default: the present]
    #[arg(long, value_name = "TIMESTAMP", conflicts_with = "to_lsn")]
    to_time: Option<Moment>,
    /// Keep the log up to this position, as `SHOW ledgerline.lsn` gives it
    #[arg(long, value_name = "LSN")]
    to_lsn: Option<Lsn>,
    /// Take the moment of this snapshot, as `snapshot list` names it
    #[arg(long, value_name = "NAME", conflicts_with_all = ["to_time", "to_lsn"])]
    snapshot: Option<String>,
}

impl MomentFlags {
    fn target(&self) -> Target {
        let time = self.to_time.map(|Moment(time)| Target::Time(time));
        time.or(self.to_lsn.map(Target::Lsn)).unwrap_or(Target::Latest)
    }

    pub fn is_latest(&self) -> bool {
        self.snapshot.is_none() && self.target() == Target::Latest
    }

    pub fn is_lsn(&self, lsn: Lsn) -> bool {
        self.to_lsn == Some(lsn)
    }

    /// Names the moment in the operator's terms.
    pub fn asked(&self) -> String {
        match (&self.snapshot, self.target()) {
            (Some(name), _) => format!("snapshot {name}"),
            (_, Target::Latest) => "the end".to_owned(),
            (_, Target::Time(time)) => Moment(time).to_string(),
            (_, Target::Lsn(lsn)) => format!("LSN {lsn}"),
        }
    }

    pub async fn open(&self, archive: &Archive, if_behind: IfBehind) -> anyhow::Result<Snapshot> {
        let Some(name) = &self.snapshot else {
            return match self.target() {
                Target::Latest => find_present(archive, if_behind).await,
                target => find(archive, target).await,
            };
        };
        match batches_named(archive, name).await?[..] {
            [lsn] => Ok(archive.snapshot_at(lsn).await?),
            [] => bail!("volume {} has no snapshot named {name}", archive.id()),
            _ => bail!(
                "two snapshots are named {name}, as the making of one was interrupted; drop it"
            ),
        }
    }

    /// Opens the batch that an earlier run chose, unless the snapshot's name has come to mean another. A run that
    /// `is_unfinished` may also go on if the name means none.
    pub async fn reopen(
        &self,
        archive: &Archive,
        lsn: Lsn,
        is_unfinished: bool,
    ) -> anyhow::Result<Snapshot> {
        if let Some(name) = &self.snapshot {
            let batches = batches_named(archive, name).await?;
            ensure!(
                batches.contains(&lsn) || (batches.is_empty() && is_unfinished),
                "the snapshot {name} that was opened here has been dropped since; restore into a new \
                 cluster, or give --to-lsn {lsn} instead to go on with the old moment"
            );
        }
        Ok(archive.snapshot_at(lsn).await?)
    }
}

async fn batches_named(archive: &Archive, name: &str) -> anyhow::Result<Vec<Lsn>> {
    let all = archive.named_snapshots().await?;
    Ok(all.iter().filter(|named| named.name == name).map(|named| named.lsn).collect())
}

/// Finds a batch with every commit that was acknowledged before the call, or else the archive's end.
async fn find_present(archive: &Archive, if_behind: IfBehind) -> anyhow::Result<Snapshot> {
    let silence = if if_behind == IfBehind::Refuse { LATE_ROUND } else { NEXT_ROUND };
    let present = archive.await_present(silence).await?;
    let snapshot = find(archive, Target::Latest).await?;
    let end = snapshot.batch();
    if present.is_some_and(|present| present <= end.lsn) || if_behind == IfBehind::Follow {
        return Ok(snapshot);
    }
    let time = end.time.map(|time| format!(", logged at {}", Moment(time))).unwrap_or_default();
    let doubt = format!(
        "the archive may lack the last commits, as nothing is adding to it: its cluster is down, or cannot \
         reach it. It ends at LSN {}{time}",
        end.lsn
    );
    ensure!(
        if_behind == IfBehind::Warn,
        "{doubt}. Try again once `status` shows a current archive, or add --to-lsn {} to take that end",
        end.lsn
    );
    eprintln!("warning: {doubt}, and the new volume will have no later commit");
    Ok(snapshot)
}

/// Finds the target, and waits for it if a live archive may be about to reach it.
async fn find(archive: &Archive, target: Target) -> anyhow::Result<Snapshot> {
    let began = Instant::now();
    let mut first_end = None;
    loop {
        let catalog = archive.catalog().await?;
        let has_moved = *first_end.get_or_insert(catalog.newest()) != catalog.newest();
        let patience = if has_moved { ARCHIVE_LAG } else { NEXT_ROUND };
        match ledgerline_region::snapshot(&catalog, target).await {
            Ok(snapshot) => {
                catalog.check_one_history(snapshot.batch().lsn).await?;
                return Ok(snapshot);
            }
            Err(Error::NotRestorable(_))
                if is_after_the_end(&catalog, target) && began.elapsed() < patience =>
            {
                sleep(ARCHIVE_POLL).await;
            }
            Err(Error::Missing(_)) if began.elapsed() < MISSING_PATIENCE => {}
            Err(Error::NotRestorable(why)) => bail!("{why}{}", times_on_offer(&catalog).await),
            Err(error) => return Err(error.into()),
        }
    }
}

fn is_after_the_end(catalog: &Catalog, target: Target) -> bool {
    let Some(newest) = catalog.newest() else { return true };
    match target {
        Target::Latest => false,
        Target::Time(time) => Some(time) >= newest.time,
        Target::Lsn(lsn) => lsn > newest.lsn,
    }
}

async fn times_on_offer(catalog: &Catalog) -> String {
    let windows = catalog.windows().await.unwrap_or_default();
    let times = windows.iter().filter_map(|window| window.first.time.zip(window.last.time));
    let times: Vec<_> = times.map(|(a, b)| format!("{} to {}", Moment(a), Moment(b))).collect();
    if times.is_empty() { String::new() } else { format!(" (logged {})", times.join(", and ")) }
}
