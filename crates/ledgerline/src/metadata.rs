//! Reaching whichever metadata store a cluster has.

use std::sync::Arc;

use anyhow::Context;
use ledgerline_host::Host;
use ledgerline_meta::{Store, embedded, etcd};

use crate::config::Cluster;

const DEFAULT_ETCD_PREFIX: &str = "/ledgerline/";

pub fn connect(cluster: &Cluster, host: &Host) -> anyhow::Result<Arc<dyn Store>> {
    client(cluster, host, false)
}

/// For storage nodes, which may all start at once, and would rather wait than ask again.
pub fn connect_patiently(cluster: &Cluster, host: &Host) -> anyhow::Result<Arc<dyn Store>> {
    client(cluster, host, true)
}

fn client(cluster: &Cluster, host: &Host, patient: bool) -> anyhow::Result<Arc<dyn Store>> {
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
