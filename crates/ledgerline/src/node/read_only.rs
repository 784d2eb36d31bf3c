//! A database node that serves one batch of an archive, with no storage nodes and no metadata store.
//!
//! To the engine it is a replica whose writer never commits again.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use ledgerline_engine::Engine;
use ledgerline_host::{Host, Instant};
use ledgerline_log::ReadPoint;
use ledgerline_log::port::{Compute, Tails};
use ledgerline_protocol::origin::Origin;
use ledgerline_region::ArchivedPages;
use ledgerline_server::Server;
use ledgerline_storage::Origins;
use ledgerline_volume::status::NodeStatus;

use super::db::{new_engine, server_config};
use crate::config::archive::RealOrigins;
use crate::config::{Cluster, Node};
use crate::status::DbReport;

pub struct ReadOnly {
    status: NodeStatus,
    engine: Arc<Engine>,
    server: Server,
}

impl ReadOnly {
    pub async fn start(
        cluster: &Cluster,
        node: &Node,
        host: &Host,
        origin: &Origin,
    ) -> anyhow::Result<Self> {
        let locate = Arc::new(|origin: &Origin| RealOrigins.locate(origin));
        let pages = ArchivedPages::new(host, origin.clone(), locate);
        tokio::spawn(pages.open().await?.keep_holding());
        let engine = new_engine(cluster, node, host, Arc::new(pages));
        engine.skip(ReadPoint(Arc::new(Tails { lsn: origin.lsn, groups: Vec::new() })), None);
        // The past is never stale.
        engine.fresh(Instant::from_nanos(i64::MAX as u64));

        // The volume has its old cluster's password, and cannot be given another.
        let mut config = server_config(cluster, node)?;
        config.superuser_password_overrides = true;
        let server = Server::start(engine.clone(), config)
            .with_context(|| format!("cannot listen on {}", node.sql_listen()))?;
        // The host answers status calls on this port, and no other node has anything to say.
        host.network.listen(&node.listen.to_string(), Arc::new(|_, _| {}))?;
        let status = NodeStatus {
            name: node.name.clone(),
            epoch: origin.lsn.epoch(),
            serving: true,
            lag: Some(Duration::ZERO),
            ..NodeStatus::default()
        };
        Ok(Self { status, engine, server })
    }

    pub fn report(&self) -> DbReport {
        DbReport {
            volume: self.status.clone(),
            readable: self.engine.check_readable().is_ok(),
            connections: self.server.stats().connections,
            ..DbReport::default()
        }
    }
}
