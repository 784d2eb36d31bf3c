//! Describing a cluster, or one node of it, with flags instead of a file.

use std::path::{Path, PathBuf};

use anyhow::{anyhow, bail, ensure};
use clap::value_parser;

use super::archive::ArchiveFlags;
use super::{Address, Cluster, FanOut, LOCAL_FILE, MAX_GROUPS, MIN_CACHE_MB, Node, Role, Standbys};

const SECRETS_VARIABLE: &str = "LEDGERLINE_SECRETS";

#[derive(clap::Args)]
struct SecurityFlags {
    /// The folder made by `ledgerline certs`. Turns on TLS
    #[arg(long, value_name = "DIR", env = SECRETS_VARIABLE)]
    secrets: Option<PathBuf>,
    /// Take the password and token from --secrets, but leave its certificates unused
    #[arg(long)]
    no_tls: bool,
    /// Allow traffic without TLS beyond loopback
    #[arg(long)]
    insecure: bool,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct ClusterFlags {
    /// The embedded metadata store
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "etcd")]
    meta: Option<Address>,
    /// etcd's members
    #[arg(long, value_name = "URLS", value_delimiter = ',')]
    etcd: Vec<String>,
    /// Goes before every key, so that clusters can share an etcd [default: /ledgerline/]
    #[arg(long, value_name = "PREFIX", requires = "etcd", conflicts_with = "meta")]
    etcd_prefix: Option<String>,
    #[command(flatten)]
    security: SecurityFlags,
}

/// How a tool finds a cluster.
#[derive(clap::Args)]
pub struct Locate {
    /// The folder of a cluster made by `up`
    #[arg(long, conflicts_with_all = ["config", "meta", "etcd", "etcd_prefix", "no_tls", "insecure"])]
    pub dir: Option<PathBuf>,
    /// The cluster's configuration file
    #[arg(long, value_name = "FILE", conflicts_with_all = ["meta", "etcd", "etcd_prefix", "no_tls", "insecure"])]
    config: Option<PathBuf>,
    #[command(flatten)]
    flags: ClusterFlags,
}

#[derive(clap::Args)]
struct ListenFlags {
    /// For other nodes, and for the command line
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7400")]
    listen: Address,
    /// Where others reach --listen [default: the same]
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<Address>,
    /// For metrics and health checks [default: the port after --listen]
    #[arg(long, value_name = "HOST:PORT")]
    http: Option<Address>,
}

#[derive(clap::Args)]
pub struct MetaFlags {
    /// The data folder
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    #[command(flatten)]
    listen: ListenFlags,
    #[command(flatten)]
    security: SecurityFlags,
}

#[derive(clap::Args)]
pub struct StorageFlags {
    /// Unique in the cluster, and kept when the disk is replaced
    #[arg(long)]
    name: String,
    #[arg(long)]
    zone: String,
    /// The data folder
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The journal's size, fixed when the folder is first used
    #[arg(long, value_parser = value_parser!(u64).range(1..=super::MAX_JOURNAL_MB))]
    journal_mb: Option<u64>,
    #[command(flatten)]
    tuning: StorageTuning,
    #[command(flatten)]
    archive: ArchiveFlags,
    #[command(flatten)]
    listen: ListenFlags,
    #[command(flatten)]
    cluster: ClusterFlags,
}

#[derive(clap::Args)]
pub struct DbFlags {
    /// Unique in the cluster
    #[arg(long)]
    name: String,
    #[arg(long)]
    zone: String,
    /// For PostgreSQL clients [default: port 5432 on the host of --listen]
    #[arg(long, value_name = "HOST:PORT")]
    sql: Option<Address>,
    /// Become the writer only if no other replica does
    #[arg(long)]
    last_resort: bool,
    /// If there is no volume yet, create it once this many storage nodes have started [default: 6]
    #[arg(long)]
    storage_nodes: Option<usize>,
    #[command(flatten)]
    tuning: Tuning,
    #[command(flatten)]
    listen: ListenFlags,
    #[command(flatten)]
    cluster: ClusterFlags,
}

