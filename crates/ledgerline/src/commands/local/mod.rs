//! A whole cluster on one machine, in one folder: `up`, `down`, `start` and `add`.
//!
//! The folder holds `cluster.toml`, `secrets/`, `data/NAME/`, `logs/NAME.log` and `run/NAME.pid`.

mod gateway;
mod plan;

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use ledgerline_protocol::origin::Origin;
use rustix::process::Signal;
use tokio::time::sleep;

pub use plan::{Shape, ZONES};

use super::backup::init;
use crate::config::gateway::LOCAL_NAME;
use crate::config::{Cluster, LOCAL_FILE, Node, Role};
use crate::process::{Process, State, exit_reason};
use crate::status::control::{ControlReply, ControlRequest};
use crate::status::{Health, NodeRole, Observer, Status, unix_ms};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A node has this long to stop before SIGKILL. Nodes are made to crash, so that costs nothing but
/// an unfinished log line.
const STOP_GRACE: Duration = Duration::from_secs(2);
/// The writer gives up on its clients and on the archive sooner than this.
const CLOSE_LIMIT: Duration = Duration::from_secs(15);
/// A killed process stays until its last fsync returns.
const EXIT_LIMIT: Duration = Duration::from_secs(60);
/// Once commits work, `up` waits this much longer for the other nodes, and for the archive's first survey.
const STRAGGLER_GRACE: Duration = Duration::from_secs(5);
/// The first database node starts alone, so that the first port is normally the writer's.
const HEAD_START: Duration = Duration::from_secs(3);
const EXPLAIN_EVERY: Duration = Duration::from_secs(10);
/// How long `start` watches a new process for an early end.
const START_WATCH: Duration = Duration::from_secs(3);

/// Keeps two commands from starting the same node, or rewriting the file, at once.
fn lock(dir: &Path) -> anyhow::Result<File> {
    let folder = File::open(dir).with_context(|| dir.display().to_string())?;
    folder.lock()?;
    Ok(folder)
}

/// Starts every node that is not running, and returns once a commit would succeed.
pub async fn up(dir: &Path, shape: &Shape) -> anyhow::Result<Cluster> {
    let dir = &std::path::absolute(dir)?;
    let cluster = prepare(dir, || shape.plan(dir)).await?;
    let mut launch =
        Launch { names_archive: shape.archive_flags.names_url(), ..Launch::new(dir, &cluster) };
    let opened = async {
        launch.wait_until_open().await?;
        gateway::start(dir, &cluster).await
    };
    if let Err(error) = opened.await {
        stop(launch.started.into_values().collect(), Signal::INT).await?;
        return Err(error);
    }
    Ok(cluster)
}

/// Makes the folder of a cluster that is to be restored, and starts nothing.
pub async fn prepare_restore(
    dir: &Path,
    shape: &Shape,
    origin: &Origin,
    read_only: bool,
) -> anyhow::Result<Cluster> {
    let dir = &std::path::absolute(dir)?;
    prepare(dir, || shape.plan_restore(dir, origin, read_only)).await
}

/// Makes a restored cluster an ordinary one.
pub fn finish_restore(dir: &Path) -> anyhow::Result<()> {
    let _locked = lock(dir)?;
    Cluster { origin: None, ..Cluster::read_local(dir)? }.write(&dir.join(LOCAL_FILE))
}

async fn prepare(
    dir: &Path,
    plan: impl FnOnce() -> anyhow::Result<Cluster>,
) -> anyhow::Result<Cluster> {
    let created = std::fs::DirBuilder::new().recursive(true).mode(0o700).create(dir);
    created.with_context(|| format!("cannot make {}", dir.display()))?;
    let _locked = lock(dir)?;
    let cluster = plan()?;
    for node in &cluster.nodes {
        if !is_running(dir, node).await? {
            check_ports(node).context(
                "choose other ports with --port; for a copy of a cluster, first see \"Copying a \
                 cluster\" in docs/operate/disks-and-machines.md",
            )?;
        }
    }
    plan::save(&cluster, dir)
}

pub struct Launch<'a> {
    dir: &'a Path,
    cluster: &'a Cluster,
    started: BTreeMap<&'a str, Process>,
    /// Started here, and ended already.
    lost: Vec<&'a Node>,
    /// The command was given `--archive`.
    names_archive: bool,
}

