//! Passes the archive's lag on from one writer to the next.
//!
//! Only the object store knows how far earlier writers came. A writer that takes over while it is away would
//! count from its own start, and the outage would seem to be over. So the metadata says when the lag began.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_log::Lsn;
use ledgerline_meta as meta;
use ledgerline_protocol::metadata::ARCHIVE_BEHIND_KEY;
use ledgerline_protocol::status::ArchiveStatus;
use parking_lot::Mutex;

use crate::node::VolumeNode;

/// A lag that is no longer than this is not worth a write.
const USUAL_LAG: Duration = Duration::from_secs(4);
const RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct ArchiveLag(Arc<Mutex<Record>>);

#[derive(Clone, Copy, Default)]
struct Record {
    is_read: bool,
    /// A request to the metadata store is under way.
    is_busy: bool,
    /// What the store has under [`ARCHIVE_BEHIND_KEY`].
    behind_since: Option<i64>,
}

enum Request {
    Read,
    Write(i64),
    Delete,
}

impl ArchiveLag {
    /// Adds the lag under earlier writers to `status`, and brings the record up to date for later ones.
    pub fn review(&self, node: &Arc<VolumeNode>, mut status: Option<&mut ArchiveStatus>) {
        let (mut record, now) = (self.0.lock(), node.host.runtime.wall_micros());
        if let Some((status, since)) = status.as_mut().zip(record.behind_since)
            && status.archived == Lsn::ZERO
        {
            let micros = u64::try_from(now.saturating_sub(since)).unwrap_or(0);
            status.lag = status.lag.max(Duration::from_micros(micros));
        }
        let long_lag = status.as_ref().map(|it| it.lag).filter(|&lag| lag > USUAL_LAG);
        let request = match (long_lag, record.behind_since) {
            _ if record.is_busy => return,
            _ if status.is_some() && !record.is_read => Request::Read,
            (Some(lag), None) => Request::Write(now.saturating_sub(lag.as_micros() as i64)),
            (None, Some(_)) => Request::Delete,
            _ => return,
        };
        record.is_busy = true;
        let (shared, own_node) = (self.0.clone(), node.clone());
        node.host.spawn(async move {
            match request.send(&*own_node.meta).await {
                Ok(behind_since) => {
                    *shared.lock() = Record { is_read: true, is_busy: false, behind_since };
                }
                Err(_) => {
                    own_node.host.sleep(RETRY_AFTER).await;
                    shared.lock().is_busy = false;
                }
            }
        });
    }
}

impl Request {
    /// Returns what the store has afterwards.
    async fn send(self, store: &dyn meta::Store) -> Result<Option<i64>, meta::Error> {
        let stored = match self {
            Self::Read => meta::read(store, ARCHIVE_BEHIND_KEY).await?,
            Self::Write(since) => meta::update(store, ARCHIVE_BEHIND_KEY, |_| Some(since)).await?,
            Self::Delete => {
                if let Some(stored) = store.get(ARCHIVE_BEHIND_KEY).await? {
                    _ = store.delete_if(ARCHIVE_BEHIND_KEY, stored.version).await?;
                }
                None
            }
        };
        Ok(stored.map(|it| it.value))
    }
}
