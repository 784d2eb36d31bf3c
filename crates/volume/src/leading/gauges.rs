//! The leader's metrics.

use ledgerline_host::{Counter, Gauge, Histogram, Metrics, Stage};
use ledgerline_log::Epoch;
use ledgerline_protocol::commit::batching::Batch;
use ledgerline_protocol::layout::COPIES;
use ledgerline_protocol::status::{ArchiveStatus, FleetStatus, OldestSnapshot, ReplicaStatus};

pub struct Gauges {
    batches: Counter,
    log_bytes: Counter,
    messages: Counter,
    sent_bytes: Counter,
    pub replies: Counter,
    pub waits: Histogram,
    pub shipping: Histogram,
    pub quorum: Histogram,
    pub counting: Histogram,
    epoch: Gauge,
    groups_by_copies: Vec<Gauge>,
    learners: Gauge,
    standbys: Gauge,
    standbys_behind: Gauge,
    blocked_groups: Gauge,
    delaying_disks: Gauge,
    delaying_links: Gauge,
    replica_lag: Gauge,
    snapshot_age: Gauge,
    snapshot_log: Gauge,
    snapshot_held: Gauge,
    snapshot_log_limit: Gauge,
    archive_lag: Gauge,
    archive_gap: Gauge,
    archive_bytes: Gauge,
    pub loss_reports: Gauge,
}

impl Gauges {
    pub fn new(metrics: &Metrics) -> Self {
        let delaying = |part| {
            let help = "Slow storage nodes that commits wait for, by the part that is slow";
            metrics.gauge_with("voters_delaying_commits", help, &[("part", part)])
        };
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
            shipping: Stage::Shipping.histogram(metrics),
            quorum: Stage::Quorum.histogram(metrics),
            counting: Stage::Counting.histogram(metrics),
            epoch: metrics.gauge("held_epoch", "The epoch that this node holds, or 0"),
            groups_by_copies: (0..=COPIES).map(groups).collect(),
            learners: metrics.gauge("repair_newcomers", "Segments being built"),
            standbys: metrics.gauge("standbys", "Segments that are kept ready to take a seat"),
            standbys_behind: metrics.gauge("standbys_behind", "Standbys that have yet to catch up"),
            blocked_groups: metrics
                .gauge("blocked_groups", "Groups that a commit or recovery is waiting for"),
            delaying_disks: delaying("disk"),
            delaying_links: delaying("link_or_cpu"),
            replica_lag: metrics
                .gauge("replica_lag_milliseconds", "The lag of the replica furthest behind"),
            snapshot_age: metrics
                .gauge("oldest_snapshot_seconds", "The age of the oldest snapshot"),
            snapshot_log: metrics
                .gauge("oldest_snapshot_log_bytes", "Log since the oldest snapshot, for one copy"),
            snapshot_held: metrics.gauge(
                "oldest_snapshot_held_bytes",
                "Disk that the oldest snapshot holds, for one copy",
            ),
            snapshot_log_limit: metrics
                .gauge("snapshot_log_limit_bytes", "A snapshot that holds more is ended"),
            archive_lag: metrics.gauge(
                "archive_lag_milliseconds",
                "Commits acknowledged within this time may not be in the archive",
            ),
            archive_gap: metrics
                .gauge("archive_open_gap", "1 while the archive's end cannot be restored"),
            archive_bytes: metrics.gauge("archive_stored_bytes", "About what the archive holds"),
            loss_reports: metrics.gauge(
                "loss_reports",
                "Storage nodes' reports of lost commits, until acknowledged",
            ),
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

    pub fn report(&self, epoch: Epoch, fleet: &FleetStatus, replicas: &[ReplicaStatus]) {
        self.epoch.set(epoch.0.into());
        for (copies, gauge) in (0..).zip(&self.groups_by_copies) {
            gauge.set(fleet.copies.iter().filter(|&&count| count == copies).count() as i64);
        }
        self.replica_lag
            .set(replicas.iter().map(|replica| replica.lag.as_millis() as i64).max().unwrap_or(0));
        self.blocked_groups
            .set(fleet.blockage.as_ref().map_or(0, |blockage| blockage.groups.len() as i64));
        self.learners.set(fleet.storage.iter().map(|node| i64::from(node.learners)).sum());
        let delaying = fleet.storage.iter().filter(|node| node.delays_commits());
        let (disks, links): (Vec<_>, Vec<_>) = delaying.partition(|node| node.is_disk_slow());
        self.delaying_disks.set(disks.len() as i64);
        self.delaying_links.set(links.len() as i64);
        let standbys = fleet.standbys();
        self.standbys.set(standbys.total.into());
        self.standbys_behind.set((standbys.total - standbys.ready).into());
        self.report_archive(fleet.archive.as_ref());
    }

    fn report_archive(&self, archive: Option<&ArchiveStatus>) {
        self.archive_lag.set(archive.map_or(0, |it| it.lag.as_millis() as i64));
        self.archive_gap.set(archive.is_some_and(|it| it.has_open_gap).into());
        self.archive_bytes
            .set(archive.and_then(|it| it.survey).map_or(0, |it| it.stored_bytes as i64));
    }

    pub fn report_snapshot(&self, oldest: Option<&OldestSnapshot>) {
        self.snapshot_age.set(oldest.map_or(0, |it| it.age.as_secs() as i64));
        self.snapshot_log.set(oldest.map_or(0, |it| it.log_bytes as i64));
        self.snapshot_held.set(oldest.map_or(0, |it| it.held_bytes as i64));
        self.snapshot_log_limit.set(oldest.map_or(0, |it| it.limit_bytes as i64));
    }

    pub fn clear(&self) {
        self.report_snapshot(None);
        self.report_archive(None);
        let own = [
            &self.epoch,
            &self.learners,
            &self.standbys,
            &self.standbys_behind,
            &self.blocked_groups,
            &self.delaying_disks,
            &self.delaying_links,
            &self.replica_lag,
            &self.loss_reports,
        ];
        for gauge in own.into_iter().chain(&self.groups_by_copies) {
            gauge.set(0);
        }
    }
}
