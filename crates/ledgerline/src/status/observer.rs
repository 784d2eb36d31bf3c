//! Asking every node, and the metadata store, at once and against a deadline.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use ledgerline_host::{Host, real};
use ledgerline_meta::{self as meta, Store};
use ledgerline_protocol::metadata::{
    DATABASE_PREFIX, DatabaseNode, Registration, STORAGE_PREFIX, VOLUME_KEY, VolumeState,
};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::control::{ControlClient, ControlReply, ControlRequest};
use super::{Report, Status, assemble};
use crate::config::{Address, Cluster, Node, Role, metadata};
use crate::process::Process;

/// There are at most two rounds, and `status` promises an answer within two seconds.
const ROUND_LIMIT: Duration = Duration::from_millis(800);
/// However many consoles are open, the fleet is asked no more often than this.
const REUSE_FOR: Duration = Duration::from_millis(500);

/// A node that the configuration lists, or that has registered.
#[derive(Clone)]
pub(super) struct KnownNode {
    pub name: String,
    pub role: Role,
    pub zone: Option<String>,
    pub address: Address,
    pub sql: Option<Address>,
    pub http: Option<String>,
    pub data: Option<PathBuf>,
}

pub(super) struct Observation {
    pub known: KnownNode,
    pub report: Option<Report>,
    /// Known even for a node that does not answer, if the cluster is local.
    pub pid: Option<u32>,
    /// This is true if the cluster is local. Then a node without a `pid` is surely not running.
    pub is_local: bool,
    /// The folder of what answered in the node's place.
    pub other_home: Option<String>,
}

pub(super) struct Records {
    pub volume: Option<VolumeState>,
    pub storage: BTreeMap<String, Registration>,
    databases: BTreeMap<String, DatabaseNode>,
}

pub struct Observer {
    pub cluster: Cluster,
    /// The folder of a local cluster.
    pub dir: Option<PathBuf>,
    pub meta: Arc<dyn Store>,
    pub caller: ControlClient,
    /// These nodes were registered the last time that the metadata store answered.
    registered: Mutex<Vec<KnownNode>>,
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
            caller: ControlClient::new(host),
            registered: Mutex::default(),
            last: tokio::sync::Mutex::default(),
        })
    }

    pub async fn report(&self, address: &Address, history: bool) -> Option<Report> {
        match self.caller.call(address, &ControlRequest::Report { history }, ROUND_LIMIT).await? {
            ControlReply::Report(report) => Some(*report),
            _ => None,
        }
    }

    /// Returns the cluster's status, with recent events and traffic if `history` is set.
    pub async fn observe(&self, history: bool) -> Status {
        self.look(history, self.cluster.password().ok()).await
    }

    /// Returns a recent status for the console, whose token must not lead to the superuser's
    /// password.
    pub async fn recent(&self) -> Status {
        let mut last = self.last.lock().await;
        match &*last {
            Some((at, status)) if at.elapsed() < REUSE_FOR => status.clone(),
            _ => {
                let mut status = self.look(true, None).await;
                if let Some((_, earlier)) = last.take() {
                    assemble::remember(&mut status, earlier);
                }
                last.insert((Instant::now(), status)).1.clone()
            }
        }
    }

    async fn look(&self, history: bool, password: Option<String>) -> Status {
        let (records, mut seen) =
            tokio::join!(self.read_records(), self.poll(self.known_nodes(), history));
        if let Ok(records) = &records {
            *self.registered.lock() = records.known_nodes();
            let mut known_nodes = self.known_nodes();
            seen.retain(|it| known_nodes.iter().any(|known| known.is(&it.known)));
            known_nodes.retain(|known| !seen.iter().any(|it| known.is(&it.known)));
            seen.extend(self.poll(known_nodes, history).await);
        }
        assemble::status(&self.cluster, seen, records, password.as_deref())
    }

    /// Returns the nodes of the cluster. The file may have been read before a node was added, so
    /// registrations count too.
    fn known_nodes(&self) -> Vec<KnownNode> {
        let listed = self.cluster.nodes.iter().map(|node| KnownNode::listed(node, &self.cluster));
        let all = self.registered.lock().clone().into_iter().chain(listed);
        all.map(|known| (known.name.clone(), known))
            .collect::<BTreeMap<_, _>>()
            .into_values()
            .collect()
    }

    async fn poll(&self, known_nodes: Vec<KnownNode>, history: bool) -> Vec<Observation> {
        join_all(known_nodes.into_iter().map(|known| async move {
            let mut report =
                self.report(&known.address, history).await.filter(|it| it.name == known.name);
            let is_foreign = |report: &mut Report| {
                report.home.as_ref().zip(self.dir.as_ref()).is_some_and(|(home, dir)| !home.is(dir))
            };
            let other_home = report.take_if(is_foreign).and_then(|it| Some(it.home?.path));
            let local = || Some(Process::running(self.dir.as_ref()?, &known.name)?.pid);
            let pid = report.as_ref().map(|report| report.pid).or_else(local);
            Observation { known, report, pid, is_local: self.dir.is_some(), other_home }
        }))
        .await
    }

    async fn read_records(&self) -> Result<Records, String> {
        let reads = futures::future::try_join3(
            meta::read(&*self.meta, VOLUME_KEY),
            meta::read_all(&*self.meta, STORAGE_PREFIX),
            meta::read_all(&*self.meta, DATABASE_PREFIX),
        );
        let late = |_| "the metadata store does not answer".to_owned();
        let (volume, storage, databases) =
            timeout(ROUND_LIMIT, reads).await.map_err(late)?.map_err(|error| error.to_string())?;
        Ok(Records {
            volume: volume.map(|it| it.value),
            storage: storage.into_iter().map(|(name, it)| (name, it.value)).collect(),
            databases: databases.into_iter().map(|(name, it)| (name, it.value)).collect(),
        })
    }
}

impl Records {
    pub fn known_nodes(&self) -> Vec<KnownNode> {
        let known = |name: &String, role, zone: &String, address: &str, http: &Option<String>| {
            let (name, zone, http) = (name.clone(), Some(zone.clone()), http.clone());
            Some(KnownNode {
                name,
                role,
                zone,
                address: address.parse().ok()?,
                sql: None,
                http,
                data: None,
            })
        };
        let storage = self.storage.iter().filter_map(|(name, it)| {
            known(name, Role::Storage, &it.zone, &it.address, &it.http_address)
        });
        let databases = self.databases.iter().filter_map(|(name, it)| {
            let known = known(name, Role::Db, &it.zone, &it.address, &it.http_address)?;
            Some(KnownNode { sql: it.sql_address.parse().ok(), ..known })
        });
        storage.chain(databases).collect()
    }
}

impl KnownNode {
    fn listed(node: &Node, cluster: &Cluster) -> Self {
        let http = node.http_listen();
        Self {
            name: node.name.clone(),
            role: node.role,
            zone: node.zone.clone(),
            address: node.advertised().clone(),
            sql: (node.role == Role::Db).then(|| node.public(&node.sql_listen())),
            http: Some(node.public(&http).http_url(cluster.uses_tls() && !http.is_loopback())),
            data: node.data.clone(),
        }
    }

    fn is(&self, other: &Self) -> bool {
        self.name == other.name && self.address == other.address
    }
}
