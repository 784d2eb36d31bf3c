//! The holder's metrics, and the changes in the fleet that an operator should hear of.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_host::{Counter, Gauge, Histogram, Instant, Metrics};
use ledgerline_log::Epoch;
use ledgerline_protocol::NodeId;
use ledgerline_protocol::batching::Batch;
use ledgerline_protocol::layout::COPIES;
use ledgerline_protocol::status::{FleetStatus, ReplicaStatus, StorageState, StorageStatus};

/// An ordinary recovery is over sooner, and says nothing of what it waited for.
const QUIET_FOR: Duration = Duration::from_secs(1);
const REPEAT_EVERY: Duration = Duration::from_secs(10);

pub struct Gauges {
    batches: Counter,
    log_bytes: Counter,
    messages: Counter,
    sent_bytes: Counter,
    pub replies: Counter,
    pub waits: Histogram,
    epoch: Gauge,
    groups_by_copies: Vec<Gauge>,
    newcomers: Gauge,
    blocked_groups: Gauge,
    replica_lag: Gauge,
    /// What was last said of each node.
    conditions: BTreeMap<NodeId, &'static str>,
    blocked: Option<Blocked>,
}

struct Blocked {
    next_word: Instant,
    announced: bool,
}

impl Gauges {
    pub fn new(metrics: &Metrics) -> Self {
        let groups = |copies: usize| {
            metrics.gauge_with(
                "groups",
                "Groups by reachable voting segments",
                &[("copies", &copies.to_string())],
            )
        };
        Self {
            batches: metrics.counter("log_batches", "Batches shipped"),
            log_bytes: metrics.counter("log_bytes", "Bytes of log, for one copy"),
            messages: metrics
                .counter("shipping_messages", "Messages sent to storage nodes and relays"),
            sent_bytes: metrics.counter("shipping_bytes", "Bytes sent to storage nodes and relays"),
            replies: metrics
                .counter("shipping_replies", "Messages received from storage nodes and relays"),
            waits: metrics
                .histogram("batch_durable_seconds", "Waits from shipping a batch to 4 of 6 copies"),
            epoch: metrics.gauge("held_epoch", "The epoch that this node holds, or 0"),
            groups_by_copies: (0..=COPIES).map(groups).collect(),
            newcomers: metrics.gauge("repair_newcomers", "Segments being built"),
            blocked_groups: metrics
                .gauge("blocked_groups", "Groups that a commit or recovery is waiting for"),
            replica_lag: metrics
                .gauge("replica_lag_milliseconds", "The lag of the replica furthest behind"),
            conditions: BTreeMap::new(),
            blocked: None,
        }
    }

    pub fn count_batch(&self, batch: &Batch) {
        self.batches.inc();
        self.log_bytes.inc_by(batch.encoded_len() as u64);
    }

    pub fn count_message(&self, bytes: usize) {
        self.messages.inc();
        self.sent_bytes.inc_by(bytes as u64);
    }

    /// Sets the gauges, and returns the news.
    pub fn report(
        &mut self,
        now: Instant,
        epoch: Epoch,
        fleet: &FleetStatus,
        replicas: &[ReplicaStatus],
    ) -> Vec<String> {
        let mut news = self.node_news(fleet);
        self.epoch.set(epoch.0.into());
        for (copies, gauge) in (0..).zip(&self.groups_by_copies) {
            gauge.set(fleet.copies.iter().filter(|&&count| count == copies).count() as i64);
        }
        self.replica_lag
            .set(replicas.iter().map(|replica| replica.lag.as_millis() as i64).max().unwrap_or(0));
        self.blocked_groups
            .set(fleet.blockage.as_ref().map_or(0, |blockage| blockage.groups.len() as i64));

        let newcomers = fleet.storage.iter().map(|node| i64::from(node.newcomers)).sum();
        match (self.newcomers.set(newcomers), newcomers) {
            (0, 1..) => news.push(format!("building {newcomers} new segments")),
            (1.., 0) => news.push("no more segments are being built".to_owned()),
            _ => {}
        }
        if let Some(blockage) = &fleet.blockage {
            let blocked = self
                .blocked
                .get_or_insert(Blocked { next_word: now + QUIET_FOR, announced: false });
            if now >= blocked.next_word {
                *blocked = Blocked { next_word: now + REPEAT_EVERY, announced: true };
                news.push(blockage.to_string());
            }
        } else if self.blocked.take().is_some_and(|blocked| blocked.announced) {
            news.push("every group has copies enough again".to_owned());
        }
        news
    }

    /// One line for each kind of change, however many nodes it befell.
    fn node_news(&mut self, fleet: &FleetStatus) -> Vec<String> {
        const WELL: &str = "well again";
        let condition = |node: &StorageStatus| match node.state {
            StorageState::Away { silent_for } if silent_for >= QUIET_FOR => "not answering",
            StorageState::DiskFull => "out of disk space",
            StorageState::DiskLost => "disk lost",
            _ if node.draining => "being drained",
            _ if node.slow => "slow to fsync",
            _ => WELL,
        };
        let mut changes: BTreeMap<&str, Vec<&str>> = BTreeMap::new();
        let before = std::mem::take(&mut self.conditions);
        for node in &fleet.storage {
            if before.get(&node.id).copied().unwrap_or(WELL) != condition(node) {
                changes.entry(condition(node)).or_default().push(&node.name);
            }
            self.conditions.insert(node.id, condition(node));
        }
        let line = |(condition, names): (&str, Vec<&str>)| match names.len() {
            ..=6 => format!("{}: {condition}", names.join(", ")),
            many => format!("{} and {} more nodes: {condition}", names[0], many - 1),
        };
        changes.into_iter().map(line).collect()
    }

    pub fn clear(&self) {
        let own = [&self.epoch, &self.newcomers, &self.blocked_groups, &self.replica_lag];
        for gauge in own.into_iter().chain(&self.groups_by_copies) {
            gauge.set(0);
        }
    }
}
