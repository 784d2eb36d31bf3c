//! What the nodes and the metadata store answered, before it is put together.

use std::collections::BTreeMap;
use std::path::PathBuf;

use ledgerline_protocol::metadata::{DatabaseNode, Registration, VolumeState};

use super::Report;
use crate::config::{Address, Cluster, Node, Role};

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
    /// The report of what answered in the node's place, under another name.
    pub other_node: Option<Report>,
}

pub(super) struct Records {
    pub cluster: Option<u64>,
    pub is_being_restored: bool,
    pub volume: Option<VolumeState>,
    pub storage: BTreeMap<String, Registration>,
    pub databases: BTreeMap<String, DatabaseNode>,
}

impl Records {
    /// Says whether a report is from a database node of another cluster, which has the same secrets.
    pub fn disowns(&self, report: &Report) -> bool {
        // A node whose own store has been emptied or replaced says so, and that must be heard.
        let Some(db) = report.db.as_ref().filter(|db| !db.volume.metadata_lost) else {
            return false;
        };
        match db.cluster.zip(self.cluster) {
            Some((its, ours)) => its != ours,
            // A restore begins in an empty store, so each of its nodes has registered since.
            None => {
                self.is_being_restored
                    && db.volume.serving
                    && !self.databases.contains_key(&report.name)
            }
        }
    }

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
    pub fn listed(node: &Node, cluster: &Cluster) -> Self {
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

    pub fn is(&self, other: &Self) -> bool {
        self.name == other.name && self.address == other.address
    }
}
