//! Moving a running cluster to a newer wire version.
//!
//! A release reads its own version and the last release's, and at first sends the older. Once every
//! node reads the newer, the writer records it in the metadata, and each node that sees that sends it.
//! The choice is the cluster's and not each link's, since relays pass frames on unread.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::{Host, WIRE_VERSION};
use ledgerline_meta as meta;
use ledgerline_protocol::metadata::WIRE_VERSION_KEY;

use crate::config::Cluster;
use crate::status::Observer;

/// Every node reads the metadata this often, but only until it sends its newest version.
const LOOK_EVERY: Duration = Duration::from_secs(5);

pub(super) fn start(
    cluster: &Cluster,
    host: &Host,
    is_writer: impl Fn() -> bool + Send + 'static,
) -> anyhow::Result<()> {
    let wire = host.wire.clone();
    let help = "The version of the messages that this node sends";
    host.metrics.sampled("wire_version", help, move || wire.in_force().into());
    if host.wire.in_force() == WIRE_VERSION || cluster.read_only {
        return Ok(());
    }
    let (observer, host) = (Arc::new(Observer::on(host, cluster.clone(), None)?), host.clone());
    tokio::spawn(async move {
        while host.wire.in_force() < WIRE_VERSION {
            match agreed_version(&observer, is_writer()).await {
                Ok(agreed) => host.wire.raise_to(agreed),
                Err(error) => tracing::debug!(%error, "the cluster's wire version is not known"),
            }
            host.sleep(LOOK_EVERY).await;
        }
        tracing::info!("the upgrade is finished: the cluster has wire version {WIRE_VERSION}");
    });
    Ok(())
}

async fn agreed_version(observer: &Observer, is_writer: bool) -> anyhow::Result<u16> {
    let recorded = meta::read::<u16>(&*observer.meta, WIRE_VERSION_KEY).await?;
    let agreed = recorded.as_ref().map_or(0, |it| it.value);
    if is_writer && agreed < WIRE_VERSION && observer.do_all_nodes_read(WIRE_VERSION).await {
        let expected = recorded.map(|it| it.version);
        // The next look finds the outcome.
        _ = meta::write_if(&*observer.meta, WIRE_VERSION_KEY, expected, &WIRE_VERSION).await?;
    }
    Ok(agreed)
}
