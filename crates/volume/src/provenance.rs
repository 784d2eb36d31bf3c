//! Whether the metadata that a claim is made on could be an old copy which nobody contradicts (R13).
//!
//! Three replaced nodes that missed their replacement agree with the metadata from before it. So three
//! replies are enough only if the store has not started again since a writer confirmed it, or if this
//! node has kept watch since it last heard a writer. A holder that has lost its watch is bound by the same:
//! it may have been cut off with those three, and deposed.

use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_meta::{self as meta, Store};
use ledgerline_protocol::metadata::CONFIRMED_KEY;

use crate::node::Node;

/// Longer than an election in the store, and too short to replace three nodes and then restore it.
const LONGEST_GAP: Duration = Duration::from_secs(10);

/// The last time up to which this node would have noticed the store going back.
#[derive(Clone, Copy, Default)]
pub struct Watch(Option<Instant>);

impl Watch {
    /// The metadata was current at that time: storage confirmed a writer's epoch, or the store had not
    /// restarted unseen.
    pub fn renew(&mut self, at: Instant) {
        self.0 = self.0.max(Some(at));
    }

    /// The volume's value has been read, and held against what this node knows.
    pub fn handle_look(&mut self, now: Instant) {
        if self.is_unbroken(now) {
            self.renew(now);
        }
    }

    /// Whether a watch was kept, but no longer is.
    pub fn has_lapsed(self, now: Instant) -> bool {
        self.0.is_some() && !self.is_unbroken(now)
    }

    pub fn is_unbroken(self, now: Instant) -> bool {
        self.0.is_some_and(|last| now.since(last) < LONGEST_GAP)
    }
}

/// Whether the store may be an old copy, for all that this node knows. If not, its watch begins again.
pub async fn is_in_doubt(node: &Node) -> Result<bool, meta::Error> {
    let now = node.host.now();
    if node.bulletin.lock().watch.is_unbroken(now) {
        return Ok(false);
    }
    let is_in_doubt = has_restarted_unseen(&*node.meta).await?;
    if !is_in_doubt {
        node.bulletin.lock().watch.renew(now);
    }
    Ok(is_in_doubt)
}

/// For a holder that has kept watch, has read `incarnation`, and since then found the volume's value current.
pub async fn confirm(store: &dyn Store, incarnation: u64) -> Result<(), meta::Error> {
    let change = |stored| (stored != Some(incarnation)).then_some(incarnation);
    meta::update(store, CONFIRMED_KEY, change).await.map(drop)
}

/// A store that was rebuilt or emptied, or that only an older build has used, has no confirmation.
async fn has_restarted_unseen(store: &dyn Store) -> Result<bool, meta::Error> {
    let Some(confirmed) = meta::read::<u64>(store, CONFIRMED_KEY).await? else { return Ok(false) };
    Ok(confirmed.value != store.incarnation().await?)
}
