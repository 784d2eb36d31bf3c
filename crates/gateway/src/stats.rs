//! The gateway's metrics.

use std::sync::Arc;

use ledgerline_host::{Counter, Gauge, Metrics};
use ledgerline_link::Purpose;

use crate::Worker;

pub struct Stats {
    pub sessions: Gauge,
    pub moves: Counter,
    pub lost_sessions: Counter,
    pub unknown_outcomes: Counter,
    pub link_writes: Counter,
}

impl Stats {
    pub fn new(metrics: &Metrics, session_limit: usize) -> Self {
        let limit = metrics.gauge("gateway_session_limit", "Sessions at which clients are refused");
        limit.set(session_limit as i64);
        Self {
            sessions: metrics.gauge("gateway_sessions", "Clients that are connected"),
            moves: metrics.counter("gateway_moves", "Sessions that another node has taken up"),
            lost_sessions: metrics
                .counter("gateway_lost_sessions", "Sessions that the gateway ended with an error"),
            unknown_outcomes: metrics.counter(
                "gateway_unknown_outcomes",
                "Sessions that were ended with a request under way",
            ),
            link_writes: metrics.counter("gateway_link_writes", "Writes to links"),
        }
    }
}

/// Registers the metrics that are read from the threads.
pub fn watch(metrics: &Metrics, workers: Arc<[Arc<Worker>]>) {
    let threads =
        metrics.gauge("gateway_threads", "Threads, each of which has a link to every node");
    threads.set(workers.len() as i64);
    let all = workers.clone();
    metrics.sampled_counter(
        "gateway_forwards",
        "Reads from clients that went to a node",
        move || all.iter().map(|worker| worker.gather.forwards()).sum(),
    );
    let all = workers.clone();
    metrics.sampled("gateway_links", "Open links to database nodes", move || {
        all.iter().map(|worker| worker.routes.count()).sum::<usize>() as f64
    });
    metrics.sampled(
        "gateway_has_writer",
        "1 if every thread has a link to the writer",
        move || {
            let serves = |worker: &Arc<Worker>| {
                worker.routes.serves(Purpose::Writes, worker.shared.identity().as_ref())
            };
            workers.iter().all(serves).into()
        },
    );
}
