//! The subcommands. `docs/reference/scripting.md` lists those that scripts rely on.

mod admin;
mod audit;
mod backup;
mod certs;
mod clients;
mod demo;
mod import;
mod local;
mod offline;
#[cfg(test)]
mod option_tests;
mod region;
mod running;
mod switchover;
mod verify;

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::ensure;
use clap::error::{ContextKind, ErrorKind};
use clap::{Parser, Subcommand};

use crate::config::certificates::issue::Life;
use crate::config::gateway::GatewayFlags;
use crate::config::{Cluster, DbFlags, Locate, MetaFlags, Role, StorageFlags};
use crate::node;
use crate::status::Observer;

/// A relational database that ships only its log. Clients speak PostgreSQL.
#[derive(Parser)]
#[command(name = "ledgerline", version = crate::version::DESCRIPTION.as_str())]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
pub enum Command {
    /// Watch a cluster under load in the console, break it, and see it heal
    Demo(demo::Args),
    /// Create a cluster on this machine, or restart the one in the folder
    Up {
        #[arg(long)]
        dir: PathBuf,
        /// Return once a commit would succeed, and leave the cluster running
        #[arg(long)]
        detach: bool,
        #[command(flatten)]
        shape: local::Shape,
    },
    /// Stop every process of a local cluster, and keep its data
    Down {
        #[arg(long)]
        dir: PathBuf,
    },
    /// Start a node of a local cluster, on whatever its data folder now holds
    Start {
        name: String,
        #[arg(long)]
        dir: PathBuf,
    },
    /// Add a replica or a storage node to a local cluster, while it runs
    Add {
        #[arg(value_parser = ["replica", "storage"])]
        kind: String,
        /// [default: the one with the fewest]
        #[arg(long, value_parser = local::ZONES)]
        zone: Option<String>,
        #[arg(long)]
        dir: PathBuf,
    },
    /// Show the cluster's state, what is wrong, and what is being done about it
    Status {
        /// Print JSON, for scripts
        #[arg(long)]
        json: bool,
        /// List every storage node, however many there are
        #[arg(long)]
        all: bool,
        /// Wait up to this long for the cluster to be healthy, and fail if it is not
        #[arg(long, value_name = "SECONDS")]
        wait: Option<u32>,
        #[command(flatten)]
        cluster: Locate,
    },
    /// Open a SQL prompt on the writer
    Psql {
        #[command(flatten)]
        cluster: Locate,
        /// Passed on to psql, after `--`
        #[arg(last = true)]
        arguments: Vec<String>,
    },
    /// Load Farepath into any PostgreSQL-protocol server, drive it, and check the ledger
    Bench {
        #[command(flatten)]
        args: ledgerline_audit::bench::Args,
        #[command(flatten)]
        cluster: Locate,
    },
    /// Check the promises from outside, against what clients see while nodes fail
    #[command(subcommand)]
    Audit(audit::Command),
    /// Check, online, that every index equals its table and that every constraint is true
    Verify(Box<verify::Args>),
    /// Show what an archive can restore, and prove it
    Backups(backup::listing::Args),
    /// Make a new cluster from an archive, as it was at any moment
    Restore(Box<backup::restore::Args>),
    /// Open a writable volume in seconds, which shares an archive's pages until it changes them
    Clone(Box<backup::restore::NewVolumeFlags>),
    /// Keep a moment beyond the archive's retention, or list or drop those that are kept
    #[command(subcommand)]
    Snapshot(backup::snapshots::Command),
    /// Make a standby region the one that takes commits, and stop its source
    Promote(region::PromoteArgs),
    /// Have a region that has stopped for another follow that one, without a new copy
    Rejoin(region::RejoinArgs),
    /// Move a PostgreSQL database in while it stays in use
    Import(Box<import::Args>),
    /// Make a replica the writer
    Switchover {
        /// [default: the one that is furthest along]
        #[arg(long, value_name = "NAME")]
        to: Option<String>,
        #[command(flatten)]
        cluster: Locate,
    },
    /// Move every segment off a storage node
    Drain {
        name: String,
        /// Return at once, and let the move go on
        #[arg(long)]
        no_wait: bool,
        /// Let the node hold segments again
        #[arg(long, conflicts_with = "no_wait")]
        cancel: bool,
        #[command(flatten)]
        cluster: Locate,
    },
    /// Take a node out for good: a writer hands over first, and a storage node is drained first
    Remove {
        name: String,
        #[command(flatten)]
        cluster: Locate,
    },
    /// Move these storage nodes' names to the machines on which they have been started, and wait. The
    /// machines that had the names must never run them again, or acknowledged commits can be lost
    Adopt {
        #[arg(required = true)]
        names: Vec<String>,
        #[command(flatten)]
        cluster: Locate,
    },
    /// State that these nodes' disks lost nothing and were never replaced, so that the volume need not
    /// wait for more copies. If that is untrue, acknowledged commits can be lost
    Vouch {
        #[arg(required = true)]
        names: Vec<String>,
        #[command(flatten)]
        cluster: Locate,
    },
    /// State that these storage nodes' disks will never run again, so that nothing waits for
    /// them. For a node that runs on an empty directory, this means its former disk. It cannot be undone. If such a disk does run, acknowledged commits can be lost
    DeclareLost {
        #[arg(required = true)]
        names: Vec<String>,
        #[command(flatten)]
        cluster: Locate,
    },
    /// Accept that the commits which these storage nodes report are lost. The nodes then delete
    /// them, so copy their data folders first
    AcknowledgeLoss {
        #[arg(required = true)]
        names: Vec<String>,
        #[command(flatten)]
        cluster: Locate,
    },
    /// Open a volume whose disks hold only part of the log, so that it can be dumped. Transactions
    /// may then be half applied, and it cannot be undone, so copy every data folder first
    AcceptTear {
        /// The position that `status` names
        at: ledgerline_log::Lsn,
        #[command(flatten)]
        cluster: Locate,
    },
    /// State that the directory which is at the archive's path now is the archive, and not a bare
    /// mount point. Run it once, on a machine that has the mount
    InitArchive {
        /// Begin an archive in a directory that holds no backups of this cluster
        #[arg(long)]
        new: bool,
        #[command(flatten)]
        cluster: Locate,
    },
    /// Open a volume whose disks are older than its archive, without the commits that they lack
    OverruleArchive {
        /// The position that `status` names
        at: ledgerline_log::Lsn,
        #[command(flatten)]
        cluster: Locate,
    },
    /// Read a storage node's data folder, without a node and without changing it
    Inspect {
        folder: PathBuf,
        /// Check every block too, and fail if one is bad
        #[arg(long)]
        verify: bool,
        /// Print JSON, for scripts
        #[arg(long)]
        json: bool,
    },
    /// Fill an empty metadata store from the storage nodes' disks, with the cluster stopped
    RebuildMetadata {
        /// Every storage node's data folder, or a file of its `inspect --json` [default: the
        /// folders of the cluster's configuration]
        sources: Vec<PathBuf>,
        /// Storage nodes whose disks are gone for good. If such a disk returns, it is erased
        #[arg(long, value_name = "NAME", value_delimiter = ',')]
        lost: Vec<String>,
        /// Vouch that the lost nodes, though more than a zone and a node, made no commits while
        /// the others were away. If they did, those commits are lost
        #[arg(long, requires = "lost")]
        stopped_together: bool,
        /// Vouch that the disks given have every commit, however many are lost. If they have not,
        /// commits are lost, and perhaps parts of transactions
        #[arg(long, requires = "lost")]
        disks_suffice: bool,
        #[command(flatten)]
        cluster: Locate,
    },
    /// Make a cluster's certificates, password and console token, or renew or revoke a certificate
    Certs {
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        /// Names and addresses by which clients reach database nodes, and nodes reach etcd. Those
        /// of an earlier certificate are kept
        #[arg(long, value_delimiter = ',')]
        hosts: Vec<String>,
        /// The certificate's life, as in 90d, or forever [default: that of the last one, or forever]
        #[arg(long, value_name = "TIME")]
        valid_for: Option<Life>,
        /// Issue a certificate for one machine, in DIR/machines/NAME, so that it can be revoked alone
        #[arg(long, value_name = "NAME", value_parser = certs::machine_name)]
        machine: Option<String>,
        /// Issue a certificate for one gateway, in DIR/gateways/NAME. --hosts then names that gateway
        #[arg(long, value_name = "NAME", value_parser = certs::machine_name, conflicts_with = "machine")]
        gateway: Option<String>,
        /// Add the certificates in these files to DIR/revoked.crl, and issue none
        #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["hosts", "valid_for", "machine", "gateway"])]
        revoke: Vec<PathBuf>,
    },
    /// Run one node of a configuration file
    Node {
        name: String,
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Carry an application's connections over a few links, and keep them open through a failover
    Gateway(GatewayFlags),
    /// Run a database node, which is a replica until it has to be the writer
    Db(DbFlags),
    /// Run a storage node
    Storage(StorageFlags),
    /// Run the embedded metadata store. Real clusters use etcd
    Meta(MetaFlags),
}

/// A wrong flag gets one line, in place of clap's several paragraphs.
pub fn parse() -> Command {
    let error = match Cli::try_parse() {
        Ok(cli) => return cli.command,
        Err(error) => error,
    };
    if !error.use_stderr() || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand {
        error.exit();
    }
    let text = error.to_string();
    let problem: Vec<_> = text.lines().take_while(|line| !line.is_empty()).map(str::trim).collect();
    let meant = [ContextKind::SuggestedArg, ContextKind::SuggestedSubcommand];
    match meant.into_iter().find_map(|kind| error.get(kind)) {
        Some(meant) => eprintln!("{}; did you mean {meant}?", problem.join(" ")),
        None => eprintln!("{}; see --help", problem.join(" ")),
    }
    std::process::exit(2)
}

pub fn run(command: Command) -> anyhow::Result<()> {
    let (cluster, node) = match command {
        Command::Db(flags) => flags.describe()?,
        Command::Storage(flags) => flags.describe()?,
        Command::Meta(flags) => flags.describe()?,
        Command::Gateway(flags) => return node::gateway::run(flags),
        Command::Node { name, config } => {
            crate::process::await_record()?;
            let cluster = Cluster::read(&config)?;
            if cluster.is_gateway(&name) {
                return node::gateway::run(cluster.gateway_flags()?);
            }
            let node = cluster.node(&name)?.clone();
            (cluster, node)
        }
        tool => return node::block_on(TOOL_THREADS, run_tool(tool)),
    };
    node::run(cluster, node)
}

/// Enough for `status` to shake hands with a thousand nodes in its two seconds.
const TOOL_THREADS: usize = 4;
const WAIT_POLL: Duration = Duration::from_millis(250);

async fn run_tool(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Demo(args) => demo::run(args).await,
        Command::Up { dir, detach, shape } => up(&dir, &shape, detach).await,
        Command::Down { dir } => local::down(&dir).await,
        Command::Start { name, dir } => local::start(&dir, &name).await,
        Command::Add { kind, zone, dir } => {
            let role = if kind == "replica" { Role::Db } else { Role::Storage };
            println!("{}", local::add(&dir, role, zone.as_deref()).await?);
            Ok(())
        }
        Command::Status { json, all, wait, cluster } => {
            status(&connect(cluster).await?, json, all, wait).await
        }
        Command::Psql { cluster, arguments } => {
            clients::psql(&observe(cluster).await?, &arguments).await
        }
        Command::Bench { args, cluster } => {
            let observer = if cluster.is_given() { Some(observe(cluster).await?) } else { None };
            clients::bench(args, observer).await
        }
        Command::Audit(command) => audit::run(command).await,
        Command::Verify(args) => verify::run(*args).await,
        Command::Import(args) => import::run(*args).await,
        Command::InitArchive { new, cluster } => {
            backup::init::run(&connect(cluster).await?, new).await
        }
        Command::Backups(args) => backup::listing::run(args).await,
        Command::Restore(args) => backup::restore::restore(*args).await,
        Command::Clone(flags) => backup::restore::clone(*flags).await,
        Command::Snapshot(command) => backup::snapshots::run(command).await,
        Command::Promote(args) => region::promote(args).await,
        Command::Rejoin(args) => region::rejoin(args).await,
        Command::Switchover { to, cluster } => {
            switchover::switchover(&connect(cluster).await?, to).await
        }
        Command::Drain { name, cancel: true, cluster, .. } => {
            admin::undrain(&observe(cluster).await?, &name).await
        }
        Command::Drain { name, no_wait, cluster, .. } => {
            admin::drain(&observe(cluster).await?, &name, !no_wait).await
        }
        Command::Remove { name, cluster } => admin::remove(&observe(cluster).await?, &name).await,
        Command::Adopt { names, cluster } => admin::adopt(&observe(cluster).await?, &names).await,
        Command::DeclareLost { names, cluster } => {
            admin::declare_lost(&observe(cluster).await?, &names).await
        }
        Command::Vouch { names, cluster } => admin::vouch(&observe(cluster).await?, &names).await,
        Command::AcknowledgeLoss { names, cluster } => {
            admin::acknowledge_loss(&observe(cluster).await?, &names).await
        }
        Command::OverruleArchive { at, cluster } => {
            admin::overrule_archive(&observe(cluster).await?, at).await
        }
        Command::AcceptTear { at, cluster } => {
            admin::accept_tear(&observe(cluster).await?, at).await
        }
        Command::Inspect { folder, verify, json } => offline::inspect(&folder, verify, json).await,
        Command::RebuildMetadata { sources, lost, stopped_together, disks_suffice, cluster } => {
            let observer = observe(cluster).await?;
            offline::rebuild_metadata(&observer, sources, &lost, stopped_together, disks_suffice)
                .await
        }
        Command::Certs { out, revoke, .. } if !revoke.is_empty() => certs::revoke(&out, &revoke),
        Command::Certs { out, hosts, valid_for, gateway: Some(name), .. } => {
            certs::issue_for_gateway(&out, &name, &hosts, valid_for)
        }
        Command::Certs { out, hosts, valid_for, machine, .. } => {
            certs::issue(&out, machine.as_deref(), &hosts, valid_for)
        }
        Command::Node { .. }
        | Command::Db(_)
        | Command::Storage(_)
        | Command::Meta(_)
        | Command::Gateway(_) => {
            unreachable!("nodes are not tools")
        }
    }
}

