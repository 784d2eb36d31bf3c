//! A cluster of real processes, set up and handled only as docs/operations.md describes.

use std::fmt::Write;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;

use rand::Rng;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use tokio::net::TcpListener;
use tokio::process::{Child, Command};
use tokio::task::JoinSet;

use super::Args;
use super::network::{Network, Nodes};
use super::write_cache::{self, Mounted};

pub const ZONES: [&str; 3] = ["a", "b", "c"];
/// A node's own, the one for HTTP (or for etcd's peers), the one for SQL, and its proxy's.
const PORTS_PER_NODE: u16 = 4;
/// Where the data folders are mounted, for power cuts.
const CACHED: &str = "cached";
const DAMAGED_PLACES_PER_FILE: usize = 20;
const LAST_LINES: usize = 60;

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

/// The part of `status --json` that faults are aimed by.
#[derive(Default, Deserialize)]
pub struct Status {
    pub health: String,
    pub epoch: u64,
    pub dsn: Option<String>,
    pub problems: serde_json::Value,
    nodes: Vec<NodeStatus>,
}

#[derive(Deserialize)]
struct NodeStatus {
    name: String,
    role: String,
    trouble: Option<String>,
}

pub struct Cluster {
    binary: PathBuf,
    dir: PathBuf,
    pub nodes: Vec<Node>,
    pub network: Arc<Network>,
    _proxies: JoinSet<()>,
}

impl Cluster {
    /// Makes the cluster's files and proxies, and starts no node.
    pub async fn create(args: &Args) -> io::Result<Self> {
        let zone = |at: u16| usize::from(at) % ZONES.len();
        let databases =
            (0..=args.replicas).map(|at| (format!("db-{}", at + 1), Role::Db, Some(zone(at))));
        let stores = (0..args.storage_nodes).map(|at| {
            (format!("store-{}{}", ZONES[zone(at)], at / 3 + 1), Role::Storage, Some(zone(at)))
        });
        let meta = ("meta".to_owned(), if args.etcd { Role::Etcd } else { Role::Meta }, None);
        let ports = (args.port..).step_by(PORTS_PER_NODE.into());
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
        let (binary, dir) = (std::env::current_exe()?, std::path::absolute(&args.dir)?);
        std::fs::create_dir_all(dir.join("logs"))?;
        std::fs::create_dir_all(dir.join("data"))?;
        for node in nodes.iter_mut().filter(|node| matches!(node.role, Role::Storage | Role::Meta))
        {
            let [data, cached] = ["data", CACHED].map(|parent| dir.join(parent).join(&node.name));
            node.write_cache =
                args.power_cuts.then(|| write_cache::mount(&data, &cached)).transpose()?;
        }
        std::fs::write(dir.join("cluster.toml"), configuration(args, &nodes))?;
        succeed(Command::new(&binary).args(["certs", "--out"]).arg(dir.join("secrets"))).await?;
        Ok(Self { binary, dir, nodes, network, _proxies: proxies })
    }

    pub fn select(&self, wanted: impl Fn(&Node) -> bool) -> Nodes {
        (0..self.nodes.len()).filter(|&at| wanted(&self.nodes[at])).collect()
    }

    /// Runs a subcommand on this cluster.
    pub fn tool(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(arguments).arg("--config").arg(self.dir.join("cluster.toml"));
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
        let Node { name, role, port, process: None, .. } = &self.nodes[at] else { return Ok(()) };
        let mut command = self.tool(&["node", name]);
        if *role == Role::Etcd {
            let url = |port| format!("http://127.0.0.1:{port}");
            command = Command::new("etcd");
            command.arg("--data-dir").arg(self.data(at)).kill_on_drop(true);
            command.args([
                "--listen-client-urls",
                &url(*port),
                "--listen-peer-urls",
                &url(port + 1),
            ]);
            command.args(["--advertise-client-urls", &url(port + 3)]);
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
            let last_words = last_words(&String::from_utf8_lossy(&log));
            eprintln!("{} has ended ({status}). From its log:\n{last_words}", node.name);
            Some(format!("{} ({status})", node.name))
        };
        self.nodes.iter_mut().filter_map(ended).collect()
    }

    fn data(&self, at: usize) -> PathBuf {
        self.dir.join("data").join(&self.nodes[at].name)
    }

    pub async fn wipe(&self, at: usize) -> io::Result<()> {
        tokio::fs::remove_dir_all(self.data(at)).await
    }

    /// Copies a running node's folder, as a snapshot of its disk would.
    pub async fn back_up(&self, at: usize) -> io::Result<()> {
        let data = self.data(at);
        self.signal(&[at].into(), Signal::STOP);
        let copied =
            succeed(Command::new("cp").arg("-a").args([&data, &data.with_extension("old")])).await;
        self.signal(&[at].into(), Signal::CONT);
        copied
    }

    pub async fn restore(&self, at: usize) -> io::Result<()> {
        self.wipe(at).await?;
        std::fs::rename(self.data(at).with_extension("old"), self.data(at))
    }

    /// Flips bits in some of a stopped node's files.
    pub fn damage(&self, at: usize, random: &mut impl Rng) -> io::Result<()> {
        for entry in std::fs::read_dir(self.data(at))? {
            let file = File::options().read(true).write(true).open(entry?.path())?;
            let length = file.metadata()?.len();
            if length == 0 || random.random_ratio(1, 2) {
                continue;
            }
            for _ in 0..DAMAGED_PLACES_PER_FILE {
                let (mut byte, place) = ([0], random.random_range(0..length));
                file.read_exact_at(&mut byte, place)?;
                file.write_all_at(&[byte[0] ^ 1 << random.random_range(0..8)], place)?;
            }
        }
        Ok(())
    }
}

fn log_of(dir: &Path, name: &str) -> PathBuf {
    dir.join(format!("logs/{name}.log"))
}

/// The end of a log. etcd may follow the cause of its crash with thousands of lines of stacks, so
/// those are cut short.
fn last_words(log: &str) -> String {
    let lines = Vec::from_iter(log.lines());
    let is_cause =
        |line: &&str| ["panic: ", "fatal error: ", "SIG"].iter().any(|it| line.starts_with(it));
    let cause = lines.iter().rposition(is_cause);
    let end = cause.map_or(lines.len(), |at| lines.len().min(at + LAST_LINES / 2));
    lines[end.saturating_sub(LAST_LINES)..end].join("\n")
}

async fn succeed(command: &mut Command) -> io::Result<()> {
    let output = command.output().await?;
    if output.status.success() {
        return Ok(());
    }
    Err(io::Error::other(format!("{command:?}: {}", String::from_utf8_lossy(&output.stderr))))
}

fn configuration(args: &Args, nodes: &[Node]) -> String {
    let Args { groups, cache_mb, journal_mb, threads, fan_out, repair_grace_s, .. } = args;
    let mut settings = format!(
        "secrets = 'secrets'\ngroups = {groups}\ncache_mb = {cache_mb}\njournal_mb = {journal_mb}\n\
         threads = {threads}\nfan_out = '{fan_out}'\nrepair_grace_s = {repair_grace_s}\n"
    );
    let (mut entries, data) = (String::new(), if args.power_cuts { CACHED } else { "data" });
    for Node { name, role, zone, port, .. } in nodes {
        let (sql, proxy) = (port + 2, port + 3);
        let details = match role {
            Role::Db => format!("role = 'db'\nsql = '127.0.0.1:{sql}'"),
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
