//! Asking every node, and the metadata store, at once and against a deadline.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use ledgerline_host::{Host, real};
use ledgerline_meta::{self as meta, Store};
use ledgerline_protocol::metadata::{CLUSTER_KEY, DATABASE_PREFIX, STORAGE_PREFIX, VOLUME_KEY};
use ledgerline_protocol::origin::RESTORE_KEY;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::control::{ControlClient, ControlReply, ControlRequest};
use super::observation::{KnownNode, Observation, Records};
use super::{Report, Status, assemble};
use crate::config::{Address, Cluster, Role, metadata};
use crate::process::Process;

/// There are at most two rounds, and `status` promises an answer within two seconds.
const ROUND_LIMIT: Duration = Duration::from_millis(800);
/// However many consoles are open, the fleet is asked no more often than this.
const REUSE_FOR: Duration = Duration::from_millis(500);

pub struct Observer {
    pub cluster: Cluster,
    /// The folder of a local cluster.
    pub dir: Option<PathBuf>,
    pub host: Host,
    pub meta: Arc<dyn Store>,
    pub caller: ControlClient,
    /// These nodes were registered the last time that the metadata store answered.
    registered: Mutex<Vec<KnownNode>>,
    /// The file may have changed since it was read, so the registrations overrule it.
    outlives_file: bool,
    last: tokio::sync::Mutex<Option<(Instant, Status)>>,
}

impl Observer {
    pub fn connect(cluster: Cluster, dir: Option<&Path>) -> anyhow::Result<Self> {
        Self::on(&real::host(cluster.node_tls()?), cluster, dir)
    }

    pub fn on(host: &Host, cluster: Cluster, dir: Option<&Path>) -> anyhow::Result<Self> {
        Ok(Self {
            meta: metadata::connect(&cluster, host)?,
            cluster,
            dir: dir.map(Path::to_owned),
            host: host.clone(),
            caller: ControlClient::new(host),
            registered: Mutex::default(),
            outlives_file: false,
            last: tokio::sync::Mutex::default(),
        })
    }

    /// For an observer that goes on while nodes are moved and removed.
    pub fn lasting(self) -> Self {
        Self { outlives_file: true, ..self }
    }

    pub async fn report(&self, address: &Address, history: bool) -> Option<Report> {
        self.ask(address, &ControlRequest::Report { history, overview: false }).await
    }

    async fn ask(&self, address: &Address, request: &ControlRequest) -> Option<Report> {
        match self.caller.call(address, request, ROUND_LIMIT).await? {
            ControlReply::Report(report) => Some(*report),
            _ => None,
        }
    }

    /// Returns the cluster's status, with recent events and traffic if `history` is set.
    pub async fn observe(&self, history: bool) -> Status {
        self.look(
            &ControlRequest::Report { history, overview: false },
            self.cluster.password().ok(),
        )
        .await
    }

    /// False if any node does not answer, or the list of nodes cannot be read.
    pub async fn do_all_nodes_read(&self, wire_version: u16) -> bool {
        let Ok(records) = self.read_records().await else { return false };
        // The embedded store does not register, and a node that was started with flags has only its address.
        if let Some(store) = self.cluster.meta.as_ref().filter(|_| self.cluster.etcd.is_empty())
            && self
                .report(store, false)
                .await
                .is_none_or(|report| report.wire_version < wire_version)
        {
            return false;
        }
        // A node that was removed may still be in the file, which is read only at the start.
        let request = ControlRequest::Report { history: false, overview: false };
        let seen = self.poll(records.known_nodes(), &request).await;
        seen.iter().all(|it| it.report.as_ref().is_some_and(|it| it.wire_version >= wire_version))
    }

    /// Whether a node that answers cannot read this wire version.
    pub async fn is_any_node_before(&self, wire_version: u16) -> Result<bool, String> {
        let request = ControlRequest::Report { history: false, overview: false };
        let seen = self.poll(self.read_records().await?.known_nodes(), &request).await;
        Ok(seen.iter().filter_map(|it| it.report.as_ref()).any(|it| it.wire_version < wire_version))
    }

    /// Returns a recent status for the console, whose token must not lead to the superuser's
    /// password.
    pub async fn recent(&self) -> Status {
        let mut last = self.last.lock().await;
        match &*last {
            Some((at, status)) if at.elapsed() < REUSE_FOR => status.clone(),
            _ => {
                let request = ControlRequest::Report { history: true, overview: true };
                let mut status = self.look(&request, None).await;
                if let Some((_, earlier)) = last.take() {
                    assemble::remember(&mut status, earlier);
                }
                last.insert((Instant::now(), status)).1.clone()
            }
        }
    }

