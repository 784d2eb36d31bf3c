//! The writer puts back a metadata store that has been emptied.
//!
//! It knows all that the store held, unless it has a successor. So it acts only once storage has
//! confirmed its epoch *after* the store was found empty: no successor had then fenced the fleet, and
//! none can record a cut in an empty store. One may have claimed an epoch, so numbering resumes far
//! above, as after a rebuild from the disks. That ends the writer's own epoch too, and an ordinary
//! recovery follows.
//!
//! A writer with only three copies, or a claimant, raises no number, so that what it writes is at worst an old copy.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_meta::{self as meta, Put};
use ledgerline_protocol::layout::{Members, READ_QUORUM};
use ledgerline_protocol::metadata::{CLUSTER_KEY, STORAGE_PREFIX, VOLUME_KEY, VolumeState};
use ledgerline_protocol::trust::rollback::OldMetadata;

use crate::claim::Registrations;
use crate::node::{META_RETRY, VolumeNode};
use crate::{reach, volume_key};

/// A claimant leaves an emptied store this long to a writer that storage confirms. It goes before one
/// that storage does not, as it has ended that one's epoch and would find the store old.
pub const CLAIMANTS_WAIT: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
enum Error {
    #[error(transparent)]
    Meta(#[from] meta::Error),
    #[error("this node never read the cluster's id")]
    UnknownCluster,
    #[error("the store now bears the id of another cluster, perhaps drawn by a new storage node")]
    OtherCluster,
}

/// Refills the emptied store with `state`, which [`ledgerline_protocol::recovery::rebuild::succeed`] made. It
/// goes on after the epoch has ended, since a store that is half filled lets no storage node start.
/// Returns false if it had to refuse.
pub async fn restore(node: &VolumeNode, state: VolumeState, registrations: Registrations) -> bool {
    let mut backoff = META_RETRY;
    loop {
        match write_missing(node, &state, &registrations).await {
            Ok(()) => {
                tracing::warn!("the writer has put the emptied metadata store back");
                return true;
            }
            Err(Error::Meta(meta::Error::Unavailable(_))) => {}
            Err(error) => {
                tracing::error!(
                    "the metadata store has been emptied, and the writer cannot put it back: \
                     {error}; see MetadataLost in the runbook"
                );
                return false;
            }
        }
        node.host.sleep(backoff.pause(node.host.random())).await;
    }
}

/// Puts back what the store had of a claim that was given up, should it come back empty, unless storage
/// knows of anything later. Ends once the store is seen to have a volume.
pub async fn if_it_returns_empty(
    node: Arc<VolumeNode>,
    state: VolumeState,
    registrations: Registrations,
) {
    let mut was_empty = false;
    loop {
        node.host.sleep(CLAIMANTS_WAIT).await;
        let is_empty = match node.meta.get(VOLUME_KEY).await {
            Ok(Some(_)) => return,
            outcome => outcome.is_ok(),
        };
        if std::mem::replace(&mut was_empty, is_empty)
            && is_empty
            && let Some((answering, seen)) = reach::call_roll(&node).await
        {
            let is_heard = |members: &Members| {
                members.iter().filter(|it| answering.contains(&it.voter.node)).count()
                    >= READ_QUORUM
            };
            if OldMetadata::find(seen.join(node.reader.revision()), &state).is_some() {
                return;
            } else if state.layout.groups.iter().all(is_heard) {
                restore(&node, state.clone(), registrations.clone()).await;
            }
        }
    }
}

/// Writes the keys that the store lacks. It never replaces a value, so it can be repeated.
async fn write_missing(
    node: &VolumeNode,
    state: &VolumeState,
    registrations: &Registrations,
) -> Result<(), Error> {
    let store = &*node.meta;
    let cluster =
        state.cluster.or(node.shared_status.lock().cluster).ok_or(Error::UnknownCluster)?;
    if meta::read::<u64>(store, CLUSTER_KEY).await?.is_some_and(|it| it.value != cluster) {
        return Err(Error::OtherCluster);
    }
    let unavailable = meta::Error::from;
    for (name, entry) in registrations {
        let key = format!("{STORAGE_PREFIX}{name}");
        let _: Put = meta::write_if(store, &key, None, entry).await.map_err(unavailable)?;
    }
    let _: Put = volume_key::create(store, state, node.host.wire.in_force()).await?;
    // Last, since no storage node starts, and no new volume is made, without it. Should we die
    // first, any node finishes this (`meta::cluster_id`).
    let _: Put = meta::write_if(store, CLUSTER_KEY, None, &cluster).await.map_err(unavailable)?;
    Ok(())
}
