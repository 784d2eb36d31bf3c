//! Lets readers that want one range at the same time share one request.
//!
//! A cold clone reads a hundred pages at once. Each of those asks every layer for its directory, and
//! neighbours want the same blocks, so the cache alone would be filled many times over.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;

use crate::Error;

/// An object's name, and the two ends of a range.
type Wanted = (Arc<str>, u64, u64);
type Fetch = BoxFuture<'static, Result<Bytes, Error>>;

/// The requests under way. Only their readers keep them alive.
#[derive(Clone, Default)]
pub struct Fetches(Arc<Mutex<BTreeMap<Wanted, WeakShared<Fetch>>>>);

/// Takes a request off the list when it ends, or when its last reader has gone.
struct Listed(Fetches, Wanted);

impl Drop for Listed {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

impl Fetches {
    /// Returns the request that is under way for this range, or else makes `fetch` that request.
    pub fn join(
        &self,
        (name, range): (&Arc<str>, &Range<u64>),
        fetch: impl Future<Output = Result<Bytes, Error>> + Send + 'static,
    ) -> Shared<Fetch> {
        let wanted = (name.clone(), range.start, range.end);
        let mut under_way = self.0.lock();
        if let Some(request) = under_way.get(&wanted).and_then(WeakShared::upgrade) {
            return request;
        }
        let listed = Listed(self.clone(), wanted.clone());
        let request = async move {
            let _listed = listed;
            fetch.await
        };
        let request = request.boxed().shared();
        under_way.insert(wanted, request.downgrade().expect("it has not been polled"));
        request
    }
}
