//! Whether a node's data is its own cluster's, or has another's roles and slots.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst};
use std::time::Duration;

use ledgerline_value::{Result, error};

#[derive(Clone)]
pub struct Provenance {
    /// The role that logs in with this node's password while the data is another cluster's.
    pub superuser: String,
    /// The node serves one batch of an archive.
    pub is_archive: bool,
    /// Set while the node is in a standby region.
    pub follows_region: Arc<AtomicBool>,
    /// There, it has every commit that was acknowledged by this time, in microseconds since 1970. It is `i64::MIN` if unknown.
    pub region_as_of: Arc<AtomicI64>,
}

impl Provenance {
    pub fn is_standby(&self) -> bool {
        self.follows_region.load(SeqCst)
    }

    /// Refuses a read in a standby region that is more than `limit` behind, or cannot tell.
    pub(crate) fn check_region_lag(
        &self,
        limit: Option<Duration>,
        now: impl FnOnce() -> i64,
    ) -> Result<()> {
        let Some(limit) = limit.filter(|_| self.is_standby()) else { return Ok(()) };
        let (as_of, now) = (self.region_as_of.load(SeqCst), now());
        let lag = Duration::from_micros(now.abs_diff(as_of));
        if lag <= limit {
            return Ok(());
        }
        let state = match as_of {
            i64::MIN => "cannot tell how far behind it is".to_owned(),
            _ if as_of > now => {
                "cannot tell how far behind it is, as its source's clock is ahead".to_owned()
            }
            _ => format!(
                "is {:.1} s behind, and the limit is {} s",
                lag.as_secs_f64(),
                limit.as_secs_f64()
            ),
        };
        Err(error!(CANNOT_CONNECT_NOW, "this standby region {state}").with_hint(
            "Read from the region that takes commits, or accept older data with SET ledgerline.max_region_lag = 0.",
        ))
    }

    pub fn is_foreign(&self) -> bool {
        self.is_archive || self.is_standby()
    }
}
