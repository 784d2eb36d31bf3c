//! The cluster's id, which is kept under a key of its own and in the volume's value.

use ledgerline_protocol::metadata::{CLUSTER_KEY, VOLUME_KEY, VolumeState};

use crate::{Error, Store, read, update};

/// `None` in a store that is new, or has been emptied.
///
/// The key is written last when a store is put back or rebuilt. If that was cut short, this finishes
/// it from the volume's value.
pub async fn cluster_id(store: &dyn Store) -> Result<Option<u64>, Error> {
    if let Some(stored) = read::<u64>(store, CLUSTER_KEY).await? {
        return Ok(Some(stored.value));
    }
    let volume = read::<VolumeState>(store, VOLUME_KEY).await?;
    let Some(id) = volume.and_then(|volume| volume.value.cluster) else { return Ok(None) };
    update(store, CLUSTER_KEY, |stored: Option<u64>| stored.is_none().then_some(id)).await?;
    Ok(Some(id))
}
