//! The metrics that the parts of the engine count in. They run from the start of the process.

use ledgerline_host::{Counter, Histogram, Metrics};

use crate::stages::StageTimes;

pub(crate) struct Counters {
    pub commits: Counter,
    pub batches: Counter,
    pub log_bytes: Counter,
    pub blind_writes: Counter,
    pub splits_ahead: Counter,
    pub pages_taken: Counter,
    pub pages_freed: Counter,
    pub probes: Counter,
    pub cache_misses: Counter,
    pub storage_waits: Histogram,
    pub freshness_waits: Histogram,
    pub inner_page_misses: Counter,
    pub cache_unpacks: Counter,
    pub cache_filters: Counter,
    pub lock_waits: Counter,
    pub deadlocks: Counter,
    pub refused_commits: Counter,
    pub spilled_commits: Counter,
    pub group_turns: Histogram,
    pub group_rechecks: Counter,
    pub stages: StageTimes,
}

impl Counters {
    pub fn new(metrics: &Metrics) -> Self {
        Self {
            commits: metrics.counter("engine_commits", "Commits that were put in a batch"),
            batches: metrics.counter("engine_batches", "Batches handed to the log"),
            log_bytes: metrics.counter("engine_log_bytes", "Bytes of page changes in batches"),
            blind_writes: metrics
                .counter("engine_blind_writes", "Rows that were logged without their leaf"),
            splits_ahead: metrics
                .counter("engine_splits_ahead", "Leaves that were split with no commit waiting"),
            pages_taken: metrics.counter("engine_pages_taken", "Free pages that were put to use"),
            pages_freed: metrics.counter("engine_pages_freed", "Pages that were given back"),
            probes: metrics.counter("engine_probes", "Times that storage was asked about a key"),
            cache_misses: metrics.counter("cache_misses", "Pages read from storage"),
            storage_waits: metrics.histogram(
                "engine_storage_wait_seconds",
                "Times that work stopped for a page or a probe",
            ),
            freshness_waits: metrics.histogram(
                "engine_freshness_wait_seconds",
                "Times that a replica's requests waited for the writer's word",
            ),
            inner_page_misses: metrics
                .counter("cache_inner_page_misses", "Inner pages read into a full cache"),
            cache_unpacks: metrics.counter("cache_unpacks", "Cached pages that were unpacked"),
            cache_filters: metrics
                .counter("cache_filters", "Evicted leaves that left a filter of their keys"),
            lock_waits: metrics.counter("lock_waits", "Lock requests that had to queue"),
            deadlocks: metrics.counter("deadlocks", "Lock requests failed by a deadlock"),
            refused_commits: metrics
                .counter("engine_refused_commits", "Commits refused at the bound on log in flight"),
            spilled_commits: metrics
                .counter("engine_spilled_commits", "Commits whose rows were in temporary files"),
            group_turns: metrics.histogram(
                "engine_group_turn_seconds",
                "Time for which a group of calls kept the others from committing",
            ),
            group_rechecks: metrics.counter(
                "engine_group_rechecks",
                "Groups of calls that had to lock all their rows, since another transaction came between",
            ),
            stages: StageTimes::new(metrics),
        }
    }
}
