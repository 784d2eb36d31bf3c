//! A disk that holds commits which the volume has lost is evidence, and is kept as it is (R13).
//!
//! The node cannot serve from it: its layers may have those commits folded into their pages. Nor may
//! it start afresh, which would delete them. So it does nothing but say so, until an operator answers.

use std::time::Duration;

use ledgerline_host::{Backoff, Host};
use ledgerline_meta as meta;
use ledgerline_protocol::metadata::Registration;
use ledgerline_protocol::rollback::LostCommits;

/// A whole fleet may be waiting like this.
const LOOKS: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(4));
const LOOKS_BETWEEN_COMPLAINTS: u32 = 20;

/// Reports the loss in the node's registration, and returns once it has been acknowledged there.
/// `unregistered` stands in for a registration that the restored metadata lacks.
pub async fn wait(
    host: &Host,
    store: &dyn meta::Store,
    key: &str,
    unregistered: Registration,
    lost: LostCommits,
) {
    let gauge = crate::metrics::quarantined(&host.metrics);
    gauge.set(1);
    let mut backoff = LOOKS;
    for looks in 0u32.. {
        let mut acknowledged = false;
        let report = |entry: Option<Registration>| {
            let mut entry = entry.unwrap_or_else(|| unregistered.clone());
            if let Some(reported) = entry.lost_commits.filter(|it| it.disk == lost.disk) {
                acknowledged = reported.acknowledged;
                return None;
            }
            entry.lost_commits = Some(lost);
            Some(entry)
        };
        // After an error the next look tries again.
        let _ = meta::update(store, key, report).await;
        if acknowledged {
            break;
        }
        if looks.is_multiple_of(LOOKS_BETWEEN_COMPLAINTS) {
            tracing::error!(
                "ACKNOWLEDGED COMMITS WERE LOST: {lost}. This disk is kept as it is, and serves \
                 nothing, until `ledgerline acknowledge-loss`; see CommitsLost in the runbook"
            );
        }
        host.sleep(backoff.pause(host.random())).await;
    }
    gauge.set(0);
}
