//! A cluster whose nodes are children of this process, set up as docs/operate/deploy.md describes.
//!
//! Unlike a [`crate::Cluster`], it notices a node that ends by itself, starts a node without waiting
//! for it, and has its proxies and write caches from the first start. The audit needs all three.

use std::fmt::Write;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;

use clap::value_parser;
use rand::Rng;
use rustix::process::{Pid, Signal, kill_process};
use tokio::net::TcpListener;
use tokio::process::{Child, Command};
use tokio::task::JoinSet;

use crate::disk::write_cache;
use crate::disk::write_cache::Mounted;
use crate::network::{Network, Nodes};
use crate::program::{binary, try_run};
use crate::status::Status;
use crate::{disk, etcd};

pub const ZONES: [&str; 3] = ["a", "b", "c"];
/// A node's own, the one for HTTP (or for etcd's peers), the one for SQL, and its proxy's.
const PORTS_PER_NODE: u16 = 4;
/// Where the data folders are mounted, for power cuts.
const CACHED: &str = "cached";
const LAST_LINES: usize = 60;
const CONFIGURATION: &str = "cluster.toml";
/// The shape of the cluster.
#[derive(clap::Args)]
pub struct Options {
    /// The first of the loopback ports to use: four for each node
    #[arg(long, default_value_t = 6440, value_parser = value_parser!(u16).range(1..=60_000))]
    port: u16,
    #[arg(long, default_value_t = 9, value_parser = value_parser!(u16).range(6..=300))]
    storage_nodes: u16,
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u16).range(1..=15))]
    replicas: u16,
    /// Keep metadata in an etcd of one member, not in the embedded store
    #[arg(long)]
    etcd: bool,
    /// Make every kill a power cut, which drops unsynced writes. Needs FUSE, and leaves etcd out
    #[arg(long)]
    power_cuts: bool,
    /// This and the rest go into the cluster's configuration file
    #[arg(long, default_value = "auto", value_parser = ["auto", "direct", "relays"])]
    fan_out: String,
    #[arg(long, default_value_t = 400)]
    groups: u32,
    /// How many groups are filled at a time [default: all, so that every batch is spread widely]
    #[arg(long)]
    stripe_groups: Option<u32>,
    #[arg(long, default_value_t = 256)]
    cache_mb: u32,
    #[arg(long)]
    client_memory_mb: Option<u32>,
    #[arg(long, default_value_t = 64)]
    journal_mb: u32,
    #[arg(long, default_value_t = 2)]
    threads: u16,
    #[arg(long, default_value_t = 3)]
    repair_grace_s: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Db,
    Storage,
    Meta,
    Etcd,
}

pub struct Node {
    pub name: String,
    pub role: Role,
    pub zone: Option<usize>,
    port: u16,
    process: Option<Child>,
    write_cache: Option<Mounted>,
}

impl Node {
    pub fn sql_address(&self) -> String {
        format!("127.0.0.1:{}", self.port + 2)
    }
}

pub struct SupervisedCluster {
    dir: PathBuf,
    pub nodes: Vec<Node>,
    pub network: Arc<Network>,
    _proxies: JoinSet<()>,
}

impl SupervisedCluster {
    /// Makes the cluster's files and proxies, and starts no node.
    pub async fn create(dir: &Path, options: &Options, archive: Option<&str>) -> io::Result<Self> {
        let zone = |at: u16| usize::from(at) % ZONES.len();
        let databases =
            (0..=options.replicas).map(|at| (format!("db-{}", at + 1), Role::Db, Some(zone(at))));
        let stores = (0..options.storage_nodes).map(|at| {
            (format!("store-{}{}", ZONES[zone(at)], at / 3 + 1), Role::Storage, Some(zone(at)))
        });
        let meta = ("meta".to_owned(), if options.etcd { Role::Etcd } else { Role::Meta }, None);
        let ports = (options.port..).step_by(PORTS_PER_NODE.into());
        let node = |((name, role, zone), port)| Node {
            name,
            role,
            zone,
            port,
            process: None,
            write_cache: None,
        };
        let mut nodes: Vec<_> =
            databases.chain(stores).chain([meta]).zip(ports).map(node).collect();

        let (network, mut proxies) = (Arc::<Network>::default(), JoinSet::new());
        for (at, node) in nodes.iter().enumerate() {
            let listener = TcpListener::bind(("127.0.0.1", node.port + 3)).await?;
            proxies.spawn(network.clone().serve(listener, at, node.port));
        }
        let dir = std::path::absolute(dir)?;
        std::fs::create_dir_all(dir.join("logs"))?;
        std::fs::create_dir_all(dir.join("data"))?;
        for node in nodes.iter_mut().filter(|node| matches!(node.role, Role::Storage | Role::Meta))
        {
            let [data, cached] = ["data", CACHED].map(|parent| dir.join(parent).join(&node.name));
            node.write_cache =
                options.power_cuts.then(|| write_cache::mount(&data, &cached)).transpose()?;
        }
        let archive = archive.map(|url| format!("archive = '{url}'\n")).unwrap_or_default();
        std::fs::write(dir.join(CONFIGURATION), archive + &configuration(options, &nodes))?;
        try_run(Command::new(binary()).args(["certs", "--out"]).arg(dir.join("secrets"))).await?;
        Ok(Self { dir, nodes, network, _proxies: proxies })
    }

