//! The leader's dealings with the metadata store: writing, and watching for a successor.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_log::Epoch;
use ledgerline_meta::{self as meta, Put, Version, Versioned};
use ledgerline_protocol::metadata::{VOLUME_KEY, VolumeState};
use ledgerline_protocol::rollback::OldMetadata;
use tokio::sync::mpsc;

use crate::claim::read_registrations;
use crate::leading::Input;
use crate::node::{META_RETRY, VolumeNode};
use crate::pacing;

const WATCH_EVERY: Duration = Duration::from_millis(500);

/// Writes `next` in place of `expected`, however long that takes.
///
/// Every attempt writes the same value over the same version. So one that timed out and lands late
/// either is the write that we are waiting for, or fails; it can never undo a later one.
pub async fn record(
    node: Arc<VolumeNode>,
    inputs: mpsc::Sender<Input>,
    expected: Version,
    next: Box<VolumeState>,
) {
    let mut backoff = META_RETRY;
    let outcome = loop {
        // R13: an old copy of the store is left as it is.
        let is_old_copy = node.shared_status.lock().status.old_metadata.is_some();
        if !is_old_copy
            && let Ok(Put::Written(version)) =
                meta::write_if(&*node.meta, VOLUME_KEY, Some(expected), &next).await
        {
            break Input::Recorded(version);
        }
        match read_current(&node).await {
            Found::Current(stored) if stored.value == *next => {
                break Input::Recorded(stored.version);
            }
            Found::Current(stored) if stored.version != expected => break Input::EpochLost,
            _ if inputs.is_closed() => return,
            _ => node.host.sleep(backoff.pause(node.host.random())).await,
        }
    };
    let _ = inputs.send(outcome).await;
}

/// Brings the leader new registrations, and tells it of a claimant that died before fencing it, or
/// of a store that has been emptied.
pub async fn watch(node: Arc<VolumeNode>, inputs: mpsc::Sender<Input>, epoch: Epoch) {
    let host = &node.host;
    let mut next_list = host.now();
    while !inputs.is_closed() {
        host.sleep(WATCH_EVERY).await;
        let stored = match read_current(&node).await {
            Found::Current(stored) => stored.value,
            Found::Empty => {
                let _ = inputs.send(Input::StoreEmptied).await;
                continue;
            }
            Found::Unusable => continue,
        };
        let input = if stored.epoch > epoch { Input::EpochLost } else { Input::StoreAnswered };
        let _ = inputs.send(input).await;
        let began = host.now();
        if began >= next_list {
            // An empty list means that the store was emptied between the two reads.
            let listed = read_registrations(&*node.meta).await.ok().filter(|it| !it.is_empty());
            let pause = pacing::list_pause(stored.layout.nodes.len());
            next_list = host.now() + pause.max(pacing::rest_after(host.now().since(began)));
            if let Some(registrations) = listed {
                let _ = inputs.send(Input::Registrations(registrations)).await;
            }
        }
    }
}

enum Found {
    Current(Box<Versioned<VolumeState>>),
    Empty,
    /// The store does not answer, or is an old copy of itself. Either way there can be no successor,
    /// and commits go on (R13).
    Unusable,
}

async fn read_current(node: &VolumeNode) -> Found {
    let recorded = node.shared_status.lock().recorded;
    match meta::read::<VolumeState>(&*node.meta, VOLUME_KEY).await {
        Ok(Some(stored)) => {
            let old = OldMetadata::find(recorded, &stored.value);
            node.set_old_metadata(old);
            if old.is_none() { Found::Current(Box::new(stored)) } else { Found::Unusable }
        }
        Ok(None) => Found::Empty,
        Err(_) => Found::Unusable,
    }
}
