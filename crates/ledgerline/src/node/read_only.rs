//! A database node that serves one batch of an archive, with no storage nodes and no metadata store.
//!
//! To the engine it is a replica whose writer never commits again.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use ledgerline_archive::{Archive, Error, Snapshot, Target};
use ledgerline_engine::Engine;
use ledgerline_host::{BoxFuture, Host, Instant};
use ledgerline_log::port::{Compute, Pages, ReadError, Tails};
use ledgerline_log::{Page, PageId, ReadPoint};
use ledgerline_protocol::Geometry;
use ledgerline_protocol::origin::Origin;
use ledgerline_server::Server;
use ledgerline_volume::status::NodeStatus;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::db::{new_engine, server_config};
use crate::config::archive::location_of;
use crate::config::{Cluster, Node};
use crate::status::DbReport;

/// Bounds the pages that are being read. Each takes a request to every layer that it may be in.
const MAX_READS: usize = 128;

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
        let volume = origin.volume.parse().map_err(|_| anyhow!("the origin names no volume"))?;
        let archive = Archive::open(host, &location_of(origin)?, volume).await?;
        let snapshot = archive.catalog().await?.snapshot(Target::Lsn(origin.lsn)).await?;
        tokio::spawn(archive.clone().keep_holding(origin.lsn));
        let pages = ArchivedPages(Arc::new(Reader {
            snapshot,
            geometry: archive.geometry(),
            turns: Semaphore::new(MAX_READS),
            last_error: Mutex::default(),
        }));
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

struct ArchivedPages(Arc<Reader>);

struct Reader {
    snapshot: Snapshot,
    geometry: Geometry,
    turns: Semaphore,
    /// A scan meets one bad object many times over, and the log says so once.
    last_error: Mutex<Option<Error>>,
}

impl Pages for ArchivedPages {
    fn read(&self, page: PageId, _at: ReadPoint) -> BoxFuture<'static, Result<Page, ReadError>> {
        let reader = self.0.clone();
        Box::pin(async move {
            let _turn = reader.turns.acquire().await;
            reader.snapshot.page(page).await.map_err(|error| {
                if reader.last_error.lock().replace(error.clone()).as_ref() != Some(&error) {
                    tracing::error!("cannot read page {}: {error}", page.0);
                }
                match error {
                    Error::Unavailable(_) => ReadError::Unavailable(reader.geometry.group_of(page)),
                    _ => ReadError::BadArchive(page),
                }
            })
        })
    }
}
