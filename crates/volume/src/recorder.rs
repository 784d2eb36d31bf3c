//! The holder's dealings with the metadata store: writing, and watching for a successor.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_log::Epoch;
use ledgerline_meta::{self as meta, Put, Version, Versioned};
use ledgerline_protocol::metadata::{VOLUME_KEY, VolumeState};
use ledgerline_protocol::rollback::OldMetadata;
use tokio::sync::mpsc;

use crate::claim::read_registrations;
use crate::holding::Input;
use crate::node::{META_RETRY, Node};

const WATCH_EVERY: Duration = Duration::from_millis(500);

/// Writes `next` in place of `expected`, however long that takes.
///
/// Every attempt writes the same value over the same version. So one that timed out and lands late
/// either is the write that we are waiting for, or fails; it can never undo a later one.
pub async fn record(
    node: Arc<Node>,
    inputs: mpsc::Sender<Input>,
    expected: Version,
    next: Box<VolumeState>,
) {
    let outcome = loop {
        // An old copy counts its versions again, so `expected` may come to name another value.
        let is_old_copy = node.bulletin.lock().status.old_metadata.is_some();
        if !is_old_copy
            && let Ok(Put::Written(version)) =
                meta::write_if(&*node.meta, VOLUME_KEY, Some(expected), &next).await
        {
            break Input::Recorded(version);
        }
        match read_current(&node).await {
            Some(stored) if stored.value == *next => break Input::Recorded(stored.version),
            Some(stored) if stored.version != expected => break Input::EpochLost,
            _ if inputs.is_closed() => return,
            _ => node.host.sleep(META_RETRY).await,
        }
    };
    let _ = inputs.send(outcome).await;
}

/// Brings the holder new registrations, and tells it of a claimant that died before fencing it.
pub async fn watch(node: Arc<Node>, inputs: mpsc::Sender<Input>, epoch: Epoch) {
    while !inputs.is_closed() {
        node.host.sleep(WATCH_EVERY).await;
        if read_current(&node).await.is_some_and(|stored| stored.value.epoch > epoch) {
            let _ = inputs.send(Input::EpochLost).await;
        } else if node.bulletin.lock().status.old_metadata.is_none()
            && let Ok(registrations) = read_registrations(&*node.meta).await
        {
            let _ = inputs.send(Input::Registrations(registrations)).await;
        }
    }
}

/// `None` if the store does not answer, or is an old copy of itself. Either way there can be no
/// successor, and commits go on (R13).
async fn read_current(node: &Node) -> Option<Versioned<VolumeState>> {
    let recorded = node.bulletin.lock().recorded;
    let stored = meta::read::<VolumeState>(&*node.meta, VOLUME_KEY).await.ok()??;
    let old = OldMetadata::find(recorded, &stored.value);
    node.set_old_metadata(old);
    old.is_none().then_some(stored)
}
