//! The one place where the volume's value is written to the metadata store.

use ledgerline_meta::{self as meta, Put, Store, Unavailable, Versioned};
use ledgerline_protocol::metadata::{VOLUME_KEY, VolumeState};

use crate::wire_version;

/// Writes `state` if the store has no volume, because it is new or has lost its data.
///
/// `wire` is the version that every node of the volume reads. Without its record, a node that starts later
/// would take the cluster for one that is being upgraded, and do without that version's safeguards.
pub async fn create(store: &dyn Store, state: &VolumeState, wire: u16) -> Result<Put, meta::Error> {
    // A volume that is there may still have older nodes, which the record would shut out.
    if store.get(VOLUME_KEY).await?.is_some() {
        return Ok(Put::Conflict);
    }
    wire_version::record(store, wire).await?;
    Ok(meta::write_if(store, VOLUME_KEY, None, state).await?)
}

/// Writes `next` if the store still has `before`.
pub async fn replace(
    store: &dyn Store,
    before: &Versioned<VolumeState>,
    next: &VolumeState,
) -> Result<Put, Unavailable> {
    assert_eq!(next.check_follows(&before.value), Ok(()), "the metadata only moves on (R13)");
    meta::write_if(store, VOLUME_KEY, Some(before.version), next).await
}
