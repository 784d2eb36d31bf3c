//! Moving a running cluster to a newer wire version.
//!
//! A release reads its own version and the last release's, and at first sends the older. Once every
//! node reads the newer, the writer records it in the metadata, and each node that sees that sends it.
//! The choice is the cluster's and not each link's, since relays pass frames on unread.
//!
//! The record also lets nodes store what the last release would misread, and that release does not refuse
//! a volume for the record alone. So the writer first waits for its migrations, which raise the catalog's version.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::{Host, WIRE_VERSION};
use ledgerline_meta as meta;
use ledgerline_volume::wire_version;

use crate::config::Cluster;
use crate::status::Observer;

/// Every node reads the metadata until it sends its newest version. The pause between its reads doubles,
/// so that the nodes of a new volume learn soon, and a long upgrade does not load the store.
const FIRST_PAUSE: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

pub(super) fn start(
    cluster: &Cluster,
    host: &Host,
    may_record: impl Fn() -> bool + Send + 'static,
) -> anyhow::Result<()> {
    let wire = host.wire.clone();
    let help = "The version of the messages that this node sends";
    host.metrics.sampled("wire_version", help, move || wire.in_force().into());
    if host.wire.is_at_least(WIRE_VERSION) || cluster.read_only {
        return Ok(());
    }
    let (observer, host) = (Arc::new(Observer::on(host, cluster.clone(), None)?), host.clone());
    tokio::spawn(async move {
        let mut pause = FIRST_PAUSE;
        loop {
            if let Err(error) = look(&observer, &host, may_record()).await {
                tracing::debug!(%error, "the cluster's wire version is not known");
            }
            if host.wire.is_at_least(WIRE_VERSION) {
                break;
            }
            host.sleep(pause).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
        tracing::info!("every node runs this release: the cluster has wire version {WIRE_VERSION}");
    });
    Ok(())
}

async fn look(observer: &Observer, host: &Host, may_record: bool) -> Result<(), meta::Error> {
    wire_version::learn(&*observer.meta, &host.wire).await?;
    if may_record
        && !host.wire.is_at_least(WIRE_VERSION)
        && observer.do_all_nodes_read(WIRE_VERSION).await
    {
        wire_version::record(&*observer.meta, WIRE_VERSION).await?;
        host.wire.raise_to(WIRE_VERSION);
    }
    Ok(())
}
