//! Running a gateway. It is no member of the cluster, and shares only the log and the metrics with nodes.

use anyhow::Context;
use axum::Router;
use axum::http::header;
use axum::routing::get;
use ledgerline_gateway::{Config, Port};
use ledgerline_host::{Metrics, real};

use super::{OPEN_METRICS, Signals, http, logging, measure_process};
use crate::config::Address;
use crate::config::certificates::gateway as certificates;
use crate::config::gateway::{GatewayFlags, LOCAL_NAME};
use crate::version::{COMMIT, RELEASE};

pub fn run(flags: GatewayFlags) -> anyhow::Result<()> {
    flags.check_exposure()?;
    // This thread only accepts clients.
    super::block_on(1, serve(flags))
}

async fn serve(
    GatewayFlags { nodes, gateway, secrets, insecure }: GatewayFlags,
) -> anyhow::Result<()> {
    let mut signals = Signals::watch()?;
    logging::start(LOCAL_NAME).context("cannot start the log")?;
    let identity = certificates::identity(secrets.as_deref())?;
    let [writer, replicas, http_address] = gateway.addresses();
    let port = |address: &Address| {
        let requires_tls = !address.is_loopback() && !insecure;
        anyhow::Ok(Port { listener: real::bind(&address.to_string())?.into_std()?, requires_tls })
    };
    let (metrics, ports) = (Metrics::default(), (port(&writer)?, port(&replicas)?));
    measure_process(&metrics, None);
    let scraped = metrics.clone();
    let scrape = async move || ([(header::CONTENT_TYPE, OPEN_METRICS)], scraped.render());
    http::start(
        real::bind(&http_address.to_string())?,
        certificates::https(secrets.as_deref())?.filter(|_| !http_address.is_loopback()),
        Router::new().route("/metrics", get(scrape)),
    )?;
    let nodes = nodes.iter().map(Address::to_string).collect();
    let config = Config { nodes, identity, threads: gateway.threads(), gather: gateway.gather() };
    ledgerline_gateway::start(config, ports.0, ports.1, &metrics)?;
    tracing::info!(%writer, %replicas, version = %RELEASE, commit = COMMIT, "started");
    signals.next().await;
    tracing::info!("stopped");
    Ok(())
}
