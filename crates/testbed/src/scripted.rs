//! `ledgerline-testbed cluster`: a [`Cluster`] for programs in other languages, such as the
//! measurements in `scripts/`.
//!
//! It reads one [`Action`] a line, as a JSON array of words, and prints a line when the cluster is up
//! and when each action is done. At the end of its input it stops the cluster, so none outlives its
//! script. One process serves all the actions, so that no start of a program delays a fault.

use std::path::PathBuf;

use anyhow::Context;
use clap::{Parser, ValueEnum};
use rustix::process::Signal;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::cluster::Cluster;
use crate::disk::{self, DiskFault};
use crate::etcd::Etcd;
use crate::network::Switch;
use crate::program::until;
use crate::site::Site;

#[derive(clap::Args)]
pub struct Args {
    /// The cluster's folder, which is kept. A cluster that is there already is restarted
    #[arg(long)]
    dir: PathBuf,
    #[arg(long, default_value_t = 5440)]
    port: u16,
    /// Keep metadata in an etcd of three members, whose data is not kept
    #[arg(long)]
    etcd: bool,
    /// Allow `unplug`. The caller must be in a network namespace of its own
    #[arg(long)]
    switch: bool,
    /// Allow `disk-fault`
    #[arg(long)]
    faulty_disks: bool,
    /// Passed on to `ledgerline up`, after `--`
    #[arg(last = true)]
    flags: Vec<String>,
}

#[derive(Parser)]
#[command(multicall = true)]
pub enum Action {
    /// Signal the nodes, without waiting for the effect
    Signal {
        signal: NodeSignal,
        nodes: Vec<String>,
    },
    /// Start the nodes, all at once
    Start {
        nodes: Vec<String>,
    },
    /// Delete the data folders of nodes that have been killed
    Wipe {
        nodes: Vec<String>,
    },
    /// Make the nodes' disks `slow`, `full`, `failing` or `tearing`
    DiskFault {
        fault: String,
        nodes: Vec<String>,
    },
    /// End every `disk-fault`
    MendDisks,
    /// Replace a stretch of a file with noise
    Overwrite {
        file: PathBuf,
        offset: u64,
        length: usize,
    },
    /// Pull the cables of these database nodes
    Unplug {
        nodes: Vec<String>,
    },
    Plug {
        nodes: Vec<String>,
    },
    /// Kill etcd's leader, and these nodes at the same moment
    KillEtcdLeader {
        nodes: Vec<String>,
    },
    /// Start the members of etcd that were killed
    MendEtcd,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum NodeSignal {
    Kill,
    Pause,
    Resume,
}

/// A cluster, with those of its faults that last until they are mended.
struct Session {
    disk_faults: Vec<DiskFault>,
    killed_etcd_members: Vec<usize>,
    cluster: Cluster,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let cluster = start(args).await;
    let mut session = Session { disk_faults: Vec::new(), killed_etcd_members: Vec::new(), cluster };
    println!("up");
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        let words: Vec<String> = serde_json::from_str(&line).context(line)?;
        session.perform(Action::try_parse_from(words)?).await?;
        println!("done");
    }
    Ok(())
}

async fn start(args: Args) -> Cluster {
    let site = Site::at(args.port);
    if args.faulty_disks {
        site.build_bad_disk_library().await;
    }
    let switch = if args.switch { Some(Switch::create().await) } else { None };
    let etcd_host = if args.switch { Switch::ADDRESS } else { "127.0.0.1" };
    let etcd = args.etcd.then(|| Etcd::start_at(etcd_host, &site, None));
    let mut flags = args.flags.join(" ");
    if let Some(etcd) = &etcd {
        flags += &format!(" --etcd {} --insecure", etcd.urls);
    }
    let mut cluster = Cluster::up_in(args.dir, site, &flags).await;
    cluster.etcd = etcd;
    if let Some(switch) = switch {
        cluster.move_to(switch).await;
    }
    cluster
}

impl Session {
    async fn perform(&mut self, action: Action) -> anyhow::Result<()> {
        match action {
            Action::Signal { signal, nodes } => self.signal(&nodes, signal),
            Action::Start { nodes } => self.cluster.start_together(&nodes).await,
            Action::Wipe { nodes } => {
                for name in nodes {
                    self.cluster.until_gone(&name).await;
                    disk::wipe(&self.cluster.data(&name)).await?;
                }
            }
            Action::DiskFault { fault, nodes } => {
                let faults = nodes.iter().map(|name| self.cluster.inject_disk_fault(name, &fault));
                self.disk_faults.extend(faults);
            }
            Action::MendDisks => self.disk_faults.clear(),
            Action::Overwrite { file, offset, length } => disk::overwrite(&file, offset, length)?,
            Action::Unplug { nodes } => {
                for name in nodes {
                    self.cluster.switch().unplug(&name).await;
                }
            }
            Action::Plug { nodes } => {
                for name in nodes {
                    self.cluster.switch().plug(&name).await;
                }
            }
            Action::KillEtcdLeader { nodes } => {
                let etcd = &*self.etcd()?;
                let leader = until("etcd has a leader", async || etcd.leader().await).await;
                self.signal(&nodes, NodeSignal::Kill);
                self.etcd()?.kill(leader).await;
                self.killed_etcd_members.push(leader);
            }
            Action::MendEtcd => {
                while let Some(member) = self.killed_etcd_members.pop() {
                    self.etcd()?.revive(member);
                }
            }
        }
        Ok(())
    }

    fn signal(&self, nodes: &[String], signal: NodeSignal) {
        let signal = match signal {
            NodeSignal::Kill => Signal::KILL,
            NodeSignal::Pause => Signal::STOP,
            NodeSignal::Resume => Signal::CONT,
        };
        for name in nodes {
            self.cluster.signal(name, signal);
        }
    }

    fn etcd(&mut self) -> anyhow::Result<&mut Etcd> {
        self.cluster.etcd.as_mut().context("the cluster has no etcd")
    }
}
