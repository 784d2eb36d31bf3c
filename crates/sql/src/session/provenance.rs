//! Whether a node's data is its own cluster's, or has another's roles and slots.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

#[derive(Clone)]
pub struct Provenance {
    /// The role that logs in with this node's password while the data is another cluster's.
    pub superuser: String,
    /// The node serves one batch of an archive.
    pub is_archive: bool,
    /// Set while the node is in a standby region.
    pub follows_region: Arc<AtomicBool>,
}

impl Provenance {
    pub fn is_standby(&self) -> bool {
        self.follows_region.load(SeqCst)
    }

    pub fn is_foreign(&self) -> bool {
        self.is_archive || self.is_standby()
    }
}