    pub fn first_free_port(&self) -> u16 {
        self.nodes.iter().map(|node| node.port + PORTS_PER_NODE).max().unwrap_or_default()
    }

    pub fn select(&self, wanted: impl Fn(&Node) -> bool) -> Nodes {
        (0..self.nodes.len()).filter(|&at| wanted(&self.nodes[at])).collect()
    }

    /// Runs a subcommand on this cluster.
    pub fn tool(&self, arguments: &[&str]) -> Command {
        self.tool_with(CONFIGURATION, arguments)
    }

    fn tool_with(&self, configuration: &str, arguments: &[&str]) -> Command {
        let mut command = Command::new(binary());
        command.args(arguments).arg("--config").arg(self.dir.join(configuration));
        command.stdin(Stdio::null()).kill_on_drop(true);
        command
    }

    pub async fn status(&self) -> Status {
        let output = self.tool(&["status", "--json"]).output().await;
        output.ok().and_then(|it| serde_json::from_slice(&it.stdout).ok()).unwrap_or_default()
    }

    pub async fn writer(&self) -> Option<usize> {
        let writer = self.status().await.nodes.into_iter().find(|node| node.role == "writer")?;
        self.nodes.iter().position(|node| node.name == writer.name)
    }

    pub async fn is_recovering(&self) -> bool {
        self.has_trouble("recovering").await
    }

    pub async fn has_trouble(&self, trouble: &str) -> bool {
        self.status().await.nodes.iter().any(|node| node.trouble.as_deref() == Some(trouble))
    }

    pub fn start(&mut self, at: usize) -> io::Result<()> {
        self.start_with(CONFIGURATION, at)
    }

    /// The setting lasts until the node is next started.
    pub fn start_as_last_resort(&mut self, at: usize) -> io::Result<()> {
        const AMENDED: &str = "last-resort.toml";
        let entry = format!("name = '{}'\n", self.nodes[at].name);
        let usual = std::fs::read_to_string(self.dir.join(CONFIGURATION))?;
        let amended = usual.replace(&entry, &format!("{entry}last_resort = true\n"));
        std::fs::write(self.dir.join(AMENDED), amended)?;
        self.start_with(AMENDED, at)
    }

    fn start_with(&mut self, configuration: &str, at: usize) -> io::Result<()> {
        let Node { name, role, port, process: None, .. } = &self.nodes[at] else { return Ok(()) };
        let mut command = self.tool_with(configuration, &["node", name]);
        if *role == Role::Etcd {
            let url = |port| format!("http://127.0.0.1:{port}");
            command = etcd::member(&self.data(at), &url(*port), &url(port + 3), &url(port + 1));
        }
        self.nodes[at].write_cache.iter().try_for_each(Mounted::power_on)?;
        let log = File::options().create(true).append(true).open(log_of(&self.dir, name))?;
        // In a group of its own, so that Ctrl-C reaches only the audit.
        let process = command.stdout(Stdio::null()).stderr(log).process_group(0).spawn()?;
        process.id().inspect(|&id| self.network.started(at, id));
        self.nodes[at].process = Some(process);
        Ok(())
    }

    pub fn signal(&self, nodes: &Nodes, signal: Signal) {
        let ids = nodes.iter().filter_map(|&at| self.nodes[at].process.as_ref()?.id());
        // It fails only if the process has just ended.
        ids.filter_map(|id| Pid::from_raw(id as i32)).for_each(|id| _ = kill_process(id, signal));
    }

    /// Signals them all at once, and waits until they are gone.
    pub async fn stop(&mut self, nodes: &Nodes, signal: Signal) -> io::Result<()> {
        self.signal(nodes, signal);
        for &at in nodes {
            if let Some(mut process) = self.nodes[at].process.take() {
                process.wait().await?;
                self.nodes[at].write_cache.iter().try_for_each(Mounted::cut_power)?;
            }
        }
        Ok(())
    }

