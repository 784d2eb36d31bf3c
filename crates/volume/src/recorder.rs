//! The leader's dealings with the metadata store: writing, and watching for a successor.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_meta::{self as meta, Put, Unavailable, Version, Versioned};
use ledgerline_protocol::metadata::{VOLUME_KEY, VolumeState};
use ledgerline_protocol::rollback::OldMetadata;
use tokio::sync::mpsc;

use crate::claim::ClaimId;
use crate::failed_writes::Write;
use crate::leading::Input;
use crate::node::{META_RETRY, VolumeNode};
use crate::provenance::Standing;
use crate::{pacing, provenance};

const WATCH_EVERY: Duration = Duration::from_millis(500);
/// Storage has this many looks at a store that restarted unseen in which to confirm the epoch.
const MOST_LOOKS_IN_DOUBT: u32 = 6;

/// Writes `next` in place of `expected`, however long that takes.
///
/// Every attempt writes the same value over the same version. So one that timed out and lands late
/// either is the write that we are waiting for, or fails; it can never undo a later one.
///
/// A write that `seats_newcomers` may give a deposed writer its fourth copy, on an old copy of the store.
pub async fn record(
    node: Arc<VolumeNode>,
    inputs: mpsc::Sender<Input>,
    expected: Version,
    next: Box<VolumeState>,
    seats_newcomers: bool,
) {
    let mut backoff = META_RETRY;
    let outcome = loop {
        // R13: an old copy of the store is left as it is.
        let is_old_copy = node.shared_status.lock().status.old_metadata.is_some();
        let mut error = None;
        let has_lapsed = node.shared_status.lock().watch.has_lapsed(node.host.now());
        if !is_old_copy && !has_lapsed && (!seats_newcomers || provenance::is_awake(&node).await) {
            match meta::write_if(&*node.meta, VOLUME_KEY, Some(expected), &next).await {
                Ok(Put::Written(version)) => break Input::Recorded(version),
                Ok(Put::Conflict) => {}
                Err(Unavailable(cause)) => error = Some(cause),
            }
        }
        match read_current(&node, ClaimId::of(&next)).await {
            Found::Current(stored) if stored.value == *next => {
                break Input::Recorded(stored.version);
            }
            Found::Current(stored) if stored.version != expected => break Input::EpochLost,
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
    let (mut next_list, mut confirmed, mut looks_in_doubt) = (host.now(), None, 0);
    while !inputs.is_closed() {
        host.sleep(WATCH_EVERY).await;
        let watch = node.shared_status.lock().watch;
        // Nothing is written to a copy that is known to be old, and no successor could claim on it.
        let is_old_copy = node.shared_status.lock().status.old_metadata.is_some();
        let is_in_doubt = !is_old_copy
            && watch.has_lapsed(host.now())
            && provenance::judge(&node, Some(ours)).await == Ok(Standing::InDoubt);
        looks_in_doubt = if is_in_doubt { looks_in_doubt + 1 } else { 0 };
        if looks_in_doubt > MOST_LOOKS_IN_DOUBT {
            let _ = inputs.send(Input::StoreInDoubt).await;
        }
        let is_watching = watch.is_unbroken(host.now());
        let incarnation =
            if is_watching { provenance::incarnation(&*node.meta).await.ok() } else { None };
        let asked = host.now();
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
        let _ = inputs.send(Input::StoreAnswered { asked }).await;
        node.shared_status.lock().watch.handle_look(host.now(), asked);
        let layout = stored.settled_layout();
        if let Some(incarnation) = incarnation.filter(|&it| confirmed != Some((it, layout)))
            && provenance::is_awake(&node).await
            && watch.is_unbroken(host.now())
            && provenance::confirm(&*node.meta, &stored, incarnation).await == Ok(true)
        {
            confirmed = Some((incarnation, layout));
        }
        let began = host.now();
        if began >= next_list {
            // An empty list means that the store was emptied between the two reads.
            let listed = provenance::judged_registrations(&*node.meta)
                .await
                .ok()
                .filter(|it| !it.is_empty());
            let pause = pacing::list_pause(stored.layout.nodes.len());
            next_list = host.now() + pause.max(pacing::rest_after(host.now().since(began)));
            if let Some(registrations) = listed {
                let _ = inputs.send(Input::Registrations(registrations.clone())).await;
                let has_cut = stored.history.cuts().last().is_some_and(|it| it.epoch == ours.epoch);
                if has_cut && confirmed.is_some() {
                    let _ = provenance::retire_vouches(&*node.meta, &stored, &registrations).await;
                }
            }
        }
    }
}

/// On a slow store the other calls of [`watch`] would use the watch up between two of its looks. This
/// makes the same look meanwhile, and so prolongs the watch only as that would on a faster store.
pub async fn keep_looking(node: Arc<VolumeNode>, inputs: mpsc::Sender<Input>, ours: ClaimId) {
    loop {
        node.host.sleep(WATCH_EVERY).await;
        let asked = node.host.now();
        if inputs.is_closed() {
            return;
        }
        if !node.shared_status.lock().watch.is_running_out(asked) {
            continue;
        }
        match read_current(&node, ours).await {
            Found::Current(_) => {
                node.shared_status.lock().watch.handle_look(node.host.now(), asked)
            }
            Found::Succeeded => _ = inputs.send(Input::EpochLost).await,
            Found::Empty | Found::Unusable => {}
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
