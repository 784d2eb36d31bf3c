//! Simulated machines that run storage nodes, with a leader to drive them.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use ledgerline_archive::Settings;
use ledgerline_meta::embedded;
use ledgerline_simhost::{Machine, Sim};
use ledgerline_storage::{Config, Limits, StartError};

use crate::leader::{Leader, node_name};

pub const META: &str = "meta:1";

pub struct Fleet {
    pub sim: Sim,
    pub machines: Vec<Machine>,
    /// These two are for the nodes that are started from now on.
    pub limits: Limits,
    pub archive: Option<Settings>,
    leader: Leader,
}

impl Deref for Fleet {
    type Target = Leader;

    fn deref(&self) -> &Leader {
        &self.leader
    }
}

impl DerefMut for Fleet {
    fn deref_mut(&mut self) -> &mut Leader {
        &mut self.leader
    }
}

pub fn config(name: &str, address: &str) -> Config {
    Config {
        name: name.into(),
        zone: "a".into(),
        listen: address.into(),
        advertise: address.into(),
        http_address: None,
        own_store: None,
        machine: Default::default(),
        limits: usual_limits(),
        archive: None,
        origins: None,
    }
}

fn usual_limits() -> Limits {
    Limits { journal_bytes: 128 << 10, ..Limits::tiny() }
}

pub fn serve_metadata(sim: &Sim, name: &str) {
    let process = sim.machine(name).start();
    embedded::serve(&process.host(), process.disk(), &format!("{name}:1")).unwrap();
}

pub async fn start_as(machine: &Machine, name: &str, meta: &str) -> Result<(), StartError> {
    start_with(machine, name, meta, usual_limits(), None).await
}

async fn start_with(
    machine: &Machine,
    name: &str,
    meta: &str,
    limits: Limits,
    archive: Option<Settings>,
) -> Result<(), StartError> {
    let process = machine.start();
    let meta = Arc::new(embedded::Client::new(&process.host(), meta));
    let config = Config { limits, archive, ..config(name, &format!("{}:1", machine.name())) };
    ledgerline_storage::start(process.host(), process.disk(), meta, config).await.map(drop)
}

/// Runs `test` on a fleet of `nodes` in epoch 1.
pub fn simulate(seed: u64, nodes: usize, test: impl AsyncFnOnce(&mut Fleet)) {
    let sim = Sim::new(seed);
    sim.run(async {
        serve_metadata(&sim, "meta");
        let machines: Vec<_> = (0..nodes).map(|node| sim.machine(&node_name(node))).collect();
        for machine in &machines {
            start_as(machine, machine.name(), META).await.unwrap();
        }
        let host = sim.machine("leader").start().host();
        let meta = Arc::new(embedded::Client::new(&host, META));
        let leader = Leader::open(host, meta, nodes, sim.rng()).await;
        let (limits, archive) = (usual_limits(), None);
        test(&mut Fleet { sim: sim.clone(), machines, limits, archive, leader }).await;
    });
    sim.shut_down();
}

impl Fleet {
    /// Starts the node on whatever its disk holds, and does not admit it.
    pub async fn start(&mut self, node: usize) {
        let (limits, archive) = (self.limits.clone(), self.archive.clone());
        start_with(&self.machines[node], &node_name(node), META, limits, archive).await.unwrap();
        self.meet_again(node).await;
    }

    pub async fn start_and_admit(&mut self, node: usize) {
        self.start(node).await;
        self.assign(node).await;
    }

    /// Of the node's present process.
    pub fn metric(&self, node: usize, name: &str) -> u64 {
        let text = self.machines[node].process().unwrap().host().metrics.render();
        let samples =
            text.lines().filter_map(|line| line.strip_prefix("ledgerline_")?.split_once(' '));
        let mut named = samples.filter(|(series, _)| series.trim_end_matches("_total") == name);
        named.next().unwrap().1.parse().unwrap()
    }

    /// The names of the node's files that contain `part`.
    pub fn files(&self, node: usize, part: &str) -> Vec<String> {
        let names = self.machines[node].drive().files().into_iter().map(|(name, _)| name);
        names.filter(|name| name.contains(part)).collect()
    }

    /// Waits until all that is durable has left the node's journal.
    pub async fn until_flushed(&mut self, node: usize) {
        self.fresh_ack(node).await;
        let flushed = || (self.metric(node, "storage_journal_used_bytes") == 0).then_some(());
        self.until("a flush", || {}, flushed).await;
    }
}
