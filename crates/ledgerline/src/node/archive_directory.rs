//! Whether this storage machine sees the directory that is the cluster's archive.
//!
//! One node can do all the archiving of a small cluster. If the directory was initialized while it was not mounted,
//! that node backs up to its own disk, and the only sign is that the other machines do not see the same directory.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use ledgerline_archive::{Error, Location};
use ledgerline_host::Host;

const LOOK_EVERY: Duration = Duration::from_secs(60);
const LOOK_WHILE_LACKING: Duration = Duration::from_millis(500);

pub async fn watch(host: Host, location: Location, cluster: u64, lacks: Arc<AtomicBool>) {
    // These looks are no requests of the backup's.
    let host = Host { metrics: Default::default(), ..host };
    loop {
        let outcome = location.check_identity(&host, cluster).await;
        let is_lacking = matches!(outcome, Err(Error::Uninitialized(_)));
        lacks.store(is_lacking, Ordering::Relaxed);
        host.sleep(if is_lacking { LOOK_WHILE_LACKING } else { LOOK_EVERY }).await;
    }
}
