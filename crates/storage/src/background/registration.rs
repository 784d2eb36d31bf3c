//! Noticing that the metadata store has forgotten this boot, as when an old copy of it is put back, or has
//! written it off.
//!
//! The leader may then call for the node's former disk or address, and `vouch` names the wrong boot. And a
//! disk that others have taken for lost must not answer older metadata as if nothing had happened (R13).

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_host::jitter;
use ledgerline_meta as meta;
use ledgerline_protocol::metadata::{Registration, STORAGE_PREFIX, VOLUME_KEY, VolumeState};
use ledgerline_protocol::trust::name::MachineId;

use crate::store::{Event, Store};
use crate::{Config, local_mark};

/// A thousand nodes then make some fifty reads a second.
const LOOK_EVERY: Duration = Duration::from_secs(20);

/// `own` has this boot's disk, addresses and number.
pub async fn run(store: Arc<Store>, meta: Arc<dyn meta::Store>, config: Config, own: Registration) {
    let key = format!("{STORAGE_PREFIX}{}", store.identity.name);
    loop {
        store.host.sleep(jitter(LOOK_EVERY, store.host.random())).await;
        let was_called = store.was_called.swap(false, Relaxed);
        let was_led = store.was_led.swap(false, Relaxed);
        let is_admitted = store.is_admitted.load(Relaxed);
        let Ok(Some(stored)) = meta::read::<Registration>(&*meta, &key).await else { continue };
        let entry = stored.value;
        if entry.boot < own.boot {
            // Boots only rise under a name, so this takes nothing from a namesake (R16).
            tracing::warn!("the metadata store has forgotten this node's start; registering again");
            if entry.id != own.id {
                local_mark::revoke(&*store.disk, &config, store.identity.cluster, entry.id);
            }
            let entry = Registration {
                condemned: entry.condemned,
                draining: entry.draining,
                lost_commits: entry.lost_commits,
                accepted_tear: entry.accepted_tear,
                accepted_digest: entry.accepted_digest,
                overruled_archive: entry.overruled_archive,
                ..own.clone()
            };
            _ = meta::write_if(&*meta, &key, Some(stored.version), &entry).await;
        } else if !was_led && entry.has_written_off(own.id, own.machine) {
            tracing::warn!("this disk was declared lost, or its name has moved; starting again");
            local_mark::revoke(&*store.disk, &config, store.identity.cluster, own.id);
            return store.events.push(Event::Unregistered);
        } else if !is_admitted && is_stale(&*meta, &entry, &own, was_called).await {
            tracing::warn!("this node drew its boot's number from old metadata; starting again");
            return store.events.push(Event::Unregistered);
        }
    }
}

/// Whether a boot that no leader has admitted is kept out by `entry`, and a new one would take the name from
/// no other node.
async fn is_stale(
    meta: &dyn meta::Store,
    entry: &Registration,
    own: &Registration,
    was_called: bool,
) -> bool {
    if entry.address != own.address {
        // The leader calls elsewhere. If that is on this machine, the next boot asks there first (R16).
        return entry.machine != MachineId::default() && entry.machine.admits(own.machine);
    }
    let is_another_boot = (entry.id, entry.boot) != (own.id, own.boot);
    // If nothing arrives, the address may have passed to the machine that has replaced this one.
    was_called && (is_another_boot || is_outnumbered(meta, own).await)
}

/// Whether a writer has recorded a boot of this disk with a higher number. It takes our replies for late ones.
async fn is_outnumbered(meta: &dyn meta::Store, own: &Registration) -> bool {
    let Ok(Some(volume)) = meta::read::<VolumeState>(meta, VOLUME_KEY).await else { return false };
    volume.value.marks.get(&own.id).is_some_and(|mark| mark.boot > own.boot)
}
