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

use super::{Report, Status, assemble};
use crate::config::{Address, Cluster, Node, Role};
use crate::control::{Answer, Call, Caller};
use crate::local::Process;
use crate::{console, metadata};

/// There are at most two rounds, and `status` promises an answer within two seconds.
const ROUND_LIMIT: Duration = Duration::from_millis(800);
/// However many consoles are open, the fleet is asked no more often than this.
const REUSE_FOR: Duration = Duration::from_millis(500);

/// A node that the configuration lists, or that has registered.
#[derive(Clone)]
pub(super) struct Member {
    pub name: String,
    pub role: Role,
    pub zone: Option<String>,
    pub address: Address,
    pub sql: Option<Address>,
    pub http: Option<String>,
    pub data: Option<PathBuf>,
}

pub(super) struct Sighting {
    pub member: Member,
    pub report: Option<Report>,
    /// Known even for a node that does not answer, if the cluster is local.
    pub pid: Option<u32>,
    /// If so, a node without a `pid` is surely not running.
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
    pub caller: Caller,
    /// As of the last time that the metadata store answered.
    registered: Mutex<Vec<Member>>,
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
            caller: Caller::new(host),
            registered: Mutex::default(),
            last: tokio::sync::Mutex::default(),
        })
    }

    pub async fn report(&self, address: &Address, history: bool) -> Option<Report> {
        match self.caller.call(address, &Call::Report { history }, ROUND_LIMIT).await? {
            Answer::Report(report) => Some(*report),
            _ => None,
        }
    }

    /// With recent events and traffic, if `history` is set.
    pub async fn observe(&self, history: bool) -> Status {
        self.look(history, self.cluster.password().ok()).await
    }

    /// Fails if the nodes that were seen belong to another folder, as they do for a copy of theirs.
    pub fn check_home(&self, status: &Status) -> anyhow::Result<()> {
        if let Some(dir) = &self.dir
            && let Some(other) =
                status.other_home.clone().or_else(|| crate::local::original(dir, &self.cluster))
        {
            anyhow::bail!("the cluster in {other} runs at the addresses of {}", dir.display());
        }
        Ok(())
    }

    /// For the console, whose token must not lead to the superuser's password.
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
            tokio::join!(self.read_records(), self.sight(self.members(), history));
        if let Ok(records) = &records {
            *self.registered.lock() = records.members();
            let mut members = self.members();
            seen.retain(|it| members.iter().any(|member| member.is(&it.member)));
            members.retain(|member| !seen.iter().any(|it| member.is(&it.member)));
            seen.extend(self.sight(members, history).await);
        }
        assemble::status(&self.cluster, seen, records, password.as_deref())
    }

    /// The file may have been read before a node was added, so registrations count too.
    fn members(&self) -> Vec<Member> {
        let listed = self.cluster.nodes.iter().map(|node| Member::listed(node, &self.cluster));
        let all = self.registered.lock().clone().into_iter().chain(listed);
        all.map(|member| (member.name.clone(), member))
            .collect::<BTreeMap<_, _>>()
            .into_values()
            .collect()
    }

    async fn sight(&self, members: Vec<Member>, history: bool) -> Vec<Sighting> {
        join_all(members.into_iter().map(|member| async move {
            let mut report =
                self.report(&member.address, history).await.filter(|it| it.name == member.name);
            let is_foreign = |report: &mut Report| {
                report.home.as_ref().zip(self.dir.as_ref()).is_some_and(|(home, dir)| !home.is(dir))
            };
            let other_home = report.take_if(is_foreign).and_then(|it| Some(it.home?.path));
            let local = || Some(Process::running(self.dir.as_ref()?, &member.name)?.pid);
            let pid = report.as_ref().map(|report| report.pid).or_else(local);
            Sighting { member, report, pid, is_local: self.dir.is_some(), other_home }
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
    pub fn members(&self) -> Vec<Member> {
        let member = |name: &String, role, zone: &String, address: &str, http: &Option<String>| {
            let (name, zone, http) = (name.clone(), Some(zone.clone()), http.clone());
            Some(Member {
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
            member(name, Role::Storage, &it.zone, &it.address, &it.http_address)
        });
        let databases = self.databases.iter().filter_map(|(name, it)| {
            let member = member(name, Role::Db, &it.zone, &it.address, &it.http_address)?;
            Some(Member { sql: it.sql_address.parse().ok(), ..member })
        });
        storage.chain(databases).collect()
    }
}

impl Member {
    fn listed(node: &Node, cluster: &Cluster) -> Self {
        let http = node.http_listen();
        Self {
            name: node.name.clone(),
            role: node.role,
            zone: node.zone.clone(),
            address: node.advertised().clone(),
            sql: (node.role == Role::Db).then(|| node.public(&node.sql_listen())),
            http: Some(console::url(
                &node.public(&http),
                cluster.uses_tls() && !http.is_loopback(),
            )),
            data: node.data.clone(),
        }
    }

    fn is(&self, other: &Self) -> bool {
        self.name == other.name && self.address == other.address
    }
}