/// The settings of database nodes.
#[derive(Clone, Default, clap::Args)]
pub struct Tuning {
    /// A new volume's protection groups [default: 400]
    #[arg(long, value_parser = value_parser!(u32).range(1..=i64::from(MAX_GROUPS)))]
    pub groups: Option<u32>,
    /// How many of a new volume's groups are filled at a time [default: 4 on over 24 nodes if they fit, or else all]
    #[arg(long, value_parser = value_parser!(u32).range(1..=i64::from(MAX_GROUPS)))]
    pub stripe_groups: Option<u32>,
    /// The size at which a new volume's groups are full, and the next are filled [default: 10240, or what fits the disks]
    #[arg(long, value_parser = value_parser!(u64).range(1..=1 << 30))]
    group_mb: Option<u64>,
    /// A database node's page cache [default: a share of the machine's memory]
    #[arg(long, value_parser = value_parser!(u32).range(i64::from(MIN_CACHE_MB)..))]
    cache_mb: Option<u32>,
    /// What a database node may hold for its clients, beside the cache [default: 4096]
    #[arg(long)]
    client_memory_mb: Option<u32>,
    /// What one transaction may hold in memory before it uses temporary files [default: 268435456]
    #[arg(long, env = "LEDGERLINE_SPILL_BYTES")]
    spill_bytes: Option<usize>,
    /// A database node's threads for SQL connections [default: from the number of cores]
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    threads: Option<u16>,
    /// How long a storage node may be away before its segments are rebuilt elsewhere [default: 30]
    #[arg(long, value_name = "SECONDS")]
    repair_grace_s: Option<u32>,
    /// How long a storage node's disk may stay slow before the node is drained [default: 120]
    #[arg(long, value_name = "SECONDS")]
    slow_grace_s: Option<u32>,
    /// When groups keep standby copies, which can take a lost copy's place at once [default: zone-out]
    #[arg(long, value_enum)]
    standbys: Option<Standbys>,
    /// How much disk old snapshots, or a late archive, may hold on each copy [default: 16384]
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    snapshot_log_mb: Option<u32>,
    /// How the writer reaches storage nodes [default: auto]
    #[arg(long, value_enum)]
    fan_out: Option<FanOut>,
    /// The most storage nodes that `--fan-out auto` sends to directly [default: 24]
    #[arg(long, value_name = "NODES")]
    relays_above_nodes: Option<usize>,
}

impl Tuning {
    pub fn apply(&self, cluster: &mut Cluster) {
        cluster.groups = self.groups.or(cluster.groups);
        cluster.stripe_groups = self.stripe_groups.or(cluster.stripe_groups);
        cluster.group_mb = self.group_mb.or(cluster.group_mb);
        cluster.cache_mb = self.cache_mb.or(cluster.cache_mb);
        cluster.client_memory_mb = self.client_memory_mb.or(cluster.client_memory_mb);
        cluster.spill_bytes = self.spill_bytes.or(cluster.spill_bytes);
        cluster.threads = self.threads.or(cluster.threads);
        cluster.repair_grace_s = self.repair_grace_s.or(cluster.repair_grace_s);
        cluster.slow_grace_s = self.slow_grace_s.or(cluster.slow_grace_s);
        cluster.standbys = self.standbys.or(cluster.standbys);
        cluster.snapshot_log_mb = self.snapshot_log_mb.or(cluster.snapshot_log_mb);
        cluster.fan_out = self.fan_out.or(cluster.fan_out);
        cluster.relays_above_nodes = self.relays_above_nodes.or(cluster.relays_above_nodes);
    }
}

/// How storage nodes read.
#[derive(Clone, Default, clap::Args)]
pub struct StorageTuning {
    /// A storage node's cache of recent records, key filters and indexes [default: a share of its machine, or 256 on loopback]
    #[arg(long)]
    storage_cache_mb: Option<u32>,
    /// Have storage nodes read their files around the kernel's cache [default: false]
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    direct_reads: Option<bool>,
}

impl StorageTuning {
    pub fn apply(&self, cluster: &mut Cluster) {
        cluster.storage_cache_mb = self.storage_cache_mb.or(cluster.storage_cache_mb);
        cluster.direct_reads = self.direct_reads.or(cluster.direct_reads);
    }
}

impl SecurityFlags {
    fn cluster(self) -> Cluster {
        let Self { secrets, no_tls, insecure } = self;
        Cluster { secrets, no_tls, insecure, ..Cluster::default() }
    }
}

