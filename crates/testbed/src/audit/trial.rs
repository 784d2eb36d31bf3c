//! A cluster under recorded load, and the waits between its faults.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ledgerline_audit::client::Target;
use ledgerline_audit::history::{Event, HistoryWriter, SECOND};
use ledgerline_audit::record::Recorder;
use rand::Rng;
use rand::rngs::StdRng;
use rustix::process::Signal;
use tokio::time::sleep;

use super::faults::Fault;
use crate::Status;
use crate::network::Nodes;
use crate::supervised::SupervisedCluster;

/// Only a cluster that is stuck takes this long, even on two busy cores.
pub(super) const PATIENCE: Duration = Duration::from_secs(120);
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// More than all clients can have in flight, so that some were sent after the wait began.
const FRESH_COMMITS: u64 = 100;

pub(super) struct Trial {
    pub cluster: SupervisedCluster,
    pub recorder: Recorder,
    pub history: Arc<HistoryWriter>,
    pub random: StdRng,
    pub target: Target,
    pub neighbour_percent: u64,
    /// The nodes whose files have been damaged. No other may set a disk aside.
    pub damaged: Nodes,
}

impl Trial {
    pub async fn inject_all(&mut self, faults: &[Fault]) -> io::Result<()> {
        for &fault in faults {
            self.wait(1000..3000).await;
            self.announce(format!("== {fault:?}"));
            let is_bounded = fault.keeps_quorum() && self.cluster.status().await.is_healthy();
            let from = self.history.now();
            self.inject(fault).await?;
            if is_bounded {
                self.history.write(Event::QuorumKept { from, until: self.history.now() });
            }
            self.heal()?;
            self.until_commits().await?;
        }
        self.until_healthy().await?;
        self.wait(2000..3000).await;
        self.note_crashes();
        Ok(())
    }

    /// Mends the network, and wakes or starts every node.
    pub fn heal(&mut self) -> io::Result<()> {
        self.note_crashes();
        self.announce("heal".to_owned());
        let all = self.cluster.select(|_| true);
        self.cluster.network.heal();
        self.cluster.signal(&all, Signal::CONT);
        all.into_iter().try_for_each(|at| self.cluster.start(at))
    }

    pub fn note(&self, verb: &str, nodes: &Nodes) {
        let names: Vec<_> = nodes.iter().map(|&at| &*self.cluster.nodes[at].name).collect();
        if !names.is_empty() {
            self.announce(format!("{verb} {}", names.join(" ")));
        }
    }

    fn announce(&self, what: String) {
        let at = self.history.now();
        eprintln!("{:7.2} s  {what}", at as f64 / SECOND as f64);
        self.history.write(Event::Fault { at, what });
    }

    pub fn note_crashes(&mut self) {
        for node in self.cluster.crashed() {
            self.history.write(Event::Crash { at: self.history.now(), node });
        }
    }

    pub async fn wait(&mut self, milliseconds: Range<u64>) {
        sleep(Duration::from_millis(self.random.random_range(milliseconds))).await;
    }

    pub async fn until_commits(&self) -> io::Result<()> {
        let wanted = self.recorder.acknowledged() + FRESH_COMMITS;
        self.until("commits", async || (self.recorder.acknowledged() >= wanted).then_some(())).await
    }

    pub async fn until_writer(&self) -> io::Result<usize> {
        self.until("a writer", async || self.cluster.writer().await).await
    }

    pub async fn until_healthy(&self) -> io::Result<()> {
        let healthy = async || {
            let status = self.cluster.status().await;
            match self.answer_alarm(&status) {
                Ok(()) => status.is_healthy().then_some(Ok(())),
                Err(error) => Some(Err(error)),
            }
        };
        self.until("health", healthy).await?
    }

    /// Damage can leave a disk unable to show what it held, and its alarm then lasts until an operator
    /// deletes its files (R9). Repair must not need that, so the alarm must be the only problem left.
    fn answer_alarm(&self, status: &Status) -> io::Result<()> {
        for &at in &self.damaged {
            let name = &self.cluster.nodes[at].name;
            if status.only_alarms_of_former_disk(name) && self.cluster.delete_former_disks(at)? {
                self.note("delete the disk that is set aside on", &[at].into());
            }
        }
        Ok(())
    }

    pub async fn until<T>(&self, what: &str, found: impl AsyncFn() -> Option<T>) -> io::Result<T> {
        let deadline = Instant::now() + PATIENCE;
        while Instant::now() < deadline {
            if let Some(found) = found().await {
                return Ok(found);
            }
            sleep(POLL_INTERVAL).await;
        }
        let problems = self.cluster.status().await.complaints();
        Err(io::Error::other(format!("waited {PATIENCE:?} for {what}; status says {problems}")))
    }
}
