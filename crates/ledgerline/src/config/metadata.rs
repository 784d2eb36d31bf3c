//! Reaching whichever metadata store a cluster has.

use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use ledgerline_host::{BoxFuture, Host};
use ledgerline_meta::{Delete, Put, Store, Unavailable, Version, Versioned, embedded, etcd};

use super::Cluster;

const DEFAULT_ETCD_PREFIX: &str = "/ledgerline/";

pub fn connect(cluster: &Cluster, host: &Host) -> anyhow::Result<Arc<dyn Store>> {
    client(cluster, host, false)
}

/// Connects to the metadata store for a storage node. Those may all start at once, and would rather
/// wait than ask again.
pub fn connect_patiently(cluster: &Cluster, host: &Host) -> anyhow::Result<Arc<dyn Store>> {
    client(cluster, host, true)
}

fn client(cluster: &Cluster, host: &Host, patient: bool) -> anyhow::Result<Arc<dyn Store>> {
    if cluster.read_only {
        return Ok(Arc::new(NoStore));
    }
    if cluster.etcd.is_empty() {
        let address = cluster.meta.as_ref().context("there is no metadata store")?;
        return Ok(Arc::new(embedded::Client::new(host, &address.to_string())));
    }
    Ok(Arc::new(etcd::Client::new(etcd::Config {
        endpoints: cluster.etcd.clone(),
        prefix: cluster.etcd_prefix.as_deref().unwrap_or(DEFAULT_ETCD_PREFIX).to_owned(),
        tls: cluster.etcd_tls()?,
        patient,
    })))
}

/// What the tools find when they are pointed at a read-only node.
struct NoStore;

type Call<'a, T> = BoxFuture<'a, Result<T, Unavailable>>;

fn refuse<'a, T>() -> Call<'a, T> {
    Box::pin(async { Err(Unavailable("a read-only node has none".to_owned())) })
}

impl Store for NoStore {
    fn get<'a>(&'a self, _: &'a str) -> Call<'a, Option<Versioned>> {
        refuse()
    }

    fn list<'a>(&'a self, _: &'a str) -> Call<'a, Vec<(String, Versioned)>> {
        refuse()
    }

    fn put_if<'a>(&'a self, _: &'a str, _: Option<Version>, _: Bytes) -> Call<'a, Put> {
        refuse()
    }

    fn delete_if<'a>(&'a self, _: &'a str, _: Version) -> Call<'a, Delete> {
        refuse()
    }
}
