//! Which batch of an archive a command means, and the wait for one that is on its way there.

use std::time::{Duration, Instant};

use anyhow::bail;
use ledgerline_archive::{Archive, Catalog, Error, NamedSnapshot, Snapshot, Target};
use ledgerline_log::Lsn;
use tokio::time::sleep;

use crate::config::archive::Moment;

/// A target that was a moment ago may still be on its way to the archive, for this long.
const ARCHIVE_LAG: Duration = Duration::from_secs(10);
/// A running cluster adds to its archive at least this often, unless the store holds it up.
const NEXT_ROUND: Duration = Duration::from_secs(5);
const ARCHIVE_POLL: Duration = Duration::from_millis(100);

/// A live archive may merge an object away just after it has been listed, so one is missed for this long.
const MISSING_PATIENCE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct MomentFlags {
    /// Keep every commit that was acknowledged by this time, and none that began later. Without an
    /// offset it is UTC [default: the end of the archive]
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

    /// Names the moment in the operator's terms.
    pub fn asked(&self) -> String {
        match (&self.snapshot, self.target()) {
            (Some(name), _) => format!("snapshot {name}"),
            (_, Target::Latest) => "the end".to_owned(),
            (_, Target::Time(time)) => Moment(time).to_string(),
            (_, Target::Lsn(lsn)) => format!("LSN {lsn}"),
        }
    }

    /// Opens the batch that is meant, or else the one that an `earlier` run chose.
    pub async fn open(&self, archive: &Archive, earlier: Option<Lsn>) -> anyhow::Result<Snapshot> {
        let Some(name) = self.snapshot.as_ref() else {
            return match earlier {
                Some(lsn) => Ok(archive.snapshot_at(lsn).await?),
                None => find(archive, self.target()).await,
            };
        };
        let mut named = archive.named_snapshots().await?;
        named.retain(|it| it.name == *name);
        match (earlier, &named[..]) {
            (Some(lsn), _) | (_, &[NamedSnapshot { lsn, .. }]) => {
                Ok(archive.snapshot_at(lsn).await?)
            }
            (_, []) => bail!("volume {} has no snapshot named {name}", archive.id()),
            _ => bail!(
                "two snapshots are named {name}, as the making of one was interrupted; drop it"
            ),
        }
    }
}

/// Finds the target, and waits for it if a live archive may be about to reach it.
async fn find(archive: &Archive, target: Target) -> anyhow::Result<Snapshot> {
    let (began, asked_at) = (Instant::now(), jiff::Timestamp::now().as_microsecond());
    loop {
        let catalog = archive.catalog().await?;
        match ledgerline_region::snapshot(&catalog, target).await {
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
            Err(Error::Missing(_)) if began.elapsed() < MISSING_PATIENCE => {}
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
