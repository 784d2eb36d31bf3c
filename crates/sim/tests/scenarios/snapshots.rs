//! How much log an old snapshot may keep storage from folding (R6).

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_engine::Isolation;
use ledgerline_log::Lsn;
use ledgerline_protocol::feed::FLOOR_LEASE;
use ledgerline_protocol::message::RequestBody;
use ledgerline_sim::cluster::{Kind, Node};
use ledgerline_sim::plan::Plan;
use ledgerline_simhost::Fate;
use ledgerline_storage::Limits;

use crate::client::{engine, idle_engines, put};
use crate::stage::{SECOND, Stage, play_times};

/// Logs 3 MB that `reader` does not get, and restarts every node that did.
async fn log_behind_its_back(stage: &Stage, reader: &Node) {
    let (writer, alone) = (stage.await_writer().await, std::slice::from_ref(reader));
    stage.set_partition(alone, true);
    for key in 0..30 {
        put(&writer, &key.to_string(), &"x".repeat(100 << 10)).await.unwrap();
    }
    let mut others = stage.of_kind(Kind::Database);
    others.retain(|node| node != reader);
    others.iter().for_each(|node| node.kill());
    stage.restart(&others);
    stage.until("another serves", || others.iter().all(|node| stage.serves(node))).await;
    stage.set_partition(alone, false);
    stage.until("the reader has caught up", || stage.serves(reader)).await;
}

/// The floor that the writer gives storage, once it has had time to hear from every replica.
async fn settled_floor(stage: &Stage) -> Lsn {
    let floor = Arc::new(AtomicU64::new(0));
    let seen = floor.clone();
    stage.steer(move |sent| {
        if let Some(RequestBody::Append(append)) = sent.ask() {
            seen.fetch_max(append.floor.0, Relaxed);
        }
        Fate::Pass
    });
    stage.wait(FLOOR_LEASE + 3 * SECOND).await;
    stage.stop_steering();
    Lsn(floor.load(Relaxed))
}

#[test]
fn a_snapshot_is_ended_by_log_that_no_running_node_has_seen() {
    let small_limit = |plan: &mut Plan| {
        idle_engines(plan);
        (plan.limits, plan.snapshot_log_bytes) = (Limits::default(), 5 << 20);
    };
    play_times(2, small_limit, async |stage| {
        put(&stage.await_writer().await, "first", "").await.unwrap();
        let reader = stage.replicas().remove(0);
        let client = engine(&reader).connect(0);
        client.admit_requests().await;
        let mut report = client.begin(Isolation::RepeatableRead);
        report.statement().unwrap();
        let snapshot = engine(&reader).position();

        log_behind_its_back(stage, &reader).await;
        assert_eq!(settled_floor(stage).await, snapshot, "it is within the limit");
        log_behind_its_back(stage, &reader).await;
        assert!(settled_floor(stage).await > snapshot, "it holds back more than the limit");
    });
}
