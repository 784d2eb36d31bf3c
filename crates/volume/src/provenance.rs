//! Whether the metadata that a claim is made on could be an old copy which nobody contradicts (R13).
//!
//! Three replaced nodes that missed their replacement agree with the metadata from before it. So three
//! replies are enough only if the store has not started again since a writer confirmed it, or if this
//! node has kept watch since it last heard a writer. A holder that has lost its watch is bound by the same:
//! it may have been cut off with those three, and deposed.

use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_meta::{self as meta, Store};
use ledgerline_protocol::metadata::{CONFIRMED_KEY, VOLUME_KEY};

use crate::node::Node;

/// Longer than an election in the store, and too short to replace three nodes and then restore it.
const LONGEST_GAP: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Default)]
pub struct Watch {
    /// The last time up to which this node would have noticed the store going back.
    until: Option<Instant>,
    /// It began on a store that may have been an old copy already. So it shows nothing, but can lapse.
    began_in_doubt: bool,
}

impl Watch {
    /// For a claimant whose recovery has yet to show that the metadata is current.
    pub fn in_doubt(now: Instant) -> Self {
        Self { until: Some(now), began_in_doubt: true }
    }

    /// The metadata was current at that time: storage confirmed a writer's epoch, or the store had not
    /// restarted unseen.
    pub fn renew(&mut self, at: Instant) {
        let known = self.until.filter(|_| !self.began_in_doubt);
        *self = Self { until: known.max(Some(at)), began_in_doubt: false };
    }

    /// The volume's value has been read, and held against what this node knows.
    pub fn handle_look(&mut self, now: Instant) {
        if self.is_kept(now) {
            self.until = self.until.max(Some(now));
        }
    }

    /// Whether a watch was kept, but no longer is.
    pub fn has_lapsed(self, now: Instant) -> bool {
        self.until.is_some() && !self.is_kept(now)
    }

    pub fn is_unbroken(self, now: Instant) -> bool {
        self.is_kept(now) && !self.began_in_doubt
    }

    fn is_kept(self, now: Instant) -> bool {
        self.until.is_some_and(|last| now.since(last) < LONGEST_GAP)
    }
}

/// Whether the store may be an old copy, for all that this node knows. If it is known not to be, the
/// node's watch begins again.
pub async fn is_in_doubt(node: &Node) -> Result<bool, meta::Error> {
    let (store, now) = (&*node.meta, node.host.now());
    if node.bulletin.lock().watch.is_unbroken(now) {
        return Ok(false);
    }
    match meta::read::<u64>(store, CONFIRMED_KEY).await? {
        Some(confirmed) if confirmed.value != store.incarnation().await? => return Ok(true),
        // An empty store shows nothing to hold the next one against, and may be about to be restored.
        None if store.get(VOLUME_KEY).await?.is_none() => return Ok(false),
        // A store that was rebuilt, or that only an older build has used, has no confirmation.
        Some(_) | None => node.bulletin.lock().watch.renew(now),
    }
    Ok(false)
}

/// For a holder that has kept watch, has read `incarnation`, and since then found the volume's value current.
pub async fn confirm(store: &dyn Store, incarnation: u64) -> Result<(), meta::Error> {
    let change = |stored| (stored != Some(incarnation)).then_some(incarnation);
    meta::update(store, CONFIRMED_KEY, change).await.map(drop)
}
