//! Reads every layer again and again, slowly, so that a bad block is found and replaced while its
//! peers are still sound.

use std::sync::Arc;
use std::time::Duration;

use crate::store::Store;

/// Shorter rests are added up, since each costs a wake-up.
const LEAST_REST: Duration = Duration::from_millis(20);

pub async fn run(store: Arc<Store>) {
    let (host, limits) = (&store.host, &store.limits);
    let mut owed = Duration::ZERO;
    let mut pause = |bytes: usize| {
        store.metrics.scrubbed_bytes.inc_by(bytes as u64);
        owed += Duration::from_secs_f64(bytes as f64 / limits.scrub_bytes_per_second.max(1) as f64);
        let rest = (owed >= LEAST_REST).then(|| host.sleep(std::mem::take(&mut owed)));
        async move {
            if let Some(rest) = rest {
                rest.await;
            }
        }
    };
    while !store.is_stopped() {
        // A pass can take hours, and must not keep removed segments and files alive.
        let groups: Vec<_> = store.segments().keys().copied().collect();
        for group in groups {
            let Some(segment) = store.segment(group).filter(|_| !store.is_stopped()) else {
                continue;
            };
            for depth in 0.. {
                let Some(layer) = segment.stack().layers().get(depth).cloned() else { break };
                if layer.is_damaged() || layer.verify(limits.step_bytes, &mut pause).await.is_err()
                {
                    store.check_for_damage(&segment);
                }
            }
        }
        host.sleep(limits.scrub_pause).await;
        if journal_is_gone(&store).await && !store.is_stopped() {
            return host.runtime.halt("the journal has been removed from the data folder");
        }
    }
}

/// A file that is open can still be written and synced, but nothing in it would be found again.
async fn journal_is_gone(store: &Store) -> bool {
    let opened = store.disk.open(&store.identity.journal_file()).await;
    opened.is_err_and(|error| error.kind() == std::io::ErrorKind::NotFound)
}
