//! Gives the control plane's work a price, for some seeds and for scripts about overload. Elsewhere work takes no time.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::{BoxFuture, Host};
use ledgerline_meta::{Delete, Patience, Put, Store, Unavailable, Version, Versioned};
use ledgerline_simhost::{NetCosts, Processor};

#[derive(Clone, Copy, Debug)]
pub struct Costs {
    pub net: NetCosts,
    /// So many storage nodes share one core. Every other node has its own.
    pub storage_nodes_per_core: usize,
    /// The metadata store's time for any call, for each key that it returns, and for each kilobyte.
    pub store_call: Duration,
    pub store_key: Duration,
    pub store_kilobyte: Duration,
}

impl Costs {
    /// One-core machines with TLS and etcd. These are estimates: see `journal/backoff.md`.
    pub const SMALL_MACHINES: Self = Self {
        net: NetCosts {
            dial: Duration::from_micros(200),
            handshake: Duration::from_millis(2),
            message: Duration::from_micros(20),
        },
        storage_nodes_per_core: 13,
        store_call: Duration::from_millis(1),
        store_key: Duration::from_micros(40),
        store_kilobyte: Duration::from_micros(20),
    };
}

/// A metadata store of one core. Its client gives up on a call when etcd's would.
pub struct PricedStore {
    pub inner: Arc<dyn Store>,
    pub host: Host,
    pub processor: Processor,
    pub costs: Costs,
    pub patience: Patience,
}

impl PricedStore {
    /// `size` gives the keys and the bytes of an answer.
    fn priced<'a, T: Send + 'a>(
        &'a self,
        call: BoxFuture<'a, Result<T, Unavailable>>,
        size: impl Fn(&T) -> (usize, usize) + Send + 'a,
    ) -> BoxFuture<'a, Result<T, Unavailable>> {
        Box::pin(async move {
            let answer = call.await?;
            let (keys, bytes) = size(&answer);
            let Costs { store_call, store_key, store_kilobyte, .. } = self.costs;
            let work = store_call + store_key * keys as u32 + store_kilobyte * (bytes >> 10) as u32;
            let began = self.host.now();
            let in_time = self.host.timeout(self.patience.limit(), self.processor.work(work)).await;
            self.patience.note_wait(self.host.now().since(began));
            in_time.map(|()| answer).ok_or_else(|| Unavailable("it is overloaded".into()))
        })
    }
}

impl Store for PricedStore {
    fn get<'a>(&'a self, key: &'a str) -> BoxFuture<'a, Result<Option<Versioned>, Unavailable>> {
        self.priced(self.inner.get(key), |found| (1, found.as_ref().map_or(0, |it| it.value.len())))
    }

    fn list<'a>(
        &'a self,
        prefix: &'a str,
    ) -> BoxFuture<'a, Result<Vec<(String, Versioned)>, Unavailable>> {
        self.priced(self.inner.list(prefix), |found| {
            (found.len(), found.iter().map(|(_, it)| it.value.len()).sum())
        })
    }

    fn put_if<'a>(
        &'a self,
        key: &'a str,
        expected: Option<Version>,
        value: Bytes,
    ) -> BoxFuture<'a, Result<Put, Unavailable>> {
        let bytes = value.len();
        self.priced(self.inner.put_if(key, expected, value), move |_| (1, bytes))
    }

    fn delete_if<'a>(
        &'a self,
        key: &'a str,
        expected: Version,
    ) -> BoxFuture<'a, Result<Delete, Unavailable>> {
        self.priced(self.inner.delete_if(key, expected), |_| (1, 0))
    }
}
