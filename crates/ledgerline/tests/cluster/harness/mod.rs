//! A cluster made by `ledgerline up` in a temporary folder, and ways to hurt it.
//!
//! A failing test prints the end of each node's log. Set `KEEP_CLUSTER=1` to keep its folder too.

mod disks;
mod etcd;
mod load;
mod machine;
mod network;
mod postgres;

use std::path::{Path, PathBuf};
use std::process::{Output, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, kill_process};
use serde::Deserialize;
use tokio::process::Command;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

pub use etcd::Etcd;
pub use load::Load;
pub use machine::Site;
pub use postgres::Postgres;
pub use rustix::process::Signal;

pub const BINARY: &str = env!("CARGO_BIN_EXE_ledgerline");
/// Only a hang takes this long, even on two busy cores.
pub const PATIENCE: Duration = Duration::from_secs(180);
/// Small unless a test says otherwise, so that many clusters fit one machine.
const DEFAULT_FLAGS: [(&str, &str); 3] =
    [("--journal-mb", "64"), ("--threads", "2"), ("--cache-mb", "256")];

/// Polls until `condition` gives something, and fails the test if it never does.
pub async fn until<T>(what: &str, mut condition: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(found) = condition().await {
            return found;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Runs a program to its end.
pub async fn run(command: &mut Command) -> Output {
    let output = command.stdin(Stdio::null()).kill_on_drop(true).output();
    let output = tokio::time::timeout(PATIENCE, output).await;
    output
        .unwrap_or_else(|_| panic!("{command:?} hangs"))
        .unwrap_or_else(|error| panic!("{command:?}: {error}"))
}

/// Runs a program that must succeed, and returns what it printed.
pub async fn succeed(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = run(command).await;
    let (stdout, stderr) = (String::from_utf8_lossy(&stdout), String::from_utf8_lossy(&stderr));
    assert!(status.success(), "{command:?} failed:\n{stdout}{stderr}");
    stdout.into_owned()
}

/// Runs a program that must fail with one line, and returns that line.
pub async fn complaint(command: &mut Command) -> String {
    let output = run(command).await;
    let text = String::from_utf8_lossy(&output.stderr).into_owned();
    assert!(!output.status.success() && text.lines().count() == 1, "{command:?} said:\n{text}");
    text
}

/// The binary, with arguments that are separated by spaces.
pub fn ledgerline(arguments: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.args(arguments.split_whitespace());
    command
}

pub fn workload(file: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/farepath").join(file)
}

pub async fn connect(dsn: &str) -> Result<Client, tokio_postgres::Error> {
    let (client, connection) = tokio_postgres::connect(dsn, NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

/// A script's rows, as `psql -At` would print them.
pub async fn query(client: &Client, sql: &str) -> Result<String, tokio_postgres::Error> {
    let rows = client.simple_query(sql).await?.into_iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) => {
            Some((0..row.len()).map(|at| row.get(at).unwrap_or("")).collect::<Vec<_>>().join("|"))
        }
        _ => None,
    });
    Ok(rows.collect::<Vec<_>>().join("\n"))
}

/// `status --json`.
#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    pub health: String,
    pub epoch: u64,
    pub writable: bool,
    pub dsn: String,
    pub nodes: Vec<Node>,
    pub groups: Groups,
    pub problems: Vec<serde_json::Value>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub zone: Option<String>,
    pub up: bool,
    pub pid: Option<i32>,
    pub address: String,
    pub http: String,
    pub dsn: Option<String>,
    pub data_dir: Option<PathBuf>,
    pub segments: Option<u32>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Groups {
    pub total: u32,
    pub by_copies: std::collections::BTreeMap<String, u32>,
}

impl Status {
    pub fn node(&self, name: &str) -> &Node {
        self.nodes.iter().find(|node| node.name == name).expect("no such node")
    }

    pub fn complaints(&self) -> String {
        serde_json::to_string(&self.problems).unwrap()
    }

    pub fn with_role(&self, role: &str) -> Vec<&Node> {
        self.nodes.iter().filter(|node| node.role == role).collect()
    }

    pub fn writer(&self) -> &Node {
        self.with_role("writer").first().expect("there is no writer")
    }
}

pub struct Cluster {
    pub site: Site,
    pub dir: PathBuf,
    /// Finds the writer, wherever it is.
    pub dsn: String,
    /// If the test leaves its etcd alone.
    pub etcd: Option<Etcd>,
}

/// Where a cluster keeps its metadata.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Store {
    Embedded,
    Etcd,
}

impl Cluster {
    /// `flags` are those of `up`.
    pub async fn up(flags: &str) -> Self {
        Self::up_at(Site::reserve().await, flags).await
    }

    pub async fn up_on(store: Store, flags: &str) -> Self {
        if store == Store::Embedded {
            return Self::up(flags).await;
        }
        let site = Site::reserve().await;
        let etcd = Etcd::start(&site, None);
        let mut cluster = Self::up_at(site, &format!("--etcd {} {flags}", etcd.urls)).await;
        cluster.etcd = Some(etcd);
        cluster
    }

    pub async fn up_at(site: Site, flags: &str) -> Self {
        let mut cluster = Self { dir: site.path("cluster"), site, dsn: String::new(), etcd: None };
        let mut up =
            cluster.command(&format!("up --detach --port {} {flags}", cluster.site.first_port));
        for (flag, value) in DEFAULT_FLAGS.into_iter().filter(|(flag, _)| !flags.contains(flag)) {
            up.args([flag, value]);
        }
        succeed(&mut up).await;
        cluster.dsn = cluster.status().await.dsn;
        cluster
    }

