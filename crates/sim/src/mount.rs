//! The archive's folder as one machine sees it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use ledgerline_host::{Listing, ObjectResult, ObjectStore};
use ledgerline_simhost::Bucket;
use parking_lot::Mutex;

/// The bare mount point of each machine that lacks the mount.
pub type MountPoints = Arc<Mutex<BTreeMap<String, Bucket>>>;

pub struct Mount {
    pub machine: String,
    pub server: Bucket,
    pub bare: MountPoints,
}

impl Mount {
    fn seen(&self) -> Bucket {
        self.bare.lock().get(&self.machine).unwrap_or(&self.server).clone()
    }
}

impl ObjectStore for Mount {
    fn put<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, ObjectResult<()>> {
        Box::pin(async move { self.seen().put(name, bytes).await })
    }

    fn get<'a>(
        &'a self,
        name: &'a str,
        range: Option<Range<u64>>,
    ) -> BoxFuture<'a, ObjectResult<Bytes>> {
        Box::pin(async move { self.seen().get(name, range).await })
    }

    fn list<'a>(
        &'a self,
        folder: &'a str,
        page: Option<&'a str>,
    ) -> BoxFuture<'a, ObjectResult<Listing>> {
        Box::pin(async move { self.seen().list(folder, page).await })
    }

    fn delete<'a>(&'a self, name: &'a str) -> BoxFuture<'a, ObjectResult<()>> {
        Box::pin(async move { self.seen().delete(name).await })
    }
}
