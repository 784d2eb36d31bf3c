//! The leader's dealings with the metadata store: writing, and watching for a successor.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_meta::{self as meta, Put, Unavailable, Versioned};
use ledgerline_protocol::metadata::{VOLUME_KEY, VolumeState};
use ledgerline_protocol::trust::rollback::OldMetadata;
use tokio::sync::mpsc;

use crate::claim::{ClaimId, read_registrations};
use crate::failed_writes::Write;
use crate::leading::Input;
use crate::node::{META_RETRY, VolumeNode};
use crate::{pacing, volume_key};

const WATCH_EVERY: Duration = Duration::from_millis(500);

/// Writes `next` in place of `before`, however long that takes.
///
/// Every attempt writes the same value over the same version. So one that timed out and lands late
/// either is the write that we are waiting for, or fails; it can never undo a later one.
pub async fn record(
    node: Arc<VolumeNode>,
    inputs: mpsc::Sender<Input>,
    before: Versioned<VolumeState>,
    next: Box<VolumeState>,
) {
    let mut backoff = META_RETRY;
    let outcome = loop {
        // An old copy counts its versions again, so that of `before` may come to name another value.
        let is_old_copy = node.shared_status.lock().status.old_metadata.is_some();
        let mut error = None;
        if !is_old_copy {
            match volume_key::replace(&*node.meta, &before, &next).await {
                Ok(Put::Written(version)) => break Input::Recorded(version),
                Ok(Put::Conflict) => {}
                Err(Unavailable(cause)) => error = Some(cause),
            }
        }
        match read_current(&node, ClaimId::of(&next)).await {
            Found::Current(stored) if stored.value == *next => {
                break Input::Recorded(stored.version);
            }
            Found::Current(stored) if stored.version != before.version => break Input::EpochLost,
            Found::Succeeded => break Input::EpochLost,
            _ if inputs.is_closed() => return,
            Found::Current(_) => node.note_write(Write::Volume, error),
            Found::Empty | Found::Unusable => {}
        }
        node.host.sleep(backoff.pause(node.host.random())).await;
    };
    node.note_write(Write::Volume, None);
    let _ = inputs.send(outcome).await;
}

/// Brings the leader new registrations, and tells it of a claimant that died before fencing it, or
/// of a store that has been emptied.
pub async fn watch(node: Arc<VolumeNode>, inputs: mpsc::Sender<Input>, ours: ClaimId) {
    let host = &node.host;
    let mut next_list = host.now();
    while !inputs.is_closed() {
        host.sleep(WATCH_EVERY).await;
        let stored = match read_current(&node, ours).await {
            Found::Current(stored) => stored.value,
            Found::Empty => {
                let _ = inputs.send(Input::StoreEmptied).await;
                continue;
            }
            Found::Succeeded => {
                let _ = inputs.send(Input::EpochLost).await;
                continue;
            }
            Found::Unusable => continue,
        };
        let _ = inputs.send(Input::StoreAnswered).await;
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
    /// The store names another claim than ours.
    Succeeded,
    Empty,
    /// The store does not answer, or is an old copy of itself. Either way there can be no successor,
    /// and commits go on (R13).
    Unusable,
}

async fn read_current(node: &VolumeNode, ours: ClaimId) -> Found {
    let recorded = node.shared_status.lock().recorded;
    match meta::read::<VolumeState>(&*node.meta, VOLUME_KEY).await {
        Ok(Some(stored)) if ours.is_overruled_by(&stored.value.history) => Found::Succeeded,
        Ok(Some(stored)) => {
            let old = OldMetadata::find(recorded, &stored.value);
            node.set_old_metadata(old);
            match old {
                Some(_) => Found::Unusable,
                None if ClaimId::of(&stored.value) != ours => Found::Succeeded,
                None => Found::Current(Box::new(stored)),
            }
        }
        Ok(None) => Found::Empty,
        Err(_) => Found::Unusable,
    }
}