impl<'a> Launch<'a> {
    pub fn new(dir: &'a Path, cluster: &'a Cluster) -> Self {
        Self { dir, cluster, started: BTreeMap::new(), lost: Vec::new(), names_archive: false }
    }

    pub fn start_role(&mut self, role: Role) -> anyhow::Result<()> {
        self.start(|node| node.role == role)
    }

    fn start_missing(&mut self, with_replicas: bool) -> anyhow::Result<()> {
        let first = self.cluster.with_role(Role::Db).next().map(|node| &node.name);
        self.start(|node| with_replicas || node.role != Role::Db || Some(&node.name) == first)
    }

    /// Starts each node at most once. One that was just killed may still have looked alive at first.
    fn start(&mut self, is_due: impl Fn(&Node) -> bool) -> anyhow::Result<()> {
        let _locked = lock(self.dir)?;
        for node in self.cluster.nodes.iter().filter(|node| is_due(node)) {
            let name = node.name.as_str();
            if !self.started.contains_key(name) && Process::find(self.dir, name).is_none() {
                self.started.insert(name, Process::spawn(self.dir, name)?);
            }
        }
        Ok(())
    }

    /// Runs a step that needs every node which has been started, and fails if one ends.
    pub async fn watching(
        &self,
        step: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        let first_loss = async {
            loop {
                if let Some((name, _)) = self.started.iter().find(|it| it.1.state() == State::Gone)
                {
                    return exit_reason(self.dir, name);
                }
                sleep(10 * POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            outcome = step => outcome,
            reason = first_loss => bail!(reason),
        }
    }

    /// Fails if too many have ended for the cluster ever to take a commit.
    fn note_losses(&mut self) -> anyhow::Result<()> {
        for node in &self.cluster.nodes {
            let gone = self.started.get(&*node.name).is_some_and(|it| it.state() == State::Gone);
            if !gone || self.lost.iter().any(|lost| lost.name == node.name) {
                continue;
            }
            self.lost.push(node);
            let lost = self.lost.iter().filter(|lost| lost.role == node.role).count();
            let left = self.cluster.with_role(node.role).count() - lost;
            let needed = if node.role == Role::Storage {
                ledgerline_protocol::layout::WRITE_QUORUM
            } else {
                1
            };
            ensure!(left >= needed, exit_reason(self.dir, &node.name));
            eprintln!("warning: {}", exit_reason(self.dir, &node.name));
        }
        Ok(())
    }

    /// Starts the other nodes, and waits until a commit would succeed, or on a read-only node a query.
    pub async fn wait_until_open(&mut self) -> anyhow::Result<()> {
        self.start_missing(false)?;
        let observer = Observer::connect(self.cluster.clone(), Some(self.dir))?;
        let began = Instant::now();
        let (mut explained, mut writable_since) = (began, None);
        let mut is_archive_settled = false;
        loop {
            let status = observer.observe(false).await;
            if !is_archive_settled {
                // The cluster can run without its archive, and `status` goes on saying what is wrong.
                let outcome = init::for_up(&observer, self.dir, self.names_archive).await;
                is_archive_settled =
                    outcome.inspect_err(|error| eprintln!("warning: {error:#}")).unwrap_or(true);
            }
            self.note_losses()?;
            self.start_missing(
                status.writable || status.region.is_some() || began.elapsed() > HEAD_START,
            )?;
            if status.health != Health::Unavailable {
                let settled = status.nodes.iter().all(|node| {
                    node.trouble.is_none() || self.lost.iter().any(|lost| lost.name == node.name)
                });
                if settled && !status.awaits_archive()
                    || writable_since.get_or_insert_with(Instant::now).elapsed() > STRAGGLER_GRACE
                {
                    return Ok(());
                }
            } else if explained.elapsed() > EXPLAIN_EVERY {
                status.problems.iter().for_each(|problem| eprintln!("waiting: {problem}"));
                explained = Instant::now();
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// Waits out a process that is dying, since it still holds its ports and its folder.
async fn is_running(dir: &Path, node: &Node) -> anyhow::Result<bool> {
    let Some(process) = Process::find(dir, &node.name) else { return Ok(false) };
    if process.state() == State::Running {
        return Ok(true);
    }
    ensure!(all_gone(&[process], EXIT_LIMIT).await, "process {} will not end", process.pid);
    Ok(false)
}

fn check_ports(node: &Node) -> std::io::Result<()> {
    node.addresses().try_for_each(|it| ledgerline_host::real::bind(&it.to_string()).map(drop))
}

async fn all_gone(processes: &[Process], limit: Duration) -> bool {
    let deadline = Instant::now() + limit;
    while processes.iter().any(|process| process.state() != State::Gone) {
        if Instant::now() > deadline {
            return false;
        }
        sleep(POLL_INTERVAL).await;
    }
    true
}

pub async fn stop(processes: Vec<Process>, first: Signal) -> anyhow::Result<()> {
    for (signal, limit) in [(first, STOP_GRACE), (Signal::KILL, EXIT_LIMIT)] {
        for process in &processes {
            process.signal(signal);
            process.signal(Signal::CONT);
        }
        if all_gone(&processes, limit).await {
            return Ok(());
        }
    }
    bail!("some processes have not ended, even on SIGKILL; a disk may be stuck")
}

/// Fails if the nodes that were seen belong to another folder, as they do for a copy of theirs.
pub fn check_home(observer: &Observer, status: &Status) -> anyhow::Result<()> {
    if let Some(dir) = &observer.dir
        && let Some(other) = status.other_home.clone().or_else(|| original(dir, &observer.cluster))
    {
        bail!("the cluster in {other} runs at the addresses of {}", dir.display());
    }
    Ok(())
}

/// The folder that `dir` is a copy of, if its processes hold this cluster's ports. They need not answer.
fn original(dir: &Path, cluster: &Cluster) -> Option<String> {
    let home =
        |node: &Node| Process::other_home(dir, &node.name).filter(|_| check_ports(node).is_err());
    cluster.nodes.iter().find_map(home)
}

/// Whether some node runs that was started from this very folder.
pub fn is_running_from(dir: &Path, cluster: &Cluster) -> bool {
    cluster.nodes.iter().any(|node| Process::find(dir, &node.name).is_some())
}

pub fn processes(dir: &Path) -> anyhow::Result<Vec<Process>> {
    let cluster = Cluster::read_local(dir)?;
    let gateway = Some(LOCAL_NAME).filter(|name| cluster.is_gateway(name));
    let names = cluster.nodes.iter().map(|node| node.name.as_str()).chain(gateway);
    Ok(names.filter_map(|name| Process::find(dir, name)).collect())
}

pub async fn down(dir: &Path) -> anyhow::Result<()> {
    down_except(dir, &[]).await
}

pub async fn down_except(dir: &Path, spared: &[Process]) -> anyhow::Result<()> {
    // This explains a folder that holds no cluster better than the lock would.
    Cluster::read_local(dir)?;
    let _locked = lock(dir)?;
    let cluster = Cluster::read_local(dir)?;
    let databases = cluster.with_role(Role::Db).filter_map(|node| Process::find(dir, &node.name));
    let databases: Vec<_> = databases.collect();
    let processes = processes(dir)?.into_iter().filter(|process| !spared.contains(process));
    // The writer goes first, while storage can still take the positions of its sequences.
    let (first, rest): (Vec<_>, Vec<_>) =
        processes.partition(|process| databases.contains(process));
    if !(first.is_empty() && rest.is_empty())
        && spared.is_empty()
        && cluster.archive.is_some()
        && cluster.origin.is_none()
        && let Err(why) = close_writer(dir, &cluster).await
    {
        eprintln!("warning: the archive may lack the last commits until the next `up`: {why:#}");
    }
    // SIGINT rather than SIGTERM, as there is nobody to hand over to.
    let stopped = stop(first, Signal::INT).await;
    stop(rest, Signal::INT).await.and(stopped)
}

/// Has the writer take no more commits, and waits until the archive has those that it took.
async fn close_writer(dir: &Path, cluster: &Cluster) -> anyhow::Result<()> {
    let observer = Observer::connect(cluster.clone(), Some(dir))?;
    let status = observer.observe(false).await;
    let writer = status.writer().context("there is no writer")?;
    match observer.caller.call(&writer.address, &ControlRequest::Close, CLOSE_LIMIT).await {
        Some(ControlReply::Stopping) => Ok(()),
        Some(ControlReply::Refused(why)) => bail!(why),
        _ => bail!("{} did not answer", writer.name),
    }
}

/// Returns once the node answers, or has at least stayed alive for a while: it may be waiting for
/// the metadata store.
pub async fn start(dir: &Path, name: &str) -> anyhow::Result<()> {
    let cluster = Cluster::read_local(dir)?;
    if cluster.is_gateway(name) {
        return gateway::start(dir, &cluster).await;
    }
    let node = cluster.node(name)?;
    let locked = lock(dir)?;
    if is_running(dir, node).await? {
        // A SIGKILL sent just before this command may not have shown yet.
        sleep(10 * POLL_INTERVAL).await;
        ensure!(!is_running(dir, node).await?, "{name} is already running");
    }
    let process = Process::spawn(dir, name)?;
    drop(locked);
    let (observer, since) = (Observer::connect(cluster.clone(), Some(dir))?, Instant::now());
    while since.elapsed() < START_WATCH {
        let report = observer.report(node.advertised(), false).await;
        ensure!(process.state() == State::Running, exit_reason(dir, name));
        if report.is_some_and(|report| report.pid == process.pid) {
            break;
        }
        sleep(POLL_INTERVAL).await;
    }
    // A local cluster can be upgraded node by node, with no `up`.
    if let Err(error) = init::for_up(&observer, dir, false).await {
        eprintln!("warning: {error:#}");
    }
    Ok(())
}

/// Adds a node to the cluster's file, starts it, and returns its name.
pub async fn add(dir: &Path, role: Role, zone: Option<&str>) -> anyhow::Result<String> {
    let dir = &std::path::absolute(dir)?;
    let locked = lock(dir)?;
    let mut cluster = Cluster::read_local(dir)?;
    let node = plan::add(&mut cluster, dir, role, zone)?;
    check_ports(&node)?;
    cluster.write(&dir.join(LOCAL_FILE))?;
    drop(locked);
    start(dir, &node.name).await?;
    Ok(node.name)
}

/// Returns the cluster's file without a node, or why it cannot do without.
fn without(dir: &Path, name: &str) -> anyhow::Result<Cluster> {
    let mut cluster = Cluster::read_local(dir)?;
    cluster.nodes.retain(|node| node.name != name);
    ensure!(cluster.with_role(Role::Db).count() > 0, "{name} is the last database node");
    Ok(cluster)
}

/// Ends a node's process and takes it out of the cluster's file. Its data folder is left.
pub async fn forget(dir: &Path, name: &str) -> anyhow::Result<()> {
    let _locked = lock(dir)?;
    without(dir, name)?.write(&dir.join(LOCAL_FILE))?;
    stop(Process::find(dir, name).into_iter().collect(), Signal::TERM).await
}

pub fn print_welcome(dir: &Path, cluster: &Cluster, status: &Status) -> anyhow::Result<()> {
    let program = std::env::args().next().unwrap_or_else(|| "ledgerline".to_owned());
    let run = |command: &str| format!("{program} {command} --dir {}", dir.display());
    println!("Ledgerline is up: {}\n", status.headline);
    println!("  SQL prompt  {}", run("psql"));
    println!("  Drivers     {}", status.dsn.as_deref().unwrap_or_default());
    if let Some(gateway) = &status.gateway {
        println!("  Gateway     {}", gateway.dsn);
    }
    let writer = status.nodes.iter().find(|node| node.role == NodeRole::Writer);
    if let Some(url) = writer.and_then(|writer| writer.http.as_ref()) {
        println!("  Console     {url}#token={}", cluster.console_token()?);
    }
    println!("  State       {}", run("status"));
    if !status.read_only {
        println!("  Load        {}", run("bench"));
    }
    println!("  Stop        {}", run("down"));
    Ok(())
}

/// Prints the cluster's events as they happen, until none of its processes is left.
pub async fn print_events(observer: &Observer) {
    let mut printed = unix_ms();
    loop {
        sleep(Duration::from_secs(1)).await;
        let status = observer.observe(true).await;
        for event in status.events.iter().filter(|event| event.unix_ms > printed) {
            println!("{}: {}", event.node, event.text);
        }
        printed = status.events.last().map_or(printed, |event| event.unix_ms.max(printed));
        if status.nodes.iter().all(|node| node.pid.is_none()) {
            return;
        }
    }
}