/// For a tool that acts on the cluster. A copied folder's addresses and secrets lead to the original.
pub async fn observe(locate: Locate) -> anyhow::Result<Observer> {
    let observer = connect(locate).await?;
    if observer.dir.is_some() {
        local::check_home(&observer, &observer.observe(false).await)?;
    }
    Ok(observer)
}

async fn connect(locate: Locate) -> anyhow::Result<Observer> {
    let (dir, file_dir) = (locate.dir.clone(), locate.local_folder_of_file());
    let cluster = locate.cluster()?;
    if let Some(dir) = file_dir.filter(|dir| !local::is_running_from(dir, &cluster)) {
        let observer = Observer::connect(cluster.clone(), Some(&dir))?;
        local::check_home(&observer, &observer.observe(false).await)?;
    }
    Observer::connect(cluster, dir.as_deref())
}

async fn status(
    observer: &Observer,
    json: bool,
    all: bool,
    wait: Option<u32>,
) -> anyhow::Result<()> {
    let deadline = Instant::now() + Duration::from_secs(wait.unwrap_or(0).into());
    let mut status = observer.observe(true).await;
    let is_warm = |status: &crate::status::Status| status.nodes.iter().all(|node| !node.warming);
    while !(status.health == crate::status::Health::Healthy && is_warm(&status))
        && Instant::now() < deadline
    {
        tokio::time::sleep(WAIT_POLL).await;
        status = observer.observe(true).await;
    }
    let status = status.without_series();
    let text = if json { serde_json::to_string_pretty(&status)? } else { status.render(all) };
    // A reader that has seen enough, such as `head`, is no error.
    writeln!(std::io::stdout(), "{text}").ok();
    // A cache that is still cold is no failure: a large one under a light load can take an hour to fill.
    ensure!(
        wait.is_none() || status.health == crate::status::Health::Healthy,
        "the cluster is not healthy"
    );
    Ok(())
}

async fn up(dir: &Path, shape: &local::Shape, detach: bool) -> anyhow::Result<()> {
    let start = async {
        let cluster = local::up(dir, shape).await?;
        let observer = Observer::connect(cluster.clone(), Some(dir))?;
        local::print_welcome(dir, &cluster, &observer.observe(false).await)?;
        anyhow::Ok(observer)
    };
    if detach {
        return start.await.map(drop);
    }
    let mut signals = node::Signals::watch()?;
    let run_in_foreground = async {
        let observer = start.await?;
        println!("\nCtrl-C stops the cluster.");
        local::print_events(&observer).await;
        Ok(())
    };
    tokio::select! {
        outcome = run_in_foreground => return outcome,
        _ = signals.next() => {}
    }
    local::down(dir).await
}