    /// The nodes that have ended by themselves since the last call. Prints how their logs end.
    pub fn crashed(&mut self) -> Vec<String> {
        let ended = |node: &mut Node| {
            let status = node.process.as_mut()?.try_wait().ok()??;
            node.process = None;
            node.write_cache.as_ref().map(Mounted::cut_power);
            let log = std::fs::read(log_of(&self.dir, &node.name)).unwrap_or_default();
            let exit_reason = exit_reason(&String::from_utf8_lossy(&log));
            eprintln!("{} has ended ({status}). From its log:\n{exit_reason}", node.name);
            Some(format!("{} ({status})", node.name))
        };
        self.nodes.iter_mut().filter_map(ended).collect()
    }

    fn data(&self, at: usize) -> PathBuf {
        self.dir.join("data").join(&self.nodes[at].name)
    }

    pub async fn wipe(&self, at: usize) -> io::Result<()> {
        disk::wipe(&self.data(at)).await
    }

    /// Copies a running node's folder, as a snapshot of its disk would.
    pub async fn back_up(&self, at: usize) -> io::Result<()> {
        let data = self.data(at);
        self.signal(&[at].into(), Signal::STOP);
        let copied = disk::back_up(&data, &data.with_extension("old")).await;
        self.signal(&[at].into(), Signal::CONT);
        copied
    }

    pub async fn restore(&self, at: usize) -> io::Result<()> {
        disk::restore(&self.data(at), &self.data(at).with_extension("old")).await
    }

    /// Flips bits in some of a stopped node's files.
    pub fn damage(&self, at: usize, random: &mut impl Rng) -> io::Result<()> {
        disk::flip_bits(&self.data(at), random)
    }

    /// Returns whether the running node had any.
    pub fn delete_former_disks(&self, at: usize) -> io::Result<bool> {
        let Node { name, write_cache, .. } = &self.nodes[at];
        let cached = write_cache.as_ref().map(|_| self.dir.join(CACHED).join(name));
        disk::delete_former_disks(&cached.unwrap_or_else(|| self.data(at)))
    }
}

fn log_of(dir: &Path, name: &str) -> PathBuf {
    dir.join(format!("logs/{name}.log"))
}

/// The end of a log. etcd may follow the cause of its crash with thousands of lines of stacks, so
/// those are cut short.
fn exit_reason(log: &str) -> String {
    let lines = Vec::from_iter(log.lines());
    let is_cause =
        |line: &&str| ["panic: ", "fatal error: ", "SIG"].iter().any(|it| line.starts_with(it));
    let cause = lines.iter().rposition(is_cause);
    let end = cause.map_or(lines.len(), |at| lines.len().min(at + LAST_LINES / 2));
    lines[end.saturating_sub(LAST_LINES)..end].join("\n")
}

fn configuration(options: &Options, nodes: &[Node]) -> String {
    let Options { groups, cache_mb, journal_mb, threads, fan_out, repair_grace_s, .. } = options;
    let mut settings = format!(
        "secrets = 'secrets'\ngroups = {groups}\ncache_mb = {cache_mb}\njournal_mb = {journal_mb}\n\
         threads = {threads}\nfan_out = '{fan_out}'\nrepair_grace_s = {repair_grace_s}\n"
    );
    _ = writeln!(settings, "stripe_groups = {}", options.stripe_groups.unwrap_or(*groups));
    if let Some(megabytes) = options.client_memory_mb {
        _ = writeln!(settings, "client_memory_mb = {megabytes}");
    }
    let (mut entries, data) = (String::new(), if options.power_cuts { CACHED } else { "data" });
    for node @ Node { name, role, zone, port, .. } in nodes {
        let (sql, proxy) = (node.sql_address(), port + 3);
        let details = match role {
            Role::Db => format!("role = 'db'\nsql = '{sql}'"),
            Role::Storage => format!("role = 'storage'\ndata = '{data}/{name}'"),
            Role::Meta => format!("role = 'meta'\ndata = '{data}/{name}'"),
            Role::Etcd => {
                _ = writeln!(settings, "etcd = ['http://127.0.0.1:{proxy}']");
                continue;
            }
        };
        let zone = zone.map(|zone| format!("zone = '{}'\n", ZONES[zone])).unwrap_or_default();
        _ = writeln!(
            entries,
            "\n[[node]]\nname = '{name}'\n{details}\n{zone}\
             listen = '127.0.0.1:{port}'\nadvertise = '127.0.0.1:{proxy}'"
        );
    }
    settings + &entries
}
