//! A cluster that `ledgerline up` makes, handled through the commands of docs/reference/scripting.md.
//!
//! A failure panics, and prints the end of each node's log. Set `KEEP_CLUSTER=1` to keep the
//! cluster's folder too.

mod disks;
mod proxies;
mod restored;
mod switched;

use std::path::PathBuf;

use futures::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Command;
use tokio_postgres::Client;

use crate::client::connect;
use crate::etcd::Etcd;
use crate::network::Switch;
use crate::program::{binary, ledgerline, succeed, until};
use crate::site::Site;
use crate::status::{Node, Status};

/// Small unless a test says otherwise, so that many clusters fit one machine.
const DEFAULT_FLAGS: [(&str, &str); 3] =
    [("--journal-mb", "64"), ("--threads", "2"), ("--cache-mb", "256")];

pub struct Cluster {
    pub site: Site,
    pub dir: PathBuf,
    /// Finds the writer, wherever it is.
    pub dsn: String,
    /// If the test leaves its etcd alone.
    pub etcd: Option<Etcd>,
    /// Present once the nodes have been moved to one.
    switch: Option<Switch>,
}

/// Where a cluster keeps its metadata.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Store {
    Embedded,
    Etcd,
}

impl Cluster {
    /// `flags` are those of `up`. With `--gateway`, [`Self::dsn`] leads through that.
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
        let mut all_flags = flags.to_owned();
        for (flag, value) in DEFAULT_FLAGS.into_iter().filter(|(flag, _)| !flags.contains(flag)) {
            all_flags += &format!(" {flag} {value}");
        }
        Self::up_in(site.path("cluster"), site, &all_flags).await
    }

    /// Makes a cluster in `dir`, or restarts the one that is there, with exactly these flags.
    pub(crate) async fn up_in(dir: PathBuf, site: Site, flags: &str) -> Self {
        let mut cluster = Self::adopt(dir, site);
        cluster.run(&format!("up --detach --port {} {flags}", cluster.site.first_port)).await;
        let status = cluster.status().await;
        cluster.dsn = status.gateway.map_or(status.dsn, |gateway| gateway.dsn);
        cluster
    }

    /// Takes charge of the cluster that something else makes in `dir`, and stops it when dropped.
    pub fn adopt(dir: PathBuf, site: Site) -> Self {
        Self { dir, site, dsn: String::new(), etcd: None, switch: None }
    }

    /// A subcommand, with `--dir` added.
    pub fn command(&self, arguments: &str) -> Command {
        self.aim(ledgerline(arguments))
    }

    /// Points a subcommand at this cluster, and gives the nodes that it starts the site's disks.
    fn aim(&self, mut command: Command) -> Command {
        command.arg("--dir").arg(&self.dir).envs(crate::program::ENVIRONMENT);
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

    pub async fn until_healthy(&self) -> Status {
        self.until_status("the cluster is healthy", Status::is_healthy).await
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
            self.start_one(name.as_ref()).await;
        }
    }

    /// Starts them all at once, as machines that regain power would.
    pub async fn start_together(&self, names: &[impl AsRef<str>]) {
        join_all(names.iter().map(|name| self.start_one(name.as_ref()))).await;
    }

    async fn start_one(&self, name: &str) {
        let mut start = match &self.switch {
            Some(switch) => switch.command_beside(name, binary()),
            None => Command::new(binary()),
        };
        start.args(["start", name]);
        succeed(&mut self.aim(start)).await;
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
        if self.dir.exists() {
            self.command("down").as_std_mut().status().ok();
        }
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
