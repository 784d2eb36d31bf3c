//! Holds, by which a reader keeps its batch from expiring (R20).
//!
//! A hold is dated by the newest manifest. So no reader's clock matters, and a hold on a stopped
//! cluster's archive lasts as history does. Nobody releases one, since a reader that has died may be run again.
//!
//! A batch that has passed the retention is kept as a named snapshot's is, and its hold has the same record.
//! So dropping that snapshot takes nothing from a restore that is reading it.

use std::time::Duration;

use ledgerline_log::Lsn;

use crate::objects::BLANK;
use crate::volume::{read_value, seal_value};
use crate::{Archive, Error, Snapshot, SnapshotRecord, names};

/// A hold lapses once the volume has been archived for this long since.
pub(crate) const HOLD_LASTS: Duration = Duration::from_secs(24 * 60 * 60);
const RENEW_EVERY: Duration = Duration::from_secs(60 * 60);

impl Archive {
    /// Keeps the batch at `lsn`, and all after it, for a day. A reader need not be allowed to write, so
    /// it goes on after an error.
    pub async fn hold(&self, lsn: Lsn) -> Result<(), Error> {
        self.put_hold(lsn, None).await
    }

    async fn put_hold(&self, lsn: Lsn, record: Option<SnapshotRecord>) -> Result<(), Error> {
        let Some(time) = self.manifests().await?.newest().map(|it| it.time) else { return Ok(()) };
        // All the nodes of a restore then come to one name.
        let name = self.id().hold(lsn, time - time % RENEW_EVERY.as_micros() as i64);
        let seal = |record| seal_value(self.host(), self.0.key.as_ref(), &name, &record);
        self.0.objects.put(&name, record.map_or(BLANK, seal)).await?;
        self.check_holds_are_kept().await
    }

    /// Returns the record in some hold of the batch, if one can be read.
    pub(crate) async fn held_record(&self, lsn: Lsn) -> Option<SnapshotRecord> {
        let listed = self.0.objects.list(&self.id().holds()).await.ok()?;
        let is_of_batch = |name: &&String| names::parse_hold(name).is_some_and(|it| it.0 == lsn);
        for name in Vec::from_iter(listed.iter().rev().map(|it| &it.name).filter(is_of_batch)) {
            if let Ok(record) = read_value(&self.0.objects, self.0.key.as_ref(), name).await {
                return Some(record);
            }
        }
        None
    }

    /// Lists the batches of all holds and named snapshots, whose layers stay though they have expired.
    pub(crate) async fn kept_batches(&self) -> Result<Vec<Lsn>, Error> {
        let listed = self.0.objects.list(&self.id().holds()).await?;
        let batch = |name: &str| names::parse_hold(name).map(|it| it.0).or(snapshots_batch(name));
        Ok(listed.iter().filter_map(|it| batch(&it.name)).collect())
    }

    /// Returns the batches that have been held since `time`, and deletes the older holds. It adds the
    /// batches of named snapshots to `named`.
    pub(crate) async fn held_since(
        &self,
        time: i64,
        named: &mut Vec<Lsn>,
    ) -> Result<Vec<Lsn>, Error> {
        let (mut held, mut lapsed) = (Vec::new(), Vec::new());
        for listed in self.0.objects.list(&self.id().holds()).await? {
            match names::parse_hold(&listed.name) {
                Some((lsn, made)) if made >= time => held.push(lsn),
                Some(_) => lapsed.push(listed.name),
                None => named.extend(snapshots_batch(&listed.name)),
            }
        }
        // In a folder they may be another user's. One that stays does no harm.
        self.0.objects.delete_all(lapsed).await.ok();
        Ok(held)
    }
}

fn snapshots_batch(object: &str) -> Option<Lsn> {
    Some(names::parse_named_snapshot(object).or(names::parse_confirmation(object))?.lsn)
}

impl Snapshot {
    /// Holds the batch as [`Archive::hold`] does, whether or not it is in a window.
    pub async fn hold(&self) -> Result<(), Error> {
        self.archive().put_hold(self.batch().lsn, Some(self.record(""))).await
    }

    /// Holds the batch for as long as this is polled.
    pub async fn keep_holding(self) {
        loop {
            if let Err(error) = self.hold().await {
                tracing::warn!("cannot keep {} from expiring, since {error}", self.batch().lsn);
            }
            self.archive().host().sleep(RENEW_EVERY).await;
        }
    }
}
