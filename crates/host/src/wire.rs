//! The versions of the messages between nodes (`docs/internals/formats.md`).

use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

/// The newest that this build reads. Raise it with any change to a message that the last release would
/// misread, or could not safely ignore.
pub const WIRE_VERSION: u16 = 13;
/// The oldest that this build reads and can send, which is the last release's newest.
const OLDEST_WIRE_VERSION: u16 = 12;

/// The version that a node sends. Every node of its cluster reads it, and it only rises.
#[derive(Clone)]
pub struct Wire {
    in_force: Arc<AtomicU16>,
    highest: u16,
}

impl Default for Wire {
    fn default() -> Self {
        Self { in_force: Arc::new(OLDEST_WIRE_VERSION.into()), highest: WIRE_VERSION }
    }
}

impl Wire {
    /// Returns the version of a node whose cluster is known to run only this release.
    pub fn upgraded() -> Self {
        Self { in_force: Arc::new(WIRE_VERSION.into()), highest: WIRE_VERSION }
    }

    /// Returns the version of a simulated node whose cluster never finishes its upgrade.
    pub fn mixed() -> Self {
        Self { highest: OLDEST_WIRE_VERSION, ..Self::default() }
    }

    /// Whether every node reads `version`, so that this one may send and store what that version added.
    /// Name the number and not [`WIRE_VERSION`], or the next upgrade turns the feature off while it lasts.
    ///
    /// A node that has just started says no until it has read the metadata. So the answer decides only
    /// what a node writes, and every node reads both forms at all times.
    #[inline]
    pub fn is_at_least(&self, version: u16) -> bool {
        debug_assert!(version <= WIRE_VERSION, "no node reads it");
        self.in_force() >= version
    }

    #[inline]
    pub fn in_force(&self) -> u16 {
        self.in_force.load(Relaxed)
    }

    pub fn raise_to(&self, agreed: u16) {
        self.in_force.fetch_max(agreed.min(self.highest), Relaxed);
    }
}
