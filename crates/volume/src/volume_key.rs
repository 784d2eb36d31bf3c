//! The one place where the volume's value is written to the metadata store.

use ledgerline_meta::{self as meta, Put, Store, Unavailable, Versioned};
use ledgerline_protocol::metadata::{VOLUME_KEY, VolumeState};

/// Writes `next` if the store still has `before`, or still has no volume if that is `None`.
pub async fn write(
    store: &dyn Store,
    before: Option<&Versioned<VolumeState>>,
    next: &VolumeState,
) -> Result<Put, Unavailable> {
    if let Some(before) = before {
        assert_eq!(next.check_follows(&before.value), Ok(()), "the metadata only moves on (R13)");
    }
    meta::write_if(store, VOLUME_KEY, before.map(|it| it.version), next).await
}
