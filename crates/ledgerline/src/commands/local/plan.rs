//! Which nodes a local cluster has, and on which ports.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::value_parser;
use ledgerline_protocol::origin::Origin;

use crate::config::archive::ArchiveFlags;
use crate::config::certificates::issue::{self, Life};
use crate::config::gateway::Gateway;
use crate::config::secrets;
use crate::config::{
    Address, Cluster, DEFAULT_GROUPS, LOCAL_FILE, MAX_REPLICAS, Node, Role, StorageTuning, Tuning,
};
use crate::process::Process;

pub const ZONES: [&str; 3] = ["a", "b", "c"];
const SECRETS_FOLDER: &str = "secrets";
const DEFAULT_PORT: u16 = 5440;
const DEFAULT_STORAGE_NODES: usize = 9;
const DEFAULT_REPLICAS: usize = 2;

/// A flag that is left out keeps the value that an existing cluster has.
#[derive(Clone, Default, clap::Args)]
pub struct Shape {
    /// The first of the loopback ports to use: three for each database node, two for each other
    /// [default: 5440]
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    port: Option<u16>,
    /// How many storage nodes to run, over three zones [default: 9]
    #[arg(long, value_parser = value_parser!(u16).range(6..=1000))]
    storage_nodes: Option<u16>,
    /// How many replicas to run beside the writer [default: 2]
    #[arg(long, value_parser = value_parser!(u16).range(..=MAX_REPLICAS as i64))]
    replicas: Option<u16>,
    /// Run a gateway too, on three more ports
    #[arg(long)]
    gateway: bool,
    /// Keep metadata in this etcd, not in the embedded store
    #[arg(long, value_name = "URLS", value_delimiter = ',')]
    etcd: Vec<String>,
    /// Each storage node's journal [default: 256]
    #[arg(long, value_parser = value_parser!(u64).range(1..=crate::config::MAX_JOURNAL_MB))]
    journal_mb: Option<u64>,
    #[command(flatten)]
    tuning: Tuning,
    #[command(flatten)]
    storage_tuning: StorageTuning,
    #[command(flatten)]
    pub(super) archive_flags: ArchiveFlags,
    /// Use no TLS, between nodes or for clients
    #[arg(long)]
    no_tls: bool,
    /// Allow an etcd beyond loopback without TLS
    #[arg(long)]
    insecure: bool,
}

impl Shape {
    /// Unless a port was asked for, takes those after `port`.
    pub fn beside(self, port: u16) -> Self {
        Self { port: self.port.or(port.checked_add(1)), ..self }
    }

    pub fn archive_key(&self) -> Option<&Path> {
        self.archive_flags.archive_key.as_deref()
    }

    /// The cluster in `dir` as these flags change it, or a new one. Nothing is written yet.
    pub fn plan(&self, dir: &Path) -> anyhow::Result<Cluster> {
        let cluster = self.saved_or_blank(dir)?;
        ensure!(
            cluster.origin.is_none() || cluster.read_only,
            "the restore into {} has not finished; run that command again",
            dir.display()
        );
        self.apply(cluster, dir)
    }

    /// As [`Self::plan`], for a cluster whose volume comes from an archive.
    pub fn plan_restore(
        &self,
        dir: &Path,
        origin: &Origin,
        read_only: bool,
    ) -> anyhow::Result<Cluster> {
        let (groups, stripe_groups) = (Some(origin.groups), Some(origin.geometry.stripe_groups));
        let origin = Some(origin.clone());
        let saved = self.saved_or_blank(dir)?;
        self.apply(Cluster { groups, stripe_groups, origin, read_only, ..saved }, dir)
    }

    fn saved_or_blank(&self, dir: &Path) -> anyhow::Result<Cluster> {
        if dir.join(LOCAL_FILE).exists() { Cluster::read_local(dir) } else { self.blank(dir) }
    }

