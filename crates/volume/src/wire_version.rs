//! The record of the wire version that every node reads (`docs/internals/formats.md`).
//!
//! A cluster that is being upgraded gets it once its last node has restarted. A store that gets its first
//! volume gets it beforehand, from `volume_key::create`.

use ledgerline_host::{WIRE_VERSION, Wire};
use ledgerline_meta::{self as meta, Store};
use ledgerline_protocol::metadata::WIRE_VERSION_KEY;

/// Records that every node reads `version`, unless a later one is recorded.
pub async fn record(store: &dyn Store, version: u16) -> Result<(), meta::Error> {
    let raise = |recorded: Option<u16>| (recorded < Some(version)).then_some(version);
    meta::update(store, WIRE_VERSION_KEY, raise).await.map(drop)
}

/// Raises a node's version to the recorded one.
pub async fn learn(store: &dyn Store, wire: &Wire) -> Result<(), meta::Error> {
    if !wire.is_at_least(WIRE_VERSION)
        && let Some(recorded) = meta::read::<u16>(store, WIRE_VERSION_KEY).await?
    {
        wire.raise_to(recorded.value);
    }
    Ok(())
}