    /// A subcommand, with `--dir` added.
    pub fn command(&self, arguments: &str) -> Command {
        let mut command = ledgerline(arguments);
        command.arg("--dir").arg(&self.dir);
        command.envs(self.site.bad_disk_library().map(|library| ("LD_PRELOAD", library)));
        command
    }

    pub async fn run(&self, arguments: &str) -> String {
        succeed(&mut self.command(arguments)).await
    }

    pub async fn status(&self) -> Status {
        serde_json::from_str(&self.run("status --json").await).unwrap()
    }

    pub async fn until_status(&self, what: &str, condition: impl Fn(&Status) -> bool) -> Status {
        until(what, async || Some(self.status().await).filter(&condition)).await
    }

    /// Every node is up, every replica fresh, and every group at six copies.
    pub async fn until_healthy(&self) -> Status {
        self.until_status("the cluster is healthy", |status| status.health == "healthy").await
    }

    /// A connection to the writer, once there is one.
    pub async fn writer(&self) -> Client {
        until("a writer accepts connections", async || connect(&self.dsn).await.ok()).await
    }

    /// A connection to one database node, once it accepts one.
    pub async fn session(&self, node: &Node) -> Client {
        until("the node accepts connections", async || connect(node.dsn.as_ref()?).await.ok()).await
    }

    /// Stock psql on the writer, stopping at the first error.
    pub fn psql(&self) -> Command {
        let mut psql = Command::new("psql");
        psql.args(["-XAtq", "-v", "ON_ERROR_STOP=1", &self.dsn]);
        psql
    }

    fn pid(&self, name: &str) -> Pid {
        let text = std::fs::read_to_string(self.dir.join(format!("run/{name}.pid"))).unwrap();
        Pid::from_raw(text.lines().next().unwrap().parse().unwrap()).unwrap()
    }

    /// `Signal::STOP` pauses a node, and `Signal::CONT` wakes it.
    pub fn signal(&self, name: &str, signal: Signal) {
        kill_process(self.pid(name), signal).unwrap();
    }

    /// `kill -9` of all of them at once. Returns when they have let go of their files.
    pub async fn kill(&self, names: &[impl AsRef<str>]) {
        names.iter().for_each(|name| self.signal(name.as_ref(), Signal::KILL));
        for name in names {
            self.until_gone(name.as_ref()).await;
        }
    }

    pub async fn until_gone(&self, name: &str) {
        let status = format!("/proc/{}/status", self.pid(name).as_raw_nonzero());
        // An orphan may stay a zombie. Its files are open until its last thread has ended, and a listing
        // of threads that are ending can miss some, so they are counted.
        let is_alive = |it: String| !(it.contains("State:\tZ") && it.contains("Threads:\t1\n"));
        let gone = || !std::fs::read_to_string(&status).is_ok_and(is_alive);
        until("the process is gone", async || gone().then_some(())).await;
    }

    pub async fn start(&self, names: &[impl AsRef<str>]) {
        for name in names {
            self.run(&format!("start {}", name.as_ref())).await;
        }
    }

    pub fn data(&self, name: &str) -> PathBuf {
        self.dir.join("data").join(name)
    }

    /// Kills the node, and loses its disk.
    pub async fn wipe(&self, name: &str) {
        self.kill(&[name]).await;
        std::fs::remove_dir_all(self.data(name)).unwrap();
    }

    pub async fn names(&self, wanted: impl Fn(&Node) -> bool) -> Vec<String> {
        self.status().await.nodes.into_iter().filter(wanted).map(|node| node.name).collect()
    }

    pub async fn storage_in(&self, zone: &str) -> Vec<String> {
        self.names(|node| node.role == "storage" && node.zone.as_deref() == Some(zone)).await
    }

    pub fn log(&self, name: &str) -> String {
        std::fs::read_to_string(self.dir.join(format!("logs/{name}.log"))).unwrap_or_default()
    }

    pub fn secret(&self, name: &str) -> String {
        std::fs::read_to_string(self.dir.join("secrets").join(name)).unwrap()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.command("down").as_std_mut().status().ok();
        if std::thread::panicking() {
            for log in std::fs::read_dir(self.dir.join("logs")).into_iter().flatten().flatten() {
                let text = std::fs::read_to_string(log.path()).unwrap_or_default();
                let lines: Vec<_> = text.lines().collect();
                eprintln!(
                    "--- {}\n{}",
                    log.path().display(),
                    lines[lines.len().saturating_sub(12)..].join("\n")
                );
            }
        }
    }
}

/// The status code and body of a GET, by curl with these extra arguments.
pub async fn http(url: &str, arguments: &[&str]) -> (u16, String) {
    let output = run(Command::new("curl")
        .args(["-s", "--noproxy", "*", "-w", "%{http_code}", url])
        .args(arguments))
    .await;
    let mut body = String::from_utf8_lossy(&output.stdout).into_owned();
    (body.split_off(body.len() - 3).parse().unwrap(), body)
}

/// A node's metric, named without its prefix.
pub async fn metric(node: &Node, name: &str) -> f64 {
    let (_, text) = http(&format!("{}metrics", node.http), &[]).await;
    let value = text.lines().find_map(|line| line.strip_prefix(&format!("ledgerline_{name} ")));
    value.unwrap_or_else(|| panic!("no {name} in:\n{text}")).parse().unwrap()
}