impl ClusterFlags {
    fn cluster(self) -> anyhow::Result<Cluster> {
        let Self { meta, etcd, etcd_prefix, security } = self;
        ensure!(
            meta.is_some() || !etcd.is_empty(),
            "name the metadata store with --etcd or --meta"
        );
        let cluster = Cluster { meta, etcd, etcd_prefix, ..security.cluster() };
        cluster.check_etcd().map_err(as_flags)?;
        Ok(cluster)
    }
}

impl Locate {
    pub fn is_given(&self) -> bool {
        let Self { dir, config, flags } = self;
        dir.is_some() || config.is_some() || flags.meta.is_some() || !flags.etcd.is_empty()
    }

    /// The folder that `--config` names the file of, if `up` has started nodes from it or its original.
    pub fn local_folder_of_file(&self) -> Option<PathBuf> {
        let file = self.config.as_ref()?.canonicalize().ok()?;
        let dir = file.parent()?;
        let has_run = ["run", "data", "logs"].iter().any(|part| dir.join(part).is_dir());
        (file.ends_with(LOCAL_FILE) && has_run).then(|| dir.to_owned())
    }

    pub fn cluster(self) -> anyhow::Result<Cluster> {
        ensure!(self.is_given(), "say which cluster, with --dir, --config, --etcd or --meta");
        // The variable is only a default, which a file outranks.
        let by_default = std::env::var_os(SECRETS_VARIABLE).map(PathBuf::from);
        let has_own_secrets =
            self.flags.security.secrets.is_some() && self.flags.security.secrets != by_default;
        ensure!(
            !has_own_secrets || self.dir.is_none() && self.config.is_none(),
            "the cluster's file names its secrets, so --secrets goes only with --etcd or --meta"
        );
        match (self.dir, self.config) {
            (Some(dir), _) => Cluster::read_local(&dir),
            (_, Some(file)) => Cluster::read(&file),
            _ => self.flags.cluster(),
        }
    }
}

impl Cluster {
    pub fn read_local(dir: &Path) -> anyhow::Result<Self> {
        if !dir.join(LOCAL_FILE).exists() {
            bail!("there is no cluster in {0}; `ledgerline up --dir {0}` makes one", dir.display());
        }
        Self::read(&dir.join(LOCAL_FILE))
    }
}

impl ListenFlags {
    fn node(self, name: String, role: Role, zone: Option<String>) -> Node {
        let Self { listen, advertise, http } = self;
        Node {
            name,
            role,
            zone,
            listen,
            advertise,
            http,
            sql: None,
            data: None,
            last_resort: false,
        }
    }
}

impl MetaFlags {
    pub fn describe(self) -> anyhow::Result<(Cluster, Node)> {
        let node = self.listen.node("meta".to_owned(), Role::Meta, None);
        let cluster = Cluster { meta: Some(node.advertised().clone()), ..self.security.cluster() };
        checked(cluster, Node { data: Some(self.data), ..node })
    }
}

impl StorageFlags {
    pub fn describe(self) -> anyhow::Result<(Cluster, Node)> {
        let node = self.listen.node(self.name, Role::Storage, Some(self.zone));
        let mut cluster = Cluster { journal_mb: self.journal_mb, ..self.cluster.cluster()? };
        self.tuning.apply(&mut cluster);
        self.archive.apply(&mut cluster);
        cluster.check_archive().map_err(|(_, fix)| as_flags(fix))?;
        checked(cluster, Node { data: Some(self.data), ..node })
    }
}

impl DbFlags {
    pub fn describe(self) -> anyhow::Result<(Cluster, Node)> {
        let node = self.listen.node(self.name, Role::Db, Some(self.zone));
        let mut cluster = Cluster { storage_nodes: self.storage_nodes, ..self.cluster.cluster()? };
        self.tuning.apply(&mut cluster);
        checked(cluster, Node { sql: self.sql, last_resort: self.last_resort, ..node })
    }
}

fn checked(cluster: Cluster, node: Node) -> anyhow::Result<(Cluster, Node)> {
    cluster.check_exposure(&node).map_err(as_flags)?;
    Ok((cluster, node))
}

/// The checks name a file's keys; here the fix is the flag of the same name.
fn as_flags(fix: String) -> anyhow::Error {
    anyhow!(fix.replace("; set ", "; set --").replace("with insecure", "with --insecure"))
}
