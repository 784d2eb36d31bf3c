//! Shows, without any clock, that an archive has every commit that was acknowledged before a call.
//!
//! A manifest has all that was acknowledged before its round began. The first that lands after the call proves
//! nothing, since its round may have begun long before. But a leader begins round N + 1 only once round N has been
//! published. So if N landed after the call, then N + 1 began after it.

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_log::Lsn;

use crate::{Archive, Error};

const POLL: Duration = Duration::from_millis(100);
/// Bounds the wait if manifests keep landing, and no leader lasts for two rounds.
const MOST_SILENCES: u32 = 4;

impl Archive {
    /// Returns a batch of the archive's that no commit from before this call comes after. It returns `None`
    /// if nothing is published for as long as `silence`, as when the cluster is down or has lost the store.
    pub async fn await_present(&self, silence: Duration) -> Result<Option<Lsn>, Error> {
        let host = self.host();
        let before = self.list_manifests().await?.last().copied();
        let (began, mut landed) = (host.now(), BTreeSet::new());
        let mut heard = began;
        loop {
            host.sleep(POLL).await;
            let asked = host.now();
            for id in self.list_manifests().await?.into_iter().filter(|&id| Some(id) > before) {
                if landed.contains(&(id.epoch, id.round.wrapping_sub(1))) {
                    return Ok(Some(id.lsn));
                } else if landed.insert((id.epoch, id.round)) {
                    heard = host.now();
                }
            }
            if asked.since(heard) > silence || asked.since(began) > silence * MOST_SILENCES {
                return Ok(None);
            }
        }
    }
}
