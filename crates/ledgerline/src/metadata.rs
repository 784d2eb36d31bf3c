//! Reaching whichever metadata store a cluster has.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use ledgerline_host::{Host, Metrics};
use ledgerline_meta::{Store, embedded, etcd};

use crate::config::Cluster;

const DEFAULT_ETCD_PREFIX: &str = "/ledgerline/";
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// Never written, so the answer is small.
const PROBE_KEY: &str = "probe";

pub fn connect(cluster: &Cluster, host: &Host) -> anyhow::Result<Arc<dyn Store>> {
    if cluster.etcd.is_empty() {
        let address = cluster.meta.as_ref().context("there is no metadata store")?;
        return Ok(Arc::new(embedded::Client::new(host, &address.to_string())));
    }
    Ok(Arc::new(etcd::Client::new(etcd::Config {
        endpoints: cluster.etcd.clone(),
        prefix: cluster.etcd_prefix.as_deref().unwrap_or(DEFAULT_ETCD_PREFIX).to_owned(),
        tls: cluster.etcd_tls()?,
    })))
}

/// A healthy cluster hardly uses the store, so nobody would miss it until the next failover.
pub fn watch(store: Arc<dyn Store>, metrics: &Metrics) {
    let reachable = metrics.gauge("metadata_reachable", "1 if the metadata store answers");
    tokio::spawn(async move {
        loop {
            reachable.set(store.get(PROBE_KEY).await.is_ok().into());
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
    });
}