    fn apply(&self, mut cluster: Cluster, dir: &Path) -> anyhow::Result<Cluster> {
        // Apply the options to the settings.
        let is_new = cluster.nodes.is_empty();
        let groups = cluster.groups.unwrap_or(DEFAULT_GROUPS);
        ensure!(
            self.tuning.groups.is_none_or(|it| it == groups),
            "this volume was made with --groups {groups}"
        );
        ensure!(
            self.tuning.stripe_groups.is_none_or(|it| Some(it) == cluster.stripe_groups),
            "this volume was not made with that --stripe-groups, and its stripes cannot change"
        );
        if !self.etcd.is_empty() {
            ensure!(!cluster.etcd.is_empty(), "this cluster was made without --etcd");
            cluster.etcd = self.etcd.clone();
        }
        self.tuning.apply(&mut cluster);
        self.storage_tuning.apply(&mut cluster);
        cluster.journal_mb = self.journal_mb.or(cluster.journal_mb);
        cluster.insecure |= self.insecure;

        let changes_archive = self.archive_flags.apply(&mut cluster);
        cluster.archive_location()?;

        // Moving the ports, the archive or TLS affects every node, so none may be running.
        let running = cluster.nodes.iter().any(|node| Process::running(dir, &node.name).is_some());
        let moved = self.port.filter(|&port| port != first_port(&cluster));
        let changes_all = moved.is_some() || changes_archive || self.no_tls && !cluster.no_tls;
        ensure!(
            !(running && changes_all),
            "the cluster is running with other settings; run `down` first"
        );
        cluster.no_tls |= self.no_tls;

        // Add the nodes that are missing, and number the ports if they are new or have moved.
        let usual =
            if cluster.read_only { (0, 0) } else { (DEFAULT_REPLICAS, DEFAULT_STORAGE_NODES) };
        let defaults = is_new.then_some(usual).unzip();
        let replicas = self.replicas.map(usize::from).or(defaults.0);
        grow(&mut cluster, dir, Role::Db, replicas.map(|replicas| replicas + 1))?;
        grow(&mut cluster, dir, Role::Storage, self.storage_nodes.map(usize::from).or(defaults.1))?;
        if is_new && cluster.cache_mb.is_none() {
            cluster.cache_mb = cluster.local_cache_mb();
        }
        if is_new && cluster.etcd.is_empty() && !cluster.read_only {
            add(&mut cluster, dir, Role::Meta, None)?;
        }
        if is_new || moved.is_some() {
            number_ports(&mut cluster, self.port.unwrap_or(DEFAULT_PORT))?;
        }
        let has_gateway = cluster.gateway.is_some();
        if has_gateway && moved.is_some() || self.gateway && !has_gateway {
            ensure!(!cluster.read_only, "a read-only cluster has one node, and takes no gateway");
            let mut gateway = cluster.gateway.take();
            let last = last_port(&cluster);
            ensure!(last <= u16::MAX - 3, "the gateway needs three more ports; lower --port");
            let listen = Address::loopback(last + 1);
            gateway.get_or_insert_with(|| Gateway::at(listen.clone())).listen = listen.clone();
            cluster.gateway = gateway;
        }
        Ok(cluster)
    }

    fn blank(&self, dir: &Path) -> anyhow::Result<Cluster> {
        ensure!(
            !dir.join("data").exists(),
            "{} has data but no {LOCAL_FILE}; put that file back, or use another folder",
            dir.display()
        );
        let prefix = format!("/ledgerline/{:016x}/", rand::random::<u64>());
        Ok(Cluster {
            secrets: Some(dir.join(SECRETS_FOLDER)),
            etcd: self.etcd.clone(),
            etcd_prefix: (!self.etcd.is_empty()).then_some(prefix),
            groups: Some(self.tuning.groups.unwrap_or(DEFAULT_GROUPS)),
            stripe_groups: self.tuning.stripe_groups,
            ..Cluster::default()
        })
    }
}

