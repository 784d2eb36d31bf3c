//! Whether the metadata that a claim is made on could be an old copy which nobody contradicts (R13).
//!
//! Three replaced nodes that missed their replacement agree with the metadata from before it. So three
//! replies are enough only if the store has not started again since a writer confirmed it, or if this
//! node has kept watch since it last heard a writer.

use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_meta::{self as meta, Store};
use ledgerline_protocol::metadata::CONFIRMED_KEY;

/// Longer than an election in the store, and too short to replace three nodes and then restore it.
const LONGEST_GAP: Duration = Duration::from_secs(10);

/// The last time up to which this node would have noticed the store going back.
#[derive(Clone, Copy, Default)]
pub struct Watch(Option<Instant>);

impl Watch {
    /// Storage has confirmed a writer's epoch.
    pub fn handle_writer(&mut self, now: Instant) {
        self.0 = Some(now);
    }

    /// The volume's value has been read, and held against what this node knows.
    pub fn handle_look(&mut self, now: Instant) {
        self.0 = self.is_unbroken(now).then_some(now);
    }

    pub fn is_unbroken(self, now: Instant) -> bool {
        self.0.is_some_and(|last| now.since(last) < LONGEST_GAP)
    }
}

/// For a writer that has read `incarnation`, and since then found the volume's value current.
pub async fn confirm(store: &dyn Store, incarnation: u64) -> Result<(), meta::Error> {
    let change = |stored| (stored != Some(incarnation)).then_some(incarnation);
    meta::update(store, CONFIRMED_KEY, change).await.map(drop)
}

/// A store that was rebuilt or emptied, or that only an older build has used, has no confirmation.
pub async fn has_restarted_unseen(store: &dyn Store) -> Result<bool, meta::Error> {
    let Some(confirmed) = meta::read::<u64>(store, CONFIRMED_KEY).await? else { return Ok(false) };
    Ok(confirmed.value != store.incarnation().await?)
}
