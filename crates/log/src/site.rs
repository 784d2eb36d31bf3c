//! Where a cluster runs, by which it is told from a copy of its disks.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// Tells a cluster from a copy of its disks, which has the same cluster id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteId {
    pub keys: u64,
    pub metadata: u64,
}

impl SiteId {
    /// Takes what names the cluster's keys, and its metadata store.
    pub fn new(keys: &[u8], metadata: &[u8]) -> Self {
        let [keys, metadata] = [keys, metadata].map(xxhash_rust::xxh3::xxh3_64);
        Self { keys, metadata }
    }

    /// A cluster may change its keys, or move. Only a copy is given both anew at once.
    pub fn is_other_than(self, other: Self) -> bool {
        self.keys != other.keys && self.metadata != other.metadata
    }
}

/// Gives a node's site as it is now, since a cluster's keys change without a restart.
#[derive(Clone, Default)]
pub struct Site(Option<Arc<dyn Fn() -> SiteId + Send + Sync>>);

impl Site {
    pub fn new(read: impl Fn() -> SiteId + Send + Sync + 'static) -> Self {
        Self(Some(Arc::new(read)))
    }

    pub fn id(&self) -> SiteId {
        self.0.as_ref().map(|read| read()).unwrap_or_default()
    }
}

impl fmt::Debug for Site {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.id().fmt(f)
    }
}