    async fn look(&self, request: &ControlRequest, password: Option<String>) -> Status {
        let (records, mut seen) =
            tokio::join!(self.read_records(), self.poll(self.known_nodes(), request));
        if let Ok(records) = &records {
            *self.registered.lock() = records.known_nodes();
            self.caller.set_cluster(records.cluster);
            let mut known_nodes = self.known_nodes();
            seen.retain(|it| known_nodes.iter().any(|known| known.is(&it.known)));
            known_nodes.retain(|known| !seen.iter().any(|it| known.is(&it.known)));
            seen.extend(self.poll(known_nodes, request).await);
        }
        let mut status = assemble::status(&self.current_file(), seen, records, password.as_deref());
        if let Some((gateway, dir)) = status.gateway.as_mut().zip(self.dir.as_ref()) {
            let process = Process::running(dir, crate::config::gateway::LOCAL_NAME);
            gateway.pid = process.map(|process| process.pid);
        }
        status
    }

    /// Returns the nodes of the cluster. The file may have been read before a node was added, so
    /// registrations count too.
    fn known_nodes(&self) -> Vec<KnownNode> {
        let file = self.current_file();
        let listed = file.nodes.iter().map(|node| KnownNode::listed(node, &self.cluster));
        let all = self.registered.lock().clone().into_iter().chain(listed);
        all.map(|known| (known.name.clone(), known))
            .collect::<BTreeMap<_, _>>()
            .into_values()
            .collect()
    }

    /// Returns the file, without the nodes of which it may be out of date.
    fn current_file(&self) -> Cow<'_, Cluster> {
        let (mut file, registered) = (Cow::Borrowed(&self.cluster), self.registered.lock());
        if self.outlives_file && !registered.is_empty() {
            let places = BTreeMap::from_iter(
                registered.iter().map(|it| (&it.name, (&it.address, &it.zone))),
            );
            file.to_mut().nodes.retain(|node| {
                node.role == Role::Meta
                    || places.get(&node.name) == Some(&(node.advertised(), &node.zone))
            });
        }
        file
    }

    async fn poll(
        &self,
        known_nodes: Vec<KnownNode>,
        request: &ControlRequest,
    ) -> Vec<Observation> {
        join_all(known_nodes.into_iter().map(|known| async move {
            let mut report = self.ask(&known.address, request).await;
            let other_node = report.take_if(|it| it.name != known.name);
            let is_foreign = |report: &mut Report| {
                report.home.as_ref().zip(self.dir.as_ref()).is_some_and(|(home, dir)| !home.is(dir))
            };
            let other_home = report.take_if(is_foreign).and_then(|it| Some(it.home?.path));
            let local = || Some(Process::running(self.dir.as_ref()?, &known.name)?.pid);
            let pid = report.as_ref().map(|report| report.pid).or_else(local);
            Observation { known, report, pid, is_local: self.dir.is_some(), other_home, other_node }
        }))
        .await
    }

    async fn read_records(&self) -> Result<Records, String> {
        let reads = futures::future::try_join5(
            meta::read(&*self.meta, CLUSTER_KEY),
            async { Ok(self.meta.get(RESTORE_KEY).await?) },
            meta::read(&*self.meta, VOLUME_KEY),
            meta::read_all(&*self.meta, STORAGE_PREFIX),
            meta::read_all(&*self.meta, DATABASE_PREFIX),
        );
        let late = |_| "the metadata store does not answer".to_owned();
        let (cluster, restore, volume, storage, databases) =
            timeout(ROUND_LIMIT, reads).await.map_err(late)?.map_err(|error| error.to_string())?;
        let mut records = Records {
            cluster: cluster.map(|it| it.value),
            is_being_restored: restore.is_some(),
            volume: volume.map(|it| it.value),
            storage: storage.into_iter().map(|(name, it)| (name, it.value)).collect(),
            databases: databases.into_iter().map(|(name, it)| (name, it.value)).collect(),
        };
        if let Some(volume) = &records.volume {
            records.storage.values_mut().for_each(|entry| entry.settle_objection(volume));
        }
        Ok(records)
    }
}
