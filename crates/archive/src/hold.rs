//! Holds, by which a reader keeps its batch from expiring (R20).
//!
//! A hold is dated by the newest manifest. So no reader's clock matters, and a hold on a stopped
//! cluster's archive lasts as history does. Nobody releases one, since a reader that has died may be run again.

use std::time::Duration;

use ledgerline_log::Lsn;

use crate::objects::BLANK;
use crate::{Archive, Error, names};

/// A hold lapses once the volume has been archived for this long since.
pub(crate) const HOLD_LASTS: Duration = Duration::from_secs(24 * 60 * 60);
const RENEW_EVERY: Duration = Duration::from_secs(60 * 60);

impl Archive {
    /// Keeps the batch at `lsn`, and all after it, for a day. A reader need not be allowed to write, so
    /// it goes on after an error.
    pub async fn hold(&self, lsn: Lsn) -> Result<(), Error> {
        let Some(time) = self.manifests().await?.newest().map(|it| it.time) else { return Ok(()) };
        // All the nodes of a restore then come to one name.
        let time = time - time % RENEW_EVERY.as_micros() as i64;
        self.0.objects.put(&self.id().hold(lsn, time), BLANK).await
    }

    /// Holds the batch for as long as this is polled.
    pub async fn keep_holding(self, lsn: Lsn) {
        loop {
            if let Err(error) = self.hold(lsn).await {
                tracing::warn!("cannot keep {lsn} from expiring, since {error}");
            }
            self.host().sleep(RENEW_EVERY).await;
        }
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
                None => named.extend(names::parse_named_snapshot(&listed.name).map(|it| it.lsn)),
            }
        }
        // In a folder they may be another user's. One that stays does no harm.
        self.0.objects.delete_all(lapsed).await.ok();
        Ok(held)
    }
}