/// Writes the cluster's secrets, unless it has some, and its file, and reads that back.
pub fn save(cluster: &Cluster, dir: &Path) -> anyhow::Result<Cluster> {
    if let Some(folder) = cluster.secrets.as_deref().filter(|folder| !issue::exists(folder)) {
        if dir.join("data").exists() {
            cluster.password().context(
                "the volume knows only the password that it had, so `up` will not make another; \
                 write the superuser's password to that file",
            )?;
        }
        secrets::create(folder, &[], Some(Life::Forever))?;
    }
    // Nobody renews a local cluster's certificate, and with the authority's key beside it an end
    // would protect nothing.
    let own = dir.join(SECRETS_FOLDER);
    if issue::expires_and_is_renewable(&own) {
        match secrets::create(&own, &[], Some(Life::Forever)) {
            Ok(_) => eprintln!("note: renewed the certificate, so that it never expires"),
            Err(error) => eprintln!("warning: the certificate will expire: {error:#}"),
        }
    }
    cluster.write(&dir.join(LOCAL_FILE))?;
    Cluster::read_local(dir)
}

fn grow(
    cluster: &mut Cluster,
    dir: &Path,
    role: Role,
    wanted: Option<usize>,
) -> anyhow::Result<()> {
    let present = cluster.with_role(role).count();
    let wanted = wanted.unwrap_or(present);
    ensure!(
        wanted >= present,
        "the cluster has more nodes than that; `ledgerline remove NAME` takes one away"
    );
    (present..wanted).try_for_each(|_| add(cluster, dir, role, None).map(drop))
}

/// Adds a node on the next ports, in `zone` or else the one with the fewest of its role.
pub fn add(
    cluster: &mut Cluster,
    dir: &Path,
    role: Role,
    zone: Option<&str>,
) -> anyhow::Result<Node> {
    let count =
        |zone: &&str| cluster.with_role(role).filter(|it| it.zone.as_deref() == Some(zone)).count();
    let zone = zone.or(ZONES.into_iter().min_by_key(count)).unwrap_or_default();
    let data = |name: &str| -> PathBuf { dir.join("data").join(name) };
    let name = (1..)
        .map(|number| match role {
            Role::Db => format!("db-{number}"),
            Role::Storage => format!("store-{zone}{number}"),
            Role::Meta => "meta".to_owned(),
        })
        // A removed storage node's name stays marked as drained, and its log shows that it was used.
        .find(|name| {
            let retired = role == Role::Storage && crate::process::log_file(dir, name).exists();
            cluster.node(name).is_err() && !retired
        })
        .expect("names never run out");
    let last = last_port(cluster);
    let port = |offset| last.checked_add(offset).map(Address::loopback).context("out of ports");
    let node = Node {
        zone: (role != Role::Meta).then(|| zone.to_owned()),
        last_resort: false,
        listen: port(1)?,
        advertise: None,
        http: None,
        sql: (role == Role::Db).then_some(port(3)?),
        data: (role != Role::Db).then(|| data(&name)),
        name,
        role,
    };
    cluster.nodes.push(node.clone());
    Ok(node)
}

fn last_port(cluster: &Cluster) -> u16 {
    let of_gateway = cluster.gateway.iter().flat_map(Gateway::addresses);
    let addresses = cluster.nodes.iter().flat_map(Node::addresses).chain(of_gateway);
    addresses.map(|it| it.port).max().unwrap_or(0)
}

fn first_port(cluster: &Cluster) -> u16 {
    cluster.nodes.iter().flat_map(Node::addresses).map(|it| it.port).min().unwrap_or(0)
}

/// SQL ports come first, so that the first port given is the first one in the connection string.
fn number_ports(cluster: &mut Cluster, first: u16) -> anyhow::Result<()> {
    let needed = cluster.nodes.iter().flat_map(Node::addresses).count();
    ensure!(
        usize::from(first) + needed <= 1 << 16,
        "the cluster needs {needed} ports; lower --port"
    );
    let mut ports = (first..=u16::MAX).map(Address::loopback);
    for node in cluster.nodes.iter_mut().filter(|node| node.role == Role::Db) {
        node.sql = ports.next();
    }
    for (node, listen) in cluster.nodes.iter_mut().zip(ports.step_by(2)) {
        node.listen = listen;
    }
    Ok(())
}
