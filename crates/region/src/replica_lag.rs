//! How a standby's replica learns the region's lag while its leader logs none.
//!
//! The leader logs the time that the standby has reached, even if the source is idle. One of release 0.3.0 does not, and an
//! upgrade restarts the replicas first. So a replica whose time is getting old looks into the source's archive itself.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use ledgerline_archive::Archive;

use crate::switch::{State, Switch};
use crate::{Duty, Upstream};

/// A leader that logs its time does so well within this.
const LOOK_AFTER: Duration = Duration::from_secs(6);
const LOOK_EVERY: Duration = Duration::from_secs(1);

impl Switch {
    /// Returns the upstream, on a replica whose source takes commits.
    fn replicas_upstream(&self, state: &State) -> Option<Upstream> {
        let standing =
            state.standing.as_ref().filter(|_| state.is_known && state.term.is_none())?;
        match &standing.duty {
            Duty::Follows(upstream) if self.follows.load(SeqCst) && upstream.source_writes() => {
                Some(upstream.clone())
            }
            _ => None,
        }
    }

    pub(crate) async fn keep_lag_known(&self) {
        let mut archive = None;
        loop {
            let upstream = self.until(|state| self.replicas_upstream(state)).await;
            if upstream.as_of.is_some_and(|time| self.age_of(time) < LOOK_AFTER) {
                archive = None;
            } else if let Some(time) = self.read_idle_time(&upstream, &mut archive).await {
                let state = self.state.lock();
                if self.replicas_upstream(&state) == Some(upstream) {
                    self.as_of.fetch_max(time, SeqCst);
                }
            }
            self.host.sleep(LOOK_EVERY).await;
        }
    }

    /// Returns the time of the archive's end, if the standby has its last batch, and no other has taken over.
    async fn read_idle_time(
        &self,
        upstream: &Upstream,
        opened: &mut Option<Archive>,
    ) -> Option<i64> {
        let id = upstream.source.volume.parse().ok()?;
        if opened.as_ref().is_none_or(|archive| archive.id() != id) {
            let location = self.surroundings.locate(&upstream.source).ok()?;
            *opened = Archive::open(&self.host, &location, id).await.ok();
        }
        let archive = opened.as_ref()?;
        archive.manifests().await.ok()?.newest().filter(|it| it.id.lsn == upstream.position.lsn)?;
        let time = archive.replay(upstream.position, 1 << 20).await.ok()?.end()?;
        let last = archive.handovers().await.ok()?.decided.pop().and_then(|it| it.successor());
        last.is_none_or(|it| Some(it.cluster) == self.volume.cluster()).then_some(time)
    }
}
