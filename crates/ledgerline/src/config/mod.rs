//! A cluster's description. It comes from one file that every machine shares, which `up` also
//! writes for itself, or from the flags of a role's subcommand.

mod address;
pub mod archive;
mod cache_size;
pub mod certificates;
mod file;
mod flags;
pub mod gateway;
pub mod metadata;
mod password;
pub mod secrets;

use std::path::PathBuf;

use ledgerline_protocol::origin::Origin;
use serde::{Deserialize, Serialize};

pub use address::Address;
pub use flags::{DbFlags, Locate, MetaFlags, StorageFlags, StorageTuning, Tuning};

/// The file's name in the folder of a local cluster.
pub const LOCAL_FILE: &str = "cluster.toml";
pub const DEFAULT_GROUPS: u32 = 400;
pub const MAX_GROUPS: u32 = 10_000;
pub const MAX_JOURNAL_MB: u64 = ledgerline_storage::Limits::MAX_JOURNAL_BYTES >> 20;
pub const MIN_CACHE_MB: u32 = 1;
pub const MAX_REPLICAS: usize = 15;
const DEFAULT_SQL_PORT: u16 = 5432;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cluster {
    /// The directory that `ledgerline certs` made. Without it there is no TLS.
    pub secrets: Option<PathBuf>,
    /// Leave the certificates unused. Only for loopback, unless `insecure` is set too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub no_tls: bool,
    /// Allow traffic without TLS beyond loopback.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub insecure: bool,
    /// The URLs of etcd's members.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub etcd: Vec<String>,
    /// What goes before each key in etcd, by default `/ledgerline/`. Each cluster needs its own.
    pub etcd_prefix: Option<String>,
    /// The embedded store. In a file it is the node whose role is `meta`.
    #[serde(skip)]
    pub meta: Option<Address>,
    /// These four matter only when the volume is created.
    pub groups: Option<u32>,
    pub stripe_groups: Option<u32>,
    pub group_mb: Option<u64>,
    #[serde(skip)]
    pub storage_nodes: Option<usize>,
    /// Each database node's page cache.
    pub cache_mb: Option<u32>,
    /// What each database node may hold for its clients, beside the cache.
    pub client_memory_mb: Option<u32>,
    /// What one transaction may hold in memory before it moves its writes and row locks to disk.
    pub spill_bytes: Option<usize>,
    /// Each database node's threads for SQL connections.
    pub threads: Option<u16>,
    /// How long a storage node may be away before its segments are rebuilt elsewhere.
    pub repair_grace_s: Option<u32>,
    /// How long a storage node's disk may stay slow before the node is drained.
    pub slow_grace_s: Option<u32>,
    pub standbys: Option<Standbys>,
    /// How much disk old snapshots, or a late archive, may hold on each copy.
    pub snapshot_log_mb: Option<u32>,
    pub fan_out: Option<FanOut>,
    /// The most storage nodes that an automatic fan-out sends to directly.
    pub relays_above_nodes: Option<usize>,
    /// Each storage node's journal, fixed when its disk is first used.
    pub journal_mb: Option<u64>,
    /// Each storage node's cache of recent records and of indexes.
    pub storage_cache_mb: Option<u32>,
    /// Storage nodes read their layers around the kernel's cache.
    pub direct_reads: Option<bool>,
    /// The URL to which storage nodes back the volume up: `s3://BUCKET/PREFIX` or
    /// `file:///DIRECTORY`. Without it there is no backup.
    pub archive: Option<String>,
    /// How far back the archive reaches, as in `7d`.
    pub archive_retention: Option<String>,
    /// The file with the key that encrypts the archive. Without it the archive is not encrypted.
    pub archive_key: Option<PathBuf>,
    /// The cluster is one database node, which reads the batch of `origin` from its archive.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub read_only: bool,
    /// `restore` writes this. Unless the cluster is read-only, it removes it when it has finished.
    pub origin: Option<Origin>,
    /// `up --gateway` writes this.
    pub gateway: Option<gateway::Gateway>,
    #[serde(default, rename = "node")]
    pub nodes: Vec<Node>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Node {
    /// The name by which the node is started, and which `status` shows.
    pub name: String,
    /// Either `db`, `storage`, or `meta` for the embedded store that stands in for etcd.
    pub role: Role,
    /// The node's availability zone. Storage needs exactly three, of at least two nodes each.
    pub zone: Option<String>,
    /// The address for other nodes, and for the command line.
    pub listen: Address,
    /// Where others reach `listen`, if not at that same address.
    pub advertise: Option<Address>,
    /// The address for metrics, health checks and the console. By default, the port after `listen`.
    pub http: Option<Address>,
    /// A database node's address for clients. By default, port 5432.
    pub sql: Option<Address>,
    /// A storage or metadata node's data directory.
    pub data: Option<PathBuf>,
    /// A database node that becomes the writer only if no other does.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub last_resort: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Db,
    Storage,
    Meta,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum FanOut {
    /// Relays once batches reach many nodes
    Auto,
    Direct,
    Relays,
}

/// When groups have standby copies.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Standbys {
    /// In the other zones, while a zone is out
    ZoneOut,
    /// In every zone, for half as much disk and log traffic again
    Always,
}

impl Cluster {
    pub fn node(&self, name: &str) -> anyhow::Result<&Node> {
        self.nodes.iter().find(|node| node.name == name).ok_or_else(|| {
            let names = self.nodes.iter().map(|node| node.name.as_str());
            let hint = nearest(name, names).map(|name| format!("; did you mean {name}?"));
            anyhow::anyhow!("there is no node named {name}{}", hint.unwrap_or_default())
        })
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    pub fn uses_tls(&self) -> bool {
        self.secrets.is_some() && !self.no_tls
    }

    /// What would let an unauthenticated client in, or keep this node's peers out.
    pub fn check_exposure(&self, node: &Node) -> Result<(), String> {
        if node.advertised().is_wildcard() {
            return Err(format!(
                "other nodes cannot dial {}; set advertise to an address that they can",
                node.advertised()
            ));
        }
        match node.addresses().find(|address| !address.is_loopback()) {
            Some(address) if !self.uses_tls() && !self.insecure => Err(format!(
                "{address} is not loopback, and there is no TLS; set secrets to a folder made by \
                 `ledgerline certs`, or accept the risk with insecure"
            )),
            _ => Ok(()),
        }
    }

    pub fn check_etcd(&self) -> Result<(), String> {
        for url in &self.etcd {
            let parts = url.split_once("://");
            match parts
                .map(|(scheme, rest)| (scheme, rest.trim_end_matches('/').parse::<Address>()))
            {
                Some(("https", Ok(_))) if self.secrets.is_none() => {
                    return Err(format!("{url} needs certificates; set secrets to their folder"));
                }
                Some(("http", Ok(address))) if !address.is_loopback() && !self.insecure => {
                    return Err(format!(
                        "{url} has no TLS; use https, or accept the risk with insecure"
                    ));
                }
                Some(("http" | "https", Ok(_))) => {}
                _ => {
                    return Err(format!("`{url}` is not a URL; write it as https://10.0.0.1:2379"));
                }
            }
        }
        Ok(())
    }
}

impl Node {
    pub fn advertised(&self) -> &Address {
        self.advertise.as_ref().unwrap_or(&self.listen)
    }

    pub fn http_listen(&self) -> Address {
        self.http.clone().unwrap_or_else(|| self.listen.with_port(self.listen.port.wrapping_add(1)))
    }

    pub fn sql_listen(&self) -> Address {
        self.sql.clone().unwrap_or_else(|| self.listen.with_port(DEFAULT_SQL_PORT))
    }

    /// Where others reach one of this node's listening addresses.
    pub fn public(&self, address: &Address) -> Address {
        if address.is_wildcard() || address.host == self.listen.host {
            return self.advertised().with_port(address.port);
        }
        address.clone()
    }

    /// All that it listens on.
    pub fn addresses(&self) -> impl Iterator<Item = Address> + use<> {
        let sql = (self.role == Role::Db).then(|| self.sql_listen());
        [self.listen.clone(), self.http_listen()].into_iter().chain(sql)
    }
}

/// The candidate that `word` is most likely a slip for.
fn nearest<'a>(word: &str, candidates: impl Iterator<Item = &'a str>) -> Option<&'a str> {
    let scored = candidates.map(|candidate| (strsim::jaro(word, candidate), candidate));
    scored.filter(|(score, _)| *score > 0.7).max_by(|a, b| a.0.total_cmp(&b.0)).map(|best| best.1)
}
