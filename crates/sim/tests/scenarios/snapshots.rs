//! What an old snapshot costs storage, and how much it may (R6).

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_engine::Isolation;
use ledgerline_log::port::ReadError;
use ledgerline_log::{Lsn, ReadPoint};
use ledgerline_protocol::message::RequestBody;
use ledgerline_protocol::reads::feed::FLOOR_LEASE;
use ledgerline_sim::cluster::{Above, Kind, Node};
use ledgerline_sim::plan::Plan;
use ledgerline_sim::workload::PageClient;
use ledgerline_simhost::Fate;
use ledgerline_storage::Limits;

use crate::client::{engine, idle_engines, put};
use crate::stage::{SECOND, Stage, play_times};

/// Writes 100 kB that do not compress under each key.
async fn rewrite(stage: &Stage, keys: Range<u64>) {
    let (writer, mut rng) = (stage.await_writer().await, stage.sim.rng());
    for key in keys {
        let value: String = (0..100 << 10).map(|_| char::from(rng.range(33..127) as u8)).collect();
        put(&writer, &key.to_string(), &value).await.unwrap();
    }
}

/// Rewrites keys unseen by `reader`, and restarts every node that saw it.
async fn log_behind_its_back(stage: &Stage, reader: &Node, keys: Range<u64>) {
    stage.await_writer().await;
    let alone = std::slice::from_ref(reader);
    stage.set_partition(alone, true);
    rewrite(stage, keys).await;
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
fn a_snapshot_is_ended_by_changes_that_no_running_node_has_seen() {
    let small_limit = |plan: &mut Plan| {
        idle_engines(plan);
        plan.limits = Limits { journal_bytes: 16 << 20, queue_bytes: 16 << 20, ..Limits::tiny() };
        plan.snapshot_log_bytes = 1 << 20;
    };
    play_times(2, small_limit, async |stage| {
        rewrite(stage, 0..20).await;
        stage.wait(SECOND).await;
        let reader = stage.replicas().remove(0);
        let client = engine(&reader).connect(0);
        client.admit_requests().await;
        let mut report = client.begin(Isolation::RepeatableRead);
        report.statement().unwrap();
        let snapshot = engine(&reader).position();

        for _ in 0..3 {
            log_behind_its_back(stage, &reader, 0..5).await;
        }
        assert_eq!(settled_floor(stage).await, snapshot, "it is within the limit");
        log_behind_its_back(stage, &reader, 0..20).await;
        settled_floor(stage).await;
        assert!(settled_floor(stage).await > snapshot, "it holds more than the limit");
    });
}

const PAGES: u64 = 12;

fn pages(node: &Node) -> Arc<PageClient> {
    let Above::Pages(client) = node.database().unwrap().above else { unreachable!() };
    client
}

/// Logs 2.4 MB, all for the same few pages. Returns a copy of each read point, which holds nothing back.
async fn churn(stage: &Stage) -> Vec<ReadPoint> {
    let mut points = Vec::new();
    let writer = pages(&stage.await_writer().await);
    for _ in 0..100 {
        let lsn = writer.append(0..PAGES, 2000).unwrap();
        stage.until("it is durable", || writer.point().is_some_and(|it| it.lsn() >= lsn)).await;
        points.push(ReadPoint(Arc::new((*writer.point().unwrap().0).clone())));
        stage.wait(SECOND / 8).await;
    }
    points
}

#[test]
fn snapshots_outlive_many_times_the_limit_in_log_and_a_failover_and_every_disk() {
    let small_limit = |plan: &mut Plan| plan.snapshot_log_bytes = 1 << 20;
    play_times(2, small_limit, async |stage| {
        churn(stage).await;
        let readers = stage.replicas();
        let (mut snapshots, mut let_go) = (Vec::new(), Vec::new());
        for reader in readers.iter().map(pages) {
            snapshots.push((reader.point().unwrap(), reader));
            let_go.extend(churn(stage).await);
        }
        // One of the readers takes over.
        stage.writer().unwrap().kill();
        stage.await_writer().await;
        stage.wait(FLOOR_LEASE).await;
        for zone in ["a1 a2", "b1 b2", "c1 c2"] {
            for node in stage.nodes(zone) {
                let node = [node];
                stage.wipe(&node);
                stage.restart(&node);
                stage.wait(10 * SECOND).await;
            }
            churn(stage).await;
        }
        for (point, reader) in &snapshots {
            for page in 0..PAGES {
                reader.read(page, point.clone()).await.unwrap();
            }
            // A few points that nobody holds stay readable on some copy, and timing decides which.
            let mut kept = 0;
            for point in &let_go {
                match reader.read(0, point.clone()).await {
                    Ok(_) => kept += 1,
                    Err(error) => assert_eq!(error, ReadError::TooOld),
                }
            }
            assert!(kept <= 6, "{kept} of {} points were kept for nobody", let_go.len());
        }
        let status = stage.writer().unwrap().status().unwrap();
        let oldest = status.oldest_snapshot.unwrap();
        assert!(oldest.log_bytes > 7 << 20 && oldest.held_bytes > 0, "{oldest:?}");
        assert!(status.fleet.unwrap().storage.iter().all(|it| it.health.live_bytes < 1 << 20));
    });
}

#[test]
fn a_snapshot_is_not_charged_the_log_that_a_late_archive_holds() {
    let small_limit = |plan: &mut Plan| {
        crate::archive::archived(plan);
        plan.snapshot_log_bytes = 1 << 20;
    };
    play_times(2, small_limit, async |stage| {
        churn(stage).await;
        let reader = pages(&stage.replicas()[0]);
        let point = reader.point().unwrap();
        stage.site().bucket.set_conditions(crate::archive::DOWN);
        churn(stage).await;
        churn(stage).await;
        reader.read(0, point.clone()).await.unwrap();
        stage.site().bucket.set_conditions(ledgerline_sim::archive::FAIR_WEATHER);
        churn(stage).await;
        stage.wait(FLOOR_LEASE).await;
        reader.read(0, point).await.unwrap();
    });
}
